//! A volume whose blocks have only a CRC32C, as after a migration.

use tervol_api::{BaseSource, ServerMode, WriteLoss};
use tervol_controller::SnapshotCommandKind;
use tervol_known_issue::expect_known_failure;
use tervol_protocol::{BLOCKS_PER_REGION, ChecksumConversion, REGION_BYTES};
use tervol_sim::{
    Address, Client, CrashKind, MessageKind, OperationId, RuleAction, Simulation, SimulationConfig, SnapshotQuery,
    Violation,
};
use tervol_storage::{DiskOperation, FileName};

use crate::divergence::resolution::resolve_divergence;
use crate::divergence::{
    assert_region_held, evict_server, expect_io_error, start_without_audits, wait_for_held_regions,
    wait_for_promotion_of_wrong_copy,
};
use crate::support::*;

define_tests!(
    convert_snapshots_and_clones_through_crashes,
    rebuild_from_members_at_different_stages,
    hold_block_that_was_wrong_before_its_conversion,
    compare_member_that_missed_the_conversion,
    repair_damage_that_the_conversion_finds,
    refuse_stale_block_before_its_conversion,
    refuse_stale_block_that_only_the_primary_has_converted,
    hold_all_differing_regions_after_one_differing_read,
    refuse_stale_block_of_snapshot,
    refuse_snapshot_read_whose_region_becomes_held,
    read_unconverted_snapshot_once_a_second_member_returns,
    keep_drained_member_that_differs_before_its_conversion,
    hold_stale_block_before_promoting_its_copy,
    keep_session_while_unconverted_members_are_compared,
    refuse_stale_block_of_sole_member,
    restore_three_members_once_a_former_member_confirms_the_sole_member,
    accept_unconfirmed_sole_member_by_forced_recovery,
    promote_copy_of_sole_member_that_was_compared,
    refuse_stale_block_that_the_former_member_has_missed,
    refuse_stale_block_that_is_damaged_on_the_former_member,
    promote_former_member_whose_damage_another_one_has_restored,
    catch_up_former_member_once_two_members_are_compared,
    force_recovery_beside_former_member_that_has_missed_a_block,
    promote_former_member_after_restart_during_last_comparison,
    refuse_stale_block_that_has_repaired_the_other_member,
    read_unconverted_block_beside_slow_backup,
    refuse_stale_block_that_only_a_slow_backup_contradicts,
    drain_member_before_its_conversion,
    read_unconverted_blocks_after_loss_of_requests_to_peers,
);

/// Returns with all members stopped. Their disks are full, so none converts anything before [`start_conversion`].
fn migrate_cluster(simulation: &mut Simulation, members: [usize; 3]) -> Outcome {
    simulation.run_for(TIMEOUT / 10)?;
    let free_bytes = simulation.get_config().store.reserve_margin_bytes;
    members.into_iter().for_each(|server| simulation.set_free_space(server, Some(free_bytes)));
    simulation.run_for(TIMEOUT / 10)?;
    members.into_iter().try_for_each(|server| simulation.truncate_checksums(server, 0))?;
    for server in members {
        assert!(simulation.count_crc_only_versions(server, 0)? >= INITIAL_BLOCKS.len());
    }
    members.into_iter().for_each(|server| simulation.crash_server(server, CrashKind::Process));
    Ok(())
}

/// The members run, but cannot convert.
fn start_migrated_cluster(seed: u64) -> Outcome<(Simulation, Client, [usize; 3])> {
    let (mut simulation, client, mut members) = start_without_audits(seed, 3)?;
    migrate_cluster(&mut simulation, members)?;
    members.into_iter().for_each(|server| simulation.start_server(server));
    simulation.run_for(TIMEOUT / 10)?;
    members.sort_by_key(|server| simulation.find_primary(0) != Some(*server));
    assert!(find_conversion(&simulation).is_some_and(|conversion| conversion.remaining_bytes > 0));
    Ok((simulation, client, members))
}

fn start_conversion(simulation: &mut Simulation, servers: &[usize]) {
    servers.iter().for_each(|server| simulation.set_free_space(*server, None));
}

fn find_conversion(simulation: &Simulation) -> Option<ChecksumConversion> {
    simulation.inspect_replica(simulation.find_primary(0)?, 0)?.primary_report?.checksum_conversion
}

fn wait_for_conversion(simulation: &mut Simulation, volume: usize) -> Outcome {
    simulation.wait_until(TIMEOUT, "the volume is converted", |simulation| {
        let primary = simulation.find_primary(volume).and_then(|server| simulation.inspect_replica(server, volume));
        primary.and_then(|primary| primary.primary_report).is_some_and(|report| report.checksum_conversion.is_none())
    })?;
    for server in simulation.list_members(volume) {
        assert_eq!(simulation.count_crc_only_versions(server, volume)?, 0, "server={server} volume={volume}");
    }
    Ok(())
}

fn convert_snapshots_and_clones_through_crashes(seed: u64) -> Outcome {
    let (mut simulation, client, members) = start_without_audits(seed, 3)?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "base")?;
    simulation.write_blocks(client, INITIAL_BLOCKS)?;
    migrate_cluster(&mut simulation, members)?;
    start_conversion(&mut simulation, &members);
    members.into_iter().for_each(|server| simulation.start_server(server));
    for step in 0..9 {
        simulation.run_for(SETTLE_DURATION / 50 * (1 + (seed as u32 + 7 * step) % 30))?;
        simulation.restart_server(members[step as usize % 3], CrashKind::PowerLoss);
    }
    simulation.write_block(client, 1)?;
    simulation.wait_until_healthy(TIMEOUT)?;
    let clone = simulation.clone_volume(0, "base")?;
    [0, clone].into_iter().try_for_each(|volume| wait_for_conversion(&mut simulation, volume))?;
    simulation.finish()?;
    assert_eq!(simulation.find_cluster_status().unwrap().converting_volume_count, 0);
    Ok(())
}

/// A cannot convert, B has, and the emptied C receives full checksums. A spare server would get the replica of the full A.
fn rebuild_from_members_at_different_stages(seed: u64) -> Outcome {
    let (mut simulation, _, [a, b, c]) = start_migrated_cluster(seed)?;
    start_conversion(&mut simulation, &[b]);
    simulation.run_for(TIMEOUT / 10)?;
    evict_server(&mut simulation, c)?;
    simulation.wipe_disk(c);
    simulation.start_server(c);
    crate::proof::promote_without_mismatch(&mut simulation, c)?;
    simulation.run_for(TIMEOUT / 6)?;
    for (server, expected) in [(a, INITIAL_BLOCKS.len()), (b, 0), (c, 0)] {
        assert_eq!(simulation.count_crc_only_versions(server, 0)?, expected);
    }
    assert!(find_conversion(&simulation).is_some_and(|conversion| !conversion.is_comparing));
    assert_eq!(simulation.find_cluster_status().unwrap().converting_volume_count, 1);
    start_conversion(&mut simulation, &[a]);
    wait_for_conversion(&mut simulation, 0)?;
    simulation.finish().map(drop)
}

pub fn hold_block_that_was_wrong_before_its_conversion(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_migrated_cluster(seed)?;
    simulation.inject_crc_collision(a, 0, 0);
    start_conversion(&mut simulation, &[a, b, c]);
    simulation.run_for(TIMEOUT / 3)?;
    // A read alone would not show a missing hold: a handover or a hedged read can let a correct member serve it.
    wait_for_held_regions(&mut simulation, 0, &[0])?;
    assert_region_held(&mut simulation, client)?;
    assert!(find_conversion(&simulation).is_some_and(|conversion| conversion.is_comparing));
    resolve_divergence(&mut simulation, 0, b)?;
    wait_for_held_regions(&mut simulation, 0, &[])?;
    wait_for_conversion(&mut simulation, 0)?;
    simulation.read_block(client, 0)?;
    simulation.finish().map(drop)
}

/// With an odd seed, C has a wrong block that its CRC32C does not reveal.
fn compare_member_that_missed_the_conversion(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_migrated_cluster(seed)?;
    let is_wrong = seed % 2 == 1;
    if is_wrong {
        simulation.inject_crc_collision(c, 0, 0);
    }
    start_conversion(&mut simulation, &[a, b]);
    evict_server(&mut simulation, c)?;
    wait_for_conversion(&mut simulation, 0)?;
    simulation.write_block(client, BLOCKS_PER_REGION + 1)?;
    start_conversion(&mut simulation, &[c]);
    simulation.start_server(c);
    if is_wrong {
        wait_for_held_regions(&mut simulation, 0, &[0])?;
        assert!(!simulation.list_members(0).contains(&c));
        resolve_divergence(&mut simulation, 0, a)?;
        wait_for_held_regions(&mut simulation, 0, &[])?;
    } else {
        crate::proof::promote_without_mismatch(&mut simulation, c)?;
        assert_eq!(simulation.count_crc_only_versions(c, 0)?, 0);
    }
    simulation.finish().map(drop)
}

fn repair_damage_that_the_conversion_finds(seed: u64) -> Outcome {
    let (mut simulation, _, members) = start_migrated_cluster(seed)?;
    let server = members[seed as usize % 3];
    assert!(simulation.corrupt_block(server, 0, 0));
    start_conversion(&mut simulation, &members);
    wait_for_conversion(&mut simulation, 0)?;
    assert!(simulation.get_server_counters(server).repairs > 0);
    simulation.finish().map(drop)
}

/// No server ever converts. The snapshot "base" has the same blocks as the head, and the primary sends each base image.
fn start_without_conversion(seed: u64) -> Outcome<(Simulation, Client, [usize; 3])> {
    let mut config = SimulationConfig { server_count: 4, audit_probability: 0.0, ..SimulationConfig::new(seed) };
    config.scrub.conversion_bytes_per_second = 0;
    let (mut simulation, client, mut members) = start_cluster_with_source(config, BaseSource::Primary)?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "base")?;
    simulation.run_for(TIMEOUT / 10)?;
    members.into_iter().try_for_each(|server| simulation.truncate_checksums(server, 0))?;
    members.into_iter().for_each(|server| simulation.restart_server(server, CrashKind::Process));
    simulation.run_for(TIMEOUT / 10)?;
    members.sort_by_key(|server| simulation.find_primary(0) != Some(*server));
    Ok((simulation, client, members))
}

/// With an odd seed, a partial write is the first request.
fn refuse_stale_block_before_its_conversion(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, _]) = start_without_conversion(seed)?;
    simulation.inject_crc_collision(a, 0, 0);
    if seed % 2 == 1 {
        let write = simulation.submit_write(client, 0..512);
        expect_io_error(&mut simulation, write)?;
    }
    assert_region_held(&mut simulation, client)?;
    wait_for_held_regions(&mut simulation, 0, &[0])?;
    resolve_divergence(&mut simulation, 0, b)?;
    wait_for_held_regions(&mut simulation, 0, &[])?;
    simulation.read_block(client, 0).map(drop)
}

fn refuse_stale_block_that_only_the_primary_has_converted(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, _]) = start_migrated_cluster(seed)?;
    simulation.inject_crc_collision(a, 0, 0);
    start_conversion(&mut simulation, &[a, b]);
    simulation.run_for(TIMEOUT / 6)?;
    assert_eq!(simulation.count_crc_only_versions(a, 0)?, 0);
    let read = simulation.submit_read(client, 0..512);
    expect_io_error(&mut simulation, read)
}

/// No read shows B's stale block, which the operator must know of before choosing B.
fn hold_all_differing_regions_after_one_differing_read(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, _]) = start_without_conversion(seed)?;
    simulation.inject_crc_collision(a, 0, 0);
    simulation.inject_crc_collision(b, 0, 2 * BLOCKS_PER_REGION);
    let read = simulation.submit_read(client, 0..512);
    expect_io_error(&mut simulation, read)?;
    wait_for_held_regions(&mut simulation, 0, &[0, 2])
}

fn refuse_stale_block_of_snapshot(seed: u64) -> Outcome {
    let (mut simulation, _, [a, ..]) = start_without_conversion(seed)?;
    simulation.read_back_snapshots(0)?;
    simulation.inject_crc_collision(a, 0, 0);
    assert_snapshot_refused(simulation.read_back_snapshots(0));
    Ok(())
}

fn assert_snapshot_refused(outcome: Outcome) {
    let expected = tervol_gateway::IoError::Unreadable.to_string();
    let is_refused =
        matches!(&outcome, Err(Violation::SnapshotDiffers { difference, .. }) if difference.ends_with(&expected));
    assert!(is_refused, "outcome={outcome:?}");
}

fn refuse_snapshot_read_whose_region_becomes_held(seed: u64) -> Outcome {
    let (mut simulation, _, [a, ..]) = start_without_conversion(seed)?;
    simulation.inject_crc_collision(a, 0, 0);
    simulation.stall_disk(a, |operation| matches!(operation, DiskOperation::Read { file: FileName::Data { .. }, .. }));
    simulation.start_reader(0, 0, "base", vec![SnapshotQuery::Read(0..1)]);
    simulation.wait_until(TIMEOUT, "A reads", |simulation| simulation.get_server_counters(a).snapshot_reads > 0)?;
    simulation.run_for(SETTLE_DURATION / 30)?;
    // Later reads pass, and the stalled one stays.
    simulation.stall_disk(a, |_| false);
    assert!(simulation.request_verification(0));
    wait_for_held_regions(&mut simulation, 0, &[0])?;
    simulation.resume_disk(a);
    assert_snapshot_refused(simulation.run_for(TIMEOUT));
    Ok(())
}

/// Nothing can confirm the blocks of a sole member.
fn read_unconverted_snapshot_once_a_second_member_returns(seed: u64) -> Outcome {
    let (mut simulation, _, [a, b, _]) = start_without_conversion(seed)?;
    (0..4).filter(|server| *server != a).for_each(|server| simulation.crash_server(server, CrashKind::Process));
    simulation.start_reader(0, 0, "base", vec![SnapshotQuery::Read(0..1)]);
    simulation.run_for(TIMEOUT / 30)?;
    assert_eq!(simulation.get_count("compared_snapshot_reads"), 0);
    simulation.start_server(b);
    simulation.wait_until(TIMEOUT, "the read ends", |simulation| simulation.get_count("compared_snapshot_reads") == 1)
}

/// The new member is a copy of the wrong primary, so B has one of the two right copies.
fn keep_drained_member_that_differs_before_its_conversion(seed: u64) -> Outcome {
    let (mut simulation, _, [a, b, _]) = start_without_conversion(seed)?;
    simulation.inject_crc_collision(a, 0, 0);
    simulation.request_server_mode(b, ServerMode::Draining);
    wait_for_promotion_of_wrong_copy(&mut simulation);
    simulation.run_for(TIMEOUT)?;
    assert!(simulation.list_members(0).contains(&b));
    wait_for_held_regions(&mut simulation, 0, &[0])
}

/// The new member is a copy of the wrong primary, and would confirm its reads once B is lost too.
fn hold_stale_block_before_promoting_its_copy(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_without_conversion(seed)?;
    simulation.inject_crc_collision(a, 0, 0);
    simulation.replace_backup(c)?;
    wait_for_promotion_of_wrong_copy(&mut simulation);
    simulation.crash_server(b, CrashKind::PowerLoss);
    simulation.run_for(TIMEOUT / 20)?;
    assert_region_held(&mut simulation, client)
}

/// The comparison takes longer than a session may be without progress.
fn keep_session_while_unconverted_members_are_compared(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_without_conversion(seed)?;
    let rule = simulation.add_rule(RuleAction::Drop, move |envelope| {
        envelope.source == Address::Server(b) && envelope.get_kind() == MessageKind::Digest
    });
    let d = simulation.replace_backup(c)?;
    simulation.run_for(TIMEOUT)?;
    assert!(!simulation.list_members(0).contains(&d));
    simulation.disable_rule(rule);
    simulation.wait_for_promotion(d)?;
    assert_eq!(simulation.get_server_counters(a).rebuilds_started, 1);
    simulation.read_block(client, 0).map(drop)
}

fn hold_digests(simulation: &mut Simulation, server: usize) -> tervol_sim::RuleId {
    simulation.add_rule(RuleAction::Hold, move |envelope| {
        envelope.source == Address::Server(server) && envelope.get_kind() == MessageKind::Digest
    })
}

/// Returns once the spare server has copied A, which has a stale block if `is_stale`. The others are down.
fn copy_sole_member(seed: u64, is_stale: bool) -> Outcome<(Simulation, Client, [usize; 3])> {
    let (mut simulation, client, [a, b, c]) = start_without_conversion(seed)?;
    if is_stale {
        simulation.inject_crc_collision(a, 0, 0);
    }
    [b, c].into_iter().for_each(|server| simulation.crash_server(server, CrashKind::Process));
    simulation.run_for(2 * TIMEOUT)?;
    assert_eq!(simulation.list_members(0), [a]);
    assert_eq!(simulation.get_server_counters(a).rebuilds_started, 1);
    assert!(simulation.get_volume_config(0).learners.iter().all(|learner| learner.session_id.is_none()));
    Ok((simulation, client, [a, b, c]))
}

/// A copy of A would confirm its stale block, so the read waits for a former member.
fn refuse_stale_block_of_sole_member(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = copy_sole_member(seed, true)?;
    let read = simulation.submit_read(client, 0..512);
    simulation.run_for(TIMEOUT / 6)?;
    assert_eq!(simulation.get_result(read), None);
    // The checker would report the copy at its promotion, which follows the hold.
    hold_digests(&mut simulation, 6 - a - b - c);
    simulation.start_server([b, c][seed as usize % 2]);
    expect_io_error(&mut simulation, read)?;
    wait_for_held_regions(&mut simulation, 0, &[0])
}

fn restore_three_members_once_a_former_member_confirms_the_sole_member(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, _]) = copy_sole_member(seed, false)?;
    simulation.start_server(b);
    simulation
        .wait_until(2 * TIMEOUT, "the set has three members", |simulation| simulation.list_members(0).len() == 3)?;
    simulation.read_block(client, 0).map(drop)
}

fn accept_unconfirmed_sole_member_by_forced_recovery(seed: u64) -> Outcome {
    let (mut simulation, _, _) = copy_sole_member(seed, false)?;
    let plan = simulation.recover_volume("volume-0")?.expect("no former member is online");
    assert!(plan.has_unconfirmed_blocks && plan.write_loss == WriteLoss::None, "{plan:?}");
    simulation.wait_until(TIMEOUT, "the set has two members", |simulation| simulation.list_members(0).len() == 2)?;
    simulation.read_back_snapshots(0)
}

/// The comparison with B has confirmed A.
fn promote_copy_of_sole_member_that_was_compared(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_without_conversion(seed)?;
    let d = 6 - a - b - c;
    let rule = hold_digests(&mut simulation, d);
    simulation.replace_backup(c)?;
    simulation.wait_until(TIMEOUT, "A and B are compared", |simulation| {
        simulation.get_server_counters(a).metadata_comparisons > 0
    })?;
    simulation.destroy_server(b);
    simulation.wait_until(TIMEOUT, "B is evicted", |simulation| simulation.list_members(0) == [a])?;
    simulation.disable_rule(rule);
    simulation.wait_for_promotion(d)?;
    simulation.read_block(client, 0).map(drop)
}

/// C was evicted before the last write of block 0 and the migration, so it could only copy that version. It is down.
fn start_pair_after_missed_write(seed: u64) -> Outcome<(Simulation, Client, [usize; 3])> {
    let mut config = SimulationConfig { server_count: 3, audit_probability: 0.0, ..SimulationConfig::new(seed) };
    config.scrub.conversion_bytes_per_second = 0;
    let (mut simulation, client, [a, b, c]) = start_cluster(config)?;
    evict_server(&mut simulation, c)?;
    simulation.write_block(client, 0)?;
    simulation.run_for(TIMEOUT / 10)?;
    [a, b].into_iter().try_for_each(|server| simulation.truncate_checksums(server, 0))?;
    [a, b].into_iter().for_each(|server| simulation.restart_server(server, CrashKind::Process));
    simulation.run_for(TIMEOUT / 10)?;
    let members = if simulation.find_primary(0) == Some(a) { [a, b, c] } else { [b, a, c] };
    Ok((simulation, client, members))
}

/// Returns the pending read of block 0, once no former member that runs has a session any more.
fn expect_unconfirmed_read(simulation: &mut Simulation, client: Client, member: usize) -> Outcome<OperationId> {
    let read = simulation.submit_read(client, 0..512);
    simulation.run_for(2 * TIMEOUT)?;
    assert_eq!((simulation.get_result(read), simulation.list_members(0)), (None, vec![member]));
    let session_count = simulation.get_server_counters(member).rebuilds_started;
    simulation.run_for(TIMEOUT)?;
    assert_eq!(simulation.get_server_counters(member).rebuilds_started, session_count);
    Ok(read)
}

/// With an odd seed, C's first session starts while A and B are being compared.
fn refuse_stale_block_that_the_former_member_has_missed(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_pair_after_missed_write(seed)?;
    simulation.inject_crc_collision(a, 0, 0);
    if seed % 2 == 1 {
        let rule = simulation.add_rule(RuleAction::Drop, move |envelope| {
            envelope.source == Address::Server(b) && envelope.get_kind() == MessageKind::Digest
        });
        simulation.start_server(c);
        simulation.run_for(TIMEOUT / 6)?;
        simulation.crash_server(b, CrashKind::Process);
        simulation.disable_rule(rule);
    } else {
        simulation.crash_server(b, CrashKind::Process);
        simulation.start_server(c);
    }
    let read = expect_unconfirmed_read(&mut simulation, client, a)?;
    // The checker would report C's copy of A at its promotion, which follows the hold.
    hold_digests(&mut simulation, c);
    simulation.start_server(b);
    expect_io_error(&mut simulation, read)?;
    wait_for_held_regions(&mut simulation, 0, &[0])
}

fn refuse_stale_block_that_is_damaged_on_the_former_member(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, _]) = copy_sole_member(seed, true)?;
    assert!(simulation.corrupt_block(b, 0, 0));
    simulation.start_server(b);
    expect_unconfirmed_read(&mut simulation, client, a).map(drop)
}

/// C has no session, and lacks a later write of that region, so its reply restores B's block without ending the repair.
fn promote_former_member_whose_damage_another_one_has_restored(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_without_conversion(seed)?;
    evict_server(&mut simulation, c)?;
    simulation.write_block(client, 1)?;
    simulation.crash_server(6 - a - b - c, CrashKind::Process);
    simulation.crash_server(b, CrashKind::Process);
    assert!(simulation.corrupt_block(b, 0, 0));
    let rule = hold_digests(&mut simulation, c);
    simulation.start_server(c);
    simulation.wait_until(TIMEOUT, "B is evicted", |simulation| simulation.list_members(0) == [a])?;
    simulation.start_server(b);
    simulation.wait_until(TIMEOUT / 4, "B is a member", |simulation| simulation.list_members(0).contains(&b))?;
    simulation.disable_rule(rule);
    simulation.read_block(client, 0).map(drop)
}

/// With an odd seed, C returns while B is down.
fn catch_up_former_member_once_two_members_are_compared(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_pair_after_missed_write(seed)?;
    simulation.start_server(c);
    if seed % 2 == 1 {
        simulation.crash_server(b, CrashKind::Process);
        expect_unconfirmed_read(&mut simulation, client, a)?;
        simulation.start_server(b);
    }
    simulation.wait_until(TIMEOUT, "the set has three members", |simulation| simulation.list_members(0).len() == 3)?;
    simulation.read_block(client, 0).map(drop)
}

fn force_recovery_beside_former_member_that_has_missed_a_block(seed: u64) -> Outcome {
    let (mut simulation, _, [a, b, c]) = start_pair_after_missed_write(seed)?;
    simulation.destroy_server(b);
    simulation.start_server(c);
    simulation.run_for(TIMEOUT)?;
    assert_eq!(simulation.list_members(0), [a]);
    let plan = simulation.recover_volume("volume-0")?.expect("no former member can confirm A");
    assert!(plan.has_unconfirmed_blocks && plan.write_loss == WriteLoss::None, "{plan:?}");
    simulation.wait_until(TIMEOUT, "the set has two members", |simulation| simulation.list_members(0).len() == 2)
}

/// A known issue: after its restart, the primary takes the write that C has missed for one from before the conversion.
fn promote_former_member_after_restart_during_last_comparison(seed: u64) -> Outcome {
    let (mut simulation, client, members @ [a, b, c]) = start_migrated_cluster(seed)?;
    let rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::Digest);
    start_conversion(&mut simulation, &members);
    simulation.wait_until(TIMEOUT, "the members are being compared", |simulation| {
        find_conversion(simulation).is_some_and(|conversion| conversion.is_comparing)
    })?;
    evict_server(&mut simulation, c)?;
    simulation.write_block(client, 1)?;
    simulation.run_for(TIMEOUT / 2)?;
    [a, b].into_iter().for_each(|server| simulation.restart_server(server, CrashKind::Process));
    simulation.run_for(TIMEOUT / 10)?;
    let primary = simulation.find_primary(0).expect("both members have restarted");
    simulation.crash_server(a + b - primary, CrashKind::Process);
    simulation.disable_rule(rule);
    simulation.start_server(c);
    let outcome = simulation.wait_until(TIMEOUT, "C is a member", |simulation| simulation.list_members(0).contains(&c));
    let report = simulation.get_replica(primary).primary_report.expect("no election has occurred");
    assert!(outcome.is_ok() || !report.unconfirming_learners.is_empty(), "{report:?}");
    expect_known_failure("timeout: C is a member", || outcome.map_err(|violation| anyhow::anyhow!("{violation}")))
        .unwrap();
    Ok(())
}

/// A known issue: B is repaired from A, and then confirms it.
fn refuse_stale_block_that_has_repaired_the_other_member(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_without_conversion(seed)?;
    simulation.crash_server(6 - a - b - c, CrashKind::Process);
    evict_server(&mut simulation, c)?;
    simulation.inject_crc_collision(a, 0, 0);
    assert!(simulation.corrupt_block(b, 0, 0));
    let read = simulation.submit_read(client, 0..512);
    let outcome = simulation.run_for(TIMEOUT / 6).map_err(|violation| anyhow::anyhow!("{violation}"));
    expect_known_failure("corrupt read", || outcome.map(|()| assert_eq!(simulation.get_result(read), None))).unwrap();
    Ok(())
}

/// A known issue: C has confirmed the block, but the read also waits for B's disk.
fn read_unconverted_block_beside_slow_backup(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, _]) = start_without_conversion(seed)?;
    simulation.add_rule(RuleAction::Hold, move |envelope| {
        envelope.source == Address::Server(b) && envelope.get_kind() == MessageKind::Repair
    });
    let read = simulation.submit_read(client, get_block_bytes(0));
    let outcome = simulation.wait_for_success(TIMEOUT, read).map_err(|violation| anyhow::anyhow!("{violation}"));
    expect_known_failure("timeout: operation=", || outcome).unwrap();
    Ok(())
}

/// C has A's stale block, as after a rebuild by an earlier release.
fn refuse_stale_block_that_only_a_slow_backup_contradicts(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_without_conversion(seed)?;
    [a, c].into_iter().for_each(|server| simulation.inject_crc_collision(server, 0, 0));
    let rule = simulation.add_rule(RuleAction::Hold, move |envelope| {
        envelope.source == Address::Server(b) && envelope.get_kind() == MessageKind::Repair
    });
    let read = simulation.submit_read(client, 0..512);
    simulation.run_for(TIMEOUT / 6)?;
    simulation.disable_rule(rule);
    expect_io_error(&mut simulation, read)
}

fn drain_member_before_its_conversion(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, _]) = start_without_conversion(seed)?;
    simulation.request_server_mode(b, ServerMode::Draining);
    simulation.wait_until(TIMEOUT, "B has left the set", |simulation| !simulation.list_members(0).contains(&b))?;
    simulation.read_block(client, 0).map(drop)
}

/// A read that no peer confirms must wait for longer than a read of damaged blocks, instead of failing.
fn read_unconverted_blocks_after_loss_of_requests_to_peers(seed: u64) -> Outcome {
    let (mut simulation, client, _) = start_without_conversion(seed)?;
    let rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::Repair);
    let read = simulation.submit_read(client, 0..2 * REGION_BYTES);
    simulation.run_for(TIMEOUT)?;
    assert_eq!(simulation.get_result(read), None);
    simulation.disable_rule(rule);
    simulation.wait_for_success(TIMEOUT / 10, read)?;
    simulation.check_history()
}
