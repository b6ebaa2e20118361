//! A former member has an unapplied saved write that precedes the history of its restarted primary.

use std::time::Duration;

use tervol_api::ServerMode;
use tervol_protocol::MAX_HISTORY_EPOCH_COUNT;
use tervol_sim::{
    Address, Client, CrashKind, LinkFault, MessageKind, RuleAction, Simulation, SimulationConfig, Violation, WriteId,
};

use crate::support::*;

define_tests!(
    keep_saved_write_after_a_restart_of_the_sole_member,
    keep_saved_write_after_two_restarts_of_the_sole_member,
    keep_saved_write_after_five_restarts_of_the_sole_member,
    keep_saved_write_after_70_restarts_of_the_sole_member,
    keep_saved_write_after_a_replacement_of_the_sole_member,
    keep_saved_write_of_first_former_member_after_many_elections,
    keep_saved_write_of_last_former_member_after_many_elections,
    keep_saved_write_between_many_elections,
    keep_saved_write_between_many_elections_across_restarts,
    retain_saved_write_that_precedes_the_history,
    retain_lost_write_that_precedes_the_history,
    retain_lost_write_of_a_quarantined_replica
);

/// B flushes a write, and is evicted before it learns that the write is committed. A commits later records, restarts
/// `restart_count` times, and then has a damaged copy. If `is_replaced`, C is rebuilt from A and has that copy instead.
fn check_saved_write(seed: u64, restart_count: usize, is_replaced: bool) -> Outcome {
    let mut config = SimulationConfig { server_count: 3, ..SimulationConfig::new(seed) };
    config.replacement_delay = 10 * TIMEOUT;
    let (mut simulation, client, [a, b, c]) = start_cluster(config)?;
    simulation.pause_node(Address::Server(c));
    simulation.wait_until(TIMEOUT, "C is evicted", |simulation| simulation.list_learners(0) == [c])?;
    let expected = simulation.write_block(client, 1)?;
    simulation.crash_server(b, CrashKind::Process);
    simulation.run_for(Duration::from_secs(5))?;
    simulation.resume_node(Address::Server(c));
    simulation.wait_until(TIMEOUT, "A is the only member", |simulation| simulation.list_members(0) == [a])?;
    simulation.wipe_disk(c);
    for _ in 0..restart_count {
        simulation.run_for(Duration::from_secs(5))?;
        simulation.crash_server(a, CrashKind::Process);
        simulation.start_server(a);
    }
    simulation.run_for(Duration::from_secs(5))?;
    if is_replaced {
        simulation.start_server(c);
        simulation.wait_for_promotion(c)?;
        simulation.crash_server(a, CrashKind::Process);
        simulation.wait_until(TIMEOUT, "C is the primary", |simulation| simulation.find_primary(0) == Some(c))?;
        simulation.run_for(Duration::from_secs(5))?;
    }
    let primary = if is_replaced { c } else { a };
    assert!(simulation.corrupt_block(primary, 0, 1));
    simulation.tolerate_corruption(primary);
    simulation.start_server(b);
    simulation.wait_for_promotion(b)?;
    assert_eq!(simulation.read_block(client, 1)?, [expected]);
    simulation.finish().map(drop)
}

fn keep_saved_write_after_a_restart_of_the_sole_member(seed: u64) -> Outcome {
    check_saved_write(seed, 1, false)
}

/// The applied position of A is then in a later epoch than the write.
fn keep_saved_write_after_two_restarts_of_the_sole_member(seed: u64) -> Outcome {
    check_saved_write(seed, 2, false)
}

fn keep_saved_write_after_five_restarts_of_the_sole_member(seed: u64) -> Outcome {
    check_saved_write(seed, 5, false)
}

/// Without a learner, a header stores 64 epochs.
fn keep_saved_write_after_70_restarts_of_the_sole_member(seed: u64) -> Outcome {
    check_saved_write(seed, 70, false)
}

/// The log of C starts in a later epoch than the write.
fn keep_saved_write_after_a_replacement_of_the_sole_member(seed: u64) -> Outcome {
    check_saved_write(seed, 1, true)
}

/// Causes `election_count` elections, which must be even. The last one elects `primary` again.
fn alternate_primary(simulation: &mut Simulation, [primary, backup]: [usize; 2], election_count: usize) -> Outcome {
    [backup, primary].into_iter().cycle().take(election_count).try_for_each(|server| {
        simulation.move_primary(server)?;
        simulation.run_for(SETTLE_DURATION)
    })
}

/// The members are A and B, then A and C, and then only A, with one of `election_counts` each. B leaves with an unapplied
/// saved write, C loses its disk, and the copy of A is damaged. Returns B, which is down, and the write.
fn damage_saved_write_after_elections(
    seed: u64,
    election_counts: [usize; 3],
) -> Outcome<(Simulation, Client, usize, WriteId)> {
    let mut config = SimulationConfig { server_count: 3, ..SimulationConfig::new(seed) };
    config.replacement_delay = 100 * TIMEOUT;
    let (mut simulation, client, [a, b, c]) = start_cluster(config)?;
    simulation.pause_node(Address::Server(c));
    simulation.wait_until(TIMEOUT, "C is evicted", |simulation| simulation.list_learners(0) == [c])?;
    alternate_primary(&mut simulation, [a, b], election_counts[0])?;
    let expected = simulation.write_block(client, 1)?;
    simulation.crash_server(b, CrashKind::Process);
    simulation.resume_node(Address::Server(c));
    simulation.wait_until(TIMEOUT, "C has replaced B", |simulation| simulation.list_learners(0) == [b])?;
    alternate_primary(&mut simulation, [a, c], election_counts[1])?;
    simulation.wipe_disk(c);
    simulation.start_server(c);
    simulation.wait_until(TIMEOUT, "A is the only member", |simulation| simulation.list_members(0) == [a])?;
    simulation.wipe_disk(c);
    for _ in 0..election_counts[2] {
        simulation.restart_server(a, CrashKind::Process);
        simulation.wait_for_election()?;
        simulation.run_for(SETTLE_DURATION)?;
    }
    simulation.run_for(Duration::from_secs(5))?;
    assert!(simulation.corrupt_block(a, 0, 1));
    simulation.tolerate_corruption(a);
    Ok((simulation, client, b, expected))
}

fn check_saved_write_after_elections(seed: u64, election_counts: [usize; 3]) -> Outcome {
    let (mut simulation, client, b, expected) = damage_saved_write_after_elections(seed, election_counts)?;
    simulation.start_server(b);
    simulation.wait_for_promotion(b)?;
    assert_eq!(simulation.read_block(client, 1)?, [expected]);
    simulation.finish().map(drop)
}

fn keep_saved_write_of_first_former_member_after_many_elections(seed: u64) -> Outcome {
    check_saved_write_after_elections(seed, [0, 200, 140])
}

fn keep_saved_write_of_last_former_member_after_many_elections(seed: u64) -> Outcome {
    check_saved_write_after_elections(seed, [200, 0, 140])
}

fn keep_saved_write_between_many_elections(seed: u64) -> Outcome {
    check_saved_write_after_elections(seed, [130, 70, 0])
}

fn keep_saved_write_between_many_elections_across_restarts(seed: u64) -> Outcome {
    check_saved_write_after_elections(seed, [200, 140, 3])
}

/// Only the unapplied record of B has the write, and nothing shows whether it is committed.
pub fn retain_saved_write_that_precedes_the_history(seed: u64) -> Outcome {
    let (mut simulation, _, b, _) = damage_saved_write_after_elections(seed, [0, MAX_HISTORY_EPOCH_COUNT + 2, 0])?;
    start_and_check_retention(&mut simulation, b)
}

/// A has applied a write that B has lost with its disk's rollback, and that C never got. The operator removes A, so B and C
/// continue without it. Returns while A is down.
fn lose_applied_write(seed: u64) -> Outcome<(Simulation, [usize; 3])> {
    let mut config = SimulationConfig { server_count: 3, ..SimulationConfig::new(seed) };
    config.replacement_delay = 100 * TIMEOUT;
    let (mut simulation, client, [a, b, c]) = start_cluster(config)?;
    simulation.run_for(TIMEOUT)?;
    let rules = [simulation.drop_appends_to(c), simulation.intercept_kind(RuleAction::Drop, MessageKind::GuestSaved)];
    simulation.cut_link(Address::Server(b), Address::Controller, LinkFault::Drop);
    let (disk, lsn) = (simulation.snapshot_disk(b), simulation.get_last_lsn(a));
    simulation.submit_write(client, get_block_bytes(1));
    simulation.wait_until(TIMEOUT, "A applies the write", |simulation| simulation.get_replica(a).applied_lsn > lsn)?;
    simulation.restore_disk(b, &disk);
    simulation.restore_link(Address::Server(b), Address::Controller);
    simulation.crash_server(c, CrashKind::Process);
    simulation.restart_gateway();
    // A writes its commit marker, but cannot evict B or C.
    simulation.cut_link(Address::Server(a), Address::Controller, LinkFault::Drop);
    simulation.run_for(Duration::from_secs(1))?;
    simulation.crash_server(a, CrashKind::Process);
    simulation.restore_link(Address::Server(a), Address::Controller);
    rules.into_iter().for_each(|rule| simulation.disable_rule(rule));
    [b, c].into_iter().for_each(|server| simulation.start_server(server));
    simulation.run_for(Duration::from_secs(20))?;
    assert!(simulation.request_server_mode(a, ServerMode::Removed));
    let outcome = simulation.run_for(TIMEOUT);
    assert!(matches!(outcome, Err(Violation::SavedWriteLost { .. })), "outcome={outcome:?}");
    simulation.accept_lost_writes(0);
    simulation.wait_until(TIMEOUT, "A is evicted", |simulation| simulation.list_learners(0) == [a])?;
    assert!(simulation.request_server_mode(a, ServerMode::Active));
    Ok((simulation, [a, b, c]))
}

pub fn retain_lost_write_that_precedes_the_history(seed: u64) -> Outcome {
    let (mut simulation, [a, b, c]) = lose_applied_write(seed)?;
    let members = if simulation.find_primary(0) == Some(b) { [b, c] } else { [c, b] };
    alternate_primary(&mut simulation, members, MAX_HISTORY_EPOCH_COUNT + 2)?;
    start_and_check_retention(&mut simulation, a)?;
    simulation.wait_until_healthy(TIMEOUT)?;
    assert_eq!(simulation.get_volume_config(0).retained_replicas.len(), 1);
    simulation.finish().map(drop)
}

/// A replica without a vote cannot remove the votes of the members, but may still have the last copy.
pub fn retain_lost_write_of_a_quarantined_replica(seed: u64) -> Outcome {
    let (mut simulation, [a, ..]) = lose_applied_write(seed)?;
    simulation.corrupt_indexes(a);
    start_and_check_retention(&mut simulation, a)?;
    simulation.finish().map(drop)
}

/// Starts the stopped `server`. Its replica must be retained for the operator, with an unchanged log.
fn start_and_check_retention(simulation: &mut Simulation, server: usize) -> Outcome {
    let replica_id = simulation.find_replica_id(server, 0).expect("a former member is a learner");
    let expected_log = simulation.list_stored_positions(server, replica_id);
    assert!(!expected_log.is_empty());
    simulation.start_server(server);
    simulation.run_for(TIMEOUT)?;
    if simulation.list_stored_positions(server, replica_id) != expected_log {
        return Err(Violation::LastCopyDeleted { server, replica_id });
    }
    let retained_replicas = &simulation.get_volume_config(0).retained_replicas;
    let is_retained =
        retained_replicas.iter().any(|replica| replica.replica_id == replica_id && replica.requires_discard);
    assert!(is_retained, "retained_replicas={retained_replicas:?}");
    Ok(())
}
