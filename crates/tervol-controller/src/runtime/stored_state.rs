//! Replays a data directory. It refuses one whose log and snapshot do not form one history, or that needs `tervol-migrate`.

use std::io;
use std::path::Path;
use std::sync::Arc;

use openraft::EntryPayload;
use openraft::type_config::alias::StoredMembershipOf;
use tervol_protocol::{ClusterId, ClusterVersion, VersionRange};

use super::database::{Database, build_damage_error};
use super::enrollment::Enrollment;
use super::format::{Batch, FORMAT_VERSION, TypeConfig, build_conversion_error, decode_snapshot_state};
use super::log_store::LogStore;
use super::snapshot_file::{Snapshot, SnapshotFile, get_next_index, validate_group_id};
use crate::ClusterState;

/// A snapshot and the log that continues it. The log's end need not be committed.
pub(super) struct StoredHistory {
    pub snapshot: Option<Snapshot>,
    pub log_store: LogStore,
}

impl StoredHistory {
    pub fn load(directory: &Path, database: &Database) -> io::Result<Self> {
        if let Some(version) = database.read_format_version()?.filter(|version| *version != FORMAT_VERSION) {
            return Err(build_conversion_error(&format!("format_version={version}")));
        }
        let (file, snapshot) = SnapshotFile::open(directory)?;
        if snapshot.is_some() {
            // A member that is not enrolled has never saved a snapshot.
            validate_group_id(file.group_id, Some(Enrollment::read_group_id(database)?.unwrap_or_default()))?;
        }
        Ok(Self { snapshot, log_store: LogStore::load(database.clone())? })
    }

    /// Returns the batches that follow the snapshot.
    pub fn list_batches(&self) -> io::Result<Vec<Arc<Batch>>> {
        let next_index = self.snapshot.as_ref().map_or(0, get_next_index);
        let index = self.log_store.get_first_index();
        if index > next_index {
            return Err(build_damage_error(format!("the log starts at index={index}, and no snapshot precedes it")));
        }
        let find_batch = |payload| if let EntryPayload::Normal(batch) = payload { Some(batch) } else { None };
        Ok(self
            .log_store
            .list_entries(next_index..)
            .into_iter()
            .filter_map(|entry| find_batch(entry.payload))
            .collect())
    }

    pub fn get_membership(&self) -> StoredMembershipOf<TypeConfig> {
        let snapshot_membership = self.snapshot.as_ref().map(|snapshot| snapshot.meta.last_membership.clone());
        let memberships = self.log_store.find_last_membership().into_iter().chain(snapshot_membership);
        memberships.max_by_key(|membership| *membership.log_id()).unwrap_or_default()
    }

    pub fn replay_state(&self) -> io::Result<ClusterState> {
        let state = self.snapshot.as_ref().map(|snapshot| decode_snapshot_state(&snapshot.snapshot));
        let mut state = state.transpose()?.unwrap_or_default();
        self.list_batches()?.iter().try_for_each(|batch| batch.apply_to(&mut state))?;
        let version = state.get_cluster_version();
        // A test may restrict the supported versions to an earlier one.
        let min_version = ClusterVersion::CORRECTED_TRANSITIONS.min(VersionRange::get_supported().max);
        if version < min_version && state.get_cluster_id() != ClusterId::default() {
            return Err(build_conversion_error(&format!("release 0.3.1 has not finalized cluster_version={version}")));
        }
        Ok(state)
    }
}

/// Returns the state and the membership after the last log entry.
pub(super) fn load_stored_state(
    directory: &Path,
    database: &Database,
) -> io::Result<(ClusterState, StoredMembershipOf<TypeConfig>)> {
    let history = StoredHistory::load(directory, database)?;
    Ok((history.replay_state()?, history.get_membership()))
}
