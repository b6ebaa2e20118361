//! The window against a model path: a fixed delay, and one queue with a fixed service rate.

use std::collections::VecDeque;
use std::time::Duration;

use tervol_protocol::Timestamp;

use crate::fair_share::{FairShare, QueueLoad, compute_cost};

const SERVICE_TIME: Duration = Duration::from_micros(20);
const RUN_DURATION: Duration = Duration::from_secs(10);

struct Outcome {
    /// Of the bottleneck, over the second half of the run.
    utilization: f64,
    longest_wait: Duration,
}

/// Runs a closed loop of `queue_depth` small operations.
fn run_path(delay: Duration, queue_depth: u64, has_neighbor: bool) -> Outcome {
    run_loaded_path(|_| delay, queue_depth, has_neighbor)
}

/// `compute_delay` gets the count of operations in flight.
fn run_loaded_path(compute_delay: impl Fn(u32) -> Duration, queue_depth: u64, has_neighbor: bool) -> Outcome {
    let (cost, mut share, mut completion_times) = (compute_cost(4096), FairShare::default(), VecDeque::new());
    let mut load = QueueLoad { backlog: queue_depth * cost, ..QueueLoad::default() };
    let (mut now, mut idle_time) = (Timestamp::default(), Timestamp::default());
    let mut outcome = Outcome { utilization: 0.0, longest_wait: Duration::ZERO };
    share.record_contention(Timestamp(RUN_DURATION * u32::from(has_neighbor)));
    while now.0 < RUN_DURATION {
        share.record_load(now, load);
        while load.in_flight < load.backlog.min(share.find_window().map_or(u64::MAX, |window| window / cost * cost)) {
            if now.0 > RUN_DURATION / 2 {
                outcome.longest_wait = outcome.longest_wait.max(idle_time - now);
                outcome.utilization += SERVICE_TIME.div_duration_f64(RUN_DURATION / 2);
            }
            idle_time = idle_time.max(now) + SERVICE_TIME;
            completion_times.push_back(
                (idle_time + compute_delay((load.in_flight / cost) as u32))
                    .max(completion_times.back().copied().unwrap_or(now)),
            );
            load.in_flight += cost;
        }
        share.record_load(now, load);
        now = completion_times.pop_front().expect("a window admits an operation");
        (load.in_flight, load.completed) = (load.in_flight - cost, load.completed + cost);
    }
    outcome
}

#[test]
fn keep_queue_short_only_beside_neighbor() {
    let [alone, shared] = [false, true].map(|has_neighbor| run_path(Duration::from_micros(100), 1000, has_neighbor));
    assert!(alone.longest_wait > 900 * SERVICE_TIME);
    assert!(shared.longest_wait < 20 * SERVICE_TIME && shared.utilization > 0.99);
}

#[test]
fn open_window_on_long_path() {
    // The minimum window alone would use 5% of this path.
    let outcome = run_path(Duration::from_millis(5), 1000, true);
    assert!(outcome.utilization > 0.6, "utilization={}", outcome.utilization);
    assert!(outcome.longest_wait < Duration::from_millis(8), "longest_wait={:?}", outcome.longest_wait);
}

#[test]
fn leave_moderate_load_unrestricted() {
    let [alone, shared] = [false, true].map(|has_neighbor| run_path(Duration::from_millis(5), 24, has_neighbor));
    assert_eq!(alone.utilization, shared.utilization);
}

#[test]
fn sustain_guaranteed_rate_where_latency_rises_with_depth() {
    // Like group commit on a slow disk: by its latency alone, the window would stay near 5,000 operations per second.
    let compute_delay = |count| Duration::from_millis(2) + Duration::from_micros(60) * count;
    let rate = run_loaded_path(compute_delay, 1000, true).utilization / SERVICE_TIME.as_secs_f64();
    assert!(rate > 7500.0, "rate={rate}");
}

#[test]
fn leave_deep_queue_below_guaranteed_rate_unrestricted() {
    let [alone, shared] = [false, true].map(|has_neighbor| run_path(Duration::from_millis(20), 100, has_neighbor));
    assert_eq!(alone.utilization, shared.utilization);
}
