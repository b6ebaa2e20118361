//! Derives from a base lane's chunks which regions the learner has written completely, before any digest has proved them.
//!
//! A lane sends its regions in order, with consecutive sequences. So a run of written chunks without a gap holds all that the
//! lane has for the regions between its first and its last chunk.

use std::collections::VecDeque;
use std::ops::Range;

use tervol_protocol::{BLOCKS_PER_REGION, BlockVersions, END_REGION, ServerId};

/// The low bits of a sequence count the chunks of its lane from 1. The others identify the lane.
pub(super) const CHUNK_INDEX_BITS: u32 = 36;

/// Consecutive chunks of one lane.
struct ChunkRun {
    sender: ServerId,
    sequences: Range<u64>,
    /// The regions that have no chunk before or after `sequences`. The start may exceed the end.
    regions: Range<u64>,
    is_written: bool,
}

#[derive(Default)]
pub(crate) struct CopyTracker {
    /// One entry per merge, from the oldest unfinished one on. The senders bound their unwritten chunks, and time out.
    merges: VecDeque<ChunkRun>,
    written_run: Option<ChunkRun>,
}

impl CopyTracker {
    /// `versions` are the chunks `sequences`, and lie in one region.
    pub fn record_merge_start(
        &mut self,
        sender: ServerId,
        sequences: Range<u64>,
        versions: &BlockVersions,
        is_last_of_read: bool,
    ) {
        let Some(last_run) = versions.runs.last() else { return };
        let region = (last_run.first_block / BLOCKS_PER_REGION).min(END_REGION - 1);
        let starts_lane = sequences.start % (1 << CHUNK_INDEX_BITS) == 1;
        let end_block = last_run.first_block.saturating_add(last_run.block_count.into());
        let ends_region = is_last_of_read && end_block == (region + 1) * BLOCKS_PER_REGION;
        let regions = region + u64::from(!starts_lane)..region + u64::from(ends_region);
        self.merges.push_back(ChunkRun { sender, sequences, regions, is_written: false });
    }

    /// Returns the complete regions of the latest run, if they have changed. A failed merge leaves a gap.
    pub fn record_merge_end(
        &mut self,
        sender: ServerId,
        sequences: &Range<u64>,
        is_written: bool,
    ) -> Option<Range<u64>> {
        let is_pending =
            |merge: &ChunkRun| !merge.is_written && (merge.sender, &merge.sequences) == (sender, sequences);
        let index = self.merges.iter().position(is_pending)?;
        if is_written {
            self.merges[index].is_written = true;
        } else {
            self.merges.remove(index);
        }
        let previous_regions = self.written_run.as_ref().map(|run| run.regions.clone());
        while let Some(merge) = self.merges.pop_front_if(|merge| merge.is_written) {
            match &mut self.written_run {
                Some(run) if (run.sender, run.sequences.end) == (merge.sender, merge.sequences.start) => {
                    (run.sequences.end, run.regions.end) = (merge.sequences.end, merge.regions.end);
                }
                run => *run = Some(merge),
            }
        }
        let regions = self.written_run.as_ref()?.regions.clone();
        (!regions.is_empty() && Some(&regions) != previous_regions.as_ref()).then_some(regions)
    }
}

#[cfg(test)]
mod tests {
    use tervol_protocol::{Lsn, VersionRun};

    use super::*;

    const SENDER: ServerId = ServerId(1);

    /// Each chunk is half a region, and the one with sequence 1 starts region 0.
    fn start_merges(sequences: &[u64]) -> CopyTracker {
        let mut tracker = CopyTracker::default();
        for &sequence in sequences {
            let run =
                VersionRun { first_block: (sequence - 1) * 128, block_count: 128, stamp: Lsn(1), has_data: false };
            let versions = BlockVersions { runs: vec![run], ..BlockVersions::default() };
            tracker.record_merge_start(SENDER, sequence..sequence + 1, &versions, sequence.is_multiple_of(2));
        }
        tracker
    }

    #[test]
    fn omit_regions_with_lost_chunks() {
        let sequences = [2, 3, 4, 5, 7, 8, 9, 10];
        let mut tracker = start_merges(&sequences);
        let results = sequences.map(|sequence| tracker.record_merge_end(SENDER, &(sequence..sequence + 1), true));
        assert_eq!(Vec::from_iter(results.into_iter().flatten()), [1..2, 4..5]);
    }

    #[test]
    fn wait_for_earlier_merges_and_stop_at_failed_merge() {
        let mut tracker = start_merges(&[1, 2, 3, 4, 5, 6]);
        let mut end_merge = |sequence| tracker.record_merge_end(SENDER, &(sequence..sequence + 1), sequence != 5);
        assert_eq!([4, 2, 1, 3, 5, 6].map(&mut end_merge), [None, None, Some(0..1), Some(0..2), None, None]);
    }
}
