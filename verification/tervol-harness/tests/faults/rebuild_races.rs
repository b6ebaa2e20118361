//! Guest changes to blocks that the base lane has not copied yet, or is copying.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tervol_harness::faults::{EventKind, FaultOptions};
use tervol_harness::volume::{BLOCK_SIZE, Operation, Request};
use tervol_nbd::client::Command;

use crate::messages::find_base_chunk;
use crate::scenario::*;

const CHANGES: [Operation; 3] = [Operation::Write, Operation::Trim, Operation::WriteZeroes];

/// The learner must be right without a second attempt, and then serves the final read-back. `start_sequence` is
/// the last event before the fault: on a slow machine, the initial fill can already cost a replica.
fn finish_on_learner(scenario: Scenario, learner: &str, start_sequence: u64) -> Result<()> {
    scenario.limit_rebuild_rate(None)?;
    assert!(scenario.wait_for_replacement(&scenario.backups[1])?.is_in_sync_on(learner));
    assert_eq!(scenario.sum_counter("digest_mismatches")?, 0);
    assert_eq!(scenario.find_events(start_sequence, EventKind::LearnerPlaced, None)?.len(), 1);
    scenario.set_primary(learner)?;
    scenario.finish()
}

#[test]
fn write_partial_blocks_before_they_are_copied() -> Result<()> {
    let mut scenario = Scenario::start(Setup { extra_bytes: MIB, ..Setup::default() })?;
    let size_bytes = scenario.volume.size_bytes;
    let mut expected = generate_data(0, MIB);
    scenario.write_extent(size_bytes, expected.clone())?;
    let start_sequence = scenario.mark_events()?;
    let learner = scenario.start_rebuild(STALLED_REBUILD_RATE)?;

    let sector_offsets = (size_bytes - MIB..size_bytes).step_by(3 * 512);
    let create_write = |offset| Request { operation: Operation::Write, offset, length: 512 };
    scenario.volume.execute_requests(sector_offsets.map(create_write))?;

    let (mut random, mut client) = (SmallRng::seed_from_u64(1), scenario.volume.connect()?);
    for seed in 1..=200 {
        let length = random.random_range(1..6000);
        let start = random.random_range(0..MIB - length);
        let (offset, range) = (size_bytes + start, start as usize..(start + length) as usize);
        if seed % 4 == 0 {
            client.execute_command(Command::Trim { offset, length: length as u32 })?;
            expected[range].fill(0);
        } else {
            expected[range.clone()].copy_from_slice(&generate_data(seed, length));
            client.write_at(offset, &expected[range])?;
        }
    }
    drop(client);
    scenario.expect_extent(size_bytes, expected);
    assert!(scenario.get_counter(&learner, "base_lane_bytes_received")? < size_bytes / 2);
    finish_on_learner(scenario, &learner, start_sequence)
}

#[test]
fn write_trim_and_zero_around_the_base_lane_cursor() -> Result<()> {
    let cluster = FaultOptions { has_proxy: true, ..FaultOptions::default() };
    let scenario = Scenario::start(Setup { cluster, checked_bytes: 64 * MIB, ..Setup::default() })?;
    let cursor = Arc::new(AtomicU64::new(0));
    let proxy_cursor = cursor.clone();
    let _rule = scenario.get_proxy().record_messages(move |envelope| {
        if let Some(run) = find_base_chunk(envelope).and_then(|chunk| chunk.runs.last()) {
            proxy_cursor.store(run.first_block * BLOCK_SIZE, Ordering::Relaxed);
        }
        false
    });
    let start_sequence = scenario.mark_events()?;
    let learner = scenario.start_rebuild(4 * MIB)?;

    // The range covers chunks in flight, regions that are read but not sent, and regions that are being proven.
    let (mut random, end_offset) = (SmallRng::seed_from_u64(1), scenario.volume.size_bytes - 8 * MIB);
    let deadline = std::time::Instant::now() + TIMEOUT;
    let mut request_count = 0;
    let requests = std::iter::from_fn(|| {
        std::thread::sleep(std::time::Duration::from_millis(3));
        let cursor = cursor.load(Ordering::Relaxed);
        let offset = (cursor + random.random_range(0..10_000) * 512).saturating_sub(MIB);
        let length = 512 * if random.random_ratio(1, 300) { 3000 } else { random.random_range(1..32) };
        request_count += 1;
        let request = Request { operation: CHANGES[request_count % CHANGES.len()], offset, length };
        (cursor < end_offset && std::time::Instant::now() < deadline).then_some(request)
    });
    scenario.volume.execute_requests(requests)?;
    assert!(request_count > 100, "request_count={request_count}");
    finish_on_learner(scenario, &learner, start_sequence)
}

#[test]
fn deliver_base_chunks_after_their_blocks_changed() -> Result<()> {
    let scenario = Scenario::start(FaultOptions { has_proxy: true, ..FaultOptions::default() })?;
    let start_sequence = scenario.mark_events()?;
    let learner = scenario.start_rebuild(MIB)?;
    let proxy = scenario.get_proxy();
    for operation in CHANGES {
        let rule = proxy.drop_messages(|envelope| find_base_chunk(envelope).is_some());
        let first_envelope = rule.wait_for_match(TIMEOUT)?;
        let offset =
            find_base_chunk(&first_envelope).expect("the rule selects chunks").runs[0].first_block * BLOCK_SIZE;
        scenario.volume.execute_requests([Request { operation, offset, length: 256 << 10 }])?;
        // The log lane delivers the change, and the learner applies it, before the older chunks arrive.
        scenario.wait_for_progress()?;
        proxy.deliver_messages(&rule.take_matches(), TIMEOUT)?;
    }
    finish_on_learner(scenario, &learner, start_sequence)
}
