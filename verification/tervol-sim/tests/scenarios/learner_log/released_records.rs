//! A former member has an unapplied saved write that precedes the history of its restarted primary.

use std::time::Duration;

use tervol_protocol::{Epoch, FollowerMessage, Lsn, Message, Position};
use tervol_sim::{Address, CrashKind, MessageKind, RuleAction, Simulation, SimulationConfig};

use crate::support::*;

define_tests!(
    keep_saved_write_after_a_restart_of_the_sole_member,
    keep_saved_write_after_two_restarts_of_the_sole_member,
    keep_saved_write_after_five_restarts_of_the_sole_member,
    keep_saved_write_after_70_restarts_of_the_sole_member,
    keep_saved_write_after_a_replacement_of_the_sole_member,
    keep_saved_write_of_first_former_member_despite_gaps_in_the_history,
    keep_saved_write_of_last_former_member_despite_gaps_in_the_history,
    keep_saved_write_in_a_gap_of_the_history,
    keep_saved_write_in_a_gap_of_the_history_across_restarts,
    keep_votes_if_an_old_learner_misreads_a_gap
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
/// saved write, and returns once C has lost its disk and the copy of A is damaged.
fn check_saved_write_after_elections(seed: u64, election_counts: [usize; 3]) -> Outcome {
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
    simulation.start_server(b);
    simulation.wait_for_promotion(b)?;
    assert_eq!(simulation.read_block(client, 1)?, [expected]);
    simulation.finish().map(drop)
}

fn keep_saved_write_of_first_former_member_despite_gaps_in_the_history(seed: u64) -> Outcome {
    check_saved_write_after_elections(seed, [0, 200, 140])
}

fn keep_saved_write_of_last_former_member_despite_gaps_in_the_history(seed: u64) -> Outcome {
    check_saved_write_after_elections(seed, [200, 0, 140])
}

/// The epoch of the write is neither among the oldest ones, nor among those before the last eviction.
fn keep_saved_write_in_a_gap_of_the_history(seed: u64) -> Outcome {
    check_saved_write_after_elections(seed, [130, 70, 0])
}

fn keep_saved_write_in_a_gap_of_the_history_across_restarts(seed: u64) -> Outcome {
    check_saved_write_after_elections(seed, [200, 140, 3])
}

/// A learner of an earlier build takes a gap for another epoch, and reports its applied record as lost.
fn keep_votes_if_an_old_learner_misreads_a_gap(seed: u64) -> Outcome {
    let mut config = SimulationConfig { server_count: 3, ..SimulationConfig::new(seed) };
    config.replacement_delay = 100 * TIMEOUT;
    let (mut simulation, client, [a, b, c]) = start_cluster(config)?;
    simulation.pause_node(Address::Server(c));
    simulation.wait_until(TIMEOUT, "C is evicted", |simulation| simulation.list_learners(0) == [c])?;
    alternate_primary(&mut simulation, [a, b], 300)?;
    let expected = simulation.write_block(client, 1)?;
    let rule = simulation.intercept_kind(RuleAction::Hold, MessageKind::RebuildStarted);
    simulation.resume_node(Address::Server(c));
    simulation.wait_until(TIMEOUT, "C has replied", |simulation| !simulation.get_held_messages(rule).is_empty())?;
    simulation.disable_rule(rule);
    let mut reply = simulation.take_held_messages(rule).remove(0);
    let Message::Follower(fenced) = &mut reply.message else { panic!("unexpected message={:?}", reply.message) };
    fenced.body = FollowerMessage::CommittedRecordMissing(Position { epoch: Epoch(200), lsn: Lsn(200) });
    simulation.deliver_message(reply);
    simulation.wait_for_promotion(c)?;
    assert_eq!(simulation.get_server_counters(a).rollbacks_detected, 0);
    assert_eq!(simulation.read_block(client, 1)?, [expected]);
    simulation.finish().map(drop)
}
