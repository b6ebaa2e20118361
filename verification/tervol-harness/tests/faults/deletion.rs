//! A volume is deleted during its rebuild or with a replica down, while another one is under load.

use anyhow::{Result, ensure};
use tervol_harness::faults::FaultOptions;
use tervol_harness::{CheckedVolume, wait_until};

use crate::scenario::*;

const DELETED_VOLUME: &str = "deleted";
const DELETED_BYTES: u64 = 32 * MIB;

/// With three servers, each holds a replica of both volumes.
fn start_scenario() -> Result<Scenario> {
    let scenario = Scenario::start(FaultOptions { server_count: 3, ..FaultOptions::default() })?;
    scenario.create_volume(DELETED_VOLUME, DELETED_BYTES)?.fill()?;
    scenario.wait_until_healthy(DELETED_VOLUME, TIMEOUT)?;
    Ok(scenario)
}

fn delete_volume(scenario: &Scenario) -> Result<()> {
    // The gateway detaches shortly after the last connection has closed.
    wait_until(TIMEOUT, || scenario.run_tervol(&["volume", "delete", DELETED_VOLUME, "--purge"])).map(drop)
}

/// Every server frees the replica, and a new volume with the same name has none of its data.
fn check_cleanup(scenario: Scenario) -> Result<()> {
    scenario.wait_for_health()?;
    for server in scenario.list_node_names("server")? {
        wait_until(TIMEOUT, || {
            let paths = scenario.list_files(&server, "replica.")?;
            let mut replica_ids: Vec<_> =
                paths.iter().map(|path| path.file_name()?.to_str()?.split('.').nth(1)).collect();
            replica_ids.dedup();
            ensure!(replica_ids.len() == 1, "server={server} has the files {paths:?}");
            Ok(())
        })?;
    }
    let volume: CheckedVolume = scenario.create_volume(DELETED_VOLUME, DELETED_BYTES)?;
    volume.read_back()?;
    scenario.finish()
}

#[test]
fn delete_volume_during_rebuild() -> Result<()> {
    let scenario = start_scenario()?;
    let learner = &scenario.backups[1];
    scenario.limit_rebuild_rate(Some(STALLED_REBUILD_RATE))?;
    scenario.kill_node(learner)?;
    scenario.wipe_node(learner)?;
    scenario.start_node(learner)?;
    scenario.wait_for_status(DELETED_VOLUME, TIMEOUT, |status| {
        status.rebuilds.iter().any(|rebuild| rebuild.state.transferred_bytes > 0)
    })?;
    delete_volume(&scenario)?;

    // The other volume needs the only slot for its next session.
    scenario.run_tervol(&[
        "rebuild",
        "limits",
        "--target-slots",
        "1",
        "--source-slots",
        "1",
        "--max-rate",
        "unlimited",
    ])?;
    scenario.restart_node(learner)?;
    check_cleanup(scenario)
}

#[test]
fn delete_volume_with_replica_down() -> Result<()> {
    let scenario = start_scenario()?;
    scenario.kill_node(&scenario.backups[1])?;
    delete_volume(&scenario)?;
    scenario.wait_for_progress()?;
    scenario.start_node(&scenario.backups[1])?;
    check_cleanup(scenario)
}
