//! Rotation of all credentials, and of the authority, under load.

use std::fs;
use std::io::Write;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use tervol_harness::process::ChildGuard;
use tervol_harness::{Load, LoadOptions, LocalCluster, wait_until};
use tervol_transport::{Credentials, Role};

use crate::support::*;

fn list_nodes(cluster: &LocalCluster) -> Result<Vec<String>> {
    Ok(cluster.list_nodes()?.into_iter().map(|node| node.name).collect())
}

/// Rewrites the files of all nodes and of the admin, and waits until every node has loaded its own.
fn update_files(cluster: &LocalCluster, command: &str, options: &str, reload_count: usize) -> Result<()> {
    let nodes = list_nodes(cluster)?;
    run_line(cluster, &format!("credentials {command} admin.pem {}.pem {options}", nodes.join(".pem ")))?;
    nodes.iter().try_for_each(|node| {
        wait_until(TIMEOUT, || {
            let log = fs::read_to_string(cluster.get_cluster_directory().join(format!("logs/{node}.log")))?;
            ensure!(log.matches("reloaded the credentials").count() == reload_count, "{node} has not reloaded");
            Ok(())
        })
    })
}

fn wait_for_revocations(cluster: &LocalCluster) -> Result<()> {
    for name in list_nodes(cluster)?.into_iter().chain(["admin".into()]) {
        let serial = load_credentials(cluster, &name)?.get_certificate().serial;
        wait_until(TIMEOUT, || {
            let entries: Vec<serde_json::Value> =
                serde_json::from_str(&run_line(cluster, "credentials list-revoked --json")?)?;
            let is_listed = entries.iter().any(|entry| entry["name"] == name && entry["min_serial"] == serial);
            ensure!(is_listed, "{name} is not among {entries:?}");
            Ok(())
        })?;
    }
    Ok(())
}

fn wait_for_refusal(cluster: &LocalCluster, gateway: &Credentials) -> Result<()> {
    let connect = || TlsClient::open_node_connection(cluster, "server-1", gateway.build_client_config(Role::Server));
    wait_until(TIMEOUT, || connect().err().context("the server accepts the credentials"))?;
    assert_closed(connect(), "replaced credentials");
    Ok(())
}

#[test]
fn rotate_credentials_and_authority_under_load() -> Result<()> {
    let cluster = start_cluster()?;
    let volumes = [cluster.create_volume("db", 8 * MIB)?];
    volumes[0].fill()?;
    let options =
        LoadOptions { requests_per_second: Some(300.0), drain_timeout: TIMEOUT, ..LoadOptions::create_mixed() };
    let load = Load::start(&volumes, options)?;
    let list_pids = || Ok::<Vec<_>, anyhow::Error>(cluster.list_nodes()?.iter().map(|node| node.pid).collect());
    let expected_pids = list_pids()?;
    let old_admin = locate_credentials(&cluster, "old-admin");
    fs::copy(locate_credentials(&cluster, "admin"), &old_admin)?;
    run_with_credentials(&cluster, &old_admin, "status")?;

    update_files(&cluster, "rotate", "--authority authority.pem --valid-for 30days", 1)?;
    wait_for_revocations(&cluster)?;
    assert_error(run_with_credentials(&cluster, &old_admin, "status"), "CertificateRevoked");
    for node in list_nodes(&cluster)? {
        let expiry = load_credentials(&cluster, &node)?.get_certificate().expires_at;
        let expected = format!(
            "tervol_credentials_expiry_timestamp_seconds {}",
            expiry.duration_since(std::time::UNIX_EPOCH)?.as_secs()
        );
        assert!(cluster.fetch_metrics(&node)?.contains(&expected), "{node} lacks {expected:?}");
    }
    load.wait_for_progress(100, TIMEOUT)?;

    // Its file is not updated, and nothing revokes it.
    let spare = issue_credentials(&cluster, "spare", Role::Gateway)?;
    run_line(&cluster, "credentials create-authority --output new.pem")?;
    run_line(&cluster, "credentials trust spare.pem --authority authority.pem --authority new.pem")?;
    let spare = spare.with_authorities(&load_credentials(&cluster, "spare")?.list_authorities())?;
    assert_error(run_line(&cluster, "credentials rotate admin.pem --authority new.pem"), "credentials trust");
    assert_error(run_line(&cluster, "credentials trust admin.pem --authority new.pem"), "not among the trusted");
    update_files(&cluster, "trust", "--authority authority.pem --authority new.pem", 2)?;
    update_files(&cluster, "rotate", "--authority new.pem", 3)?;
    wait_for_revocations(&cluster)?;
    let mut connection =
        TlsClient::open_node_connection(&cluster, "server-1", spare.build_client_config(Role::Server))?;
    update_files(&cluster, "trust", "--authority new.pem", 4)?;
    assert_closed((0..).find_map(|_: u32| connection.receive_message().err()).map_or(Ok(()), Err), "the old authority");
    wait_for_refusal(&cluster, &spare)?;

    load.wait_for_progress(100, TIMEOUT)?;
    let report = load.stop();
    eprintln!("longest_stall={:?}", report.compute_longest_stall());
    report.check_no_wrong_blocks()?;
    report.check_no_errors()?;
    assert_eq!(list_pids()?, expected_pids);
    cluster.wait_until_healthy("db", TIMEOUT)?;
    cluster.verify_volumes(&volumes)?;
    cluster.close();
    Ok(())
}

/// Returns an `nbdcopy` that has connected before the rotation.
fn rotate_authority_with_nbd_connection(cluster: &LocalCluster) -> Result<ChildGuard> {
    cluster.create_volume("db", MIB)?;
    let uri = run_line(cluster, "volume attach db --tls")?;
    // nbdcopy keeps its connection while it waits for input.
    let mut command = cluster.get_network().create_command("nbdcopy");
    let copy = ChildGuard::spawn(command.args(["-", &uri]).stdin(Stdio::piped()))?;
    wait_for_recorded_writer(cluster, "db")?;
    run_line(cluster, "credentials create-authority --output new.pem")?;
    update_files(cluster, "trust", "nbd-client.pem --authority authority.pem --authority new.pem", 1)?;
    update_files(cluster, "rotate", "nbd-client.pem --authority new.pem", 2)?;
    update_files(cluster, "trust", "nbd-client.pem --authority new.pem", 3)?;
    Ok(copy)
}

#[test]
fn keep_nbd_connection_over_tls_across_rotation_of_authority() -> Result<()> {
    let cluster = start_cluster()?;
    let mut copy = rotate_authority_with_nbd_connection(&cluster)?;
    copy.stdin.take().context("no stdin")?.write_all(&[1; 4096])?;
    ensure!(copy.wait()?.success(), "the write has failed");
    cluster.close();
    Ok(())
}

#[test]
fn close_revoked_nbd_connection_of_dropped_authority() -> Result<()> {
    let cluster = start_cluster()?;
    let mut copy = rotate_authority_with_nbd_connection(&cluster)?;
    run_line(&cluster, "credentials revoke nbd-client --role nbd-client --older-than nbd-client.pem")?;
    wait_until(TIMEOUT, || {
        let log = fs::read_to_string(cluster.get_cluster_directory().join("logs/gateway-1.log"))?;
        let is_closed = log.lines().any(|line| line.contains("closed an NBD connection") && line.contains("revoked"));
        is_closed.then_some(()).context("the connection is open")
    })?;
    copy.stdin.take().context("no stdin")?.write_all(&[1; 4096])?;
    ensure!(!copy.wait()?.success(), "the revoked client has written");
    cluster.close();
    Ok(())
}

#[test]
fn keep_credentials_when_file_becomes_unusable() -> Result<()> {
    let cluster = start_cluster()?;
    let path = locate_credentials(&cluster, "gateway-1");
    let (original, other) = (fs::read_to_string(&path)?, fs::read_to_string(locate_credentials(&cluster, "admin"))?);
    for (text, expected) in [(&original[..300], "invalid PEM data"), (&other, "now belongs to admin")] {
        fs::write(&path, text)?;
        wait_for_log(&cluster, "gateway-1", expected)?;
    }
    // The gateway has not dialed a server yet.
    cluster.create_volume("db", MIB)?.fill()?;
    cluster.close();
    Ok(())
}

#[test]
fn refuse_reload_with_revoked_credentials_file() -> Result<()> {
    let cluster = start_cluster()?;
    let mut writer = cluster.create_volume("db", MIB)?.connect()?;
    let path = locate_credentials(&cluster, "gateway-1");
    let previous = Credentials::load(&path)?;
    run_line(&cluster, "credentials rotate gateway-1.pem --authority authority.pem")?;
    let directory = path.parent().context("the path has no directory")?;
    wait_until(TIMEOUT, || {
        let store = tervol_transport::RevocationStore::open(Credentials::load(&path)?, directory.into());
        store.get_credentials().check_certificate(&previous.get_certificate()).err().context("no revocation is stored")
    })?;
    previous.replace_file(&path)?;
    cluster.signal_node("gateway-1", rustix::process::Signal::USR2)?;
    wait_for_log(&cluster, "gateway-1", "cannot use the credentials file")?;
    writer.write_at(0, &[1; 4096])?;
    cluster.close();
    Ok(())
}
