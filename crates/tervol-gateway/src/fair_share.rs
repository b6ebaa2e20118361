//! Keeps the backlog of a saturating volume in its gateway while it has neighbors.
//!
//! Threads, connections, WALs and disks all serve in arrival order, so a neighbor waits for whatever this volume has in
//! flight. The window is therefore as small as keeps the path busy: it starts at a minimum, and grows only while that
//! leaves the volume's own latency near the latency at the minimum, as on a long or a slowly flushing path.

use std::collections::VecDeque;
use std::time::Duration;

use tervol_protocol::Timestamp;

/// The measurements behind these values are in `journal/fair-sharing.md`.
const MIN_WINDOW: f64 = (96 << 10) as f64;
/// What a small operation costs the servers, expressed in bytes of a large one.
const MIN_OPERATION_COST: u64 = 8 << 10;
const PART_BYTES: u64 = 32 << 10;
/// The window grows while the latency is below this multiple of the latency at `MIN_WINDOW`.
const LATENCY_FACTOR: f64 = 1.2;
const MAX_WINDOW: f64 = (32 << 20) as f64;
/// A volume is saturating from when its mean backlog exceeds this until it is half as much.
const SATURATING_BACKLOG: f64 = (224 << 10) as f64;
/// The time constant of that mean. Shorter bursts are not delayed.
const BACKLOG_DURATION: Duration = Duration::from_millis(100);
/// Cost per second: 8,192 small requests, or 64 MiB. A volume below it is not restricted, and a restricted one keeps it.
/// On a slow path an ordinary load also has a deep backlog, which would grow without bound under a small window.
const GUARANTEED_RATE: f64 = (64 << 20) as f64;
/// The window until the first round has measured a latency.
const INITIAL_WINDOW: f64 = (512 << 10) as f64;
const ROUNDS_PER_PROBE: u32 = 8;

/// Returns the share of a window that an operation takes.
pub(crate) fn compute_cost(transfer_bytes: u64) -> u64 {
    transfer_bytes.max(MIN_OPERATION_COST)
}

/// Costs of a volume's operations.
#[derive(Clone, Copy, Default)]
pub(crate) struct QueueLoad {
    /// Unanswered, whether sent or not.
    pub backlog: u64,
    pub in_flight: u64,
    /// The total of all answered operations.
    pub completed: u64,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Phase {
    /// Waits until only the minimum window is in flight.
    #[default]
    Draining,
    /// Measures the latency at the minimum window.
    Probing,
    Running {
        remaining_round_count: u32,
    },
}

#[derive(Default)]
pub(crate) struct FairShare {
    /// Until then, the volume has a neighbor.
    contention_deadline: Timestamp,
    update_time: Timestamp,
    load: QueueLoad,
    mean_backlog: f64,
    /// Of the completed cost per second.
    mean_rate: f64,
    is_saturating: bool,
    /// `None` while the volume is not restricted.
    controller: Option<WindowController>,
}

#[derive(Default)]
struct WindowController {
    phase: Phase,
    window: f64,
    /// What sustains `GUARANTEED_RATE` at the latency of each of the last two rounds. The lower counts.
    guaranteed_windows: [f64; 2],
    /// In seconds. The lowest counts, so that one stalled flush does not open the window.
    probe_latencies: [Option<f64>; 3],
    /// The send time and the cost of what is in flight. Matching answers in this order gives the right mean latency.
    sends: VecDeque<(Timestamp, u64)>,
    /// Only operations that were sent since then count for the round, because only they had its window.
    round_start: Timestamp,
    /// The round's sum of latency times cost, and its completed cost.
    round: (f64, f64),
}

impl FairShare {
    pub fn record_contention(&mut self, deadline: Timestamp) {
        self.contention_deadline = self.contention_deadline.max(deadline);
    }

    /// Returns the limit on the cost in flight. One operation may exceed it.
    pub fn find_window(&self) -> Option<u64> {
        self.controller.as_ref().map(|controller| controller.get_window() as u64)
    }

    /// Returns the limit on the length of one operation, because a neighbor cannot overtake one that has started.
    pub fn find_part_bytes(&self) -> Option<u64> {
        self.controller.as_ref().map(|_| PART_BYTES)
    }

    /// Must be called after every change of the load.
    pub fn record_load(&mut self, now: Timestamp, load: QueueLoad) {
        let (elapsed, previous) =
            (now - std::mem::replace(&mut self.update_time, now), std::mem::replace(&mut self.load, load));
        // The cap makes the classification as quick to end as to begin, however deep the backlog.
        let sample = (previous.backlog as f64).min(4.0 * SATURATING_BACKLOG);
        self.mean_backlog += (sample - self.mean_backlog) * elapsed.div_duration_f64(elapsed + BACKLOG_DURATION);
        let completed_cost = (load.completed - previous.completed) as f64;
        self.mean_rate +=
            (completed_cost - self.mean_rate * elapsed.as_secs_f64()) / (elapsed + BACKLOG_DURATION).as_secs_f64();
        self.is_saturating = match self.is_saturating {
            true => self.mean_backlog > SATURATING_BACKLOG / 2.0 && self.mean_rate > GUARANTEED_RATE * 0.75,
            false => self.mean_backlog > SATURATING_BACKLOG && self.mean_rate > GUARANTEED_RATE,
        };
        // The total falls when a stream ends. The latencies of a failover say nothing about the next path.
        let sent_cost = (load.in_flight + load.completed).checked_sub(previous.in_flight + previous.completed);
        let Some(sent_cost) = sent_cost.filter(|_| self.is_saturating && now < self.contention_deadline) else {
            self.controller = None;
            return;
        };
        let controller = self.controller.get_or_insert_with(|| WindowController {
            window: MIN_WINDOW,
            guaranteed_windows: [INITIAL_WINDOW; 2],
            sends: [(now, previous.in_flight)].into(),
            ..Default::default()
        });
        controller.sends.extend((sent_cost > 0).then_some((now, sent_cost)));
        controller.record_completion(now, load.completed - previous.completed);
        controller.advance(now, load);
    }
}

impl WindowController {
    fn get_min_window(&self) -> f64 {
        self.guaranteed_windows[0].min(self.guaranteed_windows[1]).clamp(MIN_WINDOW, MAX_WINDOW)
    }

    fn get_window(&self) -> f64 {
        if let Phase::Running { .. } = self.phase {
            self.window.max(self.get_min_window())
        } else {
            self.get_min_window()
        }
    }

    fn record_completion(&mut self, now: Timestamp, mut cost: u64) {
        while cost > 0
            && let Some((send_time, remaining_cost)) = self.sends.front_mut()
        {
            let matched_cost = cost.min(*remaining_cost);
            (cost, *remaining_cost) = (cost - matched_cost, *remaining_cost - matched_cost);
            if *send_time >= self.round_start {
                self.round.0 += (now - *send_time).as_secs_f64() * matched_cost as f64;
                self.round.1 += matched_cost as f64;
            }
            self.sends.pop_front_if(|(_, remaining_cost)| *remaining_cost == 0);
        }
    }

    fn advance(&mut self, now: Timestamp, load: QueueLoad) {
        let (latency_sum, completed) = self.round;
        self.phase = match self.phase {
            Phase::Draining if load.in_flight as f64 <= self.get_min_window() => Phase::Probing,
            Phase::Probing if completed >= 4.0 * MIN_WINDOW => {
                self.probe_latencies.rotate_right(1);
                self.probe_latencies[0] = Some(latency_sum / completed);
                Phase::Running { remaining_round_count: ROUNDS_PER_PROBE }
            }
            Phase::Running { remaining_round_count } if completed >= 4.0 * self.window => {
                let base_latency = self.probe_latencies.into_iter().flatten().fold(f64::MAX, f64::min);
                let factor =
                    (LATENCY_FACTOR * base_latency * completed / latency_sum.max(f64::MIN_POSITIVE)).clamp(0.7, 1.2);
                // A window that the volume does not fill says nothing about a greater one.
                let max_window = self.window.max(load.backlog as f64).min(MAX_WINDOW);
                self.window = (self.window * factor).clamp(MIN_WINDOW, max_window);
                match remaining_round_count - 1 {
                    0 => Phase::Draining,
                    remaining_round_count => Phase::Running { remaining_round_count },
                }
            }
            _ => return,
        };
        if completed > 0.0 {
            self.guaranteed_windows = [GUARANTEED_RATE * latency_sum / completed, self.guaranteed_windows[0]];
        }
        (self.round_start, self.round) = (now, (0.0, 0.0));
    }
}
