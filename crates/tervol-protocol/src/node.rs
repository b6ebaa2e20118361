//! The interface between a node's logic and whatever performs its I/O: a real process or the simulator.

#[cfg(test)]
mod tests;
mod validation;

use serde::{Deserialize, Serialize};

use crate::{
    ControlCommand, ControlRequest, Fenced, FollowerMessage, GuestReply, GuestRequest, NodeId, PrimaryMessage,
    RepairMessage, ShardKey, Timestamp, VolumeId,
};

/// Any message may be lost, delayed, duplicated or reordered without harm to safety.
///
/// A frame is the postcard encoding of this type, whose layout each [`crate::ClusterVersion`] fixes: see [`crate::wire`].
/// Control messages and configs are embedded in the tagged encoding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    GuestRequest(GuestRequest),
    GuestReply(GuestReply),
    ReaderRequest(crate::ReaderRequest),
    ReaderReply(crate::ReaderReply),
    Primary(Fenced<PrimaryMessage>),
    Follower(Fenced<FollowerMessage>),
    Repair(RepairMessage),
    ControlRequest(#[serde(with = "crate::encoding::tagged_bytes")] Box<ControlRequest>),
    ControlCommand(#[serde(with = "crate::encoding::tagged_bytes")] Box<ControlCommand>),
    /// From a [`crate::PeerMonitor`] to a server. Neither it nor its answer has a state, so both may overtake data.
    Ping,
    Pong,
    /// Between servers, to measure the foreground lane. `send_time` is on the clock of the `Echo`'s sender.
    Echo {
        send_time: std::time::Duration,
        /// Empty except in a test of the link's rate.
        padding: crate::Payload,
    },
    EchoReply {
        send_time: std::time::Duration,
        padding_bytes: u64,
    },
    /// The volume's guest waits for each reply, so the receiver should poll for its messages. The transport consumes it.
    PollHint {
        volume_id: VolumeId,
    },
}

impl Message {
    /// Returns `None` for a message that concerns no volume's replicas.
    pub fn find_shard_key(&self) -> Option<ShardKey> {
        match self {
            Self::ReaderReply(reply) => Some(reply.volume_id.get_shard_key()),
            _ => self.find_volume_id().map(VolumeId::get_shard_key),
        }
    }

    /// Returns the volume whose share of a connection this message uses. Messages without one have a common share.
    pub fn find_volume_id(&self) -> Option<VolumeId> {
        match self {
            Self::GuestRequest(GuestRequest { volume_id, .. })
            | Self::GuestReply(GuestReply { volume_id, .. })
            | Self::ReaderRequest(crate::ReaderRequest { volume_id, .. })
            | Self::PollHint { volume_id }
            | Self::Primary(Fenced { volume_id, .. })
            | Self::Follower(Fenced { volume_id, .. })
            | Self::Repair(RepairMessage::Request { volume_id, .. } | RepairMessage::Reply { volume_id, .. }) => {
                Some(*volume_id)
            }
            _ => None,
        }
    }
}

/// A traffic class, from the most urgent one. Each lane between two nodes is a separate connection, so bulk data never
/// queues ahead of a guest request, and no data ahead of a control message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    Control,
    Foreground,
    Log,
    Base,
}

impl Lane {
    pub const ALL: [Self; 4] = [Self::Control, Self::Foreground, Self::Log, Self::Base];

    /// Returns the differentiated services code point of the lane's packets: CS5, AF21, the default and CS1.
    pub fn get_dscp(self) -> u8 {
        match self {
            Self::Control => 40,
            Self::Foreground => 18,
            Self::Log => 0,
            Self::Base => 8,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NetworkOutput {
    Send {
        destination: NodeId,
        lane: Lane,
        message: Message,
    },
    /// The volume's queued messages to `destination` belong to an ended stream or epoch, and need not be sent.
    Discard {
        destination: NodeId,
        volume_id: VolumeId,
    },
    /// Precedes the first message to a server that may not have connected to this node.
    SetAddress {
        node_id: NodeId,
        address: String,
    },
}

impl NetworkOutput {
    pub fn build_ping(destination: NodeId) -> Self {
        Self::Send { destination, lane: Lane::Control, message: Message::Ping }
    }

    pub fn build_pong(destination: NodeId) -> Self {
        Self::Send { destination, lane: Lane::Control, message: Message::Pong }
    }
}

/// The driver delivers a batch of inputs, calls `advance` once, then drains the outputs.
pub trait Node {
    fn handle_message(&mut self, now: Timestamp, source: NodeId, message: Message);

    /// Bytes have arrived from `source` that complete no message. On a slow link, only they show that it is alive.
    fn handle_partial_message(&mut self, _now: Timestamp, _source: NodeId) {}

    /// The foreground connection to `peer` was reset or refused.
    fn handle_disconnect(&mut self, now: Timestamp, peer: NodeId);

    /// Performs all work that is due, and returns the latest time at which it must be called again.
    fn advance(&mut self, now: Timestamp) -> Timestamp;

    fn poll_network_output(&mut self) -> Option<NetworkOutput>;
}
