//! Restored controllers run on the servers that have been offline since their copy, and a controller recovery follows.

use anyhow::{Result, ensure};
use tervol_harness::{ClusterOptions, LocalCluster, wait_until};

use crate::support::*;

fn start_nodes(cluster: &LocalCluster, servers: &[String]) -> Result<()> {
    let names = [&cluster.list_node_names("controller")?, servers, &cluster.list_node_names("gateway")?].concat();
    names.iter().try_for_each(|name| cluster.start_node(name))
}

/// Returns a stopped cluster whose controllers are saved, the servers of its volume `db`, and the three others.
fn create_saved_cluster() -> Result<(LocalCluster, Vec<String>, Vec<String>)> {
    let extra_arguments = ["--wal-size", "8MiB"].map(String::from).into();
    let cluster = LocalCluster::start(ClusterOptions { server_count: 6, extra_arguments, ..Default::default() })?;
    cluster.create_volume("db", MIB)?.fill()?;
    wait_until_detached(&cluster, "db")?;
    cluster.wait_until_healthy("db", TIMEOUT)?;
    wait_for_controllers(&cluster)?;
    let spare_servers = cluster.list_spare_servers("db")?;
    let mut servers = cluster.list_node_names("server")?;
    servers.retain(|name| !spare_servers.contains(name));
    cluster.kill_all_nodes()?;
    cluster.list_node_names("controller")?.iter().try_for_each(|name| cluster.save_node_data(name))?;
    Ok((cluster, servers, spare_servers))
}

#[test]
fn give_reused_name_to_no_volume_after_restore_and_recovery() -> Result<()> {
    let (cluster, servers, spare_servers) = create_saved_cluster()?;
    let controllers = cluster.list_node_names("controller")?;
    start_nodes(&cluster, &spare_servers)?;
    run_line(&cluster, "volume delete db --purge")?;
    wait_until(TIMEOUT, || run_line(&cluster, "volume create db --size 2MiB"))?;
    cluster.wait_until_healthy("db", TIMEOUT)?;

    cluster.kill_all_nodes()?;
    controllers.iter().try_for_each(|name| cluster.restore_node_data(name))?;
    start_nodes(&cluster, &servers)?;
    wait_until(TIMEOUT, || cluster.read_export("db"))?;
    run_line(&cluster, "snapshot create db restored")?;

    cluster.kill_all_nodes()?;
    controllers.iter().try_for_each(|name| cluster.wipe_node(name))?;
    start_nodes(&cluster, &cluster.list_node_names("server")?)?;
    run_line(&cluster, "recovery start --server-count 6")?;
    let volumes = cluster.list_volume_statuses()?;
    let names = Vec::from_iter(volumes.iter().map(|volume| &volume.name));
    ensure!(names.len() == 2 && names.iter().all(|name| name.starts_with("recovered-")), "names={names:?}");
    run_line(&cluster, &format!("volume delete {}", names[0]))?;
    run_line(&cluster, &format!("volume restore {} --as db", names[0]))?;
    cluster.wait_until_healthy("db", TIMEOUT)?;
    cluster.close();
    Ok(())
}
