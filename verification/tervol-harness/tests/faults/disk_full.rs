//! One full member fails no write. Several refuse or delay writes, but still serve reads and trims.

use std::time::Duration;

use anyhow::{Result, ensure};
use tervol_harness::faults::{EventKind, FaultOptions};
use tervol_harness::report::Outcome;
use tervol_harness::volume::{Operation, split_range};
use tervol_harness::wait_until;
use tervol_nbd::client::{ClientError, Command};

use crate::scenario::*;

const ENOSPC: u32 = 28;
/// A server counts as full below its WAL size plus this margin.
const RESERVE_MARGIN_BYTES: u64 = 256 * MIB;

fn start_scenario(server_count: usize) -> Result<Scenario> {
    start_scenario_with(FaultOptions { server_count, ..FaultOptions::default() })
}

fn start_scenario_with(options: FaultOptions) -> Result<Scenario> {
    let cluster = FaultOptions { has_faulty_disks: true, ..options };
    Scenario::start(Setup { cluster, extra_bytes: 1024 * MIB, ..Setup::default() })
}

/// Writes new extents until one gets ENOSPC, and returns its offset.
fn write_until_full(scenario: &mut Scenario) -> Result<u64> {
    for offset in (scenario.volume.size_bytes..).step_by(MIB as usize).take(1024) {
        if let Err(error) = scenario.write_extent(offset, generate_data(offset, MIB)) {
            let is_full = matches!(error.downcast_ref(), Some(ClientError::RequestFailed { error_code: ENOSPC }));
            return if is_full { Ok(offset) } else { Err(error) };
        }
    }
    anyhow::bail!("no write failed with ENOSPC")
}

/// Once writes succeed again, replaces the load. The old one may have seen only ENOSPC, and only for writes.
fn check_resumption(mut scenario: Scenario) -> Result<()> {
    let offset = scenario.volume.size_bytes + 1023 * MIB;
    wait_until(TIMEOUT, || {
        let servers = scenario.run_tervol(&["server", "list", "--json"])?.replace(' ', "");
        ensure!(!servers.contains("\"is_disk_full\":true"), "a disk is full: {servers}");
        Ok(())
    })?;
    wait_until(TIMEOUT, || scenario.write_extent(offset, generate_data(0, 4096)))?;
    for sample in scenario.stop_load()?.iter_samples() {
        let is_refusal = sample.outcome == Outcome::Failed { error_code: ENOSPC };
        let is_answered = matches!(sample.outcome, Outcome::Succeeded | Outcome::Unsent);
        assert!(is_answered || (is_refusal && sample.request.operation == Operation::Write), "{sample:?}");
    }
    scenario.start_load()?;
    scenario.finish()
}

#[test]
fn name_no_full_volume_in_the_default_metrics() -> Result<()> {
    let mut scenario = start_scenario(3)?;
    let servers = scenario.list_node_names("server")?;
    servers.iter().try_for_each(|server| scenario.get_disk(server).limit_free_space(0))?;
    write_until_full(&mut scenario)?;
    scenario.wait_for(|status| status.is_out_of_space)?;
    let metrics = scenario.fetch_metrics(&scenario.find_controller_leader()?)?;
    assert!(metrics.contains("out_of_space_by_volume{volume=\"\"} 1") && !metrics.contains("\"db\""), "{metrics}");
    servers.iter().for_each(|server| scenario.get_disk(server).clear_faults());
    check_resumption(scenario)
}

/// Another program takes all free space, including the reserve.
#[test]
fn exhaust_all_disks() -> Result<()> {
    let environment = vec![("TERVOL_CONTROLLER_VOLUME_METRICS".into(), "true".into())];
    let mut scenario = start_scenario_with(FaultOptions { server_count: 3, environment, ..FaultOptions::default() })?;
    let servers = scenario.list_node_names("server")?;
    servers.iter().try_for_each(|server| scenario.get_disk(server).limit_free_space(0))?;
    write_until_full(&mut scenario)?;
    let status = scenario.wait_for(|status| status.is_out_of_space && status.full_servers.len() == 3)?;
    assert_ne!(status.health.to_string(), "healthy");
    scenario.wait_for_event(0, EventKind::ServerFull, "server-1")?;
    let text = scenario.run_tervol(&["status"])?;
    assert!(text.contains("server-1 is FULL") && text.contains("(out of space)"), "{text}");
    let metrics = scenario.fetch_metrics(&scenario.find_controller_leader()?)?;
    for sample in ["full_disks_by_server{server=\"server-1\"} 1", "out_of_space_by_volume{volume=\"db\"} 1"] {
        assert!(metrics.contains(sample), "{metrics}");
    }
    scenario.volume.read_back()?;
    scenario.volume.execute_requests(split_range(Operation::Trim, 4 * MIB..12 * MIB))?;
    scenario.check_invariant(OBSERVATION_DURATION, |status| status.primary.is_some())?;
    scenario.volume.read_back()?;
    servers.iter().for_each(|server| scenario.get_disk(server).clear_faults());
    check_resumption(scenario)
}

fn check_exhausted_member(select_server: fn(&Scenario) -> String) -> Result<()> {
    let mut scenario = start_scenario(3)?;
    let server = select_server(&scenario);
    scenario.get_disk(&server).limit_free_space(0)?;
    for offset in (scenario.volume.size_bytes..).step_by(MIB as usize).take(64) {
        scenario.write_extent(offset, generate_data(offset, MIB))?;
    }
    scenario.wait_for_event(0, EventKind::ServerFull, &server)?;
    scenario.wait_for(|status| status.full_servers == [server.as_str()] && !status.is_in_sync_on(&server))?;
    scenario.volume.execute_requests(split_range(Operation::Trim, 4 * MIB..12 * MIB))?;
    scenario.check_invariant(OBSERVATION_DURATION, |status| status.primary.is_some() && status.rebuilds.is_empty())?;
    scenario.volume.read_back()?;
    scenario.get_disk(&server).clear_faults();
    scenario.finish()
}

#[test]
fn exhaust_disk_of_primary() -> Result<()> {
    check_exhausted_member(|scenario| scenario.primary.clone())
}

#[test]
fn exhaust_disk_of_backup() -> Result<()> {
    check_exhausted_member(|scenario| scenario.backups[0].clone())
}

#[test]
fn fill_all_disks_and_free_space_by_trimming() -> Result<()> {
    let mut scenario = start_scenario(3)?;
    let free_bytes = FaultOptions::default().wal_bytes + RESERVE_MARGIN_BYTES + 32 * MIB;
    for server in scenario.list_node_names("server")? {
        scenario.get_disk(&server).limit_free_space(free_bytes)?;
    }
    let (start_offset, end_offset) = (scenario.volume.size_bytes, write_until_full(&mut scenario)?);
    scenario.volume.read_back()?;
    let length = (end_offset - start_offset) as u32;
    scenario.volume.connect()?.execute_command(Command::Trim { offset: start_offset, length })?;
    for offset in (start_offset..end_offset).step_by(MIB as usize) {
        scenario.expect_extent(offset, vec![0; MIB as usize]);
    }
    check_resumption(scenario)
}

/// The guest sees no error. Returns the learner, whose disk is full.
fn fill_rebuild_target(scenario: &Scenario) -> Result<String> {
    let learner = scenario.start_rebuild(MIB)?;
    let mark = scenario.mark_events()?;
    scenario.get_disk(&learner).limit_free_space(0)?;
    scenario.wait_for_event(mark, EventKind::SessionEnded, &learner)?;
    scenario.limit_rebuild_rate(None)?;
    Ok(learner)
}

#[test]
fn rebuild_elsewhere_when_target_is_full() -> Result<()> {
    let scenario = start_scenario(5)?;
    let learner = fill_rebuild_target(&scenario)?;
    scenario.wait_for_replacement(&learner)?;
    wait_for_condition("the replica's files are removed", || {
        Ok(scenario.list_files(&learner, "replica.")?.is_empty())
    })?;
    scenario.finish()
}

#[test]
fn resume_rebuild_when_only_target_has_space_again() -> Result<()> {
    let scenario = start_scenario(4)?;
    let learner = fill_rebuild_target(&scenario)?;
    scenario.check_invariant(Duration::from_secs(3), |status| !status.is_in_sync_on(&learner))?;
    scenario.wait_for_progress()?;
    scenario.get_disk(&learner).clear_faults();
    assert!(scenario.wait_for_health()?.is_in_sync_on(&learner));
    scenario.finish()
}
