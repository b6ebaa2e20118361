//! The checks that run while the cluster does: at every acknowledgment, election, promotion and server step.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::sync::Arc;

use rand::Rng;
use tervol_controller::{Command, VolumeChange};
use tervol_protocol::{
    BLOCK_BYTES, ConfigVersion, ControlRequest, GuestReply, GuestReplyBody, Lsn, Message, OperationOutput, Position,
    PrimaryMessage, Record, ReplicaId, ReplicaLocation, VerifyOutcome, VolumeConfig, VolumeId,
};

use super::Simulation;
use crate::audit::{Audit, Difference};
use crate::ledger::Ledger;
use crate::{Envelope, Violation};

#[derive(Default)]
pub(super) struct Checker {
    pub ledgers: BTreeMap<VolumeId, Ledger>,
    pub volume_ids: BTreeMap<ReplicaId, VolumeId>,
    /// Every replica that has been a member.
    pub member_ids: BTreeSet<ReplicaId>,
    pub member_histories: BTreeMap<ReplicaId, super::promotions::MemberHistory>,
    pub protected_replicas: super::last_copies::ProtectedReplicas,
    pub proof_histories: BTreeMap<ReplicaId, super::promotions::ProofHistory>,
    /// How far each replica was proven at its last promotion. Those records need not have passed through its WAL.
    proven_lsns: BTreeMap<ReplicaId, Lsn>,
    /// The last config version at which a primary proposed to be the only member.
    pub sole_member_proposals: BTreeMap<VolumeId, ConfigVersion>,
    pub verification: super::verification::VerificationChecker,
    pub is_no_space_allowed: bool,
    pub requires_full_proofs: bool,
    pub snapshots: super::snapshots::SnapshotChecker,
    /// A disk was replaced or corrupted at some time.
    has_seen_damage: bool,
    pub has_injected_divergence: bool,
    /// The cluster has started with blocks that have only a CRC32C.
    pub is_migrated: bool,
    /// The blocks that a write fault may have replaced undetectably.
    pub collision_blocks: BTreeSet<(tervol_protocol::LineageId, u64)>,
    pub max_write_bytes: u64,
}

impl Simulation {
    /// Checks the guests' history so far.
    pub fn check_history(&self) -> Result<(), Violation> {
        (0..self.count_guests()).try_for_each(|volume| self.history.check_volume(volume))
    }

    /// Lets a scenario continue after a violation that a fault outside the fault model has caused.
    pub fn clear_violation(&mut self) {
        self.violation = None;
    }

    pub(super) fn get_ledger(&mut self, volume_id: VolumeId) -> &mut Ledger {
        self.checker.ledgers.entry(volume_id).or_default()
    }

    pub(super) fn observe_record(&mut self, replica_id: ReplicaId, record: &Arc<Record>) {
        let volume_id = self.checker.volume_ids[&replica_id];
        self.checker.max_write_bytes = self.checker.max_write_bytes.max(record.get_size_bytes());
        self.observe_digest_record(replica_id, record);
        let is_consistent = self.get_ledger(volume_id).insert_record(record);
        if !is_consistent {
            self.report_violation(Violation::PositionReused { volume_id, position: record.position });
        }
    }

    /// A checkpoint can save a record that never reached the WAL, and a start flushes all that it recovers.
    pub(super) fn observe_recovered_records(&mut self, server: usize, shard: usize) {
        let content = &self.servers[server].disks[shard].content;
        if content.get_used_bytes() > 0
            && let Ok(audit) = Audit::open(content.clone(), &self.config.store)
        {
            let state = &mut self.servers[server];
            // An audit formats a directory with `DiskId(0)`.
            state.has_lost_disk_id |= shard == 0 && state.is_corrupted && audit.recovery.disk_id.0 == 0;
            if state.is_corrupted || state.replacement_time.is_some() {
                state.disks[shard].record_losses(self.now, |replica_id, position| {
                    audit.find_last_position(replica_id).is_ok_and(|last| last >= position)
                });
            }
            for replica in &audit.recovery.replicas {
                self.statistics
                    .add_count("recoveries_with_unapplied_records", u64::from(!replica.unapplied.is_empty()));
                self.statistics
                    .add_count("recoveries_of_half_built_replicas", u64::from(!replica.coverage.is_complete));
                self.statistics.add_count("recoveries_of_suspect_replicas", u64::from(replica.header.is_suspect));
                for record in &replica.unapplied {
                    self.observe_record(replica.replica_id, record);
                    self.servers[server].disks[shard].record_flushed(replica.replica_id, record.position);
                }
            }
        }
    }

    /// Sees every message at the instant at which it is sent.
    pub(super) fn observe_message(&mut self, envelope: &Envelope) {
        self.observe_rebuild_message(envelope);
        match &envelope.message {
            Message::GuestReply(reply) => {
                if let GuestReplyBody::Completed { result: Ok(OperationOutput::Saved(position)), .. } = reply.body
                    && let Err(violation) = self
                        .check_acknowledgment(reply.volume_id, position, false)
                        .and_then(|()| self.check_pinned_members(reply.volume_id, position))
                {
                    self.report_violation(violation);
                }
            }
            Message::Primary(fenced) => {
                if let PrimaryMessage::StartRebuild(_) = fenced.body {
                    let request_count = self.random.random_range(0..60);
                    self.start_burst(request_count);
                }
            }
            Message::ControlRequest(request) => match &**request {
                ControlRequest::ProposeMembers(proposal) if proposal.members.len() == 1 => {
                    let version = self.checker.sole_member_proposals.entry(proposal.volume_id).or_default();
                    *version = proposal.config_version.max(*version);
                }
                ControlRequest::SavedPosition { volume_id, epoch, .. } => {
                    let ledger = self.get_ledger(*volume_id);
                    ledger.gateway_report_epoch = ledger.gateway_report_epoch.max(*epoch);
                }
                ControlRequest::SnapshotReport(report) => {
                    if let Err(violation) = self.check_snapshot_report(report) {
                        self.report_violation(violation);
                    }
                }
                ControlRequest::VerifyReport(report) => {
                    self.check_verification(report.volume_id, report.outcome.as_ref())
                }
                _ => {}
            },
            _ => {}
        }
    }

    /// Sees every reply that a gateway does not discard.
    pub(super) fn observe_accepted_reply(&mut self, reply: &GuestReply) {
        let saved = match reply.body {
            GuestReplyBody::Completed { result: Ok(OperationOutput::Saved(position)), .. } => position,
            GuestReplyBody::Completed { saved_lsn: lsn @ Lsn(1..), .. } => {
                Position { epoch: reply.stream_id.epoch, lsn }
            }
            _ => return,
        };
        self.observe_accepted_record(reply.volume_id, saved);
    }

    pub(super) fn observe_accepted_record(&mut self, volume_id: VolumeId, saved: Position) {
        let ledger = self.get_ledger(volume_id);
        if saved.epoch < ledger.lost_before_epoch {
            return;
        }
        ledger.last_accepted = ledger.last_accepted.max(saved);
        if let Some(last) = ledger.find_election_without(saved) {
            self.report_violation(Violation::SavedWriteLost { volume_id, saved, last });
        }
    }

    fn check_verification(&mut self, volume_id: VolumeId, outcome: Option<&VerifyOutcome>) {
        self.checker.has_seen_damage |= self.servers.iter().any(|server| server.is_corrupted);
        match outcome {
            Some(VerifyOutcome::Identical { .. }) => self.count_state("identical_verifications"),
            Some(outcome @ VerifyOutcome::Different { .. }) if !self.checker.has_seen_damage => {
                self.report_violation(Violation::FalseDifference { volume_id, outcome: format!("{outcome:?}") });
            }
            _ => {}
        }
    }

    pub(super) fn clear_corruption(&mut self, server: usize) {
        self.checker.has_seen_damage |= std::mem::take(&mut self.servers[server].is_corrupted);
        self.servers[server].has_lost_disk_id = false;
    }

    /// The write at `position` must be flushed on two members of the committed in-sync set. The acknowledgment of a
    /// superseded primary may be so late that the set has since shrunk to one member, which must then hold it.
    /// So may one that `is_repeated`, after an earlier one has passed this check.
    pub(super) fn check_acknowledgment(
        &mut self,
        volume_id: VolumeId,
        position: Position,
        is_repeated: bool,
    ) -> Result<(), Violation> {
        let Some(config) = self.get_cluster_state().get_volumes().get(&volume_id).map(|record| record.config.clone())
        else {
            return Ok(());
        };
        if position.epoch < self.get_ledger(volume_id).lost_before_epoch {
            self.count_state("writes_saved_by_lost_replicas");
            return Ok(());
        }
        let is_superseded = position.epoch < config.epoch;
        let is_audited = self.random.random_bool(self.config.audit_probability);
        self.count_state(if is_superseded { "writes_saved_by_superseded_primaries" } else { "saved_writes" });
        let ledger = self.get_ledger(volume_id);
        if let Some(last) = ledger.find_election_without(position) {
            let may_be_discarded = position.epoch < ledger.damaged_election_epoch;
            return if may_be_discarded {
                Ok(())
            } else {
                Err(Violation::SavedWriteLost { volume_id, saved: position, last })
            };
        }
        ledger.last_saved = std::cmp::max_by_key(ledger.last_saved, position, |position| position.lsn);

        let has_flushed = |location: &&ReplicaLocation| {
            self.servers[self.find_server(location)].get_disk(volume_id).has_flushed(location.replica_id, position)
        };
        let iter_members = || config.members.iter().map(|member| &member.location);
        let required_count = if is_superseded || is_repeated { config.members.len().min(2) } else { 2 };
        if !is_audited && iter_members().filter(has_flushed).count() >= required_count {
            return Ok(());
        }
        let mut holders = Vec::new();
        for location in iter_members() {
            let replica_id = location.replica_id;
            let server = &self.servers[self.find_server(location)];
            let ledger = &self.checker.ledgers[&volume_id];
            let audit = Audit::open_flushed(&server.get_disk(volume_id).content, &self.config.store);
            let is_damaged = server.is_corrupted || server.replacement_time.is_some();
            let is_holder = match audit.and_then(|mut audit| audit.compare_replica(replica_id, ledger)) {
                Ok(last) if ledger.is_in_log(position, last) => true,
                Err(Difference::Silent(difference)) if !self.is_collision_difference(volume_id, &difference) => {
                    return Err(Violation::ReplicaDiffers { occasion: "at an acknowledgment", replica_id, difference });
                }
                // An injected fault may have destroyed the copy after its holder acknowledged it.
                _ => {
                    let is_proven = self.checker.proven_lsns.get(&replica_id) >= Some(&position.lsn);
                    // Recovery truncates such a record, while its acknowledgment may still be in a queue.
                    let loss_time = server.get_disk(volume_id).find_loss_time(replica_id, position);
                    is_damaged && (has_flushed(&location) || is_proven)
                        || loss_time.is_some_and(|time| self.has_acknowledged_before(replica_id, position, time))
                }
            };
            holders.extend(is_holder.then_some(replica_id));
        }
        self.count_state("audited_acknowledgments");
        if holders.len() >= required_count {
            Ok(())
        } else {
            Err(Violation::NotDurable { volume_id, position, holders })
        }
    }

    pub(super) fn check_config_change(&mut self, command: &Command, change: VolumeChange) {
        let volume_id = change.volume_id;
        let Some(config) = self.get_cluster_state().get_volumes().get(&volume_id).map(|record| record.config.clone())
        else {
            self.checker.protected_replicas.remove(&volume_id);
            return self.record_volume_deletion(command, volume_id);
        };
        trace!(self, "CONFIG {}", self.describe_config(&config));
        self.check_held_regions(&config);
        self.checker.volume_ids.extend(config.iter_locations().map(|location| (location.replica_id, volume_id)));
        self.checker.member_ids.extend(config.members.iter().map(|member| member.location.replica_id));
        self.observe_voters(&config);
        self.checker.ledgers.entry(volume_id).or_default();
        if let Err(violation) = self.check_snapshot_change(command, change.previous_config.as_ref(), &config) {
            self.report_violation(violation);
        }
        // After a controller recovery, the operator decides on all replicas that no config names.
        let Some(previous) = change.previous_config else {
            return drop(self.checker.protected_replicas.remove(&volume_id));
        };
        self.track_protected_replicas(command, &previous, &config);
        self.track_recovery(
            &config,
            if let Command::Elect { winner, .. } = command { Some(winner.position) } else { None },
        );
        self.history.standbys.extend(config.standby.map(|standby| (standby.generation, None)));
        self.history
            .standbys
            .extend(config.takeover.map(|takeover| (takeover.standby_generation, Some(takeover.generation))));
        if config.members.len() == 1 && previous.members.len() > 1 {
            self.count_state("single_member_sets");
        }
        match command {
            Command::Elect { winner, reports } => {
                self.statistics.add_count("elections_among_four_members", u64::from(config.members.len() == 4));
                self.statistics
                    .add_count("elections_by_pinned_backup", u64::from(reports.len() == 1 && winner.is_pinned));
                self.statistics.add_count("elections_by_one_report", u64::from(reports.len() == 1));
                self.checker.proof_histories.retain(|replica_id, _| config.find_learner(*replica_id).is_none());
                let has_damaged_voter = reports.iter().filter(|report| !report.is_confirmed).any(|report| {
                    let voter = previous.find_member(report.replica_id).expect("a report is from a member");
                    let server = &self.servers[self.find_server(&voter.location)];
                    server.is_corrupted || server.replacement_time.is_some()
                });
                let ledger = self.get_ledger(volume_id);
                ledger.record_election(winner.epoch, winner.position);
                if has_damaged_voter && ledger.gateway_report_epoch == winner.epoch {
                    ledger.damaged_election_epoch = winner.epoch;
                    if !ledger.is_in_log(ledger.last_saved, winner.position) {
                        ledger.last_saved = ledger.last_accepted;
                    }
                }
                let saved = ledger.last_saved;
                let last = winner.position;
                if !ledger.is_in_log(saved, last) {
                    self.report_violation(Violation::SavedWriteLost { volume_id, saved, last });
                }
            }
            Command::StartSession { replica_id, .. } if let Some(learner) = config.find_learner(*replica_id) => {
                self.observe_session_start(&learner.location);
            }
            Command::ProposeMembers { proposal, .. } => {
                for member in
                    config.members.iter().filter(|member| previous.find_member(member.location.replica_id).is_none())
                {
                    let proof = proposal.proof.expect("a promotion has a proof");
                    let has_shared_files = self.has_shared_files(&member.location);
                    self.statistics.add_count("promotions_with_shared_files", has_shared_files.into());
                    self.statistics.add_count("rejoins", proof.is_rejoin().into());
                    self.checker.proven_lsns.insert(proof.replica_id, proof.target_lsn);
                    if let Err(difference) = self.check_promotion(volume_id, &member.location, proof) {
                        let replica_id = proof.replica_id;
                        let difference = difference.to_string();
                        self.report_violation(Violation::ReplicaDiffers {
                            occasion: "at its promotion",
                            replica_id,
                            difference,
                        });
                    }
                }
            }
            _ => {}
        }
    }

    /// Beyond its budget, a replica may hold only records that it cannot apply yet: one window, and one record more.
    pub(super) fn check_log_bound(&mut self, server: usize) {
        let (Some(core), limits) = (&self.servers[server].core, self.config.replication_limits) else { return };
        let total_bytes = core.get_retained_bytes();
        if total_bytes <= limits.volume_retention_bytes {
            return;
        }
        let excess_bytes = limits.window_bytes
            + self.checker.max_write_bytes.max((self.config.workload.max_transfer_blocks + 1) * BLOCK_BYTES);
        let replicas = core.inspect_replicas();
        let total = (total_bytes, limits.server_retention_bytes + replicas.len() as u64 * excess_bytes);
        let bounds =
            replicas.iter().map(|replica| (replica.retained_bytes, limits.volume_retention_bytes + excess_bytes));
        if let Some((retained_bytes, limit_bytes)) = bounds.chain([total]).find(|(retained, limit)| retained > limit) {
            self.report_violation(Violation::LogBoundExceeded { server, retained_bytes, limit_bytes });
        }
    }

    fn describe_config(&self, config: &VolumeConfig) -> String {
        let describe =
            |location: &ReplicaLocation| format!("server-{}:{}", self.find_server(location), location.replica_id);
        let members = config
            .members
            .iter()
            .map(|member| describe(&member.location) + if member.has_vote { "" } else { "(no vote)" });
        let learners =
            config.learners.iter().map(|learner| format!("{}:{:?}", describe(&learner.location), learner.session_id));
        format!(
            "{} volume_id={} epoch={} version={} primary={} members=[{}] learners=[{}] generation={}",
            config.name,
            config.volume_id,
            config.epoch,
            config.config_version,
            config.find_primary_location().map_or("none".to_owned(), describe),
            members.collect::<Vec<_>>().join(" "),
            learners.collect::<Vec<_>>().join(" "),
            config.attachment.map_or(0, |attachment| attachment.generation.0),
        )
    }

    /// The committed configs and the state of every running replica.
    pub fn describe_state(&self) -> String {
        let mut text = String::new();
        for record in self.get_cluster_state().get_volumes().values() {
            writeln!(text, "  {}", self.describe_config(&record.config)).expect("a string has no limit");
        }
        for (index, server) in self.servers.iter().enumerate() {
            for replica in server.core.iter().flat_map(|core| core.inspect_replicas()) {
                writeln!(text, "  server-{index} is_corrupted={} {replica:?}", server.is_corrupted)
                    .expect("a string has no limit");
            }
        }
        text
    }
}
