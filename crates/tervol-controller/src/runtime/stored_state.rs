//! Replays a data directory, and refuses one whose log and snapshot do not form one history.

use std::path::Path;

use openraft::{EntryPayload, RaftLogReader};

use super::RuntimeError;
use super::database::{Database, build_damage_error};
use super::log_store::LogStore;
use super::snapshot_file::SnapshotFile;
use super::state_machine::decode_state;
use crate::ClusterState;

pub(super) async fn read_stored_state(directory: &Path, database: &Database) -> Result<ClusterState, RuntimeError> {
    let replay_log = async {
        let (file, snapshot) = SnapshotFile::open(directory)?;
        let mut state = snapshot.map(|snapshot| decode_state(&snapshot.snapshot)).transpose()?.unwrap_or_default();
        let mut log_store = LogStore::load(database.clone())?;
        let index = log_store.get_first_index();
        if index > file.get_next_index() {
            return Err(build_damage_error(format!("the log starts at index={index}, and no snapshot precedes it")));
        }
        for entry in log_store.try_get_log_entries(file.get_next_index()..).await? {
            if let EntryPayload::Normal(batch) = entry.payload {
                batch.0.iter().for_each(|command| drop(state.apply(command)));
            }
        }
        Ok(state)
    };
    replay_log.await.map_err(|error| database.wrap_error(error))
}
