//! Detects whether CPU time limits the server's rebuilds. Only their status depends on it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use procfs::process::{Process, Task};

use crate::SharedResources;

/// A thread is saturated if it has work for this share of the time,
const MAX_BUSY_SHARE: f64 = 0.85;
/// or waits for a core for this share.
const MAX_WAIT_SHARE: f64 = 0.2;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Worker {
    Thread { thread_id: i32 },
    BackgroundSteps { shard: usize },
}

/// Totals since the start of a [`Worker`].
#[derive(Clone, Copy, Default)]
struct CpuTimes {
    busy: Duration,
    waiting: Duration,
}

#[derive(Default)]
pub(super) struct CpuMonitor {
    base_lane_bytes: u64,
    /// `None` without a rebuild.
    last_sample: Option<(Instant, BTreeMap<Worker, CpuTimes>)>,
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
        let steps = resources.iter_loads().enumerate().map(|(shard, load)| {
            (Worker::BackgroundSteps { shard }, CpuTimes { busy: load.store.step_wait_duration, ..CpuTimes::default() })
        });
        let (now, times) =
            self.last_sample.insert((Instant::now(), tasks.filter_map(read_cpu_times).chain(steps).collect()));
        old_sample.is_some_and(|(old_time, old_times)| is_any_saturated(&old_times, times, *now - old_time))
    }
}

fn read_cpu_times(task: Task) -> Option<(Worker, CpuTimes)> {
    let statistics = task.schedstat().ok()?;
    // A shard also runs while it polls for messages, so its background steps count instead.
    let is_shard = task.stat().ok()?.comm.starts_with("tervol-shard");
    let busy = Duration::from_nanos(if is_shard { 0 } else { statistics.sum_exec_runtime });
    Some((
        Worker::Thread { thread_id: task.tid },
        CpuTimes { busy, waiting: Duration::from_nanos(statistics.run_delay) },
    ))
}

fn is_any_saturated(
    old_times: &BTreeMap<Worker, CpuTimes>,
    times: &BTreeMap<Worker, CpuTimes>,
    elapsed: Duration,
) -> bool {
    times.iter().filter_map(|(worker, new)| Some((old_times.get(worker)?, new))).any(|(old, new)| {
        let waiting = new.waiting.saturating_sub(old.waiting);
        waiting > elapsed.mul_f64(MAX_WAIT_SHARE)
            || waiting + new.busy.saturating_sub(old.busy) > elapsed.mul_f64(MAX_BUSY_SHARE)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn detect_a_busy_thread_and_one_that_waits_for_a_core() {
        let create_times = |thread_id, busy_ms, waiting_ms| {
            let times = CpuTimes { busy: Duration::from_millis(busy_ms), waiting: Duration::from_millis(waiting_ms) };
            BTreeMap::from([(Worker::Thread { thread_id }, times)])
        };
        let old_times = create_times(1, 5000, 5000);
        for (thread_id, busy_ms, waiting_ms, expected) in
            [(1, 5600, 5100, false), (1, 5900, 5000, true), (1, 5100, 5300, true), (2, 9000, 9000, false)]
        {
            let times = create_times(thread_id, busy_ms, waiting_ms);
            assert_eq!(is_any_saturated(&old_times, &times, Duration::from_secs(1)), expected, "busy_ms={busy_ms}");
        }
    }
}
