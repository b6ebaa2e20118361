//! A disk returns another block than the one last written to an address. All blocks here have the same CRC32C.

use std::ops::Range;
use std::sync::Arc;

use tervol_protocol::*;
use tervol_storage::*;

use crate::corruption::{read_page, write_page};
use crate::crash_property::verify_content;
use crate::driver::Driver;
use crate::model::*;
use crate::placement::start_with_default_thresholds;
use crate::scenarios::*;

/// Returns a block that ends in its own CRC32C, like an ext4 superblock.
pub fn create_self_checksummed_block(lsn: u64, block: u64) -> Vec<u8> {
    let body = &create_payload(lsn << 32 | block, 0..1).data[4..];
    [body, &compute_checksum(body).to_le_bytes()].concat()
}

pub fn create_self_checksummed_write(lsn: u64, blocks: Range<u64>) -> Arc<Record> {
    let data: Vec<_> = blocks.clone().flat_map(|block| create_self_checksummed_block(lsn, block)).collect();
    let payload = Payload::new(data.into(), LINEAGE_ID, blocks.start * BLOCK_BYTES);
    assert!(payload.checksums.iter().all(|checksum| checksum.get_crc() == 0x4867_4bc7_u32.to_le_bytes()));
    create_record(lsn, RecordBody::Write { first_block: blocks.start, payload })
}

fn commit_to_data_file(driver: &mut Driver, record: &Arc<Record>) {
    commit_record(driver, record);
    write_checkpoint(driver);
}

/// Stores `data` at the address of `block`. No path may return it, also after a restart, until a repair replaces it.
fn verify_detection(mut driver: Driver, records: &[Arc<Record>], block: u64, data: &[u8]) {
    let (file, offset) = locate_block(&mut driver, block);
    write_page(&mut driver.disk, file, offset, data);
    let blocks = block..block + 1;
    let expected = Some(ReadError::Damaged { blocks: blocks.clone() });
    for _ in 0..2 {
        assert_eq!(read_blocks(&mut driver, blocks.clone()).err(), expected);
        let read = driver.store.read_versions(REPLICA, blocks.clone(), ALL_STAMPS);
        assert_eq!(driver.resolve_future(read).err(), expected);
        let scope = DigestScope::Content { regions: 0..END_REGION, watermark: Lsn(0) };
        assert_eq!(driver.resolve_future(driver.store.compute_digest(REPLICA, scope)).err(), expected);
        driver.run_for(5 * SECOND);
        driver = restart_driver(driver);
    }
    let content = Content::from_records(records);
    driver.resolve_future(driver.store.merge_versions(REPLICA, content.read_versions(blocks, ALL_STAMPS))).unwrap();
    verify_content(&mut driver, REPLICA, &content);
}

#[test]
fn detect_a_lost_write_in_place() {
    // A slot, and a home.
    for first_blocks in [3..4, 0..20] {
        let mut driver = start_with_default_thresholds();
        let records = [create_self_checksummed_write(1, first_blocks), create_self_checksummed_write(2, 3..4)];
        let locations = records.each_ref().map(|record| {
            commit_to_data_file(&mut driver, record);
            locate_block(&mut driver, 3)
        });
        assert_eq!(locations[0], locations[1]);
        verify_detection(driver, &records, 3, &create_self_checksummed_block(1, 3));
    }
}

#[test]
fn detect_a_misdirected_write() {
    let mut driver = start_with_default_thresholds();
    let records = [create_self_checksummed_write(1, 0..20), create_self_checksummed_write(2, 300..301)];
    records.iter().for_each(|record| commit_to_data_file(&mut driver, record));
    verify_detection(driver, &records, 7, &create_self_checksummed_block(2, 300));
}

#[test]
fn detect_the_previous_content_of_a_reused_slot() {
    let mut driver = start_with_default_thresholds();
    let records =
        [create_self_checksummed_write(1, 3..4), create_trim(2, 3..4), create_self_checksummed_write(3, 300..301)];
    commit_to_data_file(&mut driver, &records[0]);
    let location = locate_block(&mut driver, 3);
    commit_record(&mut driver, &records[1]);
    driver.run_for(5 * SECOND);
    commit_to_data_file(&mut driver, &records[2]);
    assert_eq!(locate_block(&mut driver, 300), location);
    verify_detection(driver, &records, 300, &create_self_checksummed_block(1, 3));
}

#[test]
fn detect_a_stale_block_in_an_unapplied_redirected_write() {
    let mut driver = start_with_default_thresholds();
    let ticket = driver.store.append(REPLICA, create_self_checksummed_write(1, 0..256));
    driver.wait_for_ticket(ticket);
    let file = FileName::Data { replica_id: REPLICA, segment: 0 };
    assert!(read_page(&mut driver.disk, file, 0) == create_self_checksummed_block(1, 0));
    write_page(&mut driver.disk, file, 0, &create_self_checksummed_block(9, 0));
    let replica = &restart_driver(driver).recovery.replicas[0];
    assert!(replica.header.is_suspect && replica.unapplied.is_empty());
}

#[test]
fn refuse_versions_of_another_block_or_volume() {
    let mut driver = start_with_records(&[]);
    let versions = Content::from_records(&[create_write(1, 0..1)]).read_versions(0..1, ALL_STAMPS);
    let moved = BlockVersions { runs: vec![VersionRun { first_block: 1, ..versions.runs[0] }], ..versions.clone() };
    let foreign = BlockVersions::new(versions.runs, versions.payload.data, LineageId(LINEAGE_ID.0 + 1));
    for versions in [moved, foreign] {
        assert!(driver.resolve_future(driver.store.merge_versions(REPLICA, versions)).is_err());
    }
    assert_eq!(driver.store.count_allocated_regions(REPLICA), 0);
}

#[test]
fn cover_the_full_checksum_in_a_barrier() {
    for scope in [DigestScope::Barrier, DigestScope::TableScan] {
        let [first, second] = [1, 2].map(|seed| {
            let body = create_self_checksummed_write(seed, 0..1).body.clone();
            let mut driver = start_with_records(&[create_record(1, body)]);
            driver.resolve_future(driver.store.compute_digest(REPLICA, scope.clone())).unwrap()
        });
        assert_ne!(first, second);
    }
}

#[test]
fn drop_a_torn_wal_batch_that_has_the_same_crc() {
    let mut driver = start_with_default_thresholds();
    let ticket = driver.store.append(REPLICA, create_self_checksummed_write(1, 0..1));
    driver.wait_for_ticket(ticket);
    let mut disk = driver.cut_power();
    let offsets = (0..16).map(|page| page * PAGE_SIZE as u64);
    let mut wal: Vec<_> = offsets.clone().flat_map(|offset| read_page(&mut disk, FileName::Wal, offset)).collect();
    let data = create_self_checksummed_block(1, 0);
    let start = wal.windows(BLOCK_SIZE).position(|window| window == data).unwrap();
    wal[start..][..BLOCK_SIZE].copy_from_slice(&create_self_checksummed_block(9, 0));
    offsets.zip(wal.chunks(PAGE_SIZE)).for_each(|(offset, page)| write_page(&mut disk, FileName::Wal, offset, page));
    assert!(Driver::open(disk, 2).unwrap().recovery.replicas[0].unapplied.is_empty());
}
