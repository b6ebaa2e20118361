//! One replica: its durable state, its role, and the epoch fence in front of both roles.

use std::ops::Range;

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{
    Coverage, Epoch, Fenced, FollowerMessage, GatewayId, GuestReplyBody, GuestRequest, Lsn, NodeId, Position,
    PrimaryMessage, REPLICA_COUNT, ReaderRequest, RepairMessage, ReplicaHeader, ReplicaId, ServerId, Snapshot,
    SnapshotId, StoredReplica, VolumeConfig, VolumeReport,
};

use crate::follower::Follower;
use crate::inspection::Inspection;
use crate::log::Log;
use crate::primary::authorization::authorize_stream;
use crate::primary::{Primary, stream};
use crate::repair::Repairer;
use crate::snapshot_reads::SnapshotReads;
use crate::{Context, JobOutput, JobTag, ServerState};

/// A view of a replica for tests and diagnostics.
#[derive(Clone, Debug)]
pub struct ReplicaSnapshot {
    pub replica_id: ReplicaId,
    pub header: ReplicaHeader,
    pub coverage: Coverage,
    pub applied_lsn: Lsn,
    pub commit_lsn: Lsn,
    pub durable_lsn: Lsn,
    pub last_position: Position,
    pub retained_bytes: u64,
    /// Set if the replica is a primary.
    pub primary_report: Option<VolumeReport>,
}

/// The state that outlives a change of role.
pub(crate) struct LocalState {
    pub replica_id: ReplicaId,
    pub header: ReplicaHeader,
    pub coverage: Coverage,
    pub config: VolumeConfig,
    pub log: Log,
    /// The last epoch in which this boot was the primary.
    pub led_epoch: Option<Epoch>,
    /// False from a restart until the replica is known to hold everything committed.
    pub is_confirmed: bool,
}

impl LocalState {
    pub fn can_vote(&self) -> bool {
        self.coverage.is_complete && !self.header.is_suspect
    }

    pub fn mark_suspect(&mut self, context: &mut Context) {
        if !self.header.is_suspect {
            self.header.is_suspect = true;
            self.log.write_header(context, &self.header);
        }
    }
}

enum Role {
    Follower(Box<Follower>),
    Primary(Box<Primary>),
}

pub struct Replica {
    local: LocalState,
    role: Role,
    repairer: Repairer,
    inspection: Option<Inspection>,
    snapshot_reads: SnapshotReads,
    /// This replica's part of `ServerState::retained_bytes`.
    accounted_bytes: u64,
    /// Whether `ServerState::busy_follower_count` includes this replica.
    is_busy_follower: bool,
}

impl Replica {
    /// `is_recovered` is true if `stored` was written by an earlier process.
    pub fn new(context: &mut Context, stored: StoredReplica, is_recovered: bool, config: VolumeConfig) -> Self {
        let local = LocalState {
            replica_id: stored.replica_id,
            header: stored.header,
            coverage: stored.coverage,
            config,
            log: Log::new(stored.applied, stored.state, stored.unapplied),
            led_epoch: None,
            is_confirmed: !is_recovered,
        };
        let role = Role::Follower(Box::new(Follower::new(context.server.now)));
        let mut replica = Self {
            local,
            role,
            repairer: Repairer::default(),
            inspection: None,
            snapshot_reads: SnapshotReads::default(),
            accounted_bytes: 0,
            is_busy_follower: false,
        };
        replica.apply_config(context);
        replica
    }

    /// Returns the replica's share of the retention budget.
    pub fn close(self, server: &mut ServerState) {
        server.retained_bytes -= self.accounted_bytes;
        server.busy_follower_count -= u64::from(self.is_busy_follower);
    }

    pub fn get_id(&self) -> ReplicaId {
        self.local.replica_id
    }

    pub fn get_config(&self) -> &VolumeConfig {
        &self.local.config
    }

    /// Returns whether the blocks on disk are exactly those of the applied LSN.
    pub fn is_readable(&self) -> bool {
        self.local.can_vote() && !self.local.log.is_recovering()
    }

    /// Returns the snapshot if the replica is complete and has applied it.
    pub fn find_intact_snapshot(&self, id: SnapshotId) -> Option<Snapshot> {
        self.local.log.get_applied_state().catalog.find_snapshot(id).filter(|_| self.local.can_vote())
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

    pub fn get_snapshot(&self, server: &ServerState) -> ReplicaSnapshot {
        let log = &self.local.log;
        ReplicaSnapshot {
            replica_id: self.local.replica_id,
            header: self.local.header.clone(),
            coverage: self.local.coverage.clone(),
            applied_lsn: log.get_applied_lsn(),
            commit_lsn: log.get_commit_lsn(),
            durable_lsn: log.get_durable_lsn(),
            last_position: log.get_position(log.get_last_lsn()),
            retained_bytes: log.get_retained_bytes(),
            primary_report: self.get_primary_report(server),
        }
    }

    pub fn handle_config(&mut self, context: &mut Context, config: VolumeConfig) {
        if config.revision > self.local.config.revision {
            self.local.config = config;
            self.apply_config(context);
        }
    }

    fn apply_config(&mut self, context: &mut Context) {
        self.local.accept_recovery(context);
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
        if matches!(message.body, PrimaryMessage::StartRebuild(_))
            && self.inspection.as_ref().is_some_and(|inspection| inspection.is_config_current(&self.local))
        {
            return;
        }
        if let Role::Follower(follower) = &mut self.role {
            follower.handle_message(&mut self.local, context, source, message.session, message.body);
        }
    }

    pub fn handle_follower_message(
        &mut self,
        context: &mut Context,
        source: ServerId,
        message: Fenced<FollowerMessage>,
    ) {
        match &mut self.role {
            Role::Primary(primary) => primary.handle_follower_message(&self.local, context, source, message),
            Role::Follower(follower) => match &mut follower.delegated_lane {
                Some(delegated) => delegated.handle_reply(context.server, source, message),
                None => context.server.counters.stale_epoch_messages += 1,
            },
        }
    }

    pub fn handle_guest_request(&mut self, context: &mut Context, gateway_id: GatewayId, request: GuestRequest) {
        if let Err(reply) = authorize_stream(&self.local.config, gateway_id, request.stream_id) {
            context.server.counters.fenced_guest_requests += u64::from(reply == GuestReplyBody::Fenced);
            return stream::send_reply(context, gateway_id, request.volume_id, request.stream_id, reply);
        }
        match &mut self.role {
            Role::Primary(primary) if request.stream_id.epoch == self.local.header.sealed_epoch => {
                primary.handle_guest_request(&mut self.local, context, gateway_id, request);
                self.resign_if_suspect(context);
            }
            _ => {
                let reply = GuestReplyBody::NotPrimary;
                stream::send_reply(context, gateway_id, request.volume_id, request.stream_id, reply);
            }
        }
    }

    pub fn handle_reader_request(&mut self, context: &mut Context, gateway_id: GatewayId, request: ReaderRequest) {
        let is_readable = self.is_readable();
        self.snapshot_reads.handle_request(&self.local, context, gateway_id, request, is_readable);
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

    pub fn handle_verify_request(&mut self, context: &mut Context, verify_id: u64) {
        if let Role::Primary(primary) = &mut self.role {
            primary.handle_verify_request(&self.local, context, verify_id);
        }
    }

    pub fn handle_inspection_request(&mut self, context: &mut Context, inspection_id: u64) {
        Inspection::handle_request(&mut self.inspection, &self.local, context, inspection_id);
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
        if self.is_readable() {
            self.repairer.start_repair(&self.local, blocks);
        }
    }

    /// The disk cannot return blocks that a peer has. A primary resigns. The replica also gives up its vote, and so
    /// is replaced, unless the volume is degraded and needs its other blocks.
    fn handle_disk_failure(&mut self, context: &mut Context) {
        if self.local.config.members.iter().filter(|member| member.has_vote).count() >= REPLICA_COUNT {
            self.local.mark_suspect(context);
        }
        if matches!(self.role, Role::Primary(_)) {
            self.become_follower(context);
        }
    }

    pub fn handle_job_result(&mut self, context: &mut Context, tag: JobTag, output: JobOutput) {
        if let JobOutput::Damaged(blocks) = &output {
            self.handle_damage(context, blocks.clone());
        }
        match (&mut self.role, tag) {
            (_, tag @ JobTag::SnapshotRead { .. }) => self.snapshot_reads.handle_job_result(context, tag, output),
            (_, tag @ (JobTag::RepairRead { .. } | JobTag::RepairWrite { .. } | JobTag::RepairReadBack)) => {
                self.repairer.handle_job_result(&self.local, context, tag, output);
                if self.repairer.read_backs.take_disk_failure(context.server.failure_timeout) {
                    self.handle_disk_failure(context);
                }
            }
            (_, JobTag::Inspection { inspection_id, read }) => {
                if let Some(inspection) = &mut self.inspection {
                    inspection.handle_job_result(&self.local, context, (inspection_id, read), output);
                }
            }
            (Role::Primary(primary), tag) => primary.handle_job_result(&self.local, context, tag, output),
            (Role::Follower(follower), tag) => follower.handle_job_result(&self.local, context, tag, output),
        }
    }

    /// Performs the work that inputs and time have made due. Returns true if work waits for a shared resource or
    /// a short timer, in which case the owner calls again within about a millisecond.
    pub fn advance(&mut self, context: &mut Context) -> bool {
        self.repairer.track_overwrites(&self.local);
        let is_waiting = match &mut self.role {
            Role::Primary(primary) => primary.advance(&mut self.local, context),
            Role::Follower(follower) => follower.advance(&mut self.local, context),
        };
        self.repairer.advance(&self.local, context);
        let retained_bytes = self.local.log.get_retained_bytes();
        context.server.retained_bytes = context.server.retained_bytes - self.accounted_bytes + retained_bytes;
        self.accounted_bytes = retained_bytes;
        context.server.busy_follower_count -= u64::from(self.is_busy_follower);
        self.is_busy_follower = matches!(self.role, Role::Follower(_)) && !self.local.log.is_flushed();
        context.server.busy_follower_count += u64::from(self.is_busy_follower);
        let counters = &mut context.server.counters;
        counters.peak_retained_log_bytes = counters.peak_retained_log_bytes.max(context.server.retained_bytes);
        is_waiting
    }
}
