//! Sharing between siblings, pruning of sources, and flattening.

use std::sync::Arc;

use tervol_protocol::*;
use tervol_storage::*;

use crate::crash_property::verify_content;
use crate::driver::{Driver, Fault};
use crate::model::*;
use crate::scenarios::*;

const SNAPSHOT: SnapshotId = SnapshotId(1);

/// A replica and its expected content.
struct Volume {
    id: ReplicaId,
    content: Content,
}

impl Volume {
    /// Returns a volume whose snapshot has the first 20 blocks.
    fn start_source() -> (Driver, Self) {
        let records = [create_write(1, 0..20), create_record(2, RecordBody::CreateSnapshot { id: SNAPSHOT })];
        (start_with_records(&records), Self { id: REPLICA, content: Content::from_records(&records) })
    }

    fn commit_record(&mut self, driver: &mut Driver, create: impl FnOnce(u64) -> Arc<Record>) {
        let record = create(self.content.applied.lsn.0 + 1);
        driver.wait_for_ticket(driver.store.append(self.id, record.clone()));
        driver.store.apply_through(self.id, record.position.lsn);
        self.content = self.content.clone().apply_records(&[record]);
    }

    fn create_clone(&self, driver: &mut Driver, id: u64, snapshot_id: SnapshotRef) -> Self {
        let id = ReplicaId(id);
        let result = driver.store.clone_replica(id, create_header(0), self.id, snapshot_id, Coverage::new_complete());
        driver.wait_for_ticket(result.unwrap().0);
        Self { id, content: self.content.clone_snapshot(snapshot_id).unwrap() }
    }
}

/// Returns the number of data pages and of replicas with files once the store is idle. Then checks `volumes` after a
/// power loss.
fn measure_files(mut driver: Driver, volumes: &[&Volume]) -> (usize, usize) {
    driver.run_for(10 * SECOND);
    let replica_ids = driver.disk.list_files().into_iter().filter_map(|file| file.get_replica_id());
    let counts = (driver.count_data_pages(), std::collections::BTreeSet::from_iter(replica_ids).len());
    let mut driver = restart_driver(driver);
    volumes.iter().for_each(|volume| verify_content(&mut driver, volume.id, &volume.content));
    counts
}

#[test]
fn free_overwritten_generations_of_a_chain() {
    let (mut driver, mut volume) = Volume::start_source();
    for generation in 0..10 {
        let clone = volume.create_clone(&mut driver, 100 + generation, SNAPSHOT.into());
        driver.store.delete_replica(std::mem::replace(&mut volume, clone).id);
        volume.commit_record(&mut driver, |lsn| create_write(lsn, 0..17));
        volume.commit_record(&mut driver, |lsn| create_record(lsn, RecordBody::CreateSnapshot { id: SNAPSHOT }));
    }
    assert_eq!(measure_files(driver, &[&volume]), (20, 2));
}

#[test]
fn free_only_blocks_that_all_clones_have_overwritten() {
    let (mut driver, source) = Volume::start_source();
    let [mut first, mut second] = [100, 101].map(|id| source.create_clone(&mut driver, id, SNAPSHOT.into()));
    driver.store.delete_replica(source.id);
    first.commit_record(&mut driver, |lsn| create_write(lsn, 0..10));
    driver.run_for(4 * SECOND);
    second.commit_record(&mut driver, |lsn| create_trim(lsn, 6..12));
    second.commit_record(&mut driver, |lsn| create_record(lsn, RecordBody::CreateSnapshot { id: SnapshotId(2) }));
    second.commit_record(&mut driver, |lsn| create_trim(lsn, 0..6));
    assert_eq!(measure_files(driver, &[&first, &second]), (20 + 10 - 4, 3));
}

#[test]
fn share_the_image_of_a_sibling_after_the_source_is_deleted() {
    let (mut driver, source) = Volume::start_source();
    let mut first = source.create_clone(&mut driver, 100, SnapshotRef::CloneImage(SNAPSHOT));
    let learner = Volume { id: ReplicaId(101), content: first.content.clone() };
    driver.store.delete_replica(source.id);
    first.commit_record(&mut driver, |lsn| create_write(lsn, 0..5));
    driver.run_for(10 * SECOND);

    let Content { applied, state, .. } = learner.content.clone();
    driver.store.create_replica(learner.id, create_header(0), create_state(), Coverage::default());
    driver.store.reset_replica(learner.id, applied, state, Coverage::default());
    assert_eq!(driver.store.inherit_snapshot(first.id, SNAPSHOT), None);
    assert_eq!(driver.store.inherit_snapshot(learner.id, SnapshotId(2)), None);
    assert_eq!(driver.store.inherit_snapshot(learner.id, SNAPSHOT), Some(Lsn(2)));
    driver.store.set_coverage(learner.id, Coverage::new_complete());
    driver.store.delete_replica(first.id);
    assert_eq!(measure_files(driver, &[&learner]).0, 20);
}

#[test]
fn share_the_repairs_of_a_sibling() {
    let (mut driver, source) = Volume::start_source();
    let first = source.create_clone(&mut driver, 100, SnapshotRef::CloneImage(SNAPSHOT));
    driver.store.delete_replica(source.id);
    driver.run_for(10 * SECOND);
    let (file, offset) = driver.resolve_future(driver.store.locate_block(first.id, 3)).unwrap();
    assert!(driver.disk.flip_bit(file, offset, 0));
    let versions = first.content.read_versions(3..4, ALL_STAMPS);
    driver.resolve_future(driver.store.merge_versions(first.id, versions)).unwrap();

    let second = first.create_clone(&mut driver, 101, SnapshotRef::CloneImage(SNAPSHOT));
    driver.store.delete_replica(first.id);
    measure_files(driver, &[&second]);
}

#[test]
fn remove_the_source_of_a_flattened_clone_unless_a_descendant_reads_it() {
    for has_descendant in [false, true] {
        let (mut driver, source) = Volume::start_source();
        let mut clone = source.create_clone(&mut driver, 100, SNAPSHOT.into());
        clone.commit_record(&mut driver, |lsn| create_record(lsn, RecordBody::CreateSnapshot { id: SNAPSHOT }));
        let descendant = has_descendant.then(|| clone.create_clone(&mut driver, 101, SNAPSHOT.into()));
        clone.commit_record(&mut driver, |lsn| create_record(lsn, RecordBody::DeleteSnapshot { id: SNAPSHOT.into() }));
        clone.commit_record(&mut driver, |lsn| create_write(lsn, 0..3));
        driver.store.delete_replica(source.id);
        driver.resolve_future(driver.store.clone().flatten_replica(clone.id)).unwrap();
        assert!(!driver.store.has_inherited_blocks(clone.id));

        let volumes: Vec<_> = descendant.iter().chain([&clone]).collect();
        let (page_count, replica_count) = measure_files(driver, &volumes);
        assert_eq!((page_count, replica_count > 1), (if has_descendant { 23 } else { 20 }, has_descendant));
    }
}

#[test]
fn yield_between_the_sources_in_a_chain_of_clones() {
    const DEPTH: u64 = 30;
    let (mut driver, mut volume) = Volume::start_source();
    for generation in 1..=DEPTH {
        let mut clone = volume.create_clone(&mut driver, 100 + generation, SnapshotId(generation).into());
        driver.store.delete_replica(volume.id);
        clone.commit_record(&mut driver, |lsn| create_write(lsn, 20 + generation..21 + generation));
        let id = SnapshotId(generation + 1);
        clone.commit_record(&mut driver, |lsn| create_record(lsn, RecordBody::CreateSnapshot { id }));
        volume = clone;
    }
    driver.run_for(60 * SECOND);

    // Nothing has changed, so the passes read nothing, and only their own steps suspend them.
    driver.store.defer_background_steps();
    let mut step_count = 0;
    for _ in 0..200 {
        driver.run_step(1.0);
        step_count += u64::from(driver.store.start_background_step());
    }
    assert!(step_count >= DEPTH, "step_count={step_count}");
}

#[test]
fn find_the_gaps_of_a_source_on_a_compute_thread() {
    let (mut driver, mut source) = Volume::start_source();
    let clone = source.create_clone(&mut driver, 8, SNAPSHOT.into());
    source.commit_record(&mut driver, |lsn| create_write(lsn, 0..20));
    driver.run_for(10 * SECOND);
    driver.select_fault = |operation| match operation {
        DiskOperation::Compute(_) => Fault::Hang,
        _ => Fault::None,
    };
    // The partly filled chunk of this write makes the store look for gaps in the region.
    source.commit_record(&mut driver, |lsn| create_write(lsn, 0..20));
    driver.run_for(10 * SECOND);
    assert_eq!(driver.count_data_pages(), 60);
    driver.select_fault = |_| Fault::None;
    assert_eq!(measure_files(driver, &[&source, &clone]).0, 40);
}

#[test]
fn read_the_blocks_that_clones_share_once_and_only_for_their_version() {
    let options = StoreOptions { cache_bytes: 1 << 20, ..StoreOptions::new_tiny() };
    let (driver, source) = Volume::start_source();
    let mut driver = Driver::open_with_options(driver.kill_process(), 1, options).unwrap();
    driver.store.apply_through(REPLICA, source.content.applied.lsn);
    let mut clones = [100, 101, 102].map(|id| source.create_clone(&mut driver, id, SNAPSHOT.into()));
    clones[1].commit_record(&mut driver, |lsn| create_write(lsn, 5..7));
    clones[2].commit_record(&mut driver, |lsn| create_trim(lsn, 6..9));
    driver.run_for(10 * SECOND);
    // Returns the blocks that the disk has read in the files of the source.
    let mut verify_blocks = |clone: &Volume, blocks: std::ops::Range<u64>| {
        let count_blocks = |driver: &Driver| {
            driver.count_traffic(|file| matches!(file, FileName::Data { replica_id: REPLICA, .. })).read_bytes
                / BLOCK_SIZE
        };
        let start_count = count_blocks(&driver);
        let payload = driver.resolve_future(driver.store.read_blocks(clone.id, blocks.clone()));
        assert!(payload == Ok(clone.content.head.read_blocks(blocks)));
        count_blocks(&driver) - start_count
    };
    // This loads the table pages.
    clones.iter().for_each(|clone| _ = verify_blocks(clone, 30..31));
    assert_eq!(verify_blocks(&clones[0], 0..10), 10);
    assert_eq!(verify_blocks(&clones[1], 4..12), 2);
    assert_eq!(verify_blocks(&clones[2], 0..12), 0);
    assert_eq!(verify_blocks(&clones[0], 11..12), 0);

    // The cache hides no damage from the scrub, and takes no damaged block.
    for block in [0, 15] {
        let (file, offset) = locate_block(&mut driver, block);
        assert!(driver.disk.flip_bit(file, offset, 0));
    }
    let scrub = driver.store.scrub_blocks(clones[0].id, 0..10, 256);
    assert_eq!(driver.resolve_future(scrub), Err(ReadError::Damaged { blocks: 0..1 }));
    for clone in &clones {
        let read = driver.store.read_blocks(clone.id, 15..16);
        assert_eq!(driver.resolve_future(read).err(), Some(ReadError::Damaged { blocks: 15..16 }));
    }
}

#[test]
fn serve_no_shared_block_from_an_earlier_version_at_the_same_address() {
    let options = StoreOptions { cache_bytes: 1 << 20, ..StoreOptions::new_tiny() };
    let mut driver = Driver::open_with_options(MemoryDisk::default(), 1, options).unwrap();
    create_complete_replica(&driver.store, REPLICA);
    let mut source = Volume { id: REPLICA, content: Content::from_records(&[]) };
    let mut locations = std::collections::BTreeSet::new();
    for generation in 0..6 {
        let id = SnapshotId(generation);
        source.commit_record(&mut driver, |lsn| create_write(lsn, 0..20));
        source.commit_record(&mut driver, |lsn| create_record(lsn, RecordBody::CreateSnapshot { id }));
        let clones = [100, 101].map(|first_id| source.create_clone(&mut driver, first_id + 2 * generation, id.into()));
        driver.run_for(SECOND);
        locations.insert(locate_block(&mut driver, 0));
        // The first read loads the table page, and the second fills the cache.
        for clone in clones.iter().cycle().take(4) {
            let payload = driver.resolve_future(driver.store.read_blocks(clone.id, 0..20));
            assert!(payload == Ok(clone.content.head.read_blocks(0..20)), "generation={generation}");
        }
        clones.iter().for_each(|clone| _ = driver.store.delete_replica(clone.id));
        source.commit_record(&mut driver, |lsn| create_record(lsn, RecordBody::DeleteSnapshot { id: id.into() }));
        driver.run_for(10 * SECOND);
    }
    assert!(locations.len() < 6, "no address was reused: locations={locations:?}");
}
