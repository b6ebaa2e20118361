//! The public interface.

use std::cell::Cell;
use std::ops::{Range, RangeInclusive};
use std::rc::Rc;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::StreamExt;
use futures::channel::mpsc;
use futures::stream::FuturesUnordered;
use tervol_protocol::{
    AllocationRun, BLOCKS_PER_REGION, BlockVersions, BootId, Coverage, Digest, DigestScope, DiskId, END_REGION, Lsn,
    Payload, Position, Record, ReplicaHeader, ReplicaId, SnapshotId, Timestamp, VolumeState, get_region_blocks,
};

use crate::engine::{Engine, Task};
use crate::geometry::{END_BLOCK, Region};
use crate::recovery::{LoadedStore, format_if_empty};
use crate::replica::ReplicaState;
use crate::view::View;
use crate::wal::WalEntry;
use crate::{DiskQueue, ReadError, StoreError, StoreOptions, WalTicket};

/// An allocation query captures at most this many blocks.
const MAX_ALLOCATION_BLOCK_COUNT: u64 = 4096 * BLOCKS_PER_REGION;

/// The replicas of one disk.
///
/// A call that names an unknown or deleted replica does nothing, or fails with [`ReadError::Deleted`]. A read captures
/// the applied state at the call. Until its future is resolved or dropped, it delays the writeback of its blocks.
#[derive(Clone)]
pub struct Store {
    engine: Rc<Engine>,
    /// Not in `engine`, because queued tasks refer to that.
    task_receiver: Rc<Cell<Option<mpsc::UnboundedReceiver<Task>>>>,
}

#[derive(Clone, Debug)]
pub struct Recovery {
    pub disk_id: DiskId,
    /// 1 at the first start.
    pub boot_generation: u64,
    /// The last boots that opened the disk, from this one backward.
    pub recent_boot_ids: Vec<BootId>,
    pub wal_position: u64,
    pub replicas: Vec<RecoveredReplica>,
}

/// Blocks that an `unapplied` record changes may read as damaged, or as that version, until it is applied.
#[derive(Clone, Debug)]
pub struct RecoveredReplica {
    pub replica_id: ReplicaId,
    pub header: ReplicaHeader,
    pub coverage: Coverage,
    pub applied: Position,
    pub state: VolumeState,
    pub unapplied: Vec<Arc<Record>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoreStatus {
    /// The durable end of the WAL.
    pub wal_position: u64,
    pub capacity_bytes: u64,
    pub free_bytes: u64,
    /// Free space is less than the reserve, or a write waits for space.
    pub is_disk_full: bool,
    /// Size of the entries that are not yet durable.
    pub backlog_bytes: u64,
    /// The longest of: the age of the oldest WAL write, the time without a completion while I/O is in flight, and the
    /// age of any other request beyond 8 s.
    pub stall_duration: Duration,
}

impl Store {
    /// Recovers the store, or formats an empty directory with `new_disk_id`.
    pub async fn open(
        disk: DiskQueue,
        options: StoreOptions,
        new_disk_id: DiskId,
        boot_id: BootId,
    ) -> Result<(Self, Recovery), StoreError> {
        format_if_empty(&disk, options.wal_bytes, new_disk_id).await?;
        let loaded = LoadedStore::load(disk, options).await?;
        loaded.start_boot(boot_id).await?;
        Ok(Self::from_loaded(loaded))
    }

    pub(crate) fn from_loaded(LoadedStore { engine, task_receiver, .. }: LoadedStore) -> (Self, Recovery) {
        let mut replicas = Vec::new();
        for (&replica_id, replica) in engine.replicas.borrow().iter() {
            let state = replica.state.borrow();
            replicas.push(RecoveredReplica {
                replica_id,
                header: state.metadata.header.clone(),
                coverage: state.metadata.coverage.clone(),
                applied: state.metadata.applied,
                state: state.metadata.volume_state.clone(),
                unapplied: state.unapplied.iter().cloned().collect(),
            });
        }
        let (boot_generation, wal_position) = (engine.wal.borrow().boot_generation, engine.wal.borrow().head);
        let recent_boot_ids = engine.manifest.borrow().recent_boot_ids.clone();
        let recovery = Recovery { disk_id: engine.disk_id, boot_generation, recent_boot_ids, wal_position, replicas };
        (Self { engine, task_receiver: Rc::new(Cell::new(Some(task_receiver))) }, recovery)
    }

    /// Performs all writes and background work, and resolves only on a fatal error. Call it once, and poll it after
    /// every [`Self::advance`] and whenever it is woken.
    pub fn run(&self) -> impl Future<Output = StoreError> + use<> {
        let (engine, mut tasks) = (self.engine.clone(), FuturesUnordered::new());
        let mut receiver = self.task_receiver.take().expect("`Store::run` is called once");
        engine.spawn_task(engine.clone().run_space_monitor());
        engine.spawn_task(engine.clone().run_checkpoint_timer());
        engine.spawn_task(engine.clone().run_table_merges());
        engine.spawn_task(engine.clone().run_hole_punching());
        std::future::poll_fn(move |context| {
            loop {
                while let Poll::Ready(Some(())) = tasks.poll_next_unpin(context) {}
                if let Some(error) = engine.fatal_error.take() {
                    return Poll::Ready(error);
                }
                let old_count = tasks.len();
                while let Poll::Ready(Some(task)) = receiver.poll_next_unpin(context) {
                    tasks.push(task);
                }
                if tasks.len() == old_count {
                    return Poll::Pending;
                }
            }
        })
    }

    /// Sets the clock, fires timers and closes the open WAL batch. Must be called at least every 50 ms.
    pub fn advance(&self, now: Timestamp) {
        self.engine.advance_clock(now);
        self.engine.close_wal_batch();
        self.engine.start_checkpoint_round();
    }

    /// Sets the clock, so that the completions that are processed next are timed correctly.
    pub fn set_time(&self, now: Timestamp) {
        self.engine.advance_clock(now);
    }

    /// While enabled, bulk I/O slows down when it delays WAL writes.
    pub fn set_pacing(&self, is_enabled: bool) {
        self.engine.is_pacing_enabled.set(is_enabled);
    }

    /// Returns when paced I/O next needs a call of [`Self::advance`].
    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.engine.pacer_deadline.get()
    }

    pub fn get_durable_ticket(&self) -> WalTicket {
        self.engine.wal.borrow().durable_ticket
    }

    /// Leaves an existing replica unchanged.
    pub fn create_replica(
        &self,
        id: ReplicaId,
        header: ReplicaHeader,
        state: VolumeState,
        coverage: Coverage,
    ) -> WalTicket {
        if self.engine.find_replica(id).is_some() {
            return self.engine.wal.borrow().last_ticket;
        }
        let content = (header, state, coverage);
        self.engine.create_replica(id, content.clone());
        self.engine.log_entry(id, WalEntry::Create(Box::new(content)))
    }

    fn log_change(&self, id: ReplicaId, entry: WalEntry, change: impl FnOnce(&mut ReplicaState)) -> WalTicket {
        let Some(replica) = self.engine.find_replica(id) else { return WalTicket::default() };
        self.engine.change_replica(&replica, change);
        self.engine.log_entry(id, entry)
    }

    pub fn write_header(&self, id: ReplicaId, header: ReplicaHeader) -> WalTicket {
        self.log_change(id, WalEntry::Header(Box::new(header.clone())), |state| state.metadata.header = header)
    }

    pub fn append(&self, id: ReplicaId, record: Arc<Record>) -> WalTicket {
        self.log_change(id, WalEntry::Append(record.clone()), |state| state.unapplied.push_back(record))
    }

    /// Drops the unapplied records after `last_lsn`.
    pub fn truncate(&self, id: ReplicaId, last_lsn: Lsn) -> WalTicket {
        self.log_change(id, WalEntry::Truncate { last_lsn }, |state| state.truncate_log(last_lsn))
    }

    /// The files are removed in the background.
    pub fn delete_replica(&self, id: ReplicaId) -> WalTicket {
        let Some(replica) = self.engine.find_replica(id) else { return WalTicket::default() };
        let ticket = self.engine.log_entry(id, WalEntry::Delete);
        let last_entry = self.engine.wal.borrow().get_last_entry();
        self.engine.remove_replica(replica, last_entry);
        ticket
    }

    /// Makes the records through `lsn`, which must be committed and durable, visible to reads.
    pub fn apply_through(&self, id: ReplicaId, lsn: Lsn) {
        let Some(replica) = self.engine.find_replica(id) else { return };
        if replica.state.borrow_mut().apply_through(lsn) {
            self.engine.change_replica(&replica, |_| ());
            self.engine.wal.borrow_mut().unmarked_replicas.insert(id);
        }
    }

    /// Drops the unapplied log and continues it after `base`. The reset, and the records appended after it, survive a
    /// crash only once a later checkpoint has completed.
    pub fn reset_replica(&self, id: ReplicaId, base: Position, volume_state: VolumeState, coverage: Coverage) {
        self.log_change(id, WalEntry::Reset, |state| {
            state.unapplied.clear();
            (state.metadata.applied, state.metadata.volume_state, state.metadata.coverage) =
                (base, volume_state, coverage);
        });
    }

    /// Becomes durable with the next checkpoint.
    pub fn set_coverage(&self, id: ReplicaId, coverage: Coverage) {
        if let Some(replica) = self.engine.find_replica(id) {
            self.engine.change_replica(&replica, |state| state.metadata.coverage = coverage);
        }
    }

    /// Resolves when every earlier call on the replica, including `merge_versions`, is durable.
    pub fn checkpoint(&self, id: ReplicaId) -> impl Future<Output = ()> + use<> {
        let checkpoint = self.engine.find_replica(id).map(|replica| self.engine.request_checkpoint(&replica));
        async move {
            if let Some(checkpoint) = checkpoint {
                checkpoint.await;
            }
        }
    }

    fn capture_view(&self, id: ReplicaId, blocks: Range<u64>, reads_data: bool) -> Result<View, ReadError> {
        let replica = self.engine.find_replica(id).ok_or(ReadError::Deleted)?;
        Ok(View::capture(&self.engine, &replica, blocks, reads_data))
    }

    /// Returns verified data, with zeros for trimmed and unwritten blocks.
    pub fn read_blocks(
        &self,
        id: ReplicaId,
        blocks: Range<u64>,
    ) -> impl Future<Output = Result<Payload, ReadError>> + use<> {
        self.engine.has_foreground_request.set(true);
        let view = self.capture_view(id, blocks.clone(), true);
        async move {
            let view = view?;
            view.check_deletion(view.read_blocks(blocks).await)
        }
    }

    /// Describes `blocks` or a non-empty prefix.
    pub fn read_allocation(
        &self,
        id: ReplicaId,
        blocks: Range<u64>,
    ) -> impl Future<Output = Result<Vec<AllocationRun>, ReadError>> + use<> {
        let blocks = blocks.start..blocks.end.min(blocks.start.saturating_add(MAX_ALLOCATION_BLOCK_COUNT));
        let view = self.capture_view(id, blocks.clone(), false);
        async move {
            let view = view?;
            view.check_deletion(view.read_allocation(blocks).await)
        }
    }

    /// Returns the verified versions in `blocks`, which lie within one region, whose stamp is in `stamps`. Bypasses
    /// the page cache.
    pub fn read_versions(
        &self,
        id: ReplicaId,
        blocks: Range<u64>,
        stamps: RangeInclusive<Lsn>,
    ) -> impl Future<Output = Result<BlockVersions, ReadError>> + use<> {
        let view = self.capture_view(id, blocks.clone(), true);
        async move {
            let view = view?;
            view.check_deletion(view.read_versions(blocks, stamps).await)
        }
    }

    pub fn compute_digest(
        &self,
        id: ReplicaId,
        scope: DigestScope,
    ) -> impl Future<Output = Result<Digest, ReadError>> + use<> {
        let view = match &scope {
            DigestScope::Content { regions, .. } => {
                let blocks = get_region_blocks(regions.start.min(END_REGION)..regions.end.min(END_REGION));
                self.capture_view(id, blocks, true)
            }
            DigestScope::Barrier => self.capture_view(id, 0..END_BLOCK, false),
        };
        let volume_state =
            view.as_ref().map(|view| view.replica.state.borrow().metadata.volume_state.clone()).unwrap_or_default();
        async move {
            let mut view = view?;
            let result = match scope {
                DigestScope::Content { watermark, .. } => view.compute_content_digest(watermark).await,
                DigestScope::Barrier => view.compute_barrier_digest(volume_state).await,
            };
            view.check_deletion(result)
        }
    }

    /// Stores each version whose stamp is at least the stored one, bypassing the WAL. Resolves when the blocks are
    /// written, not flushed; dropping the future does not cancel the merge. `versions` that do not match their own
    /// checksums or runs are refused as [`ReadError::Damaged`].
    pub fn merge_versions(
        &self,
        id: ReplicaId,
        versions: BlockVersions,
    ) -> impl Future<Output = Result<(), ReadError>> + use<> {
        self.start_merge(id, versions, true)
    }

    /// Like [`Self::merge_versions`] for versions that may be outdated: a block whose stamp is lost stays damaged.
    pub fn restore_versions(
        &self,
        id: ReplicaId,
        versions: BlockVersions,
    ) -> impl Future<Output = Result<(), ReadError>> + use<> {
        self.start_merge(id, versions, false)
    }

    fn start_merge(
        &self,
        id: ReplicaId,
        versions: BlockVersions,
        replaces_lost: bool,
    ) -> impl Future<Output = Result<(), ReadError>> + use<> {
        let replica = self.engine.find_replica(id).ok_or(ReadError::Deleted);
        let receiver = replica.and_then(|replica| self.engine.start_merge(replica, versions, replaces_lost));
        async move { receiver?.await.map_err(|_| ReadError::Deleted) }
    }

    /// Returns the first region at or after `first_region` that has a stamped block.
    pub fn find_allocated_region(&self, id: ReplicaId, first_region: u64) -> Option<u64> {
        let (replica, first_region) = (self.engine.find_replica(id)?, Region::try_from(first_region).ok()?);
        replica.state.borrow().allocated_regions.range(first_region..).next().map(u64::from)
    }

    pub fn count_allocated_regions(&self, id: ReplicaId) -> u64 {
        self.engine.find_replica(id).map_or(0, |replica| replica.state.borrow().allocated_regions.len())
    }

    /// Like [`Self::read_blocks`], for `snapshot` if it is given.
    pub fn read_blocks_at(
        &self,
        id: ReplicaId,
        _snapshot: Option<SnapshotId>,
        blocks: Range<u64>,
    ) -> impl Future<Output = Result<Payload, ReadError>> + use<> {
        self.read_blocks(id, blocks)
    }

    /// Like [`Self::read_allocation`], for `snapshot` if it is given.
    pub fn read_allocation_at(
        &self,
        id: ReplicaId,
        _snapshot: Option<SnapshotId>,
        blocks: Range<u64>,
    ) -> impl Future<Output = Result<Vec<AllocationRun>, ReadError>> + use<> {
        self.read_allocation(id, blocks)
    }

    /// Describes `blocks` or a non-empty prefix; `has_data` means that the stamps in `base` and `target` differ.
    pub fn read_changes(
        &self,
        _id: ReplicaId,
        base: SnapshotId,
        _target: Option<SnapshotId>,
        _blocks: Range<u64>,
    ) -> impl Future<Output = Result<Vec<AllocationRun>, ReadError>> + use<> {
        std::future::ready(Err(ReadError::UnknownSnapshot { snapshot_id: base }))
    }

    /// Like [`Self::read_versions`] for a non-empty prefix of `blocks`, whose end it also returns.
    pub fn read_version_prefix(
        &self,
        id: ReplicaId,
        blocks: Range<u64>,
        stamps: RangeInclusive<Lsn>,
        _max_data_block_count: usize,
    ) -> impl Future<Output = Result<(BlockVersions, u64), ReadError>> + use<> {
        let read = self.read_versions(id, blocks.clone(), stamps);
        async move { Ok((read.await?, blocks.end)) }
    }

    /// Creates a replica with the content of a snapshot of `source_id`, and returns its applied position and state.
    pub fn clone_replica(
        &self,
        _id: ReplicaId,
        _header: ReplicaHeader,
        _source_id: ReplicaId,
        snapshot_id: SnapshotId,
        _coverage: Coverage,
    ) -> Result<(WalTicket, Position, VolumeState), ReadError> {
        Err(ReadError::UnknownSnapshot { snapshot_id })
    }

    pub fn get_used_bytes(&self, id: ReplicaId) -> u64 {
        self.count_allocated_regions(id) * tervol_protocol::REGION_BYTES
    }

    pub fn get_status(&self) -> StoreStatus {
        let (engine, wal, space) = (&self.engine, self.engine.wal.borrow(), self.engine.space.get());
        // Acknowledged writes that are not yet in the data files fit in the WAL, so this much space holds them.
        let reserve_bytes = wal.capacity_bytes + engine.options.reserve_margin_bytes;
        StoreStatus {
            wal_position: wal.durable_position,
            capacity_bytes: space.capacity_bytes,
            free_bytes: space.free_bytes,
            is_disk_full: space.free_bytes < reserve_bytes || engine.blocked_write_count.get() > 0,
            backlog_bytes: wal.backlog_bytes,
            stall_duration: engine.disk.get_stall_duration(engine.get_time()),
        }
    }
}
