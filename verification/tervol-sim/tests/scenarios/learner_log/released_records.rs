//! A former member has an unapplied saved write that precedes the history of its restarted primary.

use std::time::Duration;

use tervol_harness::known_issue::expect_known_failure;
use tervol_sim::{Address, CrashKind, SimulationConfig};

use crate::support::*;

define_tests!(
    keep_saved_write_after_a_restart_of_the_sole_member,
    keep_saved_write_after_two_restarts_of_the_sole_member,
    keep_saved_write_after_five_restarts_of_the_sole_member,
    keep_saved_write_after_70_restarts_of_the_sole_member,
    keep_saved_write_after_a_replacement_of_the_sole_member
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

/// A header stores 64 epochs.
fn keep_saved_write_after_70_restarts_of_the_sole_member(seed: u64) -> Outcome {
    let outcome = check_saved_write(seed, 70, false).map_err(|violation| anyhow::anyhow!("{violation}"));
    expect_known_failure("timeout: the learner is promoted", || outcome).unwrap();
    Ok(())
}

/// The log of C starts in a later epoch than the write.
fn keep_saved_write_after_a_replacement_of_the_sole_member(seed: u64) -> Outcome {
    check_saved_write(seed, 1, true)
}
