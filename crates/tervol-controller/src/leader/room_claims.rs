//! Makes room for a rebuild that fits on no server.
//!
//! A claim reserves the size of that replica on one server. The balancer counts the claim as data, so it moves other
//! replicas away, and other placements avoid the server. The claim ends once the volume has a target.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tervol_protocol::{ServerId, VolumeId};

use super::claims::compute_demand;
use super::placement::{PlacementRequest, check_server};
use super::view::VolumeView;
use tervol_api::SpaceLevel;

/// Bounds the work of a round, in which each volume without a claim visits all servers.
const MAX_CLAIM_COUNT: usize = 16;

struct RoomClaim {
    volume_id: VolumeId,
    size_bytes: u64,
}

/// Has at most one claim per server and per volume.
#[derive(Default)]
pub(super) struct RoomClaims(BTreeMap<ServerId, RoomClaim>);

impl RoomClaims {
    /// Returns the claims of `blocked_volumes`. Each keeps its server while that qualifies.
    pub fn plan_claims<'a>(&self, blocked_volumes: impl Iterator<Item = VolumeView<'a>>) -> Self {
        let mut views = Vec::from_iter(blocked_volumes.filter(|view| !view.record.is_deleted()).take(MAX_CLAIM_COUNT));
        views.sort_by_key(|view| self.find_server(view.config.volume_id).is_none());
        let mut claims = Self::default();
        for view in views {
            let volume_id = view.config.volume_id;
            let unclaimed_ids = view.state.get_servers().keys().copied().filter(|id| !claims.0.contains_key(id));
            let server_id = choose_server_to_clear(&view, self.find_server(volume_id).into_iter())
                .or_else(|| choose_server_to_clear(&view, unclaimed_ids));
            if let Some(server_id) = server_id {
                let size_bytes = compute_demand(&view, server_id).copy_bytes;
                claims.0.insert(server_id, RoomClaim { volume_id, size_bytes });
            }
        }
        claims
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get_claimed_bytes(&self, server_id: ServerId) -> u64 {
        self.0.get(&server_id).map_or(0, |claim| claim.size_bytes)
    }

    fn find_server(&self, volume_id: VolumeId) -> Option<ServerId> {
        self.0.iter().find(|(_, claim)| claim.volume_id == volume_id).map(|(server_id, _)| *server_id)
    }

    /// Returns the end of the volume's placement error, if it has a claim.
    pub fn describe_claim(&self, view: &VolumeView) -> Option<String> {
        let server_id = self.find_server(view.config.volume_id)?;
        let (server, space) = (view.state.get_server_name(server_id), &view.servers.get_observation(server_id).space);
        let freed_bytes = space.count_departed_bytes() + space.count_settling_bytes();
        Some(match space.get_leaving_volumes().is_empty() && freed_bytes == 0 {
            true => format!("; no replica can move off {server} to make room, so add a server or free space"),
            false => format!("; replicas are moving off {server} to make room"),
        })
    }
}

/// Returns the server with the most free space among those that lack only space, and that would have enough if empty.
fn choose_server_to_clear(view: &VolumeView, server_ids: impl Iterator<Item = ServerId>) -> Option<ServerId> {
    let occupied_servers = Vec::from_iter(view.config.iter_locations().map(|location| location.server_id));
    let members = view.config.members.iter().filter(|member| view.is_in_sync(member));
    let retained_servers = Vec::from_iter(members.map(|member| member.location.server_id));
    let request = PlacementRequest {
        is_replacement: true,
        retained_servers: &retained_servers,
        ..PlacementRequest::for_new_volume(&view.config.pool, view.config.size_bytes, &occupied_servers, 0)
    };
    let compute_cost = |server_id| {
        let penalties = check_server(view.state, view.servers, &request, server_id).ok()?;
        let (space, demand) = (&view.servers.get_observation(server_id).space, compute_demand(view, server_id));
        let report = space.get_report();
        let is_large_enough =
            space.project_level(demand.copy_bytes, report.usage.get_referenced_bytes()) < SpaceLevel::Low;
        let free_bytes = report.free_bytes.saturating_sub(space.get_reserved_bytes());
        (is_large_enough && !space.has_free_space(demand)).then_some((
            penalties.zone_peer_count,
            penalties.is_flagged,
            penalties.rack_peer_count,
            Reverse(free_bytes),
            server_id,
        ))
    };
    server_ids.filter_map(compute_cost).min().map(|(.., server_id)| server_id)
}
