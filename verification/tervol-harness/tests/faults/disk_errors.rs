//! Disks that return EIO or hang. The volume moves away and does not keep returning.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tervol_harness::faults::{DiskFault, EventKind, FaultOptions};

use crate::scenario::*;

/// The controller gives up on a target after three sessions without progress.
const MAX_SESSION_COUNT: usize = 3;
const SUPERVISION_DURATION: Duration = Duration::from_secs(12);

/// The primary's disk fails for good, and a supervisor restarts its server whenever it exits.
fn check_failing_disk(fault: DiskFault) -> Result<()> {
    let scenario = Scenario::start(FaultOptions { has_faulty_disks: true, ..FaultOptions::default() })?;
    let (failed_node, mark) = (&scenario.primary, scenario.mark_events()?);
    scenario.limit_rebuild_rate(Some(4 * MIB))?;
    scenario.get_disk(failed_node).inject_fault(fault);
    wait_for_condition("the server exits", || Ok(scenario.find_running_pid(failed_node)?.is_none()))?;
    scenario.wait_for_log(failed_node, "Input/output error")?;
    scenario.wait_for_failover(failed_node)?;
    scenario.wait_for_progress()?;

    let (start_time, mut restart_count) = (Instant::now(), 0);
    while start_time.elapsed() < SUPERVISION_DURATION || !scenario.get_status()?.is_healthy_without(failed_node) {
        ensure!(start_time.elapsed() < TIMEOUT, "the replica on {failed_node} was not replaced");
        if scenario.find_running_pid(failed_node)?.is_none() {
            // The start fails if recovery itself meets the fault.
            restart_count += u32::from(scenario.start_node(failed_node).is_ok());
        }
        thread::sleep(Duration::from_millis(200));
    }
    let session_count = scenario.find_events(mark, EventKind::SessionStarted, Some(failed_node))?.len();
    eprintln!("fault={fault:?} restart_count={restart_count} session_count={session_count}");
    assert!(session_count <= MAX_SESSION_COUNT);
    scenario.get_disk(failed_node).clear_faults();
    scenario.finish()
}

#[test]
fn replace_disk_that_fails_all_writes() -> Result<()> {
    check_failing_disk(DiskFault::FailWrites { pattern: "" })
}

#[test]
fn replace_disk_that_fails_flushes() -> Result<()> {
    check_failing_disk(DiskFault::FailFlushes)
}

/// Recovery succeeds on such a disk, so its server keeps coming back.
#[test]
fn replace_disk_that_fails_only_data_writes() -> Result<()> {
    check_failing_disk(DiskFault::FailWrites { pattern: ".data." })
}

#[test]
fn replace_disk_that_hangs_under_a_responsive_process() -> Result<()> {
    let scenario = Scenario::start(FaultOptions { has_faulty_disks: true, ..FaultOptions::default() })?;
    let (failed_node, mark) = (&scenario.primary, scenario.mark_events()?);
    scenario.get_disk(failed_node).inject_fault(DiskFault::Hang);
    scenario.wait_for_failover(failed_node)?;
    scenario.wait_for_progress()?;
    scenario.wait_for_replacement(failed_node)?;

    // The process still answers scrapes and sends heartbeats, which report the stall.
    scenario.fetch_metrics(failed_node)?;
    assert!(scenario.run_tervol(&["server", "list", "--json"])?.replace(' ', "").contains("\"is_disk_stalled\":true"));
    // Even as the only candidate, it gets no rebuild.
    scenario.kill_node(&scenario.spares[0])?;
    scenario.wait_for(|status| !status.is_in_sync_on(&scenario.spares[0]))?;
    scenario.check_invariant(OBSERVATION_DURATION, |status| status.rebuilds.is_empty())?;
    assert!(scenario.find_events(mark, EventKind::SessionStarted, Some(failed_node))?.is_empty());

    scenario.get_disk(failed_node).clear_faults();
    scenario.wait_for_replacement(&scenario.spares[0])?;
    scenario.finish()
}
