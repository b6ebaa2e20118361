//! The files of one replica that its server cannot read or open. The server's other volumes must continue.

use std::time::Duration;

use tervol_controller::SnapshotCommandKind;
use tervol_protocol::BLOCK_BYTES;
use tervol_sim::{CrashKind, Simulation, SimulationConfig};
use tervol_storage::{DiskOperation, FileName};

use crate::support::*;

define_tests!(write_beside_table_page_that_a_clone_needs);

/// Volume 1 is unrelated to volume 0. Returns the servers of volume 0, starting with its primary.
fn start_with_two_volumes(seed: u64) -> Outcome<(Simulation, [tervol_sim::Client; 2], [usize; 3])> {
    let mut config = SimulationConfig { server_count: 3, volume_count: 2, ..SimulationConfig::new(seed) };
    config.audit_probability = 0.0;
    // No scrub starts the repair of a clone, and no page is read from memory.
    (config.scrub.bytes_per_second, config.store.cache_bytes) = (0, 0);
    let (mut simulation, client, members) = start_cluster(config)?;
    let other_client = simulation.attach_volume(0, 1, false)?;
    Ok((simulation, [client, other_client], members))
}

/// The page is on the primary with an even seed. The trims add over 4,096 dead deltas to its region.
fn write_beside_table_page_that_a_clone_needs(seed: u64) -> Outcome {
    let (mut simulation, [client, other_client], members) = start_with_two_volumes(seed)?;
    let server = members[seed as usize % 2];
    let trim_block = |simulation: &mut Simulation| {
        let trim = simulation.submit_trim(client, get_block_bytes(9));
        simulation.wait_for_success(TIMEOUT, trim)
    };
    simulation.write_bytes(client, 0..8 * BLOCK_BYTES)?;
    trim_block(&mut simulation)?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "old")?;
    simulation.clone_volume(0, "old")?;
    simulation.change_snapshots(0, SnapshotCommandKind::Delete, "old")?;
    simulation.run_for(Duration::from_secs(10))?;
    let table = FileName::Table { replica_id: simulation.find_replica_id(server, 0).expect("it is a member") };
    simulation.fail_disk_operations(
        server,
        move |operation| matches!(operation, DiskOperation::Read { file, .. } if *file == table),
    );
    (0..4200).try_for_each(|_| trim_block(&mut simulation))?;
    for _ in 0..20 {
        simulation.write_block(client, 1)?;
        simulation.write_block(other_client, 1)?;
        simulation.run_for(Duration::from_secs(1))?;
    }
    assert_eq!(simulation.list_learners(0), [server]);
    assert_eq!((simulation.list_members(1).len(), simulation.get_count("controller.eviction")), (3, 1));
    simulation.fail_disk_operations(server, |_| false);
    simulation.wait_until_healthy(TIMEOUT)?;
    simulation.restart_server(server, CrashKind::PowerLoss);
    simulation.finish().map(drop)
}
