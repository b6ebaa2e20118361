//! Background work delays only the replica that outruns it, and only as much as it must. Times are simulated.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tervol_protocol::*;
use tervol_storage::*;

use crate::driver::{Driver, Fault};
use crate::model::*;
use crate::scenarios::*;

const MIB: u64 = 1 << 20;
const NEIGHBOR: ReplicaId = ReplicaId(77);
const STEP_DURATION: Duration = Duration::from_millis(5);

/// Keeps `depth` records of one replica in flight.
struct Guest {
    replica_id: ReplicaId,
    depth: usize,
    create_record: fn(u64) -> std::sync::Arc<Record>,
    last_lsn: u64,
    pending_records: BTreeMap<WriteTicket, (Lsn, Timestamp)>,
    completed_count: u64,
    max_latency: Duration,
}

impl Guest {
    fn new(replica_id: ReplicaId, depth: usize, create_record: fn(u64) -> std::sync::Arc<Record>) -> Self {
        let (pending_records, max_latency) = Default::default();
        Self { replica_id, depth, create_record, last_lsn: 0, pending_records, completed_count: 0, max_latency }
    }

    fn append_records(&mut self, driver: &Driver) {
        while self.pending_records.len() < self.depth {
            self.last_lsn += 1;
            let ticket = driver.store.append(self.replica_id, (self.create_record)(self.last_lsn));
            self.pending_records.insert(ticket, (Lsn(self.last_lsn), driver.now));
        }
    }

    fn apply_records(&mut self, driver: &Driver, durable_tickets: &BTreeSet<WriteTicket>) {
        for (lsn, start_time) in durable_tickets.iter().filter_map(|ticket| self.pending_records.remove(ticket)) {
            driver.store.apply_through(self.replica_id, lsn);
            self.completed_count += 1;
            self.max_latency = self.max_latency.max(driver.now - start_time);
        }
    }
}

/// Restarts the statistics of `guests`. `max_latency` includes the records that are still pending.
fn run_guests(driver: &mut Driver, guests: &mut [Guest], duration: Duration) {
    guests.iter_mut().for_each(|guest| (guest.completed_count, guest.max_latency) = Default::default());
    let deadline = driver.now + duration;
    while driver.now < deadline {
        guests.iter_mut().for_each(|guest| guest.append_records(driver));
        driver.run_step(1.0);
        let durable_tickets = std::iter::from_fn(|| driver.store.poll_durable_ticket()).collect();
        guests.iter_mut().for_each(|guest| guest.apply_records(driver, &durable_tickets));
    }
    for guest in guests {
        let ages = guest.pending_records.values().map(|(_, start_time)| driver.now - *start_time);
        guest.max_latency = ages.fold(guest.max_latency, Duration::max);
    }
}

fn open_store(options: StoreOptions) -> Driver {
    let driver = Driver::open_with_options(MemoryDisk::default(), 1, options).unwrap();
    driver.store.set_pacing(true);
    create_complete_replica(&driver.store, REPLICA);
    create_complete_replica(&driver.store, NEIGHBOR);
    driver
}

fn create_neighbor() -> Guest {
    Guest::new(NEIGHBOR, 1, |lsn| create_write(lsn, lsn % 8..lsn % 8 + 1))
}

/// Each pass over the regions writes another block of each.
fn create_scattered_write<const REGION_COUNT: u64>(lsn: u64) -> std::sync::Arc<Record> {
    let block = lsn * 1237 % REGION_COUNT * BLOCKS_PER_REGION + 1 + lsn / REGION_COUNT * 2;
    create_write(lsn, block..block + 1)
}

#[test]
fn keep_the_full_rate_of_first_writes_that_no_merge_has_examined() {
    let mut driver = open_store(StoreOptions { wal_bytes: 16 * MIB, ..StoreOptions::default() });
    let mut guests = [Guest::new(REPLICA, 32, create_scattered_write::<2048>), create_neighbor()];
    run_guests(&mut driver, &mut guests, SECOND / 2);
    // Gives each region a table page, so that any later write may have replaced a version.
    guests[0].depth = 0;
    run_guests(&mut driver, &mut guests, 100 * SECOND);
    driver.select_fault = |operation| if operation.get_file() == Some(TABLE_FILE) { Fault::Hang } else { Fault::None };
    guests[0].depth = 128;
    run_guests(&mut driver, &mut guests, 2 * SECOND);
    assert!(driver.store.get_replica_usage(REPLICA).reclaimable_bytes > 16 * MIB);
    run_guests(&mut driver, &mut guests, SECOND);
    // The delay would allow 2,560.
    assert!(guests[0].completed_count > 4000, "completed_count={}", guests[0].completed_count);
}

#[test]
fn delay_only_the_replica_whose_dead_space_grows() {
    let mut driver = open_store(StoreOptions { wal_bytes: 16 * MIB, ..StoreOptions::default() });
    driver.select_fault =
        |operation| if matches!(operation, DiskOperation::PunchHole { .. }) { Fault::Hang } else { Fault::None };
    // The last block keeps each chunk from being reused.
    let create_record = |lsn: u64| match (lsn / 2 * BLOCKS_PER_REGION, lsn % 2) {
        (block, 0) => create_write(lsn, block..block + BLOCKS_PER_REGION),
        (block, _) => create_trim(lsn, block..block + BLOCKS_PER_REGION - 1),
    };
    let mut guests = [Guest::new(REPLICA, 2, create_record), create_neighbor()];
    run_guests(&mut driver, &mut guests, 3 * SECOND);
    run_guests(&mut driver, &mut guests, 2 * SECOND);
    // A write of 1 MiB and a trim per 100 ms.
    assert!((36..=44).contains(&guests[0].completed_count), "completed_count={}", guests[0].completed_count);
    assert!(guests[1].max_latency <= 2 * STEP_DURATION, "max_latency={:?}", guests[1].max_latency);
}

#[test]
fn slow_a_writer_smoothly_to_the_rate_of_the_merges() {
    let options = StoreOptions {
        wal_bytes: 64 * MIB,
        cache_bytes: 0,
        total_delta_limit: 8000,
        replica_delta_limit: 8000,
        tail_change_limit: 4000,
        ..StoreOptions::default()
    };
    let mut driver = open_store(options);
    let mut guests = [Guest::new(REPLICA, 64, create_scattered_write::<8192>), create_neighbor()];
    run_guests(&mut driver, &mut guests, 4 * SECOND);
    run_guests(&mut driver, &mut guests, 4 * SECOND);
    let [writer, neighbor] = &guests;
    let description = format!("completed_count={} max_latency={:?}", writer.completed_count, writer.max_latency);
    assert!(writer.completed_count > 10_000 && writer.max_latency <= 20 * STEP_DURATION, "{description}");
    assert!(neighbor.max_latency <= 2 * STEP_DURATION, "max_latency={:?}", neighbor.max_latency);
}

thread_local! {
    static DATA_READ_COUNT: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
}

#[test]
fn start_no_bulk_read_while_writes_wait_for_the_writeback_of_a_checkpoint() {
    let mut driver = open_store(StoreOptions { wal_bytes: 4 * MIB, ..StoreOptions::default() });
    commit_record(&mut driver, &create_write(1, get_region_blocks(0..1)));
    write_checkpoint(&mut driver);
    assert_eq!(driver.store.get_status().wal_full_duration, Duration::ZERO);
    driver.select_fault = |operation| match operation {
        DiskOperation::Write { file: FileName::Data { .. }, .. } => Fault::Hang,
        DiskOperation::Read { file: FileName::Data { .. }, .. } => {
            DATA_READ_COUNT.set(DATA_READ_COUNT.get() + 1);
            Fault::None
        }
        _ => Fault::None,
    };
    let mut guests = [Guest::new(NEIGHBOR, 1, |lsn| create_write(lsn, lsn * 32..lsn * 32 + 8))];
    run_guests(&mut driver, &mut guests, 10 * SECOND);
    // A round without progress still admits a write now and then.
    guests[0].completed_count = 0;
    while guests[0].completed_count == 0 {
        run_guests(&mut driver, &mut guests, STEP_DURATION);
    }
    // The batch that witnesses it follows after 100 ms.
    run_guests(&mut driver, &mut guests, SECOND / 5);
    let start_duration = driver.store.get_status().wal_full_duration;
    let read = driver.spawn_future(driver.store.read_versions(REPLICA, get_region_blocks(0..1), ALL_STAMPS));
    run_guests(&mut driver, &mut guests, SECOND / 4);
    assert_eq!((guests[0].completed_count, DATA_READ_COUNT.get()), (0, 0));
    assert_eq!(driver.store.get_status().wal_full_duration - start_duration, SECOND / 4);

    driver.select_fault = |_| Fault::None;
    run_guests(&mut driver, &mut guests, SECOND);
    assert!(guests[0].completed_count > 0 && read.take().is_some_and(|result| result.is_ok()));
}

/// An index rewrite, a snapshot or a timer can start a checkpoint at any fill of the WAL.
#[test]
fn admit_writes_during_a_round_that_starts_within_a_checkpoint() {
    let measure_max_latency = |checkpoint_step_count: Option<u32>| {
        let mut driver = open_store(StoreOptions { wal_bytes: 16 * MIB, ..StoreOptions::default() });
        let create_record = |lsn: u64| create_write(lsn, lsn * 1237 % 4096 * 2 + 1..lsn * 1237 % 4096 * 2 + 2);
        commit_record(&mut driver, &create_write(1, get_region_blocks(0..1)));
        (1..32).for_each(|region| {
            commit_record(&mut driver, &create_write(1 + region, get_region_blocks(region..region + 1)))
        });
        write_checkpoint(&mut driver);
        let mut guests = [Guest { last_lsn: 32, ..Guest::new(REPLICA, 12, create_record) }];
        if let Some(step_count) = checkpoint_step_count {
            run_guests(&mut driver, &mut guests, step_count * STEP_DURATION);
            drop(driver.store.checkpoint(REPLICA));
        }
        run_guests(&mut driver, &mut guests, 4 * SECOND);
        guests[0].max_latency
    };
    let expected = measure_max_latency(None);
    // The first round starts after about 120 steps.
    let latencies = [30, 60, 90, 100, 110, 115].map(|step_count| measure_max_latency(Some(step_count)));
    assert!(latencies.iter().all(|latency| *latency <= expected), "latencies={latencies:?} expected={expected:?}");
}
