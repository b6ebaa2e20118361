//! The false alarms of slow-server detection and of hedging, on a busy machine without a fault.

use std::fs::File;
use std::num::NonZero;
use std::os::unix::fs::FileExt;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rustix::process::{Signal, kill_process};

use crate::faults::{Event, EventKind, FaultCluster, FaultOptions};
use crate::figures::Figures;
use crate::process::map_in_parallel;
use crate::report::{Latencies, Sample};
use crate::volume::Operation;
use crate::{CheckedVolume, Load, LoadOptions, LoadReport};

/// The requests up to this long after an election are counted as its cost.
const ELECTION_DURATION: Duration = Duration::from_millis(250);

#[derive(Debug, clap::Args)]
pub struct NoiseArguments {
    #[arg(long, default_value = "1h", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// 4 KiB requests per second over all volumes
    #[arg(long, default_value_t = 5000.0)]
    rate: f64,
    #[arg(long, default_value = "10")]
    volumes: NonZero<usize>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// Each source alternates between idle times and bursts, both log-uniform.
#[derive(Clone, Copy)]
enum NoiseSource {
    /// Spins on one core half of the time.
    Processor,
    /// Writes and flushes on the servers' file system.
    Disk,
    /// Stops a random server.
    Pause,
}

impl NoiseSource {
    fn run_bursts(self, cluster: &FaultCluster, seed: u64, end_time: Instant) -> Result<()> {
        let random = &mut SmallRng::seed_from_u64(seed);
        let servers = cluster.list_node_names("server")?;
        let file = File::create(cluster.get_scratch_directory().join(format!("noise-{seed}")))?;
        while Instant::now() < end_time {
            thread::sleep(sample_duration(random, 0.1, 5.0));
            match self {
                Self::Processor => {
                    let burst_end = Instant::now() + sample_duration(random, 0.1, 5.0);
                    while Instant::now() < burst_end {}
                }
                Self::Disk => {
                    file.write_all_at(&vec![1; 1 << random.random_range(20..27)], 0)?;
                    file.sync_data()?;
                }
                Self::Pause => {
                    let pid = cluster.signal_node(servers.choose(random).context("no server runs")?, Signal::STOP)?;
                    thread::sleep(sample_duration(random, 0.002, 0.05));
                    kill_process(pid, Signal::CONT)?;
                }
            }
        }
        Ok(())
    }
}

fn sample_duration(random: &mut SmallRng, min_seconds: f64, max_seconds: f64) -> Duration {
    Duration::from_secs_f64(min_seconds * (max_seconds / min_seconds).powf(random.random()))
}

/// Fails if data moves.
pub fn run_benchmark(arguments: &NoiseArguments) -> Result<()> {
    let cluster =
        FaultCluster::start(&FaultOptions { server_count: 5, wal_bytes: 256 << 20, ..FaultOptions::default() })?;
    let create_volume = |index| cluster.create_volume(&format!("volume-{index}"), 64 << 20);
    let volumes = (0..arguments.volumes.get()).map(create_volume).collect::<Result<Vec<_>>>()?;
    volumes.iter().try_for_each(CheckedVolume::fill)?;
    let event_mark = cluster.list_events(0)?.last().context("the cluster has no event")?.sequence;
    let NoiseArguments { rate, seed, .. } = *arguments;
    let options =
        LoadOptions { requests_per_second: Some(rate), volume_skew: 1.0, block_skew: 0.9, seed, ..Default::default() };
    let load = Load::start(&volumes, options)?;
    let start_unix_time = SystemTime::UNIX_EPOCH.elapsed()? - load.get_start_time().elapsed();
    let end_time = load.get_start_time() + arguments.duration;
    let processors = vec![NoiseSource::Processor; thread::available_parallelism()?.get()];
    let sources: Vec<_> =
        (seed << 32..).zip(processors.into_iter().chain([NoiseSource::Disk, NoiseSource::Pause])).collect();
    map_in_parallel(&sources, |(seed, source)| source.run_bursts(&cluster, *seed, end_time))?;
    let report = load.stop();
    report.check_no_errors()?;
    volumes.iter().try_for_each(CheckedVolume::read_back)?;

    let text = cluster.run_tervol(&["events", "--json", "--limit=1000", &format!("--after={event_mark}")])?;
    let events: Vec<Event> = serde_json::from_str(&text)?;
    let iter_events = |kind| events.iter().filter(move |event| event.kind == kind);
    iter_events(EventKind::ElectionStarted).for_each(|event| println!("election: {}", event.detail));
    let get_time = |event: &Event| Duration::from_millis(event.unix_milliseconds).saturating_sub(start_unix_time);
    let mut figures =
        summarize_latencies(&report, &iter_events(EventKind::ElectionStarted).map(get_time).collect::<Vec<_>>());
    for counter in ["guest_reads", "hedged_reads", "hedged_read_wins"] {
        figures.add_figure(counter, cluster.sum_counter(counter)? as f64);
    }
    let session_count = iter_events(EventKind::SessionStarted).count();
    figures.add_figure("flagged_servers", iter_events(EventKind::ServerSlow).count() as f64);
    figures.add_figure("rebuild_sessions", session_count as f64);
    print!("{figures}");
    ensure!(session_count == 0, "noise alone started session_count={session_count} rebuilds");
    cluster.close()
}

fn summarize_latencies(report: &LoadReport, election_times: &[Duration]) -> Figures {
    let compute_quantile = |quantile, is_counted: &dyn Fn(&&Sample) -> bool| {
        report
            .iter_samples()
            .filter(is_counted)
            .map(Sample::get_latency)
            .collect::<Latencies>()
            .get_quantile_ms(quantile)
    };
    let is_unaffected = |sample: &&Sample| {
        election_times
            .iter()
            .all(|time| sample.completion_time < *time || sample.intended_time > *time + ELECTION_DURATION)
    };
    let is_read = |sample: &&Sample| sample.request.operation == Operation::Read;
    let mut figures = Figures::default();
    figures.add_figure("read_p99_ms", compute_quantile(0.99, &is_read));
    figures.add_figure("read_p999_ms", compute_quantile(0.999, &is_read));
    figures.add_figure("p999_ms", compute_quantile(0.999, &|_| true));
    figures.add_figure("p999_outside_elections_ms", compute_quantile(0.999, &is_unaffected));
    figures.add_figure("elections", election_times.len() as f64);
    figures
}
