//! Holds the gateways' queries until a quorum has confirmed this leadership after their arrival.
//!
//! A gateway takes the answer as proof that a snapshot exists or that a size is current, so a deposed leader must give none.

use std::pin::Pin;
use std::time::Duration;

use openraft::ReadPolicy;
use tervol_protocol::{ControlRequest, Message};
use tervol_transport::NetworkEvent;

use super::context::Raft;

/// Further queries are dropped, and their gateways repeat them.
const MAX_WAITING_QUERY_COUNT: usize = 1 << 16;

type Confirmation<'a> = Pin<Box<dyn Future<Output = Vec<NetworkEvent>> + Send + 'a>>;

pub(super) struct QueryGate<'a> {
    raft: &'a Raft,
    timeout: Duration,
    /// They arrived after the start of `confirmation`.
    waiting_queries: Vec<NetworkEvent>,
    confirmation: Option<Confirmation<'a>>,
}

impl<'a> QueryGate<'a> {
    pub fn new(raft: &'a Raft, timeout: Duration) -> Self {
        Self { raft, timeout, waiting_queries: Vec::new(), confirmation: None }
    }

    /// Removes the queries from `events`.
    pub fn hold_queries(&mut self, events: &mut Vec<NetworkEvent>) {
        self.waiting_queries.extend(events.extract_if(.., |event| is_query(event)));
        self.waiting_queries.truncate(MAX_WAITING_QUERY_COUNT);
    }

    /// Returns the next batch of queries, which is empty if its confirmation has failed. Cancel-safe.
    pub async fn receive_confirmed_queries(&mut self) -> Vec<NetworkEvent> {
        if self.confirmation.is_none() && !self.waiting_queries.is_empty() {
            let queries = std::mem::take(&mut self.waiting_queries);
            let is_confirmed = is_leadership_confirmed(self.raft, self.timeout);
            self.confirmation = Some(Box::pin(async { if is_confirmed.await { queries } else { Vec::new() } }));
        }
        let Some(confirmation) = &mut self.confirmation else { return std::future::pending().await };
        let queries = confirmation.await;
        self.confirmation = None;
        queries
    }
}

/// If it returns true, the applied state includes every command that was committed before the call.
pub(super) async fn is_leadership_confirmed(raft: &Raft, timeout: Duration) -> bool {
    matches!(tokio::time::timeout(timeout, raft.ensure_linearizable(ReadPolicy::ReadIndex)).await, Ok(Ok(_)))
}

fn is_query(event: &NetworkEvent) -> bool {
    let NetworkEvent::Message { message: Message::ControlRequest(request), .. } = event else { return false };
    matches!(**request, ControlRequest::ListSnapshots { .. } | ControlRequest::ListVolumes { .. })
}
