//! The space that only a damaged table page has named is freed after its repair, and no other space is.

use rand::Rng;
use tervol_protocol::*;
use tervol_storage::DiskOperation;

use crate::crash_property::verify_content;
use crate::driver::{Driver, Fault};
use crate::model::*;
use crate::scenarios::*;

fn repair_region(driver: &mut Driver, content: &Content, region: u64) {
    let versions = content.read_versions(get_region_blocks(region..region + 1), ALL_STAMPS);
    driver.resolve_future(driver.store.merge_versions(REPLICA, versions)).unwrap();
}

/// The table page of region 0, which has two blocks in slots, is damaged. Region 1 has two as well, and an intact page.
fn start_with_damaged_page() -> (Driver, Content) {
    let records =
        [create_write(1, 10..13), create_trim(2, 12..13), create_write(3, 300..303), create_trim(4, 302..303)];
    let mut driver = start_with_records(&records[..2]);
    driver.run_for(4 * SECOND);
    damage_table(&mut driver);
    let mut driver = restart_driver(driver);
    records[2..].iter().for_each(|record| commit_record(&mut driver, record));
    driver.run_for(4 * SECOND);
    (restart_driver(driver), Content::from_records(&records))
}

#[test]
fn free_the_slots_of_a_damaged_table_page_after_its_repair() {
    let (mut driver, content) = start_with_damaged_page();
    repair_region(&mut driver, &content, 0);
    driver.run_for(8 * SECOND);
    assert_eq!((driver.count_data_pages(), driver.store.get_used_bytes(REPLICA)), (4, 4 * BLOCK_BYTES));
    verify_content(&mut restart_driver(driver), REPLICA, &content);
}

#[test]
fn free_no_slot_while_a_table_page_is_unreadable_and_resume_after_a_restart() {
    let (mut driver, content) = start_with_damaged_page();
    repair_region(&mut driver, &content, 0);
    driver.select_fault = |operation| match operation {
        DiskOperation::Read { file: TABLE_FILE, .. } => Fault::Fail,
        _ => Fault::None,
    };
    driver.run_for(8 * SECOND);
    assert_eq!(driver.count_data_pages(), 6);
    let mut driver = restart_driver(driver);
    driver.resolve_future(driver.store.scrub_metadata(REPLICA));
    driver.run_for(8 * SECOND);
    assert_eq!(driver.count_data_pages(), 4);
    verify_content(&mut driver, REPLICA, &content);
}

/// The sweeps run beside writes, trims, merges and rewrites of the index. Trimming everything must then leave no data.
#[test]
fn free_only_leaked_space_under_load() {
    const REGION_COUNT: u64 = 4;
    const BLOCK_COUNT: u64 = REGION_COUNT * BLOCKS_PER_REGION;
    crate::check_seeds(12, |seed| {
        let mut driver = Driver::with_random_options(seed);
        driver.wait_for_ticket(create_complete_replica(&driver.store, REPLICA));
        let mut records = Vec::new();
        for round in 0..4 {
            for _ in 0..150 {
                let (lsn, first_block) = (records.len() as u64 + 1, driver.rng.random_range(0..BLOCK_COUNT - 20));
                let blocks = first_block..first_block + [1, 1, 3, 20][driver.rng.random_range(0..4)];
                records.push(if lsn % 4 == 0 { create_trim(lsn, blocks) } else { create_write(lsn, blocks) });
                commit_record(&mut driver, &records[records.len() - 1]);
            }
            let content = Content::from_records(&records);
            verify_content(&mut driver, REPLICA, &content);
            if round < 3 {
                write_checkpoint(&mut driver);
                driver = driver.restart_randomly();
                damage_table(&mut driver);
                (0..REGION_COUNT).for_each(|region| repair_region(&mut driver, &content, region));
            }
        }
        commit_record(&mut driver, &create_trim(records.len() as u64 + 1, 0..BLOCK_COUNT));
        driver.run_for(60 * SECOND);
        assert_eq!(driver.count_data_pages(), 0);
    });
}
