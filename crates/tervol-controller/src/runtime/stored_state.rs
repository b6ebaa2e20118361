//! Replays a data directory, and refuses one whose log and snapshot do not form one history.

use std::io;
use std::path::Path;

use openraft::type_config::alias::StoredMembershipOf;

use super::database::Database;
use super::enrollment::Enrollment;
use super::format::TypeConfig;
use super::log_store::LogStore;
use super::migration::{migrate_directory, replay_log};
use super::snapshot_file::{SnapshotFile, validate_group_id};
use crate::ClusterState;

/// Migrates a legacy directory, and returns the state and the membership after the last log entry, which need not be committed.
pub(super) async fn load_stored_state(
    directory: &Path,
    database: &Database,
) -> io::Result<(ClusterState, StoredMembershipOf<TypeConfig>)> {
    migrate_directory(directory, database).await?;
    let (file, snapshot) = SnapshotFile::open(directory)?;
    if snapshot.is_some() {
        // A member that is not enrolled has never saved a snapshot.
        validate_group_id(file.group_id, Some(Enrollment::read_group_id(database)?.unwrap_or_default()))?;
    }
    let log_store = LogStore::load(database.clone())?;
    let state = replay_log(snapshot.as_ref(), &log_store)?;
    let memberships =
        log_store.find_last_membership().into_iter().chain(snapshot.map(|snapshot| snapshot.meta.last_membership));
    Ok((state, memberships.max_by_key(|membership| *membership.log_id()).unwrap_or_default()))
}
