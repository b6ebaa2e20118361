//! Decides whether an empty data directory founds the cluster or replaces a lost one.
//!
//! A member that lost its directory has forgotten its votes and the entries that it acknowledged. It stays out of
//! Raft until the others commit a barrier without it, and does not vote until it has applied that barrier.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;

use futures::future::join_all;
use openraft::errors::{InitializeError, RaftError};
use openraft::type_config::alias::VoteOf;
use serde::{Deserialize, Serialize};

use super::database::{Change, Database};
use super::log_store::VOTE_KEY;
use super::{Context, Raft, RuntimeError, TypeConfig, compute_member_id};

pub(super) const ENROLLMENT_KEY: &str = "enrollment";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Enrollment {
    name: String,
    members: BTreeSet<String>,
    /// Random value chosen when the directory is formatted.
    directory_id: u64,
    phase: Phase,
    /// Derived from the founding directories, so that members of an earlier founding are refused. 0 in format 2.
    #[serde(default)]
    group_id: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Phase {
    Empty,
    /// These directories were all empty at once, so none of them has forgotten anything.
    Founder {
        directory_ids: BTreeSet<u64>,
    },
    CatchingUp {
        barrier_index: u64,
    },
    CaughtUp,
}

/// An entry that the leader committed while the requesting member was not running Raft.
#[derive(Serialize, Deserialize)]
pub(super) struct Barrier {
    pub vote: VoteOf<TypeConfig>,
    pub index: u64,
}

impl Enrollment {
    /// Writes nothing. Fails if the directory belongs to another `name` or other `members`.
    pub fn read_or_create(
        database: &Database,
        name: &str,
        members: &BTreeMap<String, String>,
    ) -> Result<Self, RuntimeError> {
        let members = members.keys().cloned().collect();
        let empty =
            Self { name: name.to_owned(), members, directory_id: rand::random(), phase: Phase::Empty, group_id: 0 };
        let recorded = database.read_json::<Self>(ENROLLMENT_KEY).map_err(|error| database.wrap_error(error))?;
        let recorded = recorded.unwrap_or_else(|| empty.clone());
        if (&recorded.name, &recorded.members) != (&empty.name, &empty.members) {
            return Err(RuntimeError::MembersChanged { recorded: recorded.describe(), configured: empty.describe() });
        }
        Ok(recorded)
    }

    pub async fn write_to(&self, database: &Database) -> Result<(), RuntimeError> {
        database.write(vec![Change::put_json(ENROLLMENT_KEY, self)]).await.map_err(|error| database.wrap_error(error))
    }

    pub fn read_group_id(database: &Database) -> std::io::Result<Option<u64>> {
        Ok(database.read_json::<Self>(ENROLLMENT_KEY)?.and_then(|enrollment| enrollment.find_group_id()))
    }

    pub fn find_group_id(&self) -> Option<u64> {
        (self.phase != Phase::Empty).then_some(self.group_id)
    }

    pub fn is_complete(&self) -> bool {
        matches!(self.phase, Phase::Founder { .. } | Phase::CaughtUp)
    }

    fn describe(&self) -> String {
        format!("name={:?} members={:?}", self.name, self.members)
    }

    /// Returns the founding directories if this one is among them. `peers` has the members that answered.
    fn find_founders(&self, peers: &[Self]) -> Option<BTreeSet<u64>> {
        let adopted = peers.iter().find_map(|peer| match &peer.phase {
            Phase::Founder { directory_ids } if directory_ids.contains(&self.directory_id) => {
                Some(directory_ids.clone())
            }
            _ => None,
        });
        let empty_members: BTreeMap<_, _> = (peers.iter().chain([self]))
            .filter(|member| member.phase == Phase::Empty && member.members == self.members)
            .map(|member| (&member.name, member.directory_id))
            .collect();
        adopted
            .or_else(|| empty_members.keys().copied().eq(&self.members).then(|| empty_members.into_values().collect()))
    }
}

impl Context {
    pub(super) fn get_enrollment(&self) -> Enrollment {
        self.enrollment.lock().expect("no task panics while it holds the enrollment").clone()
    }
}

async fn enter_phase(
    context: &Context,
    database: &Database,
    group_id: u64,
    phase: Phase,
    extra_change: Option<Change>,
) -> Result<(), RuntimeError> {
    tracing::info!(?phase, "enrollment advanced");
    let enrollment = Enrollment { phase, group_id, ..context.get_enrollment() };
    let changes = extra_change.into_iter().chain([Change::put_json(ENROLLMENT_KEY, &enrollment)]).collect();
    database.write(changes).await.map_err(|error| database.wrap_error(error))?;
    *context.enrollment.lock().expect("no task panics while it holds the enrollment") = enrollment;
    context.peers.group_id.get_or_init(|| group_id);
    Ok(())
}

/// Returns once the directory belongs to the cluster: true if an earlier process may have taken part in Raft.
pub(super) async fn enroll_member(context: &Context, database: &Database) -> Result<bool, RuntimeError> {
    let enrollment = context.get_enrollment();
    if enrollment.phase != Phase::Empty {
        return Ok(true);
    }
    tracing::info!("the data directory is empty: waiting for a leader, or for all members to be empty");
    let peer_ids: Vec<_> =
        enrollment.members.iter().filter(|name| **name != context.name).map(|name| compute_member_id(name)).collect();
    loop {
        let responses =
            join_all(peer_ids.iter().map(|id| context.peers.call::<Enrollment>(*id, "enrollment", &()))).await;
        let peers: Vec<_> = responses.into_iter().flatten().collect();
        if let Some(directory_ids) = enrollment.find_founders(&peers) {
            let new_group_id = directory_ids.iter().fold(0, |group_id, directory_id| group_id ^ directory_id);
            let phase = Phase::Founder { directory_ids };
            // A peer's founding may be of any age, so this directory may be a copy from before it.
            let founder = peers.iter().find(|peer| peer.phase == phase);
            let group_id = founder.map_or(new_group_id, |founder| founder.group_id);
            return enter_phase(context, database, group_id, phase, None).await.map(|()| founder.is_some());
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
    let enrollment = context.get_enrollment();
    match enrollment.phase {
        Phase::Founder { .. } => {
            let member_ids: BTreeSet<_> = enrollment.members.iter().map(|name| compute_member_id(name)).collect();
            match raft.initialize(member_ids).await {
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
