//! Confirms reads with the other members while a volume's checksums are being converted.
//!
//! A stale block can have the CRC32C of the current one, and the conversion then gives it a valid checksum. Until the members
//! have been compared, a version from before the conversion is therefore served only if one other member has the same data
//! under its stamp, and no responsive member has other data. Repair requests fetch the peers' versions.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use tervol_protocol::{
    BLOCKS_PER_REGION, BlockChecksum, Lane, Lsn, Message, NodeId, Payload, RepairMessage, ServerId, Timestamp,
};

use crate::local_state::LocalState;
use crate::{Context, JobOutput, JobTag, ServerState};

/// Each has at most one unanswered request per peer, whose reply has at most one region of data.
const MAX_RUNNING_CHECK_COUNT: usize = 32;

struct CheckedVersion {
    stamp: Lsn,
    checksum: BlockChecksum,
    is_confirmed: bool,
}

#[derive(Default)]
struct PeerProgress {
    /// The peer has answered for the blocks before this one.
    next_block: u64,
    is_request_sent: bool,
}

struct CrossCheck {
    tag: JobTag,
    payload: Payload,
    /// By block.
    versions: BTreeMap<u64, CheckedVersion>,
    peers: BTreeMap<ServerId, PeerProgress>,
    /// When the first request was sent, or the last reply received.
    progress_time: Option<Timestamp>,
    differing_block: Option<u64>,
}

impl CrossCheck {
    /// Returns the blocks of the next request to `peer`, or `None` if it has answered for all.
    fn find_next_blocks(&self, peer: ServerId) -> Option<Range<u64>> {
        let next_block = self.peers.get(&peer).map_or(0, |progress| progress.next_block);
        let (&first_block, _) = self.versions.range(next_block..).next()?;
        let region_end = (first_block + 1).next_multiple_of(BLOCKS_PER_REGION);
        let (&last_block, _) = self.versions.range(..region_end).next_back()?;
        Some(first_block..last_block + 1)
    }

    /// Sends the due requests, and returns whether the check has ended. Without any peer, it lasts until its timeout.
    fn advance_check(&mut self, local: &LocalState, context: &mut Context) -> bool {
        let progress_time = *self.progress_time.get_or_insert(context.server.now);
        let peers: Vec<_> = iter_responsive_peers(local, context.server).collect();
        let mut is_answered = !peers.is_empty();
        for peer in peers {
            let Some(blocks) = self.find_next_blocks(peer) else { continue };
            is_answered = false;
            if !std::mem::replace(&mut self.peers.entry(peer).or_default().is_request_sent, true) {
                let request = RepairMessage::Request { volume_id: local.header.volume_id, blocks };
                context.io.send_message(NodeId::Server(peer), Lane::Foreground, Message::Repair(request));
                context.server.peers.expect_reply(context.server.now, NodeId::Server(peer));
            }
        }
        is_answered
            || self.differing_block.is_some()
            || context.server.now - progress_time >= context.server.timeouts.failure
    }

    fn into_result(self, local: &LocalState, server: &ServerState) -> (JobTag, JobOutput) {
        let is_confirmed = self.versions.values().all(|version| version.is_confirmed)
            && iter_responsive_peers(local, server).all(|peer| self.find_next_blocks(peer).is_none());
        // A peer that knows of the hold contradicts nothing, because it refuses the request.
        let output = match self.differing_block.or_else(|| find_held_block(local, self.versions.keys().copied())) {
            Some(block) => JobOutput::Damaged(block..block + 1),
            None if is_confirmed => JobOutput::Blocks(self.payload),
            None => JobOutput::Unconfirmed,
        };
        (self.tag, output)
    }
}

fn find_held_block(local: &LocalState, mut blocks: impl Iterator<Item = u64>) -> Option<u64> {
    blocks.find(|&block| local.has_held_blocks(&(block..block + 1)))
}

fn iter_responsive_peers(local: &LocalState, server: &ServerState) -> impl Iterator<Item = ServerId> {
    let members = local.config.members.iter().filter(|member| member.location.replica_id != local.replica_id);
    let voters = members.filter(|member| member.has_vote).map(|member| member.location.server_id);
    voters.filter(|peer| !server.is_peer_silent(*peer))
}

/// The reads of one replica that wait for its peers. The limits of the guests' streams and of snapshot reads bound them.
#[derive(Default)]
pub(crate) struct CrossChecks {
    checks: VecDeque<CrossCheck>,
}

impl CrossChecks {
    /// Returns the result of the read if it needs no check. `stamps` has one element per block of `payload`.
    pub fn start_check(
        &mut self,
        local: &LocalState,
        tag: JobTag,
        payload: Payload,
        stamps: Vec<(u64, Lsn)>,
    ) -> Option<(JobTag, JobOutput)> {
        // A read may have started before the end of the conversion, and a repair may have corrected its blocks since.
        let checked_stamps = Lsn(1)..=local.find_last_unconverted_stamp().unwrap_or(Lsn(u64::MAX));
        // The hold may have started during the read.
        if let Some(block) = find_held_block(local, stamps.iter().map(|(block, _)| *block)) {
            return Some((tag, JobOutput::Damaged(block..block + 1)));
        }
        // Any other block that may differ is read from the replica that the operator has chosen.
        let versions: BTreeMap<_, _> = stamps
            .into_iter()
            .zip(payload.checksums.iter().copied())
            .filter(|&((block, stamp), _)| {
                checked_stamps.contains(&stamp) && !local.may_replicas_differ(&(block..block + 1))
            })
            .map(|((block, stamp), checksum)| (block, CheckedVersion { stamp, checksum, is_confirmed: false }))
            .collect();
        if versions.is_empty() {
            return Some((tag, JobOutput::Blocks(payload)));
        }
        let peers = BTreeMap::new();
        self.checks.push_back(CrossCheck { tag, payload, versions, peers, progress_time: None, differing_block: None });
        None
    }

    /// A version never changes, so even a late reply or that to another request counts. A peer that lacks a version, because it
    /// is damaged, overwritten or not yet applied there, neither confirms nor contradicts it.
    pub fn handle_message(&mut self, local: &LocalState, now: Timestamp, source: ServerId, message: &RepairMessage) {
        let RepairMessage::Reply { replica_id, blocks, end_block, versions, .. } = message else { return };
        let is_awaited = |check: &CrossCheck| check.find_next_blocks(source).as_ref() == Some(blocks);
        if !self.checks.iter().take(MAX_RUNNING_CHECK_COUNT).any(is_awaited)
            || local.config.find_member(*replica_id).is_none_or(|member| member.location.server_id != source)
            || !versions.is_valid(local.get_lineage_id())
        {
            return;
        }
        for check in self.checks.iter_mut().take(MAX_RUNNING_CHECK_COUNT).filter(|check| is_awaited(check)) {
            let data_runs = versions.runs.iter().filter(|run| run.has_data);
            let stamps = data_runs
                .flat_map(|run| (run.first_block..).take(run.block_count as usize).map(|block| (block, run.stamp)));
            for ((block, stamp), checksum) in stamps.zip(&versions.payload.checksums) {
                match check.versions.get_mut(&block).filter(|version| version.stamp == stamp) {
                    Some(version) if version.checksum == *checksum => version.is_confirmed = true,
                    Some(_) => check.differing_block = Some(block),
                    None => {}
                }
            }
            // A refusal has an empty prefix.
            let next_block = if *end_block > blocks.start { blocks.end.min(*end_block) } else { blocks.end };
            check.peers.insert(source, PeerProgress { next_block, is_request_sent: false });
            check.progress_time = Some(now);
        }
    }

    /// Sends the due requests, and returns the next read whose check has ended. Its output is [`JobOutput::Damaged`] if the
    /// members differ.
    pub fn poll_result(&mut self, local: &LocalState, context: &mut Context) -> Option<(JobTag, JobOutput)> {
        let mut running_checks = self.checks.iter_mut().take(MAX_RUNNING_CHECK_COUNT);
        let index = running_checks.position(|check| check.advance_check(local, context))?;
        Some(self.checks.remove(index)?.into_result(local, context.server))
    }
}
