//! A server dies under fio's writes, a spare takes its place, and the rebuilt replica serves every block.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::fio::{Fio, Target};
use crate::cluster::STEP_TIMEOUT;
use crate::figures::Figures;
use crate::{ClusterOptions, LocalCluster, Role};

const VOLUME_NAME: &str = "disk";
const TIME_BEFORE_KILL: Duration = Duration::from_secs(3);
const REBUILD_TIMEOUT: Duration = Duration::from_secs(30 * 60);

#[derive(Debug)]
pub struct FailoverOptions {
    pub size_bytes: u64,
    pub writes_per_second: u32,
    /// Bytes per second.
    pub spare_link_rate: Option<u64>,
    pub fault_target: Role,
}

pub fn check_failover(options: &FailoverOptions) -> Result<Figures> {
    let cluster = LocalCluster::start(ClusterOptions { server_count: 4, ..ClusterOptions::default() })?;
    let uri = cluster.create_volume(VOLUME_NAME, options.size_bytes)?.uri;
    let fio = Fio::new(options.size_bytes, cluster.get_scratch_directory());
    fio.fill_target(Target::Nbd(&uri))?;
    cluster.wait_until_healthy(VOLUME_NAME, STEP_TIMEOUT)?;
    let spare = cluster.list_spare_servers(VOLUME_NAME)?.remove(0);
    if let Some(link_rate) = options.spare_link_rate {
        cluster.throttle_node(&spare, link_rate)?;
    }

    let mut writes = fio.start_random_writes(&uri, options.writes_per_second)?;
    thread::sleep(TIME_BEFORE_KILL);
    let fault_target = cluster.find_server(VOLUME_NAME, options.fault_target)?;
    let kill_time = Instant::now();
    cluster.kill_node(&fault_target)?;
    let mut peak_retained_log_bytes = 0;
    let status = cluster.wait_for_status(VOLUME_NAME, REBUILD_TIMEOUT, |status| {
        let peaks = status.rebuilds.iter().map(|rebuild| rebuild.state.peak_retained_log_bytes);
        peak_retained_log_bytes = peaks.fold(peak_retained_log_bytes, u64::max);
        status.is_healthy_without(&fault_target) || writes.check_running().is_err()
    })?;
    let redundancy_duration = kill_time.elapsed();
    // Further writes would overwrite the blocks that the rebuild copied.
    let summary = writes.stop()?;
    ensure!(status.is_in_sync_on(&spare), "spare={spare} is not in sync in {status:?}");

    // Frees disk space for the reference file.
    cluster.wipe_node(&fault_target)?;
    if options.spare_link_rate.is_some() {
        cluster.unthrottle_node(&spare)?;
    }
    cluster.run_tervol(&["volume", "set-primary", VOLUME_NAME, &spare])?;
    let verified_block_count = fio.verify_blocks(&uri)?;
    fio.compare_with_reference(&uri, summary.write_count)?;
    let primary = cluster.find_server(VOLUME_NAME, Role::Primary)?;
    ensure!(primary == spare, "primary={primary} served the reads, expected spare={spare}");
    cluster.close();

    let mut figures = Figures::default();
    figures.add_figure("writes_per_second", summary.writes_per_second.round());
    figures.add_figure("write_p99_ms", summary.p99_latency_ms);
    figures.add_figure("max_write_latency_ms", summary.max_latency_ms);
    figures.add_figure("full_redundancy_seconds", redundancy_duration.as_secs_f64());
    figures.add_figure("peak_retained_log_mib", peak_retained_log_bytes as f64 / f64::from(1 << 20));
    figures.add_figure("verified_blocks", verified_block_count as f64);
    Ok(figures)
}
