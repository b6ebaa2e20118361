//! The units of one kind.

use std::ops::Range;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

/// Bounds the search for consecutive units.
const MAX_SEARCHED_RUN_COUNT: usize = 32;
/// Bounds the search for units to punch.
const MAX_SEARCHED_WINDOW_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct UnitPool {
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
    punch_cursor: u32,
    /// A decaying count of the reserved units.
    demand_count: u64,
    /// The changes since the start of the last checkpoint.
    pub changes: AllocationChanges,
    /// The candidates of a running sweep.
    pub unswept: RoaringBitmap,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct AllocationChanges {
    pub added: RoaringBitmap,
    pub freed: RoaringBitmap,
}

impl UnitPool {
    /// Makes every unit below `limit` available that is neither used nor in `reserved`.
    pub fn initialize(&mut self, limit: u32, reserved: impl IntoIterator<Item = u32>) {
        let mut unavailable = self.used.clone();
        unavailable.extend(reserved);
        self.end = unavailable.max().map_or(0, |unit| unit.saturating_add(1)).min(limit);
        self.limit = limit;
        self.backed.clear();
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

    pub fn reserve_units(&mut self, count: u32) -> Option<u32> {
        let has_unused_end = count <= self.limit - self.end;
        self.demand_count += u64::from(count);
        let cursor = &mut self.cursor;
        let backed = take_run(&mut self.backed, cursor, count);
        backed.or_else(|| take_run(&mut self.holes, cursor, count)).or_else(|| {
            has_unused_end.then(|| {
                self.end += count;
                self.end - count
            })
        })
    }

    /// With a call every 100 ms, the demand is that of about 0.3 s.
    pub fn decay_demand(&mut self) {
        self.demand_count = self.demand_count * 3 / 4;
    }

    /// Returns whether more units are backed than writes are about to reuse. Punching those would not shrink the file.
    pub fn has_surplus(&self) -> bool {
        self.backed.len() > self.demand_count
    }

    pub fn mark_used(&mut self, units: Range<u32>) {
        for unit in units {
            self.used.insert(unit);
            self.changes.added.insert(unit);
            self.unswept.remove(unit);
        }
    }

    /// `units` are used or reserved.
    pub fn free_units(&mut self, units: Range<u32>) {
        for unit in units {
            let was_listed = self.used.remove(unit);
            if !was_listed {
                self.unlisted_count = self.unlisted_count.saturating_sub(1);
            }
            self.changes.freed.insert(unit);
            self.unswept.remove(unit);
        }
    }

    pub fn replay_changes(&mut self, changes: AllocationChanges) {
        self.used |= changes.added;
        self.used -= changes.freed;
    }

    /// Reserves runs of available units for punching, each with at least `min_backed_count` backed ones. A run includes
    /// holes, because one call is cheaper than two. All lie in one aligned window of `window_length` units.
    pub fn reserve_backed_runs(&mut self, min_backed_count: u64, window_length: u32) -> Vec<Range<u32>> {
        let mut runs = Vec::new();
        for _ in 0..MAX_SEARCHED_WINDOW_COUNT {
            let Some(first_unit) = self.backed.range(self.punch_cursor..).next().or(self.backed.min()) else { break };
            self.punch_cursor = (first_unit - first_unit % window_length).saturating_add(window_length);
            let last_unit = self.backed.range(..self.punch_cursor).next_back().unwrap_or(first_unit);
            let mut window = RoaringBitmap::new();
            window.insert_range(first_unit..=last_unit);
            let available = (&window & &self.backed) | (&window & &self.holes);
            let mut units = available.iter();
            runs.extend(std::iter::from_fn(|| units.next_range()).map(|run| *run.start()..run.end().saturating_add(1)));
            runs.retain(|run| self.backed.range_cardinality(run.clone()) >= min_backed_count);
            if !runs.is_empty() {
                break;
            }
        }
        for run in &runs {
            self.backed.remove_range(run.clone());
            self.holes.remove_range(run.clone());
        }
        runs
    }
}

/// Next fit, so that consecutive calls tend to return consecutive units.
fn take_run(available: &mut RoaringBitmap, cursor: &mut u32, count: u32) -> Option<u32> {
    let mut units = available.range(*cursor..).chain(available.range(..*cursor));
    let mut first_unit = units.next()?;
    let mut length = 1;
    let mut run_count = 1;
    while length < count {
        let unit = units.next()?;
        if unit.checked_sub(length) == Some(first_unit) {
            length += 1;
        } else if run_count == MAX_SEARCHED_RUN_COUNT {
            *cursor = unit;
            return None;
        } else {
            first_unit = unit;
            length = 1;
            run_count += 1;
        }
    }
    *cursor = first_unit.saturating_add(count);
    for unit in first_unit..*cursor {
        available.remove(unit);
    }
    Some(first_unit)
}
