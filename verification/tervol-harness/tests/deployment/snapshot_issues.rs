//! Readers of snapshots beside partitions, deletions and other clients.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tervol_harness::process::ChildGuard;
use tervol_harness::{LocalCluster, Role, wait_until};
use tervol_nbd::client::{ClientError, NbdClient};

use crate::support::*;

/// Returns a reader of `db@first`. Its replica and `minority_nodes` are partitioned from the other servers and the controllers.
fn open_snapshot_on_partitioned_replica(cluster: &LocalCluster, minority_nodes: &[String]) -> Result<NbdClient> {
    cluster.create_volume("db", MIB)?;
    run_line(cluster, "snapshot create db first")?;
    let primary = cluster.find_server("db", Role::Primary)?;
    let reader = wait_until(TIMEOUT, || {
        let mut reader = cluster.connect_export("db@first")?;
        reader.read_at(0, 1)?;
        ensure!(cluster.get_counter(&primary, "snapshot_reads")? > 0, "no reader has used the primary");
        Ok(reader)
    })?;
    let mut other_nodes = [cluster.list_node_names("server")?, cluster.list_node_names("controller")?].concat();
    other_nodes.retain(|name| *name != primary && !minority_nodes.contains(name));
    cluster.partition_nodes(&[&[primary], minority_nodes].concat(), &other_nodes)?;
    Ok(reader)
}

fn delete_snapshot(cluster: &LocalCluster) -> Result<()> {
    wait_until(TIMEOUT, || {
        let result = run_line(cluster, "snapshot delete db first");
        ensure!(run_line(cluster, "snapshot list db --json")? == "[]", "the snapshot remains: result={result:?}");
        Ok(())
    })
}

#[test]
fn fail_read_of_deleted_snapshot_on_partitioned_replica() -> Result<()> {
    let cluster = start_cluster()?;
    let mut reader = open_snapshot_on_partitioned_replica(&cluster, &[])?;
    delete_snapshot(&cluster)?;
    assert!(matches!(reader.read_at(0, 1), Err(ClientError::RequestFailed { error_code: 5 })));
    cluster.close();
    Ok(())
}

#[test]
fn fail_read_of_deleted_snapshot_on_partitioned_gateway_and_replica() -> Result<()> {
    let cluster = start_cluster()?;
    let mut reader = open_snapshot_on_partitioned_replica(&cluster, &["gateway-1".into()])?;
    delete_snapshot(&cluster)?;
    reader.get_socket().set_timeout(Some(Duration::from_secs(1)))?;
    assert!(reader.read_at(0, 1).is_err(), "the deleted snapshot is readable");
    reader.get_socket().set_timeout(Some(TIMEOUT))?;
    cluster.get_network().heal_partitions()?;
    assert_eq!(reader.split().1.receive_reply()?.error_code, 5);
    cluster.close();
    Ok(())
}

#[test]
fn fail_read_of_deleted_snapshot_while_partitioned_with_deposed_leader() -> Result<()> {
    let cluster = start_cluster()?;
    let leader = elect_leader_with_long_timeout(&cluster)?;
    let mut reader = open_snapshot_on_partitioned_replica(&cluster, &[leader, "gateway-1".into()])?;
    delete_snapshot(&cluster)?;
    reader.get_socket().set_timeout(Some(Duration::from_secs(2)))?;
    assert!(reader.read_at(0, 1).is_err(), "the deleted snapshot is readable");
    reader.get_socket().set_timeout(Some(TIMEOUT))?;
    cluster.get_network().heal_partitions()?;
    assert_eq!(reader.split().1.receive_reply()?.error_code, 5);
    cluster.close();
    Ok(())
}

#[test]
fn read_snapshot_without_controllers_after_change_of_primary() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.create_volume("db", MIB)?;
    run_line(&cluster, "snapshot create db first")?;
    let mut reader = cluster.connect_export("db@first")?;
    reader.get_socket().set_timeout(Some(TIMEOUT))?;
    reader.read_at(0, 1)?;
    run_line(&cluster, &format!("volume set-primary db {}", cluster.find_server("db", Role::Backup)?))?;
    cluster.connect_export("db")?.write_at(0, &[1])?;
    cluster.list_node_names("controller")?.iter().try_for_each(|name| cluster.kill_node(name))?;
    assert_eq!(reader.read_at(0, 1)?, [0]);
    cluster.close();
    Ok(())
}

#[test]
fn read_snapshot_without_controllers_after_missed_change_of_members() -> Result<()> {
    let cluster = start_with_nodes(4, 1)?;
    cluster.create_volume("db", MIB)?;
    run_line(&cluster, "snapshot create db first")?;
    let mut reader = cluster.connect_export("db@first")?;
    reader.get_socket().set_timeout(Some(TIMEOUT))?;
    reader.read_at(0, 1)?;
    let replicas = show_volume(&cluster, "db")?["replicas"].to_string();
    let (members, spares): (Vec<_>, Vec<_>) =
        cluster.list_node_names("server")?.into_iter().partition(|name| replicas.contains(name));
    cluster.partition_nodes(&["gateway-1"], &cluster.list_node_names("controller")?)?;
    wait_until(TIMEOUT, || run_line(&cluster, &format!("server drain {}", members[0])))?;
    wait_until(TIMEOUT, || run_line(&cluster, &format!("volume set-primary db {}", spares[0])))?;
    assert_eq!(reader.read_at(0, 1)?, [0]);
    cluster.close();
    Ok(())
}

/// To the gateway and the servers, the partition is an outage of the controllers, in which they must serve the snapshot.
#[test]
fn acknowledge_volume_deletion_only_once_partitioned_gateway_cannot_read_snapshot() -> Result<()> {
    delete_volumes_under_partitioned_reader("--with-snapshots")
}

#[test]
fn acknowledge_volume_purge_only_once_partitioned_gateway_cannot_read_snapshot() -> Result<()> {
    delete_volumes_under_partitioned_reader("--with-snapshots --purge")
}

fn delete_volumes_under_partitioned_reader(options: &str) -> Result<()> {
    let cluster = start_cluster()?;
    let mut readers = Vec::new();
    for name in ["reachable", "unreachable"] {
        cluster.create_volume(name, MIB)?;
        run_line(&cluster, &format!("snapshot create {name} first"))?;
        let mut reader = cluster.connect_export(&format!("{name}@first"))?;
        reader.read_at(0, 1)?;
        readers.push(reader);
    }
    let controllers = cluster.list_node_names("controller")?;
    cluster.partition_nodes(&["gateway-1"], &controllers)?;
    run_line(&cluster, &format!("volume delete reachable {options}"))?;
    cluster.partition_nodes(&cluster.list_node_names("server")?, &controllers)?;
    readers[0].get_socket().set_timeout(Some(Duration::from_secs(15)))?;
    ensure!(readers[0].read_at(0, 1).is_err(), "the deleted snapshot is readable");

    let result = run_line(&cluster, &format!("volume delete unreachable {options}"));
    assert_error(result, "to enforce the deletion, which is stored");
    assert_error(show_volume(&cluster, "unreachable"), "does not exist");
    cluster.get_network().heal_partitions()?;
    readers[1].get_socket().set_timeout(Some(TIMEOUT))?;
    let error = wait_until(TIMEOUT, || readers[1].read_at(0, 1).err().context("the deleted snapshot is readable"))?;
    assert!(matches!(error, ClientError::RequestFailed { error_code: 5 }), "error={error}");
    cluster.close();
    Ok(())
}

#[test]
fn read_snapshot_while_readers_of_another_receive_no_replies() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.create_volume("db", 32 * MIB)?;
    run_line(&cluster, "snapshot create db first")?;
    run_line(&cluster, "snapshot create db second")?;
    let mut readers = Vec::new();
    for _ in 0..2 {
        let (mut sender, receiver) = cluster.connect_export("db@first")?.split();
        sender.send_request(1, tervol_nbd::client::Command::Read { offset: 0, length: 32 << 20 })?;
        readers.push((sender, receiver));
    }
    cluster.connect_export("db@second")?.read_at(0, 4 << 20)?;
    cluster.close();
    Ok(())
}

#[test]
fn keep_client_waiting_through_long_rollback() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.create_volume("db", MIB)?;
    run_line(&cluster, "snapshot create db first")?;
    let uri = run_line(&cluster, "volume uri db")?;
    let paused_servers = ["server-1", "server-2"];
    paused_servers.iter().try_for_each(|server| cluster.pause_node(server))?;
    let _rollback = ChildGuard::spawn(cluster.create_tervol_command().args(["snapshot", "rollback", "db@first"]))?;
    // A client that precedes the rollback connects at once, which passes too.
    std::thread::sleep(Duration::from_secs(1));
    let client = std::thread::spawn(move || NbdClient::connect(&uri).map(drop));
    std::thread::sleep(Duration::from_secs(12));
    paused_servers.iter().try_for_each(|server| cluster.resume_node(server))?;
    client.join().unwrap()?;
    cluster.close();
    Ok(())
}

#[test]
fn write_to_throttled_volume_beside_stopped_snapshot_reader() -> Result<()> {
    let cluster = start_cluster()?;
    minimize_gateway_memory(&cluster)?;
    let volume = cluster.create_volume("db", 32 * MIB)?;
    run_line(&cluster, "volume limits db --max-rate 8MB")?;
    run_line(&cluster, "snapshot create db first")?;
    let (mut sender, _receiver) = cluster.connect_export("db@first")?.split();
    sender.send_request(1, tervol_nbd::client::Command::Read { offset: 0, length: 32 << 20 })?;
    volume.connect()?.write_at(0, &vec![1; 16 << 20])?;
    cluster.close();
    Ok(())
}

#[test]
fn confirm_volume_deletion_on_retry_after_servers_return() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.create_volume("db", MIB)?;
    run_line(&cluster, "snapshot create db first")?;
    let servers = cluster.list_node_names("server")?;
    servers.iter().try_for_each(|name| cluster.kill_node(name))?;
    let delete_volume = || run_line(&cluster, "volume delete db --with-snapshots").map(drop);
    (0..2).for_each(|_| assert_error(delete_volume(), "to enforce the deletion"));
    servers.iter().try_for_each(|name| cluster.start_node(name))?;
    wait_until(TIMEOUT, delete_volume)?;
    assert_error(run_line(&cluster, "volume delete db --with-snapshots --purge"), "does not exist");
    cluster.close();
    Ok(())
}

#[test]
fn report_a_purged_volume_as_unknown_only_once_its_servers_enforce_that() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.create_volume("db", MIB)?;
    run_line(&cluster, "snapshot create db first")?;
    let servers = cluster.list_node_names("server")?;
    servers.iter().try_for_each(|name| cluster.kill_node(name))?;
    let delete_volume = || run_line(&cluster, "volume delete db --with-snapshots --purge");
    (0..2).for_each(|_| assert_error(delete_volume(), "to enforce the deletion"));
    servers.iter().try_for_each(|name| cluster.start_node(name))?;
    wait_until(TIMEOUT, || {
        cluster.check_refusal(&["volume", "delete", "db", "--with-snapshots", "--purge"], "does not exist")
    })?;
    cluster.close();
    Ok(())
}
