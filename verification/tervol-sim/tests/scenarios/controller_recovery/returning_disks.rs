//! A server whose disk has changed reports its inventory again, even long after a recovery.

use tervol_controller::SnapshotCommandKind;

use super::*;

define_tests!(accept_returning_disks_with_volume_from_after_the_recovery, delete_replaced_replica_of_returning_disk);

fn accept_returning_disks_with_volume_from_after_the_recovery(seed: u64) -> Outcome {
    let (mut simulation, _, servers) =
        start_cluster(SimulationConfig { server_count: 3, ..SimulationConfig::new(seed) })?;
    simulation.destroy_controllers(&[]);
    recover_from_servers(&mut simulation, 3)?;
    simulation.wait_until_healthy(TIMEOUT)?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "image")?;
    for gateway in (0..simulation.get_config().gateway_count).map(|index| format!("gateway-{index}")) {
        simulation.commit_recovery_command(RecoveryCommand::AdmitGateway { gateway });
    }
    simulation.commit_recovery_command(RecoveryCommand::Finish);
    simulation.clone_volume(0, "image")?;
    simulation.run_for(SETTLE_DURATION)?;
    let disks = servers.map(|server| simulation.snapshot_disk(server));
    servers.into_iter().for_each(|server| simulation.wipe_disk(server));
    servers.into_iter().for_each(|server| simulation.start_server(server));
    simulation.run_for(10 * SETTLE_DURATION)?;
    for (server, disk) in servers.into_iter().zip(&disks) {
        simulation.restore_disk(server, disk);
        simulation.start_server(server);
    }
    simulation.run_for(10 * SETTLE_DURATION)?;
    assert_eq!(simulation.find_controller_recovery().map(|status| status.refused_server_count), Some(0));
    simulation.finish().map(drop)
}

fn delete_replaced_replica_of_returning_disk(seed: u64) -> Outcome {
    let (mut simulation, client, [_, _, c]) = start_cluster(SimulationConfig::new(seed))?;
    simulation.destroy_controllers(&[]);
    let server_count = simulation.get_config().server_count;
    recover_from_servers(&mut simulation, server_count)?;
    simulation.wait_until_healthy(TIMEOUT)?;
    simulation.write_block(client, 0)?;
    simulation.run_for(SETTLE_DURATION)?;
    let (disk, replica_id) = (simulation.snapshot_disk(c), simulation.find_replica_id(c, 0));
    simulation.wipe_disk(c);
    simulation.start_server(c);
    simulation
        .wait_until(TIMEOUT, "the replica is removed", |simulation| simulation.find_replica_id(c, 0) != replica_id)?;
    simulation.wait_until_healthy(TIMEOUT)?;
    simulation.restore_disk(c, &disk);
    simulation.start_server(c);
    simulation.run_for(20 * SETTLE_DURATION)?;
    assert_eq!(list_unclaimed_states(&simulation), []);
    simulation.finish().map(drop)
}
