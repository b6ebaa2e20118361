//! The shortest rebuild time that the throttled links allow, given the targets that the cluster chose.
//! Any member can be the source, so only what a target must receive counts.

use std::collections::BTreeMap;

use anyhow::{Context, Result};

use super::timeline::Observation;
use crate::volume::Operation;
use crate::{LoadReport, VolumeStatus};

/// One volume's offered guest traffic and its replicas after the rebuild.
pub struct VolumeTraffic {
    pub size_bytes: f64,

    pub write_bytes_per_second: f64,
    pub primary: String,
    /// Includes the rebuilt replica, whose log lane carries the same writes.
    pub backups: Vec<String>,
    pub rebuild_targets: Vec<String>,
}

/// Traffic that one server receives.
#[derive(Clone, Copy, Default)]
struct LinkDemand {
    rebuild_bytes: f64,
    guest_bytes_per_second: f64,
}

pub struct LinkLimit {
    /// The largest quotient of a link's rebuild bytes and its capacity.
    pub idle_seconds: f64,
    /// The same with the capacity that guest payloads leave. Infinite if they fill a link that rebuilds need.
    pub loaded_seconds: f64,
}

/// `initial` precedes the fault.
pub fn measure_traffic(
    report: &LoadReport,
    initial: &[VolumeStatus],
    redundant: &Observation,
) -> Result<Vec<VolumeTraffic>> {
    let traffic = report.volumes.iter().map(|volume| {
        let before = initial.iter().find(|status| status.name == volume.name)?;
        let after = redundant.find_volume(&volume.name)?;
        let primary = after.primary.clone()?;
        let compute_rate = |operation| {
            let byte_count: f64 = volume.iter_samples(operation).map(|sample| f64::from(sample.request.length)).sum();
            byte_count / report.duration.as_secs_f64()
        };
        let backups: Vec<_> = after.list_in_sync_servers().into_iter().filter(|server| *server != primary).collect();
        Some(VolumeTraffic {
            size_bytes: after.size_bytes as f64,
            write_bytes_per_second: compute_rate(Operation::Write),
            rebuild_targets: backups.iter().filter(|server| !before.is_in_sync_on(server)).cloned().collect(),
            primary,
            backups,
        })
    });
    traffic.collect::<Option<_>>().context("a healthy volume is unlisted or has no primary")
}

pub fn compute_link_limit(volumes: &[VolumeTraffic], throttled_servers: &[String], link_rate: f64) -> LinkLimit {
    let mut links: BTreeMap<&String, LinkDemand> = BTreeMap::new();
    for volume in volumes {
        for server in volume.backups.iter().chain([&volume.primary]) {
            links.entry(server).or_default().guest_bytes_per_second += volume.write_bytes_per_second;
        }
        for target in &volume.rebuild_targets {
            links.entry(target).or_default().rebuild_bytes += volume.size_bytes;
        }
    }
    let mut limit = LinkLimit { idle_seconds: 0.0, loaded_seconds: 0.0 };
    for link in throttled_servers.iter().filter_map(|server| links.get(server)) {
        if link.rebuild_bytes > 0.0 {
            let spare_rate = (link_rate - link.guest_bytes_per_second).max(0.0);
            limit.idle_seconds = limit.idle_seconds.max(link.rebuild_bytes / link_rate);
            limit.loaded_seconds = limit.loaded_seconds.max(link.rebuild_bytes / spare_rate);
        }
    }
    limit
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_only_the_throttled_links_of_targets() {
        let volumes = [VolumeTraffic {
            size_bytes: 1200.0,

            write_bytes_per_second: 20.0,
            primary: "source".into(),
            backups: vec!["backup".into(), "target".into()],
            rebuild_targets: vec!["target".into()],
        }];
        let target_limit = compute_link_limit(&volumes, &["target".into()], 100.0);
        assert_eq!((target_limit.idle_seconds, target_limit.loaded_seconds), (12.0, 15.0));
        assert_eq!(compute_link_limit(&volumes, &["source".into()], 100.0).loaded_seconds, 0.0);
    }
}
