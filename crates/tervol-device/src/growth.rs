//! Drains a device's queue before a change of its size.
//!
//! Linux 6.12 freezes the queue for a new size, and waits for the requests in flight while it holds the mutex of all generic
//! netlink commands. If the gateway fails then, those requests need a new socket, which needs that mutex. A write to one of the
//! queue's attributes also freezes it, but without the mutex. So one such write drains the queue, and a second one keeps new
//! requests out until the size is sent.

use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

/// The kernel freezes the queue for these two under different locks, so their freezes can overlap.
const DRAINING_ATTRIBUTE: &str = "iostats";
const HOLDING_ATTRIBUTE: &str = "nr_requests";
/// Shorter than a freeze, which takes an RCU grace period. The kernel wakes the later of two waiting threads first.
const DRAIN_DELAY: Duration = Duration::from_millis(1);
/// On Linux 6.1, neither write freezes the queue, and `set_size` needs no drain.
const MAX_ATTEMPT_COUNT: u32 = 3;

/// Waits for the requests in flight without a time limit, so the caller must not be the one that reconnects the device.
pub(crate) fn run_with_drained_queue(device_name: &str, set_size: impl Fn() -> Result<()> + Sync) -> Result<()> {
    // Behind the writes of another growth, the holding thread would wait for a lock of sysfs instead of freezing the queue.
    let queue_path = format!("/sys/block/{device_name}/queue");
    let queue_directory = fs::File::open(&queue_path).and_then(|directory| directory.lock().map(|()| directory));
    let _lock = queue_directory.with_context(|| format!("cannot lock {queue_path}"))?;
    // Read first, because a read can wait for the other write.
    let prepare_write = |attribute: &str| -> Result<_> {
        let path = format!("{queue_path}/{attribute}");
        let value = fs::read(&path)?;
        // The write changes nothing. If it fails, `set_size` itself waits.
        Ok(move || _ = fs::write(&path, &value))
    };
    let (drain_queue, hold_queue) = (prepare_write(DRAINING_ATTRIBUTE)?, prepare_write(HOLDING_ATTRIBUTE)?);
    let run_attempts = || {
        // Both writes wake up together. On one CPU, the holding thread cannot run before the real-time one has sent the size.
        pin_to_current_cpu();
        for _ in 0..MAX_ATTEMPT_COUNT {
            let result = thread::scope(|scope| {
                let holder = scope.spawn(&hold_queue);
                request_real_time_priority();
                thread::sleep(DRAIN_DELAY);
                drain_queue();
                (!holder.is_finished()).then(&set_size)
            });
            if let Some(result) = result {
                return result;
            }
        }
        set_size()
    };
    thread::scope(|scope| scope.spawn(run_attempts).join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// New threads inherit this. A failure only makes a repeated attempt more likely.
fn pin_to_current_cpu() {
    let mut cpus = CpuSet::new();
    cpus.set(sched_getcpu());
    _ = sched_setaffinity(None, &cpus);
}

/// New threads do not inherit this. A failure only makes a repeated attempt more likely.
fn request_real_time_priority() {
    let parameters = libc::sched_param { sched_priority: 1 };
    // SAFETY: The call only reads `parameters`, and changes only the calling thread.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_FIFO | libc::SCHED_RESET_ON_FORK, &parameters) };
}
