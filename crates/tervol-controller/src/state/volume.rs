//! Creation and deletion of volumes.

use std::collections::{BTreeSet, VecDeque};

use tervol_protocol::{
    BLOCK_BYTES, MAX_VOLUME_BYTES, Member, REPLICA_COUNT, ReplicaId, ReplicaLocation, Revision, ServerId, VolumeConfig,
    VolumeId,
};

use super::{ReplicaRecord, Transaction, VolumeChange, VolumeRecord};
use crate::api::{ApiError, EventKind};

const MAX_NAME_LENGTH: usize = 64;

/// Names appear unescaped in URIs and on command lines.
pub(crate) fn validate_name(name: &str) -> Result<(), ApiError> {
    let is_valid = name.len() <= MAX_NAME_LENGTH
        && name.starts_with(|character: char| character.is_ascii_alphanumeric())
        && name.chars().all(|character| character.is_ascii_alphanumeric() || "._-".contains(character));
    is_valid.then_some(()).ok_or_else(|| ApiError::InvalidName { name: name.to_owned() })
}

pub(crate) fn validate_volume(name: &str, size_bytes: u64) -> Result<(), ApiError> {
    validate_name(name)?;
    let is_valid = (1..=MAX_VOLUME_BYTES).contains(&size_bytes) && size_bytes.is_multiple_of(BLOCK_BYTES);
    is_valid.then_some(()).ok_or(ApiError::InvalidSize { size_bytes })
}

impl VolumeRecord {
    pub(crate) fn validate_deletion(&self, with_snapshots: bool) -> Result<(), ApiError> {
        let (name, snapshot_count) = (self.config.name.clone(), self.registry.snapshots.len());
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
    ) -> Option<()> {
        (servers.len() == REPLICA_COUNT).then_some(())?;
        let record = self.build_volume(name, size_bytes, creation_token, servers, revision)?;
        self.publish_volume(record)
    }

    /// Takes the name and the IDs of a new volume. The caller must publish the record.
    pub(super) fn build_volume(
        &mut self,
        name: &str,
        size_bytes: u64,
        creation_token: u64,
        servers: &[ServerId],
        revision: Revision,
    ) -> Option<VolumeRecord> {
        validate_volume(name, size_bytes).ok()?;
        let known_servers: BTreeSet<_> = servers.iter().filter(|id| self.state.servers.contains_key(id)).collect();
        if known_servers.len() != servers.len()
            || revision < self.state.last_deletion_revision
            || self.state.volume_ids_by_name.contains_key(name)
        {
            return None;
        }
        let volume_id = VolumeId(self.allocate_id());
        let members: Vec<_> =
            servers.iter().map(|id| Member { location: self.allocate_replica(*id), has_vote: true }).collect();
        let replica = ReplicaRecord { joined_revision: Some(self.state.revision), ..ReplicaRecord::default() };
        self.state.volume_ids_by_name.insert(name.to_owned(), volume_id);
        self.log_event(EventKind::VolumeCreated, Some(name), None, format!("size_bytes={size_bytes}"));
        Some(VolumeRecord {
            registry: Default::default(),
            creation_token,
            last_elected: None,
            election_cause: None,
            replicas: members.iter().map(|member| (member.location.replica_id, replica)).collect(),
            last_proposal: None,
            logged_refusals: VecDeque::new(),
            attach_requests: VecDeque::new(),
            reserved_gateway: None,
            handoff_gateway: None,
            update_token: 0,
            config: VolumeConfig::new(self.state.get_cluster_id(), volume_id, name.to_owned(), size_bytes, members),
        })
    }

    pub(super) fn delete_volume(&mut self, volume_id: VolumeId, with_snapshots: bool) -> Option<()> {
        self.state.volumes.get(&volume_id)?.validate_deletion(with_snapshots).ok()?;
        if self.state.has_pending_clone(volume_id, None) {
            return None;
        }
        let config = self.remove_volume(volume_id)?.config;
        self.state.volume_ids_by_name.remove(&config.name);
        self.remove_volume_grants(&config.name);
        self.state.last_deletion_revision = Revision(self.allocate_id());
        self.log_event(EventKind::VolumeDeleted, Some(&config.name), None, format!("volume_id={volume_id}"));
        self.applied.changes.push(VolumeChange { volume_id, previous_config: Some(config) });
        Some(())
    }

    pub(super) fn allocate_replica(&mut self, server_id: ServerId) -> ReplicaLocation {
        let address = self.state.servers[&server_id].registration.address.clone();
        ReplicaLocation { replica_id: ReplicaId(self.allocate_id()), server_id, address }
    }
}
