//! The shortest rebuild that the spare capacity of a bottleneck allows.

use serde::Serialize;

use crate::{Bottleneck, Case, ResourceKind, ResourceUsage};

/// Ethernet, IP and TCP with timestamps.
pub const PACKET_HEADER_BYTES: u32 = 14 + 20 + 32;

pub struct RebuiltReplica {
    pub server: String,
    pub size_bytes: f64,
    /// The write rate of the volume's guest.
    pub write_bytes_per_second: f64,
}

/// A new replica also receives its guest's writes, which the floor phase lacks. The average one does so for half of the time.
fn compute_copy_seconds<'a>(
    kind: ResourceKind,
    replicas: impl Iterator<Item = &'a RebuiltReplica> + Clone,
    pass_count: f64,
    spare_rate: f64,
) -> f64 {
    let size_bytes: f64 = replicas.clone().map(|replica| replica.size_bytes).sum();
    let write_rate: f64 = replicas.map(|replica| replica.write_bytes_per_second).sum();
    let restored_rate = if kind == ResourceKind::ReadBytes { 0.0 } else { write_rate / 2.0 };
    pass_count * size_bytes / (spare_rate - restored_rate).max(0.0)
}

#[derive(Debug, Serialize)]
pub struct TimeLimit {
    /// With the targets that the cluster chose, and any server as a source.
    pub seconds: f64,
    /// With the targets too spread in proportion to spare capacity.
    pub evenly_spread_seconds: f64,
    /// The utilization of the busiest resource in the floor phase.
    pub guest_utilization: f64,
    pub resources: Vec<ResourceUsage>,
}

impl TimeLimit {
    /// Chooses the method by the bottleneck. See [`Self::from_idle_rebuild`] for `measure_idle_seconds`.
    pub fn for_case<E>(
        case: Case,
        resources: Vec<ResourceUsage>,
        mut replicas: Vec<RebuiltReplica>,
        measure_idle_seconds: impl FnOnce() -> Result<f64, E>,
    ) -> Result<Self, E> {
        Ok(match case.bottleneck {
            Bottleneck::Link | Bottleneck::Nic | Bottleneck::Uplink => {
                let payload_fraction = 1.0 - f64::from(PACKET_HEADER_BYTES) / f64::from(case.mtu);
                replicas.iter_mut().for_each(|replica| replica.size_bytes /= payload_fraction);
                Self::from_bytes(resources, &replicas)
            }
            Bottleneck::Disk => Self::from_bytes(resources, &replicas),
            Bottleneck::Iops | Bottleneck::Cpu | Bottleneck::None => {
                Self::from_idle_rebuild(resources, measure_idle_seconds()?)
            }
        })
    }

    /// For resources that count bytes.
    pub fn from_bytes(resources: Vec<ResourceUsage>, replicas: &[RebuiltReplica]) -> Self {
        let mut limit = Self::from_idle_rebuild(resources, 0.0);
        for resource in &limit.resources {
            let kind = resource.kind;
            let peers = limit.resources.iter().filter(|other| other.kind == kind);
            let total_spare_rate = peers.map(ResourceUsage::get_spare_rate).sum();
            let pass_count = f64::from(kind.is_used_by_source()) + f64::from(kind.is_used_by_target());
            let seconds = compute_copy_seconds(kind, replicas.iter(), pass_count, total_spare_rate);
            limit.evenly_spread_seconds = limit.evenly_spread_seconds.max(seconds);
            if kind.is_used_by_target() {
                let local_replicas = replicas.iter().filter(|replica| resource.servers.contains(&replica.server));
                limit.seconds =
                    limit.seconds.max(compute_copy_seconds(kind, local_replicas, 1.0, resource.get_spare_rate()));
            }
        }
        limit.seconds = limit.seconds.max(limit.evenly_spread_seconds);
        limit
    }

    /// For resources without a fixed cost per byte. `idle_seconds` is the time of an unpaced rebuild without guests.
    pub fn from_idle_rebuild(resources: Vec<ResourceUsage>, idle_seconds: f64) -> Self {
        let capacity: f64 = resources.iter().map(|resource| resource.capacity).sum();
        let seconds = idle_seconds * capacity / resources.iter().map(ResourceUsage::get_spare_rate).sum::<f64>();
        let guest_utilization = resources.iter().map(|it| it.floor_rate / it.capacity).fold(0.0, f64::max);
        Self { seconds, evenly_spread_seconds: seconds, guest_utilization, resources }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_resources(kind: ResourceKind) -> Vec<ResourceUsage> {
        let create = |server: &str, floor_rate| ResourceUsage {
            kind,
            servers: vec![server.into()],
            capacity: 100.0,
            floor_rate,
            rebuild_rate: 0.0,
        };
        vec![create("busy", 80.0), create("light", 20.0)]
    }

    #[test]
    fn divide_the_work_by_spare_capacity() {
        let create_replicas = |server: &str, write_bytes_per_second| {
            [RebuiltReplica { server: server.into(), size_bytes: 400.0, write_bytes_per_second }]
        };
        assert_eq!(
            TimeLimit::from_bytes(create_resources(ResourceKind::Ingress), &create_replicas("busy", 20.0)).seconds,
            40.0
        );
        let limit = TimeLimit::from_bytes(create_resources(ResourceKind::Ingress), &create_replicas("busy", 0.0));
        assert_eq!([limit.seconds, limit.evenly_spread_seconds, limit.guest_utilization], [20.0, 4.0, 0.8]);
        let limit = TimeLimit::from_bytes(create_resources(ResourceKind::ReadBytes), &create_replicas("light", 20.0));
        assert_eq!(limit.seconds, 8.0);
        assert_eq!(TimeLimit::from_idle_rebuild(create_resources(ResourceKind::ProcessorSeconds), 3.0).seconds, 6.0);
    }
}
