//! Applies committed entries to the core. Only snapshots of it are durable; a restart replays the log after one.

use std::io;
use std::path::Path;
use std::sync::Arc;

use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{LogIdOf, SnapshotMetaOf, StoredMembershipOf};
use openraft::{EntryPayload, RaftSnapshotBuilder, StoredMembership};
use tokio::task::spawn_blocking;

use super::format::{Batch, TypeConfig, build_legacy_entry_error, decode_snapshot_state, encode_state};
use super::shared_core::SharedCore;
use super::snapshot_file::{Snapshot, SnapshotFile, get_next_index};
use crate::ClusterState;

/// Commands between snapshots, which bounds both the log's memory and the replay after a restart.
const MIN_SNAPSHOT_COMMAND_COUNT: usize = 4000;
/// A snapshot costs time in proportion to the volumes, so its interval grows with them.
const SNAPSHOT_COMMANDS_PER_VOLUME: usize = 2;

pub(super) struct StateMachine {
    shared: Arc<SharedCore>,
    applied: SnapshotMetaOf<TypeConfig>,
    /// The log index and the content of each batch. Includes every applied batch that the stored snapshot lacks.
    recent_batches: Vec<(u64, Arc<Batch>)>,
    /// The number of commands since the last `snapshot_signal`.
    command_count: usize,
    file: Arc<SnapshotFile>,
}

/// Replays `batches` on the stored snapshot. Encoding the core's own state would hold its lock, and so delay failovers.
#[derive(Clone)]
pub(super) struct SnapshotBuilder {
    meta: SnapshotMetaOf<TypeConfig>,
    batches: Vec<(u64, Arc<Batch>)>,
    file: Arc<SnapshotFile>,
}

impl SnapshotBuilder {
    fn replay_batches(self) -> io::Result<Snapshot> {
        let (mut state, first_index) = match self.file.read()? {
            Some(stored) if stored.meta.last_log_id >= self.meta.last_log_id => return Ok(stored),
            Some(stored) => (decode_snapshot_state(&stored.snapshot)?, get_next_index(&stored)),
            None => (ClusterState::default(), 0),
        };
        let mut batches = self.batches.iter().filter(|(index, _)| *index >= first_index);
        batches.try_for_each(|(_, batch)| batch.apply_to(&mut state))?;
        let snapshot = Snapshot { meta: self.meta, snapshot: encode_state(&state) };
        self.file.save(&snapshot)?;
        Ok(snapshot)
    }
}

impl StateMachine {
    pub fn load(directory: &Path, group_id: Option<u64>, shared: Arc<SharedCore>) -> io::Result<Self> {
        let (mut file, _) = SnapshotFile::open(directory)?;
        file.group_id = group_id;
        let (applied, state) = match file.read()? {
            Some(snapshot) => (snapshot.meta, decode_snapshot_state(&snapshot.snapshot)?),
            None => Default::default(),
        };
        let file = Arc::new(file);
        let machine = Self { shared, applied, recent_batches: Vec::new(), command_count: 0, file };
        machine.replace_state(state);
        Ok(machine)
    }

    fn replace_state(&self, state: ClusterState) {
        self.shared.lock().0.core.replace_state(state);
    }

    fn apply_batch(&mut self, batch: &Batch) -> io::Result<()> {
        let commands = match batch {
            Batch::Commands(commands) => commands,
            Batch::Legacy(_) => return Err(build_legacy_entry_error()),
            Batch::ConvertedState(state) => {
                self.replace_state(ClusterState::clone(state));
                return Ok(());
            }
        };
        let (mut locked, now) = self.shared.lock();
        commands.iter().for_each(|command| locked.core.apply(now, command));
        self.command_count += commands.len();
        let volume_count = locked.core.get_state().get_volumes().len();
        if self.command_count >= MIN_SNAPSHOT_COMMAND_COUNT.max(volume_count * SNAPSHOT_COMMANDS_PER_VOLUME) {
            self.command_count = 0;
            self.shared.snapshot_signal.notify_one();
        }
        Ok(())
    }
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
                    self.apply_batch(&batch)?;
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
            move || decode_snapshot_state(&snapshot.snapshot).and_then(|state| file.save(&snapshot).map(|()| state));
        let state = spawn_blocking(store_snapshot).await??;
        self.replace_state(state);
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
                payload: EntryPayload::Normal(Arc::new(Batch::Commands(commands.into()))),
            };
            machine.apply(futures::stream::iter([Ok((entry, None))])).await.unwrap();
            if index % 2 == 1 {
                let snapshot = machine.get_snapshot_builder().await.build_snapshot().await.unwrap();
                assert_eq!(snapshot.snapshot, encode_state(machine.shared.lock().0.core.get_state()));
                assert_eq!(machine.recent_batches.len(), 2);
            }
        }
    }

    #[tokio::test]
    async fn pass_openraft_storage_suite() {
        Suite::test_all(TemporaryStoreBuilder).await.unwrap();
    }
}
