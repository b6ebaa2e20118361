//! Each kind of comparison finds all divergent regions, and no failure makes the volume serve them again.

use tervol_protocol::{ControlRequest, Message, REGION_BYTES};
use tervol_sim::{RuleAction, RuleId};

use super::*;

define_tests!(
    hold_region_of_any_member_despite_majority,
    hold_exactly_the_divergent_regions,
    find_divergence_after_election_and_periodically,
    hold_every_region_in_which_former_member_differs,
    copy_new_learner_again_and_compare_its_source,
    hold_unreported_region_after_power_loss,
    hold_unreported_region_after_failover,
    report_verification_only_after_divergence_is_stored,
    hold_region_after_controller_recovery,
    hold_region_despite_detectable_damage_on_other_member,
    hold_region_of_member_with_detectable_damage,
    hold_damaged_region_after_late_repair,
    hold_region_with_unrepairable_block,
    hold_no_region_for_unrepairable_block_alone,
    hold_region_with_unrepairable_block_in_proof,
    hold_region_with_unrepairable_table_page,
    hold_block_after_transient_damage,
);

pub fn hold_region_of_any_member_despite_majority(seed: u64) -> Outcome {
    for index in 0..3 {
        let (mut simulation, client, members) = start_without_audits(seed, 3)?;
        let config = simulation.get_volume_config(0).clone();
        start_divergence(&mut simulation, members[index])?;
        assert_region_held(&mut simulation, client)?;
        assert_eq!(simulation.get_volume_config(0).members, config.members);
        let status = simulation.find_cluster_status().unwrap();
        assert_eq!(status.describe_safety(), "AT RISK: 1 volume has replicas that differ");
    }
    Ok(())
}

/// Only B has data in the last region, as if the others had dropped it from their maps.
fn hold_exactly_the_divergent_regions(seed: u64) -> Outcome {
    let (mut simulation, _, [a, b, _]) = start_without_audits(seed, 3)?;
    let last_region = simulation.get_config().volume_bytes / REGION_BYTES - 1;
    for (server, region) in [(a, 0), (b, 2), (b, last_region)] {
        simulation.inject_divergence(server, 0, region * BLOCKS_PER_REGION)?;
    }
    verify_volume(&mut simulation)?;
    wait_for_held_regions(&mut simulation, 0, &[0, 2, last_region])
}

fn find_divergence_after_election_and_periodically(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, _]) = start_without_audits(seed, 3)?;
    for (index, timeout) in [Duration::from_mins(16), Duration::from_mins(61)].into_iter().enumerate() {
        simulation.inject_divergence(b, 0, 0)?;
        simulation.wait_until(timeout, "region 0 is held", |simulation| list_held_regions(simulation, 0) == [0])?;
        simulation.write_block(client, 0)?;
        wait_for_held_regions(&mut simulation, 0, &[])?;
        assert_eq!(simulation.get_count("server.metadata_comparisons"), index as u64 + 1);
    }
    Ok(())
}

fn hold_every_region_in_which_former_member_differs(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, _]) = start_without_audits(seed, 3)?;
    evict_server(&mut simulation, b)?;
    for region in [0, 3] {
        simulation.inject_divergence(a, 0, region * BLOCKS_PER_REGION)?;
    }
    simulation.start_server(b);
    simulation.run_for(TIMEOUT / 6)?;
    let replica_id = simulation.find_replica_id(b, 0).unwrap();
    let ranges =
        simulation.get_volume_config(0).held_regions.iter_ranges().filter(|range| range.has_replica(replica_id));
    assert_eq!(Vec::from_iter(ranges.map(|range| range.regions.clone())), [0..1, 3..4]);
    assert_region_held(&mut simulation, client)
}

/// C copies from a backup with an even seed, and then fails its first proof.
fn copy_new_learner_again_and_compare_its_source(seed: u64) -> Outcome {
    let (mut simulation, _, [_, b, c]) = start_without_audits(2 * seed, 3)?;
    simulation.inject_divergence(b, 0, 0)?;
    simulation.wipe_disk(c);
    simulation.start_server(c);
    wait_for_held_regions(&mut simulation, 0, &[0])?;
    simulation.wait_until_healthy(TIMEOUT)
}

fn drop_divergence_reports(simulation: &mut Simulation) -> RuleId {
    simulation.add_rule(RuleAction::Drop, |envelope| {
        matches!(&envelope.message, Message::ControlRequest(request) if matches!(**request, ControlRequest::ReportDivergence { .. }))
    })
}

pub fn hold_unreported_region_after_power_loss(seed: u64) -> Outcome {
    let (mut simulation, client, members @ [a, ..]) = start_without_audits(seed, 3)?;
    let rule = drop_divergence_reports(&mut simulation);
    start_divergence(&mut simulation, a)?;
    members.into_iter().for_each(|server| simulation.restart_server(server, CrashKind::PowerLoss));
    simulation.run_for(TIMEOUT / 6)?;
    // Any member can win the election.
    simulation.inject_divergence(simulation.find_primary(0).unwrap(), 0, 0)?;
    assert_region_held(&mut simulation, client)?;
    simulation.disable_rule(rule);
    wait_for_held_regions(&mut simulation, 0, &[0])?;
    simulation.run_for(SETTLE_DURATION)?;
    assert!(members.iter().all(|server| simulation.get_replica(*server).header.unreported_regions.is_empty()));
    Ok(())
}

fn hold_unreported_region_after_failover(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, _]) = start_without_audits(seed, 3)?;
    let rule = drop_divergence_reports(&mut simulation);
    start_divergence(&mut simulation, b)?;
    evict_server(&mut simulation, a)?;
    assert_region_held(&mut simulation, client)?;
    simulation.disable_rule(rule);
    wait_for_held_regions(&mut simulation, 0, &[0])
}

fn report_verification_only_after_divergence_is_stored(seed: u64) -> Outcome {
    let (mut simulation, _, [a, ..]) = start_without_audits(seed, 3)?;
    let drop_rule = drop_divergence_reports(&mut simulation);
    let outcome_rule = simulation.add_rule(RuleAction::Copy, |envelope| {
        let Message::ControlRequest(request) = &envelope.message else { return false };
        matches!(&**request, ControlRequest::VerifyReport(report) if report.outcome.is_some())
    });
    start_divergence(&mut simulation, a)?;
    simulation.disable_rule(drop_rule);
    simulation.wait_for_held_message(outcome_rule)?;
    assert_eq!(list_held_regions(&simulation, 0), [0]);
    Ok(())
}

/// The servers run on or restart, and no controller state survives, or one from before the hold.
fn hold_region_after_controller_recovery(seed: u64) -> Outcome {
    for (is_restarted, has_survivor) in [(false, false), (true, false), (true, true)] {
        let (mut simulation, client, members @ [a, b, _]) = start_without_audits(seed, 3)?;
        let survivor = has_survivor.then(|| simulation.get_cluster_state().clone());
        simulation.release_client(client);
        start_divergence(&mut simulation, a)?;
        wait_for_held_regions(&mut simulation, 0, &[0])?;
        simulation.run_for(SETTLE_DURATION)?;
        let expected = simulation.get_volume_config(0).held_regions.clone();
        simulation.destroy_controllers(&[]);
        if is_restarted {
            members.into_iter().for_each(|server| simulation.restart_server(server, CrashKind::PowerLoss));
        }
        simulation.replace_controllers(Vec::new())?;
        simulation.start_controller_recovery(survivor.as_ref(), members.len())?;
        simulation.finish_controller_recovery()?;
        assert_eq!(
            simulation.get_volume_config(0).held_regions,
            expected,
            "is_restarted={is_restarted} has_survivor={has_survivor}"
        );
        simulation.wait_until_healthy(TIMEOUT)?;
        crate::controller_recovery::admit_gateway(&mut simulation);
        let client = simulation.attach_volume(0, 0, true)?;
        assert_region_held(&mut simulation, client)?;
        resolution::resolve_divergence(&mut simulation, 0, b)?;
        wait_for_held_regions(&mut simulation, 0, &[])?;
        simulation.read_block(client, 0)?;
    }
    Ok(())
}

/// Block 0 diverges on one member, and block 1 fails its checksum on the member that is `index_offset` after it.
fn start_divergence_with_damage(seed: u64, index_offset: usize) -> Outcome<(Simulation, Client)> {
    let (mut simulation, client, mut members) = start_without_audits(seed, 3)?;
    members.rotate_left(seed as usize % 3);
    simulation.write_block(client, 1)?;
    simulation.run_for(TIMEOUT / 10)?;
    simulation.inject_divergence(members[0], 0, 0)?;
    assert!(simulation.corrupt_block(members[index_offset], 0, 1));
    verify_volume(&mut simulation)?;
    Ok((simulation, client))
}

fn hold_region_despite_detectable_damage_on_other_member(seed: u64) -> Outcome {
    for index_offset in [1, 2] {
        let (mut simulation, client) = start_divergence_with_damage(seed, index_offset)?;
        // After the repair, a second range of the same region names all three members.
        let mut regions = list_held_regions(&simulation, 0);
        regions.dedup();
        assert_eq!(regions, [0]);
        assert_region_held(&mut simulation, client)?;
    }
    Ok(())
}

pub fn hold_region_of_member_with_detectable_damage(seed: u64) -> Outcome {
    let (mut simulation, client) = start_divergence_with_damage(seed, 0)?;
    simulation.wait_until(SETTLE_DURATION, "region 0 is held", |simulation| list_held_regions(simulation, 0) == [0])?;
    assert_region_held(&mut simulation, client)
}

/// The repair succeeds only long after the comparison that has found the damage.
fn hold_damaged_region_after_late_repair(seed: u64) -> Outcome {
    let (mut simulation, client, members) = start_without_audits(seed, 3)?;
    let wrong_server = members[seed as usize % 3];
    simulation.write_block(client, 1)?;
    simulation.run_for(TIMEOUT / 10)?;
    let rule = simulation.add_rule(RuleAction::Drop, |envelope| matches!(envelope.message, Message::Repair(_)));
    simulation.inject_divergence(wrong_server, 0, 0)?;
    assert!(simulation.corrupt_block(wrong_server, 0, 1));
    verify_volume(&mut simulation)?;
    simulation.run_for(TIMEOUT / 3)?;
    simulation.disable_rule(rule);
    wait_for_held_regions(&mut simulation, 0, &[0])?;
    assert_region_held(&mut simulation, client)
}

/// Block 1 has no intact copy.
fn start_with_unrepairable_block(seed: u64) -> Outcome<(Simulation, Client, [usize; 3])> {
    let (mut simulation, client, members) = start_without_audits(seed, 3)?;
    simulation.write_block(client, 1)?;
    simulation.run_for(TIMEOUT / 10)?;
    members.into_iter().for_each(|server| simulation.tolerate_corruption(server));
    assert!(members.iter().all(|server| simulation.corrupt_block(*server, 0, 1)));
    Ok((simulation, client, members))
}

pub fn hold_region_with_unrepairable_block(seed: u64) -> Outcome {
    let (mut simulation, client, members) = start_with_unrepairable_block(seed)?;
    start_divergence(&mut simulation, members[seed as usize % 3])?;
    wait_for_held_regions(&mut simulation, 0, &[0])?;
    assert_region_held(&mut simulation, client)
}

fn hold_no_region_for_unrepairable_block_alone(seed: u64) -> Outcome {
    let (mut simulation, client, _) = start_with_unrepairable_block(seed)?;
    verify_volume(&mut simulation)?;
    assert!(list_held_regions(&simulation, 0).is_empty());
    simulation.read_block(client, 0).map(drop)
}

/// Only the former member differs, so no comparison of the members can find it.
fn hold_region_with_unrepairable_block_in_proof(seed: u64) -> Outcome {
    let (mut simulation, _, [_, b, _]) = start_with_unrepairable_block(seed)?;
    simulation.inject_divergence(b, 0, 0)?;
    evict_server(&mut simulation, b)?;
    simulation.start_server(b);
    wait_for_held_regions(&mut simulation, 0, &[0])
}

/// The members cannot compute a barrier digest. They can read only the block that was written after the damage.
fn hold_region_with_unrepairable_table_page(seed: u64) -> Outcome {
    let (mut simulation, client, members) = crate::damaged_survivors::start_with_uncached_tables(seed)?;
    assert!(members.iter().all(|server| simulation.corrupt_table(*server, 0)));
    simulation.write_block(client, 0)?;
    simulation.run_for(TIMEOUT / 10)?;
    simulation.inject_divergence(simulation.find_primary(0).unwrap(), 0, 0)?;
    let timeout = Duration::from_mins(16);
    simulation.wait_until(timeout, "region 0 is held", |simulation| list_held_regions(simulation, 0) == [0])
}

/// The divergent block itself is unreadable during the verification, and becomes readable again without a repair.
pub fn hold_block_after_transient_damage(seed: u64) -> Outcome {
    let (mut simulation, _, members) = start_without_audits(seed, 3)?;
    let wrong_server = members[seed as usize % 3];
    simulation.add_rule(RuleAction::Drop, |envelope| matches!(envelope.message, Message::Repair(_)));
    simulation.inject_divergence(wrong_server, 0, 0)?;
    assert!(simulation.corrupt_block(wrong_server, 0, 0));
    verify_volume(&mut simulation)?;
    // The second flip restores the bit.
    assert!(simulation.corrupt_block(wrong_server, 0, 0));
    wait_for_held_regions(&mut simulation, 0, &[0])
}
