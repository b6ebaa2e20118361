//! The Prometheus metrics of a server.

use tervol_metrics::{MetricSet, add_fields};
use tervol_replication::Counters;

use crate::replicas::ReplicaSet;

#[derive(Clone, Copy, Debug, Default)]
pub struct Gauges {
    shards: usize,
    pub(crate) saturated_shards: usize,
    pub(crate) transfer_connections: usize,
    replicas: usize,
    primaries: usize,
    capacity_bytes: u64,
    free_bytes: u64,
    usage: tervol_protocol::SpaceUsage,
    is_disk_full: bool,
    disk_stall_seconds: f64,
    wal_backlog_bytes: u64,
    wal_full_seconds: f64,
    retained_log_bytes: u64,
    backlog_file_bytes: u64,
    unconverted_regions: u64,
}

impl Gauges {
    pub(crate) fn add_shard(&mut self, shard: Self) {
        self.usage += shard.usage;
        *self = Self {
            shards: self.shards + shard.shards,
            saturated_shards: self.saturated_shards + shard.saturated_shards,
            transfer_connections: self.transfer_connections + shard.transfer_connections,
            replicas: self.replicas + shard.replicas,
            primaries: self.primaries + shard.primaries,
            capacity_bytes: shard.capacity_bytes,
            free_bytes: shard.free_bytes,
            usage: self.usage,
            is_disk_full: self.is_disk_full || shard.is_disk_full,
            disk_stall_seconds: self.disk_stall_seconds.max(shard.disk_stall_seconds),
            wal_backlog_bytes: self.wal_backlog_bytes + shard.wal_backlog_bytes,
            wal_full_seconds: self.wal_full_seconds + shard.wal_full_seconds,
            retained_log_bytes: self.retained_log_bytes + shard.retained_log_bytes,
            backlog_file_bytes: self.backlog_file_bytes + shard.backlog_file_bytes,
            unconverted_regions: self.unconverted_regions + shard.unconverted_regions,
        };
    }
}

pub(crate) fn collect_gauges(set: &ReplicaSet) -> Gauges {
    let status = set.effects.store.get_status();
    Gauges {
        shards: 1,
        saturated_shards: 0,
        transfer_connections: 0,
        replicas: set.replicas.len(),
        primaries: set.replicas.values().filter_map(|replica| replica.get_primary_report(&set.server)).count(),
        capacity_bytes: status.capacity_bytes,
        free_bytes: status.free_bytes,
        usage: set.effects.store.get_space_usage(),
        is_disk_full: status.is_disk_full,
        disk_stall_seconds: status.stall_duration.as_secs_f64(),
        wal_backlog_bytes: status.backlog_bytes,
        wal_full_seconds: status.wal_full_duration.as_secs_f64(),
        retained_log_bytes: set.server.get_retained_bytes(),
        backlog_file_bytes: status.backlog_file_bytes,
        unconverted_regions: set
            .replicas
            .values()
            .map(|replica| set.effects.store.count_unconverted_regions(replica.get_id()))
            .sum(),
    }
}

pub(crate) fn add_server_metrics(metrics: &mut MetricSet, counters: Counters, gauges: Gauges) {
    add_fields! {
        metrics, Gauges { usage } = gauges;
        shards: add_gauge("Shards of this server, each with its own thread"),
        saturated_shards: add_gauge("Shards whose thread limits their guests, and which use spare cores"),
        transfer_connections: add_gauge("Connections with guest traffic that run on a transfer thread"),
        replicas: add_gauge("Replicas on this server"),
        primaries: add_gauge("Replicas on this server that are primaries"),
        capacity_bytes: add_gauge("Size of the file systems that hold replicas"),
        free_bytes: add_gauge("Free space of the file systems that hold replicas"),
        is_disk_full: add_gauge("1 while the server refuses writes for lack of space"),
        disk_stall_seconds: add_gauge("Time for which the disk has not completed pending requests"),
        wal_backlog_bytes: add_gauge("Size of the log writes that are not yet durable"),
        wal_full_seconds: add_counter("Time for which writes waited for space in the WAL, summed over the shards"),
        retained_log_bytes: add_gauge("Size of the log in memory"),
        backlog_file_bytes: add_gauge("Size of the log on disk that is kept for absent members"),
        unconverted_regions: add_gauge("Regions of 1 MiB in which a block may have only the CRC32C of an earlier release"),
    }
    metrics.add_space_usage(usage);
    add_fields! {
        metrics, Counters { guest_latency } = counters;
        wal_latency: add_histogram("Time from the submission of a log write until it is durable"),
        disk_read_latency: add_histogram("Duration of the guest reads that were not served from memory"),
        guest_reads: add_counter("Reads and allocation queries that primaries received"),
        hedged_reads: add_counter("Late reads that were also sent to a backup"),
        hedged_read_wins: add_counter("Hedged reads that the backup answered first"),
        guest_writes: add_counter("Writes and trims that primaries received"),
        snapshot_reads: add_counter("Reads of snapshots"),
        cloned_replicas: add_counter("Replicas that started from a local snapshot"),
        partial_writes: add_counter("Writes that covered part of a block"),
        fenced_guest_requests: add_counter("Requests refused because their attachment had ended"),
        elections_won: add_counter("Epochs in which a replica of this server became the primary"),
        log_truncations: add_counter("Truncations of a log tail that diverged from a new primary"),
        log_retransmissions: add_counter("Retransmissions after a follower reported a gap"),
        rollbacks_detected: add_counter("Replicas found to lack records that they had acknowledged"),
        malformed_messages: add_counter("Messages dropped because a field was out of bounds"),
        stale_epoch_messages: add_counter("Messages refused because their epoch had ended"),
        stale_session_messages_at_follower:
            add_counter("Messages that a follower refused because their session was not current"),
        stale_session_messages_at_primary:
            add_counter("Messages that a primary refused because their session was not current"),
        foreign_cluster_commands: add_counter("Commands refused because they came from another cluster"),
        evictions_proposed: add_counter("Proposed membership changes that added no replica"),
        eviction_causes: add_labeled_counter("kind", "Proposed evictions of a backup, by cause"),
        single_member_sets_proposed: add_counter("Proposed in-sync sets with one member"),
        promotions_proposed: add_counter("Proposed promotions of a rebuilt replica"),
        rebuilds_started: add_counter("Rebuild sessions that primaries started"),
        rebuilds_resumed: add_counter("Rebuild sessions in which a learner continued an earlier copy"),
        rebuilds_interrupted: add_counter("Rebuild sessions that primaries ended before the promotion"),
        rebuilds_stalled: add_counter("Rebuild sessions ended for lack of progress, without a known cause"),
        failovers_during_copy: add_counter("Failovers while a learner was copying"),
        failovers_during_proof: add_counter("Failovers while a learner was in its final proof"),
        failovers_during_promotion: add_counter("Failovers while a learner awaited its promotion"),
        retention_overflows: add_counter("Followers detached because the retained log reached its limit"),
        absences_started: add_counter("Absences of backups that stayed members"),
        replays_completed: add_counter("Replays after which a returning member had the whole log"),
        pins_logged: add_counter("Times that a primary made one backup a part of every commit"),
        backlog_bytes_written: add_counter("Bytes of the log that were written to the disk for absent members"),
        backlog_bytes_read: add_counter("Bytes of the log that were read from the disk for replays"),
        backlogs_lost: add_counter("Backlogs that reached their limit, lacked space or were damaged"),
        peak_retained_log_bytes: add_gauge("Largest size of the log in memory since the start"),
        paced_writes: add_counter("Times that a write had to wait for a lagging follower"),
        throttle_samples: add_labeled_counter("kind", "One per throttled volume and heartbeat interval, by cause"),
        omitted_records: add_counter("Overwritten writes that a log lane sent without their data"),
        base_lane_takeovers: add_counter("Base lanes that a primary took over from a backup"),
        base_lane_moves: add_counter("Base lanes that moved from a straggler to a faster member"),
        base_lane_bytes_sent: add_counter("Bytes sent on base lanes"),
        base_lane_bytes_received: add_counter("Bytes received on base lanes"),
        log_lane_bytes_received: add_counter("Bytes received on log lanes"),
        digest_mismatches: add_counter("Digests in which a learner or a member differed from the primary"),
        metadata_comparisons: add_counter("Completed comparisons of the members' metadata"),
        damaged_reads: add_counter("Reads that found an unreadable block or a checksum mismatch"),
        corrupt_payloads: add_counter("Writes and hedged reads whose data was corrupted in memory or in transit"),
        repairs: add_counter("Completed writes of blocks from a peer over damaged ones"),
        scrubbed_regions: add_counter("Regions of 1 MiB that the scrub has read"),
        verified_regions: add_counter("Regions of 1 MiB that the verification after the start has found intact"),
        converted_bytes: add_counter("Bytes of data that were read to convert their checksums"),
    }
    metrics.add_guest_latency(guest_latency, "from the arrival at the primary to the reply");
}
