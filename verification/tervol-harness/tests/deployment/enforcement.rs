//! A command that takes access from a gateway succeeds only once the servers refuse that gateway.

use anyhow::Result;
use tervol_harness::LocalCluster;
use tervol_harness::process::map_in_parallel;
use tervol_nbd::client::NbdClient;

use crate::support::*;

fn partition_from_controllers(cluster: &LocalCluster, server_count: usize) -> Result<()> {
    let nodes = [&cluster.list_node_names("server")?[..server_count], &cluster.list_node_names("gateway")?].concat();
    cluster.partition_nodes(&nodes, &cluster.list_node_names("controller")?)
}

#[test]
fn fail_fence_that_no_primary_enforces() -> Result<()> {
    let cluster = start_with_gateways(2)?;
    let _clients = [cluster.create_volume("db", MIB)?.connect()?, cluster.create_volume("web", MIB)?.connect()?];
    partition_from_controllers(&cluster, 3)?;
    let lines =
        ["volume detach db --force", "volume attach web --gateway gateway-2 --force", "grant remove gateway-1 *"];
    map_in_parallel(&lines, |line| {
        if line.starts_with("grant") {
            ["db", "web"].into_iter().try_for_each(|name| wait_until_detached(&cluster, name))?;
        }
        assert_error(run_line(&cluster, line), "to enforce the");
        Ok(())
    })?;
    cluster.close();
    Ok(())
}

#[test]
fn fail_grant_removal_while_a_replica_serves_snapshots() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.create_volume("db", MIB)?;
    run_line(&cluster, "snapshot create db nightly")?;
    let mut reader = NbdClient::connect(&run_line(&cluster, "snapshot uri db nightly")?)?;
    reader.read_at(0, 4096)?;
    partition_from_controllers(&cluster, 1)?;
    assert_error(run_line(&cluster, "grant remove gateway-1 * --force"), "all replicas of volume=db");
    cluster.close();
    Ok(())
}
