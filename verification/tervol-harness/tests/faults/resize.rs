//! A volume grows under load: healthy, during a rebuild, with a replica down, and across a failover.

use std::fs;
use std::thread;

use anyhow::Result;
use tervol_harness::faults::FaultOptions;
use tervol_harness::process::ChildGuard;
use tervol_nbd::client::ClientError;
use tervol_protocol::{ControlRequest, Message};

use crate::scenario::*;

const ENOSPC: u32 = 28;

/// Checks that a new connection has `size_bytes`, and that the last block can be written at once.
fn use_new_space(scenario: &mut Scenario, size_bytes: u64) -> Result<()> {
    wait_for_condition("the gateway has the new size", || {
        Ok(scenario.volume.connect()?.get_size_bytes() == size_bytes)
    })?;
    assert_eq!(scenario.volume.connect()?.read_at(size_bytes - 4096, 4096)?, [0; 4096]);
    scenario.write_extent(size_bytes - 5000, generate_data(size_bytes, 5000))
}

fn resize_volume(scenario: &Scenario, size_bytes: u64) -> Result<()> {
    scenario.run_tervol(&["volume", "resize", VOLUME, "--size", &size_bytes.to_string()]).map(drop)
}

#[test]
fn resize_with_replica_down_and_during_rebuild() -> Result<()> {
    let mut scenario = Scenario::start(FaultOptions { server_count: 3, ..FaultOptions::default() })?;
    let (backup, mut old_client) = (scenario.backups[1].clone(), scenario.volume.connect()?);
    scenario.kill_node(&backup)?;
    resize_volume(&scenario, 64 * MIB)?;
    use_new_space(&mut scenario, 64 * MIB)?;
    assert!(old_client.read_at(64 * MIB - 5000, 5000)? == generate_data(64 * MIB, 5000));
    let refusal = old_client.write_at(64 * MIB, &[1; 512]);
    assert!(matches!(refusal, Err(ClientError::RequestFailed { error_code: ENOSPC })), "{refusal:?}");
    scenario.check_refusal(&["volume", "resize", VOLUME, "--size", "32MiB"], "can only grow")?;
    scenario.check_refusal(&["volume", "resize", VOLUME, "--size", "17TiB"], "at most 16 TiB")?;
    scenario.start_node(&backup)?;
    scenario.wait_for_health()?;

    scenario.limit_rebuild_rate(Some(STALLED_REBUILD_RATE))?;
    scenario.kill_node(&backup)?;
    scenario.wipe_node(&backup)?;
    scenario.start_node(&backup)?;
    scenario.wait_for_rebuild()?;
    resize_volume(&scenario, 100 << 30)?;
    use_new_space(&mut scenario, 100 << 30)?;
    scenario.limit_rebuild_rate(None)?;
    scenario.wait_for_health()?;
    scenario.set_primary(&backup)?;
    scenario.finish()
}

/// The controllers may have committed the size that the primary has reported, but they cannot have shown it.
#[test]
fn connect_after_controllers_fail_during_commit_of_resize() -> Result<()> {
    let scenario = Scenario::start(FaultOptions { has_proxy: true, ..FaultOptions::default() })?;
    let rule = scenario.get_proxy().drop_messages(|envelope| {
        let Message::ControlRequest(request) = &envelope.message else { return false };
        matches!(**request, ControlRequest::SizeSaved { .. })
    });
    let _resize =
        ChildGuard::spawn(scenario.create_tervol_command().args(["volume", "resize", VOLUME, "--size=48MiB"]))?;
    wait_for_condition("the primary has reported the size", || Ok(!rule.list_matches().is_empty()))?;
    let controllers = scenario.list_node_names("controller")?;
    controllers.iter().try_for_each(|name| scenario.kill_node(name))?;
    assert_eq!(scenario.volume.connect()?.get_size_bytes(), 32 * MIB);
    drop(rule);
    controllers.iter().try_for_each(|name| scenario.start_node(name))?;
    scenario.finish()
}

#[test]
fn finish_resize_after_failover() -> Result<()> {
    let mut scenario = Scenario::start(FaultOptions { has_proxy: true, ..FaultOptions::default() })?;
    let old_primary = scenario.primary.clone();
    let rule = scenario.get_proxy().drop_messages(move |envelope| {
        let Message::ControlRequest(request) = &envelope.message else { return false };
        envelope.source == old_primary && matches!(**request, ControlRequest::SizeSaved { .. })
    });
    let mut command = scenario.create_tervol_command();
    command.args(["volume", "resize", VOLUME, "--size", "48MiB"]);
    let resize = thread::spawn(move || command.output());
    wait_for_condition("the primary has saved the size", || Ok(!rule.list_matches().is_empty()))?;
    assert_eq!(scenario.volume.connect()?.get_size_bytes(), 32 * MIB);
    scenario.kill_node(&scenario.primary)?;
    let output = resize.join().expect("the thread does not panic")?;
    assert!(output.status.success(), "{output:?}");
    use_new_space(&mut scenario, 48 * MIB)?;

    // A replica knows its size without the controllers.
    let (server, image) = (scenario.get_primary()?, scenario.get_scratch_directory().join("resized.raw"));
    scenario.wait_for_replacement(&scenario.primary)?;
    scenario.kill_node(&server)?;
    let data_directory = scenario.get_node(&server)?.data_directory.display().to_string();
    let arguments = ["--volume", VOLUME, "--data-directory", &data_directory, "--output", &image.display().to_string()];
    scenario.run_tervol(&[&["replica", "export"], &arguments[..]].concat())?;
    assert_eq!(fs::metadata(image)?.len(), 48 * MIB);
    scenario.start_node(&server)?;
    scenario.finish()
}
