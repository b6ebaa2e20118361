//! Finds the frames of the groups in an index file whose log has lost their locations.

use super::format::IndexFile;
use super::reader::IndexReader;
use crate::frame::{FrameLocation, HEADER_SIZE};
use crate::io::IoClass;
use crate::map::{BlockMap, END_GROUP, GroupContent, GroupIndex};

impl IndexReader {
    /// The frames are packed in ascending order before `log_offset`. The search ends at the first damaged header.
    pub async fn salvage_group_frames(&self, file: IndexFile, log_offset: u64, map: &mut BlockMap) {
        let mut offset = 0;
        let mut first_index = 0;
        while offset < log_offset
            && let Some((index, frame)) = self.identify_group_frame(file, offset, first_index).await
            && frame.get_end() <= log_offset
        {
            offset = frame.get_end();
            first_index = index + 1;
            let body = self.read_frame_body(file, file.get_group_key(index, frame), frame, IoClass::Guest).await;
            if let Some(content) = body.ok().and_then(|(version, body)| GroupContent::decode(version, &body)) {
                map.restore_group_frame(index, frame, &content);
            }
        }
    }

    /// The group is part of the salt, so only its own index makes the header valid.
    async fn identify_group_frame(
        &self,
        file: IndexFile,
        offset: u64,
        first_index: GroupIndex,
    ) -> Option<(GroupIndex, FrameLocation)> {
        let header = self.read_index_range(file, offset..offset + HEADER_SIZE as u64, IoClass::Guest).await?;
        (first_index..END_GROUP).find_map(|index| {
            let key = file.get_group_key(index, FrameLocation { offset, ..Default::default() });
            let body_length = key.parse_header(&header).ok()?.body_size;
            let length = u32::try_from(HEADER_SIZE + body_length).ok()?;
            Some((index, FrameLocation { offset, length, ..Default::default() }))
        })
    }
}
