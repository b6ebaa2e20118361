//! Plans moves of replicas within each pool. Each lowers the worse of two space levels or the larger of two loads, so the moves end.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use tervol_protocol::{ReplicaSpace, ServerId, VolumeId};

use super::{Fleet, MAX_EXAMINED_COUNT, Move, TOLERANCE_DIVISOR};
use crate::leader::claims::compute_demand;
use crate::leader::failure_domains::count_domain_peers;
use crate::leader::images::{Image, ImagePenalty};
use crate::leader::ledger::Demand;
use crate::leader::placement::{PlacementRequest, check_server, compute_load, compute_weight, mix_bits};
use crate::leader::servers::ServerObservation;
use crate::leader::view::VolumeView;
use crate::{Command, MoveCause, ServerRecord};
use tervol_api::{ServerMode, SpaceLevel};

/// Concurrent copies from or to one server.
const MAX_MOVES_PER_SERVER: usize = 2;
/// The least loaded servers that are considered as targets of one replica.
const TARGET_COUNT: usize = 32;

/// A server as it will be once the running and the planned moves have ended.
struct Projection<'a> {
    server_id: ServerId,
    record: &'a ServerRecord,
    server: &'a ServerObservation,
    /// Whether its load is evened out. Otherwise only space levels count.
    is_evened: bool,
    is_slow: bool,
    weight: u64,
    has_room_claim: bool,
    /// The data and the sizes of the replicas that this round adds. The data includes the server's room claim.
    added_bytes: u64,
    added_size_bytes: u64,
    removed_bytes: u64,
    move_count: usize,
}

impl<'a> Projection<'a> {
    fn new(
        fleet: &Fleet,
        server_id: ServerId,
        record: &'a ServerRecord,
        server: &'a ServerObservation,
        is_evened: bool,
    ) -> Self {
        let claimed_bytes = fleet.servers.room_claims.get_claimed_bytes(server_id);
        let mut projection = Self {
            server_id,
            record,
            server,
            is_evened,
            is_slow: fleet.servers.performance.is_slow(server_id),
            weight: compute_weight(fleet.servers, record, server),
            has_room_claim: claimed_bytes > 0,
            added_bytes: claimed_bytes,
            added_size_bytes: 0,
            removed_bytes: server.space.count_departed_bytes(),
            move_count: server.space.iter_arriving_volumes().len(),
        };
        for volume_id in server.space.get_leaving_volumes() {
            projection.remove_replica(fleet, *volume_id);
        }
        projection
    }

    fn get_exclusive_bytes(&self, volume_id: VolumeId) -> u64 {
        self.server.space.find_replica(volume_id).map_or(0, ReplicaSpace::get_exclusive_bytes)
    }

    fn remove_replica(&mut self, fleet: &Fleet, volume_id: VolumeId) {
        let exclusive_bytes = self.get_exclusive_bytes(volume_id);
        self.weight =
            self.weight.saturating_sub(exclusive_bytes + fleet.servers.get_free_bytes_per_replica(self.record));
        self.removed_bytes += exclusive_bytes;
        self.move_count += 1;
    }

    fn add_replica(&mut self, view: &VolumeView) {
        let copy_bytes = compute_demand(view, self.server_id).copy_bytes;
        self.weight += copy_bytes + view.servers.get_free_bytes_per_replica(self.record);
        self.added_bytes += copy_bytes;
        self.added_size_bytes += view.config.size_bytes;
        self.move_count += 1;
    }

    fn get_level(&self) -> SpaceLevel {
        self.server.space.project_level(self.added_bytes, self.removed_bytes)
    }

    /// May count the space of a removed replica twice, which only delays the next move.
    fn get_settled_level(&self) -> SpaceLevel {
        let space = &self.server.space;
        space.project_level(self.added_bytes, self.removed_bytes + space.count_settling_bytes())
    }

    fn get_load(&self) -> u128 {
        compute_load(self.weight, self.server)
    }

    fn can_receive(&self) -> bool {
        self.move_count < MAX_MOVES_PER_SERVER
            && self.record.mode == ServerMode::Active
            && !self.is_slow
            && !self.has_room_claim
    }

    /// Returns why some replica should move from this server to `target`.
    fn find_move_cause(&self, target: &Self, load_tolerance: u128) -> Option<MoveCause> {
        if self.move_count >= MAX_MOVES_PER_SERVER || !target.can_receive() {
            None
        } else if target.get_level() < self.get_settled_level().min(SpaceLevel::Low) {
            Some(MoveCause::Filling)
        } else {
            let is_uneven = self.is_evened && target.is_evened && target.get_load() + load_tolerance < self.get_load();
            is_uneven.then_some(MoveCause::Rebalance)
        }
    }
}

/// Relieves the filling servers. With `min_uptime`, also evens out the loads of those that have been online so long.
pub(super) fn plan_moves(fleet: &Fleet, min_uptime: Option<Duration>) -> Vec<Move> {
    let is_filling = |server: &ServerObservation| server.space.project_level(0, 0) > SpaceLevel::Normal;
    if min_uptime.is_none()
        && fleet.servers.room_claims.is_empty()
        && !fleet.servers.iter_observations().any(is_filling)
    {
        return Vec::new();
    }
    let is_evened =
        |record, server| min_uptime.is_some_and(|min_uptime| fleet.is_server_stable(record, server, min_uptime));
    let mut pools = BTreeMap::<_, Vec<_>>::new();
    for (server_id, record, server) in fleet.iter_servers() {
        if record.mode.allows_primaries() && server.is_online() {
            let projection = Projection::new(fleet, server_id, record, server, is_evened(record, server));
            pools.entry(&record.registration.pool).or_default().push(projection);
        }
    }
    let max_examined_count = MAX_EXAMINED_COUNT.div_ceil(pools.len().max(1));
    pools.into_values().flat_map(|servers| plan_pool_moves(fleet, servers, max_examined_count)).collect()
}

fn plan_pool_moves(fleet: &Fleet, mut servers: Vec<Projection>, max_examined_count: usize) -> Vec<Move> {
    servers.sort_by_cached_key(|server| (server.get_level(), server.get_load()));
    let mean_load = servers.iter().map(Projection::get_load).sum::<u128>() / servers.len().max(1) as u128;
    let load_tolerance = mean_load / u128::from(TOLERANCE_DIVISOR);
    let mut receiver_indexes: Vec<_> = (0..servers.len()).filter(|index| servers[*index].can_receive()).collect();
    let mut moves = Vec::<Move>::new();
    let mut examined_count = 0;
    for source_index in (0..servers.len()).rev() {
        let source = &servers[source_index];
        let is_normal = source.get_level() == SpaceLevel::Normal;
        if source.move_count >= MAX_MOVES_PER_SERVER || is_normal && !source.is_evened {
            continue;
        }
        let target_indexes: Vec<_> = (receiver_indexes.iter().copied().take(TARGET_COUNT))
            .filter(|index| source.find_move_cause(&servers[*index], load_tolerance).is_some())
            .collect();
        if target_indexes.is_empty() {
            // The remaining sources have lower loads, so they have no target either.
            if is_normal {
                break;
            }
            continue;
        }
        for volume_id in list_volumes_in_move_order(source) {
            if servers[source_index].move_count >= MAX_MOVES_PER_SERVER {
                break;
            }
            examined_count += 1;
            let is_unplanned = moves.iter().all(|planned| planned.volume_id != volume_id);
            let Some(view) = fleet.find_movable_volume(volume_id).filter(|_| is_unplanned) else { continue };
            let source = &servers[source_index];
            let choice = target_indexes.iter().find_map(|&index| {
                let cause = source.find_move_cause(&servers[index], load_tolerance)?;
                Some((index, build_move(&view, source, &servers[index], cause, load_tolerance)?))
            });
            let Some((target_index, planned_move)) = choice else { continue };
            moves.push(planned_move);
            servers[source_index].remove_replica(fleet, volume_id);
            servers[target_index].add_replica(&view);
            if !servers[target_index].can_receive() {
                receiver_indexes.retain(|index| *index != target_index);
            }
        }
        if examined_count >= max_examined_count {
            break;
        }
    }
    moves
}

/// A filling server moves its largest replicas first. The rest of the order differs between servers, or they would all
/// move the same volumes, and new servers would only have each other as peers.
fn list_volumes_in_move_order(source: &Projection) -> Vec<VolumeId> {
    let is_filling = source.get_level() > SpaceLevel::Normal;
    let mut volume_ids: Vec<_> = source.record.load.volumes.iter().copied().collect();
    volume_ids.sort_by_cached_key(|volume_id| {
        let exclusive_bytes = is_filling.then(|| source.get_exclusive_bytes(*volume_id));
        (Reverse(exclusive_bytes), mix_bits(mix_bits(volume_id.0) ^ source.server_id.0))
    });
    volume_ids
}

/// Returns the move if placement permits it, it serves `cause`, and it does not weaken the volume's failure domains.
fn build_move(
    view: &VolumeView,
    source: &Projection,
    target: &Projection,
    cause: MoveCause,
    load_tolerance: u128,
) -> Option<Move> {
    let volume_id = view.config.volume_id;
    let copy_bytes = compute_demand(view, target.server_id).copy_bytes;
    let occupied_servers: Vec<_> = view.config.iter_locations().map(|location| location.server_id).collect();
    let retained_servers: Vec<_> = occupied_servers.iter().copied().filter(|id| *id != source.server_id).collect();
    let request = PlacementRequest {
        pool: &view.config.pool,
        size_bytes: target.added_size_bytes + view.config.size_bytes,
        compute_demand: &|_| Demand { copy_bytes: target.added_bytes + copy_bytes, ..Demand::default() },
        image: Image::find_inheritable(view.state, view.servers, view.record),
        is_replacement: false,
        occupied_servers: &occupied_servers,
        retained_servers: &retained_servers,
        avoided_server: None,
        seed: 0,
    };
    let penalties = check_server(view.state, view.servers, &request, target.server_id).ok()?;
    let is_useful = if cause == MoveCause::Filling {
        // Shared blocks are freed only when their last reader has left, which is worth the copies once writes fail.
        let space = &source.server.space;
        let has_data = space.find_replica(volume_id).is_some_and(|replica| replica.get_copy_bytes() > 0);
        (source.get_exclusive_bytes(volume_id) > 0 || has_data && space.is_full())
            && penalties.space_level < source.get_level()
            // A claim must not take the room of other rebuilds.
            && (!source.has_room_claim || penalties.space_level < SpaceLevel::Low)
    } else {
        let target_weight = target.weight + copy_bytes + view.servers.get_free_bytes_per_replica(target.record);
        // Evenness is not worth a second copy of blocks that are shared with clones.
        view.find_space().is_none_or(|space| copy_bytes <= space.get_exclusive_bytes())
            && penalties.space_level == SpaceLevel::Normal
            && penalties.image <= ImagePenalty::NeedsCopy
            && compute_load(target_weight, target.server) + load_tolerance / 2 < source.get_load()
    };
    if !is_useful || penalties.get_domain_peers() > count_domain_peers(view.state, &retained_servers, source.server_id)
    {
        return None;
    }
    let command = Command::StartMove {
        volume_id,
        config_version: view.config.config_version,
        replica_id: view.record.find_replica(source.server_id)?,
        server_id: target.server_id,
        cause,
    };
    Some(Move { volume_id, target_id: target.server_id, command })
}
