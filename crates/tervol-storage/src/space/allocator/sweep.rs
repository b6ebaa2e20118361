//! The units that a sweep has not yet found in the block map. See `reclamation::sweep`.

use std::mem::take;
use std::ops::Range;

use roaring::RoaringBitmap;

use super::{Allocator, UnitKind};
use crate::geometry::Extent;

impl Allocator {
    /// Makes the used chunks and table pages candidates, and those of `slots` that were not freed since the start of the last
    /// checkpoint. A unit ceases to be one when it is used or freed.
    pub fn start_sweep(&mut self, slots: Range<u32>) {
        self.chunks.unswept = self.chunks.used.clone();
        self.pages.unswept = self.pages.used.clone();
        self.slots.unswept.clear();
        self.slots.unswept.insert_range(slots.start..slots.end.min(self.slots.end));
        self.slots.unswept -= &self.slots.changes.freed;
    }

    pub fn keep_slots(&mut self, slots: &RoaringBitmap) {
        self.slots.unswept -= slots;
    }

    pub fn keep_extent(&mut self, extent: Extent) {
        match extent {
            Extent::Chunk(chunk) => self.chunks.unswept.remove(chunk),
            Extent::Slot(slot) => self.slots.unswept.remove(slot),
        };
    }

    pub fn keep_table_pages(&mut self, pages: Range<u32>) {
        self.pages.unswept.remove_range(pages);
    }

    pub fn cancel_sweep(&mut self) {
        UnitKind::ALL.into_iter().for_each(|kind| self.get_pool_mut(kind).unswept.clear());
    }

    /// Frees the remaining candidates, and returns their number for each of [`UnitKind::ALL`]. No punch may be running.
    pub fn finish_sweep(&mut self) -> [u64; 3] {
        // A rewrite drops a damaged frame of free slots, although they may be available in memory.
        self.slots.unswept -= &self.slots.backed | &self.slots.holes | &self.slot_pager.withheld_slots;
        UnitKind::ALL.map(|kind| {
            let pool = self.get_pool_mut(kind);
            let units = take(&mut pool.unswept);
            // A lost table can leave millions of slots, which must not be freed one by one.
            pool.unlisted_count = pool.unlisted_count.saturating_sub(units.difference_len(&pool.used));
            pool.used -= &units;
            pool.changes.freed |= &units;
            units.len()
        })
    }
}
