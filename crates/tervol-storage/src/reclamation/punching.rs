//! Returns free units and the gaps in used chunks to the file system.

use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use futures::future::join_all;
use roaring::RoaringBitmap;

use super::compaction::Compactor;
use crate::context::StoreContext;
use crate::disk::PAGE_BYTES;
use crate::file_name::FileName;
use crate::geometry::{Address, Extent, Region, coalesce_pages, get_blocks, locate_address};
use crate::index::IndexReader;
use crate::io::{HolePuncher, Io};
use crate::manifest::ManifestWriter;
use crate::options::StoreOptions;
use crate::read::{BlockReader, CachePolicy, FileView};
use crate::replica::{DiskReplica, ReplicaRegistry, ReplicaState};
use crate::runtime::Runtime;
use crate::space::{MAX_PUNCH_BYTES, MIN_EXTENT_BLOCK_COUNT, Pressure, Section, SpaceAccount, UnitKind};
use crate::table::{Retention, StoredRegion};
use crate::wal::Wal;

/// Without pacing, the reads and punches of this many regions overlap.
const CONCURRENT_REGION_COUNT: usize = 8;

pub(crate) struct Reclaimer {
    options: Rc<StoreOptions>,
    runtime: Rc<Runtime>,
    wal: Rc<Wal>,
    space: Rc<SpaceAccount>,
    replicas: Rc<ReplicaRegistry>,
    io: Rc<Io>,
    puncher: Rc<HolePuncher>,
    index_reader: Rc<IndexReader>,
    reader: Rc<BlockReader>,
    manifest: Rc<ManifestWriter>,
    compactor: Rc<Compactor>,
}

impl Reclaimer {
    pub fn new(
        context: &StoreContext,
        index_reader: Rc<IndexReader>,
        reader: Rc<BlockReader>,
        manifest: Rc<ManifestWriter>,
        compactor: Rc<Compactor>,
    ) -> Rc<Self> {
        let StoreContext { options, runtime, wal, space, replicas, io, puncher, .. } = context.clone();
        Rc::new(Self { options, runtime, wal, space, replicas, io, puncher, index_reader, reader, manifest, compactor })
    }

    /// Returns how many pages of free units a punch must return, or `None` if the replica keeps its dead space, because
    /// overwriting is faster than filling holes. Scattered slots are the most expensive, and a compaction may join them.
    fn find_min_hole_page_count(&self, state: &ReplicaState) -> Option<u64> {
        let large_hole = Some(MIN_EXTENT_BLOCK_COUNT as u64);
        match self.space.get_pressure() {
            Pressure::Urgent => Some(1),
            Pressure::None if state.compaction.has_work() => None,
            _ if state.compaction.has_work() => large_hole,
            Pressure::OverBudget | Pressure::OverLimit => Some(1),
            _ if state.is_idle(self.runtime.get_time(), &self.options) => Some(1),
            Pressure::AboveTarget => large_hole,
            Pressure::None => None,
        }
    }

    fn find_required_section(&self, state: &ReplicaState) -> Option<Section> {
        state
            .map
            .allocator
            .find_required_section(self.replicas.get_slot_cache_bytes(), self.find_min_hole_page_count(state).is_some())
    }

    pub fn start_hole_punching(self: &Rc<Self>, replica: &Rc<DiskReplica>) {
        let should_start = replica.modify_state(|state| self.prepare_punching(state));
        if should_start {
            self.replicas.spawn_replica_task(replica, self.clone().punch_holes(replica.clone()));
        }
    }

    /// Queues the gaps that have become due. Returns whether the caller must start `punch_holes`.
    fn prepare_punching(&self, state: &mut ReplicaState) -> bool {
        if self.space.is_disk_exhausted()
            && state.punching.early_punch_time <= Some(state.checkpoint.get_last_change_time())
        {
            state.punching.early_punch_time = Some(self.runtime.get_time());
            let regions = state.map.list_garbage_regions();
            state.map.gaps.insert_regions(regions);
        }
        if state.punching.is_running || state.is_quarantined() {
            return false;
        }
        let is_due = self.find_min_hole_page_count(state).is_some();
        if is_due {
            let is_idle = state.is_idle(self.runtime.get_time(), &self.options);
            state.queue_abandoned_stream_chunks(is_idle);
        }
        let has_dead_space = !state.map.gaps.get_regions().is_empty()
            || UnitKind::ALL.into_iter().any(|kind| state.map.allocator.count_backed_units(kind) > 0);
        state.punching.is_running = is_due && has_dead_space || self.find_required_section(state).is_some();
        state.punching.is_running
    }

    async fn punch_holes(self: Rc<Self>, replica: Rc<DiskReplica>) {
        self.commit_retirement(&replica).await;
        let mut next_region = 0;
        let mut last_section = None;
        while !replica.is_deleted() {
            let section = replica.read_state(|state| self.find_required_section(state));
            if let Some(section) = section {
                self.index_reader.load_slot_section(&replica, section).await;
            }
            replica.modify_state(|state| state.map.allocator.evict_slots(self.replicas.get_slot_cache_bytes()));
            self.puncher.wait_for_punch_turn().await;
            let has_punched = self.punch_free_units(&replica).await;
            let regions = replica.read_state(|state| self.select_gap_regions(state, next_region));
            if let Some(last_region) = regions.last() {
                join_all(regions.iter().map(|region| self.punch_region(&replica, *region))).await;
                next_region = last_region + 1;
            } else if !has_punched && section <= last_section {
                // Loading a section may need no I/O, so a repeated load must not keep this loop from suspending.
                break;
            }
            last_section = section;
        }
        replica.modify_state(|state| state.punching.is_running = false);
    }

    /// The manifest lists retired replicas, and unlike a checkpoint it needs no free space.
    async fn commit_retirement(&self, replica: &DiskReplica) {
        let reset_count = replica.read_state(|state| state.reset_count);
        let is_only_change = replica.read_state(|state| state.durable_reset_count) + 1 == reset_count;
        if is_only_change && replica.is_gone() {
            self.manifest.commit_manifest().await;
            replica.modify_state(|state| state.durable_reset_count = reset_count);
        }
    }

    /// Small gaps wait for all large ones, and the gaps of a fragmented region for its compaction.
    fn select_gap_regions(&self, state: &ReplicaState, first_region: Region) -> Vec<Region> {
        let Some(min_page_count) = self.find_min_hole_page_count(state) else { return Vec::new() };
        let pressure = self.space.get_pressure();
        let select_regions = |regions: &RoaringBitmap| -> Vec<_> {
            let is_due = |region: &Region| {
                pressure == Pressure::Urgent || !state.compaction.get_fragmented_regions().contains(*region)
            };
            let region_count = if self.puncher.is_punching_paced() { 1 } else { CONCURRENT_REGION_COUNT };
            regions.range(first_region..).filter(is_due).take(region_count).collect()
        };
        let regions = select_regions(state.map.gaps.get_large_regions());
        let has_earlier_large_gaps =
            state.map.gaps.get_large_regions().range_cardinality(..first_region) > CONCURRENT_REGION_COUNT as u64;
        let includes_small_gaps = min_page_count == 1 || pressure >= Pressure::OverBudget;
        match regions.is_empty() && includes_small_gaps && !has_earlier_large_gaps {
            true => select_regions(state.map.gaps.get_regions()),
            false => regions,
        }
    }

    /// Punches up to `MAX_PUNCH_BYTES` of the largest kind of free units. Returns whether there were any.
    async fn punch_free_units(&self, replica: &DiskReplica) -> bool {
        for kind in UnitKind::ALL {
            let runs = replica.modify_state(|state| self.reserve_free_runs(state, kind));
            for units in &runs {
                let (file, offset) = kind.locate_unit(replica.id, units.start);
                let page_count = units.len() as u64 * kind.get_page_count();
                self.puncher.punch_hole(file, offset, page_count * PAGE_BYTES).await;
                replica.modify_state(|state| state.map.allocator.finish_punch(kind, units.clone()));
            }
            if !runs.is_empty() {
                return true;
            }
        }
        false
    }

    fn reserve_free_runs(&self, state: &mut ReplicaState, kind: UnitKind) -> Vec<Range<u32>> {
        let is_kept_for_compaction = kind == UnitKind::Chunk
            && state.compaction.has_work()
            && state.map.allocator.count_backed_units(kind) <= self.compactor.get_compaction_batch_size();
        let is_surplus = !is_kept_for_compaction && state.map.allocator.has_surplus(kind)
            || self.space.get_pressure() == Pressure::Urgent;
        match self.find_min_hole_page_count(state) {
            Some(min_page_count) if is_surplus => {
                state.map.allocator.start_punch(kind, min_page_count, MAX_PUNCH_BYTES / PAGE_BYTES)
            }
            _ => Vec::new(),
        }
    }

    /// Punches the dead versions of `region` without waiting for a merge and a checkpoint. That is as safe as an overwrite
    /// in place: after a crash, what made them dead happens again.
    async fn punch_region(&self, replica: &Rc<DiskReplica>, region: Region) {
        let durable_ticket = self.wal.get_status().durable_ticket;
        let retention = replica.update_state(|state| {
            state.release_marked_redirects(durable_ticket);
            if !state.can_destroy_dead_versions(region) {
                return None;
            }
            state.streams.close_region(region);
            state.map.gaps.remove_region(region);
            Some(state.get_retention())
        });
        let Some(retention) = retention else { return };
        // The view keeps new versions out of the addresses that it finds dead.
        let view = FileView::capture(replica, &get_blocks(region), true);
        let contents =
            view.load_regions(&self.reader, &[region], self.io.get_reclamation_class(), CachePolicy::Peek).await;
        // The page may become readable again, and clones may then read versions in what now looks like a gap.
        if contents[0].may_hide_cloned_versions() && !retention.cloned_stamps.is_empty() {
            return;
        }
        // Nothing bounds the number of versions that clones keep.
        let (has_clones, includes_slots) = (!retention.cloned_stamps.is_empty(), self.space.is_disk_exhausted());
        let list_addresses = move || list_dead_addresses(&contents[0], &retention, includes_slots);
        let addresses = if has_clones { self.io.compute(list_addresses).await } else { list_addresses() };
        let Some(addresses) = addresses else { return };
        replica
            .wait_for_readers(view.get_guard().get_sequence(), |reader| reader.reads_blocks(&get_blocks(region)))
            .await;
        replica.modify_state(|state| addresses.iter().for_each(|address| state.dirty_blocks.remove_block(*address)));
        for range in coalesce_pages(addresses, 0, usize::MAX) {
            let (segment, offset) = locate_address(range.start);
            let file = FileName::Data { replica_id: replica.id, segment };
            let length = (range.end - range.start) * PAGE_BYTES;
            // Even a punch of an existing hole waits for all writes to the file, and blocks new ones.
            let data_offset = self.io.get_disk().find_data(file, offset).await.unwrap_or(Some(offset));
            if data_offset.is_some_and(|data_offset| data_offset < offset + length) {
                self.puncher.punch_hole(file, offset, length).await;
            }
        }
    }
}

/// Returns the addresses in the extents of `content` that no retained version has, or `None` if its page is lost.
fn list_dead_addresses(
    content: &StoredRegion,
    retention: &Retention,
    includes_slots: bool,
) -> Option<BTreeSet<Address>> {
    let page = content.compute_merged_page(retention)?;
    let versions = content.iter_sets().flat_map(|set| &set.data_versions);
    let mut extents: BTreeSet<_> = versions.map(|version| Extent::from_address(version.address)).collect();
    extents.retain(|extent| matches!(extent, Extent::Chunk(_)) || includes_slots);
    let mut addresses: BTreeSet<Address> = extents.into_iter().flat_map(Extent::get_addresses).collect();
    for version in &page.data_versions {
        addresses.remove(&version.address);
    }
    Some(addresses)
}
