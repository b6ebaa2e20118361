//! Outbound connections.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures::StreamExt;
use futures::future::select_ok;
use futures::stream::FuturesUnordered;
use tervol_protocol::{Lane, NodeId};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::handshake::{Connector, Established, HandshakeError, identify_peer};
use super::hello::{Hello, HelloError};
use super::socket_options::{configure_socket, create_socket};
use super::standby::{REPORT_INTERVAL, encode_report};
use crate::network::shard::Endpoint;
use crate::pki::{CertificateInfo, Role, get_server_name};
use crate::resolver::resolve_address;
use crate::tls::TlsStream;

/// The kernel retransmits a SYN only after a second, so further attempts start in parallel at this interval.
const CONNECT_INTERVAL: Duration = Duration::from_millis(250);

impl Connector {
    pub async fn dial_server(
        &self,
        endpoint: Endpoint,
        lane: Lane,
        address: &str,
    ) -> Result<Established, HandshakeError> {
        let handshake_timeout = self.timeouts.handshake;
        let attempt = async {
            let socket = self.connect_host(address).await?;
            configure_socket(&socket, lane, &self.timeouts)?;
            let (stream, certificate) = self.authenticate_peer(socket, endpoint.peer).await?;
            self.exchange_hellos(stream, certificate, endpoint, lane).await
        };
        timeout(handshake_timeout, attempt).await.unwrap_or(Err(HandshakeError::Timeout { timeout: handshake_timeout }))
    }

    pub async fn authenticate_peer(
        &self,
        socket: TcpStream,
        expected: NodeId,
    ) -> Result<(TlsStream, CertificateInfo), HandshakeError> {
        let (config, role) = match expected {
            NodeId::Controller => (&self.controller_client_config, Role::Controller),
            _ => (&self.server_client_config, Role::Server),
        };
        let (stream, peer) = TlsStream::connect(socket, config.clone(), get_server_name(role), identify_peer).await?;
        let (peer, certificate) = peer?;
        if peer != expected {
            return Err(HandshakeError::WrongPeer { expected, identity: certificate.identity });
        }
        Ok((stream, certificate))
    }

    pub async fn exchange_hellos(
        &self,
        mut stream: TlsStream,
        certificate: CertificateInfo,
        Endpoint { peer, shard_key }: Endpoint,
        lane: Lane,
    ) -> Result<Established, HandshakeError> {
        let local_hello = self.build_hello(lane, shard_key);
        stream.write_bytes(&local_hello.encode_to_vec()).await?;
        if peer == NodeId::Controller {
            self.wait_for_leader_hello(&mut stream).await?;
        }
        let hello = Hello { lane, shard_key, ..Hello::read_from(&mut stream).await?? };
        hello.validate_cluster_id(self.get_cluster_id())?;
        let mismatch = HelloError::VersionMismatch { peer_versions: hello.versions };
        let version = hello.versions.negotiate_version(local_hello.versions).ok_or(mismatch)?;

        Ok(Established { stream, peer, certificate, hello, version, is_dialed: true, close_guard: None })
    }

    /// Returns when `stream` has data. Until then, it tells the controller whenever this node lacks a leader for long.
    async fn wait_for_leader_hello(&self, stream: &mut TlsStream) -> io::Result<()> {
        let mut leader_count = self.leader_count.subscribe();
        let mut delay = self.timeouts.handshake;
        loop {
            let is_leaderless = *leader_count.borrow_and_update() == 0;
            tokio::select! {
                result = stream.fill_plaintext(1) => return result.map(drop),
                _ = leader_count.changed() => delay = self.timeouts.handshake,
                () = sleep(delay), if is_leaderless => {
                    stream.write_bytes(&encode_report()).await?;
                    delay = REPORT_INTERVAL;
                }
            }
        }
    }

    pub async fn connect_host(&self, address: &str) -> io::Result<TcpStream> {
        let is_routable = |target: &SocketAddr| self.source_ip.is_none_or(|ip| ip.is_ipv4() == target.is_ipv4());
        let targets: Vec<_> = resolve_address(address).await?.into_iter().filter(is_routable).collect();
        if targets.is_empty() {
            let source_ip = self.source_ip;
            return Err(io::Error::other(format!("address={address} has no IP in the family of {source_ip:?}")));
        }
        let mut attempts = FuturesUnordered::new();
        loop {
            attempts.push(select_ok(targets.iter().map(|&target| Box::pin(self.connect_socket(target)))));
            if let Ok(Some(result)) = timeout(CONNECT_INTERVAL, attempts.next()).await {
                return result.map(|(socket, _)| socket);
            }
        }
    }

    async fn connect_socket(&self, target: SocketAddr) -> io::Result<TcpStream> {
        let socket = create_socket(target)?;
        if let Some(source_ip) = self.source_ip {
            socket.bind(SocketAddr::new(source_ip, 0))?;
        }
        socket.connect(target).await
    }
}
