//! Creation and deletion of volumes.

use std::collections::{BTreeSet, VecDeque};

use tervol_protocol::{
    BLOCK_BYTES, ClusterVersion, MAX_VOLUME_BYTES, Member, REPLICA_COUNT, ReplicaId, ReplicaLocation, Revision,
    ServerId, ShardKey, VolumeConfig, VolumeId,
};

use super::retention::PurgedVolume;
use super::{ClusterState, ReplicaRecord, Transaction, VolumeChange, VolumeRecord};
use tervol_api::{ApiError, EventKind};

/// The retry of a creation gets `ResultDeleted` until this many volumes were deleted after its own.
const DELETED_CREATION_CAPACITY: usize = 1024;

pub(crate) fn validate_volume(name: &str, size_bytes: u64) -> Result<(), ApiError> {
    tervol_api::validate_name(name)?;
    let is_valid = (1..=MAX_VOLUME_BYTES).contains(&size_bytes) && size_bytes.is_multiple_of(BLOCK_BYTES);
    is_valid.then_some(()).ok_or(ApiError::InvalidSize { size_bytes })
}

impl VolumeRecord {
    /// All replicas of `config` count as members since `joined_revision`.
    pub(super) fn new(config: VolumeConfig, creation_token: u64, joined_revision: Revision) -> Self {
        let replica = ReplicaRecord { joined_revision: Some(joined_revision), ..ReplicaRecord::default() };
        Self {
            registry: Default::default(),
            creation_token,
            last_elected: None,
            election_cause: None,
            replicas: config.iter_locations().map(|location| (location.replica_id, replica)).collect(),
            last_proposal: None,
            logged_refusals: VecDeque::new(),
            attach_requests: VecDeque::new(),
            reserved_gateway: None,
            handoff_gateway: None,
            cancelled_destination_id: None,
            recent_update_tokens: Default::default(),
            handoff_source_id: None,
            handoff_destination_id: None,
            max_used_epoch: None,
            activity_revision: None,
            resumed_epoch: None,
            first_exclusive_token: None,
            update_token: 0,
            fences: Default::default(),
            import_token: None,
            deletion: None,
            is_protected: false,
            config,
        }
    }

    /// Whether the volume may list no snapshot only because its primary has reported none since a controller recovery.
    pub fn are_snapshots_unknown(&self) -> bool {
        let is_reconstructed =
            self.config.volume_id.get_revision().get_generation() < self.config.revision.get_generation();
        let action = self.config.snapshot_operation.map(|operation| operation.action);
        is_reconstructed
            && action == Some(tervol_protocol::SnapshotAction::Synchronize)
            && self.registry.iter_visible_snapshots().next().is_none()
    }

    pub(crate) fn validate_deletion(&self, with_snapshots: bool) -> Result<(), ApiError> {
        let name = self.config.name.to_string();
        let snapshot_count = self.registry.iter_visible_snapshots().count();
        self.validate_unprotected()?;
        if self.is_attached() {
            return Err(ApiError::VolumeAttached { name });
        }
        if snapshot_count > 0 && !with_snapshots {
            return Err(ApiError::VolumeHasSnapshots { name, snapshot_count });
        }
        Ok(())
    }
}

impl Transaction<'_> {
    pub(super) fn create_volume(
        &mut self,
        name: &str,
        size_bytes: u64,
        creation_token: u64,
        servers: &[ServerId],
        revision: Revision,
        import_token: Option<u64>,
    ) -> Option<()> {
        (servers.len() == REPLICA_COUNT).then_some(())?;
        let shard_key = self.state.choose_shard_key(servers);
        let record = self.build_volume(name, size_bytes, creation_token, servers, revision, shard_key)?;
        self.publish_volume(VolumeRecord { import_token, ..record })
    }

    /// Takes the name and the IDs of a new volume, in the pool that all `servers` share. The caller must publish the record.
    pub(super) fn build_volume(
        &mut self,
        name: &str,
        size_bytes: u64,
        creation_token: u64,
        servers: &[ServerId],
        revision: Revision,
        shard_key: ShardKey,
    ) -> Option<VolumeRecord> {
        self.state.can_create_volume(name, size_bytes, servers, revision).then_some(())?;
        let volume_id = VolumeId::new(Revision(self.allocate_global_id()), shard_key);
        let members: Vec<_> =
            servers.iter().map(|id| Member { location: self.allocate_replica(*id), has_vote: true }).collect();
        self.state.volume_ids_by_name.insert(name.to_owned(), volume_id);
        self.log_event(EventKind::VolumeCreated, Some(name), None, format!("size_bytes={size_bytes}"));
        let config = VolumeConfig {
            creation_unix_milliseconds: (self.state.cluster_version >= ClusterVersion::V8)
                .then_some(self.state.unix_milliseconds),
            pool: self.state.get_server_pool(servers[0]).clone(),
            ..VolumeConfig::new(self.state.get_cluster_id(), volume_id, name.to_owned(), size_bytes, members)
        };
        let mut record = VolumeRecord::new(config, creation_token, self.state.revision);
        self.state.retention.name_fences.transfer_fences(&mut record);
        Some(record)
    }

    pub(super) fn delete_volume(&mut self, volume_id: VolumeId, with_snapshots: bool) -> Option<()> {
        self.state.find_live_volume(volume_id)?.validate_deletion(with_snapshots).ok()?;
        if self.state.has_pending_clone(volume_id, None) {
            return None;
        }
        let name = self.state.volumes[&volume_id].config.name.clone();
        self.release_name(&name);
        self.log_event(EventKind::VolumeDeleted, Some(&name), None, format!("volume_id={volume_id}"));
        self.unpublish_volume(volume_id)
    }

    /// Returns the gateways whose grants of exactly this name have ended.
    pub(super) fn release_name(&mut self, name: &str) -> Vec<String> {
        if let Some(record) = self.state.volume_ids_by_name.remove(name).and_then(|id| self.state.volumes.get(&id)) {
            self.state.retention.name_fences.save_fences(record);
            // The request of an abandoned clone starts again.
            if record.find_pending_origin().is_none() {
                self.state.retention.deleted_creations.push_front((name.to_owned(), record.creation_token));
                if self.state.retention.deleted_creations.len() > DELETED_CREATION_CAPACITY
                    && let Some((name, token)) = self.state.retention.deleted_creations.pop_back()
                {
                    self.expire_token(super::TokenScope::Creation(&name), token);
                }
            }
        }
        self.state.last_deletion_revision = Revision(self.allocate_id());
        self.remove_volume_grants(name)
    }

    /// Makes the servers delete the volume's replicas. The revision must already exceed that of its config.
    pub(super) fn unpublish_volume(&mut self, volume_id: VolumeId) -> Option<()> {
        let record = self.remove_volume(volume_id)?;
        self.state.event_log.repairing_volume_ids.remove(&volume_id);
        let has_had_client = record.has_had_snapshot() || record.find_past_holders().is_none_or(|ids| !ids.is_empty());
        let (config, lacks_snapshots) = (record.config, record.registry.snapshots.is_empty());
        if self.state.has_corrected_transitions() && has_had_client {
            let server_ids = config.iter_locations().map(|location| location.server_id).collect();
            let purged_volumes = &mut self.state.retention.purged_volumes;
            purged_volumes.push_front(PurgedVolume {
                name: config.name.get_base_name().into(),
                volume_id,
                server_ids,
                lacks_snapshots,
            });
            purged_volumes.truncate(DELETED_CREATION_CAPACITY);
        }
        let origin = config.origin;
        self.applied.changes.push(VolumeChange { volume_id, previous_config: Some(config) });
        for source_id in origin.map(|origin| origin.volume_id).into_iter().chain([volume_id]) {
            self.release_orphaned_images(source_id);
        }
        Some(())
    }

    pub(super) fn allocate_replica(&mut self, server_id: ServerId) -> ReplicaLocation {
        let replica_id = ReplicaId(self.allocate_id());
        self.state.locate_replica(server_id, replica_id)
    }
}

impl ClusterState {
    pub(super) fn can_create_volume(
        &self,
        name: &str,
        size_bytes: u64,
        servers: &[ServerId],
        revision: Revision,
    ) -> bool {
        let known_servers: BTreeSet<_> = servers.iter().filter(|id| self.servers.contains_key(id)).collect();
        validate_volume(name, size_bytes).is_ok()
            && known_servers.len() == servers.len()
            && revision >= self.last_deletion_revision
            && !self.volume_ids_by_name.contains_key(name)
    }

    /// Newest first.
    pub(crate) fn iter_purged_volumes(&self) -> impl Iterator<Item = &PurgedVolume> {
        self.retention.purged_volumes.iter()
    }

    pub(crate) fn is_creation_deleted(&self, name: &str, token: u64) -> bool {
        self.retention.deleted_creations.contains(&(name.to_owned(), token))
    }

    pub(super) fn locate_replica(&self, server_id: ServerId, replica_id: ReplicaId) -> ReplicaLocation {
        ReplicaLocation { replica_id, server_id, address: self.servers[&server_id].registration.address.clone() }
    }
}
