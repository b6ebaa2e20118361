//! Seals and lists all replicas for controllers that recover their state.

use tervol_protocol::{
    Coverage, InventoryEntry, Position, ReplicaHeader, ReplicaId, Revision, StoredReplica, VolumeState,
};
use tervol_replication::Replica;

use crate::effects::WriteOwner;
use crate::replicas::ReplicaSet;

/// Makes the replicas from before `sealing_generation` refuse the epochs before it. Returns their entries once that is
/// durable. A later replica must stay unsealed, because the epochs of a new volume start in generation 0.
pub(crate) fn seal_replicas<'a>(
    set: &mut ReplicaSet,
    stopped_replicas: impl Iterator<Item = &'a mut StoredReplica>,
    sealing_generation: u64,
) -> Option<Vec<InventoryEntry>> {
    let mut entries = Vec::new();
    let is_earlier = |replica_id: ReplicaId| Revision(replica_id.0).get_generation() < sealing_generation;
    for stored in stopped_replicas.filter(|stored| is_earlier(stored.replica_id)) {
        if stored.header.sealed_epoch.get_generation() < sealing_generation {
            stored.header.sealed_epoch = stored.header.sealed_epoch.with_generation(sealing_generation);
            let ticket = set.effects.store.write_header(stored.replica_id, stored.header.clone());
            let owner = WriteOwner::StoppedReplica(stored.header.volume_id);
            set.effects.pending_writes.insert(ticket, (owner, set.server.now));
        }
        entries.push(Some(describe_stored_replica(stored)));
    }
    let running_replicas = set.replicas.iter().filter(|(_, replica)| is_earlier(replica.get_id()));
    for volume_id in Vec::from_iter(running_replicas.map(|(volume_id, _)| *volume_id)) {
        set.deliver(volume_id, |replica, context| entries.push(replica.seal_generation(context, sealing_generation)));
    }
    if set.effects.pending_writes.values().any(|(owner, _)| matches!(owner, WriteOwner::StoppedReplica(_))) {
        return None;
    }
    entries.into_iter().collect()
}

/// In server format 3 or older, a repeated inventory also sealed the replicas that were created after the recovery. No other
/// replica has a sealed epoch in the odd generation that precedes its own.
pub(crate) fn remove_invalid_seal(stored: &mut StoredReplica) {
    let sealed_epoch = &mut stored.header.sealed_epoch;
    if sealed_epoch.get_generation() + 1 == Revision(stored.replica_id.0).get_generation() {
        *sealed_epoch = sealed_epoch.with_generation(0);
    }
}

/// Returns the entry of an empty replica, so that a later recovery keeps `replica` but does not use it.
pub(crate) fn describe_displaced_replica(replica: &Replica) -> InventoryEntry {
    let config = replica.get_config();
    let header = ReplicaHeader { volume_id: config.volume_id, volume_name: config.name.clone(), ..Default::default() };
    let state = VolumeState { size_bytes: config.size_bytes, lineage_id: config.lineage_id, ..VolumeState::default() };
    let positions = Position::default()..=Position::default();
    InventoryEntry::new(replica.get_id(), &header, &Coverage::default(), positions, &state)
}

pub(crate) fn compute_last_state(stored: &StoredReplica) -> VolumeState {
    let mut state = stored.state.clone();
    stored.unapplied.iter().for_each(|record| state.apply_record(record));
    state
}

fn get_last_position(stored: &StoredReplica) -> Position {
    stored.unapplied.last().map_or(stored.applied, |record| record.position)
}

fn describe_stored_replica(stored: &StoredReplica) -> InventoryEntry {
    let state = compute_last_state(stored);
    let last_position = get_last_position(stored);
    InventoryEntry::new(stored.replica_id, &stored.header, &stored.coverage, stored.applied..=last_position, &state)
}

#[cfg(test)]
mod tests {
    use tervol_protocol::Epoch;

    use super::*;

    #[test]
    fn remove_only_seal_that_precedes_the_replica() {
        for (replica_generation, sealed_generation, expected) in [(2, 1, 0), (4, 3, 0), (0, 1, 1), (2, 2, 2), (2, 3, 3)]
        {
            let mut stored = StoredReplica {
                replica_id: ReplicaId(Revision::from_generation(replica_generation).0 + 9),
                header: ReplicaHeader {
                    sealed_epoch: Epoch(5).with_generation(sealed_generation),
                    ..Default::default()
                },
                coverage: Coverage::new_complete(),
                applied: Position::default(),
                state: VolumeState::default(),
                unapplied: Vec::new(),
                is_quarantined: false,
            };
            remove_invalid_seal(&mut stored);
            assert_eq!(stored.header.sealed_epoch, Epoch(5).with_generation(expected));
        }
    }
}
