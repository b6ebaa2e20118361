//! Copies into a home, concurrent merge steps and batches of base chunks keep every version through further events and power losses.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use rand::Rng;
use rand::seq::IndexedRandom;
use tervol_protocol::*;
use tervol_storage::*;

use crate::crash_property::verify_content;
use crate::driver::{Driver, Fault};
use crate::model::*;
use crate::scenarios::*;

const CLONE: ReplicaId = ReplicaId(8);

thread_local! {
    static HAS_PENDING_CHANGE: Cell<bool> = const { Cell::new(false) };
}

fn record_change(operation: &DiskOperation) -> Fault {
    if matches!(operation, DiskOperation::Write { .. } | DiskOperation::PunchHole { .. }) {
        HAS_PENDING_CHANGE.set(true);
    }
    Fault::None
}

struct Fixture {
    driver: Driver,
    options: StoreOptions,
    records: Vec<Arc<Record>>,
    /// The blocks that events write, trim and read.
    blocks: Vec<u64>,
    clone_content: Option<Content>,
    /// They have captured their view, but are not polled yet.
    delayed_checks: Vec<LocalBoxFuture<'static, ()>>,
}

impl Fixture {
    fn new(seed: u64, options: StoreOptions, blocks: Vec<u64>) -> Self {
        let mut driver = Driver::open_with_options(MemoryDisk::default(), seed, options.clone()).unwrap();
        driver.wait_for_ticket(create_complete_replica(&driver.store, REPLICA));
        driver.select_fault = record_change;
        Self { driver, options, records: Vec::new(), blocks, clone_content: None, delayed_checks: Vec::new() }
    }

    /// Applies all `bodies` at once, when the last is durable.
    fn commit_bodies(&mut self, bodies: impl IntoIterator<Item = RecordBody>) {
        let mut ticket = WriteTicket::default();
        for body in bodies {
            let record = create_record(self.records.len() as u64 + 1, body);
            self.records.push(record.clone());
            ticket = self.driver.store.append(REPLICA, record);
        }
        self.driver.wait_for_ticket(ticket);
        self.driver.store.apply_through(REPLICA, Lsn(self.records.len() as u64));
    }

    fn create_write_body(&mut self, blocks: Range<u64>) -> RecordBody {
        RecordBody::Write { first_block: blocks.start, payload: create_payload(self.driver.rng.random(), blocks) }
    }

    fn write_single_blocks(&mut self, blocks: impl IntoIterator<Item = u64>) {
        let bodies: Vec<_> = blocks.into_iter().map(|block| self.create_write_body(block..block + 1)).collect();
        self.commit_bodies(bodies);
    }

    fn generate_body(&mut self) -> RecordBody {
        let block = *self.blocks.choose(&mut self.driver.rng).unwrap();
        let id = SnapshotId(self.driver.rng.random_range(0..3));
        match self.driver.rng.random_range(0..7) {
            0 | 1 => self.create_write_body(block..block + 1),
            2 => self.create_write_body(block..block + 5),
            3 => create_trim(0, block..block + 1).body.clone(),
            4 => RecordBody::CreateSnapshot { id },
            5 => RecordBody::DeleteSnapshot { id: id.into() },
            _ => RecordBody::Rollback { id },
        }
    }

    fn commit_random_record(&mut self) {
        let body = self.generate_body();
        self.commit_bodies([body]);
    }

    fn start_random_event(&mut self) {
        let region = self.blocks.choose(&mut self.driver.rng).unwrap() / BLOCKS_PER_REGION;
        let region_blocks = get_region_blocks(region..region + 1);
        let id = SnapshotId(self.driver.rng.random_range(0..3));
        let (content, store) = (Content::from_records(&self.records), self.driver.store.clone());
        match self.driver.rng.random_range(0..14) {
            0..7 => self.commit_random_record(),
            7 if self.clone_content.is_none() => {
                self.commit_bodies([RecordBody::CreateSnapshot { id }]);
                let clone = store.clone_replica(CLONE, create_header(0), REPLICA, id.into(), Coverage::new_complete());
                self.driver.wait_for_ticket(clone.unwrap().0);
                self.clone_content = Content::from_records(&self.records).clone_snapshot(id.into());
            }
            7 => {
                self.clone_content = None;
                self.driver.wait_for_ticket(store.delete_replica(CLONE));
            }
            8 => drop(store.merge_versions(REPLICA, content.read_versions(region_blocks, ALL_STAMPS))),
            9 => drop(store.checkpoint(REPLICA)),
            10 => self.start_delayed_read(region_blocks),
            11 => self.delayed_checks.drain(..).for_each(|check| self.driver.resolve_future(check)),
            12 => {
                let [digest, expected] =
                    [DigestScope::Barrier, DigestScope::TableScan].map(|scope| store.compute_digest(REPLICA, scope));
                let check = async { assert_eq!(digest.await.unwrap(), expected.await.unwrap()) };
                self.delayed_checks.push(check.boxed_local());
            }
            _ => {
                self.driver.select_fault = |operation| match operation {
                    DiskOperation::Read { file: TABLE_FILE | FileName::Data { .. }, .. } => Fault::Fail,
                    _ => Fault::None,
                };
                (0..3).for_each(|_| self.driver.run_step(0.7));
                self.driver.select_fault = record_change;
            }
        }
    }

    fn start_delayed_read(&mut self, blocks: Range<u64>) {
        let expected = Content::from_records(&self.records).read_versions(blocks.clone(), ALL_STAMPS);
        let read = self.driver.store.read_versions(REPLICA, blocks, ALL_STAMPS);
        let check = async move { assert!(read.await == Ok(expected), "a read differs from the state at its call") };
        self.delayed_checks.push(check.boxed_local());
    }

    /// After a step with a pending write or punch, verifies a crashed copy of the disk with `crash_probability`.
    fn run_steps(&mut self, step_count: usize, event_probability: f64, crash_probability: f64) {
        for _ in 0..step_count {
            if self.driver.rng.random_bool(event_probability) {
                self.start_random_event();
            }
            self.driver.run_step(0.7);
            if HAS_PENDING_CHANGE.take() && self.driver.rng.random_bool(crash_probability) {
                self.verify_after_power_loss();
            }
        }
    }

    fn verify_after_power_loss(&mut self) {
        let (mut disk, seed) = (self.driver.disk.clone(), self.driver.rng.random());
        disk.crash(seed);
        // The remaining copy may be the older one. The start is refused if the crash has torn it.
        let mut damaged_disk = disk.clone();
        assert!(damaged_disk.flip_bit(FileName::Manifest { copy: self.driver.rng.random_range(0..2) }, 16, 0));
        let open_disk = |disk| Driver::open_with_options(disk, seed, self.options.clone());
        let mut driver = match self.driver.rng.random_bool(0.3).then(|| open_disk(damaged_disk)) {
            None | Some(Err(StoreError::DamagedManifest { .. })) => open_disk(disk).unwrap(),
            Some(result) => result.unwrap(),
        };
        assert!(driver.recovery.replicas.iter().all(|replica| !replica.header.is_suspect));
        driver.store.apply_through(REPLICA, Lsn(self.records.len() as u64));
        verify_content(&mut driver, REPLICA, &Content::from_records(&self.records));
        self.clone_content.iter().for_each(|content| verify_content(&mut driver, CLONE, content));
    }

    fn verify_running_store(&mut self) {
        self.delayed_checks.drain(..).for_each(|check| self.driver.resolve_future(check));
        verify_content(&mut self.driver, REPLICA, &Content::from_records(&self.records));
        self.clone_content.iter().for_each(|content| verify_content(&mut self.driver, CLONE, content));
    }
}

#[test]
fn keep_all_versions_while_blocks_return_to_their_home() {
    crate::check_seeds(16, |seed| {
        let min_redirect_bytes = [16 << 10, 1 << 20][seed as usize / 4 % 2];
        let options = StoreOptions { min_redirect_bytes, wal_bytes: 1 << 20, ..StoreOptions::new_tiny() };
        let scattered_blocks = [3, 4, 9, 17];
        let mut fixture = Fixture::new(seed, options, [&scattered_blocks[..], &[8]].concat());
        let event_probability = [0.0, 0.03, 0.1, 0.3][seed as usize % 4];
        let id = SnapshotId(1);
        let bodies = [fixture.create_write_body(0..24), RecordBody::CreateSnapshot { id }];
        fixture.commit_bodies(bodies);
        for _ in 0..2 {
            fixture.commit_bodies([RecordBody::CreateSnapshot { id }]);
            fixture.write_single_blocks(scattered_blocks);
            if fixture.driver.rng.random() {
                write_checkpoint(&mut fixture.driver);
            }
            if event_probability > 0.0 && fixture.driver.rng.random_bool(0.3) {
                fixture.start_delayed_read(0..BLOCKS_PER_REGION);
            }
            fixture.commit_bodies([RecordBody::DeleteSnapshot { id: id.into() }]);
            fixture.run_steps(100, event_probability, 1.0);
            fixture.verify_running_store();
        }
        if event_probability == 0.0 {
            write_checkpoint(&mut fixture.driver);
            let (file, offset) = locate_block(&mut fixture.driver, 0);
            assert_eq!(locate_block(&mut fixture.driver, 9), (file, offset + 9 * BLOCK_BYTES));
        }
    });
}

#[test]
fn keep_all_versions_during_concurrent_merge_steps() {
    crate::check_seeds(4, |seed| {
        let options = StoreOptions {
            wal_bytes: 8 << 20,
            map_bytes: [0, 1 << 20][seed as usize % 2],
            max_scanned_region_count: 0,
            ..StoreOptions::new_tiny()
        };
        // Three steps of 64 regions, which share groups.
        let blocks: Vec<_> = (0..160).map(|index| index * 3 * BLOCKS_PER_REGION).collect();
        let mut fixture = Fixture::new(seed, options, blocks.clone());
        for round in 0..4 {
            fixture.write_single_blocks(blocks.iter().map(|block| block + round / 2));
            fixture.run_steps(40, 0.3, 0.1);
        }
        fixture.verify_running_store();
        fixture.verify_after_power_loss();
    });
}

#[test]
fn converge_after_batches_of_base_chunks_that_span_regions() {
    crate::check_seeds(8, |seed| {
        let options =
            StoreOptions { wal_bytes: 1 << 20, map_bytes: [0, 1 << 20][seed as usize % 2], ..StoreOptions::new_tiny() };
        let blocks: Vec<_> = (0..40).map(|index| index * 20 * BLOCKS_PER_REGION).collect();
        let mut fixture = Fixture::new(seed, options, blocks.clone());
        for session_index in (0..3).rev() {
            // The learner misses these records.
            for index in 0..blocks.len() + 20 {
                let body = match blocks.get(index).filter(|_| fixture.driver.rng.random_bool(0.7)) {
                    Some(&block) => fixture.create_write_body(block..block + 1),
                    None => fixture.generate_body(),
                };
                fixture.records.push(create_record(fixture.records.len() as u64 + 1, body));
            }
            let image = Content::from_records(&fixture.records);
            fixture.driver.store.reset_replica(REPLICA, image.applied, image.state.clone(), Coverage::default());
            write_checkpoint(&mut fixture.driver);
            let mut merges = Vec::new();
            for regions in image.list_regions().chunks(fixture.driver.rng.random_range(2..40)) {
                let read_chunk = |&region| image.read_versions(get_region_blocks(region..region + 1), ALL_STAMPS);
                merges.push(fixture.driver.store.merge_base_chunks(REPLICA, regions.iter().map(read_chunk).collect()));
                (0..fixture.driver.rng.random_range(0..10)).for_each(|_| fixture.commit_random_record());
            }
            if session_index == 0 {
                merges.into_iter().for_each(|merge| fixture.driver.resolve_future(merge).unwrap());
            } else if fixture.driver.rng.random() {
                fixture.driver = fixture.driver.restart_randomly();
            }
        }
        fixture.verify_running_store();
        fixture.driver.store.set_coverage(REPLICA, Coverage::new_complete());
        write_checkpoint(&mut fixture.driver);
        fixture.verify_after_power_loss();
    });
}

/// Block 9 has left the chunk of the first 24 blocks, where only snapshot 1 reads its old version.
fn start_with_displaced_blocks() -> Fixture {
    let mut fixture = Fixture::new(1, StoreOptions { wal_bytes: 1 << 20, ..StoreOptions::new_tiny() }, Vec::new());
    let bodies = [fixture.create_write_body(0..24), RecordBody::CreateSnapshot { id: SnapshotId(1) }];
    fixture.commit_bodies(bodies);
    fixture.write_single_blocks([3, 4, 9, 17]);
    fixture
}

fn verify_after_compaction(mut fixture: Fixture) {
    fixture.commit_bodies([RecordBody::DeleteSnapshot { id: SnapshotId(1).into() }]);
    fixture.run_steps(1000, 0.0, 1.0);
    fixture.verify_running_store();
}

#[test]
fn copy_no_block_into_the_home_of_a_later_layer() {
    let mut fixture = start_with_displaced_blocks();
    let bodies = [RecordBody::CreateSnapshot { id: SnapshotId(2) }, fixture.create_write_body(0..20)];
    fixture.commit_bodies(bodies);
    verify_after_compaction(fixture);
}

#[test]
fn copy_no_block_over_a_version_that_a_clone_reads() {
    let mut fixture = start_with_displaced_blocks();
    let id = SnapshotId(1).into();
    let clone = fixture.driver.store.clone_replica(CLONE, create_header(0), REPLICA, id, Coverage::new_complete());
    fixture.driver.wait_for_ticket(clone.unwrap().0);
    fixture.clone_content = Content::from_records(&fixture.records).clone_snapshot(id);
    verify_after_compaction(fixture);
}
