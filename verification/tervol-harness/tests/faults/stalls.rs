//! Replicas that stall just past the failure timeout catch up without a full copy.

use std::thread;
use std::time::Duration;

use anyhow::Result;
use tervol_harness::faults::{DiskFault, EventKind, FaultOptions};

use crate::scenario::*;

const STALL_DURATION: Duration = Duration::from_millis(1500);
const VOLUME_BYTES: u64 = 128 * MIB;

/// Stalls a backup, the primary, then all replicas. `set_stalled` gets a server and its next state.
fn check_stalls(options: FaultOptions, set_stalled: impl Fn(&Scenario, &str, bool) -> Result<()>) -> Result<()> {
    let replacement_delay = Duration::from_secs(60);
    let cluster = FaultOptions { replacement_delay, has_faulty_disks: true, ..options };
    let absence_event = cluster.get_absence_event();
    let scenario = Scenario::start(Setup { cluster, checked_bytes: VOLUME_BYTES, ..Setup::default() })?;
    let (initial_bytes, mark) = (scenario.sum_counter("base_lane_bytes_sent")?, scenario.mark_events()?);
    let (primary, [first_backup, second_backup]) = (&scenario.primary, &scenario.backups);
    for servers in [&[first_backup][..], &[primary], &[primary, first_backup, second_backup]] {
        servers.iter().try_for_each(|server| set_stalled(&scenario, server, true))?;
        thread::sleep(STALL_DURATION);
        if let [server] = servers {
            // The stall must last until the cluster has reacted to it.
            let kind = if *server == primary { EventKind::ElectionStarted } else { absence_event };
            scenario.wait_for_event(mark, kind, server)?;
        }
        servers.iter().try_for_each(|server| set_stalled(&scenario, server, false))?;
        scenario.wait_for_progress()?;
        scenario.wait_for_health()?;
    }
    let copied_bytes = scenario.sum_counter("base_lane_bytes_sent")? - initial_bytes;
    eprintln!("copied_bytes={copied_bytes} of {VOLUME_BYTES}");
    assert!(copied_bytes < VOLUME_BYTES / 4);
    assert!(scenario.find_events(mark, EventKind::LearnerPlaced, None)?.is_empty());
    scenario.finish()
}

fn check_process_stalls(options: FaultOptions) -> Result<()> {
    check_stalls(options, |scenario, server, is_stalled| match is_stalled {
        true => scenario.pause_node(server),
        false => scenario.resume_node(server),
    })
}

fn check_disk_stalls(options: FaultOptions) -> Result<()> {
    check_stalls(options, |scenario, server, is_stalled| {
        match is_stalled {
            true => scenario.get_disk(server).inject_fault(DiskFault::Hang),
            false => scenario.get_disk(server).clear_faults(),
        }
        Ok(())
    })
}

#[test]
fn catch_up_after_process_stalls() -> Result<()> {
    check_process_stalls(FaultOptions::without_backlog())
}

#[test]
fn replay_after_process_stalls() -> Result<()> {
    check_process_stalls(FaultOptions::default())
}

#[test]
fn catch_up_after_disk_stalls() -> Result<()> {
    check_disk_stalls(FaultOptions::without_backlog())
}

#[test]
fn replay_after_disk_stalls() -> Result<()> {
    check_disk_stalls(FaultOptions::default())
}
