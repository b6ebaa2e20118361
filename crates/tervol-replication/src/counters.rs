//! Event counts of one server process.

use tervol_protocol::{GuestLatency, LatencyHistogram};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Counters {
    /// From a request's arrival at the primary to its reply.
    #[serde(flatten)]
    pub guest_latency: GuestLatency,
    /// From the submission of a log write until it is durable.
    pub wal_latency: LatencyHistogram,
    pub guest_reads: u64,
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
    pub single_member_sets_proposed: u64,
    pub promotions_proposed: u64,
    pub rebuilds_started: u64,
    pub rebuilds_resumed: u64,
    pub rebuilds_interrupted: u64,
    pub failovers_during_copy: u64,
    pub failovers_during_proof: u64,
    pub failovers_during_promotion: u64,
    pub retention_overflows: u64,
    pub peak_retained_log_bytes: u64,
    pub paced_writes: u64,
    pub omitted_records: u64,
    pub base_lane_takeovers: u64,
    pub base_lane_bytes_sent: u64,
    pub base_lane_bytes_received: u64,
    pub log_lane_bytes_received: u64,
    pub digest_mismatches: u64,
    pub damaged_reads: u64,
    pub repairs: u64,
    pub scrubbed_regions: u64,
}

impl Counters {
    pub fn count_stale_messages(&self) -> u64 {
        self.stale_epoch_messages + self.stale_session_messages_at_follower + self.stale_session_messages_at_primary
    }
}
