//! Which replicas share a host, and so fail together.

use rustc_hash::FxHashMap;
use tervol_protocol::{REPLICA_COUNT, ReplicaLocation, ServerId};

use super::servers::ServerObservation;
use super::view::VolumeView;
use crate::ClusterState;

pub(super) fn is_same_host(state: &ClusterState, first_id: ServerId, second_id: ServerId) -> bool {
    let get_host = |server_id| state.get_servers()[&server_id].registration.host.trim();
    get_host(first_id).eq_ignore_ascii_case(get_host(second_id))
}

/// `servers` are in the order of the state's.
pub(super) fn update_host_server_counts<'a>(
    state: &ClusterState,
    servers: impl Iterator<Item = &'a mut ServerObservation>,
) {
    let hosts = state.get_servers().values().map(|record| record.registration.host.trim().to_ascii_lowercase());
    let servers = Vec::from_iter(hosts.zip(servers));
    let mut counts = FxHashMap::<String, u32>::default();
    for (host, server) in &servers {
        *counts.entry(host.clone()).or_default() += u32::from(server.is_online());
    }
    servers.into_iter().for_each(|(host, server)| server.host_server_count = counts[&host]);
}

impl VolumeView<'_> {
    /// Returns whether another voter is on the host of `location`.
    pub fn has_voter_on_host(&self, location: &ReplicaLocation) -> bool {
        self.iter_voters()
            .any(|voter| voter != location && is_same_host(self.state, voter.server_id, location.server_id))
    }

    /// A move within a host has four voters on three hosts, which does not count.
    pub fn has_shared_host(&self) -> bool {
        let is_repeated = |(index, voter): &(usize, &ReplicaLocation)| {
            self.iter_voters().take(*index).any(|other| is_same_host(self.state, voter.server_id, other.server_id))
        };
        let repeated_count = self.iter_voters().enumerate().filter(is_repeated).count();
        repeated_count > self.iter_voters().count().saturating_sub(REPLICA_COUNT)
    }
}
