//! Polls a primary for the result of comparing its replicas.

use std::collections::BTreeMap;

use tervol_protocol::{
    ControlCommand, Epoch, NodeId, REGION_BYTES, ReplicaDifference, Timestamp, VerifyOutcome, VerifyReport, VolumeId,
};

use super::context::{LeaderContext, UniqueIds};
use super::view::ClusterView;
use crate::api::{ApiError, DifferentRange, VerifyResult, VerifyStatus};
use crate::{ClusterState, VolumeRecord};

const VERIFICATION_CAPACITY: usize = 1024;
/// Required verifications wait while this many are running, because each reads a whole volume.
const MAX_REQUIRED_RUNNING_COUNT: usize = 16;

struct Verification {
    volume_id: VolumeId,
    epoch: Epoch,
    status: VerifyStatus,
    reported_at: Timestamp,
    next_poll_at: Timestamp,
}

#[derive(Default)]
pub(super) struct VerificationTable {
    /// Keyed by `verify_id`.
    verifications: BTreeMap<u64, Verification>,
    /// The volumes that may share blocks with a disputed one, each with the `verify_id` of its last attempt.
    required_volumes: BTreeMap<VolumeId, Option<u64>>,
    next_start_at: Timestamp,
}

impl VerificationTable {
    pub fn get_status(&self, verify_id: u64) -> Result<VerifyStatus, ApiError> {
        Ok(self.verifications.get(&verify_id).ok_or(ApiError::UnknownVerification { verify_id })?.status.clone())
    }

    pub fn iter_running_volumes(&self) -> impl Iterator<Item = VolumeId> {
        let running = self.verifications.values().filter(|verification| verification.status.outcome.is_none());
        running.map(|verification| verification.volume_id)
    }

    /// Returns the running comparison of the volume if there is one.
    pub fn start_verification(
        &mut self,
        cluster: ClusterView,
        ids: &mut UniqueIds,
        record: &VolumeRecord,
    ) -> Result<VerifyStatus, ApiError> {
        let volume_id = record.config.volume_id;
        let epoch = record.config.epoch;
        if !cluster.build_view(record).is_primary_online() {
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
        let status = VerifyStatus {
            verify_id: ids.allocate_id() % crate::api::EXACT_INTEGER_LIMIT,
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
        };
        self.verifications.insert(status.verify_id, verification);
        Ok(status)
    }

    /// Repeats the verification of each of `volume_ids` until one is complete.
    pub fn require_verifications(&mut self, volume_ids: impl IntoIterator<Item = VolumeId>) {
        self.required_volumes.extend(volume_ids.into_iter().map(|volume_id| (volume_id, None)));
    }

    pub fn start_required_verifications(&mut self, cluster: ClusterView, ids: &mut UniqueIds) {
        if self.required_volumes.is_empty() || cluster.now < self.next_start_at {
            return;
        }
        self.next_start_at = cluster.now + cluster.timeouts.retry_interval;
        let mut running_count = self.iter_running_volumes().count();
        let mut required_volumes = Vec::from_iter(std::mem::take(&mut self.required_volumes));
        // Volumes whose attempts keep failing must not starve the others.
        required_volumes.sort_by_key(|(_, verify_id)| *verify_id);
        for (volume_id, mut verify_id) in required_volumes {
            let Some(record) = cluster.state.get_volumes().get(&volume_id) else { continue };
            match verify_id.and_then(|id| self.verifications.get(&id)).map(|attempt| &attempt.status.outcome) {
                Some(Some(VerifyResult::Identical { .. } | VerifyResult::Different { .. })) => continue,
                None | Some(Some(VerifyResult::Interrupted)) if running_count < MAX_REQUIRED_RUNNING_COUNT => {
                    verify_id = self.start_verification(cluster, ids, record).ok().map(|status| status.verify_id);
                    running_count += usize::from(verify_id.is_some());
                }
                _ => {}
            }
            self.required_volumes.insert(volume_id, verify_id);
        }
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
                    .map(|outcome| describe_outcome(state, record, add_disputed_regions(record, outcome))),
            };
        }
    }

    /// Returns the time of the next poll.
    pub fn poll_verifications(&mut self, context: &mut LeaderContext) -> Option<Timestamp> {
        let timeouts = context.timeouts;
        let running = self.verifications.values_mut().filter(|verification| verification.status.outcome.is_none());
        let poll_times = running.filter_map(|verification| {
            let volume_id = verification.volume_id;
            let verify_id = verification.status.verify_id;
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

/// A verification compares only the members. Their agreement does not end a dispute with a former member.
fn add_disputed_regions(record: &VolumeRecord, outcome: VerifyOutcome) -> VerifyOutcome {
    let VerifyOutcome::Identical { replicas, lsn, .. } = &outcome else { return outcome };
    let mut differences = Vec::new();
    for dispute in
        record.config.disputes.iter().filter(|dispute| replicas.iter().all(|id| dispute.excludes_replica(*id)))
    {
        let omitted_ids =
            dispute.iter_replica_ids().filter(|id| !replicas.contains(id) && record.find_server(*id).is_some());
        differences
            .extend(omitted_ids.map(|replica_id| ReplicaDifference { replica_id, regions: dispute.regions.clone() }));
    }
    if differences.is_empty() { outcome } else { VerifyOutcome::Different { differences, lsn: *lsn } }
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
        VerifyOutcome::Different { differences, lsn } => {
            let describe_difference = |ReplicaDifference { replica_id, regions }| DifferentRange {
                server: describe_replica(replica_id),
                byte_range: compute_offset(regions.start)..compute_offset(regions.end),
            };
            let differences: Vec<_> = differences.into_iter().map(describe_difference).collect();
            let DifferentRange { server, byte_range } = differences.first().cloned().unwrap_or_default();
            VerifyResult::Different { server, byte_range, lsn, differences }
        }
        VerifyOutcome::Interrupted => VerifyResult::Interrupted,
    }
}
