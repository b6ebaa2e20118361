//! Converts the database and the snapshot header of a legacy directory.

use std::io;
use std::path::Path;
use std::sync::Arc;

use openraft::type_config::alias::{EntryOf, LogIdOf, MembershipOf};
use openraft::{Entry, EntryPayload};
use serde::Deserialize;
use serde_json::{Map, Value};
use tervol_protocol::ClusterId;

use super::replay::replay_history;
use crate::runtime::database::{Change, Database, build_damage_error};
use crate::runtime::enrollment::{ENROLLMENT_KEY, Enrollment};
use crate::runtime::format::{Batch, FORMAT_VERSION, TypeConfig, encode_entry};
use crate::runtime::log_store::LogStore;
use crate::runtime::snapshot_file::{SnapshotFile, validate_group_id};
use crate::runtime::stored_state::StoredHistory;

/// Format 5 writes this key once the snapshot of format 2, which names no Raft group, has been replaced.
const GROUP_REQUIRED_KEY: &str = "is_snapshot_group_required";

#[derive(Deserialize)]
struct LegacyEntry {
    log_id: LogIdOf<TypeConfig>,
    payload: LegacyPayload,
}

#[derive(Deserialize)]
enum LegacyPayload {
    Blank,
    Normal(Value),
    Membership(MembershipOf<TypeConfig>),
}

fn decode_legacy_entry(bytes: &[u8]) -> io::Result<EntryOf<TypeConfig>> {
    let LegacyEntry { log_id, payload } = serde_json::from_slice(bytes)?;
    let payload = match payload {
        LegacyPayload::Blank => EntryPayload::Blank,
        LegacyPayload::Normal(commands) => EntryPayload::Normal(Arc::new(Batch::Legacy(commands.to_string()))),
        LegacyPayload::Membership(membership) => EntryPayload::Membership(membership),
    };
    Ok(Entry { log_id, payload })
}

/// Gives the entries and the snapshot header of format 2 or 5 the current encoding, as release 0.3.x did. Returns false for a later format.
pub(super) async fn upgrade_containers(directory: &Path, database: &Database) -> io::Result<bool> {
    if database.read_format_version()? == Some(FORMAT_VERSION) {
        return Ok(false);
    }
    let log_store = LogStore::load_with_decoder(database.clone(), decode_legacy_entry)?;
    let (mut file, snapshot) = SnapshotFile::open(directory)?;
    let mut group_id = Enrollment::read_group_id(database)?;
    let is_snapshot_unbound =
        group_id.is_some() && file.group_id.is_none() && database.read_value(GROUP_REQUIRED_KEY)?.is_none();
    let history = StoredHistory { snapshot, log_store };
    let cluster_id = replay_history(&history)?.get_cluster_id();

    let mut changes = vec![Change::put_format_version()];
    // Format 2 stores no group ID, so its groups take the ID of their cluster.
    if group_id == Some(0) {
        if cluster_id == ClusterId::default() {
            return Err(build_damage_error("the log names no cluster".into()));
        }
        group_id = Some(cluster_id.0);
        let mut enrollment: Map<String, Value> = database.read_json(ENROLLMENT_KEY)?.unwrap_or_default();
        enrollment.insert("group_id".into(), cluster_id.0.into());
        changes.push(Change::put_json(ENROLLMENT_KEY, &enrollment));
    }
    match &history.snapshot {
        Some(snapshot) if is_snapshot_unbound => {
            file.group_id = group_id;
            file.save(snapshot)?;
        }
        Some(_) => validate_group_id(file.group_id, Some(group_id.unwrap_or_default()))?,
        None => {}
    }
    let entries = history.log_store.list_entries(..);
    changes.extend(entries.iter().map(|entry| Change::PutEntry(entry.log_id.index, encode_entry(entry))));
    database.write(changes).await.map(|()| true)
}
