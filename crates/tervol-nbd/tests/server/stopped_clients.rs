//! Clients that receive no replies while other requests need their memory.

use std::time::Duration;

use tervol_nbd::client::{Command, NbdClient, ReplyReceiver, RequestSender};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use crate::closed_clients::ScriptedConnection;
use crate::memory_backend::{MemoryBackend, TestServer};
use crate::raw_client::{CMD_READ, encode_request};

const READ_BYTES: u32 = 32 << 20;

/// Returns a client whose read at `offset` has lost its memory to the reads of later clients.
fn start_evicted_read(server: &TestServer, offset: u64) -> (RequestSender, ReplyReceiver) {
    // The export's memory fits two reads. The last two keep it until they close, so the first two must both be evicted.
    let [first_client, ..] = [1, 2, 3, 4].map(|command_count| {
        let (mut sender, receiver) = NbdClient::connect(&server.get_uri("db")).unwrap().split();
        sender.send_request(1, Command::Read { offset, length: READ_BYTES }).unwrap();
        server.wait_until(|disk| disk.command_count == command_count);
        server.lock_disk().stalled_read_bytes = (2..4).contains(&command_count).then_some(READ_BYTES);
        (sender, receiver)
    });
    first_client
}

#[test]
fn read_evicted_data_again_without_splitting_a_segment() {
    let server = TestServer::start(1 << 30);
    let build_data = |modulus| Vec::from_iter((0..READ_BYTES).map(|index| (index % modulus) as u8));
    let (old_data, new_data) = (build_data(251), build_data(241));
    server.lock_disk().write_bytes(7, &old_data);
    let (_sender, mut receiver) = start_evicted_read(&server, 7);
    server.lock_disk().write_bytes(7, &new_data);
    let data = receiver.receive_reply().unwrap().data;
    let segments = data.chunks(1 << 20).zip(old_data.chunks(1 << 20));
    let old_bytes = segments.take_while(|(segment, old_segment)| segment == old_segment).count() << 20;
    assert!((1..=4 << 20).contains(&old_bytes), "old_bytes={old_bytes}");
    assert!(data[old_bytes..] == new_data[old_bytes..]);
}

#[test]
fn close_connection_whose_evicted_data_is_unreadable() {
    let server = TestServer::start(1 << 30);
    let (_sender, mut receiver) = start_evicted_read(&server, 0);
    server.lock_disk().failing_offset = Some(9 << 20);
    assert!(receiver.receive_reply().is_err());
    server.wait_until(|disk| disk.open_count == 0);
}

/// On tokio's paused clock. The stopped readers get their memory in turn, which takes 6 s.
#[tokio::test(start_paused = true)]
async fn answer_read_behind_200_stopped_readers_and_then_theirs() {
    const LENGTH: u32 = 4 << 20;
    let backend = MemoryBackend::new(LENGTH.into());
    let expected = Vec::from_iter((0..LENGTH).map(|index| (index % 251) as u8));
    backend.lock_disk().write_bytes(0, &expected);
    let mut connections = Vec::new();
    for _ in 0..201 {
        connections.push(ScriptedConnection::open_export(&backend, false).await);
    }
    let (running_reader, stopped_readers) = connections.split_first_mut().unwrap();
    for reader in stopped_readers.iter_mut() {
        reader.stream.write_all(&encode_request(CMD_READ, 0, 0, LENGTH)).await.unwrap();
    }
    sleep(Duration::from_millis(100)).await;
    running_reader.stream.write_all(&encode_request(CMD_READ, 0, 0, LENGTH)).await.unwrap();
    let mut reply = vec![0; 16 + LENGTH as usize];
    timeout(Duration::from_secs(1), running_reader.stream.read_exact(&mut reply)).await.unwrap().unwrap();
    assert!(reply[16..] == expected);
    sleep(Duration::from_secs(60)).await;
    // Only 32 of them have retained their segments.
    for reader in stopped_readers.iter_mut().step_by(10) {
        reader.stream.read_exact(&mut reply).await.unwrap();
        assert!(reply[16..] == expected);
    }
}
