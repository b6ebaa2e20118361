//! The learner's end of the base lane.
//!
//! A receipt lets the sender send another chunk, so holding receipts back paces all lanes to this server together.
//! Chunks are small for the network's sake, and are joined for the disk's.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use tervol_protocol::{BlockVersions, ChunkReceipt, FollowerMessage, ServerId, Session, Timestamp};

use super::base_lane::MAX_CHUNKS_IN_FLIGHT;
use super::versions;
use crate::follower::Upstream;
use crate::replica::LocalState;
use crate::{Context, Job, JobTag};

const BATCH_BYTES: u64 = 128 << 10;
const MAX_BATCH_DELAY: Duration = Duration::from_millis(20);
/// A lane that is behind its schedule ignores its window, and must not time out for that.
const MAX_HOLD_TIME: Duration = Duration::from_millis(100);

struct HeldReceipt {
    sender: ServerId,
    sequence: u64,
    byte_count: u64,
    arrival_time: Timestamp,
}

/// Consecutive chunks that wait to be merged together.
struct Batch {
    sender: ServerId,
    sequences: Range<u64>,
    chunks: Vec<BlockVersions>,
    byte_count: u64,
    start_time: Timestamp,
}

pub(crate) struct BaseReceiver {
    session: Session,
    receipts: VecDeque<HeldReceipt>,
    batch: Option<Batch>,
}

impl BaseReceiver {
    pub fn new(session: Session) -> Self {
        Self { session, receipts: VecDeque::new(), batch: None }
    }

    pub fn handle_chunk(&mut self, context: &mut Context, sender: ServerId, sequence: u64, versions: BlockVersions) {
        let Some(next_sequence) = sequence.checked_add(1).filter(|_| versions::is_valid(&versions)) else { return };
        let (now, byte_count) = (context.server.now, versions::get_size_bytes(&versions));
        context.server.counters.base_lane_bytes_received += byte_count;
        if self.receipts.len() == MAX_CHUNKS_IN_FLIGHT {
            self.receipts.pop_front();
        }
        self.receipts.push_back(HeldReceipt { sender, sequence, byte_count, arrival_time: now });
        let is_continued = |batch: &Batch| {
            (batch.sender, batch.sequences.end) == (sender, sequence)
                && batch.chunks.last().is_some_and(|last| versions::can_concatenate(last, &versions))
        };
        if !self.batch.as_ref().is_some_and(is_continued) {
            self.merge_batch(context);
        }
        let sequences = sequence..sequence;
        let batch =
            self.batch.get_or_insert(Batch { sender, sequences, chunks: Vec::new(), byte_count: 0, start_time: now });
        (batch.sequences.end, batch.byte_count) = (next_sequence, batch.byte_count + byte_count);
        let is_complete = batch.byte_count >= BATCH_BYTES || versions::has_region_end(&versions);
        batch.chunks.push(versions);
        if is_complete {
            self.merge_batch(context);
        }
    }

    fn merge_batch(&mut self, context: &mut Context) {
        if let Some(Batch { sender, sequences, chunks, .. }) = self.batch.take() {
            let tag = JobTag::BaseWrite { session: self.session, sender, sequences };
            context.io.start_job(tag, Job::MergeVersions(versions::concatenate(chunks)));
        }
    }

    /// Returns true if a receipt or a batch waits.
    pub fn advance(&mut self, local: &LocalState, context: &mut Context) -> bool {
        let (now, has_guest_traffic) = (context.server.now, context.server.has_guest_traffic());
        let is_paced = has_guest_traffic && context.server.settings.is_pacing_enabled;
        while let Some(held) = self.receipts.pop_front_if(|held| {
            context.server.pacer.ingress.poll_turn(now, local.header.volume_id, is_paced)
                || now - held.arrival_time >= MAX_HOLD_TIME
        }) {
            context.server.pacer.ingress.record_turn(now, held.byte_count);
            let receipt = ChunkReceipt {
                sequence: held.sequence,
                arrival_microseconds: held.arrival_time.0.as_micros() as u64,
                hold_microseconds: (now - held.arrival_time).as_micros() as u64,
                link_capacity: context.server.pacer.ingress.find_capacity(now),
                has_guest_traffic,
            };
            let upstream = Upstream { server_id: held.sender, session: self.session };
            upstream.send(local, context, FollowerMessage::BaseChunkReceived(receipt));
        }
        if self.batch.as_ref().is_some_and(|batch| now - batch.start_time >= MAX_BATCH_DELAY) {
            self.merge_batch(context);
        }
        !self.receipts.is_empty() || self.batch.is_some()
    }
}
