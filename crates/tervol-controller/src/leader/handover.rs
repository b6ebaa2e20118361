//! Moves a primary away from a server that should not have it, or to where rebalancing wants it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tervol_protocol::{ControlCommand, ReplicaLocation, ServerId, Timestamp, VolumeId};

use super::view::VolumeView;
use tervol_api::ServerMode;

/// A guest waits at each step of its handover for those of the other volumes, on the controller and on the servers.
/// See `journal/handover-stalls.md`.
const MAX_RUNNING_HANDOVER_COUNT: usize = 16;
/// From this multiple of the least backoff on, the primary has given up the previous request, and accepts another target.
const FAILED_ATTEMPT_BACKOFF_FACTOR: u32 = 8;

/// Limits the concurrent handovers of the cluster. A waiting volume keeps serving its guest.
#[derive(Default)]
pub(super) struct HandoverSlots {
    /// When each slot expires, so that a handover which does not end cannot block the others.
    deadlines: BTreeMap<VolumeId, Timestamp>,
    /// With their backoffs, so that first attempts precede retries.
    waiting_volumes: BTreeSet<(Duration, VolumeId)>,
}

impl HandoverSlots {
    /// Returns when [`Self::pop_waiting_volume`] next has a result.
    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.waiting_volumes.first().map(|_| self.get_free_time())
    }

    fn get_free_time(&self) -> Timestamp {
        let is_full = self.deadlines.len() >= MAX_RUNNING_HANDOVER_COUNT;
        self.deadlines.values().copied().min().filter(|_| is_full).unwrap_or_default()
    }

    pub fn pop_waiting_volume(&mut self, now: Timestamp) -> Option<VolumeId> {
        self.get_deadline().filter(|deadline| *deadline <= now)?;
        self.waiting_volumes.pop_first().map(|(_, volume_id)| volume_id)
    }

    pub fn release_slot(&mut self, volume_id: VolumeId) {
        self.deadlines.remove(&volume_id);
    }

    /// Queues the volume if no slot is free.
    fn acquire_slot(&mut self, view: &VolumeView, backoff: Duration) -> bool {
        if view.now < self.get_free_time() || self.waiting_volumes.first().is_some_and(|first| first.0 < backoff) {
            self.waiting_volumes.insert((backoff, view.config.volume_id));
            return false;
        }
        self.deadlines.retain(|_, deadline| view.now < *deadline);
        self.deadlines.insert(view.config.volume_id, view.now + view.timeouts.min_failover_backoff);
        true
    }
}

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
    pub fn choose_command(
        &mut self,
        view: &VolumeView,
        slots: &mut HandoverSlots,
    ) -> Option<(ServerId, ControlCommand)> {
        let primary = view.config.find_primary_location()?;
        self.request.take_if(|(server_id, deadline)| *server_id == primary.server_id || view.has_passed(*deadline));
        let find_requested = || {
            let (server_id, _) = self.request?;
            iter_candidates(view).find(|backup| backup.server_id == server_id)
        };
        let failed_target =
            self.target.filter(|_| self.backoff >= view.timeouts.min_failover_backoff * FAILED_ATTEMPT_BACKOFF_FACTOR);
        let Some(target) = choose_required_target(view, failed_target).or_else(find_requested) else {
            *self = Self::default();
            return None;
        };
        if !view.has_passed(self.retry_at) || !slots.acquire_slot(view, self.backoff) {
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
    let is_full = |location: &ReplicaLocation| view.get_server(location).space.is_replica_full(view.config.volume_id);
    let backups = locations.filter(|location| !view.record.is_primary(location.replica_id));
    backups.filter(move |backup| !is_full(backup) || view.is_out_of_space())
}

/// Returns the best successor of a primary that must hand over its role.
pub(super) fn find_required_target<'a>(view: &VolumeView<'a>) -> Option<&'a ReplicaLocation> {
    choose_required_target(view, None)
}

/// `failed_target` may lag too far to catch up within the pause of a handover.
fn choose_required_target<'a>(view: &VolumeView<'a>, failed_target: Option<ServerId>) -> Option<&'a ReplicaLocation> {
    // A primary cannot evict itself, so on a full disk it holds up writes that its backups have room for.
    let is_blocking_writes =
        |primary| view.get_server(primary).space.is_replica_full(view.config.volume_id) && !view.is_out_of_space();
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
            failed_target == Some(backup.server_id),
            view.servers.performance.is_avoided_as_primary(backup.server_id),
            view.state.get_servers()[&backup.server_id].load.primary_count,
        )
    })
}
