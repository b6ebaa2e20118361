//! Event counts of one server process.

use enum_map::EnumMap;
use tervol_protocol::{EvictionCause, GuestLatency, LatencyHistogram, ThrottleCause};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, derive_more::AddAssign)]
pub struct Counters {
    /// From a request's arrival at the primary to its reply.
    #[serde(flatten)]
    #[add_assign(skip)]
    pub guest_latency: GuestLatency,
    /// From the submission of a log write until it is durable.
    #[add_assign(skip)]
    pub wal_latency: LatencyHistogram,
    /// The latency of the guests' reads that were not served from memory.
    #[add_assign(skip)]
    pub disk_read_latency: LatencyHistogram,
    pub guest_reads: u64,
    pub hedged_reads: u64,
    /// The hedged reads that the backup finished first.
    pub hedged_read_wins: u64,
    pub guest_writes: u64,
    pub snapshot_reads: u64,
    pub cloned_replicas: u64,
    pub partial_writes: u64,
    pub fenced_guest_requests: u64,
    pub elections_won: u64,
    pub log_truncations: u64,
    pub log_retransmissions: u64,
    pub rollbacks_detected: u64,
    pub malformed_messages: u64,
    pub stale_epoch_messages: u64,
    pub stale_session_messages_at_follower: u64,
    pub stale_session_messages_at_primary: u64,
    pub foreign_cluster_commands: u64,
    pub evictions_proposed: u64,
    #[add_assign(skip)]
    pub eviction_causes: EnumMap<EvictionCause, u64>,
    pub single_member_sets_proposed: u64,
    pub promotions_proposed: u64,
    pub rebuilds_started: u64,
    pub rebuilds_resumed: u64,
    pub rebuilds_interrupted: u64,
    /// Sessions that were restarted because they made no progress, without a known cause.
    pub rebuilds_stalled: u64,
    pub failovers_during_copy: u64,
    pub failovers_during_proof: u64,
    pub failovers_during_promotion: u64,
    pub retention_overflows: u64,
    /// The absences of backups that have stayed members.
    pub absences_started: u64,
    pub replays_completed: u64,
    pub pins_logged: u64,
    pub backlog_bytes_written: u64,
    pub backlog_bytes_read: u64,
    /// Backlogs that have reached their limit, lacked space or had a damaged frame.
    pub backlogs_lost: u64,
    #[add_assign(skip)]
    pub peak_retained_log_bytes: u64,
    pub paced_writes: u64,
    /// One per throttled volume and heartbeat interval.
    #[add_assign(skip)]
    pub throttle_samples: EnumMap<ThrottleCause, u64>,
    pub omitted_records: u64,
    pub base_lane_takeovers: u64,
    /// Base lanes that moved from a straggler to a faster member.
    pub base_lane_moves: u64,
    pub base_lane_bytes_sent: u64,
    pub base_lane_bytes_received: u64,
    pub log_lane_bytes_received: u64,
    pub digest_mismatches: u64,
    pub metadata_comparisons: u64,
    pub damaged_reads: u64,
    pub corrupt_payloads: u64,
    pub repairs: u64,
    pub scrubbed_regions: u64,
    pub verified_regions: u64,
    pub converted_bytes: u64,
}

impl Counters {
    pub fn add_shard(&mut self, shard: &Self) {
        *self += *shard;
        self.guest_latency.add_samples(&shard.guest_latency);
        self.wal_latency.add_samples(&shard.wal_latency);
        self.disk_read_latency.add_samples(&shard.disk_read_latency);
        self.eviction_causes = self.eviction_causes.map(|cause, count| count + shard.eviction_causes[cause]);
        self.throttle_samples = self.throttle_samples.map(|cause, count| count + shard.throttle_samples[cause]);
        self.peak_retained_log_bytes = self.peak_retained_log_bytes.max(shard.peak_retained_log_bytes);
    }

    pub fn count_base_lane_bytes(&self) -> u64 {
        self.base_lane_bytes_sent + self.base_lane_bytes_received
    }

    pub fn count_stale_messages(&self) -> u64 {
        self.stale_epoch_messages + self.stale_session_messages_at_follower + self.stale_session_messages_at_primary
    }
}
