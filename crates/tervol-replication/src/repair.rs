//! Replaces blocks that fail their checksums with a peer's copies.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{BlockVersions, Lane, Lsn, Message, NodeId, RecordBody, RepairMessage, ServerId, Timestamp};

use crate::local_state::LocalState;
use crate::read_back::ReadBackHistory;
use crate::rebuild::versions;
use crate::{Context, Job, JobOutput, JobTag};

/// Beyond this the oldest repair is dropped; the scrub reads its region again.
const MAX_PENDING_REPAIRS: usize = 32;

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
    /// The merges that the store has not finished. Until then a retried read finds the damage again, so without a
    /// limit a slow disk would get the same repair ever more often.
    write_count: usize,
    pub read_backs: ReadBackHistory,
}

impl Repairer {
    pub fn start_repair(&mut self, local: &LocalState, blocks: Range<u64>) {
        if self.repairs.iter().all(|repair| repair.blocks != blocks) {
            self.repairs.drain(..(self.repairs.len() + 1).saturating_sub(MAX_PENDING_REPAIRS));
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
            });
        }
    }

    /// Half of the queue remains for damage that guests find.
    pub fn is_busy(&self) -> bool {
        self.repairs.len() >= MAX_PENDING_REPAIRS / 2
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
            let Some(CurrentReply { lsn, end_block, versions }) = repair.reply.take_if(is_due) else { return true };
            let is_current =
                |block| repair.overwrite_lsns.get(&block).is_none_or(|overwrite_lsn| *overwrite_lsn <= lsn);
            let blocks = repair.blocks.start..end_block;
            let is_complete = blocks.clone().all(is_current);
            if !is_complete {
                // A snapshot may still read the old versions of the overwritten blocks.
                restore_versions(context, &versions, applied_lsn, |block| !is_current(block));
                self.write_count += 1;
            }
            let tag = JobTag::RepairWrite { complete_blocks: is_complete.then_some(blocks) };
            let versions = versions::filter_blocks(&versions, |block, stamp| stamp <= applied_lsn && is_current(block));
            context.io.start_job(tag, Job::MergeVersions(versions));
            self.write_count += 1;
            repair.blocks.start = end_block;
            repair.request_time = None;
            repair.backoff = Duration::ZERO;
            !repair.blocks.is_empty()
        });
    }

    pub fn drive_repairs(&mut self, local: &LocalState, context: &mut Context) {
        if !local.can_vote() {
            self.repairs.clear();
        }
        self.merge_replies(local, context);
        if self.write_count >= MAX_PENDING_REPAIRS {
            return;
        }
        let now = context.server.now;
        let timeouts = context.server.timeouts;
        for repair in &mut self.repairs {
            if repair.request_time.is_some_and(|time| now - time < repair.backoff.max(timeouts.heartbeat_interval)) {
                continue;
            }
            repair.request_time = Some(now);
            repair.backoff = (2 * repair.backoff).clamp(timeouts.heartbeat_interval, timeouts.max_repair_backoff);
            for peer in local.config.iter_locations().filter(|peer| peer.replica_id != local.replica_id) {
                let request =
                    RepairMessage::Request { volume_id: local.header.volume_id, blocks: repair.blocks.clone() };
                context.io.send_message(NodeId::Server(peer.server_id), Lane::Foreground, Message::Repair(request));
            }
        }
    }

    pub fn handle_message(
        &mut self,
        local: &LocalState,
        context: &mut Context,
        source: ServerId,
        message: RepairMessage,
        is_readable: bool,
    ) {
        if !local.config.iter_locations().any(|peer| peer.server_id == source) {
            return;
        }
        let applied_lsn = local.log.get_applied_lsn();
        match message {
            // Even a learner answers: after the set has shrunk to one member, no one else has an intact copy.
            RepairMessage::Request { blocks, .. } => {
                let job = Job::ReadVersions { blocks: blocks.clone(), stamps: Lsn(0)..=Lsn(u64::MAX) };
                let current_lsn = is_readable.then_some(applied_lsn);
                context.io.start_job(JobTag::RepairRead { requester: source, blocks, current_lsn }, job);
            }
            RepairMessage::Reply { replica_id, .. }
                if local.config.iter_locations().all(|peer| peer.replica_id != replica_id) => {}
            RepairMessage::Reply { blocks, end_block, current_lsn, versions, .. } => {
                let is_usable =
                    is_readable && blocks.start < end_block && end_block <= blocks.end && versions::is_valid(&versions);
                let Some(repair) = self.repairs.iter_mut().find(|repair| is_usable && repair.blocks == blocks) else {
                    return;
                };
                let current_lsn = current_lsn.filter(|lsn| *lsn >= repair.minimum_lsn);
                if current_lsn.is_none_or(|lsn| lsn > applied_lsn) {
                    restore_versions(context, &versions, applied_lsn, |_| true);
                    self.write_count += 1;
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
        self.write_count -= usize::from(matches!(tag, JobTag::RepairWrite { .. }));
        match (tag, output) {
            (JobTag::RepairRead { requester, blocks, current_lsn }, JobOutput::Versions { versions, end_block }) => {
                let reply = RepairMessage::Reply {
                    volume_id: local.header.volume_id,
                    replica_id: local.replica_id,
                    blocks,
                    end_block,
                    current_lsn,
                    versions,
                };
                context.io.send_message(NodeId::Server(requester), Lane::Foreground, Message::Repair(reply));
            }
            (JobTag::RepairWrite { complete_blocks }, JobOutput::Done) => {
                context.server.counters.repairs += 1;
                // A repair bypasses the WAL. If a power loss undid it, only the next scrub would find the damage.
                context.io.start_job(JobTag::RepairCheckpoint, Job::Checkpoint);
                if let Some(blocks) = complete_blocks {
                    let job = Job::ReadVersions { blocks, stamps: Lsn(0)..=Lsn(u64::MAX) };
                    context.io.start_job(JobTag::RepairReadBack, job);
                }
            }
            (JobTag::RepairReadBack, JobOutput::Damaged(blocks)) => {
                let now = context.server.now;
                self.read_backs.record_failure(now, context.server.timeouts.failure);
                // The damage has started another repair, which waits one retry interval.
                for repair in self.repairs.iter_mut().filter(|repair| repair.blocks == blocks) {
                    repair.request_time.get_or_insert(now);
                }
            }
            (JobTag::RepairReadBack, _) => self.read_backs.record_success(),
            _ => {}
        }
    }
}

/// Writes `versions`, which may be outdated, wherever the stored stamps show that they are live.
fn restore_versions(
    context: &mut Context,
    versions: &BlockVersions,
    applied_lsn: Lsn,
    is_selected: impl Fn(u64) -> bool,
) {
    // A later version arrives through the log; merging it now would put the disk ahead of it.
    let versions = versions::filter_blocks(versions, |block, stamp| stamp <= applied_lsn && is_selected(block));
    context.io.start_job(JobTag::RepairWrite { complete_blocks: None }, Job::RestoreVersions(versions));
}
