//! Converts the disputes of format 5, in which a majority could decide between replicas, to held regions.

use tervol_legacy_state::Dispute;
use tervol_protocol::{DivergenceResolution, HeldRange, HeldRegions, HoldCause, ReplicaId};

use super::convert::Convert;

pub(super) fn convert_regions(disputes: &[Dispute]) -> HeldRegions {
    let convert_dispute = |dispute: &Dispute| {
        // The minority need not have been equal.
        let groups =
            std::iter::once(dispute.majority_ids.clone()).chain(dispute.minority_ids.iter().map(|id| vec![*id]));
        let replica_groups = groups.filter(|group| !group.is_empty()).map(Convert::convert).collect();
        let cause =
            if has_replicas(&dispute) { HoldCause::Divergence { replica_groups } } else { HoldCause::RelatedVolume };
        HeldRange { regions: dispute.regions.clone(), cause }
    };
    disputes.iter().map(convert_dispute).collect()
}

/// If every dispute was decided, the replicas in all majorities have served those regions, and continue to.
pub(super) fn convert_decisions(disputes: &[Dispute]) -> Option<DivergenceResolution> {
    let compared = disputes.iter().filter(has_replicas);
    let mut kept_ids = compared.clone().next()?.majority_ids.clone();
    kept_ids.retain(|id| compared.clone().all(|dispute| dispute.is_decided && dispute.majority_ids.contains(id)));
    let kept_ids: Vec<ReplicaId> = kept_ids.convert();
    (!kept_ids.is_empty()).then_some(DivergenceResolution { kept_ids })
}

fn has_replicas(dispute: &&Dispute) -> bool {
    !dispute.majority_ids.is_empty() || !dispute.minority_ids.is_empty()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_dispute(region: u64, majority_ids: &[u64], minority_ids: &[u64], is_decided: bool) -> Dispute {
        let [majority_ids, minority_ids] =
            [majority_ids, minority_ids].map(|ids| ids.iter().copied().map(tervol_legacy_state::ReplicaId).collect());
        Dispute { regions: region..region + 1, majority_ids, minority_ids, is_decided }
    }

    #[test]
    fn hold_every_disputed_region() {
        let disputes = [
            create_dispute(0, &[1, 2], &[3], false),
            create_dispute(2, &[], &[1, 2], false),
            create_dispute(4, &[], &[], false),
        ];
        let [first, second, third] = [1, 2, 3].map(ReplicaId);
        let expected = [
            HeldRange {
                regions: 0..1,
                cause: HoldCause::Divergence { replica_groups: vec![vec![first, second], vec![third]] },
            },
            HeldRange {
                regions: 2..3,
                cause: HoldCause::Divergence { replica_groups: vec![vec![first], vec![second]] },
            },
            HeldRange { regions: 4..5, cause: HoldCause::RelatedVolume },
        ];
        assert_eq!(convert_regions(&disputes).iter_ranges().as_slice(), expected);
        assert_eq!(convert_decisions(&disputes), None);
    }

    #[test]
    fn keep_decision_only_if_all_disputes_are_decided() {
        let mut disputes = vec![
            create_dispute(0, &[1, 2], &[3], true),
            create_dispute(2, &[2, 3], &[1], true),
            create_dispute(4, &[], &[], false),
        ];
        assert_eq!(convert_decisions(&disputes), Some(DivergenceResolution { kept_ids: vec![ReplicaId(2)] }));
        disputes.push(create_dispute(6, &[1, 2], &[3], false));
        assert_eq!(convert_decisions(&disputes), None);
    }
}
