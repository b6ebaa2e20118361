//! Imposes the bottleneck of a case on a local cluster, and meters its use.

use std::time::Instant;

use anyhow::Result;
use tervol_matrix::{Bottleneck, Case, ResourceKind};

use super::cores::Cores;
use super::links::Links;
use crate::LocalCluster;
use crate::bench::control_group::ControlGroup;

/// The kernel's smallest quota, so that a throttled server resembles a slow one and not a paused one.
const PROCESSOR_QUOTA_MICROSECONDS: f64 = 1000.0;

enum Mechanism<'a> {
    Links(Links<'a>),
    Disks(Vec<ControlGroup>),
    Processors {
        limits: Vec<ControlGroup>,
        meters: Vec<ControlGroup>,
    },
    /// Nothing is limited, and all cores of the cluster are metered.
    Machine {
        start_time: Instant,
    },
}

/// Dropping it lifts the limits.
pub struct Limiter<'a> {
    cluster: &'a LocalCluster,
    mechanism: Mechanism<'a>,
    kinds: &'static [ResourceKind],
    capacity: f64,
}

impl<'a> Limiter<'a> {
    pub fn create(cluster: &'a LocalCluster, case: Case, capacity: f64) -> Result<Self> {
        let servers = cluster.list_node_names("server")?;
        let group_size = case.bottleneck.count_sharing_servers(servers.len());
        let server_groups: Vec<_> = servers.chunks(group_size).map(<[String]>::to_vec).collect();
        let create_groups = |controller| -> Result<Vec<_>> {
            servers.iter().map(|server| ControlGroup::create(cluster, server, controller)).collect()
        };
        let mechanism = match case.bottleneck {
            Bottleneck::Link | Bottleneck::Nic | Bottleneck::Uplink => {
                let resolve_ips = |group: &Vec<String>| group.iter().map(|it| Ok(cluster.get_node(it)?.ip)).collect();
                let ips: Vec<_> = server_groups.iter().map(resolve_ips).collect::<Result<_>>()?;
                Mechanism::Links(Links::create(cluster, case, &ips)?)
            }
            Bottleneck::Disk | Bottleneck::Iops => Mechanism::Disks(create_groups("blkio")?),
            Bottleneck::Cpu => {
                Mechanism::Processors { limits: create_groups("cpu")?, meters: create_groups("cpuacct")? }
            }
            Bottleneck::None => Mechanism::Machine { start_time: Instant::now() },
        };
        let mut limiter = Self { cluster, mechanism, kinds: case.bottleneck.list_resource_kinds(), capacity };
        limiter.set_capacity(capacity)?;
        if let Mechanism::Processors { limits, meters } = &limiter.mechanism {
            // A server sizes its threads and decides on busy polling by the cores that it has when it starts.
            for (index, server) in servers.iter().enumerate() {
                let restart_server = || {
                    limits[index].add_current_thread()?;
                    meters[index].add_current_thread()?;
                    cluster.restart_node(server)
                };
                std::thread::scope(|scope| scope.spawn(restart_server).join()).expect("the restart panicked")?;
            }
        }
        Ok(limiter)
    }

    pub fn set_capacity(&mut self, capacity: f64) -> Result<()> {
        self.capacity = capacity;
        self.kinds.iter().try_for_each(|kind| match &self.mechanism {
            Mechanism::Links(links) => links.set_rate(*kind, capacity),
            Mechanism::Disks(groups) => groups.iter().try_for_each(|group| {
                let [limit_name, ..] = get_disk_names(*kind);
                group.limit_disk(self.cluster.get_scratch_directory(), limit_name, capacity as u64)
            }),
            Mechanism::Processors { limits, .. } => limits.iter().try_for_each(|group| {
                let period = (PROCESSOR_QUOTA_MICROSECONDS / capacity.min(1.0)).ceil();
                group.write_setting("cpu.cfs_period_us", period)?;
                group.write_setting("cpu.cfs_quota_us", (period * capacity).ceil())
            }),
            Mechanism::Machine { .. } => Ok(()),
        })
    }

    /// Returns the use of each resource, by kind and then by group. Only differences between calls are meaningful.
    pub fn read_counters(&self) -> Result<Vec<f64>> {
        let counters = self.kinds.iter().map(|kind| match &self.mechanism {
            Mechanism::Links(links) => links.read_counters(*kind),
            Mechanism::Disks(groups) => {
                let [_, counter, direction] = get_disk_names(*kind);
                groups.iter().map(|group| Ok(group.read_disk_counter(counter, direction)? as f64)).collect()
            }
            Mechanism::Processors { meters, .. } => {
                meters.iter().map(|group| Ok(group.read_file("cpuacct.usage")?.trim().parse::<f64>()? / 1e9)).collect()
            }
            Mechanism::Machine { start_time } => {
                let idle_seconds = Cores::from_affinity()?.read_times()?.idle_seconds;
                Ok(vec![start_time.elapsed().as_secs_f64() * self.capacity - idle_seconds])
            }
        });
        Ok(counters.collect::<Result<Vec<_>>>()?.concat())
    }

    pub fn get_capacity(&self) -> f64 {
        self.capacity
    }
}

/// Returns the `blkio` controller's names for the limit, the counter and the direction.
fn get_disk_names(kind: ResourceKind) -> [&'static str; 3] {
    match kind {
        ResourceKind::ReadBytes => ["read_bps", "io_service_bytes", "Read"],
        ResourceKind::WrittenBytes => ["write_bps", "io_service_bytes", "Write"],
        ResourceKind::ReadOperations => ["read_iops", "io_serviced", "Read"],
        ResourceKind::WriteOperations => ["write_iops", "io_serviced", "Write"],
        _ => unreachable!("kind={kind:?} is not a disk resource"),
    }
}
