//! A slow rebuild continues, and a stuck one is restarted.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tervol_protocol::{BLOCKS_PER_REGION, Lane, Message, REGION_BYTES};
use tervol_sim::{Address, MessageKind, RuleAction, SimulationConfig};
use tervol_storage::{DiskOperation, FileName};

use crate::support::*;

define_tests!(
    restart_session_without_progress,
    limit_copy_beyond_learner_checkpoint,
    finish_slow_digest,
    keep_session_behind_large_record,
    move_base_lane_to_idle_source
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

/// The learner writes and proves regions, but cannot complete a checkpoint. A crash would lose all of them.
fn limit_copy_beyond_learner_checkpoint(seed: u64) -> Outcome {
    const REGION_COUNT: u64 = 128;
    let config = SimulationConfig { volume_bytes: REGION_COUNT * REGION_BYTES, ..SimulationConfig::new(seed) };
    let (mut simulation, client, [_, _, c]) = start_cluster(config)?;
    simulation.write_blocks(client, (0..REGION_COUNT).map(|region| region * BLOCKS_PER_REGION))?;
    let d = simulation.replace_backup(c)?;
    simulation.wait_until(TIMEOUT, "the copy starts", |simulation| {
        simulation.get_count("server.base_lane_bytes_received") > 0
    })?;
    simulation
        .stall_disk(d, |operation| matches!(operation, DiskOperation::Write { file: FileName::Manifest { .. }, .. }));
    // The writes show that the disk is busy, not stalled.
    for _ in 0..20 {
        simulation.write_block(client, 0)?;
        simulation.run_for(Duration::from_millis(20))?;
    }
    let verified_region = simulation.inspect_replica(d, 0).expect("the learner exists").coverage.verified_region;
    assert!((1..=REGION_COUNT / 20).contains(&verified_region), "verified_region={verified_region}");
    simulation.resume_disk(d);
    simulation.wait_for_promotion(d)?;
    assert_eq!(simulation.get_count("controller.session_started"), 1);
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

/// Two survivors share four lanes, and one finishes its own while the other is delayed.
fn move_base_lane_to_idle_source(seed: u64) -> Outcome {
    let config = SimulationConfig {
        server_count: 3,
        volume_count: 4,
        volume_bytes: 8 * REGION_BYTES,
        ..SimulationConfig::new(seed)
    };
    let mut simulation = tervol_sim::Simulation::start(config)?;
    for volume in 0..4 {
        let client = simulation.attach_volume(0, volume, false)?;
        simulation.write_blocks(client, (0..8 * BLOCKS_PER_REGION).step_by(32))?;
    }
    let busy_source = Address::Server(seed as usize % 2);
    let rule = simulation.add_rule(RuleAction::Hold, move |envelope| {
        envelope.source == busy_source && envelope.get_kind() == MessageKind::BaseChunk
    });
    simulation.wipe_disk(2);
    simulation.start_server(2);
    simulation.wait_for_held_message(rule)?;
    simulation.run_for(simulation.get_config().failure_timeout)?;
    let move_count = simulation.get_count("server.base_lane_moves");
    simulation.take_held_messages(rule).into_iter().for_each(|envelope| simulation.deliver_message(envelope));
    simulation.disable_rule(rule);
    simulation.wait_until_healthy(TIMEOUT)?;
    assert!(simulation.get_count("server.base_lane_moves") > move_count);
    assert_eq!(simulation.get_count("server.rebuilds_interrupted"), 0);
    simulation.finish().map(drop)
}
