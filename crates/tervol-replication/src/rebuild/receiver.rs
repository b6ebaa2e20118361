//! The learner's end of the base lane.
//!
//! Chunks are small to keep network queues short, and are joined up to `BATCH_BYTES` to save disk requests.

use std::ops::Range;
use std::time::Duration;

use tervol_protocol::{
    BlockVersions, ChunkFlow, ChunkReceipt, Fenced, FollowerMessage, Message, ServerId, Session, Timestamp,
};

use super::copy_tracker::CopyTracker;
use super::versions;
use crate::local_state::LocalState;
use crate::server::link_shaper::{BulkMessage, Direction};
use crate::{Context, Job, JobTag};

const BATCH_BYTES: u64 = 256 << 10;
const MAX_BATCH_DELAY: Duration = Duration::from_millis(100);

/// Consecutive chunks that wait to be merged together.
struct Batch {
    sender: ServerId,
    sequences: Range<u64>,
    chunks: Vec<BlockVersions>,
    byte_count: u64,
    start_time: Timestamp,
    is_last_of_read: bool,
}

pub(crate) struct BaseReceiver {
    session: Session,
    batch: Option<Batch>,
    pub copy_tracker: CopyTracker,
}

impl BaseReceiver {
    pub fn new(session: Session) -> Self {
        Self { session, batch: None, copy_tracker: CopyTracker::default() }
    }

    pub fn handle_chunk(
        &mut self,
        local: &LocalState,
        context: &mut Context,
        sender: ServerId,
        sequence: u64,
        versions: BlockVersions,
        flow: ChunkFlow,
    ) {
        let Some(next_sequence) = sequence.checked_add(1).filter(|_| versions.is_valid(local.get_lineage_id())) else {
            return;
        };
        let byte_count = versions::get_size_bytes(&versions);
        // The server needs the rest of its reserve to free space. The sender times out, as after a lost chunk.
        if versions.runs.iter().any(|run| run.has_data) && !context.server.reserve.admit_chunk(byte_count) {
            return;
        }
        let now = context.server.now;
        context.server.counters.base_lane_bytes_received += byte_count;
        let has_guest_traffic = context.server.has_guest_traffic();
        let receipt = ChunkReceipt { sequence, send_microseconds: flow.send_microseconds, has_guest_traffic };
        let body = FollowerMessage::BaseChunkReceived(receipt);
        let volume_id = local.header.volume_id;
        let message =
            Message::Follower(Fenced { volume_id, replica_id: local.replica_id, session: self.session, body });
        let bulk = BulkMessage { volume_id, destination: sender, message, byte_count, is_urgent: flow.is_urgent };
        context.server.push_bulk_message(Direction::Ingress, bulk);

        let is_continued = |batch: &Batch| {
            (batch.sender, batch.sequences.end) == (sender, sequence)
                && batch.chunks.last().is_some_and(|last| versions::can_concatenate(last, &versions))
        };
        if !self.batch.as_ref().is_some_and(is_continued) {
            self.merge_batch(context);
        }
        let sequences = sequence..sequence;
        let batch = self.batch.get_or_insert(Batch {
            sender,
            sequences,
            chunks: Vec::new(),
            byte_count: 0,
            start_time: now,
            is_last_of_read: false,
        });
        batch.sequences.end = next_sequence;
        batch.byte_count += byte_count;
        batch.is_last_of_read = flow.is_last_of_read;
        let is_complete = batch.byte_count >= BATCH_BYTES || flow.is_last_of_read;
        batch.chunks.push(versions);
        if is_complete {
            self.merge_batch(context);
        }
    }

    fn merge_batch(&mut self, context: &mut Context) {
        if let Some(Batch { sender, sequences, chunks, is_last_of_read, .. }) = self.batch.take() {
            let versions = versions::concatenate(chunks);
            self.copy_tracker.record_merge_start(sender, sequences.clone(), &versions, is_last_of_read);
            let tag = JobTag::BaseWrite { session: self.session, sender, sequences };
            context.io.start_job(tag, Job::MergeBaseChunk(versions));
        }
    }

    /// A slow lane must see progress before its batch is full.
    pub fn merge_overdue_batch(&mut self, context: &mut Context) {
        if self.batch.as_ref().is_some_and(|batch| context.server.now - batch.start_time >= MAX_BATCH_DELAY) {
            self.merge_batch(context);
        }
    }
}
