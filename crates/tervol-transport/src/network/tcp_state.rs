//! What the kernel knows about a TCP connection.

use std::os::fd::{AsFd, AsRawFd};

/// All fields are zero if the kernel does not provide them.
pub(super) fn get_tcp_info(socket: impl AsFd) -> libc::tcp_info {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` has only integer fields, and the kernel writes at most `length` bytes to it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(
            socket.as_fd().as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &mut length,
        );
        info
    }
}

/// `SIOCOUTQ` of tcp(7), which includes unsent bytes. On a kernel without it the result is 0, which disables the window.
pub(super) fn count_unacknowledged_bytes(socket: impl AsFd) -> usize {
    let mut byte_count: libc::c_int = 0;
    // SAFETY: this request writes one `c_int`.
    unsafe { libc::ioctl(socket.as_fd().as_raw_fd(), libc::TIOCOUTQ, &raw mut byte_count) };
    byte_count as usize
}
