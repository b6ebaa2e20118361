//! Finds the learners whose copy of an image a clone's learner could inherit.

use tervol_protocol::{ReplicaId, Session};

use super::VolumeReconciler;
use crate::VolumeRecord;
use crate::leader::admission_queue::Candidate;
use crate::leader::image_wait::ImageCopy;
use crate::leader::images::Image;
use crate::leader::view::VolumeView;

impl VolumeReconciler {
    /// Returns the copies from which the candidate could inherit its image once they are complete, in their order.
    pub fn list_image_copies(&self, view: &VolumeView, candidate: &Candidate) -> Vec<ImageCopy> {
        // Only an empty replica can inherit. Former members with data read their image together.
        let space = view.servers.get_observation(candidate.target).space.find_replica(view.config.volume_id);
        let has_data = candidate.is_catch_up && space.is_some_and(|space| space.get_copy_bytes() > 0);
        let image = Image::find_inheritable(view.state, view.servers, view.record)
            .filter(|image| !has_data && !image.is_held_by(candidate.target));
        let learners =
            image.iter().flat_map(|image| image.list_earlier_learners(candidate.target, Some(candidate.replica_id)));
        let observe_copy = |(record, replica_id): (&VolumeRecord, ReplicaId)| {
            let other_view = VolumeView::new(view.now, view.timeouts, view.state, record, view.servers);
            let volume_id = record.config.volume_id;
            let session_id = record.config.find_learner(replica_id).and_then(|learner| learner.session_id);
            let session = session_id.map(|id| Session { epoch: record.config.epoch, id });
            // Guest I/O waits while there is one survivor, so such a volume does not wait for a less urgent one's turn.
            let is_less_urgent = candidate.survivor_count < 2 && other_view.count_in_sync() >= 2;
            // An election among two members is short.
            let is_unavailable = !other_view.is_primary_online() && other_view.count_in_sync() < 2;
            if is_unavailable || is_less_urgent && session.is_none() {
                return None;
            }
            let progress = session.and_then(|session| self.trackers.get(&volume_id)?.repair.find_progress(session));
            let completed_bytes = progress.map_or(0, |progress| progress.report.state.completed_bytes);
            Some(ImageCopy {
                replica_id,
                session,
                completed_bytes,
                is_queued: self.admission_queue.contains(volume_id),
            })
        };
        learners.filter_map(observe_copy).collect()
    }
}
