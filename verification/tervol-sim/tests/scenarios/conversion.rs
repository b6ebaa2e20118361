//! A volume whose blocks have had only a CRC32C, and whose members have yet to be compared.

use tervol_api::{BaseSource, ServerMode, WriteLoss};
use tervol_controller::SnapshotCommandKind;
use tervol_protocol::{BLOCKS_PER_REGION, ChecksumConversion, Message, PrimaryMessage, REGION_BYTES};
use tervol_sim::{
    Address, Client, CrashKind, MessageKind, OperationId, RuleAction, RuleId, Simulation, SimulationConfig,
    SnapshotQuery, Violation,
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
    serve_nothing_until_members_are_compared,
    serve_clone_of_compared_volume_without_comparison,
    rebuild_from_members_at_different_stages,
    hold_block_that_was_wrong_before_its_conversion,
    hold_all_differing_regions_before_the_first_request,
    compare_member_that_missed_the_conversion,
    repair_damage_that_the_conversion_finds,
    serve_volume_beside_block_that_is_damaged_on_all_members,
    refuse_stale_block_of_snapshot,
    refuse_stale_block_of_snapshot_on_backup_that_has_missed_the_hold,
    refuse_stale_block_after_restart_of_backup_that_has_missed_the_hold,
    refuse_stale_block_after_election_beside_backup_that_has_missed_the_hold,
    refuse_stale_block_after_eviction_of_backup_that_has_missed_the_hold,
    refuse_stale_block_after_controller_recovery_beside_backup_that_has_missed_the_hold,
    read_unconverted_snapshot_once_a_second_member_returns,
    keep_drained_member_that_differs_before_its_conversion,
    hold_stale_block_before_promoting_its_copy,
    keep_session_while_unconverted_members_are_compared,
    refuse_stale_block_of_sole_member,
    restore_three_members_once_a_former_member_confirms_the_sole_member,
    accept_unconfirmed_sole_member_by_forced_recovery,
    refuse_stale_block_that_is_damaged_on_the_former_member,
    promote_copy_of_sole_member_that_was_compared,
    refuse_stale_block_that_the_former_member_has_missed,
    catch_up_former_member_once_two_members_are_compared,
    force_recovery_beside_former_member_that_has_missed_a_block,
    promote_former_member_after_restart_during_last_comparison,
    refuse_stale_block_that_has_repaired_the_other_member,
    accept_unconfirmed_block_by_resolution,
    read_unconverted_block_beside_slow_backup,
    refuse_stale_block_that_only_a_slow_backup_contradicts,
    drain_member_before_its_conversion,
);

/// Returns with all members stopped.
fn truncate_checksums(simulation: &mut Simulation, members: &[usize]) -> Outcome {
    simulation.run_for(TIMEOUT / 10)?;
    members.iter().try_for_each(|server| simulation.truncate_checksums(*server, 0))?;
    members.iter().for_each(|server| simulation.crash_server(*server, CrashKind::Process));
    Ok(())
}

/// No server converts by itself, and the primary sends each base image.
fn start_without_conversion(seed: u64, server_count: usize) -> Outcome<(Simulation, Client, [usize; 3])> {
    let mut config = SimulationConfig { server_count, audit_probability: 0.0, ..SimulationConfig::new(seed) };
    config.scrub.conversion_bytes_per_second = 0;
    start_cluster_with_source(config, BaseSource::Primary)
}

/// Restarts `members` with only CRC32Cs, and moves the primary to their front. Their comparison waits for the end of the rule.
fn restart_uncompared(simulation: &mut Simulation, members: &mut [usize]) -> Outcome<RuleId> {
    truncate_checksums(simulation, members)?;
    let rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::Digest);
    members.iter().for_each(|server| simulation.start_server(*server));
    simulation.run_for(TIMEOUT / 10)?;
    members.sort_by_key(|server| simulation.find_primary(0) != Some(*server));
    Ok(rule)
}

/// A fourth server is spare. The snapshot "base" has the same blocks as the head.
fn start_uncompared_cluster(seed: u64) -> Outcome<(Simulation, Client, [usize; 3], RuleId)> {
    let (mut simulation, client, mut members) = start_without_conversion(seed, 4)?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "base")?;
    let rule = restart_uncompared(&mut simulation, &mut members)?;
    Ok((simulation, client, members, rule))
}

/// With an odd seed, the members are converted offline, which gives each stale block a valid checksum.
fn allow_comparison(simulation: &mut Simulation, rule: RuleId) -> Outcome {
    if simulation.get_config().seed % 2 == 1 {
        simulation.list_members(0).into_iter().try_for_each(|server| simulation.convert_checksums(server, 0))?;
    }
    simulation.disable_rule(rule);
    wait_for_comparison(simulation, 0)
}

fn find_conversion(simulation: &Simulation, volume: usize) -> Option<ChecksumConversion> {
    simulation.inspect_replica(simulation.find_primary(volume)?, volume)?.primary_report?.checksum_conversion
}

fn wait_for_comparison(simulation: &mut Simulation, volume: usize) -> Outcome {
    simulation.wait_until(TIMEOUT, "the members are compared", |simulation| {
        let primary = simulation.find_primary(volume).and_then(|server| simulation.inspect_replica(server, volume));
        primary.and_then(|primary| primary.primary_report).is_some_and(|report| report.checksum_conversion.is_none())
    })
}

fn wait_for_full_checksums(simulation: &mut Simulation, volume: usize) -> Outcome {
    wait_for_comparison(simulation, volume)?;
    simulation.run_for(TIMEOUT)?;
    for server in simulation.list_members(volume) {
        assert_eq!(simulation.count_crc_only_versions(server, volume)?, 0, "server={server} volume={volume}");
    }
    Ok(())
}

fn convert_snapshots_and_clones_through_crashes(seed: u64) -> Outcome {
    let (mut simulation, client, members) = start_without_audits(seed, 3)?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "base")?;
    simulation.write_blocks(client, INITIAL_BLOCKS)?;
    truncate_checksums(&mut simulation, &members)?;
    members.into_iter().for_each(|server| simulation.start_server(server));
    for step in 0..9 {
        simulation.run_for(SETTLE_DURATION / 50 * (1 + (seed as u32 + 7 * step) % 30))?;
        simulation.restart_server(members[step as usize % 3], CrashKind::PowerLoss);
    }
    simulation.write_block(client, 1)?;
    simulation.wait_until_healthy(TIMEOUT)?;
    let clone = simulation.clone_volume(0, "base")?;
    [0, clone].into_iter().try_for_each(|volume| wait_for_full_checksums(&mut simulation, volume))?;
    simulation.finish()?;
    assert_eq!(simulation.find_cluster_status().unwrap().converting_volume_count, 0);
    Ok(())
}

/// With an odd seed, the request is a write. A read of a snapshot waits too.
fn serve_nothing_until_members_are_compared(seed: u64) -> Outcome {
    let (mut simulation, client, _, rule) = start_uncompared_cluster(seed)?;
    let submit_request = [Simulation::submit_read, Simulation::submit_write][seed as usize % 2];
    let request = submit_request(&mut simulation, client, 0..2 * REGION_BYTES);
    simulation.start_reader(0, 0, "base", vec![SnapshotQuery::Read(0..1)]);
    simulation.run_for(TIMEOUT / 30)?;
    assert_eq!((simulation.get_result(request), simulation.get_count("compared_snapshot_reads")), (None, 0));
    assert!(find_conversion(&simulation, 0).is_some_and(|conversion| conversion.is_comparing));
    assert_eq!(simulation.find_cluster_status().unwrap().converting_volume_count, 1);
    simulation.run_for(TIMEOUT)?;
    assert_eq!(simulation.get_result(request), None);
    allow_comparison(&mut simulation, rule)?;
    simulation.wait_for_success(TIMEOUT / 10, request)?;
    simulation.read_back_snapshots(0)?;
    simulation.check_history()
}

/// No digest is answered, so a comparison of the clone would never end.
fn serve_clone_of_compared_volume_without_comparison(seed: u64) -> Outcome {
    let (mut simulation, _, _, rule) = start_uncompared_cluster(seed)?;
    allow_comparison(&mut simulation, rule)?;
    simulation.intercept_kind(RuleAction::Drop, MessageKind::Digest);
    let clone = simulation.clone_volume(0, "base")?;
    wait_for_comparison(&mut simulation, clone)
}

/// Only B has full checksums, and the emptied C receives them.
fn rebuild_from_members_at_different_stages(seed: u64) -> Outcome {
    let (mut simulation, _, mut members) = start_without_conversion(seed, 3)?;
    let rule = restart_uncompared(&mut simulation, &mut members)?;
    let [a, b, c] = members;
    simulation.convert_checksums(b, 0)?;
    evict_server(&mut simulation, c)?;
    simulation.wipe_disk(c);
    simulation.start_server(c);
    simulation.disable_rule(rule);
    crate::proof::promote_without_mismatch(&mut simulation, c)?;
    for (server, expected) in [(a, INITIAL_BLOCKS.len()), (b, 0), (c, 0)] {
        assert_eq!(simulation.count_crc_only_versions(server, 0)?, expected);
    }
    simulation.finish().map(drop)
}

pub fn hold_block_that_was_wrong_before_its_conversion(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, _], rule) = start_uncompared_cluster(seed)?;
    simulation.inject_crc_collision(a, 0, 0);
    allow_comparison(&mut simulation, rule)?;
    // A read alone would not show a missing hold: a handover or a hedged read can let a correct member serve it.
    wait_for_held_regions(&mut simulation, 0, &[0])?;
    assert_region_held(&mut simulation, client)?;
    resolve_divergence(&mut simulation, 0, b)?;
    wait_for_held_regions(&mut simulation, 0, &[])?;
    simulation.read_block(client, 0)?;
    simulation.finish().map(drop)
}

/// A read, or with some seeds a partial write, waits during the comparison. The operator must know of B's block before choosing B.
fn hold_all_differing_regions_before_the_first_request(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, _], rule) = start_uncompared_cluster(seed)?;
    simulation.inject_crc_collision(a, 0, 0);
    simulation.inject_crc_collision(b, 0, 2 * BLOCKS_PER_REGION);
    let submit_request = [Simulation::submit_read, Simulation::submit_write][seed as usize / 2 % 2];
    let request = submit_request(&mut simulation, client, 0..512);
    allow_comparison(&mut simulation, rule)?;
    assert_eq!(simulation.get_volume_config(0).held_regions.iter_ranges().count(), 2);
    expect_io_error(&mut simulation, request)?;
    wait_for_held_regions(&mut simulation, 0, &[0, 2])
}

/// With some seeds, C has a wrong block that its CRC32C does not reveal.
fn compare_member_that_missed_the_conversion(seed: u64) -> Outcome {
    let (mut simulation, client, mut members) = start_without_conversion(seed, 3)?;
    let rule = restart_uncompared(&mut simulation, &mut members)?;
    let ([a, _, c], is_wrong) = (members, seed / 2 % 2 == 1);
    if is_wrong {
        simulation.inject_crc_collision(c, 0, 0);
    }
    evict_server(&mut simulation, c)?;
    allow_comparison(&mut simulation, rule)?;
    simulation.write_block(client, BLOCKS_PER_REGION + 1)?;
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

/// Each member has another damaged block, of which the two others have equal copies.
fn repair_damage_that_the_conversion_finds(seed: u64) -> Outcome {
    let (mut simulation, _, members) = start_without_audits(seed, 3)?;
    truncate_checksums(&mut simulation, &members)?;
    for (server, block) in members.into_iter().zip(INITIAL_BLOCKS) {
        assert!(simulation.corrupt_block(server, 0, block));
        simulation.start_server(server);
    }
    wait_for_full_checksums(&mut simulation, 0)?;
    let repair_counts = members.map(|server| simulation.get_server_counters(server).repairs);
    assert!(!repair_counts.contains(&0), "repair_counts={repair_counts:?}");
    simulation.finish().map(drop)
}

fn serve_volume_beside_block_that_is_damaged_on_all_members(seed: u64) -> Outcome {
    let (mut simulation, client, members, rule) = start_uncompared_cluster(seed)?;
    members.into_iter().for_each(|server| assert!(simulation.corrupt_block(server, 0, 0)));
    allow_comparison(&mut simulation, rule)?;
    simulation.read_block(client, BLOCKS_PER_REGION)?;
    simulation.write_block(client, 0)?;
    simulation.read_block(client, 0).map(drop)
}

fn refuse_stale_block_of_snapshot(seed: u64) -> Outcome {
    let (mut simulation, _, [a, ..], rule) = start_uncompared_cluster(seed)?;
    simulation.inject_crc_collision(a, 0, 0);
    allow_comparison(&mut simulation, rule)?;
    assert_snapshot_refused(simulation.read_back_snapshots(0));
    Ok(())
}

fn refuse_stale_block_of_snapshot_on_backup_that_has_missed_the_hold(seed: u64) -> Outcome {
    let (mut simulation, _, [_, config_rule]) = start_missed_hold(seed)?;
    simulation.run_for(TIMEOUT / 10)?;
    simulation.disable_rule(config_rule);
    assert_snapshot_refused(simulation.run_for(TIMEOUT));
    Ok(())
}

/// After `inject_event`, the read may get no data while B misses the hold, and must fail once no message is lost any more.
fn check_event_after_missed_hold(seed: u64, inject_event: impl Fn(&mut Simulation, [usize; 3]) -> Outcome) -> Outcome {
    let (mut simulation, members, rules) = start_missed_hold(seed)?;
    let outcome = inject_event(&mut simulation, members).and_then(|()| {
        simulation.run_for(TIMEOUT / 10)?;
        rules.into_iter().for_each(|rule| simulation.disable_rule(rule));
        simulation.run_for(TIMEOUT)
    });
    assert_snapshot_refused(outcome);
    simulation.clear_violation();
    wait_for_comparison(&mut simulation, 0)
}

fn refuse_stale_block_after_restart_of_backup_that_has_missed_the_hold(seed: u64) -> Outcome {
    check_event_after_missed_hold(seed, |simulation, [_, b, _]| {
        simulation.restart_server(b, CrashKind::PowerLoss);
        Ok(())
    })
}

/// With an odd seed, the former primary returns at once.
fn refuse_stale_block_after_election_beside_backup_that_has_missed_the_hold(seed: u64) -> Outcome {
    check_event_after_missed_hold(seed, |simulation, [a, ..]| {
        simulation.crash_server(a, CrashKind::PowerLoss);
        simulation.run_for(if seed % 2 == 1 { SETTLE_DURATION / 10 } else { TIMEOUT / 10 })?;
        simulation.start_server(a);
        Ok(())
    })
}

/// B returns with a config in which it is still a member, after the others have ended the conversion.
fn refuse_stale_block_after_eviction_of_backup_that_has_missed_the_hold(seed: u64) -> Outcome {
    check_event_after_missed_hold(seed, |simulation, [a, b, _]| {
        let rule = simulation.add_rule(RuleAction::Drop, move |envelope| {
            let ends = [envelope.source, envelope.destination];
            ends.contains(&Address::Server(a)) && ends.contains(&Address::Server(b))
        });
        wait_for_comparison(simulation, 0)?;
        assert!(!simulation.list_members(0).contains(&b));
        simulation.disable_rule(rule);
        Ok(())
    })
}

fn refuse_stale_block_after_controller_recovery_beside_backup_that_has_missed_the_hold(seed: u64) -> Outcome {
    let (mut simulation, _, rules) = start_missed_hold(seed)?;
    simulation.destroy_controllers(&[]);
    simulation.replace_controllers(Vec::new())?;
    rules.into_iter().for_each(|rule| simulation.disable_rule(rule));
    let outcome = simulation.start_controller_recovery(None, 4).and_then(|()| {
        simulation.finish_controller_recovery()?;
        simulation.run_for(TIMEOUT)
    });
    assert_snapshot_refused(outcome);
    simulation.clear_violation();
    wait_for_comparison(&mut simulation, 0)?;
    wait_for_held_regions(&mut simulation, 0, &[0])
}

/// B gets neither the primary's `HoldRegions` nor the config with the hold, and is the only member that gets the read.
/// Returns the rules that intercept the read and the config.
fn start_missed_hold(seed: u64) -> Outcome<(Simulation, [usize; 3], [RuleId; 2])> {
    let (mut simulation, _, members @ [_, b, _], comparison_rule) = start_uncompared_cluster(seed)?;
    simulation.inject_crc_collision(b, 0, 0);
    simulation.convert_checksums(b, 0)?;
    let reader_rule = simulation.add_rule(RuleAction::Drop, move |envelope| {
        envelope.destination != Address::Server(b)
            && matches!(&envelope.message, Message::ReaderRequest(request) if !request.tag.is_confirmation())
    });
    simulation.start_reader(0, 0, "base", vec![SnapshotQuery::Read(0..1)]);
    simulation.run_for(TIMEOUT / 30)?;
    simulation.add_rule(RuleAction::Drop, move |envelope| {
        envelope.destination == Address::Server(b)
            && matches!(&envelope.message, Message::Primary(fenced) if matches!(fenced.body, PrimaryMessage::HoldRegions(_)))
    });
    let config_rule = simulation.add_rule(RuleAction::Hold, move |envelope| {
        envelope.destination == Address::Server(b) && envelope.get_kind() == MessageKind::Config
    });
    simulation.disable_rule(comparison_rule);
    wait_for_held_regions(&mut simulation, 0, &[0])?;
    Ok((simulation, members, [reader_rule, config_rule]))
}

fn assert_snapshot_refused(outcome: Outcome) {
    let expected = tervol_gateway::IoError::Unreadable.to_string();
    let is_refused =
        matches!(&outcome, Err(Violation::SnapshotDiffers { difference, .. }) if difference.ends_with(&expected));
    assert!(is_refused, "outcome={outcome:?}");
}

/// Nothing can confirm the blocks of a sole member.
fn read_unconverted_snapshot_once_a_second_member_returns(seed: u64) -> Outcome {
    let (mut simulation, _, [a, b, _], rule) = start_uncompared_cluster(seed)?;
    (0..4).filter(|server| *server != a).for_each(|server| simulation.crash_server(server, CrashKind::Process));
    simulation.disable_rule(rule);
    simulation.start_reader(0, 0, "base", vec![SnapshotQuery::Read(0..1)]);
    simulation.run_for(TIMEOUT / 30)?;
    assert_eq!(simulation.get_count("compared_snapshot_reads"), 0);
    simulation.start_server(b);
    simulation.wait_until(TIMEOUT, "the read ends", |simulation| simulation.get_count("compared_snapshot_reads") == 1)
}

/// The new member is a copy of the wrong primary, so B has one of the two right copies.
fn keep_drained_member_that_differs_before_its_conversion(seed: u64) -> Outcome {
    let (mut simulation, _, [a, b, _], rule) = start_uncompared_cluster(seed)?;
    simulation.inject_crc_collision(a, 0, 0);
    simulation.request_server_mode(b, ServerMode::Draining);
    simulation.run_for(TIMEOUT / 6)?;
    simulation.disable_rule(rule);
    wait_for_promotion_of_wrong_copy(&mut simulation);
    simulation.run_for(TIMEOUT)?;
    assert!(simulation.list_members(0).contains(&b));
    // The second range includes the new member.
    wait_for_held_regions(&mut simulation, 0, &[0, 0])
}

/// The new member is a copy of the wrong primary, and would confirm it once B is lost too.
fn hold_stale_block_before_promoting_its_copy(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c], rule) = start_uncompared_cluster(seed)?;
    simulation.inject_crc_collision(a, 0, 0);
    simulation.replace_backup(c)?;
    simulation.disable_rule(rule);
    wait_for_promotion_of_wrong_copy(&mut simulation);
    simulation.crash_server(b, CrashKind::PowerLoss);
    simulation.run_for(TIMEOUT / 20)?;
    assert_region_held(&mut simulation, client)
}

/// The comparison takes longer than a session may be without progress.
fn keep_session_while_unconverted_members_are_compared(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c], comparison_rule) = start_uncompared_cluster(seed)?;
    let rule = simulation.add_rule(RuleAction::Drop, move |envelope| {
        envelope.source == Address::Server(b) && envelope.get_kind() == MessageKind::Digest
    });
    simulation.disable_rule(comparison_rule);
    let d = simulation.replace_backup(c)?;
    simulation.run_for(TIMEOUT)?;
    assert!(!simulation.list_members(0).contains(&d));
    simulation.disable_rule(rule);
    simulation.wait_for_promotion(d)?;
    assert_eq!(simulation.get_server_counters(a).rebuilds_started, 1);
    simulation.read_block(client, 0).map(drop)
}

/// The returning member differs from the sole one, so the volume waits for the operator.
fn expect_hold_without_answer(simulation: &mut Simulation, read: OperationId) -> Outcome {
    wait_for_held_regions(simulation, 0, &[0])?;
    simulation.run_for(TIMEOUT)?;
    assert_eq!(simulation.get_result(read), None);
    Ok(())
}

fn hold_digests(simulation: &mut Simulation, server: usize) -> RuleId {
    simulation.add_rule(RuleAction::Hold, move |envelope| {
        envelope.source == Address::Server(server) && envelope.get_kind() == MessageKind::Digest
    })
}

/// Returns once the spare server has copied A, which has a stale block if `is_stale`. The others are down.
fn copy_sole_member(seed: u64, is_stale: bool) -> Outcome<(Simulation, Client, [usize; 3])> {
    let (mut simulation, client, [a, b, c], rule) = start_uncompared_cluster(seed)?;
    if is_stale {
        simulation.inject_crc_collision(a, 0, 0);
    }
    [b, c].into_iter().for_each(|server| simulation.crash_server(server, CrashKind::Process));
    simulation.disable_rule(rule);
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
    expect_hold_without_answer(&mut simulation, read)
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

fn refuse_stale_block_that_is_damaged_on_the_former_member(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, _]) = copy_sole_member(seed, true)?;
    assert!(simulation.corrupt_block(b, 0, 0));
    simulation.start_server(b);
    expect_unconfirmed_read(&mut simulation, client, a).map(drop)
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

/// The comparison with B has confirmed A.
fn promote_copy_of_sole_member_that_was_compared(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c], comparison_rule) = start_uncompared_cluster(seed)?;
    let d = 6 - a - b - c;
    simulation.replace_backup(c)?;
    let rule = hold_digests(&mut simulation, d);
    simulation.disable_rule(comparison_rule);
    wait_for_comparison(&mut simulation, 0)?;
    simulation.destroy_server(b);
    simulation.wait_until(TIMEOUT, "B is evicted", |simulation| simulation.list_members(0) == [a])?;
    simulation.disable_rule(rule);
    simulation.wait_for_promotion(d)?;
    simulation.read_block(client, 0).map(drop)
}

/// C was evicted before the last write of block 0 and the conversion, so it could only copy that version. It is down.
fn start_pair_after_missed_write(seed: u64) -> Outcome<(Simulation, Client, [usize; 3], RuleId)> {
    let (mut simulation, client, mut members) = start_without_conversion(seed, 3)?;
    evict_server(&mut simulation, members[2])?;
    simulation.write_block(client, 0)?;
    let rule = restart_uncompared(&mut simulation, &mut members[..2])?;
    Ok((simulation, client, members, rule))
}

/// With an odd seed, C's first session starts while A and B are being compared.
fn refuse_stale_block_that_the_former_member_has_missed(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c], rule) = start_pair_after_missed_write(seed)?;
    simulation.inject_crc_collision(a, 0, 0);
    simulation.start_server(c);
    if seed % 2 == 1 {
        simulation.run_for(TIMEOUT / 6)?;
    }
    simulation.crash_server(b, CrashKind::Process);
    simulation.disable_rule(rule);
    let read = expect_unconfirmed_read(&mut simulation, client, a)?;
    // The checker would report C's copy of A at its promotion, which follows the hold.
    hold_digests(&mut simulation, c);
    simulation.start_server(b);
    expect_hold_without_answer(&mut simulation, read)
}

/// With an odd seed, C returns while B is down.
fn catch_up_former_member_once_two_members_are_compared(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c], rule) = start_pair_after_missed_write(seed)?;
    simulation.start_server(c);
    if seed % 2 == 1 {
        simulation.crash_server(b, CrashKind::Process);
        simulation.disable_rule(rule);
        expect_unconfirmed_read(&mut simulation, client, a)?;
        simulation.start_server(b);
    }
    simulation.disable_rule(rule);
    simulation.wait_until(TIMEOUT, "the set has three members", |simulation| simulation.list_members(0).len() == 3)?;
    simulation.read_block(client, 0).map(drop)
}

fn force_recovery_beside_former_member_that_has_missed_a_block(seed: u64) -> Outcome {
    let (mut simulation, _, [a, b, c], rule) = start_pair_after_missed_write(seed)?;
    simulation.destroy_server(b);
    simulation.disable_rule(rule);
    simulation.start_server(c);
    simulation.run_for(TIMEOUT)?;
    assert_eq!(simulation.list_members(0), [a]);
    let plan = simulation.recover_volume("volume-0")?.expect("no former member can confirm A");
    assert!(plan.has_unconfirmed_blocks && plan.write_loss == WriteLoss::None, "{plan:?}");
    simulation.wait_until(TIMEOUT, "the set has two members", |simulation| simulation.list_members(0).len() == 2)
}

/// The guest's write waits, so C misses none.
fn promote_former_member_after_restart_during_last_comparison(seed: u64) -> Outcome {
    let (mut simulation, client, mut members) = start_without_conversion(seed, 3)?;
    let rule = restart_uncompared(&mut simulation, &mut members)?;
    let [a, b, c] = members;
    evict_server(&mut simulation, c)?;
    let write = simulation.submit_write(client, get_block_bytes(1));
    simulation.run_for(TIMEOUT / 2)?;
    [a, b].into_iter().for_each(|server| simulation.restart_server(server, CrashKind::Process));
    simulation.run_for(TIMEOUT / 10)?;
    let primary = simulation.find_primary(0).expect("both members have restarted");
    simulation.crash_server(a + b - primary, CrashKind::Process);
    simulation.disable_rule(rule);
    simulation.start_server(c);
    simulation.wait_until(TIMEOUT, "C is a member", |simulation| simulation.list_members(0).contains(&c))?;
    simulation.wait_for_success(TIMEOUT, write)
}

/// If B were repaired from A, it would confirm A's stale block.
fn refuse_stale_block_that_has_repaired_the_other_member(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c], rule) = start_uncompared_cluster(seed)?;
    simulation.crash_server(6 - a - b - c, CrashKind::Process);
    evict_server(&mut simulation, c)?;
    simulation.inject_crc_collision(a, 0, 0);
    assert!(simulation.corrupt_block(b, 0, 0));
    let read = simulation.submit_read(client, 0..512);
    simulation.run_for(TIMEOUT / 6)?;
    assert_eq!(simulation.get_result(read), None);
    allow_comparison(&mut simulation, rule)?;
    expect_io_error(&mut simulation, read)?;
    wait_for_held_regions(&mut simulation, 0, &[0])?;
    assert_eq!(simulation.get_server_counters(b).repairs, 0);
    assert_region_held(&mut simulation, client)
}

/// Only A has the block, which is right.
fn accept_unconfirmed_block_by_resolution(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c], rule) = start_uncompared_cluster(seed)?;
    [b, c].into_iter().for_each(|server| assert!(simulation.corrupt_block(server, 0, 0)));
    simulation.tolerate_held_regions();
    allow_comparison(&mut simulation, rule)?;
    assert_region_held(&mut simulation, client)?;
    resolve_divergence(&mut simulation, 0, a)?;
    wait_for_held_regions(&mut simulation, 0, &[])?;
    simulation.read_block(client, 0)?;
    simulation.finish().map(drop)
}

fn read_unconverted_block_beside_slow_backup(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, _], rule) = start_uncompared_cluster(seed)?;
    simulation.add_rule(RuleAction::Hold, move |envelope| {
        envelope.source == Address::Server(b) && envelope.get_kind() == MessageKind::Repair
    });
    simulation.disable_rule(rule);
    wait_for_comparison(&mut simulation, 0)?;
    simulation.stall_disk(b, |operation| matches!(operation, DiskOperation::Read { file: FileName::Data { .. }, .. }));
    let read = simulation.submit_read(client, get_block_bytes(0));
    simulation.wait_for_success(TIMEOUT / 10, read)
}

/// C has A's stale block, as after a rebuild by an earlier release.
fn refuse_stale_block_that_only_a_slow_backup_contradicts(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c], comparison_rule) = start_uncompared_cluster(seed)?;
    [a, c].into_iter().for_each(|server| simulation.inject_crc_collision(server, 0, 0));
    let rule = hold_digests(&mut simulation, b);
    simulation.disable_rule(comparison_rule);
    let read = simulation.submit_read(client, 0..512);
    simulation.run_for(TIMEOUT)?;
    allow_comparison(&mut simulation, rule)?;
    expect_io_error(&mut simulation, read)
}

fn drain_member_before_its_conversion(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, _], rule) = start_uncompared_cluster(seed)?;
    simulation.request_server_mode(b, ServerMode::Draining);
    simulation.run_for(TIMEOUT / 6)?;
    allow_comparison(&mut simulation, rule)?;
    simulation.wait_until(TIMEOUT, "B has left the set", |simulation| !simulation.list_members(0).contains(&b))?;
    simulation.read_block(client, 0).map(drop)
}
