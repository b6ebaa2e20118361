//! The second backup is away, and stays a member. The primary and the pinned first backup keep what it misses on their disks.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::Duration;

use anyhow::{Context, Result};
use tervol_harness::faults::{EventKind, FaultOptions};

use crate::scenario::*;

/// Without a spare, no rebuild races with the return of the absent member.
fn build_options() -> FaultOptions {
    FaultOptions { server_count: 3, replacement_delay: Duration::from_secs(600), ..FaultOptions::default() }
}

/// The limit of a backlog is at least 64 MiB, which this load reaches only after minutes.
fn start_scenario(cluster: FaultOptions) -> Result<Scenario> {
    let mut setup = Setup { cluster, checked_bytes: 8 * MIB, extra_bytes: 8 * MIB, ..Setup::default() };
    setup.load.requests_per_second = Some(20.0);
    Scenario::start(setup)
}

/// Writes more than any backup could have missed and still rejoin from memory.
fn write_missed_extent(scenario: &mut Scenario, seed: u64) -> Result<()> {
    scenario.write_extent(scenario.volume.size_bytes, generate_data(seed, 6 * MIB))
}

fn wait_for_backlogs(scenario: &mut Scenario) -> Result<()> {
    write_missed_extent(scenario, 1)?;
    for server in [&scenario.primary, &scenario.backups[0]] {
        scenario.wait_for_counter(server, "backlog_bytes_written", 4 * MIB)?;
    }
    Ok(())
}

fn start_absence(options: FaultOptions) -> Result<Scenario> {
    let mut scenario = start_scenario(options)?;
    scenario.kill_node(&scenario.backups[1])?;
    wait_for_backlogs(&mut scenario).map(|()| scenario)
}

/// Starts the absent member, and expects it to replay the backlog of `source`.
fn replay_backlog(scenario: &Scenario, source: &str) -> Result<()> {
    scenario.start_node(&scenario.backups[1])?;
    scenario.wait_for_counter(source, "backlog_bytes_read", 4 * MIB)?;
    scenario.wait_for_progress()
}

fn finish_without_eviction(scenario: Scenario) -> Result<()> {
    scenario.wait_for_health()?;
    for kind in [EventKind::Eviction, EventKind::SessionStarted] {
        assert_eq!(scenario.find_events(0, kind, None)?.len(), 0, "kind={kind:?}");
    }
    scenario.finish()
}

/// The absent member must be running.
fn finish_with_rebuild(scenario: Scenario) -> Result<()> {
    scenario.wait_for_event(0, EventKind::Eviction, &scenario.backups[1])?;
    assert!(scenario.wait_for_event(0, EventKind::Promotion, &scenario.backups[1])?.proof.is_some());
    scenario.finish()
}

#[test]
fn replay_backlog_after_restart() -> Result<()> {
    let scenario = start_absence(build_options())?;
    replay_backlog(&scenario, &scenario.primary)?;
    finish_without_eviction(scenario)
}

#[test]
fn elect_pinned_backup_after_loss_of_both_others() -> Result<()> {
    let mut scenario =
        start_absence(FaultOptions { server_count: 5, replacement_delay: Duration::from_secs(20), ..build_options() })?;
    scenario.kill_node(&scenario.primary)?;
    assert_eq!(scenario.wait_for_failover(&scenario.primary)?, scenario.backups[0]);
    write_missed_extent(&mut scenario, 2)?;
    scenario.finish()
}

#[test]
fn replay_backlog_of_backup_after_restart_of_primary() -> Result<()> {
    let mut scenario = start_absence(build_options())?;
    scenario.kill_node(&scenario.primary)?;
    assert_eq!(scenario.wait_for_failover(&scenario.primary)?, scenario.backups[0]);
    scenario.start_node(&scenario.primary)?;
    write_missed_extent(&mut scenario, 2)?;
    replay_backlog(&scenario, &scenario.backups[0])?;
    finish_without_eviction(scenario)
}

#[test]
fn replay_backlog_of_backup_while_primary_is_lost() -> Result<()> {
    let scenario = start_absence(build_options())?;
    scenario.kill_node(&scenario.primary)?;
    assert_eq!(scenario.wait_for_failover(&scenario.primary)?, scenario.backups[0]);
    replay_backlog(&scenario, &scenario.backups[0])?;
    scenario.start_node(&scenario.primary)?;
    finish_without_eviction(scenario)
}

#[test]
fn evict_lost_pinned_backup_after_replay() -> Result<()> {
    let scenario = start_absence(build_options())?;
    scenario.kill_node(&scenario.backups[0])?;
    scenario.check_guest_waits(|status| status.primary.as_ref() == Some(&scenario.primary))?;
    replay_backlog(&scenario, &scenario.primary)?;
    let evictions = scenario.find_events(0, EventKind::Eviction, None)?;
    assert_eq!(Vec::from_iter(evictions.into_iter().filter_map(|event| event.server)), scenario.backups[..1]);
    scenario.start_node(&scenario.backups[0])?;
    scenario.finish()
}

#[test]
fn keep_both_backups_after_restart_of_pinned_one() -> Result<()> {
    let scenario = start_absence(build_options())?;
    scenario.restart_node(&scenario.backups[0])?;
    scenario.wait_for_counter(&scenario.primary, "pins_logged", 2)?;
    replay_backlog(&scenario, &scenario.primary)?;
    finish_without_eviction(scenario)
}

/// The gateway crashes too, so no running process knows what was saved.
#[test]
fn wait_for_absent_member_after_crash_of_both_others() -> Result<()> {
    let mut scenario = start_absence(build_options())?;
    scenario.stop_load()?.check_no_errors()?;
    let nodes = [GATEWAY, &scenario.primary, &scenario.backups[0]];
    scenario.pause_node(&scenario.backups[0])?;
    nodes.iter().try_for_each(|node| scenario.kill_node(node))?;
    nodes.iter().try_for_each(|node| scenario.start_node(node))?;
    let message = format!("the election waits for {}", scenario.backups[1]);
    wait_for_condition("the status names the absent member", || {
        let output = scenario.create_tervol_command().arg("status").output()?;
        Ok(String::from_utf8_lossy(&output.stdout).contains(&message))
    })?;
    scenario.check_invariant(OBSERVATION_DURATION, |status| status.primary.is_none())?;
    scenario.start_node(&scenario.backups[1])?;
    assert_ne!(scenario.get_primary()?, scenario.backups[1]);
    scenario.start_load()?;
    finish_with_rebuild(scenario)
}

#[test]
fn elect_with_report_of_gateway_after_crash_of_both_others() -> Result<()> {
    let scenario = start_absence(build_options())?;
    // The controllers record each WAL's position within this time.
    scenario.check_invariant(2 * OBSERVATION_DURATION, |status| status.primary.is_some())?;
    let nodes = [&scenario.primary, &scenario.backups[0]];
    scenario.pause_node(nodes[1])?;
    nodes.iter().try_for_each(|node| scenario.kill_node(node))?;
    nodes.iter().try_for_each(|node| scenario.start_node(node))?;
    scenario.wait_for_progress()?;
    scenario.start_node(&scenario.backups[1])?;
    finish_with_rebuild(scenario)
}

#[test]
fn rebuild_absent_member_with_old_disk() -> Result<()> {
    let mut scenario = start_scenario(build_options())?;
    let absent_node = scenario.backups[1].clone();
    scenario.kill_node(&absent_node)?;
    scenario.save_node_data(&absent_node)?;
    scenario.start_node(&absent_node)?;
    write_missed_extent(&mut scenario, 2)?;
    scenario.wait_for_health()?;
    scenario.kill_node(&absent_node)?;
    wait_for_backlogs(&mut scenario)?;
    scenario.restore_node_data(&absent_node)?;
    scenario.start_node(&absent_node)?;
    scenario.wait_for_event(0, EventKind::VoteLost, &absent_node)?;
    finish_with_rebuild(scenario)
}

#[test]
fn replay_snapshot_rollback_and_resize() -> Result<()> {
    let mut scenario = start_absence(build_options())?;
    scenario.stop_load()?.check_no_errors()?;
    let content = scenario.create_checked_snapshot(&scenario.volume, "first")?;
    scenario.run_tervol(&["volume", "clone", VOLUME, "first", "copy"])?;
    scenario.volume.connect()?.write_at(scenario.volume.size_bytes, &generate_data(2, MIB))?;
    tervol_harness::wait_until(TIMEOUT, || scenario.run_tervol(&["snapshot", "rollback", VOLUME, "first"]))?;
    scenario.check_export(VOLUME, &content)?;
    scenario.run_tervol(&["volume", "resize", VOLUME, "--size", &(32 * MIB).to_string()])?;
    scenario.start_load()?;
    replay_backlog(&scenario, &scenario.primary)?;
    scenario.check_export("copy", &content)?;
    scenario.wait_for_health()?;
    assert_eq!(scenario.find_events(0, EventKind::Eviction, None)?.len(), 0);
    scenario.finish()
}

#[test]
fn evict_at_backlog_limit() -> Result<()> {
    let mut scenario = start_absence(FaultOptions { max_backlog_bytes: Some(10 * MIB), ..build_options() })?;
    write_missed_extent(&mut scenario, 2)?;
    scenario.wait_for_event(0, EventKind::Eviction, &scenario.backups[1])?;
    scenario.start_node(&scenario.backups[1])?;
    finish_with_rebuild(scenario)
}

#[test]
fn evict_after_damaged_frame() -> Result<()> {
    let scenario = start_absence(build_options())?;
    let pid = scenario.find_running_pid(&scenario.primary)?.context("the primary runs")?;
    let paths =
        fs::read_dir(format!("/proc/{}/fd", pid.as_raw_nonzero()))?.filter_map(|entry| Some(entry.ok()?.path()));
    let is_backlog =
        |path: &_| fs::read_link(path).is_ok_and(|target| target.to_string_lossy().ends_with("backlog (deleted)"));
    let file = File::options()
        .write(true)
        .open(paths.into_iter().find(is_backlog).context("the primary has a backlog file")?)?;
    file.write_all_at(&[0xA5; 4096], MIB)?;
    file.sync_data()?;
    scenario.start_node(&scenario.backups[1])?;
    scenario.wait_for_log(&scenario.primary, "a backlog frame is damaged")?;
    finish_with_rebuild(scenario)
}

#[test]
fn evict_for_promotion_of_replacement() -> Result<()> {
    let options = FaultOptions { server_count: 4, replacement_delay: Duration::from_secs(10), ..build_options() };
    let scenario = start_absence(options)?;
    scenario.wait_for_replacement(&scenario.backups[1])?;
    let session = scenario.wait_for_event(0, EventKind::SessionStarted, &scenario.spares[0])?;
    assert!(session.sequence < scenario.wait_for_event(0, EventKind::Eviction, &scenario.backups[1])?.sequence);
    scenario.finish()
}
