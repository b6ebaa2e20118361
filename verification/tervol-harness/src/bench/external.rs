//! Checked load against a cluster that runs elsewhere, where something else injects the faults.

use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;

use super::analysis::{Incident, summarize_interval, summarize_run};
use super::link_limit::{compute_link_limit, measure_traffic};
use super::timeline::{Observation, Timeline};
use super::workload::WorkloadArguments;
use crate::process::{locate_binary, map_in_parallel, run_command};
use crate::status::Health;
use crate::{CheckedVolume, Load, LoadReport, VolumeStatus};

/// The longest expected time from a fault until a volume is reported as not healthy.
const DETECTION_DELAY: Duration = Duration::from_secs(3);

/// The number of volumes that are filled or read back at once.
const BULK_VOLUME_COUNT: usize = 16;

#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("targets").required(true))]
pub struct ExternalArguments {
    /// NBD URIs, the busiest first
    #[arg(long, num_args = 1.., group = "targets")]
    uri: Vec<String>,
    /// Volume names, the busiest first. The cluster of TERVOL_CONFIG is polled, and if a volume degrades during the
    /// run, the latency ratio and the rebuild time are printed
    #[arg(long, num_args = 1.., group = "targets")]
    volume: Vec<String>,
    /// Duration of the load, including the warmup
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Bytes per second that each server can receive and write. The rebuild time is compared with what that allows
    #[arg(long, requires = "volume")]
    server_capacity: Option<ByteSize>,
    /// End the load early, once the volumes have degraded and are healthy again
    #[arg(long, requires = "volume")]
    until_redundant: bool,
    /// Skip the initial write of every block. The volumes must then read as zeros
    #[arg(long)]
    no_fill: bool,
    /// Fail only on wrong blocks, not on error replies or lost connections
    #[arg(long)]
    allow_errors: bool,
    #[command(flatten)]
    workload: WorkloadArguments,
}

pub fn run_load(arguments: &ExternalArguments) -> Result<()> {
    let workload = &arguments.workload;
    let mut volumes = map_in_parallel(&arguments.uri, |uri| CheckedVolume::open(uri))?;
    for name in &arguments.volume {
        let mut volume = CheckedVolume::open(run_tervol(&["volume", "uri", name])?.trim())?;
        volume.name.clone_from(name);
        volumes.push(volume);
    }
    if !arguments.no_fill {
        eprintln!("Filling {} volumes", volumes.len());
        volumes
            .chunks(BULK_VOLUME_COUNT)
            .try_for_each(|group| map_in_parallel(group, CheckedVolume::fill).map(drop))?;
    }
    let load = Load::start(&volumes, workload.to_load_options())?;
    eprintln!("Load started at {}", humantime::format_rfc3339_millis(std::time::SystemTime::now()));
    let mut timeline = Timeline::default();
    let mut record_until = |end_time, is_done: &dyn Fn(&Observation) -> bool| {
        timeline.record_statuses(load.get_start_time(), end_time, || list_statuses(&arguments.volume), is_done)
    };
    if record_until(arguments.duration, &|status| {
        arguments.until_redundant && status.time > workload.warmup && !status.is_healthy()
    })
    .is_some()
        && let Some(redundancy_time) = record_until(arguments.duration, &Observation::is_healthy)
    {
        record_until(redundancy_time + DETECTION_DELAY, &|_| false);
    }
    let report = load.stop();

    let incident = find_incident(&timeline, workload.warmup);
    let markers = incident
        .iter()
        .flatten()
        .flat_map(|incident| [("fault reported", incident.fault_time), ("full redundancy", incident.redundancy_time)]);
    workload.write_files(&report, &timeline, &markers.collect::<Vec<_>>())?;
    let mut figures = match &incident {
        Ok(Some(incident)) => incident.analyze_report(&report, &timeline),
        _ => summarize_interval(&report, &(workload.warmup..report.duration)),
    };
    if let (Ok(Some(incident)), Some(capacity)) = (&incident, arguments.server_capacity) {
        figures.add_figure("rebuild_time_over_limit", compare_with_capacity(incident, &report, &timeline, capacity)?);
    }
    figures.append_figures("", summarize_run(&report, &timeline));
    print!("{figures}");
    let mut violations = Vec::new();
    for group in volumes.chunks(BULK_VOLUME_COUNT) {
        violations.extend(map_in_parallel(group, CheckedVolume::find_wrong_blocks)?.concat());
    }
    println!("wrong_blocks: {}", report.count_wrong_blocks() + violations.len());
    ensure!(violations.is_empty(), "reading back returned a wrong block: {}", violations[0].description);
    if arguments.allow_errors { report.check_no_wrong_blocks() } else { report.check_no_errors() }?;
    incident.map(drop)
}

fn compare_with_capacity(
    incident: &Incident,
    report: &LoadReport,
    timeline: &Timeline,
    capacity: ByteSize,
) -> Result<f64> {
    let find_observation = |time| timeline.observations.iter().find(|observation| observation.time >= time);
    let initial = find_observation(incident.no_fault_interval.start).context("no status precedes the fault")?;
    let redundant = find_observation(incident.redundancy_time).context("no status follows the rebuild")?;
    let traffic = measure_traffic(report, &initial.volumes, redundant)?;
    let targets: Vec<_> = traffic.iter().flat_map(|volume| volume.rebuild_targets.clone()).collect();
    let limit = compute_link_limit(&traffic, &targets, capacity.0 as f64);
    Ok(incident.compute_rebuild_duration(timeline).as_secs_f64() / limit.loaded_seconds)
}

fn run_tervol(arguments: &[&str]) -> Result<String> {
    run_command(Command::new(locate_binary()?).args(arguments))
}

fn list_statuses(volume_names: &[String]) -> Result<Vec<VolumeStatus>> {
    if volume_names.is_empty() {
        return Ok(Vec::new());
    }
    let mut statuses: Vec<VolumeStatus> = serde_json::from_str(&run_tervol(&["volume", "list", "--json"])?)?;
    statuses.retain(|status| volume_names.contains(&status.name));
    Ok(statuses)
}

/// Treats everything from the first to the last unhealthy observation after `warmup` as one incident.
fn find_incident(timeline: &Timeline, warmup: Duration) -> Result<Option<Incident>> {
    let observations = &timeline.observations[timeline.observations.partition_point(|status| status.time < warmup)..];
    let Some(first) = observations.iter().find(|observation| !observation.is_healthy()) else { return Ok(None) };
    let redundant = observations.iter().rev().take_while(|observation| observation.is_healthy()).last();
    let statuses = observations.iter().flat_map(|observation| &observation.volumes);
    Ok(Some(Incident {
        no_fault_interval: warmup..first.time.saturating_sub(DETECTION_DELAY),
        fault_time: first.time,
        redundancy_time: redundant.context("the load ended before full redundancy: increase --duration")?.time,
        affected_volumes: statuses.filter(|it| it.health != Health::Healthy).map(|it| it.name.clone()).collect(),
    }))
}
