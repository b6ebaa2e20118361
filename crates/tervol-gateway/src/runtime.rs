//! Runs a gateway's shards between its clients and the cluster network.
//!
//! The calling thread accepts connections, performs their handshakes and talks to the controller. A connection then
//! moves to the thread of its volume's shard. There its task submits requests to the core, and the driver task does the
//! core's network I/O and timers. A wake-up between those two is a push onto the run queue.

mod backend;
mod controller_link;
mod driver;
mod earlier_tokens;
mod export_filter;
mod ledger_file;
mod processes;
mod reporter;
mod restart;
mod servers;
mod shards;
mod state_file;
mod tcp_liveness;
mod tls_listener;
mod usage;

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tervol_nbd::ListenError;
use tervol_transport::Network;
use tokio::sync::mpsc;
use tokio::task::{JoinError, JoinSet};

use self::backend::VolumeBackend;
use self::controller_link::{CONTROL_QUEUE_CAPACITY, relay_messages};
use self::earlier_tokens::EarlierTokens;
use self::ledger_file::LedgerFile;
pub use self::processes::{find_verified_boot_id, get_kernel_boot_id};
pub use self::restart::{RestartError, Restarter, tolerate_error};
use self::servers::Servers;
pub use self::shards::Shards;
pub use self::tls_listener::TlsConfig;
use self::tls_listener::TlsListener;
pub use self::usage::{RequestTotal, VolumeUsage};
use crate::GatewayOptions;

#[derive(Clone, Debug)]
pub struct RuntimeConfig {
    pub options: GatewayOptions,
    /// From 1 to `MAX_GATEWAY_SHARD_COUNT`.
    pub shard_count: usize,
    /// For each shard's network.
    pub polling: tervol_transport::PollingOptions,
    /// Limit on the data of all unanswered requests. At least 64 MiB.
    pub request_memory_bytes: usize,
    /// The NBD socket. Export names are volume names.
    pub socket_path: PathBuf,
    /// Whether the socket's group may connect, besides its owner.
    pub has_group_access: bool,
    /// Whether a user on the socket reaches only the volumes that are named after it.
    pub is_user_isolated: bool,
    pub tls: Option<TlsConfig>,
    /// Whether a graceful restart closes the connections over TLS, instead of being refused. It cannot pass on TLS state.
    pub is_tls_closed_by_reload: bool,
    /// The caller listens on it. A graceful restart checks that the successor can.
    pub metrics_address: Option<std::net::SocketAddr>,
    /// Whether [`Shards::list_volume_usage`] has any volume.
    pub has_volume_metrics: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum RuntimeError {
    #[error(transparent)]
    Listen(#[from] ListenError),
    #[error("cannot take over from the previous process: {0}")]
    Restart(#[from] RestartError),
    #[error("cannot listen on tls_listen_address={address}: {error}")]
    ListenTls { address: std::net::SocketAddr, error: std::io::Error },
    #[error("the gateway's driver task failed: {0}")]
    Driver(#[from] JoinError),
}

/// Serves clients until `shutdown` completes. Then closes all connections, and waits up to two failure timeouts for
/// volumes without clients to detach. `network` carries only the messages of the controller.
pub async fn run(
    config: RuntimeConfig,
    mut restarter: Option<Restarter>,
    network: Network,
    shards: Arc<Shards>,
    shutdown: impl Future<Output = ()>,
) -> Result<(), RuntimeError> {
    let drain_timeout = config.options.failure_timeout * 2;
    let gateway_id = tervol_protocol::GatewayId::from_name(&config.options.name);
    let earlier_tokens = (config.tls.as_ref())
        .map(|tls| EarlierTokens::load(tls.state_directory.join(format!("readers.{:016x}", gateway_id.0))));
    let inherited_entries = restarter.as_ref().map(Restarter::list_reader_entries).unwrap_or_default();
    let ledger_file = LedgerFile::load(&config.socket_path, inherited_entries);
    let backend =
        Arc::new(VolumeBackend::new(shards.clone(), ledger_file.clone(), earlier_tokens, config.is_user_isolated));
    let is_successor = restarter.as_ref().is_some_and(Restarter::is_successor);
    let restored_servers =
        restarter.as_mut().map_or(Ok(None), |restarter| restarter.restore_servers(&config, &backend));
    let mut servers = match restored_servers? {
        Some(servers) => servers,
        None => Servers::start(&config, &backend).await?,
    };
    let result = set_socket_mode(&config.socket_path, config.has_group_access);
    tolerate_error(is_successor, result.map_err(|error| ListenError::Io { path: config.socket_path.clone(), error }))?;
    let tls_listener = tolerate_error(is_successor, TlsListener::bind(config.tls.clone()).await)?.unwrap_or_default();
    tracing::info!(socket_path = ?config.socket_path, shard_count = config.shard_count, "serving NBD");
    // A graceful restart keeps the PID and NOTIFY_SOCKET, so the service stays ready throughout.
    let result = sd_notify::notify(&[sd_notify::NotifyState::Ready]);
    result.unwrap_or_else(|error| tracing::warn!(%error, "cannot send READY=1 to NOTIFY_SOCKET"));
    let (control_sender, control_receiver) = mpsc::channel(CONTROL_QUEUE_CAPACITY);
    let mut drivers = shards.start_drivers(&config, &network, &control_sender);
    let mut controller_link = JoinSet::new();
    let (list_sender, list_receiver) = mpsc::channel(1);
    controller_link.spawn(relay_messages(network, control_receiver, list_sender, shards.clone()));
    controller_link.spawn(ledger_file.synchronize_clients());
    let reporter = reporter::Reporter::new(config.options.clone(), control_sender, list_receiver);
    controller_link.spawn(reporter.send_reports(shards.clone()));
    let tls_connections = restarter.as_ref().map(|restarter| restarter.tls_connections.clone()).unwrap_or_default();
    let serve_connections = async {
        match restarter {
            Some(restarter) => restarter.serve_connections(servers, &backend).await,
            None => servers.serve_connections().await,
        }
    };
    tokio::select! {
        // The clients are abandoned before the other branches drop their connections.
        () = async {
            shutdown.await;
            shards.abandon_clients();
        } => {}
        never = tls_listener.serve_connections(backend.clone(), tls_connections) => match never {},
        never = serve_connections => match never {},
        Some(result) = drivers.join_next() => result?,
        Some(result) = controller_link.join_next() => result?,
    }
    let join_drivers = async {
        while let Some(result) = drivers.join_next().await {
            result?;
        }
        Ok::<_, JoinError>(())
    };
    match tokio::time::timeout(drain_timeout, join_drivers).await {
        Ok(result) => result?,
        Err(_) => tracing::warn!(?drain_timeout, "stopping while volumes may still be attached"),
    }
    Ok(())
}

fn set_socket_mode(path: &Path, has_group_access: bool) -> std::io::Result<()> {
    std::fs::set_permissions(path, std::fs::Permissions::from_mode(if has_group_access { 0o660 } else { 0o600 }))
}
