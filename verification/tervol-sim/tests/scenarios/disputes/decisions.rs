//! Repairs, rebuilds and clones must not spread the content that a dispute excludes.

use tervol_protocol::{ControlCommand, Message};
use tervol_sim::RuleAction;

use super::*;

define_tests!(
    repair_no_block_from_excluded_replica,
    rebuild_minority_primary_without_second_verification,
    add_intact_replica_to_majority,
    report_disputed_volume_as_at_risk,
    dispute_block_that_clone_shares,
    repeat_interrupted_verification_of_clone,
    rebuild_two_members_that_differ_in_separate_regions,
    decide_dispute_despite_other_damage_in_its_region,
    decide_dispute_despite_other_damage_on_wrong_member,
    outvote_wrong_backup_after_rolling_restart,
    outvote_wrong_backup_after_unwitnessed_catch_up,
);

pub(super) fn wait_until_decided(simulation: &mut Simulation) -> Outcome {
    simulation.wait_until(TIMEOUT, "a dispute is decided", |simulation| {
        simulation.get_volume_config(0).disputes.iter().any(|dispute| dispute.is_decided)
    })
}

pub(super) fn wait_until_resolved(simulation: &mut Simulation) -> Outcome {
    simulation.wait_until(TIMEOUT, "all disputes end", |simulation| simulation.get_volume_config(0).disputes.is_empty())
}

fn repair_no_block_from_excluded_replica(seed: u64) -> Outcome {
    let (mut simulation, client, members @ [_, b, _]) = start_without_audits(seed, 3)?;
    start_dispute_between_members(&mut simulation, members)?;
    assert!(simulation.corrupt_block(b, 0, 0));
    simulation.run_for(TIMEOUT / 6)?;
    assert_eq!(simulation.get_server_counters(b).repairs, 0);
    assert_region_refused(&mut simulation, client)
}

fn rebuild_minority_primary_without_second_verification(seed: u64) -> Outcome {
    let (mut simulation, client, members @ [.., c]) = start_without_audits(seed, 3)?;
    let expected = simulation.read_block(client, 0)?;
    start_dispute_between_members(&mut simulation, members)?;
    simulation.start_server(c);
    wait_until_resolved(&mut simulation)?;
    assert_eq!(simulation.read_block(client, 0)?, expected);
    simulation.finish().map(drop)
}

/// The minority B stays down, so the dispute remains while C's disk is replaced.
fn add_intact_replica_to_majority(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_without_audits(seed, 3)?;
    let expected = simulation.read_block(client, 0)?;
    assert!(simulation.corrupt_block_undetectably(b, 0, 0));
    simulation.tolerate_corruption(b);
    assert!(simulation.request_verification(0));
    wait_until_decided(&mut simulation)?;
    simulation.crash_server(b, CrashKind::Process);
    simulation.wipe_disk(c);
    simulation.start_server(c);
    simulation.run_for(TIMEOUT / 2)?;
    // Only C can repair the block.
    assert!(simulation.corrupt_block(a, 0, 0));
    assert_eq!(simulation.read_block(client, 0)?, expected);
    assert_eq!(simulation.get_volume_config(0).disputes.len(), 1);
    Ok(())
}

fn rebuild_two_members_that_differ_in_separate_regions(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, _]) = start_without_audits(seed, 3)?;
    simulation.write_block(client, BLOCKS_PER_REGION)?;
    simulation.run_for(TIMEOUT / 10)?;
    for (server, block) in [(a, 0), (b, BLOCKS_PER_REGION)] {
        assert!(simulation.corrupt_block_undetectably(server, 0, block));
        simulation.tolerate_corruption(server);
    }
    verify_volume(&mut simulation)?;
    wait_until_resolved(&mut simulation)?;
    assert!(simulation.get_count("server.repairs") > 0);
    simulation.read_block(client, BLOCKS_PER_REGION)?;
    simulation.read_block(client, 0)?;
    simulation.finish().map(drop)
}

fn decide_dispute_despite_other_damage_in_its_region(seed: u64) -> Outcome {
    let (mut simulation, client, members @ [_, b, c]) = start_without_audits(seed, 3)?;
    simulation.write_block(client, 1)?;
    simulation.run_for(TIMEOUT / 10)?;
    start_dispute_between_members(&mut simulation, members)?;
    assert!(simulation.corrupt_block(b, 0, 1));
    simulation.start_server(c);
    wait_until_resolved(&mut simulation)?;
    simulation.read_block(client, 0)?;
    simulation.finish().map(drop)
}

fn decide_dispute_despite_other_damage_on_wrong_member(seed: u64) -> Outcome {
    let (mut simulation, client, members @ [a, _, c]) = start_without_audits(seed, 3)?;
    simulation.write_block(client, 1)?;
    simulation.run_for(TIMEOUT / 10)?;
    start_dispute_between_members(&mut simulation, members)?;
    assert!(simulation.corrupt_block(a, 0, 1));
    simulation.start_server(c);
    wait_until_resolved(&mut simulation)?;
    simulation.read_block(client, 0)?;
    simulation.finish().map(drop)
}

fn outvote_wrong_backup_after_rolling_restart(seed: u64) -> Outcome {
    let (mut simulation, client, members @ [.., c]) = start_without_audits(seed, 3)?;
    for server in members {
        simulation.crash_server(server, CrashKind::Process);
        simulation.wait_until(TIMEOUT, "it is evicted", |simulation| simulation.list_learners(0) == [server])?;
        simulation.write_block(client, BLOCKS_PER_REGION)?;
        simulation.start_server(server);
        simulation.wait_until_healthy(TIMEOUT)?;
    }
    assert!(simulation.corrupt_block_undetectably(c, 0, 0));
    simulation.tolerate_corruption(c);
    verify_volume(&mut simulation)?;
    wait_until_resolved(&mut simulation)?;
    simulation.read_block(client, 0)?;
    simulation.finish().map(drop)
}

/// B catches up while C is paused. It does not copy block 0, so A and B have independent, intact versions of it.
fn outvote_wrong_backup_after_unwitnessed_catch_up(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, c]) = start_without_audits(seed, 3)?;
    let expected = simulation.read_block(client, 0)?;
    simulation.crash_server(b, CrashKind::Process);
    simulation.wait_until(TIMEOUT, "B is evicted", |simulation| simulation.list_learners(0) == [b])?;
    simulation.write_block(client, BLOCKS_PER_REGION)?;
    simulation.pause_node(Address::Server(c));
    simulation.start_server(b);
    simulation.wait_until(TIMEOUT, "B is promoted", |simulation| simulation.list_members(0).contains(&b))?;
    simulation.resume_node(Address::Server(c));
    simulation.wait_until_healthy(TIMEOUT)?;
    assert!(simulation.corrupt_block_undetectably(c, 0, 0));
    simulation.tolerate_corruption(c);
    verify_volume(&mut simulation)?;
    simulation.run_for(TIMEOUT / 2)?;
    let test = || {
        assert_eq!(simulation.read_block(client, 0)?, expected);
        Ok(())
    };
    tervol_harness::known_issue::expect_known_failure(&IoError::Unreadable.to_string(), test).unwrap();
    Ok(())
}

fn report_disputed_volume_as_at_risk(seed: u64) -> Outcome {
    let (mut simulation, _, members) = start_without_audits(seed, 3)?;
    start_dispute_between_members(&mut simulation, members)?;
    let verdict = simulation.find_cluster_status().unwrap().describe_safety();
    assert_eq!(verdict, "AT RISK: 1 volume has 2 of 3 replicas, 1 volume has replicas that differ");
    Ok(())
}

/// Returns the clone's index too. A and B are its only members.
pub(super) fn start_with_clone(seed: u64) -> Outcome<(Simulation, usize, [usize; 3])> {
    let (mut simulation, _, members @ [.., c]) = start_without_audits(seed, 3)?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "base")?;
    let clone = simulation.clone_volume(0, "base")?;
    simulation.run_for(TIMEOUT / 10)?;
    simulation.crash_server(c, CrashKind::Process);
    simulation.wait_until(TIMEOUT, "the clone evicts C", |simulation| simulation.list_learners(clone) == [c])?;
    Ok((simulation, clone, members))
}

fn wait_for_clone_dispute(simulation: &mut Simulation, clone: usize) -> Outcome {
    simulation.wait_until(TIMEOUT, "the clone has a dispute", |simulation| {
        simulation.get_volume_config(clone).disputes.iter().any(|dispute| dispute.regions == (0..1))
    })
}

fn dispute_block_that_clone_shares(seed: u64) -> Outcome {
    let (mut simulation, clone, members) = start_with_clone(seed)?;
    start_dispute_between_members(&mut simulation, members)?;
    wait_for_clone_dispute(&mut simulation, clone)
}

fn repeat_interrupted_verification_of_clone(seed: u64) -> Outcome {
    let (mut simulation, clone, members) = start_with_clone(seed)?;
    let clone_id = simulation.get_volume_config(clone).volume_id;
    let rule = simulation.add_rule(RuleAction::Drop, move |envelope| {
        let Message::ControlCommand(command) = &envelope.message else { return false };
        matches!(**command, ControlCommand::Verify { volume_id, .. } if volume_id == clone_id)
    });
    start_dispute_between_members(&mut simulation, members)?;
    simulation.run_for(TIMEOUT / 2)?;
    simulation.disable_rule(rule);
    wait_for_clone_dispute(&mut simulation, clone)
}
