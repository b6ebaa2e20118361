//! A revocation holds without a connection to the controllers, and for credentials that they have never seen.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tervol_harness::known_issue::expect_known_failure;
use tervol_harness::process::run_command;
use tervol_harness::{ClusterOptions, LocalCluster, wait_until};
use tervol_protocol::Revocation;
use tervol_transport::{RevocationStore, Role, get_current_serial};

use crate::support::*;

/// Waits until a new process of `node` would refuse the credentials called `revoked_name`.
pub fn wait_for_stored_revocation(
    cluster: &LocalCluster,
    node: &str,
    directory: &Path,
    revoked_name: &str,
) -> Result<()> {
    let certificate = load_credentials(cluster, revoked_name)?.get_certificate();
    wait_until(TIMEOUT, || {
        let store = RevocationStore::open(load_credentials(cluster, node)?, directory.into());
        ensure!(
            store.get_credentials().check_certificate(&certificate).is_err(),
            "{node} has not stored the revocation"
        );
        Ok(())
    })
}

#[test]
fn refuse_revoked_nbd_client_after_gateway_restart_without_controllers() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.create_volume("db", MIB)?;
    let uri = run_line(&cluster, "volume uri db --tls")?;
    run_line(&cluster, "credentials revoke nbd-client --role nbd-client --force")?;
    let directory = cluster.get_cluster_directory().join("credentials");
    wait_for_stored_revocation(&cluster, "gateway-1", &directory, "nbd-client")?;
    cluster.kill_all_nodes()?;
    cluster.start_node("gateway-1")?;
    wait_until(TIMEOUT, || {
        assert!(run_command(cluster.get_network().create_command("nbdinfo").args(["--size", &uri])).is_err());
        let log = std::fs::read_to_string(cluster.get_cluster_directory().join("logs/gateway-1.log"))?;
        ensure!(log.contains("invalid peer certificate: Revoked"), "the gateway has refused no handshake");
        Ok(())
    })?;
    cluster.close();
    Ok(())
}

#[test]
fn refuse_revoked_controller_in_later_command() -> Result<()> {
    let cluster = start_cluster()?;
    let leader = find_leader(&cluster)?;
    let follower = if leader == "controller-1" { "controller-2" } else { "controller-1" };
    run_line(&cluster, &format!("credentials revoke {follower} --role controller"))?;
    let addresses = format!("[\"{}:{API_PORT}\"]", cluster.get_node(follower)?.ip);
    wait_until(TIMEOUT, || {
        run_line(&cluster, "status")?;
        let result =
            run_command(cluster.create_tervol_command().env("TERVOL_CLIENT_CONTROLLERS", &addresses).arg("status"));
        ensure!(format!("{result:?}").contains("invalid peer certificate: Revoked"), "result={result:?}");
        Ok(())
    })?;
    cluster.close();
    Ok(())
}

/// Issues the admin `alice` with a future date, and returns the path of the authority's serial log.
fn issue_future_credentials(cluster: &LocalCluster) -> Result<PathBuf> {
    let future_serial = get_current_serial() + std::time::Duration::from_secs(8 * 3600).as_micros() as u64;
    let log_path = locate_credentials(cluster, "authority").with_added_extension("serials");
    std::fs::write(&log_path, format!("alice.admin {future_serial}\n"))?;
    issue_credentials(cluster, "alice", Role::Admin)?;
    Ok(log_path)
}

#[test]
fn revoke_unused_credentials_from_a_fast_clock() -> Result<()> {
    let cluster = start_cluster()?;
    issue_future_credentials(&cluster)?;
    run_line(&cluster, "credentials revoke alice --role admin --force")?;
    let path = locate_credentials(&cluster, "alice");
    ensure!(run_with_credentials(&cluster, &path, "status").is_err(), "the revoked credentials are accepted");
    std::fs::remove_file(&path)?;
    issue_credentials(&cluster, "alice", Role::Admin)?;
    run_with_credentials(&cluster, &path, "status")?;
    cluster.close();
    Ok(())
}

#[test]
fn store_revocations_despite_equal_version_from_previous_cluster() -> Result<()> {
    let cluster = start_cluster()?;
    let directory = cluster.get_cluster_directory().join("credentials");
    let store = RevocationStore::open(load_credentials(&cluster, "admin")?, directory.clone());
    store.get_credentials().merge_revocations([], 1);
    store.save_revocations()?;
    run_line(&cluster, "credentials revoke nbd-client --role nbd-client --force")?;
    wait_for_stored_revocation(&cluster, "admin", &directory, "nbd-client")?;
    cluster.close();
    Ok(())
}

#[test]
fn serve_guest_despite_server_revocations_from_previous_cluster() -> Result<()> {
    let cluster = start_cluster()?;
    let directory = cluster.get_cluster_directory().join("credentials");
    let store = RevocationStore::open(load_credentials(&cluster, "gateway-1")?, directory);
    let build_revocation = |name| Revocation::new(format!("{name}.server"), u64::MAX, 1);
    store.get_credentials().merge_revocations(cluster.list_node_names("server")?.iter().map(build_revocation), 1);
    store.save_revocations()?;
    cluster.restart_node("gateway-1")?;
    cluster.create_volume("db", MIB)?;
    let uri = run_line(&cluster, "volume uri db")?;
    let is_read = wait_until(TIMEOUT, || {
        let result =
            run_command(cluster.get_network().create_command("timeout").args(["10", "nbdcopy", &uri, "null:"]));
        let log = std::fs::read_to_string(cluster.get_cluster_directory().join("logs/gateway-1.log"))?;
        ensure!(result.is_ok() || log.contains("invalid peer certificate: Revoked"), "result={result:?}");
        Ok(result.is_ok())
    })?;
    cluster.close();
    expect_known_failure("the gateway refuses the servers", || {
        ensure!(is_read, "the gateway refuses the servers");
        Ok(())
    })
}

#[test]
fn revoke_future_credentials_without_serial_log() -> Result<()> {
    let cluster = start_cluster()?;
    std::fs::remove_file(issue_future_credentials(&cluster)?)?;
    // This working directory has no authority.
    let output = cluster.run_tervol(&["credentials", "revoke", "alice", "--role", "admin", "--force"])?;
    ensure!(output.contains("--generation 1-"), "output={output}");
    let code = output.split_whitespace().last().unwrap_or_default();
    ensure!(run_line(&cluster, "credentials list-revoked")?.contains(code), "code={code} is not listed");
    let result = run_with_credentials(&cluster, &locate_credentials(&cluster, "alice"), "status");
    ensure!(result.is_err(), "the revoked credentials are accepted");
    for (index, option) in [String::new(), format!(" --generation {code}")].iter().enumerate() {
        let options = format!("--authority authority.pem{option} --output alice-{index}.pem");
        run_line(&cluster, &format!("credentials issue alice --role admin {options}"))?;
        let result = run_with_credentials(&cluster, &locate_credentials(&cluster, &format!("alice-{index}")), "status");
        ensure!(result.is_ok() == (index == 1), "option={option:?} result={result:?}");
    }
    // Each would have a generation that the next revocation of its name does not end.
    for (name, code) in [("alice", "2"), ("bob", code)] {
        let options = format!("--role admin --authority authority.pem --generation {code} --output early.pem");
        assert_error(run_line(&cluster, &format!("credentials issue {name} {options}")), "is not a code of");
    }
    cluster.close();
    Ok(())
}

#[test]
fn refuse_revoked_server_on_partitioned_server() -> Result<()> {
    let cluster = start_cluster()?;
    let leaked = issue_credentials(&cluster, "leaked", Role::Server)?;
    cluster.partition_nodes(&cluster.list_node_names("server")?[..1], &cluster.list_node_names("controller")?)?;
    let line = "credentials revoke leaked --role server --force";
    assert_error(run_line(&cluster, line), "server=server-1 to enforce the revocation, which is stored");
    cluster.heal_partitions()?;
    wait_until(TIMEOUT, || run_line(&cluster, line))?;
    let result = TlsClient::open_node_connection(&cluster, "server-1", leaked.build_client_config(Role::Server));
    ensure!(result.is_err(), "the revoked credentials are accepted");
    cluster.close();
    Ok(())
}

#[test]
fn fail_revocation_of_controller_that_a_follower_has_not_received() -> Result<()> {
    let cluster = start_cluster()?;
    wait_for_controllers(&cluster)?;
    let follower = if find_leader(&cluster)? == "controller-1" { "controller-2" } else { "controller-1" };
    cluster.kill_node(follower)?;
    let line = "credentials revoke leaked --role controller --force";
    assert_error(run_line(&cluster, line), &format!("controller={follower} to enforce the revocation"));
    run_line(&cluster, "credentials revoke leaked --role server --force")?;
    cluster.start_node(follower)?;
    wait_until(TIMEOUT, || run_line(&cluster, line))?;
    cluster.close();
    Ok(())
}

#[test]
fn revoke_server_without_acknowledgment_of_revoked_removed_or_ungranted_nodes() -> Result<()> {
    // The fourth server is only the second witness that stays online.
    let cluster = LocalCluster::start(ClusterOptions { server_count: 4, ..Default::default() })?;
    run_line(&cluster, "server cordon server-4")?;
    cluster.create_volume("db", MIB)?.connect()?;
    run_line(&cluster, "grant add unused db")?;
    cluster.kill_node("gateway-1")?;
    let line = "credentials revoke server-1 --role server --force";
    assert_error(run_line(&cluster, line), "gateway=gateway-1 to enforce the revocation");
    run_line(&cluster, "grant remove gateway-1 * --force")?;
    cluster.kill_node("server-2")?;
    assert_error(run_line(&cluster, "server remove server-2"), "stays in mode=removed");
    run_line(&cluster, "credentials revoke leaked --role server --force")?;
    cluster.close();
    Ok(())
}

#[test]
fn revoke_credentials_of_leader() -> Result<()> {
    let cluster = start_cluster()?;
    wait_for_controllers(&cluster)?;
    let leader = find_leader(&cluster)?;
    run_line(&cluster, &format!("credentials revoke {leader} --role controller"))?;
    assert_ne!(find_leader(&cluster)?, leader);
    cluster.close();
    Ok(())
}

#[test]
fn fail_revocation_of_server_that_an_ungranted_holder_has_not_received() -> Result<()> {
    let cluster = start_cluster()?;
    let mut guest = cluster.create_volume("db", MIB)?.connect()?;
    guest.write_at(0, &[1; 4096])?;
    let controllers = cluster.list_node_names("controller")?;
    controllers.iter().try_for_each(|name| cluster.kill_node(name))?;
    controllers.iter().try_for_each(|name| cluster.wipe_node(name))?;
    cluster.kill_node("gateway-1")?;
    controllers.iter().try_for_each(|name| cluster.start_node(name))?;
    run_line(&cluster, "recovery start --server-count 3")?;
    assert_error(run_line(&cluster, "credentials revoke leaked --role server --force"), "gateway_id=");
    cluster.close();
    Ok(())
}

#[test]
fn store_only_revoked_controllers_in_client_of_tenant() -> Result<()> {
    let cluster = start_cluster()?;
    let directory = cluster.get_scratch_directory().join("tenant");
    std::fs::create_dir(&directory)?;
    let path = directory.join("shop.pem");
    issue_credentials(&cluster, "shop", Role::Tenant)?.save(&path)?;
    run_line(&cluster, "tenant set shop")?;
    run_line(&cluster, "credentials revoke secret --role admin --force")?;
    wait_for_controllers(&cluster)?;
    let follower = if find_leader(&cluster)? == "controller-1" { "controller-2" } else { "controller-1" };
    run_line(&cluster, &format!("credentials revoke {follower} --role controller"))?;
    run_with_credentials(&cluster, &path, "volume list")?;

    let store = RevocationStore::open(tervol_transport::Credentials::load(&path)?, directory);
    let certificate = load_credentials(&cluster, follower)?.get_certificate();
    assert!(store.get_credentials().check_certificate(&certificate).is_err(), "the revoked controller is trusted");
    let list = run_with_credentials(&cluster, &path, "credentials list-revoked")?;
    assert!(list.contains(follower) && !list.contains("secret"), "list={list}");
    cluster.close();
    Ok(())
}

#[test]
fn issue_next_generation_after_revocation_that_timed_out() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.kill_node("server-2")?;
    assert_error(run_line(&cluster, "credentials revoke server-1 --role server --authority authority.pem"), "stored");
    run_line(&cluster, "credentials issue server-1 --role server --authority authority.pem --output next.pem")?;
    let revocations: serde_json::Value = run_line(&cluster, "credentials list-revoked --json")?.parse()?;
    let serial = load_credentials(&cluster, "next")?.get_certificate().serial;
    assert!(revocations[0]["min_serial"].as_u64().is_some_and(|min_serial| min_serial <= serial), "{revocations}");
    cluster.close();
    Ok(())
}

#[test]
fn fail_guest_of_gateway_that_was_revoked_while_cut_off() -> Result<()> {
    let cluster = start_cluster()?;
    let mut client = cluster.create_volume("db", MIB)?.connect()?;
    client.write_at(0, &[1; 4096])?;
    cluster.isolate_node("gateway-1")?;
    run_line(&cluster, "credentials revoke gateway-1 --role gateway --force")?;
    // The leader then gives up the delivery of the fence.
    std::thread::sleep(std::time::Duration::from_secs(10));
    cluster.heal_partitions()?;
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || sender.send(client.write_at(0, &[2; 4096])));
    let result = receiver.recv_timeout(TIMEOUT).context("the write has no reply")?;
    ensure!(result.is_err(), "the revoked gateway has written");
    cluster.close();
    Ok(())
}

#[test]
fn keep_guest_of_refused_gateway_whose_replacement_is_not_installed() -> Result<()> {
    let cluster = start_cluster()?;
    let mut client = cluster.create_volume("db", MIB)?.connect()?;
    client.get_socket().set_timeout(Some(TIMEOUT))?;
    run_line(&cluster, "credentials issue gateway-1 --role gateway --authority authority.pem --output next.pem")?;
    run_line(&cluster, "credentials revoke gateway-1 --role gateway --older-than next.pem --force")?;
    wait_for_log(&cluster, "gateway-1", "CertificateRevoked")?;
    std::fs::rename(locate_credentials(&cluster, "next"), locate_credentials(&cluster, "gateway-1"))?;
    client.write_at(0, &[1; 4096])?;
    cluster.close();
    Ok(())
}
