//! The in-memory state of one replica, and the synchronous operations on it.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque, btree_map};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use roaring::RoaringBitmap;
use rustc_hash::{FxHashMap, FxHashSet};
use tervol_protocol::{
    BLOCK_SIZE, Coverage, Lsn, Position, Record, RecordBody, ReplicaHeader, ReplicaId, Timestamp, VolumeState,
};

use crate::delta::{DeltaIndex, DeltaRun};
use crate::engine::Engine;
use crate::geometry::{END_BLOCK, Region, get_region, get_regions, intersect_region};
use crate::index_log::IndexExtent;
use crate::manifest::{ManifestContent, ManifestEntry, ReplicaMetadata};
use crate::signal::{RunCounter, Signal};
use crate::table::{BlockEntry, BlockKind, TablePage};
use crate::wal::EntryId;

pub(crate) struct Replica {
    pub id: ReplicaId,
    /// Unlike `id`, differs from that of a deleted replica.
    pub cache_key: u64,
    pub state: RefCell<ReplicaState>,
    pub signal: Signal,
    pub file_creation_lock: futures::lock::Mutex<()>,
}

#[derive(Clone)]
pub(crate) struct DirtyBlock {
    pub stamp: Lsn,
    pub data: Bytes,
}

/// The part of a replica that a live view may still read from disk.
pub(crate) struct Reader {
    pub blocks: Range<u64>,
    pub reads_data: bool,
}

#[derive(Default)]
pub(crate) struct ReplicaState {
    pub metadata: ReplicaMetadata,
    pub unapplied: VecDeque<Arc<Record>>,
    pub is_deleted: bool,

    /// Block data that is not yet written. Each has its entry in `deltas` or in the table.
    pub dirty_blocks: BTreeMap<u64, DirtyBlock>,
    pub deltas: DeltaIndex,
    /// Regions whose table page was written. No other page is read, so a zeroed page is damage, not an empty region.
    pub table_regions: Arc<RoaringBitmap>,
    /// `table_regions` and the regions with deltas.
    pub allocated_regions: RoaringBitmap,
    /// Regions in which tombstones may still occupy space.
    pub trimmed_regions: RoaringBitmap,

    /// Since the start of the last checkpoint: the regions that got dirty blocks, and all inserted deltas.
    pub dirty_regions: RoaringBitmap,
    pub unlogged_deltas: Vec<(Region, DeltaRun)>,
    /// The WAL head and the time at the first change since the start of the last checkpoint.
    pub first_change: Option<(u64, Timestamp)>,
    /// The WAL position that the running checkpoint releases.
    pub checkpoint_pin: Option<u64>,
    pub checkpoint_runs: RunCounter,
    pub index_extent: IndexExtent,
    pub unflushed_segments: BTreeSet<u8>,

    /// Numbers readers and merges in the order of their start.
    pub next_sequence: u64,
    pub readers: BTreeMap<u64, Reader>,
    pub pending_merges: BTreeSet<u64>,
    /// Regions with a data write or a hole punch in progress.
    pub locked_regions: FxHashSet<Region>,
    /// The old content of the table pages that are being overwritten.
    pub pinned_pages: FxHashMap<Region, Arc<TablePage>>,
    pub is_merging_table: bool,
    pub task_count: usize,
}

impl Replica {
    pub fn is_deleted(&self) -> bool {
        self.state.borrow().is_deleted
    }

    /// Changes the state in a way that other tasks may wait for.
    pub fn update_state<T>(&self, update: impl FnOnce(&mut ReplicaState) -> T) -> T {
        let output = update(&mut self.state.borrow_mut());
        self.signal.notify_all();
        output
    }

    /// Also returns when the replica is deleted.
    pub async fn wait_until(&self, mut condition: impl FnMut(&ReplicaState) -> bool) {
        self.signal.wait_until(|| self.is_deleted() || condition(&self.state.borrow())).await;
    }

    /// Waits for the conflicting views that exist now. Later views hold in memory what the caller is about to write.
    pub async fn wait_for_readers(&self, is_conflicting: impl Fn(&Reader) -> bool) {
        let end_sequence = self.state.borrow().next_sequence;
        self.wait_until(|state| !state.readers.range(..end_sequence).any(|(_, reader)| is_conflicting(reader))).await;
    }

    pub async fn lock_region(&self, region: Region) -> RegionLock<'_> {
        self.signal.wait_until(|| self.state.borrow_mut().locked_regions.insert(region)).await;
        RegionLock { replica: self, region }
    }
}

pub(crate) struct RegionLock<'a> {
    replica: &'a Replica,
    region: Region,
}

impl Drop for RegionLock<'_> {
    fn drop(&mut self) {
        self.replica.update_state(|state| state.locked_regions.remove(&self.region));
    }
}

impl ReplicaState {
    pub fn allocate_sequence(&mut self) -> u64 {
        self.next_sequence += 1;
        self.next_sequence - 1
    }

    /// Returns the first WAL position that recovery of this replica needs.
    pub fn get_wal_pin(&self) -> Option<u64> {
        self.checkpoint_pin.or(self.first_change.map(|(position, _)| position))
    }

    pub fn truncate_log(&mut self, last_lsn: Lsn) {
        while self.unapplied.pop_back_if(|record| record.position.lsn > last_lsn).is_some() {}
    }

    /// Returns whether a record was applied.
    pub fn apply_through(&mut self, lsn: Lsn) -> bool {
        let old_count = self.unapplied.len();
        while let Some(record) = self.unapplied.pop_front_if(|record| record.position.lsn <= lsn) {
            self.apply_record(&record);
        }
        self.unapplied.len() < old_count
    }

    fn apply_record(&mut self, record: &Record) {
        let stamp = record.position.lsn;
        self.metadata.applied = record.position;
        self.metadata.volume_state.apply_record(record);
        match &record.body {
            RecordBody::Write { first_block, payload } => {
                let blocks = payload.data.chunks_exact(BLOCK_SIZE).zip(&payload.checksums);
                for (block, (data, &checksum)) in (*first_block..END_BLOCK).zip(blocks) {
                    let entry = BlockEntry { stamp, checksum, kind: BlockKind::Data };
                    self.insert_version(block..block + 1, entry, Some(payload.data.slice_ref(data)), false);
                }
            }
            RecordBody::Trim { blocks } => {
                for range in blocks {
                    for region in get_regions(range) {
                        let entry = BlockEntry::new_tombstone(stamp);
                        self.insert_version(intersect_region(range, region), entry, None, false);
                    }
                }
            }
            _ => {}
        }
    }

    /// Stores one block with `data`, or a tombstone within one region. Blocks with a higher stamp in the deltas keep
    /// their version unless `ignore_stamps` is set.
    pub fn insert_version(&mut self, blocks: Range<u64>, entry: BlockEntry, data: Option<Bytes>, ignore_stamps: bool) {
        let (region, run) = (get_region(blocks.start), DeltaRun::new(&blocks, entry));
        let insert_run = if ignore_stamps { DeltaIndex::overwrite_run } else { DeltaIndex::insert_run };
        if !insert_run(&mut self.deltas, region, run) {
            return;
        }
        self.unlogged_deltas.push((region, run));
        let was_allocated = !self.allocated_regions.insert(region);
        let is_replaced = |block: &DirtyBlock| ignore_stamps || block.stamp <= entry.stamp;
        if let Some(data) = data {
            let new_block = DirtyBlock { stamp: entry.stamp, data };
            let dirty_block = self.dirty_blocks.entry(blocks.start);
            if !matches!(&dirty_block, btree_map::Entry::Occupied(old_block) if !is_replaced(old_block.get())) {
                dirty_block.insert_entry(new_block);
                self.dirty_regions.insert(region);
            }
        } else if was_allocated {
            self.dirty_blocks.extract_if(blocks, |_, block| is_replaced(block)).for_each(drop);
            self.trimmed_regions.insert(region);
        }
    }
}

impl Engine {
    pub fn insert_replica(&self, id: ReplicaId, state: ReplicaState) -> Rc<Replica> {
        let cache_key = self.next_cache_key.replace(self.next_cache_key.get() + 1);
        let replica = Rc::new(Replica {
            id,
            cache_key,
            state: state.into(),
            signal: Signal::default(),
            file_creation_lock: Default::default(),
        });
        self.replicas.borrow_mut().insert(id, replica.clone());
        replica
    }

    pub fn create_replica(
        &self,
        id: ReplicaId,
        (header, volume_state, coverage): (ReplicaHeader, VolumeState, Coverage),
    ) {
        let metadata = ReplicaMetadata { header, coverage, volume_state, applied: Position::default() };
        self.change_replica(&self.insert_replica(id, ReplicaState::default()), |state| state.metadata = metadata);
    }

    /// Makes a change that a checkpoint must cover before the WAL tail passes the current head.
    pub fn change_replica<T>(&self, replica: &Replica, change: impl FnOnce(&mut ReplicaState) -> T) -> T {
        let mut state = replica.state.borrow_mut();
        state.first_change.get_or_insert_with(|| (self.wal.borrow().head, self.get_time()));
        change(&mut state)
    }

    /// The manifest entry replaces the WAL pin, because a tail that passes the pin is written together with it.
    pub fn remove_replica(self: &Rc<Self>, replica: Rc<Replica>, last_entry: EntryId) {
        self.replicas.borrow_mut().remove(&replica.id);
        replica.update_state(|state| state.is_deleted = true);
        let content = ManifestContent::Deleted { expiry_position: None };
        self.manifest.borrow_mut().replicas.insert(replica.id, ManifestEntry { last_entry, content });
        self.start_file_removal(replica.id, Some(replica));
    }
}
