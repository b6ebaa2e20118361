//! A blocking, pipelined NBD client for the command line, tests and benchmarks.
//!
//! It shares no constants with the server, so a wrong value on one side fails a test instead of cancelling out.

mod allocation;

use std::collections::HashMap;
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex};
use std::time::Duration;

pub use self::allocation::AllocationClient;

const HANDSHAKE_MAGIC: u64 = 0x4e42_444d_4147_4943;
const OPTION_MAGIC: u64 = 0x4948_4156_454f_5054;
const OPTION_REPLY_MAGIC: u64 = 0x0003_e889_0455_65a9;
const REQUEST_MAGIC: u32 = 0x2560_9513;
const SIMPLE_REPLY_MAGIC: u32 = 0x6744_6698;
const FLAG_FIXED_NEWSTYLE: u32 = 1;
const OPTION_GO: u32 = 7;
const REPLY_ACK: u32 = 1;
const REPLY_INFO: u32 = 3;
const REPLY_META_CONTEXT: u32 = 4;
const REPLY_ERROR_BIT: u32 = 1 << 31;
const MAX_OPTION_REPLY_LENGTH: u32 = 64 << 10;
const DEFAULT_PORT: u16 = 10809;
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

/// A connected socket. Clones refer to the same socket.
#[derive(Clone)]
pub enum Socket {
    Tcp(Arc<TcpStream>),
    Unix(Arc<UnixStream>),
}

impl Socket {
    /// Closes both directions, which also wakes any thread that is blocked on this socket.
    pub fn close(&self) {
        // The only possible failure is that the peer has closed the socket already.
        let _ = match self {
            Self::Tcp(stream) => stream.shutdown(Shutdown::Both),
            Self::Unix(stream) => stream.shutdown(Shutdown::Both),
        };
    }

    /// Sets the timeout of each blocking read and write. The connection is unusable after a timeout.
    pub fn set_timeout(&self, timeout: Option<Duration>) -> io::Result<()> {
        match self {
            Self::Tcp(stream) => stream.set_read_timeout(timeout).and(stream.set_write_timeout(timeout)),
            Self::Unix(stream) => stream.set_read_timeout(timeout).and(stream.set_write_timeout(timeout)),
        }
    }
}

impl Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self {
            Self::Tcp(stream) => (&**stream).read(buffer),
            Self::Unix(stream) => (&**stream).read(buffer),
        }
    }
}

impl Write for Socket {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        match self {
            Self::Tcp(stream) => (&**stream).write(buffer),
            Self::Unix(stream) => (&**stream).write(buffer),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Handshake options, each with its data.
type OptionList = Vec<(u32, Vec<u8>)>;

/// Payload length of the expected reply by cookie: a simple reply does not state its length.
type ReplyLengths = Arc<Mutex<HashMap<u64, u32>>>;

pub struct RequestSender {
    writer: BufWriter<Socket>,
    reply_lengths: ReplyLengths,
}

impl RequestSender {
    /// Buffers a request until `flush_requests`. `cookie` must differ from that of every request in flight.
    pub fn queue_request(&mut self, cookie: u64, command: Command<'_>) -> Result<(), ClientError> {
        let (command_type, offset, length, payload): (u32, _, _, &[u8]) = match command {
            Command::Read { offset, length } => (0, offset, length, &[]),
            Command::Write { offset, data } => {
                (1, offset, u32::try_from(data.len()).expect("write length exceeds 32 bits"), data)
            }
            Command::Flush => (3, 0, 0, &[]),
            Command::Trim { offset, length } => (4, offset, length, &[]),
            Command::WriteZeroes { offset, length } => (6, offset, length, &[]),
        };
        let reply_length = if matches!(command, Command::Read { .. }) { length } else { 0 };
        let previous = self.reply_lengths.lock().unwrap().insert(cookie, reply_length);
        assert!(previous.is_none(), "cookie={cookie} is already in flight");
        // The upper 16 bits of `command_type` are the command flags, which are all clear.
        let fields: [&[u8]; 6] = [
            &REQUEST_MAGIC.to_be_bytes(),
            &command_type.to_be_bytes(),
            &cookie.to_be_bytes(),
            &offset.to_be_bytes(),
            &length.to_be_bytes(),
            payload,
        ];
        Ok(fields.iter().try_for_each(|field| self.writer.write_all(field))?)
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
    sender: RequestSender,
    receiver: ReplyReceiver,
}

impl NbdClient {
    /// Connects to `nbd://HOST[:PORT]/EXPORT` or `nbd+unix:///EXPORT?socket=PATH`. Requests have no timeout.
    pub fn connect(uri: &str) -> Result<Self, ClientError> {
        Self::connect_with_options(uri, |_| Vec::new())
    }

    /// `build_options` returns, for the export's name, the options to send before NBD_OPT_GO.
    fn connect_with_options(uri: &str, build_options: impl FnOnce(&str) -> OptionList) -> Result<Self, ClientError> {
        let (endpoint, export) = parse_uri(uri).ok_or_else(|| ClientError::InvalidUri { uri: uri.to_owned() })?;
        let socket = open_socket(&endpoint).map_err(|source| ClientError::Connect { uri: uri.to_owned(), source })?;
        let mut reader = BufReader::with_capacity(BUFFER_CAPACITY, socket.clone());
        let mut writer = BufWriter::with_capacity(BUFFER_CAPACITY, socket.clone());
        socket.set_timeout(Some(HANDSHAKE_TIMEOUT))?;
        let size_bytes = negotiate_export(&mut reader, &mut writer, &export, build_options(&export))?;
        socket.set_timeout(None)?;
        let reply_lengths = ReplyLengths::default();
        let sender = RequestSender { writer, reply_lengths: reply_lengths.clone() };
        Ok(Self { size_bytes, sender, receiver: ReplyReceiver { reader, reply_lengths } })
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.size_bytes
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

#[derive(Debug, PartialEq)]
enum Endpoint {
    Tcp(String),
    Unix(String),
}

fn parse_uri(uri: &str) -> Option<(Endpoint, String)> {
    let (scheme, remainder) = uri.split_once("://")?;
    let (location, query) = remainder.split_once('?').unwrap_or((remainder, ""));
    let (authority, export) = location.split_once('/').unwrap_or((location, ""));
    let endpoint = match scheme {
        "nbd" if authority.ends_with(']') || !authority.contains(':') => {
            Endpoint::Tcp(format!("{authority}:{DEFAULT_PORT}"))
        }
        "nbd" => Endpoint::Tcp(authority.to_owned()),
        "nbd+unix" => {
            Endpoint::Unix(decode_component(query.split('&').find_map(|pair| pair.strip_prefix("socket="))?)?)
        }
        _ => return None,
    };
    Some((endpoint, decode_component(export)?))
}

fn decode_component(component: &str) -> Option<String> {
    percent_encoding::percent_decode_str(component).decode_utf8().ok().map(String::from)
}

fn open_socket(endpoint: &Endpoint) -> io::Result<Socket> {
    match endpoint {
        Endpoint::Tcp(address) => {
            let stream = TcpStream::connect(address)?;
            stream.set_nodelay(true)?;
            Ok(Socket::Tcp(Arc::new(stream)))
        }
        Endpoint::Unix(path) => Ok(Socket::Unix(Arc::new(UnixStream::connect(path)?))),
    }
}

/// Runs the fixed newstyle handshake with `options` and NBD_OPT_GO, and returns the export's size.
fn negotiate_export(
    reader: &mut impl Read,
    writer: &mut impl Write,
    export: &str,
    mut options: OptionList,
) -> Result<u64, ClientError> {
    check_field("handshake_magic", read_u64(reader)?, HANDSHAKE_MAGIC)?;
    check_field("option_magic", read_u64(reader)?, OPTION_MAGIC)?;
    let _handshake_flags: [u8; 2] = read_array(reader)?;
    writer.write_all(&FLAG_FIXED_NEWSTYLE.to_be_bytes())?;
    options.push((OPTION_GO, [encode_string(export), 0u16.to_be_bytes().into()].concat()));
    let mut size_bytes = None;
    for (option, data) in options {
        let fields: [&[u8]; 4] =
            [&OPTION_MAGIC.to_be_bytes(), &option.to_be_bytes(), &(data.len() as u32).to_be_bytes(), &data];
        writer.write_all(&fields.concat())?;
        writer.flush()?;
        loop {
            match read_option_reply(reader, option)? {
                // NBD_INFO_EXPORT has type 0.
                (REPLY_INFO, payload) if payload.starts_with(&[0, 0]) => {
                    size_bytes = Some(read_u64(&mut &payload[2..])?)
                }
                (REPLY_INFO | REPLY_META_CONTEXT, _) => {}
                (REPLY_ACK, _) => break,
                (reply_type, payload) if reply_type & REPLY_ERROR_BIT != 0 => {
                    let message = String::from_utf8_lossy(&payload).into_owned();
                    return Err(ClientError::ExportRefused { export: export.to_owned(), reply_type, message });
                }
                (reply_type, _) => {
                    return Err(ClientError::InvalidField { field: "reply_type", value: reply_type.into() });
                }
            }
        }
    }
    size_bytes.ok_or(ClientError::InvalidField { field: "reply_type", value: REPLY_ACK.into() })
}

/// Returns the reply's type and payload.
fn read_option_reply(reader: &mut impl Read, option: u32) -> Result<(u32, Vec<u8>), ClientError> {
    check_field("option_reply_magic", read_u64(reader)?, OPTION_REPLY_MAGIC)?;
    check_field("option", read_u32(reader)?.into(), option.into())?;
    let (reply_type, length) = (read_u32(reader)?, read_u32(reader)?);
    if length > MAX_OPTION_REPLY_LENGTH {
        return Err(ClientError::InvalidField { field: "option_reply_length", value: length.into() });
    }
    let mut payload = vec![0; length as usize];
    reader.read_exact(&mut payload)?;
    Ok((reply_type, payload))
}

fn encode_string(text: &str) -> Vec<u8> {
    [&(text.len() as u32).to_be_bytes(), text.as_bytes()].concat()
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_tcp_and_unix_uris() {
        let create_tcp = |address: &str| Some((Endpoint::Tcp(address.into()), "db".into()));
        assert_eq!(parse_uri("nbd://host/db"), create_tcp("host:10809"));
        assert_eq!(parse_uri("nbd://[::1]/db"), create_tcp("[::1]:10809"));
        assert_eq!(parse_uri("nbd://host:7/db"), create_tcp("host:7"));
        assert_eq!(parse_uri("nbd+unix:///db?socket=/a%20b"), Some((Endpoint::Unix("/a b".into()), "db".into())));
        assert_eq!(parse_uri("nbd+unix:///db"), None);
        assert_eq!(parse_uri("http://host/db"), None);
    }
}
