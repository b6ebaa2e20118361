//! Versions that have only a CRC32C get their full checksums online.

use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tervol_protocol::*;
use tervol_storage::*;

use crate::corruption::write_page;
use crate::crash_property::verify_content;
use crate::driver::Driver;
use crate::model::*;
use crate::scenarios::*;
use crate::wrong_blocks::{create_self_checksummed_block, create_self_checksummed_write};

const CLONE: ReplicaId = ReplicaId(8);
const SNAPSHOT_ID: SnapshotId = SnapshotId(SNAPSHOT_ID_COUNT);

fn truncate_checksums(driver: &mut Driver) {
    driver.resolve_future(driver.store.clone().truncate_checksums());
}

fn start_migrated(records: &[Arc<Record>]) -> Driver {
    let mut driver = start_with_records(records);
    driver.run_for(5 * SECOND);
    truncate_checksums(&mut driver);
    driver
}

pub fn count_crc_only_versions(driver: &mut Driver, id: ReplicaId) -> usize {
    driver.resolve_future(driver.store.clone().count_crc_only_versions(id)).unwrap()
}

fn convert_next_region(driver: &mut Driver, id: ReplicaId) -> Result<Option<u64>, ReadError> {
    driver.resolve_future(driver.store.clone().convert_next_region(id))
}

/// Returns the bytes of data that it has read.
fn convert_replica(driver: &mut Driver, id: ReplicaId) -> u64 {
    let read_bytes = std::iter::from_fn(|| convert_next_region(driver, id).unwrap()).sum();
    assert_eq!((driver.store.count_unconverted_regions(id), count_crc_only_versions(driver, id)), (0, 0));
    read_bytes
}

fn create_clone(driver: &mut Driver, id: ReplicaId) {
    let coverage = Coverage::new_complete();
    let (ticket, ..) =
        driver.store.clone_replica(id, create_header(0), REPLICA, SnapshotRef::Named(SNAPSHOT_ID), coverage).unwrap();
    driver.wait_for_ticket(ticket);
}

fn compute_digests(driver: &mut Driver, watermark: Lsn) -> [Digest; 3] {
    [DigestScope::Barrier, DigestScope::TableScan, DigestScope::Content { regions: 0..END_REGION, watermark }]
        .map(|scope| driver.resolve_future(driver.store.compute_digest(REPLICA, scope)).unwrap())
}

/// Converts one region of `id`, or restarts the store at a random step of that.
fn convert_or_crash(mut driver: Driver, id: ReplicaId, change_replica: impl FnOnce(&mut Driver)) -> Driver {
    let output = driver.spawn_future(driver.store.clone().convert_next_region(id));
    (0..driver.rng.random_range(0..30)).for_each(|_| driver.run_step(0.7));
    change_replica(&mut driver);
    if driver.rng.random_bool(0.9) {
        driver.wait_until(|_| output.borrow().is_some());
        output.take().unwrap().unwrap();
        if driver.rng.random_bool(0.95) {
            return driver;
        }
        // Saves the progress of a clone, but nothing of its source.
        driver.resolve_future(driver.store.checkpoint(id));
    }
    let driver = driver.restart_randomly();
    for replica in &driver.recovery.replicas {
        driver.store.apply_through(replica.replica_id, Lsn(u64::MAX));
    }
    driver
}

/// `reference` applies the same records, and has had full checksums from the start.
#[test]
fn keep_content_and_digests_through_crashes_and_writes_during_a_conversion() {
    crate::check_seeds(30, |seed| {
        let mut rng = SmallRng::seed_from_u64(seed);
        let [mut driver, mut reference] = [seed, seed + 1].map(Driver::with_random_options);
        let mut records: Vec<_> = (1..=60).map(|lsn| generate_record(&mut rng, lsn)).collect();
        records[40] = create_record(41, RecordBody::CreateSnapshot { id: SNAPSHOT_ID });
        records.push(create_write(61, 1000..1001));
        for driver in [&mut driver, &mut reference] {
            create_complete_replica(&driver.store, REPLICA);
            records.iter().for_each(|record| commit_record(driver, record));
        }
        create_clone(&mut driver, CLONE);
        let mut clone_content =
            Content::from_records(&records).clone_snapshot(SnapshotRef::Named(SNAPSHOT_ID)).unwrap();
        clone_content.state.checksum_phase = ChecksumPhase::Migrated;
        driver.run_for(3 * SECOND);
        truncate_checksums(&mut driver);
        assert!(count_crc_only_versions(&mut driver, REPLICA) > 0);

        // With an odd seed, the replica has been absent while the others were converted.
        let phase = [ChecksumPhase::Converting { last_crc_lsn: Lsn(61) }, ChecksumPhase::Comparing][seed as usize % 2];
        records.push(create_record(62, RecordBody::SetChecksumPhase(phase)));
        records.push(create_record(63, RecordBody::DeleteSnapshot { id: SnapshotRef::Named(SNAPSHOT_ID) }));
        for driver in [&mut driver, &mut reference] {
            records[61..].iter().for_each(|record| commit_record(driver, record));
        }
        let mut ids = [REPLICA, CLONE];
        ids.rotate_left(seed as usize / 2 % 2);
        for step in 0.. {
            assert!(step < 1000, "the conversion does not end");
            let Some(id) = ids.into_iter().find(|id| driver.store.count_unconverted_regions(*id) > 0) else { break };
            let record = rng.random_bool(0.4).then(|| generate_record(&mut rng, records.len() as u64 + 1));
            record.iter().for_each(|record| commit_record(&mut reference, record));
            driver =
                convert_or_crash(driver, id, |driver| record.iter().for_each(|record| commit_record(driver, record)));
            records.extend(record);
            for id in ids {
                let version_count = count_crc_only_versions(&mut driver, id);
                assert!(version_count == 0 || driver.store.count_unconverted_regions(id) > 0, "replica_id={id}");
            }
            let watermark = Lsn(rng.random_range(0..64));
            assert_eq!(compute_digests(&mut driver, watermark), compute_digests(&mut reference, watermark));
        }
        let record = create_record(records.len() as u64 + 1, RecordBody::SetChecksumPhase(ChecksumPhase::Converted));
        [&mut driver, &mut reference].into_iter().for_each(|driver| commit_record(driver, &record));
        records.push(record);
        assert_eq!(compute_digests(&mut driver, Lsn(0)), compute_digests(&mut reference, Lsn(0)));
        verify_content(&mut driver, REPLICA, &Content::from_records(&records));
        verify_content(&mut driver, CLONE, &clone_content);
    });
}

#[test]
fn compare_old_versions_by_crc_until_the_phase_changes() {
    for is_converted in [false, true] {
        let mut drivers = [(); 2].map(|()| start_migrated(&[create_self_checksummed_write(1, 0..2)]));
        let (file, offset) = locate_block(&mut drivers[0], 0);
        write_page(&mut drivers[0].disk, file, offset, &create_self_checksummed_block(9, 0));
        if is_converted {
            convert_replica(&mut drivers[0], REPLICA);
        }
        let converting = ChecksumPhase::Converting { last_crc_lsn: Lsn(1) };
        for (lsn, phase, is_equal) in [(2, converting, true), (3, ChecksumPhase::Comparing, false)] {
            let [first, second] = drivers.each_mut().map(|driver| {
                commit_record(driver, &create_record(lsn, RecordBody::SetChecksumPhase(phase)));
                compute_digests(driver, Lsn(0))
            });
            assert_eq!([0, 1, 2].map(|index| first[index] == second[index]), [is_equal, is_equal, false]);
        }
    }
}

#[test]
fn compare_new_versions_by_full_checksum_during_the_conversion() {
    let [first, second] = [1, 2].map(|seed| {
        let mut driver = start_migrated(&[create_write(1, 0..2)]);
        let phase = ChecksumPhase::Converting { last_crc_lsn: Lsn(1) };
        commit_record(&mut driver, &create_record(2, RecordBody::SetChecksumPhase(phase)));
        commit_record(&mut driver, &create_record(3, create_self_checksummed_write(seed, 1..2).body.clone()));
        compute_digests(&mut driver, Lsn(0))[0]
    });
    assert_ne!(first, second);
}

#[test]
fn convert_a_damaged_region_last_and_only_after_its_repair() {
    let records = [create_self_checksummed_write(1, 0..2), create_self_checksummed_write(2, 300..301)];
    let mut driver = start_migrated(&records);
    let (file, offset) = locate_block(&mut driver, 1);
    assert!(driver.disk.flip_bit(file, offset, 0));
    let damage = Err(ReadError::Damaged { blocks: 1..2 });
    let results = [(); 3].map(|()| convert_next_region(&mut driver, REPLICA));
    assert_eq!(results, [damage.clone(), Ok(Some(BLOCK_BYTES)), damage]);
    assert_eq!(driver.store.count_unconverted_regions(REPLICA), 1);

    let versions = Content::from_records(&records).read_versions(1..2, ALL_STAMPS);
    driver.resolve_future(driver.store.merge_versions(REPLICA, versions)).unwrap();
    convert_replica(&mut driver, REPLICA);
    let (file, offset) = locate_block(&mut driver, 300);
    write_page(&mut driver.disk, file, offset, &create_self_checksummed_block(9, 300));
    assert_eq!(read_blocks(&mut driver, 300..301).err(), Some(ReadError::Damaged { blocks: 300..301 }));
}

#[test]
fn convert_a_deleted_source_once_for_all_its_clones() {
    let records = [create_write(1, 254..258), create_record(2, RecordBody::CreateSnapshot { id: SNAPSHOT_ID })];
    let mut driver = start_migrated(&records);
    let clone_ids = [CLONE, ReplicaId(9)];
    clone_ids.into_iter().for_each(|id| create_clone(&mut driver, id));
    let ticket = driver.store.delete_replica(REPLICA);
    driver.wait_for_ticket(ticket);
    let mut driver = restart_driver(driver);
    assert_eq!(clone_ids.map(|id| convert_replica(&mut driver, id)), [4 * BLOCK_BYTES, 0]);
    assert_eq!(driver.count_data_pages(), 4);
}

#[test]
fn resume_a_conversion_after_a_restart() {
    let records: Vec<_> = (0..1100).map(|region| create_write(region + 1, region * 256..region * 256 + 1)).collect();
    let mut driver = start_migrated(&records);
    (0..1050).for_each(|_| assert_eq!(convert_next_region(&mut driver, REPLICA), Ok(Some(BLOCK_BYTES))));
    write_checkpoint(&mut driver);
    let mut driver = restart_driver(driver);
    assert_eq!(driver.store.count_unconverted_regions(REPLICA), 1100 - 1024);
    assert_eq!(convert_replica(&mut driver, REPLICA), 50 * BLOCK_BYTES);
    driver.run_for(3 * SECOND);
    assert_eq!(restart_driver(driver).store.count_unconverted_regions(REPLICA), 0);
}

#[test]
fn pause_the_conversion_on_a_full_disk() {
    let mut driver = start_migrated(&[create_write(1, 0..2)]);
    driver.disk.set_capacity(driver.disk.get_used_bytes());
    driver.wait_until(|driver| driver.store.get_status().is_disk_full);
    assert_eq!(convert_next_region(&mut driver, REPLICA), Ok(None));
    driver.disk.set_capacity(1 << 40);
    driver.wait_until(|driver| !driver.store.get_status().is_disk_full);
    assert_eq!(convert_replica(&mut driver, REPLICA), 2 * BLOCK_BYTES);
}

#[test]
fn convert_the_versions_of_a_quarantined_source_by_copying_them() {
    let mut driver = start_migrated(&[create_write(1, 0..2)]);
    commit_record(&mut driver, &create_write(2, 300..301));
    write_checkpoint(&mut driver);
    let file = FileName::Index { replica_id: REPLICA, generation: 0 };
    assert!(driver.disk.flip_bit(file, driver.disk.list_pages(file).pop().unwrap(), 0));
    let mut driver = restart_driver(driver);
    assert!(!driver.recovery.replicas[0].coverage.is_complete);
    assert_eq!(convert_next_region(&mut driver, REPLICA), Ok(None));

    driver.store.set_coverage(REPLICA, Coverage::new_complete());
    assert_eq!(convert_replica(&mut driver, REPLICA), 2 * BLOCK_BYTES);
    assert!(read_blocks(&mut driver, 0..2) == Ok(create_payload(1, 0..2)));
}
