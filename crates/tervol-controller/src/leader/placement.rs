//! The one rule for where a replica may go. Creation, cloning, repair, draining and balancing all use it.
//!
//! The pool is a filter. Zone, rack and host are ordered failure domains: replicas avoid sharing the first two, and never
//! share a host.

use std::collections::{BTreeMap, BTreeSet};

use tervol_protocol::{PoolName, ServerId};

use super::failure_domains::{DomainPeers, count_domain_peers};
use super::hosts;
use super::images::{Image, ImagePenalty};
use super::ledger::Demand;
use super::servers::{Resource, ServerObservation, ServerTable};
use crate::{ClusterState, ServerRecord};
use tervol_api::{ServerMode, SpaceLevel};

/// The search stops after this many servers without a penalty, so its cost is independent of the fleet.
const SAMPLE_SIZE: usize = 32;
/// The start and the end of a session take about as long as a copy of this size.
const SESSION_COST_BYTES: u64 = 16 << 20;

pub(super) struct PlacementRequest<'a> {
    pub pool: &'a PoolName,
    pub size_bytes: u64,
    /// Returns the space that the replica needs on a server.
    pub compute_demand: &'a dyn Fn(ServerId) -> Demand,
    /// What the replica can share with others on its server.
    pub image: Option<Image<'a>>,
    /// The replica replaces one that is lost or must leave, so `max_provisioned_percent` is only a preference.
    pub is_replacement: bool,
    /// Servers that have any replica of the volume.
    pub occupied_servers: &'a [ServerId],
    /// Servers whose replicas are expected to stay. The new one needs another host and prefers another zone and rack.
    pub retained_servers: &'a [ServerId],
    /// A server whose disk has failed a proof of this volume. It is chosen only if no other qualifies.
    pub avoided_server: Option<ServerId>,
    /// Breaks ties differently for each volume, so that the peers of a server are spread over the fleet.
    pub seed: u64,
}

impl<'a> PlacementRequest<'a> {
    /// For a replica that starts without data of its own, beside those on `chosen_servers`.
    pub fn for_new_volume(pool: &'a PoolName, size_bytes: u64, chosen_servers: &'a [ServerId], seed: u64) -> Self {
        Self {
            pool,
            size_bytes,
            compute_demand: &|_| Demand::default(),
            image: None,
            is_replacement: false,
            occupied_servers: chosen_servers,
            retained_servers: chosen_servers,
            avoided_server: None,
            seed,
        }
    }
}

/// Lower is better, field by field.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Cost {
    penalties: Penalties,
    /// For a new volume without an image: see `CreationShares::compute_excess`.
    share_excess: u64,
    /// The data that the server has yet to receive, in replicas of this size. It includes uncommitted learners.
    queued_count: u64,
    guest_contention: u64,
    load: u128,
    tie_breaker: u64,
    server_id: ServerId,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Penalties {
    pub is_avoided: bool,
    /// A slow server only delays writes, whereas the loss of a shared zone stops them.
    pub zone_peer_count: usize,
    pub is_flagged: bool,
    pub rack_peer_count: usize,
    pub has_room_claim: bool,
    /// The level that the server would have with the new replica.
    pub space_level: SpaceLevel,
    pub is_overcommitted: bool,
    pub is_slow: bool,
    pub image: ImagePenalty,
}

impl Penalties {
    pub fn get_domain_peers(&self) -> DomainPeers {
        DomainPeers { zone_peer_count: self.zone_peer_count, rack_peer_count: self.rack_peer_count }
    }
}

/// Each text follows a number of servers.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, derive_more::Display)]
pub(super) enum Rejection {
    #[display("are in another pool")]
    OtherPool,
    #[display("already hold a replica")]
    Occupied,
    #[display("are not in the active mode")]
    Inactive,
    #[display("are offline")]
    Offline,
    #[display("share a host with another replica")]
    SameHost,
    #[display("are full")]
    Full,
    #[display("are out of descriptors, inodes or memory")]
    OutOfResources,
    #[display("have too little free space")]
    NoRoom,
    #[display("would exceed max_provisioned_percent")]
    Overcommitted,
}

/// The number of servers with each rejection, and the first of them.
#[derive(Default)]
pub(super) struct Rejections(BTreeMap<Rejection, (usize, ServerId)>);

impl Rejections {
    pub fn record_rejection(&mut self, server_id: ServerId, rejection: Rejection) {
        let (server_count, _) = self.0.entry(rejection).or_insert((0, server_id));
        *server_count += 1;
    }

    pub fn describe_causes(&self, state: &ClusterState, pool: &PoolName) -> String {
        let causes = self.0.iter().map(|(rejection, &(server_count, server_id))| {
            let ellipsis = if server_count > 1 { ", ..." } else { "" };
            format!(", {server_count} {rejection} ({}{ellipsis})", state.get_server_name(server_id))
        });
        let server_count = state.get_servers().values().filter(|record| record.registration.pool == *pool).count();
        if server_count == state.get_servers().len() && pool.is_default() {
            return format!("of {server_count} registered servers{}", causes.collect::<String>());
        }
        if server_count == 0 {
            let records = state.get_servers().values().filter(|record| super::status::is_listed(record));
            let pools = Vec::from_iter(BTreeSet::from_iter(records.map(|record| &record.registration.pool)));
            return format!("no server is in pool {pool:?}: the pools are {pools:?}");
        }
        format!("of {server_count} registered servers in pool {pool:?}{}", causes.collect::<String>())
    }
}

pub(super) fn mix_bits(value: u64) -> u64 {
    value.wrapping_mul(0x9E37_79B9_7F4A_7C15)
}

/// Returns the best server, or why each server was rejected.
pub(super) fn choose_server(
    state: &ClusterState,
    servers: &ServerTable,
    request: &PlacementRequest,
) -> Result<ServerId, String> {
    let image_servers = request.image.iter().flat_map(|image| image.list_servers());
    let mut best = image_servers.filter_map(|server_id| compute_cost(state, servers, request, server_id).ok()).min();
    let mut rejections = Rejections::default();
    // Server IDs are hashes, so consecutive ones are a random sample.
    // The shift makes the mix nonlinear. Otherwise a volume's samples lie at fixed distances, and a server has few peers.
    let mixed_seed = mix_bits(request.seed.wrapping_add(mix_bits(request.occupied_servers.len() as u64)));
    let first_id = ServerId(mix_bits(mixed_seed ^ (mixed_seed >> 32)));
    for (zone_peer_count, zones) in group_zones(state, servers, request) {
        let min_penalties = Penalties { zone_peer_count, ..Penalties::default() };
        if best.is_some_and(|best| best.penalties < min_penalties) {
            break;
        }
        for server_ids in &zones {
            let mut sample_count = 0;
            for &server_id in server_ids.range(first_id..).chain(server_ids.range(..first_id)) {
                let cost = match compute_cost(state, servers, request, server_id) {
                    Ok(cost) => cost,
                    Err(rejection) => {
                        // The count of offline servers must agree with the status, whatever else excludes them.
                        let is_offline = !servers.get_observation(server_id).is_online()
                            && super::status::is_listed(&state.get_servers()[&server_id]);
                        rejections.record_rejection(server_id, if is_offline { Rejection::Offline } else { rejection });
                        continue;
                    }
                };
                best = Some(best.map_or(cost, |best| cost.min(best)));
                sample_count +=
                    usize::from(cost.penalties <= Penalties { image: ImagePenalty::NeedsCopy, ..min_penalties });
                if sample_count == SAMPLE_SIZE.div_ceil(zones.len()) {
                    break;
                }
            }
        }
    }
    best.map(|best| best.server_id).ok_or_else(|| rejections.describe_causes(state, request.pool))
}

/// Returns the servers of each zone of the pool, by the number of `retained_servers` in that zone.
fn group_zones<'a>(
    state: &ClusterState,
    servers: &'a ServerTable,
    request: &PlacementRequest,
) -> BTreeMap<usize, Vec<&'a BTreeSet<ServerId>>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (zone, server_ids) in servers.pools.find_pool(request.pool).into_iter().flat_map(|pool| &pool.zones) {
        let peer_ids = request.retained_servers.iter().filter(|id| state.get_servers()[id].registration.zone == *zone);
        groups.entry(peer_ids.count()).or_default().push(server_ids);
    }
    groups
}

fn compute_cost(
    state: &ClusterState,
    servers: &ServerTable,
    request: &PlacementRequest,
    server_id: ServerId,
) -> Result<Cost, Rejection> {
    let penalties = check_server(state, servers, request, server_id)?;
    let record = &state.get_servers()[&server_id];
    let server = servers.get_observation(server_id);
    let learner_count = record.load.learner_count + server.get_reserved_count(Resource::Replica);
    let (queued_count, guest_contention) = if request.is_replacement {
        let queued_bytes = server.space.get_reserved_bytes() + learner_count * SESSION_COST_BYTES;
        let copy_bytes = (request.compute_demand)(server_id).copy_bytes + SESSION_COST_BYTES;
        ((queued_bytes + copy_bytes / 2) / copy_bytes, measure_guest_contention(state, servers, server_id))
    } else {
        // A new volume copies nothing. A batch of them must not skip a server that is busy or slow for a moment.
        (learner_count, 0)
    };
    let is_creation = !request.is_replacement && request.image.is_none();
    let hash = mix_bits(server_id.0 ^ request.seed);
    // Loads are rarely equal. Without this, consecutive volumes would get the same three servers in each round, and two
    // of them would be the only sources after the third has failed.
    let jitter_bytes = if request.is_replacement {
        0
    } else {
        mix_bits(hash ^ hash >> 32) % servers.get_free_bytes_per_replica(record)
    };
    Ok(Cost {
        penalties,
        share_excess: if is_creation {
            servers.pools.get_pool(request.pool).creation_shares.compute_excess(server_id)
        } else {
            0
        },
        queued_count,
        guest_contention,
        load: compute_load(compute_weight(servers, record, server) + jitter_bytes, server),
        tie_breaker: hash,
        server_id,
    })
}

/// A busy server counts like one more learner. So does a busy degraded volume, whose writes wait for both survivors.
fn measure_guest_contention(state: &ClusterState, servers: &ServerTable, server_id: ServerId) -> u64 {
    let is_degraded = |record: &crate::VolumeRecord| {
        let member_servers =
            record.config.members.iter().map(|member| servers.get_observation(member.location.server_id));
        member_servers.filter(|server| server.is_online()).count() < tervol_protocol::REPLICA_COUNT
    };
    let mut records = servers.performance.iter_busy_volumes(server_id).filter_map(|id| state.get_volumes().get(&id));
    u64::from(servers.performance.is_busy(server_id)) + u64::from(records.any(is_degraded))
}

pub(super) fn check_server(
    state: &ClusterState,
    servers: &ServerTable,
    request: &PlacementRequest,
    server_id: ServerId,
) -> Result<Penalties, Rejection> {
    let record = &state.get_servers()[&server_id];
    let server = servers.get_observation(server_id);
    let demand = (request.compute_demand)(server_id);
    let pending_count = server.get_reserved_count(Resource::Replica);
    let added_bytes = (1 + pending_count) * request.size_bytes;
    let is_overcommitted = is_overcommitted(state, servers, server_id, added_bytes);
    let is_same_host = |peer_id: &ServerId| hosts::is_same_host(state, servers, *peer_id, server_id);
    let rules = [
        (record.registration.pool != *request.pool, Rejection::OtherPool),
        (request.occupied_servers.contains(&server_id), Rejection::Occupied),
        (record.mode != ServerMode::Active, Rejection::Inactive),
        (!server.is_online(), Rejection::Offline),
        (request.retained_servers.iter().any(is_same_host), Rejection::SameHost),
        (server.space.is_full(), Rejection::Full),
        (server.space.get_report().is_out_of_resources, Rejection::OutOfResources),
        (!server.space.has_free_space(demand), Rejection::NoRoom),
        (is_overcommitted && !request.is_replacement, Rejection::Overcommitted),
    ];
    if let Some((_, rejection)) = rules.into_iter().find(|(is_violated, _)| *is_violated) {
        return Err(rejection);
    }
    let DomainPeers { zone_peer_count, rack_peer_count } =
        count_domain_peers(state, request.retained_servers, server_id);
    Ok(Penalties {
        is_avoided: request.avoided_server == Some(server_id),
        zone_peer_count,
        rack_peer_count,
        has_room_claim: servers.room_claims.get_claimed_bytes(server_id) > 0,
        space_level: server.space.project_level(demand.copy_bytes, 0),
        is_overcommitted,
        is_flagged: servers.performance.slow_servers.is_flagged(server_id),
        is_slow: request.is_replacement && servers.performance.is_slow(server_id),
        image: request.image.map(|image| image.compute_penalty(server_id, pending_count as usize)).unwrap_or_default(),
    })
}

/// Returns whether provisioning `added_bytes` beyond the pending resizes would exceed `max_provisioned_percent`.
pub(super) fn is_overcommitted(
    state: &ClusterState,
    servers: &ServerTable,
    server_id: ServerId,
    added_bytes: u64,
) -> bool {
    state.get_space_limits().max_provisioned_percent.is_some_and(|max_percent| {
        let load = &state.get_servers()[&server_id].load;
        let records = load.volumes.iter().filter_map(|volume_id| state.find_live_volume(*volume_id));
        let growth_bytes: u64 =
            records.map(|record| record.config.get_target_size_bytes() - record.config.size_bytes).sum();
        let provisioned_bytes = load.provisioned_bytes + growth_bytes + added_bytes;
        let capacity_bytes = servers.get_observation(server_id).space.get_report().capacity_bytes;
        u128::from(provisioned_bytes) * 100 > u128::from(capacity_bytes) * u128::from(max_percent)
    })
}

/// Returns the server's data once the running copies have ended, and all replicas have grown equally until the pool
/// is full. Replica counts thus dominate in an empty pool, and bytes in a full one.
pub(super) fn compute_weight(servers: &ServerTable, record: &ServerRecord, server: &ServerObservation) -> u64 {
    let space = &server.space;
    let replica_count = record.load.volumes.len() as u64 + server.get_reserved_count(Resource::Replica);
    let data_bytes = space.get_report().usage.get_referenced_bytes() + space.get_reserved_bytes();
    data_bytes.saturating_sub(space.count_departed_bytes()) + replica_count * servers.get_free_bytes_per_replica(record)
}

/// Returns `weight` as a fraction of the server's capacity, times 2^48.
pub(super) fn compute_load(weight: u64, server: &ServerObservation) -> u128 {
    (u128::from(weight) << 48) / u128::from(server.space.get_report().capacity_bytes.max(1))
}
