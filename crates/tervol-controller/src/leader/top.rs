//! Ranks the volumes and servers by their I/O.

use std::cmp::Reverse;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tervol_protocol::{DelayTotal, ServerId, VolumeId};

use super::StatusReader;
use crate::VolumeRecord;
use tervol_api::{ActiveServer, ActiveVolume, ApiError, IoRates, Latency, TopOrder, TopQuery, TopStatus, VolumeIo};

const MAX_ROW_COUNT: usize = 1000;

#[derive(Default)]
struct ServerTotals {
    rates: IoRates,
    snapshot_read_bytes_per_second: u64,
    disk_read: DelayTotal,
    disk_write: DelayTotal,
}

fn compute_rank(order: TopOrder, rates: IoRates, microseconds: u64) -> Reverse<u64> {
    Reverse(match order {
        TopOrder::Iops => rates.read_iops + rates.write_iops,
        TopOrder::Throughput => rates.read_bytes_per_second + rates.write_bytes_per_second,
        TopOrder::Latency => microseconds,
    })
}

impl StatusReader<'_> {
    /// Visits only the volumes that have I/O.
    pub fn get_top(&self, query: &TopQuery) -> Result<TopStatus, ApiError> {
        query.server.as_deref().map(|name| self.get_server(name)).transpose()?;
        let server_id = query.server.as_deref().map(ServerId::from_name);
        let mut volumes: FxHashMap<_, _> = self.leader.activity.iter_io(self.now).collect();
        for (volume_id, _, rates) in self.leader.activity.iter_snapshot_reads(self.now) {
            volumes.entry(volume_id).or_default().rates += rates;
        }
        let mut volumes: Vec<_> = (volumes.into_iter())
            .filter_map(|(volume_id, io)| Some((self.state.find_live_volume(volume_id)?, io)))
            .filter(|(record, _)| server_id.is_none_or(|server_id| record.find_replica(server_id).is_some()))
            .collect();
        volumes.sort_by_cached_key(|(record, io)| {
            // A volume whose requests all wait is the slowest.
            let microseconds = io
                .latency
                .map_or(u64::MAX * io.pending_request_count.min(1), |latency| latency.total_microseconds.into());
            (compute_rank(query.sort, io.rates, microseconds), record.config.volume_id)
        });
        let mut servers = self.list_active_servers();
        servers.retain(|server| query.server.as_ref().is_none_or(|name| *name == server.name));
        servers.sort_by_cached_key(|server| {
            let microseconds = server.disk_read_microseconds.max(server.disk_write_microseconds).unwrap_or(0);
            (compute_rank(query.sort, server.rates, microseconds), server.name.clone())
        });
        let limit = query.limit.min(MAX_ROW_COUNT);
        Ok(TopStatus {
            active_volume_count: volumes.len(),
            volumes: volumes.iter().take(limit).map(|(record, io)| self.describe_active_volume(record, *io)).collect(),
            active_server_count: servers.len(),
            servers: servers.into_iter().take(limit).collect(),
        })
    }

    fn describe_active_volume(&self, record: &VolumeRecord, io: VolumeIo) -> ActiveVolume {
        let gateway = record.config.attachment.and_then(|holder| self.state.find_gateway_name(holder.gateway_id));
        let primary = record.find_primary_server().map(|server_id| self.state.get_server_name(server_id).to_owned());
        ActiveVolume { name: record.config.name.to_string(), gateway: gateway.map(str::to_owned), primary, io }
    }

    fn list_active_servers(&self) -> Vec<ActiveServer> {
        let mut servers = FxHashMap::<ServerId, ServerTotals>::default();
        for (volume_id, io) in self.leader.activity.iter_io(self.now) {
            let Some(record) = self.state.find_live_volume(volume_id) else { continue };
            let write_rates = IoRates { read_iops: 0, read_bytes_per_second: 0, ..io.rates };
            for location in record.config.members.iter().map(|member| &member.location) {
                let totals = servers.entry(location.server_id).or_default();
                totals.rates += if record.is_primary(location.replica_id) { io.rates } else { write_rates };
                let delays = self.leader.activity.get_delays(record.config.volume_id, location.server_id);
                totals.disk_read.add_samples(delays.disk_read);
                totals.disk_write.add_samples(delays.disk_write);
            }
        }
        for (_, server_id, rates) in self.leader.activity.iter_snapshot_reads(self.now) {
            let totals = servers.entry(server_id).or_default();
            totals.rates += rates;
            totals.snapshot_read_bytes_per_second += rates.read_bytes_per_second;
        }
        servers.retain(|server_id, _| self.state.get_servers().contains_key(server_id));
        let describe_server =
            |(server_id, ServerTotals { rates, snapshot_read_bytes_per_second, disk_read, disk_write })| ActiveServer {
                name: self.state.get_server_name(server_id).to_owned(),
                rates,
                snapshot_read_bytes_per_second,
                disk_read_microseconds: disk_read.compute_mean_microseconds().filter(|_| rates.read_iops > 0),
                disk_write_microseconds: disk_write.compute_mean_microseconds().filter(|_| rates.write_iops > 0),
            };
        servers.into_iter().filter(|(_, totals)| totals.rates != IoRates::default()).map(describe_server).collect()
    }

    /// Returns the age and the value of each sample, oldest first.
    pub(crate) fn list_latencies(&self, volume_id: VolumeId) -> Vec<(Duration, Latency)> {
        self.leader.activity.list_latencies(self.now, volume_id)
    }
}
