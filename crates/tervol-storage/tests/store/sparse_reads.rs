//! A base lane reads several sparse regions at once.

use std::ops::Range;

use rand::Rng;
use tervol_protocol::*;
use tervol_storage::*;

use crate::driver::Driver;
use crate::model::*;
use crate::scenarios::*;

fn read_prefix(driver: &mut Driver, blocks: Range<u64>, first_stamp: Lsn) -> Result<(BlockVersions, u64), ReadError> {
    driver.resolve_future(driver.store.read_sparse_regions(REPLICA, blocks, first_stamp..=Lsn(u64::MAX), 100))
}

/// Returns each version with its block, and its checksum if it has data.
fn list_versions(versions: &BlockVersions) -> Vec<(u64, Lsn, Option<BlockChecksum>)> {
    assert!(versions.is_valid(LINEAGE_ID));
    let mut checksums = versions.payload.checksums.iter().copied();
    let blocks = versions
        .runs
        .iter()
        .flat_map(|run| (run.first_block..).take(run.block_count as usize).zip(std::iter::repeat(run)));
    blocks.map(|(block, run)| (block, run.stamp, run.has_data.then(|| checksums.next().unwrap()))).collect()
}

#[test]
fn read_each_version_once_in_bounded_prefixes() {
    crate::check_seeds(12, |seed| {
        let map_bytes = [0, 1 << 20][seed as usize / 6 % 2];
        let options =
            StoreOptions { wal_bytes: 2 << 20, map_bytes, tail_change_limit: 256, ..StoreOptions::new_tiny() };
        let (mut driver, mut records) =
            (Driver::open_with_options(MemoryDisk::default(), seed, options).unwrap(), Vec::new());
        create_complete_replica(&driver.store, REPLICA);
        let region_step = [1, 3, 300][seed as usize % 3];
        for lsn in 1..200 {
            let first_block =
                driver.rng.random_range(0..120) * region_step * BLOCKS_PER_REGION + driver.rng.random_range(0..4);
            records.push(match driver.rng.random_range(0..40) {
                0 => create_write(lsn, first_block..first_block + 130),
                1 => create_record(lsn, RecordBody::CreateSnapshot { id: SnapshotId(lsn) }),
                2..5 => create_trim(lsn, first_block..first_block + 300),
                _ => create_write(lsn, first_block..first_block + 2),
            });
            commit_record(&mut driver, &records[lsn as usize - 1]);
        }
        let (content, first_stamp) = (Content::from_records(&records), Lsn([0, 100][seed as usize % 2]));
        let (mut blocks, mut versions, mut read_count) = (get_region_blocks(0..END_REGION), Vec::new(), 0);
        while !blocks.is_empty() {
            let (prefix, end_block) = read_prefix(&mut driver, blocks.clone(), first_stamp).unwrap();
            let regions = prefix.runs.chunk_by(|left, right| left.first_block >> 8 == right.first_block >> 8);
            assert!(regions.count() <= MAX_CHUNK_REGION_COUNT && prefix.payload.get_block_count() <= 100);
            assert!(list_versions(&prefix).iter().all(|(block, ..)| (blocks.start..end_block).contains(block)));
            versions.extend(list_versions(&prefix));
            assert!(std::mem::replace(&mut blocks.start, end_block) < end_block);
            read_count += 1;
        }
        let read_region =
            |region| content.read_versions(get_region_blocks(region..region + 1), first_stamp..=Lsn(u64::MAX));
        let mut expected: Vec<_> =
            content.list_regions().into_iter().flat_map(|region| list_versions(&read_region(region))).collect();
        versions.sort_by_key(|(block, stamp, _)| (*block, *stamp));
        expected.sort_by_key(|(block, stamp, _)| (*block, *stamp));
        assert!(versions == expected);
        assert!(read_count < content.list_regions().len() / 2, "read_count={read_count}");
    });
}

/// Each repair must let the lane advance.
#[test]
fn end_a_prefix_before_a_damaged_region() {
    let get_block = |region| region * BLOCKS_PER_REGION + 7;
    let records =
        Vec::from_iter((0..4).map(|region| create_write(region + 1, get_block(region)..get_block(region) + 1)));
    let mut driver = start_with_records(&records);
    write_checkpoint(&mut driver);
    for region in [2, 3] {
        let (file, offset) = locate_block(&mut driver, get_block(region));
        assert!(driver.disk.flip_bit(file, offset, 0));
    }
    let (prefix, end_block) = read_prefix(&mut driver, get_region_blocks(0..4), Lsn(1)).unwrap();
    assert_eq!(Vec::from_iter(list_versions(&prefix).into_iter().map(|(block, ..)| block)), [0, 1].map(get_block));
    assert_eq!(end_block, 2 * BLOCKS_PER_REGION);
    let result = read_prefix(&mut driver, get_region_blocks(2..4), Lsn(1));
    assert_eq!(result.err(), Some(ReadError::Damaged { blocks: get_block(2)..get_block(2) + 1 }));
}

/// A lane that sends only trims makes a run of each version, and a learner refuses more runs than one region can have.
#[test]
fn bound_the_versions_of_a_prefix_whose_regions_are_trimmed_in_every_snapshot() {
    const SNAPSHOT_COUNT: u64 = 10;
    let mut blocks = get_region_blocks(0..MAX_CHUNK_REGION_COUNT as u64);
    let create_layer = |index| {
        let snapshot = create_record(2 * index + 2, RecordBody::CreateSnapshot { id: SnapshotId(index) });
        [create_trim(2 * index + 1, blocks.clone()), snapshot]
    };
    let mut driver = start_with_records(&Vec::from_iter((0..SNAPSHOT_COUNT).flat_map(create_layer)));
    let mut total_count = 0;
    while !blocks.is_empty() {
        let (prefix, end_block) = read_prefix(&mut driver, blocks.clone(), Lsn(0)).unwrap();
        let version_count = list_versions(&prefix).len() as u64;
        assert!(version_count <= BLOCKS_PER_REGION * 2 * (MAX_SNAPSHOT_COUNT as u64 + 1), "count={version_count}");
        total_count += version_count;
        blocks.start = end_block;
    }
    assert_eq!(total_count, SNAPSHOT_COUNT * blocks.end);
}
