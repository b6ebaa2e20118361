//! Connections that the server does not read, on tokio's paused clock.

use std::sync::Arc;
use std::time::Duration;

use tervol_nbd::{Listener, MAX_CONNECTION_REQUESTS, Server};
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;
use tokio::task::yield_now;

use crate::memory_backend::MemoryBackend;
use crate::raw_client::*;

#[tokio::test(start_paused = true)]
async fn close_export_at_hangup_without_a_timer() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("nbd.sock");
    let backend = MemoryBackend::new(4096);
    backend.lock_disk().is_stalled = true;
    tokio::spawn(Server::serve_listener(Listener::bind(&path).await.unwrap(), Arc::new(backend.clone())));
    let mut stream = UnixStream::connect(path).await.unwrap();
    stream.write_all(b"\0\0\0\x03IHAVEOPT\0\0\0\x01\0\0\0\x02db").await.unwrap();
    stream.write_all(&encode_request(CMD_READ, 0, 0, 1).repeat(MAX_CONNECTION_REQUESTS)).await.unwrap();
    // A task that yields keeps the clock from advancing.
    let deadline = std::time::Instant::now() + Duration::from_secs(60);
    while backend.lock_disk().command_count < MAX_CONNECTION_REQUESTS {
        assert!(std::time::Instant::now() < deadline, "the requests have not started");
        yield_now().await;
    }
    stream.write_all(&encode_request(CMD_READ, 0, 0, 1)).await.unwrap();
    yield_now().await;
    stream.into_std().unwrap().shutdown(std::net::Shutdown::Both).unwrap();
    for _ in 0..10 {
        yield_now().await;
    }
    assert_eq!(backend.lock_disk().open_count, 0);
}

/// The primary answers a read of an unreadable block only after 30 s.
#[tokio::test(start_paused = true)]
async fn start_write_behind_33_mib_of_unanswered_reads() {
    check_write_behind_unanswered_reads(33).await;
}

#[tokio::test(start_paused = true)]
async fn start_write_behind_1000_mib_of_unanswered_reads() {
    check_write_behind_unanswered_reads(1000).await;
}

async fn check_write_behind_unanswered_reads(read_count: usize) {
    const STARTED_READ_COUNT: usize = 33;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("nbd.sock");
    let backend = MemoryBackend::new(2 << 20);
    backend.lock_disk().is_stalled = true;
    tokio::spawn(Server::serve_listener(Listener::bind(&path).await.unwrap(), Arc::new(backend.clone())));
    let mut stream = UnixStream::connect(path).await.unwrap();
    stream.write_all(b"\0\0\0\x03IHAVEOPT\0\0\0\x01\0\0\0\x02db").await.unwrap();
    let reads = encode_request(CMD_READ, 0, 0, 1 << 20).repeat(read_count);
    stream.write_all(&[reads, encode_request(CMD_WRITE, 0, 1 << 20, 1), vec![1]].concat()).await.unwrap();
    let deadline = std::time::Instant::now() + Duration::from_secs(60);
    while backend.lock_disk().command_count < STARTED_READ_COUNT {
        assert!(std::time::Instant::now() < deadline, "the reads have not started");
        yield_now().await;
    }
    tokio::time::sleep(Duration::from_secs(10)).await;
    let disk = backend.lock_disk();
    assert_eq!((disk.read_bytes(1 << 20, 1), disk.command_count), (vec![1], STARTED_READ_COUNT + 1));
}
