//! Moves a primary away from a server that should not have it, or to where rebalancing wants it.

use std::time::Duration;

use tervol_protocol::{ControlCommand, ReplicaLocation, ServerId, Timestamp};

use super::view::VolumeView;
use tervol_api::ServerMode;

#[derive(Default)]
pub(super) struct HandoverPlanner {
    /// The server that the balancer chose, and when that choice expires.
    pub request: Option<(ServerId, Timestamp)>,
    /// The server named in the last `PrepareHandover`, while a handover is needed.
    pub target: Option<ServerId>,
    backoff: Duration,
    retry_at: Timestamp,
}

impl HandoverPlanner {
    /// Returns a command for the primary's server, if one is due.
    pub fn choose_command(&mut self, view: &VolumeView) -> Option<(ServerId, ControlCommand)> {
        let primary = view.config.find_primary_location()?;
        self.request.take_if(|(server_id, deadline)| *server_id == primary.server_id || view.has_passed(*deadline));
        let find_requested = || {
            let (server_id, _) = self.request?;
            iter_candidates(view).find(|backup| backup.server_id == server_id)
        };
        let Some(target) = find_required_target(view).or_else(find_requested) else {
            *self = Self::default();
            return None;
        };
        if !view.has_passed(self.retry_at) {
            return None;
        }
        let timeouts = &view.timeouts;
        self.backoff = (self.backoff * 2).clamp(timeouts.min_failover_backoff, timeouts.max_failover_backoff);
        self.retry_at = view.now + self.backoff;
        view.has_passed(self.retry_at);
        self.target = Some(target.server_id);
        let volume_id = view.config.volume_id;
        let epoch = view.config.epoch;
        Some((primary.server_id, ControlCommand::PrepareHandover { volume_id, epoch, target: target.replica_id }))
    }
}

fn may_lead(view: &VolumeView, location: &ReplicaLocation) -> bool {
    view.get_mode(location).allows_primaries()
        && view.config.retiring_member != Some(location.replica_id)
        && !view.config.is_replica_rejected(location.replica_id)
}

/// Iterates over the backups that could become the primary.
pub(super) fn iter_candidates<'a>(view: &VolumeView<'a>) -> impl Iterator<Item = &'a ReplicaLocation> {
    iter_writable_backups(view).filter(|backup| may_lead(view, backup))
}

fn iter_writable_backups<'a>(view: &VolumeView<'a>) -> impl Iterator<Item = &'a ReplicaLocation> {
    let members = view.config.members.iter().filter(|member| view.is_in_sync(member));
    let locations = members.map(|member| &member.location);
    let is_full = |location: &ReplicaLocation| view.get_server(location).space.is_full();
    let backups = locations.filter(|location| !view.record.is_primary(location.replica_id));
    backups.filter(move |backup| !is_full(backup) || view.is_out_of_space())
}

/// Returns the best successor of a primary that must hand over its role.
pub(super) fn find_required_target<'a>(view: &VolumeView<'a>) -> Option<&'a ReplicaLocation> {
    // A primary cannot evict itself, so on a full disk it holds up writes that its backups have room for.
    let is_blocking_writes = |primary| view.get_server(primary).space.is_full() && !view.is_out_of_space();
    let primary = view.config.find_primary_location().filter(|_| view.is_primary_online());
    let primary = primary.filter(|primary| !may_lead(view, primary) || is_blocking_writes(primary))?;
    // Moves wait for the end of a maintenance, so a draining server must be able to let that maintenance start.
    let is_substitute = |backup: &ReplicaLocation| {
        (view.get_mode(primary), view.get_mode(backup)) == (ServerMode::Maintenance, ServerMode::Draining)
            || view.config.is_replica_rejected(primary.replica_id) && view.config.is_replica_chosen(backup.replica_id)
    };
    iter_writable_backups(view).filter(|backup| may_lead(view, backup) || is_substitute(backup)).min_by_key(|backup| {
        (
            !may_lead(view, backup),
            view.is_slow(backup),
            view.servers.performance.is_avoided_as_primary(backup.server_id),
            view.state.get_servers()[&backup.server_id].load.primary_count,
        )
    })
}
