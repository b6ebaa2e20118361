//! Allocates the chunks, slots and table pages of one replica.

mod pool;
mod slot_pager;
mod sweep;

use std::collections::BTreeMap;
use std::mem::take;
use std::ops::Range;

pub(crate) use pool::AllocationChanges;
use pool::UnitPool;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use slot_pager::SlotPager;
pub(crate) use slot_pager::{FreeSlots, Section};
use tervol_protocol::{BLOCKS_PER_REGION, ReplicaId};

use crate::disk::PAGE_BYTES;
use crate::file_name::FileName;
use crate::frame::{FrameChecksum, FrameLocation};
use crate::geometry::{END_CHUNK, Extent, locate_address};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum UnitKind {
    Chunk,
    Slot,
    TablePage,
}

impl UnitKind {
    pub const ALL: [Self; 3] = [Self::Chunk, Self::Slot, Self::TablePage];

    pub fn get_page_count(self) -> u64 {
        if self == Self::Chunk { BLOCKS_PER_REGION } else { 1 }
    }

    /// Returns the size of `units`, which has a set for each of [`Self::ALL`].
    fn count_pages(units: [&RoaringBitmap; 3]) -> u64 {
        Self::ALL.into_iter().zip(units).map(|(kind, units)| kind.get_page_count() * units.len()).sum()
    }

    pub fn locate_unit(self, replica_id: ReplicaId, unit: u32) -> (FileName, u64) {
        let extent = match self {
            Self::Chunk => Extent::Chunk(unit),
            Self::Slot => Extent::Slot(unit),
            Self::TablePage => return (FileName::Table { replica_id }, u64::from(unit) * PAGE_BYTES),
        };
        let (segment, offset) = locate_address(extent.get_address(0));
        (FileName::Data { replica_id, segment }, offset)
    }
}

/// What a checkpoint stores of an [`Allocator`].
#[derive(Serialize, Deserialize)]
pub(crate) struct AllocationSummary {
    /// For each of [`UnitKind::ALL`].
    pub changes: [AllocationChanges; 3],
    pub end_slot: u32,
    pub used_slot_count: u32,
}

/// The units that a checkpoint no longer refers to.
pub(crate) struct FreedUnits([RoaringBitmap; 3]);

/// The used chunks and table pages, with which a new generation of the index starts. Used slots are never listed.
#[derive(Default)]
pub(crate) struct UsedUnits([RoaringBitmap; 3]);

impl FreedUnits {
    pub fn contains_extent(&self, extent: Extent) -> bool {
        match extent {
            Extent::Chunk(chunk) => self.0[UnitKind::Chunk as usize].contains(chunk),
            Extent::Slot(slot) => self.0[UnitKind::Slot as usize].contains(slot),
        }
    }
}

impl AllocationSummary {
    pub fn find_freed_units(&self) -> Option<FreedUnits> {
        let units = self.changes.each_ref().map(|changes| changes.freed.clone());
        units.iter().any(|units| !units.is_empty()).then_some(FreedUnits(units))
    }

    pub fn replace_changes(&mut self, units: UsedUnits) {
        self.changes = units.0.map(|added| AllocationChanges { added, freed: RoaringBitmap::new() });
    }

    pub fn is_well_formed(&self) -> bool {
        self.changes[UnitKind::Chunk as usize].added.max().is_none_or(|chunk| chunk < END_CHUNK)
    }
}

/// A unit is reserved in memory, becomes used when the block map refers to it, and is available again only after a
/// checkpoint without it is durable and all older views have ended. A crash releases every reservation.
#[derive(Default)]
pub(crate) struct Allocator {
    chunks: UnitPool,
    slots: UnitPool,
    pages: UnitPool,
    slot_pager: SlotPager,
    /// The pages of free units that are unavailable during a checkpoint or a punch.
    withheld_page_count: u64,
}

impl Allocator {
    fn get_pools(&self) -> [&UnitPool; 3] {
        [&self.chunks, &self.slots, &self.pages]
    }

    fn get_pool_mut(&mut self, kind: UnitKind) -> &mut UnitPool {
        [&mut self.chunks, &mut self.slots, &mut self.pages][kind as usize]
    }

    /// Returns the first of `count` consecutive units, if possible ones that occupy disk space already.
    pub fn reserve_units(&mut self, kind: UnitKind, count: u32) -> Option<u32> {
        self.get_pool_mut(kind).reserve_units(count)
    }

    pub fn mark_used(&mut self, kind: UnitKind, units: Range<u32>) {
        self.get_pool_mut(kind).mark_used(units);
    }

    /// Reserves units and marks them as used.
    pub fn allocate_units(&mut self, kind: UnitKind, count: u32) -> Option<u32> {
        self.reserve_units(kind, count).inspect(|unit| self.mark_used(kind, *unit..unit + count))
    }

    pub fn is_chunk_used(&self, chunk: u32) -> bool {
        self.chunks.used.contains(chunk)
    }

    pub fn free_extent(&mut self, extent: Extent) {
        match extent {
            Extent::Chunk(chunk) => self.chunks.free_units(chunk..chunk + 1),
            Extent::Slot(slot) => self.slots.free_units(slot..slot.saturating_add(1)),
        }
    }

    pub fn free_table_pages(&mut self, pages: Range<u32>) {
        self.pages.free_units(pages);
    }

    /// The freed units of the result stay unavailable until [`Self::release_units`].
    pub fn start_checkpoint(&mut self) -> AllocationSummary {
        self.withheld_page_count += self.count_freed_pages();
        let changes = UnitKind::ALL.map(|kind| take(&mut self.get_pool_mut(kind).changes));
        let slot_changes = &changes[UnitKind::Slot as usize];
        self.record_slot_changes(slot_changes);
        self.slot_pager.withheld_slots |= &slot_changes.freed;
        self.slots.unlisted_count += take(&mut self.slots.used).len();
        AllocationSummary { changes, end_slot: self.slots.end, used_slot_count: self.slots.unlisted_count as u32 }
    }

    pub fn release_units(&mut self, FreedUnits(units): FreedUnits) {
        self.withheld_page_count = self.withheld_page_count.saturating_sub(UnitKind::count_pages(units.each_ref()));
        self.slot_pager.withheld_slots -= &units[UnitKind::Slot as usize];
        for (kind, units) in UnitKind::ALL.into_iter().zip(units) {
            self.get_pool_mut(kind).backed |= units;
        }
    }

    pub fn list_used_units(&mut self) -> UsedUnits {
        self.chunks.used.optimize();
        self.pages.used.optimize();
        UsedUnits([self.chunks.used.clone(), RoaringBitmap::new(), self.pages.used.clone()])
    }

    pub fn get_free_slots(&self) -> &FreeSlots {
        &self.slot_pager.free_slots
    }

    /// `frames` hold all free slots as of the start of the last checkpoint.
    pub fn set_slot_frames(&mut self, frames: BTreeMap<Section, FrameLocation>) {
        self.slot_pager.free_slots = FreeSlots::new(frames);
    }

    pub fn set_slot_checksum(&mut self, section: Section, checksum: FrameChecksum) {
        self.slot_pager.free_slots.frames.entry(section).and_modify(|frame| frame.checksum = checksum);
    }

    pub fn replay_checkpoint(&mut self, summary: AllocationSummary) {
        let [chunk_changes, slot_changes, page_changes] = summary.changes;
        self.chunks.replay_changes(chunk_changes);
        self.record_slot_changes(&slot_changes);
        self.pages.replay_changes(page_changes);
        self.slots.end = summary.end_slot;
        self.slots.unlisted_count = summary.used_slot_count.into();
    }

    /// Follows the replay of the index log.
    pub fn initialize_slots_and_pages(&mut self) {
        self.initialize_slots();
        self.pages.initialize(u32::MAX, []);
    }

    /// Follows the replay of the WAL, which finds `reserved_chunks`.
    pub fn initialize_chunks(&mut self, reserved_chunks: impl IntoIterator<Item = u32>) {
        self.chunks.initialize(END_CHUNK, reserved_chunks);
    }

    /// No unit from the result on is in use.
    pub fn get_end_unit(&self, kind: UnitKind) -> u32 {
        self.get_pools()[kind as usize].end
    }

    /// Counts the available units that may occupy disk space.
    pub fn count_backed_units(&self, kind: UnitKind) -> u64 {
        self.get_pools()[kind as usize].backed.len()
    }

    pub fn count_table_pages(&self) -> u64 {
        self.pages.get_used_count()
    }

    /// Returns the size of the units that the next checkpoint makes available.
    pub fn count_freed_pages(&self) -> u64 {
        UnitKind::count_pages(self.get_pools().map(|pool| &pool.changes.freed))
    }

    /// Returns an upper bound of the disk space of all units that are not in use.
    pub fn count_free_pages(&self) -> u64 {
        self.count_freed_pages()
            + self.withheld_page_count
            + UnitKind::count_pages(self.get_pools().map(|pool| &pool.backed))
            + self.slot_pager.count_unloaded_backed_slots()
    }

    /// Returns the memory that no eviction frees.
    pub fn compute_summary_bytes(&self) -> usize {
        let bitmaps = [&self.chunks, &self.pages].map(|pool| [&pool.used, &pool.backed, &pool.holes]);
        bitmaps.into_iter().flatten().map(estimate_bitmap_bytes).sum()
    }

    pub fn decay_demand(&mut self) {
        UnitKind::ALL.into_iter().for_each(|kind| self.get_pool_mut(kind).decay_demand());
    }

    pub fn has_surplus(&self, kind: UnitKind) -> bool {
        self.get_pools()[kind as usize].has_surplus()
    }

    /// Reserves runs of free units, each with at least `min_page_count` backed pages, and with `max_page_count` in all.
    /// Each must be passed to [`Self::finish_punch`].
    pub fn start_punch(&mut self, kind: UnitKind, min_page_count: u64, max_page_count: u64) -> Vec<Range<u32>> {
        let unit_page_count = kind.get_page_count();
        let window_length = (max_page_count / unit_page_count) as u32;
        let runs = self.get_pool_mut(kind).reserve_backed_runs(min_page_count.div_ceil(unit_page_count), window_length);
        self.withheld_page_count += runs.iter().map(|units| units.len() as u64 * unit_page_count).sum::<u64>();
        runs
    }

    pub fn finish_punch(&mut self, kind: UnitKind, units: Range<u32>) {
        self.withheld_page_count = self.withheld_page_count.saturating_sub(units.len() as u64 * kind.get_page_count());
        self.get_pool_mut(kind).holes.insert_range(units);
    }
}

pub(crate) fn estimate_bitmap_bytes(bitmap: &RoaringBitmap) -> usize {
    // Arrays grow by doubling.
    bitmap.serialized_size() * 3 / 2
}
