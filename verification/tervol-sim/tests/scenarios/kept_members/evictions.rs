//! Each cause for which the absent backup C is evicted and rebuilt. None of them fails a write.

use std::time::Duration;

use tervol_protocol::{BLOCK_BYTES, ClusterVersion};
use tervol_sim::Address::Server;
use tervol_sim::{Client, CrashKind, FileKind, Simulation, SimulationConfig, WriteFaultKind};
use tervol_storage::{DiskOperation, FileName};

use super::{ABSENCE_DURATION, build_config, finish_with_read, start_absence, write_missed_blocks};
use crate::support::*;

define_tests!(
    evict_before_finalization,
    evict_at_backlog_limit,
    evict_once_disk_is_low,
    evict_after_failed_frame_write,
    evict_after_lost_frame_write,
    evict_after_damaged_frame,
    evict_after_absence_timeout,
    evict_for_promotion_of_replacement,
    evict_for_held_region,
    evict_after_rollback_before_acknowledged_write,
    evict_empty_disk,
    rebuild_pinned_backup_that_has_lost_its_disk,
    keep_member_if_only_backup_loses_backlog,
);

/// Lets the guest write again, and expects C to leave the set, whether or not it runs, and to return by a session.
fn expect_eviction(mut simulation: Simulation, client: Client, c: usize) -> Outcome {
    let expected = write_missed_blocks(&mut simulation, client)?;
    simulation
        .wait_until(ABSENCE_DURATION, "C is evicted", |simulation| simulation.get_count("controller.eviction") == 1)?;
    simulation.end_faults();
    simulation.wait_until_healthy(TIMEOUT)?;
    assert!(simulation.get_count("controller.session_started") > 0 && simulation.get_count("rejoins") == 0);
    finish_with_read(simulation, client, c, expected)
}

fn evict_before_finalization(seed: u64) -> Outcome {
    let config = SimulationConfig { initial_cluster_version: ClusterVersion(7), ..build_config(seed) };
    let (mut simulation, client, [.., c]) = start_cluster(config)?;
    simulation.crash_server(c, CrashKind::Process);
    write_missed_blocks(&mut simulation, client)?;
    assert_eq!(["server.pins_logged", "server.backlog_bytes_written"].map(|name| simulation.get_count(name)), [0, 0]);
    expect_eviction(simulation, client, c)
}

fn evict_at_backlog_limit(seed: u64) -> Outcome {
    let mut config = build_config(seed);
    config.replication_limits.max_backlog_bytes = 80 * BLOCK_BYTES;
    let (simulation, client, [.., c], _) = start_absence(config)?;
    expect_eviction(simulation, client, c)
}

/// The writes need the space that the backlog has.
fn evict_once_disk_is_low(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c], _) = start_absence(build_config(seed))?;
    let store = simulation.get_config().store.clone();
    let shard_count = simulation.get_config().server_shards[0].count as u64;
    for server in [a, b] {
        simulation
            .set_free_space(server, Some(shard_count * store.wal_bytes + store.reserve_margin_bytes + 4 * BLOCK_BYTES));
    }
    simulation.run_for(ABSENCE_DURATION)?;
    assert_eq!([a, b].map(|server| simulation.get_replica(server).backlog_bytes), [0, 0]);
    expect_eviction(simulation, client, c)
}

fn is_frame_write(operation: &DiskOperation) -> bool {
    matches!(operation, DiskOperation::Write { file: FileName::Backlog, .. })
}

fn evict_after_failed_frame_write(seed: u64) -> Outcome {
    let (mut simulation, client, [a, _, c], _) = start_absence(build_config(seed))?;
    simulation.fail_disk_operations(a, is_frame_write);
    expect_eviction(simulation, client, c)
}

fn evict_after_lost_frame_write(seed: u64) -> Outcome {
    let (mut simulation, client, [a, _, c], _) = start_absence(build_config(seed))?;
    simulation.inject_write_fault(a, WriteFaultKind::Lost, FileKind::Backlog, 1);
    write_missed_blocks(&mut simulation, client)?;
    simulation.start_server(c);
    expect_eviction(simulation, client, c)
}

fn evict_after_damaged_frame(seed: u64) -> Outcome {
    let (mut simulation, client, [a, _, c], _) = start_absence(build_config(seed))?;
    assert!(simulation.corrupt_backlog(a, 0));
    simulation.start_server(c);
    expect_eviction(simulation, client, c)
}

fn evict_after_absence_timeout(seed: u64) -> Outcome {
    let config = SimulationConfig { server_count: 3, ..build_config(seed) };
    let (mut simulation, client, [a, _, c], _) = start_absence(config)?;
    simulation.advance_clock(Server(a), Duration::from_mins(29));
    simulation.run_for(Duration::from_secs(45))?;
    assert_eq!(simulation.list_members(0).len(), 3);
    simulation.run_for(Duration::from_secs(15))?;
    expect_eviction(simulation, client, c)
}

fn evict_for_promotion_of_replacement(seed: u64) -> Outcome {
    let config = SimulationConfig { replacement_delay: 3 * ABSENCE_DURATION, ..build_config(seed) };
    let (mut simulation, client, [a, b, c], expected) = start_absence(config)?;
    simulation.wait_until_healthy(TIMEOUT)?;
    let members = simulation.list_members(0);
    assert!(!members.contains(&c));
    let d = members.into_iter().find(|server| ![a, b].contains(server)).unwrap();
    finish_with_read(simulation, client, d, expected)
}

fn evict_for_held_region(seed: u64) -> Outcome {
    let (mut simulation, _, [_, b, c]) =
        start_cluster(SimulationConfig { audit_probability: 0.0, ..build_config(seed) })?;
    simulation.inject_divergence(b, 0, INITIAL_BLOCKS[1])?;
    simulation.wait_until_healthy(TIMEOUT)?;
    assert!(simulation.request_verification(0));
    simulation.wait_until(TIMEOUT, "a region is held", |simulation| {
        !simulation.get_volume_config(0).held_regions.is_empty()
    })?;
    simulation.crash_server(c, CrashKind::Process);
    simulation.wait_until(3 * ABSENCE_DURATION, "C is evicted", |simulation| !simulation.list_members(0).contains(&c))
}

/// The controllers have no record of the WAL position that C loses.
fn evict_after_rollback_before_acknowledged_write(seed: u64) -> Outcome {
    let (mut simulation, client, [.., c]) = start_cluster(build_config(seed))?;
    let snapshot = simulation.snapshot_disk(c);
    simulation.write_blocks(client, 0..3)?;
    simulation.restore_disk(c, &snapshot);
    write_missed_blocks(&mut simulation, client)?;
    simulation.start_server(c);
    expect_eviction(simulation, client, c)
}

fn evict_empty_disk(seed: u64) -> Outcome {
    let (mut simulation, client, [.., c], expected) =
        start_absence(SimulationConfig { server_count: 3, ..build_config(seed) })?;
    simulation.wipe_disk(c);
    simulation.start_server(c);
    simulation.wait_until_healthy(TIMEOUT)?;
    assert_eq!(simulation.get_count("server.replays_completed"), 0);
    finish_with_read(simulation, client, c, expected)
}

/// No spare exists, so the guest can continue only after A has evicted both backups.
fn rebuild_pinned_backup_that_has_lost_its_disk(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, _], expected) =
        start_absence(SimulationConfig { server_count: 3, ..build_config(seed) })?;
    simulation.wipe_disk(b);
    simulation.start_server(b);
    simulation.write_block(client, 0)?;
    simulation.end_faults();
    finish_with_read(simulation, client, b, expected)
}

fn keep_member_if_only_backup_loses_backlog(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, c], _) = start_absence(build_config(seed))?;
    simulation.fail_disk_operations(b, is_frame_write);
    for _ in 0..3 {
        write_missed_blocks(&mut simulation, client)?;
    }
    let expected = write_missed_blocks(&mut simulation, client)?;
    let replica = simulation.get_replica(b);
    assert!(
        replica.backlog_bytes == 0 && replica.retained_bytes <= simulation.get_config().replication_limits.window_bytes
    );
    simulation.start_server(c);
    simulation.wait_until_healthy(ABSENCE_DURATION)?;
    assert_eq!(simulation.get_count("controller.eviction"), 0);
    finish_with_read(simulation, client, c, expected)
}
