//! Joins a gateway's measurements of a volume with those of its replicas. See `journal/diagnostics.md`.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tervol_protocol::{
    ClusterVersion, ControlCommand, DelayTotal, GATEWAY_REPORT_INTERVAL, GatewayId, GatewayReport, GuestActivity,
    LatencyParts, MAX_ACTIVE_VOLUME_COUNT, ReadTotal, ReplicaDelays, ServerId, Timestamp, VolumeId,
};

use crate::ClusterState;
use tervol_api::{IoRates, Latency, VolumeIo};

/// With 20 bytes per sample, 40,000 busy volumes take 49 MiB.
const HISTORY_CAPACITY: usize = 60;
pub(crate) const HISTORY_DURATION: Duration = GATEWAY_REPORT_INTERVAL.saturating_mul(HISTORY_CAPACITY as u32);
/// A report omits an idle volume, so its last figures must expire.
const IO_TIMEOUT: Duration = GATEWAY_REPORT_INTERVAL.saturating_mul(2);
/// Keeps a sum over all volumes from overflowing, whatever a gateway reports.
const MAX_RATE: u64 = 1 << 40;

#[derive(Clone, Copy)]
struct LatencySample {
    time_seconds: u32,
    latency: Latency,
}

/// The reads of snapshots from one replica. Its server reports them, because a reader has no attachment.
#[derive(Default)]
struct SnapshotReads {
    interval_start: Timestamp,
    total: ReadTotal,
    /// Of the previous interval.
    rates: IoRates,
}

impl SnapshotReads {
    fn record_reads(&mut self, now: Timestamp, reads: ReadTotal) {
        self.total.add_reads(reads);
        let duration = now - self.interval_start;
        if duration >= GATEWAY_REPORT_INTERVAL {
            let [read_iops, read_bytes_per_second] = [self.total.read_count, self.total.byte_count]
                .map(|count| compute_rate(count, duration.min(IO_TIMEOUT)));
            let rates = IoRates { read_iops, read_bytes_per_second, ..IoRates::default() };
            *self = Self { interval_start: now, total: ReadTotal::default(), rates };
        }
    }
}

fn compute_rate(count: u64, duration: Duration) -> u64 {
    ((count as f64 / duration.as_secs_f64()).ceil() as u64).min(MAX_RATE)
}

/// `mean` is that of `total`. The parts add up to `total.microseconds`.
fn divide_total_latency(total: DelayTotal, mean: Latency) -> LatencyParts {
    let [network_microseconds, disk_microseconds] =
        [mean.network_microseconds, mean.disk_microseconds].map(|part| u64::from(part) * total.sample_count);
    let queueing_microseconds = total.microseconds - network_microseconds - disk_microseconds;
    LatencyParts { queueing_microseconds, network_microseconds, disk_microseconds }
}

#[derive(Default)]
struct VolumeActivity {
    snapshot_reads: FxHashMap<ServerId, SnapshotReads>,
    update_time: Timestamp,
    /// The samples since the gateway's last report, and one with the mean before it.
    replicas: Vec<(ServerId, ReplicaDelays)>,
    io: Option<(Timestamp, VolumeIo)>,
    history: VecDeque<LatencySample>,
}

/// Has the volumes with I/O in about the last `HISTORY_DURATION`.
#[derive(Default)]
pub(super) struct ActivityTable {
    volumes: FxHashMap<VolumeId, VolumeActivity>,
    next_expiry_time: Timestamp,
}

impl ActivityTable {
    fn update_entry(&mut self, now: Timestamp, volume_id: VolumeId) -> &mut VolumeActivity {
        if now >= self.next_expiry_time {
            self.next_expiry_time = now + HISTORY_DURATION;
            self.volumes.retain(|_, volume| now - volume.update_time < HISTORY_DURATION);
        }
        let volume = self.volumes.entry(volume_id).or_default();
        volume.update_time = now;
        volume
    }

    pub fn record_replica_delays(
        &mut self,
        now: Timestamp,
        state: &ClusterState,
        server_id: ServerId,
        reports: &[(VolumeId, ReplicaDelays)],
    ) {
        let volume_ids = &state.get_servers()[&server_id].load.volumes;
        for (volume_id, delays) in
            reports.iter().take(MAX_ACTIVE_VOLUME_COUNT).filter(|(id, _)| volume_ids.contains(id))
        {
            let VolumeActivity { replicas, snapshot_reads, .. } = self.update_entry(now, *volume_id);
            if let Some(reads) = delays.snapshot_reads {
                snapshot_reads.entry(server_id).or_default().record_reads(now, reads);
            }
            let Some((_, total)) = replicas.iter_mut().find(|(id, _)| *id == server_id) else {
                replicas.push((server_id, *delays));
                continue;
            };
            total.queueing.add_samples(delays.queueing);
            total.disk_write.add_samples(delays.disk_write);
            total.disk_read.add_samples(delays.disk_read);
        }
    }

    /// Returns the `LatencyParts` if they are requested.
    pub fn record_gateway_report(
        &mut self,
        now: Timestamp,
        state: &ClusterState,
        gateway_id: GatewayId,
        report: &GatewayReport,
    ) -> Option<ControlCommand> {
        let needs_parts = report.needs_latency_parts && state.get_cluster_version() >= ClusterVersion::V8;
        let mut parts = Vec::new();
        let compute_rate = |count| compute_rate(count, report.duration);
        for (volume_id, guest) in report.volumes.iter().take(MAX_ACTIVE_VOLUME_COUNT) {
            let Some(record) = state.get_volumes().get(volume_id) else { continue };
            if record.config.attachment.is_none_or(|holder| holder.gateway_id != gateway_id) {
                continue;
            }
            let volume = self.update_entry(now, *volume_id);
            volume
                .replicas
                .retain(|(id, _)| record.config.members.iter().any(|member| member.location.server_id == *id));
            let rates = IoRates {
                read_iops: compute_rate(guest.read_count),
                write_iops: compute_rate(guest.write_count),
                read_bytes_per_second: compute_rate(guest.read_bytes),
                write_bytes_per_second: compute_rate(guest.write_bytes),
            };
            let latency = volume.split_latency(guest, record.find_primary_server());
            if let Some(latency) = latency.filter(|_| needs_parts) {
                parts.push((record.config.name.to_string(), divide_total_latency(guest.latency, latency)));
            }
            volume
                .finish_interval(now, VolumeIo { rates, pending_request_count: guest.pending_request_count, latency });
        }
        (!parts.is_empty()).then_some(ControlCommand::LatencyParts(parts))
    }

    pub fn find_io(&self, now: Timestamp, volume_id: VolumeId) -> Option<VolumeIo> {
        self.volumes.get(&volume_id)?.find_io(now)
    }

    /// In no particular order.
    pub fn iter_io(&self, now: Timestamp) -> impl Iterator<Item = (VolumeId, VolumeIo)> {
        self.volumes.iter().filter_map(move |(volume_id, volume)| Some((*volume_id, volume.find_io(now)?)))
    }

    /// In no particular order.
    pub fn iter_snapshot_reads(&self, now: Timestamp) -> impl Iterator<Item = (VolumeId, ServerId, IoRates)> {
        self.volumes.iter().flat_map(move |(volume_id, volume)| {
            let recent_reads =
                volume.snapshot_reads.iter().filter(move |(_, reads)| now - reads.interval_start < IO_TIMEOUT);
            recent_reads.map(|(server_id, reads)| (*volume_id, *server_id, reads.rates))
        })
    }

    pub fn get_delays(&self, volume_id: VolumeId, server_id: ServerId) -> ReplicaDelays {
        self.volumes.get(&volume_id).map(|volume| volume.get_delays(Some(server_id))).unwrap_or_default()
    }

    /// Returns the age and the value of each sample, oldest first.
    pub fn list_latencies(&self, now: Timestamp, volume_id: VolumeId) -> Vec<(Duration, Latency)> {
        (self.volumes.get(&volume_id).into_iter().flat_map(|volume| &volume.history))
            .map(|sample| (now - Timestamp(Duration::from_secs(sample.time_seconds.into())), sample.latency))
            .filter(|(age, _)| *age <= HISTORY_DURATION)
            .collect()
    }
}

impl VolumeActivity {
    fn find_io(&self, now: Timestamp) -> Option<VolumeIo> {
        self.io.filter(|(time, _)| now - *time < IO_TIMEOUT).map(|(_, io)| io)
    }

    fn get_delays(&self, server_id: Option<ServerId>) -> ReplicaDelays {
        self.replicas.iter().find(|(id, _)| Some(*id) == server_id).map(|(_, delays)| *delays).unwrap_or_default()
    }

    /// The intervals of the gateway and the servers differ, so each part is limited to what the others leave.
    fn split_latency(&self, guest: &GuestActivity, primary_id: Option<ServerId>) -> Option<Latency> {
        let total = guest.latency.compute_mean_microseconds()?.min(u32::MAX.into());
        let round_trip = guest.round_trips.compute_mean_microseconds().unwrap_or(0).min(total);
        let primary = self.get_delays(primary_id);
        let mut write_delays: Vec<_> =
            self.replicas.iter().filter_map(|(_, delays)| delays.disk_write.compute_mean_microseconds()).collect();
        write_delays.sort_unstable();
        // A write is saved once it is durable on two replicas.
        let write_delay = write_delays.into_iter().take(2).max().unwrap_or(0);
        let read_delay = primary.disk_read.compute_mean_microseconds().unwrap_or(0);
        let disk_sum =
            write_delay.saturating_mul(guest.write_count).saturating_add(read_delay.saturating_mul(guest.read_count));
        let disk = (disk_sum / guest.latency.sample_count).min(round_trip);
        let network = (round_trip - disk).saturating_sub(primary.queueing.compute_mean_microseconds().unwrap_or(0));
        Some(Latency {
            total_microseconds: total as u32,
            queueing_microseconds: (total - network - disk) as u32,
            network_microseconds: network as u32,
            disk_microseconds: disk as u32,
        })
    }

    fn finish_interval(&mut self, now: Timestamp, io: VolumeIo) {
        self.io = Some((now, io));
        if let Some(latency) = io.latency {
            if self.history.len() == HISTORY_CAPACITY {
                self.history.pop_front();
            }
            self.history.push_back(LatencySample { time_seconds: now.0.as_secs() as u32, latency });
        }
        // The mean stands in for a request that its gateway reports earlier than its servers do.
        for (_, delays) in &mut self.replicas {
            for total in [&mut delays.queueing, &mut delays.disk_write, &mut delays.disk_read] {
                let microseconds = total.compute_mean_microseconds().unwrap_or(0);
                *total = DelayTotal { sample_count: total.sample_count.min(1), microseconds };
            }
        }
    }
}
