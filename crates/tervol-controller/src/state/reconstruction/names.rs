//! Which volume gets a name after a recovery, and which fences and grants come with it.

use std::collections::{BTreeMap, BTreeSet};

use tervol_protocol::VolumeId;

use crate::api::ApiError;
use crate::state::{ClusterState, Transaction, VolumeRecord, parse_deleted_name};

pub(super) type NameOwners = BTreeMap<String, VolumeId>;

impl ClusterState {
    /// Returns the unresolved volume that was the last to have each name. After a restoration, that is not the newest one.
    pub(super) fn collect_name_owners(&self) -> NameOwners {
        let surviving_records = self.reconstruction.surviving_volumes.values();
        let deleted_names: BTreeSet<_> =
            surviving_records.filter_map(|record| parse_deleted_name(&record.config.name)).collect();
        let find_claim = |volume_id: VolumeId| {
            let evidence = self.collect_evidence(volume_id);
            let name = evidence.find_name()?;
            // Restored controllers that lack a purge go on raising the revision of that volume.
            let may_have_data = !self.timelines.has_format_5_rules || evidence.may_have_data(self);
            let revision = evidence.find_name_revision(name).max(volume_id.get_revision());
            // A timeline that the survivor lacks either follows all of its own, or was lost by a restore. In the second
            // case their revisions are not comparable. For `deleted_names`, it may instead be that of restored controllers
            // that lack the deletion, so only the revisions decide.
            let surviving_ids = &self.reconstruction.surviving_timeline_ids;
            let has_unknown_timeline = !surviving_ids.is_empty()
                && !deleted_names.contains(name)
                && evidence.replicas.iter().map(|replica| &replica.entry).any(|entry| {
                    entry.config_revision == revision
                        && entry.timeline_id.0 != 0
                        && !surviving_ids.contains(&entry.timeline_id)
                });
            Some(((may_have_data, revision.get_generation(), has_unknown_timeline, revision), name, volume_id))
        };
        let is_candidate = |volume_id: &VolumeId| {
            self.has_timeline()
                && self.is_volume_unresolved(*volume_id)
                && !self.reconstruction.purged_volume_ids.contains(volume_id)
        };
        let volume_ids = self.list_unclaimed_volume_ids().into_iter();
        let mut claims: Vec<_> = volume_ids.filter(is_candidate).filter_map(find_claim).collect();
        claims.sort_unstable();
        claims.into_iter().map(|(_, name, volume_id)| (name.to_owned(), volume_id)).collect()
    }

    /// Fails if an unresolved volume owns `name`, because its guest would connect to the wrong volume.
    pub(crate) fn validate_unreserved_name(&self, name: &str) -> Result<(), ApiError> {
        let Some(volume_id) = self.collect_name_owners().remove(name) else { return Ok(()) };
        let reason = format!(
            "the name {name:?} belongs to volume_id={volume_id}, which is not reconstructed yet: resolve it first, see \
             `tervol recovery status`"
        );
        Err(ApiError::ControllerRecoveryRefused { reason })
    }
}

impl Transaction<'_> {
    /// A volume takes the lost fences of an earlier one with its name, but not its grants.
    pub(in crate::state) fn inherit_recovered_name(&mut self, record: &mut VolumeRecord) {
        let name = &record.config.name;
        if self.state.reconstruction.fenced_names.contains(name) {
            record.fences.mark_lost();
        }
        if self.state.reconstruction.granted_volume_ids.remove(name).is_some_and(|id| id != record.config.volume_id) {
            self.remove_volume_grants(name);
        }
    }
}
