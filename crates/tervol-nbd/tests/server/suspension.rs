//! Connections that are saved and restored at arbitrary points of their byte streams.

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

use rand::prelude::*;
use rustix::event::{PollFd, PollFlags, poll};
use tervol_nbd::client::{Command, NbdClient};
use tervol_nbd::{Backend, Export, IdleConnection, Listener, MAX_CONNECTION_REQUESTS, Server, format_export_uri};
use tokio::net::UnixStream;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::memory_backend::{MemoryBackend, TestServer};

const SIZE_BYTES: usize = 4 << 20;
const PAUSE_DURATION: Duration = Duration::from_millis(5);

/// Pipelines requests that exceed the socket buffers, so suspensions split payloads and replies.
fn run_checked_requests(uri: &str) {
    let (mut sender, mut receiver) = NbdClient::connect(uri).unwrap().split();
    let (mut random, mut data) = (SmallRng::seed_from_u64(1), vec![0; SIZE_BYTES]);
    for _ in 0..20 {
        let length = random.random_range(1..SIZE_BYTES);
        random.fill(&mut data[..length]);
        sender.send_request(1, Command::Write { offset: 0, data: &data[..length] }).unwrap();
        // This one is refused, and its payload is discarded.
        sender.send_request(2, Command::Write { offset: SIZE_BYTES as u64, data: &data[..length] }).unwrap();
        sender.send_request(3, Command::Read { offset: 0, length: SIZE_BYTES as u32 }).unwrap();
        let mut replies = [(); 3].map(|()| receiver.receive_reply().unwrap());
        replies.sort_by_key(|reply| reply.cookie);
        assert_eq!(replies.each_ref().map(|reply| reply.error_code), [0, 28, 0]);
        assert!(replies[2].data == data, "length={length}");
    }
}

#[tokio::test]
async fn continue_connection_from_saved_state() {
    let directory = tempfile::tempdir().unwrap();
    let (path, backend) = (directory.path().join("nbd.sock"), Arc::new(MemoryBackend::new(SIZE_BYTES as u64)));
    // A dropped listener removes its path, so the ones that are replaced get another.
    let (listener, unused_path) = (Listener::bind(&path).await.unwrap(), directory.path().join("unused"));
    let socket = listener.get_socket().try_clone_to_owned().unwrap();
    let mut server = Server::new(Listener::restore(socket, &unused_path).unwrap(), backend.clone(), Vec::new());
    let uri = format_export_uri(&path, "db");
    let client = spawn_blocking(move || run_checked_requests(&uri));
    let mut restored_count = 0;
    while !client.is_finished() {
        let _ = timeout(Duration::from_millis(1), server.serve_connections()).await;
        server.suspend_connections(PAUSE_DURATION).await;
        let mut connections = Vec::new();
        for connection in server.get_idle_connections() {
            let state = minicbor::to_vec(connection.save_state()).unwrap();
            let socket: OwnedFd = connection.get_socket().try_clone_to_owned().unwrap();
            let mut export = backend.open_export("db").await.unwrap();
            export.inherit_mutations(connection.get_export());
            connections.push(IdleConnection::restore(socket, export, minicbor::decode(&state).unwrap()).unwrap());
            restored_count += 1;
        }
        let socket = server.get_listener().get_socket().try_clone_to_owned().unwrap();
        server = Server::new(Listener::restore(socket, &unused_path).unwrap(), backend.clone(), connections);
    }
    client.await.unwrap();
    assert!(restored_count > 0);
}

#[tokio::test]
async fn discard_requests_of_connection_that_closed_during_suspension() {
    let directory = tempfile::tempdir().unwrap();
    let (path, backend) = (directory.path().join("nbd.sock"), Arc::new(MemoryBackend::new(4096)));
    let mut server = Server::new(Listener::bind(&path).await.unwrap(), backend.clone(), Vec::new());
    let client = tokio::select! {
        never = server.serve_connections() => match never {},
        result = spawn_blocking(move || NbdClient::connect(&format_export_uri(&path, "db"))) => result.unwrap().unwrap(),
    };
    server.suspend_connections(PAUSE_DURATION).await;
    client.split().0.send_request(1, Command::Write { offset: 0, data: b"stale" }).unwrap();
    // Waits for the hang-up, which a child process of another test can delay.
    poll(&mut [PollFd::new(&server.get_idle_connections()[0].get_socket(), PollFlags::empty())], None).unwrap();
    while backend.lock_disk().open_count > 0 {
        let _ = timeout(PAUSE_DURATION, server.serve_connections()).await;
    }
    assert_eq!(backend.lock_disk().command_count, 0);
}

#[tokio::test]
async fn answer_request_that_completes_during_suspension() {
    let directory = tempfile::tempdir().unwrap();
    let (path, backend) = (directory.path().join("nbd.sock"), Arc::new(MemoryBackend::new(4096)));
    let mut server = Server::new(Listener::bind(&path).await.unwrap(), backend.clone(), Vec::new());
    backend.lock_disk().is_stalled = true;
    let uri = format_export_uri(&path, "db");
    let client = spawn_blocking(move || {
        let mut client = NbdClient::connect(&uri).unwrap();
        client.write_at(0, b"data").unwrap();
        client
    });
    while backend.lock_disk().command_count == 0 {
        let _ = timeout(PAUSE_DURATION, server.serve_connections()).await;
    }
    server.suspend_connections(PAUSE_DURATION).await;
    assert_eq!(server.get_idle_connections().len(), 1);
    backend.lock_disk().resume_completions();
    tokio::select! {
        never = server.serve_connections() => match never {},
        result = client => drop(result.unwrap()),
    }
}

#[tokio::test]
async fn suspend_despite_overlapping_handshakes() {
    let directory = tempfile::tempdir().unwrap();
    let (path, backend) = (directory.path().join("nbd.sock"), Arc::new(MemoryBackend::new(4096)));
    let mut server = Server::new(Listener::bind(&path).await.unwrap(), backend, Vec::new());
    let first_client = UnixStream::connect(&path).await.unwrap();
    tokio::select! {
        never = server.serve_connections() => match never {},
        result = first_client.readable() => result.unwrap(),
    }
    let mut suspension = std::pin::pin!(server.suspend_connections(200 * PAUSE_DURATION));
    for pause_count in [200, 20] {
        assert!(timeout(pause_count * PAUSE_DURATION, &mut suspension).await.is_err());
    }
    let _second_client = UnixStream::connect(&path).await.unwrap();
    assert!(timeout(20 * PAUSE_DURATION, &mut suspension).await.is_err());
    drop(first_client);
    // Shorter than the timeout of a handshake.
    timeout(Duration::from_secs(20), suspension).await.expect("the second handshake prevents the suspension");
}

#[tokio::test]
async fn accept_connection_while_silent_client_delays_suspension() {
    let directory = tempfile::tempdir().unwrap();
    let (path, backend) = (directory.path().join("nbd.sock"), Arc::new(MemoryBackend::new(4096)));
    let mut server = Server::new(Listener::bind(&path).await.unwrap(), backend, Vec::new());
    let silent_client = UnixStream::connect(&path).await.unwrap();
    tokio::select! {
        never = server.serve_connections() => match never {},
        result = silent_client.readable() => result.unwrap(),
    }
    let second_client = UnixStream::connect(&path).await.unwrap();
    tokio::select! {
        () = server.suspend_connections(Duration::from_secs(30)) => panic!("the second client got no greeting"),
        result = second_client.readable() => result.unwrap(),
    }
}

#[test]
fn close_export_of_client_that_exits_under_backpressure() {
    let server = TestServer::start(4096);
    server.lock_disk().is_stalled = true;
    let (mut sender, receiver) = NbdClient::connect(&server.get_uri("db")).unwrap().split();
    for cookie in 0..=MAX_CONNECTION_REQUESTS as u64 {
        sender.send_request(cookie, Command::Read { offset: 0, length: 1 }).unwrap();
    }
    server.wait_until(|disk| disk.command_count == MAX_CONNECTION_REQUESTS);
    drop((sender, receiver));
    server.wait_until(|disk| disk.open_count == 0);
}

#[test]
fn close_export_of_client_that_exits_while_waiting_for_memory() {
    let server = TestServer::start(32 << 20);
    server.lock_disk().is_stalled = true;
    let start_read = || {
        let (mut sender, receiver) = NbdClient::connect(&server.get_uri("db")).unwrap().split();
        sender.send_request(1, Command::Read { offset: 0, length: 32 << 20 }).unwrap();
        (sender, receiver)
    };
    let _clients = [start_read(), start_read()];
    server.wait_until(|disk| disk.command_count == 2);
    let waiting_client = start_read();
    server.wait_until(|disk| disk.get_memory_wait_count() == 1);
    drop(waiting_client);
    server.wait_until(|disk| disk.open_count == 2);
}

#[tokio::test]
async fn reserve_memory_for_restored_requests() {
    const READ_BYTES: u32 = 32 << 20;
    let directory = tempfile::tempdir().unwrap();
    let (path, backend) = (directory.path().join("nbd.sock"), Arc::new(MemoryBackend::new(READ_BYTES.into())));
    let mut server = Server::new(Listener::bind(&path).await.unwrap(), backend.clone(), Vec::new());
    backend.lock_disk().is_stalled = true;
    let client = spawn_blocking(move || {
        let (mut sender, receiver) = NbdClient::connect(&format_export_uri(&path, "db")).unwrap().split();
        sender.send_request(1, Command::Read { offset: 0, length: READ_BYTES }).unwrap();
        (sender, receiver)
    });
    while backend.lock_disk().command_count == 0 {
        let _ = timeout(PAUSE_DURATION, server.serve_connections()).await;
    }
    let _client = client.await.unwrap();
    server.suspend_connections(PAUSE_DURATION).await;
    let connection = &server.get_idle_connections()[0];
    let export = MemoryBackend::new(READ_BYTES.into()).open_export("db").await.unwrap();
    let memory = export.get_memory();
    let count_admitted_reads = || {
        std::iter::from_fn(|| memory.try_reserve_bytes(tervol_nbd::Direction::Read, READ_BYTES))
            .collect::<Vec<_>>()
            .len()
    };
    let socket = connection.get_socket().try_clone_to_owned().unwrap();
    let restored_connection = IdleConnection::restore(socket, export, connection.save_state()).unwrap();
    assert_eq!(count_admitted_reads(), 1);
    drop(restored_connection);
    assert_eq!(count_admitted_reads(), 2);

    // An unsent reply passes on one segment at most, so it needs no reservation.
    backend.lock_disk().resume_completions();
    let _ = timeout(PAUSE_DURATION, server.serve_connections()).await;
    server.suspend_connections(PAUSE_DURATION).await;
    assert!(minicbor::to_vec(server.get_idle_connections()[0].save_state()).unwrap().len() < 2 << 20);
}

/// Returns the count of requests that release 0.3.1 starts at once when it restores `connection`.
fn count_saved_requests(connection: &IdleConnection<impl Export>) -> u64 {
    let state = minicbor::to_vec(connection.save_state()).unwrap();
    let mut decoder = minicbor::Decoder::new(&state);
    decoder.array().unwrap();
    // `negotiated`, `input` and `output` precede `requests`, which starts with `in_flight`.
    (0..3).for_each(|_| decoder.skip().unwrap());
    decoder.array().unwrap();
    decoder.array().unwrap().unwrap()
}

#[tokio::test]
async fn start_no_waiting_read_at_a_restore_and_answer_all() {
    const READ_BYTES: u32 = 1 << 20;
    let directory = tempfile::tempdir().unwrap();
    let (path, backend) = (directory.path().join("nbd.sock"), Arc::new(MemoryBackend::new(READ_BYTES.into())));
    let mut server = Server::new(Listener::bind(&path).await.unwrap(), backend.clone(), Vec::new());
    backend.lock_disk().is_stalled = true;
    let client = spawn_blocking(move || {
        let (mut sender, mut receiver) = NbdClient::connect(&format_export_uri(&path, "db")).unwrap().split();
        (0..50)
            .for_each(|cookie| sender.send_request(cookie, Command::Read { offset: 0, length: READ_BYTES }).unwrap());
        sender.send_request(50, Command::Flush).unwrap();
        std::collections::BTreeSet::from_iter((0..=50).map(|_| receiver.receive_reply().unwrap().cookie))
    });
    // The first 33 reads and the flush.
    while backend.lock_disk().command_count < 34 {
        let _ = timeout(PAUSE_DURATION, server.serve_connections()).await;
    }
    server.suspend_connections(PAUSE_DURATION).await;
    let (connection, next_backend) = (&server.get_idle_connections()[0], MemoryBackend::new(READ_BYTES.into()));
    assert_eq!(count_saved_requests(connection), 34);
    let socket = connection.get_socket().try_clone_to_owned().unwrap();
    let export = next_backend.open_export("db").await.unwrap();
    let connection = IdleConnection::restore(socket, export, connection.save_state()).unwrap();
    assert_eq!(next_backend.lock_disk().command_count, 34);
    let listener = Listener::bind(&directory.path().join("next.sock")).await.unwrap();
    let mut next_server = Server::new(listener, Arc::new(next_backend), vec![connection]);
    tokio::select! {
        never = next_server.serve_connections() => match never {},
        cookies = client => assert!(cookies.unwrap().into_iter().eq(0..=50)),
    }
}
