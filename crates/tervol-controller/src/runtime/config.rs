//! The arguments and the errors of a controller's process.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use tervol_protocol::UnsupportedVersion;
use tervol_transport::{Credentials, NetworkError};

use crate::ControllerOptions;

#[derive(Clone, Debug)]
pub struct RuntimeConfig {
    pub options: ControllerOptions,
    /// Its name must be a key of `members`.
    pub credentials: Credentials,
    pub data_directory: PathBuf,
    /// For servers and gateways.
    pub listen_address: SocketAddr,
    /// For clients and the other controllers. Its IP is also the source of outbound connections.
    pub api_listen_address: SocketAddr,
    pub metrics_address: Option<SocketAddr>,
    /// Whether the metrics may name volumes.
    pub has_volume_metrics: bool,
    /// API addresses by name, which override those in the log. An empty directory founds a cluster with them, or joins theirs.
    pub members: BTreeMap<String, String>,
}

#[derive(Debug, thiserror::Error)]
pub enum RuntimeError {
    #[error("name={name:?} of the credentials is not among members={members:?}")]
    UnknownMember { name: String, members: Vec<String> },
    #[error("the data directory belongs to {recorded}, but the configuration describes {configured}")]
    MembersChanged { recorded: String, configured: String },
    #[error(
        "this data directory has founded a second cluster, although the cluster of leader={leader:?} lists this controller as a \
         member: add that cluster's controllers to [members], empty the data directory, and repeat the commands that it has answered"
    )]
    SecondCluster { leader: String },
    #[error("cannot use {path}: {error}")]
    Storage { path: PathBuf, error: io::Error },
    #[error("cannot listen on api_listen_address={address}: {error}")]
    Listen { address: SocketAddr, error: io::Error },
    #[error(transparent)]
    Version(#[from] UnsupportedVersion),
    #[error(transparent)]
    Network(#[from] NetworkError),
    #[error("cannot create the HTTP client: {0}")]
    HttpClient(#[from] reqwest::Error),
    #[error("cannot start a thread: {0}")]
    Thread(io::Error),
    #[error("Raft stopped: {0}")]
    Raft(Box<dyn std::error::Error + Send + Sync>),
}

impl RuntimeError {
    pub(super) fn from_raft(error: impl std::error::Error + Send + Sync + 'static) -> Self {
        Self::Raft(Box::new(error))
    }
}
