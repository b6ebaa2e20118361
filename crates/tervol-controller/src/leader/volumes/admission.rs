//! Starts rebuild sessions within the slots of their sources and targets.

use tervol_protocol::VolumeId;

use super::VolumeReconciler;
use super::image_sessions::find_shared_image;
use crate::Command;
use crate::leader::admission_queue::Candidate;
use crate::leader::context::LeaderContext;
use crate::leader::servers::Resource;
use tervol_api::BaseSource;

impl VolumeReconciler {
    pub fn admit_rebuilds(&mut self, context: &mut LeaderContext) {
        let mut queue = self.admission_queue.list_due_candidates(context.state);
        let get_priority = |(_, candidate): &(VolumeId, Candidate)| {
            (candidate.survivor_count > 1, !candidate.has_priority, candidate.survivor_count, !candidate.is_catch_up)
        };
        queue.sort_by_cached_key(get_priority);
        for group in queue.chunk_by(|left, right| get_priority(left) == get_priority(right)) {
            // A primary hashes what it reads for the base lane, so a backup as the source costs one more read of each byte.
            let mut waiting = group.to_vec();
            waiting.retain(|(volume_id, candidate)| !self.admit_candidate(context, *volume_id, candidate, false));
            for (volume_id, candidate) in waiting.iter() {
                self.admit_candidate(context, *volume_id, candidate, true);
            }
        }
    }

    /// Returns whether a session was proposed. Without `is_primary_full`, the primary must have a free slot.
    fn admit_candidate(
        &mut self,
        context: &mut LeaderContext,
        volume_id: VolumeId,
        candidate: &Candidate,
        is_primary_full: bool,
    ) -> bool {
        let Candidate { survivor_count, config_version, replica_id, primary, backups, target, is_preempting, .. } =
            *candidate;
        let limits = context.state.get_limits();
        // Guest I/O waits while there is one survivor, so such a volume must not queue behind ordinary rebuilds.
        // The operator's priority adds one slot. A planned move leaves half of the slots to the repair of a failure.
        let has_slot = |used_count: u64, slots: Option<u32>| {
            slots.map(u64::from).is_none_or(|slots| match survivor_count {
                0 | 1 => used_count < slots * 2,
                _ if candidate.has_priority => used_count <= slots,
                2 => used_count < slots,
                _ => used_count < slots.div_ceil(2),
            })
        };
        let count_reserved =
            |server_id, resource| context.servers.get_observation(server_id).get_reserved_count(resource);
        let state = context.state;
        let count_sources = |id| {
            let session_count = state.get_servers()[&id].load.source_count + count_reserved(id, Resource::SourceSlot);
            session_count.saturating_sub(self.image_sessions.count_shared_sources(state, id))
        };
        let target_count =
            state.get_servers()[&target].load.target_count + count_reserved(target, Resource::TargetSlot);
        let target_count = target_count.saturating_sub(self.image_sessions.count_shared_targets(state, target));
        let image_id = find_shared_image(state, context.servers, volume_id, candidate);
        let shares_slot = image_id.is_some_and(|image_id| self.image_sessions.can_join(state, target, image_id));
        let has_slot = |used_count, slots| shares_slot || has_slot(used_count, slots);
        if !has_slot(target_count, limits.target_slots)
            || !(is_primary_full || is_preempting || has_slot(count_sources(primary), limits.source_slots))
        {
            return false;
        }
        // A much less busy backup is worth the extra read, because the rebuild then shares a link with less traffic.
        let performance = &context.servers.performance;
        let prompt_backups = backups.into_iter().flatten().filter(|backup| !performance.is_slow(backup.1));
        let backup =
            prompt_backups.min_by_key(|backup| (count_sources(backup.1), performance.get_guest_rate(backup.1)));
        let backup = backup.filter(|backup| {
            let is_better = match limits.base_source {
                BaseSource::Auto if is_primary_full || performance.is_slow(primary) => true,
                BaseSource::Auto if performance.is_much_busier(backup.1, primary) => false,
                BaseSource::Auto => {
                    count_sources(backup.1)
                        < count_sources(primary) + u64::from(performance.is_much_busier(primary, backup.1))
                }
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
        self.image_sessions.record_admission(state, volume_id, candidate, source, image_id);
        self.propose_for_volume(
            context,
            volume_id,
            command,
            vec![(source, Resource::SourceSlot), (target, Resource::TargetSlot)],
        );
        true
    }
}
