//! Replays a data directory, and refuses one whose log and snapshot do not form one history.

use std::path::Path;

use openraft::{EntryPayload, RaftLogReader};

use super::RuntimeError;
use super::database::{Change, Database, build_damage_error};
use super::enrollment::Enrollment;
use super::log_store::LogStore;
use super::snapshot_file::{SnapshotFile, validate_group_id};
use super::state_machine::decode_state;
use crate::ClusterState;

/// Present once the directory has no snapshot of format 3 or older, which names no Raft group.
const GROUP_REQUIRED_KEY: &str = "is_snapshot_group_required";

/// Adds `group_id` to a snapshot of an older format, and makes later starts refuse one without it.
pub(super) async fn bind_snapshot(
    directory: &Path,
    database: &Database,
    group_id: Option<u64>,
) -> Result<(), RuntimeError> {
    let convert_directory = async {
        if database.read_value(GROUP_REQUIRED_KEY)?.is_some() {
            return Ok(());
        }
        if let (mut file, Some(snapshot)) = SnapshotFile::open(directory)? {
            file.group_id = group_id;
            file.save(&snapshot)?;
        }
        database.write(vec![Change::put_json(GROUP_REQUIRED_KEY, &true)]).await
    };
    convert_directory.await.map_err(|error| database.wrap_error(error))
}

pub(super) async fn read_stored_state(directory: &Path, database: &Database) -> Result<ClusterState, RuntimeError> {
    let replay_log = async {
        let (file, snapshot) = SnapshotFile::open(directory)?;
        let group_id = Enrollment::read_group_id(database)?;
        let is_unconverted = group_id.is_some() && database.read_value(GROUP_REQUIRED_KEY)?.is_none();
        if snapshot.is_some() && !(is_unconverted && file.group_id.is_none()) {
            // A member that is not enrolled has never saved a snapshot.
            validate_group_id(file.group_id, Some(group_id.unwrap_or_default()))?;
        }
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
