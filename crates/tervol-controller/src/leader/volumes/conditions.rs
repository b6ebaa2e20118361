//! Derives the entries of the `ConditionIndex` from the trackers.

use std::cell::Ref;
use std::cmp::Reverse;
use std::collections::BTreeSet;

use tervol_protocol::{REPLICA_COUNT, VolumeId};

use super::VolumeReconciler;
use crate::leader::conditions::{Condition, ConditionIndex, RepairStage};
use crate::leader::view::{ClusterView, VolumeView};
use tervol_api::Health;

impl VolumeReconciler {
    /// The entries are those of the last [`Self::refresh_conditions`].
    pub fn get_conditions(&self) -> Ref<'_, ConditionIndex> {
        self.conditions.borrow()
    }

    /// Makes every entry current.
    pub fn refresh_conditions(&self, cluster: ClusterView) {
        let conditions = &mut *self.conditions.borrow_mut();

        for volume_id in conditions.take_stale_volumes(cluster) {
            let entry = cluster.state.find_live_volume(volume_id).and_then(|record| {
                let view = cluster.build_view(record);
                Some((self.compute_condition(&view)?, record.config.size_bytes))
            });
            conditions.set_entry(volume_id, entry);
        }
    }

    /// Returns the volumes that lack a replica, and for which no server qualifies as a target.
    pub fn list_blocked_volumes(&self, cluster: ClusterView) -> BTreeSet<VolumeId> {
        let has_error =
            |id: &&VolumeId| self.find_tracker(**id).is_some_and(|tracker| tracker.repair.placement_error.is_some());
        let unsettled_ids = cluster.state.get_unsettled_volumes().iter().filter(has_error);
        // A volume that keeps an absent member has a settled config.
        self.refresh_conditions(cluster);
        let conditions = self.conditions.borrow();
        let groups = conditions.groups.iter().filter(|(condition, _)| condition.stage == RepairStage::Blocked);
        unsettled_ids.chain(groups.flat_map(|(_, group)| &group.volume_ids)).copied().collect()
    }

    fn compute_condition(&self, view: &VolumeView) -> Option<Condition> {
        let volume_id = view.config.volume_id;
        let in_sync_count = view.count_in_sync();
        // No client has been told yet that the volume exists.
        let is_being_created = view.config.is_new
            && in_sync_count == REPLICA_COUNT
            && self.find_tracker(volume_id).is_none_or(|tracker| !tracker.is_first_election_overdue(view));
        let health = match is_being_created {
            true if view.has_unverified_member() => Health::Verifying,
            true => Health::Healthy,
            false => view.compute_health(),
        };
        let is_incomplete = view.state.has_running_import(view.record);
        let stage = if view.config.learners.iter().any(|learner| learner.session_id.is_some()) {
            RepairStage::Rebuilding
        } else if health == Health::Healthy {
            is_incomplete.then_some(RepairStage::Complete)?
        } else if self.admission_queue.contains(volume_id) {
            RepairStage::Queued
        } else if self.trackers.get(&volume_id).is_some_and(|tracker| tracker.repair.placement_error.is_some()) {
            RepairStage::Blocked
        } else if in_sync_count + usize::from(view.has_replaying_member()) < REPLICA_COUNT {
            RepairStage::Waiting
        } else {
            RepairStage::Complete
        };
        Some(Condition {
            health: Reverse(health),
            is_out_of_space: Reverse(view.is_out_of_space()),
            stage,
            in_sync_count,
            is_incomplete,
            has_shared_host: view.has_shared_host(),
            has_held_regions: !view.config.held_regions.is_empty(),
            has_replaying_member: view.has_replaying_member(),
            has_unverified_member: view.has_unverified_member(),
        })
    }
}
