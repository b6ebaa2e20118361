//! Cluster-wide totals: how much redundancy is missing, and when it will be restored.

use std::cmp::Reverse;

use tervol_protocol::{REPLICA_COUNT, ServerId, Session};

use super::StatusReader;
use super::progress::SessionProgress;
use super::status::is_listed;
use crate::VolumeRecord;
use crate::api::{ApiError, OfflineServer, RepairSummary, ServerMode, ServerStatus, VolumeStatus};

const MAX_OFFLINE_SERVER_COUNT: usize = 200;

impl<'a> StatusReader<'a> {
    /// `records` holds every volume that is not healthy or is rebuilding.
    pub(super) fn summarize_repair(&self, records: impl Iterator<Item = &'a VolumeRecord>) -> RepairSummary {
        let replacement_delay_seconds = self.leader.options.replacement_delay.as_secs();
        let mut summary = RepairSummary { replacement_delay_seconds, ..RepairSummary::default() };
        // Sizes of the volumes whose amount of data is unknown and known, and the amount of the latter.
        let (mut unmeasured_size, mut measured_size, mut measured_bytes) = (0.0, 0.0, 0.0);
        let (mut completion_rate, mut longest_seconds) = (0.0, 0);
        for record in records {
            let (config, view) = (&record.config, self.build_view(record));
            let in_sync_count = view.count_in_sync();
            match in_sync_count {
                0 => summary.no_replica_volume_count += 1,
                1 => summary.one_replica_volume_count += 1,
                2 => summary.two_replica_volume_count += 1,
                _ => {}
            }
            let has_session = config.learners.iter().any(|learner| learner.session_id.is_some());
            let tracker = self.leader.trackers.get(&config.volume_id);
            if let Some(progress) = self.find_progress(record).filter(|progress| progress.report.total_bytes > 0) {
                measured_size += config.size_bytes as f64;
                measured_bytes += progress.report.total_bytes as f64;
                summary.remaining_bytes += progress.report.total_bytes.saturating_sub(progress.report.completed_bytes);
                summary.bytes_per_second += progress.transfer_rate as u64;
                completion_rate += progress.completion_rate;
                longest_seconds = longest_seconds.max(progress.estimate_remaining_seconds().unwrap_or(0));
            } else if has_session || self.leader.admission_queue.contains_key(&config.volume_id) {
                summary.queued_volume_count += usize::from(!has_session);
                unmeasured_size += config.size_bytes as f64;
            } else if tracker.is_some_and(|tracker| tracker.repair.placement_error.is_some()) {
                summary.blocked_volume_count += 1;
            } else if in_sync_count < REPLICA_COUNT {
                summary.waiting_volume_count += 1;
            }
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
                completed_fraction: report.completed_bytes as f64 / report.total_bytes.max(1) as f64,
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
