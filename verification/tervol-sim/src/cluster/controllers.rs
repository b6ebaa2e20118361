//! The controllers: production leaders on top of a simulated Raft log.

mod disaster;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rand::Rng;
use tervol_api::ServerMode;
use tervol_controller::{AdminRequest, AuthorityReport, ClusterState, Command, ControllerCore, ControllerOptions};
use tervol_protocol::{GatewayId, NodeId, ReplicaLocation, Timestamp, VolumeConfig};

use super::{Event, Input, Simulation, advance_node, get_volume_name};
use crate::config::choose;
use crate::scheduler::sample_duration;
use crate::{Address, Violation};

#[derive(Default)]
pub(super) struct ControllerGroup {
    committed: ClusterState,
    log: Vec<Command>,
    /// How much of `log` the leader has applied. A new leader may be behind.
    applied_count: usize,
    term: u64,
    has_quorum: bool,
    /// Entries in flight when the controllers were destroyed must not reach the log of their successors.
    is_destroyed: bool,
    /// A leader has had authority since the controllers last started together.
    is_unlocked: bool,
    /// The operator resumes controllers that only witnesses with replaced or rolled-back disks keep locked.
    is_resumed_by_operator: bool,
    pub leader: Option<ControllerCore>,
    /// A deposed leader that has not noticed, and the nodes that still talk to it. It commits and learns nothing.
    stale_leader: Option<(ControllerCore, BTreeSet<Address>)>,
    /// Entries in some controller's log, which the next leader may commit.
    uncommitted: Vec<Command>,
    last_commit_time: Duration,
    /// A server is, or may yet become, inactive.
    has_mode_request: bool,
    /// A handoff may be pending.
    pub has_handoff_request: bool,
    /// From the last reply that had one.
    pub recovery_plan_id: Option<u64>,
}

impl Simulation {
    /// The committed state.
    pub fn get_cluster_state(&self) -> &ClusterState {
        &self.controllers.committed
    }

    /// Commits the latest cluster version and a grant for every gateway, before the first leader starts.
    pub(super) fn commit_initial_commands(&mut self) {
        let gateways = (0..self.config.gateway_count).map(|gateway| Address::Gateway(gateway).to_string());
        let grants = gateways.map(|gateway| Command::AddGrant {
            gateway_id: GatewayId::from_name(&gateway),
            gateway,
            pattern: "*".into(),
        });
        let version = self.config.initial_cluster_version;
        for command in grants.chain([Command::FinalizeUpgrade { version }]) {
            self.controllers.committed.apply(&command);
            self.controllers.log.push(command);
        }
    }

    /// The committed config.
    pub fn get_volume_config(&self, volume: usize) -> &VolumeConfig {
        self.find_volume_config(volume).expect("the volume exists")
    }

    pub fn find_volume_config(&self, volume: usize) -> Option<&VolumeConfig> {
        self.get_cluster_state().find_volume(&get_volume_name(volume)).map(|record| &record.config)
    }

    pub fn find_server(&self, location: &ReplicaLocation) -> usize {
        match self.find_address(NodeId::Server(location.server_id)) {
            Address::Server(server) => server,
            address => unreachable!("{address} has a server ID"),
        }
    }

    /// The primary's server; `None` during an election.
    pub fn find_primary(&self, volume: usize) -> Option<usize> {
        self.get_volume_config(volume).find_primary_location().map(|location| self.find_server(location))
    }

    /// The servers of the in-sync set.
    pub fn list_members(&self, volume: usize) -> Vec<usize> {
        self.get_volume_config(volume).members.iter().map(|member| self.find_server(&member.location)).collect()
    }

    pub fn list_learners(&self, volume: usize) -> Vec<usize> {
        self.get_volume_config(volume).learners.iter().map(|learner| self.find_server(&learner.location)).collect()
    }

    /// Returns whether a leader accepted the request. Its reply is discarded.
    pub fn submit_admin_request(&mut self, request: AdminRequest) -> bool {
        trace!(self, "ADMIN {request:?}");
        self.controllers.has_handoff_request |= matches!(
            request,
            AdminRequest::UpdateVolume { update: tervol_controller::VolumeUpdate::SetHandoff { .. }, .. }
        );
        let now = self.get_local_time(Address::Controller);
        self.schedule_batch(Address::Controller);
        self.controllers.leader.as_mut().is_some_and(|leader| leader.submit_admin_request(now, request).is_ok())
    }

    pub fn finalize_upgrade(&mut self) {
        self.commit_commands(vec![Command::FinalizeUpgrade {
            version: tervol_protocol::VersionRange::get_supported().max,
        }]);
    }

    pub fn request_handover(&mut self, volume: usize, server: usize) -> bool {
        let name = get_volume_name(volume);
        let server = Address::Server(server).to_string();
        self.submit_admin_request(AdminRequest::SetPrimary { name, server })
    }

    pub fn request_server_mode(&mut self, server: usize, mode: ServerMode) -> bool {
        self.controllers.has_mode_request |= mode != ServerMode::Active;
        self.submit_admin_request(AdminRequest::SetServerMode { name: Address::Server(server).to_string(), mode })
    }

    /// Includes the volume's snapshots, and retains nothing.
    pub fn request_deletion(&mut self, name: String) -> bool {
        let query = tervol_api::DeleteVolumeQuery { with_snapshots: true, is_purged: true, ..Default::default() };
        self.submit_admin_request(AdminRequest::DeleteVolume { name, query })
    }

    /// Makes every server active, since healing may need all of them. No fault may be active.
    pub(super) fn activate_servers(&mut self) -> Result<(), Violation> {
        // A request whose command was lost repeats it after one timeout.
        let had_mode_request = std::mem::take(&mut self.controllers.has_mode_request);
        let mut quiet_count = if had_mode_request { 0 } else { 3 };
        for _ in 0..60 {
            if quiet_count == 3 {
                break;
            }
            let servers = self.get_cluster_state().get_servers().values();
            let inactive = servers.filter(|server| server.mode != ServerMode::Active);
            let names: Vec<_> = inactive.map(|server| server.registration.name.clone()).collect();
            quiet_count = if names.is_empty() { quiet_count + 1 } else { 0 };
            for name in names {
                self.submit_admin_request(AdminRequest::SetServerMode { name, mode: ServerMode::Active });
            }
            self.run_for(self.config.failure_timeout)?;
        }
        Ok(())
    }

    pub fn request_forced_detach(&mut self, volume: usize) -> bool {
        self.submit_admin_request(AdminRequest::UpdateVolume {
            name: get_volume_name(volume),
            update: tervol_controller::VolumeUpdate::Detach { is_forced: true },
        })
    }

    pub fn request_verification(&mut self, volume: usize) -> bool {
        self.submit_admin_request(AdminRequest::StartVerify { name: get_volume_name(volume) })
    }

    /// Stops all commits. The leader goes on serving `stale_clients` from its old state.
    pub fn remove_controller_quorum(&mut self, stale_clients: &[Address]) {
        trace!(self, "FAULT remove the controller quorum; stale_clients={stale_clients:?}");
        let group = &mut self.controllers;
        group.has_quorum = false;
        group.term += 1;
        if let Some(leader) = group.leader.take().filter(|_| !stale_clients.is_empty()) {
            group.stale_leader = Some((leader, stale_clients.iter().copied().collect()));
        }
    }

    /// Elects a new leader, unless one exists.
    pub fn restore_controller_quorum(&mut self) {
        let had_quorum = std::mem::replace(&mut self.controllers.has_quorum, true);
        if !had_quorum {
            let time = self.now + self.config.commit_latency;
            self.scheduler.schedule_event(time, Event::LeaderElected { term: self.controllers.term });
        }
    }

    pub fn stop_stale_leader(&mut self) {
        self.controllers.stale_leader = None;
    }

    /// Returns whether the controllers have committed the registration of the server's running process.
    pub fn is_registered(&self, server: usize) -> bool {
        let mut records = self.get_cluster_state().get_servers().values();
        self.servers[server].core.is_some()
            && records.any(|record| record.registration.boot_id == self.servers[server].boot_id)
    }

    pub(super) fn start_leader(&mut self, term: u64) {
        if term != self.controllers.term {
            return;
        }
        trace!(self, "FAULT a controller leads term={term}");
        let options = ControllerOptions {
            failure_timeout: self.config.failure_timeout,
            replacement_delay: self.config.replacement_delay,
        };
        let group = &mut self.controllers;
        let command = Command::StartTimeline { timeline_id: tervol_protocol::TimelineId(term + 1) };
        for command in std::iter::once(command).chain((!group.is_unlocked).then_some(Command::LockVolumes)) {
            group.committed.apply(&command);
            group.log.push(command);
        }
        let mut state = ClusterState::default();
        let lag = choose(&mut self.random, &[0, 0, 1, 3, 10]);
        group.applied_count = group.log.len().saturating_sub(if group.is_unlocked { lag } else { 0 });
        group.log[..group.applied_count].iter().for_each(|command| drop(state.apply(command)));
        let delay = sample_duration(&mut self.random, self.config.commit_latency, self.config.commit_latency * 16);
        self.scheduler.schedule_event(self.now + delay, Event::Commit(Vec::new()));
        let mut leader = ControllerCore::new(options, state);
        let report = AuthorityReport { position: leader.get_state().get_position(), is_leader: false };
        leader.set_peer_reports(vec![group.is_unlocked.then_some(report); 2]);
        leader.start_leading(self.get_local_time(Address::Controller), term + 1);
        self.controllers.leader = Some(leader);
        let mut commands = std::mem::take(&mut self.controllers.uncommitted);
        commands.truncate(self.random.random_range(0..=commands.len()));
        self.propose_commands(commands);
        self.schedule_batch(Address::Controller);
    }

    fn propose_commands(&mut self, commands: Vec<Command>) {
        if commands.is_empty() {
            return;
        }
        let latency = sample_duration(&mut self.random, self.config.commit_latency / 2, self.config.commit_latency * 2);
        let group = &mut self.controllers;
        group.last_commit_time = group.last_commit_time.max(self.now + latency);
        for time in
            self.network.message_faults.sample_arrivals(&mut self.random, group.last_commit_time).into_iter().flatten()
        {
            self.scheduler.schedule_event(time, Event::Commit(commands.clone()));
        }
    }

    pub(super) fn commit_commands(&mut self, commands: Vec<Command>) {
        if self.controllers.is_destroyed {
            return;
        }
        if self.controllers.leader.is_none() {
            return self.controllers.uncommitted.extend(commands);
        }
        for command in commands {
            let applied = self.controllers.committed.apply(&command);
            trace!(self, "COMMIT {command:?}");
            if applied.registered_server.is_some() {
                self.observe_registration(&command);
            }
            for change in applied.changes {
                self.check_config_change(&command, change);
            }
            self.controllers.log.push(command);
        }
        let now = self.get_local_time(Address::Controller);
        if let ControllerGroup { leader: Some(leader), log, applied_count, .. } = &mut self.controllers {
            log[std::mem::replace(applied_count, log.len())..].iter().for_each(|command| leader.apply(now, command));
        }
        self.schedule_batch(Address::Controller);
    }

    pub(super) fn advance_controllers(&mut self, now: Timestamp, mut inputs: VecDeque<Input>) -> Option<Timestamp> {
        let mut deadline = None;
        if let Some((leader, clients)) = &mut self.controllers.stale_leader {
            let is_client =
                |(Input::Message(peer, _) | Input::PartialMessage(peer) | Input::Disconnect(peer)): &Input| {
                    clients.contains(peer)
                };
            let (stale_inputs, other_inputs): (VecDeque<_>, _) = inputs.into_iter().partition(is_client);
            inputs = other_inputs;
            self.statistics.add_count("stale_leader_requests", stale_inputs.len() as u64);
            let (stale_deadline, outputs) = advance_node(leader, now, &self.node_ids, stale_inputs);
            leader.take_commands();
            deadline = Some(stale_deadline);
            self.send_outputs(Address::Controller, outputs);
        }
        let Some(leader) = &mut self.controllers.leader else { return deadline };
        let (leader_deadline, outputs) = advance_node(leader, now, &self.node_ids, inputs);
        while let Some((_, reply)) = leader.poll_admin_reply() {
            if let Ok(tervol_controller::AdminReply::Recovery(status)) = reply {
                self.controllers.recovery_plan_id = Some(status.plan_id);
            }
        }
        let mut commands = leader.take_commands();
        self.controllers.is_unlocked = leader.find_authority_report().is_some();
        if !self.controllers.is_unlocked && self.controllers.is_resumed_by_operator {
            let lock = self.find_controller_recovery().and_then(|status| status.lock);
            commands.extend(lock.and_then(|lock| self.plan_resumption(&self.list_omitted_witnesses(lock))));
        }
        self.propose_commands(commands);
        self.send_outputs(Address::Controller, outputs);
        Some(deadline.map_or(leader_deadline, |deadline| leader_deadline.min(deadline)))
    }

    /// Three or more witnesses must unlock the controllers without one of them, so the operator omits a destroyed one only from fewer.
    /// During a change of the witnesses, the previous set and the new one each need a read quorum.
    fn list_omitted_witnesses(&self, mut lock: tervol_api::ControllerLock) -> Vec<String> {
        let state = self.get_cluster_state();
        let destroyed_servers = (0..self.servers.len()).filter(|server| self.servers[*server].is_destroyed);
        let destroyed_names = Vec::from_iter(destroyed_servers.map(|server| Address::Server(server).to_string()));
        let is_blocked = [&state.collect_witness_ids(), &state.get_witnesses().previous_ids].iter().any(|ids| {
            ids.len() < tervol_protocol::REPLICA_COUNT
                && destroyed_names.iter().any(|name| ids.contains(&tervol_protocol::ServerId::from_name(name)))
        });
        if is_blocked {
            lock.changed_disk_servers.extend(destroyed_names);
        }
        lock.changed_disk_servers
    }
}
