//! URIs, and the sockets that they name.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

const DEFAULT_PORT: u16 = 10809;

/// A connected socket. Clones refer to the same socket.
#[derive(Clone)]
pub enum Socket {
    Tcp(Arc<TcpStream>),
    Unix(Arc<UnixStream>),
    Tls(Arc<TlsSocket>),
}

pub trait TlsStream: Read + Write + Send {}

impl<T: Read + Write + Send> TlsStream for T {}

/// Starts the client's side of a TLS session.
pub type StartTls = dyn Fn(TcpStream) -> io::Result<Box<dyn TlsStream>> + Send + Sync;

/// A blocked read also blocks writes, so a client over TLS must not be split.
pub struct TlsSocket {
    socket: TcpStream,
    stream: Mutex<Box<dyn TlsStream>>,
}

/// Does not keep its socket open.
pub enum WeakSocket {
    Tcp(Weak<TcpStream>),
    Unix(Weak<UnixStream>),
    Tls(Weak<TlsSocket>),
}

impl WeakSocket {
    pub fn upgrade(&self) -> Option<Socket> {
        match self {
            Self::Tcp(stream) => stream.upgrade().map(Socket::Tcp),
            Self::Unix(stream) => stream.upgrade().map(Socket::Unix),
            Self::Tls(stream) => stream.upgrade().map(Socket::Tls),
        }
    }
}

impl Socket {
    pub fn downgrade(&self) -> WeakSocket {
        match self {
            Self::Tcp(stream) => WeakSocket::Tcp(Arc::downgrade(stream)),
            Self::Unix(stream) => WeakSocket::Unix(Arc::downgrade(stream)),
            Self::Tls(stream) => WeakSocket::Tls(Arc::downgrade(stream)),
        }
    }

    pub(super) fn start_tls(&self, start_tls: &StartTls) -> io::Result<Self> {
        let Self::Tcp(socket) = self else { return Err(io::Error::other("TLS needs a TCP connection")) };
        let stream = Mutex::new(start_tls(socket.try_clone()?)?);
        Ok(Self::Tls(Arc::new(TlsSocket { socket: socket.try_clone()?, stream })))
    }

    /// Closes both directions, which also wakes any thread that is blocked on this socket.
    pub fn close(&self) {
        // The only possible failure is that the peer has closed the socket already.
        let _ = match self {
            Self::Tcp(stream) => stream.shutdown(Shutdown::Both),
            Self::Unix(stream) => stream.shutdown(Shutdown::Both),
            Self::Tls(tls) => tls.socket.shutdown(Shutdown::Both),
        };
    }

    /// Sets the timeout of each blocking read and write. The connection is unusable after a timeout.
    pub fn set_timeout(&self, timeout: Option<Duration>) -> io::Result<()> {
        match self {
            Self::Tcp(stream) => stream.set_read_timeout(timeout).and(stream.set_write_timeout(timeout)),
            Self::Tls(tls) => tls.socket.set_read_timeout(timeout).and(tls.socket.set_write_timeout(timeout)),
            Self::Unix(stream) => stream.set_read_timeout(timeout).and(stream.set_write_timeout(timeout)),
        }
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        match self {
            Self::Tcp(stream) => stream.as_fd(),
            Self::Unix(stream) => stream.as_fd(),
            Self::Tls(tls) => tls.socket.as_fd(),
        }
    }
}

impl Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self {
            Self::Tcp(stream) => (&**stream).read(buffer),
            Self::Unix(stream) => (&**stream).read(buffer),
            Self::Tls(tls) => tls.stream.lock().unwrap().read(buffer),
        }
    }
}

impl Write for Socket {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        match self {
            Self::Tcp(stream) => (&**stream).write(buffer),
            Self::Unix(stream) => (&**stream).write(buffer),
            Self::Tls(tls) => tls.stream.lock().unwrap().write(buffer),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        if let Self::Tls(tls) = self { tls.stream.lock().unwrap().flush() } else { Ok(()) }
    }
}

#[derive(Debug, PartialEq)]
pub(super) enum ServerAddress {
    Tcp(String),
    Unix(String),
}

pub(super) fn parse_uri(uri: &str) -> Option<(ServerAddress, String)> {
    let (scheme, remainder) = uri.split_once("://")?;
    let (location, query) = remainder.split_once('?').unwrap_or((remainder, ""));
    let (authority, export) = location.split_once('/').unwrap_or((location, ""));
    let endpoint = match scheme {
        "nbd" if authority.ends_with(']') || !authority.contains(':') => {
            ServerAddress::Tcp(format!("{authority}:{DEFAULT_PORT}"))
        }
        "nbd" => ServerAddress::Tcp(authority.to_owned()),
        "nbd+unix" => {
            ServerAddress::Unix(decode_component(query.split('&').find_map(|pair| pair.strip_prefix("socket="))?)?)
        }
        _ => return None,
    };
    Some((endpoint, decode_component(export)?))
}

pub fn find_export_name(uri: &str) -> Option<String> {
    parse_uri(uri).map(|(_, export)| export)
}

fn decode_component(component: &str) -> Option<String> {
    percent_encoding::percent_decode_str(component).decode_utf8().ok().map(String::from)
}

pub(super) fn open_socket(endpoint: &ServerAddress) -> io::Result<Socket> {
    match endpoint {
        ServerAddress::Tcp(address) => {
            let stream = TcpStream::connect(address)?;
            stream.set_nodelay(true)?;
            Ok(Socket::Tcp(Arc::new(stream)))
        }
        ServerAddress::Unix(path) => Ok(Socket::Unix(Arc::new(UnixStream::connect(path)?))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_tcp_and_unix_uris() {
        let create_tcp = |address: &str| Some((ServerAddress::Tcp(address.into()), "db".into()));
        assert_eq!(parse_uri("nbd://host/db"), create_tcp("host:10809"));
        assert_eq!(parse_uri("nbd://[::1]/db"), create_tcp("[::1]:10809"));
        assert_eq!(parse_uri("nbd://host:7/db"), create_tcp("host:7"));
        assert_eq!(parse_uri("nbd+unix:///db?socket=/a%20b"), Some((ServerAddress::Unix("/a b".into()), "db".into())));
        assert_eq!(parse_uri("nbd+unix:///db"), None);
        assert_eq!(parse_uri("http://host/db"), None);
    }
}
