//! One more event while C is absent or replays. A read of all blocks takes [`READ_DURATION`], so no guest may wait for one.

use std::time::Duration;

use tervol_api::{ReplicaState, ServerMode, WriteLoss};
use tervol_controller::{AdminRequest, SnapshotCommandKind, VolumeUpdate};
use tervol_protocol::{BLOCK_BYTES, BLOCKS_PER_REGION, REGION_BYTES};
use tervol_sim::Address::{Controller, Server};
use tervol_sim::{
    Client, CrashKind, MessageKind, OperationId, RuleAction, Simulation, SimulationConfig, Slowdown, WriteId,
};
use tervol_storage::{DiskOperation, FileName};

use super::{
    ABSENCE_DURATION, MISSED_BLOCKS, build_config, count_evictions, finish_with_read, get_report, start_absence,
    write_missed_blocks,
};
use crate::second_faults::{DATA_BYTES, READ_DURATION, fill_cluster};
use crate::support::*;

define_tests!(
    keep_restarting_backup_if_absent_member_returns_empty,
    keep_restarting_primary_if_absent_member_needs_rebuild,
    keep_last_backup_through_each_limit_of_an_absence,
    read_after_restart_of_last_backup_with_full_disk,
    release_retained_replica_only_beside_verified_members,
    pause_verification_during_replay,
    state_loss_of_recovery_from_absent_member,
    state_loss_of_recovery_from_partitioned_member,
    state_loss_of_recovery_from_replaying_member,
    replay_rollback_and_resize,
    replicate_clone_of_missed_snapshot,
    hand_over_during_absence_and_replay,
    resume_guest_after_each_restart_during_replay,
    replay_without_controllers,
    replay_despite_lost_acknowledgments,
    repair_block_of_both_others_from_returning_member,
    evict_no_slow_member_during_verification,
    keep_vote_of_unreadable_member_during_absence,
    resume_guest_beside_spare_after_restart_of_pinned_backup,
    evict_returning_member_whose_disk_stalls,
    keep_retiring_member_that_fails_beside_unverified_one,
    move_replica_of_flapping_server_that_stays_unverified,
);

const RESUME_DURATION: Duration = Duration::from_secs(1);

fn start_absence_of_filled_member(seed: u64) -> Outcome<(Simulation, Client, [usize; 3])> {
    let (mut simulation, client, servers @ [.., c]) = fill_cluster(build_config(seed))?;
    simulation.crash_server(c, CrashKind::Process);
    write_missed_blocks(&mut simulation, client)?;
    Ok((simulation, client, servers))
}

/// Crashes `server` during a write, and starts C meanwhile. Returns that write.
fn start_outage(simulation: &mut Simulation, client: Client, server: usize, c: usize) -> Outcome<OperationId> {
    simulation.crash_server(server, CrashKind::Process);
    let write = simulation.submit_write(client, get_block_bytes(0));
    simulation.run_for(ABSENCE_DURATION * (simulation.get_config().seed % 2) as u32)?;
    simulation.start_server(c);
    simulation.run_for(ABSENCE_DURATION).map(|()| write)
}

fn keep_restarting_backup_if_absent_member_returns_empty(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, c]) = start_absence_of_filled_member(seed)?;
    simulation.wipe_disk(c);
    let write = start_outage(&mut simulation, client, b, c)?;
    simulation.start_server(b);
    simulation.wait_for_success(RESUME_DURATION, write)?;
    assert_eq!(simulation.get_count("single_member_sets"), 0);
    simulation.finish().map(drop)
}

/// C's disk is empty, or B has lost its backlog. A has no record of B's epoch, but B's pin shows that it lacks no committed one.
fn keep_restarting_primary_if_absent_member_needs_rebuild(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_absence_of_filled_member(seed)?;
    if seed % 4 < 2 {
        simulation.wipe_disk(c);
    } else {
        simulation.restart_server(b, CrashKind::Process);
        write_missed_blocks(&mut simulation, client)?;
    }
    let write = start_outage(&mut simulation, client, a, c)?;
    assert!(simulation.list_members(0).contains(&a), "the former primary is evicted before C's read");
    simulation.start_server(a);
    simulation.wait_for_success(RESUME_DURATION, write)?;
    assert_eq!(simulation.get_count("single_member_sets"), 0);
    simulation.finish().map(drop)
}

fn compute_reserve_bytes(simulation: &Simulation) -> u64 {
    let SimulationConfig { store, server_shards, .. } = simulation.get_config();
    server_shards[0].count as u64 * store.wal_bytes + store.reserve_margin_bytes
}

/// Both backups are absent, so no write commits, and B lacks none.
fn keep_last_backup_through_each_limit_of_an_absence(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, _]) = start_absence_of_filled_member(seed)?;
    simulation.crash_server(b, CrashKind::PowerLoss);
    let write = simulation.submit_write(client, get_block_bytes(0));
    simulation.run_for(ABSENCE_DURATION)?;
    match seed % 3 {
        0 => simulation.advance_clock(Server(a), Duration::from_mins(31)),
        // B's server answers pings, but gets no assignments.
        1 => {
            simulation.cut_both_directions(Server(b), Controller);
            simulation.start_server(b);
        }
        _ => simulation.set_free_space(a, Some(compute_reserve_bytes(&simulation) + 4 * BLOCK_BYTES)),
    }
    simulation.run_for(TIMEOUT / 4)?;
    simulation.set_free_space(a, None);
    simulation.heal_network();
    if !simulation.is_running(Server(b)) {
        simulation.start_server(b);
    }
    simulation.wait_for_success(READ_DURATION / 2, write)?;
    assert_eq!(simulation.get_count("single_member_sets"), 0);
    simulation.finish().map(drop)
}

fn read_after_restart_of_last_backup_with_full_disk(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, _], expected) =
        start_absence(SimulationConfig { server_count: 3, ..build_config(seed) })?;
    simulation.crash_server(b, CrashKind::Process);
    simulation.set_free_space(b, Some(compute_reserve_bytes(&simulation) / 2));
    simulation.run_for(ABSENCE_DURATION)?;
    simulation.start_server(b);
    simulation.run_for(ABSENCE_DURATION)?;
    assert_eq!(simulation.read_block(client, MISSED_BLOCKS.end - 1)?, [expected]);
    assert_eq!(count_evictions(&simulation), 0);
    simulation.set_free_space(b, None);
    simulation.finish().map(drop)
}

/// C's replica has a damaged index, so a new one replaces it.
fn release_retained_replica_only_beside_verified_members(seed: u64) -> Outcome {
    let config = SimulationConfig { server_count: 3, audit_probability: 0.0, ..build_config(seed) };
    let (mut simulation, _, [_, b, c]) = start_cluster(config)?;
    simulation.run_for(TIMEOUT / 10)?;
    simulation.set_verification_step_count(0);
    simulation.restart_server(b, CrashKind::Process);
    simulation.run_for(ABSENCE_DURATION)?;
    simulation.set_verification_step_count(1);
    let old_id = simulation.get_replica(c).replica_id;
    simulation.crash_server(c, CrashKind::Process);
    simulation.corrupt_indexes(c);
    simulation.start_server(c);
    simulation.wait_until(TIMEOUT, "C has a new member", |simulation| {
        simulation.list_members(0).contains(&c) && simulation.find_replica_id(c, 0) != Some(old_id)
    })?;
    simulation.run_for(ABSENCE_DURATION)?;
    assert_eq!(simulation.get_volume_config(0).retained_replicas.len(), 1);
    simulation.restart_server(b, CrashKind::Process);
    simulation.wait_until(TIMEOUT, "the old replica is released", |simulation| {
        simulation.get_volume_config(0).retained_replicas.is_empty()
    })?;
    simulation.finish().map(drop)
}

/// The verification would take half a second, and the replay takes over one.
fn pause_verification_during_replay(seed: u64) -> Outcome {
    const REGION_COUNT: u64 = 1024;
    let volume_bytes = REGION_COUNT * REGION_BYTES;
    let config = SimulationConfig { volume_bytes, audit_probability: 0.0, ..build_config(seed) };
    let (mut simulation, client, [.., c]) = start_cluster(config)?;
    simulation.write_blocks(client, (0..REGION_COUNT).map(|region| region * BLOCKS_PER_REGION))?;
    simulation.run_for(TIMEOUT / 10)?;
    simulation.crash_server(c, CrashKind::Process);
    simulation.write_blocks(client, MISSED_BLOCKS.cycle().take(1200))?;
    simulation.run_for(ABSENCE_DURATION)?;
    simulation.limit_data_reads(2 * REGION_COUNT * BLOCK_BYTES);
    simulation.set_verification_step_count(1);
    simulation.slow_server(c, Slowdown::Link { rate_divisor: 25 });
    simulation.start_server(c);
    simulation.wait_until(TIMEOUT, "C replays", |simulation| get_report(simulation).unreachable_members.is_empty())?;
    simulation.run_for(SETTLE_DURATION)?;
    let region_count = simulation.get_server_counters(c).verified_regions;
    simulation.run_for(2 * SETTLE_DURATION)?;
    assert!(region_count < REGION_COUNT && !get_report(&simulation).replaying_members.is_empty());
    assert_eq!(simulation.get_server_counters(c).verified_regions, region_count);
    simulation.wait_until(ABSENCE_DURATION, "C is verified", |simulation| simulation.get_replica(c).is_verified)
}

/// A and B are lost, and C lacks all writes of its absence.
fn check_recovery_plan(mut simulation: Simulation, [a, b, c]: [usize; 3]) -> Outcome {
    [a, b].into_iter().for_each(|server| simulation.crash_server(server, CrashKind::PowerLoss));
    simulation.run_for(ABSENCE_DURATION)?;
    if !simulation.is_running(Server(c)) {
        simulation.start_server(c);
    }
    if simulation.get_config().seed % 2 == 1 {
        simulation.remove_controller_quorum(&[]);
        simulation.restore_controller_quorum();
    }
    simulation.run_for(TIMEOUT / 2)?;
    assert_eq!(simulation.find_replica_state(c, 0), Some(ReplicaState::Replaying));
    let plan = simulation.recover_volume("volume-0")?.expect("two replicas are lost");
    assert!(matches!(plan.write_loss, WriteLoss::SinceDeparture { .. }), "write_loss={:?}", plan.write_loss);
    simulation.finish().map(drop)
}

fn state_loss_of_recovery_from_absent_member(seed: u64) -> Outcome {
    let (mut simulation, _, servers, _) = start_absence(build_config(seed))?;
    simulation.run_for(RESUME_DURATION)?;
    check_recovery_plan(simulation, servers)
}

fn state_loss_of_recovery_from_partitioned_member(seed: u64) -> Outcome {
    let (mut simulation, client, servers @ [a, _, c]) = start_cluster(build_config(seed))?;
    simulation.cut_both_directions(Server(a), Server(c));
    write_missed_blocks(&mut simulation, client)?;
    simulation.run_for(RESUME_DURATION)?;
    check_recovery_plan(simulation, servers)
}

fn start_slow_replay(seed: u64) -> Outcome<(Simulation, Client, [usize; 3], WriteId)> {
    let config = SimulationConfig { link_bytes_per_second: 1 << 20, server_count: 3, ..build_config(seed) };
    let (mut simulation, client, servers @ [a, _, c], expected) = start_absence(config)?;
    let initial_bytes = simulation.get_replica(a).backlog_bytes;
    simulation.start_server(c);
    simulation.wait_until(TIMEOUT, "the replay has started", |simulation| {
        simulation.get_replica(a).backlog_bytes < initial_bytes
    })?;
    Ok((simulation, client, servers, expected))
}

fn state_loss_of_recovery_from_replaying_member(seed: u64) -> Outcome {
    let (simulation, _, servers, _) = start_slow_replay(seed)?;
    check_recovery_plan(simulation, servers)
}

fn replay_rollback_and_resize(seed: u64) -> Outcome {
    let (mut simulation, client, [.., c], expected) = start_absence(build_config(seed))?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "target")?;
    write_missed_blocks(&mut simulation, client)?;
    simulation.release_client(client);
    simulation.change_snapshots(0, SnapshotCommandKind::Rollback, "target")?;
    let size_bytes = simulation.get_volume_config(0).size_bytes + BLOCK_BYTES;
    let update = VolumeUpdate::Resize { size_bytes };
    assert!(simulation.submit_admin_request(AdminRequest::UpdateVolume { name: "volume-0".into(), update }));
    simulation.wait_until(TIMEOUT, "the volume has grown", |simulation| {
        simulation.get_volume_config(0).size_bytes == size_bytes
    })?;
    let client = simulation.attach_volume(0, 0, false)?;
    simulation.start_server(c);
    simulation.wait_until_healthy(ABSENCE_DURATION)?;
    assert_eq!(count_evictions(&simulation), 0);
    finish_with_read(simulation, client, c, expected)
}

fn replicate_clone_of_missed_snapshot(seed: u64) -> Outcome {
    let config = SimulationConfig { server_count: 3 + seed as usize % 2, ..build_config(seed) };
    let (mut simulation, client, [.., c], expected) = start_absence(config)?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "image")?;
    let clone = simulation.clone_volume(0, "image")?;
    let clone_client = simulation.attach_volume(1, clone, false)?;
    simulation.write_block(clone_client, 0)?;
    simulation.start_server(c);
    assert_eq!(simulation.read_block(clone_client, MISSED_BLOCKS.end - 1)?, [expected]);
    finish_with_read(simulation, client, c, expected)
}

fn hand_over_during_absence_and_replay(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c], _) = start_absence(build_config(seed))?;
    simulation.move_primary(b)?;
    write_missed_blocks(&mut simulation, client)?;
    simulation.move_primary(a)?;
    let expected = write_missed_blocks(&mut simulation, client)?;
    simulation.start_server(c);
    simulation.run_for(Duration::from_millis(seed * 20))?;
    simulation.move_primary(b)?;
    simulation.wait_until_healthy(ABSENCE_DURATION)?;
    assert_eq!(count_evictions(&simulation), 0);
    finish_with_read(simulation, client, c, expected)
}

fn resume_guest_after_each_restart_during_replay(seed: u64) -> Outcome {
    for index in 0..3 {
        let (mut simulation, client, servers @ [.., c], expected) = start_slow_replay(seed)?;
        let write = simulation.submit_write(client, get_block_bytes(0));
        simulation.crash_server(servers[index], CrashKind::PowerLoss);
        simulation.run_for(SETTLE_DURATION * seed as u32)?;
        simulation.start_server(servers[index]);
        simulation.wait_for_success(2 * RESUME_DURATION, write)?;
        finish_with_read(simulation, client, c, expected)?;
    }
    Ok(())
}

fn replay_without_controllers(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, c]) = start_cluster(build_config(seed))?;
    simulation.pause_node(Controller);
    for server in [c, b, c] {
        simulation.pause_node(Server(server));
        write_missed_blocks(&mut simulation, client)?;
        simulation.resume_node(Server(server));
        simulation.run_for(RESUME_DURATION)?;
        assert_eq!(get_report(&simulation).pinned_member, None);
    }
    simulation.resume_node(Controller);
    simulation.finish().map(drop)
}

fn replay_despite_lost_acknowledgments(seed: u64) -> Outcome {
    let (mut simulation, client, [.., c], _) = start_slow_replay(seed)?;
    let rule = simulation.add_rule(RuleAction::Drop, move |envelope| {
        envelope.source == Server(c) && envelope.get_kind() == MessageKind::Acknowledgment
    });
    let expected = write_missed_blocks(&mut simulation, client)?;
    simulation.disable_rule(rule);
    simulation.wait_until_healthy(ABSENCE_DURATION)?;
    assert_eq!(count_evictions(&simulation), 0);
    finish_with_read(simulation, client, c, expected)
}

fn repair_block_of_both_others_from_returning_member(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) =
        start_cluster(SimulationConfig { audit_probability: 0.0, ..build_config(seed) })?;
    let expected = simulation.read_block(client, INITIAL_BLOCKS[2])?;
    simulation.run_for(TIMEOUT / 10)?;
    simulation.crash_server(c, CrashKind::Process);
    write_missed_blocks(&mut simulation, client)?;
    assert!([a, b].into_iter().all(|server| simulation.corrupt_block(server, 0, INITIAL_BLOCKS[2])));
    let read = simulation.submit_read(client, get_block_bytes(INITIAL_BLOCKS[2]));
    simulation.run_for(ABSENCE_DURATION)?;
    simulation.start_server(c);
    simulation.wait_for_success(READ_DURATION, read)?;
    assert_eq!(simulation.get_read_values(read), expected);
    simulation.finish().map(drop)
}

fn evict_no_slow_member_during_verification(seed: u64) -> Outcome {
    let (mut simulation, client, [.., c]) = start_absence_of_filled_member(seed)?;
    simulation.limit_data_reads(DATA_BYTES / (4 << (seed % 2)));
    simulation.start_server(c);
    simulation.slow_disk(c, 30);
    simulation.run_steady_load(client, Duration::from_millis(20), 3 * READ_DURATION)?;
    assert_eq!(count_evictions(&simulation), 0);
    Ok(())
}

/// A resigns, and keeps failing as B's backup. Without its vote, no write could be saved.
fn keep_vote_of_unreadable_member_during_absence(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, _]) = start_absence_of_filled_member(seed)?;
    simulation.limit_data_reads(1000 * DATA_BYTES);
    simulation.fail_disk_operations(a, |operation| {
        matches!(operation, DiskOperation::Read { file: FileName::Data { .. }, .. })
    });
    for index in 0..100 {
        simulation.submit_read(client, get_block_bytes(index % 32 * 256 * BLOCKS_PER_REGION + 1));
        simulation.run_for(Duration::from_millis(100))?;
    }
    assert_eq!((simulation.get_count("controller.vote_lost"), simulation.find_primary(0)), (0, Some(b)));
    let write = simulation.submit_write(client, get_block_bytes(0));
    simulation.wait_for_success(RESUME_DURATION, write)
}

fn resume_guest_beside_spare_after_restart_of_pinned_backup(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, _], _) = start_absence(build_config(seed))?;
    simulation.limit_data_reads(8 * BLOCK_BYTES);
    simulation.crash_server(b, CrashKind::Process);
    let write = simulation.submit_write(client, get_block_bytes(0));
    simulation.run_for(ABSENCE_DURATION)?;
    simulation.start_server(b);
    simulation.wait_for_success(RESUME_DURATION, write)
}

fn evict_returning_member_whose_disk_stalls(seed: u64) -> Outcome {
    let (mut simulation, client, [.., c], _) = start_slow_replay(seed)?;
    simulation.stall_disk(c, |_| true);
    let operations = simulation.run_steady_load(client, Duration::from_millis(50), TIMEOUT / 4)?;
    simulation.run_for(SETTLE_DURATION)?;
    let max_latency = operations.iter().map(|operation| simulation.find_latency(*operation).unwrap()).max().unwrap();
    assert!(max_latency < RESUME_DURATION, "max_latency={max_latency:?}");
    simulation.finish().map(drop)
}

fn keep_retiring_member_that_fails_beside_unverified_one(seed: u64) -> Outcome {
    let (mut simulation, _, [_, b, c]) = start_cluster(SimulationConfig { server_count: 4, ..build_config(seed) })?;
    simulation.set_verification_step_count(0);
    simulation.restart_server(b, CrashKind::Process);
    simulation.run_for(ABSENCE_DURATION)?;
    simulation.request_server_mode(c, ServerMode::Draining);
    simulation.wait_until(TIMEOUT, "the set has four members", |simulation| simulation.list_members(0).len() == 4)?;
    simulation.crash_server(c, CrashKind::Process);
    simulation.run_for(ABSENCE_DURATION)?;
    simulation.start_server(c);
    simulation.run_for(ABSENCE_DURATION)?;
    assert!(simulation.find_replica_id(c, 0).is_some());
    simulation.set_verification_step_count(1);
    simulation.restart_server(b, CrashKind::Process);
    simulation.wait_until(TIMEOUT, "C retires", |simulation| simulation.find_replica_id(c, 0).is_none())?;
    simulation.finish().map(drop)
}

/// The third outage exhausts the replacement delay, and C then stays online. No eviction frees its seat for the learner.
fn move_replica_of_flapping_server_that_stays_unverified(seed: u64) -> Outcome {
    let config = SimulationConfig { replacement_delay: 3 * ABSENCE_DURATION - RESUME_DURATION, ..build_config(seed) };
    let (mut simulation, client, [.., c]) = start_cluster(config)?;
    let rule = simulation.intercept_kind(RuleAction::Hold, MessageKind::BaseChunk);
    simulation.set_verification_step_count(0);
    for _ in 0..3 {
        simulation.crash_server(c, CrashKind::Process);
        simulation.write_block(client, 0)?;
        simulation.run_for(ABSENCE_DURATION)?;
        simulation.start_server(c);
        simulation.run_for(RESUME_DURATION)?;
    }
    assert_eq!(simulation.find_replica_state(c, 0), Some(ReplicaState::Verifying));
    simulation.release_messages(rule);
    simulation.wait_until(TIMEOUT, "C retires", |simulation| !simulation.list_members(0).contains(&c))?;
    assert_eq!((simulation.get_count("controller.learner_placed"), count_evictions(&simulation)), (1, 0));
    simulation.finish().map(drop)
}
