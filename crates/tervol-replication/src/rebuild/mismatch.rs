//! Decides which replica is wrong when digests differ.
//!
//! Only committed records are applied, so of two replicas at one LSN, the one with lower stamps has lost writes. If the
//! stamps are equal, the majority decides.

use std::ops::Range;

use tervol_protocol::{Digest, Dispute, END_REGION, Lsn, ReplicaId, SessionEndReason};

/// The answers to a digest record that are not all equal.
pub(crate) struct Mismatch {
    pub lsn: Lsn,
    /// `None` for the barrier.
    pub regions: Option<Range<u64>>,
    /// The primary's first, then the learner's if there is one. `None` if the replica found a damaged block.
    pub answers: Vec<(ReplicaId, Option<Digest>)>,
}

impl Mismatch {
    pub fn get_regions(&self) -> Range<u64> {
        self.regions.clone().unwrap_or(0..END_REGION)
    }

    fn is_behind(&self, digest: Digest, other: Digest) -> bool {
        self.regions.is_some() && digest.has_lower_stamp_sum(other)
    }

    fn iter_digests(&self) -> impl Iterator<Item = Digest> {
        self.answers.iter().filter_map(|(_, digest)| *digest)
    }

    fn count_votes(&self, digest: Digest) -> usize {
        self.iter_digests().filter(|other| *other == digest).count()
    }

    /// Returns the digest of a verification that is not behind another, and has more votes than each such rival.
    fn find_reference(&self) -> Option<Digest> {
        let iter_candidates =
            || self.iter_digests().filter(|digest| self.iter_digests().all(|other| !self.is_behind(*digest, other)));
        iter_candidates().find(|digest| {
            iter_candidates().all(|other| other == *digest || self.count_votes(other) < self.count_votes(*digest))
        })
    }

    /// Returns the members that a verification names: all of them if none is known to be right.
    pub fn iter_different_members(&self) -> impl Iterator<Item = ReplicaId> {
        let reference = self.find_reference();
        self.answers.iter().filter(move |(_, digest)| digest.is_none() || *digest != reference).map(|(id, _)| *id)
    }

    /// Returns the members of a verification whose checksums pass, but which two agreeing members contradict.
    pub fn iter_outvoted_members(&self) -> impl Iterator<Item = ReplicaId> {
        let majority = self.find_reference().filter(|reference| self.count_votes(*reference) >= 2);
        let is_outvoted = move |digest: Option<Digest>| digest.zip(majority).is_some_and(|(own, other)| own != other);
        self.answers.iter().filter(move |(_, digest)| is_outvoted(*digest)).map(|(id, _)| *id)
    }

    /// Returns `None` for the barrier, and if all replicas that could read the regions agree.
    pub fn find_dispute(&self) -> Option<Dispute> {
        let reference = self.find_reference();
        let list_ids = |is_majority: bool| {
            let answers =
                self.answers.iter().filter(|(_, digest)| digest.is_some() && (*digest == reference) == is_majority);
            let mut ids: Vec<_> = answers.map(|(id, _)| *id).collect();
            ids.sort_unstable();
            ids
        };
        let is_decided = reference
            .is_some_and(|reference| self.iter_digests().all(|own| own == reference || self.is_behind(own, reference)));
        let dispute = Dispute {
            regions: self.regions.clone()?,
            majority_ids: list_ids(true),
            minority_ids: list_ids(false),
            is_decided,
        };
        (!dispute.minority_ids.is_empty()).then_some(dispute)
    }

    /// Returns the dispute about `region` in which the majority of the decided dispute `known` stays right.
    /// Returns `None` if no replica of that majority has answered, or if they differ or have lost writes.
    pub fn inherit_decision(&self, known: &Dispute, region: u64) -> Option<Dispute> {
        let answers = self.answers.iter().filter_map(|(id, digest)| Some((*id, (*digest)?)));
        let (_, reference) = answers.clone().find(|(id, _)| !known.excludes_replica(*id))?;
        let mut dispute = Dispute { regions: region..region + 1, minority_ids: Vec::new(), ..known.clone() };
        for (id, digest) in answers {
            if digest == reference {
                dispute.majority_ids.push(id);
            } else if known.excludes_replica(id) && !self.is_behind(reference, digest) {
                dispute.minority_ids.push(id);
            } else {
                return None;
            }
        }
        dispute.majority_ids.sort_unstable();
        dispute.majority_ids.dedup();
        dispute.minority_ids.sort_unstable();
        Some(dispute)
    }

    /// Returns the comparison of a session's members alone.
    pub fn exclude_learner(&self) -> Self {
        Self {
            lsn: self.lsn,
            regions: self.regions.clone(),
            answers: [&self.answers[..1], &self.answers[2..]].concat(),
        }
    }

    /// Decides for a session that follows no failed proof. `is_new_copy` is true if the learner held nothing
    /// in the regions before.
    pub fn judge_first_proof(&self, is_new_copy: bool) -> SessionEndReason {
        let regions = self.get_regions();
        match (self.answers[0].1, self.answers[1].1) {
            (None, _) => SessionEndReason::SourceDamaged,
            (primary, learner) if is_new_copy && primary != learner => SessionEndReason::DigestMismatch { regions },
            _ => SessionEndReason::UnconfirmedMismatch { regions },
        }
    }

    /// Decides for a session whose digests the backups answer too, and also returns a member that is wrong.
    ///
    /// The primary sends the base lane of such a session. So the learner's vote counts against it, but never for it.
    pub fn judge_witnessed_proof(&self, is_new_copy: bool) -> (SessionEndReason, Option<ReplicaId>) {
        let regions = self.get_regions();
        let [(primary_id, Some(primary)), (_, learner), ref backups @ ..] = self.answers[..] else {
            return (SessionEndReason::SourceDamaged, None);
        };
        let is_primary_confirmed = backups.iter().any(|(_, digest)| *digest == Some(primary));
        let dissenter = backups.iter().find_map(|(id, digest)| Some((*id, digest.filter(|own| *own != primary)?)));
        let wrong_id = match (dissenter, learner) {
            (Some((_, backup)), _) if self.is_behind(primary, backup) => Some(primary_id),
            (Some((id, backup)), _) if self.is_behind(backup, primary) || is_primary_confirmed => Some(id),
            (Some((_, backup)), _) => (self.count_votes(backup) >= 2).then_some(primary_id),
            (None, Some(learner)) if self.is_behind(primary, learner) => (!is_primary_confirmed).then_some(primary_id),
            // Only the controller knows whether the majority has two sources. Before a barrier, all content has matched.
            (None, Some(learner))
                if is_primary_confirmed
                    && !is_new_copy
                    && self.regions.is_some()
                    && !self.is_behind(learner, primary) =>
            {
                return (SessionEndReason::DisputedMismatch { regions }, None);
            }
            (None, Some(_)) if is_primary_confirmed || is_new_copy && self.regions.is_some() => {
                return (SessionEndReason::DigestMismatch { regions }, None);
            }
            (None, Some(learner)) if !self.is_behind(learner, primary) => None,
            (None, _) => return (SessionEndReason::LearnerDamaged { regions }, None),
        };
        (SessionEndReason::UnconfirmedMismatch { regions }, wrong_id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The hash and the stamp sum of an answer.
    type Answer = Option<(u8, u64)>;

    const INTACT: Answer = Some((1, 10));
    const ALTERED: Answer = Some((2, 10));
    const STALE: Answer = Some((3, 9));

    fn create_mismatch(answers: &[Answer]) -> Mismatch {
        let digests = answers.iter().map(|answer| answer.map(|(hash, sum)| Digest([hash; 32]).with_stamp_sum(sum)));
        Mismatch { lsn: Lsn(1), regions: Some(0..1), answers: (0..).map(ReplicaId).zip(digests).collect() }
    }

    #[test]
    fn name_minority_or_stale_members_in_verification() {
        let cases: [(&[Answer], &[u64], &[u64]); 6] = [
            (&[ALTERED, INTACT, INTACT], &[0], &[0]),
            (&[STALE, STALE, INTACT], &[0, 1], &[]),
            (&[STALE, INTACT], &[0], &[]),
            (&[ALTERED, INTACT], &[0, 1], &[]),
            (&[None, INTACT, INTACT], &[0], &[]),
            (&[None, INTACT, None], &[0, 2], &[]),
        ];
        for (answers, named_ids, outvoted_ids) in cases {
            let mismatch = create_mismatch(answers);
            assert_eq!(Vec::from_iter(mismatch.iter_different_members().map(|id| id.0)), named_ids, "{answers:?}");
            assert_eq!(Vec::from_iter(mismatch.iter_outvoted_members().map(|id| id.0)), outvoted_ids, "{answers:?}");
        }
    }

    #[test]
    fn blame_learner_only_with_second_source() {
        let unconfirmed = || SessionEndReason::UnconfirmedMismatch { regions: 0..1 };
        let cases: [(&[Answer], _, _); 11] = [
            (&[INTACT, STALE, INTACT], SessionEndReason::DigestMismatch { regions: 0..1 }, None),
            (&[INTACT, ALTERED, INTACT], SessionEndReason::DisputedMismatch { regions: 0..1 }, None),
            (&[INTACT, None, INTACT], SessionEndReason::LearnerDamaged { regions: 0..1 }, None),
            (&[INTACT, STALE], SessionEndReason::LearnerDamaged { regions: 0..1 }, None),
            (&[ALTERED, INTACT], unconfirmed(), None),
            (&[ALTERED, ALTERED, INTACT], unconfirmed(), None),
            (&[STALE, INTACT, STALE], unconfirmed(), None),
            (&[ALTERED, INTACT, INTACT], unconfirmed(), Some(0)),
            (&[STALE, STALE, INTACT], unconfirmed(), Some(0)),
            (&[STALE, INTACT], unconfirmed(), Some(0)),
            (&[INTACT, STALE, STALE], unconfirmed(), Some(2)),
        ];
        for (answers, reason, wrong_id) in cases {
            let expected = (reason, wrong_id.map(ReplicaId));
            assert_eq!(create_mismatch(answers).judge_witnessed_proof(false), expected, "{answers:?}");
        }
    }
}
