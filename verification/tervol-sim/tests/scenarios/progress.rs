//! A slow rebuild continues, and a stuck one is restarted.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use tervol_protocol::{BLOCK_BYTES, BLOCKS_PER_REGION, Lane, Message, REGION_BYTES};
use tervol_sim::{Address, Client, MessageKind, RuleAction, Simulation, SimulationConfig};
use tervol_storage::{DiskOperation, FileName};

use crate::support::*;

define_tests!(
    restart_session_without_progress,
    limit_copy_beyond_learner_checkpoint,
    finish_copy_before_checkpoint_and_proof,
    write_scattered_regions_together,
    finish_slow_digest,
    keep_session_behind_large_record,
    divide_copy_between_survivors,
    move_ranges_from_stalled_sender
);

/// Both sides answer all heartbeats, but the session never learns that the learner is complete.
fn restart_session_without_progress(seed: u64) -> Outcome {
    let (mut simulation, _, [_, _, c]) = start_cluster(SimulationConfig::new(seed))?;
    let rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::RebuildCompleted);
    let d = simulation.replace_backup(c)?;
    let session = simulation.find_session(d);
    simulation.wait_until(TIMEOUT, "the session ends", |simulation| simulation.find_session(d) != session)?;
    assert_eq!(simulation.get_count("server.rebuilds_stalled"), 1);
    assert!(simulation.get_cluster_state().get_events().iter().any(|event| event.detail.contains("NoProgress")));
    simulation.disable_rule(rule);
    simulation.wait_for_promotion(d)?;
    simulation.finish().map(drop)
}

const THIN_REGION_COUNT: u64 = 128;

/// Each region has one block.
fn start_thin_cluster(seed: u64, max_bytes_per_second: Option<u64>) -> Outcome<(Simulation, Client, [usize; 3])> {
    let mut config = SimulationConfig { volume_bytes: THIN_REGION_COUNT * REGION_BYTES, ..SimulationConfig::new(seed) };
    config.rebuild_limits.max_bytes_per_second = max_bytes_per_second;
    let (mut simulation, client, servers) = start_cluster_with_source(config, tervol_api::BaseSource::Auto)?;
    simulation.write_blocks(client, (0..THIN_REGION_COUNT).map(|region| region * BLOCKS_PER_REGION))?;
    Ok((simulation, client, servers))
}

/// Returns the number of regions that the learner receives in 0.4 s in which it cannot complete a checkpoint.
fn count_regions_during_checkpoint(seed: u64, max_bytes_per_second: Option<u64>) -> Outcome<u64> {
    let (mut simulation, client, [_, _, c]) = start_thin_cluster(seed, max_bytes_per_second)?;
    let d = simulation.replace_backup(c)?;
    let rule = simulation.intercept_kind(RuleAction::Hold, MessageKind::Digest);
    simulation.wait_for_kind(MessageKind::BaseChunk)?;
    simulation
        .stall_disk(d, |operation| matches!(operation, DiskOperation::Write { file: FileName::Manifest { .. }, .. }));
    // The writes show that the disk is busy, not stalled.
    for _ in 0..20 {
        simulation.write_block(client, 1)?;
        simulation.run_for(Duration::from_millis(20))?;
    }
    let region_count = simulation.get_count("server.base_lane_bytes_received") / BLOCK_BYTES;
    simulation.resume_disk(d);
    simulation.release_messages(rule);
    simulation.wait_for_promotion(d)?;
    assert_eq!(simulation.get_count("controller.session_started"), 1);
    simulation.finish().map(|_| region_count)
}

/// The rate limit alone would allow 10 regions.
fn limit_copy_beyond_learner_checkpoint(seed: u64) -> Outcome {
    let region_count = count_regions_during_checkpoint(seed, Some(25 * BLOCK_BYTES))?;
    assert!((1..=THIN_REGION_COUNT / 20).contains(&region_count), "region_count={region_count}");
    Ok(())
}

fn finish_copy_before_checkpoint_and_proof(seed: u64) -> Outcome {
    assert_eq!(count_regions_during_checkpoint(seed, None)?, THIN_REGION_COUNT);
    Ok(())
}

fn write_scattered_regions_together(seed: u64) -> Outcome {
    let (mut simulation, _, [_, _, c]) = start_thin_cluster(seed, None)?;
    let d = simulation.replace_backup(c)?;
    let offsets = Rc::new(RefCell::new(BTreeSet::new()));
    let recorded_offsets = offsets.clone();
    simulation.stall_disk(d, move |operation| {
        if let DiskOperation::Write { file: FileName::Data { .. }, offset, .. } = *operation {
            recorded_offsets.borrow_mut().insert(offset);
        }
        false
    });
    simulation.wait_for_promotion(d)?;
    let write_count = offsets.borrow().len() as u64;
    assert!((1..=THIN_REGION_COUNT / 4).contains(&write_count), "write_count={write_count}");
    simulation.resume_disk(d);
    simulation.finish().map(drop)
}

/// The barrier scans the table in steps of 64 regions, and each read of the primary's table takes four timeouts.
fn finish_slow_digest(seed: u64) -> Outcome {
    const REGION_COUNT: u64 = 384;
    let mut config = SimulationConfig { volume_bytes: REGION_COUNT * REGION_BYTES, ..SimulationConfig::new(seed) };
    config.audit_probability = 0.0;
    config.store.replica_delta_limit = 1;
    config.store.max_scanned_region_count = REGION_COUNT;
    let (mut simulation, client, [a, _, c]) = start_cluster(config)?;
    simulation.write_blocks(client, (0..REGION_COUNT).map(|region| region * BLOCKS_PER_REGION))?;
    let d = simulation.replace_backup(c)?;
    simulation.wait_until(TIMEOUT, "all regions are verified", |simulation| {
        simulation.inspect_replica(d, 0).is_some_and(|replica| replica.coverage.verified_region >= REGION_COUNT)
    })?;
    let read_duration = Duration::from_secs(4);
    let mut digest_duration = Duration::ZERO;
    let start_times = Rc::new(RefCell::new(BTreeMap::new()));
    while !simulation.list_members(0).contains(&d) {
        let start_times = start_times.clone();
        // A resumed read may complete after the next stall has begun, and must not stall twice.
        simulation.stall_disk(a, move |operation| {
            let DiskOperation::Read { file: FileName::Table { .. }, offset, length } = *operation else { return false };
            *start_times.borrow_mut().entry((offset, length)).or_insert(digest_duration) == digest_duration
        });
        // The writes show that the disk is busy, not stalled.
        for _ in 0..20 {
            simulation.write_block(client, 0)?;
            simulation.run_for(read_duration / 20)?;
        }
        simulation.resume_disk(a);
        simulation.run_for(Duration::from_micros(400))?;
        digest_duration += read_duration;
        assert_eq!(simulation.get_count("controller.session_started"), 1, "digest_duration={digest_duration:?}");
    }
    assert!(digest_duration > Duration::from_secs(12), "digest_duration={digest_duration:?}");
    simulation.finish().map(drop)
}

/// One record occupies the log lane for two timeouts, while the base lane sends nothing.
fn keep_session_behind_large_record(seed: u64) -> Outcome {
    let (mut simulation, client, [_, _, c]) = start_cluster(SimulationConfig::new(seed))?;
    let chunk_rule = simulation.add_rule(RuleAction::Hold, is_base_chunk_after_first_region);
    let d = simulation.replace_backup(c)?;
    simulation.wait_for_kind(MessageKind::Verified)?;
    // Pings are held too, so that only the learner's own acknowledgments can keep the session.
    let log_rule = simulation
        .add_rule(RuleAction::Hold, |envelope| envelope.lane == Lane::Log || matches!(envelope.message, Message::Ping));
    simulation.write_block(client, 0)?;
    simulation.run_for(Duration::from_secs(2))?;
    simulation.release_messages(log_rule);
    simulation.release_messages(chunk_rule);
    simulation.wait_for_promotion(d)?;
    assert_eq!(simulation.get_count("controller.session_started"), 1);
    simulation.finish().map(drop)
}

fn count_sent_blocks(simulation: &Simulation, server: usize) -> u64 {
    simulation.get_server_counters(server).base_lane_bytes_sent / BLOCK_BYTES
}

fn divide_copy_between_survivors(seed: u64) -> Outcome {
    let (mut simulation, _, [a, b, c]) = start_thin_cluster(seed, None)?;
    let d = simulation.replace_backup(c)?;
    simulation.wait_for_promotion(d)?;
    let block_counts = [a, b].map(|server| count_sent_blocks(&simulation, server));
    assert!(block_counts.iter().all(|count| *count > THIN_REGION_COUNT / 4), "block_counts={block_counts:?}");
    assert_eq!(simulation.get_count("server.base_lane_bytes_received") / BLOCK_BYTES, THIN_REGION_COUNT);
    simulation.finish().map(drop)
}

/// No chunk of one survivor arrives. The other finishes the copy long before that lane's timeout.
fn move_ranges_from_stalled_sender(seed: u64) -> Outcome {
    let (mut simulation, _, servers) = start_thin_cluster(seed, None)?;
    let stalled_source = Address::Server(servers[seed as usize % 2]);
    let rule = simulation.add_rule(RuleAction::Hold, move |envelope| {
        envelope.source == stalled_source && envelope.get_kind() == MessageKind::BaseChunk
    });
    let d = simulation.replace_backup(servers[2])?;
    simulation.run_for(Duration::from_secs(2))?;
    assert!(simulation.list_members(0).contains(&d));
    assert_eq!(simulation.get_count("server.base_lane_moves"), 1);
    assert_eq!(simulation.get_count("controller.session_started"), 1);
    simulation.release_messages(rule);
    simulation.finish().map(drop)
}
