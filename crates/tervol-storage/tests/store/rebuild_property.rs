//! A learner that merges a base image while it applies the log, with crashes, must end equal to its source.

use std::collections::VecDeque;
use std::sync::Arc;

use rand::Rng;
use tervol_protocol::*;

use crate::crash_property::verify_content;
use crate::driver::Driver;
use crate::model::*;

fn start_digests(driver: &Driver, watermark: Lsn) -> impl Future<Output = [Digest; 2]> + use<> {
    let content = driver.store.compute_digest(REPLICA, DigestScope::Content { regions: 0..END_REGION, watermark });
    let barrier = driver.store.compute_digest(REPLICA, DigestScope::Barrier);
    async { [content.await.unwrap(), barrier.await.unwrap()] }
}

/// Computes the digests on a store that has only applied `records`.
fn compute_reference_digests(records: &[Arc<Record>], watermark: Lsn) -> [Digest; 2] {
    let mut driver = Driver::new(0);
    create_complete_replica(&driver.store, REPLICA);
    let ticket = records.iter().map(|record| driver.store.append(REPLICA, record.clone())).max();
    driver.wait_for_ticket(ticket.unwrap_or_default());
    driver.store.apply_through(REPLICA, Lsn(records.len() as u64));
    driver.resolve_future(start_digests(&driver, watermark))
}

pub type RecordGenerator = fn(&mut rand::rngs::SmallRng, u64) -> Arc<Record>;

fn append_records(
    driver: &mut Driver,
    records: &mut Vec<Arc<Record>>,
    max_count: usize,
    generate_record: RecordGenerator,
) {
    for _ in 0..driver.rng.random_range(0..=max_count) {
        let record = generate_record(&mut driver.rng, records.len() as u64 + 1);
        records.push(record.clone());
        let ticket = driver.store.append(REPLICA, record);
        driver.wait_for_ticket(ticket);
        driver.store.apply_through(REPLICA, Lsn(records.len() as u64));
    }
}

/// Returns false if the session is interrupted.
fn run_session(driver: &mut Driver, records: &mut Vec<Arc<Record>>, generate_record: RecordGenerator) -> bool {
    let replica = driver.recovery.replicas[0].clone();
    let get_watermark = |region: u64| {
        let watermark = replica.coverage.verified_watermarks.iter().find(|watermark| region < watermark.end_region);
        let lsn = watermark.map_or(Lsn(0), |watermark| watermark.lsn);
        if region < replica.coverage.verified_region { replica.applied.lsn } else { lsn }
    };
    let (image, base) = (Content::from_records(records), records.last().unwrap().position);
    let watermarks = image.list_regions().into_iter().flat_map(|region| {
        [
            Watermark { end_region: region, lsn: Lsn(0) },
            Watermark { end_region: region + 1, lsn: get_watermark(region) },
        ]
    });
    let mut coverage = Coverage { verified_watermarks: watermarks.collect(), ..Coverage::default() };
    driver.store.reset_replica(REPLICA, base, image.state.clone(), coverage.clone());
    driver.resolve_future(driver.store.checkpoint(REPLICA));

    let mut merges = VecDeque::new();
    for region in image.list_regions() {
        append_records(driver, records, 8, generate_record);
        // The source may be at the base, with versions that are dead by now, or as far as the learner.
        let source = Content::from_records(&records[..driver.rng.random_range(base.lsn.0 as usize..=records.len())]);
        let (blocks, split_index) = (get_region_blocks(region..region + 1), driver.rng.random_range(0..24));
        for blocks in [blocks.start..blocks.start + split_index, blocks.start + split_index..blocks.end] {
            let versions = source.read_versions(blocks, get_watermark(region).next()..=base.lsn);
            merges.push_back(driver.store.merge_versions(REPLICA, versions));
        }
        coverage.verified_region = region + 1;
        driver.store.set_coverage(REPLICA, coverage.clone());
        if driver.rng.random() {
            drop(driver.store.checkpoint(REPLICA));
        }
        append_records(driver, records, 4, generate_record);
        if driver.rng.random_bool(0.15) {
            return false;
        }
    }
    merges.into_iter().for_each(|merge| driver.resolve_future(merge).unwrap());
    true
}

/// A replica is reset only if it knows all closed gaps, so it misses no closure of a gap that it has missed.
fn generate_missed_record(driver: &mut Driver, lsn: u64, generate_record: RecordGenerator) -> Arc<Record> {
    let known_lsn = driver.recovery.replicas[0].applied.lsn;
    let record = generate_record(&mut driver.rng, lsn);
    match record.body {
        RecordBody::CloseGaps { .. } if known_lsn > Lsn(0) && lsn == known_lsn.0 + 1 => record,
        RecordBody::CloseGaps { .. } => create_record(lsn, RecordBody::EpochStart),
        _ => record,
    }
}

#[test]
fn converge_to_the_source_after_interrupted_rebuilds() {
    crate::check_seeds(60, |seed| verify_interrupted_rebuilds(seed, generate_record));
}

pub fn verify_interrupted_rebuilds(seed: u64, generate_record: RecordGenerator) {
    let (mut driver, mut records) = (Driver::with_random_options(seed), Vec::new());
    let ticket = driver.store.create_replica(REPLICA, create_header(0), create_state(), Coverage::default());
    driver.wait_for_ticket(ticket);
    loop {
        driver = driver.restart_randomly();
        for _ in 0..driver.rng.random_range(1..30) {
            records.push(generate_missed_record(&mut driver, records.len() as u64 + 1, generate_record));
        }
        if run_session(&mut driver, &mut records, generate_record) {
            break;
        }
    }
    verify_content(&mut driver, REPLICA, &Content::from_records(&records));

    let watermark = Lsn(driver.rng.random_range(0..records.len() as u64));
    let (digests, expected_digests) =
        (start_digests(&driver, watermark), compute_reference_digests(&records, watermark));
    let digests = driver.spawn_future(digests);
    append_records(&mut driver, &mut records, 40, generate_record);
    driver.wait_until(|_| digests.borrow().is_some());
    assert_eq!(digests.take(), Some(expected_digests));
}

/// A rebuild resets the source's catalog and merges versions into the files that its clones read.
#[test]
fn keep_clones_unchanged_while_their_source_is_rebuilt() {
    crate::check_seeds(20, |seed| verify_clones_of_rebuilt_source(seed, generate_record));
}

pub fn verify_clones_of_rebuilt_source(seed: u64, generate_record: RecordGenerator) {
    let (mut driver, mut records, mut clones) = (Driver::with_random_options(seed), Vec::new(), Vec::new());
    driver.wait_for_ticket(create_complete_replica(&driver.store, REPLICA));
    for clone_id in (REPLICA.0 + 1..).take(5).map(ReplicaId) {
        append_records(&mut driver, &mut records, 40, generate_record);
        let snapshot_id = SnapshotId(driver.rng.random_range(0..SNAPSHOT_ID_COUNT));
        if let Some(content) = Content::from_records(&records).clone_snapshot(snapshot_id.into()) {
            let result = driver.store.clone_replica(
                clone_id,
                create_header(0),
                REPLICA,
                snapshot_id.into(),
                Coverage::new_complete(),
            );
            driver.wait_for_ticket(result.unwrap().0);
            clones.push((clone_id, content));
        }
        append_records(&mut driver, &mut records, 20, generate_record);
        loop {
            driver = driver.restart_randomly();
            clones.iter().for_each(|(id, content)| verify_content(&mut driver, *id, content));
            for _ in 0..driver.rng.random_range(1..30) {
                records.push(generate_missed_record(&mut driver, records.len() as u64 + 1, generate_record));
            }
            if run_session(&mut driver, &mut records, generate_record) {
                break;
            }
        }
        driver.store.set_coverage(REPLICA, Coverage::new_complete());
        driver.resolve_future(driver.store.checkpoint(REPLICA));
        verify_content(&mut driver, REPLICA, &Content::from_records(&records));
        clones.iter().for_each(|(id, content)| verify_content(&mut driver, *id, content));
    }
}
