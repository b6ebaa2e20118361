//! The interface between a node's logic and whatever performs its I/O: a real process or the simulator.

use serde::{Deserialize, Serialize};

use crate::{
    ControlCommand, ControlRequest, Fenced, FollowerMessage, GuestReply, GuestRequest, NodeId, PrimaryMessage,
    RepairMessage, Timestamp,
};

/// Any message may be lost, delayed, duplicated or reordered without harm to safety.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    GuestRequest(GuestRequest),
    GuestReply(GuestReply),
    ReaderRequest(crate::ReaderRequest),
    ReaderReply(crate::ReaderReply),
    Primary(Fenced<PrimaryMessage>),
    Follower(Fenced<FollowerMessage>),
    Repair(RepairMessage),
    ControlRequest(Box<ControlRequest>),
    ControlCommand(Box<ControlCommand>),
}

/// Each lane between two nodes is a separate connection, so bulk data never queues ahead of a guest request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    Foreground,
    Log,
    Base,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NetworkOutput {
    Send {
        destination: NodeId,
        lane: Lane,
        message: Message,
    },
    /// Precedes the first message to a server that may not have connected to this node.
    SetAddress {
        node_id: NodeId,
        address: String,
    },
}

/// The driver delivers a batch of inputs, calls `advance` once, then drains the outputs.
pub trait Node {
    fn handle_message(&mut self, now: Timestamp, source: NodeId, message: Message);

    /// The foreground connection to `peer` was reset or refused.
    fn handle_disconnect(&mut self, now: Timestamp, peer: NodeId);

    /// Performs all work that is due, and returns the latest time at which it must be called again.
    fn advance(&mut self, now: Timestamp) -> Timestamp;

    fn poll_network_output(&mut self) -> Option<NetworkOutput>;
}
