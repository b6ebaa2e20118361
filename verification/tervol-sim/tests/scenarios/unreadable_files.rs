//! The files of one replica that its server cannot read or open. The server's other volumes must continue.

use std::time::Duration;

use tervol_controller::SnapshotCommandKind;
use tervol_known_issue::expect_known_failure;
use tervol_protocol::{BLOCK_BYTES, ReplicaId};
use tervol_sim::{Client, CrashKind, Simulation, SimulationConfig, WriteId};
use tervol_storage::{DiskOperation, FileName};

use crate::support::*;

define_tests!(
    write_beside_table_page_that_a_clone_needs,
    rebuild_replica_with_unopenable_file,
    keep_last_copy_with_unopenable_file,
    start_beside_unopenable_file_of_degraded_volume
);

/// Volume 1 is unrelated to volume 0. Returns the servers of volume 0, starting with its primary.
fn start_with_two_volumes(seed: u64) -> Outcome<(Simulation, [Client; 2], [usize; 3])> {
    let mut config = SimulationConfig { server_count: 3, volume_count: 2, ..SimulationConfig::new(seed) };
    config.audit_probability = 0.0;
    // No scrub starts the repair of a clone, and no page is read from memory.
    (config.scrub.bytes_per_second, config.store.cache_bytes) = (0, 0);
    let (mut simulation, client, members) = start_cluster(config)?;
    let other_client = simulation.attach_volume(0, 1, false)?;
    Ok((simulation, [client, other_client], members))
}

/// The page is on the primary with an even seed. The trims add over 4,096 dead deltas to its region.
fn write_beside_table_page_that_a_clone_needs(seed: u64) -> Outcome {
    let (mut simulation, [client, other_client], members) = start_with_two_volumes(seed)?;
    let server = members[seed as usize % 2];
    let trim_block = |simulation: &mut Simulation| {
        let trim = simulation.submit_trim(client, get_block_bytes(9));
        simulation.wait_for_success(TIMEOUT, trim)
    };
    simulation.write_bytes(client, 0..8 * BLOCK_BYTES)?;
    trim_block(&mut simulation)?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "old")?;
    simulation.clone_volume(0, "old")?;
    simulation.change_snapshots(0, SnapshotCommandKind::Delete, "old")?;
    simulation.run_for(Duration::from_secs(10))?;
    let table = FileName::Table { replica_id: simulation.find_replica_id(server, 0).expect("it is a member") };
    simulation.fail_disk_operations(
        server,
        move |operation| matches!(operation, DiskOperation::Read { file, .. } if *file == table),
    );
    (0..4200).try_for_each(|_| trim_block(&mut simulation))?;
    for _ in 0..20 {
        simulation.write_block(client, 1)?;
        simulation.write_block(other_client, 1)?;
        simulation.run_for(Duration::from_secs(1))?;
    }
    assert_eq!(simulation.list_learners(0), [server]);
    assert_eq!((simulation.list_members(1).len(), simulation.get_count("controller.eviction")), (3, 1));
    simulation.fail_disk_operations(server, |_| false);
    simulation.wait_until_healthy(TIMEOUT)?;
    simulation.restart_server(server, CrashKind::PowerLoss);
    simulation.finish().map(drop)
}

/// Gives volume 0 a table, a clone, chunks and slots. Returns a write to block 1 that only the WALs have.
fn fill_replica_files(simulation: &mut Simulation, client: Client) -> Outcome<WriteId> {
    simulation.write_bytes(client, 0..20 * BLOCK_BYTES)?;
    let trim = simulation.submit_trim(client, get_block_bytes(9));
    simulation.wait_for_success(TIMEOUT, trim)?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "old")?;
    simulation.clone_volume(0, "old")?;
    simulation.run_for(Duration::from_secs(10))?;
    simulation.write_block(client, 1)
}

/// `seed` selects the files of volume 0 that `server` cannot open: its current index, its table, its chunks or its slots.
fn make_file_unopenable(simulation: &mut Simulation, server: usize, seed: u64) {
    make_replica_file_unopenable(simulation, server, simulation.find_replica_id(server, 0), seed);
}

pub fn make_replica_file_unopenable(
    simulation: &mut Simulation,
    server: usize,
    replica_id: Option<ReplicaId>,
    seed: u64,
) {
    let unopenable_files = std::cell::RefCell::new(Vec::new());
    simulation.fail_disk_operations(server, move |operation| {
        if let DiskOperation::Open { file, should_create: false } = *operation
            && file.get_replica_id() == replica_id
            && matches!(
                (seed % 4, file),
                (0, FileName::Index { .. })
                    | (1, FileName::Table { .. })
                    | (2, FileName::Data { segment: 0, .. })
                    | (3, FileName::Data { segment: 240, .. })
            )
            && unopenable_files.borrow().is_empty()
        {
            unopenable_files.borrow_mut().push(file);
        }
        operation.get_file().is_some_and(|file| unopenable_files.borrow().contains(&file))
    });
}

fn rebuild_replica_with_unopenable_file(seed: u64) -> Outcome {
    let (mut simulation, [client, other_client], members) = start_with_two_volumes(seed)?;
    let server = members[seed as usize % 3];
    let expected = fill_replica_files(&mut simulation, client)?;
    let old_id = simulation.find_replica_id(server, 0);
    simulation.crash_server(server, CrashKind::PowerLoss);
    make_file_unopenable(&mut simulation, server, seed);
    for _ in 0..2 {
        simulation.restart_server(server, CrashKind::PowerLoss);
        simulation.run_for(Duration::from_secs(20))?;
        simulation.wait_until_healthy(TIMEOUT)?;
        simulation.write_block(other_client, 1)?;
    }
    assert_ne!(simulation.find_replica_id(server, 0), old_id);
    assert_eq!(simulation.get_count("exits_after_io_error"), 0);
    // Only a start that opens the file removes it.
    simulation.end_faults();
    simulation.restart_server(server, CrashKind::PowerLoss);
    assert_eq!(simulation.read_block(client, 1)?, [expected]);
    simulation.finish().map(drop)
}

/// The error is transient and affects all members, whose WALs have the only copies of a write, so a quarantine would cost a forced recovery.
fn keep_last_copy_with_unopenable_file(seed: u64) -> Outcome {
    let (mut simulation, [client, _], [a, b, c]) = start_with_two_volumes(seed)?;
    let expected = fill_replica_files(&mut simulation, client)?;
    [a, b, c].into_iter().for_each(|server| simulation.crash_server(server, CrashKind::PowerLoss));
    [a, b, c].into_iter().for_each(|server| make_file_unopenable(&mut simulation, server, seed));
    [a, b, c].into_iter().for_each(|server| simulation.start_server(server));
    simulation.run_for(TIMEOUT)?;
    assert_eq!(simulation.get_count("exits_after_io_error"), 0);
    simulation.end_faults();
    simulation
        .wait_until(TIMEOUT, "a server has exited", |simulation| simulation.get_count("exits_after_io_error") > 0)?;
    simulation.run_for(TIMEOUT)?;
    simulation.wait_until_healthy(TIMEOUT)?;
    assert_eq!(simulation.read_block(client, 1)?, [expected]);
    simulation.finish().map(drop)
}

fn start_beside_unopenable_file_of_degraded_volume(seed: u64) -> Outcome {
    let (mut simulation, [client, other_client], [_, b, c]) = start_with_two_volumes(seed)?;
    fill_replica_files(&mut simulation, client)?;
    simulation.crash_server(c, CrashKind::PowerLoss);
    simulation.run_for(Duration::from_secs(5))?;
    simulation.crash_server(b, CrashKind::PowerLoss);
    make_file_unopenable(&mut simulation, b, seed);
    simulation.start_server(b);
    simulation.run_for(TIMEOUT)?;
    let outcome = simulation.write_block(other_client, 1).map(drop).map_err(|violation| anyhow::anyhow!("{violation}"));
    expect_known_failure("timeout: operation=", || outcome).unwrap();
    simulation.end_faults();
    simulation.restart_server(b, CrashKind::PowerLoss);
    simulation.finish().map(drop)
}
