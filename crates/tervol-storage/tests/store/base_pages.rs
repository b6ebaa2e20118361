//! A learner stores a dense region with its table page, below whatever the log lane writes meanwhile.

use std::sync::Arc;

use rand::Rng;
use tervol_protocol::*;
use tervol_storage::*;

use crate::crash_property::verify_content;
use crate::driver::{Driver, Fault};
use crate::model::*;
use crate::rebuild_property::RecordGenerator;
use crate::rollbacks::generate_branching_record;
use crate::scenarios::*;

const REGION_COUNT: u64 = 2;

struct Learner {
    driver: Driver,
    records: Vec<Arc<Record>>,
    base_lsn: Lsn,
}

fn hang_chunk_writes(operation: &DiskOperation) -> Fault {
    match operation {
        DiskOperation::Write { file: FileName::Data { segment: 0, .. }, .. } => Fault::Hang,
        _ => Fault::None,
    }
}

fn hang_table_writes(operation: &DiskOperation) -> Fault {
    match operation {
        DiskOperation::Write { file: TABLE_FILE, .. } => Fault::Hang,
        _ => Fault::None,
    }
}

impl Learner {
    fn new(seed: u64, options: StoreOptions, records: Vec<Arc<Record>>) -> Self {
        let options = StoreOptions { wal_bytes: 4 << 20, ..options };
        let driver = Driver::open_with_options(MemoryDisk::default(), seed, options).unwrap();
        driver.store.create_replica(REPLICA, create_header(0), create_state(), Coverage::default());
        let mut learner = Self { driver, records, base_lsn: Lsn(0) };
        learner.reset_replica();
        write_checkpoint(&mut learner.driver);
        learner
    }

    fn with_full_regions(seed: u64, options: StoreOptions) -> Self {
        Self::new(seed, options, vec![create_write(1, get_region_blocks(0..REGION_COUNT))])
    }

    fn reset_replica(&mut self) {
        let image = Content::from_records(&self.records);
        self.base_lsn = image.applied.lsn;
        self.driver.store.reset_replica(REPLICA, image.applied, image.state, Coverage::default());
    }

    /// The source is anywhere between the base and the learner.
    fn start_merge(&mut self, region: u64) -> impl Future<Output = Result<(), ReadError>> + use<> {
        let record_count = self.driver.rng.random_range(self.base_lsn.0 as usize..=self.records.len());
        let source = Content::from_records(&self.records[..record_count]);
        let blocks = get_region_blocks(region..region + 1);
        let middle = self.driver.rng.random_range(blocks.start + 1..blocks.end);
        let chunks = [blocks.start..middle, middle..blocks.end];
        let chunks = chunks.map(|blocks| source.read_versions(blocks, Lsn(0)..=self.base_lsn));
        self.driver.store.merge_base_chunks(REPLICA, chunks.into())
    }

    fn copy_regions(&mut self) {
        for region in 0..REGION_COUNT {
            let merge = self.start_merge(region);
            self.driver.resolve_future(merge).unwrap();
        }
    }

    fn append_record(&mut self, create_record: impl FnOnce(u64) -> Arc<Record>) {
        self.records.push(create_record(self.records.len() as u64 + 1));
        commit_record(&mut self.driver, &self.records[self.records.len() - 1]);
    }

    fn verify_content(&mut self) {
        verify_content(&mut self.driver, REPLICA, &Content::from_records(&self.records));
    }

    fn verify_after_restart(mut self) {
        self.verify_content();
        self.driver.store.set_coverage(REPLICA, Coverage::new_complete());
        write_checkpoint(&mut self.driver);
        self.driver = self.driver.restart_randomly();
        self.verify_content();
    }
}

/// Changes the first `REGION_COUNT` regions. Most records are writes that take slots.
fn generate_dense_record(rng: &mut rand::rngs::SmallRng, lsn: u64) -> Arc<Record> {
    let (id, first_block) = (SnapshotId(rng.random_range(0..3)), rng.random_range(230..270));
    match rng.random_range(0..24) {
        0 => create_trim(lsn, first_block..first_block + 8),
        1 => create_write(lsn, first_block..first_block + 24),
        2..5 => create_record(lsn, RecordBody::CreateSnapshot { id }),
        5..7 => create_record(lsn, RecordBody::DeleteSnapshot { id: id.into() }),
        7 => create_record(lsn, RecordBody::Rollback { id }),
        _ => create_write(lsn, first_block..first_block + rng.random_range(1..4)),
    }
}

#[test]
fn converge_whatever_happens_while_a_base_page_is_written() {
    crate::check_seeds(80, |seed| {
        let delta_limit = [0, 8, 1000][seed as usize % 3];
        let options = StoreOptions {
            replica_delta_limit: delta_limit,
            total_delta_limit: 1000,
            max_scanned_region_count: 0,
            map_bytes: [0, 1 << 20][seed as usize / 3 % 2],
            ..StoreOptions::new_tiny()
        };
        let rng = &mut rand::SeedableRng::seed_from_u64(seed);
        let mut records = vec![create_write(1, 200..300)];
        records.extend((2..2 + seed % 16).map(|lsn| generate_dense_record(rng, lsn)));
        let mut learner = Learner::new(seed, options, records);
        let mut merges = Vec::new();
        for region in 0..REGION_COUNT {
            learner.driver.select_fault = if rng.random() { hang_chunk_writes } else { |_| Fault::None };
            merges.push(learner.start_merge(region));
            for _ in 0..rng.random_range(0..5) {
                // A write that bypasses the WAL would wait for its chunk.
                let record = generate_dense_record(rng, learner.records.len() as u64 + 1);
                if record.get_size_bytes() > 4 * BLOCK_BYTES {
                    learner.driver.select_fault = |_| Fault::None;
                }
                learner.append_record(|_| record);
                (0..rng.random_range(0..16)).for_each(|_| learner.driver.run_step(0.7));
            }
        }
        learner.driver.select_fault = |_| Fault::None;
        if rng.random_bool(0.3) {
            if rng.random() {
                drop(learner.driver.store.checkpoint(REPLICA));
                (0..rng.random_range(0..30)).for_each(|_| learner.driver.run_step(0.7));
                learner.driver = learner.driver.restart_randomly();
            }
            learner.reset_replica();
            write_checkpoint(&mut learner.driver);
            learner.copy_regions();
        } else {
            merges.into_iter().for_each(|merge| learner.driver.resolve_future(merge).unwrap());
        }
        for _ in 0..4 {
            learner.append_record(|lsn| generate_dense_record(rng, lsn));
        }
        learner.verify_after_restart();
    });
}

/// Appends up to `max_count` records. Ends the disk's fault if one waits for it, as a write that bypasses the WAL does.
fn append_during_fault(learner: &mut Learner, max_count: usize, generate_record: RecordGenerator) {
    let Learner { driver, records, .. } = learner;
    for _ in 0..driver.rng.random_range(0..=max_count) {
        let record = generate_record(&mut driver.rng, records.len() as u64 + 1);
        let (ticket, deadline) = (driver.store.append(REPLICA, record.clone()), driver.now + SECOND);
        driver.wait_until(|driver| driver.store.get_durable_ticket() >= ticket || driver.now >= deadline);
        if driver.store.get_durable_ticket() < ticket {
            driver.select_fault = |_| Fault::None;
            driver.wait_for_ticket(ticket);
        }
        driver.store.apply_through(REPLICA, record.position.lsn);
        records.push(record);
        (0..driver.rng.random_range(0..8)).for_each(|_| driver.run_step(0.7));
    }
}

/// A recovered `verified_region` promises its regions, although their merges were pending when the coverage was set.
#[test]
fn keep_covered_regions_across_branches_repeated_chunks_full_disks_and_crashes() {
    crate::check_seeds(80, |seed| {
        let generate_record = [generate_branching_record, generate_dense_record][seed as usize % 2];
        let options = StoreOptions {
            replica_delta_limit: [0, 8, 1000][seed as usize / 2 % 3],
            total_delta_limit: 1000,
            max_scanned_region_count: 0,
            map_bytes: [0, 1 << 20][seed as usize / 6 % 2],
            min_base_page_block_count: 1,
            ..StoreOptions::new_tiny()
        };
        let rng = &mut rand::SeedableRng::seed_from_u64(seed);
        let mut records = vec![create_write(1, 250..260)];
        records.extend((2..2 + seed % 31).map(|lsn| generate_record(rng, lsn)));
        let mut learner = Learner::new(seed, options, records);
        let mut merges = Vec::new();
        for region in 0..REGION_COUNT {
            let faults = [hang_chunk_writes, hang_table_writes, |_: &DiskOperation| Fault::None];
            learner.driver.select_fault = faults[rng.random_range(0..faults.len())];
            for _ in 0..rng.random_range(1..3) {
                merges.push(learner.start_merge(region));
                append_during_fault(&mut learner, 4, generate_record);
            }
            learner.driver.store.set_coverage(REPLICA, Coverage { verified_region: region + 1, ..Coverage::default() });
            if rng.random() {
                drop(learner.driver.store.checkpoint(REPLICA));
            }
            learner.driver.select_fault = |_| Fault::None;
            if rng.random_bool(0.3) {
                learner.driver.disk.set_capacity(learner.driver.disk.get_used_bytes() + rng.random_range(0..40_000));
                (0..rng.random_range(0..60)).for_each(|_| learner.driver.run_step(0.7));
                learner.driver.disk.set_capacity(u64::MAX);
            }
            append_during_fault(&mut learner, 3, generate_record);
        }
        if rng.random() {
            (0..rng.random_range(0..40)).for_each(|_| learner.driver.run_step(0.7));
            learner.driver = learner.driver.restart_randomly();
            learner.driver.store.apply_through(REPLICA, Lsn(learner.records.len() as u64));
            let regions = learner.driver.recovery.replicas[0].coverage.verified_region..REGION_COUNT;
            merges = regions.map(|region| learner.start_merge(region)).collect();
        }
        merges.into_iter().for_each(|merge| learner.driver.resolve_future(merge).unwrap());
        learner.verify_content();
        for _ in 0..6 {
            learner.append_record(|lsn| generate_record(rng, lsn));
        }
        learner.verify_after_restart();
    });
}

#[test]
fn log_a_few_changes_per_dense_region_and_read_no_page() {
    let mut learner = Learner::with_full_regions(1, StoreOptions::default());
    learner.append_record(|lsn| create_write(lsn, 3..4));
    learner.copy_regions();
    assert_eq!(learner.driver.store.measure_tail_changes().0, 8);
    assert_eq!(learner.driver.count_traffic(|file| file == TABLE_FILE).read_bytes, 0);
    learner.verify_after_restart();
}

#[test]
fn find_a_dropped_base_page_with_the_digest_of_its_region() {
    let mut learner = Learner::with_full_regions(1, StoreOptions::default());
    learner.driver.select_fault = |operation| match operation {
        DiskOperation::Write { file: TABLE_FILE, .. } => Fault::Drop,
        _ => Fault::None,
    };
    learner.copy_regions();
    let scope = DigestScope::Content { regions: 0..1, watermark: Lsn(0) };
    let digest = learner.driver.store.compute_proof_digest(REPLICA, scope, ReadBack::ALL_VERSIONS);
    assert!(matches!(learner.driver.resolve_future(digest), Err(ReadError::Damaged { .. })));
}

#[test]
fn install_no_base_page_after_a_reset_or_a_digest_and_free_its_space() {
    for is_reset in [false, true] {
        let options = StoreOptions { checkpoint_interval: SECOND, ..StoreOptions::default() };
        let mut learner = Learner::with_full_regions(1, options);
        learner.driver.select_fault = hang_chunk_writes;
        let merge = learner.start_merge(0);
        learner.driver.run_for(SECOND);
        match is_reset {
            true => learner.reset_replica(),
            false => drop(learner.driver.store.compute_digest(REPLICA, DigestScope::Barrier)),
        }
        learner.driver.select_fault = |_| Fault::None;
        learner.driver.resolve_future(merge).unwrap();
        assert_eq!(learner.driver.store.count_allocated_regions(REPLICA), 0);
        learner.driver.wait_until(|driver| driver.count_data_pages() + driver.disk.list_pages(TABLE_FILE).len() == 0);
    }
}

/// A delta would hide the copy in a page.
#[test]
fn replace_a_damaged_delta_with_the_same_stamp() {
    let mut learner = Learner::with_full_regions(1, StoreOptions::default());
    let chunk = Content::from_records(&learner.records).read_versions(5..6, ALL_STAMPS);
    learner.driver.resolve_future(learner.driver.store.merge_base_chunks(REPLICA, vec![chunk])).unwrap();
    let (file, offset) = locate_block(&mut learner.driver, 5);
    assert!(learner.driver.disk.flip_bit(file, offset, 0));
    learner.copy_regions();
    learner.verify_after_restart();
}
