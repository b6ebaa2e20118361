//! A forced recovery whose best replica is a former member with an unfinished catch-up.

use std::time::Duration;

use tervol_api::WriteLoss;
use tervol_controller::SnapshotCommandKind as Kind;
use tervol_sim::{CrashKind, MessageKind, RuleAction, Simulation, SimulationConfig};

use crate::support::*;

define_tests!(
    keep_snapshots_that_precede_the_catch_up,
    choose_no_older_replica_by_default,
    discard_no_block_of_former_member_by_default,
    heal_clone_that_lacks_blocks_of_its_origin,
    rebuild_child_of_clone_that_lacks_blocks_of_its_ancestor,
    catch_up_absent_member_of_such_a_child_before_finalization,
    heal_origin_that_lacks_blocks_of_its_clone,
    choose_no_member_with_shortened_log_by_default,
    keep_saved_data_despite_damage_to_the_sole_member
);

/// C misses writes, a rollback, a snapshot and a deletion, and has copied a seed-dependent part of them.
fn keep_snapshots_that_precede_the_catch_up(seed: u64) -> Outcome {
    let mut config = SimulationConfig::new(seed);
    config.replacement_delay = TIMEOUT;
    let (mut simulation, client, [a, b, c]) = start_cluster(config)?;
    for (index, name) in (0..).zip(["first", "deleted", "second"]) {
        simulation.change_snapshots(0, Kind::Create, name)?;
        simulation.write_blocks(client, INITIAL_BLOCKS.iter().flat_map(|block| [*block, block + index]))?;
    }
    simulation.run_for(SETTLE_DURATION)?;
    simulation.crash_server(c, CrashKind::PowerLoss);
    simulation.wait_until(TIMEOUT, "C is evicted", |simulation| simulation.list_learners(0) == [c])?;
    simulation.release_client(client);
    if seed.is_multiple_of(3) {
        simulation.change_snapshots(0, Kind::Rollback, "deleted")?;
    }
    let client = simulation.attach_volume(0, 0, true)?;
    simulation.write_blocks(client, INITIAL_BLOCKS)?;
    simulation.change_snapshots(0, Kind::Create, "missed")?;
    simulation.change_snapshots(0, Kind::Delete, "deleted")?;
    simulation.write_blocks(client, INITIAL_BLOCKS)?;

    let rule = simulation.add_rule(RuleAction::Drop, is_base_chunk_after_first_region);
    simulation.start_server(c);
    simulation.wait_for_kind(MessageKind::RebuildStarted)?;
    simulation.run_for(Duration::from_millis(seed % 10 * 3))?;
    [a, b].into_iter().for_each(|server| simulation.destroy_server(server));
    if seed % 4 < 2 {
        simulation.restart_server(c, CrashKind::PowerLoss);
    }
    simulation.run_for(TIMEOUT / 10)?;
    simulation.disable_rule(rule);
    let plan = simulation.recover_volume_from("volume-0", Some(c))?.expect("both members are lost");
    assert_eq!(plan.damaged_snapshots, ["missed"]);
    simulation.finish()?;
    assert_eq!(Vec::from_iter(simulation.list_snapshots(0).iter().map(|snapshot| &snapshot.name)), ["first", "second"]);
    Ok(())
}

/// C is evicted, and a write is saved on A and B. B is evicted too, and A's disk is lost during B's catch-up.
fn choose_no_older_replica_by_default(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    let rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::Digest);
    simulation.crash_server(c, CrashKind::Process);
    simulation.wait_until(TIMEOUT, "C is evicted", |simulation| simulation.list_learners(0) == [c])?;
    let expected = simulation.write_block(client, 1)?;
    simulation.change_snapshots(0, Kind::Create, "saved")?;
    simulation.crash_server(b, CrashKind::Process);
    simulation.wait_until(TIMEOUT, "A is the only member", |simulation| simulation.list_members(0) == [a])?;
    simulation.start_server(b);
    simulation.wait_until(TIMEOUT, "B starts its catch-up", |simulation| {
        simulation.inspect_replica(b, 0).is_some_and(|replica| !replica.coverage.is_complete)
    })?;
    simulation.destroy_server(a);
    simulation.start_server(c);
    simulation.run_for(TIMEOUT / 10)?;
    simulation.disable_rule(rule);

    assert_eq!(simulation.recover_volume("volume-0")?, None);
    let plan = simulation.recover_volume_from("volume-0", Some(b))?.expect("the only member is lost");
    assert!(plan.damaged_snapshots.is_empty(), "{plan:?}");
    simulation.wait_until_healthy(TIMEOUT)?;
    let client = simulation.attach_volume(0, 0, true)?;
    assert_eq!(simulation.read_block(client, 1)?, [expected]);
    simulation.finish().map(drop)
}

/// A's disk is damaged at a seed-dependent step of the catch-ups. Whether or not `finish` needs a forced recovery, no saved
/// write and no snapshot may be lost, because B has them.
fn keep_saved_data_despite_damage_to_the_sole_member(seed: u64) -> Outcome {
    let SimulationConfig { store, scrub, .. } = SimulationConfig::generate(seed);
    let config =
        SimulationConfig { server_count: 3 + (seed / 2 % 2) as usize, store, scrub, ..SimulationConfig::new(seed) };
    let (mut simulation, client, [a, b, c]) = start_cluster(config)?;
    let rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::Digest);
    simulation.change_snapshots(0, Kind::Create, "first")?;
    simulation.crash_server(c, CrashKind::Process);
    simulation.wait_until(TIMEOUT, "C is evicted", |simulation| simulation.list_learners(0).contains(&c))?;
    simulation.write_blocks(client, INITIAL_BLOCKS)?;
    simulation.change_snapshots(0, Kind::Create, "second")?;
    let expected = INITIAL_BLOCKS.map(|block| simulation.write_block(client, block));
    simulation.crash_server(b, CrashKind::PowerLoss);
    simulation.submit_write(client, get_block_bytes(1));
    simulation.start_server(c);
    simulation.wait_until(TIMEOUT, "A is the only member", |simulation| simulation.list_members(0) == [a])?;
    simulation.restart_gateway();
    simulation.start_server(b);
    simulation.run_for(Duration::from_millis([0, 20, 150, 1000, 30_000][(seed % 5) as usize]))?;
    simulation.crash_server(a, CrashKind::Process);
    match seed % 3 {
        0 => simulation.corrupt_indexes(a),
        1 => simulation.corrupt_wals(a),
        _ => (0..10).for_each(|_| simulation.corrupt_random_page(a)),
    }
    simulation.disable_rule(rule);
    simulation.finish()?;
    let client = simulation.attach_volume(0, 0, true)?;
    // `finish` overwrites block 0.
    for (block, expected) in INITIAL_BLOCKS.into_iter().zip(expected).skip(1) {
        assert_eq!(simulation.read_block(client, block)?, [expected?], "seed={seed} block={block}");
    }
    assert_eq!(simulation.list_snapshots(0).len(), 2, "seed={seed}");
    Ok(())
}

/// A write is saved on A and B. During B's catch-up, the sole member A returns with a disk from before that write.
fn choose_no_member_with_shortened_log_by_default(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    let rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::Digest);
    simulation.crash_server(c, CrashKind::Process);
    simulation.wait_until(TIMEOUT, "C is evicted", |simulation| simulation.list_learners(0) == [c])?;
    let old_disk = simulation.snapshot_disk(a);
    let expected = simulation.write_block(client, 1)?;
    simulation.crash_server(b, CrashKind::Process);
    simulation.wait_until(TIMEOUT, "A is the only member", |simulation| simulation.list_members(0) == [a])?;
    simulation.start_server(b);
    simulation.wait_until(TIMEOUT, "B starts its catch-up", |simulation| {
        simulation.inspect_replica(b, 0).is_some_and(|replica| !replica.coverage.is_complete)
    })?;
    simulation.crash_server(a, CrashKind::Process);
    simulation.restore_disk(a, &old_disk);
    if seed % 4 < 2 {
        simulation.corrupt_wals(a);
    }
    simulation.start_server(a);
    simulation.run_for(TIMEOUT / 10)?;
    simulation.disable_rule(rule);

    assert_eq!(simulation.recover_volume("volume-0")?, None);
    simulation.recover_volume_from("volume-0", Some(b))?.expect("the only member has no vote");
    simulation.start_server(c);
    simulation.wait_until_healthy(TIMEOUT)?;
    let client = simulation.attach_volume(0, 0, true)?;
    assert_eq!(simulation.read_block(client, 1)?, [expected]);
    simulation.finish().map(drop)
}

/// A is lost during C's catch-up, and B has a damaged block that no read has found.
fn discard_no_block_of_former_member_by_default(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    let expected = simulation.write_block(client, 1)?;
    simulation.run_for(TIMEOUT)?;
    let rules =
        [MessageKind::Digest, MessageKind::Repair].map(|kind| simulation.intercept_kind(RuleAction::Drop, kind));
    simulation.crash_server(c, CrashKind::Process);
    simulation.wait_until(TIMEOUT, "C is evicted", |simulation| simulation.list_learners(0) == [c])?;
    simulation.start_server(c);
    simulation.wait_for_kind(MessageKind::RebuildStarted)?;
    simulation.destroy_server(a);
    assert_eq!(simulation.wait_for_election()?, b);
    assert!(simulation.corrupt_block(b, 0, 1));
    simulation.tolerate_corruption(b);

    assert_eq!(simulation.recover_volume("volume-0")?, None);
    rules.into_iter().for_each(|rule| simulation.disable_rule(rule));
    assert_eq!(simulation.read_block(client, 1)?, [expected]);
    simulation.finish().map(drop)
}

fn heal_clone_that_lacks_blocks_of_its_origin(seed: u64) -> Outcome {
    recover_incomplete_copy_of_shared_blocks(SimulationConfig::new(seed), 1, 1)?.0.finish().map(drop)
}

fn heal_origin_that_lacks_blocks_of_its_clone(seed: u64) -> Outcome {
    recover_incomplete_copy_of_shared_blocks(SimulationConfig::new(seed), 1, 0)?.0.finish().map(drop)
}

/// The child's learner starts while its server has the ancestors' snapshots, but not that of the recovered clone.
fn rebuild_child_of_clone_that_lacks_blocks_of_its_ancestor(seed: u64) -> Outcome {
    let (mut simulation, c) = recover_incomplete_copy_of_shared_blocks(SimulationConfig::new(seed), 2, 2)?;
    simulation.change_snapshots(2, Kind::Create, "recovered")?;
    let child = simulation.clone_volume(2, "recovered")?;
    simulation.wait_until_healthy(TIMEOUT)?;
    let rules = [2, child].map(|volume| {
        let volume_id = simulation.get_volume_config(volume).volume_id;
        simulation.add_rule(RuleAction::Drop, move |envelope| {
            envelope.get_kind() == MessageKind::StartRebuild && envelope.message.find_volume_id() == Some(volume_id)
        })
    });
    simulation.wipe_disk(c);
    simulation.start_server(c);
    simulation.run_for(TIMEOUT / 10)?;
    simulation.wait_for_promotion(c)?;
    simulation.disable_rule(rules[1]);
    simulation.wait_until(TIMEOUT, "the child is rebuilt", |simulation| simulation.is_healthy(child))?;
    assert_eq!(simulation.get_count("server.digest_mismatches"), 0);
    simulation.disable_rule(rules[0]);
    simulation.finish().map(drop)
}

/// The child has ancestors, and its replica on C counts as a former member, so a difference would hold its regions.
fn catch_up_absent_member_of_such_a_child_before_finalization(seed: u64) -> Outcome {
    let initial_cluster_version = tervol_protocol::ClusterVersion(6);
    let config = SimulationConfig { initial_cluster_version, ..SimulationConfig::new(seed) };
    let (mut simulation, c) = recover_incomplete_copy_of_shared_blocks(config, 2, 2)?;
    simulation.crash_server(c, CrashKind::Process);
    simulation.run_for(TIMEOUT / 20)?;
    simulation.change_snapshots(2, Kind::Create, "recovered")?;
    let child = simulation.clone_volume(2, "recovered")?;
    let source_id = simulation.get_volume_config(2).volume_id;
    let rule = simulation.add_rule(RuleAction::Drop, move |envelope| {
        envelope.get_kind() == MessageKind::StartRebuild && envelope.message.find_volume_id() == Some(source_id)
    });
    simulation.start_server(c);
    simulation.wait_until(TIMEOUT, "the child is rebuilt", |simulation| simulation.is_healthy(child))?;
    assert_eq!(simulation.get_count("server.digest_mismatches"), 0);
    simulation.disable_rule(rule);
    simulation.finish().map(drop)
}

/// Each further volume is a clone of the previous one. `volume` is recovered from C, which lacks shared blocks that the next
/// learners' servers have. Returns C too.
fn recover_incomplete_copy_of_shared_blocks(
    config: SimulationConfig,
    clone_count: usize,
    volume: usize,
) -> Outcome<(Simulation, usize)> {
    let (mut simulation, client, [a, b, c]) = start_cluster(SimulationConfig { server_count: 3, ..config })?;
    simulation.release_client(client);
    for source in 0..clone_count {
        simulation.change_snapshots(source, Kind::Create, "origin")?;
        simulation.clone_volume(source, "origin")?;
    }
    simulation.wait_until_healthy(TIMEOUT)?;
    let rule = simulation.add_rule(RuleAction::Drop, is_base_chunk_after_first_region);
    simulation.crash_server(c, CrashKind::Process);
    simulation.wipe_disk(c);
    simulation.start_server(c);
    simulation.wait_for_kind(MessageKind::RebuildStarted)?;
    simulation.run_for(SETTLE_DURATION)?;
    [a, b].into_iter().for_each(|server| simulation.crash_server(server, CrashKind::Process));
    simulation.run_for(TIMEOUT / 10)?;
    simulation.disable_rule(rule);
    let plan = simulation.recover_volume_from(&format!("volume-{volume}"), Some(c))?.expect("both members are offline");
    assert_eq!(plan.write_loss, WriteLoss::Arbitrary);
    simulation.start_server(a);
    simulation.wait_until(TIMEOUT, "A is promoted", |simulation| simulation.list_members(volume).contains(&a))?;
    let client = simulation.attach_volume(0, volume, true)?;
    simulation.write_blocks(client, 1..20)?;
    let expected = simulation.write_block(client, 1)?;
    simulation.start_server(b);
    simulation.wait_until_healthy(TIMEOUT)?;
    assert_eq!(simulation.read_block(client, 1)?, [expected]);
    assert_eq!(simulation.get_count("server.digest_mismatches"), 0);
    Ok((simulation, c))
}
