//! The state, the result and the errors that both ends of a handshake share.

use std::convert::Infallible;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use rustls::{ClientConfig, ServerConfig};
use tervol_protocol::{
    ClusterId, ClusterInfo, ClusterVersion, Lane, NodeId, NodeVersion, ShardIndex, ShardKey, UnsupportedVersion,
};
use tokio::sync::{oneshot, watch};

use super::hello::{Hello, HelloError};
use super::node_versions::NodeVersions;
use super::standby::StandbyNodes;
use crate::network::timeouts::Timeouts;
use crate::pki::{CertificateInfo, Credentials, Identity, Role};
use crate::tls::TlsStream;

#[derive(Debug, thiserror::Error)]
pub(crate) enum HandshakeError {
    #[error(transparent)]
    Hello(#[from] HelloError),
    #[error("the peer's certificate is not that of a controller, server or gateway")]
    NotANode,
    #[error("{identity} dialed this node, but controllers only accept connections")]
    DialedByController { identity: Identity },
    #[error("expected {expected:?}, but the address belongs to {identity}")]
    WrongPeer { expected: NodeId, identity: Identity },
    #[error("{identity} is refused, because {error}")]
    Unsupported { identity: Identity, error: UnsupportedVersion },
    #[error("no handshake within timeout={timeout:?}")]
    Timeout { timeout: Duration },
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl HandshakeError {
    pub(super) fn is_access_denied(&self) -> bool {
        let Self::Io(error) = self else { return false };
        let tls_error = error.get_ref().and_then(|error| error.downcast_ref());
        matches!(tls_error, Some(rustls::Error::AlertReceived(rustls::AlertDescription::AccessDenied)))
    }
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
    /// The shards of a server share it. Each shard of a gateway has its own.
    pub cluster_id: watch::Sender<Option<ClusterId>>,
    pub timeouts: Timeouts,
    /// The open connections on which a controller has sent its hello.
    pub(super) leader_count: watch::Sender<usize>,
    pub standby_nodes: StandbyNodes,
    /// Empty except on a controller.
    pub node_versions: NodeVersions,
    /// A controller has it from its state, and any other node from the leader.
    pub cluster_info: watch::Sender<ClusterInfo>,
    /// The last refusal of this node by a controller.
    pub(super) version_refusal: watch::Sender<Option<UnsupportedVersion>>,
    /// Signals each refusal in which a controller has stated that this gateway's present credentials are revoked and fenced.
    pub fence_reports: watch::Sender<()>,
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
            cluster_id: watch::Sender::new(None),
            timeouts,
            leader_count: watch::Sender::new(0),
            standby_nodes: StandbyNodes::default(),
            node_versions: NodeVersions::default(),
            cluster_info: watch::Sender::default(),
            version_refusal: watch::Sender::default(),
            fence_reports: watch::Sender::default(),
        }
    }

    pub fn with_gateway_shard(&self, gateway_shard: ShardIndex) -> Self {
        Self { gateway_shard, cluster_id: watch::Sender::new(None), ..self.clone() }
    }

    pub fn get_cluster_id(&self) -> Option<ClusterId> {
        *self.cluster_id.borrow()
    }

    pub(super) fn build_hello(&self, lane: Lane, shard_key: ShardKey) -> Hello {
        let NodeVersion { supported_versions, release } = NodeVersion::get_local();
        let cluster_version = self.cluster_info.borrow().version.filter(|_| self.is_controller());
        Hello {
            versions: cluster_version.map_or(supported_versions, Into::into),
            release,
            cluster_id: self.get_cluster_id(),
            lane,
            shard_key,
            gateway_shard: self.gateway_shard,
            incarnation: self.incarnation,
            leader_term: 0,
        }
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
    /// The layout of the frames in both directions: the highest version that both hellos offer.
    pub version: ClusterVersion,
    pub is_dialed: bool,
    /// Its drop tells the dialer that the connection is closed.
    pub close_guard: Option<oneshot::Sender<Infallible>>,
}

pub(crate) fn identify_peer(tls: &rustls::CommonState) -> Result<(NodeId, CertificateInfo), HandshakeError> {
    let certificate = CertificateInfo::from_peer(tls).ok_or(HandshakeError::NotANode)?;
    Ok((certificate.identity.get_node_id().ok_or(HandshakeError::NotANode)?, certificate))
}
