//! Planned operations on a cluster with six volumes under load. Each test prints the guests' longest stall.

mod gateway_restart;
mod server_groups;

use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::Value;
use tervol_harness::faults::{EventKind, FaultOptions};
use tervol_harness::{CheckedVolume, Load, LoadOptions};

use crate::scenario::*;

struct LoadedCluster {
    load: Load,
    volumes: Vec<CheckedVolume>,
    first_event: u64,
    scenario: Scenario,
}

impl LoadedCluster {
    fn start(server_count: usize) -> Result<Self> {
        Self::start_with_options(FaultOptions { server_count, ..FaultOptions::default() })
    }

    fn start_with_options(options: FaultOptions) -> Result<Self> {
        let replacement_delay = Duration::from_secs(600);
        let scenario = Scenario::start(FaultOptions { replacement_delay, ..options })?;
        let create_volume = |index| scenario.create_volume(&format!("extra-{index}"), 32 * MIB);
        let volumes = (0..5).map(create_volume).collect::<Result<Vec<_>>>()?;
        let options =
            LoadOptions { requests_per_second: Some(500.0), drain_timeout: TIMEOUT, ..LoadOptions::create_mixed() };
        let load = Load::start(&volumes, options)?;
        load.wait_for_progress(100, TIMEOUT)?;
        Ok(Self { load, volumes, first_event: scenario.mark_events()?, scenario })
    }

    fn run_server_command(&self, command: &str, server: &str) -> Result<String> {
        self.scenario.run_tervol(&["server", command, server])
    }

    /// Returns `field` of each server, in name order.
    fn list_counts(&self, field: &str) -> Result<Vec<u64>> {
        let servers: Vec<Value> = serde_json::from_str(&self.scenario.run_tervol(&["server", "list", "--json"])?)?;
        servers.iter().map(|server| server[field].as_u64().context("the field is a count")).collect()
    }

    fn count_events(&self, kind: EventKind) -> Result<usize> {
        Ok(self.scenario.find_events(self.first_event, kind, None)?.len())
    }

    fn finish(self, operation: &str) -> Result<()> {
        self.load.wait_for_progress(100, TIMEOUT)?;
        let report = self.load.stop();
        eprintln!("{operation}: longest_stall={:?}", report.compute_longest_stall());
        report.check_no_wrong_blocks()?;
        report.check_no_errors()?;
        for volume in &self.volumes {
            self.scenario.wait_until_healthy(&volume.name, TIMEOUT)?;
            volume.read_back()?;
            self.scenario.run_tervol(&["volume", "verify", &volume.name])?;
        }
        self.scenario.finish()
    }
}

#[test]
fn drain_server_across_controller_leader_change() -> Result<()> {
    let cluster = LoadedCluster::start(4)?;
    let (scenario, server) = (&cluster.scenario, cluster.scenario.primary.as_str());
    let replica_count = scenario.list_volume_statuses()?.iter().filter(|status| status.is_in_sync_on(server)).count();
    scenario.limit_rebuild_rate(Some(STALLED_REBUILD_RATE))?;
    std::thread::scope(|scope| -> Result<()> {
        let drain = scope.spawn(|| scenario.run_tervol(&["server", "drain", server]));
        wait_for_condition("a move has started", || Ok(cluster.count_events(EventKind::SessionStarted)? > 0))?;
        scenario.restart_node(&scenario.find_controller_leader()?)?;
        scenario.limit_rebuild_rate(None)?;
        drain.join().expect("the thread does not panic").map(drop)
    })?;
    assert!(scenario.list_volume_statuses()?.iter().all(|status| status.is_healthy_without(server)));
    // Only an eviction can take a set below three members.
    assert_eq!(cluster.count_events(EventKind::Retirement)?, replica_count);
    assert_eq!(cluster.count_events(EventKind::Eviction)?, 0);
    scenario.kill_node(server)?;
    cluster.run_server_command("remove", server)?;
    assert_eq!(cluster.list_counts("replica_count")?, [6, 6, 6]);
    cluster.finish("drain")
}

#[test]
fn rebalance_onto_added_servers() -> Result<()> {
    let cluster = LoadedCluster::start(3)?;
    let error = cluster.run_server_command("drain", "server-1").expect_err("no server can take the replicas");
    assert!(format!("{error:#}").contains("3 already hold a replica"), "error={error:#}");
    cluster.run_server_command("uncordon", "server-1")?;

    let directory = cluster.scenario.get_cluster_directory();
    let directory = directory.to_str().context("the directory is UTF-8")?;
    cluster.scenario.run_tervol(&["cluster", "up", "--directory", directory, "--servers", "7"])?;
    cluster.run_server_command("cordon", "server-7")?;
    cluster.scenario.run_tervol(&["rebalance"])?;
    assert_eq!(cluster.list_counts("replica_count")?, [3, 3, 3, 3, 3, 3, 0]);
    assert!(cluster.list_counts("primary_count")?.iter().all(|count| *count <= 2));
    assert_eq!(cluster.count_events(EventKind::Eviction)?, 0);
    cluster.finish("rebalance")
}

#[test]
fn remove_dead_server_without_waiting_for_replacement_delay() -> Result<()> {
    let cluster = LoadedCluster::start(4)?;
    let server = cluster.scenario.primary.as_str();
    let error = cluster.run_server_command("remove", server).expect_err("the server is online");
    assert!(format!("{error:#}").contains("drain it first"), "error={error:#}");
    cluster.scenario.kill_node(server)?;
    cluster.scenario.wait_for_failover(server)?;
    cluster.run_server_command("remove", server)?;
    assert_eq!(cluster.list_counts("replica_count")?, [6, 6, 6]);
    cluster.finish("removal")
}

fn wait_for_controllers(scenario: &Scenario) -> Result<()> {
    wait_for_condition("all controllers have caught up", || {
        let status: Value = serde_json::from_str(&scenario.run_tervol(&["status", "--json"])?)?;
        let controllers = status["controllers"].as_array().context("the status lists controllers")?;
        Ok(controllers.iter().all(|member| member["is_reachable"] == true && member["is_caught_up"] == true))
    })
}

#[test]
fn replace_every_controller() -> Result<()> {
    let cluster = LoadedCluster::start(3)?;
    for controller in cluster.scenario.list_node_names("controller")? {
        cluster.scenario.kill_node(&controller)?;
        cluster.scenario.wipe_node(&controller)?;
        // The status must not show the earlier process.
        std::thread::sleep(OBSERVATION_DURATION);
        cluster.scenario.start_node(&controller)?;
        wait_for_controllers(&cluster.scenario)?;
    }
    cluster.finish("controller replacement")
}

#[test]
fn restart_every_node_in_turn() -> Result<()> {
    check_rolling_restart(FaultOptions::default())
}

#[test]
fn restart_every_node_in_turn_without_backlog() -> Result<()> {
    check_rolling_restart(FaultOptions::without_backlog())
}

fn check_rolling_restart(options: FaultOptions) -> Result<()> {
    let absence_event = options.get_absence_event();
    let cluster = LoadedCluster::start_with_options(options)?;
    let scenario = &cluster.scenario;
    for (index, server) in scenario.list_node_names("server")?.iter().enumerate() {
        cluster.run_server_command("maintenance", server)?;
        assert_eq!(cluster.list_counts("primary_count")?[index], 0);
        scenario.kill_node(server)?;
        // Every second server stays away until its absence is logged.
        if index % 2 == 1 {
            scenario.wait_for_event(cluster.first_event, absence_event, server)?;
        }
        scenario.start_node(server)?;
        cluster.run_server_command("activate", server)?;
    }
    for controller in scenario.list_node_names("controller")? {
        scenario.restart_node(&controller)?;
        wait_for_controllers(scenario)?;
    }
    gateway_restart::restart_gracefully(scenario)?;
    let elections = scenario.find_events(cluster.first_event, EventKind::ElectionStarted, None)?;
    assert!(elections.iter().all(|event| event.detail.contains("handover")), "elections={elections:?}");
    assert_eq!(cluster.count_events(EventKind::LearnerPlaced)?, 0);
    assert_eq!(cluster.count_events(EventKind::Eviction)? > 0, absence_event == EventKind::Eviction);
    cluster.finish("rolling restart")
}

/// Starts `server restart` with a program that only reports its run, and returns once that has run.
fn start_restart(
    scenario: &Scenario,
    server: &str,
    prepare: impl FnOnce() -> Result<()>,
) -> Result<std::process::Child> {
    let marker_path = scenario.get_scratch_directory().join("restart-requested");
    let mut command = scenario.create_tervol_command();
    let restart = command.args(["server", "restart", "--server", server, "--", "touch"]).arg(&marker_path).spawn()?;
    prepare()?;
    wait_for_condition("the program has run", || Ok(marker_path.exists()))?;
    Ok(restart)
}

fn get_server_details(scenario: &Scenario, server: &str) -> Result<serde_json::Value> {
    Ok(serde_json::from_str(&scenario.run_tervol(&["server", "show", server, "--json"])?)?)
}

#[test]
fn keep_maintenance_and_await_replacement_of_replica_lost_in_restart() -> Result<()> {
    // Only a lost replica needs a replacement, and the order of two events decides that. A failed check is never repeated.
    for _ in 0..10 {
        if check_restart_on_new_disk_in_maintenance()? {
            return Ok(());
        }
    }
    anyhow::bail!("the replica was always rebuilt in place")
}

/// Returns whether the server has lost its replica.
fn check_restart_on_new_disk_in_maintenance() -> Result<bool> {
    let mut scenario = Scenario::start(FaultOptions { server_count: 3, ..FaultOptions::default() })?;
    scenario.stop_load()?.check_no_errors()?;
    let server = &scenario.backups[0];
    // The new disk must have another boot generation.
    scenario.kill_node(server)?;
    scenario.start_node(server)?;
    wait_for_condition("the server has caught up", || {
        let details = get_server_details(&scenario, server)?;
        Ok(details["boot_generation"] == 2 && details["lagging_volumes"] == serde_json::json!([]))
    })?;
    scenario.run_tervol(&["server", "maintenance", server])?;
    let mut restart = start_restart(&scenario, server, || Ok(()))?;
    scenario.kill_node(server)?;
    scenario.wipe_node(server)?;
    scenario.start_node(server)?;
    // If the eviction precedes the registration of the new disk, the replica stays as a learner, and is rebuilt in place.
    let mut is_lost = false;
    wait_for_condition("the server has lost or rebuilt its replica", || {
        let details = get_server_details(&scenario, server)?;
        is_lost = details["replica_count"] == 0;
        Ok(is_lost || details["boot_generation"] == 1 && scenario.get_status()?.health == tervol_api::Health::Healthy)
    })?;
    if is_lost {
        // No server can take the replacement during the maintenance.
        std::thread::sleep(Duration::from_secs(2));
        assert!(restart.try_wait()?.is_none());
    }
    assert_eq!(get_server_details(&scenario, server)?["mode"], "maintenance");
    wait_for_condition("the command has ended", || {
        scenario.run_tervol(&["server", "activate", server])?;
        Ok(restart.try_wait()?.is_some())
    })?;
    assert!(restart.wait()?.success());
    Ok(is_lost)
}

#[test]
fn keep_mode_that_another_command_sets_during_restart() -> Result<()> {
    let mut scenario = Scenario::start(FaultOptions { server_count: 3, ..FaultOptions::default() })?;
    scenario.stop_load()?.check_no_errors()?;
    let server = &scenario.backups[0];
    let mut restart = start_restart(&scenario, server, || Ok(()))?;
    scenario.run_tervol(&["server", "cordon", server])?;
    scenario.kill_node(server)?;
    scenario.start_node(server)?;
    wait_for_condition("the command has ended", || Ok(restart.try_wait()?.is_some()))?;
    assert!(restart.wait()?.success());
    assert_eq!(get_server_details(&scenario, server)?["mode"], "cordoned");
    Ok(())
}

#[test]
fn notice_restart_on_new_disk_with_same_boot_generation() -> Result<()> {
    let mut scenario = Scenario::start(FaultOptions { server_count: 3, ..FaultOptions::default() })?;
    scenario.stop_load()?.check_no_errors()?;
    let server = &scenario.backups[0];
    let mut restart = start_restart(&scenario, server, || Ok(()))?;
    scenario.kill_node(server)?;
    scenario.wipe_node(server)?;
    scenario.start_node(server)?;
    wait_for_condition("the command has ended", || Ok(restart.try_wait()?.is_some()))?;
    assert!(restart.wait()?.success());
    assert_eq!(get_server_details(&scenario, server)?["boot_generation"], 1);
    Ok(())
}

#[test]
fn await_restart_of_server_that_has_crashed_before_the_program_ran() -> Result<()> {
    let mut scenario = Scenario::start(FaultOptions { server_count: 3, ..FaultOptions::default() })?;
    scenario.stop_load()?.check_no_errors()?;
    let (server, other) = (&scenario.backups[0], &scenario.backups[1]);
    // The server that has entered maintenance first keeps the other from being safe to stop.
    scenario.run_tervol(&["server", "maintenance", other])?;
    let mut restart =
        start_restart(&scenario, server, || {
            wait_for_condition("the command waits", || {
                Ok(get_server_details(&scenario, server)?["mode"] == "maintenance")
            })?;
            scenario.kill_node(server)?;
            scenario.start_node(server)?;
            wait_for_condition("the server is back", || {
                Ok(get_server_details(&scenario, server)?["boot_generation"] == 2)
            })?;
            scenario.run_tervol(&["server", "activate", other]).map(drop)
        })?;
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(get_server_details(&scenario, server)?["mode"], "maintenance");
    scenario.kill_node(server)?;
    scenario.start_node(server)?;
    assert!(restart.wait()?.success());
    Ok(())
}

#[test]
fn restart_each_host_under_load_and_stop_at_a_failure() -> Result<()> {
    let mut scenario = Scenario::start(FaultOptions { server_count: 3, ..FaultOptions::default() })?;
    scenario.check_refusal(&["server", "restart", "--rack", "unknown", "--", "true"], "no server has")?;
    for server in scenario.list_node_names("server")? {
        let status: serde_json::Value =
            serde_json::from_str(&scenario.run_tervol(&["server", "show", &server, "--json"])?)?;
        let pid = scenario.find_running_pid(&server)?.expect("the server runs").as_raw_nonzero();
        let script = format!("test \"$TERVOL_SERVERS\" = {server} && kill {pid}");
        let host = status["host"].as_str().expect("a server has a host");
        let arguments = ["server", "restart", "--host", host, "--", "sh", "-c", &script];
        let mut restart = scenario.create_tervol_command().args(arguments).spawn()?;
        wait_for_condition("the server has exited", || Ok(scenario.find_running_pid(&server)?.is_none()))?;
        assert!(restart.try_wait()?.is_none());
        scenario.start_node(&server)?;
        assert!(restart.wait()?.success());
        assert_eq!(scenario.get_status()?.list_in_sync_servers().len(), 3);
        assert!(scenario.get_status()?.is_verified_on(&server));
    }
    scenario.check_refusal(&["server", "restart", "--server", "server-1", "--", "false"], "stay in maintenance")?;
    let arguments = ["server", "restart", "--server", "server-2", "--step-timeout", "1s", "--", "true"];
    scenario.check_refusal(&arguments, "no server was restarted")?;
    scenario.stop_load()?.check_no_errors()?;
    scenario.volume.read_back().map(drop)
}
