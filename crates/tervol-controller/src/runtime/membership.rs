//! Adds and removes controllers. Each change concerns one voter, for which openraft needs one entry and no joint membership.
//!
//! An addition commits only a learner. Whichever controller leads promotes it, so no kill leaves it half done.

use std::convert::Infallible;
use std::net::SocketAddr;

use futures::future::join_all;
use openraft::ChangeMembers;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::Precondition;
use openraft::type_config::alias::StoredMembershipOf;
use serde::{Deserialize, Serialize};
use tervol_api::{AddControllerRequest, ApiError};
use tervol_protocol::VersionRange;
use tervol_transport::is_address_valid;
use tokio::time::{Instant, sleep, timeout};

use super::commit::commit_commands;
use super::context::{Context, Raft};
use super::format::{ControllerNode, TypeConfig};
use super::history_exchange::confirm_member_caught_up;
use super::members::compute_member_id;
use crate::Command;

/// Each node keeps a connection to each controller.
const MAX_MEMBER_COUNT: usize = 9;

type Membership = StoredMembershipOf<TypeConfig>;

/// What a controller tells the leader that is about to add it.
#[derive(Serialize, Deserialize)]
pub(super) struct Candidate {
    group_id: Option<u64>,
    listen_address: SocketAddr,
    supported_versions: VersionRange,
}

impl Candidate {
    pub fn describe_controller(context: &Context) -> Self {
        let group_id = context.peers.group_id.get().copied();
        Self { group_id, listen_address: context.listen_address, supported_versions: VersionRange::get_supported() }
    }

    fn format_node_address(&self, api_address: &str) -> String {
        match api_address.rsplit_once(':') {
            Some((host, _)) if self.listen_address.ip().is_unspecified() => {
                format!("{host}:{}", self.listen_address.port())
            }
            _ => self.listen_address.to_string(),
        }
    }
}

/// Keeps `context.members` equal to Raft's membership.
pub(super) async fn follow_membership(context: &Context, raft: &Raft) {
    let mut metrics = raft.server_metrics();
    loop {
        context.members.set_membership(Membership::clone(&metrics.borrow_watched().membership_config));
        // The driver reports it if Raft has stopped.
        if metrics.changed().await.is_err() {
            return;
        }
    }
}

/// While this controller leads, promotes each learner that has caught up.
pub(super) async fn promote_learners(context: &Context, raft: &Raft) -> Infallible {
    loop {
        sleep(context.timeouts.admin_retry_interval).await;
        if !context.authority_report.borrow().is_some_and(|report| report.is_leader) {
            continue;
        }
        let membership = context.members.get_membership();
        let learner_ids = membership.membership().non_write_voter_ids().collect();
        if let Some(learner_id) = list_caught_up_ids(context, learner_ids).await.pop() {
            _ = submit_change(context, raft, &membership, ChangeMembers::AddVoterIds([learner_id].into())).await;
        }
    }
}

async fn list_caught_up_ids(context: &Context, member_ids: Vec<u64>) -> Vec<u64> {
    let confirm_member = |id| async move {
        let is_caught_up = context.recovery.lock().is_member_caught_up(id);
        (id == context.members.own_id || is_caught_up && confirm_member_caught_up(context, id).await).then_some(id)
    };
    join_all(member_ids.into_iter().map(confirm_member)).await.into_iter().flatten().collect()
}

/// Has no effect unless `membership`, against which `change` was checked, is still the last one. The client retries an error.
async fn submit_change(
    context: &Context,
    raft: &Raft,
    membership: &Membership,
    change: ChangeMembers<u64, ControllerNode>,
) -> Result<(), ApiError> {
    // From here on the log names the founders too, so no configuration has to.
    let mut nodes = context.members.list_nodes();
    nodes.retain(|member_id, _| membership.get_node(member_id).is_some());
    let change = ChangeMembers::Batch(vec![ChangeMembers::SetNodes(nodes), change]);
    let precondition = Precondition::LastMembershipLogId { last_membership_log_id: *membership.log_id() };
    match timeout(context.timeouts.commit, raft.change_membership_if(change, false, [precondition])).await {
        Ok(Ok(_)) => Ok(()),
        _ => Err(ApiError::NotLeader),
    }
}

/// Returns the membership once it is committed and satisfies `is_expected`.
async fn wait_for_membership(
    context: &Context,
    raft: &Raft,
    condition: &str,
    is_expected: impl Fn(&Membership) -> bool,
) -> Result<Membership, ApiError> {
    let deadline = Instant::now() + context.timeouts.admin_operation;
    while Instant::now() < deadline {
        let metrics = raft.server_metrics().borrow_watched().clone();
        let membership = context.members.get_membership();
        if !metrics.state.is_leader() {
            return Err(ApiError::NotLeader);
        }
        if membership == *metrics.committed_membership_config && is_expected(&membership) {
            return Ok(membership);
        }
        sleep(context.timeouts.member_poll_interval).await;
    }
    Err(ApiError::Timeout { condition: condition.into() })
}

/// Returns the reason as the error.
async fn validate_candidate(
    context: &Context,
    name: &str,
    request: AddControllerRequest,
) -> Result<ControllerNode, String> {
    let AddControllerRequest { api_address, node_address } = request;
    if let Some(address) = node_address.iter().chain([&api_address]).find(|address| !is_address_valid(address)) {
        return Err(format!("address={address:?} is not a single host:port"));
    }
    if let Some(address) =
        context.members.find_configured_address(compute_member_id(name)).filter(|address| **address != api_address)
    {
        return Err(format!("the configuration of {} lists it with address={address}", context.name));
    }
    if context.members.list_nodes().len() >= MAX_MEMBER_COUNT {
        return Err(format!("the cluster already has max_member_count={MAX_MEMBER_COUNT}"));
    }
    let mut node = ControllerNode { name: name.into(), api_address: api_address.clone(), node_address };
    let deadline = Instant::now() + context.timeouts.commit;
    let candidate = loop {
        let result = context.peers.query_node::<Candidate>(&node, "candidate").await;
        let candidate =
            result.map_err(|error| format!("no controller of that name answers at {api_address}: {error}"))?;
        if candidate.group_id.is_some() || Instant::now() >= deadline {
            break candidate;
        }
        sleep(context.timeouts.member_poll_interval).await;
    };
    if candidate.group_id.as_ref() != context.peers.group_id.get() {
        return Err(
            "it has not found this cluster: start it on an empty directory, with all controllers in its [members]"
                .into(),
        );
    }
    let cluster_version = context.shared.lock().0.core.get_state().get_cluster_version();
    candidate.supported_versions.validate_version(cluster_version).map_err(|error| error.to_string())?;
    node.node_address.get_or_insert_with(|| candidate.format_node_address(&api_address));
    Ok(node)
}

/// Returns when the controller votes.
pub(super) async fn add_member(context: &Context, name: &str, request: AddControllerRequest) -> Result<(), ApiError> {
    let build_refusal = |reason| ApiError::ControllerChangeRefused { name: name.into(), reason };
    let (raft, member_id) = (context.raft.get().ok_or(ApiError::NotLeader)?, compute_member_id(name));
    let membership = wait_for_membership(context, raft, "the previous change of the controllers", |_| true).await?;
    match context.members.list_nodes().remove(&member_id) {
        Some(node) if node.api_address == request.api_address => {}
        Some(node) => return Err(build_refusal(format!("it is already a member, with address={}", node.api_address))),
        None => {
            let node = validate_candidate(context, name, request).await.map_err(build_refusal)?;
            commit_commands(context, vec![Command::LogControllerChange { name: name.into(), is_added: true }]).await?;
            submit_change(context, raft, &membership, ChangeMembers::AddNodes([(member_id, node)].into())).await?;
        }
    }
    let condition = format!("controller={name} to catch up, after which it votes");
    wait_for_membership(context, raft, &condition, |membership| membership.voter_ids().any(|id| id == member_id))
        .await?;
    advance_revision(context).await
}

/// The witnesses store only revisions, and a membership has none. The response to the request waits for them.
async fn advance_revision(context: &Context) -> Result<(), ApiError> {
    let is_supported = context.shared.lock().0.core.get_state().has_corrected_transitions();
    commit_commands(context, Vec::from_iter(is_supported.then_some(Command::AdvanceRevision))).await
}

/// Returns the voters other than `removed_id` that have caught up, or the reason why they are too few.
async fn validate_remaining_voters(
    context: &Context,
    membership: &Membership,
    removed_id: u64,
) -> Result<Vec<u64>, String> {
    let voter_ids = Vec::from_iter(membership.voter_ids().filter(|id| *id != removed_id));
    if voter_ids.len() < 2 {
        return Err("fewer than two controllers would remain: add one first".into());
    }
    // The last answer of a member may precede its restart or this leadership.
    let deadline = Instant::now() + context.timeouts.unconfirmed_quorum;
    loop {
        let caught_up_ids = list_caught_up_ids(context, voter_ids.clone()).await;
        let (caught_up_count, voter_count) = (caught_up_ids.len(), voter_ids.len());
        if 2 * caught_up_count > voter_count {
            return Ok(caught_up_ids);
        }
        if Instant::now() >= deadline {
            return Err(format!(
                "only {caught_up_count} of the remaining {voter_count} controllers run and have caught up, which is no quorum: \
                 start or remove the others first"
            ));
        }
        sleep(context.timeouts.member_poll_interval).await;
    }
}

pub(super) async fn remove_member(context: &Context, name: &str) -> Result<(), ApiError> {
    let build_refusal = |reason| ApiError::ControllerChangeRefused { name: name.into(), reason };
    let (raft, member_id) = (context.raft.get().ok_or(ApiError::NotLeader)?, compute_member_id(name));
    let membership = wait_for_membership(context, raft, "the previous change of the controllers", |_| true).await?;
    if membership.get_node(&member_id).is_none() {
        // The retry of a removal takes this error for success.
        advance_revision(context).await?;
        return Err(ApiError::UnknownController { name: name.into() });
    }
    let change = if membership.voter_ids().any(|id| id == member_id) {
        let caught_up_ids = validate_remaining_voters(context, &membership, member_id).await.map_err(build_refusal)?;
        if member_id == context.members.own_id {
            // The client repeats its request at the successor. A second transfer before that would split the vote.
            _ = raft.trigger().transfer_leader(caught_up_ids[0]).await;
            _ = raft
                .wait(Some(context.timeouts.failure))
                .metrics(|metrics| !metrics.state.is_leader(), "transfer")
                .await;
            return Err(ApiError::NotLeader);
        }
        ChangeMembers::RemoveVoters([member_id].into())
    } else {
        ChangeMembers::RemoveNodes([member_id].into())
    };
    commit_commands(context, vec![Command::LogControllerChange { name: name.into(), is_added: false }]).await?;
    submit_change(context, raft, &membership, change).await?;
    wait_for_membership(context, raft, "the removal", |membership| membership.get_node(&member_id).is_none()).await?;
    advance_revision(context).await
}
