//! What the leader has heard from each server.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use indexmap::IndexMap;
use rustc_hash::{FxBuildHasher, FxHashMap};
use tervol_protocol::{
    BootId, ClusterVersion, FULL_LINK_ROUND_TRIP, Heartbeat, NetworkOutput, NodeId, PING_INTERVAL, PeerMonitor,
    RebuildSettings, Revision, ServerId, Timestamp, VolumeId, VolumeReport,
};

use super::image_index::ImageIndex;
use super::ledger::SpaceAccount;
use super::outbox::Outbox;
use super::performance::PerformanceTable;
use crate::{ClusterState, Command, ServerRecord, Timeouts, VolumeChange};
use tervol_api::ServerMode;

/// More lost servers than both of these, in several racks, are a partition or a power failure, not a set of dead disks.
const MASS_OUTAGE_FRACTION: f64 = 0.1;
const MASS_OUTAGE_SERVER_COUNT: usize = 8;
/// Bounds the exceptions of one server's WAL revision. One command has fewer than twice as many, which is about 70 KB.
const MAX_UNCONFIRMED_VOLUME_COUNT: usize = 4096;
/// Per server. One that is behind by more commands counts as synchronized only once it has caught up.
const SUPERSEDED_FINGERPRINT_CAPACITY: usize = 1024;

/// A resource that a proposed command takes once it is applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Resource {
    Replica,
    Primary,
    SourceSlot,
    TargetSlot,
}

pub(super) type Reservation = (ServerId, Resource);

#[derive(Clone, Copy, Default)]
pub(super) struct OutageTotal {
    pub count: u32,
    pub duration: Duration,
}

/// Is empty below cluster version 8.
#[derive(Default)]
pub(super) struct ServerVerification {
    pub unverified_volumes: BTreeSet<VolumeId>,
    pub damaged_volumes: Vec<VolumeId>,
    pub remaining_bytes: u64,
    pub is_overdue: bool,
    pub next_priority_time: Timestamp,
}

/// A server is online, lost, or neither while a new leader has not heard it yet. Only online servers get new
/// work, and only lost ones are acted against.
#[derive(Default)]
pub(super) struct ServerObservation {
    heard_at: Option<Timestamp>,
    /// Set while the server is unreachable or its disk is stalled.
    pub lost_since: Option<Timestamp>,
    /// The connection was reset or the server is silent.
    pub is_unreachable: bool,
    /// The server was heard, and its connection has not been reset since. So it has lost no message.
    pub is_connected: bool,
    /// The connection was reset while the server was answering, as when its process ends. A timeout takes longer.
    pub has_exited: bool,
    /// A peer has suspected one of its primaries since the server was last heard.
    pub is_suspected: bool,
    pub online_since: Timestamp,
    pub last_outage: Duration,
    /// Those that this leader has seen end, except during maintenance and mass outages.
    pub ended_outages: OutageTotal,
    /// The part of the current outage that earlier leaders have recorded.
    inherited_outage: Duration,
    /// The last sweep at which most of its rack was lost.
    pub rack_outage_at: Option<Timestamp>,
    pub is_disk_stalled: bool,
    pub space: SpaceAccount,
    space_logged_at: Option<Timestamp>,
    pub wal_positions: tervol_protocol::WalPositions,
    /// The value of `ServerRecord::wal_revision` for `wal_positions`.
    wal_revision: Option<Revision>,
    /// The same for all volumes but these, while their members are unconfirmed.
    partial_wal_revision: Option<(Revision, BTreeSet<VolumeId>)>,
    pub reports: BTreeMap<VolumeId, VolumeReport>,
    /// When the server became the primary of each volume, until it sends a heartbeat that knows this.
    pub unreported_elections: BTreeMap<VolumeId, Timestamp>,
    /// The volumes that another member has kept writing during the server's current outage.
    pub written_volumes: BTreeSet<VolumeId>,
    /// From the last heartbeat of a boot that has its assignments. Until then, all of the server's volumes.
    pub unconfirmed_volumes: BTreeSet<VolumeId>,
    pub verification: ServerVerification,
    sent_settings: Option<((RebuildSettings, ClusterVersion), Timestamp)>,
    /// The online servers on its host at the last sweep.
    pub host_server_count: u32,
    /// The first host name of the servers on this server's kernel, unless that is its own.
    pub host_alias: Option<String>,
    /// The reported and the committed fingerprint at the last heartbeat, and since when they have differed.
    mismatch: Option<((u64, u64), Timestamp)>,
    /// The server has reported configs that include every change from before this time.
    pub synchronized_at: Timestamp,
    /// The committed fingerprints that the server may yet report, each with the time at which a command replaced it. Oldest first.
    superseded_fingerprints: VecDeque<(u64, Timestamp)>,
    reserved_counts: [u64; 4],
    /// The degraded volumes whose running or queued session has this server as its target or as a member.
    pub repair_count: u32,
}

impl ServerObservation {
    pub fn is_online(&self) -> bool {
        self.heard_at.is_some() && self.lost_since.is_none()
    }

    pub fn was_heard_since(&self, time: Timestamp) -> bool {
        self.heard_at >= Some(time)
    }

    pub fn is_unheard(&self) -> bool {
        self.heard_at.is_none() && self.lost_since.is_none()
    }

    pub fn get_reserved_count(&self, resource: Resource) -> u64 {
        self.reserved_counts[resource as usize]
    }

    fn record_contact(&mut self, now: Timestamp, is_disk_stalled: bool) {
        if !self.is_online() {
            self.online_since = now;
        }
        self.heard_at = Some(now);
        self.is_unreachable = false;
        self.is_connected = true;
        self.has_exited = false;
        self.is_suspected = false;
        self.is_disk_stalled = is_disk_stalled;
        if !is_disk_stalled {
            self.inherited_outage = Duration::ZERO;
        }
        if is_disk_stalled {
            self.lost_since.get_or_insert(now);
        } else if let Some(lost_since) = self.lost_since.take() {
            self.last_outage = now - lost_since;
            self.written_volumes.clear();
        }
    }

    fn mark_unreachable(&mut self, since: Timestamp) {
        self.is_unreachable = true;
        self.sent_settings = None;
        self.lost_since.get_or_insert(since);
    }
}

/// Has one observation for each registered server.
pub(super) struct ServerTable {
    timeouts: Timeouts,
    started_at: Timestamp,
    /// No server counts as silent before this time.
    grace_deadline: Timestamp,
    next_sweep_at: Timestamp,
    next_wal_batch_at: Timestamp,
    next_outage_record_at: Timestamp,
    /// Sorted by key.
    observations: IndexMap<ServerId, ServerObservation, FxBuildHasher>,
    pub performance: PerformanceTable,
    pub images: ImageIndex,
    pub pools: super::pools::PoolTable,
    pub room_claims: super::room_claims::RoomClaims,
    pub settled_domains: super::failure_domains::SettledDomains,
    /// The last sweep that found a mass outage.
    pub mass_outage_at: Option<Timestamp>,
    /// Waits for the servers that a peer suspects.
    pub monitor: PeerMonitor,
    /// The last answer of each server or gateway that was ever pinged.
    pong_times: FxHashMap<NodeId, Timestamp>,
    /// The only (boot, nonce) that each server may register with.
    pub challenges: BTreeMap<ServerId, (BootId, u64)>,
}

impl ServerTable {
    pub fn new(now: Timestamp, timeouts: Timeouts, state: &ClusterState) -> Self {
        let mut observations: IndexMap<_, _, _> =
            state.get_servers().keys().map(|id| (*id, ServerObservation::default())).collect();
        for &(server_id, duration) in state.get_outages() {
            observations.entry(server_id).and_modify(|server| server.inherited_outage = duration);
        }
        Self {
            timeouts,
            started_at: now,
            grace_deadline: now + timeouts.leader_grace,
            next_sweep_at: now,
            next_wal_batch_at: now + timeouts.failure,
            next_outage_record_at: now + timeouts.failure,
            observations,
            performance: PerformanceTable::new(now, state),
            images: ImageIndex::new(now, state),
            pools: super::pools::PoolTable::new(state),
            room_claims: Default::default(),
            settled_domains: Default::default(),
            mass_outage_at: None,
            monitor: PeerMonitor::new(timeouts.failure, Duration::ZERO, PING_INTERVAL)
                .with_min_late_silence(FULL_LINK_ROUND_TRIP),
            pong_times: FxHashMap::default(),
            challenges: BTreeMap::new(),
        }
    }

    pub fn get_observation(&self, server_id: ServerId) -> &ServerObservation {
        &self.observations[&server_id]
    }

    pub fn get_account_mut(&mut self, server_id: ServerId) -> &mut SpaceAccount {
        &mut self.observations[&server_id].space
    }

    pub fn get_verification_mut(&mut self, server_id: ServerId) -> &mut ServerVerification {
        &mut self.observations[&server_id].verification
    }

    /// Returns the value for the pool of the server.
    pub fn get_free_bytes_per_replica(&self, server: &crate::ServerRecord) -> u64 {
        self.pools.get_pool(&server.registration.pool).get_free_bytes_per_replica()
    }

    /// Returns the command that logs the server's space level, if that has changed and an event is due.
    pub fn poll_space_event(&mut self, now: Timestamp, state: &ClusterState, server_id: ServerId) -> Option<Command> {
        let server = &mut self.observations[&server_id];
        let level = server.space.get_level();
        let logged_level = state.get_servers()[&server_id].logged_space_level;
        let interval =
            if level > logged_level { self.timeouts.retry_interval } else { self.timeouts.space_event_interval };
        if level == logged_level || server.space_logged_at.is_some_and(|logged_at| now - logged_at < interval) {
            return None;
        }
        server.space_logged_at = Some(now);
        Some(Command::LogSpaceLevel { server_id, level, free_bytes: server.space.get_report().free_bytes })
    }

    pub fn find_observation(&self, server_id: ServerId) -> Option<&ServerObservation> {
        self.observations.get(&server_id)
    }

    /// Iterates in the order of [`ClusterState::get_servers`].
    pub fn iter_observations(&self) -> impl Iterator<Item = &ServerObservation> {
        self.observations.values()
    }

    pub fn get_start_time(&self) -> Timestamp {
        self.started_at
    }

    /// Returns since when this leader has observed the server's outage, and how long earlier leaders had.
    pub fn find_outage(&self, server_id: ServerId) -> Option<(Timestamp, Duration)> {
        let server = self.get_observation(server_id);
        let is_continued = server.is_unheard() && !server.inherited_outage.is_zero();
        Some((server.lost_since.or(is_continued.then_some(self.started_at))?, server.inherited_outage))
    }

    fn record_contact(&mut self, now: Timestamp, state: &ClusterState, server_id: ServerId, is_disk_stalled: bool) {
        if let Some((since, inherited_outage)) = self.find_outage(server_id).filter(|_| !is_disk_stalled)
            && state.get_servers()[&server_id].mode != ServerMode::Maintenance
            && self.find_shared_outage_time(server_id) < Some(since)
        {
            let outages = &mut self.observations[&server_id].ended_outages;
            outages.count += 1;
            outages.duration += inherited_outage + (now - since);
        }
        self.observations[&server_id].record_contact(now, is_disk_stalled);
    }

    /// Returns a periodic record of the outages of the servers that have replicas. The time of a mass outage does not
    /// count, because stragglers get a full delay after it.
    pub fn collect_outages(&mut self, now: Timestamp, state: &ClusterState) -> Option<Command> {
        if now < self.next_outage_record_at {
            return None;
        }
        let Timeouts { failure, replacement_delay, extended_replacement_delay, .. } = self.timeouts;
        // The interval grows with the leadership, so that short ones count too.
        self.next_outage_record_at = now + ((now - self.started_at).min(replacement_delay / 4) / 4).max(failure);
        let find_duration = |server_id: ServerId| {
            let (since, inherited) = self.find_outage(server_id)?;
            let mass_outage_at = self.find_shared_outage_time(server_id).filter(|outage_at| *outage_at >= since);
            let duration = mass_outage_at.map_or(inherited + (now - since), |outage_at| now - outage_at);
            (duration >= failure).then(|| (server_id, duration.min(replacement_delay.max(extended_replacement_delay))))
        };
        let used_servers = state.get_servers().iter().filter(|(_, record)| !record.load.volumes.is_empty());
        let outages: Vec<_> = used_servers.filter_map(|(server_id, _)| find_duration(*server_id)).collect();
        (outages != state.get_outages()).then_some(Command::RecordOutages(outages))
    }

    pub fn get_next_sweep_time(&self) -> Timestamp {
        self.next_sweep_at
    }

    /// Whether a server that has not been heard can be reported as offline.
    pub fn is_ready(&self, now: Timestamp) -> bool {
        now - self.started_at >= self.timeouts.failure
            || self.iter_observations().all(|server| server.heard_at.is_some())
    }

    pub fn record_registration(&mut self, now: Timestamp, state: &ClusterState, server_id: ServerId) {
        let registration = &state.get_servers()[&server_id].registration;
        self.performance.slow_servers.clear_server(server_id);
        self.pools.record_registration(server_id, registration);
        // The server may have disconnected while its registration was being committed.
        let is_connected = self.challenges.remove(&server_id).is_some();
        if !self.observations.contains_key(&server_id) {
            self.observations.insert_sorted(server_id, ServerObservation::default());
        }
        if is_connected {
            self.record_contact(now, state, server_id, false);
        }
        let server = &mut self.observations[&server_id];
        server.online_since = now;
        server.space.record_registration(registration);
        server.wal_positions = registration.wal_positions.clone();
        server.wal_revision = None;
        server.partial_wal_revision = None;
        server.reports.clear();
        server.sent_settings = None;
    }

    /// Returns the volumes that were added or removed.
    pub fn set_unconfirmed_volumes(&mut self, server_id: ServerId, volume_ids: BTreeSet<VolumeId>) -> Vec<VolumeId> {
        let server = &mut self.observations[&server_id];
        let previous_ids = std::mem::replace(&mut server.unconfirmed_volumes, volume_ids);
        previous_ids.symmetric_difference(&server.unconfirmed_volumes).copied().collect()
    }

    pub fn record_election(&mut self, now: Timestamp, server_id: ServerId, volume_id: VolumeId) {
        self.observations[&server_id].unreported_elections.insert(volume_id, now);
    }

    /// Returns the volumes whose elections the current heartbeat is the first to know. Must follow [`Self::poll_missed_update`].
    pub fn take_reported_elections(&mut self, server_id: ServerId, has_all_configs: bool) -> Vec<VolumeId> {
        let ServerObservation { unreported_elections, synchronized_at, .. } = &mut self.observations[&server_id];
        let elections = unreported_elections.extract_if(.., |_, time| has_all_configs || time < synchronized_at);
        elections.map(|(volume_id, _)| volume_id).collect()
    }

    /// Records that `writer_id` has written to the volume. Returns whether that is the first evidence that it still
    /// reaches the lost server `peer_id`: a busy replica reports a silent peer within `min_online_duration`.
    pub fn record_write(
        &mut self,
        now: Timestamp,
        volume_id: VolumeId,
        writer_id: ServerId,
        peer_id: ServerId,
    ) -> bool {
        let Some(lost_since) = self.get_observation(peer_id).lost_since else { return false };
        let writer = self.get_observation(writer_id);
        writer.is_online()
            && now - lost_since.max(writer.online_since) >= self.timeouts.min_online_duration
            && self.observations[&peer_id].written_volumes.insert(volume_id)
    }

    pub fn confirm_member(&mut self, server_id: ServerId, volume_id: VolumeId) {
        self.observations[&server_id].unconfirmed_volumes.remove(&volume_id);
    }

    /// Returns whether the server's availability changed. `heartbeat` must come from the registered boot.
    pub fn record_heartbeat(
        &mut self,
        now: Timestamp,
        state: &ClusterState,
        server_id: ServerId,
        heartbeat: Heartbeat,
        has_all_configs: bool,
    ) -> bool {
        let was_online = self.get_observation(server_id).is_online();
        self.record_contact(now, state, server_id, heartbeat.is_disk_stalled);
        let server = &mut self.observations[&server_id];
        if has_all_configs && heartbeat.has_assignments {
            let (revision, unconfirmed_ids) = (heartbeat.holdings.position.revision, &heartbeat.unconfirmed_volumes);
            server.wal_revision = server.wal_revision.max(unconfirmed_ids.is_empty().then_some(revision));
            server.partial_wal_revision = (1..=MAX_UNCONFIRMED_VOLUME_COUNT)
                .contains(&unconfirmed_ids.len())
                .then(|| (revision, unconfirmed_ids.iter().copied().collect()));
        }
        server.wal_positions.advance_to(&heartbeat.wal_positions);
        server.reports = heartbeat.volumes.into_iter().map(|report| (report.volume_id, report)).collect();
        was_online != server.is_online()
    }

    /// `state` already includes `changes`, which are all those of one command.
    pub fn record_config_changes(&mut self, now: Timestamp, state: &ClusterState, changes: &[VolumeChange]) {
        let mut differences = BTreeMap::<ServerId, u64>::new();
        for change in changes {
            let config = state.get_volumes().get(&change.volume_id).map(|record| &record.config);
            for config in config.into_iter().chain(&change.previous_config) {
                let fingerprint = config.compute_fingerprint();
                for location in config.iter_locations() {
                    *differences.entry(location.server_id).or_default() ^= fingerprint;
                }
            }
        }
        for (server_id, difference) in differences {
            let Some(server) = self.observations.get_mut(&server_id) else { continue };
            if server.superseded_fingerprints.len() == SUPERSEDED_FINGERPRINT_CAPACITY {
                server.superseded_fingerprints.pop_front();
            }
            let fingerprint = state.get_servers()[&server_id].load.config_fingerprint ^ difference;
            server.superseded_fingerprints.push_back((fingerprint, now));
        }
    }

    /// Returns whether the server needs all its configs. `fingerprints` are the reported and the committed one.
    ///
    /// A heartbeat often crosses an update, and nearly always while the leader is behind. So on an unbroken connection,
    /// a mismatch counts only if it repeats unchanged or persists.
    pub fn poll_missed_update(&mut self, now: Timestamp, server_id: ServerId, fingerprints: (u64, u64)) -> bool {
        let server = &mut self.observations[&server_id];
        let timeout = self.timeouts.config_mismatch;
        let previous = server.mismatch.take();
        if fingerprints.0 == fingerprints.1 {
            server.synchronized_at = now;
            server.superseded_fingerprints.clear();
            return false;
        }
        // While configs change continuously, every heartbeat crosses an update.
        if let Some(index) = server.superseded_fingerprints.iter().rposition(|entry| entry.0 == fingerprints.0) {
            server.synchronized_at = server.superseded_fingerprints[index].1;
            server.superseded_fingerprints.drain(..=index);
        }
        let is_missed = !server.is_online()
            || previous.is_some_and(|(previous, since)| previous == fingerprints || now - since >= timeout);
        server.mismatch = (!is_missed).then(|| (fingerprints, previous.map_or(now, |(_, since)| since)));
        is_missed
    }

    /// Returns whether `settings` are to be sent to the server now.
    pub fn poll_settings_update(
        &mut self,
        now: Timestamp,
        server_id: ServerId,
        settings: (RebuildSettings, ClusterVersion),
    ) -> bool {
        let server = &mut self.observations[&server_id];
        let interval = self.timeouts.settings_interval;
        let is_due = server.sent_settings.is_none_or(|(sent, time)| sent != settings || now - time >= interval);
        if is_due {
            server.sent_settings = Some((settings, now));
        }
        is_due
    }

    /// Returns whether this is the first suspicion of a server that is already unreachable.
    pub fn record_suspicion(&mut self, now: Timestamp, server_id: ServerId) -> bool {
        let server = &mut self.observations[&server_id];
        if server.is_online() {
            self.monitor.expect_reply(now, NodeId::Server(server_id));
        }
        !std::mem::replace(&mut server.is_suspected, true) && server.is_unreachable
    }

    /// Returns whether the server was reachable before.
    pub fn record_disconnect(&mut self, now: Timestamp, server_id: ServerId) -> bool {
        self.challenges.remove(&server_id);
        let Some(server) = self.observations.get_mut(&server_id) else { return false };
        let was_reachable = !server.is_unreachable;
        server.is_connected = false;
        server.has_exited |= server.heard_at.is_some_and(|time| now - time < self.timeouts.failure);
        server.mark_unreachable(now);
        was_reachable
    }

    pub fn has_answered_since(&self, node_id: NodeId, time: Timestamp) -> bool {
        self.pong_times.get(&node_id).is_some_and(|pong_time| *pong_time >= time)
    }

    /// Only a heartbeat names the boot and the state of the disk, so only it brings a lost server back.
    pub fn record_pong(&mut self, now: Timestamp, source: NodeId) {
        self.pong_times.insert(source, now);
        self.monitor.record_receipt(now, source);
        let NodeId::Server(server_id) = source else { return };
        if let Some(server) = self.observations.get_mut(&server_id).filter(|server| server.is_connected) {
            server.heard_at = Some(now);
        }
    }

    /// Returns the servers that have just become silent. Pings those whose heartbeat is overdue, because their own
    /// failure timeout may be longer.
    pub fn expire_silent_servers(
        &mut self,
        now: Timestamp,
        state: &ClusterState,
        outbox: &mut Outbox,
    ) -> Vec<ServerId> {
        if now < self.next_sweep_at {
            return Vec::new();
        }
        let silence_timeout = self.timeouts.server_silence;
        if now - self.next_sweep_at > self.timeouts.failure {
            // This process was paused, so the silence is no evidence about the servers.
            self.grace_deadline = self.grace_deadline.max(now + silence_timeout);
        }
        self.next_sweep_at = now + self.timeouts.sweep_interval;
        self.pools.update_totals(state, self.observations.values());
        self.pools.index_next_volumes(state);
        self.performance.expire_reports(now, self.observations.len());
        super::hosts::update_hosts(state, self.observations.values_mut());
        if now < self.grace_deadline {
            // An outage also overloads the leader, and must not seem to end because of that.
            if self.is_mass_outage(None, state) {
                self.mass_outage_at = Some(now);
            }
            return Vec::new();
        }
        let mut silent_servers = Vec::new();
        for (server_id, server) in &mut self.observations {
            let heard_at = server.heard_at.unwrap_or(self.started_at);
            if !server.is_unreachable && now - heard_at >= silence_timeout {
                server.mark_unreachable(heard_at);
                silent_servers.push(*server_id);
            } else if server.is_connected && !server.is_unreachable && now - heard_at >= self.timeouts.overdue_heartbeat
            {
                outbox.extend([NetworkOutput::build_ping(NodeId::Server(*server_id))]);
            }
        }
        if self.is_mass_outage(Some(now), state) {
            self.mass_outage_at = Some(now);
        }
        self.record_rack_outages(now, state);
        silent_servers
    }

    /// With `now`, also counts the servers that are about to be lost, since one partition spreads over several sweeps.
    fn is_mass_outage(&self, now: Option<Timestamp>, state: &ClusterState) -> bool {
        let mut used_count = 0;
        let mut lost_count = 0;
        let mut lost_racks = BTreeSet::new();
        for (record, server) in state.get_servers().values().zip(self.iter_observations()) {
            if !record.load.volumes.is_empty() && !matches!(record.mode, ServerMode::Maintenance | ServerMode::Removed)
            {
                let is_silent =
                    now.is_some_and(|now| now - server.heard_at.unwrap_or(self.started_at) >= self.timeouts.failure);
                used_count += 1;
                if server.is_unreachable || is_silent {
                    lost_count += 1;
                    lost_racks.insert((&record.registration.zone, &record.registration.rack));
                }
            }
        }
        lost_racks.len() > 1
            && lost_count > MASS_OUTAGE_SERVER_COUNT
            && lost_count as f64 > MASS_OUTAGE_FRACTION * f64::from(used_count)
    }

    /// Most servers of a rack, on several hosts, fail together with their switch or their power, and not with their disks.
    fn record_rack_outages(&mut self, now: Timestamp, state: &ClusterState) {
        if state.get_cluster_version() < ClusterVersion::V8 {
            return;
        }
        let is_used = |record: &ServerRecord| record.mode != ServerMode::Removed && !record.load.volumes.is_empty();
        let mut lost_servers = FxHashMap::<&str, Vec<&str>>::default();
        for (record, server) in state.get_servers().values().zip(self.iter_observations()) {
            if server.is_unreachable && is_used(record) {
                lost_servers.entry(&record.registration.rack).or_default().push(&record.registration.host);
            }
        }
        lost_servers.retain(|_, hosts| hosts.iter().any(|host| *host != hosts[0]));
        if lost_servers.is_empty() {
            return;
        }
        let mut used_counts = FxHashMap::<&str, usize>::default();
        for record in state.get_servers().values().filter(|record| is_used(record)) {
            *used_counts.entry(&record.registration.rack).or_default() += 1;
        }
        lost_servers.retain(|rack, hosts| 2 * hosts.len() > used_counts[rack]);
        for (record, server) in state.get_servers().values().zip(self.observations.values_mut()) {
            if server.is_unreachable && lost_servers.contains_key(record.registration.rack.as_str()) {
                server.rack_outage_at = Some(now);
            }
        }
    }

    /// Returns the last sweep at which the server was part of a mass outage, or of the loss of its rack.
    pub fn find_shared_outage_time(&self, server_id: ServerId) -> Option<Timestamp> {
        self.mass_outage_at.max(self.get_observation(server_id).rack_outage_at)
    }

    /// Returns a periodic batch of the WAL positions that are ahead of the committed ones.
    pub fn collect_wal_positions(&mut self, now: Timestamp, state: &ClusterState) -> Option<Command> {
        if now < self.next_wal_batch_at {
            return None;
        }
        self.next_wal_batch_at = now + self.timeouts.wal_batch_interval;
        let positions: Vec<_> = (state.get_servers().iter().zip(self.iter_observations()))
            .filter(|((_, record), server)| {
                record.registration.wal_positions.is_behind(&server.wal_positions)
                    || record.wal_revision < server.wal_revision
            })
            .map(|((server_id, record), server)| {
                (*server_id, record.registration.boot_id, server.wal_positions.clone(), server.wal_revision)
            })
            .collect();
        let mut revisions = Vec::new();
        let mut volume_count = 0;
        for ((server_id, record), server) in state.get_servers().iter().zip(self.iter_observations()) {
            if let Some((revision, unconfirmed_ids)) = &server.partial_wal_revision
                && state.has_corrected_transitions()
                && volume_count < MAX_UNCONFIRMED_VOLUME_COUNT
                && record.is_wal_revision_new(*revision, unconfirmed_ids)
            {
                volume_count += unconfirmed_ids.len();
                revisions.push((*server_id, record.registration.boot_id, *revision, unconfirmed_ids.clone()));
            }
        }
        match revisions.is_empty() {
            true => (!positions.is_empty()).then_some(Command::RecordWalPositions(positions)),
            false => Some(Command::RecordPartialWalRevisions { positions, revisions }),
        }
    }

    pub fn get_repair_count_mut(&mut self, server_id: ServerId) -> &mut u32 {
        &mut self.observations[&server_id].repair_count
    }

    pub fn record_creation(&mut self, pool: &tervol_protocol::PoolName, server_ids: &[ServerId]) {
        let capacities = server_ids.iter().map(|id| (*id, self.observations[id].space.get_report().capacity_bytes));
        self.pools.get_pool_mut(pool).record_creation(capacities);
    }

    pub fn reserve(&mut self, reservations: &[Reservation]) {
        for (server_id, resource) in reservations {
            self.observations[server_id].reserved_counts[*resource as usize] += 1;
        }
    }

    pub fn release(&mut self, reservations: &[Reservation]) {
        for (server_id, resource) in reservations {
            self.observations[server_id].reserved_counts[*resource as usize] -= 1;
        }
    }
}
