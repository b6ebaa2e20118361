//! Long histories of rollbacks, whose gaps the primary closes.

use tervol_controller::SnapshotCommandKind as Kind;
use tervol_known_issue::expect_known_failure;
use tervol_protocol::{ClusterVersion, Lsn, MAX_INTERVAL_COUNT};
use tervol_sim::{CrashKind, Simulation, SimulationConfig, WriteId};

use crate::support::*;

define_tests!(
    close_no_gap_that_an_evicted_replica_has_missed,
    replace_old_disk_that_has_missed_a_closed_gap,
    replace_old_disk_without_space_for_a_second_copy,
    log_no_record_of_version_7_before_finalization,
);

const KEPT_BLOCK: u64 = 1;
const DISCARDED_BLOCK: u64 = 2;

fn write_and_release(simulation: &mut Simulation, block: u64) -> Outcome<WriteId> {
    let client = simulation.attach_volume(0, 0, false)?;
    let write_id = simulation.write_block(client, block)?;
    simulation.release_client(client);
    Ok(write_id)
}

/// Leaves one gap, and no snapshot. `discard` runs between the snapshot and the rollback.
fn run_rollback_cycle(simulation: &mut Simulation, discard: impl FnOnce(&mut Simulation) -> Outcome) -> Outcome {
    simulation.change_snapshots(0, Kind::Create, "cycle")?;
    discard(simulation)?;
    simulation.change_snapshots(0, Kind::Rollback, "cycle")?;
    simulation.change_snapshots(0, Kind::Delete, "cycle")
}

fn write_discarded_block(simulation: &mut Simulation) -> Outcome {
    write_and_release(simulation, DISCARDED_BLOCK).map(drop)
}

fn start_with_limit_of_one_gap(mut config: SimulationConfig) -> Outcome<(Simulation, [usize; 3])> {
    (config.server_count, config.replication_limits.catalog_gap_count) = (3, 1);
    let (mut simulation, client, members) = start_cluster(config)?;
    simulation.release_client(client);
    Ok((simulation, members))
}

fn finish_without_discarded_write(mut simulation: Simulation, server: usize) -> Outcome {
    simulation.wait_until_healthy(TIMEOUT)?;
    if simulation.find_primary(0) != Some(server) {
        simulation.move_primary(server)?;
    }
    let client = simulation.attach_volume(0, 0, false)?;
    assert_eq!(simulation.read_block(client, DISCARDED_BLOCK)?, [WriteId::ZERO]);
    assert_eq!(simulation.get_count("server.digest_mismatches"), 0);
    simulation.finish().map(drop)
}

#[test]
fn accept_snapshot_after_many_rollbacks() -> Outcome {
    let config = SimulationConfig { server_count: 3, audit_probability: 0.0, ..SimulationConfig::new(0) };
    let (mut simulation, client, [_, b, _]) = start_cluster(config)?;
    simulation.release_client(client);
    for cycle in 0..MAX_INTERVAL_COUNT + 10 {
        if cycle % 256 == 0 {
            write_and_release(&mut simulation, KEPT_BLOCK)?;
            run_rollback_cycle(&mut simulation, write_discarded_block)?;
        } else {
            run_rollback_cycle(&mut simulation, |_| Ok(()))?;
        }
    }
    finish_without_discarded_write(simulation, b)
}

fn close_no_gap_that_an_evicted_replica_has_missed(seed: u64) -> Outcome {
    let (mut simulation, [a, _, c]) = start_with_limit_of_one_gap(SimulationConfig::new(seed))?;
    let replica_id = simulation.find_replica_id(c, 0);
    run_rollback_cycle(&mut simulation, |simulation| {
        write_discarded_block(simulation)?;
        simulation.run_for(SETTLE_DURATION)?;
        simulation.crash_server(c, CrashKind::PowerLoss);
        Ok(())
    })?;
    run_rollback_cycle(&mut simulation, write_discarded_block)?;
    assert_eq!(simulation.get_replica(a).catalog.count_closable_gaps(), 2);
    simulation.wait_until(TIMEOUT, "C is evicted", |simulation| !simulation.list_members(0).contains(&c))?;
    simulation.start_server(c);
    simulation.wait_until_healthy(TIMEOUT)?;
    simulation.run_for(SETTLE_DURATION)?;
    simulation.change_snapshots(0, Kind::Create, "last")?;
    assert_eq!(simulation.get_replica(a).catalog.count_closable_gaps(), 0);
    assert_eq!(simulation.find_replica_id(c, 0), replica_id);
    finish_without_discarded_write(simulation, c)
}

/// Stops C, and gives it an earlier copy of its disk, which has a write that a later rollback has discarded.
fn restore_disk_from_before_closure(simulation: &mut Simulation, [a, _, c]: [usize; 3]) -> Outcome {
    let mut disk_copy = None;
    run_rollback_cycle(simulation, |simulation| {
        write_discarded_block(simulation)?;
        simulation.run_for(SETTLE_DURATION)?;
        disk_copy = Some(simulation.snapshot_disk(c));
        simulation.restart_server(c, CrashKind::Process);
        simulation.run_for(TIMEOUT / 4)?;
        simulation.wait_until_healthy(TIMEOUT)
    })?;
    simulation.run_for(SETTLE_DURATION)?;
    simulation.change_snapshots(0, Kind::Create, "last")?;
    assert!(simulation.get_replica(a).catalog.get_gap_closure_lsn() > Lsn(0));
    simulation.crash_server(c, CrashKind::PowerLoss);
    simulation.restore_disk(c, &disk_copy.expect("the cycle has run"));
    Ok(())
}

/// C keeps its refused replica until the volume has three voters again.
fn replace_old_disk_without_space_for_a_second_copy(seed: u64) -> Outcome {
    const DATA_BYTES: u64 = 4 << 20;
    const WRITE_BYTES: u64 = 64 << 10;
    let config = SimulationConfig { audit_probability: 0.0, ..SimulationConfig::new(seed) };
    let reserve_bytes = config.store.wal_bytes + config.store.reserve_margin_bytes;
    let (mut simulation, members @ [_, _, c]) = start_with_limit_of_one_gap(config)?;
    let client = simulation.attach_volume(0, 0, false)?;
    for offset in (DATA_BYTES..2 * DATA_BYTES).step_by(WRITE_BYTES as usize) {
        simulation.write_bytes(client, offset..offset + WRITE_BYTES)?;
    }
    simulation.release_client(client);
    simulation.run_for(TIMEOUT / 4)?;
    restore_disk_from_before_closure(&mut simulation, members)?;
    simulation.set_free_space(c, Some(reserve_bytes + DATA_BYTES / 2));
    simulation.start_server(c);
    simulation.run_for(TIMEOUT)?;
    let is_blocked = !simulation.is_healthy(0) && !simulation.get_volume_config(0).retained_replicas.is_empty();
    let check_replacement = || {
        anyhow::ensure!(!is_blocked, "the retained replica blocks its replacement");
        Ok(())
    };
    expect_known_failure("the retained replica blocks its replacement", check_replacement).unwrap();
    simulation.set_free_space(c, None);
    finish_without_discarded_write(simulation, c)
}

fn replace_old_disk_that_has_missed_a_closed_gap(seed: u64) -> Outcome {
    let (mut simulation, members @ [_, _, c]) = start_with_limit_of_one_gap(SimulationConfig::new(seed))?;
    let replica_id = simulation.find_replica_id(c, 0);
    restore_disk_from_before_closure(&mut simulation, members)?;
    simulation.start_server(c);
    simulation.wait_until(TIMEOUT, "C has a new replica", |simulation| {
        simulation.find_replica_id(c, 0).is_some_and(|id| Some(id) != replica_id)
    })?;
    finish_without_discarded_write(simulation, c)
}

fn log_no_record_of_version_7_before_finalization(seed: u64) -> Outcome {
    let initial_cluster_version = ClusterVersion::SNAPSHOT_GROUPS;
    let config = SimulationConfig { initial_cluster_version, ..SimulationConfig::new(seed) };
    let (mut simulation, [a, b, _]) = start_with_limit_of_one_gap(config)?;
    run_rollback_cycle(&mut simulation, write_discarded_block)?;
    run_rollback_cycle(&mut simulation, |simulation| simulation.change_snapshots(0, Kind::Create, "side"))?;
    simulation.run_for(TIMEOUT / 4)?;
    let catalog = simulation.get_replica(a).catalog;
    assert_eq!((catalog.count_closable_gaps(), catalog.iter_deleted_branch_points().count()), (1, 1));
    assert_eq!((catalog.get_gap_closure_lsn(), catalog.frees_shadowed_versions()), (Lsn(0), false));
    finish_without_discarded_write(simulation, b)
}
