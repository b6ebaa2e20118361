//! Frees the units that only a lost table page or index frame has named.
//!
//! A used unit belongs to one region until it is freed. So a unit that stays in use during a scan of all regions, and that none of
//! them refers to, is leaked, whatever is written and merged meanwhile. Any metadata that is unreadable, or may yet be recovered,
//! cancels the sweep.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use tervol_protocol::Timestamp;

use crate::context::StoreContext;
use crate::geometry::{Extent, Region, get_blocks};
use crate::index::IndexReader;
use crate::io::IoClass;
use crate::options::StoreOptions;
use crate::read::{BlockReader, CachePolicy, FileView};
use crate::replica::{DiskReplica, PendingRecord, ReplicaRegistry, ReplicaState};
use crate::runtime::{Runtime, TICK_INTERVAL};
use crate::space::{Section, UnitKind};

/// One scan covers this many slots, which bounds their bitmap to 8 MiB.
const SCAN_SLOT_COUNT: u32 = 1 << 26;
/// The pause after a sweep is this many times its duration.
const PAUSE_FACTOR: u32 = 20;

fn can_sweep(state: &ReplicaState) -> bool {
    state.has_reliable_map() && state.map.replaced_frames.is_empty()
}

pub(crate) struct Sweeper {
    options: Rc<StoreOptions>,
    runtime: Rc<Runtime>,
    replicas: Rc<ReplicaRegistry>,
    index_reader: Rc<IndexReader>,
    reader: Rc<BlockReader>,
    /// `None` while a sweep runs.
    next_time: Cell<Option<Timestamp>>,
    /// The `cache_key` of the last swept replica. One whose sweeps fail must not starve the others.
    last_key: Cell<u64>,
}

impl Sweeper {
    pub fn new(context: &StoreContext, index_reader: Rc<IndexReader>, reader: Rc<BlockReader>) -> Rc<Self> {
        let StoreContext { options, runtime, replicas, .. } = context.clone();
        let next_time = Cell::new(Some(Timestamp::default()));
        Rc::new(Self { options, runtime, replicas, index_reader, reader, next_time, last_key: Cell::default() })
    }

    /// Starts the sweep of the next replica for which one is due.
    pub fn start_sweep(self: &Rc<Self>) {
        if self.next_time.get().is_none_or(|time| time > self.runtime.get_time()) {
            return;
        }
        let mut replicas = self.replicas.list_all();
        replicas.retain(|replica| replica.read_state(|state| state.is_sweep_due && can_sweep(state)));
        let get_turn = |replica: &&Rc<DiskReplica>| (replica.cache_key <= self.last_key.get(), replica.cache_key);
        if let Some(replica) = replicas.iter().min_by_key(get_turn) {
            self.next_time.set(None);
            self.last_key.set(replica.cache_key);
            self.replicas.spawn_replica_task(replica, self.clone().sweep_replica(replica.clone()));
        }
    }

    async fn sweep_replica(self: Rc<Self>, replica: Rc<DiskReplica>) {
        let (start_time, mut min_pause) = (self.runtime.get_time(), TICK_INTERVAL);
        let end_slot = replica.modify_state(|state| {
            state.is_sweep_due = false;
            state.map.allocator.get_end_unit(UnitKind::Slot)
        });
        for first_slot in (0..end_slot.max(1)).step_by(SCAN_SLOT_COUNT as usize) {
            if self.free_leaked_units(&replica, first_slot..first_slot.saturating_add(SCAN_SLOT_COUNT)).await.is_none()
            {
                replica.modify_state(|state| {
                    state.is_sweep_due = true;
                    state.map.allocator.cancel_sweep();
                });
                min_pause = self.options.checkpoint_interval;
                break;
            }
        }
        let now = self.runtime.get_time();
        self.next_time.set(Some(now + min_pause.max(PAUSE_FACTOR * (now - start_time))));
    }

    /// Covers `slots`, and all chunks and table pages. Returns `None` if it must be cancelled.
    async fn free_leaked_units(&self, replica: &Rc<DiskReplica>, slots: Range<u32>) -> Option<()> {
        let loss_count = replica.read_state(|state| can_sweep(state).then(|| state.map.get_loss_count()))?;
        self.select_candidates(replica, slots).await?;
        let mut next_region = 0;
        loop {
            let regions =
                replica.read_state(|state| state.limit_step(state.map.get_allocated_regions().range(next_region..)));
            let Some(last_region) = regions.last() else { break };
            next_region = last_region + 1;
            self.keep_referenced_units(replica, &regions).await?;
            // With cached pages, nothing else would let the guests' requests run.
            self.runtime.steps.wait_for_step().await;
        }
        // The slots of a running punch are in none of the allocator's sets.
        while replica.read_state(|state| state.punching.is_running && !state.is_deleted) {
            self.runtime.sleep(TICK_INTERVAL).await;
        }
        let [chunk_count, slot_count, page_count] = replica.modify_state(|state| {
            let chunks: Vec<_> = state.iter_pending_records().flat_map(PendingRecord::iter_chunks).collect();
            chunks.into_iter().for_each(|chunk| state.map.allocator.keep_extent(Extent::Chunk(chunk)));
            (can_sweep(state) && state.map.get_loss_count() == loss_count).then(|| state.map.allocator.finish_sweep())
        })?;
        if chunk_count + slot_count + page_count > 0 {
            tracing::info!(replica_id = %replica.id, chunk_count, slot_count, page_count, "freed the space of lost metadata");
            self.replicas.change_replica(replica, |state| state.map.record_sweep(slot_count));
        }
        Some(())
    }

    /// Used slots are not listed, so the candidates are all `slots` but the free ones.
    async fn select_candidates(&self, replica: &Rc<DiskReplica>, slots: Range<u32>) -> Option<()> {
        let (_pin, file) = (replica.pin_files(), self.index_reader.get_index_file(replica));
        let free_slots = replica.modify_state(|state| {
            state.map.allocator.start_sweep(slots.clone());
            state.map.allocator.get_free_slots().clone()
        });
        for section in free_slots.list_sections().range(slots.start >> 16..=(slots.end - 1) >> 16) {
            let section = section as Section;
            let stored_slots =
                self.index_reader.find_stored_slots(file, section, free_slots.frames.get(&section).copied()).await?;
            replica.modify_state(|state| {
                state.map.allocator.keep_slots(&free_slots.compute_section(section, stored_slots))
            });
        }
        Some(())
    }

    /// `regions` are ascending, and not empty.
    async fn keep_referenced_units(&self, replica: &Rc<DiskReplica>, regions: &[Region]) -> Option<()> {
        let blocks = get_blocks(regions[0]).start..get_blocks(regions[regions.len() - 1]).end;
        let view = FileView::capture(replica, &blocks, false);
        let contents = view.load_regions(&self.reader, regions, IoClass::Bulk, CachePolicy::Peek).await;
        if replica.is_deleted() || contents.iter().any(|content| content.is_page_lost()) {
            return None;
        }
        replica.modify_state(|state| {
            let allocator = &mut state.map.allocator;
            for content in &contents {
                let (entry, _) = view.get_region(content.region);
                allocator.keep_table_pages(entry.get_pages());
                let versions = content.iter_sets().flat_map(|set| &set.data_versions);
                let extents = versions.map(|version| Extent::from_address(version.address)).chain(entry.get_home());
                extents.for_each(|extent| allocator.keep_extent(extent));
            }
        });
        Some(())
    }
}
