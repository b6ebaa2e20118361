//! Compares a learner with the reference model at its promotion.
//!
//! No proof can exclude damage that follows its read. So detected damage is accepted, but only in a block whose own data,
//! metadata or later WAL record was hit after the proof had reached it.
//! Earlier damage is accepted only in a backup that rejoins without a restart, and with
//! `skips_old_blocks` in the versions that a returning member already had. A difference that no checksum detects is never accepted.
//! A read ahead of the digest, or in an earlier epoch, counts only if the disk has seen it, since the first session of this process.
//! Whether a replica may skip those versions follows from the injected faults, and not from what it reports.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use tervol_controller::Command;
use tervol_protocol::{
    BLOCKS_PER_REGION, BlockVersions, DigestScope, FollowerMessage, Lsn, Message, Position, PrimaryMessage, Proof,
    Record, RecordBody, RepairMessage, ReplicaId, ReplicaLocation, Session, VolumeConfig, VolumeId,
};
use tervol_storage::{BlockDependency, FileName};

use super::Simulation;
use crate::audit::{Audit, Difference};
use crate::damage_log::{DamageLog, PageAccess};
use crate::{Address, Envelope};

/// What has happened to a replica. A learner has one too, because its acknowledgments stay valid after its promotion.
#[derive(Default)]
pub(super) struct MemberHistory {
    has_had_vote: bool,
    /// Since its last vote, a session has started, which may have skipped records.
    has_started_session: bool,
    /// Since its last vote, its server has registered a disk that is provably old or foreign.
    has_old_disk: bool,
    /// Its server has registered a new process while it was a learner, since its last vote.
    has_restarted: bool,
    /// When it last requested a repair, unless a proof has ended since.
    repair_time: Option<Duration>,
    /// The first acknowledgment of each position since the start of its last session: its time, and the start of the process that sent it.
    acknowledgments: Vec<(Position, Duration, Duration)>,
    reads: ReadHistory,
}

/// The sessions of one process in all epochs, since the replica last had a vote.
#[derive(Default)]
struct ReadHistory {
    /// When the first `StartRebuild` arrived.
    start_time: Option<Duration>,
    /// As in [`ProofHistory`].
    digests: Vec<(Range<u64>, Duration)>,
    /// The latest session whose `StartRebuild` has arrived, and the number of `digests` before that.
    last_session: Option<(Session, usize)>,
    /// The number of `digests` that have preceded the last base chunk of each block, and the time of that chunk.
    receipts: BTreeMap<u64, (usize, Duration)>,
}

impl ReadHistory {
    /// Returns whether a data page of `block` was damaged after this process had read it, or had written it after a digest.
    /// No digest that precedes a base chunk excuses the write of that chunk.
    fn is_hit_after_access(&self, damage_log: &DamageLog, block: u64, dependency: &BlockDependency) -> bool {
        let BlockDependency::Bytes(file, ref bytes) = *dependency else { return false };
        damage_log.iter_accesses_before_damage(file, bytes.clone()).any(|access| match access {
            PageAccess::Read(time) => self.start_time.is_some_and(|start_time| time >= start_time),
            PageAccess::Write(time) => {
                let receipt = self.receipts.get(&block).filter(|(_, receipt_time)| *receipt_time <= time);
                let digests = &self.digests[receipt.map_or(0, |(digest_count, _)| *digest_count)..];
                find_first_digest_time(digests, block).is_some_and(|first| time >= first)
            }
        })
    }

    /// Ignores a chunk that the learner refuses: one of another session, or one that follows the digest of its region.
    fn record_chunk(&mut self, now: Duration, session: Session, versions: &BlockVersions) {
        let Some((_, digest_count)) = self.last_session.filter(|(last, _)| *last == session) else { return };
        let is_accepted = |block: &u64| find_first_digest_time(&self.digests[digest_count..], *block).is_none();
        let blocks = iter_stamped_blocks(versions).filter(is_accepted);
        self.receipts.extend(blocks.map(|block| (block, (self.digests.len(), now))));
    }
}

fn iter_stamped_blocks(versions: &BlockVersions) -> impl Iterator<Item = u64> {
    let runs = versions.runs.iter().filter(|run| run.stamp > Lsn(0));
    runs.flat_map(|run| (run.first_block..u64::MAX).take(run.block_count as usize))
}

fn find_first_digest_time(digests: &[(Range<u64>, Duration)], block: u64) -> Option<Duration> {
    digests.iter().find(|(regions, _)| regions.contains(&(block / BLOCKS_PER_REGION))).map(|(_, time)| *time)
}

/// The sessions of a learner in this epoch, and since it was last a member.
#[derive(Default)]
pub(super) struct ProofHistory {
    first_session_time: Duration,
    last_session_time: Duration,
    /// The start of the learner's process as of its first and of its last session.
    first_start_time: Duration,
    last_start_time: Duration,
    /// When the learner logged each digest record. It reads these regions afterwards.
    digests: Vec<(Range<u64>, Duration)>,
    received_blocks: BTreeSet<u64>,
    /// The learner's process had requested a repair before the last session.
    has_known_damage: bool,
    /// The last session in which the learner has trusted its old data, and the lowest watermark of any.
    trusted_session: Option<(Session, Lsn)>,
}

impl ProofHistory {
    /// A later digest of a region may read only its new versions, so the first one counts.
    fn get_proof_time(&self, block: u64) -> Duration {
        find_first_digest_time(&self.digests, block).unwrap_or(self.first_session_time)
    }

    /// Returns whether faults have hit both manifest copies during the last session.
    fn has_lost_manifests(&self, damage_log: &DamageLog) -> bool {
        (0..2)
            .all(|copy| damage_log.has_file_damage(self.last_session_time, |file| file == FileName::Manifest { copy }))
    }

    fn is_hit_after_proof(&self, damage_log: &DamageLog, proof_time: Duration, dependency: &BlockDependency) -> bool {
        match *dependency {
            BlockDependency::Bytes(file, ref bytes) => damage_log.has_byte_damage(proof_time, file, bytes.clone()),
            BlockDependency::ReplacedTablePage(file) => damage_log.has_file_damage(proof_time, |other| other == file),
            // A proof reads the frame only if its group is not resident.
            BlockDependency::LostIndexFrame(owner_id) => {
                let is_index = |file| matches!(file, FileName::Index { replica_id, .. } if replica_id == owner_id);
                damage_log.has_file_damage(self.first_start_time, is_index)
                    || damage_log.has_read_error(proof_time, is_index)
            }
        }
    }
}

impl Simulation {
    pub(super) fn observe_session_start(&mut self, location: &ReplicaLocation) {
        let start_time = self.servers[self.find_server(location)].start_time;
        let history = self.checker.proof_histories.entry(location.replica_id).or_insert(ProofHistory {
            first_session_time: self.now,
            first_start_time: start_time,
            ..ProofHistory::default()
        });
        (history.last_session_time, history.last_start_time) = (self.now, start_time);
        let member = self.checker.member_histories.entry(location.replica_id).or_default();
        history.has_known_damage = member.repair_time > Some(start_time);
        if !std::mem::replace(&mut member.has_started_session, true) {
            member.reads = ReadHistory::default();
        }
        member.acknowledgments.clear();
    }

    pub(super) fn observe_delivery(&mut self, envelope: &Envelope) {
        let (Message::Primary(fenced), Address::Server(server)) = (&envelope.message, envelope.destination) else {
            return;
        };
        let Some(MemberHistory { reads, .. }) = self.checker.member_histories.get_mut(&fenced.replica_id) else {
            return;
        };
        match &fenced.body {
            PrimaryMessage::StartRebuild(_) => {
                if reads.start_time < Some(self.servers[server].start_time) {
                    *reads = ReadHistory { start_time: Some(self.now), ..ReadHistory::default() };
                }
                if reads.last_session.is_none_or(|(session, _)| session < fenced.session) {
                    reads.last_session = Some((fenced.session, reads.digests.len()));
                }
            }
            PrimaryMessage::BaseChunk { versions, .. } => reads.record_chunk(self.now, fenced.session, versions),
            _ => {}
        }
    }

    /// Returns whether a process that started before `start_time` has acknowledged `position` to the primary of its epoch.
    pub(super) fn has_acknowledged_before(
        &self,
        replica_id: ReplicaId,
        position: Position,
        start_time: Duration,
    ) -> bool {
        let member = self.checker.member_histories.get(&replica_id);
        member.into_iter().flat_map(|member| &member.acknowledgments).any(|&(acknowledged, _, sender_start_time)| {
            acknowledged.epoch == position.epoch && acknowledged.lsn >= position.lsn && sender_start_time < start_time
        })
    }

    /// Must precede [`Self::observe_voters`] for the changes of `command`.
    pub(super) fn observe_registration(&mut self, command: &Command) {
        let Command::Register { registration, .. } = command else { return };
        let Some(server) = self.servers.iter_mut().find(|server| server.boot_id == registration.boot_id) else {
            return;
        };
        let has_old_disk = server.core.is_some() && std::mem::take(&mut server.has_unregistered_old_disk);
        let server_id = tervol_protocol::ServerId::from_name(&registration.name);
        let find_replica = |config: &VolumeConfig| {
            let replica_id = config.iter_locations().find(|location| location.server_id == server_id)?.replica_id;
            Some((replica_id, config.find_learner(replica_id).is_some()))
        };
        let records = self.get_cluster_state().get_volumes().values();
        for (replica_id, is_learner) in Vec::from_iter(records.filter_map(|record| find_replica(&record.config))) {
            self.checker.member_histories.entry(replica_id).and_modify(|member| {
                member.has_old_disk |= has_old_disk;
                member.has_restarted |= is_learner;
            });
        }
    }

    pub(super) fn observe_voters(&mut self, config: &VolumeConfig) {
        for member in config.members.iter().filter(|member| member.has_vote) {
            let history = self.checker.member_histories.entry(member.location.replica_id).or_default();
            (history.has_had_vote, history.has_started_session, history.has_old_disk) = (true, false, false);
            history.has_restarted = false;
        }
    }

    fn observe_member_message(&mut self, envelope: &Envelope) -> Option<()> {
        let Address::Server(server) = envelope.source else { return None };
        match &envelope.message {
            Message::Repair(RepairMessage::Request { volume_id, .. }) => {
                let mut locations = self.get_cluster_state().get_volumes().get(volume_id)?.config.iter_locations();
                let replica_id = locations.find(|location| self.find_server(location) == server)?.replica_id;
                drop(locations);
                self.checker.member_histories.get_mut(&replica_id)?.repair_time = Some(self.now);
            }
            Message::Primary(fenced) if matches!(fenced.body, PrimaryMessage::CompleteRebuild) => {
                self.checker.member_histories.get_mut(&fenced.replica_id)?.repair_time = None;
            }
            Message::Follower(fenced) if let FollowerMessage::Acknowledge(acknowledgment) = &fenced.body => {
                let position = Position { epoch: fenced.session.epoch, lsn: acknowledgment.durable_lsn };
                let acknowledgments = &mut self.checker.member_histories.get_mut(&fenced.replica_id)?.acknowledgments;
                if acknowledgments.last().is_none_or(|last| last.0 < position) {
                    acknowledgments.push((position, self.now, self.servers[server].start_time));
                }
            }
            _ => {}
        }
        Some(())
    }

    /// Fails if the replica has skipped its old data without being entitled to. A rejoin counts as a trusted session
    /// that starts when the target is acknowledged, and receives nothing.
    fn take_proof_history(&mut self, proof: Proof, target: Position) -> Result<Option<ProofHistory>, String> {
        let history = self.checker.proof_histories.remove(&proof.replica_id);
        let member = self.checker.member_histories.get(&proof.replica_id);
        let member = member.filter(|member| member.has_had_vote && !member.has_old_disk);
        if proof.is_rejoin() {
            let member = member.ok_or("it rejoins on an old disk, or has never had a vote")?;
            if member.has_started_session {
                return Err("it rejoins after the start of a session".to_owned());
            }
            if member.has_restarted {
                return Err("it rejoins after a restart".to_owned());
            }
            let mut acknowledgments = member.acknowledgments.iter();
            let &(_, last_session_time, last_start_time) =
                acknowledgments
                    .find(|(position, ..)| *position >= target)
                    .ok_or(format!("it has not acknowledged target={target:?}"))?;
            return Ok(Some(ProofHistory { last_session_time, last_start_time, ..ProofHistory::default() }));
        }
        match &history {
            Some(ProofHistory { trusted_session: Some((session, _)), has_known_damage, .. })
                if *session == proof.session && (member.is_none() || *has_known_damage) =>
            {
                Err(format!(
                    "it trusts its data with has_old_disk={} has_known_damage={has_known_damage}",
                    member.is_none()
                ))
            }
            _ => Ok(history),
        }
    }

    /// From now on, no promotion may have damage that precedes its proof.
    pub fn require_full_proofs(&mut self) {
        self.checker.requires_full_proofs = true;
    }

    pub(super) fn observe_rebuild_message(&mut self, envelope: &Envelope) {
        self.observe_member_message(envelope);
        let (checker, message) = (&mut self.checker, &envelope.message);
        if let Message::Primary(fenced) = message
            && let PrimaryMessage::BaseChunk { versions, .. } = &fenced.body
            && let Some(history) = checker.proof_histories.get_mut(&fenced.replica_id)
        {
            history.received_blocks.extend(iter_stamped_blocks(versions));
        } else if let Message::Follower(fenced) = message
            && let FollowerMessage::RebuildStarted {
                verified_watermarks,
                is_old_data_trusted: true,
                is_suspect: false,
                ..
            } = &fenced.body
            && let Some(history) = checker.proof_histories.get_mut(&fenced.replica_id)
        {
            let lsns =
                verified_watermarks.iter().map(|step| step.lsn).chain(history.trusted_session.map(|(_, lsn)| lsn));
            history.trusted_session = lsns.min().map(|lsn| (fenced.session, lsn));
        }
    }

    pub(super) fn observe_digest_record(&mut self, replica_id: ReplicaId, record: &Record) {
        if let RecordBody::Digest { scope: DigestScope::Content { regions, .. }, .. } = &record.body
            && let Some(history) = self.checker.proof_histories.get_mut(&replica_id)
        {
            history.digests.push((regions.clone(), self.now));
            self.checker
                .member_histories
                .entry(replica_id)
                .or_default()
                .reads
                .digests
                .push((regions.clone(), self.now));
        }
    }

    /// The learner's flushed bytes must equal the reference model, at or after the target position of its proof.
    pub(super) fn check_promotion(
        &mut self,
        volume_id: VolumeId,
        location: &ReplicaLocation,
        proof: Proof,
    ) -> Result<(), Difference> {
        let replica_id = location.replica_id;
        let target = Position { epoch: proof.session.epoch, lsn: proof.target_lsn };
        let history = self.take_proof_history(proof, target).map_err(Difference::Detected)?;
        let server = &self.servers[self.find_server(location)];
        let (disk, ledger) = (server.get_disk(volume_id), &self.checker.ledgers[&volume_id]);
        let open_audit = || Audit::open_flushed(&disk.content, &self.config.store);
        let (difference, is_log_short) =
            match open_audit().and_then(|mut audit| audit.compare_replica(replica_id, ledger)) {
                Ok(last) if ledger.is_in_log(target, last) => {
                    self.count_state("compared_promotions");
                    return Ok(());
                }
                Ok(last) => (format!("the log ends at {last:?} and lacks {target:?}"), true),
                Err(Difference::Detected(difference)) => (difference, false),
                Err(difference) => return Err(difference),
            };
        let Some(history) = history else { return Err(Difference::Detected(difference)) };
        let has_target = || {
            let last = open_audit().and_then(|audit| audit.find_last_position(replica_id));
            last.is_ok_and(|last| ledger.is_in_log(target, last))
        };
        let may_trust = self.config.replication_limits.skips_old_blocks && !self.checker.requires_full_proofs;
        let trusted_lsn =
            history.trusted_session.filter(|(session, _)| may_trust && *session == proof.session).map(|(_, lsn)| lsn);
        let is_accepted = match open_audit().and_then(|mut audit| audit.list_damaged_blocks(replica_id)) {
            _ if server.replacement_time >= Some(history.last_session_time) => true,
            _ if !server.is_corrupted => false,
            Ok(blocks) if !is_log_short => {
                // Recovery then loads a checkpoint from before the session. The proof has read the successors of its pages.
                let is_checkpoint_stale = history.has_lost_manifests(&disk.damage_log) && !has_target();
                // A checkpoint overwrites a block in place, and until its end only the record explains the new data.
                let recovered_position = open_audit().and_then(|audit| audit.find_last_position(replica_id));
                let has_lost_overwrite = |block: u64| {
                    let is_lost =
                        |position: &Position| recovered_position.as_ref().is_ok_and(|last| position.lsn > last.lsn);
                    let mut lost_positions = disk.iter_flushed_positions(replica_id).filter(is_lost);
                    lost_positions.any(|position| ledger.changes_blocks(position, &(block..block + 1)))
                        && disk.damage_log.has_file_damage(history.get_proof_time(block), |file| file == FileName::Wal)
                };
                for (block, dependencies) in &blocks {
                    let proof_time =
                        if is_checkpoint_stale { history.first_session_time } else { history.get_proof_time(*block) };
                    let is_trusted = trusted_lsn.is_some_and(|lsn| {
                        !history.received_blocks.contains(block)
                            || open_audit()
                                .is_ok_and(|mut audit| audit.can_read_versions_after(replica_id, *block, lsn))
                    });
                    // That checkpoint may also refer to a damaged version which the session has replaced unread.
                    let is_replaced = is_checkpoint_stale && history.received_blocks.contains(block);
                    let proof_time = if is_trusted || is_replaced { Duration::ZERO } else { proof_time };
                    let reads = &self.checker.member_histories[&replica_id].reads;
                    let is_hit = |dependency| {
                        history.is_hit_after_proof(&disk.damage_log, proof_time, dependency)
                            || !proof.is_rejoin() && reads.is_hit_after_access(&disk.damage_log, *block, dependency)
                    };
                    if !dependencies.iter().any(is_hit) && !has_lost_overwrite(*block) {
                        return Err(Difference::Detected(format!(
                            "block={block} is unreadable, but no fault has hit dependencies={dependencies:?} since its proof"
                        )));
                    }
                }
                !blocks.is_empty()
            }
            // The whole replica is affected, by what only a start reads: also the data of a redirected write.
            _ => {
                disk.damage_log.has_file_damage(history.last_start_time, |file| !matches!(file, FileName::Table { .. }))
                    || server.start_time >= history.last_session_time
                        && disk.damage_log.has_read_error(history.last_session_time, |_| true)
            }
        };
        if !is_accepted {
            return Err(Difference::Detected(difference));
        }
        self.count_state("promotions_of_damaged_disks");
        Ok(())
    }
}
