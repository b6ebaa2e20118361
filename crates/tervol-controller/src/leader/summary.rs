//! Cluster-wide totals: how much redundancy is missing, and when it will be restored.

use std::cmp::Reverse;

use tervol_protocol::{ServerId, Session};

use super::StatusReader;
use super::conditions::{ConditionIndex, RepairStage};
use super::progress::SessionProgress;
use super::status::is_listed;
use crate::VolumeRecord;
use crate::api::{ApiError, OfflineServer, RepairSummary, ServerMode, ServerStatus, VolumeStatus};

const MAX_OFFLINE_SERVER_COUNT: usize = 200;

impl<'a> StatusReader<'a> {
    pub(super) fn summarize_repair(&self, conditions: &ConditionIndex) -> RepairSummary {
        let count_replicas = |count| conditions.count_volumes(|condition| condition.in_sync_count == count);
        let count_stage = |stage| conditions.count_volumes(|condition| condition.stage == stage);
        let mut summary = RepairSummary {
            replacement_delay_seconds: self.leader.options.replacement_delay.as_secs(),
            no_replica_volume_count: count_replicas(0),
            one_replica_volume_count: count_replicas(1),
            two_replica_volume_count: count_replicas(2),
            queued_volume_count: count_stage(RepairStage::Queued),
            blocked_volume_count: count_stage(RepairStage::Blocked),
            waiting_volume_count: count_stage(RepairStage::Waiting),
            ..RepairSummary::default()
        };
        let iter_groups = |stage| {
            conditions.groups.iter().filter(move |(condition, _)| condition.stage == stage).map(|(_, group)| group)
        };
        // Sizes of the volumes whose amount of data is unknown and known, and the amount of the latter.
        let mut unmeasured_size: f64 = iter_groups(RepairStage::Queued).map(|group| group.size_bytes as f64).sum();
        let (mut measured_size, mut measured_bytes) = (0.0, 0.0);
        let (mut completion_rate, mut longest_seconds) = (0.0, 0);
        for volume_id in iter_groups(RepairStage::Rebuilding).flat_map(|group| &group.volume_ids) {
            let record = &self.state.get_volumes()[volume_id];
            let Some(progress) = self.find_progress(record).filter(|progress| progress.report.state.total_bytes > 0)
            else {
                unmeasured_size += record.config.size_bytes as f64;
                continue;
            };
            measured_size += record.config.size_bytes as f64;
            measured_bytes += progress.report.state.total_bytes as f64;
            summary.remaining_bytes +=
                progress.report.state.total_bytes.saturating_sub(progress.report.state.completed_bytes);
            summary.bytes_per_second += progress.transfer_rate as u64;
            completion_rate += progress.completion_rate;
            longest_seconds = longest_seconds.max(progress.estimate_remaining_seconds().unwrap_or(0));
        }
        let data_fraction = if measured_size > 0.0 { measured_bytes / measured_size } else { 1.0 };
        summary.remaining_bytes += (unmeasured_size * data_fraction) as u64;
        let seconds = (summary.remaining_bytes as f64 / completion_rate).ceil() as u64;
        summary.remaining_seconds = (completion_rate >= 1.0).then_some(seconds.max(longest_seconds));
        summary
    }

    /// A volume has at most one session.
    fn find_progress(&self, record: &VolumeRecord) -> Option<&'a SessionProgress> {
        let id = record.config.learners.iter().find_map(|learner| learner.session_id)?;
        let tracker = self.leader.trackers.get(&record.config.volume_id)?;
        tracker.repair.find_progress(Session { epoch: record.config.epoch, id })
    }

    /// Returns the volume and progress of each rebuild whose primary has reported it. Visits no other volume.
    pub fn iter_rebuild_progress(&self) -> impl Iterator<Item = RebuildProgress<'a>> {
        let reports = self.leader.servers.iter_observations().flat_map(|server| server.reports.values());
        reports.filter(|report| !report.rebuilds.is_empty()).filter_map(|report| {
            let record =
                self.state.get_volumes().get(&report.volume_id).filter(|record| record.config.epoch == report.epoch)?;
            let SessionProgress { report, transfer_rate, .. } = self.find_progress(record)?;
            Some(RebuildProgress {
                volume: &record.config.name,
                session_id: report.session.id.0,
                completed_fraction: report.state.completed_bytes as f64 / report.state.total_bytes.max(1) as f64,
                bytes_per_second: *transfer_rate,
            })
        })
    }

    /// Counts the offline servers that hold replicas and are not in maintenance.
    pub fn count_failed_servers(&self) -> usize {
        (self.state.get_servers().values().zip(self.leader.servers.iter_observations()))
            .filter(|(record, server)| {
                !server.is_online() && record.mode != ServerMode::Maintenance && !record.load.volumes.is_empty()
            })
            .count()
    }

    /// Sorted by name.
    pub fn list_all_servers(&self) -> Vec<ServerStatus> {
        let records = self.state.get_servers().iter().filter(|(_, record)| is_listed(record));
        let mut servers: Vec<_> = records.map(|(server_id, record)| self.describe_server(*server_id, record)).collect();
        servers.sort_unstable_by(|left, right| left.name.cmp(&right.name));
        servers
    }

    /// Returns the oldest `limit` volumes that have a replica on the server.
    pub fn list_server_volumes(&self, name: &str, limit: usize) -> Result<Vec<VolumeStatus>, ApiError> {
        let server = self.state.get_servers().get(&ServerId::from_name(name));
        let volume_ids = &server.ok_or_else(|| ApiError::UnknownServer { name: name.into() })?.load.volumes;
        Ok(volume_ids.iter().take(limit).map(|id| self.describe_volume(&self.state.get_volumes()[id])).collect())
    }

    pub(super) fn list_offline_servers(&self) -> Vec<OfflineServer> {
        let mut servers: Vec<_> = (self.state.get_servers().values().zip(self.leader.servers.iter_observations()))
            .filter(|(record, server)| is_listed(record) && !server.is_online())
            .map(|(record, server)| OfflineServer {
                name: record.registration.name.clone(),
                mode: record.mode,
                offline_seconds: server.lost_since.map_or(0, |lost_since| (self.now - lost_since).as_secs()),
                replica_count: record.load.volumes.len(),
            })
            .collect();
        servers.sort_by(|left, right| {
            (Reverse(left.replica_count), &left.name).cmp(&(Reverse(right.replica_count), &right.name))
        });
        servers.truncate(MAX_OFFLINE_SERVER_COUNT);
        servers
    }
}

pub struct RebuildProgress<'a> {
    pub volume: &'a str,
    pub session_id: u64,
    pub completed_fraction: f64,
    pub bytes_per_second: f64,
}
