//! Which volume gets a name after a recovery, and which fences come with it. A guest reconnects by name, so a name that
//! two volumes may have had last goes to neither.

use std::collections::{BTreeMap, BTreeSet};

use tervol_protocol::{TimelinePosition, VolumeId};

use crate::state::{ClusterState, SnapshotRecord, Transaction, VolumeRecord, validate_name};
use tervol_api::{ApiError, EventKind};

/// The unresolved volumes that may have been the last to have each name.
pub(super) type NameClaims = BTreeMap<String, BTreeSet<VolumeId>>;

impl ClusterState {
    pub(super) fn iter_unresolved_ids(&self) -> impl Iterator<Item = VolumeId> {
        self.list_unclaimed_volume_ids().into_iter().filter(|volume_id| self.is_volume_unresolved(*volume_id))
    }

    pub(super) fn collect_name_claims(&self) -> NameClaims {
        let mut claims = BTreeMap::<&str, Vec<(TimelinePosition, VolumeId)>>::new();
        for volume_id in self.iter_unresolved_ids() {
            let evidence = self.collect_evidence(volume_id);
            if !evidence.is_purged() && evidence.may_have_replicas(self) {
                for (name, position) in evidence.collect_names() {
                    // A header of server format 1 has no revision.
                    let revision = position.revision.max(volume_id.get_revision());
                    claims.entry(name).or_default().push((TimelinePosition { revision, ..position }, volume_id));
                }
            }
        }
        let select_latest = |claims: &[(TimelinePosition, VolumeId)]| {
            let is_superseded = |position| {
                claims.iter().any(|(other, _)| *other != position && self.reconstruction.is_ancestor(position, *other))
            };
            claims.iter().filter(|(position, _)| !is_superseded(*position)).map(|(_, volume_id)| *volume_id).collect()
        };
        claims.into_iter().map(|(name, claims)| (name.to_owned(), select_latest(&claims))).collect()
    }

    /// Fails while a server that has not reported may have a volume called `name`, or an unresolved volume has that name.
    pub(crate) fn validate_new_name(&self, name: &str) -> Result<(), ApiError> {
        if self.is_recovery_open() {
            let reason =
                "a volume of an absent server may have this name: when all are recovered, run `tervol recovery finish`";
            return Err(ApiError::ControllerRecoveryRefused { reason: reason.into() });
        }
        self.validate_unreserved_name(name)
    }

    /// Fails unless the absence of `name` from this state proves that no volume has it.
    pub fn validate_absence(&self, name: &str) -> Result<(), ApiError> {
        // Each reconstructed volume has left its name there.
        let is_recovered = self.reconstruction.fenced_names.contains(name);
        self.validate_unreserved_name(name)?;
        if is_recovered { Ok(()) } else { self.validate_new_name(name) }
    }

    /// Iterates over the snapshots of unresolved volumes that the surviving controller has in a group, each with that group's ID.
    pub(crate) fn iter_unresolved_group_members(
        &self,
    ) -> impl Iterator<Item = (u64, (&VolumeRecord, &SnapshotRecord))> {
        self.reconstruction.surviving_volumes.values().flat_map(|record| {
            let snapshots = record.registry.snapshots.iter();
            snapshots.filter_map(move |snapshot| Some((snapshot.group?.group_id, (record, snapshot))))
        })
    }

    /// Fails if an unresolved volume has a snapshot of the group, which would return with it.
    pub fn validate_group_resolved(&self, group_id: u64) -> Result<(), ApiError> {
        let Some((_, (record, _))) = self.iter_unresolved_group_members().find(|(id, _)| *id == group_id) else {
            return Ok(());
        };
        let reason = format!(
            "group_id={group_id} has a snapshot of volume_id={}, which is not reconstructed yet: see `tervol recovery status`",
            record.config.volume_id
        );
        Err(ApiError::ControllerRecoveryRefused { reason })
    }

    /// Fails if an unresolved volume has `name`, because its guest would connect to the wrong volume.
    pub(crate) fn validate_unreserved_name(&self, name: &str) -> Result<(), ApiError> {
        let Some((volume_id, _)) = self.list_unresolved_names().into_iter().find(|(_, other)| other == name) else {
            return Ok(());
        };
        let reason = format!(
            "the name {name:?} belongs to volume_id={volume_id}, which is not reconstructed yet: resolve it first, see \
             `tervol recovery status`"
        );
        Err(ApiError::ControllerRecoveryRefused { reason })
    }
}

impl Transaction<'_> {
    /// `names` are those that the volume may have had last. Returns the name that users know.
    pub(super) fn assign_recovered_name(
        &mut self,
        record: &mut VolumeRecord,
        names: &BTreeSet<String>,
        claims: &NameClaims,
    ) -> String {
        let volume_id = record.config.volume_id;
        let config_name = record.config.name.clone();
        let mut name = config_name.to_string();
        if let Some(former_name) =
            config_name.find_former_name().filter(|name| names.len() == 1 && validate_name(name).is_ok())
        {
            record.mark_deleted(former_name, self.recover_retention(&config_name), Vec::new());
            return former_name.to_owned();
        }
        let reconstruction = &mut self.state.reconstruction;
        for name in names {
            if claims.get(name).is_some_and(|ids| ids.contains(&volume_id) && ids.len().max(names.len()) > 1) {
                reconstruction.contested_names.insert(name.clone());
                reconstruction.attach_only_names.insert(name.clone());
            }
        }
        let is_withheld = names.len() > 1
            || reconstruction.contested_names.contains(&name)
            || claims.get(&name).is_some_and(|ids| !ids.contains(&volume_id))
            || self.state.volume_ids_by_name.contains_key(&name)
            || validate_name(&name).is_err();
        if is_withheld {
            let detail =
                format!("volume_id={volume_id} does not get its name, because it is not proved to have had it last");
            self.log_event(EventKind::ControllerRecovery, Some(&name), None, detail);
            while names.contains(&name) || self.state.volume_ids_by_name.contains_key(&name) {
                name = format!("recovered-{}", self.allocate_id());
            }
        }
        self.state.volume_ids_by_name.insert(name.clone(), volume_id);
        record.config.name = name.as_str().into();
        name
    }

    /// Keeps the guest of a volume that is about to be accepted or discarded from reconnecting to older or other data.
    pub(super) fn fence_unresolved_names(&mut self, volume_id: VolumeId) {
        let state = &mut *self.state;
        let evidence = state.collect_evidence(volume_id);
        if state.is_volume_unresolved(volume_id) && !evidence.is_purged() {
            let names = evidence.collect_names().into_iter().map(|(name, _)| name.to_string());
            let free_names = Vec::from_iter(names.filter(|name| !state.volume_ids_by_name.contains_key(name)));
            state.reconstruction.attach_only_names.extend(free_names);
        }
    }

    /// A volume takes the lost fences of an earlier one with its name.
    pub(in crate::state) fn inherit_recovered_name(&mut self, record: &mut VolumeRecord) {
        let reconstruction = &self.state.reconstruction;
        if [&reconstruction.fenced_names, &reconstruction.attach_only_names]
            .iter()
            .any(|names| names.contains(record.config.name.as_str()))
        {
            record.fences.mark_lost();
        }
    }
}
