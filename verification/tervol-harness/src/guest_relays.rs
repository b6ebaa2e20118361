//! Connects a virtual machine to a cluster outside it. The calling thread must be in the cluster's network namespace.

use std::path::Path;
use std::process::Command;

use anyhow::Result;

use crate::LocalCluster;
use crate::linux_guest::{Kernel, LinuxGuest};
use crate::process::ChildGuard;

/// Plus the gateway's number.
const GATEWAY_BASE_PORT: u16 = 9010;
/// Plus the controller's index.
const API_BASE_PORT: u16 = 9020;

pub fn spawn_relay(port: u16, destination: &str) -> Result<ChildGuard> {
    let source = format!("TCP-LISTEN:{port},bind=127.0.0.1,fork,nodelay");
    ChildGuard::spawn(Command::new("socat").args(["-lf", "/dev/null", &source, destination]))
}

fn read_client_config(cluster: &LocalCluster) -> Result<toml::Table> {
    Ok(std::fs::read_to_string(cluster.get_cluster_directory().join("client.toml"))?.parse()?)
}

pub fn get_gateway_socket(cluster: &LocalCluster, gateway: &str) -> Result<String> {
    let path: String = read_client_config(cluster)?["gateways"][gateway].clone().try_into()?;
    Ok(cluster.get_cluster_directory().join(path).display().to_string())
}

pub fn format_controller_addresses(cluster: &LocalCluster) -> Result<String> {
    Ok(read_client_config(cluster)?["controllers"].clone().try_into::<Vec<String>>()?.join(","))
}

pub fn relay_gateway(cluster: &LocalCluster, number: u16) -> Result<ChildGuard> {
    let path = get_gateway_socket(cluster, &format!("gateway-{number}"))?;
    spawn_relay(GATEWAY_BASE_PORT + number, &format!("UNIX-CONNECT:{path}"))
}

/// Boots a machine whose `/run/tervol/nbd.sock` is relayed to the gateway `number`. It reaches this namespace's 127.0.0.1 as 10.0.2.2.
pub fn boot_node(
    kernel: Kernel,
    number: u16,
    programs: &[&str],
    network_options: &str,
    extra_arguments: &[&str],
) -> Result<LinuxGuest> {
    let network =
        ["-device", "virtio-net-pci,netdev=host,romfile=", "-netdev", &format!("user,id=host{network_options}")];
    let mut guest = LinuxGuest::boot_with_arguments(
        kernel,
        &[programs, &["socat"]].concat(),
        &[&network, extra_arguments].concat(),
    )?;
    guest.run_command("ip address add 10.0.2.15/24 dev eth0; ip link set eth0 up; mkdir /run/tervol")?;
    let port = GATEWAY_BASE_PORT + number;
    guest.run_command(&format!(
        "socat -b 262144 UNIX-LISTEN:/run/tervol/nbd.sock,fork TCP:10.0.2.2:{port},nodelay 2>/dev/null &"
    ))?;
    guest.run_command("until [ -S /run/tervol/nbd.sock ]; do sleep 0.1; done")?;
    Ok(guest)
}

/// Lets `tervol` in `guest` reach the controllers while the returned relays run.
pub fn install_client_config(
    cluster: &LocalCluster,
    guest: &mut LinuxGuest,
    credentials_path: &Path,
) -> Result<Vec<ChildGuard>> {
    let (mut addresses, mut relays) = (Vec::new(), Vec::new());
    for (port, address) in (API_BASE_PORT..).zip(format_controller_addresses(cluster)?.split(',')) {
        relays.push(spawn_relay(port, &format!("TCP:{address}"))?);
        addresses.push(format!("10.0.2.2:{port}"));
    }
    let config = toml::toml! {
        credentials = "client.pem"
        controllers = addresses
        gateways = { "gateway-1" = "/run/tervol/nbd.sock" }
    };
    let credentials = std::fs::read_to_string(credentials_path)?;
    guest.run_command("mkdir /tmp/cluster")?;
    for (file_name, text) in [("client.toml", config.to_string()), ("client.pem", credentials)] {
        for line in text.lines() {
            guest.run_command(&format!("echo '{line}' >>/tmp/cluster/{file_name}"))?;
        }
    }
    Ok(relays)
}
