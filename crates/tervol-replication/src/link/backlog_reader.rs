//! The frames of a backlog that one replay holds in memory.
//!
//! Invariant: they are consecutive, and the first has the record after the backup's last acknowledgment. So a replay that has any
//! frame can progress, however little memory the others leave.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use tervol_protocol::{Lsn, Record};

use crate::log::Log;
use crate::{Context, Job, JobTag};

/// The replays of a server together read ahead by this fraction of `server_retention_bytes`.
const SERVER_SHARE_DIVISOR: u64 = 8;

struct LoadedFrame {
    lsns: RangeInclusive<Lsn>,
    size_bytes: u64,
    /// Empty while the frame is being read.
    records: Vec<Arc<Record>>,
}

#[derive(Default)]
pub(super) struct BacklogReader {
    frames: VecDeque<LoadedFrame>,
}

impl BacklogReader {
    pub fn get_size_bytes(&self) -> u64 {
        self.frames.iter().map(|frame| frame.size_bytes).sum()
    }

    /// Drops the frames through `acknowledged_lsn`, and reads the next ones. A replay that `is_urgent` gets two frames in any case.
    pub fn read_ahead(&mut self, log: &Log, context: &mut Context, acknowledged_lsn: Lsn, is_urgent: bool) {
        let other_bytes = context.server.memory.get_total().replay_bytes.saturating_sub(self.get_size_bytes());
        while self.frames.pop_front_if(|frame| *frame.lsns.end() <= acknowledged_lsn).is_some() {}
        let limits = context.server.limits;
        let max_bytes = (limits.server_retention_bytes / SERVER_SHARE_DIVISOR).saturating_sub(other_bytes);
        while self.get_size_bytes() < max_bytes.min(limits.window_bytes / 2) || is_urgent && self.frames.len() < 2 {
            let lsn = self.frames.back().map_or(acknowledged_lsn, |frame| *frame.lsns.end()).next();
            let Some(frame) = log.find_backlog_frame(lsn).filter(|_| lsn <= log.get_floor_lsn()) else { return };
            let Some(handle) = frame.handle.clone() else { return };
            let (lsns, size_bytes) = (frame.get_lsns(), frame.get_size_bytes());
            context.server.counters.backlog_bytes_read += size_bytes;
            context.io.start_job(JobTag::BacklogRead { lsns: lsns.clone() }, Job::ReadBacklog(handle));
            self.frames.push_back(LoadedFrame { lsns, size_bytes, records: Vec::new() });
        }
    }

    pub fn insert_records(&mut self, lsns: &RangeInclusive<Lsn>, records: &[Arc<Record>]) {
        if let Some(frame) = self.frames.iter_mut().find(|frame| frame.lsns == *lsns) {
            frame.records = records.to_vec();
        }
    }

    pub fn find_record(&self, lsn: Lsn) -> Option<&Arc<Record>> {
        let frame = self.frames.iter().find(|frame| frame.lsns.contains(&lsn))?;
        frame.records.get((lsn.0 - frame.lsns.start().0) as usize)
    }
}
