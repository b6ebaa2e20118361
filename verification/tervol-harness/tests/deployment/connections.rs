//! What a new connection to a gateway gets, after faults and beside other clients.

mod client_identities;
mod gateway_restarts;
mod handoffs;
mod pid_namespaces;

use std::fs;
use std::io::{Read, Write};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tervol_harness::process::ChildGuard;
use tervol_harness::wait_until;
use tervol_nbd::client::{Command as NbdCommand, NbdClient};

use crate::support::*;

fn run_qemu_io(arguments: &[&str], timeout: Duration) -> Result<()> {
    let mut qemu =
        ChildGuard::spawn(Command::new("qemu-io").args(["-f", "raw"]).args(arguments).stdout(Stdio::null()))?;
    let status = wait_until(timeout, || qemu.try_wait()?.context("qemu-io is still running"))?;
    ensure!(status.success(), "qemu-io has status={status}");
    Ok(())
}

#[test]
fn write_while_read_only_clients_receive_no_replies() -> Result<()> {
    let cluster = start_cluster()?;
    let uri = cluster.create_volume("db", 32 * MIB)?.uri;
    let mut readers = Vec::new();
    for _ in 0..2 {
        let (mut sender, receiver) = NbdClient::connect(&uri.replace("/db?", "/db+read-only?"))?.split();
        sender.send_request(1, NbdCommand::Read { offset: 0, length: 32 << 20 })?;
        readers.push((sender, receiver));
    }
    run_qemu_io(&["-c", "write 0 4M", &uri], TIMEOUT)?;
    run_line(&cluster, "snapshot create db first")?;
    run_qemu_io(&["-r", "-c", "read 0 4M", &run_line(&cluster, "snapshot uri db first")?], TIMEOUT)?;
    cluster.close();
    Ok(())
}

#[test]
fn write_while_rate_limited_volume_holds_gateway_memory() -> Result<()> {
    let cluster = start_cluster()?;
    minimize_gateway_memory(&cluster)?;
    let uri = cluster.create_volume("db", 32 * MIB)?.uri;
    let limited_volume = cluster.create_volume("limited", 64 * MIB)?;
    run_line(&cluster, "volume limits limited --max-rate 1MB")?;
    let (mut sender, _receiver) = limited_volume.connect()?.split();
    let mut send_write =
        move |offset| sender.send_request(offset, NbdCommand::Write { offset, data: &vec![1; 32 << 20] });
    send_write(0)?;
    // It blocks until the cluster closes if the gateway leaves this request in the socket.
    let second_send = std::thread::spawn(move || send_write(32 * MIB));
    wait_until(TIMEOUT, || {
        let is_handled = second_send.is_finished() || cluster.get_counter("gateway-1", "memory_waits")? > 0;
        is_handled.then_some(()).context("the second write is neither received nor delayed")
    })?;
    run_qemu_io(&["-c", "write 0 16M", &uri], Duration::from_secs(8))?;
    cluster.close();
    Ok(())
}

#[test]
fn refuse_uri_of_replaced_snapshot() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.create_volume("db", MIB)?;
    run_line(&cluster, "snapshot create db nightly")?;
    let uri = run_line(&cluster, "snapshot uri db nightly")?;
    NbdClient::connect(&uri)?;
    run_line(&cluster, "snapshot delete db nightly")?;
    run_line(&cluster, "snapshot create db nightly")?;
    assert_error(NbdClient::connect(&uri).map(drop).map_err(Into::into), "has other IDs");
    cluster.close();
    Ok(())
}

#[test]
fn refuse_reconnection_by_name_to_replaced_snapshot() -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    run_line(&cluster, "snapshot create db nightly")?;
    let socket_path = volume.uri.split_once("?socket=").context("the URI has no socket")?.1;
    let options = format!("driver=nbd,export=db@nightly,path={socket_path},reconnect-delay=5");
    let mut command = Command::new("qemu-io");
    command.args(["-r", "--image-opts", &options]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut qemu = ChildGuard::spawn(&mut command)?;
    let mut stdout = qemu.stdout.take().context("no stdout")?;
    // The first prompt follows the handshake.
    stdout.read_exact(&mut [0])?;
    volume.connect()?.write_at(0, &[1; 4096])?;
    run_line(&cluster, "snapshot delete db nightly")?;
    run_line(&cluster, "snapshot create db nightly")?;
    cluster.restart_node("gateway-1")?;
    qemu.stdin.take().context("no stdin")?.write_all(b"read -P 0 0 4k\n")?;
    let output = std::io::read_to_string(stdout)?;
    ensure!(output.contains("read failed"), "qemu-io has read the later snapshot: output={output:?}");
    cluster.check_export("db@nightly", &[[1; 4096].as_slice(), &[0; MIB as usize - 4096]].concat())?;
    cluster.close();
    Ok(())
}

#[test]
fn get_new_size_while_gateway_is_partitioned_from_controllers() -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    let _guest = volume.connect()?;
    cluster.partition_nodes(&["gateway-1"], &cluster.list_node_names("controller")?)?;
    run_line(&cluster, "volume resize db --size 2MiB")?;
    wait_until(TIMEOUT, || Ok(volume.connect()?.write_at(MIB, &[1; 4096])?))?;
    cluster.close();
    Ok(())
}

#[test]
fn attach_volume_while_gateway_is_partitioned_from_leader() -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    cluster.partition_nodes(&["gateway-1"], &[find_leader(&cluster)?])?;
    volume.connect()?.write_at(0, &[7; 4096])?;
    cluster.close();
    Ok(())
}

#[test]
fn report_no_stale_size_from_deposed_primary() -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    let mut guest = volume.connect()?;
    guest.write_at(0, &[1; 4096])?;
    let primary = cluster.find_server("db", tervol_harness::Role::Primary)?;
    let mut other_nodes = [cluster.list_node_names("server")?, cluster.list_node_names("controller")?].concat();
    other_nodes.retain(|name| *name != primary);
    cluster.partition_nodes(&[primary, "gateway-1".into()], &other_nodes)?;
    wait_until(TIMEOUT, || run_line(&cluster, "volume resize db --size 2MiB"))?;
    // A refused connection is correct too.
    let size_bytes = volume.connect().ok().map(|client| client.get_size_bytes());
    ensure!(size_bytes.is_none_or(|size| size == 2 * MIB), "a new connection has size_bytes={size_bytes:?}");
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
    run_qemu_io(&["-r", "-c", "read -P 1 0 1M", &uri], TIMEOUT)?;
    servers[1..].iter().try_for_each(|server| cluster.start_node(server))?;
    load.stop().check_no_wrong_blocks()?;
    cluster.close();
    Ok(())
}

/// Creates `db` and its snapshot `first`. Returns the URI of `export_name`, and its stopped clients.
fn fill_memory(cluster: &tervol_harness::LocalCluster, export_name: &str) -> Result<(String, impl Sized + use<>)> {
    minimize_gateway_memory(cluster)?;
    let uri = cluster.create_volume("db", 32 * MIB)?.uri.replace("/db?", &format!("/{export_name}?"));
    run_line(cluster, "snapshot create db first")?;
    let mut readers = Vec::new();
    for _ in 0..3 {
        let (mut sender, receiver) = NbdClient::connect(&uri)?.split();
        sender.send_request(1, NbdCommand::Read { offset: 0, length: 32 << 20 })?;
        readers.push((sender, receiver));
    }
    wait_until(TIMEOUT, || {
        (cluster.get_counter("gateway-1", "memory_waits")? > 0).then_some(()).context("no read waits for memory")
    })?;
    Ok((uri, readers))
}

#[test]
fn read_with_simple_reply_while_stopped_readers_fill_memory() -> Result<()> {
    let cluster = start_cluster()?;
    let (uri, _readers) = fill_memory(&cluster, "db@first")?;
    let mut client = NbdClient::connect(&uri)?;
    client.get_socket().set_timeout(Some(Duration::from_secs(5)))?;
    client.read_at(0, 4 << 20).context("the read has no reply")?;
    cluster.close();
    Ok(())
}

#[test]
fn read_while_stopped_readers_fill_memory() -> Result<()> {
    let cluster = start_cluster()?;
    let (uri, _readers) = fill_memory(&cluster, "db+read-only")?;
    run_qemu_io(&["-r", "-c", "read 0 4M", &uri], Duration::from_secs(10))?;
    cluster.close();
    Ok(())
}

#[test]
fn read_snapshot_while_stopped_readers_fill_memory() -> Result<()> {
    let cluster = start_cluster()?;
    let (uri, _readers) = fill_memory(&cluster, "db@first")?;
    run_qemu_io(&["-r", "-c", "read 0 4M", &uri], Duration::from_secs(10))?;
    cluster.close();
    Ok(())
}

#[test]
fn write_while_stopped_writers_of_other_volumes_hold_memory() -> Result<()> {
    let cluster = start_cluster()?;
    minimize_gateway_memory(&cluster)?;
    let uri = cluster.create_volume("db", 32 * MIB)?.uri;
    let mut stopped_clients = Vec::new();
    for index in 0..3 {
        let (mut sender, receiver) = cluster.create_volume(&format!("other-{index}"), 32 * MIB)?.connect()?.split();
        sender.send_request(1, NbdCommand::Read { offset: 0, length: 32 << 20 })?;
        stopped_clients.push((sender, receiver));
    }
    wait_until(TIMEOUT, || {
        (cluster.get_counter("gateway-1", "memory_waits")? > 0).then_some(()).context("no read waits for memory")
    })?;
    run_qemu_io(&["-c", "write 0 16M", &uri], Duration::from_secs(10))?;
    cluster.close();
    Ok(())
}

#[test]
fn write_while_stopped_readers_of_other_volumes_hold_memory() -> Result<()> {
    let cluster = start_cluster()?;
    minimize_gateway_memory(&cluster)?;
    let uri = cluster.create_volume("db", 32 * MIB)?.uri;
    let mut readers = Vec::new();
    for index in 0..6 {
        let reader_uri =
            cluster.create_volume(&format!("other-{index}"), 32 * MIB)?.uri.replacen('?', "+read-only?", 1);
        let (mut sender, receiver) = NbdClient::connect(&reader_uri)?.split();
        (0..32).try_for_each(|cookie| sender.send_request(cookie, NbdCommand::Read { offset: 0, length: 4 << 20 }))?;
        readers.push((sender, receiver));
    }
    wait_until(TIMEOUT, || {
        (cluster.get_counter("gateway-1", "memory_waits")? > 0).then_some(()).context("no reader waits for memory")
    })?;
    run_qemu_io(&["-c", "write 0 4M", &uri], Duration::from_secs(10))?;
    cluster.close();
    Ok(())
}

#[test]
fn describe_volume_with_ids_without_attaching_it() -> Result<()> {
    const REP_INFO: u32 = 3;
    let cluster = start_cluster()?;
    cluster.create_volume("db", MIB)?;
    run_line(&cluster, "snapshot create db first")?;
    let uri = run_line(&cluster, "snapshot uri db first")?.replace("%3A", ":");
    let (export, socket_path) = uri.split_once("?socket=").context("the URI has no socket")?;
    let (ids, _) = export.rsplit(':').next().and_then(|ids| ids.rsplit_once('.')).context("the URI has no IDs")?;
    for name in [format!("db:{ids}"), format!("db+read-only:{ids}")] {
        let mut socket = std::os::unix::net::UnixStream::connect(socket_path)?;
        let lengths = [name.len() as u32 + 6, name.len() as u32].map(u32::to_be_bytes);
        socket
            .write_all(&[b"\0\0\0\x03IHAVEOPT\0\0\0\x06", lengths.as_flattened(), name.as_bytes(), &[0; 2]].concat())?;
        // The greeting, and the reply's magic, option and type.
        let mut output = [0; 18 + 16];
        socket.read_exact(&mut output)?;
        assert_eq!(output[30..], REP_INFO.to_be_bytes(), "name={name}");
    }
    let events = run_line(&cluster, "events --volume db --json")?;
    assert!(!events.contains("attached"), "events={events}");
    cluster.close();
    Ok(())
}
