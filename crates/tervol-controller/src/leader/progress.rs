//! Rates of a rebuild session, estimated from the primary's reports.

use std::time::Duration;

use tervol_protocol::{RebuildPhase, RebuildReport, RebuildState, Timestamp};

/// Time constant of the moving averages.
const AVERAGING_SECONDS: f64 = 3.0;
/// A younger session's rates depend on its start and on single digests.
const STABLE_SESSION_AGE: Duration = Duration::from_secs(10);

/// The bounds of the time between the samples of a [`CounterRate`], which is otherwise a quarter of the session's age.
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_secs(3);
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_secs(30);
/// The least time for which a proof must wait for its learner before that counts as slow.
const MIN_PROOF_WAIT: Duration = Duration::from_secs(15);
/// More than the digests that a learner computes at once, so a proof at the copy's rate has reported progress by then.
const MAX_PENDING_PROOF_BYTES: u64 = 4 << 30;
/// The regions of one full digest.
const DIGEST_BYTES: u64 = 256 << 20;
/// A slow proof must be expected to take this many times as long as a new copy.
const SLOW_PROOF_FACTOR: f64 = 2.0;

#[derive(Clone, Copy)]
struct Sample {
    time: Timestamp,
    byte_count: u64,
}

impl Sample {
    /// In bytes per second.
    fn compute_rate_since(self, start: Self) -> f64 {
        let seconds = (self.time - start.time).as_secs_f64();
        if seconds > 0.0 { self.byte_count.saturating_sub(start.byte_count) as f64 / seconds } else { 0.0 }
    }
}

/// The mean rate of a counter that advances in steps. Its window always includes a step, because a moving average
/// decays toward zero between two of them.
struct CounterRate {
    window_start: Sample,
    next_window_start: Sample,
    latest: Sample,
}

impl CounterRate {
    fn new(time: Timestamp, byte_count: u64) -> Self {
        let sample = Sample { time, byte_count };
        Self { window_start: sample, next_window_start: sample, latest: sample }
    }

    fn record_sample(&mut self, time: Timestamp, byte_count: u64, session_age: Duration) {
        self.latest = Sample { time, byte_count };
        let interval = (session_age / 4).clamp(MIN_SAMPLE_INTERVAL, MAX_SAMPLE_INTERVAL);
        if time - self.next_window_start.time >= interval && byte_count > self.next_window_start.byte_count {
            self.window_start = std::mem::replace(&mut self.next_window_start, self.latest);
        }
    }

    /// In bytes per second.
    fn compute_rate(&self) -> f64 {
        self.latest.compute_rate_since(self.window_start)
    }
}

pub(super) struct SessionProgress {
    pub report: RebuildReport,
    first_reported_at: Timestamp,
    reported_at: Timestamp,
    /// Bytes per second.
    pub transfer_rate: f64,
    log_rate: f64,
    completion: CounterRate,
    proof: CounterRate,
    proof_advanced_at: Timestamp,
    /// `transferred_bytes` at the first report, and at the first one after the copy.
    copy_start: Sample,
    copy_end: Option<Sample>,
    /// `proved_bytes` when the copy had ended and the proof began to wait only for the learner.
    learner_wait_start: Option<Sample>,
}

impl SessionProgress {
    pub fn new(now: Timestamp, report: RebuildReport) -> Self {
        Self {
            completion: CounterRate::new(now, report.state.completed_bytes),
            proof: CounterRate::new(now, report.state.proved_bytes),
            proof_advanced_at: now,
            copy_start: Sample { time: now, byte_count: report.state.transferred_bytes },
            copy_end: None,
            learner_wait_start: None,
            report,
            first_reported_at: now,
            reported_at: now,
            transfer_rate: 0.0,
            log_rate: 0.0,
        }
    }

    pub fn record_report(&mut self, now: Timestamp, report: RebuildReport) {
        let interval = (now - self.reported_at).as_secs_f64();
        if interval > 0.0 {
            let weight = (interval / (now - self.first_reported_at).as_secs_f64().min(AVERAGING_SECONDS)).min(1.0);
            let update = |rate: &mut f64, current_bytes: u64, previous_bytes: u64| {
                *rate += weight * (current_bytes.saturating_sub(previous_bytes) as f64 / interval - *rate);
            };
            update(&mut self.transfer_rate, report.state.transferred_bytes, self.report.state.transferred_bytes);
            update(&mut self.log_rate, report.state.log_lane_bytes, self.report.state.log_lane_bytes);
        }
        let session_age = now - self.first_reported_at;
        self.completion.record_sample(now, report.state.completed_bytes, session_age);
        self.proof.record_sample(now, report.state.proved_bytes, session_age);
        if report.state.proved_bytes > self.report.state.proved_bytes {
            self.proof_advanced_at = now;
        }
        let is_proving = report.state.phase == RebuildPhase::Proving;
        if is_proving {
            self.copy_end.get_or_insert(Sample { time: now, byte_count: report.state.transferred_bytes });
        }
        self.learner_wait_start = (is_proving && report.is_waiting_for_learner_digest)
            .then(|| self.learner_wait_start.unwrap_or(self.proof.latest));
        self.reported_at = now;
        self.report = report;
    }

    /// In bytes per second. Returns `None` until the copy has advanced.
    pub fn find_completion_rate(&self) -> Option<f64> {
        Some(self.completion.compute_rate()).filter(|rate| *rate >= 1.0)
    }

    pub fn get_remaining_bytes(&self) -> u64 {
        self.report.state.total_bytes.saturating_sub(self.report.state.completed_bytes)
    }

    pub fn has_stable_rates(&self) -> bool {
        self.reported_at - self.first_reported_at >= STABLE_SESSION_AGE
    }

    /// Returns how long the proof will run after the copy has ended.
    fn estimate_proof_seconds(&self) -> Option<f64> {
        let RebuildState { completed_bytes, proved_bytes, total_bytes, .. } = self.report.state;
        let lag_bytes = completed_bytes.saturating_sub(proved_bytes) as f64;
        // The proof pauses while the volume cannot commit, which says nothing about its rate after the copy.
        let is_paused = completed_bytes < total_bytes
            && !self.report.is_waiting_for_learner_digest
            && self.reported_at - self.proof_advanced_at >= STABLE_SESSION_AGE;
        // A proof that is slower than the copy falls behind in proportion to the copied data.
        let (final_lag_bytes, rate) = match self.has_stable_rates() && proved_bytes > 0 && !is_paused {
            true => (lag_bytes * total_bytes as f64 / completed_bytes.max(1) as f64, self.proof.compute_rate()),
            // Most of a young session's lag is what one sender is ahead of another.
            false if completed_bytes < total_bytes => return Some(0.0),
            false => (lag_bytes, self.proof.compute_rate().max(self.completion.compute_rate())),
        };
        // The first digests are small, and `proved_bytes` omits those that are being computed. Half of one is assumed to be done.
        let session_seconds = (self.reported_at - self.first_reported_at).max(STABLE_SESSION_AGE).as_secs_f64();
        let rate = rate.max(lag_bytes.min(DIGEST_BYTES as f64) / 2.0 / session_seconds);
        (rate >= 1.0).then(|| final_lag_bytes / rate)
    }

    /// Assumes that the rates stay as they are, except that the copy ends within `max_copy_seconds`.
    pub fn estimate_remaining_seconds(&self, max_copy_seconds: Option<u64>) -> Option<u64> {
        let copy_seconds = match self.get_remaining_bytes() {
            0 => 0.0,
            byte_count => byte_count as f64 / self.find_completion_rate()?,
        };
        let copy_seconds = max_copy_seconds.map_or(copy_seconds, |max_seconds| copy_seconds.min(max_seconds as f64));
        Some((copy_seconds + self.estimate_proof_seconds()?).round() as u64)
    }

    fn get_unproved_bytes(&self) -> u64 {
        self.report.state.total_bytes.saturating_sub(self.report.state.proved_bytes)
    }

    /// Returns whether the learner reads so slowly that a new copy at this session's rate would end much sooner.
    pub fn is_learner_proof_slow(&self) -> bool {
        let Some((copy_end, wait_start)) = self.copy_end.zip(self.learner_wait_start) else { return false };
        let copy_rate = copy_end.compute_rate_since(self.copy_start);
        let proof_rate = self.proof.latest.compute_rate_since(wait_start);
        let (wait, total_bytes) = (self.reported_at - wait_start.time, self.report.state.total_bytes);
        wait >= MIN_PROOF_WAIT
            && copy_rate * wait.as_secs_f64() >= total_bytes.min(MAX_PENDING_PROOF_BYTES) as f64
            && self.get_unproved_bytes() as f64 * copy_rate > SLOW_PROOF_FACTOR * total_bytes as f64 * proof_rate
    }

    /// Returns a high estimate of the bytes per second that the learner reads for the proof. It includes one pending digest.
    pub fn estimate_proof_read_rate(&self) -> u64 {
        let Sample { time, byte_count } = self.proof.latest;
        let byte_count = byte_count + self.get_unproved_bytes().min(DIGEST_BYTES);
        Sample { time, byte_count }.compute_rate_since(self.proof.window_start) as u64
    }

    /// Whether a replica that missed the guest's writes for `outage` has less to copy than this session has left.
    pub fn is_catch_up_shorter(&self, outage: Duration) -> bool {
        self.log_rate * outage.as_secs_f64() < self.get_remaining_bytes() as f64
    }
}
