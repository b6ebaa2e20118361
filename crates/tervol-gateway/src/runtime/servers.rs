//! The server for clients on this machine, and its connections as a restart passes them on.

use std::convert::Infallible;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tervol_nbd::{ConnectionState, IdleConnection, ListenError, Listener, Server};
use tervol_protocol::NbdPeer;

use super::RuntimeConfig;
use super::backend::{VolumeBackend, VolumeExport};
use super::reader_file::ReadingClient;
use super::restart::adopt_descriptor;
use super::socket_peer::identify_process;
use crate::ClientId;

#[derive(Serialize, Deserialize)]
pub(super) struct SavedServers {
    listener: RawFd,
    /// With the size of each export.
    nbd_connections: Vec<(RawFd, u64, ConnectionState)>,
}

pub(super) struct Servers {
    pub nbd: Server<VolumeBackend>,
}

impl Servers {
    pub async fn start(config: &RuntimeConfig, backend: &Arc<VolumeBackend>) -> Result<Self, ListenError> {
        let nbd = Server::new(Listener::bind(&config.socket_path).await?, backend.clone(), Vec::new());
        Ok(Self { nbd })
    }

    /// Resumes all connections and accepts new ones. Cancel-safe.
    pub async fn serve_connections(&mut self) -> Infallible {
        self.nbd.serve_connections().await
    }

    /// Returns the clients of the suspended connections.
    pub fn list_client_ids(&self) -> Vec<ClientId> {
        let nbd_exports = self.nbd.get_idle_connections().iter().map(IdleConnection::get_export);
        nbd_exports.map(|export| export.client_id).collect()
    }

    /// Appends the descriptors that the successor must inherit.
    pub fn save_state<'a>(&'a self, descriptors: &mut Vec<BorrowedFd<'a>>) -> SavedServers {
        let listener = self.nbd.get_listener().get_socket();
        let nbd_connections = self.nbd.get_idle_connections();
        descriptors.extend(nbd_connections.iter().map(IdleConnection::get_socket).chain([listener]));
        let save_nbd_connection = |connection: &IdleConnection<VolumeExport>| {
            (connection.get_socket().as_raw_fd(), connection.get_export().size_bytes, connection.save_state())
        };
        SavedServers {
            listener: listener.as_raw_fd(),
            nbd_connections: nbd_connections.iter().map(save_nbd_connection).collect(),
        }
    }

    /// `clients` are the shard indexes and new IDs for the predecessor's [`Self::list_client_ids`].
    pub fn restore_state(
        state: SavedServers,
        clients: Vec<(usize, ClientId)>,
        config: &RuntimeConfig,
        backend: &Arc<VolumeBackend>,
    ) -> io::Result<Self> {
        let shards = backend.shards.get_all();
        let mut nbd_connections = Vec::new();
        let mut failed_readers = Vec::new();
        for (&(shard_index, client_id), (socket, size_bytes, saved)) in clients.iter().zip(state.nbd_connections) {
            let export =
                VolumeExport::restore(backend, &shards[shard_index], client_id, size_bytes, saved.is_read_only());
            let connection = IdleConnection::restore(adopt_descriptor(socket)?, export, saved)?;
            // An error must not drop the inherited guests.
            let result = identify_process(connection.get_socket(), connection.get_peer_credentials());
            let client = result.unwrap_or(NbdPeer::Unknown.into());
            let is_read_only = connection.find_writer().is_none();
            let mut state = shards[shard_index].lock_state();
            let peer = client.worker.unwrap_or(client.peer);
            if !is_read_only {
                state.core.add_writer(client_id, client);
            } else if let Some(name) = state.core.find_read_only_name(client_id)
                && let Some(reader) = ReadingClient::describe_client(&state.core, client_id, &name, peer, None)
            {
                backend.reader_file.restore_client(client_id, reader);
            } else {
                failed_readers.push((client_id, peer));
            }
            nbd_connections.push(connection);
        }
        for (client_id, peer) in failed_readers {
            backend.reader_file.restore_failed_client(client_id, peer);
        }
        let listener = Listener::restore(adopt_descriptor(state.listener)?, &config.socket_path)?;
        Ok(Self { nbd: Server::new(listener, backend.clone(), nbd_connections) })
    }
}
