//! Frees the space of trimmed blocks and deleted replicas in small steps: one large extent removal delays the WAL.

use std::mem::take;
use std::rc::Rc;

use futures::FutureExt;
use tervol_protocol::{BLOCK_BYTES, ReplicaId};

use crate::disk::PAGE_BYTES;
use crate::engine::{Engine, TICK_INTERVAL};
use crate::geometry::{Region, coalesce_pages, get_blocks, locate_block};
use crate::replica::Replica;
use crate::scheduler::IoClass;
use crate::table::BlockKind;
use crate::view::{CachePolicy, View};
use crate::{DiskOperation, FileName};

const REMOVAL_STEP_BYTES: u64 = 4 << 20;
const REGIONS_PER_STEP: usize = 4;

impl Engine {
    async fn pace_reclamation(&self) {
        if !self.is_foreground_idle() {
            self.sleep(TICK_INTERVAL).await;
        }
    }

    /// A failure costs only space, so it is not fatal.
    async fn punch_hole(&self, file: FileName, offset: u64, length: u64) -> bool {
        let result = self.disk.execute(DiskOperation::PunchHole { file, offset, length }).await;
        result.inspect_err(|error| tracing::debug!(%error, offset, length, "cannot free space")).is_ok()
    }

    pub async fn run_hole_punching(self: Rc<Self>) {
        let has_work = |replica: &&Rc<Replica>| !list_trimmed_regions(replica).is_empty();
        loop {
            self.tick.wait_until(|| self.replicas.borrow().values().any(|replica| has_work(&replica))).await;
            let replicas: Vec<_> = self.replicas.borrow().values().filter(has_work).cloned().collect();
            for replica in replicas {
                replica.state.borrow_mut().task_count += 1;
                for region in list_trimmed_regions(&replica) {
                    self.punch_region(&replica, region).await;
                }
                replica.update_state(|state| state.task_count -= 1);
                self.pace_reclamation().await;
            }
        }
    }

    async fn punch_region(self: &Rc<Self>, replica: &Rc<Replica>, region: Region) {
        let Some(_lock) = replica.lock_region(region).now_or_never() else { return };
        replica.state.borrow_mut().trimmed_regions.remove(region);
        let blocks = get_blocks(region);
        let file = FileName::Data { replica_id: replica.id, segment: locate_block(blocks.start).0 };
        if replica.is_deleted() || !self.open_files.borrow().contains(&file) {
            return;
        }
        let view = View::capture(self, replica, blocks.clone(), false);
        let entries = view.load_region(region, IoClass::Bulk, CachePolicy::Peek).await;
        drop(view);
        replica
            .wait_for_readers(|reader| {
                reader.reads_data && reader.blocks.start < blocks.end && blocks.start < reader.blocks.end
            })
            .await;
        let zero_blocks = blocks.clone().zip(entries.iter()).filter(|(_, entry)| entry.kind == BlockKind::Zero);
        for range in coalesce_pages(zero_blocks.map(|(block, _)| block), 0, usize::MAX) {
            let has_tombstone = range.clone().any(|block| entries[(block - blocks.start) as usize].stamp.0 > 0);
            if has_tombstone {
                self.punch_hole(file, locate_block(range.start).1, (range.end - range.start) * BLOCK_BYTES).await;
            }
        }
    }

    /// Removes all files of `replica_id`, after the tasks of `replica` have ended and its deletion is durable.
    pub fn start_file_removal(self: &Rc<Self>, replica_id: ReplicaId, replica: Option<Rc<Replica>>) {
        *self.removal_counts.borrow_mut().entry(replica_id).or_default() += 1;
        let engine = self.clone();
        self.spawn_task(async move {
            if let Some(replica) = replica {
                replica.signal.wait_until(|| replica.state.borrow().task_count == 0).await;
                engine.commit_manifest().await;
                let content = replica.update_state(|state| (take(&mut state.deltas), take(&mut state.dirty_blocks)));
                engine.compute(move || drop(content)).await;
            }
            let is_owned = |file: &FileName| file.get_replica_id() == Some(replica_id);
            let files: Vec<_> = engine.open_files.borrow().iter().copied().filter(is_owned).collect();
            for file in files {
                engine.remove_file(file).await;
            }
            let mut removal_counts = engine.removal_counts.borrow_mut();
            removal_counts.entry(replica_id).and_modify(|count| *count -= 1);
            removal_counts.retain(|_, count| *count > 0);
        });
    }

    pub async fn remove_file(&self, file: FileName) {
        if !self.open_files.borrow_mut().remove(&file) {
            return;
        }
        let mut offset = 0;
        while let Ok(Some(data_offset)) = self.disk.find_data(file, offset).await {
            let start_offset = data_offset - data_offset % PAGE_BYTES;
            if !self.punch_hole(file, start_offset, REMOVAL_STEP_BYTES).await {
                break;
            }
            offset = start_offset + REMOVAL_STEP_BYTES;
            self.pace_reclamation().await;
        }
        if let Err(error) = self.disk.execute(DiskOperation::Remove { file }).await {
            tracing::warn!(%error, "cannot remove an unused file");
        }
    }
}

/// Skips locked regions: a write that waits for space holds its lock, and may need the space of the others.
fn list_trimmed_regions(replica: &Replica) -> Vec<Region> {
    let state = replica.state.borrow();
    state
        .trimmed_regions
        .iter()
        .filter(|region| !state.locked_regions.contains(region))
        .take(REGIONS_PER_STEP)
        .collect()
}
