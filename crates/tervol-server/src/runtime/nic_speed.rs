//! Reads the speed of the network interface that has the server's address.

use std::net::{IpAddr, ToSocketAddrs};
use std::time::Duration;
use std::{fs, io, thread};

use nix::ifaddrs::{InterfaceAddress, getifaddrs};
use tervol_replication::LinkLimits;

/// A bond's speed changes with its members.
const POLL_INTERVAL: Duration = Duration::from_secs(60);
const BYTES_PER_MEGABIT: u64 = 125_000;

/// Keeps the speed in `limits` current. The thread is detached, because a name lookup must not delay a stop.
pub(super) fn start_nic_monitor(address: String, limits: LinkLimits) -> io::Result<()> {
    let monitor_speed = move || {
        let mut logged_speed = None;
        loop {
            let bytes_per_second = read_nic_speed(&address);
            if logged_speed.replace(bytes_per_second) != Some(bytes_per_second) {
                tracing::info!(address, ?bytes_per_second, "read the speed of the network interface");
            }
            limits.set_nic_speed(bytes_per_second);
            thread::sleep(POLL_INTERVAL);
        }
    };
    thread::Builder::new().name("tervol-nic".into()).spawn(monitor_speed).map(drop)
}

fn find_ip(interface: &InterfaceAddress) -> Option<IpAddr> {
    let address = interface.address?;
    let ipv4 = address.as_sockaddr_in().map(|address| address.ip().into());
    ipv4.or_else(|| Some(address.as_sockaddr_in6()?.ip().into()))
}

/// Returns bytes per second. Loopback devices and most virtual NICs report no speed.
fn read_nic_speed(address: &str) -> Option<u64> {
    let ips = Vec::from_iter(address.to_socket_addrs().ok()?.map(|address| address.ip()));
    let interface = getifaddrs().ok()?.find(|interface| find_ip(interface).is_some_and(|ip| ips.contains(&ip)))?;
    // An alias, such as eth0:1, has no directory of its own.
    let device = interface.interface_name.split(':').next()?;
    parse_speed(&fs::read_to_string(format!("/sys/class/net/{device}/speed")).ok()?)
}

fn parse_speed(megabits_per_second: &str) -> Option<u64> {
    let speed = megabits_per_second.trim().parse::<i32>().ok().filter(|speed| *speed > 0)?;
    Some(speed as u64 * BYTES_PER_MEGABIT)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accept_only_known_speeds() {
        let speeds = ["25000\n", "-1\n", "0\n", "4294967295\n", ""].map(parse_speed);
        assert_eq!(speeds, [Some(3_125_000_000), None, None, None, None]);
        assert_eq!(read_nic_speed("127.0.0.1:7100"), None);
    }
}
