//! Replicas with more written regions than their deltas can cover, and with an index that takes long to rewrite.

use std::sync::Arc;

use rand::Rng;
use tervol_protocol::*;
use tervol_storage::*;

use crate::crash_property::verify_content;
use crate::driver::{Driver, Fault};
use crate::model::*;
use crate::scenarios::*;

const NEXT_INDEX_FILE: FileName = FileName::Index { replica_id: REPLICA, generation: 1 };

fn hang_next_index_writes(operation: &DiskOperation) -> Fault {
    if matches!(operation, DiskOperation::Write { file: NEXT_INDEX_FILE, .. }) { Fault::Hang } else { Fault::None }
}

struct Fixture {
    driver: Driver,
    records: Vec<Arc<Record>>,
}

impl Fixture {
    fn new(seed: u64, options: StoreOptions) -> Self {
        let driver = Driver::open_with_options(MemoryDisk::default(), seed, options).unwrap();
        create_complete_replica(&driver.store, REPLICA);
        Self { driver, records: Vec::new() }
    }

    fn write_blocks(&mut self, blocks: impl IntoIterator<Item = u64>) {
        let mut ticket = WriteTicket::default();
        for block in blocks {
            self.records.push(create_write(self.records.len() as u64 + 1, block..block + 1));
            ticket = self.driver.store.append(REPLICA, self.records[self.records.len() - 1].clone());
        }
        self.driver.wait_for_ticket(ticket);
        self.driver.store.apply_through(REPLICA, Lsn(self.records.len() as u64));
    }

    /// Each batch has 8 writes to any of the first `region_count` regions, and takes at least `step_count` steps.
    fn write_uniformly(&mut self, region_count: u64, batch_count: usize, step_count: usize) {
        for _ in 0..batch_count {
            let blocks: [_; 8] =
                std::array::from_fn(|_| self.driver.rng.random_range(0..region_count * BLOCKS_PER_REGION));
            self.write_blocks(blocks);
            (0..step_count).for_each(|_| self.driver.run_step(1.0));
        }
    }

    /// Starts the preparation of the next index, whose writes hang.
    fn with_hanging_rewrite(seed: u64) -> Self {
        let options = StoreOptions {
            map_bytes: [0, 1 << 20][seed as usize % 2],
            index_rewrite_bytes: 1 << 30,
            tail_change_limit: 512,
            ..StoreOptions::new_tiny()
        };
        let mut fixture = Self::new(seed, options);
        fixture.driver.select_fault = hang_next_index_writes;
        while !fixture.driver.disk.list_files().contains(&NEXT_INDEX_FILE) {
            fixture.write_uniformly(512, 1, 2);
        }
        fixture
    }

    fn verify_after_restart(self) {
        let mut driver = self.driver.restart_randomly();
        assert!(!driver.recovery.replicas[0].header.is_suspect);
        driver.store.apply_through(REPLICA, Lsn(self.records.len() as u64));
        verify_content(&mut driver, REPLICA, &Content::from_records(&self.records));
    }
}

#[test]
fn merge_each_region_with_twice_the_deltas_of_the_average_one() {
    const REGION_COUNT: u64 = 512;
    let delta_limit = 8 * REGION_COUNT as usize;
    let options = StoreOptions {
        replica_delta_limit: delta_limit,
        total_delta_limit: delta_limit,
        index_rewrite_bytes: 1 << 30,
        ..StoreOptions::default()
    };
    let mut fixture = Fixture::new(1, StoreOptions { wal_bytes: 32 << 20, ..options });
    // With less data, the budget of dead space would start merges of all deltas.
    for region in 0..REGION_COUNT {
        let first_block = region * BLOCKS_PER_REGION;
        fixture.records.push(create_write(region + 1, first_block..first_block + 48));
        commit_record(&mut fixture.driver, &fixture.records[region as usize]);
    }
    fixture.write_uniformly(REGION_COUNT, 750, 0);
    let count_page_writes = |driver: &Driver| driver.count_traffic(|file| file == TABLE_FILE).written_bytes / PAGE_SIZE;
    let start_count = count_page_writes(&fixture.driver);
    fixture.write_uniformly(REGION_COUNT, 750, 0);
    // The limit holds 3.2 deltas per region, and whole passes would merge them at that number.
    let deltas_per_page = 6000.0 / (count_page_writes(&fixture.driver) - start_count) as f64;
    assert!(deltas_per_page > 5.5, "deltas_per_page={deltas_per_page}");
}

#[test]
fn merge_deltas_before_they_evict_the_directory() {
    const REGION_COUNT: u64 = 4096;
    // The directory takes 144 KiB, and the deltas could take as much.
    let options = StoreOptions { wal_bytes: 8 << 20, index_rewrite_bytes: 1 << 30, ..StoreOptions::default() };
    let mut fixture = Fixture::new(1, StoreOptions { map_bytes: 240 << 10, total_delta_limit: 3200, ..options });
    for first_region in (0..REGION_COUNT).step_by(64) {
        fixture.write_blocks((first_region..first_region + 64).map(|region| region * BLOCKS_PER_REGION));
        fixture.driver.run_for(SECOND / 4);
    }
    // Only a group with a frame is read after its eviction.
    let index_file = fixture.driver.disk.list_files().into_iter().find(|file| matches!(file, FileName::Index { .. }));
    assert!(fixture.driver.disk.flip_bit(index_file.unwrap(), 30, 0));
    fixture.driver.resolve_future(fixture.driver.store.scrub_metadata(REPLICA));
    fixture.write_uniformly(REGION_COUNT, 200, 8);
    let count_index_reads =
        |driver: &Driver| driver.count_traffic(|file| matches!(file, FileName::Index { .. })).read_bytes;
    let start_bytes = count_index_reads(&fixture.driver);
    fixture.write_uniformly(REGION_COUNT, 400, 8);
    assert_eq!(count_index_reads(&fixture.driver) - start_bytes, 0);
}

#[test]
fn continue_checkpoints_during_a_rewrite_and_keep_their_changes() {
    crate::check_seeds(12, |seed| {
        let mut fixture = Fixture::with_hanging_rewrite(seed);
        // These wrap the WAL, and reach a group that the new frames lack.
        fixture.write_uniformly(768, 12, 2);
        write_checkpoint(&mut fixture.driver);
        fixture.driver.select_fault = |_| Fault::None;
        let step_count = if seed < 2 { 200 } else { fixture.driver.rng.random_range(0..40) };
        (0..step_count).for_each(|_| fixture.driver.run_step(0.7));
        if seed < 2 {
            let files = fixture.driver.disk.list_files();
            assert!(!files.contains(&FileName::Index { replica_id: REPLICA, generation: 0 }), "files={files:?}");
            let (change_count, _) = fixture.driver.store.measure_tail_changes();
            assert!((96..512).contains(&change_count), "change_count={change_count}");
            verify_content(&mut fixture.driver, REPLICA, &Content::from_records(&fixture.records));
        }
        fixture.verify_after_restart();
    });
}

#[test]
fn repeat_a_pending_rewrite_when_the_scrub_requests_one() {
    crate::check_seeds(8, |seed| {
        let mut fixture = Fixture::with_hanging_rewrite(seed);
        fixture.write_uniformly(768, 4, 2);
        fixture.driver.run_for(SECOND);
        assert!(fixture.driver.disk.flip_bit(FileName::Index { replica_id: REPLICA, generation: 0 }, 30, 0));
        let scrub = fixture.driver.spawn_future(fixture.driver.store.scrub_metadata(REPLICA));
        fixture.driver.run_for(SECOND);
        fixture.driver.select_fault = |_| Fault::None;
        fixture.driver.wait_until(|_| scrub.borrow().is_some());
        fixture.verify_after_restart();
    });
}

#[test]
fn continue_checkpoints_during_the_rewrite_of_a_damaged_log() {
    crate::check_seeds(4, |seed| {
        let options = StoreOptions { index_rewrite_bytes: 1 << 30, ..StoreOptions::new_tiny() };
        let mut fixture = Fixture::new(seed, options);
        fixture.write_uniformly(512, 4, 2);
        write_checkpoint(&mut fixture.driver);
        assert!(fixture.driver.disk.flip_bit(FileName::Index { replica_id: REPLICA, generation: 0 }, 30, 0));
        fixture.driver.select_fault = hang_next_index_writes;
        let scrub = fixture.driver.spawn_future(fixture.driver.store.scrub_metadata(REPLICA));
        fixture.driver.wait_until(|driver| driver.disk.list_files().contains(&NEXT_INDEX_FILE));
        // These wrap the WAL.
        fixture.write_uniformly(768, 12, 2);
        write_checkpoint(&mut fixture.driver);
        assert!(scrub.borrow().is_none());
        fixture.driver.select_fault = |_| Fault::None;
        fixture.driver.wait_until(|_| *scrub.borrow() == Some(true));
        fixture.verify_after_restart();
    });
}

#[test]
fn discard_prepared_frames_when_a_damaged_group_is_replaced() {
    const LAST_INDEX_FILE: FileName = FileName::Index { replica_id: REPLICA, generation: 2 };
    let mut fixture = Fixture::with_hanging_rewrite(0);
    fixture.driver.select_fault = |operation| match operation {
        DiskOperation::Write { file: LAST_INDEX_FILE, .. } => Fault::Hang,
        _ => Fault::None,
    };
    while !fixture.driver.disk.list_files().contains(&LAST_INDEX_FILE) {
        fixture.write_uniformly(512, 1, 2);
    }
    fixture.driver.run_for(SECOND);
    assert!(fixture.driver.disk.flip_bit(NEXT_INDEX_FILE, 30, 0));
    let content = Content::from_records(&fixture.records);
    let blocks = get_region_blocks(0..256);
    assert!(fixture.driver.resolve_future(fixture.driver.store.read_allocation(REPLICA, blocks)).is_err());
    fixture.driver.select_fault = |_| Fault::None;
    for region in content.list_regions().into_iter().filter(|region| *region < 256) {
        let versions = content.read_versions(get_region_blocks(region..region + 1), ALL_STAMPS);
        fixture.driver.resolve_future(fixture.driver.store.merge_versions(REPLICA, versions)).unwrap();
    }
    write_checkpoint(&mut fixture.driver);
    fixture.verify_after_restart();
}

#[test]
fn keep_all_writes_when_the_disk_fills_during_a_rewrite() {
    crate::check_seeds(8, |seed| {
        let mut fixture = Fixture::with_hanging_rewrite(seed);
        fixture.write_uniformly(768, 4, 2);
        let Fixture { driver, records } = &mut fixture;
        driver.disk.set_capacity(driver.disk.get_used_bytes() + driver.rng.random_range(0..8) * BLOCK_BYTES);
        driver.select_fault = |_| Fault::None;
        let checkpoint = driver.spawn_future(driver.store.checkpoint(REPLICA));
        (0..driver.rng.random_range(0..200)).for_each(|_| driver.run_step(0.7));
        driver.disk.set_capacity(u64::MAX);
        if seed / 2 % 2 == 0 {
            driver.wait_until(|driver| checkpoint.borrow().is_some() && !has_first_index_file(driver));
            verify_content(driver, REPLICA, &Content::from_records(records));
        }
        fixture.verify_after_restart();
    });
}

#[test]
fn leave_no_file_of_a_replica_that_is_deleted_during_a_rewrite() {
    crate::check_seeds(8, |seed| {
        let Fixture { mut driver, .. } = Fixture::with_hanging_rewrite(seed);
        let ticket = driver.store.delete_replica(REPLICA);
        driver.wait_for_ticket(ticket);
        // The new replica must inherit nothing from the rewrite.
        create_complete_replica(&driver.store, REPLICA);
        let mut fixture = Fixture { driver, records: Vec::new() };
        fixture.write_blocks([3, 300 * BLOCKS_PER_REGION]);
        fixture.driver.select_fault = |_| Fault::None;
        let step_count = fixture.driver.rng.random_range(0..40);
        (0..step_count).for_each(|_| fixture.driver.run_step(0.7));
        if seed / 2 % 2 == 0 {
            fixture.driver.wait_until(|driver| !driver.disk.list_files().contains(&NEXT_INDEX_FILE));
        }
        fixture.verify_after_restart();
    });
}

/// The frames are prepared before these records, and enter the manifest after them.
#[test]
fn keep_trims_and_rollbacks_that_follow_the_capture_of_a_rewrite() {
    crate::check_seeds(8, |seed| {
        let mut fixture = Fixture::with_hanging_rewrite(seed);
        for _ in 0..40 {
            let lsn = fixture.records.len() as u64 + 1;
            fixture.records.push(generate_record(&mut fixture.driver.rng, lsn));
            commit_record(&mut fixture.driver, &fixture.records[lsn as usize - 1]);
        }
        fixture.driver.select_fault = |_| Fault::None;
        fixture.driver.wait_until(|driver| !has_first_index_file(driver));
        fixture.verify_after_restart();
    });
}

fn has_first_index_file(driver: &Driver) -> bool {
    driver.disk.list_files().contains(&FileName::Index { replica_id: REPLICA, generation: 0 })
}
