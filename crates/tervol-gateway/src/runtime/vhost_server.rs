//! Opens an export for each vhost-user connection, serves it on that export's shard, and suspends it for a restart.

use std::convert::Infallible;
use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use tervol_nbd::{Backend, Export};
use tervol_vhost::ConnectionError;
use tokio::io::Interest;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tracing::Instrument;

use super::RuntimeConfig;
use super::backend::{VolumeBackend, VolumeExport};
use super::vhost_sockets::{AcceptedSocket, SocketDirectory};

/// Further connections wait in their listen backlogs.
const MAX_CONNECTION_COUNT: usize = 1024;
/// QEMU connects first, and may then spend minutes on allocating its guest's memory.
const FIRST_REQUEST_TIMEOUT: Duration = Duration::from_secs(3600);

pub(super) type VhostConnection = tervol_vhost::Connection<VolumeExport>;

/// Dropping it closes all connections.
pub(super) struct VhostServer {
    backend: Arc<VolumeBackend>,
    sockets: mpsc::Receiver<AcceptedSocket>,
    _directory_task: JoinSet<()>,
    opening_tasks: JoinSet<Option<VhostConnection>>,
    serving_tasks: JoinSet<Option<VhostConnection>>,
    idle_connections: Vec<VhostConnection>,
    /// Each change suspends the connections that are being served.
    suspension: watch::Sender<()>,
}

impl VhostServer {
    /// `idle_connections` are those of an earlier process.
    pub fn start(config: &RuntimeConfig, backend: Arc<VolumeBackend>, idle_connections: Vec<VhostConnection>) -> Self {
        let (socket_sender, sockets) = mpsc::channel(1);
        let directory = SocketDirectory::new(&config.socket_path, config.has_group_access, socket_sender);
        // The directory must exist once NBD is served. The task repeats this and logs the error.
        let _ = directory.create_directory();
        let mut directory_task = JoinSet::new();
        directory_task.spawn(directory.maintain_sockets());
        Self {
            backend,
            sockets,
            _directory_task: directory_task,
            opening_tasks: JoinSet::new(),
            serving_tasks: JoinSet::new(),
            idle_connections,
            suspension: watch::Sender::default(),
        }
    }

    /// Resumes all connections and accepts new ones. Cancel-safe.
    pub async fn serve_connections(&mut self) -> Infallible {
        loop {
            for connection in self.idle_connections.drain(..) {
                let runtime = connection.get_export().get_runtime();
                let span = tracing::warn_span!("vhost-user", export_name = connection.get_export_name());
                let task = serve_connection(connection, self.suspension.subscribe());
                self.serving_tasks.spawn_on(task.instrument(span), &runtime);
            }
            let has_room = self.opening_tasks.len() + self.serving_tasks.len() < MAX_CONNECTION_COUNT;
            tokio::select! {
                Some(accepted) = self.sockets.recv(), if has_room => self.start_opening(accepted),
                Some(result) = self.opening_tasks.join_next() => self.idle_connections.extend(result.ok().flatten()),
                Some(result) = self.serving_tasks.join_next() => self.idle_connections.extend(result.ok().flatten()),
            }
        }
    }

    fn start_opening(&mut self, accepted: AcceptedSocket) {
        let backend = self.backend.clone();
        self.opening_tasks.spawn(async move {
            let export_name = accepted.export_name.clone();
            open_connection(accepted, backend).await.unwrap_or_else(|error| {
                tracing::warn!(export_name, error, "refused a vhost-user connection");
                None
            })
        });
    }

    /// Waits for no request: each queue records its unanswered ones, and whoever continues it starts them again.
    pub async fn suspend_connections(&mut self) {
        self.suspension.send_replace(());
        while let Some(result) = self.serving_tasks.join_next().await {
            self.idle_connections.extend(result.ok().flatten());
        }
    }

    pub fn get_idle_connections(&self) -> &[VhostConnection] {
        &self.idle_connections
    }
}

/// Returns `None` for a connection that only probes the socket, which must not attach the volume.
async fn open_connection(
    AcceptedSocket { export_name, socket }: AcceptedSocket,
    backend: Arc<VolumeBackend>,
) -> Result<Option<VhostConnection>, Box<dyn Error + Send + Sync>> {
    // Readiness alone may be spurious.
    let peek_byte = || Ok(rustix::net::recv(&socket, &mut [0; 1], rustix::net::RecvFlags::PEEK)?.0);
    let byte_count =
        tokio::time::timeout(FIRST_REQUEST_TIMEOUT, socket.async_io(Interest::READABLE, peek_byte)).await??;
    if byte_count == 0 {
        return Ok(None);
    }
    let export = backend.bind_peer(socket.peer_cred()?).await?.open_export(&export_name).await?;
    if !export.is_read_only() {
        export.get_memory().wait_for_earlier_writes().await;
    }
    Ok(Some(VhostConnection::new(socket.into_std()?.into(), export, export_name)?))
}

/// Returns the connection if it was suspended.
async fn serve_connection(
    mut connection: VhostConnection,
    mut suspension: watch::Receiver<()>,
) -> Option<VhostConnection> {
    tokio::select! {
        biased;
        _ = suspension.changed() => Some(connection),
        error = connection.serve_requests() => {
            if !matches!(error, ConnectionError::Disconnected) {
                tracing::warn!(%error, "closed the connection");
            }
            None
        }
    }
}
