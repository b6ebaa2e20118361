//! What the tasks and the request handlers of one controller share.

use std::net::SocketAddr;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tervol_transport::{Credentials, NodeVersions, StandbyNodes};
use tokio::sync::watch;

use super::enrollment::Enrollment;
use super::format::TypeConfig;
use super::log_store::LogStore;
use super::members::Members;
use super::peers::Peers;
use super::recovery::Recovery;
use super::shared_core::SharedCore;
use super::state_machine::StateMachine;

pub(super) type Raft = openraft::Raft<TypeConfig, StateMachine>;

pub(super) struct Context {
    pub name: String,
    pub credentials: Credentials,
    pub timeouts: crate::Timeouts,
    pub shared: Arc<SharedCore>,
    pub members: Arc<Members>,
    pub peers: Peers,
    pub standby_nodes: StandbyNodes,
    pub node_versions: NodeVersions,
    /// For servers and gateways. Its IP is unspecified if the API listens on it too.
    pub listen_address: SocketAddr,
    pub enrollment: Mutex<Enrollment>,
    pub recovery: Mutex<Recovery>,
    /// Sent after each turn of the driver, even if it is unchanged.
    pub authority_report: watch::Sender<Option<crate::AuthorityReport>>,
    /// Set once this controller turns out to run a second cluster.
    pub first_cluster_leader: watch::Sender<Option<String>>,
    pub log_store: OnceLock<LogStore>,
    /// Empty until this member may take part in Raft.
    pub raft: OnceLock<Raft>,
    pub is_voter: AtomicBool,
    pub history: Mutex<crate::web::History>,
    pub has_volume_metrics: bool,
    /// The last log index at the first scrape.
    pub initial_log_index: OnceLock<u64>,
}
