//! The WAL keeps no copy of discarded data, and its erasure loses no record of another replica.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use tervol_protocol::*;
use tervol_storage::*;

use crate::corruption::read_page;
use crate::driver::{Driver, Fault};
use crate::model::*;
use crate::scenarios::*;

const PURGED_REPLICA: ReplicaId = ReplicaId(REPLICA.0 + 1);
const MARKER: &[u8] = b"purged content  ";
/// The checkpoint interval of `StoreOptions::new_tiny`, plus two erasure delays and the writes.
const ERASURE_DURATION: Duration = Duration::from_secs(5);

fn create_marked_write(lsn: u64) -> Arc<Record> {
    let payload = Payload::new(MARKER.repeat(BLOCK_SIZE / MARKER.len()).into(), LINEAGE_ID, lsn * BLOCK_BYTES);
    create_record(lsn, RecordBody::Write { first_block: lsn, payload })
}

fn has_marker_in_wal(driver: &mut Driver) -> bool {
    driver.disk.list_pages(FileName::Wal).into_iter().any(|offset| {
        read_page(&mut driver.disk, FileName::Wal, offset).windows(MARKER.len()).any(|window| window == MARKER)
    })
}

fn delete_marked_replica(driver: &mut Driver) {
    create_complete_replica(&driver.store, PURGED_REPLICA);
    let ticket = driver.store.append(PURGED_REPLICA, create_marked_write(1));
    driver.wait_for_ticket(ticket);
    assert!(has_marker_in_wal(driver));
    let ticket = driver.store.delete_replica(PURGED_REPLICA);
    driver.wait_for_ticket(ticket);
}

fn assert_durable_erasure(mut driver: Driver) -> Driver {
    driver.run_for(ERASURE_DURATION);
    let mut disk = driver.kill_process();
    disk.discard_unflushed_changes();
    let mut driver = Driver::open(disk, 3).unwrap();
    assert!(!has_marker_in_wal(&mut driver), "the WAL still has the discarded block");
    driver
}

#[test]
fn erase_blocks_of_each_deleted_replica() {
    let mut driver = start_with_records(&[create_write(1, 0..1)]);
    // The deletions cover several turns of the ring.
    for _ in 0..40 {
        delete_marked_replica(&mut driver);
        driver.run_for(ERASURE_DURATION);
        assert!(!has_marker_in_wal(&mut driver));
    }
    assert_durable_erasure(driver);
}

#[test]
fn erase_blocks_of_rolled_back_state_and_of_deleted_snapshot() {
    let id = SnapshotId(1);
    let create_snapshot = |lsn| create_record(lsn, RecordBody::CreateSnapshot { id });
    let rollback = [create_snapshot(1), create_marked_write(2), create_record(3, RecordBody::Rollback { id })];
    assert_durable_erasure(start_with_records(&rollback));
    let deletion = create_record(4, RecordBody::DeleteSnapshot { id: id.into() });
    assert_durable_erasure(start_with_records(&[
        create_marked_write(1),
        create_snapshot(2),
        create_trim(3, 1..2),
        deletion,
    ]));
}

#[test]
fn keep_records_of_other_replica_and_finish_erasure_after_crash() {
    crate::check_seeds(200, |seed| {
        let mut driver = start_with_records(&[]);
        driver.rng = rand::SeedableRng::seed_from_u64(seed);
        let record_count = driver.rng.random_range(1..60);
        let deletion_lsn = driver.rng.random_range(1..=record_count);
        let records = Vec::from_iter((1..=record_count).map(|lsn| create_write(lsn, lsn..lsn + 1)));
        for (lsn, record) in (1..).zip(&records) {
            if lsn == deletion_lsn {
                delete_marked_replica(&mut driver);
            }
            commit_record(&mut driver, record);
            (0..driver.rng.random_range(0..60)).for_each(|_| driver.run_step(0.3));
        }
        let mut driver = assert_durable_erasure(driver.restart_randomly());
        assert!(!driver.recovery.replicas[0].header.is_suspect);
        driver.store.apply_through(REPLICA, Lsn(record_count));
        for lsn in 1..=record_count {
            assert_eq!(read_blocks(&mut driver, lsn..lsn + 1).unwrap(), create_payload(lsn, lsn..lsn + 1));
        }
    });
}

/// The controller recognizes an old copy of a disk by its lower WAL position, however often the copy has started.
#[test]
fn keep_wal_position_through_starts_without_entries() {
    let mut driver = start_with_records(&[create_write(1, 0..1)]);
    driver.run_for(ERASURE_DURATION);
    let expected_position = driver.store.get_status().wal_position;
    for _ in 0..3 {
        driver = restart_driver(driver);
        driver.run_for(ERASURE_DURATION);
        assert_eq!(driver.store.get_status().wal_position, expected_position);
    }
}

#[test]
fn write_no_batch_into_range_of_pending_erasure() {
    let mut driver = start_with_records(&[]);
    delete_marked_replica(&mut driver);
    driver.select_fault = |operation| match operation {
        DiskOperation::Write { file: FileName::Wal, is_durable: false, .. } => Fault::Hang,
        _ => Fault::None,
    };
    driver.run_for(ERASURE_DURATION);
    // The head has almost a whole ring before it reaches the erasure.
    commit_record(&mut driver, &create_write(1, 0..1));
    let mut ticket = WriteTicket::default();
    for lsn in 2..=40 {
        ticket = driver.store.append(REPLICA, create_write(lsn, 0..1));
        driver.run_for(SECOND / 10);
        driver.store.apply_through(REPLICA, Lsn(if driver.store.get_durable_ticket() >= ticket { lsn } else { 1 }));
    }
    assert_eq!(driver.store.get_status().wal_position.div_ceil(StoreOptions::new_tiny().wal_bytes), 1);
    driver.select_fault = |_| Fault::None;
    driver.wait_for_ticket(ticket);
    let mut driver = restart_driver(driver);
    assert!(!driver.recovery.replicas[0].header.is_suspect);
    driver.store.apply_through(REPLICA, Lsn(40));
    assert_eq!(read_blocks(&mut driver, 0..1).unwrap(), create_payload(40, 0..1));
}
