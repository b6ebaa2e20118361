//! Allocates the chunks, slots or table pages of one replica.

use std::ops::Range;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

/// Bounds the search for consecutive units.
const MAX_SEARCHED_RUN_COUNT: usize = 32;

/// A unit is reserved in memory, becomes used when the block map refers to it, and is available again only after a
/// checkpoint without it is durable and all older views have ended. A crash releases every reservation.
#[derive(Default)]
pub(crate) struct Allocator {
    pub used: RoaringBitmap,
    /// The number of used units that are not in `used`, which for slots has only those since the last checkpoint.
    pub unlisted_count: u64,
    /// Available units that may occupy disk space. Overwriting them is faster than filling holes.
    pub backed: RoaringBitmap,
    pub holes: RoaringBitmap,
    /// All units from this one to `limit` are available holes.
    pub end: u32,
    limit: u32,
    cursor: u32,
    /// Since the start of the last checkpoint.
    pub changes: AllocationChanges,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct AllocationChanges {
    pub added: RoaringBitmap,
    pub freed: RoaringBitmap,
}

impl Allocator {
    /// Makes every unit below `limit` available that is neither used nor in `reserved`.
    pub fn initialize(&mut self, limit: u32, reserved: impl IntoIterator<Item = u32>) {
        let mut unavailable = self.used.clone();
        unavailable.extend(reserved);
        (self.end, self.limit) = (unavailable.max().map_or(0, |unit| unit.saturating_add(1)).min(limit), limit);
        self.backed.insert_range(0..self.end);
        self.backed -= unavailable;
        // WAL replay frees only reservations.
        self.changes.freed.clear();
    }

    /// Makes the units from `end` on available. The free ones below it are loaded on demand.
    pub fn initialize_unlisted(&mut self) {
        self.limit = u32::MAX;
    }

    pub fn get_used_count(&self) -> u64 {
        self.used.len() + self.unlisted_count
    }

    /// Returns the first of `count` consecutive units. With `is_sparse`, the caller will write only a part of them.
    pub fn reserve_units(&mut self, count: u32, is_sparse: bool) -> Option<u32> {
        let has_unused_end = count <= self.limit - self.end;
        let cursor = &mut self.cursor;
        let backed = (!is_sparse || !has_unused_end).then(|| take_run(&mut self.backed, cursor, count)).flatten();
        backed.or_else(|| take_run(&mut self.holes, cursor, count)).or_else(|| {
            has_unused_end.then(|| {
                self.end += count;
                self.end - count
            })
        })
    }

    pub fn mark_used(&mut self, units: Range<u32>) {
        for unit in units {
            self.used.insert(unit);
            self.changes.added.insert(unit);
        }
    }

    /// `units` are used or reserved.
    pub fn free_units(&mut self, units: Range<u32>) {
        for unit in units {
            if !self.used.remove(unit) {
                self.unlisted_count = self.unlisted_count.saturating_sub(1);
            }
            self.changes.freed.insert(unit);
        }
    }

    pub fn replay_changes(&mut self, changes: AllocationChanges) {
        self.used |= changes.added;
        self.used -= changes.freed;
    }

    /// Reserves the first run of backed units, up to the next multiple of `max_count`.
    pub fn reserve_backed_run(&mut self, max_count: u32) -> Option<Range<u32>> {
        let run = self.backed.iter().next_range()?;
        let units =
            *run.start()..(*run.end()).min(run.start() / max_count * max_count + (max_count - 1)).saturating_add(1);
        self.backed.remove_range(units.clone());
        Some(units)
    }
}

/// Next fit, so that consecutive calls tend to return consecutive units.
fn take_run(available: &mut RoaringBitmap, cursor: &mut u32, count: u32) -> Option<u32> {
    let mut units = available.range(*cursor..).chain(available.range(..*cursor));
    let (mut first_unit, mut length, mut run_count) = (units.next()?, 1, 1);
    while length < count {
        let unit = units.next()?;
        if unit.checked_sub(length) == Some(first_unit) {
            length += 1;
        } else if run_count == MAX_SEARCHED_RUN_COUNT {
            *cursor = unit;
            return None;
        } else {
            (first_unit, length, run_count) = (unit, 1, run_count + 1);
        }
    }
    *cursor = first_unit.saturating_add(count);
    for unit in first_unit..*cursor {
        available.remove(unit);
    }
    Some(first_unit)
}
