//! Detects a TCP client whose machine no longer answers.
//!
//! Keepalive probes are not sent while a reply is queued, and TCP would retransmit it for about 15 minutes. `TCP_USER_TIMEOUT` would also
//! close the connection of a live client that does not read.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::time::Duration;

const ACKNOWLEDGMENT_TIMEOUT: Duration = Duration::from_secs(30);
const CHECK_INTERVAL: Duration = Duration::from_secs(2);

pub(super) struct ClientTcpSocket(pub OwnedFd);

impl AsFd for ClientTcpSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl tervol_nbd::PeerSocket for ClientTcpSocket {
    fn is_tcp(&self) -> bool {
        true
    }

    fn has_unacknowledged_output(&self) -> io::Result<bool> {
        Ok(read_tcp_info(&self.0)?.tcpi_unacked > 0)
    }
}

pub(super) async fn wait_for_acknowledgment_timeout(socket: &ClientTcpSocket) -> io::Error {
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        match read_tcp_info(&socket.0) {
            Ok(info) if !has_timed_out(&info) => {}
            Ok(_) => {
                let message = format!("the client acknowledged nothing within timeout={ACKNOWLEDGMENT_TIMEOUT:?}");
                return io::Error::new(io::ErrorKind::TimedOut, message);
            }
            Err(error) => return error,
        }
    }
}

/// The probes of a zero window are up to 120 s apart, and one of them may be in flight. An acknowledgment resets `tcpi_probes`.
fn has_timed_out(info: &libc::tcp_info) -> bool {
    (info.tcpi_retransmits > 0 || info.tcpi_probes > 1)
        && Duration::from_millis(info.tcpi_last_ack_recv.into()) >= ACKNOWLEDGMENT_TIMEOUT
}

fn read_tcp_info(socket: &OwnedFd) -> io::Result<libc::tcp_info> {
    // SAFETY: `tcp_info` consists of integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut length = size_of_val(&info) as libc::socklen_t;
    // SAFETY: `info` has `length` writable bytes.
    let result = unsafe {
        libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut length)
    };
    if result == 0 { Ok(info) } else { Err(io::Error::last_os_error()) }
}
