//! The backup C is away while the guest writes. It stays a member and replays the log, and B is pinned meanwhile.

mod evictions;
pub mod pins;
mod second_events;
mod slow_backup;

use std::ops::Range;
use std::time::Duration;

use tervol_controller::SnapshotCommandKind;
use tervol_protocol::{BLOCK_BYTES, VolumeReport};
use tervol_sim::{Client, CrashKind, MessageKind, RuleAction, Simulation, SimulationConfig, WriteId};

use crate::support::*;

define_tests!(
    replay_backlog_after_restart,
    replay_backlog_of_backup_after_loss_of_primary,
    replay_backlog_of_backup_after_restart_of_primary,
    replay_log_to_former_primary,
    replay_snapshot_records,
    resume_interrupted_replay,
    evict_lost_pinned_backup_after_replay,
    resume_guest_after_restart_of_pinned_backup,
    delay_no_request_during_restart,
    slow_guest_that_outruns_replay,
);

/// Longer than failure detection takes.
const ABSENCE_DURATION: Duration = Duration::from_secs(3);
const FRAME_BYTES: u64 = 4 * BLOCK_BYTES;
const MISSED_BLOCKS: Range<u64> = 1..61;

fn build_config(seed: u64) -> SimulationConfig {
    let mut config = SimulationConfig::new(seed);
    config.replacement_delay = Duration::from_hours(1);
    config.replication_limits.max_backlog_bytes = u64::MAX;
    config.replication_limits.backlog_frame_bytes = FRAME_BYTES;
    config
}

fn get_report(simulation: &Simulation) -> VolumeReport {
    let primary = simulation.find_primary(0).expect("the volume has a primary");
    simulation.get_replica(primary).primary_report.expect("the primary has its config")
}

/// Writes half of [`MISSED_BLOCKS`] before the pin and half after it. Returns the last write.
fn write_missed_blocks(simulation: &mut Simulation, client: Client) -> Outcome<WriteId> {
    simulation.write_blocks(client, MISSED_BLOCKS.start..MISSED_BLOCKS.end / 2)?;
    simulation.run_for(ABSENCE_DURATION)?;
    simulation.write_blocks(client, MISSED_BLOCKS.end / 2..MISSED_BLOCKS.end - 1)?;
    let write = simulation.write_block(client, MISSED_BLOCKS.end - 1)?;
    simulation.run_for(SETTLE_DURATION).map(|()| write)
}

/// Crashes C, and checks that A and B keep on their disks what it misses.
fn start_absence(config: SimulationConfig) -> Outcome<(Simulation, Client, [usize; 3], WriteId)> {
    let (mut simulation, client, servers @ [a, b, c]) = start_cluster(config)?;
    let [pinned_id, absent_id] = [b, c].map(|server| simulation.get_replica(server).replica_id);
    simulation.crash_server(c, CrashKind::PowerLoss);
    let last_write = write_missed_blocks(&mut simulation, client)?;
    let report = get_report(&simulation);
    assert_eq!((report.replaying_members, report.pinned_member), (vec![absent_id], Some(pinned_id)));
    for replica in [a, b].map(|server| simulation.get_replica(server)) {
        assert!(replica.backlog_bytes > 50 * BLOCK_BYTES && replica.retained_bytes < 2 * FRAME_BYTES, "{replica:?}");
    }
    Ok((simulation, client, servers, last_write))
}

fn count_evictions(simulation: &Simulation) -> u64 {
    simulation.get_count("controller.eviction")
}

/// Reads the last missed write from the disk of `server`, and runs the final checks.
fn finish_with_read(mut simulation: Simulation, client: Client, server: usize, expected: WriteId) -> Outcome {
    simulation.wait_until_healthy(TIMEOUT)?;
    simulation.run_for(ABSENCE_DURATION)?;
    if simulation.find_primary(0) != Some(server) {
        simulation.move_primary(server)?;
    }
    assert_eq!(simulation.read_block(client, MISSED_BLOCKS.end - 1)?, [expected]);
    simulation.finish().map(drop)
}

pub fn replay_backlog_after_restart(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c], expected) = start_absence(build_config(seed))?;
    simulation.start_server(c);
    simulation.wait_until_healthy(ABSENCE_DURATION)?;
    simulation.run_for(SETTLE_DURATION)?;
    assert_eq!([a, b].map(|server| simulation.get_replica(server).backlog_bytes), [0, 0]);
    assert_eq!((count_evictions(&simulation), simulation.get_replica(b).pinned_epoch), (0, None));
    finish_with_read(simulation, client, c, expected)
}

fn replay_backlog_of_backup_after_loss_of_primary(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c], expected) = start_absence(build_config(seed))?;
    simulation.crash_server(a, CrashKind::PowerLoss);
    assert_eq!(simulation.wait_for_election()?, b);
    simulation.start_server(c);
    assert_eq!(simulation.read_block(client, MISSED_BLOCKS.end - 1)?, [expected]);
    simulation.write_block(client, 0)?;
    assert!(count_evictions(&simulation) == 0 && simulation.get_server_counters(b).backlog_bytes_read > 0);
    simulation.start_server(a);
    finish_with_read(simulation, client, c, expected)
}

fn replay_backlog_of_backup_after_restart_of_primary(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c], _) = start_absence(build_config(seed))?;
    simulation.restart_server(a, CrashKind::Process);
    assert_eq!(simulation.wait_for_election()?, b);
    let expected = write_missed_blocks(&mut simulation, client)?;
    assert_eq!(get_report(&simulation).pinned_member, Some(simulation.get_replica(a).replica_id));
    simulation.start_server(c);
    simulation.wait_until_healthy(ABSENCE_DURATION)?;
    assert_eq!(count_evictions(&simulation), 0);
    finish_with_read(simulation, client, c, expected)
}

/// A has a record that no other replica got.
fn replay_log_to_former_primary(seed: u64) -> Outcome {
    let (mut simulation, client, [a, ..]) = start_cluster(build_config(seed))?;
    let rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::Append);
    let write = simulation.submit_write(client, get_block_bytes(0));
    simulation.run_for(SETTLE_DURATION / 10)?;
    simulation.crash_server(a, CrashKind::Process);
    simulation.disable_rule(rule);
    simulation.wait_for_success(TIMEOUT, write)?;
    let expected = write_missed_blocks(&mut simulation, client)?;
    simulation.start_server(a);
    simulation.wait_until_healthy(ABSENCE_DURATION)?;
    assert_eq!((count_evictions(&simulation), simulation.get_count("server.log_truncations")), (0, 1));
    finish_with_read(simulation, client, a, expected)
}

fn replay_snapshot_records(seed: u64) -> Outcome {
    let (mut simulation, client, [.., c], _) = start_absence(build_config(seed))?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "deleted")?;
    write_missed_blocks(&mut simulation, client)?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "kept")?;
    let expected = write_missed_blocks(&mut simulation, client)?;
    simulation.change_snapshots(0, SnapshotCommandKind::Delete, "deleted")?;
    simulation.start_server(c);
    simulation.wait_until_healthy(ABSENCE_DURATION)?;
    assert_eq!((count_evictions(&simulation), simulation.get_replica(c).catalog.iter_snapshots().count()), (0, 1));
    finish_with_read(simulation, client, c, expected)
}

fn resume_interrupted_replay(seed: u64) -> Outcome {
    let config = SimulationConfig { link_bytes_per_second: 1 << 20, ..build_config(seed) };
    let (mut simulation, client, [a, _, c], expected) = start_absence(config)?;
    let initial_bytes = simulation.get_replica(a).backlog_bytes;
    simulation.start_server(c);
    simulation.wait_until(TIMEOUT, "half of the backlog is replayed", |simulation| {
        simulation.get_replica(a).backlog_bytes < initial_bytes / 2
    })?;
    simulation.crash_server(c, CrashKind::PowerLoss);
    simulation.run_for(ABSENCE_DURATION)?;
    assert!(simulation.get_replica(a).backlog_bytes > 0);
    simulation.start_server(c);
    simulation.wait_until_healthy(ABSENCE_DURATION)?;
    assert_eq!(count_evictions(&simulation), 0);
    finish_with_read(simulation, client, c, expected)
}

/// With a spare, a rebuild would race with the return of C.
fn evict_lost_pinned_backup_after_replay(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c], expected) =
        start_absence(SimulationConfig { server_count: 3, ..build_config(seed) })?;
    simulation.crash_server(b, CrashKind::PowerLoss);
    let write = simulation.submit_write(client, get_block_bytes(0));
    simulation.run_for(ABSENCE_DURATION)?;
    assert_eq!((simulation.get_result(write), simulation.list_members(0).len()), (None, 3));
    simulation.start_server(c);
    simulation.wait_for_success(Duration::from_secs(1), write)?;
    assert!(simulation.list_members(0).iter().all(|server| [a, c].contains(server)));
    simulation.start_server(b);
    finish_with_read(simulation, client, c, expected)
}

/// The new process of B is pinned again, so that the loss of A still needs no other report.
fn resume_guest_after_restart_of_pinned_backup(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, _], _) =
        start_absence(SimulationConfig { server_count: 3, ..build_config(seed) })?;
    simulation.crash_server(b, CrashKind::Process);
    let write = simulation.submit_write(client, get_block_bytes(0));
    simulation.run_for(ABSENCE_DURATION)?;
    simulation.start_server(b);
    simulation.wait_for_success(Duration::from_secs(1), write)?;
    simulation.run_for(SETTLE_DURATION)?;
    assert_eq!(count_evictions(&simulation), 0);
    simulation.restart_gateway();
    simulation.crash_server(a, CrashKind::PowerLoss);
    assert_eq!(simulation.wait_for_election()?, b);
    simulation.finish().map(drop)
}

/// The guest writes more during the failure timeout than the log may hold in memory.
fn delay_no_request_during_restart(seed: u64) -> Outcome {
    let mut config = SimulationConfig { audit_probability: 0.0, ..build_config(seed) };
    config.store.wal_bytes = 16 << 20;
    config.replication_limits.volume_retention_bytes = 1 << 20;
    let (mut simulation, client, [.., c]) = start_cluster(config)?;
    let interval = Duration::from_millis(1);
    // Only the end of a process closes its connections.
    simulation.crash_server(c, if seed % 4 < 2 { CrashKind::Process } else { CrashKind::PowerLoss });
    let mut operations = simulation.run_steady_load(client, interval, Duration::from_millis(1500))?;
    simulation.start_server(c);
    operations.extend(simulation.run_steady_load(client, interval, Duration::from_secs(1))?);
    assert!(simulation.is_healthy(0) && count_evictions(&simulation) == 0);
    simulation.run_for(SETTLE_DURATION)?;
    let max_latency = operations.iter().map(|operation| simulation.find_latency(*operation).unwrap()).max().unwrap();
    assert!(max_latency < Duration::from_millis(50), "max_latency={max_latency:?}");
    simulation.finish().map(drop)
}

/// The disk of C takes writes more slowly than the guest, which always has 16 in flight.
fn slow_guest_that_outruns_replay(seed: u64) -> Outcome {
    let mut config = SimulationConfig { audit_probability: 0.0, ..build_config(seed) };
    config.replication_limits.window_bytes = 128 << 10;
    let (mut simulation, client, [.., c], _) = start_absence(config)?;
    simulation.slow_disk(c, 10);
    simulation.start_server(c);
    simulation.wait_until(TIMEOUT, "C replays", |simulation| get_report(simulation).unreachable_members.is_empty())?;
    let mut write_count = 0;
    while simulation.get_count("server.replays_completed") == 0 {
        assert!(write_count < 2000, "the replay does not end");
        let writes: Vec<_> = (0..16).map(|block| simulation.submit_write(client, get_block_bytes(block))).collect();
        writes.into_iter().try_for_each(|write| simulation.wait_for_success(TIMEOUT, write))?;
        write_count += 16;
    }
    assert!(simulation.get_count("server.paced_writes") > 0 && count_evictions(&simulation) == 0);
    simulation.slow_disk(c, 1);
    simulation.finish().map(drop)
}
