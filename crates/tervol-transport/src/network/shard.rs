//! Gives each shard of a server its own network. The server has one listener, which passes a connection to the shard
//! that owns the key in its hello.

use std::io;
use std::sync::Arc;

use tervol_protocol::{MAX_SHARD_COUNT, NodeId, ShardKey};
use tokio::net::TcpStream;
use tokio::sync::mpsc;

use super::ACCEPT_QUEUE_CAPACITY;
use super::connect::{Connector, Established};
use crate::tls::TlsStream;

/// One end of up to four lanes. Two nodes have separate connections for each shard key that they use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Endpoint {
    pub peer: NodeId,
    pub shard_key: ShardKey,
}

/// Registers the socket with the runtime that calls it.
type DetachedConnection = Box<dyn FnOnce() -> io::Result<Established> + Send>;

fn detach_connection(established: Established) -> io::Result<DetachedConnection> {
    let Established { stream, peer, certificate, hello, version, is_dialed, close_guard } = established;
    let TlsStream { socket, records, plaintext } = stream;
    let socket = socket.into_std()?;
    Ok(Box::new(move || {
        let stream = TlsStream { socket: TcpStream::from_std(socket)?, records, plaintext };
        Ok(Established { stream, peer, certificate, hello, version, is_dialed, close_guard })
    }))
}

/// What a shard's thread needs for [`crate::Network::start_shard`].
pub struct ShardAcceptor {
    pub(super) connector: Arc<Connector>,
    connections: mpsc::Receiver<DetachedConnection>,
}

impl ShardAcceptor {
    pub(super) async fn accept_connections(mut self, accepted: mpsc::Sender<Established>) {
        while let Some(attach_connection) = self.connections.recv().await {
            match attach_connection() {
                Ok(established) => drop(accepted.send(established).await),
                Err(error) => tracing::warn!(%error, "cannot register a connection with its shard"),
            }
        }
    }
}

#[derive(Default)]
pub(super) struct ShardRouter {
    shards: Vec<mpsc::Sender<DetachedConnection>>,
    /// The index in `shards`, by key.
    owners: [usize; MAX_SHARD_COUNT],
}

impl ShardRouter {
    pub fn add_shard(&mut self, connector: Arc<Connector>) -> ShardAcceptor {
        let (sender, connections) = mpsc::channel(ACCEPT_QUEUE_CAPACITY);
        self.shards.push(sender);
        ShardAcceptor { connector, connections }
    }

    pub fn set_owners(&mut self, owners: [usize; MAX_SHARD_COUNT]) {
        self.owners = owners;
    }

    /// Returns `established` unless it belongs to a shard. If that has a full queue, the peer must dial again.
    pub fn route_connection(&self, established: Established) -> Option<Established> {
        let shard = self.shards.get(self.owners[established.hello.shard_key.get_index()]);
        let Some(shard) = shard.filter(|_| established.peer != NodeId::Controller) else { return Some(established) };
        match detach_connection(established) {
            Ok(connection) => drop(shard.try_send(connection)),
            Err(error) => tracing::warn!(%error, "cannot pass a connection to its shard"),
        }
        None
    }
}
