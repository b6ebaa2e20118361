//! Runs a [`GatewayCore`] between an NBD socket and the cluster network.
//!
//! One task per NBD connection submits requests to the core, and the driver task does the core's network I/O and
//! timers. On a `current_thread` runtime, a wake-up between them is a push onto the run queue.

mod backend;
mod driver;
mod restart;
mod tls_listener;

use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::sync::Arc;

use tervol_nbd::{ListenError, Listener, Server};
use tervol_transport::Network;
use tokio::sync::watch;
use tokio::task::{JoinError, JoinSet};

use self::backend::VolumeBackend;
use self::driver::{SharedCore, drive_core};
pub use self::restart::{RestartError, Restarter};
pub use self::tls_listener::TlsConfig;
use self::tls_listener::TlsListener;
use crate::{Counters, GatewayCore, GatewayOptions};

#[derive(Clone, Debug)]
pub struct RuntimeConfig {
    pub options: GatewayOptions,
    /// The NBD socket. Export names are volume names.
    pub socket_path: PathBuf,
    /// Whether the socket's group may connect, besides its owner.
    pub has_group_access: bool,
    pub tls: Option<TlsConfig>,
    /// Whether a connection fences another gateway that holds its volume, instead of being refused.
    pub is_attach_forced: bool,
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

/// Serves NBD until `shutdown` completes. Then closes all connections, and waits up to two failure timeouts for
/// requests to drain and volumes to detach. `counters` is kept current without notifying its receivers.
pub async fn run(
    config: RuntimeConfig,
    mut restarter: Option<Restarter>,
    network: Network,
    counters: watch::Sender<Counters>,
    shutdown: impl Future<Output = ()>,
) -> Result<(), RuntimeError> {
    let drain_timeout = config.options.failure_timeout * 2;
    let shared = Arc::new(SharedCore::new(GatewayCore::new(config.options)));
    let backend = Arc::new(VolumeBackend { shared: shared.clone(), is_attach_forced: config.is_attach_forced });
    let mut server = match restarter.as_mut().map(|restarter| restarter.restore_server(&backend)).transpose()?.flatten()
    {
        Some(server) => server,
        None => Server::new(Listener::bind(&config.socket_path).await?, backend.clone(), Vec::new()),
    };
    let permissions = std::fs::Permissions::from_mode(if config.has_group_access { 0o660 } else { 0o600 });
    std::fs::set_permissions(&config.socket_path, permissions)
        .map_err(|error| ListenError::Io { path: config.socket_path.clone(), error })?;
    let tls_listener = TlsListener::bind(config.tls).await?;
    tracing::info!(socket_path = ?config.socket_path, "serving NBD");
    // Waking a spawned task needs no system call, unlike waking the future that the runtime blocks on.
    let mut driver = JoinSet::new();
    driver.spawn(drive_core(shared.clone(), network, counters));
    let tls_connections = restarter.as_ref().map(|restarter| restarter.tls_connections.clone()).unwrap_or_default();
    let serve_connections = async {
        match restarter {
            Some(restarter) => restarter.serve_connections(server, &shared).await,
            None => server.serve_connections().await,
        }
    };
    tokio::select! {
        () = shutdown => {}
        never = tls_listener.serve_connections(backend.clone(), tls_connections) => match never {},
        never = serve_connections => match never {},
        Some(result) = driver.join_next() => result?,
    }
    shared.update_state(|state| state.is_stopping = true);
    match tokio::time::timeout(drain_timeout, driver.join_next()).await {
        Ok(result) => _ = result.transpose()?,
        Err(_) => tracing::warn!(?drain_timeout, "stopping while volumes may still be attached"),
    }
    Ok(())
}
