//! Keeps the free slots of a replica in its index file, so that only some of them need to be in memory.
//!
//! A server that was filled by small writes has billions of slots. Its allocators list neither the used ones, nor more
//! available ones than fit in their share.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::rc::Rc;

use roaring::RoaringBitmap;

use crate::allocator::AllocationChanges;
use crate::block_map::{BlockMap, estimate_bitmap_bytes};
use crate::engine::Engine;
use crate::file_view::FileView;
use crate::index_log::{FrameLocation, IndexFile};
use crate::replica::Replica;
use crate::scheduler::IoClass;

/// The index of 65,536 consecutive slots.
pub(crate) type Section = u16;

/// With fewer available slots in memory, more are loaded.
const MIN_AVAILABLE_COUNT: u64 = 1 << 16;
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
    /// Since then. The two sets are disjoint.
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
pub(crate) struct SlotPager {
    pub free_slots: FreeSlots,
    /// Free slots that an older checkpoint or a view may still refer to.
    pub withheld_slots: RoaringBitmap,
    /// The sections with free slots that the allocator lacks: slots that may occupy disk space, and holes.
    backed_sections: RoaringBitmap,
    hole_sections: RoaringBitmap,
}

impl BlockMap {
    /// Follows the replay of the index log. A crash may have undone the punch of any free slot.
    pub fn initialize_slots(&mut self) {
        let free_slots = &self.slot_pager.free_slots;
        if let Some(last_run) = free_slots.changes.freed.range(..self.slots.end).next_range_back()
            && *last_run.end() == self.slots.end - 1
        {
            self.slots.end = *last_run.start();
        }
        self.slots.initialize_unlisted();
        self.slot_pager.backed_sections = free_slots.list_sections();
    }

    /// `changes` are those of one checkpoint, which is starting or being replayed.
    pub fn record_slot_changes(&mut self, changes: &AllocationChanges) {
        let logged = &mut self.slot_pager.free_slots.changes;
        logged.added |= &changes.added;
        logged.added -= &changes.freed;
        logged.freed -= &changes.added;
        logged.freed |= &changes.freed;
        self.tail_change_count += (changes.freed.len() / SLOTS_PER_CHANGE) as usize;
    }

    pub fn get_available_slot_bytes(&self) -> usize {
        estimate_bitmap_bytes(&self.slots.backed) + estimate_bitmap_bytes(&self.slots.holes)
    }

    /// Forgets the last sections, those of holes first, until one is left or the rest fits in `max_bytes`.
    pub fn evict_slots(&mut self, max_bytes: usize) {
        while self.get_available_slot_bytes() > max_bytes {
            let (allocator, pager) = (&mut self.slots, &mut self.slot_pager);
            let has_both = !allocator.backed.is_empty() && !allocator.holes.is_empty();
            let (slots, sections) = match allocator.holes.is_empty() {
                true => (&mut allocator.backed, &mut pager.backed_sections),
                false => (&mut allocator.holes, &mut pager.hole_sections),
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
        let (allocator, pager) = (&self.slots, &self.slot_pager);
        let section = pager.backed_sections.min().or(pager.hole_sections.min())?;
        let available_count = allocator.backed.len() + allocator.holes.len();
        let is_required = available_count == 0
            || available_count < MIN_AVAILABLE_COUNT && self.get_available_slot_bytes() < max_bytes / 2
            || is_punching && allocator.backed.is_empty() && !pager.backed_sections.is_empty();
        is_required.then_some(section as Section)
    }

    fn install_section(&mut self, section: Section, stored_slots: RoaringBitmap) {
        let (allocator, pager) = (&mut self.slots, &mut self.slot_pager);
        let mut slots = pager.free_slots.compute_section(section, stored_slots);
        slots.remove_range(allocator.end..);
        for other_slots in [&allocator.changes.added, &pager.withheld_slots, &allocator.backed, &allocator.holes] {
            slots -= other_slots;
        }
        pager.hole_sections.remove(section.into());
        *if pager.backed_sections.remove(section.into()) { &mut allocator.backed } else { &mut allocator.holes } |=
            slots;
    }
}

impl Engine {
    /// An unusable frame counts as empty, which costs only the space of its slots.
    pub async fn read_stored_slots(
        &self,
        file: IndexFile,
        section: Section,
        frame: Option<FrameLocation>,
    ) -> RoaringBitmap {
        let Some(frame) = frame else { return RoaringBitmap::new() };
        let body = self.read_frame_body(file, file.get_slot_key(section, frame), frame, IoClass::Guest).await;
        let body = body
            .inspect_err(|cause| tracing::warn!(file = %file.get_name(), section, %cause, "cannot read free slots"));
        body.ok().and_then(|body| postcard::from_bytes(&body).ok()).unwrap_or_default()
    }

    /// No slot may be reserved meanwhile without being used, so only the task that punches holes calls this.
    pub async fn load_slot_section(&self, replica: &Rc<Replica>, section: Section) {
        let (_view, file) = (FileView::capture(replica, &(0..0), false), self.get_index_file(replica));
        let frame = replica.state.borrow().map.slot_pager.free_slots.frames.get(&section).copied();
        let stored_slots = self.read_stored_slots(file, section, frame).await;
        let mut state = replica.state.borrow_mut();
        if state.index_extent.generation == file.generation {
            state.map.install_section(section, stored_slots);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::mem::take;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Performs the steps of allocations, checkpoints, rewrites, evictions and loads in a random order.
    #[test]
    fn offer_exactly_the_free_slots_of_many_sections() {
        for seed in 0..20 {
            let (mut rng, mut map, mut used_slots) =
                (SmallRng::seed_from_u64(seed), BlockMap::default(), RoaringBitmap::new());
            let mut frames = BTreeMap::<Section, RoaringBitmap>::new();
            map.initialize_slots();
            map.slots.end = 5 << 16;
            used_slots.insert_range(0..map.slots.end);
            let load_section = |map: &mut BlockMap, frames: &BTreeMap<_, RoaringBitmap>, section| {
                map.install_section(section, frames.get(&section).cloned().unwrap_or_default());
            };
            for step in (0..3000).map(|_| rng.random_range(0..100)).collect::<Vec<_>>().into_iter().chain([80, 85]) {
                match step {
                    0..35 => {
                        let slot = map.slots.reserve_units(1, step < 5).unwrap();
                        assert!(
                            !map.slot_pager.withheld_slots.contains(slot) && !map.slots.changes.freed.contains(slot)
                        );
                        assert!(used_slots.insert(slot), "seed={seed} slot={slot}");
                        map.slots.mark_used(slot..slot + 1);
                    }
                    35..80 => {
                        let slot = rng.random_range(0..map.slots.end);
                        map.slots.free_units(slot..slot + u32::from(used_slots.remove(slot)));
                    }
                    80..85 => {
                        let changes = take(&mut map.slots.changes);
                        map.record_slot_changes(&changes);
                        map.slot_pager.withheld_slots |= changes.freed;
                    }
                    85..88 => map.slots.backed |= take(&mut map.slot_pager.withheld_slots),
                    88 => {
                        let (free_slots, frame) =
                            (take(&mut map.slot_pager.free_slots), FrameLocation { offset: 0, length: 1 });
                        for section in free_slots.list_sections().iter().map(|section| section as Section) {
                            let slots =
                                free_slots.compute_section(section, frames.remove(&section).unwrap_or_default());
                            frames.insert(section, slots);
                            map.slot_pager.free_slots.frames.insert(section, frame);
                        }
                    }
                    89..92 => drop(map.slots.reserve_backed_run(4).map(|slots| map.slots.holes.insert_range(slots))),
                    92..95 => map.evict_slots(0),
                    _ => map
                        .find_required_section(usize::MAX, true)
                        .into_iter()
                        .for_each(|section| load_section(&mut map, &frames, section)),
                }
            }
            while let Some(section) = map.find_required_section(usize::MAX, true) {
                load_section(&mut map, &frames, section);
            }
            assert!(map.slots.backed.is_disjoint(&map.slots.holes) && map.slots.backed.is_disjoint(&used_slots));
            assert_eq!(
                (used_slots | &map.slots.backed | &map.slots.holes).len(),
                u64::from(map.slots.end),
                "seed={seed}"
            );
        }
    }
}
