//! The unread requests of a closed connection never start after those of other connections. The tests run on tokio's paused clock.

use std::io;
use std::net::Shutdown;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tervol_nbd::{Backend, ConnectionError, MAX_CONNECTION_REQUESTS, PeerSocket, serve_connection};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::memory_backend::MemoryBackend;
use crate::raw_client::*;

/// The state of a TCP socket, as the test sets it. The connection's bytes take a separate pipe.
pub struct ScriptedSocket {
    ends: [std::os::unix::net::UnixStream; 2],
    has_unacknowledged_output: AtomicBool,
}

impl AsFd for ScriptedSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.ends[0].as_fd()
    }
}

impl PeerSocket for ScriptedSocket {
    fn is_tcp(&self) -> bool {
        true
    }

    fn has_unacknowledged_output(&self) -> io::Result<bool> {
        Ok(self.has_unacknowledged_output.load(Ordering::Relaxed))
    }
}

pub struct ScriptedConnection {
    pub stream: DuplexStream,
    socket: Arc<ScriptedSocket>,
    pub server_task: JoinHandle<Result<(), ConnectionError>>,
}

impl ScriptedConnection {
    pub async fn open_export(backend: &MemoryBackend, is_structured: bool) -> Self {
        let ends = std::os::unix::net::UnixStream::pair().unwrap().into();
        let socket = Arc::new(ScriptedSocket { ends, has_unacknowledged_output: false.into() });
        let (mut stream, server_stream) = tokio::io::duplex(64 << 10);
        let (backend, server_socket) = (backend.clone(), socket.clone());
        let server_task =
            tokio::spawn(async move { serve_connection(server_stream, Some(server_socket), &backend).await });
        let option: &[u8] = if is_structured { b"IHAVEOPT\0\0\0\x08\0\0\0\0" } else { b"" };
        stream.write_all(&[b"\0\0\0\x03", option, b"IHAVEOPT\0\0\0\x01\0\0\0\x02db"].concat()).await.unwrap();
        // The greeting, the option's acknowledgment, and the export's size and flags.
        stream.read_exact(&mut vec![0; 18 + 20 * usize::from(is_structured) + 10]).await.unwrap();
        Self { stream, socket, server_task }
    }

    async fn send_write(&mut self) {
        self.stream.write_all(&[encode_request(CMD_WRITE, 0, 0, 1), vec![1]].concat()).await.unwrap();
    }

    /// `Shutdown::Write` acts like a FIN, and `Shutdown::Both` like a reset.
    fn close_socket(&self, shutdown: Shutdown) {
        self.socket.ends[1].shutdown(shutdown).unwrap();
    }
}

/// Returns after all tasks are idle.
pub async fn advance_clock() {
    sleep(Duration::from_secs(1)).await
}

#[tokio::test(start_paused = true)]
async fn start_write_after_backpressure_only_if_client_acknowledges_the_replies() {
    for is_closed in [false, true] {
        let backend = MemoryBackend::new(4096);
        let mut connection = ScriptedConnection::open_export(&backend, false).await;
        backend.lock_disk().is_stalled = true;
        connection.stream.write_all(&encode_request(CMD_READ, 0, 0, 1).repeat(MAX_CONNECTION_REQUESTS)).await.unwrap();
        connection.send_write().await;
        advance_clock().await;
        connection.socket.has_unacknowledged_output.store(true, Ordering::Relaxed);
        backend.lock_disk().resume_completions();
        advance_clock().await;
        match is_closed {
            true => connection.close_socket(Shutdown::Both),
            false => connection.socket.has_unacknowledged_output.store(false, Ordering::Relaxed),
        }
        advance_clock().await;
        assert_eq!(backend.lock_disk().read_bytes(0, 1), [u8::from(!is_closed)]);
        assert_eq!(connection.server_task.is_finished(), is_closed);
    }
}

#[tokio::test(start_paused = true)]
async fn drop_unread_write_of_closed_connection_only_beside_another_client() {
    for (has_other_client, shutdown) in [(false, Shutdown::Write), (true, Shutdown::Write), (true, Shutdown::Both)] {
        let backend = MemoryBackend::new(4096);
        let _other_export = if has_other_client { backend.open_export("db").await.ok() } else { None };
        let mut connection = ScriptedConnection::open_export(&backend, false).await;
        connection.close_socket(shutdown);
        connection.send_write().await;
        advance_clock().await;
        assert_eq!(backend.lock_disk().read_bytes(0, 1), [u8::from(!has_other_client)]);
    }
}
