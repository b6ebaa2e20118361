//! Which replicas share a host, and so fail together.

use tervol_protocol::{REPLICA_COUNT, ReplicaLocation, ServerId};

use super::view::VolumeView;
use crate::ClusterState;

pub(super) fn is_same_host(state: &ClusterState, first_id: ServerId, second_id: ServerId) -> bool {
    let get_host = |server_id| state.get_servers()[&server_id].registration.host.trim();
    get_host(first_id).eq_ignore_ascii_case(get_host(second_id))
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
