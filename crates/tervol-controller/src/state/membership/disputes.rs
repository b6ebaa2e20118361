//! Former members whose content differs from the members' although all checksums pass.
//!
//! A rebuild copies the primary's content even if no backup can check it. Two members that agree may therefore have one
//! source, and the former member may have the only right copy. It is then neither overwritten nor removed.

use tervol_protocol::{
    Dispute, Member, Proof, ProofTag, REGION_BYTES, REPLICA_COUNT, ReplicaId, Revision, SessionEndReason, VolumeId,
};

use super::MAX_MISMATCH_COUNT;
use crate::api::EventKind;
use crate::state::{ClusterState, ReplicaRecord, Transaction, VolumeRecord};

const MAX_LOGGED_RANGE_COUNT: usize = 8;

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
        // The first members of a volume have consecutive IDs. A catch-up does not make a replacement independent.
        let is_replacement =
            Some(Revision(member_id.0)) > learner.joined_revision || member_id.0 >= learner_id.0 + REPLICA_COUNT as u64;
        Revision(learner_id.0).get_generation() < self.config.revision.get_generation()
            || member.proof.is_some_and(|proof| proof.session.id.0 > learner_id.0)
                && (is_replacement || member.joined_revision < learner.joined_revision)
    }

    /// Returns whether `replica_id` is one of the first members, or two members have confirmed all that it has copied.
    fn is_independent(&self, replica_id: ReplicaId) -> bool {
        let has_history = Revision(replica_id.0).get_generation() == self.config.revision.get_generation();
        let replica = self.replicas.get(&replica_id).filter(|replica| replica.was_member());
        replica.is_some_and(|replica| replica.proof.map_or(has_history, |proof| proof.has_tag(ProofTag::Independent)))
    }

    fn is_unwitnessed_copy(&self, member_id: ReplicaId, learner_id: ReplicaId) -> bool {
        let is_witnessed = self.replicas[&member_id].proof.is_some_and(|proof| proof.has_tag(ProofTag::Independent));
        !is_witnessed && self.is_later_copy(member_id, learner_id)
    }

    /// Returns the proof to commit for a promotion that the primary has proposed with `proof`.
    pub(crate) fn classify_proof(&self, proof: Proof) -> Proof {
        let is_witnessed = proof.has_tag(ProofTag::AllDataWitnessed)
            || proof.has_tag(ProofTag::ChangesWitnessed) && self.is_independent(proof.replica_id);
        // One witness may be a copy of the other. That matters only if a third replica may have other content.
        let has_third_source =
            self.replicas.iter().filter(|(id, replica)| **id != proof.replica_id && replica.was_member()).count() > 2;
        let are_witnesses_independent =
            self.config.members.iter().all(|member| self.is_independent(member.location.replica_id));
        match is_witnessed && (are_witnesses_independent || !has_third_source) {
            true => proof.with_tag(ProofTag::Independent),
            false => proof,
        }
    }

    fn is_created_after(&self, replica_id: ReplicaId) -> bool {
        self.config.volume_id.get_revision() > Revision(replica_id.0)
    }

    /// Returns the replica of an origin that `dispute` lists.
    fn find_listed_origin_replica(&self, dispute: &Dispute) -> Option<ReplicaId> {
        dispute.minority_ids.iter().copied().find(|id| self.is_created_after(*id))
    }

    /// A clone's replicas start from those of its origin on the same servers. Returns an origin's replica on the side of the
    /// minority, if those on the side of the majority may have one source. That stays true after the origin's repair.
    fn find_opposing_origin_replica(&self, state: &ClusterState, dispute: &Dispute) -> Option<ReplicaId> {
        let find_origin = |record: &Self| state.volumes.get(&record.config.origin?.volume_id);
        let find_opponent = |origin: &Self| {
            let find_counterpart =
                |id: &ReplicaId| origin.find_replica(self.find_server(*id)?).filter(|id| self.is_created_after(*id));
            dispute.minority_ids.iter().filter_map(find_counterpart).find(|other_id| {
                dispute
                    .majority_ids
                    .iter()
                    .filter_map(find_counterpart)
                    .any(|id| origin.is_unwitnessed_copy(id, *other_id))
            })
        };
        (self.config.disputes.iter().find_map(|stored| self.find_listed_origin_replica(stored)))
            .or_else(|| std::iter::successors(find_origin(self), |origin| find_origin(origin)).find_map(find_opponent))
    }

    /// The leader decides this before it proposes `disputes`, because all builds must apply a command alike.
    pub(crate) fn classify_disputes(&self, state: &ClusterState, disputes: &mut [Dispute]) {
        for dispute in disputes.iter_mut().filter(|dispute| !dispute.is_decided && dispute.majority_ids.len() >= 2) {
            // No majority is independent of a replica whose history the volume does not have.
            if self.find_listed_origin_replica(dispute).is_none()
                && let Some(replica_id) = self.find_opposing_origin_replica(state, dispute)
            {
                dispute.minority_ids.insert(0, replica_id);
            }
            dispute.is_decided |= self.has_independent_majority(dispute, Self::is_unwitnessed_copy);
        }
    }

    fn has_independent_majority(
        &self,
        dispute: &Dispute,
        may_be_copy: fn(&Self, ReplicaId, ReplicaId) -> bool,
    ) -> bool {
        let is_copy = |id: &ReplicaId| dispute.minority_ids.iter().any(|other_id| may_be_copy(self, *id, *other_id));
        dispute.majority_ids.len() >= 2
            && dispute.iter_replica_ids().all(|id| self.replicas.contains_key(&id))
            && dispute.majority_ids.iter().all(|id| self.replicas[id].was_member() && !is_copy(id))
    }

    /// Returns whether `replica_id` may have the only right copy of some region.
    pub(crate) fn has_disputed_content(&self, replica_id: ReplicaId) -> bool {
        self.replicas[&replica_id].is_disputing() || self.is_needed_for_dispute(replica_id)
    }

    fn is_needed_for_dispute(&self, replica_id: ReplicaId) -> bool {
        let replica = &self.replicas[&replica_id];
        let is_undecided = |dispute: &Dispute| !dispute.is_decided && dispute.has_replica(replica_id);
        let is_last_reference = |dispute: &Dispute| {
            !dispute.excludes_replica(replica_id)
                && self.config.members.iter().all(|member| dispute.excludes_replica(member.location.replica_id))
        };
        replica.was_member()
            && self.config.disputes.iter().any(|dispute| is_undecided(dispute) || is_last_reference(dispute))
    }

    /// Returns the reason to commit for the session of `replica_id`, for which the primary has reported `reason`.
    pub(crate) fn classify_session_end(&self, replica_id: ReplicaId, reason: SessionEndReason) -> SessionEndReason {
        let was_member = self.replicas[&replica_id].was_member();
        let is_later_copy = |member: &Member| self.is_unwitnessed_copy(member.location.replica_id, replica_id);
        let has_origin_support = (self.config.disputes.iter())
            .any(|dispute| dispute.has_replica(replica_id) && self.find_listed_origin_replica(dispute).is_some());
        match reason {
            SessionEndReason::DisputedMismatch { regions }
                if !(was_member && (has_origin_support || self.config.members.iter().any(is_later_copy))) =>
            {
                SessionEndReason::DigestMismatch { regions }
            }
            // Only a session that follows a failed proof compares all members.
            SessionEndReason::UnconfirmedMismatch { regions } if was_member && self.config.has_failed_proof => {
                SessionEndReason::DisputedMismatch { regions }
            }
            // Copying the damaged regions again could overwrite the only right version of a block.
            SessionEndReason::LearnerDamaged { regions } if self.is_needed_for_dispute(replica_id) => {
                SessionEndReason::DisputedMismatch { regions }
            }
            reason => reason,
        }
    }
}

impl Transaction<'_> {
    pub(crate) fn set_disputes(&mut self, volume_id: VolumeId, revision: Revision, disputes: &[Dispute]) -> Option<()> {
        let mut record = self.copy_volume(volume_id).filter(|record| record.config.revision == revision)?;
        let mut disputes = disputes.to_vec();
        for dispute in &mut disputes {
            dispute.is_decided |= record.has_independent_majority(dispute, VolumeRecord::is_later_copy);
        }
        let undecided: Vec<_> = disputes.iter().filter(|dispute| !dispute.is_decided).collect();
        let mut detail = format!("dispute_count={} undecided_count={}", disputes.len(), undecided.len());
        if !undecided.is_empty() {
            let compute_offset = |region: u64| region.saturating_mul(REGION_BYTES).min(record.config.size_bytes);
            let byte_ranges: Vec<_> = (undecided.iter().take(MAX_LOGGED_RANGE_COUNT))
                .map(|dispute| compute_offset(dispute.regions.start)..compute_offset(dispute.regions.end))
                .collect();
            detail += &format!(": reads of byte_ranges={byte_ranges:?} fail; see TervolProofFailed in docs/runbook.md");
        }
        self.log_event(EventKind::DisputesChanged, Some(&record.config.name), record.find_primary_server(), detail);
        record.config.disputes = disputes;
        self.publish_volume(record)
    }
}
