use bytes::Buf;
use tervol_nbd::MAX_PAYLOAD_BYTES;

use crate::memory_backend::TestServer;
use crate::raw_client::*;

const SIZE_BYTES: u64 = 16 << 30;

fn get_extents(client: &mut RawClient, flags: u16, offset: u64, length: u32) -> Vec<(u32, u32)> {
    let descriptors = client.execute_command(CMD_BLOCK_STATUS, flags, offset, length).unwrap();
    descriptors.chunks(8).map(|mut descriptor| (descriptor.get_u32(), descriptor.get_u32())).collect()
}

#[test]
fn invalid_request_gets_its_error_and_the_connection_continues() {
    let server = TestServer::start(SIZE_BYTES);
    for is_structured in [false, true] {
        let mut client = RawClient::open_export(&server, is_structured);
        let cases = [
            (CMD_READ, 0, SIZE_BYTES - 511, 512, EINVAL),
            (CMD_READ, 0, u64::MAX, 2, EINVAL),
            (CMD_READ, 0, 0, 0, EINVAL),
            (CMD_READ, 0, 0, MAX_PAYLOAD_BYTES + 1, EINVAL),
            (CMD_READ, FLAG_DF, 0, u32::MAX, if is_structured { EOVERFLOW } else { EINVAL }),
            (CMD_READ, FLAG_NO_HOLE, 0, 512, EINVAL),
            (CMD_WRITE, 0, SIZE_BYTES, 1, ENOSPC),
            (CMD_WRITE, 0, u64::MAX - 10, 512, ENOSPC),
            (CMD_WRITE, 0, 0, 0, EINVAL),
            (CMD_WRITE, 0, 0, MAX_PAYLOAD_BYTES + 1, EINVAL),
            (CMD_WRITE, 1 << 15, 0, 512, EINVAL),
            (CMD_WRITE_ZEROES, 0, SIZE_BYTES - 1, 2, ENOSPC),
            (CMD_WRITE_ZEROES, FLAG_NO_HOLE | FLAG_FAST_ZERO, 0, 512, ENOTSUP),
            (CMD_TRIM, 0, SIZE_BYTES - 1, 2, EINVAL),
            (CMD_BLOCK_STATUS, 0, SIZE_BYTES, 1, EINVAL),
            (CMD_FLUSH, 0, 0, 1, EINVAL),
            (5, 0, 0, 512, EINVAL),
            (0xffff, 0, 0, 512, EINVAL),
        ];
        for case @ (command, flags, offset, length, expected_code) in cases {
            assert_eq!(client.execute_command(command, flags, offset, length), Err(expected_code), "case={case:?}");
        }
        assert_eq!(client.execute_command(CMD_READ, FLAG_FUA, SIZE_BYTES - 1, 1).unwrap(), [0][..]);
    }
    assert_eq!(server.lock_disk().command_count, 2);
}

#[test]
fn maximum_unaligned_payload_above_4_gib_reads_back() {
    let server = TestServer::start(SIZE_BYTES);
    let offset = (5 << 30) + 513;
    RawClient::open_export(&server, false).execute_command(CMD_WRITE, FLAG_FUA, offset, MAX_PAYLOAD_BYTES).unwrap();
    for (is_structured, flags) in [(false, 0), (true, FLAG_DF)] {
        let mut client = RawClient::open_export(&server, is_structured);
        let data = client.execute_command(CMD_READ, flags, offset - 1, MAX_PAYLOAD_BYTES).unwrap();
        assert!(data[0] == 0 && data[1..].iter().all(|byte| *byte == 0xab));
        assert_eq!(client.execute_command(CMD_READ, 0, offset - (4 << 30), 512).unwrap(), vec![0; 512]);
    }
}

#[test]
fn block_status_follows_writes_zeroing_and_a_trim_above_2_gib() {
    let server = TestServer::start(SIZE_BYTES);
    let mut client = RawClient::open_export(&server, true);
    let offset = 3 << 30;
    client.execute_command(CMD_WRITE, 0, offset + 4096, 8192).unwrap();
    client.execute_command(CMD_WRITE_ZEROES, FLAG_FAST_ZERO, offset + 8192, 4096).unwrap();
    client.execute_command(CMD_WRITE_ZEROES, FLAG_NO_HOLE, offset + 12288, 4096).unwrap();
    assert_eq!(get_extents(&mut client, 0, offset + 96, 16000), [(4000, 3), (4096, 0), (4096, 3), (3808, 0)]);
    assert_eq!(get_extents(&mut client, FLAG_REQ_ONE, offset, 16384), [(4096, 3)]);
    client.execute_command(CMD_TRIM, 0, 0, u32::MAX).unwrap();
    assert_eq!(get_extents(&mut client, 0, 0, u32::MAX), [(u32::MAX, 3)]);
}

#[test]
fn truncated_or_corrupt_request_affects_no_other_connection() {
    let server = TestServer::start(SIZE_BYTES);
    let mut other_client = RawClient::open_export(&server, true);
    let write = [encode_request(CMD_WRITE, 0, 0, 4096), vec![1; 4096]].concat();
    for input in [&write[..10], &write[..write.len() - 1], &encode_request(CMD_WRITE, 0, 0, u32::MAX)] {
        let mut client = RawClient::open_export(&server, false);
        client.send_bytes(input);
        assert_eq!(other_client.execute_command(CMD_READ, 0, 0, 4096).unwrap(), vec![0; 4096]);
    }
    let mut client = RawClient::open_export(&server, false);
    client.send_bytes(&[0xff; 28]);
    client.assert_closed();
    server.wait_until(|disk| disk.open_count == 1);
    assert_eq!(other_client.execute_command(CMD_READ, 0, 0, 4096).unwrap(), vec![0; 4096]);
}

#[test]
fn disconnect_waits_for_requests_in_flight() {
    let server = TestServer::start(SIZE_BYTES);
    let mut client = RawClient::open_export(&server, false);
    server.lock_disk().is_stalled = true;
    client.send_bytes(&[encode_request(CMD_READ, 0, 0, 512), encode_request(CMD_DISC, 0, 0, 0)].concat());
    server.wait_until(|disk| disk.command_count == 1);
    server.lock_disk().resume_completions();
    assert_eq!(client.receive_reply(CMD_READ, 0, 512).unwrap(), vec![0; 512]);
    client.assert_closed();
}

#[test]
fn client_that_reads_no_replies_gets_backpressure() {
    let server = TestServer::start(SIZE_BYTES);
    let mut client = RawClient::open_export(&server, false);
    let length = 8 << 20;
    client.send_bytes(&encode_request(CMD_READ, 0, 0, length).repeat(12));
    server.wait_until(|disk| disk.command_count >= 5);
    RawClient::open_export(&server, false).execute_command(CMD_FLUSH, 0, 0, 0).unwrap();
    assert_eq!(server.lock_disk().command_count, 5 + 1);
    for _ in 0..12 {
        client.receive_reply(CMD_READ, 0, length).unwrap();
    }
}

#[test]
fn unread_requests_of_a_dead_client_never_overwrite_later_writes() {
    let server = TestServer::start(SIZE_BYTES);
    let mut dead_client = RawClient::open_export(&server, false);
    server.lock_disk().is_stalled = true;
    dead_client.send_bytes(&encode_request(CMD_FLUSH, 0, 0, 0).repeat(1024));
    dead_client.send_bytes(&[encode_request(CMD_WRITE, 0, 0, 1), vec![1]].concat());
    server.wait_until(|disk| disk.command_count >= 1024);
    drop(dead_client);

    let mut client = RawClient::open_export(&server, false);
    client.send_bytes(&[encode_request(CMD_WRITE, 0, 0, 1), vec![2]].concat());
    server.wait_until(|disk| disk.command_count > 1024);
    server.lock_disk().resume_completions();
    client.receive_reply(CMD_WRITE, 0, 1).unwrap();
    server.wait_until(|disk| disk.open_count == 1);
    let disk = server.lock_disk();
    assert_eq!((disk.read_bytes(0, 1), disk.command_count), (vec![2], 1025));
}

/// A writable export refuses `FLAG_TO_END`, as every export of an earlier release does.
#[test]
fn list_the_same_ranges_with_one_query_to_the_end_or_after_its_refusal() {
    let offsets = [0, (1 << 30) - 4096, 1 << 30, (5 << 30) + 4096, SIZE_BYTES - 4096];
    for (is_read_only, expected_count) in [(true, 1), (false, 16)] {
        let server = TestServer::start(SIZE_BYTES);
        offsets.iter().for_each(|offset| server.lock_disk().write_bytes(*offset, &[1]));
        server.lock_disk().is_read_only = is_read_only;
        let mut client =
            tervol_nbd::client::AllocationClient::connect(&server.get_uri("db")).unwrap().enable_read_ahead();
        let list_ranges = |index: u64| client.list_data_ranges(index << 30..(index + 1) << 30).unwrap();
        assert_eq!(Vec::from_iter((0..16).flat_map(list_ranges)), offsets.map(|offset| offset..offset + 4096));
        assert_eq!(server.lock_disk().command_count, expected_count);
    }
}
