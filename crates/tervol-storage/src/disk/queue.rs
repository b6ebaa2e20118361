//! Turns requests and completions into futures.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;
use tervol_protocol::Timestamp;

use super::{DiskCompletion, DiskOperation, DiskOutput, DiskRequest, FileName};

/// While other requests complete, one outside the WAL counts as stalled only after this time: a flush may take seconds.
const SLOW_REQUEST_GRACE: Duration = Duration::from_secs(8);

/// The store pushes requests; an executor polls and completes them. The store bounds their number.
#[derive(Clone, Default)]
pub struct DiskQueue(Rc<RefCell<QueueState>>);

#[derive(Default)]
struct QueueState {
    next_id: u64,
    requests: VecDeque<DiskRequest>,
    pending_requests: BTreeMap<u64, PendingRequest>,
    last_completion_time: Option<Timestamp>,
    /// The pending requests that a guest write waits for.
    foreground_ids: BTreeSet<u64>,
    /// When any write last completed.
    foreground_progress_time: Option<Timestamp>,
    /// As of the last `record_time`.
    own_progress: DiskProgress,
    /// Of the other queues on the same disk.
    other_progress: DiskProgress,
}

/// The times of the last completions in one queue, or in any of several.
#[derive(Clone, Copy, Default)]
pub(crate) struct DiskProgress {
    request_time: Timestamp,
    write_time: Timestamp,
}

impl DiskProgress {
    pub fn merge_progress(self, other: Self) -> Self {
        Self {
            request_time: self.request_time.max(other.request_time),
            write_time: self.write_time.max(other.write_time),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Read,
    Write,
}

struct PendingRequest {
    sender: oneshot::Sender<io::Result<DiskOutput>>,
    file: Option<FileName>,
    /// No guest waits for it.
    is_background: bool,
    direction: Direction,
    start_time: Option<Timestamp>,
}

impl DiskQueue {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn poll_request(&self) -> Option<DiskRequest> {
        self.0.borrow_mut().requests.pop_front()
    }

    /// Counts the reads that no executor has polled yet.
    pub(super) fn count_queued_reads(&self) -> usize {
        self.0
            .borrow()
            .requests
            .iter()
            .filter(|request| matches!(request.operation, DiskOperation::Read { .. }))
            .count()
    }

    /// Returns whether a write that somebody waits for, such as one to the WAL, is not yet polled.
    pub fn has_queued_durable_write(&self) -> bool {
        self.0
            .borrow()
            .requests
            .iter()
            .any(|request| matches!(request.operation, DiskOperation::Write { is_durable: true, .. }))
    }

    /// Returns whether a queued request would change the directory.
    pub fn has_queued_change(&self) -> bool {
        use DiskOperation::{Open, PunchHole, Remove, Write};
        self.0.borrow().requests.iter().any(|request| {
            matches!(
                request.operation,
                Open { should_create: true, .. } | Write { .. } | PunchHole { .. } | Remove { .. }
            )
        })
    }

    /// Wakes the future that waits for the request, if it still exists.
    pub fn complete(&self, completion: DiskCompletion) {
        let mut state = self.0.borrow_mut();
        let Some(request) = state.pending_requests.remove(&completion.id) else { return };
        if request.file.is_some() {
            state.last_completion_time = None;
        }
        state.foreground_ids.remove(&completion.id);
        if request.direction == Direction::Write {
            state.foreground_progress_time = None;
        }
        drop(state);
        let _ = request.sender.send(completion.result);
    }

    /// Queues `operation` at once. Dropping the future does not cancel it.
    pub fn submit(&self, operation: DiskOperation) -> impl Future<Output = io::Result<DiskOutput>> + use<> {
        self.push_request(operation, false)
    }

    pub(super) fn is_background_request(&self, id: u64) -> bool {
        self.0.borrow().pending_requests.get(&id).is_some_and(|request| request.is_background)
    }

    pub(super) fn push_request(
        &self,
        operation: DiskOperation,
        is_background: bool,
    ) -> impl Future<Output = io::Result<DiskOutput>> + use<> {
        let (sender, receiver) = oneshot::channel();
        let mut state = self.0.borrow_mut();
        let id = state.next_id;
        state.next_id += 1;
        let file = operation.get_file();
        let is_redirected =
            matches!(operation, DiskOperation::Write { file: FileName::Data { .. }, is_durable: true, .. });
        if is_redirected || file == Some(FileName::Wal) {
            state.foreground_ids.insert(id);
        }
        let direction =
            if matches!(operation, DiskOperation::Write { .. }) { Direction::Write } else { Direction::Read };
        let request = PendingRequest { sender, file, is_background, direction, start_time: None };
        state.pending_requests.insert(id, request);
        state.requests.push_back(DiskRequest { id, operation });
        async move { receiver.await.unwrap_or_else(|_| Err(io::Error::other("the disk queue was dropped"))) }
    }

    /// Timestamps the events since the last call. Using the later time keeps a process pause from counting as a stall.
    pub(crate) fn record_time(&self, now: Timestamp) {
        let mut state = self.0.borrow_mut();
        let request_time = *state.last_completion_time.get_or_insert(now);
        let write_time = *state.foreground_progress_time.get_or_insert(now);
        state.own_progress = DiskProgress { request_time, write_time };
        for request in state.pending_requests.values_mut().rev().take_while(|request| request.start_time.is_none()) {
            request.start_time = Some(now);
        }
    }

    /// Returns whether a request that a guest write waits for is outstanding.
    pub(crate) fn has_foreground_write(&self) -> bool {
        !self.0.borrow().foreground_ids.is_empty()
    }

    pub(crate) fn get_progress(&self) -> DiskProgress {
        self.0.borrow().own_progress
    }

    pub(crate) fn set_other_progress(&self, progress: DiskProgress) {
        self.0.borrow_mut().other_progress = progress;
    }

    pub(crate) fn get_stall_duration(&self, now: Timestamp) -> Duration {
        let state = self.0.borrow();
        let get_age = |time: Option<Timestamp>| time.map_or(Duration::ZERO, |time| now - time);
        let oldest_request = state.pending_requests.values().find(|request| request.file.is_some());
        let oldest_age = get_age(oldest_request.and_then(|request| request.start_time));
        // A disk that completes writes is busy, in whatever order it serves them.
        let wal_request = state.foreground_ids.first().map(|id| &state.pending_requests[id]);
        let wal_age =
            get_age(wal_request.and_then(|request| request.start_time)).min(get_age(state.foreground_progress_time));
        let silence = oldest_age.min(get_age(state.last_completion_time));
        // The requests of this queue may wait behind those of another queue.
        let wal_age = wal_age.min(now - state.other_progress.write_time);
        let silence = silence.min(now - state.other_progress.request_time);
        // This includes computations, for which a write can wait too.
        let max_age = get_age(state.pending_requests.values().next().and_then(|request| request.start_time));
        wal_age.max(silence).max(max_age.saturating_sub(SLOW_REQUEST_GRACE))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::{PAGE_SIZE, allocate_zeroed_buffer};

    fn submit_wal_write(queue: &DiskQueue) {
        let data = allocate_zeroed_buffer(PAGE_SIZE).freeze();
        drop(queue.submit(DiskOperation::Write { file: FileName::Wal, offset: 0, data, is_durable: true }));
    }

    /// Submits 100 WAL writes, completes `ids` at intervals of 100 ms, and returns the stall duration after the last one.
    fn measure_stall(ids: std::ops::Range<u64>) -> Duration {
        let queue = DiskQueue::new();
        let mut now = Timestamp::default();
        for _ in 0..100 {
            submit_wal_write(&queue);
        }
        for id in ids {
            queue.record_time(now);
            now = now + Duration::from_millis(100);
            queue.complete(DiskCompletion { id, result: Ok(DiskOutput::Done) });
        }
        queue.record_time(now);
        queue.get_stall_duration(now + Duration::from_millis(50))
    }

    #[test]
    fn count_a_stall_of_a_computation_after_the_grace_period() {
        let queue = DiskQueue::new();
        assert!(futures::FutureExt::now_or_never(queue.compute(|| ())).is_none());
        queue.record_time(Timestamp::default());
        assert_eq!(queue.get_stall_duration(Timestamp(SLOW_REQUEST_GRACE)), Duration::ZERO);
        assert_eq!(queue.get_stall_duration(Timestamp(SLOW_REQUEST_GRACE * 2)), SLOW_REQUEST_GRACE);
    }

    #[test]
    fn count_no_stall_while_a_long_queue_advances() {
        assert_eq!(measure_stall(0..15), Duration::from_millis(50));
    }

    #[test]
    fn count_no_stall_behind_the_writes_of_another_queue() {
        let queues = [DiskQueue::new(), DiskQueue::new()];
        let get_time = |milliseconds| Timestamp::default() + Duration::from_millis(milliseconds);
        for queue in &queues {
            submit_wal_write(queue);
            queue.record_time(get_time(0));
        }
        queues[1].complete(DiskCompletion { id: 0, result: Ok(DiskOutput::Done) });
        queues[1].record_time(get_time(900));
        queues[0].set_other_progress(queues[1].get_progress());
        assert_eq!(queues[0].get_stall_duration(get_time(1000)), Duration::from_millis(100));
        // An idle queue shows no progress, so it hides no stall.
        queues[1].record_time(get_time(2000));
        queues[0].set_other_progress(queues[1].get_progress());
        assert_eq!(queues[0].get_stall_duration(get_time(2000)), Duration::from_millis(1100));
    }

    #[test]
    fn count_a_stall_of_an_overtaken_write_only_after_the_grace_period() {
        assert_eq!(measure_stall(1..16), Duration::from_millis(50));
        assert_eq!(measure_stall(1..96), Duration::from_millis(1550));
    }
}
