//! Expected failures of the last digest of a verification.

use tervol_known_issue::expect_known_failure;
use tervol_storage::{FileName, StoreOptions};

use crate::model::*;
use crate::scenarios::*;

#[test]
fn end_verification_of_damaged_index_on_exhausted_disk() {
    let mut driver = start_with_records(&[create_write(1, 0..4)]);
    write_checkpoint(&mut driver);
    assert!(driver.disk.flip_bit(FileName::Index { replica_id: REPLICA, generation: 0 }, 0, 0));
    driver.disk.set_capacity(driver.disk.get_used_bytes());
    let digest = driver.spawn_future(driver.store.compute_scrubbed_digest(REPLICA));
    driver.run_for(60 * SECOND);
    let has_ended = digest.borrow().is_some();
    driver.disk.set_capacity(u64::MAX);
    driver.wait_until(|_| digest.borrow().is_some());
    let check_end = || {
        assert!(has_ended, "the verification waits for space");
        Ok(())
    };
    expect_known_failure("the verification waits for space", check_end).unwrap();
}

#[test]
fn find_damaged_wal_in_verification() {
    let mut driver = start_with_records(&[]);
    driver.run_for(SECOND / 4);
    write_checkpoint(&mut driver);
    let offset = driver.store.get_status().wal_position % StoreOptions::new_tiny().wal_bytes;
    (1..4).for_each(|lsn| commit_record(&mut driver, &create_write(lsn, lsn..lsn + 1)));
    assert!(driver.disk.flip_bit(FileName::Wal, offset, 0));
    let has_passed = driver.resolve_future(driver.store.compute_scrubbed_digest(REPLICA)).is_ok();
    let is_suspect = restart_driver(driver).recovery.replicas[0].header.is_suspect;
    let check_result = || {
        assert!(!(has_passed && is_suspect), "the verification misses the damage");
        Ok(())
    };
    expect_known_failure("the verification misses the damage", check_result).unwrap();
}
