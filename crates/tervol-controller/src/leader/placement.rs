//! Chooses the server for a new replica.

mod partners;

use tervol_protocol::{Registration, ServerId};

pub(super) use self::partners::iter_partners;
use super::servers::{Resource, ServerObservation, ServerTable};
use crate::api::ServerMode;
use crate::{ClusterState, ServerRecord};

/// Volumes are thin, so a server need not have room for all of one.
const MIN_FREE_BYTES: u64 = 64 << 20;
/// The search stops after this many servers in another rack that have room, so its cost is independent of the fleet.
const SAMPLE_SIZE: usize = 32;
/// A partner may be fuller than the best server by this fraction or this many such volumes, whichever is more.
const PARTNER_EXCESS_DIVISOR: u128 = 10;
const PARTNER_EXCESS_VOLUME_COUNT: u128 = 4;

pub(super) struct PlacementRequest<'a> {
    pub size_bytes: u64,
    /// Servers that have any replica of the volume.
    pub occupied_servers: &'a [ServerId],
    /// Servers whose replicas are expected to stay. The new one needs another host and prefers another rack.
    pub retained_servers: &'a [ServerId],
    /// A server whose disk has failed a proof of this volume. It is chosen only if no other qualifies.
    pub avoided_server: Option<ServerId>,
    /// Breaks ties differently for each volume, so that the peers of a server are spread over the fleet.
    pub seed: u64,
}

pub(super) fn mix_bits(value: u64) -> u64 {
    value.wrapping_mul(0x9E37_79B9_7F4A_7C15)
}

/// Lower is better, field by field.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Cost {
    drawbacks: Drawbacks,
    /// Includes replicas that are not committed yet.
    learner_count: u64,
    /// The provisioned fraction of the capacity, times 2^32.
    share: u128,
    tie_breaker: u64,
    server_id: ServerId,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Drawbacks {
    is_avoided: bool,
    rack_peer_count: usize,
    lacks_room: bool,
    is_slow: bool,
}

enum Rejection {
    Occupied,
    Inactive,
    Offline,
    Full,
    SameHost,
}

/// Returns the best server, or why each server was rejected.
pub(super) fn choose_server(
    state: &ClusterState,
    servers: &ServerTable,
    request: &PlacementRequest,
) -> Result<ServerId, String> {
    let (mut best, mut sample_count, mut rejection_counts) = (None, 0, [0; 5]);
    // Server IDs are hashes, so consecutive ones are a random sample.
    // The shift makes the mix nonlinear. Otherwise a volume's samples lie at fixed distances, and a server has few peers.
    let mixed_seed = mix_bits(request.seed.wrapping_add(mix_bits(request.occupied_servers.len() as u64)));
    let first_id = ServerId(mix_bits(mixed_seed ^ (mixed_seed >> 32)));
    let peers: Vec<_> = request.retained_servers.iter().map(|id| &state.get_servers()[id].registration).collect();
    let compute_cost =
        |server_id, record| compute_cost(request, &peers, server_id, record, servers.get_observation(server_id));
    for (server_id, record) in state.get_servers().range(first_id..).chain(state.get_servers().range(..first_id)) {
        match compute_cost(*server_id, record) {
            Err(rejection) => rejection_counts[rejection as usize] += 1,
            Ok(cost) => {
                best = Some(best.map_or(cost, |best| cost.min(best)));
                sample_count += usize::from(cost.drawbacks == Drawbacks::default());
                if sample_count == SAMPLE_SIZE {
                    break;
                }
            }
        }
    }
    let Some(best) = best else {
        let [occupied_count, inactive_count, offline_count, full_count, same_host_count] = rejection_counts;
        return Err(format!(
            "of {} registered servers, {occupied_count} already hold a replica, {offline_count} are offline, \
             {inactive_count} are not in the active mode, {full_count} are full and {same_host_count} share a host with another replica",
            state.get_servers().len()
        ));
    };
    let partner_ids = Vec::from_iter(request.retained_servers.iter().flat_map(|id| iter_partners(state, *id)));
    if partner_ids.iter().any(|server_id| request.retained_servers.contains(server_id)) {
        return Ok(best.server_id);
    }
    let partners = partner_ids.into_iter().filter_map(|server_id| {
        let cost = compute_cost(server_id, &state.get_servers()[&server_id]).ok()?;
        let volume_share = compute_share(request.size_bytes, servers.get_observation(server_id));
        let max_share =
            best.share + (best.share / PARTNER_EXCESS_DIVISOR).max(volume_share * PARTNER_EXCESS_VOLUME_COUNT);
        // The second replica of a new volume needs no rebuild, so it may go where others go at the same time.
        let is_free = cost.learner_count <= best.learner_count || request.occupied_servers.len() == 1;
        (cost.drawbacks <= best.drawbacks && is_free && cost.share <= max_share).then_some(cost)
    });
    Ok(partners.min_by_key(|cost| (cost.share, cost.tie_breaker)).unwrap_or(best).server_id)
}

fn compute_share(provisioned_bytes: u64, server: &ServerObservation) -> u128 {
    (u128::from(provisioned_bytes) << 32) / u128::from(server.capacity_bytes.max(1))
}

/// `peers` are the registrations of the retained servers.
fn compute_cost(
    request: &PlacementRequest,
    peers: &[&Registration],
    server_id: ServerId,
    record: &ServerRecord,
    server: &ServerObservation,
) -> Result<Cost, Rejection> {
    if request.occupied_servers.contains(&server_id) {
        return Err(Rejection::Occupied);
    } else if record.mode != ServerMode::Active {
        return Err(Rejection::Inactive);
    } else if !server.is_online() {
        return Err(Rejection::Offline);
    } else if server.is_disk_full || server.free_bytes < request.size_bytes.min(MIN_FREE_BYTES) {
        return Err(Rejection::Full);
    } else if peers.iter().any(|peer| peer.host == record.registration.host) {
        return Err(Rejection::SameHost);
    }
    let reserved_count = server.get_reserved_count(Resource::Replica);
    Ok(Cost {
        drawbacks: Drawbacks {
            is_avoided: request.avoided_server == Some(server_id),
            rack_peer_count: peers.iter().filter(|peer| peer.rack == record.registration.rack).count(),
            lacks_room: server.free_bytes < request.size_bytes,
            is_slow: server.is_slow(),
        },
        learner_count: record.load.learner_count + reserved_count,
        share: compute_share(record.load.provisioned_bytes + reserved_count * request.size_bytes, server),
        tie_breaker: mix_bits(server_id.0 ^ request.seed),
        server_id,
    })
}
