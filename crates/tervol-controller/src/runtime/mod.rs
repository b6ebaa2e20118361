//! Runs a [`ControllerCore`] on Raft, with the node listener and the HTTP API.

mod actor;
mod database;
mod driver;
mod duplicates;
mod enrollment;
mod format;
mod http_api;
mod http_server;
mod leader_transfer;
mod leader_watch;
mod log_store;
mod migration;
mod monitoring;
mod node_network;
mod peer_connections;
mod query_gate;
mod raft_rpc;
mod recovery;
mod revocation;
mod snapshot_file;
mod startup_states;
mod state_machine;
mod stored_state;
mod survivor;
mod thread_pool;

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Instant;

use futures::future::join_all;
use openraft::SnapshotPolicy;
use openraft::storage::RaftLogStorage;
use tervol_metrics::MetricsEndpoint;
use tervol_protocol::{ServerId, Timestamp};
use tervol_transport::{Credentials, Network, NetworkError, NetworkOptions};
use tokio::net::TcpListener;
use tokio::sync::{Notify, oneshot, watch};

use self::database::Database;
use self::enrollment::Enrollment;
use self::format::{Batch, TypeConfig};
pub use self::http_api::build_openapi;
use self::log_store::LogStore;
use self::node_network::NodeNetwork;
use self::raft_rpc::Peers;
use self::recovery::Recovery;
use self::state_machine::StateMachine;
pub use self::survivor::read_surviving_state;
use self::thread_pool::ThreadPool;
use crate::{AdminReply, ClusterState, ControllerCore, ControllerOptions};
use tervol_api::ApiError;

/// A member that lags a snapshot by more entries receives the snapshot.
const RETAINED_ENTRY_COUNT: u64 = 256;
/// Applying an entry blocks one of them while the driver holds the core.
const RAFT_THREAD_COUNT: usize = 2;
/// A request blocks one of them while the driver holds the core, but does not wait for several turns of its loop.
const API_THREAD_COUNT: usize = 3;
const MAX_HANDSHAKE_THREAD_COUNT: usize = 4;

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
    /// The API `host:port` of every controller, including this one, by name. Addresses may change; names may not.
    pub members: BTreeMap<String, String>,
}

#[derive(Debug, thiserror::Error)]
pub enum RuntimeError {
    #[error("name={name:?} of the credentials is not among members={members:?}")]
    UnknownMember { name: String, members: Vec<String> },
    #[error("the data directory belongs to {recorded}, but the configuration describes {configured}")]
    MembersChanged { recorded: String, configured: String },
    #[error("cannot use {path}: {error}")]
    Storage { path: PathBuf, error: io::Error },
    #[error("cannot listen on api_listen_address={address}: {error}")]
    Listen { address: SocketAddr, error: io::Error },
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
    fn from_raft(error: impl std::error::Error + Send + Sync + 'static) -> Self {
        Self::Raft(Box::new(error))
    }
}

type Raft = openraft::Raft<TypeConfig, StateMachine>;

/// The core, shared by the driver, the Raft state machine and the API handlers. No one awaits while holding it.
struct SharedCore {
    origin: Instant,
    /// Eventually fair, so a busy driver starves neither Raft nor the API.
    inner: parking_lot::Mutex<LockedCore>,
    /// Wakes the driver after another task has given the core an input.
    input_signal: Notify,
    snapshot_signal: Notify,
}

struct LockedCore {
    core: ControllerCore,
    admin_waiters: BTreeMap<u64, oneshot::Sender<Result<AdminReply, ApiError>>>,
}

impl SharedCore {
    fn new(options: ControllerOptions) -> Self {
        let core = ControllerCore::new(options, ClusterState::default());
        let inner = parking_lot::Mutex::new(LockedCore { core, admin_waiters: BTreeMap::new() });
        Self { origin: Instant::now(), inner, input_signal: Notify::new(), snapshot_signal: Notify::new() }
    }

    /// Reads the clock under the lock, so the core never sees time decrease.
    fn lock(&self) -> (parking_lot::MutexGuard<'_, LockedCore>, Timestamp) {
        let guard = self.inner.lock();
        (guard, Timestamp(self.origin.elapsed()))
    }
}

struct Context {
    name: String,
    credentials: Credentials,
    timeouts: crate::Timeouts,
    shared: Arc<SharedCore>,
    peers: Arc<Peers>,
    standby_nodes: tervol_transport::StandbyNodes,
    enrollment: Mutex<Enrollment>,
    recovery: Mutex<Recovery>,
    /// Sent after each turn of the driver, even if it is unchanged.
    authority_report: watch::Sender<Option<crate::AuthorityReport>>,
    log_store: OnceLock<LogStore>,
    /// Empty until this member may take part in Raft.
    raft: OnceLock<Raft>,
    is_voter: AtomicBool,
    history: Mutex<crate::web::History>,
    /// The last log index at the first scrape.
    initial_log_index: std::sync::OnceLock<u64>,
}

fn compute_member_id(name: &str) -> u64 {
    ServerId::from_name(name).0
}

/// Runs one controller until `shutdown` completes or its storage fails.
pub async fn run(config: RuntimeConfig, shutdown: impl Future<Output = ()>) -> Result<(), RuntimeError> {
    let name = config.credentials.get_identity().name.clone();
    if !config.members.contains_key(&name) {
        return Err(RuntimeError::UnknownMember { name, members: config.members.into_keys().collect() });
    }
    let timeouts = config.options.compute_timeouts();
    // The core's thread serves every node. If Raft shared it, a burst of messages or handshakes would end the leadership.
    let raft_pool = ThreadPool::start("raft", RAFT_THREAD_COUNT).map_err(RuntimeError::Thread)?;
    let thread_count =
        std::thread::available_parallelism().map_or(1, |count| count.get().min(MAX_HANDSHAKE_THREAD_COUNT));
    let handshake_pool = ThreadPool::start("handshake", thread_count).map_err(RuntimeError::Thread)?;
    let api_pool = ThreadPool::start("api", API_THREAD_COUNT).map_err(RuntimeError::Thread)?;
    let network_pool = ThreadPool::start("network", 1).map_err(RuntimeError::Thread)?;
    let directory = config.data_directory.clone();
    let database = raft_pool.run_task(async move { Database::open(&directory) }).await?;
    // A configuration error must not migrate the directory.
    Enrollment::read_or_create(&database, &name, &config.members)?;
    let stored = stored_state::load_stored_state(&config.data_directory, &database).await;
    let stored = stored.map_err(|error| database.wrap_error(error))?;
    let enrollment = Enrollment::read_or_create(&database, &name, &config.members)?;
    enrollment.write_to(&database).await?;
    // Raft applies the log only once it has a quorum, which a revoked member must not complete.
    config.credentials.restore_revocations(stored.iter_revocations());
    startup_states::retain_startup_state(&database, stored).await.map_err(|error| database.wrap_error(error))?;
    let recovery = Recovery::load(&database, &name, config.members.len() - 1, timeouts.unconfirmed_quorum)?;
    let address = config.api_listen_address;
    let listener =
        api_pool.run_task(TcpListener::bind(address)).await.map_err(|error| RuntimeError::Listen { address, error })?;
    let metrics = MetricsEndpoint::start(config.metrics_address, "tervol_controller")
        .await?
        .with_credentials(config.credentials.clone())
        .with_readiness_notification();
    let network = handshake_pool
        .run_task(Network::start(NetworkOptions {
            credentials: config.credentials.clone(),
            listen_address: Some(config.listen_address),
            source_ip: None,
            controller_addresses: Vec::new(),
            failure_timeout: timeouts.failure,
        }))
        .await?;
    let standby_nodes = network.get_standby_nodes();
    let network = NodeNetwork::start(&network_pool, network, timeouts.seal_report_period);
    let context = Arc::new(Context {
        name,
        credentials: config.credentials.clone(),
        timeouts,
        shared: Arc::new(SharedCore::new(config.options)),
        peers: Arc::new(Peers::new(&config, enrollment.find_group_id())?),
        standby_nodes,
        enrollment: Mutex::new(enrollment),
        recovery: Mutex::new(recovery),
        authority_report: watch::Sender::new(None),
        log_store: OnceLock::new(),
        raft: OnceLock::new(),
        is_voter: AtomicBool::new(false),
        history: Mutex::default(),
        initial_log_index: Default::default(),
    });
    let router =
        http_api::build_router(context.clone()).merge(raft_rpc::build_router(&context)).with_state(context.clone());
    api_pool.spawn_task(http_server::serve_connections(listener, config.credentials.clone(), router));

    let result = tokio::select! {
        result = run_raft(&context, &config, &raft_pool, &database, network, metrics) => result,
        result = recovery::exchange_histories(&context, &database) => result,
        never = revocation::revoke_replaced_credentials(&context) => match never {},
        never = monitoring::record_history(&context) => match never {},
        () = shutdown => Ok(()),
    };
    if let Some(raft) = context.raft.get() {
        raft.shutdown().await.map_err(RuntimeError::from_raft)?;
    }
    join_all([raft_pool, handshake_pool, api_pool, network_pool].map(|pool| pool.stop(timeouts.failure))).await;
    result
}

async fn run_raft(
    context: &Context,
    config: &RuntimeConfig,
    raft_pool: &ThreadPool,
    database: &Database,
    network: NodeNetwork,
    mut metrics: MetricsEndpoint,
) -> Result<(), RuntimeError> {
    let log_store = tokio::select! {
        result = prepare_log_store(context, database) => result?,
        never = driver::answer_scrapes(context, &mut metrics) => match never {},
    };
    let log_reader = &log_store.clone();
    let group_id = context.get_enrollment().find_group_id();
    let state_machine = StateMachine::load(&config.data_directory, group_id, context.shared.clone())
        .map_err(|error| RuntimeError::Storage { path: config.data_directory.clone(), error })?;
    let raft_config = Arc::new(build_raft_config(&context.timeouts));
    // A pooled HTTP connection runs on the runtime that opened it, so Raft has a client of its own.
    let peers = Arc::new(Peers::new(config, group_id)?);
    let raft = Raft::new(compute_member_id(&context.name), raft_config, peers, log_store, state_machine);
    let raft = raft_pool.run_task(raft).await.map_err(RuntimeError::from_raft)?;
    let raft = context.raft.get_or_init(|| raft);
    let driver = driver::drive_core(context, raft, network, metrics);
    let enable_elections = async {
        enrollment::enable_voting(context, database, raft).await?;
        recovery::wait_for_log(context, log_reader).await;
        raft.runtime_config().elect(true);
        Ok(tokio::join!(leader_watch::watch_peers(context, raft), leader_transfer::watch_standby_nodes(context, raft)))
    };
    let release_startup_states = async {
        _ = context.authority_report.subscribe().wait_for(Option::is_some).await;
        startup_states::release_startup_states(database).await.map_err(|error| database.wrap_error(error))
    };
    tokio::try_join!(enable_elections, driver, release_startup_states, trigger_snapshots(context, raft)).map(|_| ())
}

async fn trigger_snapshots(context: &Context, raft: &Raft) -> Result<(), RuntimeError> {
    loop {
        let max_interval = context.timeouts.snapshot_interval;
        let _ = tokio::time::timeout(max_interval, context.shared.snapshot_signal.notified()).await;
        raft.trigger().snapshot().await.map_err(RuntimeError::from_raft)?;
    }
}

/// Returns when this member may run Raft, which can depend on the other members.
async fn prepare_log_store(context: &Context, database: &Database) -> Result<LogStore, RuntimeError> {
    let is_restarted = enrollment::enroll_member(context, database).await?;
    let mut log_store = LogStore::load(database.clone()).map_err(|error| database.wrap_error(error))?;
    context.log_store.get_or_init(|| log_store.clone());
    if is_restarted && let Some(vote) = recovery::collect_histories(context, &mut log_store).await {
        log_store.save_vote(&vote).await.map_err(|error| database.wrap_error(error))?;
    }
    Ok(log_store)
}

fn build_raft_config(timeouts: &crate::Timeouts) -> openraft::Config {
    openraft::Config {
        heartbeat_interval: timeouts.raft_heartbeat_interval.as_millis().max(1) as u64,
        election_timeout_min: timeouts.min_raft_election.as_millis() as u64,
        election_timeout_max: timeouts.max_raft_election.as_millis() as u64,
        install_snapshot_timeout: raft_rpc::SNAPSHOT_TIMEOUT.as_millis() as u64,
        max_payload_entries: 64,
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: RETAINED_ENTRY_COUNT,
        enable_pre_vote: Some(true),
        // A former leader may have lost entries, and would reuse their log IDs.
        enable_leader_restore: Some(false),
        // Enrollment and recovery enable elections, and make it safe for a member's log to revert.
        enable_elect: false,
        allow_log_reversion: Some(true),
        ..openraft::Config::default()
    }
}
