//! Degraded volumes precede all moves: no move has a session while one of its servers has a `repair_count`.

use tervol_protocol::{ServerId, VolumeId};

use super::{VolumeReconciler, VolumeTracker};
use crate::Command;
use crate::leader::admission_queue::Candidate;
use crate::leader::context::LeaderContext;
use crate::leader::view::VolumeView;

/// Returns the target and the in-sync members of the running, proposed or queued session of a degraded volume.
fn find_repair_servers(
    view: &VolumeView,
    tracker: &VolumeTracker,
    candidate: Option<Candidate>,
) -> Option<Vec<ServerId>> {
    let next_id = match tracker.pending.as_ref().map(|pending| &pending.command) {
        Some(Command::StartSession { replica_id, .. }) => Some(*replica_id),
        _ => candidate.map(|candidate| candidate.replica_id),
    };
    let mut learners = view.config.learners.iter().filter(|_| view.config.retiring_member.is_none());
    let learner =
        learners.find(|learner| learner.session_id.is_some() || Some(learner.location.replica_id) == next_id)?;
    let members = view.config.members.iter().filter(|member| view.is_in_sync(member)).map(|member| &member.location);
    let server_ids = members.chain([&learner.location]).map(|location| location.server_id);
    tracker.repair.has_precedence(learner).then(|| server_ids.collect())
}

impl VolumeReconciler {
    /// `candidate` is the volume's learner that waits for a slot.
    pub(super) fn update_repair_counts(
        &mut self,
        context: &mut LeaderContext,
        volume_id: VolumeId,
        candidate: Option<Candidate>,
    ) {
        let Some(tracker) = self.trackers.get_mut(&volume_id) else { return };
        let view =
            context.state.get_volumes().get(&volume_id).map(|record| context.observe_cluster().build_view(record));
        let server_ids = view.and_then(|view| find_repair_servers(&view, tracker, candidate)).unwrap_or_default();
        let previous_ids = std::mem::replace(&mut tracker.repair_server_ids, server_ids.clone());
        let additions = server_ids.iter().filter(|id| !previous_ids.contains(id)).map(|id| (*id, 1));
        let removals = previous_ids.iter().filter(|id| !server_ids.contains(id)).map(|id| (*id, -1));
        for (server_id, change) in additions.chain(removals) {
            let repair_count = context.servers.get_repair_count_mut(server_id);
            let had_repairs = *repair_count > 0;
            *repair_count = repair_count.strict_add_signed(change);
            if had_repairs != (*repair_count > 0) {
                let is_moving = |id: &VolumeId| context.state.get_volumes()[id].config.retiring_member.is_some();
                let volume_ids = context.state.get_servers()[&server_id].load.volumes.iter().copied();
                self.mark_volumes_dirty(volume_ids.filter(is_moving));
            }
        }
    }
}
