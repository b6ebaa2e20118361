//! Inbound connections.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use tervol_protocol::{Lane, NodeId};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;

use crate::handshake::{Endpoint, Established, HandshakeError, Hello, identify_peer};
use crate::tls_stream::TlsStream;
use crate::{CertificateInfo, serve_tcp_connections};

/// A controller that is not the leader holds one handshake per node of the cluster.
const MAX_PENDING_HANDSHAKES: usize = 65_536;
/// In a cold start, a handshake waits behind those of the whole fleet.
const OVERLOAD_FACTOR: u32 = 8;
/// The kernel caps the value at `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 16_384;

pub(crate) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Completes a connection only while `leader_term` has a value, which on a server is always.
pub(crate) async fn accept_connections(
    listener: TcpListener,
    endpoint: Arc<Endpoint>,
    leader_term: watch::Receiver<Option<u64>>,
    connections: mpsc::Sender<Established>,
) {
    let run_handshake = |socket, address| {
        let (endpoint, leader_term, connections) = (endpoint.clone(), leader_term.clone(), connections.clone());
        async move {
            match accept_peer(socket, &endpoint, leader_term).await {
                Ok(established) => drop(connections.send(established).await),
                Err(HandshakeError::Io(error)) if error.kind() != io::ErrorKind::InvalidData => {}
                Err(error) => tracing::warn!(%address, %error, "refused a connection"),
            }
        }
    };
    match serve_tcp_connections(listener, MAX_PENDING_HANDSHAKES, run_handshake).await {}
}

async fn accept_peer(
    socket: TcpStream,
    endpoint: &Endpoint,
    mut leader_term: watch::Receiver<Option<u64>>,
) -> Result<Established, HandshakeError> {
    let own_serial = endpoint.credentials.get_certificate().serial;
    let handshake = timeout(endpoint.get_handshake_timeout() * OVERLOAD_FACTOR, receive_hello(socket, endpoint));
    let (mut stream, peer, certificate, hello) = handshake.await.map_err(io::Error::from)??;
    // A controller delays its reply until it is the leader, so nodes find a new leader without polling.
    let leader_term = tokio::select! {
        biased;
        _ = stream.fill_plaintext(1) => return Err(io::Error::from(io::ErrorKind::ConnectionAborted).into()),
        result = leader_term.wait_for(Option::is_some) => result.map_err(io::Error::other)?.unwrap_or_default(),
        // The node dials again now, and not during a change of leader.
        error = endpoint.credentials.wait_for_refusal(&certificate) => return Err(io::Error::other(error).into()),
        () = endpoint.credentials.wait_for_rotation(own_serial) => return Err(io::Error::other("rotated").into()),
    };
    Hello { lane: hello.lane, incarnation: endpoint.incarnation, leader_term }.write_to(&mut stream).await?;

    Ok(Established { stream, peer, certificate, hello, is_dialed: false, close_guard: None })
}

async fn receive_hello(
    socket: TcpStream,
    endpoint: &Endpoint,
) -> Result<(TlsStream, NodeId, CertificateInfo, Hello), HandshakeError> {
    socket.set_nodelay(true)?;
    let (mut stream, peer) = TlsStream::accept(socket, endpoint.acceptor_config.clone(), identify_peer).await?;
    let (peer, certificate) = peer?;
    if peer == NodeId::Controller {
        return Err(HandshakeError::DialedByController { identity: certificate.identity });
    }

    let hello = Hello::read_from(&mut stream).await;
    if let Err(HandshakeError::VersionMismatch { .. }) = hello {
        // The reply lets the dialer report both versions too.
        Hello { lane: Lane::Foreground, incarnation: endpoint.incarnation, leader_term: 0 }
            .write_to(&mut stream)
            .await?;
    }
    let hello = hello?;
    endpoint.configure_socket(&stream.socket, hello.lane)?;
    Ok((stream, peer, certificate, hello))
}
