//! Checkpoints, which move a replica's state out of the WAL.

use std::rc::Rc;

use futures::FutureExt;
use futures::future::join_all;
use tervol_protocol::{Coverage, ReplicaId};

use crate::context::StoreContext;
use crate::file_name::FileName;
use crate::geometry::{Address, Extent};
use crate::index::{IndexUpdate, IndexWriter};
use crate::io::{HolePuncher, Io, IoClass, OpenFiles, Throttle};
use crate::manifest::{ManifestContent, ManifestEntry, ManifestWriter, StoredCheckpoint};
use crate::map::MapBudget;
use crate::metadata::ReplicaMetadata;
use crate::options::StoreOptions;
use crate::replica::{DiskReplica, IndexExtent, Reader, ReplicaRegistry, ReplicaState};
use crate::runtime::Runtime;
use crate::space::{FreedUnits, SpaceAccount};
use crate::wal::Wal;
use crate::write::LogWriter;

/// Merged and redirected versions bypass the WAL, so only this limit bounds their changes until the next checkpoint.
const MAX_UNLOGGED_CHANGE_COUNT: usize = 1 << 18;
const MIN_ROUTINE_CHECKPOINT_LIMIT: usize = 32;

impl ReplicaState {
    /// Neither the checkpoint that frees a unit needs its dirty blocks, nor a recovery from the previous one, which applies
    /// their records again. Only an earlier view may.
    fn discard_freed_blocks(&mut self, freed_units: &FreedUnits, dirty_addresses: &[Address]) {
        // The views of clones read data without saying so.
        let may_read_data =
            |reader: &Reader| !reader.blocks.is_empty() && (reader.reads_data || !self.clones.is_empty());
        if self.operations.has_reader(may_read_data) {
            return;
        }
        for address in dirty_addresses {
            if freed_units.contains_extent(Extent::from_address(*address)) {
                self.dirty_blocks.remove_block(*address);
            }
        }
    }
}

pub(crate) struct Checkpointer {
    options: Rc<StoreOptions>,
    runtime: Rc<Runtime>,
    wal: Rc<Wal>,
    space: Rc<SpaceAccount>,
    map_budget: Rc<MapBudget>,
    replicas: Rc<ReplicaRegistry>,
    throttle: Rc<Throttle>,
    io: Rc<Io>,
    open_files: Rc<OpenFiles>,
    puncher: Rc<HolePuncher>,
    index_writer: Rc<IndexWriter>,
    log: Rc<LogWriter>,
    manifest: Rc<ManifestWriter>,
}

impl Checkpointer {
    pub fn new(
        context: &StoreContext,
        index_writer: Rc<IndexWriter>,
        log: Rc<LogWriter>,
        manifest: Rc<ManifestWriter>,
    ) -> Rc<Self> {
        let StoreContext {
            options, runtime, wal, space, map_budget, replicas, throttle, io, open_files, puncher, ..
        } = context.clone();
        Rc::new(Self {
            options,
            runtime,
            wal,
            space,
            map_budget,
            replicas,
            throttle,
            io,
            open_files,
            puncher,
            index_writer,
            log,
            manifest,
        })
    }

    /// Requests a checkpoint that starts after this call. The future resolves when it is durable or `replica` deleted.
    pub fn request_checkpoint(self: &Rc<Self>, replica: &Rc<DiskReplica>) -> impl Future<Output = ()> + use<> {
        let (run, should_spawn) = replica.modify_state(|state| state.checkpoint.runs.request_run());
        if should_spawn {
            self.replicas.spawn_replica_task(replica, self.clone().write_checkpoints(replica.clone()));
        }
        let replica = replica.clone();
        async move { replica.wait_until(|state| state.checkpoint.runs.is_completed(run)).await }
    }

    /// Like [`Self::request_checkpoint`], but the checkpoint also covers the writes that are queued now.
    pub fn request_checkpoint_after_writes(
        self: &Rc<Self>,
        replica: Rc<DiskReplica>,
    ) -> impl Future<Output = ()> + use<> {
        if replica.find_first_queued_ticket().is_none() {
            return self.request_checkpoint(&replica).left_future();
        }
        let checkpointer = self.clone();
        let last_ticket = self.log.get_last_ticket();
        let checkpoint = async move {
            let are_logged = || replica.find_first_queued_ticket().is_none_or(|ticket| ticket > last_ticket);
            checkpointer.runtime.wait_until(are_logged).await;
            checkpointer.request_checkpoint(&replica).await;
        };
        checkpoint.right_future()
    }

    /// Requests a checkpoint of each changed source of `clone`, if that is complete. The WAL holds neither the repairs of a
    /// source nor its recovered frames, so a crash would make blocks unreadable that the proof of `clone` has read.
    pub fn request_source_checkpoints(self: &Rc<Self>, clone: &DiskReplica) -> impl Future<Output = ()> + use<> {
        let is_complete = clone.read_state(|state| state.metadata.coverage.is_complete);
        let sources = self.replicas.iter_sources(clone);
        let sources = sources.filter(|source| is_complete && !source.read_state(|state| state.checkpoint.is_current()));
        join_all(sources.map(|source| self.request_checkpoint(&source))).map(drop)
    }

    /// Shortens the index log, unless a rewrite is pending. A small index is rewritten by the next checkpoint. The groups of a
    /// large one are written in the background first.
    pub fn start_index_rewrite(self: &Rc<Self>, replica: &Rc<DiskReplica>) {
        let Some(groups) = replica.modify_state(|state| state.start_rewrite(self.options.max_inline_rewrite_bytes))
        else {
            return;
        };
        let (checkpointer, owner) = (self.clone(), replica.clone());
        self.replicas.spawn_replica_task(replica, async move {
            let frames = checkpointer.index_writer.prepare_frames(&owner, groups).await;
            owner.update_state(|state| state.finish_preparation(frames));
            if owner.read_state(|state| state.is_rewrite_requested && !state.is_deleted) {
                drop(checkpointer.request_checkpoint(&owner));
            }
        });
    }

    /// Like [`Self::request_index_rewrite`] for a replica that may have guests: checkpoints continue while the groups of a large
    /// index are written.
    pub async fn rewrite_index_in_background(self: &Rc<Self>, replica: &Rc<DiskReplica>) {
        // A pending rewrite may have captured earlier state.
        let rewrite_count = 1 + u64::from(replica.read_state(ReplicaState::is_rewrite_pending));
        let end_generation = replica.get_index_extent().generation + rewrite_count;
        for _ in 0..rewrite_count {
            if !replica.read_state(|state| state.should_prepare_frames(self.options.max_inline_rewrite_bytes)) {
                break;
            }
            self.start_index_rewrite(replica);
            replica.wait_until(|state| !state.next_index.has_writer()).await;
            self.request_checkpoint(replica).await;
            if replica.get_index_extent().generation >= end_generation {
                // A generation is installed before its manifest is durable.
                return self.request_checkpoint(replica).await;
            }
        }
        self.request_index_rewrite(replica).await;
    }

    /// Like [`Self::request_checkpoint`], but the checkpoint starts a new generation of the index, which holds no earlier state.
    pub fn request_index_rewrite(self: &Rc<Self>, replica: &Rc<DiskReplica>) -> impl Future<Output = ()> + use<> {
        replica.modify_state(|state| {
            state.is_rewrite_requested = true;
            state.rewrite_request_count += 1;
            state.next_index.take_frames();
        });
        self.request_checkpoint(replica)
    }

    async fn write_checkpoints(self: Rc<Self>, replica: Rc<DiskReplica>) {
        while replica.read_state(|state| !state.is_deleted && !state.checkpoint.runs.is_idle()) {
            let (counted_block_count, block_count) = replica.modify_state(|state| {
                state.checkpoint.runs.start_run();
                (state.checkpoint.next_round_block_count.take(), state.dirty_blocks.count_new_addresses())
            });
            if let Some(counted_block_count) = counted_block_count {
                let added_block_count = block_count.saturating_sub(counted_block_count);
                self.wal.record_second_checkpoint(self.runtime.get_time(), added_block_count);
            }
            // A round starts the checkpoints of all replicas at once.
            self.io.yield_to_guests().await;
            self.write_checkpoint(&replica).await;
            replica.update_state(|state| state.checkpoint.complete_run());
        }
    }

    /// Returns a coverage that describes no pending merge.
    async fn wait_for_merges(&self, replica: &DiskReplica) -> Coverage {
        loop {
            let (coverage, reset_count, end_sequence) = replica.update_state(|state| {
                (state.metadata.coverage.clone(), state.reset_count, state.operations.get_end_sequence())
            });
            self.throttle.wait_for_bulk_work(replica.wait_for_merges(end_sequence)).await;
            if replica.read_state(|state| state.reset_count) == reset_count {
                return coverage;
            }
        }
    }

    async fn write_checkpoint(self: &Rc<Self>, replica: &Rc<DiskReplica>) {
        let coverage = self.wait_for_merges(replica).await;
        let IndexExtent { length, base_length, .. } = replica.get_index_extent();
        if length > self.options.index_rewrite_bytes.max(base_length.saturating_mul(2)) {
            self.start_index_rewrite(replica);
        }
        // Captured without a suspension, so that the block map is exactly that of the applied position.
        let last_entry = self.wal.get_status().get_last_entry();
        let (metadata, update, dirty_addresses, (reset_count, end_sequence)) = replica.update_state(|state| {
            state.checkpoint.start_checkpoint(state.metadata.coverage == coverage);
            let metadata = ReplicaMetadata { coverage, ..state.metadata.clone() };
            let update = IndexUpdate::capture(state, &self.map_budget);
            (
                metadata,
                update,
                state.dirty_blocks.capture_addresses(),
                (state.reset_count, state.operations.get_end_sequence()),
            )
        });
        let covered_snapshots = replica.read_state(|state| state.covered_snapshots.clone());
        let cloned_snapshot_lsns =
            replica.read_state(|state| state.clones.iter_stamps().map(|stamps| stamps.get_last_stamp()).collect());
        let freed_units = update.find_freed_units();
        if let Some(freed_units) = &freed_units {
            replica.modify_state(|state| state.discard_freed_blocks(freed_units, &dirty_addresses));
        }
        let is_complete = metadata.coverage.is_complete;

        replica.modify_state(|state| state.checkpoint.unwritten_block_count = Some(dirty_addresses.len()));
        let report_progress = |block_count| {
            replica.modify_state(|state| state.checkpoint.record_writeback(block_count));
            self.wal.record_round_progress(block_count);
        };
        let write_data = async {
            self.io.write_back_blocks(replica, dirty_addresses, IoClass::Writeback, report_progress).await;
            // Duplicate addresses are not reported.
            replica.modify_state(|state| state.checkpoint.unwritten_block_count = Some(0));
            let files = replica.update_state(|state| state.checkpoint.take_unflushed_files(replica.id));
            join_all(files.into_iter().map(|file| self.io.flush_file(replica, file))).await;
        };
        let ((), index) = futures::join!(write_data, self.index_writer.write_index_update(replica, update));
        let (extent, referenced_generations) = (index.extent, index.list_referenced_generations());
        let checkpoint = StoredCheckpoint {
            metadata,
            index_extent: extent,
            covered_snapshot_lsns: covered_snapshots.iter_lsns().collect(),
            cloned_snapshot_lsns,
            mark_generations: covered_snapshots.encode_generations(),
        };
        let entry = ManifestEntry { last_entry, content: ManifestContent::Checkpoint(Box::new(checkpoint)) };
        self.manifest.reserve_entry(replica, &entry).await;
        if replica.is_deleted() {
            return;
        }

        self.manifest.modify_manifest(|manifest| manifest.replicas.insert(replica.id, entry));
        let (old_extent, switch_sequence) = replica.update_state(|state| {
            state.checkpoint.finish_checkpoint();
            (index.install(state), state.operations.get_end_sequence())
        });
        self.map_budget.request_check();
        self.manifest.commit_manifest().await;
        replica.update_state(|state| {
            state.durable_reset_count = reset_count;
            state.checkpoint.release_captured_merges();
            state.is_durably_complete = is_complete && state.reset_count == reset_count;
        });
        if old_extent.generation != extent.generation {
            let old_generations = self.open_files.list_index_generations(replica.id, extent.generation);
            let puncher = self.puncher.clone();
            let owner = replica.clone();
            self.replicas.spawn_replica_task(replica, async move {
                // An older view may have yet to load its groups.
                owner.wait_for_readers(switch_sequence, |_| true).await;
                for &generation in old_generations.difference(&referenced_generations) {
                    puncher.remove_file(FileName::Index { replica_id: owner.id, generation }).await;
                }
            });
        }
        if let Some(freed_units) = freed_units {
            let replicas = self.replicas.clone();
            let replica = replica.clone();
            self.runtime.spawn_task(async move {
                replica.wait_for_readers(end_sequence, |_| true).await;
                replica.modify_state(|state| {
                    state.map.allocator.release_units(freed_units);
                    state.map.allocator.evict_slots(replicas.get_slot_cache_bytes());
                });
            });
        }
    }

    /// Starts a round if the WAL needs space and none is running.
    pub fn start_checkpoint_round(self: &Rc<Self>) {
        if !self.wal.is_round_due() {
            return;
        }
        let mut checkpoints = Vec::new();
        let mut block_count = 0;
        for replica in &self.replicas.list_all() {
            if replica.get_wal_pin().is_some() {
                block_count +=
                    replica.modify_state(|state| state.checkpoint.join_round(state.dirty_blocks.count_new_addresses()));
                checkpoints.push(self.request_checkpoint(replica));
            }
        }
        self.wal.start_round(self.runtime.get_time(), block_count);
        let checkpointer = self.clone();
        let start_position = self.wal.get_status().durable_position;
        self.runtime.spawn_task(async move {
            join_all(checkpoints).await;
            if checkpointer.wal.get_status().tail < start_position {
                checkpointer.manifest.commit_manifest().await;
            }
            checkpointer.wal.finish_round();
            checkpointer.start_checkpoint_round();
            checkpointer.log.submit_wal_batches();
        });
    }

    /// Returns how many checkpoints one visit of all replicas may start for their age or idleness. That is four times the mean, so
    /// replicas that became due together spread out.
    pub fn get_routine_checkpoint_limit(&self) -> usize {
        let share = self.replicas.get_scan_interval().div_duration_f64(self.options.checkpoint_interval);
        MIN_ROUTINE_CHECKPOINT_LIMIT.max((4.0 * share * self.replicas.count_all() as f64) as usize)
    }

    /// A routine checkpoint starts only if it can decrement `remaining_routine_count`.
    pub fn start_due_checkpoint(self: &Rc<Self>, replica: &Rc<DiskReplica>, remaining_routine_count: &mut usize) {
        let (is_urgent, is_routine) = replica.read_state(|state| match state.checkpoint.runs.is_idle() {
            true => (self.is_checkpoint_urgent(replica.id, state), self.is_routine_checkpoint_due(state)),
            false => (false, false),
        });
        if is_urgent || is_routine && *remaining_routine_count > 0 {
            *remaining_routine_count -= usize::from(!is_urgent);
            drop(self.request_checkpoint(replica));
        }
    }

    fn is_checkpoint_urgent(&self, replica_id: ReplicaId, state: &ReplicaState) -> bool {
        state.is_rewrite_due(&self.map_budget)
            || state.checkpoint.find_first_change_time().is_some()
                && (state.map.count_unlogged_changes() > MAX_UNLOGGED_CHANGE_COUNT
                    || state.map.allocator.count_freed_pages() > 0
                        && self.space.get_budget().is_checkpoint_due(replica_id))
    }

    fn is_routine_checkpoint_due(&self, state: &ReplicaState) -> bool {
        let Some(first_change_time) = state.checkpoint.find_first_change_time() else { return false };
        let now = self.runtime.get_time();
        let is_idle = now - state.checkpoint.get_last_change_time() >= self.options.get_idle_timeout() / 2;
        now - first_change_time >= self.options.checkpoint_interval
            || is_idle && state.map.allocator.count_freed_pages() > 0
    }
}
