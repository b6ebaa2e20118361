//! Bounds a queue by time instead of by size: by Little's law, work waits `in_flight / throughput`.

use std::time::Duration;

use tervol_protocol::Timestamp;

/// The size is `min_size + throughput * delay`. While the latency is below `delay`, it doubles with each round trip.
/// The windows of all users of one resource sum to their `min_size` plus what the resource completes in `delay`.
#[derive(Clone, Copy, Debug)]
pub struct ThroughputWindow {
    min_size: u64,
    delay: Duration,
    /// The completed cost as of `update_time`, which decays exponentially with the time constant `delay`.
    recent_cost: f64,
    update_time: Timestamp,
}

impl ThroughputWindow {
    pub fn new(min_size: u64, delay: Duration) -> Self {
        Self { min_size, delay, recent_cost: 0.0, update_time: Timestamp::default() }
    }

    pub fn record_completion(&mut self, now: Timestamp, cost: u64) {
        self.recent_cost = self.get_recent_cost(now) + cost as f64;
        self.update_time = now;
    }

    pub fn get_size(&self, now: Timestamp) -> u64 {
        self.min_size + self.get_recent_cost(now) as u64
    }

    fn get_recent_cost(&self, now: Timestamp) -> f64 {
        self.recent_cost * (-(now - self.update_time).div_duration_f64(self.delay)).exp()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const DELAY: Duration = Duration::from_millis(50);

    /// Keeps the window full on a FIFO path. Returns the path's utilization and the last latency.
    fn saturate_path(service_time: Duration, round_trip: Duration) -> (f64, Duration) {
        const REQUEST_COUNT: u32 = 100_000;
        let mut window = ThroughputWindow::new(2, DELAY);
        let mut in_flight = VecDeque::new();
        let mut now = Timestamp::default();
        let mut idle_time = now;
        let mut latency = Duration::ZERO;
        for _ in 0..REQUEST_COUNT {
            while (in_flight.len() as u64) < window.get_size(now) {
                idle_time = idle_time.max(now) + service_time;
                in_flight.push_back(now..idle_time + round_trip);
            }
            let request = in_flight.pop_front().unwrap();
            now = request.end;
            latency = request.end - request.start;
            window.record_completion(now, 1);
        }
        ((service_time * REQUEST_COUNT).div_duration_f64(now.0), latency)
    }

    #[test]
    fn fill_a_path_of_any_speed_with_a_bounded_latency() {
        for service_time in [50, 1000, 100_000].map(Duration::from_micros) {
            for round_trip in [0, 1, 20].map(Duration::from_millis) {
                let (utilization, latency) = saturate_path(service_time, round_trip);
                assert!(
                    utilization > 0.95 && latency <= DELAY + 3 * service_time,
                    "service_time={service_time:?} round_trip={round_trip:?} utilization={utilization} latency={latency:?}"
                );
            }
        }
    }
}
