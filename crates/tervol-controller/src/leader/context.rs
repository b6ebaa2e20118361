//! What the leader lends to its components for one call.

use tervol_protocol::Timestamp;

use super::outbox::Outbox;
use super::servers::ServerTable;
use super::view::ClusterView;
use crate::{ClusterState, Timeouts};

pub(super) struct LeaderContext<'a> {
    pub now: Timestamp,
    pub timeouts: &'a Timeouts,
    pub state: &'a ClusterState,
    pub servers: &'a mut ServerTable,
    pub outbox: &'a mut Outbox,
}

impl LeaderContext<'_> {
    pub fn observe_cluster(&self) -> ClusterView<'_> {
        ClusterView { now: self.now, timeouts: self.timeouts, state: self.state, servers: self.servers }
    }
}

/// The source of nonces, verify IDs and request IDs. The upper half is the term, so no two leaders share a value.
pub(super) struct UniqueIds {
    last_id: u64,
}

impl UniqueIds {
    pub fn new(term: u64) -> Self {
        Self { last_id: term << 32 }
    }

    pub fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }
}
