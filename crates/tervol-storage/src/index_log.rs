//! The per-replica log that makes deltas and unapplied records durable without a table update.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use tervol_protocol::{DiskId, END_REGION, Record, ReplicaId};

use crate::delta::{DeltaRun, DeltaSnapshot};
use crate::disk::{PAGE_BYTES, PAGE_SIZE};
use crate::engine::Engine;
use crate::frame::FrameKey;
use crate::geometry::{MAX_BACKGROUND_PAGE_COUNT, Region};
use crate::replica::{Replica, ReplicaState};
use crate::scheduler::IoClass;
use crate::{FileName, FormatError};

const RUNS_PER_FRAME: usize = 16_384;
const RECORD_BYTES_PER_FRAME: u64 = 1 << 20;
/// Typical encoded size of one run, for comparing a log with its live content.
const ENCODED_RUN_BYTES: u64 = 16;
const READ_AHEAD_BYTES: u64 = 4 << 20;

/// The valid part of an index log. Frames are only appended past `length`, so a crash cannot tear a valid one.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct IndexExtent {
    pub generation: u64,
    pub length: u64,
    /// Where the frames of the last checkpoint start.
    pub checkpoint_offset: u64,
}

impl IndexExtent {
    pub fn get_file(&self, replica_id: ReplicaId) -> FileName {
        FileName::Index { replica_id, generation: self.generation }
    }

    fn get_key(&self, disk_id: DiskId, replica_id: ReplicaId, offset: u64) -> FrameKey {
        FrameKey { magic: *b"TVIX", salt: [disk_id.0, replica_id.0, self.generation, offset] }
    }
}

#[derive(Serialize, Deserialize)]
enum IndexFrame {
    Deltas(Vec<(Region, DeltaRun)>),
    TableRegions(Arc<RoaringBitmap>),
    /// This variant and the next count only in the last checkpoint.
    Records(Vec<Arc<Record>>),
    TrimmedRegions(RoaringBitmap),
}

/// What one checkpoint writes to the index log.
pub(crate) struct IndexUpdate {
    new_deltas: Vec<(Region, DeltaRun)>,
    /// All deltas and table regions, if the checkpoint starts a new log.
    snapshot: Option<(DeltaSnapshot, Arc<RoaringBitmap>)>,
    trimmed_regions: RoaringBitmap,
}

impl IndexUpdate {
    pub fn capture(state: &mut ReplicaState, rewrite_bytes: u64) -> Self {
        let live_bytes =
            state.deltas.run_count as u64 * ENCODED_RUN_BYTES + state.table_regions.serialized_size() as u64;
        let should_rewrite = state.index_extent.length > rewrite_bytes.max(2 * live_bytes);
        Self {
            new_deltas: std::mem::take(&mut state.unlogged_deltas),
            snapshot: should_rewrite.then(|| (state.deltas.snapshot.clone(), state.table_regions.clone())),
            trimmed_regions: state.trimmed_regions.clone(),
        }
    }
}

impl Engine {
    /// Makes `update` and `records` durable, and returns the extent that the manifest must name.
    pub async fn write_index_update(
        &self,
        replica: &Replica,
        update: IndexUpdate,
        mut records: VecDeque<Arc<Record>>,
    ) -> IndexExtent {
        let mut extent = replica.state.borrow().index_extent;
        extent.checkpoint_offset = extent.length;
        if let Some((mut deltas, table_regions)) = update.snapshot {
            // The new log omits the deltas that were merged, so the table must hold them first.
            self.flush_file(FileName::Table { replica_id: replica.id }).await;
            extent = IndexExtent { generation: extent.generation + 1, ..IndexExtent::default() };
            self.append_frame(replica, &mut extent, IndexFrame::TableRegions(table_regions)).await;
            let mut next_region = 0;
            loop {
                let mut runs = Vec::new();
                for (region, region_runs) in deltas.iter_regions(next_region).take(RUNS_PER_FRAME / 4) {
                    runs.extend(region_runs.iter().map(|run| (region, *run)));
                    next_region = region + 1;
                    if runs.len() >= RUNS_PER_FRAME {
                        break;
                    }
                }
                if runs.is_empty() {
                    break;
                }
                deltas.release_before(next_region);
                self.append_frame(replica, &mut extent, IndexFrame::Deltas(runs)).await;
            }
        } else {
            for runs in update.new_deltas.chunks(RUNS_PER_FRAME) {
                self.append_frame(replica, &mut extent, IndexFrame::Deltas(runs.to_vec())).await;
            }
        }
        while !records.is_empty() {
            let (mut frame_records, mut frame_bytes) = (Vec::new(), 0);
            while let Some(record) = records.pop_front_if(|_| frame_bytes < RECORD_BYTES_PER_FRAME) {
                frame_bytes += record.get_size_bytes();
                frame_records.push(record);
            }
            self.append_frame(replica, &mut extent, IndexFrame::Records(frame_records)).await;
        }
        if !update.trimmed_regions.is_empty() {
            self.append_frame(replica, &mut extent, IndexFrame::TrimmedRegions(update.trimmed_regions)).await;
        }
        if extent.length > extent.checkpoint_offset {
            self.flush_file(extent.get_file(replica.id)).await;
        }
        extent
    }

    async fn append_frame(&self, replica: &Replica, extent: &mut IndexExtent, frame: IndexFrame) {
        let key = extent.get_key(self.disk_id, replica.id, extent.length);
        let frame: Bytes = self.compute(move || key.encode(&frame)).await;
        for chunk in frame.chunks(MAX_BACKGROUND_PAGE_COUNT * PAGE_SIZE) {
            let target = (extent.get_file(replica.id), extent.length, chunk.len());
            self.write_replica_file(replica, IoClass::Writeback, target, || frame.slice_ref(chunk)).await;
            extent.length += chunk.len() as u64;
        }
    }

    /// Loads the log that `state.index_extent` names into `state`.
    pub async fn read_index_log(&self, replica_id: ReplicaId, state: &mut ReplicaState) -> Result<(), FormatError> {
        let extent = state.index_extent;
        if !extent.length.is_multiple_of(PAGE_BYTES) {
            return Err(FormatError::Malformed);
        }
        // `buffer[start..]` holds the file from `offset` to `read_offset`.
        let (mut buffer, mut start, mut offset, mut read_offset) = (Vec::new(), 0, 0, 0);
        while offset < extent.length {
            match extent.get_key(self.disk_id, replica_id, offset).decode(&buffer[start..]) {
                Ok((frame, frame_size)) => {
                    load_frame(state, frame, offset >= extent.checkpoint_offset)?;
                    start += frame_size;
                    offset += frame_size as u64;
                }
                Err(FormatError::Truncated) if read_offset < extent.length => {
                    buffer.drain(..std::mem::take(&mut start));
                    let length = READ_AHEAD_BYTES.min(extent.length - read_offset);
                    let file = extent.get_file(replica_id);
                    if !self.disk.read_chunks(file, read_offset, length as usize, &mut buffer).await {
                        return Err(FormatError::Unreadable);
                    }
                    read_offset += length;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}

fn load_frame(state: &mut ReplicaState, frame: IndexFrame, is_last_checkpoint: bool) -> Result<(), FormatError> {
    let is_in_bounds = |regions: &RoaringBitmap| regions.max().is_none_or(|region| u64::from(region) < END_REGION);
    match frame {
        IndexFrame::Records(records) if !records.iter().all(|record| record.is_well_formed()) => {
            return Err(FormatError::Malformed);
        }
        IndexFrame::TableRegions(regions) if !is_in_bounds(&regions) => return Err(FormatError::Malformed),
        IndexFrame::TrimmedRegions(regions) if !is_in_bounds(&regions) => return Err(FormatError::Malformed),
        IndexFrame::Deltas(runs) => {
            for (region, run) in runs {
                if u64::from(region) >= END_REGION || run.get_indexes().is_empty() {
                    return Err(FormatError::Malformed);
                }
                state.deltas.insert_run(region, run);
                state.allocated_regions.insert(region);
            }
        }
        IndexFrame::TableRegions(regions) => {
            state.allocated_regions |= &*regions;
            state.table_regions = regions;
        }
        IndexFrame::Records(records) if is_last_checkpoint => state.unapplied.extend(records),
        IndexFrame::TrimmedRegions(regions) if is_last_checkpoint => state.trimmed_regions = regions,
        IndexFrame::Records(_) | IndexFrame::TrimmedRegions(_) => {}
    }
    Ok(())
}
