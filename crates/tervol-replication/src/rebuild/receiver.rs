//! The learner's end of the base lane.
//!
//! Chunks are small to keep network queues short. Those of one read are joined, so that the store gets whole regions.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use tervol_protocol::{
    BLOCKS_PER_REGION, BlockVersions, ChunkFlow, ChunkReceipt, ClusterVersion, Fenced, REGION_BYTES, ServerId, Session,
    Timestamp,
};

use super::versions;
use crate::local_state::LocalState;
use crate::server::link_shaper::QueuedReceipt;
use crate::{Context, Job, JobTag};

/// Covers the longest read of a base lane.
const MAX_BATCH_BYTES: u64 = REGION_BYTES * 3 / 2;
/// The merge of a region takes memory and CPU time however little data it has.
const MAX_BATCH_REGION_COUNT: u64 = 64;
/// A region in chunks of one block.
const MAX_BATCH_CHUNK_COUNT: usize = BLOCKS_PER_REGION as usize;
/// A batch ends this long after its last chunk. A sender below `ClusterVersion::V8` does not end one before its lane would time out,
/// so this then counts from the first chunk.
const MAX_BATCH_DELAY: Duration = Duration::from_millis(100);

/// Consecutive chunks that wait to be merged together.
struct Batch {
    sender: ServerId,
    sequences: Range<u64>,
    chunks: Vec<BlockVersions>,
    byte_count: u64,
    region_count: u64,
    deadline: Timestamp,
}

pub(crate) struct BaseReceiver {
    session: Session,
    /// At most one per sender.
    batches: Vec<Batch>,
    /// The sender and the first sequence of each running merge.
    merges: BTreeSet<(ServerId, u64)>,
}

impl BaseReceiver {
    pub fn new(session: Session) -> Self {
        Self { session, batches: Vec::new(), merges: BTreeSet::new() }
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
        let Some(next_sequence) = sequence.checked_add(1) else {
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
        let body = ChunkReceipt {
            sequence,
            delay_microseconds: 0,
            has_guest_traffic,
            path_count: 0,
            reference_microseconds: 0,
            tolerated_microseconds: 0,
        };
        context.server.push_receipt(QueuedReceipt {
            destination: sender,
            receipt: Fenced {
                volume_id: local.header.volume_id,
                replica_id: local.replica_id,
                session: self.session,
                body,
            },
            chunk_bytes: byte_count,
            is_urgent: flow.is_urgent,
            arrival_time: now,
        });

        let mut open_batch = self.batches.extract_if(.., |batch| batch.sender == sender).next();
        if let Some(batch) = open_batch.take_if(|batch| batch.sequences.end != sequence) {
            self.start_merge(context, batch);
        }
        let mut batch = open_batch.unwrap_or(Batch {
            sender,
            sequences: sequence..sequence,
            chunks: Vec::new(),
            byte_count: 0,
            region_count: 0,
            deadline: now + MAX_BATCH_DELAY,
        });
        let last_region = batch.chunks.last().and_then(|chunk| chunk.runs.last()).map(versions::get_region);
        let is_region_continued =
            versions.runs.first().is_some_and(|run| Some(versions::get_region(run)) == last_region);
        batch.region_count += versions::count_regions(&versions) - u64::from(is_region_continued);
        batch.sequences.end = next_sequence;
        batch.byte_count += byte_count;
        if context.server.cluster_version >= ClusterVersion::V8 {
            batch.deadline = now + MAX_BATCH_DELAY;
        }
        batch.chunks.push(versions);
        if flow.is_last_of_read
            || batch.byte_count >= MAX_BATCH_BYTES
            || batch.region_count >= MAX_BATCH_REGION_COUNT
            || batch.chunks.len() == MAX_BATCH_CHUNK_COUNT
        {
            self.start_merge(context, batch);
        } else {
            self.batches.push(batch);
        }
    }

    /// A slow lane must see progress before its batch is full.
    pub fn merge_overdue_batches(&mut self, context: &mut Context) {
        let now = context.server.now;
        for batch in Vec::from_iter(self.batches.extract_if(.., |batch| now >= batch.deadline)) {
            self.start_merge(context, batch);
        }
    }

    fn start_merge(&mut self, context: &mut Context, Batch { sender, sequences, chunks, .. }: Batch) {
        self.merges.insert((sender, sequences.start));
        let tag = JobTag::BaseWrite { session: self.session, sender, sequences };
        context.io.start_job(tag, Job::MergeBaseChunks(chunks));
    }

    pub fn record_merge_end(&mut self, sender: ServerId, first_sequence: u64) {
        self.merges.remove(&(sender, first_sequence));
    }

    /// Returns the first sequence of each sender's oldest running merge.
    pub fn collect_oldest_merges(&self) -> BTreeMap<ServerId, u64> {
        let mut oldest_merges = BTreeMap::new();
        self.merges.iter().for_each(|(sender, sequence)| _ = oldest_merges.entry(*sender).or_insert(*sequence));
        oldest_merges
    }
}
