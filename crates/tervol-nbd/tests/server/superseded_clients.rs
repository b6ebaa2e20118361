//! The server never closes the TCP connection of a superseded client, which would reconnect and supersede its successor.

use std::time::Duration;

use tervol_nbd::{Backend, Direction, Export, MAX_PAYLOAD_BYTES};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::time::sleep;

use crate::closed_clients::{ScriptedConnection, advance_clock};
use crate::memory_backend::MemoryBackend;
use crate::raw_client::*;

const EIO: u32 = 5;

/// Makes the largest requests wait for the export's memory until the connections have released theirs.
async fn supersede_clients(backend: &MemoryBackend) {
    advance_clock().await;
    backend.lock_disk().is_superseded = true;
    let memory = backend.open_export("db").await.unwrap().get_memory();
    let reserve_bytes = |direction| memory.clone().reserve_bytes(direction, MAX_PAYLOAD_BYTES, false);
    for direction in [Direction::Read, Direction::Write] {
        // A third request waits even if the share fits the first two beside those of the connections.
        let reservations = tokio::join!(reserve_bytes(direction), reserve_bytes(direction));
        let _ = tokio::time::timeout(Duration::from_secs(10), reserve_bytes(direction)).await;
        drop(reservations);
    }
    for direction in [Direction::Read, Direction::Write] {
        let [request_count, expected] = [memory.clone(), MemoryBackend::new(0).lock_disk().get_memory()]
            .map(|memory| Vec::from_iter(std::iter::from_fn(|| memory.try_reserve_bytes(direction, 64 << 10))).len());
        assert_eq!(request_count, expected, "a connection keeps memory for direction={direction:?}");
    }
}

/// Returns the error code of the next structured reply, or 0.
async fn receive_structured_reply(stream: &mut DuplexStream) -> u32 {
    loop {
        assert_eq!(stream.read_u32().await.unwrap(), 0x668e_33ef);
        let (flags, chunk_type) = (stream.read_u16().await.unwrap(), stream.read_u16().await.unwrap());
        let _cookie = stream.read_u64().await.unwrap();
        let mut payload = vec![0; stream.read_u32().await.unwrap() as usize];
        stream.read_exact(&mut payload).await.unwrap();
        if flags == 1 {
            return if chunk_type >> 15 == 1 { u32::from_be_bytes(*payload.first_chunk().unwrap()) } else { 0 };
        }
    }
}

#[tokio::test(start_paused = true)]
async fn fail_evicted_reads_of_superseded_client() {
    const MIB: u32 = 1 << 20;
    for (lengths, expected) in [([8 * MIB, MIB, 4 * MIB], [EIO; 3]), ([MIB, 8 * MIB, 4096], [0, EIO, EIO])] {
        let backend = MemoryBackend::new(1 << 30);
        let mut connection = ScriptedConnection::open_export(&backend, true).await;
        connection
            .stream
            .write_all(&lengths.map(|length| encode_request(CMD_READ, 0, 0, length)).concat())
            .await
            .unwrap();
        supersede_clients(&backend).await;
        connection.stream.write_all(&encode_request(CMD_FLUSH, 0, 0, 0)).await.unwrap();
        for expected_code in expected.into_iter().chain([EIO]) {
            assert_eq!(receive_structured_reply(&mut connection.stream).await, expected_code, "lengths={lengths:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn keep_connection_whose_simple_reply_cannot_fail() {
    let backend = MemoryBackend::new(1 << 30);
    let mut connection = ScriptedConnection::open_export(&backend, false).await;
    connection.stream.write_all(&encode_request(CMD_READ, 0, 0, 8 << 20)).await.unwrap();
    supersede_clients(&backend).await;
    connection.stream.read_exact(&mut vec![0; 16 + (1 << 20)]).await.unwrap();
    sleep(Duration::from_secs(60)).await;
    assert!(!connection.server_task.is_finished());
}

#[tokio::test(start_paused = true)]
async fn fail_stalled_write_of_superseded_client() {
    let backend = MemoryBackend::new(1 << 30);
    let mut connection = ScriptedConnection::open_export(&backend, true).await;
    connection.stream.write_all(&[encode_request(CMD_WRITE, 0, 0, 4 << 20), vec![1]].concat()).await.unwrap();
    supersede_clients(&backend).await;
    connection.stream.write_all(&vec![1; (4 << 20) - 1]).await.unwrap();
    assert_eq!(receive_structured_reply(&mut connection.stream).await, EIO);
}

#[tokio::test(start_paused = true)]
async fn notice_end_of_superseded_connection_whose_requests_wait() {
    let write = [encode_request(CMD_WRITE, 0, 0, 1 << 20), vec![1; 1 << 20]].concat();
    // The connection's limit, and a disconnection that waits for the reads.
    for (read_count, has_disconnect) in [(2, false), (1, true)] {
        let backend = MemoryBackend::new(1 << 30);
        backend.lock_disk().is_stalled = true;
        let mut connection = ScriptedConnection::open_export(&backend, true).await;
        let mut requests = encode_request(CMD_READ, 0, 0, MAX_PAYLOAD_BYTES).repeat(read_count);
        requests.extend(has_disconnect.then(|| encode_request(CMD_DISC, 0, 0, 0)).into_iter().flatten());
        connection.stream.write_all(&requests).await.unwrap();
        advance_clock().await;
        assert!(!connection.server_task.is_finished());
        backend.lock_disk().is_superseded = true;
        // This wakes the connection, whose reads stay unanswered.
        backend.lock_disk().resume_completions();
        backend.lock_disk().is_stalled = true;
        let end_connection = async {
            if !has_disconnect {
                connection.stream.write_all(&write).await.unwrap();
                assert_eq!(receive_structured_reply(&mut connection.stream).await, EIO);
                connection.stream.shutdown().await.unwrap();
            }
            connection.server_task.await.unwrap().unwrap();
        };
        tokio::time::timeout(Duration::from_secs(10), end_connection).await.expect("the connection stays open");
        assert_eq!(backend.lock_disk().command_count, read_count);
    }
}

#[tokio::test(start_paused = true)]
async fn fail_waiting_reads_of_superseded_client() {
    let backend = MemoryBackend::new(1 << 30);
    backend.lock_disk().is_stalled = true;
    let mut connection = ScriptedConnection::open_export(&backend, true).await;
    connection.stream.write_all(&encode_request(CMD_READ, 0, 0, MAX_PAYLOAD_BYTES).repeat(4)).await.unwrap();
    advance_clock().await;
    backend.lock_disk().is_superseded = true;
    backend.lock_disk().resume_completions();
    backend.lock_disk().is_stalled = true;
    for _ in 0..2 {
        assert_eq!(receive_structured_reply(&mut connection.stream).await, EIO);
    }
    assert_eq!(backend.lock_disk().command_count, 2);
}
