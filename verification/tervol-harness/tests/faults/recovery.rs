//! Forced recovery after two replicas are lost.

use std::fs;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tervol_harness::faults::FaultOptions;
use tervol_harness::wait_until;

use crate::scenario::*;

/// Returns the plan's ID and its content, once the controller has noticed that the lost servers are offline.
fn plan_recovery(scenario: &Scenario) -> Result<(String, Value)> {
    let text = wait_until(TIMEOUT, || scenario.run_tervol(&["volume", "recover", VOLUME, "--json"]))?;
    let mut status: Value = serde_json::from_str(&text)?;
    Ok((status["plan_id"].to_string(), status["outcome"].take()))
}

/// `recovery resume` must fail with `expected_cause`, and force no recovery.
fn check_resumption_refused(scenario: &Scenario, expected_cause: &str) -> Result<()> {
    plan_recovery(scenario)?;
    let output = scenario.confirm_resumption(&[])?;
    let expected_line = format!("{VOLUME} stays unavailable: {expected_cause}");
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stdout).contains(&expected_line), "{output:?}");
    assert!(scenario.get_status()?.retained_replicas.is_empty());
    Ok(())
}

/// Changes every copy of `block` in the replica files of a stopped server.
fn corrupt_stored_block(scenario: &Scenario, server: &str, block: &[u8]) -> Result<()> {
    let mut copy_count = 0;
    for path in scenario.list_files(server, "replica.")? {
        for (index, _) in fs::read(&path)?.chunks(block.len()).enumerate().filter(|(_, stored)| *stored == block) {
            fs::File::options().write(true).open(&path)?.write_all_at(&[!block[0]], (index * block.len()) as u64)?;
            copy_count += 1;
        }
    }
    ensure!(copy_count > 0, "server={server} has not written the block to a replica file");
    Ok(())
}

fn start_with_servers(server_count: usize) -> Result<Scenario> {
    start_with_options(FaultOptions { server_count, ..FaultOptions::default() })
}

fn start_with_options(options: FaultOptions) -> Result<Scenario> {
    let cluster = FaultOptions { replacement_delay: Duration::from_secs(600), ..options };
    Scenario::start(Setup { cluster, extra_bytes: MIB, ..Setup::default() })
}

#[test]
fn recover_from_evicted_replica_and_retain_returning_ones() -> Result<()> {
    // Three servers, so that the lost ones must take part again.
    let mut scenario = start_with_options(FaultOptions { server_count: 3, ..FaultOptions::default() })?;
    let (survivor, lost_servers) =
        (scenario.backups[0].clone(), [scenario.primary.clone(), scenario.backups[1].clone()]);
    scenario.check_refusal(&["volume", "recover", VOLUME], "in-sync replicas are online")?;
    scenario.stop_load()?.check_no_errors()?;
    let extra_offset = scenario.volume.size_bytes;
    scenario.write_extent(extra_offset, generate_data(1, MIB))?;
    // All members have answered a later record, so they hold every write.
    scenario.run_tervol(&["volume", "verify", VOLUME])?;
    scenario.evict_server(&survivor)?;

    // The lost history has higher stamps for these blocks than the recovered one will have.
    let mut old_client = scenario.volume.connect()?;
    for index in 0..3000 {
        old_client.write_at(extra_offset + index % 256 * 4096, &[0xee; 4096])?;
    }
    scenario.run_tervol(&["volume", "resize", VOLUME, "--size", "64MiB"])?;
    scenario.pause_node(&lost_servers[0])?;
    scenario.kill_node(&lost_servers[1])?;
    scenario.start_node(&survivor)?;
    let (plan_id, plan) = plan_recovery(&scenario)?;
    assert_eq!((&plan["server"], &plan["write_loss"]["kind"]), (&json!(survivor), &json!("since_departure")));
    assert!(plan["write_loss"]["unix_milliseconds"].is_u64() && plan["is_attached"] == true, "{plan}");
    let statement = scenario.run_tervol(&["volume", "recover", VOLUME])?;
    eprintln!("{statement}");
    assert!(statement.contains("ALL WRITES ARE LOST") && lost_servers.iter().all(|lost| statement.contains(lost)));
    scenario.check_refusal(&["volume", "recover", VOLUME, "--confirm", &plan_id], "make a new plan")?;
    check_resumption_refused(&scenario, &format!("its replica on {survivor} was not in sync"))?;
    assert_eq!(scenario.get_status()?.replicas.len(), 3);

    // The gateway's suspicion may start an election after a plan, which outdates it.
    wait_until(TIMEOUT, || {
        scenario.run_tervol(&["volume", "recover", VOLUME, "--confirm", &plan_recovery(&scenario)?.0])
    })?;
    assert!(old_client.read_at(extra_offset, 4096).is_err(), "the old attachment is not fenced");
    scenario.resume_node(&lost_servers[0])?;
    scenario.start_node(&lost_servers[1])?;
    scenario.run_tervol(&["volume", "unfence", VOLUME])?;
    scenario.start_load()?;
    scenario.write_extent(63 * MIB, generate_data(2, MIB))?;
    scenario.wait_for_health()?;
    scenario.set_primary(&lost_servers[0])?;
    export_and_discard_retained_replica(&scenario, &lost_servers[1], extra_offset)?;
    scenario.finish()
}

/// The replica that `server` retains must have the lost write at `offset`.
fn export_and_discard_retained_replica(scenario: &Scenario, server: &str, offset: u64) -> Result<()> {
    let status: Value = serde_json::from_str(&scenario.run_tervol(&["volume", "show", VOLUME, "--json"])?)?;
    let mut replicas = status["retained_replicas"].as_array().into_iter().flatten();
    let replica = replicas.find(|replica| replica["server"] == server).expect("the server retains its replica");
    let replica_id = replica["replica_id"].to_string();
    let image_path = scenario.get_scratch_directory().join("retained.raw");
    scenario.kill_node(server)?;
    let mut command = scenario.create_tervol_command();
    command.args(["replica", "export", "--volume", VOLUME, "--replica-id", &replica_id, "--data-directory"]);
    let output = command.arg(scenario.get_node(server)?.data_directory).arg("--output").arg(&image_path).output()?;
    ensure!(output.status.success(), "output={output:?}");
    let mut block = [0; 4096];
    fs::File::open(image_path)?.read_exact_at(&mut block, offset)?;
    assert!(block == [0xee; 4096], "the retained replica lacks the lost write");

    scenario.start_node(server)?;
    scenario.wait_for_health()?;
    let has_files =
        || Ok::<_, anyhow::Error>(!scenario.list_files(server, &format!("replica.{replica_id}."))?.is_empty());
    assert!(has_files()?);
    scenario.run_tervol(&["volume", "discard-replicas", VOLUME])?;
    wait_for_condition("the retained replica is deleted", || Ok(!has_files()?))
}

#[test]
fn name_and_discard_damaged_blocks_of_survivor() -> Result<()> {
    // Without a spare server, `recovery resume` would not inspect the survivor.
    let mut scenario = start_with_servers(4)?;
    let (survivor, lost_servers) =
        (scenario.backups[0].clone(), [scenario.primary.clone(), scenario.backups[1].clone()]);
    let (extra_offset, mut expected) = (scenario.volume.size_bytes, generate_data(1, MIB));
    scenario.write_extent(extra_offset, expected.clone())?;
    scenario.stop_load()?.check_no_errors()?;
    // Each fill wraps the WAL, so that no replay rewrites the blocks.
    (0..2).try_for_each(|_| scenario.volume.fill())?;
    scenario.run_tervol(&["volume", "verify", VOLUME])?;
    scenario.kill_all_nodes()?;
    for index in [3, 200] {
        let block = &mut expected[index * 4096..][..4096];
        corrupt_stored_block(&scenario, &survivor, block)?;
        block.fill(0);
    }
    for node in scenario.list_nodes()?.into_iter().filter(|node| !lost_servers.contains(&node.name)) {
        scenario.start_node(&node.name)?;
    }
    crate::power_loss::resume_without_servers(&scenario, &[&lost_servers[0], &lost_servers[1]])?;
    check_resumption_refused(&scenario, &format!("its replica on {survivor} has damage"))?;

    wait_until(TIMEOUT, || {
        let (plan_id, plan) = plan_recovery(&scenario)?;
        let ranges = [3, 200]
            .map(|index| json!({"start": extra_offset + index * 4096, "end": extra_offset + (index + 1) * 4096}));
        // The other servers could have saved any number of writes while the controllers were down.
        let write_loss = json!({"kind": "since_departure", "unix_milliseconds": null});
        assert_eq!((&plan["damaged_byte_ranges"], &plan["write_loss"]), (&json!(ranges), &write_loss));
        scenario.run_tervol(&["volume", "recover", VOLUME, "--confirm", &plan_id])
    })?;
    for server in &lost_servers {
        scenario.wipe_node(server)?;
        scenario.start_node(server)?;
    }
    scenario.expect_extent(extra_offset, expected);
    scenario.start_load()?;
    scenario.finish()
}
