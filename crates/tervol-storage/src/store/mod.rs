//! The public interface.

mod backlog;
mod clones;
mod conversion;
mod digests;
mod export;
mod reads;
mod shards;
#[cfg(feature = "test-util")]
mod test_util;
mod usage;
mod versions;

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::OptionFuture;
use tervol_protocol::{
    BootId, ControllerPosition, Coverage, DiskId, Lsn, Position, Record, ReplicaHeader, ReplicaId, StoredReplica,
    Timestamp, VolumeState,
};

use crate::context::StoreContext;
use crate::disk::DiskQueue;
use crate::engine::{Engine, spawn_periodic_tasks};
use crate::error::{ReadError, StoreError};
use crate::manifest::ScrubPosition;
use crate::metadata::ReplicaMetadata;
use crate::migration::FrameDecoders;
use crate::options::StoreOptions;
use crate::recovery::{LoadedStore, format_if_empty};
use crate::replica::{DiskReplica, LogWrite, ReplicaState, WriteTicket};
use crate::runtime::TaskReceiver;
use crate::wal::WalEntry;

pub use self::conversion::CONVERSION_MARKER_FILE;
#[cfg(feature = "conversion")]
pub use self::conversion::{ConversionRefusal, ConversionSummary, PendingConversion};
pub use self::export::{ExportRequest, ExportSummary, export_replica};
pub use self::shards::StoreLoad;
#[cfg(feature = "test-util")]
pub use self::test_util::{BlockDependency, decode_wal_frame};
pub use self::usage::StoreStatus;
pub use self::versions::ScrubStep;

/// The replicas of one shard.
///
/// A call that names an unknown or deleted replica does nothing, or fails with [`ReadError::Deleted`]. A read captures
/// the applied state at the call. Until its future is resolved or dropped, it delays the reuse of freed space.
#[derive(Clone)]
pub struct Store {
    engine: Rc<Engine>,
    /// Not in `engine`, because queued tasks refer to that.
    task_receiver: Rc<Cell<Option<TaskReceiver>>>,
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
    pub provisional_quarantine: Option<ProvisionalQuarantine>,
}

/// The replicas that need a file which cannot be opened. A later start that opens it finds them unchanged, unless the caller uses them,
/// or calls [`Store::confirm_quarantines`]. Until that call, they keep the WAL from being reused.
#[derive(Clone, Debug)]
pub struct ProvisionalQuarantine {
    pub replica_ids: Vec<ReplicaId>,
    /// The error of the first such file.
    pub cause: String,
}

impl Store {
    /// Recovers the store, or formats an empty directory with `new_disk_id`.
    pub async fn open(
        disk: DiskQueue,
        options: StoreOptions,
        new_disk_id: DiskId,
        boot_id: BootId,
    ) -> Result<(Self, Recovery), StoreError> {
        Self::open_with_decoders(disk, options, new_disk_id, boot_id, FrameDecoders::CURRENT).await
    }

    pub async fn open_with_decoders(
        disk: DiskQueue,
        options: StoreOptions,
        new_disk_id: DiskId,
        boot_id: BootId,
        decoders: FrameDecoders,
    ) -> Result<(Self, Recovery), StoreError> {
        let requires_converted_checksums = options.requires_converted_checksums;
        format_if_empty(&disk, options.wal_bytes, new_disk_id).await?;
        let mut loaded = LoadedStore::load(disk.clone(), options.clone(), decoders).await?;
        // An outage of the device may outlast the retries of a read. The second load then fails, or finds no damage.
        if !loaded.damage.is_empty() {
            drop(loaded);
            loaded = LoadedStore::load(disk, options, decoders).await?;
        }
        if let Some(replica_id) = loaded.find_unconverted_replica().filter(|_| requires_converted_checksums) {
            return Err(StoreError::UnconvertedChecksums { replica_id });
        }
        loaded.start_boot(boot_id).await?;
        Ok(Self::from_loaded(loaded))
    }

    fn from_loaded(LoadedStore { engine, task_receiver, damage, open_error, .. }: LoadedStore) -> (Self, Recovery) {
        damage.iter().for_each(|damage| tracing::error!("{damage}"));
        let describe_replica = |state: &ReplicaState| StoredReplica {
            replica_id: state.metadata.replica_id,
            header: state.metadata.header.clone(),
            coverage: state.metadata.coverage.clone(),
            applied: state.metadata.applied,
            state: state.metadata.get_replicated_state(),
            unapplied: state.unapplied.iter().map(|pending| pending.record.clone()).collect(),
            is_quarantined: state.is_quarantined(),
        };
        let StoreContext { disk_id, wal, replicas, .. } = &engine.context;
        let describe_quarantine = |error: StoreError| {
            let mut replicas = replicas.list_public();
            replicas.retain(|replica| replica.read_state(|state| state.provisional_quarantine.is_some()));
            let replica_ids = replicas.iter().map(|replica| replica.get_public_id()).collect();
            ProvisionalQuarantine { replica_ids, cause: error.to_string() }
        };
        let recovery = Recovery {
            provisional_quarantine: open_error.map(describe_quarantine),
            disk_id: *disk_id,
            boot_generation: wal.get_status().boot_generation,
            recent_boot_ids: engine.manifest.list_recent_boot_ids(),
            wal_position: wal.get_status().head,
            replicas: replicas.list_public().iter().map(|replica| replica.read_state(describe_replica)).collect(),
        };
        (Self { engine, task_receiver: Rc::new(Cell::new(Some(task_receiver))) }, recovery)
    }

    /// Performs all writes and background work, and resolves only on a fatal error. Call it once, and poll it after
    /// every [`Self::start_due_work`] and whenever it is woken.
    pub fn run(&self) -> impl Future<Output = StoreError> + use<> {
        let receiver = self.task_receiver.take().expect("`Store::run` is called once");
        spawn_periodic_tasks(&self.engine);
        self.engine.context.runtime.clone().run_tasks(receiver)
    }

    /// See [`ProvisionalQuarantine`].
    pub fn confirm_quarantines(&self) {
        self.engine.lifecycle.confirm_quarantines();
    }

    /// Sets the clock, fires timers and closes the open WAL batch. Must be called at least every 50 ms.
    pub fn start_due_work(&self, now: Timestamp) {
        self.set_time(now);
        self.engine.log.admit_writes();
        self.engine.log.close_wal_batch();
        self.engine.log.record_waiting_writes();
        self.engine.checkpointer.start_checkpoint_round();
    }

    /// Before a stop: lets the next [`Self::start_due_work`] write a batch that shows its predecessors to be durable, so
    /// that damage to them cannot look like a torn write. Returns whether no such batch is needed any more.
    pub fn request_wal_witness(&self) -> bool {
        self.engine.log.request_witness()
    }

    /// Sets the clock, so that the completions that are processed next are timed correctly.
    pub fn set_time(&self, now: Timestamp) {
        let StoreContext { runtime, throttle, .. } = &self.engine.context;
        runtime.set_time(now);
        throttle.update_limits();
        runtime.fire_timers();
    }

    /// While enabled, checkpoints spread their writes over the time that the WAL leaves them.
    pub fn set_pacing(&self, is_enabled: bool) {
        self.engine.context.throttle.set_pacing(is_enabled);
    }

    /// Sets how long a guest's request may wait behind bulk transfers in the disk. The store has a minimum of its own.
    pub fn set_tolerated_delay(&self, delay: std::time::Duration) {
        self.engine.context.throttle.get_scheduler().set_tolerated_delay(delay);
    }

    /// Lets merges write the table pages of `ClusterVersion::V8`, which release 0.3.1 takes for damaged.
    pub fn enable_split_pages(&self) {
        self.engine.reader.are_split_pages_enabled.set(true);
    }

    /// Returns when paced I/O next needs a call of [`Self::start_due_work`].
    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.engine.context.throttle.get_deadline().into_iter().chain(self.engine.log.find_deadline()).min()
    }

    /// From now on, background work continues only through [`Self::start_background_step`], unless the WAL is filling up.
    pub fn defer_background_steps(&self) {
        self.engine.context.runtime.steps.enable_deferral();
    }

    /// Returns whether the store has no replica, not even one that is being deleted.
    pub fn is_empty(&self) -> bool {
        self.engine.context.replicas.count_all() == 0
    }

    pub fn has_background_step(&self) -> bool {
        self.engine.context.runtime.steps.has_waiter()
    }

    /// Wakes one deferred task or read, and returns whether there was one.
    pub fn start_background_step(&self) -> bool {
        self.engine.context.runtime.steps.start_step()
    }

    /// Returns each ticket once, when its write has become durable.
    pub fn poll_durable_ticket(&self) -> Option<WriteTicket> {
        self.engine.log.poll_durable_ticket()
    }

    /// Leaves an existing replica unchanged.
    pub fn create_replica(
        &self,
        id: ReplicaId,
        header: ReplicaHeader,
        state: VolumeState,
        coverage: Coverage,
    ) -> WriteTicket {
        let metadata = ReplicaMetadata { replica_id: id, header, coverage, volume_state: state, ..Default::default() };
        self.engine.log.issue_ticket(self.engine.lifecycle.create_replica(metadata))
    }

    fn find_replica(&self, id: ReplicaId) -> Option<Rc<DiskReplica>> {
        self.engine.context.replicas.find_public(id)
    }

    fn get_replica(&self, id: ReplicaId) -> Result<Rc<DiskReplica>, ReadError> {
        self.find_replica(id).ok_or(ReadError::Deleted)
    }

    pub fn write_header(&self, id: ReplicaId, header: ReplicaHeader) -> WriteTicket {
        let Some(replica) = self.find_replica(id) else { return WriteTicket::default() };
        self.engine.log.queue_write(&replica, LogWrite::Header(Box::new(header)))
    }

    pub fn append(&self, id: ReplicaId, record: Arc<Record>) -> WriteTicket {
        self.find_replica(id)
            .map_or_else(WriteTicket::default, |replica| self.engine.appender.append_record(&replica, record))
    }

    /// Drops the unapplied records after `last_lsn`.
    pub fn truncate(&self, id: ReplicaId, last_lsn: Lsn) -> WriteTicket {
        let Some(replica) = self.find_replica(id) else { return WriteTicket::default() };
        // The next record gets its chunks before the truncation runs, and must not continue a dropped one.
        replica.modify_state(|state| state.streams = Default::default());
        self.engine.log.queue_write(&replica, LogWrite::Truncate { last_lsn })
    }

    /// The files are removed in the background, once no clone needs them.
    pub fn delete_replica(&self, id: ReplicaId) -> WriteTicket {
        self.find_replica(id).map_or_else(WriteTicket::default, |replica| {
            self.engine.log.issue_ticket(self.engine.lifecycle.delete_replica(replica))
        })
    }

    /// Makes the records through `lsn`, which must be committed and durable, visible to reads.
    pub fn apply_through(&self, id: ReplicaId, lsn: Lsn) {
        let Some(replica) = self.find_replica(id) else { return };
        let StoreContext { wal, replicas, space, .. } = &self.engine.context;
        let has_applied = replica.modify_state(|state| {
            if space.is_disk_full() {
                state.mark_overwritten_regions(lsn);
            }
            state.release_marked_redirects(wal.get_status().durable_ticket);
            state.apply_through(lsn)
        });
        if has_applied {
            replicas.change_replica(&replica, |_| ());
            wal.request_commit_marker(replica.id);
        }
    }

    /// Drops the unapplied log and continues it after `base`. The reset, and the records appended after it, survive a
    /// crash only once a later checkpoint has completed. `volume_state` must be a later state of the same volume.
    /// Unless the replica has no version, it must have applied the gap closure LSN of that state.
    /// A quarantined replica loses all its files, so it refuses rebuild sessions.
    pub fn reset_replica(&self, id: ReplicaId, base: Position, volume_state: VolumeState, coverage: Coverage) {
        let Some(replica) = self.find_replica(id) else { return };
        let replica = self.engine.lifecycle.discard_quarantined_content(replica);
        // The proof reads only allocated regions.
        self.engine.context.replicas.inherit_regions(&replica);
        self.engine.log.flush_queued_writes(&replica);
        // Replay ignores the markers that follow the reset.
        self.engine.log.queue_commit_marker(replica.id);
        self.engine.context.replicas.change_replica(&replica, |state| {
            state.truncate_log(Lsn(0));
            state.metadata.applied = base;
            let previous = std::mem::replace(&mut state.metadata.volume_state, volume_state);
            state.metadata.coverage = coverage;
            state.reset_count += 1;
            state.first_undigested_region = 0;
            state.session_number = Some(self.engine.reader.image_reads.start_session());
            state.is_durably_complete = false;
            state.advance_catalog(&previous.catalog);
        });
        self.engine.log.log_entry(replica.id, WalEntry::Reset);
    }

    /// Becomes durable with the next checkpoint. A quarantined replica applies its whole log, and keeps only its head:
    /// the caller must delete its snapshots.
    pub fn set_coverage(&self, id: ReplicaId, coverage: Coverage) {
        if let Some(replica) = self.find_replica(id) {
            let replica = self.engine.lifecycle.adopt_quarantined_content(replica);
            self.engine.context.replicas.change_replica(&replica, |state| state.metadata.coverage = coverage);
        }
    }

    /// Resolves when every earlier call on the replica, including `merge_versions`, is durable. For a complete clone, so is
    /// all that it reads from its sources.
    pub fn checkpoint(&self, id: ReplicaId) -> impl Future<Output = ()> + use<> {
        let checkpointer = &self.engine.checkpointer;
        let checkpoints = self.find_replica(id).map(|replica| {
            let source_checkpoints = checkpointer.request_source_checkpoints(&replica);
            futures::future::join(checkpointer.request_checkpoint_after_writes(replica), source_checkpoints)
        });
        OptionFuture::from(checkpoints).map(drop)
    }

    /// Reads the metadata of the replica that otherwise only a start reads, and rewrites what is damaged. Returns whether
    /// an index file was.
    pub fn scrub_metadata(&self, id: ReplicaId) -> impl Future<Output = bool> + use<> {
        let scrub = self.find_replica(id).map(|replica| self.engine.scrubber.clone().scrub_metadata(replica));
        OptionFuture::from(scrub).map(Option::unwrap_or_default)
    }

    /// Replaces the stored position. It is durable no later than the effect of any later call, and allocates no space.
    pub fn set_controller_position(&self, position: ControllerPosition) -> WriteTicket {
        self.engine.log.issue_ticket(self.engine.manifest.log_controller_position(position))
    }

    /// Returns the last position that survives a crash. After damage to the WAL, a start may find an earlier one.
    pub fn get_durable_controller_position(&self) -> Option<ControllerPosition> {
        self.engine.manifest.get_durable_controller_position()
    }

    pub fn get_scrub_position(&self) -> ScrubPosition {
        self.engine.manifest.get_scrub_position()
    }

    /// Makes a changed `position` durable in the background.
    pub fn save_scrub_position(&self, position: ScrubPosition) {
        if position != self.get_scrub_position() {
            let writer = self.engine.manifest.clone();
            writer.modify_manifest(|manifest| manifest.scrub_position = position);
            self.engine.context.runtime.spawn_task(async move { writer.commit_manifest().await });
        }
    }
}
