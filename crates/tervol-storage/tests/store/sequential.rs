//! Sequential streams, whose writes share one chunk per region.

use std::sync::Arc;

use rand::Rng;
use rand::rngs::SmallRng;
use tervol_protocol::*;
use tervol_storage::*;

use crate::crash_property::{Workload, verify_content};
use crate::driver::{Driver, Fault};
use crate::model::*;
use crate::placement::start_with_default_thresholds;
use crate::scenarios::*;

const STREAM_END_BLOCK: u64 = 3 * BLOCKS_PER_REGION;
const MIN_STREAM_BLOCK_COUNT: u64 = 6;

/// Returns writes of 160 KiB from `first_block` on, which are not aligned to regions.
fn create_stream(first_lsn: u64, first_block: u64, write_count: u64) -> Vec<Arc<Record>> {
    let create_part = |index| create_write(first_lsn + index, first_block + 40 * index..first_block + 40 * (index + 1));
    (0..write_count).map(create_part).collect()
}

#[test]
fn write_interleaved_unaligned_streams_once_and_contiguously() {
    let options = StoreOptions { wal_bytes: 4 << 20, ..StoreOptions::default() };
    let (mut driver, mut records) = (Driver::open_with_options(MemoryDisk::default(), 1, options).unwrap(), Vec::new());
    create_complete_replica(&driver.store, REPLICA);
    for index in 0..50 {
        for first_block in [3, 10_240 + 17] {
            records.extend(create_stream(records.len() as u64 + 1, first_block + 40 * index, 1));
            commit_record(&mut driver, &records[records.len() - 1]);
        }
    }
    // Each stream of 7.8 MiB starts with two regions through the WAL.
    let wal_position = driver.store.get_status().wal_position;
    assert!(wal_position < 5 * REGION_BYTES, "wal_position={wal_position}");
    let (file, offset) = locate_block(&mut driver, 1024);
    assert_eq!(locate_block(&mut driver, 1279), (file, offset + 255 * BLOCK_BYTES));
    // The filled chunk is the home of its region.
    records.push(create_write(101, 1030..1031));
    commit_record(&mut driver, &records[100]);
    write_checkpoint(&mut driver);
    assert_eq!(locate_block(&mut driver, 1030), (file, offset + 6 * BLOCK_BYTES));
    verify_content(&mut restart_driver(driver), REPLICA, &Content::from_records(&records));
}

#[test]
fn log_large_writes_that_are_not_sequential() {
    let mut driver = start_with_default_thresholds();
    (1..=3).for_each(|lsn| commit_record(&mut driver, &create_write(lsn, lsn * 1024 + 1..lsn * 1024 + 257)));
    assert!(driver.store.get_status().wal_position > 3 * REGION_BYTES);
}

#[test]
fn keep_a_truncated_part_until_its_truncation_is_durable() {
    let (mut driver, records) = start_with_unapplied_part();
    driver.select_fault = |operation| match operation.get_file() {
        Some(FileName::Wal | FileName::Manifest { .. }) => Fault::Hang,
        _ => Fault::None,
    };
    driver.store.truncate(REPLICA, Lsn(7));
    driver.run_for(SECOND);
    assert!(Driver::open(driver.disk.clone(), 2).unwrap().recovery.replicas[0].unapplied == records[7..]);
}

/// Returns a store that has applied blocks 0 to 280 and holds 280 to 320 unapplied, in the same chunk as 256 to 280.
fn start_with_unapplied_part() -> (Driver, Vec<Arc<Record>>) {
    let (mut driver, records) = (start_with_default_thresholds(), create_stream(1, 0, 8));
    records[..7].iter().for_each(|record| commit_record(&mut driver, record));
    let ticket = driver.store.append(REPLICA, records[7].clone());
    driver.wait_for_ticket(ticket);
    (driver, records)
}

#[test]
fn keep_the_chunk_of_a_truncated_part_for_the_earlier_parts() {
    let (mut driver, mut records) = start_with_unapplied_part();
    driver.store.truncate(REPLICA, Lsn(7));
    driver.run_for(8 * SECOND);
    records[7] = create_write(8, get_region_blocks(5..6));
    commit_record(&mut driver, &records[7]);
    verify_content(&mut driver, REPLICA, &Content::from_records(&records));
}

#[test]
fn keep_the_chunk_of_an_unapplied_part_when_a_peer_replaces_the_earlier_parts() {
    let (mut driver, mut records) = start_with_unapplied_part();
    records.push(create_trim(9, 256..280));
    let versions = Content::from_records(&records).read_versions(256..280, ALL_STAMPS);
    driver.resolve_future(driver.store.merge_versions(REPLICA, versions)).unwrap();
    driver.run_for(8 * SECOND);
    commit_record(&mut driver, &records[8]);
    verify_content(&mut driver, REPLICA, &Content::from_records(&records));
}

#[test]
fn reuse_the_chunk_of_a_truncated_write_only_after_its_transfer() {
    let mut driver = start_with_default_thresholds();
    driver.select_fault = |operation| match operation {
        DiskOperation::Write { file: FileName::Data { .. }, offset: 0, .. } => Fault::Hang,
        _ => Fault::None,
    };
    driver.store.append(REPLICA, create_write(1, 0..256));
    driver.store.truncate(REPLICA, Lsn(0));
    drop(driver.store.checkpoint(REPLICA));
    driver.run_for(SECOND);
    let ticket = driver.store.append(REPLICA, create_write(1, 256..512));
    driver.select_fault = |_| Fault::None;
    driver.wait_for_ticket(ticket);
    driver.store.apply_through(REPLICA, Lsn(1));
    assert_eq!(locate_block(&mut driver, 256).1, REGION_BYTES);
}

/// Calls `flush_writes` while the disk delays the part with blocks 280 to 320. That part ends only after the stream has
/// filled the region, and after a write and a checkpoint have changed some of those blocks.
fn overwrite_abandoned_part(flush_writes: fn(&Store)) {
    let options = StoreOptions { wal_bytes: 4 << 20, ..StoreOptions::default() };
    let mut driver = Driver::open_with_options(MemoryDisk::default(), 1, options).unwrap();
    create_complete_replica(&driver.store, REPLICA);
    let mut records = vec![create_record(1, RecordBody::CreateSnapshot { id: SnapshotId(1) })];
    records.extend(create_stream(2, 0, 13));
    records[..8].iter().for_each(|record| commit_record(&mut driver, record));
    write_checkpoint(&mut driver);
    driver.select_fault = |operation| match operation {
        DiskOperation::Write { file: FileName::Data { .. }, offset, is_durable: true, .. }
            if (24..64).contains(&(offset % REGION_BYTES / BLOCK_BYTES)) =>
        {
            Fault::Hang
        }
        _ => Fault::None,
    };
    let tickets: Vec<_> = records[8..].iter().map(|record| driver.store.append(REPLICA, record.clone())).collect();
    driver.run_for(SECOND / 10);
    assert!(driver.store.get_durable_ticket() < tickets[0]);
    flush_writes(&driver.store);
    driver.wait_for_ticket(tickets[5]);
    driver.store.apply_through(REPLICA, Lsn(14));
    driver.run_for(SECOND / 2);

    records.push(create_write(15, 296..304));
    commit_record(&mut driver, &records[14]);
    write_checkpoint(&mut driver);
    driver.select_fault = |_| Fault::None;
    driver.run_for(SECOND);
    let expected = Content::from_records(&records).read_versions(296..304, Lsn(15)..=Lsn(15)).payload;
    assert!(read_blocks(&mut driver, 296..304).unwrap() == expected);
    verify_content(&mut restart_driver(driver), REPLICA, &Content::from_records(&records));
}

#[test]
fn keep_a_write_that_overtakes_a_part_abandoned_for_a_clone() {
    overwrite_abandoned_part(|store| {
        let snapshot_id = SnapshotId(1).into();
        store.clone_replica(ReplicaId(2), create_header(0), REPLICA, snapshot_id, Coverage::new_complete()).unwrap();
    });
}

#[test]
fn keep_a_write_that_overtakes_a_part_abandoned_for_the_rebuild_of_a_clone() {
    overwrite_abandoned_part(|store| {
        store.create_replica(ReplicaId(2), create_header(0), create_state(), Coverage::default());
        let base = Position { epoch: Epoch(1), lsn: Lsn(1) };
        store.reset_replica(ReplicaId(2), base, create_state(), Coverage::default());
        assert_eq!(store.inherit_snapshot(ReplicaId(2), SnapshotId(1)), Some(Lsn(1)));
    });
}

/// Mostly continues the last long write of `records`, and otherwise changes the blocks around its end or a snapshot.
fn generate_stream_record(rng: &mut SmallRng, lsn: u64, records: &[Arc<Record>]) -> Arc<Record> {
    let find_end = |record: &Arc<Record>| match &record.body {
        RecordBody::Write { first_block, payload } if payload.get_block_count() >= MIN_STREAM_BLOCK_COUNT => {
            Some((first_block + payload.get_block_count()) % STREAM_END_BLOCK)
        }
        _ => None,
    };
    let next_block = records.iter().rev().find_map(find_end).unwrap_or(230);
    let nearby_block = (next_block + rng.random_range(0..60)).saturating_sub(40);
    let blocks = match rng.random_range(0..40) {
        0 => return generate_record(rng, lsn),
        1 => return create_trim(lsn, nearby_block..nearby_block + rng.random_range(1..60)),
        2 => nearby_block..nearby_block + rng.random_range(1..MIN_STREAM_BLOCK_COUNT),
        _ => {
            let end_block = next_block + rng.random_range(MIN_STREAM_BLOCK_COUNT..26);
            next_block..if end_block + MIN_STREAM_BLOCK_COUNT > STREAM_END_BLOCK { STREAM_END_BLOCK } else { end_block }
        }
    };
    let payload = create_payload(rng.random(), blocks.clone());
    create_record(lsn, RecordBody::Write { first_block: blocks.start, payload })
}

#[test]
fn keep_streams_across_truncations_crashes_and_full_disks() {
    crate::check_seeds(8, |seed| {
        let mut workload = Workload::new(seed);
        workload.generate_record = generate_stream_record;
        let blocks = std::iter::once(0..STREAM_END_BLOCK + BLOCKS_PER_REGION).chain(TESTED_RANGES.into_iter().skip(2));
        workload.run_with_crashes().verify_reclamation(blocks.collect());
    });
}
