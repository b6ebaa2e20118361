//! What the replicas of a shard share.

mod activity;
pub(crate) mod bulk_path;
mod controller_probe;
mod environment;
pub(crate) mod lane_counter;
pub(crate) mod link_shaper;
mod memory;
pub(crate) mod operator_limit;
mod path_counter;
pub(crate) mod repair_budget;
mod reserve;
mod shards;

use std::ops::Deref;
use std::time::Duration;

use tervol_protocol::{
    BootId, ClusterVersion, Message, NetworkOutput, NodeId, PeerMonitor, PeerState, RebuildSettings, ServerId,
    Timestamp,
};

use self::activity::Activity;
use self::bulk_path::Chunk;
use self::controller_probe::ControllerProbe;
use self::link_shaper::{LinkShaper, PathKey, QueuedReceipt};
use self::memory::MemoryAccount;
use self::operator_limit::OperatorLimit;
use self::repair_budget::RepairBudget;
use self::reserve::ReserveAccount;
use crate::{Counters, Timeouts};

pub use self::environment::{ReplicationLimits, ServerEnvironment};
pub(crate) use self::memory::MemoryUsage;
pub use self::shards::ReplicationLoad;

/// A guest's message waits for at most one such step of a paced replay.
const REPLAY_STEP_BYTES: u64 = 256 << 10;
const MIN_REPLAY_WINDOW_BYTES: u64 = 32 << 10;
/// A CPU quota that limits a rebuild delays it more often than this.
const CPU_WAIT_LIFETIME: Duration = Duration::from_millis(100);

/// State that all replicas of a shard share.
pub struct ServerState {
    environment: ServerEnvironment,
    pub counters: Counters,
    pub peers: PeerMonitor,
    /// A thread of the server nearly always has work.
    pub is_cpu_saturated: bool,
    /// When the CPU quota last delayed background work.
    cpu_wait_time: Option<Timestamp>,
    activity: Activity,
    pub(crate) memory: MemoryAccount,
    pub(crate) operator_limit: OperatorLimit,
    pub(crate) link_shaper: LinkShaper,
    pub(crate) repair_budget: RepairBudget,
    pub(crate) reserve: ReserveAccount,
    controller_probe: ControllerProbe,
    /// When the disk last had free space.
    free_space_time: Timestamp,
    /// When the server was last known to have retained items.
    retention_time: Option<Timestamp>,
}

impl Deref for ServerState {
    type Target = ServerEnvironment;

    fn deref(&self) -> &ServerEnvironment {
        &self.environment
    }
}

impl ServerState {
    pub fn new(boot_id: BootId, failure_timeout: Duration, limits: ReplicationLimits) -> Self {
        let timeouts = Timeouts::new(failure_timeout);
        let environment = ServerEnvironment {
            now: Timestamp::default(),
            boot_id,
            timeouts,
            limits,
            settings: RebuildSettings::default(),
            cluster_version: ClusterVersion::FIRST,
            is_cluster_version_known: false,
            is_disk_full: false,
            is_wal_exhausted: false,
            has_backlog_space: true,
            can_double_backlogs: true,
            responsive_since: Timestamp::default(),
        };
        Self {
            environment,
            counters: Counters::default(),
            peers: PeerMonitor::new(failure_timeout, timeouts.tick_interval, tervol_protocol::PING_INTERVAL),
            is_cpu_saturated: false,
            cpu_wait_time: None,
            activity: Activity::default(),
            memory: MemoryAccount::default(),
            operator_limit: OperatorLimit::default(),
            repair_budget: RepairBudget::default(),
            reserve: ReserveAccount::default(),
            controller_probe: ControllerProbe::default(),
            free_space_time: Timestamp::default(),
            retention_time: None,
            link_shaper: LinkShaper::new(&Default::default()),
        }
    }

    /// Sets the clock. A gap of more than `Timeouts::own_pause` counts as a pause of this process.
    pub fn set_time(&mut self, now: Timestamp) {
        if now - self.now > self.timeouts.own_pause {
            self.environment.responsive_since = now;
        }
        self.environment.now = now;
    }

    /// Shortens the idle times in proportion, so that the heartbeats after the requests do not grow with `replica_count`.
    pub fn set_replica_count(&mut self, replica_count: usize) {
        let share = self.limits.tick_replica_count as f64 / replica_count.max(1) as f64;
        self.environment.timeouts = Timeouts::new(self.timeouts.failure).with_idle_share(share);
    }

    /// This server could not work until now, so it must not suspect its peers of silence.
    pub fn record_own_stall(&mut self) {
        self.environment.responsive_since = self.now;
        self.peers.cancel_waits();
    }

    /// A leader of a release before 0.4.0 sends no `cluster_version`.
    pub fn handle_heartbeat_reply(&mut self, settings: RebuildSettings, cluster_version: Option<ClusterVersion>) {
        let implied_version = settings.is_version_7_enabled.then_some(ClusterVersion::CORRECTED_TRANSITIONS);
        let reported_version = cluster_version.or(implied_version).unwrap_or_default();
        self.environment.cluster_version = self.environment.cluster_version.max(reported_version);
        self.environment.is_cluster_version_known = true;
        self.environment.settings = settings;
    }

    /// `free_bytes` is `None` unless less than half of the disk's reserve is free.
    pub fn set_low_reserve(&mut self, free_bytes: Option<u64>) {
        self.reserve.set_low_free_bytes(free_bytes);
    }

    pub fn set_backlog_space(&mut self, has_backlog_space: bool, can_double_backlogs: bool) {
        self.environment.can_double_backlogs = can_double_backlogs;
        self.environment.has_backlog_space = has_backlog_space;
    }

    pub fn set_disk_full(&mut self, is_disk_full: bool, is_wal_exhausted: bool) {
        self.environment.is_disk_full = is_disk_full;
        self.environment.is_wal_exhausted = is_wal_exhausted;
        if !is_disk_full {
            self.reserve.block_count = 0;
            self.free_space_time = self.now;
        }
        if self.settings.has_retained_items {
            self.retention_time = Some(self.now);
        }
    }

    /// Returns whether the disk has just become full, and a purge of retained items may yet free space.
    pub(crate) fn is_purge_expected(&self) -> bool {
        let is_recent = |time: Timestamp| self.now - time < self.timeouts.full_disk_purge;
        self.is_disk_full && is_recent(self.free_space_time) && self.retention_time.is_some_and(is_recent)
    }

    /// Returns the size of the logs of this shard.
    pub fn get_retained_bytes(&self) -> u64 {
        self.memory.get_shard_usage().retained_bytes
    }

    /// Followers share half of the retention budget. Primaries get what the followers leave.
    pub(crate) fn get_receive_window_bytes(&self) -> u64 {
        self.limits.server_retention_bytes / 2 / self.memory.get_total().busy_follower_count.max(1)
    }

    /// Base lanes use the capacity that the server's other messages leave, so each of those is counted.
    pub fn record_received_message(&mut self, source: NodeId, message: &Message) {
        if source == NodeId::Controller && controller_probe::implies_acceptance(message) {
            self.controller_probe.receive_time = Some(self.now);
        }
        self.link_shaper.record_received_message(self.now, source, message);
    }

    /// Takes the round trip of an echo, which waits in the queues of a guest's request.
    pub fn record_round_trip(&mut self, round_trip: Duration) {
        self.link_shaper.reference.record_round_trip(round_trip, self.activity.has_rebuild(self.now));
    }

    /// Chunks and receipts that are not urgent wait until `retry_time`.
    pub fn set_cpu_retry_time(&mut self, retry_time: Option<Timestamp>) {
        self.link_shaper.cpu_ready_time = retry_time.unwrap_or_default();
        self.cpu_wait_time = retry_time.or(self.cpu_wait_time);
    }

    /// Only the status of rebuilds depends on it.
    pub(crate) fn is_cpu_limited(&self) -> bool {
        self.is_cpu_saturated || self.cpu_wait_time.is_some_and(|time| self.now - time < CPU_WAIT_LIFETIME)
    }

    pub fn has_rebuild(&self) -> bool {
        self.activity.has_rebuild(self.now)
    }

    pub fn record_controller_disconnect(&mut self) {
        self.controller_probe.receive_time = None;
    }

    pub fn record_sent_message(&mut self, message: &Message) {
        self.link_shaper.record_sent_message(self.now, message);
    }

    pub(crate) fn push_chunk(&mut self, key: PathKey, chunk: Chunk) {
        self.activity.record_chunk(self.now, key.is_urgent);
        self.link_shaper.push_chunk(key, chunk);
    }

    pub(crate) fn push_receipt(&mut self, queued: QueuedReceipt) {
        self.activity.record_chunk(self.now, queued.is_urgent);
        self.link_shaper.push_receipt(queued);
    }

    /// Passes the chunks and receipts that may leave to `send`, and returns when the next one may.
    pub fn send_bulk_messages(&mut self, send: impl FnMut(NetworkOutput)) -> Option<Timestamp> {
        let (has_guests, has_rebuild) = (self.has_guest_traffic(), self.activity.has_rebuild(self.now));
        self.link_shaper.apply_settings(self.now, &self.environment.settings, has_guests, has_rebuild);
        self.link_shaper.send_due_messages(self.now, send)
    }

    pub(crate) fn is_link_paced(&self) -> bool {
        self.settings.is_pacing_enabled && !self.settings.has_priority_queues && self.has_guest_traffic()
    }

    /// The store cannot tell a learner's log lane from a guest.
    pub fn is_disk_paced(&self) -> bool {
        let has_guest = self.activity.may_have_guest_on_disk(self.now);
        self.settings.is_pacing_enabled && has_guest && !self.activity.has_urgent_rebuild(self.now)
    }

    /// Returns how long a guest's request may wait behind bulk transfers in the disk.
    pub fn get_tolerated_disk_delay(&self) -> Duration {
        if self.activity.has_urgent_rebuild(self.now) {
            return link_shaper::UNPACED_QUEUE_DURATION;
        }
        self.link_shaper.reference.find_reference().map_or(Duration::ZERO, |reference| reference.tolerated_delay)
    }

    /// Returns how much of its backlog a replay with `in_flight_bytes` may have in flight. Like a base lane, it takes only the
    /// capacity that other messages leave, unless it `is_urgent`.
    pub(crate) fn admit_replay(&mut self, in_flight_bytes: u64, is_urgent: bool) -> u64 {
        self.activity.record_chunk(self.now, is_urgent);
        match is_urgent || !self.is_link_paced() {
            true => u64::MAX,
            false if self.link_shaper.has_spare_egress(self.now) => in_flight_bytes + REPLAY_STEP_BYTES,
            false => MIN_REPLAY_WINDOW_BYTES,
        }
    }

    /// Returns whether a member on any shard of this server receives the writes that it has missed.
    pub fn is_receiving_replay(&self) -> bool {
        self.activity.is_receiving_replay(self.now)
    }

    pub(crate) fn record_replay_receipt(&mut self) {
        self.activity.record_replay_receipt(self.now);
    }

    /// Suspends the pacing of the disk for a moment.
    pub fn record_urgent_rebuild(&mut self) {
        self.activity.record_urgent_rebuild(self.now);
    }

    pub(crate) fn record_guest_traffic(&mut self) {
        self.activity.record_guest_traffic(self.now);
    }

    pub(crate) fn has_guest_traffic(&self) -> bool {
        self.activity.has_guest_traffic(self.now)
    }

    pub(crate) fn is_peer_late(&self, peer: ServerId) -> bool {
        self.peers.get_state(NodeId::Server(peer)) == PeerState::Late
    }

    pub(crate) fn is_peer_silent(&self, peer: ServerId) -> bool {
        self.peers.get_state(NodeId::Server(peer)) == PeerState::Silent
    }
}
