//! Single-threaded synchronization between tasks.

use event_listener::Event;

/// A condition variable.
#[derive(Default)]
pub(crate) struct Signal(Event);

impl Signal {
    pub fn notify_all(&self) {
        self.0.notify(usize::MAX);
    }

    pub async fn wait_until(&self, mut condition: impl FnMut() -> bool) {
        while !condition() {
            self.0.listen().await;
        }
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

    /// Returns false if no run is requested. The task then ends, without a suspension since `complete_run`.
    pub fn start_run(&mut self) -> bool {
        self.started_run = self.requested_run;
        !self.is_idle()
    }

    pub fn complete_run(&mut self) {
        self.completed_run = self.started_run;
    }

    pub fn is_completed(&self, run: u64) -> bool {
        self.completed_run >= run
    }
}
