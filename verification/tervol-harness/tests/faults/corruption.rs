//! Bit flips and unreadable blocks are detected and repaired from a peer, and never returned or copied.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use tervol_harness::faults::{DiskFault, EventKind, FaultOptions};
use tervol_harness::volume::{BLOCK_SIZE, Operation, Request};
use tervol_harness::wait_until;
use tervol_nbd::client::ClientError;

use crate::scenario::*;

const EIO: u32 = 5;
const SCRUB_BYTES_PER_SECOND: f64 = (8 * MIB) as f64;
/// In three regions that the load does not touch. The fill has written them straight to the data files.
const DAMAGED_OFFSETS: [u64; 3] = [9 * MIB + 100, 12 * MIB + 5000, 14 * MIB + 4095];

fn start_scenario(cluster: FaultOptions) -> Result<Scenario> {
    Scenario::start(Setup { cluster, checked_bytes: 40 * MIB, loaded_bytes: Some(8 * MIB), ..Setup::default() })
}

/// A block of the volume in a data file of one server.
struct StoredBlock {
    file_name: String,
    path: PathBuf,
    offset: u64,
    data: Vec<u8>,
}

/// Finds the blocks at `DAMAGED_OFFSETS` by their content, which the volume must be able to read.
fn find_stored_blocks(scenario: &Scenario, server: &str) -> Result<Vec<StoredBlock>> {
    // The fill was acknowledged by two replicas, so the third may still be writing it.
    tervol_harness::wait_until(TIMEOUT, || search_data_files(scenario, server))
}

fn search_data_files(scenario: &Scenario, server: &str) -> Result<Vec<StoredBlock>> {
    let paths = scenario.list_files(server, ".data.")?;
    let contents = paths.iter().map(fs::read).collect::<Result<Vec<_>, _>>()?;
    let find_block = |volume_offset: u64| {
        let data = scenario.volume.connect()?.read_at(volume_offset - volume_offset % BLOCK_SIZE, BLOCK_SIZE as u32)?;
        let mut copies = paths.iter().zip(&contents).flat_map(|(path, content)| {
            let pages = (0..).step_by(BLOCK_SIZE as usize).zip(content.chunks(BLOCK_SIZE as usize));
            pages.filter(|(_, page)| *page == &data[..]).map(move |(offset, _)| (path.clone(), offset))
        });
        let (Some((path, offset)), None) = (copies.next(), copies.next()) else {
            bail!("server={server} does not have exactly one copy of volume_offset={volume_offset}")
        };
        let file_name = path.file_name().unwrap().to_string_lossy().into_owned();
        Ok(StoredBlock { file_name, path, offset, data: data.to_vec() })
    };
    DAMAGED_OFFSETS.map(find_block).into_iter().collect()
}

/// Reads the data files, not the volume.
fn are_blocks_intact(blocks: &[StoredBlock]) -> Result<bool> {
    blocks.iter().try_fold(true, |is_intact, block| {
        Ok(is_intact && fs::read(&block.path)?[block.offset as usize..][..block.data.len()] == block.data)
    })
}

fn wait_for_repair(scenario: &Scenario, server: &str, blocks: &[StoredBlock]) -> Result<()> {
    wait_for_condition("the blocks are repaired", || are_blocks_intact(blocks))?;
    scenario.wait_for_event(0, tervol_harness::faults::EventKind::BlocksRepaired, server)?;
    scenario.wait_for_counter(server, "repairs", DAMAGED_OFFSETS.len() as u64)
}

/// Returns the blocks as they were before.
fn damage_blocks(scenario: &Scenario, server: &str) -> Result<Vec<StoredBlock>> {
    let blocks = find_stored_blocks(scenario, server)?;
    for (block, volume_offset) in blocks.iter().zip(DAMAGED_OFFSETS) {
        scenario.flip_bits(server, &block.file_name, &[block.offset + volume_offset % BLOCK_SIZE])?;
    }
    Ok(blocks)
}

/// Waits until the restarted process of `server` is reported as in sync.
fn wait_until_verified(scenario: &Scenario, server: &str) -> Result<()> {
    wait_for_condition("the server has verified its replica", || {
        let details: serde_json::Value =
            serde_json::from_str(&scenario.run_tervol(&["server", "show", server, "--json"])?)?;
        Ok(details["boot_generation"] == 2 && scenario.get_status()?.is_verified_on(server))
    })
}

#[test]
fn repair_blocks_before_in_sync_after_restart_of_all_servers() -> Result<()> {
    let mut scenario = start_scenario(FaultOptions { server_count: 3, ..FaultOptions::default() })?;
    scenario.stop_load()?.check_no_errors()?;
    let (servers, backup) = (scenario.list_node_names("server")?, &scenario.backups[0]);
    let expected = damage_blocks(&scenario, backup)?;
    servers.iter().try_for_each(|server| scenario.kill_node(server))?;
    servers.iter().try_for_each(|server| scenario.start_node(server))?;
    wait_until_verified(&scenario, backup)?;
    assert!(are_blocks_intact(&expected)?, "a damaged replica is reported as in sync");
    scenario.start_load()?;
    scenario.finish()
}

#[test]
fn stop_rolling_restart_at_damage_and_continue_from_next_rack() -> Result<()> {
    let scenario = start_scenario(FaultOptions { server_count: 3, ..FaultOptions::default() })?;
    let servers = scenario.list_node_names("server")?;
    let marker_directory = scenario.get_scratch_directory();
    let script = format!("touch {}/$TERVOL_SERVERS", marker_directory.display());
    let run_restart = |options: &[&str], restarted_servers: &[String]| {
        let mut command = scenario.create_tervol_command();
        command.args(["server", "restart", "--all"]).args(options).args(["--", "sh", "-c", &script]);
        let restart = command.stderr(std::process::Stdio::piped()).spawn()?;
        for server in restarted_servers {
            wait_for_condition("the program has run", || Ok(marker_directory.join(server).exists()))?;
            scenario.kill_node(server)?;
            scenario.start_node(server)?;
        }
        anyhow::Ok(restart.wait_with_output()?)
    };
    // The restart postpones the scrub, which would repair the blocks first.
    scenario.run_tervol(&["server", "maintenance", &servers[0]])?;
    scenario.kill_node(&servers[0])?;
    scenario.start_node(&servers[0])?;
    wait_until_verified(&scenario, &servers[0])?;
    let expected = damage_blocks(&scenario, &servers[0])?;
    let output = run_restart(&[], &servers[..1])?;
    let message = String::from_utf8(output.stderr)?;
    assert!(!output.status.success() && message.contains("has found damage"), "message={message}");
    assert!(!marker_directory.join(&servers[1]).exists());
    wait_for_condition("the blocks are repaired", || are_blocks_intact(&expected))?;
    scenario.run_tervol(&["server", "activate", &servers[0]])?;

    let details: serde_json::Value =
        serde_json::from_str(&scenario.run_tervol(&["server", "show", &servers[1], "--json"])?)?;
    let rack = details["rack"].as_str().expect("a server has a rack");
    let output = run_restart(&["--from-rack", rack, "--verify", "every-rack"], &servers[1..])?;
    assert!(output.status.success(), "output={output:?}");
    assert_eq!(scenario.get_status()?.health, tervol_api::Health::Healthy);
    scenario.finish()
}

#[test]
fn repair_on_read_and_on_partial_write() -> Result<()> {
    let scenario = start_scenario(FaultOptions::default())?;
    let expected = damage_blocks(&scenario, &scenario.primary)?;
    scenario.volume.read_back()?;
    wait_for_repair(&scenario, &scenario.primary, &expected)?;

    // A partial write must not build its block from the damaged copy.
    damage_blocks(&scenario, &scenario.primary)?;
    let create_write =
        |offset| Request { operation: Operation::Write, offset: offset - offset % BLOCK_SIZE + 2048, length: 512 };
    scenario.volume.execute_requests(DAMAGED_OFFSETS.map(create_write))?;
    scenario.wait_for_counter(&scenario.primary, "repairs", 2 * DAMAGED_OFFSETS.len() as u64)?;
    assert!(scenario.find_events(0, EventKind::VoteLost, None)?.is_empty());
    scenario.finish()
}

#[test]
fn keep_repair_through_power_loss() -> Result<()> {
    let mut scenario =
        start_scenario(FaultOptions { server_count: 3, has_faulty_disks: true, ..FaultOptions::default() })?;
    // Without writes, nothing but the repair itself flushes the data file.
    scenario.stop_load()?.check_no_errors()?;
    let expected = damage_blocks(&scenario, &scenario.primary)?;
    scenario.volume.read_back()?;
    wait_for_repair(&scenario, &scenario.primary, &expected)?;
    std::thread::sleep(OBSERVATION_DURATION);
    scenario.cut_power(&[&scenario.primary], 1)?;
    assert!(are_blocks_intact(&expected)?, "the power loss undid a repair");
    scenario.start_node(&scenario.primary)?;
    scenario.start_load()?;
    scenario.finish()
}

#[test]
fn repair_backup_by_paced_scrub() -> Result<()> {
    let scenario = start_scenario(FaultOptions { server_count: 3, ..FaultOptions::default() })?;
    // No guest reads a backup. Its first pass starts ten seconds after its server does.
    let backup = &scenario.backups[0];
    scenario.kill_node(backup)?;
    scenario.start_node(backup)?;
    wait_until_verified(&scenario, backup)?;
    let expected = damage_blocks(&scenario, backup)?;
    let mut pass_start = None;
    wait_until(TIMEOUT, || {
        let (poll_time, region_count) = (Instant::now(), scenario.get_counter(backup, "scrubbed_regions")?);
        pass_start = if region_count == 0 { Some(poll_time) } else { pass_start };
        ensure!(region_count >= 40, "scrubbed_regions={region_count}");
        Ok(())
    })?;
    // A slow machine only lengthens the pass. The load's trims and the first read are not paced.
    let pass_seconds = pass_start.expect("the first poll precedes the pass").elapsed().as_secs_f64();
    assert!(pass_seconds >= (30 * MIB) as f64 / SCRUB_BYTES_PER_SECOND, "pass_seconds={pass_seconds}");
    wait_for_repair(&scenario, backup, &expected)?;
    scenario.wait_for_log(backup, "scrub found blocks")?;
    scenario.finish()
}

#[test]
fn return_eio_for_block_damaged_on_all_replicas() -> Result<()> {
    let scenario = start_scenario(FaultOptions { server_count: 3, ..FaultOptions::default() })?;
    let offset = DAMAGED_OFFSETS[0] - DAMAGED_OFFSETS[0] % BLOCK_SIZE;
    let servers = scenario.list_node_names("server")?;
    let blocks = servers.iter().map(|server| find_stored_blocks(&scenario, server)).collect::<Result<Vec<_>>>()?;
    for (server, blocks) in servers.iter().zip(blocks) {
        scenario.flip_bits(server, &blocks[0].file_name, &[blocks[0].offset])?;
    }
    let result = scenario.volume.connect()?.read_at(offset, 4096);
    assert!(matches!(result, Err(ClientError::RequestFailed { error_code: EIO })), "{:?}", result.map(drop));
    scenario.volume.execute_requests([Request { operation: Operation::Write, offset, length: 4096 }])?;
    scenario.finish()
}

#[test]
fn serve_reads_when_primary_cannot_read_its_data() -> Result<()> {
    let scenario = start_scenario(FaultOptions { has_faulty_disks: true, ..FaultOptions::default() })?;
    let (failed_node, mark) = (&scenario.primary, scenario.mark_events()?);
    scenario.get_disk(failed_node).inject_fault(DiskFault::FailReads { pattern: ".data." });
    scenario.volume.read_back()?;
    scenario.wait_for_replacement(failed_node)?;
    assert!(scenario.find_events(mark, EventKind::SessionStarted, Some(failed_node))?.len() <= 3);
    scenario.get_disk(failed_node).clear_faults();
    scenario.finish()
}

#[test]
fn rebuild_from_backup_when_primary_of_degraded_volume_cannot_read() -> Result<()> {
    let scenario = start_scenario(FaultOptions { has_faulty_disks: true, ..FaultOptions::default() })?;
    let learner = scenario.start_rebuild(STALLED_REBUILD_RATE)?;
    scenario.get_disk(&scenario.primary).inject_fault(DiskFault::FailReads { pattern: ".data." });
    scenario.volume.read_back()?;
    scenario.limit_rebuild_rate(None)?;
    scenario.wait_for_event(0, EventKind::Promotion, &learner)?;
    scenario.get_disk(&scenario.primary).clear_faults();
    scenario.finish()
}

/// The damaged member sends the base lane.
fn check_damaged_source(is_primary_damaged: bool) -> Result<()> {
    let scenario = start_scenario(FaultOptions::default())?;
    let (source, learner) =
        (if is_primary_damaged { &scenario.primary } else { &scenario.backups[0] }, &scenario.spares[0]);
    scenario.run_tervol(&[
        "rebuild",
        "limits",
        "--base-source",
        if is_primary_damaged { "primary" } else { "backup" },
    ])?;
    let expected = damage_blocks(&scenario, source)?;
    scenario.kill_node(&scenario.backups[1])?;
    scenario.wait_for_replacement(&scenario.backups[1])?;
    scenario.wait_for_counter(source, "repairs", 1)?;
    // The learner never received a damaged block.
    assert_eq!(scenario.sum_counter("digest_mismatches")?, 0);
    assert_eq!(scenario.get_counter(learner, "damaged_reads")?, 0);
    assert!(find_stored_blocks(&scenario, learner)?.iter().zip(&expected).all(|(copy, block)| copy.data == block.data));

    if !is_primary_damaged {
        // A backup stops sending at its first damaged block. Each comparison finds, and so repairs, another one.
        wait_until(TIMEOUT, || scenario.run_tervol(&["volume", "verify", VOLUME]))?;
    }
    wait_for_repair(&scenario, source, &expected)?;
    scenario.finish()
}

#[test]
fn rebuild_from_damaged_primary() -> Result<()> {
    check_damaged_source(true)
}

#[test]
fn rebuild_from_damaged_backup() -> Result<()> {
    check_damaged_source(false)
}

/// All versions of a block that ends in its own CRC32C, such as an ext4 superblock, have the same CRC32C.
#[test]
fn repair_lost_writes_of_self_checksummed_blocks() -> Result<()> {
    let scenario = start_scenario(FaultOptions { server_count: 3, ..FaultOptions::default() })?;
    let create_block = |version: u64, offset: u64| {
        let body = &[version, offset].map(u64::to_le_bytes).as_flattened().repeat(256)[..BLOCK_SIZE as usize - 4];
        [body, &tervol_protocol::compute_checksum(body).to_le_bytes()].concat()
    };
    let mut client = scenario.volume.connect()?;
    let mut original_regions = Vec::new();
    for start in DAMAGED_OFFSETS.map(|offset| offset - offset % MIB) {
        original_regions.push((start, client.read_at(start, MIB as u32)?));
        let offsets = (start..start + MIB).step_by(BLOCK_SIZE as usize);
        client.write_at(start, &offsets.flat_map(|offset| create_block(2, offset)).collect::<Vec<_>>())?;
    }
    let offsets = DAMAGED_OFFSETS.map(|offset| offset - offset % BLOCK_SIZE);
    for server in [&scenario.primary, &scenario.backups[0]] {
        let blocks = find_stored_blocks(&scenario, server)?;
        for (block, offset) in blocks.iter().zip(offsets) {
            fs::File::options().write(true).open(&block.path)?.write_all_at(&create_block(1, offset), block.offset)?;
        }
        for offset in offsets {
            ensure!(client.read_at(offset, BLOCK_SIZE as u32)? == create_block(2, offset), "offset={offset} is stale");
        }
        // No guest reads the backup, so its scrub finds the damage.
        wait_for_repair(&scenario, server, &blocks)?;
    }
    original_regions.iter().try_for_each(|(start, data)| client.write_at(*start, data))?;
    drop(client);
    scenario.finish()
}

#[test]
fn withhold_promotion_of_corrupted_learner() -> Result<()> {
    let scenario = start_scenario(FaultOptions { has_faulty_disks: true, ..FaultOptions::default() })?;
    let learner = &scenario.spares[0];
    scenario.get_disk(learner).inject_fault(DiskFault::CorruptWrite { pattern: ".data.0", offset: DAMAGED_OFFSETS[0] });
    scenario.kill_node(&scenario.backups[1])?;
    let promotion = scenario.wait_for_event(0, EventKind::Promotion, learner)?;
    let mut mismatches = scenario.find_events(0, EventKind::SessionEnded, Some(learner))?;
    mismatches.retain(|event| event.detail.contains("DigestMismatch"));
    assert!(mismatches.len() == 1 && mismatches[0].sequence < promotion.sequence, "{mismatches:?}");
    assert_eq!(scenario.sum_counter("digest_mismatches")?, 1);
    scenario.finish()
}

/// The primary restarts with damage that costs it its vote until a rebuild has proven it.
fn check_damaged_log(scenario: Scenario, pattern: &str, offset: u64) -> Result<()> {
    // The fill bypassed the WAL, but shorter writes in descending order do not. They wrap the default ring, which
    // takes a durable checkpoint.
    let create_write =
        |index| Request { operation: Operation::Write, offset: 8 * MIB + index * MIB / 2, length: 512 << 10 };
    scenario.volume.execute_requests((0..48).rev().map(create_write))?;
    let (failed_node, mark) = (&scenario.primary, scenario.mark_events()?);
    scenario.kill_node(failed_node)?;
    scenario.flip_bits(failed_node, pattern, &[offset])?;
    scenario.start_node(failed_node)?;
    scenario.wait_for_log(failed_node, "damaged")?;
    scenario.wait_for_event(mark, EventKind::Promotion, failed_node)?;
    scenario.wait_for_health()?;
    scenario.set_primary(failed_node)?;
    scenario.finish()
}

#[test]
fn rebuild_replica_with_damaged_wal() -> Result<()> {
    // The writes stay in the WAL, because a checkpoint starts only when 3/8 of it are used.
    let cluster = FaultOptions { server_count: 3, wal_bytes: 256 * MIB, ..FaultOptions::default() };
    check_damaged_log(start_scenario(cluster)?, "wal", 4 * MIB + 100)
}

#[test]
fn rebuild_replica_with_damaged_index() -> Result<()> {
    check_damaged_log(start_scenario(FaultOptions { server_count: 3, ..FaultOptions::default() })?, ".index.", 30)
}

#[test]
fn survive_damage_to_one_manifest_and_replace_server_with_both_damaged() -> Result<()> {
    let scenario = start_scenario(FaultOptions { replacement_delay: OBSERVATION_DURATION, ..FaultOptions::default() })?;
    let failed_node = &scenario.backups[0];
    // The second start succeeds only if the first has rewritten the damaged copy.
    for file_name in ["manifest.0", "manifest.1"] {
        scenario.kill_node(failed_node)?;
        scenario.flip_bits(failed_node, file_name, &[30])?;
        scenario.start_node(failed_node)?;
        scenario.wait_for_progress()?;
        scenario.wait_for_health()?;
    }
    assert!(scenario.find_events(0, EventKind::VoteLost, None)?.is_empty());

    scenario.kill_node(failed_node)?;
    scenario.flip_bits(failed_node, "manifest", &[30])?;
    // The server may answer the start command's probe before it exits.
    let _ = scenario.start_node(failed_node);
    scenario.wait_for_replacement(failed_node)?;
    scenario.wait_for_log(failed_node, "no manifest copy is intact")?;
    scenario.finish()
}
