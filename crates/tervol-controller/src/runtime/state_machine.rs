//! Applies committed entries to the core. Only snapshots of it are durable; a restart replays the log after one.

use std::io;
use std::sync::Arc;

use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use openraft::{EntryPayload, RaftSnapshotBuilder, StoredMembership};

use super::database::{Change, Database};
use super::{SharedCore, TypeConfig};
use crate::ClusterState;

const SNAPSHOT_KEY: &str = "snapshot";

pub(super) type Snapshot = SnapshotOf<TypeConfig, Vec<u8>>;

pub(super) struct StateMachine {
    shared: Arc<SharedCore>,
    applied: SnapshotMetaOf<TypeConfig>,
    snapshots: SnapshotStore,
}

/// Serializes writers, so that a slow build cannot overwrite a newer snapshot that was installed meanwhile.
#[derive(Clone)]
struct SnapshotStore {
    database: Database,
    stored_log_id: Arc<tokio::sync::Mutex<Option<LogIdOf<TypeConfig>>>>,
}

pub(super) struct SnapshotBuilder {
    snapshot: Snapshot,
    snapshots: SnapshotStore,
}

impl SnapshotStore {
    async fn save(&self, snapshot: &Snapshot) -> io::Result<()> {
        let mut stored_log_id = self.stored_log_id.lock().await;
        if snapshot.meta.last_log_id >= *stored_log_id {
            let bytes = encode_with_header(&snapshot.meta, &snapshot.snapshot)?;
            self.database.write(vec![Change::PutValue(SNAPSHOT_KEY, bytes)]).await?;
            *stored_log_id = snapshot.meta.last_log_id;
        }
        Ok(())
    }
}

fn read_snapshot(database: &Database) -> io::Result<Option<Snapshot>> {
    let Some(bytes) = database.read_value(SNAPSHOT_KEY)? else { return Ok(None) };
    decode_with_header(&bytes).map(|(meta, snapshot)| Some(Snapshot { meta, snapshot }))
}

/// Returns one line of JSON, followed by `data`.
pub(super) fn encode_with_header(header: &impl serde::Serialize, data: &[u8]) -> io::Result<Vec<u8>> {
    Ok([&serde_json::to_vec(header)?, b"\n".as_slice(), data].concat())
}

pub(super) fn decode_with_header<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> io::Result<(T, Vec<u8>)> {
    let header_length = bytes.iter().position(|byte| *byte == b'\n').ok_or(io::ErrorKind::UnexpectedEof)?;
    Ok((serde_json::from_slice(&bytes[..header_length])?, bytes[header_length + 1..].to_vec()))
}

impl StateMachine {
    pub fn load(database: Database, shared: Arc<SharedCore>) -> io::Result<Self> {
        let mut applied = SnapshotMetaOf::<TypeConfig>::default();
        if let Some(snapshot) = read_snapshot(&database)? {
            shared.lock().0.core.replace_state(decode_state(&snapshot.snapshot)?);
            applied = snapshot.meta;
        }
        let snapshots = SnapshotStore { database, stored_log_id: Arc::new(applied.last_log_id.into()) };
        Ok(Self { shared, applied, snapshots })
    }
}

fn decode_state(bytes: &[u8]) -> io::Result<ClusterState> {
    postcard::from_bytes(bytes).map_err(io::Error::other)
}

impl RaftStateMachine<TypeConfig> for StateMachine {
    type SnapshotData = Vec<u8>;
    type SnapshotBuilder = SnapshotBuilder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogIdOf<TypeConfig>>, StoredMembershipOf<TypeConfig>)> {
        Ok((self.applied.last_log_id, self.applied.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<TypeConfig>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            self.applied.last_log_id = Some(entry.log_id);
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Membership(membership) => {
                    self.applied.last_membership = StoredMembership::new(Some(entry.log_id), membership);
                }
                EntryPayload::Normal(batch) => {
                    let (mut locked, now) = self.shared.lock();
                    batch.0.iter().for_each(|command| locked.core.apply(now, command));
                    self.shared.input_signal.notify_one();
                }
            }
            if let Some(responder) = responder {
                responder.send(());
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder {
        let snapshot = postcard::to_stdvec(self.shared.lock().0.core.get_state()).expect("the state is serializable");
        SnapshotBuilder {
            snapshot: Snapshot { meta: self.applied.clone(), snapshot },
            snapshots: self.snapshots.clone(),
        }
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMetaOf<TypeConfig>, snapshot: Vec<u8>) -> io::Result<()> {
        let state = decode_state(&snapshot)?;
        self.snapshots.save(&Snapshot { meta: meta.clone(), snapshot }).await?;
        self.shared.lock().0.core.replace_state(state);
        self.applied = meta.clone();
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        read_snapshot(&self.snapshots.database)
    }
}

impl RaftSnapshotBuilder<TypeConfig> for SnapshotBuilder {
    type SnapshotData = Vec<u8>;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        self.snapshots.save(&self.snapshot).await?;
        Ok(self.snapshot.clone())
    }
}

#[cfg(test)]
mod tests {
    use openraft::StorageError;
    use openraft::testing::log::{StoreBuilder, Suite};
    use tempfile::TempDir;

    use super::*;
    use crate::ControllerOptions;
    use crate::runtime::log_store::LogStore;

    struct TemporaryStoreBuilder;

    impl StoreBuilder<TypeConfig, LogStore, StateMachine, TempDir> for TemporaryStoreBuilder {
        async fn build(&self) -> Result<(TempDir, LogStore, StateMachine), StorageError<TypeConfig>> {
            let directory = TempDir::new().unwrap();
            let database = Database::open(directory.path()).unwrap();
            let shared = Arc::new(SharedCore::new(ControllerOptions::default()));
            Ok((directory, LogStore::load(database.clone()).unwrap(), StateMachine::load(database, shared).unwrap()))
        }
    }

    #[tokio::test]
    async fn pass_openraft_storage_suite() {
        Suite::test_all(TemporaryStoreBuilder).await.unwrap();
    }
}
