//! The named cases: hardware, data, load, settings and targets.

use std::time::Duration;

use serde::Serialize;
use tervol_harness::LoadOptions;
use tervol_matrix::QueueDiscipline::{self, Fifo, Priority};
use tervol_matrix::{VolumeLayout, workload};

use crate::delay::PathDelay;

const SINGLE_MB_PER_SECOND: f64 = 500.0;
const FAR_RATE_SHARE: f64 = 0.7;

/// Rates are in bytes per second and direction.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LinkLimit {
    Unlimited,
    PerServer(f64),
    /// One queue for everything that the servers receive.
    SharedUplink(f64),
    /// Only servers without a replica are limited.
    SpareServers(f64),
    /// Each server's rate is chosen so that guests use this fraction of the busiest link before the fault.
    GuestUtilization(f64),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Disturbance {
    /// Of the busiest volume.
    KillPrimary,
    KillBackup,
    /// No fault. Each server's host sends this many bytes per second of unrelated traffic to the next one.
    BulkTraffic(f64),
}

/// Upper bounds, except for `min_mb_per_second`.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Targets {
    pub p99_ratio: Option<f64>,
    pub time_ratio: Option<f64>,
    pub latency_ms: Option<f64>,
    pub cpu_seconds_per_gb: Option<f64>,
    pub min_mb_per_second: Option<f64>,
}

#[derive(Clone, Debug)]
pub struct Case {
    pub name: &'static str,
    pub server_count: usize,
    pub server_core_count: usize,
    /// Further lines of each server's configuration file.
    pub server_settings: &'static str,
    /// A busy loop of normal priority competes for each server core.
    pub has_cpu_contention: bool,
    /// Each server's control group may use this many cores, as under a container's `cpu.max`.
    pub cpu_quota_core_count: Option<f64>,
    /// Whether the CPU time that the rebuild took counts as a limit of its duration.
    pub has_cpu_limit: bool,
    pub link_limit: LinkLimit,
    /// Between servers, from their start.
    pub delay: Option<PathDelay>,
    /// Measures one plain TCP stream between two servers. This share of its rate caps `targets.min_mb_per_second`.
    pub tcp_rate_share: Option<f64>,
    pub queue: QueueDiscipline,
    /// Whether `tervol rebuild limits` is given the link capacity and the queue discipline.
    pub is_network_configured: bool,
    /// For reads, and separately for writes.
    pub disk_bytes_per_second: Option<f64>,
    pub layout: VolumeLayout,
    /// Thin volumes are `workload::THIN_FACTOR` times as many.
    pub full_volume_count: usize,
    pub volume_bytes: u64,
    /// `None` leaves the volumes idle.
    pub load: Option<LoadOptions>,
    /// An unthrottled overwrite ends as the rebuild starts.
    pub has_write_burst: bool,
    /// Runs beside `load` in every other second of the rebuild, like the checkpoints of a database.
    pub periodic_load: Option<LoadOptions>,
    pub disturbance: Disturbance,
    /// The duration of each phase except the rebuild.
    pub window: Duration,
    pub targets: Targets,
}

fn create_targets(p99_ratio: impl Into<Option<f64>>, time_ratio: impl Into<Option<f64>>) -> Targets {
    Targets { p99_ratio: p99_ratio.into(), time_ratio: time_ratio.into(), ..Targets::default() }
}

/// Panics if no case has `name`.
pub fn find_case(name: &str) -> Case {
    list_cases().into_iter().find(|case| case.name == name).unwrap_or_else(|| panic!("no case has name={name}"))
}

pub fn list_cases() -> Vec<Case> {
    let storm_load = LoadOptions {
        requests_per_second: Some(6000.0),
        read_fraction: workload::READ_FRACTION,
        volume_skew: 0.99,
        block_skew: workload::BLOCK_SKEW,
        request_sizes: workload::REQUEST_SIZES.to_vec(),
        ..LoadOptions::default()
    };
    let storm = Case {
        name: "storm-fifo",
        server_count: 6,
        server_core_count: 3,
        server_settings: "",
        has_cpu_contention: false,
        cpu_quota_core_count: None,
        has_cpu_limit: true,
        link_limit: LinkLimit::PerServer(100e6),
        delay: None,
        tcp_rate_share: None,
        queue: Fifo,
        is_network_configured: true,
        disk_bytes_per_second: None,
        layout: VolumeLayout::Full,
        full_volume_count: 100,
        volume_bytes: 96 << 20,
        load: Some(storm_load.clone()),
        has_write_burst: false,
        periodic_load: None,
        disturbance: Disturbance::KillPrimary,
        window: Duration::from_secs(20),
        targets: create_targets(1.25, 1.2),
    };
    let variant = Case { targets: create_targets(1.5, 1.5), ..storm.clone() };
    let unlimited = Case { link_limit: LinkLimit::Unlimited, is_network_configured: false, ..variant.clone() };
    let uniform_writes =
        LoadOptions { requests_per_second: Some(5000.0), read_fraction: 0.0, ..LoadOptions::default() };
    let single = Case {
        name: "single-loaded",
        server_count: 4,
        server_core_count: 4,
        full_volume_count: 1,
        volume_bytes: 4 << 30,
        load: Some(LoadOptions { block_skew: 0.99, ..uniform_writes.clone() }),
        disturbance: Disturbance::KillBackup,
        window: Duration::from_secs(25),
        targets: Targets { min_mb_per_second: Some(SINGLE_MB_PER_SECOND), ..create_targets(1.25, None) },
        ..unlimited.clone()
    };
    let default = Case {
        name: "storm-default",
        is_network_configured: false,
        targets: create_targets(1.5, 1.35),
        ..storm.clone()
    };
    let create_rate_targets = |mb_per_survivor: f64| Targets {
        min_mb_per_second: Some(mb_per_survivor * (storm.server_count - 1) as f64),
        ..create_targets(1.5, None)
    };
    let zones = PathDelay { round_trip: Duration::from_millis(2), jitter: Duration::from_millis(2) };
    let convergence = Case {
        name: "convergence",
        link_limit: LinkLimit::SpareServers(25e6),
        volume_bytes: 1 << 30,
        load: Some(uniform_writes.clone()),
        targets: create_targets(None, 1.1),
        ..single.clone()
    };
    let control =
        Case { volume_bytes: 16 << 20, is_network_configured: false, targets: Targets::default(), ..storm.clone() };
    vec![
        Case { name: "storm-priority", queue: Priority, ..storm.clone() },
        storm.clone(),
        Case {
            name: "storm-uplink",
            link_limit: LinkLimit::SharedUplink(350e6),
            targets: default.targets,
            ..storm.clone()
        },
        default.clone(),
        Case {
            name: "storm-fast",
            link_limit: LinkLimit::PerServer(3000e6),
            // At the target rate, a smaller size would leave too few writes for a p99.
            volume_bytes: 176 << 20,
            targets: create_rate_targets(400.0),
            ..default.clone()
        },
        Case { name: "storm-zones", delay: Some(zones), targets: variant.targets, ..default },
        Case { name: "storm-disk", disk_bytes_per_second: Some(200e6), ..unlimited.clone() },
        Case { name: "storm-cpu", server_core_count: 1, targets: create_rate_targets(80.0), ..unlimited.clone() },
        Case {
            name: "storm-cpu-quota",
            cpu_quota_core_count: Some(1.0),
            targets: create_rate_targets(80.0),
            ..unlimited
        },
        Case {
            name: "storm-thin",
            layout: VolumeLayout::Thin,
            full_volume_count: 25,
            volume_bytes: 320 << 20,
            ..variant.clone()
        },
        Case { name: "storm-snapshots", layout: VolumeLayout::Aged, volume_bytes: 64 << 20, ..variant.clone() },
        Case { name: "storm-burst", has_write_burst: true, ..variant },
        Case {
            name: "storm-heavy",
            link_limit: LinkLimit::GuestUtilization(0.8),
            volume_bytes: 32 << 20,
            targets: Targets { latency_ms: Some(1000.0), ..create_targets(None, 2.0) },
            ..storm.clone()
        },
        single.clone(),
        Case {
            name: "single-large",
            // The defaults for a `memory_limit` of 8 GiB, divided by 1,024 like the volume's 4 TiB.
            server_settings: "metadata_cache_size = \"512KiB\"\nmetadata_delta_size = \"1MiB\"",
            load: Some(uniform_writes),
            targets: Targets { p99_ratio: Some(1.5), ..single.targets },
            ..single.clone()
        },
        Case {
            name: "single-far",
            delay: Some(PathDelay { round_trip: Duration::from_millis(10), jitter: Duration::ZERO }),
            tcp_rate_share: Some(FAR_RATE_SHARE),
            targets: Targets { min_mb_per_second: Some(FAR_RATE_SHARE * SINGLE_MB_PER_SECOND), ..single.targets },
            ..single.clone()
        },
        Case {
            name: "single-bursts",
            periodic_load: Some(LoadOptions {
                requests_per_second: None,
                max_in_flight: 64,
                read_fraction: 0.0,
                request_sizes: vec![(16 << 10, 1.0)],
                ..LoadOptions::default()
            }),
            targets: Targets { latency_ms: Some(1000.0), ..Targets::default() },
            ..single.clone()
        },
        Case {
            name: "single-idle",
            load: None,
            disk_bytes_per_second: Some(1e9),
            window: Duration::from_secs(2),
            targets: Targets { cpu_seconds_per_gb: Some(0.7), ..create_targets(None, 1.0 / 0.85) },
            ..single
        },
        convergence.clone(),
        Case {
            name: "convergence-contended",
            has_cpu_contention: true,
            targets: create_targets(None, 1.25),
            ..convergence
        },
        Case {
            name: "control-priority",
            queue: Priority,
            disturbance: Disturbance::BulkTraffic(100e6),
            ..control.clone()
        },
        Case { name: "control-fifo", disturbance: Disturbance::BulkTraffic(40e6), ..control },
        Case {
            name: "smoke",
            server_count: 4,
            queue: Priority,
            link_limit: LinkLimit::PerServer(5e6),
            delay: Some(zones),
            tcp_rate_share: Some(FAR_RATE_SHARE),
            full_volume_count: 2,
            volume_bytes: 16 << 20,
            load: Some(LoadOptions { requests_per_second: Some(100.0), ..storm_load }),
            window: Duration::from_secs(1),
            targets: Targets::default(),
            ..storm
        },
    ]
}
