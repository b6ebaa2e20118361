//! The four dimensions of the matrix, and its named cases.

use std::fmt;
use std::time::Duration;

use clap::ValueEnum;

use crate::{ResourceKind, ResourceUsage};

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Bottleneck {
    /// Each server's link, per direction
    Link,
    /// One queue that carries everything that the servers receive
    Uplink,
    /// One link for every two servers
    Nic,
    /// Each server's disk bandwidth
    Disk,
    /// Each server's disk operations per second
    Iops,
    /// Each server's processor time
    Cpu,
    None,
}

impl Bottleneck {
    /// In bytes, operations or processor seconds per second. The default load uses about a third of each limit.
    pub fn get_default_capacity(self) -> f64 {
        match self {
            Self::Link => 30e6,
            Self::Nic => 50e6,
            Self::Uplink => 120e6,
            Self::Disk => 60e6,
            Self::Iops => 4000.0,
            Self::Cpu => 0.5,
            Self::None => std::thread::available_parallelism().map_or(1.0, |count| count.get() as f64),
        }
    }

    /// `rates` has (floor, rebuild) by resource kind and then by group of servers. Omits what only `failed_server` used.
    pub fn describe_usage(
        self,
        servers: &[String],
        failed_server: &str,
        capacity: f64,
        rates: impl Iterator<Item = (f64, f64)>,
    ) -> Vec<ResourceUsage> {
        let groups = servers.chunks(self.count_sharing_servers(servers.len()));
        let resources = self.list_resource_kinds().iter().flat_map(|kind| groups.clone().map(|group| (*kind, group)));
        let usages = resources.zip(rates).map(|((kind, group), (floor_rate, rebuild_rate))| {
            let servers = group.iter().filter(|server| *server != failed_server).cloned().collect();
            ResourceUsage { kind, servers, capacity, floor_rate, rebuild_rate }
        });
        usages.filter(|usage| !usage.servers.is_empty()).collect()
    }

    /// Returns how many consecutive servers share one resource.
    pub fn count_sharing_servers(self, server_count: usize) -> usize {
        match self {
            Self::Link | Self::Disk | Self::Iops | Self::Cpu => 1,
            Self::Nic => 2,
            Self::Uplink | Self::None => server_count,
        }
    }

    pub fn list_resource_kinds(self) -> &'static [ResourceKind] {
        match self {
            Self::Link | Self::Nic => &[ResourceKind::Egress, ResourceKind::Ingress],
            Self::Uplink => &[ResourceKind::Ingress],
            Self::Disk => &[ResourceKind::ReadBytes, ResourceKind::WrittenBytes],
            Self::Iops => &[ResourceKind::ReadOperations, ResourceKind::WriteOperations],
            Self::Cpu | Self::None => &[ResourceKind::ProcessorSeconds],
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum QueueDiscipline {
    Fifo,
    /// Packets with DSCP CS1 wait for all others
    Priority,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum VolumeLayout {
    Full,
    /// Extents of 1 MiB and scattered blocks
    Thin,
    /// Full, then partly overwritten after each of several snapshots
    Aged,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum LoadPattern {
    Steady,
    /// For a quarter of each second, three times the rate of the rest
    Bursty,
    /// An unthrottled overwrite that ends as the floor phase starts, and another as the rebuild starts
    Burst,
    /// The rate doubles early in each phase
    Doubling,
    /// With three replicas, guests use 80% of the busiest resource
    Heavy,
}

impl LoadPattern {
    pub const HEAVY_UTILIZATION: f64 = 0.8;
    /// The start of each phase, which is not measured. A burst fills it.
    pub const WARMUP: Duration = Duration::from_secs(3);
    const DOUBLING_DELAY: Duration = Duration::from_secs(2);

    /// The pattern of the phase without a fault. The backlog of a burst would raise the latency target.
    pub fn without_burst(self) -> Self {
        if self == Self::Burst { Self::Steady } else { self }
    }

    /// Returns the request rate at `phase_time` over the nominal rate.
    pub fn get_rate_factor(self, phase_time: Duration) -> f64 {
        match self {
            Self::Steady | Self::Burst | Self::Heavy => 1.0,
            Self::Bursty if phase_time.subsec_millis() < 250 => 1.8,
            Self::Bursty => 0.6,
            Self::Doubling if phase_time < Self::WARMUP + Self::DOUBLING_DELAY => 0.7,
            Self::Doubling => 1.4,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::Args)]
pub struct Case {
    /// Run one free combination, with this bottleneck
    #[arg(long, required = false)]
    pub bottleneck: Bottleneck,
    #[arg(long, default_value = "fifo", requires = "bottleneck")]
    pub queue: QueueDiscipline,
    #[arg(long, default_value = "full", requires = "bottleneck")]
    pub layout: VolumeLayout,
    #[arg(long, default_value = "steady", requires = "bottleneck")]
    pub load: LoadPattern,
    /// The largest packet in bytes
    #[arg(long, default_value_t = 9000, requires = "bottleneck", value_parser = clap::value_parser!(u32).range(1500..=9000))]
    pub mtu: u32,
}

/// Covers each value of each dimension at least twice.
pub const NAMED_CASES: [Case; 16] = {
    use {Bottleneck::*, LoadPattern::*, QueueDiscipline::*, VolumeLayout::*};
    [
        Case::new(Link, Fifo, Full, Steady, 1500),
        Case::new(Link, Fifo, Full, Burst, 9000),
        Case::new(Link, Priority, Thin, Burst, 9000),
        Case::new(Link, Priority, Aged, Heavy, 1500),
        Case::new(Uplink, Fifo, Thin, Heavy, 9000),
        Case::new(Uplink, Priority, Full, Doubling, 9000),
        Case::new(Nic, Fifo, Aged, Doubling, 9000),
        Case::new(Nic, Priority, Full, Bursty, 1500),
        Case::new(Disk, Fifo, Full, Burst, 9000),
        Case::new(Disk, Fifo, Aged, Bursty, 9000),
        Case::new(Iops, Fifo, Thin, Steady, 9000),
        Case::new(Iops, Fifo, Full, Doubling, 9000),
        Case::new(Cpu, Fifo, Full, Steady, 9000),
        Case::new(Cpu, Fifo, Thin, Bursty, 9000),
        Case::new(None, Fifo, Thin, Steady, 9000),
        Case::new(None, Fifo, Aged, Burst, 9000),
    ]
};

impl Case {
    /// A heavy load leaves little spare capacity, so its volumes shrink to a quarter, in whole MiB, to keep a run short.
    pub fn scale_volume_bytes(self, volume_bytes: u64) -> u64 {
        if self.load == LoadPattern::Heavy { (volume_bytes / 4).next_multiple_of(1 << 20) } else { volume_bytes }
    }

    const fn new(
        bottleneck: Bottleneck,
        queue: QueueDiscipline,
        layout: VolumeLayout,
        load: LoadPattern,
        mtu: u32,
    ) -> Self {
        Self { bottleneck, queue, layout, load, mtu }
    }
}

impl fmt::Display for Case {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names = [get_name(self.bottleneck), get_name(self.queue), get_name(self.layout), get_name(self.load)];
        formatter.pad(&format!("{}-{}", names.join("-"), self.mtu))
    }
}

fn get_name(value: impl ValueEnum) -> String {
    value.to_possible_value().expect("no value is skipped").get_name().to_owned()
}

#[derive(Debug, clap::Args)]
pub struct CaseSelection {
    /// Numbers of named cases, from 1, or parts of their names [default: all]
    #[arg(long = "case", value_delimiter = ',', conflicts_with = "bottleneck")]
    patterns: Vec<String>,
    #[command(flatten)]
    combination: Option<Case>,
}

#[derive(Debug, thiserror::Error)]
#[error("case={pattern} matches no named case: see --list")]
pub struct UnknownCase {
    pattern: String,
}

impl CaseSelection {
    pub fn list_cases(&self) -> Result<Vec<Case>, UnknownCase> {
        if self.patterns.is_empty() {
            return Ok(self.combination.map_or(NAMED_CASES.to_vec(), |case| vec![case]));
        }
        let mut cases = Vec::new();
        for pattern in &self.patterns {
            let is_match = |(number, case): &(usize, Case)| match pattern.parse::<usize>() {
                Ok(expected_number) => *number == expected_number,
                Err(_) => case.to_string().contains(pattern),
            };
            let matches: Vec<_> = (1..).zip(NAMED_CASES).filter(is_match).map(|(_, case)| case).collect();
            if matches.is_empty() {
                return Err(UnknownCase { pattern: pattern.clone() });
            }
            cases.extend(matches);
        }
        Ok(cases)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assert_covered_twice<T: ValueEnum + PartialEq + fmt::Debug>(get_value: fn(&Case) -> T) {
        for value in T::value_variants() {
            assert!(NAMED_CASES.iter().filter(|case| get_value(case) == *value).count() >= 2, "{value:?}");
        }
    }

    #[test]
    fn cover_each_value_twice() {
        assert_covered_twice(|case| case.bottleneck);
        assert_covered_twice(|case| case.queue);
        assert_covered_twice(|case| case.layout);
        assert_covered_twice(|case| case.load);
    }
}
