//! Checkpoints, which move a replica's state out of the WAL, and the pacing of the WAL by their progress.

use std::mem::take;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use tervol_protocol::{Coverage, Timestamp};

use crate::FileName;
use crate::engine::Engine;
use crate::index_log::IndexUpdate;
use crate::manifest::{ManifestContent, ManifestEntry, ReplicaMetadata};
use crate::replica::Replica;
use crate::scheduler::IoClass;
use crate::wal::Wal;

/// Merged and redirected versions bypass the WAL, so only this limit bounds their changes until the next checkpoint.
const MAX_UNLOGGED_CHANGE_COUNT: usize = 1 << 18;
/// A round starts when this fraction of the WAL is used,
const ROUND_START_FILL: f64 = 6.0 / 16.0;
/// and its writeback is due evenly over this range. The remainder of the ring takes the writes during its flushes.
const SCHEDULED_FILL: Range<f64> = 7.0 / 16.0..13.5 / 16.0;
/// Writers never wait for a round below this fraction.
const UNPACED_FILL: f64 = 9.0 / 16.0;
/// A round that makes no progress admits half of its allowance within this time.
const ROUND_ADMISSION_TIME: Duration = Duration::from_secs(4);

/// The checkpoints of all replicas that pin the WAL.
///
/// A round frees its space all at once, at its end. It starts late and hurries only as far as the WAL fills, because
/// each block that is written again meanwhile is one request less. If the disk cannot keep that schedule, the WAL admits
/// writers in proportion to the round's progress, which spares them a stall until its end.
pub(crate) struct CheckpointRound {
    start_head: u64,
    start_time: Timestamp,
    block_count: usize,
    written_block_count: usize,
}

impl CheckpointRound {
    fn get_write_progress(&self) -> f64 {
        (self.written_block_count as f64 / self.block_count.max(1) as f64).min(1.0)
    }

    /// Returns whether the WAL has filled faster than the writeback has progressed.
    pub fn is_late(&self, wal: &Wal) -> bool {
        let (start_head, end_head) =
            (wal.get_fill_position(SCHEDULED_FILL.start), wal.get_fill_position(SCHEDULED_FILL.end));
        wal.head > interpolate(self.start_head.clamp(start_head, end_head)..end_head, self.get_write_progress())
    }

    pub fn get_head_limit(&self, wal: &Wal, now: Timestamp) -> u64 {
        // Time alone also admits writers, so that they keep moving during the final flush.
        let decay = 1.0 / (1.0 + (now - self.start_time).div_duration_f64(ROUND_ADMISSION_TIME));
        let progress = 1.0 - (1.0 - 0.9 * self.get_write_progress()) * decay;
        // Rounds that admit more than half of the ring would alternate with shorter ones.
        let end_limit = (self.start_head + wal.capacity_bytes / 16 * 9).min(wal.tail + wal.capacity_bytes);
        let start_limit = (self.start_head + wal.capacity_bytes / 32).max(wal.get_fill_position(UNPACED_FILL));
        interpolate(start_limit.min(end_limit)..end_limit, progress)
    }
}

fn interpolate(positions: Range<u64>, fraction: f64) -> u64 {
    positions.start + (fraction * (positions.end - positions.start) as f64) as u64
}

impl Engine {
    /// Requests a checkpoint that starts after this call. The future resolves when it is durable or `replica` deleted.
    pub fn request_checkpoint(self: &Rc<Self>, replica: &Rc<Replica>) -> impl Future<Output = ()> + use<> {
        let (run, should_spawn) = replica.state.borrow_mut().checkpoint_runs.request_run();
        if should_spawn {
            self.spawn_replica_task(replica, self.clone().write_checkpoints(replica.clone()));
        }
        let replica = replica.clone();
        async move { replica.wait_until(|state| state.checkpoint_runs.is_completed(run)).await }
    }

    async fn write_checkpoints(self: Rc<Self>, replica: Rc<Replica>) {
        while !replica.is_deleted() && replica.state.borrow_mut().checkpoint_runs.start_run() {
            self.write_checkpoint(&replica).await;
            replica.update_state(|state| state.checkpoint_runs.complete_run());
        }
    }

    /// Returns a coverage that describes no pending merge.
    async fn wait_for_merges(&self, replica: &Replica) -> Coverage {
        loop {
            let (coverage, reset_count, end_sequence) =
                replica.update_state(|state| (state.metadata.coverage.clone(), state.reset_count, state.next_sequence));
            replica.wait_until(|state| state.pending_merges.first().is_none_or(|first| *first >= end_sequence)).await;
            if replica.state.borrow().reset_count == reset_count {
                return coverage;
            }
        }
    }

    async fn write_checkpoint(self: &Rc<Self>, replica: &Rc<Replica>) {
        let coverage = self.wait_for_merges(replica).await;
        // Captured without a suspension, so that the block map is exactly that of the applied position.
        let last_entry = self.wal.borrow().get_last_entry();
        let (metadata, update, dirty_addresses, (reset_count, end_sequence)) = replica.update_state(|state| {
            state.checkpoint_pin = state.first_change.map(|(position, _)| position);
            state.first_change.take_if(|_| state.metadata.coverage == coverage);
            let metadata = Box::new(ReplicaMetadata { coverage, ..state.metadata.clone() });
            let update = IndexUpdate::capture(state, self.options.index_rewrite_bytes);
            (metadata, update, state.dirty_blocks.capture_addresses(), (state.reset_count, state.next_sequence))
        });
        let (freed_units, is_complete) = (update.get_freed_units(), metadata.coverage.is_complete);

        let report_progress = |block_count| {
            if let Some(round) = &mut self.wal.borrow_mut().round {
                round.written_block_count += block_count;
            }
        };
        let write_data = async {
            self.write_back_blocks(replica, dirty_addresses, IoClass::Writeback, report_progress).await;
            let (segments, has_pages) = replica
                .update_state(|state| (take(&mut state.unflushed_segments), take(&mut state.has_unflushed_pages)));
            let data_files = segments.into_iter().map(|segment| FileName::Data { replica_id: replica.id, segment });
            let files = data_files.chain(has_pages.then_some(FileName::Table { replica_id: replica.id }));
            join_all(files.map(|file| self.flush_file(replica, file))).await;
        };
        let ((), index) = futures::join!(write_data, self.write_index_update(replica, update));
        if replica.is_deleted() {
            return;
        }

        let extent = index.extent;
        let entry = ManifestEntry { last_entry, content: ManifestContent::Checkpoint(metadata, extent) };
        self.manifest.borrow_mut().replicas.insert(replica.id, entry);
        let (old_extent, switch_sequence) = replica.update_state(|state| {
            state.checkpoint_pin = None;
            (index.install(state), state.next_sequence)
        });
        self.map_budget.is_check_due.set(true);
        self.commit_manifest().await;
        replica.update_state(|state| {
            state.durable_reset_count = reset_count;
            state.is_durably_complete = is_complete && state.reset_count == reset_count;
        });
        if old_extent.generation != extent.generation {
            let (engine, owner) = (self.clone(), replica.clone());
            self.spawn_replica_task(replica, async move {
                // An older view may have yet to load its groups.
                owner.wait_for_readers(switch_sequence, |_| true).await;
                engine.remove_file(old_extent.get_file(owner.id)).await;
            });
        }
        if freed_units.iter().any(|units| !units.is_empty()) {
            let (engine, replica) = (self.clone(), replica.clone());
            self.spawn_task(async move {
                replica.wait_for_readers(end_sequence, |_| true).await;
                let map = &mut replica.state.borrow_mut().map;
                map.slot_pager.withheld_slots -= &freed_units[1];
                map.get_allocators()
                    .into_iter()
                    .zip(freed_units)
                    .for_each(|(allocator, units)| allocator.backed |= units);
                map.evict_slots(engine.get_slot_cache_bytes());
            });
        }
    }

    /// Starts a round if the WAL needs space and none is running.
    pub fn start_checkpoint_round(self: &Rc<Self>) {
        let mut wal = self.wal.borrow_mut();
        if wal.round.is_some() || wal.durable_position < wal.get_fill_position(ROUND_START_FILL) {
            return;
        }
        let (mut checkpoints, mut block_count) = (Vec::new(), 0);
        for replica in self.replicas.borrow().values() {
            if replica.state.borrow().get_wal_pin().is_some() {
                block_count += replica.state.borrow().dirty_blocks.count_new_addresses();
                checkpoints.push(self.request_checkpoint(replica));
            }
        }
        let start_time = self.get_time();
        wal.round = Some(CheckpointRound { start_head: wal.head, start_time, block_count, written_block_count: 0 });
        let (engine, start_position) = (self.clone(), wal.durable_position);
        self.spawn_task(async move {
            join_all(checkpoints).await;
            if engine.wal.borrow().tail < start_position {
                engine.commit_manifest().await;
            }
            engine.wal.borrow_mut().round = None;
            engine.start_checkpoint_round();
            engine.submit_wal_batches();
        });
    }

    pub fn start_due_checkpoint(self: &Rc<Self>, replica: &Rc<Replica>) {
        let state = replica.state.borrow();
        let Some(age) = state.first_change.map(|(_, time)| self.get_time() - time) else { return };
        let (freed_bytes, interval) = (state.map.get_freed_bytes(), self.options.checkpoint_interval);
        let is_idle = self.get_time() - state.last_change_time >= interval / 16;
        let is_due = age >= interval
            || state.map.unlogged_changes.len() > MAX_UNLOGGED_CHANGE_COUNT
            || freed_bytes >= self.options.wal_bytes / 4
            || freed_bytes > 0 && (is_idle || self.is_disk_full());
        if is_due && state.checkpoint_runs.is_idle() {
            drop(state);
            drop(self.request_checkpoint(replica));
        }
    }
}
