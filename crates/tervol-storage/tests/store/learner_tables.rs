//! A learner reads back the table pages that it writes after the digests of their regions.

use std::cell::Cell;

use tervol_protocol::*;
use tervol_storage::*;

use crate::crash_property::verify_content;
use crate::driver::{Driver, Fault};
use crate::model::*;
use crate::scenarios::*;

const ALL_VERSIONS: ReadBack = ReadBack::ALL_VERSIONS;

/// Copies one block of each of 300 regions, and runs until the learner has merged them into its table.
fn copy_regions(select_fault: fn(&DiskOperation) -> Fault) -> (Driver, Content) {
    let mut driver = Driver::new(1);
    driver.select_fault = select_fault;
    let get_blocks = |region| region * BLOCKS_PER_REGION..region * BLOCKS_PER_REGION + 1;
    let records: Vec<_> = (0..300).map(|region| create_write(region + 1, get_blocks(region))).collect();
    let content = Content::from_records(&records);
    driver.store.create_replica(REPLICA, create_header(0), create_state(), Coverage::default());
    driver.store.reset_replica(REPLICA, content.applied, content.state.clone(), Coverage::default());
    for region in 0..300 {
        let chunk = content.read_versions(get_blocks(region), ALL_STAMPS);
        driver.resolve_future(driver.store.merge_base_chunks(REPLICA, vec![chunk])).unwrap();
    }
    driver.run_for(4 * SECOND);
    (driver, content)
}

#[test]
fn find_a_damaged_table_page_at_the_barrier() {
    let (mut driver, _) = copy_regions(|_| Fault::None);
    let compute_barrier = |driver: &mut Driver, read_back| {
        driver.resolve_future(driver.store.compute_proof_digest(REPLICA, DigestScope::Barrier, read_back))
    };
    assert_eq!(compute_barrier(&mut driver, ALL_VERSIONS), Ok(compute_barrier(&mut driver, ReadBack::None).unwrap()));
    let offset = driver.disk.list_pages(TABLE_FILE)[0];
    assert!(driver.disk.flip_bit(TABLE_FILE, offset + 30, 0));
    assert!(matches!(compute_barrier(&mut driver, ALL_VERSIONS), Err(ReadError::Damaged { .. })));
}

#[test]
fn repeat_a_table_write_that_the_disk_has_dropped() {
    thread_local!(static HAS_DROPPED_WRITE: Cell<bool> = const { Cell::new(false) });
    let (mut driver, content) = copy_regions(|operation| match operation {
        DiskOperation::Write { file: TABLE_FILE, .. } if !HAS_DROPPED_WRITE.replace(true) => Fault::Drop,
        _ => Fault::None,
    });
    assert!(HAS_DROPPED_WRITE.get());
    driver.resolve_future(driver.store.compute_digest(REPLICA, DigestScope::TableScan)).unwrap();
    verify_content(&mut driver, REPLICA, &content);
}
