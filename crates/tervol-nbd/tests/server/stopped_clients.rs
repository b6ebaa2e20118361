//! Clients that receive no replies while other requests need their memory.

use tervol_nbd::client::{Command, NbdClient, ReplyReceiver, RequestSender};

use crate::memory_backend::TestServer;

const READ_BYTES: u32 = 32 << 20;

/// Returns a client whose read at `offset` has lost its memory to the reads of later clients.
fn start_evicted_read(server: &TestServer, offset: u64) -> (RequestSender, ReplyReceiver) {
    let [first_client, ..] = [1, 2, 3, 4].map(|command_count| {
        let (mut sender, receiver) = NbdClient::connect(&server.get_uri("db")).unwrap().split();
        sender.send_request(1, Command::Read { offset, length: READ_BYTES }).unwrap();
        server.wait_until(|disk| disk.command_count == command_count);
        // The export's memory fits two reads. The last two keep it, so the first two must both be evicted.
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
