//! Moves the scattered versions of a region to consecutive addresses.
//!
//! Each copy is a delta with the stamp of its original, and of two versions with one stamp the later is current. The next
//! table merge therefore frees the originals like any dead version. Unlike other dead versions, they return after a
//! crash, so nothing may punch or overwrite them before a checkpoint.
//!
//! A copy into the region's home destroys a dead version. It needs the conditions of both a punch and a write in place.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use tervol_protocol::{LayerId, Lsn, Payload, REGION_BYTES};

use crate::checkpoint::Checkpointer;
use crate::context::StoreContext;
use crate::geometry::{Address, Extent, REGION_BLOCK_COUNT, Region, get_blocks};
use crate::index::GroupCache;
use crate::io::{DutyCycleTimer, Io, IoClass};
use crate::map::{RegionEntry, get_group};
use crate::merge::TableMerger;
use crate::options::StoreOptions;
use crate::read::{BlockReader, CachePolicy, View};
use crate::replica::{DiskReplica, NewVersion, ReplicaRegistry, ReplicaState};
use crate::runtime::Runtime;
use crate::space::{CompactionPlan, Pressure, SpaceAccount, UnitKind};
use crate::table::{BlockEntry, DataVersion, StoredChecksum};
use crate::wal::Wal;

pub(crate) struct Compactor {
    options: Rc<StoreOptions>,
    runtime: Rc<Runtime>,
    wal: Rc<Wal>,
    space: Rc<SpaceAccount>,
    replicas: Rc<ReplicaRegistry>,
    io: Rc<Io>,
    groups: Rc<GroupCache>,
    reader: Rc<BlockReader>,
    checkpointer: Rc<Checkpointer>,
    table_merger: Rc<TableMerger>,
    timer: DutyCycleTimer,
    is_compacting: Cell<bool>,
}

impl Compactor {
    pub fn new(
        context: &StoreContext,
        groups: Rc<GroupCache>,
        reader: Rc<BlockReader>,
        checkpointer: Rc<Checkpointer>,
        table_merger: Rc<TableMerger>,
    ) -> Rc<Self> {
        let StoreContext { options, runtime, wal, space, replicas, io, .. } = context.clone();
        Rc::new(Self {
            options,
            runtime,
            wal,
            space,
            replicas,
            io,
            groups,
            reader,
            checkpointer,
            table_merger,
            timer: DutyCycleTimer::new(&context.io, Pressure::OverBudget),
            is_compacting: Cell::new(false),
        })
    }

    /// Returns the number of regions that are compacted between two checkpoints. Their copies are the only growth that
    /// compaction causes, and that is too little to delay writes.
    pub(super) fn get_compaction_batch_size(&self) -> u64 {
        (self.wal.get_status().capacity_bytes / 8 / REGION_BYTES).max(1)
    }

    pub fn start_compaction(self: &Rc<Self>) {
        if self.is_compacting.get() || self.space.get_pressure() == Pressure::Urgent {
            return;
        }
        let replicas = self.replicas.list_all();
        if self.space.get_pressure() < Pressure::OverBudget {
            let (now, idle_timeout) = (self.runtime.get_time(), self.options.get_idle_timeout() / 2);
            for replica in &replicas {
                let applied_lsn = replica.get_applied_lsn();
                replica.modify_state(|state| state.compaction.promote_deferred_regions(applied_lsn, now, idle_timeout));
            }
        }
        let count_regions = |replica: &&Rc<DiskReplica>| {
            replica.read_state(|state| {
                if state.is_durably_complete { state.compaction.get_fragmented_regions().len() } else { 0 }
            })
        };
        if let Some(replica) = replicas.iter().max_by_key(count_regions).filter(|replica| count_regions(replica) > 0) {
            self.is_compacting.set(true);
            self.replicas.spawn_replica_task(replica, self.clone().compact_batch(replica.clone()));
        }
    }

    async fn compact_batch(self: Rc<Self>, replica: Rc<DiskReplica>) {
        let mut moved_block_count = 0;
        while moved_block_count < self.get_compaction_batch_size() as usize * REGION_BLOCK_COUNT {
            self.timer.wait_for_turn().await;
            if replica.is_deleted() || self.space.get_pressure() == Pressure::Urgent {
                break;
            }
            let Some(region) = replica.read_state(|state| state.compaction.get_fragmented_regions().min()) else {
                break;
            };
            let start_time = self.runtime.get_time();
            let addresses = self.copy_region(&replica, region).await.unwrap_or_default();
            replica.modify_state(|state| state.compaction.unmark_fragmented(region));
            moved_block_count += addresses.len();
            self.io.write_back_blocks(&replica, addresses, IoClass::Bulk, drop).await;
            self.timer.record_work(start_time);
        }
        if moved_block_count > 0 {
            let end_sequence = replica.get_end_sequence();
            self.table_merger.merge_garbage_regions(&replica).await;
            self.checkpointer.request_checkpoint(&replica).await;
            // The views of clones do not prevent punches.
            replica.wait_for_readers(end_sequence, |_| true).await;
            replica.modify_state(|state| state.compaction.finish_moves());
        }
        self.is_compacting.set(false);
        self.start_compaction();
    }

    /// Inserts the copies as dirty blocks, and returns their addresses. Leaves a region with any damage to the repair.
    async fn copy_region(&self, replica: &Rc<DiskReplica>, region: Region) -> Option<Vec<Address>> {
        let _pin = self.groups.load_group(replica, get_group(region), false).await?;
        let retention = replica.get_retention();
        let precondition = replica.read_state(|state| state.find_compaction_precondition(region))?;
        let durable_ticket = self.wal.get_status().durable_ticket;
        let home_layer = replica.modify_state(|state| {
            state.release_marked_redirects(durable_ticket);
            state.find_fillable_home(region)
        });
        let view = View::capture(&self.reader, replica, get_blocks(region), true);
        let content = view.own.load_regions(&self.reader, &[region], IoClass::Bulk, CachePolicy::Peek).await.pop()?;
        if content.is_page_lost() {
            return None;
        }
        let min_fragment_count = self.options.min_fragment_count;
        let catalog = view.catalog.clone();
        let compute_plan = move || {
            let page = content.compute_merged_page(&retention)?;
            // A sweep may forget a closed gap before the copy of a cloned version in it is inserted.
            let is_in_closed_gap = |version: &DataVersion| catalog.get_closed_gaps().contains(version.stamp);
            if page.data_versions.iter().any(is_in_closed_gap) {
                return None;
            }
            let stored_versions = content.iter_sets().flat_map(|set| &set.data_versions);
            let used_addresses: BTreeSet<_> = stored_versions.map(|version| version.address).collect();
            let can_fill_gap = |version: &BlockEntry, address| {
                !used_addresses.contains(&address)
                    && home_layer.is_some_and(|(home, layer)| {
                        home == Extent::from_address(address) && catalog.find_layer(version.stamp) == Some(layer)
                    })
            };
            CompactionPlan::from_page(&page, &retention, min_fragment_count, can_fill_gap)
        };
        let plan = self.io.compute(compute_plan).await?;
        let versions = [&plan.home_versions[..], &plan.chunk_versions, &plan.slot_versions].concat();
        let blocks = view.load_scattered_blocks(&versions, IoClass::Bulk).await;
        let lineage_id = view.lineage_id;
        let payload = self
            .io
            .compute(move || blocks.gather_blocks(&versions).verify_region(lineage_id, region, &versions))
            .await
            .ok()?;
        if replica.read_state(|state| state.find_compaction_precondition(region))? != precondition {
            return None;
        }
        // Until now, the view has kept writes out of the gaps. Any other view may read or punch them.
        drop(view);
        let can_fill_home = |state: &ReplicaState| {
            state.find_fillable_home(region) == home_layer && state.can_overwrite_blocks(&get_blocks(region))
        };
        if !plan.home_versions.is_empty() && !replica.read_state(can_fill_home) {
            return None;
        }
        self.replicas.change_replica(replica, |state| state.insert_copies(region, &plan, &payload))
    }
}

/// What must not change while a region is read. Later writes and trims need no check: they supersede the copies.
#[derive(PartialEq)]
struct Precondition {
    home: Option<Extent>,
    reset_count: u64,
    loss_count: u64,
    gap_closure_lsn: Lsn,
}

impl ReplicaState {
    /// Returns `None` if `region` cannot be compacted now.
    fn find_compaction_precondition(&self, region: Region) -> Option<Precondition> {
        let (entry, deltas) = self.map.find_region(region)?;
        let is_possible = self.is_durably_complete
            && !self.is_deleted
            && !self.has_unapplied_part(region)
            && !deltas.is_some_and(|deltas| deltas.has_restoration_marks());
        is_possible.then(|| Precondition {
            home: entry.get_home(),
            reset_count: self.reset_count,
            loss_count: self.map.get_loss_count(),
            gap_closure_lsn: self.metadata.volume_state.catalog.get_gap_closure_lsn(),
        })
    }

    /// Returns the home of `region` and its layer, if copies may fill its gaps. The views of clones would not prevent that.
    fn find_fillable_home(&self, region: Region) -> Option<(Extent, LayerId)> {
        let entry = self.map.find_entry(region)?;
        let layer = self.metadata.volume_state.catalog.find_layer(entry.home_stamp)?;
        let is_fillable = self.clones.is_empty() && !self.metadata.is_retired && self.can_destroy_dead_versions(region);
        Some((entry.get_home()?, layer)).filter(|_| is_fillable)
    }

    /// `payload` holds the data of `plan.home_versions`, `plan.chunk_versions` and `plan.slot_versions`, in this order.
    fn insert_copies(&mut self, region: Region, plan: &CompactionPlan, payload: &Payload) -> Option<Vec<Address>> {
        let entry = self.map.find_entry(region)?;
        let slot_count = plan.slot_versions.len() as u32;
        let first_slot =
            if slot_count == 0 { 0 } else { self.map.allocator.allocate_units(UnitKind::Slot, slot_count)? };
        self.streams.close_region(region);
        let get_home_address = |copy: &BlockEntry| Extent::Chunk(entry.home_chunk).get_address(copy.index.into());
        let mut addresses: Vec<_> = plan.home_versions.iter().map(get_home_address).collect();
        if !plan.chunk_versions.is_empty() {
            let chunk = self.map.allocate_chunk(region, plan.chunk_versions.len());
            let chunk = chunk.expect("a replica occupies less than 240 TiB");
            addresses
                .extend(plan.chunk_versions.iter().map(|copy| Extent::Chunk(chunk).get_address(copy.index.into())));
            if let Some(stamp) = find_new_home_stamp(entry, &plan.chunk_versions) {
                self.set_home(region, chunk, stamp);
            }
        }
        addresses.extend((first_slot..first_slot + slot_count).map(|slot| Extent::Slot(slot).get_address(0)));
        let originals = plan.home_versions.iter().chain(&plan.chunk_versions).chain(&plan.slot_versions);
        for (position, original) in originals.enumerate() {
            let BlockEntry { index, stamp, .. } = *original;
            let checksum = StoredChecksum::new(payload.checksums[position], stamp);
            let version = NewVersion { index: index.into(), stamp, checksum, is_logged: false };
            self.insert_data(region, version, addresses[position], Some(payload.get_block(position)));
        }
        self.map.mark_garbage(region);
        self.compaction.mark_moved(region);
        Some(addresses)
    }
}

/// Returns `None` if the region keeps its home, which then belongs to a later layer than `versions`. A home that they leave
/// is always replaced, so that no write overwrites an original. The oldest stamp protects versions that a clone reads.
fn find_new_home_stamp(entry: RegionEntry, versions: &[BlockEntry]) -> Option<Lsn> {
    let replaces_home = |version: &BlockEntry| {
        version.stamp >= { entry.home_stamp } || entry.get_home() == Some(Extent::from_address(version.address))
    };
    versions.iter().map(|version| version.stamp).min().filter(|_| versions.iter().any(replaces_home))
}
