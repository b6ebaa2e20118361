//! How the results of comparisons change a primary's list of disputes.

use std::ops::Range;

use tervol_protocol::{Dispute, ReplicaId};

use super::mismatch::Mismatch;
use crate::Context;
use crate::local_state::LocalState;

/// Beyond this, the nearest dispute between the same replicas grows to cover a further one.
const MAX_DISPUTE_COUNT: usize = 64;

fn have_same_replicas(first: &Dispute, second: &Dispute) -> bool {
    first.majority_ids == second.majority_ids && first.minority_ids == second.minority_ids
}

fn covers_regions(dispute: &Dispute, regions: &Range<u64>) -> bool {
    dispute.regions.start <= regions.start && regions.end <= dispute.regions.end
}

fn insert_dispute(disputes: &mut Vec<Dispute>, dispute: Dispute) {
    let is_known = |known: &Dispute| {
        covers_regions(known, &dispute.regions)
            && dispute
                .iter_replica_ids()
                .all(|id| known.has_replica(id) && (known.excludes_replica(id) || !dispute.excludes_replica(id)))
    };
    if disputes.iter().any(is_known) {
        return;
    }
    let is_full = disputes.len() >= MAX_DISPUTE_COUNT;
    let Range { start, end } = dispute.regions;
    let candidates = disputes.iter_mut().filter(|known| is_full && have_same_replicas(known, &dispute));
    match candidates
        .min_by_key(|known| start.saturating_sub(known.regions.end) + known.regions.start.saturating_sub(end))
    {
        Some(known) => {
            known.regions = known.regions.start.min(start)..known.regions.end.max(end);
            known.is_decided &= dispute.is_decided;
        }
        None => disputes.push(dispute),
    }
    // The order must not depend on that of the comparisons, or each repetition would change the config.
    disputes.sort_by_cached_key(|known| (known.regions.start, known.majority_ids.clone(), known.minority_ids.clone()));
}

/// Returns whether a comparison of `replica_ids` supersedes `dispute`. Replicas that the volume has lost do not count.
pub fn can_resolve_dispute(local: &LocalState, dispute: &Dispute, replica_ids: &[ReplicaId]) -> bool {
    let is_omitted = |id: &ReplicaId| {
        !replica_ids.contains(id) && local.config.iter_locations().any(|location| location.replica_id == *id)
    };
    let has_reference = dispute.is_decided && dispute.majority_ids.iter().any(|id| replica_ids.contains(id));
    !dispute.minority_ids.iter().any(is_omitted) && (has_reference || !dispute.majority_ids.iter().any(is_omitted))
}

/// Removes `regions`, all of whose data `replica_ids` have compared, from the start of each superseded dispute.
pub fn resolve_disputes(local: &mut LocalState, regions: &Range<u64>, replica_ids: &[ReplicaId]) {
    let mut disputes = std::mem::take(&mut local.disputes);
    disputes.retain_mut(|dispute| {
        if regions.contains(&dispute.regions.start) && can_resolve_dispute(local, dispute, replica_ids) {
            dispute.regions.start = regions.end;
        }
        !dispute.regions.is_empty()
    });
    local.disputes = disputes;
}

/// Returns whether `replica_ids` include a replica that is known to be right, and one that `dispute` excludes.
pub fn can_extend_majority(dispute: &Dispute, replica_ids: &[ReplicaId]) -> bool {
    replica_ids.iter().any(|id| !dispute.excludes_replica(*id))
        && replica_ids.iter().any(|id| dispute.excludes_replica(*id))
}

/// Adds `replica_ids`, which agree in all data of `regions`, to each decided majority that has one of them.
pub fn extend_majorities(local: &mut LocalState, regions: &Range<u64>, replica_ids: &[ReplicaId]) {
    for dispute in &mut local.disputes {
        if regions.start <= dispute.regions.start
            && dispute.regions.end <= regions.end
            && can_extend_majority(dispute, replica_ids)
        {
            dispute.minority_ids.retain(|id| !replica_ids.contains(id));
            let current_ids = local.config.iter_locations().map(|location| location.replica_id);
            dispute.majority_ids =
                current_ids.filter(|id| replica_ids.contains(id) || dispute.majority_ids.contains(id)).collect();
            dispute.majority_ids.sort_unstable();
        }
    }
}

/// The digests of `mismatch` must cover all data of its regions.
pub fn record_dispute(local: &mut LocalState, context: &Context, mismatch: &Mismatch) {
    let Some(dispute) = mismatch.find_dispute() else { return };
    let previous_disputes = local.disputes.clone();
    resolve_disputes(local, &dispute.regions, &Vec::from_iter(dispute.iter_replica_ids()));
    if dispute.is_decided {
        return insert_dispute(&mut local.disputes, dispute);
    }
    // With equal stamps the holes are equal, and the guest must be able to read what it later writes to them.
    let first_region = context.io.find_allocated_region(dispute.regions.start);
    let regions = std::iter::successors(first_region, |region| context.io.find_allocated_region(region + 1));
    for region in regions.take_while(|region| *region < dispute.regions.end) {
        let inherited = (previous_disputes.iter().filter(|known| known.regions.contains(&region)))
            .find_map(|known| mismatch.inherit_decision(known, region));
        let dispute = inherited.unwrap_or_else(|| Dispute { regions: region..region + 1, ..dispute.clone() });
        insert_dispute(&mut local.disputes, dispute);
    }
}

/// Only the controller knows whether a majority is independent.
pub fn adopt_dispute_decisions(local: &mut LocalState) {
    for dispute in &mut local.disputes {
        dispute.is_decided |= local.config.disputes.iter().any(|stored| {
            stored.is_decided && covers_regions(stored, &dispute.regions) && have_same_replicas(stored, dispute)
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cover_every_region_with_bounded_dispute_count() {
        let mut disputes = Vec::new();
        let ranges = (0..1000).map(|index| index * 7919 % 5000).map(|region| region..region + 1);
        for regions in ranges.clone() {
            let minority_ids = vec![ReplicaId(1), ReplicaId(2)];
            insert_dispute(
                &mut disputes,
                Dispute { regions, majority_ids: Vec::new(), minority_ids, is_decided: false },
            );
        }
        assert_eq!(disputes.len(), MAX_DISPUTE_COUNT);
        for regions in ranges {
            assert!(disputes.iter().any(|dispute| covers_regions(dispute, &regions)), "regions={regions:?}");
        }
    }
}
