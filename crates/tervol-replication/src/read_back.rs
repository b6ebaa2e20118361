//! Decides from the read-backs of repairs whether the disk has failed.

use std::time::Duration;

use tervol_protocol::Timestamp;

/// This many failed read-backs in one series, over at least a failure timeout, show that the disk cannot be repaired.
const MAX_FAILURE_COUNT: u32 = 5;

struct FailureSeries {
    failure_count: u32,
    first_time: Timestamp,
    last_time: Timestamp,
    is_followed_by_success: bool,
}

/// A series of failures ends only with a success and a whole failure timeout without a failure. A success alone proves
/// nothing: while an overlapping repair is being written, the store answers the read-back from its dirty blocks.
#[derive(Default)]
pub(crate) struct ReadBackHistory {
    series: Option<FailureSeries>,
}

impl ReadBackHistory {
    pub fn record_success(&mut self) {
        if let Some(series) = &mut self.series {
            series.is_followed_by_success = true;
        }
    }

    pub fn record_failure(&mut self, now: Timestamp, failure_timeout: Duration) {
        let has_ended =
            |series: &FailureSeries| series.is_followed_by_success && now - series.last_time >= failure_timeout;
        let series = self.series.take().filter(|series| !has_ended(series));
        let (failure_count, first_time) =
            series.map_or((1, now), |series| (series.failure_count + 1, series.first_time));
        self.series = Some(FailureSeries { failure_count, first_time, last_time: now, is_followed_by_success: false });
    }

    /// Returns true once after rewriting has persistently failed to make blocks readable.
    pub fn take_disk_failure(&mut self, failure_timeout: Duration) -> bool {
        let is_persistent = |series: &mut FailureSeries| {
            series.failure_count >= MAX_FAILURE_COUNT && series.last_time - series.first_time >= failure_timeout
        };
        self.series.take_if(is_persistent).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAILURE_TIMEOUT: Duration = Duration::from_secs(1);

    /// Returns the index of the failure, of 100 that are `interval` apart, that shows a disk failure.
    fn find_disk_failure(interval: Duration, has_successes: bool) -> Option<u32> {
        let mut history = ReadBackHistory::default();
        (0..100).find(|index| {
            history.record_failure(Timestamp(interval * *index), FAILURE_TIMEOUT);
            if has_successes {
                history.record_success();
            }
            history.take_disk_failure(FAILURE_TIMEOUT)
        })
    }

    #[test]
    fn detect_disk_failure_despite_interleaved_successes() {
        assert_eq!(find_disk_failure(FAILURE_TIMEOUT / 10, true), Some(10));
    }

    #[test]
    fn detect_slow_consecutive_failures() {
        assert_eq!(find_disk_failure(FAILURE_TIMEOUT * 2, false), Some(MAX_FAILURE_COUNT - 1));
    }

    #[test]
    fn tolerate_isolated_failures_and_short_bursts() {
        assert_eq!(find_disk_failure(FAILURE_TIMEOUT, true), None);
        assert_eq!(find_disk_failure(FAILURE_TIMEOUT / 1000, false), None);
    }
}
