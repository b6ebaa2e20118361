//! A gateway loses its access exactly when a command says so.

use anyhow::{Result, ensure};
use tervol_harness::process::map_in_parallel;
use tervol_harness::{LocalCluster, wait_until};
use tervol_nbd::client::{ClientError, NbdClient};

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

/// Returns a cluster with the volume `db`, which keeps a quorum of witnesses without two servers.
fn start_with_five_servers() -> Result<LocalCluster> {
    let cluster = start_with_nodes(5, 2)?;
    cluster.create_volume("db", MIB)?;
    Ok(cluster)
}

/// The gateways can still write to `db`, because they reach its primary and a backup, which hear of no change.
fn partition_majority_of_replicas(cluster: &LocalCluster) -> Result<()> {
    cluster.wait_until_healthy("db", TIMEOUT)?;
    let volume = show_volume(cluster, "db")?;
    let replicas = volume["replicas"].as_array().into_iter().flatten();
    let backup = replicas.map(|replica| &replica["server"]).find(|server| **server != volume["primary"]);
    let servers = [&volume["primary"]].into_iter().chain(backup).filter_map(|name| name.as_str().map(String::from));
    let nodes = Vec::from_iter(servers.chain(cluster.list_node_names("gateway")?));
    cluster.partition_nodes(&nodes, &cluster.list_node_names("controller")?)
}

fn connect_with_token(cluster: &LocalCluster) -> Result<NbdClient> {
    let mut client = NbdClient::connect(&run_line(cluster, "volume attach db --gateway gateway-1 --token-only")?)?;
    client.write_at(0, &[1; 4096])?;
    Ok(client)
}

/// Runs `first_line`, which ends the attachment of `db` only in the controllers. No later command may succeed.
fn check_commands_after_unenforced_end(first_line: &str, has_leader_change: bool, later_lines: &[&str]) -> Result<()> {
    let cluster = start_with_five_servers()?;
    let _client = connect_with_token(&cluster)?;
    partition_majority_of_replicas(&cluster)?;
    assert_error(run_line(&cluster, first_line), "volume=db to enforce the");
    if has_leader_change {
        wait_for_controllers(&cluster)?;
        cluster.kill_node(&find_leader(&cluster)?)?;
        wait_until(TIMEOUT, || run_line(&cluster, "volume show db"))?;
    }
    map_in_parallel(later_lines, |line| {
        assert_error(run_line(&cluster, line), "volume=db to enforce the");
        Ok(())
    })?;
    cluster.close();
    Ok(())
}

const NBD_CLIENT_REVOCATION: &str = "credentials revoke nbd-client --role nbd-client --force";

#[test]
fn fail_attach_and_revocation_after_unenforced_detach() -> Result<()> {
    let lines = [
        "volume attach db --gateway gateway-1 --token-only",
        "volume attach db --gateway gateway-1 --force",
        "volume detach db",
        NBD_CLIENT_REVOCATION,
    ];
    check_commands_after_unenforced_end("volume detach db --force", false, &lines)
}

#[test]
fn fail_revocation_at_next_leader_after_unenforced_detach() -> Result<()> {
    check_commands_after_unenforced_end("volume detach db --force", true, &[NBD_CLIENT_REVOCATION])
}

#[test]
fn fail_removal_of_access_after_unenforced_token_replacement() -> Result<()> {
    let lines = ["credentials revoke gateway-1 --role gateway --force", "grant remove gateway-1 * --force"];
    check_commands_after_unenforced_end("volume attach db --gateway gateway-1", false, &lines)
}

#[test]
fn fail_handoff_cancellation_that_no_primary_enforces() -> Result<()> {
    let cluster = start_with_five_servers()?;
    let _source = connect_with_token(&cluster)?;
    let mut destination = NbdClient::connect(&run_line(&cluster, "volume handoff db --to gateway-2")?)?;
    destination.read_at(0, 4096)?;
    partition_majority_of_replicas(&cluster)?;
    assert_error(run_line(&cluster, "volume handoff db --cancel"), "to enforce the cancellation, which is stored");
    cluster.close();
    Ok(())
}

/// No leader has seen the replacement, with which the gateway could still read from the servers.
#[test]
fn fail_revocation_of_nbd_client_while_reader_has_replacement_credentials() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.create_volume("db", MIB)?;
    run_line(&cluster, "snapshot create db nightly")?;
    NbdClient::connect(&run_line(&cluster, "snapshot uri db nightly")?)?.read_at(0, 4096)?;
    run_line(&cluster, "credentials issue gateway-1 --role gateway --authority authority.pem --output new.pem")?;
    run_line(&cluster, "credentials revoke gateway-1 --role gateway --older-than new.pem --force")?;
    assert_error(run_line(&cluster, NBD_CLIENT_REVOCATION), "gateway=gateway-1 to enforce the revocation");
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

/// Returns a writer of `db` on `gateway-1`, and the volume's URI on `gateway-2`.
fn connect_beside_second_gateway(cluster: &LocalCluster) -> Result<(NbdClient, String)> {
    let writer = cluster.create_volume("db", MIB)?.connect()?;
    Ok((writer, run_line(cluster, "volume uri db --gateway gateway-2")?))
}

#[test]
fn keep_holder_when_pinned_export_is_refused() -> Result<()> {
    let cluster = start_with_gateways(2)?;
    let (mut writer, uri) = connect_beside_second_gateway(&cluster)?;
    let connect_with_other_ids = || NbdClient::connect(&uri.replace("/db?", "/db:1.1?")).map(drop).map_err(Into::into);
    assert_error(connect_with_other_ids(), "has other IDs");
    // The controllers would now grant an attachment to `gateway-2`, so it must request none.
    run_line(&cluster, "volume handoff db --to gateway-2")?;
    assert_error(connect_with_other_ids(), "has other IDs");
    let events = run_line(&cluster, "events --volume db")?;
    assert!(events.contains("is_standby=false") && !events.contains("is_standby=true"), "{events}");
    assert_eq!(show_volume(&cluster, "db")?["attachment"]["gateway"], "gateway-1");
    writer.write_at(0, &[1; 4096])?;
    cluster.close();
    Ok(())
}

#[test]
fn refuse_late_destination_of_cancelled_handoff() -> Result<()> {
    let cluster = start_with_gateways(2)?;
    let (mut writer, uri) = connect_beside_second_gateway(&cluster)?;
    run_line(&cluster, "volume handoff db --to gateway-2")?;
    run_line(&cluster, "volume handoff db --cancel")?;
    let connect_destination = || NbdClient::connect(&uri).map(drop).map_err(Into::into);
    assert_error(connect_destination(), "was fenced");
    writer.write_at(0, &[1; 4096])?;
    // Only the fence keeps the destination from a volume without a holder.
    drop(writer);
    wait_until_detached(&cluster, "db")?;
    assert_error(connect_destination(), "was fenced");
    cluster.close();
    Ok(())
}

#[test]
fn end_reservation_and_handoff_with_last_grant() -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    for line in [
        "grant add h1 db d*",
        "grant add h2 db",
        "volume attach db --gateway h1 --allow-plain-name",
        "volume handoff db --to h2",
    ] {
        run_line(&cluster, line)?;
    }
    run_line(&cluster, "grant remove h2 db")?;
    run_line(&cluster, "grant remove h1 db")?;
    let status = show_volume(&cluster, "db")?;
    assert_eq!([&status["reserved_gateway"], &status["handoff_gateway"]].map(|name| name.as_str()), [Some("h1"), None]);
    run_line(&cluster, "grant remove h1 d*")?;
    volume.connect()?.write_at(0, &[1; 4096])?;
    cluster.close();
    Ok(())
}

/// Returns a reader of a snapshot of `db`, one of whose servers cannot reach the controllers.
fn connect_partitioned_reader(cluster: &LocalCluster) -> Result<NbdClient> {
    run_line(cluster, "snapshot create db nightly")?;
    let mut reader = NbdClient::connect(&run_line(cluster, "snapshot uri db nightly")?)?;
    reader.read_at(0, 4096)?;
    partition_from_controllers(cluster, 1)?;
    Ok(reader)
}

#[test]
fn fail_revocation_while_a_replica_serves_snapshots() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.create_volume("db", MIB)?;
    let _reader = connect_partitioned_reader(&cluster)?;
    assert_error(
        run_line(&cluster, "credentials revoke gateway-1 --role gateway --force"),
        "all replicas of volume=db",
    );
    cluster.close();
    Ok(())
}

#[test]
fn remove_remaining_grants_after_enforcement_timeout() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.create_volume("db", MIB)?;
    run_line(&cluster, "grant add gateway-1 db web*")?;
    run_line(&cluster, "grant remove gateway-1 *")?;
    let _reader = connect_partitioned_reader(&cluster)?;
    assert_error(run_line(&cluster, "grant remove gateway-1 db web* --force"), "all replicas of volume=db");
    let grants = run_line(&cluster, "grant list")?;
    assert!(!grants.contains("gateway-1"), "grants={grants:?}");
    cluster.close();
    Ok(())
}

#[test]
fn keep_attachment_when_replacement_credentials_exist() -> Result<()> {
    let cluster = start_cluster()?;
    let mut writer = cluster.create_volume("db", MIB)?.connect()?;
    writer.write_at(0, &[1; 4096])?;
    let directory = cluster.get_cluster_directory().join("credentials");
    let [authority, replacement] = ["authority.pem", "new.pem"].map(|name| directory.join(name).display().to_string());
    for line in [
        &format!("credentials issue gateway-1 --role gateway --authority {authority} --output {replacement}"),
        &format!("credentials revoke gateway-1 --role gateway --older-than {replacement} --force"),
        "grant add gateway-1 web*",
        "grant remove gateway-1 web*",
    ] {
        run_line(&cluster, line)?;
        assert_eq!(show_volume(&cluster, "db")?["attachment"]["gateway"], "gateway-1", "line={line:?}");
    }
    std::fs::rename(replacement, directory.join("gateway-1.pem"))?;
    writer.write_at(0, &[2; 4096])?;
    cluster.close();
    Ok(())
}

#[test]
fn fail_revocation_of_older_credentials_that_a_replica_accepts() -> Result<()> {
    let cluster = start_cluster()?;
    let [authority, current, replacement] =
        ["authority", "gateway-1", "new"].map(|name| locate_credentials(&cluster, name).display().to_string());
    run_line(
        &cluster,
        &format!("credentials issue gateway-1 --role gateway --authority {authority} --output {replacement}"),
    )?;
    std::fs::rename(replacement, &current)?;
    cluster.restart_node("gateway-1")?;
    let volume = cluster.create_volume("db", MIB)?;
    wait_until(TIMEOUT, || volume.connect())?;
    let _reader = connect_partitioned_reader(&cluster)?;
    let line = format!("credentials revoke gateway-1 --role gateway --older-than {current} --force");
    assert_error(run_line(&cluster, &line), "of volume=db to enforce the revocation");
    cluster.close();
    Ok(())
}

#[test]
fn fail_revocation_of_nbd_client_that_its_gateway_has_not_received() -> Result<()> {
    let cluster = start_cluster()?;
    let _client = cluster.create_volume("db", MIB)?.connect()?;
    let line = "credentials revoke nbd-client --role nbd-client --force";
    run_line(&cluster, line)?;
    partition_from_controllers(&cluster, 0)?;
    assert_error(run_line(&cluster, line), "gateway=gateway-1 to enforce the revocation");
    cluster.close();
    Ok(())
}

#[test]
fn report_pending_enforcement_in_repeated_grant_removal() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.create_volume("db", MIB)?;
    let _reader = connect_partitioned_reader(&cluster)?;
    map_in_parallel(&[false, true], |is_repetition| {
        wait_until(TIMEOUT, || {
            ensure!(!is_repetition || !run_line(&cluster, "grant list")?.contains("gateway-1"), "the grant remains");
            Ok(())
        })?;
        assert_error(run_line(&cluster, "grant remove gateway-1 * --force"), "all replicas of volume=db");
        Ok(())
    })?;
    cluster.close();
    Ok(())
}

#[test]
fn wait_for_every_pattern_in_repeated_grant_removal() -> Result<()> {
    let cluster = start_cluster()?;
    let _writer = cluster.create_volume("db", MIB)?.connect()?;
    run_line(&cluster, "grant add gateway-1 web* db")?;
    run_line(&cluster, "grant remove gateway-1 *")?;
    partition_from_controllers(&cluster, 3)?;
    map_in_parallel(&[false, true], |is_repetition| {
        wait_until(TIMEOUT, || {
            ensure!(!is_repetition || !run_line(&cluster, "grant list")?.contains("gateway-1"), "a grant remains");
            Ok(())
        })?;
        assert_error(run_line(&cluster, "grant remove gateway-1 web* db --force"), "volume=db to enforce the removal");
        Ok(())
    })?;
    cluster.close();
    Ok(())
}

#[test]
fn report_no_stored_removal_for_mistyped_gateway() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.create_volume("db", MIB)?;
    let _reader = connect_partitioned_reader(&cluster)?;
    assert_error(run_line(&cluster, "grant remove gatewy-1 *"), "the removal, if an earlier request has stored one");
    cluster.close();
    Ok(())
}

#[test]
fn revoke_nbd_client_after_revocation_of_snapshot_reader() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.create_volume("db", MIB)?;
    run_line(&cluster, "snapshot create db nightly")?;
    NbdClient::connect(&run_line(&cluster, "snapshot uri db nightly")?)?.read_at(0, 4096)?;
    run_line(&cluster, "credentials revoke gateway-1 --role gateway")?;
    run_line(&cluster, "credentials revoke nbd-client --role nbd-client --force")?;
    cluster.close();
    Ok(())
}

/// Only the witnesses can expose restored controllers that still have the grant.
#[test]
fn fail_removal_of_unused_grant_that_too_few_witnesses_have_stored() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.create_volume("db", MIB)?;
    run_line(&cluster, "grant add h1 db")?;
    run_line(&cluster, "grant add h2 db")?;
    partition_from_controllers(&cluster, 1)?;
    run_line(&cluster, "grant remove h1 db")?;
    partition_from_controllers(&cluster, 3)?;
    assert_error(run_line(&cluster, "grant remove h2 db"), "wait for the offline witnesses");
    cluster.close();
    Ok(())
}

#[test]
fn remove_grant_of_deleted_volume() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.create_volume("db", MIB)?;
    for line in ["grant add h1 db", "grant add h2 db", "volume delete db", "grant remove h1 db"] {
        run_line(&cluster, line)?;
    }
    assert_error(run_line(&cluster, "grant remove h1 db"), "has no grant");
    run_line(&cluster, "volume restore db --as private")?;
    let grants = run_line(&cluster, "grant list")?;
    assert!(!grants.contains("h1") && grants.contains("h2"), "grants={grants:?}");
    cluster.close();
    Ok(())
}

#[test]
fn refuse_guest_of_volume_that_is_accepted_after_admission() -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    let mut guest = volume.connect()?;
    guest.write_at(0, &[1; 4096])?;
    let lost_nodes = [&cluster.list_node_names("controller")?, &cluster.list_node_names("server")?[..2]].concat();
    lost_nodes.iter().try_for_each(|name| cluster.kill_node(name))?;
    lost_nodes.iter().try_for_each(|name| cluster.wipe_node(name))?;
    lost_nodes.iter().try_for_each(|name| cluster.start_node(name))?;
    for line in ["recovery start --server-count 3", "grant add gateway-1 *", "recovery admit gateway-1"] {
        run_line(&cluster, line)?;
    }
    let status: serde_json::Value = serde_json::from_str(&run_line(&cluster, "recovery status --json")?)?;
    run_line(&cluster, &format!("recovery accept {}", status["unclaimed_volumes"][0]["volume_id"]))?;
    let result = guest.read_at(0, 4096).map(drop);
    assert!(matches!(result, Err(ClientError::RequestFailed { error_code: 5 })), "expected EIO: result={result:?}");
    assert_error(volume.connect().map(drop), "fenced");
    drop(guest);
    run_line(&cluster, "volume unfence db --gateway gateway-1")?;
    wait_until(TIMEOUT, || Ok(volume.connect()?.write_at(0, &[2; 4096])?))?;
    cluster.close();
    Ok(())
}

/// The recovery has no directory, and leaves out the gateway and all servers of `db`. Returns the guest of `db` too.
fn start_recovery_without_volume() -> Result<(LocalCluster, NbdClient)> {
    let cluster = start_with_nodes(6, 1)?;
    let mut guest = cluster.create_volume("db", MIB)?.connect()?;
    guest.write_at(0, &[1; 4096])?;
    let (controllers, spare_servers) = (cluster.list_node_names("controller")?, cluster.list_spare_servers("db")?);
    let mut omitted_nodes = [cluster.list_node_names("server")?, cluster.list_node_names("gateway")?].concat();
    omitted_nodes.retain(|name| !spare_servers.contains(name));
    controllers.iter().try_for_each(|name| cluster.kill_node(name))?;
    controllers.iter().try_for_each(|name| cluster.wipe_node(name))?;
    cluster.partition_nodes(&omitted_nodes, &controllers)?;
    controllers.iter().try_for_each(|name| cluster.start_node(name))?;
    run_line(&cluster, &format!("recovery start --server-count {}", spare_servers.len()))?;
    Ok((cluster, guest))
}

#[test]
fn wait_for_unreported_volume_after_recovery_has_finished() -> Result<()> {
    let (cluster, mut guest) = start_recovery_without_volume()?;
    run_line(&cluster, "recovery finish")?;
    assert!(run_line(&cluster, "recovery status")?.contains("server_count=3 have not reported"));
    let revocation = "credentials revoke gateway-1 --role gateway --force";
    map_in_parallel(&["grant remove gateway-1 * --force", revocation], |line| {
        assert_error(run_line(&cluster, line), "that the controller recovery has left out");
        Ok(())
    })?;

    cluster.heal_partitions()?;
    wait_until(TIMEOUT, || run_line(&cluster, revocation))?;
    ensure!(guest.write_at(0, &[2; 4096]).is_err(), "the revoked gateway has written");
    cluster.close();
    Ok(())
}

#[test]
fn confirm_removal_after_operator_has_omitted_unreported_servers() -> Result<()> {
    let (cluster, _guest) = start_recovery_without_volume()?;
    for line in ["recovery finish", "recovery finish --omit-unreported", "grant add h1 *", "grant remove h1 *"] {
        run_line(&cluster, line)?;
    }
    cluster.close();
    Ok(())
}

#[test]
fn wait_for_unreported_volume_before_acknowledging_grant_removal() -> Result<()> {
    let (cluster, mut guest) = start_recovery_without_volume()?;
    run_line(&cluster, "grant add gateway-1 *")?;
    let revocation = "credentials revoke gateway-1 --role gateway --force";
    map_in_parallel(&["grant remove gateway-1 * --force", revocation, NBD_CLIENT_REVOCATION], |line| {
        assert_error(run_line(&cluster, line), "that the controller recovery has left out");
        Ok(())
    })?;

    cluster.heal_partitions()?;
    wait_until(TIMEOUT, || run_line(&cluster, "volume show db"))?;
    run_line(&cluster, "recovery finish")?;
    wait_until(TIMEOUT, || run_line(&cluster, revocation))?;
    ensure!(guest.write_at(0, &[2; 4096]).is_err(), "the revoked gateway has written");
    cluster.close();
    Ok(())
}
