//! Reservations, forced takeovers and handoffs between two gateways.

use std::thread;
use std::time::Instant;

use anyhow::{Result, ensure};
use tervol_harness::CheckedVolume;
use tervol_harness::faults::{FaultCluster, FaultOptions};
use tervol_nbd::client::{ClientError, NbdClient};
use tervol_protocol::DEFAULT_FAILURE_TIMEOUT;

use crate::scenario::*;

const EIO: u32 = 5;
const SECOND_GATEWAY: &str = "gateway-2";

/// Returns the scenario, and its volume as reached through the second gateway.
fn start_scenario() -> Result<(Scenario, CheckedVolume)> {
    let scenario = Scenario::start(FaultOptions { gateway_count: 2, ..FaultOptions::default() })?;
    let mut second_volume = scenario.volume.clone();
    second_volume.uri = scenario.run_tervol(&["volume", "uri", VOLUME, "--gateway", SECOND_GATEWAY])?.trim().to_owned();
    Ok((scenario, second_volume))
}

#[track_caller]
fn assert_refused(volume: &CheckedVolume) {
    let result = NbdClient::connect(&volume.uri).map(drop);
    assert!(matches!(result, Err(ClientError::ExportRefused { .. })), "{result:?}");
}

/// No checked write has these bytes, so the final read-back would expose them.
#[track_caller]
fn assert_fenced(client: &mut NbdClient) {
    let result = client.write_at(0, &[0xee; 4096]);
    assert!(matches!(result, Err(ClientError::RequestFailed { error_code: EIO })), "{result:?}");
}

#[test]
fn reserve_volume_and_take_it_by_force() -> Result<()> {
    let (mut scenario, second_volume) = start_scenario()?;
    scenario.check_refusal(&["volume", "attach", VOLUME, "--gateway", SECOND_GATEWAY], "another gateway")?;
    scenario.check_refusal(&["volume", "detach", VOLUME], "disconnect its clients")?;
    scenario.check_refusal(&["volume", "delete", VOLUME], "is attached")?;
    scenario.run_tervol(&["volume", "attach", VOLUME, "--gateway", GATEWAY, "--allow-plain-name"])?;
    scenario.wait_for_progress()?;
    scenario.stop_load()?.check_no_errors()?;
    wait_for_condition("the gateway has detached", || Ok(scenario.show_volume(VOLUME)?["attachment"].is_null()))?;
    assert_refused(&second_volume);
    scenario.check_refusal(&["volume", "delete", VOLUME], "is attached")?;

    let (first_volume, mut first_client) = (scenario.volume.clone(), scenario.volume.connect()?);
    scenario.pause_node(GATEWAY)?;
    scenario.run_tervol(&["volume", "attach", VOLUME, "--gateway", SECOND_GATEWAY, "--force", "--allow-plain-name"])?;
    scenario.volume = second_volume;
    scenario.start_load()?;
    scenario.resume_node(GATEWAY)?;
    assert_fenced(&mut first_client);
    scenario.stop_load()?.check_no_errors()?;
    assert_refused(&first_volume);

    tervol_harness::wait_until(TIMEOUT, || scenario.run_tervol(&["volume", "detach", VOLUME]))?;
    assert_refused(&first_volume);
    scenario.run_tervol(&["volume", "unfence", VOLUME])?;
    scenario.volume = first_volume;
    scenario.start_load()?;
    scenario.finish()
}

/// Only a report that the gateway has prepared after the request shows that the guest has not been killed. That takes half of the
/// failure timeout, and the commit of a release may take the other half.
#[test]
fn wait_for_release_before_refusing_end_of_multi_writer() -> Result<()> {
    let _permit = ClusterPermit::acquire();
    let cluster = FaultCluster::start(&FaultOptions { gateway_count: 2, ..FaultOptions::default() })?;
    let volume = cluster.create_volume(VOLUME, MIB)?;
    cluster.run_tervol(&["snapshot", "create-group", "cut", VOLUME])?;
    cluster.run_tervol(&["volume", "multi-writer", VOLUME, "on"])?;
    let mut guest = volume.connect()?;
    guest.write_at(0, &[1; 4096])?;
    let check_refusal = |line: &str, expected_text| {
        let start_time = Instant::now();
        cluster.check_refusal(&Vec::from_iter(line.split(' ')), expected_text)?;
        ensure!(start_time.elapsed() >= DEFAULT_FAILURE_TIMEOUT, "command={line:?} is refused without a wait");
        Ok(())
    };
    let refusals = [
        ("volume multi-writer db off", "disconnect its clients"),
        ("snapshot rollback-group cut", "is attached"),
        ("volume attach db --gateway gateway-2", "another gateway"),
        ("volume attach db --gateway gateway-1", "disconnect its clients"),
        ("grant remove gateway-1 *", "--force"),
        ("credentials revoke gateway-1 --role gateway", "--force"),
    ];
    thread::scope(|scope| {
        let checks = refusals.map(|(line, expected_text)| scope.spawn(move || check_refusal(line, expected_text)));
        checks.into_iter().try_for_each(|check| check.join().expect("the thread does not panic"))
    })?;
    guest.write_at(0, &[2; 4096])?;
    cluster.close()
}

#[test]
fn hand_off_after_cancelled_attempt_and_failover() -> Result<()> {
    let (mut scenario, second_volume) = start_scenario()?;
    let start_handoff = ["volume", "handoff", VOLUME, "--to", SECOND_GATEWAY];
    scenario.run_tervol(&start_handoff)?;
    let mut abandoned_client = second_volume.connect()?;
    second_volume.read_back()?;
    scenario.run_tervol(&["volume", "handoff", VOLUME, "--cancel"])?;
    assert_fenced(&mut abandoned_client);
    assert_refused(&second_volume);
    scenario.wait_for_progress()?;

    // Each read of the destination is checked against the writes that the source has had acknowledged.
    scenario.run_tervol(&start_handoff)?;
    let destination_client = second_volume.connect()?;
    scenario.kill_node(&scenario.primary)?;
    second_volume.read_back()?;
    scenario.wait_for_progress()?;
    // The source's last disconnection would complete the handoff.
    let _interrupted_client = scenario.volume.connect()?;
    scenario.stop_load()?.check_no_errors()?;
    scenario.restart_node(GATEWAY)?;
    let mut source_client = tervol_harness::wait_until(TIMEOUT, || scenario.volume.connect())?;
    scenario.volume.fill()?;
    second_volume.read_back()?;

    let first_volume = std::mem::replace(&mut scenario.volume, second_volume);
    scenario.start_load()?;
    assert_fenced(&mut source_client);
    assert_refused(&first_volume);
    scenario.check_refusal(&["volume", "handoff", VOLUME, "--cancel"], "may already have taken over")?;
    assert_eq!(scenario.get_counter(SECOND_GATEWAY, "takeovers")?, 1);
    drop(destination_client);
    scenario.finish()
}

#[test]
fn protect_migrated_guest_that_has_only_read() -> Result<()> {
    let (mut scenario, second_volume) = start_scenario()?;
    scenario.run_tervol(&["volume", "handoff", VOLUME, "--to", SECOND_GATEWAY])?;
    let mut locked_volume = second_volume.clone();
    locked_volume.uri = second_volume.uri.replacen('?', "+5?", 1);
    assert_refused(&locked_volume);
    let mut destination_client = second_volume.connect()?;
    scenario.stop_load()?.check_no_errors()?;
    wait_for_condition("the destination has taken over", || {
        Ok(scenario.get_counter(SECOND_GATEWAY, "takeovers")? == 1)
    })?;
    assert_refused(&scenario.volume);
    destination_client.read_at(0, 4096)?;
    scenario.volume = second_volume;
    scenario.start_load()?;
    drop(destination_client);
    scenario.finish()
}

#[test]
fn read_from_promoted_standby_without_controllers() -> Result<()> {
    let (mut scenario, second_volume) = start_scenario()?;
    scenario.run_tervol(&["volume", "handoff", VOLUME, "--to", SECOND_GATEWAY])?;
    let mut client = second_volume.connect()?;
    client.read_at(0, 4096)?;
    scenario.partition_nodes(&[SECOND_GATEWAY], &scenario.list_node_names("controller")?)?;
    scenario.stop_load()?.check_no_errors()?;
    wait_for_condition("the controllers have promoted the standby", || {
        Ok(scenario.show_volume(VOLUME)?["attachment"]["gateway"] == SECOND_GATEWAY)
    })?;
    // The primary serves the standby until the new config has reached it.
    wait_for_condition("the destination has taken over", || {
        client.read_at(0, 4096)?;
        Ok(scenario.get_counter(SECOND_GATEWAY, "takeovers")? == 1)
    })?;
    scenario.heal_partitions()?;
    scenario.volume = second_volume;
    scenario.start_load()?;
    drop(client);
    scenario.finish()
}
