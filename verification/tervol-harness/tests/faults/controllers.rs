//! The controller leader dies at each step of a failover and of a promotion, and the quorum is lost.

use std::time::Duration;

use anyhow::Result;
use tervol_harness::faults::{Envelope, EventKind, FaultOptions};
use tervol_harness::process::ChildGuard;
use tervol_protocol::{ControlRequest, Epoch, VolumeConfig};

use crate::messages::{find_config, find_request, is_promotion_request};
use crate::scenario::*;

/// Selects the messages of one step, given the epoch before the fault.
type Step = fn(&Envelope, Epoch) -> bool;

/// Drops each step's messages until one has been sent, then kills the leader. `inject_fault` starts the steps.
fn kill_leader_at_each_step(
    scenario: &Scenario,
    steps: &[Step],
    inject_fault: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let epoch = scenario.get_status()?.epoch;
    let add_rule = |step: &Step| {
        let step = *step;
        scenario.get_proxy().drop_messages(move |envelope| step(envelope, epoch))
    };
    let rules: Vec<_> = steps.iter().map(add_rule).collect();
    inject_fault()?;
    for (index, rule) in rules.into_iter().enumerate() {
        eprintln!("waiting for the step with index={index}");
        rule.wait_for_match(TIMEOUT)?;
        let leader = tervol_harness::wait_until(TIMEOUT, || scenario.find_controller_leader())?;
        scenario.kill_node(&leader)?;
        drop(rule);
        scenario.start_node(&leader)?;
    }
    Ok(())
}

fn has_config(envelope: &Envelope, condition: impl FnOnce(&VolumeConfig) -> bool) -> bool {
    find_config(envelope).is_some_and(condition)
}

#[test]
fn kill_leader_at_each_step_of_failover() -> Result<()> {
    check_failover_steps(FaultOptions::default())
}

#[test]
fn kill_leader_at_each_step_of_failover_without_backlog() -> Result<()> {
    check_failover_steps(FaultOptions::without_backlog())
}

fn check_failover_steps(options: FaultOptions) -> Result<()> {
    let absence_event = options.get_absence_event();
    let replacement_delay = Duration::from_secs(600);
    let scenario = Scenario::start(FaultOptions { replacement_delay, has_proxy: true, ..options })?;
    let steps: [Step; 6] = [
        |envelope, _| matches!(find_request(envelope), Some(ControlRequest::SuspectPrimary { .. })),
        |envelope, epoch| has_config(envelope, |config| config.epoch > epoch && config.primary.is_none()),
        |envelope, _| matches!(find_request(envelope), Some(ControlRequest::SealReport(_))),
        |envelope, epoch| has_config(envelope, |config| config.epoch > epoch && config.primary.is_some()),
        |envelope, _| matches!(find_request(envelope), Some(ControlRequest::ProposeMembers(_))),
        |envelope, _| has_config(envelope, |config| config.members.len() == 2),
    ];
    let step_count = if absence_event == EventKind::Eviction { 6 } else { 4 };
    kill_leader_at_each_step(&scenario, &steps[..step_count], || scenario.kill_node(&scenario.primary))?;
    scenario.wait_for_progress()?;
    scenario.wait_for_event(0, absence_event, &scenario.primary)?;
    scenario.start_node(&scenario.primary)?;
    scenario.finish()
}

#[test]
fn kill_leader_at_each_step_of_promotion() -> Result<()> {
    let scenario = Scenario::start(FaultOptions { has_proxy: true, ..FaultOptions::without_backlog() })?;
    let (failed_node, mark) = (&scenario.backups[1], scenario.mark_events()?);
    // In order: the learner is placed, its session is admitted, the promotion is proposed, and it is committed.
    let steps: [Step; 4] = [
        |envelope, _| has_config(envelope, |config| config.members.len() == 2 && config.learners.len() == 2),
        |envelope, _| has_config(envelope, |config| config.learners.iter().any(|learner| learner.session_id.is_some())),
        |envelope, _| is_promotion_request(envelope),
        |envelope, _| has_config(envelope, |config| config.members.len() == 3),
    ];
    kill_leader_at_each_step(&scenario, &steps, || {
        scenario.kill_node(failed_node)?;
        scenario.wait_for_event(mark, EventKind::Eviction, failed_node).map(drop)
    })?;
    scenario.wait_for_replacement(failed_node)?;
    assert_eq!(scenario.find_events(mark, EventKind::Promotion, Some(&scenario.spares[0]))?.len(), 1);
    assert!(scenario.find_events(mark, EventKind::ElectionStarted, None)?.is_empty());
    scenario.finish()
}

#[test]
fn kill_leader_at_each_step_of_replacement_of_kept_member() -> Result<()> {
    let scenario = Scenario::start(FaultOptions { has_proxy: true, ..FaultOptions::default() })?;
    let (failed_node, mark) = (&scenario.backups[1], scenario.mark_events()?);
    // In order: the learner's session is admitted, the absent member is evicted for it, and the promotion is proposed.
    let steps: [Step; 3] = [
        |envelope, _| has_config(envelope, |config| config.learners.iter().any(|learner| learner.session_id.is_some())),
        |envelope, _| has_config(envelope, |config| config.members.len() == 2),
        |envelope, _| is_promotion_request(envelope),
    ];
    kill_leader_at_each_step(&scenario, &steps, || {
        scenario.kill_node(failed_node)?;
        scenario.wait_for_event(mark, EventKind::MemberAbsent, failed_node).map(drop)
    })?;
    scenario.wait_for_replacement(failed_node)?;
    assert_eq!(scenario.find_events(mark, EventKind::Promotion, Some(&scenario.spares[0]))?.len(), 1);
    assert!(scenario.find_events(mark, EventKind::ElectionStarted, None)?.is_empty());
    scenario.finish()
}

#[test]
fn serve_without_controller_quorum_through_backup_failure() -> Result<()> {
    let scenario = Scenario::start(FaultOptions::default())?;
    // The leader survives, without a quorum.
    let (leader, mut controllers) = (scenario.find_controller_leader()?, scenario.list_node_names("controller")?);
    controllers.retain(|controller| *controller != leader);
    controllers.iter().try_for_each(|controller| scenario.kill_node(controller))?;
    scenario.volume.fill()?;
    scenario.kill_node(&scenario.backups[1])?;
    std::thread::sleep(OBSERVATION_DURATION);
    scenario.volume.fill()?;
    scenario.kill_node(&leader)?;
    scenario.volume.read_back()?;
    scenario.wait_for_progress()?;

    controllers.iter().try_for_each(|controller| scenario.start_node(controller))?;
    scenario.wait_for_replacement(&scenario.backups[1])?;
    scenario.finish()
}

#[test]
fn keep_replicas_when_controllers_are_reinitialized() -> Result<()> {
    let scenario = Scenario::start(FaultOptions::default())?;
    let controllers = scenario.list_node_names("controller")?;
    controllers.iter().try_for_each(|controller| scenario.kill_node(controller))?;
    for controller in &controllers {
        scenario.save_node_data(controller)?;
        scenario.wipe_node(controller)?;
        scenario.start_node(controller)?;
    }
    // Two members keep running, and one learns its cluster from its disk.
    scenario.restart_node(&scenario.backups[1])?;
    for server in scenario.backups.iter().chain([&scenario.primary]) {
        scenario.wait_for_counter(server, "foreign_cluster_commands", 2)?;
    }
    scenario.wait_for_progress()?;
    assert!(scenario.find_events(0, EventKind::ServerRegistered, Some(&scenario.backups[1]))?.is_empty());

    controllers.iter().try_for_each(|controller| scenario.kill_node(controller))?;
    for controller in &controllers {
        scenario.restore_node_data(controller)?;
        scenario.start_node(controller)?;
    }
    scenario.wait_for_health()?;
    assert!(scenario.find_events(0, EventKind::VoteLost, None)?.is_empty());
    scenario.finish()
}

#[test]
fn verify_volume_during_election() -> Result<()> {
    let scenario = Scenario::start(FaultOptions { server_count: 3, has_proxy: true, ..FaultOptions::default() })?;
    let is_seal_report = |envelope: &Envelope| matches!(find_request(envelope), Some(ControlRequest::SealReport(_)));
    let rule = scenario.get_proxy().drop_messages(is_seal_report);
    scenario.restart_node(&scenario.primary)?;
    rule.wait_for_match(TIMEOUT)?;
    let mut verification = ChildGuard::spawn(scenario.create_tervol_command().args(["volume", "verify", VOLUME]))?;
    scenario.check_invariant(Duration::from_secs(1), |status| status.primary.is_none())?;
    drop(rule);
    verification.wait_for_success(TIMEOUT)?;
    scenario.finish()
}
