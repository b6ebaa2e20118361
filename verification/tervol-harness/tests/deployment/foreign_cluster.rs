//! Nodes that still run with the configs of an earlier cluster with the same credentials.

use anyhow::{Result, ensure};
use tervol_harness::wait_until;

use crate::support::*;

#[test]
fn refuse_gateway_of_earlier_cluster() -> Result<()> {
    let cluster = start_cluster()?;
    let mut client = cluster.create_volume("db", MIB)?.connect()?;
    client.write_at(0, &[1; 4096])?;
    let servers = cluster.list_node_names("server")?;
    let names = [cluster.list_node_names("controller")?, servers.clone()].concat();
    names.iter().try_for_each(|name| cluster.kill_node(name).and_then(|()| cluster.wipe_node(name)))?;
    cluster.start_all_nodes()?;
    run_line(&cluster, "volume create db --size 1MiB")?;

    let writer = std::thread::spawn(move || client.write_at(0, &[2; 4096]));
    let expected = "does not equal local_cluster_id=";
    wait_until(TIMEOUT, || {
        let read_log = |name| std::fs::read_to_string(cluster.get_cluster_directory().join(format!("logs/{name}.log")));
        ensure!(servers.iter().flat_map(read_log).any(|log| log.contains(expected)), "no server refuses the gateway");
        Ok(())
    })?;
    cluster.kill_node("gateway-1")?;
    ensure!(writer.join().expect("the writer does not panic").is_err(), "the new cluster has acknowledged the write");
    cluster.close();
    Ok(())
}
