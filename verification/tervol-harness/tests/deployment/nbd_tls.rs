//! The gateway's TCP port, with libnbd and QEMU.

use std::fs;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::os::unix::net::UnixStream;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::prelude::*;
use rustix::process::Signal;
use tervol_harness::process::{ChildGuard, run_command};
use tervol_harness::upgrade::VersionOverride;
use tervol_harness::{ClusterOptions, LocalCluster, wait_until};
use tervol_transport::{Role, rustls};

use crate::support::*;

pub const NBD_PORT: u16 = 7103;

fn run_tool(cluster: &LocalCluster, line: &str) -> Result<String> {
    let mut words = line.split(' ');
    let mut command = cluster.get_network().create_command(words.next().context("the line is empty")?);
    run_command(command.args(words).current_dir(cluster.get_scratch_directory()))
}

#[track_caller]
fn assert_read_only(cluster: &LocalCluster, uri: &str) {
    assert_error(run_tool(cluster, &format!("qemu-io -f raw {uri} -c flush")), "Permission denied");
}

/// Returns a read-only `qemu-io` that has opened the plain name over TLS.
fn start_reader(cluster: &LocalCluster) -> Result<ChildGuard> {
    let mut command = cluster.get_network().create_command("qemu-io");
    command.arg("-r").args(build_plain_tls_arguments(cluster)?.split(' '));
    let mut reader = ChildGuard::spawn(command.stdin(Stdio::piped()).stdout(Stdio::piped()))?;
    // The first prompt follows the handshake.
    reader.stdout.as_mut().context("no stdout")?.read_exact(&mut [0])?;
    Ok(reader)
}

#[test]
fn transfer_data_with_libnbd_and_qemu() -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", 32 * MIB)?;
    let mut expected = vec![0; 32 * MIB as usize];
    StdRng::seed_from_u64(1).fill_bytes(&mut expected);
    fs::write(cluster.get_scratch_directory().join("in.raw"), &expected)?;
    let uri = run_line(&cluster, "volume attach db --tls")?;
    assert!(run_tool(&cluster, &format!("nbdinfo {uri}"))?.contains("with TLS"));
    run_tool(&cluster, &format!("nbdcopy in.raw {uri}"))?;
    assert!(volume.connect()?.read_at(0, 32 << 20)? == expected);
    for options in ["--tls --qemu", "--qemu"] {
        // One large read fills the socket, so its reply ends in the buffer of the TLS layer.
        let arguments = run_line(&cluster, &format!("volume attach db {options}"))?;
        let mut command = cluster.get_network().create_command("qemu-io");
        run_command(command.args(arguments.split(' ')).args(["-c", "read 0 32M", "-c", "write -P 7 513 1000"]))?;
        expected[513..1513].fill(7);
        run_tool(&cluster, &format!("qemu-img convert {arguments} -O raw out.raw"))?;
        assert!(fs::read(cluster.get_scratch_directory().join("out.raw"))? == expected);
    }
    run_line(&cluster, "snapshot create db first")?;
    tervol_nbd::client::NbdClient::connect(&run_line(&cluster, "volume uri db --with-token")?)?
        .write_at(8192, b"change")?;
    run_line(&cluster, "snapshot create db second")?;
    let uri = run_line(&cluster, "snapshot uri db second --tls")?;
    let map_changes =
        |base: &str| run_tool(&cluster, &format!("nbdinfo --map=qemu:dirty-bitmap:{base} --totals {uri}"));
    let snapshots: serde_json::Value = serde_json::from_str(&run_line(&cluster, "snapshot list db --json")?)?;
    let base = format!("first:{}", snapshots[0]["snapshot_id"]);
    let totals = map_changes(&base)?;
    assert!(totals.lines().any(|line| line.trim().starts_with("4096 ") && line.ends_with("dirty")), "{totals}");
    assert_error(map_changes("first"), "does not support");
    run_line(&cluster, "snapshot delete db first")?;
    run_line(&cluster, "snapshot create db first")?;
    assert_error(map_changes(&base), "does not support");
    cluster.close();
    Ok(())
}

#[test]
fn refuse_export_without_ids() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.create_volume("db", MIB)?;
    run_line(&cluster, "snapshot create db first")?;
    let uri: serde_json::Value = serde_json::from_str(&run_line(&cluster, "volume uri db --tls --json")?)?;
    let (_, ids) = uri["export_name"].as_str().and_then(|name| name.split_once(':')).context("the name has no IDs")?;
    for name in ["db", "db+read-only", "db+7", "db@first", &format!("db@first:{ids}")] {
        let arguments = build_tls_arguments(&cluster, name)?;
        assert_error(run_tool(&cluster, &format!("qemu-img info {arguments}")), "lacks the IDs that TLS requires");
    }
    cluster.close();
    Ok(())
}

#[test]
fn serve_client_that_offers_only_tls_1_2() -> Result<()> {
    // That of `nbd-client` 3.24.
    const PRIORITY: &str = "NORMAL:-VERS-TLS-ALL:+VERS-TLS1.2";
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", 8 * MIB)?;
    let arguments = run_line(&cluster, "volume attach db --tls --qemu")?;
    let arguments = arguments.replace("tls-creds-x509,", &format!("tls-creds-x509,priority={PRIORITY},"));
    assert!(arguments.contains(PRIORITY), "arguments={arguments}");
    let mut command = cluster.get_network().create_command("qemu-io");
    run_command(command.args(arguments.split(' ')).args(["-c", "write -P 7 0 8M", "-c", "read -P 7 0 8M"]))?;
    assert!(volume.connect()?.read_at(0, 8 << 20)? == vec![7; 8 << 20]);
    cluster.close();
    Ok(())
}

/// Reaching the limit of an AES-GCM key takes 2^24 records, so this checks that no such key is agreed on.
#[test]
fn negotiate_cipher_without_key_updates() -> Result<()> {
    const OPTION_STARTTLS: &[u8] = b"\0\0\0\x03IHAVEOPT\0\0\0\x05\0\0\0\0";
    let cluster = start_cluster()?;
    let mut socket = TcpStream::connect((cluster.get_node("gateway-1")?.ip, NBD_PORT))?;
    socket.write_all(OPTION_STARTTLS)?;
    socket.read_exact(&mut [0; 18 + 20])?;
    let builder = rustls::ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let builder = builder.with_safe_default_protocol_versions()?.with_root_certificates(rustls::RootCertStore::empty());
    let mut connection = rustls::ClientConnection::new(builder.with_no_client_auth().into(), "unused".try_into()?)?;
    connection.complete_io(&mut socket).expect_err("the client trusts no authority");
    let suite = connection.negotiated_cipher_suite().and_then(|suite| suite.tls13()).context("no TLS 1.3 suite")?;
    assert_eq!(suite.common.confidentiality_limit, u64::MAX);
    cluster.close();
    Ok(())
}

/// Returns the type of the first reply to `option` without TLS, or `None` if the gateway closes the connection.
fn send_plaintext_option(cluster: &LocalCluster, option: u32, data: &[u8], trailer: &[u8]) -> Result<Option<u32>> {
    let mut socket = TcpStream::connect((cluster.get_node("gateway-1")?.ip, NBD_PORT))?;
    socket.set_read_timeout(Some(TIMEOUT))?;
    socket.read_exact(&mut [0; 18])?;
    let (flags, length) = (3u32.to_be_bytes(), (data.len() as u32).to_be_bytes());
    socket.write_all(&[&flags, b"IHAVEOPT".as_slice(), &option.to_be_bytes(), &length, data, trailer].concat())?;
    let mut reply = [0; 16];
    match socket.read_exact(&mut reply) {
        Err(error) if error.kind() == std::io::ErrorKind::UnexpectedEof => Ok(None),
        result => Ok(result.map(|()| Some(u32::from_be_bytes(reply[12..].try_into().unwrap())))?),
    }
}

#[test]
fn refuse_credentials_on_nbd_port() -> Result<()> {
    const ERROR_INVALID: u32 = (1 << 31) + 3;
    const ERROR_TLS_REQUIRED: u32 = (1 << 31) + 5;
    let cluster = start_cluster()?;
    cluster.set_config_value("gateway-1", "tls_clients", toml::toml! { web = ["web-*"] admin = ["*"] })?;
    cluster.restart_node("gateway-1")?;
    cluster.create_volume("db", MIB)?;
    cluster.create_volume("web-1", MIB)?;

    let query = b"\0\0\0\x02db\0\0".as_slice();
    for (option, data) in [(3, b"".as_slice()), (6, query), (7, query), (8, b""), (9, query), (99, b"")] {
        assert_eq!(send_plaintext_option(&cluster, option, data, b"")?, Some(ERROR_TLS_REQUIRED), "option={option}");
    }
    for (option, expected) in [(7, ERROR_TLS_REQUIRED), (99, ERROR_TLS_REQUIRED), (5, ERROR_INVALID)] {
        assert_eq!(send_plaintext_option(&cluster, option, &[0; 70_000], b"")?, Some(expected), "option={option}");
    }
    assert_eq!(send_plaintext_option(&cluster, 1, b"db", b"")?, None);
    assert_eq!(send_plaintext_option(&cluster, 5, b"x", b"")?, Some(ERROR_INVALID));
    assert_eq!(send_plaintext_option(&cluster, 5, b"", b"IHAVEOPT")?, None);

    issue_credentials(&cluster, "web", Role::NbdClient)?;
    issue_foreign_credentials(&cluster, "web", Role::NbdClient)?.save(&locate_credentials(&cluster, "foreign"))?;
    for name in ["web", "foreign", "admin", "nbd-client"] {
        run_line(&cluster, &format!("credentials export {name}.pem --output-directory {name}"))?;
    }
    let directory = cluster.get_cluster_directory().join("credentials");
    fs::create_dir(directory.join("missing"))?;
    fs::copy(directory.join("web/ca-cert.pem"), directory.join("missing/ca-cert.pem"))?;
    let ip = cluster.get_node("gateway-1")?.ip;
    let format_uri = |name: &str, export: &str| {
        tervol_nbd::format_tls_uri(&format!("{ip}:{NBD_PORT}"), export, &directory.join(name))
    };
    let mut export_names = std::collections::BTreeMap::new();
    for volume in ["db", "web-1"] {
        let uri: serde_json::Value =
            serde_json::from_str(&run_line(&cluster, &format!("volume uri {volume} --tls --json"))?)?;
        export_names.insert(volume, uri["export_name"].as_str().context("the output has no export_name")?.to_owned());
    }
    let get_size =
        |name, volume| run_tool(&cluster, &format!("nbdinfo --size {}", format_uri(name, &export_names[volume])));
    let list_exports = |name| run_tool(&cluster, &format!("nbdinfo --list --no-content {}", format_uri(name, "")));

    assert_eq!(get_size("web", "web-1")?.trim(), MIB.to_string());
    let exports = list_exports("web")?;
    assert!(
        exports.contains(&format!("export=\"{}\"", export_names["web-1"])) && !exports.contains("export=\"db"),
        "{exports}"
    );
    assert_error(get_size("web", "db"), "policy");
    // One has the wrong role, and the other is not listed.
    for name in ["admin", "nbd-client"] {
        assert_error(get_size(name, "web-1"), "policy");
        assert!(list_exports(name).is_err(), "{name} may list the exports");
    }
    for (name, expected) in [("missing", "peer sent no certificates"), ("foreign", "UnknownIssuer")] {
        assert!(get_size(name, "web-1").is_err(), "{name} credentials were accepted");
        wait_for_log(&cluster, "gateway-1", expected)?;
    }

    let token: serde_json::Value = serde_json::from_str(&run_line(&cluster, "volume attach web-1 --json")?)?;
    let uri = format_uri("web", token["export_name"].as_str().context("the output has no export_name")?);
    // nbdcopy keeps its connection while it waits for input.
    let mut command = cluster.get_network().create_command("nbdcopy");
    let mut copy = ChildGuard::spawn(command.args(["-", &uri]).stdin(Stdio::piped()))?;
    wait_for_recorded_writer(&cluster, "web-1")?;
    run_line(&cluster, "credentials revoke web --role nbd-client --force")?;
    wait_for_log(&cluster, "gateway-1", "are revoked")?;
    copy.stdin.take().context("no stdin")?.write_all(&[1; 4096])?;
    assert!(!copy.wait()?.success());
    assert!(get_size("web", "web-1").is_err());
    run_line(&cluster, "volume detach web-1 --force")?;
    run_line(&cluster, "volume unfence web-1")?;

    // The successor of a graceful restart serves an attached volume before it has heard from a controller.
    let _guest = wait_until(TIMEOUT, || cluster.connect_export("web-1"))?;
    cluster.list_node_names("controller")?.iter().try_for_each(|controller| cluster.kill_node(controller))?;
    cluster.signal_node("gateway-1", Signal::USR2)?;
    wait_for_log(&cluster, "gateway-1", "graceful restart completed")?;
    wait_until(TIMEOUT, || send_plaintext_option(&cluster, 3, b"", b""))?;
    assert!(get_size("web", "web-1").is_err(), "the restart forgot the revocation");
    cluster.close();
    Ok(())
}

#[test]
fn protect_connected_client_from_other_writers_and_from_reload() -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    let uri = run_line(&cluster, "volume attach db --tls")?;
    let copy_volume = || run_tool(&cluster, &format!("nbdcopy {} null:", run_line(&cluster, "volume uri db --tls")?));
    // nbdcopy keeps its connection while it waits for input.
    let start_copy = || -> Result<ChildGuard> {
        let mut command = cluster.get_network().create_command("nbdcopy");
        wait_until_detached(&cluster, "db")?;
        let copy = ChildGuard::spawn(command.args(["-", &uri]).stdin(Stdio::piped()))?;
        // The writer is recorded before the handshake ends, and nbdcopy reads its input only after that.
        wait_until(TIMEOUT, || {
            let wait_channel = std::fs::read_to_string(format!("/proc/{}/wchan", copy.id()))?;
            anyhow::ensure!(wait_channel.ends_with("pipe_read"), "nbdcopy has wait_channel={wait_channel:?}");
            Ok(())
        })?;
        wait_for_recorded_writer(&cluster, "db").map(|()| copy)
    };
    let finish_copy = |mut copy: ChildGuard| -> Result<bool> {
        copy.stdin.take().context("no stdin")?.write_all(&[1; 4096])?;
        Ok(copy.wait()?.success())
    };

    let copy = start_copy()?;
    copy_volume()?;
    assert_read_only(&cluster, &volume.uri);
    cluster.signal_node("gateway-1", Signal::USR2)?;
    wait_for_log(&cluster, "gateway-1", "or set reload_closes_tls = true")?;
    assert!(finish_copy(copy)?);

    let copy = start_copy()?;
    cluster.set_config_value("gateway-1", "reload_closes_tls", true)?;
    cluster.signal_node("gateway-1", Signal::USR2)?;
    wait_for_log(&cluster, "gateway-1", "graceful restart completed")?;
    assert!(!finish_copy(copy)?);
    assert_read_only(&cluster, &volume.uri);
    wait_until(TIMEOUT, copy_volume)?;
    wait_until_detached(&cluster, "db")?;
    assert_eq!(volume.connect()?.read_at(0, 4096)?, [1; 4096].as_slice());
    cluster.close();
    Ok(())
}

#[test]
fn fail_earlier_connection_with_same_token_and_credentials() -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    for setting in ["off", "on"] {
        run_line(&cluster, &format!("volume multi-writer db {setting}"))?;
        let mut qemu = start_qemu_writer(&cluster, "--tls --qemu")?;
        let arguments = run_line(&cluster, "volume uri db --with-token --tls --qemu")?;
        run_tool(&cluster, &format!("qemu-io {arguments} -c flush"))?;
        qemu.stdin.take().context("no stdin")?.write_all(b"write -P 7 0 4k\n")?;
        assert!(!qemu.wait()?.success(), "setting={setting}");
        assert_eq!(volume.connect()?.read_at(0, 1)?, [0].as_slice());
    }
    cluster.close();
    Ok(())
}

/// Adds the volume `db`, and the client `other` beside `nbd-client`.
fn add_second_client(cluster: LocalCluster) -> Result<LocalCluster> {
    cluster.set_config_value("gateway-1", "tls_clients", toml::toml! { nbd-client = ["*"] other = ["*"] })?;
    cluster.restart_node("gateway-1")?;
    issue_credentials(&cluster, "other", Role::NbdClient)?;
    run_line(&cluster, "credentials export other.pem --output-directory other")?;
    cluster.create_volume("db", MIB)?;
    Ok(cluster)
}

/// Writes with the current token of `db`, and the credentials of `name`.
fn write_as_client(cluster: &LocalCluster, name: &str) -> Result<String> {
    let arguments = run_line(cluster, "volume uri db --with-token --tls --qemu")?;
    let arguments = arguments.replace("credentials/nbd-client", &format!("credentials/{name}"));
    run_command(cluster.get_network().create_command("qemu-io").args(arguments.split(' ')).args(["-c", "write 0 4k"]))
}

/// Only a connection that the gateway does not answer is repeated.
fn wait_for_refusal(cluster: &LocalCluster, name: &str, expected: &str) -> Result<()> {
    wait_until(TIMEOUT, || {
        let error = write_as_client(cluster, name).expect_err("the client has written");
        if format!("{error:#}").contains(expected) { Ok(()) } else { Err(error) }
    })
}

/// The gateway's next process has none of its files, as if every save had failed.
fn restart_gateway_without_files(cluster: &LocalCluster) -> Result<()> {
    cluster.kill_node("gateway-1")?;
    let patterns = ["(", "-name", "readers.*", "-o", "-name", "*.readers", ")", "-delete"];
    run_command(std::process::Command::new("find").arg(cluster.get_cluster_directory()).args(patterns))?;
    cluster.start_node("gateway-1")
}

#[test]
fn refuse_other_clients_of_token_after_gateway_restart() -> Result<()> {
    const REFUSAL: &str = "another client has used this token";
    let cluster = add_second_client(start_cluster()?)?;
    let mut qemu = wait_until(TIMEOUT, || start_qemu_writer(&cluster, "--tls --qemu"))?;
    assert_eq!(show_volume(&cluster, "db")?["token"]["is_bound"], true);
    assert_error(write_as_client(&cluster, "other"), REFUSAL);
    let local_uri = run_line(&cluster, "volume uri db --with-token")?;
    assert_error(run_tool(&cluster, &format!("qemu-io -f raw {local_uri} -c flush")), REFUSAL);
    restart_gateway_without_files(&cluster)?;
    wait_for_refusal(&cluster, "other", REFUSAL)?;
    wait_for_log(&cluster, "gateway-1", REFUSAL)?;
    qemu.stdin.take().context("no stdin")?.write_all(b"write -P 7 0 4k\n")?;
    assert!(qemu.wait()?.success());
    run_line(&cluster, "volume attach db")?;
    write_as_client(&cluster, "other")?;
    cluster.close();
    Ok(())
}

/// The successor is refused too, because the gateway receives the same bytes from both.
#[test]
fn refuse_superseded_client_with_same_credentials_after_failed_save() -> Result<()> {
    let cluster = add_second_client(start_cluster()?)?;
    // It stays paused. A later command with its credentials stands for its reconnection.
    let first_client = wait_until(TIMEOUT, || start_qemu_writer(&cluster, "--tls --qemu"))?;
    rustix::process::kill_process(rustix::process::Pid::from_child(&first_client), Signal::STOP)?;
    write_as_client(&cluster, "nbd-client")?;
    restart_gateway_without_files(&cluster)?;
    wait_for_refusal(&cluster, "nbd-client", "two clients may have it: get a new token")?;
    run_line(&cluster, "volume attach db --gateway gateway-1 --force")?;
    write_as_client(&cluster, "nbd-client")?;
    drop(first_client);
    cluster.close();
    Ok(())
}

/// Before finalization, only the gateway's file knows that a connection has superseded an open one.
#[test]
fn refuse_superseded_client_with_same_credentials_before_finalization() -> Result<()> {
    let version_override = VersionOverride::create(Some(7))?;
    let environment = version_override.build_environment();
    let cluster = LocalCluster::start(ClusterOptions { environment, ..Default::default() })?;
    cluster.set_config_value("gateway-1", "reload_closes_tls", true)?;
    cluster.create_volume("db", MIB)?;
    let supersede_client = || -> Result<ChildGuard> {
        let first_client = wait_until(TIMEOUT, || start_qemu_writer(&cluster, "--tls --qemu"))?;
        rustix::process::kill_process(rustix::process::Pid::from_child(&first_client), Signal::STOP)?;
        // The open superseded connection does not refuse its successor's reconnections.
        (0..2).try_for_each(|_| write_as_client(&cluster, "nbd-client").map(drop))?;
        Ok(first_client)
    };
    let reload_gateway = || {
        let log_path = cluster.get_cluster_directory().join("logs/gateway-1.log");
        let count_reloads = || fs::read_to_string(&log_path).map(|log| log.matches("restart completed").count());
        let previous_count = count_reloads()?;
        cluster.signal_node("gateway-1", Signal::USR2)?;
        wait_until(TIMEOUT, || (count_reloads()? > previous_count).then_some(()).context("no reload has completed"))
    };
    let crash_gateway = || cluster.restart_node("gateway-1");

    // A superseded connection that its client has ended refuses nobody.
    drop(supersede_client()?);
    wait_until_detached(&cluster, "db")?;
    reload_gateway()?;
    wait_until(TIMEOUT, || write_as_client(&cluster, "nbd-client"))?;

    let stop_gateway = || cluster.stop_all_nodes().and_then(|()| cluster.start_all_nodes());
    for end_connection in [&crash_gateway as &dyn Fn() -> Result<()>, &reload_gateway, &stop_gateway] {
        let _first_client = supersede_client()?;
        end_connection()?;
        wait_for_refusal(&cluster, "nbd-client", "get a new token")?;
        crash_gateway()?;
        wait_for_refusal(&cluster, "nbd-client", "get a new token")?;
    }
    cluster.close();
    Ok(())
}

#[test]
fn keep_client_of_token_through_finalization() -> Result<()> {
    const REFUSAL: &str = "another client has used this token";
    let version_override = VersionOverride::create(Some(7))?;
    let environment = version_override.build_environment();
    let cluster = add_second_client(LocalCluster::start(ClusterOptions { environment, ..Default::default() })?)?;
    for line in ["volume unfence db", "volume attach db --single-connection"] {
        assert_error(run_line(&cluster, line), "tervol upgrade finalize");
    }
    run_line(&cluster, "volume attach db")?;
    wait_until(TIMEOUT, || write_as_client(&cluster, "nbd-client"))?;
    assert_error(write_as_client(&cluster, "other"), REFUSAL);
    cluster.kill_all_nodes()?;
    version_override.set_version(None)?;
    cluster.start_all_nodes()?;
    wait_for_refusal(&cluster, "other", REFUSAL)?;
    wait_until(TIMEOUT, || run_line(&cluster, "upgrade finalize"))?;
    wait_for_refusal(&cluster, "other", REFUSAL)?;
    write_as_client(&cluster, "nbd-client")?;
    restart_gateway_without_files(&cluster)?;
    wait_for_refusal(&cluster, "other", REFUSAL)?;
    cluster.close();
    Ok(())
}

#[test]
fn refuse_client_of_single_connection_token_after_connection_reset() -> Result<()> {
    const REFUSAL: &str = "has had its single connection";
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    let mut qemu = start_qemu_writer(&cluster, "--tls --qemu --single-connection")?;
    assert_error(write_as_client(&cluster, "nbd-client"), REFUSAL);
    let rules = format!(
        "add table ip faults; add chain ip faults input {{ type filter hook input priority 0; }}; \
         add rule ip faults input tcp sport {NBD_PORT} reject with tcp reset"
    );
    run_command(cluster.get_network().create_command("nft").arg(rules))?;
    qemu.stdin.as_mut().context("no stdin")?.write_all(b"read 0 4k\n")?;
    wait_for_log(&cluster, "gateway-1", "closed an NBD connection")?;
    run_command(cluster.get_network().create_command("nft").arg("delete table ip faults"))?;
    assert_error(write_as_client(&cluster, "nbd-client"), REFUSAL);
    restart_gateway_without_files(&cluster)?;
    wait_for_refusal(&cluster, "nbd-client", REFUSAL)?;
    assert_eq!(volume.connect()?.read_at(0, 1)?, [0].as_slice());
    cluster.close();
    Ok(())
}

fn wait_for_write_requests(cluster: &LocalCluster, expected_count: u64) -> Result<()> {
    wait_until(TIMEOUT, || {
        let request_count = cluster.get_counter("gateway-1", "write_requests")?;
        (request_count == expected_count).then_some(()).with_context(|| format!("request_count={request_count}"))
    })
}

fn check_revocation_with_queued_writes(has_reload: bool) -> Result<()> {
    const WRITE_COUNT: u64 = 16;
    let cluster = start_cluster()?;
    cluster.create_volume("db", MIB)?;
    run_line(&cluster, "volume limits db --max-iops 4")?;
    let arguments = run_line(&cluster, "volume attach db --tls --qemu")?;
    let commands = (0..WRITE_COUNT).map(|index| format!("--cmd=aio_write -P 7 {} 4k", index * 4096));
    let mut command = cluster.get_network().create_command("qemu-io");
    command.args(arguments.split(' ')).args(commands).arg("--cmd=aio_flush");
    let qemu = ChildGuard::spawn(command.stdout(Stdio::null()))?;
    wait_for_write_requests(&cluster, WRITE_COUNT)?;
    if has_reload {
        // A reconnection would resend the writes, and the revocation would wait for those.
        rustix::process::kill_process(rustix::process::Pid::from_child(&qemu), Signal::STOP)?;
        cluster.set_config_value("gateway-1", "reload_closes_tls", true)?;
        cluster.signal_node("gateway-1", Signal::USR2)?;
        wait_for_log(&cluster, "gateway-1", "graceful restart completed")?;
    }
    wait_until(TIMEOUT, || run_line(&cluster, "credentials revoke nbd-client --role nbd-client --force"))?;
    run_line(&cluster, "snapshot create db first")?;
    // A read waits for the overlapping writes of other clients.
    let read_export = |name| anyhow::Ok(cluster.connect_export(name)?.read_at(0, WRITE_COUNT as u32 * 4096)?);
    assert!(read_export("db@first")? == read_export("db+read-only")?, "a write follows the revocation");
    cluster.close();
    Ok(())
}

#[test]
fn execute_no_write_of_client_after_its_revocation() -> Result<()> {
    check_revocation_with_queued_writes(false)
}

#[test]
fn execute_no_inherited_write_of_client_after_its_revocation() -> Result<()> {
    check_revocation_with_queued_writes(true)
}

/// The gateway drops unsent writes if and only if it also delays the revocation for them.
#[test]
fn keep_inherited_writes_of_local_client_at_revocation() -> Result<()> {
    const WRITE_COUNT: u64 = 16;
    let cluster = start_cluster()?;
    let uri = cluster.create_volume("db", MIB)?.uri;
    run_line(&cluster, "volume limits db --max-iops 4")?;
    run_line(&cluster, "credentials revoke nbd-client --role nbd-client --force")?;
    let commands = (0..WRITE_COUNT).map(|index| format!("--cmd=aio_write -P 7 {} 4k", index * 4096));
    let mut command = cluster.get_network().create_command("qemu-io");
    command.args(["-f", "raw", &uri]).args(commands).arg("--cmd=aio_flush");
    let qemu = ChildGuard::spawn(command.stdout(Stdio::null()))?;
    wait_for_write_requests(&cluster, WRITE_COUNT)?;
    drop(qemu);
    cluster.signal_node("gateway-1", Signal::USR2)?;
    wait_for_log(&cluster, "gateway-1", "graceful restart completed")?;
    // A read waits for the overlapping writes of other clients.
    let data = cluster.connect_export("db+read-only")?.read_at(0, WRITE_COUNT as u32 * 4096)?;
    assert!(data.iter().all(|byte| *byte == 7), "a local client's write was dropped");
    cluster.close();
    Ok(())
}

#[test]
fn keep_connection_of_client_that_pauses_during_large_reply() -> Result<()> {
    const SCRIPT: &str = "import os, time; h.set_uri_allow_local_file(True); h.connect_uri(os.environ['URI']); \
        h.aio_pread(nbd.Buffer(16 << 20), 0); print(flush=True); time.sleep(40); assert h.pread(1, 0) == b'\\x07'";
    let cluster = start_with_gateways(2)?;
    cluster.create_volume("db", 16 * MIB)?.connect()?.write_at(0, &vec![7; 16 << 20])?;
    run_line(&cluster, "snapshot create db first")?;
    let start_client = |gateway: &str| -> Result<ChildGuard> {
        let uri = run_line(&cluster, &format!("snapshot uri db first --tls --gateway {gateway}"))?;
        let mut command = cluster.get_network().create_command("/usr/bin/python3");
        let mut client =
            ChildGuard::spawn(command.args(["-m", "nbd", "-c", SCRIPT]).env("URI", uri).stdout(Stdio::piped()))?;
        client.stdout.as_mut().context("no stdout")?.read_exact(&mut [0])?;
        Ok(client)
    };
    let (mut live_client, _unreachable_client) = (start_client("gateway-1")?, start_client("gateway-2")?);
    // Until then the window may still be open, which would test a retransmission instead of its probes.
    std::thread::sleep(Duration::from_secs(2));
    cluster.get_network().drop_packets(&[cluster.get_node("gateway-2")?.ip], &[Ipv4Addr::LOCALHOST], 0)?;
    wait_for_log(&cluster, "gateway-2", "the client acknowledged nothing")?;
    assert!(live_client.wait()?.success());
    cluster.close();
    Ok(())
}

#[test]
fn keep_volume_for_writer_after_connection_reset() -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    let mut qemu = start_qemu_writer(&cluster, "--tls --qemu")?;
    let rules = format!(
        "add table ip faults; add chain ip faults input {{ type filter hook input priority 0; }}; \
         add rule ip faults input tcp sport {NBD_PORT} reject with tcp reset"
    );
    run_command(cluster.get_network().create_command("nft").arg(rules))?;
    qemu.stdin.as_mut().context("no stdin")?.write_all(b"write -P 7 0 4k\n")?;
    wait_for_log(&cluster, "gateway-1", "closed an NBD connection")?;
    assert_read_only(&cluster, &volume.uri);
    cluster.close();
    Ok(())
}

#[test]
fn release_volume_of_killed_reader_over_tls() -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    drop(start_reader(&cluster)?);
    wait_for_log(&cluster, "gateway-1", "closed an NBD connection")?;
    wait_until_detached(&cluster, "db")?;
    volume.connect()?.write_at(0, &[1])?;
    cluster.close();
    Ok(())
}

#[test]
fn keep_volume_for_unreachable_writer_until_it_reconnects() -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    run_line(&cluster, "snapshot create db first")?;
    let mut qemu = start_qemu_writer(&cluster, "--tls --qemu")?;
    cluster.get_network().drop_packets(&[cluster.get_node("gateway-1")?.ip], &[Ipv4Addr::LOCALHOST], 0)?;
    wait_for_log(&cluster, "gateway-1", "closed an NBD connection")?;
    assert_read_only(&cluster, &volume.uri);
    assert_error(run_line(&cluster, "snapshot rollback db first"), "attached");

    cluster.get_network().heal_partitions()?;
    qemu.stdin.take().context("no stdin")?.write_all(b"write -P 7 0 4k\n")?;
    assert!(qemu.wait()?.success());
    wait_until_detached(&cluster, "db")?;
    assert_eq!(volume.connect()?.read_at(0, 1)?, [7].as_slice());
    cluster.close();
    Ok(())
}

#[test]
fn refuse_writer_over_tls_until_controllers_have_recorded_it() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.create_volume("db", MIB)?;
    let arguments = run_line(&cluster, "volume attach db --tls --qemu")?;
    let _reader = start_reader(&cluster)?;
    cluster.list_node_names("controller")?.iter().try_for_each(|name| cluster.kill_node(name))?;
    let open_writer = || run_tool(&cluster, &format!("qemu-io {arguments} -c flush"));
    assert_error(open_writer(), "no controller answered");
    cluster.start_all_nodes()?;
    wait_until(TIMEOUT, open_writer)?;
    cluster.close();
    Ok(())
}

#[test]
fn apply_reload_closes_tls_to_client_that_connects_during_reload() -> Result<()> {
    let cluster = start_cluster()?;
    let uri = cluster.create_volume("db", MIB)?.uri;
    cluster.set_config_value("gateway-1", "reload_closes_tls", true)?;
    // The reload waits for a connection that is in its handshake.
    let mut socket = UnixStream::connect(uri.split_once("?socket=").context("the URI has no socket")?.1)?;
    socket.read_exact(&mut [0])?;
    cluster.signal_node("gateway-1", Signal::USR2)?;
    let _qemu = start_qemu_writer(&cluster, "--tls --qemu")?;
    drop(socket);
    wait_for_log(&cluster, "gateway-1", "graceful restart completed")?;
    cluster.close();
    Ok(())
}

#[test]
fn refuse_reload_that_removes_listener_of_open_connection() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.create_volume("db", MIB)?;
    let _qemu = start_qemu_writer(&cluster, "--tls --qemu")?;
    let config_path = cluster.get_cluster_directory().join("config/gateway-1.toml");
    let mut config: toml::Table = fs::read_to_string(&config_path)?.parse()?;
    config.retain(|key, _| !key.starts_with("tls_"));
    fs::write(&config_path, config.to_string())?;
    cluster.signal_node("gateway-1", Signal::USR2)?;
    wait_for_log(&cluster, "gateway-1", "or set reload_closes_tls = true")?;
    cluster.set_config_value("gateway-1", "reload_closes_tls", true)?;
    cluster.signal_node("gateway-1", Signal::USR2)?;
    wait_for_log(&cluster, "gateway-1", "graceful restart completed")?;
    cluster.close();
    Ok(())
}

#[test]
fn keep_volume_for_writer_with_revoked_credentials() -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    let _qemu = start_qemu_writer(&cluster, "--tls --qemu")?;
    run_line(&cluster, "credentials revoke nbd-client --role nbd-client --force")?;
    wait_for_log(&cluster, "gateway-1", "closed an NBD connection")?;
    assert_read_only(&cluster, &volume.uri);
    cluster.close();
    Ok(())
}

#[test]
fn readmit_ipv4_writer_on_ipv6_socket() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.create_volume("db", MIB)?;
    let mut qemu = start_qemu_writer(&cluster, "--tls --qemu")?;
    let ip = cluster.get_node("gateway-1")?.ip.to_ipv6_mapped();
    cluster.set_config_value("gateway-1", "tls_listen_address", format!("[{ip}]:{NBD_PORT}"))?;
    cluster.restart_node("gateway-1")?;
    qemu.stdin.take().context("no stdin")?.write_all(b"write -P 7 0 4k\n")?;
    assert!(wait_until(TIMEOUT, || qemu.try_wait()?.context("qemu-io is still running"))?.success());
    cluster.close();
    Ok(())
}

#[test]
fn admit_second_tls_client_beside_throttled_writer_with_queued_input() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.create_volume("db", 32 * MIB)?;
    run_line(&cluster, "volume limits db --max-rate 1MB")?;
    let mut writer = start_qemu_writer(&cluster, "--tls --qemu")?;
    writer.stdin.take().context("no stdin")?.write_all(&b"aio_write 0 32M\n".repeat(5))?;
    // By then the gateway has stopped reading the writer's socket.
    std::thread::sleep(Duration::from_secs(3));
    start_reader(&cluster)?;
    cluster.close();
    Ok(())
}
