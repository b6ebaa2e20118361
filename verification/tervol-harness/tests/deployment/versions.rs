//! Every wire and disk format refuses another version, and names both.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result};
use tervol_harness::process::{locate_binary, run_command};
use tervol_harness::upgrade::{UpgradeArguments, VersionOverride, run_upgrade};
use tervol_harness::{ClusterOptions, LocalCluster, wait_until};
use tervol_protocol::compute_checksum;
use tervol_transport::Role;

use crate::support::*;

const OTHER_VERSION: u32 = 9999;

#[test]
fn refuse_other_versions() -> Result<()> {
    let cluster = start_cluster()?;
    let leader = find_leader(&cluster)?;
    for (node, role) in [(leader.as_str(), Role::Controller), ("server-1", Role::Server)] {
        let config = load_credentials(&cluster, "gateway-1")?.build_client_config(role);
        let mut client = TlsClient::connect(&cluster, node, NODE_PORT, config)?;
        client.send_hello(OTHER_VERSION)?;
        assert_eq!(client.receive_hello()?, PROTOCOL_VERSION);
        assert_closed(client.receive_message(), "another protocol version");
        wait_for_log(
            &cluster,
            node,
            "peer_versions=9999..=9999 of the node protocol do not overlap local_versions=5..=8",
        )?;
    }

    let send_request = |name, method, path: &str, headers| {
        let config = load_credentials(&cluster, name)?.build_client_config(Role::Controller);
        TlsClient::connect(&cluster, &leader, API_PORT, config)?.send_http_request(method, path, headers)
    };
    let response =
        send_request("controller-1", "POST", &format!("/raft/v1/{leader}/history"), "tervol-format-version: 9999\r\n")?;
    assert!(
        response.contains("peer_version=9999 of the controller format does not equal local_version="),
        "{response}"
    );
    let response = send_request("admin", "GET", "/v2/status", "")?;
    assert!(response.starts_with("HTTP/1.1 404") && response.contains("API version v1"), "{response}");

    cluster.stop_all_nodes()?;
    let data_directory = cluster.get_node("server-1")?.data_directory;
    let mut manifests = Vec::new();
    for path in ["manifest.0", "manifest.1"].map(|name| data_directory.join(name)) {
        // The header is the magic number, version, length, body checksum and its own checksum, salted with zeros.
        let mut manifest = fs::read(&path)?;
        manifest[4..8].copy_from_slice(&OTHER_VERSION.to_le_bytes());
        let checksum = compute_checksum(&[&manifest[..16], &[0; 32]].concat());
        manifest[16..20].copy_from_slice(&checksum.to_le_bytes());
        fs::write(&path, &manifest)?;
        manifests.push((path, manifest));
    }
    let expected = "format_version=9999, but this build supports only";
    assert_error(cluster.start_node("server-1"), expected);
    assert_error(
        cluster.export_replica("server-1", "db", None, &cluster.get_scratch_directory().join("db.raw")),
        expected,
    );
    for (path, expected) in manifests {
        assert!(fs::read(&path)? == expected, "{path:?} was modified");
    }

    let database = redb::Database::open(cluster.get_node("controller-1")?.data_directory.join("controller.redb"))?;
    let transaction = database.begin_write()?;
    let table = redb::TableDefinition::<&str, &[u8]>::new("values");
    transaction.open_table(table)?.insert("format_version", b"9999".as_slice())?.context("no version is stored")?;
    transaction.commit()?;
    drop(database);
    assert_error(cluster.start_node("controller-1"), "format_version=9999 is not supported: expected");
    cluster.close();
    Ok(())
}

#[test]
fn upgrade_and_roll_back_mixed_versions_under_load() -> Result<()> {
    let (old_binary, new_binary) = (locate_binary()?, locate_binary()?);
    run_upgrade(&UpgradeArguments { old_binary, new_binary, old_version: Some(7), joint_restart: false })
}

fn hash_files(cluster: &LocalCluster, name: &str) -> Result<String> {
    let directory = cluster.get_node(name)?.data_directory;
    run_command(std::process::Command::new("find").arg(directory).args("-type f -exec cksum {} +".split(' ')))
}

/// The stopped node `name` must exit without changing its directory, and the status must name it.
fn check_start_refused(cluster: &LocalCluster, name: &str, expected: &str) -> Result<()> {
    let hashes = hash_files(cluster, name)?;
    assert_error(cluster.start_node(name), expected);
    assert_eq!(hash_files(cluster, name)?, hashes, "name={name}");
    let status = run_line(cluster, "status")?;
    assert!(status.contains(&format!("{name} is refused, because {expected}")), "{status}");
    Ok(())
}

#[test]
fn refuse_nodes_that_are_too_new_or_too_old() -> Result<()> {
    let version_override = VersionOverride::create(Some(7))?;
    let extra_arguments = ["--wal-size", "8MiB"].map(String::from).into();
    let cluster = LocalCluster::start(ClusterOptions {
        environment: version_override.build_environment(),
        extra_arguments,
        ..Default::default()
    })?;
    let volume = cluster.create_volume("db", MIB)?;
    volume.fill()?;
    let check_each_role = |version, expected| {
        ["controller-1", "server-1", "gateway-1"].into_iter().try_for_each(|name| {
            wait_for_controllers(&cluster)?;
            cluster.kill_node(name)?;
            version_override.set_version(Some(version))?;
            check_start_refused(&cluster, name, expected)?;
            version_override.set_version(None)?;
            cluster.start_node(name)
        })
    };
    check_each_role(8, "cluster_version=7 is outside supported_versions=8..=8")?;

    ["controller-2", "server-2", "server-3", "server-4"].into_iter().try_for_each(|name| cluster.restart_node(name))?;
    wait_for_controllers(&cluster)?;
    assert_error(run_line(&cluster, "upgrade finalize --ignore-offline"), "is not supported by controller-3");
    cluster.kill_node("controller-3")?;
    wait_until(TIMEOUT, || cluster.check_refusal(&["upgrade", "finalize"], "start controller-3"))?;
    cluster.kill_node("server-4")?;
    run_line(&cluster, "upgrade finalize --ignore-offline")?;
    version_override.set_version(Some(7))?;
    let expected = "cluster_version=8 is outside supported_versions=7..=7";
    check_start_refused(&cluster, "controller-3", expected)?;

    // Both nodes have missed the finalization, and start while no controller can report it.
    let hashes = hash_files(&cluster, "server-4")?;
    ["controller-1", "controller-2"].into_iter().try_for_each(|name| cluster.pause_node(name))?;
    ["server-4", "controller-3"].into_iter().try_for_each(|name| cluster.start_node(name))?;
    ["controller-1", "controller-2"].into_iter().try_for_each(|name| cluster.resume_node(name))?;
    wait_for_log(&cluster, "server-4", &format!("stopped: {expected}"))?;
    assert_eq!(hash_files(&cluster, "server-4")?, hashes);
    wait_for_log(&cluster, "controller-3", "refusing a log entry")?;
    wait_until(TIMEOUT, || {
        let status = run_line(&cluster, "status")?;
        anyhow::ensure!(status.contains("controller-3 is refused"), "status={status}");
        Ok(())
    })?;
    version_override.set_version(None)?;
    cluster.restart_node("controller-3")?;
    cluster.start_node("server-4")?;

    check_each_role(7, expected)?;
    version_override.set_version(Some(7))?;
    cluster.signal_node("gateway-1", rustix::process::Signal::HUP)?;
    wait_for_log(&cluster, "gateway-1", &format!("refuses to take over: error: {expected}"))?;
    volume.read_back()?;
    cluster.close();
    Ok(())
}

/// The finalization does not require a removed server.
#[test]
fn refuse_old_node_that_is_connected_at_the_finalization() -> Result<()> {
    let version_override = VersionOverride::create(Some(7))?;
    let environment = version_override.build_environment();
    let cluster = LocalCluster::start(ClusterOptions { environment, server_count: 4, ..Default::default() })?;
    run_line(&cluster, "server remove server-4")?;
    let mut names = Vec::from_iter(cluster.list_nodes()?.into_iter().map(|node| node.name));
    names.retain(|name| name != "server-4");
    names.iter().try_for_each(|name| cluster.kill_node(name))?;
    version_override.set_version(None)?;
    names.iter().try_for_each(|name| cluster.start_node(name))?;
    wait_until(TIMEOUT, || {
        let output = run_line(&cluster, "server show server-4 --json")?;
        anyhow::ensure!(output.contains("\"is_online\": true"), "output={output}");
        Ok(())
    })?;
    wait_until(TIMEOUT, || run_line(&cluster, "upgrade finalize"))?;
    wait_for_log(&cluster, "server-4", "cluster_version=8 is outside supported_versions=7..=7")?;
    cluster.close();
    Ok(())
}

#[test]
fn keep_directory_of_old_controller_that_no_peer_answers() -> Result<()> {
    let version_override = VersionOverride::create(Some(7))?;
    let cluster = LocalCluster::start(ClusterOptions {
        environment: version_override.build_environment(),
        ..Default::default()
    })?;
    wait_for_controllers(&cluster)?;
    cluster.kill_all_nodes()?;
    version_override.set_version(None)?;
    let mut names = Vec::from_iter(cluster.list_nodes()?.into_iter().map(|node| node.name));
    names.retain(|name| name != "controller-3");
    names.iter().try_for_each(|name| cluster.start_node(name))?;
    wait_until(TIMEOUT, || run_line(&cluster, "upgrade finalize --ignore-offline"))?;
    cluster.kill_all_nodes()?;

    version_override.set_version(Some(7))?;
    let hashes = hash_files(&cluster, "controller-3")?;
    cluster.start_node("controller-3")?;
    cluster.kill_node("controller-3")?;
    let is_unchanged = hash_files(&cluster, "controller-3")? == hashes;
    cluster.close();
    tervol_harness::known_issue::expect_known_failure("has written to its directory", || {
        anyhow::ensure!(is_unchanged, "the old controller has written to its directory");
        Ok(())
    })
}

/// A gateway of an earlier node protocol is in this state permanently once the servers are upgraded.
#[test]
fn reload_gateway_while_no_server_answers_a_write() -> Result<()> {
    let cluster = start_cluster()?;
    let mut client = cluster.create_volume("db", MIB)?.connect()?;
    let servers = cluster.list_node_names("server")?;
    servers.iter().try_for_each(|server| cluster.pause_node(server))?;
    let writer = std::thread::spawn(move || client.write_at(0, &[1; 4096]).and_then(|()| client.read_at(0, 4096)));
    // The gateway receives the write in this time.
    std::thread::sleep(Duration::from_secs(1));
    cluster.signal_node("gateway-1", rustix::process::Signal::USR2)?;
    wait_for_log(&cluster, "gateway-1", "graceful restart completed")?;
    servers.iter().try_for_each(|server| cluster.resume_node(server))?;
    assert_eq!(writer.join().expect("the writer does not panic")?, [1; 4096]);
    cluster.close();
    Ok(())
}
