//! The two commits of an election: the new epoch, then its primary.

use std::collections::BTreeSet;

use tervol_protocol::{Epoch, Learner, Member, Primary, SealReport, VolumeConfig, VolumeId};

use super::{ClusterState, ElectionCause, Transaction, VolumeRecord};
use tervol_api::EventKind;

/// A committed record is on two members, so all members but one include a holder. Members without a vote count.
pub(crate) fn compute_seal_quorum(config: &VolumeConfig) -> usize {
    // Those who miss the first election leave the set, and a clone may start with two members.
    config.members.len().saturating_sub(1).max(if config.is_new { 2 } else { 1 })
}

impl VolumeRecord {
    /// Returns whether `report` alone elects its sender. The last primary and its pinned backup, if they have not restarted, hold
    /// every committed record. That is also true if the next election started before the primary learned of its own.
    pub(crate) fn is_report_sufficient(&self, report: &SealReport) -> bool {
        report.is_pinned
            || self.last_elected == Some(Primary { replica_id: report.replica_id, boot_id: report.boot_id })
    }
}

impl ClusterState {
    /// Whether `report` belongs to the current election and comes from the registered boot of a voting member.
    pub(crate) fn is_report_valid(&self, record: &VolumeRecord, report: &SealReport) -> bool {
        let config = &record.config;
        (config.volume_id, config.epoch, config.primary) == (report.volume_id, report.epoch, None)
            && config.find_member(report.replica_id).is_some_and(|member| {
                member.has_vote && self.servers[&member.location.server_id].registration.boot_id == report.boot_id
            })
    }
}

impl Transaction<'_> {
    pub(super) fn start_election(&mut self, volume_id: VolumeId, epoch: Epoch, cause: ElectionCause) -> Option<()> {
        let mut record = self.copy_volume(volume_id)?;
        if record.config.epoch != epoch || record.config.primary.is_none() {
            return None;
        }
        self.advance_epoch(&mut record, cause);
        self.publish_volume(record)
    }

    pub(super) fn advance_epoch(&mut self, record: &mut VolumeRecord, cause: ElectionCause) {
        let previous_server = record.find_primary_server();
        record.election_cause = Some(cause);
        *self.state.election_counts.entry(cause.into()).or_default() += 1;
        record.increment_epoch();
        let config = &mut record.config;
        config.primary = None;
        config.learners.iter_mut().for_each(|learner| learner.session_id = None);
        let detail = format!("epoch={}: {cause}", config.epoch);
        self.log_volume_event(EventKind::ElectionStarted, record, previous_server, detail);
    }

    pub(super) fn elect_primary(&mut self, winner: &SealReport, reports: &[SealReport]) -> Option<()> {
        let mut record = self.copy_volume(winner.volume_id)?;
        let supporters: BTreeSet<_> = reports
            .iter()
            .filter(|report| report.position <= winner.position)
            .map(|report| report.replica_id)
            .collect();
        let is_valid = reports.contains(winner)
            && self.state.find_volume_lock(winner.volume_id).is_none()
            && reports.iter().all(|report| self.state.is_report_valid(&record, report))
            && (supporters.len() >= compute_seal_quorum(&record.config) || record.is_report_sufficient(winner));
        if !is_valid {
            return None;
        }
        record.config.primary = Some(Primary { replica_id: winner.replica_id, boot_id: winner.boot_id });
        // A member that missed the first election may never create its replica. As a member without a vote it would
        // block elections after one more failure; no record exists yet, so it can simply leave the set.
        if record.config.is_new {
            record.config.is_new = false;
            let is_absent = |member: &mut Member| !supporters.contains(&member.location.replica_id);
            for Member { location, .. } in record.config.members.extract_if(.., is_absent) {
                let detail = format!("replica_id={}: it missed the first election", location.replica_id);
                self.log_event(EventKind::LearnerPlaced, Some(&record.config.name), Some(location.server_id), detail);
                record.config.learners.push(Learner::new(location));
            }
        }
        record.last_elected = record.config.primary;
        let detail = format!("epoch={} last_lsn={} report_count={}", winner.epoch, winner.position.lsn, reports.len());
        self.log_replica_event(EventKind::PrimaryElected, &record, winner.replica_id, detail);
        self.publish_volume(record)
    }
}
