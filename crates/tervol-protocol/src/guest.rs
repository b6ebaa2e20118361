//! Messages between a gateway and a primary.
//!
//! A stream is one numbered sequence of requests and one of replies. A gap in either ends the stream: the gateway
//! opens the next one and resends its unanswered requests, so a delayed duplicate is never sequenced.

use serde::{Deserialize, Serialize};

use crate::{AttachmentGeneration, Epoch, Payload, Position, VolumeConfig, VolumeId};

/// Limits on the unanswered requests of one stream. The bytes are those read or written.
pub const MAX_STREAM_REQUESTS: usize = 1024;
pub const MAX_STREAM_BYTES: u64 = 32 << 20;

/// Later streams compare greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId {
    pub epoch: Epoch,
    pub generation: AttachmentGeneration,
    /// Incremented by the gateway for every stream that it opens.
    pub sequence: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GuestRequest {
    pub volume_id: VolumeId,
    pub stream_id: StreamId,
    pub body: GuestRequestBody,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GuestRequestBody {
    /// Idempotent. Answered by `Opened` once the attachment is saved, and by `Waiting` until then.
    Open { last_saved: Position },
    /// Like `Open`, for the config's standby. The stream can only read.
    OpenStandby,
    /// `sequence` counts from 1 within the stream. The gateway never has two overlapping writes or trims in flight.
    Operation { sequence: u64, operation: Operation },
    /// Answered by `Pong`, unless a request is missing.
    Ping { request_count: u64 },
    /// Requests queue in the gateway: for the volume's limits, or else for answers. Repeated, and not answered.
    Backlog { is_at_limit: bool },
    /// Answered by `Size`, in any state of the stream.
    GetSize { query_id: u64 },
}

/// Offsets and lengths are in bytes and need no alignment. Lengths are not zero.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Operation {
    /// Returns all blocks that the range touches.
    Read {
        offset: u64,
        length: u64,
    },
    Write {
        offset: u64,
        payload: Payload,
    },
    /// Makes the range read as zeros and frees its whole blocks. A range that has a partial block lies within that
    /// block.
    Trim {
        offset: u64,
        length: u64,
    },
    /// Describes all blocks that the range touches, or a prefix of them.
    GetAllocation {
        offset: u64,
        length: u64,
    },
    /// For snapshots only. Like `GetAllocation`, but `has_data` means written or trimmed in only one of the snapshot and
    /// `base_id`.
    GetChanges {
        offset: u64,
        length: u64,
        base_id: crate::SnapshotId,
    },
}

impl Operation {
    /// Returns the offset and the length.
    pub fn get_range(&self) -> (u64, u64) {
        match *self {
            Self::Write { offset, ref payload } => (offset, payload.data.len() as u64),
            Self::Read { offset, length }
            | Self::Trim { offset, length }
            | Self::GetAllocation { offset, length }
            | Self::GetChanges { offset, length, .. } => (offset, length),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GuestReply {
    pub volume_id: VolumeId,
    pub stream_id: StreamId,
    pub body: GuestReplyBody,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GuestReplyBody {
    Opened,
    /// The primary is alive but cannot serve yet.
    Waiting,
    /// `reply_sequence` counts from 1 within the stream; replies need not follow request order.
    Completed {
        reply_sequence: u64,
        sequence: u64,
        /// A saved record of the stream's epoch. `result` depends on no later one. Zero for a standby.
        saved_lsn: crate::Lsn,
        result: Result<OperationOutput, OperationError>,
    },
    Pong {
        reply_count: u64,
    },
    /// The stream lost a request or was superseded.
    StreamClosed,
    /// The server is not the primary of the stream's epoch, or not yet.
    NotPrimary,
    /// A later attachment exists.
    Fenced,
    /// From a former primary, unasked and for any stream: the config of the latest election.
    Redirect(#[serde(with = "crate::encoding::tagged_bytes")] Box<VolumeConfig>),
    /// At least the size of every resize that has returned.
    Size {
        query_id: u64,
        size_bytes: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum OperationOutput {
    /// The write or trim is durable on two in-sync replicas.
    Saved(Position),
    Blocks(Payload),
    Allocation(Vec<AllocationRun>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AllocationRun {
    pub block_count: u64,
    /// False if the blocks read as zeros.
    pub has_data: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum OperationError {
    #[error("offset={offset} length={length} is outside the volume or exceeds a request limit")]
    InvalidRange { offset: u64, length: u64 },
    #[error("a replica's disk is full")]
    NoSpace,
    /// Nothing was written; the gateway resends the request.
    #[error("the payload does not match its checksums")]
    ChecksumMismatch,
    #[error("no reachable replica has an intact copy of a requested block")]
    Unreadable,
}
