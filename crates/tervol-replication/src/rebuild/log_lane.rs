//! Coalescing on a learner's log lane: which payloads of its backlog to omit. No record waits for an overwrite.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{BLOCK_BYTES, DigestScope, Lsn, MAX_TRANSFER_BYTES, Record, RecordBody, get_region_blocks};

use crate::log::Log;

/// How many recent writes are candidates for omission.
const MAX_TRACKED_WRITES: usize = 1 << 15;

#[derive(Default)]
pub(crate) struct Coalescer {
    scanned_lsn: Lsn,
    /// LSN and block count of the last write to each first block, unless a digest or a snapshot has covered it since.
    last_writes: BTreeMap<u64, (Lsn, u64)>,
    write_order: VecDeque<(u64, Lsn)>,
    overwritten_lsns: BTreeSet<Lsn>,
}

impl Coalescer {
    /// Finds the records after `sent_lsn` that newly committed records overwrite. An uncommitted overwrite does
    /// not count: a failover could drop it after the learner's watermark has passed the omitted record.
    pub fn scan_committed_records(&mut self, log: &Log, sent_lsn: Lsn) {
        // The records through `sent_lsn` are skipped, and a retransmission must not pair writes across them.
        if sent_lsn > self.scanned_lsn {
            self.last_writes.clear();
            self.write_order.clear();
        }
        for record in log.iter_records(self.scanned_lsn.max(log.get_floor_lsn()).max(sent_lsn), log.get_commit_lsn()) {
            let lsn = record.position.lsn;
            match &record.body {
                RecordBody::Write { first_block, payload } => {
                    let previous = self.last_writes.insert(*first_block, (lsn, payload.get_block_count()));
                    let overwritten = previous.filter(|previous| previous.1 <= payload.get_block_count());
                    self.overwritten_lsns.extend(overwritten.map(|previous| previous.0).filter(|&lsn| lsn > sent_lsn));
                    self.write_order.push_back((*first_block, lsn));
                    if self.write_order.len() > MAX_TRACKED_WRITES
                        && let Some((block, lsn)) = self.write_order.pop_front()
                        && self.last_writes.get(&block).is_some_and(|write| write.0 == lsn)
                    {
                        self.last_writes.remove(&block);
                    }
                }
                RecordBody::Digest {
                    scope: DigestScope::Content { regions, .. } | DigestScope::Blocks { regions },
                    ..
                } => {
                    let blocks = get_region_blocks(regions.clone());
                    let first_block = blocks.start.saturating_sub(MAX_TRANSFER_BYTES / BLOCK_BYTES);
                    self.last_writes.extract_if(first_block..blocks.end, |_, _| true).for_each(drop);
                }
                RecordBody::Digest { scope: DigestScope::Barrier | DigestScope::TableScan, .. } => {
                    self.last_writes.clear()
                }
                RecordBody::CreateSnapshot { .. } if !mutation::is_enabled(Mutation::CoalesceAcrossSnapshot) => {
                    self.last_writes.clear()
                }
                _ => {}
            }
        }
        self.scanned_lsn = log.get_commit_lsn();
    }

    /// Returns `record` as the lane carries it.
    pub fn reduce_record(&mut self, record: &Arc<Record>) -> Arc<Record> {
        let is_overwritten = self.overwritten_lsns.remove(&record.position.lsn);
        if is_overwritten {
            Arc::new(Record { position: record.position, body: RecordBody::Omitted })
        } else {
            record.clone()
        }
    }
}
