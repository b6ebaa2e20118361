//! Forced recoveries that the loss of the controllers interrupts or precedes.

use tervol_controller::SnapshotCommandKind;
use tervol_protocol::{ControlCommand, Message};
use tervol_sim::{MessageKind, RuleAction, RuleId, SnapshotQuery};

use super::*;

define_tests!(
    plan_recovery_after_inspection_by_lost_controllers,
    serve_no_damaged_snapshot_before_election,
    delete_damaged_snapshot_after_controller_recovery,
    admit_no_incomplete_survivor_beside_complete_replicas,
);

/// Loses A and B while D has copied only the first region, and forces a recovery from D. Returns A, B and D, and the rule
/// that delays the election.
fn recover_without_election(seed: u64) -> Outcome<(Simulation, [usize; 3], RuleId)> {
    let (mut simulation, _, [a, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "base")?;
    simulation.read_back_snapshots(0)?;
    let chunk_rule = simulation.add_rule(RuleAction::Drop, is_base_chunk_after_first_region);
    let d = simulation.replace_backup(c)?;
    simulation.wait_for_kind(MessageKind::BaseChunkWritten)?;
    simulation.run_for(SETTLE_DURATION)?;
    [a, b].into_iter().for_each(|server| simulation.crash_server(server, CrashKind::Process));
    simulation.run_for(TIMEOUT / 10)?;
    simulation.disable_rule(chunk_rule);
    let rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::SealReport);
    let plan = simulation.recover_volume_from("volume-0", Some(d))?.expect("two replicas are lost");
    assert_eq!(plan.damaged_snapshots, ["base"]);
    simulation.run_for(SETTLE_DURATION)?;
    Ok((simulation, [a, b, d], rule))
}

fn serve_no_damaged_snapshot_before_election(seed: u64) -> Outcome {
    let (mut simulation, _, rule) = recover_without_election(seed)?;
    simulation.start_reader(0, 0, "base", vec![SnapshotQuery::Read(INITIAL_BLOCKS[3]..INITIAL_BLOCKS[3] + 1)]);
    simulation.run_for(TIMEOUT / 10)?;
    simulation.disable_rule(rule);
    simulation.finish().map(drop)
}

fn delete_damaged_snapshot_after_controller_recovery(seed: u64) -> Outcome {
    let (mut simulation, _, rule) = recover_without_election(seed)?;
    let volume_id = simulation.get_volume_config(0).volume_id;
    simulation.destroy_controllers(&[]);
    simulation.disable_rule(rule);
    let server_count = simulation.get_config().server_count - 3;
    recover_from_servers(&mut simulation, server_count)?;
    simulation.commit_recovery_command(RecoveryCommand::AcceptVolume { volume_id, replica_id: None });
    simulation.end_faults();
    simulation.wait_until_healthy(TIMEOUT)?;
    simulation.run_for(SETTLE_DURATION)?;
    assert_eq!(simulation.get_volume_config(0).snapshot_operation, None);
    assert_eq!(simulation.list_snapshots(0), []);
    assert_eq!(list_unclaimed_states(&simulation), [(UnclaimedState::Diverged, 2)]);
    Ok(())
}

fn admit_no_incomplete_survivor_beside_complete_replicas(seed: u64) -> Outcome {
    let (mut simulation, [a, b, d], _) = recover_without_election(seed)?;
    simulation.destroy_controllers(&[]);
    [a, b].into_iter().for_each(|server| simulation.start_server(server));
    let server_count = simulation.get_config().server_count - 1;
    recover_from_servers(&mut simulation, server_count)?;
    for UnclaimedVolume { volume_id, .. } in simulation.get_cluster_state().list_unclaimed_volumes() {
        simulation.commit_recovery_command(RecoveryCommand::AcceptVolume { volume_id, replica_id: None });
    }
    assert!(!simulation.list_members(0).contains(&d) && simulation.list_learners(0).contains(&d));
    Ok(())
}

/// The IDs of inspections come from the Raft log, which starts again.
fn plan_recovery_after_inspection_by_lost_controllers(seed: u64) -> Outcome {
    let (mut simulation, _, [a, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    let mut envelope = simulation.wait_for_message(TIMEOUT, move |envelope| {
        envelope.destination == Server(c) && matches!(envelope.message, Message::ControlCommand(_))
    })?;
    let command =
        ControlCommand::Inspect { volume_id: simulation.get_volume_config(0).volume_id, inspection_id: u64::MAX };
    envelope.message = Message::ControlCommand(command.into());
    simulation.deliver_message(envelope);
    simulation.run_for(SETTLE_DURATION)?;
    simulation.destroy_controllers(&[]);
    let server_count = simulation.get_config().server_count;
    recover_from_servers(&mut simulation, server_count)?;
    simulation.wait_until_healthy(TIMEOUT)?;
    if simulation.find_primary(0) == Some(c) {
        simulation.move_primary(a)?;
    }
    [a, b].into_iter().for_each(|server| simulation.crash_server(server, CrashKind::Process));
    simulation.run_for(TIMEOUT / 10)?;
    simulation.recover_volume("volume-0")?.expect("two replicas are lost");
    Ok(())
}
