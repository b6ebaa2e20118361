//! Reads the frames and the log of an index file.

use std::mem::take;
use std::ops::Range;
use std::rc::Rc;

use bytes::{Bytes, BytesMut};
use tervol_protocol::{DiskId, ReplicaId};

use super::format::{IndexFile, IndexItem};
use crate::context::StoreContext;
use crate::disk::{PAGE_BYTES, PAGE_SIZE};
use crate::error::{FormatError, MAX_READ_ATTEMPT_COUNT};
use crate::frame::{BodyDecoder, FormatVersion, FrameChecksum, FrameKey, FrameLocation};
use crate::geometry::MAX_BACKGROUND_PAGE_COUNT;
use crate::io::{Io, IoClass};
use crate::replica::{DiskReplica, IndexExtent, PendingRecord, ReplicaState};

const READ_AHEAD_BYTES: u64 = 4 << 20;

pub(crate) struct IndexReader {
    disk_id: DiskId,
    io: Rc<Io>,
    decode_items: BodyDecoder<Vec<IndexItem>>,
}

impl IndexReader {
    pub fn new(context: &StoreContext, decode_items: BodyDecoder<Vec<IndexItem>>) -> Rc<Self> {
        let StoreContext { disk_id, io, .. } = context.clone();
        Rc::new(Self { disk_id, io, decode_items })
    }

    pub fn get_index_file(&self, replica: &DiskReplica) -> IndexFile {
        let generation = replica.get_index_extent().generation;
        IndexFile { disk_id: self.disk_id, replica_id: replica.id, generation }
    }

    /// Returns `None` if the range is unreadable.
    pub async fn read_index_range(&self, file: IndexFile, range: Range<u64>, class: IoClass) -> Option<Bytes> {
        let mut offset = range.start / PAGE_BYTES * PAGE_BYTES;
        let end_offset = range.end.next_multiple_of(PAGE_BYTES);
        let mut data = BytesMut::new();
        while offset < end_offset {
            let length = (end_offset - offset).min(MAX_BACKGROUND_PAGE_COUNT as u64 * PAGE_BYTES);
            data.extend_from_slice(&self.io.read_file(class, file.get_name(), offset, length as usize).await?);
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
    ) -> Result<(FormatVersion, Bytes), FormatError> {
        let mut result = Err(FormatError::Unreadable);
        for _ in 0..MAX_READ_ATTEMPT_COUNT {
            let data = self.read_index_range(file, frame.offset..frame.get_end(), class).await;
            result = data.ok_or(FormatError::Unreadable).and_then(|data| {
                let (version, body) = key.parse_current_body(&data, frame.checksum)?;
                Ok((version, data.slice_ref(body)))
            });
            if result.is_ok() {
                break;
            }
        }
        result
    }

    /// Loads the intact frames of the log that `state.index_extent` names into `state`.
    pub async fn read_index_log(&self, replica_id: ReplicaId, state: &mut ReplicaState) -> Result<(), FormatError> {
        let extent = state.index_extent;
        let visit_item = |offset, item| load_item(state, item, offset >= extent.checkpoint_offset);
        let result = self.scan_index_log(replica_id, extent, visit_item).await;
        if result.is_err() {
            let file = IndexFile { disk_id: self.disk_id, replica_id, generation: extent.generation };
            self.salvage_group_frames(file, extent.log_offset, &mut state.map).await;
        }
        result.map(|checksum| state.index_extent.log_checksum = checksum)
    }

    /// Passes each item of the valid frames to `visit_item`, with the offset of its frame. Returns the checksum of the
    /// log, or the first damage.
    pub async fn scan_index_log(
        &self,
        replica_id: ReplicaId,
        extent: IndexExtent,
        mut visit_item: impl FnMut(u64, IndexItem),
    ) -> Result<FrameChecksum, FormatError> {
        let mut checksum = FrameChecksum::default();
        let file = extent.get_file(replica_id);
        let mut result = Ok(());
        let mut offset = extent.log_offset;
        // `buffer[start..]` holds the file from `offset` on.
        let mut buffer = Vec::new();
        let mut start = 0;
        while offset < extent.length {
            let read_offset = offset + (buffer.len() - start) as u64;
            let key = extent.get_key(self.disk_id, replica_id, offset);
            let size = match key.decode(&buffer[start..], self.decode_items) {
                Ok((items, frame_size)) if items.iter().all(|item| item.is_well_formed(extent)) => {
                    items.into_iter().for_each(|item| visit_item(offset, item));
                    checksum = checksum.append_frame(&buffer[start..]);
                    frame_size
                }
                Err(FormatError::Truncated) if read_offset < extent.length => {
                    if result.is_err() && !matches!(self.io.get_disk().find_data(file, read_offset).await, Ok(Some(_)))
                    {
                        break;
                    }
                    buffer.drain(..take(&mut start));
                    let length = READ_AHEAD_BYTES.min(extent.length - read_offset);
                    if !self.io.get_disk().read_chunks(file, read_offset, length as usize, &mut buffer).await {
                        result = result.and(Err(FormatError::Unreadable));
                    }
                    continue;
                }
                // Frames start at page boundaries, and the salt makes one valid only at its own offset.
                invalid_frame => {
                    result = result.and(invalid_frame.and(Err(FormatError::Malformed)));
                    PAGE_SIZE
                }
            };
            start += size;
            offset += size as u64;
        }
        result.and(extent.log_checksum.verify_checksum(checksum)).and(Ok(checksum))
    }
}

fn load_item(state: &mut ReplicaState, item: IndexItem, is_last_checkpoint: bool) {
    let map = &mut state.map;
    let catalog = &state.metadata.volume_state.catalog;
    match item {
        IndexItem::Changes(changes) => {
            changes.into_iter().for_each(|(region, change)| map.replay_change(region, change, catalog));
        }
        IndexItem::Root { layers, allocated_regions, free_slots } => {
            map.restore_root(layers, allocated_regions, catalog);
            map.allocator.set_slot_frames(free_slots);
        }
        IndexItem::GroupFrames(frames) => {
            frames
                .into_iter()
                .for_each(|(index, frame)| map.update_group(index, |group| group.history.frame = Some(frame)));
        }
        IndexItem::GroupChecksums(checksums) => {
            for (index, checksum) in checksums {
                map.update_group(index, |group| {
                    group.history.frame.iter_mut().for_each(|frame| frame.checksum = checksum)
                });
            }
        }
        IndexItem::SlotChecksums(checksums) => {
            checksums.into_iter().for_each(|(section, checksum)| map.allocator.set_slot_checksum(section, checksum));
        }
        IndexItem::GroupSummaries(summaries) => {
            for (index, summary) in summaries {
                map.update_group(index, |group| {
                    group.summary = summary;
                    // No summary in a log is older than the frames that precede the log.
                    if group.history.frame.is_some() {
                        group.history.frame_max_stamp.get_or_insert(summary.max_stamp);
                    }
                });
            }
        }
        IndexItem::FrameReferences(references) => {
            references.into_iter().for_each(|reference| map.restore_frame_reference(reference));
        }
        IndexItem::Summary(summary) => map.restore_summary(*summary),
        IndexItem::Record(record) if is_last_checkpoint => {
            state.unapplied.push_back(PendingRecord { record, redirect: None })
        }
        IndexItem::RedirectedRecord(write) if is_last_checkpoint => {
            state.unapplied.push_back(PendingRecord::from_recovered_write(write))
        }
        IndexItem::Record(_) | IndexItem::RedirectedRecord(_) => {}
    }
}
