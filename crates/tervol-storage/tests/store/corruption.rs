//! Mutates the files of a stopped store. Recovery must not panic, and must report all damage that it cannot mask.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tervol_protocol::*;
use tervol_storage::*;

use crate::crash_property::{History, Workload};
use crate::driver::Driver;
use crate::model::*;

fn execute_operation(disk: &mut MemoryDisk, operation: DiskOperation) -> DiskOutput {
    disk.execute(DiskRequest { id: 0, operation }).result.unwrap()
}

pub fn read_page(disk: &mut MemoryDisk, file: FileName, offset: u64) -> Vec<u8> {
    match execute_operation(disk, DiskOperation::Read { file, offset, length: PAGE_SIZE }) {
        DiskOutput::Data(data) => data.to_vec(),
        _ => unreachable!(),
    }
}

pub fn write_page(disk: &mut MemoryDisk, file: FileName, offset: u64, page: &[u8]) {
    let mut buffer = BytesMut::zeroed(2 * PAGE_SIZE);
    buffer.advance(buffer.as_ptr().addr().wrapping_neg() % PAGE_SIZE);
    buffer.truncate(PAGE_SIZE);
    buffer.copy_from_slice(page);
    execute_operation(disk, DiskOperation::Write { file, offset, data: buffer.freeze(), is_durable: true });
}

fn mutate_page(disk: &mut MemoryDisk, rng: &mut SmallRng) {
    let files = disk.list_files();
    let file = if rng.random_bool(0.25) { FileName::Wal } else { files[rng.random_range(0..files.len())] };
    let offsets = disk.list_pages(file);
    if offsets.is_empty() || !files.contains(&file) {
        return;
    }
    let offset_count = if matches!(file, FileName::Manifest { .. }) { 1 } else { offsets.len() };
    let offset = offsets[rng.random_range(0..offset_count)];
    let mut page = read_page(disk, file, offset);
    let sector_start = rng.random_range(0..PAGE_SIZE / SECTOR_SIZE) * SECTOR_SIZE;
    match rng.random_range(0..20) {
        0 => return drop(execute_operation(disk, DiskOperation::Remove { file })),
        1..5 => page[rng.random_range(0..64)] ^= 1 << rng.random_range(0..8),
        5..9 => page[rng.random_range(0..PAGE_SIZE)] ^= 1 << rng.random_range(0..8),
        9..12 => page[sector_start..][..SECTOR_SIZE].fill(0),
        12..15 => page.fill(0),
        15..17 => rng.fill(&mut page[rng.clone().random_range(0..32)..]),
        _ => page = read_page(disk, file, offsets[rng.random_range(0..offsets.len())]),
    }
    write_page(disk, file, offset, &page);
}

fn verify_replica(driver: &mut Driver, replica: &StoredReplica, histories: &BTreeMap<ReplicaId, History>) {
    let (id, history) = (replica.replica_id, &histories[&replica.replica_id]);
    let last_lsn = replica.unapplied.last().map_or(replica.applied, |record| record.position).lsn;
    driver.store.apply_through(id, last_lsn);
    // A clone inherits what another replica wrote.
    let was_clone = history.states.iter().flat_map(|(_, log)| log).any(|log| log.base.applied.lsn > Lsn(0));
    let writers = histories.iter().filter(|(other_id, _)| was_clone || **other_id == id);
    let logs = writers.flat_map(|(_, history)| &history.states).filter_map(|(_, log)| log.as_ref());
    let content = history.get_log().map(|log| log.compute_content(log.records.len()));
    for block in TESTED_RANGES.into_iter().flatten() {
        let data = match driver.resolve_future(driver.store.read_blocks(id, block..block + 1)) {
            Ok(payload) => payload.data,
            Err(error) => {
                assert_eq!(error, ReadError::Damaged { blocks: block..block + 1 });
                continue;
            }
        };
        if replica.header.is_suspect {
            let has_written_data = |record: &Record| match &record.body {
                RecordBody::Write { first_block, payload } if record.overlaps_blocks(&(block..block + 1)) => {
                    payload.get_block((block - first_block) as usize) == data
                }
                _ => false,
            };
            let mut records = logs.clone().filter_map(|log| log.records.last());
            assert!(data[..] == [0; BLOCK_SIZE] || records.any(|record| has_written_data(record)), "block={block}");
        } else {
            assert!(data == content.as_ref().unwrap().head.read_blocks(block..block + 1).data, "block={block}");
        }
    }
}

#[test]
fn never_return_wrong_data_from_mutated_files() {
    crate::check_seeds(25, |seed| {
        let (mut workload, mut rng) = (Workload::new(seed), SmallRng::seed_from_u64(seed));
        workload.run_operations(rng.random_range(100..2500));
        workload.drain_operations();
        workload.driver.run_for(Duration::from_millis(300));
        let (disk_id, image) = (workload.driver.recovery.disk_id, workload.driver.cut_power());
        for _ in 0..30 {
            let mut disk = image.clone();
            (0..rng.random_range(1..4)).for_each(|_| mutate_page(&mut disk, &mut rng));
            let mut driver = match Driver::open(disk, u64::MAX) {
                Ok(driver) => driver,
                Err(StoreError::DamagedManifest { .. } | StoreError::Io { file: Some(FileName::Wal), .. }) => continue,
                Err(error) => panic!("unexpected error={error}"),
            };
            if rng.random() {
                driver = driver.restart_randomly();
            }
            assert_eq!(driver.recovery.disk_id, disk_id);
            for replica in driver.recovery.replicas.clone() {
                verify_replica(&mut driver, &replica, &workload.histories);
            }
        }
    });
}

/// Recomputes the checksums of a manifest page after an edit.
pub fn seal_manifest(page: &mut [u8]) {
    let body_length = u32::from_le_bytes(page[8..12].try_into().unwrap()) as usize;
    let body_checksum = compute_body_checksum(page[4].into(), &page[20..20 + body_length]);
    page[12..16].copy_from_slice(&body_checksum.to_le_bytes());
    let header_checksum = compute_checksum(&[&page[..16], &[0; 32]].concat());
    page[16..20].copy_from_slice(&header_checksum.to_le_bytes());
}

#[test]
fn survive_manifests_with_valid_checksums_and_invalid_content() {
    crate::check_seeds(10, |seed| {
        let (mut workload, mut rng) = (Workload::new(seed), SmallRng::seed_from_u64(seed));
        workload.run_operations(1000);
        let mut image = workload.driver.kill_process();
        let original_page = read_page(&mut image, FileName::Manifest { copy: 0 }, 0);
        let body_length = u32::from_le_bytes(original_page[8..12].try_into().unwrap()) as usize;
        let mut refusal_count = 0;
        for _ in 0..100 {
            let (mut disk, mut page) = (image.clone(), original_page.clone());
            let start = 20 + rng.random_range(0..body_length);
            page[start..start + rng.random_range(1..10)].fill(if rng.random() { 0xff } else { rng.random() });
            seal_manifest(&mut page);
            (0..2).for_each(|copy| write_page(&mut disk, FileName::Manifest { copy }, 0, &page));
            match Driver::open(disk, seed) {
                Ok(mut driver) => driver.run_for(Duration::from_millis(200)),
                Err(error) => refusal_count += usize::from(matches!(error, StoreError::DamagedManifest { .. })),
            }
        }
        assert!(refusal_count > 0);
    });
}
