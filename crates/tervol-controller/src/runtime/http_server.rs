//! HTTP over mutual TLS. Each request carries the peer's [`tervol_transport::Identity`] and certificate as extensions.

use std::time::Duration;

use axum::{Extension, Router};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tervol_transport::{CertificateInfo, Credentials, serve_tcp_connections};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a request may still run after its connection has been closed for further ones.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_CONNECTION_COUNT: usize = 4096;

/// Dropping the future closes all connections.
pub(super) async fn serve_connections(listener: TcpListener, credentials: Credentials, router: Router) {
    let acceptor = TlsAcceptor::from(std::sync::Arc::new(credentials.build_server_config()));
    let serve_socket = |stream, address| {
        let connection = serve_connection(stream, acceptor.clone(), credentials.clone(), router.clone());
        async move {
            if let Err(error) = connection.await {
                tracing::debug!(%address, error, "API connection failed");
            }
        }
    };
    match serve_tcp_connections(listener, MAX_CONNECTION_COUNT, serve_socket).await {}
}

async fn serve_connection(
    stream: TcpStream,
    acceptor: TlsAcceptor,
    credentials: Credentials,
    router: Router,
) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
    stream.set_nodelay(true)?;
    let own_serial = credentials.get_certificate().serial;
    let stream = tokio::time::timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await??;
    let peer = CertificateInfo::from_peer(stream.get_ref().1).ok_or("the client certificate has no identity")?;
    let service = TowerToHyperService::new(router.layer((Extension(peer.identity.clone()), Extension(peer.clone()))));
    // Without `half_close`, the client's disconnection would cancel its request, possibly between two commits.
    let mut connection = std::pin::pin!(
        hyper::server::conn::http1::Builder::new().half_close(true).serve_connection(TokioIo::new(stream), service)
    );
    tokio::select! {
        biased;
        error = credentials.wait_for_refusal(&peer) => tracing::info!(%error, "closing an API connection"),
        // The next handshake shows the leader the new certificate, so that it revokes the old one.
        () = credentials.wait_for_rotation(own_serial) => {}
        result = &mut connection => return Ok(result?),
    }
    connection.as_mut().graceful_shutdown();
    Ok(tokio::time::timeout(DRAIN_TIMEOUT, connection).await??)
}
