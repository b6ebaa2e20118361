//! The timing of a slow disk: it serves one request at a time, in the order of arrival.

use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

type Completion = Box<dyn FnOnce() + Send>;

pub(super) struct ServiceQueue {
    bytes_per_second: u64,
    /// Follows the service of each request, and does not delay the next one.
    latency: Duration,
    /// When the last request completes.
    idle_time: Instant,
    /// Bounded by the requests that the node keeps in flight.
    sender: mpsc::Sender<(Instant, Completion)>,
}

impl ServiceQueue {
    /// Queued requests still complete after the result is dropped.
    pub fn start(bytes_per_second: u64, latency: Duration) -> Self {
        let (sender, receiver) = mpsc::channel::<(Instant, Completion)>();
        thread::spawn(move || {
            for (completion_time, completion) in receiver {
                thread::sleep(completion_time.saturating_duration_since(Instant::now()));
                completion();
            }
        });
        Self { bytes_per_second, latency, idle_time: Instant::now(), sender }
    }

    pub fn push_request(&mut self, byte_count: u64, completion: Completion) {
        let service_time = Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second as f64);
        self.idle_time = self.idle_time.max(Instant::now()) + service_time;
        self.sender
            .send((self.idle_time + self.latency, completion))
            .expect("the thread runs until the sender is dropped");
    }
}
