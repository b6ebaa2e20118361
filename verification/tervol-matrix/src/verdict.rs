//! Compares one run with the targets.

use std::time::Duration;

use serde::Serialize;

/// With fewer writes in a phase, a p99 rests on under 30 samples, so the volume is pooled with others.
const MIN_WRITE_COUNT: usize = 3000;
const MAX_NO_FAULT_RATIO: f64 = 1.5;
const MAX_FLOOR_RATIO: f64 = 1.25;
const MAX_TIME_RATIO: f64 = 1.5;
const MAX_ESTIMATE_ERROR: f64 = 0.3;
/// The part of the rebuild whose estimates count. Before it no rate is known, and after it whole seconds are too coarse.
const EVALUATED_ESTIMATES: std::ops::Range<f64> = 0.2..0.8;

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Phases<T> {
    pub no_fault: T,
    /// Degraded, without a rebuild.
    pub floor: T,
    pub rebuild: T,
}

impl<T> Phases<T> {
    pub fn map_phases<R>(&self, function: impl Fn(&T) -> R) -> Phases<R> {
        Phases { no_fault: function(&self.no_fault), floor: function(&self.floor), rebuild: function(&self.rebuild) }
    }
}

/// The write latencies of one volume, or of a pool.
pub struct WriteLatencies {
    pub name: String,
    /// Whether the volume lost a replica.
    pub is_affected: bool,
    pub latencies: Phases<Vec<Duration>>,
}

#[derive(Debug, Serialize)]
pub struct LatencyGroup {
    pub name: String,
    pub is_affected: bool,
    pub write_count: Phases<usize>,
    pub p50_ms: Phases<f64>,
    pub p99_ms: Phases<f64>,
    /// The p99 during the rebuild over the highest that meets the target.
    pub p99_over_target: f64,
}

impl WriteLatencies {
    fn get_min_write_count(&self) -> usize {
        self.latencies.no_fault.len().min(self.latencies.floor.len()).min(self.latencies.rebuild.len())
    }

    fn summarize_latencies(self) -> LatencyGroup {
        let compute_quantiles = |quantile| {
            self.latencies.map_phases(|latencies| {
                compute_quantile(latencies.iter().map(|latency| latency.as_secs_f64() * 1e3), quantile)
            })
        };
        let p99_ms = compute_quantiles(0.99);
        LatencyGroup {
            write_count: self.latencies.map_phases(Vec::len),
            p50_ms: compute_quantiles(0.5),
            p99_ms,
            p99_over_target: p99_ms.rebuild
                / (MAX_NO_FAULT_RATIO * p99_ms.no_fault).max(MAX_FLOOR_RATIO * p99_ms.floor),
            name: self.name,
            is_affected: self.is_affected,
        }
    }
}

/// Returns the nearest-rank `quantile`, or NaN without `values`.
pub fn compute_quantile(values: impl Iterator<Item = f64>, quantile: f64) -> f64 {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    let rank = (quantile * values.len() as f64).ceil() as usize;
    values.get(rank.saturating_sub(1)).copied().unwrap_or(f64::NAN)
}

/// Returns one group per busy volume, one for the other affected volumes and one for the other unaffected volumes.
pub fn group_volumes(volumes: Vec<WriteLatencies>) -> Vec<LatencyGroup> {
    let create_pool = |is_affected| WriteLatencies { name: "pool".into(), is_affected, latencies: Phases::default() };
    let mut pools = [false, true].map(create_pool);
    let mut groups = Vec::new();
    for volume in volumes {
        if volume.get_min_write_count() >= MIN_WRITE_COUNT {
            groups.push(volume);
            continue;
        }
        let pool = &mut pools[usize::from(volume.is_affected)].latencies;
        pool.no_fault.extend(volume.latencies.no_fault);
        pool.floor.extend(volume.latencies.floor);
        pool.rebuild.extend(volume.latencies.rebuild);
    }
    groups.extend(pools.into_iter().filter(|pool| pool.get_min_write_count() > 0));
    groups.into_iter().map(WriteLatencies::summarize_latencies).collect()
}

/// What `status` reported at one time.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Estimate {
    /// Since the rebuild started.
    pub elapsed_seconds: f64,
    pub remaining_seconds: Option<u64>,
    pub degraded_volume_count: usize,
}

/// Returns the median error relative to the true remaining time. A missing estimate counts as an error of 100%.
pub fn compute_estimate_error(estimates: &[Estimate], rebuild_seconds: f64) -> f64 {
    let evaluated = estimates.iter().filter(|it| EVALUATED_ESTIMATES.contains(&(it.elapsed_seconds / rebuild_seconds)));
    let errors = evaluated.map(|estimate| {
        let expected_seconds = rebuild_seconds - estimate.elapsed_seconds;
        (estimate.remaining_seconds.unwrap_or(0) as f64 / expected_seconds - 1.0).abs()
    });
    compute_quantile(errors, 0.5)
}

#[derive(Debug, Serialize)]
pub struct RunResult {
    pub case: String,
    /// False if the run ended before full redundancy. `rebuild_seconds` is then a lower bound.
    pub is_redundant: bool,
    pub rebuild_seconds: f64,
    pub rebuilt_bytes: u64,
    pub limit: crate::TimeLimit,
    pub estimate_error: f64,
    pub false_failures: crate::FalseFailures,
    /// The fraction of the processor time that a hypervisor took. A few percent distort the latencies.
    pub stolen_fraction: Phases<f64>,
    pub groups: Vec<LatencyGroup>,
    pub estimates: Vec<Estimate>,
}

impl RunResult {
    /// The latency columns describe the affected group that is furthest above its target.
    pub const TABLE_HEADER: &str = "\
        case                               |   write p99 in ms     |  rebuild p99 over   |unaff.|     rebuild time    |guest|estim.| CPU |\n\
        \x20                                  |healthy  floor rebuild |healthy floor target |target|     s  limit  ratio | use | error|steal| verdict";

    pub fn find_worst_group(&self, is_affected: bool) -> Option<&LatencyGroup> {
        let groups = self.groups.iter().filter(|group| group.is_affected == is_affected);
        groups.max_by(|left, right| left.p99_over_target.total_cmp(&right.p99_over_target))
    }

    pub fn list_misses(&self) -> Vec<&'static str> {
        let is_slow = |is_affected| self.find_worst_group(is_affected).is_some_and(|group| group.p99_over_target > 1.0);
        let checks = [
            ("p99", is_slow(true)),
            ("unaffected", is_slow(false)),
            ("time", self.rebuild_seconds > MAX_TIME_RATIO * self.limit.seconds),
            ("unfinished", !self.is_redundant),
            ("saturated", self.limit.seconds.is_infinite()),
            ("estimate", self.estimate_error > MAX_ESTIMATE_ERROR),
            ("eviction", self.false_failures.eviction_count > 0),
            ("election", self.false_failures.election_count > 0),
        ];
        checks.into_iter().filter_map(|(name, is_missed)| is_missed.then_some(name)).collect()
    }

    pub fn format_row(&self) -> String {
        let unknown = Phases { no_fault: f64::NAN, floor: f64::NAN, rebuild: f64::NAN };
        let Phases { no_fault, floor, rebuild } = self.find_worst_group(true).map_or(unknown, |group| group.p99_ms);
        let get_excess = |is_affected| self.find_worst_group(is_affected).map_or(f64::NAN, |it| it.p99_over_target);
        let stolen = self.stolen_fraction;
        let misses = self.list_misses();
        format!(
            "{:35}|{no_fault:7.2}{floor:7.2}{rebuild:8.2} |{:7.2}{:6.2}{:7.2} |{:5.2} |{:6.1}{:7.1}{:7.2} |{:3.0}% |{:4.0}% |{:3.0}% | {}",
            self.case,
            rebuild / no_fault,
            rebuild / floor,
            get_excess(true),
            get_excess(false),
            self.rebuild_seconds,
            self.limit.seconds,
            self.rebuild_seconds / self.limit.seconds,
            self.limit.guest_utilization * 100.0,
            self.estimate_error * 100.0,
            stolen.no_fault.max(stolen.floor).max(stolen.rebuild) * 100.0,
            if misses.is_empty() { "pass".into() } else { format!("MISS {}", misses.join(",")) },
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_volume(name: &str, is_affected: bool, write_count: usize, latencies_ms: [u64; 3]) -> WriteLatencies {
        let [no_fault, floor, rebuild] = latencies_ms.map(|latency| vec![Duration::from_millis(latency); write_count]);
        WriteLatencies { name: name.into(), is_affected, latencies: Phases { no_fault, floor, rebuild } }
    }

    #[test]
    fn pool_light_volumes_and_apply_the_higher_target() {
        let groups = group_volumes(vec![
            create_volume("busy", true, 3000, [2, 8, 5]),
            create_volume("light", true, 2999, [2, 2, 2]),
            create_volume("slow", true, 100, [2, 2, 6]),
            create_volume("unaffected", false, 10, [4, 4, 6]),
        ]);
        let rows: Vec<_> = groups
            .iter()
            .map(|it| (it.name.as_str(), it.is_affected, it.write_count.rebuild, it.p99_over_target))
            .collect();
        assert_eq!(rows, [("busy", true, 3000, 0.5), ("pool", false, 10, 1.0), ("pool", true, 3099, 2.0)]);
    }

    #[test]
    fn compare_estimates_with_the_remaining_time() {
        let create = |elapsed_seconds, remaining_seconds| Estimate {
            elapsed_seconds,
            remaining_seconds,
            degraded_volume_count: 1,
        };
        assert_eq!(compute_estimate_error(&[create(1.0, Some(19)), create(10.0, Some(15))], 20.0), 0.5);
        assert_eq!(compute_estimate_error(&[create(10.0, None)], 20.0), 1.0);
    }
}
