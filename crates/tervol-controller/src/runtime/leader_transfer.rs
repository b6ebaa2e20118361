//! Transfers the leadership to a controller that more nodes reach. Raft sees only the links between controllers.

use std::collections::BTreeMap;
use std::convert::Infallible;

use futures::future::join_all;
use tervol_protocol::NodeId;
use tokio::time::sleep;

use super::{Context, Raft, compute_member_id};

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
    context.lock_recovery().is_member_caught_up(compute_member_id(&context.name))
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
    let watch_peer = async |member_id: u64| {
        loop {
            sleep(context.timeouts.history_poll_interval).await;
            if is_better_leader(context, member_id).await {
                let (target, _) = &context.peers.members[&member_id];
                tracing::warn!(target, "transferring the leadership to a controller that more nodes reach");
                // The driver reports it if Raft has stopped.
                let _ = raft.trigger().transfer_leader(member_id).await;
                sleep(context.timeouts.transfer_backoff).await;
            }
        }
    };
    let own_id = compute_member_id(&context.name);
    join_all(context.peers.members.keys().filter(|id| **id != own_id).map(|id| watch_peer(*id))).await;
    std::future::pending().await
}

#[cfg(test)]
mod tests {
    use tervol_protocol::{GatewayId, ServerId};

    use super::*;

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
