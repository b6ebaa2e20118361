//! Damaged blocks are found and repaired, whatever else happens meanwhile.

use std::cell::Cell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use tervol_controller::SnapshotCommandKind;
use tervol_gateway::IoError;
use tervol_protocol::{BLOCKS_PER_REGION, Lane, Message, RepairMessage};
use tervol_server::ScrubOptions;
use tervol_sim::{
    Address, CrashKind, Envelope, MessageKind, RuleAction, RuleId, Simulation, SimulationConfig, Violation,
};
use tervol_storage::{DiskOperation, FileName};

use crate::support::*;

define_tests!(
    repair_snapshot_version_of_block_overwritten_meanwhile,
    repair_lost_stamps_before_pending_write,
    repair_replicas_with_interleaved_damage,
    repair_different_versions_of_one_block_from_each_other,
    repair_more_ranges_than_the_queue_holds,
    scrub_replica_after_its_catch_up,
    repair_index_logs_during_verification,
    back_off_unanswered_repair,
    read_proven_regions_again_after_learner_restarts,
    pause_requests_while_repair_writes_are_pending,
    serve_reads_through_bounded_repairs_from_slow_peers,
    repair_damaged_primary_within_one_session,
    repair_lost_region_that_only_the_learner_has_allocated,
    repair_unchanged_blocks_before_promotion,
    repair_proved_region_before_promotion,
    read_damaged_region_again_in_resumed_session,
    complete_no_session_with_damage_beyond_the_repair_queue,
    scrub_end_of_replica_despite_frequent_restarts,
    fail_read_without_intact_copy_while_other_repairs_succeed,
);

/// Only the first pass starts before the scenario ends.
fn configure_one_scrub(seed: u64, initial_delay: Duration) -> SimulationConfig {
    let scrub = ScrubOptions { initial_delay, ..ScrubOptions::default() };
    SimulationConfig { scrub, server_count: 3, volume_bytes: 64 << 20, ..SimulationConfig::new(seed) }
}

/// Waits for a checkpoint first. The final audit fails unless the blocks are repaired.
fn corrupt_blocks(simulation: &mut Simulation, server: usize, blocks: &[u64]) -> Outcome {
    simulation.run_for(Duration::from_secs(5))?;
    blocks.iter().for_each(|block| assert!(simulation.corrupt_block(server, 0, *block), "block={block}"));
    Ok(())
}

fn finish_after_scrub(mut simulation: Simulation) -> Outcome {
    simulation.run_for(TIMEOUT)?;
    simulation.finish().map(drop)
}

fn repair_snapshot_version_of_block_overwritten_meanwhile(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, _]) = start_cluster(configure_one_scrub(seed, TIMEOUT / 2))?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "first")?;
    corrupt_blocks(&mut simulation, b, &[0])?;
    let rule = simulation.add_rule(RuleAction::Hold, move |envelope| {
        envelope.get_kind() == MessageKind::Repair && envelope.destination == Address::Server(b)
    });
    simulation.wait_for_held_message(rule)?;
    // The audit of an acknowledgment does not count a damaged replica, so A and C save the write first.
    let append_rule = simulation.add_rule(RuleAction::Hold, move |envelope| {
        envelope.get_kind() == MessageKind::Append && envelope.destination == Address::Server(b)
    });
    simulation.write_block(client, 0)?;
    simulation.release_messages(append_rule);
    simulation.run_for(SETTLE_DURATION / 3)?;
    simulation.release_messages(rule);
    finish_after_scrub(simulation)
}

/// In this seed, writes outdate the replies to the repair of a lost table page. The replica later becomes the only member.
#[test]
fn repair_lost_stamps_of_blocks_overwritten_during_repair() {
    tervol_sim::run_seed(SimulationConfig::generate(15_001_474)).unwrap();
}

/// A learner completes a full proof with a pending repair, misses its promotion, and starts another session.
#[test]
fn read_all_data_in_catch_up_after_repair_outlasts_proof() {
    tervol_sim::run_seed(SimulationConfig::generate(100_053_566)).unwrap();
}

/// A primary's disk loses the last writes to a WAL that then stays idle.
#[test]
fn restore_lost_end_of_idle_wal_after_restart() {
    tervol_sim::run_seed(SimulationConfig::generate(100_011_083)).unwrap();
}

/// A busy block always has a write that is logged but not applied.
fn repair_lost_stamps_before_pending_write(seed: u64) -> Outcome {
    let mut config = configure_one_scrub(seed, TIMEOUT / 2);
    config.store.replica_delta_limit = 1;
    config.store.cache_bytes = 0;
    let (mut simulation, client, [a, ..]) = start_cluster(config)?;
    simulation.run_for(Duration::from_secs(5))?;
    assert!(simulation.corrupt_table(a, 0));
    let repair_rule = simulation.intercept_kind(RuleAction::Hold, MessageKind::Repair);
    simulation.wait_for_held_message(repair_rule)?;
    let append_rule = simulation.intercept_kind(RuleAction::Hold, MessageKind::Append);
    simulation.submit_write(client, get_block_bytes(0));
    simulation.run_for(SETTLE_DURATION / 10)?;
    simulation.release_messages(repair_rule);
    simulation.run_for(SETTLE_DURATION)?;
    assert!(simulation.corrupt_block(a, 0, 0), "the location of block=0 is still lost");
    simulation.release_messages(append_rule);
    finish_after_scrub(simulation)
}

/// Each replica's damaged range includes a damaged block of both peers.
fn repair_replicas_with_interleaved_damage(seed: u64) -> Outcome {
    let (mut simulation, client, servers) = start_cluster(configure_one_scrub(seed, TIMEOUT / 2))?;
    simulation.write_blocks(client, 0..6)?;
    for (block, server) in (0..).zip(servers) {
        corrupt_blocks(&mut simulation, server, &[block, block + 3])?;
    }
    finish_after_scrub(simulation)
}

/// C is down. A cannot read the head's version of block 0, and B cannot read the snapshot's.
fn repair_different_versions_of_one_block_from_each_other(seed: u64) -> Outcome {
    let config = SimulationConfig { audit_probability: 0.0, ..configure_one_scrub(seed, TIMEOUT / 2) };
    let (mut simulation, client, [a, b, c]) = start_cluster(config)?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "first")?;
    corrupt_blocks(&mut simulation, b, &[0])?;
    simulation.write_block(client, 0)?;
    corrupt_blocks(&mut simulation, a, &[0])?;
    simulation.crash_server(c, CrashKind::Process);
    simulation.write_bytes(client, 0..512)?;
    simulation.read_block(client, 0)?;
    simulation.start_server(c);
    finish_after_scrub(simulation)
}

fn repair_more_ranges_than_the_queue_holds(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, _]) = start_cluster(configure_one_scrub(seed, TIMEOUT / 2))?;
    let blocks: Vec<_> = (0..40).map(|region| region * BLOCKS_PER_REGION).collect();
    simulation.write_blocks(client, blocks.clone())?;
    corrupt_blocks(&mut simulation, b, &blocks)?;
    let rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::Repair);
    simulation.run_for(TIMEOUT)?;
    simulation.disable_rule(rule);
    finish_after_scrub(simulation)
}

/// B is a learner when its pass starts.
fn scrub_replica_after_its_catch_up(seed: u64) -> Outcome {
    let (mut simulation, _, [_, b, _]) = start_cluster(configure_one_scrub(seed, TIMEOUT / 3))?;
    corrupt_blocks(&mut simulation, b, &[0])?;
    simulation.tolerate_corruption(b);
    simulation.crash_server(b, CrashKind::Process);
    simulation.wait_until(TIMEOUT, "B is evicted", |simulation| simulation.list_learners(0) == [b])?;
    let rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::RebuildStarted);
    simulation.start_server(b);
    simulation.run_for(TIMEOUT / 2)?;
    simulation.disable_rule(rule);
    simulation
        .wait_until(TIMEOUT, "B repairs the block", |simulation| simulation.get_server_counters(b).repairs > 0)?;
    simulation.finish().map(drop)
}

fn read_proven_regions_again_after_learner_restarts(seed: u64) -> Outcome {
    let (mut simulation, _, [_, b, _]) = start_cluster(configure_one_scrub(seed, TIMEOUT * 10))?;
    let rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::CompleteRebuild);
    simulation.wipe_disk(b);
    simulation.start_server(b);
    corrupt_blocks(&mut simulation, b, &[0])?;
    assert!(simulation.get_replica(b).coverage.verified_region > 0);
    simulation.restart_server(b, CrashKind::Process);
    simulation.disable_rule(rule);
    simulation.wait_for_promotion(b)?;
    simulation.finish().map(drop)
}

fn back_off_unanswered_repair(seed: u64) -> Outcome {
    let (mut simulation, _, [_, b, _]) = start_cluster(configure_one_scrub(seed, TIMEOUT / 2))?;
    corrupt_blocks(&mut simulation, b, &[0])?;
    let request_count = Rc::new(Cell::new(0));
    let counter = request_count.clone();
    let rule = simulation.add_rule(RuleAction::Drop, move |envelope| {
        let is_repair = envelope.get_kind() == MessageKind::Repair;
        counter.update(|count| count + usize::from(is_repair));
        is_repair
    });
    simulation.wait_until(TIMEOUT, "B requests a repair", |_| request_count.get() > 0)?;
    simulation.run_for(TIMEOUT)?;
    // Two peers, each with six requests in the first 6.2 s and then one per 5 s.
    assert!((20..=36).contains(&request_count.get()), "request_count={}", request_count.get());
    simulation.disable_rule(rule);
    finish_after_scrub(simulation)
}

fn pause_requests_while_repair_writes_are_pending(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, _]) = start_cluster(configure_one_scrub(seed, TIMEOUT / 2))?;
    let blocks: Vec<_> = (0..60).map(|region| region * BLOCKS_PER_REGION).collect();
    simulation.write_blocks(client, blocks.clone())?;
    corrupt_blocks(&mut simulation, b, &blocks)?;
    let rule = simulation.add_rule(RuleAction::Copy, move |envelope| {
        envelope.get_kind() == MessageKind::Repair && envelope.source == Address::Server(b)
    });
    simulation.move_primary(b)?;
    simulation.run_for(SETTLE_DURATION)?;
    simulation.stall_disk(b, |operation| matches!(operation, DiskOperation::Write { file: FileName::Data { .. }, .. }));
    for block in blocks {
        simulation.submit_read(client, get_block_bytes(block));
        simulation.run_for(SETTLE_DURATION / 60)?;
    }
    assert_eq!(simulation.get_held_messages(rule).len(), 32);
    simulation.disable_rule(rule);
    simulation.resume_disk(b);
    finish_after_scrub(simulation)
}

/// One reply arrives per 600 ms, so the last read waits longer than one whose block has no intact copy.
fn serve_reads_through_bounded_repairs_from_slow_peers(seed: u64) -> Outcome {
    let mut config = configure_one_scrub(seed, TIMEOUT * 10);
    config.replication_limits.hedged_read_percent = 0;
    let (mut simulation, client, [a, ..]) = start_cluster(config)?;
    let blocks: Vec<_> = (0..60).map(|region| region * BLOCKS_PER_REGION).collect();
    simulation.write_blocks(client, blocks.clone())?;
    corrupt_blocks(&mut simulation, a, &blocks)?;
    let rule = simulation.add_rule(RuleAction::Hold, move |envelope| {
        envelope.get_kind() == MessageKind::Repair && envelope.destination == Address::Server(a)
    });
    let reads: Vec<_> = blocks.iter().map(|block| simulation.submit_read(client, get_block_bytes(*block))).collect();
    let mut replies = VecDeque::new();
    for _ in 0..3 * reads.len() {
        simulation.run_for(Duration::from_millis(600))?;
        replies.extend(simulation.take_held_messages(rule));
        assert!(replies.len() <= 8, "queued_reply_count={}", replies.len());
        replies.pop_front().into_iter().for_each(|reply| simulation.deliver_message(reply));
    }
    simulation.disable_rule(rule);
    reads.into_iter().try_for_each(|read| simulation.wait_for_success(SETTLE_DURATION, read))?;
    simulation.finish().map(drop)
}

/// The primary reads only the blocks that it sends.
fn repair_damaged_primary_within_one_session(seed: u64) -> Outcome {
    let config = configure_one_scrub(seed, TIMEOUT * 10);
    let (mut simulation, client, [a, b, _]) = start_cluster_with_source(config, tervol_api::BaseSource::Primary)?;
    let blocks: Vec<_> = (0..20).map(|region| region * BLOCKS_PER_REGION).collect();
    simulation.write_blocks(client, blocks.clone())?;
    corrupt_blocks(&mut simulation, a, &blocks)?;
    simulation.wipe_disk(b);
    simulation.start_server(b);
    simulation.wait_until_healthy(TIMEOUT)?;
    assert_eq!(simulation.get_server_counters(a).rebuilds_started, 1);
    simulation.finish().map(drop)
}

/// After the rollback, region 9 has no live version, so the rebuilt primary B never sends it.
fn repair_lost_region_that_only_the_learner_has_allocated(seed: u64) -> Outcome {
    let mut config = configure_one_scrub(seed, TIMEOUT * 10);
    config.store.replica_delta_limit = 0;
    config.store.cache_bytes = 0;
    let (mut simulation, client, [_, b, c]) = start_cluster(config)?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "first")?;
    simulation.write_block(client, 9 * BLOCKS_PER_REGION)?;
    simulation.release_client(client);
    simulation.run_for(Duration::from_secs(5))?;
    assert!(simulation.corrupt_table(c, 0));
    simulation.change_snapshots(0, SnapshotCommandKind::Rollback, "first")?;
    let rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::Repair);
    simulation.wipe_disk(b);
    simulation.start_server(b);
    simulation.wait_until_healthy(TIMEOUT)?;
    simulation.move_primary(b)?;
    simulation.crash_server(c, CrashKind::Process);
    simulation.wait_until(TIMEOUT, "C is evicted", |simulation| simulation.list_learners(0) == [c])?;
    simulation.disable_rule(rule);
    simulation.finish().map(drop)
}

/// The catch-up copies another block of region 0, and nothing of region 2. The audit of the promotion reads both.
pub fn repair_unchanged_blocks_before_promotion(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, _]) = start_cluster(configure_one_scrub(seed, TIMEOUT * 10))?;
    corrupt_blocks(&mut simulation, b, &[INITIAL_BLOCKS[0], INITIAL_BLOCKS[2]])?;
    simulation.crash_server(b, CrashKind::Process);
    simulation.wait_until(TIMEOUT, "B is evicted", |simulation| simulation.list_learners(0) == [b])?;
    simulation.write_block(client, 100)?;
    simulation.start_server(b);
    simulation.wait_until(TIMEOUT, "B repairs a block", |simulation| simulation.get_server_counters(b).repairs > 0)?;
    simulation.wait_for_promotion(b)?;
    simulation.finish().map(drop)
}

/// B has proved all regions, and then finds a damaged block while it answers A's repair request. Returns B, and the rules that
/// drop B's own repair requests and the end of its session.
fn damage_proved_region_of_learner(seed: u64) -> Outcome<(Simulation, usize, [RuleId; 2])> {
    let config = SimulationConfig { audit_probability: 0.0, ..configure_one_scrub(seed, TIMEOUT * 10) };
    let (mut simulation, client, [a, b, c]) = start_cluster(config)?;
    let completions = simulation.intercept_kind(RuleAction::Drop, MessageKind::CompleteRebuild);
    simulation.wipe_disk(b);
    simulation.start_server(b);
    corrupt_blocks(&mut simulation, b, &[0])?;
    assert!(simulation.get_replica(b).coverage.verified_region > 0 && simulation.corrupt_block(a, 0, 0));
    let [requests_of_b, replies_of_c] = [b, c].map(|server| {
        simulation.add_rule(RuleAction::Drop, move |envelope| {
            envelope.get_kind() == MessageKind::Repair && envelope.source == Address::Server(server)
        })
    });
    simulation.submit_read(client, get_block_bytes(0));
    simulation
        .wait_until(TIMEOUT, "B finds the damage", |simulation| simulation.get_server_counters(b).damaged_reads > 0)?;
    simulation.disable_rule(replies_of_c);
    simulation
        .wait_until(TIMEOUT, "A repairs the block", |simulation| simulation.get_server_counters(a).repairs > 0)?;
    Ok((simulation, b, [requests_of_b, completions]))
}

fn repair_proved_region_before_promotion(seed: u64) -> Outcome {
    let (mut simulation, b, [requests, completions]) = damage_proved_region_of_learner(seed)?;
    simulation.disable_rule(completions);
    simulation.run_for(Duration::from_secs(2))?;
    assert_eq!(simulation.list_learners(0), [b]);
    simulation.disable_rule(requests);
    simulation.wait_for_promotion(b)?;
    assert!(simulation.get_server_counters(b).repairs > 0);
    simulation.finish().map(drop)
}

pub fn read_damaged_region_again_in_resumed_session(seed: u64) -> Outcome {
    let (mut simulation, b, rules) = damage_proved_region_of_learner(seed)?;
    let session = simulation.get_replica(b).coverage.session;
    simulation.wait_until(TIMEOUT, "the session restarts", |simulation| {
        simulation.get_replica(b).coverage.session > session
    })?;
    rules.into_iter().for_each(|rule| simulation.disable_rule(rule));
    simulation.wait_for_promotion(b)?;
    let repair_count = simulation.get_server_counters(b).repairs;
    simulation.finish()?;
    assert!(repair_count > 0);
    Ok(())
}

/// B has proved all regions, and then finds one damaged block more than its queue holds. Only a new session finds that again.
fn complete_no_session_with_damage_beyond_the_repair_queue(seed: u64) -> Outcome {
    const DAMAGED_BLOCK_COUNT: u64 = 257;
    let config = SimulationConfig { audit_probability: 0.0, ..configure_one_scrub(seed, TIMEOUT * 10) };
    let (mut simulation, client, [a, b, _]) = start_cluster(config)?;
    let blocks = Vec::from_iter(0..DAMAGED_BLOCK_COUNT);
    simulation.write_blocks(client, blocks.clone())?;
    let completions = simulation.intercept_kind(RuleAction::Drop, MessageKind::CompleteRebuild);
    simulation.wipe_disk(b);
    simulation.start_server(b);
    corrupt_blocks(&mut simulation, b, &blocks)?;
    let requests_of_b = simulation.add_rule(RuleAction::Hold, move |envelope| {
        envelope.get_kind() == MessageKind::Repair && envelope.source == Address::Server(b)
    });
    let (session, volume_id) = (simulation.get_replica(b).coverage.session, simulation.get_volume_config(0).volume_id);
    for block in blocks {
        simulation.deliver_message(Envelope {
            source: Address::Server(a),
            destination: Address::Server(b),
            gateway_shard: Default::default(),
            lane: Lane::Foreground,
            message: Message::Repair(RepairMessage::Request { volume_id, blocks: block..block + 1 }),
        });
    }
    simulation.run_for(SETTLE_DURATION)?;
    assert_eq!(simulation.get_server_counters(b).damaged_reads, DAMAGED_BLOCK_COUNT);
    simulation.release_messages(requests_of_b);
    simulation.disable_rule(completions);
    simulation.wait_for_promotion(b)?;
    assert!(simulation.get_replica(b).coverage.session > session);
    assert!(simulation.get_server_counters(b).repairs >= DAMAGED_BLOCK_COUNT);
    assert_eq!(simulation.get_count("server.rebuilds_stalled"), 0);
    simulation.finish().map(drop)
}

/// B scrubs less than half of its replica per boot, and is never evicted.
fn scrub_end_of_replica_despite_frequent_restarts(seed: u64) -> Outcome {
    let mut config = configure_one_scrub(seed, Duration::from_secs(1));
    config.scrub.bytes_per_second = 512 << 10;
    let (mut simulation, client, [a, b, _]) = start_cluster(config)?;
    simulation.write_blocks(client, (0..64).map(|region| region * BLOCKS_PER_REGION))?;
    corrupt_blocks(&mut simulation, b, &[63 * BLOCKS_PER_REGION])?;
    for _ in 0..60 {
        if simulation.get_server_counters(b).repairs == 0 {
            simulation.restart_server(b, CrashKind::Process);
            simulation.run_for(Duration::from_secs(2))?;
        }
    }
    assert!(simulation.get_server_counters(b).repairs > 0 && simulation.get_server_counters(a).rebuilds_started == 0);
    simulation.finish().map(drop)
}

fn fail_read_without_intact_copy_while_other_repairs_succeed(seed: u64) -> Outcome {
    let (mut simulation, client, servers) = start_cluster(configure_one_scrub(seed, TIMEOUT * 10))?;
    servers.into_iter().try_for_each(|server| corrupt_blocks(&mut simulation, server, &[0]))?;
    simulation.submit_read(client, get_block_bytes(0));
    let result = (0..8).try_for_each(|_| {
        corrupt_blocks(&mut simulation, servers[0], &[INITIAL_BLOCKS[1]])?;
        simulation.read_block(client, INITIAL_BLOCKS[1]).map(drop)
    });
    // The checks allow no error, because they assume that one replica is intact.
    assert!(matches!(result, Err(Violation::UnexpectedError { error: IoError::Unreadable, .. })), "{result:?}");
    assert!(simulation.get_server_counters(servers[0]).repairs >= 5);
    Ok(())
}

/// No scrub runs, and only a start would read the indexes.
fn repair_index_logs_during_verification(seed: u64) -> Outcome {
    let mut config = SimulationConfig { audit_probability: 0.0, ..SimulationConfig::new(seed) };
    config.store.checkpoint_interval = SETTLE_DURATION;
    let (mut simulation, _, members) = start_cluster(config)?;
    simulation.run_for(Duration::from_secs(5))?;
    let replica_ids = members.map(|server| simulation.find_replica_id(server, 0));
    members.into_iter().for_each(|server| simulation.corrupt_indexes(server));
    assert!(simulation.request_verification(0));
    simulation.run_for(Duration::from_secs(5))?;
    members.into_iter().for_each(|server| simulation.restart_server(server, CrashKind::PowerLoss));
    simulation.run_for(Duration::from_secs(5))?;
    simulation.wait_until_healthy(TIMEOUT)?;
    assert_eq!(members.map(|server| simulation.find_replica_id(server, 0)), replica_ids);
    simulation.finish().map(drop)
}
