//! Decides which late reads are also sent to a backup. See `journal/slow-servers.md`.
//!
//! A hedge that loses spends credit, which only a fixed share of all reads earns. A hedge that wins gets its credit back
//! when the local read ends, which also bounds the abandoned reads that queue on a slow disk.

use std::time::Duration;

use rustc_hash::FxHashMap;

const MAX_CREDIT_BYTES: u64 = 1 << 20;
/// The resolution of the server's timers.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(1);
/// A read is late after this multiple of the mean latency. Of exponentially distributed latencies, 2% are.
const LATENCY_FACTOR: u32 = 4;
const AVERAGED_READ_COUNT: u32 = 64;

#[derive(Default)]
pub(super) struct HedgePolicy {
    /// The mean time from asking a replica to its answer, for the replica that answered each read.
    mean_latency: Duration,
    /// At most `MAX_CREDIT_BYTES` together with `abandoned_bytes`.
    spent_bytes: u64,
    /// The size of each local read that is still running although a backup has answered.
    abandoned_reads: FxHashMap<u64, u64>,
    abandoned_bytes: u64,
}

impl HedgePolicy {
    pub fn get_delay(&self) -> Duration {
        (self.mean_latency * LATENCY_FACTOR).max(MIN_HEDGE_DELAY)
    }

    pub fn has_credit(&self, byte_count: u64) -> bool {
        self.spent_bytes + self.abandoned_bytes + byte_count <= MAX_CREDIT_BYTES
    }

    pub fn earn_credit(&mut self, byte_count: u64) {
        self.spent_bytes = self.spent_bytes.saturating_sub(byte_count);
    }

    pub fn record_hedge(&mut self, byte_count: u64) {
        self.spent_bytes += byte_count;
    }

    /// One outlier counts only as a read that was just late.
    pub fn record_latency(&mut self, latency: Duration) {
        let total_latency = self.mean_latency * (AVERAGED_READ_COUNT - 1) + latency.min(self.get_delay());
        self.mean_latency = total_latency / AVERAGED_READ_COUNT;
    }

    pub fn abandon_read(&mut self, read_id: u64, byte_count: u64) {
        self.abandoned_reads.insert(read_id, byte_count);
        self.abandoned_bytes += byte_count;
    }

    pub fn finish_abandoned_read(&mut self, read_id: u64) {
        self.abandoned_bytes -= self.abandoned_reads.remove(&read_id).unwrap_or(0);
    }
}
