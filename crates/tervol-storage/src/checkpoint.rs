//! Checkpoints, which move a replica's state out of the WAL, and the pacing of the WAL by their progress.

use std::mem::take;
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use tervol_protocol::{Coverage, Timestamp};

use crate::FileName;
use crate::engine::Engine;
use crate::index_log::IndexUpdate;
use crate::manifest::{ManifestContent, ManifestEntry, ReplicaMetadata};
use crate::replica::Replica;
use crate::scheduler::IoClass;
use crate::wal::Wal;

/// Enough stripes with one dirty block each to fill the deepest writeback queue.
const CONCURRENT_STRIPE_COUNT: usize = 48;
/// Merged and redirected versions bypass the WAL, so only this limit bounds their changes until the next checkpoint.
const MAX_UNLOGGED_CHANGE_COUNT: usize = 1 << 18;
/// A round that makes no progress admits half of its allowance within this time.
const ROUND_ADMISSION_TIME: Duration = Duration::from_secs(4);

/// The checkpoints of all replicas that pin the WAL.
///
/// A round frees its space all at once, at its end. To spare writers a stall until then, the WAL admits them in
/// proportion to the round's progress, about half of the ring per round. The first half of the ring is never paced.
pub(crate) struct CheckpointRound {
    start_head: u64,
    start_time: Timestamp,
    block_count: usize,
    written_block_count: usize,
}

impl CheckpointRound {
    pub fn get_head_limit(&self, wal: &Wal, now: Timestamp) -> u64 {
        let write_progress = (self.written_block_count as f64 / self.block_count.max(1) as f64).min(1.0);
        // Time alone also admits writers, so that they keep moving during the final flush.
        let decay = 1.0 / (1.0 + (now - self.start_time).div_duration_f64(ROUND_ADMISSION_TIME));
        let progress = 1.0 - (1.0 - 0.9 * write_progress) * decay;
        let unit_bytes = wal.capacity_bytes / 16;
        let end_limit =
            (self.start_head + 8 * unit_bytes).clamp(wal.tail + 12 * unit_bytes, wal.tail + wal.capacity_bytes);
        let start_limit = (self.start_head + unit_bytes / 2).clamp(wal.tail + 8 * unit_bytes, end_limit);
        start_limit + (progress * (end_limit - start_limit) as f64) as u64
    }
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
        let (metadata, update, dirty_stripes, (reset_count, end_sequence)) = replica.update_state(|state| {
            state.checkpoint_pin = state.first_change.map(|(position, _)| position);
            state.first_change.take_if(|_| state.metadata.coverage == coverage);
            state.capture_count += 1;
            let metadata = Box::new(ReplicaMetadata { coverage, ..state.metadata.clone() });
            let update = IndexUpdate::capture(state, self.options.index_rewrite_bytes);
            (metadata, update, take(&mut state.dirty_stripes), (state.reset_count, state.next_sequence))
        });
        let (freed_units, is_complete) = (update.get_freed_units(), metadata.coverage.is_complete);

        let write_stripe = |stripe| async move {
            let block_count = self.write_back_stripe(replica, stripe, IoClass::Writeback).await;
            if let Some(round) = &mut self.wal.borrow_mut().round {
                round.written_block_count += block_count;
            }
        };
        let write_data = async {
            futures::stream::iter(dirty_stripes).for_each_concurrent(CONCURRENT_STRIPE_COUNT, write_stripe).await;
            let (segments, has_pages) = replica
                .update_state(|state| (take(&mut state.unflushed_segments), take(&mut state.has_unflushed_pages)));
            let data_files = segments.into_iter().map(|segment| FileName::Data { replica_id: replica.id, segment });
            let files = data_files.chain(has_pages.then_some(FileName::Table { replica_id: replica.id }));
            join_all(files.map(|file| self.flush_file(replica, file))).await;
        };
        let ((), extent) = futures::join!(write_data, self.write_index_update(replica, update));
        if replica.is_deleted() {
            return;
        }

        let entry = ManifestEntry { last_entry, content: ManifestContent::Checkpoint(metadata, extent) };
        self.manifest.borrow_mut().replicas.insert(replica.id, entry);
        let old_extent = replica.update_state(|state| {
            state.checkpoint_pin = None;
            std::mem::replace(&mut state.index_extent, extent)
        });
        self.commit_manifest().await;
        replica.update_state(|state| {
            state.durable_reset_count = reset_count;
            state.is_durably_complete = is_complete && state.reset_count == reset_count;
        });
        if old_extent.generation != extent.generation {
            let (engine, file) = (self.clone(), old_extent.get_file(replica.id));
            self.spawn_replica_task(replica, async move { engine.remove_file(file).await });
        }
        if freed_units.iter().any(|units| !units.is_empty()) {
            let replica = replica.clone();
            self.spawn_task(async move {
                replica.wait_for_readers(end_sequence, |_| true).await;
                let map = &mut replica.state.borrow_mut().map;
                map.get_allocators()
                    .into_iter()
                    .zip(freed_units)
                    .for_each(|(allocator, units)| allocator.backed |= units);
            });
        }
    }

    /// Starts a round if the WAL needs space and none is running.
    pub fn start_checkpoint_round(self: &Rc<Self>) {
        let mut wal = self.wal.borrow_mut();
        if wal.round.is_some() || !wal.needs_checkpoint() {
            return;
        }
        let (mut checkpoints, mut block_count) = (Vec::new(), 0);
        for replica in self.replicas.borrow().values() {
            if replica.state.borrow().get_wal_pin().is_some() {
                block_count += replica.state.borrow().dirty_blocks.len();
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
