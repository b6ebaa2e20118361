//! The primary of one epoch: sequences records, commits them, and drives its followers.

mod admission;
pub(crate) mod authorization;
mod bypass;
mod comparison;
mod comparison_retries;
mod conversion;
mod divergence;
mod former_backups;
mod frontend;
mod guest_requests;
mod hedging;
mod isolation;
mod kept_members;
mod membership;
mod pin;
mod probes;
mod reads;
mod size;
mod size_queries;
mod snapshots;
mod space;
pub(crate) mod stream;
mod throttle;
mod verify;
mod writes;

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{
    ControlRequest, Digest, DigestAudience, EvictionCause, Fenced, FollowerMessage, GuestReplyBody, Lane, Lsn,
    PrimaryMessage, ReadBack, RecordBody, ReplicaId, ServerId, Session, SessionEndReason, SessionId, Timestamp,
    VolumeReport,
};

use self::frontend::Frontend;
pub(crate) use self::frontend::validate_operation;
use self::membership::Membership;
use self::probes::ProbeRouter;
use self::throttle::ThrottleMonitor;
use self::verify::Verification;
pub(crate) use self::writes::get_touched_blocks;
use crate::link::{Announcement, FollowerEndpoint, FollowerLink, LinkState};
use crate::local_state::LocalState;
use crate::rebuild::base_copy::BackupSource;
use crate::rebuild::proof::Prover;
use crate::rebuild::source::{CommitProgress, Rebuild};
use crate::{Context, Job, JobOutput, JobTag, ServerState, StreamRole};

/// A backup, or a learner with a session.
struct Peer {
    link: FollowerLink,
    /// False for a member that lost its vote. A learner counts only in a set that it joins with a proof.
    has_vote: bool,
    rebuild: Option<Rebuild>,
}

impl Peer {
    fn is_healthy_backup(&self, server: &ServerState) -> bool {
        self.rebuild.is_none() && !self.link.is_kept() && self.find_failure(server).is_none()
    }

    fn is_responsive_backup(&self, server: &ServerState) -> bool {
        self.is_healthy_backup(server)
            && !self.link.is_disconnected
            && !server.is_peer_late(self.link.endpoint.server_id)
    }

    fn find_failure(&self, server: &ServerState) -> Option<EvictionCause> {
        if self.has_vote { self.link.find_failure(server) } else { Some(EvictionCause::VoteLost) }
    }
}

/// The controllers take a silent server for online for over a second, so they can choose it as a handover's target.
fn find_responsive_backup<'a>(peers: &'a [Peer], server: &ServerState, replica_id: ReplicaId) -> Option<&'a Peer> {
    peers.iter().find(|peer| peer.link.endpoint.replica_id == replica_id && peer.is_responsive_backup(server))
}

struct Handover {
    target: ReplicaId,
    is_reported: bool,
}

pub(crate) struct Primary {
    epoch_start_lsn: Lsn,
    /// Records through this LSN are committed and durable on two members.
    saved_lsn: Lsn,
    /// A follower that was short of memory may have released the records through this LSN.
    overflow_lsn: Lsn,
    peers: Vec<Peer>,
    /// The learners whose disks were full at the end of their last sessions.
    full_learner_ids: Vec<ReplicaId>,
    /// See [`VolumeReport::unconfirming_learners`].
    unconfirming_learners: Vec<tervol_protocol::ReplicaLocation>,
    membership: Membership,
    bypass: Option<bypass::Bypass>,
    isolation_report: Option<isolation::IsolationReport>,
    space_gate: space::SpaceGate,
    probe_router: ProbeRouter,
    throttle_monitor: ThrottleMonitor,
    frontend: Frontend,
    standby: Frontend,
    size: size::VolumeSize,
    size_queries: size_queries::SizeQueries,
    verification: Option<Verification>,
    conversion: conversion::ConversionDriver,
    divergence_monitor: divergence::DivergenceMonitor,
    snapshot_operation: Option<snapshots::SequencedOperation>,
    handover: Option<Handover>,
    handover_time: Option<Timestamp>,
    /// The start of the handover that has waited for a backup behind `overflow_lsn`, until no backup is behind it.
    delayed_handover_time: Option<Timestamp>,
    paced_time: Option<Timestamp>,
    heartbeat_interval: Option<u64>,
    /// The retained log as `ServerState::memory` counts it.
    accounted_bytes: u64,
}

impl Primary {
    pub fn new(local: &mut LocalState, context: &mut Context) -> Self {
        let epoch = local.header.sealed_epoch;
        context.server.counters.elections_won += 1;
        local.led_epoch = Some(epoch);
        let accounted_bytes = local.log.get_retained_bytes();
        let epoch_start_lsn = local.start_epoch(context);
        let backups = local.config.members.iter().filter(|member| member.location.replica_id != local.replica_id);
        let session = Session { epoch, id: SessionId(0) };
        let create_link = |location| {
            FollowerLink::new(
                local.header.volume_id,
                location,
                session,
                Lane::Foreground,
                &local.log,
                context.server.now,
            )
        };
        let mut primary = Self {
            epoch_start_lsn,
            saved_lsn: Lsn(0),
            overflow_lsn: Lsn(0),
            peers: backups
                .map(|member| Peer { link: create_link(&member.location), has_vote: true, rebuild: None })
                .collect(),
            full_learner_ids: Vec::new(),
            unconfirming_learners: Vec::new(),
            membership: Membership::new(context.server.now),
            bypass: None,
            isolation_report: None,
            space_gate: space::SpaceGate::default(),
            probe_router: ProbeRouter::default(),
            throttle_monitor: ThrottleMonitor::default(),
            frontend: Frontend::new(local, epoch_start_lsn),
            standby: Frontend::new(local, epoch_start_lsn),
            size: size::VolumeSize::new(local, epoch_start_lsn),
            size_queries: size_queries::SizeQueries::default(),
            verification: None,
            conversion: conversion::ConversionDriver::new(local, context, epoch_start_lsn),
            divergence_monitor: divergence::DivergenceMonitor::new(local, context.server.now),
            snapshot_operation: None,
            handover: None,
            handover_time: None,
            delayed_handover_time: None,
            paced_time: None,
            heartbeat_interval: None,
            accounted_bytes,
        };
        primary.membership.current_former_primary = local.find_current_former_primary(epoch);
        primary.standby.reads = reads::ReadQueue::new_standby();
        primary.apply_config(local, context);
        primary
    }

    /// Tells the gateway that this primary's epoch has ended.
    pub fn close(self, context: &mut Context) {
        self.peers.iter().for_each(|peer| peer.link.endpoint.discard_messages(context));
        for stream in self.frontend.stream.into_iter().chain(self.standby.stream) {
            stream.discard_replies(context);
            stream.send(context, GuestReplyBody::NotPrimary);
        }
    }

    fn is_epoch_committed(&self, local: &LocalState) -> bool {
        local.log.get_commit_lsn() >= self.epoch_start_lsn
    }

    pub fn apply_config(&mut self, local: &mut LocalState, context: &mut Context) {
        local.confirm_import_end(context);
        self.size.apply_config(local, context);
        snapshots::release_image(local, context);
        self.membership.pin.apply_config(local, context);
        let config = &local.config;
        self.membership.apply_config(config);
        self.membership.former_backups.apply_config(local, context.server, &mut self.peers);
        self.peers.retain_mut(|peer| {
            let replica_id = peer.link.endpoint.replica_id;
            let session = peer.link.endpoint.session;
            peer.link.liveness.end_quiescence(context.server);
            if let Some(member) = config.find_member(replica_id) {
                peer.rebuild = None;
                peer.has_vote = member.has_vote;
                peer.link.lane = Lane::Foreground;
                if !member.has_vote {
                    peer.link.detach();
                }
                return true;
            }
            let is_current =
                config.find_learner(replica_id).is_some_and(|learner| learner.session_id == Some(session.id))
                    || self.membership.is_joining(replica_id);
            if !is_current {
                peer.link.endpoint.discard_messages(context);
                self.full_learner_ids.retain(|id| *id != replica_id);
                self.full_learner_ids.extend((peer.rebuild.is_some() && peer.link.is_disk_full).then_some(replica_id));
            }
            is_current
        });
        self.full_learner_ids.retain(|id| config.find_learner(*id).is_some());
        for learner in &config.learners {
            let is_linked = self.peers.iter().any(|peer| peer.link.endpoint.replica_id == learner.location.replica_id);
            if let Some(id) = learner.session_id.filter(|_| !is_linked) {
                let session = Session { epoch: config.epoch, id };
                let mut link = FollowerLink::new(
                    config.volume_id,
                    &learner.location,
                    session,
                    Lane::Log,
                    &local.log,
                    context.server.now,
                );
                let mut rebuild = Rebuild::new(local, context, learner, &mut link, self.is_epoch_committed(local));
                rebuild.was_learner_full = self.full_learner_ids.contains(&learner.location.replica_id);
                self.peers.push(Peer { link, has_vote: true, rebuild: Some(rebuild) });
            }
        }
    }

    pub fn handle_follower_message(
        &mut self,
        local: &mut LocalState,
        context: &mut Context,
        source: ServerId,
        message: Fenced<FollowerMessage>,
    ) {
        let source_id = local.config.find_learner(message.replica_id).and_then(|learner| learner.source);
        let backup = self.peers.iter().find(|peer| Some(peer.link.endpoint.replica_id) == source_id);
        let backup = backup.filter(|peer| peer.is_healthy_backup(context.server)).map(|peer| peer.link.endpoint);
        let is_session_checked = !mutation::is_enabled(Mutation::SkipPrimarySessionCheck);
        let Some(peer) = self.peers.iter_mut().find(|Peer { link: FollowerLink { endpoint, .. }, .. }| {
            (endpoint.replica_id, endpoint.server_id) == (message.replica_id, source)
                && (endpoint.session == message.session || !is_session_checked)
        }) else {
            let is_handled = self.membership.former_backups.handle_message(local, context, source, &message);
            context.server.counters.stale_session_messages_at_primary += u64::from(!is_handled);
            return;
        };
        peer.link.record_receipt(context.server.now);
        match (message.body, &mut peer.rebuild) {
            _ if !peer.has_vote => {}
            (FollowerMessage::Acknowledge(acknowledgment), _) => {
                peer.link.handle_acknowledgment(&local.log, context.server, acknowledgment);
                for prover in self.iter_provers() {
                    prover.record_steps(message.replica_id, acknowledgment.digest_step_count);
                }
            }
            (FollowerMessage::Gap { round, last_lsn }, _) => {
                let is_resent = peer.link.handle_gap(context, round, last_lsn);
                if is_resent {
                    verify_resent_record(local, context, peer.link.sent_lsn);
                }
            }
            (FollowerMessage::Digest { lsn, digest, blocks }, _) => {
                self.record_digest(message.replica_id, lsn, digest, &blocks)
            }
            (FollowerMessage::BaseProgress { session, lane_id, progress }, _) => {
                if let Some(rebuild) = self.find_rebuild(session) {
                    rebuild.handle_base_progress(context, lane_id, progress);
                }
            }
            (FollowerMessage::HedgedBlocks { read_id, applied_lsn, payload }, None) => {
                self.frontend.reads.handle_hedged_blocks(local, context.server, read_id, applied_lsn, payload);
            }
            (FollowerMessage::BaseOutdated(position), Some(rebuild)) => {
                rebuild.advance_base(local, context, &mut peer.link, position, self.epoch_start_lsn)
            }
            (body, Some(rebuild)) => {
                rebuild.handle_message(context, &mut peer.link, backup, local.log.get_commit_lsn(), body)
            }
            (FollowerMessage::RebuildRequired, None) if peer.link.state == LinkState::Starting => peer.link.detach(),
            _ => {}
        }
    }

    fn find_rebuild(&mut self, session: Session) -> Option<&mut Rebuild> {
        self.peers.iter_mut().find(|peer| peer.link.endpoint.session == session)?.rebuild.as_mut()
    }

    fn iter_provers(&mut self) -> impl Iterator<Item = &mut Prover> {
        let rebuilds =
            self.peers.iter_mut().filter_map(|peer| peer.rebuild.as_mut()).map(|rebuild| &mut rebuild.proof.prover);
        rebuilds
            .chain(self.verification.as_mut().map(|verification| &mut verification.comparison.prover))
            .chain(self.divergence_monitor.find_prover())
            .chain(self.conversion.find_prover())
    }

    fn record_digest(
        &mut self,
        replica_id: ReplicaId,
        lsn: Lsn,
        digest: Option<Digest>,
        blocks: &[tervol_protocol::BlockDigest],
    ) {
        self.iter_provers().for_each(|prover| prover.record_answer(replica_id, lsn, digest, blocks));
    }

    pub fn handle_job_result(&mut self, local: &LocalState, context: &mut Context, tag: JobTag, output: JobOutput) {
        let current_epoch = local.header.sealed_epoch;
        match tag {
            JobTag::GuestRead { epoch, role, read_id, .. } if epoch == current_epoch => {
                let frontend = match role {
                    StreamRole::Holder => &mut self.frontend,
                    StreamRole::Standby => &mut self.standby,
                };
                frontend.reads.handle_job_result(local, context.server, read_id, output);
            }
            JobTag::PartialWriteRead { epoch, block, read_id } if epoch == current_epoch => {
                let output = if local.has_held_blocks(&(block..block + 1)) { JobOutput::Unrepairable } else { output };
                self.frontend.writes.handle_job_result(context.server, block, read_id, output);
            }
            JobTag::PrimaryDigest { epoch, lsn } if epoch == current_epoch => {
                let (digest, blocks) = output.into_digests();
                self.record_digest(local.replica_id, lsn, digest, &blocks);
            }
            JobTag::BacklogRead { lsns } => self.handle_backlog_read(&lsns, &output),
            JobTag::BaseRead { session, first_block } => {
                if let Some(rebuild) = self.find_rebuild(session) {
                    rebuild.handle_read_result(local, first_block, output);
                }
            }
            _ => {}
        }
    }

    /// A backup may be back within the timeout. A learner has lost its session or the messages in flight.
    pub fn handle_disconnect(&mut self, context: &mut Context, server_id: ServerId) {
        // That server may return with another disk.
        self.unconfirming_learners.retain(|location| location.server_id != server_id);
        for peer in self.peers.iter_mut().filter(|peer| peer.link.endpoint.server_id == server_id) {
            peer.link.liveness.end_quiescence(context.server);
            peer.link.is_disconnected = true;
            if let Some(rebuild) = peer.rebuild.as_mut().filter(|rebuild| rebuild.get_proof().is_none()) {
                rebuild.end_session(context, &mut peer.link, SessionEndReason::Interrupted);
            }
        }
    }

    /// Pauses writes for at most half of the time, so that a target that never catches up cannot stop the guest.
    pub fn start_handover(&mut self, context: &Context, target: ReplicaId) {
        let server = &*context.server;
        if self.handover_time.is_none_or(|time| server.now - time > server.timeouts.handover_interval)
            && find_responsive_backup(&self.peers, server, target).is_some()
        {
            self.handover = Some(Handover { target, is_reported: false });
            self.handover_time = Some(server.now);
        }
    }

    pub fn handle_verify_request(&mut self, local: &LocalState, context: &mut Context, verify_id: u64) {
        match &self.verification {
            Some(verification) if verification.verify_id == verify_id => verification.send_report(local, context),
            // One verification runs at a time; the controller repeats its request.
            Some(verification) if verification.outcome.is_none() => {}
            _ => self.verification = Some(Verification::new(local, context, verify_id)),
        }
    }

    pub fn run_due_work(&mut self, local: &mut LocalState, context: &mut Context) -> bool {
        local.finish_recovery(context, self.epoch_start_lsn);
        let is_heartbeat = context.server.poll_heartbeat(&mut self.heartbeat_interval);
        self.update_absences(local, context);
        self.update_bypass(local, context);
        self.membership.is_retirement_allowed = self.divergence_monitor.allows_retirement(local, context.server);
        self.membership.requires_former_member = conversion::requires_former_member(local);
        self.membership.is_promotion_allowed = !local.is_uncompared() || self.membership.requires_former_member;
        self.end_unconfirming_sessions(local, context);
        self.membership.propose_due_change(local, context, &self.peers, self.epoch_start_lsn, is_heartbeat);
        self.commit_records(local, context);
        let confirmed_probe_sequence = match self.membership.is_redundant() {
            true => self.membership.compute_confirmed_probe(local, &self.peers),
            false => 0,
        };
        self.frontend.send_replies(local, context, self.saved_lsn, confirmed_probe_sequence);
        self.standby.send_replies(local, context, self.saved_lsn, confirmed_probe_sequence);
        let committed_size_bytes = self.size.find_committed_size_bytes(local, context);
        self.size_queries.send_replies(local, context, committed_size_bytes, confirmed_probe_sequence);
        self.size.report_saved_size(local, context, self.saved_lsn, is_heartbeat);
        self.advance_handover(local, context, is_heartbeat);
        self.advance_snapshot_operation(local, context, is_heartbeat);
        let throttle = self.admit_writes(local, context);
        if is_heartbeat {
            self.sample_throttle(local, context.server, throttle);
        }
        let is_rebuild_waiting = self.advance_proofs(local, context);
        if self.handover.is_none() && self.is_epoch_committed(local) {
            match local.is_uncompared() {
                true => self.conversion.advance_conversion(
                    local,
                    context,
                    &self.peers,
                    &mut self.divergence_monitor.retries,
                ),
                false => self.divergence_monitor.advance_comparisons(local, context, &self.peers),
            }
        }
        self.divergence_monitor.announce_regions(local, context, &self.peers, is_heartbeat);
        let probe_sequence = self.frontend.reads.take_probe_sequence();
        let is_probe_waiting =
            self.probe_router.route_probe(context.server, &self.peers, probe_sequence, confirmed_probe_sequence);
        self.send_to_followers(local, context, is_heartbeat);
        if is_heartbeat && context.server.now < local.damage_deadline {
            send_commit_to_idle_learners(local, context);
        }
        let is_hedge_waiting = self.frontend.reads.hedge_late_reads(local, context, &self.peers);
        let is_isolated = self.report_isolation(local, context);
        self.extend_backlog(local, context, false);
        self.release_log(local);
        self.accounted_bytes = local.log.get_retained_bytes();
        is_rebuild_waiting
            || is_probe_waiting
            || is_hedge_waiting
            || is_isolated
            || self.frontend.reads.has_retries()
            || self.standby.reads.has_retries()
            || self.frontend.writes.has_retries()
    }

    /// A sole member has no peer to compare with, so a withheld copy would never continue.
    fn end_unconfirming_sessions(&mut self, local: &LocalState, context: &mut Context) {
        let find_learner = |id| local.config.find_learner(id).filter(|_| conversion::requires_former_member(local));
        self.unconfirming_learners.retain(|location| find_learner(location.replica_id).is_some());
        for Peer { link, rebuild, .. } in &mut self.peers {
            if let Some(rebuild) = rebuild.as_mut().filter(|rebuild| rebuild.is_copy_withheld)
                && let Some(learner) = find_learner(link.endpoint.replica_id)
            {
                rebuild.is_copy_withheld = false;
                rebuild.end_session(context, link, SessionEndReason::Interrupted);
                self.unconfirming_learners.retain(|location| *location != learner.location);
                self.unconfirming_learners.push(learner.location.clone());
            }
        }
    }

    fn commit_records(&mut self, local: &mut LocalState, context: &mut Context) {
        let own_lsn = local.log.get_acknowledged_lsn().0;
        let quorum_lsn =
            Lsn(self.membership.compute_quorum(local, &self.peers, own_lsn, |link| link.acknowledged_lsn.0));
        // A record of an earlier epoch can still lose an election until one of this epoch follows it.
        if quorum_lsn >= self.epoch_start_lsn {
            local.log.commit_through(quorum_lsn);
            local.is_confirmed = true;
            if self.membership.is_redundant() {
                self.saved_lsn = self.saved_lsn.max(quorum_lsn);
            }
        }
        while let Some(record) = local.log.apply_until_digest(context) {
            let epoch = record.position.epoch;
            let lsn = record.position.lsn;
            if let RecordBody::Digest { scope, audience } = &record.body
                && self.iter_provers().any(|prover| prover.is_waiting_for(lsn))
            {
                let read_back =
                    if *audience == DigestAudience::Members { ReadBack::NewVersions } else { ReadBack::None };
                let job = Job::ComputeDigest(scope.clone(), read_back);
                context.io.start_job(JobTag::PrimaryDigest { epoch, lsn }, job);
            }
        }
    }

    fn advance_handover(&mut self, local: &LocalState, context: &mut Context, is_heartbeat: bool) {
        let server = &*context.server;
        self.handover
            .take_if(|_| self.handover_time.is_some_and(|time| server.now - time > server.timeouts.handover_pause));
        self.delayed_handover_time.take_if(|_| !membership::has_backup_behind(&self.peers, self.overflow_lsn));
        let Some(handover) = &mut self.handover else { return };
        let Some(target) = find_responsive_backup(&self.peers, server, handover.target) else {
            self.handover = None;
            return;
        };
        let is_ready = target.link.acknowledged_lsn == local.log.get_last_lsn();
        // The target may have to evict such a backup. That is better than no handover, so only one attempt waits for it.
        if is_ready
            && !server.is_disk_full
            && membership::has_backup_behind(&self.peers, self.overflow_lsn)
            && self.delayed_handover_time.is_none_or(|time| Some(time) == self.handover_time)
        {
            self.delayed_handover_time = self.handover_time;
            return;
        }
        if is_ready && local.header.unreported_regions.is_empty() && (!handover.is_reported || is_heartbeat) {
            handover.is_reported = true;
            let volume_id = local.header.volume_id;
            let epoch = local.header.sealed_epoch;
            context.send_to_controller(ControlRequest::HandoverReady { volume_id, epoch, target: handover.target });
        }
    }

    /// Returns whether a responsive backup has joined this epoch. Otherwise an election would only lengthen the backoff.
    pub fn has_successor(&self, server: &ServerState) -> bool {
        self.peers
            .iter()
            .any(|peer| peer.is_healthy_backup(server) && peer.link.acknowledged_lsn >= self.epoch_start_lsn)
    }

    fn can_commit(&self, local: &LocalState, server: &ServerState) -> bool {
        self.membership.compute_quorum(local, &self.peers, 1, |link| u64::from(!link.has_failed(server))) == 1
    }

    /// Advances the rebuilds and the verification. Returns true if a base lane waits for the pacer.
    fn advance_proofs(&mut self, local: &mut LocalState, context: &mut Context) -> bool {
        if let Some(verification) = self.verification.as_mut().filter(|_| self.handover.is_none()) {
            verification.continue_comparison(local, context, &self.peers);
            for scope in verification.comparison.take_damaged_scopes() {
                self.divergence_monitor.retries.insert_scope(context.server.now, scope, false);
            }
        }
        if self.peers.iter().all(|peer| peer.rebuild.is_none()) {
            return false;
        }
        let progress = CommitProgress {
            is_epoch_committed: self.is_epoch_committed(local),
            can_commit: self.can_commit(local, context.server),
            can_sequence: self.handover.is_none(),
            is_promotion_due: self.membership.find_due_proof(&local.config, &self.peers).is_some(),
        };
        let server = &*context.server;
        let prompt_backups = self
            .peers
            .iter()
            .filter(|peer| peer.is_healthy_backup(server) && !peer.link.is_bypassed && !peer.link.is_congested(server));
        let sources: Vec<_> = prompt_backups
            .map(|Peer { link, .. }| BackupSource { endpoint: link.endpoint, lane_count: link.base_lane_count })
            .collect();
        let mut is_waiting = false;
        for peer in &mut self.peers {
            if let Some(rebuild) = &mut peer.rebuild {
                is_waiting |= rebuild.drive_session(local, context, &mut peer.link, progress, &sources);
            }
        }
        is_waiting
    }

    fn send_to_followers(&mut self, local: &LocalState, context: &mut Context, is_heartbeat: bool) {
        let log = &local.log;
        // Backups keep what any member may lack, in case one of them is elected.
        let members =
            self.peers.iter().filter(|peer| peer.rebuild.as_ref().is_none_or(|rebuild| rebuild.get_proof().is_some()));
        let released_lsn = members
            .filter_map(|peer| peer.link.get_required_lsn())
            .chain(self.membership.former_backups.iter_required_lsns())
            .fold(log.get_durable_lsn(), Lsn::min);
        // A receive window halves when a second follower of that server becomes busy.
        let window_bytes = self.peers.iter().map(|peer| peer.link.get_receive_window_bytes() / 2).min();
        let guaranteed_bytes =
            context.server.limits.compute_guaranteed_retention_bytes(window_bytes.unwrap_or(u64::MAX));
        if log.count_bytes_after(released_lsn) > guaranteed_bytes {
            self.overflow_lsn = log.get_commit_lsn();
        }
        let retention_bytes = self.get_retention_bytes(context.server);
        let is_rebuilding = self.peers.iter().any(|peer| peer.rebuild.is_some());
        let is_commit_blocked = self.has_kept_backup() && !self.can_commit(local, context.server);
        for Peer { link, rebuild, .. } in &mut self.peers {
            let is_probed =
                rebuild.is_none() && !link.is_kept() || self.membership.is_joining(link.endpoint.replica_id);
            let probe_sequence = if is_probed { self.probe_router.get_sequence(link) } else { 0 };
            link.announcement =
                Announcement { released_lsn, probe_sequence, is_heartbeat, is_rebuilding, is_commit_blocked };
            match rebuild {
                Some(rebuild) => {
                    if is_heartbeat {
                        rebuild.send_phase_request(context, link);
                    }
                    rebuild.send_log(local, context, link, retention_bytes);
                }
                None => link.send_to_backup(log, context, u64::MAX),
            }
        }
        let announcement = Announcement { released_lsn, is_heartbeat, ..Announcement::default() };
        self.membership.former_backups.send_records(local, context, self.saved_lsn, announcement);
    }

    pub fn get_request_bytes(&self) -> u64 {
        self.frontend.writes.get_queued_bytes()
            + self.frontend.reads.get_queued_bytes()
            + self.standby.reads.get_queued_bytes()
    }

    pub fn is_quiescent(&self, server: &ServerState) -> bool {
        !self.peers.is_empty()
            && self.peers.iter().all(|peer| peer.link.is_quiescent(server))
            && self.handover.is_none()
            && self.get_request_bytes() == 0
    }

    pub fn get_report(&self, local: &LocalState, server: &ServerState) -> VolumeReport {
        let is_guest_paced = self.paced_time.is_some_and(|time| server.now - time < server.timeouts.paced_guest_report);
        let unreachable =
            self.peers.iter().filter(|peer| peer.rebuild.is_none() && peer.find_failure(server).is_some());
        let kept = self.peers.iter().filter(|peer| peer.link.reads_backlog(&local.log));
        let get_rebuild_report = |peer: &Peer| peer.rebuild.as_ref()?.get_report(local, &peer.link, is_guest_paced);
        VolumeReport {
            volume_id: local.header.volume_id,
            epoch: local.header.sealed_epoch,
            is_serving: self.saved_lsn >= self.epoch_start_lsn
                && self.membership.is_redundant()
                && !local.is_uncompared()
                && self.can_commit(local, server),
            unreachable_members: unreachable.map(|peer| peer.link.endpoint.replica_id).collect(),
            detached_learners: self.membership.former_backups.list_detached_ids(),
            requires_former_member: conversion::requires_former_member(local),
            unconfirming_learners: self.unconfirming_learners.iter().map(|location| location.replica_id).collect(),
            replaying_members: kept.map(|peer| peer.link.endpoint.replica_id).collect(),
            pinned_member: self.membership.pin.get_replica_id(),
            throttle: self.throttle_monitor.get_throttle(),
            checksum_conversion: conversion::find_progress(local, &self.peers),
            rebuilds: self.peers.iter().filter_map(get_rebuild_report).collect(),
        }
    }
}

/// A follower answers a corrupt record with a gap. If the copy after `previous_lsn` in this replica's memory is the corrupt one,
/// no retransmission can succeed, and the WAL may hold it too.
fn verify_resent_record(local: &mut LocalState, context: &mut Context, previous_lsn: Lsn) {
    let record = local.log.iter_records(previous_lsn.max(local.log.get_floor_lsn()), local.log.get_last_lsn()).next();
    if record.is_some_and(|record| !record.has_valid_checksums(local.get_lineage_id())) {
        context.server.counters.corrupt_payloads += 1;
        local.mark_suspect(context);
    }
}

/// A former member may hold the only intact copy of a damaged block in records that it does not know to be committed.
fn send_commit_to_idle_learners(local: &LocalState, context: &mut Context) {
    let session = Session { epoch: local.header.sealed_epoch, id: SessionId(0) };
    for learner in local.config.learners.iter().filter(|learner| learner.session_id.is_none()) {
        let message = PrimaryMessage::CommitLog {
            history: local.log.get_history().clone(),
            commit_lsn: local.log.get_commit_lsn(),
        };
        FollowerEndpoint::new(local.header.volume_id, &learner.location, session).send(
            context,
            Lane::Foreground,
            message,
        );
    }
}
