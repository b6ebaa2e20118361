//! The scripting interface does what scenario tests rely on.

use std::collections::BTreeSet;
use std::time::Duration;

use tervol_sim::{CrashKind, MessageKind, RuleAction, Simulation, SimulationConfig, Violation};

const TIMEOUT: Duration = Duration::from_secs(30);

#[test]
fn held_appends_delay_a_write_until_they_are_released() -> Result<(), Violation> {
    let mut simulation = Simulation::start(SimulationConfig::new(1))?;
    let client = simulation.attach_volume(0, 0, false)?;
    simulation.write_bytes(client, 0..4096)?;

    let rule = simulation.add_rule(RuleAction::Hold, |envelope| envelope.get_kind() == MessageKind::Append);
    let write = simulation.submit_write(client, 512..1024);
    simulation.run_for(Duration::from_millis(100))?;
    assert_eq!(simulation.get_result(write), None);
    // A heartbeat may have caused a retransmission to each backup.
    let destinations: BTreeSet<_> = simulation.get_held_messages(rule).iter().map(|held| held.destination).collect();
    assert_eq!(destinations.len(), 2);

    simulation.release_messages(rule);
    simulation.wait_for_success(TIMEOUT, write)?;
    assert_eq!(simulation.read_bytes(client, 512..1024)?, [write.get_write_id()]);
    simulation.finish().map(drop)
}

#[test]
fn destroying_every_holder_is_reported() -> Result<(), Violation> {
    let mut simulation = Simulation::start(SimulationConfig::new(2))?;
    let client = simulation.attach_volume(0, 0, false)?;
    simulation.write_bytes(client, 0..4096)?;
    for server in simulation.list_members(0) {
        simulation.crash_server(server, CrashKind::PowerLoss);
        simulation.wipe_disk(server);
    }
    assert!(matches!(simulation.finish(), Err(Violation::Timeout { .. })));
    Ok(())
}
