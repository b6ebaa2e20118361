//! Reads and proofs agree on which blocks of a damaged table page are lost.

use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tervol_protocol::*;
use tervol_storage::*;

use crate::driver::{Driver, Fault};
use crate::model::*;
use crate::scenarios::*;

/// The first of `records` must have enough blocks to start a table merge.
fn start_with_damaged_table(records: &[Arc<Record>]) -> (Driver, Content) {
    let mut driver = start_with_records(records);
    driver.run_for(8 * SECOND);
    write_checkpoint(&mut driver);
    damage_table(&mut driver);
    (restart_driver(driver), Content::from_records(records))
}

/// Supplies the versions that `content` has in region 0 after `watermark`, as the base lane of a catch-up does.
fn catch_up_region(driver: &mut Driver, content: &Content, watermark: Lsn) {
    let watermarks = vec![Watermark { end_region: END_REGION, lsn: watermark }];
    let coverage = Coverage { verified_watermarks: watermarks, ..Coverage::default() };
    driver.store.reset_replica(REPLICA, content.applied, content.state.clone(), coverage);
    let versions = content.read_versions(0..256, watermark.next()..=content.applied.lsn);
    driver.resolve_future(driver.store.merge_base_chunks(REPLICA, vec![versions])).unwrap();
}

#[test]
fn read_a_block_with_a_logged_version_under_a_merged_tombstone() {
    let (mut driver, content) = start_with_damaged_table(&[create_write(1, 0..40)]);
    let records = [create_write(2, 33..35), create_trim(3, 33..35)];
    commit_record(&mut driver, &records[0]);
    let content = content.apply_records(&records);
    catch_up_region(&mut driver, &content, Lsn(2));
    driver.resolve_future(driver.store.read_versions(REPLICA, 33..35, ALL_STAMPS)).unwrap();
    assert!(read_blocks(&mut driver, 33..35).unwrap() == content.head.read_blocks(33..35));
    assert_eq!(read_blocks(&mut driver, 32..33), Err(ReadError::Damaged { blocks: 32..33 }));
}

#[test]
fn read_in_every_view_each_block_that_a_proof_can_read() {
    crate::check_seeds(60, |seed| {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut records = vec![create_write(1, 0..40)];
        records.extend((2..rng.random_range(2..12)).map(|lsn| generate_record(&mut rng, lsn)));
        let (mut driver, mut content) = start_with_damaged_table(&records);
        for _ in 0..60 {
            let watermark = content.applied.lsn;
            let record = generate_record(&mut rng, watermark.next().0);
            content = content.apply_records(std::slice::from_ref(&record));
            match rng.random_bool(0.4) {
                true => catch_up_region(&mut driver, &content, watermark),
                false => commit_record(&mut driver, &record),
            }
            (0..24).for_each(|block| verify_views(&mut driver, &content, block));
        }
    });
}

fn verify_views(driver: &mut Driver, content: &Content, block: u64) {
    let is_lost = driver.resolve_future(driver.store.read_versions(REPLICA, block..block + 1, ALL_STAMPS)).is_err();
    for snapshot in content.snapshots.keys().copied().map(Some).chain([None]) {
        let expected = content.find_image(snapshot).unwrap().read_blocks(block..block + 1);
        match driver.resolve_future(driver.store.read_blocks_at(REPLICA, snapshot, block..block + 1)) {
            Ok(payload) => assert!(payload == expected, "block={block} of snapshot={snapshot:?} differs"),
            Err(_) => assert!(is_lost, "only snapshot={snapshot:?} has lost block={block}"),
        }
    }
}

#[test]
fn prove_no_clone_that_reads_a_lost_page_which_its_source_has_added_later() {
    const CLONE: ReplicaId = ReplicaId(8);
    let id = SnapshotId(1);
    let mut driver = start_with_records(&[create_record(1, RecordBody::CreateSnapshot { id })]);
    driver.store.clone_replica(CLONE, create_header(0), REPLICA, id.into(), Coverage::new_complete()).unwrap();
    commit_record(&mut driver, &create_write(2, 256..296));
    driver.run_for(8 * SECOND);
    damage_table(&mut driver);
    let result = driver.resolve_future(driver.store.read_blocks(CLONE, 256..257));
    assert_eq!(result.err(), Some(ReadError::Damaged { blocks: 256..257 }));
    driver.store.reset_replica(CLONE, Position { epoch: Epoch(1), lsn: Lsn(2) }, create_state(), Coverage::default());
    let result = driver.resolve_future(driver.store.compute_digest(CLONE, DigestScope::Barrier));
    assert!(matches!(result, Err(ReadError::Damaged { .. })), "result={result:?}");
}

#[test]
fn request_the_repair_of_a_lost_page_that_a_merge_needs() {
    let (mut driver, content) = start_with_damaged_table(&[create_write(1, 0..40)]);
    let record = create_write(2, 100..140);
    commit_record(&mut driver, &record);
    driver.run_for(SECOND);
    assert_eq!(Vec::from_iter(driver.store.take_repair_requests()), [(create_header(0).volume_id, 0)]);

    let versions = content.apply_records(&[record]).read_versions(0..256, ALL_STAMPS);
    driver.resolve_future(driver.store.merge_versions(REPLICA, versions)).unwrap();
    driver.run_for(SECOND);
    driver.store.take_repair_requests().for_each(drop);
    driver.run_for(SECOND);
    assert_eq!(driver.store.take_repair_requests().count(), 0);
}

/// The repair of those regions needs a replica that keeps up with the log.
#[test]
fn accept_writes_although_the_deltas_of_lost_pages_exceed_their_limit() {
    let options =
        StoreOptions { tail_change_limit: 64, replica_delta_limit: 0, cache_bytes: 0, ..StoreOptions::new_tiny() };
    let mut driver = Driver::open_with_options(MemoryDisk::default(), 1, options).unwrap();
    create_complete_replica(&driver.store, REPLICA);
    let write_regions = |driver: &mut Driver, first_lsn: u64| {
        (0..60).for_each(|region| {
            commit_record(driver, &create_write(first_lsn + region, region * 256..region * 256 + 1))
        });
        driver.run_for(SECOND);
    };
    write_regions(&mut driver, 1);
    damage_table(&mut driver);
    write_regions(&mut driver, 61);

    driver.select_fault = |operation| match operation {
        DiskOperation::Read { file: TABLE_FILE, .. } => Fault::Hang,
        _ => Fault::None,
    };
    commit_record_within_second(&mut driver, 121);
    commit_record_within_second(&mut driver, 122);
}

fn commit_record_within_second(driver: &mut Driver, lsn: u64) {
    let ticket = driver.store.append(REPLICA, create_write(lsn, 0..1));
    driver.run_for(SECOND);
    assert!(driver.store.get_durable_ticket() >= ticket, "lsn={lsn} is not durable");
    driver.store.apply_through(REPLICA, Lsn(lsn));
    driver.run_for(SECOND);
}
