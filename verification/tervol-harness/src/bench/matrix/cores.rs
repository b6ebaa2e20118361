//! The cores in this process's affinity mask.

use anyhow::Result;
use rustix::thread::{CpuSet, sched_getaffinity};

pub struct Cores(Vec<usize>);

/// Sums over the cores since boot.
#[derive(Debug, Default, PartialEq)]
pub struct CoreTimes {
    pub idle_seconds: f64,
    /// Withheld by a hypervisor.
    pub stolen_seconds: f64,
}

impl Cores {
    pub fn from_affinity() -> Result<Self> {
        let affinity = sched_getaffinity(None)?;
        Ok(Self((0..CpuSet::MAX_CPU).filter(|core| affinity.is_set(*core)).collect()))
    }

    pub fn get_count(&self) -> usize {
        self.0.len()
    }

    pub fn read_times(&self) -> Result<CoreTimes> {
        self.parse_times(&std::fs::read_to_string("/proc/stat")?, rustix::param::clock_ticks_per_second() as f64)
    }

    fn parse_times(&self, statistics: &str, ticks_per_second: f64) -> Result<CoreTimes> {
        let mut times = CoreTimes::default();
        for line in statistics.lines() {
            let fields: Vec<_> = line.split_whitespace().collect();
            if let [name, _user, _nice, _system, idle, _iowait, _irq, _softirq, steal, ..] = fields[..]
                && self.0.iter().any(|core| name == format!("cpu{core}"))
            {
                times.idle_seconds += idle.parse::<f64>()? / ticks_per_second;
                times.stolen_seconds += steal.parse::<f64>()? / ticks_per_second;
            }
        }
        Ok(times)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sum_only_the_own_cores() {
        let statistics = "cpu  0 0 0 700 0 0 0 175 0 0\n\
                          cpu0 0 0 0 100 0 0 0 25 0 0\n\
                          cpu1 0 0 0 200 0 0 0 50 0 0\n\
                          cpu2 0 0 0 400 0 0 0 100 0 0\n";
        let times = Cores(vec![1, 2]).parse_times(statistics, 100.0).unwrap();
        assert_eq!(times, CoreTimes { idle_seconds: 6.0, stolen_seconds: 1.5 });
    }
}
