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
    AllocationRun, BlockVersions, BootId, Coverage, Digest, DigestScope, DiskId, END_REGION, LayerId, Lsn, Payload,
    Position, Record, ReplicaHeader, ReplicaId, SnapshotId, StampSet, StoredReplica, Timestamp, VolumeState,
    get_region_blocks,
};

use crate::digest::BarrierState;
use crate::engine::{Engine, Task};
use crate::geometry::{END_BLOCK, Region, get_blocks, get_regions};
use crate::manifest::ReplicaMetadata;
use crate::recovery::{LoadedStore, format_if_empty};
use crate::replica::{Replica, ReplicaState};
use crate::view::View;
use crate::wal::WalEntry;
use crate::{DiskQueue, FileName, ReadError, StoreError, StoreOptions, WalTicket};

/// The replicas of one disk.
///
/// A call that names an unknown or deleted replica does nothing, or fails with [`ReadError::Deleted`]. A read captures
/// the applied state at the call. Until its future is resolved or dropped, it delays the reuse of freed space.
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
    pub replicas: Vec<StoredReplica>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoreStatus {
    /// The durable end of the WAL.
    pub wal_position: u64,
    pub capacity_bytes: u64,
    pub free_bytes: u64,
    /// Free space is less than the reserve, a write waits for space, or the block maps cannot grow any more.
    pub is_disk_full: bool,
    /// Bulk reads wait for the throughput limit of the disk.
    pub is_read_throttled: bool,
    /// Size of the entries that are not yet durable.
    pub backlog_bytes: u64,
    /// The longest of: the time since the oldest WAL write became the oldest write, the time without a completion while I/O is in flight, and the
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
        for (&replica_id, replica) in engine.public_replicas.borrow().iter() {
            let state = replica.state.borrow();
            replicas.push(StoredReplica {
                replica_id,
                header: state.metadata.header.clone(),
                coverage: state.metadata.coverage.clone(),
                applied: state.metadata.applied,
                state: state.metadata.volume_state.clone(),
                unapplied: state.unapplied.iter().map(|pending| pending.record.clone()).collect(),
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
        engine.spawn_task(engine.clone().run_maintenance());
        engine.spawn_task(engine.clone().run_budget_monitor());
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
        let metadata = ReplicaMetadata { replica_id: id, header, coverage, volume_state: state, ..Default::default() };
        self.engine.create_replica(metadata)
    }

    /// Creates a replica that shares the content of a snapshot of `source_id`, and returns its applied position and its
    /// state. Until the source is durably complete, none of its snapshots counts as known.
    pub fn clone_replica(
        &self,
        id: ReplicaId,
        header: ReplicaHeader,
        source_id: ReplicaId,
        snapshot_id: SnapshotId,
        coverage: Coverage,
    ) -> Result<(WalTicket, Position, VolumeState), ReadError> {
        let metadata =
            self.engine.prepare_clone((id, header, coverage), &*self.get_replica(source_id)?, snapshot_id)?;
        let (applied, state) = (metadata.applied, metadata.volume_state.clone());
        Ok((self.engine.create_replica(metadata), applied, state))
    }

    fn get_replica(&self, id: ReplicaId) -> Result<Rc<Replica>, ReadError> {
        self.engine.find_replica(id).ok_or(ReadError::Deleted)
    }

    fn log_change(&self, id: ReplicaId, entry: WalEntry, change: impl FnOnce(&mut ReplicaState)) -> WalTicket {
        let Some(replica) = self.engine.find_replica(id) else { return WalTicket::default() };
        self.engine.change_replica(&replica, change);
        self.engine.log_entry(replica.id, entry)
    }

    pub fn write_header(&self, id: ReplicaId, header: ReplicaHeader) -> WalTicket {
        self.log_change(id, WalEntry::Header(Box::new(header.clone())), |state| state.metadata.header = header)
    }

    pub fn append(&self, id: ReplicaId, record: Arc<Record>) -> WalTicket {
        self.engine
            .find_replica(id)
            .map_or_else(WalTicket::default, |replica| self.engine.append_record(&replica, record))
    }

    /// Drops the unapplied records after `last_lsn`.
    pub fn truncate(&self, id: ReplicaId, last_lsn: Lsn) -> WalTicket {
        self.log_change(id, WalEntry::Truncate { last_lsn }, |state| state.truncate_log(last_lsn))
    }

    /// The files are removed in the background, once no clone needs them.
    pub fn delete_replica(&self, id: ReplicaId) -> WalTicket {
        self.engine.find_replica(id).map_or_else(WalTicket::default, |replica| self.engine.delete_replica(replica))
    }

    /// Makes the records through `lsn`, which must be committed and durable, visible to reads.
    pub fn apply_through(&self, id: ReplicaId, lsn: Lsn) {
        let Some(replica) = self.engine.find_replica(id) else { return };
        replica.state.borrow_mut().release_marked_redirects(self.get_durable_ticket());
        if replica.state.borrow_mut().apply_through(lsn) {
            self.engine.change_replica(&replica, |_| ());
            self.engine.wal.borrow_mut().unmarked_replicas.insert(replica.id);
        }
    }

    /// Drops the unapplied log and continues it after `base`. The reset, and the records appended after it, survive a
    /// crash only once a later checkpoint has completed. `volume_state` must be a later state of the same volume.
    pub fn reset_replica(&self, id: ReplicaId, base: Position, volume_state: VolumeState, coverage: Coverage) {
        // Replay ignores the markers that follow the reset.
        self.engine.find_replica(id).inspect(|replica| self.engine.queue_commit_marker(replica.id));
        self.log_change(id, WalEntry::Reset, |state| {
            state.truncate_log(Lsn(0));
            (state.metadata.applied, state.metadata.volume_state, state.metadata.coverage) =
                (base, volume_state, coverage);
            (state.reset_count, state.is_durably_complete) = (state.reset_count + 1, false);
            state.update_catalog();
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
        Ok(View::capture(&self.engine, &self.get_replica(id)?, blocks, reads_data))
    }

    /// Returns the stamps that `snapshot` reads, or else the head.
    fn find_stamps(&self, id: ReplicaId, snapshot: Option<SnapshotId>) -> Result<Arc<StampSet>, ReadError> {
        let replica = self.get_replica(id)?;
        let state = replica.state.borrow();
        let (Some(snapshot_id), catalog) = (snapshot, &state.metadata.volume_state.catalog) else {
            return Ok(state.head_stamps.clone());
        };
        let snapshot = catalog.find_snapshot(snapshot_id).ok_or(ReadError::UnknownSnapshot { snapshot_id })?;
        Ok(Arc::new(catalog.compute_visible_stamps(LayerId(snapshot.lsn))))
    }

    /// Returns verified data, with zeros for trimmed and unwritten blocks.
    pub fn read_blocks(
        &self,
        id: ReplicaId,
        blocks: Range<u64>,
    ) -> impl Future<Output = Result<Payload, ReadError>> + use<> {
        self.read_blocks_at(id, None, blocks)
    }

    /// Like [`Self::read_blocks`], for `snapshot` if it is given.
    pub fn read_blocks_at(
        &self,
        id: ReplicaId,
        snapshot: Option<SnapshotId>,
        blocks: Range<u64>,
    ) -> impl Future<Output = Result<Payload, ReadError>> + use<> {
        self.engine.has_foreground_request.set(true);
        let (view, stamps) = (self.capture_view(id, blocks.clone(), true), self.find_stamps(id, snapshot));
        async move {
            let view = view?;
            view.check_deletion(view.read_blocks(&*stamps?, blocks).await)
        }
    }

    /// Describes `blocks` or a non-empty prefix.
    pub fn read_allocation(
        &self,
        id: ReplicaId,
        blocks: Range<u64>,
    ) -> impl Future<Output = Result<Vec<AllocationRun>, ReadError>> + use<> {
        self.read_runs(id, None, None, blocks)
    }

    /// Like [`Self::read_allocation`], for `snapshot` if it is given.
    pub fn read_allocation_at(
        &self,
        id: ReplicaId,
        snapshot: Option<SnapshotId>,
        blocks: Range<u64>,
    ) -> impl Future<Output = Result<Vec<AllocationRun>, ReadError>> + use<> {
        self.read_runs(id, None, snapshot, blocks)
    }

    /// Describes `blocks` or a non-empty prefix. `has_data` means that a write or a trim makes the blocks of `base` differ
    /// from those of `target`, or else of the head. Reads the table only where one did.
    pub fn read_changes(
        &self,
        id: ReplicaId,
        base: SnapshotId,
        target: Option<SnapshotId>,
        blocks: Range<u64>,
    ) -> impl Future<Output = Result<Vec<AllocationRun>, ReadError>> + use<> {
        self.read_runs(id, Some(base), target, blocks)
    }

    fn read_runs(
        &self,
        id: ReplicaId,
        base: Option<SnapshotId>,
        target: Option<SnapshotId>,
        mut blocks: Range<u64>,
    ) -> impl Future<Output = Result<Vec<AllocationRun>, ReadError>> + use<> {
        let query = self.get_replica(id).and_then(|replica| {
            let (base_stamps, stamps) =
                (base.map(|_| self.find_stamps(id, base)).transpose()?, self.find_stamps(id, target)?);
            let (regions, has_more) =
                replica.state.borrow().list_candidate_regions(base_stamps.as_deref(), &stamps, get_regions(&blocks));
            let end_block = regions.last().map_or(blocks.start, |region| get_blocks(*region).end.min(blocks.end));
            blocks.end = if has_more { end_block } else { blocks.end };
            Ok((View::capture(&self.engine, &replica, blocks.start..end_block, false), base_stamps, stamps, regions))
        });
        async move {
            let (view, base_stamps, stamps, regions) = query?;
            view.check_deletion(view.read_runs((base_stamps.as_deref(), &stamps), &regions, blocks).await)
        }
    }

    /// Returns the verified live versions in `blocks`, which lie within one region, whose stamp is in `stamps`: ordered
    /// by layer and block. A block without any has a tombstone with stamp 0 in the head. Bypasses the page cache.
    pub fn read_versions(
        &self,
        id: ReplicaId,
        blocks: Range<u64>,
        stamps: RangeInclusive<Lsn>,
    ) -> impl Future<Output = Result<BlockVersions, ReadError>> + use<> {
        let read = self.read_version_prefix(id, blocks, stamps, usize::MAX);
        async move { Ok(read.await?.0) }
    }

    /// Like [`Self::read_versions`] for the longest prefix of `blocks` that has at most `max_data_block_count` versions
    /// with data, but at least one block. Also returns the end of the prefix.
    pub fn read_version_prefix(
        &self,
        id: ReplicaId,
        blocks: Range<u64>,
        stamps: RangeInclusive<Lsn>,
        max_data_block_count: usize,
    ) -> impl Future<Output = Result<(BlockVersions, u64), ReadError>> + use<> {
        let view = self.capture_view(id, blocks.clone(), true);
        async move {
            let view = view?;
            view.check_deletion(view.read_versions(blocks, stamps, max_data_block_count).await)
        }
    }

    /// Returns the file and the offset that hold the head's data of `block`, unless it has none or that is not yet
    /// written. Fault injection needs it.
    pub fn locate_block(&self, id: ReplicaId, block: u64) -> impl Future<Output = Option<(FileName, u64)>> + use<> {
        let (view, stamps) = (self.capture_view(id, block..block + 1, false), self.find_stamps(id, None));
        async move {
            let view = view.ok()?;
            let entry = view.load_visible_versions(&*stamps.ok()?, &(block..block + 1)).await[0];
            (entry.has_data() && view.find_dirty_data(&entry).is_none())
                .then(|| view.locate_data(entry.depth, entry.address))
        }
    }

    pub fn compute_digest(
        &self,
        id: ReplicaId,
        scope: DigestScope,
    ) -> impl Future<Output = Result<Digest, ReadError>> + use<> {
        self.compute_source_digest(id, scope, Vec::new())
    }

    /// Like [`Self::compute_digest`], but takes the data of `known_versions` from memory. They must be results of
    /// [`Self::read_versions`] on this replica, so this is no read-back of what was written.
    pub fn compute_source_digest(
        &self,
        id: ReplicaId,
        scope: DigestScope,
        known_versions: Vec<BlockVersions>,
    ) -> impl Future<Output = Result<Digest, ReadError>> + use<> {
        let view = match &scope {
            DigestScope::Content { regions, .. } => {
                let blocks = get_region_blocks(regions.start.min(END_REGION)..regions.end.min(END_REGION));
                self.capture_view(id, blocks, true)
            }
            DigestScope::Barrier | DigestScope::TableScan => self.capture_view(id, 0..END_BLOCK, false),
        };
        let barrier = view
            .as_ref()
            .ok()
            .and_then(|view| BarrierState::capture(&view.own.replica.state.borrow(), &scope, &self.engine.options));
        async move {
            let mut view = view?;
            let result = match (scope, barrier) {
                (DigestScope::Content { watermark, .. }, _) => {
                    view.compute_content_digest(watermark, &known_versions).await
                }
                (_, barrier) => view.compute_barrier_digest(barrier.unwrap_or_default()).await,
            };
            view.check_deletion(result)
        }
    }

    /// Stores each version whose stamp is at least the stored one of its layer, bypassing the WAL. A block whose versions
    /// are lost counts as restored by any version, so `versions` must then hold all its live ones.
    ///
    /// Resolves when the blocks are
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

    /// Returns the first region at or after `first_region` that may have a live version.
    pub fn find_allocated_region(&self, id: ReplicaId, first_region: u64) -> Option<u64> {
        let (replica, first_region) = (self.engine.find_replica(id)?, Region::try_from(first_region).ok()?);
        replica.state.borrow().map.allocated_regions.range(first_region..).next().map(u64::from)
    }

    /// Returns the first of `regions` that may have a live version stamped after `watermark`, and the number of allocated
    /// regions before it. Of a group that is not resident, it may return regions that have not changed.
    pub fn find_changed_region(&self, id: ReplicaId, regions: Range<u64>, watermark: Lsn) -> (Option<u64>, u64) {
        let Some(replica) = self.engine.find_replica(id) else { return (None, 0) };
        let (state, end) = (replica.state.borrow(), regions.end.min(END_REGION) as Region);
        let (map, start) = (&state.map, regions.start.min(end.into()) as Region);
        let inherited_stamp = state.metadata.source.as_ref().map(|source| source.stamps.get_last_stamp());
        let region = match watermark == Lsn(0) || inherited_stamp > Some(watermark) {
            true => map.allocated_regions.range(start..end).next(),
            false => map.find_changed_region(start..end, watermark),
        };
        (region.map(u64::from), map.allocated_regions.range_cardinality(start..region.unwrap_or(end)))
    }

    /// Returns an estimate of the memory of all block maps.
    pub fn get_map_bytes(&self) -> usize {
        self.engine.get_map_bytes()
    }

    pub fn count_allocated_regions(&self, id: ReplicaId) -> u64 {
        self.engine.find_replica(id).map_or(0, |replica| replica.state.borrow().map.allocated_regions.len())
    }

    /// Returns an upper bound of the data in the replica's own files, snapshots included. It falls as dead versions are
    /// reclaimed.
    pub fn get_used_bytes(&self, id: ReplicaId) -> u64 {
        self.engine.find_replica(id).map_or(0, |replica| replica.state.borrow().map.get_used_bytes())
    }

    pub fn get_status(&self) -> StoreStatus {
        let (engine, wal, space) = (&self.engine, self.engine.wal.borrow(), self.engine.space.get());

        StoreStatus {
            wal_position: wal.durable_position,
            capacity_bytes: space.capacity_bytes,
            free_bytes: space.free_bytes,
            is_disk_full: engine.is_disk_full() || engine.is_map_full(),
            is_read_throttled: engine.pacer.borrow().is_read_throttled(),
            backlog_bytes: wal.backlog_bytes,
            stall_duration: engine.disk.get_stall_duration(engine.get_time()),
        }
    }
}
