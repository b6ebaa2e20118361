//! The server modes of a whole host or rack.

use anyhow::Result;
use serde_json::Value;
use tervol_harness::faults::FaultOptions;

use super::get_server_details;
use crate::scenario::*;

const GROUP: [&str; 2] = ["server-5", "server-6"];

/// Returns a loaded cluster in which `GROUP` is the host `shared-host`, and the rack `shared-rack`.
fn start_scenario() -> Result<Scenario> {
    let scenario = Scenario::start(FaultOptions { server_count: 6, ..FaultOptions::default() })?;
    for server in GROUP {
        scenario.run_tervol(&["server", "drain", server])?;
        scenario.set_config_value(server, "host", "shared-host")?;
        scenario.set_config_value(server, "rack", "shared-rack")?;
        scenario.restart_node(server)?;
        wait_for_condition("the server has its new host", || {
            let details = get_server_details(&scenario, server)?;
            Ok(details["host"] == "shared-host" && details["is_online"] == true)
        })?;
    }
    scenario.run_tervol(&["server", "activate", "--host", "shared-host"])?;
    for index in 0..8 {
        scenario.create_volume(&format!("extra-{index}"), 8 * MIB)?;
    }
    Ok(scenario)
}

fn list_group_values(scenario: &Scenario, key: &str) -> Result<Vec<Value>> {
    GROUP.iter().map(|server| Ok(get_server_details(scenario, server)?[key].clone())).collect()
}

#[test]
fn take_host_through_maintenance_drain_and_removal() -> Result<()> {
    let mut scenario = start_scenario()?;
    scenario.check_refusal(&["server", "drain", "--rack", "unknown"], "no server has")?;
    scenario.check_refusal(&["server", "remove", "--host", "shared-host"], "no server was removed")?;
    assert_eq!(list_group_values(&scenario, "mode")?, ["active"; 2]);

    let output = scenario.run_tervol(&["server", "maintenance", "--rack", "shared-rack"])?;
    assert_eq!(output.trim(), "server-5 is safe to stop\nserver-6 is safe to stop");
    assert_eq!(list_group_values(&scenario, "primary_count")?, [0; 2]);
    let status = scenario.run_tervol(&["status"])?;
    assert!(status.contains("(server_count=2): server-5, server-6"), "status={status}");
    scenario.run_tervol(&["server", "activate", "--rack", "shared-rack"])?;
    assert!(!scenario.run_tervol(&["status"])?.contains("In maintenance"));

    scenario.run_tervol(&["server", "drain", GROUP[0]])?;
    scenario.run_tervol(&["server", "cordon", "--host", "shared-host"])?;
    assert_eq!(list_group_values(&scenario, "mode")?, ["draining", "cordoned"]);
    scenario.run_tervol(&["server", "drain", "--host", "shared-host"])?;
    assert_eq!(list_group_values(&scenario, "replica_count")?, [0; 2]);
    scenario.run_tervol(&["server", "remove", "--host", "shared-host"])?;
    assert_eq!(list_group_values(&scenario, "mode")?, ["removed"; 2]);

    scenario.stop_load()?.check_no_errors()?;
    scenario.volume.read_back().map(drop)
}
