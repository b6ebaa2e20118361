//! A thread whose sockets and disk share one io_uring, and which waits only in `io_uring_enter`.

mod socket;

use std::any::Any;
use std::cell::RefCell;
use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Instant;

use io_uring::{EnterFlags, IoUring, opcode, squeue, types};
use slab::Slab;

pub use self::socket::RingSocket;

const ENTRY_COUNT: u32 = 4096;
const DISK_FLAG: u64 = 1 << 63;
const WAKE_TAG: u64 = DISK_FLAG - 1;
const IGNORED_TAG: u64 = DISK_FLAG - 2;
const RUNNING: u8 = 0;
const WOKEN: u8 = 1;
const SLEEPING: u8 = 2;

enum Request {
    Pending(Option<Waker>),
    Completed(i32),
    /// Owns what the kernel uses until the completion.
    Abandoned(#[expect(dead_code)] Box<dyn Any>),
}

struct Ring {
    ring: IoUring,
    requests: Slab<Request>,
    disk_completions: VecDeque<(u64, i32)>,
    poll_deadline: Option<Instant>,
    is_wake_armed: bool,
}

thread_local! {
    static RING: RefCell<Option<Ring>> = const { RefCell::new(None) };
}

fn use_ring<T>(action: impl FnOnce(&mut Ring) -> T) -> T {
    RING.with_borrow_mut(|ring| action(ring.as_mut().expect("the thread runs a ring")))
}

pub fn is_active() -> bool {
    RING.with_borrow(Option::is_some)
}

/// Keeps the thread from sleeping until `deadline`.
pub fn poll_until(deadline: Instant) {
    use_ring(|ring| ring.poll_deadline = Some(deadline));
}

/// # Safety
/// What `entry` refers to must live until [`take_disk_completion`] has returned `id`.
pub unsafe fn submit_disk_request(id: u64, entry: squeue::Entry) {
    // SAFETY: the caller's promise.
    use_ring(|ring| unsafe { ring.push_entry(entry.user_data(id | DISK_FLAG)) });
}

pub fn take_disk_completion() -> Option<(u64, i32)> {
    use_ring(|ring| ring.disk_completions.pop_front())
}

impl Ring {
    unsafe fn push_entry(&mut self, entry: squeue::Entry) {
        // SAFETY: the caller keeps the entry's buffer alive.
        while unsafe { self.ring.submission().push(&entry) }.is_err() {
            let _ = self.ring.submit();
        }
    }

    fn enter_kernel(&mut self, should_wait: bool) -> io::Result<()> {
        let submission = self.ring.submission();
        let (count, has_task_work) = (submission.len() as u32, submission.taskrun());
        drop(submission);
        if count == 0 && !has_task_work && !should_wait {
            return Ok(());
        }
        let flags = EnterFlags::GETEVENTS.bits();
        // SAFETY: no argument is passed.
        match unsafe { self.ring.submitter().enter::<libc::sigset_t>(count, should_wait.into(), flags, None) } {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => Err(error),
            _ => Ok(()),
        }
    }

    fn reap_completions(&mut self, task: &Waker) {
        for entry in self.ring.completion() {
            match entry.user_data() {
                WAKE_TAG => self.is_wake_armed = false,
                IGNORED_TAG => {}
                id if id & DISK_FLAG != 0 => {
                    self.disk_completions.push_back((id & !DISK_FLAG, entry.result()));
                    task.wake_by_ref();
                }
                key => match std::mem::replace(&mut self.requests[key as usize], Request::Completed(entry.result())) {
                    Request::Pending(waker) => waker.into_iter().for_each(Waker::wake),
                    _ => drop(self.requests.remove(key as usize)),
                },
            }
        }
    }
}

struct Signal {
    state: AtomicU8,
    event: OwnedFd,
}

impl Wake for Signal {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.state.swap(WOKEN, Ordering::AcqRel) == SLEEPING {
            let _ = rustix::io::write(&self.event, &1u64.to_ne_bytes());
        }
    }
}

/// Runs `future` on the calling thread, which is bound to `core_index` if there is one.
pub fn run_future<T>(core_index: Option<usize>, future: impl Future<Output = T>) -> io::Result<T> {
    let ring =
        IoUring::builder().setup_single_issuer().setup_defer_taskrun().setup_taskrun_flag().build(ENTRY_COUNT)?;
    let (requests, disk_completions) = Default::default();
    RING.set(Some(Ring { ring, requests, disk_completions, poll_deadline: None, is_wake_armed: false }));
    if let Some(core_index) = core_index {
        let mut cores = rustix::thread::CpuSet::new();
        cores.set(core_index % std::thread::available_parallelism()?.get());
        rustix::thread::sched_setaffinity(None, &cores)?;
    }
    let event = rustix::event::eventfd(0, rustix::event::EventfdFlags::CLOEXEC)?;
    let signal = Arc::new(Signal { state: WOKEN.into(), event });
    let (waker, mut future) = (Waker::from(signal.clone()), pin!(future));
    let counter: *mut u8 = Box::leak(Box::new([0u8; 8])).as_mut_ptr();
    loop {
        if signal.state.swap(RUNNING, Ordering::AcqRel) == WOKEN
            && let Poll::Ready(output) = future.as_mut().poll(&mut Context::from_waker(&waker))
        {
            return Ok(output);
        }
        use_ring(|ring| {
            if !std::mem::replace(&mut ring.is_wake_armed, true) {
                let entry = opcode::Read::new(types::Fd(signal.event.as_raw_fd()), counter, 8).build();
                // SAFETY: `counter` is never freed.
                unsafe { ring.push_entry(entry.user_data(WAKE_TAG)) };
            }
            let is_polling = ring.poll_deadline.is_some_and(|deadline| Instant::now() < deadline);
            let change_state = |old, new| signal.state.compare_exchange(old, new, Ordering::AcqRel, Ordering::Acquire);
            ring.enter_kernel(!is_polling && change_state(RUNNING, SLEEPING).is_ok())?;
            let _ = change_state(SLEEPING, RUNNING);
            ring.reap_completions(&waker);
            if is_polling && signal.state.load(Ordering::Acquire) != WOKEN {
                // The kernel completes a durable write in a worker that is bound to this core.
                std::thread::yield_now();
            }
            io::Result::Ok(())
        })?;
    }
}
