//! Detects whether CPU time limits the server's rebuilds. Only their status depends on it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use procfs::process::{Process, Task};

use crate::SharedResources;

/// A thread is saturated if it runs or waits for a core for this share of the time. Shorter waits are only jitter.
const MAX_BUSY_SHARE: f64 = 0.85;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Worker {
    Thread { thread_id: i32 },
    BackgroundSteps { shard: usize },
}

/// How long each [`Worker`] has had work since its start.
type BusyTimes = BTreeMap<Worker, Duration>;

#[derive(Default)]
pub(super) struct CpuMonitor {
    base_lane_bytes: u64,
    /// `None` without a rebuild.
    last_sample: Option<(Instant, BusyTimes)>,
}

impl CpuMonitor {
    /// Returns whether a base lane was active and a thread saturated since the last call.
    pub fn poll_saturation(&mut self, resources: &SharedResources) -> bool {
        let base_lane_bytes = resources.iter_loads().map(|load| load.base_lane_bytes).sum();
        let old_sample = self.last_sample.take();
        if std::mem::replace(&mut self.base_lane_bytes, base_lane_bytes) == base_lane_bytes {
            return false;
        }
        let tasks = Process::myself().and_then(|process| process.tasks()).into_iter().flatten().flatten();
        let steps = resources
            .iter_loads()
            .enumerate()
            .map(|(shard, load)| (Worker::BackgroundSteps { shard }, load.store.step_wait_duration));
        let (now, times) =
            self.last_sample.insert((Instant::now(), tasks.filter_map(read_busy_time).chain(steps).collect()));
        old_sample.is_some_and(|(old_time, old_times)| is_any_saturated(&old_times, times, *now - old_time))
    }
}

fn read_busy_time(task: Task) -> Option<(Worker, Duration)> {
    let statistics = task.schedstat().ok()?;
    // A shard also runs while it polls for messages, so its background steps count instead.
    let is_shard = task.stat().ok()?.comm.starts_with("tervol-shard");
    let nanoseconds = statistics.run_delay + if is_shard { 0 } else { statistics.sum_exec_runtime };
    Some((Worker::Thread { thread_id: task.tid }, Duration::from_nanos(nanoseconds)))
}

fn is_any_saturated(old_times: &BusyTimes, times: &BusyTimes, elapsed: Duration) -> bool {
    let mut increases = times.iter().filter_map(|(worker, time)| Some(time.saturating_sub(*old_times.get(worker)?)));
    increases.any(|increase| increase > elapsed.mul_f64(MAX_BUSY_SHARE))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn detect_only_a_thread_that_nearly_always_has_work() {
        let create_times =
            |thread_id, busy_ms| BusyTimes::from([(Worker::Thread { thread_id }, Duration::from_millis(busy_ms))]);
        let old_times = create_times(1, 5000);
        for (thread_id, busy_ms, expected) in [(1, 5700, false), (1, 5900, true), (2, 9000, false)] {
            let times = create_times(thread_id, busy_ms);
            assert_eq!(is_any_saturated(&old_times, &times, Duration::from_secs(1)), expected, "busy_ms={busy_ms}");
        }
    }
}
