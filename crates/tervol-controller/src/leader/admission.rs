//! Starts rebuild sessions within the slots of their sources and targets.

use tervol_protocol::{Timestamp, VolumeId};

use super::Leader;
use super::admission_queue::Candidate;
use super::servers::Resource;
use crate::api::BaseSource;
use crate::{ClusterState, Command};

impl Leader {
    pub(super) fn admit_rebuilds(&mut self, now: Timestamp, state: &ClusterState) {
        let mut queue = self.admission_queue.list_due_candidates(state);
        let get_priority = |candidate: &Candidate| (candidate.survivor_count, !candidate.is_catch_up);
        queue.sort_by_key(|(_, candidate)| get_priority(candidate));
        for group in queue.chunk_by(|left, right| get_priority(&left.1) == get_priority(&right.1)) {
            // A primary hashes what it reads for the base lane, so a backup as the source costs one more read of each byte.
            let mut waiting = group.to_vec();
            waiting.retain(|(volume_id, candidate)| !self.admit_candidate(now, state, *volume_id, candidate, false));
            for (volume_id, candidate) in waiting.iter() {
                self.admit_candidate(now, state, *volume_id, candidate, true);
            }
        }
    }

    /// Returns whether a session was proposed. Without `is_primary_full`, the primary must have a free slot.
    fn admit_candidate(
        &mut self,
        now: Timestamp,
        state: &ClusterState,
        volume_id: VolumeId,
        candidate: &Candidate,
        is_primary_full: bool,
    ) -> bool {
        let Candidate { survivor_count, config_version, replica_id, primary, backups, target, is_preempting, .. } =
            *candidate;
        let limits = state.get_limits();
        // Guest I/O waits while there is one survivor, so such a volume must not queue behind ordinary rebuilds.
        // A planned move leaves half of the slots to the repair of a failure.
        let has_slot = |used_count: u64, slots: Option<u32>| {
            slots.map(u64::from).is_none_or(|slots| match survivor_count {
                0 | 1 => used_count < slots * 2,
                2 => used_count < slots,
                _ => used_count < slots.div_ceil(2),
            })
        };
        let count_reserved = |server_id, resource| self.servers.get_observation(server_id).get_reserved_count(resource);
        let count_sources = |id| state.get_servers()[&id].load.source_count + count_reserved(id, Resource::SourceSlot);
        let target_count =
            state.get_servers()[&target].load.target_count + count_reserved(target, Resource::TargetSlot);
        if !has_slot(target_count, limits.target_slots)
            || !(is_primary_full || is_preempting || has_slot(count_sources(primary), limits.source_slots))
        {
            return false;
        }
        // An idle backup is worth the extra read, because the rebuild then shares no link.
        let backup = backups.into_iter().flatten().min_by_key(|backup| count_sources(backup.1)).filter(|backup| {
            let is_better = match limits.base_source {
                BaseSource::Auto => is_primary_full || count_sources(backup.1) == 0 && count_sources(primary) > 0,
                BaseSource::Primary => false,
                BaseSource::Backup => true,
            };
            is_better && has_slot(count_sources(backup.1), limits.source_slots)
        });
        if is_primary_full && backup.is_none() {
            return false;
        }
        self.admission_queue.set_candidate(volume_id, None);
        let command =
            Command::StartSession { volume_id, config_version, replica_id, source: backup.map(|backup| backup.0) };
        let source = backup.map_or(primary, |backup| backup.1);
        self.propose_for_volume(
            now,
            volume_id,
            command,
            vec![(source, Resource::SourceSlot), (target, Resource::TargetSlot)],
        );
        true
    }
}
