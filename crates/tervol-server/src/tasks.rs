//! Polls storage futures from synchronous code.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use futures::StreamExt;
use futures::future::LocalBoxFuture;
use futures::stream::FuturesUnordered;

#[derive(Default)]
struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

pub(crate) struct TaskSet<Output> {
    tasks: FuturesUnordered<LocalBoxFuture<'static, Output>>,
    flag: Arc<WakeFlag>,
    waker: Waker,
}

impl<Output> TaskSet<Output> {
    pub fn new() -> Self {
        let flag = Arc::new(WakeFlag::default());
        Self { tasks: FuturesUnordered::new(), waker: Waker::from(flag.clone()), flag }
    }

    pub fn spawn(&mut self, task: impl Future<Output = Output> + 'static) {
        self.tasks.push(Box::pin(task));
        self.waker.wake_by_ref();
    }

    /// Returns whether a task can make progress, for example because it yielded.
    pub fn is_runnable(&self) -> bool {
        self.flag.0.load(Ordering::Relaxed)
    }

    /// Runs the woken tasks until one finishes.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.flag.0.store(false, Ordering::Relaxed);
        match self.tasks.poll_next_unpin(&mut Context::from_waker(&self.waker)) {
            Poll::Ready(output) => output,
            Poll::Pending => None,
        }
    }
}
