//! A leader whose commands commit at once, and servers that send heartbeats and, by default, answer seals.

use std::collections::BTreeMap;
use std::time::Duration;

use tervol_api::{ApiError, CreateVolumeRequest, EventKind, VolumeStatus};
use tervol_controller::{AdminReply, AdminRequest, ClusterState, Command, ControllerCore, ControllerOptions};
use tervol_protocol::*;

pub const TIMEOUT: Duration = Duration::from_secs(1);
pub const REPLACEMENT_DELAY: Duration = Duration::from_secs(60);
pub const EXTENDED_REPLACEMENT_DELAY: Duration = Duration::from_mins(30);
pub const GATEWAY: NodeId = NodeId::Gateway(GatewayId(1));
pub const VOLUME_BYTES: u64 = 1 << 30;
const MAX_ROUND_COUNT: usize = 100;

pub struct Server {
    pub registration: Registration,
    pub is_running: bool,
    pub is_disk_full: bool,
    pub is_disk_stalled: bool,
    pub reports: Vec<VolumeReport>,
    pub verification: Option<VerificationReport>,
}

pub struct Fixture {
    pub core: ControllerCore,
    pub now: Timestamp,
    pub servers: BTreeMap<ServerId, Server>,
    pub is_seal_automatic: bool,
    /// What each member of a volume holds. Learners hold nothing.
    pub data_bytes: BTreeMap<VolumeId, u64>,
    /// What each member of a volume in `data_bytes` keeps for clones, and what it reads from its source.
    pub shared_bytes: BTreeMap<VolumeId, u64>,
    pub inherited_bytes: BTreeMap<VolumeId, u64>,
    /// What the members of a volume in `data_bytes` report as `snapshot_count`, and which report `is_image_kept`.
    pub snapshot_counts: BTreeMap<VolumeId, usize>,
    pub kept_images: Vec<VolumeId>,
    /// Every applied command.
    pub log: Vec<Command>,
    /// Every sent message except heartbeat replies.
    pub sent: Vec<(NodeId, ControlCommand)>,
    term: u64,
}

pub fn build_registration(index: usize, host: String, rack: String) -> Registration {
    let name = format!("server-{index}");
    Registration {
        recent_boot_ids: Vec::new(),
        nonce: 0,
        boot_id: BootId(1),
        address: format!("{name}:7000"),
        name,
        host,
        kernel_boot_id: None,
        rack,
        disk_id: DiskId(1),
        boot_generation: 1,
        wal_positions: 0.into(),
        shards: Default::default(),
        capacity_bytes: 1 << 44,
        free_bytes: 1 << 44,
        pool: Default::default(),
        zone: Default::default(),
    }
}

impl Fixture {
    /// Each server is its own host and rack.
    pub fn new(server_count: usize) -> Self {
        Self::with_servers(
            (0..server_count).map(|index| build_registration(index, format!("host-{index}"), format!("rack-{index}"))),
        )
    }

    pub fn with_servers(registrations: impl Iterator<Item = Registration>) -> Self {
        let options = ControllerOptions { failure_timeout: TIMEOUT, replacement_delay: REPLACEMENT_DELAY };
        let build_server = |registration: Registration| {
            let server_id = ServerId::from_name(&registration.name);
            (
                server_id,
                Server {
                    registration,
                    is_running: true,
                    is_disk_full: false,
                    is_disk_stalled: false,
                    reports: Vec::new(),
                    verification: None,
                },
            )
        };
        let mut fixture = Self {
            core: ControllerCore::new(options, ClusterState::default()),
            now: Timestamp::default(),
            servers: registrations.map(build_server).collect(),
            is_seal_automatic: true,
            data_bytes: BTreeMap::new(),
            shared_bytes: BTreeMap::new(),
            inherited_bytes: BTreeMap::new(),
            snapshot_counts: BTreeMap::new(),
            kept_images: Vec::new(),
            log: Vec::new(),
            sent: Vec::new(),
            term: 0,
        };
        fixture.replace_leader();
        for gateway_id in [GatewayId(1), GatewayId(2)] {
            fixture.commit(Command::AddGrant {
                gateway_id,
                gateway: format!("gateway-{gateway_id}"),
                pattern: "*".into(),
            });
        }
        fixture.run_for(TIMEOUT * 4);
        fixture
    }

    /// Returns a fixture with the attached volume "db", and its members' servers, the primary's first.
    pub fn with_volume(server_count: usize) -> (Self, [ServerId; 3]) {
        let mut fixture = Self::new(server_count);
        fixture.create_volume("db").unwrap();
        fixture.attach(GATEWAY, 1, false).unwrap().unwrap();
        let mut servers: Vec<_> = fixture.get_config().iter_locations().map(|location| location.server_id).collect();
        servers.sort_by_key(|server_id| Some(*server_id) != fixture.find_primary());
        (fixture, servers.try_into().unwrap())
    }

    /// Applies a command that bypasses the reconciler.
    pub fn commit(&mut self, command: Command) {
        self.core.apply(self.now, &command);
        self.log.push(command);
        self.run_until_idle();
    }

    pub fn replace_leader(&mut self) {
        self.term += 1;
        self.core.start_leading(self.now, self.term);
    }

    pub fn get_server(&mut self, server_id: ServerId) -> &mut Server {
        self.servers.get_mut(&server_id).unwrap()
    }

    pub fn get_config(&self) -> VolumeConfig {
        self.core.get_state().find_volume("db").unwrap().config.clone()
    }

    pub fn get_status(&self) -> VolumeStatus {
        self.core.read_status(self.now).unwrap().get_volume("db").unwrap()
    }

    pub fn find_primary(&self) -> Option<ServerId> {
        self.get_config().find_primary_location().map(|location| location.server_id)
    }

    pub fn get_replica(&self, server_id: ServerId) -> ReplicaId {
        self.get_config().iter_locations().find(|location| location.server_id == server_id).unwrap().replica_id
    }

    pub fn has_vote(&self, server_id: ServerId) -> bool {
        self.get_config().find_member(self.get_replica(server_id)).unwrap().has_vote
    }

    /// Returns the learner's server and the session, if one is admitted.
    pub fn find_session(&self) -> Option<(ServerId, Session)> {
        let config = self.get_config();
        let mut learners = config.learners.iter();
        learners.find_map(|learner| {
            Some((learner.location.server_id, Session { epoch: config.epoch, id: learner.session_id? }))
        })
    }

    pub fn count_events(&self, kind: EventKind) -> u64 {
        self.core.get_state().get_event_counts().get(&kind).copied().unwrap_or(0)
    }

    pub fn deliver(&mut self, source: NodeId, request: ControlRequest) {
        self.core.handle_message(self.now, source, Message::ControlRequest(Box::new(request)));
    }

    pub fn send(&mut self, server_id: ServerId, request: ControlRequest) {
        self.deliver(NodeId::Server(server_id), request);
        self.run_until_idle();
    }

    /// Runs until no command or message is pending, without advancing time.
    pub fn run_until_idle(&mut self) {
        for _ in 0..MAX_ROUND_COUNT {
            let mut is_busy = false;
            self.core.advance(self.now);
            while let Some(NetworkOutput::Send { destination, message: Message::ControlCommand(command), .. }) =
                self.core.poll_network_output()
            {
                if !matches!(*command, ControlCommand::HeartbeatReply { .. }) {
                    self.answer_command(destination, &command);
                    self.sent.push((destination, *command));
                    is_busy = true;
                }
            }
            for command in self.core.take_commands() {
                self.core.apply(self.now, &command);
                self.log.push(command);
                is_busy = true;
            }
            if !is_busy {
                return;
            }
        }
        panic!("still busy after round_count={MAX_ROUND_COUNT}: last_command={:?}", self.log.last());
    }

    fn answer_command(&mut self, destination: NodeId, command: &ControlCommand) {
        let NodeId::Server(server_id) = destination else { return };
        let server = &self.servers[&server_id];
        let configs = match command {
            _ if !server.is_running => return,
            ControlCommand::RegistrationRequired { boot_id, nonce, .. } if *boot_id == server.registration.boot_id => {
                return self.deliver(
                    destination,
                    ControlRequest::Register(Registration { nonce: *nonce, ..server.registration.clone() }),
                );
            }
            &ControlCommand::StorePosition { boot_id, position, .. } => {
                return self.deliver(destination, ControlRequest::PositionStored { boot_id, position });
            }
            ControlCommand::Volume(config) => std::slice::from_ref(config),
            ControlCommand::Assignments { configs, .. } => configs,
            _ => return,
        };
        for config in configs {
            if self.is_seal_automatic && config.primary.is_none() {
                // No earlier proof may be ahead of this position.
                let position =
                    Position { epoch: Epoch(config.epoch.0 - 1), lsn: Lsn(if config.is_new { 0 } else { 20 }) };
                let report = SealReport { position, ..self.build_seal_report(config, server_id, 0) };
                self.deliver(destination, ControlRequest::SealReport(report));
            }
        }
    }

    fn build_space_report(&self, server_id: ServerId) -> SpaceReport {
        let Server { registration, is_disk_full, .. } = &self.servers[&server_id];
        let mut report = SpaceReport {
            capacity_bytes: registration.capacity_bytes,
            is_full: *is_disk_full,
            ..SpaceReport::default()
        };
        for (&volume_id, &live_bytes) in &self.data_bytes {
            let Some(record) = self.core.get_state().get_volumes().get(&volume_id) else { continue };
            if record.config.members.iter().any(|member| member.location.server_id == server_id) {
                let [shared_bytes, inherited_bytes] = [&self.shared_bytes, &self.inherited_bytes]
                    .map(|sizes| sizes.get(&volume_id).copied().unwrap_or(0));
                let usage = SpaceUsage { live_bytes, shared_bytes, ..SpaceUsage::default() };
                report.usage += usage;
                report.replicas.push(ReplicaSpace {
                    volume_id,
                    usage,
                    inherited_bytes,
                    snapshot_count: self.snapshot_counts.get(&volume_id).copied().unwrap_or(0),
                    is_image_kept: self.kept_images.contains(&volume_id),
                    ..ReplicaSpace::default()
                });
            }
        }
        report.free_bytes =
            registration.free_bytes.checked_sub(report.usage.get_referenced_bytes()).expect("the data fits");
        report
    }

    pub fn build_heartbeat(&self, server_id: ServerId) -> Heartbeat {
        let Server { registration, is_disk_stalled, reports, verification, .. } = &self.servers[&server_id];
        let record = self.core.get_state().get_servers().get(&server_id);
        Heartbeat {
            boot_id: registration.boot_id,
            holdings: Default::default(),
            has_assignments: true,
            config_fingerprint: record.map_or(0, |record| record.load.config_fingerprint),
            wal_positions: registration.wal_positions.clone(),
            space: self.build_space_report(server_id),
            is_disk_stalled: *is_disk_stalled,
            volumes: reports.clone(),
            unconfirmed_volumes: Vec::new(),
            verification: verification.clone().map(Box::new),
            telemetry: None,
        }
    }

    /// Advances time in steps of one heartbeat interval.
    pub fn run_for(&mut self, duration: Duration) {
        let deadline = self.now + duration;
        while self.now < deadline {
            self.now = (self.now + TIMEOUT / 2).min(deadline);
            let running: Vec<_> =
                self.servers.iter().filter(|(_, server)| server.is_running).map(|(id, _)| *id).collect();
            for server_id in running {
                self.deliver(NodeId::Server(server_id), ControlRequest::Heartbeat(self.build_heartbeat(server_id)));
            }
            self.run_until_idle();
        }
    }

    pub fn kill_server(&mut self, server_id: ServerId) {
        self.get_server(server_id).is_running = false;
        self.core.handle_disconnect(self.now, NodeId::Server(server_id));
        self.run_until_idle();
    }

    /// `change_disk` edits the registration of an otherwise ordinary restart.
    pub fn restart_server(&mut self, server_id: ServerId, change_disk: impl FnOnce(&mut Registration)) {
        let server = self.get_server(server_id);
        server.is_running = true;
        server.registration.boot_id.0 += 1;
        server.registration.boot_generation += 1;
        change_disk(&mut server.registration);
        self.send(server_id, ControlRequest::Heartbeat(self.build_heartbeat(server_id)));
    }

    pub fn build_seal_report(&self, config: &VolumeConfig, server_id: ServerId, lsn: u64) -> SealReport {
        SealReport {
            volume_id: config.volume_id,
            replica_id: config.iter_locations().find(|location| location.server_id == server_id).unwrap().replica_id,
            boot_id: self.servers[&server_id].registration.boot_id,
            epoch: config.epoch,
            position: Position { epoch: Epoch(1), lsn: Lsn(lsn) },
            is_confirmed: true,
            is_pinned: false,
        }
    }

    pub fn seal(&mut self, server_id: ServerId, lsn: u64, is_confirmed: bool) {
        let report = SealReport { is_confirmed, ..self.build_seal_report(&self.get_config(), server_id, lsn) };
        self.send(server_id, ControlRequest::SealReport(report));
    }

    pub fn suspect_primary(&mut self, source: NodeId) {
        let config = self.get_config();
        self.deliver(
            source,
            ControlRequest::SuspectPrimary { volume_id: config.volume_id, epoch: config.epoch, is_provisional: false },
        );
        self.run_until_idle();
    }

    /// A server that has a session gets a proof from it.
    pub fn build_proposal(&self, servers: &[ServerId]) -> MembershipProposal {
        let config = self.get_config();
        let proof =
            self.find_session().filter(|(server_id, _)| servers.contains(server_id)).map(|(server_id, session)| {
                Proof {
                    replica_id: self.get_replica(server_id),
                    session,
                    base_lsn: Lsn(10),
                    target_lsn: Lsn(20),
                    digest: Digest([0xAB; 32]),
                }
            });
        let members = servers.iter().map(|server_id| self.get_replica(*server_id)).collect();
        MembershipProposal {
            evictions: Vec::new(),
            volume_id: config.volume_id,
            epoch: config.epoch,
            config_version: config.config_version,
            members,
            proof,
        }
    }

    pub fn propose_members(&mut self, servers: &[ServerId]) {
        self.send(self.find_primary().unwrap(), ControlRequest::ProposeMembers(self.build_proposal(servers)));
    }

    pub fn end_session(&mut self, reason: SessionEndReason) {
        let (server_id, session) = self.find_session().unwrap();
        let (volume_id, replica_id) = (self.get_config().volume_id, self.get_replica(server_id));
        self.send(
            self.find_primary().unwrap(),
            ControlRequest::SessionEnded { volume_id, replica_id, session, reason },
        );
    }

    /// Sets what the primary reports from its next heartbeat on.
    pub fn set_report(&mut self, unreachable_servers: &[ServerId], rebuilds: Vec<RebuildReport>) {
        let config = self.get_config();
        let unreachable_members = unreachable_servers.iter().map(|server_id| self.get_replica(*server_id)).collect();
        let report = VolumeReport {
            detached_learners: Vec::new(),
            requires_former_member: false,
            unconfirming_learners: Vec::new(),
            replaying_members: Vec::new(),
            pinned_member: None,
            volume_id: config.volume_id,
            epoch: config.epoch,
            is_serving: true,
            unreachable_members,
            throttle: None,
            checksum_conversion: None,
            rebuilds,
        };
        self.get_server(self.find_primary().unwrap()).reports = vec![report];
    }

    /// Returns the reply, if there is one.
    pub fn attach(
        &mut self,
        gateway: NodeId,
        request_id: u64,
        is_forced: bool,
    ) -> Option<Result<Attachment, AttachError>> {
        self.attach_instance(gateway, Default::default(), request_id, is_forced)
    }

    pub fn attach_instance(
        &mut self,
        gateway: NodeId,
        instance: tervol_protocol::GatewayInstance,
        request_id: u64,
        is_forced: bool,
    ) -> Option<Result<Attachment, AttachError>> {
        self.sent.clear();
        self.deliver(
            gateway,
            ControlRequest::Attach {
                boot_id: BootId(1),
                request_id,
                name: "db".into(),
                is_forced,
                instance,
                lock_token: None,
                token: None,
                released_generation: None,
            },
        );
        self.run_until_idle();
        self.sent.iter().find_map(|(_, command)| match command {
            ControlCommand::AttachResult { result, .. } => {
                Some(result.clone().map(|config| config.attachment.unwrap()))
            }
            _ => None,
        })
    }

    pub fn submit(&mut self, request: AdminRequest) -> Result<(), ApiError> {
        self.core.submit_admin_request(self.now, request).map(|_| self.run_until_idle())
    }

    pub fn execute(&mut self, request: AdminRequest) -> Result<AdminReply, ApiError> {
        self.submit(request)?;
        self.core.poll_admin_reply().expect("the request completes without waiting").1
    }

    pub fn create_volume(&mut self, name: &str) -> Result<AdminReply, ApiError> {
        self.execute(build_creation(name, VOLUME_BYTES))
    }
}

pub fn build_creation(name: &str, size_bytes: u64) -> AdminRequest {
    AdminRequest::CreateVolume(CreateVolumeRequest {
        name: name.into(),
        size_bytes,
        idempotency_token: None,
        import_token: None,
        pool: Default::default(),
    })
}
