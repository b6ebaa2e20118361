//! A clone is a new volume whose first replicas start from a snapshot on their own servers.

use serde::{Deserialize, Serialize};
use tervol_protocol::{CloneOrigin, Learner, REPLICA_COUNT, Revision, ServerId, SnapshotAction, VolumeId};

use super::{Transaction, VolumeRecord};
use crate::api::EventKind;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CloneCommand {
    pub name: String,
    pub token: u64,
    pub origin: CloneOrigin,
    /// Servers of the source's replicas. The first `member_count` of them are in sync.
    pub servers: Vec<ServerId>,
    pub member_count: usize,
    pub revision: Revision,
}

impl VolumeRecord {
    pub(crate) fn is_being_deleted(&self, origin: CloneOrigin) -> bool {
        let action = self.config.snapshot_operation.map(|operation| operation.action);
        action == Some(SnapshotAction::Delete(origin.snapshot_id))
    }
}

impl Transaction<'_> {
    pub(super) fn clone_volume(&mut self, command: &CloneCommand) -> Option<()> {
        let CloneCommand { name, token, origin, servers, member_count, revision } = command;
        let source = self.state.volumes.get(&origin.volume_id).filter(|source| !source.is_being_deleted(*origin))?;
        let snapshot = source.registry.snapshots.iter().find(|snapshot| snapshot.id == origin.snapshot_id)?;
        let (size_bytes, detail) =
            (snapshot.size_bytes, format!("source={} snapshot={}", source.config.name, snapshot.name));
        if !(2..=servers.len()).contains(member_count) || servers.len() > REPLICA_COUNT {
            return None;
        }

        let mut record = self.build_volume(name, size_bytes, *token, servers, *revision)?;

        record.config.origin = Some(*origin);
        // As a former member, an absent server gets the replacement delay to return and clone its own replica.
        for member in record.config.members.split_off(*member_count) {
            record.config.learners.push(Learner {
                location: member.location,
                session_id: None,
                source: None,
                recopy_regions: None,
            });
        }
        self.log_event(EventKind::VolumeCloned, Some(name), None, detail);
        for replica_id in record.config.learners.iter().map(|learner| learner.location.replica_id) {
            self.log_replica_event(EventKind::LearnerPlaced, &record, replica_id, format!("replica_id={replica_id}"));
        }
        self.publish_volume(record)
    }

    /// Nothing was ever attached to a pending clone, so its request can start again on other servers.
    pub(super) fn abandon_clone(&mut self, volume_id: VolumeId) -> Option<()> {
        self.state.volumes.get(&volume_id)?.find_pending_origin()?;
        self.delete_volume(volume_id, false)
    }
}
