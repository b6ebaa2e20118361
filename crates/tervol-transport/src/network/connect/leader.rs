//! A node's connection to one controller.
//!
//! Each node keeps an authenticated connection to every controller, and a follower withholds its hello. A new leader
//! therefore reaches the whole fleet with one write per node, and without a TLS handshake.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tervol_protocol::{ClusterInfo, Lane, NodeId, UnsupportedVersion, VersionRange};
use tokio::sync::{Mutex, OwnedMutexGuard, mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::handshake::{Connector, Established, HandshakeError};
use super::hello::HelloError;
use super::socket_options::configure_controller_socket;
use crate::network::shard::Endpoint;

/// How long a starting node waits for a leader, if it supports the version that its cluster last had, and if it does not.
const ADMISSION_TIMEOUTS: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(2)];

/// By name and serial. Two addresses can reach one controller, and their connections would replace each other.
type ControllerLocks = Mutex<BTreeMap<(String, u64), Arc<Mutex<()>>>>;

impl Connector {
    pub fn merge_cluster_info(&self, update: ClusterInfo) -> bool {
        self.cluster_info.send_if_modified(|info| info.merge_update(update))
    }

    /// Returns false if no leader has answered in time.
    pub async fn wait_for_admission(&self) -> Result<bool, UnsupportedVersion> {
        let result = self.cluster_info.borrow().validate_version();
        let mut leader_count = self.leader_count.subscribe();
        match timeout(ADMISSION_TIMEOUTS[usize::from(result.is_err())], leader_count.wait_for(|count| *count > 0)).await
        {
            Ok(_) => Ok(true),
            Err(_) => self.version_refusal.borrow().map_or(result, Err).map(|()| false),
        }
    }
}

/// Keeps a connection to each of `configured_addresses`, and to each controller that the leader has reported.
pub(crate) async fn maintain_connections(
    connector: Arc<Connector>,
    configured_addresses: Vec<String>,
    connections: mpsc::Sender<Established>,
) {
    let locks = Arc::<ControllerLocks>::default();
    let mut tasks = JoinSet::new();
    let mut dialed_addresses = BTreeSet::new();
    let mut cluster_info = connector.cluster_info.subscribe();
    cluster_info.mark_changed();
    while cluster_info.changed().await.is_ok() {
        for address in configured_addresses.iter().chain(&cluster_info.borrow().controller_addresses) {
            if dialed_addresses.insert(address.clone()) {
                let is_configured = configured_addresses.contains(address);
                tasks.spawn(maintain_connection(
                    connector.clone(),
                    locks.clone(),
                    address.clone(),
                    is_configured,
                    connections.clone(),
                ));
            }
        }
    }
}

/// Sends a connection to `connections` whenever the controller at `address` is the leader.
async fn maintain_connection(
    connector: Arc<Connector>,
    locks: Arc<ControllerLocks>,
    address: String,
    is_configured: bool,
    connections: mpsc::Sender<Established>,
) {
    let mut cluster_info = connector.cluster_info.subscribe();
    let mut retry_delay = connector.timeouts.min_redial_delay;
    let mut is_logged = false;
    while cluster_info.wait_for(|info| is_configured || info.controller_addresses.contains(&address)).await.is_ok() {
        let start_time = Instant::now();
        let serial = connector.credentials.get_certificate().serial;
        match wait_for_leader(&connector, &locks, &address).await {
            Ok((established, _lock)) => {
                is_logged = false;
                connector.merge_cluster_info(ClusterInfo {
                    version: Some(established.hello.versions.min),
                    ..ClusterInfo::default()
                });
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
            Err(HandshakeError::Hello(HelloError::VersionMismatch { peer_versions })) => {
                let error = UnsupportedVersion {
                    cluster_version: peer_versions.min,
                    supported_versions: VersionRange::get_supported(),
                };
                if connector.version_refusal.send_replace(Some(error)).is_none() {
                    tracing::error!(address, %error, "a controller refuses this node");
                }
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

async fn wait_for_leader(
    connector: &Connector,
    locks: &ControllerLocks,
    address: &str,
) -> Result<(Established, OwnedMutexGuard<()>), HandshakeError> {
    let connect_timeout = connector.timeouts.handshake;
    let socket = timeout(connect_timeout, connector.connect_host(address)).await;
    let socket = socket.map_err(|_| HandshakeError::Timeout { timeout: connect_timeout })??;
    configure_controller_socket(&socket, &connector.timeouts, true)?;
    // No timeout applies from here on, because repeating the handshakes of an overloaded controller adds to its load.
    // TCP keepalive detects a dead one.
    let endpoint = Endpoint { peer: NodeId::Controller, shard_key: Default::default() };
    let own_serial = connector.credentials.get_certificate().serial;
    let (stream, certificate) = connector.authenticate_peer(socket, endpoint.peer).await?;
    let lock = locks.lock().await.entry((certificate.identity.name.clone(), certificate.serial)).or_default().clone();
    let Ok(guard) = lock.clone().try_lock_owned() else {
        drop(stream);
        drop(lock.lock().await);
        return Err(io::Error::other("another address has reached this controller").into());
    };
    let result = connector.exchange_hellos(stream, certificate, endpoint, Lane::Foreground).await;
    // Only an alert after the handshake is authenticated.
    if result.as_ref().is_err_and(HandshakeError::is_access_denied)
        && connector.credentials.get_certificate().serial == own_serial
    {
        connector.fence_reports.send_replace(());
    }
    Ok((result?, guard))
}
