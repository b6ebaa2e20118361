//! The accept loop of the ports that serve each connection in its own task.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

/// `accept` fails repeatedly while the process has no free file descriptor.
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Connections beyond `max_connection_count` wait in the listen backlog. Dropping the future closes all connections.
pub async fn serve_tcp_connections<Connection: Future<Output = ()> + Send + 'static>(
    listener: TcpListener,
    max_connection_count: usize,
    mut serve_connection: impl FnMut(TcpStream, SocketAddr) -> Connection,
) -> Infallible {
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            Some(_) = connections.join_next() => {}
            result = listener.accept(), if connections.len() < max_connection_count => match result {
                Ok((socket, address)) => _ = connections.spawn(serve_connection(socket, address)),
                Err(error) => {
                    tracing::warn!(%error, listen_address = ?listener.local_addr().ok(), "cannot accept a connection");
                    tokio::time::sleep(RETRY_DELAY).await;
                }
            },
        }
    }
}
