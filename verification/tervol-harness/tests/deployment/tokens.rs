//! Attachment tokens, as the command line issues them.

use std::process::Command;

use anyhow::{Context, Result};
use tervol_harness::process::run_command;
use tervol_harness::wait_until;
use tervol_nbd::client::NbdClient;

use crate::support::*;

fn write_block(uri: &str, byte: u8) -> Result<NbdClient> {
    let mut client = NbdClient::connect(uri)?;
    client.write_at(0, &[byte; 4096])?;
    Ok(client)
}

#[track_caller]
fn assert_token_ended(uri: &str) {
    assert_error(NbdClient::connect(uri).map(drop).map_err(Into::into), "has ended");
}

#[test]
fn refuse_each_earlier_token() -> Result<()> {
    let cluster = start_with_gateways(2)?;
    let volume = cluster.create_volume("db", MIB)?;
    let mut writers: Vec<(String, NbdClient)> = Vec::new();
    for (byte, options) in (1..).zip(["gateway-1", "gateway-1", "gateway-2 --force", "gateway-1 --force"]) {
        let uri = run_line(&cluster, &format!("volume attach db --gateway {options}"))?;
        assert_eq!(run_line(&cluster, "volume uri db --with-token")?, uri);
        assert_eq!(run_line(&cluster, "volume uri db")?, volume.uri);
        for (_, old_client) in &mut writers {
            assert!(old_client.write_at(0, &[0xee; 4096]).is_err(), "byte={byte}");
        }
        let mut client = write_block(&uri, byte)?;
        writers.iter().for_each(|(old_uri, _)| assert_token_ended(old_uri));
        assert_eq!(client.read_at(0, 1)?, [byte].as_slice());
        writers.push((uri, client));
    }
    cluster.kill_all_nodes()?;
    cluster.start_all_nodes()?;
    let (current_uri, _) = writers.pop().context("no writer")?;
    drop(wait_until(TIMEOUT, || write_block(&current_uri, 5))?);
    writers.iter().for_each(|(old_uri, _)| assert_token_ended(old_uri));

    wait_until_detached(&cluster, "db")?;
    for line in ["volume detach db", "volume delete db", "volume create db --size 1MiB", "volume attach db"] {
        run_line(&cluster, line)?;
    }
    assert_token_ended(&current_uri);
    cluster.close();
    Ok(())
}

#[test]
fn keep_volume_for_disconnected_token_until_detach() -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    run_line(&cluster, "snapshot create db first")?;
    let uri = run_line(&cluster, "volume attach db")?;
    drop(write_block(&uri, 1)?);
    wait_until_detached(&cluster, "db")?;
    assert_error(run_line(&cluster, "snapshot rollback db first"), "is attached");
    assert_error(run_line(&cluster, "volume delete db --with-snapshots"), "is attached");
    assert_error(run_line(&cluster, "volume export db db.raw"), "its writer has a token");
    assert!(write_block(&volume.uri, 2).is_err());
    assert_eq!(volume.connect()?.read_at(0, 1)?, [1].as_slice());
    wait_until_detached(&cluster, "db")?;
    run_line(&cluster, "volume detach db")?;
    write_block(&volume.uri, 2)?;
    assert_token_ended(&uri);
    cluster.close();
    Ok(())
}

#[test]
fn supersede_process_with_token_only_attachment() -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    let mut process_client = write_block(&volume.uri, 1)?;
    let shared_uri = run_line(&cluster, "volume attach db --allow-plain-name")?;
    assert_error(write_block(&shared_uri, 2).map(drop), "has the right to write");
    assert_error(run_line(&cluster, "volume attach db"), "a gateway holds");
    process_client.write_at(0, &[1; 4096])?;
    let uri = run_line(&cluster, "volume attach db --force")?;
    assert!(process_client.write_at(0, &[1; 4096]).is_err());
    assert_error(write_block(&volume.uri, 1).map(drop), "was fenced");
    let token_client = write_block(&uri, 2)?;
    assert!(write_block(&volume.uri, 1).is_err());
    drop(token_client);
    wait_until_detached(&cluster, "db")?;
    run_line(&cluster, "volume detach db")?;
    assert_error(write_block(&volume.uri, 1).map(drop), "was fenced");
    cluster.close();
    Ok(())
}

#[test]
fn lift_fence_only_with_unfence() -> Result<()> {
    let cluster = start_with_gateways(2)?;
    let volume = cluster.create_volume("db", MIB)?;
    let _old_client = write_block(&volume.uri, 1)?;
    for line in
        ["volume detach db --force", "volume attach db", "volume detach db", "volume unfence db --gateway gateway-2"]
    {
        run_line(&cluster, line)?;
        assert_error(write_block(&volume.uri, 1).map(drop), "run `tervol volume unfence`");
    }
    assert_error(run_line(&cluster, "volume unfence db --gateway gatewy-1"), "not granted");
    for _ in 0..2 {
        let status: serde_json::Value = serde_json::from_str(&run_line(&cluster, "volume unfence db --json")?)?;
        assert_eq!(status["fenced_gateways"], serde_json::json!([]));
        assert!(status["token"].is_null() && status["reserved_gateway"].is_null(), "status={status}");
    }
    write_block(&volume.uri, 2)?;
    let events = run_line(&cluster, "events --kind attached")?;
    assert!(events.contains("lifted the fence of gateway=gateway-1"), "{events}");
    cluster.close();
    Ok(())
}

#[test]
fn admit_one_connection_for_each_single_connection_token() -> Result<()> {
    let cluster = start_with_gateways(2)?;
    let volume = cluster.create_volume("db", 8 * MIB)?;
    let assert_token_spent = |uri: &str| assert_error(write_block(uri, 9).map(drop), "has had its single connection");
    // `nbdcopy` opens several connections if the export permits that.
    let input_path = cluster.get_scratch_directory().join("in.raw");
    std::fs::write(&input_path, vec![7; 8 << 20])?;
    let uri = run_line(&cluster, "volume attach db --single-connection")?;
    run_command(Command::new("nbdcopy").args(["--threads=4", "--connections=4"]).arg(&input_path).arg(&uri))?;
    assert_token_spent(&uri);
    assert_eq!(volume.connect()?.read_at(0, 1)?, [7].as_slice());

    let source_uri = run_line(&cluster, "volume attach db --single-connection")?;
    let _source = write_block(&source_uri, 1)?;
    let destination_uri = run_line(&cluster, "volume handoff db --to gateway-2")?;
    let mut destination = write_block(&destination_uri, 2)?;
    assert_token_spent(&destination_uri);
    destination.write_at(0, &[3; 4096])?;
    assert!(run_line(&cluster, "volume show db")?.contains("(single connection, used)"));
    cluster.close();
    Ok(())
}

#[test]
fn refuse_reload_of_gateway_with_force_attach() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.set_config_value("gateway-1", "force_attach", true)?;
    cluster.signal_node("gateway-1", rustix::process::Signal::USR2)?;
    wait_for_log(&cluster, "gateway-1", "force_attach=true is no longer supported")?;
    cluster.set_config_value("gateway-1", "force_attach", false)?;
    cluster.signal_node("gateway-1", rustix::process::Signal::USR2)?;
    wait_for_log(&cluster, "gateway-1", "graceful restart completed")?;
    cluster.close();
    Ok(())
}

#[test]
fn end_one_token_at_each_end_of_a_handoff() -> Result<()> {
    let cluster = start_with_gateways(2)?;
    cluster.create_volume("db", MIB)?;
    let source_uri = run_line(&cluster, "volume attach db")?;
    let mut source = write_block(&source_uri, 1)?;
    let cancelled_uri = run_line(&cluster, "volume handoff db --to gateway-2")?;
    assert_eq!(NbdClient::connect(&cancelled_uri)?.read_at(0, 1)?, [1].as_slice());
    run_line(&cluster, "volume handoff db --cancel")?;
    assert_error(run_line(&cluster, "volume handoff db --complete"), "no pending handoff");
    let destination_uri = run_line(&cluster, "volume handoff db --to gateway-2")?;
    assert_eq!(run_line(&cluster, "volume handoff db --to gateway-2")?, destination_uri);
    let mut destination = NbdClient::connect(&destination_uri)?;
    assert_token_ended(&cancelled_uri);
    assert!(write_block(&run_line(&cluster, "volume uri db --gateway gateway-2")?, 9).is_err());
    source.write_at(0, &[2; 4096])?;
    for _ in 0..2 {
        run_line(&cluster, "volume handoff db --complete")?;
    }
    assert!(source.write_at(0, &[3; 4096]).is_err());
    assert_token_ended(&source_uri);
    assert_eq!(destination.read_at(0, 1)?, [2].as_slice());
    destination.write_at(0, &[4; 4096])?;
    cluster.close();
    Ok(())
}

#[test]
fn refuse_grant_removal_while_token_is_required() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.create_volume("db", MIB)?;
    let uri = run_line(&cluster, "volume attach db --token-only")?;
    assert_error(run_line(&cluster, "grant remove gateway-1 *"), "--force");
    write_block(&uri, 1)?;
    cluster.close();
    Ok(())
}
