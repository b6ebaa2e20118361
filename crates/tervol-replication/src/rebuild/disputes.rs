//! How the results of comparisons change a primary's list of disputes.

use std::ops::Range;

use tervol_protocol::{Dispute, ReplicaId, covers_regions, have_same_replicas, insert_dispute};

use super::mismatch::Mismatch;
use crate::Context;
use crate::local_state::LocalState;

/// Returns whether a comparison of `replica_ids` supersedes `dispute`. Replicas that the volume has lost do not count.
pub fn can_resolve_dispute(local: &LocalState, dispute: &Dispute, replica_ids: &[ReplicaId]) -> bool {
    let is_omitted = |id: &ReplicaId| {
        !replica_ids.contains(id) && local.config.iter_locations().any(|location| location.replica_id == *id)
    };
    let has_reference = dispute.is_decided && dispute.majority_ids.iter().any(|id| replica_ids.contains(id));
    !dispute.minority_ids.iter().any(is_omitted) && (has_reference || !dispute.majority_ids.iter().any(is_omitted))
}

/// Removes `regions`, all of whose data `replica_ids` have compared, from the start of each superseded dispute.
fn resolve_disputes(local: &mut LocalState, regions: &Range<u64>, replica_ids: &[ReplicaId]) {
    let mut disputes = std::mem::take(&mut local.disputes);
    disputes.retain_mut(|dispute| {
        if regions.contains(&dispute.regions.start) && can_resolve_dispute(local, dispute, replica_ids) {
            dispute.regions.start = regions.end;
        }
        !dispute.regions.is_empty()
    });
    local.disputes = disputes;
}

/// Returns whether `dispute` excludes none of `replica_ids`, but another replica of the volume.
pub fn awaits_other_replica(local: &LocalState, dispute: &Dispute, replica_ids: &[ReplicaId]) -> bool {
    replica_ids.iter().all(|id| !dispute.excludes_replica(*id))
        && local.config.iter_locations().any(|location| dispute.excludes_replica(location.replica_id))
}

/// Like `resolve_disputes`, if `replica_ids` agree. A replica that was not compared may be a copy of the wrong content,
/// which a catch-up would not read, so it stays excluded.
pub fn record_agreement(local: &mut LocalState, regions: &Range<u64>, replica_ids: &[ReplicaId]) {
    let mut current_ids: Vec<_> = local.config.iter_locations().map(|location| location.replica_id).collect();
    current_ids.sort_unstable();
    let find_remainder = |dispute: &Dispute| {
        let has_reference = replica_ids.iter().any(|id| !dispute.excludes_replica(*id));
        let (majority_ids, other_ids): (Vec<_>, Vec<_>) = current_ids
            .iter()
            .partition(|id| replica_ids.contains(id) || has_reference && !dispute.excludes_replica(**id));
        (!other_ids.is_empty()).then(|| Dispute {
            regions: dispute.regions.start..dispute.regions.end.min(regions.end),
            majority_ids,
            minority_ids: if has_reference && !dispute.minority_ids.is_empty() { other_ids } else { Vec::new() },
            is_decided: true,
        })
    };
    let remainders: Vec<_> = (local.disputes.iter())
        .filter(|dispute| regions.contains(&dispute.regions.start) && can_resolve_dispute(local, dispute, replica_ids))
        .filter_map(find_remainder)
        .collect();
    resolve_disputes(local, regions, replica_ids);
    remainders.into_iter().for_each(|remainder| insert_dispute(&mut local.disputes, remainder));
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

/// A damaged replica of an undecided dispute may be repaired only after a decision. So the replicas that could read the
/// regions, and agree, form a majority without its answer.
fn find_dispute_with_damaged_minority(local: &LocalState, mismatch: &Mismatch) -> Option<Dispute> {
    let list_ids = |is_damaged: bool| {
        let answers = mismatch.answers.iter().filter(|(_, digest)| digest.is_none() == is_damaged);
        let mut ids: Vec<_> = answers.map(|(id, _)| *id).collect();
        ids.sort_unstable();
        ids
    };
    let (regions, majority_ids, minority_ids) = (mismatch.regions.clone()?, list_ids(false), list_ids(true));
    let blocks_repair = |known: &Dispute| {
        !known.is_decided && covers_regions(known, &regions) && minority_ids.iter().any(|id| known.has_replica(*id))
    };
    (majority_ids.len() >= 2 && local.disputes.iter().any(blocks_repair)).then_some(Dispute {
        regions,
        majority_ids,
        minority_ids,
        is_decided: false,
    })
}

/// The digests of `mismatch` must cover all data of its regions.
pub fn record_dispute(local: &mut LocalState, context: &Context, mismatch: &Mismatch) {
    let Some(dispute) = mismatch.find_dispute().or_else(|| find_dispute_with_damaged_minority(local, mismatch)) else {
        return;
    };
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
            .filter(|known| !known.minority_ids.is_empty())
            .find_map(|known| mismatch.inherit_decision(known, region));
        let dispute = inherited.unwrap_or_else(|| Dispute { regions: region..region + 1, ..dispute.clone() });
        insert_dispute(&mut local.disputes, dispute);
    }
}

/// Only the controller knows whether a majority is independent.
pub fn adopt_dispute_decisions(local: &mut LocalState) {
    for dispute in &mut local.disputes {
        dispute.is_decided |= local.config.disputes.iter().any(|stored| decides_dispute(stored, dispute));
    }
}

fn decides_dispute(stored: &Dispute, dispute: &Dispute) -> bool {
    stored.is_decided && covers_regions(stored, &dispute.regions) && have_same_replicas(stored, dispute)
}

/// Returns whether the next primary would know each difference that this one has found.
pub fn are_disputes_stored(local: &LocalState) -> bool {
    local.disputes.iter().all(|dispute| {
        local.config.disputes.iter().any(|stored| stored.implies_dispute(dispute) || decides_dispute(stored, dispute))
    })
}
