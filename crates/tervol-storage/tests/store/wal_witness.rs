//! Damage to the last WAL batch with a record does not pass for a torn write once a later batch witnesses it.

use tervol_storage::*;

use crate::driver::Driver;
use crate::model::*;
use crate::scenarios::*;

/// Appends a record, calls `continue_run`, and flips a bit of the record. Returns whether the next start detects that.
fn is_damage_detected(continue_run: impl FnOnce(&mut Driver)) -> bool {
    let mut driver = start_with_records(&[create_write(1, 0..1)]);
    write_checkpoint(&mut driver);
    driver.run_for(SECOND);
    let position = driver.store.get_status().wal_position;
    let ticket = driver.store.append(REPLICA, create_write(2, 9..10));
    driver.wait_for_ticket(ticket);
    continue_run(&mut driver);
    assert!(driver.disk.flip_bit(FileName::Wal, (position + 1000) % StoreOptions::new_tiny().wal_bytes, 0));
    restart_driver(driver).recovery.replicas[0].header.is_suspect
}

#[test]
fn witness_the_last_batch_during_continuous_reads() {
    assert!(is_damage_detected(|driver| {
        for _ in 0..20 {
            read_blocks(driver, 0..1).unwrap();
            driver.run_for(SECOND / 100);
        }
    }));
}

#[test]
fn witness_the_last_batch_before_a_stop() {
    assert!(!is_damage_detected(|_| {}));
    assert!(is_damage_detected(|driver| {
        let store = driver.store.clone();
        driver.wait_until(|_| store.request_wal_witness());
    }));
}
