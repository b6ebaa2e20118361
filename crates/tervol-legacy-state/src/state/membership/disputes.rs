//! Former members whose content differs from the members' although all checksums pass.
//!
//! A rebuild copies the primary's content even if no backup can check it. Two members that agree may therefore have one
//! source, and the former member may have the only right copy. It is then neither overwritten nor removed.

use crate::protocol::{Dispute, REGION_BYTES, REPLICA_COUNT, ReplicaId, Revision, VolumeId};

use crate::api::EventKind;
use crate::state::{ReplicaRecord, Transaction, VolumeRecord};

const MAX_LOGGED_RANGE_COUNT: usize = 8;

impl ReplicaRecord {
    pub(crate) fn was_member(&self) -> bool {
        self.joined_revision.is_some() && !self.is_disk_replaced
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
