//! The bulk bytes that a sender may have in flight to one peer, and the size of its chunks.
//!
//! The window never falls below `FLOOR_SHARE` of what fills the path, whatever delays its chunks. Above that floor, it settles
//! where a quarter of the chunks are timely, however late the others are. See `journal/rebuild-floor.md`.

use std::time::Duration;

use tervol_protocol::Timestamp;

use crate::path_model::{PathModel, Phase, SendMark};

/// The paths of one link divide it. It is below 1, so the jitter that their floors cause cannot sustain itself.
const FLOOR_SHARE: f64 = 0.8;
/// Replaces `FLOOR_SHARE` during a probe, and is not divided.
const PROBE_SHARE: f64 = 2.0;
const MIN_CHUNK_BYTES: u64 = 4 << 10;
/// Smaller chunks cost more CPU time than they save in queues, unless they take longer than `SMALL_CHUNK_DURATION`.
const EFFICIENT_CHUNK_BYTES: u64 = 32 << 10;
const SMALL_CHUNK_DURATION: Duration = Duration::from_micros(350);
const MAX_CHUNK_BYTES: u64 = 1 << 20;
/// A chunk's own transmission counts as a queue, so it must be a fraction of the tolerated one.
const CHUNKS_PER_QUEUE: f64 = 3.0;
/// A timely chunk adds its size over the first to the window. Any other removes its size over the second.
const GROWTH_DIVISOR: u64 = 4;
const SHRINK_DIVISOR: u64 = 12;

#[derive(Clone, Copy, Debug, Default)]
pub struct PathWindow {
    model: PathModel,
    /// The size that the timely chunks have set.
    timely_bytes: u64,
    /// A chunk is timely if its round trip exceeds the least one by at most this, or by an eighth.
    queue_duration: Duration,
    /// The part of the path's jitter that the guests also have without a rebuild.
    pub max_jitter: Duration,
    late_round_count: f64,
    late_share: f64,
    has_started: bool,
    pub reference: Duration,
    pub oracle: Option<Duration>,
    mean_round_trip: Duration,
    /// The paths in the sender's link or in the peer's, whichever has more.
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

    fn get_min_chunk_bytes(&self) -> u64 {
        let duration = self.queue_duration.mul_f64(crate::knob!("CQ", 0.7));
        let byte_count = (self.model.compute_delivered_bytes(duration) * (self.path_count.max(1) as f64).powf(crate::knob!("CN", 1.0))) as u64;
        1 << byte_count.clamp(MIN_CHUNK_BYTES, crate::knob!("EFF", EFFICIENT_CHUNK_BYTES as f64) as u64).ilog2()
    }

    fn compute_share_bytes(&self, share: f64) -> u64 {
        (share * self.model.compute_delivered_bytes(self.model.get_round_trip())) as u64
    }

    fn compute_steady_bytes(&self) -> u64 {
        // Only whole chunks are in flight, so half of one rounds the floor.
        let chunk_bytes = self.get_min_chunk_bytes();
        let floor_bytes = self.compute_share_bytes(crate::knob!("FLOOR", FLOOR_SHARE) / (self.path_count.max(1) as f64).powf(crate::knob!("FLOORDIV", 1.0))) + chunk_bytes / 2;
        floor_bytes.max(self.timely_bytes).clamp(chunk_bytes, Self::MAX_SIZE_BYTES)
    }

    fn get_virtual_bytes(&self) -> u64 {
        let floor_bytes = self.compute_share_bytes(crate::knob!("FLOOR", FLOOR_SHARE) / (self.path_count.max(1) as f64));
        self.timely_bytes.max(floor_bytes).max(2048)
    }

    pub fn get_interval(&self, byte_count: u64) -> Duration {
        let size = if self.model.phase == Phase::Probe { self.get_size_bytes() } else { self.get_virtual_bytes() };
        self.mean_round_trip.mul_f64(byte_count as f64 / size as f64)
    }

    pub fn get_size_bytes(&self) -> u64 {
        match self.model.phase {
            Phase::Probe => {
                let probe_bytes = self.compute_share_bytes(PROBE_SHARE / (self.path_count.max(1) as f64).powf(crate::knob!("PROBEDIV", 0.0))).max(2 * self.get_min_chunk_bytes());
                probe_bytes.clamp(self.compute_steady_bytes(), Self::MAX_SIZE_BYTES)
            }
            Phase::Steady => (crate::knob!("WGAIN", 1.0) * self.compute_steady_bytes() as f64) as u64,
            Phase::Drain => self.get_min_chunk_bytes(),
        }
    }

    /// Returns a power of two, which exceeds `max_bytes` only if that is less than a block.
    pub fn compute_chunk_bytes(&self, max_bytes: u64) -> u64 {
        let round_trip = self.model.get_round_trip() + self.queue_duration;
        let size_bytes = self.get_size_bytes().min(self.compute_steady_bytes());
        let queue_bytes = size_bytes as f64 * self.queue_duration.div_duration_f64(round_trip);
        let byte_count = self.get_min_chunk_bytes().max((queue_bytes / crate::knob!("CPQ", CHUNKS_PER_QUEUE)) as u64).min(max_bytes);
        1 << byte_count.clamp(MIN_CHUNK_BYTES, MAX_CHUNK_BYTES).ilog2()
    }

    /// `is_idle` tells that no other chunk is in flight.
    pub fn record_send(&mut self, now: Timestamp, is_idle: bool) -> SendMark {
        self.model.record_send(now, is_idle)
    }

    /// The peer has held the receipt for `delay`. `is_limiting` tells that a larger window would have let another chunk leave.
    pub fn record_receipt(
        &mut self,
        now: Timestamp,
        mark: SendMark,
        byte_count: u64,
        delay: Duration,
        is_limiting: bool,
    ) {
        let round_trip = (now - mark.send_time).saturating_sub(delay);
        let may_probe = self.late_round_count >= crate::knob!("LATEROUNDS", 16.0);
        self.model.record_receipt(now, mark, byte_count, round_trip, may_probe);
        if self.model.phase == Phase::Drain {
            return;
        }
        let (size_bytes, min_round_trip) = (self.compute_steady_bytes(), self.model.get_min_round_trip());
        let reference = self.reference.mul_f64(crate::knob!("RS", 1.0));
        let jitter = self.model.find_jitter().map_or(self.max_jitter, |jitter| jitter.mul_f64(crate::knob!("JK", 2.0)).min(self.max_jitter));
        let is_far = self.reference.is_zero() || min_round_trip > (self.reference + self.queue_duration).mul_f64(crate::knob!("FAR", 2.0));
        let unloaded = if is_far { min_round_trip + jitter } else { reference.min(min_round_trip + jitter) };
        self.mean_round_trip = self.mean_round_trip * 7 / 8 + round_trip / 8;
        let size_bytes = if crate::knob!("PACE", 0.0) > 0.0 { self.get_virtual_bytes() } else { size_bytes };
        let is_timely = round_trip <= unloaded + self.queue_duration.max(min_round_trip / 8);
        let round_count = (byte_count as f64 / size_bytes as f64).min(1.0);
        let change = if is_timely { -crate::knob!("LATEK", 7.0) } else { 1.0 } * round_count;
        self.late_round_count = (self.late_round_count + change).clamp(0.0, 2.0 * crate::knob!("LATEROUNDS", 16.0));
        self.late_share += (f64::from(u8::from(!is_timely)) - self.late_share) * (round_count / crate::knob!("SSR", 2.0)).min(1.0 / 8.0);
        self.has_started |= self.late_share > crate::knob!("SSEND", 0.2);
        if self.model.phase == Phase::Steady {
            let divisor = if self.has_started { crate::knob!("GROW", GROWTH_DIVISOR as f64) as u64 } else { 1 };
            self.timely_bytes = match is_timely && is_limiting {
                true => size_bytes + byte_count.min(size_bytes) / divisor + (crate::knob!("AI", 0.0) * round_count) as u64,
                false => size_bytes.saturating_sub(byte_count.min(size_bytes) / crate::knob!("SHRINK", SHRINK_DIVISOR as f64) as u64),
            };
        }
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
        window.set_queue_duration(Duration::from_micros(500));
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
            let byte_count = window.compute_chunk_bytes(u64::MAX);
            while *in_flight_bytes + byte_count <= window.get_size_bytes() {
                if now >= half_time {
                    sent_bytes += byte_count;
                    wait_sum += byte_count * (now.max(idle_time) - now);
                }
                let mark = window.record_send(timestamp, *in_flight_bytes == 0);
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
