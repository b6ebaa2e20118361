//! Operations that must end, or report why they cannot.

use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tervol_harness::faults::{EventKind, FaultOptions};
use tervol_harness::process::ChildGuard;
use tervol_harness::wait_until;
use tervol_protocol::{ControlRequest, Message};

use crate::scenario::*;

fn spawn_tervol(scenario: &Scenario, arguments: &[&str]) -> Result<ChildGuard> {
    ChildGuard::spawn(scenario.create_tervol_command().args(arguments).stdout(Stdio::null()).stderr(Stdio::null()))
}

#[test]
fn elect_a_primary_for_a_late_clone_that_is_reserved() -> Result<()> {
    let scenario = Scenario::start(FaultOptions { server_count: 3, has_proxy: true, ..FaultOptions::default() })?;
    scenario.run_tervol(&["snapshot", "create", VOLUME, "base"])?;
    let backups = scenario.backups.clone();
    let rule = scenario.get_proxy().drop_messages(move |envelope| {
        backups.contains(&envelope.source)
            && matches!(
            &envelope.message,
                        Message::ControlRequest(request) if matches!(**request, ControlRequest::SealReport(_))
                    )
    });
    let _command = spawn_tervol(&scenario, &["volume", "clone", VOLUME, "base", "copy"])?;
    rule.wait_for_match(TIMEOUT)?;
    scenario.run_tervol(&["volume", "attach", "copy", "--gateway", GATEWAY])?;
    // Longer than the time after which the controller abandons a clone without a primary.
    std::thread::sleep(Duration::from_secs(8));
    drop(rule);
    scenario.wait_until_healthy("copy", TIMEOUT)?;
    scenario.finish()
}

#[test]
fn remove_a_server_that_only_the_controllers_cannot_reach() -> Result<()> {
    let scenario = Scenario::start(FaultOptions::default())?;
    let server = &scenario.backups[0];
    scenario.partition_nodes(&[server], &scenario.list_node_names("controller")?)?;
    scenario.wait_for(|status| !status.is_in_sync_on(server))?;
    let mut command = spawn_tervol(&scenario, &["server", "remove", server])?;
    let status = wait_until(Duration::from_secs(15), || command.try_wait()?.context("the removal has not ended"))?;
    ensure!(status.success(), "the removal has ended with status={status}");
    Ok(())
}

#[test]
fn replace_a_dead_server_across_leader_changes() -> Result<()> {
    let replacement_delay = Duration::from_secs(10);
    let scenario = Scenario::start(FaultOptions { replacement_delay, ..FaultOptions::default() })?;
    scenario.kill_node(&scenario.backups[0])?;
    let kill_time = Instant::now();
    while kill_time.elapsed() < 2 * replacement_delay {
        std::thread::sleep(replacement_delay / 3);
        scenario.restart_node(&wait_until(TIMEOUT, || scenario.find_controller_leader())?)?;
    }
    let placements = scenario.find_events(0, EventKind::LearnerPlaced, None)?;
    ensure!(!placements.is_empty(), "no learner was placed within twice replacement_delay={replacement_delay:?}");
    Ok(())
}

#[test]
fn fail_retried_grant_removal_that_no_primary_enforces() -> Result<()> {
    let scenario = Scenario::start(FaultOptions::default())?;
    let nodes = [scenario.list_node_names("server")?, scenario.list_node_names("gateway")?].concat();
    let leader = scenario.find_controller_leader()?;
    scenario.partition_nodes(&nodes, &scenario.list_node_names("controller")?)?;
    std::thread::scope(|scope| {
        let cluster = &**scenario;
        let removal = scope
            .spawn(|| cluster.check_refusal(&["grant", "remove", GATEWAY, "*", "--force"], "to enforce the removal"));
        wait_for_condition("the removal is stored", || Ok(scenario.show_volume(VOLUME)?["attachment"].is_null()))?;
        scenario.kill_node(&leader)?;
        removal.join().expect("the command does not panic")
    })
}

#[test]
fn count_a_recovered_backup_while_the_controllers_are_paused() -> Result<()> {
    let scenario = Scenario::start(FaultOptions { server_count: 3, ..FaultOptions::default() })?;
    let mut client = scenario.volume.connect()?;
    scenario.list_node_names("controller")?.iter().try_for_each(|name| scenario.pause_node(name))?;
    scenario.pause_node(&scenario.backups[0])?;
    std::thread::sleep(Duration::from_secs(3));
    scenario.resume_node(&scenario.backups[0])?;
    std::thread::sleep(Duration::from_secs(3));
    scenario.kill_node(&scenario.backups[1])?;
    let read = std::thread::spawn(move || client.read_at(0, 4096));
    wait_until(OBSERVATION_DURATION, || read.is_finished().then_some(()).context("no reply with two running members"))?;
    Ok(read.join().expect("the read does not panic").map(drop)?)
}
