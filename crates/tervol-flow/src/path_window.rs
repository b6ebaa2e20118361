//! The bulk bytes that a sender may have in flight to one peer, and the size of its chunks.
//!
//! The window never carries less than `FLOOR_SHARE` of the rate that the path has been seen to deliver. Above that floor, it
//! settles where a quarter of the chunks are timely, however late the others are. See `journal/rebuild-floor.md`.

use std::time::Duration;

use tervol_protocol::Timestamp;

use crate::path_model::{PathModel, Phase, SendMark};

const FLOOR_SHARE: f64 = 0.5;
/// Replaces `FLOOR_SHARE` during a probe.
const PROBE_SHARE: f64 = 2.0;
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
    model: PathModel,
    pub path_count: usize,
    /// The size that the timely chunks have set.
    timely_bytes: u64,
    /// A chunk is timely if its round trip exceeds the least one by at most this, or by an eighth.
    queue_duration: Duration,
}

impl PathWindow {
    pub const MAX_SIZE_BYTES: u64 = 8 << 20;

    /// Sets the tolerated queue. A shorter one shrinks the window at once.
    pub fn set_queue_duration(&mut self, queue_duration: Duration) {
        let previous = std::mem::replace(&mut self.queue_duration, queue_duration);
        if queue_duration < previous {
            let round_trip = self.model.get_min_round_trip();
            let factor = (round_trip + queue_duration).div_duration_f64(round_trip + previous);
            self.timely_bytes = (self.timely_bytes as f64 * factor) as u64;
        }
    }

    fn get_min_chunk_bytes(&self) -> u64 {
        let byte_count = (self.model.get_max_rate() * tune!("P_CHUNK", 500.0) * 1e-6) as u64;
        1 << byte_count.clamp(MIN_CHUNK_BYTES, EFFICIENT_CHUNK_BYTES).ilog2()
    }

    /// Returns the size that carries `share` of the path's rate, unless `timely_bytes` is larger.
    fn compute_size_bytes(&self, share: f64) -> u64 {
        let mut byte_count = self.model.compute_pipe_bytes() * share;
        if share > 1.0 {
            byte_count = self.model.compute_probe_bytes() * share;
        } else {
            let jitter = (self.model.get_round_trip() - self.model.get_min_round_trip()).as_secs_f64();
            let excess = (jitter - tune!("P_SUB", 0.0) * 1e-6).max(0.0);
            byte_count += self.model.get_max_rate() * (excess * tune!("P_JIT", 0.5) - jitter * share);
            byte_count /= (self.path_count.max(1) as f64).powf(tune!("P_DIV", 1.0));
            byte_count += tune!("P_ROUND", 0.0) * self.get_min_chunk_bytes() as f64;
        }
        let byte_count = byte_count as u64;
        byte_count.max(self.timely_bytes).clamp(self.get_min_chunk_bytes(), Self::MAX_SIZE_BYTES)
    }

    pub fn get_size_bytes(&self) -> u64 {
        match self.model.phase {
            Phase::Drain => self.get_min_chunk_bytes(),
            // Two chunks, because a window that cannot hold a further chunk would not raise the rate.
            Phase::Probe { .. } => self.compute_size_bytes(tune!("P_PROBE", 2.0)).max(2 * self.get_min_chunk_bytes()),
            Phase::Steady => self.compute_size_bytes(tune!("P_FLOOR", 0.5)),
        }
    }

    /// Returns a power of two, which exceeds `max_bytes` only if that is less than a block.
    pub fn compute_chunk_bytes(&self, max_bytes: u64) -> u64 {
        let queue_share = self.queue_duration.div_duration_f64(self.model.get_round_trip() + self.queue_duration);
        let queue_bytes = self.get_size_bytes().min(self.compute_size_bytes(tune!("P_FLOOR", 0.5))) as f64 * queue_share;
        let byte_count = self.get_min_chunk_bytes().max((queue_bytes / CHUNKS_PER_QUEUE) as u64).min(max_bytes);
        1 << byte_count.clamp(MIN_CHUNK_BYTES, MAX_CHUNK_BYTES).ilog2()
    }

    /// `is_idle` tells that no other chunk is in flight.
    pub fn record_send(&mut self, now: Timestamp, is_idle: bool) -> SendMark {
        self.model.record_send(now, is_idle)
    }

    /// The peer has held the receipt for `delay`. `is_limiting` tells that a larger window would have let another chunk leave.
    pub fn record_receipt(&mut self, now: Timestamp, mark: SendMark, byte_count: u64, delay: Duration, is_limiting: bool) {
        let round_trip = (now - mark.send_time).saturating_sub(delay);
        self.model.record_receipt(now, mark, byte_count, round_trip);
        if self.model.phase == Phase::Steady {
            let (size_bytes, min_round_trip) = (self.get_size_bytes(), self.model.get_min_round_trip());
            let is_timely = round_trip <= min_round_trip + self.queue_duration.max(min_round_trip / 8);
            self.timely_bytes = match is_timely && is_limiting {
                true => size_bytes + byte_count / GROWTH_DIVISOR,
                false => size_bytes.saturating_sub(byte_count / SHRINK_DIVISOR),
            };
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
