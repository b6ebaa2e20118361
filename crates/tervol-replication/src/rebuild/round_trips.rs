//! What the round trips of guests' appends tell base lanes: how much delay is normal, and whether the link is free.

use std::time::Duration;

use tervol_protocol::Timestamp;

/// Less delay than this is thread wake-ups, not a queue.
pub(super) const MIN_QUEUE_DELAY: Duration = Duration::from_micros(800);
/// An append that is slower than the fastest one by less than this has met no queue.
const MAX_UNDELAYED_EXCESS: Duration = Duration::from_micros(600);
/// Bounds the queue that a lane may build where guests are slow anyway.
const MAX_NORMAL_ROUND_TRIP: Duration = Duration::from_millis(40);
/// A longer normal round trip is spent in queues that no base lane causes, such as those of busy CPUs.
const MAX_UNQUEUED_ROUND_TRIP: Duration = Duration::from_millis(4);
const TIME_CONSTANT: Duration = Duration::from_secs(1);
const MAX_SAMPLE_WEIGHT: f64 = 0.25;
/// The least round trip rises by this fraction with each sample, so that it follows a change of path or disk.
const MIN_ROUND_TRIP_DRIFT: f64 = 1e-3;

/// Returns how long guests already queue. Their traffic then comes in bursts of that length, and a lane's may too.
pub(super) fn compute_burst_duration(normal_round_trip: Duration) -> Duration {
    normal_round_trip.saturating_sub(MAX_UNQUEUED_ROUND_TRIP)
}

/// A mean over time, so that it is as recent with few samples as with many.
#[derive(Default)]
pub(super) struct MeanRoundTrip {
    pub value: Duration,
    sample_time: Timestamp,
}

impl MeanRoundTrip {
    pub fn record_sample(&mut self, now: Timestamp, round_trip: Duration) {
        let elapsed = now - std::mem::replace(&mut self.sample_time, now);
        let weight = elapsed.div_duration_f64(TIME_CONSTANT).min(MAX_SAMPLE_WEIGHT);
        // One stall says little about the round trips around it.
        let round_trip = round_trip.min(4 * self.value + MIN_QUEUE_DELAY * 4).min(MAX_NORMAL_ROUND_TRIP);
        self.value = self.value.mul_f64(1.0 - weight) + round_trip.mul_f64(weight);
    }
}

#[derive(Default)]
pub(super) struct GuestRoundTrips {
    /// Measured while base lanes are nearly absent. A guest whose disks or CPUs are slow notices a short queue less.
    pub normal: MeanRoundTrip,
    min_seconds: Option<f64>,
    /// When an append last returned almost as fast as the fastest one.
    undelayed_time: Option<Timestamp>,
}

impl GuestRoundTrips {
    pub fn record_round_trip(&mut self, now: Timestamp, round_trip: Duration, is_unloaded: bool) {
        if is_unloaded {
            self.normal.record_sample(now, round_trip);
        }
        let seconds = round_trip.as_secs_f64();
        let min_seconds = self.min_seconds.map_or(seconds, |min| seconds.min(min * (1.0 + MIN_ROUND_TRIP_DRIFT)));
        self.min_seconds = Some(min_seconds);
        if seconds < min_seconds + MAX_UNDELAYED_EXCESS.as_secs_f64() {
            self.undelayed_time = Some(now);
        }
    }

    /// Returns whether an append has crossed this server's link in both directions without a queue within `duration`.
    pub fn has_undelayed_append(&self, now: Timestamp, duration: Duration) -> bool {
        self.undelayed_time.is_some_and(|time| now - time < duration)
    }
}
