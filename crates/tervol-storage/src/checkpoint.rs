//! Checkpoints, which move a replica's state out of the WAL, and the pacing of the WAL by their progress.

use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use tervol_protocol::Timestamp;

use crate::FileName;
use crate::engine::Engine;
use crate::index_log::IndexUpdate;
use crate::manifest::{ManifestContent, ManifestEntry};
use crate::replica::Replica;
use crate::scheduler::IoClass;
use crate::wal::Wal;

/// Enough regions with one dirty block each to fill the deepest writeback queue.
const CONCURRENT_REGION_COUNT: usize = 48;
/// Merged versions bypass the WAL, so only this limit bounds their deltas until the next checkpoint.
const MAX_UNLOGGED_DELTA_COUNT: usize = 1 << 18;
const TIMER_INTERVAL: Duration = Duration::from_millis(100);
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

    async fn write_checkpoint(self: &Rc<Self>, replica: &Rc<Replica>) {
        let last_entry = self.wal.borrow().get_last_entry();
        let (metadata, records, end_sequence) = replica.update_state(|state| {
            state.checkpoint_pin = state.first_change.take().map(|(position, _)| position);
            (state.metadata.clone(), state.unapplied.clone(), state.next_sequence)
        });
        // The captured coverage may describe the blocks of any merge that was requested before it.
        replica.wait_until(|state| state.pending_merges.first().is_none_or(|first| *first >= end_sequence)).await;
        let (update, dirty_regions) = replica.update_state(|state| {
            (IndexUpdate::capture(state, self.options.index_rewrite_bytes), std::mem::take(&mut state.dirty_regions))
        });

        let write_region = |region| async move {
            let block_count = self.write_back_region(replica, region, IoClass::Writeback).await;
            if let Some(round) = &mut self.wal.borrow_mut().round {
                round.written_block_count += block_count;
            }
        };
        futures::stream::iter(dirty_regions).for_each_concurrent(CONCURRENT_REGION_COUNT, write_region).await;
        let segments = std::mem::take(&mut replica.state.borrow_mut().unflushed_segments);
        let flush_segment = |segment| self.flush_file(FileName::Data { replica_id: replica.id, segment });
        let flush_data = join_all(segments.into_iter().map(flush_segment));
        let (_, extent) = futures::join!(flush_data, self.write_index_update(replica, update, records));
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
        if old_extent.generation != extent.generation {
            let (engine, file) = (self.clone(), old_extent.get_file(replica.id));
            self.spawn_replica_task(replica, async move { engine.remove_file(file).await });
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

    pub async fn run_checkpoint_timer(self: Rc<Self>) {
        loop {
            self.sleep(TIMER_INTERVAL).await;
            for replica in self.replicas.borrow().values() {
                let state = replica.state.borrow();
                let age = state.first_change.map(|(_, time)| self.get_time() - time);
                let is_due = age >= Some(self.options.checkpoint_interval)
                    || state.unlogged_deltas.len() > MAX_UNLOGGED_DELTA_COUNT;
                if is_due && state.checkpoint_runs.is_idle() {
                    drop(state);
                    drop(self.request_checkpoint(replica));
                }
            }
        }
    }
}
