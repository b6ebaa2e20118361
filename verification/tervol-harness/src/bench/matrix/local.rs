//! Runs one case on a local cluster.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tervol_matrix::workload::{DRAIN_DURATION, SERVER_COUNT};
use tervol_matrix::{Bottleneck, Case, LoadPattern, Phases, RunResult, TimeLimit};

use super::RunArguments;
use super::client::Client;
use super::dataset::Dataset;
use super::limiter::Limiter;
use super::phases::{
    Incident, PhaseEnd, PhaseRunner, find_rebuild_interval, is_redundant, observe_cluster, sleep_until,
};
use crate::{ClusterOptions, LocalCluster};

/// Raises the capacity far enough that it does not limit the guests while their demand is measured.
const CALIBRATION_CAPACITY_FACTOR: f64 = 4.0;

struct LocalRun<'a> {
    case: Case,
    arguments: &'a RunArguments,
    cluster: &'a LocalCluster,
    runner: PhaseRunner<'a>,
    limiter: Limiter<'a>,
    replacement_delay: Duration,
}

fn is_calibrated(case: Case) -> bool {
    case.load == LoadPattern::Heavy && case.bottleneck != Bottleneck::None
}

pub fn run_case(case: Case, capacity: Option<f64>, arguments: &RunArguments) -> Result<RunResult> {
    // The floor phase, and its calibration, run while the controller waits for the failed server to return.
    let degraded_phase_count = 1 + u32::from(is_calibrated(case));
    let replacement_delay =
        (LoadPattern::WARMUP + arguments.window + DRAIN_DURATION) * degraded_phase_count + LoadPattern::WARMUP;
    let options = ClusterOptions {
        server_count: SERVER_COUNT,
        replacement_delay,
        mtu: Some(case.mtu),
        ..ClusterOptions::default()
    };
    let cluster = LocalCluster::start(options)?;
    let result = {
        let client = Client::new(|arguments| cluster.run_tervol(arguments));
        let create_limiter =
            || Limiter::create(&cluster, case, capacity.unwrap_or(case.bottleneck.get_default_capacity()));
        // A processor limit restarts the servers, so it precedes the volumes. The other limits would slow the fill.
        let early_limiter = (case.bottleneck == Bottleneck::Cpu).then(create_limiter).transpose()?;
        let dataset = Dataset::create(
            &client,
            case.layout,
            arguments.volumes.get(),
            case.scale_volume_bytes(arguments.volume_size.0),
        )?;
        client.wait_until_healthy()?;
        let runner =
            PhaseRunner { client: &client, dataset: &dataset, load_options: arguments.to_load_options(case.load) };
        let limiter = early_limiter.map_or_else(create_limiter, Ok)?;
        let result =
            LocalRun { case, arguments, cluster: &cluster, runner, limiter, replacement_delay }.measure_case()?;
        if result.is_redundant {
            dataset.verify_volumes(&client)?;
        }
        result
    };
    cluster.close();
    Ok(result)
}

impl LocalRun<'_> {
    fn measure_case(mut self) -> Result<RunResult> {
        let incident = self.run_incident()?;
        self.arguments.write_samples(&self.case.to_string(), &incident)?;
        let Phases { floor, rebuild, .. } = &incident.phases;
        let rates = floor.usage_rates.iter().copied().zip(rebuild.usage_rates.iter().copied());
        let servers = self.cluster.list_node_names("server")?;
        let resources =
            self.case.bottleneck.describe_usage(&servers, &incident.failed_server, self.limiter.get_capacity(), rates);
        let replicas = incident.list_rebuilt_replicas(&self.runner.client.list_placements()?);
        let measure_idle_seconds = || self.measure_idle_rate().map(|rate| incident.count_lost_bytes() as f64 / rate);
        let limit = TimeLimit::for_case(self.case, resources, replicas, measure_idle_seconds)?;
        incident.evaluate_run(self.case.to_string(), limit)
    }

    fn run_incident(&mut self) -> Result<Incident> {
        let window = PhaseEnd::After(self.arguments.window);
        if self.case.load == LoadPattern::Heavy && self.case.bottleneck == Bottleneck::None {
            self.calibrate_request_rate()?;
        }
        self.calibrate_capacity(SERVER_COUNT)?;
        let no_fault = self.runner.run_no_fault_phase(self.arguments.window)?;
        self.runner.client.wait_until_healthy()?;
        let initial = self.runner.client.list_placements()?;
        let failed_server = initial.get_primary(&self.runner.dataset.list_volumes()[0].name)?;
        let replacement_time = Instant::now() + self.replacement_delay;
        self.cluster.kill_node(&failed_server)?;
        self.calibrate_capacity(SERVER_COUNT - 1)?;
        let floor = self.runner.run_phase(window, || self.limiter.read_counters())?;
        sleep_until(replacement_time - LoadPattern::WARMUP);
        let end = PhaseEnd::Redundancy { timeout: self.arguments.rebuild_timeout };
        let rebuild = self.runner.run_phase(end, || self.limiter.read_counters())?;
        let events = self.runner.client.list_evictions_and_elections()?;
        Ok(Incident { initial, failed_server, phases: Phases { no_fault, floor, rebuild }, events })
    }

    fn measure_peak_demand(&self) -> Result<f64> {
        let phase = self.runner.run_phase(PhaseEnd::After(self.arguments.window), || self.limiter.read_counters())?;
        Ok(phase.usage_rates.into_iter().fold(0.0, f64::max))
    }

    /// Fits the capacity to the heavy load. A failover moves load between servers, so this is repeated after it.
    fn calibrate_capacity(&mut self, online_server_count: usize) -> Result<()> {
        if !is_calibrated(self.case) {
            return Ok(());
        }
        self.limiter.set_capacity(self.case.bottleneck.get_default_capacity() * CALIBRATION_CAPACITY_FACTOR)?;
        // The rebuild restores the traffic of the lost replicas.
        let demand = self.measure_peak_demand()? * SERVER_COUNT as f64 / online_server_count as f64;
        self.limiter.set_capacity(demand / LoadPattern::HEAVY_UTILIZATION)
    }

    /// Fits the heavy load to the machine. Batching makes the utilization lower than this extrapolation.
    fn calibrate_request_rate(&mut self) -> Result<()> {
        let utilization = self.measure_peak_demand()? / Bottleneck::None.get_default_capacity();
        self.runner.load_options.requests_per_second =
            Some(self.arguments.rate * LoadPattern::HEAVY_UTILIZATION / utilization);
        Ok(())
    }

    /// Fails a second server, without guests or pacing. Returns the bytes per second that the first rebuild would
    /// have reached so.
    fn measure_idle_rate(&self) -> Result<f64> {
        let PhaseRunner { client, dataset, .. } = self.runner;
        client.run_tervol(&["rebuild", "limits", "--pacing", "off"])?;
        client.wait_until_healthy()?;
        let initial = client.list_placements()?;
        let failed_server = initial.get_primary(&dataset.list_volumes()[0].name)?;
        self.cluster.kill_node(&failed_server)?;
        std::thread::sleep(self.replacement_delay - DRAIN_DURATION);
        let observations =
            observe_cluster(client, Instant::now(), PhaseEnd::Redundancy { timeout: self.arguments.rebuild_timeout });
        ensure!(
            is_redundant(&observations),
            "the idle rebuild exceeded rebuild_timeout={:?}",
            self.arguments.rebuild_timeout
        );
        let interval = find_rebuild_interval(&observations, &initial).context("no idle rebuild was observed")?;
        let lost =
            dataset.count_stored_bytes().into_iter().filter(|(name, _)| initial.has_replica(name, &failed_server));
        let bytes: f64 = lost.map(|(_, bytes)| bytes as f64).sum();
        // The first rebuild had one more server, and with it more capacity unless the machine is the limit.
        let capacity_ratio = match self.case.bottleneck {
            Bottleneck::None => 1.0,
            _ => (SERVER_COUNT - 1) as f64 / (SERVER_COUNT - 2) as f64,
        };
        Ok(capacity_ratio * bytes / (interval.end - interval.start).as_secs_f64())
    }
}
