//! The phases of the matrix against a cluster on separate machines, where something else fails a server.

use std::collections::BTreeMap;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use tervol_matrix::workload::DRAIN_DURATION;
use tervol_matrix::{LoadPattern, Phases, ResourceKind, ResourceUsage, RunResult, TimeLimit, VolumeLayout};

use super::RunArguments;
use super::client::Client;
use super::dataset::Dataset;
use super::phases::{Incident, PhaseEnd, PhaseRunner, sleep_until};
use crate::process::{locate_binary, run_command, wait_until};

/// A guest's byte is written to the WAL and to a data file.
const DISK_WRITE_AMPLIFICATION: f64 = 2.0;

#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("capacity").required(true))]
pub struct StormArguments {
    #[arg(long, default_value = "full")]
    layout: VolumeLayout,
    /// For `heavy`, choose `--rate` to match
    #[arg(long, default_value = "burst")]
    load: LoadPattern,
    /// Bytes per second that each server can receive. The rebuild time is compared with what that allows
    #[arg(long, group = "capacity")]
    link_rate: Option<ByteSize>,
    /// Likewise, bytes per second that each server's disk can write
    #[arg(long, group = "capacity")]
    disk_rate: Option<ByteSize>,
    /// As configured on the controllers. The floor phase runs during it, so it must be at least `--window` plus 8 s
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    replacement_delay: Duration,
    /// How long to wait for a server to fail
    #[arg(long, default_value = "10min", value_parser = humantime::parse_duration)]
    fault_timeout: Duration,
    #[command(flatten)]
    run: RunArguments,
}

pub fn run_storm(arguments: &StormArguments) -> Result<()> {
    let run = &arguments.run;
    let min_delay = 2 * LoadPattern::WARMUP + run.window + DRAIN_DURATION;
    anyhow::ensure!(arguments.replacement_delay >= min_delay, "--replacement-delay must be at least {min_delay:?}");
    let client = Client::new(|arguments| run_command(Command::new(locate_binary()?).args(arguments)));
    let dataset = Dataset::create(&client, arguments.layout, run.volumes.get(), run.volume_size.0)?;
    client.wait_until_healthy()?;
    let runner = PhaseRunner { client: &client, dataset: &dataset, load_options: run.to_load_options(arguments.load) };
    let no_fault = runner.run_no_fault_phase(run.window)?;
    client.wait_until_healthy()?;
    let initial = client.list_placements()?;
    eprintln!(
        "Fail a server now. The busiest volume's primary is {}",
        initial.get_primary(&dataset.list_volumes()[0].name)?
    );
    let failed = wait_until(arguments.fault_timeout, || {
        client.get_summary()?.offline_servers.pop().context("no server is offline")
    })?;
    let replacement_time = Instant::now() + arguments.replacement_delay - Duration::from_secs(failed.offline_seconds);
    let floor = runner.run_phase(PhaseEnd::After(run.window))?;
    sleep_until(replacement_time - LoadPattern::WARMUP);
    let rebuild = runner.run_phase(PhaseEnd::Redundancy { timeout: run.rebuild_timeout })?;

    let events = client.list_evictions_and_elections()?;
    let incident =
        Incident { initial, failed_server: failed.name, phases: Phases { no_fault, floor, rebuild }, events };
    let limit = TimeLimit::from_bytes(
        estimate_usage(&incident, arguments),
        &incident.list_rebuilt_replicas(&client.list_placements()?),
    );
    let result =
        incident.evaluate_run(format!("storm-{:?}-{:?}", arguments.layout, arguments.load).to_lowercase(), limit)?;
    run.write_samples(&result.case, &incident)?;
    if result.is_redundant {
        dataset.verify_volumes(&client)?;
    }
    println!("{}", RunResult::TABLE_HEADER);
    run.report_result(&result)
}

/// The servers' counters are out of reach, so this counts only guests' payloads. That makes the limit a lower bound.
fn estimate_usage(incident: &Incident, arguments: &StormArguments) -> Vec<ResourceUsage> {
    let mut write_rates = BTreeMap::<&String, f64>::new();
    for (name, rate) in incident.phases.floor.iter_write_rates() {
        for server in incident.initial.find_volume(name).into_iter().flat_map(|volume| volume.iter_servers()) {
            *write_rates.entry(server).or_default() += rate;
        }
    }
    write_rates.remove(&incident.failed_server);
    let (kind, capacity, amplification) = match arguments.disk_rate {
        Some(rate) => (ResourceKind::WrittenBytes, rate, DISK_WRITE_AMPLIFICATION),
        None => (ResourceKind::Ingress, arguments.link_rate.expect("clap requires one rate"), 1.0),
    };
    let usages = write_rates.into_iter().map(|(server, rate)| ResourceUsage {
        kind,
        servers: vec![server.clone()],
        capacity: capacity.0 as f64,
        floor_rate: rate * amplification,
        rebuild_rate: f64::NAN,
    });
    usages.collect()
}
