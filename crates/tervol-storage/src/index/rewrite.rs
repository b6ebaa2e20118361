//! Writes the next generation of an index file: a frame for each group and each section of free slots.

use std::collections::BTreeMap;

use bytes::Bytes;
use roaring::RoaringBitmap;

use super::format::IndexFile;
use super::writer::IndexWriter;
use crate::disk::{PAGE_BYTES, PAGE_SIZE, allocate_buffer};
use crate::error::FormatError;
use crate::frame::{FormatVersion, FrameChecksum, FrameKey, FrameLocation, HEADER_SIZE};
use crate::geometry::MAX_BACKGROUND_PAGE_COUNT;
use crate::io::{Io, IoClass};
use crate::map::{BlockMap, END_GROUP, FrameReference, GroupHistory, GroupIndex, GroupSummary, LayerRegions};
use crate::replica::{DiskReplica, ReplicaState};
use crate::space::{FreeSlots, Section, UsedUnits};

/// The groups of one step have about this many bytes of frames and changes.
const STEP_BYTES: u64 = 256 << 10;
const ENCODED_CHANGE_BYTES: u64 = 28;

/// A block map as of the start of a checkpoint.
pub(crate) struct IndexRewrite {
    pub groups: Vec<(GroupIndex, GroupSummary, GroupHistory)>,
    pub layers: Vec<LayerRegions>,
    pub allocated_regions: RoaringBitmap,
    pub used_units: UsedUnits,
    pub frame_references: Vec<FrameReference>,
    old_generation: u64,
    free_slots: FreeSlots,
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
        let (map, old_generation) = (&mut state.map, state.index_extent.generation);
        let used_units = map.allocator.list_used_units();
        let groups = map.iter_groups(0..END_GROUP).map(|(index, group)| (index, group.summary, group.history.clone()));
        Self {
            groups: groups.collect(),
            layers: map.get_layers().values().cloned().collect(),
            allocated_regions: map.get_allocated_regions().clone(),
            used_units,
            frame_references: map.iter_frame_references(old_generation).filter(|_| !is_quarantined).collect(),
            old_generation,
            free_slots: map.allocator.get_free_slots().clone(),
            tail_change_count: map.get_tail_change_count(),
        }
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
    /// Returns `None` if a frame of the current generation is unusable.
    pub(super) async fn write_frames(&self, replica: &DiskReplica, rewrite: &IndexRewrite) -> Option<StoredFrames> {
        let old_file = self.index_reader.get_index_file(replica);
        let file = IndexFile { generation: old_file.generation + 1, ..old_file };
        let mut writer = PackedWriter { io: &self.io, replica, file, buffer: Vec::new(), offset: 0 };
        let mut frames = StoredFrames::default();
        let mut groups = &rewrite.groups[..];
        let mut has_failed = false;
        while !groups.is_empty() && !replica.is_deleted() {
            let mut step_bytes = 0;
            let has_capacity = |(_, _, history): &&(_, _, GroupHistory)| {
                let frame_bytes = history.frame.map_or(0, |frame| frame.length.into());
                let new_bytes = step_bytes + frame_bytes + history.get_change_count() * ENCODED_CHANGE_BYTES;
                std::mem::replace(&mut step_bytes, new_bytes) < STEP_BYTES
            };
            let (step, rest) = groups.split_at(groups.iter().take_while(has_capacity).count());
            for ((index, ..), body) in step.iter().zip(self.encode_groups(old_file, step).await) {
                match body {
                    Ok(body) => frames.groups.push(writer.push_frame(|frame| file.get_group_key(*index, frame), &body)),
                    Err(cause) => {
                        has_failed = true;
                        self.handle_unusable_frame(replica, *index, cause);
                    }
                }
            }
            writer.write_buffer(false).await;
            groups = rest;
        }
        if has_failed || replica.is_deleted() {
            return None;
        }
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
    async fn encode_groups(
        &self,
        file: IndexFile,
        groups: &[(GroupIndex, GroupSummary, GroupHistory)],
    ) -> Vec<Result<Bytes, FormatError>> {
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
