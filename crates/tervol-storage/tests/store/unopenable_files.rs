//! A replica file with a damaged inode affects only its replica and that replica's clones.

use rustix::io::Errno;
use tervol_protocol::*;
use tervol_storage::*;

use crate::crash_property::verify_content;
use crate::damaged_metadata::{CLONE, is_intact, start_with_clone, write_until_index_rewrite};
use crate::driver::Driver;
use crate::model::*;
use crate::scenarios::*;

const OTHER: ReplicaId = ReplicaId(9);

fn damage_inode(mut disk: MemoryDisk, file: FileName, error: Errno) -> MemoryDisk {
    for operation in [DiskOperation::Open { file, should_create: true }, DiskOperation::SyncDirectory] {
        assert!(disk.execute(DiskRequest { id: 0, operation }).result.is_ok());
    }
    disk.set_open_error(file, error);
    disk
}

/// Returns, for each name that `REPLICA` uses or may use next, a disk on which that file cannot be opened.
/// Also returns the content of `REPLICA`, whose last write is only in the WAL.
fn list_damaged_disks(error: Errno) -> (Vec<MemoryDisk>, Content) {
    let (mut driver, content) = start_with_clone();
    create_complete_replica(&driver.store, OTHER);
    driver.store.append(OTHER, create_write(1, 0..3));
    let records = [create_trim(4, 20..22), create_write(5, 30..31)];
    commit_record(&mut driver, &records[0]);
    driver.run_for(4 * SECOND);
    commit_record(&mut driver, &records[1]);
    driver.run_for(SECOND / 4);
    let disk = driver.cut_power();
    let mut files = disk.list_files();
    files.retain(|file| file.get_replica_id() == Some(REPLICA));
    assert_eq!(files.len(), 4, "files={files:?}");
    files.push(FileName::Data { replica_id: REPLICA, segment: u8::MAX });
    (files.into_iter().map(|file| damage_inode(disk.clone(), file, error)).collect(), content.apply_records(&records))
}

fn rebuild_replica(driver: &mut Driver, content: &Content) {
    driver.store.reset_replica(REPLICA, content.applied, content.state.clone(), Coverage::default());
    driver.resolve_future(driver.store.merge_versions(REPLICA, content.read_versions(0..256, ALL_STAMPS))).unwrap();
    driver.store.set_coverage(REPLICA, Coverage::new_complete());
    driver.store.write_header(REPLICA, create_header(2));
    write_checkpoint(driver);
    driver.run_for(4 * SECOND);
}

fn find_replica(driver: &Driver, id: ReplicaId) -> &StoredReplica {
    driver.recovery.replicas.iter().find(|replica| replica.replica_id == id).unwrap()
}

#[test]
fn quarantine_and_rebuild_a_replica_with_an_unopenable_file() {
    let (disks, content) = list_damaged_disks(Errno::UCLEAN);
    for (seed, disk) in (0..60).zip(disks.iter().cycle()) {
        let mut driver = Driver::open(disk.clone(), seed).unwrap();
        for _ in 0..2 {
            let is_quarantined = |id| !find_replica(&driver, id).coverage.is_complete;
            assert!(is_quarantined(REPLICA) && is_quarantined(CLONE) && is_intact(find_replica(&driver, OTHER)));
            write_checkpoint(&mut driver);
            driver = driver.restart_randomly();
        }
        rebuild_replica(&mut driver, &content);
        let mut driver = driver.restart_randomly();
        assert!(is_intact(find_replica(&driver, REPLICA)));
        verify_content(&mut driver, REPLICA, &content);
        driver.store.apply_through(OTHER, Lsn(1));
        verify_content(&mut driver, OTHER, &Content::from_records(&[create_write(1, 0..3)]));
    }
}

#[test]
fn give_a_new_replica_no_name_of_an_unopenable_file() {
    let (disks, content) = list_damaged_disks(Errno::IO);
    for disk in disks {
        let mut driver = Driver::open(disk, 1).unwrap();
        driver.store.delete_replica(CLONE);
        driver.store.delete_replica(REPLICA);
        driver.run_for(4 * SECOND);
        let mut driver = restart_driver(driver);
        driver.store.create_replica(REPLICA, create_header(0), create_state(), Coverage::default());
        rebuild_replica(&mut driver, &content);
        let mut driver = restart_driver(driver);
        assert!(driver.recovery.replicas.iter().all(is_intact));
        verify_content(&mut driver, REPLICA, &content);
    }
}

/// A lost index makes blocks read as zeros, as a damaged index log does.
#[test]
fn continue_from_a_replica_with_an_unopenable_file_in_a_forced_recovery() {
    let (disks, content) = list_damaged_disks(Errno::UCLEAN);
    for disk in disks {
        let mut driver = Driver::open(disk, 1).unwrap();
        driver.store.set_coverage(REPLICA, Coverage::new_complete());
        driver.store.write_header(REPLICA, create_header(2));
        write_checkpoint(&mut driver);
        commit_record(&mut driver, &create_write(6, 300..302));
        write_checkpoint(&mut driver);
        let mut driver = restart_driver(driver);
        assert!(is_intact(find_replica(&driver, REPLICA)));
        assert!(read_blocks(&mut driver, 300..302) == Ok(create_payload(6, 2)));
        for blocks in (0..40).map(|block| block..block + 1) {
            let expected = content.head.read_blocks(blocks.clone());
            let is_allowed = |payload: Payload| payload == expected || payload.data.iter().all(|byte| *byte == 0);
            assert!(read_blocks(&mut driver, blocks).ok().is_none_or(is_allowed));
        }
    }
}

#[test]
fn quarantine_nothing_for_an_error_that_an_operator_can_correct() {
    for error in [Errno::ACCESS, Errno::PERM, Errno::ROFS, Errno::MFILE, Errno::NOMEM] {
        for disk in list_damaged_disks(error).0 {
            assert!(matches!(Driver::open(disk, 1), Err(StoreError::Io { .. })), "error={error}");
        }
    }
}

/// A crash during a rewrite can leave such a file.
#[test]
fn skip_an_unopenable_generation_of_the_index() {
    let (driver, content) = start_with_clone();
    let file = FileName::Index { replica_id: REPLICA, generation: 1 };
    let mut driver = Driver::open(damage_inode(driver.cut_power(), file, Errno::UCLEAN), 1).unwrap();
    let content = write_until_index_rewrite(&mut driver, content);
    let mut driver = restart_driver(driver);
    assert!(driver.recovery.replicas.iter().all(is_intact));
    verify_content(&mut driver, REPLICA, &content);
}
