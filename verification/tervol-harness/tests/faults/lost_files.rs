//! Files or whole data directories are missing, truncated or duplicated when a server starts.

use std::fs;

use anyhow::Result;
use serde_json::Value;
use tervol_harness::faults::{EventKind, FaultOptions};
use tervol_harness::wait_until;

use crate::scenario::*;

fn start_scenario() -> Result<Scenario> {
    let cluster = FaultOptions { server_count: 3, ..FaultOptions::default() };
    Scenario::start(Setup { cluster, extra_bytes: MIB, ..Setup::default() })
}

/// Forces a recovery, and then starts all nodes.
pub fn recover_volume(scenario: &Scenario, options: &[&str]) -> Result<()> {
    let plan =
        wait_until(TIMEOUT, || scenario.run_tervol(&[&["volume", "recover", VOLUME, "--json"], options].concat()))?;
    let plan_id = serde_json::from_str::<Value>(&plan)?["plan_id"].to_string();
    scenario.run_tervol(&["volume", "recover", VOLUME, "--confirm", plan_id.trim_matches('"')])?;
    scenario.start_all_nodes()?;
    // The final comparison exports one replica from each server.
    scenario.run_tervol(&["volume", "discard-replicas", VOLUME]).map(drop)
}

#[test]
fn repair_every_version_of_deleted_data_files_in_one_scrub() -> Result<()> {
    let scenario = start_scenario()?;
    let backup = &scenario.backups[0];
    scenario.run_tervol(&["snapshot", "create", VOLUME, "first"])?;
    scenario.kill_node(backup)?;
    scenario.list_files(backup, ".data.")?.into_iter().try_for_each(fs::remove_file)?;
    scenario.start_node(backup)?;
    scenario.wait_for_counter(backup, "scrubbed_regions", scenario.volume.size_bytes / MIB / 2)?;
    wait_for_condition("the scrub has ended", || {
        let region_count = scenario.get_counter(backup, "scrubbed_regions")?;
        std::thread::sleep(OBSERVATION_DURATION);
        Ok(scenario.get_counter(backup, "scrubbed_regions")? == region_count)
    })?;
    scenario.wait_for_health()?;
    scenario.run_tervol(&["volume", "verify", VOLUME])?;
    scenario.finish()
}

/// The only remaining replica has a redirected write in its log, whose data is missing.
#[test]
fn recover_volume_and_snapshot_despite_missing_redirected_write() -> Result<()> {
    let mut scenario = start_scenario()?;
    let survivor = scenario.primary.clone();
    scenario.stop_load()?.check_no_errors()?;
    scenario.run_tervol(&["snapshot", "create", VOLUME, "first"])?;
    let mut client = scenario.volume.connect()?;
    client.read_at(0, 4096)?;
    scenario.backups.iter().try_for_each(|backup| scenario.pause_node(backup))?;
    let offset = scenario.volume.size_bytes;
    let writer = std::thread::spawn(move || client.write_at(offset, &generate_data(1, MIB)));
    let path = scenario.list_files(&survivor, ".data.0")?.remove(0);
    let chunk_index = wait_until(TIMEOUT, || {
        let index = fs::read(&path)?.chunks(MIB as usize).position(|chunk| chunk == generate_data(1, MIB));
        anyhow::Context::context(index, "the write has not reached the data file")
    })?;
    // Its WAL entry follows the chunk.
    std::thread::sleep(OBSERVATION_DURATION / 5);
    scenario.list_node_names("server")?.iter().try_for_each(|server| scenario.kill_node(server))?;
    let flags = rustix::fs::FallocateFlags::PUNCH_HOLE | rustix::fs::FallocateFlags::KEEP_SIZE;
    rustix::fs::fallocate(fs::File::options().write(true).open(path)?, flags, chunk_index as u64 * MIB, MIB)?;
    scenario.restart_node(GATEWAY)?;
    assert!(writer.join().unwrap().is_err());

    scenario.start_node(&survivor)?;
    scenario.wait_for_event(0, EventKind::VoteLost, &survivor)?;
    let statement = wait_until(TIMEOUT, || scenario.run_tervol(&["volume", "recover", VOLUME]))?;
    assert!(statement.contains("Any after LSN") && !statement.contains("ALL WRITES"), "{statement}");
    recover_volume(&scenario, &[])?;
    scenario.wait_for_health()?;
    assert!(scenario.run_tervol(&["snapshot", "list", VOLUME])?.contains("first"));
    scenario.run_tervol(&["volume", "unfence", VOLUME])?;
    scenario.start_load()?;
    scenario.finish()
}

/// The frame that the survivor loses holds only writes beyond the checked part.
#[test]
fn recover_volume_despite_damaged_index_logs_on_all_servers() -> Result<()> {
    let mut scenario = start_scenario()?;
    let survivor = scenario.primary.clone();
    let servers = scenario.list_node_names("server")?;
    scenario.stop_load()?.check_no_errors()?;
    let list_index_files = |server: &String| -> Result<Vec<_>> {
        let paths = scenario.list_files(server, ".index.")?;
        paths.into_iter().map(|path| Ok((path.metadata()?.len(), path))).collect()
    };
    let mut client = scenario.volume.connect()?;
    let mut checkpoint_files = Vec::new();
    // Small writes pass through the WAL, which forces checkpoints. The first four states may precede the end of the first
    // checkpoint, whose two frames describe the load.
    while checkpoint_files.len() < 7 {
        client.write_at(scenario.volume.size_bytes, &generate_data(1, 64 << 10))?;
        checkpoint_files.push(list_index_files(&survivor)?);
        checkpoint_files.dedup();
    }
    drop(client);
    servers.iter().try_for_each(|server| scenario.kill_node(server))?;
    let [(frame_offset, _)] = checkpoint_files[4][..] else { anyhow::bail!("the index was rewritten") };
    for server in &servers {
        scenario.flip_bits(server, ".index.", &[if *server == survivor { frame_offset } else { 0 }])?;
    }
    scenario.start_all_nodes()?;
    servers.iter().try_for_each(|server| scenario.wait_for_event(0, EventKind::VoteLost, server).map(drop))?;
    assert_eq!(scenario.read_log(&survivor)?.matches("damaged index log").count(), 1);
    scenario.check_refusal(&["volume", "recover", VOLUME], &format!("{survivor} has 33 MiB"))?;
    recover_volume(&scenario, &["--from", &survivor])?;
    scenario.wait_for_health()?;
    // The primary reports the usage, and only the survivor reads from quarantined files.
    scenario.run_tervol(&["volume", "set-primary", VOLUME, &survivor])?;
    scenario.wait_for(|status| status.used_bytes >= Some(30 * MIB))?;
    scenario.run_tervol(&["volume", "unfence", VOLUME])?;
    scenario.start_load()?;
    scenario.finish()
}

#[test]
fn report_and_repair_all_damaged_ranges_in_one_verification() -> Result<()> {
    let cluster = FaultOptions { server_count: 3, ..FaultOptions::default() };
    let scenario =
        Scenario::start(Setup { cluster, checked_bytes: 48 * MIB, loaded_bytes: Some(MIB), ..Setup::default() })?;
    let backup = &scenario.backups[0];
    scenario.run_tervol(&["volume", "verify", VOLUME])?;
    // The restart postpones the scrub, which would repair the blocks first.
    scenario.restart_node(backup)?;
    wait_until(TIMEOUT, || scenario.run_tervol(&["volume", "verify", VOLUME]))?;
    scenario.wait_for_health()?;
    let offsets: Vec<_> = (5..24).map(|index| 2 * index * MIB).collect();
    scenario.flip_bits(backup, ".data.0", &offsets)?;
    let output = scenario.create_tervol_command().args(["volume", "verify", VOLUME, "--json"]).output()?;
    let result: Value = serde_json::from_slice(&output.stdout)?;
    let get_length =
        |range: &Value| Some(range["byte_range"]["end"].as_u64()? - range["byte_range"]["start"].as_u64()?);
    let different_bytes: Option<u64> = result["differences"].as_array().into_iter().flatten().map(get_length).sum();
    assert_eq!(different_bytes, Some(19 * MIB), "{result}");
    scenario.wait_for_counter(backup, "repairs", 19)?;
    scenario.finish()
}

#[test]
fn accept_intact_disks_after_start_with_wrong_directories() -> Result<()> {
    let scenario = start_scenario()?;
    let servers = scenario.list_node_names("server")?;
    let restart_servers = |parent_directory: &str| {
        servers.iter().try_for_each(|server| scenario.kill_node(server))?;
        servers.iter().try_for_each(|server| {
            scenario.set_config_value(server, "data_directory", format!("../{parent_directory}/{server}"))?;
            scenario.start_node(server)
        })
    };
    restart_servers("mistyped")?;
    servers.iter().try_for_each(|server| scenario.wait_for_event(0, EventKind::VoteLost, server).map(drop))?;
    scenario.check_refusal(&["volume", "recover", VOLUME], "runs without the disk that holds its replica")?;
    restart_servers("data")?;
    scenario.finish()
}

#[test]
fn refuse_second_server_on_copied_directory() -> Result<()> {
    let scenario = start_scenario()?;
    let server = &scenario.backups[0];
    scenario.kill_node(server)?;
    scenario.save_node_data(server)?;
    let mark = scenario.mark_events()?;
    scenario.start_node(server)?;
    scenario.wait_for_event(mark, EventKind::ServerRegistered, server)?;
    scenario.wait_for_health()?;
    let ip = scenario.get_node(server)?.ip;
    // With the original's advertised address, the copy's first start looks like a restart from an old disk.
    for (advertised_port, expected_registration_count) in [(7110, 0), (7100, 2), (7100, 0)] {
        let mark = scenario.mark_events()?;
        let mut command = scenario.create_tervol_command();
        command
            .args(["server", "--config"])
            .arg(scenario.get_cluster_directory().join(format!("config/{server}.toml")));
        command.env("TERVOL_SERVER_DATA_DIRECTORY", scenario.get_scratch_directory().join(format!("saved-{server}")));
        for (key, port) in [("LISTEN", 7110), ("METRICS", 7112), ("ADVERTISED", advertised_port)] {
            command.env(format!("TERVOL_SERVER_{key}_ADDRESS"), format!("{ip}:{port}"));
        }
        let log = fs::File::create(scenario.get_cluster_directory().join("logs/copy.log"))?;
        let mut copy = command.stderr(log).spawn()?;
        wait_for_condition("the copy exits", || Ok(copy.try_wait()?.is_some()))?;
        let log = fs::read_to_string(scenario.get_cluster_directory().join("logs/copy.log"))?;
        assert!(log.contains("already runs from a copy of this data directory"), "{log}");
        assert_eq!(scenario.find_events(mark, EventKind::ServerRegistered, None)?.len(), expected_registration_count);
    }
    scenario.finish()
}
