//! What a new connection to a gateway gets, after faults and beside other clients.

use std::fs;
use std::io::Read;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use tervol_harness::known_issue::expect_known_failure;
use tervol_harness::process::{ChildGuard, run_command};

use crate::support::*;

#[test]
fn get_new_size_while_gateway_is_partitioned_from_controllers() -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    let _guest = volume.connect()?;
    cluster.partition_nodes(&["gateway-1"], &cluster.list_node_names("controller")?)?;
    run_line(&cluster, "volume resize db --size 2MiB")?;
    tervol_harness::wait_until(TIMEOUT, || Ok(volume.connect()?.write_at(MIB, &[1; 4096])?))?;
    cluster.close();
    Ok(())
}

#[test]
fn attach_volume_while_gateway_is_partitioned_from_leader() -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    cluster.partition_nodes(&["gateway-1"], &[find_leader(&cluster)?])?;
    expect_known_failure("no controller answered", || volume.connect().map(drop))?;
    cluster.close();
    Ok(())
}

#[test]
fn bound_connection_count_of_snapshot_export() -> Result<()> {
    const MAX_SOCKET_COUNT: usize = 24;
    let cluster = start_cluster()?;
    run_line(&cluster, "volume create db --size 8GiB")?;
    let mut client = cluster.connect_export("db")?;
    (0..8).try_for_each(|index| client.write_at(index << 30, &vec![1; 8 * MIB as usize]))?;
    run_line(&cluster, "snapshot create db first")?;
    let mut command = cluster.create_tervol_command();
    let mut export = ChildGuard::spawn(command.args(["snapshot", "export", "db@first", "-"]).stdout(Stdio::piped()))?;
    let mut output = export.stdout.take().context("no stdout")?;
    while output.read(&mut [0; 1 << 16])? > 0 {
        let entries = fs::read_dir(format!("/proc/{}/fd", export.id())).into_iter().flatten().flatten();
        let targets = entries.filter_map(|entry| fs::read_link(entry.path()).ok());
        let socket_count = targets.filter(|target| target.to_string_lossy().starts_with("socket:")).count();
        ensure!(socket_count <= MAX_SOCKET_COUNT, "socket_count={socket_count} exceeds {MAX_SOCKET_COUNT}");
    }
    assert!(export.wait()?.success());
    cluster.close();
    Ok(())
}

#[test]
fn read_snapshot_from_only_restarted_replica() -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    volume.connect()?.write_at(0, &[1; MIB as usize])?;
    run_line(&cluster, "snapshot create db first")?;
    cluster.check_export("db@first", &[1; MIB as usize])?;
    let uri = run_line(&cluster, "snapshot uri db first")?;
    volume.fill()?;
    let options = tervol_harness::LoadOptions::create_mixed();
    let load = tervol_harness::Load::start(std::slice::from_ref(&volume), options)?;
    load.wait_for_progress(100, TIMEOUT)?;
    let servers = cluster.list_node_names("server")?;
    // The first server to stop has not learned that its last records are committed.
    servers.iter().try_for_each(|server| cluster.kill_node(server))?;
    cluster.start_node(&servers[0])?;
    let timeout = TIMEOUT.as_secs().to_string();
    let arguments = [&timeout, "qemu-io", "-r", "-f", "raw", "-c", "read -P 1 0 1M", &uri];
    run_command(std::process::Command::new("timeout").arg("--signal=KILL").args(arguments))?;
    servers[1..].iter().try_for_each(|server| cluster.start_node(server))?;
    load.stop().check_no_wrong_blocks()?;
    cluster.close();
    Ok(())
}
