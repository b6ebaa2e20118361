//! Computes the headline figures from a load's samples.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use super::timeline::Timeline;
use crate::LoadReport;
use crate::figures::Figures;
use crate::report::{Latencies, Outcome, VolumeReport};
use crate::volume::Operation;

const MIB: f64 = (1 << 20) as f64;

pub struct Incident {
    /// The interval without a fault that latencies are compared with.
    pub no_fault_interval: Range<Duration>,
    /// A time by which the fault had taken effect.
    pub fault_time: Duration,
    pub redundancy_time: Duration,
    /// The volumes that lost a replica.
    pub affected_volumes: BTreeSet<String>,
}

/// Write latencies of one volume.
struct Comparison<'a> {
    report: &'a VolumeReport,
    is_affected: bool,
    no_fault: Latencies,
    rebuild: Latencies,
}

impl Comparison<'_> {
    fn compute_ratio(&self, quantile: f64) -> f64 {
        self.rebuild.get_quantile_ms(quantile) / self.no_fault.get_quantile_ms(quantile)
    }
}

impl Incident {
    /// The interval starts when the volume's failover ends: at the first completion of a write that was due after the
    /// fault. Writes that were due earlier count in the stall. Later ones count here, even behind a backlog.
    fn find_rebuild_interval(&self, report: &VolumeReport) -> Range<Duration> {
        let writes = report.iter_samples(Operation::Write).filter(|sample| sample.intended_time > self.fault_time);
        writes.map(|sample| sample.completion_time).min().unwrap_or(self.fault_time)..self.redundancy_time
    }

    /// Returns the time from the first observed rebuild until full redundancy.
    pub fn compute_rebuild_duration(&self, timeline: &Timeline) -> Duration {
        let mut observations = timeline.observations.iter().filter(|observation| observation.time >= self.fault_time);
        let first = observations.find(|observation| observation.iter_rebuilds().next().is_some());
        self.redundancy_time.saturating_sub(first.map_or(self.fault_time, |observation| observation.time))
    }

    /// Prints one row per volume. Returns the figures, the headline figures last.
    pub fn analyze_report(&self, report: &LoadReport, timeline: &Timeline) -> Figures {
        let comparisons = report.volumes.iter().map(|report| Comparison {
            report,
            is_affected: self.affected_volumes.contains(&report.name),
            no_fault: report.collect_latencies(Operation::Write, &self.no_fault_interval),
            rebuild: report.collect_latencies(Operation::Write, &self.find_rebuild_interval(report)),
        });
        let comparisons: Vec<_> = comparisons.collect();
        print_table(&comparisons);
        let find_worst = |is_affected: bool, quantile: f64| {
            let group = comparisons.iter().filter(|comparison| comparison.is_affected == is_affected);
            group.map(|comparison| comparison.compute_ratio(quantile)).fold(f64::NAN, f64::max)
        };

        let mut figures = Figures::default();
        figures.append_figures("no_fault_", summarize_interval(report, &self.no_fault_interval));
        let failover_ends = report.volumes.iter().map(|volume| self.find_rebuild_interval(volume).start);
        let rebuild_interval = failover_ends.max().unwrap_or(self.fault_time)..self.redundancy_time;
        figures.append_figures("rebuild_", summarize_interval(report, &rebuild_interval));
        figures.add_figure("affected_volumes", self.affected_volumes.len() as f64);
        let session_ids: BTreeSet<_> = timeline.iter_rebuilds().map(|rebuild| &rebuild.session_id).collect();
        figures.add_figure("observed_sessions", session_ids.len() as f64);
        let paced =
            timeline.observations.iter().filter(|status| status.iter_rebuilds().any(|it| it.state.is_guest_paced));
        let rebuilding = timeline.observations.iter().filter(|status| status.iter_rebuilds().next().is_some());
        figures.add_figure("guest_paced_fraction", paced.count() as f64 / rebuilding.count().max(1) as f64);
        figures.add_figure("control_p99_ratio", self.compute_control_ratio(report));
        if comparisons.iter().any(|comparison| !comparison.is_affected) {
            figures.add_figure("unaffected_p99_ratio", find_worst(false, 0.99));
        }
        figures.add_figure("full_redundancy_seconds", (self.redundancy_time - self.fault_time).as_secs_f64());
        figures.add_figure("rebuild_seconds", self.compute_rebuild_duration(timeline).as_secs_f64());
        let affected = comparisons.iter().filter(|comparison| comparison.is_affected);
        let mut ratios: Vec<_> = affected.map(|comparison| comparison.compute_ratio(0.99)).collect();
        ratios.sort_by(f64::total_cmp);
        figures.add_figure("median_p99_ratio", ratios.get(ratios.len() / 2).copied().unwrap_or(f64::NAN));
        figures.add_figure("p99_ratio", find_worst(true, 0.99));
        figures.add_figure("p999_ratio", find_worst(true, 0.999));
        figures
    }

    /// The noise floor of `p99_ratio`: the same statistic for the end of the interval without a fault against its
    /// beginning. The end is as long as the incident, but at most half of the interval.
    fn compute_control_ratio(&self, report: &LoadReport) -> f64 {
        let Range { start, end } = self.no_fault_interval;
        let split_time = end.saturating_sub(self.redundancy_time - self.fault_time).max((start + end) / 2);
        let parts = [start..split_time, split_time..end];
        let ratios =
            report.volumes.iter().filter(|volume| self.affected_volumes.contains(&volume.name)).map(|volume| {
                let [first, second] = parts.each_ref().map(|part| volume.collect_latencies(Operation::Write, part));
                second.get_quantile_ms(0.99) / first.get_quantile_ms(0.99)
            });
        ratios.fold(f64::NAN, f64::max)
    }
}

/// Returns throughput and latency over all volumes.
pub fn summarize_interval(report: &LoadReport, interval: &Range<Duration>) -> Figures {
    let mut figures = Figures::default();
    let successes = report.iter_samples().filter(|sample| sample.outcome == Outcome::Succeeded);
    let success_count = successes.filter(|sample| interval.contains(&sample.completion_time)).count();
    let seconds = interval.end.saturating_sub(interval.start).as_secs_f64();
    figures.add_figure("requests_per_second", (success_count as f64 / seconds).round());
    for (name, operation) in [("read", Operation::Read), ("write", Operation::Write)] {
        let samples = report.volumes.iter().flat_map(|volume| volume.iter_samples(operation));
        let samples = samples.filter(|sample| interval.contains(&sample.intended_time));
        let latencies: Latencies = samples.map(|sample| sample.get_latency()).collect();
        for (label, quantile) in [("p50", 0.5), ("p99", 0.99), ("p999", 0.999)] {
            if latencies.get_count() > 0 {
                figures.add_figure(&format!("{name}_{label}_ms"), latencies.get_quantile_ms(quantile));
            }
        }
    }
    figures
}

/// Returns the figures that cover the whole run, except `wrong_blocks`.
pub fn summarize_run(report: &LoadReport, timeline: &Timeline) -> Figures {
    let mut figures = Figures::default();
    figures.add_figure("longest_stall_ms", report.compute_longest_stall().as_secs_f64() * 1e3);
    figures.add_figure("peak_retained_log_mib", timeline.compute_peak_retained_log_bytes() as f64 / MIB);
    figures.add_figure("guest_errors", report.count_errors() as f64);
    figures
}

fn print_table(comparisons: &[Comparison<'_>]) {
    println!("Write latency in ms. * marks a volume that lost a replica.");
    println!("{:14}|{:^33}|{:^33}|", "", "without a fault", "from failover to redundancy");
    let columns = format!("{:>8}{:>8}{:>8}{:>8} |", "writes", "p50", "p99", "p99.9");
    println!("{:14}|{columns}{columns} p99 ratio  stall ms  at s", "volume");
    for comparison in comparisons {
        print!("{:12}{} |", comparison.report.name, if comparison.is_affected { '*' } else { ' ' });
        for latencies in [&comparison.no_fault, &comparison.rebuild] {
            let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|quantile| latencies.get_quantile_ms(quantile));
            print!("{:8}{p50:8.2}{p99:8.2}{p999:8.2} |", latencies.get_count());
        }
        let stall = comparison.report.find_longest_stall();
        let stall_ms = (stall.end - stall.start).as_millis();
        let start_seconds = stall.start.as_secs_f64();
        println!("{:10.2}{stall_ms:10}{start_seconds:6.1}", comparison.compute_ratio(0.99));
    }
}
