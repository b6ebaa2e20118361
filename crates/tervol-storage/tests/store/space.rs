//! Dead space stays within the server's budget, and the reported usage matches the files.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use tervol_protocol::*;
use tervol_storage::*;

use crate::crash_property::{Workload, verify_content};
use crate::driver::{Driver, Fault};
use crate::model::*;
use crate::scenarios::*;

const MIB: u64 = 1 << 20;
const WAL_BYTES: u64 = 16 * MIB;
const CLONE: ReplicaId = ReplicaId(8);
const SNAPSHOT: SnapshotId = SnapshotId(1);

/// A store with the default thresholds, and the log of `REPLICA`.
struct Fixture {
    driver: Driver,
    records: Vec<Arc<Record>>,
}

fn create_options() -> StoreOptions {
    StoreOptions {
        wal_bytes: WAL_BYTES,
        reserve_margin_bytes: WAL_BYTES,
        index_rewrite_bytes: WAL_BYTES / 32,
        checkpoint_interval: 8 * SECOND,
        ..StoreOptions::default()
    }
}

impl Fixture {
    fn with_filled_regions(region_count: u64) -> Self {
        let driver = Driver::open_with_options(MemoryDisk::default(), 1, create_options()).unwrap();
        create_complete_replica(&driver.store, REPLICA);
        let mut fixture = Self { driver, records: Vec::new() };
        (0..region_count).for_each(|region| fixture.write_blocks(get_region_blocks(region..region + 1)));
        fixture
    }

    fn commit_body(&mut self, body: RecordBody) {
        self.records.push(create_record(self.records.len() as u64 + 1, body));
        commit_record(&mut self.driver, self.records.last().unwrap());
    }

    fn write_blocks(&mut self, blocks: Range<u64>) {
        let payload = create_payload(self.records.len() as u64, blocks.clone());
        self.commit_body(RecordBody::Write { first_block: blocks.start, payload });
    }

    /// Takes `SNAPSHOT`, and then overwrites every second block in a random order.
    fn overwrite_under_snapshot(&mut self, regions: Range<u64>) {
        self.commit_body(RecordBody::CreateSnapshot { id: SNAPSHOT });
        let mut blocks: Vec<_> = get_region_blocks(regions).step_by(2).collect();
        blocks.shuffle(&mut self.driver.rng);
        blocks.into_iter().for_each(|block| self.write_blocks(block..block + 1));
        write_checkpoint(&mut self.driver);
        self.driver.run_for(4 * SECOND);
    }

    fn create_clone(&self, snapshot_id: SnapshotId) {
        self.driver
            .store
            .clone_replica(CLONE, create_header(0), REPLICA, snapshot_id.into(), Coverage::new_complete())
            .unwrap();
    }

    fn count_replica_bytes(&self) -> u64 {
        let files = self.driver.disk.list_files().into_iter().filter(|file| file.get_replica_id().is_some());
        files.map(|file| self.driver.disk.list_pages(file).len() as u64 * BLOCK_BYTES).sum()
    }

    fn count_fragments(&mut self, blocks: Range<u64>) -> usize {
        let locations: Vec<_> = blocks.map(|block| locate_block(&mut self.driver, block)).collect();
        locations.chunk_by(|(file, offset), next| (*file, offset + BLOCK_BYTES) == *next).count()
    }

    fn limit_free_space(&mut self, free_bytes: u64) {
        self.driver.disk.set_capacity(self.driver.disk.get_used_bytes() + free_bytes);
        self.driver.run_for(SECOND);
    }

    fn verify_after_power_loss(self) {
        let mut driver = Driver::open_with_options(self.driver.cut_power(), 2, create_options()).unwrap();
        driver.store.apply_through(REPLICA, Lsn(self.records.len() as u64));
        verify_content(&mut driver, REPLICA, &Content::from_records(&self.records));
    }
}

#[test]
fn bound_the_files_under_partial_writes_and_trims() {
    let mut fixture = Fixture::with_filled_regions(0);
    for _ in 0..400 {
        let first_block = fixture.driver.rng.random_range(0..16) * 128;
        match fixture.driver.rng.random() {
            true => fixture.write_blocks(first_block..first_block + 128),
            false => fixture.commit_body(create_trim(0, first_block..first_block + 128).body.clone()),
        }
        assert!(fixture.count_replica_bytes() <= 8 * MIB + WAL_BYTES, "bytes={}", fixture.count_replica_bytes());
    }
    fixture.verify_after_power_loss();
}

#[test]
fn share_one_budget_among_replicas_even_if_merges_hang() {
    check_budget_with_hanging_merges(Fixture::with_filled_regions(0));
}

/// About one order of completions in six exceeds the bound, by up to 4%.
#[test]
fn share_one_budget_for_any_order_of_completions() {
    let check_seeds = || {
        for seed in 101..164 {
            let mut fixture = Fixture::with_filled_regions(0);
            fixture.driver.rng = rand::SeedableRng::seed_from_u64(seed);
            check_budget_with_hanging_merges(fixture);
        }
        Ok(())
    };
    tervol_known_issue::expect_known_failure("the files exceed their bound", check_seeds).unwrap();
}

fn check_budget_with_hanging_merges(mut fixture: Fixture) {
    let replica_ids: Vec<_> = (10..14).map(ReplicaId).collect();
    replica_ids.iter().for_each(|id| _ = create_complete_replica(&fixture.driver.store, *id));
    for lsn in 1..=60 {
        if lsn == 30 {
            fixture.driver.select_fault = |operation| {
                if matches!(operation, DiskOperation::Write { file: FileName::Table { .. }, .. }) {
                    Fault::Hang
                } else {
                    Fault::None
                }
            };
        }
        for id in &replica_ids {
            let ticket = fixture.driver.store.append(*id, create_write(lsn, get_region_blocks(lsn % 4..lsn % 4 + 1)));
            fixture.driver.wait_for_ticket(ticket);
            fixture.driver.store.apply_through(*id, Lsn(lsn));
            let bytes = fixture.count_replica_bytes();
            assert!(bytes <= 16 * MIB * 11 / 10 + WAL_BYTES, "the files exceed their bound: lsn={lsn} bytes={bytes}");
        }
    }
}

/// The delay is per byte, although the batches of a tiny WAL are tiny too.
#[test]
fn keep_a_minimum_write_rate_if_nothing_is_reclaimed() {
    let mut driver = start_with_records(&[]);
    driver.select_fault =
        |operation| if matches!(operation, DiskOperation::PunchHole { .. }) { Fault::Hang } else { Fault::None };
    for region in 0..20 {
        let first_block = region * BLOCKS_PER_REGION;
        commit_record(&mut driver, &create_write(2 * region + 1, first_block..first_block + 20));
        write_checkpoint(&mut driver);
        commit_record(&mut driver, &create_trim(2 * region + 2, first_block..first_block + 19));
    }
    let start_time = driver.now;
    (41..141).for_each(|lsn| commit_record(&mut driver, &create_write(lsn, 19..20)));
    assert!(driver.now - start_time < SECOND, "duration={:?}", driver.now - start_time);
}

#[test]
fn discard_the_dirty_blocks_of_a_freed_chunk_unless_a_read_needs_them() {
    for has_read in [false, true] {
        let mut fixture = Fixture::with_filled_regions(1);
        write_checkpoint(&mut fixture.driver);
        fixture.driver.run_for(SECOND);
        fixture.driver.select_fault = |operation| match operation {
            DiskOperation::Write { file: FileName::Data { .. }, is_durable: false, .. } => Fault::Hang,
            _ => Fault::None,
        };
        fixture.write_blocks(9..10);
        let expected = Content::from_records(&fixture.records).head.read_blocks(9..10);
        let read = has_read.then(|| fixture.driver.store.read_blocks(REPLICA, 9..10));
        fixture.write_blocks(0..256);
        fixture.driver.run_for(4 * SECOND);
        match read {
            Some(read) => assert!(fixture.driver.resolve_future(read) == Ok(expected)),
            None => assert_eq!(fixture.driver.count_data_pages(), 256),
        }
        fixture.verify_after_power_loss();
    }
}

#[test]
fn compact_regions_after_the_deletion_of_their_snapshot() {
    let mut fixture = Fixture::with_filled_regions(4);
    fixture.overwrite_under_snapshot(0..4);
    assert_eq!(fixture.count_fragments(0..1024), 1024);
    fixture.commit_body(RecordBody::DeleteSnapshot { id: SNAPSHOT.into() });
    // One punch per dead block would take 2.5 s.
    fixture.driver.run_for(2 * SECOND);
    assert!(fixture.count_fragments(0..1024) <= 4);
    assert_eq!(fixture.driver.count_data_pages(), 1024);
    let location = locate_block(&mut fixture.driver, 9);
    fixture.write_blocks(9..10);
    write_checkpoint(&mut fixture.driver);
    assert_eq!(locate_block(&mut fixture.driver, 9), location);
    fixture.verify_after_power_loss();
}

thread_local! {
    static DATA_WRITE_BYTES: Cell<usize> = const { Cell::new(0) };
    static READ_COUNT: Cell<usize> = const { Cell::new(0) };
}

fn count_transfers(operation: &DiskOperation) -> Fault {
    match operation {
        DiskOperation::Write { file: FileName::Data { .. }, data, .. } => {
            DATA_WRITE_BYTES.set(DATA_WRITE_BYTES.get() + data.len())
        }
        DiskOperation::Read { file: FileName::Data { .. }, .. } => READ_COUNT.set(READ_COUNT.get() + 1),
        _ => {}
    }
    Fault::None
}

impl Fixture {
    /// Overwrites every eleventh block of `regions` from `first_index` on, in a random order.
    fn overwrite_some_blocks(&mut self, regions: Range<u64>, first_index: usize) -> usize {
        let mut blocks: Vec<_> = get_region_blocks(regions).skip(first_index).step_by(11).collect();
        blocks.shuffle(&mut self.driver.rng);
        blocks.iter().for_each(|block| self.write_blocks(*block..block + 1));
        write_checkpoint(&mut self.driver);
        self.driver.run_for(8 * SECOND);
        blocks.len()
    }
}

#[test]
fn rewrite_only_the_overwritten_blocks_after_the_deletion_of_their_snapshot() {
    let mut fixture = Fixture::with_filled_regions(8);
    fixture.commit_body(RecordBody::CreateSnapshot { id: SNAPSHOT });
    let block_count = fixture.overwrite_some_blocks(0..8, 0);
    fixture.commit_body(RecordBody::DeleteSnapshot { id: SNAPSHOT.into() });
    fixture.driver.select_fault = count_transfers;
    DATA_WRITE_BYTES.set(0);
    fixture.driver.run_for(8 * SECOND);
    assert_eq!(DATA_WRITE_BYTES.get(), block_count * BLOCK_SIZE);
    assert_eq!((fixture.count_fragments(0..2048), fixture.driver.count_data_pages()), (1, 2048));
    fixture.verify_after_power_loss();
}

#[test]
fn charge_the_scrub_for_each_request() {
    let mut fixture = Fixture::with_filled_regions(1);
    // Three slots that lie too far apart for one request.
    (0..48)
        .for_each(|index| fixture.write_blocks((1 + index % 16) * 256 + 1 + index..(1 + index % 16) * 256 + 2 + index));
    write_checkpoint(&mut fixture.driver);
    let steps = [0..256, 256..512]
        .map(|blocks| fixture.driver.resolve_future(fixture.driver.store.scrub_blocks(REPLICA, blocks, 64)));
    let expected =
        [(64, 256 + 8), (512, 4 * 8)].map(|(end_block, kib)| Ok(ScrubStep { end_block, cost_bytes: kib << 10 }));
    assert_eq!(steps, expected);
}

#[test]
fn fill_no_gap_of_a_home_that_an_earlier_read_needs() {
    let mut fixture = Fixture::with_filled_regions(1);
    fixture.commit_body(RecordBody::CreateSnapshot { id: SNAPSHOT });
    let expected = Content::from_records(&fixture.records).head.read_blocks(0..256);
    fixture.overwrite_some_blocks(0..1, 0);
    let read = fixture.driver.store.read_blocks_at(REPLICA, Some(SNAPSHOT.into()), 0..256);
    fixture.commit_body(RecordBody::DeleteSnapshot { id: SNAPSHOT.into() });
    fixture.driver.run_for(8 * SECOND);
    assert!(fixture.driver.resolve_future(read) == Ok(expected));
    fixture.verify_after_power_loss();
}

#[test]
fn read_a_region_with_few_requests_under_rotating_snapshots() {
    const REGION_COUNT: u64 = 32;
    let mut fixture = Fixture::with_filled_regions(REGION_COUNT);
    for night in 0..3 {
        fixture.commit_body(RecordBody::CreateSnapshot { id: SnapshotId(night + 1) });
        fixture.commit_body(RecordBody::DeleteSnapshot { id: SnapshotId(night).into() });
        fixture.overwrite_some_blocks(0..REGION_COUNT, night as usize * 3);
    }
    fixture.driver.select_fault = count_transfers;
    READ_COUNT.set(0);
    for region in 0..REGION_COUNT {
        let read = fixture.driver.store.read_versions(REPLICA, get_region_blocks(region..region + 1), ALL_STAMPS);
        let output = fixture.driver.spawn_future(read);
        while output.borrow().is_none() {
            fixture.driver.run_step(1.0);
        }
        assert!(output.take().unwrap().is_ok());
    }
    // The home, and a few runs of slots instead of 23.
    assert!(READ_COUNT.get() <= 3 * REGION_COUNT as usize, "read_count={}", READ_COUNT.get());
    fixture.verify_after_power_loss();
}

#[test]
fn keep_the_originals_of_a_compaction_until_its_checkpoint_is_durable() {
    let mut fixture = Fixture::with_filled_regions(1);
    fixture.overwrite_under_snapshot(0..1);
    fixture.commit_body(RecordBody::DeleteSnapshot { id: SNAPSHOT.into() });
    fixture.driver.wait_until(|driver| driver.count_data_pages() > 384);
    fixture.driver.select_fault = |operation| match operation {
        DiskOperation::Write { file: FileName::Manifest { .. } | TABLE_FILE, .. } => Fault::Hang,
        _ => Fault::None,
    };
    // An exhausted disk punches whatever it considers dead.
    fixture.limit_free_space(MIB);
    fixture.driver.run_for(4 * SECOND);
    let mut driver = Driver::open_with_options(fixture.driver.disk.clone(), 2, create_options()).unwrap();
    driver.store.apply_through(REPLICA, Lsn(fixture.records.len() as u64));
    verify_content(&mut driver, REPLICA, &Content::from_records(&fixture.records));
}

#[test]
fn keep_the_originals_of_a_compaction_until_the_deletion_of_the_replica_is_durable() {
    let mut fixture = Fixture::with_filled_regions(2);
    fixture.driver.select_fault =
        |operation| if matches!(operation, DiskOperation::PunchHole { .. }) { Fault::Hang } else { Fault::None };
    // The punch of this chunk spans the deletion.
    fixture.commit_body(create_trim(0, 256..512).body.clone());
    fixture.overwrite_under_snapshot(0..1);
    let page_count = fixture.driver.count_data_pages();
    fixture.commit_body(RecordBody::DeleteSnapshot { id: SNAPSHOT.into() });
    fixture.driver.wait_until(|driver| driver.count_data_pages() > page_count);
    fn hang_checkpoints_and_punches(operation: &DiskOperation) -> Fault {
        match operation {
            DiskOperation::PunchHole { .. } | DiskOperation::Write { file: FileName::Manifest { .. }, .. } => {
                Fault::Hang
            }
            _ => Fault::None,
        }
    }
    fixture.driver.select_fault = |operation| match operation {
        DiskOperation::Read { file: TABLE_FILE, .. } => Fault::Fail,
        _ => hang_checkpoints_and_punches(operation),
    };
    fixture.limit_free_space(MIB);
    fixture.driver.select_fault = hang_checkpoints_and_punches;
    fixture.commit_body(create_trim(0, 0..1).body.clone());
    fixture.driver.run_for(SECOND);
    fixture.driver.select_fault = |operation| match operation.get_file() {
        Some(FileName::Wal | FileName::Manifest { .. }) => Fault::Hang,
        _ => Fault::None,
    };
    fixture.driver.store.delete_replica(REPLICA);
    fixture.driver.run_for(SECOND);
    let mut driver = Driver::open_with_options(fixture.driver.disk.clone(), 2, create_options()).unwrap();
    driver.store.apply_through(REPLICA, Lsn(fixture.records.len() as u64));
    verify_content(&mut driver, REPLICA, &Content::from_records(&fixture.records));
}

/// Returns a store that has just copied a region of which a clone reads all blocks but one, the content of the clone, and an earlier
/// read of it that is not yet polled.
fn start_compaction_with_clone() -> (Fixture, Content, impl Future<Output = Result<Payload, ReadError>>) {
    let mut fixture = Fixture::with_filled_regions(1);
    fixture.overwrite_under_snapshot(0..1);
    fixture.commit_body(RecordBody::CreateSnapshot { id: SnapshotId(2) });
    fixture.create_clone(SnapshotId(2));
    let content = Content::from_records(&fixture.records).clone_snapshot(SnapshotId(2).into()).unwrap();
    fixture.write_blocks(20..21);
    write_checkpoint(&mut fixture.driver);
    let read = fixture.driver.store.read_blocks(CLONE, 0..256);
    fixture.commit_body(RecordBody::DeleteSnapshot { id: SnapshotId(2).into() });
    fixture.commit_body(RecordBody::DeleteSnapshot { id: SNAPSHOT.into() });
    fixture.driver.wait_until(|driver| driver.count_data_pages() > 385);
    (fixture, content, read)
}

#[test]
fn keep_the_versions_of_a_clone_in_a_compacted_chunk() {
    let (mut fixture, content, _) = start_compaction_with_clone();
    fixture.driver.run_for(SECOND);
    fixture.write_blocks(8..10);
    write_checkpoint(&mut fixture.driver);
    verify_content(&mut fixture.driver, CLONE, &content);
    fixture.verify_after_power_loss();
}

#[test]
fn keep_the_originals_of_a_compaction_for_an_earlier_read_of_a_clone() {
    let (mut fixture, content, read) = start_compaction_with_clone();
    // Without its page, the merge leaves the originals to the punches.
    fixture.driver.select_fault = |operation| {
        if matches!(operation, DiskOperation::Read { file: TABLE_FILE, .. }) { Fault::Fail } else { Fault::None }
    };
    fixture.driver.run_for(SECOND);
    fixture.limit_free_space(MIB);
    fixture.driver.select_fault = |_| Fault::None;
    fixture.commit_body(create_trim(0, 0..1).body.clone());
    fixture.driver.run_for(4 * SECOND);
    assert!(fixture.driver.resolve_future(read) == Ok(content.head.read_blocks(0..256)));
}

#[test]
fn free_a_snapshot_without_any_free_space() {
    let mut fixture = Fixture::with_filled_regions(2);
    fixture.overwrite_under_snapshot(0..2);
    fixture.limit_free_space(0);
    fixture.commit_body(RecordBody::DeleteSnapshot { id: SNAPSHOT.into() });
    fixture.driver.wait_until(|driver| driver.count_data_pages() == 512);
    fixture.verify_after_power_loss();
}

#[test]
fn free_the_source_of_a_clone_without_any_free_space() {
    let mut fixture = Fixture::with_filled_regions(2);
    fixture.overwrite_under_snapshot(0..2);
    fixture.create_clone(SNAPSHOT);
    fixture.limit_free_space(0);
    fixture.driver.store.delete_replica(REPLICA);
    fixture.driver.wait_until(|driver| driver.count_data_pages() == 512);
    let mut driver = Driver::open_with_options(fixture.driver.cut_power(), 2, create_options()).unwrap();
    verify_content(
        &mut driver,
        CLONE,
        &Content::from_records(&fixture.records).clone_snapshot(SNAPSHOT.into()).unwrap(),
    );
}

#[test]
fn accept_writes_while_reclamation_is_about_to_free_space() {
    let mut fixture = Fixture::with_filled_regions(8);
    fixture.limit_free_space(2 * WAL_BYTES - MIB);
    assert!(fixture.driver.store.get_status().is_disk_full);
    fixture.driver.select_fault =
        |operation| if matches!(operation, DiskOperation::PunchHole { .. }) { Fault::Hang } else { Fault::None };
    fixture.commit_body(create_trim(0, 0..1024).body.clone());
    fixture.driver.run_for(SECOND / 20);
    for block in 0..100 {
        assert!(!fixture.driver.store.get_status().is_disk_full);
        fixture.write_blocks(block..block + 1);
    }
    fixture.verify_after_power_loss();
}

#[test]
fn attribute_every_byte_to_the_head_a_snapshot_or_the_clones() {
    let mut fixture = Fixture::with_filled_regions(8);
    for (id, block_count) in [(1, 200), (2, 100)] {
        fixture.commit_body(RecordBody::CreateSnapshot { id: SnapshotId(id) });
        fixture.write_blocks(0..block_count);
    }
    let check_usage = |fixture: &mut Fixture, expected_counts: [u64; 3], expected_snapshot_counts: &[u64]| {
        fixture.driver.run_for(12 * SECOND);
        let usage = fixture.driver.store.get_space_usage();
        let counts = [usage.live_bytes, usage.snapshot_bytes, usage.shared_bytes].map(|bytes| bytes / BLOCK_BYTES);
        assert_eq!((counts, usage.reclaimable_bytes), (expected_counts, 0));
        let total_bytes = counts.iter().sum::<u64>() * BLOCK_BYTES + usage.metadata_bytes;
        assert_eq!(total_bytes, fixture.count_replica_bytes() + WAL_BYTES);
        let snapshots = fixture.driver.store.list_snapshot_bytes(REPLICA).into_iter();
        assert_eq!(snapshots.map(|(_, bytes)| bytes / BLOCK_BYTES).collect::<Vec<_>>(), expected_snapshot_counts);
    };
    check_usage(&mut fixture, [2048, 300, 0], &[200, 100]);
    fixture.driver = Driver::open_with_options(fixture.driver.cut_power(), 2, create_options()).unwrap();
    check_usage(&mut fixture, [2048, 300, 0], &[200, 100]);
    fixture.create_clone(SNAPSHOT);
    check_usage(&mut fixture, [200, 100, 2048], &[0, 100]);
    fixture.driver.store.delete_replica(REPLICA);
    check_usage(&mut fixture, [0, 0, 2048], &[]);
}

fn count_projected_bytes(store: &Store) -> u64 {
    store.get_status().free_bytes + store.get_space_usage().reclaimable_bytes + store.estimate_garbage_bytes()
}

#[test]
fn report_the_space_of_a_deleted_snapshot_until_it_is_free() {
    let mut fixture = Fixture::with_filled_regions(8);
    fixture.commit_body(RecordBody::CreateSnapshot { id: SNAPSHOT });
    (0..8).for_each(|region| fixture.write_blocks(region * 256..(region + 1) * 256));
    fixture.driver.run_for(12 * SECOND);
    assert_eq!(fixture.driver.store.estimate_garbage_bytes(), 0);
    let expected_bytes = count_projected_bytes(&fixture.driver.store) + 2000 * BLOCK_BYTES;
    fixture.commit_body(RecordBody::DeleteSnapshot { id: SNAPSHOT.into() });
    for _ in 0..1200 {
        assert!(count_projected_bytes(&fixture.driver.store) >= expected_bytes);
        fixture.driver.run_for(SECOND / 100);
    }
    assert_eq!(fixture.driver.store.estimate_garbage_bytes(), 0);
}

#[test]
fn report_the_space_of_a_deleted_source_until_it_is_free() {
    let mut fixture = Fixture::with_filled_regions(8);
    fixture.commit_body(RecordBody::CreateSnapshot { id: SNAPSHOT });
    fixture.create_clone(SNAPSHOT);
    (0..8).for_each(|region| fixture.write_blocks(region * 256..(region + 1) * 256));
    fixture.driver.run_for(12 * SECOND);
    let expected_bytes = count_projected_bytes(&fixture.driver.store) + 2000 * BLOCK_BYTES;
    fixture.driver.select_fault = |operation| match operation.get_file() {
        Some(FileName::Table { .. }) => Fault::Hang,
        _ => Fault::None,
    };
    fixture.driver.store.delete_replica(REPLICA);
    for step in 0..2400 {
        if step == 1200 {
            fixture.driver.select_fault = |_| Fault::None;
        }
        assert!(count_projected_bytes(&fixture.driver.store) >= expected_bytes, "step={step}");
        fixture.driver.run_for(SECOND / 100);
    }
    assert_eq!(fixture.driver.store.estimate_garbage_bytes(), 0);
}

#[test]
fn report_the_space_of_a_deleted_snapshot_of_a_partly_sparse_volume() {
    let mut fixture = Fixture::with_filled_regions(4);
    (4..100).for_each(|region| fixture.write_blocks(region * 256..region * 256 + 1));
    fixture.commit_body(RecordBody::CreateSnapshot { id: SNAPSHOT });
    (0..4).for_each(|region| fixture.write_blocks(region * 256..(region + 1) * 256));
    fixture.driver.run_for(12 * SECOND);
    fixture.commit_body(RecordBody::DeleteSnapshot { id: SNAPSHOT.into() });
    assert_eq!(fixture.driver.store.estimate_garbage_bytes(), 4 * MIB);
}

#[test]
fn report_the_space_of_a_source_until_it_is_pruned_or_its_clone_is_unlinked() {
    for deleted_id in [REPLICA, CLONE] {
        let mut fixture = Fixture::with_filled_regions(8);
        fixture.commit_body(RecordBody::CreateSnapshot { id: SNAPSHOT });
        fixture.create_clone(SNAPSHOT);
        if deleted_id == CLONE {
            fixture.commit_body(RecordBody::DeleteSnapshot { id: SNAPSHOT.into() });
            (0..8).for_each(|region| fixture.write_blocks(region * 256..(region + 1) * 256));
        } else {
            for region in 0..8 {
                let record = create_write(10 + region, region * 256..(region + 1) * 256);
                let ticket = fixture.driver.store.append(CLONE, record);
                fixture.driver.wait_for_ticket(ticket);
                fixture.driver.store.apply_through(CLONE, Lsn(10 + region));
            }
        }
        fixture.driver.run_for(12 * SECOND);
        assert_eq!(fixture.driver.store.estimate_garbage_bytes(), 0);
        let expected_bytes = count_projected_bytes(&fixture.driver.store) + 2000 * BLOCK_BYTES;
        fixture.driver.store.delete_replica(deleted_id);
        for step in 0..1200 {
            assert!(
                count_projected_bytes(&fixture.driver.store) >= expected_bytes,
                "deleted_id={deleted_id} step={step}"
            );
            fixture.driver.run_for(SECOND / 100);
        }
        assert_eq!(fixture.driver.store.estimate_garbage_bytes(), 0);
    }
}

#[test]
fn stay_full_after_deletion_that_shadows_nothing() {
    let (mut fixture, side_id) = (Fixture::with_filled_regions(16), SnapshotId(2));
    fixture.commit_body(RecordBody::CreateSnapshot { id: SNAPSHOT });
    (0..16).for_each(|region| fixture.write_blocks(region * 256..region * 256 + 1));
    fixture.commit_body(RecordBody::CreateSnapshot { id: side_id });
    fixture.commit_body(RecordBody::Rollback { id: SNAPSHOT });
    fixture.driver.run_for(12 * SECOND);
    fixture.limit_free_space(2 * WAL_BYTES - 2 * MIB);
    fixture.commit_body(RecordBody::DeleteSnapshot { id: SNAPSHOT.into() });
    fixture.commit_body(RecordBody::FreeShadowedVersions);
    for _ in 0..400 {
        assert!(fixture.driver.store.get_status().is_disk_full);
        fixture.driver.run_for(SECOND / 100);
    }
    fixture.verify_after_power_loss();
}

#[test]
fn charge_a_clone_only_for_the_blocks_of_its_snapshot() {
    let mut fixture = Fixture::with_filled_regions(1);
    fixture.commit_body(RecordBody::CreateSnapshot { id: SNAPSHOT });
    fixture.create_clone(SNAPSHOT);
    (0..8).for_each(|region| fixture.write_blocks(region * 256..(region + 1) * 256));
    fixture.driver.run_for(12 * SECOND);
    assert_eq!(fixture.driver.store.get_inherited_bytes(CLONE), 256 * BLOCK_BYTES);

    let (sibling_id, snapshot_id) = (ReplicaId(CLONE.0 + 1), SnapshotId(SNAPSHOT.0 + 1));
    fixture.commit_body(RecordBody::CreateSnapshot { id: snapshot_id });
    let store = &fixture.driver.store;
    store.clone_replica(sibling_id, create_header(0), REPLICA, snapshot_id.into(), Coverage::new_complete()).unwrap();
    store.delete_replica(REPLICA);
    for seed in [2, 3] {
        fixture.driver.run_for(12 * SECOND);
        let block_counts = [CLONE, sibling_id].map(|id| fixture.driver.store.get_inherited_bytes(id) / BLOCK_BYTES);
        assert_eq!(block_counts, [256, 2048]);
        fixture.driver = Driver::open_with_options(fixture.driver.cut_power(), seed, create_options()).unwrap();
    }
}

/// Long writes, which later ones fragment under snapshots, so that regions are compacted and their chunks reused.
fn generate_fragmenting_record(rng: &mut SmallRng, lsn: u64, _: &[Arc<Record>]) -> Arc<Record> {
    let range = TESTED_RANGES[[0, 4][rng.random_range(0..2)]].clone();
    let block = rng.random_range(range.clone());
    let id = SnapshotId(rng.random_range(0..3));
    let blocks = match rng.random_range(0..32) {
        0 => return create_trim(lsn, range),
        1 => return create_trim(lsn, block..block + 1),
        2..6 => return create_record(lsn, RecordBody::CreateSnapshot { id }),
        6..10 => return create_record(lsn, RecordBody::DeleteSnapshot { id: id.into() }),
        10 => return create_record(lsn, RecordBody::Rollback { id }),
        11..14 => range,
        _ => block..block + 1,
    };
    let payload = create_payload(rng.random(), blocks.clone());
    create_record(lsn, RecordBody::Write { first_block: blocks.start, payload })
}

#[test]
fn keep_compacted_regions_across_crashes_clones_and_full_disks() {
    crate::check_seeds(40, |seed| {
        let mut workload = Workload::new(seed);
        workload.generate_record = generate_fragmenting_record;
        workload.run_with_crashes().verify_reclamation(TESTED_RANGES.into());
    });
}

#[test]
fn stay_full_while_overwrites_wait_for_their_merges() {
    const REGION_COUNT: u64 = 16;
    let mut fixture = Fixture::with_filled_regions(REGION_COUNT);
    (0..REGION_COUNT)
        .for_each(|region| fixture.commit_body(create_trim(0, region * 256..region * 256 + 1).body.clone()));
    fixture.driver.run_for(16 * SECOND);
    fixture.limit_free_space(2 * WAL_BYTES - MIB / 2);
    for index in 0..200 {
        let block = index % REGION_COUNT * 256 + 1 + index;
        fixture.write_blocks(block..block + 1);
        assert!(fixture.driver.store.get_status().is_disk_full, "index={index}");
    }
    fixture.verify_after_power_loss();
}
