//! What a restarted gateway knows about the clients of its previous process.

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use tervol_harness::process::{ChildGuard, run_command};
use tervol_harness::{LocalCluster, wait_until};
use tervol_nbd::client::NbdClient;

use super::pid_namespaces::{create_gateway_command, find_socket_path};
use crate::nbd_tls::NBD_PORT;
use crate::support::*;

pub(super) fn write_from_other_process(uri: &str) -> Result<String> {
    run_command(Command::new("qemu-io").args(["-f", "raw", uri, "-c", "write -P 2 0 4k"]))
}

pub(super) fn connect_reader(uri: &str) -> Result<NbdClient> {
    wait_until(TIMEOUT, || Ok(NbdClient::connect(&uri.replace("/db?", "/db+read-only?"))?))
}

/// This process is the writer of `db` when the controllers and the gateway crash. Returns the volume's URI.
fn crash_gateway_without_controllers(cluster: &LocalCluster) -> Result<String> {
    let volume = cluster.create_volume("db", MIB)?;
    let _first_connection = volume.connect()?;
    cluster.list_node_names("controller")?.iter().try_for_each(|name| cluster.kill_node(name))?;
    // The writer's further connections need no controller.
    let mut writer = volume.connect()?;
    writer.write_at(0, &[1; 4096])?;
    cluster.kill_node("gateway-1")?;
    Ok(volume.uri)
}

#[test]
fn readmit_writer_after_two_gateway_crashes() -> Result<()> {
    let cluster = start_cluster()?;
    let uri = crash_gateway_without_controllers(&cluster)?;
    cluster.start_node("gateway-1")?;
    cluster.kill_node("gateway-1")?;
    cluster.start_all_nodes()?;
    connect_reader(&uri)?;
    assert_error(write_from_other_process(&uri), "Permission denied");
    NbdClient::connect(&uri)?.write_at(0, &[3; 4096])?;
    cluster.close();
    Ok(())
}

#[test]
fn discard_saved_writer_after_forced_detach() -> Result<()> {
    let cluster = start_cluster()?;
    let uri = crash_gateway_without_controllers(&cluster)?;
    cluster.list_node_names("controller")?.iter().try_for_each(|name| cluster.start_node(name))?;
    wait_until(TIMEOUT, || run_line(&cluster, "volume detach db --force"))?;
    run_line(&cluster, "volume unfence db --gateway gateway-1")?;
    cluster.start_all_nodes()?;
    let _reader = connect_reader(&uri)?;
    write_from_other_process(&uri)?;
    cluster.close();
    Ok(())
}

/// A reload passes on no record of a connection with `+force`, as release 0.3.0 does for every writer.
#[test]
fn restrict_superseded_writer_that_a_reload_has_inherited_without_record() -> Result<()> {
    let cluster = start_cluster()?;
    let uri = cluster.create_volume("db", MIB)?.uri;
    let _lost_writer = cluster.connect_export("db+force")?;
    cluster.signal_node("gateway-1", rustix::process::Signal::USR2)?;
    wait_for_log(&cluster, "gateway-1", "graceful restart completed")?;
    // Its handshake follows a save of all records.
    drop(connect_reader(&uri)?);
    cluster.kill_node("gateway-1")?;
    run_line(&cluster, "volume detach db --force")?;
    run_line(&cluster, "volume unfence db --gateway gateway-1")?;
    cluster.start_node("gateway-1")?;
    wait_until(TIMEOUT, || write_from_other_process(&uri))?;
    wait_until_detached(&cluster, "db")?;
    assert!(NbdClient::connect(&uri)?.write_at(0, &[3; 4096]).is_err(), "the superseded process has written");
    cluster.close();
    Ok(())
}

#[test]
fn refuse_superseded_process_with_lock_token() -> Result<()> {
    let cluster = start_cluster()?;
    let uri = cluster.create_volume("db", MIB)?.uri;
    let _first_writer = cluster.connect_export("db+7")?;
    cluster.restart_node("gateway-1")?;
    // No other writer has followed yet.
    let mut second_writer = wait_until(TIMEOUT, || cluster.connect_export("db+7"))?;
    second_writer.write_at(0, &[1; 4096])?;
    cluster.kill_node("gateway-1")?;
    run_line(&cluster, "volume detach db --force")?;
    run_line(&cluster, "volume unfence db --gateway gateway-1")?;
    cluster.start_node("gateway-1")?;
    wait_until(TIMEOUT, || write_from_other_process(&uri))?;
    wait_until_detached(&cluster, "db")?;
    for name in ["db+7", "db+8"] {
        assert_error(cluster.connect_export(name).map(drop), "may resend writes");
        wait_until_detached(&cluster, "db")?;
    }
    assert!(cluster.connect_export("db")?.write_at(0, &[2; 4096]).is_err(), "the plain name is writable");
    wait_until_detached(&cluster, "db")?;
    ["volume detach db", "volume delete db"].into_iter().try_for_each(|line| run_line(&cluster, line).map(drop))?;
    cluster.create_volume("db", MIB)?;
    for name in ["db+7", "db"] {
        assert_error(cluster.connect_export(name).map(drop), "was replaced");
    }
    cluster.close();
    Ok(())
}

#[test]
fn restrict_daemon_of_superseded_worker_after_its_launcher_has_exited() -> Result<()> {
    const SCRIPT: &str = "
import nbd, os, sys
def connect_volume():
    handle = nbd.NBD()
    handle.connect_uri(sys.argv[1])
    return handle
def print_access():
    print('read_only' if connect_volume().is_read_only() else 'writable', flush=True)
read_end, write_end = os.pipe()
if os.fork():
    os.read(read_end, 1)
    os._exit(0)
if os.fork() == 0:
    handle = connect_volume()
    handle.pwrite(bytes(4096), 0)
    os.write(write_end, b'1')
    os._exit(len(os.read(0, 1)))
os.close(write_end)
os.wait()
os.read(0, 1)
if os.fork():
    os.wait()
print_access()
";
    let cluster = start_cluster()?;
    let uri = cluster.create_volume("db", MIB)?.uri;
    let mut command = Command::new("/usr/bin/python3");
    let mut launcher =
        ChildGuard::spawn(command.args(["-c", SCRIPT, &uri]).stdin(Stdio::piped()).stdout(Stdio::piped()))?;
    let mut input = launcher.stdin.take().context("no stdin")?;
    launcher.wait()?;
    cluster.kill_node("gateway-1")?;
    // The worker exits, so only the daemon keeps the record of its connection.
    input.write_all(b"1")?;
    run_line(&cluster, "volume detach db --force")?;
    run_line(&cluster, "volume unfence db --gateway gateway-1")?;
    cluster.start_node("gateway-1")?;
    wait_until(TIMEOUT, || write_from_other_process(&uri))?;
    wait_until_detached(&cluster, "db")?;
    drop(input);
    assert_eq!(std::io::read_to_string(launcher.stdout.take().context("no stdout")?)?, "read_only\nread_only\n");
    cluster.close();
    Ok(())
}

pub(super) fn replace_snapshot(cluster: &LocalCluster) -> Result<()> {
    run_line(cluster, "snapshot delete db nightly")?;
    run_line(cluster, "snapshot create db nightly").map(drop)
}

#[test]
fn forget_reader_that_closes_deleted_snapshot_after_reload() -> Result<()> {
    let cluster = start_cluster()?;
    let uri = cluster.create_volume("db", MIB)?.uri.replace("/db?", "/db@nightly?");
    run_line(&cluster, "snapshot create db nightly")?;
    let mut reader = NbdClient::connect(&uri)?;
    replace_snapshot(&cluster)?;
    assert!(reader.read_at(0, 1).is_err());
    cluster.signal_node("gateway-1", rustix::process::Signal::USR2)?;
    wait_for_log(&cluster, "gateway-1", "graceful restart completed")?;
    drop(reader);
    NbdClient::connect(&uri)?.read_at(0, 1)?;
    cluster.close();
    Ok(())
}

#[test]
fn refuse_replaced_snapshot_only_to_process_that_lost_its_connection() -> Result<()> {
    let cluster = start_cluster()?;
    let uri = cluster.create_volume("db", MIB)?.uri.replace("/db?", "/db@nightly?");
    let read_snapshot = || -> Result<NbdClient> {
        let mut reader = NbdClient::connect(&uri)?;
        reader.read_at(0, 1)?;
        Ok(reader)
    };
    run_line(&cluster, "snapshot create db nightly")?;
    let _lost_reader = read_snapshot()?;
    cluster.restart_node("gateway-1")?;
    let reader = wait_until(TIMEOUT, read_snapshot)?;
    cluster.signal_node("gateway-1", rustix::process::Signal::USR2)?;
    wait_for_log(&cluster, "gateway-1", "graceful restart completed")?;
    // This connection need not be the one that has replaced the lost one.
    drop(reader);
    cluster.signal_node("gateway-1", rustix::process::Signal::TERM)?;
    wait_until(TIMEOUT, || {
        anyhow::ensure!(cluster.find_running_pid("gateway-1")?.is_none(), "the gateway is running");
        Ok(())
    })?;
    replace_snapshot(&cluster)?;
    cluster.start_node("gateway-1")?;
    wait_until(TIMEOUT, || cluster.connect_export("db@nightly"))?;
    assert_error(read_snapshot().map(drop), "was replaced");
    cluster.close();
    Ok(())
}

/// Returns the URI of `db`, whose writer is this process and has lost its connection.
fn restart_gateway_under_writer(cluster: &LocalCluster) -> Result<String> {
    let volume = cluster.create_volume("db", MIB)?;
    let _writer = volume.connect()?;
    wait_for_recorded_writer(cluster, "db")?;
    cluster.restart_node("gateway-1")?;
    Ok(volume.uri)
}

#[test]
fn keep_volume_after_abandoned_reconnection() -> Result<()> {
    let cluster = start_cluster()?;
    let uri = restart_gateway_under_writer(&cluster)?;
    drop(wait_until(TIMEOUT, || Ok(NbdClient::connect(&uri)?))?);
    assert_error(write_from_other_process(&uri), "Permission denied");
    NbdClient::connect(&uri)?.write_at(0, &[1])?;
    cluster.close();
    Ok(())
}

#[test]
fn keep_absent_writer_while_gateway_has_no_descriptor() -> Result<()> {
    let cluster = start_cluster()?;
    let uri = restart_gateway_under_writer(&cluster)?;
    let _reader = connect_reader(&uri)?;
    let pid = cluster.find_running_pid("gateway-1")?.context("the gateway is not running")?;
    let maximum = getrlimit(Resource::Nofile).maximum;
    let limit = prlimit(Some(pid), Resource::Nofile, Rlimit { current: Some(0), maximum })?;
    // The gateway checks its absent writers once per report.
    std::thread::sleep(2 * tervol_protocol::GATEWAY_REPORT_INTERVAL);
    prlimit(Some(pid), Resource::Nofile, limit)?;
    assert_error(write_from_other_process(&uri), "Permission denied");
    cluster.close();
    Ok(())
}

#[test]
fn refuse_reconnection_of_reader_to_replaced_volume() -> Result<()> {
    let cluster = start_cluster()?;
    let uri = cluster.create_volume("db", MIB)?.uri;
    let _lost_reader = connect_reader(&uri)?;
    cluster.restart_node("gateway-1")?;
    wait_until(TIMEOUT, || write_from_other_process(&uri))?;
    wait_until_detached(&cluster, "db")?;
    run_line(&cluster, "volume delete db")?;
    run_line(&cluster, "volume create db --size 1MiB")?;
    assert_error(
        NbdClient::connect(&uri.replace("/db?", "/db+read-only?")).map(drop).map_err(Into::into),
        "was replaced",
    );
    write_from_other_process(&uri)?;
    cluster.close();
    Ok(())
}

#[test]
fn fail_query_of_replaced_bitmap_base_after_reconnection() -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    run_line(&cluster, "snapshot create db nightly")?;
    run_line(&cluster, "snapshot create db next")?;
    let socket_path = volume.uri.split_once("?socket=").context("the URI has no socket")?.1;
    let options = format!(
        "driver=nbd,export=db@next,path={socket_path},reconnect-delay=5,x-dirty-bitmap=qemu:dirty-bitmap:nightly"
    );
    let mut command = Command::new("qemu-io");
    let mut qemu =
        ChildGuard::spawn(command.args(["-r", "--image-opts", &options]).stdin(Stdio::piped()).stdout(Stdio::piped()))?;
    let mut stdout = qemu.stdout.take().context("no stdout")?;
    // The first prompt follows the handshake.
    stdout.read_exact(&mut [0])?;
    replace_snapshot(&cluster)?;
    cluster.restart_node("gateway-1")?;
    qemu.stdin.take().context("no stdin")?.write_all(b"alloc 0 4k\n")?;
    let output = std::io::read_to_string(stdout)?;
    assert!(output.contains("failed"), "qemu-io has read the bitmap of the later base: output={output:?}");
    let uri = run_line(&cluster, "snapshot uri db next")?;
    run_command(Command::new("nbdinfo").args(["--map=qemu:dirty-bitmap:nightly", &uri]))?;
    cluster.close();
    Ok(())
}

#[test]
fn give_write_access_to_guest_whose_end_of_the_connection_was_reset() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.create_volume("db", MIB)?;
    let qemu = start_qemu_writer(&cluster, "--tls --qemu")?;
    // The client's FIN is answered with a reset, and never reaches the gateway.
    let rules = format!(
        "add table ip reset_client; add chain ip reset_client input {{ type filter hook input priority 0; }}; \
         add rule ip reset_client input tcp dport {NBD_PORT} reject with tcp reset"
    );
    run_command(cluster.get_network().create_command("nft").arg(rules))?;
    drop(qemu);
    run_command(cluster.get_network().create_command("nft").arg("delete table ip reset_client"))?;
    let arguments = run_line(&cluster, "volume uri db --with-token --tls --qemu")?;
    run_command(cluster.get_network().create_command("qemu-io").args(arguments.split(' ')).args(["-c", "write 0 4k"]))?;
    cluster.close();
    Ok(())
}

#[test]
fn reload_gateway_after_client_has_left_during_rollback() -> Result<()> {
    let cluster = start_cluster()?;
    let uri = cluster.create_volume("db", MIB)?.uri;
    run_line(&cluster, "snapshot create db first")?;
    cluster.list_node_names("server")?.iter().try_for_each(|server| cluster.pause_node(server))?;
    let _rollback = ChildGuard::spawn(cluster.create_tervol_command().args(["snapshot", "rollback", "db@first"]))?;
    // A client that precedes the rollback, or leaves before the gateway has read its option, passes too.
    std::thread::sleep(Duration::from_secs(1));
    let mut socket = UnixStream::connect(uri.split_once("?socket=").context("the URI has no socket")?.1)?;
    socket.write_all(b"\0\0\0\x03IHAVEOPT\0\0\0\x01\0\0\0\x02db")?;
    std::thread::sleep(Duration::from_secs(1));
    socket.shutdown(std::net::Shutdown::Both)?;
    cluster.signal_node("gateway-1", rustix::process::Signal::USR2)?;
    wait_for_log(&cluster, "gateway-1", "graceful restart completed")?;
    cluster.list_node_names("server")?.iter().try_for_each(|server| cluster.resume_node(server))?;
    cluster.close();
    Ok(())
}

#[test]
fn refuse_replaced_snapshot_after_abandoned_reconnection() -> Result<()> {
    let cluster = start_cluster()?;
    let uri = cluster.create_volume("db", MIB)?.uri.replace("/db?", "/db@nightly?");
    run_line(&cluster, "snapshot create db nightly")?;
    let _lost_reader = NbdClient::connect(&uri)?;
    cluster.restart_node("gateway-1")?;
    drop(wait_until(TIMEOUT, || Ok(NbdClient::connect(&uri)?))?);
    replace_snapshot(&cluster)?;
    assert_error(NbdClient::connect(&uri).map(drop).map_err(Into::into), "was replaced");
    cluster.close();
    Ok(())
}

#[test]
fn release_volume_of_token_after_gateway_restart() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.create_volume("db", MIB)?;
    let mut qemu = start_qemu_writer(&cluster, "--tls --qemu")?;
    cluster.list_node_names("controller")?.iter().try_for_each(|name| cluster.kill_node(name))?;
    drop(qemu.stdin.take());
    assert!(qemu.wait()?.success());
    cluster.kill_node("gateway-1")?;
    cluster.start_all_nodes()?;
    wait_until_detached(&cluster, "db")?;
    cluster.close();
    Ok(())
}

#[test]
fn lock_volume_beside_pending_attach_that_is_refused() -> Result<()> {
    let cluster = start_cluster()?;
    let uri = cluster.create_volume("db", MIB)?.uri;
    let controllers = cluster.list_node_names("controller")?;
    controllers.iter().try_for_each(|name| cluster.pause_node(name))?;
    let threads = ["/missing?", "/missing+1?"].map(|name| {
        let uri = uri.replace("/db?", name);
        std::thread::spawn(move || NbdClient::connect(&uri).map(drop).unwrap_err().to_string())
    });
    // A client that is later than this passes too.
    std::thread::sleep(Duration::from_millis(300));
    controllers.iter().try_for_each(|name| cluster.resume_node(name))?;
    for thread in threads {
        let error = thread.join().unwrap();
        assert!(!error.contains("locked"), "error={error}");
    }
    cluster.close();
    Ok(())
}

/// The process resends a write of its lost connection only after it has opened and closed other connections.
#[test]
fn refuse_second_writer_after_other_connections_of_disconnected_process() -> Result<()> {
    let cluster = start_cluster()?;
    let uri = restart_gateway_under_writer(&cluster)?;
    for is_reloaded in [false, true] {
        let mut other_connection = wait_until(TIMEOUT, || Ok(NbdClient::connect(&uri)?))?;
        other_connection.write_at(4096, &[1])?;
        if is_reloaded {
            cluster.signal_node("gateway-1", rustix::process::Signal::USR2)?;
            wait_for_log(&cluster, "gateway-1", "graceful restart completed")?;
        }
        other_connection.write_at(4096, &[1])?;
        drop(other_connection);
        assert_error(write_from_other_process(&uri), "Permission denied");
    }
    NbdClient::connect(&uri)?.write_at(0, &[1; 4096])?;
    cluster.close();
    Ok(())
}

#[test]
fn execute_new_target_of_symbolic_link_at_each_reload() -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    cluster.kill_node("gateway-1")?;
    let link_path = cluster.get_scratch_directory().join("current");
    let install_program = |name: &str| -> Result<_> {
        let path = link_path.with_file_name(name);
        std::fs::hard_link(cluster.get_cluster_directory().with_file_name("tervol"), &path)?;
        run_command(Command::new("ln").arg("-sf").args([&path, &link_path]))?;
        Ok(path.canonicalize()?)
    };
    install_program("first")?;
    let wrapper = ["sh", "-c", r#"exec "$LINK_PATH" "$@""#];
    let mut command = create_gateway_command(&cluster, find_socket_path(&volume.uri)?, &wrapper)?;
    let gateway = ChildGuard::spawn(command.env("LINK_PATH", &link_path))?;
    let mut writer = wait_until(TIMEOUT, || volume.connect())?;
    for name in ["second", "third"] {
        let expected_path = install_program(name)?;
        rustix::process::kill_process(Pid::from_child(&gateway), rustix::process::Signal::USR2)?;
        wait_until(TIMEOUT, || {
            let path = std::fs::read_link(format!("/proc/{}/exe", gateway.id()))?;
            anyhow::ensure!(path == expected_path, "the gateway runs path={path:?}, expected {expected_path:?}");
            Ok(())
        })?;
        writer.write_at(0, &[1])?;
    }
    cluster.close();
    Ok(())
}

#[test]
fn reload_gateway_while_io_limit_delays_a_request() -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    run_line(&cluster, "volume limits db --max-iops 1")?;
    let (mut sender, mut receiver) = volume.connect()?.split();
    for cookie in 0..200 {
        sender.send_request(cookie, tervol_nbd::client::Command::Read { offset: 0, length: 1 })?;
    }
    // The third reply takes 2 s, in which the gateway queues the other requests.
    (0..3).try_for_each(|_| receiver.receive_reply().map(drop))?;
    cluster.signal_node("gateway-1", rustix::process::Signal::USR2)?;
    wait_for_log(&cluster, "gateway-1", "graceful restart completed")?;
    run_line(&cluster, "volume limits db --max-iops 100000")?;
    for _ in 3..200 {
        assert_eq!(receiver.receive_reply()?.error_code, 0);
    }
    cluster.close();
    Ok(())
}

#[test]
fn keep_io_limit_during_blocked_reload() -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    run_line(&cluster, "volume limits db --max-iops 1")?;
    let (mut sender, mut receiver) = volume.connect()?.split();
    // The reload waits for a connection that is in its handshake.
    let mut socket = UnixStream::connect(find_socket_path(&volume.uri)?)?;
    socket.read_exact(&mut [0])?;
    let start_time = std::time::Instant::now();
    cluster.signal_node("gateway-1", rustix::process::Signal::USR2)?;
    for cookie in 0..5 {
        sender.send_request(cookie, tervol_nbd::client::Command::Read { offset: 0, length: 1 })?;
    }
    (0..5).try_for_each(|_| receiver.receive_reply().map(drop))?;
    let duration = start_time.elapsed();
    assert!(duration > Duration::from_millis(3900), "the reads exceeded max_iops: duration={duration:?}");
    cluster.close();
    Ok(())
}

#[test]
fn keep_superseded_process_from_writing_after_its_fence_is_lifted() -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    let _lost_connection = volume.connect()?;
    cluster.kill_node("gateway-1")?;
    cluster.start_node("gateway-1")?;
    run_line(&cluster, "volume detach db --force")?;
    run_line(&cluster, "volume unfence db")?;
    wait_until(TIMEOUT, || write_from_other_process(&volume.uri))?;
    wait_until_detached(&cluster, "db")?;
    assert!(volume.connect()?.write_at(0, &[1]).is_err(), "the superseded process has written");
    wait_until_detached(&cluster, "db")?;
    for line in ["volume detach db", "volume delete db", "volume create db --size 1MiB"] {
        run_line(&cluster, line)?;
    }
    let event_count =
        run_line(&cluster, "events --volume db")?.lines().filter(|line| line.contains("generation=")).count();
    assert_error(NbdClient::connect(&volume.uri).map(drop).map_err(Into::into), "was replaced");
    let events = run_line(&cluster, "events --volume db")?;
    assert_eq!(events.lines().filter(|line| line.contains("generation=")).count(), event_count, "events={events}");
    cluster.close();
    Ok(())
}

#[test]
fn forget_reader_whose_close_is_unsaved_at_reload() -> Result<()> {
    let cluster = start_cluster()?;
    let uri = cluster.create_volume("db", MIB)?.uri.replace("/db?", "/db@nightly?");
    run_line(&cluster, "snapshot create db nightly")?;
    let reader = NbdClient::connect(&uri)?;
    // The gateway cannot create its temporary file.
    let temporary_path = format!("{}.readers.new", uri.split_once("?socket=").context("the URI has no socket")?.1);
    std::fs::create_dir(&temporary_path)?;
    drop(reader);
    wait_for_log(&cluster, "gateway-1", "cannot record the read-only clients")?;
    std::fs::remove_dir(&temporary_path)?;
    cluster.signal_node("gateway-1", rustix::process::Signal::USR2)?;
    wait_for_log(&cluster, "gateway-1", "graceful restart completed")?;
    replace_snapshot(&cluster)?;
    NbdClient::connect(&uri)?.read_at(0, 1)?;
    cluster.close();
    Ok(())
}

#[test]
fn refuse_ids_of_replaced_volume_without_attaching_it() -> Result<()> {
    const REP_ERR_POLICY: u32 = 0x8000_0002;
    let cluster = start_cluster()?;
    let uri = cluster.create_volume("db", MIB)?.uri;
    // The option is NBD_OPT_INFO.
    let mut socket = UnixStream::connect(uri.split_once("?socket=").context("the URI has no socket")?.1)?;
    socket.write_all(b"\0\0\0\x03IHAVEOPT\0\0\0\x06\0\0\0\x0c\0\0\0\x06db:1.1\0\0")?;
    // The greeting, and the reply's magic, option and type.
    let mut output = [0; 18 + 16];
    socket.read_exact(&mut output)?;
    assert_eq!(output[30..], REP_ERR_POLICY.to_be_bytes());
    assert_error(NbdClient::connect(&uri.replace("/db?", "/db:1.1?")).map(drop).map_err(Into::into), "other IDs");
    let events = run_line(&cluster, "events --volume db --json")?;
    assert!(!events.contains("attached"), "events={events}");
    cluster.close();
    Ok(())
}
