//! A rebuild restores the blocks of a lost table page in several merges.

use tervol_protocol::*;
use tervol_storage::*;

use crate::driver::{Driver, Fault};
use crate::model::*;
use crate::scenarios::*;

const CLONE: ReplicaId = ReplicaId(8);
const SNAPSHOT: SnapshotId = SnapshotId(1);

fn compute_digest(driver: &mut Driver, id: ReplicaId) -> Result<Digest, ReadError> {
    driver.resolve_future(driver.store.compute_digest(id, DigestScope::Barrier))
}

/// Returns a store with a damaged table page in the source, and an intact one with a tombstone in the clone. The replica
/// `learner_id` is incomplete. Also returns its content and its digest from before the damage.
fn start_with_lost_source_page(learner_id: ReplicaId) -> (Driver, Content, Digest) {
    let create_snapshot = |lsn, id| create_record(lsn, RecordBody::CreateSnapshot { id });
    let records = [
        create_write(1, 0..40),
        create_snapshot(2, SnapshotId(2)),
        create_write(3, 0..2),
        create_snapshot(4, SNAPSHOT),
    ];
    let mut driver = start_with_records(&records);
    driver.store.clone_replica(CLONE, create_header(0), REPLICA, SNAPSHOT.into(), Coverage::new_complete()).unwrap();
    let clone_records = [create_snapshot(5, SnapshotId(3)), create_trim(6, 0..1), create_write(7, 100..140)];
    for record in &clone_records {
        driver.wait_for_ticket(driver.store.append(CLONE, record.clone()));
        driver.store.apply_through(CLONE, record.position.lsn);
    }
    driver.run_for(8 * SECOND);
    let digest = compute_digest(&mut driver, learner_id).unwrap();
    damage_table(&mut driver);
    let driver = Driver::open_with_options(driver.cut_power(), 2, StoreOptions::default()).unwrap();
    let mut content = Content::from_records(&records);
    if learner_id == CLONE {
        content = content.clone_snapshot(SNAPSHOT.into()).unwrap().apply_records(&clone_records);
    }
    driver.store.reset_replica(learner_id, content.applied, content.state.clone(), Coverage::default());
    (driver, content, digest)
}

#[test]
fn prove_a_recopied_clone_whose_own_page_has_a_tombstone() {
    let (mut driver, content, expected_digest) = start_with_lost_source_page(CLONE);
    // Keeps the restoration marks in the deltas.
    driver.select_fault = |operation| match (operation, operation.get_file()) {
        (DiskOperation::Write { .. }, Some(FileName::Table { .. })) => Fault::Hang,
        _ => Fault::None,
    };
    for stamps in [Lsn(0)..=Lsn(5), Lsn(6)..=Lsn(7)] {
        assert_ne!(compute_digest(&mut driver, CLONE), Ok(expected_digest));
        driver.resolve_future(driver.store.merge_versions(CLONE, content.read_versions(0..256, stamps))).unwrap();
    }
    assert_eq!(compute_digest(&mut driver, CLONE), Ok(expected_digest));
}

#[test]
fn refuse_a_clone_read_through_a_partly_restored_source() {
    let (mut driver, content, expected_digest) = start_with_lost_source_page(REPLICA);
    let versions = content.read_versions(0..256, Lsn(0)..=Lsn(2));
    driver.resolve_future(driver.store.merge_versions(REPLICA, versions)).unwrap();
    // The second iteration follows a restart and a table merge.
    for _ in 0..2 {
        assert_ne!(compute_digest(&mut driver, REPLICA).unwrap(), expected_digest);
        let result = driver.resolve_future(driver.store.read_blocks(CLONE, 1..2));
        assert_eq!(result.err(), Some(ReadError::Damaged { blocks: 1..2 }));
        write_checkpoint(&mut driver);
        driver = restart_driver(driver);
        driver.run_for(8 * SECOND);
    }
}

/// A rebuild restores region 0 of the source, and a clone relies on its marks. After `prepare_repair`, the source restores
/// region 1 with marks that may lack the versions of the cloned snapshot.
fn read_a_clone_after_a_second_restoration(prepare_repair: impl FnOnce(&mut Driver, Content) -> Content) {
    let records = [
        create_write(1, 0..40),
        create_write(2, 256..296),
        create_record(3, RecordBody::CreateSnapshot { id: SNAPSHOT }),
        create_write(4, 256..296),
    ];
    let content = Content::from_records(&records);
    let mut driver = start_with_records(&records);
    // Without a clone, a table merge would drop the first marks.
    driver
        .store
        .clone_replica(ReplicaId(9), create_header(0), REPLICA, SNAPSHOT.into(), Coverage::new_complete())
        .unwrap();
    driver.run_for(8 * SECOND);
    let expected_data = read_blocks(&mut driver, 0..40).unwrap().data;
    damage_table(&mut driver);
    let mut driver = restart_driver(driver);
    driver.store.reset_replica(REPLICA, content.applied, content.state.clone(), Coverage::default());
    driver.resolve_future(driver.store.merge_versions(REPLICA, content.read_versions(0..256, ALL_STAMPS))).unwrap();
    driver.store.reset_replica(REPLICA, content.applied, content.state.clone(), Coverage::new_complete());
    write_checkpoint(&mut driver);
    driver.store.clone_replica(CLONE, create_header(0), REPLICA, SNAPSHOT.into(), Coverage::new_complete()).unwrap();
    assert!(driver.resolve_future(driver.store.read_blocks(CLONE, 0..40)).is_ok());

    let content = prepare_repair(&mut driver, content);
    driver.resolve_future(driver.store.merge_versions(REPLICA, content.read_versions(256..512, ALL_STAMPS))).unwrap();
    assert_that_clone_reads_only_first_region(driver, &expected_data);
}

fn assert_that_clone_reads_only_first_region(mut driver: Driver, expected_data: &[u8]) {
    // The second iteration follows a restart and a table merge.
    for _ in 0..2 {
        let result = driver.resolve_future(driver.store.read_blocks(CLONE, 0..40));
        assert_eq!(result.map(|payload| payload.data == expected_data), Ok(true));
        let result = driver.resolve_future(driver.store.read_blocks(CLONE, 256..257));
        assert_eq!(result.err(), Some(ReadError::Damaged { blocks: 256..257 }));
        write_checkpoint(&mut driver);
        driver = restart_driver(driver);
        driver.run_for(8 * SECOND);
    }
}

#[test]
fn keep_a_clone_readable_while_a_rebuild_restores_other_blocks_of_its_source() {
    read_a_clone_after_a_second_restoration(|driver, content| {
        driver.store.reset_replica(REPLICA, content.applied, content.state.clone(), Coverage::default());
        content
    });
}

#[test]
fn keep_a_clone_of_a_deleted_snapshot_readable_after_a_repair_of_other_blocks() {
    read_a_clone_after_a_second_restoration(|driver, content| {
        let deletion = create_record(5, RecordBody::DeleteSnapshot { id: SNAPSHOT.into() });
        driver.wait_for_ticket(driver.store.append(REPLICA, deletion.clone()));
        driver.store.apply_through(REPLICA, Lsn(5));
        content.apply_records(&[deletion])
    });
}

#[test]
fn keep_a_clone_readable_after_its_source_restores_over_130_000_separate_runs() {
    const REGION_COUNT: u64 = 1040;
    // The gaps keep a bitmap of the restored blocks from being compact.
    let first_blocks = (0..REGION_COUNT).map(|index| index.min(1) * 256 + index.saturating_sub(1) * 8 * 256);
    let mut records: Vec<_> =
        first_blocks.clone().zip(1..).map(|(block, lsn)| create_write(lsn, block..block + 40)).collect();
    records.push(create_record(REGION_COUNT + 1, RecordBody::CreateSnapshot { id: SNAPSHOT }));
    let content = Content::from_records(&records);
    let mut driver = start_with_records(&records);
    driver.run_for(8 * SECOND);
    let expected_data = read_blocks(&mut driver, 0..40).unwrap().data;
    damage_table(&mut driver);
    let mut driver = restart_driver(driver);
    driver.store.reset_replica(REPLICA, content.applied, content.state.clone(), Coverage::default());
    driver.resolve_future(driver.store.merge_versions(REPLICA, content.read_versions(0..256, ALL_STAMPS))).unwrap();
    driver.store.reset_replica(REPLICA, content.applied, content.state.clone(), Coverage::new_complete());
    write_checkpoint(&mut driver);
    driver.store.clone_replica(CLONE, create_header(0), REPLICA, SNAPSHOT.into(), Coverage::new_complete()).unwrap();

    driver.store.reset_replica(REPLICA, content.applied, content.state.clone(), Coverage::default());
    let create_run = |first_block| VersionRun { first_block, block_count: 1, stamp: Lsn(1), has_data: false };
    let runs = first_blocks.skip(1).flat_map(|block| (block..block + 256).step_by(2)).map(create_run).collect();
    let versions = BlockVersions { runs, ..BlockVersions::default() };
    driver.resolve_future(driver.store.merge_versions(REPLICA, versions)).unwrap();
    assert_that_clone_reads_only_first_region(driver, &expected_data);
}
