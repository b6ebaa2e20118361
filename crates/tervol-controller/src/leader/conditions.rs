//! An index of the volumes that need attention, so that the cost of a status does not grow with an outage.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::{FxHashMap, FxHashSet};
use tervol_protocol::{ServerId, VolumeId};

use super::view::ClusterView;
use tervol_api::Health;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum RepairStage {
    Rebuilding,
    /// No server qualifies for a new replica.
    Blocked,
    /// The volume waits for a rebuild slot.
    Queued,
    /// The volume waits for a server or for `replacement_delay`.
    Waiting,
    /// The volume has all its replicas, or lacks only a replay.
    Complete,
}

/// The state of a volume that is not healthy, is rebuilding or is incomplete. The most urgent is the least.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Condition {
    pub health: Reverse<Health>,
    pub is_out_of_space: Reverse<bool>,
    pub stage: RepairStage,
    pub in_sync_count: usize,
    pub is_incomplete: bool,
    pub has_shared_host: bool,
    pub has_held_regions: bool,
    pub has_replaying_member: bool,
    pub has_unverified_member: bool,
}

#[derive(Default)]
pub(super) struct VolumeGroup {
    pub volume_ids: BTreeSet<VolumeId>,
    pub size_bytes: u64,
}

/// An entry is current unless its volume is stale, or a server of it differs from `offline_servers`.
#[derive(Default)]
pub(super) struct ConditionIndex {
    /// The condition of each volume, and what it adds to `VolumeGroup::size_bytes`.
    entries: FxHashMap<VolumeId, (Condition, u64)>,
    /// No group is empty.
    pub groups: BTreeMap<Condition, VolumeGroup>,
    /// The servers that were offline at the last refresh. A server that a new leader has not heard yet makes no volume dirty.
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

    /// Returns the volumes whose entries may be outdated. The caller must set each of them.
    pub fn take_stale_volumes(&mut self, cluster: ClusterView) -> Vec<VolumeId> {
        let servers = cluster.state.get_servers().keys().zip(cluster.servers.iter_observations());
        let offline_servers: BTreeSet<_> =
            servers.filter(|(_, server)| !server.is_online()).map(|(server_id, _)| *server_id).collect();
        let changed_servers = self.offline_servers.symmetric_difference(&offline_servers);
        let mut volume_ids = Vec::from_iter(std::mem::take(&mut self.stale_volumes));
        volume_ids.extend(changed_servers.flat_map(|server_id| &cluster.state.get_servers()[server_id].load.volumes));
        self.offline_servers = offline_servers;
        volume_ids.sort_unstable();
        volume_ids.dedup();
        volume_ids
    }

    pub fn set_entry(&mut self, volume_id: VolumeId, entry: Option<(Condition, u64)>) {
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
