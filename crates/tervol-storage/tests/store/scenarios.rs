//! One rule of the store per test.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tervol_protocol::*;
use tervol_storage::*;

use crate::corruption::{read_page, seal_manifest, write_page};
use crate::crash_property::verify_content;
use crate::driver::{Driver, Fault, interrupt_open};
use crate::model::*;

pub const TABLE_FILE: FileName = FileName::Table { replica_id: REPLICA };
pub const SECOND: Duration = Duration::from_secs(1);

pub fn commit_record(driver: &mut Driver, record: &Arc<Record>) {
    let ticket = driver.store.append(REPLICA, record.clone());
    driver.wait_for_ticket(ticket);
    driver.store.apply_through(REPLICA, record.position.lsn);
}

pub fn start_with_records(records: &[Arc<Record>]) -> Driver {
    let mut driver = Driver::new(1);
    let ticket = create_complete_replica(&driver.store, REPLICA);
    driver.wait_for_ticket(ticket);
    records.iter().for_each(|record| commit_record(&mut driver, record));
    driver
}

/// Writes block `n` with LSN `n + 1`.
fn create_block_writes(block_count: u64) -> Vec<Arc<Record>> {
    (0..block_count).map(|block| create_write(block + 1, block..block + 1)).collect()
}

pub fn write_checkpoint(driver: &mut Driver) {
    driver.resolve_future(driver.store.checkpoint(REPLICA));
}

pub fn locate_block(driver: &mut Driver, block: u64) -> (FileName, u64) {
    driver.resolve_future(driver.store.locate_block(REPLICA, block)).unwrap()
}

/// Flips a bit in every table page.
pub fn damage_table(driver: &mut Driver) {
    let offsets = driver.disk.list_pages(TABLE_FILE);
    assert!(!offsets.is_empty() && offsets.into_iter().all(|offset| driver.disk.flip_bit(TABLE_FILE, offset + 30, 0)));
}

pub fn read_blocks(driver: &mut Driver, blocks: Range<u64>) -> Result<Payload, ReadError> {
    driver.resolve_future(driver.store.read_blocks(REPLICA, blocks))
}

pub fn restart_driver(driver: Driver) -> Driver {
    Driver::open(driver.cut_power(), 2).unwrap()
}

#[test]
fn open_after_a_crash_at_any_step_of_formatting() {
    for (request_count, seed) in (0..45).flat_map(|count| (0..8).map(move |seed| (count, seed))) {
        let mut disk = MemoryDisk::default();
        interrupt_open(&mut disk, request_count, seed);
        assert!(Driver::open(disk, seed).unwrap().recovery.replicas.is_empty());
    }
}

#[test]
fn keep_the_recovered_log_through_a_later_power_loss() {
    for seed in 0..40 {
        let mut driver = start_with_records(&[]);
        driver.rng = rand::SeedableRng::seed_from_u64(seed);
        driver.store.append(REPLICA, create_write(1, 0..4));
        driver.run_step(0.0);
        let driver = Driver::open(driver.kill_process(), seed).unwrap();
        let expected = driver.recovery.replicas[0].clone();
        let replica = &restart_driver(driver).recovery.replicas[0];
        assert!(replica.unapplied == expected.unapplied && !replica.header.is_suspect, "seed={seed}");
    }
}

#[test]
fn mark_replicas_suspect_until_cleared_when_the_last_acknowledged_batch_is_damaged() {
    let mut driver = start_with_records(&create_block_writes(2));
    let end_position = driver.store.get_status().wal_position;
    driver.run_for(SECOND / 2);
    let mut disk = driver.cut_power();
    assert!(disk.flip_bit(FileName::Wal, end_position - 4096, 0));

    let mut driver = restart_driver(Driver::open(disk, 2).unwrap());
    assert!(driver.recovery.replicas[0].header.is_suspect);
    let ticket = driver.store.write_header(REPLICA, create_header(5));
    driver.wait_for_ticket(ticket);
    assert_eq!(restart_driver(driver).recovery.replicas[0].header, create_header(5));
}

#[test]
fn mark_replicas_suspect_until_cleared_when_the_wal_file_is_truncated() {
    let mut disk = start_with_records(&create_block_writes(8)).kill_process();
    let operation = DiskOperation::PunchHole { file: FileName::Wal, offset: 16 << 10, length: 1 << 30 };
    disk.execute(DiskRequest { id: 0, operation }).result.unwrap();

    let mut driver = restart_driver(Driver::open(disk, 2).unwrap());
    assert!(driver.recovery.replicas[0].header.is_suspect);
    let ticket = driver.store.write_header(REPLICA, create_header(5));
    driver.wait_for_ticket(ticket);
    assert_eq!(restart_driver(driver).recovery.replicas[0].header, create_header(5));
}

#[test]
fn quarantine_a_replica_with_a_damaged_index_log() {
    let mut driver = start_with_records(&create_block_writes(2));
    write_checkpoint(&mut driver);
    let ticket = driver.store.write_header(REPLICA, create_header(9));
    driver.wait_for_ticket(ticket);
    let mut disk = driver.cut_power();
    assert!(disk.flip_bit(FileName::Index { replica_id: REPLICA, generation: 0 }, 24, 0));

    let driver = restart_driver(Driver::open(disk, 2).unwrap());
    let replica = &driver.recovery.replicas[0];
    assert_eq!(replica.header, ReplicaHeader { is_suspect: true, ..create_header(9) });
    assert_eq!((&replica.coverage, replica.applied), (&Coverage::default(), Position { epoch: Epoch(1), lsn: Lsn(2) }));
    assert_eq!(driver.store.count_allocated_regions(REPLICA), 0);
}

#[test]
fn ignore_a_reset_and_its_records_without_a_checkpoint() {
    let mut driver = start_with_records(&create_block_writes(2));
    driver.store.reset_replica(
        REPLICA,
        Position { epoch: Epoch(1), lsn: Lsn(50) },
        create_state(),
        Coverage::default(),
    );
    commit_record(&mut driver, &create_write(51, 9..10));
    let replica = &restart_driver(driver).recovery.replicas[0];
    assert_eq!(replica.unapplied.last().map_or(replica.applied, |record| record.position).lsn, Lsn(2));
    assert!(replica.coverage.is_complete);
}

#[test]
fn keep_unapplied_records_while_another_replica_wraps_the_wal() {
    let (mut driver, record) = (start_with_records(&[]), create_write(1, 0..3));
    create_complete_replica(&driver.store, ReplicaId(1));
    driver.store.append(ReplicaId(1), record.clone());
    create_block_writes(200).iter().for_each(|record| commit_record(&mut driver, record));
    assert!(driver.store.get_status().wal_position > 4 * StoreOptions::new_tiny().wal_bytes);
    assert!(restart_driver(driver).recovery.replicas[0].unapplied == [record]);
}

#[test]
fn repair_a_corrupt_block_with_an_equal_stamp() {
    let records = create_block_writes(4);
    let (mut driver, content) = (start_with_records(&records), Content::from_records(&records));
    write_checkpoint(&mut driver);
    let (file, offset) = locate_block(&mut driver, 2);
    assert!(driver.disk.flip_bit(file, offset + 17, 3));
    assert_eq!(read_blocks(&mut driver, 0..4), Err(ReadError::Damaged { blocks: 2..3 }));
    let scope = DigestScope::Content { regions: 0..1, watermark: Lsn(0) };
    let digest = driver.resolve_future(driver.store.compute_digest(REPLICA, scope));
    assert_eq!(digest, Err(ReadError::Damaged { blocks: 2..3 }));

    driver.resolve_future(driver.store.merge_versions(REPLICA, content.read_versions(2..3, ALL_STAMPS))).unwrap();
    verify_content(&mut driver, REPLICA, &content);
}

#[test]
fn report_lost_table_entries_across_merges_until_repaired() {
    let mut records = create_block_writes(40);
    let mut driver = start_with_records(&records);
    driver.run_for(SECOND);
    read_blocks(&mut driver, 0..64).unwrap();
    damage_table(&mut driver);
    let scrub_result = driver.resolve_future(driver.store.read_versions(REPLICA, 0..256, ALL_STAMPS));
    let Err(ReadError::Damaged { blocks }) = scrub_result else { panic!("the scrub used the cached page") };
    assert_eq!(blocks, 0..256);

    for lsn in 41..100 {
        records.push(create_write(lsn, lsn + 100..lsn + 101));
        commit_record(&mut driver, records.last().unwrap());
    }
    driver.run_for(SECOND);
    assert_eq!(read_blocks(&mut driver, 60..61), Err(ReadError::Damaged { blocks: 60..61 }));
    let content = Content::from_records(&records);
    driver.resolve_future(driver.store.merge_versions(REPLICA, content.read_versions(blocks, ALL_STAMPS))).unwrap();
    write_checkpoint(&mut driver);
    verify_content(&mut restart_driver(driver), REPLICA, &content);
}

#[test]
fn refuse_versions_that_do_not_match_their_checksums() {
    let mut driver = start_with_records(&[]);
    let mut versions = Content::from_records(&create_block_writes(2)).read_versions(0..2, ALL_STAMPS);
    versions.payload.checksums[1].0[15] ^= 1;
    assert!(driver.resolve_future(driver.store.merge_versions(REPLICA, versions)).is_err());
    assert_eq!(driver.store.count_allocated_regions(REPLICA), 0);
}

#[test]
fn change_digests_with_stamp_data_and_block_index() {
    let write_block = |lsn, first_block, seed| {
        create_record(
            lsn,
            RecordBody::Write { first_block, payload: create_payload(seed, first_block..first_block + 1) },
        )
    };
    let records = [
        write_block(1, 0, 1),
        write_block(2, 0, 1),
        write_block(1, 1, 1),
        write_block(1, 256, 1),
        write_block(1, 0, 2),
        create_trim(1, 0..1),
    ];
    let mut digests = std::collections::HashSet::new();
    for record in records {
        let mut driver = start_with_records(&[record]);
        for scope in [DigestScope::Barrier, DigestScope::Content { regions: 0..2, watermark: Lsn(0) }] {
            assert!(digests.insert(driver.resolve_future(driver.store.compute_digest(REPLICA, scope)).unwrap()));
        }
    }
}

#[test]
fn free_the_space_of_trimmed_blocks_and_deleted_replicas() {
    let mut driver = start_with_records(&create_block_writes(20));
    write_checkpoint(&mut driver);
    commit_record(&mut driver, &create_trim(21, 2..19));
    driver.run_for(SECOND);
    assert_eq!(driver.count_data_pages(), 3);
    for block in [0, 1, 19] {
        let (file, offset) = locate_block(&mut driver, block);
        assert!(driver.disk.list_pages(file).contains(&offset), "block={block}");
    }

    let read = driver.store.read_blocks(REPLICA, 0..1);
    driver.store.delete_replica(REPLICA);
    driver.run_for(SECOND);
    assert_eq!(driver.resolve_future(read), Err(ReadError::Deleted));
    assert!(driver.disk.list_files().iter().all(|file| file.get_replica_id().is_none()));
}

#[test]
fn recover_read_and_delete_on_a_full_disk() {
    let records = create_block_writes(6);
    let mut driver = start_with_records(&[]);
    driver.disk.set_capacity(0);
    records.iter().for_each(|record| commit_record(&mut driver, record));
    let checkpoint = driver.spawn_future(driver.store.checkpoint(REPLICA));
    driver.run_for(SECOND);
    assert!(checkpoint.borrow().is_none() && driver.store.get_status().is_disk_full);

    let mut driver = restart_driver(driver);
    verify_content(&mut driver, REPLICA, &Content::from_records(&records));
    driver.store.delete_replica(REPLICA);
    driver.run_for(SECOND);
    assert!(driver.disk.list_files().iter().all(|file| file.get_replica_id().is_none()));
    driver.disk.set_capacity(1 << 30);
    driver.wait_until(|driver| !driver.store.get_status().is_disk_full);
}

#[test]
fn stop_after_a_failed_write_or_flush() {
    let mut driver = start_with_records(&[]);
    driver.select_fault =
        |operation| if matches!(operation, DiskOperation::Write { .. }) { Fault::Fail } else { Fault::None };
    let ticket = driver.store.append(REPLICA, create_write(1, 0..1));
    driver.run_for(SECOND);
    assert!(driver.store.get_durable_ticket() < ticket);
    assert_eq!(driver.fatal_error.take().unwrap().to_string(), "write failed on file=wal: EIO");

    let mut driver = start_with_records(&create_block_writes(1));
    driver.select_fault =
        |operation| if matches!(operation, DiskOperation::Flush { .. }) { Fault::Fail } else { Fault::None };
    let checkpoint = driver.spawn_future(driver.store.checkpoint(REPLICA));
    driver.run_for(SECOND);
    assert!(checkpoint.borrow().is_none());
    assert!(matches!(driver.fatal_error.take(), Some(StoreError::Io { operation: "flush", .. })));
}

#[test]
fn report_an_unreadable_block_as_damaged() {
    let mut driver = start_with_records(&create_block_writes(2));
    write_checkpoint(&mut driver);
    driver.select_fault =
        |operation| if matches!(operation, DiskOperation::Read { .. }) { Fault::Fail } else { Fault::None };
    assert_eq!(read_blocks(&mut driver, 1..5), Err(ReadError::Damaged { blocks: 1..2 }));
}

#[test]
fn report_only_the_block_of_a_bad_sector_as_damaged() {
    let mut driver = start_with_records(&[create_write(1, 0..256)]);
    write_checkpoint(&mut driver);
    const BAD_OFFSET: u64 = 20 * BLOCK_BYTES;
    assert_eq!(locate_block(&mut driver, 20).1, BAD_OFFSET);
    driver.select_fault = |operation| match *operation {
        DiskOperation::Read { file: FileName::Data { .. }, offset, length }
            if (offset..offset + length as u64).contains(&BAD_OFFSET) =>
        {
            Fault::Fail
        }
        _ => Fault::None,
    };
    // A read of at most 16 blocks has its own path.
    for blocks in [8..40, 16..32, 19..21, 20..22, 20..21] {
        let result = read_blocks(&mut driver, blocks.clone());
        assert_eq!(result, Err(ReadError::Damaged { blocks: 20..21 }), "blocks={blocks:?}");
    }
}

#[test]
fn report_a_hung_wal_at_once_and_a_hung_data_file_within_ten_seconds() {
    let mut driver = start_with_records(&create_block_writes(1));
    driver.select_fault =
        |operation| if matches!(operation.get_file(), Some(FileName::Data { .. })) { Fault::Hang } else { Fault::None };
    drop(driver.store.checkpoint(REPLICA));
    for epoch in 0..20 {
        assert!(epoch > 10 || driver.store.get_status().stall_duration < SECOND);
        driver.store.write_header(REPLICA, create_header(epoch));
        driver.run_for(SECOND / 2);
    }
    assert!(driver.store.get_status().stall_duration > SECOND);

    let mut driver = start_with_records(&[]);
    driver.select_fault =
        |operation| if operation.get_file() == Some(FileName::Wal) { Fault::Hang } else { Fault::None };
    driver.store.append(REPLICA, create_write(1, 0..1));
    driver.run_for(2 * SECOND);
    assert!(driver.store.get_status().stall_duration > SECOND);
    assert!(driver.store.get_status().backlog_bytes > BLOCK_BYTES);
}

#[test]
fn refuse_unreleased_and_newer_format_versions_without_a_write() {
    for version in [0, 2, 3, 4, 7] {
        let (mut disk, file) = (start_with_records(&[]).cut_power(), FileName::Manifest { copy: 1 });
        let mut page = read_page(&mut disk, file, 0);
        page[4] = version;
        seal_manifest(&mut page);
        write_page(&mut disk, file, 0, &page);
        let expected = format!("file=manifest.1 has format_version={version}, but this build supports only 1, 5 and 6");
        assert_eq!(crate::migration::get_refusal_message(disk), expected);
    }
}

#[test]
fn refuse_an_invalid_wal_size() {
    let options = StoreOptions { wal_bytes: 5000, ..StoreOptions::default() };
    let result = Driver::open_with_options(MemoryDisk::default(), 0, options);
    assert!(matches!(result, Err(StoreError::InvalidWalSize { wal_bytes: 5000, .. })));
}

#[test]
fn include_a_merge_that_waits_for_the_table_in_a_later_checkpoint() {
    let mut records = create_block_writes(40);
    let mut driver = start_with_records(&records);
    driver.run_for(SECOND);
    driver.select_fault =
        |operation| if matches!(operation, DiskOperation::Read { .. }) { Fault::Hang } else { Fault::None };
    records.push(create_write(41, 100..101));
    let content = Content::from_records(&records);
    drop(driver.store.merge_versions(REPLICA, content.read_versions(100..101, ALL_STAMPS)));
    let checkpoint = driver.spawn_future(driver.store.checkpoint(REPLICA));
    driver.run_for(SECOND);
    assert!(checkpoint.borrow().is_none());

    driver.select_fault = |_| Fault::None;
    driver.wait_until(|_| checkpoint.borrow().is_some());
    verify_content(&mut restart_driver(driver), REPLICA, &content);
}

#[test]
fn scan_hundreds_of_regions_equally_from_deltas_and_from_the_table() {
    let blocks: Vec<_> = (0..300).map(|index| index * 300).collect();
    let records: Vec<_> = (1..).zip(&blocks).map(|(lsn, block)| create_write(lsn, *block..block + 1)).collect();
    let digests = [0, usize::MAX].map(|limit| {
        let options = StoreOptions { replica_delta_limit: limit, total_delta_limit: limit, ..StoreOptions::new_tiny() };
        let mut driver = Driver::open_with_options(MemoryDisk::default(), 1, options).unwrap();
        create_complete_replica(&driver.store, REPLICA);
        records.iter().for_each(|record| commit_record(&mut driver, record));
        driver.run_for(SECOND);
        assert_eq!(driver.disk.list_pages(TABLE_FILE).len(), if limit == 0 { 300 } else { 0 });

        let (mut next_block, mut data_blocks) = (0, Vec::new());
        while next_block < 100_000 {
            for run in driver.resolve_future(driver.store.read_allocation(REPLICA, next_block..100_000)).unwrap() {
                data_blocks.extend((next_block..next_block + run.block_count).filter(|_| run.has_data));
                next_block += run.block_count;
            }
        }
        assert_eq!((next_block, &data_blocks), (100_000, &blocks));
        let scopes = [DigestScope::Barrier, DigestScope::Content { regions: 3..333, watermark: Lsn(150) }];
        scopes.map(|scope| driver.resolve_future(driver.store.compute_digest(REPLICA, scope)).unwrap())
    });
    assert_eq!(digests[0], digests[1]);
}

#[test]
fn compute_source_digest_without_reading_data() {
    let mut driver = start_with_records(&create_block_writes(4));
    write_checkpoint(&mut driver);
    let scope = DigestScope::Content { regions: 0..1, watermark: Lsn(0) };
    let expected = driver.resolve_future(driver.store.compute_digest(REPLICA, scope.clone())).unwrap();

    let (file, offset) = locate_block(&mut driver, 2);
    assert!(driver.disk.flip_bit(file, offset, 0));
    let digest = driver.store.compute_proof_digest(REPLICA, scope.clone(), tervol_protocol::ReadBack::None);
    assert_eq!(driver.resolve_future(digest), Ok(expected));
    let read_back = driver.resolve_future(driver.store.compute_digest(REPLICA, scope));
    assert_eq!(read_back, Err(ReadError::Damaged { blocks: 2..3 }));
}
