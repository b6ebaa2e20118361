//! Single-threaded synchronization between tasks.

use std::cell::{Cell, RefCell};
use std::task::{Poll, Waker};

/// A condition variable. It needs no lock, and no allocation per wait.
#[derive(Default)]
pub(crate) struct Signal {
    notification_count: Cell<u64>,
    /// That of a cancelled wait stays until the next notification.
    wakers: RefCell<Vec<Waker>>,
}

impl Signal {
    pub fn notify_all(&self) {
        self.notification_count.update(|count| count + 1);
        self.wakers.borrow_mut().drain(..).for_each(Waker::wake);
    }

    pub async fn wait_until(&self, mut condition: impl FnMut() -> bool) {
        while !condition() {
            self.wait_for_notification().await;
        }
    }

    fn wait_for_notification(&self) -> impl Future<Output = ()> {
        let initial_count = self.notification_count.get();
        let mut waker_index = None;
        std::future::poll_fn(move |context| {
            if self.notification_count.get() != initial_count {
                return Poll::Ready(());
            }
            let mut wakers = self.wakers.borrow_mut();
            let index = *waker_index.get_or_insert(wakers.len());
            match wakers.get_mut(index) {
                Some(waker) => waker.clone_from(context.waker()),
                None => wakers.push(context.waker().clone()),
            }
            Poll::Pending
        })
    }
}

/// Lets all requests that arrive during one run of a job share the next run.
#[derive(Default)]
pub(crate) struct RunCounter {
    requested_run: u64,
    started_run: u64,
    completed_run: u64,
}

impl RunCounter {
    /// Returns the run that serves this request, and whether the caller must spawn the task that runs the job.
    pub fn request_run(&mut self) -> (u64, bool) {
        let is_idle = self.is_idle();
        self.requested_run = self.started_run + 1;
        (self.requested_run, is_idle)
    }

    pub fn is_idle(&self) -> bool {
        self.completed_run == self.requested_run
    }

    pub fn is_running(&self) -> bool {
        self.started_run > self.completed_run
    }

    /// The task calls this unless `is_idle`. Otherwise it must end, without a suspension since `complete_run`.
    pub fn start_run(&mut self) {
        self.started_run = self.requested_run;
    }

    pub fn complete_run(&mut self) {
        self.completed_run = self.started_run;
    }

    pub fn is_completed(&self, run: u64) -> bool {
        self.completed_run >= run
    }
}
