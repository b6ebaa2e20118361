//! Reads of data, allocation and changes from a view.

use std::ops::Range;

use tervol_protocol::{
    AllocationRun, BLOCK_BYTES, BlockVersions, LineageId, Payload, StampSet, VersionRun, compute_block_checksums,
};

use super::view::{CachePolicy, LoadedBlocks, View};
use crate::error::ReadError;
use crate::geometry::{
    Extent, REGION_BLOCK_COUNT, Region, get_blocks, get_indexes, get_region, get_regions, intersect_region,
};
use crate::io::IoClass;
use crate::map::RegionEntry;
use crate::table::{ALL_INDEXES, BlockEntry, BlockKind, LiveVersions, StoredChecksum};

/// If a region has changed since a snapshot, a longer read probably has a block outside the home.
const MAX_UNCERTAIN_GUESS_BLOCK_COUNT: u64 = 4;

/// Fails with the span of `damaged_blocks` in the first region that has any.
pub(crate) fn check_damage(damaged_blocks: impl IntoIterator<Item = u64>) -> Result<(), ReadError> {
    let mut blocks: Vec<_> = damaged_blocks.into_iter().collect();
    blocks.sort_unstable();
    let Some(&first_block) = blocks.first() else { return Ok(()) };
    let count = blocks.partition_point(|block| get_region(*block) == get_region(first_block));
    Err(ReadError::Damaged { blocks: first_block..blocks[count - 1] + 1 })
}

pub(crate) fn check_lost_blocks(region: Region, live: &LiveVersions) -> Result<(), ReadError> {
    check_damage(get_blocks(region).zip(live.is_lost).filter(|(_, is_lost)| *is_lost).map(|(block, _)| block))
}

fn check_lost_entries(blocks: Range<u64>, entries: &[BlockEntry]) -> Result<(), ReadError> {
    check_damage(blocks.zip(entries).filter(|(_, entry)| entry.kind == BlockKind::Lost).map(|(block, _)| block))
}

impl LoadedBlocks {
    /// Verifies the data of `entries`, for which it was loaded. `get_block` maps a position to its block.
    pub fn verify(
        self,
        lineage_id: LineageId,
        entries: &[BlockEntry],
        get_block: impl Fn(usize) -> u64,
    ) -> Result<Payload, ReadError> {
        let offsets = (0..entries.len()).map(|position| get_block(position) * BLOCK_BYTES);
        let checksums: Vec<_> = compute_block_checksums(&self.data, lineage_id, offsets).collect();
        let is_damaged = |position: &usize| match entries[*position].kind {
            BlockKind::Zero => false,
            BlockKind::Data => {
                !entries[*position].checksum.matches_data(checksums[*position], entries[*position].stamp)
            }
            BlockKind::Lost => true,
        };
        check_damage((0..entries.len()).filter(is_damaged).chain(self.unreadable_positions).map(get_block))?;
        Ok(Payload { data: self.data, checksums })
    }

    pub fn verify_region(
        self,
        lineage_id: LineageId,
        region: Region,
        entries: &[BlockEntry],
    ) -> Result<Payload, ReadError> {
        self.verify(lineage_id, entries, |position| get_blocks(region).start + u64::from(entries[position].index))
    }
}

impl View {
    /// Returns `None` if that needs a table page that is not cached. `blocks` lie in one region.
    fn find_cached_versions(&self, stamps: &StampSet, blocks: &Range<u64>) -> Option<Vec<BlockEntry>> {
        let mut content = self.find_cached_region(get_region(blocks.start));
        self.own.insert_cached_head(&self.reader, &mut content.own, stamps, &get_indexes(blocks));
        let entries = content.find_visible_versions(stamps, &get_indexes(blocks));
        // A mark stands in for a page that is lost, not for one that is only missing from the cache.
        (!content.own.has_unmerged_marks() && entries.iter().all(|entry| entry.kind != BlockKind::Lost))
            .then_some(entries)
    }

    pub async fn load_visible_versions(&self, stamps: &StampSet, blocks: &Range<u64>) -> Vec<BlockEntry> {
        if let Some(entries) = self.find_cached_versions(stamps, blocks) {
            return entries;
        }
        let content = self.load_visible_region(get_region(blocks.start), stamps, get_indexes(blocks)).await;
        content.find_visible_versions(stamps, &get_indexes(blocks))
    }

    /// Loads a table page and, so that a cache miss adds no latency, at the same time the data in the region's home.
    async fn load_uncached_blocks(&self, stamps: &StampSet, blocks: &Range<u64>) -> (Vec<BlockEntry>, LoadedBlocks) {
        let region = get_region(blocks.start);
        self.own.load_groups(&self.reader, &[region]).await;
        let is_guess_likely = |entry: &RegionEntry| {
            blocks.end - blocks.start <= MAX_UNCERTAIN_GUESS_BLOCK_COUNT
                || self.catalog.find_layer(entry.home_stamp) == self.catalog.find_layer(entry.page_stamp)
        };
        let home = Some(self.own.get_region(region).0)
            .filter(|entry| stamps.contains(entry.home_stamp) && is_guess_likely(entry));
        let guess_entries =
            |home: Extent| get_indexes(blocks).map(move |index| BlockEntry::new_data(home.get_address(index)));
        let guesses: Vec<_> = home.and_then(|entry| entry.get_home()).into_iter().flat_map(guess_entries).collect();
        let (entries, guessed_blocks) =
            futures::join!(self.load_visible_versions(stamps, blocks), self.load_blocks(&guesses, IoClass::Guest));
        let get_location = |entry: &BlockEntry| (entry.kind, entry.depth, entry.address);
        if entries.iter().map(get_location).eq(guesses.iter().map(get_location)) {
            return (entries, guessed_blocks);
        }
        let loaded_blocks = self.load_blocks(&entries, IoClass::Guest).await;
        (entries, loaded_blocks)
    }

    pub async fn read_blocks(&self, stamps: &StampSet, blocks: Range<u64>) -> Result<Payload, ReadError> {
        let get_block = |position| blocks.start + position as u64;
        let mut entries = Vec::new();
        if get_regions(&blocks).len() != 1 {
            for region in get_regions(&blocks) {
                entries.extend(Box::pin(self.load_visible_versions(stamps, &intersect_region(&blocks, region))).await);
            }
        } else if let Some(cached_entries) = self.find_cached_versions(stamps, &blocks) {
            entries = cached_entries;
        } else {
            // Boxed, so that the future of a cached read stays small.
            let (entries, loaded_blocks) = Box::pin(self.load_uncached_blocks(stamps, &blocks)).await;
            return loaded_blocks.verify(self.lineage_id, &entries, get_block);
        }
        if self.should_cache_blocks(&entries) {
            return Box::pin(self.read_shared_blocks(&entries, blocks.start)).await;
        }
        self.load_blocks(&entries, IoClass::Guest).await.verify(self.lineage_id, &entries, get_block)
    }

    /// Like [`Self::read_blocks`], as background I/O.
    pub async fn read_bulk_blocks(&self, stamps: &StampSet, blocks: Range<u64>) -> Result<Payload, ReadError> {
        let class = IoClass::Bulk;
        let mut entries = Vec::new();
        for region in get_regions(&blocks) {
            let indexes = get_indexes(&intersect_region(&blocks, region));
            // A scan of whole regions needs no page twice, and must not evict those of the guest.
            let policy =
                if indexes.len() == crate::geometry::REGION_BLOCK_COUNT { CachePolicy::Peek } else { CachePolicy::Use };
            entries.extend(self.load_region(region, class, policy).await.find_visible_versions(stamps, &indexes));
        }
        let loaded_blocks = self.load_blocks(&entries, class).await;
        loaded_blocks.verify(self.lineage_id, &entries, |position| blocks.start + position as u64)
    }

    /// Flags the blocks in `regions` that have data in `stamps`, or with `base_stamps` those whose versions differ. All
    /// other `blocks` are known to be unflagged.
    pub async fn read_runs(
        &self,
        (base_stamps, stamps): (Option<&StampSet>, &StampSet),
        regions: &[Region],
        blocks: Range<u64>,
        class: IoClass,
    ) -> Result<Vec<AllocationRun>, ReadError> {
        let mut runs: Vec<AllocationRun> = Vec::new();
        let mut push_run = |block_count, has_data| match runs.last_mut() {
            _ if block_count == 0 => {}
            Some(run) if run.has_data == has_data => run.block_count += block_count,
            _ => runs.push(AllocationRun { block_count, has_data }),
        };
        let mut next_block = blocks.start;
        for (&region, content) in regions.iter().zip(self.load_regions(regions, class, CachePolicy::Peek).await) {
            let range = intersect_region(&blocks, region);
            let find_versions = |stamps| {
                let entries = content.find_visible_versions(stamps, &get_indexes(&range));
                check_lost_entries(range.clone(), &entries).map(|()| entries)
            };
            let entries = find_versions(stamps)?;
            let base_entries = base_stamps.map(find_versions).transpose()?;
            push_run(range.start - next_block, false);
            for (position, entry) in entries.iter().enumerate() {
                push_run(1, base_entries.as_ref().map_or(entry.has_data(), |base| base[position].stamp != entry.stamp));
            }
            next_block = range.end;
        }
        push_run(blocks.end.saturating_sub(next_block), false);
        Ok(runs)
    }

    /// Returns the live versions of `region` that have data, also the inherited ones.
    pub async fn list_data_versions(&self, region: Region) -> Result<Vec<BlockEntry>, ReadError> {
        let content = self.load_region(region, IoClass::Bulk, CachePolicy::Peek).await;
        let catalog = self.catalog.clone();
        let live = self.reader.io.compute(move || content.list_live_versions(&catalog, &ALL_INDEXES)).await;
        self.check_deletion(check_lost_blocks(region, &live))?;
        Ok(live.versions.into_iter().map(|(_, version)| version).filter(BlockEntry::has_data).collect())
    }

    /// Gives each of `versions` that has only a CRC32C the full checksum of its data. The view must read data.
    pub async fn compute_full_checksums(&self, region: Region, versions: &mut [BlockEntry]) -> Result<(), ReadError> {
        let lineage_id = self.lineage_id;
        let mut old_versions: Vec<_> = versions.iter_mut().filter(|version| version.checksum.is_crc_only()).collect();
        for batch in old_versions.chunks_mut(REGION_BLOCK_COUNT) {
            let entries: Vec<_> = batch.iter().map(|version| **version).collect();
            let blocks = self.load_scattered_blocks(&entries, IoClass::Bulk).await;
            let verify_blocks = move || blocks.gather_blocks(&entries).verify_region(lineage_id, region, &entries);
            let payload = self.check_deletion(self.reader.io.compute(verify_blocks).await)?;
            for (version, checksum) in batch.iter_mut().zip(payload.checksums) {
                version.checksum = StoredChecksum::new(checksum, version.stamp);
            }
        }
        Ok(())
    }

    /// Returns the live versions of `region` that are in the files of a source.
    pub async fn read_inherited_versions(&self, region: Region) -> Result<BlockVersions, ReadError> {
        let content = self.load_region(region, IoClass::Bulk, CachePolicy::Use).await;
        let live = content.list_live_versions(&self.catalog, &ALL_INDEXES);
        check_lost_blocks(region, &live)?;
        let mut versions: Vec<_> =
            live.versions.into_iter().map(|(_, version)| version).filter(|version| version.depth > 0).collect();
        let create_run = |version: &BlockEntry| VersionRun {
            first_block: get_blocks(region).start + u64::from(version.index),
            block_count: 1,
            stamp: version.stamp,
            has_data: version.has_data(),
        };
        let runs = versions.iter().map(create_run).collect();
        versions.retain(BlockEntry::has_data);
        let blocks = self.load_scattered_blocks(&versions, IoClass::Bulk).await;
        let lineage_id = self.lineage_id;
        let verify_blocks = move || blocks.gather_blocks(&versions).verify_region(lineage_id, region, &versions);
        Ok(BlockVersions { runs, payload: self.reader.io.compute(verify_blocks).await? })
    }
}
