//! Runs a [`ControllerCore`] on Raft, with the node listener and the HTTP API.

mod actor;
mod commit;
mod config;
mod context;
mod database;
mod driver;
mod duplicates;
mod election_backoff;
mod enrollment;
mod format;
mod history_exchange;
mod http_api;
mod http_server;
mod joining;
mod leader_transfer;
mod leader_watch;
mod leadership;
mod log_store;
mod members;
mod membership;
#[cfg(feature = "conversion")]
mod migration;
mod monitoring;
mod node_network;
mod peer_connections;
mod peers;
mod query_gate;
mod raft_rpc;
mod recovery;
mod revocation;
mod second_cluster;
mod shared_core;
mod snapshot_file;
mod startup_states;
mod state_machine;
mod stored_state;
mod survivor;
mod thread_pool;

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use futures::future::join_all;
use openraft::SnapshotPolicy;
use openraft::storage::RaftLogStorage;
use tervol_metrics::MetricsEndpoint;
use tervol_protocol::VersionRange;
use tervol_transport::{ClusterInfoFile, Network, NetworkOptions};
use tokio::net::TcpListener;

pub use self::config::{RuntimeConfig, RuntimeError};
use self::context::{Context, Raft};
use self::database::Database;
use self::enrollment::Enrollment;
pub use self::http_api::build_openapi;
use self::log_store::LogStore;
use self::members::Members;
#[cfg(feature = "conversion")]
pub use self::migration::convert_directory;
use self::node_network::NodeNetwork;
use self::peers::Peers;
use self::recovery::Recovery;
use self::shared_core::SharedCore;
use self::state_machine::StateMachine;
pub use self::survivor::read_surviving_state;
use self::thread_pool::ThreadPool;

/// A member that lags a snapshot by more entries receives the snapshot.
const RETAINED_ENTRY_COUNT: u64 = 256;
/// Applying an entry blocks one of them while the driver holds the core.
const RAFT_THREAD_COUNT: usize = 2;
/// A request blocks one of them while the driver holds the core, but does not wait for several turns of its loop.
const API_THREAD_COUNT: usize = 3;
const MAX_HANDSHAKE_THREAD_COUNT: usize = 4;

/// Runs one controller until `shutdown` completes or its storage fails.
pub async fn run(config: RuntimeConfig, shutdown: impl Future<Output = ()>) -> Result<(), RuntimeError> {
    let name = config.credentials.get_identity().name.clone();
    if !config.members.contains_key(&name) {
        return Err(RuntimeError::UnknownMember { name, members: config.members.into_keys().collect() });
    }
    let members = Arc::new(Members::new(&name, &config.members));
    let info_file = ClusterInfoFile::new(config.data_directory.clone(), config.credentials.get_identity(), &[]);
    // Opening the database would write to it.
    let peer_version = Peers::new(&config, members.clone(), None)?.query_cluster_version().await;
    let newer_version = peer_version.filter(|version| *version > VersionRange::get_supported().max);
    newer_version.map_or(Ok(()), |version| VersionRange::get_supported().validate_version(version))?;
    info_file.read_info().validate_version()?;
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
    second_cluster::validate_directory(&database)?;
    let stored = stored_state::load_stored_state(&config.data_directory, &database);
    let (stored, membership) = stored.map_err(|error| database.wrap_error(error))?;
    let enrollment = Enrollment::read_or_create(&database, &name, &config.members)?;
    members.set_membership(enrollment.build_membership());
    members.set_membership(membership);
    if enrollment.is_complete() && !members.are_all_named() {
        return Err(enrollment.build_mismatch_error(&name, &config.members));
    }
    enrollment.write_to(&database).await?;
    // Raft applies the log only once it has a quorum, which a revoked member must not complete.
    config.credentials.restore_revocations(stored.iter_revocations());
    startup_states::retain_startup_state(&database, stored).await.map_err(|error| database.wrap_error(error))?;
    let recovery = Recovery::load(&database, members.clone(), timeouts.unconfirmed_quorum)?;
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
    let (standby_nodes, node_versions) = (network.get_standby_nodes(), network.get_node_versions());
    info_file.start_saving(network.watch_cluster_info()).map_err(RuntimeError::Thread)?;
    let listen_ip = Some(config.listen_address.ip()).filter(|ip| *ip != address.ip());
    let network = NodeNetwork::start(&network_pool, network, timeouts.seal_report_period);
    let context = Arc::new(Context {
        has_volume_metrics: config.has_volume_metrics,
        name,
        credentials: config.credentials.clone(),
        timeouts,
        shared: Arc::new(SharedCore::new(config.options)),
        peers: Peers::new(&config, members.clone(), enrollment.find_group_id())?,
        members,
        standby_nodes,
        node_versions,
        listen_address: SocketAddr::new(
            listen_ip.unwrap_or(Ipv4Addr::UNSPECIFIED.into()),
            config.listen_address.port(),
        ),
        enrollment: enrollment.into(),
        recovery: recovery.into(),
        authority_report: Default::default(),
        first_cluster_leader: Default::default(),
        log_store: Default::default(),
        raft: Default::default(),
        is_voter: Default::default(),
        history: Default::default(),
        initial_log_index: Default::default(),
    });
    let router =
        http_api::build_router(context.clone()).merge(raft_rpc::build_router(&context)).with_state(context.clone());
    api_pool.spawn_task(http_server::serve_connections(listener, config.credentials.clone(), router));

    let result = tokio::select! {
        result = run_raft(&context, &config, &raft_pool, &database, network, metrics) => result,
        result = history_exchange::exchange_histories(&context, &database) => result,
        error = second_cluster::wait_for_first_cluster(&context, &database) => Err(error),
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
    let group_id = context.enrollment.lock().find_group_id();
    let state_machine = StateMachine::load(&config.data_directory, group_id, context.shared.clone())
        .map_err(|error| RuntimeError::Storage { path: config.data_directory.clone(), error })?;
    let raft_config = Arc::new(build_raft_config(&context.timeouts));
    // A pooled HTTP connection runs on the runtime that opened it, so Raft has a client of its own.
    let mut peers = Peers::new(config, context.members.clone(), group_id)?;
    peers.election_backoff = log_store.election_backoff.clone();
    let peers = Arc::new(peers);
    let raft = Raft::new(context.members.own_id, raft_config, peers, log_store, state_machine);
    let raft = raft_pool.run_task(raft).await.map_err(RuntimeError::from_raft)?;
    let raft = context.raft.get_or_init(|| raft);
    let driver = driver::drive_core(context, raft, network, metrics);
    let enable_elections = async {
        joining::enable_voting(context, database, raft).await?;
        history_exchange::wait_for_log(context, log_reader).await;
        raft.runtime_config().elect(true);
        Ok(tokio::join!(leader_watch::watch_peers(context, raft), leader_transfer::watch_standby_nodes(context, raft)))
    };
    let follow_membership = async {
        Ok(tokio::join!(membership::follow_membership(context, raft), membership::promote_learners(context, raft)))
    };
    let release_startup_states = async {
        _ = context.authority_report.subscribe().wait_for(Option::is_some).await;
        startup_states::release_startup_states(database).await.map_err(|error| database.wrap_error(error))
    };
    tokio::try_join!(
        enable_elections,
        driver,
        follow_membership,
        release_startup_states,
        trigger_snapshots(context, raft)
    )
    .map(|_| ())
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
    let is_restarted = joining::enroll_member(context, database).await?;
    let mut log_store = LogStore::load(database.clone()).map_err(|error| database.wrap_error(error))?;
    context.log_store.get_or_init(|| log_store.clone());
    if is_restarted && let Some(vote) = history_exchange::collect_histories(context, &mut log_store).await {
        log_store.save_vote(&vote).await.map_err(|error| database.wrap_error(error))?;
    }
    Ok(log_store)
}

fn build_raft_config(timeouts: &crate::Timeouts) -> openraft::Config {
    openraft::Config {
        heartbeat_interval: timeouts.raft_heartbeat_interval.as_millis().max(1) as u64,
        election_timeout_min: timeouts.min_raft_election.as_millis() as u64,
        election_timeout_max: timeouts.max_raft_election.as_millis() as u64,
        install_snapshot_timeout: peers::SNAPSHOT_TIMEOUT.as_millis() as u64,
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
