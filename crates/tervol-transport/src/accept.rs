//! The accept loop of every TCP port.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

/// `accept` fails repeatedly while the process has no free file descriptor.
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// A peer that has lost power closes nothing. This frees its connection, and what that holds, after about 30 s.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(10)).with_interval(Duration::from_secs(5)).with_retries(4);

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
            result = accept_socket(&listener), if connections.len() < max_connection_count => match result {
                Ok((socket, address)) => _ = connections.spawn(serve_connection(socket, address)),
                Err(error) => {
                    tracing::warn!(%error, listen_address = ?listener.local_addr().ok(), "cannot accept a connection");
                    tokio::time::sleep(RETRY_DELAY).await;
                }
            },
        }
    }
}

async fn accept_socket(listener: &TcpListener) -> std::io::Result<(TcpStream, SocketAddr)> {
    let (socket, address) = listener.accept().await?;
    SockRef::from(&socket).set_tcp_keepalive(&KEEPALIVE)?;
    Ok((socket, address))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn enable_keepalive_on_accepted_connections() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
        tokio::spawn(serve_tcp_connections(listener, 1, move |socket, _| {
            sender.send(SockRef::from(&socket).keepalive().unwrap()).unwrap();
            async {}
        }));
        assert_eq!(receiver.recv().await, Some(true));
    }
}
