//! A connection in the transmission phase that answers each request with EIO.

use std::io::{self, BufReader, Read, Write};
use std::net::Shutdown;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::thread::{self, JoinHandle};

use crate::ErrorCode;
use crate::constants::{CMD_DISC, CMD_WRITE, SIMPLE_REPLY_MAGIC};

/// The client's end. Its drop also ends the connection for all copies of the descriptor.
pub struct FailingSocket {
    socket: UnixStream,
    server: JoinHandle<io::Result<()>>,
}

impl FailingSocket {
    pub fn create() -> io::Result<Self> {
        let (socket, server_socket) = UnixStream::pair()?;
        Ok(Self { socket, server: thread::Builder::new().spawn(move || fail_requests(&server_socket))? })
    }

    pub fn is_connected(&self) -> bool {
        !self.server.is_finished()
    }
}

impl AsFd for FailingSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl Drop for FailingSocket {
    fn drop(&mut self) {
        _ = self.socket.shutdown(Shutdown::Both);
    }
}

fn fail_requests(mut socket: &UnixStream) -> io::Result<()> {
    let mut reader = BufReader::new(socket);
    loop {
        let (mut magic_and_flags, mut command, mut cookie, mut offset, mut length) =
            ([0; 6], [0; 2], [0; 8], [0; 8], [0; 4]);
        for field in [&mut magic_and_flags[..], &mut command, &mut cookie, &mut offset, &mut length] {
            reader.read_exact(field)?;
        }
        match u16::from_be_bytes(command) {
            CMD_DISC => return Ok(()),
            CMD_WRITE => _ = io::copy(&mut (&mut reader).take(u32::from_be_bytes(length).into()), &mut io::sink())?,
            _ => {}
        }
        socket.write_all(
            &[&SIMPLE_REPLY_MAGIC.to_be_bytes()[..], &(ErrorCode::Io as u32).to_be_bytes(), &cookie].concat(),
        )?;
    }
}
