//! One replica: its durable state, its role, and the epoch fence in front of both roles.

#[cfg(feature = "test-util")]
pub(crate) mod test_util;
mod verification;

use std::ops::Range;

use tervol_protocol::mutation::Mutation;
use tervol_protocol::{
    Epoch, Fenced, FollowerMessage, GatewayShard, GuestReplyBody, GuestRequest, GuestRequestBody, InventoryEntry,
    NodeId, PrimaryMessage, REPLICA_COUNT, ReaderRequest, RepairMessage, ReplicaId, ServerId, SnapshotId,
    StoredReplica, VolumeConfig, VolumeReport, mutation,
};

use crate::follower::Follower;
use crate::inspection::Inspection;
use crate::local_state::LocalState;
use crate::log::Log;
use crate::primary::authorization::authorize_stream;
use crate::primary::{Primary, stream};
use crate::rebuild::pacing::is_rebuild_urgent;
use crate::rebuild::read_progress::get_damaged_regions;
use crate::repair::Repairer;
use crate::snapshot_reads::{self, SnapshotReads};
use crate::{Context, JobOutput, JobTag, MemoryUsage, ServerState};

enum Role {
    Follower(Box<Follower>),
    Primary(Box<Primary>),
}

pub struct Replica {
    local: LocalState,
    role: Role,
    /// An `Open` that has overtaken the config which elects this replica. A refusal would cost its gateway a retry delay.
    early_open: Option<Box<(GatewayShard, GuestRequest)>>,
    repairer: Repairer,
    inspection: Option<Inspection>,
    snapshot_reads: SnapshotReads,
    divergence_report_interval: Option<u64>,
    /// This replica's part of `ServerState::memory`.
    memory: MemoryUsage,
}

impl Replica {
    /// `is_confirmed` is false if `stored` may lack records that an earlier process has acknowledged.
    pub fn new(context: &mut Context, stored: StoredReplica, is_confirmed: bool, config: VolumeConfig) -> Self {
        let mut log = Log::new(stored.applied, stored.state, stored.unapplied);
        log.extend_history(&stored.header.epoch_history);
        let local = LocalState {
            replica_id: stored.replica_id,
            header: stored.header,
            coverage: stored.coverage,
            is_quarantined: stored.is_quarantined,
            config,
            log,
            led_epoch: None,
            pin: None,
            is_confirmed,
            is_verified: false,
            had_latent_damage: false,
            damage_deadline: context.server.now,
            has_found_damage: false,
            read_regions: Default::default(),
            read_progress_time: context.server.now,
            has_compared_origin: false,
        };
        let role = Role::Follower(Box::new(Follower::new(context.server.now)));
        let mut replica = Self {
            local,
            role,
            early_open: None,
            repairer: Repairer::default(),
            inspection: None,
            snapshot_reads: SnapshotReads::default(),
            divergence_report_interval: None,
            memory: MemoryUsage::default(),
        };
        replica.apply_config(context);
        replica
    }

    /// Returns the replica's share of the retention budget.
    pub fn close(self, server: &mut ServerState) {
        server.memory.replace_part(self.memory, MemoryUsage::default());
        self.repairer.close(&self.local, server);
    }

    pub fn get_id(&self) -> ReplicaId {
        self.local.replica_id
    }

    pub fn get_config(&self) -> &VolumeConfig {
        &self.local.config
    }

    /// Returns whether the blocks on disk are exactly those of the applied LSN.
    pub fn is_readable(&self) -> bool {
        self.local.is_readable()
    }

    /// Returns whether this member has restarted, and is not yet known to hold everything committed.
    pub fn is_unconfirmed_member(&self) -> bool {
        !self.local.is_confirmed && self.local.config.find_member(self.local.replica_id).is_some()
    }

    /// Records that a confirmed replica acknowledges nothing more in this boot.
    pub fn log_stop(&mut self, context: &mut Context) {
        if self.local.is_confirmed {
            self.local.header.stopped_boot_id = Some(context.server.boot_id);
            self.local.log.write_header(context, &self.local.header);
        }
    }

    /// Returns whether a clone may start from this replica's copy of the snapshot without a proof. The survivor of a forced
    /// recovery may have yet to delete an incomplete one.
    pub fn has_intact_snapshot(&self, id: SnapshotId) -> bool {
        let snapshot = self.local.log.get_applied_state().catalog.find_content(id);
        snapshot.is_some()
            && self.is_readable()
            && !self.local.is_uncompared()
            && !self.local.has_held_regions()
            && self.local.config.recovery.is_none()
    }

    /// Records that the replica is a new clone of one with [`Self::has_intact_snapshot`], so it needs no comparison.
    pub fn mark_origin_compared(&mut self) {
        self.local.has_compared_origin = true;
    }

    /// Returns whether the replica has no timer that needs a resolution finer than a quarter of the failure timeout.
    pub fn is_quiescent(&self, server: &ServerState) -> bool {
        match &self.role {
            Role::Primary(primary) => primary.is_quiescent(server),
            Role::Follower(follower) => follower.is_quiescent(server),
        }
    }

    pub fn get_primary_report(&self, server: &ServerState) -> Option<VolumeReport> {
        let Role::Primary(primary) = &self.role else { return None };
        Some(primary.get_report(&self.local, server))
    }

    pub fn handle_config(&mut self, context: &mut Context, config: VolumeConfig) {
        if config.revision > self.local.config.revision {
            self.local.replace_config(config);
            self.apply_config(context);
        }
    }

    fn apply_config(&mut self, context: &mut Context) {
        self.local.accept_recovery(context);
        self.local.store_config(context);
        self.seal_epoch(context, self.local.config.epoch);
        let local = &mut self.local;
        if local.config.find_member(local.replica_id).is_some_and(|member| !member.has_vote) {
            local.mark_suspect(context);
        }
        let elected = tervol_protocol::Primary { replica_id: local.replica_id, boot_id: context.server.boot_id };
        let is_elected = local.config.primary == Some(elected) && local.config.epoch == local.header.sealed_epoch;
        match &mut self.role {
            Role::Primary(primary) => primary.apply_config(local, context),
            // A primary that resigned serves again only after a new election.
            Role::Follower(_) if is_elected && local.can_vote() && local.led_epoch != Some(local.config.epoch) => {
                self.role = Role::Primary(Box::new(Primary::new(local, context)));
            }
            Role::Follower(follower) => follower.apply_config(local, context),
        }
        self.resign_if_suspect(context);
        if let Some(early_open) = self.early_open.take() {
            self.handle_guest_request(context, early_open.0, early_open.1);
        }
    }

    /// Refuses all epochs before `generation`. Returns the replica's entry once its whole log and that seal are durable.
    pub fn seal_generation(&mut self, context: &mut Context, generation: u64) -> Option<InventoryEntry> {
        // The new controllers number their inspections from the start.
        self.inspection = None;
        self.seal_epoch(context, self.local.header.sealed_epoch.with_generation(generation));
        let LocalState { replica_id, header, coverage, config, log, .. } = &self.local;
        let positions = log.get_position(log.get_applied_lsn())..=log.get_position(log.get_last_lsn());
        let entry =
            InventoryEntry::new(*replica_id, header, coverage, positions, &log.compute_state(log.get_last_lsn()));
        log.is_flushed().then(|| InventoryEntry { config: Some(Box::new(config.clone())), ..entry })
    }

    /// Durably refuses all epochs before `epoch`.
    fn seal_epoch(&mut self, context: &mut Context, epoch: Epoch) {
        if epoch > self.local.header.sealed_epoch {
            self.local.header.sealed_epoch = epoch;
            self.local.log.write_header(context, &self.local.header);
            self.become_follower(context);
        }
    }

    fn become_follower(&mut self, context: &mut Context) {
        let follower = Role::Follower(Box::new(Follower::new(context.server.now)));
        match std::mem::replace(&mut self.role, follower) {
            Role::Primary(primary) => primary.close(context),
            Role::Follower(follower) => follower.close(&self.local, context),
        }
    }

    fn resign_if_suspect(&mut self, context: &mut Context) {
        if matches!(self.role, Role::Primary(_)) && !self.local.can_vote() {
            self.become_follower(context);
        }
    }

    pub fn handle_primary_message(&mut self, context: &mut Context, source: ServerId, message: Fenced<PrimaryMessage>) {
        if message.replica_id != self.local.replica_id {
            context.server.counters.stale_session_messages_at_follower += 1;
            return;
        }
        if message.session.epoch < self.local.header.sealed_epoch && !mutation::is_enabled(Mutation::SkipEpochCheck) {
            context.server.counters.stale_epoch_messages += 1;
            return;
        }
        self.seal_epoch(context, message.session.epoch);
        if matches!(message.body, PrimaryMessage::StartRebuild(_) | PrimaryMessage::CommitLog { .. })
            && self.inspection.as_ref().is_some_and(|inspection| inspection.is_config_current(&self.local))
        {
            return;
        }
        // The damage may lie in a region that the proof has passed. The primary repeats this message.
        if matches!(message.body, PrimaryMessage::CompleteRebuild) && self.repairer.has_pending_repair() {
            return;
        }
        if let Role::Follower(follower) = &mut self.role {
            // An append may apply earlier records.
            self.repairer.track_overwrites(&self.local);
            let previous_session = self.local.coverage.session;
            follower.handle_message(&mut self.local, context, source, message.session, message.body);
            // A new session skips records, so the repairs cannot tell which replies are outdated.
            if self.local.coverage.session != previous_session {
                self.repairer.cancel_repairs();
            }
        }
    }

    pub fn handle_follower_message(
        &mut self,
        context: &mut Context,
        source: ServerId,
        message: Fenced<FollowerMessage>,
    ) {
        match &mut self.role {
            Role::Primary(primary) => primary.handle_follower_message(&mut self.local, context, source, message),
            Role::Follower(follower) => match &mut follower.delegated_lane {
                Some(delegated) if message.session.epoch >= self.local.header.sealed_epoch => {
                    delegated.handle_reply(context.server, source, message)
                }
                _ => context.server.counters.stale_epoch_messages += 1,
            },
        }
    }

    pub fn handle_guest_request(&mut self, context: &mut Context, gateway: GatewayShard, request: GuestRequest) {
        if let Err(reply) = authorize_stream(&self.local.config, gateway.gateway_id, request.stream_id) {
            context.server.counters.fenced_guest_requests += u64::from(reply == GuestReplyBody::Fenced);
            return stream::send_reply(context, gateway, request.volume_id, request.stream_id, reply);
        }
        let config = &self.local.config;
        let is_early_open = matches!(request.body, GuestRequestBody::Open { .. })
            && (config.epoch, config.primary.is_some()) < (request.stream_id.epoch, true);
        match &mut self.role {
            Role::Primary(primary) if request.stream_id.epoch == self.local.header.sealed_epoch => {
                primary.handle_guest_request(&mut self.local, context, gateway, request);
                self.resign_if_suspect(context);
            }
            // A repetition is refused, so that the gateway reports a primary which never gets its config.
            _ if is_early_open && self.early_open.is_none() => self.early_open = Some(Box::new((gateway, request))),
            _ => {
                let reply = GuestReplyBody::NotPrimary;
                stream::send_reply(context, gateway, request.volume_id, request.stream_id, reply);
            }
        }
    }

    pub fn handle_reader_request(&mut self, context: &mut Context, gateway: GatewayShard, request: ReaderRequest) {
        if request.tag.is_confirmation() {
            if let Role::Primary(primary) = &mut self.role {
                primary.confirm_snapshot(gateway, request);
            } else {
                stream::redirect_reader(context, &self.local.config, gateway, &request);
            }
            return;
        }
        if matches!(&self.role, Role::Follower(follower) if follower.is_replaying) {
            return snapshot_reads::refuse_request(context, gateway, &request);
        }
        let is_readable = self.is_readable();
        self.snapshot_reads.handle_request(&self.local, context, gateway, request, is_readable);
    }

    pub fn handle_repair_message(&mut self, context: &mut Context, source: ServerId, message: RepairMessage) {
        let is_readable = self.is_readable();
        self.repairer.handle_message(&self.local, context, source, message, is_readable);
    }

    pub fn handle_handover_request(&mut self, context: &mut Context, epoch: Epoch, target: ReplicaId) {
        if let Role::Primary(primary) = &mut self.role
            && epoch == self.local.header.sealed_epoch
        {
            primary.start_handover(context, target);
        }
    }

    pub fn handle_bypass_request(&mut self, context: &mut Context, replica_id: ReplicaId, must_stay: bool) {
        if let Role::Primary(primary) = &mut self.role {
            primary.start_bypass(context.server, replica_id, must_stay);
        }
    }

    pub fn handle_verify_request(&mut self, context: &mut Context, verify_id: u64) {
        if let Role::Primary(primary) = &mut self.role {
            primary.handle_verify_request(&self.local, context, verify_id);
        }
    }

    pub fn handle_inspection_request(&mut self, context: &mut Context, inspection_id: u64) {
        Inspection::handle_request(&mut self.inspection, &self.local, context, &mut self.repairer, inspection_id);
    }

    pub fn handle_disconnect(&mut self, context: &mut Context, peer: NodeId) {
        match (&mut self.role, peer) {
            (Role::Primary(primary), NodeId::Server(server_id)) => primary.handle_disconnect(context, server_id),
            (Role::Follower(follower), NodeId::Server(server_id)) => follower.handle_disconnect(&self.local, server_id),
            _ => {}
        }
    }

    pub fn handle_write_completion(&mut self) {
        self.local.log.handle_write_completion();
    }

    /// Starts the repair of `blocks`, which failed their checksums.
    pub fn handle_damage(&mut self, context: &mut Context, blocks: Range<u64>) {
        context.server.counters.damaged_reads += 1;
        self.local.has_found_damage = true;
        self.record_latent_damage();
        if !mutation::is_enabled(Mutation::KeepDamagedReadRegions) {
            self.local.read_regions.remove(get_damaged_regions(&blocks));
        }
        if self.inspection.as_ref().is_some_and(|inspection| inspection.is_running(context.server)) {
            self.local.damage_deadline = context.server.now + context.server.timeouts.failure;
        } else if self.local.is_repairable() {
            self.repairer.start_repair(&self.local, blocks.clone());
        }
        if let Role::Follower(follower) = &mut self.role {
            follower.record_damage(&blocks, self.repairer.is_repairing(&blocks));
        }
    }

    /// Returns false if a pending repair concerns `blocks`, or if too many are pending.
    pub fn is_new_damage(&self, blocks: &Range<u64>) -> bool {
        self.repairer.is_new_damage(blocks)
    }

    /// Returns whether a background scan should wait before it reports more damage.
    pub fn is_repair_queue_busy(&self) -> bool {
        self.repairer.is_busy()
    }

    /// The disk cannot return blocks that a peer has. A primary resigns if a backup can succeed it. The replica also
    /// surrenders its vote, and so is replaced, unless the volume is degraded and needs its other blocks.
    fn handle_disk_failure(&mut self, context: &mut Context) {
        let may_keep_member = match &self.role {
            Role::Primary(primary) => primary.has_kept_backup(),
            Role::Follower(follower) => follower.may_be_only_backup(&self.local),
        };
        if self.local.config.members.iter().filter(|member| member.has_vote).count() >= REPLICA_COUNT
            && !may_keep_member
        {
            self.local.mark_suspect(context);
        }
        if matches!(&self.role, Role::Primary(primary) if primary.has_successor(context.server)) {
            self.become_follower(context);
        }
        self.resign_if_suspect(context);
    }

    pub fn handle_job_result(&mut self, context: &mut Context, tag: JobTag, mut output: JobOutput) {
        // An inspection would read a repaired block from memory, and so omit it even if the disk cannot return it.
        if let JobOutput::Damaged(blocks) = &output
            && !matches!(tag, JobTag::Inspection { .. })
        {
            self.handle_damage(context, blocks.clone());
            if matches!(tag, JobTag::GuestRead { .. } | JobTag::PartialWriteRead { .. })
                && self.repairer.is_unrepairable(blocks, context.server.timeouts.max_repair_backoff)
            {
                output = JobOutput::Unrepairable;
            }
        }
        if let JobTag::GuestRead { start_time, .. } | JobTag::HedgedRead { start_time, .. } = tag
            && start_time < context.server.now
        {
            context.server.counters.disk_read_latency.record_latency(context.server.now - start_time);
        }
        match (&mut self.role, tag) {
            (role, JobTag::BacklogWrite { lsns } | JobTag::BacklogRead { lsns })
                if !matches!(output, JobOutput::Records(_)) =>
            {
                self.local.log.handle_frame_result(context, &lsns, output);
                if let Role::Primary(primary) = role {
                    primary.detach_unserved_links(&self.local);
                }
            }
            (_, tag @ JobTag::SnapshotRead { .. }) => self.snapshot_reads.handle_job_result(context, tag, output),
            (_, tag @ (JobTag::RepairRead { .. } | JobTag::RepairWrite { .. } | JobTag::RepairReadBack { .. })) => {
                self.repairer.handle_job_result(&self.local, context, tag, output);
                let has_disk_failed = self.repairer.read_backs.take_disk_failure(context.server.timeouts.failure);
                if has_disk_failed {
                    self.handle_disk_failure(context);
                }
            }
            (_, JobTag::Inspection { inspection_id, read }) => {
                if let Some(inspection) = &mut self.inspection {
                    inspection.handle_job_result(&self.local, context, (inspection_id, read), output);
                }
            }
            // A proof must read the learner's disk, so the primary repeats this digest.
            (Role::Follower(follower), tag @ JobTag::FollowerDigest { lsn, .. })
                if !self.local.can_vote() && self.repairer.has_written_since(lsn) =>
            {
                follower.handle_job_result(&mut self.local, context, tag, JobOutput::Damaged(Range::default()))
            }
            (Role::Primary(primary), tag) => primary.handle_job_result(&self.local, context, tag, output),
            (Role::Follower(follower), tag) => follower.handle_job_result(&mut self.local, context, tag, output),
        }
    }

    /// Performs the work that inputs and time have made due. Returns true if work waits for a shared resource or
    /// a short timer, in which case the owner calls again within about a millisecond.
    pub fn run_due_work(&mut self, context: &mut Context) -> bool {
        // The header precedes the commit of a new epoch's records in the WAL.
        self.local.log.store_history(context, &mut self.local.header);
        self.repairer.track_overwrites(&self.local);
        if self.repairer.has_pending_repair() {
            self.local.damage_deadline = context.server.now + context.server.timeouts.failure;
        }
        // Its chunks alone would not keep the disk unpaced: they pause while it is paced, and during the proof.
        if self.local.has_current_session() && is_rebuild_urgent(&self.local.config) {
            context.server.record_urgent_rebuild();
        }
        let is_waiting = match &mut self.role {
            Role::Primary(primary) => primary.run_due_work(&mut self.local, context),
            Role::Follower(follower) => {
                follower.run_due_work(&mut self.local, context, self.repairer.has_pending_repair())
            }
        };
        self.resign_if_suspect(context);
        self.local.report_divergence(context, &mut self.divergence_report_interval);
        let is_repair_waiting = self.repairer.drive_repairs(&self.local, context);
        let memory = self.measure_memory();
        context.server.memory.replace_part(self.memory, memory);
        self.memory = memory;
        let counters = &mut context.server.counters;
        counters.peak_retained_log_bytes =
            counters.peak_retained_log_bytes.max(context.server.memory.get_total().retained_bytes);
        is_waiting || is_repair_waiting
    }

    fn measure_memory(&self) -> MemoryUsage {
        let request_bytes = self.snapshot_reads.get_byte_count();
        let retained_bytes = self.local.log.get_retained_bytes();
        match &self.role {
            Role::Primary(primary) => MemoryUsage {
                retained_bytes,
                request_bytes: request_bytes + primary.get_request_bytes(),
                replay_bytes: primary.get_replay_bytes(),
                busy_follower_count: 0,
            },
            Role::Follower(_) => {
                let is_busy = !self.local.log.is_flushed() || retained_bytes >= tervol_protocol::MAX_TRANSFER_BYTES;
                MemoryUsage { retained_bytes, request_bytes, replay_bytes: 0, busy_follower_count: is_busy.into() }
            }
        }
    }
}
