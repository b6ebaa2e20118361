//! A cluster on separate machines: one `client` per gateway, one `watch`, and a `summary` of the clients' results.
//!
//! The clients follow one schedule from a common start time, so their clocks must agree to within a second.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::figures::Figures;
use crate::process::{locate_binary, map_in_parallel, run_command};
use crate::report::Outcome;
use crate::volume::Operation;
use crate::{CheckedVolume, Load, LoadOptions, LoadReport};

/// The figures exclude the start and the end of a phase, when not all clients may be in it.
const PHASE_MARGIN: Duration = Duration::from_secs(2);
/// Between the phases, for the backlog of the closed loop to drain.
const PHASE_GAP: Duration = Duration::from_secs(5);
const WATCH_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Each poll starts a process on a machine that generates load.
const CLIENT_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The number of volumes that the fill and the final check process at once.
const CONCURRENT_VOLUME_COUNT: usize = 10;
const STATUS_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Debug, clap::Subcommand)]
pub enum ScaleOutCommand {
    /// Create and fill volumes, run a closed loop, an open loop, and the open loop during a fault, and read back
    Client(ClientArguments),
    /// Wait until a server of the cluster of TERVOL_CONFIG is offline, and time the recovery
    Watch,
    /// Combine the result files of all clients
    Summary {
        #[arg(long)]
        servers: u32,
        #[arg(required = true)]
        results: Vec<PathBuf>,
    },
}

#[derive(Debug, clap::Args)]
pub struct ClientArguments {
    /// The prefix of this client's volume names
    #[arg(long)]
    name: String,
    /// The NBD socket of this machine's gateway
    #[arg(long)]
    socket: PathBuf,
    /// When the closed loop starts, as in 2030-01-31T12:00:00Z. The fill must end before
    #[arg(long, value_parser = humantime::parse_rfc3339)]
    start_time: SystemTime,
    #[arg(long)]
    output: PathBuf,
    #[arg(long, default_value_t = 50)]
    volumes: usize,
    #[arg(long, default_value = "16MiB")]
    volume_size: ByteSize,
    /// Requests in flight per volume in the closed loop
    #[arg(long, default_value_t = 2)]
    queue_depth: usize,
    /// Requests per second of this client in the open loop
    #[arg(long, default_value_t = 1500.0)]
    rate: f64,
    /// Duration of the closed loop, and of the open loop without a fault
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration)]
    phase_duration: Duration,
    /// The later phases are skipped
    #[arg(long, value_enum, default_value_t = Phase::Fault)]
    last_phase: Phase,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum)]
enum Phase {
    ClosedLoop,
    OpenLoop,
    /// The open loop continues until a server has been destroyed and its replicas are replaced
    Fault,
}

#[derive(Serialize, Deserialize)]
struct PhaseResult {
    requests_per_second: f64,
    longest_stall: Duration,
    /// (microseconds, count).
    write_latencies: Vec<(u64, u64)>,
}

/// Written only if every answer was right.
type ClientResult = BTreeMap<Phase, PhaseResult>;

pub fn run_command_line(command: &ScaleOutCommand) -> Result<()> {
    match command {
        ScaleOutCommand::Client(arguments) => return run_client(arguments),
        ScaleOutCommand::Watch => print!("{}", watch_recovery(WATCH_POLL_INTERVAL)?),
        ScaleOutCommand::Summary { servers, results } => print!("{}", summarize_results(*servers, results)?),
    }
    Ok(())
}

fn run_tervol(arguments: &[&str]) -> Result<String> {
    run_command(Command::new(locate_binary()?).args(arguments))
}

fn sleep_until(time: SystemTime) -> Result<()> {
    let delay = time.duration_since(SystemTime::now());
    sleep(delay.map_err(|error| anyhow::anyhow!("this client is behind its schedule by {:?}", error.duration()))?);
    Ok(())
}

fn run_client(arguments: &ClientArguments) -> Result<()> {
    let ClientArguments { start_time, phase_duration, .. } = *arguments;
    let mut volumes = Vec::new();
    for name in (0..arguments.volumes).map(|index| format!("{}-{index}", arguments.name)) {
        run_tervol(&["volume", "create", &name, "--size", &arguments.volume_size.0.to_string()])?;
        let uri = tervol_nbd::format_export_uri(&arguments.socket, &name);
        volumes.push(CheckedVolume::new(&name, &uri, arguments.volume_size.0));
    }
    volumes
        .chunks(CONCURRENT_VOLUME_COUNT)
        .try_for_each(|volumes| map_in_parallel(volumes, CheckedVolume::fill).map(drop))?;
    eprintln!("Filled at {}", humantime::format_rfc3339_seconds(SystemTime::now()));

    let request_sizes = vec![(4 << 10, 90.0), (16 << 10, 8.0), (64 << 10, 2.0)];
    let options = LoadOptions { block_skew: 0.9, request_sizes, seed: rand::random(), ..LoadOptions::default() };
    sleep_until(start_time)?;
    let load = Load::start(
        &volumes,
        LoadOptions { requests_per_second: None, max_in_flight: arguments.queue_depth, ..options.clone() },
    )?;
    sleep(phase_duration);
    let mut result = ClientResult::from([(Phase::ClosedLoop, summarize_phase(&load.stop(), Duration::ZERO)?)]);

    if arguments.last_phase >= Phase::OpenLoop {
        sleep(((start_time + phase_duration + PHASE_GAP).duration_since(SystemTime::now())).unwrap_or_default());
        let load = Load::start(
            &volumes,
            LoadOptions { requests_per_second: Some(arguments.rate), volume_skew: 1.0, ..options },
        )?;
        sleep(phase_duration);
        let report = load.take_report();
        result.insert(Phase::OpenLoop, summarize_phase(&report, Duration::ZERO)?);
        if arguments.last_phase == Phase::Fault {
            eprintln!("A server may be destroyed from now on");
            watch_recovery(CLIENT_POLL_INTERVAL)?;
            sleep(PHASE_MARGIN);
            result.insert(Phase::Fault, summarize_phase(&load.stop(), report.duration)?);
        } else {
            load.stop().check_no_errors()?;
        }
    }

    let check_volume =
        |volume: &CheckedVolume| volume.read_back().and_then(|_| run_tervol(&["volume", "verify", &volume.name]));
    volumes.chunks(CONCURRENT_VOLUME_COUNT).try_for_each(|volumes| map_in_parallel(volumes, check_volume).map(drop))?;
    Ok(std::fs::write(&arguments.output, serde_json::to_vec(&result)?)?)
}

fn create_histogram() -> Histogram<u64> {
    Histogram::new(2).expect("two significant digits are valid")
}

fn summarize_phase(report: &LoadReport, start_time: Duration) -> Result<PhaseResult> {
    report.check_no_errors()?;
    let interval = start_time + PHASE_MARGIN..report.duration.saturating_sub(PHASE_MARGIN);
    ensure!(!interval.is_empty(), "a phase must last longer than {:?}", 2 * PHASE_MARGIN);
    let mut request_count = 0;
    let mut histogram = create_histogram();
    for sample in report
        .iter_samples()
        .filter(|sample| sample.outcome == Outcome::Succeeded && interval.contains(&sample.intended_time))
    {
        request_count += 1;
        if sample.request.operation == Operation::Write {
            histogram.record(sample.get_latency().as_micros() as u64)?;
        }
    }
    Ok(PhaseResult {
        requests_per_second: f64::from(request_count) / (interval.end - interval.start).as_secs_f64(),
        longest_stall: report.compute_longest_stall(),
        write_latencies: histogram
            .iter_recorded()
            .map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()))
            .collect(),
    })
}

fn summarize_results(server_count: u32, paths: &[PathBuf]) -> Result<Figures> {
    let read_result = |path: &PathBuf| -> Result<ClientResult> { Ok(serde_json::from_slice(&std::fs::read(path)?)?) };
    let results = paths.iter().map(|path| read_result(path).with_context(|| format!("cannot read {}", path.display())));
    let results = results.collect::<Result<Vec<_>>>()?;
    let mut figures = Figures::default();
    figures.add_figure("clients", results.len() as f64);
    for (key, phase) in [(Phase::ClosedLoop, "closed_loop"), (Phase::OpenLoop, "open_loop"), (Phase::Fault, "fault")] {
        if !results.iter().all(|result| result.contains_key(&key)) {
            continue;
        }
        let mut histogram = create_histogram();
        let phases = results.iter().map(|result| &result[&key]);
        for (microseconds, count) in phases.clone().flat_map(|phase| &phase.write_latencies) {
            histogram.record_n(*microseconds, *count)?;
        }
        let rate: f64 = phases.clone().map(|phase| phase.requests_per_second).sum();
        let longest_stall = phases.map(|phase| phase.longest_stall).max().unwrap_or_default();
        figures
            .add_figure(&format!("{phase}_requests_per_second_per_server"), (rate / f64::from(server_count)).round());
        figures.add_figure(&format!("{phase}_write_p50_ms"), histogram.value_at_quantile(0.5) as f64 / 1e3);
        figures.add_figure(&format!("{phase}_write_p99_ms"), histogram.value_at_quantile(0.99) as f64 / 1e3);
        figures.add_figure(&format!("{phase}_longest_stall_ms"), longest_stall.as_secs_f64() * 1e3);
    }
    Ok(figures)
}

fn wait_for_status(interval: Duration, condition: impl Fn(&Value) -> bool) -> Result<Value> {
    let start_time = Instant::now();
    loop {
        let status = serde_json::from_str(&run_tervol(&["status", "--json"])?)?;
        if condition(&status) {
            return Ok(status);
        }
        ensure!(start_time.elapsed() < STATUS_TIMEOUT, "unexpected status after timeout={STATUS_TIMEOUT:?}: {status}");
        sleep(interval);
    }
}

fn watch_recovery(interval: Duration) -> Result<Figures> {
    let is_healthy = |status: &Value| status["degraded_volume_count"] == 0 && status["unavailable_volume_count"] == 0;
    let before = wait_for_status(interval, is_healthy)?;
    wait_for_status(interval, |status| {
        status["online_server_count"].as_u64() < before["online_server_count"].as_u64()
    })?;
    let start_time = Instant::now();
    wait_for_status(interval, |status| !is_healthy(status))?;
    let after = wait_for_status(interval, is_healthy)?;
    let mut figures = Figures::default();
    figures.add_figure("recovery_seconds", start_time.elapsed().as_secs_f64());
    for kind in ["learner_placed", "session_started"] {
        let get_count = |status: &Value| status["event_counts"][kind].as_f64().unwrap_or_default();
        figures.add_figure(kind, get_count(&after) - get_count(&before));
    }
    Ok(figures)
}
