//! The reconciler that runs on the Raft leader. Its state is volatile, and it publishes only committed state.
//!
//! [`Leader`] routes each input to the components that own the state, and calls them in `reconcile_cluster`.

mod activity;
mod admin;
mod admission_queue;
mod balancer;
mod claims;
mod conditions;
mod context;
mod creation_shares;
mod delivery;
mod election;
mod ended_access;
mod failover;
mod failure_domains;
mod gateways;
mod handover;
mod hosts;
mod image_index;
mod image_wait;
mod images;
mod ledger;
mod lock;
mod maintenance;
mod outbox;
mod path_test;
mod performance;
mod placement;
mod pools;
mod progress;
mod rebalance;
mod recovery;
mod registration;
mod repair;
mod requests;
mod resend_budget;
mod resizes;
mod resumption;
mod retention;
mod room_claims;
mod server_counter;
mod server_gate;
mod servers;
mod slow_replicas;
mod snapshot_groups;
mod snapshots;
mod space_status;
mod spreading;
mod status;
mod summary;
mod telemetry;
mod throttle_log;
mod top;
mod unverified_members;
mod used_space;
mod verify;
mod view;
mod volume_locks;
mod volume_search;
mod volumes;
mod witnesses;

use std::collections::{BTreeMap, VecDeque};

use tervol_protocol::{AttachError, ControlCommand, NetworkOutput, NodeId, Revision, ServerId, Timestamp, VolumeId};

use self::admin::{OperationTable, Outcome};
use self::balancer::Balancer;
use self::context::{LeaderContext, UniqueIds};
use self::outbox::Outbox;
use self::recovery::RecoveryPlanner;
use self::resend_budget::ResendBudget;
use self::servers::ServerTable;
use self::throttle_log::ThrottleLog;
use self::verify::VerificationTable;
use self::view::ClusterView;
use self::volumes::VolumeReconciler;
use crate::{Applied, ClusterState, Command, Timeouts};
use tervol_api::ApiError;

pub(crate) use self::activity::HISTORY_DURATION;
pub use self::admin::{AdminReply, AdminRequest};
pub use self::ended_access::{AccessKind, EndedAccess};
pub use self::snapshot_groups::GroupRequest;
pub use self::status::StatusReader;

pub(crate) struct Leader {
    timeouts: Timeouts,
    ids: UniqueIds,
    servers: ServerTable,
    volumes: VolumeReconciler,
    gate: server_gate::ServerGate,
    witnesses: witnesses::WitnessTracker,
    unlocker: volume_locks::VolumeUnlocker,
    balancer: Balancer,
    purger: retention::Purger,
    group_timer: snapshot_groups::GroupTimer,
    operations: OperationTable,
    admin_replies: VecDeque<(u64, Result<AdminReply, ApiError>)>,
    verifications: VerificationTable,
    recoveries: RecoveryPlanner,
    outbox: Outbox,
    activity: activity::ActivityTable,
    gateways: gateways::GatewayTable,
    ended_access: ended_access::EndedAccessTable,
    /// When each unconfirmed resize was committed, or its confirmation was last proposed.
    resize_times: BTreeMap<VolumeId, Timestamp>,
    /// For single configs and for whole assignments, so that neither starves the other.
    config_budget: ResendBudget,
    assignment_budget: ResendBudget,
    /// The sum of what the servers have reported to this leader.
    guest_latency: tervol_protocol::GuestLatency,
    throttle_log: ThrottleLog,
    server_counter: server_counter::ServerCounter,
}

impl Leader {
    pub fn new(now: Timestamp, timeouts: Timeouts, term: u64, state: &ClusterState) -> Self {
        let mut leader = Self {
            timeouts,
            ids: UniqueIds::new(term),
            servers: ServerTable::new(now, timeouts, state),
            gate: server_gate::ServerGate::new(now, &timeouts, state),
            witnesses: Default::default(),
            unlocker: Default::default(),
            volumes: VolumeReconciler::default(),
            balancer: Balancer::new(now, state),
            purger: retention::Purger::new(now),
            group_timer: Default::default(),
            operations: OperationTable::default(),
            admin_replies: VecDeque::new(),
            verifications: VerificationTable::default(),
            recoveries: RecoveryPlanner::default(),
            outbox: Outbox::default(),
            activity: Default::default(),
            gateways: Default::default(),
            ended_access: Default::default(),
            resize_times: BTreeMap::new(),
            config_budget: ResendBudget::default(),
            assignment_budget: ResendBudget::default(),
            guest_latency: Default::default(),
            throttle_log: ThrottleLog::default(),
            server_counter: Default::default(),
        };
        leader.volumes.mark_volumes_dirty(state.get_unsettled_volumes().iter().copied());
        let waiting_records = state.get_volumes().values().filter(|record| record.awaits_leader());
        leader.volumes.mark_volumes_dirty(waiting_records.map(|record| record.config.volume_id));
        leader.gateways.record_unconfirmed_tokens(state.get_volumes().values());
        leader
    }

    pub fn is_ready(&self, now: Timestamp) -> bool {
        self.servers.is_ready(now)
    }

    pub fn take_commands(&mut self) -> Vec<Command> {
        let commands = self.outbox.take_commands();
        if self.has_authority() { commands } else { Vec::new() }
    }

    pub fn has_authority(&self) -> bool {
        self.gate.has_authority()
    }

    pub fn compute_server_roster(&mut self, state: &ClusterState) -> Option<tervol_protocol::ServerRoster> {
        self.has_authority().then(|| self.server_counter.compute_roster(state, &self.servers))?
    }

    pub fn is_locked(&self) -> bool {
        self.gate.is_locked()
    }

    pub fn remove_lock(&mut self) {
        self.gate.remove_lock();
    }

    pub fn validate_authority(&self, now: Timestamp, state: &ClusterState) -> Result<(), ApiError> {
        if self.gate.is_proof_pending(now) { Err(ApiError::NotLeader) } else { self.gate.validate_state(state) }
    }

    pub fn poll_witnesses(&mut self, state: &ClusterState, revision: Revision) -> bool {
        self.witnesses.poll_revision(state, revision)
    }

    pub fn poll_network_output(&mut self) -> Option<NetworkOutput> {
        std::iter::from_fn(|| self.outbox.poll_network_output()).find(|output| self.gate.is_output_permitted(output))
    }

    pub fn poll_admin_reply(&mut self) -> Option<(u64, Result<AdminReply, ApiError>)> {
        self.admin_replies.pop_front()
    }

    pub fn handle_pong(&mut self, now: Timestamp, source: NodeId) {
        self.servers.record_pong(now, source);
    }

    pub fn handle_disconnect(&mut self, now: Timestamp, state: &ClusterState, server_id: ServerId) {
        self.gate.record_disconnect(server_id);
        let has_changed = self.servers.record_disconnect(now, server_id);
        if has_changed {
            self.mark_server_dirty(state, server_id);
        }
    }

    /// `state` already includes `command`.
    pub fn handle_applied(&mut self, now: Timestamp, state: &ClusterState, command: &Command, applied: Applied) {
        self.gate.record_state_change(state);
        self.witnesses.record_command(command);
        self.servers.record_config_changes(now, state, &applied.changes);
        applied.changes.iter().for_each(|change| self.servers.images.update_volume(now, state, change.volume_id));
        applied.changes.iter().for_each(|change| self.servers.pools.record_change(state, change));
        self.volumes.mark_volumes_dirty(images::find_next_spreading_clone(state, &self.servers, command));
        if applied.is_resumed {
            self.gate.remove_lock();
        }
        if let Command::ResumeVolumes(volumes) = command {
            self.volumes.mark_volumes_dirty(volumes.iter().map(|(volume_id, _)| *volume_id));
        }
        if let Command::UnlockVolumes { volumes, .. } = command {
            let unsettled_ids =
                volumes.iter().map(|(id, _)| id).filter(|id| state.get_unsettled_volumes().contains(id));
            self.volumes.mark_volumes_dirty(unsettled_ids.copied());
        }
        if let Some(server_id) = applied.registered_server {
            self.witnesses.record_registration(server_id);
            self.record_server_return(now, server_id);
            self.servers.record_registration(now, state, server_id);
            let Self { timeouts, servers, outbox, .. } = self;
            let context = &mut LeaderContext { now, timeouts, state, servers, outbox };
            self.volumes.record_learner_restarts(context, server_id, &applied.changes);
            self.outbox.send_assignments(state, server_id);
            let volume_ids = state.get_servers()[&server_id].load.volumes.iter().copied().collect();
            self.servers.set_unconfirmed_volumes(server_id, volume_ids);
            self.reset_verification(state, server_id);
            self.mark_server_dirty(state, server_id);
        }
        if let Command::ProposeMembers { proposal, .. } = command
            && let Some((proof, record)) = proposal.proof.zip(state.get_volumes().get(&proposal.volume_id))
            && let Some(member) = record.config.find_member(proof.replica_id).filter(|_| !applied.changes.is_empty())
        {
            self.servers.confirm_member(member.location.server_id, proposal.volume_id);
        }
        if let (Command::Attach(attach), Some(result)) = (command, applied.attach_result) {
            let result = result.map_err(|error| self.find_token_end(state, attach).unwrap_or(error));
            let reply = ControlCommand::AttachResult { boot_id: attach.boot_id, request_id: attach.request_id, result };
            self.outbox.send(NodeId::Gateway(attach.gateway_id), reply);
        }
        let Self { timeouts, servers, outbox, .. } = self;
        let context = &mut LeaderContext { now, timeouts, state, servers, outbox };
        self.volumes.record_command(context, command, &applied.changes);
        if let Command::SetServerMode { server_id, .. } = command {
            self.mark_server_dirty(state, *server_id);
        }
        self.balancer.record_command(now, command);
        self.record_resize(now, command);
        self.operations.record_update(state, command);
        self.operations.release_operation(&mut self.servers, command);
        for change in &applied.changes {
            self.outbox.publish_change(state, change);
            self.volumes.record_change(change);
            self.record_new_clone(state, change);
            self.ended_access.record_change(now, state, command, change);
            self.gateways.record_unconfirmed_tokens(state.get_volumes().get(&change.volume_id).into_iter());
        }
        self.prune_ended_access(now, state);
    }

    /// Unlike other refusals, the end of a token is final, so a device can fail its requests.
    fn find_token_end(&self, state: &ClusterState, attach: &crate::AttachCommand) -> Option<AttachError> {
        let (token, name) = (attach.token?, attach.name.clone());
        let is_deleted = self.gate.is_volume_deleted(state, token);
        if !state.has_corrected_transitions() {
            return is_deleted.then_some(AttachError::TokenEnded { name });
        }
        let record = state.get_volumes().get(&token.volume_id).filter(|_| !state.is_recovery_open());
        let has_ended = is_deleted || record.is_some_and(|record| record.config.has_token_ended(token));
        has_ended.then_some(AttachError::TokenEndConfirmed { name })
    }

    pub fn reconcile_cluster(&mut self, now: Timestamp, state: &ClusterState) -> Timestamp {
        self.gate.remove_lock_if_proved(now);
        if !self.has_authority() {
            // Nothing can be restored meanwhile, so the retention clock stops.
            self.purger = retention::Purger::new(now);
            return now + self.timeouts.sweep_interval;
        }
        for server_id in self.servers.expire_silent_servers(now, state, &mut self.outbox) {
            self.mark_server_dirty(state, server_id);
        }
        self.apply_slowness_changes(state);
        if let Some((settled_domains, volume_ids)) =
            failure_domains::SettledDomains::count_domains(self.observe_cluster(now, state))
        {
            self.servers.settled_domains = settled_domains;
            self.volumes.mark_volumes_dirty(volume_ids);
        }
        self.servers.monitor.send_due_pings(now, &mut self.outbox);
        if let Some(command) = self.servers.collect_wal_positions(now, state) {
            self.outbox.propose(command);
        }
        if let Some(command) = self.servers.collect_outages(now, state) {
            self.outbox.propose(command);
        }
        if let Some(command) = self.gateways.collect_offline_gateways(now, self.servers.get_start_time(), state) {
            self.outbox.propose(command);
        }
        self.propose_purges(now, state);
        self.propose_resize_confirmations(now, state);
        let Self { timeouts, servers, outbox, .. } = self;
        let context = &mut LeaderContext { now, timeouts, state, servers, outbox };
        self.volumes.reconcile_due_volumes(context);
        // The candidate of a dirty volume may be outdated.
        if !self.volumes.has_dirty_volumes() {
            self.volumes.admit_rebuilds(context);
            self.run_balancer(now, state, Balancer::plan_due_round);
        }
        self.run_operations(now, state);
        let Self { timeouts, servers, outbox, .. } = self;
        let context = &mut LeaderContext { now, timeouts, state, servers, outbox };
        let deadlines = [
            self.volumes.get_deadline(now),
            context.servers.monitor.get_deadline(),
            (self.operations.count_operations() > 0).then_some(now + context.timeouts.admin_retry_interval),
            self.group_timer.run_due_work(context),
            self.verifications.poll_verifications(context),
            self.recoveries.poll_recoveries(context),
            self.unlocker.propose_unlocks(context),
            self.witnesses.run_due_work(context),
        ];
        deadlines.into_iter().flatten().fold(self.servers.get_next_sweep_time(), Timestamp::min)
    }

    fn propose_purges(&mut self, now: Timestamp, state: &ClusterState) {
        let cluster = view::ClusterView { now, timeouts: &self.timeouts, state, servers: &self.servers };
        // Only a due round lists them.
        let blocked_ids = std::iter::once_with(|| self.volumes.list_blocked_volumes(cluster)).flatten();
        let blocked_volumes = blocked_ids.map(|id| &state.get_volumes()[&id]);
        for command in self.purger.plan_due_round(cluster, blocked_volumes, self.operations.iter_blocked_creations()) {
            self.outbox.propose(command);
        }
    }

    fn run_operations(&mut self, now: Timestamp, state: &ClusterState) {
        let Self { timeouts, servers, outbox, .. } = self;
        let context = &mut LeaderContext { now, timeouts, state, servers, outbox };
        for (request_id, outcome) in self.operations.run_operations(context, &self.volumes) {
            let reply = outcome.map(|outcome| match outcome {
                Outcome::Reply(reply) => reply,
                Outcome::Volume(volume_id) => {
                    let status = StatusReader::new(now, state, self).describe_volume(&state.get_volumes()[&volume_id]);
                    AdminReply::Volume(Box::new(status))
                }
            });
            self.admin_replies.push_back((request_id, reply));
        }
    }

    fn observe_cluster<'a>(&'a self, now: Timestamp, state: &'a ClusterState) -> ClusterView<'a> {
        ClusterView { now, timeouts: &self.timeouts, state, servers: &self.servers }
    }

    fn mark_server_dirty(&mut self, state: &ClusterState, server_id: ServerId) {
        if let Some(server) = state.get_servers().get(&server_id) {
            self.volumes.mark_volumes_dirty(server.load.volumes.iter().copied());
            // Crowded clones may have had nowhere to go.
            if server.load.volumes.is_empty() && self.servers.get_observation(server_id).is_online() {
                self.volumes.mark_volumes_dirty(state.iter_clone_ids());
            }
        }
    }
}
