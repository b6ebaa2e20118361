//! Transfers the leadership to a controller that more nodes reach. Raft sees only the links between controllers.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use tervol_protocol::NodeId;
use tokio::sync::Mutex;
use tokio::time::sleep;

use super::context::{Context, Raft};
use crate::Timeouts;

/// Ordered by `server_count` first, because failovers need the servers.
#[derive(Debug, Default, PartialEq, PartialOrd)]
struct NodeCounts {
    server_count: usize,
    gateway_count: usize,
}

fn count_nodes(node_ids: impl Iterator<Item = NodeId>) -> NodeCounts {
    let mut counts = NodeCounts::default();
    for node_id in node_ids {
        match node_id {
            NodeId::Server(_) => counts.server_count += 1,
            _ => counts.gateway_count += 1,
        }
    }
    counts
}

/// `standby_nodes` reach the follower, and their value is true if they have no leader. `connected_ids` reach the leader.
fn is_transfer_useful(standby_nodes: &BTreeMap<NodeId, bool>, connected_ids: Vec<NodeId>) -> bool {
    let gained_ids = standby_nodes.iter().filter(|(_, is_leaderless)| **is_leaderless).map(|(node_id, _)| *node_id);
    let lost_ids = connected_ids.into_iter().filter(|node_id| !standby_nodes.contains_key(node_id));
    count_nodes(gained_ids) > count_nodes(lost_ids)
}

/// Returns no node unless one lacks a leader, and this member may campaign.
pub(super) fn list_standby_nodes(context: &Context) -> Vec<(NodeId, bool)> {
    let nodes = context.standby_nodes.list_nodes();
    let is_needed = nodes.iter().any(|(_, is_leaderless)| *is_leaderless);
    if is_needed && can_campaign(context) { nodes } else { Vec::new() }
}

pub(super) fn can_campaign(context: &Context) -> bool {
    let own_id = context.members.own_id;
    context.members.list_voter_ids().contains(&own_id) && context.recovery.lock().is_member_caught_up(own_id)
}

async fn is_better_leader(context: &Context, member_id: u64) -> bool {
    let is_established = {
        let (locked, now) = context.shared.lock();
        let reader = locked.core.read_status(now);
        reader.is_ok_and(|reader| reader.get_leadership_duration() >= context.timeouts.min_leadership)
    };
    if !is_established {
        return false;
    }
    let nodes: Vec<(NodeId, bool)> = context.peers.call(member_id, "standby-nodes", &()).await.unwrap_or_default();
    if nodes.is_empty() {
        return false;
    }
    let nodes = BTreeMap::from_iter(nodes);
    let (locked, now) = context.shared.lock();
    locked.core.read_status(now).is_ok_and(|reader| is_transfer_useful(&nodes, reader.list_connected_nodes()))
}

pub(super) async fn watch_standby_nodes(context: &Context, raft: &Raft) -> Infallible {
    let start_transfer = |member_id: u64| async move {
        let target = context.members.get_name(member_id);
        tracing::warn!(target, "transferring the leadership to a controller that more nodes reach");
        // The driver reports it if Raft has stopped.
        let _ = raft.trigger().transfer_leader(member_id).await;
        // Two targets would campaign in the same term. This is the time for the first one's election.
        let waiter = raft.wait(Some(context.timeouts.min_leadership));
        waiter.current_leader(member_id, "transfer").await.is_ok()
    };
    let is_candidate = |member_id| is_better_leader(context, member_id);
    context
        .members
        .run_with_peers(|peer_ids| poll_followers(&context.timeouts, peer_ids, is_candidate, start_transfer))
        .await
}

/// Polls concurrently, so that an unreachable follower delays no other, but runs one transfer at a time. `start_transfer`
/// returns whether its target has become the leader, which the target can refuse.
async fn poll_followers<Check: Future<Output = bool>, Transfer: Future<Output = bool>>(
    timeouts: &Timeouts,
    member_ids: Vec<u64>,
    is_candidate: impl Fn(u64) -> Check,
    start_transfer: impl Fn(u64) -> Transfer,
) -> Infallible {
    let transfer_lock = Mutex::new(());
    let watch_peer = async |member_id: u64| {
        let mut retry_delay = Duration::ZERO;
        loop {
            sleep(timeouts.history_poll_interval).await;
            if is_candidate(member_id).await
                && let Ok(guard) = transfer_lock.try_lock()
            {
                let has_succeeded = start_transfer(member_id).await;
                drop(guard);
                sleep(if has_succeeded { timeouts.transfer_backoff } else { retry_delay }).await;
                // A failed transfer blocks writes too, so repeated failures back off.
                retry_delay = match has_succeeded {
                    true => Duration::ZERO,
                    false => (2 * retry_delay).max(timeouts.min_leadership).min(timeouts.transfer_backoff),
                };
            }
        }
    };
    join_all(member_ids.iter().map(|id| watch_peer(*id))).await;
    std::future::pending().await
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tervol_protocol::{GatewayId, ServerId};

    use super::*;

    #[tokio::test]
    async fn start_one_transfer_if_both_followers_are_candidates() {
        let timeouts = Timeouts {
            history_poll_interval: Duration::from_millis(1),
            min_leadership: Duration::from_secs(3600),
            ..crate::ControllerOptions::default().compute_timeouts()
        };
        let [poll_count, transfer_count] = [Cell::new(0), Cell::new(0)];
        let is_candidate = |_| async {
            poll_count.set(poll_count.get() + 1);
            true
        };
        let start_transfer = |_| async {
            transfer_count.set(transfer_count.get() + 1);
            std::future::pending().await
        };
        let wait_for_polls = async {
            while poll_count.get() < 10 && transfer_count.get() < 2 {
                sleep(timeouts.history_poll_interval).await;
            }
        };
        tokio::select! {
            never = poll_followers(&timeouts, vec![1, 2], is_candidate, start_transfer) => match never {},
            () = wait_for_polls => assert_eq!(transfer_count.get(), 1),
        }
    }

    #[tokio::test]
    async fn repeat_refused_transfer_without_backoff() {
        let timeouts = Timeouts {
            history_poll_interval: Duration::from_millis(1),
            transfer_backoff: Duration::from_secs(3600),
            ..crate::ControllerOptions::default().compute_timeouts()
        };
        let (sender, mut receiver) = tokio::sync::watch::channel(0);
        let start_transfer = |_| async {
            sender.send_modify(|transfer_count| *transfer_count += 1);
            false
        };
        let second_transfer = tokio::time::timeout(Duration::from_secs(60), receiver.wait_for(|count| *count == 2));
        tokio::select! {
            never = poll_followers(&timeouts, vec![1], |_| async { true }, start_transfer) => match never {},
            result = second_transfer => assert!(result.is_ok(), "the refused transfer was not repeated"),
        }
    }

    #[test]
    fn transfer_only_if_more_nodes_gain_a_leader_than_lose_one() {
        let [first_server, second_server] = [1, 2].map(|id| NodeId::Server(ServerId(id)));
        let gateway = NodeId::Gateway(GatewayId(3));
        assert!(is_transfer_useful(&[(first_server, true)].into(), vec![gateway]));
        assert!(is_transfer_useful(&[(first_server, false), (gateway, true)].into(), vec![first_server, gateway]));
        assert!(!is_transfer_useful(&[(gateway, true)].into(), vec![first_server]));
        assert!(!is_transfer_useful(&[(first_server, true)].into(), vec![second_server]));
        assert!(!is_transfer_useful(&[(first_server, false)].into(), Vec::new()));
    }
}
