//! The samples of a finished load, and statistics over them. All times are relative to the load's start.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, bail, ensure};

use crate::checker::Violation;
use crate::volume::{Operation, Request};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Succeeded,
    Failed {
        error_code: u32,
    },
    /// Sent, but the connection closed before a reply.
    Lost,
    /// Due, but not yet sent when the load stopped. Its latency is a lower bound.
    Unsent,
}

#[derive(Clone, Copy, Debug)]
pub struct Sample {
    pub request: Request,
    pub intended_time: Duration,
    pub completion_time: Duration,
    pub outcome: Outcome,
}

impl Sample {
    pub fn new(request: Request, intended_time: Duration, completion_time: Duration, outcome: Outcome) -> Self {
        Self { request, intended_time, completion_time, outcome }
    }

    pub fn get_latency(&self) -> Duration {
        self.completion_time.saturating_sub(self.intended_time)
    }
}

#[derive(Debug, Default)]
pub struct VolumeReport {
    pub name: String,
    pub samples: Vec<Sample>,
    /// One per wrong 4 KiB block that a read returned.
    pub violations: Vec<Violation>,
    pub disconnect_count: u64,
}

impl VolumeReport {
    pub fn iter_samples(&self, operation: Operation) -> impl Iterator<Item = &Sample> {
        self.samples.iter().filter(move |sample| sample.request.operation == operation)
    }

    /// Returns the latencies of the requests of type `operation` whose intended time is in `interval`.
    pub fn collect_latencies(&self, operation: Operation, interval: &Range<Duration>) -> Latencies {
        let samples = self.iter_samples(operation).filter(|sample| interval.contains(&sample.intended_time));
        samples.map(Sample::get_latency).collect()
    }

    /// Returns the longest interval in which a write was due and none completed, or the same for reads.
    pub fn find_longest_stall(&self) -> Range<Duration> {
        let mut longest = Duration::ZERO..Duration::ZERO;
        for operation in [Operation::Write, Operation::Read] {
            let mut samples: Vec<_> = self.iter_samples(operation).collect();
            samples.sort_by_key(|sample| sample.completion_time);
            // Backwards, to track the earliest intended time of the requests that are still outstanding.
            let mut earliest_due_time = Duration::MAX;
            for (index, sample) in samples.iter().enumerate().rev() {
                earliest_due_time = earliest_due_time.min(sample.intended_time);
                let previous_time = index.checked_sub(1).map_or(Duration::ZERO, |index| samples[index].completion_time);
                let start = previous_time.max(earliest_due_time);
                if sample.completion_time.saturating_sub(start) > longest.end - longest.start {
                    longest = start..sample.completion_time;
                }
            }
        }
        longest
    }
}

#[derive(Debug)]
pub struct LoadReport {
    pub duration: Duration,
    pub volumes: Vec<VolumeReport>,
}

impl LoadReport {
    pub fn iter_samples(&self) -> impl Iterator<Item = &Sample> {
        self.volumes.iter().flat_map(|volume| &volume.samples)
    }

    pub fn count_samples(&self, matches_outcome: impl Fn(Outcome) -> bool) -> usize {
        self.iter_samples().filter(|sample| matches_outcome(sample.outcome)).count()
    }

    /// Returns the number of requests that failed or lost their connection.
    pub fn count_errors(&self) -> usize {
        self.count_samples(|outcome| matches!(outcome, Outcome::Failed { .. } | Outcome::Lost))
    }

    pub fn count_wrong_blocks(&self) -> usize {
        self.volumes.iter().map(|volume| volume.violations.len()).sum()
    }

    pub fn compute_longest_stall(&self) -> Duration {
        let stalls = self.volumes.iter().map(VolumeReport::find_longest_stall);
        stalls.map(|stall| stall.end - stall.start).max().unwrap_or_default()
    }

    /// Fails if a read returned a wrong block. Error replies and lost connections are accepted.
    pub fn check_no_wrong_blocks(&self) -> Result<()> {
        for VolumeReport { name, violations, .. } in &self.volumes {
            if let Some(first) = violations.first() {
                bail!(
                    "volume={name} returned wrong_block_count={}; the first: {}",
                    violations.len(),
                    first.description
                );
            }
        }
        Ok(())
    }

    /// Fails on a wrong block, an error reply, a lost connection, or a load without any successful request.
    pub fn check_no_errors(&self) -> Result<()> {
        self.check_no_wrong_blocks()?;
        for VolumeReport { name, samples, disconnect_count, .. } in &self.volumes {
            if let Some(sample) = samples.iter().find(|sample| matches!(sample.outcome, Outcome::Failed { .. })) {
                bail!("volume={name} returned an error: {sample:?}");
            }
            ensure!(
                *disconnect_count == 0,
                "volume={name} has disconnect_count={disconnect_count}: the server closed the connection, \
                 or requests got no reply within drain_timeout"
            );
        }
        ensure!(self.count_samples(|outcome| outcome == Outcome::Succeeded) > 0, "no request succeeded");
        Ok(())
    }
}

/// Latencies in ascending order.
pub struct Latencies(Vec<Duration>);

impl FromIterator<Duration> for Latencies {
    fn from_iter<I: IntoIterator<Item = Duration>>(latencies: I) -> Self {
        let mut latencies = Vec::from_iter(latencies);
        latencies.sort_unstable();
        Self(latencies)
    }
}

impl Latencies {
    pub fn get_count(&self) -> usize {
        self.0.len()
    }

    /// Returns the nearest-rank `quantile` (from 0 to 1) in milliseconds, or NaN if there is no sample.
    pub fn get_quantile_ms(&self, quantile: f64) -> f64 {
        let rank = (quantile * self.0.len() as f64).ceil() as usize;
        self.0.get(rank.saturating_sub(1)).map_or(f64::NAN, |latency| latency.as_secs_f64() * 1e3)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_report(writes_ms: &[(u64, u64)]) -> VolumeReport {
        let request = Request { operation: Operation::Write, offset: 0, length: 4096 };
        let samples = writes_ms.iter().map(|&(intended_ms, completion_ms)| {
            let [intended_time, completion_time] = [intended_ms, completion_ms].map(Duration::from_millis);
            Sample::new(request, intended_time, completion_time, Outcome::Succeeded)
        });
        VolumeReport { samples: samples.collect(), ..VolumeReport::default() }
    }

    #[test]
    fn exclude_idle_time_from_stall() {
        let report = create_report(&[(0, 1), (500, 800), (600, 790), (900, 901)]);
        assert_eq!(report.find_longest_stall(), Duration::from_millis(500)..Duration::from_millis(790));
    }

    #[test]
    fn select_latencies_by_intended_time() {
        let report = create_report(&[(0, 1), (10, 12), (20, 120), (30, 1030)]);
        let latencies = report.collect_latencies(Operation::Write, &(Duration::ZERO..Duration::from_millis(25)));
        assert_eq!([0.5, 0.99].map(|quantile| latencies.get_quantile_ms(quantile)), [2.0, 100.0]);
    }
}
