//! Polls the kernel for the state of the server's resources, on a thread of its own.

use std::path::PathBuf;
use std::time::Duration;
use std::{io, thread};

use tervol_storage::DiskQuota;

use super::control_group::{read_cpu_quota, read_disk_quotas};
use super::cpu_monitor::CpuMonitor;
use crate::SharedResources;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Keeps `resources` current. The thread is detached.
pub(super) fn start_host_monitor(
    resources: SharedResources,
    data_directory: PathBuf,
    configured_quotas: Vec<DiskQuota>,
) -> io::Result<()> {
    let monitor_host = move || {
        let mut cpu_monitor = CpuMonitor::default();
        let mut known_quotas = Vec::new();
        loop {
            let quotas = [&configured_quotas[..], &read_disk_quotas(&data_directory)].concat();
            if quotas != known_quotas {
                tracing::info!(?quotas, "the quotas of the disk have changed");
                resources.set_disk_quotas(&quotas);
                known_quotas = quotas;
            }
            let quota_cores = read_cpu_quota();
            if quota_cores != resources.get_cpu_quota() {
                tracing::info!(?quota_cores, "the CPU quota has changed");
                resources.set_cpu_quota(quota_cores);
            }
            resources.set_cpu_saturated(cpu_monitor.poll_saturation(&resources));
            thread::sleep(POLL_INTERVAL);
        }
    };
    thread::Builder::new().name("tervol-host".into()).spawn(monitor_host).map(drop)
}
