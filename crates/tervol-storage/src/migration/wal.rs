//! The WAL batches of versions 1 and 5, which differ only in their `Header`.

use serde::Deserialize;
use tervol_protocol::{Lsn, ReplicaHeader, ReplicaId};

use super::convert_values;
use super::metadata::ReplicaMetadata;
use super::records::{Record, RedirectedWrite};
use crate::wal::{self as current, WalTicket};

#[derive(Deserialize)]
pub(super) struct WalBatch<Header> {
    durable_position: u64,
    first_ticket: u64,
    entries: Vec<(ReplicaId, WalEntry<Header>)>,
}

impl<Header: Into<ReplicaHeader>> From<WalBatch<Header>> for current::WalBatch {
    fn from(WalBatch { durable_position, first_ticket, entries }: WalBatch<Header>) -> Self {
        Self { durable_position, first_ticket: WalTicket(first_ticket), entries: convert_values(entries) }
    }
}

#[derive(Deserialize)]
enum WalEntry<Header> {
    Create(Box<ReplicaMetadata<Header>>),
    Header(Header),
    Append(Record),
    Truncate { last_lsn: Lsn },
    Commit { lsn: Lsn },
    Reset,
    Delete,
    Retire,
    AppendRedirected(RedirectedWrite),
}

impl<Header: Into<ReplicaHeader>> From<WalEntry<Header>> for current::WalEntry {
    fn from(entry: WalEntry<Header>) -> Self {
        match entry {
            WalEntry::Create(metadata) => Self::Create(Box::new((*metadata).into())),
            WalEntry::Header(header) => Self::Header(Box::new(header.into())),
            WalEntry::Append(record) => Self::Append(record.into()),
            WalEntry::Truncate { last_lsn } => Self::Truncate { last_lsn },
            WalEntry::Commit { lsn } => Self::Commit { lsn },
            WalEntry::Reset => Self::Reset,
            WalEntry::Delete => Self::Delete,
            WalEntry::Retire => Self::Retire,
            WalEntry::AppendRedirected(write) => Self::AppendRedirected(write.into()),
        }
    }
}
