//! The effects of a replica, which its server performs.

use std::any::Any;
use std::ops::{Range, RangeInclusive};
use std::rc::Rc;
use std::sync::Arc;

use tervol_protocol::{
    AllocationRun, BlockDigest, BlockVersions, Coverage, Digest, DigestScope, Epoch, GatewayId, Lane, LayerId, Lsn,
    Message, NodeId, Payload, Position, ReadBack, ReaderTag, Record, ReplicaHeader, ServerId, Session, SnapshotId,
    SnapshotRef, Timestamp, VolumeId, VolumeState,
};

/// The effects of one replica. No method blocks.
pub trait ReplicaIo {
    fn send_message(&mut self, destination: NodeId, lane: Lane, message: Message);

    /// Drops this volume's unsent messages to `destination`.
    fn discard_messages(&mut self, destination: NodeId);

    /// Each write is later confirmed, in order, by one call of [`crate::Replica::handle_write_completion`].
    fn write_log(&mut self, write: LogWrite);

    /// Later jobs see the records through `lsn`; earlier jobs do not.
    fn apply_through(&mut self, lsn: Lsn);

    /// Drops the unapplied log and continues at `base`. Durable after the next [`Job::Checkpoint`].
    fn reset_replica(&mut self, base: Position, state: VolumeState, coverage: Coverage);

    /// Gives an empty replica the content of a snapshot that another local replica holds, and returns its LSN. Durable
    /// after the next [`Job::Checkpoint`].
    fn inherit_snapshot(&mut self, snapshot_id: SnapshotId) -> Option<Lsn>;

    /// Durable after the next [`Job::Checkpoint`].
    fn set_coverage(&mut self, coverage: Coverage);

    /// The result returns, with `tag`, through [`crate::Replica::handle_job_result`].
    fn start_job(&mut self, tag: JobTag, job: Job);

    /// Puts the replica ahead of the others in the scrub.
    fn request_scrub(&mut self);

    /// A guest request has waited for `delay` before it was logged or read.
    fn record_queueing_delay(&mut self, delay: std::time::Duration);

    fn find_allocated_region(&self, first_region: u64) -> Option<u64>;
    /// Returns the first of `regions` that may have a block stamped after `watermark`, and the number of allocated regions
    /// before it.
    fn find_changed_region(&self, regions: Range<u64>, watermark: Lsn) -> (Option<u64>, u64);

    fn count_allocated_regions(&self) -> u64;

    /// Returns false if the space of every overwritten block is reclaimed, so that a partial trim takes none.
    fn may_overwrite_take_space(&self) -> bool;

    /// Returns whether damage keeps the store from reclaiming what further writes to this replica would add.
    fn is_blocked_by_damage(&self) -> bool;

    /// Returns the number of regions in which a version may have only a CRC32C.
    fn count_unconverted_regions(&self) -> u64;

    /// Returns whether a disk quota delays the jobs of rebuilds. They can then take longer than any timeout.
    fn is_delayed_by_quota(&self) -> bool;

    /// Increases whenever a digest job completes a read or a computation.
    fn count_digest_steps(&self) -> u64;
}

pub enum LogWrite {
    Append(Arc<Record>),
    Truncate { last_lsn: Lsn },
    Header(ReplicaHeader),
}

/// A frame of a backlog on disk. Only the store knows its type, and frees its space once the last clone is dropped.
pub type FrameHandle = Rc<dyn Any>;

pub enum Job {
    ReadBlocks(Range<u64>),
    ReadAllocation(Range<u64>),
    ReadSnapshot {
        snapshot_id: SnapshotRef,
        query: SnapshotQuery,
        blocks: Range<u64>,
    },
    /// Reads a prefix of `blocks` with about one region of data, however many snapshots there are.
    ReadVersions {
        blocks: Range<u64>,
        stamps: RangeInclusive<Lsn>,
    },
    /// Like `ReadVersions`, but the prefix may cover several regions with little data.
    ReadSparseRegions {
        blocks: Range<u64>,
        stamps: RangeInclusive<Lsn>,
    },
    /// Like `ReadVersions` for all stamps.
    ReadVersionsForPeer(Range<u64>),
    /// Omits tombstones and damaged versions, and so never fails.
    ReadIntactVersions(Range<u64>),
    ComputeDigest(DigestScope, ReadBack),
    MergeVersions(BlockVersions),
    /// Has no effect on a region whose digest has started in this session.
    /// If one of them fails its checksums, the job has no result, so that the sender times out as after a lost chunk.
    MergeBaseChunks(Vec<BlockVersions>),
    /// Merges versions that may be outdated, so it skips each block whose stored stamp is unreadable and may exceed
    /// `watermark`. Up to that stamp, `versions` are complete.
    RestoreVersions {
        versions: BlockVersions,
        watermark: Option<Lsn>,
    },
    Checkpoint,
    /// Ends with `BacklogFrame` or `Failed`, and never waits for space.
    WriteBacklog(Vec<Arc<Record>>),
    /// Ends with `Records` or `Failed`.
    ReadBacklog(FrameHandle),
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
    BlockDigests(Vec<BlockDigest>),
    Done,
    BacklogFrame(FrameHandle),
    Records(Vec<Arc<Record>>),
    /// Base chunks were not merged, or a backlog frame was not written or read.
    Failed,
    /// The job needed a block in this range that fails its checksum.
    Damaged(Range<u64>),
    /// Replaces `Damaged` for the reads of a guest once the peers have persistently failed to provide the blocks.
    Unrepairable,
    UnknownSnapshot,
}

impl JobOutput {
    /// Returns the fields of the answer to a digest record.
    pub(crate) fn into_digests(self) -> (Option<Digest>, Vec<BlockDigest>) {
        match self {
            Self::Digest(digest) => (Some(digest), Vec::new()),
            Self::BlockDigests(blocks) => (None, blocks),
            _ => (None, Vec::new()),
        }
    }
}

/// Selects one of a primary's two gateway streams. Each numbers its own reads.
#[derive(Clone, Copy, Debug, Default)]
pub enum StreamRole {
    #[default]
    Holder,
    Standby,
}

/// Says why a job was started. A result whose epoch or session has ended is discarded.
#[derive(Clone, Debug)]
pub enum JobTag {
    GuestRead {
        epoch: Epoch,
        role: StreamRole,
        read_id: u64,
        start_time: Timestamp,
    },
    HedgedRead {
        epoch: Epoch,
        read_id: u64,
        applied_lsn: Lsn,
        byte_count: u64,
        start_time: Timestamp,
    },
    PartialWriteRead {
        epoch: Epoch,
        block: u64,
        read_id: u64,
    },
    BaseRead {
        session: Session,
        first_block: u64,
    },
    BaseWrite {
        session: Session,
        sender: ServerId,
        sequences: Range<u64>,
    },
    PrimaryDigest {
        epoch: Epoch,
        lsn: Lsn,
    },
    FollowerDigest {
        session: Session,
        lsn: Lsn,
    },
    ReadAhead {
        session: Session,
    },
    LearnerCheckpoint {
        session: Session,
        is_complete: bool,
    },
    RepairRead {
        requester: ServerId,
        blocks: Range<u64>,
        current_lsn: Option<Lsn>,
        known_lsns: Option<RangeInclusive<Lsn>>,
    },
    RepairWrite {
        /// The blocks to read back, and the `is_complete` of that job.
        read_back: Option<(Range<u64>, bool)>,
    },
    RepairReadBack {
        /// False if the merge has omitted overwritten blocks. The result then says nothing about the disk.
        is_complete: bool,
    },
    Inspection {
        inspection_id: u64,
        read: InspectionRead,
    },
    RepairCheckpoint,
    /// Backlogs hold only applied records, so `lsns` determines the content of a frame.
    BacklogWrite {
        lsns: RangeInclusive<Lsn>,
    },
    BacklogRead {
        lsns: RangeInclusive<Lsn>,
    },
    SnapshotRead {
        gateway_id: GatewayId,
        volume_id: VolumeId,
        tag: ReaderTag,
        byte_count: u64,
    },
}

/// The read of a region names only the span of its damage. Further reads show which blocks and snapshots have it.
#[derive(Clone, Debug)]
pub enum InspectionRead {
    /// All versions of blocks within one region.
    Region(Range<u64>),
    Block(u64),
    Snapshot(SnapshotRef, Range<u64>),
    /// Versions in a layer with several children. They stay live, and so stop every rebuild, even if no snapshot reads them.
    BranchPoint {
        layer_id: LayerId,
        stamps: RangeInclusive<Lsn>,
        blocks: Range<u64>,
    },
}
