//! No repair, rebuild, replacement or move changes or deletes a divergent copy, and the loss of one releases no region.

use super::*;

define_tests!(
    repair_no_block_from_divergent_replica,
    copy_nothing_over_former_member_that_differs,
    copy_nothing_over_divergent_replica_with_damaged_index,
    keep_replaced_member_despite_drain,
    retire_no_member_with_undetected_divergence,
    retire_no_member_with_divergence_in_damaged_region,
    hold_region_after_loss_of_the_right_copy,
);

/// Only B stays right.
fn inject_wrong_majority(simulation: &mut Simulation, [a, _, c]: [usize; 3]) -> Outcome {
    [a, c].into_iter().try_for_each(|server| simulation.inject_divergence(server, 0, 0))
}

/// Runs for `duration`, and fails if `server` loses its replica.
fn expect_kept_replica(simulation: &mut Simulation, server: usize, duration: Duration) -> Outcome {
    let replica_id = simulation.get_replica(server).replica_id;
    simulation.run_for(duration)?;
    simulation.wait_until(SETTLE_DURATION, "the divergent copy exists", |simulation| {
        simulation.find_replica_id(server, 0) == Some(replica_id)
    })
}

pub fn repair_no_block_from_divergent_replica(seed: u64) -> Outcome {
    let (mut simulation, client, members @ [_, b, _]) = start_without_audits(seed, 3)?;
    inject_wrong_majority(&mut simulation, members)?;
    verify_volume(&mut simulation)?;
    assert!(simulation.corrupt_block(b, 0, 0));
    assert_region_held(&mut simulation, client)?;
    let counters = simulation.get_server_counters(b);
    assert!(counters.damaged_reads > 0 && counters.repairs == 0);
    Ok(())
}

pub fn copy_nothing_over_former_member_that_differs(seed: u64) -> Outcome {
    let (mut simulation, client, members @ [_, b, _]) = start_without_audits(seed, 3)?;
    evict_server(&mut simulation, b)?;
    inject_wrong_majority(&mut simulation, members)?;
    simulation.start_server(b);
    simulation.run_for(SETTLE_DURATION)?;
    expect_kept_replica(&mut simulation, b, TIMEOUT)?;
    assert_region_held(&mut simulation, client)
}

/// A session would replace the quarantined replica with a copy of A.
pub fn copy_nothing_over_divergent_replica_with_damaged_index(seed: u64) -> Outcome {
    let (mut simulation, client, members @ [_, b, _]) = start_without_audits(seed, 3)?;
    inject_wrong_majority(&mut simulation, members)?;
    verify_volume(&mut simulation)?;
    evict_server(&mut simulation, b)?;
    simulation.corrupt_indexes(b);
    simulation.start_server(b);
    assert_region_held(&mut simulation, client)?;
    assert_eq!(simulation.list_learners(0), [b]);
    Ok(())
}

pub fn keep_replaced_member_despite_drain(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, _]) = start_without_audits(seed, 4)?;
    start_divergence(&mut simulation, b)?;
    evict_server(&mut simulation, b)?;
    simulation.start_server(b);
    simulation.wait_until(TIMEOUT, "B runs its replica", |simulation| simulation.inspect_replica(b, 0).is_some())?;
    assert!(simulation.request_server_mode(b, ServerMode::Draining));
    expect_kept_replica(&mut simulation, b, 2 * TIMEOUT)?;
    assert_eq!((simulation.list_members(0).len(), simulation.list_learners(0)), (3, vec![b]));
    assert_region_held(&mut simulation, client)
}

/// With an odd seed the primary sends the copy, so the proof does not involve B.
pub fn retire_no_member_with_undetected_divergence(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, _]) = start_without_audits(2 * seed + 1, 4)?;
    simulation.inject_divergence(b, 0, 0)?;
    assert!(simulation.request_server_mode(b, ServerMode::Draining));
    expect_kept_replica(&mut simulation, b, TIMEOUT)?;
    assert_eq!(simulation.list_members(0).len(), 4);
    assert_region_held(&mut simulation, client)
}

fn retire_no_member_with_divergence_in_damaged_region(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, _]) = start_without_audits(2 * seed + 1, 4)?;
    simulation.write_block(client, 1)?;
    simulation.run_for(TIMEOUT / 10)?;
    simulation.inject_divergence(b, 0, 0)?;
    assert!(simulation.corrupt_block(b, 0, 1));
    assert!(simulation.request_server_mode(b, ServerMode::Draining));
    expect_kept_replica(&mut simulation, b, TIMEOUT)?;
    assert_region_held(&mut simulation, client)
}

pub fn hold_region_after_loss_of_the_right_copy(seed: u64) -> Outcome {
    let (mut simulation, client, members @ [_, b, _]) = start_without_audits(seed, 3)?;
    inject_wrong_majority(&mut simulation, members)?;
    verify_volume(&mut simulation)?;
    simulation.wipe_disk(b);
    simulation.start_server(b);
    wait_for_promotion_of_wrong_copy(&mut simulation);
    assert_region_held(&mut simulation, client)
}
