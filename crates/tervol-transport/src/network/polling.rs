//! Keeps the node's thread awake between the messages of a latency-bound workload.
//!
//! A write wakes four threads in sequence, and waking an idle CPU takes longer than the work that follows. Polling
//! costs up to one core, so it needs frequent messages, few writes, and spare cores. See `journal/data-path.md`.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tervol_protocol::{GuestReply, GuestReplyBody, Message, OperationOutput};
use tokio::sync::Notify;
use tokio::task::JoinSet;

/// The decision to poll is renewed at this interval, from the traffic of the previous one.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// Above this rate, writes queue anyway, and sleeping makes larger batches. The data of reads does not count: they share
/// no flush, and the disk is idle while a thread wakes (`journal/read-path.md`).
const MAX_BYTES_PER_SECOND: f64 = 80e6;
/// With fewer cores, the polling nodes of one machine take them from their guests and from the kernel's I/O workers.
const MIN_CORE_COUNT: usize = 8;

/// Decides from the foreground traffic until when to poll.
struct PollingPolicy {
    poll_duration: Duration,
    sample_start: Instant,
    last_transfer_time: Instant,
    sample_bytes: usize,
    /// The part of `sample_bytes` that is the data of guest reads.
    guest_read_bytes: usize,
    /// The sum of the gaps between transfers that polling would have bridged.
    bridged_duration: Duration,
    is_enabled: bool,
}

impl PollingPolicy {
    fn new(poll_duration: Duration, now: Instant) -> Self {
        Self {
            poll_duration,
            sample_start: now,
            last_transfer_time: now,
            sample_bytes: 0,
            guest_read_bytes: 0,
            bridged_duration: Duration::ZERO,
            is_enabled: false,
        }
    }

    fn record_transfer(&mut self, now: Instant, byte_count: usize, has_spare_cores: impl FnOnce() -> bool) {
        let gap = now - std::mem::replace(&mut self.last_transfer_time, now);
        if gap <= self.poll_duration {
            self.bridged_duration += gap;
        }
        self.sample_bytes += byte_count;
        let sample_duration = now - self.sample_start;
        if sample_duration >= SAMPLE_INTERVAL {
            let guest_read_bytes = std::mem::take(&mut self.guest_read_bytes);
            let counted_bytes = self.sample_bytes.saturating_sub(guest_read_bytes);
            self.is_enabled = self.bridged_duration >= sample_duration / 4
                && counted_bytes as f64 <= MAX_BYTES_PER_SECOND * sample_duration.as_secs_f64()
                && has_spare_cores();
            self.sample_start = now;
            self.sample_bytes = 0;
            self.bridged_duration = Duration::ZERO;
        }
    }

    fn should_poll(&self, now: Instant) -> bool {
        self.is_enabled && now - self.last_transfer_time < self.poll_duration
    }
}

struct SharedPolicy {
    policy: Mutex<PollingPolicy>,
    start_signal: Notify,
}

impl SharedPolicy {
    fn lock_policy(&self) -> std::sync::MutexGuard<'_, PollingPolicy> {
        self.policy.lock().expect("no holder of the lock panics")
    }
}

pub(crate) struct Poller {
    shared: Arc<SharedPolicy>,
    core_count: usize,
    /// Aborts the polling task on drop.
    _task: JoinSet<()>,
}

impl Poller {
    /// Returns `None` if `poll_duration` is zero or the process has too few cores.
    pub fn start(poll_duration: Duration) -> Option<Self> {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        if poll_duration.is_zero() || core_count < MIN_CORE_COUNT {
            return None;
        }
        let policy = PollingPolicy::new(poll_duration, Instant::now()).into();
        let shared = Arc::new(SharedPolicy { policy, start_signal: Notify::new() });
        let mut task = JoinSet::new();
        task.spawn(poll_reactor(shared.clone()));
        Some(Self { shared, core_count, _task: task })
    }

    pub fn record_transfer(&self, byte_count: usize, guest_read_bytes: usize) {
        let mut policy = self.shared.lock_policy();
        policy.guest_read_bytes += guest_read_bytes;
        let has_spare_cores = || count_runnable_threads().is_some_and(|count| count <= self.core_count * 3 / 4);
        policy.record_transfer(Instant::now(), byte_count, has_spare_cores);
        if policy.is_enabled {
            self.shared.start_signal.notify_one();
        }
    }
}

/// While a task has yielded, tokio checks its sockets and the disk's ring without blocking.
async fn poll_reactor(shared: Arc<SharedPolicy>) {
    loop {
        shared.start_signal.notified().await;
        while shared.lock_policy().should_poll(Instant::now()) {
            tokio::task::yield_now().await;
            // The kernel completes a durable write in a worker that is bound to this core.
            std::thread::yield_now();
        }
    }
}

pub(crate) fn count_guest_read_bytes(message: &Message) -> usize {
    match message {
        Message::GuestReply(GuestReply {
            body: GuestReplyBody::Completed { result: Ok(OperationOutput::Blocks(payload)), .. },
            ..
        }) => payload.data.len(),
        _ => 0,
    }
}

fn count_runnable_threads() -> Option<usize> {
    let load = std::fs::read_to_string("/proc/loadavg").ok()?;
    load.split(' ').nth(3)?.split_once('/')?.0.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    const POLL_DURATION: Duration = Duration::from_micros(500);

    /// Repeats the transfers for five samples. Returns the policy and the time of the last transfer.
    fn replay_traffic(gaps_us: &[u64], byte_count: usize, has_spare_cores: bool) -> (PollingPolicy, Instant) {
        let start = Instant::now();
        let mut policy = PollingPolicy::new(POLL_DURATION, start);
        let mut now = start;
        while now - start < 5 * SAMPLE_INTERVAL {
            for gap_us in gaps_us {
                now += Duration::from_micros(*gap_us);
                policy.record_transfer(now, byte_count, || has_spare_cores);
            }
        }
        (policy, now)
    }

    #[test]
    fn poll_only_for_frequent_small_transfers_with_spare_cores() {
        let cases: [(&[u64], _, _, _); 5] = [
            (&[20, 300], 4096, true, true),
            (&[20, 300], 4096, false, false),
            (&[20, 300], 65536, true, false),
            (&[20, 300, 5000], 4096, true, false),
            (&[200_000], 64, true, false),
        ];
        for (gaps_us, byte_count, has_spare_cores, expected) in cases {
            let (policy, now) = replay_traffic(gaps_us, byte_count, has_spare_cores);
            assert_eq!(policy.should_poll(now), expected, "gaps_us={gaps_us:?} byte_count={byte_count}");
        }
    }

    #[test]
    fn stop_polling_when_traffic_stops() {
        let (mut policy, now) = replay_traffic(&[100], 4096, true);
        assert!(policy.should_poll(now + POLL_DURATION / 2));
        assert!(!policy.should_poll(now + POLL_DURATION));
        let heartbeat_time = now + Duration::from_millis(200);
        policy.record_transfer(heartbeat_time, 64, || true);
        assert!(!policy.should_poll(heartbeat_time));
    }

    #[test]
    fn poll_at_any_rate_of_guest_reads() {
        let start = Instant::now();
        let mut policy = PollingPolicy::new(POLL_DURATION, start);
        for index in 0..1000 {
            policy.guest_read_bytes += 65536;
            policy.record_transfer(start + index * POLL_DURATION / 5, 65536 + 500, || true);
        }
        assert!(policy.is_enabled);
    }

    #[test]
    fn count_this_thread_as_runnable() {
        assert!(count_runnable_threads() >= Some(1));
    }
}
