//! A blocking, pipelined NBD client for the command line, tests and benchmarks.

mod allocation;
#[cfg(any(test, fuzzing))]
pub mod fuzz_target;
mod handshake;
mod socket;
mod structured;

use std::collections::HashMap;
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::sync::{Arc, Mutex};
use std::time::Duration;

pub use self::allocation::AllocationClient;
use self::handshake::{OptionList, exchange_greetings, negotiate_export, request_tls};
pub use self::socket::{Socket, StartTls, TlsSocket, TlsStream, WeakSocket, find_export_name};
use self::socket::{open_socket, parse_uri};
use crate::constants::*;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(60);
const BUFFER_CAPACITY: usize = 128 << 10;

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error("uri={uri:?} is neither nbd://HOST[:PORT]/EXPORT nor nbd+unix:///EXPORT?socket=PATH")]
    InvalidUri { uri: String },
    #[error("cannot connect to uri={uri}: {source}")]
    Connect { uri: String, source: io::Error },
    #[error("server refused export={export:?} with reply_type={reply_type:#x}: {message}")]
    ExportRefused { export: String, reply_type: u32, message: String },
    #[error("server sent invalid {field}={value:#x}")]
    InvalidField { field: &'static str, value: u64 },
    #[error("NBD request failed with error_code={error_code} ({})", io::Error::from_raw_os_error(*error_code as i32).kind())]
    RequestFailed { error_code: u32 },
    #[error("NBD connection failed: {0}")]
    Io(#[from] io::Error),
}

impl ClientError {
    pub fn is_unknown_export(&self) -> bool {
        matches!(self, Self::ExportRefused { reply_type: REP_ERR_UNKNOWN, .. })
    }

    /// Whether the server has refused the export itself, and not only for the moment.
    pub fn is_permanent_refusal(&self) -> bool {
        matches!(self, Self::ExportRefused { reply_type: REP_ERR_UNKNOWN | REP_ERR_POLICY, .. })
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Command<'a> {
    Read { offset: u64, length: u32 },
    Write { offset: u64, data: &'a [u8] },
    Flush,
    Trim { offset: u64, length: u32 },
    WriteZeroes { offset: u64, length: u32 },
}

#[derive(Debug)]
pub struct Reply {
    pub cookie: u64,
    /// An NBD errno value; 0 is success.
    pub error_code: u32,
    /// The payload of a successful read, otherwise empty.
    pub data: Vec<u8>,
}

impl Reply {
    pub fn into_result(self) -> Result<Vec<u8>, ClientError> {
        match self.error_code {
            0 => Ok(self.data),
            error_code => Err(ClientError::RequestFailed { error_code }),
        }
    }
}

/// Payload length of the expected reply by cookie: a simple reply does not state its length.
type ReplyLengths = Arc<Mutex<HashMap<u64, u32>>>;

pub struct RequestSender {
    writer: BufWriter<Socket>,
    reply_lengths: ReplyLengths,
}

impl RequestSender {
    /// Buffers a request until `flush_requests`. `cookie` must differ from that of every request in flight.
    pub fn queue_request(&mut self, cookie: u64, command: Command<'_>) -> Result<(), ClientError> {
        let (command_type, offset, length, payload): (_, _, _, &[u8]) = match command {
            Command::Read { offset, length } => (CMD_READ, offset, length, &[]),
            Command::Write { offset, data } => {
                (CMD_WRITE, offset, u32::try_from(data.len()).expect("write length exceeds 32 bits"), data)
            }
            Command::Flush => (CMD_FLUSH, 0, 0, &[]),
            Command::Trim { offset, length } => (CMD_TRIM, offset, length, &[]),
            Command::WriteZeroes { offset, length } => (CMD_WRITE_ZEROES, offset, length, &[]),
        };
        let reply_length = if matches!(command, Command::Read { .. }) { length } else { 0 };
        let previous = self.reply_lengths.lock().unwrap().insert(cookie, reply_length);
        assert!(previous.is_none(), "cookie={cookie} is already in flight");
        self.write_header(command_type, 0, cookie, offset, length)?;
        Ok(self.writer.write_all(payload)?)
    }

    fn write_header(&mut self, command_type: u16, flags: u16, cookie: u64, offset: u64, length: u32) -> io::Result<()> {
        let fields: [&[u8]; 6] = [
            &REQUEST_MAGIC.to_be_bytes(),
            &flags.to_be_bytes(),
            &command_type.to_be_bytes(),
            &cookie.to_be_bytes(),
            &offset.to_be_bytes(),
            &length.to_be_bytes(),
        ];
        fields.iter().try_for_each(|field| self.writer.write_all(field))
    }

    pub fn flush_requests(&mut self) -> Result<(), ClientError> {
        Ok(self.writer.flush()?)
    }

    pub fn send_request(&mut self, cookie: u64, command: Command<'_>) -> Result<(), ClientError> {
        self.queue_request(cookie, command)?;
        self.flush_requests()
    }
}

pub struct ReplyReceiver {
    reader: BufReader<Socket>,
    reply_lengths: ReplyLengths,
}

impl ReplyReceiver {
    /// Blocks until the next reply arrives. Replies arrive in any order.
    pub fn receive_reply(&mut self) -> Result<Reply, ClientError> {
        check_field("reply_magic", read_u32(&mut self.reader)?.into(), SIMPLE_REPLY_MAGIC.into())?;
        let error_code = read_u32(&mut self.reader)?;
        let cookie = read_u64(&mut self.reader)?;
        let length = self.reply_lengths.lock().unwrap().remove(&cookie);
        let length = length.ok_or(ClientError::InvalidField { field: "cookie", value: cookie })?;
        let mut data = vec![0; if error_code == 0 { length as usize } else { 0 }];
        self.reader.read_exact(&mut data)?;
        Ok(Reply { cookie, error_code, data })
    }
}

/// One NBD connection. Its methods run one request at a time; `split` allows pipelining.
pub struct NbdClient {
    size_bytes: u64,
    flags: u16,
    sender: RequestSender,
    receiver: ReplyReceiver,
}

impl NbdClient {
    /// Connects to `nbd://HOST[:PORT]/EXPORT` or `nbd+unix:///EXPORT?socket=PATH`. Requests have no timeout.
    pub fn connect(uri: &str) -> Result<Self, ClientError> {
        Self::connect_with_tls(uri, None)
    }

    /// With `start_tls`, fails unless the server accepts NBD_OPT_STARTTLS.
    pub fn connect_with_tls(uri: &str, start_tls: Option<&StartTls>) -> Result<Self, ClientError> {
        Self::connect_with_options(uri, start_tls, |_| Vec::new())
    }

    /// Sends NBD_OPT_INFO first, whose refusal can be more specific.
    pub fn connect_after_info(uri: &str) -> Result<Self, ClientError> {
        Self::connect_with_options(uri, None, |export| vec![(OPT_INFO, handshake::encode_export_request(export))])
    }

    /// `build_options` returns, for the export's name, the options to send before NBD_OPT_GO.
    fn connect_with_options(
        uri: &str,
        start_tls: Option<&StartTls>,
        build_options: impl FnOnce(&str) -> OptionList,
    ) -> Result<Self, ClientError> {
        let (endpoint, export) = parse_uri(uri).ok_or_else(|| ClientError::InvalidUri { uri: uri.to_owned() })?;
        let mut socket =
            open_socket(&endpoint).map_err(|source| ClientError::Connect { uri: uri.to_owned(), source })?;
        socket.set_timeout(Some(HANDSHAKE_TIMEOUT))?;
        exchange_greetings(&mut socket.clone(), &mut socket)?;
        if let Some(start_tls) = start_tls {
            request_tls(&mut socket.clone(), &mut socket)?;
            socket = socket.start_tls(start_tls)?;
        }
        let mut reader = BufReader::with_capacity(BUFFER_CAPACITY, socket.clone());
        let mut writer = BufWriter::with_capacity(BUFFER_CAPACITY, socket.clone());
        let (size_bytes, flags) = negotiate_export(&mut reader, &mut writer, &export, build_options(&export))?;
        socket.set_timeout(None)?;
        let reply_lengths = ReplyLengths::default();
        let sender = RequestSender { writer, reply_lengths: reply_lengths.clone() };
        Ok(Self { size_bytes, flags, sender, receiver: ReplyReceiver { reader, reply_lengths } })
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// Returns the transmission flags for a client that knows each answered write to be durable.
    pub fn get_flags_without_flush(&self) -> u16 {
        self.flags & !(FLAG_SEND_FLUSH | FLAG_SEND_FUA)
    }

    pub fn get_socket(&self) -> Socket {
        self.sender.writer.get_ref().clone()
    }

    /// Sends `command` and waits for its reply. Returns the data of a read.
    pub fn execute_command(&mut self, command: Command<'_>) -> Result<Vec<u8>, ClientError> {
        self.sender.send_request(0, command)?;
        self.receiver.receive_reply()?.into_result()
    }

    /// Sends all `commands`, then returns their data in order. The server must accept that many requests at once.
    pub fn execute_commands<'a>(
        &mut self,
        commands: impl Iterator<Item = Command<'a>>,
    ) -> Result<Vec<Vec<u8>>, ClientError> {
        let mut command_count = 0;
        for command in commands {
            self.sender.queue_request(command_count, command)?;
            command_count += 1;
        }
        self.sender.flush_requests()?;
        let mut replies: Vec<_> =
            (0..command_count).map(|_| self.receiver.receive_reply()).collect::<Result<_, _>>()?;
        replies.sort_unstable_by_key(|reply| reply.cookie);
        replies.into_iter().map(Reply::into_result).collect()
    }

    pub fn read_at(&mut self, offset: u64, length: u32) -> Result<Vec<u8>, ClientError> {
        self.execute_command(Command::Read { offset, length })
    }

    pub fn write_at(&mut self, offset: u64, data: &[u8]) -> Result<(), ClientError> {
        self.execute_command(Command::Write { offset, data }).map(drop)
    }

    /// Returns halves that can move to separate threads.
    pub fn split(self) -> (RequestSender, ReplyReceiver) {
        (self.sender, self.receiver)
    }
}

fn check_field(field: &'static str, value: u64, expected: u64) -> Result<(), ClientError> {
    if value == expected { Ok(()) } else { Err(ClientError::InvalidField { field, value }) }
}

fn read_array<const LENGTH: usize>(reader: &mut impl Read) -> io::Result<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    reader.read_exact(&mut bytes)?;
    Ok(bytes)
}

fn read_u32(reader: &mut impl Read) -> io::Result<u32> {
    read_array(reader).map(u32::from_be_bytes)
}

fn read_u64(reader: &mut impl Read) -> io::Result<u64> {
    read_array(reader).map(u64::from_be_bytes)
}
