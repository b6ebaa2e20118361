//! How fast the lanes of a rebuild send. No link speed is configured; the signal is the round-trip time.
//!
//! A chunk crosses the same queues as the guest traffic of both servers, so its queueing delay is what it adds to
//! their latency. See `journal/rebuild-pacing.md`.

use std::time::Duration;

use tervol_protocol::{BLOCK_BYTES, Timestamp};

use crate::ServerState;

const MIN_CHUNK_BYTES: u64 = 16 << 10;
const MAX_CHUNK_BYTES: u64 = 512 << 10;
pub(crate) const MAX_WINDOW_BYTES: u64 = 8 << 20;
/// Below one chunk, the window means one chunk at a time with a pause after each, which leaves the link some slack.
const MIN_WINDOW_BYTES: f64 = MIN_CHUNK_BYTES as f64 / 2.5;
const MAX_PAUSE: Duration = Duration::from_millis(5);
/// The least queueing delay to aim for. With a guest on either server, it is otherwise a third of the unloaded round trip.
const MIN_TARGET_DELAY: Duration = Duration::from_micros(200);
const IDLE_TARGET_DELAY: Duration = Duration::from_millis(5);
/// The unloaded round trip is measured at this interval, as the median of this many widely spaced chunks. The minimum
/// would count the guests' own queues and late thread wake-ups as the lane's delay.
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const PROBE_CHUNK_COUNT: usize = 15;
const PROBE_PAUSE_RATIO: f64 = 4.0;
/// Limit on the unloaded round trip, as a multiple of the least one of the session.
const MAX_UNLOADED_RATIO: u32 = 3;

/// The bytes that a base lane may have in the network.
pub(crate) struct NetworkWindow {
    window_bytes: f64,
    unloaded_round_trip: Duration,
    min_round_trip: Duration,
    probe_start_time: Timestamp,
    /// Holds fewer than `PROBE_CHUNK_COUNT` samples during a probe.
    probe_round_trips: Vec<Duration>,
    pause_end_time: Timestamp,
}

impl NetworkWindow {
    pub fn new(now: Timestamp) -> Self {
        Self {
            window_bytes: MIN_CHUNK_BYTES as f64,
            unloaded_round_trip: Duration::ZERO,
            min_round_trip: Duration::MAX,
            probe_start_time: now,
            probe_round_trips: Vec::new(),
            pause_end_time: now,
        }
    }

    fn is_probing(&self) -> bool {
        self.probe_round_trips.len() < PROBE_CHUNK_COUNT
    }

    pub fn get_window_bytes(&self, server: &ServerState) -> u64 {
        match server.settings.is_pacing_enabled {
            false => MAX_WINDOW_BYTES,
            true if self.is_probing() => MIN_CHUNK_BYTES,
            true => MIN_CHUNK_BYTES.max(self.window_bytes as u64),
        }
    }

    pub fn is_paused(&self, server: &ServerState) -> bool {
        server.settings.is_pacing_enabled && server.now < self.pause_end_time
    }

    pub fn get_chunk_bytes(&self, server: &ServerState) -> u64 {
        (self.get_window_bytes(server) / 4).clamp(MIN_CHUNK_BYTES, MAX_CHUNK_BYTES)
    }

    /// `is_window_full` is false if something else limited the lane, so that the sample is no reason to grow.
    pub fn handle_receipt(
        &mut self,
        now: Timestamp,
        send_time: Timestamp,
        chunk_bytes: u64,
        has_guest: bool,
        is_window_full: bool,
    ) {
        let round_trip = now - send_time;
        self.min_round_trip = self.min_round_trip.min(round_trip);
        let pause_ratio = match self.is_probing() {
            true => PROBE_PAUSE_RATIO * f64::from(u8::from(has_guest)),
            false => (MIN_CHUNK_BYTES as f64 / self.window_bytes - 1.0).max(0.0),
        };
        self.pause_end_time = now + round_trip.mul_f64(pause_ratio).min(MAX_PAUSE);
        if self.is_probing() {
            if send_time >= self.probe_start_time {
                self.probe_round_trips.push(round_trip);
                self.probe_round_trips.sort_unstable();
                // Another lane's queue would raise the median, and each lane would then add to the other's delay.
                let median = self.probe_round_trips[self.probe_round_trips.len() / 2];
                self.unloaded_round_trip = median.min(MAX_UNLOADED_RATIO * self.min_round_trip);
            }
            return;
        }
        let target_delay =
            (self.unloaded_round_trip / 3).max(if has_guest { MIN_TARGET_DELAY } else { IDLE_TARGET_DELAY });
        let delay = round_trip.saturating_sub(self.unloaded_round_trip);
        // Symmetric limits make the median follow the target, however widely the round trips scatter.
        let error = (1.0 - delay.div_duration_f64(target_delay)).clamp(-1.0, f64::from(u8::from(is_window_full)));
        self.window_bytes += error * self.window_bytes.min(chunk_bytes as f64) / 8.0;
        self.window_bytes = self.window_bytes.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES as f64);
        if now - self.probe_start_time > PROBE_INTERVAL {
            self.probe_start_time = now;
            self.probe_round_trips.clear();
        }
    }
}

/// Enforces the operator's limit on all base lanes of a server. Each lane waits for the time that its last chunk
/// reserved, so the lanes take turns and none starves.
#[derive(Default)]
pub(crate) struct ServerPacer {
    next_send_time: Timestamp,
}

impl ServerPacer {
    /// Returns the time before which the lane that sends `byte_count` must not send again.
    pub fn reserve_time(&mut self, now: Timestamp, byte_count: u64, max_bytes_per_second: Option<u64>) -> Timestamp {
        self.next_send_time = max_bytes_per_second.map_or(now, |rate| {
            self.next_send_time.max(now) + Duration::from_secs_f64(byte_count as f64 / rate.max(BLOCK_BYTES) as f64)
        });
        self.next_send_time
    }
}
