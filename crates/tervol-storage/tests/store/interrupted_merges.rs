//! A crash undoes the merges since the last checkpoint, and leaves the versions that they superseded intact.

use tervol_protocol::*;
use tervol_storage::*;

use crate::crash_property::verify_content;
use crate::driver::{Driver, Fault};
use crate::model::*;
use crate::placement::start_with_default_thresholds;
use crate::scenarios::*;

#[test]
fn keep_superseded_versions_until_the_checkpoint_of_a_merge() {
    // A whole home, a part of it, a slot, and a gap that is due to be punched.
    for record in [create_write(3, 0..256), create_write(3, 8..12), create_write(3, 300..301), create_trim(3, 0..200)] {
        let mut driver = start_with_default_thresholds();
        let records = [create_write(1, 0..256), create_write(2, 300..301), record];
        records[..2].iter().for_each(|record| commit_record(&mut driver, record));
        driver.run_for(SECOND);
        // Releases the chunk of the first write, whose commit marker is now durable.
        driver.store.apply_through(REPLICA, Lsn(2));
        driver.store.reset_replica(REPLICA, records[2].position, create_state(), Coverage::default());
        write_checkpoint(&mut driver);
        driver.select_fault = |operation| match operation.get_file() {
            Some(FileName::Manifest { .. }) => Fault::Hang,
            _ => Fault::None,
        };
        let new_content = Content::from_records(&records);
        let versions = new_content.read_versions(0..512, Lsn(3)..=Lsn(3));
        driver.resolve_future(driver.store.merge_versions(REPLICA, versions)).unwrap();
        driver.run_for(10 * SECOND);
        let result = read_blocks(&mut Driver::open(driver.disk.clone(), 2).unwrap(), 0..512);
        let expected = Content::from_records(&records[..2]).head.read_blocks(0..512);
        assert!(result.as_ref() == Ok(&expected), "error={:?}", result.err());

        driver.select_fault = |_| Fault::None;
        write_checkpoint(&mut driver);
        driver.run_for(10 * SECOND);
        assert_eq!(driver.count_data_pages(), new_content.read_versions(0..512, ALL_STAMPS).payload.checksums.len());
        verify_content(&mut restart_driver(driver), REPLICA, &new_content);
    }
}
