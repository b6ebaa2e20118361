//! The packet marks, congestion control and kernel timeouts of each lane.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tervol_protocol::Lane;
use tokio::net::{TcpSocket, TcpStream};

use crate::network::timeouts::Timeouts;

/// Keeps a backlog in the send queue while the send window has not yet adapted to a slower path.
const MAX_UNSENT_BYTES: u32 = 128 << 10;
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new().with_time(Duration::from_secs(30));

/// A connection to a controller may carry nothing for long, and must not be found dead only when it is needed.
pub(super) fn configure_controller_socket(socket: &TcpStream, timeouts: &Timeouts, is_dialed: bool) -> io::Result<()> {
    configure_socket(socket, Lane::Control, timeouts)?;
    let socket = SockRef::from(socket);
    if is_dialed {
        socket.set_tcp_keepalive(&KEEPALIVE.with_time(timeouts.handshake).with_interval(Duration::from_secs(1)))?;
    }
    socket.set_tcp_user_timeout(Some(timeouts.controller_acknowledgment))
}

pub(super) fn configure_socket(socket: &TcpStream, lane: Lane, timeouts: &Timeouts) -> io::Result<()> {
    let socket = SockRef::from(socket);
    mark_packets(&socket, lane)?;
    if lane > Lane::Foreground {
        // Rebuilds pace themselves and read a chunk's delay as a queue in the network, so TCP must not hold chunks back.
        let _ = socket.set_tcp_congestion(b"reno");
    }
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_keepalive(&KEEPALIVE)?;
    socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    let timeout = if lane == Lane::Control { timeouts.control_acknowledgment } else { timeouts.data_acknowledgment };
    socket.set_tcp_user_timeout(Some(timeout))
}

/// Returns a socket for `address` that does not use BBR, which spreads each batch over timer interrupts. Any other default of the
/// administrator is kept. A later change would leave BBR's pacing on, and a listener's connections inherit the choice.
pub(super) fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    let options = SockRef::from(&socket);
    if options.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr")) {
        // Every process may select Reno. A failure costs only speed.
        let _ = options.set_tcp_congestion(b"cubic").or_else(|_| options.set_tcp_congestion(b"reno"));
    }
    Ok(socket)
}

/// Lets switches (by DSCP) and this host's queueing discipline (by `SO_PRIORITY`) order the lanes.
fn mark_packets(socket: &SockRef, lane: Lane) -> io::Result<()> {
    let traffic_class = u32::from(lane.get_dscp()) << 2;
    // An IPv6 socket sends IPv4 packets to a mapped address, so it needs both options.
    socket.set_tos_v4(traffic_class)?;
    if socket.local_addr()?.is_ipv6() {
        socket.set_tclass_v6(traffic_class)?;
    }
    // `IP_TOS` overwrites the priority. The default priomap of tc-prio(8) puts these in bands 0, 1, 1 and 2.
    socket.set_priority(match lane {
        Lane::Control => 6,
        Lane::Foreground => 4,
        Lane::Log => 0,
        Lane::Base => 2,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn establish_connections_without_bbr() {
        let listener = super::super::bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        let dialed = create_socket(address).unwrap().connect(address).await.unwrap();
        for socket in [dialed, listener.accept().await.unwrap().0] {
            assert!(!SockRef::from(&socket).tcp_congestion().unwrap().starts_with(b"bbr"));
        }
    }

    #[test]
    fn mark_each_lane() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = SockRef::from(&listener);
        let marks = Lane::ALL.map(|lane| {
            mark_packets(&socket, lane).unwrap();
            (socket.tos_v4().unwrap(), socket.priority().unwrap())
        });
        assert_eq!(marks, [(0xa0, 6), (0x48, 4), (0, 0), (0x20, 2)]);
    }
}
