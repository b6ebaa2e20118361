//! Runs one request sequence three times: without a fault, degraded without a rebuild, and during the rebuild.

use std::collections::BTreeMap;
use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tervol_api::Event;
use tervol_matrix::{
    Estimate, FalseFailures, LoadPattern, Phases, RebuiltReplica, RunResult, TimeLimit, WriteLatencies,
    compute_estimate_error, group_volumes,
};

use super::client::{Client, ClusterSummary, Placements};
use super::cores::Cores;
use super::dataset::Dataset;
use crate::report::Sample;
use crate::volume::Operation;
use crate::{Load, LoadOptions, LoadReport};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

pub struct Observation {
    pub time: Instant,
    pub summary: ClusterSummary,
}

pub struct Phase {
    pub report: LoadReport,
    /// The measured part, in the times of `report`.
    pub window: Range<Duration>,
    /// By volume, when `window` started.
    pub stored_bytes: BTreeMap<String, u64>,
    stolen_fraction: f64,
    observations: Vec<Observation>,
}

impl Phase {
    /// Returns each volume's name and the bytes per second that its guest wrote, without bursts.
    pub fn iter_write_rates(&self) -> impl Iterator<Item = (&String, f64)> {
        self.report.volumes.iter().map(|volume| {
            let byte_count: f64 =
                volume.iter_samples(Operation::Write).map(|sample| f64::from(sample.request.length)).sum();
            (&volume.name, byte_count / self.report.duration.as_secs_f64())
        })
    }
}

#[derive(Clone, Copy)]
pub enum PhaseEnd {
    After(Duration),
    Redundancy { timeout: Duration },
}

pub struct PhaseRunner<'a> {
    pub client: &'a Client<'a>,
    pub dataset: &'a Dataset,
    pub load_options: LoadOptions,
}

impl PhaseRunner<'_> {
    pub fn run_no_fault_phase(&self, duration: Duration) -> Result<Phase> {
        let load_options =
            LoadOptions { pattern: self.load_options.pattern.without_burst(), ..self.load_options.clone() };
        PhaseRunner { load_options, ..*self }.run_phase(PhaseEnd::After(duration))
    }

    pub fn run_phase(&self, end: PhaseEnd) -> Result<Phase> {
        let load = Load::start(&self.dataset.list_volumes(), self.load_options.clone())?;
        let start_time = load.get_start_time();
        // A rebuild that starts early must be timed from its start.
        let mut observations = thread::scope(|scope| -> Result<_> {
            let observer =
                scope.spawn(|| observe_cluster(self.client, start_time, PhaseEnd::After(LoadPattern::WARMUP)));
            if self.load_options.pattern == LoadPattern::Burst {
                self.dataset.overwrite_until(start_time + LoadPattern::WARMUP)?;
            }
            Ok(observer.join().expect("the observer thread panicked"))
        })?;
        let stored_bytes = self.dataset.count_stored_bytes();
        let window_start = start_time.elapsed();
        let cores = Cores::from_affinity()?;
        let initial_stolen_seconds = cores.read_times()?.stolen_seconds;
        // A burst that drains slowly shortens the window, so that the next phase starts on time.
        observations.extend(observe_cluster(self.client, start_time + LoadPattern::WARMUP, end));
        let window = window_start..start_time.elapsed();
        let seconds = (window.end - window.start).as_secs_f64();
        let stolen_fraction =
            (cores.read_times()?.stolen_seconds - initial_stolen_seconds) / seconds / cores.get_count() as f64;
        let report = load.stop();
        report.check_no_errors()?;
        Ok(Phase { report, window, stored_bytes, stolen_fraction, observations })
    }
}

pub fn sleep_until(time: Instant) {
    thread::sleep(time.saturating_duration_since(Instant::now()));
}

/// Polls the status until `end`, which counts from `start_time`.
pub fn observe_cluster(client: &Client<'_>, start_time: Instant, end: PhaseEnd) -> Vec<Observation> {
    let (PhaseEnd::After(timeout) | PhaseEnd::Redundancy { timeout }) = end;
    let mut observations = Vec::new();
    while start_time.elapsed() < timeout {
        match client.get_summary() {
            Ok(summary) => observations.push(Observation { time: Instant::now(), summary }),
            Err(error) => eprintln!("cannot get the status: {error:#}"),
        }
        if matches!(end, PhaseEnd::Redundancy { .. }) && is_redundant(&observations) {
            break;
        }
        thread::sleep(POLL_INTERVAL.min(timeout.saturating_sub(start_time.elapsed())));
    }
    observations
}

pub fn is_redundant(observations: &[Observation]) -> bool {
    observations.last().is_some_and(|observation| observation.summary.is_healthy())
}

/// Returns the time from the first observation of a replica that `initial` lacks until the last observation.
pub fn find_rebuild_interval(observations: &[Observation], initial: &Placements) -> Option<Range<Instant>> {
    let first = observations.iter().find(|observation| {
        observation.summary.iter_degraded_volumes().any(|volume| initial.iter_targets(volume).next().is_some())
    });
    Some(first?.time..observations.last()?.time)
}

/// A server failure and the three phases around it.
pub struct Incident {
    /// Just before the failure.
    pub initial: Placements,
    pub failed_server: String,
    pub phases: Phases<Phase>,
    /// The evictions and elections until the end of the rebuild phase.
    pub events: Vec<Event>,
}

impl Incident {
    fn is_affected(&self, volume_name: &str) -> bool {
        self.initial.has_replica(volume_name, &self.failed_server)
    }

    pub fn count_lost_bytes(&self) -> u64 {
        self.phases.rebuild.stored_bytes.iter().filter(|(name, _)| self.is_affected(name)).map(|(_, bytes)| bytes).sum()
    }

    pub fn list_rebuilt_replicas(&self, placements: &Placements) -> Vec<RebuiltReplica> {
        let phase = &self.phases.rebuild;
        let replicas = phase.iter_write_rates().flat_map(|(name, write_bytes_per_second)| {
            let size_bytes = phase.stored_bytes[name] as f64;
            let targets = self.initial.list_targets(placements, name).into_iter();
            targets.map(move |server| RebuiltReplica { server, size_bytes, write_bytes_per_second })
        });
        replicas.collect()
    }

    pub fn evaluate_run(&self, case: String, limit: TimeLimit) -> Result<RunResult> {
        let Phases { floor, rebuild, .. } = &self.phases;
        ensure!(
            find_rebuild_interval(&floor.observations, &self.initial).is_none(),
            "a rebuild started in the floor phase"
        );
        let interval =
            find_rebuild_interval(&rebuild.observations, &self.initial).context("no rebuild was observed")?;
        let rebuild_seconds = (interval.end - interval.start).as_secs_f64();
        let estimates =
            rebuild.observations.iter().filter(|it| it.time >= interval.start).map(|observation| Estimate {
                elapsed_seconds: (observation.time - interval.start).as_secs_f64(),
                remaining_seconds: observation.summary.repair.remaining_seconds,
                degraded_volume_count: observation.summary.iter_degraded_volumes().count(),
            });
        let estimates: Vec<_> = estimates.collect();
        let volumes = rebuild.report.volumes.iter().enumerate().map(|(index, volume)| WriteLatencies {
            name: volume.name.clone(),
            is_affected: self.is_affected(&volume.name),
            latencies: self.phases.map_phases(|phase| {
                let writes = phase.report.volumes[index].iter_samples(Operation::Write);
                writes.filter(|sample| phase.window.contains(&sample.intended_time)).map(Sample::get_latency).collect()
            }),
        });
        let is_redundant = is_redundant(&rebuild.observations);
        Ok(RunResult {
            case,
            is_redundant,
            rebuild_seconds,
            rebuilt_bytes: self.count_lost_bytes(),
            limit,
            estimate_error: if is_redundant { compute_estimate_error(&estimates, rebuild_seconds) } else { f64::NAN },
            false_failures: FalseFailures::from_events(self.events.iter(), &self.failed_server),
            stolen_fraction: self.phases.map_phases(|phase| phase.stolen_fraction),
            groups: group_volumes(volumes.collect()),
            estimates,
        })
    }
}
