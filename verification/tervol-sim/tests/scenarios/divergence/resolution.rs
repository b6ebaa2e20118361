//! The ways out of a divergence.

use tervol_controller::{AdminRequest, VolumeUpdate};

use super::*;

define_tests!(
    release_region_that_guest_overwrites,
    replace_rejected_members_while_guest_writes,
    cancel_resolution_without_chosen_member,
    wait_for_chosen_member_that_crashes_during_first_rebuild,
    remove_rejected_former_member,
    replace_rejected_former_member_without_backoff,
    resolve_during_blocked_move,
    serve_former_member_after_forced_recovery,
);

pub fn resolve_divergence(simulation: &mut Simulation, volume: usize, server: usize) -> Outcome {
    let name = simulation.get_volume_config(volume).name.to_string();
    let update = VolumeUpdate::ResolveDivergence { server: tervol_sim::Address::Server(server).to_string() };
    assert!(simulation.submit_admin_request(AdminRequest::UpdateVolume { name, update }));
    simulation.wait_until(TIMEOUT, "the choice is committed", |simulation| {
        !simulation.get_volume_config(volume).has_unresolved_divergence()
    })
}

fn release_region_that_guest_overwrites(seed: u64) -> Outcome {
    let (mut simulation, client, members) = start_without_audits(seed, 3)?;
    start_divergence(&mut simulation, members[seed as usize % 3])?;
    let expected = simulation.write_block(client, 0)?;
    assert_eq!(simulation.read_block(client, 0)?, [expected]);
    simulation.finish().map(drop)
}

/// One or two members are wrong, also in a snapshot, and no server is spare. The set never shrinks to one member.
fn replace_rejected_members_while_guest_writes(seed: u64) -> Outcome {
    let (mut simulation, client, mut members) = start_without_audits(seed, 3)?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "base")?;
    members.rotate_left(seed as usize % 3);
    let (wrong_servers, right_servers) = members.split_at(1 + seed as usize / 3 % 2);
    wrong_servers.iter().try_for_each(|server| simulation.inject_divergence(*server, 0, 0))?;
    verify_volume(&mut simulation)?;
    let list_kept_ids = |simulation: &Simulation| {
        Vec::from_iter(right_servers.iter().map(|server| simulation.find_replica_id(*server, 0)))
    };
    let expected_ids = list_kept_ids(&simulation);
    resolve_divergence(&mut simulation, 0, right_servers[0])?;
    for block in 1..200 {
        simulation.write_block(client, block)?;
        simulation.read_block(client, 0)?;
    }
    wait_for_held_regions(&mut simulation, 0, &[])?;
    assert_eq!(simulation.finish()?.get_count("single_member_sets"), 0);
    assert_eq!(list_kept_ids(&simulation), expected_ids);
    Ok(())
}

/// The chosen B fails before it becomes the primary, and D copies the wrong block.
fn cancel_resolution_without_chosen_member(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_without_audits(seed, 4)?;
    simulation.inject_divergence(c, 0, 0)?;
    start_divergence(&mut simulation, a)?;
    simulation.crash_server(b, CrashKind::Process);
    resolve_divergence(&mut simulation, 0, b)?;
    wait_for_promotion_of_wrong_copy(&mut simulation);
    simulation.start_server(b);
    assert_region_held(&mut simulation, client)?;
    assert_eq!(simulation.list_learners(0), [b]);
    assert!(simulation.get_volume_config(0).has_unresolved_divergence());
    Ok(())
}

fn wait_for_chosen_member_that_crashes_during_first_rebuild(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_without_audits(seed, 3 + seed as usize % 2)?;
    simulation.inject_divergence(c, 0, 0)?;
    start_divergence(&mut simulation, b)?;
    resolve_divergence(&mut simulation, 0, a)?;
    simulation
        .wait_until(TIMEOUT, "a rejected member is evicted", |simulation| simulation.list_members(0).len() == 2)?;
    simulation.crash_server(a, CrashKind::Process);
    simulation.run_for(TIMEOUT / 2)?;
    assert!(simulation.list_members(0).contains(&a));
    simulation.start_server(a);
    wait_for_held_regions(&mut simulation, 0, &[])?;
    simulation.read_block(client, 0)?;
    simulation.finish().map(drop)
}

fn remove_rejected_former_member(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, _]) = start_without_audits(seed, 3 + seed as usize / 2 % 2)?;
    simulation.inject_divergence(b, 0, 0)?;
    evict_server(&mut simulation, b)?;
    simulation.start_server(b);
    simulation.run_for(TIMEOUT / 2)?;
    resolve_divergence(&mut simulation, 0, a)?;
    simulation.read_block(client, 0)?;
    wait_for_held_regions(&mut simulation, 0, &[])?;
    simulation.finish().map(drop)
}

/// B's sessions fail for five minutes, and no other server can take the new replica.
fn replace_rejected_former_member_without_backoff(seed: u64) -> Outcome {
    let (mut simulation, _, [a, b, _]) = start_without_audits(seed, 3)?;
    simulation.inject_divergence(b, 0, 0)?;
    evict_server(&mut simulation, b)?;
    simulation.start_server(b);
    simulation.run_for(Duration::from_mins(5))?;
    resolve_divergence(&mut simulation, 0, a)?;
    simulation.wait_until_healthy(Duration::from_secs(10))?;
    simulation.finish().map(drop)
}

/// The drained member is the chosen one or the rejected one.
fn resolve_during_blocked_move(seed: u64) -> Outcome {
    let (mut simulation, _, [_, b, c]) = start_without_audits(2 * seed + 1, 4)?;
    simulation.inject_divergence(b, 0, 0)?;
    assert!(simulation.request_server_mode([b, c][seed as usize % 2], ServerMode::Draining));
    wait_for_held_regions(&mut simulation, 0, &[0])?;
    resolve_divergence(&mut simulation, 0, c)?;
    wait_for_held_regions(&mut simulation, 0, &[])?;
    simulation.finish().map(drop)
}

fn serve_former_member_after_forced_recovery(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_without_audits(seed, 3)?;
    let expected = simulation.read_block(client, 0)?;
    evict_server(&mut simulation, b)?;
    [a, c].into_iter().try_for_each(|server| simulation.inject_divergence(server, 0, 0))?;
    simulation.start_server(b);
    wait_for_held_regions(&mut simulation, 0, &[0])?;
    simulation.release_client(client);
    [a, c].into_iter().for_each(|server| simulation.crash_server(server, CrashKind::Process));
    simulation.run_for(TIMEOUT / 6)?;
    let name = simulation.get_volume_config(0).name.clone();
    assert!(simulation.recover_volume_from(&name, Some(b))?.is_some());
    [a, c].into_iter().for_each(|server| simulation.start_server(server));
    simulation.wait_until_healthy(TIMEOUT)?;
    let client = simulation.attach_volume(0, 0, true)?;
    assert_eq!(simulation.read_block(client, 0)?, expected);
    simulation.finish().map(drop)
}
