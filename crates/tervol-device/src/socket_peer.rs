//! Shuts down the gateway's end of a device's socket.
//!
//! The driver's disconnection waits while the socket is full, and holds the mutex of all generic netlink commands. Only a
//! shutdown ends that wait, but no process has the device's end. That end therefore has an address, which identifies its peer.

use std::collections::BTreeSet;
use std::os::fd::BorrowedFd;
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::net::{Shutdown, SocketAddrUnix, bind, getpeername, shutdown};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

fn format_address_prefix(device_name: &str) -> String {
    format!("tervol-{device_name}-")
}

/// Without an address, as on a TCP socket, the device still works.
pub(crate) fn assign_address(socket: BorrowedFd, device_name: &str) {
    _ = rustix::fs::fstat(socket).and_then(|status| {
        let name = format!("{}{}", format_address_prefix(device_name), status.st_ino);
        bind(socket, &SocketAddrUnix::new_abstract_name(name.as_bytes())?)
    });
}

/// Finds only a visible process, and needs `CAP_SYS_PTRACE`.
pub(crate) fn shut_down_peer(device_name: &str) {
    let (prefix, accepted_links) = (format_address_prefix(device_name), list_accepted_sockets());
    for (pid, descriptor) in iter_descriptors() {
        if fs::read_link(&descriptor).is_ok_and(|link| accepted_links.contains(&link)) {
            _ = shut_down_if_peer_matches(pid, &descriptor, &prefix);
        }
    }
}

/// Returns the PID and the path in `/proc` of each descriptor of each visible process.
pub(crate) fn iter_descriptors() -> impl Iterator<Item = (u32, PathBuf)> {
    let iter_entries = |path: String| fs::read_dir(path).into_iter().flatten().flatten();
    let pids = iter_entries("/proc".into()).filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    pids.flat_map(move |pid| iter_entries(format!("/proc/{pid}/fd")).map(move |entry| (pid, entry.path())))
}

/// Returns the targets of their links in `/proc`. An accepted socket has the path of its listener.
fn list_accepted_sockets() -> BTreeSet<PathBuf> {
    let table = fs::read("/proc/net/unix").unwrap_or_default();
    let parse_line = |line: &str| match Vec::from_iter(line.split_whitespace())[..] {
        [_, _, _, _, _, "03", inode, path, ..] if !path.starts_with('@') => Some(format!("socket:[{inode}]").into()),
        _ => None,
    };
    String::from_utf8_lossy(&table).lines().filter_map(parse_line).collect()
}

fn shut_down_if_peer_matches(pid: u32, descriptor: &Path, address_prefix: &str) -> io::Result<()> {
    let number = descriptor.file_name().and_then(|name| name.to_str()?.parse().ok());
    let (pid, number) = Pid::from_raw(pid as i32).zip(number).ok_or(io::ErrorKind::InvalidInput)?;
    let socket = pidfd_getfd(pidfd_open(pid, PidfdFlags::empty())?, number, PidfdGetfdFlags::empty())?;
    let peer = getpeername(&socket)?.and_then(|address| SocketAddrUnix::try_from(address).ok());
    if peer.is_some_and(|peer| peer.abstract_name().is_some_and(|name| name.starts_with(address_prefix.as_bytes()))) {
        shutdown(&socket, Shutdown::Both)?;
    }
    Ok(())
}
