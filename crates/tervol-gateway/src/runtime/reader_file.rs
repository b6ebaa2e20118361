//! Remembers the IDs behind the names that each read-only client has opened, so that its reconnection reaches no later
//! volume, snapshot or bitmap base of the same name.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use serde::{Deserialize, Serialize};
use tervol_protocol::{NbdPeer, SnapshotId};
use tokio::sync::Notify;

use super::socket_peer::{has_process_exited, may_match_record};
use super::state_file::{SaveError, StateFile, run_blocking};
use crate::gateway::pinned_name::strip_pin;
use crate::{ClientId, ControlError, GatewayCore};

/// Beyond it, the oldest absent client is forgotten.
const MAX_ABSENT_COUNT: usize = 8192;

/// One read-only connection. It is stored in the file.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ReadingClient {
    pub peer: NbdPeer,
    pub lock_token: Option<u64>,
    /// With the IDs of the cluster, the volume and any snapshot.
    pub pinned_name: String,
    /// Whether the client has requested `pinned_name` itself.
    pub has_stated_ids: bool,
    /// The newest snapshot that can be the base of one of its dirty bitmaps.
    pub last_base_id: Option<SnapshotId>,
}

impl ReadingClient {
    /// `export_name` is the name that the client has requested. Returns `None` if its export has ended.
    pub fn describe_client(
        core: &GatewayCore,
        client_id: ClientId,
        export_name: &str,
        peer: NbdPeer,
        lock_token: Option<u64>,
    ) -> Option<Self> {
        let pinned_name = core.find_pinned_name(client_id, strip_pin(export_name))?;
        let snapshots = core.find_snapshot_listing(client_id).into_iter().flat_map(|listing| &listing.snapshots);
        let last_base_id = snapshots.map(|snapshot| snapshot.id).max();
        // The pin of a volume may continue with its attachment generation.
        Some(Self {
            peer,
            lock_token,
            has_stated_ids: export_name.starts_with(&pinned_name),
            pinned_name,
            last_base_id,
        })
    }

    fn is_remote(&self) -> bool {
        matches!(self.peer, NbdPeer::Host(_))
    }

    fn get_pin(&self) -> &str {
        &self.pinned_name[strip_pin(&self.pinned_name).len()..]
    }

    /// `self` is the recorded client.
    fn has_same_peer(&self, other: &Self) -> bool {
        other.peer.matches_record(self.peer) && self.lock_token == other.lock_token
    }

    /// A refusal needs only this, whereas the removal of an entry needs [`Self::has_same_peer`].
    fn may_have_same_peer(&self, other: &Self) -> bool {
        self.lock_token == other.lock_token && may_match_record(other.peer, self.peer)
    }

    fn has_same_peer_and_ids(&self, other: &Self) -> bool {
        self.has_same_peer(other) && self.get_pin() == other.get_pin()
    }

    fn has_other_ids_under_same_name(&self, other: &Self) -> bool {
        strip_pin(&self.pinned_name) == strip_pin(&other.pinned_name)
            && self.pinned_name != other.pinned_name
            && !self.has_stated_ids
            && self.may_have_same_peer(other)
    }
}

#[derive(Default)]
struct ReaderState {
    connected_clients: BTreeMap<ClientId, ReadingClient>,
    /// They lost their connections without closing them. Oldest first.
    absent_clients: VecDeque<ReadingClient>,
}

impl ReaderState {
    /// An absent client with an older `last_base_id` remains, so that it also limits the next reconnection.
    fn remove_absent_entry(&mut self, client_id: ClientId) -> Option<ReadingClient> {
        // Another process with the same name and address looks like the client's return, so only an identified one counts.
        let client = self.connected_clients.get(&client_id).filter(|client| client.peer.is_identified())?;
        let is_match = |absent: &ReadingClient| {
            absent.has_same_peer(client) && *absent == ReadingClient { peer: absent.peer, ..client.clone() }
        };
        let index = self.absent_clients.iter().position(is_match)?;
        self.absent_clients.remove(index)
    }

    /// The file lists the connected clients last, so after a reload the newest match is an inherited connection.
    fn take_newest_entry(&mut self, is_match: impl Fn(&ReadingClient) -> bool) -> Option<ReadingClient> {
        let index = self.absent_clients.iter().rposition(is_match)?;
        self.absent_clients.remove(index)
    }

    fn add_absent_clients(&mut self, clients: impl IntoIterator<Item = ReadingClient>) {
        self.absent_clients.extend(clients);
        self.absent_clients.drain(..self.absent_clients.len().saturating_sub(MAX_ABSENT_COUNT));
    }

    /// The gateway may not have noticed yet that a TCP connection is lost.
    fn iter_possibly_absent_clients(&self) -> impl Iterator<Item = &ReadingClient> {
        self.absent_clients.iter().chain(self.connected_clients.values().filter(|client| client.is_remote()))
    }

    fn check_client(&self, client: &ReadingClient) -> Result<(), ControlError> {
        if self.iter_possibly_absent_clients().any(|other| other.has_other_ids_under_same_name(client)) {
            let name = strip_pin(&client.pinned_name).to_owned();
            return Err(ControlError::ExportReplaced {
                name,
                pinned_name: client.pinned_name.clone(),
                peer: client.peer,
            });
        }
        Ok(())
    }
}

pub(super) struct ReaderFile {
    file: StateFile,
    /// Repeats the clients over TLS, which outlive a reboot of this machine. `None` without a TLS listener.
    remote_file: Option<StateFile>,
    state: Mutex<ReaderState>,
    removals: Notify,
}

impl ReaderFile {
    pub fn load(socket_path: &Path, remote_path: Option<PathBuf>) -> Arc<Self> {
        let file = StateFile::new(socket_path, "readers");
        let remote_file = remote_path.map(StateFile::create_durable);
        let clients: Vec<ReadingClient> = file.load_state().unwrap_or_default();
        let remote_clients: Vec<_> = remote_file.as_ref().and_then(StateFile::load_state).unwrap_or_default();
        let mut state = ReaderState::default();
        state.add_absent_clients(remote_clients.into_iter().filter(|client| !clients.contains(client)));
        state.add_absent_clients(clients);
        Arc::new(Self { file, remote_file, state: Mutex::new(state), removals: Notify::new() })
    }

    fn lock_state(&self) -> MutexGuard<'_, ReaderState> {
        self.state.lock().expect("no holder of the lock panics")
    }

    /// Fails if `client` may be reconnecting to an export that was replaced.
    pub fn check_client(&self, client: &ReadingClient) -> Result<(), ControlError> {
        if client.has_stated_ids {
            return Ok(());
        }
        // The conflicting entry may belong to another process, and the next save removes it if that has exited.
        self.lock_state().check_client(client).inspect_err(|_| self.removals.notify_one())
    }

    /// Returns the newest bitmap base that `client` may get, if it may be reconnecting.
    pub fn find_last_base_id(&self, client: &ReadingClient) -> Option<SnapshotId> {
        let state = self.lock_state();
        state
            .iter_possibly_absent_clients()
            .filter(|absent| absent.get_pin() == client.get_pin() && absent.may_have_same_peer(client))
            .filter_map(|absent| absent.last_base_id)
            .min()
    }

    /// Also after an error, the caller must call [`Self::remove_client`].
    pub async fn record_client(
        self: &Arc<Self>,
        client_id: ClientId,
        client: ReadingClient,
    ) -> Result<(), ControlError> {
        let (has_stated_ids, is_remote) = (client.has_stated_ids, client.is_remote());
        self.lock_state().connected_clients.insert(client_id, client);
        match self.save_clients(is_remote).await {
            Err(error) if !has_stated_ids => Err(ControlError::StateNotSaved { reason: error.to_string() }),
            _ => Ok(()),
        }
    }

    /// A returning client stays absent until its first request, because it may abandon a handshake and try again.
    pub fn record_first_request(&self, client_id: ClientId) {
        if self.lock_state().remove_absent_entry(client_id).is_some() {
            self.removals.notify_one();
        }
    }

    /// For a connection that a reload has passed on without its export name. The predecessor's entry replaces `client`.
    pub fn restore_client(&self, client_id: ClientId, client: ReadingClient) {
        let mut state = self.lock_state();
        let client = state.take_newest_entry(|saved| saved.has_same_peer_and_ids(&client)).unwrap_or(client);
        state.connected_clients.insert(client_id, client);
    }

    /// For an inherited connection whose export has ended, so that its IDs are unknown. Must follow every [`Self::restore_client`].
    pub fn restore_failed_client(&self, client_id: ClientId, peer: NbdPeer) {
        let mut state = self.lock_state();
        if let Some(client) = state.take_newest_entry(|saved| peer.matches_record(saved.peer)) {
            state.connected_clients.insert(client_id, client);
        }
    }

    pub fn mark_client_absent(&self, client_id: ClientId) {
        let mut state = self.lock_state();
        let client = state.connected_clients.remove(&client_id);
        let new_client = client.filter(|client| !state.absent_clients.contains(client));
        state.add_absent_clients(new_client);
    }

    pub fn remove_client(&self, client_id: ClientId) {
        if self.lock_state().connected_clients.remove(&client_id).is_some() {
            self.removals.notify_one();
        }
    }

    /// Saves the restored clients, and then every removal. Never returns.
    pub async fn synchronize_clients(self: Arc<Self>) {
        loop {
            if let Err(error) = self.save_clients(true).await {
                tracing::error!(%error, "cannot record the clients of snapshots");
            }
            self.removals.notified().await;
        }
    }

    async fn save_clients(self: &Arc<Self>, includes_remote_file: bool) -> Result<(), SaveError> {
        let reader_file = self.clone();
        let save_files = move || {
            let result = reader_file.file.save_state(|| Some(reader_file.list_running_clients()));
            let Some(remote_file) = reader_file.remote_file.as_ref().filter(|_| includes_remote_file) else {
                return result;
            };
            let list_remote_clients =
                || reader_file.list_running_clients().into_iter().filter(ReadingClient::is_remote);
            remote_file.save_state(|| Some(Vec::from_iter(list_remote_clients()))).and(result)
        };
        run_blocking(save_files).await
    }

    /// Forgets the absent clients that have exited. Blocks on `/proc`.
    fn list_running_clients(&self) -> Vec<ReadingClient> {
        let mut exited_peers: BTreeSet<_> = self.lock_state().absent_clients.iter().map(|client| client.peer).collect();
        exited_peers.retain(|peer| has_process_exited(*peer));
        let mut state = self.lock_state();
        state.absent_clients.retain(|client| !exited_peers.contains(&client.peer));
        state.absent_clients.iter().chain(state.connected_clients.values()).cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NAME: &str = "db@nightly";

    fn build_remote_client(snapshot_id: u64) -> ReadingClient {
        let peer = NbdPeer::Host([10, 0, 0, 1].into());
        ReadingClient {
            peer,
            lock_token: Some(1),
            pinned_name: format!("{NAME}:1.1.{snapshot_id}"),
            has_stated_ids: false,
            last_base_id: None,
        }
    }

    async fn admit_client(
        file: &Arc<ReaderFile>,
        client_id: ClientId,
        client: ReadingClient,
    ) -> Result<(), ControlError> {
        file.check_client(&client)?;
        file.record_client(client_id, client).await
    }

    #[tokio::test]
    async fn limit_bitmap_base_while_earlier_connection_of_host_is_open() {
        let directory = tempfile::tempdir().unwrap();
        let file = ReaderFile::load(&directory.path().join("nbd.sock"), None);
        let build_client = |id| ReadingClient { last_base_id: Some(SnapshotId(id)), ..build_remote_client(1) };
        admit_client(&file, ClientId(1), build_client(2)).await.unwrap();
        assert_eq!(file.find_last_base_id(&build_client(3)), Some(SnapshotId(2)));
        file.remove_client(ClientId(1));
        assert_eq!(file.find_last_base_id(&build_client(3)), None);
    }

    #[tokio::test]
    async fn refuse_replaced_snapshot_to_absent_host_unless_it_states_the_ids() {
        let directory = tempfile::tempdir().unwrap();
        let file = ReaderFile::load(&directory.path().join("nbd.sock"), None);
        admit_client(&file, ClientId(1), build_remote_client(1)).await.unwrap();
        file.remove_client(ClientId(1));
        admit_client(&file, ClientId(2), build_remote_client(2)).await.unwrap();
        let client = build_remote_client(3);
        assert!(admit_client(&file, ClientId(3), client.clone()).await.is_err());
        file.mark_client_absent(ClientId(2));
        file.remove_client(ClientId(2));
        admit_client(&file, ClientId(8), build_remote_client(2)).await.unwrap();
        file.remove_client(ClientId(8));
        assert!(admit_client(&file, ClientId(4), client.clone()).await.is_err());
        admit_client(&file, ClientId(5), ReadingClient { lock_token: Some(2), ..client.clone() }).await.unwrap();
        admit_client(&file, ClientId(6), ReadingClient { has_stated_ids: true, ..client.clone() }).await.unwrap();
        assert!(admit_client(&file, ClientId(7), client).await.is_err());
    }
}
