//! An import or export that succeeds is exact, and one that fails affects only its own work.

use std::fs;
use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tervol_harness::process::{ChildGuard, locate_binary, run_command};
use tervol_harness::{LocalCluster, wait_until};
use tervol_nbd::client::NbdClient;

use crate::false_success::send_api_request;
use crate::support::*;

/// Creates `source@first` and `source@second`, whose bytes are 1 and 2. Returns the paths of their streams.
fn export_streams(cluster: &LocalCluster) -> Result<[String; 2]> {
    let [full, changes] = ["full", "changes"].map(|name| format_scratch_path(cluster, name));
    let mut source = cluster.create_volume("source", MIB)?.connect()?;
    for (value, name) in [(1, "first"), (2, "second")] {
        source.write_at(0, &[value; MIB as usize])?;
        run_line(cluster, &format!("snapshot create source {name}"))?;
    }
    run_line(cluster, &format!("snapshot export source first {full}"))?;
    run_line(cluster, &format!("snapshot export source second {changes} --base first"))?;
    Ok([full, changes])
}

fn format_scratch_path(cluster: &LocalCluster, name: &str) -> String {
    cluster.get_scratch_directory().join(name).display().to_string()
}

fn connect_guest(cluster: &LocalCluster, gateway: &str) -> Result<NbdClient> {
    Ok(NbdClient::connect(&run_line(cluster, &format!("volume uri db --gateway {gateway}"))?)?)
}

fn spawn_line(cluster: &LocalCluster, arguments: &str) -> Result<ChildGuard> {
    ChildGuard::spawn(cluster.create_tervol_command().args(arguments.split(' ')).stderr(Stdio::piped()))
}

/// Returns the error message.
fn interrupt_command(mut child: ChildGuard) -> Result<String> {
    kill_process(Pid::from_child(&child), Signal::TERM)?;
    kill_process(Pid::from_child(&child), Signal::CONT)?;
    let status = wait_until(TIMEOUT, || child.try_wait()?.context("the command is still running"))?;
    ensure!(!status.success(), "the interrupted command has succeeded");
    Ok(io::read_to_string(child.stderr.take().context("no stderr")?)?)
}

fn read_client_config(cluster: &LocalCluster) -> Result<toml::Table> {
    Ok(fs::read_to_string(cluster.get_cluster_directory().join("client.toml"))?.parse()?)
}

fn locate_socket(cluster: &LocalCluster) -> Result<PathBuf> {
    let config = read_client_config(cluster)?;
    Ok(cluster.get_cluster_directory().join(config["gateways"]["gateway-1"].as_str().context("no socket")?))
}

/// Returns a client command that takes `socket_path` for the cluster's gateway.
fn create_redirected_command(cluster: &LocalCluster, socket_path: &Path, arguments: &str) -> Result<Command> {
    let mut config = read_client_config(cluster)?;
    config["gateways"]["gateway-1"] = socket_path.display().to_string().into();
    let path = cluster.get_cluster_directory().join("redirected.toml");
    fs::write(&path, config.to_string())?;
    let mut command = cluster.create_tervol_command();
    command.args(arguments.split(' ')).arg("--config").arg(path);
    Ok(command)
}

#[test]
fn keep_later_volume_when_import_fails() -> Result<()> {
    let cluster = start_with_gateways(2)?;
    let [full, _] = export_streams(&cluster)?;
    cluster.pause_node("gateway-1")?;
    for arguments in [format!("snapshot import db {full}"), format!("volume import db {full} --raw")] {
        let import = spawn_line(&cluster, &arguments)?;
        wait_until(TIMEOUT, || cluster.get_volume_status("db")?.primary.context("no primary"))?;
        run_line(&cluster, "volume delete db")?;
        run_line(&cluster, &format!("snapshot import db {full} --gateway gateway-2"))?;
        let mut guest = connect_guest(&cluster, "gateway-2")?;
        interrupt_command(import)?;
        assert_eq!(guest.read_at(0, 1)?, [1].as_slice());
        drop(guest);
        wait_until_detached(&cluster, "db")?;
        run_line(&cluster, "volume delete db --with-snapshots")?;
    }
    cluster.resume_node("gateway-1")?;
    cluster.close();
    Ok(())
}

#[test]
fn keep_later_restore_when_import_fails() -> Result<()> {
    let cluster = start_with_gateways(2)?;
    let [full, changes] = export_streams(&cluster)?;
    run_line(&cluster, &format!("snapshot import db {full}"))?;
    run_line(&cluster, "volume limits db --max-rate 1B")?;
    wait_until_detached(&cluster, "db")?;
    let import = spawn_line(&cluster, &format!("snapshot import db {changes}"))?;
    wait_until(TIMEOUT, || cluster.get_volume_status("db")?.is_incomplete.then_some(()).context("not started"))?;
    kill_process(Pid::from_child(&import), Signal::STOP)?;
    // An attach request of the stopped import may still be pending.
    wait_until(TIMEOUT, || {
        run_line(&cluster, "volume detach db --force")?;
        run_line(&cluster, "volume limits db --max-rate unlimited")?;
        run_line(&cluster, &format!("snapshot import db {changes} --roll-back --gateway gateway-2"))
    })?;
    let mut guest = connect_guest(&cluster, "gateway-2")?;
    guest.write_at(0, &[3])?;
    let message = interrupt_command(import)?;
    assert_eq!(guest.read_at(0, 2)?, [3, 2].as_slice());
    assert!(message.contains("does not hold it"), "{message}");
    cluster.close();
    Ok(())
}

#[test]
fn keep_writes_when_import_is_refused() -> Result<()> {
    let cluster = start_with_gateways(2)?;
    let [full, changes] = export_streams(&cluster)?;
    run_line(&cluster, &format!("snapshot import db {full} --gateway gateway-2"))?;
    connect_guest(&cluster, "gateway-2")?.write_at(0, &[3])?;
    for cause in ["volume attach db --gateway gateway-2 --allow-plain-name", "grant remove gateway-1 * --force"] {
        wait_until_detached(&cluster, "db")?;
        run_line(&cluster, "volume detach db")?;
        run_line(&cluster, cause)?;
        assert_error(run_line(&cluster, &format!("snapshot import db {changes} --roll-back")), "is unchanged");
        assert_eq!(connect_guest(&cluster, "gateway-2")?.read_at(0, 2)?, [3, 1].as_slice(), "cause={cause}");
    }
    assert_error(run_line(&cluster, "volume import other /dev/zero --size 1MiB"), "a file or a block device");
    cluster.close();
    Ok(())
}

#[test]
fn refuse_gateway_of_another_cluster() -> Result<()> {
    let [own, foreign] = [start_cluster()?, start_cluster()?];
    let [full, _] = export_streams(&own)?;
    export_streams(&foreign)?;
    foreign.create_volume("db", MIB)?;
    wait_until_detached(&own, "source").and(wait_until_detached(&foreign, "source"))?;
    let output = format_scratch_path(&own, "output");
    for arguments in [
        format!("snapshot import db {full}"),
        format!("volume import db {full} --raw"),
        format!("snapshot export source first {output}"),
        format!("volume export source@first {output}"),
        format!("volume export source {output}"),
        format!("volume export source {output} --allow-attached"),
    ] {
        wait_until_detached(&foreign, "db").and(wait_until_detached(&foreign, "source"))?;
        let mut command = create_redirected_command(&own, &locate_socket(&foreign)?, &arguments)?;
        assert_error(run_command(&mut command), "another cluster");
    }
    assert_eq!(connect_guest(&foreign, "gateway-1")?.read_at(0, 1)?, [0].as_slice());
    assert_error(show_volume(&own, "db"), "does not exist");
    own.close();
    foreign.close();
    Ok(())
}

#[test]
fn fail_export_of_replaced_snapshot() -> Result<()> {
    let cluster = start_cluster()?;
    export_streams(&cluster)?;
    let [proxy_path, output] = ["proxy", "output"].map(|name| format_scratch_path(&cluster, name));
    let listener = UnixListener::bind(&proxy_path)?;
    listener.set_nonblocking(true)?;
    let arguments = format!("volume export source@first {output}");
    let mut command = create_redirected_command(&cluster, proxy_path.as_ref(), &arguments)?;
    let export = std::thread::spawn(move || run_command(&mut command));
    // The first connection gets the size, the second the allocation, and the third the data.
    for connection_index in 0..3 {
        let client = wait_until(TIMEOUT, || Ok(listener.accept()?.0))?;
        if connection_index == 2 {
            run_line(&cluster, "snapshot delete source first")?;
            run_line(&cluster, "snapshot create source first")?;
        }
        let gateway = UnixStream::connect(locate_socket(&cluster)?)?;
        for (mut source, mut destination) in [(client.try_clone()?, gateway.try_clone()?), (gateway, client)] {
            std::thread::spawn(move || {
                io::copy(&mut source, &mut destination).and(destination.shutdown(Shutdown::Write))
            });
        }
    }
    assert_error(export.join().unwrap(), "was replaced");
    assert!(!Path::new(&output).exists());
    cluster.close();
    Ok(())
}

#[test]
fn pipe_stream_from_nohup_into_socket() -> Result<()> {
    let cluster = start_cluster()?;
    export_streams(&cluster)?;
    let (mut reader, writer) = io::pipe()?;
    let mut export = ChildGuard::spawn(
        Command::new("nohup")
            .arg(locate_binary()?)
            .args(["snapshot", "export", "source@second", "-", "--config"])
            .arg(cluster.get_cluster_directory().join("client.toml"))
            .stdin(Stdio::null())
            .stderr(writer.try_clone()?)
            .stdout(writer),
    )?;
    let mut stream = vec![0];
    reader.read_exact(&mut stream)?;
    // The full pipe blocks the export beyond the interval of its progress lines.
    std::thread::sleep(Duration::from_secs(6));
    kill_process(Pid::from_child(&export), Signal::HUP)?;
    reader.read_to_end(&mut stream)?;
    assert!(!stream.windows(9).any(|bytes| bytes == b"Exporting"), "the stream contains a progress line");
    export.wait_for_success(TIMEOUT)?;

    let (mut sender, receiver) = UnixStream::pair()?;
    let arguments = ["snapshot", "import", "db", "-"];
    let mut import = ChildGuard::spawn(cluster.create_tervol_command().args(arguments).stdin(OwnedFd::from(receiver)))?;
    sender.write_all(&stream)?;
    sender.shutdown(Shutdown::Write)?;
    import.wait_for_success(TIMEOUT)?;
    cluster.check_export("db@second", &[2; MIB as usize])?;
    cluster.close();
    Ok(())
}

#[test]
fn repeat_killed_import_of_full_stream() -> Result<()> {
    let cluster = start_with_gateways(2)?;
    let [full, _] = export_streams(&cluster)?;
    cluster.pause_node("gateway-1")?;
    let import = spawn_line(&cluster, &format!("snapshot import db {full}"))?;
    wait_until(TIMEOUT, || cluster.get_volume_status("db")?.primary.context("no primary"))?;
    drop(import);
    let repetition = format!("snapshot import db {full} --roll-back --gateway gateway-2");
    run_line(&cluster, &repetition)?;
    assert_error(run_line(&cluster, &repetition), "already exists");
    assert_eq!(connect_guest(&cluster, "gateway-2")?.read_at(0, 1)?, [1].as_slice());
    cluster.resume_node("gateway-1")?;
    cluster.close();
    Ok(())
}

/// Returns a cluster whose volume `db` is attached, and the body of a request that starts an import into it.
fn prepare_import() -> Result<(LocalCluster, NbdClient, Value)> {
    let cluster = start_with_nodes(5, 1)?;
    let client = cluster.create_volume("db", MIB)?.connect()?;
    run_line(&cluster, "snapshot create db base")?;
    // They are witnesses, but must not replace a member.
    for server in cluster.list_spare_servers("db")? {
        run_line(&cluster, &format!("server maintenance {server}"))?;
    }
    let status = cluster.wait_until_healthy("db", TIMEOUT)?;
    let snapshots: Value = serde_json::from_str(&run_line(&cluster, "snapshot list db --json")?)?;
    let request = json!({
        "volume_id": status.volume_id,
        "attachment_generation": status.attachment.context("no attachment")?.generation,
        "size_bytes": MIB,
        "base_snapshot_id": snapshots[0]["snapshot_id"],
        "should_roll_back": false,
        "snapshot_name": "target",
    });
    Ok((cluster, client, request))
}

/// Returns the leader's response.
fn send_import_step(cluster: &LocalCluster, method: &str, suffix: &str, body: &Value) -> Result<String> {
    wait_until(TIMEOUT, || {
        let response = send_api_request(cluster, method, &format!("volumes/db/imports/1{suffix}"), "", body.clone())?;
        ensure!(!response.contains("not_leader"), "response={response}");
        Ok(response)
    })
}

fn partition_backups_from_controllers(cluster: &LocalCluster) -> Result<()> {
    let status = cluster.wait_for_status("db", TIMEOUT, |status| {
        status.primary.is_some() && status.list_in_sync_servers().len() == 3
    })?;
    let mut backups = status.list_in_sync_servers();
    backups.retain(|server| Some(server) != status.primary.as_ref());
    cluster.partition_nodes(&backups, &cluster.list_node_names("controller")?)
}

#[test]
fn start_no_import_whose_mark_the_backups_lack() -> Result<()> {
    let (cluster, _client, request) = prepare_import()?;
    partition_backups_from_controllers(&cluster)?;
    let response = send_import_step(&cluster, "PUT", "", &request)?;
    ensure!(response.contains("to enforce the start of the import"), "response={response}");
    cluster.close();
    Ok(())
}

#[test]
fn confirm_no_end_of_import_that_only_the_primary_has() -> Result<()> {
    let (cluster, _client, request) = prepare_import()?;
    wait_until(TIMEOUT, || {
        let response = send_import_step(&cluster, "PUT", "", &request)?;
        ensure!(response.starts_with("HTTP/1.1 200"), "response={response}");
        Ok(())
    })?;
    partition_backups_from_controllers(&cluster)?;
    let completion = json!({ "attachment_generation": request["attachment_generation"], "snapshot": null });
    let response = send_import_step(&cluster, "POST", "/completion", &completion)?;
    ensure!(response.contains("to enforce the end of the import"), "response={response}");
    cluster.close();
    Ok(())
}
