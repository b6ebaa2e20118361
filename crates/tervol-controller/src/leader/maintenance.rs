//! Decides whether a server is safe to stop.

use tervol_protocol::{Member, ServerId, Timestamp};

use super::view::VolumeView;
use crate::api::{Health, ServerMode};

/// Returns why the volume's guest could stall if `server_id`, which is in maintenance, stopped now.
pub(super) fn find_stop_blocker(
    view: &VolumeView,
    elected_at: Option<Timestamp>,
    server_id: ServerId,
) -> Option<String> {
    let servers = view.state.get_servers();
    let name = &view.config.name;
    if view.compute_health() == Health::Unavailable {
        return Some(format!("volume {name:?} is unavailable"));
    }
    // Of two servers in maintenance, the earlier one may stop at any time, and the later one waits for it.
    let may_stop = |other_id: ServerId| {
        let other = &servers[&other_id];
        other.mode == ServerMode::Maintenance && other.mode_revision <= servers[&server_id].mode_revision
    };
    if let Some(primary_id) = view.record.find_primary_server().filter(|primary_id| may_stop(*primary_id)) {
        return Some(format!("volume {name:?} has its primary on server {:?}", view.state.get_server_name(primary_id)));
    }
    let min_online_duration = view.timeouts.min_online_duration;
    let is_remaining = |member: &&Member| {
        view.is_in_sync(member)
            && !may_stop(member.location.server_id)
            && view.now - view.get_server(&member.location).online_since >= min_online_duration
    };
    let remaining_count = view.config.members.iter().filter(is_remaining).count();
    // The retiring member is about to leave, and a set of four tolerates only one failure at an election.
    if view.config.retiring_member.is_some() {
        return Some(format!("a replica of volume {name:?} is being moved"));
    }
    if remaining_count < 2 {
        return Some(format!(
            "volume {name:?} would be left with in_sync_count={remaining_count}, expected at least 2"
        ));
    }
    // A primary reports an unreachable backup only after a failure timeout and a heartbeat.
    let is_primary_new = elected_at.is_some_and(|time| view.now - time < min_online_duration);
    is_primary_new.then(|| format!("the new primary of volume {name:?} has yet to check its links"))
}
