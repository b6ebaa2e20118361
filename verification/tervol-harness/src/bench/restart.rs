//! The guests' stalls and the time to health when a server with many nearly empty replicas is away for a few seconds.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::process::Signal;

use crate::status::Health;
use crate::{ClusterOptions, Load, LoadOptions, LocalCluster, wait_until};

const TIMEOUT: Duration = Duration::from_secs(300);

#[derive(clap::Args)]
pub struct RestartArguments {
    /// Each of the three servers has a replica of every volume
    #[arg(long, default_value_t = 1000)]
    volumes: usize,
    /// Volumes with a guest, which sends 4 requests per second
    #[arg(long, default_value_t = 200)]
    attached: usize,
    #[arg(long, default_value = "6s", value_parser = humantime::parse_duration)]
    absence: Duration,
}

/// Calls `function` with each index below `count`, on `thread_count` threads. Returns the results in order.
pub(super) fn map_in_parallel<Output: Send>(
    count: usize,
    thread_count: usize,
    function: impl Fn(usize) -> Result<Output> + Sync,
) -> Result<Vec<Output>> {
    let indexes = Vec::from_iter(0..count);
    std::thread::scope(|scope| {
        let chunks = indexes.chunks(count.div_ceil(thread_count).max(1));
        let threads =
            Vec::from_iter(chunks.map(|chunk| scope.spawn(|| Vec::from_iter(chunk.iter().copied().map(&function)))));
        threads.into_iter().flat_map(|thread| thread.join().expect("the function does not panic")).collect()
    })
}

pub fn run_benchmark(arguments: &RestartArguments) -> Result<()> {
    let cluster = LocalCluster::start(ClusterOptions {
        server_count: 3,
        replacement_delay: TIMEOUT,
        ..ClusterOptions::default()
    })?;
    let volumes = map_in_parallel(arguments.volumes, 16, |index| {
        let volume = cluster.create_volume(&format!("volume-{index}"), 64 << 10)?;
        volume.fill().map(|()| volume)
    })?;
    let attached_volumes = &volumes[..arguments.attached.min(volumes.len())];
    for (case, server) in [("planned", "server-1"), ("crash", "server-2"), ("silence", "server-3")] {
        let requests_per_second = Some(4.0 * attached_volumes.len() as f64);
        let load = Load::start(attached_volumes, LoadOptions { requests_per_second, ..LoadOptions::default() })?;
        load.wait_for_progress(1, TIMEOUT)?;
        load.take_report().check_no_errors()?;
        match case {
            "planned" => {
                cluster.run_tervol(&["server", "maintenance", server])?;
                cluster.signal_node(server, Signal::TERM)?;
            }
            "crash" => cluster.kill_node(server)?,
            _ => cluster.pause_node(server)?,
        }
        std::thread::sleep(arguments.absence);
        let return_time = Instant::now();
        if case == "silence" { cluster.resume_node(server) } else { cluster.start_node(server) }?;
        cluster.run_tervol(&["server", "activate", server])?;
        wait_until(TIMEOUT, || {
            let count =
                cluster.list_volume_statuses()?.iter().filter(|status| status.health != Health::Healthy).count();
            ensure!(count == 0, "volume_count={count} are not healthy");
            Ok(())
        })?;
        println!("{case}_healthy_seconds: {:.2}", return_time.elapsed().as_secs_f64());
        let report = load.stop();
        report.check_no_errors()?;
        let max_latency = report.iter_samples().map(|sample| sample.get_latency()).max().unwrap_or_default();
        println!("{case}_max_latency_ms: {}", max_latency.as_millis());
    }
    map_in_parallel(volumes.len(), 16, |index| volumes[index].read_back())?;
    cluster.close();
    Ok(())
}
