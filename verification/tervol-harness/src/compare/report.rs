//! Collects the runs, and compares Tervol with each target.

use std::collections::BTreeMap;
use std::fmt;

use super::workload::Workload;

/// The required advantage over each reference system. Reaching one of them suffices.
type References = &'static [(&'static str, f64)];

/// Workload, metric and system.
const TARGETS: [(Workload, &str, &str, References); 10] = [
    (Workload::WriteLatency, "p50_us", "tervol", &[("ceph", 5.0)]),
    (Workload::WriteLatency, "p99_us", "tervol", &[("ceph", 5.0)]),
    (Workload::RandomWrite, "iops", "tervol", &[("ceph", 3.0)]),
    (Workload::ZipfWrite, "iops", "tervol", &[("ceph", 6.0)]),
    (Workload::RandomWrite, "cpu_us", "tervol", &[("ceph", 20.0)]),
    (Workload::ReadLatency, "p50_us", "tervol", &[("ceph", 3.0)]),
    (Workload::RandomRead, "iops", "tervol", &[("ceph", 2.0), ("disk", 0.85)]),
    (Workload::SequentialWrite, "mb_per_s", "tervol", &[("ceph", 2.0), ("disk", 0.85 / 3.0)]),
    (Workload::SequentialRead, "mb_per_s", "tervol", &[("disk", 0.85)]),
    (Workload::RandomWrite, "iops", "small-cache", &[("tervol", 0.75)]),
];

/// The value of each run, by workload, metric and system.
#[derive(Default)]
pub struct Report(BTreeMap<(Workload, &'static str), BTreeMap<String, Vec<f64>>>);

impl Report {
    pub fn add_value(&mut self, workload: Workload, metric: &'static str, system: &str, value: f64) {
        self.0.entry((workload, metric)).or_default().entry(system.to_owned()).or_default().push(value);
    }

    /// Returns how many times better `system` is than `reference`: between their medians, and in the worst run.
    fn compute_advantage(&self, key: (Workload, &'static str), system: &str, reference: &str) -> Option<(f64, f64)> {
        let systems = self.0.get(&key)?;
        let mut numerators = systems.get(system)?;
        let mut denominators = systems.get(reference)?;
        if key.1.ends_with("_us") {
            std::mem::swap(&mut numerators, &mut denominators);
        }
        let ratios = numerators.iter().zip(denominators).map(|(numerator, denominator)| numerator / denominator);
        Some((compute_median(numerators) / compute_median(denominators), ratios.fold(f64::INFINITY, f64::min)))
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        for ((workload, metric), systems) in &self.0 {
            let cells: Vec<_> =
                systems.iter().map(|(label, values)| format!("{label} {}", format_runs(values))).collect();
            writeln!(formatter, "{} {metric}: {}", workload.get_name(), cells.join("; "))?;
        }
        for (workload, metric, system, references) in TARGETS {
            let mut cells = Vec::new();
            let mut is_met = false;
            for (reference, target) in references {
                if let Some((median, worst)) = self.compute_advantage((workload, metric), system, reference) {
                    cells.push(format!("{median:.2}x {reference} (worst run {worst:.2}x, target {target:.2}x)"));
                    is_met |= median >= *target;
                }
            }
            if !cells.is_empty() {
                let outcome = if is_met { "met" } else { "missed" };
                writeln!(formatter, "{outcome}: {system} {} {metric}: {}", workload.get_name(), cells.join(" or "))?;
            }
        }
        Ok(())
    }
}

pub fn compute_median(values: &[f64]) -> f64 {
    let mut values = values.to_vec();
    values.sort_by(f64::total_cmp);
    values[(values.len() - 1) / 2].midpoint(values[values.len() / 2])
}

pub fn format_runs(values: &[f64]) -> String {
    values.iter().map(|value| format!("{value:.0}")).collect::<Vec<_>>().join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn compare_medians_and_show_the_worst_run() {
        let mut report = Report::default();
        for (tervol, ceph) in [(100.0, 290.0), (200.0, 280.0), (90.0, 400.0)] {
            for (workload, metric) in [(Workload::ReadLatency, "p50_us"), (Workload::RandomRead, "iops")] {
                report.add_value(workload, metric, "tervol", tervol);
                report.add_value(workload, metric, "ceph", ceph);
            }
            report.add_value(Workload::RandomRead, "iops", "disk", 110.0);
        }
        let text = report.to_string();
        let expected = [
            "missed: tervol read-latency p50_us: 2.90x ceph (worst run 1.40x, target 3.00x)",
            "met: tervol random-read iops: 0.34x ceph (worst run 0.23x, target 2.00x) or 0.91x disk (worst run 0.82x, \
             target 0.85x)",
        ];
        assert_eq!(text.lines().skip(2).collect::<Vec<_>>(), expected);
    }
}
