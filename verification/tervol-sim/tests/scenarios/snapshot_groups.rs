//! Snapshot groups of volumes 0 and 1, whose guests use different gateways.

use tervol_controller::{AdminRequest, GroupRequest, SnapshotCommandKind};
use tervol_protocol::{ClusterVersion, ControlCommand, Message, SnapshotAction};
use tervol_sim::{Address, Client, CrashKind, Envelope, MessageKind, RuleAction, RuleId, Simulation, SimulationConfig};

use crate::support::*;

define_tests!(
    hold_write_until_all_snapshots_exist,
    repeat_group_after_barrier_timeout,
    repeat_group_after_failover,
    lengthen_barrier_until_it_covers_a_slow_member,
    resume_writes_without_controllers,
    release_other_volumes_if_one_does_not_answer,
    abort_group_when_a_volume_is_deleted,
    create_no_group_while_versions_are_mixed,
    roll_back_and_delete_all_members_across_leader_change,
);

fn start_two_guests(seed: u64) -> Outcome<(Simulation, [Client; 2])> {
    let (mut simulation, first, [a, b, _]) =
        start_cluster(SimulationConfig { volume_count: 2, ..SimulationConfig::new(seed) })?;
    let second = simulation.attach_volume(1, 1, false)?;
    simulation.write_block(second, 0)?;
    if simulation.find_primary(1) == Some(a) {
        simulation.move_primary(b)?;
        simulation.wait_until_healthy(TIMEOUT)?;
    }
    Ok((simulation, [first, second]))
}

/// Returns once volume 0 has its snapshot. The rule keeps the primary of volume 1 from learning of the group.
fn start_delayed_group(simulation: &mut Simulation) -> Outcome<(AdminRequest, RuleId)> {
    let destination = Address::Server(simulation.find_primary(1).expect("the volume is healthy"));
    let rule = simulation.add_rule(RuleAction::Hold, move |envelope| {
        (envelope.source, envelope.destination) == (Address::Controller, destination)
            && matches!(envelope.message, Message::ControlCommand(_))
    });
    let request = simulation.build_group_creation("group", [0, 1]);
    assert!(simulation.submit_admin_request(request.clone()));
    simulation.wait_for_kind(MessageKind::SnapshotReport)?;
    Ok((request, rule))
}

fn count_snapshots(simulation: &Simulation) -> [usize; 2] {
    [0, 1].map(|volume| simulation.list_snapshots(volume).iter().filter(|snapshot| snapshot.group.is_some()).count())
}

fn wait_for_group(simulation: &mut Simulation) -> Outcome {
    simulation.wait_until(TIMEOUT, "a snapshot exists", |simulation| count_snapshots(simulation) != [0, 0])?;
    assert_eq!(count_snapshots(simulation), [1, 1]);
    Ok(())
}

fn count_aborts(simulation: &Simulation) -> u64 {
    simulation.get_count("controller.snapshot_group_aborted")
}

pub fn hold_write_until_all_snapshots_exist(seed: u64) -> Outcome {
    let (mut simulation, [first, second]) = start_two_guests(seed)?;
    let (_, rule) = start_delayed_group(&mut simulation)?;
    let write = simulation.submit_write(first, get_block_bytes(0));
    simulation.read_block(first, 1)?;
    simulation.run_for(SETTLE_DURATION / 2)?;
    if simulation.get_result(write).is_some() {
        simulation.write_block(second, 0)?;
    }
    simulation.release_messages(rule);
    wait_for_group(&mut simulation)?;
    simulation.wait_for_success(SETTLE_DURATION / 2, write)?;
    assert_eq!(count_aborts(&simulation), 0);
    simulation.finish().map(drop)
}

pub fn repeat_group_after_barrier_timeout(seed: u64) -> Outcome {
    let (mut simulation, clients) = start_two_guests(seed)?;
    let (_, rule) = start_delayed_group(&mut simulation)?;
    clients.into_iter().try_for_each(|client| simulation.write_blocks(client, [0]))?;
    simulation.release_messages(rule);
    wait_for_group(&mut simulation)?;
    simulation.finish()?;
    assert_eq!(count_aborts(&simulation), 1);
    Ok(())
}

/// Every snapshot of volume 1 is reported after 0.9 s, as behind a backlog of writes.
fn lengthen_barrier_until_it_covers_a_slow_member(seed: u64) -> Outcome {
    let (mut simulation, _) = start_two_guests(seed)?;
    let volume_id = simulation.get_volume_config(1).volume_id;
    let request = simulation.build_group_creation("group", [0, 1]);
    assert!(simulation.submit_admin_request(request));
    while count_snapshots(&simulation) == [0, 0] {
        assert!(count_aborts(&simulation) <= 3, "the barrier stays too short");
        let rule = simulation.add_rule(RuleAction::Hold, move |envelope| {
            let Message::ControlRequest(request) = &envelope.message else { return false };
            matches!(&**request, tervol_protocol::ControlRequest::SnapshotReport(report) if report.volume_id == volume_id)
        });
        simulation.wait_for_held_message(rule)?;
        simulation.run_for(3 * SETTLE_DURATION)?;
        let operation = simulation.get_volume_config(1).snapshot_operation;
        simulation.release_messages(rule);
        simulation.wait_until(TIMEOUT, "the report is applied", |simulation| {
            simulation.get_volume_config(1).snapshot_operation != operation
        })?;
    }
    assert_eq!(count_snapshots(&simulation), [1, 1]);
    simulation.finish().map(drop)
}

/// The new primary of volume 0 repeats the operation after the dependent writes, and its own barrier stays intact.
pub fn repeat_group_after_failover(seed: u64) -> Outcome {
    let (mut simulation, clients) = start_two_guests(seed)?;
    let (_, rule) = start_delayed_group(&mut simulation)?;
    clients.into_iter().try_for_each(|client| simulation.write_blocks(client, [0]))?;
    let primaries = [0, 1].map(|volume| simulation.find_primary(volume));
    let successor = simulation.list_members(0).into_iter().find(|server| !primaries.contains(&Some(*server)));
    simulation.move_primary(successor.expect("a volume has three members"))?;
    simulation.wait_for_kind(MessageKind::SnapshotReport)?;
    simulation.release_messages(rule);
    wait_for_group(&mut simulation)?;
    simulation.finish().map(drop)
}

fn resume_writes_without_controllers(seed: u64) -> Outcome {
    let (mut simulation, clients) = start_two_guests(seed)?;
    let (request, rule) = start_delayed_group(&mut simulation)?;
    simulation.remove_controller_quorum(&[]);
    simulation.release_messages(rule);
    for client in clients {
        let write = simulation.submit_write(client, get_block_bytes(0));
        simulation.wait_for_success(2 * SETTLE_DURATION, write)?;
    }
    simulation.restore_controller_quorum();
    simulation.wait_until(TIMEOUT, "the group is aborted", |simulation| count_aborts(simulation) == 1)?;
    simulation.wait_until_healthy(TIMEOUT)?;
    assert!([0, 1].iter().all(|volume| simulation.list_snapshots(*volume).is_empty()));
    for _ in 0..2 {
        assert!(simulation.submit_admin_request(request.clone()));
        wait_for_group(&mut simulation)?;
    }
    simulation.finish()?;
    assert_eq!(simulation.get_count("controller.snapshot_created"), 2);
    Ok(())
}

fn release_other_volumes_if_one_does_not_answer(seed: u64) -> Outcome {
    let (mut simulation, _) = start_two_guests(seed)?;
    let volume_id = simulation.get_volume_config(1).volume_id;
    let rule = simulation.add_rule(RuleAction::Hold, move |envelope| {
        let tervol_protocol::Message::ControlRequest(request) = &envelope.message else { return false };
        matches!(&**request, tervol_protocol::ControlRequest::SnapshotReport(report) if report.volume_id == volume_id)
    });
    let request = simulation.build_group_creation("group", [0, 1]);
    assert!(simulation.submit_admin_request(request));
    simulation.wait_for_held_message(rule)?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "single")?;
    simulation.run_for(20 * SETTLE_DURATION)?;
    assert_eq!((count_aborts(&simulation), count_snapshots(&simulation)), (1, [0, 0]));
    simulation.release_messages(rule);
    wait_for_group(&mut simulation)?;
    simulation.finish().map(drop)
}

fn abort_group_when_a_volume_is_deleted(seed: u64) -> Outcome {
    let (mut simulation, [first, second]) = start_two_guests(seed)?;
    simulation.release_client(second);
    simulation.retire_guest(1);
    simulation.run_for(SETTLE_DURATION)?;
    let (_, rule) = start_delayed_group(&mut simulation)?;
    assert!(simulation.request_deletion(simulation.get_volume_config(1).name.to_string()));
    simulation.wait_until(TIMEOUT, "the volume is deleted", |simulation| simulation.find_volume_config(1).is_none())?;
    let action = simulation.get_volume_config(0).snapshot_operation.map(|operation| operation.action);
    assert!(matches!(action, Some(SnapshotAction::Delete(_))), "action={action:?}");
    simulation.release_messages(rule);
    simulation.write_block(first, 0)?;
    simulation.finish()?;
    assert!(simulation.list_snapshots(0).is_empty());
    Ok(())
}

fn roll_back_and_delete_all_members_across_leader_change(seed: u64) -> Outcome {
    let (mut simulation, clients) = start_two_guests(seed)?;
    let expected = [simulation.write_block(clients[0], 0)?, simulation.write_block(clients[1], 0)?];
    let request = simulation.build_group_creation("group", [0, 1]);
    assert!(simulation.submit_admin_request(request));
    wait_for_group(&mut simulation)?;
    for client in clients {
        simulation.write_block(client, 0)?;
        simulation.release_client(client);
    }
    let group_id = simulation.list_snapshots(0)[0].group.expect("the snapshot has a group").group_id;
    for request in [GroupRequest::Rollback { group_id, is_purged: false }, GroupRequest::Delete { group_id }] {
        assert!(simulation.submit_admin_request(AdminRequest::ChangeSnapshotGroup { request, token: None }));
        simulation.wait_until(TIMEOUT, "the operation starts", |simulation| {
            [0, 1].iter().any(|volume| simulation.get_volume_config(*volume).snapshot_operation.is_some())
        })?;
        simulation.remove_controller_quorum(&[]);
        simulation.restore_controller_quorum();
        simulation.wait_until_healthy(TIMEOUT)?;
        simulation.run_for(4 * SETTLE_DURATION)?;
    }
    assert_eq!(count_snapshots(&simulation), [0, 0]);
    for volume in [0, 1] {
        let client = simulation.attach_volume(volume, volume, false)?;
        assert_eq!(simulation.read_block(client, 0)?, [expected[volume]]);
    }
    simulation.finish().map(drop)
}

fn needs_group_support(envelope: &Envelope) -> bool {
    let Message::ControlCommand(command) = &envelope.message else { return false };
    let configs = match &**command {
        ControlCommand::Volume(config) => std::slice::from_ref(config),
        ControlCommand::Assignments { configs, .. } => configs,
        _ => return false,
    };
    let mut actions = configs.iter().filter_map(|config| Some(config.snapshot_operation?.action));
    actions.any(|action| matches!(action, SnapshotAction::CreateWithBarrier(_) | SnapshotAction::ReleaseBarrier(_)))
}

/// Any node may go back until the finalization, so none may get a message of the new version, also across a rebuild and a leader change.
fn create_no_group_while_versions_are_mixed(seed: u64) -> Outcome {
    let config = SimulationConfig {
        volume_count: 2,
        initial_cluster_version: ClusterVersion::FIRST,
        ..SimulationConfig::new(seed)
    };
    let (mut simulation, client, [a, b, c]) = start_cluster(config)?;
    let rule = simulation.add_rule(RuleAction::Hold, needs_group_support);
    for server in [a, b, c] {
        let request = simulation.build_group_creation("early", [0, 1]);
        simulation.submit_admin_request(request);
        if server == b {
            simulation.destroy_server(b)
        } else {
            simulation.restart_server(server, CrashKind::Process)
        }
        simulation.write_block(client, 1)?;
        simulation.remove_controller_quorum(&[]);
        simulation.restore_controller_quorum();
        // Like a maintenance, the next step waits until a restarted member is confirmed.
        simulation.run_for(TIMEOUT / 30)?;
        simulation.wait_until_healthy(TIMEOUT)?;
    }
    assert!(simulation.get_held_messages(rule).is_empty() && count_snapshots(&simulation) == [0, 0]);
    simulation.finalize_upgrade();
    let request = simulation.build_group_creation("group", [0, 1]);
    assert!(simulation.submit_admin_request(request));
    simulation.wait_for_held_message(rule)?;
    simulation.release_messages(rule);
    wait_for_group(&mut simulation)?;
    simulation.finish().map(drop)
}
