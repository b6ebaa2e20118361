//! Power losses, which lose, tear and reorder every write that was not flushed.

use std::collections::BTreeMap;
use std::process::Command;

use anyhow::Result;
use rustix::process::Signal;
use tervol_harness::LoadOptions;
use tervol_harness::faults::{DiskFault, EventKind, FaultOptions, FaultyDisk, VolatileDisks};
use tervol_harness::process::{locate_binary, run_command};
use tervol_harness::report::Outcome;

use crate::scenario::*;

/// Cuts the power of every node, the gateway's too, and stops the load.
fn cut_cluster_power(scenario: &mut Scenario, seed: u64) -> Result<()> {
    let names: Vec<_> = scenario.list_nodes()?.into_iter().map(|node| node.name).collect();
    scenario.cut_power(&names, seed)?;
    let report = scenario.stop_load()?;
    assert_eq!(report.count_samples(|outcome| matches!(outcome, Outcome::Failed { .. })), 0);
    Ok(())
}

pub fn start_nodes(scenario: &Scenario, role: &str) -> Result<()> {
    scenario.list_node_names(role)?.iter().try_for_each(|name| scenario.start_node(name))
}

/// Unlocks controllers that have started cold, once all servers but `omitted_servers` have reported.
pub fn resume_without_servers(scenario: &Scenario, omitted_servers: &[&str]) -> Result<()> {
    wait_for_condition("the other servers have reported", || {
        let Ok(output) = scenario.run_tervol(&["recovery", "resume", "--json"]) else { return Ok(false) };
        let plan: serde_json::Value = serde_json::from_str(&output)?;
        let mut absent_servers = plan["lock"]["absent_servers"].as_array().into_iter().flatten();
        Ok(absent_servers.all(|name| omitted_servers.iter().any(|omitted| name == omitted)))
    })?;
    scenario.unlock_controllers()
}

/// Ends the election's wait for the offline member on `server`: removes `server` until a primary is elected.
pub fn elect_without_server(scenario: &Scenario, server: &str) -> Result<()> {
    scenario.wait_for(|status| status.primary.is_none())?;
    let mut removal = scenario.create_tervol_command().args(["server", "remove", server]).spawn()?;
    let election = scenario.wait_for(|status| status.primary.is_some());
    removal.kill()?;
    removal.wait()?;
    election?;
    scenario.run_tervol(&["server", "activate", server]).map(drop)
}

#[test]
fn restart_servers_in_every_order() -> Result<()> {
    let options = FaultOptions { server_count: 3, has_faulty_disks: true, ..FaultOptions::default() };
    let mut scenario = Scenario::start(options)?;
    let orders = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
    for (seed, order) in (0..).zip(orders) {
        // Index 0 is the primary at the time of the power loss.
        let status = scenario.wait_for_health()?;
        let mut servers = status.list_in_sync_servers();
        servers.sort_by_key(|server| Some(server) != status.primary.as_ref());
        cut_cluster_power(&mut scenario, seed)?;

        let [first, second, last] = order.map(|index| &servers[index]);
        let mut steps = vec![first.as_str(), second, GATEWAY];
        steps.splice(seed as usize % 3..seed as usize % 3, ["controller-3", "controller-1", "controller-2"]);
        steps.into_iter().try_for_each(|name| scenario.start_node(name))?;
        // Two of the three replicas suffice for every saved write.
        elect_without_server(&scenario, last)?;
        scenario.volume.read_back()?;
        scenario.start_load()?;
        scenario.start_node(last)?;
    }
    assert!(scenario.find_events(0, EventKind::VoteLost, None)?.is_empty());
    scenario.finish()
}

/// The learner returns first, then one of the two members. The other never returns.
/// With a kept third member, that election would need it.
fn check_power_loss_during_rebuild(is_primary_lost: bool) -> Result<()> {
    let options = FaultOptions { server_count: 5, has_faulty_disks: true, ..FaultOptions::without_backlog() };
    let mut scenario = Scenario::start(options)?;
    let learner = scenario.start_rebuild(MIB)?;
    scenario.wait_for_counter(&learner, "base_lane_bytes_received", 6 * MIB)?;
    scenario.limit_rebuild_rate(Some(STALLED_REBUILD_RATE))?;
    let mark = scenario.mark_events()?;
    let members = [scenario.primary.clone(), scenario.backups[0].clone()];
    let survivor = &members[usize::from(is_primary_lost)];
    cut_cluster_power(&mut scenario, 1)?;

    scenario.spares.iter().try_for_each(|spare| scenario.start_node(spare))?;
    start_nodes(&scenario, "controller")?;
    start_nodes(&scenario, "gateway")?;
    resume_without_servers(&scenario, &[&members[0], &members[1], &scenario.backups[1]])?;
    scenario.check_invariant(2 * OBSERVATION_DURATION, |status| !status.is_in_sync_on(&learner))?;
    assert!(scenario.find_events(mark, EventKind::PrimaryElected, None)?.is_empty());

    scenario.start_node(survivor)?;
    elect_without_server(&scenario, &members[usize::from(!is_primary_lost)])?;
    scenario.wait_for_event(mark, EventKind::PrimaryElected, survivor)?;
    scenario.limit_rebuild_rate(None)?;
    scenario.start_load()?;
    scenario.wait_for_health()?;
    let promotion = scenario.wait_for_event(mark, EventKind::Promotion, &learner)?;
    let elections = scenario.find_events(mark, EventKind::PrimaryElected, Some(&learner))?;
    assert!(elections.iter().all(|election| election.sequence > promotion.sequence));
    scenario.finish()
}

#[test]
fn lose_power_during_rebuild_and_primary_for_good() -> Result<()> {
    check_power_loss_during_rebuild(true)
}

#[test]
fn lose_power_during_rebuild_and_backup_for_good() -> Result<()> {
    check_power_loss_during_rebuild(false)
}

/// `redirect_threshold` applies from the first power loss on.
fn check_torn_files(patterns: &[&'static str], redirect_threshold: &str) -> Result<()> {
    let cluster =
        FaultOptions { server_count: 3, wal_bytes: 8 * MIB, has_faulty_disks: true, ..FaultOptions::default() };
    let load = LoadOptions { requests_per_second: Some(800.0), ..Setup::default().load };
    let scenario = Scenario::start(Setup { cluster, load, ..Setup::default() })?;
    let servers = scenario.list_node_names("server")?;
    servers
        .iter()
        .try_for_each(|server| scenario.set_config_value(server, "redirect_threshold", redirect_threshold))?;
    let mut seeds = 0..48;
    for &pattern in patterns {
        let mut page_counts = BTreeMap::<String, u64>::new();
        let mut loss_count = 0;
        // All servers lose power while one of them writes the chosen file, until that has torn pages twice.
        while loss_count < 2 {
            let seed = seeds.next().expect("48 power losses tear every kind of file twice");
            let disk = scenario.get_disk(&servers[seed as usize % servers.len()]);
            disk.inject_fault(DiskFault::HangAtWrite { pattern });
            wait_for_condition("the file is written", || Ok(disk.get_fault() == Some(DiskFault::Hang)))?;
            let lost_pages = scenario.cut_power(&servers, seed)?;
            loss_count += u32::from(lost_pages.iter().any(|(name, count)| name.contains(pattern) && *count > 0));
            lost_pages.into_iter().for_each(|(name, count)| *page_counts.entry(name).or_default() += count);
            start_nodes(&scenario, "server")?;
            scenario.volume.read_back()?;
            scenario.wait_for_health()?;
            scenario.run_tervol(&["volume", "verify", VOLUME])?;
        }
        eprintln!("pattern={pattern} page_counts={page_counts:?}");
    }
    // A torn write is not damage.
    assert!(scenario.find_events(0, EventKind::VoteLost, None)?.is_empty());
    scenario.finish()
}

#[test]
fn recover_torn_wal_data_index_and_manifest() -> Result<()> {
    check_torn_files(&["wal", ".data.", ".index.", "manifest"], "1MiB")
}

#[test]
fn recover_torn_redirected_writes_and_table_pages() -> Result<()> {
    check_torn_files(&[".table", ".data.0", "wal"], "12KiB")
}

/// Unlike the other tests, this one runs on the kernel's ext4, with its own `O_DIRECT`, `RWF_DSYNC` and journal.
#[test]
fn lose_volatile_device_caches_under_load() -> Result<()> {
    let cluster = FaultOptions { server_count: 3, wal_bytes: 8 * MIB, ..FaultOptions::default() };
    let load = LoadOptions { requests_per_second: Some(800.0), ..Setup::default().load };
    let scenario = Scenario::start(Setup { cluster, load, ..Setup::default() })?;
    let servers = scenario.list_node_names("server")?;
    let mut directories = Vec::new();
    for server in &servers {
        scenario.kill_node(server)?;
        scenario.set_config_value(server, "redirect_threshold", "32KiB")?;
        directories.push(scenario.get_node(server)?.data_directory);
    }
    // On a server's device, a flush that the killed process has left in flight would save the canary.
    let canary_directory = scenario.get_scratch_directory().join("canary");
    std::fs::create_dir(&canary_directory)?;
    let canary_path = canary_directory.join("canary");
    directories.push(canary_directory);
    let write_canary = |arguments: [&str; 2]| {
        let output = format!("of={}", canary_path.display());
        run_command(Command::new("dd").args(["bs=4096", "count=1", "oflag=direct", &output]).args(arguments))
    };
    let disks = VolatileDisks::mount(scenario.get_scratch_directory(), directories)?;
    start_nodes(&scenario, "server")?;
    let mut lost_canary_count = 0;
    for round in 1..=5 {
        write_canary(["if=/dev/zero", "conv=fsync"])?;
        (0..2 * round).try_for_each(|_| scenario.wait_for_progress())?;
        servers.iter().try_for_each(|server| scenario.signal_node(server, Signal::KILL).map(drop))?;
        write_canary(["if=/dev/urandom", "conv=notrunc"])?;
        disks.lose_caches()?;
        lost_canary_count += usize::from(std::fs::read(&canary_path)? == [0; 4096]);
        start_nodes(&scenario, "server")?;
        scenario.volume.read_back()?;
        scenario.wait_for_health()?;
        scenario.run_tervol(&["volume", "verify", VOLUME])?;
    }
    assert!(lost_canary_count > 0, "no power loss dropped an unflushed direct write");
    assert!(scenario.find_events(0, EventKind::VoteLost, None)?.is_empty());
    scenario.finish()
}

#[test]
fn keep_new_authority_through_power_loss() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let disk = FaultyDisk::mount(directory.path().into())?;
    for seed in 0..16 {
        let name = format!("authority-{seed}.pem");
        let arguments = ["credentials", "create-authority", "--output", &name];
        run_command(Command::new(locate_binary()?).current_dir(disk.get_mount_point()).args(arguments))?;
        disk.lose_unflushed_writes(seed)?;
        assert!(directory.path().join(name).exists(), "seed={seed}");
    }
    Ok(())
}
