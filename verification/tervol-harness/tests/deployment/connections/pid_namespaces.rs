//! A gateway that restarts in other namespaces than those of its clients.

use std::io::Read;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};
use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};
use tervol_harness::process::ChildGuard;
use tervol_harness::{LocalCluster, wait_until};
use tervol_nbd::client::NbdClient;

use super::gateway_restarts::{connect_reader, replace_snapshot, write_from_other_process};
use crate::support::*;

const UNSHARE_COMMAND: [&str; 4] = ["unshare", "--pid", "--fork", "--kill-child"];

/// Returns a command that runs `gateway-1` under `wrapper`, once the previous process has closed `socket_path`.
pub(super) fn create_gateway_command(cluster: &LocalCluster, socket_path: &str, wrapper: &[&str]) -> Result<Command> {
    wait_until(TIMEOUT, || UnixStream::connect(socket_path).err().context("the old gateway is listening"))?;
    // Without TCP ports, the socket is all that the old process must have closed.
    let config_path = cluster.get_cluster_directory().join("config/container.toml");
    let mut config: toml::Table = std::fs::read_to_string(config_path.with_file_name("gateway-1.toml"))?.parse()?;
    config.retain(|key, _| !key.ends_with("_address"));
    std::fs::write(&config_path, config.to_string())?;
    let mut command = cluster.get_network().create_command(wrapper[0]);
    command.args(&wrapper[1..]).arg(cluster.get_cluster_directory().with_file_name("tervol"));
    command.args(["gateway", "--config"]).arg(config_path).stderr(Stdio::null());
    Ok(command)
}

/// Leaves the gateway without unique pidfd inodes, as before Linux 6.9.
fn disable_pidfds(command: &mut Command) -> Result<()> {
    const PIDFD_OPEN_SYSCALL: i64 = 434;
    let refusal = SeccompAction::Errno(Errno::NOSYS.raw_os_error() as u32);
    let rules = [(PIDFD_OPEN_SYSCALL, Vec::new())].into();
    let filter = SeccompFilter::new(rules, SeccompAction::Allow, refusal, std::env::consts::ARCH.try_into()?)?;
    let program = BpfProgram::try_from(filter)?;
    // SAFETY: the closure makes only system calls, which is allowed between fork and exec.
    unsafe {
        command.pre_exec(move || seccompiler::apply_filter(&program).map_err(|_| std::io::Error::last_os_error()))
    };
    Ok(())
}

pub(super) fn find_socket_path(uri: &str) -> Result<&str> {
    Ok(uri.split_once("?socket=").context("the URI has no socket")?.1)
}

/// The namespace maps this process's user to the gateway's own. With 65534, every other user has that UID too.
#[test]
fn refuse_overflow_uid_in_user_namespace() -> Result<()> {
    let cluster = start_cluster()?;
    let uri = cluster.create_volume("db", MIB)?.uri;
    cluster.set_config_value("gateway-1", "socket_isolates_users", true)?;
    cluster.kill_node("gateway-1")?;
    let socket_path = find_socket_path(&uri)?;
    let start_gateway = |uid| {
        let wrapper = ["unshare", "--map-user", uid, "--map-group", uid];
        let gateway = ChildGuard::spawn(&mut create_gateway_command(&cluster, socket_path, &wrapper)?)?;
        wait_until(TIMEOUT, || Ok(UnixStream::connect(socket_path)?)).map(|_| gateway)
    };
    let gateway = start_gateway("65534")?;
    assert_error(NbdClient::connect(&uri).map(drop).map_err(Into::into), "outside the gateway's user namespace");
    drop(gateway);
    let _gateway = start_gateway("1000")?;
    connect_reader(&uri)?;
    cluster.close();
    Ok(())
}

#[test]
fn identify_processes_without_pidfds() -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    cluster.kill_node("gateway-1")?;
    let start_gateway = || {
        let mut command = create_gateway_command(&cluster, find_socket_path(&volume.uri)?, &["env"])?;
        disable_pidfds(&mut command)?;
        ChildGuard::spawn(&mut command)
    };
    let gateway = start_gateway()?;
    connect_reader(&volume.uri)?;
    let qemu = start_qemu_writer(&cluster, "--qemu")?;
    drop(gateway);
    let _gateway = start_gateway()?;
    connect_reader(&volume.uri)?;
    assert_error(write_from_other_process(&volume.uri), "Permission denied");
    drop(qemu);
    write_from_other_process(&volume.uri)?;
    cluster.close();
    Ok(())
}

#[test]
fn require_token_of_process_outside_namespace_of_gateway() -> Result<()> {
    let cluster = start_cluster()?;
    let uri = cluster.create_volume("db", MIB)?.uri;
    cluster.kill_node("gateway-1")?;
    let start_gateway =
        || ChildGuard::spawn(&mut create_gateway_command(&cluster, find_socket_path(&uri)?, &UNSHARE_COMMAND)?);
    let gateway = start_gateway()?;
    connect_reader(&uri)?;
    assert_error(write_from_other_process(&uri), "Permission denied");
    let token_uri = run_line(&cluster, "volume attach db")?;
    let _lost_writer = NbdClient::connect(&token_uri)?;
    drop(gateway);
    let _gateway = start_gateway()?;
    connect_reader(&uri)?;
    NbdClient::connect(&token_uri)?.write_at(0, &[1])?;

    let image_path = cluster.get_scratch_directory().join("image.raw");
    std::fs::write(&image_path, [7; MIB as usize])?;
    run_line(&cluster, &format!("volume import image {}", image_path.display()))?;
    cluster.check_export("image", &[7; MIB as usize])?;
    cluster.close();
    Ok(())
}

/// Runs the gateway and the writer of `db` in one container, and kills the gateway. `uri` has the plain name. `qemu-io` becomes the
/// container's first process, so it outlives the gateway.
fn crash_gateway_in_container(cluster: &LocalCluster, uri: &str, writer_uri: &str) -> Result<ChildGuard> {
    let socket_path = find_socket_path(uri)?;
    cluster.kill_node("gateway-1")?;
    let script = r#""$@" >/dev/null & until nbdinfo --size "$READER_URI" >/dev/null; do sleep 0.1; done; exec qemu-io -f raw "$URI""#;
    let wrapper = [UNSHARE_COMMAND.as_slice(), &["--mount-proc", "sh", "-c", script, "sh"]].concat();
    let mut command = create_gateway_command(cluster, socket_path, &wrapper)?;
    command.env("URI", writer_uri).env("READER_URI", uri.replace("/db?", "/db+read-only?"));
    let mut container = ChildGuard::spawn(command.stdin(Stdio::piped()).stdout(Stdio::piped()))?;
    // The first prompt follows the handshake.
    container.stdout.as_mut().context("no stdout")?.read_exact(&mut [0])?;
    wait_for_recorded_writer(cluster, "db")?;
    let gateway_pid: Pid = rustix::net::sockopt::socket_peercred(UnixStream::connect(socket_path)?)?.pid;
    kill_process(gateway_pid, Signal::KILL)?;
    Ok(container)
}

#[test]
fn write_after_restart_of_container_with_gateway_and_writer() -> Result<()> {
    let cluster = start_cluster()?;
    let uri = cluster.create_volume("db", MIB)?.uri;
    let old_uri = run_line(&cluster, "volume attach db")?;
    let container = crash_gateway_in_container(&cluster, &uri, &old_uri)?;
    // Keeps the next namespace from reusing the inode, which would prove the exit.
    let _namespace = std::fs::File::open(format!("/proc/{}/ns/pid_for_children", container.id()))?;
    drop(container);
    let _gateway =
        ChildGuard::spawn(&mut create_gateway_command(&cluster, find_socket_path(&uri)?, &UNSHARE_COMMAND)?)?;
    let _reader = connect_reader(&uri)?;
    write_from_other_process(&old_uri)?;
    write_from_other_process(&run_line(&cluster, "volume attach db")?)?;
    assert_error(write_from_other_process(&old_uri), "has ended");
    cluster.close();
    Ok(())
}

#[test]
fn refuse_second_writer_after_gateway_leaves_container() -> Result<()> {
    let cluster = start_cluster()?;
    let uri = cluster.create_volume("db", MIB)?.uri;
    let _container = crash_gateway_in_container(&cluster, &uri, &uri)?;
    let _gateway = ChildGuard::spawn(&mut create_gateway_command(&cluster, find_socket_path(&uri)?, &["env"])?)?;
    let _reader = connect_reader(&uri)?;
    assert_error(write_from_other_process(&uri), "Permission denied");
    cluster.close();
    Ok(())
}

/// Like `systemd-nspawn` and LXC, mounts a new boot ID over the kernel's. The gateway stays in this PID namespace.
fn start_gateway_with_own_boot_id(cluster: &LocalCluster, uri: &str) -> Result<ChildGuard> {
    let script =
        r#"cd /proc/sys/kernel/random && cat uuid >"$ID_PATH" && mount --bind "$ID_PATH" boot_id && exec "$@""#;
    let wrapper = ["unshare", "--mount", "sh", "-c", script, "sh"];
    let mut command = create_gateway_command(cluster, find_socket_path(uri)?, &wrapper)?;
    ChildGuard::spawn(command.env("ID_PATH", cluster.get_scratch_directory().join("boot_id")))
}

/// Checks that only this process, which has lost its connection, may write. Returns its new connection.
fn reconnect_only_writer(uri: &str) -> Result<NbdClient> {
    let _reader = connect_reader(uri)?;
    assert_error(write_from_other_process(uri), "Permission denied");
    let mut writer = NbdClient::connect(uri)?;
    writer.write_at(0, &[1])?;
    Ok(writer)
}

#[test]
fn keep_writer_across_restarts_of_container_with_own_boot_id() -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    cluster.kill_node("gateway-1")?;
    let gateway = start_gateway_with_own_boot_id(&cluster, &volume.uri)?;
    let _lost_writer = wait_until(TIMEOUT, || volume.connect())?;
    drop(gateway);
    let gateway = start_gateway_with_own_boot_id(&cluster, &volume.uri)?;
    let _lost_writer = reconnect_only_writer(&volume.uri)?;
    drop(gateway);
    let _gateway = ChildGuard::spawn(&mut create_gateway_command(&cluster, find_socket_path(&volume.uri)?, &["env"])?)?;
    reconnect_only_writer(&volume.uri)?;
    cluster.close();
    Ok(())
}

#[test]
fn keep_writer_after_gateway_enters_time_namespace() -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    let _lost_writer = volume.connect()?;
    cluster.kill_node("gateway-1")?;
    let wrapper = ["unshare", "--time", "--boottime", "1000", "--fork", "--kill-child"];
    let _gateway = ChildGuard::spawn(&mut create_gateway_command(&cluster, find_socket_path(&volume.uri)?, &wrapper)?)?;
    reconnect_only_writer(&volume.uri)?;
    cluster.close();
    Ok(())
}

#[test]
fn refuse_replaced_snapshot_to_reader_after_gateway_enters_container() -> Result<()> {
    let cluster = start_cluster()?;
    let uri = cluster.create_volume("db", MIB)?.uri.replace("/db?", "/db@nightly?");
    run_line(&cluster, "snapshot create db nightly")?;
    let _lost_reader = NbdClient::connect(&uri)?;
    cluster.kill_node("gateway-1")?;
    replace_snapshot(&cluster)?;
    let _gateway =
        ChildGuard::spawn(&mut create_gateway_command(&cluster, find_socket_path(&uri)?, &UNSHARE_COMMAND)?)?;
    wait_until(TIMEOUT, || Ok(NbdClient::connect(&run_line(&cluster, "snapshot uri db nightly")?)?))?;
    assert_error(NbdClient::connect(&uri).map(drop).map_err(Into::into), "was replaced");
    cluster.close();
    Ok(())
}
