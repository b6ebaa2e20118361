//! A server loses the end of its WAL while no controller runs that could record its position.

use std::fs;

use anyhow::{Context, Result};
use rustix::process::{Signal, kill_process};
use tervol_harness::faults::{DiskFault, EventKind, FaultOptions};

use crate::lost_files::recover_volume;
use crate::power_loss::{elect_without_server, resume_without_servers, start_nodes};
use crate::scenario::*;

pub const BLOCK: [u8; 4096] = [0x5a; 4096];

/// Flips a bit of [`BLOCK`] in the WAL of the stopped `server`.
pub fn damage_logged_block(scenario: &Scenario, server: &str) -> Result<()> {
    let find_block = |path| {
        let content = fs::read(&path).ok()?;
        Some((content.chunks(512).position(|sector| *sector == BLOCK[..512])? * 512, content, path))
    };
    let (offset, mut content, path) =
        scenario.list_files(server, "wal")?.into_iter().find_map(find_block).context("no WAL has the block")?;
    content[offset] ^= 1;
    fs::write(path, content)?;
    Ok(())
}

/// Returns an idle volume with two members: the primary and the first backup.
fn start_scenario() -> Result<Scenario> {
    let cluster = FaultOptions { server_count: 3, ..FaultOptions::default() };
    let mut scenario = Scenario::start(Setup { cluster, extra_bytes: MIB, ..Setup::default() })?;
    scenario.stop_load()?.check_no_errors()?;
    scenario.evict_server(&scenario.backups[1])?;
    Ok(scenario)
}

/// Saves [`BLOCK`] after the checked part, and restarts the first backup on a copy from before. The other servers stay down.
fn restore_backup_without_write(scenario: &Scenario) -> Result<()> {
    let (restored, offset) = (&scenario.backups[0], scenario.volume.size_bytes);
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

    start_nodes(scenario, "controller")?;
    start_nodes(scenario, "gateway")?;
    scenario.start_node(restored)?;
    resume_without_servers(scenario, &[&scenario.primary, &scenario.backups[1]])
}

/// The intact holder starts once without its disk, and regains its vote with that disk.
#[test]
fn wait_for_holder_whose_disk_is_absent() -> Result<()> {
    let scenario = start_scenario()?;
    restore_backup_without_write(&scenario)?;
    scenario.wait_for(|status| status.primary.is_none())?;
    let directory = scenario.get_node(&scenario.primary)?.data_directory;
    let moved_directory = directory.with_extension("unmounted");
    fs::rename(&directory, &moved_directory)?;
    fs::create_dir(&directory)?;
    scenario.start_node(&scenario.primary)?;
    scenario.wait_for_event(0, EventKind::VoteLost, &scenario.primary)?;
    std::thread::sleep(OBSERVATION_DURATION / 2);
    assert_eq!(scenario.get_status()?.primary, None);
    scenario.wait_for(|status| status.election_wait.as_ref().is_some_and(|wait| wait.contains("previous disk")))?;

    scenario.kill_node(&scenario.primary)?;
    fs::remove_dir_all(&directory)?;
    fs::rename(&moved_directory, &directory)?;
    scenario.start_node(&scenario.primary)?;
    scenario.start_node(&scenario.backups[1])?;
    scenario.wait_for_health()?;
    assert!(scenario.volume.connect()?.read_at(scenario.volume.size_bytes, 4096)?[..] == BLOCK);
    Ok(())
}

#[test]
fn advise_and_complete_removal_of_awaited_server_without_a_spare() -> Result<()> {
    let mut scenario = Scenario::start(FaultOptions { server_count: 3, ..FaultOptions::default() })?;
    scenario.stop_load()?.check_no_errors()?;
    scenario.wait_for_health()?;
    scenario.list_node_names("controller")?.iter().try_for_each(|name| scenario.kill_node(name))?;
    scenario.kill_all_nodes()?;
    start_nodes(&scenario, "controller")?;
    start_nodes(&scenario, "gateway")?;
    scenario.backups.iter().try_for_each(|backup| scenario.start_node(backup))?;
    let command = format!("waits for {}; start it, or run `tervol recovery resume`", scenario.primary);
    for arguments in [&["status"][..], &["volume", "show", VOLUME]] {
        wait_for_condition("the output names the next command", || {
            let output = scenario.create_tervol_command().args(arguments).output()?;
            Ok(String::from_utf8(output.stdout)?.contains(&command))
        })?;
    }
    let output = scenario.run_tervol(&["server", "remove", &scenario.primary])?;
    assert!(output.contains("are available, but degraded"), "output={output}");
    scenario.volume.read_back().map(drop)
}

/// Of five servers, two stay absent after a power loss. Some of their volumes only wait for them, and others have lost two replicas.
fn start_without_two_servers() -> Result<(Scenario, Vec<String>)> {
    let mut scenario = Scenario::start(FaultOptions { server_count: 5, ..FaultOptions::default() })?;
    scenario.stop_load()?.check_no_errors()?;
    for index in 0..12 {
        scenario.run_tervol(&["volume", "create", &format!("extra-{index}"), "--size", "1MiB"])?;
    }
    scenario.wait_for_health()?;
    let absent_servers = scenario.get_status()?.list_in_sync_servers()[..2].to_vec();
    scenario.list_node_names("controller")?.iter().try_for_each(|name| scenario.kill_node(name))?;
    scenario.kill_all_nodes()?;
    for node in scenario.list_nodes()?.into_iter().filter(|node| !absent_servers.contains(&node.name)) {
        scenario.start_node(&node.name)?;
    }
    Ok((scenario, absent_servers))
}

#[test]
fn resume_all_volumes_with_one_command_and_let_absent_servers_return() -> Result<()> {
    let (scenario, absent_servers) = start_without_two_servers()?;
    wait_for_condition("three servers are connected", || {
        Ok(scenario.run_tervol(&["recovery", "status"]).is_ok_and(|output| output.contains("3 connected")))
    })?;
    let plan = scenario.run_tervol(&["recovery", "resume"])?;
    assert!(plan.contains("ARE LOST") && absent_servers.iter().all(|server| plan.contains(server)), "plan={plan}");
    scenario.check_refusal(&["volume", "list"], "locked")?;

    let output = scenario.confirm_resumption(&[])?;
    let is_recovered = String::from_utf8_lossy(&output.stdout).contains(&format!("Recovered {VOLUME} from"));
    assert!(output.status.success() && is_recovered, "output={output:?}");
    assert!(scenario.run_tervol(&["recovery", "resume"])?.contains("Nothing waits"));
    absent_servers.iter().try_for_each(|server| scenario.start_node(server))?;
    assert_eq!(scenario.wait_for_health()?.retained_replicas.len(), 2);
    wait_for_condition("all volumes are healthy", || {
        Ok(scenario.run_tervol(&["volume", "list"])?.matches("healthy").count() == 13)
    })?;
    scenario.run_tervol(&["volume", "unfence", VOLUME])?;
    scenario.volume.read_back().map(drop)
}

/// Locked controllers count a server on an empty directory as present, so their plan states no loss.
#[test]
fn force_no_recovery_that_the_plan_has_not_shown() -> Result<()> {
    let mut scenario = Scenario::start(FaultOptions { server_count: 3, ..FaultOptions::default() })?;
    scenario.stop_load()?.check_no_errors()?;
    scenario.list_node_names("controller")?.iter().try_for_each(|name| scenario.kill_node(name))?;
    scenario.kill_all_nodes()?;
    scenario.wipe_node(&scenario.backups[0])?;
    start_nodes(&scenario, "controller")?;
    scenario.backups.iter().try_for_each(|backup| scenario.start_node(backup))?;
    wait_for_condition("two servers are connected", || {
        Ok(scenario.run_tervol(&["recovery", "status"]).is_ok_and(|output| output.contains("2 connected")))
    })?;
    let output = scenario.confirm_resumption(&[])?;
    let is_refused = String::from_utf8_lossy(&output.stderr).contains("which the plan did not show");
    assert!(!output.status.success() && is_refused, "output={output:?}");
    assert!(scenario.get_status()?.retained_replicas.is_empty());
    assert!(scenario.run_tervol(&["recovery", "resume"])?.contains("ARE LOST"));
    Ok(())
}

#[test]
fn confirm_only_the_plan_that_was_read_and_fail_for_unavailable_volume() -> Result<()> {
    let mut scenario = Scenario::start(FaultOptions { server_count: 3, ..FaultOptions::default() })?;
    scenario.stop_load()?.check_no_errors()?;
    scenario.wait_for_health()?;
    let healthy_plan_id = scenario.read_resumption_id()?;
    scenario.list_node_names("controller")?.iter().try_for_each(|name| scenario.kill_node(name))?;
    scenario.kill_all_nodes()?;
    start_nodes(&scenario, "controller")?;
    scenario.start_node(&scenario.backups[0])?;
    wait_for_condition("one server is connected", || {
        Ok(scenario.run_tervol(&["recovery", "status"]).is_ok_and(|output| output.contains("1 connected")))
    })?;
    for arguments in [&["--confirm", &healthy_plan_id][..], &["--confirm"], &["--confirm", "--controllers-only"]] {
        scenario.check_refusal(&[&["recovery", "resume"], arguments].concat(), "not the ID of the current plan")?;
    }
    scenario.check_refusal(&["volume", "list"], "locked")?;

    let output = scenario.confirm_resumption(&[])?;
    let expected_line = format!("{VOLUME} stays unavailable: no server can take its second replica");
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stdout).contains(&expected_line), "{output:?}");
    assert!(scenario.get_status()?.retained_replicas.is_empty());
    Ok(())
}

#[test]
fn fail_removal_and_advise_recovery_while_volumes_stay_unavailable() -> Result<()> {
    let (scenario, absent_servers) = start_without_two_servers()?;
    resume_without_servers(&scenario, &[&absent_servers[0], &absent_servers[1]])?;
    let read_status =
        || Ok::<_, anyhow::Error>(String::from_utf8(scenario.create_tervol_command().arg("status").output()?.stdout)?);
    wait_for_condition("the status names the servers", || Ok(read_status()?.contains("Restart ")))?;
    for server in &absent_servers {
        scenario.check_refusal(&["server", "remove", server], "of its volumes serve no I/O")?;
    }
    let status = read_status()?;
    assert!(status.contains("Run `tervol recovery resume`") && !status.contains("Restart"), "status={status}");
    assert!(status.contains("needs a forced recovery") && !status.contains("waits for server"), "status={status}");
    Ok(())
}

/// The operator removes the only intact holder of a write, and it returns later.
#[test]
fn keep_and_report_returning_replica_that_proves_a_loss() -> Result<()> {
    let scenario = start_scenario()?;
    let (holder, restored, offset) = (&scenario.primary, &scenario.backups[0], scenario.volume.size_bytes);
    restore_backup_without_write(&scenario)?;
    elect_without_server(&scenario, holder)?;
    let mark = scenario.mark_events()?;
    scenario.start_node(holder)?;
    let event = scenario.wait_for_event(mark, EventKind::VoteLost, restored)?;
    assert!(event.detail.ends_with(&format!("which {holder} holds")), "detail={}", event.detail);
    assert_eq!(scenario.get_status()?.primary, None);

    recover_volume(&scenario, &["--from", holder])?;
    scenario.wait_for_health()?;
    scenario.run_tervol(&["volume", "unfence", VOLUME])?;
    assert!(scenario.volume.connect()?.read_at(offset, 4096)?[..] == BLOCK);
    Ok(())
}

#[test]
fn prove_clean_stop_despite_disk_stall() -> Result<()> {
    let cluster = FaultOptions { server_count: 3, has_faulty_disks: true, ..FaultOptions::default() };
    let mut scenario = Scenario::start(Setup { cluster, extra_bytes: MIB, ..Setup::default() })?;
    scenario.stop_load()?.check_no_errors()?;
    let (mut client, offset) = (scenario.volume.connect()?, scenario.volume.size_bytes);
    client.write_at(offset, &BLOCK)?;
    scenario.wait_for_health()?;
    scenario.list_node_names("controller")?.iter().try_for_each(|name| scenario.kill_node(name))?;
    let disk = scenario.get_disk(&scenario.backups[0]);
    disk.inject_fault(DiskFault::Hang);
    // The stop record must queue behind a stalled write.
    (0..4).try_for_each(|_| client.write_at(offset, &BLOCK))?;
    for backup in &scenario.backups {
        scenario.signal_node(backup, Signal::TERM)?;
    }
    std::thread::sleep(std::time::Duration::from_secs(2));
    disk.clear_faults();
    for backup in &scenario.backups {
        wait_for_condition("the backup has exited", || Ok(scenario.find_running_pid(backup)?.is_none()))?;
    }
    scenario.kill_all_nodes()?;
    start_nodes(&scenario, "controller")?;
    scenario.backups.iter().try_for_each(|backup| scenario.start_node(backup))?;
    wait_for_condition("a backup is elected", || {
        Ok(scenario.get_status().is_ok_and(|status| status.primary.is_some_and(|primary| primary != scenario.primary)))
    })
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
    damage_logged_block(&scenario, backup)?;

    start_nodes(&scenario, "controller")?;
    scenario.start_node(backup)?;
    resume_without_servers(&scenario, &[&scenario.primary, backup, &scenario.backups[1]])?;
    let event = scenario.wait_for_event(0, EventKind::VoteLost, backup)?;
    assert!(event.detail.contains("damaged"), "detail={}", event.detail);
    Ok(())
}
