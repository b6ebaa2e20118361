//! A valid frame that is not the last one written at its location counts as damaged.

use tervol_protocol::*;
use tervol_storage::*;

use crate::corruption::{read_page, write_page};
use crate::driver::Driver;
use crate::model::*;
use crate::scenarios::*;

const MANIFEST_FILES: [FileName; 2] = [FileName::Manifest { copy: 0 }, FileName::Manifest { copy: 1 }];

/// Writes two blocks from `first_block` on and trims the second, which causes a table merge. A write to the next region stays a
/// delta. The results for all `first_block`s have the same stamps, and their frames have the same locations.
fn create_image(first_block: u64, index_rewrite_bytes: u64, is_split: bool) -> MemoryDisk {
    let max_plain_page_count = usize::from(!is_split);
    let options = StoreOptions { index_rewrite_bytes, max_plain_page_count, ..StoreOptions::new_tiny() };
    let mut driver = Driver::open_with_options(MemoryDisk::default(), 1, options).unwrap();
    create_complete_replica(&driver.store, REPLICA);
    commit_record(&mut driver, &create_write(1, first_block..first_block + 2));
    write_checkpoint(&mut driver);
    commit_record(&mut driver, &create_trim(2, first_block + 1..first_block + 2));
    commit_record(&mut driver, &create_write(3, 290 + first_block..291 + first_block));
    driver.run_for(4 * SECOND);
    driver.cut_power()
}

/// Starts from the image with block 10, whose frames with `magic` are replaced by those of the image with block 20.
fn start_with_stale_frames(magic: &[u8; 4], index_rewrite_bytes: u64) -> Driver {
    let [mut disk, mut stale_disk] =
        [10, 20].map(|first_block| create_image(first_block, index_rewrite_bytes, magic == b"TVTS"));
    let mut replaced_count = 0;
    for file in disk.list_files() {
        for offset in disk.list_pages(file) {
            let page = read_page(&mut stale_disk, file, offset);
            if page.starts_with(magic) && page != read_page(&mut disk, file, offset) {
                write_page(&mut disk, file, offset, &page);
                replaced_count += 1;
            }
        }
    }
    assert!(replaced_count > 0);
    Driver::open(disk, 2).unwrap()
}

#[test]
fn detect_a_stale_table_page_with_the_same_highest_stamp() {
    for magic in [b"TVTB", b"TVTS"] {
        let mut driver = start_with_stale_frames(magic, 1 << 20);
        assert_eq!(read_blocks(&mut driver, 10..11).err(), Some(ReadError::Damaged { blocks: 10..11 }));
    }
}

#[test]
fn detect_a_stale_group_frame() {
    let mut driver = start_with_stale_frames(b"TVGR", 0);
    assert_eq!(read_blocks(&mut driver, 300..301).err(), Some(ReadError::Damaged { blocks: 300..301 }));
}

#[test]
fn quarantine_a_replica_with_a_stale_index_log_frame() {
    let replica = &start_with_stale_frames(b"TVIX", 1 << 20).recovery.replicas[0];
    assert!(replica.header.is_suspect && !replica.coverage.is_complete);
}

#[test]
fn rewrite_a_stale_manifest_copy_in_a_scrub() {
    for file in MANIFEST_FILES {
        let mut driver = start_with_records(&[create_write(1, 0..1)]);
        let stale_page = read_page(&mut driver.disk, file, 0);
        write_checkpoint(&mut driver);
        write_page(&mut driver.disk, file, 0, &stale_page);
        driver.resolve_future(driver.store.scrub_metadata(REPLICA));
        let [first_page, second_page] = MANIFEST_FILES.map(|file| read_page(&mut driver.disk, file, 0));
        assert!(first_page == second_page && first_page != stale_page, "file={file}");
    }
}

#[test]
fn lose_no_record_silently_with_two_stale_manifest_copies() {
    for record_count in (10..200).step_by(10) {
        let mut driver = start_with_records(&[]);
        write_checkpoint(&mut driver);
        let stale_page = read_page(&mut driver.disk, MANIFEST_FILES[0], 0);
        (1..=record_count).for_each(|lsn| commit_record(&mut driver, &create_write(lsn, 0..1)));
        let mut disk = driver.cut_power();
        MANIFEST_FILES.into_iter().for_each(|file| write_page(&mut disk, file, 0, &stale_page));
        let replica = &Driver::open(disk, 2).unwrap().recovery.replicas[0];
        let last_lsn = replica.unapplied.last().map_or(replica.applied, |record| record.position).lsn;
        assert!(replica.header.is_suspect || last_lsn == Lsn(record_count), "record_count={record_count}");
    }
}

/// The third boot reads the manifest of the first, so it has the generation and the WAL positions of the second.
#[test]
fn ignore_the_wal_batches_of_a_boot_whose_manifest_writes_were_lost() {
    let mut disk = start_with_records(&[]).cut_power();
    let stale_page = read_page(&mut disk, MANIFEST_FILES[0], 0);
    let mut driver = Driver::open(disk, 2).unwrap();
    (1..=3).for_each(|lsn| commit_record(&mut driver, &create_write(lsn, 0..1)));
    let mut disk = driver.cut_power();
    MANIFEST_FILES.into_iter().for_each(|file| write_page(&mut disk, file, 0, &stale_page));

    let mut driver = Driver::open(disk, 3).unwrap();
    assert_eq!(driver.recovery.boot_generation, 2);
    commit_record(&mut driver, &create_write(1, 5..6));
    let replica = &Driver::open(driver.cut_power(), 4).unwrap().recovery.replicas[0];
    let last_lsn = replica.unapplied.last().map_or(replica.applied, |record| record.position).lsn;
    assert_eq!((last_lsn, replica.header.is_suspect), (Lsn(1), false));
}
