//! The two servers for clients on this machine, and their connections as a restart passes them on.

use std::convert::Infallible;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tervol_nbd::{ConnectionState, IdleConnection, ListenError, Listener, Server};
use tervol_protocol::NbdPeer;

use super::RuntimeConfig;
use super::backend::{VolumeBackend, VolumeExport};
use super::restart::adopt_descriptor;
use super::socket_peer::identify_process;
use super::vhost_server::{VhostConnection, VhostServer};
use crate::ClientId;

#[derive(Serialize, Deserialize)]
pub(super) struct SavedServers {
    listener: RawFd,
    /// With the size of each export.
    nbd_connections: Vec<(RawFd, u64, ConnectionState)>,
    #[serde(deserialize_with = "tervol_protocol::decode_since_version_3")]
    vhost_connections: Vec<SavedVhostConnection>,
}

#[derive(Serialize, Deserialize)]
struct SavedVhostConnection {
    size_bytes: u64,
    writer: Option<NbdPeer>,
    state: tervol_vhost::ConnectionState,
}

pub(super) struct Servers {
    pub nbd: Server<VolumeBackend>,
    pub vhost: VhostServer,
}

impl Servers {
    pub async fn start(config: &RuntimeConfig, backend: &Arc<VolumeBackend>) -> Result<Self, ListenError> {
        let nbd = Server::new(Listener::bind(&config.socket_path).await?, backend.clone(), Vec::new());
        Ok(Self { nbd, vhost: VhostServer::start(config, backend.clone(), Vec::new()) })
    }

    /// Resumes all connections and accepts new ones. Cancel-safe.
    pub async fn serve_connections(&mut self) -> Infallible {
        tokio::join!(self.nbd.serve_connections(), self.vhost.serve_connections()).0
    }

    /// Returns the clients of the suspended connections.
    pub fn list_client_ids(&self) -> Vec<ClientId> {
        let nbd_exports = self.nbd.get_idle_connections().iter().map(IdleConnection::get_export);
        let vhost_exports = self.vhost.get_idle_connections().iter().map(VhostConnection::get_export);
        nbd_exports.chain(vhost_exports).map(|export| export.client_id).collect()
    }

    /// Appends the descriptors that the successor must inherit.
    pub fn save_state<'a>(&'a self, descriptors: &mut Vec<BorrowedFd<'a>>) -> SavedServers {
        let listener = self.nbd.get_listener().get_socket();
        let nbd_connections = self.nbd.get_idle_connections();
        descriptors.extend(nbd_connections.iter().map(IdleConnection::get_socket).chain([listener]));
        let save_nbd_connection = |connection: &IdleConnection<VolumeExport>| {
            (connection.get_socket().as_raw_fd(), connection.get_export().size_bytes, connection.save_state())
        };
        let save_vhost_connection = |connection: &'a VhostConnection| {
            let VolumeExport { size_bytes, writer, .. } = *connection.get_export();
            SavedVhostConnection { size_bytes, writer, state: connection.save_state(descriptors) }
        };
        SavedServers {
            listener: listener.as_raw_fd(),
            nbd_connections: nbd_connections.iter().map(save_nbd_connection).collect(),
            vhost_connections: self.vhost.get_idle_connections().iter().map(save_vhost_connection).collect(),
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
        let (nbd_clients, vhost_clients) = clients.split_at(state.nbd_connections.len());
        let mut nbd_connections = Vec::new();
        for (&(shard_index, client_id), (socket, size_bytes, saved)) in nbd_clients.iter().zip(state.nbd_connections) {
            let export = VolumeExport::restore(&shards[shard_index], client_id, size_bytes, None);
            let connection = IdleConnection::restore(adopt_descriptor(socket)?, export, saved)?;
            if let Some(peer) = connection.find_writer().map(identify_process) {
                shards[shard_index].lock_state().core.add_writer(client_id, peer);
            }
            nbd_connections.push(connection);
        }
        let mut vhost_connections = Vec::new();
        for (&(shard_index, client_id), saved) in vhost_clients.iter().zip(state.vhost_connections) {
            let export = VolumeExport::restore(&shards[shard_index], client_id, saved.size_bytes, saved.writer);
            // A frontend can make this fail, which must not end the other connections.
            match VhostConnection::restore_state(saved.state, export, adopt_descriptor) {
                Ok(connection) => vhost_connections.push(connection),
                Err(error) => tracing::warn!(%error, "cannot continue a vhost-user connection"),
            }
        }
        let listener = Listener::restore(adopt_descriptor(state.listener)?, &config.socket_path)?;
        Ok(Self {
            nbd: Server::new(listener, backend.clone(), nbd_connections),
            vhost: VhostServer::start(config, backend.clone(), vhost_connections),
        })
    }
}
