//! Reads of data, allocation and block versions from a view.

use std::ops::{Range, RangeInclusive};
use std::pin::pin;
use std::task::Poll;

use bytes::BytesMut;
use tervol_protocol::{AllocationRun, BLOCK_SIZE, BlockVersions, Lsn, Payload, VersionRun, compute_checksum};

use crate::ReadError;
use crate::geometry::{BLOCKS_PER_SEGMENT, get_blocks, get_index_in_region, get_region, get_regions, intersect_region};
use crate::scheduler::IoClass;
use crate::table::{BlockEntry, BlockKind};
use crate::view::{CachePolicy, LoadedBlock, View};

/// Bounds the work of one allocation query.
const MAX_ALLOCATION_REGION_COUNT: usize = 64;

/// Fails with the span of `damaged_blocks` in the first region that has any.
pub(crate) fn check_damage(damaged_blocks: impl IntoIterator<Item = u64>) -> Result<(), ReadError> {
    let mut blocks: Vec<_> = damaged_blocks.into_iter().collect();
    blocks.sort_unstable();
    let Some(&first_block) = blocks.first() else { return Ok(()) };
    let count = blocks.partition_point(|block| get_region(*block) == get_region(first_block));
    Err(ReadError::Damaged { blocks: first_block..blocks[count - 1] + 1 })
}

/// Verifies `entries`, which start at `first_block`, and the `blocks` that were loaded for them.
pub(crate) fn verify_blocks(first_block: u64, entries: &[BlockEntry], blocks: &[LoadedBlock]) -> Result<(), ReadError> {
    let lost_blocks = (first_block..).zip(entries).filter(|(_, entry)| entry.kind == BlockKind::Lost);
    let corrupt_blocks =
        blocks.iter().filter(|block| block.data.is_empty() || compute_checksum(&block.data) != block.checksum);
    check_damage(lost_blocks.map(|(block, _)| block).chain(corrupt_blocks.map(|block| block.block)))
}

impl View {
    pub async fn read_blocks(&self, blocks: Range<u64>) -> Result<Payload, ReadError> {
        let segment_end = (blocks.start / BLOCKS_PER_SEGMENT + 1).saturating_mul(BLOCKS_PER_SEGMENT);
        let (mut data, mut checksums) = self.read_segment(blocks.start..blocks.end.min(segment_end)).await?;
        if blocks.end > segment_end {
            let (more_data, more_checksums) = self.read_segment(segment_end..blocks.end).await?;
            data.extend_from_slice(&more_data);
            checksums.extend(more_checksums);
        }
        Ok(Payload { data: data.freeze(), checksums })
    }

    async fn read_segment(&self, blocks: Range<u64>) -> Result<(BytesMut, Vec<u32>), ReadError> {
        let is_stored =
            |(block, entry): (u64, &BlockEntry)| entry.has_data() && self.find_dirty_data(block, entry).is_none();
        let read_data = self.read_data(blocks.clone(), IoClass::Guest);
        let mut load_entries = pin!(self.load_guest_entries(&blocks));
        let (entries, stored_data) = match futures::poll!(&mut load_entries) {
            Poll::Ready(entries) if !blocks.clone().zip(&entries).any(is_stored) => (entries, None),
            Poll::Ready(entries) => (entries, read_data.await),
            Poll::Pending => futures::join!(load_entries, read_data),
        };
        let is_readable = stored_data.is_some();
        let mut data = stored_data.unwrap_or_else(|| BytesMut::zeroed(entries.len() * BLOCK_SIZE));
        let (mut checksums, mut damaged_blocks) = (Vec::with_capacity(entries.len()), Vec::new());
        for ((block, entry), content) in blocks.clone().zip(&entries).zip(data.chunks_mut(BLOCK_SIZE)) {
            let dirty_data = self.find_dirty_data(block, entry);
            match dirty_data {
                _ if !entry.has_data() => content.fill(0),
                Some(dirty_data) => content.copy_from_slice(dirty_data),
                None => {}
            }
            let checksum = compute_checksum(content);
            let is_intact = match entry.kind {
                BlockKind::Zero => true,
                BlockKind::Data => checksum == entry.checksum && (is_readable || dirty_data.is_some()),
                BlockKind::Lost => false,
            };
            checksums.push(checksum);
            damaged_blocks.extend((!is_intact).then_some(block));
        }
        check_damage(damaged_blocks).map(|()| (data, checksums))
    }

    /// Skips the table page of a region whose requested blocks all have deltas.
    async fn load_guest_entries(&self, blocks: &Range<u64>) -> Vec<BlockEntry> {
        let mut entries = vec![BlockEntry::LOST; blocks.clone().count()];
        let locate_region = |region| {
            let range = intersect_region(blocks, region);
            (
                get_index_in_region(range.start),
                (range.start - blocks.start) as usize..(range.end - blocks.start) as usize,
            )
        };
        let mut unresolved_regions = Vec::new();
        for region in get_regions(blocks) {
            let (first_index, indexes) = locate_region(region);
            self.deltas.overlay_entries(region, first_index, &mut entries[indexes.clone()]);
            unresolved_regions.extend(entries[indexes].contains(&BlockEntry::LOST).then_some(region));
        }
        if unresolved_regions.is_empty() {
            return entries;
        }
        let pages = self.load_pages(&unresolved_regions, IoClass::Guest, CachePolicy::Use).await;
        for (region, page) in unresolved_regions.into_iter().zip(pages) {
            let (first_index, indexes) = locate_region(region);
            let entries = &mut entries[indexes];
            match page {
                Some(page) => entries.copy_from_slice(&page[first_index..][..entries.len()]),
                None => entries.fill(BlockEntry::UNWRITTEN),
            }
            self.deltas.overlay_entries(region, first_index, entries);
        }
        entries
    }

    pub async fn read_allocation(&self, blocks: Range<u64>) -> Result<Vec<AllocationRun>, ReadError> {
        let regions = self.list_regions(MAX_ALLOCATION_REGION_COUNT);
        let pages = self.load_pages(&regions, IoClass::Guest, CachePolicy::Peek).await;
        let mut runs: Vec<AllocationRun> = Vec::new();
        let mut push_run = |block_count, has_data| match runs.last_mut() {
            _ if block_count == 0 => {}
            Some(run) if run.has_data == has_data => run.block_count += block_count,
            _ => runs.push(AllocationRun { block_count, has_data }),
        };
        let mut next_block = blocks.start;
        for (&region, page) in regions.iter().zip(pages) {
            let (range, page) = (intersect_region(&blocks, region), self.resolve_page(region, page.as_deref()));
            let entries = &page[get_index_in_region(range.start)..=get_index_in_region(range.end - 1)];
            verify_blocks(range.start, entries, &[])?;
            push_run(range.start - next_block, false);
            entries.iter().for_each(|entry| push_run(1, entry.has_data()));
            next_block = range.end;
        }
        if regions.len() < MAX_ALLOCATION_REGION_COUNT {
            push_run(blocks.end.saturating_sub(next_block), false);
        }
        Ok(runs)
    }

    /// Reads the part of `blocks` that lies in its first region.
    pub async fn read_versions(
        &self,
        blocks: Range<u64>,
        stamps: RangeInclusive<Lsn>,
    ) -> Result<BlockVersions, ReadError> {
        let Some(region) = get_regions(&blocks).next() else { return Ok(BlockVersions::default()) };
        let blocks = blocks.start..blocks.end.min(get_blocks(region).end);
        let page = self.load_region(region, IoClass::Bulk, CachePolicy::Refresh).await;
        let entries = &page[get_index_in_region(blocks.start)..=get_index_in_region(blocks.end - 1)];
        let selection = blocks.clone().zip(entries.iter().copied()).filter(|(_, entry)| stamps.contains(&entry.stamp));
        let loaded_blocks = self.load_blocks(selection.clone().filter(|(_, entry)| entry.has_data()).collect()).await;
        verify_blocks(blocks.start, entries, &loaded_blocks)?;

        let mut runs: Vec<VersionRun> = Vec::new();
        for (block, entry) in selection {
            let (stamp, has_data) = (entry.stamp, entry.has_data());
            match runs.last_mut() {
                Some(run)
                    if (run.first_block + u64::from(run.block_count), run.stamp, run.has_data)
                        == (block, stamp, has_data) =>
                {
                    run.block_count += 1;
                }
                _ => runs.push(VersionRun { first_block: block, block_count: 1, stamp, has_data }),
            }
        }
        let mut data = BytesMut::with_capacity(loaded_blocks.len() * BLOCK_SIZE);
        loaded_blocks.iter().for_each(|block| data.extend_from_slice(&block.data));
        let checksums = loaded_blocks.iter().map(|block| block.checksum).collect();
        Ok(BlockVersions { runs, payload: Payload { data: data.freeze(), checksums } })
    }
}
