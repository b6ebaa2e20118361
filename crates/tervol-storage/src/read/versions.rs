//! Reads the live versions of a view with their stamps, for base lanes, repairs and the scrub.

use std::ops::{Range, RangeInclusive};

use tervol_protocol::{
    BLOCK_BYTES, BlockVersions, HEAD_LAYER, Lsn, MAX_CHUNK_REGION_COUNT, MAX_SNAPSHOT_COUNT, SnapshotCatalog,
    VersionRun,
};

use super::blocks::check_lost_blocks;
use super::view::{CachePolicy, View};
use crate::error::ReadError;
use crate::geometry::{
    REGION_BLOCK_COUNT, Region, coalesce_pages, get_blocks, get_indexes, get_region, get_regions, intersect_region,
};
use crate::io::IoClass;
use crate::space::CompactionPlan;
use crate::table::{BlockEntry, RegionContent};

/// A shorter request costs a disk as much as one of this size.
const MIN_REQUEST_COST_BYTES: u64 = 8 << 10;
/// Copying and checking more blocks would hold up the guests' requests.
const MAX_INLINE_BLOCK_COUNT: usize = 32;
/// A region with more versions is read by itself, so that a learner gets it whole.
const MAX_SPARSE_VERSION_COUNT: usize = REGION_BLOCK_COUNT / 4;
/// Of all regions in one read, with their tombstones. A lane may send each as a run of its own, and a learner refuses more runs than
/// one region can have.
const MAX_SPARSE_PREFIX_VERSION_COUNT: u64 = (REGION_BLOCK_COUNT * MAX_SNAPSHOT_COUNT) as u64;

/// The versions of a prefix of some blocks, before their data is read.
#[derive(Default)]
struct Selection {
    runs: Vec<VersionRun>,
    /// In the order of `runs`.
    data_versions: Vec<BlockEntry>,
    end_block: u64,
}

impl Selection {
    fn count_versions(&self) -> u64 {
        self.runs.iter().map(|run| u64::from(run.block_count)).sum()
    }

    /// `blocks` are not empty, and lie in the region of `content`. Selects at least one block.
    fn from_region(
        content: &RegionContent,
        catalog: &SnapshotCatalog,
        blocks: &Range<u64>,
        stamps: &RangeInclusive<Lsn>,
        max_data_block_count: usize,
    ) -> Result<Self, ReadError> {
        let region = get_region(blocks.start);
        let (first_block, mut indexes) = (get_blocks(region).start, get_indexes(blocks));
        let is_sent = |version: &BlockEntry| version.has_data() && stamps.contains(&version.stamp);
        // With 250 snapshots, one block may fill the prefix, and listing all 64,000 versions each time would be quadratic.
        let layer_count = 1 + catalog.iter_snapshots().count();
        let end_index = indexes.end;
        let mut index_count = (max_data_block_count / layer_count).min(REGION_BLOCK_COUNT) + 1;
        let (live, sent_count) = loop {
            indexes.end = end_index.min(indexes.start + index_count);
            let live = content.list_live_versions(catalog, &indexes);
            let sent_count = live.versions.iter().filter(|(_, version)| is_sent(version)).count();
            if indexes.end == end_index || sent_count > max_data_block_count {
                break (live, sent_count);
            }
            index_count *= 4;
        };
        check_lost_blocks(region, &live)?;

        let mut data_counts = [0; REGION_BLOCK_COUNT];
        let mut is_written = [false; REGION_BLOCK_COUNT];
        for (_, version) in &live.versions {
            data_counts[usize::from(version.index)] += usize::from(is_sent(version));
            is_written[usize::from(version.index)] = true;
        }
        if sent_count > max_data_block_count {
            let mut data_count = 0;
            let fits = |index: &usize| {
                data_count += data_counts[*index];
                data_count <= max_data_block_count
            };
            indexes.end = indexes.start + indexes.clone().take_while(fits).count().max(1);
        }

        let mut versions = live.versions;
        versions.retain(|(_, version)| stamps.contains(&version.stamp) && indexes.contains(&version.index.into()));
        let version_runs = versions.chunk_by(|(_, left), (_, right)| {
            (left.index.checked_add(1), left.stamp, left.kind) == (Some(right.index), right.stamp, right.kind)
        });
        let mut runs = Vec::from_iter(version_runs.map(|run| {
            let (layer, first) = run[0];
            let (first_block, block_count) = (first_block + u64::from(first.index), run.len() as u32);
            (layer, VersionRun { first_block, block_count, stamp: first.stamp, has_data: first.has_data() })
        }));
        if stamps.contains(&Lsn(0)) {
            let unwritten_indexes = indexes.clone().filter(|index| !is_written[*index]);
            for blocks in coalesce_pages(unwritten_indexes.map(|index| first_block + index as u64), 0, usize::MAX) {
                let (first_block, block_count) = (blocks.start, (blocks.end - blocks.start) as u32);
                runs.push((HEAD_LAYER, VersionRun { first_block, block_count, stamp: Lsn(0), has_data: false }));
            }
            runs.sort_by_key(|(layer, run)| (*layer, run.first_block));
        }
        Ok(Self {
            runs: runs.into_iter().map(|(_, run)| run).collect(),
            data_versions: versions.into_iter().map(|(_, version)| version).filter(BlockEntry::has_data).collect(),
            end_block: first_block + indexes.end as u64,
        })
    }
}

impl View {
    /// The scrub passes every region here, so it finds those whose compaction a restart has cancelled.
    fn detect_fragmentation(&self, region: Region, versions: &[BlockEntry]) {
        let own_versions = versions.iter().filter(|version| version.depth == 0).copied().collect();
        let (replica, min_fragment_count) = (self.own.get_replica(), self.reader.options.min_fragment_count);
        let plan = CompactionPlan::compute(own_versions, Some(&self.catalog), min_fragment_count, |_, _| {
            !replica.has_clones()
        });
        if let Some(plan) = plan {
            replica.modify_state(|state| state.compaction.mark_fragmented(region, plan.priority));
        }
    }

    /// Returns whether the block map shows that `region` has no version in `stamps`. Its group must be loaded.
    fn is_unchanged(&self, region: Region, stamps: &RangeInclusive<Lsn>) -> bool {
        let watermark = Lsn(stamps.start().0.saturating_sub(1));
        let (entry, deltas) = self.own.get_region(region);
        self.can_skip_old_regions(watermark) && !entry.has_stamp_after(deltas, watermark)
    }

    /// Reads a prefix of the part of `blocks` that lies in its first region, and returns the end of the prefix.
    pub async fn read_versions(
        &self,
        blocks: Range<u64>,
        stamps: RangeInclusive<Lsn>,
        max_data_block_count: usize,
        class: IoClass,
    ) -> Result<(BlockVersions, u64), ReadError> {
        let Some(region) = get_regions(&blocks).next() else { return Ok((BlockVersions::default(), blocks.end)) };
        let blocks = intersect_region(&blocks, region);
        let policy = if class == IoClass::Guest { CachePolicy::Use } else { CachePolicy::Refresh };
        let content = self.load_region(region, class, policy).await;
        // A base lane also asks for unchanged regions if their group is not resident. Their damage must not end it.
        if self.is_unchanged(region, &stamps) {
            return Ok((BlockVersions::default(), blocks.end));
        }
        let selection = Selection::from_region(&content, &self.catalog, &blocks, &stamps, max_data_block_count)?;
        // A base lane omits the latest stamps. A compaction would only compete with its next reads.
        if *stamps.end() == Lsn(u64::MAX) {
            self.detect_fragmentation(region, &selection.data_versions);
        }
        self.cost_bytes.set(MIN_REQUEST_COST_BYTES.max(self.own.get_pages(region).len() as u64 * BLOCK_BYTES));
        self.read_selection(selection, class).await
    }

    /// Like [`Self::read_versions`], but the prefix may include further regions that have few versions, and omits those that are
    /// not allocated. It ends before a damaged region, unless that is its first one.
    pub async fn read_sparse_regions(
        &self,
        blocks: Range<u64>,
        stamps: RangeInclusive<Lsn>,
        max_data_block_count: usize,
    ) -> Result<(BlockVersions, u64), ReadError> {
        let (mut regions, end_region) = self.list_regions(|_| false);
        let end_region = if regions.is_empty() { get_regions(&blocks).end } else { end_region };
        self.own.load_groups(&self.reader, &regions).await;
        regions.retain(|region| !self.is_unchanged(*region, &stamps));
        let is_sparse = |region: &&Region| {
            let (entry, deltas) = self.own.get_region(**region);
            entry.page_count <= 1 && deltas.is_none_or(|deltas| deltas.data_versions.len() <= MAX_SPARSE_VERSION_COUNT)
        };
        let region_count = regions.iter().take(MAX_CHUNK_REGION_COUNT).take_while(is_sparse).count();
        let mut end_block = get_blocks(regions.get(region_count).copied().unwrap_or(end_region)).start.min(blocks.end);
        if regions.is_empty() {
            return Ok((BlockVersions::default(), end_block));
        }
        let first_blocks = intersect_region(&blocks, regions[0]);
        regions.truncate(region_count);
        let contents = self.load_regions(&regions, IoClass::Bulk, CachePolicy::Refresh).await;
        let (catalog, selected_stamps) = (self.catalog.clone(), stamps.clone());
        let select_regions = move || {
            let (mut selection, mut version_count) = (Selection::default(), 0);
            for (region, content) in regions.into_iter().zip(contents) {
                let blocks = intersect_region(&blocks, region);
                let max_count = MAX_SPARSE_VERSION_COUNT.min(max_data_block_count - selection.data_versions.len());
                match Selection::from_region(&content, &catalog, &blocks, &selected_stamps, max_count) {
                    // A region may also have thousands of tombstones.
                    Ok(part)
                        if part.end_block == blocks.end
                            && part.data_versions.len() <= max_count
                            && part.runs.len() <= REGION_BLOCK_COUNT
                            && version_count + part.count_versions() <= MAX_SPARSE_PREFIX_VERSION_COUNT =>
                    {
                        version_count += part.count_versions();
                        selection.runs.extend(part.runs);
                        selection.data_versions.extend(part.data_versions);
                    }
                    _ => {
                        end_block = blocks.start;
                        break;
                    }
                }
            }
            Selection { end_block, ..selection }
        };
        let mut selection = self.reader.io.compute(select_regions).await;
        while selection.end_block > first_blocks.start {
            let (runs, data_versions) = (selection.runs.clone(), selection.data_versions.clone());
            let damaged_block = match self.read_selection(selection, IoClass::Bulk).await {
                Err(ReadError::Damaged { blocks }) => blocks.start,
                result => return result,
            };
            selection = Selection { runs, data_versions, end_block: get_blocks(get_region(damaged_block)).start };
            selection.runs.retain(|run| run.first_block < selection.end_block);
            let data_runs = selection.runs.iter().filter(|run| run.has_data);
            selection.data_versions.truncate(data_runs.map(|run| run.block_count as usize).sum());
        }
        self.read_versions(first_blocks, stamps, max_data_block_count, IoClass::Bulk).await
    }

    async fn read_selection(&self, selection: Selection, class: IoClass) -> Result<(BlockVersions, u64), ReadError> {
        let Selection { runs, data_versions, end_block } = selection;
        let loaded_blocks = self.load_scattered_blocks(&data_versions, class).await;
        let costs =
            loaded_blocks.iter_request_page_counts().map(|count| MIN_REQUEST_COST_BYTES.max(count * BLOCK_BYTES));
        self.cost_bytes.set(self.cost_bytes.get() + costs.sum::<u64>());
        let (is_large, lineage_id) = (data_versions.len() > MAX_INLINE_BLOCK_COUNT, self.lineage_id);
        let verify_blocks = move || {
            let data_runs = runs.iter().filter(|run| run.has_data);
            let blocks = Vec::from_iter(data_runs.flat_map(|run| (run.first_block..).take(run.block_count as usize)));
            let payload =
                loaded_blocks
                    .gather_blocks(&data_versions)
                    .verify(lineage_id, &data_versions, |position| blocks[position])?;
            Ok((BlockVersions { runs, payload }, end_block))
        };
        if is_large { self.reader.io.compute(verify_blocks).await } else { verify_blocks() }
    }
}
