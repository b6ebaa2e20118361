//! The log writes of one replica that wait to enter the WAL.

use std::collections::VecDeque;

use tervol_protocol::{BLOCK_BYTES, Lsn, ReplicaHeader};

use super::ReplicaState;
use super::pending_record::PendingRecord;
use crate::wal::WalEntry;

/// Identifies a write within one boot. Tickets ascend in the order of the calls, and those of one replica become durable
/// in that order. The default is always durable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WriteTicket(pub(crate) u64);

pub(crate) enum LogWrite {
    Append(PendingRecord),
    Truncate { last_lsn: Lsn },
    Header(Box<ReplicaHeader>),
}

impl LogWrite {
    pub fn get_size_bytes(&self) -> u64 {
        match self {
            Self::Append(pending) => pending.record.get_size_bytes(),
            Self::Truncate { .. } | Self::Header(_) => size_of::<ReplicaHeader>() as u64,
        }
    }

    /// Returns about the size of the WAL entry, or `None` while the write is not ready.
    fn find_cost(&self) -> Option<u64> {
        match self {
            Self::Append(PendingRecord { redirect: Some(redirect), .. }) if !redirect.is_finished() => None,
            Self::Append(PendingRecord { redirect: Some(redirect), .. }) if redirect.is_written() => Some(BLOCK_BYTES),
            _ => Some(self.get_size_bytes()),
        }
    }
}

/// The writes of one replica that have not entered the WAL.
#[derive(Default)]
pub(crate) struct ReplicaWrites {
    writes: VecDeque<(WriteTicket, LogWrite)>,
    /// The length of the prefix that has an item in `WriteQueue`.
    scheduled_count: usize,
}

impl ReplicaWrites {
    pub fn iter_records(&self) -> impl Iterator<Item = &PendingRecord> {
        self.writes
            .iter()
            .filter_map(|(_, write)| if let LogWrite::Append(pending) = write { Some(pending) } else { None })
    }

    pub fn find_first_ticket(&self) -> Option<WriteTicket> {
        self.writes.front().map(|(ticket, _)| *ticket)
    }

    pub fn push_write(&mut self, ticket: WriteTicket, write: LogWrite) {
        self.writes.push_back((ticket, write));
    }

    /// Marks the next write as scheduled if it is ready, and returns its cost.
    pub fn schedule_next_write(&mut self) -> Option<u64> {
        let (_, write) = self.writes.get(self.scheduled_count)?;
        let cost = write.find_cost()?;
        self.scheduled_count += 1;
        Some(cost)
    }

    pub fn unschedule_writes(&mut self) {
        self.scheduled_count = 0;
    }
}

impl ReplicaState {
    /// Marks all writes as scheduled, and returns their number. Unfinished redirects fail, so the WAL carries their data.
    ///
    /// Their disk writes stay in flight, and the last part of a stream can make their chunk a home. Until they end, their
    /// blocks are therefore neither overwritten in place nor punched.
    pub fn schedule_all_writes(&mut self) -> usize {
        let redirects = self.queued_writes.iter_records().flat_map(|pending| &pending.redirect);
        for redirect in redirects.filter(|redirect| !redirect.is_finished()) {
            redirect.finish(false);
            self.operations.protect_blocks(redirect.pin_sequence.get(), redirect.write.get_blocks());
        }
        self.queued_writes.scheduled_count = self.queued_writes.writes.len();
        self.queued_writes.scheduled_count
    }

    /// Performs the first scheduled write on the log. Returns its ticket, its queued size and its WAL entry.
    pub fn dequeue_write(&mut self) -> (WriteTicket, u64, WalEntry) {
        let (ticket, write) = self.queued_writes.writes.pop_front().expect("the replica has a queued write");
        self.queued_writes.scheduled_count -= 1;
        let size_bytes = write.get_size_bytes();
        let entry = match write {
            LogWrite::Append(pending) => {
                let entry = match &pending.redirect {
                    Some(redirect) if redirect.is_written() => WalEntry::AppendRedirected(redirect.write.clone()),
                    _ => WalEntry::Append(pending.record.clone()),
                };
                self.unapplied.push_back(pending);
                entry
            }
            LogWrite::Truncate { last_lsn } => {
                self.truncate_log(last_lsn);
                WalEntry::Truncate { last_lsn }
            }
            LogWrite::Header(header) => {
                self.metadata.header = (*header).clone();
                WalEntry::Header(header)
            }
        };
        (ticket, size_bytes, entry)
    }
}
