//! An evicted backup returns, and follows the primary's log instead of a rebuild session.

use std::time::Duration;

use tervol_sim::Address::{Controller, Server};
use tervol_sim::{Client, CrashKind, MessageKind, RuleAction, Simulation, SimulationConfig};

use crate::support::*;

define_tests!(
    rejoin_with_missed_writes,
    rejoin_after_pause_as_primary,
    read_all_blocks_after_restart,
    read_all_blocks_after_restart_before_finalization,
    rejoin_with_no_acknowledgment_of_ended_process,
    resume_guest_after_second_pause,
    start_session_for_restored_disk,
    save_nothing_on_backup_whose_eviction_is_pending,
);

const REJOIN_BLOCK_COUNT: u64 = 8;
const PAUSE_DURATION: Duration = Duration::from_secs(2);

fn start_rejoin_cluster(seed: u64) -> Outcome<(Simulation, Client, [usize; 3])> {
    let mut config = SimulationConfig::new(seed);
    config.replication_limits.rejoin_bytes = get_block_bytes(REJOIN_BLOCK_COUNT).start;
    start_cluster(config)
}

fn count_rejoins_and_sessions(simulation: &Simulation) -> [u64; 2] {
    ["rejoins", "controller.session_started"].map(|name| simulation.get_count(name))
}

pub fn rejoin_with_missed_writes(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, _]) = start_rejoin_cluster(seed)?;
    simulation.pause_node(Server(b));
    simulation.write_block(client, 1)?;
    simulation.run_for(PAUSE_DURATION)?;
    assert_eq!(simulation.list_learners(0), [b]);
    let expected = simulation.write_block(client, 2)?;
    simulation.resume_node(Server(b));
    simulation.wait_until_healthy(PAUSE_DURATION)?;
    assert_eq!(count_rejoins_and_sessions(&simulation), [1, 0]);
    simulation.move_primary(b)?;
    assert_eq!(simulation.read_block(client, 2)?, [expected]);
    simulation.finish().map(drop)
}

/// A has a record that no other replica got.
fn rejoin_after_pause_as_primary(seed: u64) -> Outcome {
    let (mut simulation, client, [a, ..]) = start_rejoin_cluster(seed)?;
    let rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::Append);
    let write = simulation.submit_write(client, get_block_bytes(1));
    simulation.run_for(SETTLE_DURATION / 10)?;
    simulation.pause_node(Server(a));
    simulation.disable_rule(rule);
    simulation.wait_for_success(TIMEOUT, write)?;
    simulation.run_for(PAUSE_DURATION)?;
    simulation.resume_node(Server(a));
    simulation.wait_until_healthy(PAUSE_DURATION)?;
    assert_eq!((count_rejoins_and_sessions(&simulation), simulation.get_count("server.log_truncations")), ([1, 0], 1));
    simulation.finish().map(drop)
}

fn check_restart_with_damaged_block(mut config: SimulationConfig) -> Outcome {
    (config.replication_limits.rejoin_bytes, config.audit_probability) = (u64::MAX, 0.0);
    let (mut simulation, client, [_, b, _]) = start_cluster(config)?;
    simulation.run_for(TIMEOUT / 10)?;
    assert!(simulation.corrupt_block(b, 0, INITIAL_BLOCKS[1]));
    simulation.crash_server(b, CrashKind::Process);
    simulation.write_block(client, 1)?;
    simulation.wait_until(TIMEOUT, "B is evicted", |simulation| simulation.list_learners(0) == [b])?;
    simulation.start_server(b);
    simulation.wait_for_promotion(b)?;
    assert!(simulation.get_count("rejoins") == 0 && simulation.get_server_counters(b).repairs > 0);
    simulation.finish().map(drop)
}

fn read_all_blocks_after_restart(seed: u64) -> Outcome {
    check_restart_with_damaged_block(SimulationConfig::new(seed))
}

fn read_all_blocks_after_restart_before_finalization(seed: u64) -> Outcome {
    let initial_cluster_version = tervol_protocol::ClusterVersion(6);
    check_restart_with_damaged_block(SimulationConfig { initial_cluster_version, ..SimulationConfig::new(seed) })
}

/// B's first process has acknowledged the whole log. Its second one answers pings, but has yet to register.
fn rejoin_with_no_acknowledgment_of_ended_process(seed: u64) -> Outcome {
    let (mut simulation, _, [_, b, _]) = start_rejoin_cluster(seed)?;
    simulation.run_for(SETTLE_DURATION)?;
    let evictions = simulation.intercept_kind(RuleAction::Hold, MessageKind::EvictionProposal);
    let registrations = simulation.intercept_kind(RuleAction::Drop, MessageKind::Register);
    simulation.crash_server(b, CrashKind::Process);
    simulation.wait_for_held_message(evictions)?;
    simulation.start_server(b);
    simulation.release_messages(evictions);
    simulation.run_for(PAUSE_DURATION)?;
    simulation.disable_rule(registrations);
    simulation.wait_until_healthy(TIMEOUT)?;
    assert!(matches!(count_rejoins_and_sessions(&simulation), [0, (1..)]));
    simulation.finish().map(drop)
}

/// B misses too much to rejoin, and its catch-up never ends. C is then evicted although it has every saved write.
fn resume_guest_after_second_pause(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_rejoin_cluster(seed)?;
    let rule = simulation.intercept_kind(RuleAction::Hold, MessageKind::CompleteRebuild);
    simulation.pause_node(Server(b));
    simulation.write_blocks(client, 0..REJOIN_BLOCK_COUNT)?;
    simulation.run_for(PAUSE_DURATION)?;
    simulation.resume_node(Server(b));
    simulation.wait_for_held_message(rule)?;

    simulation.pause_node(Server(c));
    let write = simulation.submit_write(client, get_block_bytes(1));
    simulation.run_for(PAUSE_DURATION)?;
    assert_eq!(simulation.list_members(0), [a]);
    simulation.resume_node(Server(c));
    simulation.wait_for_success(SETTLE_DURATION, write)?;
    simulation.disable_rule(rule);
    simulation.finish().map(drop)
}

/// The copy has the whole log, but the blocks of a restored disk need a proof.
fn start_session_for_restored_disk(seed: u64) -> Outcome {
    let (mut simulation, _, [_, b, _]) = start_rejoin_cluster(seed)?;
    let old_disk = simulation.snapshot_disk(b);
    simulation.restart_server(b, CrashKind::Process);
    simulation.run_for(PAUSE_DURATION)?;
    simulation.restore_disk(b, &old_disk);
    simulation.wait_until(TIMEOUT, "B is evicted", |simulation| simulation.list_learners(0) == [b])?;
    simulation.start_server(b);
    simulation.wait_until_healthy(TIMEOUT)?;
    assert!(matches!(count_rejoins_and_sessions(&simulation), [0, (1..)]));
    simulation.finish().map(drop)
}

/// The controllers may have evicted B, and would then elect C without a write that only A and B have.
fn save_nothing_on_backup_whose_eviction_is_pending(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, c]) = start_rejoin_cluster(seed)?;
    simulation.pause_node(Server(b));
    simulation.write_block(client, 0)?;
    simulation.wait_for_kind(MessageKind::EvictionProposal)?;
    simulation.pause_node(Controller);
    simulation.resume_node(Server(b));
    simulation.run_for(PAUSE_DURATION)?;
    simulation.crash_server(c, CrashKind::Process);
    let write = simulation.submit_write(client, get_block_bytes(0));
    simulation.run_for(TIMEOUT)?;
    assert_eq!((simulation.list_members(0).len(), simulation.get_result(write)), (3, None));
    simulation.resume_node(Controller);
    simulation.wait_for_success(PAUSE_DURATION, write)?;
    assert_eq!(simulation.get_count("rejoins"), 1);
    simulation.finish().map(drop)
}
