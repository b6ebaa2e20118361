//! The gateway's graceful restart. `Scenario::finish` fails if the guest's connection was closed.

use std::fs;

use anyhow::Result;
use rustix::process::Signal;
use tervol_harness::faults::FaultOptions;
use tervol_nbd::client::{ClientError, NbdClient};

use crate::scenario::*;

const EIO: u32 = 5;

pub fn restart_gracefully(scenario: &Scenario) -> Result<()> {
    let count_restarts =
        || Ok::<_, anyhow::Error>(scenario.read_log(GATEWAY)?.matches("graceful restart completed").count());
    let restart_count = count_restarts()?;
    scenario.signal_node(GATEWAY, Signal::USR2)?;
    wait_for_condition("the gateway has restarted", || Ok(count_restarts()? > restart_count))
}

#[test]
fn keep_connections_and_attachments_without_controllers() -> Result<()> {
    let scenario = Scenario::start(FaultOptions::default())?;
    let attach_count = scenario.get_event_count("attached")?;
    let descriptor_count = scenario.measure_resources(GATEWAY)?.descriptor_count;
    let controllers = scenario.list_node_names("controller")?;
    controllers.iter().try_for_each(|controller| scenario.kill_node(controller))?;
    for _ in 0..10 {
        restart_gracefully(&scenario)?;
        scenario.wait_for_progress()?;
    }
    assert!(scenario.measure_resources(GATEWAY)?.descriptor_count < descriptor_count + 10, "descriptors leak");
    scenario.start_all_nodes()?;
    // The inherited listener still accepts.
    scenario.volume.read_back()?;
    assert_eq!(scenario.get_event_count("attached")?, attach_count);
    scenario.finish()
}

#[test]
fn change_shard_count_under_load_and_fail_over_on_every_shard() -> Result<()> {
    let scenario = Scenario::start(FaultOptions::default())?;
    let create_volume = |index| scenario.create_volume(&format!("volume-{index}"), MIB);
    let volumes = (0..4).map(create_volume).collect::<Result<Vec<_>>>()?;
    let load = tervol_harness::Load::start(&volumes, Default::default())?;
    for shard_count in [1, 16, 3] {
        load.wait_for_progress(20, TIMEOUT)?;
        scenario.set_config_value(GATEWAY, "shard_count", shard_count)?;
        restart_gracefully(&scenario)?;
        scenario.wait_for_log(GATEWAY, &format!("shard_count={shard_count}\n"))?;
    }
    let attach_count = scenario.get_event_count("attached")?;
    for volume in &volumes {
        let backup = scenario.find_server(&volume.name, tervol_harness::Role::Backup)?;
        scenario.run_tervol(&["volume", "set-primary", &volume.name, &backup])?;
        // A second connection must join the attachment, on whichever shard it is now.
        NbdClient::connect(&volume.uri)?.read_at(0, 512)?;
    }
    load.wait_for_progress(20, TIMEOUT)?;
    assert_eq!(scenario.get_event_count("attached")?, attach_count);
    load.stop().check_no_errors()?;
    volumes.iter().try_for_each(|volume| volume.read_back())?;
    scenario.finish()
}

#[test]
fn keep_serving_if_new_configuration_is_invalid() -> Result<()> {
    let scenario = Scenario::start(FaultOptions::default())?;
    let path = scenario.get_cluster_directory().join(format!("config/{GATEWAY}.toml"));
    let original = fs::read(&path)?;
    for (key, value, message) in
        [("socket_path", "other.sock", "must stay"), ("credentials", "missing.pem", "missing.pem")]
    {
        scenario.set_config_value(GATEWAY, key, value)?;
        scenario.signal_node(GATEWAY, Signal::USR2)?;
        scenario.wait_for_log(GATEWAY, message)?;
        scenario.wait_for_progress()?;
        fs::write(&path, &original)?;
    }
    restart_gracefully(&scenario)?;
    scenario.finish()
}

#[test]
fn keep_fenced_client_fenced_and_slow_client_connected() -> Result<()> {
    let scenario = Scenario::start(FaultOptions::default())?;
    let volume = scenario.create_volume("fenced", MIB)?;
    let mut client = NbdClient::connect(&volume.uri)?;
    scenario.run_tervol(&["volume", "detach", "fenced", "--force"])?;
    wait_for_condition("the client is fenced", || Ok(client.read_at(0, 512).is_err()))?;

    // This queue takes longer to drain than the gateway pauses its connections.
    let limited = [scenario.create_volume("limited", MIB)?];
    scenario.run_tervol(&["volume", "limits", "limited", "--max-iops", "100"])?;
    let options = tervol_harness::LoadOptions { requests_per_second: None, max_in_flight: 64, ..Default::default() };
    let load = tervol_harness::Load::start(&limited, options)?;
    load.wait_for_progress(200, TIMEOUT)?;

    restart_gracefully(&scenario)?;
    let result = client.write_at(0, &[1; 512]);
    assert!(matches!(result, Err(ClientError::RequestFailed { error_code: EIO })), "{result:?}");
    load.wait_for_progress(10, TIMEOUT)?;
    load.stop().check_no_errors()?;
    scenario.run_tervol(&["volume", "unfence", "fenced"])?;
    volume.read_back()?;
    scenario.finish()
}
