//! A server that is slow but alive loses its primary role, is reported, and is drained.

use std::time::Duration;

use anyhow::Result;
use tervol_harness::faults::{EventKind, FaultOptions};

use crate::scenario::*;

fn check_primary_moves(scenario: &Scenario, expected_cause: &str) -> Result<()> {
    scenario.wait_for_failover(&scenario.primary)?;
    wait_for_condition("the server's state names the cause", || {
        Ok(scenario.run_tervol(&["server", "show", &scenario.primary])?.contains(&format!("slow ({expected_cause}")))
    })
}

#[test]
fn drain_a_server_whose_disk_stays_slow() -> Result<()> {
    let scenario = Scenario::start(FaultOptions { has_faulty_disks: true, ..FaultOptions::default() })?;
    scenario.get_disk(&scenario.primary).slow_transfers(10 * MIB, Duration::from_millis(150));
    check_primary_moves(&scenario, "disk")?;
    assert!(scenario.get_counter(&scenario.primary, "hedged_read_wins")? > 0);
    let event = scenario.wait_for_event(0, EventKind::ServerSlow, &scenario.primary)?;
    assert!(event.detail.starts_with("cause=disk"), "event={event:?}");
    scenario.wait_for_replacement(&scenario.primary)?;
    let metrics = scenario.fetch_metrics(&scenario.find_controller_leader()?)?;
    assert!(
        metrics.contains(&format!("tervol_controller_slow_by_server{{server=\"{}\"}} 1", scenario.primary)),
        "{metrics}"
    );
    scenario.finish()
}

#[test]
fn move_the_primary_role_off_a_lossy_link() -> Result<()> {
    let scenario = Scenario::start(FaultOptions::default())?;
    scenario.wait_for_progress()?;
    scenario.get_network().drop_random_packets(scenario.get_node(&scenario.primary)?.ip, 5)?;
    check_primary_moves(&scenario, "packet_loss")?;
    scenario.heal_partitions()?;
    scenario.finish()
}
