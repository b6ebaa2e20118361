//! Replicas take turns at the WAL.

use tervol_protocol::*;
use tervol_storage::*;

use crate::driver::{Driver, Fault};
use crate::model::*;
use crate::scenarios::*;

const LIGHT_REPLICA: ReplicaId = ReplicaId(77);

fn open_store() -> Driver {
    let options = StoreOptions { wal_bytes: 32 << 20, ..StoreOptions::default() };
    let mut driver = Driver::open_with_options(MemoryDisk::default(), 1, options).unwrap();
    create_complete_replica(&driver.store, REPLICA);
    create_complete_replica(&driver.store, LIGHT_REPLICA);
    list_durable_tickets(&mut driver);
    driver
}

fn append_write(driver: &Driver, replica_id: ReplicaId, lsn: u64, block_count: u64) -> WriteTicket {
    let first_block = lsn * BLOCKS_PER_REGION;
    let body = RecordBody::Write { first_block, payload: create_payload(lsn, first_block..first_block + block_count) };
    driver.store.append(replica_id, create_record(lsn, body))
}

fn list_durable_tickets(driver: &mut Driver) -> Vec<WriteTicket> {
    driver.run_for(SECOND);
    std::iter::from_fn(|| driver.store.poll_durable_ticket()).collect()
}

#[test]
fn unfinished_redirected_write_delays_only_its_own_replica() {
    let mut driver = open_store();
    driver.select_fault = |operation| match operation {
        DiskOperation::Write { file: FileName::Data { .. }, .. } => Fault::Hang,
        _ => Fault::None,
    };
    let delayed_tickets = [append_write(&driver, REPLICA, 1, BLOCKS_PER_REGION), append_write(&driver, REPLICA, 2, 1)];
    let light_ticket = append_write(&driver, LIGHT_REPLICA, 1, 1);
    assert_eq!(list_durable_tickets(&mut driver), [light_ticket]);
    driver.select_fault = |_| Fault::None;
    assert_eq!(list_durable_tickets(&mut driver), delayed_tickets);
}

#[test]
fn light_replica_overtakes_the_backlog_of_another() {
    let mut driver = open_store();
    let heavy_tickets: Vec<_> = (1..=100).map(|lsn| append_write(&driver, REPLICA, lsn, 16)).collect();
    let light_ticket = append_write(&driver, LIGHT_REPLICA, 1, 1);
    let mut tickets = list_durable_tickets(&mut driver);
    let light_index = tickets.iter().position(|ticket| *ticket == light_ticket).unwrap();
    // Only the first quantum of 512 KiB precedes it.
    assert!(light_index < 8, "light_index={light_index}");
    tickets.remove(light_index);
    assert_eq!(tickets, heavy_tickets);
}
