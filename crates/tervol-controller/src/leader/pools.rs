//! The servers of each pool by zone, and the totals that placement and the status need per pool.
//!
//! Every registered server is in exactly one zone of one pool. A server with replicas keeps both, so the sets of volumes
//! change only with their configs.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashSet;
use tervol_api::ServerMode;
use tervol_protocol::{
    PoolName, REGION_BYTES, REPLICA_COUNT, Registration, ServerId, VolumeConfig, VolumeId, ZoneName,
};

use super::creation_shares::CreationShares;
use super::servers::ServerObservation;
use crate::{ClusterState, VolumeChange};

/// A new leader indexes this many volumes per sweep, so that its first failovers do not wait for all of them.
const INDEXED_VOLUMES_PER_SWEEP: usize = 2000;

#[derive(Default)]
pub(super) struct Pool {
    /// No zone is empty.
    pub zones: BTreeMap<ZoneName, BTreeSet<ServerId>>,
    pub creation_shares: CreationShares,
    /// The volumes of this pool that have a replica in another.
    pub arriving_volumes: FxHashSet<VolumeId>,
    /// The volumes of this pool whose members are in fewer zones than they could be.
    pub shared_zone_volumes: FxHashSet<VolumeId>,
    totals: SweepTotals,
}

/// The values at the last sweep.
#[derive(Default)]
struct SweepTotals {
    server_count: usize,
    replica_count: usize,
    free_bytes: u64,
    /// Of the online servers in the active mode.
    usable_capacity_bytes: u64,
}

impl Pool {
    /// At least one region, so that empty replicas have a weight too.
    pub fn get_free_bytes_per_replica(&self) -> u64 {
        let SweepTotals { server_count, replica_count, free_bytes, .. } = self.totals;
        (free_bytes / replica_count.max(server_count).max(1) as u64).max(REGION_BYTES)
    }

    /// `capacities` has each server of a new volume, with its capacity in bytes.
    pub fn record_creation(&mut self, capacities: impl Iterator<Item = (ServerId, u64)>) {
        let total_bytes = self.totals.usable_capacity_bytes as f64;
        self.creation_shares.record_creation(capacities.map(|(id, bytes)| (id, bytes.max(1) as f64 / total_bytes)));
    }
}

pub(super) struct PoolTable {
    pools: BTreeMap<PoolName, Pool>,
    /// The sets of volumes may lack those from this ID on. No decision depends on the sets.
    first_unindexed_id: Option<VolumeId>,
}

impl PoolTable {
    pub fn new(state: &ClusterState) -> Self {
        let mut table = Self { pools: BTreeMap::new(), first_unindexed_id: Some(VolumeId(0)) };
        state
            .get_servers()
            .iter()
            .for_each(|(server_id, record)| table.insert_server(*server_id, &record.registration));
        table
    }

    pub fn find_pool(&self, name: &PoolName) -> Option<&Pool> {
        self.pools.get(name)
    }

    /// `name` must be the pool of a registered server.
    pub fn get_pool(&self, name: &PoolName) -> &Pool {
        &self.pools[name]
    }

    pub fn get_pool_mut(&mut self, name: &PoolName) -> &mut Pool {
        if !self.pools.contains_key(name) {
            self.pools.insert(name.clone(), Pool::default());
        }
        self.pools.get_mut(name).expect("the pool exists or was inserted")
    }

    pub fn iter_pools(&self) -> impl Iterator<Item = (&PoolName, &Pool)> {
        self.pools.iter()
    }

    fn insert_server(&mut self, server_id: ServerId, Registration { pool, zone, .. }: &Registration) {
        self.get_pool_mut(pool).zones.entry(zone.clone()).or_default().insert(server_id);
    }

    pub fn record_registration(&mut self, server_id: ServerId, registration: &Registration) {
        for pool in self.pools.values_mut() {
            pool.zones.retain(|_, server_ids| !server_ids.remove(&server_id) || !server_ids.is_empty());
        }
        self.insert_server(server_id, registration);
        self.pools.retain(|_, pool| pool.zones.len() + pool.arriving_volumes.len() > 0);
    }

    fn insert_volume(&mut self, state: &ClusterState, config: &VolumeConfig) {
        let pool = self.get_pool_mut(&config.pool);
        if state.iter_servers_outside_pool(config).next().is_some() {
            pool.arriving_volumes.insert(config.volume_id);
        }
        let zones =
            config.members.iter().map(|member| &state.get_servers()[&member.location.server_id].registration.zone);
        if BTreeSet::from_iter(zones).len() < config.members.len().min(REPLICA_COUNT) {
            pool.shared_zone_volumes.insert(config.volume_id);
        }
    }

    pub fn index_next_volumes(&mut self, state: &ClusterState) {
        let Some(first_id) = self.first_unindexed_id else { return };
        let mut records = state.get_volumes().range(first_id..).map(|(_, record)| record);
        records.by_ref().take(INDEXED_VOLUMES_PER_SWEEP).for_each(|record| self.insert_volume(state, &record.config));
        self.first_unindexed_id = records.next().map(|record| record.config.volume_id);
    }

    /// `state` already includes `change`.
    pub fn record_change(&mut self, state: &ClusterState, change: &VolumeChange) {
        if let Some(pool) = change.previous_config.as_ref().and_then(|config| self.pools.get_mut(&config.pool)) {
            pool.arriving_volumes.remove(&change.volume_id);
            pool.shared_zone_volumes.remove(&change.volume_id);
        }
        if let Some(record) = state.get_volumes().get(&change.volume_id) {
            self.insert_volume(state, &record.config);
        }
    }

    /// `servers` are in the order of the state's.
    pub fn update_totals<'a>(&mut self, state: &ClusterState, servers: impl Iterator<Item = &'a ServerObservation>) {
        self.pools.values_mut().for_each(|pool| pool.totals = SweepTotals::default());
        for (record, server) in state.get_servers().values().zip(servers) {
            let (totals, report) =
                (&mut self.get_pool_mut(&record.registration.pool).totals, server.space.get_report());
            totals.server_count += 1;
            totals.replica_count += report.replicas.len();
            totals.free_bytes = totals.free_bytes.saturating_add(report.free_bytes);
            if record.mode == ServerMode::Active && server.is_online() {
                totals.usable_capacity_bytes = totals.usable_capacity_bytes.saturating_add(report.capacity_bytes);
            }
        }
    }
}
