//! Finds out whether a shard is saturated: its thread hardly sleeps, although its batches are already so large that larger ones
//! would save nothing. It stays saturated until its load falls clearly below what the thread has carried by itself.

use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use tervol_protocol::{Fenced, GuestRequest, GuestRequestBody, Message, Operation, PrimaryMessage, RecordBody};

/// One burst of a guest's queue does not saturate a thread for this time. The backlog that builds up meanwhile grows with it.
const ENTRY_SAMPLE_DURATION: Duration = Duration::from_millis(10);
/// Outlasts the pauses of a checkpoint.
pub(in crate::network) const EXIT_SAMPLE_DURATION: Duration = Duration::from_millis(250);
/// Of the rate at which the thread became saturated.
pub(in crate::network) const EXIT_FRACTION: f64 = 0.75;
/// A request counts once per this many bytes, and at least once.
const REQUEST_BYTES: usize = 8 << 10;
/// A thread that is busy below this rate does other work, such as a rebuild.
const MIN_REQUESTS_PER_SECOND: f64 = 20_000.0;
const MIN_BATCH_REQUEST_COUNT: usize = 8;
const MIN_BUSY_FRACTION: f64 = 0.85;

/// Returns the weighted count of the guest requests that `message` starts or replicates.
pub(super) fn weigh_requests(message: &Message) -> usize {
    let weigh_request = |byte_count: usize| (byte_count / REQUEST_BYTES).max(1);
    match message {
        Message::GuestRequest(GuestRequest { body: GuestRequestBody::Operation { operation, .. }, .. }) => {
            let is_transfer = matches!(operation, Operation::Read { .. } | Operation::Write { .. });
            // No layer has validated the length yet.
            weigh_request(if is_transfer {
                operation.get_range().1.min(tervol_protocol::MAX_TRANSFER_BYTES) as usize
            } else {
                0
            })
        }
        Message::Primary(Fenced { body: PrimaryMessage::Append(append), .. }) => (append.records.iter())
            .map(|record| match &record.body {
                RecordBody::Write { payload, .. } => weigh_request(payload.data.len()),
                _ => 1,
            })
            .sum(),
        _ => 0,
    }
}

/// Returns the requests per second below which a shard never becomes saturated.
pub(super) fn get_min_saturation_rate(saturation_iops: Option<NonZeroU32>) -> f64 {
    saturation_iops.map_or(MIN_REQUESTS_PER_SECOND, |iops| MIN_REQUESTS_PER_SECOND.min(iops.get().into()))
}

pub(super) struct SaturationMonitor {
    /// See [`super::PollingOptions::saturation_iops`].
    saturation_iops: Option<NonZeroU32>,
    sample_start: Instant,
    /// The thread's CPU time at `sample_start`. It is read only after a sample with a high load, because that takes a system call.
    start_cpu_time: Option<Duration>,
    request_count: usize,
    batch_count: usize,
    /// While the shard is saturated: the requests per second below which that ends.
    exit_rate: Option<f64>,
}

impl SaturationMonitor {
    pub fn new(saturation_iops: Option<NonZeroU32>, now: Instant) -> Self {
        Self {
            saturation_iops,
            sample_start: now,
            start_cpu_time: None,
            request_count: 0,
            batch_count: 0,
            exit_rate: None,
        }
    }

    pub fn is_saturated(&self) -> bool {
        self.exit_rate.is_some()
    }

    pub fn record_batch(&mut self, now: Instant, request_count: usize, read_cpu_time: impl FnOnce() -> Duration) {
        self.request_count += request_count;
        self.batch_count += usize::from(request_count > 0);
        let duration = now - self.sample_start;
        if duration < if self.is_saturated() { EXIT_SAMPLE_DURATION } else { ENTRY_SAMPLE_DURATION } {
            return;
        }
        let sample = std::mem::replace(self, Self::new(self.saturation_iops, now));
        let rate = sample.request_count as f64 / duration.as_secs_f64();
        if sample.exit_rate.is_some_and(|exit_rate| rate >= exit_rate) {
            self.exit_rate = sample.exit_rate;
        } else if let Some(iops) = self.saturation_iops.map(|iops| f64::from(iops.get())).filter(|iops| rate >= *iops) {
            self.exit_rate = Some(iops * EXIT_FRACTION);
        } else if rate >= MIN_REQUESTS_PER_SECOND / 2.0 {
            let cpu_time = *self.start_cpu_time.insert(read_cpu_time());
            let busy_duration = sample.start_cpu_time.map_or(Duration::ZERO, |start| cpu_time.saturating_sub(start));
            let is_saturated = rate >= MIN_REQUESTS_PER_SECOND
                && sample.request_count >= sample.batch_count * MIN_BATCH_REQUEST_COUNT
                && busy_duration.div_duration_f64(duration) >= MIN_BUSY_FRACTION;
            self.exit_rate = is_saturated.then_some(rate * EXIT_FRACTION);
            self.start_cpu_time.take_if(|_| is_saturated);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Thread {
        monitor: SaturationMonitor,
        now: Instant,
        cpu_time: Duration,
    }

    impl Thread {
        fn new() -> Self {
            let now = Instant::now();
            Self { monitor: SaturationMonitor::new(None, now), now, cpu_time: Duration::ZERO }
        }

        /// Returns for how many milliseconds of one second the thread is saturated.
        fn run_load(&mut self, batch_size: usize, interval_us: u64, busy_percent: u64) -> u64 {
            let is_saturated = |_: &u64| {
                self.now += Duration::from_micros(interval_us);
                self.cpu_time += Duration::from_micros(interval_us * busy_percent / 100);
                self.monitor.record_batch(self.now, batch_size, || self.cpu_time);
                self.monitor.is_saturated()
            };
            (0..1_000_000 / interval_us).filter(is_saturated).count() as u64 * interval_us / 1000
        }
    }

    #[test]
    fn report_only_a_busy_thread_with_a_high_rate_and_large_batches() {
        assert_eq!(Thread::new().run_load(20, 500, 95), 980);
        // The disk is the limit; batches can still grow; background work takes the time.
        for (batch_size, interval_us, busy_percent) in [(20, 500, 70), (4, 100, 100), (15, 1000, 100)] {
            assert_eq!(Thread::new().run_load(batch_size, interval_us, busy_percent), 0, "batch_size={batch_size}");
        }
    }

    #[test]
    fn report_an_idle_thread_from_the_configured_rate() {
        let mut thread = Thread::new();
        thread.monitor.saturation_iops = NonZeroU32::new(1000);
        assert_eq!(thread.run_load(1, 1250, 5), 0);
        assert!(thread.run_load(1, 1000, 5) >= 980);
        assert_eq!(thread.run_load(1, 1250, 5), 1000);
        assert!(thread.run_load(1, 2000, 5) <= 500);
    }

    #[test]
    fn stay_saturated_until_the_rate_falls() {
        let mut thread = Thread::new();
        thread.run_load(20, 500, 95);
        // Transfer threads shorten the batches, and polling keeps the thread busy.
        assert_eq!(thread.run_load(4, 100, 100), 1000);
        assert!(thread.run_load(2, 100, 100) <= 500);
        assert_eq!(thread.run_load(2, 100, 100), 0);
    }
}
