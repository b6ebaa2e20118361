//! A client that can send anything. Its constants are independent of the server's.

use std::io::{ErrorKind, Read, Write};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};

use crate::memory_backend::TestServer;

pub const OPT_EXPORT_NAME: u32 = 1;
pub const OPT_ABORT: u32 = 2;
pub const OPT_LIST: u32 = 3;
pub const OPT_STARTTLS: u32 = 5;
pub const OPT_INFO: u32 = 6;
pub const OPT_GO: u32 = 7;
pub const OPT_STRUCTURED_REPLY: u32 = 8;
pub const OPT_LIST_META_CONTEXT: u32 = 9;
pub const OPT_SET_META_CONTEXT: u32 = 10;

pub const REP_ACK: u32 = 1;
pub const REP_SERVER: u32 = 2;
pub const REP_INFO: u32 = 3;
pub const REP_META_CONTEXT: u32 = 4;
pub const REP_ERR_UNSUP: u32 = 0x8000_0001;
pub const REP_ERR_POLICY: u32 = 0x8000_0002;
pub const REP_ERR_INVALID: u32 = 0x8000_0003;
pub const REP_ERR_UNKNOWN: u32 = 0x8000_0006;
pub const REP_ERR_TOO_BIG: u32 = 0x8000_0009;

pub const CMD_READ: u16 = 0;
pub const CMD_WRITE: u16 = 1;
pub const CMD_DISC: u16 = 2;
pub const CMD_FLUSH: u16 = 3;
pub const CMD_TRIM: u16 = 4;
pub const CMD_WRITE_ZEROES: u16 = 6;
pub const CMD_BLOCK_STATUS: u16 = 7;

pub const FLAG_FUA: u16 = 1;
pub const FLAG_NO_HOLE: u16 = 2;
pub const FLAG_DF: u16 = 4;
pub const FLAG_REQ_ONE: u16 = 8;
pub const FLAG_FAST_ZERO: u16 = 16;

pub const EINVAL: u32 = 22;
pub const ENOSPC: u32 = 28;
pub const EOVERFLOW: u32 = 75;
pub const ENOTSUP: u32 = 95;

const COOKIE: u64 = 0x0123_4567_89ab_cdef;

fn encode_string(text: &str) -> Vec<u8> {
    [&(text.len() as u32).to_be_bytes(), text.as_bytes()].concat()
}

pub fn encode_export_query(name: &str) -> Vec<u8> {
    [encode_string(name), vec![0, 0]].concat()
}

pub fn encode_context_query(name: &str, query: &str) -> Vec<u8> {
    [encode_string(name), vec![0, 0, 0, 1], encode_string(query)].concat()
}

pub fn encode_request(command: u16, flags: u16, offset: u64, length: u32) -> Vec<u8> {
    let mut request = Vec::new();
    request.put_u32(0x2560_9513);
    request.put_u16(flags);
    request.put_u16(command);
    request.put_u64(COOKIE);
    request.put_u64(offset);
    request.put_u32(length);
    request
}

pub struct RawClient {
    stream: UnixStream,
    is_structured: bool,
}

/// A child process that another test is spawning holds a copy of the descriptor, which would delay the close.
impl Drop for RawClient {
    fn drop(&mut self) {
        let _ = self.stream.shutdown(std::net::Shutdown::Both);
    }
}

impl RawClient {
    pub fn connect(server: &TestServer, client_flags: u32) -> Self {
        let stream = UnixStream::connect(&server.socket_path).unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
        let mut client = Self { stream, is_structured: false };
        assert_eq!(client.receive_bytes(18), b"NBDMAGICIHAVEOPT\0\x03"[..]);
        client.send_bytes(&client_flags.to_be_bytes());
        client
    }

    /// Opens `db`. Structured replies include `base:allocation`.
    pub fn open_export(server: &TestServer, is_structured: bool) -> Self {
        let mut client = Self::connect(server, 3);
        if is_structured {
            assert_eq!(client.exchange_option(OPT_STRUCTURED_REPLY, &[]), [REP_ACK]);
            let query = encode_context_query("db", "base:allocation");
            assert_eq!(client.exchange_option(OPT_SET_META_CONTEXT, &query), [REP_META_CONTEXT, REP_ACK]);
        }
        assert_eq!(client.exchange_option(OPT_GO, &encode_export_query("db")), [REP_INFO, REP_INFO, REP_ACK]);
        client
    }

    pub fn send_bytes(&mut self, data: &[u8]) {
        self.stream.write_all(data).unwrap();
    }

    pub fn receive_bytes(&mut self, length: usize) -> Bytes {
        let mut data = vec![0; length];
        self.stream.read_exact(&mut data).unwrap();
        data.into()
    }

    /// The server's sends then fail without a hang-up, as after the reset of a TCP connection.
    pub fn shut_down_receiving(&self) {
        self.stream.shutdown(std::net::Shutdown::Read).unwrap();
    }

    pub fn assert_closed(&mut self) {
        let result = self.stream.read(&mut [0]).map_err(|error| error.kind());
        assert!(matches!(result, Ok(0) | Err(ErrorKind::ConnectionReset)), "result={result:?}");
    }

    pub fn send_option(&mut self, option: u32, data: &[u8]) {
        self.send_bytes(&[b"IHAVEOPT", &option.to_be_bytes()[..], &(data.len() as u32).to_be_bytes(), data].concat());
    }

    /// Returns the types of the replies.
    pub fn exchange_option(&mut self, option: u32, data: &[u8]) -> Vec<u32> {
        self.send_option(option, data);
        let mut reply_types = Vec::new();
        while reply_types.last().is_none_or(|reply_type| (REP_SERVER..=REP_META_CONTEXT).contains(reply_type)) {
            let mut header = self.receive_bytes(20);
            assert_eq!((header.get_u64(), header.get_u32()), (0x3e889045565a9, option));
            reply_types.push(header.get_u32());
            self.receive_bytes(header.get_u32() as usize);
        }
        self.is_structured |= option == OPT_STRUCTURED_REPLY && reply_types == [REP_ACK];
        reply_types
    }

    /// Returns the data or the extents, or the error code. A write's payload is bytes of 0xab.
    pub fn execute_command(&mut self, command: u16, flags: u16, offset: u64, length: u32) -> Result<Bytes, u32> {
        self.send_bytes(&encode_request(command, flags, offset, length));
        if command == CMD_WRITE {
            self.send_bytes(&vec![0xab; length as usize]);
        }
        self.receive_reply(command, offset, length)
    }

    pub fn receive_reply(&mut self, command: u16, offset: u64, length: u32) -> Result<Bytes, u32> {
        let mut header = self.receive_bytes(16);
        let (magic, status) = (header.get_u32(), header.get_u32());
        assert_eq!(header.get_u64(), COOKIE);
        if magic == 0x6744_6698 {
            assert!(!(self.is_structured && command == CMD_READ), "a read needs a structured reply");
            let data_length = if command == CMD_READ { length as usize } else { 0 };
            return if status == 0 { Ok(self.receive_bytes(data_length)) } else { Err(status) };
        }
        assert_eq!((magic, status >> 16, self.is_structured), (0x668e_33ef, 1, true));
        let chunk_length = self.receive_bytes(4).get_u32();
        let mut chunk = self.receive_bytes(chunk_length as usize);
        match status as u16 {
            1 => assert_eq!((chunk.get_u64(), chunk.len()), (offset, length as usize)),
            5 => assert_eq!(chunk.get_u32(), 1),
            0x8001 => {
                let error_code = chunk.get_u32();
                assert_eq!(usize::from(chunk.get_u16()), chunk.len());
                return Err(error_code);
            }
            chunk_type => panic!("unexpected chunk_type={chunk_type}"),
        }
        Ok(chunk)
    }
}
