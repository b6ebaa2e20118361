//! A node's connection to one controller.
//!
//! Each node keeps an authenticated connection to every controller, and a follower withholds its hello. A new leader
//! therefore reaches the whole fleet with one write per node, and without a TLS handshake.

use std::io;
use std::sync::Arc;

use tervol_protocol::{Lane, NodeId};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::handshake::{Connector, Established, HandshakeError};
use super::socket_options::configure_controller_socket;
use crate::network::shard::Endpoint;

/// Sends a connection to `connections` whenever the controller at `address` is the leader.
pub(crate) async fn maintain_connection(
    connector: Arc<Connector>,
    address: String,
    connections: mpsc::Sender<Established>,
) {
    let mut retry_delay = connector.timeouts.min_redial_delay;
    let mut is_logged = false;
    loop {
        let start_time = Instant::now();
        let serial = connector.credentials.get_certificate().serial;
        match wait_for_leader(&connector, &address).await {
            Ok(established) => {
                is_logged = false;
                let (close_guard, closed) = oneshot::channel();
                if connections.send(Established { close_guard: Some(close_guard), ..established }).await.is_err() {
                    return;
                }
                connector.leader_count.send_modify(|count| *count += 1);
                // After a rotation during the handshake, the leader must still see the new certificate to revoke the old one.
                tokio::select! {
                    _ = closed => {}
                    () = connector.credentials.wait_for_rotation(serial) => {}
                }
                connector.leader_count.send_modify(|count| *count -= 1);
            }
            Err(HandshakeError::Io(error)) if error.kind() != io::ErrorKind::InvalidData => {
                tracing::debug!(address, %error, "controller is unreachable");
            }
            Err(error) if !is_logged => {
                is_logged = true;
                tracing::warn!(address, %error, "cannot connect to a controller");
            }
            Err(_) => {}
        }
        if start_time.elapsed() > 2 * connector.timeouts.max_redial_delay {
            retry_delay = connector.timeouts.min_redial_delay;
        }
        sleep(retry_delay.mul_f64(rand::random_range(0.5..1.0))).await;
        retry_delay = (2 * retry_delay).min(connector.timeouts.max_redial_delay);
    }
}

async fn wait_for_leader(connector: &Connector, address: &str) -> Result<Established, HandshakeError> {
    let connect_timeout = connector.timeouts.handshake;
    let socket = timeout(connect_timeout, connector.connect_host(address)).await;
    let socket = socket.map_err(|_| HandshakeError::Timeout { timeout: connect_timeout })??;
    configure_controller_socket(&socket, &connector.timeouts, true)?;
    // No timeout applies from here on, because repeating the handshakes of an overloaded controller adds to its load.
    // TCP keepalive detects a dead one.
    let endpoint = Endpoint { peer: NodeId::Controller, shard_key: Default::default() };
    connector.exchange_hellos(socket, endpoint, Lane::Foreground).await
}
