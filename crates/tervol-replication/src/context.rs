//! What a replica needs from its server: effects, limits and state shared between replicas.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tervol_protocol::{
    AllocationRun, BlockVersions, BootId, ControlRequest, Coverage, Digest, DigestScope, Epoch, GatewayId, Lane, Lsn,
    Message, NodeId, Payload, Position, ReaderTag, RebuildSettings, Record, ReplicaHeader, ServerId, Session,
    SnapshotId, Timestamp, VolumeId, VolumeState,
};

use crate::Counters;
use crate::primary::deferral::PrimaryLoad;
use crate::rebuild::pacing::{NetworkPacer, RateLimiter};

/// The effects of one replica. No method blocks.
pub trait ReplicaIo {
    fn send_message(&mut self, destination: NodeId, lane: Lane, message: Message);

    /// Each write is later confirmed, in order, by one call of [`crate::Replica::handle_write_completion`].
    fn write_log(&mut self, write: LogWrite);

    /// Later jobs see the records through `lsn`; earlier jobs do not.
    fn apply_through(&mut self, lsn: Lsn);

    /// Drops the unapplied log and continues at `base`. Durable after the next [`Job::Checkpoint`].
    fn reset_replica(&mut self, base: Position, state: VolumeState, coverage: Coverage);

    /// Durable after the next [`Job::Checkpoint`].
    fn set_coverage(&mut self, coverage: Coverage);

    /// The result returns, with `tag`, through [`crate::Replica::handle_job_result`].
    fn start_job(&mut self, tag: JobTag, job: Job);

    fn find_allocated_region(&self, first_region: u64) -> Option<u64>;
    /// Returns the first of `regions` that may have a block stamped after `watermark`, and the number of allocated regions
    /// before it.
    fn find_changed_region(&self, regions: Range<u64>, watermark: Lsn) -> (Option<u64>, u64);

    fn count_allocated_regions(&self) -> u64;
}

pub enum LogWrite {
    Append(Arc<Record>),
    Truncate { last_lsn: Lsn },
    Header(ReplicaHeader),
}

pub enum Job {
    ReadBlocks(Range<u64>),
    ReadAllocation(Range<u64>),
    ReadSnapshot {
        snapshot_id: SnapshotId,
        query: SnapshotQuery,
        blocks: Range<u64>,
    },
    /// Reads a prefix of `blocks` with about one region of data, however many snapshots there are.
    ReadVersions {
        blocks: Range<u64>,
        stamps: RangeInclusive<Lsn>,
    },
    ComputeDigest(DigestScope),
    /// Does not read the given results of `ReadVersions` again.
    ComputeSourceDigest(DigestScope, Vec<BlockVersions>),
    MergeVersions(BlockVersions),
    /// Merges versions that may be outdated, so it skips each block whose stored stamp is unreadable.
    RestoreVersions(BlockVersions),
    Checkpoint,
}

pub enum SnapshotQuery {
    Blocks,
    Allocation,
    Changes { base_id: SnapshotId },
}

pub enum JobOutput {
    Blocks(Payload),
    Allocation(Vec<AllocationRun>),
    Versions {
        versions: BlockVersions,
        end_block: u64,
    },
    Digest(Digest),
    Done,
    /// The job needed a block in this range that fails its checksum.
    Damaged(Range<u64>),
    UnknownSnapshot,
}

/// Says why a job was started. A result whose epoch or session has ended is discarded.
#[derive(Clone, Debug)]
pub enum JobTag {
    GuestRead { epoch: Epoch, read_id: u64 },
    PartialWriteRead { epoch: Epoch, block: u64, read_id: u64 },
    BaseRead { session: Session, region: u64 },
    BaseWrite { session: Session, sender: ServerId, sequences: Range<u64> },
    PrimaryDigest { epoch: Epoch, lsn: Lsn },
    FollowerDigest { session: Session, lsn: Lsn },
    LearnerCheckpoint { session: Session, is_complete: bool },
    RepairRead { requester: ServerId, blocks: Range<u64>, current_lsn: Option<Lsn> },
    RepairWrite { complete_blocks: Option<Range<u64>> },
    RepairReadBack,
    Inspection { inspection_id: u64, read: crate::InspectionRead },
    RepairCheckpoint,
    SnapshotRead { gateway_id: GatewayId, tag: ReaderTag, byte_count: u64 },
}

#[derive(Clone, Copy, Debug)]
pub struct ReplicationLimits {
    /// Bound on the log that one volume keeps in memory.
    pub volume_retention_bytes: u64,
    /// Bound on the log that all replicas of a server keep in memory.
    pub server_retention_bytes: u64,
    /// Bound on a primary's unapplied records, and on what it has in flight to one backup.
    pub window_bytes: u64,
    /// A primary admits no write while the server has more than this waiting for the WAL.
    pub wal_backlog_bytes: u64,
}

impl Default for ReplicationLimits {
    fn default() -> Self {
        Self {
            volume_retention_bytes: 192 << 20,
            server_retention_bytes: 512 << 20,
            window_bytes: 16 << 20,
            wal_backlog_bytes: 64 << 20,
        }
    }
}

/// State that all replicas of a server share.
pub struct ServerState {
    pub now: Timestamp,
    pub boot_id: BootId,
    pub failure_timeout: Duration,
    pub limits: ReplicationLimits,
    pub settings: RebuildSettings,
    pub counters: Counters,
    pub is_disk_full: bool,
    /// Bulk reads wait for the throughput limit of the disk.
    pub is_disk_read_throttled: bool,
    pub wal_backlog_bytes: u64,
    /// The end of this process's last pause or disk stall. Silence before it is not the peer's fault.
    pub responsive_since: Timestamp,
    /// When each peer last sent any message.
    pub peer_receive_times: FxHashMap<ServerId, Timestamp>,
    /// When each peer last showed that messages to or from it may wait for a long time behind data.
    pub(crate) peer_backlog_times: FxHashMap<ServerId, Timestamp>,
    /// When this server last served a guest request, as a primary or as a backup.
    guest_traffic_time: Option<Timestamp>,
    recent_volumes: tervol_protocol::RecentVolumes,
    pub(crate) retained_bytes: u64,
    /// The followers that hold records which are not yet durable.
    pub(crate) busy_follower_count: u64,
    pub(crate) primary_load: PrimaryLoad,
    pub(crate) rate_limiter: RateLimiter,
    pub(crate) pacer: NetworkPacer,
}

impl ServerState {
    pub fn new(boot_id: BootId, failure_timeout: Duration, limits: ReplicationLimits) -> Self {
        Self {
            now: Timestamp::default(),
            boot_id,
            failure_timeout,
            limits,
            settings: RebuildSettings::default(),
            counters: Counters::default(),
            is_disk_full: false,
            is_disk_read_throttled: false,
            wal_backlog_bytes: 0,
            responsive_since: Timestamp::default(),
            peer_receive_times: FxHashMap::default(),
            peer_backlog_times: FxHashMap::default(),
            guest_traffic_time: None,
            recent_volumes: Default::default(),
            retained_bytes: 0,
            busy_follower_count: 0,
            primary_load: PrimaryLoad::default(),
            rate_limiter: RateLimiter::default(),
            pacer: NetworkPacer::default(),
        }
    }

    pub fn get_retained_bytes(&self) -> u64 {
        self.retained_bytes
    }

    /// A follower cannot release a record before it is durable, so on a slow server only this window bounds the
    /// followers' memory. They share half of the retention budget; the rest is for the primaries.
    pub(crate) fn get_receive_window_bytes(&self) -> u64 {
        self.limits.server_retention_bytes / 2 / self.busy_follower_count.max(1)
    }

    /// Base lanes use the capacity that the server's other messages leave, so each of those is counted.
    pub fn record_received_message(&mut self, message: &Message) {
        self.pacer.ingress.record_message(self.now, message);
    }

    pub fn record_sent_message(&mut self, message: &Message) {
        self.pacer.egress.record_message(self.now, message);
    }

    pub(crate) fn record_guest_traffic(&mut self, volume_id: VolumeId) {
        self.guest_traffic_time = Some(self.now);
        self.recent_volumes.record_traffic(self.now, volume_id);
    }

    pub(crate) fn has_neighbor(&self, volume_id: VolumeId) -> bool {
        self.recent_volumes.has_neighbor(self.now, volume_id, self.failure_timeout)
    }

    pub fn has_guest_traffic(&self) -> bool {
        self.guest_traffic_time.is_some_and(|time| self.now - time < self.failure_timeout / 10)
    }

    /// The time since `start`, without the part before this process last became responsive.
    pub(crate) fn get_elapsed(&self, start: Timestamp) -> Duration {
        self.now - start.max(self.responsive_since)
    }

    /// A volume's messages may queue behind other volumes' data, so they get longer than the peer as a whole.
    pub(crate) fn is_peer_silent(&self, peer: ServerId, volume_receive_time: Timestamp) -> bool {
        let peer_receive_time = self.peer_receive_times.get(&peer).copied().unwrap_or_default();
        let has_backlog =
            || self.peer_backlog_times.get(&peer).is_some_and(|time| self.now - *time < 3 * self.failure_timeout);
        let volume_silence = self.get_elapsed(volume_receive_time);
        self.get_elapsed(peer_receive_time.max(volume_receive_time)) > self.failure_timeout
            || volume_silence > self.failure_timeout * 3
                && (volume_silence > self.failure_timeout * 10 || !has_backlog())
    }

    /// Returns true once per heartbeat interval. Intervals are aligned, so that volumes share system calls.
    pub(crate) fn poll_heartbeat(&self, last_interval: &mut Option<u64>) -> bool {
        let interval = (self.now.0.as_micros() / (self.failure_timeout / 5).as_micros().max(1)) as u64;
        last_interval.replace(interval) != Some(interval)
    }
}

pub struct Context<'a> {
    pub server: &'a mut ServerState,
    pub io: &'a mut dyn ReplicaIo,
}

impl Context<'_> {
    pub(crate) fn send_to_controller(&mut self, request: ControlRequest) {
        self.io.send_message(NodeId::Controller, Lane::Foreground, Message::ControlRequest(Box::new(request)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wait_longer_for_one_volume_of_a_live_peer_with_a_backlog() {
        let get_time = |seconds| Timestamp(Duration::from_secs(seconds));
        let (peer, now) = (ServerId(1), 100);
        // The seconds since the peer's last message, its last backlog, and the volume's last message.
        let cases = [(0, 50, 2, false), (0, 50, 5, true), (0, 1, 5, false), (0, 1, 11, true), (2, 2, 2, true)];
        for (peer_age, backlog_age, volume_age, expected) in cases {
            let mut server = ServerState::new(BootId(1), Duration::from_secs(1), ReplicationLimits::default());
            server.now = get_time(now);
            server.peer_receive_times.insert(peer, get_time(now - peer_age));
            server.peer_backlog_times.insert(peer, get_time(now - backlog_age));
            let is_silent = server.is_peer_silent(peer, get_time(now - volume_age));
            assert_eq!(is_silent, expected, "peer_age={peer_age} backlog_age={backlog_age} volume_age={volume_age}");
        }
    }
}
