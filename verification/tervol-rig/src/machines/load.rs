//! One gateway's share of the volumes: their fill, their load through the incident, and their verification.

use std::io::Write;
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tervol_harness::bench::matrix::client::Client;
use tervol_harness::cluster::STEP_TIMEOUT;
use tervol_harness::process::{map_in_parallel, run_command};
use tervol_harness::{CheckedVolume, Load, LoadOptions, wait_until};

use super::MachineArguments;
use super::plan::Plan;
use super::records::{
    INCIDENT_FILE_NAME, IncidentRecord, LoadRecord, VolumeRecord, create_file, get_load_path, get_unix_time, write_json,
};
use crate::phase::list_rebuilds;
use crate::run::{FAILOVER_DURATION, WARMUP};

/// The number of volumes that are filled or verified at once.
const CONCURRENT_VOLUME_COUNT: usize = 12;
/// For the last gateway, which has the least load and records the incident.
const RECORDING_POLL_INTERVAL: Duration = Duration::from_millis(200);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// For the operator to start all nodes, and later to fail a host.
const OPERATOR_TIMEOUT: Duration = Duration::from_secs(1800);

#[derive(clap::Args)]
pub struct LoadArguments {
    /// The gateway on this machine, as in gateway-1
    gateway: String,
    #[command(flatten)]
    machine: MachineArguments,
}

pub fn run_load(LoadArguments { gateway, machine }: &LoadArguments) -> Result<()> {
    let plan = Plan::load(&machine.plan)?;
    let gateway_index = plan.list_nodes("gateway").iter().position(|name| name == gateway);
    let gateway_index = gateway_index.with_context(|| format!("the plan has no gateway with name={gateway}"))?;
    let (binary, config) = (machine.binary.resolve_path()?, machine.plan.join(format!("client-of-{gateway}.toml")));
    let client =
        &Client::new(|arguments| run_command(Command::new(&binary).arg("--config").arg(&config).args(arguments)));
    let load_path = get_load_path(&machine.output, gateway);
    ensure!(!load_path.exists(), "{} exists: choose another --output", load_path.display());
    wait_until(OPERATOR_TIMEOUT, || {
        let online_server_count = client.get_summary()?.online_server_count;
        ensure!(online_server_count == plan.list_nodes("server").len(), "online_server_count={online_server_count}");
        ensure!(plan.get_socket_path(gateway).exists(), "gateway={gateway} has no socket on this machine");
        Ok(())
    })?;
    client.run_tervol(&["grant", "add", gateway, "*"])?;

    // The gateways take the ranks of one Zipf distribution in turn.
    let options = LoadOptions { seed: gateway_index as u64, ..plan.to_load_options() };
    let ranks = plan.list_volumes().into_iter().zip(options.compute_volume_shares(plan.volume_count.get()));
    let (names, shares): (Vec<_>, Vec<_>) = ranks.skip(gateway_index).step_by(plan.gateway_count.get()).unzip();
    let volumes = names.iter().map(|name| client.create_volume(name, plan.volume_bytes)).collect::<Result<Vec<_>>>()?;
    eprintln!("Filling {} volumes", volumes.len());
    process_volumes(&volumes, CheckedVolume::fill)?;
    let load = Load::start_with_shares(&volumes, options, &shares)?;
    let start_time = get_unix_time() - load.get_start_time().elapsed();
    let reference_duration = humantime::format_duration(WARMUP.min(plan.window) + 2 * plan.window);
    eprintln!(
        "The load has started. Fail a host {reference_duration} after the last gateway has printed this and the last rebuild has ended"
    );

    let is_recording = gateway_index + 1 == plan.gateway_count.get();
    let incident = watch_incident(client, &plan, if is_recording { RECORDING_POLL_INTERVAL } else { POLL_INTERVAL })?;
    // No gateway reads back while another one still measures.
    thread::sleep(2 * POLL_INTERVAL);
    let samples = load.stop();
    if is_recording {
        write_json(&machine.output.join(INCIDENT_FILE_NAME), &incident)?;
    }
    samples.check_no_errors()?;

    eprintln!("Verifying, with is_finished={}", incident.is_finished);
    process_volumes(&volumes, |volume| {
        volume.read_back()?;
        if incident.is_finished { client.compare_replicas(&volume.name) } else { Ok(()) }
    })?;
    let record = LoadRecord {
        start_time,
        duration: samples.duration,
        volumes: samples.volumes.into_iter().map(VolumeRecord::from_report).collect(),
        verified_bytes: volumes.iter().map(|volume| volume.size_bytes).sum(),
    };
    create_file(&load_path)?.write_all(&postcard::to_stdvec(&record)?)?;
    eprintln!("Verified {} bytes", record.verified_bytes);
    Ok(())
}

fn process_volumes(volumes: &[CheckedVolume], function: impl Fn(&CheckedVolume) -> Result<()> + Sync) -> Result<()> {
    volumes.chunks(CONCURRENT_VOLUME_COUNT).try_for_each(|volumes| map_in_parallel(volumes, &function).map(drop))
}

/// Returns when a server has been offline for the replacement delay, and all volumes are healthy or the timeout has passed.
fn watch_incident(client: &Client, plan: &Plan, poll_interval: Duration) -> Result<IncidentRecord> {
    let start_time = Instant::now();
    let mut initial_placements = None;
    let mut polls = Vec::new();
    let mut last_rebuild_time = Duration::ZERO;
    loop {
        thread::sleep(poll_interval);
        let summary = wait_until(STEP_TIMEOUT, || client.get_summary())?;
        let offline_seconds = summary.offline_servers.iter().map(|server| server.offline_seconds).max();
        let offline_duration = Duration::from_secs(offline_seconds.unwrap_or(0));
        if offline_duration.is_zero() {
            ensure!(start_time.elapsed() < OPERATOR_TIMEOUT, "no server failed within timeout={OPERATOR_TIMEOUT:?}");
            initial_placements = None;
            if summary.has_rebuild() {
                last_rebuild_time = get_unix_time();
            }
            continue;
        }
        let placements = initial_placements.take().map_or_else(|| client.list_placements(), Ok)?;
        if offline_duration >= FAILOVER_DURATION {
            polls.push((get_unix_time(), list_rebuilds(&summary)));
        }
        let rebuild_duration = offline_duration.checked_sub(plan.get_replacement_delay());
        if rebuild_duration.is_some_and(|duration| summary.is_healthy() || duration >= plan.rebuild_timeout) {
            return Ok(IncidentRecord {
                is_finished: summary.is_healthy(),
                failed_servers: summary.offline_servers.into_iter().map(|server| server.name).collect(),
                initial_placements: placements,
                final_placements: client.list_placements()?,
                last_rebuild_time,
                polls,
                events: client.list_events()?,
            });
        }
        initial_placements = Some(placements);
    }
}
