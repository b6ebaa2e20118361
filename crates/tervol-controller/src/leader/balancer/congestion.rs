//! Plans handovers that free bandwidth for a rebuild's log lane.
//!
//! Only the primary can send that lane, and pacing it would slow the guest. If its server's link is congested, another busy
//! volume hands over its primary role, which removes two copies of that volume's writes from the link.

use tervol_protocol::ServerId;

use super::{Fleet, Handover};
use crate::leader::handover::iter_candidates;

/// Returns whether the server is the primary of a busy volume that has a rebuild session.
fn has_busy_log_lane(fleet: &Fleet, server_id: ServerId) -> bool {
    let reports = &fleet.servers.get_observation(server_id).reports;
    let mut volume_ids = fleet.servers.performance.iter_busy_volumes(server_id);
    volume_ids.any(|volume_id| reports.get(&volume_id).is_some_and(|report| !report.rebuilds.is_empty()))
}

/// Plans at most one handover per server. No target has such a lane, so the role cannot alternate between two servers.
pub(super) fn plan_handovers(fleet: &Fleet) -> Vec<Handover> {
    let performance = &fleet.servers.performance;
    let plan_handover = |source_id| {
        performance.iter_busy_volumes(source_id).find_map(|volume_id| {
            let record = fleet.state.get_volumes().get(&volume_id)?;
            let view =
                fleet.find_movable_volume(volume_id).filter(|_| record.find_primary_server() == Some(source_id))?;
            let is_eligible = |target_id: &ServerId| {
                performance.is_much_busier(source_id, *target_id)
                    && !performance.slow_servers.was_suspected(*target_id)
                    && !performance.is_link_congested(*target_id)
                    && !has_busy_log_lane(fleet, *target_id)
            };
            let target_ids = iter_candidates(&view).map(|backup| backup.server_id).filter(is_eligible);
            let target_id = target_ids.min_by_key(|target_id| performance.get_guest_rate(*target_id))?;
            Some(Handover { volume_id, target_id, deadline: fleet.now + fleet.timeouts.balancing_handover })
        })
    };
    let is_congested = |id: &ServerId| has_busy_log_lane(fleet, *id) && performance.is_link_congested(*id);
    fleet.state.get_servers().keys().copied().filter(is_congested).filter_map(plan_handover).collect()
}
