//! Snapshots and clones: their cost, their limits, and damage to what they share.

use std::sync::Arc;
use std::time::Duration;

use tervol_protocol::*;
use tervol_storage::*;

use crate::crash_property::verify_content;
use crate::driver::{Driver, Fault};
use crate::model::*;
use crate::scenarios::*;

const CLONE: ReplicaId = ReplicaId(8);
const SNAPSHOT: SnapshotId = SnapshotId(1);

fn create_snapshot(lsn: u64, id: u64) -> Arc<Record> {
    create_record(lsn, RecordBody::CreateSnapshot { id: SnapshotId(id) })
}

fn delete_snapshot(lsn: u64, id: u64) -> Arc<Record> {
    create_record(lsn, RecordBody::DeleteSnapshot { id: SnapshotId(id).into() })
}

fn create_clone(driver: &mut Driver, id: ReplicaId) {
    let (ticket, ..) =
        driver.store.clone_replica(id, create_header(0), REPLICA, SNAPSHOT.into(), Coverage::new_complete()).unwrap();
    driver.wait_for_ticket(ticket);
}

#[test]
fn keep_250_snapshots_and_ignore_more() {
    let create_pair = |id| [create_write(2 * id + 1, id % 2..2), create_snapshot(2 * id + 2, id)];
    let records: Vec<_> = (0..251).flat_map(create_pair).collect();
    let mut driver = restart_driver(start_with_records(&records));
    driver.store.apply_through(REPLICA, Lsn(502));
    let mut content = Content::from_records(&records);
    content.snapshots.remove(&SnapshotId(250).into());
    verify_content(&mut driver, REPLICA, &content);
    let result = driver.resolve_future(driver.store.read_blocks_at(REPLICA, Some(SnapshotId(250).into()), 0..1));
    assert_eq!(result, Err(ReadError::UnknownSnapshot { snapshot_id: SnapshotId(250) }));

    for (max_count, end_block) in [(1, 1), (376, 1), (377, 256)] {
        let prefix = driver.resolve_future(driver.store.read_version_prefix(REPLICA, 0..256, ALL_STAMPS, max_count));
        assert!(prefix == Ok((content.read_versions(0..end_block, ALL_STAMPS), end_block)), "max_count={max_count}");
    }
}

#[test]
fn copy_nothing_for_snapshots_and_clones_and_free_what_only_they_held() {
    let records = [create_write(1, 0..20), create_snapshot(2, 1), create_write(3, 0..2), create_write(4, 5..15)];
    let mut driver = start_with_records(&records);
    (8..108).for_each(|id| create_clone(&mut driver, ReplicaId(id)));
    commit_record(&mut driver, &delete_snapshot(5, 1));
    driver.run_for(4 * SECOND);
    assert_eq!((driver.count_data_pages(), driver.store.get_used_bytes(REPLICA)), (32, 32 * BLOCK_BYTES));

    driver.store.delete_replica(REPLICA);
    driver.run_for(4 * SECOND);
    let mut driver = restart_driver(driver);
    assert_eq!((driver.count_data_pages(), driver.recovery.replicas.len()), (20, 100));
    verify_content(&mut driver, CLONE, &Content::from_records(&records).clone_snapshot(SNAPSHOT.into()).unwrap());

    for id in 8..108 {
        driver.store.delete_replica(ReplicaId(id));
    }
    driver.run_for(4 * SECOND);
    assert!(driver.disk.list_files().iter().all(|file| file.get_replica_id().is_none()));
}

#[test]
fn read_only_the_table_pages_of_changed_regions() {
    let mut records: Vec<_> = (1..200).map(|lsn| create_write(lsn, lsn * 256..lsn * 256 + 1)).collect();
    records.extend([create_snapshot(200, 1), create_trim(201, 512..514), create_snapshot(202, 2)]);
    records.extend((203..300).map(|lsn| create_write(lsn, lsn * 128..lsn * 128 + 1)));
    let mut driver = start_with_records(&records);
    driver.run_for(4 * SECOND);
    let (mut driver, queue) = (restart_driver(driver), DiskQueue::new());
    let open = Store::open(queue.clone(), StoreOptions::new_tiny(), DiskId(0), BootId(0));
    let (store, _) = driver.disk.run_until(&queue, open).unwrap();

    // Loads the group of all these regions, but no table page, because region 0 is unwritten.
    driver.disk.run_until(&queue, store.read_blocks(REPLICA, 0..1)).unwrap();
    let mut read = Box::pin(store.read_changes(REPLICA, SNAPSHOT.into(), Some(SnapshotId(2).into()), 0..1 << 32));
    assert!(futures::FutureExt::now_or_never(&mut read).is_none());
    let request = queue.poll_request().unwrap();
    assert_eq!((request.operation.get_transfer_bytes(), queue.poll_request().is_none()), (PAGE_SIZE, true));
    queue.complete(driver.disk.execute(request));
    let runs = futures::FutureExt::now_or_never(read).unwrap().unwrap();
    let runs: Vec<_> = runs.iter().map(|run| (run.block_count, run.has_data)).collect();
    assert_eq!(runs, [(512, false), (2, true), ((1 << 32) - 514, false)]);
}

#[test]
fn keep_snapshot_versions_of_a_lost_page_damaged_until_repaired() {
    let mut records = vec![create_write(1, 0..30), create_snapshot(2, 1)];
    let mut driver = start_with_records(&records);
    driver.run_for(4 * SECOND);
    damage_table(&mut driver);
    let mut driver = restart_driver(driver);
    records.push(create_trim(3, 0..256));
    commit_record(&mut driver, &records[2]);
    driver.run_for(SECOND);
    assert!(read_blocks(&mut driver, 0..256).is_ok());
    let result = driver.resolve_future(driver.store.read_blocks_at(REPLICA, Some(SNAPSHOT.into()), 3..4));
    assert_eq!(result, Err(ReadError::Damaged { blocks: 3..4 }));

    let content = Content::from_records(&records);
    driver.resolve_future(driver.store.merge_versions(REPLICA, content.read_versions(0..256, ALL_STAMPS))).unwrap();
    driver.run_for(4 * SECOND);
    verify_content(&mut restart_driver(driver), REPLICA, &content);
}

#[test]
fn keep_a_clone_damaged_when_the_repair_of_its_source_omits_its_versions() {
    let mut records = vec![create_write(1, 0..30), create_snapshot(2, 1)];
    let (mut driver, clone_content) =
        (start_with_records(&records), Content::from_records(&records).clone_snapshot(SNAPSHOT.into()).unwrap());
    create_clone(&mut driver, CLONE);
    records.extend([delete_snapshot(3, 1), create_write(4, 0..2)]);
    records[2..].iter().for_each(|record| commit_record(&mut driver, record));
    driver.run_for(4 * SECOND);
    damage_table(&mut driver);
    let (mut driver, content) = (restart_driver(driver), Content::from_records(&records));
    driver.resolve_future(driver.store.merge_versions(REPLICA, content.read_versions(0..256, ALL_STAMPS))).unwrap();
    for _ in 0..2 {
        assert_eq!(
            driver.resolve_future(driver.store.read_blocks(CLONE, 0..1)),
            Err(ReadError::Damaged { blocks: 0..1 })
        );
        driver.run_for(4 * SECOND);
    }

    driver.resolve_future(driver.store.merge_versions(CLONE, clone_content.read_versions(0..256, ALL_STAMPS))).unwrap();
    driver.run_for(4 * SECOND);
    let mut driver = restart_driver(driver);
    verify_content(&mut driver, REPLICA, &content);
    verify_content(&mut driver, CLONE, &clone_content);
}

/// A forced recovery deletes the source's damaged snapshot and trims its lost blocks, which replaces the page.
#[test]
fn keep_readable_blocks_of_a_clone_when_its_source_replaces_a_lost_page() {
    let mut records = vec![create_write(1, 0..30), create_trim(2, 100..101)];
    let mut driver = start_with_records(&records);
    driver.run_for(4 * SECOND);
    damage_table(&mut driver);
    let mut driver = restart_driver(driver);
    records.extend([create_write(3, 0..2), create_trim(4, 2..4), create_snapshot(5, 1)]);
    records[2..].iter().for_each(|record| commit_record(&mut driver, record));
    create_clone(&mut driver, CLONE);
    let expected = Content::from_records(&records).head.read_blocks(0..4);
    for record in [delete_snapshot(6, 1), create_trim(7, 1..256), create_trim(8, 0..1)] {
        commit_record(&mut driver, &record);
        driver.run_for(4 * SECOND);
        driver = restart_driver(driver);
        let result = driver.resolve_future(driver.store.read_blocks(CLONE, 0..4));
        assert!(result.as_ref() == Ok(&expected), "position={:?} error={:?}", record.position, result.err());
        let result = driver.resolve_future(driver.store.read_blocks(CLONE, 0..256));
        assert_eq!(result.err(), Some(ReadError::Damaged { blocks: 4..256 }));
    }
}

/// A peer of the source has no version that only a clone of a deleted snapshot reads.
#[test]
fn repair_a_clone_with_its_source_unless_the_snapshot_is_deleted() {
    for is_deleted in [false, true] {
        let mut records = vec![create_write(1, 0..30), create_snapshot(2, 1), create_trim(3, 0..3)];
        let mut driver = start_with_records(&records);
        create_clone(&mut driver, CLONE);
        let mut expected = Ok(Content::from_records(&records[..2]).head.read_blocks(0..256));
        let mut later_records = vec![delete_snapshot(4, 1), create_trim(5, 3..30)];
        if is_deleted {
            records.push(later_records.remove(0));
            commit_record(&mut driver, &records[3]);
            expected = Err(ReadError::Damaged { blocks: 0..256 });
        }
        driver.run_for(4 * SECOND);
        damage_table(&mut driver);
        let mut driver = restart_driver(driver);
        let versions = Content::from_records(&records).read_versions(0..256, ALL_STAMPS);
        driver.resolve_future(driver.store.merge_versions(REPLICA, versions)).unwrap();
        for record in later_records {
            commit_record(&mut driver, &record);
            driver.run_for(4 * SECOND);
            driver = restart_driver(driver);
            let result = driver.resolve_future(driver.store.read_blocks(CLONE, 0..256));
            assert!(result == expected, "is_deleted={is_deleted} error={:?}", result.err());
        }
    }
}

#[test]
fn need_no_lost_page_for_later_versions() {
    let mut driver = start_with_records(&[create_write(1, 0..30), create_trim(2, 0..3)]);
    driver.run_for(4 * SECOND);
    damage_table(&mut driver);
    for (first_lsn, expected) in [(3, Ok(BlockVersions::default())), (2, Err(ReadError::Damaged { blocks: 0..256 }))] {
        let result = driver.resolve_future(driver.store.read_versions(REPLICA, 0..256, Lsn(first_lsn)..=Lsn(9)));
        assert_eq!(result, expected);
    }
}

fn read_region(driver: &mut Driver, id: ReplicaId) -> Result<Payload, ReadError> {
    driver.resolve_future(driver.store.read_blocks(id, 0..256))
}

/// Leaves the replica incomplete, with the versions in `stamps`.
fn start_rebuild(driver: &mut Driver, records: &[Arc<Record>], stamps: std::ops::RangeInclusive<Lsn>) {
    let mut state = create_state();
    records.iter().for_each(|record| state.apply_record(record));
    driver.store.reset_replica(REPLICA, records.last().unwrap().position, state, Coverage::default());
    let versions = Content::from_records(records).read_versions(0..256, stamps);
    driver.resolve_future(driver.store.merge_versions(REPLICA, versions)).unwrap();
}

#[test]
fn inherit_no_lost_page_that_the_source_has_restored() {
    const NEW_CLONE: ReplicaId = ReplicaId(9);
    for is_rebuilt in [false, true] {
        let records = [
            create_write(1, 0..30),
            create_snapshot(2, 2),
            create_write(3, 0..10),
            create_snapshot(4, 1),
            create_trim(5, 0..3),
            delete_snapshot(6, 1),
        ];
        let mut driver = start_with_records(&records[..5]);
        create_clone(&mut driver, CLONE);
        commit_record(&mut driver, &records[5]);
        driver.run_for(4 * SECOND);
        damage_table(&mut driver);
        let mut driver = restart_driver(driver);
        if is_rebuilt {
            start_rebuild(&mut driver, &records, ALL_STAMPS);
            driver.store.set_coverage(REPLICA, Coverage::new_complete());
        } else {
            let versions = Content::from_records(&records).read_versions(0..256, ALL_STAMPS);
            driver.resolve_future(driver.store.merge_versions(REPLICA, versions)).unwrap();
        }
        driver.resolve_future(driver.store.checkpoint(REPLICA));
        driver
            .store
            .clone_replica(NEW_CLONE, create_header(0), REPLICA, SnapshotId(2).into(), Coverage::new_complete())
            .unwrap();

        let expected = Ok(Content::from_records(&records[..2]).head.read_blocks(0..256));
        assert!(read_region(&mut driver, NEW_CLONE) == expected, "is_rebuilt={is_rebuilt}");
        for record in [delete_snapshot(7, 2), create_trim(8, 3..30)] {
            commit_record(&mut driver, &record);
            driver.run_for(4 * SECOND);
            driver = restart_driver(driver);
            assert!(read_region(&mut driver, NEW_CLONE) == expected, "is_rebuilt={is_rebuilt}");
            assert_eq!(read_region(&mut driver, CLONE).err(), Some(ReadError::Damaged { blocks: 0..256 }));
        }
    }
}

#[test]
fn read_no_zeros_from_a_source_whose_rebuild_restored_only_some_versions() {
    let records = [create_write(1, 0..30), create_snapshot(2, 1), create_write(3, 0..3), create_trim(4, 20..23)];
    let mut driver = start_with_records(&records);
    create_clone(&mut driver, CLONE);
    driver.run_for(4 * SECOND);
    damage_table(&mut driver);
    let mut driver = restart_driver(driver);
    start_rebuild(&mut driver, &records, Lsn(3)..=Lsn(4));
    for _ in 0..2 {
        let result = driver.resolve_future(driver.store.read_blocks(CLONE, 0..3));
        assert_eq!(result.err(), Some(ReadError::Damaged { blocks: 0..3 }));
        driver.resolve_future(driver.store.checkpoint(REPLICA));
        driver = restart_driver(driver);
    }
}

#[test]
fn inherit_no_lost_page_through_a_repaired_clone() {
    let records = [create_write(1, 0..30), create_trim(2, 0..3), create_snapshot(3, 1)];
    let mut driver = start_with_records(&records[..2]);
    driver.run_for(4 * SECOND);
    commit_record(&mut driver, &records[2]);
    create_clone(&mut driver, CLONE);
    damage_table(&mut driver);
    let mut driver = restart_driver(driver);
    assert!(driver.resolve_future(driver.store.read_blocks(CLONE, 0..256)).is_err());
    let content = Content::from_records(&records).clone_snapshot(SNAPSHOT.into()).unwrap();
    driver.resolve_future(driver.store.merge_versions(CLONE, content.read_versions(0..256, ALL_STAMPS))).unwrap();
    driver.wait_for_ticket(driver.store.append(CLONE, create_snapshot(4, 2)));
    driver.store.apply_through(CLONE, Lsn(4));
    let second_id = ReplicaId(9);
    driver
        .store
        .clone_replica(second_id, create_header(0), CLONE, SnapshotId(2).into(), Coverage::new_complete())
        .unwrap();
    let result = driver.resolve_future(driver.store.read_blocks(second_id, 0..256));
    assert!(result == Ok(content.head.read_blocks(0..256)), "error={:?}", result.err());
}

#[test]
fn quarantine_a_clone_whose_source_has_a_damaged_index_log() {
    let mut driver = start_with_records(&[create_write(1, 0..2), create_snapshot(2, 1)]);
    create_clone(&mut driver, CLONE);
    write_checkpoint(&mut driver);
    let mut disk = driver.cut_power();
    assert!(disk.flip_bit(FileName::Index { replica_id: REPLICA, generation: 0 }, 24, 0));
    let driver = restart_driver(Driver::open(disk, 2).unwrap());
    let clone = &driver.recovery.replicas[1];
    assert!(clone.header.is_suspect && !clone.coverage.is_complete && clone.coverage.verified_watermarks.is_empty());
}

#[test]
fn recover_a_clone_whose_checkpoint_precedes_the_commit_marker_of_its_snapshot() {
    let (records, mut driver) = ([create_write(1, 0..2), create_snapshot(2, 1)], start_with_records(&[]));
    let ticket = records.iter().map(|record| driver.store.append(REPLICA, record.clone())).max();
    driver.wait_for_ticket(ticket.unwrap());
    driver.store.apply_through(REPLICA, Lsn(2));
    driver.select_fault =
        |operation| if operation.get_file() == Some(FileName::Wal) { Fault::Hang } else { Fault::None };
    driver.store.clone_replica(CLONE, create_header(0), REPLICA, SNAPSHOT.into(), Coverage::new_complete()).unwrap();
    driver.resolve_future(driver.store.checkpoint(CLONE));
    let mut disk = driver.disk.clone();
    disk.discard_unflushed_changes();
    let mut driver = Driver::open(disk, 2).unwrap();
    verify_content(&mut driver, CLONE, &Content::from_records(&records).clone_snapshot(SNAPSHOT.into()).unwrap());
}

#[test]
fn refuse_to_clone_a_rebuilt_replica_before_its_checkpoint() {
    let records = [create_snapshot(1, 1)];
    let (mut driver, content) = (start_with_records(&records), Content::from_records(&records));
    driver.store.reset_replica(REPLICA, content.applied, content.state, Coverage::default());
    driver.store.set_coverage(REPLICA, Coverage::new_complete());
    assert!(
        driver
            .store
            .clone_replica(CLONE, create_header(0), REPLICA, SNAPSHOT.into(), Coverage::new_complete())
            .is_err()
    );
    write_checkpoint(&mut driver);
    create_clone(&mut driver, CLONE);
}

#[test]
fn compute_equal_digests_for_a_clone_and_its_rebuilt_copy() {
    let records = [create_write(1, 250..262), create_trim(2, 0..252), create_snapshot(3, 1), create_write(4, 900..904)];
    let mut driver = start_with_records(&records);
    create_clone(&mut driver, CLONE);
    let (copy_id, content) = (ReplicaId(9), Content::from_records(&records).clone_snapshot(SNAPSHOT.into()).unwrap());
    driver.store.create_replica(copy_id, create_header(0), content.state.clone(), Coverage::default());
    for region in 0..2 {
        let versions =
            driver.resolve_future(driver.store.read_versions(CLONE, get_region_blocks(region..region + 1), ALL_STAMPS));
        driver.resolve_future(driver.store.merge_versions(copy_id, versions.unwrap())).unwrap();
    }
    for scope in [DigestScope::Barrier, DigestScope::Content { regions: 0..END_REGION, watermark: Lsn(0) }] {
        let [digest, copy_digest] =
            [CLONE, copy_id].map(|id| driver.resolve_future(driver.store.compute_digest(id, scope.clone())).unwrap());
        assert_eq!(digest, copy_digest);
    }
}

#[test]
fn fail_the_proof_if_a_rebuild_restored_only_some_versions_of_an_unreadable_page() {
    let records = [create_write(1, 0..30), create_snapshot(2, 1), create_write(3, 0..3)];
    let (mut driver, content) = (start_with_records(&records), Content::from_records(&records));
    commit_record(&mut driver, &create_trim(4, 100..101));
    driver.run_for(4 * SECOND);
    let mut driver = restart_driver(driver);
    let compute_digest = |driver: &Driver| driver.store.compute_digest(REPLICA, DigestScope::Barrier);
    let complete_digest = driver.resolve_future(compute_digest(&driver)).unwrap();

    driver.select_fault =
        |operation| if matches!(operation, DiskOperation::Read { .. }) { Fault::Fail } else { Fault::None };
    driver.resolve_future(driver.store.merge_versions(REPLICA, content.read_versions(0..3, Lsn(1)..=Lsn(1)))).unwrap();
    driver.select_fault = |_| Fault::None;
    let (digest, read) = (compute_digest(&driver), driver.store.read_blocks(REPLICA, 0..3));
    assert_ne!(driver.resolve_future(digest), Ok(complete_digest));
    assert!(driver.resolve_future(read) == Ok(content.head.read_blocks(0..3)));
}

/// The deletion lets a write replace the snapshot's data in place, before any commit marker is durable.
#[test]
fn refuse_clone_of_snapshot_whose_deletion_is_recovered_unapplied() {
    let mut driver = start_with_records(&[create_write(1, 0..20), create_snapshot(2, 1)]);
    driver.resolve_future(driver.store.checkpoint(REPLICA));
    driver.store.append(REPLICA, delete_snapshot(3, 1));
    driver.wait_for_ticket(driver.store.append(REPLICA, create_write(4, 0..1)));
    driver.select_fault = |operation| match operation {
        DiskOperation::Write { file: FileName::Wal | FileName::Manifest { .. }, .. } => Fault::Hang,
        _ => Fault::None,
    };
    driver.store.apply_through(REPLICA, Lsn(4));
    drop(driver.store.checkpoint(REPLICA));
    driver.run_for(Duration::from_secs(1));

    let mut driver = Driver::open(driver.disk.clone(), 2).unwrap();
    assert_eq!(driver.recovery.replicas[0].applied.lsn, Lsn(2));
    let result = driver.resolve_future(driver.store.read_blocks_at(REPLICA, Some(SNAPSHOT.into()), 0..20));
    assert_eq!(result.err(), Some(ReadError::Damaged { blocks: 0..1 }));
    let result = driver.store.clone_replica(CLONE, create_header(0), REPLICA, SNAPSHOT.into(), Coverage::default());
    assert_eq!(result.err(), Some(ReadError::UnknownSnapshot { snapshot_id: SNAPSHOT }));
}

#[test]
fn keep_the_blocks_of_a_source_and_of_a_clone_until_their_deletion_is_durable() {
    for deleted_id in [REPLICA, CLONE] {
        let mut records = vec![create_write(1, 0..20), create_snapshot(2, 1)];
        let clone_content = Content::from_records(&records).clone_snapshot(SNAPSHOT.into()).unwrap();
        let mut driver = start_with_records(&records);
        create_clone(&mut driver, CLONE);
        records.extend([delete_snapshot(3, 1), create_write(4, 0..8)]);
        records[2..].iter().for_each(|record| commit_record(&mut driver, record));
        driver.run_for(4 * SECOND);
        records.push(create_trim(5, 2..3));
        commit_record(&mut driver, &records[4]);
        driver.select_fault = |operation| match operation.get_file() {
            Some(FileName::Wal | FileName::Manifest { .. }) => Fault::Hang,
            _ => Fault::None,
        };
        driver.store.delete_replica(deleted_id);
        driver.run_for(4 * SECOND);

        let mut driver = Driver::open(driver.disk.clone(), 2).unwrap();
        driver.store.apply_through(REPLICA, Lsn(5));
        verify_content(&mut driver, REPLICA, &Content::from_records(&records));
        verify_content(&mut driver, CLONE, &clone_content);
    }
}
