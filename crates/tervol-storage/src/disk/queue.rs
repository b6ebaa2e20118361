//! Turns requests and completions into futures.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io;
use std::rc::Rc;

use futures::channel::oneshot;
use rustc_hash::FxHashMap;

use super::{DiskCompletion, DiskOperation, DiskOutput, DiskRequest};

/// The store pushes requests; an executor polls and completes them. The store bounds their number.
#[derive(Clone, Default)]
pub struct DiskQueue(Rc<RefCell<QueueState>>);

#[derive(Default)]
struct QueueState {
    next_id: u64,
    requests: VecDeque<DiskRequest>,
    senders: FxHashMap<u64, oneshot::Sender<io::Result<DiskOutput>>>,
}

impl DiskQueue {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn poll_request(&self) -> Option<DiskRequest> {
        self.0.borrow_mut().requests.pop_front()
    }

    /// Wakes the future that waits for the request, if it still exists.
    pub fn complete(&self, completion: DiskCompletion) {
        let sender = self.0.borrow_mut().senders.remove(&completion.id);
        if let Some(sender) = sender {
            let _ = sender.send(completion.result);
        }
    }

    /// Queues `operation` at once. Dropping the future does not cancel it.
    pub fn submit(&self, operation: DiskOperation) -> impl Future<Output = io::Result<DiskOutput>> + use<> {
        let (sender, receiver) = oneshot::channel();
        let mut state = self.0.borrow_mut();
        let id = state.next_id;
        state.next_id += 1;
        state.senders.insert(id, sender);
        state.requests.push_back(DiskRequest { id, operation });
        async move { receiver.await.unwrap_or_else(|_| Err(io::Error::other("the disk queue was dropped"))) }
    }
}
