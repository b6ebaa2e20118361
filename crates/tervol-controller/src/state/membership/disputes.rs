//! Former members whose content differs from the members' although all checksums pass.
//!
//! A rebuild copies the primary's content even if no backup can check it. Two members that agree may therefore have one
//! source, and the former member may have the only right copy. It is then neither overwritten nor removed.

use tervol_protocol::{Member, ReplicaId, Revision, SessionEndReason};

use super::MAX_MISMATCH_COUNT;
use crate::state::{ReplicaRecord, VolumeRecord};

impl ReplicaRecord {
    pub fn was_member(&self) -> bool {
        self.joined_revision.is_some() && !self.is_disk_replaced
    }

    /// Any other learner is removed when it reaches `MAX_MISMATCH_COUNT`.
    pub fn is_disputing(&self) -> bool {
        self.was_member() && self.mismatch_count >= MAX_MISMATCH_COUNT
    }
}

impl VolumeRecord {
    /// Returns whether the member was rebuilt after the learner's creation, or caught up between that and the learner's own
    /// last promotion. Sessions and replicas get their IDs from one counter. Also returns true if a controller recovery has
    /// lost that history.
    fn is_later_copy(&self, member_id: ReplicaId, learner_id: ReplicaId) -> bool {
        let (member, learner) = (&self.replicas[&member_id], &self.replicas[&learner_id]);
        let is_replacement = Some(Revision(member_id.0)) > learner.joined_revision;
        Revision(learner_id.0).get_generation() < self.config.revision.get_generation()
            || member.proof.is_some_and(|proof| proof.session.id.0 > learner_id.0)
                && (is_replacement || member.joined_revision < learner.joined_revision)
    }

    /// Returns the reason to commit for the session of `replica_id`, for which the primary has reported `reason`.
    pub(crate) fn classify_session_end(&self, replica_id: ReplicaId, reason: SessionEndReason) -> SessionEndReason {
        let was_member = self.replicas[&replica_id].was_member();
        let is_later_copy = |member: &Member| self.is_later_copy(member.location.replica_id, replica_id);
        match reason {
            SessionEndReason::DisputedMismatch { regions }
                if !(was_member && self.config.members.iter().any(is_later_copy)) =>
            {
                SessionEndReason::DigestMismatch { regions }
            }
            // Only a session that follows a failed proof compares all members.
            SessionEndReason::UnconfirmedMismatch { regions } if was_member && self.config.has_failed_proof => {
                SessionEndReason::DisputedMismatch { regions }
            }
            reason => reason,
        }
    }
}
