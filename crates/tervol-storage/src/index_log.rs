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

/// A frame is written once its items have about this size.
const FRAME_BYTES: u64 = 256 << 10;
const CHANGES_PER_ITEM: usize = 4096;
const ENCODED_CHANGE_BYTES: u64 = 20;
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
struct MapSummary {
    /// Of chunks, slots and table pages.
    allocations: [AllocationChanges; 3],
    garbage_regions: RoaringBitmap,
    punch_regions: RoaringBitmap,
    table_version_count: u64,
    relocation_count: u64,
}

#[derive(Serialize, Deserialize)]
enum IndexItem {
    Changes(Vec<(Region, MapChange)>),
    Layers(Vec<LayerRegions>),
    Summary(Box<MapSummary>),
    /// This variant and the next count only in the last checkpoint.
    Record(Arc<Record>),
    RedirectedRecord(Arc<RedirectedWrite>),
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

/// Packs items into frames, so that a small checkpoint is one write.
struct FrameWriter<'a> {
    engine: &'a Engine,
    replica: &'a Replica,
    extent: IndexExtent,
    items: Vec<IndexItem>,
    item_bytes: u64,
}

impl FrameWriter<'_> {
    async fn push_item(&mut self, item: IndexItem, approximate_bytes: u64) {
        self.items.push(item);
        self.item_bytes += approximate_bytes;
        if self.item_bytes >= FRAME_BYTES {
            self.write_frame().await;
        }
    }

    async fn push_changes(&mut self, changes: impl Iterator<Item = (Region, MapChange)>) {
        let mut changes = changes.peekable();
        while changes.peek().is_some() {
            let item: Vec<_> = changes.by_ref().take(CHANGES_PER_ITEM).collect();
            let item_bytes = item.len() as u64 * ENCODED_CHANGE_BYTES;
            self.push_item(IndexItem::Changes(item), item_bytes).await;
        }
    }

    async fn write_frame(&mut self) {
        let Self { engine, replica, extent, items, item_bytes } = self;
        if items.is_empty() {
            return;
        }
        let (key, items, _) =
            (extent.get_key(engine.disk_id, replica.id, extent.length), take(items), take(item_bytes));
        let frame: Bytes = engine.compute(move || key.encode(&items)).await;
        for chunk in frame.chunks(MAX_BACKGROUND_PAGE_COUNT * PAGE_SIZE) {
            let target = (extent.get_file(replica.id), extent.length, chunk.len());
            engine.write_replica_file(replica, IoClass::Writeback, target, || frame.slice_ref(chunk)).await;
            extent.length += chunk.len() as u64;
        }
    }
}

impl Engine {
    /// Makes `update` durable, and returns the extent that the manifest must name.
    pub async fn write_index_update(&self, replica: &Replica, update: IndexUpdate) -> IndexExtent {
        let (IndexUpdate { map, summary, records }, old_extent) = (update, replica.state.borrow().index_extent);
        let extent = IndexExtent { checkpoint_offset: old_extent.length, ..old_extent };
        let mut writer = FrameWriter { engine: self, replica, extent, items: Vec::new(), item_bytes: 0 };
        match map {
            MapUpdate::Incremental(changes) if changes.is_empty() && summary.garbage_regions.is_empty() => {}
            MapUpdate::Incremental(changes) => {
                writer.push_changes(changes.into_iter()).await;
                writer.push_item(IndexItem::Summary(summary), 0).await;
            }
            MapUpdate::Complete { directory, deltas, layers } => {
                writer.extent = IndexExtent { generation: extent.generation + 1, ..IndexExtent::default() };
                writer.push_item(IndexItem::Layers(layers), 0).await;
                let entries = directory.iter_from(0).map(|(region, entry)| (region, MapChange::SetEntry(*entry)));
                let versions = deltas.iter_from(0).flat_map(|(region, deltas)| {
                    let tombstones = deltas.tombstones.iter().copied().map(MapChange::InsertTombstone);
                    let data_versions = deltas.data_versions.iter().copied().map(MapChange::InsertData);
                    tombstones.chain(data_versions).map(move |change| (region, change))
                });
                writer.push_changes(entries.chain(versions)).await;
                writer.push_item(IndexItem::Summary(summary), FRAME_BYTES).await;
                writer.extent.base_length = writer.extent.length;
                self.compute(move || drop((directory, deltas))).await;
            }
        }
        for PendingRecord { record, redirect } in records {
            replica.wait_until(|_| redirect.iter().all(|redirect| redirect.has_succeeded.get().is_some())).await;
            match redirect.filter(|redirect| redirect.is_written()) {
                Some(redirect) => {
                    writer.push_item(IndexItem::RedirectedRecord(redirect.write.clone()), PAGE_BYTES).await
                }
                None => writer.push_item(IndexItem::Record(record.clone()), record.get_size_bytes()).await,
            }
        }
        writer.write_frame().await;
        if writer.extent.length > writer.extent.checkpoint_offset {
            self.flush_file(replica, writer.extent.get_file(replica.id)).await;
        }
        writer.extent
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
            match extent.get_key(self.disk_id, replica_id, offset).decode::<Vec<IndexItem>>(&buffer[start..]) {
                Ok((items, _)) if !items.iter().all(IndexItem::is_well_formed) => return Err(FormatError::Malformed),
                Ok((items, frame_size)) => {
                    items.into_iter().for_each(|item| load_item(state, item, offset >= extent.checkpoint_offset));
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

impl IndexItem {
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
            Self::Record(record) => record.is_well_formed(),
            Self::RedirectedRecord(write) => write.is_well_formed(),
        }
    }
}

fn load_item(state: &mut ReplicaState, item: IndexItem, is_last_checkpoint: bool) {
    let (map, catalog) = (&mut state.map, &state.metadata.volume_state.catalog);
    match item {
        IndexItem::Changes(changes) => {
            changes.into_iter().for_each(|(region, change)| map.replay_change(region, change, catalog));
        }
        IndexItem::Layers(layers) => layers.into_iter().for_each(|layer| map.insert_layer(layer, catalog)),
        IndexItem::Summary(summary) => {
            let MapSummary { allocations, garbage_regions, punch_regions, table_version_count, relocation_count } =
                *summary;
            map.get_allocators()
                .into_iter()
                .zip(allocations)
                .for_each(|(allocator, changes)| allocator.replay_changes(changes));
            (map.garbage_regions, map.punch_regions) = (garbage_regions, punch_regions);
            (map.table_version_count, map.relocation_count) = (table_version_count, relocation_count);
        }
        IndexItem::Record(record) if is_last_checkpoint => {
            state.unapplied.push_back(PendingRecord { record, redirect: None })
        }
        IndexItem::RedirectedRecord(write) if is_last_checkpoint => {
            state.unapplied.push_back(PendingRecord::from_recovered_write(write))
        }
        IndexItem::Record(_) | IndexItem::RedirectedRecord(_) => {}
    }
}
