//! How fast base lanes send. No link speed is configured; the signals are round-trip times.

use std::time::Duration;

use tervol_protocol::{BLOCK_BYTES, Timestamp};

use crate::ServerState;

const MIN_WINDOW_BYTES: f64 = (32 << 10) as f64;
pub(crate) const MAX_WINDOW_BYTES: u64 = 8 << 20;
const MIN_CHUNK_BYTES: u64 = 16 << 10;
const MAX_CHUNK_BYTES: u64 = 512 << 10;
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(4);

/// Bytes in flight on one base lane, steered so that chunks wait only briefly in the network and at the disk.
pub(crate) struct BaseWindow {
    window_bytes: f64,
    min_round_trip: Duration,
}

impl Default for BaseWindow {
    fn default() -> Self {
        Self { window_bytes: MIN_WINDOW_BYTES, min_round_trip: Duration::MAX }
    }
}

impl BaseWindow {
    pub fn get_window_bytes(&self, server: &ServerState) -> u64 {
        if server.settings.is_pacing_enabled { self.window_bytes as u64 } else { MAX_WINDOW_BYTES }
    }

    pub fn get_chunk_blocks(&self, server: &ServerState) -> usize {
        ((self.get_window_bytes(server) / 4).clamp(MIN_CHUNK_BYTES, MAX_CHUNK_BYTES) / BLOCK_BYTES) as usize
    }

    pub fn handle_acknowledgment(&mut self, chunk_bytes: u64, round_trip: Duration) {
        self.min_round_trip = self.min_round_trip.min(round_trip);
        let error = 1.0 - (round_trip - self.min_round_trip).div_duration_f64(TARGET_QUEUE_DELAY);
        let change_bytes = error.max(-1.0) * chunk_bytes as f64 / 4.0;
        self.window_bytes = (self.window_bytes + change_bytes).clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES as f64);
    }
}

/// Enforces the operator's limit on all base lanes of a server.
#[derive(Default)]
pub(crate) struct ServerPacer {
    next_send_time: Timestamp,
}

impl ServerPacer {
    pub fn is_ready(&self, now: Timestamp) -> bool {
        self.next_send_time <= now + Duration::from_millis(2)
    }

    pub fn record_send(&mut self, now: Timestamp, byte_count: u64, max_bytes_per_second: Option<u64>) {
        if let Some(rate) = max_bytes_per_second {
            let duration = Duration::from_secs_f64(byte_count as f64 / rate.max(BLOCK_BYTES) as f64);
            self.next_send_time = self.next_send_time.max(now) + duration;
        }
    }
}
