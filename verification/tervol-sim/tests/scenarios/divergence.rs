//! Replicas pass their own checksums and differ, by default in block 0. No guest may read that region, and no copy is lost.

pub mod clones;
pub mod detection;
pub mod kept_copies;
pub mod resolution;

use std::time::Duration;

use tervol_api::ServerMode;
use tervol_controller::SnapshotCommandKind;
use tervol_gateway::IoError;
use tervol_protocol::BLOCKS_PER_REGION;
use tervol_sim::{Client, CrashKind, OperationId, Simulation, SimulationConfig, Violation};

use crate::support::*;

/// The blocks are in the data files. No acknowledgment is audited, because an audit refuses a member with wrong content.
pub fn start_without_audits(seed: u64, server_count: usize) -> Outcome<(Simulation, Client, [usize; 3])> {
    let config = SimulationConfig { server_count, audit_probability: 0.0, ..SimulationConfig::new(seed) };
    let (mut simulation, client, members) = start_cluster(config)?;
    simulation.run_for(TIMEOUT / 10)?;
    Ok((simulation, client, members))
}

pub fn verify_volume(simulation: &mut Simulation) -> Outcome {
    assert!(simulation.request_verification(0));
    simulation.run_for(Duration::from_secs(1))
}

pub fn evict_server(simulation: &mut Simulation, server: usize) -> Outcome {
    simulation.crash_server(server, CrashKind::Process);
    simulation.wait_until(TIMEOUT, "the server is evicted", |simulation| simulation.list_learners(0).contains(&server))
}

fn start_divergence(simulation: &mut Simulation, wrong_server: usize) -> Outcome {
    simulation.inject_divergence(wrong_server, 0, 0)?;
    verify_volume(simulation)
}

fn list_held_regions(simulation: &Simulation, volume: usize) -> Vec<u64> {
    simulation.get_volume_config(volume).held_regions.iter_ranges().flat_map(|range| range.regions.clone()).collect()
}

pub fn wait_for_held_regions(simulation: &mut Simulation, volume: usize, expected: &[u64]) -> Outcome {
    let condition = format!("volume={volume} holds exactly regions={expected:?}");
    simulation.wait_until(TIMEOUT, &condition, |simulation| list_held_regions(simulation, volume) == expected)
}

/// Returns the checker's violation if the request has returned wrong data.
pub fn expect_io_error(simulation: &mut Simulation, request: OperationId) -> Outcome {
    match simulation.wait_until(TIMEOUT, "the request ends", |simulation| simulation.get_result(request).is_some()) {
        Ok(()) | Err(Violation::UnexpectedError { .. }) => simulation.clear_violation(),
        Err(violation) => return Err(violation),
    }
    assert_eq!(simulation.get_result(request), Some(Err(IoError::Unreadable)));
    Ok(())
}

/// A partial write would copy the rest of the primary's block to all members. The next region must work.
pub fn assert_region_held(simulation: &mut Simulation, client: Client) -> Outcome {
    for submit_request in [Simulation::submit_read, Simulation::submit_write] {
        let request = submit_request(simulation, client, 0..512);
        expect_io_error(simulation, request)?;
    }
    simulation.write_block(client, BLOCKS_PER_REGION)?;
    simulation.read_block(client, BLOCKS_PER_REGION).map(drop)
}

/// A copy of a wrong primary differs from the reference model, which the checker reports at its promotion.
pub fn wait_for_promotion_of_wrong_copy(simulation: &mut Simulation) {
    let outcome = simulation.run_for(2 * TIMEOUT);
    assert!(matches!(outcome, Err(Violation::ReplicaDiffers { occasion: "at its promotion", .. })), "{outcome:?}");
    simulation.clear_violation();
}
