//! Who may write on the source of a handoff whose destination has only read.

use std::io::Write;

use anyhow::{Context, Result, ensure};
use tervol_harness::process::run_command;
use tervol_harness::wait_until;
use tervol_nbd::client::NbdClient;

use super::gateway_restarts::{connect_reader, write_from_other_process};
use crate::support::*;

#[test]
fn refuse_new_writer_on_source_while_destination_has_a_writer() -> Result<()> {
    let cluster = start_with_gateways(2)?;
    let volume = cluster.create_volume("db", MIB)?;
    let mut source = start_qemu_writer(&cluster, "--qemu")?;
    run_line(&cluster, "volume handoff db --to gateway-2")?;
    let _destination = NbdClient::connect(&run_line(&cluster, "volume uri db --gateway gateway-2")?)?;
    // The new attachment has the current config, and the source's own guest may still reconnect.
    cluster.restart_node("gateway-1")?;
    let _reader = connect_reader(&volume.uri)?;
    source.stdin.take().context("no stdin")?.write_all(b"write 0 4k\n")?;
    ensure!(source.wait()?.success(), "the source's guest has failed");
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
    assert_error(write_from_other_process(&volume.uri), "no controller answered");
    cluster.close();
    Ok(())
}

#[test]
fn readmit_tls_writer_after_restart_of_source_gateway_during_handoff() -> Result<()> {
    let cluster = start_with_gateways(2)?;
    let volume = cluster.create_volume("db", MIB)?;
    let mut source = start_qemu_writer(&cluster, "--tls --qemu")?;
    let arguments = run_line(&cluster, "volume uri db --with-token --tls --qemu")?;
    let mut destination = NbdClient::connect(&run_line(&cluster, "volume handoff db --to gateway-2")?)?;
    cluster.restart_node("gateway-1")?;
    // Its detach must not complete the handoff.
    assert_error(
        wait_until(TIMEOUT, || volume.connect()).and_then(|_| write_from_other_process(&volume.uri)),
        "Permission denied",
    );
    wait_until_detached(&cluster, "db")?;
    source.stdin.take().context("no stdin")?.write_all(b"write -P 7 0 4k\n")?;
    ensure!(source.wait()?.success(), "the source's guest has failed");
    assert_eq!(destination.read_at(0, 1)?, [7].as_slice());
    destination.write_at(0, &[8])?;
    let mut command = cluster.get_network().create_command("qemu-io");
    assert_error(run_command(command.args(arguments.split(' ')).args(["-c", "write 0 4k"])), "has ended");
    cluster.close();
    Ok(())
}
