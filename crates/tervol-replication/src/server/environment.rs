//! The clock, the configuration and the disk state of a server.

use std::time::Duration;

use tervol_protocol::{BootId, ClusterVersion, MAX_INTERVAL_COUNT, MAX_TRANSFER_BYTES, RebuildSettings, Timestamp};

use crate::Timeouts;

/// A primary exceeds its limits on the unapplied log and on a backup's lag by at most one record each.
const WINDOW_EXCESS_BYTES: u64 = 2 * MAX_TRANSFER_BYTES;

#[derive(Clone, Copy, Debug)]
pub struct ReplicationLimits {
    /// Bound on the log that one volume keeps in memory.
    pub volume_retention_bytes: u64,
    /// Bound on the log that all replicas of a server keep in memory, together with the queued guest requests.
    pub server_retention_bytes: u64,
    /// Bound on a primary's unapplied records, and on what it has in flight to one backup.
    pub window_bytes: u64,
    /// Bound on the hedged reads that do not help, as a share of the bytes that a guest reads. Zero disables hedging.
    pub hedged_read_percent: u64,
    /// An evicted backup can rejoin from the log while it lacks fewer saved bytes than this.
    pub rejoin_bytes: u64,
    /// Bound on the log that one volume keeps for an absent member. Zero evicts every silent backup.
    pub max_backlog_bytes: u64,
    /// A backlog goes to the disk in frames of about this size.
    pub backlog_frame_bytes: u64,
    /// A catch-up on the replica's current disk reads back only the missed blocks, so older damage can remain.
    pub skips_old_blocks: bool,
    /// A primary closes the gaps of a snapshot catalog once it has this many. A replica that is absent then needs a full copy.
    pub catalog_gap_count: usize,
    /// A shard with more replicas spreads their timers over several ticks, and its idle ones become quiescent sooner.
    pub tick_replica_count: usize,
    /// A base lane reads several regions at once after this many consecutive ones with little data.
    pub min_sparse_region_count: u64,
}

impl ReplicationLimits {
    /// Returns the size of the log that a follower with `receive_window_bytes` keeps even if its server is over its budget.
    pub(crate) fn compute_guaranteed_retention_bytes(&self, receive_window_bytes: u64) -> u64 {
        receive_window_bytes.saturating_add(WINDOW_EXCESS_BYTES).min(self.window_bytes)
    }
}

impl Default for ReplicationLimits {
    fn default() -> Self {
        Self {
            volume_retention_bytes: 192 << 20,
            server_retention_bytes: 512 << 20,
            window_bytes: 16 << 20,
            hedged_read_percent: 2,
            rejoin_bytes: 1 << 20,
            max_backlog_bytes: u64::MAX,
            backlog_frame_bytes: 1 << 20,
            skips_old_blocks: false,
            catalog_gap_count: MAX_INTERVAL_COUNT / 4,
            tick_replica_count: 100,
            min_sparse_region_count: 64,
        }
    }
}

/// A [`ServerState`](super::ServerState) dereferences to this immutably, so only its methods can change a field.
pub struct ServerEnvironment {
    pub now: Timestamp,
    pub boot_id: BootId,
    pub timeouts: Timeouts,
    pub limits: ReplicationLimits,
    pub settings: RebuildSettings,
    /// A lower bound, which only grows. It is [`ClusterVersion::FIRST`] until this process's first `HeartbeatReply`, so it decides
    /// what this server may send or store, and never what it accepts.
    pub cluster_version: ClusterVersion,
    /// A `HeartbeatReply` has arrived.
    pub is_cluster_version_known: bool,
    pub is_disk_full: bool,
    /// The rest of the WAL is needed for elections, attachments and deletions until the disk has free space.
    pub is_wal_exhausted: bool,
    /// False while the disk is too full for any backlog.
    pub has_backlog_space: bool,
    /// The backlogs of all volumes take at most half of the space that they may.
    pub can_double_backlogs: bool,
    /// The end of this process's last pause or disk stall. Earlier silence does not count against a peer.
    pub responsive_since: Timestamp,
}

impl ServerEnvironment {
    /// The time since `start`, without the part before this process last became responsive.
    pub(crate) fn get_elapsed(&self, start: Timestamp) -> Duration {
        self.now - start.max(self.responsive_since)
    }

    /// Returns true once per heartbeat interval. Intervals are aligned, so that volumes share system calls.
    pub(crate) fn poll_heartbeat(&self, last_interval: &mut Option<u64>) -> bool {
        let interval = (self.now.0.as_micros() / self.timeouts.heartbeat_interval.as_micros().max(1)) as u64;
        last_interval.replace(interval) != Some(interval)
    }
}
