//! Guest reads. Each is answered from committed state, after a backup has confirmed the epoch.

use std::collections::VecDeque;
use std::ops::Range;

use rustc_hash::FxHashMap;
use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{Lsn, MAX_STREAM_REQUESTS, OperationError, OperationOutput, Timestamp};

use super::stream::Stream;
use super::writes::get_touched_blocks;
use crate::replica::LocalState;
use crate::{Context, Job, JobOutput, JobTag, ServerState};

const MIN_DEEP_READ_COUNT: usize = 32;

/// Retries of a read that found a damaged block, while the block is repaired.
#[derive(Clone, Copy)]
pub(super) struct DamageRetry {
    first_failure_time: Timestamp,
    retry_time: Timestamp,
}

impl DamageRetry {
    /// Returns `None` once the repair has had 30 failure timeouts. The delay doubles with each attempt.
    pub fn schedule(previous: Option<Self>, server: &ServerState) -> Option<Self> {
        let first_failure_time = previous.map_or(server.now, |retry| retry.first_failure_time);
        let (elapsed, timeout) = (server.get_elapsed(first_failure_time), server.failure_timeout);
        let retry_time = server.now + elapsed.clamp(timeout / 500, timeout / 2);
        (elapsed < 30 * timeout).then_some(Self { first_failure_time, retry_time })
    }

    pub fn is_due(&self, now: Timestamp) -> bool {
        now >= self.retry_time
    }
}

struct Read {
    sequence: u64,
    blocks: Range<u64>,
    is_allocation_query: bool,
    /// The first probe that is sent after the read arrived.
    probe_sequence: u64,
    /// Before the read starts, the LSN that must be applied. Afterwards, the LSN that must be saved.
    required_lsn: Lsn,
    retry: Option<DamageRetry>,
}

#[derive(Default)]
pub(super) struct ReadQueue {
    deferred: Vec<Read>,
    started: FxHashMap<u64, Read>,
    finished: VecDeque<(Read, Result<OperationOutput, OperationError>)>,
    read_count: u64,
    probe_sequence: u64,
    /// The reads that wait for a probe which is not yet sent.
    unprobed_count: usize,
}

impl ReadQueue {
    pub fn clear(&mut self) {
        self.deferred.clear();
        self.started.clear();
        self.finished.clear();
    }

    /// Returns the sequence of the probe to send now. One probe covers all reads since the previous one.
    pub fn take_probe_sequence(&mut self) -> u64 {
        // In a deep queue the newest reads wait for the disk anyway, so their probe waits until they are half of it.
        let can_wait = self.started.len() >= MIN_DEEP_READ_COUNT
            && self.unprobed_count < self.started.len() / 2
            && self.finished.iter().all(|(read, _)| read.probe_sequence <= self.probe_sequence);
        if self.unprobed_count > 0 && !can_wait {
            (self.probe_sequence, self.unprobed_count) = (self.probe_sequence + 1, 0);
        }
        self.probe_sequence
    }

    /// The read IDs of a standby's queue, which its job results must not share with the holder's.
    pub const STANDBY_READ_IDS: std::ops::RangeFrom<u64> = 1 << 63..;

    pub fn new_standby() -> Self {
        Self { read_count: Self::STANDBY_READ_IDS.start, ..Self::default() }
    }

    /// Makes the next read of this queue wait for the next probe of `owner`, whose probes are the ones sent.
    pub fn share_next_probe(&mut self, owner: &mut Self) {
        // The owner does not see when these reads finish, so their probe must not wait.
        (self.probe_sequence, owner.unprobed_count) = (owner.probe_sequence, MAX_STREAM_REQUESTS);
    }

    pub fn has_retries(&self) -> bool {
        self.deferred.iter().any(|read| read.retry.is_some())
    }

    pub fn push(
        &mut self,
        local: &LocalState,
        context: &mut Context,
        sequence: u64,
        offset: u64,
        length: u64,
        is_allocation_query: bool,
    ) {
        context.server.counters.guest_reads += 1;
        self.unprobed_count += 1;
        let (log, blocks) = (&local.log, get_touched_blocks(offset, length));
        // Two backups can commit a write before the primary's own flush lets it apply.
        let mut unapplied = log.iter_records(log.get_applied_lsn(), log.get_commit_lsn());
        let overlap = unapplied.rfind(|record| record.overlaps_blocks(&blocks));
        let required_lsn = overlap.map_or(Lsn(0), |record| record.position.lsn);
        let probe_sequence = self.probe_sequence + 1;
        self.deferred.push(Read { sequence, blocks, is_allocation_query, probe_sequence, required_lsn, retry: None });
    }

    pub fn handle_job_result(&mut self, server: &ServerState, read_id: u64, output: JobOutput) {
        let Some(mut read) = self.started.remove(&read_id) else { return };
        let result = match output {
            JobOutput::Blocks(payload) => Ok(OperationOutput::Blocks(payload)),
            JobOutput::Allocation(runs) => Ok(OperationOutput::Allocation(runs)),
            _ => {
                read.retry = DamageRetry::schedule(read.retry, server);
                if read.retry.is_some() {
                    return self.deferred.push(read);
                }
                Err(OperationError::Unreadable)
            }
        };
        self.finished.push_back((read, result));
    }

    pub fn advance(
        &mut self,
        local: &LocalState,
        context: &mut Context,
        stream: &mut Stream,
        saved_lsn: Lsn,
        confirmed_probe_sequence: u64,
    ) {
        let (applied_lsn, now) = (local.log.get_applied_lsn(), context.server.now);
        let is_startable =
            |read: &mut Read| read.required_lsn <= applied_lsn && read.retry.is_none_or(|retry| retry.is_due(now));
        for mut read in self.deferred.extract_if(.., is_startable) {
            self.read_count += 1;
            read.required_lsn = applied_lsn;
            let create_job = if read.is_allocation_query { Job::ReadAllocation } else { Job::ReadBlocks };
            let tag = JobTag::GuestRead { epoch: stream.id.epoch, read_id: self.read_count };
            context.io.start_job(tag, create_job(read.blocks.clone()));
            self.started.insert(self.read_count, read);
        }
        let is_confirmed = |read: &Read| {
            read.probe_sequence <= confirmed_probe_sequence || mutation::is_enabled(Mutation::SkipReadConfirmation)
        };
        while let Some((read, result)) =
            self.finished.pop_front_if(|(read, _)| is_confirmed(read) && read.required_lsn <= saved_lsn)
        {
            stream.complete_operation(context, read.sequence, result);
        }
    }
}
