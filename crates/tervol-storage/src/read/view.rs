//! Reads a replica as it was at one moment.
//!
//! A view copies the directory entries and deltas of its range and registers as a reader. While it exists, no block in
//! its range is overwritten in place and no address is reused, so writers never wait for it.

use std::borrow::Cow;
use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use futures::future::join_all;
use tervol_protocol::{BLOCK_SIZE, LineageId, Lsn, SnapshotCatalog, StampSet, VolumeState};

use super::BlockReader;
use super::file_view::FileView;
use crate::disk::{Direction, PAGE_SIZE};
use crate::error::ReadError;
use crate::file_name::FileName;
use crate::geometry::{Address, REGION_BLOCK_COUNT, Region, coalesce_pages, get_blocks, get_regions, locate_address};
use crate::io::{IoClass, SHORT_READ_BYTES};
use crate::map::{GroupIndex, get_group, intersect_group};
use crate::replica::{DiskReplica, MAX_STEP_GROUP_COUNT};
use crate::table::{BlockEntry, ClonedSnapshot, RegionContent};

/// Reading this many unneeded pages is cheaper than another request.
const MAX_READ_GAP: u64 = 8;
/// The event loop submits this many short reads in one step.
const MAX_SHORT_READ_COUNT: usize = 8;
/// For a longer read, the allocations of the general path cost little beside its data.
const MAX_SHORT_RUN_BLOCK_COUNT: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CachePolicy {
    /// Reads from the cache and fills it.
    Use,
    /// Reads from the cache but does not fill it, so that a scan evicts nothing.
    Peek,
    /// Reads the disk, so that a scrub or a proof sees damage, and evicts a page that it finds damaged.
    Refresh,
}

/// The results of coalesced reads.
#[derive(Default)]
pub(crate) struct PageBuffers(Vec<(Range<u64>, Option<Bytes>)>);

impl PageBuffers {
    /// `pages` is ascending.
    pub async fn read(
        reader: &BlockReader,
        pages: Vec<u64>,
        class: IoClass,
        locate_page: impl Fn(u64) -> (FileName, u64),
    ) -> Self {
        let max_length = match class {
            IoClass::Guest => REGION_BLOCK_COUNT,
            IoClass::Bulk => reader.throttle.get_bulk_page_count(Direction::Read),
            _ => reader.throttle.get_background_page_count(Direction::Read),
        };
        let mut ranges = coalesce_pages(pages, MAX_READ_GAP, max_length);
        let is_short = |range: &Range<u64>| (range.end - range.start) as usize * PAGE_SIZE <= SHORT_READ_BYTES;
        let shares_permits = class == IoClass::Bulk && ranges.iter().filter(|range| is_short(range)).count() > 1;
        let short_ranges: Vec<_> = ranges.extract_if(.., |range| shares_permits && is_short(range)).collect();
        let read_range = |range: Range<u64>| {
            let (file, offset) = locate_page(range.start);
            let length = (range.end - range.start) as usize * PAGE_SIZE;
            async move { (range, reader.io.read_file(class, file, offset, length).await) }
        };
        let mut buffers = if shares_permits {
            let max_count = (max_length * PAGE_SIZE / SHORT_READ_BYTES).clamp(1, MAX_SHORT_READ_COUNT);
            let short_reads = Box::pin(Self::read_short_ranges(reader, short_ranges, max_count, &locate_page));
            let (mut buffers, short_buffers) =
                futures::join!(join_all(ranges.into_iter().map(&read_range)), short_reads);
            buffers.extend(short_buffers.0);
            buffers.sort_unstable_by_key(|(range, _)| range.start);
            buffers
        } else {
            join_all(ranges.into_iter().map(&read_range)).await
        };
        let failed_reads = buffers.extract_if(.., |(range, buffer)| buffer.is_none() && range.end - range.start > 1);
        let failed_pages: Vec<_> = failed_reads.flat_map(|(range, _)| range).collect();
        if !failed_pages.is_empty() {
            buffers.extend(Box::pin(Self::read_separately(reader, failed_pages, class, &locate_page)).await.0);
            buffers.sort_unstable_by_key(|(range, _)| range.start);
        }
        Self(buffers)
    }

    /// Up to `max_count` of the ascending `ranges` share a bulk transfer.
    async fn read_short_ranges(
        reader: &BlockReader,
        ranges: Vec<Range<u64>>,
        max_count: usize,
        locate_page: &impl Fn(u64) -> (FileName, u64),
    ) -> Self {
        let get_extent =
            |range: &Range<u64>| (locate_page(range.start).1, (range.end - range.start) as usize * PAGE_SIZE);
        let files = ranges.chunk_by(|left, right| locate_page(left.start).0 == locate_page(right.start).0);
        let reads = files.flat_map(|ranges| ranges.chunks(max_count)).map(|ranges| {
            reader.io.read_short_extents(locate_page(ranges[0].start).0, ranges.iter().map(get_extent).collect())
        });
        let buffers = join_all(reads).await;
        Self(ranges.into_iter().zip(buffers.into_iter().flatten()).collect())
    }

    /// One bad sector fails a whole read. Reporting its other pages as damaged would repair the wrong blocks.
    pub async fn read_separately(
        reader: &BlockReader,
        pages: impl IntoIterator<Item = u64>,
        class: IoClass,
        locate_page: impl Fn(u64) -> (FileName, u64),
    ) -> Self {
        let mut buffers = Vec::new();
        // The kernel would merge concurrent reads of adjacent pages again.
        for page in pages {
            let (file, offset) = locate_page(page);
            buffers.push((page..page + 1, reader.io.read_file(class, file, offset, PAGE_SIZE).await));
        }
        Self(buffers)
    }

    /// Copies only if `pages` come from several reads.
    pub fn find_pages(&self, pages: Range<u64>) -> Option<Cow<'_, [u8]>> {
        let (range, buffer) = self.0.get(self.0.partition_point(|(range, _)| range.end <= pages.start))?;
        if pages.end > range.end {
            return Some(pages.map(|page| self.find_page(page)).collect::<Option<Vec<_>>>()?.concat().into());
        }
        let get_offset = |page: u64| Some(page.checked_sub(range.start)? as usize * PAGE_SIZE);
        Some(buffer.as_ref()?[get_offset(pages.start)?..get_offset(pages.end)?].into())
    }

    pub fn find_page(&self, page: u64) -> Option<&[u8]> {
        let (range, buffer) = self.0.get(self.0.partition_point(|(range, _)| range.end <= page))?;
        Some(&buffer.as_ref()?[page.checked_sub(range.start)? as usize * PAGE_SIZE..][..PAGE_SIZE])
    }
}

/// The unverified data of some block versions.
pub(crate) struct LoadedBlocks {
    /// Zeros for a version without data.
    pub data: Bytes,
    /// The positions of the versions that could not be read.
    pub unreadable_positions: Vec<usize>,
}

/// Equal IDs imply that clones inherit equal versions in a group.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct InheritedGroupId {
    source_key: u64,
    snapshot_lsn: Lsn,
    index: GroupIndex,
    /// The changes of the group in all sources.
    change_count: u64,
}

pub(crate) struct View {
    pub(super) reader: Rc<BlockReader>,
    pub own: FileView,
    /// The chain of clone sources.
    sources: Vec<(FileView, ClonedSnapshot)>,
    pub catalog: Arc<SnapshotCatalog>,
    pub lineage_id: LineageId,
    /// Digests cover only the CRC32C of the versions through this stamp.
    pub(super) last_crc_lsn: Lsn,
    regions: Range<Region>,
    /// What the reads of [`Self::read_versions`] have cost the disk.
    pub cost_bytes: Cell<u64>,
}

impl View {
    pub fn capture(reader: &Rc<BlockReader>, replica: &Rc<DiskReplica>, blocks: Range<u64>, reads_data: bool) -> Self {
        let chain = std::iter::successors(reader.replicas.find_source(replica), |(source, _)| {
            reader.replicas.find_source(source)
        });
        // A source never overwrites what its clones read.
        let capture_source = |(source, stamps): (Rc<DiskReplica>, Arc<_>)| {
            let snapshot = source.read_state(|state| state.describe_cloned_snapshot(stamps));
            (FileView::capture(&source, &blocks, false), snapshot)
        };
        let sources = chain.map(capture_source).collect();
        let VolumeState { catalog, lineage_id, checksum_phase, .. } =
            replica.read_state(|state| state.metadata.volume_state.clone());
        let last_crc_lsn = checksum_phase.get_last_crc_lsn();
        let own = FileView::capture(replica, &blocks, reads_data);
        Self {
            reader: reader.clone(),
            own,
            sources,
            catalog,
            lineage_id,
            last_crc_lsn,
            regions: get_regions(&blocks),
            cost_bytes: Cell::default(),
        }
    }

    pub fn get_files(&self, depth: u32) -> &FileView {
        (depth as usize).checked_sub(1).map_or(&self.own, |index| &self.sources[index].0)
    }

    /// Returns the allocated regions of the next groups of a scan over the view, without the groups that `is_skipped`.
    /// Also returns where the scan continues.
    pub fn list_regions(&self, mut is_skipped: impl FnMut(GroupIndex) -> bool) -> (Vec<Region>, Region) {
        self.own.get_replica().read_state(|state| {
            let allocated_regions = state.map.get_allocated_regions();
            let mut remaining_regions = self.regions.clone();
            let mut regions = Vec::new();
            let mut group_count = 0;
            while group_count < MAX_STEP_GROUP_COUNT
                && !remaining_regions.is_empty()
                && let Some(index) = allocated_regions.range(remaining_regions.clone()).next().map(get_group)
            {
                let group_regions = intersect_group(&remaining_regions, index);
                remaining_regions.start = group_regions.end;
                if !is_skipped(index) {
                    regions.extend(allocated_regions.range(group_regions));
                    group_count += 1;
                }
            }
            (regions, remaining_regions.start)
        })
    }

    /// Returns a stamp that no inherited version exceeds, or `None` if the replica is no clone.
    pub fn find_inherited_stamp(&self) -> Option<Lsn> {
        self.sources.first().map(|(_, snapshot)| snapshot.stamps.get_last_stamp())
    }

    /// Returns `None` if no source has the group. The view must be too long to copy the contents of its groups.
    pub(super) fn find_inherited_group(&self, index: GroupIndex) -> Option<InheritedGroupId> {
        let change_counts = self.sources.iter().filter_map(|(files, _)| files.find_change_count(index));
        Some(InheritedGroupId {
            change_count: change_counts.reduce(u64::wrapping_add)?,
            source_key: self.get_files(1).get_replica().cache_key,
            snapshot_lsn: self.find_inherited_stamp()?,
            index,
        })
    }

    /// Returns whether the replica's own block map shows all regions that have changed after `watermark`.
    pub fn can_skip_old_regions(&self, watermark: Lsn) -> bool {
        watermark > Lsn(0) && self.find_inherited_stamp() <= Some(watermark)
    }

    /// Shrinks the view, so that a scan holds less and less memory.
    pub fn release_before(&mut self, region: Region) {
        self.regions.start = region;
        self.own.release_before(region);
        self.sources.iter_mut().for_each(|(files, _)| files.release_before(region));
        self.own.get_guard().release_before(get_blocks(region).start);
    }

    /// The files of a deleted replica disappear, which must not be reported as damage.
    pub fn check_deletion<T>(&self, result: Result<T, ReadError>) -> Result<T, ReadError> {
        if self.own.get_replica().is_gone() { Err(ReadError::Deleted) } else { result }
    }

    /// Reads nothing: a page that is not cached counts as lost.
    pub fn find_cached_region(&self, region: Region) -> RegionContent {
        let find_region = |files: &FileView| files.find_region(&self.reader, region, CachePolicy::Use);
        let sources = self.sources.iter().map(|(files, snapshot)| (find_region(files), snapshot.clone())).collect();
        RegionContent { own: find_region(&self.own), sources }
    }

    pub async fn load_regions(&self, regions: &[Region], class: IoClass, policy: CachePolicy) -> Vec<RegionContent> {
        let load_files = |depth| self.get_files(depth).load_regions(&self.reader, regions, class, policy);
        let mut contents = join_all((0..=self.sources.len() as u32).map(load_files)).await.into_iter();
        let create_content = |own| RegionContent { own, sources: Vec::new() };
        let mut regions: Vec<_> = contents.next().into_iter().flatten().map(create_content).collect();
        for (source_regions, (_, snapshot)) in contents.zip(&self.sources) {
            for (region, source_region) in regions.iter_mut().zip(source_regions) {
                region.sources.push((source_region, snapshot.clone()));
            }
        }
        regions
    }

    pub async fn load_region(&self, region: Region, class: IoClass, policy: CachePolicy) -> RegionContent {
        Box::pin(self.load_regions(&[region], class, policy)).await.pop().expect("each region has a content")
    }

    /// Like [`Self::load_region`] for a guest that needs only the newest versions in `stamps` of the blocks `indexes`.
    pub async fn load_visible_region(&self, region: Region, stamps: &StampSet, indexes: Range<usize>) -> RegionContent {
        let load_own = self.own.load_guest_region(&self.reader, region, Some(stamps), &indexes);
        if self.sources.is_empty() {
            return RegionContent { own: load_own.await, sources: Vec::new() };
        }
        let load_source = async |(files, snapshot): &(FileView, ClonedSnapshot)| {
            (files.load_guest_region(&self.reader, region, None, &indexes).await, snapshot.clone())
        };
        let (own, sources) = futures::join!(Box::pin(load_own), join_all(self.sources.iter().map(load_source)));
        RegionContent { own, sources }
    }

    pub fn find_dirty_data(&self, entry: &BlockEntry) -> Option<Bytes> {
        let replica = self.get_files(entry.depth).get_replica();
        replica.read_state(|state| state.dirty_blocks.find_data(entry.address))
    }

    pub fn locate_data(&self, depth: u32, address: Address) -> (FileName, u64) {
        let (segment, offset) = locate_address(address);
        (FileName::Data { replica_id: self.get_files(depth).get_replica().id, segment }, offset)
    }

    pub async fn load_blocks(&self, entries: &[BlockEntry], class: IoClass) -> LoadedBlocks {
        if let [entry] = entries
            && entry.has_data()
            && let Some(data) = self.find_dirty_data(entry)
        {
            // A slice would keep the whole payload of its write in memory.
            return LoadedBlocks { data: Bytes::copy_from_slice(&data), unreadable_positions: Vec::new() };
        }
        if self.is_short_stored_run(entries, class) {
            let (file, offset) = self.locate_data(entries[0].depth, entries[0].address);
            return match self.reader.io.read_file(class, file, offset, entries.len() * BLOCK_SIZE).await {
                Some(data) => LoadedBlocks { data, unreadable_positions: Vec::new() },
                None => Box::pin(self.load_unreadable_run(entries, class)).await,
            };
        }
        // Boxed, so that the future of a short read stays small.
        Box::pin(self.load_scattered_blocks(entries, class)).await.gather_blocks(entries)
    }

    /// Returns whether one request reads all `entries`. Only a guest's has more than one block.
    fn is_short_stored_run(&self, entries: &[BlockEntry], class: IoClass) -> bool {
        let max_block_count = if class == IoClass::Guest { MAX_SHORT_RUN_BLOCK_COUNT } else { 1 };
        let locate_file = |entry: &BlockEntry| self.locate_data(entry.depth, entry.address).0;
        (1..=max_block_count).contains(&entries.len())
            && entries.is_sorted_by(|left, right| get_page_key(left) + 1 == get_page_key(right))
            && entries.iter().all(|entry| entry.has_data() && self.find_dirty_data(entry).is_none())
            && locate_file(&entries[0]) == locate_file(&entries[entries.len() - 1])
    }

    /// Finds the readable blocks of a stored run whose read has failed.
    async fn load_unreadable_run(&self, entries: &[BlockEntry], class: IoClass) -> LoadedBlocks {
        let keys = entries.iter().map(get_page_key).filter(|_| entries.len() > 1);
        let buffers = PageBuffers::read_separately(&self.reader, keys, class, |key| self.locate_page_key(key)).await;
        ScatteredBlocks { buffers, dirty_blocks: vec![None; entries.len()], is_in_order: false }.gather_blocks(entries)
    }

    fn locate_page_key(&self, key: u64) -> (FileName, u64) {
        self.locate_data((key >> 40) as u32, key % (1 << 40))
    }

    /// Leaves the copying to the caller, so that bulk work can do it outside the event loop.
    pub async fn load_scattered_blocks(&self, entries: &[BlockEntry], class: IoClass) -> ScatteredBlocks {
        let dirty_blocks: Vec<_> =
            entries.iter().map(|entry| entry.has_data().then(|| self.find_dirty_data(entry)).flatten()).collect();
        let stored_entries =
            entries.iter().zip(&dirty_blocks).filter(|(entry, dirty)| entry.has_data() && dirty.is_none());
        let mut keys: Vec<_> = stored_entries.map(|(entry, _)| get_page_key(entry)).collect();
        let is_in_order = keys.len() == entries.len() && keys.is_sorted_by(|left, right| left + 1 == *right);
        keys.sort_unstable();
        let buffers = PageBuffers::read(&self.reader, keys, class, |key| self.locate_page_key(key)).await;
        ScatteredBlocks { buffers, dirty_blocks, is_in_order }
    }
}

/// One key space for all files. No read crosses a segment boundary, so none spans two replicas.
fn get_page_key(entry: &BlockEntry) -> u64 {
    u64::from(entry.depth) << 40 | entry.address
}

/// The data of some block versions, as it was read.
pub(crate) struct ScatteredBlocks {
    buffers: PageBuffers,
    dirty_blocks: Vec<Option<Bytes>>,
    /// All versions are on disk, and consecutive there.
    is_in_order: bool,
}

impl ScatteredBlocks {
    pub fn iter_request_page_counts(&self) -> impl Iterator<Item = u64> {
        self.buffers.0.iter().map(|(pages, _)| pages.end - pages.start)
    }

    /// Yields `None` for each of `entries` that has no data or is unreadable. They are those for which the data was loaded.
    pub fn iter_data(&self, entries: &[BlockEntry]) -> impl Iterator<Item = Option<&[u8]>> {
        entries.iter().zip(&self.dirty_blocks).map(|(entry, dirty_data)| {
            dirty_data.as_deref().or_else(|| self.buffers.find_page(get_page_key(entry))).filter(|_| entry.has_data())
        })
    }

    /// `entries` are those for which the data was loaded.
    pub fn gather_blocks(mut self, entries: &[BlockEntry]) -> LoadedBlocks {
        if let ([(_, Some(data))], true) = (&mut self.buffers.0[..], self.is_in_order) {
            return LoadedBlocks { data: std::mem::take(data), unreadable_positions: Vec::new() };
        }
        let mut data = BytesMut::with_capacity(entries.len() * BLOCK_SIZE);
        let mut unreadable_positions = Vec::new();
        for (position, (entry, block)) in entries.iter().zip(self.iter_data(entries)).enumerate() {
            data.extend_from_slice(block.unwrap_or(&[0; BLOCK_SIZE]));
            unreadable_positions.extend((entry.has_data() && block.is_none()).then_some(position));
        }
        LoadedBlocks { data: data.freeze(), unreadable_positions }
    }
}
