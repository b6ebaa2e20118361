//! Forced recovery, and the replicas and gateways of the lost history.

use std::time::Duration;

use tervol_api::{FinishImportRequest, StartImportRequest, WriteLoss};
use tervol_controller::{AdminRequest, ImportCommand, ImportStep, SnapshotCommandKind as Kind, VolumeUpdate};
use tervol_protocol::{AttachmentGeneration, BLOCK_BYTES, ControlRequest, ExportMode, Message, RepairMessage};
use tervol_sim::{
    Address, Client, CrashKind, LinkFault, MessageKind, RuleAction, RuleId, Simulation, SimulationConfig, WriteId,
};
use tervol_storage::{DiskOperation, FileName};

use crate::support::*;

define_tests!(
    replace_lost_replicas_that_return_after_recovery,
    repair_reply_of_lost_history_is_refused,
    unfinished_rebuild_is_kept_only_on_request,
    unfinished_rebuild_drops_zeros_of_its_snapshots,
    inspected_survivor_refuses_late_rebuild,
    abandoned_plan_does_not_block_rebuild,
    sole_survivor_discards_damage,
    recover_from_sole_survivor_with_damaged_index,
    heal_after_crash_of_survivor_with_damaged_index,
    heal_after_crash_of_survivor_during_rewrite_of_its_index,
    sole_survivor_discards_damage_in_branch_point,
    keep_side_snapshot_despite_damage_in_branch_point,
    keep_side_snapshot_despite_damage_in_named_branch_point,
    delete_snapshot_that_successor_has_taken_again,
    keep_volume_incomplete_whose_survivor_lacks_end_of_import,
    keep_volume_incomplete_whose_survivor_has_missed_config_of_resumed_import,
    keep_backup_that_gets_config_of_resumed_import_late,
    send_no_write_of_import_to_former_backup_without_its_mark
);

/// C has missed writes when A and B are cut off. They go on saving writes, with stamps that C reuses, and return.
pub fn replace_lost_replicas_that_return_after_recovery(seed: u64) -> Outcome {
    let mut config = SimulationConfig::new(seed);
    config.server_count = 3;
    config.gateway_count = 2;
    let (mut simulation, old_client, [a, b, c]) = start_cluster(config)?;
    let (expected, old_replica_id) = (simulation.read_block(old_client, 0)?, simulation.find_replica_id(a, 0));
    for inside in [Address::Server(a), Address::Server(b), Address::Gateway(0)] {
        for outside in [Address::Server(c), Address::Controller, Address::Gateway(1)] {
            simulation.cut_both_directions(inside, outside);
        }
    }
    simulation.write_blocks(old_client, [0, 1, 2].repeat(10))?;
    simulation.run_for(TIMEOUT / 10)?;
    let plan = simulation.recover_volume("volume-0")?.expect("two replicas are lost");
    assert_eq!((plan.write_loss, plan.dropped_replicas.len()), (WriteLoss::Recent, 2));
    simulation.write_block(old_client, 3)?;

    simulation.end_faults();
    let client = simulation.attach_volume(1, 0, false)?;
    let new_write = simulation.write_block(client, 1)?;
    simulation.wait_until_healthy(TIMEOUT)?;
    assert_ne!(simulation.find_replica_id(a, 0), old_replica_id);
    simulation.move_primary(a)?;
    for (block, expected) in [(0, expected), (1, vec![new_write]), (2, vec![WriteId::ZERO]), (3, vec![WriteId::ZERO])] {
        assert_eq!(simulation.read_block(client, block)?, expected);
    }
    let operation = simulation.submit_read(old_client, get_block_bytes(0));
    simulation.run_for(SETTLE_DURATION)?;
    assert_eq!(simulation.get_result(operation), Some(Err(tervol_gateway::IoError::Fenced)));
    simulation.finish().map(drop)
}

/// While C repairs a block after the recovery, it gets an answer from A's former replica, which has other data under
/// the same stamp.
pub fn repair_reply_of_lost_history_is_refused(seed: u64) -> Outcome {
    let mut config = SimulationConfig::new(seed);
    config.server_count = 3;
    config.audit_probability = 0.0;
    let (mut simulation, client, [a, b, c]) = start_cluster(config)?;
    let expected = simulation.read_block(client, 0)?;
    let old_replica_id = simulation.get_replica(a).replica_id;
    [a, b].into_iter().for_each(|server| simulation.crash_server(server, CrashKind::Process));
    simulation.run_for(TIMEOUT / 10)?;
    simulation.recover_volume("volume-0")?.expect("two replicas are lost");
    simulation.end_faults();
    simulation.wait_until_healthy(TIMEOUT)?;
    let client = simulation.attach_volume(0, 0, true)?;
    simulation.run_for(TIMEOUT)?;

    let rule = simulation.add_rule(RuleAction::Hold, move |envelope| {
        envelope.destination == Address::Server(c)
            && matches!(envelope.message, Message::Repair(RepairMessage::Reply { .. }))
    });
    assert!(simulation.corrupt_block(c, 0, 0));
    let read = simulation.submit_read(client, get_block_bytes(0));
    simulation.wait_for_held_message(rule)?;
    simulation.disable_rule(rule);
    let mut envelope = simulation.get_held_messages(rule)[0].clone();
    let Message::Repair(RepairMessage::Reply { replica_id, versions, .. }) = &mut envelope.message else {
        unreachable!("the rule holds replies")
    };
    *replica_id = old_replica_id;
    versions.payload = tervol_protocol::Payload::new(
        vec![0xee; BLOCK_BYTES as usize].into(),
        simulation.get_volume_config(0).lineage_id,
        0,
    );
    simulation.deliver_message(envelope);
    simulation.wait_for_success(TIMEOUT, read)?;
    assert_eq!(simulation.get_read_values(read), expected);
    simulation.finish().map(drop)
}

/// Evicts C and lets it return, holds back the start of its rebuild, then cuts A and B off from the controller and the
/// gateway. Returns the servers, the expected content of block 0, and the rules that hold `StartRebuild` and C's configs.
fn lose_members_before_rebuild(seed: u64) -> Outcome<(Simulation, [usize; 3], WriteId, [RuleId; 2])> {
    let mut config = SimulationConfig::new(seed);
    config.server_count = 3;
    let (mut simulation, client, [a, b, c]) = start_cluster(config)?;
    let expected = simulation.read_block(client, 0)?;
    simulation.run_for(SETTLE_DURATION)?;
    simulation.crash_server(c, CrashKind::Process);
    simulation.write_block(client, 1)?;
    simulation.wait_until(TIMEOUT, "C is evicted", |simulation| !simulation.list_members(0).contains(&c))?;
    simulation.write_blocks(client, [1, 2, 3])?;
    let rule = simulation.add_rule(RuleAction::Hold, |envelope| envelope.get_kind() == MessageKind::StartRebuild);
    simulation.start_server(c);
    simulation.wait_for_held_message(rule)?;
    simulation.run_for(SETTLE_DURATION)?;
    let config_rule = simulation.add_rule(RuleAction::Hold, move |envelope| {
        envelope.destination == Address::Server(c) && envelope.get_kind() == MessageKind::Config
    });
    for server in [a, b] {
        simulation.cut_both_directions(Address::Server(server), Address::Controller);
        simulation.cut_both_directions(Address::Server(server), Address::Gateway(0));
    }
    simulation.run_for(TIMEOUT / 10)?;
    Ok((simulation, [a, b, c], expected[0], [rule, config_rule]))
}

/// The lost primary's `StartRebuild` reaches C after its inspection, and before the config of the recovery.
fn inspected_survivor_refuses_late_rebuild(seed: u64) -> Outcome {
    let (mut simulation, [a, _, c], expected, [rebuild_rule, config_rule]) = lose_members_before_rebuild(seed)?;
    simulation.recover_volume("volume-0")?.expect("two replicas are lost");
    simulation.release_messages(rebuild_rule);
    simulation.cut_both_directions(Address::Server(c), Address::Server(a));
    simulation.run_for(SETTLE_DURATION)?;
    assert!(simulation.get_replica(c).coverage.is_complete);
    simulation.release_messages(config_rule);
    simulation.end_faults();
    simulation.wait_until_healthy(TIMEOUT)?;
    let client = simulation.attach_volume(0, 0, true)?;
    assert_eq!(simulation.read_block(client, 0)?, [expected]);
    simulation.finish().map(drop)
}

/// C is inspected, but A and B return before the operator confirms the plan.
fn abandoned_plan_does_not_block_rebuild(seed: u64) -> Outcome {
    let (mut simulation, [.., c], _, rules) = lose_members_before_rebuild(seed)?;
    assert!(simulation.submit_admin_request(AdminRequest::PlanRecovery { name: "volume-0".into(), server: None }));
    simulation.wait_for_message(TIMEOUT, |envelope| {
        matches!(&envelope.message, Message::ControlRequest(request) if matches!(**request, ControlRequest::InspectionReport(_)))
    })?;
    rules.into_iter().for_each(|rule| simulation.release_messages(rule));
    simulation.end_faults();
    simulation.wait_until_healthy(TIMEOUT)?;
    assert!(simulation.list_members(0).contains(&c));
    simulation.finish().map(drop)
}

/// A outlives B and C, so no write is lost, but its damaged block stops every rebuild.
pub fn sole_survivor_discards_damage(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    let expected = simulation.read_block(client, INITIAL_BLOCKS[2])?;
    simulation.run_for(TIMEOUT)?;
    assert_eq!(simulation.recover_volume("volume-0")?, None);
    [b, c].into_iter().for_each(|server| simulation.wipe_disk(server));
    assert!(simulation.corrupt_block(a, 0, INITIAL_BLOCKS[1]));
    simulation.tolerate_corruption(a);
    simulation.end_faults();
    simulation.run_for(TIMEOUT / 4)?;
    assert_eq!(simulation.list_members(0), [a]);

    let plan = simulation.recover_volume("volume-0")?.expect("the survivor is damaged");
    assert_eq!(plan.write_loss, WriteLoss::None);
    assert_eq!(plan.damaged_byte_ranges, [get_block_bytes(INITIAL_BLOCKS[1])]);
    simulation.run_for(SETTLE_DURATION)?;
    let client = simulation.attach_volume(0, 0, true)?;
    assert_eq!(simulation.read_block(client, INITIAL_BLOCKS[1])?, [WriteId::ZERO]);
    assert_eq!(simulation.read_block(client, INITIAL_BLOCKS[2])?, expected);
    simulation.finish().map(drop)
}

/// Each round ends with a checkpoint, so the damage removes one round at most.
fn damage_index_of_sole_survivor(seed: u64) -> Outcome<(Simulation, usize, WriteId)> {
    let mut config = SimulationConfig::new(seed);
    config.store.index_rewrite_bytes = 1 << 20;
    let checkpoint_interval = config.store.checkpoint_interval;
    let (mut simulation, client, [a, b, c]) = start_cluster(config)?;
    for round in 0..4 {
        simulation.write_bytes(client, round * 3 * BLOCK_BYTES..(round * 3 + 20) * BLOCK_BYTES)?;
        simulation.write_block(client, INITIAL_BLOCKS[round as usize])?;
        simulation.change_snapshots(0, [Kind::Create, Kind::Delete][round as usize % 2], "snapshot")?;
        simulation.run_for(2 * checkpoint_interval)?;
    }
    let expected = simulation.write_block(client, 5)?;
    simulation.run_for(checkpoint_interval / 20)?;
    [b, c].into_iter().for_each(|server| simulation.wipe_disk(server));
    simulation.crash_server(a, CrashKind::PowerLoss);
    simulation.corrupt_indexes(a);
    simulation.end_faults();
    simulation.run_for(TIMEOUT / 4)?;
    assert_eq!(simulation.recover_volume("volume-0")?, None);
    Ok((simulation, a, expected))
}

/// The rewrite of A's index is slow. A crashes as soon as it has logged a record of the recovery, or else after `max_delay`.
fn check_crash_of_survivor_with_damaged_index(seed: u64, max_delay: Duration) -> Outcome {
    const REWRITE_DELAY: Duration = Duration::from_millis(200);
    let (mut simulation, a, expected) = damage_index_of_sole_survivor(seed)?;
    simulation
        .stall_disk(a, |operation| matches!(operation, DiskOperation::Write { file: FileName::Index { .. }, .. }));
    let last_lsn = simulation.get_last_lsn(a);
    simulation.recover_volume_from("volume-0", Some(a))?.expect("no replica is complete");
    simulation.wait_until(TIMEOUT, "A has accepted the recovery", |simulation| {
        !simulation.get_replica(a).header.is_suspect
    })?;
    let (step, mut delay) = (Duration::from_micros(100), Duration::ZERO);
    while delay < max_delay && simulation.get_replica(a).durable_lsn <= last_lsn {
        if delay == REWRITE_DELAY {
            simulation.resume_disk(a);
        }
        simulation.run_for(step)?;
        delay += step;
    }
    simulation.crash_server(a, CrashKind::PowerLoss);
    simulation.resume_disk(a);
    simulation.start_server(a);
    simulation.wait_until_healthy(TIMEOUT)?;
    let client = simulation.attach_volume(0, 0, true)?;
    assert_eq!(simulation.read_block(client, 5)?, [expected]);
    simulation.finish().map(drop)
}

fn heal_after_crash_of_survivor_with_damaged_index(seed: u64) -> Outcome {
    check_crash_of_survivor_with_damaged_index(seed, TIMEOUT)
}

fn heal_after_crash_of_survivor_during_rewrite_of_its_index(seed: u64) -> Outcome {
    check_crash_of_survivor_with_damaged_index(seed, Duration::from_millis(200 + seed % 8))
}

fn recover_from_sole_survivor_with_damaged_index(seed: u64) -> Outcome {
    let (mut simulation, a, expected) = damage_index_of_sole_survivor(seed)?;
    let plan = simulation.recover_volume_from("volume-0", Some(a))?.expect("no replica is complete");
    assert_eq!(plan.write_loss, WriteLoss::Arbitrary);
    simulation.wait_until_healthy(TIMEOUT)?;
    simulation.restart_server(a, CrashKind::PowerLoss);
    let client = simulation.attach_volume(0, 0, true)?;
    assert_eq!(simulation.read_block(client, 5)?, [expected]);
    simulation.finish().map(drop)
}

/// Before cluster version 7, trimming the damaged version in the head does not make it dead.
fn sole_survivor_discards_damage_in_branch_point(seed: u64) -> Outcome {
    let initial_cluster_version = tervol_protocol::ClusterVersion::SNAPSHOT_GROUPS;
    recover_from_damage_in_branch_point(
        SimulationConfig { initial_cluster_version, ..SimulationConfig::new(seed) },
        &["side"],
    )
}

fn keep_side_snapshot_despite_damage_in_branch_point(seed: u64) -> Outcome {
    recover_from_damage_in_branch_point(SimulationConfig::new(seed), &[])
}

fn keep_side_snapshot_despite_damage_in_named_branch_point(seed: u64) -> Outcome {
    recover_from_damage_in_branch_point(SimulationConfig::new(seed), &["branch-point"])
}

/// The damaged version belongs to a snapshot with two children, which is deleted unless `expected_snapshots` has it. The snapshot on the other branch reads a newer one.
fn recover_from_damage_in_branch_point(config: SimulationConfig, expected_snapshots: &[&str]) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_cluster(config)?;
    simulation.change_snapshots(0, Kind::Create, "branch-point")?;
    simulation.write_block(client, INITIAL_BLOCKS[1])?;
    simulation.change_snapshots(0, Kind::Create, "side")?;
    simulation.release_client(client);
    simulation.change_snapshots(0, Kind::Rollback, "branch-point")?;
    if !expected_snapshots.contains(&"branch-point") {
        simulation.change_snapshots(0, Kind::Delete, "branch-point")?;
    }
    simulation.run_for(TIMEOUT)?;
    [b, c].into_iter().for_each(|server| simulation.wipe_disk(server));
    assert!(simulation.corrupt_block(a, 0, INITIAL_BLOCKS[1]));
    simulation.tolerate_corruption(a);
    simulation.end_faults();
    simulation.run_for(TIMEOUT / 4)?;

    let plan = simulation.recover_volume("volume-0")?.expect("the survivor is damaged");
    simulation.wait_until_healthy(TIMEOUT)?;
    assert_eq!(plan.damaged_byte_ranges, [get_block_bytes(INITIAL_BLOCKS[1])]);
    assert_eq!(plan.damaged_snapshots, expected_snapshots);
    simulation.finish().map(drop)
}

/// Replaces C, loses A and B while D has copied only the first region, and recovers the volume from D.
fn recover_from_unfinished_rebuild(simulation: &mut Simulation, [a, b, c]: [usize; 3]) -> Outcome {
    let rule = simulation.add_rule(RuleAction::Drop, is_base_chunk_after_first_region);
    let d = simulation.replace_backup(c)?;
    simulation.wait_for_kind(MessageKind::BaseChunkWritten)?;
    simulation.run_for(SETTLE_DURATION)?;
    [a, b].into_iter().for_each(|server| simulation.crash_server(server, CrashKind::Process));
    simulation.run_for(TIMEOUT / 10)?;
    assert_eq!(simulation.recover_volume("volume-0")?, None);
    let plan = simulation.recover_volume_from("volume-0", Some(d))?.expect("two replicas are lost");
    assert_eq!(plan.write_loss, WriteLoss::Arbitrary);

    simulation.disable_rule(rule);
    simulation.end_faults();
    simulation.run_for(SETTLE_DURATION)
}

pub fn unfinished_rebuild_is_kept_only_on_request(seed: u64) -> Outcome {
    let (mut simulation, client, members) = start_cluster(SimulationConfig::new(seed))?;
    let expected = simulation.read_block(client, 0)?;
    recover_from_unfinished_rebuild(&mut simulation, members)?;
    let client = simulation.attach_volume(0, 0, true)?;
    assert_eq!(simulation.read_block(client, 0)?, expected);
    assert_eq!(simulation.read_block(client, INITIAL_BLOCKS[3])?, [WriteId::ZERO]);
    simulation.finish().map(drop)
}

/// Snapshots hold written zeros where the head has a tombstone, and where a rollback has left it a hole. The recovery
/// deletes those versions with the snapshots, so the reference model must not adopt them for the head.
fn unfinished_rebuild_drops_zeros_of_its_snapshots(seed: u64) -> Outcome {
    let (mut simulation, client, members) = start_cluster(SimulationConfig::new(seed))?;
    let (trimmed_block, rolled_back_block) = (1, 2);
    let trim_bytes = |simulation: &mut Simulation, bytes| {
        let operation = simulation.submit_trim(client, bytes);
        simulation.wait_for_success(TIMEOUT, operation)
    };
    let write_zeros = |simulation: &mut Simulation, block| {
        let first_sector = block * BLOCK_BYTES..block * BLOCK_BYTES + 512;
        simulation.write_bytes(client, first_sector.clone())?;
        trim_bytes(simulation, first_sector)
    };
    write_zeros(&mut simulation, trimmed_block)?;
    simulation.change_snapshots(0, Kind::Create, "first")?;
    trim_bytes(&mut simulation, get_block_bytes(trimmed_block))?;
    simulation.change_snapshots(0, Kind::Create, "second")?;
    write_zeros(&mut simulation, rolled_back_block)?;
    simulation.change_snapshots(0, Kind::Create, "third")?;
    simulation.release_client(client);
    simulation.change_snapshots(0, Kind::Rollback, "second")?;
    recover_from_unfinished_rebuild(&mut simulation, members)?;
    simulation.finish().map(drop)
}

/// A logs a write and then a snapshot, and crashes before it has replicated them. Its successor takes that snapshot
/// without the write.
fn delete_snapshot_that_successor_has_taken_again(seed: u64) -> Outcome {
    let mut config = SimulationConfig::new(seed);
    config.server_count = 3;
    let (mut simulation, client, [a, b, c]) = start_cluster(config)?;
    simulation.change_snapshots(0, Kind::Create, "committed")?;
    let rules = [b, c].map(|server| simulation.drop_appends_to(server));
    simulation.submit_write(client, get_block_bytes(0));
    simulation.run_for(SETTLE_DURATION / 3)?;
    let request = simulation.build_snapshot_request(0, Kind::Create, "retaken");
    assert!(simulation.submit_admin_request(request));
    simulation.run_for(SETTLE_DURATION / 3)?;
    simulation.crash_server(a, CrashKind::Process);
    simulation.restart_gateway();
    rules.into_iter().for_each(|rule| simulation.disable_rule(rule));
    simulation.wait_until(TIMEOUT, "the snapshot is saved", |simulation| simulation.list_snapshots(0).len() == 2)?;
    [b, c].into_iter().for_each(|server| simulation.crash_server(server, CrashKind::Process));
    simulation.start_server(a);
    simulation.run_for(TIMEOUT / 10)?;

    let plan = simulation.recover_volume("volume-0")?.expect("two replicas are lost");
    assert_eq!(plan.damaged_snapshots, ["retaken"]);
    simulation.end_faults();
    simulation.wait_until(TIMEOUT, "the snapshot is deleted", |simulation| simulation.list_snapshots(0).len() == 1)?;
    simulation.finish().map(drop)
}

fn execute_import_step(simulation: &mut Simulation, step: ImportStep) -> Outcome {
    let update = VolumeUpdate::Import(ImportCommand { import_token: 1, step });
    assert!(simulation.submit_admin_request(AdminRequest::UpdateVolume { name: "volume-0".into(), update }));
    simulation.run_for(TIMEOUT / 10)
}

fn get_attachment_generation(simulation: &Simulation) -> AttachmentGeneration {
    simulation.get_volume_config(0).attachment.expect("the client is attached").generation
}

/// Calls `prepare_start` just before the start.
fn start_import(
    seed: u64,
    prepare_start: impl FnOnce(&mut Simulation, [usize; 3]) -> Outcome,
) -> Outcome<(Simulation, Client, [usize; 3])> {
    let mut config = SimulationConfig { server_count: 3, ..SimulationConfig::new(seed) };
    config.replication_limits.rejoin_bytes = 1 << 20;
    let (mut simulation, client, members) = start_cluster(config)?;
    simulation.change_snapshots(0, Kind::Create, "base")?;
    simulation.run_for(SETTLE_DURATION)?;
    prepare_start(&mut simulation, members)?;
    let start = StartImportRequest {
        volume_id: simulation.get_volume_config(0).volume_id,
        attachment_generation: Some(get_attachment_generation(&simulation)),
        size_bytes: simulation.get_volume_config(0).size_bytes,
        base_snapshot_id: Some(simulation.list_snapshots(0)[0].id.0),
        should_roll_back: false,
        snapshot_name: "target".into(),
    };
    execute_import_step(&mut simulation, ImportStep::Start(start))?;
    Ok((simulation, client, members))
}

/// C is down, and returns when the import has ended and both other replicas are lost.
fn recover_from_partial_import(simulation: &mut Simulation, client: Client, [a, b, c]: [usize; 3]) -> Outcome {
    simulation.write_block(client, 1)?;
    let attachment_generation = get_attachment_generation(simulation);
    execute_import_step(simulation, ImportStep::Finish(FinishImportRequest { attachment_generation, snapshot: None }))?;
    assert!([a, b].iter().all(|server| !simulation.get_replica(*server).header.has_unfinished_import));
    [a, b].into_iter().for_each(|server| simulation.crash_server(server, CrashKind::Process));
    simulation.start_server(c);
    simulation.run_for(TIMEOUT / 10)?;

    assert!(simulation.get_replica(c).header.has_unfinished_import);
    assert!(simulation.recover_volume("volume-0")?.expect("two replicas are lost").has_partial_import);
    assert!(simulation.get_volume_config(0).has_unfinished_import);
    Ok(())
}

fn keep_volume_incomplete_whose_survivor_lacks_end_of_import(seed: u64) -> Outcome {
    let (mut simulation, client, members @ [.., c]) = start_import(seed, |_, _| Ok(()))?;
    assert!(simulation.get_replica(c).header.has_unfinished_import);
    simulation.crash_server(c, CrashKind::Process);
    recover_from_partial_import(&mut simulation, client, members)
}

/// Detaches the volume, cuts the controller's link to `server`, and writes through a new attachment of the import.
fn resume_import_without_config(simulation: &mut Simulation, client: Client, server: usize) -> Outcome<Client> {
    simulation.release_client(client);
    simulation.wait_until(TIMEOUT, "the volume is detached", |simulation| {
        simulation.get_volume_config(0).attachment.is_none()
    })?;
    simulation.cut_link(Address::Controller, Address::Server(server), LinkFault::Drop);
    let client = simulation.request_export(0, 0, ExportMode::Lock(1), false);
    simulation.wait_until(TIMEOUT, "the import is attached", |simulation| simulation.is_attached(client))?;
    simulation.write_block(client, 0)?;
    simulation.run_for(SETTLE_DURATION / 10)?;
    Ok(client)
}

fn keep_volume_incomplete_whose_survivor_has_missed_config_of_resumed_import(seed: u64) -> Outcome {
    let (mut simulation, client, members @ [.., c]) = start_import(seed, |_, _| Ok(()))?;
    let client = resume_import_without_config(&mut simulation, client, c)?;
    simulation.crash_server(c, CrashKind::Process);
    simulation.restore_link(Address::Controller, Address::Server(c));
    recover_from_partial_import(&mut simulation, client, members)
}

fn keep_backup_that_gets_config_of_resumed_import_late(seed: u64) -> Outcome {
    let (mut simulation, client, [a, _, c]) = start_import(seed, |_, _| Ok(()))?;
    let client = resume_import_without_config(&mut simulation, client, c)?;
    simulation.restore_link(Address::Controller, Address::Server(c));
    simulation.write_block(client, 1)?;
    simulation.run_for(TIMEOUT / 10)?;
    assert_eq!(simulation.get_replica(c).last_position, simulation.get_replica(a).last_position);
    assert_eq!(simulation.get_server_counters(a).evictions_proposed, 0);
    Ok(())
}

/// C was evicted before the start, which therefore has not waited for it.
fn send_no_write_of_import_to_former_backup_without_its_mark(seed: u64) -> Outcome {
    let (mut simulation, client, [a, _, c]) = start_import(seed, |simulation, [.., c]| {
        simulation.isolate_node(Address::Server(c));
        simulation.wait_until(TIMEOUT, "C may rejoin", |simulation| {
            simulation.get_volume_config(0).learners.iter().any(|learner| learner.can_rejoin)
        })
    })?;
    let start_position = simulation.get_replica(a).last_position;
    simulation.restore_link(Address::Server(a), Address::Server(c));
    simulation.restore_link(Address::Server(c), Address::Server(a));
    simulation.write_block(client, 1)?;
    simulation.run_for(TIMEOUT / 10)?;
    let replica = simulation.get_replica(c);
    assert!(!replica.header.has_unfinished_import && replica.last_position <= start_position);
    Ok(())
}
