//! The shard count of a server changes, or the files of one shard are lost.

use anyhow::Result;
use tervol_harness::faults::{EventKind, FaultOptions};

use crate::scenario::*;

#[test]
fn keep_every_replica_when_the_shard_count_changes() -> Result<()> {
    let scenario = Scenario::start(FaultOptions { server_count: 3, ..FaultOptions::default() })?;
    let mut volumes = Vec::new();
    // At first, `VOLUME` is in the second of two shards. A new volume goes to the last of the emptiest ones.
    for (shard_count, expected_count) in [(1, 2), (3, 3), (1, 3)] {
        for server in scenario.list_node_names("server")? {
            scenario.set_config_value(&server, "shard_count", shard_count)?;
            scenario.restart_node(&server)?;
            scenario.wait_for_counter(&server, "replicas", 1 + volumes.len() as u64)?;
            assert_eq!(scenario.get_counter(&server, "shards")?, expected_count);
        }
        let volume = scenario.create_volume(&format!("volume-{}", volumes.len()), 2 * MIB)?;
        volume.fill()?;
        scenario.wait_until_healthy(&volume.name, TIMEOUT)?;
        scenario.run_tervol(&["volume", "verify", &volume.name])?;
        volumes.push(volume);
    }
    for prefix in ["shard-1.replica.", "shard-2.replica."] {
        assert!(!scenario.list_files(&scenario.primary, prefix)?.is_empty(), "prefix={prefix}");
    }
    volumes.iter().try_for_each(|volume| volume.read_back())?;
    assert!(scenario.find_events(0, EventKind::VoteLost, None)?.is_empty());
    scenario.finish()
}

#[test]
fn rebuild_the_replicas_of_a_deleted_shard() -> Result<()> {
    let scenario = Scenario::start(FaultOptions { server_count: 3, ..FaultOptions::default() })?;
    let (server, mark) = (&scenario.primary, scenario.mark_events()?);
    scenario.kill_node(server)?;
    scenario.list_files(server, "shard-1.")?.into_iter().try_for_each(std::fs::remove_file)?;
    scenario.set_config_value(server, "shard_count", 1)?;
    scenario.start_node(server)?;
    let registration = scenario.wait_for_event(mark, EventKind::ServerRegistered, server)?;
    assert!(registration.detail.contains("older than recorded"), "{registration:?}");
    scenario.wait_for_event(mark, EventKind::Promotion, server)?;
    assert!(scenario.list_files(server, "shard-1.")?.is_empty());
    scenario.wait_for_health()?;
    scenario.set_primary(server)?;
    scenario.finish()
}

#[test]
fn name_the_shard_that_cannot_be_opened() -> Result<()> {
    const EXPECTED: &str = r#"shard=1 with file_prefix="shard-1.""#;
    let scenario = Scenario::start(FaultOptions { server_count: 3, ..FaultOptions::default() })?;
    let server = &scenario.primary;
    let mark = scenario.mark_events()?;
    scenario.kill_node(server)?;
    scenario.list_files(server, "shard-1.wal")?.into_iter().try_for_each(std::fs::remove_file)?;
    let data_directory = scenario.get_node(server)?.data_directory.display().to_string();
    let output = scenario.get_scratch_directory().join("image.raw").display().to_string();
    let export = ["replica", "export", "--volume", VOLUME, "--data-directory", &data_directory, "--output", &output];
    scenario.check_refusal(&export, &format!("without --salvage: cannot open {EXPECTED}"))?;
    scenario.check_refusal(&[&export[..], &["--salvage"]].concat(), EXPECTED)?;
    // The start command may return before the server exits.
    let _ = scenario.start_node(server);
    scenario.wait_for_log(server, EXPECTED)?;

    scenario.list_files(server, "shard-1.")?.into_iter().try_for_each(std::fs::remove_file)?;
    scenario.start_node(server)?;
    scenario.wait_for_event(mark, EventKind::Promotion, server)?;
    scenario.wait_for_health()?;
    scenario.finish()
}
