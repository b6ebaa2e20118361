//! Extends the disputes of a volume to the volumes that may share its blocks.

use std::collections::{BTreeMap, BTreeSet};

use tervol_protocol::{Dispute, VolumeId, insert_dispute};

use super::outbox::Outbox;
use crate::{ClusterState, Command, VolumeRecord};

/// Returns the other volumes that are linked to `volume_id` through any number of clones.
fn list_related_volumes(state: &ClusterState, volume_id: VolumeId) -> BTreeSet<VolumeId> {
    let mut related_ids = BTreeSet::from([volume_id]);
    let mut unvisited_ids = vec![volume_id];
    while let Some(id) = unvisited_ids.pop() {
        let origin_id = state.get_volumes().get(&id).and_then(|record| Some(record.config.origin?.volume_id));
        let linked_ids = state.iter_clones(id).map(|clone| clone.config.volume_id).chain(origin_id);
        unvisited_ids.extend(linked_ids.filter(|id| related_ids.insert(*id)));
    }
    related_ids.retain(|id| *id != volume_id && state.get_volumes().contains_key(id));
    related_ids
}

#[derive(Default)]
pub(super) struct SharedDisputes {
    /// The disputes that each volume's config has yet to get. Each entry has a proposed `Command::SetDisputes`.
    pending_disputes: BTreeMap<VolumeId, Vec<Dispute>>,
}

impl SharedDisputes {
    /// Makes the volumes that are related to `record` refuse the new undecided regions of `disputes` until they have
    /// compared them. Returns those volumes if `disputes` has any new region.
    pub fn share_new_disputes(
        &mut self,
        state: &ClusterState,
        outbox: &mut Outbox,
        record: &VolumeRecord,
        disputes: &[Dispute],
    ) -> BTreeSet<VolumeId> {
        let is_new =
            |new: &&Dispute| record.config.disputes.iter().all(|old| !old.regions.contains(&new.regions.start));
        let new_disputes = disputes.iter().filter(|dispute| !dispute.minority_ids.is_empty()).filter(is_new);
        if new_disputes.clone().next().is_none() {
            return BTreeSet::new();
        }
        let related_ids = list_related_volumes(state, record.config.volume_id);
        for &volume_id in &related_ids {
            for dispute in new_disputes.clone().filter(|dispute| !dispute.is_decided) {
                let pending_disputes = self.pending_disputes.entry(volume_id).or_default();
                insert_dispute(pending_disputes, Dispute::new_uncompared(dispute.regions.clone()));
            }
            self.propose_pending_disputes(state, outbox, volume_id);
        }
        related_ids
    }

    /// Must follow each applied `Command::SetDisputes`, because any concurrent change of the config makes it fail.
    pub fn propose_pending_disputes(&mut self, state: &ClusterState, outbox: &mut Outbox, volume_id: VolumeId) {
        let Some(mut pending_disputes) = self.pending_disputes.remove(&volume_id) else { return };
        let Some(VolumeRecord { config, .. }) = state.get_volumes().get(&volume_id) else { return };
        pending_disputes.retain(|dispute| !config.disputes.iter().any(|stored| stored.implies_dispute(dispute)));
        if !pending_disputes.is_empty() {
            let mut disputes = config.disputes.clone();
            pending_disputes.iter().for_each(|dispute| insert_dispute(&mut disputes, dispute.clone()));
            outbox.propose(Command::SetDisputes { volume_id, revision: config.revision, disputes });
            self.pending_disputes.insert(volume_id, pending_disputes);
        }
    }
}
