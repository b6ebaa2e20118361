//! An interrupted session keeps what it has copied ahead of its proof, and the next one proves that.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tervol_api::{BaseSource, ServerMode};
use tervol_controller::SnapshotCommandKind as Kind;
use tervol_protocol::{BLOCK_BYTES, BLOCKS_PER_REGION, Message, PrimaryMessage, REGION_BYTES};
use tervol_sim::{Address, Client, CrashKind, MessageKind, RuleAction, Simulation, SimulationConfig};

use crate::support::*;

define_tests!(
    resume_copy_without_commits,
    resend_little_after_repeated_elections,
    keep_move_progress_during_absences,
    keep_ranges_of_faster_sender_across_handover,
    prove_resumed_copy,
    resend_chunk_whose_merge_has_failed,
    resume_copy_after_missed_changes,
    resume_copy_with_damaged_metadata
);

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
        let rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::Digest);
        simulation.run_for(SETTLE_DURATION)?;
        simulation.move_primary(successor)?;
        simulation.disable_rule(rule);
    }
    check_resent_blocks(simulation, d)
}

/// C is evicted twice while B's replica moves to D.
fn keep_move_progress_during_absences(seed: u64) -> Outcome {
    let (mut simulation, _, [_, b, c]) = start_filled_cluster(seed)?;
    simulation.request_server_mode(b, ServerMode::Draining);
    simulation.wait_for_kind(MessageKind::BaseChunk)?;
    let d = simulation.list_learners(0)[0];
    for _ in 0..2 {
        simulation.run_for(SETTLE_DURATION)?;
        let rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::BaseChunk);
        simulation.crash_server(c, CrashKind::Process);
        simulation.wait_until(TIMEOUT, "C is evicted", |simulation| simulation.list_learners(0).contains(&c))?;
        simulation.start_server(c);
        simulation.wait_for_promotion(c)?;
        simulation.disable_rule(rule);
        assert_eq!(simulation.list_learners(0), [d]);
    }
    simulation.wait_until(TIMEOUT, "B retires", |simulation| !simulation.list_members(0).contains(&b))?;
    check_resent_blocks(simulation, d)
}

/// B's first range is missing, so the proof cannot pass it, and A has sent all that B has not taken.
fn keep_ranges_of_faster_sender_across_handover(seed: u64) -> Outcome {
    let config = SimulationConfig { volume_bytes: REGION_COUNT * REGION_BYTES, ..SimulationConfig::new(seed) };
    let (mut simulation, client, [_, b, c]) = start_cluster_with_source(config, BaseSource::Auto)?;
    simulation.write_blocks(client, (0..REGION_COUNT).map(|region| region * BLOCKS_PER_REGION))?;
    let rule = simulation.add_rule(RuleAction::Drop, move |envelope| {
        envelope.source == Address::Server(b) && envelope.get_kind() == MessageKind::BaseChunk
    });
    let d = simulation.replace_backup(c)?;
    wait_for_blocks(&mut simulation, d, REGION_COUNT * 3 / 4)?;
    simulation.run_for(SETTLE_DURATION / 3)?;
    assert!(simulation.get_replica(d).coverage.verified_region < REGION_COUNT / 10);
    simulation.move_primary(b)?;
    simulation.disable_rule(rule);
    check_resent_blocks(simulation, d)
}

/// A block of the unproved copy is wrong, but has a valid checksum.
fn prove_resumed_copy(seed: u64) -> Outcome {
    let (mut simulation, _, [_, b, c]) = start_filled_cluster(seed)?;
    let d = simulation.replace_backup(c)?;
    simulation.crash_server(b, CrashKind::Process);
    wait_for_blocks(&mut simulation, d, 80)?;
    let rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::BaseChunk);
    assert!(simulation.corrupt_block_undetectably(d, 0, 40 * BLOCKS_PER_REGION));
    simulation.crash_server(d, CrashKind::Process);
    simulation.disable_rule(rule);
    simulation.start_server(d);
    simulation.wait_for_promotion(d)?;
    assert_eq!(simulation.get_count("server.digest_mismatches"), 1);
    simulation.finish().map(drop)
}

/// If the chunk's region counted as copied, no sender would repeat it, and its proof would fail.
fn resend_chunk_whose_merge_has_failed(seed: u64) -> Outcome {
    let (mut simulation, _, [_, _, c]) = start_filled_cluster(seed)?;
    let rule = simulation.add_rule(RuleAction::Hold, is_base_chunk_after_first_region);
    let d = simulation.replace_backup(c)?;
    simulation.wait_for_held_message(rule)?;
    simulation.disable_rule(rule);
    for mut envelope in simulation.take_held_messages(rule) {
        let Message::Primary(fenced) = &mut envelope.message else { unreachable!() };
        let PrimaryMessage::BaseChunk { versions, .. } = &mut fenced.body else { unreachable!() };
        let data = &mut versions.payload.data;
        *data = [&[data[0] ^ 1], &data[1..]].concat().into();
        simulation.deliver_message(envelope);
    }
    simulation.wait_for_promotion(d)?;
    assert!(count_received_blocks(&simulation) > REGION_COUNT);
    assert_eq!(simulation.get_count("server.digest_mismatches"), 0);
    simulation.finish().map(drop)
}

/// Writes and trims blocks in all parts of the volume.
fn change_random_blocks(simulation: &mut Simulation, client: Client, random: &mut SmallRng) -> Outcome {
    for _ in 0..20 {
        let bytes =
            get_block_bytes(random.random_range(0..REGION_COUNT) * BLOCKS_PER_REGION + random.random_range(0..2) * 255);
        let operation = match random.random_bool(0.3) {
            true => simulation.submit_trim(client, bytes),
            false => simulation.submit_write(client, bytes),
        };
        simulation.wait_for_success(TIMEOUT, operation)?;
    }
    Ok(())
}

/// No digest matches before the last session. D misses writes, snapshots, deletions and rollbacks, and receives records that
/// an election discards.
fn resume_copy_after_missed_changes(seed: u64) -> Outcome {
    let (mut simulation, mut client, [a, b, c]) = start_filled_cluster(seed)?;
    let random = &mut SmallRng::seed_from_u64(seed);
    simulation.change_snapshots(0, Kind::Create, "snapshot-0")?;
    let rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::Digest);
    let d = simulation.replace_backup(c)?;
    for round in 0..4 {
        change_random_blocks(&mut simulation, client, random)?;
        simulation.run_for(Duration::from_millis(random.random_range(500..1500)))?;
        let (primary, backup) = if simulation.find_primary(0) == Some(a) { (a, b) } else { (b, a) };
        let append_rule = simulation.drop_appends_to(backup);
        simulation.submit_write(client, get_block_bytes(round * BLOCKS_PER_REGION));
        simulation.run_for(SETTLE_DURATION)?;
        simulation.restart_gateway();
        simulation.crash_server(primary, CrashKind::PowerLoss);
        assert_eq!(simulation.wait_for_election()?, backup);
        simulation.disable_rule(append_rule);
        simulation.start_server(primary);
        client = simulation.attach_volume(0, 0, true)?;
        change_random_blocks(&mut simulation, client, random)?;

        simulation.crash_server(d, CrashKind::PowerLoss);
        change_random_blocks(&mut simulation, client, random)?;
        simulation.change_snapshots(0, Kind::Create, &format!("snapshot-{}", round + 1))?;
        simulation.release_client(client);
        for kind in [Kind::Rollback, Kind::Delete].into_iter().filter(|_| random.random_bool(0.5)) {
            simulation.change_snapshots(0, kind, &format!("snapshot-{round}"))?;
        }
        client = simulation.attach_volume(0, 0, true)?;
        simulation.start_server(d);
    }
    simulation.wait_for_kind(MessageKind::RebuildStarted)?;
    let coverage = simulation.get_replica(d).coverage;
    assert_eq!(coverage.verified_watermarks[0].lsn.0, 0);
    assert!(coverage.copied_watermarks.iter().any(|step| step.lsn.0 > 0), "coverage={coverage:?}");
    simulation.disable_rule(rule);
    simulation.wait_for_promotion(d)?;
    assert_eq!(simulation.get_count("server.digest_mismatches"), 0);
    simulation.finish().map(drop)
}

/// The resumed lane sends only the latest version of blocks whose earlier version was in a damaged page of D.
fn resume_copy_with_damaged_metadata(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_filled_cluster(seed)?;
    simulation.change_snapshots(0, Kind::Create, "first")?;
    let rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::Digest);
    let d = simulation.replace_backup(c)?;
    simulation.crash_server(b, CrashKind::Process);
    wait_for_blocks(&mut simulation, d, 80)?;
    simulation.crash_server(d, CrashKind::Process);
    match seed % 3 {
        0 => simulation.corrupt_indexes(d),
        _ => assert!(simulation.corrupt_table(d, 0)),
    }
    simulation.disable_rule(rule);
    simulation.start_server(b);
    simulation.write_blocks(client, (0..80).map(|region| region * BLOCKS_PER_REGION))?;
    simulation.start_server(d);
    simulation.wait_until(TIMEOUT, "D is promoted", |simulation| {
        let config = simulation.get_volume_config(0);
        assert!(config.held_regions.is_empty() && config.members.iter().all(|member| member.has_vote), "{config:?}");
        [a, b, d].iter().all(|server| simulation.list_members(0).contains(server))
    })?;
    simulation.finish().map(drop)
}
