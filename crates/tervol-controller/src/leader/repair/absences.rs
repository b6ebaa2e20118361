//! The unplanned outages of a replica's server add up toward the replacement delay, until the replica is in sync and verified again.

use std::collections::BTreeMap;
use std::time::Duration;

use tervol_protocol::{ClusterVersion, ReplicaId, ReplicaLocation, Timestamp};

use super::RepairStep;
use crate::Command;
use crate::leader::servers::OutageTotal;
use crate::leader::view::VolumeView;
use tervol_api::{ReplicaState, ServerMode};

/// After this many outages, a server that has used up the replacement delay is expected to fail again.
const FLAPPING_OUTAGE_COUNT: u32 = 3;

struct Absence {
    /// The server's `ended_outages` when the replica fell out of sync.
    initial_outages: OutageTotal,
    /// A replay counts as one.
    has_had_session: bool,
    in_sync_since: Option<Timestamp>,
    /// Since when the primary has kept the member without reaching it, although its server is online.
    partitioned_since: Option<Timestamp>,
}

/// Has each replica of one volume that is out of sync, or was until recently.
#[derive(Default)]
pub(super) struct Absences(BTreeMap<ReplicaId, Absence>);

impl Absences {
    pub fn update_replicas(&mut self, view: &VolumeView) {
        let is_in_sync = |id| view.config.find_member(id).is_some_and(|member| view.is_in_sync(member));
        self.0.retain(|&replica_id, absence| {
            // A catch-up that the next outage undoes at once has not restored the redundancy.
            let min_duration = if absence.has_had_session { view.timeouts.stable_membership } else { Duration::ZERO };
            absence.partitioned_since.take_if(|_| is_in_sync(replica_id));
            let is_restored = (view.config.find_member(replica_id))
                .is_some_and(|member| view.get_member_state(member) == ReplicaState::InSync);
            absence.in_sync_since = is_restored.then(|| absence.in_sync_since.unwrap_or(view.now));
            view.record.find_server(replica_id).is_some()
                && absence.in_sync_since.is_none_or(|since| !view.has_passed(since + min_duration))
        });
        for location in view.config.iter_locations().filter(|location| !is_in_sync(location.replica_id)) {
            let initial_outages = view.get_server(location).ended_outages;
            let absence = self.0.entry(location.replica_id);
            let absence = absence.or_insert(Absence {
                initial_outages,
                has_had_session: false,
                in_sync_since: None,
                partitioned_since: None,
            });
            absence.has_had_session |=
                view.config.find_learner(location.replica_id).is_some_and(|learner| learner.session_id.is_some())
                    || view.is_replaying(location);
            let is_partitioned = view.is_replaying(location)
                && view.is_reported_unreachable(location)
                && view.get_server(location).is_online();
            absence.partitioned_since = is_partitioned.then(|| absence.partitioned_since.unwrap_or(view.now));
        }
    }

    fn sum_ended_outages(&self, view: &VolumeView, location: &ReplicaLocation) -> OutageTotal {
        let total = view.get_server(location).ended_outages;
        let initial = self.0.get(&location.replica_id).map_or(total, |absence| absence.initial_outages);
        OutageTotal { count: total.count - initial.count, duration: total.duration - initial.duration }
    }

    /// Returns whether the replica should be replaced even while its server is online.
    pub fn is_flapping(&self, view: &VolumeView, location: &ReplicaLocation) -> bool {
        let outages = self.sum_ended_outages(view, location);
        outages.count >= FLAPPING_OUTAGE_COUNT && outages.duration >= view.timeouts.replacement_delay
    }

    /// Returns whether the member's server fails again before it has replayed and verified its replica.
    pub fn is_flapping_member(&self, view: &VolumeView, location: &ReplicaLocation) -> bool {
        (view.is_replaying(location) || !view.is_verified(location)) && self.is_flapping(view, location)
    }

    /// Returns whether the primary has not reached the kept member for the replacement delay, although the controllers have.
    pub fn is_partition_expired(&self, view: &VolumeView, location: &ReplicaLocation) -> bool {
        let since = self.0.get(&location.replica_id).and_then(|absence| absence.partitioned_since);
        since.is_some_and(|since| view.has_passed(since + view.timeouts.replacement_delay))
    }

    /// Returns whether the server is offline, and its outages have lasted for `delay`.
    pub fn is_outage_expired(&self, view: &VolumeView, location: &ReplicaLocation, delay: Duration) -> bool {
        let Some((lost_since, inherited_outage)) = view.servers.find_outage(location.server_id) else { return false };
        // The server may have returned during the change of the leader.
        if view.get_server(location).is_unheard() && !view.has_passed(lost_since + view.timeouts.server_silence) {
            return false;
        }
        let compute_deadline = |delay: Duration| lost_since + delay.saturating_sub(inherited_outage);
        let extended_deadline = compute_deadline(delay.max(view.timeouts.extended_replacement_delay));
        // A volume with one replica left does not wait for a rack.
        let shared_outage_time = match delay.is_zero() {
            true => view.servers.mass_outage_at,
            false => view.servers.find_shared_outage_time(location.server_id),
        };
        let deadline = match (view.get_mode(location), shared_outage_time) {
            (ServerMode::Removed, _) => lost_since,
            (ServerMode::Maintenance, _) if !delay.is_zero() => extended_deadline,
            // The servers are likely to return sooner than their data could be copied. Stragglers get a full delay.
            (_, Some(outage_at)) if outage_at >= lost_since => {
                extended_deadline.min(outage_at + view.timeouts.replacement_delay.max(view.timeouts.failure))
            }
            _ => compute_deadline(delay.saturating_sub(self.sum_ended_outages(view, location).duration)),
        };
        view.has_passed(deadline)
    }
}

/// Stores that a member lacks saved writes, or has replayed them. Otherwise it would pass for current once the others are lost.
pub(super) fn record_kept_member(view: &VolumeView) -> Option<RepairStep> {
    let (volume_id, epoch) = (view.config.volume_id, view.config.epoch);
    let primary = view.config.find_primary_location().filter(|_| view.is_primary_online())?;
    view.state.require_version(ClusterVersion::V8, "kept members").ok()?;
    // A primary omits a normal report, and also one of an epoch that it does not know yet.
    let is_serving = !view.get_server(primary).unreported_elections.contains_key(&volume_id)
        && view.find_report().is_none_or(|report| report.is_serving);
    view.config.members.iter().find_map(|member| {
        let replica_id = member.location.replica_id;
        let is_current = is_serving
            && view.is_in_sync(member)
            && !view.get_server(&member.location).unconfirmed_volumes.contains(&volume_id);
        let was_kept = view.record.is_kept(replica_id);
        // A primary that does not serve saves no write without its last backup.
        let is_kept = if was_kept { !is_current } else { is_serving && view.is_replaying(&member.location) };
        let command = Command::RecordKeptMember { volume_id, epoch, replica_id, is_kept };
        (is_kept != was_kept).then(|| RepairStep::Propose(command, Vec::new()))
    })
}
