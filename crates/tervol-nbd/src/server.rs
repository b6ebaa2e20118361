//! Accepts the connections of a [`Listener`], serves each in its own task, and suspends them for a restart.

use std::convert::Infallible;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::UnixStream;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::connection::suspension::IdleConnection;
use crate::{Backend, ConnectionError, Export, Listener, cancel_at_hangup};

/// Further connections wait in the listen backlog.
const MAX_CONNECTIONS: usize = 1024;
/// Lets one system call send a whole large reply. The kernel caps the value at `net.core.wmem_max`.
const SEND_BUFFER_BYTES: usize = 1 << 20;

/// Dropping it closes all connections.
pub struct Server<B: Backend> {
    listener: Listener,
    backend: Arc<B>,
    tasks: JoinSet<Option<IdleConnection<B::Export>>>,
    idle_connections: Vec<IdleConnection<B::Export>>,
    suspension: watch::Sender<bool>,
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
            suspension: watch::Sender::new(false),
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
        loop {
            self.serve_until_event(true).await;
        }
    }

    /// Serves the connections until none is in its handshake, and then suspends all until [`Self::serve_connections`].
    /// Slow handshakes could overlap indefinitely, so it accepts connections only for `accept_duration`. Cancel-safe.
    pub async fn suspend_connections(&mut self, accept_duration: Duration) {
        let _ = tokio::time::timeout(accept_duration, self.finish_handshakes(true)).await;
        self.finish_handshakes(false).await;
        self.suspension.send_replace(true);
        while let Some(result) = self.tasks.join_next().await {
            self.idle_connections.extend(result.ok().flatten());
        }
    }

    pub fn get_idle_connections(&self) -> &[IdleConnection<B::Export>] {
        &self.idle_connections
    }

    pub fn get_idle_connections_mut(&mut self) -> &mut [IdleConnection<B::Export>] {
        &mut self.idle_connections
    }

    async fn finish_handshakes(&mut self, may_accept: bool) {
        while Arc::strong_count(&self.handshake_counter) > 1 {
            self.serve_until_event(may_accept).await;
        }
    }

    /// Resumes all connections. Returns once a connection has been accepted, has finished its handshake or has ended.
    async fn serve_until_event(&mut self, may_accept: bool) {
        self.suspension.send_if_modified(std::mem::take);
        for connection in self.idle_connections.drain(..) {
            let runtime = connection.get_export().get_runtime();
            self.tasks.spawn_on(log_error(connection.serve_requests(self.suspension.subscribe())), &runtime);
        }
        tokio::select! {
            stream = self.listener.accept_connection(), if may_accept && self.tasks.len() < MAX_CONNECTIONS => {
                let handshake = negotiate_export(stream, self.backend.clone(), self.handshake_counter.clone());
                self.tasks.spawn(log_error(handshake));
            }
            Some(result) = self.tasks.join_next() => self.idle_connections.extend(result.ok().flatten()),
            else => std::future::pending().await,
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
