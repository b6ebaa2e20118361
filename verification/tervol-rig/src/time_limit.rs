//! The shortest rebuild time that each resource allows.

use std::collections::BTreeMap;

use tervol_matrix::{PACKET_HEADER_BYTES, RebuiltReplica, ResourceKind, ResourceUsage, TimeLimit};

use crate::case::{Case, LinkLimit};
use crate::meter::Usage;
use crate::network::MTU;
use crate::phase::{Phase, Phases};

/// Returns the CPU seconds that `node` spent during the rebuild beyond its rate in the floor phase.
pub fn compute_rebuild_cpu_seconds(phases: &Phases<Phase>, node: &str) -> f64 {
    (phases.rebuild.usage[node].busy_core_count - phases.floor.usage[node].busy_core_count) * phases.rebuild.seconds
}

/// The optimum for uniform random writes below `link_rate`, if the base lane omits each overwritten block.
fn compute_uniform_optimum_seconds(replica: &RebuiltReplica, link_rate: f64) -> f64 {
    let write_rate = replica.write_bytes_per_second;
    replica.size_bytes / write_rate * (link_rate / (link_rate - write_rate)).ln()
}

/// Returns seconds by resource. `link_rate` is the rate of each shaper.
pub fn compute_time_limits(
    case: &Case,
    link_rate: Option<f64>,
    phases: &Phases<Phase>,
    survivors: &[String],
    replicas: &[RebuiltReplica],
) -> BTreeMap<&'static str, f64> {
    let compute_limit = |kind, group_size, capacity, get_rate: fn(&Usage) -> f64| {
        let resources = survivors.chunks(group_size).map(|servers| {
            let sum_rates = |phase: &Phase| servers.iter().map(|server| get_rate(&phase.usage[server])).sum();
            let [floor_rate, rebuild_rate] = [&phases.floor, &phases.rebuild].map(sum_rates);
            ResourceUsage { kind, servers: servers.to_vec(), capacity, floor_rate, rebuild_rate }
        });
        TimeLimit::from_bytes(resources.collect(), replicas).seconds
    };
    let mut limits = BTreeMap::new();
    match (
        case.link_limit,
        link_rate.map(|rate| rate * f64::from(MTU + 14 - PACKET_HEADER_BYTES) / f64::from(MTU + 14)),
    ) {
        (_, None) => {}
        (LinkLimit::SpareServers(_), Some(rate)) => {
            limits.insert("ingress", replicas.iter().map(|it| compute_uniform_optimum_seconds(it, rate)).sum());
        }
        (LinkLimit::SharedUplink(_), Some(rate)) => {
            limits.insert("uplink", compute_limit(ResourceKind::Ingress, survivors.len(), rate, |it| it.received_rate));
        }
        (_, Some(rate)) => {
            limits.insert("ingress", compute_limit(ResourceKind::Ingress, 1, rate, |it| it.received_rate));
            limits.insert("egress", compute_limit(ResourceKind::Egress, 1, rate, |it| it.sent_rate));
        }
    }
    if let Some(rate) = case.disk_bytes_per_second {
        limits.insert("disk_reads", compute_limit(ResourceKind::ReadBytes, 1, rate, |it| it.read_rate));
        limits.insert("disk_writes", compute_limit(ResourceKind::WrittenBytes, 1, rate, |it| it.written_rate));
    }
    let cpu_limits = survivors.iter().map(|server| {
        let core_count = case.cpu_quota_core_count.unwrap_or(case.server_core_count as f64)
            / if case.has_cpu_contention { 2.0 } else { 1.0 };
        compute_rebuild_cpu_seconds(phases, server) / (core_count - phases.floor.usage[server].busy_core_count)
    });
    if case.has_cpu_limit {
        limits.insert("cpu", cpu_limits.fold(0.0, f64::max));
    }
    limits
}
