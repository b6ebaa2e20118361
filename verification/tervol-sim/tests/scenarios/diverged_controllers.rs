//! The controllers return with a state that lacks a change.

use tervol_controller::{ClusterState, Command, SnapshotCommandKind};
use tervol_protocol::TimelineId;
use tervol_sim::{CrashKind, Simulation, SimulationConfig};

use crate::support::*;

define_tests!(
    keep_replicas_that_diverged_controllers_omit,
    refuse_controllers_that_lack_an_election,
    refuse_controllers_that_lack_a_snapshot,
    refuse_controllers_that_lack_a_deletion,
    refuse_controllers_with_greater_ids_that_lack_a_snapshot,
    refuse_controllers_with_greater_ids_that_lack_a_deletion,
);

fn replay_log(log: &[Command]) -> ClusterState {
    let mut state = ClusterState::default();
    log.iter().for_each(|command| drop(state.apply(command)));
    state
}

/// Creates and deletes volumes on the members of volume 0, until the state of `log` has greater IDs than the current one.
fn advance_counters(simulation: &Simulation, log: &mut Vec<Command>) {
    let servers: Vec<_> = simulation.get_volume_config(0).iter_locations().map(|location| location.server_id).collect();
    // Restored controllers elect a leader before they commit anything else.
    log.push(Command::StartTimeline { timeline_id: TimelineId(u64::MAX) });
    // This shifts the IDs, as any other change would.
    let server = replay_log(log).get_servers()[&servers[0]].clone();
    let previous_mode_revision = server.mode_revision;
    log.push(Command::SetServerMode { server_id: servers[0], previous_mode_revision, mode: server.mode });
    for token in 0..simulation.get_cluster_state().get_revision().0 {
        let (name, servers, revision) = ("other".into(), servers.clone(), replay_log(log).get_revision());
        log.push(Command::CreateVolume { name, size_bytes: 4096, token, servers, revision, import_token: None });
        let volume_id = replay_log(log).find_volume("other").expect("the volume was created").config.volume_id;
        log.push(Command::DeleteVolume { volume_id, with_snapshots: false });
    }
}

/// The servers must refuse `outdated_log`, and then accept the current one.
fn check_refusal(mut simulation: Simulation, outdated_log: Vec<Command>, are_servers_restarted: bool) -> Outcome {
    simulation.run_for(SETTLE_DURATION)?;
    let members = simulation.list_members(0);
    let current_log = simulation.copy_controller_log();
    simulation.destroy_controllers(&[]);
    simulation.restart_gateway();
    for &server in members.iter().filter(|_| are_servers_restarted) {
        simulation.restart_server(server, CrashKind::Process);
    }
    simulation.replace_controllers(outdated_log)?;
    simulation.run_for(TIMEOUT)?;
    assert!(members.iter().all(|server| simulation.count_stored_replicas(*server) == 1), "a replica was deleted");
    assert_eq!(simulation.find_controller_recovery().map(|status| status.refused_server_count), Some(3));
    simulation.destroy_controllers(&[]);
    simulation.replace_controllers(current_log)?;
    simulation.finish().map(drop)
}

fn keep_replicas_that_diverged_controllers_omit(seed: u64) -> Outcome {
    let (simulation, _, _) = start_cluster(SimulationConfig::new(seed))?;
    let precedes_creation = |command: &Command| !matches!(command, Command::CreateVolume { .. });
    let mut outdated_log = simulation.copy_controller_log().into_iter().take_while(precedes_creation).collect();
    advance_counters(&simulation, &mut outdated_log);
    check_refusal(simulation, outdated_log, seed % 4 < 2)
}

fn refuse_controllers_that_lack_an_election(seed: u64) -> Outcome {
    let (mut simulation, _, [_, b, _]) = start_cluster(SimulationConfig::new(seed))?;
    let mut outdated_log = simulation.copy_controller_log();
    simulation.move_primary(b)?;
    advance_counters(&simulation, &mut outdated_log);
    check_refusal(simulation, outdated_log, seed % 4 < 2)
}

fn commit_deletion(simulation: &mut Simulation) -> Outcome {
    let (log, config) = (simulation.copy_controller_log(), simulation.get_volume_config(0));
    let deletion =
        Command::RetainVolume { volume_id: config.volume_id, config_revision: config.revision, with_snapshots: false };
    simulation.destroy_controllers(&[]);
    simulation.replace_controllers([log, vec![deletion]].concat())
}

fn refuse_controllers_that_lack_a_deletion(seed: u64) -> Outcome {
    let mut simulation = Simulation::start(SimulationConfig::new(seed))?;
    let (outdated_log, members) = (simulation.copy_controller_log(), simulation.list_members(0));
    commit_deletion(&mut simulation)?;
    simulation.destroy_controllers(&[]);
    members.iter().for_each(|server| simulation.restart_server(*server, CrashKind::Process));
    simulation.replace_controllers(outdated_log)?;
    assert_eq!(simulation.find_controller_recovery().map(|status| status.refused_server_count), Some(3));
    Ok(())
}

fn refuse_controllers_that_lack_a_snapshot(seed: u64) -> Outcome {
    let (mut simulation, _, _) = start_cluster(SimulationConfig::new(seed))?;
    let outdated_log = simulation.copy_controller_log();
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "later")?;
    check_refusal(simulation, outdated_log, true)
}

/// Restarts all servers, and restores a log that lacks the effect of `apply_change` but has greater IDs.
fn check_lost_change(seed: u64, apply_change: impl FnOnce(&mut Simulation) -> Outcome) -> Outcome {
    let mut simulation = Simulation::start(SimulationConfig::new(seed))?;
    let (mut outdated_log, members) = (simulation.copy_controller_log(), simulation.list_members(0));
    advance_counters(&simulation, &mut outdated_log);
    apply_change(&mut simulation)?;
    simulation.run_for(SETTLE_DURATION)?;
    assert!(replay_log(&outdated_log).get_revision() > simulation.get_cluster_state().get_revision());
    simulation.destroy_controllers(&[]);
    members.iter().for_each(|server| simulation.restart_server(*server, CrashKind::Process));
    simulation.replace_controllers(outdated_log)?;
    assert_eq!(simulation.find_controller_recovery().map(|status| status.refused_server_count), Some(3));
    Ok(())
}

fn refuse_controllers_with_greater_ids_that_lack_a_snapshot(seed: u64) -> Outcome {
    check_lost_change(seed, |simulation| simulation.change_snapshots(0, SnapshotCommandKind::Create, "later").map(drop))
}

fn refuse_controllers_with_greater_ids_that_lack_a_deletion(seed: u64) -> Outcome {
    check_lost_change(seed, commit_deletion)
}
