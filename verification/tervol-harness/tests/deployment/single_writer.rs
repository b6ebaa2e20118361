//! A volume has one writer, a fenced gateway stays fenced, and a guest reaches only its own volumes.

use std::fs;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use rustix::process::Signal;
use tervol_harness::process::{ChildGuard, run_command};
use tervol_harness::wait_until;
use tervol_nbd::client::NbdClient;
use tervol_nbd::format_export_uri;

use crate::nbd_tls::NBD_PORT;
use crate::support::*;

fn write_block(uri: &str) -> Result<()> {
    Ok(NbdClient::connect(uri)?.write_at(0, &[1; 4096])?)
}

/// The lock is refused for another cause while the volume has a connection.
fn wait_for_disconnected_writer(uri: &str) -> Result<()> {
    wait_until(TIMEOUT, || {
        let arguments = ["-f", "raw", &uri.replace("/db?", "/db+5?"), "-c", "flush"];
        let result = format!("{:?}", run_command(Command::new("qemu-io").args(arguments)));
        result.contains("may reconnect").then_some(()).with_context(|| format!("the lock has result={result}"))
    })
}

#[test]
fn refuse_fenced_gateway_after_its_restart() -> Result<()> {
    let cluster = start_with_gateways(2)?;
    let uri = cluster.create_volume("db", MIB)?.uri;
    for commands in [
        ["volume detach db --force", "snapshot create db first"],
        ["volume attach db --gateway gateway-2 --force --allow-plain-name", "volume detach db"],
        ["grant remove gateway-1 * --force", "grant add gateway-1 *"],
    ] {
        let _client = NbdClient::connect(&uri)?;
        cluster.signal_node("gateway-1", Signal::TERM)?;
        wait_until(TIMEOUT, || {
            cluster.find_running_pid("gateway-1")?.is_none().then_some(()).context("gateway-1 runs")
        })?;
        assert_error(run_line(&cluster, "volume detach db"), "a gateway holds");
        commands.iter().try_for_each(|command| run_line(&cluster, command).map(drop))?;
        cluster.start_node("gateway-1")?;
        assert_error(write_block(&uri), "was fenced");
        assert_eq!(show_volume(&cluster, "db")?["fenced_gateways"][0], "gateway-1");
        run_line(&cluster, "volume unfence db --gateway gateway-1")?;
        write_block(&uri)?;
    }
    cluster.close();
    Ok(())
}

#[test]
fn keep_volume_for_writer_whose_stalled_connection_was_closed() -> Result<()> {
    let cluster = start_cluster()?;
    minimize_gateway_memory(&cluster)?;
    let uri = cluster.create_volume("db", 32 * MIB)?.uri;
    let socket_path = uri.split_once("?socket=").context("the URI has no socket")?.1;
    let handshake = b"\0\0\0\x03IHAVEOPT\0\0\0\x01\0\0\0\x02db".as_slice();
    let write_header = [b"\x25\x60\x95\x13\0\0\0\x01".as_slice(), &[0; 16], &(32_u32 << 20).to_be_bytes()].concat();
    let mut socket = std::os::unix::net::UnixStream::connect(socket_path)?;
    socket.write_all(&[handshake, &write_header, &vec![0; 8 << 20]].concat())?;
    // The first read holds its memory for minutes, so the second waits for that of the incomplete write.
    let volumes = [cluster.create_volume("limited", 32 * MIB)?, cluster.create_volume("other", 32 * MIB)?];
    run_line(&cluster, "volume limits limited --max-rate 100kB")?;
    let mut readers = [volumes[0].connect()?.split(), volumes[1].connect()?.split()];
    let build_read = || tervol_nbd::client::Command::Read { offset: 0, length: 32 << 20 };
    readers[0].0.send_request(1, build_read())?;
    readers[0].0.send_request(2, tervol_nbd::client::Command::Flush)?;
    assert_eq!(readers[0].1.receive_reply()?.cookie, 2);
    readers[1].0.send_request(1, build_read())?;
    wait_for_log(&cluster, "gateway-1", "no byte of a write's payload")?;
    drop(readers);
    wait_for_disconnected_writer(&uri)?;
    write_block(&uri)?;
    wait_for_disconnected_writer(&uri)?;
    cluster.close();
    Ok(())
}

#[test]
fn release_volume_when_absent_writer_exits() -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    let qemu = start_qemu_writer(&cluster, "--qemu")?;
    rustix::process::kill_process(rustix::process::Pid::from_child(&qemu), Signal::STOP)?;
    cluster.restart_node("gateway-1")?;
    drop(wait_until(TIMEOUT, || volume.connect())?);
    drop(qemu);
    wait_until_detached(&cluster, "db")?;
    cluster.close();
    Ok(())
}

#[test]
fn keep_multi_writer_volume_for_each_writer_across_restart() -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    run_line(&cluster, "volume multi-writer db on")?;
    let qemu = start_qemu_writer(&cluster, "--qemu")?;
    let _client = volume.connect()?;
    wait_until(TIMEOUT, || {
        let writers = show_volume(&cluster, "db")?["attachment"]["writer"].to_string();
        writers.contains(", ").then_some(()).with_context(|| format!("writers={writers} has one entry"))
    })?;
    cluster.kill_node("gateway-1")?;
    drop(qemu);
    cluster.start_node("gateway-1")?;
    wait_for_disconnected_writer(&volume.uri)?;
    cluster.close();
    Ok(())
}

#[test]
fn let_one_process_write() -> Result<()> {
    let cluster = start_cluster()?;
    let uri = cluster.create_volume("db", MIB)?.uri;
    let run_qemu = |arguments: &[&str]| run_command(Command::new("qemu-io").args(["-f", "raw", &uri]).args(arguments));
    let _reader = NbdClient::connect(&uri.replace("/db?", "/db+read-only?"))?;
    run_qemu(&["-c", "write -P 2 0 4k"])?;
    let mut client = NbdClient::connect(&uri)?;
    for is_reloaded in [false, true] {
        if is_reloaded {
            cluster.signal_node("gateway-1", Signal::USR2)?;
            wait_for_log(&cluster, "gateway-1", "graceful restart completed")?;
        }
        assert!(run_qemu(&["-c", "write -P 3 0 4k"]).is_err(), "is_reloaded={is_reloaded}");
        run_qemu(&["-r", "-c", "read -P 2 0 4k"])?;
    }
    write_block(&uri)?;
    run_line(&cluster, "volume multi-writer db on")?;
    run_qemu(&["-c", "write -P 4 0 4k"])?;
    assert_eq!(client.read_at(0, 1)?, [4].as_slice());
    assert_error(run_line(&cluster, "volume multi-writer db off"), "disconnect its clients");

    let uri = cluster.create_volume("workers", MIB)?.uri;
    let options = "--name=job --ioengine=nbd --rw=write --size=1m --numjobs=3".split(' ');
    run_command(Command::new("fio").args(options).arg(format!("--uri={uri}")))?;
    cluster.close();
    Ok(())
}

#[test]
fn keep_write_access_for_writer_across_gateway_restarts() -> Result<()> {
    let cluster = start_cluster()?;
    let restart_gateway = || {
        cluster.restart_node("gateway-1")?;
        wait_until(TIMEOUT, || Ok(std::net::TcpStream::connect((cluster.get_node("gateway-1")?.ip, NBD_PORT))?))
    };
    let volume = cluster.create_volume("db", MIB)?;
    let clients = [run_line(&cluster, "volume uri db --qemu")?, build_plain_tls_arguments(&cluster)?];
    let assert_no_other_writer = || -> Result<()> {
        for arguments in &clients {
            let mut command = cluster.get_network().create_command("qemu-io");
            let result = run_command(command.args(arguments.split(' ')).args(["-c", "write -P 9 4k 4k"]));
            assert_error(result, "Permission denied");
        }
        assert_error(run_line(&cluster, "volume delete db"), "is attached");
        Ok(())
    };
    for options in ["--qemu", "--tls --qemu"] {
        let mut qemu = start_qemu_writer(&cluster, options)?;
        assert_no_other_writer()?;
        for _ in 0..2 {
            restart_gateway()?;
            assert_no_other_writer()?;
        }
        qemu.stdin.take().context("no stdin")?.write_all(b"write -P 7 0 4k\n")?;
        assert!(qemu.wait()?.success());
        wait_until_detached(&cluster, "db")?;
    }
    run_line(&cluster, "volume detach db")?;

    // A process that has exited cannot reconnect.
    let qemu = start_qemu_writer(&cluster, "--qemu")?;
    cluster.kill_node("gateway-1")?;
    drop(qemu);
    cluster.start_node("gateway-1")?;
    let mut client = volume.connect()?;
    assert_eq!(client.read_at(4095, 2)?, [7, 0].as_slice());
    client.write_at(0, &[1; 4096])?;
    cluster.close();
    Ok(())
}

#[test]
fn refuse_second_gateway_with_same_credentials() -> Result<()> {
    let cluster = start_cluster()?;
    let mut client = cluster.create_volume("db", MIB)?.connect()?;
    let (directory, config_directory) = (tempfile::tempdir()?, cluster.get_cluster_directory().join("config"));
    let socket_path = directory.path().join("copy.sock");
    let mut config: toml::Table = fs::read_to_string(config_directory.join("gateway-1.toml"))?.parse()?;
    config.retain(|key, _| !key.ends_with("_address"));
    config.insert("socket_path".into(), socket_path.display().to_string().into());
    fs::write(config_directory.join("copy.toml"), config.to_string())?;
    let mut command = cluster.create_tervol_command();
    command.arg("gateway").env("TERVOL_CONFIG", config_directory.join("copy.toml")).stderr(Stdio::null());
    let _copy = ChildGuard::spawn(&mut command)?;
    wait_until(TIMEOUT, || Ok(std::os::unix::net::UnixStream::connect(&socket_path)?))?;
    assert_error(write_block(&format_export_uri(&socket_path, "db")), "same credentials");
    client.write_at(0, &[2; 4096])?;
    cluster.close();
    Ok(())
}

#[test]
fn confine_user_to_its_volumes() -> Result<()> {
    const DAEMON_UID: u32 = 1;
    let (cluster, directory) = (start_cluster()?, tempfile::tempdir_in("/tmp")?);
    fs::set_permissions(&directory, fs::Permissions::from_mode(0o750))?;
    let socket_path = directory.path().join("nbd.sock");
    cluster.set_config_value("gateway-1", "socket_path", socket_path.display().to_string())?;
    for key in ["socket_group_access", "socket_isolates_users"] {
        cluster.set_config_value("gateway-1", key, true)?;
    }
    for name in ["daemon", "daemon.data", "daemon2"] {
        cluster.create_volume(name, MIB)?;
        run_line(&cluster, &format!("snapshot create {name} first"))?;
    }
    cluster.kill_node("gateway-1")?;
    let mut command = cluster.create_tervol_command();
    command.arg("gateway").env("TERVOL_CONFIG", cluster.get_cluster_directory().join("config/gateway-1.toml"));
    let _gateway = ChildGuard::spawn(command.stderr(Stdio::null()))?;
    wait_until(TIMEOUT, || write_block(&format_export_uri(&socket_path, "daemon2")))?;
    let run_nbdinfo = |option: &str, export: &str| {
        run_command(Command::new("nbdinfo").args([option, &format_export_uri(&socket_path, export)]).uid(DAEMON_UID))
    };
    for export in ["daemon", "daemon.data", "daemon@first"] {
        run_nbdinfo("--size", export)?;
    }
    for export in ["daemon2", "daemon2@first", "daemon2+1", "daemon2+read-only"] {
        assert_error(run_nbdinfo("--size", export), "policy");
    }
    assert!(!run_nbdinfo("--list", "")?.contains("daemon2"));
    cluster.close();
    Ok(())
}

#[test]
fn release_only_the_volumes_of_exited_writers_after_a_restart() -> Result<()> {
    let cluster = start_cluster()?;
    let wait_for_row = |expected: &str| {
        wait_until(TIMEOUT, || {
            let table = run_line(&cluster, "gateway list")?.split_whitespace().collect::<Vec<_>>().join(" ");
            table.ends_with(expected).then_some(()).context(table)
        })
    };
    let uri = cluster.create_volume("db", MIB)?.uri;
    let qemu = start_qemu_writer(&cluster, "--qemu")?;
    let _client = cluster.create_volume("running", MIB)?.connect()?;
    wait_for_recorded_writer(&cluster, "running")?;
    wait_for_row("gateway-1 online 2 - db, running")?;
    cluster.kill_node("gateway-1")?;
    drop(qemu);
    wait_for_row("gateway-1 offline - - db, running")?;
    cluster.start_node("gateway-1")?;
    wait_for_row("gateway-1 online 0 - running")?;
    write_block(&uri)?;
    cluster.close();
    Ok(())
}

/// The daemon has not executed a program since its fork, so the gateway compares its command line with that of its parent.
#[test]
fn admit_daemonized_qemu_with_argument_that_is_not_utf8() -> Result<()> {
    use std::os::unix::ffi::OsStrExt;
    let cluster = start_cluster()?;
    let uri = cluster.create_volume("db", MIB)?.uri;
    let pid_path = cluster.get_scratch_directory().join("qemu.pid");
    let mut command = Command::new("qemu-system-x86_64");
    command.args(["-machine", "none", "-display", "none", "-daemonize", "-pidfile"]).arg(&pid_path);
    command
        .args(["-drive", &format!("file={uri},format=raw,if=none"), "-name"])
        .arg(std::ffi::OsStr::from_bytes(b"caf\xe9"));
    run_command(&mut command)?;
    let pid: i32 = fs::read_to_string(pid_path)?.trim().parse()?;
    let volume = show_volume(&cluster, "db");
    rustix::process::kill_process(rustix::process::Pid::from_raw(pid).context("the PID is 0")?, Signal::KILL)?;
    assert!(volume?["attachment"]["writer"].to_string().contains(&format!("process {pid}")));
    cluster.close();
    Ok(())
}
