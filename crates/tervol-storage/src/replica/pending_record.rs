//! A record between its arrival and its application.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use tervol_protocol::{Record, RecordBody};

use crate::wal::RedirectedWrite;

#[derive(Clone)]
pub(crate) struct PendingRecord {
    /// During WAL replay, the body of a redirected write is a placeholder.
    pub record: Arc<Record>,
    pub redirect: Option<Rc<Redirect>>,
}

impl PendingRecord {
    pub fn iter_chunks(&self) -> impl Iterator<Item = u32> {
        self.redirect.iter().flat_map(|redirect| redirect.write.iter_chunks())
    }

    /// Recovery reads the data only if the record stays unapplied.
    pub fn from_recovered_write(write: Arc<RedirectedWrite>) -> Self {
        let record = Arc::new(Record { position: write.position, body: RecordBody::Omitted });
        let redirect = Redirect { write, has_succeeded: Cell::new(Some(true)), pin_sequence: Cell::default() };
        Self { record, redirect: Some(Rc::new(redirect)) }
    }
}

/// The write of a record's data to chunks.
pub(crate) struct Redirect {
    pub write: Arc<RedirectedWrite>,
    /// `None` while the chunks are being written.
    has_succeeded: Cell<Option<bool>>,
    /// Of the reader that is registered until the disk writes have ended.
    pub pin_sequence: Cell<u64>,
}

impl Redirect {
    pub fn new(write: RedirectedWrite) -> Self {
        Self { write: Arc::new(write), has_succeeded: Cell::new(None), pin_sequence: Cell::default() }
    }

    pub fn is_finished(&self) -> bool {
        self.has_succeeded.get().is_some()
    }

    /// Only the first call has an effect.
    pub fn finish(&self, has_succeeded: bool) {
        self.has_succeeded.update(|outcome| outcome.or(Some(has_succeeded)));
    }

    pub fn is_written(&self) -> bool {
        self.has_succeeded.get() == Some(true)
    }
}
