//! Replaces blocks that fail their checksums with a peer's copies.

use std::ops::Range;

use tervol_protocol::{Lane, Lsn, Message, NodeId, RepairMessage, ServerId, Timestamp};

use crate::rebuild::versions;
use crate::replica::LocalState;
use crate::{Context, Job, JobOutput, JobTag};

/// Further damage is dropped; the next read or scrub finds it again.
const MAX_PENDING_REPAIRS: usize = 32;

struct Repair {
    blocks: Range<u64>,
    /// The applied LSN when the damage was found. A peer behind it may hold an older version than the lost one.
    minimum_lsn: Lsn,
    request_time: Option<Timestamp>,
}

#[derive(Default)]
pub(crate) struct Repairer {
    repairs: Vec<Repair>,
}

impl Repairer {
    pub fn start_repair(&mut self, local: &LocalState, blocks: Range<u64>) {
        if self.repairs.len() < MAX_PENDING_REPAIRS && self.repairs.iter().all(|repair| repair.blocks != blocks) {
            self.repairs.push(Repair { blocks, minimum_lsn: local.log.get_applied_lsn(), request_time: None });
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
                let (volume_id, minimum_lsn) = (local.header.volume_id, repair.minimum_lsn);
                let request = RepairMessage::Request { volume_id, blocks: repair.blocks.clone(), minimum_lsn };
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
    ) {
        if !local.config.iter_locations().any(|peer| peer.server_id == source) {
            return;
        }
        let applied_lsn = local.log.get_applied_lsn();
        match message {
            RepairMessage::Request { blocks, minimum_lsn, .. } if applied_lsn >= minimum_lsn => {
                let job = Job::ReadVersions { blocks: blocks.clone(), stamps: Lsn(0)..=applied_lsn };
                context.io.start_job(JobTag::RepairRead { requester: source, blocks, minimum_lsn }, job);
            }
            RepairMessage::Request { .. } => {}
            RepairMessage::Reply { blocks, minimum_lsn, versions, .. } => {
                let is_answered = |repair: &Repair| repair.blocks == blocks && repair.minimum_lsn == minimum_lsn;
                if let Some(index) = self.repairs.iter().position(is_answered)
                    && versions::is_valid(&versions)
                {
                    self.repairs.swap_remove(index);
                    // A later version arrives through the log; merging it now would put the disk ahead of it.
                    let versions = versions::retain_stamps_through(&versions, applied_lsn);
                    context.io.start_job(JobTag::RepairWrite, Job::MergeVersions(versions));
                }
            }
        }
    }

    pub fn handle_job_result(&mut self, local: &LocalState, context: &mut Context, tag: JobTag, output: JobOutput) {
        match (tag, output) {
            (JobTag::RepairRead { requester, blocks, minimum_lsn }, JobOutput::Versions(versions)) => {
                let reply = RepairMessage::Reply { volume_id: local.header.volume_id, blocks, minimum_lsn, versions };
                context.io.send_message(NodeId::Server(requester), Lane::Foreground, Message::Repair(reply));
            }
            (JobTag::RepairWrite, JobOutput::Done) => context.server.counters.repairs += 1,
            _ => {}
        }
    }
}
