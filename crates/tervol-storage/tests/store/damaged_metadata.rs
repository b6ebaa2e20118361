//! Recovery discards no data because of damage, and the scrub finds the damage before a recovery does.

use std::task::{Context, Poll, Waker};

use tervol_protocol::*;
use tervol_storage::*;

use crate::crash_property::verify_content;
use crate::driver::Driver;
use crate::model::*;
use crate::placement::start_with_default_thresholds;
use crate::scenarios::*;

const CLONE: ReplicaId = ReplicaId(8);
const SNAPSHOT: SnapshotId = SnapshotId(1);

/// Returns a checkpointed replica with a snapshot and a clone, and its content.
fn start_with_clone() -> (Driver, Content) {
    let mut driver = start_with_default_thresholds();
    let snapshot = create_record(2, RecordBody::CreateSnapshot { id: SNAPSHOT });
    let records = [create_write(1, 0..256), snapshot, create_write(3, 7..9)];
    records.iter().for_each(|record| commit_record(&mut driver, record));
    let (ticket, ..) = driver
        .store
        .clone_replica(CLONE, create_header(0), REPLICA, SNAPSHOT.into(), Coverage::new_complete())
        .unwrap();
    driver.wait_for_ticket(ticket);
    write_checkpoint(&mut driver);
    (driver, Content::from_records(&records))
}

fn find_index_file(disk: &MemoryDisk) -> FileName {
    disk.list_files().into_iter().rfind(|file| matches!(file, FileName::Index { replica_id: REPLICA, .. })).unwrap()
}

fn is_intact(replica: &StoredReplica) -> bool {
    replica.coverage.is_complete && !replica.header.is_suspect
}

/// Opens the store while the reads whose index `is_failing` fail. Also returns the number of reads.
fn open_with_read_errors(
    disk: &mut MemoryDisk,
    is_failing: impl Fn(usize) -> bool,
) -> (Result<Recovery, StoreError>, usize) {
    let queue = DiskQueue::new();
    let mut open = std::pin::pin!(Store::open(queue.clone(), StoreOptions::new_tiny(), DiskId(1), BootId(1)));
    let mut read_count = 0;
    loop {
        if let Poll::Ready(result) = open.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            return (result.map(|(_, recovery)| recovery), read_count);
        }
        while let Some(request) = queue.poll_request() {
            let is_read = matches!(request.operation, DiskOperation::Read { .. });
            queue.complete(match is_read && is_failing(read_count) {
                true => DiskCompletion { id: request.id, result: Err(std::io::Error::other("EIO")) },
                false => disk.execute(request),
            });
            read_count += usize::from(is_read);
        }
    }
}

#[test]
fn lose_nothing_to_transient_read_errors_at_any_step_of_a_start() {
    let (mut driver, _) = start_with_clone();
    let ticket = driver.store.append(REPLICA, create_write(4, 256..512));
    driver.wait_for_ticket(ticket);
    let image = driver.cut_power();
    let (_, read_count) = open_with_read_errors(&mut image.clone(), |_| false);
    // Errors that continue through the second load leave only the retries.
    let (recovery, _) = open_with_read_errors(&mut image.clone(), |index| index % 3 < 2);
    assert!(recovery.unwrap().replicas.iter().all(is_intact));
    for (first_index, error_count) in (0..read_count).flat_map(|index| [(index, 1), (index, 8), (index, 5000)]) {
        let mut disk = image.clone();
        let recovery =
            match open_with_read_errors(&mut disk, |index| (first_index..first_index + error_count).contains(&index)) {
                (Err(_), _) if error_count > 1 => Driver::open(disk, 1).unwrap().recovery,
                (result, _) => result.unwrap(),
            };
        let is_whole = recovery.replicas.iter().all(is_intact) && recovery.replicas[0].unapplied.len() == 1;
        assert!(is_whole, "first_index={first_index} error_count={error_count}");
    }
}

#[test]
fn truncate_the_log_before_a_damaged_redirected_write() {
    let (mut driver, content) = start_with_clone();
    driver.store.append(REPLICA, create_write(4, 256..512));
    let ticket = driver.store.append(REPLICA, create_write(5, 1..2));
    driver.wait_for_ticket(ticket);
    assert!(driver.disk.flip_bit(FileName::Data { replica_id: REPLICA, segment: 0 }, REGION_BYTES + 5000, 0));
    let mut driver = restart_driver(restart_driver(driver));
    let [replica, clone] = &driver.recovery.replicas[..] else { panic!("a replica is missing") };
    assert!(replica.header.is_suspect && replica.coverage.is_complete && replica.unapplied.is_empty());
    assert!(is_intact(clone));
    verify_content(&mut driver, CLONE, &content.clone_snapshot(SNAPSHOT.into()).unwrap());

    // A forced recovery continues the log with the same LSNs.
    let record = create_write(4, 3..4);
    driver.store.write_header(REPLICA, create_header(2));
    commit_record(&mut driver, &record);
    let mut driver = restart_driver(driver);
    assert!(driver.recovery.replicas.iter().all(is_intact));
    driver.store.apply_through(REPLICA, Lsn(4));
    verify_content(&mut driver, REPLICA, &content.apply_records(&[record]));
}

#[test]
fn keep_the_data_of_a_quarantined_replica_until_its_rebuild() {
    let (mut driver, content) = start_with_clone();
    let page_count = driver.count_data_pages();
    let index_file = find_index_file(&driver.disk);
    assert!(driver.disk.flip_bit(index_file, 24, 0));
    for _ in 0..2 {
        driver = restart_driver(driver);
        write_checkpoint(&mut driver);
        driver.run_for(4 * SECOND);
        assert_eq!((driver.count_data_pages(), find_index_file(&driver.disk)), (page_count, index_file));
    }

    let mut state = create_state();
    state.apply_record(&create_record(2, RecordBody::CreateSnapshot { id: SNAPSHOT }));
    driver.store.reset_replica(REPLICA, Position { epoch: Epoch(1), lsn: Lsn(3) }, state, Coverage::default());
    driver.resolve_future(driver.store.merge_versions(REPLICA, content.read_versions(0..256, ALL_STAMPS))).unwrap();
    driver.store.set_coverage(REPLICA, Coverage::new_complete());
    write_checkpoint(&mut driver);
    let mut driver = restart_driver(driver);
    verify_content(&mut driver, REPLICA, &content);
    assert!(!driver.recovery.replicas[1].coverage.is_complete, "the clone needs its own rebuild");
}

/// The lost frame allocates the first chunk, which therefore looks free.
#[test]
fn reclaim_no_space_of_a_quarantined_replica() {
    let (mut driver, _) = start_with_clone();
    commit_record(&mut driver, &create_write(4, 256..512));
    write_checkpoint(&mut driver);
    let page_count = driver.count_data_pages();
    assert!(driver.disk.flip_bit(find_index_file(&driver.disk), 24, 0));
    let mut driver = restart_driver(driver);
    driver.run_for(4 * SECOND);
    assert_eq!(driver.count_data_pages(), page_count);
}

fn verify_head(driver: &mut Driver, id: ReplicaId, content: &Content) {
    let payload = driver.resolve_future(driver.store.read_blocks(id, 0..1024)).unwrap();
    assert!(payload == content.head.read_blocks(0..1024), "the head of replica_id={id} differs");
}

/// The lost frame holds only the write with LSN 5, and only the clone still reads the snapshot. Returns what is left.
fn start_quarantined_with_clone() -> (Driver, Content, Content) {
    let (mut driver, content) = start_with_clone();
    let clone_content = content.clone_snapshot(SNAPSHOT.into()).unwrap();
    let deletion = create_record(4, RecordBody::DeleteSnapshot { id: SNAPSHOT.into() });
    commit_record(&mut driver, &deletion);
    driver.run_for(4 * SECOND);
    write_checkpoint(&mut driver);
    commit_record(&mut driver, &create_write(5, 600..601));
    write_checkpoint(&mut driver);
    let index_file = find_index_file(&driver.disk);
    assert!(driver.disk.flip_bit(index_file, driver.disk.list_pages(index_file).last().unwrap() + 24, 0));
    let records = [deletion, create_write(6, 30..31), create_write(7, 900..901)];
    commit_record(&mut driver, &records[1]);
    let ticket = driver.store.append(REPLICA, records[2].clone());
    driver.wait_for_ticket(ticket);
    let driver = restart_driver(driver);
    assert!(driver.recovery.replicas.iter().all(|replica| !replica.coverage.is_complete));
    (driver, content.apply_records(&records), clone_content)
}

#[test]
fn continue_from_a_quarantined_replica_despite_a_power_loss_at_any_step() {
    for step_count in 0..60 {
        let (mut driver, mut content, _) = start_quarantined_with_clone();
        driver.store.set_coverage(REPLICA, Coverage::new_complete());
        (0..step_count).for_each(|_| driver.run_step(0.7));
        let mut driver = restart_driver(driver);
        driver.store.set_coverage(REPLICA, Coverage::new_complete());
        driver.store.write_header(REPLICA, create_header(2));
        write_checkpoint(&mut driver);
        for record in [create_write(8, 256..512), create_write(9, 100..102), create_trim(10, 200..210)] {
            commit_record(&mut driver, &record);
            content = content.apply_records(&[record]);
        }
        driver.run_for(4 * SECOND);
        let mut driver = restart_driver(driver);
        assert!(is_intact(&driver.recovery.replicas[0]), "step_count={step_count}");
        verify_head(&mut driver, REPLICA, &content);
    }
}

#[test]
fn keep_the_versions_of_a_quarantined_clone_when_its_source_is_rebuilt() {
    let (mut driver, _, clone_content) = start_quarantined_with_clone();
    driver.store.reset_replica(REPLICA, Position { epoch: Epoch(1), lsn: Lsn(7) }, create_state(), Coverage::default());
    driver.store.set_coverage(REPLICA, Coverage::new_complete());
    write_checkpoint(&mut driver);
    driver.run_for(4 * SECOND);
    let mut driver = restart_driver(driver);
    verify_head(&mut driver, REPLICA, &Content::from_records(&[]));
    driver.store.set_coverage(CLONE, Coverage::new_complete());
    driver.resolve_future(driver.store.checkpoint(CLONE));
    let mut driver = restart_driver(driver);
    assert!(driver.recovery.replicas.iter().all(|replica| replica.coverage.is_complete));
    verify_head(&mut driver, CLONE, &clone_content);

    driver.store.delete_replica(CLONE);
    driver.wait_until(|driver| driver.count_data_pages() == 0);
}

/// Returns the content, which the frame of a group now describes.
fn write_until_index_rewrite(driver: &mut Driver, mut content: Content) -> Content {
    let first_file = find_index_file(&driver.disk);
    let mut lsns = 4..;
    while find_index_file(&driver.disk) == first_file {
        let record = create_write(lsns.next().unwrap(), 20..21);
        commit_record(driver, &record);
        write_checkpoint(driver);
        content = content.apply_records(&[record]);
    }
    driver.run_for(4 * SECOND);
    content
}

#[test]
fn find_the_groups_without_the_first_frame_of_the_index_log() {
    let (mut driver, content) = start_with_clone();
    let content = write_until_index_rewrite(&mut driver, content);
    assert!(driver.disk.flip_bit(find_index_file(&driver.disk), BLOCK_BYTES + 24, 0));
    let mut driver = restart_driver(driver);
    assert!(!driver.recovery.replicas[0].coverage.is_complete);
    verify_head(&mut driver, REPLICA, &content);
}

#[test]
fn serve_logged_blocks_to_the_reader_that_finds_a_damaged_frame() {
    let (mut driver, content) = start_with_clone();
    let content = write_until_index_rewrite(&mut driver, content);
    let lsn = content.applied.lsn.0 + 1;
    commit_record(&mut driver, &create_write(lsn, 300..302));
    write_checkpoint(&mut driver);
    assert!(driver.disk.flip_bit(find_index_file(&driver.disk), 24, 0));
    let mut driver = restart_driver(driver);
    assert!(read_blocks(&mut driver, 300..302).unwrap() == create_payload(lsn, 300..302));
    assert_eq!(read_blocks(&mut driver, 302..303), Err(ReadError::Damaged { blocks: 302..303 }));
}

#[test]
fn restore_every_page_of_the_index_and_the_manifest_in_a_scrub() {
    let (mut driver, content) = start_with_clone();
    let content = write_until_index_rewrite(&mut driver, content);
    let image = driver.cut_power();
    let index_file = find_index_file(&image);
    let manifests = [0, 1].map(|copy| (FileName::Manifest { copy }, 0)).to_vec();
    let index_pages = image.list_pages(index_file).into_iter().map(|offset| vec![(index_file, offset)]);
    for pages in index_pages.chain([manifests]) {
        let options = StoreOptions { map_bytes: 1 << 20, ..StoreOptions::new_tiny() };
        let mut driver = Driver::open_with_options(image.clone(), 1, options).unwrap();
        // Makes the group resident.
        verify_content(&mut driver, REPLICA, &content);
        pages.iter().for_each(|(file, offset)| assert!(driver.disk.flip_bit(*file, offset + 21, 0)));
        driver.resolve_future(driver.store.scrub_metadata(CLONE));
        let mut driver = restart_driver(driver);
        assert!(driver.recovery.replicas.iter().all(is_intact), "pages={pages:?}");
        verify_content(&mut driver, REPLICA, &content);
    }
}
