//! Groups volumes so that each judged p99 has enough writes, and computes the groups' ratios.

use std::time::Duration;

use serde::Serialize;
use tervol_harness::report::Latencies;

use crate::phase::Phases;

/// Per group and phase. With fewer, sampling noise alone exceeds the bound on the A/A ratio.
pub const MIN_WRITE_COUNT: usize = 10_000;

/// The write latencies of one or more volumes.
#[derive(Default)]
pub struct VolumeWrites {
    pub names: Vec<String>,
    /// Whether they lost a replica.
    pub is_affected: bool,
    pub latencies: Phases<Vec<Duration>>,
}

impl VolumeWrites {
    fn count_fewest_writes(&self) -> usize {
        self.latencies.iter_phases().map(Vec::len).min().unwrap_or(0)
    }

    fn add_volumes(&mut self, other: &Self) {
        self.names.extend_from_slice(&other.names);
        self.is_affected |= other.is_affected;
        self.latencies.iter_phases_mut().zip(other.latencies.iter_phases()).for_each(|(own, added)| own.extend(added));
    }
}

#[derive(Debug, Serialize)]
pub struct LatencyGroup {
    pub volumes: Vec<String>,
    pub is_affected: bool,
    pub min_write_count: usize,
    pub p50_ms: Phases<f64>,
    pub p99_ms: Phases<f64>,
    /// Of both phases without a fault together.
    pub reference_p99_ms: f64,
    /// The higher p99 without a fault over the lower one.
    pub aa_ratio: f64,
    pub floor_ratio: f64,
    pub p99_ratio: f64,
}

impl LatencyGroup {
    pub fn from_volumes<'a>(volumes: impl IntoIterator<Item = &'a VolumeWrites>) -> Self {
        let mut writes = VolumeWrites::default();
        volumes.into_iter().for_each(|volume| writes.add_volumes(volume));
        let sorted = writes.latencies.map_phases(|latencies| Latencies::from_iter(latencies.iter().copied()));
        let p99_ms = sorted.map_phases(|latencies| latencies.get_quantile_ms(0.99));
        let reference_p99_ms = Latencies::from_iter(writes.latencies.no_fault.concat()).get_quantile_ms(0.99);
        let [first_ms, second_ms] = p99_ms.no_fault;
        Self {
            min_write_count: writes.count_fewest_writes(),
            volumes: writes.names,
            is_affected: writes.is_affected,
            p50_ms: sorted.map_phases(|latencies| latencies.get_quantile_ms(0.5)),
            reference_p99_ms,
            aa_ratio: (first_ms / second_ms).max(second_ms / first_ms),
            floor_ratio: p99_ms.floor / reference_p99_ms,
            p99_ratio: p99_ms.rebuild / reference_p99_ms,
            p99_ms,
        }
    }
}

/// `volumes` starts with the busiest. One with too few writes is pooled with the next ones that are likewise affected
/// or unaffected. A remainder joins the last group.
pub fn group_volumes(volumes: &[VolumeWrites]) -> Vec<LatencyGroup> {
    let mut groups = Vec::new();
    for is_affected in [true, false] {
        let mut pools: Vec<VolumeWrites> = Vec::new();
        for volume in volumes.iter().filter(|volume| volume.is_affected == is_affected) {
            if pools.last().is_none_or(|pool| pool.count_fewest_writes() >= MIN_WRITE_COUNT) {
                pools.push(VolumeWrites::default());
            }
            pools.last_mut().expect("a pool is open").add_volumes(volume);
        }
        if let [.., previous, last] = &mut pools[..]
            && last.count_fewest_writes() < MIN_WRITE_COUNT
        {
            previous.add_volumes(last);
            pools.pop();
        }
        groups.extend(pools.iter().map(|pool| LatencyGroup::from_volumes([pool])));
    }
    groups
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_volume(name: &str, is_affected: bool, write_count: usize, rebuild_ms: u64) -> VolumeWrites {
        let milliseconds = Phases { no_fault: [8, 10], floor: 5, rebuild: rebuild_ms };
        let latencies = milliseconds.map_phases(|value| vec![Duration::from_millis(*value); write_count]);
        VolumeWrites { names: vec![name.into()], is_affected, latencies }
    }

    #[test]
    fn judge_busy_volumes_alone_and_pool_all_others() {
        let groups = group_volumes(&[
            create_volume("a", true, 10_000, 15),
            create_volume("b", true, 6000, 10),
            create_volume("c", false, 5000, 20),
            create_volume("d", true, 4000, 10),
            create_volume("e", true, 1000, 30),
        ]);
        let results = Vec::from_iter(groups.iter().map(|it| (it.volumes.concat(), it.min_write_count, it.p99_ratio)));
        assert_eq!(results, [("a".into(), 10_000, 1.5), ("bde".into(), 11_000, 3.0), ("c".into(), 5000, 2.0)]);
        assert_eq!([groups[0].aa_ratio, groups[0].floor_ratio], [1.25, 0.5]);
    }
}
