//! The bulk bytes that a sender may have in flight to one peer, and the size of its chunks.
//!
//! The window always carries `FLOOR_SHARE` of the rate that the path has been seen to deliver. Above that floor, it settles
//! where a quarter of the chunks are timely, however late the others are. See `journal/rebuild-floor.md`.

use std::time::Duration;

use tervol_protocol::Timestamp;

use crate::rate_probe::RateProbe;
use crate::round_trips::RoundTrips;

const FLOOR_SHARE: f64 = 0.5;
/// The next probe follows soon after one that has raised the rate by this factor. Otherwise the interval grows.
const MIN_PROBE_GAIN: f64 = 1.5;
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(40);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(10);
const PROBE_INTERVAL_FACTOR: u32 = 4;

const MIN_CHUNK_BYTES: u64 = 4 << 10;
/// Smaller chunks cost more CPU time than they save in queues, unless they take longer than `SMALL_CHUNK_DURATION`.
const EFFICIENT_CHUNK_BYTES: u64 = 32 << 10;
const SMALL_CHUNK_DURATION: Duration = Duration::from_micros(500);
const MAX_CHUNK_BYTES: u64 = 1 << 20;
/// A chunk's own transmission counts as a queue, so it must be a fraction of the tolerated one.
const CHUNKS_PER_QUEUE: f64 = 3.0;
/// A timely chunk adds its size over the first to the window. Any other removes its size over the second.
const GROWTH_DIVISOR: u64 = 4;
const SHRINK_DIVISOR: u64 = 12;

#[derive(Clone, Copy, Debug, Default)]
pub struct PathWindow {
    round_trips: RoundTrips,
    /// The best results of the last probes in bytes per second, the latest first.
    probed_rates: [f64; 3],
    probe: Option<RateProbe>,
    probe_end_time: Timestamp,
    probe_interval: Duration,
    /// The size that the timely chunks have set.
    timely_bytes: u64,
    /// A chunk is timely if its round trip exceeds the least one by at most this, or by an eighth.
    queue_duration: Duration,
    /// The paths that divide one floor, because they share a link.
    pub path_count: usize,
}

impl PathWindow {
    pub const MAX_SIZE_BYTES: u64 = 8 << 20;

    /// Sets the tolerated queue. A shorter one shrinks the window at once.
    pub fn set_queue_duration(&mut self, queue_duration: Duration) {
        let previous = std::mem::replace(&mut self.queue_duration, queue_duration);
        if queue_duration < previous {
            self.timely_bytes = (self.timely_bytes as f64 * queue_duration.div_duration_f64(previous)) as u64;
        }
    }

    fn get_rate(&self) -> f64 {
        self.probed_rates.into_iter().fold(0.0, f64::max)
    }

    fn count_delivered_bytes(&self, duration: Duration) -> u64 {
        (self.get_rate() * duration.as_secs_f64()) as u64
    }

    fn get_min_chunk_bytes(&self) -> u64 {
        1 << self.count_delivered_bytes(Duration::from_micros(tune!("P_CHUNK", 500.0) as u64)).clamp(MIN_CHUNK_BYTES, EFFICIENT_CHUNK_BYTES).ilog2()
    }

    fn get_steady_bytes(&self) -> u64 {
        let share = tune!("P_FLOOR", 0.5) / (self.path_count.max(1) as f64).powf(tune!("P_DIV", 1.0));
        let floor_bytes = self.count_delivered_bytes(self.round_trips.get_unqueued_mean().mul_f64(share));
        let floor_bytes = floor_bytes + (tune!("P_ROUND", 0.0) * self.get_min_chunk_bytes() as f64) as u64;
        floor_bytes.max(self.timely_bytes).clamp(self.get_min_chunk_bytes(), Self::MAX_SIZE_BYTES)
    }

    /// Returns the most that may be in flight.
    pub fn get_size_bytes(&self) -> u64 {
        self.get_steady_bytes().max(self.probe.map_or(0, |probe| probe.burst_bytes))
    }

    /// Returns whether a chunk of `byte_count` may leave. One always may if nothing is in flight.
    pub fn can_send(&self, in_flight_bytes: u64, byte_count: u64) -> bool {
        let fits_window = || in_flight_bytes + byte_count <= self.get_steady_bytes();
        in_flight_bytes == 0 || self.probe.map_or_else(fits_window, |probe| probe.is_burst_open())
    }

    /// Returns a power of two, which exceeds `max_bytes` only if that is less than a block.
    pub fn compute_chunk_bytes(&self, max_bytes: u64) -> u64 {
        let round_trip = self.round_trips.get_unqueued_mean() + self.queue_duration;
        let queue_bytes = self.get_steady_bytes() as f64 * self.queue_duration.div_duration_f64(round_trip);
        let byte_count = self.get_min_chunk_bytes().max((queue_bytes / CHUNKS_PER_QUEUE) as u64).min(max_bytes);
        1 << byte_count.clamp(MIN_CHUNK_BYTES, MAX_CHUNK_BYTES).ilog2()
    }

    pub fn record_send(&mut self, now: Timestamp, byte_count: u64) {
        self.probe.iter_mut().for_each(|probe| probe.record_send(now, byte_count));
        self.end_finished_probe(now);
    }

    /// The peer has held the receipt for `delay`. `is_limiting` tells that a larger window would have let another chunk leave.
    pub fn record_receipt(&mut self, now: Timestamp, send_time: Timestamp, byte_count: u64, delay: Duration, is_limiting: bool) {
        let round_trip = (now - send_time).saturating_sub(delay);
        self.round_trips.record_round_trip(now, round_trip, self.probe.is_some());
        let usual_round_trip = self.round_trips.get_unqueued_mean();
        if let Some(probe) = &mut self.probe {
            let rate = probe.record_receipt(now, send_time, byte_count, usual_round_trip);
            self.probed_rates[0] = self.probed_rates[0].max(rate.unwrap_or(0.0));
            return self.end_finished_probe(now);
        }
        let (size_bytes, min_round_trip) = (self.get_steady_bytes(), self.round_trips.get_min());
        let is_timely = round_trip <= min_round_trip + self.queue_duration.max(min_round_trip / 8);
        self.timely_bytes = match is_timely && is_limiting {
            true => size_bytes + byte_count / GROWTH_DIVISOR,
            false => size_bytes.saturating_sub(byte_count / SHRINK_DIVISOR),
        };
        if now - self.probe_end_time >= self.probe_interval * (self.path_count.max(1) as f64).powf(tune!("P_INTN", 1.0)) as u32 {
            self.probe = Some(RateProbe::new(self.count_delivered_bytes(usual_round_trip.mul_f64(tune!("P_USUALW", 1.0)))));
            self.probed_rates = [0.0, self.probed_rates[0], self.probed_rates[1]];
        }
    }

    fn end_finished_probe(&mut self, now: Timestamp) {
        if self.probe.take_if(|probe| probe.is_finished()).is_some() {
            let [rate, previous_rates @ ..] = self.probed_rates;
            let has_grown = previous_rates.iter().all(|previous| rate > MIN_PROBE_GAIN * previous);
            let interval = if has_grown { Duration::ZERO } else { (tune!("P_FACTOR", 4.0) as u32) * self.probe_interval };
            let min_interval = Duration::from_millis(tune!("P_MININT", 40.0) as u64).max(8 * self.round_trips.get_min());
            self.probe_interval = interval.min(MAX_PROBE_INTERVAL).max(min_interval);
            self.probe_end_time = now;
            if tune!("P_DEBUG", 0.0) > 0.0 { eprintln!("end t={:.4} rate={:.0} min={:?} usual={:?} timely={} steady={} paths={}", now.0.as_secs_f64(), rate / 1e6, self.round_trips.get_min(), self.round_trips.get_unqueued_mean(), self.timely_bytes >> 10, self.get_steady_bytes() >> 10, self.path_count); }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    /// Paths start one after the other, and share one FIFO link for 2 s. `get_receipt_time` maps a chunk's arrival to that of
    /// its receipt, in microseconds. Returns the utilization and the mean wait for the link, in the second half.
    fn share_link(path_count: u64, bytes_per_microsecond: u64, get_receipt_time: impl Fn(u64) -> u64) -> (f64, u64) {
        const HALF_TIME: u64 = 1_000_000;
        let mut window = PathWindow::default();
        window.set_queue_duration(Duration::from_micros(500));
        let mut paths = vec![(window, 0); path_count as usize];
        let mut receipts = BTreeMap::from_iter((0..path_count).map(|index| ((index * 100_000, 0), (index, 0, 0))));
        let (mut idle_time, mut sent_bytes, mut wait_sum) = (0, 0, 0);
        while let Some(((now @ ..2_000_000, _), (index, send_time, byte_count))) = receipts.pop_first() {
            let (window, in_flight_bytes) = &mut paths[index as usize];
            if byte_count > 0 {
                window.record_receipt(byte_count, Duration::from_micros(now - send_time), true);
                *in_flight_bytes -= byte_count;
            }
            let byte_count = window.compute_chunk_bytes(u64::MAX);
            while *in_flight_bytes + byte_count <= window.get_size_bytes() {
                if now >= HALF_TIME {
                    sent_bytes += byte_count;
                    wait_sum += byte_count * (now.max(idle_time) - now);
                }
                *in_flight_bytes += byte_count;
                idle_time = now.max(idle_time) + byte_count / bytes_per_microsecond;
                receipts.insert((get_receipt_time(idle_time), idle_time), (index, now, byte_count));
            }
        }
        (sent_bytes as f64 / (HALF_TIME * bytes_per_microsecond) as f64, wait_sum / sent_bytes)
    }

    #[test]
    fn fill_a_link_of_any_speed_with_a_short_queue() {
        for (path_count, rate, delay, max_wait) in
            [(1, 5, 200, 1000), (1, 100, 200, 700), (4, 100, 200, 2000), (1, 3000, 200, 700), (1, 100, 10_000, 3000)]
        {
            let (utilization, wait) = share_link(path_count, rate, |time| time + delay);
            assert!(
                utilization > 0.8 && wait <= max_wait,
                "path_count={path_count} rate={rate} delay={delay} utilization={utilization} wait={wait}"
            );
        }
    }

    #[test]
    fn keep_the_window_while_the_peer_pauses() {
        // The peer runs for 5 of every 20 ms.
        let (utilization, _) = share_link(1, 1000, |time| match time % 20_000 {
            ..5000 => time + 200,
            _ => time.next_multiple_of(20_000),
        });
        assert!(utilization > 0.22, "utilization={utilization}");
    }
}
