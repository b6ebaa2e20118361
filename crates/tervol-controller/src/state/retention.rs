//! Retention keeps what a deletion or a rollback would destroy, until it is restored or purged.
//!
//! A deleted volume stays replicated under a name that no user can choose. A rollback leaves a hidden snapshot.

use std::collections::{BTreeMap, VecDeque};

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::{GatewayId, Revision, VolumeId, VolumeLifecycle, VolumeName};

use super::{ClusterState, SnapshotCommand, SnapshotCommandKind, SnapshotRecord, Transaction, VolumeRecord};
use tervol_api::{ApiError, EventKind, RetentionSettings};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(super) struct RetentionState {
    #[n(0)]
    pub settings: RetentionSettings,
    /// Counts only the time during which a leader runs, so neither an outage nor a wrong wall clock causes a purge.
    #[n(1)]
    pub(super) clock_seconds: u64,
    /// By retention ID, and therefore oldest first.
    #[n(2)]
    pub(super) volume_ids: BTreeMap<u64, VolumeId>,
    /// The names and creation tokens of the last deleted volumes, newest first. They outlast a purge.
    #[n(3)]
    pub deleted_creations: VecDeque<(String, u64)>,
    #[n(4)]
    pub name_fences: super::fence::NameFences,
    /// The last ones that have had a snapshot or an attachment, newest first. Empty below cluster version 7.
    #[cbor(n(5), default, skip_if = "VecDeque::is_empty")]
    pub purged_volumes: VecDeque<PurgedVolume>,
}

/// Lets a removal of access, or the retry of a deletion, wait for the servers that may still serve the volume.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(crate) struct PurgedVolume {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub volume_id: VolumeId,
    #[n(2)]
    pub server_ids: Vec<tervol_protocol::ServerId>,
    /// Whether it had none at its purge.
    #[cbor(n(3), default, skip_if = "tervol_protocol::encoding::is_default")]
    pub lacks_snapshots: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Retention {
    #[n(0)]
    pub id: u64,
    /// On the retention clock. `None` if only the operator may purge the item.
    #[n(1)]
    pub start_seconds: Option<u64>,
    #[n(2)]
    pub unix_milliseconds: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(crate) struct Deletion {
    #[n(0)]
    pub(super) retention: Retention,
    /// The gateways that had a grant for exactly this volume.
    #[n(1)]
    pub(super) gateways: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, derive_more::Display, Encode, Decode)]
pub enum PurgeCause {
    #[display("requested by the operator")]
    #[n(0)]
    Requested,
    #[display("the retention period has ended")]
    #[n(1)]
    Expired,
    #[display("a server needs the space")]
    #[n(2)]
    LowSpace,
}

/// A deleted volume, or the content of a volume before one rollback.
#[derive(Clone, Copy)]
pub(crate) struct RetainedItem<'a> {
    pub retention: Retention,
    pub record: &'a VolumeRecord,
    /// `None` for a deleted volume.
    pub snapshot: Option<&'a SnapshotRecord>,
}

impl RetentionState {
    pub(super) fn index_volume(&mut self, record: &VolumeRecord) {
        self.volume_ids.extend(record.iter_retained_items().map(|item| (item.retention.id, record.config.volume_id)));
    }

    pub(super) fn unindex_volume(&mut self, record: &VolumeRecord) {
        for item in record.iter_retained_items() {
            self.volume_ids.remove(&item.retention.id);
        }
    }
}

impl VolumeRecord {
    pub fn is_deleted(&self) -> bool {
        self.deletion.is_some()
    }

    pub(super) fn mark_deleted(&mut self, name: &str, retention: Retention, gateways: Vec<String>) {
        self.config.name = VolumeName::new(name, VolumeLifecycle::Deleted { retention_id: retention.id });
        self.config.readers.clear();
        self.deletion = Some(Deletion { retention, gateways });
    }

    /// Iterates oldest first.
    pub(crate) fn iter_retained_items(&self) -> impl Iterator<Item = RetainedItem<'_>> {
        let snapshots = self.registry.snapshots.iter().filter_map(|snapshot| {
            Some(RetainedItem { retention: snapshot.retention?, record: self, snapshot: Some(snapshot) })
        });
        let deletion = self.deletion.as_ref().map(|deletion| deletion.retention);
        snapshots.chain(deletion.map(|retention| RetainedItem { retention, record: self, snapshot: None }))
    }

    pub(super) fn validate_unprotected(&self) -> Result<(), ApiError> {
        if self.is_protected {
            return Err(ApiError::VolumeProtected { name: self.config.name.to_string() });
        }
        Ok(())
    }
}

impl ClusterState {
    pub fn get_retention_settings(&self) -> RetentionSettings {
        self.retention.settings
    }

    pub(crate) fn get_retention_clock(&self) -> u64 {
        self.retention.clock_seconds
    }

    /// Returns `None` if only the operator may purge `item`.
    pub(crate) fn compute_age_seconds(&self, item: &RetainedItem) -> Option<u64> {
        Some(self.retention.clock_seconds - item.retention.start_seconds?)
    }

    /// The content of an unfinished import is not worth keeping.
    pub(crate) fn is_retention_enabled(&self, record: &VolumeRecord) -> bool {
        self.retention.settings.period_seconds > 0 && record.import_token.is_none()
    }

    /// The snapshots of an incomplete volume precede its import.
    pub(crate) fn is_deletion_retained(&self, record: &VolumeRecord) -> bool {
        self.is_retention_enabled(record)
            || self.retention.settings.period_seconds > 0 && !record.registry.snapshots.is_empty()
    }

    /// Returns `None` for a deleted volume too.
    pub(crate) fn find_live_volume(&self, volume_id: VolumeId) -> Option<&VolumeRecord> {
        self.volumes.get(&volume_id).filter(|record| !record.is_deleted())
    }

    pub(crate) fn count_live_volumes(&self) -> usize {
        self.volume_ids_by_name.len()
    }

    pub(crate) fn find_retained_item(&self, retention_id: u64) -> Option<RetainedItem<'_>> {
        let record = &self.volumes[self.retention.volume_ids.get(&retention_id)?];
        record.iter_retained_items().find(|item| item.retention.id == retention_id)
    }

    /// Iterates over the items from `first_id` on, oldest first.
    pub(crate) fn iter_retained_items(&self, first_id: u64) -> impl Iterator<Item = RetainedItem<'_>> {
        self.retention.volume_ids.range(first_id..).filter_map(|(id, _)| self.find_retained_item(*id))
    }

    /// Returns the deleted volumes that were called `name`, and whose restoration would grant them to `gateway_id`.
    pub(crate) fn list_retained_grants(&self, gateway_id: GatewayId, name: &str) -> Vec<VolumeId> {
        let has_grant =
            |record: &&VolumeRecord| {
                record.deletion.as_ref().is_some_and(|deletion| {
                    deletion.gateways.iter().any(|other| GatewayId::from_name(other) == gateway_id)
                }) && record.config.name.find_former_name() == Some(name)
            };
        self.volumes.values().filter(has_grant).map(|record| record.config.volume_id).collect()
    }

    pub(crate) fn validate_restoration(&self, retention_id: u64, name: &str) -> Result<&VolumeRecord, ApiError> {
        super::validate_name(name)?;
        let item = self.find_retained_item(retention_id).filter(|item| item.snapshot.is_none());
        let item = item.ok_or(ApiError::UnknownRetainedItem { retention_id })?;
        if self.volume_ids_by_name.contains_key(name) {
            return Err(ApiError::VolumeExists { name: name.to_owned() });
        }
        self.validate_unreserved_name(name)?;
        Ok(item.record)
    }
}

impl Transaction<'_> {
    pub(super) fn start_retention(&mut self) -> Retention {
        Retention {
            id: self.allocate_id(),
            start_seconds: Some(self.state.retention.clock_seconds),
            unix_milliseconds: self.state.unix_milliseconds,
        }
    }

    /// Continues the retention of a deleted volume after a controller recovery. It has no end, because the lost
    /// controllers may have acknowledged a restoration that reached no server. Its former ID orders it among the others.
    pub(super) fn recover_retention(&mut self, config_name: &VolumeName) -> Retention {
        let retention = self.start_retention();
        let former_id = config_name.find_retention_id();
        let is_free = |id: &u64| *id < retention.id && !self.state.retention.volume_ids.contains_key(id);
        Retention { id: former_id.filter(is_free).unwrap_or(retention.id), start_seconds: None, ..retention }
    }

    pub(super) fn advance_retention_clock(&mut self, clock_seconds: u64) -> Option<()> {
        self.state.retention.clock_seconds = self.state.retention.clock_seconds.max(clock_seconds);
        Some(())
    }

    pub(super) fn set_retention_settings(&mut self, previous_version: u64, settings: RetentionSettings) -> Option<()> {
        (previous_version == self.state.limits_version).then_some(())?;
        self.state.retention.settings = settings;
        self.state.limits_version += 1;
        let detail = format!("retention period_seconds={}", settings.period_seconds);
        self.log_event(EventKind::LimitsChanged, None, None, detail);
        Some(())
    }

    /// `config_revision` keeps a duplicate from deleting the volume again after its restoration.
    pub(super) fn retain_volume(
        &mut self,
        volume_id: VolumeId,
        config_revision: Revision,
        with_snapshots: bool,
    ) -> Option<()> {
        let mut record = self.state.find_live_volume(volume_id)?.clone();
        record.validate_deletion(with_snapshots).ok()?;
        if record.config.revision != config_revision || self.state.has_pending_clone(volume_id, None) {
            return None;
        }
        let name = record.config.name.clone();
        let gateways = self.release_name(&name);
        let retention = self.start_retention();
        record.mark_deleted(&name, retention, gateways);
        let detail = format!("volume_id={volume_id} retention_id={}", retention.id);
        self.log_event(EventKind::VolumeDeleted, Some(&name), None, detail);
        self.publish_volume(record)
    }

    pub(super) fn restore_volume(&mut self, retention_id: u64, name: &str) -> Option<()> {
        let mut record = self.state.validate_restoration(retention_id, name).ok()?.clone();
        let deletion = record.deletion.take()?;
        let volume_id = record.config.volume_id;
        record.config.name = name.into();
        self.state.retention.name_fences.transfer_fences(&mut record);
        self.state.volume_ids_by_name.insert(name.to_owned(), volume_id);
        let detail = format!("volume_id={volume_id} retention_id={retention_id}");
        self.log_event(EventKind::VolumeRestored, Some(name), None, detail);
        self.publish_volume(record);
        for gateway in deletion.gateways {
            self.add_grant(GatewayId::from_name(&gateway), &gateway, name);
        }
        Some(())
    }

    pub(super) fn remove_retained_grants(&mut self, gateway_id: GatewayId, name: &str) -> Option<()> {
        let volume_ids = self.state.list_retained_grants(gateway_id, name);
        for &volume_id in &volume_ids {
            let record = self.state.volumes.get_mut(&volume_id)?;
            let gateways = &mut record.deletion.as_mut()?.gateways;
            let gateway = gateways.extract_if(.., |other| GatewayId::from_name(other) == gateway_id).last()?;
            let detail = format!("gateway={gateway} deleted volume_id={volume_id}");
            self.log_event(EventKind::GrantRemoved, Some(name), None, detail);
        }
        (!volume_ids.is_empty()).then_some(())
    }

    pub(super) fn purge_item(&mut self, retention_id: u64, cause: PurgeCause) -> Option<()> {
        let RetainedItem { record, snapshot, .. } = self.state.find_retained_item(retention_id)?;
        let volume_id = record.config.volume_id;
        let name = record.config.name.get_base_name().to_owned();
        match snapshot {
            Some(snapshot) => {
                let command = SnapshotCommand {
                    kind: SnapshotCommandKind::Delete,
                    snapshot_name: snapshot.name.clone(),
                    content_id: None,
                    token: !retention_id,
                };
                self.start_snapshot_operation(volume_id, record.registry.last_operation_id, &command)?;
            }
            None => {
                self.allocate_id();
                self.unpublish_volume(volume_id)?;
            }
        }
        self.log_event(EventKind::Purged, Some(&name), None, format!("retention_id={retention_id}: {cause}"));
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use tervol_protocol::encoding::decode_tagged_exact;

    use super::*;

    #[test]
    fn decode_purged_volume_without_its_last_field() {
        let volume: PurgedVolume = decode_tagged_exact(b"\x83\x62db\x01\x81\x02").unwrap();
        assert_eq!((volume.name.as_str(), volume.lacks_snapshots), ("db", false));
    }
}
