//! Remembers the IDs behind the names that each read-only client has opened, so that its reconnection reaches no later
//! volume, snapshot or bitmap base of the same name. The same holds for a process that writes under a plain name. For a client
//! that writes over TLS, it remembers whether another client has used its token since.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use minicbor::{Decode, Encode};
use tervol_protocol::{AttachmentToken, ExportIds, ExportName, ProcessId, SnapshotId};
use tokio::sync::Notify;

use super::processes::{has_process_exited, is_in_own_namespace, list_intermediate_processes};
use super::state_file::{SaveError, StateFile, run_blocking};
use crate::{ClientHistory, ClientId, ClientPeer, ControlError, GatewayCore, LostConnection, WriterStamp};

/// Beyond it, the oldest lost connection is forgotten, a read-only one if possible.
const MAX_LOST_COUNT: usize = 8192;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
enum ReaderId {
    #[n(0)]
    Process(#[n(0)] ProcessId),
    #[n(1)]
    UnidentifiedProcess,
    #[n(2)]
    Tls {
        #[n(0)]
        credentials_id: u64,
    },
}

impl ReaderId {
    fn from_peer(peer: ClientPeer) -> Self {
        match peer {
            ClientPeer::Process(process) => Self::Process(process.id),
            ClientPeer::Unidentified => Self::UnidentifiedProcess,
            ClientPeer::Tls(connection) => Self::Tls { credentials_id: connection.credentials_id },
        }
    }

    /// Returns false only if the connecting client `self` is shown to differ from `recorded`.
    fn may_equal(self, recorded: Self) -> bool {
        match (self, recorded) {
            (Self::Tls { .. }, _) | (_, Self::Tls { .. }) => self == recorded,
            (_, Self::Process(recorded)) if is_in_own_namespace(recorded) => {
                matches!(self, Self::Process(process) if process.is_same_process(recorded))
            }
            _ => true,
        }
    }
}

/// One connection that is read-only, writes under a plain name, or has a token over TLS.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(super) struct ReaderEntry {
    #[n(0)]
    reader_id: ReaderId,
    /// The export name without IDs.
    #[n(1)]
    name: String,
    #[n(2)]
    pub ids: ExportIds,
    /// Whether the client's export name had `ids`.
    #[n(3)]
    pub has_stated_ids: bool,
    /// The newest snapshot that can be the base of one of its dirty bitmaps.
    #[n(4)]
    last_base_id: Option<SnapshotId>,
    /// `None` unless the connection writes without a token.
    #[n(5)]
    writer_stamp: Option<WriterStamp>,
    #[n(6)]
    token_use: Option<TokenUse>,
    /// Set for a forked worker that writes. Its lost connection is that of its parent too.
    #[n(7)]
    parent_id: Option<ProcessId>,
    /// The processes between the worker and `parent_id`. Each becomes the first ancestor of its workers if its own parent exits.
    #[cbor(n(8), default, skip_if = "Vec::is_empty")]
    intermediate_ids: Vec<ProcessId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
struct TokenUse {
    #[n(0)]
    token: AttachmentToken,
    /// Whether another client has opened `token` later.
    #[n(1)]
    is_superseded: bool,
    /// Whether a later connection with the same credentials name has replaced this one, which its client has not closed. That may
    /// be another client, so it counts as `is_superseded` once the gateway has ended this connection.
    #[cbor(n(2), default, skip_if = "tervol_protocol::encoding::is_default")]
    is_replaced: bool,
}

impl TokenUse {
    fn new(token: AttachmentToken) -> Self {
        Self { token, is_superseded: false, is_replaced: false }
    }
}

/// Who has ended a lost connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LossCause {
    /// A client that has reconnected resets its earlier connection, or no longer answers on it.
    Peer,
    Gateway,
}

fn format_name_without_ids(name: &ExportName) -> String {
    ExportName { ids: None, ..name.clone() }.to_string()
}

impl ReaderEntry {
    /// Returns `None` if the client's export has ended.
    pub fn describe_client(
        core: &GatewayCore,
        client_id: ClientId,
        name: &ExportName,
        peer: ClientPeer,
        intermediate_ids: &[ProcessId],
    ) -> Option<Self> {
        let ids = core.find_export_ids(client_id)?;
        let snapshots = core.find_snapshot_listing(client_id).into_iter().flat_map(|listing| &listing.snapshots);
        let writer_stamp = core.find_writer_stamp(client_id).filter(|_| name.find_token().is_none());
        Some(Self {
            reader_id: ReaderId::from_peer(peer),
            name: format_name_without_ids(name),
            ids,
            has_stated_ids: name.ids.is_some_and(|stated_ids| !name.is_snapshot() || stated_ids == ids),
            last_base_id: snapshots.map(|snapshot| snapshot.id).max(),
            writer_stamp,
            parent_id: if let (ClientPeer::Process(process), Some(_)) = (peer, writer_stamp) {
                process.parent_id
            } else {
                None
            },
            intermediate_ids: if writer_stamp.is_some() { intermediate_ids.to_vec() } else { Vec::new() },
            token_use: name.find_token().map(TokenUse::new),
        })
    }

    /// Returns the entry of a connection that a reload has kept open. Release 0.3.0 passes on none for a writer, or drops its stamp.
    pub fn restore_client(core: &GatewayCore, client_id: ClientId, saved_entry: Option<Self>) -> Option<Self> {
        let has_stamp = saved_entry.as_ref().is_some_and(|entry| entry.writer_stamp.is_some());
        match core.find_plain_writer(client_id).filter(|_| !has_stamp) {
            Some((name, process)) => {
                let intermediate_ids = list_intermediate_processes(process);
                Self::describe_client(core, client_id, &name, ClientPeer::Process(process), &intermediate_ids)
            }
            None => saved_entry,
        }
    }

    /// Returns false only if the connecting client `reader_id` is not that of this entry. A process writes only under its own ID.
    fn may_have_client(&self, reader_id: ReaderId) -> bool {
        match (reader_id, self.reader_id) {
            _ if self.writer_stamp.is_none() => reader_id.may_equal(self.reader_id),
            (ReaderId::Process(process), ReaderId::Process(recorded)) => process.is_same_process(recorded),
            _ => false,
        }
    }

    /// Returns the client's process, and the forked ancestors of one that writes.
    fn iter_processes(&self) -> impl Iterator<Item = ProcessId> {
        let id = if let ReaderId::Process(id) = self.reader_id { Some(id) } else { None };
        id.into_iter().chain(self.intermediate_ids.iter().copied()).chain(self.parent_id)
    }

    /// Returns no process unless the connection writes without a token.
    pub fn iter_writing_processes(&self) -> impl Iterator<Item = ProcessId> {
        self.iter_processes().filter(|_| self.writer_stamp.is_some())
    }

    /// Whether the connection is writable, and its process or an ancestor is among `processes`: another process and its ancestors.
    fn shares_write_access(&self, processes: &[ProcessId]) -> bool {
        self.iter_writing_processes().any(|own_id| processes.iter().any(|id| own_id.is_same_process(*id)))
    }

    /// Whether the connection has written to the volume called `volume_name`, under its plain name or with any lock token.
    fn is_writer_of_volume(&self, volume_name: &str) -> bool {
        self.writer_stamp.is_some() && self.name.parse::<ExportName>().is_ok_and(|name| name.volume == volume_name)
    }

    fn is_remote(&self) -> bool {
        matches!(self.reader_id, ReaderId::Tls { .. })
    }
}

#[derive(Default)]
struct ReaderState {
    open_entries: BTreeMap<ClientId, ReaderEntry>,
    /// The connections that their clients have not closed, oldest first. An entry ends only with its process.
    lost_entries: VecDeque<ReaderEntry>,
}

impl ReaderState {
    fn add_lost_entry(&mut self, mut entry: ReaderEntry, cause: LossCause) {
        if let Some(token_use) = &mut entry.token_use {
            token_use.is_superseded |= std::mem::take(&mut token_use.is_replaced) && cause == LossCause::Gateway;
        }
        if !self.lost_entries.contains(&entry) {
            self.lost_entries.push_back(entry);
        }
        if self.lost_entries.len() > MAX_LOST_COUNT {
            let index = self.lost_entries.iter().position(|entry| entry.writer_stamp.is_none());
            self.lost_entries.remove(index.unwrap_or(0));
        }
    }

    /// Returns the connections that one of `reader_id` may replace. The gateway may not have noticed yet that a TCP connection is lost.
    fn iter_predecessors(&self, reader_id: ReaderId) -> impl Iterator<Item = &ReaderEntry> {
        let entries = self.lost_entries.iter().chain(self.open_entries.values().filter(|other| other.is_remote()));
        entries.filter(move |other| other.may_have_client(reader_id))
    }

    fn is_token_superseded(&self, token: AttachmentToken, reader_id: ReaderId) -> bool {
        let mut uses = self.iter_predecessors(reader_id).filter_map(|entry| entry.token_use);
        uses.any(|token_use| token_use.token == token && token_use.is_superseded)
    }

    /// Marks the connections of all clients but `reader_id` that have `token`. Returns whether any exists.
    fn supersede_other_clients(&mut self, token: AttachmentToken, reader_id: ReaderId) -> bool {
        let entries = self.lost_entries.iter_mut().chain(self.open_entries.values_mut());
        let uses = entries.filter(|entry| entry.reader_id != reader_id).filter_map(|entry| entry.token_use.as_mut());
        let mut has_match = false;
        for token_use in uses.filter(|token_use| token_use.token == token) {
            (token_use.is_superseded, has_match) = (true, true);
        }
        has_match
    }

    /// Marks the open connections of `reader_id` that have `token`. Returns whether any exists.
    fn replace_open_connections(&mut self, token: AttachmentToken, reader_id: ReaderId) -> bool {
        let entries = self.open_entries.values_mut().filter(|entry| entry.reader_id == reader_id && entry.is_remote());
        let mut has_match = false;
        for token_use in entries.filter_map(|entry| entry.token_use.as_mut()).filter(|other| other.token == token) {
            (token_use.is_replaced, has_match) = (true, true);
        }
        has_match
    }
}

pub(super) struct ReaderFile {
    file: StateFile,
    /// Repeats the clients over TLS, which outlive a reboot of this machine. `None` without a TLS listener.
    remote_file: Option<StateFile>,
    state: Mutex<ReaderState>,
    removals: Notify,
    /// Whether an earlier process has left a valid file during this boot of the kernel.
    pub has_predecessor: bool,
    /// Whether an earlier process has left a valid `remote_file`.
    pub has_remote_predecessor: bool,
    /// Whether a release before 0.3.0 has left either file.
    pub has_earlier_format: bool,
}

impl ReaderFile {
    /// `inherited_entries` are those of the connections that a reload has kept open. All other saved connections are lost.
    pub fn load(
        socket_path: &Path,
        remote_path: Option<PathBuf>,
        mut inherited_entries: Vec<ReaderEntry>,
    ) -> Arc<Self> {
        let file = StateFile::new(socket_path, "readers");
        let remote_file = remote_path.map(StateFile::create_durable);
        let mut state = ReaderState::default();
        let local_entries = file.load_state::<Vec<ReaderEntry>>();
        let remote_entries = remote_file.as_ref().and_then(StateFile::load_state);
        let (has_predecessor, has_remote_predecessor) = (local_entries.is_some(), remote_entries.is_some());
        let has_earlier_format = remote_file.iter().chain([&file]).any(StateFile::has_earlier_format);
        for entry in remote_entries.into_iter().chain(local_entries).flatten() {
            match inherited_entries.iter().position(|inherited| *inherited == entry) {
                Some(index) => _ = inherited_entries.swap_remove(index),
                None => state.add_lost_entry(entry, LossCause::Gateway),
            }
        }
        Arc::new(Self {
            file,
            remote_file,
            state: Mutex::new(state),
            removals: Notify::new(),
            has_predecessor,
            has_remote_predecessor,
            has_earlier_format,
        })
    }

    fn lock_state(&self) -> MutexGuard<'_, ReaderState> {
        self.state.lock().expect("no holder of the lock panics")
    }

    /// Returns whether the client of `entry` may be reconnecting to an export that was replaced.
    pub fn is_export_replaced(&self, entry: &ReaderEntry) -> bool {
        let has_other_ids =
            |other: &ReaderEntry| other.name == entry.name && other.ids != entry.ids && !other.has_stated_ids;
        !entry.has_stated_ids && self.lock_state().iter_predecessors(entry.reader_id).any(has_other_ids)
    }

    /// `name` is that of a volume. `processes` are that of `peer` and its forked ancestors.
    pub fn list_lost_connections(
        &self,
        name: &ExportName,
        peer: ClientPeer,
        processes: &[ProcessId],
    ) -> Vec<LostConnection> {
        let (state, text) = (self.lock_state(), format_name_without_ids(name));
        let describe_entry = |entry: &ReaderEntry| LostConnection {
            ids: entry.ids,
            requires_same_volume: name.ids.is_none() && !entry.has_stated_ids,
            writer_stamp: entry.writer_stamp,
        };
        state
            .iter_predecessors(ReaderId::from_peer(peer))
            .chain(state.lost_entries.iter().filter(|entry| entry.shares_write_access(processes)))
            .filter(|entry| {
                entry.name == text || ClientHistory::is_enforced_for(name) && entry.is_writer_of_volume(&name.volume)
            })
            .map(describe_entry)
            .collect()
    }

    /// A failure does not refuse the writer, because the controllers' record and the fence protect its volume too. Also after one, the
    /// caller must call [`Self::remove_client`].
    pub async fn record_writer(self: &Arc<Self>, client_id: ClientId, entry: ReaderEntry) {
        let processes = Vec::from_iter(entry.iter_processes());
        // The process is the writer again, and the controllers' record now covers its lost connections.
        self.lock_state().lost_entries.retain_mut(|lost| {
            let is_earlier_writer = lost.writer_stamp.is_some() && lost.writer_stamp != entry.writer_stamp;
            // Its parent and the other workers have not reconnected, but it is not their successor.
            if lost.ids == entry.ids && lost.shares_write_access(&processes) {
                lost.writer_stamp = entry.writer_stamp;
            }
            !(is_earlier_writer && lost.ids == entry.ids && lost.may_have_client(entry.reader_id))
        });
        self.insert_client(client_id, entry);
        self.save_entries(false).await.unwrap_or_else(|error| tracing::error!(%error, "cannot record a writer"));
    }

    pub fn is_token_superseded(&self, token: AttachmentToken, peer: ClientPeer) -> bool {
        self.lock_state().is_token_superseded(token, ReaderId::from_peer(peer))
    }

    /// The client of `entry` has opened `token`. It must not write before the gateway's next process would refuse the clients that
    /// it supersedes. Also after an error, the caller must call [`Self::remove_client`].
    pub async fn record_token_client(
        self: &Arc<Self>,
        client_id: ClientId,
        entry: ReaderEntry,
        token: AttachmentToken,
        volume_name: &str,
        is_multi_writer: bool,
    ) -> Result<(), ControlError> {
        let is_remote = entry.is_remote();
        let (has_superseded_client, has_replaced_connection) = {
            let mut state = self.lock_state();
            // Another handshake may have finished since this client's admission began.
            if !is_multi_writer && state.is_token_superseded(token, entry.reader_id) {
                return Err(ControlError::TokenSuperseded { name: volume_name.into() });
            }
            let has_ended_token = |lost: &ReaderEntry| {
                lost.ids == entry.ids && lost.token_use.is_some_and(|other| other.token.revision < token.revision)
            };
            state.lost_entries.retain(|lost| !has_ended_token(lost));
            let has_superseded_client = !is_multi_writer && state.supersede_other_clients(token, entry.reader_id);
            let has_replaced_connection = !is_multi_writer && state.replace_open_connections(token, entry.reader_id);
            state.open_entries.extend(is_remote.then_some((client_id, entry)));
            (has_superseded_client, has_replaced_connection)
        };
        if has_superseded_client {
            return self
                .save_entries(true)
                .await
                .map_err(|error| ControlError::StateNotSaved { reason: error.to_string() });
        }
        if is_remote {
            // A guest's reconnection is never refused for this, and waits for a flush only beside its open connection.
            self.removals.notify_one();
            self.save_entries(has_replaced_connection)
                .await
                .unwrap_or_else(|error| tracing::error!(%error, "cannot record a writer"));
        }
        Ok(())
    }

    /// Returns the newest bitmap base that the client of `entry` may get, if it may be reconnecting.
    pub fn find_last_base_id(&self, entry: &ReaderEntry) -> Option<SnapshotId> {
        let state = self.lock_state();
        state
            .iter_predecessors(entry.reader_id)
            .filter(|other| other.ids == entry.ids)
            .filter_map(|other| other.last_base_id)
            .min()
    }

    /// Also after an error, the caller must call [`Self::remove_client`].
    pub async fn record_client(self: &Arc<Self>, client_id: ClientId, entry: ReaderEntry) -> Result<(), ControlError> {
        let (has_stated_ids, is_remote) = (entry.has_stated_ids, entry.is_remote());
        self.insert_client(client_id, entry);
        match self.save_entries(is_remote).await {
            Err(error) if !has_stated_ids => Err(ControlError::StateNotSaved { reason: error.to_string() }),
            _ => Ok(()),
        }
    }

    pub fn insert_client(&self, client_id: ClientId, entry: ReaderEntry) {
        self.lock_state().open_entries.insert(client_id, entry);
    }

    pub fn find_entry(&self, client_id: ClientId) -> Option<ReaderEntry> {
        self.lock_state().open_entries.get(&client_id).cloned()
    }

    pub fn mark_connection_lost(&self, client_id: ClientId, cause: LossCause) {
        let mut state = self.lock_state();
        if let Some(entry) = state.open_entries.remove(&client_id) {
            if entry.token_use.is_some_and(|token_use| token_use.is_replaced) {
                self.removals.notify_one();
            }
            state.add_lost_entry(entry, cause);
        }
    }

    pub fn remove_client(&self, client_id: ClientId) {
        if self.lock_state().open_entries.remove(&client_id).is_some() {
            self.removals.notify_one();
        }
    }

    /// Saves the restored clients, and then every removal and every client with a token. Never returns.
    pub async fn synchronize_clients(self: Arc<Self>) {
        loop {
            if let Err(error) = self.save_entries(true).await {
                tracing::error!(%error, "cannot record the read-only clients");
            }
            self.removals.notified().await;
        }
    }

    async fn save_entries(self: &Arc<Self>, includes_remote_file: bool) -> Result<(), SaveError> {
        let reader_file = self.clone();
        run_blocking(move || reader_file.save_files(includes_remote_file)).await
    }

    /// Blocks.
    pub fn save_files(&self, includes_remote_file: bool) -> Result<(), SaveError> {
        let result = self.file.save_state(|| self.list_entries());
        let Some(remote_file) = self.remote_file.as_ref().filter(|_| includes_remote_file) else { return result };
        let list_remote_entries = || Vec::from_iter(self.list_entries().into_iter().filter(ReaderEntry::is_remote));
        remote_file.save_state(list_remote_entries).and(result)
    }

    /// Removes the lost connections of processes that have exited. Blocks on `/proc`.
    fn list_entries(&self) -> Vec<ReaderEntry> {
        let mut exited_ids: BTreeSet<_> =
            self.lock_state().lost_entries.iter().flat_map(ReaderEntry::iter_processes).collect();
        exited_ids.retain(|id| has_process_exited(*id));
        let has_exited = |entry: &ReaderEntry| {
            matches!(entry.reader_id, ReaderId::Process(_)) && entry.iter_processes().all(|id| exited_ids.contains(&id))
        };
        let mut state = self.lock_state();
        state.lost_entries.retain(|entry| !has_exited(entry));
        state.lost_entries.iter().chain(state.open_entries.values()).cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use tervol_protocol::encoding::encode_tagged;
    use tervol_protocol::{ClusterId, Revision, VolumeId};

    use super::super::processes::identify_peer;
    use super::*;
    use crate::ClientProcess;

    fn build_entry(snapshot_id: u64) -> ReaderEntry {
        ReaderEntry {
            reader_id: ReaderId::Tls { credentials_id: 1 },
            name: "d@s".into(),
            ids: ExportIds { cluster_id: ClusterId(2), volume_id: VolumeId(3), instance_id: Some(snapshot_id) },
            has_stated_ids: false,
            last_base_id: None,
            writer_stamp: None,
            token_use: None,
            parent_id: None,
            intermediate_ids: Vec::new(),
        }
    }

    /// Opens the token with `revision` as the client over TLS with `credentials_id`, and with that number as its `ClientId`.
    async fn open_token(file: &Arc<ReaderFile>, credentials_id: u64, revision: u64) -> Result<(), ControlError> {
        open_token_as_client(file, ClientId(credentials_id), credentials_id, revision).await
    }

    async fn open_token_as_client(
        file: &Arc<ReaderFile>,
        client_id: ClientId,
        credentials_id: u64,
        revision: u64,
    ) -> Result<(), ControlError> {
        let token = AttachmentToken { cluster_id: ClusterId(2), volume_id: VolumeId(3), revision: Revision(revision) };
        let entry = ReaderEntry {
            reader_id: ReaderId::Tls { credentials_id },
            token_use: Some(TokenUse::new(token)),
            ..build_entry(0)
        };
        file.record_token_client(client_id, entry, token, "db", false).await
    }

    #[tokio::test]
    async fn refuse_superseded_token_after_reboot_unless_its_client_has_closed() {
        let directory = tempfile::tempdir().unwrap();
        let load_file = |socket_name| {
            ReaderFile::load(&directory.path().join(socket_name), Some(directory.path().join("remote")), Vec::new())
        };
        let file = load_file("first.sock");
        open_token(&file, 1, 5).await.unwrap();
        file.remove_client(ClientId(1));
        open_token(&file, 2, 5).await.unwrap();
        open_token(&file, 3, 5).await.unwrap();
        let file = load_file("second.sock");
        assert_eq!(open_token(&file, 2, 5).await, Err(ControlError::TokenSuperseded { name: "db".into() }));
        for (credentials_id, revision) in [(3, 5), (1, 5), (2, 6)] {
            open_token(&file, credentials_id, revision).await.unwrap();
        }
        assert!(file.lock_state().lost_entries.is_empty());
    }

    #[tokio::test]
    async fn refuse_credentials_name_only_if_gateway_has_ended_its_replaced_connection() {
        type EndConnection = fn(&ReaderFile);
        let cases: [(&str, EndConnection, bool); _] = [
            ("crash", |_| {}, true),
            ("revocation", |file| file.mark_connection_lost(ClientId(1), LossCause::Gateway), true),
            ("reset", |file| file.mark_connection_lost(ClientId(1), LossCause::Peer), false),
            ("close", |file| file.remove_client(ClientId(1)), false),
        ];
        for (case, end_connection, is_refused) in cases {
            let directory = tempfile::tempdir().unwrap();
            let load_file = |socket_name| {
                ReaderFile::load(&directory.path().join(socket_name), Some(directory.path().join("remote")), Vec::new())
            };
            let file = load_file("first.sock");
            for client_id in [1, 2, 3] {
                open_token_as_client(&file, ClientId(client_id), 1, 5).await.unwrap();
            }
            file.mark_connection_lost(ClientId(2), LossCause::Peer);
            end_connection(&file);
            file.save_files(true).unwrap();
            let file = load_file("second.sock");
            assert_eq!(open_token(&file, 1, 5).await.is_err(), is_refused, "case={case}");
            open_token(&file, 1, 6).await.unwrap();
        }
    }

    /// Opens one token as two clients with one credentials name, calls `prepare_restart`, and restarts the gateway.
    async fn verify_refusal_after_restart(directory: &Path, prepare_restart: impl FnOnce(&ReaderFile)) {
        let load_file = || ReaderFile::load(&directory.join("nbd.sock"), Some(directory.join("remote")), Vec::new());
        let file = load_file();
        for client_id in [1, 2] {
            open_token_as_client(&file, ClientId(client_id), 1, 5).await.unwrap();
        }
        prepare_restart(&file);
        assert!(open_token(&load_file(), 1, 5).await.is_err(), "the superseded client is admitted");
    }

    /// A known issue. A sole client that reconnects after a network fault causes the same calls.
    #[tokio::test]
    #[should_panic(expected = "the superseded client is admitted")]
    async fn refuse_superseded_client_with_same_credentials_after_connection_reset() {
        let directory = tempfile::tempdir().unwrap();
        let reset_connection = |file: &ReaderFile| {
            file.mark_connection_lost(ClientId(1), LossCause::Peer);
            file.save_files(true).unwrap();
        };
        verify_refusal_after_restart(directory.path(), reset_connection).await;
    }

    /// A known issue.
    #[tokio::test]
    #[should_panic(expected = "the superseded client is admitted")]
    async fn refuse_superseded_client_with_same_credentials_after_failed_save() {
        let directory = tempfile::tempdir().unwrap();
        let state_directory = directory.path().join("missing");
        let create_directory = |_: &ReaderFile| std::fs::create_dir(&state_directory).unwrap();
        verify_refusal_after_restart(&state_directory, create_directory).await;
    }

    #[tokio::test]
    async fn refuse_only_superseding_client_while_file_is_unwritable() {
        let directory = tempfile::tempdir().unwrap();
        let remote_path = directory.path().join("missing/remote");
        let file = ReaderFile::load(&directory.path().join("nbd.sock"), Some(remote_path), Vec::new());
        open_token(&file, 1, 5).await.unwrap();
        open_token_as_client(&file, ClientId(3), 1, 5).await.unwrap();
        assert!(matches!(open_token(&file, 2, 5).await, Err(ControlError::StateNotSaved { .. })));
    }

    #[tokio::test]
    async fn share_lost_connection_between_parent_and_workers() {
        let directory = tempfile::tempdir().unwrap();
        let file = ReaderFile::load(&directory.path().join("nbd.sock"), None, Vec::new());
        let Ok((ClientPeer::Process(ClientProcess { id: parent_id, .. }), _)) =
            identify_peer(Some(std::process::id() as i32))
        else {
            panic!("this process is unidentified")
        };
        // These PIDs exceed the kernel's limit, so the workers count as exited.
        let build_worker =
            |index| ClientProcess { id: ProcessId { pid: i32::MAX - index, ..parent_id }, parent_id: Some(parent_id) };
        let record_worker = async |index, revision| {
            let entry = ReaderEntry {
                reader_id: ReaderId::Process(build_worker(index).id),
                parent_id: Some(parent_id),
                name: "db".into(),
                writer_stamp: Some(WriterStamp(Some(Revision(revision)))),
                ..build_entry(0)
            };
            file.record_writer(ClientId(index as u64), entry).await
        };
        let list_stamps = |process: ClientProcess| {
            let processes = Vec::from_iter(process.parent_id.into_iter().chain([process.id]));
            let connections =
                file.list_lost_connections(&"db".parse().unwrap(), ClientPeer::Process(process), &processes);
            Vec::from_iter(connections.into_iter().filter_map(|lost| lost.writer_stamp?.0))
        };
        record_worker(0, 5).await;
        file.mark_connection_lost(ClientId(0), LossCause::Gateway);
        file.save_files(false).unwrap();
        let child_of_worker = ClientProcess { parent_id: Some(build_worker(0).id), ..build_worker(3) };
        for process in [ClientProcess { id: parent_id, parent_id: None }, build_worker(1), child_of_worker] {
            assert_eq!(list_stamps(process), [Revision(5)], "process={process:?}");
        }
        assert_eq!(list_stamps(ClientProcess { parent_id: None, ..build_worker(1) }), []);
        record_worker(1, 6).await;
        assert_eq!(list_stamps(build_worker(2)), [Revision(6)]);
    }

    #[test]
    fn list_lost_writer_under_each_writable_name_of_its_volume() {
        let directory = tempfile::tempdir().unwrap();
        let file = ReaderFile::load(&directory.path().join("nbd.sock"), None, Vec::new());
        let (peer, _) = identify_peer(Some(std::process::id() as i32)).unwrap();
        for (name, writer_stamp) in [("db+7", Some(WriterStamp(None))), ("other+read-only", None)] {
            let reader_id = ReaderId::from_peer(peer);
            file.insert_client(
                ClientId(1),
                ReaderEntry { reader_id, name: name.into(), writer_stamp, ..build_entry(0) },
            );
            file.mark_connection_lost(ClientId(1), LossCause::Gateway);
        }
        let connection_counts = ["db+7", "db+8", "db", "db+read-only", "db+force", "other"]
            .map(|name| file.list_lost_connections(&name.parse().unwrap(), peer, &[]).len());
        assert_eq!(connection_counts, [1, 1, 1, 0, 0, 0]);
    }

    #[test]
    fn keep_bytes_of_saved_entries() {
        let process = ProcessId {
            kernel_boot_id: Some(6),
            namespace_inode: 7,
            pid: 8,
            start_ticks: Some(9),
            pidfd_inode: Some(10),
        };
        let entries = [ReaderId::Process(process), ReaderId::UnidentifiedProcess, ReaderId::Tls { credentials_id: 1 }]
            .map(|reader_id| ReaderEntry { reader_id, last_base_id: Some(SnapshotId(5)), ..build_entry(4) });
        let suffix = b"\x63d@s\x83\x02\x03\x04\xf4\x05".as_slice();
        let prefixes: [&[u8]; 3] =
            [b"\x85\x82\x00\x81\x85\x06\x07\x08\x09\x0a", b"\x85\x82\x01\x80", b"\x85\x82\x02\x81\x01"];
        assert_eq!(entries.each_ref().map(encode_tagged), prefixes.map(|prefix| [prefix, suffix].concat()));
    }

    #[test]
    fn limit_bitmap_base_while_earlier_tls_connection_is_open() {
        let directory = tempfile::tempdir().unwrap();
        let file = ReaderFile::load(&directory.path().join("nbd.sock"), None, Vec::new());
        let build_entry = |id| ReaderEntry { last_base_id: Some(SnapshotId(id)), ..build_entry(1) };
        file.insert_client(ClientId(1), build_entry(2));
        assert_eq!(file.find_last_base_id(&build_entry(3)), Some(SnapshotId(2)));
        file.remove_client(ClientId(1));
        assert_eq!(file.find_last_base_id(&build_entry(3)), None);
    }

    #[test]
    fn refuse_replaced_snapshot_after_lost_connection_unless_ids_are_stated() {
        let directory = tempfile::tempdir().unwrap();
        let file = ReaderFile::load(&directory.path().join("nbd.sock"), None, Vec::new());
        file.insert_client(ClientId(1), build_entry(1));
        file.remove_client(ClientId(1));
        assert!(!file.is_export_replaced(&build_entry(2)));
        file.insert_client(ClientId(2), build_entry(2));
        assert!(file.is_export_replaced(&build_entry(3)));
        file.mark_connection_lost(ClientId(2), LossCause::Peer);
        file.insert_client(ClientId(3), build_entry(2));
        [2, 3].into_iter().for_each(|id| file.remove_client(ClientId(id)));
        assert!(file.is_export_replaced(&build_entry(3)));
        for entry in [
            build_entry(2),
            ReaderEntry { reader_id: ReaderId::Tls { credentials_id: 2 }, ..build_entry(3) },
            ReaderEntry { has_stated_ids: true, ..build_entry(3) },
        ] {
            assert!(!file.is_export_replaced(&entry), "entry={entry:?}");
        }
    }
}
