//! A node's connection to one controller.
//!
//! Each node keeps an authenticated connection to every controller, and a follower withholds its hello. A new leader
//! therefore reaches the whole fleet with one write per node, and without a TLS handshake.

use std::io;
use std::sync::Arc;

use tervol_protocol::{Lane, NodeId};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use crate::handshake::{Endpoint, Established, HandshakeError};

/// Sends a connection to `connections` whenever the controller at `address` is the leader.
pub(crate) async fn maintain_connection(
    endpoint: Arc<Endpoint>,
    address: String,
    connections: mpsc::Sender<Established>,
) {
    let mut retry_delay = endpoint.get_redial_delay();
    let mut is_logged = false;
    loop {
        let start_time = Instant::now();
        match wait_for_leader(&endpoint, &address).await {
            Ok(established) => {
                is_logged = false;
                let (close_guard, closed) = oneshot::channel();
                if connections.send(Established { close_guard: Some(close_guard), ..established }).await.is_err() {
                    return;
                }
                let _ = closed.await;
            }
            Err(HandshakeError::Io(error)) if error.kind() != io::ErrorKind::InvalidData => {
                tracing::debug!(address, %error, "controller is unreachable");
            }
            Err(error) if !std::mem::replace(&mut is_logged, true) => {
                tracing::warn!(address, %error, "cannot connect to a controller");
            }
            Err(_) => {}
        }
        if start_time.elapsed() > endpoint.failure_timeout {
            retry_delay = endpoint.get_redial_delay();
        }
        sleep(retry_delay.mul_f64(rand::random_range(0.5..1.0))).await;
        retry_delay = (2 * retry_delay).min(endpoint.failure_timeout / 2);
    }
}

async fn wait_for_leader(endpoint: &Endpoint, address: &str) -> Result<Established, HandshakeError> {
    let connect_timeout = endpoint.get_handshake_timeout();
    let socket = timeout(connect_timeout, endpoint.connect_host(address)).await;
    let socket = socket.map_err(|_| HandshakeError::Timeout { timeout: connect_timeout })??;
    endpoint.configure_controller_socket(&socket)?;
    // No timeout applies from here on, because repeating the handshakes of an overloaded controller adds to its load.
    // TCP keepalive detects a dead one.
    endpoint.exchange_hellos(socket, NodeId::Controller, Lane::Foreground).await
}
