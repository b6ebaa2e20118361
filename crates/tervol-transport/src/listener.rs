//! Inbound connections.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tervol_protocol::Lane;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::handshake::{Endpoint, Established, HandshakeError, Hello, identify_peer};

/// A controller that is not the leader holds one handshake per node of the cluster.
const MAX_PENDING_HANDSHAKES: usize = 16_384;
/// `accept` fails repeatedly while the process has no free file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) async fn accept_connections(
    listener: TcpListener,
    endpoint: Arc<Endpoint>,
    is_accepting: watch::Receiver<bool>,
    connections: mpsc::Sender<Established>,
) {
    let mut handshakes = JoinSet::new();
    loop {
        let accepted = tokio::select! {
            accepted = listener.accept(), if handshakes.len() < MAX_PENDING_HANDSHAKES => accepted,
            Some(_) = handshakes.join_next() => continue,
        };
        let Ok((socket, address)) = accepted.inspect_err(|error| tracing::warn!(%error, "accept failed")) else {
            sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let (endpoint, is_accepting, connections) = (endpoint.clone(), is_accepting.clone(), connections.clone());
        handshakes.spawn(async move {
            match timeout(endpoint.get_handshake_timeout(), accept_peer(socket, &endpoint, is_accepting)).await {
                Ok(Ok(established)) => drop(connections.send(established).await),
                Ok(Err(HandshakeError::Io(error))) if error.kind() != io::ErrorKind::InvalidData => {}
                Ok(Err(error)) => tracing::warn!(%address, %error, "refused a connection"),
                Err(_) => {}
            }
        });
    }
}

async fn accept_peer(
    socket: TcpStream,
    endpoint: &Endpoint,
    mut is_accepting: watch::Receiver<bool>,
) -> Result<Established, HandshakeError> {
    socket.set_nodelay(true)?;
    let mut stream = endpoint.acceptor.accept(socket).await?;
    let (peer, identity) = identify_peer(stream.get_ref().1)?;
    let reply = Hello { lane: Lane::Foreground, incarnation: endpoint.incarnation };
    let hello = Hello::read_from(&mut stream).await;
    if let Err(HandshakeError::VersionMismatch { .. }) = hello {
        // The reply lets the dialer report both versions too.
        reply.write_to(&mut stream).await?;
    }
    let hello = hello?;
    endpoint.configure_socket(stream.get_ref().0, hello.lane)?;
    // A controller delays its reply until it is the leader, so nodes find a new leader without polling.
    tokio::select! {
        biased;
        _ = stream.read_u8() => return Err(io::Error::from(io::ErrorKind::ConnectionAborted).into()),
        result = is_accepting.wait_for(|&is_accepting| is_accepting) => drop(result.map_err(io::Error::other)?),
    }
    reply.write_to(&mut stream).await?;
    let (socket, tls) = stream.into_inner();
    Ok(Established { socket, tls: tls.into(), peer, peer_name: identity.name, hello, dialed_address: None })
}
