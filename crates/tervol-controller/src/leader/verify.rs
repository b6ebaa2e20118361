//! Polls a primary for the result of comparing its replicas.

use tervol_protocol::{ControlCommand, Epoch, NodeId, REGION_BYTES, Timestamp, VerifyOutcome, VerifyReport, VolumeId};

use super::Leader;
use super::view::VolumeView;
use crate::api::{ApiError, VerifyResult, VerifyStatus};
use crate::{ClusterState, VolumeRecord};

const VERIFICATION_CAPACITY: usize = 1024;
const REPORT_TIMEOUTS: u32 = 30;

pub(super) struct Verification {
    volume_id: VolumeId,
    epoch: Epoch,
    pub status: VerifyStatus,
    reported_at: Timestamp,
    next_poll_at: Timestamp,
}

impl Leader {
    /// Returns the running comparison of the volume if there is one.
    pub(super) fn start_verification(
        &mut self,
        now: Timestamp,
        state: &ClusterState,
        record: &VolumeRecord,
    ) -> Result<VerifyStatus, ApiError> {
        let (volume_id, epoch) = (record.config.volume_id, record.config.epoch);
        if !VolumeView::new(now, self.options, state, record, &self.servers).is_primary_online() {
            return Err(ApiError::VolumeUnavailable { name: record.config.name.clone() });
        }
        let mut running = self.verifications.values().filter(|verification| verification.status.outcome.is_none());
        if let Some(verification) = running.find(|verification| verification.volume_id == volume_id) {
            return Ok(verification.status.clone());
        }
        if self.verifications.len() >= VERIFICATION_CAPACITY {
            let mut finished =
                self.verifications.extract_if(.., |_, verification| verification.status.outcome.is_some());
            finished.next().ok_or(ApiError::Overloaded)?;
        }
        let status =
            VerifyStatus { verify_id: self.allocate_unique_id(), completed_bytes: 0, total_bytes: 0, outcome: None };
        let verification =
            Verification { volume_id, epoch, status: status.clone(), reported_at: now, next_poll_at: now };
        self.verifications.insert(status.verify_id, verification);
        Ok(status)
    }

    pub(super) fn record_verify_report(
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
                outcome: report.outcome.map(|outcome| describe_outcome(state, record, outcome)),
            };
        }
    }

    /// Returns the time of the next poll.
    pub(super) fn advance_verifications(&mut self, now: Timestamp, state: &ClusterState) -> Option<Timestamp> {
        let failure_timeout = self.options.failure_timeout;
        let running = self.verifications.values_mut().filter(|verification| verification.status.outcome.is_none());
        let poll_times = running.filter_map(|verification| {
            let (volume_id, verify_id) = (verification.volume_id, verification.status.verify_id);
            let primary = (state.get_volumes().get(&volume_id))
                .filter(|record| record.config.epoch == verification.epoch)
                .filter(|_| now - verification.reported_at < failure_timeout * REPORT_TIMEOUTS)
                .and_then(VolumeRecord::find_primary_server);
            let Some(primary) = primary else {
                verification.status.outcome = Some(VerifyResult::Interrupted);
                return None;
            };
            if now >= verification.next_poll_at {
                verification.next_poll_at = now + failure_timeout / 10;
                self.outbox.send(NodeId::Server(primary), ControlCommand::Verify { volume_id, verify_id });
            }
            Some(verification.next_poll_at)
        });
        poll_times.min()
    }
}

fn describe_outcome(state: &ClusterState, record: &VolumeRecord, outcome: VerifyOutcome) -> VerifyResult {
    let describe_replica = |replica_id| match record.find_server(replica_id) {
        Some(server_id) => state.get_server_name(server_id).to_owned(),
        None => format!("replica_id={replica_id}"),
    };
    let compute_offset = |region: u64| region.saturating_mul(REGION_BYTES).min(record.config.size_bytes);
    match outcome {
        VerifyOutcome::Identical { replicas, lsn, digest } => {
            let servers = replicas.into_iter().map(describe_replica).collect();
            VerifyResult::Identical { servers, lsn, digest: digest.to_string() }
        }
        VerifyOutcome::Different { replica_id, regions, lsn } => {
            let byte_range = compute_offset(regions.start)..compute_offset(regions.end);
            VerifyResult::Different { server: describe_replica(replica_id), byte_range, lsn }
        }
        VerifyOutcome::Interrupted => VerifyResult::Interrupted,
    }
}
