//! A gateway that restarts in another PID namespace than that of its writer.

use std::io::Read;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter, SeccompRule,
};
use tervol_harness::process::ChildGuard;
use tervol_harness::{LocalCluster, wait_until};

use super::gateway_restarts::{connect_reader, write_from_other_process};
use crate::support::*;

const UNSHARE_COMMAND: [&str; 4] = ["unshare", "--pid", "--fork", "--kill-child"];

/// Returns a command that runs `gateway-1` under `wrapper`, once the previous process has closed `socket_path`.
fn create_gateway_command(cluster: &LocalCluster, socket_path: &str, wrapper: &[&str]) -> Result<Command> {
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

/// Makes `SO_PEERPIDFD` fail as it does before Linux 6.5.
fn disable_peer_pidfd(command: &mut Command) -> Result<()> {
    const GETSOCKOPT_SYSCALL: i64 = if cfg!(target_arch = "x86_64") { 55 } else { 209 };
    const SO_PEERPIDFD: u64 = 77;
    let rule =
        SeccompRule::new(vec![SeccompCondition::new(2, SeccompCmpArgLen::Dword, SeccompCmpOp::Eq, SO_PEERPIDFD)?])?;
    let refusal = SeccompAction::Errno(Errno::NOPROTOOPT.raw_os_error() as u32);
    let rules = [(GETSOCKOPT_SYSCALL, vec![rule])].into();
    let filter = SeccompFilter::new(rules, SeccompAction::Allow, refusal, std::env::consts::ARCH.try_into()?)?;
    let program = BpfProgram::try_from(filter)?;
    // SAFETY: the closure makes only system calls, which is allowed between fork and exec.
    unsafe {
        command.pre_exec(move || seccompiler::apply_filter(&program).map_err(|_| std::io::Error::last_os_error()))
    };
    Ok(())
}

fn find_socket_path(uri: &str) -> Result<&str> {
    Ok(uri.split_once("?socket=").context("the URI has no socket")?.1)
}

#[test]
fn refuse_second_process_without_pidfd_until_forced_detach() -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    cluster.kill_node("gateway-1")?;
    let start_gateway = || {
        let mut command = create_gateway_command(&cluster, find_socket_path(&volume.uri)?, &UNSHARE_COMMAND)?;
        disable_peer_pidfd(&mut command)?;
        ChildGuard::spawn(&mut command)
    };
    let gateway = start_gateway()?;
    let _lost_writer = wait_until(TIMEOUT, || volume.connect())?;
    drop(gateway);
    let _gateway = start_gateway()?;
    connect_reader(&volume.uri)?;
    assert_error(write_from_other_process(&volume.uri), "volume detach --force");
    run_line(&cluster, "volume detach db --force")?;
    run_line(&cluster, "volume attach db --gateway gateway-1")?;
    wait_until(TIMEOUT, || write_from_other_process(&volume.uri))?;
    cluster.close();
    Ok(())
}

/// Runs the gateway and the writer of `db` in one container, and kills the gateway. Returns the container and the URI.
fn crash_gateway_in_container(cluster: &LocalCluster) -> Result<(ChildGuard, String)> {
    let uri = cluster.create_volume("db", MIB)?.uri;
    let socket_path = find_socket_path(&uri)?;
    cluster.kill_node("gateway-1")?;
    // `qemu-io` becomes the container's first process, so it outlives the gateway.
    let script = r#""$@" >/dev/null & until nbdinfo --size "$READER_URI" >/dev/null; do sleep 0.1; done; exec qemu-io -f raw "$URI""#;
    let wrapper = [UNSHARE_COMMAND.as_slice(), &["--mount-proc", "sh", "-c", script, "sh"]].concat();
    let mut command = create_gateway_command(cluster, socket_path, &wrapper)?;
    command.env("URI", &uri).env("READER_URI", uri.replace("/db?", "/db+read-only?"));
    let mut container = ChildGuard::spawn(command.stdin(Stdio::piped()).stdout(Stdio::piped()))?;
    // The first prompt follows the handshake.
    container.stdout.as_mut().context("no stdout")?.read_exact(&mut [0])?;
    wait_for_recorded_writer(cluster, "db")?;
    let gateway_pid: Pid = rustix::net::sockopt::socket_peercred(UnixStream::connect(socket_path)?)?.pid;
    kill_process(gateway_pid, Signal::KILL)?;
    Ok((container, uri))
}

#[test]
fn release_volume_after_restart_of_container_with_gateway_and_writer() -> Result<()> {
    let cluster = start_cluster()?;
    let (container, uri) = crash_gateway_in_container(&cluster)?;
    // Keeps the next namespace from reusing the inode, which would prove the exit.
    let _namespace = std::fs::File::open(format!("/proc/{}/ns/pid_for_children", container.id()))?;
    drop(container);
    let _gateway =
        ChildGuard::spawn(&mut create_gateway_command(&cluster, find_socket_path(&uri)?, &UNSHARE_COMMAND)?)?;
    let _reader = connect_reader(&uri)?;
    tervol_harness::known_issue::expect_known_failure("Permission denied", || {
        write_from_other_process(&uri).map(drop)
    })?;
    cluster.close();
    Ok(())
}

#[test]
fn refuse_second_writer_after_gateway_leaves_container_without_its_state_files() -> Result<()> {
    let cluster = start_cluster()?;
    let (_container, uri) = crash_gateway_in_container(&cluster)?;
    let socket_path = find_socket_path(&uri)?;
    let mut command = create_gateway_command(&cluster, socket_path, &["env"])?;
    std::fs::remove_file(format!("{socket_path}.writers"))?;
    let _gateway = ChildGuard::spawn(&mut command)?;
    let _reader = connect_reader(&uri)?;
    assert_error(write_from_other_process(&uri), "Permission denied");
    cluster.close();
    Ok(())
}
