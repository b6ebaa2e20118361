//! Repairs within disputed regions.

use std::collections::BTreeMap;
use std::ops::Range;

use tervol_protocol::{BlockVersions, Digest, Dispute, ReplicaId};

use crate::local_state::LocalState;

/// The block digests of each excluded peer's last reply to one repair.
#[derive(Default)]
pub(super) struct ExcludedReplies(BTreeMap<ReplicaId, Vec<Digest>>);

impl ExcludedReplies {
    /// Returns the end of the prefix of `blocks` in which `versions` are confirmed by peers on different sides of a dispute.
    /// Their difference then lies in another block. Peers on one side confirm nothing, as one may be a copy of the other.
    pub fn record_reply(
        &mut self,
        local: &LocalState,
        blocks: &Range<u64>,
        sender_id: ReplicaId,
        versions: &BlockVersions,
    ) -> u64 {
        self.0.retain(|id, _| local.config.iter_locations().any(|peer| peer.replica_id == *id));
        self.0.insert(sender_id, versions.compute_block_digests(blocks));
        let count_equal_blocks = |id: ReplicaId| {
            let pairs = self.0.get(&id).into_iter().flatten().zip(&self.0[&sender_id]);
            pairs.take_while(|(first, second)| first == second).count() as u64
        };
        let is_peer = |id: &ReplicaId| *id != local.replica_id;
        let has_differing_peers = |dispute: &&Dispute| {
            dispute.iter_replica_ids().filter(is_peer).count() >= 2
                && dispute.minority_ids.iter().any(is_peer)
                && (dispute.majority_ids.is_empty() || dispute.majority_ids.iter().any(is_peer))
        };
        let block_counts = (local.disputes.iter())
            .filter(|dispute| !dispute.is_decided && dispute.overlaps_blocks(blocks))
            .filter(has_differing_peers)
            .filter_map(|dispute| dispute.iter_replica_ids().filter(is_peer).map(count_equal_blocks).min());
        blocks.start + block_counts.max().unwrap_or(0)
    }
}

/// Yields the regions that this member copies from their majority. If it is the only excluded member, it is rebuilt instead.
pub(super) fn iter_outvoted_regions(local: &LocalState) -> impl Iterator<Item = Range<u64>> {
    let iter_peer_ids = || {
        let voter_ids =
            local.config.members.iter().filter(|member| member.has_vote).map(|member| member.location.replica_id);
        voter_ids.filter(|id| *id != local.replica_id)
    };
    let is_repairable = move |dispute: &&Dispute| {
        dispute.minority_ids.contains(&local.replica_id)
            && iter_peer_ids().any(|id| !dispute.excludes_replica(id))
            && iter_peer_ids().any(|id| local.config.disputes.iter().any(|other| other.minority_ids.contains(&id)))
    };
    local.config.disputes.iter().filter(is_repairable).map(|dispute| dispute.regions.clone())
}
