//! Appends what a checkpoint has captured to the log of an index file.

use std::collections::{BTreeSet, VecDeque};
use std::mem::take;
use std::rc::Rc;

use bytes::Bytes;
use tervol_protocol::DiskId;

use super::format::IndexItem;
use super::group_cache::GroupCache;
use super::reader::IndexReader;
use super::rewrite::{IndexRewrite, StoredFrames};
use crate::context::StoreContext;
use crate::disk::{PAGE_BYTES, PAGE_SIZE};
use crate::frame::FrameChecksum;
use crate::geometry::MAX_BACKGROUND_PAGE_COUNT;
use crate::io::{Io, IoClass};
use crate::map::{MapBudget, MapSummary, MapUpdate};
use crate::replica::{DiskReplica, IndexExtent, PendingRecord, ReplicaState};
use crate::space::FreedUnits;

/// A frame is written once its items have about this size.
const FRAME_BYTES: u64 = 256 << 10;
const ELEMENTS_PER_ITEM: usize = 4096;
const ENCODED_ELEMENT_BYTES: u64 = 32;

/// What one checkpoint writes to the index file.
pub(crate) struct IndexUpdate {
    map: MapUpdate,
    /// Replaces the changes and the group summaries of `map`, unless it fails.
    rewrite: Option<IndexRewrite>,
    records: VecDeque<PendingRecord>,
}

/// The result of an [`IndexUpdate`].
pub(crate) struct WrittenIndex {
    pub extent: IndexExtent,
    rewrite: Option<(IndexRewrite, Option<StoredFrames>)>,
}

impl WrittenIndex {
    /// Returns the earlier generations that a new one refers to.
    pub fn list_referenced_generations(&self) -> BTreeSet<u64> {
        let references = self.rewrite.iter().flat_map(|(rewrite, _)| &rewrite.frame_references);
        references.map(|reference| reference.generation).collect()
    }

    /// Returns the extent that it replaces.
    pub fn install(self, state: &mut ReplicaState) -> IndexExtent {
        if let Some((rewrite, frames)) = self.rewrite {
            state.is_rewrite_requested = state.rewrite_request_count > rewrite.request_count;
            frames.into_iter().for_each(|frames| rewrite.install_frames(&mut state.map, frames));
        }
        std::mem::replace(&mut state.index_extent, self.extent)
    }
}

impl IndexUpdate {
    pub fn capture(state: &mut ReplicaState, map_budget: &MapBudget) -> Self {
        let map = state.map.start_checkpoint();
        let rewrite = state.is_rewrite_due(map_budget).then(|| IndexRewrite::capture(state));
        Self { map, rewrite, records: state.unapplied.clone() }
    }

    pub fn find_freed_units(&self) -> Option<FreedUnits> {
        self.map.summary.find_freed_units()
    }
}

/// Packs items into frames, so that a small checkpoint is one write.
struct FrameWriter<'a> {
    io: &'a Io,
    disk_id: DiskId,
    replica: &'a DiskReplica,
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
        let generation = self.extent.generation + 1;
        let log_offset = frames.end_offset;
        self.extent = IndexExtent { generation, length: log_offset, log_offset, ..IndexExtent::default() };
        let layers = take(&mut rewrite.layers);
        let allocated_regions = take(&mut rewrite.allocated_regions);
        self.push_item(IndexItem::Root { layers, allocated_regions, free_slots: frames.sections.clone() }, 0).await;
        let indexes = rewrite.groups.iter().map(|(index, ..)| *index);
        self.push_elements(indexes.clone().zip(frames.groups.iter().copied()), IndexItem::GroupFrames).await;
        let group_checksums = indexes.zip(frames.groups.iter().map(|frame| frame.checksum));
        self.push_elements(group_checksums, IndexItem::GroupChecksums).await;
        let slot_checksums = frames.sections.iter().map(|(section, frame)| (*section, frame.checksum));
        self.push_elements(slot_checksums, IndexItem::SlotChecksums).await;
        let summaries = rewrite.groups.iter().map(|(index, summary, _)| (*index, *summary));
        self.push_elements(summaries, IndexItem::GroupSummaries).await;
        self.push_elements(rewrite.frame_references.iter().copied(), IndexItem::FrameReferences).await;
        self.push_elements(rewrite.iter_later_changes(), IndexItem::Changes).await;
        let later_summaries = rewrite.later_groups.iter().map(|(index, summary, _)| (*index, *summary));
        self.push_elements(later_summaries, IndexItem::GroupSummaries).await;
        summary.set_used_units(take(&mut rewrite.used_units));
        self.push_item(IndexItem::Summary(summary), FRAME_BYTES).await;
        self.extent.base_length = self.extent.length;
    }

    async fn write_frame(&mut self) {
        let Self { io, disk_id, replica, extent, items, item_bytes } = self;
        if items.is_empty() {
            return;
        }
        let key = extent.get_key(*disk_id, replica.id, extent.length);
        let items = take(items);
        *item_bytes = 0;
        let frame: Bytes = io.compute(move || key.encode(&items)).await;
        // The checksum of a damaged log of format version 1 stays unknown until its rewrite.
        if extent.length == extent.log_offset || extent.log_checksum != FrameChecksum::UNKNOWN {
            extent.log_checksum = extent.log_checksum.append_frame(&frame);
        }
        for chunk in frame.chunks(MAX_BACKGROUND_PAGE_COUNT * PAGE_SIZE) {
            let target = (extent.get_file(replica.id), extent.length, chunk.len());
            io.write_replica_file(replica, IoClass::Writeback, target, || frame.slice_ref(chunk)).await;
            extent.length += chunk.len() as u64;
        }
    }
}

pub(crate) struct IndexWriter {
    disk_id: DiskId,
    pub(super) map_budget: Rc<MapBudget>,
    pub(super) io: Rc<Io>,
    pub(super) index_reader: Rc<IndexReader>,
    pub(super) groups: Rc<GroupCache>,
}

impl IndexWriter {
    pub fn new(context: &StoreContext, index_reader: Rc<IndexReader>, groups: Rc<GroupCache>) -> Rc<Self> {
        let StoreContext { disk_id, map_budget, io, .. } = context.clone();
        Rc::new(Self { disk_id, map_budget, io, index_reader, groups })
    }

    /// Makes `update` durable. The manifest must then name the extent of the result.
    pub async fn write_index_update(&self, replica: &DiskReplica, update: IndexUpdate) -> WrittenIndex {
        let IndexUpdate { map, mut rewrite, records } = update;
        let MapUpdate { changes, group_summaries, summary, is_redundant } = map;
        let old_extent = replica.get_index_extent();
        let extent = IndexExtent { checkpoint_offset: old_extent.length, ..old_extent };
        let mut writer =
            FrameWriter { io: &self.io, disk_id: self.disk_id, replica, extent, items: Vec::new(), item_bytes: 0 };
        let frames = match &mut rewrite {
            Some(rewrite) => self.write_frames(replica, rewrite).await,
            None => None,
        };
        if let (Some(rewrite), Some(frames)) = (&mut rewrite, &frames) {
            writer.push_root(rewrite, frames, summary).await;
        } else if !is_redundant {
            writer.push_elements(changes, IndexItem::Changes).await;
            writer.push_elements(group_summaries, IndexItem::GroupSummaries).await;
            writer.push_item(IndexItem::Summary(summary), 0).await;
        }
        for PendingRecord { record, redirect } in records {
            match redirect.filter(|redirect| redirect.is_written()) {
                Some(redirect) => {
                    writer.push_item(IndexItem::RedirectedRecord(redirect.write.clone()), PAGE_BYTES).await
                }
                None => writer.push_item(IndexItem::Record(record.clone()), record.get_size_bytes()).await,
            }
        }
        writer.write_frame().await;
        if writer.extent.length > writer.extent.checkpoint_offset {
            self.io.flush_file(replica, writer.extent.get_file(replica.id)).await;
        }
        WrittenIndex { extent: writer.extent, rewrite: rewrite.map(|rewrite| (rewrite, frames)) }
    }
}
