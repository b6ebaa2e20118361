//! Tells a guest that reconnects over TLS from a second process with the same name and address.
//!
//! QEMU can accept a read-only export for good. So a new connection is read-only only if the writer's connection is shown to
//! be alive at its client's end.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use rustix::net::sockopt::set_tcp_keepidle;
use tervol_protocol::NbdPeer;
use tokio::time::Instant;

use super::driver::SharedCore;
use super::writer_file::wait_until;
use crate::{ClientId, ControlError};

const CONFLICT_TIMEOUT: Duration = Duration::from_secs(10);
/// The lowest value that the kernel accepts.
const KEEPALIVE_IDLE_DURATION: Duration = Duration::from_secs(1);
/// Exceeds the resolution of the kernel's TCP timestamps.
const CLOCK_MARGIN: Duration = Duration::from_millis(30);

/// The sockets of the connections that may write.
#[derive(Default)]
pub(super) struct TlsWriters(Mutex<BTreeMap<ClientId, Weak<OwnedFd>>>);

impl TlsWriters {
    /// The registration ends, and `socket` closes, when the result is dropped.
    pub fn register_socket(&self, client_id: ClientId, socket: OwnedFd) -> Arc<OwnedFd> {
        let socket = Arc::new(socket);
        let mut sockets = self.0.lock().expect("no holder of the lock panics");
        sockets.retain(|_, socket| socket.strong_count() > 0);
        sockets.insert(client_id, Arc::downgrade(&socket));
        socket
    }

    /// Returns once no other connection of `peer` may write to the client's volume, or that connection is shown to belong to
    /// a running writer.
    pub async fn resolve_conflict(
        &self,
        shard: &SharedCore,
        client_id: ClientId,
        peer: NbdPeer,
    ) -> Result<(), ControlError> {
        let start_time = Instant::now();
        let is_resolved = || {
            let mut state = shard.lock_state();
            let Some(volume) = state.core.find_client_volume(client_id) else { return true };
            let Some(other_id) = volume.write_access.find_client(peer) else { return true };
            let is_confirmed = volume.write_access.is_confirmed(other_id);
            drop(state);
            is_confirmed && self.probe_socket(other_id, start_time)
        };
        wait_until(start_time + CONFLICT_TIMEOUT, is_resolved)
            .await
            .then_some(())
            .ok_or(ControlError::AmbiguousWriter { peer })
    }

    /// Requests keepalive probes, which a closed socket answers with a reset. Returns whether the client's kernel has
    /// acknowledged anything since `start_time`.
    fn probe_socket(&self, client_id: ClientId, start_time: Instant) -> bool {
        let socket = self.0.lock().expect("no holder of the lock panics").get(&client_id).and_then(Weak::upgrade);
        let Some(socket) = socket else { return false };
        let elapsed = start_time.elapsed();
        set_tcp_keepidle(&socket, KEEPALIVE_IDLE_DURATION).is_ok()
            && get_acknowledgment_age(&socket).is_ok_and(|age| age.is_some_and(|age| age + CLOCK_MARGIN < elapsed))
    }
}

/// Returns the time since the client's socket was last shown to be open, or `None` if that is unknown. A closed socket answers
/// data with a reset, but acknowledges probes until it has sent all its own data.
fn get_acknowledgment_age(socket: &OwnedFd) -> io::Result<Option<Duration>> {
    const TCP_ESTABLISHED: u8 = 1;
    // SAFETY: `tcp_info` consists of integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut length = size_of_val(&info) as libc::socklen_t;
    // SAFETY: `info` has `length` writable bytes.
    if unsafe {
        libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut length)
    } != 0
    {
        return Err(io::Error::last_os_error());
    }
    let has_input_ended = rustix::io::ioctl_fionread(socket)? == 0
        && u128::from(info.tcpi_last_data_recv.saturating_sub(info.tcpi_last_ack_recv))
            >= KEEPALIVE_IDLE_DURATION.as_millis() / 2;
    let age_milliseconds = if has_input_ended { info.tcpi_last_ack_recv } else { info.tcpi_last_data_sent };
    Ok((info.tcpi_state == TCP_ESTABLISHED && info.tcpi_unacked == 0)
        .then(|| Duration::from_millis(age_milliseconds.into())))
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[tokio::test]
    async fn ignore_acknowledgments_of_closed_socket_with_unsent_data() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut stream, _) = listener.accept().unwrap();
        let writers = TlsWriters::default();
        let _socket = writers.register_socket(ClientId(1), stream.try_clone().unwrap().into());
        let start_time = Instant::now();
        let is_alive = || writers.probe_socket(ClientId(1), start_time);
        tokio::time::sleep(3 * CLOCK_MARGIN).await;
        // On a slow link, the gateway reads the remaining data as it arrives.
        client.write_all(&[0]).unwrap();
        stream.read_exact(&mut [0]).unwrap();
        assert!(!is_alive());
        client.set_nonblocking(true).unwrap();
        while client.write(&[0; 1 << 16]).is_ok() {}
        stream.peek(&mut [0]).unwrap();
        assert!(!is_alive());
        stream.write_all(&[0]).unwrap();
        assert!(wait_until(Instant::now() + CONFLICT_TIMEOUT, is_alive).await);
    }
}
