//! Accepts the connections of a [`Listener`], serves each in its own task, and suspends them for a restart.

use std::convert::Infallible;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::UnixStream;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::connection::suspension::{IdleConnection, Phase};
use crate::{Backend, ConnectionError, Export, Listener, cancel_at_hangup};

/// Further connections wait in the listen backlog.
const MAX_CONNECTIONS: usize = 1024;
/// Lets one system call send a whole large reply. The kernel caps the value at `net.core.wmem_max`.
const SEND_BUFFER_BYTES: usize = 1 << 20;
/// For this many pause durations, a suspension accepts connections beside an unfinished handshake.
const HANDSHAKE_OVERLAP_PAUSE_COUNT: u32 = 200;

/// Dropping it closes all connections.
pub struct Server<B: Backend> {
    listener: Listener,
    backend: Arc<B>,
    tasks: JoinSet<Option<IdleConnection<B::Export>>>,
    idle_connections: Vec<IdleConnection<B::Export>>,
    phase: watch::Sender<Phase>,
    /// Each connection holds a reference during its handshake.
    handshake_counter: Arc<()>,
}

impl<B: Backend> Server<B> {
    /// `idle_connections` are those of an earlier process.
    pub fn new(listener: Listener, backend: Arc<B>, idle_connections: Vec<IdleConnection<B::Export>>) -> Self {
        Self {
            listener,
            backend,
            tasks: JoinSet::new(),
            idle_connections,
            phase: watch::Sender::new(Phase::Running),
            handshake_counter: Arc::default(),
        }
    }

    /// Serves each connection of `listener` in its own task. Dropping the future closes them all.
    pub async fn serve_listener(listener: Listener, backend: Arc<B>) -> Infallible {
        Self::new(listener, backend, Vec::new()).serve_connections().await
    }

    pub fn get_listener(&self) -> &Listener {
        &self.listener
    }

    /// Resumes all connections and accepts new ones. Cancel-safe.
    pub async fn serve_connections(&mut self) -> Infallible {
        self.run_phase(Phase::Running, true).await
    }

    /// Returns at a moment when no connection is in its handshake or has a request in flight. All stay
    /// suspended until [`Self::serve_connections`]. Cancel-safe.
    ///
    /// Each attempt suspends connections for at most `pause_duration`, and then lets them run for four times as long.
    pub async fn suspend_connections(&mut self, pause_duration: Duration) {
        self.suspend_with_callback(pause_duration, |_| {}).await
    }

    /// Like [`Self::suspend_connections`]. Passes true to `set_draining` after an attempt has started, and false before the
    /// connections resume.
    pub async fn suspend_with_callback(&mut self, pause_duration: Duration, mut set_draining: impl FnMut(bool)) {
        let overlap_deadline = Instant::now() + HANDSHAKE_OVERLAP_PAUSE_COUNT * pause_duration;
        loop {
            self.phase.send_replace(Phase::Draining);
            set_draining(true);
            let collect_connections = async {
                while let Some(result) = self.tasks.join_next().await {
                    self.idle_connections.extend(result.ok().flatten());
                }
            };
            if tokio::time::timeout(pause_duration, collect_connections).await.is_ok() {
                return;
            }
            set_draining(false);
            // Slow handshakes that overlap would prevent a suspension indefinitely.
            let may_accept = Instant::now() < overlap_deadline || Arc::strong_count(&self.handshake_counter) == 1;
            let _ = tokio::time::timeout(4 * pause_duration, self.run_phase(Phase::Retrying, may_accept)).await;
        }
    }

    pub fn get_idle_connections(&self) -> &[IdleConnection<B::Export>] {
        &self.idle_connections
    }

    async fn run_phase(&mut self, phase: Phase, may_accept: bool) -> Infallible {
        self.phase.send_replace(phase);
        loop {
            for connection in self.idle_connections.drain(..) {
                let runtime = connection.get_export().get_runtime();
                self.tasks.spawn_on(log_error(connection.serve_requests(self.phase.subscribe())), &runtime);
            }
            tokio::select! {
                stream = self.listener.accept_connection(), if may_accept && self.tasks.len() < MAX_CONNECTIONS => {
                    let handshake = negotiate_export(stream, self.backend.clone(), self.handshake_counter.clone());
                    self.tasks.spawn(log_error(handshake));
                }
                Some(result) = self.tasks.join_next() => self.idle_connections.extend(result.ok().flatten()),
                else => return std::future::pending().await,
            }
        }
    }
}

async fn negotiate_export<B: Backend>(
    stream: UnixStream,
    backend: Arc<B>,
    _handshake_reference: Arc<()>,
) -> Result<Option<IdleConnection<B::Export>>, ConnectionError> {
    // The default size is only slower.
    let _ = rustix::net::sockopt::set_socket_send_buffer_size(&stream, SEND_BUFFER_BYTES);
    let backend = backend.bind_peer(&stream).await?;
    let socket = stream.as_fd().try_clone_to_owned()?;
    cancel_at_hangup(socket, false, IdleConnection::negotiate(stream, &*backend)).await.unwrap_or(Ok(None))
}

async fn log_error<T>(connection: impl Future<Output = Result<Option<T>, ConnectionError>>) -> Option<T> {
    match connection.await {
        Ok(result) => return result,
        Err(ConnectionError::Io(error)) => tracing::debug!(%error, "NBD connection was lost"),
        Err(error) => tracing::warn!(%error, "closed an NBD connection"),
    }
    None
}
