//! An index of the volumes that need attention, so that the cost of a status does not grow with an outage.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::{FxHashMap, FxHashSet};
use tervol_protocol::{REPLICA_COUNT, ServerId, Timestamp, VolumeId};

use super::Leader;
use super::view::VolumeView;
use crate::ClusterState;
use crate::api::Health;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum RepairStage {
    Rebuilding,
    /// No server qualifies for a new replica.
    Blocked,
    /// It waits for a slot.
    Queued,
    /// It waits for a server or for the replacement delay.
    Waiting,
    /// It has all its replicas.
    Complete,
}

/// Of a volume that is not healthy or is rebuilding. The most urgent is the least.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Condition {
    pub health: Reverse<Health>,
    pub stage: RepairStage,
    pub in_sync_count: usize,
}

#[derive(Default)]
pub(super) struct VolumeGroup {
    pub volume_ids: BTreeSet<VolumeId>,
    pub size_bytes: u64,
}

/// An entry is current unless its volume is stale, or a server of it differs from `offline_servers`.
#[derive(Default)]
pub(super) struct ConditionIndex {
    /// With the size that the volume adds to its group.
    entries: FxHashMap<VolumeId, (Condition, u64)>,
    /// No group is empty.
    pub groups: BTreeMap<Condition, VolumeGroup>,
    /// As of the last refresh. A server that a new leader has not heard yet makes no volume dirty.
    offline_servers: BTreeSet<ServerId>,
    stale_volumes: FxHashSet<VolumeId>,
}

impl ConditionIndex {
    pub fn mark_stale(&mut self, volume_id: VolumeId) {
        self.stale_volumes.insert(volume_id);
    }

    pub fn remove_volume(&mut self, volume_id: VolumeId) {
        self.stale_volumes.remove(&volume_id);
        self.set_entry(volume_id, None);
    }

    fn set_entry(&mut self, volume_id: VolumeId, entry: Option<(Condition, u64)>) {
        let previous = match entry {
            Some(entry) => self.entries.insert(volume_id, entry),
            None => self.entries.remove(&volume_id),
        };
        if previous == entry {
            return;
        }
        if let Some((condition, size_bytes)) = previous {
            let group = self.groups.get_mut(&condition).expect("every entry is in its group");
            group.volume_ids.remove(&volume_id);
            group.size_bytes -= size_bytes;
            if group.volume_ids.is_empty() {
                self.groups.remove(&condition);
            }
        }
        if let Some((condition, size_bytes)) = entry {
            let group = self.groups.entry(condition).or_default();
            group.volume_ids.insert(volume_id);
            group.size_bytes += size_bytes;
        }
    }

    pub fn count_volumes(&self, is_counted: impl Fn(&Condition) -> bool) -> usize {
        self.groups.iter().filter(|(condition, _)| is_counted(condition)).map(|(_, group)| group.volume_ids.len()).sum()
    }
}

impl Leader {
    /// Makes every entry current.
    pub(super) fn refresh_conditions(&self, now: Timestamp, state: &ClusterState) {
        let conditions = &mut *self.conditions.borrow_mut();
        let servers = state.get_servers().keys().zip(self.servers.iter_observations());
        let offline_servers: BTreeSet<_> =
            servers.filter(|(_, server)| !server.is_online()).map(|(server_id, _)| *server_id).collect();
        let changed_servers = conditions.offline_servers.symmetric_difference(&offline_servers);
        let mut volume_ids = Vec::from_iter(std::mem::take(&mut conditions.stale_volumes));
        volume_ids.extend(changed_servers.flat_map(|server_id| &state.get_servers()[server_id].load.volumes));
        conditions.offline_servers = offline_servers;
        volume_ids.sort_unstable();
        volume_ids.dedup();
        for volume_id in volume_ids {
            let entry = state.get_volumes().get(&volume_id).and_then(|record| {
                let view = VolumeView::new(now, self.options, state, record, &self.servers);
                Some((self.compute_condition(&view)?, record.config.size_bytes))
            });
            conditions.set_entry(volume_id, entry);
        }
    }

    fn compute_condition(&self, view: &VolumeView) -> Option<Condition> {
        let (volume_id, health, in_sync_count) = (view.config.volume_id, view.compute_health(), view.count_in_sync());
        let stage = if view.config.learners.iter().any(|learner| learner.session_id.is_some()) {
            RepairStage::Rebuilding
        } else if health == Health::Healthy {
            return None;
        } else if self.admission_queue.contains(volume_id) {
            RepairStage::Queued
        } else if self.trackers.get(&volume_id).is_some_and(|tracker| tracker.repair.placement_error.is_some()) {
            RepairStage::Blocked
        } else if in_sync_count < REPLICA_COUNT {
            RepairStage::Waiting
        } else {
            RepairStage::Complete
        };
        Some(Condition { health: Reverse(health), stage, in_sync_count })
    }
}
