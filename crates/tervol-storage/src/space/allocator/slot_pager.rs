//! Keeps the free slots of a replica in its index file, so that only some of them need to be in memory.
//!
//! A server that was filled by small writes has billions of slots. Its allocators list neither the used ones, nor more
//! available ones than fit in their share.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use roaring::RoaringBitmap;

use super::{AllocationChanges, AllocationSummary, Allocator, UnitKind, estimate_bitmap_bytes};
use crate::frame::FrameLocation;

/// The index of 65,536 consecutive slots.
pub(crate) type Section = u16;

/// With fewer available slots in memory, more are loaded.
const MIN_AVAILABLE_COUNT: u64 = 1 << 16;
/// An upper bound of the estimated memory of one section.
const MAX_SECTION_BYTES: usize = 16 << 10;
/// This many freed slots cost as much as one change of a group.
const SLOTS_PER_CHANGE: u64 = 8;

fn get_slots(section: Section) -> RangeInclusive<u32> {
    u32::from(section) << 16..=u32::from(section) << 16 | 0xffff
}

fn get_section(slot: u32) -> Section {
    (slot >> 16) as Section
}

fn iter_sections(slots: &RoaringBitmap) -> impl Iterator<Item = Section> {
    let find_next =
        |section: &Section| slots.range(get_slots(*section).end().checked_add(1)?..).next().map(get_section);
    std::iter::successors(slots.min().map(get_section), find_next)
}

/// The free slots as of the start of the last checkpoint.
#[derive(Clone, Default)]
pub(crate) struct FreeSlots {
    /// The sections that had free slots at the last rewrite.
    pub frames: BTreeMap<Section, FrameLocation>,
    /// The changes since the last rewrite. The two sets are disjoint.
    changes: AllocationChanges,
}

impl FreeSlots {
    pub fn new(frames: BTreeMap<Section, FrameLocation>) -> Self {
        Self { frames, changes: AllocationChanges::default() }
    }

    pub fn list_sections(&self) -> RoaringBitmap {
        self.frames.keys().copied().chain(iter_sections(&self.changes.freed)).map(u32::from).collect()
    }

    /// `stored_slots` are those in the frame of `section`.
    pub fn compute_section(&self, section: Section, stored_slots: RoaringBitmap) -> RoaringBitmap {
        let mut section_slots = RoaringBitmap::new();
        section_slots.insert_range(get_slots(section));
        ((stored_slots & &section_slots) - &self.changes.added) | (section_slots & &self.changes.freed)
    }
}

#[derive(Default)]
pub(super) struct SlotPager {
    pub free_slots: FreeSlots,
    /// Free slots that an older checkpoint or a view may still refer to.
    pub withheld_slots: RoaringBitmap,
    /// The sections with free slots that the allocator lacks: slots that may occupy disk space, and holes.
    backed_sections: RoaringBitmap,
    hole_sections: RoaringBitmap,
}

impl SlotPager {
    /// Returns an upper bound of the free slots that may occupy disk space and are not in memory.
    pub fn count_unloaded_backed_slots(&self) -> u64 {
        self.backed_sections.len() << 16
    }
}

impl AllocationSummary {
    /// Returns the memory that the freed slots take until the next rewrite of the index, in changes of a group.
    pub fn get_change_cost(&self) -> usize {
        (self.changes[UnitKind::Slot as usize].freed.len() / SLOTS_PER_CHANGE) as usize
    }
}

impl Allocator {
    /// Follows the replay of the index log. A crash may have undone the punch of any free slot.
    pub(super) fn initialize_slots(&mut self) {
        let free_slots = &self.slot_pager.free_slots;
        if let Some(last_run) = free_slots.changes.freed.range(..self.slots.end).next_range_back()
            && *last_run.end() == self.slots.end - 1
        {
            self.slots.end = *last_run.start();
        }
        self.slots.initialize_unlisted();
        self.slot_pager.backed_sections = free_slots.list_sections();
    }

    /// Applies only to the slots that were never used.
    pub fn skip_slots_before(&mut self, first_slot: u32) {
        self.slots.end = self.slots.end.max(first_slot);
    }

    /// `changes` are those of one checkpoint, which is starting or being replayed.
    pub(super) fn record_slot_changes(&mut self, changes: &AllocationChanges) {
        let logged = &mut self.slot_pager.free_slots.changes;
        logged.added |= &changes.added;
        logged.added -= &changes.freed;
        logged.freed -= &changes.added;
        logged.freed |= &changes.freed;
    }

    pub fn get_available_slot_bytes(&self) -> usize {
        estimate_bitmap_bytes(&self.slots.backed) + estimate_bitmap_bytes(&self.slots.holes)
    }

    /// Evicts the last sections, those of holes first, until one is left or the rest fits in `max_bytes`.
    pub fn evict_slots(&mut self, max_bytes: usize) {
        while self.get_available_slot_bytes() > max_bytes {
            let Self { slots: pool, slot_pager: pager, .. } = self;
            let has_both = !pool.backed.is_empty() && !pool.holes.is_empty();
            let (slots, sections) = match pool.holes.is_empty() {
                true => (&mut pool.backed, &mut pager.backed_sections),
                false => (&mut pool.holes, &mut pager.hole_sections),
            };
            let Some(section) = slots.max().map(get_section) else { return };
            if !has_both && slots.min().map(get_section) == Some(section) {
                return;
            }
            slots.remove_range(get_slots(section));
            sections.insert(section.into());
        }
    }

    /// Returns a section to load, either for allocations or with `is_punching` to free its space.
    pub fn find_required_section(&self, max_bytes: usize, is_punching: bool) -> Option<Section> {
        let Self { slots: pool, slot_pager: pager, .. } = self;
        let section = pager.backed_sections.min().or(pager.hole_sections.min())?;
        let available_count = pool.backed.len() + pool.holes.len();
        let is_required = available_count == 0
            || available_count < MIN_AVAILABLE_COUNT
                && self.get_available_slot_bytes() + MAX_SECTION_BYTES <= max_bytes
            || is_punching && pool.backed.is_empty() && !pager.backed_sections.is_empty();
        is_required.then_some(section as Section)
    }

    pub fn install_section(&mut self, section: Section, stored_slots: RoaringBitmap) {
        let Self { slots: pool, slot_pager: pager, .. } = self;
        let mut slots = pager.free_slots.compute_section(section, stored_slots);
        slots.remove_range(pool.end..);
        for other_slots in [&pool.changes.added, &pager.withheld_slots, &pool.backed, &pool.holes] {
            slots -= other_slots;
        }
        pager.hole_sections.remove(section.into());
        let is_backed = pager.backed_sections.remove(section.into());
        *if is_backed { &mut pool.backed } else { &mut pool.holes } |= slots;
    }
}

#[cfg(test)]
mod tests {
    use std::mem::take;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn request_no_section_that_would_be_evicted_at_once() {
        let mut allocator = Allocator::default();
        allocator.slots.backed.insert(0);
        allocator.slots.holes.extend(get_slots(1).step_by(2));
        allocator.evict_slots(4096);
        assert_eq!(allocator.find_required_section(4096, true), None);
    }

    /// Performs the steps of allocations, checkpoints, rewrites, evictions and loads in a random order.
    #[test]
    fn offer_exactly_the_free_slots_of_many_sections() {
        for seed in 0..20 {
            let mut rng = SmallRng::seed_from_u64(seed);
            let mut allocator = Allocator::default();
            let mut used_slots = RoaringBitmap::new();
            let mut frames = BTreeMap::<Section, RoaringBitmap>::new();
            allocator.initialize_slots();
            allocator.slots.end = 5 << 16;
            used_slots.insert_range(0..allocator.slots.end);
            let load_section = |allocator: &mut Allocator, frames: &BTreeMap<_, RoaringBitmap>, section| {
                allocator.install_section(section, frames.get(&section).cloned().unwrap_or_default());
            };
            for step in (0..3000).map(|_| rng.random_range(0..100)).collect::<Vec<_>>().into_iter().chain([80, 85]) {
                match step {
                    0..35 => {
                        let slot = allocator.slots.reserve_units(1).unwrap();
                        assert!(
                            !allocator.slot_pager.withheld_slots.contains(slot)
                                && !allocator.slots.changes.freed.contains(slot)
                        );
                        assert!(used_slots.insert(slot), "seed={seed} slot={slot}");
                        allocator.slots.mark_used(slot..slot + 1);
                    }
                    35..80 => {
                        let slot = rng.random_range(0..allocator.slots.end);
                        allocator.slots.free_units(slot..slot + u32::from(used_slots.remove(slot)));
                    }
                    80..85 => {
                        let changes = take(&mut allocator.slots.changes);
                        allocator.record_slot_changes(&changes);
                        allocator.slot_pager.withheld_slots |= changes.freed;
                    }
                    85..88 => allocator.slots.backed |= take(&mut allocator.slot_pager.withheld_slots),
                    88 => {
                        let free_slots = take(&mut allocator.slot_pager.free_slots);
                        let frame = FrameLocation { length: 1, ..Default::default() };
                        for section in free_slots.list_sections().iter().map(|section| section as Section) {
                            let slots =
                                free_slots.compute_section(section, frames.remove(&section).unwrap_or_default());
                            frames.insert(section, slots);
                            allocator.slot_pager.free_slots.frames.insert(section, frame);
                        }
                    }
                    89..92 => {
                        let runs = allocator.slots.reserve_backed_runs(1, 4);
                        allocator.slots.holes.extend(runs.into_iter().flatten());
                    }
                    92..95 => allocator.evict_slots(0),
                    _ => allocator
                        .find_required_section(usize::MAX, true)
                        .into_iter()
                        .for_each(|section| load_section(&mut allocator, &frames, section)),
                }
            }
            while let Some(section) = allocator.find_required_section(usize::MAX, true) {
                load_section(&mut allocator, &frames, section);
            }
            assert!(
                allocator.slots.backed.is_disjoint(&allocator.slots.holes)
                    && allocator.slots.backed.is_disjoint(&used_slots)
            );
            assert_eq!(
                (used_slots | &allocator.slots.backed | &allocator.slots.holes).len(),
                u64::from(allocator.slots.end),
                "seed={seed}"
            );
        }
    }
}
