//! Former members that hold the last copy of a saved write.

use tervol_protocol::ReplicaId;
use tervol_sim::{
    Address, CrashKind, MessageKind, RuleAction, RuleId, Simulation, SimulationConfig, Violation, WriteId,
};

use crate::support::*;

define_tests!(
    name_and_retain_former_member_that_is_ahead,
    recover_from_former_member_that_is_ahead,
    promote_former_member_that_needs_no_damaged_block,
    keep_replica_on_returning_disk_while_degraded,
    keep_quarantined_replica_until_its_replacement_votes,
    keep_quarantined_replica_after_forced_recovery
);

/// Both backups are evicted in one step and stopped, and only the one that is listed first has the saved write of block 1.
/// Returns that write, and the servers of the sole member, of that backup and of the other.
fn evict_unequal_backups(seed: u64) -> Outcome<(Simulation, WriteId, [usize; 3])> {
    let (mut simulation, client, [a, ..]) =
        start_cluster(SimulationConfig { server_count: 4, ..SimulationConfig::new(seed) })?;
    let backups: Vec<_> = simulation.list_members(0).into_iter().filter(|server| *server != a).collect();
    let append_rule = simulation.drop_appends_to(backups[1]);
    let write_id = simulation.write_block(client, 1)?;
    let digest_rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::Digest);
    // The first eviction waits until the other backup has the write.
    for server in &backups {
        simulation.crash_server(*server, CrashKind::Process);
        simulation.run_for(SETTLE_DURATION)?;
    }
    simulation.wait_until(TIMEOUT, "A is the only member", |simulation| simulation.list_members(0) == [a])?;
    let learners = simulation.list_learners(0);
    assert_eq!(learners[1..], backups, "seed={seed}");
    simulation.crash_server(learners[0], CrashKind::Process);
    simulation.restart_gateway();
    simulation.run_for(TIMEOUT)?;
    [append_rule, digest_rule].into_iter().for_each(|rule| simulation.disable_rule(rule));
    Ok((simulation, write_id, [a, backups[0], backups[1]]))
}

/// The unfinished catch-up of the backup that is behind gives it the longer log.
fn name_and_retain_former_member_that_is_ahead(seed: u64) -> Outcome {
    let (mut simulation, _, [a, ahead, behind]) = evict_unequal_backups(seed)?;
    let replica_id = simulation.find_replica_id(ahead, 0).expect("an evicted backup is a learner");
    let rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::BaseChunk);
    simulation.start_server(behind);
    simulation.wait_for_kind(MessageKind::RebuildStarted)?;
    simulation.destroy_server(a);
    simulation.start_server(ahead);
    simulation.run_for(TIMEOUT / 10)?;
    simulation.disable_rule(rule);

    let plan = simulation.recover_volume_from("volume-0", Some(behind))?.expect("the only member is lost");
    let servers = plan.dropped_replicas.iter().filter(|replica| replica.is_ahead).map(|replica| &replica.server);
    assert_eq!(Vec::from_iter(servers), [&Address::Server(ahead).to_string()], "{plan:?}");
    simulation.end_faults();
    simulation.wait_until_healthy(TIMEOUT)?;
    simulation.restart_server(ahead, CrashKind::PowerLoss);
    simulation.run_for(TIMEOUT)?;
    assert!(simulation.snapshot_disk(ahead).has_replica_files(replica_id));
    // This discards the replica, and waits until its files are gone.
    simulation.finish().map(drop)
}

/// Seed 31023791 of commit ca7fcc2: the sole member is damaged, and both former members have an unfinished catch-up.
fn recover_from_former_member_that_is_ahead(seed: u64) -> Outcome {
    let (mut simulation, expected, [a, ahead, behind]) = evict_unequal_backups(seed)?;
    let rules =
        [MessageKind::BaseChunk, MessageKind::Digest].map(|kind| simulation.intercept_kind(RuleAction::Drop, kind));
    for server in [ahead, behind] {
        simulation.start_server(server);
        simulation.wait_for_kind(MessageKind::RebuildStarted)?;
        simulation.crash_server(server, CrashKind::Process);
    }
    simulation.crash_server(a, CrashKind::Process);
    (0..15).for_each(|_| simulation.corrupt_indexes(a));
    rules.into_iter().for_each(|rule| simulation.disable_rule(rule));
    simulation.finish()?;
    let client = simulation.attach_volume(0, 0, true)?;
    assert_eq!(simulation.read_block(client, 1)?, [expected]);
    Ok(())
}

pub fn promote_former_member_that_needs_no_damaged_block(seed: u64) -> Outcome {
    let (mut simulation, expected, [a, ahead, behind]) = evict_unequal_backups(seed)?;
    let rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::Repair);
    assert!(simulation.corrupt_block(a, 0, 1));
    simulation.tolerate_corruption(a);
    simulation.start_server(behind);
    simulation.wait_for_kind(MessageKind::RebuildStarted)?;
    simulation.start_server(ahead);
    simulation.wait_for_promotion(ahead)?;
    simulation.disable_rule(rule);
    let client = simulation.attach_volume(0, 0, true)?;
    assert_eq!(simulation.read_block(client, 1)?, [expected]);
    simulation.finish().map(drop)
}

/// B's server starts without its disk, so B is evicted and no config names it. The disk returns before any rebuild has ended.
pub fn keep_replica_on_returning_disk_while_degraded(seed: u64) -> Outcome {
    let (mut simulation, _, [_, b, _]) = start_cluster(SimulationConfig::new(seed))?;
    let replica_id = simulation.find_replica_id(b, 0);
    let rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::Digest);
    simulation.crash_server(b, CrashKind::Process);
    let disk = simulation.snapshot_disk(b);
    simulation.wipe_disk(b);
    simulation.start_server(b);
    simulation.wait_until(TIMEOUT, "B is dropped", |simulation| simulation.find_replica_id(b, 0) != replica_id)?;
    simulation.restore_disk(b, &disk);
    simulation.start_server(b);
    simulation.run_for(TIMEOUT / 6)?;
    simulation.disable_rule(rule);
    simulation.finish().map(drop)
}

/// B's index is damaged, and B loses power during a rebuild whose proof the returned rule blocks. Also returns the ID of the
/// quarantined replica, which must be unchanged.
fn interrupt_rebuild_of_quarantined_replica(seed: u64) -> Outcome<(Simulation, ReplicaId, RuleId, [usize; 3])> {
    let (mut simulation, _, [a, b, c]) =
        start_cluster(SimulationConfig { server_count: 3, ..SimulationConfig::new(seed) })?;
    let replica_id = simulation.find_replica_id(b, 0).expect("B is a member");
    simulation.run_for(TIMEOUT)?;
    let rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::Digest);
    simulation.crash_server(b, CrashKind::Process);
    simulation.corrupt_indexes(b);
    assert!(simulation.has_quarantined_replica(b, replica_id), "seed={seed}");
    simulation.start_server(b);
    simulation.wait_for_kind(MessageKind::BaseChunk)?;
    simulation.run_for(TIMEOUT / 10)?;
    simulation.restart_server(b, CrashKind::PowerLoss);
    simulation.run_for(TIMEOUT / 10)?;
    if !simulation.has_quarantined_replica(b, replica_id) {
        return Err(Violation::LastCopyDeleted { server: b, replica_id });
    }
    Ok((simulation, replica_id, rule, [a, b, c]))
}

pub fn keep_quarantined_replica_until_its_replacement_votes(seed: u64) -> Outcome {
    let (mut simulation, replica_id, rule, [_, b, _]) = interrupt_rebuild_of_quarantined_replica(seed)?;
    simulation.disable_rule(rule);
    simulation.wait_for_promotion(b)?;
    simulation.run_for(TIMEOUT / 10)?;
    assert_eq!(simulation.list_stored_positions(b, replica_id), [], "seed={seed}");
    simulation.finish().map(drop)
}

/// The half-rebuilt replica becomes the volume, so the quarantined one may have the last copy of a block.
fn keep_quarantined_replica_after_forced_recovery(seed: u64) -> Outcome {
    let (mut simulation, replica_id, rule, [a, b, c]) = interrupt_rebuild_of_quarantined_replica(seed)?;
    [a, c].into_iter().for_each(|server| simulation.wipe_disk(server));
    simulation.disable_rule(rule);
    simulation.run_for(TIMEOUT / 10)?;
    simulation.recover_volume_from("volume-0", Some(b))?.expect("both members are lost");
    simulation.end_faults();
    simulation.wait_until_healthy(TIMEOUT)?;
    simulation.run_for(TIMEOUT / 10)?;
    assert!(simulation.has_quarantined_replica(b, replica_id), "seed={seed}");
    simulation.finish().map(drop)
}
