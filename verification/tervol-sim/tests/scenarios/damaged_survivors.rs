//! The last reachable member is damaged, and the intact copies are on replicas that it could evict or reset.

use std::time::Duration;

use tervol_sim::{Address, Client, CrashKind, MessageKind, RuleAction, Simulation, SimulationConfig};
use tervol_storage::{DiskOperation, FileName};

use crate::support::*;

define_tests!(
    repair_lost_stamps_of_sole_member_from_learners,
    keep_silent_member_while_primary_is_damaged,
    apply_saved_writes_before_a_reset,
    resign_only_once_a_successor_has_returned,
    name_unreadable_block_under_repair_in_recovery_plan,
);

/// Three servers that merge every change into a table, and cache none of its pages.
fn start_with_uncached_tables(seed: u64) -> Outcome<(Simulation, Client, [usize; 3])> {
    let mut config = SimulationConfig { server_count: 3, ..SimulationConfig::new(seed) };
    config.store.replica_delta_limit = 0;
    config.store.cache_bytes = 0;
    config.scrub.initial_delay = TIMEOUT;
    let (mut simulation, client, members) = start_cluster(config)?;
    simulation.run_for(Duration::from_secs(5))?;
    Ok((simulation, client, members))
}

fn repair_lost_stamps_of_sole_member_from_learners(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_with_uncached_tables(seed)?;
    let expected = simulation.read_block(client, 0)?;
    simulation.pause_node(Address::Server(c));
    simulation.wait_until(TIMEOUT, "C is evicted", |simulation| simulation.list_learners(0) == [c])?;
    simulation.pause_node(Address::Server(b));
    simulation.resume_node(Address::Server(c));
    simulation.wait_until(TIMEOUT, "A is the only member", |simulation| simulation.list_members(0) == [a])?;
    assert!(simulation.corrupt_table(a, 0));
    simulation.resume_node(Address::Server(b));
    simulation.wait_until_healthy(TIMEOUT)?;
    assert_eq!(simulation.read_block(client, 0)?, expected);
    simulation.finish().map(drop)
}

/// C's catch-up needs commits, and A cannot repair a block until the repair messages pass again.
fn keep_silent_member_while_primary_is_damaged(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_with_uncached_tables(seed)?;
    simulation.crash_server(c, CrashKind::Process);
    simulation.wait_until(TIMEOUT, "C is evicted", |simulation| simulation.list_learners(0) == [c])?;
    let repair_rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::Repair);
    assert!(simulation.corrupt_block(a, 0, 0));
    simulation.tolerate_corruption(a);
    simulation.pause_node(Address::Server(b));
    let read = simulation.submit_read(client, get_block_bytes(0));
    simulation.run_for(SETTLE_DURATION)?;
    simulation.start_server(c);
    simulation.run_for(Duration::from_secs(15))?;
    assert!(simulation.get_count("server.rebuilds_started") > 0);
    assert_eq!(simulation.get_count("server.single_member_sets_proposed"), 0);
    simulation.disable_rule(repair_rule);
    simulation.wait_for_success(TIMEOUT, read)?;
    simulation.finish().map(drop)
}

/// B flushes a write, and is evicted before it learns that the write is committed. A's copy is then damaged.
fn apply_saved_writes_before_a_reset(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_with_uncached_tables(seed)?;
    simulation.pause_node(Address::Server(c));
    simulation.wait_until(TIMEOUT, "C is evicted", |simulation| simulation.list_learners(0) == [c])?;
    let expected = simulation.write_block(client, 1)?;
    simulation.crash_server(b, CrashKind::Process);
    simulation.run_for(Duration::from_secs(5))?;
    simulation.resume_node(Address::Server(c));
    simulation.wait_until(TIMEOUT, "A is the only member", |simulation| simulation.list_members(0) == [a])?;
    simulation.wipe_disk(c);
    assert!(simulation.corrupt_block(a, 0, 1));
    simulation.tolerate_corruption(a);
    simulation.start_server(b);
    simulation.wait_for_promotion(b)?;
    assert_eq!(simulation.read_block(client, 1)?, [expected]);
    simulation.finish().map(drop)
}

/// A's repairs from the learner C never become readable.
fn resign_only_once_a_successor_has_returned(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_with_uncached_tables(seed)?;
    simulation.pause_node(Address::Server(c));
    simulation.wait_until(TIMEOUT, "C is evicted", |simulation| simulation.list_learners(0) == [c])?;
    let epoch = simulation.get_volume_config(0).epoch;
    simulation.crash_server(b, CrashKind::Process);
    simulation.fail_next_reads(a, u32::MAX);
    let read = simulation.submit_read(client, get_block_bytes(0));
    simulation.run_for(SETTLE_DURATION)?;
    simulation.resume_node(Address::Server(c));
    simulation.run_for(Duration::from_secs(15))?;
    assert!(simulation.get_server_counters(a).repairs > 0);
    assert_eq!((simulation.get_volume_config(0).epoch, simulation.list_members(0).len()), (epoch, 2));
    simulation.start_server(b);
    simulation.wait_for_success(Duration::from_secs(10), read)?;
    simulation.finish().map(drop)
}

/// A guest's read makes A repair block 0 from the learner C again and again.
fn name_unreadable_block_under_repair_in_recovery_plan(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_with_uncached_tables(seed)?;
    simulation.pause_node(Address::Server(c));
    simulation.wait_until(TIMEOUT, "C is evicted", |simulation| simulation.list_learners(0) == [c])?;
    simulation.crash_server(b, CrashKind::Process);
    simulation.fail_next_reads(a, u32::MAX);
    simulation.submit_read(client, get_block_bytes(0));
    simulation.run_for(SETTLE_DURATION)?;
    simulation.resume_node(Address::Server(c));
    simulation.run_for(Duration::from_secs(5))?;
    let name = simulation.get_volume_config(0).name.clone();
    assert!(simulation.get_server_counters(a).repairs > 0);
    simulation.stall_disk(a, |operation| matches!(operation, DiskOperation::Write { file: FileName::Data { .. }, .. }));
    simulation.run_for(Duration::from_millis(250))?;
    assert!(simulation.request_recovery_plan(&name, None));
    simulation.run_for(Duration::from_millis(100))?;
    simulation.resume_disk(a);
    let (_, plan) = simulation.wait_for_recovery_plan()?.expect("A is damaged");
    assert!(plan.damaged_byte_ranges.iter().any(|range| range.contains(&0)), "{plan:?}");
    simulation.finish().map(drop)
}
