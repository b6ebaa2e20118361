//! Adds entries and commit markers to the WAL, and writes its batches.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tervol_protocol::{RecordBody, ReplicaId};

use super::queue::LogWriter;
use crate::error::StoreError;
use crate::file_name::FileName;
use crate::wal::{WalEntry, WalTicket};

/// From the completion of the last batch to the batch that witnesses it.
const WITNESS_DELAY: Duration = Duration::from_millis(100);

impl LogWriter {
    /// Bypasses the queue of the replica.
    pub fn log_entry(&self, replica_id: ReplicaId, entry: WalEntry) -> WalTicket {
        // With the marker first, a recovery finds no more unapplied records than the replica had at this append.
        if matches!(entry, WalEntry::Append(_) | WalEntry::AppendRedirected(_)) {
            self.queue_commit_marker(replica_id);
        }
        // No guest waits for a proof, whose records would otherwise keep an idle rebuild's I/O shallow.
        if !matches!(&entry, WalEntry::Append(record) if matches!(record.body, RecordBody::Digest { .. })) {
            self.throttle.record_foreground_request();
        }
        let (ticket, entry_bytes) = self.wal.push_entry(replica_id, entry);
        let wal_bytes = self.wal.get_status().capacity_bytes;
        if entry_bytes > wal_bytes / 2 {
            self.runtime.report_fatal_error(StoreError::EntryTooLarge { entry_bytes, wal_bytes });
        }
        ticket
    }

    /// Does nothing unless the replica has applied records since its last marker.
    pub fn queue_commit_marker(&self, replica_id: ReplicaId) {
        let is_requested = self.wal.take_marker_request(replica_id);
        if is_requested {
            self.push_commit_marker(replica_id);
        }
    }

    fn push_commit_marker(&self, replica_id: ReplicaId) {
        let Some(replica) = self.replicas.find_by_id(replica_id) else { return };
        let (ticket, _) = self.wal.push_entry(replica_id, WalEntry::Commit { lsn: replica.get_applied_lsn() });
        replica.modify_state(|state| state.record_commit_marker(ticket));
    }

    /// Adds commit markers to the queued entries and submits them. Once the log is idle, one last batch carries the
    /// remaining markers and witnesses its predecessors.
    pub fn close_wal_batch(self: &Rc<Self>) {
        let is_idle = !self.wal.has_submitted_batch()
            && (self.throttle.is_foreground_idle() || self.runtime.get_time() >= self.witness_deadline.get());
        if is_idle || self.wal.has_queued_entry() {
            while let Some(replica_id) = self.wal.pop_marker_request() {
                self.push_commit_marker(replica_id);
            }
        }
        let witness = if is_idle { self.wal.build_witness_batch() } else { None };
        if let Some((position, frame)) = witness {
            self.runtime.spawn_task(self.clone().write_wal_batch(position, frame));
        }
        self.submit_wal_batches();
    }

    /// Makes the witness batch due at once. Returns whether all entries are durable and witnessed.
    pub fn request_witness(&self) -> bool {
        self.witness_deadline.take();
        self.wal.is_witnessed()
    }

    pub fn submit_wal_batches(self: &Rc<Self>) {
        while !self.map_budget.is_wal_blocked() {
            let Some((position, frame)) = self.wal.build_batch() else { return };
            self.runtime.spawn_task(self.clone().write_wal_batch(position, frame));
        }
    }

    async fn write_wal_batch(self: Rc<Self>, position: u64, mut frame: Bytes) {
        let frame_size = frame.len();
        let capacity_bytes = self.wal.get_status().capacity_bytes;
        let offset = position % capacity_bytes;
        let wrapped_part = frame.split_off(frame_size.min((capacity_bytes - offset) as usize));
        self.io.write_durably(FileName::Wal, offset, frame).await;
        self.throttle.record_wal_write(frame_size);
        if !wrapped_part.is_empty() {
            self.io.write_durably(FileName::Wal, 0, wrapped_part).await;
        }
        self.wal.complete_batch(position + frame_size as u64);
        self.witness_deadline.set(self.runtime.get_time() + WITNESS_DELAY);
        self.record_durable_bytes(frame_size as u64);
        self.admit_writes();
        self.submit_wal_batches();
    }
}
