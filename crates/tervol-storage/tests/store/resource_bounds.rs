//! Memory stays bounded and deletions free their space, also on a full disk and across a crash.

use tervol_protocol::*;
use tervol_storage::*;

use crate::driver::{Driver, Fault};
use crate::model::*;
use crate::placement::start_with_default_thresholds;
use crate::scenarios::*;

#[test]
fn release_the_payload_of_a_redirected_write_with_an_inline_block() {
    let mut driver = start_with_default_thresholds();
    let payload = create_payload(1, 255..512);
    let data = payload.data.clone();
    commit_record(&mut driver, &create_record(1, RecordBody::Write { first_block: 255, payload }));
    assert_eq!(driver.count_data_pages(), 256, "the first block is dirty");
    assert!(data.is_unique());
}

#[test]
fn bound_the_block_map_under_repeated_trims_on_a_full_disk() {
    const REGION_COUNT: u64 = 100;
    const MARGIN_BYTES: u64 = 64 << 20;
    // With less than half of the margin, the disk counts as exhausted.
    for free_bytes in [MARGIN_BYTES, MARGIN_BYTES / 4] {
        let options = StoreOptions {
            reserve_margin_bytes: MARGIN_BYTES,
            index_rewrite_bytes: 8 << 20,
            ..StoreOptions::new_tiny()
        };
        let mut driver = Driver::open_with_options(MemoryDisk::new(free_bytes), 1, options).unwrap();
        create_complete_replica(&driver.store, REPLICA);
        for region in 0..REGION_COUNT {
            let block = region * BLOCKS_PER_REGION;
            commit_record(&mut driver, &create_write(region + 1, block..block + 1));
        }
        for lsn in (REGION_COUNT + 1..).take(1000) {
            commit_record(&mut driver, &create_trim(lsn, get_region_blocks(0..REGION_COUNT)));
            let map_bytes = driver.store.get_map_bytes();
            assert!(driver.store.get_status().is_disk_full);
            assert!(map_bytes < 1 << 20, "free_bytes={free_bytes} lsn={lsn} map_bytes={map_bytes}");
        }
    }
}

#[test]
fn delete_a_replica_while_snapshots_outgrow_the_manifest_on_a_full_disk() {
    let options = StoreOptions { wal_bytes: 16 << 20, ..StoreOptions::default() };
    let mut driver = Driver::open_with_options(MemoryDisk::default(), 1, options).unwrap();
    create_complete_replica(&driver.store, REPLICA);
    commit_record(&mut driver, &create_write(1, 0..256));
    write_checkpoint(&mut driver);
    driver.disk.set_capacity(driver.disk.get_used_bytes());
    let manifest_page_count = driver.disk.list_pages(FileName::Manifest { copy: 0 }).len();
    let mut checkpoints = Vec::new();
    for id in (10..40).map(ReplicaId) {
        let mut ticket = create_complete_replica(&driver.store, id);
        for lsn in 1..=250 {
            ticket = driver.store.append(id, create_record(lsn, RecordBody::CreateSnapshot { id: SnapshotId(lsn) }));
        }
        driver.wait_for_ticket(ticket);
        driver.store.apply_through(id, Lsn(250));
        checkpoints.push(driver.store.checkpoint(id));
    }
    driver.run_for(SECOND);
    driver.store.delete_replica(REPLICA);
    driver.run_for(4 * SECOND);
    assert_eq!(driver.count_data_pages(), 0);
    driver.resolve_future(futures::future::join_all(checkpoints));
    assert!(driver.disk.list_pages(FileName::Manifest { copy: 0 }).len() > 2 * manifest_page_count);
    assert_eq!(restart_driver(driver).recovery.replicas.len(), 30);
}

#[test]
fn keep_headers_that_outgrow_the_manifest_on_a_full_disk() {
    let options = StoreOptions { wal_bytes: 16 << 20, ..StoreOptions::default() };
    let mut driver = Driver::open_with_options(MemoryDisk::default(), 1, options).unwrap();
    create_complete_replica(&driver.store, REPLICA);
    commit_record(&mut driver, &create_write(1, 0..256));
    write_checkpoint(&mut driver);
    let ids = (10..70).map(ReplicaId);
    for id in ids.clone() {
        driver.wait_for_ticket(create_complete_replica(&driver.store, id));
        driver.resolve_future(driver.store.checkpoint(id));
    }
    driver.disk.set_capacity(driver.disk.get_used_bytes());
    let manifest_page_count = driver.disk.list_pages(FileName::Manifest { copy: 0 }).len();
    let epoch_history = (1..=321).map(|epoch| Position { epoch: Epoch(epoch), lsn: Lsn(epoch << 30) }).collect();
    let header = ReplicaHeader { epoch_history, ..create_header(321) };
    for id in ids.clone() {
        driver.wait_for_ticket(driver.store.write_header(id, header.clone()));
        drop(driver.store.checkpoint(id));
    }
    driver.run_for(SECOND);
    let mut driver = restart_driver(driver);
    assert_eq!(driver.recovery.replicas.iter().filter(|replica| replica.header == header).count(), 60);
    driver.store.delete_replica(REPLICA);
    driver.resolve_future(futures::future::join_all(ids.map(|id| driver.store.checkpoint(id))));
    assert!(driver.disk.list_pages(FileName::Manifest { copy: 0 }).len() > 2 * manifest_page_count);
}

#[test]
fn free_the_versions_of_the_last_clone_after_a_crash() {
    let (clone_id, id) = (ReplicaId(8), SnapshotId(1));
    let mut driver = start_with_records(&[create_write(1, 0..20), create_record(2, RecordBody::CreateSnapshot { id })]);
    driver.store.clone_replica(clone_id, create_header(0), REPLICA, id.into(), Coverage::new_complete()).unwrap();
    commit_record(&mut driver, &create_record(3, RecordBody::DeleteSnapshot { id: id.into() }));
    commit_record(&mut driver, &create_write(4, 0..20));
    driver.run_for(8 * SECOND);
    assert_eq!(driver.count_data_pages(), 40);
    driver.select_fault = |operation| match operation.get_file().and_then(FileName::get_replica_id) {
        Some(REPLICA) => Fault::Hang,
        _ => Fault::None,
    };
    driver.store.delete_replica(clone_id);
    driver.run_for(SECOND);
    let mut driver = restart_driver(driver);
    driver.run_for(8 * SECOND);
    assert_eq!(driver.count_data_pages(), 20);
}
