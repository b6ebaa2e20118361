//! A server whose disk has changed reports its inventory again, even long after a recovery.

use tervol_controller::SnapshotCommandKind;

use super::*;

define_tests!(accept_returning_disks_with_volume_from_after_the_recovery);

fn accept_returning_disks_with_volume_from_after_the_recovery(seed: u64) -> Outcome {
    let (mut simulation, _, servers) =
        start_cluster(SimulationConfig { server_count: 3, ..SimulationConfig::new(seed) })?;
    simulation.destroy_controllers(&[]);
    recover_from_servers(&mut simulation, 3)?;
    simulation.wait_until_healthy(TIMEOUT)?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "image")?;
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
