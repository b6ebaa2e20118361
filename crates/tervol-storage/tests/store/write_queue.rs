//! Replicas take turns at the WAL.

use std::ops::Range;
use std::time::Duration;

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

/// Without any request, the store would stop pacing.
fn run_step_with_guest(driver: &mut Driver) {
    drop(driver.store.read_blocks(LIGHT_REPLICA, 0..1));
    driver.run_step(1.0);
}

fn run_with_guest(driver: &mut Driver, duration: Duration) {
    let deadline = driver.now + duration;
    while driver.now < deadline {
        run_step_with_guest(driver);
    }
}

/// Returns the longest time that one of the consecutive writes of 64 KiB to `LIGHT_REPLICA` with `lsns` takes.
fn measure_max_latency(driver: &mut Driver, lsns: Range<u64>) -> Duration {
    let measure_latency = |lsn| {
        let start_time = driver.now;
        let ticket = append_write(driver, LIGHT_REPLICA, lsn, 16);
        while driver.store.get_durable_ticket() < ticket {
            run_step_with_guest(driver);
        }
        driver.store.apply_through(LIGHT_REPLICA, Lsn(lsn));
        driver.now - start_time
    };
    lsns.map(measure_latency).max().unwrap_or_default()
}

fn open_paced_store(options: StoreOptions) -> Driver {
    let options = StoreOptions { wal_bytes: 8 << 20, ..options };
    let driver = Driver::open_with_options(MemoryDisk::default(), 1, options).unwrap();
    let quotas = DiskQuotas::default();
    quotas.set_known_quotas(&[DiskQuota { direction: None, unit: QuotaUnit::Bytes, rate: 1_000_000 }]);
    driver.store.share_disk_quotas(quotas);
    driver.store.set_pacing(true);
    create_complete_replica(&driver.store, LIGHT_REPLICA);
    driver
}

#[test]
fn merge_a_chunk_before_the_paced_reads_of_a_proof() {
    let mut driver =
        open_paced_store(StoreOptions { cache_bytes: 0, replica_delta_limit: 0, ..StoreOptions::default() });
    create_complete_replica(&driver.store, REPLICA);
    let records: Vec<_> =
        (0..5).map(|region| create_write(region + 1, get_region_blocks(region..region + 1))).collect();
    records.iter().for_each(|record| commit_record(&mut driver, record));
    driver.run_for(SECOND);

    run_with_guest(&mut driver, SECOND);
    let scope = DigestScope::Content { regions: 0..4, watermark: Lsn(0) };
    let digest = driver.spawn_future(driver.store.compute_digest(REPLICA, scope));
    run_with_guest(&mut driver, SECOND / 10);
    let chunk = Content::from_records(&records).read_versions(1024..1025, ALL_STAMPS);
    let merge = driver.spawn_future(driver.store.merge_base_chunks(REPLICA, vec![chunk]));
    run_with_guest(&mut driver, SECOND);
    assert_eq!((merge.borrow().is_some(), digest.borrow().is_some()), (true, false));
}

#[test]
fn free_the_wal_although_the_merges_of_a_learner_are_paced() {
    write_beside_paced_learner(1);
}

/// The other checkpoints of the round move the tail, so the round is not late when it stops admitting writes.
#[test]
fn free_the_wal_although_a_paced_learner_pins_only_its_end() {
    write_beside_paced_learner(42);
}

/// The learner starts before the guest's write with `first_lsn`.
fn write_beside_paced_learner(first_lsn: u64) {
    let mut driver = open_paced_store(StoreOptions::default());
    measure_max_latency(&mut driver, 1..first_lsn);
    driver.store.create_replica(REPLICA, create_header(0), create_state(), Coverage::default());
    driver.store.reset_replica(REPLICA, Position { epoch: Epoch(1), lsn: Lsn(1) }, create_state(), Coverage::default());
    commit_record(&mut driver, &create_write(2, 4096..4097));

    let source = Content::from_records(&[create_write(1, get_region_blocks(0..8))]);
    let merge_region = |region| {
        let chunk = source.read_versions(get_region_blocks(region..region + 1), ALL_STAMPS);
        driver.spawn_future(driver.store.merge_base_chunks(REPLICA, vec![chunk]))
    };
    let merges: Vec<_> = (0..8).map(merge_region).collect();
    let max_latency = measure_max_latency(&mut driver, first_lsn..300);
    assert!(max_latency < SECOND, "max_latency={max_latency:?}");
    driver.wait_until(|_| merges.iter().all(|merge| merge.borrow().is_some()));
}

#[test]
fn delay_only_the_replica_whose_trims_exceed_the_map_limits() {
    let options =
        StoreOptions { wal_bytes: 32 << 20, tail_change_limit: 64, total_delta_limit: 64, ..StoreOptions::default() };
    let mut driver = Driver::open_with_options(MemoryDisk::default(), 1, options).unwrap();
    create_complete_replica(&driver.store, REPLICA);
    create_complete_replica(&driver.store, LIGHT_REPLICA);
    driver.select_fault = |operation| match operation.get_file() {
        Some(FileName::Table { .. } | FileName::Index { .. }) => Fault::Hang,
        _ => Fault::None,
    };
    commit_record(&mut driver, &create_trim(1, get_region_blocks(0..1024)));
    list_durable_tickets(&mut driver);

    let delayed_ticket = append_write(&driver, REPLICA, 2, 1);
    let light_ticket = append_write(&driver, LIGHT_REPLICA, 1, 1);
    assert_eq!(list_durable_tickets(&mut driver), [light_ticket]);
    driver.select_fault = |_| Fault::None;
    driver.wait_for_ticket(delayed_ticket);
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
