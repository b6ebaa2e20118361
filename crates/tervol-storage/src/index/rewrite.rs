//! Writes the next generation of an index file: a frame for each group and each section of free slots.

use std::collections::BTreeMap;

use bytes::Bytes;
use roaring::RoaringBitmap;

use super::format::IndexFile;
use super::writer::IndexWriter;
use crate::disk::{PAGE_BYTES, PAGE_SIZE, allocate_buffer};
use crate::error::FormatError;
use crate::frame::{FormatVersion, FrameChecksum, FrameKey, FrameLocation, HEADER_SIZE};
use crate::geometry::{MAX_BACKGROUND_PAGE_COUNT, Region};
use crate::io::{Io, IoClass};
use crate::map::{
    BlockMap, ENCODED_CHANGE_BYTES, FrameReference, GroupHistory, GroupIndex, LayerRegions, MapChange,
    get_group_regions,
};
use crate::replica::{CapturedGroup, DiskReplica, NextIndex, PreparedFrames, ReplicaState};
use crate::space::{FreeSlots, Section, UsedUnits};

/// The groups of one step have about this many bytes of frames and changes.
const STEP_BYTES: u64 = 256 << 10;

/// A block map as of the start of a checkpoint.
pub(crate) struct IndexRewrite {
    /// The groups that have frames, as those hold them.
    pub groups: Vec<CapturedGroup>,
    /// If the frames were prepared, all groups as of the checkpoint. The log then has their changes since `groups`.
    pub later_groups: Vec<CapturedGroup>,
    prepared_frames: Option<StoredFrames>,
    pub layers: Vec<LayerRegions>,
    pub allocated_regions: RoaringBitmap,
    pub used_units: UsedUnits,
    pub frame_references: Vec<FrameReference>,
    /// See `ReplicaState::rewrite_request_count`.
    pub request_count: u64,
    old_generation: u64,
    free_slots: FreeSlots,
    /// The changes that the new generation has no more.
    tail_change_count: usize,
}

/// Where a rewrite has stored its groups, in their order, and the free slots.
#[derive(Default)]
pub(crate) struct StoredFrames {
    pub groups: Vec<FrameLocation>,
    pub sections: BTreeMap<Section, FrameLocation>,
    pub end_offset: u64,
}

impl IndexRewrite {
    pub fn capture(state: &mut ReplicaState) -> Self {
        let is_quarantined = state.is_quarantined();
        let (mut groups, mut later_groups, mut prepared_frames) = (state.capture_groups(), Vec::new(), None);
        let mut tail_change_count = state.map.get_tail_change_count();
        if let Some(PreparedFrames { groups: prepared_groups, locations, end_offset }) = state.take_prepared_frames() {
            later_groups = std::mem::replace(&mut groups, prepared_groups);
            prepared_frames = Some(StoredFrames { groups: locations, end_offset, ..StoredFrames::default() });
            let count_changes = |groups: &[CapturedGroup]| -> u64 {
                groups.iter().map(|(_, _, history)| history.get_change_count()).sum()
            };
            tail_change_count -= (count_changes(&later_groups) - count_changes(&groups)) as usize;
        }
        let (map, old_generation) = (&mut state.map, state.index_extent.generation);
        let used_units = map.allocator.list_used_units();
        Self {
            groups,
            later_groups,
            prepared_frames,
            layers: map.get_layers().values().cloned().collect(),
            allocated_regions: map.get_allocated_regions().clone(),
            used_units,
            frame_references: map.iter_frame_references(old_generation).filter(|_| !is_quarantined).collect(),
            request_count: state.rewrite_request_count,
            old_generation,
            free_slots: map.allocator.get_free_slots().clone(),
            tail_change_count,
        }
    }

    /// Yields the changes that the frames lack.
    pub fn iter_later_changes(&self) -> impl Iterator<Item = (Region, MapChange)> {
        self.later_groups.iter().flat_map(|(index, _, history)| {
            let position = self.groups.binary_search_by_key(index, |(index, ..)| *index);
            let changes = match position {
                Ok(position) => history.iter_later_changes(&self.groups[position].2),
                Err(_) => history.iter_later_changes(&GroupHistory::default()),
            };
            let first_region = get_group_regions(*index).start;
            changes.map(move |(region_index, change)| (first_region + Region::from(region_index), change))
        })
    }

    /// Makes `map` refer to the new generation.
    pub fn install_frames(&self, map: &mut BlockMap, frames: StoredFrames) {
        for ((index, summary, history), frame) in self.groups.iter().zip(frames.groups) {
            map.update_group(*index, |group| group.history.replace_prefix(history, frame, summary.max_stamp));
            // The new generation has a copy only of a frame that was replaced after the capture.
            let copy = history.frame.and(Some(frame));
            map.relocate_replaced_frames(*index, self.old_generation, copy, &self.frame_references);
        }
        map.allocator.set_slot_frames(frames.sections);
        map.release_tail_changes(self.tail_change_count);
    }
}

/// Packs frames without padding.
struct PackedWriter<'a> {
    io: &'a Io,
    replica: &'a DiskReplica,
    file: IndexFile,
    /// The bytes from `offset` on.
    buffer: Vec<u8>,
    offset: u64,
}

impl PackedWriter<'_> {
    fn push_frame(&mut self, get_key: impl FnOnce(FrameLocation) -> FrameKey, body: &[u8]) -> FrameLocation {
        let start = self.buffer.len();
        let frame = FrameLocation {
            offset: self.offset + start as u64,
            length: (HEADER_SIZE + body.len()) as u32,
            checksum: FrameChecksum::from_body(body),
        };
        self.buffer.resize(start + HEADER_SIZE, 0);
        self.buffer.extend_from_slice(body);
        get_key(frame).write_header(&mut self.buffer[start..]);
        frame
    }

    /// Writes the buffer in units of the largest background transfer, and with `is_last` also the rest.
    async fn write_buffer(&mut self, is_last: bool) {
        let max_length = MAX_BACKGROUND_PAGE_COUNT * PAGE_SIZE;
        if is_last {
            self.buffer.resize(self.buffer.len().next_multiple_of(PAGE_SIZE), 0);
        }
        let length = if is_last { self.buffer.len() } else { self.buffer.len() / max_length * max_length };
        for part in self.buffer[..length].chunks(max_length) {
            let build_data = || {
                let mut data = allocate_buffer(part.len());
                data.extend_from_slice(part);
                data.freeze()
            };
            let target = (self.file.get_name(), self.offset, part.len());
            self.io.write_replica_file(self.replica, IoClass::Writeback, target, build_data).await;
            self.offset += part.len() as u64;
        }
        self.buffer.drain(..length);
    }
}

/// Returns the new body of a group's frame. `old_body` is that of `history.frame`.
fn encode_group(history: &GroupHistory, old_body: Option<(FormatVersion, Bytes)>) -> Result<Bytes, FormatError> {
    match old_body {
        Some((FormatVersion::CURRENT, body)) if history.get_change_count() == 0 => Ok(body),
        body => Ok(history.compute_content(body).ok_or(FormatError::Malformed)?.encode().into()),
    }
}

impl IndexWriter {
    fn create_packed_writer<'a>(&'a self, replica: &'a DiskReplica) -> PackedWriter<'a> {
        let old_file = self.index_reader.get_index_file(replica);
        let file = IndexFile { generation: old_file.generation + 1, ..old_file };
        PackedWriter { io: &self.io, replica, file, buffer: Vec::new(), offset: 0 }
    }

    /// Returns `None` if a frame of the current generation is unusable, or once `is_cancelled`.
    async fn write_groups(
        &self,
        writer: &mut PackedWriter<'_>,
        mut groups: &[CapturedGroup],
        is_cancelled: impl Fn(&ReplicaState) -> bool,
        handle_unusable_frame: impl Fn(GroupIndex, FormatError),
    ) -> Option<Vec<FrameLocation>> {
        let (old_file, file) = (self.index_reader.get_index_file(writer.replica), writer.file);
        let (mut locations, group_count) = (Vec::new(), groups.len());
        while !groups.is_empty() && !writer.replica.read_state(&is_cancelled) {
            let mut step_bytes = 0;
            let has_capacity = |(_, _, history): &&CapturedGroup| {
                let frame_bytes = history.frame.map_or(0, |frame| frame.length.into());
                let new_bytes = step_bytes + frame_bytes + history.get_change_count() * ENCODED_CHANGE_BYTES;
                std::mem::replace(&mut step_bytes, new_bytes) < STEP_BYTES
            };
            let (step, rest) = groups.split_at(groups.iter().take_while(has_capacity).count());
            for ((index, ..), body) in step.iter().zip(self.encode_groups(old_file, step).await) {
                match body {
                    Ok(body) => locations.push(writer.push_frame(|frame| file.get_group_key(*index, frame), &body)),
                    Err(cause) => handle_unusable_frame(*index, cause),
                }
            }
            writer.write_buffer(false).await;
            groups = rest;
        }
        (locations.len() == group_count && !writer.replica.read_state(&is_cancelled)).then_some(locations)
    }

    /// Writes the frames of `groups` outside a checkpoint. See [`NextIndex`].
    pub async fn prepare_frames(&self, replica: &DiskReplica, groups: Vec<CapturedGroup>) -> Option<PreparedFrames> {
        let mut writer = self.create_packed_writer(replica);
        let is_cancelled = |state: &ReplicaState| state.is_deleted || matches!(state.next_index, NextIndex::Cancelled);
        let locations = self.write_groups(&mut writer, &groups, is_cancelled, |_, _| ()).await?;
        writer.write_buffer(true).await;
        self.io.flush_file(replica, writer.file.get_name()).await;
        Some(PreparedFrames { groups, locations, end_offset: writer.offset })
    }

    /// Writes all frames that were not prepared. Returns `None` if a frame of the current generation is unusable.
    pub(super) async fn write_frames(&self, replica: &DiskReplica, rewrite: &mut IndexRewrite) -> Option<StoredFrames> {
        replica.wait_until(|state| !state.next_index.has_writer()).await;
        let mut writer = self.create_packed_writer(replica);
        let (old_file, file) = (self.index_reader.get_index_file(replica), writer.file);
        let mut frames = match rewrite.prepared_frames.take() {
            Some(frames) => {
                writer.offset = frames.end_offset;
                frames
            }
            None => {
                let handle_frame = |index, cause| self.handle_unusable_frame(replica, index, cause);
                let groups = self.write_groups(&mut writer, &rewrite.groups, |state| state.is_deleted, handle_frame);
                StoredFrames { groups: groups.await?, ..StoredFrames::default() }
            }
        };
        for section in rewrite.free_slots.list_sections().iter().map(|section| section as Section) {
            let stored_slots = self
                .index_reader
                .read_stored_slots(old_file, section, rewrite.free_slots.frames.get(&section).copied())
                .await;
            let mut slots = rewrite.free_slots.compute_section(section, stored_slots);
            if !slots.is_empty() {
                slots.optimize();
                let body = postcard::to_stdvec(&slots).expect("encoding to memory succeeds");
                frames.sections.insert(section, writer.push_frame(|frame| file.get_slot_key(section, frame), &body));
                writer.write_buffer(false).await;
            }
        }
        writer.write_buffer(true).await;
        frames.end_offset = writer.offset;
        Some(frames)
    }

    /// The frames of `groups` are consecutive, so one read usually suffices.
    async fn encode_groups(&self, file: IndexFile, groups: &[CapturedGroup]) -> Vec<Result<Bytes, FormatError>> {
        let frames = groups.iter().filter_map(|(_, _, history)| history.frame);
        let first_offset = frames.clone().next().map_or(0, |frame| frame.offset / PAGE_BYTES * PAGE_BYTES);
        let end_offset = frames.map(FrameLocation::get_end).max().unwrap_or(0).min(first_offset + 2 * STEP_BYTES);
        let span = self
            .index_reader
            .read_index_range(file, first_offset..end_offset, IoClass::Writeback)
            .await
            .unwrap_or_default();
        let mut inputs = Vec::new();
        for (index, _, history) in groups {
            let mut body = Ok(None);
            if let Some(frame) = history.frame {
                let key = file.get_group_key(*index, frame);
                let bytes = frame.offset.checked_sub(first_offset).and_then(|start| span.get(start as usize..));
                body = match bytes.and_then(|bytes| key.parse_current_body(bytes, frame.checksum).ok()) {
                    Some((version, body)) => Ok(Some((version, span.slice_ref(body)))),
                    None => self.index_reader.read_frame_body(file, key, frame, IoClass::Writeback).await.map(Some),
                };
            }
            inputs.push((history.clone(), body));
        }
        self.io.compute(move || inputs.into_iter().map(|(history, body)| encode_group(&history, body?)).collect()).await
    }

    /// A read error may be transient, so an unreadable frame is replaced only once writes have to wait for the rewrite.
    fn handle_unusable_frame(&self, replica: &DiskReplica, index: GroupIndex, cause: FormatError) {
        let should_replace = replica.read_state(|state| {
            let Some(group) = state.map.find_group(index).filter(|group| group.history.frame.is_some()) else {
                return false;
            };
            let is_awaited = self.map_budget.is_exhausted() || state.is_quarantined();
            !state.is_deleted && (cause != FormatError::Unreadable || group.content.is_some() || is_awaited)
        });
        if should_replace {
            self.groups.replace_frame(replica, index, cause);
        }
    }
}
