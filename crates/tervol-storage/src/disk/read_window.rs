//! Bounds the large reads on the device.
//!
//! A device tends to finish all reads of a deep queue at once, and then idles while they are sent. In a short queue they
//! finish in order, and delay small requests less. See `journal/read-path.md`.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::{DiskOperation, DiskRequest};

const MIN_LARGE_READ_BYTES: usize = 128 << 10;
const MIN_WINDOW_BYTES: usize = 2 << 20;
/// A device with a long latency gets the window that this rate needs.
const BYTES_PER_SECOND: f64 = 3e9;

struct StartedRead {
    id: u64,
    length: usize,
    start_time: Instant,
}

#[derive(Default)]
pub(super) struct ReadWindow {
    /// The store bounds their number.
    waiting_reads: VecDeque<DiskRequest>,
    started_reads: Vec<StartedRead>,
    /// The minimum of all time, so that a queue on the device never enlarges the window.
    min_latency: Option<Duration>,
}

impl ReadWindow {
    /// Keeps a large read for [`Self::start_read`], and returns any other request.
    pub fn intercept_request(&mut self, request: DiskRequest) -> Option<DiskRequest> {
        if !matches!(request.operation, DiskOperation::Read { length: MIN_LARGE_READ_BYTES.., .. }) {
            return Some(request);
        }
        self.waiting_reads.push_back(request);
        None
    }

    /// Returns the oldest waiting read if the window is not full.
    pub fn start_read(&mut self, get_time: impl FnOnce() -> Instant) -> Option<DiskRequest> {
        let request = self.waiting_reads.pop_front_if(|_| {
            let latency_bytes = (self.min_latency.unwrap_or_default().as_secs_f64() * BYTES_PER_SECOND) as usize;
            self.started_reads.iter().map(|read| read.length).sum::<usize>() < latency_bytes.max(MIN_WINDOW_BYTES)
        })?;
        let length = request.operation.get_transfer_bytes();
        self.started_reads.push(StartedRead { id: request.id, length, start_time: get_time() });
        Some(request)
    }

    /// Returns whether `id` is that of a large read.
    pub fn record_completion(&mut self, id: u64, get_time: impl FnOnce() -> Instant) -> bool {
        let Some(index) = self.started_reads.iter().position(|read| read.id == id) else { return false };
        let latency = get_time() - self.started_reads.swap_remove(index).start_time;
        self.min_latency = Some(self.min_latency.map_or(latency, |min_latency| min_latency.min(latency)));
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FileName;

    fn build_read(id: u64, length: usize) -> DiskRequest {
        DiskRequest { id, operation: DiskOperation::Read { file: FileName::Wal, offset: 0, length } }
    }

    #[test]
    fn start_large_reads_in_order_within_the_window() {
        for (latency_us, expected_ids) in [(300, 2..3), (2000, 2..7)] {
            let mut window = ReadWindow::default();
            let start = Instant::now();
            let start_reads = |window: &mut ReadWindow| {
                std::iter::from_fn(|| window.start_read(|| start)).map(|request| request.id).collect::<Vec<_>>()
            };
            assert!((0..20).all(|id| window.intercept_request(build_read(id, 1 << 20)).is_none()));
            assert_eq!(start_reads(&mut window), [0, 1]);
            assert!(window.intercept_request(build_read(20, 4096)).is_some());
            window.record_completion(20, || start);
            assert_eq!(start_reads(&mut window), [0; 0]);
            window.record_completion(1, || start + Duration::from_micros(latency_us));
            assert_eq!(start_reads(&mut window), Vec::from_iter(expected_ids.clone()));
            window.record_completion(0, || start + Duration::from_secs(1));
            assert_eq!(start_reads(&mut window), [expected_ids.end], "latency_us={latency_us}");
        }
    }
}
