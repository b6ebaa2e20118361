//! The disk tier of a log: applied records that an absent member lacks.
//!
//! Invariant: the frames are consecutive and a record leaves memory only once its frame is stored or no
//! follower needs it. Any failure discards all frames, so a replay never skips a record.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use tervol_protocol::{Lsn, Position, REGION_BYTES};

use super::Log;
use crate::{Context, FrameHandle, Job, JobOutput, JobTag};

/// The limit is a quarter of the volume's data, and at least this.
const MIN_LIMIT_BYTES: u64 = 64 << 20;
const LIMIT_DIVISOR: u64 = 4;
/// While the server is short of memory, frames are this many times smaller.
const SMALL_FRAME_DIVISOR: u64 = 16;

/// A record, and the cumulative size of the log through it.
#[derive(Clone, Copy, Default)]
pub(super) struct Boundary {
    pub position: Position,
    pub offset: u64,
}

pub(crate) struct Frame {
    start: Boundary,
    end: Boundary,
    /// `None` while the frame is being written.
    pub handle: Option<FrameHandle>,
}

impl Frame {
    pub fn get_lsns(&self) -> RangeInclusive<Lsn> {
        self.start.position.lsn.next()..=self.end.position.lsn
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.end.offset - self.start.offset
    }

    /// Assumes that all records of the frame have the same size.
    pub(super) fn estimate_offset(&self, lsn: Lsn) -> u64 {
        let count_records = |lsn: Lsn| lsn.0.saturating_sub(self.start.position.lsn.0);
        self.start.offset + self.get_size_bytes() * count_records(lsn) / count_records(self.end.position.lsn)
    }
}

#[derive(Default)]
pub(super) struct Backlog {
    frames: VecDeque<Frame>,
    /// The number of leading `frames` that have a handle.
    stored_count: usize,
    /// A discarded backlog has ended here. A new one is useless to a follower that is behind it.
    lost_lsn: Lsn,
}

impl Backlog {
    pub fn find_floor(&self) -> Option<Boundary> {
        self.frames.front().map(|frame| frame.start)
    }

    fn find_index(&self, lsn: Lsn) -> usize {
        self.frames.partition_point(|frame| frame.end.position.lsn < lsn)
    }

    /// Returns the first frame that ends at `lsn` or later.
    pub fn find_frame(&self, lsn: Lsn) -> Option<&Frame> {
        self.frames.get(self.find_index(lsn))
    }

    pub fn release_through(&mut self, lsn: Lsn) {
        let released_count = self.frames.partition_point(|frame| frame.end.position.lsn <= lsn);
        self.frames.drain(..released_count);
        self.stored_count = self.stored_count.saturating_sub(released_count);
        self.count_stored_frames();
    }

    /// Writes may complete in any order.
    fn count_stored_frames(&mut self) {
        self.stored_count += self.frames.range(self.stored_count..).take_while(|frame| frame.handle.is_some()).count();
    }
}

/// Returns the size of the log that a replica may keep for an absent member.
pub(crate) fn compute_backlog_limit(context: &Context) -> u64 {
    let data_bytes = context.io.count_allocated_regions() * REGION_BYTES;
    (data_bytes / LIMIT_DIVISOR).max(MIN_LIMIT_BYTES).min(context.server.limits.max_backlog_bytes)
}

impl Log {
    /// Returns the position before the first record that is in memory or in the backlog.
    pub fn get_backlog_floor(&self) -> Position {
        self.backlog.find_floor().map_or(self.floor, |floor| floor.position)
    }

    pub fn has_backlog(&self) -> bool {
        !self.backlog.frames.is_empty()
    }

    /// Returns the size of the backlog's frames.
    #[cfg(feature = "test-util")]
    pub fn count_backlog_bytes(&self) -> u64 {
        self.backlog.frames.iter().map(Frame::get_size_bytes).sum()
    }

    /// Returns the frame that has the record at `lsn`.
    pub fn find_backlog_frame(&self, lsn: Lsn) -> Option<&Frame> {
        self.backlog.find_frame(lsn).filter(|frame| frame.get_lsns().contains(&lsn))
    }

    /// Returns the LSN through which a follower that reads the backlog needs no record in memory.
    pub fn get_stored_lsn(&self) -> Lsn {
        let index = self.backlog.stored_count.checked_sub(1);
        index.map_or(Lsn(0), |index| self.backlog.frames[index].end.position.lsn)
    }

    /// Writes the full frames of the applied records after `required_lsn`, and with `is_partial_frame_due` also the rest. Returns
    /// false, and keeps no frame, if a follower at `required_lsn` cannot be served within the limits.
    pub fn extend_backlog(&mut self, context: &mut Context, required_lsn: Lsn, is_partial_frame_due: bool) -> bool {
        if required_lsn < self.backlog.lost_lsn {
            return false;
        }
        let server = &*context.server;
        if !server.has_backlog_space
            || self.count_bytes(required_lsn, self.applied_lsn) > compute_backlog_limit(context)
        {
            self.discard_backlog(context);
            return false;
        }
        let frame_bytes = server.limits.backlog_frame_bytes;
        let is_memory_low = server.memory.get_total().retained_bytes > server.limits.server_retention_bytes / 4;
        loop {
            let last_frame = self.backlog.frames.back();
            let start_lsn = last_frame.map_or(required_lsn.max(self.floor.lsn), |frame| frame.end.position.lsn);
            // Records accumulate while a write is in flight.
            let min_bytes = match self.backlog.stored_count == self.backlog.frames.len() {
                true if is_partial_frame_due => 1,
                true if is_memory_low => frame_bytes.div_ceil(SMALL_FRAME_DIVISOR),
                _ => frame_bytes,
            };
            if self.count_bytes(start_lsn, self.applied_lsn) < min_bytes {
                return true;
            }
            let mut lsns = (start_lsn.0 + 1..self.applied_lsn.0).map(Lsn);
            let end_lsn = lsns.find(|lsn| self.count_bytes(start_lsn, *lsn) >= frame_bytes);
            self.write_frame(context, start_lsn, end_lsn.unwrap_or(self.applied_lsn));
        }
    }

    fn write_frame(&mut self, context: &mut Context, start_lsn: Lsn, end_lsn: Lsn) {
        let [start, end] =
            [start_lsn, end_lsn].map(|lsn| Boundary { position: self.get_position(lsn), offset: self.get_offset(lsn) });
        let frame = Frame { start, end, handle: None };
        context.server.counters.backlog_bytes_written += frame.get_size_bytes();
        let job = Job::WriteBacklog(self.iter_records(start_lsn, end_lsn).cloned().collect());
        context.io.start_job(JobTag::BacklogWrite { lsns: frame.get_lsns() }, job);
        self.backlog.frames.push_back(frame);
    }

    /// Handles the end of a write of the frame with `lsns`, or a failed read. It ignores a frame that was released meanwhile.
    pub fn handle_frame_result(&mut self, context: &mut Context, lsns: &RangeInclusive<Lsn>, output: JobOutput) {
        let index = self.backlog.find_index(*lsns.end());
        let Some(frame) = self.backlog.frames.get_mut(index).filter(|frame| frame.get_lsns() == *lsns) else { return };
        let JobOutput::BacklogFrame(handle) = output else { return self.discard_backlog(context) };
        frame.handle = Some(handle);
        self.backlog.count_stored_frames();
    }

    fn discard_backlog(&mut self, context: &mut Context) {
        context.server.counters.backlogs_lost += 1;
        self.backlog = Backlog { lost_lsn: self.applied_lsn, ..Backlog::default() };
    }
}
