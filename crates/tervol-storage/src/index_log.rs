//! The per-replica log that makes its block map and its unapplied records durable.

use std::collections::VecDeque;
use std::mem::take;
use std::sync::Arc;

use bytes::Bytes;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use tervol_protocol::{DiskId, END_REGION, Record, ReplicaId};

use crate::allocator::AllocationChanges;
use crate::apply::PendingRecord;
use crate::block_map::{LayerRegions, MapChange, RegionEntry};
use crate::disk::{PAGE_BYTES, PAGE_SIZE};
use crate::engine::Engine;
use crate::frame::FrameKey;
use crate::geometry::{END_CHUNK, MAX_BACKGROUND_PAGE_COUNT, Region};
use crate::redirect::RedirectedWrite;
use crate::region_map::RegionMap;
use crate::replica::{Replica, ReplicaState};
use crate::scheduler::IoClass;
use crate::table::VersionSet;
use crate::{FileName, FormatError};

const CHANGES_PER_FRAME: usize = 16_384;
const RECORD_BYTES_PER_FRAME: u64 = 1 << 20;
const READ_AHEAD_BYTES: u64 = 4 << 20;

/// The valid part of an index log. Frames are only appended past `length`, so a crash cannot tear a valid one.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct IndexExtent {
    pub generation: u64,
    pub length: u64,
    /// Where the frames of the last checkpoint start.
    pub checkpoint_offset: u64,
    /// The length of the complete block map with which this generation starts.
    pub base_length: u64,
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
enum LoggedRecord {
    Inline(Arc<Record>),
    Redirected(Arc<RedirectedWrite>),
}

#[derive(Serialize, Deserialize)]
struct MapSummary {
    /// Of chunks, slots and table pages.
    allocations: [AllocationChanges; 3],
    garbage_regions: RoaringBitmap,
    punch_regions: RoaringBitmap,
    table_version_count: u64,
    relocation_count: u64,
}

#[derive(Serialize, Deserialize)]
enum IndexFrame {
    Changes(Vec<(Region, MapChange)>),
    Layers(Vec<LayerRegions>),
    Summary(Box<MapSummary>),
    /// Counts only in the last checkpoint.
    Records(Vec<LoggedRecord>),
}

enum MapUpdate {
    Incremental(Vec<(Region, MapChange)>),
    /// Starts a new log.
    Complete {
        directory: RegionMap<RegionEntry>,
        deltas: RegionMap<Arc<VersionSet>>,
        layers: Vec<LayerRegions>,
    },
}

/// What one checkpoint writes to the index log.
pub(crate) struct IndexUpdate {
    map: MapUpdate,
    summary: Box<MapSummary>,
    records: VecDeque<PendingRecord>,
}

impl IndexUpdate {
    pub fn capture(state: &mut ReplicaState, rewrite_bytes: u64) -> Self {
        let IndexExtent { length, base_length, .. } = state.index_extent;
        let (map, is_complete) = (&mut state.map, length > rewrite_bytes.max(base_length.saturating_mul(2)));
        let mut garbage_regions = map.garbage_regions.clone();
        garbage_regions.extend(&map.merging_regions);
        let summary = Box::new(MapSummary {
            allocations: map.get_allocators().map(|allocator| allocator.take_changes(is_complete)),
            garbage_regions,
            punch_regions: map.punch_regions.clone(),
            table_version_count: map.table_version_count,
            relocation_count: map.relocation_count,
        });
        let mut update = MapUpdate::Incremental(take(&mut map.unlogged_changes));
        if is_complete {
            let layers = map.layers.values().cloned().collect();
            update = MapUpdate::Complete { directory: map.directory.clone(), deltas: map.deltas.clone(), layers };
        }
        Self { map: update, summary, records: state.unapplied.clone() }
    }

    /// Returns the chunks, slots and table pages that the checkpoint no longer refers to.
    pub fn get_freed_units(&self) -> [RoaringBitmap; 3] {
        self.summary.allocations.each_ref().map(|changes| changes.freed.clone())
    }
}

impl Engine {
    /// Makes `update` durable, and returns the extent that the manifest must name.
    pub async fn write_index_update(&self, replica: &Replica, update: IndexUpdate) -> IndexExtent {
        let IndexUpdate { map, summary, mut records } = update;
        let mut extent = replica.state.borrow().index_extent;
        extent.checkpoint_offset = extent.length;
        match map {
            MapUpdate::Incremental(changes) => {
                let has_changes = !changes.is_empty() || !summary.garbage_regions.is_empty();
                self.append_changes(replica, &mut extent, changes.into_iter()).await;
                if has_changes {
                    self.append_frame(replica, &mut extent, IndexFrame::Summary(summary)).await;
                }
            }
            MapUpdate::Complete { directory, deltas, layers } => {
                extent = IndexExtent { generation: extent.generation + 1, ..IndexExtent::default() };
                self.append_frame(replica, &mut extent, IndexFrame::Layers(layers)).await;
                let entries = directory.iter_from(0).map(|(region, entry)| (region, MapChange::SetEntry(*entry)));
                let versions = deltas.iter_from(0).flat_map(|(region, deltas)| {
                    let tombstones = deltas.tombstones.iter().copied().map(MapChange::InsertTombstone);
                    let data_versions = deltas.data_versions.iter().copied().map(MapChange::InsertData);
                    tombstones.chain(data_versions).map(move |change| (region, change))
                });
                self.append_changes(replica, &mut extent, entries.chain(versions)).await;
                self.append_frame(replica, &mut extent, IndexFrame::Summary(summary)).await;
                extent.base_length = extent.length;
                self.compute(move || drop((directory, deltas))).await;
            }
        }

        let is_settled =
            |pending: &PendingRecord| pending.redirect.iter().all(|redirect| redirect.has_succeeded.get().is_some());
        replica.wait_until(|_| records.iter().all(is_settled)).await;
        while !records.is_empty() {
            let (mut frame_records, mut frame_bytes) = (Vec::new(), 0);
            while let Some(PendingRecord { record, redirect }) =
                records.pop_front_if(|_| frame_bytes < RECORD_BYTES_PER_FRAME)
            {
                let write = redirect.filter(|redirect| redirect.is_written()).map(|redirect| redirect.write.clone());
                frame_bytes += if write.is_some() { PAGE_BYTES } else { record.get_size_bytes() };
                frame_records.push(write.map_or(LoggedRecord::Inline(record), LoggedRecord::Redirected));
            }
            self.append_frame(replica, &mut extent, IndexFrame::Records(frame_records)).await;
        }
        if extent.length > extent.checkpoint_offset {
            self.flush_file(extent.get_file(replica.id)).await;
        }
        extent
    }

    async fn append_changes(
        &self,
        replica: &Replica,
        extent: &mut IndexExtent,
        changes: impl Iterator<Item = (Region, MapChange)>,
    ) {
        let mut changes = changes.peekable();
        while changes.peek().is_some() {
            let frame = IndexFrame::Changes(changes.by_ref().take(CHANGES_PER_FRAME).collect());
            self.append_frame(replica, extent, frame).await;
        }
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
            match extent.get_key(self.disk_id, replica_id, offset).decode::<IndexFrame>(&buffer[start..]) {
                Ok((frame, _)) if !frame.is_well_formed() => return Err(FormatError::Malformed),
                Ok((frame, frame_size)) => {
                    load_frame(state, frame, offset >= extent.checkpoint_offset);
                    start += frame_size;
                    offset += frame_size as u64;
                }
                Err(FormatError::Truncated) if read_offset < extent.length => {
                    buffer.drain(..take(&mut start));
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

impl IndexFrame {
    fn is_well_formed(&self) -> bool {
        let is_below = |values: &RoaringBitmap, end: u64| values.max().is_none_or(|value| u64::from(value) < end);
        match self {
            Self::Changes(changes) => changes.iter().all(|(region, change)| change.is_well_formed(*region)),
            Self::Layers(layers) => layers.iter().all(|layer| is_below(&layer.regions, END_REGION)),
            Self::Summary(summary) => {
                is_below(&summary.garbage_regions, END_REGION)
                    && is_below(&summary.punch_regions, END_REGION)
                    && is_below(&summary.allocations[0].added, END_CHUNK.into())
                    && summary.relocation_count < 1 << 62
            }
            Self::Records(records) => records.iter().all(|record| match record {
                LoggedRecord::Inline(record) => record.is_well_formed(),
                LoggedRecord::Redirected(write) => write.is_well_formed(),
            }),
        }
    }
}

fn load_frame(state: &mut ReplicaState, frame: IndexFrame, is_last_checkpoint: bool) {
    let (map, catalog) = (&mut state.map, &state.metadata.volume_state.catalog);
    match frame {
        IndexFrame::Changes(changes) => {
            changes.into_iter().for_each(|(region, change)| map.replay_change(region, change, catalog));
        }
        IndexFrame::Layers(layers) => layers.into_iter().for_each(|layer| map.insert_layer(layer, catalog)),
        IndexFrame::Summary(summary) => {
            let MapSummary { allocations, garbage_regions, punch_regions, table_version_count, relocation_count } =
                *summary;
            map.get_allocators()
                .into_iter()
                .zip(allocations)
                .for_each(|(allocator, changes)| allocator.replay_changes(changes));
            (map.garbage_regions, map.punch_regions) = (garbage_regions, punch_regions);
            (map.table_version_count, map.relocation_count) = (table_version_count, relocation_count);
        }
        IndexFrame::Records(records) if is_last_checkpoint => {
            state.unapplied.extend(records.into_iter().map(|record| match record {
                LoggedRecord::Inline(record) => PendingRecord { record, redirect: None },
                LoggedRecord::Redirected(write) => PendingRecord::from_recovered_write(write),
            }));
        }
        IndexFrame::Records(_) => {}
    }
}
