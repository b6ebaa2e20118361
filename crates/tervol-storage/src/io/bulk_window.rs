//! Sizes background I/O by its service time, because a guest's request may wait behind all of it in the device.
//!
//! The latency of a transfer is a fixed part plus its service time. Halving the bytes in flight for a few transfers shows
//! both, whatever the fixed part is: a seek, a network, or the event loop's own delay. See `journal/background-work.md`.

use std::ops::RangeInclusive;
use std::time::Duration;

/// The service time of a full window stays below the longest of this, `tolerated_delay` and the device's fixed latency.
const MIN_TOLERATED_DELAY: Duration = Duration::from_micros(300);
/// The threads process a window at about this rate, however fast the device is. Noise hides that part of the service time.
const MAX_BYTES_PER_SECOND: f64 = 1e9;
const WINDOW_BYTES: RangeInclusive<usize> = 16 << 10..=4 << 20;
const INITIAL_WINDOW_BYTES: usize = 256 << 10;
const MIN_SAMPLE_COUNT: usize = 8;
/// The full window gets this many samples while it does not change, so that the half one costs little throughput.
const STABLE_SAMPLE_COUNT: usize = 64;

/// The limit on the bulk bytes in flight in one direction, while guests use the disk.
pub(super) struct BulkWindow {
    pub tolerated_delay: Duration,
    full_bytes: usize,
    /// The median latency of the full window. While it is set, only half of the window is used.
    full_latency: Option<Duration>,
    latencies: Vec<Duration>,
    required_sample_count: usize,
}

impl Default for BulkWindow {
    fn default() -> Self {
        Self {
            tolerated_delay: Duration::ZERO,
            full_bytes: INITIAL_WINDOW_BYTES,
            full_latency: None,
            latencies: Vec::new(),
            required_sample_count: MIN_SAMPLE_COUNT,
        }
    }
}

impl BulkWindow {
    pub fn get_size_bytes(&self) -> usize {
        if self.full_latency.is_some() { self.full_bytes / 2 } else { self.full_bytes }
    }

    /// `queued_bytes` were in flight when the transfer started, including its own.
    pub fn record_transfer(&mut self, queued_bytes: usize, latency: Duration) {
        if queued_bytes.abs_diff(self.get_size_bytes()) > self.get_size_bytes() / 4 {
            return;
        }
        self.latencies.push(latency);
        if self.latencies.len() < self.required_sample_count {
            return;
        }
        let median = *self.latencies.select_nth_unstable(self.required_sample_count / 2).1;
        self.latencies.clear();
        self.required_sample_count = MIN_SAMPLE_COUNT;
        let Some(full_latency) = self.full_latency.take() else { return self.full_latency = Some(median) };
        let service_time = 2 * full_latency.saturating_sub(median);
        let fixed_latency = full_latency.saturating_sub(service_time);
        let tolerated_delay = MIN_TOLERATED_DELAY.max(self.tolerated_delay);
        let max_service_time = tolerated_delay.max(fixed_latency);
        // The fixed part includes the event loop's delay, which the window itself prolongs.
        let max_bytes = (MAX_BYTES_PER_SECOND * tolerated_delay.max(fixed_latency / 2).as_secs_f64()) as usize;
        let max_bytes = max_bytes.min(*WINDOW_BYTES.end());
        if (service_time > max_service_time || self.full_bytes > max_bytes) && self.full_bytes > *WINDOW_BYTES.start() {
            self.full_bytes /= 2;
        } else if 2 * service_time < max_service_time && 2 * self.full_bytes <= max_bytes {
            self.full_bytes *= 2;
        } else {
            self.required_sample_count = STABLE_SAMPLE_COUNT;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    /// Returns the median window on a disk whose latency varies by 10%, with a pause of 20 ms in one transfer of 20.
    fn measure_median_window(window: &mut BulkWindow, fixed_seconds: f64, bytes_per_second: f64) -> usize {
        let random = &mut StdRng::seed_from_u64(1);
        let mut sizes = Vec::new();
        for _ in 0..2000 {
            let size_bytes = window.get_size_bytes();
            let seconds = (fixed_seconds + size_bytes as f64 / bytes_per_second) * random.random_range(0.9..1.1);
            let pause_seconds = if random.random_ratio(1, 20) { 0.02 } else { 0.0 };
            window.record_transfer(size_bytes, Duration::from_secs_f64(seconds + pause_seconds));
            sizes.push(size_bytes);
        }
        *sizes.select_nth_unstable(1000).1
    }

    #[test]
    fn follow_the_service_time_of_a_changing_disk() {
        let mut window = BulkWindow::default();
        for (fixed_seconds, bytes_per_second, expected_kib) in
            [(50e-6, 2.5e9, 256), (100e-6, 30e6, 16), (1e-3, 400e6, 256), (100e-6, 300e6, 64), (8e-3, 200e6, 1024)]
        {
            let size_bytes = measure_median_window(&mut window, fixed_seconds, bytes_per_second);
            assert_eq!(size_bytes >> 10, expected_kib, "bytes_per_second={bytes_per_second}");
        }
    }

    #[test]
    fn follow_the_delay_that_guests_tolerate() {
        let mut window = BulkWindow::default();
        for (tolerated_ms, expected_kib) in [(20, 4096), (1, 256), (0, 64)] {
            window.tolerated_delay = Duration::from_millis(tolerated_ms);
            assert_eq!(measure_median_window(&mut window, 100e-6, 400e6) >> 10, expected_kib, "{tolerated_ms} ms");
        }
    }
}
