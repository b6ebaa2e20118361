//! Which nodes reach a controller that is not the leader, and which of them reach no leader.
//!
//! A node without a leader writes a report on each connection whose hello it awaits. The absence of a connection at the
//! leader would be weaker evidence, because a follower notices a dead node much later.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use tervol_protocol::{ClusterVersion, Message, NodeId};

use crate::network::frame::Frame;

/// Constant, because nodes may differ in their failure timeouts.
pub(super) const REPORT_INTERVAL: Duration = Duration::from_millis(250);
const REPORT_VALIDITY: Duration = REPORT_INTERVAL.saturating_mul(3);
pub(super) const REPORT_BYTES: usize = 5;

/// Returns the frame of a `Pong`, because a report may cross the hello of a new leader.
pub(super) fn encode_report() -> [u8; REPORT_BYTES] {
    let mut bytes = Vec::new();
    let frame = Frame::new(Message::Pong, ClusterVersion::FIRST).expect("every version has `Pong`");
    frame.split_into_parts(0, |part| part.encode(&mut bytes));
    bytes.try_into().expect("a `Pong` has a length and a tag")
}

#[derive(Default)]
struct StandbyNode {
    connection_count: usize,
    report_time: Option<Instant>,
}

/// The nodes that await this controller's hello.
#[derive(Clone, Default)]
pub struct StandbyNodes(Arc<Mutex<BTreeMap<NodeId, StandbyNode>>>);

impl StandbyNodes {
    /// Returns each node, and whether it has just reported that it has no leader.
    pub fn list_nodes(&self) -> Vec<(NodeId, bool)> {
        let is_leaderless = |node: &StandbyNode| node.report_time.is_some_and(|time| time.elapsed() < REPORT_VALIDITY);
        self.lock_nodes().iter().map(|(node_id, node)| (*node_id, is_leaderless(node))).collect()
    }

    pub(super) fn add_connection(&self, node_id: NodeId) -> StandbyConnection<'_> {
        self.lock_nodes().entry(node_id).or_default().connection_count += 1;
        StandbyConnection { nodes: self, node_id }
    }

    fn lock_nodes(&self) -> MutexGuard<'_, BTreeMap<NodeId, StandbyNode>> {
        self.0.lock().expect("no task panics while it holds the standby nodes")
    }
}

/// Counts until it is dropped.
pub(super) struct StandbyConnection<'a> {
    nodes: &'a StandbyNodes,
    node_id: NodeId,
}

impl StandbyConnection<'_> {
    pub fn record_report(&self) {
        self.nodes.lock_nodes().entry(self.node_id).or_default().report_time = Some(Instant::now());
    }
}

impl Drop for StandbyConnection<'_> {
    fn drop(&mut self) {
        let mut nodes = self.nodes.lock_nodes();
        let node = nodes.entry(self.node_id).or_default();
        node.connection_count -= 1;
        if node.connection_count == 0 {
            nodes.remove(&self.node_id);
        }
    }
}
