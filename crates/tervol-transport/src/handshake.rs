//! What both ends of a new connection do: socket options, identification and the exchange of hellos.

use std::convert::Infallible;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use rustls::{ClientConfig, ServerConfig};
use socket2::{SockRef, TcpKeepalive};
use tervol_protocol::{Lane, NodeId};

use tokio::net::TcpStream;
use tokio::sync::oneshot;

use crate::tls_stream::TlsStream;
use crate::{CertificateInfo, Credentials, Identity};

const MAGIC: u32 = u32::from_be_bytes(*b"TRVL");
/// Increment with every incompatible change of the frames or messages.
const PROTOCOL_VERSION: u32 = 1;
const LANES: [Lane; 3] = [Lane::Foreground, Lane::Log, Lane::Base];
/// Keeps a bulk lane's backlog in its message queue, where it is neither copied nor encrypted yet.
const BULK_UNSENT_BYTES: u32 = 256 << 10;
/// Two retransmissions at the kernel's minimum retransmission timeout of 200 ms.
const MIN_ACKNOWLEDGMENT_TIMEOUT: Duration = Duration::from_millis(600);
const MIN_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new().with_time(Duration::from_secs(30));

#[derive(Debug, thiserror::Error)]
pub(crate) enum HandshakeError {
    #[error("the peer's magic={magic:#010x} is not that of the Tervol node protocol")]
    WrongMagic { magic: u32 },
    #[error("peer_version={peer_version} of the node protocol does not equal local_version={PROTOCOL_VERSION}")]
    VersionMismatch { peer_version: u32 },
    #[error("lane_index={lane_index} is unknown")]
    UnknownLane { lane_index: u8 },
    #[error("the peer's certificate is not that of a controller, server or gateway")]
    NotANode,
    #[error("{identity} dialed this node, but controllers only accept connections")]
    DialedByController { identity: Identity },
    #[error("expected {expected:?}, but the address belongs to {identity}")]
    WrongPeer { expected: NodeId, identity: Identity },
    #[error("no handshake within timeout={timeout:?}")]
    Timeout { timeout: Duration },
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// The state that a node's handshakes share.
pub(crate) struct Endpoint {
    pub credentials: Credentials,
    pub acceptor_config: Arc<ServerConfig>,
    pub server_client_config: Arc<ClientConfig>,
    pub controller_client_config: Arc<ClientConfig>,
    pub source_ip: Option<IpAddr>,
    /// Random per process, so that peers recognize a restart.
    pub incarnation: u64,
    pub failure_timeout: Duration,
}

impl Endpoint {
    pub fn get_handshake_timeout(&self) -> Duration {
        MIN_HANDSHAKE_TIMEOUT.max(2 * self.failure_timeout)
    }

    /// A connection to a controller may carry nothing for long, and must not be found dead only when it is needed.
    pub fn configure_controller_socket(&self, socket: &TcpStream) -> io::Result<()> {
        self.configure_socket(socket, Lane::Foreground)?;
        let keepalive = KEEPALIVE.with_time(self.get_handshake_timeout()).with_interval(Duration::from_secs(1));
        SockRef::from(socket).set_tcp_keepalive(&keepalive)
    }

    pub fn configure_socket(&self, socket: &TcpStream, lane: Lane) -> io::Result<()> {
        let socket = SockRef::from(socket);
        socket.set_tcp_nodelay(true)?;
        socket.set_tcp_keepalive(&KEEPALIVE)?;
        // The kernel ends a connection without acknowledgments before its retransmission backoff grows. Any
        // progress restarts this timeout, so a throttled link does not reach it.
        let timeout = MIN_ACKNOWLEDGMENT_TIMEOUT.max(self.failure_timeout);
        if lane == Lane::Foreground {
            // BBR spreads each batch over timer interrupts. Any other choice of the administrator is kept.
            if socket.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr")) {
                let _ = socket.set_tcp_congestion(b"cubic").or_else(|_| socket.set_tcp_congestion(b"reno"));
            }
            return socket.set_tcp_user_timeout(Some(timeout));
        }
        // Rebuilds pace themselves and read a chunk's delay as a queue in the network. BBR would hold chunks back by its
        // own estimate. Every process may select Reno; a failure costs only speed.
        let _ = socket.set_tcp_congestion(b"reno");
        socket.set_tcp_notsent_lowat(BULK_UNSENT_BYTES)?;
        socket.set_tcp_user_timeout(Some(2 * timeout))
    }
}

/// An authenticated connection on which no frame has been sent.
pub(crate) struct Established {
    pub stream: TlsStream,
    pub peer: NodeId,
    pub certificate: CertificateInfo,
    pub hello: Hello,
    pub is_dialed: bool,
    /// Its drop tells the dialer that the connection is closed.
    pub close_guard: Option<oneshot::Sender<Infallible>>,
}

pub(crate) fn identify_peer(tls: &rustls::CommonState) -> Result<(NodeId, CertificateInfo), HandshakeError> {
    let certificate = CertificateInfo::from_peer(tls).ok_or(HandshakeError::NotANode)?;
    Ok((certificate.identity.get_node_id().ok_or(HandshakeError::NotANode)?, certificate))
}

/// The dialer sends its hello first. The magic number and the version keep their offsets in all versions.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Hello {
    pub lane: Lane,
    pub incarnation: u64,
    /// Orders the periods of controller leadership. Other nodes send 0.
    pub leader_term: u64,
}

impl Hello {
    pub async fn write_to(self, stream: &mut TlsStream) -> io::Result<()> {
        let fields: [&[u8]; 5] = [
            &MAGIC.to_be_bytes(),
            &PROTOCOL_VERSION.to_be_bytes(),
            &[self.lane as u8],
            &self.incarnation.to_be_bytes(),
            &self.leader_term.to_be_bytes(),
        ];
        stream.write_bytes(&fields.concat()).await
    }

    pub async fn read_from(stream: &mut TlsStream) -> Result<Self, HandshakeError> {
        let magic = u32::from_be_bytes(stream.read_bytes().await?);
        if magic != MAGIC {
            return Err(HandshakeError::WrongMagic { magic });
        }
        let peer_version = u32::from_be_bytes(stream.read_bytes().await?);
        if peer_version != PROTOCOL_VERSION {
            return Err(HandshakeError::VersionMismatch { peer_version });
        }
        let [lane_index] = stream.read_bytes().await?;
        let lane = *LANES.get(usize::from(lane_index)).ok_or(HandshakeError::UnknownLane { lane_index })?;
        let incarnation = u64::from_be_bytes(stream.read_bytes().await?);
        Ok(Self { lane, incarnation, leader_term: u64::from_be_bytes(stream.read_bytes().await?) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn name_both_versions_on_mismatch() {
        let expected = Hello { lane: Lane::Base, incarnation: 7, leader_term: 9 };
        let (mut dialer, mut acceptor) = crate::tls_stream::tests::connect_streams().await;
        expected.write_to(&mut dialer).await.unwrap();
        assert_eq!(Hello::read_from(&mut acceptor).await.unwrap(), expected);
        dialer.write_bytes([MAGIC, 99].map(u32::to_be_bytes).as_flattened()).await.unwrap();
        let message = Hello::read_from(&mut acceptor).await.unwrap_err().to_string();
        assert!(message.contains("peer_version=99"), "{message}");
        assert!(message.contains(&format!("local_version={PROTOCOL_VERSION}")), "{message}");
    }
}
