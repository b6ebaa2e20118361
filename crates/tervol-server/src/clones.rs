//! Starts the replica of a clone from the snapshot that this server already holds.

use tervol_protocol::{Coverage, END_REGION, ReplicaHeader, ReplicaId, StoredReplica, VolumeConfig, Watermark};

use crate::replicas::ReplicaSet;

/// Returns `None` unless an intact local replica of the origin has applied the snapshot.
///
/// Only a member of a clone that has had no primary is complete. A learner gets the snapshot's LSN as its watermark,
/// so its rebuild copies only what the clone has written, and its proof checks the stamps and checksums of the rest.
pub(crate) fn clone_stored_replica(
    set: &ReplicaSet,
    replica_id: ReplicaId,
    config: &VolumeConfig,
    header: &ReplicaHeader,
) -> Option<StoredReplica> {
    let origin = config.origin?;
    let source = set.replicas.get(&origin.volume_id)?;
    let lsn = source.find_intact_snapshot(origin.snapshot_id)?.lsn;
    let coverage = match config.find_member(replica_id) {
        // The blocks of a recovering source may be ahead of its log, and a member gets no proof.
        Some(_) => (config.is_new && source.is_readable()).then(Coverage::new_complete)?,
        None => Coverage { watermarks: vec![Watermark { end_region: END_REGION, lsn }], ..Coverage::default() },
    };
    let (store, header) = (&set.effects.store, header.clone());
    let (_, applied, state) =
        store.clone_replica(replica_id, header.clone(), source.get_id(), origin.snapshot_id, coverage.clone()).ok()?;
    Some(StoredReplica { replica_id, header, coverage, applied, state, unapplied: Vec::new() })
}
