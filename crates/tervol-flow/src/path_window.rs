//! The bulk bytes that a sender may have in flight to one peer, the size of its chunks, and their spacing.
//!
//! The window settles where half of the chunks are *timely*: they return within the round trip that guests have without a
//! rebuild, plus a tolerated queue. It never falls below `FLOOR_SHARE` of what fills the path, whatever delays its chunks.
//! See `journal/rebuild-admission.md`.

use std::time::Duration;

use tervol_protocol::Timestamp;

use crate::path_model::{MAX_WINDOW_BYTES, PathModel, SendMark};
use crate::rate_search::RateSearch;
use crate::{Pacer, Reference};

/// Without a queue, most round trips are below the least one plus this multiple of the jitter.
const JITTER_FACTOR: u32 = 2;
/// A least round trip above this multiple of the guests' own is distance. A shorter one may include the queue of other paths.
const DISTANCE_FACTOR: u32 = 2;

/// A timely chunk adds its size over this to the window, and a late one removes as much.
const STEP_DIVISOR: f64 = 12.0;
/// A round of timely chunks also adds this, which makes the windows of one link converge.
const ROUND_INCREMENT_BYTES: f64 = 500.0;
/// While a smaller share of the recent chunks is late or has a held receipt, the window doubles with each round.
const MAX_DOUBLING_LATE_SHARE: f64 = 0.1;
/// Those are the chunks of this many rounds, and at least `MIN_RECENT_CHUNK_COUNT`.
const RECENT_ROUND_COUNT: f64 = 2.0;
const MIN_RECENT_CHUNK_COUNT: f64 = 16.0;
/// A receipt that the peer has held for longer shows that its link is the limit, and not the window.
const MAX_IDLE_LINK_DELAY: Duration = Duration::from_micros(300);
/// A window below one chunk only lengthens the interval between chunks.
const MIN_WINDOW_BYTES: f64 = 2048.0;
const INITIAL_WINDOW_BYTES: f64 = 6144.0;

/// The paths of one link divide it. It is below 1, so the jitter that their floors cause cannot sustain itself.
const FLOOR_SHARE: f64 = 0.8;

/// Chunks leave at up to this multiple of the window per round trip, so receipts that arrive together cause no burst.
const PACING_GAIN: f64 = 1.5;
/// Covers a part of the lateness of a shard's wake-up.
const PACING_BURST_DURATION: Duration = Duration::from_micros(300);

const MIN_CHUNK_BYTES: u64 = 4 << 10;
const MAX_CHUNK_BYTES: u64 = 1 << 20;
/// Small chunks cost CPU time. Up to `EFFICIENT_CHUNK_BYTES`, one takes this share of the tolerated queue on its link.
const CHUNK_QUEUE_SHARE: f64 = 0.5;
const EFFICIENT_CHUNK_BYTES: u64 = 128 << 10;
/// Replaces that share for the highest rate of a path, which a shared link does not sustain.
const PEAK_QUEUE_SHARE: f64 = 0.3;
/// Larger chunks are this fraction of their own path's queue.
const CHUNKS_PER_QUEUE: f64 = 3.0;

#[derive(Clone, Copy, Debug)]
pub struct PathWindow {
    search: RateSearch,
    model: PathModel,
    pacer: Pacer,
    /// The size that the timely chunks have set.
    timely_bytes: f64,
    late_share: f64,
    queue_duration: Duration,
    /// The guests' round trip without a rebuild. `None` if it is unknown, or if the path does not yield to them.
    reference: Option<Duration>,
    /// The paths in the sender's link or in the peer's, whichever has more.
    pub path_count: usize,
    /// Chunks exceed it only if it is less than a block.
    pub max_chunk_bytes: u64,
}

impl Default for PathWindow {
    fn default() -> Self {
        Self {
            search: RateSearch::default(),
            model: PathModel::default(),
            pacer: Pacer::new(PACING_BURST_DURATION),
            timely_bytes: INITIAL_WINDOW_BYTES,
            late_share: 0.0,
            queue_duration: Duration::ZERO,
            reference: None,
            path_count: 0,
            max_chunk_bytes: u64::MAX,
        }
    }
}

impl PathWindow {
    pub const MAX_SIZE_BYTES: u64 = MAX_WINDOW_BYTES;

    /// Sets the tolerated queue. A shorter one shrinks the window at once.
    pub fn set_tolerance(&mut self, min_queue_duration: Duration, reference: Option<Reference>) {
        let queue_duration = min_queue_duration.max(reference.map_or(Duration::ZERO, |it| it.tolerated_delay));
        let previous = std::mem::replace(&mut self.queue_duration, queue_duration);
        if queue_duration < previous {
            let round_trip = self.model.get_round_trip();
            self.timely_bytes *= (round_trip + queue_duration).div_duration_f64(round_trip + previous);
        }
        self.reference = reference.map(|reference| reference.round_trip);
    }

    fn compute_timely_round_trip(&self) -> Duration {
        let min_round_trip = self.model.get_min_round_trip();
        let unloaded = self.reference.map_or(min_round_trip, |reference| {
            // The path's jitter includes that of its own queue, so it counts only as far as the guests have it too.
            let jitter = self.model.find_jitter().map_or(reference, |jitter| reference.min(JITTER_FACTOR * jitter));
            match min_round_trip > DISTANCE_FACTOR * (reference + self.queue_duration) {
                true => min_round_trip + jitter,
                false => reference.min(min_round_trip + jitter),
            }
        });
        unloaded + self.queue_duration.max(min_round_trip / 8)
    }

    fn compute_min_chunk_bytes(&self) -> u64 {
        let link_rate = self.model.mean_rate * self.path_count.max(1) as f64;
        let byte_count = link_rate * CHUNK_QUEUE_SHARE * self.queue_duration.as_secs_f64();
        // If the processors limit the mean rate, smaller chunks would lower it further.
        let peak_bytes = self.model.get_max_rate() * PEAK_QUEUE_SHARE * self.queue_duration.as_secs_f64();
        let byte_count = byte_count.max(peak_bytes);
        1 << (byte_count as u64).min(self.max_chunk_bytes).clamp(MIN_CHUNK_BYTES, EFFICIENT_CHUNK_BYTES).ilog2()
    }

    fn compute_steady_bytes(&self) -> f64 {
        let floor_bytes = FLOOR_SHARE * self.model.compute_full_bytes() / self.path_count.max(1) as f64;
        self.timely_bytes.max(floor_bytes).clamp(MIN_WINDOW_BYTES, Self::MAX_SIZE_BYTES as f64)
    }

    fn compute_target_bytes(&self) -> f64 {
        match self.model.is_draining() {
            true => self.compute_steady_bytes().min(self.compute_min_chunk_bytes() as f64),
            false => self.search.find_size_bytes().unwrap_or_else(|| self.compute_steady_bytes()),
        }
    }

    /// Returns the limit on the bytes in flight, which is at least one chunk.
    pub fn get_size_bytes(&self) -> u64 {
        // Only whole chunks are in flight, so half of one rounds the size.
        let chunk_bytes = self.compute_min_chunk_bytes();
        (self.compute_target_bytes() as u64 + chunk_bytes / 2).clamp(chunk_bytes, Self::MAX_SIZE_BYTES)
    }

    /// Returns a power of two.
    pub fn compute_chunk_bytes(&self) -> u64 {
        let round_trip = self.model.get_round_trip() + self.queue_duration;
        let size_bytes = self.compute_target_bytes().min(self.compute_steady_bytes());
        let queue_bytes = size_bytes * self.queue_duration.div_duration_f64(round_trip);
        let byte_count = self.compute_min_chunk_bytes().max((queue_bytes / CHUNKS_PER_QUEUE) as u64);
        1 << byte_count.min(self.max_chunk_bytes).clamp(MIN_CHUNK_BYTES, MAX_CHUNK_BYTES).ilog2()
    }

    /// Returns when the next chunk may leave, if it fits the window.
    pub fn get_ready_time(&self) -> Timestamp {
        self.pacer.get_ready_time()
    }

    /// `is_idle` tells that no other chunk is in flight.
    pub fn record_send(&mut self, now: Timestamp, byte_count: u64, is_idle: bool) -> SendMark {
        // A pause of the peer must not delay the chunks that follow it.
        let round_trip =
            self.model.mean_round_trip.min(self.compute_timely_round_trip().max(self.model.get_round_trip()));
        if self.reference.is_some() && !round_trip.is_zero() {
            let rate = PACING_GAIN * self.compute_target_bytes() / round_trip.as_secs_f64();
            self.pacer.charge_cost(now, byte_count, rate);
        }
        self.model.record_send(now, is_idle)
    }

    /// The peer has held the receipt for `delay`. `is_limiting` tells that the sender has used the window.
    pub fn record_receipt(
        &mut self,
        now: Timestamp,
        mark: SendMark,
        byte_count: u64,
        delay: Duration,
        is_limiting: bool,
    ) {
        let round_trip = (now - mark.send_time).saturating_sub(delay);
        self.model.record_receipt(now, mark, byte_count, round_trip);
        let is_held = delay > MAX_IDLE_LINK_DELAY;
        let can_grow = is_limiting && !is_held && !self.model.is_draining();
        self.search.record_receipt(now, self.model.get_max_rate(), byte_count, round_trip, can_grow);
        if can_grow && self.late_share >= MAX_DOUBLING_LATE_SHARE {
            let size_bytes = self.compute_steady_bytes();
            self.search.start_if_due(now, &mut self.model, size_bytes, self.queue_duration, self.late_share);
        }
        if self.model.is_draining() || self.search.find_size_bytes().is_some() {
            return;
        }
        let size_bytes = self.compute_steady_bytes();
        let round_share = (byte_count as f64 / size_bytes).min(1.0);
        let is_timely = round_trip <= self.compute_timely_round_trip();
        self.record_lateness(round_share, is_timely, is_held);
        let step_bytes = round_share * size_bytes;
        self.timely_bytes = match is_timely && is_limiting && !is_held {
            true if self.late_share < MAX_DOUBLING_LATE_SHARE => size_bytes + step_bytes,
            true => size_bytes + step_bytes / STEP_DIVISOR + round_share * ROUND_INCREMENT_BYTES,
            false => size_bytes - step_bytes / STEP_DIVISOR,
        };
    }

    /// `round_share` is the part of a round that the chunk stands for.
    fn record_lateness(&mut self, round_share: f64, is_timely: bool, is_held: bool) {
        let weight = (round_share / RECENT_ROUND_COUNT).min(1.0 / MIN_RECENT_CHUNK_COUNT);
        self.late_share += weight * (f64::from(!is_timely || is_held) - self.late_share);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    /// Paths start 0.1 s apart, and share one FIFO link for `seconds`. `get_receipt_time` maps a chunk's arrival to that of
    /// its receipt, in microseconds. Returns the utilization and the mean wait for the link, in the second half.
    fn share_link(
        path_count: usize,
        bytes_per_microsecond: u64,
        seconds: u64,
        get_receipt_time: impl Fn(u64) -> u64,
    ) -> (f64, u64) {
        let half_time = seconds * 500_000;
        let mut window = PathWindow { path_count, ..PathWindow::default() };
        window.set_tolerance(Duration::from_micros(500), None);
        let mut paths = vec![(window, 0, 0); path_count];
        let mut receipts =
            BTreeMap::from_iter((0..path_count).map(|index| ((index as u64 * 100_000, 0), (index, None))));
        let (mut idle_time, mut sent_bytes, mut wait_sum) = (0, 0, 0);
        while let Some(((now, _), (index, chunk))) = receipts.pop_first().filter(|((time, _), _)| *time < 2 * half_time)
        {
            let timestamp = Timestamp(Duration::from_micros(now));
            let (window, in_flight_bytes, receipt_time) = &mut paths[index];
            if let Some((mark, byte_count)) = chunk {
                window.record_receipt(timestamp, mark, byte_count, Duration::ZERO, true);
                *in_flight_bytes -= byte_count;
            }
            let byte_count = window.compute_chunk_bytes();
            while *in_flight_bytes + byte_count <= window.get_size_bytes() {
                if now >= half_time {
                    sent_bytes += byte_count;
                    wait_sum += byte_count * (now.max(idle_time) - now);
                }
                let mark = window.record_send(timestamp, byte_count, *in_flight_bytes == 0);
                *in_flight_bytes += byte_count;
                idle_time = now.max(idle_time) + byte_count / bytes_per_microsecond;
                *receipt_time = get_receipt_time(idle_time).max(*receipt_time);
                receipts.insert((*receipt_time, idle_time), (index, Some((mark, byte_count))));
            }
        }
        (sent_bytes as f64 / (half_time * bytes_per_microsecond) as f64, wait_sum / sent_bytes)
    }

    #[test]
    fn fill_a_link_of_any_speed_with_a_short_queue() {
        for (path_count, rate, delay, max_wait) in
            [(1, 5, 200, 1000), (1, 100, 200, 700), (4, 100, 200, 2000), (1, 3000, 200, 700), (1, 100, 10_000, 3000)]
        {
            for seconds in [2, 120] {
                let (utilization, wait) = share_link(path_count, rate, seconds, |time| time + delay);
                assert!(
                    utilization > 0.8 && wait <= max_wait,
                    "path_count={path_count} rate={rate} delay={delay} seconds={seconds} utilization={utilization} wait={wait}"
                );
            }
        }
    }

    #[test]
    fn keep_a_third_of_the_link_whatever_delays_the_receipts() {
        let get_jitter = |index: u64| index.wrapping_mul(index).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 52;
        let delays: [(&str, &dyn Fn(u64) -> u64); 5] = [
            ("jitter", &|time| time + 2000 + get_jitter(time)),
            ("slow jitter", &|time| time + 100 + get_jitter(time / 10_000)),
            ("pauses", &|time| if time % 20_000 < 5000 { time + 200 } else { time.next_multiple_of(20_000) }),
            ("later jitter", &|time| time + 200 + if time < 10_000_000 { 0 } else { get_jitter(time) }),
            ("longer route", &|time| time + if time < 5_000_000 { 200 } else { 10_000 }),
        ];
        for (name, get_receipt_time) in delays {
            for (path_count, rate) in [(1, 25), (1, 400), (4, 100)] {
                let (utilization, _) = share_link(path_count, rate, 40, get_receipt_time);
                assert!(
                    utilization > 1.0 / 3.0,
                    "{name}: path_count={path_count} rate={rate} utilization={utilization}"
                );
            }
        }
    }

    #[test]
    fn keep_the_window_while_the_peer_pauses() {
        // The peer runs for 5 of every 20 ms.
        let (utilization, _) = share_link(1, 1000, 2, |time| match time % 20_000 {
            ..5000 => time + 200,
            _ => time.next_multiple_of(20_000),
        });
        assert!(utilization > 0.22, "utilization={utilization}");
    }
}
