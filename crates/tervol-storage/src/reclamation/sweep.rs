//! Frees the units that only a lost table page or index frame has named.
//!
//! A used unit belongs to one region until it is freed. So a unit that stays in use during a scan of all regions, and that none of
//! them refers to, is leaked, whatever is written and merged meanwhile. Any metadata that is unreadable, or may yet be recovered,
//! cancels the sweep.
//!
//! The same scan finds the closed gaps of the catalog in which no version is stored any more. No new version gets such a stamp.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use tervol_protocol::{Lsn, StampRange, StampSet, Timestamp};

use crate::checkpoint::Checkpointer;
use crate::context::StoreContext;
use crate::geometry::{Extent, Region, get_blocks};
use crate::index::IndexReader;
use crate::io::IoClass;
use crate::options::StoreOptions;
use crate::read::{BlockReader, CachePolicy, FileView};
use crate::replica::{DiskReplica, PendingRecord, ReplicaRegistry, ReplicaState};
use crate::runtime::{Runtime, TICK_INTERVAL};
use crate::space::{Section, UnitKind};
use crate::table::ALL_INDEXES;

/// One scan covers this many slots, which bounds their bitmap to 8 MiB.
const SCAN_SLOT_COUNT: u32 = 1 << 26;
/// The pause after a sweep is this many times its duration.
const PAUSE_FACTOR: u32 = 20;

fn can_sweep(state: &ReplicaState) -> bool {
    state.has_reliable_map() && state.map.replaced_frames.is_empty()
}

/// The closed gaps at the start of a sweep.
struct GapScan {
    gaps: StampSet,
    /// Those in which the sweep has found no stamp so far.
    empty_gaps: BTreeSet<StampRange>,
}

impl GapScan {
    fn record_stamp(&mut self, stamp: Lsn) {
        if let Some(gap) = self.gaps.find_range(stamp) {
            self.empty_gaps.remove(&gap);
        }
    }
}

pub(crate) struct Sweeper {
    options: Rc<StoreOptions>,
    runtime: Rc<Runtime>,
    replicas: Rc<ReplicaRegistry>,
    index_reader: Rc<IndexReader>,
    reader: Rc<BlockReader>,
    checkpointer: Rc<Checkpointer>,
    /// `None` while a sweep runs.
    next_time: Cell<Option<Timestamp>>,
    /// The `cache_key` of the last swept replica. One whose sweeps fail must not starve the others.
    last_key: Cell<u64>,
}

impl Sweeper {
    pub fn new(
        context: &StoreContext,
        index_reader: Rc<IndexReader>,
        reader: Rc<BlockReader>,
        checkpointer: Rc<Checkpointer>,
    ) -> Rc<Self> {
        let StoreContext { options, runtime, replicas, .. } = context.clone();
        let next_time = Cell::new(Some(Timestamp::default()));
        Rc::new(Self {
            options,
            runtime,
            replicas,
            index_reader,
            reader,
            checkpointer,
            next_time,
            last_key: Cell::default(),
        })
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
        let gaps = replica.get_catalog().get_closed_gaps().clone();
        let mut scan = GapScan { empty_gaps: gaps.iter_ranges().collect(), gaps };
        for first_slot in (0..end_slot.max(1)).step_by(SCAN_SLOT_COUNT as usize) {
            let slots = first_slot..first_slot.saturating_add(SCAN_SLOT_COUNT);
            if self.free_leaked_units(&replica, slots, &mut scan).await.is_none() {
                scan.empty_gaps.clear();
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
        if !scan.empty_gaps.is_empty() {
            self.forget_closed_gaps(&replica, &scan.empty_gaps).await;
        }
    }

    async fn forget_closed_gaps(&self, replica: &Rc<DiskReplica>, empty_gaps: &BTreeSet<StampRange>) {
        // Neither a crash nor damage to the index log may bring back a merged version: a new clone would read it.
        self.checkpointer.rewrite_index_in_background(replica).await;
        if !replica.is_deleted() {
            self.replicas.change_replica(replica, |state| {
                Arc::make_mut(&mut state.metadata.volume_state.catalog)
                    .retain_closed_gaps(|gap| !empty_gaps.contains(gap));
                state.update_catalog();
            });
        }
    }

    /// Covers `slots`, and all chunks and table pages. Returns `None` if it must be cancelled.
    async fn free_leaked_units(&self, replica: &Rc<DiskReplica>, slots: Range<u32>, scan: &mut GapScan) -> Option<()> {
        let loss_count = replica.read_state(|state| can_sweep(state).then(|| state.map.get_loss_count()))?;
        self.select_candidates(replica, slots).await?;
        let mut next_region = 0;
        loop {
            let regions =
                replica.read_state(|state| state.limit_step(state.map.get_allocated_regions().range(next_region..)));
            let Some(last_region) = regions.last() else { break };
            next_region = last_region + 1;
            self.keep_referenced_units(replica, &regions, scan).await?;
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
    async fn keep_referenced_units(
        &self,
        replica: &Rc<DiskReplica>,
        regions: &[Region],
        scan: &mut GapScan,
    ) -> Option<()> {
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
                if !scan.empty_gaps.is_empty() {
                    scan.record_stamp(entry.home_stamp);
                    content.visit_versions(&ALL_INDEXES, |version| scan.record_stamp(version.stamp));
                }
            }
        });
        Some(())
    }
}
