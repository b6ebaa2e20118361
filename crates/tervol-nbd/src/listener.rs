//! The owner-only Unix socket.

use std::io;
use std::io::ErrorKind;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_encode};
use rustix::fs::Mode;
use tokio::net::{UnixListener, UnixSocket, UnixStream};

/// The size of `sun_path`, less its terminator.
const MAX_SOCKET_PATH_BYTES: usize = 107;
const LISTEN_BACKLOG: u32 = 1024;
/// Follows a failed accept, such as for lack of file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

const ESCAPED_BYTES: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.');

#[derive(Debug, thiserror::Error)]
pub enum ListenError {
    #[error("socket_path={path:?} has {length} bytes, but the limit is {MAX_SOCKET_PATH_BYTES}; choose a shorter path")]
    PathTooLong { path: PathBuf, length: usize },
    #[error("another process listens on socket_path={path:?}")]
    InUse { path: PathBuf },
    #[error("socket_path={path:?} exists and is not a socket")]
    NotSocket { path: PathBuf },
    #[error("cannot listen on socket_path={path:?}: {error}")]
    Io { path: PathBuf, error: io::Error },
}

/// Removes its socket file when dropped.
#[derive(Debug)]
pub struct Listener {
    socket: UnixListener,
    path: PathBuf,
}

impl Listener {
    /// Creates a socket of mode 0600 at `path`. Replaces a socket on which nobody listens.
    pub async fn bind(path: &Path) -> Result<Self, ListenError> {
        let path = path.to_owned();
        let length = path.as_os_str().len();
        if length > MAX_SOCKET_PATH_BYTES {
            return Err(ListenError::PathTooLong { path, length });
        }
        let convert_error = |error| ListenError::Io { path: path.clone(), error };
        if let Ok(metadata) = path.symlink_metadata() {
            if !metadata.file_type().is_socket() {
                return Err(ListenError::NotSocket { path });
            }
            match UnixStream::connect(&path).await {
                Err(error) if error.kind() == ErrorKind::ConnectionRefused => {
                    std::fs::remove_file(&path).map_err(convert_error)?;
                }
                Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(convert_error(error)),
                _ => return Err(ListenError::InUse { path }),
            }
        }
        let socket = create_socket(&path).map_err(convert_error)?;
        Ok(Self { socket, path })
    }

    /// Adopts the socket that an earlier process has bound to `path`.
    pub fn restore(socket: OwnedFd, path: &Path) -> io::Result<Self> {
        Ok(Self { socket: UnixListener::from_std(socket.into())?, path: path.to_owned() })
    }

    pub fn get_socket(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }

    /// Cancel-safe.
    pub async fn accept_connection(&self) -> UnixStream {
        loop {
            match self.socket.accept().await {
                Ok((stream, _)) => return stream,
                Err(error) => tracing::warn!(%error, "cannot accept a connection"),
            }
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
        }
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        // A leftover file is harmless: the next `bind` replaces it.
        let _ = std::fs::remove_file(&self.path);
    }
}

/// Returns the `nbd+unix` URI of an export.
pub fn format_export_uri(socket_path: &Path, export_name: &str) -> String {
    let export_name = percent_encode(export_name.as_bytes(), ESCAPED_BYTES);
    format!("nbd+unix:///{export_name}?socket={}", percent_encode(socket_path.as_os_str().as_bytes(), ESCAPED_BYTES))
}

/// Returns the `nbds` URI of an export, with libnbd's parameter for the client's certificates.
pub fn format_tls_uri(address: &str, export_name: &str, certificate_directory: &Path) -> String {
    let export_name = percent_encode(export_name.as_bytes(), ESCAPED_BYTES);
    let directory = percent_encode(certificate_directory.as_os_str().as_bytes(), ESCAPED_BYTES);
    format!("nbds://{address}/{export_name}?tls-certificates={directory}")
}

fn create_socket(path: &Path) -> io::Result<UnixListener> {
    let socket = UnixSocket::new_stream()?;
    // Linux creates the file with the unbound socket's mode, so the file never has a wider one.
    rustix::fs::fchmod(&socket, Mode::RUSR | Mode::WUSR)?;
    socket.bind(path)?;
    socket.listen(LISTEN_BACKLOG)
}
