//! Expected failure: the controllers stop between the proposal of an eviction and its outcome.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tervol_harness::known_issue::expect_known_failure;
use tervol_sim::{Address, CrashKind, MessageKind, Simulation, SimulationConfig};

const TIMEOUT: Duration = Duration::from_secs(60);

#[test]
fn count_recovered_backup_whose_eviction_is_pending() -> Result<()> {
    let mut simulation = Simulation::start(SimulationConfig::new(1))?;
    let client = simulation.attach_volume(0, 0, false)?;
    let primary = simulation.find_primary(0).context("volume=0 has no primary")?;
    let backups: Vec<_> = simulation.list_members(0).into_iter().filter(|server| *server != primary).collect();
    simulation.pause_node(Address::Server(backups[0]));
    simulation.write_bytes(client, 0..4096)?;
    simulation.wait_for_message(TIMEOUT, |envelope| envelope.get_kind() == MessageKind::EvictionProposal)?;
    simulation.pause_node(Address::Controller);
    simulation.resume_node(Address::Server(backups[0]));
    simulation.run_for(Duration::from_secs(3))?;
    simulation.crash_server(backups[1], CrashKind::Process);

    let write = simulation.submit_write(client, 0..4096);
    simulation.run_for(TIMEOUT)?;
    assert_eq!(simulation.list_members(0).len(), 3);
    expect_known_failure("the write waits for the controllers", || {
        ensure!(
            simulation.get_result(write).is_some(),
            "the write waits for the controllers after timeout={TIMEOUT:?}"
        );
        Ok(())
    })?;
    simulation.resume_node(Address::Controller);
    simulation.wait_for_success(TIMEOUT, write)?;
    simulation.finish()?;
    Ok(())
}
