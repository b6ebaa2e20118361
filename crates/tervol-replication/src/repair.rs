//! Replaces blocks that fail their checksums with a peer's copies.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use tervol_protocol::{Lane, Lsn, Message, NodeId, RepairMessage, ServerId, Timestamp};

use crate::rebuild::versions;
use crate::replica::LocalState;
use crate::{Context, Job, JobOutput, JobTag, ServerState};

/// Beyond this the oldest repair is dropped; the next read or scrub finds it again.
const MAX_PENDING_REPAIRS: usize = 32;
/// This many consecutive failed read-backs, over at least a failure timeout, show that the disk cannot be repaired.
const MAX_READ_BACK_FAILURE_COUNT: u32 = 5;

struct Repair {
    blocks: Range<u64>,
    /// The applied LSN when the damage was found. A peer behind it may hold an older version than the lost one.
    minimum_lsn: Lsn,
    /// Blocks that the log has changed since. No reply may touch them: if their stamps are lost too, the merge rule
    /// cannot protect them.
    overwritten_blocks: BTreeSet<u64>,
    request_time: Option<Timestamp>,
}

#[derive(Default)]
pub(crate) struct Repairer {
    repairs: VecDeque<Repair>,
    /// The count of consecutive repairs that did not read back, and the time of the first.
    read_back_failures: Option<(u32, Timestamp)>,
}

impl Repairer {
    pub fn start_repair(&mut self, local: &LocalState, blocks: Range<u64>) {
        if self.repairs.iter().all(|repair| repair.blocks != blocks) {
            self.repairs.drain(..(self.repairs.len() + 1).saturating_sub(MAX_PENDING_REPAIRS));
            let (minimum_lsn, overwritten_blocks) = (local.log.get_applied_lsn(), BTreeSet::new());
            self.repairs.push_back(Repair { blocks, minimum_lsn, overwritten_blocks, request_time: None });
        }
    }

    /// Returns true once after rewriting has persistently failed to make blocks readable.
    pub fn take_disk_failure(&mut self, server: &ServerState) -> bool {
        let is_persistent = |(count, first_time): &mut (u32, Timestamp)| {
            *count >= MAX_READ_BACK_FAILURE_COUNT && server.now - *first_time >= server.failure_timeout
        };
        self.read_back_failures.take_if(is_persistent).is_some()
    }

    /// Must see every record before it is applied.
    pub fn track_overwrites(&mut self, local: &LocalState) {
        for Repair { blocks, overwritten_blocks, .. } in &mut self.repairs {
            for record in local.log.iter_unapplied().filter(|record| record.overlaps_blocks(blocks)) {
                overwritten_blocks.extend(blocks.clone().filter(|&block| record.overlaps_blocks(&(block..block + 1))));
            }
        }
    }

    pub fn advance(&mut self, local: &LocalState, context: &mut Context) {
        if !local.can_vote() {
            self.repairs.clear();
        }
        let now = context.server.now;
        for repair in &mut self.repairs {
            if repair.request_time.is_some_and(|time| now - time < context.server.failure_timeout / 5) {
                continue;
            }
            repair.request_time = Some(now);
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
            RepairMessage::Reply { blocks, current_lsn, versions, .. } => {
                let index = self.repairs.iter().position(|repair| repair.blocks == blocks);
                let Some(index) = index.filter(|_| is_readable && versions::is_valid(&versions)) else { return };
                let repair = &self.repairs[index];
                // A later version arrives through the log; merging it now would put the disk ahead of it.
                let is_usable = |block, stamp| stamp <= applied_lsn && !repair.overwritten_blocks.contains(&block);
                let is_complete =
                    repair.overwritten_blocks.is_empty() && versions.runs.iter().all(|run| run.stamp <= applied_lsn);
                let versions = versions::filter_blocks(&versions, is_usable);
                if current_lsn >= Some(repair.minimum_lsn) {
                    self.repairs.remove(index);
                    let tag = JobTag::RepairWrite { complete_blocks: is_complete.then_some(blocks) };
                    context.io.start_job(tag, Job::MergeVersions(versions));
                } else {
                    context.io.start_job(JobTag::RepairWrite { complete_blocks: None }, Job::RestoreVersions(versions));
                }
            }
        }
    }

    pub fn handle_job_result(&mut self, local: &LocalState, context: &mut Context, tag: JobTag, output: JobOutput) {
        match (tag, output) {
            (JobTag::RepairRead { requester, blocks, current_lsn }, JobOutput::Versions(versions)) => {
                let reply = RepairMessage::Reply {
                    volume_id: local.header.volume_id,
                    replica_id: local.replica_id,
                    blocks,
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
                self.read_back_failures.get_or_insert((0, now)).0 += 1;
                // The damage has started another repair, which waits one retry interval.
                for repair in self.repairs.iter_mut().filter(|repair| repair.blocks == blocks) {
                    repair.request_time.get_or_insert(now);
                }
            }
            (JobTag::RepairReadBack, _) => self.read_back_failures = None,
            _ => {}
        }
    }
}
