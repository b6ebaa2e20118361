//! A clone may share the disputed block of its origin.

use tervol_protocol::{ControlCommand, Message, PrimaryMessage};
use tervol_sim::{RuleAction, RuleId};

use super::decisions::{start_with_clone, wait_until_decided};
use super::*;

define_tests!(
    refuse_shared_region_without_verification_of_clone,
    serve_region_in_which_replicas_of_clone_agree,
    find_own_difference_of_clone_after_interrupted_verification,
    promote_no_learner_that_inherits_excluded_block,
    outvote_wrong_member_of_clone_with_independent_origin,
);

fn drop_verify_commands(simulation: &mut Simulation, clone: usize) -> RuleId {
    let clone_id = simulation.get_volume_config(clone).volume_id;
    simulation.add_rule(RuleAction::Drop, move |envelope| {
        let Message::ControlCommand(command) = &envelope.message else { return false };
        matches!(**command, ControlCommand::Verify { volume_id, .. } if volume_id == clone_id)
    })
}

fn refuse_shared_region_without_verification_of_clone(seed: u64) -> Outcome {
    let (mut simulation, clone, members) = start_with_clone(seed)?;
    simulation.change_snapshots(clone, SnapshotCommandKind::Create, "derived")?;
    let nested_clone = simulation.clone_volume(clone, "derived")?;
    for volume in [clone, nested_clone] {
        drop_verify_commands(&mut simulation, volume);
    }
    start_dispute_between_members(&mut simulation, members)?;
    for volume in [clone, nested_clone] {
        let client = simulation.attach_volume(0, volume, false)?;
        assert_region_refused(&mut simulation, client)?;
    }
    Ok(())
}

/// The origin has overwritten the block, so its wrong version is not shared.
fn serve_region_in_which_replicas_of_clone_agree(seed: u64) -> Outcome {
    let (mut simulation, client, members) = start_without_audits(seed, 3)?;
    let expected = simulation.read_block(client, 0)?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "base")?;
    let clone = simulation.clone_volume(0, "base")?;
    let clone_client = simulation.attach_volume(0, clone, false)?;
    simulation.write_block(client, 0)?;
    simulation.run_for(TIMEOUT / 10)?;
    start_dispute_between_members(&mut simulation, members)?;
    let request = simulation.submit_read(clone_client, get_block_bytes(0));
    simulation.wait_for_success(SETTLE_DURATION, request)?;
    assert_eq!(simulation.get_read_values(request), expected);
    assert_region_refused(&mut simulation, client)
}

fn find_own_difference_of_clone_after_interrupted_verification(seed: u64) -> Outcome {
    let (mut simulation, clone, members @ [a, ..]) = start_with_clone(seed)?;
    let client = simulation.attach_volume(0, clone, false)?;
    simulation.write_block(client, 2 * BLOCKS_PER_REGION)?;
    simulation.run_for(TIMEOUT / 10)?;
    assert!(simulation.corrupt_block_undetectably(a, clone, 2 * BLOCKS_PER_REGION));
    let rule = drop_verify_commands(&mut simulation, clone);
    // Only the origin differs in region 0, so only a verification reads the clone's other regions.
    let origin_client = simulation.attach_volume(1, 0, true)?;
    simulation.write_block(origin_client, 0)?;
    simulation.run_for(TIMEOUT / 10)?;
    start_dispute_between_members(&mut simulation, members)?;
    simulation.run_for(TIMEOUT)?;
    simulation.disable_rule(rule);
    simulation.wait_until(TIMEOUT, "region 2 of the clone is disputed", |simulation| {
        simulation.get_volume_config(clone).disputes.iter().any(|dispute| dispute.regions == (2..3))
    })
}

/// B keeps its vote in the origin. It cannot start the clone as a member, and therefore inherits as a learner.
fn promote_no_learner_that_inherits_excluded_block(seed: u64) -> Outcome {
    let (mut simulation, _, [_, b, _]) = start_without_audits(seed, 3)?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "base")?;
    simulation.run_for(TIMEOUT / 10)?;
    simulation.add_rule(
        RuleAction::Drop,
        |envelope| matches!(&envelope.message, Message::Primary(fenced) if fenced.body == PrimaryMessage::MarkSuspect),
    );
    assert!(simulation.corrupt_block_undetectably(b, 0, 0));
    simulation.tolerate_corruption(b);
    verify_volume(&mut simulation)?;
    wait_until_decided(&mut simulation)?;
    let clone = simulation.clone_volume(0, "base")?;
    simulation.run_for(TIMEOUT)?;
    assert_eq!(simulation.list_members(clone).len(), 3);
    assert!(simulation.find_primary(clone) == Some(b) || simulation.request_handover(clone, b));
    simulation.wait_until(TIMEOUT, "B is the primary", |simulation| simulation.find_primary(clone) == Some(b))?;
    let client = simulation.attach_volume(0, clone, false)?;
    simulation.read_block(client, 0).map(drop)
}

fn outvote_wrong_member_of_clone_with_independent_origin(seed: u64) -> Outcome {
    let (mut simulation, _, members) = start_without_audits(seed, 3)?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "base")?;
    let clone = simulation.clone_volume(0, "base")?;
    let client = simulation.attach_volume(0, clone, false)?;
    simulation.run_for(TIMEOUT / 10)?;
    let server = members[seed as usize % 3];
    assert!(simulation.corrupt_block_undetectably(server, 0, 0));
    simulation.tolerate_corruption(server);
    verify_volume(&mut simulation)?;
    simulation.read_block(client, 0)?;
    simulation.run_for(TIMEOUT / 2)?;
    assert_eq!(simulation.get_volume_config(clone).disputes, []);
    simulation.finish().map(drop)
}
