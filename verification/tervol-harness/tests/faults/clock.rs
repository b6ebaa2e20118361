//! Each node's wall clock jumps by years, through libfaketime. The machine's clock is never changed.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use tervol_harness::faults::{EventKind, FaultOptions};
use tervol_harness::process::run_command;

use crate::scenario::*;

const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);

fn find_libfaketime() -> Result<PathBuf> {
    let directories =
        [format!("/usr/lib/{}-linux-gnu", std::env::consts::ARCH), "/usr/lib64".into(), "/usr/lib".into()];
    let mut paths =
        directories.into_iter().map(|directory| PathBuf::from(directory).join("faketime/libfaketimeMT.so.1"));
    paths.find(|path| path.exists()).context("libfaketime is not installed")
}

fn get_offset_path(scenario: &Scenario, node: &str) -> PathBuf {
    scenario.get_scratch_directory().join(format!("{node}.faketime"))
}

fn set_clock_offset(scenario: &Scenario, node: &str, offset: &str) -> Result<()> {
    let temporary_path = scenario.get_scratch_directory().join("faketime");
    fs::write(&temporary_path, offset)?;
    Ok(fs::rename(temporary_path, get_offset_path(scenario, node))?)
}

fn start_with_fake_clock(scenario: &Scenario, node: &str) -> Result<()> {
    let mut command = scenario.create_tervol_command();
    command.args(["cluster", "start-node", node, "--directory"]).arg(scenario.get_cluster_directory());
    command.env("LD_PRELOAD", find_libfaketime()?).env("FAKETIME_TIMESTAMP_FILE", get_offset_path(scenario, node));
    // The kernel never steps the monotonic clock. The pause tests cover its gaps.
    command.envs([("FAKETIME_CACHE_DURATION", "1"), ("FAKETIME_DONT_FAKE_MONOTONIC", "1"), ("NO_FAKE_STAT", "1")]);
    run_command(&mut command).map(drop)
}

#[test]
fn jump_wall_clocks_in_both_directions() -> Result<()> {
    let mut scenario = Scenario::start(FaultOptions::default())?;
    let nodes: Vec<_> = scenario.list_nodes()?.into_iter().map(|node| node.name).collect();
    scenario.stop_load()?.check_no_errors()?;
    scenario.stop_all_nodes()?;
    for node in &nodes {
        set_clock_offset(&scenario, node, "+0")?;
        start_with_fake_clock(&scenario, node)?;
    }
    scenario.wait_for(|status| status.primary.is_some())?;
    scenario.start_load()?;
    scenario.wait_for_health()?;

    for (controller_offset, other_offsets) in [("+20y", ["-20y", "+3h"]), ("-20y", ["+20y", "-3h"])] {
        let mark = scenario.mark_events()?;
        for (index, node) in nodes.iter().enumerate() {
            let offset = if node.starts_with("controller") { controller_offset } else { other_offsets[index % 2] };
            set_clock_offset(&scenario, node, offset)?;
        }
        scenario.check_invariant(OBSERVATION_DURATION, |status| status.primary.is_some())?;
        scenario.wait_for_progress()?;
        assert!(scenario.find_events(mark, EventKind::ElectionStarted, None)?.is_empty());

        // A failover and a rebuild need new TLS handshakes between nodes that disagree by decades.
        let primary = scenario.get_primary()?;
        scenario.kill_node(&primary)?;
        scenario.wait_for_replacement(&primary)?;
        start_with_fake_clock(&scenario, &primary)?;
        wait_for_condition("the replica's files are removed", || {
            Ok(scenario.list_files(&primary, "replica.")?.is_empty())
        })?;

        let election = scenario.wait_for_event(mark, EventKind::ElectionStarted, &primary)?;
        let event_time = Duration::from_millis(election.unix_milliseconds);
        assert!(event_time.abs_diff(SystemTime::UNIX_EPOCH.elapsed()?) > 19 * YEAR, "the clock did not jump");
    }
    scenario.finish()
}
