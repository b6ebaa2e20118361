//! What a client learns about an export in its handshake.

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;

use anyhow::{Context, Result, ensure};
use tervol_harness::process::ChildGuard;
use tervol_harness::{LocalCluster, Role, wait_until};

use crate::support::*;

const OPT_INFO: u32 = 6;
const OPT_GO: u32 = 7;
const REP_INFO: u32 = 3;

/// Returns the payload of NBD_INFO_EXPORT, which has the size and the transmission flags.
fn query_export(socket_path: &str, option: u32, name: &str) -> Result<[u8; 12]> {
    let mut socket = UnixStream::connect(socket_path)?;
    socket.set_read_timeout(Some(TIMEOUT))?;
    socket.read_exact(&mut [0; 18])?;
    let fields = [option, name.len() as u32 + 6, name.len() as u32].map(u32::to_be_bytes).concat();
    socket.write_all(&[b"\0\0\0\x03IHAVEOPT", fields.as_slice(), name.as_bytes(), &[0; 2]].concat())?;
    let (mut header, mut payload) = ([0; 20], [0; 12]);
    socket.read_exact(&mut header)?;
    ensure!(header[12..16] == REP_INFO.to_be_bytes(), "option={option} for name={name} has reply header={header:?}");
    socket.read_exact(&mut payload)?;
    Ok(payload)
}

#[test]
fn report_same_export_for_info_and_go() -> Result<()> {
    let cluster = start_cluster()?;
    for (index, suffix) in ["", "+read-only", "+5", "+force"].into_iter().enumerate() {
        let uri = cluster.create_volume(&format!("db{index}"), MIB)?.uri;
        let socket_path = uri.split_once("?socket=").context("the URI has no socket")?.1;
        let name = format!("db{index}{suffix}");
        let info = query_export(socket_path, OPT_INFO, &name)?;
        assert_eq!(info, query_export(socket_path, OPT_GO, &name)?, "name={name}");
    }
    cluster.close();
    Ok(())
}

#[test]
fn connect_during_pending_resize_without_controllers() -> Result<()> {
    check_pending_resize(LocalCluster::kill_node)
}

#[test]
fn connect_during_pending_resize_with_paused_controllers() -> Result<()> {
    check_pending_resize(LocalCluster::pause_node)
}

fn check_pending_resize(stop_controller: fn(&LocalCluster, &str) -> Result<()>) -> Result<()> {
    let cluster = start_cluster()?;
    // The primary must not evict the paused backups.
    for server in cluster.list_node_names("server")? {
        cluster.set_config_value(&server, "failure_timeout", "30s")?;
    }
    cluster.stop_all_nodes()?;
    cluster.start_all_nodes()?;
    let volume = cluster.create_volume("db", MIB)?;
    let mut guest = volume.connect()?;
    guest.write_at(0, &[1; 4096])?;
    cluster.wait_until_healthy("db", TIMEOUT)?;
    let primary = cluster.find_server("db", Role::Primary)?;
    let mut backups = cluster.list_node_names("server")?;
    backups.retain(|name| *name != primary);
    backups.iter().try_for_each(|name| cluster.pause_node(name))?;
    let _resize = ChildGuard::spawn(cluster.create_tervol_command().args(["volume", "resize", "db", "--size=2MiB"]))?;
    wait_until(TIMEOUT, || {
        show_volume(&cluster, "db")?["pending_size_bytes"].as_u64().context("no resize is pending")
    })?;
    cluster.list_node_names("controller")?.iter().try_for_each(|name| stop_controller(&cluster, name))?;
    backups.iter().try_for_each(|name| cluster.resume_node(name))?;
    guest.write_at(0, &[2; 4096])?;
    // Both sizes are correct, because the resize has not returned.
    let mut client = volume.connect()?;
    let size_bytes = client.get_size_bytes();
    client.write_at(size_bytes - 4096, &[3; 4096])?;

    // The controllers return before any server can report the saved size.
    drop((guest, client));
    for node in cluster.list_nodes()? {
        if node.role != "gateway" && cluster.find_running_pid(&node.name)?.is_some() {
            cluster.kill_node(&node.name)?;
        }
    }
    cluster.list_node_names("controller")?.iter().try_for_each(|name| cluster.start_node(name))?;
    cluster.unlock_controllers()?;
    wait_until_detached(&cluster, "db")?;
    let later_size_bytes = volume.connect()?.get_size_bytes();
    ensure!(later_size_bytes >= size_bytes, "the volume shrank from size_bytes={size_bytes} to {later_size_bytes}");
    cluster.close();
    Ok(())
}
