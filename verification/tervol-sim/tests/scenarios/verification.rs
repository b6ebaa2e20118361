//! After each start, a member reads all its blocks before it is reported as `in_sync`.

use std::time::Duration;

use tervol_api::{Health, ReplicaState, ServerMode};
use tervol_controller::SnapshotCommandKind;
use tervol_protocol::{BLOCK_BYTES, BLOCKS_PER_REGION, Message, REGION_BYTES, ShardOptions};
use tervol_sim::{Address, Client, CrashKind, RuleAction, RuleId, Simulation, SimulationConfig};

use crate::support::*;

define_tests!(
    repair_block_after_short_restart,
    repair_blocks_after_restart_of_all_servers,
    repair_block_after_absence,
    repair_table_after_short_restart,
    stop_no_server_during_pin,
    stay_verifying_until_the_repair,
    report_overdue_verification,
    verify_clone_of_unverified_replica,
    share_image_read_among_clones,
    verify_small_volume_first,
    verify_volume_with_fewest_verified_members_first,
    verify_without_pacing_after_loss_of_a_member,
    report_no_stall_of_slow_disk_during_verification,
    retire_no_member_beside_unverified_one,
    keep_former_member_beside_unverified_one,
);

const DAMAGED_BLOCK: u64 = INITIAL_BLOCKS[2];
const REGION_COUNT: u64 = 400;
const DATA_BYTES: u64 = REGION_COUNT * BLOCK_BYTES;

/// No audit counts a damaged member, so none runs.
fn configure_cluster(seed: u64, server_count: usize) -> SimulationConfig {
    let volume_bytes = REGION_COUNT * REGION_BYTES;
    SimulationConfig { server_count, volume_bytes, audit_probability: 0.0, ..SimulationConfig::new(seed) }
}

/// Waits for a checkpoint, which writes the blocks to the data files.
fn start_with_stored_blocks(config: SimulationConfig) -> Outcome<(Simulation, Client, [usize; 3])> {
    let (mut simulation, client, servers) = start_cluster(config)?;
    simulation.run_for(TIMEOUT / 10)?;
    Ok((simulation, client, servers))
}

fn write_all_regions(simulation: &mut Simulation, client: Client, region_count: u64) -> Outcome {
    simulation.write_blocks(client, (0..region_count).map(|region| region * BLOCKS_PER_REGION))?;
    simulation.run_for(TIMEOUT / 10)
}

fn restart_and_register(simulation: &mut Simulation, server: usize) -> Outcome {
    simulation.restart_server(server, CrashKind::Process);
    simulation.wait_until(TIMEOUT, "the server registers", |simulation| simulation.is_registered(server))
}

fn wait_for_state(simulation: &mut Simulation, server: usize, volume: usize, expected: ReplicaState) -> Outcome {
    let has_state = |simulation: &Simulation| simulation.find_replica_state(server, volume) == Some(expected);
    simulation.wait_until(TIMEOUT, &format!("the replica is {expected}"), has_state)
}

/// Includes one run of the simulator's check.
fn wait_until_in_sync(simulation: &mut Simulation, server: usize, volume: usize) -> Outcome {
    wait_for_state(simulation, server, volume, ReplicaState::InSync)?;
    simulation.run_for(SETTLE_DURATION)
}

/// Restarts `server` with a damaged block. The returned rule drops the repairs.
fn restart_without_repairs(simulation: &mut Simulation, server: usize) -> Outcome<RuleId> {
    let rule = simulation.add_rule(RuleAction::Drop, |envelope| matches!(envelope.message, Message::Repair(_)));
    assert!(simulation.corrupt_block(server, 0, DAMAGED_BLOCK));
    restart_and_register(simulation, server)?;
    simulation.run_for(TIMEOUT / 10)?;
    Ok(rule)
}

pub fn repair_block_after_short_restart(seed: u64) -> Outcome {
    let (mut simulation, _, servers) = start_with_stored_blocks(configure_cluster(seed, 3))?;
    let server = servers[seed as usize % 3];
    assert!(simulation.corrupt_block(server, 0, DAMAGED_BLOCK));
    restart_and_register(&mut simulation, server)?;
    wait_until_in_sync(&mut simulation, server, 0)?;
    assert_eq!((simulation.get_count("controller.eviction"), simulation.get_count("audited_in_sync_reports")), (0, 1));
    let damaged_servers = simulation.find_cluster_status().unwrap().verification.damaged_servers;
    assert_eq!(Vec::from_iter(damaged_servers), [(Address::Server(server).to_string(), 1)]);
    simulation.finish().map(drop)
}

pub fn repair_blocks_after_restart_of_all_servers(seed: u64) -> Outcome {
    let (mut simulation, _, servers) = start_with_stored_blocks(configure_cluster(seed, 3))?;
    for (server, block) in servers.into_iter().zip(INITIAL_BLOCKS) {
        assert!(simulation.corrupt_block(server, 0, block));
        simulation.restart_server(server, CrashKind::Process);
    }
    simulation
        .wait_until(TIMEOUT, "all register", |simulation| servers.iter().all(|id| simulation.is_registered(*id)))?;
    servers.into_iter().try_for_each(|server| wait_until_in_sync(&mut simulation, server, 0))?;
    assert_eq!(simulation.get_count("audited_in_sync_reports"), 3);
    simulation.finish().map(drop)
}

fn configure_kept_members(seed: u64) -> SimulationConfig {
    let mut config = configure_cluster(seed, 3);
    config.replication_limits.max_backlog_bytes = u64::MAX;
    config
}

fn repair_block_after_absence(seed: u64) -> Outcome {
    let (mut simulation, client, [_, _, c]) = start_with_stored_blocks(configure_kept_members(seed))?;
    simulation.crash_server(c, CrashKind::PowerLoss);
    assert!(simulation.corrupt_block(c, 0, DAMAGED_BLOCK));
    simulation.write_blocks(client, 1..20)?;
    simulation.run_for(TIMEOUT / 10)?;
    restart_and_register(&mut simulation, c)?;
    wait_until_in_sync(&mut simulation, c, 0)?;
    assert_eq!((simulation.get_count("controller.eviction"), simulation.get_count("audited_in_sync_reports")), (0, 1));
    simulation.finish().map(drop)
}

/// A and B have the whole log, so only the pin keeps C's server from being safe to stop.
pub fn stop_no_server_during_pin(seed: u64) -> Outcome {
    let (mut simulation, client, [a, _, c]) = start_with_stored_blocks(configure_kept_members(seed))?;
    simulation.request_server_mode(c, ServerMode::Maintenance);
    simulation.wait_until(TIMEOUT, "C is safe to stop", |simulation| simulation.is_safe_to_stop(c))?;
    simulation.cut_both_directions(Address::Server(a), Address::Server(c));
    simulation.write_block(client, 1)?;
    simulation.wait_until(TIMEOUT / 10, "C is not safe to stop", |simulation| !simulation.is_safe_to_stop(c))?;
    simulation.heal_network();
    simulation.wait_until(TIMEOUT, "C is safe to stop again", |simulation| simulation.is_safe_to_stop(c))?;
    let report = simulation.get_replica(a).primary_report.expect("A is the primary");
    assert_eq!((report.replaying_members, report.pinned_member), (Vec::new(), None));
    simulation.finish().map(drop)
}

fn repair_table_after_short_restart(seed: u64) -> Outcome {
    let mut config = configure_cluster(seed, 3);
    config.store.replica_delta_limit = 0;
    let (mut simulation, _, [_, b, _]) = start_with_stored_blocks(config)?;
    assert!(simulation.corrupt_table(b, 0));
    restart_and_register(&mut simulation, b)?;
    wait_until_in_sync(&mut simulation, b, 0)?;
    assert!(simulation.get_server_counters(b).repairs > 0);
    simulation.finish().map(drop)
}

pub fn stay_verifying_until_the_repair(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, c]) = start_with_stored_blocks(configure_cluster(seed, 3))?;
    let rule = restart_without_repairs(&mut simulation, b)?;
    let status = simulation.find_cluster_status().unwrap();
    assert_eq!((status.health, status.verifying_volume_count), (Health::Verifying, 1));
    assert!(status.describe_safety().starts_with("Verifying"));
    // The unverified member counts in commits.
    simulation.pause_node(Address::Server(c));
    simulation.write_block(client, 1)?;
    simulation.resume_node(Address::Server(c));
    assert_eq!(simulation.find_replica_state(b, 0), Some(ReplicaState::Verifying));
    simulation.disable_rule(rule);
    wait_until_in_sync(&mut simulation, b, 0)?;
    simulation.finish().map(drop)
}

fn report_overdue_verification(seed: u64) -> Outcome {
    let (mut simulation, _, [_, b, _]) = start_with_stored_blocks(configure_cluster(seed, 3))?;
    let rule = restart_without_repairs(&mut simulation, b)?;
    let list_overdue_servers =
        |simulation: &Simulation| simulation.find_cluster_status().unwrap().verification.overdue_servers;
    simulation.run_for(Duration::from_mins(11))?;
    assert!(list_overdue_servers(&simulation).is_empty());
    simulation.run_for(Duration::from_mins(2))?;
    assert_eq!(list_overdue_servers(&simulation), [Address::Server(b).to_string()]);
    simulation.disable_rule(rule);
    wait_until_in_sync(&mut simulation, b, 0)?;
    assert!(list_overdue_servers(&simulation).is_empty());
    Ok(())
}

pub fn verify_clone_of_unverified_replica(seed: u64) -> Outcome {
    let (mut simulation, _, [_, b, _]) = start_with_stored_blocks(configure_cluster(seed, 3))?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "image")?;
    let rule = restart_without_repairs(&mut simulation, b)?;
    let clone = simulation.clone_volume(0, "image")?;
    simulation.run_for(TIMEOUT / 10)?;
    assert_eq!(simulation.find_replica_state(b, clone), Some(ReplicaState::Verifying));
    simulation.disable_rule(rule);
    [0, clone].into_iter().try_for_each(|volume| wait_until_in_sync(&mut simulation, b, volume))?;
    simulation.finish().map(drop)
}

fn share_image_read_among_clones(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, _]) = start_with_stored_blocks(configure_cluster(seed, 3))?;
    write_all_regions(&mut simulation, client, REGION_COUNT)?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "image")?;
    let clones = (0..5).map(|_| simulation.clone_volume(0, "image")).collect::<Outcome<Vec<_>>>()?;
    simulation.run_for(TIMEOUT / 10)?;
    simulation.limit_data_reads(100 * DATA_BYTES);
    restart_and_register(&mut simulation, b)?;
    clones.into_iter().chain([0]).try_for_each(|volume| wait_until_in_sync(&mut simulation, b, volume))?;
    let read_bytes = simulation.get_read_bytes(b);
    assert!((DATA_BYTES..DATA_BYTES * 3 / 2).contains(&read_bytes), "read_bytes={read_bytes}");
    Ok(())
}

/// Volume 0 has all regions, and volume 1 half of them.
fn start_with_two_volumes(seed: u64) -> Outcome<(Simulation, [usize; 3])> {
    let server_shards = vec![ShardOptions { count: 1, min_replica_count: 0 }];
    let config = SimulationConfig { volume_count: 2, server_shards, ..configure_cluster(seed, 3) };
    let (mut simulation, client, servers) = start_with_stored_blocks(config)?;
    let other_client = simulation.attach_volume(0, 1, false)?;
    write_all_regions(&mut simulation, client, REGION_COUNT)?;
    write_all_regions(&mut simulation, other_client, REGION_COUNT / 2)?;
    Ok((simulation, servers))
}

/// The server reads volume 0 in 10 s.
fn check_order(mut simulation: Simulation, server: usize, [first, second]: [usize; 2]) -> Outcome {
    simulation.limit_data_reads(DATA_BYTES / 10);
    restart_and_register(&mut simulation, server)?;
    wait_until_in_sync(&mut simulation, server, first)?;
    assert_eq!(simulation.find_replica_state(server, second), Some(ReplicaState::Verifying));
    wait_until_in_sync(&mut simulation, server, second)
}

fn verify_small_volume_first(seed: u64) -> Outcome {
    let (simulation, [_, b, _]) = start_with_two_volumes(seed)?;
    check_order(simulation, b, [1, 0])
}

fn verify_volume_with_fewest_verified_members_first(seed: u64) -> Outcome {
    let (mut simulation, [_, b, c]) = start_with_two_volumes(seed)?;
    restart_without_repairs(&mut simulation, c)?;
    wait_until_in_sync(&mut simulation, c, 1)?;
    check_order(simulation, b, [0, 1])
}

/// B reads its blocks in 10 s beside a guest, and C is lost meanwhile.
fn verify_without_pacing_after_loss_of_a_member(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, c]) = start_with_stored_blocks(configure_cluster(seed, 3))?;
    write_all_regions(&mut simulation, client, REGION_COUNT)?;
    simulation.limit_data_reads(DATA_BYTES / 10);
    restart_and_register(&mut simulation, b)?;
    let sample_pacing = |simulation: &mut Simulation| -> Outcome<_> {
        simulation.run_steady_load(client, Duration::from_millis(20), Duration::from_secs(1))?;
        Ok((simulation.find_replica_state(b, 0), simulation.get_replica(b).is_disk_paced))
    };
    assert_eq!(sample_pacing(&mut simulation)?, (Some(ReplicaState::Verifying), true));
    simulation.crash_server(c, CrashKind::Process);
    simulation.wait_until(TIMEOUT, "C is evicted", |simulation| simulation.list_members(0).len() == 2)?;
    assert_eq!(sample_pacing(&mut simulation)?, (Some(ReplicaState::Verifying), false));
    wait_until_in_sync(&mut simulation, b, 0)?;
    assert_eq!(sample_pacing(&mut simulation)?, (Some(ReplicaState::InSync), true));
    Ok(())
}

/// The disk serves eight reads per second, and no guest makes the verification yield.
fn report_no_stall_of_slow_disk_during_verification(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, _]) = start_with_stored_blocks(configure_kept_members(seed))?;
    // No read covers two blocks, because those of neighboring regions lie far apart on the disk.
    let regions = (0..REGION_COUNT).map(|index| index * 77 % REGION_COUNT);
    simulation.write_blocks(client, regions.map(|region| region * BLOCKS_PER_REGION))?;
    simulation.run_for(TIMEOUT / 10)?;
    simulation.limit_disk_operations(8);
    restart_and_register(&mut simulation, b)?;
    wait_for_state(&mut simulation, b, 0, ReplicaState::Verifying)?;
    let has_changed = |simulation: &Simulation| simulation.find_replica_state(b, 0) != Some(ReplicaState::Verifying);
    simulation.wait_until(4 * TIMEOUT, "B's state changes", has_changed)?;
    assert_eq!(simulation.find_replica_state(b, 0), Some(ReplicaState::InSync));
    assert_eq!(simulation.get_count("controller.eviction"), 0);
    Ok(())
}

pub fn retire_no_member_beside_unverified_one(seed: u64) -> Outcome {
    let (mut simulation, _, [_, b, c]) = start_with_stored_blocks(configure_cluster(seed, 4))?;
    simulation.set_verification_step_count(0);
    restart_and_register(&mut simulation, b)?;
    simulation.request_server_mode(c, ServerMode::Draining);
    simulation.run_for(TIMEOUT / 2)?;
    simulation
        .wait_until(TIMEOUT, "C stays beside its successor", |simulation| simulation.list_members(0).len() == 4)?;
    simulation.set_verification_step_count(1);
    restart_and_register(&mut simulation, b)?;
    simulation.wait_until(TIMEOUT, "C retires", |simulation| simulation.find_replica_id(c, 0).is_none())?;
    simulation.finish().map(drop)
}

pub fn keep_former_member_beside_unverified_one(seed: u64) -> Outcome {
    let (mut simulation, _, [_, b, c]) = start_with_stored_blocks(configure_cluster(seed, 4))?;
    simulation.set_verification_step_count(0);
    restart_and_register(&mut simulation, b)?;
    simulation.run_for(TIMEOUT / 10)?;
    simulation.crash_server(c, CrashKind::Process);
    simulation.wait_until(TIMEOUT, "C is replaced", |simulation| {
        let members = simulation.list_members(0);
        members.len() == 3 && !members.contains(&c)
    })?;
    simulation.run_for(TIMEOUT / 10)?;
    simulation.wait_until(TIMEOUT, "C keeps its replica", |simulation| simulation.list_learners(0) == [c])?;
    simulation.set_verification_step_count(1);
    restart_and_register(&mut simulation, b)?;
    simulation.wait_until(TIMEOUT, "C's replica is removed", |simulation| simulation.list_learners(0).is_empty())?;
    simulation.finish().map(drop)
}
