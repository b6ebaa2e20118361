//! Checks the bounds of a message between servers.

use std::ops::Range;

use crate::validation::{END_BLOCK, MAX_TRANSFER_BLOCK_COUNT, has_whole_blocks, is_range_within};
use crate::{
    BLOCKS_PER_REGION, BaseProgress, BlockVersions, END_REGION, FollowerMessage, MAX_CHUNK_REGION_COUNT, Message,
    PrimaryMessage, REGION_BYTES, RepairMessage, VersionRun, Watermark,
};

/// A block has at most one version per layer, and a catalog has fewer than two layers per snapshot and head.
const MAX_RUN_COUNT: usize = BLOCKS_PER_REGION as usize * 2 * (crate::MAX_SNAPSHOT_COUNT + 1);
/// No session transfers this much, and small multiples of it do not overflow.
const MAX_BYTE_COUNT: u64 = 1 << 56;

fn is_within_one_region(blocks: &Range<u64>) -> bool {
    is_range_within(blocks, END_BLOCK) && blocks.end <= (blocks.start / BLOCKS_PER_REGION + 1) * BLOCKS_PER_REGION
}

fn are_region_ranges(ranges: &[Range<u64>]) -> bool {
    ranges.iter().all(|regions| is_range_within(regions, END_REGION))
}

impl BlockVersions {
    /// The runs ascend by region, and none crosses a region's end.
    fn is_well_formed(&self, max_region_count: usize) -> bool {
        let get_region = |run: &VersionRun| run.first_block / BLOCKS_PER_REGION;
        let get_blocks = |run: &VersionRun| run.first_block..run.first_block.saturating_add(run.block_count.into());
        let regions = self.runs.chunk_by(|left, right| get_region(left) == get_region(right));
        self.runs.len() <= MAX_RUN_COUNT
            && self.runs.iter().all(|run| run.block_count > 0 && is_within_one_region(&get_blocks(run)))
            && self.runs.is_sorted_by_key(get_region)
            && regions.count() <= max_region_count
    }
}

impl BaseProgress {
    fn is_well_formed(self) -> bool {
        self.copied_region.max(self.read_region) <= END_REGION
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
                PrimaryMessage::MatchLog { history, .. } | PrimaryMessage::CommitLog { history, .. } => {
                    history.is_well_formed()
                }
                PrimaryMessage::StartRebuild(start) => {
                    start.base.lsn.is_well_formed()
                        && start.history.is_well_formed()
                        && start.state.catalog.is_well_formed()
                        && start.recopy_regions.iter().all(|regions| is_range_within(regions, END_REGION))
                }
                PrimaryMessage::ServeBase(assignment) => {
                    assignment.image.watermarks.iter().all(is_in_bounds) && are_region_ranges(&assignment.ranges)
                }
                PrimaryMessage::Copied { ranges, .. } => are_region_ranges(ranges),
                PrimaryMessage::HedgedRead(read) => {
                    is_range_within(&read.blocks, END_BLOCK)
                        && (1..=MAX_TRANSFER_BLOCK_COUNT).contains(&(read.blocks.end - read.blocks.start))
                }
                PrimaryMessage::BaseChunk { versions, .. } => versions.is_well_formed(MAX_CHUNK_REGION_COUNT),
                _ => true,
            },
            Message::Follower(fenced) => match &fenced.body {
                FollowerMessage::BaseProgress { progress, .. } => progress.is_none_or(BaseProgress::is_well_formed),
                FollowerMessage::HedgedBlocks { payload, .. } => has_whole_blocks(payload),
                FollowerMessage::RebuildStarted { verified_watermarks, copied_watermarks, .. } => {
                    verified_watermarks.iter().chain(copied_watermarks).all(is_in_bounds)
                }
                _ => true,
            },
            Message::Repair(RepairMessage::Request { blocks, .. }) => is_within_one_region(blocks),
            Message::Repair(RepairMessage::Reply { versions, .. }) => versions.is_well_formed(1),
            _ => true,
        }
    }
}
