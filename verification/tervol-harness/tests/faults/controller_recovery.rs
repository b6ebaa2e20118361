//! The controllers' directories are lost under load, and the operator follows `docs/controller-recovery.md`.

use anyhow::{Result, ensure};
use tervol_harness::faults::FaultOptions;
use tervol_harness::wait_until;

use crate::scenario::*;

const CONTROLLERS: [&str; 3] = ["controller-1", "controller-2", "controller-3"];

fn replace_controllers(scenario: &Scenario) -> Result<()> {
    CONTROLLERS.iter().try_for_each(|name| scenario.kill_node(name))?;
    CONTROLLERS.iter().try_for_each(|name| scenario.wipe_node(name))?;
    CONTROLLERS.iter().try_for_each(|name| scenario.start_node(name))
}

/// The survivor precedes a failover, a replaced replica and a new volume. The former primary stays dead.
#[test]
fn recover_from_stale_survivor_without_one_server() -> Result<()> {
    let scenario = Scenario::start(FaultOptions::default())?;
    let snapshot = scenario.create_checked_snapshot(&scenario.volume, "early")?;
    let leader = scenario.find_controller_leader()?;
    let survivor = scenario.get_scratch_directory().join("survivor");
    scenario.kill_node(&leader)?;
    std::fs::rename(scenario.get_node(&leader)?.data_directory, &survivor)?;
    scenario.start_node(&leader)?;
    scenario.kill_node(&scenario.primary)?;
    scenario.wait_for_replacement(&scenario.primary)?;
    let late_volume = scenario.create_volume("late", MIB)?;
    late_volume.fill()?;

    replace_controllers(&scenario)?;
    let server_count = (scenario.list_node_names("server")?.len() - 1).to_string();
    let directory = survivor.to_string_lossy();
    scenario.run_tervol(&["recovery", "start", "--server-count", &server_count, "--from-directory", &directory])?;
    scenario.wait_for_progress()?;
    let suggestion = format!("tervol grant add {GATEWAY} '*'");
    ensure!(scenario.run_tervol(&["recovery", "status"])?.contains(&suggestion), "the grant is not suggested");
    scenario.run_tervol(&["grant", "add", GATEWAY, "*"])?;
    scenario.check_export("db@early", &snapshot)?;
    scenario.run_tervol(&["recovery", "admit", GATEWAY])?;
    late_volume.read_back()?;

    scenario.start_node(&scenario.primary)?;
    let read_status = || scenario.run_tervol(&["recovery", "status"]);
    wait_for_condition("the returned replica is listed", || Ok(read_status()?.contains("obsolete")))?;
    scenario.run_tervol(&["recovery", "discard", "--obsolete"])?;
    ensure!(!read_status()?.contains("obsolete"), "the replica is still listed");
    scenario.finish()
}

#[test]
fn recover_from_servers_and_refuse_returning_controllers() -> Result<()> {
    let scenario = Scenario::start(FaultOptions::default())?;
    let snapshot = scenario.create_checked_snapshot(&scenario.volume, "early")?;
    let deleted_volume = scenario.create_volume("deleted", MIB)?;
    deleted_volume.fill()?;
    wait_until(TIMEOUT, || scenario.run_tervol(&["volume", "delete", "deleted"]))?;
    let has_new_name = |server: &String| scenario.read_log(server).is_ok_and(|log| log.contains("deleted~"));
    let servers = scenario.list_node_names("server")?;
    wait_for_condition("the servers know of the deletion", || {
        Ok(servers.iter().filter(|name| has_new_name(name)).count() >= 3)
    })?;
    CONTROLLERS.iter().try_for_each(|name| scenario.kill_node(name))?;
    CONTROLLERS.iter().try_for_each(|name| scenario.save_node_data(name))?;
    CONTROLLERS.iter().try_for_each(|name| scenario.wipe_node(name))?;
    CONTROLLERS.iter().try_for_each(|name| scenario.start_node(name))?;
    scenario.restart_node(&scenario.backups[1])?;

    let start_arguments = ["recovery", "start", "--server-count", &servers.len().to_string()];
    scenario.run_tervol(&start_arguments)?;
    scenario.check_refusal(&start_arguments, "already recovered")?;
    scenario.wait_for_progress()?;
    scenario.run_tervol(&["grant", "add", GATEWAY, "*"])?;
    let snapshot_name = wait_until(TIMEOUT, || {
        let snapshots: serde_json::Value =
            serde_json::from_str(&scenario.run_tervol(&["snapshot", "list", VOLUME, "--json"])?)?;
        snapshots[0]["name"].as_str().map(str::to_owned).ok_or_else(|| anyhow::anyhow!("no snapshot is listed"))
    })?;
    scenario.check_export(&format!("db@{snapshot_name}"), &snapshot)?;
    scenario.run_tervol(&["volume", "restore", "deleted"])?;
    ensure!(deleted_volume.read_back().is_err(), "a gateway attached a volume before its admission");
    scenario.run_tervol(&["recovery", "admit", GATEWAY])?;
    deleted_volume.read_back()?;
    scenario.check_refusal(&["volume", "create", "late", "--size", "1MiB"], "recovery finish")?;
    scenario.run_tervol(&["recovery", "finish"])?;

    // One old directory is kept out of Raft. Two elect a leader, which the servers ignore.
    let restore_controller = |name| {
        scenario.kill_node(name)?;
        scenario.restore_node_data(name)?;
        scenario.start_node(name)
    };
    restore_controller(CONTROLLERS[0])?;
    scenario.wait_for_log(CONTROLLERS[2], "refusing a controller of another founding")?;
    scenario.create_volume("late", MIB)?;
    restore_controller(CONTROLLERS[1])?;
    wait_until(TIMEOUT, || scenario.check_refusal(&["volume", "protect", VOLUME], "newer state"))?;
    scenario.wait_for_progress()?;

    replace_controllers(&scenario)?;
    scenario.run_tervol(&start_arguments)?;
    scenario.run_tervol(&["grant", "add", GATEWAY, "*"])?;
    scenario.wait_until_healthy("late", TIMEOUT)?;
    scenario.finish()
}
