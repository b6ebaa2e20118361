//! Guest reads. Each is answered from committed state, after a backup has confirmed the epoch.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{
    BLOCK_BYTES, HedgedRead, Lane, Lsn, MAX_STREAM_REQUESTS, OperationError, OperationOutput, Payload, PrimaryMessage,
    Timestamp,
};

use super::Peer;
use super::hedging::HedgePolicy;
use super::stream::Stream;
use super::writes::get_touched_blocks;
use crate::local_state::LocalState;
use crate::{Context, Job, JobOutput, JobTag, ServerState, StreamRole};

const MIN_DEEP_READ_COUNT: usize = 32;

/// Retries of a read that found a damaged block, while the block is repaired.
#[derive(Clone, Copy)]
pub(super) struct DamageRetry {
    first_failure_time: Timestamp,
    retry_time: Timestamp,
}

impl DamageRetry {
    const MIN_DELAY: Duration = Duration::from_millis(2);
    const MAX_DELAY: Duration = Duration::from_millis(500);

    /// Returns `None` after `Timeouts::damaged_read`, which each successful repair restarts while its own may be queued.
    /// The delay doubles with each attempt.
    pub fn schedule(previous: Option<Self>, server: &ServerState, output: &JobOutput) -> Option<Self> {
        let first_failure_time = previous.map_or(server.now, |retry| retry.first_failure_time);
        let elapsed = server.get_elapsed(first_failure_time);
        let retry_time = server.now + elapsed.clamp(Self::MIN_DELAY, Self::MAX_DELAY);
        let stall_duration = match output {
            JobOutput::Unrepairable => elapsed,
            _ => elapsed.min(server.now - server.repair_budget.success_time),
        };
        (stall_duration < server.timeouts.damaged_read).then_some(Self { first_failure_time, retry_time })
    }

    pub fn is_due(&self, now: Timestamp) -> bool {
        now >= self.retry_time
    }
}

struct Read {
    id: u64,
    arrival_time: Timestamp,
    hedge_time: Option<Timestamp>,
    sequence: u64,
    blocks: Range<u64>,
    is_allocation_query: bool,
    /// The first probe that is sent after the read arrived.
    probe_sequence: u64,
    /// Before the read starts, the LSN that must be applied. Afterwards, the LSN that must be saved.
    required_lsn: Lsn,
    retry: Option<DamageRetry>,
}

impl Read {
    fn get_data_bytes(&self) -> u64 {
        if self.is_allocation_query { 0 } else { (self.blocks.end - self.blocks.start) * BLOCK_BYTES }
    }
}

#[derive(Default)]
pub(super) struct ReadQueue {
    role: StreamRole,
    deferred: Vec<Read>,
    started: FxHashMap<u64, Read>,
    finished: VecDeque<(Read, Result<OperationOutput, OperationError>)>,
    /// Also the ID of the last read.
    read_count: u64,
    hedge_policy: HedgePolicy,
    /// The reads through this ID will not be hedged any more.
    examined_read_id: u64,
    probe_sequence: u64,
    /// The reads that wait for a probe which is not yet sent.
    unprobed_count: usize,
    /// The data of the unanswered reads.
    queued_bytes: u64,
}

impl ReadQueue {
    pub fn clear(&mut self) {
        self.deferred.clear();
        self.started.clear();
        self.finished.clear();
        self.queued_bytes = 0;
    }

    pub fn get_queued_bytes(&self) -> u64 {
        self.queued_bytes
    }

    pub fn is_waiting_for_disk(&self) -> bool {
        !self.started.is_empty() || !self.deferred.is_empty()
    }

    /// Returns the sequence of the probe to send now. One probe covers all reads since the previous one.
    pub fn take_probe_sequence(&mut self) -> u64 {
        // In a deep queue the newest reads wait for the disk anyway, so their probe waits until they are half of it.
        let can_wait = self.started.len() >= MIN_DEEP_READ_COUNT
            && self.unprobed_count < self.started.len() / 2
            && self.finished.iter().all(|(read, _)| read.probe_sequence <= self.probe_sequence);
        if self.unprobed_count > 0 && !can_wait {
            self.probe_sequence += 1;
            self.unprobed_count = 0;
        }
        self.probe_sequence
    }

    pub fn new_standby() -> Self {
        Self { role: StreamRole::Standby, ..Self::default() }
    }

    /// Makes the next read of this queue wait for the next probe of `owner`, whose probes are the ones sent.
    pub fn share_next_probe(&mut self, owner: &mut Self) {
        // The owner does not see when these reads finish, so their probe must not wait.
        self.probe_sequence = owner.probe_sequence;
        owner.request_probe();
    }

    /// Returns the sequence of the next probe, which is then sent without delay.
    pub fn request_probe(&mut self) -> u64 {
        self.unprobed_count = MAX_STREAM_REQUESTS;
        self.probe_sequence + 1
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
        let log = &local.log;
        let blocks = get_touched_blocks(offset, length);
        // Two backups can commit a write before the primary's own flush lets it apply.
        let mut unapplied = log.iter_records(log.get_applied_lsn(), log.get_commit_lsn());
        let overlap = unapplied.rfind(|record| record.overlaps_blocks(&blocks));
        let required_lsn = overlap.map_or(Lsn(0), |record| record.position.lsn);
        let probe_sequence = self.probe_sequence + 1;
        self.read_count += 1;
        let read = Read {
            id: self.read_count,
            arrival_time: context.server.now,
            hedge_time: None,
            sequence,
            blocks,
            is_allocation_query,
            probe_sequence,
            required_lsn,
            retry: None,
        };
        self.queued_bytes += read.get_data_bytes();
        self.hedge_policy.earn_credit(read.get_data_bytes() * context.server.limits.hedged_read_percent / 100);
        self.deferred.push(read);
    }

    /// Sends each late read to a backup that holds every committed record. Returns true while a read may yet become late.
    pub fn hedge_late_reads(&mut self, local: &LocalState, context: &mut Context, peers: &[Peer]) -> bool {
        let commit_lsn = local.log.get_commit_lsn();
        while self.examined_read_id < self.read_count && context.server.limits.hedged_read_percent > 0 {
            let read_id = self.examined_read_id + 1;
            let read =
                self.started.get_mut(&read_id).or_else(|| self.deferred.iter_mut().find(|read| read.id == read_id));
            if let Some(read) =
                read.filter(|read| !read.is_allocation_query && !local.may_replicas_differ(&read.blocks))
            {
                // A read without credit waits for it, or it would queue on the disk behind all abandoned reads.
                if context.server.now - read.arrival_time < self.hedge_policy.get_delay()
                    || !self.hedge_policy.has_credit(read.get_data_bytes())
                {
                    return true;
                }
                let backups = peers.iter().filter(|peer| peer.is_healthy_backup(context.server)).map(|peer| &peer.link);
                let current_backups = backups.filter(|link| link.acknowledged_lsn >= commit_lsn && !link.is_bypassed);
                if let Some(link) = current_backups.max_by_key(|link| link.confirmed_probe_sequence) {
                    read.hedge_time = Some(context.server.now);
                    self.hedge_policy.record_hedge(read.get_data_bytes());
                    context.server.counters.hedged_reads += 1;
                    let request = HedgedRead { read_id, blocks: read.blocks.clone(), commit_lsn };
                    link.endpoint.send(context, Lane::Foreground, PrimaryMessage::HedgedRead(request));
                }
            }
            self.examined_read_id = read_id;
        }
        false
    }

    /// The blocks replace the local result, so they too wait for the confirmation of the epoch.
    pub fn handle_hedged_blocks(
        &mut self,
        local: &LocalState,
        server: &mut ServerState,
        read_id: u64,
        applied_lsn: Lsn,
        payload: Payload,
    ) {
        let deferred_index = self.deferred.iter().position(|read| read.id == read_id);
        let read = deferred_index.map(|index| &self.deferred[index]).or(self.started.get(&read_id));
        let read = read.filter(|read| read.get_data_bytes() == payload.data.len() as u64);
        let Some(hedge_time) = read.and_then(|read| read.hedge_time) else { return };
        if read.is_some_and(|read| !payload.is_valid(local.get_lineage_id(), read.blocks.start * BLOCK_BYTES)) {
            server.counters.corrupt_payloads += 1;
            return;
        }
        server.counters.hedged_read_wins += 1;
        self.hedge_policy.record_latency(server.now - hedge_time);
        self.hedge_policy.earn_credit(payload.data.len() as u64);
        let read = match deferred_index {
            Some(index) => self.deferred.remove(index),
            None => {
                self.hedge_policy.abandon_read(read_id, payload.data.len() as u64);
                self.started.remove(&read_id).expect("a read that is not deferred has started")
            }
        };
        self.finished.push_back((Read { required_lsn: applied_lsn, ..read }, Ok(OperationOutput::Blocks(payload))));
    }

    pub fn handle_job_result(&mut self, local: &LocalState, server: &ServerState, read_id: u64, output: JobOutput) {
        let Some(mut read) = self.started.remove(&read_id) else {
            return self.hedge_policy.finish_abandoned_read(read_id);
        };
        if read.arrival_time < server.now {
            self.hedge_policy.record_latency(server.now - read.arrival_time);
        }
        let output = if local.has_held_blocks(&read.blocks) { JobOutput::Unrepairable } else { output };
        let result = match output {
            JobOutput::Blocks(payload) => Ok(OperationOutput::Blocks(payload)),
            JobOutput::Allocation(runs) => Ok(OperationOutput::Allocation(runs)),
            _ => {
                read.retry = DamageRetry::schedule(read.retry, server, &output);
                if read.retry.is_some() {
                    return self.deferred.push(read);
                }
                Err(OperationError::Unreadable)
            }
        };
        self.finished.push_back((read, result));
    }

    pub fn start_and_answer_reads(
        &mut self,
        local: &LocalState,
        context: &mut Context,
        stream: &mut Stream,
        saved_lsn: Lsn,
        confirmed_probe_sequence: u64,
    ) {
        let applied_lsn = local.log.get_applied_lsn();
        let now = context.server.now;
        let is_startable =
            |read: &mut Read| read.required_lsn <= applied_lsn && read.retry.is_none_or(|retry| retry.is_due(now));
        for mut read in self.deferred.extract_if(.., is_startable) {
            read.required_lsn = applied_lsn;
            let create_job = if read.is_allocation_query { Job::ReadAllocation } else { Job::ReadBlocks };
            let tag = JobTag::GuestRead { epoch: stream.id.epoch, role: self.role, read_id: read.id, start_time: now };
            context.io.record_queueing_delay(now - read.arrival_time);
            context.io.start_job(tag, create_job(read.blocks.clone()));
            self.started.insert(read.id, read);
        }
        let is_confirmed = |read: &Read| {
            read.probe_sequence <= confirmed_probe_sequence || mutation::is_enabled(Mutation::SkipReadConfirmation)
        };
        while let Some((read, result)) =
            self.finished.pop_front_if(|(read, _)| is_confirmed(read) && read.required_lsn <= saved_lsn)
        {
            self.queued_bytes -= read.get_data_bytes();
            stream.complete_operation(context, read.sequence, result);
        }
    }
}
