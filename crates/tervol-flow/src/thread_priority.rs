//! Makes the threads that do background work yield their cores to those that guests wait for.

use std::time::Duration;

/// Leaves a quarter of a core beside a busy thread of the original priority, so that neither rebuilds nor checkpoints starve.
const NICE_INCREMENT: i32 = 5;
/// Since Linux 6.12, a thread with a shorter time slice preempts as soon as it wakes. The default is at most 3 ms.
const TIME_SLICE: Duration = Duration::from_millis(5);

/// Applies to the calling thread, and needs no privilege. If the kernel refuses, the thread keeps its priority.
pub fn lower_thread_priority() {
    // SAFETY: the call takes no pointer. It cannot fail for the calling thread.
    let nice = unsafe { libc::getpriority(libc::PRIO_PROCESS, 0) };
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        // Its wake-ups preempt no other thread.
        sched_policy: libc::SCHED_BATCH as u32,
        sched_flags: 0,
        sched_nice: nice + NICE_INCREMENT,
        sched_priority: 0,
        sched_runtime: TIME_SLICE.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel reads `attributes.size` bytes.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}
