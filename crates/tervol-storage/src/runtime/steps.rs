//! Lets the event loop choose when background work runs.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::time::Duration;

use futures::channel::oneshot;

/// The background tasks that could continue. Each then runs for one *step*: until it next waits here or for the disk.
#[derive(Default)]
pub(crate) struct StepQueue {
    is_enabled: Cell<bool>,
    /// The total time with a waiter.
    pub wait_duration: Cell<Duration>,
    /// At most one per unfinished transfer, computation or task.
    waiters: RefCell<VecDeque<oneshot::Sender<()>>>,
}

impl StepQueue {
    pub fn enable_deferral(&self) {
        self.is_enabled.set(true);
    }

    pub async fn wait_for_step(&self) {
        if self.is_enabled.get() {
            let (sender, receiver) = oneshot::channel();
            self.waiters.borrow_mut().push_back(sender);
            let _ = receiver.await;
        }
    }

    pub fn has_waiter(&self) -> bool {
        !self.waiters.borrow().is_empty()
    }

    /// Wakes the task that has waited longest. Returns whether there was one.
    pub fn start_step(&self) -> bool {
        std::iter::from_fn(|| self.waiters.borrow_mut().pop_front()).any(|sender| sender.send(()).is_ok())
    }
}
