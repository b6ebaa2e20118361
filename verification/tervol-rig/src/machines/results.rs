//! Aligns the machines' files on one time axis, and evaluates them like a run on one machine.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use tervol_api::EventKind;
use tervol_harness::LoadReport;

use super::plan::Plan;
use super::records::{
    INCIDENT_FILE_NAME, IncidentRecord, LoadRecord, UsageRecord, get_load_path, get_usage_path, read_json, read_load,
    read_usage,
};
use crate::case::{Case, LinkLimit, Targets, find_case};
use crate::evaluation::{Evaluation, Incident};
use crate::phase::{NodeSamples, Phase, Phases, Poll};
use crate::run::FAILOVER_DURATION;
use crate::time_table::{FaultClock, TimeTable};

/// Of the p99 ratio, unless the floor's is higher, and of the time ratio.
const TARGET_RATIO: f64 = 2.0;
/// Ends the reference phases early enough that the fault delays none of their requests, despite the clocks' errors.
const FAULT_MARGIN: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct ReportArguments {
    /// The directory that `plan` has written
    #[arg(long, value_name = "DIRECTORY")]
    plan: PathBuf,
    /// One directory with the output files of all servers, gateways and loads
    #[arg(long, value_name = "DIRECTORY")]
    input: PathBuf,
    /// What a server can send per second, and receive at the same time, as measured with plain TCP
    #[arg(long, value_name = "BYTES")]
    link_rate: ByteSize,
    /// What its disk can write per second, and separately read
    #[arg(long, value_name = "BYTES")]
    disk_rate: Option<ByteSize>,
    /// As in 2030-01-31T12:00:00.25Z [default: the last sample of the first server that failed]
    #[arg(long, value_parser = humantime::parse_rfc3339)]
    fault_time: Option<SystemTime>,
    /// Append the result to this file, as a line of JSON
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
}

struct Recording {
    /// The first gateway's start of the load, as a Unix time and as the instant that stands for it.
    origin: (Duration, Instant),
    /// By name, for the gateways and the surviving servers.
    usage: BTreeMap<String, Vec<UsageRecord>>,
    survivors: Vec<String>,
    incident: IncidentRecord,
}

impl Recording {
    fn to_instant(&self, unix_time: Duration) -> Instant {
        self.origin.1 + unix_time.saturating_sub(self.origin.0)
    }

    /// Returns the first sample of each node from `time` on.
    fn select_samples<'a>(&self, nodes: impl IntoIterator<Item = &'a String>, time: Duration) -> Result<NodeSamples> {
        let select_sample = |node: &String| {
            let records = &self.usage[node];
            let record = records.get(records.partition_point(|record| record.0 < time));
            Ok((node.clone(), record.with_context(|| format!("the samples of node={node} end before the load"))?.1))
        };
        nodes.into_iter().map(select_sample).collect()
    }

    fn build_phase(&self, Range { start, end }: Range<Duration>) -> Result<Phase> {
        let polls =
            self.incident.polls.iter().filter(|(time, _)| (start..=end).contains(time)).map(|(time, rebuilds)| {
                let servers = self.select_samples(&self.survivors, *time)?;
                Ok(Poll { time: self.to_instant(*time), servers, rebuilds: rebuilds.clone() })
            });
        let samples = [self.select_samples(self.usage.keys(), start)?, self.select_samples(self.usage.keys(), end)?];
        Ok(Phase::new(self.to_instant(start)..self.to_instant(end), samples, polls.collect::<Result<_>>()?))
    }

    /// `load_start_time` is that of the last gateway to start.
    fn build_phases(&self, window: Duration, load_start_time: Duration, fault_time: Duration) -> Result<Phases<Phase>> {
        let reference_end = fault_time.saturating_sub(FAULT_MARGIN);
        ensure!(
            load_start_time + 2 * window <= reference_end,
            "the fault came {:?} after the last load started, which is too early for two phases of window={window:?}",
            fault_time.saturating_sub(load_start_time),
        );
        let floor_start = fault_time + FAILOVER_DURATION;
        let placements = self.incident.events.iter().filter(|event| event.kind == EventKind::LearnerPlaced);
        let lost_volume_placements = placements.filter(|event| {
            let has_replica = |server: &String| {
                self.incident.initial_placements.has_replica(event.volume.as_deref().unwrap_or_default(), server)
            };
            self.incident.failed_servers.iter().any(has_replica)
        });
        let mut placement_times = lost_volume_placements.map(|event| Duration::from_millis(event.unix_milliseconds));
        let rebuild_start = placement_times.find(|time| *time > floor_start).context("no lost replica was replaced")?;
        let rebuild_end = self.incident.polls.last().context("the incident has no poll")?.0;
        ensure!(rebuild_start < rebuild_end, "the rebuild ends before it starts: synchronize the machines' clocks");
        Ok(Phases {
            no_fault: [
                self.build_phase(reference_end - 2 * window..reference_end - window)?,
                self.build_phase(reference_end - window..reference_end)?,
            ],
            floor: self.build_phase(floor_start..rebuild_start.min(floor_start + window))?,
            rebuild: self.build_phase(rebuild_start..rebuild_end)?,
        })
    }
}

fn find_fault_time(directory: &Path, incident: &IncidentRecord) -> Result<Duration> {
    let read_end_time = |server: &String| {
        let records = read_usage(&get_usage_path(directory, server))?;
        Ok(records.last().with_context(|| format!("server={server} has no sample"))?.0)
    };
    let end_times = incident.failed_servers.iter().map(read_end_time).collect::<Result<Vec<_>>>()?;
    let is_before_end = |time: &Duration| incident.polls.last().is_some_and(|poll| *time < poll.0);
    end_times.into_iter().min().filter(is_before_end).context("the failed servers kept running")
}

/// Returns the volumes of all gateways, the busiest first, with times since `start_time`.
fn merge_loads(plan: &Plan, loads: &[LoadRecord], start_time: Duration) -> Result<LoadReport> {
    let find_volume = |name: &String| {
        let mut volumes =
            loads.iter().flat_map(|load| load.volumes.iter().map(|it| (it, load.start_time - start_time)));
        let volume = volumes.find(|(volume, _)| volume.name == *name);
        volume.map(|(volume, delay)| volume.to_report(delay)).with_context(|| format!("no load has volume={name}"))
    };
    Ok(LoadReport {
        duration: loads.iter().map(|load| load.start_time + load.duration - start_time).max().unwrap_or_default(),
        volumes: plan.list_volumes().iter().map(find_volume).collect::<Result<_>>()?,
    })
}

pub fn print_report(arguments: &ReportArguments) -> Result<()> {
    let ReportArguments { input, link_rate, disk_rate, .. } = arguments;
    ensure!(link_rate.0 > 0 && *disk_rate != Some(ByteSize(0)), "--link-rate and --disk-rate must be positive");
    let plan = Plan::load(&arguments.plan)?;
    let (servers, gateways) = (plan.list_nodes("server"), plan.list_nodes("gateway"));
    let loads = gateways.iter().map(|gateway| read_load(&get_load_path(input, gateway))).collect::<Result<Vec<_>>>()?;
    let incident: IncidentRecord = read_json(&input.join(INCIDENT_FILE_NAME))?;
    let fault_time = match arguments.fault_time {
        Some(time) => time.duration_since(SystemTime::UNIX_EPOCH)?,
        None => find_fault_time(input, &incident).context("the time of the fault is unknown: pass --fault-time")?,
    };
    let survivors = Vec::from_iter(servers.iter().filter(|server| !incident.failed_servers.contains(server)).cloned());
    let usage =
        survivors.iter().chain(&gateways).map(|node| Ok((node.clone(), read_usage(&get_usage_path(input, node))?)));
    let mut start_times = Vec::from_iter(loads.iter().map(|load| load.start_time));
    start_times.sort();
    let origin = (start_times[0], Instant::now());
    let recording = Recording { origin, usage: usage.collect::<Result<_>>()?, survivors, incident };
    let phases = recording.build_phases(plan.window, start_times[start_times.len() - 1], fault_time)?;
    let clock =
        FaultClock { fault_time: recording.to_instant(fault_time), fault_unix_seconds: fault_time.as_secs_f64() };

    let case = &Case {
        name: "machines",
        server_count: servers.len(),
        has_cpu_limit: false,
        link_limit: LinkLimit::PerServer(link_rate.0 as f64),
        disk_bytes_per_second: disk_rate.map(|rate| rate.0 as f64),
        full_volume_count: plan.volume_count.get(),
        volume_bytes: plan.volume_bytes,
        load: Some(plan.to_load_options()),
        window: plan.window,
        targets: Targets { time_ratio: Some(TARGET_RATIO), ..Targets::default() },
        ..find_case("storm-default")
    };
    let has_busy_reference =
        recording.to_instant(recording.incident.last_rebuild_time) > phases.no_fault[0].interval.start;
    let samples = &merge_loads(&plan, &loads, origin.0)?;
    let IncidentRecord { failed_servers, initial_placements, final_placements, is_finished, events, .. } =
        recording.incident;
    let evaluation = Evaluation { case, link_rate: Some(link_rate.0 as f64), samples, load_start_time: origin.1 };
    let mut report = evaluation.build_report(Incident {
        phases,
        initial_placements,
        final_placements,
        survivors: recording.survivors,
        failed_servers,
        is_finished,
        stored_bytes: plan.list_volumes().into_iter().map(|volume| (volume, plan.volume_bytes)).collect(),
    });
    report.verified_bytes = loads.iter().map(|load| load.verified_bytes).sum();
    report.targets.p99_ratio = Some(TARGET_RATIO.max(report.compute_verdict().floor_ratio));
    report.verdict = report.compute_verdict();
    report.verdict.validity_errors.extend(has_busy_reference.then(|| "rebuild_before_fault".into()));
    arguments.json.iter().try_for_each(|path| report.append_json(path))?;
    print!("{report}");
    if is_finished {
        let setup = format!(
            "Separate machines: {} servers in hosts of {}, with links of {:.0} MB/s, and {} gateways",
            servers.len(),
            plan.servers_per_host,
            link_rate.0 as f64 / 1e6,
            gateways.len(),
        );
        print!("\n{}", TimeTable::new(case, setup, &report, events, clock)?.format_markdown(samples, origin.1));
    }
    Ok(())
}
