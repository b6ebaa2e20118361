//! Totals since the process started, for metrics.

use serde::Serialize;

use crate::IoRequest;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, derive_more::AddAssign)]
pub struct Counters {
    /// From the arrival of a client's request to its result. Only the runtime, which has a clock, sets it.
    #[serde(flatten)]
    pub guest_latency: tervol_protocol::GuestLatency,
    pub read_requests: u64,
    pub read_bytes: u64,
    pub write_requests: u64,
    pub write_bytes: u64,
    pub trim_requests: u64,
    pub flush_requests: u64,
    pub allocation_requests: u64,
    /// Requests that completed with an error.
    pub failed_requests: u64,
    /// Writes and trims that waited for an earlier, overlapping one.
    pub overlapping_operations: u64,
    /// Waiting writes that were never sent, because the next write covered them.
    pub coalesced_writes: u64,
    /// Operations that were unanswered when their stream ended.
    pub resent_operations: u64,
    pub checksum_mismatches: u64,
    pub opened_streams: u64,
    pub reply_gaps: u64,
    /// Duplicates, and replies of an earlier stream or attachment.
    pub stale_replies: u64,
    pub primary_suspicions: u64,
    /// Times that a reader of a snapshot turned to another replica.
    pub reader_failovers: u64,
    pub attachments: u64,
    pub fenced_attachments: u64,
    /// Handoffs that this gateway completed as the destination.
    pub takeovers: u64,
    /// Requests that arrived while their volume's window was full.
    pub restricted_requests: u64,
    /// Times that a request stayed in its socket for lack of memory. Only the runtime sets it.
    pub memory_waits: u64,
}

impl Counters {
    /// Returns the request's offset and length.
    pub(crate) fn count_request(&mut self, request: &IoRequest) -> (u64, u64) {
        let (request_count, byte_count, offset, length) = match *request {
            IoRequest::Read { offset, length } => (&mut self.read_requests, Some(&mut self.read_bytes), offset, length),
            IoRequest::Write { offset, ref data } => {
                (&mut self.write_requests, Some(&mut self.write_bytes), offset, data.len() as u64)
            }
            IoRequest::WriteZeros { offset, length } => {
                (&mut self.write_requests, Some(&mut self.write_bytes), offset, length)
            }
            IoRequest::Trim { offset, length } => (&mut self.trim_requests, None, offset, length),
            IoRequest::GetAllocation { offset, length } | IoRequest::GetChanges { offset, length, .. } => {
                (&mut self.allocation_requests, None, offset, length)
            }
            IoRequest::Flush => (&mut self.flush_requests, None, 0, 0),
        };
        *request_count += 1;
        if let Some(byte_count) = byte_count {
            *byte_count = byte_count.saturating_add(length);
        }
        (offset, length)
    }
}

/// The time for which at least one operation of a volume has waited in the gateway, by cause.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ThrottledTime {
    /// For the volume's `IoLimits`.
    pub limit_duration: std::time::Duration,
    /// For the answers to earlier operations, or for a primary.
    pub backlog_duration: std::time::Duration,
}
