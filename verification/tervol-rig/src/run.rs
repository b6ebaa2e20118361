//! Runs the phases of one case under one continuous load, verifies the data and evaluates the samples.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use tervol_harness::bench::matrix::client::{Client, ClusterSummary, Placements};
use tervol_harness::bench::matrix::dataset::Dataset;
use tervol_harness::cluster::STEP_TIMEOUT;
use tervol_harness::process::map_in_parallel;
use tervol_harness::{Load, LoadReport};
use tervol_matrix::QueueDiscipline;

use crate::binary::BinaryOption;
use crate::bulk_traffic::{measure_plain_tcp, send_bulk_traffic};
use crate::case::{Case, Disturbance, LinkLimit};
use crate::cores::prevent_halting;
use crate::evaluation::{Evaluation, Incident};
use crate::network::add_shared_uplink;
use crate::periodic_load::run_beside_periodic_load;
use crate::phase::{Phase, Phases, record_phase};
use crate::report::Report;
use crate::testbed::{Node, Testbed};
use crate::time_table::{FaultClock, TimeTable};
use crate::trace::Trace;

mod traces;

/// The number of volumes that are verified at once.
const VERIFIED_VOLUME_COUNT: usize = 25;
pub const WARMUP: Duration = Duration::from_secs(5);
/// Between the fault and the floor phase.
pub const FAILOVER_DURATION: Duration = Duration::from_secs(3);
/// Between the floor phase and the rebuild. A write burst fills it.
pub const GAP_DURATION: Duration = Duration::from_secs(3);
/// A write burst gets this long to complete its requests. They overload the links, with or without a rebuild.
const BURST_DRAIN_DURATION: Duration = Duration::from_secs(1);
/// From the start of a phase until its trace starts.
const TRACE_DELAY: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct RunOptions {
    #[command(flatten)]
    binary: BinaryOption,
    /// A rebuild that takes longer is reported as unfinished
    #[arg(long, default_value = "150s", value_parser = humantime::parse_duration)]
    rebuild_timeout: Duration,
    /// An argument of `tervol rebuild limits`, such as `--limit=--pacing=off`; repeatable
    #[arg(long, value_name = "ARGUMENT", allow_hyphen_values = true)]
    limit: Vec<String>,
    /// Show what the slowest writes waited for. Tracing raises the latencies
    #[arg(long)]
    trace: bool,
    /// Change no machine-wide setting. Idle cores then halt and kernel workers use every core, so the p99 ratios are invalid
    #[arg(long, alias = "allow-halt")]
    pub shared_machine: bool,
    /// Write a Markdown table of where the rebuild's time went to this file. The case needs a link limit for each server
    #[arg(long, value_name = "FILE")]
    time_table: Option<PathBuf>,
}

struct Run<'a> {
    case: &'a Case,
    options: &'a RunOptions,
    testbed: &'a Testbed,
    client: &'a Client<'a>,
    dataset: &'a Dataset,
    /// The rate of each shaper.
    link_rate: Option<f64>,
    settings: Vec<String>,
    unsupported_settings: Vec<String>,
    /// By phase name, with the recorded interval.
    traces: BTreeMap<&'static str, (Trace, Range<f64>)>,
}

pub fn run_case(case: &Case, options: &RunOptions) -> Result<Report> {
    let start_time = Instant::now();
    let log_step = |step| eprintln!("{:3.0} s: {step}", start_time.elapsed().as_secs_f64());
    let is_table_supported =
        matches!(case.link_limit, LinkLimit::PerServer(_)) && case.disturbance == Disturbance::KillPrimary;
    ensure!(options.time_table.is_none() || is_table_supported, "--time-table does not support case={}", case.name);
    let binary = options.binary.resolve_path()?;
    let drain_duration = if case.has_write_burst { BURST_DRAIN_DURATION } else { Duration::ZERO };
    let testbed = &Testbed::start(&binary, case, FAILOVER_DURATION + case.window + GAP_DURATION + drain_duration)?;
    let client = &Client::new(|arguments| testbed.run_client(arguments));
    let mut traces = BTreeMap::new();
    if options.trace {
        traces.extend([("no_fault", (Trace::create()?, 0.0..0.0)), ("rebuild", (Trace::create()?, 0.0..0.0))]);
    }
    log_step("filling");
    testbed.cores.load.pin_current_thread()?;
    let dataset = &Dataset::create(client, case.layout, case.full_volume_count, case.volume_bytes)?;
    client.run_tervol(&["rebalance"])?;
    client.wait_until_healthy()?;

    log_step("measuring");
    let latency_request = (!options.shared_machine).then(prevent_halting).transpose()?;
    let measure_tcp = |_| measure_plain_tcp(&testbed.servers[0], &testbed.servers[1], case.window / 10);
    let tcp_reference = case.tcp_rate_share.map(measure_tcp).transpose()?;
    let mut busy_loops = Vec::new();
    let mut disk_limits = Vec::new();
    for server in &testbed.servers {
        disk_limits.extend(case.disk_bytes_per_second.map(|rate| server.limit_disk(rate)).transpose()?);
        if case.has_cpu_contention {
            busy_loops.extend(server.cores.start_busy_loops()?);
        }
    }
    let load = case.load.clone().map(|load_options| Load::start(&dataset.list_volumes(), load_options)).transpose()?;
    let load_start_time = load.as_ref().map_or(start_time, Load::get_start_time);
    testbed.cores.control.pin_current_thread()?;
    let (settings, unsupported_settings) = (options.limit.clone(), Vec::new());
    let mut run =
        Run { case, options, testbed, client, dataset, link_rate: None, settings, unsupported_settings, traces };
    run.link_rate = run.limit_links()?;
    run.apply_settings()?;
    let (incident, fault_time, degraded_placements) = run.run_incident()?;
    let samples = load.map_or(LoadReport { duration: Duration::ZERO, volumes: Vec::new() }, Load::stop);
    if case.load.is_some() {
        samples.check_no_errors()?;
    }
    drop((latency_request, busy_loops, disk_limits));
    testbed.servers.iter().try_for_each(|server| server.link.remove_limits())?;
    if case.delay.is_some() {
        testbed.servers.iter().try_for_each(|server| server.link.remove_delay())?;
    }

    log_step("verifying");
    testbed.cores.all.pin_current_thread()?;
    let evaluation = Evaluation { case, link_rate: run.link_rate, samples: &samples, load_start_time };
    let traces = map_in_parallel(&Vec::from_iter(&run.traces), |&(&phase_name, trace)| {
        let placements = if phase_name == "rebuild" { &degraded_placements } else { &incident.initial_placements };
        Ok((phase_name, traces::summarize_trace(testbed, &evaluation, trace, placements)?))
    })?;
    let is_finished = incident.is_finished;
    let mut report = Report {
        settings: run.settings,
        unsupported_settings: run.unsupported_settings,
        tcp_reference,
        has_dedicated_cores: !options.shared_machine && testbed.cores.required_count <= testbed.cores.all.0.len(),
        traces: traces.into_iter().collect(),
        verified_bytes: dataset.list_volumes().iter().map(|volume| volume.size_bytes).sum(),
        ..evaluation.build_report(incident)
    };
    if let (Some(share), Some(tcp)) = (case.tcp_rate_share, tcp_reference) {
        report.targets.min_mb_per_second =
            case.targets.min_mb_per_second.map(|rate| rate.min(share * tcp.mb_per_second));
    }
    report.verdict = report.compute_verdict();
    let time_table = options.time_table.as_ref().map(|path| {
        let setup = format!(
            "`{}` on one machine: {} servers with {} cores, a link of {:.0} MB/s and a memory-backed disk each",
            case.name,
            case.server_count,
            case.server_core_count,
            run.link_rate.unwrap_or_default() / 1e6,
        );
        let table = TimeTable::new(case, setup, &report, client.list_events()?, FaultClock::new(fault_time)?)?;
        anyhow::Ok((path, table.format_markdown(&samples, load_start_time)))
    });
    let time_table = time_table.transpose()?;
    if !is_finished {
        // Replicas are compared only once all are in sync. Without guests and limits, that is soon.
        client.run_tervol(&["rebuild", "limits", "--max-rate=unlimited"])?;
        client.wait_until_healthy()?;
    }
    for volumes in dataset.list_volumes().chunks(VERIFIED_VOLUME_COUNT) {
        map_in_parallel(volumes, |volume| {
            run_concurrently(|| volume.read_back(), || client.compare_replicas(&volume.name))
        })?;
    }
    log_step("verified");
    if let Some((path, text)) = time_table {
        fs::write(path, text).with_context(|| format!("cannot write --time-table={}", path.display()))?;
    }
    Ok(report)
}

impl Run<'_> {
    fn record_for(&self, duration: Duration) -> Result<Phase> {
        record_phase(self.testbed, self.client, duration, |_| false)
    }

    fn limit_links(&self) -> Result<Option<f64>> {
        let mut servers = Vec::from_iter(&self.testbed.servers);
        let rate = match self.case.link_limit {
            LinkLimit::Unlimited => return Ok(None),
            LinkLimit::SharedUplink(rate) => {
                add_shared_uplink(servers.iter().map(|server| &server.link), rate, self.case.queue)?;
                return Ok(Some(rate));
            }
            LinkLimit::PerServer(rate) => rate,
            LinkLimit::SpareServers(rate) => {
                let (placements, volumes) = (self.client.list_placements()?, self.dataset.list_volumes());
                servers.retain(|server| !volumes.iter().any(|it| placements.has_replica(&it.name, &server.name)));
                rate
            }
            LinkLimit::GuestUtilization(utilization) => {
                let phase = self.record_for(WARMUP)?;
                let usages = servers.iter().map(|server| phase.usage[&server.name]);
                usages.map(|usage| usage.sent_rate.max(usage.received_rate)).fold(0.0, f64::max) / utilization
            }
        };
        servers.iter().try_for_each(|server| server.link.limit_rate(rate, self.case.queue))?;
        Ok(Some(rate))
    }

    fn apply_settings(&mut self) -> Result<()> {
        if let (true, Some(mut rate)) = (self.case.is_network_configured, self.link_rate) {
            if matches!(self.case.link_limit, LinkLimit::SharedUplink(_)) {
                rate /= (self.case.server_count - 1) as f64;
            }
            let help = self.client.run_tervol(&["rebuild", "limits", "--help"])?;
            let queue_switch = if self.case.queue == QueueDiscipline::Priority { "on" } else { "off" };
            for (option, value) in [("--link-capacity", &*format!("{rate:.0}B")), ("--priority-queues", queue_switch)] {
                let list = if help.contains(option) { &mut self.settings } else { &mut self.unsupported_settings };
                list.insert(0, format!("{option}={value}"));
            }
        }
        self.settings.iter().try_for_each(|setting| self.client.run_tervol(&["rebuild", "limits", setting]).map(drop))
    }

    fn find_fault_target(&self, placements: &Placements) -> Result<Option<&Node>> {
        let volume = &self.dataset.list_volumes()[0].name;
        let primary = placements.get_primary(volume)?;
        Ok(self.testbed.servers.iter().find(|server| match self.case.disturbance {
            Disturbance::KillPrimary => server.name == primary,
            Disturbance::KillBackup => server.name != primary && placements.has_replica(volume, &server.name),
            Disturbance::BulkTraffic(_) => false,
        }))
    }

    /// Runs `function`, and meanwhile records the trace for `phase_name`, if there is one.
    fn trace_phase(&mut self, phase_name: &str, function: impl FnOnce(&Self) -> Result<Phase>) -> Result<Phase> {
        let Some((trace, _)) = self.traces.get(phase_name) else { return function(self) };
        let (interval, phase) = run_concurrently(|| trace.record_events(TRACE_DELAY), || function(self))?;
        self.traces.get_mut(phase_name).expect("the trace exists").1 = interval;
        Ok(phase)
    }

    /// Also returns the time of the fault, and the placements after the failover.
    fn run_incident(&mut self) -> Result<(Incident, Instant, Placements)> {
        let Self { case, testbed, client, dataset, options, .. } = *self;
        // The trace covers the end of the warmup, so that it does not disturb the A/A ratio.
        self.trace_phase("no_fault", |run| run.record_for(WARMUP.min(case.window)))?;
        let no_fault = [self.record_for(case.window)?, self.record_for(case.window)?];
        let initial = client.list_placements()?;
        let fault_target = self.find_fault_target(&initial)?;
        let fault_time = Instant::now();
        fault_target.map(Node::kill_process).transpose()?;
        let failed_servers = Vec::from_iter(fault_target.map(|server| server.name.clone()));
        let survivors = testbed.servers.iter().map(|server| server.name.clone());
        let survivors = survivors.filter(|name| !failed_servers.contains(name)).collect();
        self.record_for(FAILOVER_DURATION)?;
        let is_rebuilding = |summary: &ClusterSummary| {
            summary.iter_degraded_volumes().any(|volume| initial.iter_targets(volume).next().is_some())
        };
        let floor = record_phase(testbed, client, case.window, is_rebuilding)?;
        let burst_end_time = Instant::now() + if case.has_write_burst { GAP_DURATION } else { Duration::ZERO };
        let degraded = client.list_placements()?;
        let stored_bytes = dataset.count_stored_bytes();
        let rebuild = if let Disturbance::BulkTraffic(rate) = case.disturbance {
            self.record_for(GAP_DURATION)?;
            let send_traffic = || send_bulk_traffic(&testbed.servers, rate, case.window);
            self.trace_phase("rebuild", |run| Ok(run_concurrently(send_traffic, || run.record_for(case.window))?.1))?
        } else {
            let run_burst = || testbed.cores.load.run_pinned(|| dataset.overwrite_until(burst_end_time));
            let record_rebuild = || {
                let delay = record_phase(testbed, client, STEP_TIMEOUT, is_rebuilding)?;
                ensure!(
                    delay.seconds < STEP_TIMEOUT.as_secs_f64(),
                    "no rebuild was observed within timeout={STEP_TIMEOUT:?}"
                );
                self.trace_phase("rebuild", |_| {
                    let record = || record_phase(testbed, client, options.rebuild_timeout, ClusterSummary::is_healthy);
                    run_beside_periodic_load(testbed, dataset, case.periodic_load.as_ref(), record)
                })
            };
            run_concurrently(run_burst, record_rebuild)?.1
        };
        let incident = Incident {
            phases: Phases { no_fault, floor, rebuild },
            is_finished: client.get_summary()?.is_healthy(),
            initial_placements: initial,
            final_placements: client.list_placements()?,
            survivors,
            failed_servers,
            stored_bytes,
        };
        Ok((incident, fault_time, degraded))
    }
}

fn run_concurrently<T: Send, U>(
    background: impl FnOnce() -> Result<T> + Send,
    foreground: impl FnOnce() -> Result<U>,
) -> Result<(T, U)> {
    thread::scope(|scope| {
        let background_thread = scope.spawn(background);
        let result = foreground();
        Ok((background_thread.join().expect("the background thread panicked")?, result?))
    })
}
