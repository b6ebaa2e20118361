//! Polls a primary for the result of comparing its replicas.

use std::collections::{BTreeMap, BTreeSet};

use tervol_protocol::{
    ControlCommand, Epoch, NodeId, ReplicaDifference, Timestamp, VerifyOutcome, VerifyReport, VolumeId,
};

use super::context::{LeaderContext, UniqueIds};
use super::view::ClusterView;
use crate::{ClusterState, VolumeRecord};
use tervol_api::{ApiError, DifferentRange, VerifyResult, VerifyStatus};

const VERIFICATION_CAPACITY: usize = 1024;

struct Verification {
    volume_id: VolumeId,
    epoch: Epoch,
    status: VerifyStatus,
    reported_at: Timestamp,
    next_poll_at: Timestamp,
    /// Whether the primary was asked for it. Until then, it has read nothing.
    is_started: bool,
}

#[derive(Default)]
pub(super) struct VerificationTable {
    /// Keyed by `verify_id`.
    verifications: BTreeMap<u64, Verification>,
}

impl VerificationTable {
    pub fn get_status(&self, verify_id: u64) -> Result<VerifyStatus, ApiError> {
        Ok(self.verifications.get(&verify_id).ok_or(ApiError::UnknownVerification { verify_id })?.status.clone())
    }

    pub fn iter_running_volumes(&self) -> impl Iterator<Item = VolumeId> {
        let running = self.verifications.values().filter(|verification| verification.status.outcome.is_none());
        running.map(|verification| verification.volume_id)
    }

    /// A running comparison of the volume may have passed a block that was damaged since, so the new one follows it. All
    /// requests until then share the new one.
    pub fn start_verification(
        &mut self,
        cluster: ClusterView,
        ids: &mut UniqueIds,
        record: &VolumeRecord,
    ) -> Result<VerifyStatus, ApiError> {
        let volume_id = record.config.volume_id;
        let epoch = record.config.epoch;
        if !cluster.build_view(record).is_primary_online() {
            return Err(ApiError::VolumeUnavailable { name: record.config.name.to_string() });
        }
        let mut running = self.verifications.values().filter(|verification| verification.status.outcome.is_none());
        let is_shared = |verification: &&Verification| {
            (verification.volume_id, verification.epoch) == (volume_id, epoch) && !verification.is_started
        };
        if let Some(verification) = running.find(is_shared) {
            return Ok(verification.status.clone());
        }
        if self.verifications.len() >= VERIFICATION_CAPACITY {
            let mut finished =
                self.verifications.extract_if(.., |_, verification| verification.status.outcome.is_some());
            finished.next().ok_or(ApiError::Overloaded)?;
        }
        let status = VerifyStatus {
            verify_id: ids.allocate_id() % tervol_api::EXACT_INTEGER_LIMIT,
            completed_bytes: 0,
            total_bytes: 0,
            outcome: None,
        };
        let verification = Verification {
            volume_id,
            epoch,
            status: status.clone(),
            reported_at: cluster.now,
            next_poll_at: cluster.now,
            is_started: false,
        };
        self.verifications.insert(status.verify_id, verification);
        Ok(status)
    }

    pub fn record_verify_report(
        &mut self,
        now: Timestamp,
        state: &ClusterState,
        record: &VolumeRecord,
        report: VerifyReport,
    ) {
        let Some(verification) = self.verifications.get_mut(&report.verify_id) else { return };
        if verification.volume_id == report.volume_id && verification.status.outcome.is_none() {
            verification.reported_at = now;
            verification.status = VerifyStatus {
                verify_id: report.verify_id,
                completed_bytes: report.completed_bytes,
                total_bytes: report.total_bytes,
                outcome: report
                    .outcome
                    .map(|outcome| describe_outcome(state, record, add_held_regions(record, outcome))),
            };
        }
    }

    /// Returns the time of the next poll.
    pub fn poll_verifications(&mut self, context: &mut LeaderContext) -> Option<Timestamp> {
        let timeouts = context.timeouts;
        let is_busy = |verification: &&Verification| verification.is_started && verification.status.outcome.is_none();
        let busy_volumes =
            BTreeSet::from_iter(self.verifications.values().filter(is_busy).map(|verification| verification.volume_id));
        let running = self.verifications.values_mut().filter(|verification| verification.status.outcome.is_none());
        let poll_times = running.filter_map(|verification| {
            let volume_id = verification.volume_id;
            let verify_id = verification.status.verify_id;
            if !verification.is_started {
                if busy_volumes.contains(&volume_id) {
                    return Some(context.now + timeouts.report_poll_interval);
                }
                (verification.is_started, verification.reported_at) = (true, context.now);
            }
            let primary = (context.state.get_volumes().get(&volume_id))
                .filter(|record| record.config.epoch == verification.epoch)
                .filter(|_| context.now - verification.reported_at < timeouts.report)
                .and_then(VolumeRecord::find_primary_server);
            let Some(primary) = primary else {
                verification.status.outcome = Some(VerifyResult::Interrupted);
                return None;
            };
            if context.now >= verification.next_poll_at {
                verification.next_poll_at = context.now + timeouts.report_poll_interval;
                context.outbox.send(NodeId::Server(primary), ControlCommand::Verify { volume_id, verify_id });
            }
            Some(verification.next_poll_at)
        });
        poll_times.min()
    }
}

/// A verification compares only the members. Their agreement does not end a divergence from another replica.
fn add_held_regions(record: &VolumeRecord, outcome: VerifyOutcome) -> VerifyOutcome {
    let VerifyOutcome::Identical { replicas, lsn, .. } = &outcome else { return outcome };
    let mut differences = Vec::new();
    for range in record.config.held_regions.iter_ranges() {
        let omitted_ids = range.iter_replica_ids().filter(|id| !replicas.contains(id));
        differences
            .extend(omitted_ids.map(|replica_id| ReplicaDifference { replica_id, regions: range.regions.clone() }));
    }
    if differences.is_empty() { outcome } else { VerifyOutcome::Different { differences, lsn: *lsn } }
}

fn describe_outcome(state: &ClusterState, record: &VolumeRecord, outcome: VerifyOutcome) -> VerifyResult {
    let describe_replica = |replica_id| state.describe_replica(record, replica_id);
    match outcome {
        VerifyOutcome::Identical { replicas, lsn, digest } => {
            let servers = replicas.into_iter().map(describe_replica).collect();
            VerifyResult::Identical { servers, lsn, digest: digest.to_string() }
        }
        VerifyOutcome::Different { differences, lsn } => {
            let describe_difference = |ReplicaDifference { replica_id, regions }| DifferentRange {
                server: describe_replica(replica_id),
                byte_range: record.compute_byte_range(&regions),
            };
            let differences: Vec<_> = differences.into_iter().map(describe_difference).collect();
            let DifferentRange { server, byte_range } = differences.first().cloned().unwrap_or_default();
            VerifyResult::Different { server, byte_range, lsn, differences }
        }
        VerifyOutcome::Interrupted => VerifyResult::Interrupted,
    }
}
