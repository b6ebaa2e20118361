//! The result of a run, its verdict and its text form.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use serde::Serialize;

use crate::bulk_traffic::TcpReference;
use crate::case::Targets;
use crate::latency::{LatencyGroup, MIN_WRITE_COUNT};
use crate::meter::Usage;
use crate::phase::{Phase, Phases};
use crate::trace::TraceSummary;

const MAX_AA_RATIO: f64 = 1.15;
/// The A/A ratio cannot show noise that starts after the phases without a fault.
const MAX_STEAL_FRACTION: f64 = 0.02;
/// The default budget of one volume.
const MAX_RETAINED_LOG_BYTES: f64 = (192 << 20) as f64;

#[derive(Serialize)]
pub struct Report {
    pub case: &'static str,
    /// The arguments that `tervol rebuild limits` accepted.
    pub settings: Vec<String>,
    /// Options that the case calls for and that the binary lacks.
    pub unsupported_settings: Vec<String>,
    pub targets: Targets,
    pub tcp_reference: Option<TcpReference>,
    pub has_dedicated_cores: bool,
    /// Empty in a control case.
    pub failed_servers: Vec<String>,
    pub phases: Phases<Phase>,
    pub groups: Vec<LatencyGroup>,
    pub all_writes: LatencyGroup,
    /// The 4 KiB writes of all volumes. The transmission time of larger ones raises the other groups' reference.
    pub small_writes: LatencyGroup,
    /// Of all writes, from the start of the warmup.
    pub p99_ms_by_second: Vec<f64>,
    /// Of any request after the floor phase.
    pub max_latency_ms: f64,
    /// The longest time in which a volume completed none of its due reads or writes, until the floor phase.
    pub failover_stall_ms: f64,
    /// The same from the floor phase on.
    pub longest_stall_ms: f64,
    /// `None` in a control case.
    pub rebuild: Option<RebuildResult>,
    pub traces: BTreeMap<&'static str, TraceSummary>,
    pub verified_bytes: u64,
    pub verdict: Verdict,
}

#[derive(Serialize)]
pub struct RebuildResult {
    pub is_finished: bool,
    pub replica_count: usize,
    /// By affected volume.
    pub lost_replica_counts: BTreeMap<String, usize>,
    /// By survivor: of how many lost replicas it has a copy, and how many of them it receives.
    pub source_counts: Vec<usize>,
    pub target_counts: Vec<usize>,
    pub mb_per_second: f64,
    /// Of all survivors, above the floor phase. It includes the new replicas' guest writes, and bounds an unfinished rebuild's rate.
    pub added_ingress_mb_per_second: f64,
    /// By resource.
    pub limit_seconds: BTreeMap<&'static str, f64>,
    pub busiest_resource: &'static str,
    pub time_ratio: f64,
    /// By server, per GB of all rebuilt replicas.
    pub cpu_seconds_per_gb: BTreeMap<String, f64>,
}

/// Ratios are those of the worst group, and the steal is that of the worst phase.
#[derive(Default, Serialize)]
pub struct Verdict {
    pub p99_ratio: f64,
    pub floor_ratio: f64,
    pub aa_ratio: f64,
    pub steal_fraction: f64,
    /// The run is valid if this is empty.
    pub validity_errors: Vec<String>,
    pub missed_targets: Vec<String>,
}

/// Returns NaN if there is no value.
fn find_max(values: impl Iterator<Item = f64>) -> f64 {
    values.fold(f64::NAN, f64::max)
}

fn describe_excess(name: &str, value: f64, bound: Option<f64>) -> Option<String> {
    bound.filter(|bound| value > *bound).map(|bound| format!("{name}>{bound:.2}"))
}

impl Report {
    pub fn append_json(&self, path: &Path) -> Result<()> {
        let json = serde_json::to_string(self)?;
        let file = File::options().create(true).append(true).open(path);
        file.and_then(|mut file| writeln!(file, "{json}"))
            .with_context(|| format!("cannot append to {}", path.display()))
    }

    pub fn compute_verdict(&self) -> Verdict {
        let aa_ratio = find_max(self.groups.iter().map(|group| group.aa_ratio));
        let p99_ratio = find_max(self.groups.iter().map(|group| group.p99_ratio));
        let steal_fraction = find_max(self.phases.iter_phases().map(|phase| phase.steal_fraction));
        let has_small_group = self.groups.iter().any(|group| group.min_write_count < MIN_WRITE_COUNT);
        let validity_errors = [
            describe_excess("aa_ratio", aa_ratio, Some(MAX_AA_RATIO)),
            describe_excess("steal_fraction", steal_fraction, Some(MAX_STEAL_FRACTION)),
            has_small_group.then(|| format!("write_count<{MIN_WRITE_COUNT}")),
            (!self.has_dedicated_cores).then(|| "shared_cores".into()),
        ];
        let retained_bytes = self.phases.rebuild.peak_retained_log_bytes as f64;
        let mut missed_targets = vec![
            describe_excess("p99_ratio", p99_ratio, self.targets.p99_ratio),
            describe_excess("max_latency_ms", self.max_latency_ms, self.targets.latency_ms),
            describe_excess("retained_log_bytes", retained_bytes, Some(MAX_RETAINED_LOG_BYTES)),
        ];
        if let Some(rebuild) = &self.rebuild {
            let cpu_seconds = find_max(rebuild.cpu_seconds_per_gb.values().copied());
            let missed_rate = self.targets.min_mb_per_second.filter(|rate| rebuild.mb_per_second < *rate);
            missed_targets.extend([
                (!rebuild.is_finished).then(|| "unfinished".into()),
                describe_excess("time_ratio", rebuild.time_ratio, self.targets.time_ratio),
                describe_excess("cpu_seconds_per_gb", cpu_seconds, self.targets.cpu_seconds_per_gb),
                missed_rate.map(|rate| format!("mb_per_second<{rate:.0}")),
            ]);
        }
        Verdict {
            p99_ratio,
            floor_ratio: find_max(self.groups.iter().map(|group| group.floor_ratio)),
            aa_ratio,
            steal_fraction,
            validity_errors: validity_errors.into_iter().flatten().collect(),
            missed_targets: missed_targets.into_iter().flatten().collect(),
        }
    }

    /// Returns the highest percentage of any server, without a fault and during the rebuild.
    fn format_busiest(&self, get_fraction: fn(&Usage) -> f64) -> String {
        let percents = [&self.phases.no_fault[1], &self.phases.rebuild].map(|phase| {
            let servers = phase.usage.iter().filter(|(name, _)| name.starts_with("server-"));
            format!("{:.0}%", 100.0 * find_max(servers.map(|(_, usage)| get_fraction(usage))))
        });
        percents.join(",")
    }

    fn write_latencies(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let find_worst = |is_affected| {
            let groups = self.groups.iter().filter(|group| group.is_affected == is_affected);
            groups.max_by(|left, right| left.p99_ratio.total_cmp(&right.p99_ratio))
        };
        let rows = [
            ("worst affected", find_worst(true)),
            ("worst unaffected", find_worst(false)),
            ("all writes", Some(&self.all_writes)),
            ("4 KiB writes", Some(&self.small_writes)),
        ];
        writeln!(formatter, "write p99, ms    volumes writes     A     A floor rebuild ratio")?;
        for (label, group) in rows {
            let Some(group @ LatencyGroup { p99_ms, min_write_count, p99_ratio, .. }) = group else { continue };
            let Phases { no_fault: [first, second], floor, rebuild } = p99_ms;
            write!(formatter, "{label:16} {:7} {min_write_count:6} ", group.volumes.len())?;
            writeln!(formatter, "{first:5.2} {second:5.2} {floor:5.2} {rebuild:7.2} {p99_ratio:5.2}")?;
        }
        writeln!(
            formatter,
            "longest_stall_ms={:.0} max_latency_ms={:.0} failover_stall_ms={:.0} group_count={}",
            self.longest_stall_ms,
            self.max_latency_ms,
            self.failover_stall_ms,
            self.groups.len()
        )
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        for (phase_name, trace) in &self.traces {
            write!(formatter, "trace of {phase_name}: {trace}")?;
        }
        if !self.unsupported_settings.is_empty() {
            writeln!(formatter, "ran without the unsupported {}", self.unsupported_settings.join(" "))?;
        }
        if !self.groups.is_empty() {
            self.write_latencies(formatter)?;
        }
        if let Some(TcpReference { median_round_trip_ms, mb_per_second }) = self.tcp_reference {
            writeln!(formatter, "plain TCP: round_trip_ms={median_round_trip_ms:.2} mb_per_second={mb_per_second:.0}")?;
        }
        writeln!(
            formatter,
            "busiest server in A,rebuild: packet_core_load={} throttled_periods={}",
            self.format_busiest(|usage| usage.packet_core_load),
            self.format_busiest(|usage| usage.throttled_fraction),
        )?;
        let phase = &self.phases.rebuild;
        if let Some(rebuild) = &self.rebuild {
            writeln!(
                formatter,
                "replica_count={} seconds={:.1} mb_per_second={:.0} (added ingress {:.0}) {}_limit_seconds={:.1} reported_bottleneck={}",
                rebuild.replica_count,
                phase.seconds,
                rebuild.mb_per_second,
                rebuild.added_ingress_mb_per_second,
                rebuild.busiest_resource,
                rebuild.limit_seconds[rebuild.busiest_resource],
                phase.bottleneck_counts.iter().max_by_key(|(_, count)| **count).map_or("none", |(name, _)| name),
            )?;
            writeln!(formatter, "source_counts={:?} target_counts={:?}", rebuild.source_counts, rebuild.target_counts)?;
            writeln!(
                formatter,
                "cpu_seconds_per_gb={:.2} (busiest server {:.2}) peak_retained_log_mib={:.1}",
                rebuild.cpu_seconds_per_gb.values().sum::<f64>(),
                find_max(rebuild.cpu_seconds_per_gb.values().copied()),
                phase.peak_retained_log_bytes as f64 / f64::from(1 << 20),
            )?;
        }
        let Verdict { p99_ratio, floor_ratio, aa_ratio, steal_fraction, validity_errors, missed_targets } =
            &self.verdict;
        let format_list = |items: &[String], empty_label: &str, label: &str| match items {
            [] => empty_label.to_owned(),
            _ => format!("{label}({})", items.join(",")),
        };
        writeln!(
            formatter,
            "{}: p99_ratio={p99_ratio:.2} time_ratio={:.2} floor_ratio={floor_ratio:.2} aa_ratio={aa_ratio:.2} \
             steal={:.1}% {} {}",
            self.case,
            self.rebuild.as_ref().map_or(f64::NAN, |rebuild| rebuild.time_ratio),
            steal_fraction * 100.0,
            format_list(validity_errors, "valid", "INVALID"),
            format_list(missed_targets, "met", "MISSED"),
        )
    }
}
