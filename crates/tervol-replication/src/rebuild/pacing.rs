//! Lets base lanes use the capacity that a server's other traffic leaves. No link speed is configured.
//!
//! Each direction of the link has a virtual queue. All traffic enters it, it drains a little slower than the link, and
//! a base chunk may pass only while it is empty. The real queue is then empty too, so a guest request waits for at
//! most one chunk. The drain rate is measured: it rises until a lane sees a standing queue, and then falls below what
//! the link carried. See `journal/rebuild-pacing.md`.

use std::collections::VecDeque;
use std::time::Duration;

use tervol_protocol::{BLOCK_BYTES, Fenced, Message, PrimaryMessage, Timestamp, VolumeId};

use super::window::{MIN_QUEUE_DELAY, STANDING_DURATION};

/// Framing, TLS and TCP headers of one message.
const MESSAGE_OVERHEAD_BYTES: u64 = 100;
const INTERVAL: Duration = Duration::from_millis(50);
/// The peak rate is the highest mean of `PEAK_INTERVAL_COUNT` consecutive intervals among the last `HISTORY_LENGTH`.
const HISTORY_LENGTH: usize = 100;
const PEAK_INTERVAL_COUNT: usize = 3;
/// Without a chunk for this long, the estimate is discarded and traffic is not counted.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// However busy guests keep the link, base lanes get this many bytes per second and this share of the drain rate.
const MIN_BULK_RATE: f64 = 1e6;
const MIN_BULK_SHARE: f64 = 1.0 / 16.0;
/// An empty virtual queue saves this much drain time, which covers the resolution of the event loop's timer.
const MAX_CREDIT: Duration = Duration::from_millis(1);
const MAX_BACKLOG: Duration = Duration::from_millis(30);
/// A waiting lane asks at every turn of the event loop, so one that has not asked for this long has ended.
const WAITER_TIMEOUT: Duration = Duration::from_millis(10);
/// Reports within this time after a decrease describe the same queue.
const DECREASE_INTERVAL: Duration = Duration::from_millis(150);
/// A server that carried less than this fraction of its peak rate was not the bottleneck of a congested lane.
const MIN_BOTTLENECK_UTILIZATION: f64 = 0.92;
/// The part of the bulk rate that a bottleneck gives up.
const DECREASE_FRACTION: f64 = 0.2;
/// Each search for the limit ends in a queue, so the rate stays constant for this long after a decrease.
const HOLD_DURATION: Duration = Duration::from_secs(6);
/// Growth per interval as a fraction of the bulk rate. It is least after a decrease, and then accelerates.
const MIN_GROWTH: f64 = 0.006;

const MAX_GROWTH: f64 = 0.25;
const GROWTH_ACCELERATION: f64 = 1.04;
const MIN_GROWTH_UTILIZATION: f64 = 0.8;

/// Bytes per second.
#[derive(Clone, Copy, Default)]
struct Usage {
    total: f64,
    bulk: f64,
}

/// One direction of a server's link.
#[derive(Default)]
pub(crate) struct LinkPacer {
    /// Bytes per second.
    drain_rate: f64,
    /// The rate before the last decrease.
    congested_rate: f64,
    growth: f64,
    /// When the virtual queue is empty.
    empty_time: Timestamp,
    /// When the minimum share allows the next chunk.
    guaranteed_time: Timestamp,
    request_time: Option<Timestamp>,
    decrease_time: Timestamp,
    hold_end_time: Timestamp,
    min_round_trip: Option<Duration>,
    /// When an append last returned almost as fast as the fastest one.
    undelayed_time: Option<Timestamp>,
    /// The lanes that wait for their turn, and when each last asked.
    waiters: VecDeque<(VolumeId, Timestamp)>,
    interval_start_time: Timestamp,
    interval_bytes: Usage,
    has_delayed_chunk: bool,
    has_unpaced_chunk: bool,
    history: VecDeque<Usage>,
}

impl LinkPacer {
    fn is_active(&self, now: Timestamp) -> bool {
        self.request_time.is_some_and(|time| now - time < IDLE_TIMEOUT)
    }

    /// Counts a message that is not paced.
    pub fn record_message(&mut self, now: Timestamp, message: &Message) {
        let is_chunk = matches!(message, Message::Primary(Fenced { body: PrimaryMessage::BaseChunk { .. }, .. }));
        if self.is_active(now) && !is_chunk {
            let byte_count = postcard::experimental::serialized_size(message).unwrap_or_default();
            self.enqueue_bytes(now, byte_count as u64);
        }
    }

    /// Returns whether the lane of `volume_id` may transfer a chunk now, in which case it calls `record_chunk`.
    /// Waiting lanes take turns. `is_paced` is false if no guest would notice a queue.
    pub fn poll_turn(&mut self, now: Timestamp, volume_id: VolumeId, is_paced: bool) -> bool {
        if !self.is_active(now) {
            let drain_rate = 4.0 * MIN_BULK_RATE;
            *self = Self { drain_rate, growth: MAX_GROWTH, interval_start_time: now, ..Self::default() };
        }
        self.request_time = Some(now);
        self.finish_interval(now);
        match self.waiters.iter_mut().find(|waiter| waiter.0 == volume_id) {
            Some(waiter) => waiter.1 = now,
            None => self.waiters.push_back((volume_id, now)),
        }
        let is_free = self.empty_time <= now;
        self.has_delayed_chunk |= !is_free;
        self.waiters.retain(|waiter| now - waiter.1 < WAITER_TIMEOUT);
        if !is_paced {
            self.waiters.clear();
            self.has_unpaced_chunk = true;
            return true;
        }
        (is_free || self.guaranteed_time <= now) && self.waiters.pop_front_if(|waiter| waiter.0 == volume_id).is_some()
    }

    /// Takes the time from an append to a backup until its acknowledgment. A short one rules out a queue on this link.
    pub fn record_round_trip(&mut self, now: Timestamp, round_trip: Duration) {
        if self.is_active(now) {
            let min_round_trip =
                *self.min_round_trip.insert(self.min_round_trip.map_or(round_trip, |min| min.min(round_trip)));
            if round_trip < min_round_trip + MIN_QUEUE_DELAY {
                self.undelayed_time = Some(now);
            }
        }
    }

    pub fn is_queue_empty(&self, now: Timestamp) -> bool {
        self.empty_time <= now
    }

    pub fn record_chunk(&mut self, now: Timestamp, byte_count: u64) {
        self.enqueue_bytes(now, byte_count);
        self.interval_bytes.bulk += byte_count as f64;
        let spacing = Duration::from_secs_f64(byte_count as f64 / self.get_min_bulk_rate());
        // Base lanes that are ahead of their minimum share do not get it on top while guests are queued.
        self.guaranteed_time = (self.guaranteed_time.max(now) + spacing).min(now + spacing + MAX_BACKLOG);
    }

    fn get_min_bulk_rate(&self) -> f64 {
        MIN_BULK_RATE.max(MIN_BULK_SHARE * self.drain_rate)
    }

    fn enqueue_bytes(&mut self, now: Timestamp, byte_count: u64) {
        self.finish_interval(now);
        let wire_bytes = (byte_count + MESSAGE_OVERHEAD_BYTES) as f64;
        self.interval_bytes.total += wire_bytes;
        let start_time = self.empty_time.max(Timestamp(now.0.saturating_sub(MAX_CREDIT)));
        let duration = Duration::from_secs_f64(wire_bytes / self.drain_rate.max(MIN_BULK_RATE));
        self.empty_time = (start_time + duration).min(now + MAX_BACKLOG);
    }

    fn compute_recent_usage(&self, interval_count: usize) -> Usage {
        compute_mean(self.history.range(self.history.len().saturating_sub(interval_count)..))
    }

    fn compute_peak_rate(&self) -> f64 {
        let get_mean = |end: usize| compute_mean(self.history.range(end.saturating_sub(PEAK_INTERVAL_COUNT)..end));
        (1..=self.history.len()).map(|end| get_mean(end).total).fold(0.0, f64::max)
    }

    fn finish_interval(&mut self, now: Timestamp) {
        let elapsed = now - self.interval_start_time;
        if elapsed < INTERVAL {
            return;
        }
        let (bytes, seconds) = (std::mem::take(&mut self.interval_bytes), elapsed.as_secs_f64());
        self.interval_start_time = now;
        if self.history.len() == HISTORY_LENGTH {
            self.history.pop_front();
        }
        self.history.push_back(Usage { total: bytes.total / seconds, bulk: bytes.bulk / seconds });
        let (recent, sustained) = (self.compute_recent_usage(PEAK_INTERVAL_COUNT), self.compute_recent_usage(10));
        if std::mem::take(&mut self.has_delayed_chunk) {
            let min_rate = if self.has_unpaced_chunk { recent.total } else { sustained.total - sustained.bulk };
            self.drain_rate = self.drain_rate.max(min_rate);
            // A rate that is not used is no evidence that the link can carry a higher one.
            if recent.total >= MIN_GROWTH_UTILIZATION * self.drain_rate && now >= self.hold_end_time {
                self.drain_rate += self.growth * recent.bulk.max(self.drain_rate / 2.0);
                self.growth = (self.growth * GROWTH_ACCELERATION).min(MAX_GROWTH);
            }
        }
        self.has_unpaced_chunk = false;
    }

    /// A lane through this link saw a standing queue, which may be at its other end. That is likely unless
    /// `is_peer_paced`, because a learner without guests fills its own link.
    pub fn handle_congestion(&mut self, now: Timestamp, is_peer_paced: bool) {
        let is_elsewhere = !is_peer_paced && self.undelayed_time.is_some_and(|time| now - time < STANDING_DURATION);
        if is_elsewhere || self.history.is_empty() || now - self.decrease_time < DECREASE_INTERVAL {
            return;
        }
        self.decrease_time = now;
        let recent = self.compute_recent_usage(2);
        let peak_rate = self.compute_peak_rate().max(recent.total);
        let rate = self.drain_rate.min(peak_rate);
        let is_bottleneck = recent.total >= MIN_BOTTLENECK_UTILIZATION * rate;
        if is_bottleneck {
            // The link did carry the peak rate, so further decreases wait until that has left the history.
            let decrease = DECREASE_FRACTION * recent.bulk / if is_peer_paced { 1.0 } else { 2.0 };
            self.drain_rate = (rate - decrease).max(rate.min(peak_rate - 1.5 * decrease)).max(MIN_BULK_RATE);
            // Noise can look like a queue, but it rarely does so twice at the same rate.
            let is_confirmed = (rate / std::mem::replace(&mut self.congested_rate, rate) - 1.0).abs() < 0.1;
            if is_peer_paced {
                self.hold_end_time = now + if is_confirmed { HOLD_DURATION } else { HOLD_DURATION / 6 };
            }
            self.growth = MIN_GROWTH;
        }
    }
}

fn compute_mean<'a>(intervals: impl ExactSizeIterator<Item = &'a Usage>) -> Usage {
    let count = intervals.len().max(1) as f64;
    intervals.fold(Usage::default(), |sum, usage| Usage {
        total: sum.total + usage.total / count,
        bulk: sum.bulk + usage.bulk / count,
    })
}

/// Enforces the operator's limit on all base lanes of a server. Each lane waits for the time that its last chunk
/// reserved, so the lanes take turns and none starves.
#[derive(Default)]
pub(crate) struct RateLimiter {
    next_send_time: Timestamp,
}

impl RateLimiter {
    /// Returns the time before which the lane that sends `byte_count` must not send again.
    pub fn reserve_time(&mut self, now: Timestamp, byte_count: u64, max_bytes_per_second: Option<u64>) -> Timestamp {
        self.next_send_time = max_bytes_per_second.map_or(now, |rate| {
            self.next_send_time.max(now) + Duration::from_secs_f64(byte_count as f64 / rate.max(BLOCK_BYTES) as f64)
        });
        self.next_send_time
    }
}

#[cfg(test)]
mod tests;
