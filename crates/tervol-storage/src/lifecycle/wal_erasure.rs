//! Overwrites the released part of the WAL, so that it keeps no copy of discarded data.
//!
//! Invariant: only bytes before the tail of both manifest copies are overwritten, and never while a batch reuses them. No
//! replay reads those, so a crash needs no record of an erasure: every start requests a new one.

use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;

use crate::context::StoreContext;
use crate::disk::{Direction, DiskOperation, PAGE_SIZE, allocate_zeroed_buffer};
use crate::error::StoreError;
use crate::file_name::FileName;
use crate::io::{Io, Throttle};
use crate::manifest::ManifestWriter;
use crate::options::StoreOptions;
use crate::replica::ReplicaRegistry;
use crate::runtime::Runtime;
use crate::wal::{Wal, WalStatus};
use crate::write::LogWriter;

/// Not zero, because `format_if_empty` takes a WAL that starts with zeros for an unused one.
const FILL_BYTE: u8 = 0xff;
const MAX_WRITE_SIZE: usize = 256 << 10;
/// The boot that follows the formatting. Its WAL has no earlier content.
const FIRST_BOOT_GENERATION: u64 = 1;

pub(crate) struct WalEraser {
    options: Rc<StoreOptions>,
    runtime: Rc<Runtime>,
    wal: Rc<Wal>,
    replicas: Rc<ReplicaRegistry>,
    throttle: Rc<Throttle>,
    io: Rc<Io>,
    log: Rc<LogWriter>,
    manifest: Rc<ManifestWriter>,
    /// The end of the batches of earlier boots.
    boot_position: u64,
}

impl WalEraser {
    pub fn new(context: &StoreContext, log: Rc<LogWriter>, manifest: Rc<ManifestWriter>) -> Self {
        let StoreContext { options, runtime, wal, replicas, throttle, io, .. } = context.clone();
        let boot_position = wal.get_status().durable_position;
        Self { options, runtime, wal, replicas, throttle, io, log, manifest, boot_position }
    }

    /// All positions of an erasure are those of the batches that will reuse the bytes, so they lie between the head and one
    /// ring after the tail.
    pub async fn run_erasures(self) {
        let WalStatus { boot_generation, capacity_bytes, .. } = self.wal.get_status();
        let mut erased_position = 0;
        if boot_generation == FIRST_BOOT_GENERATION {
            erased_position = capacity_bytes;
        } else {
            self.wal.request_erasure();
        }
        loop {
            self.runtime.wait_until(|| self.wal.take_erasure_request()).await;
            let end_position = self.release_logged_entries().await + capacity_bytes;
            while let Err(error) = self.erase_positions(erased_position..end_position).await {
                tracing::warn!(%error, "cannot erase the released part of the WAL yet");
                self.runtime.sleep(self.options.checkpoint_interval).await;
            }
            erased_position = end_position;
        }
    }

    /// Waits for the regular checkpoints of all entries so far, and returns a position after them that the tail has reached.
    async fn release_logged_entries(&self) -> u64 {
        let last_ticket = self.wal.get_status().last_ticket;
        self.runtime.wait_until(|| self.wal.get_status().durable_ticket >= last_ticket).await;
        // The delay joins successive requests, and lets a busy WAL overwrite itself.
        self.runtime.sleep(self.options.get_erasure_delay()).await;
        let position = self.wal.get_status().durable_position;
        // Without a later batch, a start from stale manifest copies would take the erased batches for the end of the log.
        // This boot's copies record `boot_position`. A mere start writes none, because an old disk is recognized by its position.
        if position > self.boot_position {
            self.wal.require_witness();
            self.runtime.wait_until(|| self.wal.get_status().durable_position > position).await;
        }
        self.runtime.wait_until(|| self.replicas.find_first_wal_pin().is_none_or(|pin| pin >= position)).await;
        while self.wal.get_status().tail < position {
            self.manifest.commit_manifest().await;
        }
        position
    }

    /// Proceeds from the end toward the head, so that a batch can only meet the last write. Fails only for lack of space.
    async fn erase_positions(&self, mut positions: Range<u64>) -> Result<(), StoreError> {
        let capacity_bytes = self.wal.get_status().capacity_bytes;
        let mut fill = allocate_zeroed_buffer(MAX_WRITE_SIZE);
        fill.fill(FILL_BYTE);
        let fill = fill.freeze();
        while positions.end > positions.start.max(self.wal.get_status().head) {
            let max_size =
                MAX_WRITE_SIZE.min(self.throttle.get_background_page_count(Direction::Write).max(1) * PAGE_SIZE);
            let turn_start = (positions.end - 1) / capacity_bytes * capacity_bytes;
            let start = positions.end.saturating_sub(max_size as u64).max(turn_start).max(positions.start);
            let write = self.overwrite_positions(start..positions.end, &fill);
            match self.io.run_bulk_write(FileName::Wal, (positions.end - start) as usize, write).await {
                Err(error) if error.is_out_of_space() => return Err(error),
                result => self.runtime.require_success(result).await,
            }
            positions.end = start;
        }
        let flush = self.io.get_disk().execute(DiskOperation::Flush { file: FileName::Wal });
        self.runtime.require_success(flush.await).await;
        Ok(())
    }

    /// Skips the part of `positions` that the head has passed.
    async fn overwrite_positions(&self, positions: Range<u64>, fill: &Bytes) -> Result<(), StoreError> {
        let WalStatus { head, capacity_bytes, .. } = self.wal.get_status();
        let start = positions.start.max(head);
        if start >= positions.end {
            return Ok(());
        }
        self.wal.set_head_limit(Some(start));
        let write = (start % capacity_bytes, fill.slice(..(positions.end - start) as usize));
        let result = self.io.get_disk().write_all(FileName::Wal, std::iter::once(write)).await;
        self.wal.set_head_limit(None);
        self.log.submit_wal_batches();
        result
    }
}
