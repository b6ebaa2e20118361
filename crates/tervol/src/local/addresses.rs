//! Loopback addresses and socket paths of a local cluster.

use std::fs::{self, DirBuilder};
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tervol_transport::Role;

pub const NODE_PORT: u16 = 7100;
pub const API_PORT: u16 = 7101;
pub const METRICS_PORT: u16 = 7102;
pub const NBD_PORT: u16 = 7103;
pub const MAX_CONTROLLER_COUNT: u8 = 14;
pub const MAX_GATEWAY_COUNT: u8 = 40;
pub const MAX_SERVER_COUNT: u8 = 200;
/// The 107 bytes of a Unix socket path, less `/gateway-40.sock` and a margin for the gateway's temporary names.
const MAX_SOCKET_DIRECTORY_BYTES: usize = 72;
const SUBNET_ATTEMPT_COUNT: usize = 20;

/// `number` counts from 1 within `role`.
pub fn get_node_ip(subnet: Ipv4Addr, role: Role, number: u8) -> Ipv4Addr {
    let offset = match role {
        Role::Server => 0,
        Role::Gateway => MAX_SERVER_COUNT,
        _ => MAX_SERVER_COUNT + MAX_GATEWAY_COUNT,
    };
    Ipv4Addr::from_bits(subnet.to_bits() + u32::from(offset + number))
}

/// Picks an unused 127.x.y.0/24. The returned socket excludes concurrent callers until the nodes listen.
pub fn reserve_subnet() -> Result<(Ipv4Addr, UdpSocket)> {
    let try_subnet = || {
        let subnet = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), 0);
        let reservation = UdpSocket::bind((subnet, NODE_PORT))?;
        (1..255)
            .try_for_each(|host| TcpListener::bind((subnet | Ipv4Addr::from_bits(host), METRICS_PORT)).map(drop))?;
        std::io::Result::Ok((subnet, reservation))
    };
    let result = (1..SUBNET_ATTEMPT_COUNT).fold(try_subnet(), |result, _| result.or_else(|_| try_subnet()));
    result.with_context(|| format!("no subnet of 127.0.0.0/8 has port={METRICS_PORT} free"))
}

/// Uses /tmp if a socket path inside `cluster_directory` would be too long.
pub fn get_socket_directory(cluster_directory: &Path) -> PathBuf {
    let directory = cluster_directory.join("run");
    if directory.as_os_str().len() <= MAX_SOCKET_DIRECTORY_BYTES {
        return directory;
    }
    format!("/tmp/tervol-{}", &blake3::hash(directory.as_os_str().as_encoded_bytes()).to_hex()[..24]).into()
}

/// Refuses an existing directory that another user owns or can modify.
pub fn create_private_directory(directory: &Path) -> Result<()> {
    let result = DirBuilder::new().recursive(true).mode(0o700).create(directory);
    result.with_context(|| format!("cannot create {}", directory.display()))?;
    let metadata = fs::symlink_metadata(directory)?;
    ensure!(
        metadata.uid() == rustix::process::geteuid().as_raw() && metadata.mode() & 0o022 == 0,
        "{} must be a directory that only the current user can modify",
        directory.display()
    );
    Ok(())
}
