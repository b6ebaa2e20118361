//! A server loses the end of its WAL while no controller runs that could record its position.

use std::fs;

use anyhow::{Context, Result};
use rustix::process::{Signal, kill_process};
use tervol_harness::faults::{EventKind, FaultOptions};
use tervol_harness::wait_until;

use crate::lost_files::recover_volume;
use crate::power_loss::{elect_without_server, start_nodes};
use crate::scenario::*;

const BLOCK: [u8; 4096] = [0x5a; 4096];

/// Returns an idle volume with two members: the primary and the first backup.
fn start_scenario() -> Result<Scenario> {
    let cluster = FaultOptions { server_count: 3, ..FaultOptions::default() };
    let mut scenario = Scenario::start(Setup { cluster, extra_bytes: MIB, ..Setup::default() })?;
    scenario.stop_load()?.check_no_errors()?;
    let mark = scenario.mark_events()?;
    scenario.kill_node(&scenario.backups[1])?;
    scenario.wait_for_event(mark, EventKind::Eviction, &scenario.backups[1])?;
    Ok(scenario)
}

/// The operator removes the only intact holder of a write, and it returns later.
#[test]
fn keep_and_report_returning_replica_that_proves_a_loss() -> Result<()> {
    let scenario = start_scenario()?;
    let (holder, restored, offset) = (&scenario.primary, &scenario.backups[0], scenario.volume.size_bytes);
    let mut client = scenario.volume.connect()?;
    client.write_at(offset, &[1; 4096])?;
    scenario.list_node_names("controller")?.iter().try_for_each(|name| scenario.kill_node(name))?;
    scenario.pause_node(restored)?;
    let read_file = |path| Ok((fs::read(&path)?, path));
    let paths = scenario.list_files(restored, "")?.into_iter().filter(|path| path.is_file());
    let old_files = paths.map(read_file).collect::<Result<Vec<_>>>()?;
    scenario.resume_node(restored)?;
    // Each record follows the commit marker of its predecessor in the primary's WAL.
    (0..2).try_for_each(|_| client.write_at(offset, &BLOCK))?;
    scenario.kill_all_nodes()?;
    old_files.iter().try_for_each(|(content, path)| fs::write(path, content))?;

    start_nodes(&scenario, "controller")?;
    start_nodes(&scenario, "gateway")?;
    scenario.start_node(restored)?;
    elect_without_server(&scenario, holder)?;
    let mark = scenario.mark_events()?;
    scenario.start_node(holder)?;
    let event = scenario.wait_for_event(mark, EventKind::VoteLost, restored)?;
    assert!(event.detail.ends_with(&format!("which {holder} holds")), "detail={}", event.detail);
    assert_eq!(scenario.get_status()?.primary, None);

    recover_volume(&scenario, &["--from", holder])?;
    scenario.start_node(&scenario.backups[1])?;
    scenario.wait_for_health()?;
    scenario.run_tervol(&["volume", "attach", VOLUME])?;
    assert!(scenario.volume.connect()?.read_at(offset, 4096)?[..] == BLOCK);
    Ok(())
}

#[test]
fn detect_damage_to_the_last_write_before_a_clean_stop() -> Result<()> {
    let scenario = start_scenario()?;
    let backup = &scenario.backups[0];
    let mut client = scenario.volume.connect()?;
    client.write_at(scenario.volume.size_bytes, &[1; 4096])?;
    scenario.list_node_names("controller")?.iter().try_for_each(|name| scenario.kill_node(name))?;
    let pid = scenario.find_running_pid(backup)?.context("the backup is not running")?;
    client.write_at(scenario.volume.size_bytes, &BLOCK)?;
    kill_process(pid, Signal::TERM)?;
    wait_for_condition("the backup has exited", || Ok(scenario.find_running_pid(backup)?.is_none()))?;
    scenario.kill_node(&scenario.primary)?;
    let find_block = |path| {
        let content = fs::read(&path).ok()?;
        Some((content.chunks(512).position(|sector| *sector == BLOCK[..512])? * 512, content, path))
    };
    let (offset, mut content, path) =
        scenario.list_files(backup, "wal")?.into_iter().find_map(find_block).context("no WAL has the block")?;
    content[offset] ^= 1;
    fs::write(path, content)?;

    start_nodes(&scenario, "controller")?;
    scenario.start_node(backup)?;
    wait_until(TIMEOUT, || scenario.get_status())?;
    scenario.wait_for_event(0, EventKind::VoteLost, backup).map(drop)
}
