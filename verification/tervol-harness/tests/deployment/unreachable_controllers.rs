//! Nodes that do not reach the controllers' leader, and controllers that return with a wrong state.

use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tervol_harness::process::run_command;
use tervol_harness::{LocalCluster, wait_until};
use tervol_nbd::client::NbdClient;
use tervol_transport::Role;

use crate::stored_revocations::wait_for_stored_revocation;
use crate::support::*;

const LEADER_TRANSFER_TIMEOUT: Duration = Duration::from_secs(10);

fn read_status(cluster: &LocalCluster) -> Result<Value> {
    Ok(serde_json::from_str(&run_line(cluster, "status --json")?)?)
}

#[test]
fn fail_grant_removal_that_no_primary_enforces() -> Result<()> {
    let cluster = start_cluster()?;
    run_line(&cluster, "volume create db --size 1MiB")?;
    let mut client = NbdClient::connect(&run_line(&cluster, "volume uri db")?)?;
    client.write_at(0, &[1; 4096])?;
    let nodes = [cluster.list_node_names("server")?, cluster.list_node_names("gateway")?].concat();
    cluster.partition_nodes(&nodes, &cluster.list_node_names("controller")?)?;
    assert_error(run_line(&cluster, "grant remove gateway-1 * --force"), "to enforce the removal");
    cluster.close();
    Ok(())
}

#[test]
fn refuse_revoked_gateway_after_restart_without_controllers() -> Result<()> {
    let cluster = start_cluster()?;
    let leaked = issue_credentials(&cluster, "leaked", Role::Gateway)?;
    let valid = issue_credentials(&cluster, "valid", Role::Gateway)?;
    let [connect_leaked, connect_valid] = [&leaked, &valid].map(|credentials| {
        || TlsClient::open_node_connection(&cluster, "server-1", credentials.build_client_config(Role::Server))
    });
    run_line(&cluster, "credentials revoke leaked --role gateway --force")?;
    wait_until(TIMEOUT, || connect_leaked().err().context("the server lacks the revocation"))?;
    wait_for_stored_revocation(&cluster, "server-1", &cluster.get_node("server-1")?.data_directory, "leaked")?;
    cluster.list_node_names("controller")?.iter().try_for_each(|name| cluster.kill_node(name))?;
    cluster.restart_node("server-1")?;
    wait_until(TIMEOUT, connect_valid)?;
    assert_closed(connect_leaked(), "the revoked gateway");
    cluster.close();
    Ok(())
}

#[test]
fn replace_leader_that_no_server_reaches() -> Result<()> {
    let cluster = start_cluster()?;
    let leader: String = serde_json::from_value(read_status(&cluster)?["leader"].take())?;
    let servers = cluster.list_node_names("server")?;
    servers.iter().try_for_each(|name| cluster.kill_node(name))?;
    let check_online_count = |expected: usize| {
        ensure!(read_status(&cluster)?["online_server_count"] == expected, "online_server_count is not {expected}");
        Ok(())
    };
    wait_until(TIMEOUT, || check_online_count(0))?;
    cluster.partition_nodes(&servers, &[leader])?;
    servers.iter().try_for_each(|name| cluster.start_node(name))?;
    wait_until(LEADER_TRANSFER_TIMEOUT, || check_online_count(servers.len())).context("the servers reach no leader")?;
    cluster.close();
    Ok(())
}

/// Restarts all nodes, with the controllers restored from copies that precede `fencing_command`.
fn check_restore_refused(fencing_command: &str) -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    let mut client = volume.connect()?;
    client.write_at(0, &[1; 4096])?;
    wait_for_recorded_writer(&cluster, "db")?;
    let controllers = cluster.list_node_names("controller")?;
    controllers.iter().try_for_each(|name| cluster.kill_node(name))?;
    controllers.iter().try_for_each(|name| cluster.save_node_data(name))?;
    cluster.start_all_nodes()?;
    run_line(&cluster, fencing_command)?;
    ensure!(client.write_at(0, &[2; 4096]).is_err(), "fencing_command={fencing_command:?} has no effect");
    cluster.kill_all_nodes()?;
    controllers.iter().try_for_each(|name| cluster.restore_node_data(name))?;
    for role in ["controller", "server", "gateway"] {
        cluster.list_node_names(role)?.iter().try_for_each(|name| cluster.start_node(name))?;
    }
    wait_until(TIMEOUT, || {
        let status: Value = serde_json::from_str(&run_line(&cluster, "recovery status --json")?)?;
        ensure!(status["refused_server_count"] == 3, "the servers accept the restored controllers: status={status}");
        Ok(())
    })?;
    let result = volume.connect().and_then(|mut client| Ok(client.write_at(0, &[2; 4096])?));
    ensure!(result.is_err(), "the fenced gateway has written");
    cluster.close();
    Ok(())
}

#[test]
fn refuse_restored_controllers_that_lack_a_fence() -> Result<()> {
    check_restore_refused("volume detach db --force")
}

#[test]
fn refuse_restored_controllers_that_lack_a_grant_removal() -> Result<()> {
    check_restore_refused("grant remove gateway-1 * --force")
}

#[test]
fn detach_volume_of_revoked_gateway() -> Result<()> {
    let cluster = start_cluster()?;
    let _client = cluster.create_volume("db", MIB)?.connect()?;
    run_line(&cluster, "credentials revoke gateway-1 --role gateway --force")?;
    ensure!(show_volume(&cluster, "db")?["attachment"].is_null(), "the revoked gateway is attached");
    run_line(&cluster, "volume detach db --force")?;
    cluster.close();
    Ok(())
}

#[test]
fn report_no_stale_size_from_isolated_gateway() -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    let _client = volume.connect()?;
    cluster.isolate_node("gateway-1")?;
    run_line(&cluster, "volume resize db --size 2MiB")?;
    // A refused connection is correct too.
    let size_bytes = volume.connect().ok().map(|client| client.get_size_bytes());
    ensure!(size_bytes.is_none_or(|size| size == 2 * MIB), "a new connection has size_bytes={size_bytes:?}");
    cluster.close();
    Ok(())
}

/// `read_surviving_state` validates a directory with the same function as a controller's start.
#[test]
fn refuse_controller_snapshot_of_another_cluster() -> Result<()> {
    let archive_path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/used-cluster-0.1.0.tar.gz");
    let cluster = start_cluster()?;
    let data_directory = cluster.get_node("controller-1")?.data_directory;
    cluster.kill_all_nodes()?;
    // The killed process may not have released the lock of the original yet.
    let copy_directory = cluster.get_scratch_directory();
    std::fs::copy(data_directory.join("controller.redb"), copy_directory.join("controller.redb"))?;
    let mut command = Command::new("tar");
    command.args(["--extract", "--strip-components=2", "--file", archive_path, "--directory"]).arg(copy_directory);
    run_command(command.arg("data/controller-1/controller.snapshot"))?;
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(tervol_controller::runtime::read_surviving_state(copy_directory));
    assert_error(result.map(drop).map_err(Into::into), "controller.snapshot belongs to other controllers");
    cluster.close();
    Ok(())
}
