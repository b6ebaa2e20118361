//! Counts the clones of each image on each server, so that placing a clone reads none of its siblings.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use tervol_protocol::{ReplicaId, ServerId, SnapshotId, Timestamp, VolumeId};

use crate::{ClusterState, VolumeRecord};

/// The clones of one image on one server.
#[derive(Clone, Copy, Default)]
pub(super) struct ImageLoad {
    replica_count: usize,
    /// The replicas that stay once the running moves have ended.
    pub staying_count: usize,
    /// The voters among those.
    pub member_count: usize,
    /// The replicas from which another clone can start.
    pub holder_count: usize,
    /// When the server got its first replica.
    pub added_at: Timestamp,
}

#[derive(Default)]
pub(super) struct ImageClones {
    pub clone_count: usize,
    /// When a clone last awaited its first election.
    pub cloned_at: Option<Timestamp>,
    pub loads: BTreeMap<ServerId, ImageLoad>,
}

/// What one clone adds to the loads.
type IndexedClone = (SnapshotId, Vec<(ServerId, ImageLoad)>);

#[derive(Default)]
pub(super) struct ImageIndex {
    images: FxHashMap<SnapshotId, ImageClones>,
    clones: FxHashMap<VolumeId, IndexedClone>,
}

pub(super) fn is_image_holder(record: &VolumeRecord, replica_id: ReplicaId) -> bool {
    record.has_vote(replica_id) && !record.config.is_new && record.config.recovery.is_none()
}

impl ImageIndex {
    pub fn new(now: Timestamp, state: &ClusterState) -> Self {
        let mut index = Self::default();
        state.iter_clone_ids().for_each(|volume_id| index.update_volume(now, state, volume_id));
        index
    }

    pub fn find_clones(&self, snapshot_id: SnapshotId) -> Option<&ImageClones> {
        self.images.get(&snapshot_id)
    }

    /// Must follow each change of the volume's config.
    pub fn update_volume(&mut self, now: Timestamp, state: &ClusterState, volume_id: VolumeId) {
        let previous_clone = self.clones.remove(&volume_id);
        if let Some(record) = state.get_volumes().get(&volume_id)
            && let Some(snapshot_id) = record.find_image_origin()
        {
            let loads = record.config.iter_locations().map(|location| {
                let is_staying = record.config.retiring_member != Some(location.replica_id);
                let load = ImageLoad {
                    replica_count: 1,
                    staying_count: is_staying.into(),
                    member_count: (is_staying && record.has_vote(location.replica_id)).into(),
                    holder_count: is_image_holder(record, location.replica_id).into(),
                    added_at: now,
                };
                (location.server_id, load)
            });
            let clone = (snapshot_id, loads.collect());
            if record.config.is_new {
                self.images.entry(snapshot_id).or_default().cloned_at = Some(now);
            }
            self.adjust_counts(&clone, |total, count| *total += count);
            self.clones.insert(volume_id, clone);
        }
        if let Some(clone) = previous_clone {
            self.adjust_counts(&clone, |total, count| *total -= count);
        }
    }

    fn adjust_counts(&mut self, (snapshot_id, loads): &IndexedClone, adjust_count: fn(&mut usize, usize)) {
        let image = self.images.entry(*snapshot_id).or_default();
        adjust_count(&mut image.clone_count, 1);
        for (server_id, load) in loads {
            let total =
                image.loads.entry(*server_id).or_insert(ImageLoad { added_at: load.added_at, ..ImageLoad::default() });
            adjust_count(&mut total.replica_count, load.replica_count);
            adjust_count(&mut total.staying_count, load.staying_count);
            adjust_count(&mut total.member_count, load.member_count);
            adjust_count(&mut total.holder_count, load.holder_count);
            if total.replica_count == 0 {
                image.loads.remove(server_id);
            }
        }
        if image.clone_count == 0 {
            self.images.remove(snapshot_id);
        }
    }
}
