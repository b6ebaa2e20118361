//! The clock and the tasks of a store.

mod signal;
mod steps;

use std::cell::Cell;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use futures::StreamExt;
use futures::channel::mpsc;
use futures::future::LocalBoxFuture;
use futures::stream::FuturesUnordered;
use tervol_protocol::Timestamp;

pub(crate) use self::signal::{RunCounter, Signal};
use self::steps::StepQueue;
use crate::error::StoreError;

/// Resolution of all timers.
pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(10);

type Task = LocalBoxFuture<'static, ()>;

/// The tasks that have not started. It is separate from the [`Runtime`], to which they refer.
pub(crate) struct TaskReceiver(mpsc::UnboundedReceiver<Task>);

/// Everything that writes runs as a task, so that dropping a caller's future never abandons a write.
pub(crate) struct Runtime {
    pub steps: StepQueue,
    now: Cell<Timestamp>,
    last_tick_time: Cell<Timestamp>,
    tick: Signal,
    task_sender: mpsc::UnboundedSender<Task>,
    fatal_error: Cell<Option<StoreError>>,
}

impl Runtime {
    pub fn new() -> (Rc<Self>, TaskReceiver) {
        let (task_sender, task_receiver) = mpsc::unbounded();
        let runtime = Self {
            steps: StepQueue::default(),
            now: Cell::default(),
            last_tick_time: Cell::default(),
            tick: Signal::default(),
            task_sender,
            fatal_error: Cell::default(),
        };
        (Rc::new(runtime), TaskReceiver(task_receiver))
    }

    /// Runs all tasks, and resolves with the first fatal error.
    pub fn run_tasks(self: Rc<Self>, TaskReceiver(mut receiver): TaskReceiver) -> impl Future<Output = StoreError> {
        let mut tasks = FuturesUnordered::new();
        std::future::poll_fn(move |context| {
            loop {
                while let Poll::Ready(Some(())) = tasks.poll_next_unpin(context) {}
                if let Some(error) = self.fatal_error.take() {
                    return Poll::Ready(error);
                }
                let old_count = tasks.len();
                while let Poll::Ready(Some(task)) = receiver.poll_next_unpin(context) {
                    tasks.push(task);
                }
                if tasks.len() == old_count {
                    return Poll::Pending;
                }
            }
        })
    }

    pub fn spawn_task(&self, task: impl Future<Output = ()> + 'static) {
        // Fails only after `Store::run` was dropped, when nothing runs any more.
        let _ = self.task_sender.unbounded_send(Box::pin(task));
    }

    pub fn get_time(&self) -> Timestamp {
        self.now.get()
    }

    pub fn set_time(&self, now: Timestamp) {
        let elapsed = now - self.now.replace(now);
        if self.steps.has_waiter() {
            self.steps.wait_duration.update(|duration| duration + elapsed);
        }
    }

    /// Wakes the callers of [`Self::wait_until`], at most once per `TICK_INTERVAL`.
    pub fn fire_timers(&self) {
        if self.get_time() - self.last_tick_time.get() >= TICK_INTERVAL {
            self.last_tick_time.set(self.get_time());
            self.tick.notify_all();
        }
    }

    /// Evaluates `condition` now and at every tick.
    pub async fn wait_until(&self, condition: impl FnMut() -> bool) {
        self.tick.wait_until(condition).await;
    }

    pub async fn sleep(&self, duration: Duration) {
        let deadline = self.get_time() + duration;
        self.tick.wait_until(|| self.get_time() >= deadline).await;
    }

    pub fn report_fatal_error(&self, error: StoreError) {
        let first_error = self.fatal_error.take().unwrap_or(error);
        self.fatal_error.set(Some(first_error));
    }

    /// An error ends `Store::run`. The calling task never resumes, so nothing after a failed write counts as durable.
    pub async fn require_success<T>(&self, result: Result<T, StoreError>) -> T {
        match result {
            Ok(output) => output,
            Err(error) => {
                self.report_fatal_error(error);
                std::future::pending().await
            }
        }
    }
}
