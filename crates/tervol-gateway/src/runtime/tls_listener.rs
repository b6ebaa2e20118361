//! NBD over TCP. A client must start TLS, present `nbd-client` credentials, and be listed with the volumes it may use.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::error::Error;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tervol_nbd::{Backend, Bitmap, ExportError, await_starttls, serve_secured_connection};
use tervol_protocol::{GatewayId, SNAPSHOT_SEPARATOR, matches_volume_pattern};
use tervol_transport::{CertificateInfo, Credentials, Role, serve_tcp_connections};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use super::RuntimeError;
use crate::format_locked_name;

const MAX_CONNECTION_COUNT: usize = 1024;
/// Bounds how long a peer without credentials occupies a connection.
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(10);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct TlsConfig {
    pub listen_address: SocketAddr,
    pub credentials: Credentials,
    /// The volume patterns of each client, by the name in its credentials. The gateway's own grants apply as well.
    pub clients: BTreeMap<String, Vec<String>>,
    /// Whether a graceful restart closes the connections, instead of being refused. It cannot pass on TLS state.
    pub is_closed_by_reload: bool,
}

/// Counts the open connections of configured clients. Each holds a weak reference.
#[derive(Clone, Default)]
pub(super) struct ConnectionCounter(Arc<()>);

impl ConnectionCounter {
    pub fn get_count(&self) -> usize {
        Arc::weak_count(&self.0)
    }

    fn register_connection(&self) -> std::sync::Weak<()> {
        Arc::downgrade(&self.0)
    }
}

/// Without a configuration, it listens on nothing.
pub(super) struct TlsListener(Option<(TcpListener, Arc<TlsConfig>)>);

impl TlsListener {
    pub async fn bind(config: Option<TlsConfig>) -> Result<Self, RuntimeError> {
        let Some(config) = config else { return Ok(Self(None)) };
        let address = config.listen_address;
        let socket = TcpListener::bind(address).await.map_err(|error| RuntimeError::ListenTls { address, error })?;
        tracing::info!(%address, "serving NBD over TLS");
        Ok(Self(Some((socket, Arc::new(config)))))
    }

    /// Dropping the future closes all connections.
    pub async fn serve_connections(self, backend: Arc<impl Backend>, counter: ConnectionCounter) -> Infallible {
        let Some((listener, config)) = self.0 else { return std::future::pending().await };
        let acceptor = TlsAcceptor::from(Arc::new(config.credentials.build_server_config()));
        let serve_connection = |socket, address| {
            let connection = serve_socket(socket, acceptor.clone(), config.clone(), backend.clone(), counter.clone());
            async move {
                connection.await.unwrap_or_else(|error| tracing::warn!(%address, error, "closed an NBD connection"))
            }
        };
        serve_tcp_connections(listener, MAX_CONNECTION_COUNT, serve_connection).await
    }
}

type ConnectionResult<T> = Result<T, Box<dyn Error + Send + Sync>>;

async fn serve_socket(
    mut socket: TcpStream,
    acceptor: TlsAcceptor,
    config: Arc<TlsConfig>,
    backend: Arc<impl Backend>,
    counter: ConnectionCounter,
) -> ConnectionResult<()> {
    socket.set_nodelay(true)?;
    let authentication = async {
        let Some(handshake) = await_starttls(&mut socket).await? else { return ConnectionResult::Ok(None) };
        Ok(Some((handshake, acceptor.accept(socket).await?)))
    };
    let Some((handshake, mut stream)) = timeout(AUTHENTICATION_TIMEOUT, authentication).await?? else { return Ok(()) };
    let peer = CertificateInfo::from_peer(stream.get_ref().1).ok_or("the client's certificate has no identity")?;
    let patterns = config.clients.get(&peer.identity.name).filter(|_| peer.identity.role == Role::NbdClient);
    if patterns.is_none() {
        tracing::warn!(client = %peer.identity, "refusing all exports to a client that is not a configured nbd-client");
    }
    let _registration = patterns.map(|_| counter.register_connection());
    let backend = RestrictedBackend {
        backend,
        lock_token: GatewayId::from_name(&peer.identity.name).0,
        client: peer.identity.to_string(),
        patterns: patterns.cloned().unwrap_or_default(),
    };
    tokio::select! {
        biased;
        error = config.credentials.wait_for_refusal(&peer) => return Err(error.into()),
        result = serve_secured_connection(&mut stream, handshake, &backend) => result?,
    }
    // The client may have closed its end already.
    let _ = timeout(CLOSE_TIMEOUT, stream.shutdown()).await;
    Ok(())
}

/// The exports that one client may see.
struct RestrictedBackend<B> {
    backend: Arc<B>,
    client: String,
    /// A hash of the client's name. Clients run on different machines, so they exclude each other as gateways do.
    lock_token: u64,
    patterns: Vec<String>,
}

impl<B> RestrictedBackend<B> {
    /// The export of a snapshot, `volume@snapshot`, follows its volume.
    fn check_export(&self, name: &str) -> Result<(), ExportError> {
        let volume_name = name.split_once(SNAPSHOT_SEPARATOR).map_or(name, |(volume_name, _)| volume_name);
        if self.patterns.iter().any(|pattern| matches_volume_pattern(pattern, volume_name)) {
            return Ok(());
        }
        Err(ExportError::Refused { reason: format!("{} may not use export {name:?} on this gateway", self.client) })
    }
}

impl<B: Backend> Backend for RestrictedBackend<B> {
    type Export = B::Export;

    async fn list_exports(&self) -> Result<Vec<String>, ExportError> {
        if self.patterns.is_empty() {
            return Err(ExportError::Refused { reason: format!("{} may not use this gateway", self.client) });
        }
        let mut names = self.backend.list_exports().await?;
        names.retain(|name| self.check_export(name).is_ok());
        Ok(names)
    }

    fn is_read_only(&self, name: &str) -> bool {
        self.backend.is_read_only(name)
    }

    async fn list_bitmaps(&self, name: &str) -> Result<Vec<Bitmap>, ExportError> {
        self.check_export(name)?;
        self.backend.list_bitmaps(name).await
    }

    async fn describe_export(&self, name: &str) -> Result<u64, ExportError> {
        self.check_export(name)?;
        self.backend.describe_export(name).await
    }

    async fn open_export(&self, name: &str) -> Result<B::Export, ExportError> {
        self.check_export(name)?;
        if self.is_read_only(name) {
            return self.backend.open_export(name).await;
        }
        self.backend.open_export(&format_locked_name(name, self.lock_token)).await
    }
}
