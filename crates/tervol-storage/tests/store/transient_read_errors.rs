//! A merge during read errors discards no version that it does not replace.

use std::ops::Range;

use rand::Rng;
use tervol_protocol::*;
use tervol_storage::*;

use crate::crash_property::verify_content;
use crate::driver::{Driver, Fault};
use crate::model::*;
use crate::scenarios::*;

const CLONE: ReplicaId = ReplicaId(8);
const SNAPSHOT: SnapshotId = SnapshotId(1);

fn fail_metadata_reads(operation: &DiskOperation) -> Fault {
    match operation {
        DiskOperation::Read { file: FileName::Index { .. } | FileName::Table { .. }, .. } => Fault::Fail,
        _ => Fault::None,
    }
}

thread_local! {
    static UNREADABLE_FILE: std::cell::Cell<Option<FileName>> = const { std::cell::Cell::new(None) };
}

fn fail_reads_of_one_file(operation: &DiskOperation) -> Fault {
    if operation.get_file() == UNREADABLE_FILE.get() { fail_metadata_reads(operation) } else { Fault::None }
}

/// A replica with its expected content.
struct Fixture {
    driver: Driver,
    content: Content,
}

impl Fixture {
    fn new(seed: u64) -> Self {
        Self::with_postponed_limit(seed, StoreOptions::new_tiny().postponed_change_limit)
    }

    /// The store caches no frame and no table page.
    fn with_postponed_limit(seed: u64, postponed_change_limit: usize) -> Self {
        let options = StoreOptions {
            postponed_change_limit,
            map_bytes: 0,
            cache_bytes: 0,
            tail_change_limit: [16, 256][seed as usize % 2],
            replica_delta_limit: [0, 32, 400][seed as usize % 3],
            total_delta_limit: 400,
            max_scanned_region_count: 0,
            ..StoreOptions::new_tiny()
        };
        let mut driver = Driver::open_with_options(MemoryDisk::default(), seed, options).unwrap();
        driver.wait_for_ticket(create_complete_replica(&driver.store, REPLICA));
        Self { driver, content: Content::from_records(&[]) }
    }

    fn commit_body(&mut self, body: RecordBody) {
        let record = create_record(self.content.applied.lsn.0 + 1, body);
        commit_record(&mut self.driver, &record);
        self.content = std::mem::take(&mut self.content).apply_records(&[record]);
    }

    fn write_blocks(&mut self, blocks: Range<u64>) {
        self.commit_body(create_write(self.content.applied.lsn.0 + 1, blocks).body.clone());
    }

    fn clone_snapshot(&mut self, clone_id: ReplicaId, id: SnapshotId) -> Option<Content> {
        let content = self.content.clone_snapshot(id.into())?;
        let result =
            self.driver.store.clone_replica(clone_id, create_header(0), REPLICA, id.into(), Coverage::new_complete());
        self.driver.wait_for_ticket(result.unwrap().0);
        Some(content)
    }

    fn repair_blocks(&mut self, blocks: Range<u64>) {
        let merge = self.driver.store.merge_versions(REPLICA, self.content.read_versions(blocks, ALL_STAMPS));
        self.driver.resolve_future(merge).unwrap();
    }

    /// Runs the background work with the present faults, and then sets `select_fault`.
    fn change_faults(&mut self, select_fault: fn(&DiskOperation) -> Fault) {
        self.driver.run_for(8 * SECOND);
        self.driver.select_fault = select_fault;
    }

    fn end_read_errors(&mut self) {
        self.change_faults(|_| Fault::None);
        self.driver.run_for(16 * SECOND);
    }

    fn find_index_file(&self) -> Option<FileName> {
        self.driver.disk.list_files().into_iter().rfind(|file| matches!(file, FileName::Index { .. }))
    }

    fn list_index_files(&self) -> Vec<FileName> {
        let is_index = |file: &FileName| matches!(file, FileName::Index { replica_id: REPLICA, .. });
        self.driver.disk.list_files().into_iter().filter(is_index).collect()
    }

    fn set_member_count(&mut self, id: ReplicaId, member_count: u64) {
        let member_ids = (0..member_count).map(|index| ReplicaId(id.0 + 100 * index)).collect();
        let membership = Some(Box::new(StoredMembership { member_ids, ..StoredMembership::default() }));
        let ticket = self.driver.store.write_header(id, ReplicaHeader { membership, ..create_header(0) });
        self.driver.wait_for_ticket(ticket);
    }

    fn start_session(&self, watermark: Lsn) {
        let watermarks = vec![Watermark { end_region: END_REGION, lsn: watermark }];
        let coverage = Coverage { verified_watermarks: watermarks, ..Coverage::default() };
        self.driver.store.reset_replica(REPLICA, self.content.applied, self.content.state.clone(), coverage);
    }
}

/// The repair of region 0 has replaced the unreadable frame of 12 regions, and the scrub has requested a rewrite.
fn start_with_replaced_frame() -> Fixture {
    let mut fixture = Fixture::new(0);
    (0..12).for_each(|region| fixture.write_blocks(region * 256..region * 256 + 20));
    fixture.change_faults(fail_metadata_reads);
    fixture.repair_blocks(0..256);
    fixture.driver.resolve_future(fixture.driver.store.scrub_metadata(REPLICA));
    assert_eq!(read_blocks(&mut fixture.driver, 256..257), Err(ReadError::Damaged { blocks: 256..257 }));
    fixture
}

#[test]
fn recover_the_unrepaired_regions_of_a_replaced_frame() {
    for is_restarted in [false, true] {
        let mut fixture = start_with_replaced_frame();
        if is_restarted {
            fixture.driver = fixture.driver.restart_randomly();
        }
        fixture.end_read_errors();
        verify_content(&mut fixture.driver, REPLICA, &fixture.content);
    }
}

#[test]
fn make_the_recovered_frame_of_a_source_durable_with_the_checkpoint_of_its_clone() {
    let mut fixture = start_with_replaced_frame();
    fixture.commit_body(RecordBody::CreateSnapshot { id: SNAPSHOT });
    let clone_content = fixture.clone_snapshot(CLONE, SNAPSHOT).unwrap();
    fixture.change_faults(|_| Fault::None);
    let mut driver = fixture.driver;
    let deadline = driver.now + 16 * SECOND;
    while driver.resolve_future(driver.store.read_versions(CLONE, 256..276, ALL_STAMPS)).is_err() {
        assert!(driver.now < deadline, "the source has not recovered its frame");
    }
    driver.resolve_future(driver.store.checkpoint(CLONE));
    // The read captures its view before the restarted store retries the frame.
    let mut driver = restart_driver(driver);
    let payload = driver.resolve_future(driver.store.read_blocks(CLONE, 256..276)).unwrap();
    assert!(payload == clone_content.head.read_blocks(256..276));
}

#[test]
fn rewrite_the_index_after_ten_minutes_and_keep_its_replaced_frame() {
    let mut fixture = start_with_replaced_frame();
    let index_file = fixture.find_index_file();
    fixture.driver.run_for(590 * SECOND);
    assert_eq!(fixture.find_index_file(), index_file);
    fixture.driver.run_for(40 * SECOND);
    assert_ne!(fixture.find_index_file(), index_file);
    fixture.end_read_errors();
    verify_content(&mut fixture.driver, REPLICA, &fixture.content);
}

#[test]
fn keep_a_replaced_frame_whatever_the_member_count() {
    for (member_count, is_restarted) in [(1, false), (1, true), (2, false), (3, false), (3, true)] {
        let mut fixture = start_with_replaced_frame();
        fixture.set_member_count(REPLICA, member_count);
        if is_restarted {
            fixture.driver = fixture.driver.restart_randomly();
            fixture.driver.select_fault = fail_metadata_reads;
            fixture.driver.resolve_future(fixture.driver.store.scrub_metadata(REPLICA));
        }
        fixture.driver.run_for(700 * SECOND);
        fixture.end_read_errors();
        verify_content(&mut fixture.driver, REPLICA, &fixture.content);
    }
}

#[test]
fn keep_a_replaced_frame_while_writes_force_the_rewrite_of_another_index() {
    const IDLE: ReplicaId = ReplicaId(9);
    let mut fixture = Fixture::new(0);
    create_complete_replica(&fixture.driver.store, IDLE);
    for region in 0..12 {
        let blocks = region * 256..region * 256 + 20;
        let ticket = fixture.driver.store.append(IDLE, create_write(region + 1, blocks.clone()));
        fixture.driver.wait_for_ticket(ticket);
        fixture.driver.store.apply_through(IDLE, Lsn(region + 1));
        fixture.write_blocks(blocks);
    }
    let idle_content = fixture.content.clone();
    fixture.change_faults(fail_metadata_reads);
    for id in [IDLE, REPLICA] {
        let merge = fixture.driver.store.merge_versions(id, idle_content.read_versions(0..256, ALL_STAMPS));
        fixture.driver.resolve_future(merge).unwrap();
        fixture.driver.resolve_future(fixture.driver.store.scrub_metadata(id));
    }
    (0..7200).for_each(|_| fixture.write_blocks(0..20));
    fixture.end_read_errors();
    verify_content(&mut fixture.driver, IDLE, &idle_content);
}

#[test]
fn rewrite_the_index_once_writes_wait_for_a_replaced_frame() {
    let mut fixture = start_with_replaced_frame();
    let (index_file, start_time) = (fixture.find_index_file(), fixture.driver.now);
    (0..7200).for_each(|_| fixture.write_blocks(0..20));
    assert!(fixture.driver.now - start_time < 500 * SECOND);
    assert_ne!(fixture.find_index_file(), index_file);
}

/// Only the clone reads the first half of the chunk of region 0, whose table page was unreadable at its repair. Also returns
/// the content of the clone.
fn start_with_repaired_source() -> (Fixture, Content) {
    let mut fixture = Fixture::new(3);
    fixture.write_blocks(0..40);
    fixture.commit_body(RecordBody::CreateSnapshot { id: SNAPSHOT });
    let clone_content = fixture.clone_snapshot(CLONE, SNAPSHOT).unwrap();
    fixture.commit_body(RecordBody::DeleteSnapshot { id: SNAPSHOT.into() });
    fixture.write_blocks(0..20);
    fixture.change_faults(fail_metadata_reads);
    fixture.repair_blocks(0..256);
    (fixture, clone_content)
}

#[test]
fn keep_an_unreadable_table_page_for_the_clone_of_a_deleted_snapshot() {
    let (mut fixture, clone_content) = start_with_repaired_source();
    fixture.end_read_errors();
    verify_content(&mut fixture.driver, CLONE, &clone_content);
    verify_content(&mut fixture.driver, REPLICA, &fixture.content);
}

#[test]
fn read_later_clone_after_repair_of_blocks_that_have_outlasted_a_lost_page() {
    const LATER_CLONE: ReplicaId = ReplicaId(9);
    let mut fixture = Fixture::new(3);
    fixture.write_blocks(0..40);
    fixture.change_faults(|operation| match operation {
        DiskOperation::Read { file: TABLE_FILE, .. } => Fault::Fail,
        _ => Fault::None,
    });
    // These blocks need no restoration mark, because their logged versions are newer than the page.
    fixture.write_blocks(0..4);
    fixture.commit_body(RecordBody::CreateSnapshot { id: SNAPSHOT });
    fixture.write_blocks(0..4);
    fixture.commit_body(RecordBody::CreateSnapshot { id: SnapshotId(2) });
    fixture.clone_snapshot(CLONE, SnapshotId(2)).unwrap();
    fixture.repair_blocks(0..256);
    fixture.end_read_errors();
    fixture.repair_blocks(0..4);
    fixture.end_read_errors();
    let clone_content = fixture.clone_snapshot(LATER_CLONE, SNAPSHOT).unwrap();
    verify_content(&mut fixture.driver, LATER_CLONE, &clone_content);
}

#[test]
fn keep_an_unreadable_table_page_without_a_timeout() {
    let (mut fixture, clone_content) = start_with_repaired_source();
    fixture.set_member_count(REPLICA, 3);
    fixture.set_member_count(CLONE, 3);
    fixture.driver.run_for(1300 * SECOND);
    fixture.end_read_errors();
    verify_content(&mut fixture.driver, CLONE, &clone_content);
}

#[test]
fn keep_the_unreadable_metadata_of_a_degraded_clone_despite_writes_to_its_origin() {
    let (mut fixture, clone_content) = start_with_repaired_source();
    fixture.set_member_count(CLONE, 1);
    (0..7200).for_each(|_| fixture.write_blocks(0..20));
    fixture.end_read_errors();
    verify_content(&mut fixture.driver, CLONE, &clone_content);
}

/// The origin's trims and writes have added over 4,096 dead deltas to the region of a table page that its clone needs. Also returns the
/// content of the clone.
fn start_with_dead_deltas() -> (Fixture, Content) {
    let mut fixture = Fixture::new(3);
    fixture.write_blocks(0..40);
    fixture.commit_body(RecordBody::CreateSnapshot { id: SNAPSHOT });
    let clone_content = fixture.clone_snapshot(CLONE, SNAPSHOT).unwrap();
    fixture.set_member_count(CLONE, 3);
    fixture.commit_body(RecordBody::DeleteSnapshot { id: SNAPSHOT.into() });
    fixture.write_blocks(0..20);
    fixture.change_faults(|operation| match operation {
        DiskOperation::Read { file: TABLE_FILE, .. } => Fault::Fail,
        _ => Fault::None,
    });
    fixture.repair_blocks(0..256);
    assert!(!fixture.driver.store.is_blocked_by_damage(REPLICA));
    for _ in 0..110 {
        fixture.commit_body(RecordBody::Trim { blocks: (0..40).map(|index| 2 * index..2 * index + 1).collect() });
        fixture.write_blocks(0..20);
    }
    fixture.driver.run_for(SECOND);
    (fixture, clone_content)
}

#[test]
fn refuse_writes_instead_of_discarding_the_table_page_of_a_member() {
    let (mut fixture, clone_content) = start_with_dead_deltas();
    let was_blocked = fixture.driver.store.is_blocked_by_damage(REPLICA);
    fixture.end_read_errors();
    verify_content(&mut fixture.driver, CLONE, &clone_content);
    verify_content(&mut fixture.driver, REPLICA, &fixture.content);
    assert!(was_blocked && !fixture.driver.store.is_blocked_by_damage(REPLICA));
}

#[test]
fn refuse_writes_instead_of_discarding_the_table_page_of_a_former_member() {
    let (mut fixture, clone_content) = start_with_dead_deltas();
    let member_ids = vec![ReplicaId(100), ReplicaId(200)];
    let membership = Some(Box::new(StoredMembership { member_ids, ..StoredMembership::default() }));
    fixture.driver.store.write_header(CLONE, ReplicaHeader { membership, ..create_header(0) });
    fixture.driver.run_for(8 * SECOND);
    let was_blocked = fixture.driver.store.is_blocked_by_damage(REPLICA);
    fixture.end_read_errors();
    verify_content(&mut fixture.driver, CLONE, &clone_content);
    verify_content(&mut fixture.driver, REPLICA, &fixture.content);
    assert!(was_blocked && !fixture.driver.store.is_blocked_by_damage(REPLICA));
}

#[test]
fn accept_writes_of_other_volumes_while_a_clone_needs_an_unreadable_table_page() {
    let (fixture, _) = start_with_dead_deltas();
    let store = &fixture.driver.store;
    assert!(store.is_blocked_by_damage(REPLICA) && !store.is_blocked_by_damage(CLONE));
    assert!(!store.get_status().is_disk_full);
}

#[test]
fn accept_writes_once_the_clone_that_needs_an_unreadable_table_page_is_deleted() {
    let (mut fixture, _) = start_with_dead_deltas();
    fixture.driver.store.delete_replica(CLONE);
    fixture.driver.run_for(8 * SECOND);
    assert!(!fixture.driver.store.is_blocked_by_damage(REPLICA));
    fixture.end_read_errors();
    verify_content(&mut fixture.driver, REPLICA, &fixture.content);
}

#[test]
fn replace_an_unreadable_table_page_after_the_requested_repair_of_its_clone() {
    let (mut fixture, clone_content) = start_with_dead_deltas();
    let driver = &mut fixture.driver;
    assert!(driver.store.is_blocked_by_damage(REPLICA));
    assert_eq!(Vec::from_iter(driver.store.take_repair_requests()), [(create_header(0).volume_id, 0)]);
    driver.resolve_future(driver.store.merge_versions(CLONE, clone_content.read_versions(0..256, ALL_STAMPS))).unwrap();
    driver.run_for(16 * SECOND);
    assert!(!driver.store.is_blocked_by_damage(REPLICA));
    let mut driver = fixture.driver.restart_randomly();
    verify_content(&mut driver, CLONE, &clone_content);
}

/// The peer lacks only the last write. With an odd seed, the store has restarted since it has written the frame.
#[test]
fn restore_a_damaged_frame_from_a_peer_that_is_behind() {
    crate::check_seeds(2, |seed| {
        let mut fixture = Fixture::new(6 * seed);
        (0..20).for_each(|region| fixture.write_blocks(region * 256..region * 256 + 4));
        fixture.driver.run_for(8 * SECOND);
        let (peer_content, file) = (fixture.content.clone(), fixture.find_index_file().unwrap());
        if seed % 2 == 1 {
            fixture.driver = fixture.driver.restart_randomly();
            fixture.driver.run_for(SECOND);
        }
        assert!(fixture.driver.disk.flip_bit(file, 30, 0));
        fixture.write_blocks(2..3);
        assert!(matches!(read_blocks(&mut fixture.driver, 0..4), Err(ReadError::Damaged { .. })));

        for region in 0..20 {
            let versions = peer_content.read_versions(get_region_blocks(region..region + 1), ALL_STAMPS);
            let restoration = fixture.driver.store.restore_versions(REPLICA, versions, Some(peer_content.applied.lsn));
            fixture.driver.resolve_future(restoration).unwrap();
        }
        assert!(read_blocks(&mut fixture.driver, 0..4).unwrap() == fixture.content.head.read_blocks(0..4));
        verify_content(&mut fixture.driver, REPLICA, &fixture.content);
    });
}

/// Each of three earlier index files has a replaced frame of group 0, with the only reference to some blocks.
fn start_with_referenced_frames() -> Fixture {
    let mut fixture = Fixture::with_postponed_limit(0, 0);
    fixture.set_member_count(REPLICA, 2);
    (0..3).for_each(|region| fixture.write_blocks(region * 256..region * 256 + 20));
    fixture.change_faults(fail_metadata_reads);
    for block in 0..256 {
        fixture.write_blocks(block..block + 2);
        fixture.driver.run_for(SECOND / 4);
        if fixture.list_index_files().len() > 3 {
            return fixture;
        }
    }
    panic!("too few index files are kept: {:?}", fixture.list_index_files());
}

#[test]
fn recover_replaced_frames_from_earlier_index_files() {
    for is_restarted in [false, true] {
        let mut fixture = start_with_referenced_frames();
        fixture.driver.run_for(700 * SECOND);
        if is_restarted {
            fixture.driver = fixture.driver.restart_randomly();
        }
        fixture.end_read_errors();
        verify_content(&mut fixture.driver, REPLICA, &fixture.content);
        assert_eq!(fixture.list_index_files().len(), 1);
    }
}

#[test]
fn remove_earlier_index_files_only_after_the_repair_of_their_regions() {
    let mut fixture = start_with_referenced_frames();
    let old_file = fixture.list_index_files()[0];
    fixture.set_member_count(REPLICA, 3);
    fixture.driver.run_for(700 * SECOND);
    (0..8).for_each(|_| fixture.write_blocks(0..20));
    fixture.driver.run_for(8 * SECOND);
    assert!(fixture.list_index_files().contains(&old_file));

    UNREADABLE_FILE.set(Some(old_file));
    fixture.change_faults(fail_reads_of_one_file);
    fixture.driver.run_for(60 * SECOND);
    assert!(fixture.list_index_files().contains(&old_file));
    (0..3).for_each(|region| fixture.repair_blocks(get_region_blocks(region..region + 1)));
    fixture.driver.run_for(30 * SECOND);
    assert!(!fixture.list_index_files().contains(&old_file));
    verify_content(&mut fixture.driver, REPLICA, &fixture.content);
}

#[test]
fn keep_the_versions_below_the_watermark_lost_after_a_base_chunk() {
    let mut fixture = Fixture::new(3);
    fixture.write_blocks(0..40);
    fixture.commit_body(RecordBody::CreateSnapshot { id: SNAPSHOT });
    fixture.change_faults(fail_metadata_reads);
    fixture.content = fixture.content.apply_records(&[create_write(3, 0..4)]);
    fixture.start_session(Lsn(2));
    let versions = fixture.content.read_versions(0..256, Lsn(3)..=Lsn(3));
    fixture.driver.resolve_future(fixture.driver.store.merge_base_chunks(REPLICA, vec![versions])).unwrap();
    let result = fixture.driver.resolve_future(fixture.driver.store.read_versions(REPLICA, 0..4, ALL_STAMPS));
    assert_eq!(result.map(|versions| versions.runs), Err(ReadError::Damaged { blocks: 0..4 }));
    fixture.end_read_errors();
    verify_content(&mut fixture.driver, REPLICA, &fixture.content);
}

/// The repeated chunk is older than the versions in the unreadable table page.
#[test]
fn ignore_a_base_chunk_that_is_merged_after_the_proof() {
    let mut fixture = Fixture::new(3);
    fixture.content = Content::from_records(&[create_write(1, 0..4)]);
    fixture.start_session(Lsn(0));
    let versions = fixture.content.read_versions(0..256, ALL_STAMPS);
    fixture.driver.resolve_future(fixture.driver.store.merge_base_chunks(REPLICA, vec![versions.clone()])).unwrap();
    fixture.write_blocks(0..40);
    fixture.change_faults(|_| Fault::None);
    fixture.driver.resolve_future(fixture.driver.store.compute_digest(REPLICA, DigestScope::Barrier)).unwrap();

    fixture.change_faults(fail_metadata_reads);
    let merge = fixture.driver.store.merge_base_chunks(REPLICA, vec![versions]);
    fixture.driver.store.set_coverage(REPLICA, Coverage::new_complete());
    fixture.driver.resolve_future(merge).unwrap();
    fixture.end_read_errors();
    verify_content(&mut fixture.driver, REPLICA, &fixture.content);
}

#[test]
fn lose_nothing_to_repairs_and_crashes_during_transient_read_errors() {
    crate::check_seeds(60, |seed| check_repairs_and_crashes(Fixture::new(seed)));
}

#[test]
fn lose_nothing_to_forced_rewrites_during_transient_read_errors() {
    crate::check_seeds(60, |seed| check_repairs_and_crashes(Fixture::with_postponed_limit(seed, 0)));
}

fn check_repairs_and_crashes(mut fixture: Fixture) {
    let mut clones = Vec::new();
    for clone_id in (CLONE.0..).take(4).map(ReplicaId) {
        for step in 0..160 {
            let rng = &mut fixture.driver.rng;
            let (blocks, snapshot_id) = (generate_range(rng, 16), SnapshotId(rng.random_range(0..SNAPSHOT_ID_COUNT)));
            let region_blocks = get_region_blocks(blocks.start / 256..blocks.start / 256 + 1);
            let has_errors = step >= 60 && rng.random_bool(0.95);
            fixture.driver.select_fault = if has_errors { fail_metadata_reads } else { |_| Fault::None };
            match rng.random_range(0..40) {
                0 => {
                    fixture.driver = fixture.driver.restart_randomly();
                    fixture.driver.store.apply_through(REPLICA, fixture.content.applied.lsn);
                }
                1 => write_checkpoint(&mut fixture.driver),
                2 => fixture.driver.run_for(SECOND),
                3 => drop(fixture.driver.spawn_future(fixture.driver.store.scrub_metadata(REPLICA))),
                4..6 if clones.iter().all(|(id, _)| *id != clone_id) => {
                    clones.extend(fixture.clone_snapshot(clone_id, snapshot_id).map(|content| (clone_id, content)));
                }
                6..8 => fixture.repair_blocks(region_blocks),
                8..11 => fixture.repair_blocks(blocks.start..blocks.end.min(region_blocks.end)),
                11..16 => {
                    let replicas = clones.iter().map(|(id, content)| (*id, content));
                    for (id, content) in replicas.chain([(REPLICA, &fixture.content)]) {
                        let read = fixture.driver.store.read_blocks(id, blocks.clone());
                        let expected = content.head.read_blocks(blocks.clone());
                        assert!(fixture.driver.resolve_future(read).ok().is_none_or(|payload| payload == expected));
                    }
                }
                _ => {
                    let record = generate_record(rng, fixture.content.applied.lsn.0 + 1);
                    fixture.commit_body(record.body.clone());
                }
            }
        }
        fixture.end_read_errors();
        verify_content(&mut fixture.driver, REPLICA, &fixture.content);
        clones.iter().for_each(|(id, content)| verify_content(&mut fixture.driver, *id, content));
    }
}
