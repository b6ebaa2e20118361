//! Where the image of a clone is, so that it is copied once per server and its clones spread over the fleet.

use tervol_protocol::{REPLICA_COUNT, ReplicaId, ReplicaLocation, ServerId, Sharing, SnapshotId, Timestamp, VolumeId};

use super::image_index::{ImageClones, ImageLoad, is_image_holder};
use super::servers::ServerTable;
use crate::{ClusterState, Command, MoveCause, VolumeRecord};

/// Beyond this many clones of one image on a server, their load outweighs the space of another copy of the image.
pub(super) const MAX_CLONES_PER_SERVER: usize = 16;

/// The content of a snapshot, which its volume and its clones can share on any server.
#[derive(Clone, Copy)]
pub(super) struct Image<'a> {
    state: &'a ClusterState,
    servers: &'a ServerTable,
    source_id: VolumeId,
    pub snapshot_id: SnapshotId,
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
    pub fn new(
        state: &'a ClusterState,
        servers: &'a ServerTable,
        source_id: VolumeId,
        snapshot_id: SnapshotId,
    ) -> Self {
        Self { state, servers, source_id, snapshot_id }
    }

    /// Returns what a new replica of the volume can inherit: a clone's origin, or a source's first snapshot.
    pub fn find_inheritable(state: &'a ClusterState, servers: &'a ServerTable, record: &VolumeRecord) -> Option<Self> {
        let config = &record.config;
        if config.has_failed_proof || config.sharing == Sharing::Flattened {
            return None;
        }
        if let Some(origin) = config.origin {
            return Some(Self::new(state, servers, origin.volume_id, origin.snapshot_id));
        }
        let snapshot_id = record.registry.snapshots.first()?.id;
        let is_cloned = state.iter_clones(config.volume_id).any(|clone| clone.has_content(snapshot_id));
        is_cloned.then(|| Self::new(state, servers, config.volume_id, snapshot_id))
    }

    /// Yields the volumes with a replica on the server that contain the image.
    fn iter_volumes(self, server_id: ServerId) -> impl Iterator<Item = (&'a VolumeRecord, ReplicaId)> {
        let volume_ids = self.state.get_servers()[&server_id].load.volumes.iter();
        let records = volume_ids.map(move |volume_id| &self.state.get_volumes()[volume_id]);
        let records = records.filter(move |record| record.has_content(self.snapshot_id));
        records.filter_map(move |record| Some((record, record.find_replica(server_id)?)))
    }

    fn find_clones(self) -> Option<&'a ImageClones> {
        self.servers.images.find_clones(self.snapshot_id)
    }

    fn find_load(self, server_id: ServerId) -> Option<ImageLoad> {
        self.find_clones()?.loads.get(&server_id).copied()
    }

    fn get_load(self, server_id: ServerId) -> ImageLoad {
        self.find_load(server_id).unwrap_or_default()
    }

    fn find_source(self) -> Option<&'a VolumeRecord> {
        self.state.get_volumes().get(&self.source_id).filter(|source| source.has_content(self.snapshot_id))
    }

    fn has_replica_on(self, server_id: ServerId) -> bool {
        self.find_load(server_id).is_some()
            || self.find_source().is_some_and(|source| source.find_replica(server_id).is_some())
    }

    pub fn is_held_by(self, server_id: ServerId) -> bool {
        let is_holder =
            |source: &VolumeRecord| source.find_replica(server_id).is_some_and(|id| is_image_holder(source, id));
        self.get_load(server_id).holder_count > 0 || self.find_source().is_some_and(is_holder)
    }

    /// Returns the learners that bring the image to the server ahead of `replica_id`, in the order in which they do.
    /// The order follows from the committed state, so an interruption or a new leader starts no second copy.
    pub fn list_earlier_learners(
        self,
        server_id: ServerId,
        replica_id: Option<ReplicaId>,
    ) -> Vec<(&'a VolumeRecord, ReplicaId)> {
        if !self.has_replica_on(server_id) {
            return Vec::new();
        }
        // A learner that cannot inherit the image copies it anyway, so it goes first.
        let get_rank = |&(record, id): &(&VolumeRecord, ReplicaId)| {
            Self::find_inheritable(self.state, self.servers, record)
                .filter(|image| image.snapshot_id == self.snapshot_id)
                .map(|_| id)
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

    /// Returns the servers that have or are receiving the image.
    pub fn list_servers(self) -> Vec<ServerId> {
        let source_locations = self.find_source().into_iter().flat_map(|source| source.config.iter_locations());
        let mut server_ids: Vec<_> = source_locations.map(|location| location.server_id).collect();
        server_ids.extend(self.find_clones().iter().flat_map(|clones| clones.loads.keys()));
        server_ids.sort_unstable();
        server_ids.dedup();
        server_ids
    }

    /// The number of servers doubles whenever they are all crowded. So the rounds of copies grow with the logarithm of the
    /// number of clones, and the image takes at most twice the necessary space.
    pub fn needs_more_servers(self, pending_clone_count: usize) -> bool {
        let clone_count = self.find_clones().map_or(0, |clones| clones.clone_count) + pending_clone_count;
        let set_count = (clone_count / MAX_CLONES_PER_SERVER + 1).next_power_of_two();
        set_count > 1 && self.list_servers().len() < set_count * REPLICA_COUNT
    }

    pub fn find_last_cloning_time(self) -> Option<Timestamp> {
        self.find_clones()?.cloned_at
    }

    /// Returns when the newest of the unfinished copies to further servers started.
    pub fn find_copy_start_time(self) -> Option<Timestamp> {
        let loads = self.find_clones()?.loads.iter();
        loads.filter(|(server_id, _)| !self.is_held_by(**server_id)).map(|(_, load)| load.added_at).max()
    }

    /// Returns the clone whose move takes the image to the next server: the newest, which has the least data of its own.
    pub fn find_spreading_clone(self) -> Option<VolumeId> {
        let mut clones = self.state.iter_clones(self.source_id);
        let clone = clones.rfind(|clone| clone.has_content(self.snapshot_id) && clone.is_settled())?;
        Some(clone.config.volume_id)
    }

    /// Returns whether a move of a clone is proposed, but not committed.
    pub fn has_pending_move(self) -> bool {
        let iter_leaving_volumes = |server_id| self.servers.get_observation(server_id).space.get_leaving_volumes();
        let volume_ids = self.list_servers().into_iter().flat_map(iter_leaving_volumes);
        let mut records = volume_ids.filter_map(|volume_id| self.state.get_volumes().get(volume_id));
        records.any(|record| record.config.retiring_member.is_none() && record.has_content(self.snapshot_id))
    }

    /// Counts the clones that the server will have once the running moves have ended.
    pub fn count_clones(self, server_id: ServerId) -> usize {
        self.get_load(server_id).staying_count
    }

    /// Learners do not count, or the first member would leave with the image that they are waiting for.
    pub fn count_members(self, server_id: ServerId) -> usize {
        self.get_load(server_id).member_count
    }

    /// `pending_count` replicas have been placed on the server, but are not committed yet.
    pub fn compute_penalty(self, server_id: ServerId, pending_count: usize) -> ImagePenalty {
        let clone_count = self.count_clones(server_id) + pending_count;
        if clone_count >= MAX_CLONES_PER_SERVER {
            ImagePenalty::Crowded { clone_count }
        } else if !self.has_replica_on(server_id) {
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
    /// Moving a primary pauses its guest, so that takes a margin of half.
    pub fn is_move_useful(
        self,
        record: &VolumeRecord,
        member: &ReplicaLocation,
        target_id: ServerId,
        pending_count: usize,
    ) -> bool {
        let source_count = self.count_members(member.server_id);
        let margin = source_count / if record.is_primary(member.replica_id) { 2 } else { 4 };
        self.count_clones(target_id) + pending_count < source_count - margin
    }
}

/// Returns the clone that may start another copy of its image, now that `command` has started one.
pub(super) fn find_next_spreading_clone(
    state: &ClusterState,
    servers: &ServerTable,
    command: &Command,
) -> Option<VolumeId> {
    let Command::StartMove { volume_id, cause: MoveCause::Crowded, .. } = command else { return None };
    let image = Image::find_inheritable(state, servers, state.get_volumes().get(volume_id)?)?;
    image.needs_more_servers(0).then(|| image.find_spreading_clone())?
}
