//! Block maps that exceed their memory: eviction, lazy loading, backpressure, and damage to the frames of groups.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use tervol_protocol::*;
use tervol_storage::*;

use crate::driver::{Driver, Fault};
use crate::model::*;
use crate::scenarios::{SECOND, commit_record, read_blocks, write_checkpoint};

const GROUP_BLOCK_COUNT: u64 = 256 * BLOCKS_PER_REGION;

fn create_options() -> StoreOptions {
    StoreOptions { map_bytes: 0, tail_change_limit: 16, max_scanned_region_count: 0, ..StoreOptions::new_tiny() }
}

fn start_driver(options: StoreOptions, records: &[Arc<Record>]) -> Driver {
    let mut driver = Driver::open_with_options(MemoryDisk::default(), 1, options).unwrap();
    create_complete_replica(&driver.store, REPLICA);
    for records in records.chunks(16) {
        let ticket = records.iter().map(|record| driver.store.append(REPLICA, record.clone())).max();
        driver.wait_for_ticket(ticket.unwrap());
        driver.store.apply_through(REPLICA, records[records.len() - 1].position.lsn);
    }
    driver.run_for(4 * SECOND);
    driver
}

/// Writes the first block of `region_count` regions in each of `group_count` groups.
fn create_scattered_writes(group_count: u64, region_count: u64) -> Vec<Arc<Record>> {
    let get_block = |index| index % group_count * GROUP_BLOCK_COUNT + index / group_count * BLOCKS_PER_REGION;
    (0..group_count * region_count)
        .map(|index| create_write(index + 1, get_block(index)..get_block(index) + 1))
        .collect()
}

fn find_index_file(driver: &Driver) -> FileName {
    driver.disk.list_files().into_iter().rfind(|file| matches!(file, FileName::Index { .. })).unwrap()
}

fn fail_index_reads(operation: &DiskOperation) -> Fault {
    if matches!(operation, DiskOperation::Read { file: FileName::Index { .. }, .. }) {
        Fault::Fail
    } else {
        Fault::None
    }
}

fn verify_writes(driver: &mut Driver, records: &[Arc<Record>]) {
    let content = Content::from_records(records);
    for region in content.list_regions() {
        let blocks = region * BLOCKS_PER_REGION..region * BLOCKS_PER_REGION + 4;
        assert!(read_blocks(driver, blocks.clone()) == Ok(content.head.read_blocks(blocks)), "region={region}");
    }
}

/// Executes the requests of `future` at once, and returns its output and the bytes that it read from files that `is_counted`.
fn count_read_bytes<T>(
    (disk, queue): (&mut MemoryDisk, &DiskQueue),
    is_counted: fn(FileName) -> bool,
    future: impl Future<Output = T>,
) -> (T, usize) {
    let (mut future, mut read_bytes) = (Box::pin(future), 0);
    loop {
        if let Some(output) = futures::FutureExt::now_or_never(&mut future) {
            return (output, read_bytes);
        }
        while let Some(request) = queue.poll_request() {
            if let DiskOperation::Read { file, length, .. } = request.operation {
                read_bytes += length * usize::from(is_counted(file));
            }
            queue.complete(disk.execute(request));
        }
    }
}

#[test]
fn keep_the_memory_and_the_start_independent_of_the_regions_per_group() {
    let options = StoreOptions { map_bytes: 16 << 10, tail_change_limit: 64, ..StoreOptions::new_tiny() };
    let records = create_scattered_writes(16, 256);
    let mut driver = start_driver(options.clone(), &records);
    verify_writes(&mut driver, &records);
    // The entries alone take 112 KiB. The last group that was loaded may exceed the limit.
    assert!(driver.store.get_map_bytes() < 40 << 10, "map_bytes={}", driver.store.get_map_bytes());
    let (change_count, change_bytes) = driver.store.measure_tail_changes();
    let group_bytes = driver.store.get_map_bytes() - change_bytes;
    assert!(group_bytes < 39 << 10, "group_bytes={group_bytes}");
    assert!(change_count <= options.tail_change_limit, "change_count={change_count}");

    // The last rewrite may have stored the data of 16 unapplied writes. These tombstones exceed `tail_change_limit` once more.
    let blocks = (0..65).map(|region| region * BLOCKS_PER_REGION + 1..region * BLOCKS_PER_REGION + 2).collect();
    commit_record(&mut driver, &create_record(records.len() as u64 + 1, RecordBody::Trim { blocks }));
    driver.run_for(4 * SECOND);
    let (mut disk, queue) = (driver.cut_power(), DiskQueue::new());
    let open = Store::open(queue.clone(), options, DiskId(0), BootId(0));
    let (_, read_bytes) = count_read_bytes((&mut disk, &queue), |file| file.get_replica_id().is_some(), open);
    assert!(read_bytes <= 8 * PAGE_SIZE, "read_bytes={read_bytes}");
}

#[test]
fn read_only_changed_table_pages_for_the_proof_of_a_catch_up() {
    let options = StoreOptions { replica_delta_limit: 0, ..create_options() };
    let mut records = create_scattered_writes(8, 40);
    let (watermark, changed_region) = (Lsn(records.len() as u64), 3 * 256 + 7);
    records.push(create_write(watermark.0 + 1, changed_region * 256 + 1..changed_region * 256 + 2));
    let mut driver = start_driver(options, &records);
    driver.wait_until(|driver| driver.disk.list_pages(crate::scenarios::TABLE_FILE).len() >= 8 * 40);
    driver.run_for(SECOND);
    write_checkpoint(&mut driver);
    let (mut disk, queue) = (driver.cut_power(), DiskQueue::new());
    let (store, _) =
        disk.run_until(&queue, Store::open(queue.clone(), StoreOptions::default(), DiskId(0), BootId(0))).unwrap();
    let mut compute_digest = |scope| {
        let is_table = |file| matches!(file, FileName::Table { .. });
        count_read_bytes((&mut disk, &queue), is_table, store.compute_digest(REPLICA, scope))
    };
    assert_eq!(store.find_changed_region(REPLICA, 0..END_REGION, watermark), (Some(3 * 256), 3 * 40));
    assert_eq!(compute_digest(DigestScope::Content { regions: 0..END_REGION, watermark }).1, PAGE_SIZE);
    assert_eq!(store.find_changed_region(REPLICA, 0..END_REGION, watermark), (Some(changed_region), 3 * 40 + 7));
    assert_eq!(store.find_changed_region(REPLICA, changed_region + 1..END_REGION, watermark), (None, 5 * 40 - 8));

    let (expected_digest, scanned_bytes) = compute_digest(DigestScope::TableScan);
    assert!(expected_digest.is_ok() && scanned_bytes >= 8 * 40 * PAGE_SIZE);
    assert_eq!(compute_digest(DigestScope::Barrier), (expected_digest, 0));
}

#[test]
fn lose_nothing_to_transient_errors_of_index_reads() {
    let mut records = create_scattered_writes(4, 10);
    let mut driver = start_driver(create_options(), &records);
    driver.select_fault = fail_index_reads;
    assert_eq!(read_blocks(&mut driver, 0..1), Err(ReadError::Damaged { blocks: 0..1 }));
    // These exceed `tail_change_limit`, so a rewrite starts and fails.
    for index in 0..20 {
        records.push(create_write(records.len() as u64 + 1, index * 256..index * 256 + 1));
        commit_record(&mut driver, &records[records.len() - 1]);
    }
    driver.run_for(SECOND);
    driver.select_fault = |_| Fault::None;
    driver.run_for(SECOND);
    verify_writes(&mut driver.restart_randomly(), &records);
}

#[test]
fn report_the_regions_of_a_damaged_frame_until_they_are_repaired() {
    crate::check_seeds(20, |seed| {
        let mut records = create_scattered_writes(2, 12);
        let mut driver =
            start_driver(StoreOptions { replica_delta_limit: seed as usize * 10, ..create_options() }, &records);
        let file = find_index_file(&driver);
        assert!(driver.disk.flip_bit(file, 30, 0));
        for _ in 0..seed % 4 * 5 {
            let first_block = driver.rng.random_range(0..14) * BLOCKS_PER_REGION + driver.rng.random_range(0..2);
            records.push(create_write(records.len() as u64 + 1, first_block..first_block + 1));
            commit_record(&mut driver, &records[records.len() - 1]);
        }
        let (content, mut damaged_count) = (Content::from_records(&records), 0);
        for region in content.list_regions() {
            if driver.rng.random_bool(0.2) {
                driver = driver.restart_randomly();
                driver.store.apply_through(REPLICA, content.applied.lsn);
            }
            let blocks = get_region_blocks(region..region + 1);
            match read_blocks(&mut driver, blocks.clone()) {
                Ok(payload) => assert!(payload == content.head.read_blocks(blocks), "region={region}"),
                Err(error) => {
                    assert!(matches!(error, ReadError::Damaged { .. }) && region < 256, "error={error}");
                    damaged_count += 1;
                    driver
                        .resolve_future(driver.store.merge_versions(REPLICA, content.read_versions(blocks, ALL_STAMPS)))
                        .unwrap();
                    write_checkpoint(&mut driver);
                }
            }
        }
        assert!(damaged_count >= 12, "damaged_count={damaged_count}");
        driver.run_for(SECOND);
        let mut driver = driver.restart_randomly();
        driver.store.apply_through(REPLICA, content.applied.lsn);
        crate::crash_property::verify_content(&mut driver, REPLICA, &content);
    });
}

#[test]
fn delay_writes_while_the_index_cannot_be_rewritten() {
    let mut driver = start_driver(create_options(), &[]);
    driver.select_fault = |operation| {
        if matches!(operation.get_file(), Some(FileName::Index { .. })) { Fault::Hang } else { Fault::None }
    };
    let records = [create_write(1, 0..3), create_trim(2, 256..40 * 256), create_write(3, 0..1)];
    records[..2].iter().for_each(|record| commit_record(&mut driver, record));
    driver.run_for(Duration::from_millis(20));
    let ticket = driver.store.append(REPLICA, records[2].clone());
    driver.run_for(SECOND);
    assert!(driver.store.get_durable_ticket() < ticket);
    driver.select_fault = |_| Fault::None;
    driver.wait_for_ticket(ticket);
}

#[test]
fn delay_writes_while_the_table_cannot_be_merged() {
    let mut driver = start_driver(StoreOptions { total_delta_limit: 8, ..create_options() }, &[]);
    driver.select_fault = |operation| {
        if matches!(operation.get_file(), Some(FileName::Table { .. })) { Fault::Hang } else { Fault::None }
    };
    commit_record(&mut driver, &create_trim(1, 256..12 * 256));
    driver.run_for(SECOND);
    let ticket = driver.store.append(REPLICA, create_write(2, 0..1));
    driver.run_for(SECOND);
    assert!(driver.store.get_durable_ticket() < ticket);
    driver.select_fault = |_| Fault::None;
    driver.wait_for_ticket(ticket);
}

#[test]
fn report_a_full_disk_while_the_summaries_exceed_their_limit() {
    let options = StoreOptions { wal_bytes: 8 << 20, map_bytes: 0, ..StoreOptions::default() };
    let mut driver = start_driver(StoreOptions { checkpoint_interval: 100 * SECOND, ..options }, &[]);
    let blocks = (0..1 << 16).map(|group| group * GROUP_BLOCK_COUNT..group * GROUP_BLOCK_COUNT + 1).collect();
    commit_record(&mut driver, &create_record(1, RecordBody::Trim { blocks }));
    assert!(!driver.store.get_status().is_disk_full);
    driver.wait_until(|driver| driver.store.get_status().is_disk_full);
    driver.store.delete_replica(REPLICA);
    driver.wait_until(|driver| !driver.store.get_status().is_disk_full);
}

#[test]
fn merge_the_deltas_only_of_groups_that_are_no_longer_written() {
    let options = StoreOptions { replica_delta_limit: 1000, total_delta_limit: 1000, ..create_options() };
    let mut driver = start_driver(options, &[]);
    let records = create_scattered_writes(2, 5);
    records.iter().for_each(|record| commit_record(&mut driver, record));
    for lsn in 11..21 {
        commit_record(&mut driver, &create_write(lsn, 0..1));
        driver.run_for(SECOND);
    }
    assert_eq!(driver.disk.list_pages(crate::scenarios::TABLE_FILE).len(), 5);
    driver.run_for(5 * SECOND);
    assert_eq!(driver.disk.list_pages(crate::scenarios::TABLE_FILE).len(), 10);
}

#[test]
fn keep_a_write_that_reaches_an_unreadable_page_while_an_older_repair_waits() {
    fn is_table_read(operation: &DiskOperation) -> bool {
        matches!(operation, DiskOperation::Read { file: FileName::Table { .. }, .. })
    }
    let create_writes = |first_lsn: u64, first_block: u64| -> Vec<_> {
        (0..48).map(|index| create_write(first_lsn + index, first_block + index..first_block + index + 1)).collect()
    };
    let options = StoreOptions { cache_bytes: 0, replica_delta_limit: 0, ..create_options() };
    let mut driver = start_driver(options, &create_writes(1, 0));

    // The repair says that both blocks are unwritten, and waits for the table page of the first.
    driver.select_fault = |operation| if is_table_read(operation) { Fault::Hang } else { Fault::None };
    let create_run = |first_block| VersionRun { first_block, block_count: 1, stamp: Lsn(0), has_data: false };
    let versions = BlockVersions { runs: [100, GROUP_BLOCK_COUNT].map(create_run).into(), ..BlockVersions::default() };
    let repair = driver.spawn_future(driver.store.merge_versions(REPLICA, versions));
    driver.run_for(SECOND);
    commit_record(&mut driver, &create_write(49, GROUP_BLOCK_COUNT..GROUP_BLOCK_COUNT + 1));
    driver.run_for(4 * SECOND);
    assert!(repair.borrow().is_none());

    driver.select_fault = |operation| if is_table_read(operation) { Fault::Fail } else { Fault::None };
    driver.wait_until(|_| repair.borrow().is_some());
    let read = driver.store.read_blocks(REPLICA, GROUP_BLOCK_COUNT..GROUP_BLOCK_COUNT + 1);
    assert!(matches!(driver.resolve_future(read), Err(ReadError::Damaged { .. })));
    driver.select_fault = |_| Fault::None;
    driver.run_for(4 * SECOND);
    let read = driver.store.read_blocks(REPLICA, GROUP_BLOCK_COUNT..GROUP_BLOCK_COUNT + 1);
    assert_eq!(driver.resolve_future(read).unwrap(), create_payload(49, GROUP_BLOCK_COUNT..GROUP_BLOCK_COUNT + 1));
}

/// The image has two groups. Each clone changes one of its regions, and fills regions of a third group.
#[test]
fn read_the_table_of_an_image_once_for_the_barriers_of_all_clones() {
    let snapshot_id = SnapshotId(1);
    let mut records = create_scattered_writes(2, 40);
    records.push(create_record(81, RecordBody::CreateSnapshot { id: snapshot_id }));
    let mut driver = start_driver(StoreOptions { replica_delta_limit: 0, ..create_options() }, &records);
    let clone_ids = [ReplicaId(100), ReplicaId(101)];
    for id in clone_ids {
        let clone =
            driver.store.clone_replica(id, create_header(0), REPLICA, snapshot_id.into(), Coverage::new_complete());
        driver.wait_for_ticket(clone.unwrap().0);
        for (lsn, region) in (82..).zip((512..552).chain([id.0 % 40])) {
            let block = region * BLOCKS_PER_REGION + 1;
            driver.wait_for_ticket(driver.store.append(id, create_write(lsn, block..block + 1)));
            driver.store.apply_through(id, Lsn(lsn));
        }
    }
    driver.run_for(10 * SECOND);
    let (mut disk, queue) = (driver.cut_power(), DiskQueue::new());
    let options = StoreOptions { cache_bytes: 0, ..StoreOptions::default() };
    let (store, _) = disk.run_until(&queue, Store::open(queue.clone(), options, DiskId(0), BootId(0))).unwrap();
    for (id, expected_page_count) in clone_ids.into_iter().zip([80 + 1, 2 + 1]) {
        let [barrier, scan] = [DigestScope::Barrier, DigestScope::TableScan].map(|scope| {
            let is_table = |file| matches!(file, FileName::Table { .. });
            count_read_bytes((&mut disk, &queue), is_table, store.compute_digest(id, scope))
        });
        assert_eq!(barrier, (Ok(scan.0.unwrap()), expected_page_count * PAGE_SIZE));
    }
}

/// A step that is not polled while it holds an I/O permit would block the read-backs of all digests.
#[test]
fn finish_concurrent_digests_of_many_regions() {
    let options = StoreOptions { replica_delta_limit: 0, wal_bytes: 32 << 20, ..StoreOptions::default() };
    let create_record = |region| create_write(region + 1, region * BLOCKS_PER_REGION..region * BLOCKS_PER_REGION + 96);
    let mut driver = start_driver(options, &Vec::from_iter((0..64).map(create_record)));
    let scope = DigestScope::Content { regions: 0..END_REGION, watermark: Lsn(0) };
    let expected =
        driver.resolve_future(driver.store.compute_proof_digest(REPLICA, scope.clone(), ReadBack::None)).unwrap();
    read_blocks(&mut driver, 0..1).unwrap();
    let digests = futures::future::join_all([(); 6].map(|()| driver.store.compute_digest(REPLICA, scope.clone())));
    assert_eq!(driver.resolve_future(digests), vec![Ok(expected); 6]);
}
