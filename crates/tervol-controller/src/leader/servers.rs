//! What the leader has heard from each server.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;
use tervol_protocol::{BootId, Heartbeat, RebuildSettings, Registration, ServerId, Timestamp, VolumeId, VolumeReport};

use crate::api::ServerMode;
use crate::{ClusterState, Command};

/// Three missed heartbeats.
const SILENCE_TIMEOUTS: f64 = 1.5;
/// Time for every server to find a new leader.
const LEADER_GRACE_TIMEOUTS: u32 = 3;
const WAL_BATCH_TIMEOUTS: u32 = 5;
/// More lost servers than both of these, in several racks, are a partition or a power failure, not a set of dead disks.
const MASS_OUTAGE_FRACTION: f64 = 0.1;
const MASS_OUTAGE_SERVER_COUNT: usize = 8;
/// Unchanged settings are repeated this rarely, because a reply costs the leader more than the heartbeat.
const SETTINGS_TIMEOUTS: u32 = 10;
/// How long a server's configs may differ from the committed ones while either keeps changing.
const MISMATCH_TIMEOUTS: u32 = 30;
/// How long placement avoids a server that was found slow.
const SLOWNESS_TIMEOUTS: u32 = 600;

/// A resource that a proposed command takes once it is applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Resource {
    Replica,
    Primary,
    SourceSlot,
    TargetSlot,
}

pub(super) type Reservation = (ServerId, Resource);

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
    /// A peer has suspected one of its primaries since the server was last heard.
    pub is_suspected: bool,
    pub online_since: Timestamp,
    pub last_outage: Duration,
    slow_until: Option<Timestamp>,
    /// Bytes per second, in the last rebuild that the server received.
    rebuild_rate: Option<u64>,
    pub is_disk_stalled: bool,
    /// Ascending by volume.
    pub used_bytes: Vec<(VolumeId, u64)>,
    pub is_disk_full: bool,
    pub capacity_bytes: u64,
    pub free_bytes: u64,
    pub wal_position: u64,
    pub reports: BTreeMap<VolumeId, VolumeReport>,
    sent_settings: Option<(RebuildSettings, Timestamp)>,
    /// The reported and the committed fingerprint at the last heartbeat, and since when they have differed.
    mismatch: Option<((u64, u64), Timestamp)>,
    reserved_counts: [u64; 4],
}

impl ServerObservation {
    pub fn is_online(&self) -> bool {
        self.heard_at.is_some() && self.lost_since.is_none()
    }

    pub fn is_unheard(&self) -> bool {
        self.heard_at.is_none() && self.lost_since.is_none()
    }

    pub fn is_slow(&self) -> bool {
        self.slow_until.is_some()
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
        self.is_suspected = false;
        self.is_disk_stalled = is_disk_stalled;
        if is_disk_stalled {
            self.lost_since.get_or_insert(now);
        } else if let Some(lost_since) = self.lost_since.take() {
            self.last_outage = now - lost_since;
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
    failure_timeout: Duration,
    started_at: Timestamp,
    /// No server counts as silent before this time.
    grace_deadline: Timestamp,
    next_sweep_at: Timestamp,
    next_wal_batch_at: Timestamp,
    /// Sorted by key.
    observations: IndexMap<ServerId, ServerObservation, FxBuildHasher>,
    /// The upper median of the servers' rebuild rates at the last sweep.
    pub typical_rebuild_rate: Option<u64>,
    /// The last sweep that found a mass outage.
    pub mass_outage_at: Option<Timestamp>,
    /// The only (boot, nonce) that each server may register with.
    pub challenges: BTreeMap<ServerId, (BootId, u64)>,
}

impl ServerTable {
    pub fn new(now: Timestamp, failure_timeout: Duration, state: &ClusterState) -> Self {
        Self {
            failure_timeout,
            started_at: now,
            grace_deadline: now + failure_timeout * LEADER_GRACE_TIMEOUTS,
            next_sweep_at: now,
            next_wal_batch_at: now + failure_timeout,
            observations: state.get_servers().keys().map(|id| (*id, ServerObservation::default())).collect(),
            typical_rebuild_rate: None,
            mass_outage_at: None,
            challenges: BTreeMap::new(),
        }
    }

    pub fn get_observation(&self, server_id: ServerId) -> &ServerObservation {
        &self.observations[&server_id]
    }

    pub fn find_observation(&self, server_id: ServerId) -> Option<&ServerObservation> {
        self.observations.get(&server_id)
    }

    /// Iterates in the order of [`ClusterState::get_servers`].
    pub fn iter_observations(&self) -> impl Iterator<Item = &ServerObservation> {
        self.observations.values()
    }

    pub fn get_next_sweep_time(&self) -> Timestamp {
        self.next_sweep_at
    }

    /// Whether a server that has not been heard can be reported as offline.
    pub fn is_ready(&self, now: Timestamp) -> bool {
        now - self.started_at >= self.failure_timeout
            || self.iter_observations().all(|server| server.heard_at.is_some())
    }

    pub fn record_registration(&mut self, now: Timestamp, server_id: ServerId, registration: &Registration) {
        // The server may have disconnected while its registration was being committed.
        let is_connected = self.challenges.remove(&server_id).is_some();
        if !self.observations.contains_key(&server_id) {
            self.observations.insert_sorted(server_id, ServerObservation::default());
        }
        let server = &mut self.observations[&server_id];
        if is_connected {
            server.record_contact(now, false);
        }
        server.online_since = now;
        server.is_disk_full = false;
        server.capacity_bytes = registration.capacity_bytes;
        server.free_bytes = registration.free_bytes;
        server.wal_position = registration.wal_position;
        server.reports.clear();
        server.sent_settings = None;
    }

    /// Returns whether the server's availability changed. `heartbeat` must come from the registered boot.
    pub fn record_heartbeat(&mut self, now: Timestamp, server_id: ServerId, heartbeat: Heartbeat) -> bool {
        let server = &mut self.observations[&server_id];
        let previous_availability = (server.is_online(), server.is_disk_full);
        server.record_contact(now, heartbeat.is_disk_stalled);
        server.is_disk_full = heartbeat.is_disk_full;
        server.capacity_bytes = heartbeat.capacity_bytes;
        server.free_bytes = heartbeat.free_bytes;
        server.wal_position = server.wal_position.max(heartbeat.wal_position);
        server.used_bytes = heartbeat.used_bytes;
        server.reports = heartbeat.volumes.into_iter().map(|report| (report.volume_id, report)).collect();
        previous_availability != (server.is_online(), server.is_disk_full)
    }

    /// Returns whether the server needs all its configs. `fingerprints` are the reported and the committed one.
    ///
    /// A heartbeat often crosses an update, and nearly always while the leader is behind. So on an unbroken connection,
    /// a mismatch counts only if it repeats unchanged or persists.
    pub fn poll_missed_update(&mut self, now: Timestamp, server_id: ServerId, fingerprints: (u64, u64)) -> bool {
        let (server, timeout) = (&mut self.observations[&server_id], self.failure_timeout * MISMATCH_TIMEOUTS);
        let previous = server.mismatch.take();
        if fingerprints.0 == fingerprints.1 {
            return false;
        }
        let is_missed = !server.is_online()
            || previous.is_some_and(|(previous, since)| previous == fingerprints || now - since >= timeout);
        server.mismatch = (!is_missed).then(|| (fingerprints, previous.map_or(now, |(_, since)| since)));
        is_missed
    }

    /// Returns whether `settings` are to be sent to the server now.
    pub fn poll_settings_update(&mut self, now: Timestamp, server_id: ServerId, settings: RebuildSettings) -> bool {
        let (server, interval) = (&mut self.observations[&server_id], self.failure_timeout * SETTINGS_TIMEOUTS);
        let is_due = server.sent_settings.is_none_or(|(sent, time)| sent != settings || now - time >= interval);
        if is_due {
            server.sent_settings = Some((settings, now));
        }
        is_due
    }

    /// Returns whether this is the first suspicion of a server that is already unreachable.
    pub fn record_suspicion(&mut self, server_id: ServerId) -> bool {
        let server = &mut self.observations[&server_id];
        !std::mem::replace(&mut server.is_suspected, true) && server.is_unreachable
    }

    pub fn mark_slow(&mut self, now: Timestamp, server_id: ServerId) {
        self.observations[&server_id].slow_until = Some(now + self.failure_timeout * SLOWNESS_TIMEOUTS);
    }

    pub fn record_rebuild_rate(&mut self, server_id: ServerId, bytes_per_second: u64) {
        self.observations[&server_id].rebuild_rate = Some(bytes_per_second);
    }

    /// Returns whether the server was reachable before.
    pub fn record_disconnect(&mut self, now: Timestamp, server_id: ServerId) -> bool {
        self.challenges.remove(&server_id);
        let Some(server) = self.observations.get_mut(&server_id) else { return false };
        let was_reachable = !server.is_unreachable;
        server.is_connected = false;
        server.mark_unreachable(now);
        was_reachable
    }

    /// Returns the servers that have just become silent.
    pub fn expire_silent_servers(&mut self, now: Timestamp, state: &ClusterState) -> Vec<ServerId> {
        if now < self.next_sweep_at {
            return Vec::new();
        }
        let silence_timeout = self.failure_timeout.mul_f64(SILENCE_TIMEOUTS);
        if now - self.next_sweep_at > self.failure_timeout {
            // This process was paused, so the silence is no evidence about the servers.
            self.grace_deadline = self.grace_deadline.max(now + silence_timeout);
        }
        self.next_sweep_at = now + self.failure_timeout / 4;
        let mut rates: Vec<_> = self.iter_observations().filter_map(|server| server.rebuild_rate).collect();
        let median_index = rates.len() / 2;
        self.typical_rebuild_rate = (!rates.is_empty()).then(|| *rates.select_nth_unstable(median_index).1);
        if now < self.grace_deadline {
            // An outage also overloads the leader, and must not seem to end because of that.
            if self.is_mass_outage(None, state) {
                self.mass_outage_at = Some(now);
            }
            return Vec::new();
        }
        let mut silent_servers = Vec::new();
        for (server_id, server) in &mut self.observations {
            server.slow_until.take_if(|slow_until| *slow_until <= now);
            let heard_at = server.heard_at.unwrap_or(self.started_at);
            if !server.is_unreachable && now - heard_at >= silence_timeout {
                server.mark_unreachable(heard_at);
                silent_servers.push(*server_id);
            }
        }
        if self.is_mass_outage(Some(now), state) {
            self.mass_outage_at = Some(now);
        }
        silent_servers
    }

    /// With `now`, also counts the servers that are about to be lost, since one partition spreads over several sweeps.
    fn is_mass_outage(&self, now: Option<Timestamp>, state: &ClusterState) -> bool {
        let (mut used_count, mut lost_count, mut lost_racks) = (0, 0, BTreeSet::new());
        for (record, server) in state.get_servers().values().zip(self.iter_observations()) {
            if !record.load.volumes.is_empty() && !matches!(record.mode, ServerMode::Maintenance | ServerMode::Removed)
            {
                let is_silent =
                    now.is_some_and(|now| now - server.heard_at.unwrap_or(self.started_at) >= self.failure_timeout);
                used_count += 1;
                if server.is_unreachable || is_silent {
                    lost_count += 1;
                    lost_racks.insert(&record.registration.rack);
                }
            }
        }
        lost_racks.len() > 1
            && lost_count > MASS_OUTAGE_SERVER_COUNT
            && lost_count as f64 > MASS_OUTAGE_FRACTION * f64::from(used_count)
    }

    /// Returns a periodic batch of the WAL positions that are ahead of the committed ones.
    pub fn collect_wal_positions(&mut self, now: Timestamp, state: &ClusterState) -> Option<Command> {
        if now < self.next_wal_batch_at {
            return None;
        }
        self.next_wal_batch_at = now + self.failure_timeout * WAL_BATCH_TIMEOUTS;
        let positions: Vec<_> = (state.get_servers().iter().zip(self.iter_observations()))
            .filter(|((_, record), server)| server.wal_position > record.registration.wal_position)
            .map(|((server_id, record), server)| (*server_id, record.registration.boot_id, server.wal_position))
            .collect();
        (!positions.is_empty()).then_some(Command::RecordWalPositions(positions))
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
