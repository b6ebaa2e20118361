//! Faults while the shards of a volume are saturated, and transfer threads run their connections.

use anyhow::Result;
use tervol_harness::faults::{DiskFault, EventKind, FaultOptions};
use tervol_harness::{LoadOptions, wait_until};

use crate::scenario::*;

/// A process has a spare core for a transfer thread from this count on.
const MIN_TRANSFER_CORE_COUNT: usize = 4;

/// A low `saturation_iops` saturates the shards whatever the machine's speed is.
fn start_saturated_cluster(cluster: FaultOptions) -> Result<Scenario> {
    let load = LoadOptions { requests_per_second: Some(2000.0), ..Setup::default().load };
    let mut scenario = Scenario::start(Setup { cluster, load, ..Setup::default() })?;
    scenario.stop_load()?.check_no_errors()?;
    for node in scenario.list_nodes()?.iter().filter(|node| node.role != "controller") {
        scenario.set_config_value(&node.name, "saturation_iops", 50)?;
        // Leaves the cores to other tests.
        scenario.set_config_value(&node.name, "poll_duration", "20us")?;
        scenario.restart_node(&node.name)?;
        scenario.wait_for_health()?;
    }
    wait_until(TIMEOUT, || scenario.volume.connect().map(drop))?;
    scenario.start_load()?;
    Ok(scenario)
}

/// Returns the primary and the backups, once the connections of all three run on transfer threads.
fn wait_for_saturation(scenario: &Scenario) -> Result<(String, Vec<String>)> {
    let status = scenario.wait_for_health()?;
    let primary = status.primary.clone().expect("a healthy volume has a primary");
    let has_spare_core = std::thread::available_parallelism()?.get() >= MIN_TRANSFER_CORE_COUNT;
    let mut members = status.list_in_sync_servers();
    for server in &members {
        // Those to the gateway and both backups, or that to the primary.
        let connection_count = if *server == primary { 3 } else { 1 };
        scenario.wait_for_counter(server, "saturated_shards", 1)?;
        scenario.wait_for_counter(server, "transfer_connections", connection_count * u64::from(has_spare_core))?;
    }
    members.retain(|server| *server != primary);
    Ok((primary, members))
}

/// Also checks that the shards take their connections back once the load has ended.
fn finish_scenario(mut scenario: Scenario) -> Result<()> {
    wait_for_saturation(&scenario)?;
    scenario.stop_load()?.check_no_errors()?;
    wait_for_condition("no shard is saturated, and no connection is on a transfer thread", || {
        Ok(scenario.sum_counter("saturated_shards")? + scenario.sum_counter("transfer_connections")? == 0)
    })?;
    scenario.start_load()?;
    scenario.finish()
}

#[test]
fn lose_the_power_of_a_saturated_primary_and_rebuild_a_backup() -> Result<()> {
    let scenario = start_saturated_cluster(FaultOptions { has_faulty_disks: true, ..FaultOptions::default() })?;
    let (primary, _) = wait_for_saturation(&scenario)?;
    scenario.cut_power(&[&primary], 1)?;
    scenario.wait_for_failover(&primary)?;
    scenario.wait_for_progress()?;
    scenario.start_node(&primary)?;

    let (primary, _) = wait_for_saturation(&scenario)?;
    scenario.get_disk(&primary).inject_fault(DiskFault::Hang);
    scenario.wait_for_failover(&primary)?;
    scenario.get_disk(&primary).clear_faults();

    let (_, backups) = wait_for_saturation(&scenario)?;
    scenario.kill_node(&backups[0])?;
    scenario.wait_for_replacement(&backups[0])?;
    finish_scenario(scenario)
}

#[test]
fn pause_and_isolate_a_saturated_primary() -> Result<()> {
    let scenario = start_saturated_cluster(FaultOptions::default())?;
    let (primary, _) = wait_for_saturation(&scenario)?;
    scenario.pause_node(&primary)?;
    scenario.wait_for_failover(&primary)?;
    scenario.wait_for_progress()?;
    // Its transfer threads still hold requests of the old epoch.
    scenario.resume_node(&primary)?;

    let (primary, backups) = wait_for_saturation(&scenario)?;
    let mark = scenario.mark_events()?;
    // The gateway still reaches it, and it must confirm nothing.
    scenario.partition_nodes(&[&primary], &backups)?;
    wait_for_condition("an election has started", || {
        Ok(!scenario.find_events(mark, EventKind::ElectionStarted, None)?.is_empty())
    })?;
    scenario.wait_for_progress()?;
    scenario.heal_partitions()?;
    finish_scenario(scenario)
}
