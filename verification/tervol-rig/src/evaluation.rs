//! Turns the samples and phases of a run into its report.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use tervol_harness::LoadReport;
use tervol_harness::bench::matrix::client::Placements;
use tervol_harness::report::{Latencies, Sample, VolumeReport};
use tervol_harness::volume::{BLOCK_SIZE, Operation};
use tervol_matrix::RebuiltReplica;
use tervol_protocol::REPLICA_COUNT;

use crate::case::Case;
use crate::latency::{LatencyGroup, VolumeWrites, group_volumes};
use crate::phase::{Phase, Phases};
use crate::report::{RebuildResult, Report, Verdict};
use crate::time_limit::{compute_rebuild_cpu_seconds, compute_time_limits};

/// What happened in a run, apart from the guests' samples.
pub struct Incident {
    pub phases: Phases<Phase>,
    /// Before any replacement.
    pub initial_placements: Placements,
    pub final_placements: Placements,
    pub survivors: Vec<String>,
    /// Empty in a control case.
    pub failed_servers: Vec<String>,
    pub is_finished: bool,
    /// By volume, at the end of the floor phase.
    pub stored_bytes: BTreeMap<String, u64>,
}

impl Incident {
    fn is_affected(&self, volume: &str) -> bool {
        self.count_lost_replicas(volume) > 0
    }

    /// A volume with a running move has a fourth replica, which is not replaced.
    fn count_lost_replicas(&self, volume: &str) -> usize {
        let count_replicas = |servers: &[String]| {
            servers.iter().filter(|server| self.initial_placements.has_replica(volume, server)).count()
        };
        count_replicas(&self.failed_servers).min(REPLICA_COUNT.saturating_sub(count_replicas(&self.survivors)))
    }
}

pub struct Evaluation<'a> {
    pub case: &'a Case,
    /// The rate of each shaper.
    pub link_rate: Option<f64>,
    pub samples: &'a LoadReport,
    /// The origin of the times in `samples`.
    pub load_start_time: Instant,
}

impl Evaluation<'_> {
    /// The caller adds what only it knows, such as the settings and `verified_bytes`, and then computes the verdict.
    pub fn build_report(&self, incident: Incident) -> Report {
        let floor = self.to_load_times(&incident.phases.floor.interval);
        let late_samples = self.samples.iter_samples().filter(|sample| sample.intended_time >= floor.end);
        let writes = self.collect_writes(&incident, u64::MAX);
        Report {
            case: self.case.name,
            settings: Vec::new(),
            unsupported_settings: Vec::new(),
            targets: self.case.targets,
            tcp_reference: None,
            has_dedicated_cores: true,
            groups: group_volumes(&writes),
            all_writes: LatencyGroup::from_volumes(&writes),
            small_writes: LatencyGroup::from_volumes(&self.collect_writes(&incident, BLOCK_SIZE)),
            max_latency_ms: late_samples.map(Sample::get_latency).max().unwrap_or_default().as_secs_f64() * 1e3,
            failover_stall_ms: self
                .find_longest_stall_ms(incident.phases.no_fault[1].interval.end - self.load_start_time..floor.start),
            longest_stall_ms: self.find_longest_stall_ms(floor.start..Duration::MAX),
            rebuild: (!incident.failed_servers.is_empty()).then(|| self.evaluate_rebuild(&incident)),
            traces: BTreeMap::new(),
            p99_ms_by_second: self.compute_p99_by_second(),
            verified_bytes: 0,
            failed_servers: incident.failed_servers,
            phases: incident.phases,
            verdict: Verdict::default(),
        }
    }

    fn to_load_times(&self, interval: &Range<Instant>) -> Range<Duration> {
        interval.start - self.load_start_time..interval.end - self.load_start_time
    }

    fn collect_writes(&self, incident: &Incident, max_length: u64) -> Vec<VolumeWrites> {
        let collect_volume = |volume: &VolumeReport| VolumeWrites {
            names: vec![volume.name.clone()],
            is_affected: incident.is_affected(&volume.name),
            latencies: incident.phases.map_phases(|phase| {
                let interval = self.to_load_times(&phase.interval);
                let writes = iter_writes(volume, max_length).filter(|sample| interval.contains(&sample.intended_time));
                writes.map(Sample::get_latency).collect()
            }),
        };
        self.samples.volumes.iter().map(collect_volume).collect()
    }

    fn compute_p99_by_second(&self) -> Vec<f64> {
        let mut seconds = vec![Vec::new(); self.samples.duration.as_secs() as usize];
        for sample in self.samples.volumes.iter().flat_map(|volume| volume.iter_samples(Operation::Write)) {
            if let Some(latencies) = seconds.get_mut(sample.intended_time.as_secs() as usize) {
                latencies.push(sample.get_latency());
            }
        }
        seconds.into_iter().map(|latencies| Latencies::from_iter(latencies).get_quantile_ms(0.99)).collect()
    }

    fn find_longest_stall_ms(&self, interval: Range<Duration>) -> f64 {
        let stalls = self.samples.volumes.iter().map(|volume| clip_samples(volume, &interval).find_longest_stall());
        stalls.map(|stall| stall.end - stall.start).max().unwrap_or_default().as_secs_f64() * 1e3
    }

    fn compute_write_rate(&self, volume_name: &str) -> f64 {
        self.samples.volumes.iter().find(|volume| volume.name == volume_name).map_or(0.0, |volume| {
            let byte_count: f64 = volume.iter_samples(Operation::Write).map(|it| f64::from(it.request.length)).sum();
            byte_count / self.samples.duration.as_secs_f64()
        })
    }

    fn evaluate_rebuild(&self, incident: &Incident) -> RebuildResult {
        let Incident { phases, initial_placements: initial, survivors, stored_bytes, .. } = incident;
        let lost_replicas = stored_bytes.iter().filter(|(name, _)| incident.is_affected(name));
        let replicas = Vec::from_iter(lost_replicas.clone().flat_map(|(name, size_bytes)| {
            let mut targets = initial.list_targets(&incident.final_placements, name);
            targets.retain(|server| !incident.failed_servers.contains(server));
            (0..incident.count_lost_replicas(name)).map(move |_| RebuiltReplica {
                server: targets.pop().unwrap_or_default(),
                size_bytes: *size_bytes as f64,
                write_bytes_per_second: self.compute_write_rate(name),
            })
        }));
        let limit_seconds = compute_time_limits(self.case, self.link_rate, phases, survivors, &replicas);
        let (&busiest_resource, limit) =
            limit_seconds.iter().max_by(|left, right| left.1.total_cmp(right.1)).expect("each case has a limit");
        // An unfinished rebuild has copied an unknown part, so it has no figures per byte.
        let byte_count = if incident.is_finished { replicas.iter().map(|it| it.size_bytes).sum() } else { f64::NAN };
        let compute_cost =
            |server: &String| (server.clone(), compute_rebuild_cpu_seconds(phases, server) * 1e9 / byte_count);
        let count_sources =
            |server: &String| lost_replicas.clone().filter(|(name, _)| initial.has_replica(name, server)).count();
        let count_targets = |server: &String| replicas.iter().filter(|replica| replica.server == *server).count();
        let compute_added_rate = |server: &String| {
            let usages = [&phases.floor, &phases.rebuild].map(|phase| phase.usage[server]);
            (usages[1].received_rate - usages[0].received_rate) / 1e6
        };
        RebuildResult {
            is_finished: incident.is_finished,
            replica_count: replicas.len(),
            lost_replica_counts: lost_replicas
                .clone()
                .map(|(name, _)| (name.clone(), incident.count_lost_replicas(name)))
                .collect(),
            source_counts: survivors.iter().map(count_sources).collect(),
            target_counts: survivors.iter().map(count_targets).collect(),
            mb_per_second: byte_count / 1e6 / phases.rebuild.seconds,
            added_ingress_mb_per_second: survivors.iter().map(compute_added_rate).sum(),
            busiest_resource,
            time_ratio: phases.rebuild.seconds / limit,
            cpu_seconds_per_gb: survivors.iter().map(compute_cost).collect(),
            limit_seconds,
        }
    }
}

pub fn iter_writes(volume: &VolumeReport, max_length: u64) -> impl Iterator<Item = &Sample> {
    volume.iter_samples(Operation::Write).filter(move |sample| u64::from(sample.request.length) <= max_length)
}

/// Keeps the requests that were outstanding in `interval`. Those of an earlier backlog count as progress too.
fn clip_samples(volume: &VolumeReport, interval: &Range<Duration>) -> VolumeReport {
    let samples =
        volume.samples.iter().filter(|it| it.completion_time >= interval.start && it.intended_time < interval.end);
    let samples = samples.map(|sample| Sample { intended_time: sample.intended_time.max(interval.start), ..*sample });
    VolumeReport { samples: samples.collect(), ..VolumeReport::default() }
}

#[cfg(test)]
mod tests {
    use tervol_harness::report::Outcome;
    use tervol_harness::volume::Request;

    use super::*;

    #[test]
    fn count_a_draining_backlog_as_progress() {
        let request = Request { operation: Operation::Write, offset: 0, length: 4096 };
        let samples =
            (0..20).map(Duration::from_secs).map(|time| Sample::new(request, time, 2 * time, Outcome::Succeeded));
        let volume = VolumeReport { samples: samples.collect(), ..VolumeReport::default() };
        let stall = clip_samples(&volume, &(Duration::from_secs(10)..Duration::MAX)).find_longest_stall();
        assert_eq!(stall.end - stall.start, Duration::from_secs(2));
    }
}
