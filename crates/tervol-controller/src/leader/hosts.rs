//! Which replicas share a host, and so fail together: their servers have one `Registration::host`, or run on one kernel.

use rustc_hash::FxHashMap;
use tervol_protocol::{REPLICA_COUNT, ReplicaLocation, ServerId};

use super::servers::{ServerObservation, ServerTable};
use super::view::VolumeView;
use crate::{ClusterState, ServerRecord};

pub(super) fn is_same_host(
    state: &ClusterState,
    servers: &ServerTable,
    first_id: ServerId,
    second_id: ServerId,
) -> bool {
    let [first, second] = [first_id, second_id].map(|server_id| &state.get_servers()[&server_id]);
    // After a reboot, the servers that have not returned still have the previous ID. An online one shows that `record` has moved.
    let shares_kernel = |record: &ServerRecord, other: &ServerRecord, other_id| {
        let other_boot_id = other.registration.kernel_boot_id;
        other_boot_id.is_some()
            && (record.registration.kernel_boot_id == other_boot_id
                || record.previous_kernel_boot_id == other_boot_id && !servers.get_observation(other_id).is_online())
    };
    first.registration.host.trim().eq_ignore_ascii_case(second.registration.host.trim())
        || shares_kernel(first, second, second_id)
        || shares_kernel(second, first, first_id)
}

/// Returns the name that stands for the host of a server.
pub(super) fn get_host_name<'a>(record: &'a ServerRecord, server: &'a ServerObservation) -> &'a str {
    server.host_alias.as_deref().unwrap_or(&record.registration.host)
}

/// Sets `host_alias` and `host_server_count` of `servers`, which are in the order of the state's.
pub(super) fn update_hosts<'a>(state: &ClusterState, servers: impl Iterator<Item = &'a mut ServerObservation>) {
    let mut kernel_names = FxHashMap::<u64, &String>::default();
    for registration in state.get_servers().values().map(|record| &record.registration) {
        if let Some(kernel_boot_id) = registration.kernel_boot_id {
            let name = kernel_names.entry(kernel_boot_id).or_insert(&registration.host);
            *name = (*name).min(&registration.host);
        }
    }
    let mut counts = FxHashMap::<String, u32>::default();
    let mut hosts = Vec::new();
    for (record, server) in state.get_servers().values().zip(servers) {
        let kernel_name = record.registration.kernel_boot_id.map(|kernel_boot_id| kernel_names[&kernel_boot_id]);
        server.host_alias = kernel_name.filter(|name| **name != record.registration.host).cloned();
        let host = get_host_name(record, server).trim().to_ascii_lowercase();
        *counts.entry(host.clone()).or_default() += u32::from(server.is_online());
        hosts.push((host, server));
    }
    hosts.into_iter().for_each(|(host, server)| server.host_server_count = counts[&host]);
}

impl VolumeView<'_> {
    /// Returns whether another voter is on the host of `location`.
    pub fn has_voter_on_host(&self, location: &ReplicaLocation) -> bool {
        self.iter_voters().any(|voter| {
            voter != location && is_same_host(self.state, self.servers, voter.server_id, location.server_id)
        })
    }

    /// A move within a host has four voters on three hosts, which does not count.
    pub fn has_shared_host(&self) -> bool {
        let is_repeated = |(index, voter): &(usize, &ReplicaLocation)| {
            self.iter_voters()
                .take(*index)
                .any(|other| is_same_host(self.state, self.servers, voter.server_id, other.server_id))
        };
        let repeated_count = self.iter_voters().enumerate().filter(is_repeated).count();
        repeated_count > self.iter_voters().count().saturating_sub(REPLICA_COUNT)
    }
}
