//! All processes die at once under load. After a restart, every acknowledged write must be there.

use std::time::Instant;

use anyhow::Result;

use crate::cluster::STEP_TIMEOUT;
use crate::figures::Figures;
use crate::report::Outcome;
use crate::volume::Operation;
use crate::{ClusterOptions, Load, LoadOptions, LocalCluster};

const SECONDS_OF_LOAD: u64 = 3;

pub fn check_restart(size_bytes: u64, requests_per_second: u32, restart_count: u64) -> Result<Figures> {
    let cluster = LocalCluster::start(ClusterOptions::default())?;
    let volumes = [cluster.create_volume("disk", size_bytes)?];
    volumes[0].fill()?;
    let mut acknowledged_count = 0;
    let mut interrupted_count = 0;
    let mut longest_restart_seconds = 0.0;
    for seed in 0..restart_count {
        // Every second round is a closed loop, so that writes are in flight at every stage when the processes die.
        let rate = seed.is_multiple_of(2).then_some(requests_per_second.into());
        let options = LoadOptions { requests_per_second: rate, max_in_flight: 64, seed, ..LoadOptions::create_mixed() };
        let load = Load::start(&volumes, options)?;
        load.wait_for_progress(SECONDS_OF_LOAD * u64::from(requests_per_second), STEP_TIMEOUT)?;
        cluster.kill_all_nodes()?;
        let report = load.stop();
        report.check_no_wrong_blocks()?;
        for sample in report.iter_samples().filter(|sample| sample.request.operation != Operation::Read) {
            acknowledged_count += u32::from(sample.outcome == Outcome::Succeeded);
            interrupted_count += u32::from(sample.outcome == Outcome::Lost);
        }

        let start_time = Instant::now();
        cluster.start_all_nodes()?;
        volumes[0].connect()?.read_at(0, 4096)?;
        longest_restart_seconds = start_time.elapsed().as_secs_f64().max(longest_restart_seconds);
        volumes[0].read_back()?;
    }
    cluster.compare_replicas(&volumes)?;
    cluster.close();

    let mut figures = Figures::default();
    figures.add_figure("count", restart_count as f64);
    figures.add_figure("acknowledged_writes", acknowledged_count.into());
    figures.add_figure("interrupted_writes", interrupted_count.into());
    figures.add_figure("longest_seconds_to_first_read", longest_restart_seconds);
    Ok(figures)
}
