//! Remembers which snapshot each client has opened by name, so that its reconnection reaches no later snapshot of that name.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};

use serde::{Deserialize, Serialize};
use tervol_protocol::NbdPeer;
use tokio::sync::Notify;

use super::socket_peer::has_process_exited;
use super::state_file::{SaveError, StateFile, run_blocking};
use crate::gateway::pinned_name::strip_pin;
use crate::{ClientId, ControlError};

/// Beyond it, the oldest absent client is forgotten.
const MAX_ABSENT_COUNT: usize = 8192;

/// One connection to a snapshot. It is stored in the file.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SnapshotClient {
    pub peer: NbdPeer,
    pub lock_token: Option<u64>,
    /// With the IDs of the cluster, the volume and the snapshot.
    pub pinned_name: String,
}

impl SnapshotClient {
    fn has_other_snapshot_of_same_name(&self, other: &Self) -> bool {
        (self.peer, self.lock_token) == (other.peer, other.lock_token)
            && strip_pin(&self.pinned_name) == strip_pin(&other.pinned_name)
            && self.pinned_name != other.pinned_name
    }
}

#[derive(Default)]
struct ReaderState {
    connected_clients: BTreeMap<ClientId, SnapshotClient>,
    /// They lost their connections without closing them. Oldest first.
    absent_clients: VecDeque<SnapshotClient>,
}

impl ReaderState {
    fn add_client(&mut self, client_id: ClientId, client: SnapshotClient) {
        if let Some(index) = self.absent_clients.iter().position(|absent| *absent == client) {
            self.absent_clients.remove(index);
        }
        self.connected_clients.insert(client_id, client);
    }

    fn add_absent_clients(&mut self, clients: impl IntoIterator<Item = SnapshotClient>) {
        self.absent_clients.extend(clients);
        self.absent_clients.drain(..self.absent_clients.len().saturating_sub(MAX_ABSENT_COUNT));
    }

    fn check_client(&self, client: &SnapshotClient) -> Result<(), ControlError> {
        // The gateway may not have noticed yet that a TCP connection is lost.
        let remote_clients = self.connected_clients.values().filter(|other| matches!(other.peer, NbdPeer::Host(_)));
        if self.absent_clients.iter().chain(remote_clients).any(|other| other.has_other_snapshot_of_same_name(client)) {
            return Err(ControlError::SnapshotReplaced {
                name: strip_pin(&client.pinned_name).to_owned(),
                peer: client.peer,
            });
        }
        Ok(())
    }
}

pub(super) struct ReaderFile {
    file: StateFile,
    state: Mutex<ReaderState>,
    removals: Notify,
}

impl ReaderFile {
    pub fn load(socket_path: &std::path::Path) -> Arc<Self> {
        let file = StateFile::new(socket_path, "readers");
        let mut state = ReaderState::default();
        state.add_absent_clients(file.load_state::<Vec<_>>().unwrap_or_default());
        Arc::new(Self { file, state: Mutex::new(state), removals: Notify::new() })
    }

    fn lock_state(&self) -> MutexGuard<'_, ReaderState> {
        self.state.lock().expect("no holder of the lock panics")
    }

    /// `export_name` is the name that the client has requested. Also after an error, the caller must call [`Self::remove_client`].
    pub async fn admit_client(
        self: &Arc<Self>,
        client_id: ClientId,
        client: SnapshotClient,
        export_name: &str,
    ) -> Result<(), ControlError> {
        if export_name == client.pinned_name {
            // The exit of such a peer cannot be observed, so only its explicit choice of the new snapshot ends the refusal.
            if !client.peer.is_identified() {
                self.lock_state().absent_clients.retain(|absent| !absent.has_other_snapshot_of_same_name(&client));
                self.removals.notify_one();
            }
            return Ok(());
        }
        self.lock_state().check_client(&client)?;
        self.add_client(client_id, client);
        self.save_clients().await.map_err(|error| ControlError::StateNotSaved { reason: error.to_string() })
    }

    pub fn add_client(&self, client_id: ClientId, client: SnapshotClient) {
        self.lock_state().add_client(client_id, client);
    }

    pub fn mark_client_absent(&self, client_id: ClientId) {
        let mut state = self.lock_state();
        let client = state.connected_clients.remove(&client_id);
        state.add_absent_clients(client);
    }

    pub fn remove_client(&self, client_id: ClientId) {
        if self.lock_state().connected_clients.remove(&client_id).is_some() {
            self.removals.notify_one();
        }
    }

    /// Saves the restored clients, and then every removal. Never returns.
    pub async fn synchronize_clients(self: Arc<Self>) {
        loop {
            if let Err(error) = self.save_clients().await {
                tracing::error!(%error, "cannot record the clients of snapshots");
            }
            self.removals.notified().await;
        }
    }

    async fn save_clients(self: &Arc<Self>) -> Result<(), SaveError> {
        let reader_file = self.clone();
        run_blocking(move || reader_file.file.save_state(|| Some(reader_file.list_running_clients()))).await
    }

    /// Forgets the absent clients that have exited. Blocks on `/proc`.
    fn list_running_clients(&self) -> Vec<SnapshotClient> {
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

    fn build_remote_client(snapshot_id: u64) -> SnapshotClient {
        let peer = NbdPeer::Host([10, 0, 0, 1].into());
        SnapshotClient { peer, lock_token: Some(1), pinned_name: format!("{NAME}:1.1.{snapshot_id}") }
    }

    #[tokio::test]
    async fn refuse_replaced_snapshot_to_absent_host_until_it_states_the_ids() {
        let directory = tempfile::tempdir().unwrap();
        let file = ReaderFile::load(&directory.path().join("nbd.sock"));
        file.admit_client(ClientId(1), build_remote_client(1), NAME).await.unwrap();
        file.remove_client(ClientId(1));
        file.admit_client(ClientId(2), build_remote_client(2), NAME).await.unwrap();
        let client = build_remote_client(3);
        assert!(file.admit_client(ClientId(3), client.clone(), NAME).await.is_err());
        file.mark_client_absent(ClientId(2));
        file.remove_client(ClientId(2));
        assert!(file.admit_client(ClientId(4), client.clone(), NAME).await.is_err());
        file.admit_client(ClientId(5), SnapshotClient { lock_token: Some(2), ..client.clone() }, NAME).await.unwrap();
        file.admit_client(ClientId(6), client.clone(), &client.pinned_name).await.unwrap();
        file.admit_client(ClientId(7), client, NAME).await.unwrap();
    }
}
