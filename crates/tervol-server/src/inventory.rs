//! Seals and lists all replicas for controllers that recover their state.

use tervol_protocol::{Coverage, InventoryEntry, Position, ReplicaHeader, ReplicaId, StoredReplica, VolumeState};
use tervol_replication::Replica;

use crate::effects::ReplicaKey;
use crate::replicas::ReplicaSet;

/// Stands for the replicas that do not run among the pending writes. No replica has this ID, so none gets a completion.
const STOPPED_REPLICA_ID: ReplicaId = ReplicaId(0);

/// Makes all replicas refuse the epochs before `sealing_generation`. Returns their entries once that is durable.
pub(crate) fn seal_replicas<'a>(
    set: &mut ReplicaSet,
    stopped_replicas: impl Iterator<Item = &'a mut StoredReplica>,
    sealing_generation: u64,
) -> Option<Vec<InventoryEntry>> {
    let mut entries = Vec::new();
    for stored in stopped_replicas {
        if stored.header.sealed_epoch.get_generation() < sealing_generation {
            stored.header.sealed_epoch = stored.header.sealed_epoch.with_generation(sealing_generation);
            let ticket = set.effects.store.write_header(stored.replica_id, stored.header.clone());
            let key = ReplicaKey { volume_id: stored.header.volume_id, replica_id: STOPPED_REPLICA_ID };
            set.effects.pending_writes.insert(ticket, (key, set.server.now));
        }
        entries.push(Some(describe_stored_replica(stored)));
    }
    for volume_id in set.replicas.keys().copied().collect::<Vec<_>>() {
        set.deliver(volume_id, |replica, context| entries.push(replica.seal_generation(context, sealing_generation)));
    }
    if set.effects.pending_writes.values().any(|(key, _)| key.replica_id == STOPPED_REPLICA_ID) {
        return None;
    }
    entries.into_iter().collect()
}

/// Returns the entry of an empty replica, so that a later recovery keeps `replica` but does not use it.
pub(crate) fn describe_displaced_replica(replica: &Replica) -> InventoryEntry {
    let config = replica.get_config();
    let header = ReplicaHeader { volume_id: config.volume_id, volume_name: config.name.clone(), ..Default::default() };
    let state = VolumeState { size_bytes: config.size_bytes, ..VolumeState::default() };
    let positions = Position::default()..=Position::default();
    InventoryEntry::new(replica.get_id(), &header, &Coverage::default(), positions, &state)
}

pub(crate) fn compute_last_state(stored: &StoredReplica) -> VolumeState {
    let mut state = stored.state.clone();
    stored.unapplied.iter().for_each(|record| state.apply_record(record));
    state
}

pub(crate) fn get_last_position(stored: &StoredReplica) -> Position {
    stored.unapplied.last().map_or(stored.applied, |record| record.position)
}

fn describe_stored_replica(stored: &StoredReplica) -> InventoryEntry {
    let state = compute_last_state(stored);
    let last_position = get_last_position(stored);
    InventoryEntry::new(stored.replica_id, &stored.header, &stored.coverage, stored.applied..=last_position, &state)
}
