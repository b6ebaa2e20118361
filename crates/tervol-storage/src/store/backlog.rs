//! The part of the public interface that keeps applied records for absent members.

use std::rc::Rc;
use std::sync::Arc;

use tervol_protocol::Record;

use super::Store;
use crate::backlog::BacklogFrame;

impl Store {
    /// Resolves with `None` if the backlogs have reached their share of the disk, or after any I/O error. It never waits for space.
    pub fn write_backlog_frame(
        &self,
        records: Vec<Arc<Record>>,
    ) -> impl Future<Output = Option<Rc<BacklogFrame>>> + use<> {
        self.engine.backlog_file.clone().write_frame(records)
    }

    /// Resolves with `None` if the frame is unreadable or damaged.
    pub fn read_backlog_frame(
        &self,
        frame: Rc<BacklogFrame>,
    ) -> impl Future<Output = Option<Vec<Arc<Record>>>> + use<> {
        self.engine.backlog_file.clone().read_frame(frame)
    }
}
