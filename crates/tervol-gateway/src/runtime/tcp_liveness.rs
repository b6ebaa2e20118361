//! Detects a TCP client whose machine no longer answers.
//!
//! Keepalive probes are not sent while a reply is queued, and TCP would retransmit it for about 15 minutes. `TCP_USER_TIMEOUT` would also
//! close the connection of a live client that does not read.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::time::Duration;

const ACKNOWLEDGMENT_TIMEOUT: Duration = Duration::from_secs(30);
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// From `linux/tcp.h` of Linux 6.15.
const TCP_RTO_MAX_MS: libc::c_int = 44;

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
    if let Err(error) = limit_probe_interval(&socket.0) {
        return error;
    }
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

/// Makes two probes of a zero window fit into `ACKNOWLEDGMENT_TIMEOUT`. Before Linux 6.15, they stay up to 120 s apart.
fn limit_probe_interval(socket: &OwnedFd) -> io::Result<()> {
    let milliseconds = (ACKNOWLEDGMENT_TIMEOUT / 2).as_millis() as libc::c_int;
    let (value, length) = ((&raw const milliseconds).cast(), size_of_val(&milliseconds) as libc::socklen_t);
    // SAFETY: `value` has `length` readable bytes.
    let result = unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MAX_MS, value, length) };
    let error = io::Error::last_os_error();
    if result == 0 || error.raw_os_error() == Some(libc::ENOPROTOOPT) { Ok(()) } else { Err(error) }
}

/// One probe of a zero window may be in flight. An acknowledgment resets `tcpi_probes`.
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

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};
    use std::task::{Context, Waker};

    use super::*;

    /// Before Linux 6.15, the second probe of a zero window can be due 120 s after the first. A live client whose acknowledgment of
    /// the first was lost has the same values.
    #[test]
    #[should_panic(expected = "the failed client stays connected")]
    fn detect_failed_client_between_backed_off_probes() {
        // SAFETY: `tcp_info` consists of integers.
        let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
        (info.tcpi_probes, info.tcpi_last_ack_recv) = (1, 200_000);
        assert!(has_timed_out(&info), "the failed client stays connected");
    }

    #[tokio::test]
    async fn probe_monitored_socket_twice_per_timeout() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = ClientTcpSocket(TcpStream::connect(listener.local_addr().unwrap()).unwrap().into());
        let monitor = std::pin::pin!(wait_for_acknowledgment_timeout(&socket));
        assert!(monitor.poll(&mut Context::from_waker(Waker::noop())).is_pending());
        let mut milliseconds: libc::c_int = 0;
        let (value, mut length) = ((&raw mut milliseconds).cast(), size_of_val(&milliseconds) as libc::socklen_t);
        // SAFETY: `value` has `length` writable bytes.
        match unsafe { libc::getsockopt(socket.0.as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MAX_MS, value, &mut length) } {
            0 => assert_eq!(milliseconds, 15_000),
            _ => assert_eq!(io::Error::last_os_error().raw_os_error(), Some(libc::ENOPROTOOPT)),
        }
    }
}
