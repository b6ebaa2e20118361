//! The bounds that receivers rely on for their arithmetic and their allocations. No correct node exceeds them.

use std::ops::Range;

use crate::{
    BLOCK_BYTES, BLOCKS_PER_REGION, BaseProgress, BlockVersions, DigestScope, END_REGION, FollowerMessage, Lsn,
    MAX_RANGE_BYTES, MAX_TRANSFER_BYTES, Message, Payload, PrimaryMessage, REGION_BYTES, Record, RecordBody,
    RepairMessage, Watermark,
};

const END_BLOCK: u64 = END_REGION * BLOCKS_PER_REGION;
/// An unaligned write touches one block more than its length.
const MAX_WRITE_BLOCK_COUNT: u64 = MAX_TRANSFER_BYTES / BLOCK_BYTES + 1;
/// A block has at most one version per layer, and a catalog has fewer than two layers per snapshot and head.
const MAX_RUN_COUNT: usize = BLOCKS_PER_REGION as usize * 2 * (crate::MAX_SNAPSHOT_COUNT + 1);
/// No session transfers this much, and small multiples of it do not overflow.
const MAX_BYTE_COUNT: u64 = 1 << 56;

fn is_range_within(range: &Range<u64>, end: u64) -> bool {
    range.start <= range.end && range.end <= end
}

fn is_within_one_region(blocks: &Range<u64>) -> bool {
    is_range_within(blocks, END_BLOCK) && blocks.end <= (blocks.start / BLOCKS_PER_REGION + 1) * BLOCKS_PER_REGION
}

impl Lsn {
    /// No log reaches this limit, so counting on from an LSN within it cannot overflow.
    pub fn is_well_formed(self) -> bool {
        self.0 < 1 << 62
    }
}

impl Payload {
    fn has_whole_blocks(&self) -> bool {
        self.data.len() as u64 == self.get_block_count() * BLOCK_BYTES
    }
}

impl Record {
    /// Checks sizes and ranges, not checksums.
    pub fn is_well_formed(&self) -> bool {
        match &self.body {
            RecordBody::Write { first_block, payload } => {
                let block_count = payload.get_block_count();
                payload.has_whole_blocks()
                    && block_count <= MAX_WRITE_BLOCK_COUNT
                    && *first_block <= END_BLOCK - block_count
            }
            RecordBody::Trim { blocks } => {
                blocks.iter().all(|range| is_range_within(range, END_BLOCK))
                    && blocks.iter().map(|range| range.end - range.start).sum::<u64>() <= MAX_RANGE_BYTES / BLOCK_BYTES
            }
            RecordBody::Resize { size_bytes } => *size_bytes <= END_BLOCK * BLOCK_BYTES,
            RecordBody::Digest { scope: DigestScope::Content { regions, .. }, .. } => {
                is_range_within(regions, END_REGION)
            }
            _ => true,
        }
    }
}

impl BlockVersions {
    /// A base chunk and a repair each cover at most one region.
    fn is_well_formed(&self) -> bool {
        let start = self.runs.iter().map(|run| run.first_block).min().unwrap_or(0);
        let end = self.runs.iter().map(|run| run.first_block.saturating_add(run.block_count.into())).max().unwrap_or(0);
        self.runs.len() <= MAX_RUN_COUNT
            && self.runs.iter().all(|run| run.block_count > 0)
            && is_within_one_region(&(start..end))
    }
}

impl BaseProgress {
    /// The counts continue when a lane restarts, so they may exceed the size of the volume.
    fn is_well_formed(self) -> bool {
        self.copied_region <= END_REGION
            && self.sent_region_count < MAX_BYTE_COUNT / REGION_BYTES
            && self.written_bytes.max(self.window_bytes) < MAX_BYTE_COUNT
    }
}

impl Message {
    /// Checks a message between servers. A guest request is checked by the primary, which answers with an error.
    pub fn is_well_formed(&self) -> bool {
        let is_in_bounds = |watermark: &Watermark| watermark.end_region <= END_REGION && watermark.lsn.is_well_formed();
        match self {
            Message::Primary(fenced) => match &fenced.body {
                PrimaryMessage::Append(append) => append.records.iter().all(|record| record.is_well_formed()),
                PrimaryMessage::StartRebuild(start) => {
                    start.base.lsn.is_well_formed()
                        && start.state.catalog.is_well_formed()
                        && start.recopy_regions.iter().all(|regions| is_range_within(regions, END_REGION))
                }
                PrimaryMessage::ServeBase(assignment) => {
                    assignment.image.watermarks.iter().all(is_in_bounds)
                        && assignment.image.region_count <= END_REGION
                        && assignment.progress.is_well_formed()
                        && assignment.limits.log_lane_bytes < MAX_BYTE_COUNT
                }
                PrimaryMessage::BaseChunk { versions, .. } => versions.is_well_formed(),
                _ => true,
            },
            Message::Follower(fenced) => match &fenced.body {
                FollowerMessage::BaseProgress { progress, .. } => progress.is_none_or(BaseProgress::is_well_formed),
                FollowerMessage::RebuildStarted { watermarks, .. } => watermarks.iter().all(is_in_bounds),
                _ => true,
            },
            Message::Repair(RepairMessage::Request { blocks, .. }) => is_within_one_region(blocks),
            Message::Repair(RepairMessage::Reply { versions, .. }) => versions.is_well_formed(),
            _ => true,
        }
    }
}
