use std::time::Duration;

use tervol_nbd::{ConnectionError, Direction, serve_connection};
use tokio::io::{AsyncWriteExt, DuplexStream};
use tokio::task::JoinHandle;

use crate::memory_backend::{MemoryBackend, TestServer};
use crate::raw_client::*;

const SIZE_BYTES: u64 = 1 << 30;
const READ_BYTES: u32 = 2 << 20;
/// So many reads fill an export's share, a quarter of the pool.
const ADMITTED_READ_COUNT: usize = 32;
const WRITE_BYTES: u32 = 132 << 10;
/// Gives a new client the time to overtake a dead one.
const OVERTAKE_DELAY: Duration = Duration::from_millis(200);

/// Returns clients that have each sent one read. Those that have started never complete.
fn start_stalled_reads(server: &TestServer, client_count: usize) -> Vec<RawClient> {
    server.lock_disk().stalled_read_bytes = Some(READ_BYTES);
    let mut clients: Vec<_> = (0..client_count).map(|_| RawClient::open_export(server, false)).collect();
    for (index, client) in clients.iter_mut().enumerate() {
        client.send_bytes(&encode_request(CMD_READ, 0, 0, READ_BYTES));
        server.wait_until(|disk| disk.command_count + disk.get_memory_wait_count() as usize == index + 1);
    }
    server.lock_disk().stalled_read_bytes = None;
    clients
}

/// Takes the memory of the export's writes until the result is dropped. That counts as one wait.
fn fill_write_memory(server: &TestServer) -> impl Sized + use<> {
    let memory = server.lock_disk().get_memory();
    Vec::from_iter(std::iter::from_fn(|| memory.try_reserve_bytes(Direction::Write, WRITE_BYTES)))
}

/// Once a write waits for memory, connects and writes a 2 at offset 0. Returns when all connections have closed.
fn write_from_new_connection(server: &TestServer, close_other_connections: impl FnOnce()) {
    server.wait_until(|disk| disk.get_memory_wait_count() == 2);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut client = RawClient::open_export(server, false);
            client.send_bytes(&[encode_request(CMD_WRITE, 0, 0, 1), vec![2]].concat());
            client.receive_reply(CMD_WRITE, 0, 1).unwrap();
        });
        std::thread::sleep(OVERTAKE_DELAY);
        close_other_connections();
    });
    server.wait_until(|disk| disk.open_count == 0);
}

#[test]
fn bound_the_memory_of_all_connections_and_still_serve_a_small_request() {
    let server = TestServer::start(SIZE_BYTES);
    let mut clients = start_stalled_reads(&server, 50);
    assert_eq!(server.lock_disk().command_count, ADMITTED_READ_COUNT);
    assert_eq!(RawClient::open_export(&server, false).execute_command(CMD_READ, 0, 0, 4096).unwrap(), vec![0; 4096]);
    clients.drain(..ADMITTED_READ_COUNT);
    std::thread::scope(|scope| {
        for mut client in clients {
            scope.spawn(move || client.receive_reply(CMD_READ, 0, READ_BYTES).unwrap());
        }
    });
}

#[test]
fn waiting_writes_of_a_dead_client_never_overwrite_later_writes() {
    let server = TestServer::start(SIZE_BYTES);
    let reservations = fill_write_memory(&server);
    let write = [encode_request(CMD_WRITE, 0, 0, WRITE_BYTES), vec![1; WRITE_BYTES as usize]].concat();
    let mut dead_client = RawClient::open_export(&server, false);
    dead_client.send_bytes(&[write, encode_request(CMD_WRITE, 0, 0, 1), vec![1]].concat());
    dead_client.shut_down_receiving();
    write_from_new_connection(&server, || drop(reservations));
    let disk = server.lock_disk();
    assert_eq!((disk.read_bytes(0, 1), disk.command_count), (vec![2], 2));
}

/// The kernel of a dead TCP client keeps sending its last write, which can take longer than its successor's handshake.
#[test]
fn waiting_write_with_a_late_payload_never_overwrites_later_writes() {
    let server = TestServer::start(SIZE_BYTES);
    let reservations = fill_write_memory(&server);
    let mut dead_client = RawClient::open_export(&server, false);
    dead_client.send_bytes(&encode_request(CMD_WRITE, 0, 0, WRITE_BYTES));
    write_from_new_connection(&server, || {
        drop(reservations);
        std::thread::sleep(OVERTAKE_DELAY);
        dead_client.shut_down_receiving();
        dead_client.send_bytes(&vec![1; WRITE_BYTES as usize]);
    });
    let disk = server.lock_disk();
    assert_eq!((disk.read_bytes(0, 1), disk.command_count), (vec![2], 2));
}

/// A client on tokio's paused clock.
struct Writer {
    _stream: DuplexStream,
    server_task: JoinHandle<Result<(), ConnectionError>>,
}

impl Writer {
    /// Sends the header of a write and `sent_bytes` of its payload, and lets a minute pass.
    async fn start_write(backend: &MemoryBackend, length: u32, sent_bytes: u32) -> Self {
        let (mut stream, server_stream) = tokio::io::duplex(8 << 20);
        let query = encode_export_query("db");
        let option = [&b"\0\0\0\x03IHAVEOPT"[..], &OPT_GO.to_be_bytes(), &(query.len() as u32).to_be_bytes()].concat();
        let input = [option, query, encode_request(CMD_WRITE, 0, 0, length), vec![1; sent_bytes as usize]];
        stream.write_all(&input.concat()).await.unwrap();
        let backend = backend.clone();
        let server_task = tokio::spawn(async move { serve_connection(server_stream, None, &backend).await });
        tokio::time::sleep(Duration::from_secs(60)).await;
        Self { _stream: stream, server_task }
    }

    async fn assert_timed_out(self) {
        assert!(self.server_task.is_finished());
        let result = self.server_task.await.unwrap();
        assert!(matches!(result, Err(ConnectionError::PayloadTimeout { .. })), "result={result:?}");
    }
}

/// Returns two stalled writers that hold the share of the export's writes.
async fn start_stalled_writers(backend: &MemoryBackend) -> [Writer; 2] {
    let writers = [Writer::start_write(backend, 32 << 20, 1).await, Writer::start_write(backend, 32 << 20, 1).await];
    assert!(writers.iter().all(|writer| !writer.server_task.is_finished()));
    writers
}

#[tokio::test(start_paused = true)]
async fn close_a_stalled_writer_only_when_a_request_needs_its_memory() {
    let backend = MemoryBackend::new(SIZE_BYTES);
    let stalled_writers = start_stalled_writers(&backend).await;
    let _writer = Writer::start_write(&backend, 4 << 20, 4 << 20).await;
    assert_eq!(backend.lock_disk().command_count, 1);
    let mut closed_writers = stalled_writers.into_iter().filter(|writer| writer.server_task.is_finished());
    closed_writers.next().unwrap().assert_timed_out().await;
}

#[tokio::test(start_paused = true)]
async fn close_a_stalled_writer_for_which_a_new_connection_waits() {
    let backend = MemoryBackend::new(SIZE_BYTES);
    let _stalled_writers = start_stalled_writers(&backend).await;
    let waiting_writer = Writer::start_write(&backend, 4 << 20, 1).await;
    assert!(!waiting_writer.server_task.is_finished());
    let _new_writer = Writer::start_write(&backend, 1, 1).await;
    assert_eq!(backend.lock_disk().command_count, 1);
    waiting_writer.assert_timed_out().await;
}

#[test]
fn waiting_writes_of_a_closed_connection_never_overwrite_later_writes() {
    let server = TestServer::start(SIZE_BYTES);
    let reservations = fill_write_memory(&server);
    let write = [encode_request(CMD_WRITE, 0, 0, WRITE_BYTES), vec![1; WRITE_BYTES as usize]].concat();
    RawClient::open_export(&server, false).send_bytes(&[write, encode_request(CMD_WRITE, 0, 0, 1), vec![1]].concat());
    server.wait_until(|disk| disk.open_count == 0);
    drop(reservations);
    let disk = server.lock_disk();
    assert_eq!((disk.read_bytes(0, 1), disk.command_count), (vec![0], 0));
}

#[test]
fn serve_read_only_client_while_stopped_clients_hold_export_memory() {
    let server = TestServer::start(SIZE_BYTES);
    server.lock_disk().is_read_only = true;
    let mut stopped_clients = [(); 4].map(|()| RawClient::open_export(&server, false));
    for client in &mut stopped_clients {
        client.send_bytes(&encode_request(CMD_READ, 0, 0, READ_BYTES).repeat(ADMITTED_READ_COUNT));
    }
    server.wait_until(|disk| disk.command_count >= ADMITTED_READ_COUNT);
    let mut client = RawClient::open_export(&server, false);
    for length in [READ_BYTES, 32 << 20, READ_BYTES] {
        assert_eq!(client.execute_command(CMD_READ, 0, 0, length).unwrap().len(), length as usize);
    }
}
