//! Controllers start cold, on their current directories or on restored ones.

use std::process::Command;

use anyhow::{Result, ensure};
use tervol_harness::process::run_command;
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

fn wait_for_refusal(cluster: &LocalCluster, line: &str, expected: &str) -> Result<()> {
    wait_until(TIMEOUT, || {
        let message = format!("{:#}", run_line(cluster, line).expect_err("locked controllers refuse the command"));
        ensure!(message.contains(expected), "line={line:?} has failed with message={message:?}");
        Ok(())
    })
}

fn resume_without(cluster: &LocalCluster, servers: &[String]) -> Result<()> {
    let expected = format!("(absent: {})", servers.join(", "));
    wait_until(TIMEOUT, || {
        let output = run_line(cluster, "recovery resume")?;
        ensure!(output.contains(&expected) && output.contains("UNDOES EVERY CHANGE"), "output={output:?}");
        Ok(())
    })?;
    cluster.unlock_controllers()
}

#[test]
fn lock_restored_controllers_that_lack_a_grant_removal_and_a_purge() -> Result<()> {
    let (cluster, members, spares) = create_saved_cluster()?;
    let controllers = cluster.list_node_names("controller")?;
    // Two absent members could still serve the gateway, so the removal of its grant would wait for them.
    let servers = Vec::from_iter(members.into_iter().zip(spares).flat_map(<[String; 2]>::from));
    start_nodes(&cluster, &servers[2..])?;
    run_line(&cluster, "grant remove gateway-1 *")?;
    run_line(&cluster, "volume delete db --purge")?;

    cluster.kill_all_nodes()?;
    controllers.iter().try_for_each(|name| cluster.restore_node_data(name))?;
    start_nodes(&cluster, &servers[..4])?;
    for line in ["volume create other --size 1MiB", "grant add gateway-2 *", "grant list", "volume list"] {
        wait_for_refusal(&cluster, line, "newer state")?;
    }
    wait_until(TIMEOUT, || {
        cluster.check_refusal(&["recovery", "resume", "--confirm", &cluster.read_resumption_id()?], "newer state")
    })?;
    let status = String::from_utf8(cluster.create_tervol_command().arg("status").output()?.stdout)?;
    ensure!(status.contains("tervol recovery start"), "status={status:?} names no next command");
    wait_until(TIMEOUT, || {
        let metrics = controllers.iter().map(|name| cluster.fetch_metrics(name)).collect::<Result<String>>()?;
        ensure!(metrics.contains("tervol_controller_is_waiting_for_servers 1"), "no metric shows the lock");
        Ok(())
    })?;
    cluster.close();
    Ok(())
}

/// Has the effect of many elections on the stopped controller `name`.
fn raise_raft_term(cluster: &LocalCluster, name: &str) -> Result<()> {
    let database = redb::Database::open(cluster.get_node(name)?.data_directory.join("controller.redb"))?;
    let transaction = database.begin_write()?;
    let mut table = transaction.open_table(redb::TableDefinition::<&str, &[u8]>::new("values"))?;
    table.insert("vote", br#"{"leader_id":{"term":100,"node_id":0},"committed":false}"#.as_slice())?;
    drop(table);
    Ok(transaction.commit()?)
}

#[test]
fn recover_from_current_directory_that_a_locked_leader_has_overwritten() -> Result<()> {
    let (cluster, ..) = create_saved_cluster()?;
    let names @ [restored, current, lagging] = ["controller-1", "controller-2", "controller-3"];
    [restored, current].into_iter().try_for_each(|name| cluster.start_node(name))?;
    cluster.list_node_names("server")?.iter().try_for_each(|name| cluster.start_node(name))?;
    cluster.wait_until_healthy("db", TIMEOUT)?;
    run_line(&cluster, "snapshot create db nightly")?;
    run_line(&cluster, "credentials revoke alice --role admin --force")?;

    [restored, current].into_iter().try_for_each(|name| cluster.kill_node(name))?;
    cluster.restore_node_data(restored)?;
    raise_raft_term(&cluster, restored)?;
    [restored, lagging].into_iter().try_for_each(|name| cluster.start_node(name))?;
    wait_for_refusal(&cluster, "volume list", "newer state")?;
    // The second start finds the leader's log in the directory.
    for _ in 0..2 {
        cluster.start_node(current)?;
        wait_for_controllers(&cluster)?;
        cluster.kill_node(current)?;
    }

    let kept_directory = cluster.get_scratch_directory().join("controller.old");
    std::fs::rename(cluster.get_node(current)?.data_directory, &kept_directory)?;
    for name in [restored, lagging] {
        cluster.kill_node(name)?;
        cluster.wipe_node(name)?;
    }
    names.into_iter().try_for_each(|name| cluster.start_node(name))?;
    run_line(&cluster, &format!("recovery start --server-count 6 --from-directory {}", kept_directory.display()))?;
    for (line, expected) in [("snapshot list db", "nightly"), ("credentials list-revoked", "alice")] {
        let output = wait_until(TIMEOUT, || run_line(&cluster, line))?;
        ensure!(output.contains(expected), "line={line:?} has output={output:?}");
    }
    cluster.close();
    Ok(())
}

/// The former leader's timeout has not expired when the restored controller returns its quorum to it.
#[test]
fn return_no_authority_to_deposed_leader_through_restored_controller() -> Result<()> {
    let cluster = start_cluster()?;
    let deposed = elect_leader_with_long_timeout(&cluster)?;
    let mut followers = cluster.list_node_names("controller")?;
    followers.retain(|name| *name != deposed);
    let restored = &followers[0];
    let (directory, copy) = (cluster.get_node(restored)?.data_directory, cluster.get_scratch_directory().join("copy"));
    cluster.isolate_node(&deposed)?;
    cluster.pause_node(restored)?;
    run_command(Command::new("cp").arg("--archive").arg(&directory).arg(&copy))?;
    cluster.resume_node(restored)?;
    wait_until(TIMEOUT, || run_line(&cluster, "grant remove gateway-1 *"))?;

    // A connected server would refuse the deposed leader.
    [cluster.list_node_names("server")?, followers.clone()]
        .concat()
        .iter()
        .try_for_each(|name| cluster.kill_node(name))?;
    cluster.wipe_node(restored)?;
    std::fs::rename(copy, directory)?;
    cluster.heal_partitions()?;
    cluster.start_node(restored)?;
    let config = load_credentials(&cluster, "admin")?.build_client_config(tervol_transport::Role::Controller);
    let response = wait_until(TIMEOUT, || {
        let client = TlsClient::connect(&cluster, &deposed, API_PORT, config.clone())?;
        let response = client.send_http_request("GET", "/v1/grants", "")?;
        ensure!(response.contains("gateway-1") || cluster.get_counter(&deposed, "is_leader")? == 0, "it still leads");
        Ok(response)
    })?;
    ensure!(!response.contains("gateway-1"), "the deposed leader has answered: response={response}");
    cluster.close();
    Ok(())
}

#[test]
fn stay_unlocked_through_rolling_restart_while_half_of_the_servers_are_down() -> Result<()> {
    let cluster = LocalCluster::start(ClusterOptions { server_count: 4, ..Default::default() })?;
    cluster.create_volume("db", MIB)?;
    ["server-1", "server-2"].into_iter().try_for_each(|name| cluster.kill_node(name))?;
    for name in cluster.list_node_names("controller")? {
        wait_for_controllers(&cluster)?;
        cluster.kill_node(&name)?;
        run_line(&cluster, &format!("grant add {name} *"))?;
        cluster.start_node(&name)?;
    }
    cluster.close();
    Ok(())
}

#[test]
fn give_reused_name_to_no_volume_after_restore_and_recovery() -> Result<()> {
    let (cluster, servers, spare_servers) = create_saved_cluster()?;
    let controllers = cluster.list_node_names("controller")?;
    start_nodes(&cluster, &spare_servers)?;
    resume_without(&cluster, &servers)?;
    run_line(&cluster, "volume delete db --purge")?;
    wait_until(TIMEOUT, || run_line(&cluster, "volume create db --size 2MiB"))?;
    cluster.wait_until_healthy("db", TIMEOUT)?;

    cluster.kill_all_nodes()?;
    controllers.iter().try_for_each(|name| cluster.restore_node_data(name))?;
    start_nodes(&cluster, &servers)?;
    resume_without(&cluster, &spare_servers)?;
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

#[test]
fn keep_token_of_connected_guest_through_recovery_without_directory() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.create_volume("db", MIB)?;
    let uri = run_line(&cluster, "volume attach db --token-only")?;
    let volume = tervol_harness::CheckedVolume::new("db", uri.trim(), MIB);
    let mut guest = volume.connect()?;
    guest.write_at(0, &[1; 4096])?;
    let controllers = cluster.list_node_names("controller")?;
    controllers.iter().try_for_each(|name| cluster.kill_node(name).and_then(|()| cluster.wipe_node(name)))?;
    controllers.iter().try_for_each(|name| cluster.start_node(name))?;
    run_line(&cluster, &format!("recovery start --server-count {}", cluster.list_node_names("server")?.len()))?;
    run_line(&cluster, "grant add gateway-1 *")?;
    guest.write_at(0, &[2; 4096])?;
    drop(guest);
    wait_until_detached(&cluster, "db")?;
    volume.connect()?.write_at(0, &[3; 4096])?;
    cluster.close();
    Ok(())
}

#[test]
fn deny_no_volume_that_a_recovery_may_still_find() -> Result<()> {
    let (cluster, servers, spare_servers) = create_saved_cluster()?;
    cluster.list_node_names("controller")?.iter().try_for_each(|name| cluster.wipe_node(name))?;
    start_nodes(&cluster, &servers[..1])?;
    wait_until(TIMEOUT, || cluster.check_refusal(&["volume", "list"], "another cluster"))?;
    spare_servers.iter().try_for_each(|name| cluster.start_node(name))?;
    run_line(&cluster, "recovery start --server-count 4")?;
    for (line, expected) in [("volume show db", "not reconstructed yet"), ("volume show other", "recovery finish")] {
        assert_error(run_line(&cluster, line), expected);
    }
    cluster.get_network().enter_namespace()?;
    // A client takes a response without this header for one without an effect, also if a middleware has replaced it.
    wait_until(TIMEOUT, || {
        let response = crate::false_success::send_api_request(&cluster, "GET", "volumes/db", "", Default::default())?;
        ensure!(response.contains("tervol-generation:"), "response={response}");
        Ok(())
    })?;
    run_line(&cluster, "recovery finish")?;
    assert_error(run_line(&cluster, "volume delete db --purge"), "not reconstructed yet");
    assert_error(run_line(&cluster, "volume show other"), "does not exist");
    cluster.close();
    Ok(())
}

/// A controller recovery would take the earlier token from the primary.
#[test]
fn acknowledge_no_token_of_held_volume_that_its_primary_lacks() -> Result<()> {
    let cluster = start_with_nodes(6, 1)?;
    cluster.create_volume("db", MIB)?;
    let mut reader = cluster.connect_export("db+read-only")?;
    reader.read_at(0, 1)?;
    run_line(&cluster, "volume attach db --allow-plain-name")?;
    let (mut servers, spare_servers) = (cluster.list_node_names("server")?, cluster.list_spare_servers("db")?);
    servers.retain(|name| !spare_servers.contains(name));
    spare_servers.iter().try_for_each(|name| run_line(&cluster, &format!("server cordon {name}")).map(drop))?;
    servers.iter().try_for_each(|name| cluster.kill_node(name))?;
    assert_error(run_line(&cluster, "volume attach db --allow-plain-name"), "the primary of volume=db");
    cluster.close();
    Ok(())
}

/// The guest of the discarded volume keeps reconnecting to its plain name.
#[test]
fn refuse_admitted_guest_of_discarded_volume() -> Result<()> {
    let (cluster, servers, spare_servers) = create_saved_cluster()?;
    cluster.list_node_names("controller")?.iter().try_for_each(|name| cluster.wipe_node(name))?;
    start_nodes(&cluster, &[&servers[..1], &spare_servers].concat())?;
    run_line(&cluster, "recovery start --server-count 4")?;
    let status: serde_json::Value = serde_json::from_str(&run_line(&cluster, "recovery status --json")?)?;
    let discard = format!("recovery discard {}", status["unclaimed_volumes"][0]["volume_id"]);
    for line in [&discard, "grant add gateway-1 *", "recovery admit gateway-1", "recovery finish"] {
        run_line(&cluster, line)?;
    }
    let volume = cluster.create_volume("db", MIB)?;
    assert_error(volume.connect().map(drop), "was fenced");
    let uri = run_line(&cluster, "volume attach db --token-only")?;
    let mut new_guest = tervol_harness::CheckedVolume::new("db", uri.trim(), MIB).connect()?;
    new_guest.write_at(0, &[1; 4096])?;
    assert_error(volume.connect().map(drop), "was fenced");
    cluster.close();
    Ok(())
}
