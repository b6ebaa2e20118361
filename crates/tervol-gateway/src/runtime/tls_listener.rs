//! NBD over TCP. A client must start TLS, present `nbd-client` credentials, and be listed with the volumes it may use.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::error::Error;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use tervol_nbd::{ConnectionError, Export, OpenExport, await_starttls, cancel_at_hangup};
use tervol_protocol::GatewayId;
use tervol_transport::{CertificateInfo, Credentials, Role, serve_tcp_connections};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use super::RuntimeError;
use super::backend::{VolumeBackend, VolumeExport};
use super::export_filter::ExportFilter;
use super::tcp_liveness::{ClientTcpSocket, wait_for_acknowledgment_timeout};
use crate::TlsConnection;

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
    /// The directory of the file of `earlier_tokens`. It must survive a reboot.
    pub state_directory: std::path::PathBuf,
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
#[derive(Default)]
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
    pub async fn serve_connections(self, backend: Arc<VolumeBackend>, counter: ConnectionCounter) -> Infallible {
        let Some((listener, config)) = self.0 else { return std::future::pending().await };
        let acceptor = TlsAcceptor::from(Arc::new(config.credentials.build_nbd_server_config()));
        let mut sequence = 0;
        let serve_connection = |socket, address| {
            sequence += 1;
            let connection =
                serve_socket(socket, sequence, acceptor.clone(), config.clone(), backend.clone(), counter.clone());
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
    sequence: u64,
    acceptor: TlsAcceptor,
    config: Arc<TlsConfig>,
    backend: Arc<VolumeBackend>,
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
    let credentials_id = GatewayId::from_name(&peer.identity.name).0;
    let filter = ExportFilter::new(peer.identity.to_string(), patterns.cloned().unwrap_or_default());
    let backend = backend.bind_tls_peer(TlsConnection { credentials_id, sequence }, filter);
    let _active_peer = config.credentials.register_active_peer(&peer);
    let monitored_socket = Arc::new(ClientTcpSocket(stream.get_ref().0.as_fd().try_clone_to_owned()?));
    let serve_stream = async {
        let socket = stream.get_ref().0.as_fd().try_clone_to_owned()?;
        let result = cancel_at_hangup(socket, true, handshake.negotiate_export(&mut stream, &backend)).await;
        match result.transpose()?.flatten() {
            Some(export) => serve_on_shard(stream, monitored_socket.clone(), export).await,
            None => Ok(stream),
        }
    };
    let result: ConnectionResult<_> = tokio::select! {
        biased;
        error = config.credentials.wait_for_revocation(&peer) => Err(error.into()),
        result = serve_stream => result.map_err(Into::into),
        error = wait_for_acknowledgment_timeout(&monitored_socket) => Err(ConnectionError::from(error).into()),
    };
    drop(monitored_socket);
    // After a revocation, the client may return with later credentials. Any other failure looks like that of a connection which its
    // client has replaced.
    let is_revoked = || config.credentials.is_revoked(&peer);
    if result.is_err() && is_revoked() {
        backend.mark_connection_lost();
    }
    let close_stream = async {
        // The client may have closed its end already.
        let _ = timeout(CLOSE_TIMEOUT, result?.shutdown()).await;
        Ok(())
    };
    tokio::join!(biased; backend.finish_tls_client(is_revoked), close_stream).1
}

/// Returns the stream after the client's last request. Dropping the future closes the connection.
async fn serve_on_shard(
    mut stream: TlsStream<TcpStream>,
    monitored_socket: Arc<ClientTcpSocket>,
    export: OpenExport<VolumeExport>,
) -> Result<TlsStream<TcpStream>, ConnectionError> {
    let runtime = export.get_export().get_runtime();
    let serve_requests = async move {
        // The socket's events must reach this thread directly.
        let socket = stream.get_mut().0;
        *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
        export.serve_requests(&mut stream, Some(monitored_socket)).await.map(|()| stream)
    };
    let mut task = JoinSet::new();
    task.spawn_on(serve_requests, &runtime);
    task.join_next().await.expect("the set has a task").map_err(std::io::Error::from)?
}
