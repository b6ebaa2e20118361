//! One holder of the last write is omitted, and the other one's server reports without its disk. No directory survives.

use super::*;

define_tests!(
    wait_for_members_that_a_stale_replica_has_stored,
    wait_for_member_that_no_reported_replica_knows,
    end_attachment_of_accepted_volume
);

/// Recovers from two restarted stale replicas, and expects the last write once `primary` has reported.
fn check_recovery(
    mut simulation: Simulation,
    client: tervol_sim::Client,
    [primary, backup]: [usize; 2],
    stale_servers: [usize; 2],
) -> Outcome {
    let expected = simulation.write_block(client, 0)?;
    simulation.destroy_controllers(&[]);
    simulation.crash_server(primary, CrashKind::PowerLoss);
    simulation.wipe_disk(backup);
    stale_servers.into_iter().chain([backup]).for_each(|server| simulation.start_server(server));
    simulation.restart_gateway();
    recover_from_servers(&mut simulation, 3)?;
    assert_eq!(list_unclaimed_states(&simulation), [(UnclaimedState::Unconfirmed, 2)]);

    simulation.start_server(primary);
    simulation.wait_until(TIMEOUT, "the primary has reported", |simulation| {
        simulation.find_controller_recovery().is_some_and(|status| status.reported_server_count == 4)
    })?;
    // In a set of two, the absent backup could have been elected alone, and have rebuilt a replica on another server.
    for UnclaimedVolume { volume_id, .. } in simulation.get_cluster_state().list_unclaimed_volumes() {
        simulation.commit_recovery_command(RecoveryCommand::AcceptVolume { volume_id, replica_id: None });
    }
    let client = simulation.attach_volume(0, 0, true)?;
    assert_eq!(simulation.read_block(client, 0)?, [expected]);
    discard_unclaimed_replicas(&mut simulation);
    simulation.finish().map(drop)
}

/// Returns the only server that is not among `members`, once it has been promoted.
fn wait_for_replacement(simulation: &mut Simulation, members: [usize; 3]) -> Outcome<usize> {
    let spare_server = (0..4).find(|server| !members.contains(server)).expect("the cluster has four servers");
    simulation.wait_for_promotion(spare_server).map(|()| spare_server)
}

fn wait_for_members_that_a_stale_replica_has_stored(seed: u64) -> Outcome {
    let config = SimulationConfig { server_count: 4, ..SimulationConfig::new(seed) };
    let (mut simulation, client, [a, b, c]) = start_cluster(config)?;
    simulation.crash_server(c, CrashKind::PowerLoss);
    let d = wait_for_replacement(&mut simulation, [a, b, c])?;
    simulation.run_for(SETTLE_DURATION * (seed % 2) as u32)?;
    simulation.crash_server(b, CrashKind::PowerLoss);
    check_recovery(simulation, client, [a, d], [b, c])
}

fn wait_for_member_that_no_reported_replica_knows(seed: u64) -> Outcome {
    let config = SimulationConfig { server_count: 4, ..SimulationConfig::new(seed) };
    let (mut simulation, client, [a, b, c]) = start_cluster(config)?;
    [b, c].into_iter().for_each(|server| simulation.crash_server(server, CrashKind::PowerLoss));
    let d = wait_for_replacement(&mut simulation, [a, b, c])?;
    check_recovery(simulation, client, [a, d], [b, c])
}

/// The backups' inventories are those of the previous scenario, but their servers have kept running. An omitted server
/// could have later writes, so the holder must not continue.
fn end_attachment_of_accepted_volume(seed: u64) -> Outcome {
    let (mut simulation, client, [a, ..]) =
        start_cluster(SimulationConfig { server_count: 3, ..SimulationConfig::new(seed) })?;
    let expected = simulation.write_block(client, 0)?;
    let volume_id = simulation.get_volume_config(0).volume_id;
    simulation.destroy_controllers(&[]);
    simulation.wipe_disk(a);
    simulation.start_server(a);
    recover_from_servers(&mut simulation, 3)?;
    simulation.run_for(10 * SETTLE_DURATION)?;
    simulation.commit_recovery_command(RecoveryCommand::AcceptVolume { volume_id, replica_id: None });
    assert_eq!(simulation.get_cluster_state().get_volumes()[&volume_id].config.attachment, None);
    simulation.run_for(10 * SETTLE_DURATION)?;
    admit_gateway(&mut simulation);
    assert!(!is_attachment_granted(&mut simulation, 0)?);
    let client = simulation.attach_volume(0, 0, true)?;
    assert_eq!(simulation.read_block(client, 0)?, [expected]);
    simulation.finish().map(drop)
}
