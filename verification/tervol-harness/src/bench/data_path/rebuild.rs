//! Kills the server of a backup under a database's load, and measures the guest until the replica is replaced.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;

use crate::figures::Figures;
use crate::report::Latencies;
use crate::status::Role;
use crate::volume::Operation;
use crate::{CheckedVolume, ClusterOptions, Load, LoadOptions, LocalCluster};

const REBUILD_TIMEOUT: Duration = Duration::from_secs(120);

/// All `connections` are of one volume. The reference without a fault takes `duration`, after a warmup of half that.
pub(super) fn measure_rebuild(
    cluster: &LocalCluster,
    connections: &[CheckedVolume],
    options: LoadOptions,
    duration: Duration,
) -> Result<Figures> {
    let CheckedVolume { name, size_bytes, .. } = &connections[0];
    let server = cluster.find_server(name, Role::Backup)?;
    let load = Load::start(connections, options)?;
    std::thread::sleep(duration * 3 / 2);
    let kill_time = load.get_start_time().elapsed();
    cluster.kill_node(&server)?;
    cluster.wait_until_replaced(name, &server, REBUILD_TIMEOUT)?;
    let rebuild = kill_time + ClusterOptions::default().replacement_delay..load.get_start_time().elapsed();
    let report = load.stop();
    report.check_no_errors()?;
    let compute_quantile_us = |interval: Range<Duration>, quantile| {
        let writes = report.volumes.iter().flat_map(|volume| volume.iter_samples(Operation::Write));
        let writes = writes.filter(|sample| interval.contains(&sample.intended_time));
        writes.map(|sample| sample.get_latency()).collect::<Latencies>().get_quantile_ms(quantile) * 1e3
    };
    let mut figures = Figures::default();
    figures.add_figure("reference_write_p99_us", compute_quantile_us(duration / 2..kill_time, 0.99));
    figures.add_figure("write_p99_us", compute_quantile_us(rebuild.clone(), 0.99));
    figures.add_figure("max_write_us", compute_quantile_us(kill_time..rebuild.end, 1.0));
    figures.add_figure("rebuild_mb_per_s", *size_bytes as f64 / 1e6 / (rebuild.end - rebuild.start).as_secs_f64());
    Ok(figures)
}
