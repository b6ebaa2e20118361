//! Decides whether an empty data directory founds the cluster or joins it, as a new member or in place of a lost one.
//!
//! A member that lost its directory has forgotten its votes and the entries that it acknowledged. It stays out of
//! Raft until the others commit a barrier without it, and does not vote until it has applied that barrier.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::future::join_all;
use openraft::errors::{InitializeError, RaftError};
use tervol_protocol::REPLICA_COUNT;

use super::config::RuntimeError;
use super::context::{Context, Raft};
use super::database::{Change, Database};
use super::enrollment::{Barrier, ENROLLMENT_KEY, Enrollment, Phase};
use super::log_store::VOTE_KEY;
use super::members::compute_member_id;

async fn enter_phase(
    context: &Context,
    database: &Database,
    group_id: u64,
    phase: Phase,
    extra_change: Option<Change>,
) -> Result<(), RuntimeError> {
    tracing::info!(?phase, "enrollment advanced");
    let mut enrollment = context.enrollment.lock().clone();
    (enrollment.phase, enrollment.group_id) = (phase, group_id);
    let changes = extra_change.into_iter().chain([Change::put_json(ENROLLMENT_KEY, &enrollment)]).collect();
    database.write(changes).await.map_err(|error| database.wrap_error(error))?;
    *context.enrollment.lock() = enrollment;
    context.peers.group_id.get_or_init(|| group_id);
    Ok(())
}

/// Returns once the directory belongs to the cluster: true if an earlier process may have taken part in Raft.
pub(super) async fn enroll_member(context: &Context, database: &Database) -> Result<bool, RuntimeError> {
    let enrollment = context.enrollment.lock().clone();
    if enrollment.phase != Phase::Empty {
        return Ok(true);
    }
    tracing::info!("the data directory is empty: waiting for a leader, or for all members to be empty");
    // A sole founder has no peer to ask whether its cluster has grown. Such a cluster sends its membership.
    let delay =
        if context.members.is_sole_configured_member() { context.timeouts.sole_founding } else { Duration::ZERO };
    let founding_time = Instant::now() + delay;
    loop {
        let responses = join_all(
            context
                .members
                .list_peer_ids()
                .into_iter()
                .map(|id| context.peers.call::<Enrollment>(id, "enrollment", &())),
        )
        .await;
        let peers: Vec<_> = responses.into_iter().flatten().collect();
        let is_added_member = |peer: &Enrollment| peer.phase != Phase::Empty && !enrollment.lists_member(&peer.name);
        let may_found = Instant::now() >= founding_time && !peers.iter().any(is_added_member);
        if let Some(directory_ids) = enrollment.find_founders(&peers).filter(|_| may_found) {
            let new_group_id = directory_ids.iter().fold(0, |group_id, directory_id| group_id ^ directory_id);
            let phase = Phase::Founder { directory_ids };
            // A peer's founding may be of any age, so this directory may be a copy from before it.
            let founder = peers.iter().find(|peer| peer.phase == phase);
            let group_id = founder.map_or(new_group_id, |founder| founder.group_id);
            enter_phase(context, database, group_id, phase, None).await?;
            if context.members.is_sole_configured_member() {
                tracing::info!("a sole founder answers no client until server_count={REPLICA_COUNT} have registered");
            }
            // A controller of an earlier founding may have sent its membership meanwhile.
            context.members.set_membership(enrollment.build_membership());
            return Ok(founder.is_some());
        }
        for peer in peers.iter().filter(|peer| peer.phase != Phase::Empty) {
            if let Ok(Barrier { vote, index }) = context.peers.call(compute_member_id(&peer.name), "barrier", &()).await
            {
                // With the leader's vote on disk, this member refuses the appends of every earlier leader.
                let vote_change = Change::put_json(VOTE_KEY, &vote);
                return enter_phase(
                    context,
                    database,
                    peer.group_id,
                    Phase::CatchingUp { barrier_index: index },
                    Some(vote_change),
                )
                .await
                .map(|()| false);
            }
        }
        tokio::time::sleep(context.timeouts.member_poll_interval).await;
    }
}

/// Returns when this member may vote.
pub(super) async fn enable_voting(context: &Context, database: &Database, raft: &Raft) -> Result<(), RuntimeError> {
    let enrollment = context.enrollment.lock().clone();
    match enrollment.phase {
        Phase::Founder { .. } => {
            let nodes =
                BTreeMap::from_iter(enrollment.build_membership().nodes().map(|(id, node)| (*id, node.clone())));
            match raft.initialize(nodes).await {
                Ok(()) | Err(RaftError::APIError(InitializeError::NotAllowed(_))) => {}
                Err(error) => return Err(RuntimeError::from_raft(error)),
            }
        }
        Phase::CatchingUp { barrier_index } => {
            let waiter = raft.wait(None);
            waiter.applied_index_at_least(Some(barrier_index), "barrier").await.map_err(RuntimeError::from_raft)?;
            // The write queue is ordered, so the entries up to the barrier are durable before this is.
            enter_phase(context, database, enrollment.group_id, Phase::CaughtUp, None).await?;
        }
        Phase::Empty | Phase::CaughtUp => {}
    }
    context.is_voter.store(true, Ordering::Release);
    Ok(())
}
