//! The controllers start cold, on their current directories or on a copy.

use tervol_api::{ControllerLock, ServerMode};
use tervol_controller::{ClusterState, Command, SnapshotCommandKind};
use tervol_protocol::{GatewayId, ServerId, TimelineId};
use tervol_sim::Address::{Controller, Gateway, Server};
use tervol_sim::{CrashKind, MessageKind, RuleAction, RuleId, Simulation, SimulationConfig, Violation};

use crate::support::*;

define_tests!(
    refuse_copy_that_lacks_a_grant_removal,
    take_no_proof_from_changed_disk,
    acknowledge_nothing_through_witnesses_that_a_copy_lacks,
    promote_no_learner_without_witnesses,
    lose_no_write_after_unwitnessed_session,
    lose_no_write_after_unwitnessed_promotion,
    lose_no_write_after_unwitnessed_failover,
    choose_no_history_after_resumption_of_a_copy,
    unlock_without_one_server,
    serve_guests_while_locked_and_resume_on_request,
    stay_unlocked_after_leader_change_without_read_quorum,
    stay_locked_after_one_contradiction,
    acknowledge_change_after_removal_of_lost_witnesses,
    keep_replicas_that_restored_controllers_omit,
    refuse_controllers_with_greater_ids_that_lack_a_change,
);

fn build_grant_removal() -> Command {
    Command::RemoveGrant { gateway_id: GatewayId::from_name("gateway-1"), pattern: "*".into() }
}

fn get_lock(simulation: &Simulation) -> ControllerLock {
    simulation.find_controller_recovery().and_then(|status| status.lock).expect("the controllers are locked")
}

fn wait_for_witnesses(simulation: &mut Simulation, servers: impl IntoIterator<Item = usize>) -> Outcome {
    let expected = servers.into_iter().map(|server| ServerId::from_name(&Server(server).to_string())).collect();
    simulation.wait_until(TIMEOUT, "the witnesses are replaced", |simulation| {
        let state = simulation.get_cluster_state();
        state.collect_witness_ids() == expected && state.get_witnesses().previous_ids.is_empty()
    })
}

/// Returns a cluster of 3 to 5 servers, all of which are witnesses.
fn start_small_cluster(seed: u64) -> Outcome<(Simulation, Vec<usize>)> {
    let server_count = 3 + seed as usize % 3;
    let mut simulation = Simulation::start(SimulationConfig { server_count, ..SimulationConfig::new(seed) })?;
    wait_for_witnesses(&mut simulation, 0..server_count)?;
    Ok((simulation, (0..server_count).collect()))
}

/// Cuts the power of all controllers and servers. Then starts the controllers with `log`, and `servers`.
fn start_cold(simulation: &mut Simulation, log: Vec<Command>, servers: &[usize]) -> Outcome {
    simulation.destroy_controllers(&[]);
    (0..simulation.get_config().server_count).for_each(|server| simulation.crash_server(server, CrashKind::PowerLoss));
    simulation.heal_network();
    servers.iter().for_each(|server| simulation.start_server(*server));
    simulation.replace_controllers(log)?;
    simulation.run_for(10 * SETTLE_DURATION)
}

fn check_lock(simulation: &Simulation, change: &'static str) -> Outcome {
    if simulation.has_controller_authority() { Err(Violation::ChangeUndone { change }) } else { Ok(()) }
}

/// The grant is unused, so its removal changes no config.
pub fn refuse_copy_that_lacks_a_grant_removal(seed: u64) -> Outcome {
    let (mut simulation, mut servers) = start_small_cluster(seed)?;
    let outdated_log = simulation.copy_controller_log();
    assert!(simulation.request_change(build_grant_removal())?);
    servers.remove(seed as usize / 3 % servers.len());
    start_cold(&mut simulation, outdated_log, &servers)?;
    check_lock(&simulation, "the removal of a grant")
}

/// Of the two servers that have stored the removal, one is absent and the other has an empty or older disk.
pub fn take_no_proof_from_changed_disk(seed: u64) -> Outcome {
    let (mut simulation, servers) = start_small_cluster(seed)?;
    let old_disk = simulation.snapshot_disk(1);
    simulation.restart_server(1, CrashKind::Process);
    simulation.run_for(10 * SETTLE_DURATION)?;
    let outdated_log = simulation.copy_controller_log();
    servers[2..].iter().for_each(|server| simulation.crash_server(*server, CrashKind::PowerLoss));
    assert!(simulation.request_change(build_grant_removal())?);
    match seed % 2 {
        0 => simulation.wipe_disk(1),
        _ => simulation.restore_disk(1, &old_disk),
    }
    start_cold(&mut simulation, outdated_log, &servers[1..])?;
    check_lock(&simulation, "the removal of a grant")?;
    assert_eq!(get_lock(&simulation).changed_disk_servers, ["server-1"]);
    Ok(())
}

/// The copy knows only the witnesses A, B and C. While B and C are down, the two other servers join.
pub fn acknowledge_nothing_through_witnesses_that_a_copy_lacks(seed: u64) -> Outcome {
    let (mut simulation, _, members @ [_, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    let added_servers = Vec::from_iter((0..5).filter(|server| !members.contains(server)));
    added_servers.iter().for_each(|server| assert!(simulation.request_server_mode(*server, ServerMode::Removed)));
    wait_for_witnesses(&mut simulation, members)?;
    let outdated_log = simulation.copy_controller_log();
    [b, c].into_iter().for_each(|server| simulation.crash_server(server, CrashKind::PowerLoss));
    added_servers.iter().for_each(|server| assert!(simulation.request_server_mode(*server, ServerMode::Active)));
    simulation.run_for(20 * SETTLE_DURATION)?;
    if !simulation.request_change(build_grant_removal())? {
        simulation.start_server(b);
        assert!(simulation.request_change(build_grant_removal())?);
    }
    start_cold(&mut simulation, outdated_log, &[b, c])?;
    check_lock(&simulation, "the removal of a grant")
}

/// Only A and D reach the leader, and are no write quorum of six witnesses. They are absent at the cold start.
pub fn promote_no_learner_without_witnesses(seed: u64) -> Outcome {
    let (mut simulation, client, members @ [a, ..]) =
        start_cluster(SimulationConfig { server_count: 6, ..SimulationConfig::new(seed) })?;
    wait_for_witnesses(&mut simulation, 0..6)?;
    let outdated_log = simulation.copy_controller_log();
    let d = (0..6).find(|server| !members.contains(server)).expect("three servers have no replica");
    let other_servers = Vec::from_iter((0..6).filter(|server| ![a, d].contains(server)));
    other_servers.iter().for_each(|server| simulation.crash_server(*server, CrashKind::PowerLoss));
    simulation.run_for(TIMEOUT / 2)?;
    assert!(simulation.find_replica_id(d, 0).is_some());
    if !simulation.list_members(0).contains(&d) {
        simulation
            .start_server(*other_servers.iter().find(|server| !members.contains(server)).expect("two have no replica"));
        simulation.wait_for_promotion(d)?;
        simulation.run_for(SETTLE_DURATION)?;
    }
    simulation.write_block(client, 0)?;
    start_cold(&mut simulation, outdated_log, &other_servers)?;
    check_lock(&simulation, "the promotion of a replica with saved writes")
}

/// Returns a cluster whose controllers unlock without any two servers.
fn start_cluster_with_six_witnesses(seed: u64) -> Outcome<(Simulation, tervol_sim::Client, [usize; 3])> {
    let mut cluster = start_cluster(SimulationConfig { server_count: 6, ..SimulationConfig::new(seed) })?;
    wait_for_witnesses(&mut cluster.0, 0..6)?;
    cluster.0.run_for(SETTLE_DURATION)?;
    Ok(cluster)
}

/// Only `servers` get the leader's messages from here on. The others stay online, because their heartbeats arrive.
fn restrict_configs_to(simulation: &mut Simulation, servers: [usize; 2]) -> RuleId {
    simulation.add_rule(RuleAction::Drop, move |envelope| {
        envelope.source == Controller && matches!(envelope.destination, Server(server) if !servers.contains(&server))
    })
}

/// Restores `outdated_log` while `holders`, which have the last saved write, are down. No other pair may serve the volume.
fn restore_without_holders(
    mut simulation: Simulation,
    outdated_log: Vec<Command>,
    holders: [usize; 2],
    rule: RuleId,
) -> Outcome {
    simulation.destroy_controllers(&[]);
    holders.into_iter().for_each(|server| simulation.crash_server(server, CrashKind::PowerLoss));
    simulation.restart_gateway();
    simulation.run_for(SETTLE_DURATION)?;
    simulation.disable_rule(rule);
    simulation.heal_network();
    simulation.replace_controllers(outdated_log)?;
    simulation.run_for(TIMEOUT / 2)?;
    assert!(simulation.has_controller_authority());
    if holders.iter().any(|server| simulation.list_members(0).contains(server)) {
        return Ok(());
    }
    Err(Violation::ChangeUndone { change: "a change of the replicas with saved writes" })
}

/// Starts C, and returns once the session of its catch-up is admitted. That cannot end before the rule is removed.
fn start_catch_up(simulation: &mut Simulation, c: usize) -> Outcome<RuleId> {
    let rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::PromotionProposal);
    simulation.start_server(c);
    simulation.wait_until(TIMEOUT, "a session is admitted", |simulation| simulation.find_session(c).is_some())?;
    simulation.run_for(SETTLE_DURATION)?;
    Ok(rule)
}

fn evict_backup(simulation: &mut Simulation, server: usize) -> Outcome {
    simulation.crash_server(server, CrashKind::Process);
    simulation
        .wait_until(TIMEOUT, "the backup is evicted", |simulation| !simulation.list_members(0).contains(&server))?;
    simulation.run_for(SETTLE_DURATION)
}

/// The copy has the members A and B. The witnesses are online, but only A and C learn of C's session.
pub fn lose_no_write_after_unwitnessed_session(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_cluster_with_six_witnesses(seed)?;
    evict_backup(&mut simulation, c)?;
    let outdated_log = simulation.copy_controller_log();
    let rule = restrict_configs_to(&mut simulation, [a, c]);
    let proposal_rule = start_catch_up(&mut simulation, c)?;
    simulation.disable_rule(proposal_rule);
    simulation.run_for(10 * SETTLE_DURATION)?;
    if !simulation.list_members(0).contains(&c) {
        simulation.disable_rule(rule);
        return simulation.wait_for_promotion(c);
    }
    simulation.cut_both_directions(Server(a), Server(b));
    simulation.write_block(client, 0)?;
    restore_without_holders(simulation, outdated_log, [a, c], rule)
}

/// The copy has the members A and B, and C's session. Only A and C learn of the promotion, and save a write.
pub fn lose_no_write_after_unwitnessed_promotion(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_cluster_with_six_witnesses(seed)?;
    evict_backup(&mut simulation, c)?;
    let proposal_rule = start_catch_up(&mut simulation, c)?;
    let outdated_log = simulation.copy_controller_log();
    let rule = restrict_configs_to(&mut simulation, [a, c]);
    simulation.disable_rule(proposal_rule);
    simulation.wait_for_promotion(c)?;
    simulation.cut_both_directions(Server(a), Server(b));
    simulation.write_block(client, 0)?;
    restore_without_holders(simulation, outdated_log, [a, c], rule)
}

/// The copy has the primary A, which keeps running and never learns that B and C have saved a write without it.
pub fn lose_no_write_after_unwitnessed_failover(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_cluster_with_six_witnesses(seed)?;
    let outdated_log = simulation.copy_controller_log();
    let rule = restrict_configs_to(&mut simulation, [b, c]);
    for peer in [Server(b), Server(c), Gateway(0), Controller] {
        simulation.cut_both_directions(Server(a), peer);
    }
    simulation.write_block(client, 0)?;
    restore_without_holders(simulation, outdated_log, [b, c], rule)
}

fn unlock_without_one_server(seed: u64) -> Outcome {
    let (mut simulation, mut servers) = start_small_cluster(seed)?;
    servers.remove(seed as usize / 3 % servers.len());
    let log = simulation.copy_controller_log();
    start_cold(&mut simulation, log, &servers)?;
    assert!(simulation.has_controller_authority());
    simulation.finish().map(drop)
}

/// Returns a cluster whose two servers without a replica are down.
fn start_cluster_without_read_quorum(seed: u64) -> Outcome<(Simulation, tervol_sim::Client)> {
    let (mut simulation, client, members) = start_cluster(SimulationConfig::new(seed))?;
    wait_for_witnesses(&mut simulation, 0..5)?;
    (0..5)
        .filter(|server| !members.contains(server))
        .for_each(|server| simulation.crash_server(server, CrashKind::PowerLoss));
    Ok((simulation, client))
}

fn serve_guests_while_locked_and_resume_on_request(seed: u64) -> Outcome {
    let (mut simulation, client) = start_cluster_without_read_quorum(seed)?;
    let (log, revision) = (simulation.copy_controller_log(), simulation.get_cluster_state().get_revision());
    simulation.destroy_controllers(&[]);
    simulation.replace_controllers(log)?;
    simulation.run_for(TIMEOUT)?;
    let expected = simulation.write_block(client, 0)?;
    assert!(!simulation.request_forced_detach(0));
    assert_eq!(simulation.get_cluster_state().get_revision(), revision);

    let absent_servers = get_lock(&simulation).absent_servers;
    assert_eq!((absent_servers.len(), simulation.plan_resumption(&absent_servers[..1])), (2, None));
    let command = simulation.plan_resumption(&absent_servers).expect("all absent servers are named");
    assert!(simulation.request_change(command)? && simulation.has_controller_authority());
    assert_eq!(simulation.read_block(client, 0)?, [expected]);
    simulation.finish().map(drop)
}

fn stay_unlocked_after_leader_change_without_read_quorum(seed: u64) -> Outcome {
    let (mut simulation, _) = start_cluster_without_read_quorum(seed)?;
    simulation.remove_controller_quorum(&[]);
    simulation.restore_controller_quorum();
    simulation.run_for(10 * SETTLE_DURATION)?;
    assert!(simulation.has_controller_authority() && simulation.request_change(build_grant_removal())?);
    Ok(())
}

/// Only server 0 has stored the removal, and all other servers are a read quorum.
fn stay_locked_after_one_contradiction(seed: u64) -> Outcome {
    let (mut simulation, servers) = start_small_cluster(seed)?;
    let outdated_log = simulation.copy_controller_log();
    servers[1..].iter().for_each(|server| simulation.cut_both_directions(Controller, Server(*server)));
    assert!(!simulation.request_change(build_grant_removal())?);
    start_cold(&mut simulation, outdated_log, &servers)?;
    assert_eq!(simulation.plan_resumption(&["server-0".into()]), None);
    simulation.crash_server(0, CrashKind::Process);
    simulation.run_for(TIMEOUT)?;
    assert_eq!(get_lock(&simulation).contradicting_servers, ["server-0"]);
    Ok(())
}

fn acknowledge_change_after_removal_of_lost_witnesses(seed: u64) -> Outcome {
    let (mut simulation, servers) = start_small_cluster(seed)?;
    servers[1..].iter().for_each(|server| simulation.destroy_server(*server));
    for &server in &servers[1..] {
        assert!(!simulation.request_change(build_grant_removal())?);
        assert!(simulation.request_server_mode(server, ServerMode::Removed));
    }
    assert!(simulation.request_change(build_grant_removal())?);
    Ok(())
}

/// Continues `log` in another timeline, until its revision is greater than the current one.
fn advance_revision(simulation: &Simulation, log: &mut Vec<Command>) {
    log.push(Command::StartTimeline { timeline_id: TimelineId(u64::MAX) });
    for index in 0..simulation.get_cluster_state().get_revision().0 {
        log.push(Command::AddGrant { gateway_id: GatewayId(1), gateway: "other".into(), pattern: format!("{index}*") });
    }
    let mut state = ClusterState::default();
    log.iter().for_each(|command| drop(state.apply(command)));
    assert!(state.get_revision() > simulation.get_cluster_state().get_revision());
}

/// The servers must refuse `outdated_log`, and then accept the current one.
fn check_refusal(mut simulation: Simulation, mut outdated_log: Vec<Command>, are_servers_restarted: bool) -> Outcome {
    simulation.run_for(SETTLE_DURATION)?;
    advance_revision(&simulation, &mut outdated_log);
    let members = simulation.list_members(0);
    let current_log = simulation.copy_controller_log();
    simulation.destroy_controllers(&[]);
    simulation.restart_gateway();
    for server in (0..5).filter(|_| are_servers_restarted) {
        simulation.restart_server(server, CrashKind::PowerLoss);
    }
    simulation.replace_controllers(outdated_log)?;
    simulation.run_for(TIMEOUT)?;
    assert!(members.iter().all(|server| simulation.count_stored_replicas(*server) == 1), "a replica was deleted");
    check_lock(&simulation, "a change of a volume")?;
    assert_eq!(simulation.find_controller_recovery().map(|status| status.refused_server_count), Some(5));
    simulation.destroy_controllers(&[]);
    simulation.replace_controllers(current_log)?;
    simulation.finish().map(drop)
}

fn keep_replicas_that_restored_controllers_omit(seed: u64) -> Outcome {
    let (simulation, _, _) = start_cluster(SimulationConfig::new(seed))?;
    let precedes_creation = |command: &Command| !matches!(command, Command::CreateVolume { .. });
    let outdated_log = simulation.copy_controller_log().into_iter().take_while(precedes_creation).collect();
    check_refusal(simulation, outdated_log, seed % 4 < 2)
}

fn refuse_controllers_with_greater_ids_that_lack_a_change(seed: u64) -> Outcome {
    let (mut simulation, _, [_, b, _]) = start_cluster(SimulationConfig::new(seed))?;
    let outdated_log = simulation.copy_controller_log();
    match seed % 2 {
        0 => simulation.move_primary(b)?,
        _ => drop(simulation.change_snapshots(0, SnapshotCommandKind::Create, "later")?),
    }
    check_refusal(simulation, outdated_log, seed % 4 < 2)
}

/// B and C are replaced after the copy. The operator resumes the copy with only them, and then recovers from all servers.
pub fn choose_no_history_after_resumption_of_a_copy(seed: u64) -> Outcome {
    let (mut simulation, _, [_, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    wait_for_witnesses(&mut simulation, 0..5)?;
    let outdated_log = simulation.copy_controller_log();
    [b, c].into_iter().for_each(|server| simulation.crash_server(server, CrashKind::PowerLoss));
    simulation.run_for(TIMEOUT / 2)?;
    simulation.restart_gateway();
    assert!(!simulation.list_members(0).contains(&b));
    start_cold(&mut simulation, outdated_log, &[b, c])?;
    // The checks know only one history, so the second one must not elect a primary.
    simulation.intercept_kind(RuleAction::Drop, MessageKind::SealReport);
    let command = simulation.plan_resumption(&get_lock(&simulation).absent_servers).expect("no server contradicts");
    simulation.request_change(command)?;
    simulation.run_for(TIMEOUT / 2)?;

    simulation.destroy_controllers(&[]);
    (0..5).for_each(|server| simulation.start_server(server));
    crate::controller_recovery::recover_from_servers(&mut simulation, 5)?;
    if simulation.find_volume_config(0).is_some() {
        return Err(Violation::ChangeUndone { change: "one of two histories" });
    }
    assert!(simulation.get_cluster_state().list_unclaimed_volumes()[0].is_history_ambiguous);
    Ok(())
}
