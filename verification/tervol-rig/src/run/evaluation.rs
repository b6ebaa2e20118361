//! Turns the samples and phases of a run into its report.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::Result;
use tervol_harness::LoadReport;
use tervol_harness::bench::matrix::client::Placements;
use tervol_harness::process::map_in_parallel;
use tervol_harness::report::{Latencies, Sample, VolumeReport};
use tervol_harness::volume::{BLOCK_SIZE, Operation};
use tervol_matrix::RebuiltReplica;

use super::{Incident, Run};
use crate::latency::{LatencyGroup, VolumeWrites, group_volumes};
use crate::report::{RebuildResult, Report, Verdict};
use crate::time_limit::{compute_rebuild_cpu_seconds, compute_time_limits};
use crate::trace::{LOAD_NODE_INDEX, Trace, TraceSummary, TracedWrite, to_monotonic_seconds};

pub(super) struct Evaluation<'a> {
    pub run: &'a Run<'a>,
    pub samples: &'a LoadReport,
    /// The origin of the times in `samples`.
    pub load_start_time: Instant,
    pub is_finished: bool,
}

impl Evaluation<'_> {
    pub fn build_report(&self, incident: Incident) -> Result<Report> {
        let Run { case, testbed, dataset, .. } = self.run;
        let traces = map_in_parallel(&Vec::from_iter(&self.run.traces), |&(&phase_name, (trace, interval))| {
            let placements = if phase_name == "rebuild" { &incident.degraded } else { &incident.initial };
            Ok((phase_name, self.summarize_trace(trace, interval, placements)?))
        })?;
        let floor = self.to_load_times(&incident.phases.floor.interval);
        let late_samples = self.samples.iter_samples().filter(|sample| sample.intended_time >= floor.end);
        let writes = self.collect_writes(&incident, u64::MAX);
        let mut targets = case.targets;
        if let (Some(share), Some(tcp)) = (case.tcp_rate_share, self.run.tcp_reference) {
            targets.min_mb_per_second = targets.min_mb_per_second.map(|rate| rate.min(share * tcp.mb_per_second));
        }
        let mut report = Report {
            case: case.name,
            settings: self.run.settings.clone(),
            unsupported_settings: self.run.unsupported_settings.clone(),
            targets,
            tcp_reference: self.run.tcp_reference,
            has_dedicated_cores: !self.run.options.shared_machine
                && testbed.cores.required_count <= testbed.cores.all.0.len(),
            groups: group_volumes(&writes),
            all_writes: LatencyGroup::from_volumes(&writes),
            small_writes: LatencyGroup::from_volumes(&self.collect_writes(&incident, BLOCK_SIZE)),
            max_latency_ms: late_samples.map(Sample::get_latency).max().unwrap_or_default().as_secs_f64() * 1e3,
            failover_stall_ms: self
                .find_longest_stall_ms(incident.phases.no_fault[1].interval.end - self.load_start_time..floor.start),
            longest_stall_ms: self.find_longest_stall_ms(floor.start..Duration::MAX),
            rebuild: incident
                .failed_server
                .as_ref()
                .map(|server| self.evaluate_rebuild(&incident, server))
                .transpose()?,
            traces: traces.into_iter().collect(),
            p99_ms_by_second: self.compute_p99_by_second(),
            verified_bytes: dataset.list_volumes().iter().map(|volume| volume.size_bytes).sum(),
            failed_server: incident.failed_server,
            phases: incident.phases,
            verdict: Verdict::default(),
        };
        report.verdict = report.compute_verdict();
        Ok(report)
    }

    fn to_load_times(&self, interval: &Range<Instant>) -> Range<Duration> {
        interval.start - self.load_start_time..interval.end - self.load_start_time
    }

    fn collect_writes(&self, incident: &Incident, max_length: u64) -> Vec<VolumeWrites> {
        let collect_volume = |volume: &VolumeReport| VolumeWrites {
            names: vec![volume.name.clone()],
            is_affected: incident.failed_server.iter().any(|server| incident.initial.has_replica(&volume.name, server)),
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
        let stalls = self.samples.volumes.iter().map(|volume| {
            let samples = volume.samples.iter().filter(|sample| interval.contains(&sample.intended_time));
            VolumeReport { samples: samples.copied().collect(), ..VolumeReport::default() }.find_longest_stall()
        });
        stalls.map(|stall| stall.end - stall.start).max().unwrap_or_default().as_secs_f64() * 1e3
    }

    fn compute_write_rate(&self, volume_name: &str) -> f64 {
        self.samples.volumes.iter().find(|volume| volume.name == volume_name).map_or(0.0, |volume| {
            let byte_count: f64 = volume.iter_samples(Operation::Write).map(|it| f64::from(it.request.length)).sum();
            byte_count / self.samples.duration.as_secs_f64()
        })
    }

    fn evaluate_rebuild(&self, incident: &Incident, failed_server: &str) -> Result<RebuildResult> {
        let Incident { phases, initial, stored_bytes, .. } = incident;
        let placements = self.run.client.list_placements()?;
        let lost_replicas = stored_bytes.iter().filter(|(name, _)| initial.has_replica(name, failed_server));
        let replicas = Vec::from_iter(lost_replicas.clone().map(|(name, size_bytes)| RebuiltReplica {
            server: initial.list_targets(&placements, name).pop().unwrap_or_default(),
            size_bytes: *size_bytes as f64,
            write_bytes_per_second: self.compute_write_rate(name),
        }));
        let servers = self.run.testbed.servers.iter().map(|server| server.name.clone());
        let survivors = Vec::from_iter(servers.filter(|name| name != failed_server));
        let limit_seconds = compute_time_limits(self.run.case, self.run.link_rate, phases, &survivors, &replicas);
        let (&busiest_resource, limit) =
            limit_seconds.iter().max_by(|left, right| left.1.total_cmp(right.1)).expect("the CPU is always a limit");
        // An unfinished rebuild has copied an unknown part, so it has no figures per byte.
        let byte_count = if self.is_finished { replicas.iter().map(|it| it.size_bytes).sum() } else { f64::NAN };
        let compute_cost =
            |server: &String| (server.clone(), compute_rebuild_cpu_seconds(phases, server) * 1e9 / byte_count);
        let count_sources =
            |server: &String| lost_replicas.clone().filter(|(name, _)| initial.has_replica(name, server)).count();
        let count_targets = |server: &String| replicas.iter().filter(|replica| replica.server == *server).count();
        let compute_added_rate = |server: &String| {
            let usages = [&phases.floor, &phases.rebuild].map(|phase| phase.usage[server]);
            (usages[1].received_rate - usages[0].received_rate) / 1e6
        };
        Ok(RebuildResult {
            is_finished: self.is_finished,
            replica_count: replicas.len(),
            source_counts: survivors.iter().map(count_sources).collect(),
            target_counts: survivors.iter().map(count_targets).collect(),
            mb_per_second: byte_count / 1e6 / phases.rebuild.seconds,
            added_ingress_mb_per_second: survivors.iter().map(compute_added_rate).sum(),
            busiest_resource,
            time_ratio: phases.rebuild.seconds / limit,
            cpu_seconds_per_gb: survivors.iter().map(compute_cost).collect(),
            limit_seconds,
        })
    }

    fn summarize_trace(&self, trace: &Trace, interval: &Range<f64>, placements: &Placements) -> Result<TraceSummary> {
        let list_roles = |volume: &VolumeReport| -> Result<BTreeMap<_, _>> {
            let primary = placements.get_primary(&volume.name)?;
            let roles = self.run.testbed.iter_nodes().enumerate().filter_map(|(index, node)| match &node.name {
                _ if node.disk.is_none() => Some((index, "gateway")),
                name if *name == primary => Some((index, "primary")),
                name => placements.has_replica(&volume.name, name).then_some((index, "backup")),
            });
            Ok(roles.chain([(LOAD_NODE_INDEX, "load")]).collect())
        };
        let volume_roles = self.samples.volumes.iter().map(list_roles).collect::<Result<Vec<_>>>()?;
        let origin = to_monotonic_seconds(self.load_start_time);
        let writes = self.samples.volumes.iter().zip(&volume_roles).flat_map(|(volume, roles)| {
            iter_writes(volume, BLOCK_SIZE).map(move |sample| TracedWrite {
                interval: origin + sample.intended_time.as_secs_f64()..origin + sample.completion_time.as_secs_f64(),
                roles,
            })
        });
        let writes = writes.filter(|it| interval.contains(&it.interval.start) && interval.contains(&it.interval.end));
        trace.summarize_writes(self.run.testbed, writes.collect())
    }
}

fn iter_writes(volume: &VolumeReport, max_length: u64) -> impl Iterator<Item = &Sample> {
    volume.iter_samples(Operation::Write).filter(move |sample| u64::from(sample.request.length) <= max_length)
}
