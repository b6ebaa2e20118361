//! Replaces blocks that fail their checksums with a peer's copies.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{
    BLOCKS_PER_REGION, BlockVersions, Lane, Lsn, Message, NodeId, RecordBody, RepairMessage, ReplicaLocation, ServerId,
    Timestamp,
};

use crate::local_state::LocalState;
use crate::read_back::ReadBackHistory;
use crate::rebuild::{versions, watermarks};
use crate::server::repair_budget::{Admission, RepairKey};
use crate::{Context, Job, JobOutput, JobTag, ServerState};

/// Further damage is not queued. A read reports it again at its next retry, and the scrub reads its region again.
const MAX_PENDING_REPAIRS: usize = 256;
/// The scrub waits at this many, so that the repairs for guests queue behind few others.
const MAX_BACKGROUND_REPAIRS: usize = 16;
/// Of the replies that wait for this replica's log.
const MAX_HELD_REPLIES: usize = 8;

struct Repair {
    blocks: Range<u64>,
    /// The applied LSN when the damage was found. A peer behind it may hold an older version than the lost one.
    minimum_lsn: Lsn,
    /// The last applied record that has changed each block since. An older reply may only restore versions of that block:
    /// if its stamps are lost too, the merge rule cannot protect it.
    overwrite_lsns: BTreeMap<u64, Lsn>,
    /// The blocks that each unapplied record changes. It is applied after the merge, so it outdates no reply.
    unapplied_overwrites: BTreeMap<Lsn, BTreeSet<u64>>,
    /// Waits until this replica has applied as much as the peer had. The peer may have dropped versions that a write, a
    /// deletion or a rollback has not yet made dead here, and a block with lost stamps must get all its versions at once.
    reply: Option<CurrentReply>,
    request_time: Option<Timestamp>,
    /// Zero until the first request for `blocks`.
    backoff: Duration,
    /// The peers to which a request is due.
    due_peers: Vec<ServerId>,
    /// A peer has damage in `blocks` too, or is not in sync. It may be able to serve only parts of them.
    is_refused: bool,
}

impl Repair {
    fn overlaps_blocks(&self, blocks: &Range<u64>) -> bool {
        self.blocks.start < blocks.end && blocks.start < self.blocks.end
    }

    /// The first refusal makes a request to all other peers due.
    fn record_refusal(&mut self, local: &LocalState, source: ServerId) {
        if !std::mem::replace(&mut self.is_refused, true) {
            self.due_peers = iter_peers(local).map(|peer| peer.server_id).filter(|id| *id != source).collect();
        }
    }

    /// Asks one member first, and all peers at each retry. Adds the peers whose budget it waits for to `busy_peers`.
    fn send_due_requests(&mut self, local: &LocalState, context: &mut Context, busy_peers: &mut BTreeSet<ServerId>) {
        let (now, timeouts, volume_id) = (context.server.now, context.server.timeouts, local.header.volume_id);
        let create_key = || RepairKey { volume_id, blocks: self.blocks.clone() };
        let is_unanswered = context.server.repair_budget.is_unanswered(&create_key());
        let min_delay = if is_unanswered { timeouts.heartbeat } else { timeouts.heartbeat_interval };
        let is_first_request = self.request_time.is_none();
        if is_first_request {
            let server = &*context.server;
            let mut peers: Vec<_> = iter_peers(local).collect();
            peers.sort_by_key(|peer| server.repair_budget.count_requests(peer.server_id));
            let is_preferred = |peer: &&ReplicaLocation| {
                local.config.find_member(peer.replica_id).is_some_and(|member| member.has_vote)
                    && !server.is_peer_silent(peer.server_id)
            };
            if peers.iter().any(is_preferred) {
                peers.retain(is_preferred);
            }
            self.due_peers = peers.into_iter().map(|peer| peer.server_id).collect();
        } else if self.request_time.is_some_and(|time| now - time >= self.backoff.max(min_delay)) {
            self.due_peers = iter_peers(local).map(|peer| peer.server_id).collect();
            self.request_time = Some(now);
            self.backoff = (2 * self.backoff).clamp(timeouts.heartbeat_interval, timeouts.max_repair_backoff);
        }
        for peer in std::mem::take(&mut self.due_peers) {
            let deadline = now + timeouts.max_repair_backoff;
            match context.server.repair_budget.admit_request(peer, create_key(), now, deadline) {
                Admission::Admitted => {
                    let request = RepairMessage::Request { volume_id, blocks: self.blocks.clone() };
                    context.io.send_message(NodeId::Server(peer), Lane::Foreground, Message::Repair(request));
                }
                Admission::Duplicate => continue,
                Admission::Queued => {
                    self.due_peers.push(peer);
                    busy_peers.insert(peer);
                    continue;
                }
            }
            if is_first_request {
                self.request_time = Some(now);
                self.backoff = timeouts.heartbeat_interval;
                return self.due_peers.clear();
            }
        }
    }
}

/// Returns the LSN through which this replica holds every version of `region`.
fn find_watermark_lsn(local: &LocalState, region: u64) -> Option<Lsn> {
    let learner = local.config.find_learner(local.replica_id);
    let recopy_regions = learner.and_then(|learner| learner.recopy_regions.clone()).unwrap_or_default();
    let watermarks = watermarks::freeze_watermarks(&local.coverage, local.log.get_applied_lsn(), recopy_regions);
    let lsn = watermarks::find_watermark(&watermarks, region).lsn;
    (lsn > Lsn(0) && !local.header.is_suspect && !local.log.is_recovering()).then_some(lsn)
}

/// If false, the versions of a peer at `peer_lsn` may include dead ones that this replica's catalog would take for live.
fn knows_closed_gaps(local: &LocalState, peer_lsn: Lsn) -> bool {
    peer_lsn >= local.log.get_applied_state().catalog.get_gap_closure_lsn()
}

fn iter_peers(local: &LocalState) -> impl Iterator<Item = &ReplicaLocation> {
    local.config.iter_locations().filter(|peer| peer.replica_id != local.replica_id)
}

/// All live versions of the blocks before `end_block`, as of `lsn`.
struct CurrentReply {
    lsn: Lsn,
    end_block: u64,
    versions: BlockVersions,
}

#[derive(Default)]
pub(crate) struct Repairer {
    repairs: VecDeque<Repair>,
    /// This replica's part of `RepairBudget::write_count`.
    write_count: usize,
    /// The applied LSN when the last merge ended.
    last_write_lsn: Lsn,
    /// The peers for whose budget this volume is queued.
    busy_peers: BTreeSet<ServerId>,
    pub read_backs: ReadBackHistory,
}

impl Repairer {
    /// Returns the replica's share of the repair budget.
    pub fn close(self, local: &LocalState, server: &mut ServerState) {
        server.repair_budget.write_count -= self.write_count;
        self.busy_peers.into_iter().for_each(|peer| server.repair_budget.cancel_wait(peer, local.header.volume_id));
    }

    /// Returns whether damage of `blocks` needs another repair, and the queue has room for it.
    pub fn is_new_damage(&self, blocks: &Range<u64>) -> bool {
        let covers_blocks =
            |repair: &Repair| repair.blocks == *blocks || !repair.is_refused && repair.overlaps_blocks(blocks);
        self.repairs.iter().filter(|repair| !repair.is_refused).count() < MAX_PENDING_REPAIRS
            && !self.repairs.iter().any(covers_blocks)
    }

    pub fn start_repair(&mut self, local: &LocalState, blocks: Range<u64>) {
        if self.is_new_damage(&blocks) {
            // Blocks without an intact copy must not occupy the queue forever.
            if self.repairs.len() == MAX_PENDING_REPAIRS
                && let Some(index) = self.repairs.iter().position(|repair| repair.is_refused)
            {
                self.repairs.remove(index);
            }
            let minimum_lsn = local.log.get_applied_lsn();
            let overwrite_lsns = BTreeMap::new();
            self.repairs.push_back(Repair {
                blocks,
                minimum_lsn,
                overwrite_lsns,
                unapplied_overwrites: BTreeMap::new(),
                reply: None,
                request_time: None,
                backoff: Duration::ZERO,
                due_peers: Vec::new(),
                is_refused: false,
            });
        }
    }

    /// Returns whether a refused repair of some of `blocks` has been repeated until its backoff reached `max_backoff`.
    pub fn is_unrepairable(&self, blocks: &Range<u64>, max_backoff: Duration) -> bool {
        self.repairs
            .iter()
            .any(|repair| repair.is_refused && repair.backoff >= max_backoff && repair.overlaps_blocks(blocks))
    }

    pub fn cancel_repairs(&mut self) {
        self.repairs.clear();
    }

    /// Returns whether a job that started at `lsn` may have read a repair from memory instead of the disk.
    pub fn has_written_since(&self, lsn: Lsn) -> bool {
        self.write_count > 0 || self.last_write_lsn >= lsn
    }

    /// Returns whether the store may answer a read of a repaired block from memory.
    pub fn has_pending_write(&self) -> bool {
        self.write_count > 0
    }

    pub fn has_pending_repair(&self) -> bool {
        !self.repairs.is_empty() || self.write_count > 0
    }

    pub fn is_repairing(&self, blocks: &Range<u64>) -> bool {
        self.repairs.iter().any(|repair| repair.overlaps_blocks(blocks))
    }

    pub fn is_busy(&self) -> bool {
        self.repairs.len() >= MAX_BACKGROUND_REPAIRS
    }

    /// Must see every record before it is applied.
    pub fn track_overwrites(&mut self, local: &LocalState) {
        for Repair { blocks, unapplied_overwrites, .. } in &mut self.repairs {
            let records =
                local.log.iter_unapplied().filter(|record| !matches!(record.body, RecordBody::Rollback { .. }));
            for record in records.filter(|record| record.overlaps_blocks(blocks)) {
                let changed_blocks = blocks.clone().filter(|&block| record.overlaps_blocks(&(block..block + 1)));
                unapplied_overwrites.entry(record.position.lsn).or_default().extend(changed_blocks);
            }
        }
    }

    /// Merges the replies that are no longer ahead of this replica.
    fn merge_replies(&mut self, local: &LocalState, context: &mut Context) {
        let applied_lsn = local.log.get_applied_lsn();
        let is_due = |reply: &mut CurrentReply| {
            reply.lsn <= applied_lsn || mutation::is_enabled(Mutation::MergeRepairFromLaterState)
        };
        self.repairs.retain_mut(|repair| {
            for (lsn, blocks) in repair.unapplied_overwrites.extract_if(..=applied_lsn, |_, _| true) {
                repair.overwrite_lsns.extend(blocks.into_iter().map(|block| (block, lsn)));
            }
            repair.reply.take_if(|reply| !knows_closed_gaps(local, reply.lsn));
            let Some(CurrentReply { lsn, end_block, versions }) = repair.reply.take_if(is_due) else { return true };
            let is_current =
                |block| repair.overwrite_lsns.get(&block).is_none_or(|overwrite_lsn| *overwrite_lsn <= lsn);
            let blocks = repair.blocks.start..end_block;
            let is_complete = blocks.clone().all(is_current);
            if !is_complete {
                // A snapshot may still read the old versions of the overwritten blocks. If their stamps are lost, this job
                // skips them, and the read-back starts another repair.
                let job = build_restoration(&versions, applied_lsn, None, |block| !is_current(block));
                start_write(context, &mut self.write_count, None, job);
            }
            let versions = versions::filter_blocks(&versions, |block, stamp| stamp <= applied_lsn && is_current(block));
            start_write(context, &mut self.write_count, Some((blocks, is_complete)), Job::MergeVersions(versions));
            repair.blocks.start = end_block;
            repair.request_time = None;
            repair.backoff = Duration::ZERO;
            repair.is_refused = false;
            !repair.blocks.is_empty()
        });
    }

    /// Returns true if a repair waits for the budget.
    pub fn drive_repairs(&mut self, local: &LocalState, context: &mut Context) -> bool {
        if !local.can_vote() && !local.has_current_session() {
            self.cancel_repairs();
        }
        self.merge_replies(local, context);
        let previous_peers = std::mem::take(&mut self.busy_peers);
        let held_count = self.repairs.iter().filter(|repair| repair.reply.is_some()).count();
        if context.server.repair_budget.can_write() && held_count < MAX_HELD_REPLIES {
            self.repairs.iter_mut().for_each(|repair| repair.send_due_requests(local, context, &mut self.busy_peers));
        }
        for peer in previous_peers.difference(&self.busy_peers) {
            context.server.repair_budget.cancel_wait(*peer, local.header.volume_id);
        }
        !self.busy_peers.is_empty()
    }

    pub fn handle_message(
        &mut self,
        local: &LocalState,
        context: &mut Context,
        source: ServerId,
        message: RepairMessage,
        is_readable: bool,
    ) {
        if let RepairMessage::Reply { volume_id, blocks, .. } = &message {
            let key = RepairKey { volume_id: *volume_id, blocks: blocks.clone() };
            context.server.repair_budget.finish_request(source, &key);
        }
        if !local.config.iter_locations().any(|peer| peer.server_id == source) {
            return;
        }
        let applied_lsn = local.log.get_applied_lsn();
        match message {
            // Even a learner answers: after the set has shrunk to one member, no one else has an intact copy.
            RepairMessage::Request { blocks, .. } => {
                let job = Job::ReadVersionsForPeer(blocks.clone());
                let current_lsn = is_readable.then_some(applied_lsn);
                let known_lsns =
                    find_watermark_lsn(local, blocks.start / BLOCKS_PER_REGION).map(|lsn| lsn..=applied_lsn);
                context.io.start_job(JobTag::RepairRead { requester: source, blocks, current_lsn, known_lsns }, job);
            }
            RepairMessage::Reply { replica_id, .. }
                if local.config.iter_locations().all(|peer| peer.replica_id != replica_id) => {}
            // Either side may be the first to learn of a divergence, so both check.
            RepairMessage::Reply { replica_id, blocks, end_block, .. }
                if end_block == blocks.start || !local.can_repair_from(replica_id, &blocks) =>
            {
                for repair in self.repairs.iter_mut().filter(|repair| repair.blocks == blocks) {
                    repair.record_refusal(local, source);
                }
            }
            RepairMessage::Reply { blocks, end_block, current_lsn, known_lsns, versions, .. } => {
                let is_usable = local.is_repairable()
                    && blocks.start < end_block
                    && end_block <= blocks.end
                    && versions.is_valid(local.get_lineage_id());
                let Some(repair) = self.repairs.iter_mut().find(|repair| is_usable && repair.blocks == blocks) else {
                    return;
                };
                // A peer that is behind has all versions up to its watermark, and they are current if the region has no later one.
                let watermark = known_lsns
                    .filter(|lsns| local.is_readable() && *lsns.end() <= applied_lsn)
                    .map(|lsns| *lsns.start())
                    .filter(|lsn| knows_closed_gaps(local, *lsn));
                let region = blocks.start / BLOCKS_PER_REGION;
                let is_unchanged =
                    watermark.is_some_and(|lsn| context.io.find_changed_region(region..region + 1, lsn).0.is_none());
                let current_lsn = if is_unchanged { Some(applied_lsn) } else { current_lsn };
                if current_lsn.is_none() {
                    repair.record_refusal(local, source);
                }
                let current_lsn =
                    current_lsn.filter(|lsn| *lsn >= repair.minimum_lsn && knows_closed_gaps(local, *lsn));
                if current_lsn.is_none_or(|lsn| lsn > applied_lsn) {
                    start_write(
                        context,
                        &mut self.write_count,
                        None,
                        build_restoration(&versions, applied_lsn, watermark, |_| true),
                    );
                }
                if let Some(lsn) = current_lsn.filter(|lsn| repair.reply.as_ref().is_none_or(|reply| *lsn < reply.lsn))
                {
                    repair.reply = Some(CurrentReply { lsn, end_block, versions });
                    self.merge_replies(local, context);
                }
            }
        }
    }

    pub fn handle_job_result(&mut self, local: &LocalState, context: &mut Context, tag: JobTag, output: JobOutput) {
        if let JobTag::RepairWrite { .. } = tag {
            self.write_count -= 1;
            self.last_write_lsn = local.log.get_applied_lsn();
            context.server.repair_budget.write_count -= 1;
        }
        match (tag, output) {
            // The requester may lack other versions than this replica. Without LSNs, it takes the reply for incomplete.
            (JobTag::RepairRead { requester, blocks, .. }, JobOutput::Damaged(_)) => {
                let job = Job::ReadIntactVersions(blocks.clone());
                context
                    .io
                    .start_job(JobTag::RepairRead { requester, blocks, current_lsn: None, known_lsns: None }, job);
            }
            (JobTag::RepairRead { requester, blocks, current_lsn, known_lsns }, output) => {
                let (versions, end_block) = match output {
                    JobOutput::Versions { versions, end_block }
                        if !versions.runs.is_empty() && local.can_repair_from(local.replica_id, &blocks) =>
                    {
                        (versions, end_block)
                    }
                    _ => (BlockVersions::default(), blocks.start),
                };
                let reply = RepairMessage::Reply {
                    volume_id: local.header.volume_id,
                    replica_id: local.replica_id,
                    blocks,
                    end_block,
                    current_lsn,
                    known_lsns,
                    versions,
                };
                // Acknowledgments and heartbeats must not queue behind the data.
                context.io.send_message(NodeId::Server(requester), Lane::Log, Message::Repair(reply));
            }
            (JobTag::RepairWrite { read_back }, JobOutput::Done) => {
                context.server.counters.repairs += 1;
                // A repair bypasses the WAL. If a power loss undid it, only the next scrub would find the damage.
                context.io.start_job(JobTag::RepairCheckpoint, Job::Checkpoint);
                if let Some((blocks, is_complete)) = read_back {
                    let job = Job::ReadVersions { blocks, stamps: Lsn(0)..=Lsn(u64::MAX) };
                    context.io.start_job(JobTag::RepairReadBack { is_complete }, job);
                }
            }
            (JobTag::RepairReadBack { is_complete }, JobOutput::Damaged(blocks)) => {
                let now = context.server.now;
                if is_complete {
                    self.read_backs.record_failure(now, context.server.timeouts.failure);
                }
                // The damage has started another repair, which waits one retry interval.
                for repair in self.repairs.iter_mut().filter(|repair| repair.blocks == blocks) {
                    repair.request_time.get_or_insert(now);
                }
            }
            (JobTag::RepairReadBack { is_complete: true }, _) => {
                self.read_backs.record_success();
                context.server.repair_budget.success_time = context.server.now;
            }
            _ => {}
        }
    }
}

fn start_write(context: &mut Context, write_count: &mut usize, read_back: Option<(Range<u64>, bool)>, job: Job) {
    *write_count += 1;
    context.server.repair_budget.write_count += 1;
    context.io.start_job(JobTag::RepairWrite { read_back }, job);
}

/// The job writes `versions`, which may be outdated, wherever the stored stamps show that they are live.
fn build_restoration(
    versions: &BlockVersions,
    applied_lsn: Lsn,
    watermark: Option<Lsn>,
    is_selected: impl Fn(u64) -> bool,
) -> Job {
    // A later version arrives through the log; merging it now would put the disk ahead of it.
    let versions = versions::filter_blocks(versions, |block, stamp| stamp <= applied_lsn && is_selected(block));
    Job::RestoreVersions { versions, watermark }
}
