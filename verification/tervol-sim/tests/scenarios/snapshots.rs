//! Snapshots, rollbacks and clones that meet a rebuild, a failover or each other.

use tervol_controller::{AdminRequest, SnapshotCommandKind as Kind};
use tervol_protocol::{BLOCKS_PER_REGION, Lane, Message, PrimaryMessage, REGION_BYTES, RecordBody};
use tervol_server::ScrubOptions;
use tervol_sim::{Address, CrashKind, MessageKind, RuleAction, Simulation, SimulationConfig, WriteId};

use crate::support::*;

define_tests!(
    rebuild_snapshots_that_change_during_the_copy,
    catch_up_across_rollback_and_deletion,
    send_payload_that_a_snapshot_keeps,
    report_snapshot_only_when_saved,
    repeat_request_across_failover_and_leader_change,
    undo_rollback_across_failovers,
    delay_attachment_until_rollback_ends,
    drop_queued_write_at_rollback,
    keep_origin_until_clone_has_primary,
    seed_clone_on_returning_server,
    hold_repair_until_log_catches_up,
    copy_clone_whose_local_origin_is_damaged,
    rebuild_clone_from_backup_with_more_allocated_regions,
);

fn submit_change(simulation: &mut Simulation, kind: Kind, name: &str) -> AdminRequest {
    let request = simulation.build_snapshot_request(0, kind, name);
    assert!(simulation.submit_admin_request(request.clone()));
    request
}

/// Readers prefer the primary, so the final checks read every snapshot from `server`.
fn finish_on_server(mut simulation: Simulation, server: usize) -> Outcome {
    simulation.wait_until_healthy(TIMEOUT)?;
    assert_eq!(simulation.get_count("server.digest_mismatches"), 0);
    simulation.read_back_snapshots(0)?;
    simulation.move_primary(server)?;
    let read_count = simulation.get_server_counters(server).snapshot_reads;
    simulation.finish()?;
    assert!(simulation.get_server_counters(server).snapshot_reads > read_count);
    Ok(())
}

/// The base lane has passed one region and not the others.
fn rebuild_snapshots_that_change_during_the_copy(seed: u64) -> Outcome {
    let (mut simulation, client, [_, _, c]) = start_cluster(SimulationConfig::new(seed))?;
    for name in ["first", "second", "third"] {
        simulation.write_blocks(client, INITIAL_BLOCKS)?;
        simulation.change_snapshots(0, Kind::Create, name)?;
    }
    let chunk_rule = simulation.add_rule(RuleAction::Hold, is_base_chunk_after_first_region);
    let d = simulation.replace_backup(c)?;
    simulation.wait_for_kind(MessageKind::Verified)?;
    simulation.write_blocks(client, INITIAL_BLOCKS)?;
    simulation.change_snapshots(0, Kind::Create, "fourth")?;
    simulation.change_snapshots(0, Kind::Delete, "second")?;
    simulation.release_client(client);
    simulation.change_snapshots(0, Kind::Rollback, "first")?;
    simulation.clone_volume(0, "third")?;
    assert!(!simulation.get_replica(d).coverage.is_complete);
    simulation.release_messages(chunk_rule);
    simulation.wait_for_promotion(d)?;
    finish_on_server(simulation, d)
}

/// C returns with versions that have become dead, and a catalog that shares no snapshot but one with the primary's.
fn catch_up_across_rollback_and_deletion(seed: u64) -> Outcome {
    let config = SimulationConfig { replacement_delay: TIMEOUT, ..SimulationConfig::new(seed) };
    let (mut simulation, client, [_, _, c]) = start_cluster(config)?;
    simulation.change_snapshots(0, Kind::Create, "kept")?;
    simulation.write_blocks(client, [0, 1, 2])?;
    simulation.change_snapshots(0, Kind::Create, "deleted")?;
    simulation.write_blocks(client, [0, 3])?;
    simulation.run_for(SETTLE_DURATION)?;
    simulation.crash_server(c, CrashKind::PowerLoss);
    simulation.wait_until(TIMEOUT, "C is evicted", |simulation| !simulation.list_members(0).contains(&c))?;
    simulation.release_client(client);
    simulation.change_snapshots(0, Kind::Rollback, "kept")?;
    simulation.change_snapshots(0, Kind::Delete, "deleted")?;
    let client = simulation.attach_volume(0, 0, false)?;
    simulation.write_block(client, 1)?;
    simulation.change_snapshots(0, Kind::Create, "new")?;
    simulation.start_server(c);
    simulation.wait_for_promotion(c)?;
    assert!(simulation.get_server_counters(c).base_lane_bytes_received < 2 * 4096);
    finish_on_server(simulation, c)
}

/// Two pairs of writes to one block wait on a full log lane, in a region that is already verified. A snapshot lies
/// between the writes of the second pair.
pub fn send_payload_that_a_snapshot_keeps(seed: u64) -> Outcome {
    let (mut simulation, client, [_, _, c]) = start_cluster(SimulationConfig::new(seed))?;
    let chunk_rule = simulation.add_rule(RuleAction::Hold, is_base_chunk_after_first_region);
    let d = simulation.replace_backup(c)?;
    simulation.wait_for_kind(MessageKind::Verified)?;
    let acknowledgment_rule = simulation.add_rule(RuleAction::Hold, move |envelope| {
        envelope.source == Address::Server(d) && envelope.get_kind() == MessageKind::Acknowledgment
    });
    simulation.write_blocks(client, (10..50).chain([1, 1, 0]))?;
    simulation.change_snapshots(0, Kind::Create, "between")?;
    simulation.write_block(client, 0)?;
    let omission_rule = simulation.add_rule(RuleAction::Copy, |envelope| {
        let Message::Primary(fenced) = &envelope.message else { return false };
        let PrimaryMessage::Append(append) = &fenced.body else { return false };
        envelope.lane == Lane::Log && append.records.iter().any(|record| record.body == RecordBody::Omitted)
    });
    simulation.release_messages(acknowledgment_rule);
    simulation.wait_for_held_message(omission_rule)?;
    simulation.take_held_messages(omission_rule);
    simulation.release_messages(chunk_rule);
    crate::proof::promote_without_mismatch(&mut simulation, d)?;
    finish_on_server(simulation, d)
}

/// The record reaches only the primary, which is then destroyed.
pub fn report_snapshot_only_when_saved(seed: u64) -> Outcome {
    let (mut simulation, _, [a, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    let rules = [b, c].map(|server| simulation.drop_appends_to(server));
    let lsn = simulation.get_last_lsn(a);
    submit_change(&mut simulation, Kind::Create, "first");
    simulation.run_for(SETTLE_DURATION)?;
    assert_eq!((simulation.get_last_lsn(a), simulation.get_last_lsn(b)), (lsn.next(), lsn));
    simulation.destroy_server(a);
    rules.into_iter().for_each(|rule| simulation.disable_rule(rule));
    simulation.wait_until(TIMEOUT, "the snapshot exists", |simulation| simulation.list_snapshots(0).len() == 1)?;
    simulation.finish().map(drop)
}

/// Each operation is saved, but its report is lost with the primary and the controller leader. The client repeats its
/// request then, and once more after a later write.
fn repeat_request_across_failover_and_leader_change(seed: u64) -> Outcome {
    let (mut simulation, client, _) = start_cluster(SimulationConfig::new(seed))?;
    simulation.release_client(client);
    let mut requests = Vec::new();
    for kind in [Kind::Create, Kind::Rollback, Kind::Delete] {
        let report_rule = simulation.intercept_kind(RuleAction::Hold, MessageKind::SnapshotReport);
        requests.push(submit_change(&mut simulation, kind, "first"));
        simulation.wait_for_held_message(report_rule)?;
        simulation.restart_server(simulation.find_primary(0).expect("a primary has reported"), CrashKind::PowerLoss);
        simulation.remove_controller_quorum(&[]);
        simulation.restore_controller_quorum();
        simulation.wait_for_election()?;
        simulation.release_messages(report_rule);
        simulation.submit_admin_request(requests[requests.len() - 1].clone());
        simulation.wait_until_healthy(TIMEOUT)?;
        simulation.run_for(4 * SETTLE_DURATION)?;
    }
    simulation.change_snapshots(0, Kind::Create, "first")?;
    let client = simulation.attach_volume(0, 0, false)?;
    let expected = simulation.write_block(client, 0)?;
    simulation.release_client(client);
    simulation.run_for(SETTLE_DURATION)?;
    assert!(requests.into_iter().all(|request| simulation.submit_admin_request(request)));
    simulation.run_for(SETTLE_DURATION)?;
    let counts = ["snapshot_created", "rolled_back", "snapshot_deleted"]
        .map(|kind| simulation.get_count(&format!("controller.{kind}")));
    assert_eq!(counts, [2, 1, 1]);
    let client = simulation.attach_volume(0, 0, false)?;
    assert_eq!(simulation.read_block(client, 0)?, [expected]);
    simulation.finish().map(drop)
}

/// Both operations of a reversible rollback are saved, and each is repeated by another primary under another leader.
fn undo_rollback_across_failovers(seed: u64) -> Outcome {
    let (mut simulation, client, _) = start_cluster(SimulationConfig::new(seed))?;
    simulation.change_snapshots(0, Kind::Create, "first")?;
    let expected = simulation.write_block(client, 0)?;
    simulation.release_client(client);
    submit_change(&mut simulation, Kind::ReversibleRollback, "first");
    for snapshot_count in [1, 2] {
        let is_started = |simulation: &Simulation| simulation.list_snapshots(0).len() == snapshot_count;
        simulation.wait_until(TIMEOUT, "the operation starts", is_started)?;
        let report_rule = simulation.intercept_kind(RuleAction::Hold, MessageKind::SnapshotReport);
        simulation.run_for(SETTLE_DURATION)?;
        simulation.restart_server(simulation.find_primary(0).expect("a primary has reported"), CrashKind::PowerLoss);
        simulation.remove_controller_quorum(&[]);
        simulation.restore_controller_quorum();
        simulation.wait_for_election()?;
        simulation.release_messages(report_rule);
    }
    simulation
        .wait_until(TIMEOUT, "the rollback ends", |simulation| simulation.get_count("controller.rolled_back") == 1)?;
    simulation.run_for(4 * SETTLE_DURATION)?;
    let retained_name = simulation.list_snapshots(0)[1].name.clone();
    simulation.change_snapshots(0, Kind::ReversibleRollback, &retained_name)?;
    let client = simulation.attach_volume(0, 0, false)?;
    assert_eq!(simulation.read_block(client, 0)?, [expected]);
    simulation.finish().map(drop)
}

/// The rollback is saved but its report is lost, so the next primary repeats it. A guest asks for the volume before.
pub fn delay_attachment_until_rollback_ends(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, _]) = start_cluster(SimulationConfig::new(seed))?;
    simulation.change_snapshots(0, Kind::Create, "first")?;
    simulation.release_client(client);
    let report_rule = simulation.intercept_kind(RuleAction::Hold, MessageKind::SnapshotReport);
    submit_change(&mut simulation, Kind::Rollback, "first");
    simulation.wait_for_held_message(report_rule)?;
    let client = simulation.request_attachment(1, 0, false);
    simulation.run_for(SETTLE_DURATION)?;
    if simulation.is_attached(client) {
        simulation.write_block(client, 0)?;
    }
    simulation.move_primary(b)?;
    simulation.release_messages(report_rule);
    simulation.wait_until(TIMEOUT, "the guest is attached", |simulation| simulation.is_attached(client))?;
    simulation.wait_until_healthy(TIMEOUT)?;
    simulation.read_block(client, 0)?;
    simulation.finish().map(drop)
}

/// A write waits at the primary for room in the window while its gateway is detached by force.
pub fn drop_queued_write_at_rollback(seed: u64) -> Outcome {
    let mut config = SimulationConfig::new(seed);
    config.replication_limits.window_bytes = 4096;
    let (mut simulation, client, [a, ..]) = start_cluster(config)?;
    simulation.change_snapshots(0, Kind::Create, "first")?;
    let acknowledgment_rule = simulation.intercept_kind(RuleAction::Hold, MessageKind::Acknowledgment);
    let lsn = simulation.get_last_lsn(a);
    simulation.submit_write(client, get_block_bytes(5));
    simulation.submit_write(client, get_block_bytes(6));
    simulation.run_for(SETTLE_DURATION / 3)?;
    assert_eq!(simulation.get_last_lsn(a), lsn.next());
    assert!(simulation.request_forced_detach(0));
    submit_change(&mut simulation, Kind::Rollback, "first");
    simulation.wait_until(TIMEOUT, "the rollback has its LSN", |simulation| simulation.get_last_lsn(a) > lsn.next())?;
    simulation.release_messages(acknowledgment_rule);
    simulation.run_for(SETTLE_DURATION)?;
    let client = simulation.attach_volume(1, 0, false)?;
    assert_eq!(simulation.read_block(client, 6)?, [WriteId::ZERO]);
    simulation.finish().map(drop)
}

/// The snapshot's deletion is requested while the servers have not heard of its clone. Then the source is deleted.
fn keep_origin_until_clone_has_primary(seed: u64) -> Outcome {
    let (mut simulation, client, _) = start_cluster(SimulationConfig::new(seed))?;
    let expected = simulation.write_block(client, 0)?;
    simulation.change_snapshots(0, Kind::Create, "image")?;
    let source = simulation.clone_volume(0, "image")?;
    simulation.change_snapshots(source, Kind::Create, "image")?;
    let config_rule = simulation.add_rule(RuleAction::Drop, |envelope| match &envelope.message {
        Message::ControlCommand(command) => match &**command {
            tervol_protocol::ControlCommand::Volume(config) => config.is_new,
            command => matches!(command, tervol_protocol::ControlCommand::Assignments { .. }),
        },
        _ => false,
    });
    let (clone, request) = simulation.build_clone_request(source, "image");
    assert!(simulation.submit_admin_request(request));
    simulation.wait_until(TIMEOUT, "the clone exists", |simulation| simulation.find_volume_config(clone).is_some())?;
    let request = simulation.build_snapshot_request(source, Kind::Delete, "image");
    assert!(simulation.submit_admin_request(request));
    simulation.run_for(2 * SETTLE_DURATION)?;
    simulation.disable_rule(config_rule);
    simulation.wait_until(TIMEOUT, "the clone has a primary", |simulation| {
        simulation.find_volume_config(clone).is_some_and(|config| config.primary.is_some())
    })?;
    simulation.retire_guest(source);
    assert!(simulation.request_deletion(format!("volume-{source}")));
    simulation
        .wait_until(TIMEOUT, "the source is deleted", |simulation| simulation.find_volume_config(source).is_none())?;
    simulation.run_for(SETTLE_DURATION)?;
    simulation
        .list_members(clone)
        .into_iter()
        .for_each(|server| simulation.restart_server(server, CrashKind::PowerLoss));
    let client = simulation.attach_volume(1, clone, false)?;
    assert_eq!(simulation.read_block(client, 0)?, [expected]);
    simulation.finish().map(drop)
}

/// C is down when the clone is made. It copies only what the clone has written, not the image.
fn seed_clone_on_returning_server(seed: u64) -> Outcome {
    let config = SimulationConfig { replacement_delay: TIMEOUT, ..SimulationConfig::new(seed) };
    let (mut simulation, _, [_, _, c]) = start_cluster(config)?;
    simulation.change_snapshots(0, Kind::Create, "image")?;
    simulation.run_for(SETTLE_DURATION)?;
    simulation.restart_server(c, CrashKind::Process);
    simulation.wait_until_healthy(TIMEOUT)?;
    simulation.crash_server(c, CrashKind::Process);
    simulation.wait_until(TIMEOUT, "C is evicted", |simulation| !simulation.list_members(0).contains(&c))?;
    let clone = simulation.clone_volume(0, "image")?;
    assert_eq!(simulation.list_learners(clone), [c]);
    let client = simulation.attach_volume(1, clone, false)?;
    simulation.write_block(client, 7)?;
    simulation.start_server(c);
    simulation.wait_until_healthy(TIMEOUT)?;
    let counters = simulation.get_server_counters(c);
    assert!(counters.cloned_replicas == 1 && counters.base_lane_bytes_received < 2 * 4096, "{counters:?}");
    simulation.finish().map(drop)
}

/// C's copy of the image has lost the stamps of more regions than a learner may have mismatches, and C is the only
/// target.
fn copy_clone_whose_local_origin_is_damaged(seed: u64) -> Outcome {
    let mut config = SimulationConfig { server_count: 3, ..SimulationConfig::new(seed) };
    config.store.replica_delta_limit = 1;
    config.store.checkpoint_interval = SETTLE_DURATION;
    let (mut simulation, _, [_, _, c]) = start_cluster(config)?;
    simulation.change_snapshots(0, Kind::Create, "image")?;
    simulation.run_for(4 * SETTLE_DURATION)?;
    simulation.crash_server(c, CrashKind::Process);
    simulation.wait_until(TIMEOUT, "C is evicted", |simulation| !simulation.list_members(0).contains(&c))?;
    let clone = simulation.clone_volume(0, "image")?;
    assert!(simulation.corrupt_table(c, 0));
    simulation.start_server(c);
    simulation.wait_until(TIMEOUT, "the clone is healthy", |simulation| simulation.is_healthy(clone))?;
    assert!(
        simulation.get_server_counters(c).cloned_replicas == 1 && simulation.get_count("server.digest_mismatches") > 0
    );
    simulation.finish().map(drop)
}

/// B loses the stamps of a block with two versions, while it lacks the write that has replaced the newer one on its
/// peers. Their older version alone would pass for the current content.
pub fn hold_repair_until_log_catches_up(seed: u64) -> Outcome {
    let mut config = SimulationConfig { audit_probability: 1.0, ..SimulationConfig::new(seed) };
    config.store.replica_delta_limit = 1;
    config.store.checkpoint_interval = SETTLE_DURATION;
    config.scrub = ScrubOptions {
        bytes_per_second: 8 << 20,
        initial_delay: SETTLE_DURATION,
        interval: SETTLE_DURATION,
        ..ScrubOptions::default()
    };
    let (mut simulation, client, [_, b, _]) = start_cluster(config)?;
    simulation.change_snapshots(0, Kind::Create, "first")?;
    simulation.write_blocks(client, [0, 1, 2])?;
    simulation.run_for(4 * SETTLE_DURATION)?;
    let append_rule = simulation.drop_appends_to(b);
    simulation.write_block(client, 0)?;
    simulation.run_for(SETTLE_DURATION)?;
    assert!(simulation.corrupt_table(b, 0));
    simulation.wait_until(TIMEOUT, "B repairs", |simulation| simulation.get_server_counters(b).repairs > 0)?;
    simulation.run_for(2 * SETTLE_DURATION)?;
    simulation.write_block(client, 9)?;
    simulation.disable_rule(append_rule);
    finish_on_server(simulation, b)
}

/// After its restart, B counts the regions that the source wrote after the snapshot as allocated in the clone. Its base
/// lane waits for their proof, although the primary finds nothing in them.
fn rebuild_clone_from_backup_with_more_allocated_regions(seed: u64) -> Outcome {
    let config = SimulationConfig { volume_bytes: 32 * REGION_BYTES, ..SimulationConfig::new(2 * seed) };
    let (mut simulation, client, mut backups) = start_cluster(config)?;
    simulation.write_blocks(client, (0..20).map(|region| region * BLOCKS_PER_REGION))?;
    simulation.change_snapshots(0, Kind::Create, "image")?;
    let clone = simulation.clone_volume(0, "image")?;
    simulation.wait_until_healthy(TIMEOUT)?;
    simulation.write_blocks(client, (20..30).map(|region| region * BLOCKS_PER_REGION))?;
    backups.sort_by_key(|server| simulation.find_primary(clone) == Some(*server));
    simulation.restart_server(backups[0], CrashKind::Process);
    simulation.wait_until_healthy(TIMEOUT)?;
    simulation.run_for(10 * SETTLE_DURATION)?;
    simulation.destroy_server(backups[1]);
    simulation.wait_until_healthy(TIMEOUT)?;
    assert_eq!(simulation.get_count("server.rebuilds_interrupted"), 0);
    simulation.finish().map(drop)
}
