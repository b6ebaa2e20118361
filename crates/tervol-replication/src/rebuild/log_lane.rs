//! Coalescing on a learner's log lane: which payloads to omit, and how long to wait for their overwrites.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{
    BLOCK_BYTES, DigestScope, Lsn, MAX_TRANSFER_BYTES, Record, RecordBody, Timestamp, get_region_blocks,
};

use crate::ServerState;
use crate::log::Log;

/// How many recent writes are candidates for omission.
const MAX_TRACKED_WRITES: usize = 1 << 15;
/// Waiting delays the proof, so it must save at least this fraction of the writes.
const MIN_REWRITE_FRACTION: f64 = 0.2;
const MAX_DELAY: Duration = Duration::from_secs(4);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct Coalescer {
    scanned_lsn: Lsn,
    /// LSN and block count of the last write to each first block, unless a digest or a snapshot has covered it since.
    last_writes: BTreeMap<u64, (Lsn, u64)>,
    write_order: VecDeque<(u64, Lsn)>,
    overwritten_lsns: BTreeSet<Lsn>,
    /// Moving average of the fraction of writes that replace a tracked one.
    rewrite_fraction: f64,
    /// The last LSN at regular times.
    lsn_samples: VecDeque<(Timestamp, Lsn)>,
    expired_lsn: Lsn,
}

impl Coalescer {
    /// Finds the records after `sent_lsn` that newly committed records overwrite. An uncommitted overwrite does
    /// not count: a failover could drop it after the learner's watermark has passed the omitted record.
    pub fn scan_committed_records(&mut self, log: &Log, sent_lsn: Lsn) {
        for record in log.iter_records(self.scanned_lsn.max(log.get_floor_lsn()), log.get_commit_lsn()) {
            let lsn = record.position.lsn;
            match &record.body {
                RecordBody::Write { first_block, payload } => {
                    let previous = self.last_writes.insert(*first_block, (lsn, payload.get_block_count()));
                    let overwritten = previous.filter(|previous| previous.1 <= payload.get_block_count());
                    self.rewrite_fraction +=
                        (f64::from(u8::from(overwritten.is_some())) - self.rewrite_fraction) / 1024.0;
                    self.overwritten_lsns.extend(overwritten.map(|previous| previous.0).filter(|&lsn| lsn > sent_lsn));
                    self.write_order.push_back((*first_block, lsn));
                    if self.write_order.len() > MAX_TRACKED_WRITES
                        && let Some((block, lsn)) = self.write_order.pop_front()
                        && self.last_writes.get(&block).is_some_and(|write| write.0 == lsn)
                    {
                        self.last_writes.remove(&block);
                    }
                }
                RecordBody::Digest { scope: DigestScope::Content { regions, .. }, .. } => {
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

    /// Returns the last LSN to send now; the records after it, at most `max_delay_bytes`, wait for overwrites.
    pub fn get_sendable_lsn(&mut self, log: &Log, server: &ServerState, sent_lsn: Lsn, max_delay_bytes: u64) -> Lsn {
        if self.lsn_samples.back().is_none_or(|sample| server.now - sample.0 >= SAMPLE_INTERVAL) {
            self.lsn_samples.push_back((server.now, log.get_last_lsn()));
        }
        while let Some((_, lsn)) = self.lsn_samples.pop_front_if(|sample| server.now - sample.0 > MAX_DELAY) {
            self.expired_lsn = lsn;
        }
        if !self.is_delaying() {
            return log.get_last_lsn();
        }
        self.expired_lsn = self.expired_lsn.max(sent_lsn);
        while log.count_bytes_after(self.expired_lsn) > max_delay_bytes {
            self.expired_lsn = self.expired_lsn.next();
        }
        self.expired_lsn
    }

    pub fn is_delaying(&self) -> bool {
        self.rewrite_fraction >= MIN_REWRITE_FRACTION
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
