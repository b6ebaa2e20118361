//! A server's side of the control protocol, without data. It learns of its peers' failures from an [`Environment`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tervol_protocol::*;

pub const FAILURE_TIMEOUT: Duration = Duration::from_secs(1);

pub const SERVERS_PER_RACK: u32 = 40;
pub const VOLUME_BYTES: u64 = 200 << 30;
pub const SERVERS_PER_HOST: u32 = 8;
const CAPACITY_BYTES: u64 = 16 << 40;
/// What every volume and disk report.
const WRITE_BYTES_PER_SECOND: u64 = 1_000_000;
const REPORTED_DELAY: MeanDelay = MeanDelay { mean: Duration::from_micros(300), sample_count: 100 };

pub fn format_server_name(index: u32) -> String {
    format!("server-{index}")
}

pub fn compute_server_id(index: u32) -> ServerId {
    ServerId::from_name(&format_server_name(index))
}

/// When the peers of a failed server react.
#[derive(Clone, Copy)]
pub struct Outage {
    pub suspect_at: Timestamp,
    pub evict_at: Timestamp,
}

/// Decides when a learner's copy is complete.
pub enum CopyProgress {
    /// A session takes a fixed time, which is `catch_up_duration` for a former member.
    Timed { rebuild_duration: Duration, catch_up_duration: Duration },
    /// These learners are complete.
    Listed(BTreeMap<VolumeId, ReplicaId>),
}

pub struct Environment {
    pub outages: BTreeMap<ServerId, Outage>,
    /// The servers whose members stay in their sets, from the start of an outage until the end of their replay.
    pub kept_servers: BTreeSet<ServerId>,
    pub copy_progress: CopyProgress,
    /// Whether seal reports after a restart are unconfirmed, so that an election waits for all members.
    pub are_restarts_unconfirmed: bool,
}

impl Environment {
    fn has_failed(&self, now: Timestamp, member: &Member) -> bool {
        !member.has_vote || self.outages.get(&member.location.server_id).is_some_and(|outage| outage.evict_at <= now)
    }

    fn is_kept(&self, member: &Member) -> bool {
        member.has_vote && self.kept_servers.contains(&member.location.server_id)
    }
}

struct SimulatedReplica {
    config: VolumeConfig,
    is_confirmed: bool,
    /// The replicas of `config` that were members in it or in an earlier config.
    known_members: Vec<ReplicaId>,
    /// The rebuild that this replica leads, and when it started.
    rebuild: Option<(Session, Timestamp)>,
    /// The last request, when it was first sent, and the earliest time of its next repetition.
    last_request: Option<(ControlRequest, Timestamp, Timestamp)>,
}

pub struct SimulatedServer {
    server_id: ServerId,
    registration: Registration,
    replicas: BTreeMap<VolumeId, SimulatedReplica>,
    /// Includes every volume that needs a request or a report.
    watched_volumes: BTreeSet<VolumeId>,
    config_fingerprint: u64,
    has_assignments: bool,
}

impl SimulatedServer {
    pub fn new(index: u32, rack_size: u32) -> Self {
        let name = format_server_name(index);
        let registration = Registration {
            nonce: 0,
            boot_id: BootId(1),
            address: format!("{name}.invalid:7100"),
            name,
            host: format!("host-{}", index / SERVERS_PER_HOST),
            kernel_boot_id: None,
            rack: format!("rack-{}", index / rack_size),
            disk_id: DiskId(1),
            boot_generation: 1,
            recent_boot_ids: Vec::new(),
            wal_positions: 0.into(),
            shards: Default::default(),
            capacity_bytes: CAPACITY_BYTES,
            free_bytes: CAPACITY_BYTES / 2,
            pool: Default::default(),
            zone: Default::default(),
        };
        let server_id = compute_server_id(index);
        Self {
            server_id,
            registration,
            replicas: BTreeMap::new(),
            watched_volumes: BTreeSet::new(),
            config_fingerprint: 0,
            has_assignments: false,
        }
    }

    pub fn restart_process(&mut self, is_disk_replaced: bool) {
        self.registration.boot_id.0 += 1;
        self.registration.boot_generation += 1;
        self.registration.disk_id.0 += u64::from(is_disk_replaced);
        self.has_assignments = false;
        self.watch_all_volumes();
        self.replicas.values_mut().for_each(|replica| (replica.is_confirmed, replica.rebuild) = (false, None));
    }

    /// A peer of the volume may have failed.
    pub fn watch_volume(&mut self, volume_id: VolumeId) {
        self.watched_volumes.insert(volume_id);
    }

    pub fn watch_all_volumes(&mut self) {
        self.watched_volumes.extend(self.replicas.keys());
    }

    pub fn is_idle(&self) -> bool {
        self.watched_volumes.is_empty()
    }

    fn iter_watched_replicas(&self) -> impl Iterator<Item = &SimulatedReplica> {
        self.watched_volumes.iter().filter_map(|volume_id| self.replicas.get(volume_id))
    }

    /// Each member holds half of its volume's size.
    pub fn build_space_report(&self) -> SpaceReport {
        let mut report = SpaceReport { capacity_bytes: CAPACITY_BYTES, ..SpaceReport::default() };
        for (&volume_id, replica) in &self.replicas {
            let is_member = replica.config.members.iter().any(|member| member.location.server_id == self.server_id);
            let usage =
                SpaceUsage { live_bytes: if is_member { VOLUME_BYTES / 2 } else { 0 }, ..SpaceUsage::default() };
            report.usage += usage;
            report.replicas.push(ReplicaSpace { volume_id, usage, ..ReplicaSpace::default() });
        }
        report.free_bytes = CAPACITY_BYTES.saturating_sub(report.usage.live_bytes);
        report
    }

    /// Every volume is in use, so that the leader compares this server with its peers at each heartbeat.
    pub fn build_telemetry(&self) -> Telemetry {
        let write_rate = self.replicas.len() as u64 * WRITE_BYTES_PER_SECOND;
        let volumes =
            self.replicas.keys().map(|&volume_id| VolumeLoad { volume_id, link_rate: WRITE_BYTES_PER_SECOND });
        let mut report = PerformanceReport {
            load: TrafficLoad { write_rate, link_rate: write_rate, ..TrafficLoad::default() },
            busiest_volumes: volumes.take(MAX_REPORTED_VOLUME_COUNT).collect(),
            ..PerformanceReport::default()
        };
        report.delays.values_mut().for_each(|delay| *delay = Some(REPORTED_DELAY));
        Telemetry { performance: Some(report), ..Telemetry::default() }
    }

    pub fn advance_wal(&mut self) {
        self.registration.wal_positions = (self.registration.wal_positions.get_position(0) + BLOCK_BYTES).into();
    }

    /// Returns whether a config changed.
    pub fn handle_command(&mut self, command: ControlCommand, requests: &mut Vec<ControlRequest>) -> bool {
        match command {
            ControlCommand::RegistrationRequired { boot_id, nonce, .. } if boot_id == self.registration.boot_id => {
                requests.push(ControlRequest::Register(Registration { nonce, ..self.registration.clone() }));
                false
            }
            ControlCommand::Assignments { boot_id, configs, .. } if boot_id == self.registration.boot_id => {
                self.replicas.retain(|volume_id, _| configs.iter().any(|config| config.volume_id == *volume_id));
                let fingerprints = self.replicas.values().map(|replica| replica.config.compute_fingerprint());
                self.config_fingerprint = fingerprints.fold(0, |sum, fingerprint| sum ^ fingerprint);
                let is_first = !std::mem::replace(&mut self.has_assignments, true);
                configs.into_iter().fold(is_first, |is_changed, config| self.install_config(config) | is_changed)
            }
            ControlCommand::StorePosition { boot_id, position, .. } if boot_id == self.registration.boot_id => {
                requests.push(ControlRequest::PositionStored { boot_id, position });
                false
            }
            ControlCommand::Volume(config) if self.has_assignments => self.install_config(config),
            ControlCommand::PrepareHandover { volume_id, epoch, target } => {
                requests.push(ControlRequest::HandoverReady { volume_id, epoch, target });
                false
            }
            _ => false,
        }
    }

    fn install_config(&mut self, config: VolumeConfig) -> bool {
        if self.replicas.get(&config.volume_id).is_some_and(|replica| replica.config.revision >= config.revision) {
            return false;
        }
        let (is_confirmed, mut known_members, rebuild) = match self.replicas.remove(&config.volume_id) {
            Some(previous) => {
                self.config_fingerprint ^= previous.config.compute_fingerprint();
                (previous.is_confirmed || config.primary.is_some(), previous.known_members, previous.rebuild)
            }
            None => (true, Vec::new(), None),
        };
        if config.iter_locations().any(|location| location.server_id == self.server_id) {
            self.config_fingerprint ^= config.compute_fingerprint();
            known_members.retain(|replica_id| config.find_learner(*replica_id).is_some());
            known_members.extend(config.members.iter().map(|member| member.location.replica_id));
            self.watched_volumes.insert(config.volume_id);
            self.replicas.insert(
                config.volume_id,
                SimulatedReplica { config, is_confirmed, known_members, rebuild, last_request: None },
            );
        }
        true
    }

    /// Appends every request that is due.
    pub fn collect_requests(&mut self, now: Timestamp, environment: &Environment, requests: &mut Vec<ControlRequest>) {
        let server_id = self.server_id;
        let boot_id = self.registration.boot_id;
        if !self.has_assignments {
            return;
        }
        let is_unsettled = |config: &VolumeConfig| {
            let is_failed = |member: &Member| {
                !member.has_vote
                    || environment.is_kept(member)
                    || environment.outages.contains_key(&member.location.server_id)
            };
            config.primary.is_none()
                || config.members.len() < 2
                || config.retiring_member.is_some()
                || config.members.iter().any(is_failed)
                || config.learners.iter().any(|learner| learner.session_id.is_some())
        };
        self.watched_volumes.retain(|id| self.replicas.get(id).is_some_and(|replica| is_unsettled(&replica.config)));
        for volume_id in &self.watched_volumes {
            let replica = self.replicas.get_mut(volume_id).expect("a watched volume has a replica");
            let VolumeConfig { volume_id, epoch, .. } = replica.config;
            let is_own_vote = |member: &&Member| member.has_vote && member.location.server_id == server_id;
            let Some(member) = replica.config.members.iter().find(is_own_vote) else { continue };
            let request = match replica.config.find_primary_location() {
                None => Some(ControlRequest::SealReport(SealReport {
                    volume_id,
                    replica_id: member.location.replica_id,
                    boot_id,
                    epoch,
                    position: Position { epoch: tervol_protocol::Epoch(epoch.0 - 1), lsn: Lsn(1) },
                    is_confirmed: replica.is_confirmed || !environment.are_restarts_unconfirmed,
                    is_pinned: false,
                })),
                Some(primary) if primary.server_id == server_id => replica.lead_volume(now, environment),
                Some(primary) => (environment.outages.get(&primary.server_id))
                    .filter(|outage| outage.suspect_at <= now)
                    .map(|_| ControlRequest::SuspectPrimary { volume_id, epoch, is_provisional: false }),
            };
            requests.extend(request.filter(|request| replica.poll_repetition(now, request)));
        }
    }

    pub fn build_heartbeat(&self, now: Timestamp, environment: &Environment) -> Heartbeat {
        let build_report = |config: &VolumeConfig| {
            config.find_primary_location().filter(|primary| primary.server_id == self.server_id)?;
            let failed = config.members.iter().filter(|member| environment.has_failed(now, member));
            let unreachable_members: Vec<_> = failed.map(|member| member.location.replica_id).collect();
            let kept = config.members.iter().filter(|member| environment.is_kept(member));
            let replaying_members: Vec<_> = kept.map(|member| member.location.replica_id).collect();
            let is_counted = |member: &&Member| !environment.has_failed(now, member) && !environment.is_kept(member);
            let counted_count = config.members.iter().filter(is_counted).count();
            let is_serving = counted_count >= 2;
            (!is_serving || counted_count < config.members.len()).then_some(VolumeReport {
                detached_learners: Vec::new(),
                requires_former_member: false,
                unconfirming_learners: Vec::new(),
                replaying_members,
                pinned_member: None,
                volume_id: config.volume_id,
                epoch: config.epoch,
                is_serving,
                unreachable_members,
                throttle: None,
                checksum_conversion: None,
                rebuilds: Vec::new(),
            })
        };
        Heartbeat {
            boot_id: self.registration.boot_id,
            holdings: Default::default(),
            has_assignments: self.has_assignments,
            config_fingerprint: self.config_fingerprint,
            wal_positions: self.registration.wal_positions.clone(),
            space: SpaceReport {
                capacity_bytes: self.registration.capacity_bytes,
                free_bytes: self.registration.free_bytes,
                ..SpaceReport::default()
            },
            is_disk_stalled: false,
            unconfirmed_volumes: Vec::new(),
            verification: None,
            telemetry: None,
            volumes: self.iter_watched_replicas().filter_map(|replica| build_report(&replica.config)).collect(),
        }
    }
}

impl SimulatedReplica {
    /// Follows the real server's rate of repetitions.
    fn poll_repetition(&mut self, now: Timestamp, request: &ControlRequest) -> bool {
        let (first_time, repeat_time) =
            self.last_request.as_ref().filter(|last| last.0 == *request).map_or((now, now), |last| (last.1, last.2));
        if now >= repeat_time {
            let delay = request.get_repeat_delay(now - first_time, FAILURE_TIMEOUT).max(FAILURE_TIMEOUT / 5);
            self.last_request = Some((request.clone(), first_time, now + delay));
        }
        now >= repeat_time
    }

    /// Follows the real primary's order: evict, retire, and then promote. A new session starts its copy again.
    fn lead_volume(&mut self, now: Timestamp, environment: &Environment) -> Option<ControlRequest> {
        let config = &self.config;
        let VolumeConfig { volume_id, epoch, config_version, .. } = *config;
        let active = config.learners.iter().find_map(|learner| Some((&learner.location, learner.session_id?)));
        self.rebuild = active.map(|(_, id)| {
            self.rebuild.filter(|(session, _)| session.id == id).unwrap_or((Session { epoch, id }, now))
        });
        let is_absence_allowed = config.members.len() == REPLICA_COUNT && active.is_none();
        if is_absence_allowed && config.members.iter().any(|member| environment.is_kept(member)) {
            return None;
        }
        let iter_healthy = || config.members.iter().filter(|member| !environment.has_failed(now, member));
        let propose = |proof: Option<Proof>| {
            let members = iter_healthy().map(|member| member.location.replica_id);
            let members = members.chain(proof.map(|proof| proof.replica_id)).collect();
            ControlRequest::ProposeMembers(MembershipProposal {
                evictions: Vec::new(),
                volume_id,
                epoch,
                config_version,
                members,
                proof,
            })
        };
        let healthy_count = iter_healthy().count();
        if healthy_count < config.members.len() {
            return (healthy_count > 1 || active.is_some()).then(|| propose(None));
        }
        // A retiring primary first hands its role over.
        let is_backup = |id: &ReplicaId| config.primary.is_some_and(|primary| primary.replica_id != *id);
        if let Some(retiring_id) = config.retiring_member.filter(|id| is_backup(id) && healthy_count > REPLICA_COUNT) {
            let members =
                iter_healthy().map(|member| member.location.replica_id).filter(|id| *id != retiring_id).collect();
            let proposal =
                MembershipProposal { evictions: Vec::new(), volume_id, epoch, config_version, members, proof: None };
            return Some(ControlRequest::ProposeMembers(proposal));
        }
        let ((learner, _), (session, start_time)) = active.zip(self.rebuild)?;
        let replica_id = learner.replica_id;
        if let Some(outage) = environment.outages.get(&learner.server_id) {
            let reason = SessionEndReason::Interrupted;
            return (outage.suspect_at <= now).then_some(ControlRequest::SessionEnded {
                volume_id,
                replica_id,
                session,
                reason,
            });
        }
        let is_complete = match &environment.copy_progress {
            CopyProgress::Timed { catch_up_duration, .. } if self.known_members.contains(&replica_id) => {
                now - start_time >= *catch_up_duration
            }
            CopyProgress::Timed { rebuild_duration, .. } => now - start_time >= *rebuild_duration,
            CopyProgress::Listed(learners) => learners.get(&volume_id) == Some(&replica_id),
        };
        let proof = Proof { replica_id, session, base_lsn: Lsn(1), target_lsn: Lsn(1), digest: Digest([0; 32]) };
        is_complete.then(|| propose(Some(proof)))
    }
}
