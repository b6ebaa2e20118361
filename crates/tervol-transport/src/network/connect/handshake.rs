//! What both ends of a new connection do: socket options, identification and the exchange of hellos.

use std::convert::Infallible;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use rustls::{ClientConfig, ServerConfig};
use tervol_protocol::{Lane, NodeId, ShardIndex, ShardKey};
use tokio::sync::{oneshot, watch};

use super::standby::StandbyNodes;
use crate::network::timeouts::Timeouts;
use crate::pki::{CertificateInfo, Credentials, Identity, Role};
use crate::tls::TlsStream;

const MAGIC: u32 = u32::from_be_bytes(*b"TRVL");
/// Increment with every incompatible change of the frames or messages.
const PROTOCOL_VERSION: u32 = 4;
/// One byte of a hello has the lane in these low bits, and the shard key above them.
const LANE_BIT_COUNT: u32 = 3;

#[derive(Debug, thiserror::Error)]
pub(crate) enum HandshakeError {
    #[error("the peer's magic={magic:#010x} is not that of the Tervol node protocol")]
    WrongMagic { magic: u32 },
    #[error("peer_version={peer_version} of the node protocol does not equal local_version={PROTOCOL_VERSION}")]
    VersionMismatch { peer_version: u32 },
    #[error("lane_index={lane_index} is unknown")]
    UnknownLane { lane_index: u8 },
    #[error("shard_key={key_index} is unknown")]
    UnknownShardKey { key_index: u8 },
    #[error("gateway_shard={shard_index} is unknown")]
    UnknownGatewayShard { shard_index: u8 },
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
#[derive(Clone)]
pub(crate) struct Connector {
    pub credentials: Credentials,
    pub(super) acceptor_config: Arc<ServerConfig>,
    pub(super) server_client_config: Arc<ClientConfig>,
    pub(super) controller_client_config: Arc<ClientConfig>,
    pub(super) source_ip: Option<IpAddr>,
    /// Random per process, so that peers recognize a restart.
    pub(super) incarnation: u64,
    pub(super) gateway_shard: ShardIndex,
    pub timeouts: Timeouts,
    /// The open connections on which a controller has sent its hello.
    pub(super) leader_count: watch::Sender<usize>,
    pub standby_nodes: StandbyNodes,
}

impl Connector {
    pub fn new(credentials: Credentials, source_ip: Option<IpAddr>, timeouts: Timeouts) -> Self {
        Self {
            acceptor_config: credentials.build_server_config().into(),
            server_client_config: credentials.build_client_config(Role::Server).into(),
            controller_client_config: credentials.build_client_config(Role::Controller).into(),
            credentials,
            source_ip,
            incarnation: rand::random(),
            gateway_shard: ShardIndex::default(),
            timeouts,
            leader_count: watch::Sender::new(0),
            standby_nodes: StandbyNodes::default(),
        }
    }

    pub fn with_gateway_shard(&self, gateway_shard: ShardIndex) -> Self {
        Self { gateway_shard, ..self.clone() }
    }

    pub fn is_controller(&self) -> bool {
        self.credentials.get_identity().role == Role::Controller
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
    pub shard_key: ShardKey,
    /// Of the dialer, if that is a gateway.
    pub gateway_shard: ShardIndex,
    pub incarnation: u64,
    /// Orders the periods of controller leadership. Other nodes send 0.
    pub leader_term: u64,
}

impl Hello {
    pub async fn write_to(self, stream: &mut TlsStream) -> io::Result<()> {
        let fields: [&[u8]; 5] = [
            &MAGIC.to_be_bytes(),
            &PROTOCOL_VERSION.to_be_bytes(),
            &[
                (self.shard_key.get_index() as u8) << LANE_BIT_COUNT | self.lane as u8,
                self.gateway_shard.get_index() as u8,
            ],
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
        let [route, shard_index] = stream.read_bytes().await?;
        let key_index = route >> LANE_BIT_COUNT;
        let lane_index = route % (1 << LANE_BIT_COUNT);
        let lane = *Lane::ALL.get(usize::from(lane_index)).ok_or(HandshakeError::UnknownLane { lane_index })?;
        let shard_key = ShardKey::from_index(key_index.into()).ok_or(HandshakeError::UnknownShardKey { key_index })?;
        let gateway_shard =
            ShardIndex::from_index(shard_index.into()).ok_or(HandshakeError::UnknownGatewayShard { shard_index })?;
        let incarnation = u64::from_be_bytes(stream.read_bytes().await?);
        Ok(Self {
            lane,
            shard_key,
            gateway_shard,
            incarnation,
            leader_term: u64::from_be_bytes(stream.read_bytes().await?),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn name_both_versions_on_mismatch() {
        let shard_key = ShardKey::from_index(5).unwrap();
        let expected = Hello {
            lane: Lane::Base,
            shard_key,
            gateway_shard: ShardIndex::from_index(3).unwrap(),
            incarnation: 7,
            leader_term: 9,
        };
        let (mut dialer, mut acceptor) = crate::tls::connect_streams().await;
        expected.write_to(&mut dialer).await.unwrap();
        assert_eq!(Hello::read_from(&mut acceptor).await.unwrap(), expected);
        dialer.write_bytes([MAGIC, 99].map(u32::to_be_bytes).as_flattened()).await.unwrap();
        let message = Hello::read_from(&mut acceptor).await.unwrap_err().to_string();
        assert!(message.contains("peer_version=99"), "{message}");
        assert!(message.contains(&format!("local_version={PROTOCOL_VERSION}")), "{message}");
    }
}
