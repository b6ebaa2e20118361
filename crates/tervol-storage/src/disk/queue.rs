//! Turns requests and completions into futures.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;
use tervol_protocol::Timestamp;

use super::{DiskCompletion, DiskOperation, DiskOutput, DiskRequest, FileName};
use crate::pacer::Direction;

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
    /// By `Direction`.
    transfer_counts: [TransferCounts; 2],
}

/// The totals of one direction. A failed transfer counts as completed.
#[derive(Clone, Copy, Default)]
pub(crate) struct TransferCounts {
    pub submitted_bytes: u64,
    pub completed_bytes: u64,
}

struct PendingRequest {
    sender: oneshot::Sender<io::Result<DiskOutput>>,
    file: Option<FileName>,
    /// A guest write waits for it.
    is_foreground: bool,
    direction: Direction,
    transfer_bytes: u64,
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

    /// Wakes the future that waits for the request, if it still exists.
    pub fn complete(&self, completion: DiskCompletion) {
        let mut state = self.0.borrow_mut();
        let Some(request) = state.pending_requests.remove(&completion.id) else { return };
        if request.file.is_some() {
            state.last_completion_time = None;
        }
        state.transfer_counts[request.direction as usize].completed_bytes += request.transfer_bytes;
        drop(state);
        let _ = request.sender.send(completion.result);
    }

    /// Queues `operation` at once. Dropping the future does not cancel it.
    pub fn submit(&self, operation: DiskOperation) -> impl Future<Output = io::Result<DiskOutput>> + use<> {
        let (sender, receiver) = oneshot::channel();
        let mut state = self.0.borrow_mut();
        let id = state.next_id;
        state.next_id += 1;
        let file = operation.get_file();
        let is_redirected =
            matches!(operation, DiskOperation::Write { file: FileName::Data { .. }, is_durable: true, .. });
        let is_foreground = is_redirected || file == Some(FileName::Wal);
        let direction =
            if matches!(operation, DiskOperation::Write { .. }) { Direction::Write } else { Direction::Read };
        let transfer_bytes = operation.get_transfer_bytes() as u64;
        state.transfer_counts[direction as usize].submitted_bytes += transfer_bytes;
        let request = PendingRequest { sender, file, is_foreground, direction, transfer_bytes, start_time: None };
        state.pending_requests.insert(id, request);
        state.requests.push_back(DiskRequest { id, operation });
        async move { receiver.await.unwrap_or_else(|_| Err(io::Error::other("the disk queue was dropped"))) }
    }

    /// Timestamps the events since the last call. Using the later time keeps a process pause from counting as a stall.
    pub(crate) fn record_time(&self, now: Timestamp) {
        let mut state = self.0.borrow_mut();
        state.last_completion_time.get_or_insert(now);
        for request in state.pending_requests.values_mut().rev().take_while(|request| request.start_time.is_none()) {
            request.start_time = Some(now);
        }
    }

    /// By `Direction`.
    pub(crate) fn get_transfer_counts(&self) -> [TransferCounts; 2] {
        self.0.borrow().transfer_counts
    }

    pub(crate) fn get_stall_duration(&self, now: Timestamp) -> Duration {
        let state = self.0.borrow();
        let get_age = |time: Option<Timestamp>| time.map_or(Duration::ZERO, |time| now - time);
        let mut requests = state.pending_requests.values().filter(|request| request.file.is_some());
        let oldest_age = get_age(requests.clone().next().and_then(|request| request.start_time));
        let wal_request = requests.find(|request| request.is_foreground);
        let wal_age = get_age(wal_request.and_then(|request| request.start_time));
        let silence = oldest_age.min(get_age(state.last_completion_time));
        wal_age.max(silence).max(oldest_age.saturating_sub(SLOW_REQUEST_GRACE))
    }
}
