//! What a restarted gateway knows about the clients of its previous process.

use std::process::Command;

use anyhow::Result;
use tervol_harness::process::run_command;
use tervol_harness::{LocalCluster, wait_until};
use tervol_nbd::client::NbdClient;

use crate::support::*;

fn write_from_other_process(uri: &str) -> Result<String> {
    run_command(Command::new("qemu-io").args(["-f", "raw", uri, "-c", "write -P 2 0 4k"]))
}

fn connect_reader(uri: &str) -> Result<NbdClient> {
    wait_until(TIMEOUT, || Ok(NbdClient::connect(&uri.replace("/db?", "/db+read-only?"))?))
}

/// This process becomes the writer of `db` while the controllers are down, and the gateway crashes. Returns the volume's URI.
fn crash_gateway_with_unrecorded_writer(cluster: &LocalCluster) -> Result<String> {
    let volume = cluster.create_volume("db", MIB)?;
    // The reader holds the attachment, so the writer needs no controller.
    let mut reader = connect_reader(&volume.uri)?;
    reader.read_at(0, 4096)?;
    cluster.list_node_names("controller")?.iter().try_for_each(|name| cluster.kill_node(name))?;
    let mut writer = volume.connect()?;
    writer.write_at(0, &[1; 4096])?;
    cluster.kill_node("gateway-1")?;
    Ok(volume.uri)
}

#[test]
fn readmit_unrecorded_writer_after_two_gateway_crashes() -> Result<()> {
    let cluster = start_cluster()?;
    let uri = crash_gateway_with_unrecorded_writer(&cluster)?;
    cluster.start_node("gateway-1")?;
    cluster.kill_node("gateway-1")?;
    cluster.start_all_nodes()?;
    connect_reader(&uri)?;
    assert_error(write_from_other_process(&uri), "Permission denied");
    NbdClient::connect(&uri)?.write_at(0, &[3; 4096])?;
    wait_until_detached(&cluster, "db")?;
    write_from_other_process(&uri)?;
    cluster.close();
    Ok(())
}

#[test]
fn discard_saved_writer_after_forced_detach() -> Result<()> {
    let cluster = start_cluster()?;
    let uri = crash_gateway_with_unrecorded_writer(&cluster)?;
    cluster.list_node_names("controller")?.iter().try_for_each(|name| cluster.start_node(name))?;
    wait_until(TIMEOUT, || run_line(&cluster, "volume detach db --force"))?;
    run_line(&cluster, "volume attach db --gateway gateway-1")?;
    cluster.start_all_nodes()?;
    let _reader = connect_reader(&uri)?;
    write_from_other_process(&uri)?;
    cluster.close();
    Ok(())
}

fn replace_snapshot(cluster: &LocalCluster) -> Result<()> {
    run_line(cluster, "snapshot delete db nightly")?;
    run_line(cluster, "snapshot create db nightly").map(drop)
}

#[test]
fn refuse_replaced_snapshot_only_to_process_that_lost_its_connection() -> Result<()> {
    let cluster = start_cluster()?;
    let uri = cluster.create_volume("db", MIB)?.uri.replace("/db?", "/db@nightly?");
    let read_snapshot = || -> Result<NbdClient> {
        let mut reader = NbdClient::connect(&uri)?;
        reader.read_at(0, 1)?;
        Ok(reader)
    };
    run_line(&cluster, "snapshot create db nightly")?;
    let _lost_reader = read_snapshot()?;
    cluster.restart_node("gateway-1")?;
    let reader = wait_until(TIMEOUT, read_snapshot)?;
    cluster.signal_node("gateway-1", rustix::process::Signal::USR2)?;
    wait_for_log(&cluster, "gateway-1", "graceful restart completed")?;
    drop(reader);
    replace_snapshot(&cluster)?;

    let _lost_reader = read_snapshot()?;
    cluster.signal_node("gateway-1", rustix::process::Signal::TERM)?;
    wait_until(TIMEOUT, || {
        anyhow::ensure!(cluster.find_running_pid("gateway-1")?.is_none(), "the gateway is running");
        Ok(())
    })?;
    replace_snapshot(&cluster)?;
    cluster.start_node("gateway-1")?;
    wait_until(TIMEOUT, || cluster.connect_export("db@nightly"))?;
    assert_error(read_snapshot().map(drop), "was replaced");
    cluster.close();
    Ok(())
}
