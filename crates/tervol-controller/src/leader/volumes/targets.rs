//! Balances the targets of the rebuilds that start together, because the busiest target ends last.
//!
//! The last volumes of a batch often have replicas on the least busy targets. So each volume chooses again, knowing the
//! choices of all others, until none has a better target.

use tervol_protocol::VolumeId;

use super::VolumeReconciler;
use crate::Command;
use crate::leader::context::LeaderContext;
use crate::leader::repair::RepairStep;

/// Bounds the placements of one call, and separately their revisions.
pub(super) const MAX_BATCH_SIZE: usize = 4096;

impl VolumeReconciler {
    /// Moves `unproposed_placements` to the outbox.
    pub(super) fn propose_placements(&mut self, context: &mut LeaderContext) {
        let volume_ids = std::mem::take(&mut self.unproposed_placements);
        // The last volume has chosen with full knowledge.
        let mut final_count = 1;
        for volume_id in volume_ids.iter().cycle().take(MAX_BATCH_SIZE) {
            if final_count >= volume_ids.len() {
                break;
            }
            let is_changed = self.revise_placement(context, *volume_id);
            final_count = if is_changed { 1 } else { final_count + 1 };
        }
        for volume_id in volume_ids {
            let pending = self.trackers[&volume_id].pending.as_ref().expect("the placement is pending");
            context.outbox.propose(pending.command.clone());
        }
    }

    /// Returns whether the target has changed.
    fn revise_placement(&mut self, context: &mut LeaderContext, volume_id: VolumeId) -> bool {
        let mut pending = self.trackers.entry(volume_id).or_default().pending.take().expect("the placement is pending");
        context.servers.release(&pending.reservations);
        self.update_claims(context, volume_id);
        let view = context.observe_cluster().build_view(&context.state.get_volumes()[&volume_id]);
        let tracker = self.trackers.entry(volume_id).or_default();
        let mut is_changed = false;
        if let Some(RepairStep::Propose(command @ Command::PlaceLearner { .. }, reservations)) =
            tracker.repair.choose_step(&view)
        {
            is_changed = command != pending.command;
            (pending.command, pending.reservations) = (command, reservations);
        }
        context.servers.reserve(&pending.reservations);
        tracker.pending = Some(pending);
        self.update_claims(context, volume_id);
        is_changed
    }
}
