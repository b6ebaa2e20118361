//! Finds the rate that a path can deliver, by enlarging its window until a standing queue forms.
//!
//! A search ends only after `MAX_LATE_ROUND_COUNT` rounds in which every chunk was late, so jitter and pauses rarely end it
//! early. Searches that find nothing back off, because guests wait in their queue.

use std::time::Duration;

use tervol_protocol::Timestamp;

use crate::path_model::{MAX_WINDOW_BYTES, PathModel};

/// A search starts with this share of the window that delivers the known rate.
const INITIAL_SHARE: f64 = 0.5;
/// The window grows by this share per round.
const GROWTH_SHARE: f64 = 0.3;
const MAX_LATE_ROUND_COUNT: f64 = 3.0;
/// The path's jitter counts as no queue by this multiple of its late share, so a path that the delay rule serves adds little.
const JITTER_SHARE: f64 = 0.85;
/// Above this late share, only the floor holds the window. The first interval is then `STARVED_ROUND_COUNT` round trips.
const STARVED_LATE_SHARE: f64 = 0.8;
const STARVED_ROUND_COUNT: u32 = 8;
const MIN_INTERVAL: Duration = Duration::from_millis(500);
const MAX_INTERVAL: Duration = Duration::from_secs(30);
/// Each search that raises the rate by less than `MIN_RATE_GROWTH` multiplies the interval by `INTERVAL_FACTOR`.
const MIN_RATE_GROWTH: f64 = 1.25;
const INTERVAL_FACTOR: u32 = 8;

#[derive(Clone, Copy, Debug)]
struct Search {
    size_bytes: f64,
    /// The rounds since a chunk last returned within `max_round_trip`.
    late_round_count: f64,
    max_round_trip: Duration,
    /// The path's highest rate at the start.
    known_rate: f64,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RateSearch {
    search: Option<Search>,
    last_end_time: Option<Timestamp>,
    /// The searches since one last found a higher rate.
    futile_count: u32,
}

impl RateSearch {
    /// Returns the window of the running search.
    pub fn find_size_bytes(&self) -> Option<f64> {
        self.search.map(|search| search.size_bytes)
    }

    /// `size_bytes`, `queue_duration` and `late_share` are those of the path's window.
    pub fn start_if_due(
        &mut self,
        now: Timestamp,
        model: &mut PathModel,
        size_bytes: f64,
        queue_duration: Duration,
        late_share: f64,
    ) {
        let is_starved = late_share > STARVED_LATE_SHARE;
        let first_interval = if is_starved { STARVED_ROUND_COUNT * model.get_round_trip() } else { MIN_INTERVAL };
        let interval = first_interval.saturating_mul(INTERVAL_FACTOR.saturating_pow(self.futile_count));
        if self.search.is_some() || now - *self.last_end_time.get_or_insert(now) < interval.min(MAX_INTERVAL) {
            return;
        }
        let jitter = model.find_jitter().unwrap_or_default().mul_f64(JITTER_SHARE * late_share);
        self.search = Some(Search {
            size_bytes: size_bytes.max(INITIAL_SHARE * model.compute_full_bytes()),
            late_round_count: 0.0,
            max_round_trip: model.get_min_round_trip() + jitter + queue_duration / 3,
            known_rate: model.get_max_rate(),
        });
        model.expire_max_rate(now);
    }

    /// `can_grow` tells that only the window limits the path.
    pub fn record_receipt(
        &mut self,
        now: Timestamp,
        max_rate: f64,
        byte_count: u64,
        round_trip: Duration,
        can_grow: bool,
    ) {
        let Some(search) = &mut self.search else { return };
        let round_share = (byte_count as f64 / search.size_bytes).min(1.0);
        if round_trip <= search.max_round_trip {
            search.late_round_count = 0.0;
            search.size_bytes *= 1.0 + round_share * GROWTH_SHARE;
        } else {
            search.late_round_count += round_share;
        }
        if !can_grow || search.size_bytes > MAX_WINDOW_BYTES as f64 || search.late_round_count >= MAX_LATE_ROUND_COUNT {
            self.futile_count = if max_rate > MIN_RATE_GROWTH * search.known_rate { 0 } else { self.futile_count + 1 };
            (self.search, self.last_end_time) = (None, Some(now));
        }
    }
}
