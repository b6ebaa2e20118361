//! Drains a device's queue before a change of its size.
//!
//! Linux 6.12 freezes the queue for a new size, and waits for the requests in flight while it holds the mutex of all generic
//! netlink commands. If the gateway fails then, those requests need a new socket, which needs that mutex. A write to one of the
//! queue's attributes also freezes it, but without the mutex. So one such write drains the queue, and a second one keeps new
//! requests out until the size is sent.

use std::path::Path;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

/// The kernel freezes the queue for these two under different locks, so their freezes can overlap.
const DRAINING_ATTRIBUTE: &str = "iostats";
const HOLDING_ATTRIBUTE: &str = "nr_requests";
/// `BLKDEV_MIN_RQ`, to which the kernel raises a lower `nr_requests`.
const MIN_REQUEST_COUNT: u32 = 4;
/// Shorter than a freeze, which takes an RCU grace period. The kernel wakes the later of two waiting threads first.
const DRAIN_DELAY: Duration = Duration::from_millis(1);
/// On Linux 6.1, the two writes exclude each other, and `set_size` needs no drain.
const MAX_ATTEMPT_COUNT: u32 = 3;

/// Waits for the requests in flight without a time limit, so the caller must not be the one that reconnects the device.
pub(crate) fn run_with_drained_queue(queue_path: &Path, set_size: impl Fn() -> Result<()> + Sync) -> Result<()> {
    // Behind the writes of another growth, the holding thread would wait for a lock of sysfs instead of freezing the queue.
    let queue_directory = fs::File::open(queue_path).and_then(|directory| directory.lock().map(|()| directory));
    let _lock = queue_directory.with_context(|| format!("cannot lock {}", queue_path.display()))?;
    let (draining_path, holding_path) = (queue_path.join(DRAINING_ATTRIBUTE), queue_path.join(HOLDING_ATTRIBUTE));
    // Read first, because a read can wait for the other write.
    let draining_value = fs::read(&draining_path)?;
    let request_count: u32 = fs::read_to_string(&holding_path)?.trim().parse()?;
    // If a write fails, `set_size` itself waits.
    let drain_queue = || _ = fs::write(&draining_path, &draining_value);
    let write_request_count = |count: u32| _ = fs::write(&holding_path, count.to_string());
    // Since Linux 6.17, only a change of the value freezes the queue. A higher value can exceed the driver's queue depth.
    let changed_count = if request_count > MIN_REQUEST_COUNT { request_count - 1 } else { request_count + 1 };
    let hold_queue = || write_request_count(changed_count);
    let run_attempts = || {
        // Both writes wake up together. On one CPU, the holding thread cannot run before the real-time one has sent the size.
        pin_to_current_cpu();
        for _ in 0..MAX_ATTEMPT_COUNT {
            let result = thread::scope(|scope| {
                let holder = scope.spawn(hold_queue);
                request_real_time_priority();
                thread::sleep(DRAIN_DELAY);
                drain_queue();
                (!holder.is_finished()).then(&set_size)
            });
            write_request_count(request_count);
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

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering};

    use super::*;

    /// The FIFO blocks the holding thread as a freeze does, until `set_size` reads its value.
    #[test]
    fn send_size_during_change_of_request_count_and_restore_it() -> Result<()> {
        for (request_count, expected_count) in [(128, 127), (4, 5)] {
            let directory = tempfile::tempdir()?;
            let holding_path = directory.path().join(HOLDING_ATTRIBUTE);
            fs::write(directory.path().join(DRAINING_ATTRIBUTE), "1\n")?;
            rustix::fs::mkfifoat(rustix::fs::CWD, &holding_path, rustix::fs::Mode::RWXU)?;
            let changed_count = AtomicU32::new(0);
            thread::scope(|scope| {
                scope.spawn(|| fs::write(&holding_path, format!("{request_count}\n")));
                run_with_drained_queue(directory.path(), || {
                    changed_count.store(fs::read_to_string(&holding_path)?.trim().parse()?, Ordering::Relaxed);
                    Ok(fs::remove_file(&holding_path)?)
                })
            })?;
            assert_eq!(changed_count.into_inner(), expected_count);
            assert_eq!(fs::read_to_string(&holding_path)?, request_count.to_string());
        }
        Ok(())
    }
}
