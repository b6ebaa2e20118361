//! No command places a replica outside its volume's pool, and a server with replicas keeps its pool and its zone.
//!
//! So a replica is outside only after `VolumeUpdate::SetPool`, or after a server has changed its pool during a controller
//! recovery. Below cluster version 8, every pool and zone is the default, and these checks always pass.

use std::collections::BTreeSet;

use tervol_api::ApiError;
use tervol_protocol::{ClusterVersion, PoolName, Registration, ServerId, VolumeConfig};

use super::ClusterState;

impl ClusterState {
    pub(crate) fn get_server_pool(&self, server_id: ServerId) -> &PoolName {
        &self.servers[&server_id].registration.pool
    }

    /// Returns false for a server that is not registered.
    pub(crate) fn is_in_pool(&self, server_id: ServerId, pool: &PoolName) -> bool {
        self.servers.get(&server_id).is_some_and(|server| server.registration.pool == *pool)
    }

    pub(crate) fn iter_servers_outside_pool(&self, config: &VolumeConfig) -> impl Iterator<Item = ServerId> {
        config.iter_locations().map(|location| location.server_id).filter(|id| !self.is_in_pool(*id, &config.pool))
    }

    /// Returns the volume's pool, and those that its replicas have yet to leave.
    pub(super) fn collect_occupied_pools<'a>(&'a self, config: &'a VolumeConfig) -> BTreeSet<&'a PoolName> {
        self.iter_servers_outside_pool(config).map(|id| self.get_server_pool(id)).chain([&config.pool]).collect()
    }

    pub(crate) fn require_pools(&self) -> Result<(), ApiError> {
        self.require_version(ClusterVersion::V8, "pools and zones")
    }

    /// Returns why the server cannot have the pool or the zone of `registration`.
    pub(crate) fn find_placement_refusal(&self, registration: &Registration) -> Option<String> {
        let Registration { name, pool, zone, .. } = registration;
        if let Err(error) = self.require_pools() {
            let is_default = pool.is_default() && zone.is_default();
            return (!is_default).then(|| format!("{error}. Until then, start it without pool={pool} and zone={zone}"));
        }
        let server = self.servers.get(&ServerId::from_name(name))?;
        let Registration { pool: recorded_pool, zone: recorded_zone, .. } = &server.registration;
        let replica_count = server.load.volumes.len() + server.load.retained_replicas.len();
        (replica_count > 0 && (pool, zone) != (recorded_pool, recorded_zone)).then(|| {
            format!(
                "it has replica_count={replica_count} with pool={recorded_pool} and zone={recorded_zone}, so it cannot change to \
                 pool={pool} and zone={zone}. Start it with the previous values, run `tervol server drain {name}`, and then \
                 change them. If its disk is lost, run `tervol server remove {name}` first"
            )
        })
    }
}
