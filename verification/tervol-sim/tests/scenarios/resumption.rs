//! An interrupted session keeps what it has copied ahead of its proof, and the next one proves that.

use tervol_protocol::{BLOCK_BYTES, BLOCKS_PER_REGION, REGION_BYTES};
use tervol_sim::{Client, CrashKind, Simulation, SimulationConfig};

use crate::support::*;

define_tests!(resume_copy_without_commits, resend_little_after_repeated_elections, prove_resumed_copy);

const REGION_COUNT: u64 = 200;

/// Each region has one block, and the base lane sends 50 per second.
fn start_filled_cluster(seed: u64) -> Outcome<(Simulation, Client, [usize; 3])> {
    let mut config =
        SimulationConfig { server_count: 4, volume_bytes: REGION_COUNT * REGION_BYTES, ..SimulationConfig::new(seed) };
    config.audit_probability = 0.0;
    config.rebuild_limits.max_bytes_per_second = Some(50 * BLOCK_BYTES);
    let (mut simulation, client, servers) = start_cluster(config)?;
    simulation.write_blocks(client, (0..REGION_COUNT).map(|region| region * BLOCKS_PER_REGION))?;
    Ok((simulation, client, servers))
}

fn count_received_blocks(simulation: &Simulation) -> u64 {
    simulation.get_count("server.base_lane_bytes_received") / BLOCK_BYTES
}

/// `block_count` counts from the learner's start.
fn wait_for_blocks(simulation: &mut Simulation, learner: usize, block_count: u64) -> Outcome {
    simulation.wait_until(TIMEOUT, "the learner receives block_count blocks", |simulation| {
        simulation.get_server_counters(learner).base_lane_bytes_received >= block_count * BLOCK_BYTES
    })
}

fn check_resent_blocks(mut simulation: Simulation, learner: usize) -> Outcome {
    simulation.wait_for_promotion(learner)?;
    let received_count = count_received_blocks(&simulation);
    assert!(received_count <= REGION_COUNT * 105 / 100, "received_count={received_count}");
    assert_eq!(simulation.get_count("server.digest_mismatches"), 0);
    simulation.finish().map(drop)
}

/// B fails during D's rebuild. D and then A lose power.
fn resume_copy_without_commits(seed: u64) -> Outcome {
    let (mut simulation, _, [a, b, c]) = start_filled_cluster(seed)?;
    let d = simulation.replace_backup(c)?;
    wait_for_blocks(&mut simulation, d, 10)?;
    simulation.crash_server(b, CrashKind::Process);
    wait_for_blocks(&mut simulation, d, 80)?;
    simulation.restart_server(d, CrashKind::PowerLoss);
    wait_for_blocks(&mut simulation, d, 80)?;
    assert_eq!(simulation.list_members(0).len(), 2);
    simulation.restart_server(a, CrashKind::PowerLoss);
    simulation.start_server(b);
    check_resent_blocks(simulation, d)
}

/// Before each election, the proof stalls until the copy has its greatest lead.
fn resend_little_after_repeated_elections(seed: u64) -> Outcome {
    let (mut simulation, _, [a, b, c]) = start_filled_cluster(seed)?;
    let d = simulation.replace_backup(c)?;
    for (index, successor) in (1..).zip([b, a, b, a]) {
        wait_for_blocks(&mut simulation, d, index * 40)?;
        let rule = simulation.intercept_kind(tervol_sim::RuleAction::Drop, tervol_sim::MessageKind::Digest);
        simulation.run_for(SETTLE_DURATION)?;
        simulation.move_primary(successor)?;
        simulation.disable_rule(rule);
    }
    check_resent_blocks(simulation, d)
}

/// A block of the unproved copy is wrong, but has a valid checksum.
fn prove_resumed_copy(seed: u64) -> Outcome {
    let (mut simulation, _, [_, b, c]) = start_filled_cluster(seed)?;
    let d = simulation.replace_backup(c)?;
    simulation.crash_server(b, CrashKind::Process);
    wait_for_blocks(&mut simulation, d, 80)?;
    simulation.crash_server(d, CrashKind::Process);
    assert!(simulation.corrupt_block_undetectably(d, 0, 40 * BLOCKS_PER_REGION));
    simulation.start_server(d);
    simulation.wait_for_promotion(d)?;
    assert_eq!(simulation.get_count("server.digest_mismatches"), 1);
    simulation.finish().map(drop)
}
