//! The in-memory state of one replica, and its creation and removal.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use tervol_protocol::{HEAD_LAYER, Lsn, ReplicaId, StampSet, Timestamp};

use crate::StoreError;
use crate::apply::PendingRecord;
use crate::block_map::BlockMap;
use crate::engine::Engine;
use crate::geometry::{END_CHUNK, Region};
use crate::group::GroupIndex;
use crate::index_log::IndexExtent;
use crate::manifest::{ManifestContent, ManifestEntry, ReplicaMetadata};
use crate::region::Retention;
use crate::sequential::Streams;
use crate::signal::{RunCounter, Signal};
use crate::wal::{EntryId, WalEntry, WalTicket};
use crate::writeback::DirtyBlocks;

pub(crate) struct Replica {
    /// Names the files and the WAL entries. It equals the public ID, unless a retired replica had that at the creation.
    pub id: ReplicaId,
    /// Unlike `id`, differs from that of a deleted replica.
    pub cache_key: u64,
    pub state: RefCell<ReplicaState>,
    pub signal: Signal,
    pub file_creation_lock: futures::lock::Mutex<()>,
}

/// The part of a replica that a live view may still read from disk.
pub(crate) struct Reader {
    pub blocks: Range<u64>,
    pub reads_data: bool,
}

impl Reader {
    pub fn reads_blocks(&self, blocks: &Range<u64>) -> bool {
        self.reads_data && self.blocks.start < blocks.end && blocks.start < self.blocks.end
    }
}

#[derive(Default)]
pub(crate) struct ReplicaState {
    pub metadata: ReplicaMetadata,
    pub head_stamps: Arc<StampSet>,
    pub unapplied: VecDeque<PendingRecord>,
    pub is_deleted: bool,
    /// A crash cannot make the replica incomplete.
    pub is_durably_complete: bool,
    /// Resets and retirements, and those of them that a checkpoint covers. Both make versions dead outside the log.
    pub reset_count: u64,
    pub durable_reset_count: u64,
    /// The snapshot that each clone shares, by the clone's `cache_key`.
    pub clones: BTreeMap<u64, Arc<StampSet>>,
    /// No clone shares a version with a higher stamp.
    pub last_cloned_stamp: Lsn,

    pub map: BlockMap,
    /// The block after the last applied write.
    pub next_sequential_block: u64,
    /// As of the last appended record.
    pub streams: Streams,
    /// Regions with an applied redirected write, and the commit marker for it once that is queued. Until the marker is
    /// durable, a recovery would read the record from its chunk, so the chunk must not change.
    pub unmarked_redirects: VecDeque<(Region, Option<WalTicket>)>,

    pub dirty_blocks: DirtyBlocks,
    /// The WAL head and the time at the first change since the start of the last checkpoint.
    pub first_change: Option<(u64, Timestamp)>,
    pub last_change_time: Timestamp,
    /// The WAL position that the running checkpoint releases.
    pub checkpoint_pin: Option<u64>,
    pub checkpoint_runs: RunCounter,
    pub index_extent: IndexExtent,
    pub unflushed_segments: BTreeSet<u8>,
    pub has_unflushed_pages: bool,

    /// Numbers readers and merges in the order of their start.
    pub next_sequence: u64,
    pub readers: BTreeMap<u64, Reader>,
    pub pending_merges: BTreeSet<u64>,
    pub loading_groups: BTreeSet<GroupIndex>,
    /// The number of pins of each group that has any.
    pub pinned_groups: BTreeMap<GroupIndex, usize>,
    /// The next checkpoint, or the running one, starts a new generation of the index.
    pub is_rewrite_requested: bool,
    /// The last result of `BlockMap::compute_summary_bytes`.
    pub summary_bytes: Option<usize>,
    pub is_merging_table: bool,
    pub is_punching: bool,
    pub task_count: usize,
}

impl Replica {
    /// Returns whether the files are being removed.
    pub fn is_deleted(&self) -> bool {
        self.state.borrow().is_deleted
    }

    /// Returns whether the replica was deleted, even if its clones still use its files.
    pub fn is_gone(&self) -> bool {
        self.is_deleted() || self.state.borrow().metadata.is_retired
    }

    /// The removal of another replica with the same ID may take the files of a deleted one while its tasks still run.
    pub fn ignore_error_if_deleted(&self, result: Result<(), StoreError>) -> Result<(), StoreError> {
        if self.is_deleted() { Ok(()) } else { result }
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

    /// Waits for the conflicting views that started before `end_sequence`.
    pub async fn wait_for_readers(&self, end_sequence: u64, is_conflicting: impl Fn(&Reader) -> bool) {
        self.wait_until(|state| !state.readers.range(..end_sequence).any(|(_, reader)| is_conflicting(reader))).await;
    }
}

impl ReplicaState {
    pub fn new(metadata: ReplicaMetadata) -> Self {
        let mut state = Self { is_durably_complete: metadata.coverage.is_complete, metadata, ..Self::default() };
        state.update_catalog();
        state
    }

    /// Must follow every change of the snapshot catalog.
    pub fn update_catalog(&mut self) {
        let catalog = &self.metadata.volume_state.catalog;
        self.head_stamps = Arc::new(catalog.compute_visible_stamps(HEAD_LAYER));
        self.map.update_layers(catalog);
    }

    /// Until this call no chunk is allocated, because WAL replay has yet to find those of redirected writes.
    pub fn initialize_chunks(&mut self) {
        self.map.chunks.initialize(END_CHUNK, self.unapplied.iter().flat_map(PendingRecord::iter_chunks));
    }

    pub fn allocate_sequence(&mut self) -> u64 {
        self.next_sequence += 1;
        self.next_sequence - 1
    }

    /// Returns the first WAL position that recovery of this replica needs.
    pub fn get_wal_pin(&self) -> Option<u64> {
        self.checkpoint_pin.or(self.first_change.map(|(position, _)| position))
    }

    pub fn get_retention(&self) -> Retention {
        let mut cloned_stamps: Vec<_> = self.clones.values().cloned().collect();
        cloned_stamps.sort_by_key(|stamps| stamps.get_last_stamp());
        cloned_stamps.dedup();
        let catalog = (!self.metadata.is_retired).then(|| self.metadata.volume_state.catalog.clone());
        Retention { catalog, cloned_stamps, is_clone: self.metadata.source.is_some() }
    }
}

impl Engine {
    pub fn insert_replica(&self, id: ReplicaId, mut state: ReplicaState) -> Rc<Replica> {
        state.map.initialize_slots();
        state.map.pages.initialize(u32::MAX, []);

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

    /// Leaves an existing replica unchanged.
    pub fn create_replica(&self, metadata: ReplicaMetadata) -> WalTicket {
        if self.find_replica(metadata.replica_id).is_some() {
            return self.wal.borrow().last_ticket;
        }

        let mut candidates = (0..).map(|attempt: u64| ReplicaId(metadata.replica_id.0 ^ attempt.reverse_bits()));
        let id = candidates.find(|id| !self.replicas.borrow().contains_key(id)).expect("an ID is unused");
        let replica = self.insert_replica(id, ReplicaState::new(metadata.clone()));
        self.change_replica(&replica, ReplicaState::initialize_chunks);
        self.link_clone(&replica);
        self.public_replicas.borrow_mut().insert(metadata.replica_id, replica);
        self.log_entry(id, WalEntry::Create(Box::new(metadata)))
    }

    /// Makes a change that a checkpoint must cover before the WAL tail passes the current head.
    pub fn change_replica<T>(&self, replica: &Replica, change: impl FnOnce(&mut ReplicaState) -> T) -> T {
        let mut state = replica.state.borrow_mut();
        state.first_change.get_or_insert_with(|| (self.wal.borrow().head, self.get_time()));
        state.last_change_time = self.get_time();
        self.map_budget.is_check_due.set(true);
        change(&mut state)
    }

    pub fn hide_replica(&self, replica: &Replica) {
        let (public_id, mut replicas) = (replica.state.borrow().metadata.replica_id, self.public_replicas.borrow_mut());
        replicas.extract_if(public_id..=public_id, |_, other| other.id == replica.id).for_each(drop);
    }

    pub fn delete_replica(self: &Rc<Self>, replica: Rc<Replica>) -> WalTicket {
        if !replica.state.borrow().clones.is_empty() {
            self.queue_commit_marker(replica.id);
            self.retire_replica(&replica);
            return self.log_entry(replica.id, WalEntry::Retire);
        }
        let ticket = self.log_entry(replica.id, WalEntry::Delete);
        let last_entry = self.wal.borrow().get_last_entry();
        self.remove_replica(replica, last_entry);
        ticket
    }

    /// The manifest entry replaces the WAL pin, because a tail that passes the pin is written together with it.
    pub fn remove_replica(self: &Rc<Self>, replica: Rc<Replica>, last_entry: EntryId) {
        self.hide_replica(&replica);
        self.replicas.borrow_mut().remove(&replica.id);
        replica.update_state(|state| state.is_deleted = true);
        let content = ManifestContent::Deleted { expiry_position: None };
        self.manifest.borrow_mut().replicas.insert(replica.id, ManifestEntry { last_entry, content });
        self.manifest.borrow_mut().retired_ids.remove(&replica.id);
        self.start_file_removal(replica.id, Some(replica));
    }
}
