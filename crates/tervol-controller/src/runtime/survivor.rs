//! Reads the state of a stopped controller, for the recovery of a cluster whose other controllers are lost.

use std::io;
use std::path::Path;

use openraft::{EntryPayload, RaftLogReader};

use super::RuntimeError;
use super::database::Database;
use super::log_store::LogStore;
use super::snapshot_file::SnapshotFile;
use super::state_machine::{decode_state, encode_state};

/// Returns the encoded state after the directory's last log entry, which need not have been committed.
pub async fn read_surviving_state(directory: &Path) -> Result<Vec<u8>, RuntimeError> {
    let database = Database::open_existing(directory)?;
    let replay_log = async {
        let (file, snapshot) = SnapshotFile::open(directory)?;
        let mut state = snapshot.map(|snapshot| decode_state(&snapshot.snapshot)).transpose()?.unwrap_or_default();
        let first_index = file.get_next_index();
        let entries = LogStore::load(database.clone())?.try_get_log_entries(first_index..).await?;
        if let Some(index) = entries.first().map(|entry| entry.log_id.index).filter(|index| *index > first_index) {
            return Err(io::Error::other(format!("the log starts at index={index}, and no snapshot precedes it")));
        }
        for entry in entries {
            if let EntryPayload::Normal(batch) = entry.payload {
                batch.0.iter().for_each(|command| drop(state.apply(command)));
            }
        }
        encode_state(&state)
    };
    replay_log.await.map_err(|error| database.wrap_error(error))
}
