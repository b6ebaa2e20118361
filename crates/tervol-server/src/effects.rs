//! Carries out a replica's effects on the store and the network queue.

use std::collections::VecDeque;

use futures::FutureExt;
use rustc_hash::FxHashMap;
use tervol_protocol::{
    ControlRequest, Coverage, Lane, Lsn, Message, NetworkOutput, NodeId, Position, ReplicaId, Timestamp, VolumeId,
    VolumeState,
};
use tervol_replication::{Job, JobOutput, JobTag, LogWrite, ReplicaIo, SnapshotQuery};
use tervol_storage::{ReadError, Store, WriteTicket};

use crate::tasks::TaskSet;

/// Names a local replica. The volume alone is not enough: a server may get a new replica of the same volume.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ReplicaKey {
    pub volume_id: VolumeId,
    pub replica_id: ReplicaId,
}

#[derive(Clone, Copy)]
pub(crate) enum WriteOwner {
    RunningReplica(ReplicaKey),
    /// An inventory seals a replica that does not run, so no replica gets the completion.
    StoppedReplica(VolumeId),
}

impl WriteOwner {
    pub fn get_volume_id(self) -> VolumeId {
        let (Self::RunningReplica(ReplicaKey { volume_id, .. }) | Self::StoppedReplica(volume_id)) = self;
        volume_id
    }
}

/// `None` if the replica was deleted, or a base chunk is invalid.
pub(crate) type JobResult = Option<(ReplicaKey, JobTag, JobOutput)>;

pub(crate) struct Effects {
    pub store: Store,
    pub outputs: VecDeque<NetworkOutput>,
    /// Log writes that are not yet durable, with their start times.
    pub pending_writes: FxHashMap<WriteTicket, (WriteOwner, Timestamp)>,
    pub jobs: TaskSet<JobResult>,
    /// Until the scrubber takes them.
    pub scrub_requests: Vec<VolumeId>,
    /// Since the last heartbeat.
    pub replica_delays: FxHashMap<VolumeId, tervol_protocol::ReplicaDelays>,
}

impl Effects {
    pub fn new(store: Store) -> Self {
        Self {
            store,
            outputs: VecDeque::new(),
            pending_writes: FxHashMap::default(),
            jobs: TaskSet::new(),
            scrub_requests: Vec::new(),
            replica_delays: FxHashMap::default(),
        }
    }

    pub fn send_to_controller(&mut self, request: ControlRequest) {
        let message = Message::ControlRequest(Box::new(request));
        self.outputs.push_back(NetworkOutput::Send { destination: NodeId::Controller, lane: Lane::Control, message });
    }
}

pub(crate) struct ReplicaEffects<'a> {
    pub effects: &'a mut Effects,
    pub key: ReplicaKey,
    pub now: Timestamp,
}

impl ReplicaEffects<'_> {
    fn spawn_job<Value: 'static>(
        &mut self,
        tag: JobTag,
        future: impl Future<Output = Result<Value, ReadError>> + 'static,
        create_output: fn(Value) -> JobOutput,
    ) {
        let key = self.key;
        // An async block would have room for `future` twice.
        self.effects.jobs.spawn(futures::FutureExt::map(future, move |result| match result {
            Ok(value) => Some((key, tag, create_output(value))),
            Err(ReadError::Damaged { blocks }) => Some((key, tag, JobOutput::Damaged(blocks))),
            Err(ReadError::UnknownSnapshot { .. }) => Some((key, tag, JobOutput::UnknownSnapshot)),
            Err(ReadError::Deleted) => None,
        }));
    }
}

impl ReplicaIo for ReplicaEffects<'_> {
    fn send_message(&mut self, destination: NodeId, lane: Lane, message: Message) {
        debug_assert!(message.is_well_formed(), "the receiver would drop message={message:?}");
        self.effects.outputs.push_back(NetworkOutput::Send { destination, lane, message });
    }

    fn discard_messages(&mut self, destination: NodeId) {
        self.effects.outputs.push_back(NetworkOutput::Discard { destination, volume_id: self.key.volume_id });
    }

    fn write_log(&mut self, write: LogWrite) {
        let store = &self.effects.store;
        let id = self.key.replica_id;
        let ticket = match write {
            LogWrite::Append(record) => store.append(id, record),
            LogWrite::Truncate { last_lsn } => store.truncate(id, last_lsn),
            LogWrite::Header(header) => store.write_header(id, header),
        };
        self.effects.pending_writes.insert(ticket, (WriteOwner::RunningReplica(self.key), self.now));
    }

    fn apply_through(&mut self, lsn: Lsn) {
        self.effects.store.apply_through(self.key.replica_id, lsn);
    }

    fn reset_replica(&mut self, base: Position, state: VolumeState, coverage: Coverage) {
        self.effects.store.reset_replica(self.key.replica_id, base, state, coverage);
    }

    fn inherit_snapshot(&mut self, snapshot_id: tervol_protocol::SnapshotId) -> Option<Lsn> {
        self.effects.store.inherit_snapshot(self.key.replica_id, snapshot_id)
    }

    fn set_coverage(&mut self, coverage: Coverage) {
        self.effects.store.set_coverage(self.key.replica_id, coverage);
    }

    fn start_job(&mut self, tag: JobTag, job: Job) {
        let store = self.effects.store.clone();
        let id = self.key.replica_id;
        let create_versions_output = |(versions, end_block)| JobOutput::Versions { versions, end_block };
        match job {
            Job::ReadBlocks(blocks) => self.spawn_job(tag, store.read_blocks(id, blocks), JobOutput::Blocks),
            Job::ReadAllocation(blocks) => {
                self.spawn_job(tag, store.read_allocation(id, blocks), JobOutput::Allocation)
            }
            Job::ReadVersions { blocks, stamps } => {
                // A second read would repeat the table page, and split the home and the slots. A base lane divides the result
                // into chunks, so its one read can also cover the versions of a snapshot.
                let region_block_count = tervol_protocol::BLOCKS_PER_REGION as usize;
                let extra_block_count = if matches!(tag, JobTag::BaseRead { .. }) { region_block_count / 4 } else { 0 };
                let read = store.read_version_prefix(id, blocks, stamps, region_block_count + extra_block_count);
                self.spawn_job(tag, read, create_versions_output)
            }
            Job::ReadSparseRegions { blocks, stamps } => {
                let read = store.read_sparse_regions(id, blocks, stamps, tervol_protocol::BLOCKS_PER_REGION as usize);
                self.spawn_job(tag, read, create_versions_output)
            }
            Job::ReadVersionsForPeer(blocks) => {
                self.spawn_job(tag, store.read_versions_for_peer(id, blocks), create_versions_output)
            }
            Job::ReadIntactVersions(blocks) => {
                self.spawn_job(tag, store.read_intact_versions(id, blocks), create_versions_output)
            }
            Job::ReadSnapshot { snapshot_id, query, blocks } => match (query, Some(snapshot_id)) {
                (SnapshotQuery::Blocks, target) => {
                    self.spawn_job(tag, store.read_blocks_at(id, target, blocks), JobOutput::Blocks)
                }
                (SnapshotQuery::Allocation, target) => {
                    self.spawn_job(tag, store.read_allocation_at(id, target, blocks), JobOutput::Allocation)
                }
                (SnapshotQuery::Changes { base_id }, target) => {
                    self.spawn_job(tag, store.read_changes(id, base_id.into(), target, blocks), JobOutput::Allocation)
                }
            },
            Job::ComputeDigest(tervol_protocol::DigestScope::Blocks { regions }, _) => {
                self.spawn_job(tag, store.compute_block_digests(id, regions), JobOutput::BlockDigests)
            }
            // A comparison of the members ends with this one.
            Job::ComputeDigest(tervol_protocol::DigestScope::TableScan, tervol_protocol::ReadBack::NewVersions) => {
                self.spawn_job(tag, store.compute_scrubbed_digest(id), JobOutput::Digest)
            }
            Job::ComputeDigest(scope, read_back) => {
                self.spawn_job(tag, store.compute_proof_digest(id, scope, read_back), JobOutput::Digest)
            }
            Job::MergeVersions(versions) => {
                self.spawn_job(tag, store.merge_versions(id, versions), |()| JobOutput::Done)
            }
            Job::MergeBaseChunks(chunks) => {
                let (key, merge) = (self.key, store.merge_base_chunks(id, chunks));
                let create_output = |result: Result<(), _>| result.map_or(JobOutput::Failed, |()| JobOutput::Done);
                self.effects.jobs.spawn(async move { Some((key, tag, create_output(merge.await))) })
            }
            Job::RestoreVersions { versions, watermark } => {
                self.spawn_job(tag, store.restore_versions(id, versions, watermark), |()| JobOutput::Done)
            }
            Job::WriteBacklog(records) => {
                let write = store.write_backlog_frame(records).map(Ok);
                self.spawn_job(tag, write, |frame| {
                    frame.map_or(JobOutput::Failed, |frame| JobOutput::BacklogFrame(frame))
                })
            }
            Job::ReadBacklog(frame) => {
                let read =
                    store.read_backlog_frame(frame.downcast().expect("the frame is the output of `WriteBacklog`"));
                self.spawn_job(tag, read.map(Ok), |records| records.map_or(JobOutput::Failed, JobOutput::Records))
            }
            Job::Checkpoint => {
                self.spawn_job(tag, futures::FutureExt::map(store.checkpoint(id), Ok), |()| JobOutput::Done)
            }
        }
    }

    fn request_scrub(&mut self) {
        self.effects.scrub_requests.push(self.key.volume_id);
    }

    fn record_queueing_delay(&mut self, delay: std::time::Duration) {
        self.effects.replica_delays.entry(self.key.volume_id).or_default().queueing.record_delay(delay);
    }

    fn find_changed_region(&self, regions: std::ops::Range<u64>, watermark: Lsn) -> (Option<u64>, u64) {
        self.effects.store.find_changed_region(self.key.replica_id, regions, watermark)
    }

    fn find_allocated_region(&self, first_region: u64) -> Option<u64> {
        self.effects.store.find_allocated_region(self.key.replica_id, first_region)
    }

    fn count_unconverted_regions(&self) -> u64 {
        self.effects.store.count_unconverted_regions(self.key.replica_id)
    }

    fn is_delayed_by_quota(&self) -> bool {
        self.effects.store.is_delayed_by_quota()
    }

    fn count_digest_steps(&self) -> u64 {
        self.effects.store.count_digest_steps(self.key.replica_id)
    }

    fn may_overwrite_take_space(&self) -> bool {
        self.effects.store.may_overwrite_take_space(self.key.replica_id)
    }

    fn is_blocked_by_damage(&self) -> bool {
        self.effects.store.is_blocked_by_damage(self.key.replica_id)
    }

    fn count_allocated_regions(&self) -> u64 {
        self.effects.store.count_allocated_regions(self.key.replica_id)
    }
}
