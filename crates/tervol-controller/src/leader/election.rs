//! Collects seal reports and chooses a primary.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{AttachmentGeneration, Epoch, Position, ReplicaId, SealReport, Timestamp};

use super::failover::FailoverPolicy;
use super::servers::{Reservation, Resource};
use super::snapshots::{is_group_clone, replace_clone};
use super::view::VolumeView;
use crate::state::compute_seal_quorum;
use crate::{Command, ElectionCause};

#[derive(Default)]
pub(super) struct Election {
    epoch: Epoch,
    reports: BTreeMap<ReplicaId, SealReport>,
    /// Since when some member could be elected.
    electable_since: Option<Timestamp>,
    pending_clone_since: Option<Timestamp>,
    /// The last record on which an answer of the holder depends, as it reported it in the election of an epoch.
    pub saved_position: Option<(Epoch, AttachmentGeneration, Position)>,
}

/// Returns whether the member's log ends before the record that its last promotion proved, so its disk is an old copy.
fn is_behind_proof(view: &VolumeView, report: &SealReport) -> bool {
    view.record.replicas[&report.replica_id]
        .proof
        .is_some_and(|proof| report.position < Position { epoch: proof.session.epoch, lsn: proof.target_lsn })
}

impl Election {
    pub fn has_report(&self, report: &SealReport) -> bool {
        self.reports.get(&report.replica_id) == Some(report)
    }

    /// Returns whether a restarted member has reported in the election of `epoch`.
    pub fn has_unconfirmed_report(&self, epoch: Epoch) -> bool {
        self.epoch == epoch && self.reports.values().any(|report| !report.is_confirmed)
    }

    /// `report` must be valid for the current election.
    pub fn record_report(&mut self, report: SealReport) {
        if self.epoch != report.epoch {
            *self = Self { epoch: report.epoch, saved_position: self.saved_position, ..Self::default() };
        }
        self.reports.insert(report.replica_id, report);
    }

    pub fn choose_command(
        &mut self,
        view: &VolumeView,
        detector: &FailoverPolicy,
    ) -> Option<(Command, Vec<Reservation>)> {
        if view.record.find_pending_origin().is_some()
            && view.record.validate_deletion(false).is_ok()
            && view.has_passed(*self.pending_clone_since.get_or_insert(view.now) + view.timeouts.pending_clone)
        {
            // Only its request would place an abandoned clone again, and without that, its group would stay partial.
            if !is_group_clone(view.state, view.record) {
                return Some((Command::AbandonClone { volume_id: view.config.volume_id }, Vec::new()));
            }
            let pending_since = self.pending_clone_since.replace(view.now).expect("it was inserted above");
            if let Some(proposal) = replace_clone(view, pending_since) {
                return Some(proposal);
            }
            view.has_passed(view.now + view.timeouts.pending_clone);
        }
        self.reports.retain(|_, report| view.state.is_report_valid(view.record, report));
        if let Some(report) = self.reports.values().find(|report| is_behind_proof(view, report)) {
            let SealReport { volume_id, replica_id, .. } = *report;
            return Some((
                Command::SurrenderVote { volume_id, replica_id, revision: view.config.revision },
                Vec::new(),
            ));
        }
        if view.state.find_volume_lock(view.config.volume_id).is_some() {
            return None;
        }
        let deposed_replica = view.record.last_elected.map(|primary| primary.replica_id);
        let handover_target = match view.record.election_cause {
            Some(ElectionCause::Handover { target }) => Some(target),
            _ => None,
        };
        let winner = self.list_electable(view).into_iter().max_by_key(|report| {
            let server_id = view.record.find_server(report.replica_id).expect("a valid report is from a member");
            let server = view.servers.get_observation(server_id);
            let record = &view.state.get_servers()[&server_id];
            let primary_count = record.load.primary_count;
            (
                server.lost_since.is_none(),
                Some(report.replica_id) == handover_target,
                Some(report.replica_id) != deposed_replica,
                record.mode.allows_primaries() && view.config.retiring_member != Some(report.replica_id),
                !server.space.is_replica_full(view.config.volume_id),
                !view.servers.performance.is_slow(server_id),
                report.position,
                Reverse(detector.find_deposition_time(report.replica_id)),
                !view.servers.performance.is_avoided_as_primary(server_id),
                Reverse(primary_count + server.get_reserved_count(Resource::Primary)),
            )
        });
        let Some(winner) = winner else {
            self.electable_since = None;
            return None;
        };

        let is_report_expected = (view.iter_voters())
            .any(|voter| !self.reports.contains_key(&voter.replica_id) && view.get_server(voter).lost_since.is_none());
        let is_unintended = match handover_target {
            Some(target) => winner.replica_id != target,
            None => Some(winner.replica_id) == deposed_replica,
        };
        let delay = match is_report_expected {
            // A member that misses the first election cannot be created empty any more.
            true if view.config.is_new => view.timeouts.first_election,
            true if is_unintended => view.timeouts.preferred_candidate,
            _ => Duration::ZERO,
        };
        let electable_since = *self.electable_since.get_or_insert(view.now);
        if !view.has_passed(electable_since + delay) {
            return None;
        }
        let reservation = (view.record.find_server(winner.replica_id)?, Resource::Primary);
        Some((Command::Elect { winner, reports: self.reports.values().copied().collect() }, vec![reservation]))
    }

    /// Returns whether a quorum of `reports` has every record that a client has seen, even if their logs have lost their ends. A registration
    /// has checked each WAL through its recorded position, and the holder knows what it has answered.
    fn has_all_saved_records(&self, view: &VolumeView) -> bool {
        let is_wal_checked = |replica_id: &ReplicaId| {
            let server_id = view.record.find_server(*replica_id).expect("a valid report is from a member");
            let revisions = view.state.get_servers()[&server_id]
                .find_wal_revision(view.config.volume_id)
                .zip(view.record.activity_revision);
            revisions.is_some_and(|(wal, activity)| wal >= activity)
                || mutation::is_enabled(Mutation::IgnoreWalRevision)
        };
        // The holder's write follows those of all earlier attachments. Without one, a superseded gateway may have saved more.
        let has_guest_writes =
            view.config.attachment.zip(self.saved_position).is_some_and(|(holder, (epoch, generation, position))| {
                (epoch, generation) == (view.config.epoch, holder.generation)
                    && (self.reports.values().any(|report| report.position >= position)
                        || mutation::is_enabled(Mutation::IgnoreGatewayPosition))
            });
        // A standby may have read a write whose reply the holder has not received.
        has_guest_writes && view.config.standby.is_none() && self.reports.keys().all(is_wal_checked)
    }

    /// Returns the reports of the members that are known to hold every committed record.
    ///
    /// A restarted member cannot prove that its disk has everything that it acknowledged. A quorum that depends on one
    /// therefore needs the reports of all expected voters, or other evidence, or the operator. No timeout ends that wait.
    fn list_electable(&self, view: &VolumeView) -> Vec<SealReport> {
        let quorum = compute_seal_quorum(view.config);
        let is_collection_complete = self.reports.len() >= quorum
            && (view.config.is_new
                || mutation::is_enabled(Mutation::SkipVoterWait)
                || self.has_all_saved_records(view)
                || view.iter_expected_voters().all(|voter| self.reports.contains_key(&voter.replica_id)));
        let is_electable = |candidate: &SealReport| {
            let iter_supporters = || self.reports.values().filter(|report| report.position <= candidate.position);
            view.record.is_report_sufficient(candidate)
                || iter_supporters().filter(|report| report.is_confirmed).count() >= quorum
                || (is_collection_complete && iter_supporters().count() == self.reports.len())
        };
        self.reports.values().copied().filter(is_electable).collect()
    }
}
