//! The server for clients on this machine, and its connections as a restart passes them on.

use std::convert::Infallible;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::sync::Arc;

use minicbor::{Decode, Encode};
use tervol_nbd::{ConnectionState, IdleConnection, ListenError, Listener, Server};

use super::RuntimeConfig;
use super::backend::{VolumeBackend, VolumeExport, convert_io_error};
use super::driver::State;
use super::processes::list_intermediate_processes;
use super::restart::adopt_descriptor;
use crate::{ClientEntry, ClientId, ClientPeer, GatewayCore, IoOutput};

#[derive(Encode, Decode)]
pub(super) struct SavedServers {
    #[n(0)]
    listener: RawFd,
    #[n(1)]
    nbd_connections: Vec<SavedConnection>,
}

#[derive(Encode, Decode)]
struct SavedConnection {
    #[n(0)]
    socket: RawFd,
    #[n(1)]
    size_bytes: u64,
    #[n(2)]
    state: ConnectionState,
    /// `None` if the connection writes under another name than a plain one.
    #[n(3)]
    reader_entry: Option<ClientEntry>,
}

impl SavedServers {
    pub fn list_reader_entries(&self) -> Vec<ClientEntry> {
        self.nbd_connections.iter().filter_map(|connection| connection.reader_entry.clone()).collect()
    }
}

/// Returns the entry of a connection that a reload has kept open. Release 0.3.0 passes on none for a writer, or drops its stamp.
fn restore_entry(core: &GatewayCore, client_id: ClientId, saved_entry: Option<ClientEntry>) -> Option<ClientEntry> {
    let has_stamp = saved_entry.as_ref().is_some_and(ClientEntry::has_writer_stamp);
    let Some((name, process)) = core.find_plain_writer(client_id).filter(|_| !has_stamp) else { return saved_entry };
    let intermediate_ids = list_intermediate_processes(process);
    ClientEntry::describe_client(core, client_id, &name, ClientPeer::Process(process), &intermediate_ids)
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

    /// Gives the suspended connections the results of the mutations that `shard` has finished, and so does not pass on.
    pub fn complete_mutations(&mut self, shard: &mut State) {
        for connection in self.nbd.get_idle_connections_mut() {
            let Some(mailbox) = shard.mailboxes.get_mut(&connection.get_export().client_id) else { continue };
            for (tag, result) in std::mem::take(&mut mailbox.completions) {
                match result {
                    Ok(IoOutput::Done) | Err(_) => {
                        connection.complete_command(tag as usize, result.map(drop).map_err(convert_io_error))
                    }
                    // The successor repeats it, but the restart can still fail.
                    Ok(_) => mailbox.completions.push_back((tag, result)),
                }
            }
        }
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
        let save_nbd_connection = |connection: &IdleConnection<VolumeExport>| SavedConnection {
            socket: connection.get_socket().as_raw_fd(),
            size_bytes: connection.get_export().size_bytes,
            state: connection.save_state(),
            reader_entry: connection.get_export().find_reader_entry(),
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
        for ((shard_index, client_id), saved) in clients.into_iter().zip(state.nbd_connections) {
            let SavedConnection { socket, size_bytes, state, reader_entry } = saved;
            let export =
                VolumeExport::restore(backend, &shards[shard_index], client_id, size_bytes, state.is_read_only());
            let entry = restore_entry(&shards[shard_index].lock_state().core, client_id, reader_entry);
            if let Some(entry) = entry {
                backend.ledger_file.lock_ledger().insert_client(client_id, entry);
            }
            nbd_connections.push(IdleConnection::restore(adopt_descriptor(socket)?, export, state)?);
        }
        let listener = Listener::restore(adopt_descriptor(state.listener)?, &config.socket_path)?;
        Ok(Self { nbd: Server::new(listener, backend.clone(), nbd_connections) })
    }
}
