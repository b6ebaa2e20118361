//! Servers that are slow but alive.

use std::time::Duration;

use super::Simulation;
use crate::network::Impairment;
use crate::{Address, Client, OperationId, Violation};

/// Each read is of the block that was written this many requests earlier.
const READ_DISTANCE: u64 = 31;
const PAUSE_DURATION: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug)]
pub enum Slowdown {
    Disk {
        latency_factor: u32,
    },
    Link {
        rate_divisor: u64,
    },
    PacketLoss {
        probability: f64,
    },
    /// The process runs half of the time.
    Processor,
}

impl Slowdown {
    pub const ALL: [Self; 6] = [
        Self::Disk { latency_factor: 10 },
        Self::Disk { latency_factor: 100 },
        Self::Link { rate_divisor: 100 },
        Self::PacketLoss { probability: 0.01 },
        Self::PacketLoss { probability: 0.05 },
        Self::Processor,
    ];
}

/// Returns the first time from `now` on at which a process with [`Slowdown::Processor`] runs.
pub(super) fn find_next_run_time(now: Duration) -> Duration {
    let phase_index = (now.as_nanos() / PAUSE_DURATION.as_nanos()) as u32;
    now.max(PAUSE_DURATION * phase_index.next_multiple_of(2))
}

impl Simulation {
    pub fn slow_server(&mut self, server: usize, slowdown: Slowdown) {
        trace!(self, "FAULT slow server-{server}: {slowdown:?}");
        let address = Address::Server(server);
        match slowdown {
            Slowdown::Disk { latency_factor } => self.slow_disk(server, latency_factor),
            Slowdown::Link { rate_divisor } => {
                self.network.set_impairment(address, Impairment { rate_divisor, ..Impairment::NONE })
            }
            Slowdown::PacketLoss { probability } => {
                self.network.set_impairment(address, Impairment { loss_probability: probability, ..Impairment::NONE })
            }
            Slowdown::Processor => self.get_process(address).is_throttled = true,
        }
    }

    /// Lasts until the server restarts. Only its own pacing observes `quota`: the disk delays no request.
    pub fn set_disk_quota(&mut self, server: usize, quota: tervol_storage::DiskQuota) {
        self.servers[server].core.iter().for_each(|process| process.resources.set_disk_quotas(&[quota]));
    }

    /// Limits the reads of blocks on all disks, and no other request.
    pub fn limit_data_reads(&mut self, bytes_per_second: u64) {
        self.config.data_read_bytes_per_second = Some(bytes_per_second);
    }

    /// Limits the reads of all disks, and separately their writes.
    pub fn limit_disk_operations(&mut self, operations_per_second: u64) {
        self.config.disk_limits = Some(crate::DiskLimits { bytes_per_second: 1 << 30, operations_per_second });
    }

    /// Counts from the call of [`Self::limit_data_reads`].
    pub fn get_read_bytes(&self, server: usize) -> u64 {
        self.servers[server].throttle.reads.byte_count
    }

    pub fn end_slowdown(&mut self, server: usize) {
        self.resume_disk(server);
        self.network.set_impairment(Address::Server(server), Impairment::NONE);
        self.get_process(Address::Server(server)).is_throttled = false;
    }

    /// Submits two writes for each read, one request per `interval`, and returns them without waiting for the last ones.
    pub fn run_steady_load(
        &mut self,
        client: Client,
        interval: Duration,
        duration: Duration,
    ) -> Result<Vec<OperationId>, Violation> {
        // Many pending requests on one block would make the check of the history exponential.
        let block_count = self.config.volume_bytes / tervol_protocol::BLOCK_BYTES;
        let submit_request = |index: u64| {
            let write_index = if index.is_multiple_of(3) { index.saturating_sub(READ_DISTANCE) } else { index };
            let offset = write_index % block_count * tervol_protocol::BLOCK_BYTES;
            let bytes = offset..offset + tervol_protocol::BLOCK_BYTES;
            let operation = if index.is_multiple_of(3) {
                self.submit_read(client, bytes)
            } else {
                self.submit_write(client, bytes)
            };
            self.run_for(interval).map(|()| operation)
        };
        (0..duration.div_duration_f64(interval) as u64).map(submit_request).collect()
    }

    pub(super) fn sample_segments(&mut self, server: usize) {
        for core in self.servers[server].core.iter_mut().flat_map(|process| process.iter_cores_mut()) {
            core.sample_segments(|peer_id| {
                let (peer, _) =
                    self.node_ids.iter().find(|(_, id)| **id == tervol_protocol::NodeId::Server(peer_id))?;
                Some(self.network.take_segment_counts(Address::Server(server), *peer))
            });
        }
    }
}
