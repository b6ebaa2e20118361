//! Where data is written: in place, packed or redirected.

use tervol_protocol::*;
use tervol_storage::*;

use crate::crash_property::verify_content;
use crate::driver::{Driver, Fault};
use crate::model::*;
use crate::scenarios::*;

pub fn start_with_default_thresholds() -> Driver {
    let options = StoreOptions { wal_bytes: 4 << 20, min_redirect_bytes: REGION_BYTES, ..StoreOptions::new_tiny() };
    let mut driver = Driver::open_with_options(MemoryDisk::default(), 1, options).unwrap();
    let ticket = create_complete_replica(&driver.store, REPLICA);
    driver.wait_for_ticket(ticket);
    driver
}

#[test]
fn write_whole_regions_once_and_reuse_their_space() {
    let mut driver = start_with_default_thresholds();
    let records: Vec<_> = (1..=60).map(|lsn| create_write(lsn, get_region_blocks(lsn % 2..lsn % 2 + 1))).collect();
    for record in &records {
        commit_record(&mut driver, record);
        driver.run_for(SECOND / 10);
    }
    assert!(driver.store.get_status().wal_position < REGION_BYTES);
    let last_offset = *driver.disk.list_pages(FileName::Data { replica_id: REPLICA, segment: 0 }).last().unwrap();
    assert!(last_offset < 10 * REGION_BYTES, "last_offset={last_offset}");
    driver.run_for(2 * SECOND);
    assert_eq!(driver.count_data_pages(), 512);
    verify_content(&mut restart_driver(driver), REPLICA, &Content::from_records(&records));
}

#[test]
fn overwrite_in_place_without_reading_the_table_and_return_there_after_a_snapshot() {
    let mut driver = start_with_default_thresholds();
    commit_record(&mut driver, &create_write(1, 0..256));
    driver.run_for(SECOND);
    write_checkpoint(&mut driver);
    let home = locate_block(&mut driver, 9);
    let mut driver = restart_driver(driver);
    driver.select_fault =
        |operation| if matches!(operation, DiskOperation::Read { .. }) { Fault::Hang } else { Fault::None };
    let write_block = |driver: &mut Driver, lsn| {
        commit_record(driver, &create_write(lsn, 9..10));
        write_checkpoint(driver);
        locate_block(driver, 9)
    };
    assert_eq!(write_block(&mut driver, 2), home);
    commit_record(&mut driver, &create_record(3, RecordBody::CreateSnapshot { id: SnapshotId(1) }));
    assert_ne!(write_block(&mut driver, 4), home);
    commit_record(&mut driver, &create_record(5, RecordBody::DeleteSnapshot { id: SnapshotId(1).into() }));
    assert_eq!(write_block(&mut driver, 6), home);
}

#[test]
fn keep_the_chunk_of_a_redirected_write_until_its_commit_marker_is_durable() {
    let mut driver = start_with_default_thresholds();
    let records = [create_write(1, 0..256), create_write(2, 9..10), create_trim(3, 20..30)];
    let ticket = records.iter().map(|record| driver.store.append(REPLICA, record.clone())).max();
    driver.wait_for_ticket(ticket.unwrap());
    driver.select_fault = |operation| match operation.get_file() {
        Some(FileName::Wal | FileName::Manifest { .. }) => Fault::Hang,
        _ => Fault::None,
    };
    driver.store.apply_through(REPLICA, Lsn(3));
    drop(driver.store.checkpoint(REPLICA));
    driver.run_for(SECOND);
    assert!(Driver::open(driver.disk.clone(), 2).unwrap().recovery.replicas[0].unapplied == records);
}

#[test]
fn log_a_large_write_if_the_disk_has_no_space_for_its_chunk() {
    let (mut driver, record) = (start_with_default_thresholds(), create_write(1, 0..256));
    driver.disk.set_capacity(driver.disk.get_used_bytes() + 10 * BLOCK_BYTES);
    commit_record(&mut driver, &record);
    assert!(driver.store.get_status().wal_position > REGION_BYTES);
    let mut driver = restart_driver(driver);
    driver.store.apply_through(REPLICA, Lsn(1));
    verify_content(&mut driver, REPLICA, &Content::from_records(&[record]));
}

/// A rebuild overwrites a logged version in place, while a table merge moves a later tombstone to the page.
#[test]
fn read_the_page_for_a_version_that_replaced_a_logged_one_during_a_table_merge() {
    let mut driver = start_with_default_thresholds();
    let snapshot = create_record(3, RecordBody::CreateSnapshot { id: SnapshotId(1) });
    let records = [create_write(1, 5..6), create_write(2, 5..6), snapshot, create_trim(4, 5..6)];
    commit_record(&mut driver, &records[0]);
    let base = Content::from_records(&records[..3]);
    driver.store.reset_replica(REPLICA, records[2].position, base.state.clone(), Coverage::new_complete());
    write_checkpoint(&mut driver);
    driver.select_fault = |operation| match operation {
        DiskOperation::Write { file: TABLE_FILE, .. } => Fault::Hang,
        _ => Fault::None,
    };
    commit_record(&mut driver, &records[3]);
    driver.run_for(SECOND);
    driver.resolve_future(driver.store.merge_versions(REPLICA, base.read_versions(5..6, Lsn(2)..=Lsn(3)))).unwrap();
    driver.select_fault = |_| Fault::None;
    driver.run_for(SECOND);
    write_checkpoint(&mut driver);
    assert!(read_blocks(&mut restart_driver(driver), 5..6).unwrap().data == [0; BLOCK_SIZE][..]);
}

#[test]
fn reject_a_merged_version_if_a_newer_one_moves_to_the_table_during_the_merge() {
    let mut driver = start_with_default_thresholds();
    let records = [create_write(1, 200..300), create_write(2, 250..251), create_trim(3, 255..257)];
    commit_record(&mut driver, &records[0]);
    driver.run_for(4 * SECOND);
    let mut driver = restart_driver(driver);
    // The table merge reads the pages of two regions at once, so only the version merge waits.
    driver.select_fault = |operation| match operation {
        DiskOperation::Read { length: PAGE_SIZE, .. } => Fault::Hang,
        _ => Fault::None,
    };
    let old_versions = Content::from_records(&records[..1]).read_versions(250..251, ALL_STAMPS);
    let merge = driver.store.merge_versions(REPLICA, old_versions);
    records[1..].iter().for_each(|record| commit_record(&mut driver, record));
    driver.run_for(SECOND);
    driver.select_fault = |_| Fault::None;
    driver.resolve_future(merge).unwrap();
    verify_content(&mut driver, REPLICA, &Content::from_records(&records));
}

#[test]
fn write_merged_versions_before_the_merge_resolves() {
    let mut driver = start_with_default_thresholds();
    let versions = Content::from_records(&[create_write(1, 0..8)]).read_versions(0..8, ALL_STAMPS);
    driver.resolve_future(driver.store.merge_versions(REPLICA, versions)).unwrap();
    assert_eq!(driver.count_data_pages(), 8);
}
