//! The per-replica file that makes its block map and its unapplied records durable.
//!
//! It starts with the frames of the groups and of the free slots, which are read on demand. A start reads only the log
//! after them: their locations, and the changes since they were written.

use std::collections::{BTreeMap, VecDeque};
use std::mem::take;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use tervol_protocol::{DiskId, END_REGION, Record, ReplicaId};

use crate::allocator::AllocationChanges;
use crate::apply::PendingRecord;
use crate::block_map::LayerRegions;
use crate::disk::{PAGE_BYTES, PAGE_SIZE};
use crate::engine::Engine;
use crate::frame::FrameKey;
use crate::geometry::{END_CHUNK, MAX_BACKGROUND_PAGE_COUNT, Region};
use crate::group::{END_GROUP, GroupIndex, GroupSummary, MapChange};
use crate::index_rewrite::{IndexRewrite, StoredFrames};
use crate::redirect::RedirectedWrite;
use crate::replica::{Replica, ReplicaState};
use crate::scheduler::IoClass;
use crate::slot_pager::{FreeSlots, Section};
use crate::{FileName, FormatError};

/// A frame is written once its items have about this size.
const FRAME_BYTES: u64 = 256 << 10;
const ELEMENTS_PER_ITEM: usize = 4096;
const ENCODED_ELEMENT_BYTES: u64 = 20;
const READ_AHEAD_BYTES: u64 = 4 << 20;
/// Reads of a packed frame before it counts as unusable.
const MAX_READ_ATTEMPT_COUNT: usize = 4;

/// The valid part of an index file. Frames are only appended past `length`, so a crash cannot tear a valid one.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct IndexExtent {
    pub generation: u64,
    pub length: u64,
    /// Where the packed frames end and the log starts.
    pub log_offset: u64,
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

/// The bytes of a packed frame in an index file.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct FrameLocation {
    pub offset: u64,
    pub length: u32,
}

impl FrameLocation {
    pub fn get_end(self) -> u64 {
        self.offset.saturating_add(self.length.into())
    }
}

/// One generation of a replica's index.
#[derive(Clone, Copy)]
pub(crate) struct IndexFile {
    pub disk_id: DiskId,
    pub replica_id: ReplicaId,
    pub generation: u64,
}

impl IndexFile {
    pub fn get_name(self) -> FileName {
        FileName::Index { replica_id: self.replica_id, generation: self.generation }
    }

    fn get_packed_key(self, magic: [u8; 4], index: u32, frame: FrameLocation) -> FrameKey {
        let position = u64::from(index) << 48 | frame.offset;
        FrameKey { magic, salt: [self.disk_id.0, self.replica_id.0, self.generation, position] }
    }

    pub fn get_group_key(self, index: GroupIndex, frame: FrameLocation) -> FrameKey {
        self.get_packed_key(*b"TVGR", index, frame)
    }

    pub fn get_slot_key(self, section: Section, frame: FrameLocation) -> FrameKey {
        self.get_packed_key(*b"TVFS", section.into(), frame)
    }
}

#[derive(Serialize, Deserialize)]
struct MapSummary {
    /// Of chunks, slots and table pages.
    allocations: [AllocationChanges; 3],
    end_slot: u32,
    used_slot_count: u32,
    garbage_regions: RoaringBitmap,
    punch_regions: RoaringBitmap,
    table_version_count: u64,
    relocation_count: u64,
}

#[derive(Serialize, Deserialize)]
enum IndexItem {
    /// This variant and the next start a log.
    Root {
        layers: Vec<LayerRegions>,
        allocated_regions: RoaringBitmap,
        free_slots: BTreeMap<Section, FrameLocation>,
    },
    GroupFrames(Vec<(GroupIndex, FrameLocation)>),
    Changes(Vec<(Region, MapChange)>),
    GroupSummaries(Vec<(GroupIndex, GroupSummary)>),
    Summary(Box<MapSummary>),
    /// This variant and the next count only in the last checkpoint.
    Record(Arc<Record>),
    RedirectedRecord(Arc<RedirectedWrite>),
}

/// What one checkpoint writes to the index file.
pub(crate) struct IndexUpdate {
    changes: Vec<(Region, MapChange)>,
    group_summaries: Vec<(GroupIndex, GroupSummary)>,
    summary: Box<MapSummary>,
    /// The log already says the same.
    is_summary_redundant: bool,
    /// Replaces `changes` and `group_summaries`, unless it fails.
    rewrite: Option<IndexRewrite>,
    records: VecDeque<PendingRecord>,
}

/// The result of an [`IndexUpdate`].
pub(crate) struct WrittenIndex {
    pub extent: IndexExtent,
    rewrite: Option<(IndexRewrite, Option<StoredFrames>)>,
}

impl WrittenIndex {
    /// Returns the extent that it replaces.
    pub fn install(self, state: &mut ReplicaState) -> IndexExtent {
        if let Some((rewrite, frames)) = self.rewrite {
            state.is_rewrite_requested = false;
            frames.into_iter().for_each(|frames| rewrite.install_frames(&mut state.map, frames));
        }
        std::mem::replace(&mut state.index_extent, self.extent)
    }
}

impl IndexUpdate {
    pub fn capture(state: &mut ReplicaState, rewrite_bytes: u64) -> Self {
        let (IndexExtent { length, base_length, .. }, map) = (state.index_extent, &mut state.map);
        state.is_rewrite_requested |= length > rewrite_bytes.max(base_length.saturating_mul(2));

        let allocations = map.get_allocators().map(|allocator| take(&mut allocator.changes));
        let [_, slot_changes, _] = &allocations;
        map.record_slot_changes(slot_changes);
        map.slot_pager.withheld_slots |= &slot_changes.freed;
        map.slots.unlisted_count += take(&mut map.slots.used).len();
        let summary = Box::new(MapSummary {
            allocations,
            end_slot: map.slots.end,
            used_slot_count: map.slots.unlisted_count as u32,
            garbage_regions: map.list_garbage_regions(),
            punch_regions: map.punch_regions.clone(),
            table_version_count: map.table_version_count,
            relocation_count: map.relocation_count,
        });
        let (group_summaries, has_garbage) = (map.take_unlogged_summaries(), !summary.garbage_regions.is_empty());
        let had_garbage = std::mem::replace(&mut map.has_logged_garbage, has_garbage);
        Self {
            changes: take(&mut map.unlogged_changes),
            is_summary_redundant: group_summaries.is_empty() && !has_garbage && !had_garbage,
            group_summaries,
            summary,
            rewrite: state.is_rewrite_requested.then(|| IndexRewrite::capture(map)),
            records: state.unapplied.clone(),
        }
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

    async fn push_elements<T>(&mut self, elements: impl IntoIterator<Item = T>, create_item: fn(Vec<T>) -> IndexItem) {
        let mut elements = elements.into_iter().peekable();
        while elements.peek().is_some() {
            let item: Vec<_> = elements.by_ref().take(ELEMENTS_PER_ITEM).collect();
            let item_bytes = item.len() as u64 * ENCODED_ELEMENT_BYTES;
            self.push_item(create_item(item), item_bytes).await;
        }
    }

    /// Starts the log of the next generation.
    async fn push_root(&mut self, rewrite: &mut IndexRewrite, frames: &StoredFrames, mut summary: Box<MapSummary>) {
        let (generation, log_offset) = (self.extent.generation + 1, frames.end_offset);
        self.extent = IndexExtent { generation, length: log_offset, log_offset, ..IndexExtent::default() };
        let (layers, allocated_regions) = (take(&mut rewrite.layers), take(&mut rewrite.allocated_regions));
        self.push_item(IndexItem::Root { layers, allocated_regions, free_slots: frames.sections.clone() }, 0).await;
        let indexes = rewrite.groups.iter().map(|(index, ..)| *index);
        self.push_elements(indexes.zip(frames.groups.iter().copied()), IndexItem::GroupFrames).await;
        let summaries = rewrite.groups.iter().map(|(index, summary, _)| (*index, *summary));
        self.push_elements(summaries, IndexItem::GroupSummaries).await;
        summary.allocations = [take(&mut rewrite.used_chunks), RoaringBitmap::new(), take(&mut rewrite.used_pages)]
            .map(|added| AllocationChanges { added, freed: RoaringBitmap::new() });
        self.push_item(IndexItem::Summary(summary), FRAME_BYTES).await;
        self.extent.base_length = self.extent.length;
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
    pub fn get_index_file(&self, replica: &Replica) -> IndexFile {
        let generation = replica.state.borrow().index_extent.generation;
        IndexFile { disk_id: self.disk_id, replica_id: replica.id, generation }
    }

    /// Returns `None` if the range is unreadable.
    pub async fn read_index_range(&self, file: IndexFile, range: Range<u64>, class: IoClass) -> Option<Bytes> {
        let (mut offset, end_offset) = (range.start / PAGE_BYTES * PAGE_BYTES, range.end.next_multiple_of(PAGE_BYTES));
        let mut data = BytesMut::new();
        while offset < end_offset {
            let length = (end_offset - offset).min(MAX_BACKGROUND_PAGE_COUNT as u64 * PAGE_BYTES);
            data.extend_from_slice(&self.read_file(class, file.get_name(), offset, length as usize).await?);
            offset += length;
        }
        Some(data.freeze().slice((range.start % PAGE_BYTES) as usize..))
    }

    pub async fn read_frame_body(
        &self,
        file: IndexFile,
        key: FrameKey,
        frame: FrameLocation,
        class: IoClass,
    ) -> Result<Bytes, FormatError> {
        let mut result = Err(FormatError::Unreadable);
        for _ in 0..MAX_READ_ATTEMPT_COUNT {
            let data = self.read_index_range(file, frame.offset..frame.get_end(), class).await;
            result = data.ok_or(FormatError::Unreadable).and_then(|data| Ok(data.slice_ref(key.parse_body(&data)?)));
            if result.is_ok() {
                break;
            }
        }
        result
    }

    /// Makes `update` durable. The manifest must then name the extent of the result.
    pub async fn write_index_update(&self, replica: &Replica, update: IndexUpdate) -> WrittenIndex {
        let IndexUpdate { changes, group_summaries, summary, is_summary_redundant, mut rewrite, records } = update;
        let old_extent = replica.state.borrow().index_extent;
        let extent = IndexExtent { checkpoint_offset: old_extent.length, ..old_extent };
        let mut writer = FrameWriter { engine: self, replica, extent, items: Vec::new(), item_bytes: 0 };
        let frames = match &rewrite {
            Some(rewrite) => self.write_frames(replica, rewrite).await,
            None => None,
        };
        if let (Some(rewrite), Some(frames)) = (&mut rewrite, &frames) {
            writer.push_root(rewrite, frames, summary).await;
        } else if !is_summary_redundant {
            writer.push_elements(changes, IndexItem::Changes).await;
            writer.push_elements(group_summaries, IndexItem::GroupSummaries).await;
            writer.push_item(IndexItem::Summary(summary), 0).await;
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
        WrittenIndex { extent: writer.extent, rewrite: rewrite.map(|rewrite| (rewrite, frames)) }
    }

    /// Loads the log that `state.index_extent` names into `state`.
    pub async fn read_index_log(&self, replica_id: ReplicaId, state: &mut ReplicaState) -> Result<(), FormatError> {
        let extent = state.index_extent;
        if !extent.length.is_multiple_of(PAGE_BYTES)
            || !extent.log_offset.is_multiple_of(PAGE_BYTES)
            || extent.log_offset > extent.length.min(1 << 48)
        {
            return Err(FormatError::Malformed);
        }
        // `buffer[start..]` holds the file from `offset` to `read_offset`.
        let (mut buffer, mut start, mut offset, mut read_offset) =
            (Vec::new(), 0, extent.log_offset, extent.log_offset);
        while offset < extent.length {
            match extent.get_key(self.disk_id, replica_id, offset).decode::<Vec<IndexItem>>(&buffer[start..]) {
                Ok((items, _)) if !items.iter().all(|item| item.is_well_formed(extent)) => {
                    return Err(FormatError::Malformed);
                }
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
    fn is_well_formed(&self, extent: IndexExtent) -> bool {
        let is_packed = |frame: &FrameLocation| frame.length > 0 && frame.get_end() <= extent.log_offset;
        let is_below = |values: &RoaringBitmap, end: u64| values.max().is_none_or(|value| u64::from(value) < end);
        match self {
            Self::Changes(changes) => changes.iter().all(|(region, change)| change.is_well_formed(*region)),
            Self::Root { layers, allocated_regions, free_slots } => {
                layers.iter().all(|layer| is_below(&layer.regions, END_REGION))
                    && is_below(allocated_regions, END_REGION)
                    && free_slots.values().all(is_packed)
            }
            Self::GroupFrames(frames) => frames.iter().all(|(index, frame)| *index < END_GROUP && is_packed(frame)),
            Self::GroupSummaries(summaries) => summaries.iter().all(|(index, _)| *index < END_GROUP),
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
        IndexItem::Root { layers, allocated_regions, free_slots } => {
            layers.into_iter().for_each(|layer| map.insert_layer(layer, catalog));
            (map.allocated_regions, map.slot_pager.free_slots) = (allocated_regions, FreeSlots::new(free_slots));
        }
        IndexItem::GroupFrames(frames) => {
            frames
                .into_iter()
                .for_each(|(index, frame)| map.update_group(index, |group| group.history.frame = Some(frame)));
        }
        IndexItem::GroupSummaries(summaries) => {
            summaries.into_iter().for_each(|(index, summary)| map.update_group(index, |group| group.summary = summary));
        }
        IndexItem::Summary(summary) => {
            let [chunks, slots, pages] = summary.allocations;
            map.chunks.replay_changes(chunks);
            map.record_slot_changes(&slots);
            map.pages.replay_changes(pages);
            (map.slots.end, map.slots.unlisted_count) = (summary.end_slot, summary.used_slot_count.into());
            map.has_logged_garbage = !summary.garbage_regions.is_empty();
            (map.garbage_regions, map.punch_regions) = (summary.garbage_regions, summary.punch_regions);
            (map.table_version_count, map.relocation_count) = (summary.table_version_count, summary.relocation_count);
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
