//! Pairs of servers that share many volumes.
//!
//! A server's partners are its two neighbors in the ring of server IDs. Two replicas of a volume are placed on partners,
//! so the primary's messages to one backup share packets with those of other volumes. The third is placed anywhere, so
//! a dead server's rebuilds still have distinct sources and targets. See `journal/fleet-scale.md`.

use std::ops::Bound;

use tervol_protocol::ServerId;

use crate::ClusterState;

/// In a smaller cluster, all connections are shared anyway.
const MIN_SERVER_COUNT: usize = 13;

/// The IDs are hashes, so partners are rarely in one rack, and a new server changes the partners of only two others.
pub(in crate::leader) fn iter_partners(state: &ClusterState, server_id: ServerId) -> impl Iterator<Item = ServerId> {
    let servers = state.get_servers();
    let previous = servers.range(..server_id).next_back().or(servers.last_key_value());
    let next = servers.range((Bound::Excluded(server_id), Bound::Unbounded)).next().or(servers.first_key_value());
    previous.into_iter().chain(next).map(|(id, _)| *id).filter(|_| servers.len() >= MIN_SERVER_COUNT)
}
