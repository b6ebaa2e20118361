//! Who may write on the source of a handoff whose destination has only read.

use std::io::{Read, Write};
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use tervol_harness::known_issue::expect_known_failure;
use tervol_harness::process::{ChildGuard, run_command};
use tervol_harness::wait_until;
use tervol_nbd::client::NbdClient;

use super::gateway_restarts::{connect_reader, write_from_other_process};
use crate::support::*;

#[test]
fn refuse_new_writer_on_source_while_destination_has_a_writer() -> Result<()> {
    let cluster = start_with_gateways(2)?;
    let volume = cluster.create_volume("db", MIB)?;
    let _lost_writer = volume.connect()?;
    run_line(&cluster, "volume handoff db --to gateway-2")?;
    let _destination = NbdClient::connect(&run_line(&cluster, "volume uri db --gateway gateway-2")?)?;
    // The new attachment has the current config, and the source's own guest may still reconnect.
    cluster.restart_node("gateway-1")?;
    let _reader = connect_reader(&volume.uri)?;
    volume.connect()?.write_at(0, &[1])?;
    wait_until(TIMEOUT, || {
        ensure!(!show_volume(&cluster, "db")?["attachment"]["writer"].is_string(), "the source has a writer");
        Ok(())
    })?;
    assert_error(write_from_other_process(&volume.uri), "Permission denied");
    run_line(&cluster, "volume handoff db --cancel")?;
    wait_until(TIMEOUT, || write_from_other_process(&volume.uri))?;
    cluster.close();
    Ok(())
}

#[test]
fn refuse_writer_on_destination_until_controllers_have_recorded_it() -> Result<()> {
    let cluster = start_with_gateways(2)?;
    let _source = cluster.create_volume("db", MIB)?.connect()?;
    run_line(&cluster, "volume handoff db --to gateway-2")?;
    let uri = run_line(&cluster, "volume uri db --gateway gateway-2")?;
    let mut reader = connect_reader(&uri)?;
    reader.read_at(0, 1)?;
    cluster.list_node_names("controller")?.iter().try_for_each(|name| cluster.kill_node(name))?;
    assert_error(NbdClient::connect(&uri).map(drop).map_err(Into::into), "no controller answered");
    cluster.close();
    Ok(())
}

#[test]
fn refuse_new_writer_on_source_that_is_partitioned_from_controllers() -> Result<()> {
    let cluster = start_with_gateways(2)?;
    let volume = cluster.create_volume("db", MIB)?;
    let _reader = connect_reader(&volume.uri)?;
    cluster.partition_nodes(&["gateway-1"], &cluster.list_node_names("controller")?)?;
    run_line(&cluster, "volume handoff db --to gateway-2")?;
    let _destination = NbdClient::connect(&run_line(&cluster, "volume uri db --gateway gateway-2")?)?;
    // It returns only after the primary has a later config than that of the destination's writer.
    run_line(&cluster, "snapshot create db first")?;
    assert_error(write_from_other_process(&volume.uri), "Permission denied");
    cluster.close();
    Ok(())
}

#[test]
fn refuse_successor_of_killed_tls_source_until_cancellation() -> Result<()> {
    let cluster = start_with_gateways(2)?;
    cluster.create_volume("db", MIB)?;
    let source = start_qemu_writer(&cluster, "--tls --qemu")?;
    let arguments = run_line(&cluster, "volume uri db --tls --qemu")?;
    run_line(&cluster, "volume handoff db --to gateway-2")?;
    let _destination = NbdClient::connect(&run_line(&cluster, "volume uri db --gateway gateway-2")?)?;
    // It returns only after the primary has a later config than that of the destination's writer.
    run_line(&cluster, "snapshot create db first")?;
    drop(source);
    let write_block = || {
        run_command(
            cluster.get_network().create_command("qemu-io").args(arguments.split(' ')).args(["-c", "write 0 4k"]),
        )
    };
    assert_error(write_block(), "may be a second guest");
    run_line(&cluster, "volume handoff db --cancel")?;
    wait_until(TIMEOUT, write_block)?;
    cluster.close();
    Ok(())
}

/// A fix must still refuse a second process after this restart, if the guest has migrated.
#[test]
fn readmit_tls_writer_after_restart_of_source_gateway_during_handoff() -> Result<()> {
    let cluster = start_with_gateways(2)?;
    cluster.create_volume("db", MIB)?;
    let arguments = run_line(&cluster, "volume uri db --tls --qemu")? + ",file.reconnect-delay=8";
    let mut command = cluster.get_network().create_command("qemu-io");
    let mut source =
        ChildGuard::spawn(command.args(arguments.split(' ')).stdin(Stdio::piped()).stdout(Stdio::piped()))?;
    let mut stdout = source.stdout.take().context("no stdout")?;
    // The first prompt follows the handshake.
    stdout.read_exact(&mut [0])?;
    run_line(&cluster, "volume handoff db --to gateway-2")?;
    let _destination = NbdClient::connect(&run_line(&cluster, "volume uri db --gateway gateway-2")?)?;
    cluster.restart_node("gateway-1")?;
    source.stdin.take().context("no stdin")?.write_all(b"write 0 4k\n")?;
    wait_until(TIMEOUT, || source.try_wait()?.context("the write is pending"))?;
    let output = std::io::read_to_string(stdout)?;
    expect_known_failure("Input/output error", || {
        ensure!(output.contains("wrote 4096"), "output={output:?}");
        Ok(())
    })?;
    cluster.close();
    Ok(())
}
