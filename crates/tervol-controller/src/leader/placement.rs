//! Chooses the server for a new replica.

use tervol_protocol::ServerId;

use super::servers::{Resource, ServerTable};
use crate::ClusterState;
use crate::api::ServerMode;

/// Volumes are thin, so a server need not have room for all of one.
const MIN_FREE_BYTES: u64 = 64 << 20;
/// The search stops after this many servers in another rack that have room, so its cost is independent of the fleet.
const SAMPLE_SIZE: usize = 32;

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

/// Returns the best server, or why each server was rejected.
pub(super) fn choose_server(
    state: &ClusterState,
    servers: &ServerTable,
    request: &PlacementRequest,
) -> Result<ServerId, String> {
    let peers: Vec<_> = request.retained_servers.iter().map(|id| &state.get_servers()[id].registration).collect();
    let (mut occupied_count, mut offline_count, mut full_count, mut same_host_count) = (0, 0, 0, 0);
    let mut inactive_count = 0;
    let mut best = None;
    let mut sample_count = 0;
    // Server IDs are hashes, so consecutive ones are a random sample.
    // The shift makes the mix nonlinear. Otherwise a volume's samples lie at fixed distances, and a server has few peers.
    let mixed_seed = mix_bits(request.seed.wrapping_add(mix_bits(request.occupied_servers.len() as u64)));
    let first_id = ServerId(mix_bits(mixed_seed ^ (mixed_seed >> 32)));
    for (server_id, record) in state.get_servers().range(first_id..).chain(state.get_servers().range(..first_id)) {
        let server = servers.get_observation(*server_id);
        if request.occupied_servers.contains(server_id) {
            occupied_count += 1;
        } else if record.mode != ServerMode::Active {
            inactive_count += 1;
        } else if !server.is_online() {
            offline_count += 1;
        } else if server.is_disk_full || server.free_bytes < request.size_bytes.min(MIN_FREE_BYTES) {
            full_count += 1;
        } else if peers.iter().any(|peer| peer.host == record.registration.host) {
            same_host_count += 1;
        } else {
            let reserved_count = server.get_reserved_count(Resource::Replica);
            let provisioned_bytes = record.load.provisioned_bytes + reserved_count * request.size_bytes;
            let cost = (
                request.avoided_server == Some(*server_id),
                peers.iter().filter(|peer| peer.rack == record.registration.rack).count(),
                server.free_bytes < request.size_bytes,
                server.is_slow(),
                record.load.learner_count + reserved_count,
                (u128::from(provisioned_bytes) << 32) / u128::from(server.capacity_bytes.max(1)),
                mix_bits(server_id.0 ^ request.seed),
                *server_id,
            );
            if best.is_none_or(|best| cost < best) {
                best = Some(cost);
            }
            sample_count += usize::from(matches!(cost, (false, 0, false, false, ..)));
            if sample_count == SAMPLE_SIZE {
                break;
            }
        }
    }
    best.map(|(.., server_id)| server_id).ok_or_else(|| {
        format!(
            "of {} registered servers, {occupied_count} already hold a replica, {offline_count} are offline, \
             {inactive_count} are not in the active mode, {full_count} are full and {same_host_count} share a host with another replica",
            state.get_servers().len()
        )
    })
}
