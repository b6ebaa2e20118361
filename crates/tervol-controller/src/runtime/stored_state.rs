//! Replays a data directory, and refuses one whose log and snapshot do not form one history.

use std::io;
use std::path::Path;

use openraft::EntryPayload;

use super::database::{Database, build_damage_error};
use super::enrollment::Enrollment;
use super::log_store::LogStore;
use super::migration::{ReplayedState, migrate_directory};
use super::snapshot_file::{Snapshot, SnapshotFile, get_next_index, validate_group_id};
use crate::ClusterState;

/// Migrates a legacy directory, and returns the state after the last log entry, which need not be committed.
pub(super) async fn load_stored_state(directory: &Path, database: &Database) -> io::Result<ClusterState> {
    migrate_directory(directory, database).await?;
    let (file, snapshot) = SnapshotFile::open(directory)?;
    if snapshot.is_some() {
        // A member that is not enrolled has never saved a snapshot.
        validate_group_id(file.group_id, Some(Enrollment::read_group_id(database)?.unwrap_or_default()))?;
    }
    replay_log(snapshot.as_ref(), &LogStore::load(database.clone())?)
}

pub(super) fn replay_log(snapshot: Option<&Snapshot>, log_store: &LogStore) -> io::Result<ClusterState> {
    let next_index = snapshot.map_or(0, get_next_index);
    let index = log_store.get_first_index();
    if index > next_index {
        return Err(build_damage_error(format!("the log starts at index={index}, and no snapshot precedes it")));
    }
    let state = snapshot.map(|snapshot| ReplayedState::decode_snapshot(&snapshot.snapshot));
    let mut state = state.transpose()?.unwrap_or_default();
    for entry in log_store.list_entries(next_index..) {
        if let EntryPayload::Normal(batch) = entry.payload {
            state = state.apply_batch(&batch)?;
        }
    }
    Ok(state.into_current())
}
