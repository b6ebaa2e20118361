//! A disk's limits on bandwidth and operations: one FIFO for reads, and one for writes.

use std::time::Duration;

use tervol_storage::DiskOperation;

use crate::scheduler::compute_transfer_time;

/// Each applies to reads, and separately to writes.
#[derive(Clone, Copy, Debug)]
pub struct DiskLimits {
    pub bytes_per_second: u64,
    pub operations_per_second: u64,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct DiskUsage {
    pub byte_count: u64,
    pub operation_count: u64,
    idle_time: Duration,
}

#[derive(Default)]
pub(crate) struct DiskThrottle {
    pub reads: DiskUsage,
    pub writes: DiskUsage,
}

impl DiskThrottle {
    /// Queues `operation`, and returns when the disk has served it.
    pub fn enqueue_operation(&mut self, now: Duration, limits: DiskLimits, operation: &DiskOperation) -> Duration {
        let (usage, byte_count) = match operation {
            DiskOperation::Read { length, .. } => (&mut self.reads, *length as u64),
            DiskOperation::Write { data, .. } => (&mut self.writes, data.len() as u64),
            DiskOperation::Flush { .. } | DiskOperation::PunchHole { .. } => (&mut self.writes, 0),
            _ => return now,
        };
        let transfer_time = compute_transfer_time(byte_count, limits.bytes_per_second);
        usage.idle_time =
            now.max(usage.idle_time) + transfer_time.max(compute_transfer_time(1, limits.operations_per_second));
        usage.byte_count += byte_count;
        usage.operation_count += 1;
        usage.idle_time
    }
}
