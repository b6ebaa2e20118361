//! Servers that do not reach the controllers' leader.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tervol_harness::known_issue::expect_known_failure;
use tervol_harness::{LocalCluster, wait_until};
use tervol_nbd::client::NbdClient;
use tervol_transport::Role;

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
    cluster.list_node_names("controller")?.iter().try_for_each(|name| cluster.kill_node(name))?;
    cluster.restart_node("server-1")?;
    wait_until(TIMEOUT, connect_valid)?;
    expect_known_failure("accepts revoked credentials", || {
        connect_leaked().err().map(drop).context("the restarted server accepts revoked credentials")
    })?;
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
    expect_known_failure("the servers reach no leader", || {
        wait_until(LEADER_TRANSFER_TIMEOUT, || check_online_count(servers.len())).context("the servers reach no leader")
    })?;
    cluster.close();
    Ok(())
}
