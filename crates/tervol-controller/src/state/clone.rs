//! A clone is a new volume whose first replicas start from a snapshot on their own servers.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::{
    CloneOrigin, CloneReport, Learner, REPLICA_COUNT, Revision, ServerId, Sharing, SnapshotAction, SnapshotId, VolumeId,
};

use super::{ClusterState, SnapshotRecord, Transaction, VolumeRecord};
use tervol_api::EventKind;

/// Bounds the size of a config. The oldest ancestors are kept, because the most volumes share them.
const MAX_ANCESTOR_COUNT: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct CloneCommand {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub token: u64,
    #[n(2)]
    pub origin: CloneOrigin,
    /// Servers of the source's replicas. The first `member_count` of them are in sync.
    #[n(3)]
    pub servers: Vec<ServerId>,
    #[n(4)]
    pub member_count: usize,
    #[n(5)]
    pub revision: Revision,
    #[n(6)]
    pub sharing: Sharing,
}

impl VolumeRecord {
    /// Returns the IDs of the source and of this volume.
    pub(super) fn find_clone_link(&self) -> Option<(VolumeId, VolumeId)> {
        Some((self.config.origin?.volume_id, self.config.volume_id))
    }

    /// Returns the snapshot that the volume keeps as its image.
    pub(crate) fn find_image_origin(&self) -> Option<SnapshotId> {
        self.config.origin.filter(|_| self.config.sharing.keeps_image()).map(|origin| origin.snapshot_id)
    }

    /// Returns whether each complete replica has all blocks of the snapshot.
    pub(crate) fn has_content(&self, snapshot_id: SnapshotId) -> bool {
        self.find_image_origin() == Some(snapshot_id)
            || self.registry.snapshots.iter().any(|snapshot| snapshot.id == snapshot_id)
    }

    pub(crate) fn is_changed_by(&self, report: CloneReport) -> bool {
        match report {
            CloneReport::ImageOverwritten => self.config.sharing == Sharing::OrphanedImage && !self.config.is_new,
            // A learner may be empty now, and inherit when a session with an older config starts.
            CloneReport::Flattened { replica_id } => {
                self.config.is_flattening()
                    && self.has_vote(replica_id)
                    && (!self.replicas[&replica_id].is_flattened || self.are_members_flattened())
            }
        }
    }

    fn are_members_flattened(&self) -> bool {
        self.config.members.iter().all(|member| self.replicas[&member.location.replica_id].is_flattened)
    }

    pub(crate) fn is_being_deleted(&self, origin: CloneOrigin) -> bool {
        let action = self.config.snapshot_operation.map(|operation| operation.action);
        action == Some(SnapshotAction::Delete(origin.snapshot_id))
    }
}

impl ClusterState {
    /// Iterates over the clones of all snapshots of a volume, oldest first. The volume may be deleted.
    pub(crate) fn iter_clones(&self, source_id: VolumeId) -> impl DoubleEndedIterator<Item = &VolumeRecord> {
        let links = self.clone_links.range((source_id, VolumeId(0))..=(source_id, VolumeId(u64::MAX)));
        links.map(|(_, clone_id)| &self.volumes[clone_id])
    }

    /// Returns `None` if a precondition of `command` fails.
    fn find_clone_source(&self, command: &CloneCommand) -> Option<(&VolumeRecord, &SnapshotRecord)> {
        let CloneCommand { name, origin, servers, member_count, revision, .. } = command;
        let source = self.find_live_volume(origin.volume_id).filter(|source| !source.is_being_deleted(*origin))?;
        let snapshot = source.registry.snapshots.iter().find(|snapshot| snapshot.id == origin.snapshot_id)?;
        let is_valid = (2..=servers.len()).contains(member_count)
            && servers.len() <= REPLICA_COUNT
            && servers.iter().all(|server_id| self.is_in_pool(*server_id, &source.config.pool))
            && self.can_create_volume(name, snapshot.size_bytes, servers, *revision);
        is_valid.then_some((source, snapshot))
    }

    pub(crate) fn iter_clone_ids(&self) -> impl Iterator<Item = VolumeId> {
        self.clone_links.iter().map(|(_, clone_id)| *clone_id)
    }
}

impl Transaction<'_> {
    /// Must follow each deletion of the volume, its snapshots, its clones or their images. An image whose snapshot is gone
    /// is worth keeping only while two clones share it.
    pub(super) fn release_orphaned_images(&mut self, source_id: VolumeId) {
        let source = self.state.volumes.get(&source_id);
        let mut orphans = BTreeMap::<SnapshotId, Vec<VolumeId>>::new();
        for clone in self.state.iter_clones(source_id) {
            let snapshot_id =
                clone.find_image_origin().filter(|id| !source.is_some_and(|source| source.has_content(*id)));
            if let Some(snapshot_id) = snapshot_id {
                orphans.entry(snapshot_id).or_default().push(clone.config.volume_id);
            }
        }
        for volume_ids in orphans.into_values() {
            for volume_id in &volume_ids {
                let record = &self.state.volumes[volume_id];
                // All members of a new clone must start with the same catalog.
                let is_kept = volume_ids.len() > 1 || record.config.is_new;
                let sharing = if is_kept { Sharing::OrphanedImage } else { Sharing::NoImage };
                if sharing != record.config.sharing {
                    let mut record = record.clone();
                    record.config.sharing = sharing;
                    self.publish_volume(record);
                }
            }
        }
    }

    /// Publishes `record` without its image.
    pub(super) fn drop_image(&mut self, mut record: VolumeRecord, sharing: Sharing) -> Option<()> {
        let Some(origin) = record.config.origin else { return self.publish_volume(record) };
        record.config.sharing = sharing;
        self.publish_volume(record);
        self.release_orphaned_images(origin.volume_id);
        Some(())
    }

    pub(super) fn record_clone_report(&mut self, volume_id: VolumeId, report: CloneReport) -> Option<()> {
        let mut record = self.copy_volume(volume_id).filter(|record| record.is_changed_by(report))?;
        let CloneReport::Flattened { replica_id } = report else { return self.drop_image(record, Sharing::NoImage) };
        record.replicas.get_mut(&replica_id)?.is_flattened = true;
        if record.are_members_flattened() {
            record.config.origin = None;
            self.log_event(
                EventKind::VolumeFlattened,
                Some(&record.config.name),
                None,
                format!("volume_id={volume_id}"),
            );
        }
        self.publish_volume(record)
    }

    pub(super) fn clone_group(&mut self, commands: &[CloneCommand]) -> Option<()> {
        commands.iter().all(|command| self.state.find_clone_source(command).is_some()).then_some(())?;
        commands.iter().try_for_each(|command| self.clone_volume(command))
    }

    pub(super) fn clone_volume(&mut self, command: &CloneCommand) -> Option<()> {
        let CloneCommand { name, token, origin, servers, member_count, revision, sharing } = command;
        let (source, snapshot) = self.state.find_clone_source(command)?;
        let size_bytes = snapshot.size_bytes;
        let detail = format!("source={} snapshot={}", source.config.name, snapshot.name);

        let lineage_id = source.config.lineage_id;
        let mut ancestor_ids = source.config.ancestor_ids.clone();
        ancestor_ids.extend(source.config.origin.filter(|_| sharing.keeps_image()).map(|origin| origin.snapshot_id));
        ancestor_ids.truncate(MAX_ANCESTOR_COUNT);
        // A forced recovery flattens a clone that lacks blocks of its ancestors, so no learner may inherit those.
        if source.config.sharing == Sharing::Flattened && self.state.has_corrected_transitions() {
            ancestor_ids.clear();
        }
        // Only replicas in one shard can share files.
        let shard_key = origin.volume_id.get_shard_key();
        let mut record = self.build_volume(name, size_bytes, *token, servers, *revision, shard_key)?;

        record.config.origin = Some(*origin);
        record.config.sharing = *sharing;
        record.config.lineage_id = lineage_id;
        record.config.ancestor_ids = ancestor_ids;
        // As a former member, an absent server gets the replacement delay to return and clone its own replica.
        for member in record.config.members.split_off(*member_count) {
            record.config.learners.push(Learner::new(member.location));
        }
        self.log_event(EventKind::VolumeCloned, Some(name), None, detail);
        for replica_id in record.config.learners.iter().map(|learner| learner.location.replica_id) {
            self.log_replica_event(EventKind::LearnerPlaced, &record, replica_id, format!("replica_id={replica_id}"));
        }
        self.publish_volume(record)
    }

    /// The source's snapshot exists, because the pending clone has kept it.
    pub(super) fn replace_clone(&mut self, volume_id: VolumeId, command: &CloneCommand) -> Option<()> {
        self.abandon_clone(volume_id)?;
        self.clone_volume(&CloneCommand { revision: self.state.revision, ..command.clone() })
    }

    /// Nothing was ever attached to a pending clone, so its request can start again on other servers.
    pub(super) fn abandon_clone(&mut self, volume_id: VolumeId) -> Option<()> {
        self.state.volumes.get(&volume_id)?.find_pending_origin()?;
        self.delete_volume(volume_id, false)
    }
}
