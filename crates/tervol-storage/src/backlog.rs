//! One file with the applied records that absent members lack, for all replicas of a store.
//!
//! Invariant: a read returns exactly the records that were written to its frame, or nothing. The file has no name, and is
//! never flushed or recovered. No error in it is fatal, because a lost frame only causes an eviction.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use rangemap::RangeSet;
use tervol_protocol::{DiskId, Record};

use crate::context::StoreContext;
use crate::disk::DiskOperation;
use crate::file_name::FileName;
use crate::frame::{FrameChecksum, FrameKey, compute_encoded_size, decode_compact, get_padded_size};
use crate::io::{HolePuncher, Io, IoClass};
use crate::runtime::Runtime;
use crate::space::{MAX_PUNCH_BYTES, SpaceAccount};

const PUNCH_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Its space is reused or freed once it is dropped.
pub struct BacklogFrame {
    bytes: Range<u64>,
    /// Unique within the file, so that an earlier frame in the same range is invalid.
    key: FrameKey,
    dead_ranges: Rc<RefCell<RangeSet<u64>>>,
}

impl Drop for BacklogFrame {
    fn drop(&mut self) {
        self.dead_ranges.borrow_mut().insert(self.bytes.clone());
    }
}

pub(crate) struct BacklogFile {
    disk_id: DiskId,
    runtime: Rc<Runtime>,
    space: Rc<SpaceAccount>,
    io: Rc<Io>,
    puncher: Rc<HolePuncher>,
    is_open: futures::lock::Mutex<bool>,
    frame_count: Cell<u64>,
    /// The ranges that may take space: the frames, `dead_ranges` and the range that is being punched.
    allocated_ranges: RefCell<RangeSet<u64>>,
    dead_ranges: Rc<RefCell<RangeSet<u64>>>,
}

impl BacklogFile {
    pub fn new(context: &StoreContext) -> Rc<Self> {
        let StoreContext { disk_id, runtime, space, io, puncher, .. } = context.clone();
        Rc::new(Self {
            disk_id,
            runtime,
            space,
            io,
            puncher,
            is_open: Default::default(),
            frame_count: Cell::default(),
            allocated_ranges: RefCell::default(),
            dead_ranges: Rc::default(),
        })
    }

    /// Prefers a dead range, which needs no new space.
    fn allocate_frame(&self, length: u64) -> Option<BacklogFrame> {
        let find_start = |range: &Range<u64>| (range.end - range.start >= length).then_some(range.start);
        let dead_start = self.dead_ranges.borrow().iter().find_map(find_start);
        let start = match dead_start {
            Some(start) => start,
            None if !self.space.get_budget().can_grow_backlog_file(length) => return None,
            None => {
                self.space.change_backlog_file_bytes(length as i64);
                let start = self.allocated_ranges.borrow().gaps(&(0..u64::MAX)).find_map(|gap| find_start(&gap));
                start.expect("the last gap is unbounded")
            }
        };
        let bytes = start..start + length;
        self.dead_ranges.borrow_mut().remove(bytes.clone());
        self.allocated_ranges.borrow_mut().insert(bytes.clone());
        self.frame_count.update(|count| count + 1);
        let key = FrameKey { magic: *b"TVBL", salt: [self.disk_id.0, self.frame_count.get(), start, 0] };
        Some(BacklogFrame { bytes, key, dead_ranges: self.dead_ranges.clone() })
    }

    async fn open_file(&self) -> Option<()> {
        let mut is_open = self.is_open.lock().await;
        if !*is_open {
            let result =
                self.io.get_disk().execute(DiskOperation::Open { file: FileName::Backlog, should_create: true });
            result.await.inspect_err(|error| tracing::warn!(%error, "cannot create the backlog file")).ok()?;
            *is_open = true;
        }
        Some(())
    }

    pub async fn write_frame(self: Rc<Self>, records: Vec<Arc<Record>>) -> Option<Rc<BacklogFrame>> {
        self.open_file().await?;
        let length = get_padded_size(compute_encoded_size(&records));
        let frame = self.allocate_frame(length as u64)?;
        // A computation on another thread could wait behind those of a rebuild, while the records take the guests' memory.
        let data = frame.key.encode_pooled(&records, length);
        let result = self.io.write_unflushed(FileName::Backlog, frame.bytes.start, data).await;
        result.inspect_err(|error| tracing::warn!(%error, "cannot extend a backlog")).ok()?;
        Some(Rc::new(frame))
    }

    pub async fn read_frame(self: Rc<Self>, frame: Rc<BacklogFrame>) -> Option<Vec<Arc<Record>>> {
        let (key, Range { start, end }) = (frame.key, frame.bytes.clone());
        let data = self.io.read_file(IoClass::Bulk, FileName::Backlog, start, (end - start) as usize).await?;
        let decode_records = move || decode_compact(key.parse_current_body(&data, FrameChecksum::UNKNOWN)?.1);
        let result = self.io.compute(decode_records).await;
        result.inspect_err(|error| tracing::warn!(%error, offset = start, "a backlog frame is damaged")).ok()
    }

    /// Frees the dead ranges. One that cannot be punched is kept for reuse.
    pub async fn run_reclamation(self: Rc<Self>) {
        loop {
            self.runtime.wait_until(|| !self.dead_ranges.borrow().is_empty()).await;
            self.puncher.wait_for_punch_turn().await;
            let Some(Range { start, end }) = self.dead_ranges.borrow().first().cloned() else { continue };
            let bytes = start..end.min(start + MAX_PUNCH_BYTES);
            let length = bytes.end - start;
            self.dead_ranges.borrow_mut().remove(bytes.clone());
            if self.puncher.punch_hole(FileName::Backlog, start, length).await {
                self.allocated_ranges.borrow_mut().remove(bytes);
                self.space.change_backlog_file_bytes(-(length as i64));
            } else {
                self.dead_ranges.borrow_mut().insert(bytes);
                self.runtime.sleep(PUNCH_RETRY_INTERVAL).await;
            }
        }
    }
}
