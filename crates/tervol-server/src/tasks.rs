//! Polls storage futures from synchronous code.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use futures::future::LocalBoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

#[derive(Default)]
struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

pub(crate) struct TaskSet<Output> {
    /// Includes one task that never wakes. `FuturesUnordered` wakes itself whenever one poll has visited all its tasks,
    /// which would cost the event loop an empty iteration per request.
    tasks: FuturesUnordered<LocalBoxFuture<'static, Output>>,
    flag: Arc<WakeFlag>,
    waker: Waker,
}

impl<Output: 'static> TaskSet<Output> {
    pub fn new() -> Self {
        let flag = Arc::new(WakeFlag::default());
        let tasks = FuturesUnordered::from_iter([std::future::pending().boxed_local()]);
        Self { tasks, waker: Waker::from(flag.clone()), flag }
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
        // Even an idle `FuturesUnordered` registers the waker, which takes two atomic operations.
        if !self.is_runnable() {
            return None;
        }
        self.flag.0.store(false, Ordering::Relaxed);
        let Poll::Ready(output) = self.tasks.poll_next_unpin(&mut Context::from_waker(&self.waker)) else {
            return None;
        };
        // Further tasks may be ready.
        self.waker.wake_by_ref();
        output
    }
}

#[cfg(test)]
mod tests {
    use futures::channel::oneshot;

    use super::*;

    #[test]
    fn become_runnable_only_when_a_task_is_woken() {
        let mut tasks = TaskSet::new();
        for round in 0..3 {
            let (sender, receiver) = oneshot::channel();
            tasks.spawn(receiver);
            assert_eq!(tasks.poll_output(), None);
            // The first poll also visits the task that never wakes.
            assert!(round == 0 || !tasks.is_runnable());
            sender.send(round).unwrap();
            assert!(tasks.is_runnable());
            assert_eq!(tasks.poll_output(), Some(Ok(round)));
        }
    }
}
