//! Which volume gets a name after a recovery, and which fences and grants come with it.

use std::collections::{BTreeMap, BTreeSet};

use tervol_protocol::{Revision, TimelineId, VolumeId};

use crate::api::{ApiError, EventKind, UnclaimedVolume};
use crate::state::{ClusterState, Transaction, VolumeRecord, parse_deleted_name};

pub(super) type NameOwners = BTreeMap<String, NameOwner>;

pub(super) struct NameOwner {
    pub volume_id: VolumeId,
    /// All volumes with the name, if `volume_id` may not have been the last. Otherwise empty.
    ambiguous_ids: Vec<VolumeId>,
}

/// The greatest claim to a name is the latest.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct NameClaim<'a> {
    name: &'a str,
    may_have_data: bool,
    generation: u64,
    has_unknown_timeline: bool,
    revision: Revision,
    volume_id: VolumeId,
    /// That of `revision`. `None` in older formats.
    timeline_id: Option<TimelineId>,
}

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
            let may_have_data = evidence.may_have_data(self);
            let revision = evidence.find_name_revision(name).max(volume_id.get_revision());
            // A timeline that the survivor lacks either follows all of its own, or was lost by a restore. In the second
            // case their revisions are not comparable. For `deleted_names`, it may instead be that of restored controllers
            // that lack the deletion, so only the revisions decide.
            let has_unknown_timeline = !deleted_names.contains(name)
                && evidence.replicas.iter().map(|replica| &replica.entry).any(|entry| {
                    entry.config_revision == revision
                        && self.reconstruction.is_unknown_to_survivor(entry.timeline_id, revision)
                });
            let (generation, timeline_id) = (revision.get_generation(), evidence.find_timeline_id(revision));
            Some(NameClaim { name, may_have_data, generation, has_unknown_timeline, revision, volume_id, timeline_id })
        };
        let is_candidate = |volume_id: &VolumeId| {
            self.has_timeline()
                && self.is_volume_unresolved(*volume_id)
                && !self.reconstruction.purged_volume_ids.contains(volume_id)
        };
        let volume_ids = self.list_unclaimed_volume_ids().into_iter();
        let mut claims: Vec<_> = volume_ids.filter(is_candidate).filter_map(find_claim).collect();
        claims.sort_unstable();
        let find_owner = |claims: &[NameClaim]| {
            let (last, others) = claims.split_last()?;
            let is_ambiguous = others.iter().any(|other| self.is_order_ambiguous(other, last));
            let ambiguous_ids = claims.iter().filter(|_| is_ambiguous).map(|claim| claim.volume_id).collect();
            Some((last.name.to_owned(), NameOwner { volume_id: last.volume_id, ambiguous_ids }))
        };
        claims.chunk_by(|left, right| left.name == right.name).filter_map(find_owner).collect()
    }

    /// Returns whether `higher` may outrank `lower` only because a restore of the controllers separates their timelines.
    fn is_order_ambiguous(&self, lower: &NameClaim, higher: &NameClaim) -> bool {
        let reconstruction = &self.reconstruction;
        let (Some(lower_id), Some(higher_id)) = (lower.timeline_id, higher.timeline_id) else { return false };
        let is_ranked_by_revision = lower.may_have_data
            && (lower.generation, lower.has_unknown_timeline) == (higher.generation, higher.has_unknown_timeline);
        let has_one_history = lower_id == higher_id
            || reconstruction.is_known_to_survivor(lower_id, lower.revision)
                && reconstruction.is_known_to_survivor(higher_id, higher.revision);
        let evidence = self.collect_evidence(lower.volume_id);
        // A volume whose name was reused has usually left at most one replica.
        let is_lower_deleted = (reconstruction.surviving_volumes.get(&lower.volume_id))
            .is_some_and(|record| record.deletion.is_some())
            || evidence.replicas.len() < 2
                && (higher.volume_id.get_revision() > lower.revision
                    || self.servers.keys().all(|server_id| !self.is_inventory_required(*server_id)));
        reconstruction.timeline_checks.is_some() && is_ranked_by_revision && !has_one_history && !is_lower_deleted
    }

    /// Fails if an unresolved volume owns `name`, because its guest would connect to the wrong volume.
    pub(crate) fn validate_unreserved_name(&self, name: &str) -> Result<(), ApiError> {
        let Some(NameOwner { volume_id, .. }) = self.collect_name_owners().remove(name) else { return Ok(()) };
        let reason = format!(
            "the name {name:?} belongs to volume_id={volume_id}, which is not reconstructed yet: resolve it first, see \
             `tervol recovery status`"
        );
        Err(ApiError::ControllerRecoveryRefused { reason })
    }
}

impl Transaction<'_> {
    /// Returns whether the volume must not get `name`. The other volumes with that name then cannot get it later either.
    pub(super) fn withhold_ambiguous_name(&mut self, volume_id: VolumeId, name: &str, owners: &NameOwners) -> bool {
        let reconstruction = &mut self.state.reconstruction;
        let Some(checks) = &mut reconstruction.timeline_checks else { return false };
        checks.ambiguous_volume_ids.extend(owners.get(name).into_iter().flat_map(|owner| &owner.ambiguous_ids));
        if !checks.ambiguous_volume_ids.contains(&volume_id) {
            return false;
        }
        reconstruction.fenced_names.insert(name.to_owned());
        let detail = format!(
            "volume_id={volume_id} does not get its name, because another volume had it in a timeline of unknown order"
        );
        self.log_event(EventKind::ControllerRecovery, Some(name), None, detail);
        true
    }

    /// Keeps the guest of a volume that is about to be discarded from reconnecting to the next volume with its name.
    pub(super) fn fence_unresolved_name(&mut self, volume_id: VolumeId) {
        let state = &mut *self.state;
        if let Ok(UnclaimedVolume { name, .. }) = state.describe_unclaimed_volume(volume_id)
            && state.is_volume_unresolved(volume_id)
            && !state.reconstruction.purged_volume_ids.contains(&volume_id)
            && !state.volume_ids_by_name.contains_key(&name)
        {
            state.retention.name_fences.add_fences(&name, &state.reconstruction.admitted_gateways);
            state.reconstruction.fenced_names.insert(name);
        }
    }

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
