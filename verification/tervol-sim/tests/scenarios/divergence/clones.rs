//! Snapshots and clones may share the divergent block.

use tervol_protocol::{FollowerMessage, Message};
use tervol_sim::{MessageKind, RuleAction};

use super::resolution::resolve_divergence;
use super::*;

define_tests!(
    release_overwritten_region_of_clone,
    hold_region_of_snapshot_and_refuse_its_clone,
    hold_shared_region_of_nested_clones,
    repeat_interrupted_comparison_of_clone,
    serve_region_in_which_members_of_clone_agree,
    resolve_origin_and_clone_separately,
    inherit_nothing_from_replica_with_held_region,
);

fn hold_region_of_snapshot_and_refuse_its_clone(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, _]) = start_without_audits(seed, 3)?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "base")?;
    start_divergence(&mut simulation, a)?;
    simulation.write_block(client, 0)?;
    let (_, request) = simulation.build_clone_request(0, "base");
    assert!(simulation.submit_admin_request(request));
    let violation = simulation.read_back_snapshots(0).expect_err("block 0 is held");
    assert!(violation.to_string().ends_with(&IoError::Unreadable.to_string()), "{violation}");
    assert_eq!(simulation.get_count("server.cloned_replicas"), 0);
    simulation.clear_violation();
    // The reader's second query has waited as long as the first, and fails in the same step or just after it.
    if let Err(violation) = simulation.run_for(TIMEOUT / 6) {
        assert!(violation.to_string().ends_with(&IoError::Unreadable.to_string()), "{violation}");
        simulation.clear_violation();
    }
    resolve_divergence(&mut simulation, 0, b)?;
    simulation.read_back_snapshots(0)
}

fn create_clone(simulation: &mut Simulation, volume: usize) -> Outcome<usize> {
    let snapshot = format!("base-{volume}");
    simulation.change_snapshots(volume, SnapshotCommandKind::Create, &snapshot)?;
    simulation.clone_volume(volume, &snapshot)
}

pub fn hold_shared_region_of_nested_clones(seed: u64) -> Outcome {
    let (mut simulation, ..) = start_without_audits(seed, 3)?;
    let clone = create_clone(&mut simulation, 0)?;
    let nested_clone = create_clone(&mut simulation, clone)?;
    simulation.run_for(TIMEOUT / 6)?;
    let wrong_server = simulation.find_primary(nested_clone).unwrap();
    start_divergence(&mut simulation, wrong_server)?;
    for volume in [nested_clone, clone] {
        let client = simulation.attach_volume(0, volume, false)?;
        assert_region_held(&mut simulation, client)?;
        assert_eq!(list_held_regions(&simulation, volume), [0]);
    }
    Ok(())
}

/// The comparisons of the clone time out, and then its primary restarts. The shared region stays held until one has an outcome.
fn repeat_interrupted_comparison_of_clone(seed: u64) -> Outcome {
    let (mut simulation, _, [a, ..]) = start_without_audits(seed, 3)?;
    let clone = create_clone(&mut simulation, 0)?;
    simulation.run_for(TIMEOUT / 6)?;
    let clone_id = simulation.get_volume_config(clone).volume_id;
    let rule = simulation.add_rule(RuleAction::Drop, move |envelope| {
        let Message::Follower(fenced) = &envelope.message else { return false };
        fenced.volume_id == clone_id && matches!(fenced.body, FollowerMessage::Digest { .. })
    });
    start_divergence(&mut simulation, a)?;
    simulation.run_for(TIMEOUT)?;
    simulation.restart_server(simulation.find_primary(clone).unwrap(), CrashKind::Process);
    simulation.run_for(TIMEOUT / 2)?;
    let has_divergence = |simulation: &Simulation| simulation.get_volume_config(clone).held_regions.has_divergence();
    assert_eq!((list_held_regions(&simulation, clone), has_divergence(&simulation)), (vec![0], false));
    simulation.disable_rule(rule);
    simulation.wait_until(TIMEOUT, "the clone has found its divergence", |simulation| has_divergence(simulation))?;
    let client = simulation.attach_volume(0, clone, false)?;
    assert_region_held(&mut simulation, client)
}

/// The origin has overwritten the block, so its wrong version is not shared.
fn serve_region_in_which_members_of_clone_agree(seed: u64) -> Outcome {
    let (mut simulation, client, [a, ..]) = start_without_audits(seed, 3)?;
    let expected = simulation.read_block(client, 0)?;
    let clone = create_clone(&mut simulation, 0)?;
    let clone_client = simulation.attach_volume(0, clone, false)?;
    simulation.write_block(client, 0)?;
    simulation.run_for(TIMEOUT / 10)?;
    simulation.inject_divergence(a, 0, 0)?;
    assert!(simulation.request_verification(0));
    wait_for_held_regions(&mut simulation, clone, &[0])?;
    let request = simulation.submit_read(clone_client, get_block_bytes(0));
    simulation.wait_for_success(SETTLE_DURATION, request)?;
    assert_eq!(simulation.get_read_values(request), expected);
    assert_region_held(&mut simulation, client)
}

/// The origin's new replica on A must not inherit the wrong block from the files that the clone still reads.
fn resolve_origin_and_clone_separately(seed: u64) -> Outcome {
    let (mut simulation, _, [a, b, _]) = start_without_audits(seed, 3)?;
    let clone = create_clone(&mut simulation, 0)?;
    simulation.run_for(TIMEOUT / 6)?;
    start_divergence(&mut simulation, a)?;
    for volume in if seed.is_multiple_of(2) { [0, clone] } else { [clone, 0] } {
        simulation.run_for(TIMEOUT / 6)?;
        assert_eq!(list_held_regions(&simulation, volume), [0]);
        resolve_divergence(&mut simulation, volume, b)?;
        wait_for_held_regions(&mut simulation, volume, &[])?;
    }
    simulation.finish().map(drop)
}

fn release_overwritten_region_of_clone(seed: u64) -> Outcome {
    let (mut simulation, _, [a, ..]) = start_without_audits(seed, 3)?;
    let clone = create_clone(&mut simulation, 0)?;
    simulation.run_for(TIMEOUT / 6)?;
    start_divergence(&mut simulation, a)?;
    simulation.run_for(TIMEOUT / 6)?;
    assert_eq!(list_held_regions(&simulation, clone), [0]);
    let client = simulation.attach_volume(0, clone, false)?;
    let expected = simulation.write_block(client, 0)?;
    wait_for_held_regions(&mut simulation, clone, &[])?;
    assert_eq!(simulation.read_block(client, 0)?, [expected]);
    Ok(())
}

/// Only the origin has a replica on D when that diverges, so the clone's hold ends before its session starts.
fn inherit_nothing_from_replica_with_held_region(seed: u64) -> Outcome {
    let (mut simulation, _, [.., c]) = start_without_audits(seed, 4)?;
    let clone = create_clone(&mut simulation, 0)?;
    let clone_id = simulation.get_volume_config(clone).volume_id;
    let rule = simulation.add_rule(RuleAction::Drop, move |envelope| {
        envelope.get_kind() == MessageKind::StartRebuild && envelope.message.find_volume_id() == Some(clone_id)
    });
    let d = simulation.replace_backup(c)?;
    simulation.wait_for_promotion(d)?;
    simulation.run_for(TIMEOUT / 10)?;
    start_divergence(&mut simulation, d)?;
    wait_for_held_regions(&mut simulation, 0, &[0])?;
    wait_for_held_regions(&mut simulation, clone, &[])?;
    simulation.disable_rule(rule);
    simulation.wait_until(TIMEOUT, "the clone is rebuilt", |simulation| {
        assert!(!simulation.get_volume_config(clone).has_failed_proof);
        simulation.list_members(clone).contains(&d)
    })
}
