//! Applies committed entries to the core. Only snapshots of it are durable; a restart replays the log after one.

use std::io;
use std::path::Path;
use std::sync::Arc;

use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{LogIdOf, SnapshotMetaOf, StoredMembershipOf};
use openraft::{EntryPayload, RaftSnapshotBuilder, StoredMembership};
use tokio::task::spawn_blocking;

use super::database::{FORMAT_VERSION, OLDEST_FORMAT_VERSION};
use super::snapshot_file::{Snapshot, SnapshotFile, get_next_index};
use super::{Batch, SharedCore, TypeConfig};
use crate::ClusterState;

/// Commands between snapshots, which bounds both the log's memory and the replay after a restart.
const MIN_SNAPSHOT_COMMAND_COUNT: usize = 4000;
/// A snapshot costs time in proportion to the volumes, so its interval grows with them.
const SNAPSHOT_COMMANDS_PER_VOLUME: usize = 2;
/// The version of a snapshot in which the timeline checks of a controller recovery follow a state of format 5.
const TIMELINE_CHECKS_VERSION: u32 = 6;
const _: () = assert!(FORMAT_VERSION < TIMELINE_CHECKS_VERSION, "store `timeline_checks` in the state of format 6");

pub(super) struct StateMachine {
    shared: Arc<SharedCore>,
    applied: SnapshotMetaOf<TypeConfig>,
    /// The log index and the content of each batch. Includes every applied batch that the stored snapshot lacks.
    recent_batches: Vec<(u64, Batch)>,
    /// The number of commands since the last `snapshot_signal`.
    command_count: usize,
    file: Arc<SnapshotFile>,
}

/// Replays `batches` on the stored snapshot. Encoding the core's own state would hold its lock, and so delay failovers.
#[derive(Clone)]
pub(super) struct SnapshotBuilder {
    meta: SnapshotMetaOf<TypeConfig>,
    batches: Vec<(u64, Batch)>,
    file: Arc<SnapshotFile>,
}

impl SnapshotBuilder {
    fn replay_batches(self) -> io::Result<Snapshot> {
        let (mut state, first_index) = match self.file.read()? {
            Some(stored) if stored.meta.last_log_id >= self.meta.last_log_id => return Ok(stored),
            Some(stored) => (decode_state(&stored.snapshot)?, get_next_index(&stored)),
            None => (ClusterState::default(), 0),
        };
        let batches = self.batches.iter().filter(|(index, _)| *index >= first_index);
        batches.flat_map(|(_, batch)| batch.0.iter()).for_each(|command| drop(state.apply(command)));
        let snapshot = Snapshot { meta: self.meta, snapshot: encode_state(&state)? };
        self.file.save(&snapshot)?;
        Ok(snapshot)
    }
}

impl StateMachine {
    pub fn load(directory: &Path, group_id: Option<u64>, shared: Arc<SharedCore>) -> io::Result<Self> {
        let mut applied = SnapshotMetaOf::<TypeConfig>::default();
        let (mut file, _) = SnapshotFile::open(directory)?;
        file.group_id = group_id;
        if let Some(snapshot) = file.read()? {
            shared.lock().0.core.replace_state(decode_state(&snapshot.snapshot)?);
            applied = snapshot.meta;
        }
        Ok(Self { shared, applied, recent_batches: Vec::new(), command_count: 0, file: Arc::new(file) })
    }
}

pub(super) fn encode_state(state: &ClusterState) -> io::Result<Vec<u8>> {
    let bytes = match state.get_timeline_checks() {
        Some(checks) => postcard::to_stdvec(&(TIMELINE_CHECKS_VERSION, state, checks)),
        None => postcard::to_stdvec(&(FORMAT_VERSION, state)),
    };
    bytes.map_err(io::Error::other)
}

pub(super) fn decode_state(bytes: &[u8]) -> io::Result<ClusterState> {
    let (version, state_bytes) = match postcard::take_from_bytes(bytes).map_err(io::Error::other)? {
        // The oldest format has no prefix, and starts with the tag of `cluster_id`.
        (0 | 1, _) => (OLDEST_FORMAT_VERSION, bytes),
        (version, state_bytes) if version <= FORMAT_VERSION => (version, state_bytes),
        (TIMELINE_CHECKS_VERSION, state_bytes) => {
            let (state, checks) =
                tervol_protocol::decode_stored(state_bytes, FORMAT_VERSION).map_err(io::Error::other)?;
            return Ok(ClusterState::upgrade_format(state).with_timeline_checks(checks));
        }
        (version, _) => {
            return Err(io::Error::other(format!(
                "the snapshot's format_version={version} exceeds {TIMELINE_CHECKS_VERSION}"
            )));
        }
    };
    tervol_protocol::decode_stored(state_bytes, version).map(ClusterState::upgrade_format).map_err(io::Error::other)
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
                    self.command_count += batch.0.len();
                    let volume_count = locked.core.get_state().get_volumes().len();
                    if self.command_count >= MIN_SNAPSHOT_COMMAND_COUNT.max(volume_count * SNAPSHOT_COMMANDS_PER_VOLUME)
                    {
                        self.command_count = 0;
                        self.shared.snapshot_signal.notify_one();
                    }
                    self.shared.input_signal.notify_one();
                    self.recent_batches.push((entry.log_id.index, batch));
                }
            }
            if let Some(responder) = responder {
                responder.send(());
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder {
        let first_index = self.file.get_next_index();
        self.recent_batches.retain(|(index, _)| *index >= first_index);
        SnapshotBuilder { meta: self.applied.clone(), batches: self.recent_batches.clone(), file: self.file.clone() }
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMetaOf<TypeConfig>, snapshot: Vec<u8>) -> io::Result<()> {
        let file = self.file.clone();
        let snapshot = Snapshot { meta: meta.clone(), snapshot };
        let store_snapshot =
            move || decode_state(&snapshot.snapshot).and_then(|state| file.save(&snapshot).map(|()| state));
        let state = spawn_blocking(store_snapshot).await??;
        self.shared.lock().0.core.replace_state(state);
        self.applied = meta.clone();
        self.recent_batches.clear();
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let file = self.file.clone();
        spawn_blocking(move || file.read()).await?
    }
}

impl RaftSnapshotBuilder<TypeConfig> for SnapshotBuilder {
    type SnapshotData = Vec<u8>;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let builder = self.clone();
        spawn_blocking(move || builder.replay_batches()).await?
    }
}

#[cfg(test)]
mod tests {
    use openraft::testing::log::{StoreBuilder, Suite};
    use openraft::{Entry, StorageError};
    use tempfile::TempDir;
    use tervol_protocol::ClusterId;

    use super::*;
    use crate::runtime::database::Database;
    use crate::runtime::log_store::LogStore;
    use crate::{Command, ControllerOptions};

    struct TemporaryStoreBuilder;

    impl StoreBuilder<TypeConfig, LogStore, StateMachine, TempDir> for TemporaryStoreBuilder {
        async fn build(&self) -> Result<(TempDir, LogStore, StateMachine), StorageError<TypeConfig>> {
            let directory = TempDir::new().unwrap();
            let database = Database::open(directory.path()).unwrap();
            let shared = Arc::new(SharedCore::new(ControllerOptions::default()));
            let state_machine = StateMachine::load(directory.path(), Some(1), shared).unwrap();
            Ok((directory, LogStore::load(database).unwrap(), state_machine))
        }
    }

    #[tokio::test]
    async fn build_snapshots_that_equal_the_applied_state() {
        let (_directory, _, mut machine) = TemporaryStoreBuilder.build().await.unwrap();
        for index in 0..6 {
            let commands = [
                Command::InitializeCluster { cluster_id: ClusterId(index + 1) },
                Command::SetClock { unix_milliseconds: index },
            ];
            let entry = Entry {
                log_id: openraft::testing::log_id::<TypeConfig>(1, 1, index),
                payload: EntryPayload::Normal(Batch(commands.into())),
            };
            machine.apply(futures::stream::iter([Ok((entry, None))])).await.unwrap();
            if index % 2 == 1 {
                let snapshot = machine.get_snapshot_builder().await.build_snapshot().await.unwrap();
                assert_eq!(snapshot.snapshot, encode_state(machine.shared.lock().0.core.get_state()).unwrap());
                assert_eq!(machine.recent_batches.len(), 2);
            }
        }
    }

    #[test]
    fn raise_snapshot_version_only_after_a_recovery() {
        let mut state = ClusterState::default();
        assert_eq!(encode_state(&state).unwrap()[0], 5);
        let start = crate::RecoveryCommand::Start { cluster_id: ClusterId(1), generation: 2, server_count: 3 };
        state.apply(&Command::Recover(start));
        let bytes = encode_state(&state).unwrap();
        assert_eq!((bytes[0], decode_state(&bytes).unwrap()), (6, state));
    }

    #[tokio::test]
    async fn pass_openraft_storage_suite() {
        Suite::test_all(TemporaryStoreBuilder).await.unwrap();
    }
}
