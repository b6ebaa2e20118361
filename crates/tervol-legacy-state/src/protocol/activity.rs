//! What gateways and servers measure of each volume's I/O. The controller joins both into the parts of its latency.

use serde::{Deserialize, Serialize};

use crate::protocol::{AttachmentGeneration, GatewayInstance, NbdPeer, VolumeId};

/// An attachment that the controllers record for a gateway, possibly for an earlier process of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordedAttachment {
    pub volume_id: VolumeId,
    pub generation: AttachmentGeneration,
    pub writers: Vec<NbdPeer>,
    pub is_multi_writer: bool,
}

/// Ends an attachment that an earlier process of the gateway has left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    pub volume_id: VolumeId,
    pub generation: AttachmentGeneration,
    pub instance: GatewayInstance,
    /// The only writer can never reconnect. Otherwise the release fences the gateway.
    pub has_writer_exited: bool,
}
