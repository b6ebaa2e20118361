//! Recognizes sequential streams, whose writes are redirected to one chunk per region, part by part.
//!
//! A chunk is open while its stream may add a part. Each part is written before its record commits, so nothing else may
//! write, punch or free an open chunk, or one with unapplied parts. It therefore becomes a home only with its last part.

use std::collections::VecDeque;
use std::ops::Range;

use tervol_protocol::{Record, RecordBody};

use super::ReplicaState;
use crate::geometry::{Region, get_blocks, get_region};

/// The limit per replica. The least recently extended one is evicted first.
const MAX_STREAM_COUNT: usize = 16;

pub(crate) struct Stream {
    /// What the stream has written so far.
    pub blocks: Range<u64>,
    /// Holds the blocks before `blocks.end` in the region of that block.
    pub open_chunk: Option<u32>,
}

#[derive(Default)]
pub(crate) struct Streams(VecDeque<Stream>);

impl Streams {
    /// Removes the stream that `record` continues. Closes each other chunk whose parts `record` could make dead, or
    /// separate from the next part by a snapshot.
    pub fn take_continued_stream(&mut self, record: &Record) -> Option<Stream> {
        let position = self.0.iter().position(
            |stream| matches!(record.body, RecordBody::Write { first_block, .. } if first_block == stream.blocks.end),
        );
        let continued_stream = position.and_then(|position| self.0.remove(position));
        self.close_chunks(|region, _| match record.body {
            RecordBody::CreateSnapshot { .. } | RecordBody::DeleteSnapshot { .. } => true,
            _ => record.overlaps_blocks(&get_blocks(region)),
        });
        continued_stream
    }

    pub fn insert_stream(&mut self, stream: Stream) {
        if self.0.len() == MAX_STREAM_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(stream);
    }

    pub fn has_open_chunk(&self, region: Region) -> bool {
        self.0.iter().any(|stream| stream.open_chunk.is_some() && get_region(stream.blocks.end) == region)
    }

    /// Must precede freeing or punching chunks of `region`.
    pub fn close_region(&mut self, region: Region) {
        self.close_chunks(|other, _| other == region);
    }

    /// `is_selected` receives the region and the chunk.
    pub fn close_chunks(&mut self, is_selected: impl Fn(Region, u32) -> bool) {
        for stream in &mut self.0 {
            stream.open_chunk.take_if(|chunk| is_selected(get_region(stream.blocks.end), *chunk));
        }
    }
}

impl ReplicaState {
    /// While this is true, no chunk of `region` may be freed or punched.
    pub fn has_unapplied_part(&self, region: Region) -> bool {
        let mut redirects = self.iter_pending_records().filter_map(|pending| pending.redirect.as_ref());
        redirects.any(|redirect| redirect.write.has_part(region))
    }

    /// Has the rest of each chunk punched that no stream is filling. The streams of an idle replica count as ended.
    pub fn queue_abandoned_stream_chunks(&mut self, is_idle: bool) {
        let mut gaps = std::mem::take(&mut self.map.gaps);
        gaps.end_streams(|region| is_idle || !self.streams.has_open_chunk(region) && !self.has_unapplied_part(region));
        self.map.gaps = gaps;
    }
}
