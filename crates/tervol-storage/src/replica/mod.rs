//! The in-memory state of the replicas. Performs no I/O.

mod apply;
mod checkpoint_state;
mod clone_links;
mod covered_snapshots;
mod dirty_blocks;
mod group_locks;
mod index_extent;
mod kept_pages;
mod next_index;
mod operations;
mod pending_record;
mod queued_writes;
mod scan;
mod set;
mod streams;

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::Arc;

use tervol_protocol::{
    BLOCK_BYTES, ChecksumPhase, Coverage, HEAD_LAYER, LineageId, Lsn, ReplicaId, SnapshotCatalog, SnapshotId, StampSet,
    Timestamp,
};

pub(crate) use self::apply::NewVersion;
use self::checkpoint_state::CheckpointState;
use self::clone_links::CloneLinks;
pub(crate) use self::covered_snapshots::{CoveredSnapshots, StoredGenerations};
use self::dirty_blocks::DirtyBlocks;
use self::group_locks::GroupLocks;
pub(crate) use self::group_locks::GroupPin;
pub(crate) use self::index_extent::IndexExtent;
pub(crate) use self::kept_pages::KeptPages;
pub(crate) use self::next_index::{CapturedGroup, NextIndex, PreparedFrames};
use self::operations::Operations;
pub(crate) use self::operations::{Reader, ReaderGuard};
pub(crate) use self::pending_record::{PendingRecord, Redirect};
pub(crate) use self::queued_writes::LogWrite;
use self::queued_writes::ReplicaWrites;
pub use self::queued_writes::WriteTicket;
pub(crate) use self::scan::{MAX_STEP_GROUP_COUNT, limit_step};
pub(crate) use self::set::ReplicaRegistry;
pub(crate) use self::streams::Stream;
use self::streams::Streams;
use crate::error::StoreError;
use crate::geometry::{BLOCKS_PER_SEGMENT, Region};
use crate::map::{BlockMap, MapBudget, MapExcess};
use crate::metadata::{CloneSource, ReplicaCondition, ReplicaMetadata};
use crate::options::StoreOptions;
use crate::runtime::Signal;
use crate::space::{CensusResult, CompactionQueue, PunchState};
use crate::table::{Retention, ShadowedBlocks};
use crate::wal::WalTicket;

/// The start of the last data file, which is unused unless the replica has 15 TiB of slots.
pub(crate) const FIRST_QUARANTINE_SLOT: u32 = (15 * BLOCKS_PER_SEGMENT) as u32;

pub(crate) struct DiskReplica {
    /// Names the files and the WAL entries. It equals the public ID, unless a retired replica had that at the creation.
    pub id: ReplicaId,
    /// Unlike `id`, differs from that of a deleted replica.
    pub cache_key: u64,
    state: RefCell<ReplicaState>,
    signal: Signal,
    pub file_creation_lock: futures::lock::Mutex<()>,
}

/// The progress of the merges of excess deltas, which together pass all regions in ascending order.
#[derive(Clone, Copy, Default)]
pub(crate) struct MergeCycle {
    pub next_region: Region,
    /// What the regions before `next_region` add to `ReplicaState::lost_delta_cost`.
    pub lost_delta_cost: usize,
}

#[derive(Default)]
pub(crate) struct ReplicaState {
    pub metadata: ReplicaMetadata,
    pub head_stamps: Arc<StampSet>,
    pub unapplied: VecDeque<PendingRecord>,
    /// The writes that follow `unapplied` and have not entered the WAL.
    pub queued_writes: ReplicaWrites,
    pub is_deleted: bool,
    /// A crash cannot make the replica incomplete.
    pub is_durably_complete: bool,
    /// Resets and retirements, and those of them that a checkpoint covers. Both make versions dead outside the log.
    pub reset_count: u64,
    pub durable_reset_count: u64,
    pub clones: CloneLinks,
    /// See [`covered_snapshots`].
    pub covered_snapshots: CoveredSnapshots,
    pub shadowed_blocks: ShadowedBlocks,
    /// The deletions of this replica, its snapshots and its clones, and those of them that precede a finished cycle of the pruner.
    pub deletion_count: u64,
    pub pruned_deletion_count: u64,
    /// The replica's own files durably hold all its live versions, so only its clones may need its source.
    pub is_flattened: bool,

    pub map: BlockMap,
    pub map_excess: MapExcess,
    /// The quarantine is only in memory. The merge with this sequence prevents every checkpoint, which would make it permanent.
    pub provisional_quarantine: Option<u64>,
    /// The queued writes of a quarantined replica's successor stay out of the WAL until the index of its source is rewritten.
    pub is_awaiting_source_rewrite: bool,
    /// The block after the last applied write.
    next_sequential_block: u64,
    /// The sequential streams after the last appended record.
    pub streams: Streams,
    /// Regions with an applied redirected write, and the commit marker for it once that is queued. Until the marker is
    /// durable, a recovery would read the record from its chunk, so the chunk must not change.
    unmarked_redirects: VecDeque<(Region, Option<WalTicket>)>,

    pub dirty_blocks: DirtyBlocks,
    pub checkpoint: CheckpointState,
    pub index_extent: IndexExtent,
    pub operations: Operations,
    pub group_locks: GroupLocks,
    /// The next checkpoint, or the running one, starts a new generation of the index.
    pub is_rewrite_requested: bool,
    /// Counts the requests that a rewrite which is already running does not satisfy.
    pub rewrite_request_count: u64,
    pub next_index: NextIndex,
    /// The last result of `BlockMap::compute_summary_bytes`.
    summary_bytes: Option<usize>,
    pub is_recovering_frames: bool,
    pub is_merging_table: bool,
    pub merge_cycle: MergeCycle,
    /// The deltas that the last merge of all deltas has left in regions with lost pages. They count toward no limit, because
    /// their repair needs this replica to keep up with the log. Those of a region with too many dead deltas count again.
    pub lost_delta_cost: usize,
    pub kept_pages: KeptPages,
    /// Some used units may have been named only by lost metadata, or the catalog has new closed gaps.
    pub is_sweep_due: bool,
    /// An earlier boot may have left such units. The next scrub makes a sweep due.
    pub is_unswept_since_start: bool,
    /// The proof since the last reset has started the digests of the regions before this one.
    pub first_undigested_region: u64,
    /// Of the last reset. See `ImageReads`.
    pub session_number: Option<u64>,
    pub compaction: CompactionQueue,
    pub punching: PunchState,
    pub last_census: CensusResult,
    task_count: usize,
    pub digest_step_count: u64,
}

/// The state is reachable only inside a closure, so no borrow can span a suspension. A closure must not use the same replica.
impl DiskReplica {
    pub fn read_state<T>(&self, read: impl FnOnce(&ReplicaState) -> T) -> T {
        read(&self.state.borrow())
    }

    /// Changes the state in a way that no task waits for.
    pub fn modify_state<T>(&self, modify: impl FnOnce(&mut ReplicaState) -> T) -> T {
        modify(&mut self.state.borrow_mut())
    }

    /// Changes the state, and wakes the callers of [`Self::wait_until`].
    pub fn update_state<T>(&self, update: impl FnOnce(&mut ReplicaState) -> T) -> T {
        let output = self.modify_state(update);
        self.signal.notify_all();
        output
    }

    /// Resolves when `condition` holds or the replica is deleted.
    pub async fn wait_until(&self, mut condition: impl FnMut(&ReplicaState) -> bool) {
        self.signal.wait_until(|| self.is_deleted() || self.read_state(&mut condition)).await;
    }

    pub async fn wait_for_tasks(&self) {
        self.signal.wait_until(|| !self.has_task()).await;
    }

    pub fn has_task(&self) -> bool {
        self.read_state(|state| state.task_count > 0)
    }

    /// Returns whether the files are being removed.
    pub fn is_deleted(&self) -> bool {
        self.read_state(|state| state.is_deleted)
    }

    /// Returns whether the replica was deleted, even if its clones still use its files.
    pub fn is_gone(&self) -> bool {
        self.read_state(|state| state.is_deleted || state.metadata.is_retired)
    }

    pub fn has_clones(&self) -> bool {
        self.read_state(|state| !state.clones.is_empty())
    }

    pub fn is_quarantined(&self) -> bool {
        self.read_state(|state| state.is_quarantined())
    }

    pub fn is_flattened(&self) -> bool {
        self.read_state(|state| state.is_flattened)
    }

    pub fn has_reliable_map(&self) -> bool {
        self.read_state(|state| state.has_reliable_map())
    }

    /// Returns whether digests cover full checksums that this replica may lack, because it was absent during the conversion.
    pub fn is_conversion_overdue(&self) -> bool {
        self.read_state(|state| {
            state.map.is_converting() && state.metadata.volume_state.checksum_phase.get_last_crc_lsn() == Lsn(0)
        })
    }

    pub fn get_public_id(&self) -> ReplicaId {
        self.read_state(|state| state.metadata.replica_id)
    }

    pub fn get_applied_lsn(&self) -> Lsn {
        self.read_state(|state| state.metadata.applied.lsn)
    }

    pub fn get_lineage_id(&self) -> LineageId {
        self.read_state(|state| state.metadata.volume_state.lineage_id)
    }

    pub fn get_catalog(&self) -> Arc<SnapshotCatalog> {
        self.read_state(|state| state.metadata.volume_state.catalog.clone())
    }

    pub fn get_source(&self) -> Option<CloneSource> {
        self.read_state(|state| state.metadata.source.clone())
    }

    pub fn get_retention(&self) -> Retention {
        self.read_state(|state| state.get_retention())
    }

    pub fn get_index_extent(&self) -> IndexExtent {
        self.read_state(|state| state.index_extent)
    }

    pub fn get_wal_pin(&self) -> Option<u64> {
        self.read_state(|state| state.checkpoint.get_wal_pin())
    }

    pub fn find_first_queued_ticket(&self) -> Option<WriteTicket> {
        self.read_state(|state| state.queued_writes.find_first_ticket())
    }

    /// The removal of another replica with the same ID may take the files of a deleted one while its tasks still run.
    pub fn ignore_error_if_deleted(&self, result: Result<(), StoreError>) -> Result<(), StoreError> {
        if self.is_deleted() { Ok(()) } else { result }
    }
}

impl ReplicaState {
    pub fn new(metadata: ReplicaMetadata) -> Self {
        let mut state = Self { is_durably_complete: metadata.coverage.is_complete, metadata, ..Self::default() };
        state.update_catalog();
        state.restart_conversion();
        state
    }

    /// The proof of any other replica converts its checksums.
    pub fn can_convert_offline(&self) -> bool {
        self.metadata.coverage.is_complete && !self.metadata.header.is_suspect && !self.is_quarantined()
    }

    /// Must be called whenever the replica gets versions that it has not received as a payload.
    pub fn restart_conversion(&mut self) {
        if self.metadata.volume_state.checksum_phase != ChecksumPhase::Native {
            self.map.restart_conversion(Some(0));
        }
    }

    /// Must follow every change of the snapshot catalog.
    pub fn update_catalog(&mut self) {
        let catalog = &self.metadata.volume_state.catalog;
        self.head_stamps = Arc::new(catalog.compute_visible_stamps(HEAD_LAYER));
        self.map.update_layers(catalog);
    }

    /// Like [`Self::update_catalog`] for a change from `previous` that may make versions dead, or close their gaps.
    pub fn advance_catalog(&mut self, previous: &SnapshotCatalog) {
        let catalog = &mut self.metadata.volume_state.catalog;
        if catalog.get_gap_closure_lsn() > Lsn(0) {
            Arc::make_mut(catalog).inherit_dead_stamps(previous);
            self.is_sweep_due |=
                catalog.get_closed_gaps().iter_ranges().any(|(first, _)| !previous.get_closed_gaps().contains(first));
        }
        // Only a version of the root layer shadows an inherited one.
        let has_other_root = catalog.find_root_snapshot() != previous.find_root_snapshot();
        self.deletion_count += u64::from(has_other_root || !self.clones.is_empty());
        self.update_catalog();
        self.map.mark_shadowed_regions(&self.metadata.volume_state.catalog);
    }

    /// Until this call no chunk is allocated, because WAL replay has yet to find those of redirected writes.
    pub fn initialize_chunks(&mut self) {
        self.map.allocator.initialize_chunks(self.unapplied.iter().flat_map(PendingRecord::iter_chunks));
    }

    pub fn has_several_readers(&self) -> bool {
        !self.clones.is_empty() || self.metadata.volume_state.catalog.iter_snapshots().next().is_some()
    }

    pub fn get_retention(&self) -> Retention {
        let mut cloned_stamps: Vec<_> = self.clones.iter_stamps().cloned().collect();
        cloned_stamps.sort_by_key(|stamps| stamps.get_last_stamp());
        cloned_stamps.dedup();
        let catalog = (!self.metadata.is_retired).then(|| self.metadata.volume_state.catalog.clone());
        Retention {
            catalog,
            cloned_stamps,
            shadowed_blocks: self.shadowed_blocks.clone(),
            is_clone: self.metadata.source.is_some(),
        }
    }

    /// Returns whether the replica has the snapshot with `stamps`, so that further clones of it may appear.
    pub fn has_snapshot(&self, stamps: &StampSet) -> bool {
        self.has_snapshot_at(stamps.get_last_stamp())
    }

    fn has_snapshot_at(&self, lsn: Lsn) -> bool {
        let mut snapshots = self.metadata.volume_state.catalog.iter_snapshots();
        !self.metadata.is_retired && snapshots.any(|snapshot| snapshot.lsn == lsn)
    }

    /// Returns whether the replica or one of its clones reads the snapshot with `lsn`.
    pub fn is_snapshot_retained(&self, lsn: Lsn) -> bool {
        self.has_snapshot_at(lsn) || self.clones.iter_stamps().any(|stamps| stamps.get_last_stamp() == lsn)
    }

    /// False during a rebuild or a quarantine, and after the deletion.
    pub fn has_reliable_map(&self) -> bool {
        !self.is_quarantined() && !self.is_deleted && (self.is_durably_complete || self.metadata.is_retired)
    }

    /// Runs during recovery. If the index log is damaged, it must precede the application of any record.
    pub fn start_quarantine(&mut self) {
        self.metadata.condition = ReplicaCondition::Quarantined;
        self.is_durably_complete = false;
        self.metadata.coverage = Coverage::default();
        self.metadata.header.is_suspect = true;
        self.map.allocator.skip_slots_before(FIRST_QUARANTINE_SLOT);
    }

    pub fn is_quarantined(&self) -> bool {
        self.metadata.condition == ReplicaCondition::Quarantined
    }

    /// Counts only the deltas that a merge can remove.
    pub fn get_mergeable_delta_cost(&self) -> usize {
        if self.is_quarantined() { 0 } else { self.map.get_totals().delta_cost.saturating_sub(self.lost_delta_cost) }
    }

    pub fn get_referenced_bytes(&self) -> u64 {
        self.map.count_referenced_blocks().saturating_mul(BLOCK_BYTES)
    }

    /// Returns the snapshots that the replica keeps only for its clones.
    pub fn list_deleted_cloned_snapshots(&self) -> Vec<Arc<StampSet>> {
        let mut snapshots = self.get_retention().cloned_stamps;
        snapshots.retain(|stamps| !self.has_snapshot(stamps));
        snapshots
    }

    /// A snapshot's content is constant, so its size as of the census is not scaled to later writes.
    pub fn find_cloned_bytes(&self, snapshot_lsn: Lsn) -> Option<u64> {
        let CensusResult { census, referenced_bytes, .. } = &self.last_census;
        Some(census.find_cloned_bytes(snapshot_lsn, *referenced_bytes)?.min(self.get_referenced_bytes()))
    }

    pub fn estimate_cloned_bytes(&self, stamps: &StampSet) -> u64 {
        self.find_cloned_bytes(stamps.get_last_stamp()).unwrap_or_else(|| self.get_referenced_bytes())
    }

    /// Yields the bytes that each snapshot reads, but no later snapshot, no clone and not the head.
    pub fn iter_snapshot_bytes(&self) -> impl Iterator<Item = (SnapshotId, u64)> {
        let snapshot_ids =
            self.metadata.volume_state.catalog.iter_named_snapshots().map(|snapshot| snapshot.id.get_content_id());
        snapshot_ids.map(|id| (id, self.last_census.census.get_snapshot_bytes(id, self.get_referenced_bytes())))
    }

    /// Returns `BlockMap::compute_summary_bytes`, which it calls only if the replica may have changed.
    pub fn measure_summary_bytes(&mut self) -> usize {
        if self.checkpoint.get_wal_pin().is_some() || self.task_count > 0 {
            self.summary_bytes = None;
        }
        *self.summary_bytes.get_or_insert_with(|| self.map.compute_summary_bytes())
    }

    /// A rewrite cannot remove a file with replaced frames, so it waits for their recovery unless writes wait for it.
    pub fn is_rewrite_due(&self, map_budget: &MapBudget) -> bool {
        self.is_rewrite_requested
            && (!self.map.has_recoverable_frame()
                || self.is_quarantined()
                || map_budget.is_rewrite_forced(self.map.get_tail_change_count()))
    }

    /// An idle replica has no use for its free units.
    pub fn is_idle(&self, now: Timestamp, options: &StoreOptions) -> bool {
        now - self.checkpoint.get_last_change_time() >= options.get_idle_timeout()
    }
}
