//! The stored position of the controllers is durable no later than anything that follows it.

use tervol_protocol::*;
use tervol_storage::*;

use crate::driver::{Driver, Fault};
use crate::model::*;
use crate::scenarios::{SECOND, restart_driver, start_with_records};

fn create_position(revision: u64) -> ControllerPosition {
    let position = TimelinePosition { revision: Revision(revision), timeline_id: TimelineId(u64::MAX - revision) };
    ControllerPosition { cluster_id: ClusterId(u64::MAX), position, stopped_boot_id: None }
}

fn hang_wal_writes(operation: &DiskOperation) -> Fault {
    if operation.get_file() == Some(FileName::Wal) { Fault::Hang } else { Fault::None }
}

#[test]
fn report_only_a_durable_position() {
    let mut driver = Driver::new(1);
    let ticket = driver.store.set_controller_position(create_position(9));
    assert_eq!(driver.store.get_durable_controller_position(), None);
    driver.wait_for_ticket(ticket);
    driver.select_fault = hang_wal_writes;
    let ticket = driver.store.set_controller_position(create_position(3));
    driver.run_for(SECOND);
    assert_eq!(driver.store.get_durable_controller_position(), Some(create_position(9)));
    driver.select_fault = |_| Fault::None;
    driver.wait_for_ticket(ticket);
    assert_eq!(driver.store.get_durable_controller_position(), Some(create_position(3)));
    assert_eq!(restart_driver(driver).store.get_durable_controller_position(), Some(create_position(3)));
}

#[test]
fn keep_the_last_position_while_the_wal_wraps_on_a_full_disk() {
    let mut driver = Driver::new(1);
    driver.disk.set_capacity(driver.disk.get_used_bytes());
    for revision in 1..400 {
        driver.wait_for_ticket(driver.store.set_controller_position(create_position(revision)));
        if revision % 7 == 0 {
            driver = driver.restart_randomly();
            assert_eq!(driver.store.get_durable_controller_position(), Some(create_position(revision)));
        }
    }
}

/// A deletion becomes durable through the manifest, without its WAL entry.
#[test]
fn store_the_position_with_a_later_deletion() {
    let mut driver = start_with_records(&[]);
    driver.wait_for_ticket(create_complete_replica(&driver.store, ReplicaId(REPLICA.0 + 1)));
    driver.wait_for_ticket(driver.store.set_controller_position(create_position(1)));
    driver.select_fault = hang_wal_writes;
    driver.store.set_controller_position(create_position(2));
    driver.store.delete_replica(REPLICA);
    driver.run_for(SECOND / 2);
    let driver = Driver::open(driver.disk, 2).unwrap();
    assert_eq!(driver.recovery.replicas.len(), 1);
    assert_eq!(driver.store.get_durable_controller_position(), Some(create_position(2)));
}
