//! Chooses the throttled guests that get an event. The status and the metrics show all of them.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tervol_protocol::{ThrottleCause, Timestamp, VolumeId, VolumeReport};

use crate::Command;

/// A shorter throttle is a burst.
const MIN_THROTTLE_DURATION: Duration = Duration::from_secs(5);
/// A throttle has ended if it is not reported for this long.
const REPORT_LIFETIME: Duration = Duration::from_secs(2);
/// Each volume gets at most one event per period.
const PERIOD: Duration = Duration::from_secs(600);
/// Over all volumes, so that an overloaded fleet does not displace the other events from the log.
const MAX_EVENTS_PER_PERIOD: usize = 50;

struct ThrottledInterval {
    start_time: Timestamp,
    report_time: Timestamp,
}

#[derive(Default)]
pub(super) struct ThrottleLog {
    intervals: FxHashMap<VolumeId, ThrottledInterval>,
    period_end: Timestamp,
    /// In the current period.
    logged_volumes: Vec<VolumeId>,
}

impl ThrottleLog {
    /// Returns the command that logs the reported throttle, if an event is due.
    pub fn record_report(&mut self, now: Timestamp, report: &VolumeReport) -> Option<Command> {
        // A volume's limits are the operator's intent.
        let throttle = report.throttle.filter(|throttle| throttle.cause != ThrottleCause::VolumeLimit)?;
        if now >= self.period_end {
            self.period_end = now + PERIOD;
            self.logged_volumes.clear();
            self.intervals.retain(|_, interval| now - interval.report_time <= REPORT_LIFETIME);
        }
        let volume_id = report.volume_id;
        let current = self.intervals.get(&volume_id).filter(|interval| now - interval.report_time <= REPORT_LIFETIME);
        let start_time = current.map_or(now, |interval| interval.start_time);
        self.intervals.insert(volume_id, ThrottledInterval { start_time, report_time: now });
        if now - start_time < MIN_THROTTLE_DURATION
            || self.logged_volumes.len() == MAX_EVENTS_PER_PERIOD
            || self.logged_volumes.contains(&volume_id)
        {
            return None;
        }
        self.logged_volumes.push(volume_id);
        Some(Command::LogThrottle { volume_id, throttle })
    }
}
