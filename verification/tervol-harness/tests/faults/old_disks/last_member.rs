//! The last reachable member is damaged, and an evicted replica has an intact copy of every saved write.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tervol_harness::faults::{DiskFault, EventKind, FaultOptions};
use tervol_harness::known_issue::expect_intermittent_failure;
use tervol_harness::wait_until;
use tervol_nbd::client::Command;

use super::lost_tails::{BLOCK, damage_logged_block};
use crate::scenario::*;

/// A repair from the evicted replica makes a block readable only while it is in memory.
#[test]
fn name_every_block_of_an_unreadable_disk_in_the_recovery_plan() -> Result<()> {
    let cluster = FaultOptions { server_count: 3, has_faulty_disks: true, ..FaultOptions::default() };
    let mut scenario = Scenario::start(Setup { cluster, extra_bytes: MIB, ..Setup::default() })?;
    scenario.stop_load()?.check_no_errors()?;
    scenario.volume.fill()?;
    scenario.run_tervol(&["volume", "verify", VOLUME])?;
    let mut client = scenario.volume.connect()?;
    client.read_at(0, 4096)?;
    scenario.evict_server(&scenario.backups[1])?;
    // The evicted replica misses too much to rejoin from the log.
    client.write_at(scenario.volume.size_bytes, &vec![1; MIB as usize])?;
    client.execute_command(Command::Trim { offset: scenario.volume.size_bytes, length: MIB as u32 })?;
    scenario.kill_node(&scenario.backups[0])?;
    scenario.get_disk(&scenario.primary).inject_fault(DiskFault::FailReads { pattern: ".data." });
    let size_bytes = scenario.volume.size_bytes;
    std::thread::spawn(move || client.read_at(size_bytes / 2, 4096));
    scenario.wait_for_counter(&scenario.primary, "damaged_reads", 1)?;
    scenario.start_node(&scenario.backups[1])?;
    scenario.wait_for_counter(&scenario.primary, "repairs", 1)?;

    // The guest's read and the scrub keep starting repairs.
    (0..3).try_for_each(|_| {
        let output = scenario.run_tervol(&["volume", "recover", VOLUME, "--from", &scenario.primary, "--json"])?;
        let status: Value = serde_json::from_str(&output)?;
        let ranges: Vec<std::ops::Range<u64>> =
            serde_json::from_value(status["outcome"]["damaged_byte_ranges"].clone())?;
        let damaged_bytes: u64 = ranges.iter().map(|range| range.end - range.start).sum();
        ensure!(damaged_bytes == size_bytes, "damaged_bytes={damaged_bytes} size_bytes={size_bytes}");
        Ok(())
    })
}

/// The writes that exceed a backlog would make a checkpoint cover the damaged entry.
#[test]
fn heal_after_wal_damage_on_the_sole_member() -> Result<()> {
    let cluster = FaultOptions { server_count: 3, ..FaultOptions::without_backlog() };
    let mut scenario = Scenario::start(Setup { cluster, extra_bytes: MIB, ..Setup::default() })?;
    scenario.stop_load()?.check_no_errors()?;
    scenario.volume.connect()?.write_at(scenario.volume.size_bytes + MIB / 2, &BLOCK)?;
    scenario.run_tervol(&["volume", "verify", VOLUME])?;
    scenario.evict_server(&scenario.backups[1])?;
    scenario.limit_rebuild_rate(Some(STALLED_REBUILD_RATE))?;
    let (wiped, mark) = (&scenario.backups[0], scenario.mark_events()?);
    scenario.kill_node(wiped)?;
    scenario.wipe_node(wiped)?;
    scenario.start_node(wiped)?;
    scenario.wait_for_event(mark, EventKind::Eviction, wiped)?;
    scenario.kill_node(&scenario.primary)?;
    damage_logged_block(&scenario, &scenario.primary)?;
    scenario.start_node(&scenario.primary)?;
    scenario.start_node(&scenario.backups[1])?;
    // The damage has no effect if a checkpoint has covered its WAL entry before the kill.
    expect_intermittent_failure("the volume has no primary", || {
        wait_until(Duration::from_secs(8), || {
            let status = scenario.get_status()?;
            status.primary.as_ref().context("the volume has no primary")?;
            ensure!(status.is_in_sync_on(&scenario.backups[1]), "the volume has no primary with a backup");
            Ok(())
        })
    })
}
