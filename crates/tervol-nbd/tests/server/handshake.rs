use bytes::Buf;
use tervol_nbd::{ConnectionError, serve_connection};
use tokio::io::AsyncWriteExt;

use crate::memory_backend::{MemoryBackend, TestServer};
use crate::raw_client::*;

const SIZE_BYTES: u64 = 1 << 20;

#[test]
fn export_name_is_padded_unless_no_zeroes_is_set() {
    let server = TestServer::start(SIZE_BYTES);
    for (client_flags, padding_bytes) in [(0, 124), (1, 124), (3, 0)] {
        let mut client = RawClient::connect(&server, client_flags);
        client.send_option(OPT_EXPORT_NAME, b"db");
        let mut reply = client.receive_bytes(10 + padding_bytes);
        assert_eq!((reply.get_u64(), reply.get_u16()), (SIZE_BYTES, 0b1001_0110_1101));
        assert_eq!(reply, vec![0; padding_bytes]);
        assert_eq!(client.execute_command(CMD_READ, 0, 0, 512).unwrap(), vec![0; 512]);
    }
}

#[test]
fn violation_without_error_reply_closes_the_connection() {
    let server = TestServer::start(SIZE_BYTES);
    RawClient::connect(&server, 4).assert_closed();
    let cases: [(u32, u32, &[u8]); 5] = [
        (3, OPT_EXPORT_NAME, b"missing"),
        (3, OPT_EXPORT_NAME, b"busy"),
        (3, OPT_EXPORT_NAME, b"\xff"),
        (3, OPT_EXPORT_NAME, &[b'a'; 4097]),
        (0, OPT_LIST, b""),
    ];
    for (client_flags, option, data) in cases {
        let mut client = RawClient::connect(&server, client_flags);
        client.send_option(option, data);
        client.assert_closed();
    }
    let mut client = RawClient::connect(&server, 3);
    client.send_bytes(&[0; 16]);
    client.assert_closed();
}

#[test]
fn negotiation_continues_after_each_refused_option() {
    let server = TestServer::start(SIZE_BYTES);
    let mut client = RawClient::connect(&server, 3);
    let cases = [
        (999, vec![1, 2, 3], REP_ERR_UNSUP),
        (999, vec![0; 1 << 20], REP_ERR_UNSUP),
        (OPT_STARTTLS, vec![], REP_ERR_UNSUP),
        (OPT_GO, vec![0; 1 << 20], REP_ERR_TOO_BIG),
        (OPT_LIST, vec![0], REP_ERR_INVALID),
        (OPT_STRUCTURED_REPLY, vec![0], REP_ERR_INVALID),
        (OPT_GO, vec![], REP_ERR_INVALID),
        (OPT_GO, vec![0xff; 8], REP_ERR_INVALID),
        (OPT_INFO, b"\0\0\0\x02db\0\x02\0\x01".to_vec(), REP_ERR_INVALID),
        (OPT_LIST_META_CONTEXT, b"\0\0\0\x02db\xff\xff\xff\xff".to_vec(), REP_ERR_INVALID),
        (OPT_LIST_META_CONTEXT, encode_context_query("missing", "base:"), REP_ERR_UNKNOWN),
        (OPT_SET_META_CONTEXT, encode_context_query("db", "base:allocation"), REP_ERR_INVALID),
        (OPT_INFO, encode_export_query("missing"), REP_ERR_UNKNOWN),
        (OPT_GO, encode_export_query(""), REP_ERR_UNKNOWN),
        (OPT_GO, encode_export_query("busy"), REP_ERR_POLICY),
    ];
    for (index, (option, data, expected_reply)) in cases.into_iter().enumerate() {
        assert_eq!(client.exchange_option(option, &data), [expected_reply], "index={index}");
    }
    assert_eq!(client.exchange_option(OPT_GO, &encode_export_query("db")), [REP_INFO, REP_INFO, REP_ACK]);
    assert!(client.execute_command(CMD_FLUSH, 0, 0, 0).is_ok());
}

#[test]
fn list_and_info_open_no_export() {
    let server = TestServer::start(SIZE_BYTES);
    let mut client = RawClient::connect(&server, 3);
    assert_eq!(client.exchange_option(OPT_LIST, &[]), [REP_SERVER, REP_SERVER, REP_ACK]);
    assert_eq!(client.exchange_option(OPT_INFO, &encode_export_query("busy")), [REP_INFO, REP_INFO, REP_ACK]);
    assert_eq!(client.exchange_option(OPT_INFO, b"\0\0\0\x02db\0\x01\0\x01"), [REP_INFO, REP_INFO, REP_INFO, REP_ACK]);
    assert_eq!(server.lock_disk().open_count, 0);
    assert_eq!(client.exchange_option(OPT_ABORT, &[]), [REP_ACK]);
    client.assert_closed();
}

#[test]
fn block_status_needs_the_last_selection_to_name_the_opened_export() {
    let server = TestServer::start(SIZE_BYTES);
    for (name, query, expected_reply_count) in [("busy", "base:allocation", 2), ("db", "base:", 1), ("db", "x:y", 1)] {
        let mut client = RawClient::connect(&server, 3);
        client.exchange_option(OPT_STRUCTURED_REPLY, &[]);
        client.exchange_option(OPT_SET_META_CONTEXT, &encode_context_query("db", "base:allocation"));
        let replies = client.exchange_option(OPT_SET_META_CONTEXT, &encode_context_query(name, query));
        assert_eq!(replies.len(), expected_reply_count);
        let replies = client.exchange_option(OPT_LIST_META_CONTEXT, &encode_context_query("db", "base:"));
        assert_eq!(replies, [REP_META_CONTEXT, REP_ACK]);
        client.exchange_option(OPT_GO, &encode_export_query("db"));
        assert_eq!(client.execute_command(CMD_BLOCK_STATUS, 0, 0, 4096), Err(EINVAL));
    }
}

#[tokio::test(start_paused = true)]
async fn stalled_handshake_times_out() {
    // The last client sends complete options but never reads their replies.
    for input in [&b""[..], b"\0\0\0\x03IHAVE", b"\0\0\0\x03IHAVEOPT\0\0\0\x03\0\0\0\0"] {
        let (mut client, stream) = tokio::io::duplex(32);
        client.write_all(input).await.unwrap();
        let result = serve_connection(stream, None, &MemoryBackend::default()).await;
        assert!(matches!(result, Err(ConnectionError::HandshakeTimeout { .. })), "result={result:?}");
    }
}
