//! Cluster-wide totals: how much redundancy is missing, and when it will be restored.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tervol_protocol::{ServerId, Session};

use super::StatusReader;
use super::conditions::{ConditionIndex, RepairStage};
use super::progress::SessionProgress;
use super::status::is_listed;
use crate::VolumeRecord;
use tervol_api::{Health, OfflineServer, RepairSummary, ServerMode, ServerStatus};

const MAX_OFFLINE_SERVER_COUNT: usize = 200;

#[derive(Default)]
struct TargetWork {
    remaining_bytes: u64,
    session_count: u32,
    stable_session_count: u32,
    /// Of the sessions that have run long enough to have one.
    completion_rates: Vec<f64>,
}

/// Returns when the last target will finish. A session that ends leaves its rate to the others of its target.
fn estimate_copy_seconds(targets: &BTreeMap<ServerId, TargetWork>, remaining_bytes: u64) -> Option<u64> {
    let rates = targets.values().flat_map(|target| &target.completion_rates).copied();
    let session_rate = rates.clone().reduce(|sum, rate| sum + rate)? / rates.count() as f64;
    let compute_rate = |target: &TargetWork| {
        let unmeasured_count = f64::from(target.session_count) - target.completion_rates.len() as f64;
        target.completion_rates.iter().sum::<f64>() + unmeasured_count * session_rate
    };
    let total_rate: f64 = targets.values().map(compute_rate).sum();
    // A target that starts slowly usually shares its sources, and approaches the mean rate as their other sessions end.
    let target_seconds = targets.values().map(|target| {
        let rate = compute_rate(target);
        let is_stable = target.stable_session_count == target.session_count && rate >= 1.0;
        let min_rate = if is_stable { rate } else { rate.midpoint(total_rate / targets.len() as f64) };
        target.remaining_bytes as f64 / rate.max(min_rate)
    });
    Some(target_seconds.fold(remaining_bytes as f64 / total_rate, f64::max).round() as u64)
}

impl<'a> StatusReader<'a> {
    pub(super) fn summarize_repair(&self, conditions: &ConditionIndex) -> RepairSummary {
        let count_replicas = |count| conditions.count_volumes(|condition| condition.in_sync_count == count);
        let count_stage = |stage| conditions.count_volumes(|condition| condition.stage == stage);
        let mut summary = RepairSummary {
            replacement_delay_seconds: self.leader.timeouts.replacement_delay.as_secs(),
            extended_delay_seconds: self.find_extended_delay().map(|delay| delay.as_secs()),
            no_replica_volume_count: count_replicas(0),
            one_replica_volume_count: count_replicas(1),
            two_replica_volume_count: count_replicas(2),
            replaying_volume_count: conditions.count_volumes(|condition| condition.has_replaying_member),
            shared_host_volume_count: conditions.count_volumes(|condition| condition.has_shared_host),
            divergent_volume_count: conditions.count_volumes(|condition| condition.has_held_regions),
            queued_volume_count: count_stage(RepairStage::Queued),
            blocked_volume_count: count_stage(RepairStage::Blocked),
            waiting_volume_count: count_stage(RepairStage::Waiting),
            unavailable_waiting_volume_count: conditions.count_volumes(|condition| {
                condition.stage == RepairStage::Waiting && condition.health.0 == Health::Unavailable
            }),
            ..RepairSummary::default()
        };
        let iter_groups = |stage| {
            conditions.groups.iter().filter(move |(condition, _)| condition.stage == stage).map(|(_, group)| group)
        };
        // Sizes of the volumes whose amount of data is unknown and known, and the amount of the latter.
        let mut unmeasured_size: f64 = iter_groups(RepairStage::Queued).map(|group| group.size_bytes as f64).sum();
        let mut measured_size = 0.0;
        let mut measured_bytes = 0.0;
        let mut sessions = Vec::new();
        let mut targets = BTreeMap::<ServerId, TargetWork>::new();
        for volume_id in iter_groups(RepairStage::Rebuilding).flat_map(|group| &group.volume_ids) {
            let record = &self.state.get_volumes()[volume_id];
            let Some(learner) = record.config.learners.iter().find(|learner| learner.session_id.is_some()) else {
                continue;
            };
            let target = targets.entry(learner.location.server_id).or_default();
            target.session_count += 1;
            let Some(progress) = self.find_progress(record).filter(|progress| progress.report.state.total_bytes > 0)
            else {
                unmeasured_size += record.config.size_bytes as f64;
                continue;
            };
            measured_size += record.config.size_bytes as f64;
            measured_bytes += progress.report.state.total_bytes as f64;
            summary.remaining_bytes += progress.get_remaining_bytes();
            summary.bytes_per_second += progress.transfer_rate as u64;
            sessions.push(progress);
            target.stable_session_count += u32::from(progress.has_stable_rates());
            target.remaining_bytes += progress.get_remaining_bytes();
            target.completion_rates.extend(progress.find_completion_rate());
        }
        let data_fraction = if measured_size > 0.0 { measured_bytes / measured_size } else { 1.0 };
        summary.remaining_bytes += (unmeasured_size * data_fraction) as u64;
        for volume_id in iter_groups(RepairStage::Queued).flat_map(|group| &group.volume_ids) {
            let Some(target) = self.leader.volumes.find_queued_target(*volume_id) else { continue };
            let size_bytes = self.state.get_volumes()[volume_id].config.size_bytes;
            targets.entry(target).or_default().remaining_bytes += (size_bytes as f64 * data_fraction) as u64;
        }
        let copy_seconds = estimate_copy_seconds(&targets, summary.remaining_bytes);
        let session_seconds = sessions.iter().map(|progress| progress.estimate_remaining_seconds(copy_seconds));
        summary.remaining_seconds = session_seconds.fold(copy_seconds, Option::max);
        summary
    }

    /// Returns the longest wait for a server, if that exceeds the replacement delay.
    fn find_extended_delay(&self) -> Option<std::time::Duration> {
        let (servers, timeouts) = (&self.leader.servers, &self.leader.timeouts);
        let is_extended = self.state.get_servers().iter().any(|(server_id, record)| {
            let is_awaited = |(since, _)| {
                record.mode == ServerMode::Maintenance || servers.find_shared_outage_time(*server_id) >= Some(since)
            };
            !record.load.volumes.is_empty() && servers.find_outage(*server_id).is_some_and(is_awaited)
        });
        Some(timeouts.extended_replacement_delay).filter(|delay| is_extended && *delay > timeouts.replacement_delay)
    }

    /// A volume has at most one session.
    fn find_progress(&self, record: &VolumeRecord) -> Option<&'a SessionProgress> {
        let id = record.config.learners.iter().find_map(|learner| learner.session_id)?;
        let tracker = self.leader.volumes.find_tracker(record.config.volume_id)?;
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

    /// Returns the length of `ClusterStatus::degraded_volumes` before truncation, as of `get_cluster_status`.
    pub(crate) fn count_degraded_volumes(&self) -> usize {
        self.leader.volumes.get_conditions().count_volumes(|_| true)
    }

    pub(super) fn list_offline_servers(&self) -> Vec<OfflineServer> {
        let mut servers: Vec<_> = (self.state.get_servers().iter().zip(self.leader.servers.iter_observations()))
            .filter(|((_, record), server)| is_listed(record) && !server.is_online())
            .map(|((server_id, record), _)| OfflineServer {
                name: record.registration.name.clone(),
                mode: record.mode,
                offline_seconds: (self.leader.servers.find_outage(*server_id))
                    .map_or(0, |(since, inherited)| (self.now - since + inherited).as_secs()),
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
