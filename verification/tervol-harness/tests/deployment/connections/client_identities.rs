//! Clients that a gateway cannot identify: those over TLS, and those of its previous PID namespace.

use std::io::{Read, Write};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use tervol_harness::process::{ChildGuard, run_command};
use tervol_harness::{LocalCluster, wait_until};
use tervol_nbd::client::NbdClient;

use crate::support::*;

#[test]
fn refuse_second_writer_after_gateway_leaves_initial_pid_namespace() -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    let _lost_writer = volume.connect()?;
    wait_for_recorded_writer(&cluster, "db")?;
    cluster.kill_node("gateway-1")?;
    let mut command = cluster.get_network().create_command("unshare");
    command
        .args(["--pid", "--fork", "--kill-child"])
        .arg(cluster.get_cluster_directory().with_file_name("tervol"))
        .args(["gateway", "--config"])
        .arg(cluster.get_cluster_directory().join("config/gateway-1.toml"));
    let _gateway = ChildGuard::spawn(command.stderr(Stdio::null()))?;
    let _reader = wait_until(TIMEOUT, || Ok(NbdClient::connect(&volume.uri.replace("/db?", "/db+read-only?"))?))?;
    let result = run_command(Command::new("qemu-io").args(["-f", "raw", &volume.uri, "-c", "write 0 4k"]));
    assert_error(result, "Permission denied");
    cluster.close();
    Ok(())
}

/// `uri_command` prints the export's URI.
fn start_tls_reader(cluster: &LocalCluster, uri_command: &str) -> Result<ChildGuard> {
    let arguments = run_line(cluster, &format!("{uri_command} --tls --qemu"))?;
    let mut command = cluster.get_network().create_command("qemu-io");
    command.args(format!("{arguments},file.reconnect-delay=10").split(' '));
    let mut reader = ChildGuard::spawn(command.arg("-r").stdin(Stdio::piped()).stdout(Stdio::piped()))?;
    // The first prompt follows the handshake.
    reader.stdout.as_mut().context("no stdout")?.read_exact(&mut [0])?;
    Ok(reader)
}

#[test]
fn refuse_replaced_snapshot_to_tls_reader_after_gateway_reboot() -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    run_line(&cluster, "snapshot create db nightly")?;
    volume.connect()?.write_at(0, &[2; 4096])?;
    wait_until_detached(&cluster, "db")?;
    // An idle `qemu-io` reconnects only at its next request.
    let mut reader = start_tls_reader(&cluster, "snapshot uri db nightly")?;
    cluster.kill_node("gateway-1")?;
    // A reboot empties the socket's directory.
    let socket_path = volume.uri.split_once("?socket=").context("the URI has no socket")?.1;
    std::fs::remove_file(format!("{socket_path}.readers"))?;
    run_line(&cluster, "snapshot delete db nightly")?;
    run_line(&cluster, "snapshot create db nightly")?;
    cluster.start_all_nodes()?;
    wait_until(TIMEOUT, || cluster.connect_export("db@nightly"))?;
    reader.stdin.take().context("no stdin")?.write_all(b"read -v 0 16\n")?;
    let output = std::io::read_to_string(reader.stdout.take().context("no stdout")?)?;
    ensure!(!output.contains("02 02 02 02"), "qemu-io has read the later snapshot");
    ensure!(output.contains("read failed"), "the read has not failed: output={output:?}");
    cluster.close();
    Ok(())
}

#[test]
fn admit_new_tls_client_to_replaced_volume_after_reader_has_exited() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.create_volume("db", MIB)?;
    let reader = start_tls_reader(&cluster, "volume uri db")?;
    cluster.kill_node("gateway-1")?;
    drop(reader);
    cluster.start_all_nodes()?;
    let read_over_tls = || {
        let arguments = run_line(&cluster, "volume uri db --tls --qemu")?;
        run_command(cluster.get_network().create_command("qemu-io").args(arguments.split(' ')).args([
            "-r",
            "-c",
            "read 0 4k",
        ]))
    };
    wait_until(TIMEOUT, read_over_tls)?;
    wait_until_detached(&cluster, "db")?;
    run_line(&cluster, "volume delete db")?;
    run_line(&cluster, "volume create db --size 1MiB")?;
    read_over_tls()?;
    start_qemu_writer(&cluster, "--tls --qemu")?;
    cluster.close();
    Ok(())
}
