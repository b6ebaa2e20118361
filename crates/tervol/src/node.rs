//! `tervol controller`, `tervol server` and `tervol gateway`: from a configuration file to a running node.

mod config;
mod data_directory;

use std::net::{SocketAddr, ToSocketAddrs};
use std::ops::RangeInclusive;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tervol_controller::ControllerOptions;
use tervol_gateway::GatewayOptions;
use tervol_protocol::{BootId, DiskId};
use tervol_server::{ReplicationLimits, ServerOptions};
use tervol_storage::StoreOptions;
use tervol_transport::{Credentials, MetricsEndpoint, Network, NetworkOptions, Role};
use tokio::signal::unix::{SignalKind, signal};

pub use self::config::*;
use self::data_directory::claim_data_directory;
use crate::config_file::load_config;
use crate::logging::start_logging;

/// Takes 128 KiB of kernel memory.
const DESCRIPTOR_TABLE_SIZE: u64 = 1 << 14;

const FAILURE_TIMEOUTS: RangeInclusive<Duration> = Duration::from_millis(50)..=Duration::from_secs(600);

const DEFAULT_MEMORY_LIMIT: ByteSize = ByteSize::gib(1);
const MIN_MEMORY_LIMIT: ByteSize = ByteSize::mib(256);
const FIXED_MEMORY: ByteSize = ByteSize::mib(176);
const MIN_WAL_SIZE: ByteSize = ByteSize::mib(8);

pub async fn run_controller(config_path: &Path) -> Result<()> {
    let (config, directory) = load_config::<ControllerConfig>(config_path)?;
    let _log_guard = start_logging()?;
    let credentials = initialize_node(&directory.join(config.credentials), Role::Controller)?;
    let runtime_config = tervol_controller::runtime::RuntimeConfig {
        options: ControllerOptions {
            failure_timeout: resolve_failure_timeout(config.failure_timeout)?,
            replacement_delay: config.replacement_delay.unwrap_or(DEFAULT_REPLACEMENT_DELAY),
        },
        credentials,
        data_directory: directory.join(config.data_directory),
        listen_address: resolve_address(&config.listen_address)?,
        api_listen_address: resolve_address(&config.api_listen_address)?,
        metrics_address: config.metrics_address.as_deref().map(resolve_address).transpose()?,
        members: config.members,
    };
    validate_controllers(runtime_config.members.values().cloned().collect())?;
    claim_data_directory(&runtime_config.data_directory, runtime_config.credentials.get_identity())?;
    Ok(tervol_controller::runtime::run(runtime_config, watch_termination()?).await?)
}

pub async fn run_server(config_path: &Path) -> Result<()> {
    let (config, directory) = load_config::<ServerConfig>(config_path)?;
    let (store, limits) = resolve_storage_settings(&config)?;
    let _log_guard = start_logging()?;
    let credentials = initialize_node(&directory.join(config.credentials), Role::Server)?;
    let failure_timeout = resolve_failure_timeout(config.failure_timeout)?;
    let listen_address = resolve_address(&config.listen_address)?;
    ensure!(
        config.advertised_address.is_some() || !listen_address.ip().is_unspecified(),
        "advertised_address is required, because other nodes cannot dial listen_address={listen_address}"
    );
    let host = config.host.unwrap_or_else(|| rustix::system::uname().nodename().to_string_lossy().into());

    let options = ServerOptions {
        name: credentials.get_identity().name.clone(),
        address: validate_address(config.advertised_address.unwrap_or(config.listen_address))?,
        rack: config.rack.unwrap_or_else(|| host.clone()),
        host,
        boot_id: BootId(rand::random()),
        new_disk_id: DiskId(rand::random()),
        failure_timeout,
        store,
        limits,
        scrub: Default::default(),
    };
    let controller_addresses = validate_controllers(config.controllers)?;
    let data_directory = directory.join(config.data_directory);
    claim_data_directory(&data_directory, credentials.get_identity())?;
    let network = Network::start(NetworkOptions {
        credentials: credentials.clone(),
        listen_address: Some(listen_address),
        source_ip: None,
        controller_addresses,
        failure_timeout,
    });
    let mut network = network.await?;
    network.enable_polling(config.poll_duration.unwrap_or(DEFAULT_POLL_DURATION));
    network.enable_send_threads(config.send_threads);
    let metrics = start_metrics(config.metrics_address, "tervol_server").await?.with_credentials(credentials);
    let Err(error) = tervol_server::runtime::run_server(options, &data_directory, network, metrics).await;
    Err(error).with_context(|| format!("the server of data_directory={} stopped", data_directory.display()))
}

pub async fn run_gateway(config_path: &Path) -> Result<()> {
    let (config, directory) = load_config::<GatewayConfig>(config_path)?;
    let _log_guard = start_logging()?;
    let credentials = initialize_node(&directory.join(config.credentials), Role::Gateway)?;
    let failure_timeout = resolve_failure_timeout(config.failure_timeout)?;
    let name = credentials.get_identity().name.clone();
    let tls = config.tls_listen_address.as_deref().map(resolve_address).transpose()?.map(|listen_address| {
        tervol_gateway::runtime::TlsConfig {
            listen_address,
            credentials: credentials.clone(),
            clients: config.tls_clients,
            is_closed_by_reload: config.reload_closes_tls,
        }
    });
    let runtime_config = tervol_gateway::runtime::RuntimeConfig {
        options: GatewayOptions { name, boot_id: BootId(rand::random()), failure_timeout },
        socket_path: directory.join(config.socket_path),
        has_group_access: config.socket_group_access,
        tls,
        is_attach_forced: config.force_attach,
    };
    let controller_addresses = validate_controllers(config.controllers)?;
    config.metrics_address.as_deref().map(resolve_address).transpose()?;
    let Some(restarter) = tervol_gateway::runtime::Restarter::initialize(&runtime_config, credentials.clone())? else {
        return Ok(());
    };
    let network = Network::start(NetworkOptions {
        credentials: credentials.clone(),
        listen_address: None,
        source_ip: config.source_ip,
        controller_addresses,
        failure_timeout,
    });
    let mut network = network.await?;
    network.enable_polling(config.poll_duration.unwrap_or(DEFAULT_POLL_DURATION));
    network.enable_send_threads(config.send_threads);
    let mut metrics = start_metrics(config.metrics_address, "tervol_gateway").await?.with_credentials(credentials);
    let (counter_sender, counters) = tokio::sync::watch::channel(Default::default());
    tokio::task::spawn_local(async move {
        loop {
            metrics.receive_scrape().await.send_metrics(&*counters.borrow(), &());
        }
    });
    Ok(tervol_gateway::runtime::run(runtime_config, Some(restarter), network, counter_sender, watch_termination()?)
        .await?)
}

/// Handles SIGTERM, SIGINT and SIGHUP from now on. The returned future completes on the first of them.
pub fn watch_termination() -> Result<impl Future<Output = ()>> {
    let kinds = [SignalKind::terminate(), SignalKind::interrupt(), SignalKind::hangup()];
    let mut signals = kinds.map(signal).into_iter().collect::<Result<Vec<_>, _>>()?;
    Ok(async move { _ = futures::future::select_all(signals.iter_mut().map(|signal| Box::pin(signal.recv()))).await })
}

/// Raises the descriptor limit, loads the credentials and follows their file.
fn initialize_node(credentials_path: &Path, expected_role: Role) -> Result<Credentials> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, ?maximum, "cannot raise the file descriptor limit");
    }

    // Linux doubles the descriptor table on demand, and every thread that opens a file or a socket then waits about
    // 20 ms for an RCU grace period. A rebuild storm opens many. The table never shrinks.
    let highest_descriptor = maximum.map_or(DESCRIPTOR_TABLE_SIZE, |limit| limit.min(DESCRIPTOR_TABLE_SIZE)) - 1;
    if let Err(error) = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), highest_descriptor as i32) {
        tracing::debug!(%error, highest_descriptor, "cannot grow the file descriptor table");
    }

    let credentials = Credentials::load(credentials_path)?;
    let identity = credentials.get_identity();
    ensure!(
        identity.role == expected_role,
        "{} belongs to {identity}, not to a {expected_role}",
        credentials_path.display()
    );
    credentials.check_certificate(&credentials.get_certificate())?;
    credentials.watch_file(credentials_path.into())?;
    tracing::info!(version = env!("CARGO_PKG_VERSION"), "starting {identity}");
    Ok(credentials)
}

async fn start_metrics(address: Option<String>, prefix: &'static str) -> Result<MetricsEndpoint> {
    Ok(MetricsEndpoint::start(address.as_deref().map(resolve_address).transpose()?, prefix).await?)
}

fn resolve_address(address: &str) -> Result<SocketAddr> {
    let mut addresses = address.to_socket_addrs().with_context(|| format!("cannot resolve address={address:?}"))?;
    addresses.next().with_context(|| format!("address={address:?} resolves to no IP"))
}

/// Checks only the syntax, because a host name is resolved at every dial.
fn validate_address(address: String) -> Result<String> {
    let is_valid = address.rsplit_once(':').is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok());
    ensure!(is_valid, "address={address:?} is not of the form host:port");
    Ok(address)
}

pub fn validate_controllers(addresses: Vec<String>) -> Result<Vec<String>> {
    ensure!(!addresses.is_empty(), "controllers must list at least one address");
    addresses.into_iter().map(validate_address).collect()
}

fn resolve_failure_timeout(configured: Option<Duration>) -> Result<Duration> {
    let failure_timeout = configured.unwrap_or(DEFAULT_FAILURE_TIMEOUT);
    ensure!(
        FAILURE_TIMEOUTS.contains(&failure_timeout),
        "failure_timeout={failure_timeout:?} is outside {FAILURE_TIMEOUTS:?}"
    );
    Ok(failure_timeout)
}

pub fn parse_failure_timeout(text: &str) -> Result<Duration> {
    resolve_failure_timeout(Some(humantime::parse_duration(text)?))
}

/// Divides `memory_limit` among the store and the retained log. An eighth remains for the rest of the process, and
/// more below 1 GiB, because its code and I/O buffers do not shrink with the limit.
fn resolve_storage_settings(config: &ServerConfig) -> Result<(StoreOptions, ReplicationLimits)> {
    let memory_limit = validate_memory_limit(config.memory_limit.unwrap_or(DEFAULT_MEMORY_LIMIT))?;
    let shared_bytes = memory_limit.0.min(((memory_limit.0 - FIXED_MEMORY.0) / 4).saturating_mul(5));
    let mut store = StoreOptions::with_memory_limit(shared_bytes);
    store.wal_bytes = config.wal_size.map_or(Ok(store.wal_bytes), validate_wal_size)?;
    if let Some(cache_size) = config.metadata_cache_size {
        ensure!(
            cache_size.0 <= memory_limit.0 / 2,
            "metadata_cache_size={cache_size} exceeds half of memory_limit={memory_limit}"
        );
        store.cache_bytes = cache_size.0 as usize;
    }
    if let Some(delta_size) = config.metadata_delta_size {
        ensure!(
            delta_size.0 <= memory_limit.0 / 8,
            "metadata_delta_size={delta_size} exceeds an eighth of memory_limit={memory_limit}"
        );
        store.set_delta_bytes(delta_size.0);
    }
    store.min_redirect_bytes = config.redirect_threshold.map_or(store.min_redirect_bytes, |threshold| threshold.0);
    let (volume_retention_bytes, server_retention_bytes) = (shared_bytes / 16 * 3, shared_bytes / 16 * 5);
    Ok((store, ReplicationLimits { volume_retention_bytes, server_retention_bytes, ..ReplicationLimits::default() }))
}

fn validate_memory_limit(memory_limit: ByteSize) -> Result<ByteSize> {
    ensure!(
        memory_limit >= MIN_MEMORY_LIMIT,
        "memory_limit={memory_limit} is less than the minimum of {MIN_MEMORY_LIMIT}"
    );
    Ok(memory_limit)
}

pub fn parse_memory_limit(text: &str) -> Result<u64> {
    Ok(validate_memory_limit(text.parse().map_err(|error| anyhow!("{error}"))?)?.0)
}

/// Rounds down to whole MiB.
fn validate_wal_size(wal_size: ByteSize) -> Result<u64> {
    ensure!(wal_size >= MIN_WAL_SIZE, "wal_size={wal_size} is less than the minimum of {MIN_WAL_SIZE}");
    Ok(wal_size.0 - wal_size.0 % bytesize::MIB)
}

pub fn parse_wal_size(text: &str) -> Result<u64> {
    validate_wal_size(text.parse().map_err(|error| anyhow!("{error}"))?)
}
