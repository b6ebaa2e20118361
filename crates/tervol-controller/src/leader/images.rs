//! Where the image of a clone is, so that it is copied once per server and its clones spread over the fleet.

use tervol_protocol::{REPLICA_COUNT, ReplicaId, ReplicaLocation, ServerId, Sharing, SnapshotId, VolumeId};

use crate::{ClusterState, VolumeRecord};

/// Beyond this many clones of one image on a server, their load outweighs the space of another copy of the image.
const MAX_CLONES_PER_SERVER: usize = 16;
/// Placement considers the servers of this many of the newest clones, so its cost is independent of their number.
const SAMPLED_CLONE_COUNT: usize = 32;

/// The content of a snapshot, which its volume and its clones can share on any server.
#[derive(Clone, Copy)]
pub(super) struct Image<'a> {
    state: &'a ClusterState,
    source_id: VolumeId,
    snapshot_id: SnapshotId,
}

/// How well a server suits one more clone of an image. Lower is better.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ImagePenalty {
    #[default]
    None,
    NeedsCopy,
    Crowded {
        clone_count: usize,
    },
}

impl<'a> Image<'a> {
    pub fn new(state: &'a ClusterState, source_id: VolumeId, snapshot_id: SnapshotId) -> Self {
        Self { state, source_id, snapshot_id }
    }

    /// Returns what a new replica of the volume can inherit: a clone's origin, or a source's first snapshot.
    pub fn find_inheritable(state: &'a ClusterState, record: &VolumeRecord) -> Option<Self> {
        let config = &record.config;
        if config.has_failed_proof || config.sharing == Sharing::Flattened {
            return None;
        }
        if let Some(origin) = config.origin {
            return Some(Self::new(state, origin.volume_id, origin.snapshot_id));
        }
        let snapshot_id = record.registry.snapshots.first()?.id;
        let is_cloned = state.iter_clones(config.volume_id).any(|clone| clone.has_content(snapshot_id));
        is_cloned.then(|| Self::new(state, config.volume_id, snapshot_id))
    }

    /// Yields the volumes with a replica on the server that contain the image.
    fn iter_volumes(self, server_id: ServerId) -> impl Iterator<Item = (&'a VolumeRecord, ReplicaId)> {
        let volume_ids = self.state.get_servers()[&server_id].load.volumes.iter();
        let records = volume_ids.map(move |volume_id| &self.state.get_volumes()[volume_id]);
        let records = records.filter(move |record| record.has_content(self.snapshot_id));
        records.filter_map(move |record| Some((record, record.find_replica(server_id)?)))
    }

    pub fn is_held_by(self, server_id: ServerId) -> bool {
        self.iter_volumes(server_id).any(|(record, replica_id)| {
            record.has_vote(replica_id) && !record.config.is_new && record.config.recovery.is_none()
        })
    }

    /// Returns the learners that bring the image to the server ahead of `replica_id`, in the order in which they do.
    /// The order follows from the committed state, so an interruption or a new leader starts no second copy.
    pub fn list_earlier_learners(
        self,
        server_id: ServerId,
        replica_id: Option<ReplicaId>,
    ) -> Vec<(&'a VolumeRecord, ReplicaId)> {
        // A learner that cannot inherit the image copies it anyway, so it goes first.
        let get_rank = |&(record, id): &(&VolumeRecord, ReplicaId)| {
            Self::find_inheritable(self.state, record).filter(|image| image.snapshot_id == self.snapshot_id).map(|_| id)
        };
        let mut learners: Vec<_> = (self.iter_volumes(server_id))
            .filter(|(record, id)| record.config.find_learner(*id).is_some())
            .filter(|learner| replica_id.is_none() || get_rank(learner) < replica_id)
            .collect();
        learners.sort_by_key(get_rank);
        learners
    }

    /// Returns whether the volume's replica on the server needs no space for the image.
    pub fn is_shared_on(self, server_id: ServerId, record: &VolumeRecord) -> bool {
        self.is_held_by(server_id) || !self.list_earlier_learners(server_id, record.find_replica(server_id)).is_empty()
    }

    /// Returns servers that have or are receiving the image: all of them, unless it has many clones.
    pub fn sample_servers(self) -> Vec<ServerId> {
        let has_image = |record: &&VolumeRecord| record.has_content(self.snapshot_id);
        let clones = self.state.iter_clones(self.source_id).rev().filter(has_image).take(SAMPLED_CLONE_COUNT);
        let records = self.state.get_volumes().get(&self.source_id).filter(has_image).into_iter().chain(clones);
        let mut server_ids: Vec<_> =
            records.flat_map(|record| record.config.iter_locations()).map(|location| location.server_id).collect();
        server_ids.sort_unstable();
        server_ids.dedup();
        server_ids
    }

    /// Yields the clones that the server will have once the running moves have ended.
    fn iter_clones(self, server_id: ServerId) -> impl Iterator<Item = (&'a VolumeRecord, ReplicaId)> {
        let is_staying = move |(record, replica_id): &(&VolumeRecord, ReplicaId)| {
            record.config.volume_id != self.source_id && record.config.retiring_member != Some(*replica_id)
        };
        self.iter_volumes(server_id).filter(is_staying)
    }

    /// Learners do not count, or the first member would leave with the image that they are waiting for.
    fn count_members(self, server_id: ServerId) -> usize {
        self.iter_clones(server_id).filter(|(record, replica_id)| record.has_vote(*replica_id)).count()
    }

    /// `pending_count` replicas have been placed on the server, but are not committed yet.
    pub fn compute_penalty(self, server_id: ServerId, pending_count: usize) -> ImagePenalty {
        let clone_count = self.iter_clones(server_id).count() + pending_count;
        if clone_count >= MAX_CLONES_PER_SERVER {
            ImagePenalty::Crowded { clone_count }
        } else if self.iter_volumes(server_id).next().is_none() {
            ImagePenalty::NeedsCopy
        } else {
            ImagePenalty::None
        }
    }

    /// Returns the member of a clone whose server has the most clones of the image, if those are too many.
    pub fn find_crowded_member(self, record: &'a VolumeRecord) -> Option<&'a ReplicaLocation> {
        record.find_image_origin().filter(|_| record.config.members.len() == REPLICA_COUNT)?;
        let members = record.config.iter_locations().map(|member| (self.count_members(member.server_id), member));
        let (clone_count, member) =
            members.max_by_key(|(count, member)| (*count, !record.is_primary(member.replica_id)))?;
        (clone_count > MAX_CLONES_PER_SERVER).then_some(member)
    }

    /// The margin of a quarter makes the moves end, and keeps clones in place while their siblings come and go.
    pub fn is_move_useful(self, source_id: ServerId, target_id: ServerId, pending_count: usize) -> bool {
        let source_count = self.count_members(source_id);
        self.iter_clones(target_id).count() + pending_count < source_count - source_count / 4
    }
}
