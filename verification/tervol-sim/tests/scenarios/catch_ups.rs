//! With `skips_old_blocks`, a returning member reads back only what it has missed. A disk that is old, foreign or known to be damaged is read whole.

use std::time::Duration;

use tervol_controller::SnapshotCommandKind;
use tervol_protocol::BLOCKS_PER_REGION;
use tervol_server::ScrubOptions;
use tervol_sim::{Address, Client, CrashKind, MessageKind, RuleAction, Simulation, SimulationConfig};

use crate::divergence::{evict_server, verify_volume};
use crate::support::*;

define_tests!(
    serve_no_damaged_block_of_trusted_member,
    keep_trust_across_restart_of_learner,
    scrub_trusted_member_before_the_next_pass,
    read_back_received_block_of_trusted_member,
    read_whole_disk_that_was_restored_before_its_eviction,
    read_whole_disk_that_was_restored_after_its_eviction,
    copy_whole_replica_to_foreign_disk,
    read_whole_disk_with_known_damage,
    read_whole_disk_whose_sample_is_damaged,
    read_whole_disk_with_unconverted_checksums,
);

/// No write changes this block's region, and the sample of the barrier does not include it.
const OLD_BLOCK: u64 = INITIAL_BLOCKS[1];
const SAMPLED_BLOCK: u64 = INITIAL_BLOCKS[3];
const MISSED_BLOCK: u64 = 2 * BLOCKS_PER_REGION + 1;

/// The blocks are in the data files, and with an odd seed also in a snapshot. No audit counts a damaged member, so none runs.
fn start_with_scrub(seed: u64, bytes_per_second: u64) -> Outcome<(Simulation, Client, usize)> {
    let scrub = ScrubOptions { bytes_per_second, initial_delay: Duration::from_secs(1), ..ScrubOptions::default() };
    let mut config = SimulationConfig { scrub, server_count: 3, audit_probability: 0.0, ..SimulationConfig::new(seed) };
    config.replication_limits.skips_old_blocks = true;
    let (mut simulation, client, [_, b, _]) = start_cluster(config)?;
    if !seed.is_multiple_of(2) {
        simulation.change_snapshots(0, SnapshotCommandKind::Create, "first")?;
    }
    simulation.run_for(TIMEOUT / 10)?;
    Ok((simulation, client, b))
}

fn start_with_damaged_backup(seed: u64) -> Outcome<(Simulation, Client, usize)> {
    let (mut simulation, client, b) = start_with_scrub(seed, 0)?;
    assert!(simulation.corrupt_block(b, 0, OLD_BLOCK));
    simulation.tolerate_corruption(b);
    Ok((simulation, client, b))
}

fn miss_write_during_pause(simulation: &mut Simulation, client: Client, server: usize) -> Outcome {
    simulation.pause_node(Address::Server(server));
    simulation.write_block(client, 0)?;
    simulation.wait_until(TIMEOUT, "the server is evicted", |simulation| simulation.list_learners(0) == [server])?;
    simulation.run_for(SETTLE_DURATION)?;
    simulation.write_block(client, MISSED_BLOCK)?;
    simulation.resume_node(Address::Server(server));
    Ok(())
}

/// The checker accepts no damage at this promotion, whatever the learner reports.
fn expect_intact_promotion(mut simulation: Simulation, server: usize) -> Outcome {
    simulation.require_full_proofs();
    simulation
        .wait_until(TIMEOUT, "the server is evicted", |simulation| !simulation.list_members(0).contains(&server))?;
    simulation.wait_for_promotion(server)?;
    assert_eq!(simulation.get_count("promotions_of_damaged_disks"), 0);
    simulation.finish().map(drop)
}

fn serve_no_damaged_block_of_trusted_member(seed: u64) -> Outcome {
    let (mut simulation, client, b) = start_with_damaged_backup(seed)?;
    miss_write_during_pause(&mut simulation, client, b)?;
    simulation.wait_for_promotion(b)?;
    simulation.wait_until_healthy(TIMEOUT)?;
    assert_eq!(simulation.get_server_counters(b).damaged_reads, 0);
    simulation.move_primary(b)?;
    simulation.read_block(client, OLD_BLOCK)?;
    simulation.read_block(client, MISSED_BLOCK)?;
    assert!(simulation.get_server_counters(b).damaged_reads > 0);
    simulation.finish().map(drop)
}

fn keep_trust_across_restart_of_learner(seed: u64) -> Outcome {
    let (mut simulation, client, b) = start_with_damaged_backup(seed)?;
    let rule = simulation.intercept_kind(RuleAction::Hold, MessageKind::BaseChunk);
    miss_write_during_pause(&mut simulation, client, b)?;
    simulation.wait_for_held_message(rule)?;
    simulation.restart_server(b, CrashKind::PowerLoss);
    simulation.disable_rule(rule);
    simulation.wait_for_promotion(b)?;
    assert_eq!(simulation.get_server_counters(b).damaged_reads, 0);
    Ok(())
}

/// The first pass has ended, and the next is due in an hour.
fn scrub_trusted_member_before_the_next_pass(seed: u64) -> Outcome {
    let (mut simulation, client, b) = start_with_scrub(seed, ScrubOptions::default().bytes_per_second)?;
    assert!(simulation.corrupt_block(b, 0, OLD_BLOCK));
    simulation.tolerate_corruption(b);
    miss_write_during_pause(&mut simulation, client, b)?;
    simulation
        .wait_until(TIMEOUT, "B repairs the block", |simulation| simulation.get_server_counters(b).repairs > 0)?;
    simulation.finish().map(drop)
}

pub fn read_back_received_block_of_trusted_member(seed: u64) -> Outcome {
    let (mut simulation, client, b) = start_with_scrub(seed, 0)?;
    let rule = simulation.intercept_kind(RuleAction::Hold, MessageKind::BaseChunkWritten);
    miss_write_during_pause(&mut simulation, client, b)?;
    simulation.wait_for_held_message(rule)?;
    simulation.run_for(SETTLE_DURATION)?;
    assert!(simulation.corrupt_block(b, 0, MISSED_BLOCK));
    simulation.tolerate_corruption(b);
    simulation.run_for(SETTLE_DURATION / 10)?;
    simulation.release_messages(rule);
    simulation.wait_for_promotion(b)?;
    simulation.finish().map(drop)
}

fn read_whole_disk_that_was_restored_before_its_eviction(seed: u64) -> Outcome {
    let (mut simulation, client, b) = start_with_damaged_backup(seed)?;
    let disk = simulation.snapshot_disk(b);
    simulation.write_block(client, MISSED_BLOCK)?;
    simulation.run_for(2 * SETTLE_DURATION)?;
    simulation.restore_disk(b, &disk);
    simulation.start_server(b);
    expect_intact_promotion(simulation, b)
}

pub fn read_whole_disk_that_was_restored_after_its_eviction(seed: u64) -> Outcome {
    let (mut simulation, client, b) = start_with_damaged_backup(seed)?;
    let disk = simulation.snapshot_disk(b);
    simulation.write_block(client, MISSED_BLOCK)?;
    simulation.run_for(2 * SETTLE_DURATION)?;
    evict_server(&mut simulation, b)?;
    simulation.restore_disk(b, &disk);
    simulation.start_server(b);
    expect_intact_promotion(simulation, b)
}

/// B returns with an earlier disk, which has another replica of the same volume.
fn copy_whole_replica_to_foreign_disk(seed: u64) -> Outcome {
    let (mut simulation, client, b) = start_with_damaged_backup(seed)?;
    let first_disk = simulation.snapshot_disk(b);
    simulation.wipe_disk(b);
    simulation.start_server(b);
    simulation.run_for(TIMEOUT / 3)?;
    evict_server(&mut simulation, b)?;
    simulation.write_block(client, MISSED_BLOCK)?;
    simulation.restore_disk(b, &first_disk);
    simulation.start_server(b);
    expect_intact_promotion(simulation, b)
}

pub fn read_whole_disk_with_known_damage(seed: u64) -> Outcome {
    let (mut simulation, client, b) = start_with_damaged_backup(seed)?;
    verify_volume(&mut simulation)?;
    assert!(simulation.get_server_counters(b).repairs > 0 && simulation.corrupt_block(b, 0, OLD_BLOCK));
    miss_write_during_pause(&mut simulation, client, b)?;
    expect_intact_promotion(simulation, b)
}

pub fn read_whole_disk_whose_sample_is_damaged(seed: u64) -> Outcome {
    let (mut simulation, client, b) = start_with_damaged_backup(seed)?;
    assert!(simulation.corrupt_block(b, 0, SAMPLED_BLOCK));
    miss_write_during_pause(&mut simulation, client, b)?;
    expect_intact_promotion(simulation, b)
}

fn read_whole_disk_with_unconverted_checksums(seed: u64) -> Outcome {
    let mut config = SimulationConfig { server_count: 3, audit_probability: 0.0, ..SimulationConfig::new(seed) };
    config.scrub.conversion_bytes_per_second = 0;
    config.replication_limits.skips_old_blocks = true;
    let (mut simulation, client, members) = start_cluster(config)?;
    simulation.run_for(TIMEOUT / 10)?;
    members.into_iter().try_for_each(|server| simulation.truncate_checksums(server, 0))?;
    members.into_iter().for_each(|server| simulation.restart_server(server, CrashKind::Process));
    simulation.run_for(TIMEOUT / 10)?;
    let b = members.into_iter().find(|server| Some(*server) != simulation.find_primary(0)).unwrap();
    assert!(simulation.corrupt_block(b, 0, OLD_BLOCK));
    simulation.tolerate_corruption(b);
    miss_write_during_pause(&mut simulation, client, b)?;
    expect_intact_promotion(simulation, b)
}
