//! Returns the space of dead versions and deleted replicas to the file system, in small steps: one large extent
//! removal delays the WAL.

use std::collections::BTreeSet;
use std::mem::take;
use std::ops::Range;
use std::rc::Rc;

use tervol_protocol::{BLOCKS_PER_REGION, ReplicaId};

use crate::disk::PAGE_BYTES;
use crate::engine::Engine;
use crate::file_view::FileView;
use crate::geometry::{Address, BLOCKS_PER_SEGMENT, Extent, Region, coalesce_pages, get_blocks, locate_address};
use crate::puncher::STEP_BYTES;
use crate::region::ALL_INDEXES;
use crate::replica::{Replica, ReplicaState};
use crate::scheduler::IoClass;
use crate::slot_pager::Section;
use crate::view::CachePolicy;
use crate::{DiskOperation, FileName};

const MAX_START_STEP_COUNT: usize = 256;
/// The size of a unit of each allocator, in pages.
const UNIT_PAGE_COUNTS: [u64; 3] = [BLOCKS_PER_REGION, 1, 1];

impl Engine {
    async fn punch_addresses(&self, replica: &Replica, addresses: Range<Address>) {
        let (segment, offset) = locate_address(addresses.start);
        let file = FileName::Data { replica_id: replica.id, segment };
        self.punch_hole(file, offset, (addresses.end - addresses.start) * PAGE_BYTES, !replica.is_gone()).await;
    }

    fn is_punching_all(&self, state: &ReplicaState) -> bool {
        self.get_time() - state.last_change_time >= self.options.checkpoint_interval / 8 || self.is_disk_full()
    }

    fn find_required_section(&self, state: &ReplicaState) -> Option<Section> {
        state.map.find_required_section(self.get_slot_cache_bytes(), self.is_punching_all(state))
    }

    /// Returns an allocator whose available units should be punched. A busy replica keeps them, because overwriting is
    /// faster than filling holes.
    fn find_excess_allocator(&self, state: &mut ReplicaState) -> Option<usize> {
        let is_punching_all = self.is_punching_all(state);
        let slack_count = 2 * self.options.wal_bytes / PAGE_BYTES;
        state.map.get_allocators().into_iter().zip(UNIT_PAGE_COUNTS).position(|(allocator, page_count)| {
            let has_excess = || allocator.backed.len() > allocator.get_used_count() / 4 + slack_count / page_count;
            !allocator.backed.is_empty() && (is_punching_all || has_excess())
        })
    }

    pub fn start_hole_punching(self: &Rc<Self>, replica: &Rc<Replica>) {
        let mut state = replica.state.borrow_mut();
        if !state.is_punching
            && (!state.map.punch_regions.is_empty()
                || self.find_excess_allocator(&mut state).is_some()
                || self.find_required_section(&state).is_some())
        {
            state.is_punching = true;
            drop(state);
            self.spawn_replica_task(replica, self.clone().punch_holes(replica.clone()));
        }
    }

    async fn punch_holes(self: Rc<Self>, replica: Rc<Replica>) {
        let mut next_region = 0;
        while !replica.is_deleted() {
            let section = self.find_required_section(&replica.state.borrow());
            if let Some(section) = section {
                self.load_slot_section(&replica, section).await;
            }
            replica.state.borrow_mut().map.evict_slots(self.get_slot_cache_bytes());
            let region = replica.state.borrow().map.punch_regions.range(next_region..).next();
            let allocator_index = self.find_excess_allocator(&mut replica.state.borrow_mut());
            if let Some(allocator_index) = allocator_index {
                self.punch_available_units(&replica, allocator_index).await;
            }
            match region {
                Some(region) => {
                    self.punch_region(&replica, region).await;
                    next_region = region + 1;
                }
                None if allocator_index.is_none() && section.is_none() => break,
                None => {}
            }
            self.pace_reclamation().await;
        }
        replica.state.borrow_mut().is_punching = false;
    }

    async fn punch_available_units(&self, replica: &Replica, allocator_index: usize) {
        let page_count = UNIT_PAGE_COUNTS[allocator_index];
        let max_count = (STEP_BYTES / PAGE_BYTES / page_count) as u32;
        let units = replica.state.borrow_mut().map.get_allocators()[allocator_index].reserve_backed_run(max_count);
        let Some(units) = units else { return };
        let length = units.len() as u64 * page_count;
        match [Extent::Chunk(units.start), Extent::Slot(units.start)].get(allocator_index) {
            Some(extent) => self.punch_addresses(replica, extent.get_address(0)..extent.get_address(0) + length).await,
            None => {
                let file = FileName::Table { replica_id: replica.id };
                self.punch_hole(file, u64::from(units.start) * PAGE_BYTES, length * PAGE_BYTES, !replica.is_gone())
                    .await;
            }
        }
        replica.state.borrow_mut().map.get_allocators()[allocator_index].holes.insert_range(units);
    }

    /// Punches the dead versions of `region` before a merge and a checkpoint have freed them, which a full disk would
    /// prevent. That is as safe as an overwrite in place: after a crash, what made them dead happens again.
    async fn punch_region(&self, replica: &Rc<Replica>, region: Region) {
        let durable_ticket = self.wal.borrow().durable_ticket;
        let retention = replica.update_state(|state| {
            state.release_marked_redirects(durable_ticket);
            let is_replayable = !state.has_unmarked_redirect(region) && state.reset_count == state.durable_reset_count;
            (is_replayable && state.close_region(region) && state.map.punch_regions.remove(region))
                .then(|| state.get_retention())
        });
        let Some(retention) = retention else { return };
        // The view keeps new versions out of the addresses that it finds dead.
        let view = FileView::capture(replica, &get_blocks(region), true);
        let contents = view.load_regions(self, &[region], IoClass::Bulk, CachePolicy::Peek).await;
        let Some(page) = contents[0].compute_merged_page(&retention) else { return };
        let versions = contents[0].iter_sets().flat_map(|set| &set.data_versions);
        let extents: BTreeSet<_> = versions.map(|version| Extent::from_address(version.address)).collect();
        let mut addresses = BTreeSet::new();
        for extent in extents.into_iter().filter(|extent| matches!(extent, Extent::Chunk(_)) || self.is_disk_full()) {
            addresses.extend(
                ALL_INDEXES
                    .take(if let Extent::Chunk(_) = extent { usize::MAX } else { 1 })
                    .map(|index| extent.get_address(index)),
            );
        }
        for version in &page.data_versions {
            addresses.remove(&version.address);
        }
        replica.wait_for_readers(view.sequence, |reader| reader.reads_blocks(&get_blocks(region))).await;
        addresses.iter().for_each(|address| replica.state.borrow_mut().dirty_blocks.remove_block(*address));
        for range in coalesce_pages(addresses, 0, usize::MAX) {
            self.punch_addresses(replica, range).await;
            self.pace_reclamation().await;
        }
    }

    /// Frees what the last boot wrote past the end of the recovered allocations. Nothing else may use `file` meanwhile.
    pub async fn punch_unallocated_end(&self, replica: &Replica, file: FileName) {
        let ends = replica.state.borrow_mut().map.get_allocators().map(|allocator| allocator.end);
        let mut offset = match file {
            FileName::Data { segment, .. } => {
                let first_address = u64::from(segment) * BLOCKS_PER_SEGMENT;
                let end = if let Extent::Chunk(_) = Extent::from_address(first_address) {
                    Extent::Chunk(ends[0])
                } else {
                    Extent::Slot(ends[1])
                };
                end.get_address(0).saturating_sub(first_address).min(BLOCKS_PER_SEGMENT) * PAGE_BYTES
            }
            FileName::Table { .. } => u64::from(ends[2]) * PAGE_BYTES,
            _ => return,
        };
        // A cleared replica is refilled anyway, and emptying it would delay the start.
        for _ in 0..MAX_START_STEP_COUNT {
            let Some(end_offset) = self.punch_next_data(file, offset).await else { break };
            offset = end_offset;
        }
        self.puncher.reset_budget();
    }

    /// Punches one step at the first data after `offset`, and returns its end.
    async fn punch_next_data(&self, file: FileName, offset: u64) -> Option<u64> {
        let data_offset = self.disk.find_data(file, offset).await.ok()??;
        let start_offset = data_offset - data_offset % PAGE_BYTES;
        self.punch_hole(file, start_offset, STEP_BYTES, false).await.then_some(start_offset + STEP_BYTES)
    }

    /// Removes all files of `replica_id`, after the tasks of `replica` have ended and its deletion is durable.
    pub fn start_file_removal(self: &Rc<Self>, replica_id: ReplicaId, replica: Option<Rc<Replica>>) {
        *self.removal_counts.borrow_mut().entry(replica_id).or_default() += 1;
        let engine = self.clone();
        self.spawn_task(async move {
            if let Some(replica) = replica {
                replica.signal.wait_until(|| replica.state.borrow().task_count == 0).await;
                engine.commit_manifest().await;
                engine.unlink_clone(&replica);
                let content = replica.update_state(|state| (take(&mut state.map), take(&mut state.dirty_blocks)));
                engine.compute(move || drop(content)).await;
            }
            let is_owned = |file: &FileName| file.get_replica_id() == Some(replica_id);
            let files: Vec<_> = engine.open_files.borrow().iter().copied().filter(is_owned).collect();
            for file in files {
                engine.remove_file(file).await;
            }
            let mut removal_counts = engine.removal_counts.borrow_mut();
            removal_counts.entry(replica_id).and_modify(|count| *count -= 1);
            removal_counts.retain(|_, count| *count > 0);
        });
    }

    pub async fn remove_file(&self, file: FileName) {
        if !self.open_files.borrow_mut().remove(&file) {
            return;
        }
        let mut offset = 0;
        while let Some(end_offset) = self.punch_next_data(file, offset).await {
            offset = end_offset;
            self.pace_reclamation().await;
        }
        if let Err(error) = self.disk.execute(DiskOperation::Remove { file }).await {
            tracing::warn!(%error, "cannot remove an unused file");
        }
    }
}
