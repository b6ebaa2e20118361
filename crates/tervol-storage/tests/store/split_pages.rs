//! Table pages that start with the versions of the head.

use std::sync::Arc;

use rand::seq::IteratorRandom;
use tervol_protocol::*;
use tervol_storage::*;

use crate::corruption::read_page;
use crate::crash_property::verify_content;
use crate::driver::Driver;
use crate::model::*;
use crate::scenarios::*;

/// A driver enables split pages unless its seed is a multiple of 4.
const SPLIT_SEED: u64 = 1;
const PLAIN_SEED: u64 = 4;

fn create_options() -> StoreOptions {
    let max_plain_page_count = StoreOptions::default().max_plain_page_count;
    StoreOptions {
        wal_bytes: 8 << 20,
        cache_bytes: 0,
        replica_delta_limit: 0,
        min_fragment_count: 10_000,
        max_plain_page_count,
        ..StoreOptions::new_tiny()
    }
}

/// Returns when `bodies` are merged into the table.
fn commit_bodies(driver: &mut Driver, records: &mut Vec<Arc<Record>>, bodies: impl IntoIterator<Item = RecordBody>) {
    let mut ticket = WriteTicket::default();
    for body in bodies {
        records.push(create_record(records.len() as u64 + 1, body));
        ticket = driver.store.append(REPLICA, records[records.len() - 1].clone());
    }
    driver.wait_for_ticket(ticket);
    driver.store.apply_through(REPLICA, Lsn(records.len() as u64));
    driver.run_for(SECOND);
    write_checkpoint(driver);
}

/// Fills region 0, and overwrites a quarter of it after each of 24 snapshots.
fn start_with_snapshots(seed: u64) -> (Driver, Vec<Arc<Record>>) {
    let (mut driver, mut records) =
        (Driver::open_with_options(MemoryDisk::default(), seed, create_options()).unwrap(), Vec::new());
    create_complete_replica(&driver.store, REPLICA);
    let mut bodies = vec![create_write(0, 0..BLOCKS_PER_REGION).body.clone()];
    for id in 0..24 {
        bodies.push(RecordBody::CreateSnapshot { id: SnapshotId(id) });
        let blocks = (0..BLOCKS_PER_REGION).choose_multiple(&mut driver.rng, 64);
        bodies.extend(blocks.into_iter().map(|block| create_write(id + 1, block..block + 1).body.clone()));
    }
    commit_bodies(&mut driver, &mut records, bodies);
    (driver, records)
}

/// Verifies each fourth block of the head, and returns the most bytes that one read took from the disk.
fn measure_max_read_bytes(driver: &mut Driver, records: &[Arc<Record>]) -> usize {
    let content = Content::from_records(records);
    driver.run_for(10 * SECOND);
    let measure_read = |block| {
        let start_bytes = driver.count_traffic(|_| true).read_bytes;
        assert!(
            read_blocks(driver, block..block + 1) == Ok(content.head.read_blocks(block..block + 1)),
            "block={block}"
        );
        driver.count_traffic(|_| true).read_bytes - start_bytes
    };
    (0..BLOCKS_PER_REGION).step_by(4).map(measure_read).max().unwrap()
}

fn list_split_pages(driver: &mut Driver) -> Vec<u64> {
    let mut offsets = driver.disk.list_pages(TABLE_FILE);
    offsets.retain(|offset| read_page(&mut driver.disk, TABLE_FILE, *offset).starts_with(b"TVTS"));
    offsets
}

#[test]
fn read_at_most_16_kib_with_many_snapshots_and_after_a_rollback() {
    let (mut driver, mut records) = start_with_snapshots(SPLIT_SEED);
    assert!(measure_max_read_bytes(&mut driver, &records) <= 16 << 10);
    // Until the next merge, the head of the page has versions that the volume no longer reads.
    records.push(create_record(records.len() as u64 + 1, RecordBody::Rollback { id: SnapshotId(12) }));
    commit_record(&mut driver, &records[records.len() - 1]);
    let read = read_blocks(&mut driver, 0..BLOCKS_PER_REGION);
    assert!(read == Ok(Content::from_records(&records).head.read_blocks(0..BLOCKS_PER_REGION)));
    commit_bodies(&mut driver, &mut records, [create_trim(0, 8..20).body.clone()]);
    assert!(measure_max_read_bytes(&mut driver, &records) <= 16 << 10);
    verify_content(&mut driver, REPLICA, &Content::from_records(&records));
}

#[test]
fn write_split_pages_only_once_they_are_enabled_and_read_both_layouts_always() {
    let (mut driver, mut records) = start_with_snapshots(PLAIN_SEED);
    assert!(list_split_pages(&mut driver).is_empty());
    let plain_read_bytes = measure_max_read_bytes(&mut driver, &records);
    assert!(plain_read_bytes > 40 << 10, "plain_read_bytes={plain_read_bytes}");
    driver.store.enable_split_pages();
    assert_eq!(measure_max_read_bytes(&mut driver, &records), plain_read_bytes);
    commit_bodies(&mut driver, &mut records, [create_write(99, 0..1).body.clone()]);
    assert!(measure_max_read_bytes(&mut driver, &records) <= 16 << 10);

    let mut driver = Driver::open_with_options(driver.cut_power(), PLAIN_SEED, create_options()).unwrap();
    verify_content(&mut driver, REPLICA, &Content::from_records(&records));
}

#[test]
fn repair_a_split_page_with_damage_in_either_part() {
    for (damaged_page, is_head_intact) in [(0, false), (1, false), (5, true)] {
        let (mut driver, records) = start_with_snapshots(SPLIT_SEED);
        driver.run_for(10 * SECOND);
        let [offset] = list_split_pages(&mut driver)[..] else { panic!("the table must have one split page") };
        assert!(driver.disk.flip_bit(TABLE_FILE, offset + damaged_page * BLOCK_BYTES + 100, 0));
        let (content, blocks) = (Content::from_records(&records), 0..BLOCKS_PER_REGION);
        let damage = ReadError::Damaged { blocks: blocks.clone() };
        let expected = if is_head_intact { Ok(content.head.read_blocks(blocks.clone())) } else { Err(damage.clone()) };
        assert!(read_blocks(&mut driver, blocks.clone()) == expected, "damaged_page={damaged_page}");
        assert_eq!(driver.resolve_future(driver.store.scrub_blocks(REPLICA, blocks.clone(), 256)), Err(damage));

        let repair = driver.store.merge_versions(REPLICA, content.read_versions(blocks, ALL_STAMPS));
        driver.resolve_future(repair).unwrap();
        write_checkpoint(&mut driver);
        driver.run_for(SECOND);
        verify_content(&mut driver.restart_randomly(), REPLICA, &content);
    }
}

/// Each round leaves a branch, and there are more of them than a split page has hidden ranges.
#[test]
fn read_each_branch_after_many_rollbacks() {
    const ROUND_COUNT: u64 = 24;
    for cache_bytes in [0, 1 << 20] {
        let options = StoreOptions { cache_bytes, max_plain_page_count: 0, ..create_options() };
        let mut driver = Driver::open_with_options(MemoryDisk::default(), SPLIT_SEED, options).unwrap();
        create_complete_replica(&driver.store, REPLICA);
        let mut records = Vec::new();
        for round in 0..ROUND_COUNT {
            let (base_id, branch_id) = (SnapshotId(2 * round), SnapshotId(2 * round + 1));
            let bodies = [
                create_write(2 * round, ROUND_COUNT..ROUND_COUNT + 1).body.clone(),
                RecordBody::CreateSnapshot { id: base_id },
                create_write(2 * round + 1, round..round + 1).body.clone(),
                RecordBody::CreateSnapshot { id: branch_id },
                RecordBody::Rollback { id: base_id },
            ];
            commit_bodies(&mut driver, &mut records, bodies);
            // No merge follows these rollbacks, so the page keeps the head versions of `base_id`.
            for id in [base_id, branch_id, base_id] {
                records.push(create_record(records.len() as u64 + 1, RecordBody::Rollback { id }));
                commit_record(&mut driver, &records[records.len() - 1]);
                let content = Content::from_records(&records);
                for block in (0..=round).rev() {
                    let expected = content.head.read_blocks(block..block + 1);
                    assert!(read_blocks(&mut driver, block..block + 1) == Ok(expected), "id={id:?} block={block}");
                }
            }
        }
        assert!(!list_split_pages(&mut driver).is_empty());
        verify_content(&mut driver, REPLICA, &Content::from_records(&records));
    }
}
