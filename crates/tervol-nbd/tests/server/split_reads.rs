//! Reads that continue in parts while stopped clients hold all memory of the read-only connections.

use bytes::Buf;

use crate::memory_backend::TestServer;
use crate::raw_client::*;

/// Returns the data of the consecutive chunks from `offset`, and whether an error chunk has ended the reply.
fn receive_chunks(client: &mut RawClient, offset: u64) -> (Vec<u8>, bool) {
    const TYPE_ERROR: u16 = 0x8001;
    let mut data = Vec::new();
    loop {
        let mut header = client.receive_bytes(20).split_off(4);
        let (is_done, is_error, _cookie) = (header.get_u16() == 1, header.get_u16() == TYPE_ERROR, header.get_u64());
        let mut chunk = client.receive_bytes(header.get_u32() as usize);
        if !is_error {
            assert_eq!(chunk.get_u64(), offset + data.len() as u64);
            data.extend(chunk);
        }
        if is_done {
            return (data, is_error);
        }
    }
}

fn fill_reader_memory(server: &TestServer) -> [RawClient; 6] {
    server.lock_disk().is_read_only = true;
    let mut clients = [(); 6].map(|()| RawClient::open_export(server, false));
    clients.iter_mut().for_each(|client| client.send_bytes(&encode_request(CMD_READ, 0, 0, 32 << 20)));
    server.wait_until(|disk| disk.get_memory_wait_count() == 4 && disk.command_count == 4);
    clients
}

#[test]
fn split_no_read_of_mutable_export() {
    let server = TestServer::start(32 << 20);
    let stopped_clients = fill_reader_memory(&server);
    let mut client = RawClient::open_export(&server, true);
    client.send_bytes(&encode_request(CMD_READ, 0, 0, 4 << 20));
    // Exceeds the timeout after which a snapshot's read is split.
    std::thread::sleep(std::time::Duration::from_secs(2));
    drop(stopped_clients);
    assert_eq!(client.receive_reply(CMD_READ, 0, 4 << 20).unwrap().len(), 4 << 20);
}

#[test]
fn answer_split_reads_with_their_data_or_first_error() {
    const FAILING_OFFSET: usize = 3 << 19;
    let server = TestServer::start(1 << 30);
    let expected = Vec::from_iter((0..4_u32 << 20).map(|index| (index % 251) as u8));
    server.lock_disk().write_bytes(0, &expected);
    server.lock_disk().is_immutable = true;
    server.lock_disk().failing_offset = Some(FAILING_OFFSET as u64);
    let _stopped_clients = fill_reader_memory(&server);

    let mut client = RawClient::open_export(&server, true);
    assert_eq!(client.execute_command(CMD_BLOCK_STATUS, 0, 0, 1 << 30).unwrap().get_u32(), 1 << 20);
    for offset in [7, 1 << 20, 0] {
        client.send_bytes(&encode_request(CMD_READ, 0, offset, 3_000_000));
    }
    assert!(receive_chunks(&mut client, 7) == (expected[7..3_000_007].to_vec(), false));
    assert!(receive_chunks(&mut client, 1 << 20) == (expected[1 << 20..FAILING_OFFSET].to_vec(), true));
    assert!(receive_chunks(&mut client, 0) == (expected[..3_000_000].to_vec(), false));
}
