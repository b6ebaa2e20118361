//! A scrub pass continues across restarts.

use std::time::Duration;

use tervol_protocol::BLOCKS_PER_REGION;
use tervol_server::ScrubOptions;
use tervol_sim::{CrashKind, SimulationConfig};

use crate::support::*;

define_tests!(repair_all_replicas_in_one_pass_despite_restarts);

/// A pass takes 8 s, and each boot of B scrubs for less than 1 s.
fn repair_all_replicas_in_one_pass_despite_restarts(seed: u64) -> Outcome {
    const REGION_COUNT: u64 = 32;
    const BOOT_COUNT: u64 = 20;
    let initial_delay = Duration::from_secs(1);
    let scrub = ScrubOptions { initial_delay, bytes_per_second: 160 << 10, ..ScrubOptions::default() };
    let base_config = SimulationConfig::new(seed);
    let server_shards = SimulationConfig::new(0).server_shards;
    let volume_bytes = REGION_COUNT << 20;
    let config =
        SimulationConfig { scrub, server_count: 3, volume_count: 2, volume_bytes, server_shards, ..base_config };
    let (mut simulation, first_client, servers) = start_cluster(config)?;
    let second_client = simulation.attach_volume(0, 1, false)?;
    let blocks = (0..REGION_COUNT).map(|region| region * BLOCKS_PER_REGION);
    for client in [first_client, second_client] {
        simulation.write_blocks(client, blocks.clone())?;
    }
    // The first boot's pass ends. A restart of a primary could start a catch-up, which reads all data too.
    simulation.run_for(Duration::from_secs(20))?;
    let primaries = [0, 1].map(|volume| simulation.find_primary(volume));
    let b = servers.into_iter().find(|server| !primaries.contains(&Some(*server))).unwrap();
    for (volume, block) in blocks.flat_map(|block| [(0, block), (1, block)]) {
        assert!(simulation.corrupt_block(b, volume, block));
    }
    let mut repair_count = 0;
    for _ in 0..BOOT_COUNT {
        simulation.restart_server(b, CrashKind::Process);
        simulation.run_for(2 * initial_delay)?;
        repair_count += simulation.get_server_counters(b).repairs;
    }
    assert_eq!((repair_count, simulation.get_count("controller.eviction")), (2 * REGION_COUNT, 0), "seed={seed}");
    simulation.finish().map(drop)
}
