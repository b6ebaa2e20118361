//! Starts rebuild sessions within the slots of their sources and targets.

use tervol_protocol::{ConfigVersion, ReplicaId, ServerId, Timestamp};

use super::Leader;
use super::servers::Resource;
use crate::{ClusterState, Command};

/// A learner that is ready for a session.
#[derive(Clone, Copy)]
pub(super) struct Candidate {
    pub survivor_count: usize,
    pub is_catch_up: bool,
    pub config_version: ConfigVersion,
    pub replica_id: ReplicaId,
    pub source: ServerId,
    pub target: ServerId,
    /// The candidate replaces a running session, whose source slot it inherits.
    pub is_preempting: bool,
}

impl Leader {
    pub(super) fn admit_rebuilds(&mut self, now: Timestamp, state: &ClusterState) {
        let limits = state.get_limits();
        let mut queue: Vec<_> = self.admission_queue.iter().map(|(id, candidate)| (*id, *candidate)).collect();
        queue.sort_by_key(|(_, candidate)| (candidate.survivor_count, !candidate.is_catch_up));
        for (volume_id, Candidate { survivor_count, config_version, replica_id, source, target, is_preempting, .. }) in
            queue
        {
            // Guest I/O waits while there is one survivor, so such a volume must not queue behind ordinary rebuilds.
            // A planned move leaves half of the slots to the repair of a failure.
            let scale_slots = |slots: u32| match survivor_count {
                0 | 1 => u64::from(slots) * 2,
                2 => u64::from(slots),
                _ => u64::from(slots).div_ceil(2),
            };
            let has_slot = |server_id, resource, used_count: u64, slots: Option<u32>| {
                let used_count = used_count + self.servers.get_observation(server_id).get_reserved_count(resource);
                slots.is_none_or(|slots| used_count < scale_slots(slots))
            };
            let (source_load, target_load) = (&state.get_servers()[&source].load, &state.get_servers()[&target].load);
            if (is_preempting || has_slot(source, Resource::SourceSlot, source_load.source_count, limits.source_slots))
                && has_slot(target, Resource::TargetSlot, target_load.target_count, limits.target_slots)
            {
                self.admission_queue.remove(&volume_id);
                let command = Command::StartSession { volume_id, config_version, replica_id };
                let reservations = vec![(source, Resource::SourceSlot), (target, Resource::TargetSlot)];
                self.propose_for_volume(now, volume_id, command, reservations);
            }
        }
    }
}
