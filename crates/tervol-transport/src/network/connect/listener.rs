//! Inbound connections.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use tervol_protocol::{Lane, NodeId, NodeVersion, UnsupportedVersion};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;

use super::handshake::{Connector, Established, HandshakeError, identify_peer};
use super::hello::{Hello, HelloError};
use super::socket_options::{configure_controller_socket, configure_socket, create_socket};
use super::standby::{REPORT_BYTES, encode_report};
use crate::accept::serve_tcp_connections;
use crate::pki::CertificateInfo;
use crate::tls::TlsStream;

/// A controller that is not the leader holds one handshake per node of the cluster.
const MAX_PENDING_HANDSHAKES: usize = 65_536;
/// The kernel caps the value at `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 16_384;

pub(crate) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Completes a connection only while `leader_term` has a value, which on a server is always.
pub(crate) async fn accept_connections(
    listener: TcpListener,
    connector: Arc<Connector>,
    leader_term: watch::Receiver<Option<u64>>,
    connections: mpsc::Sender<Established>,
) {
    let run_handshake = |socket, address| {
        let connector = connector.clone();
        let leader_term = leader_term.clone();
        let connections = connections.clone();
        async move {
            match accept_peer(socket, &connector, leader_term).await {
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
    connector: &Connector,
    mut leader_term: watch::Receiver<Option<u64>>,
) -> Result<Established, HandshakeError> {
    let own_serial = connector.credentials.get_certificate().serial;
    let handshake = timeout(connector.timeouts.inbound_handshake, receive_hello(socket, connector));
    let (mut stream, peer, certificate, hello) = handshake.await.map_err(io::Error::from)??;
    // A controller delays its reply until it is the leader, so nodes find a new leader without polling.
    let leader_term = tokio::select! {
        biased;
        () = receive_reports(&mut stream, connector, peer) => return Err(io::Error::from(io::ErrorKind::ConnectionAborted).into()),
        result = leader_term.wait_for(Option::is_some) => result.map_err(io::Error::other)?.unwrap_or_default(),
        // The node dials again now, and not during a change of leader.
        error = connector.credentials.wait_for_refusal(&certificate) => return Err(io::Error::other(error).into()),
        () = connector.credentials.wait_for_rotation(own_serial) => return Err(io::Error::other("rotated").into()),
    };
    let reply = Hello { leader_term, ..connector.build_hello(hello.lane, hello.shard_key) };
    stream.write_bytes(&reply.encode_to_vec()).await?;
    let Some(version) = hello.versions.negotiate_version(reply.versions) else {
        let error = UnsupportedVersion { cluster_version: reply.versions.max, supported_versions: hello.versions };
        return Err(HandshakeError::Unsupported { identity: certificate.identity, error });
    };

    Ok(Established { stream, peer, certificate, hello, version, is_dialed: false, close_guard: None })
}

/// Returns when the dialer closes the connection, or sends anything but a report before it has the hello.
async fn receive_reports(stream: &mut TlsStream, connector: &Connector, peer: NodeId) {
    let connection = connector.standby_nodes.add_connection(peer);
    while stream.read_bytes::<REPORT_BYTES>().await.is_ok_and(|report| report == encode_report()) {
        connection.record_report();
    }
}

async fn receive_hello(
    socket: TcpStream,
    connector: &Connector,
) -> Result<(TlsStream, NodeId, CertificateInfo, Hello), HandshakeError> {
    socket.set_nodelay(true)?;
    let (mut stream, peer) = TlsStream::accept(socket, connector.acceptor_config.clone(), identify_peer).await?;
    let (peer, certificate) = peer?;
    if peer == NodeId::Controller {
        return Err(HandshakeError::DialedByController { identity: certificate.identity });
    }

    let hello = Hello::read_from(&mut stream).await?;
    if connector.is_controller()
        && let Ok(Hello { versions, .. }) | Err(HelloError::VersionMismatch { peer_versions: versions }) = hello
    {
        let release = hello.as_ref().ok().and_then(|hello| hello.release);
        connector
            .node_versions
            .record_version(&certificate.identity, NodeVersion { supported_versions: versions, release });
    }
    if !connector.is_controller() && hello.as_ref().is_ok_and(|hello| hello.cluster_id.is_some()) {
        // A server without a cluster could otherwise accept a peer, and then join another cluster.
        connector.cluster_id.subscribe().wait_for(Option::is_some).await.map_err(io::Error::other)?;
    }
    let hello = hello.and_then(|hello| hello.validate_cluster_id(connector.get_cluster_id()).map(|()| hello));
    if let Err(HelloError::VersionMismatch { .. } | HelloError::ClusterMismatch { .. }) = hello {
        // The reply lets the dialer report both values too.
        stream.write_bytes(&connector.build_hello(Lane::Foreground, Default::default()).encode_to_vec()).await?;
    }
    let hello = hello?;
    if connector.is_controller() {
        configure_controller_socket(&stream.socket, &connector.timeouts, false)?;
    } else {
        configure_socket(&stream.socket, hello.lane, &connector.timeouts)?;
    }
    let peer = if connector.is_controller() { peer } else { peer.with_gateway_shard(hello.gateway_shard) };
    Ok((stream, peer, certificate, hello))
}
