//! `tervol controller`, `tervol server` and `tervol gateway`: from a configuration file to a running node.

mod allocator;
mod config;
mod data_directory;
mod default_memory;
mod default_shards;
mod disks;
mod gateway_metrics;
pub mod ownership;
mod volume_metrics;

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::ops::RangeInclusive;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tervol_controller::ControllerOptions;
use tervol_gateway::GatewayOptions;
use tervol_metrics::MetricsEndpoint;
use tervol_protocol::{BootId, ClusterVersion, DiskId, MAX_SHARD_COUNT, ShardOptions, VersionRange};
use tervol_server::{ReplicationLimits, ServerOptions};
use tervol_storage::{DiskQuota, QuotaUnit, StoreOptions};
use tervol_transport::{ClusterInfoFile, Credentials, Network, NetworkOptions, PollingOptions, RevocationStore, Role};
use tokio::signal::unix::{SignalKind, signal};

use self::allocator::{limit_freed_memory, start_purge_thread};
use self::data_directory::{claim_data_directory, resolve_data_directory};
use crate::address::{resolve_address, validate_address, validate_controllers};
use crate::config_file::{load_config, resolve_path};
use crate::files::select_revocation_directory;
use crate::logging::start_logging;
use crate::signals::{STOP_SIGNALS, watch_signals};

pub use self::config::*;

/// Takes 128 KiB of kernel memory.
const DESCRIPTOR_TABLE_SIZE: u64 = 1 << 14;

/// For tests of mixed versions. If the named file exists, the node acts as a release with only the cluster version in it.
const VERSION_FILE_VARIABLE: &str = "TERVOL_TEST_VERSION_FILE";

const FAILURE_TIMEOUTS: RangeInclusive<Duration> = Duration::from_millis(50)..=Duration::from_secs(600);
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(10);

const DEFAULT_MEMORY_LIMIT: ByteSize = ByteSize::gib(1);
const MIN_MEMORY_LIMIT: ByteSize = ByteSize::mib(256);
const FIXED_MEMORY: ByteSize = ByteSize::mib(176);
/// A busy shard holds 30 to 50 MiB in I/O buffers and in the heaps of its threads, outside the shared budgets.
const MIN_MEMORY_PER_SHARD: ByteSize = ByteSize(tervol_server::runtime::MIN_SHARD_MEMORY_BYTES);
const MIN_WAL_SIZE: ByteSize = ByteSize::mib(8);

pub async fn run_controller(config_path: &Path) -> Result<()> {
    let (config, directory) = load_config::<ControllerConfig>(config_path)?;
    for name in config.members.keys() {
        ensure!(!name.ends_with("_address"), "{name} is listed as a controller: move that key above [members]");
    }
    let _log_guard = start_logging()?;
    let credentials = initialize_node(&resolve_path(directory, "credentials", &config.credentials)?, Role::Controller)?;
    let runtime_config = tervol_controller::runtime::RuntimeConfig {
        options: ControllerOptions {
            failure_timeout: resolve_failure_timeout(config.failure_timeout)?,
            replacement_delay: config.replacement_delay.unwrap_or(DEFAULT_REPLACEMENT_DELAY),
        },
        credentials,
        data_directory: resolve_data_directory(directory, &config.data_directory)?,
        listen_address: resolve_address(&config.listen_address)?,
        api_listen_address: resolve_address(&config.api_listen_address)?,
        metrics_address: config.metrics_address.as_deref().map(resolve_address).transpose()?,
        has_volume_metrics: config.volume_metrics,
        members: config.members,
    };
    validate_controllers(runtime_config.members.values().cloned().collect())?;
    claim_data_directory(&runtime_config.data_directory, runtime_config.credentials.get_identity())?;
    Ok(tervol_controller::runtime::run(runtime_config, watch_signals(&STOP_SIGNALS)?).await?)
}

pub async fn run_server(config_path: &Path) -> Result<()> {
    let (mut config, directory) = load_config::<ServerConfig>(config_path)?;
    let data_path = resolve_path(directory, "data_directory", &config.data_directory)?;
    let memory_limit = config.memory_limit.unwrap_or_else(|| choose_memory_limit(&config, &data_path));
    config.memory_limit = Some(memory_limit);
    let (mut store, limits) = resolve_storage_settings(&config)?;
    store.requires_converted_checksums = !data_path.join(tervol_storage::CONVERSION_MARKER_FILE).exists();
    let shards = resolve_shard_options(&config, &data_path)?;
    let disk_quotas = resolve_disk_quotas(&config)?;
    let affordable_shard_count = count_affordable_shards(&config)?;
    let _log_guard = start_logging()?;
    tracing::info!(%memory_limit, shard_count = shards.count, "starting the server");
    let credentials = initialize_node(&resolve_path(directory, "credentials", &config.credentials)?, Role::Server)?;
    let failure_timeout = resolve_failure_timeout(config.failure_timeout)?;
    let listen_address = resolve_address(&config.listen_address)?;
    ensure!(
        config.advertised_address.is_some() || !listen_address.ip().is_unspecified(),
        "advertised_address is required, because other nodes cannot dial listen_address={listen_address}"
    );
    let advertised_address = config.advertised_address.as_ref().and_then(|address| address.parse::<SocketAddr>().ok());
    if let Some(address) = advertised_address {
        ensure!(!address.ip().is_unspecified(), "other nodes cannot dial advertised_address={address}");
    }
    config.metrics_address.as_deref().map(resolve_address).transpose()?;
    let controller_addresses = validate_controllers(config.controllers)?;
    let kernel_boot_id = tervol_gateway::runtime::find_verified_boot_id().filter(|_| config.host.is_none());
    let host = config.host.unwrap_or_else(|| rustix::system::uname().nodename().to_string_lossy().into());

    let options = ServerOptions {
        name: credentials.get_identity().name.clone(),
        address: validate_address(config.advertised_address.unwrap_or(config.listen_address))?,
        rack: config.rack.unwrap_or_else(|| host.clone()),
        zone: config.zone.unwrap_or_default(),
        pool: config.pool.unwrap_or_default(),
        host,
        kernel_boot_id,
        boot_id: BootId(rand::random()),
        new_disk_id: DiskId(rand::random()),
        failure_timeout,
        store,
        limits,
        disk_quotas,
        scrub: Default::default(),
        shards,
    };
    let data_directory = resolve_data_directory(directory, &config.data_directory)?;
    let revocation_store = RevocationStore::open(credentials.clone(), data_directory.clone());
    let info_file = ClusterInfoFile::new(data_directory.clone(), credentials.get_identity(), &controller_addresses);
    let network = Network::start(NetworkOptions {
        credentials: credentials.clone(),
        listen_address: Some(listen_address),
        source_ip: None,
        controller_addresses,
        failure_timeout,
    });
    let mut network = network.await?;
    network.set_cluster_info(info_file.read_info());
    network.wait_for_admission().await?;
    let configure_network = move |network: &mut Network| {
        network.configure_shard_thread(resolve_polling_options(config.poll_duration, config.saturation_iops));
    };
    let metrics = start_metrics(config.metrics_address, "tervol_server")
        .await?
        .with_credentials(credentials.clone())
        .with_readiness_notification();
    claim_data_directory(&data_directory, credentials.get_identity())?;
    revocation_store.start_saving()?;
    info_file.start_saving(network.watch_cluster_info())?;
    let stop_signal = watch_signals(&STOP_SIGNALS)?;
    limit_freed_memory(&data_directory, shards.count, affordable_shard_count, memory_limit.0)?;
    tervol_server::runtime::run_server(
        options,
        &data_directory,
        memory_limit.0,
        network,
        configure_network,
        metrics,
        stop_signal,
    )
    .await
    .with_context(|| format!("the server of data_directory={} stopped", data_directory.display()))
}

pub async fn run_gateway(config_path: &Path) -> Result<()> {
    let (config, directory) = load_config::<GatewayConfig>(config_path)?;
    let _log_guard = start_logging()?;
    let credentials_path = resolve_path(directory, "credentials", &config.credentials)?;
    let credentials = initialize_node(&credentials_path, Role::Gateway)?;
    let failure_timeout = resolve_failure_timeout(config.failure_timeout)?;
    let name = credentials.get_identity().name.clone();
    // systemd sets the variable to the paths of the unit's `StateDirectory`.
    let state_directory = std::env::var_os("STATE_DIRECTORY").and_then(|paths| std::env::split_paths(&paths).next());
    let state_directory = state_directory.unwrap_or_else(|| select_revocation_directory(&credentials_path));
    let tls = config.tls_listen_address.as_deref().map(resolve_address).transpose()?.map(|listen_address| {
        tervol_gateway::runtime::TlsConfig {
            listen_address,
            credentials: credentials.clone(),
            clients: config.tls_clients,
            state_directory: state_directory.clone(),
        }
    });
    let memory_limit = validate_memory_limit(config.memory_limit.unwrap_or(DEFAULT_MEMORY_LIMIT))?;
    let socket_path = resolve_path(directory, "socket_path", &config.socket_path)?;
    let instance = tervol_protocol::GatewayInstance {
        installation_id: compute_installation_id(&socket_path)?,
        kernel_boot_id: tervol_gateway::runtime::get_kernel_boot_id(),
    };
    ensure!(
        !config.force_attach,
        "force_attach=true is no longer supported: remove it, and take volumes with `tervol volume attach --force`"
    );
    let batch_interval = config.batch_interval.unwrap_or_default();
    ensure!(
        batch_interval <= MAX_BATCH_INTERVAL,
        "batch_interval={batch_interval:?} must be at most {MAX_BATCH_INTERVAL:?}"
    );
    let runtime_config = tervol_gateway::runtime::RuntimeConfig {
        options: GatewayOptions { name, boot_id: BootId(rand::random()), instance, failure_timeout, batch_interval },
        socket_path,
        shard_count: resolve_gateway_shard_count(config.shard_count)?,
        polling: resolve_polling_options(config.poll_duration, config.saturation_iops),
        // The rest is for the connections' buffers, and for freed memory that the allocator has not yet returned.
        request_memory_bytes: (memory_limit.0 / 8 * 3) as usize,
        has_group_access: config.socket_group_access,
        is_user_isolated: config.socket_isolates_users,
        tls,
        is_tls_closed_by_reload: config.reload_closes_tls,
        metrics_address: config.metrics_address.as_deref().map(resolve_address).transpose()?,
        has_volume_metrics: config.volume_metrics,
    };
    let controller_addresses = validate_controllers(config.controllers)?;
    if let Some(source_ip) = config.source_ip {
        std::net::TcpListener::bind((source_ip, 0)).with_context(|| format!("cannot bind source_ip={source_ip}"))?;
    }
    let info_file = ClusterInfoFile::new(state_directory.clone(), credentials.get_identity(), &controller_addresses);
    let cluster_info = info_file.read_info();
    let revocation_store = RevocationStore::open(credentials.clone(), state_directory);
    let Some(restarter) = tervol_gateway::runtime::Restarter::initialize(&runtime_config, credentials.clone())? else {
        // This process only checks a reload, which must not replace a working program with one that is refused.
        return Ok(cluster_info.validate_version()?);
    };
    start_purge_thread(memory_limit.0)?;
    let network = Network::start(NetworkOptions {
        credentials: credentials.clone(),
        listen_address: None,
        source_ip: config.source_ip,
        controller_addresses,
        failure_timeout,
    });
    let mut network = network.await?;
    network.set_cluster_info(cluster_info);
    if !restarter.is_successor() {
        network.wait_for_admission().await?;
    }
    revocation_store.start_saving()?;
    info_file.start_saving(network.watch_cluster_info())?;
    let metrics = start_metrics(config.metrics_address, "tervol_gateway").await;
    let shards = tervol_gateway::runtime::Shards::start(&runtime_config).await.context("cannot start the shards")?;
    if let Some(metrics) = tervol_gateway::runtime::tolerate_error(restarter.is_successor(), metrics)? {
        let mut metrics = metrics.with_credentials(credentials);
        let shards = shards.clone();
        tokio::task::spawn_local(async move {
            loop {
                let scrape = metrics.receive_scrape().await;
                scrape.send_metrics_with_volumes(|node_metrics, volume_metrics| {
                    gateway_metrics::add_gateway_metrics(node_metrics, shards.sum_counters());
                    volume_metrics::add_volume_metrics(volume_metrics, &shards.list_volume_usage());
                });
            }
        });
    }
    Ok(tervol_gateway::runtime::run(runtime_config, Some(restarter), network, shards, watch_signals(&STOP_SIGNALS)?)
        .await?)
}

fn resolve_polling_options(poll_duration: Option<Duration>, saturation_iops: Option<NonZeroU32>) -> PollingOptions {
    PollingOptions { poll_duration: poll_duration.unwrap_or(DEFAULT_POLL_DURATION), saturation_iops }
}

/// An idle shard costs almost nothing, and the fewer volumes share one, the less their placement matters.
fn resolve_gateway_shard_count(configured: Option<usize>) -> Result<usize> {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let shard_count = configured.unwrap_or((core_count / 2).clamp(2, 8));
    let valid_counts = 1..=tervol_protocol::MAX_GATEWAY_SHARD_COUNT;
    ensure!(valid_counts.contains(&shard_count), "shard_count={shard_count} is outside {valid_counts:?}");
    Ok(shard_count)
}

/// Identifies a gateway's installation. At most one process can listen on one socket of one machine, so a process
/// with the same value has replaced the earlier one, or runs on a clone of the machine.
fn compute_installation_id(socket_path: &Path) -> Result<u64> {
    let socket_path = std::path::absolute(socket_path)?;
    let directory = socket_path.parent().unwrap_or(&socket_path).canonicalize();
    let directory = directory.with_context(|| format!("cannot listen on socket_path={socket_path:?}"))?;
    // A container may have no machine ID.
    let machine_id = std::fs::read_to_string("/etc/machine-id").unwrap_or_default();
    let host = rustix::system::uname().nodename().to_string_lossy().into_owned();
    let socket_path = directory.join(socket_path.file_name().unwrap_or_default());
    Ok(tervol_protocol::GatewayId::from_name(&format!("{} {host} {}", machine_id.trim(), socket_path.display())).0)
}

/// Keeps SIGHUP from ending the process, raises the descriptor limit, loads the credentials and follows their file.
fn initialize_node(credentials_path: &Path, expected_role: Role) -> Result<Credentials> {
    // The handler outlives the stream.
    drop(signal(SignalKind::hangup())?);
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

    if let Some(Ok(text)) = std::env::var_os(VERSION_FILE_VARIABLE).map(std::fs::read_to_string) {
        let version =
            text.trim().parse().with_context(|| format!("{VERSION_FILE_VARIABLE} has no number: {text:?}"))?;
        VersionRange::restrict_supported(ClusterVersion(version))?;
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

fn resolve_failure_timeout(configured: Option<Duration>) -> Result<Duration> {
    let failure_timeout = configured.unwrap_or(DEFAULT_FAILURE_TIMEOUT);
    ensure!(
        FAILURE_TIMEOUTS.contains(&failure_timeout),
        "failure_timeout={failure_timeout:?} is outside {FAILURE_TIMEOUTS:?}"
    );
    Ok(failure_timeout)
}

pub fn parse_failure_timeout(text: &str) -> Result<Duration> {
    resolve_failure_timeout(Some(crate::duration::parse_duration(text)?))
}

fn resolve_disk_quotas(config: &ServerConfig) -> Result<Vec<DiskQuota>> {
    let mut quotas = Vec::new();
    if let Some(bandwidth) = config.disk_bandwidth {
        ensure!(bandwidth >= ByteSize::mb(10), "disk_bandwidth={bandwidth} is below 10 MB per second");
        quotas.push(DiskQuota { direction: None, unit: QuotaUnit::Bytes, rate: bandwidth.0 });
    }
    if let Some(rate) = config.disk_iops {
        ensure!(rate >= 100, "disk_iops={rate} is below 100");
        quotas.push(DiskQuota { direction: None, unit: QuotaUnit::Requests, rate });
    }
    Ok(quotas)
}

/// A small control group lowers the default only as far as the other settings allow.
fn choose_memory_limit(config: &ServerConfig, data_directory: &Path) -> ByteSize {
    let required_bytes = [
        config.metadata_cache_size.map(|size| size.0.saturating_mul(2)),
        config.metadata_delta_size.map(|size| size.0.saturating_mul(8)),
        config.shard_count.map(|count| (count as u64).saturating_mul(MIN_MEMORY_PER_SHARD.0)),
    ];
    let min_bytes = required_bytes.into_iter().flatten().fold(MIN_MEMORY_LIMIT.0, u64::max);
    let limit_bytes = default_memory::Machine::read(data_directory).compute_memory_limit();
    ByteSize(limit_bytes.max(min_bytes.min(default_memory::BASE_BYTES)))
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
    let volume_retention_bytes = shared_bytes / 16 * 3;
    let server_retention_bytes = shared_bytes / 16 * 5;
    let hedged_read_percent = config.hedged_read_percent.unwrap_or(ReplicationLimits::default().hedged_read_percent);
    ensure!(hedged_read_percent <= 100, "hedged_read_percent={hedged_read_percent} exceeds 100");
    Ok((
        store,
        ReplicationLimits {
            volume_retention_bytes,
            server_retention_bytes,
            hedged_read_percent,
            skips_old_blocks: config.catch_up_skips_old_blocks.unwrap_or_default(),
            max_backlog_bytes: config
                .max_backlog_size
                .map_or(ReplicationLimits::default().max_backlog_bytes, |size| size.0),
            ..ReplicationLimits::default()
        },
    ))
}

fn count_affordable_shards(config: &ServerConfig) -> Result<usize> {
    Ok((validate_memory_limit(config.memory_limit.unwrap_or(DEFAULT_MEMORY_LIMIT))?.0 / MIN_MEMORY_LIMIT.0) as usize)
}

/// Each shard has its own I/O buffers, so the default count also depends on `memory_limit`.
fn resolve_shard_options(config: &ServerConfig, data_directory: &Path) -> Result<ShardOptions> {
    let server_count = default_shards::estimate_server_count(data_directory);
    let memory_limit = config.memory_limit.unwrap_or(DEFAULT_MEMORY_LIMIT);
    let affordable_count = count_affordable_shards(config)?;
    let default_count = default_shards::Cores::read().count_shards(server_count).min(affordable_count);
    let count = validate_shard_count(config.shard_count.unwrap_or(default_count))?;
    let required_memory = ByteSize(count as u64 * MIN_MEMORY_PER_SHARD.0);
    ensure!(
        required_memory <= memory_limit,
        "shard_count={count} needs a memory_limit of at least {required_memory}, but memory_limit={memory_limit}"
    );
    Ok(ShardOptions {
        count,
        min_replica_count: config.min_shard_replicas.unwrap_or(ShardOptions::default().min_replica_count),
    })
}

/// Returns the `shard_count` of `server_count` servers that share one disk, if their default would be too high.
pub fn limit_local_shard_count(server_count: usize, memory_bytes: Option<u64>) -> Option<usize> {
    let cores = default_shards::Cores::read();
    let affordable_count = (memory_bytes.unwrap_or(DEFAULT_MEMORY_LIMIT.0) / MIN_MEMORY_LIMIT.0) as usize;
    Some(cores.count_local_shards(server_count)).filter(|count| *count < cores.count_shards(1).min(affordable_count))
}

fn validate_shard_count(count: usize) -> Result<usize> {
    ensure!((1..=MAX_SHARD_COUNT).contains(&count), "shard_count={count} is outside 1..={MAX_SHARD_COUNT}");
    Ok(count)
}

pub fn parse_shard_count(text: &str) -> Result<usize> {
    validate_shard_count(text.parse()?)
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

pub fn parse_backlog_size(text: &str) -> Result<u64> {
    Ok(text.parse::<ByteSize>().map_err(|error| anyhow!("{error}"))?.0)
}

/// Rounds down to whole MiB.
fn validate_wal_size(wal_size: ByteSize) -> Result<u64> {
    ensure!(wal_size >= MIN_WAL_SIZE, "wal_size={wal_size} is less than the minimum of {MIN_WAL_SIZE}");
    Ok(wal_size.0 - wal_size.0 % bytesize::MIB)
}

pub fn parse_wal_size(text: &str) -> Result<u64> {
    validate_wal_size(text.parse().map_err(|error| anyhow!("{error}"))?)
}
