//! Rates of a rebuild session, estimated from the primary's reports.

use std::time::Duration;

use tervol_protocol::{RebuildReport, Timestamp};

/// Time constant of the moving averages.
const AVERAGING_SECONDS: f64 = 3.0;

pub(super) struct SessionProgress {
    pub report: RebuildReport,
    first_reported_at: Timestamp,
    reported_at: Timestamp,
    /// Bytes per second.
    pub transfer_rate: f64,
    pub completion_rate: f64,
    proof_rate: f64,
    log_rate: f64,
}

impl SessionProgress {
    pub fn new(now: Timestamp, report: RebuildReport) -> Self {
        Self {
            report,
            first_reported_at: now,
            reported_at: now,
            transfer_rate: 0.0,
            completion_rate: 0.0,
            proof_rate: 0.0,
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
            update(&mut self.completion_rate, report.state.completed_bytes, self.report.state.completed_bytes);
            update(&mut self.proof_rate, report.state.proved_bytes, self.report.state.proved_bytes);
            update(&mut self.log_rate, report.state.log_lane_bytes, self.report.state.log_lane_bytes);
        }
        self.reported_at = now;
        self.report = report;
    }

    pub fn get_remaining_bytes(&self) -> u64 {
        self.report.state.total_bytes.saturating_sub(self.report.state.completed_bytes)
    }

    /// The proof follows the copy, so it ends later. A proof that has not started is assumed to be as fast as the copy.
    pub fn estimate_remaining_seconds(&self) -> Option<u64> {
        let state = &self.report.state;
        let estimate_seconds = |byte_count: u64, rate: f64| match byte_count {
            0 => Some(0),
            _ => (rate >= 1.0).then(|| (byte_count as f64 / rate).ceil() as u64),
        };
        let proof_rate = if state.proved_bytes == 0 { self.completion_rate } else { self.proof_rate };
        let proof_seconds = estimate_seconds(state.total_bytes.saturating_sub(state.proved_bytes), proof_rate)?;
        let copy_seconds = estimate_seconds(self.get_remaining_bytes(), self.completion_rate)?;
        Some(copy_seconds.max(proof_seconds))
    }

    /// Whether a replica that missed the guest's writes for `outage` has less to copy than this session has left.
    pub fn is_catch_up_shorter(&self, outage: Duration) -> bool {
        self.log_rate * outage.as_secs_f64() < self.get_remaining_bytes() as f64
    }
}
