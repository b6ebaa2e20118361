//! B wins an election with damage that nothing has found yet. C needs a rebuild, and only A has the other current copy.

use std::time::Duration;

use tervol_protocol::BLOCKS_PER_REGION;
use tervol_sim::{Address, Client, CrashKind, Simulation, SimulationConfig};

use crate::support::*;

define_tests!(repair_sole_member_from_restarted_learner, keep_voter_that_was_silent_before_the_election);

/// Three servers that merge every change into a table, cache none of its pages, and do not scrub.
fn start_without_scrub(seed: u64) -> Outcome<(Simulation, Client, [usize; 3])> {
    let mut config = SimulationConfig { server_count: 3, ..SimulationConfig::new(seed) };
    config.store.replica_delta_limit = 0;
    config.store.cache_bytes = 0;
    config.scrub.initial_delay = 2 * TIMEOUT;
    start_cluster(config)
}

/// A restarts with unapplied records, and gets no session. Its repair replies are usable only once it has applied them.
fn repair_sole_member_from_restarted_learner(seed: u64) -> Outcome {
    let (mut simulation, client, _) = start_without_scrub(seed)?;
    // Of two members that are evicted together, the later one gets the first session.
    let [a, b, c] = <[usize; 3]>::try_from(simulation.list_members(0)).expect("the volume is healthy");
    if simulation.find_primary(0) != Some(b) {
        simulation.move_primary(b)?;
    }
    simulation.run_for(Duration::from_secs(5))?;
    let append_rule = simulation.drop_appends_to(c);
    simulation.write_block(client, 1)?;
    simulation.run_for(Duration::from_secs(5))?;
    simulation.remove_controller_quorum(&[]);
    // A write to a damaged region makes C's sessions end with `NoProgress` instead of `SourceDamaged`.
    simulation.write_block(client, if seed % 4 < 2 { INITIAL_BLOCKS[1] } else { 4 * BLOCKS_PER_REGION })?;
    simulation.crash_server(a, CrashKind::Process);
    simulation.submit_write(client, get_block_bytes(5 * BLOCKS_PER_REGION));
    simulation.run_for(SETTLE_DURATION)?;
    simulation.crash_server(b, CrashKind::Process);
    assert!(simulation.corrupt_table(b, 0));
    simulation.disable_rule(append_rule);
    simulation.cut_both_directions(Address::Server(a), Address::Server(b));
    [a, b].into_iter().for_each(|server| simulation.start_server(server));
    simulation.restore_controller_quorum();
    assert_eq!(simulation.wait_for_election()?, b);
    simulation.wait_until(TIMEOUT, "B is the only member", |simulation| simulation.list_members(0) == [b])?;
    simulation.heal_network();
    simulation.wait_until(TIMEOUT, "the volume is healthy", |simulation| simulation.is_healthy(0))?;
    assert!(simulation.get_server_counters(b).repairs > 0);
    simulation.read_block(client, 1)?;
    simulation.finish().map(drop)
}

/// B has waited for A and C since the previous epoch. After the election, C answers shortly before A.
fn keep_voter_that_was_silent_before_the_election(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_without_scrub(seed)?;
    let expected = simulation.read_block(client, 0)?;
    let append_rule = simulation.drop_appends_to(c);
    simulation.write_block(client, 1)?;
    simulation.run_for(Duration::from_secs(5))?;
    simulation.restart_server(b, CrashKind::Process);
    simulation.run_for(Duration::from_secs(1))?;
    simulation.cut_both_directions(Address::Server(b), Address::Server(c));
    simulation.move_primary(b)?;
    simulation.read_block(client, 0)?;
    let cut_peers = [Address::Server(a), Address::Controller, Address::Gateway(0)];
    cut_peers.into_iter().for_each(|peer| simulation.cut_both_directions(Address::Server(b), peer));
    simulation.crash_server(a, CrashKind::Process);
    simulation.run_for(Duration::from_secs(5))?;
    simulation.restore_link(Address::Server(b), Address::Controller);
    simulation.restore_link(Address::Controller, Address::Server(b));
    assert_eq!(simulation.wait_for_election()?, b);
    simulation.start_server(a);
    simulation.run_for(Duration::from_millis(20))?;
    simulation.disable_rule(append_rule);
    simulation.restore_link(Address::Server(b), Address::Server(c));
    simulation.restore_link(Address::Server(c), Address::Server(b));
    simulation.run_for(SETTLE_DURATION)?;
    assert!(simulation.corrupt_table(b, 0));
    simulation.heal_network();
    assert_eq!(simulation.read_block(client, 0)?, expected);
    assert_eq!(simulation.get_count("server.single_member_sets_proposed"), 0);
    simulation.finish().map(drop)
}
