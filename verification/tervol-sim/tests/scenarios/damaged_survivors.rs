//! The last reachable member is damaged, and the intact copies are on replicas that it could evict or reset.

use std::time::Duration;

use tervol_controller::SnapshotCommandKind;
use tervol_protocol::{BLOCKS_PER_REGION, FollowerMessage, Message, PrimaryMessage, ShardOptions};
use tervol_sim::{Address, Client, CrashKind, MessageKind, RuleAction, Simulation, SimulationConfig, SnapshotQuery};
use tervol_storage::{DiskOperation, FileName};

use crate::support::*;

define_tests!(
    repair_lost_stamps_of_sole_member_from_learners,
    repair_lost_stamps_of_sole_member_after_unsaved_write,
    repair_sole_member_from_former_member_whose_disk_was_full,
    keep_silent_member_while_primary_is_damaged,
    apply_saved_writes_before_a_reset,
    resign_only_once_a_successor_has_returned,
    name_unreadable_block_under_repair_in_recovery_plan,
    keep_unreadable_index_frame_despite_outdated_repair,
    heal_clone_after_transient_read_errors_of_its_sole_member,
    heal_after_repair_from_partly_verified_learner,
    heal_sole_member_after_11_minutes_of_read_errors,
    heal_damaged_primary_whose_backups_all_need_a_rebuild,
    keep_saved_writes_despite_wal_damage_on_the_sole_member,
    elect_after_removal_of_server_with_lost_disk_id,
);

/// Three servers that merge every change into a table, and cache none of its pages.
pub fn start_with_uncached_tables(seed: u64) -> Outcome<(Simulation, Client, [usize; 3])> {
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

/// A commits the pending write alone, so no learner has the current region. B has all that A's lost page held, and C has not.
pub fn repair_lost_stamps_of_sole_member_after_unsaved_write(seed: u64) -> Outcome {
    repair_sole_member_from_last_backup(seed, |_, _| Ok(()))
}

/// B restarts after a session that its full disk has ended, so only another session lets it vouch for its blocks.
fn repair_sole_member_from_former_member_whose_disk_was_full(seed: u64) -> Outcome {
    repair_sole_member_from_last_backup(seed, |simulation, b| {
        let repair_rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::Repair);
        simulation.start_server(b);
        simulation.wait_for_message(TIMEOUT, move |envelope| {
            envelope.destination == Address::Server(b)
                && matches!(&envelope.message, Message::Primary(fenced)
                    if matches!(&fenced.body, PrimaryMessage::Append(append) if !append.records.is_empty()))
        })?;
        // B never learns that this record is committed.
        let append_rule = simulation.drop_appends_to(b);
        simulation.set_free_space(b, Some(0));
        simulation.wait_until(TIMEOUT, "the full disk ends B's session", |simulation| {
            simulation.get_cluster_state().get_events().iter().any(|event| event.detail.ends_with("LearnerDiskFull"))
        })?;
        simulation.crash_server(b, CrashKind::Process);
        simulation.set_free_space(b, None);
        [append_rule, repair_rule].into_iter().for_each(|rule| simulation.disable_rule(rule));
        Ok(())
    })
}

/// `prepare_backup` runs while A is the damaged sole member, and must leave B stopped.
fn repair_sole_member_from_last_backup(seed: u64, prepare_backup: fn(&mut Simulation, usize) -> Outcome) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_with_uncached_tables(seed)?;
    simulation.pause_node(Address::Server(c));
    simulation.wait_until(TIMEOUT, "C is evicted", |simulation| simulation.list_learners(0) == [c])?;
    simulation.run_for(SETTLE_DURATION)?;
    let expected = simulation.write_block(client, INITIAL_BLOCKS[2])?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "base")?;
    simulation.run_for(Duration::from_secs(5))?;
    simulation.crash_server(b, CrashKind::Process);
    let write = simulation.submit_write(client, get_block_bytes(INITIAL_BLOCKS[2] + 1));
    simulation.run_for(SETTLE_DURATION)?;
    let outdated_disk = simulation.snapshot_disk(c);
    let proposal_rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::EvictionProposal);
    simulation.resume_node(Address::Server(c));
    simulation.wait_until(TIMEOUT, "A proposes to evict B", |simulation| {
        simulation.get_server_counters(a).single_member_sets_proposed > 0
    })?;
    simulation.crash_server(c, CrashKind::Process);
    simulation.restore_disk(c, &outdated_disk);
    assert!(simulation.corrupt_table(a, 0));
    simulation.disable_rule(proposal_rule);
    simulation.wait_until(TIMEOUT, "A is the only member", |simulation| simulation.list_members(0) == [a])?;
    simulation.start_server(c);
    simulation.start_reader(0, 0, "base", vec![SnapshotQuery::Read(INITIAL_BLOCKS[2]..INITIAL_BLOCKS[2] + 1)]);
    simulation.run_for(Duration::from_secs(15))?;
    assert_eq!(simulation.list_members(0), [a]);
    prepare_backup(&mut simulation, b)?;
    simulation.start_server(b);
    simulation.read_back_snapshots(0)?;
    simulation.wait_for_success(TIMEOUT, write)?;
    assert_eq!(simulation.read_block(client, INITIAL_BLOCKS[2])?, [expected]);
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

/// C is behind the log of the restarted A, and B has lost its disk. Only C has an intact copy of block 0.
fn heal_damaged_primary_whose_backups_all_need_a_rebuild(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_with_uncached_tables(seed)?;
    let expected = simulation.read_block(client, 0)?;
    simulation.remove_controller_quorum(&[]);
    simulation.run_for(Duration::from_secs(5))?;
    simulation.crash_server(c, CrashKind::Process);
    assert!(if seed % 4 < 2 { simulation.corrupt_table(a, 0) } else { simulation.corrupt_block(a, 0, 0) });
    simulation.tolerate_corruption(a);
    let repair_rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::Repair);
    let last_write = simulation.write_block(client, 4 * BLOCKS_PER_REGION)?;
    simulation.run_for(Duration::from_secs(5))?;
    simulation.crash_server(b, CrashKind::Process);
    // This record makes A win the election.
    simulation.submit_write(client, get_block_bytes(5 * BLOCKS_PER_REGION));
    simulation.run_for(SETTLE_DURATION)?;
    simulation.crash_server(a, CrashKind::Process);
    let match_rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::MatchLog);
    [a, b, c].into_iter().for_each(|server| simulation.start_server(server));
    simulation.restore_controller_quorum();
    assert_eq!(simulation.wait_for_election()?, a);
    assert_eq!(simulation.list_members(0).len(), 3);
    simulation.wipe_disk(b);
    simulation.start_server(b);
    simulation.disable_rule(match_rule);
    simulation.wait_until(TIMEOUT, "A is the only member", |simulation| simulation.list_members(0) == [a])?;
    simulation.wait_for_kind(MessageKind::RebuildStarted)?;
    simulation.run_for(Duration::from_secs(15))?;
    simulation.disable_rule(repair_rule);
    simulation.wait_until_healthy(TIMEOUT)?;
    assert_eq!(simulation.read_block(client, 0)?, expected);
    assert_eq!(simulation.read_block(client, 4 * BLOCKS_PER_REGION)?, [last_write]);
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
    assert!(simulation.request_recovery_plan(&name, Some(a)));
    simulation.run_for(Duration::from_millis(100))?;
    simulation.resume_disk(a);
    let (_, plan) = simulation.wait_for_recovery_plan()?.expect("A is damaged");
    assert!(plan.damaged_byte_ranges.iter().any(|range| range.contains(&0)), "{plan:?}");
    simulation.finish().map(drop)
}

/// Three servers that keep no index frame in memory.
fn start_with_uncached_frames(seed: u64) -> Outcome<(Simulation, Client, [usize; 3])> {
    let mut config = SimulationConfig { server_count: 3, ..SimulationConfig::new(seed) };
    config.store.map_bytes = 0;
    config.store.cache_bytes = 0;
    config.store.tail_change_limit = 64;
    config.scrub.initial_delay = Duration::from_secs(1);
    config.scrub.interval = Duration::from_secs(1);
    let (mut simulation, client, members) = start_cluster(config)?;
    simulation.write_blocks(client, 1..200)?;
    Ok((simulation, client, members))
}

/// Makes A the sole member of the volume of `client`, with a write that neither learner has verified. All reads of A then
/// fail for 10 s while `reader` waits for a block. The volume must heal afterwards.
fn fail_reads_of_sole_member(
    simulation: &mut Simulation,
    client: Client,
    reader: Client,
    [a, b, c]: [usize; 3],
) -> Outcome {
    let volume = client.volume;
    let expected = simulation.read_block(client, 0)?;
    simulation.pause_node(Address::Server(c));
    simulation.wait_until(TIMEOUT, "C is evicted", |simulation| simulation.list_learners(volume) == [c])?;
    simulation.crash_server(b, CrashKind::Process);
    simulation.submit_write(client, get_block_bytes(1));
    simulation.run_for(SETTLE_DURATION)?;
    let volume_id = simulation.get_volume_config(volume).volume_id;
    let digest_rule = simulation.add_rule(RuleAction::Drop, move |envelope| {
        matches!(&envelope.message, Message::Follower(fenced)
            if fenced.volume_id == volume_id && matches!(fenced.body, FollowerMessage::Digest { .. }))
    });
    simulation.resume_node(Address::Server(c));
    simulation.wait_until(TIMEOUT, "A is the only member", |simulation| simulation.list_members(volume) == [a])?;
    simulation.start_server(b);
    simulation.run_for(Duration::from_secs(10))?;
    simulation.fail_next_reads(a, u32::MAX);
    simulation.submit_read(reader, get_block_bytes(0));
    simulation.run_for(Duration::from_secs(10))?;
    assert!(simulation.get_server_counters(a).damaged_reads > 0);
    assert_eq!(simulation.list_members(volume), [a]);
    simulation.fail_next_reads(a, 0);
    simulation.disable_rule(digest_rule);
    simulation
        .wait_until(TIMEOUT, "the sole member's volume is healthy", |simulation| simulation.is_healthy(volume))?;
    assert_eq!(simulation.read_block(client, 0)?, expected);
    simulation.finish().map(drop)
}

/// No reply of a learner can replace the stamps in A's index frame.
fn keep_unreadable_index_frame_despite_outdated_repair(seed: u64) -> Outcome {
    let (mut simulation, client, members) = start_with_uncached_frames(seed)?;
    fail_reads_of_sole_member(&mut simulation, client, client, members)
}

/// The origin has other members, so its repair replaces the index frame that A's clone shares.
fn heal_clone_after_transient_read_errors_of_its_sole_member(seed: u64) -> Outcome {
    let (mut simulation, origin_client, members @ [a, ..]) = start_with_uncached_frames(seed)?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "base")?;
    let clone = simulation.clone_volume(0, "base")?;
    simulation.wait_until_healthy(TIMEOUT)?;
    simulation.change_snapshots(0, SnapshotCommandKind::Delete, "base")?;
    simulation.request_handover(clone, a);
    simulation.wait_until(TIMEOUT, "A is the primary", |simulation| simulation.find_primary(clone) == Some(a))?;
    simulation.wait_until_healthy(TIMEOUT)?;
    let client = simulation.attach_volume(0, clone, false)?;
    fail_reads_of_sole_member(&mut simulation, client, origin_client, members)
}

fn heal_after_repair_from_partly_verified_learner(seed: u64) -> Outcome {
    repair_from_partly_verified_learner(seed, None)
}

fn heal_sole_member_after_11_minutes_of_read_errors(seed: u64) -> Outcome {
    repair_from_partly_verified_learner(seed, Some(Duration::from_secs(660)))
}

/// C has verified only region 0, so its reply is current for that region. Only A has the last write to region 2.
fn repair_from_partly_verified_learner(seed: u64, extra_error_duration: Option<Duration>) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_with_uncached_frames(seed)?;
    simulation.crash_server(c, CrashKind::Process);
    simulation.wait_until(TIMEOUT, "C is evicted", |simulation| simulation.list_learners(0) == [c])?;
    let expected = simulation.write_block(client, INITIAL_BLOCKS[2])?;
    // These cause a table merge and then a rewrite of the index, so only the frame describes region 2.
    simulation.write_blocks(client, 1..200)?;
    simulation.run_for(Duration::from_secs(10))?;
    simulation.write_blocks(client, 1..200)?;
    let chunk_rule = simulation.add_rule(RuleAction::Drop, is_base_chunk_after_first_region);
    simulation.wipe_disk(b);
    simulation.start_server(b);
    simulation.wait_until(TIMEOUT, "A is the only member", |simulation| simulation.list_members(0) == [a])?;
    simulation.crash_server(b, CrashKind::Process);
    simulation.start_server(c);
    simulation.wait_until(TIMEOUT, "C has verified region 0", |simulation| {
        simulation.inspect_replica(c, 0).is_some_and(|replica| (1..=2).contains(&replica.coverage.verified_region))
    })?;
    simulation.fail_next_reads(a, u32::MAX);
    simulation.submit_read(client, get_block_bytes(0));
    simulation.run_for(Duration::from_secs(10))?;
    if let Some(duration) = extra_error_duration {
        // The read would fail with EIO.
        simulation.crash_gateway(0, CrashKind::Process);
        simulation.run_for(duration)?;
        simulation.start_gateway(0);
    }
    assert!(simulation.get_server_counters(a).repairs > 0);
    simulation.fail_next_reads(a, 0);
    simulation.disable_rule(chunk_rule);
    simulation.wait_for_promotion(c)?;
    let client = if extra_error_duration.is_some() { simulation.attach_volume(0, 0, true)? } else { client };
    assert_eq!(simulation.read_block(client, INITIAL_BLOCKS[2])?, [expected]);
    simulation.finish().map(drop)
}

/// Only A has the last write, and no periodic checkpoint has covered it.
fn keep_saved_writes_despite_wal_damage_on_the_sole_member(seed: u64) -> Outcome {
    let mut config = SimulationConfig { server_count: 3, ..SimulationConfig::new(seed) };
    config.store.wal_bytes = 2 << 20;
    config.store.checkpoint_interval = Duration::from_secs(30);
    let (mut simulation, client, [a, b, c]) = start_cluster(config)?;
    simulation.crash_server(c, CrashKind::Process);
    simulation.wait_until(TIMEOUT, "C is evicted", |simulation| simulation.list_learners(0) == [c])?;
    let expected = simulation.write_block(client, 0)?;
    let chunk_rule = simulation.add_rule(RuleAction::Drop, is_base_chunk_after_first_region);
    simulation.wipe_disk(b);
    simulation.start_server(b);
    simulation.wait_until(TIMEOUT, "A is the only member", |simulation| simulation.list_members(0) == [a])?;
    simulation.run_for(Duration::from_secs(1))?;
    simulation.crash_server(a, CrashKind::Process);
    simulation.corrupt_wals(a);
    simulation.disable_rule(chunk_rule);
    [a, c].into_iter().for_each(|server| simulation.start_server(server));
    simulation.run_for(Duration::from_secs(5))?;
    let name = simulation.get_volume_config(0).name.clone();
    let plan = simulation.recover_volume(&name)?.expect("A has no vote");
    assert_eq!((plan.server, plan.damaged_byte_ranges), (Address::Server(a).to_string(), Vec::new()));
    simulation.wait_until_healthy(TIMEOUT)?;
    let client = simulation.attach_volume(1, 0, false)?;
    assert_eq!(simulation.read_block(client, 0)?, [expected]);
    simulation.finish().map(drop)
}

/// The disk ID is in the manifest of shard 0, which has never held a replica. Its WAL has controller positions, so the
/// store refuses to open without a manifest, and the operator replaces the disk.
fn elect_after_removal_of_server_with_lost_disk_id(seed: u64) -> Outcome {
    let mut config = SimulationConfig { server_count: 3, ..SimulationConfig::new(seed) };
    config.server_shards.fill(ShardOptions { count: 3, min_replica_count: 0 });
    let (mut simulation, _, [a, b, _]) = start_cluster(config)?;
    [a, b].into_iter().for_each(|server| simulation.crash_server(server, CrashKind::Process));
    simulation.corrupt_manifests(a, 0);
    [a, b].into_iter().for_each(|server| simulation.start_server(server));
    let statistics = simulation.finish()?;
    assert_eq!(statistics.get_count("unopenable_disks"), 1);
    assert_eq!(statistics.get_count("removals_of_awaited_servers"), 1);
    Ok(())
}
