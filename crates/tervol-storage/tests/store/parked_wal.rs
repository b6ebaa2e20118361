//! A store runs beside a replica with an unopenable file, and a later start finds that replica unchanged.

use std::sync::Arc;

use rand::Rng;
use tervol_protocol::*;
use tervol_storage::*;

use crate::crash_property::verify_content;
use crate::driver::{Driver, Fault};
use crate::model::*;
use crate::scenarios::*;

const OTHER: ReplicaId = ReplicaId(9);

fn fail_index_of_replica(operation: &DiskOperation) -> Fault {
    match operation.get_file() {
        Some(FileName::Index { replica_id: REPLICA, generation: 0 }) => Fault::Fail,
        _ => Fault::None,
    }
}

/// Returns a disk on which only the WAL has the last of the records of `REPLICA`.
fn create_disk(seed: u64) -> (MemoryDisk, Vec<Arc<Record>>) {
    let (mut driver, mut records) = (Driver::new(seed), vec![create_write(1, 0..4)]);
    [REPLICA, OTHER].into_iter().for_each(|replica_id| _ = create_complete_replica(&driver.store, replica_id));
    commit_record(&mut driver, &records[0]);
    write_checkpoint(&mut driver);
    for lsn in 2..driver.rng.random_range(3..30) {
        records.push(generate_record(&mut driver.rng, lsn));
        commit_record(&mut driver, &records[records.len() - 1]);
    }
    let ticket = driver.store.write_header(REPLICA, create_header(3));
    driver.wait_for_ticket(ticket);
    (driver.cut_power(), records)
}

fn open_without_index(disk: MemoryDisk, seed: u64) -> Driver {
    let driver = Driver::open_with_faults(disk, seed, StoreOptions::new_tiny(), fail_index_of_replica).unwrap();
    assert_eq!(driver.recovery.provisional_quarantine.as_ref().unwrap().replica_ids, [REPLICA]);
    driver
}

/// Writes twice the size of the WAL to `OTHER`.
fn park_and_reuse_wal(driver: &mut Driver, records: &mut Vec<Arc<Record>>) {
    driver.wait_until(|driver| driver.store.poll_parking(true));
    let end_position = driver.store.get_status().wal_position + 2 * StoreOptions::new_tiny().wal_bytes;
    while driver.store.get_status().wal_position < end_position {
        records.push(create_write(records.len() as u64 + 1, 0..2));
        let ticket = driver.store.append(OTHER, records[records.len() - 1].clone());
        driver.wait_for_ticket(ticket);
        driver.store.apply_through(OTHER, Lsn(records.len() as u64));
    }
}

fn has_parked_wal(driver: &Driver) -> bool {
    driver.disk.list_files().contains(&FileName::ParkedWal)
}

#[test]
fn keep_parked_replica_across_crashes_until_its_file_can_be_opened() {
    crate::check_seeds(30, |seed| {
        let ((mut disk, records), mut other_records) = (create_disk(seed), Vec::new());
        for boot in 1..5 {
            let mut driver = open_without_index(disk, seed + 100 * boot);
            if boot == 3 || driver.rng.random_bool(0.3) {
                park_and_reuse_wal(&mut driver, &mut other_records);
            } else {
                driver.store.poll_parking(true);
                (0..driver.rng.random_range(0..30)).for_each(|_| driver.run_step(0.5));
            }
            disk = driver.cut_power();
        }
        for boot in 5..7 {
            let mut driver = Driver::open(disk, seed + 100 * boot).unwrap();
            let replica = &driver.recovery.replicas[0];
            assert!(replica.header == create_header(3) && replica.coverage.is_complete && !replica.is_quarantined);
            for (replica_id, records) in [(REPLICA, &records), (OTHER, &other_records)] {
                driver.store.apply_through(replica_id, Lsn(records.len() as u64));
                verify_content(&mut driver, replica_id, &Content::from_records(records));
            }
            if boot == 6 {
                write_checkpoint(&mut driver);
                assert!(!has_parked_wal(&driver));
            }
            disk = driver.cut_power();
        }
    });
}

#[test]
fn copy_no_wal_before_cluster_version_7() {
    let mut driver = open_without_index(create_disk(1).0, 2);
    for _ in 0..100 {
        assert!(!driver.store.poll_parking(false) && !has_parked_wal(&driver));
        driver.run_step(1.0);
    }
}

#[test]
fn remove_parked_wal_once_its_replica_is_deleted_or_quarantined() {
    for is_deleted in [true, false] {
        let (mut driver, mut other_records) = (open_without_index(create_disk(1).0, 2), Vec::new());
        park_and_reuse_wal(&mut driver, &mut other_records);
        match is_deleted {
            true => _ = driver.store.delete_replica(REPLICA),
            false => driver.store.confirm_quarantines(),
        }
        driver.wait_until(|driver| !has_parked_wal(driver));
        let mut driver = restart_driver(driver);
        let quarantine_flags = Vec::from_iter(driver.recovery.replicas.iter().map(|replica| replica.is_quarantined));
        assert_eq!(quarantine_flags, [true, false][usize::from(is_deleted)..]);
        driver.store.apply_through(OTHER, Lsn(other_records.len() as u64));
        verify_content(&mut driver, OTHER, &Content::from_records(&other_records));
    }
}

#[test]
fn suspect_only_the_parked_replica_after_damage_to_the_copy() {
    let mut driver = open_without_index(create_disk(1).0, 2);
    park_and_reuse_wal(&mut driver, &mut Vec::new());
    let mut disk = driver.cut_power();
    assert!(disk.list_pages(FileName::ParkedWal).into_iter().all(|offset| disk.flip_bit(
        FileName::ParkedWal,
        offset,
        0
    )));
    let replicas = Driver::open(disk, 3).unwrap().recovery.replicas;
    assert_eq!(Vec::from_iter(replicas.iter().map(|replica| replica.header.is_suspect)), [true, false]);
}
