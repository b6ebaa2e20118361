//! Reads a node's counters from the kernel. The same figures describe a node of the rig and one on its own machine.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::cores::Cores;

const SECTOR_BYTES: f64 = 512.0;

/// All bytes and seconds are cumulative.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct NodeSample {
    pub sent_bytes: f64,
    pub received_bytes: f64,
    pub read_bytes: f64,
    pub written_bytes: f64,
    pub is_disk_busy: bool,
    pub core_count: usize,
    /// Of all threads.
    pub cpu_seconds: f64,
    pub shard_running_seconds: f64,
    pub shard_runnable_seconds: f64,
    /// The mean of the cores that process the node's packets.
    pub packet_idle_seconds: f64,
    /// The mean of the node's cores.
    pub steal_seconds: f64,
    /// The total length of the periods in which the node exhausted its CPU quota.
    pub throttled_seconds: f64,
}

/// Means over an interval. Rates are in bytes per second.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Usage {
    pub sent_rate: f64,
    pub received_rate: f64,
    pub read_rate: f64,
    pub written_rate: f64,
    pub busy_core_count: f64,
    /// The busy fraction of the cores that process the node's packets.
    pub packet_core_load: f64,
    pub steal_fraction: f64,
    /// The fraction of the periods in which the node exhausted its CPU quota.
    pub throttled_fraction: f64,
}

impl Usage {
    pub fn from_samples(first: &NodeSample, last: &NodeSample, seconds: f64) -> Self {
        let compute_rate = |get_counter: fn(&NodeSample) -> f64| (get_counter(last) - get_counter(first)) / seconds;
        Self {
            sent_rate: compute_rate(|it| it.sent_bytes),
            received_rate: compute_rate(|it| it.received_bytes),
            read_rate: compute_rate(|it| it.read_bytes),
            written_rate: compute_rate(|it| it.written_bytes),
            busy_core_count: compute_rate(|it| it.cpu_seconds),
            packet_core_load: (1.0 - compute_rate(|it| it.packet_idle_seconds)).max(0.0),
            steal_fraction: compute_rate(|it| it.steal_seconds),
            throttled_fraction: compute_rate(|it| it.throttled_seconds),
        }
    }
}

pub struct Meter<'a> {
    pub pid: u32,
    pub cores: &'a Cores,
    pub packet_cores: &'a Cores,
    /// The major and minor numbers. Without a device, the disk's counters are zero.
    pub device: Option<(u32, u32)>,
}

impl Meter<'_> {
    pub fn read_sample(&self, [sent_bytes, received_bytes]: [f64; 2]) -> Result<NodeSample> {
        let disk_fields = match self.device {
            Some((major, minor)) => read_numbers(format!("/sys/dev/block/{major}:{minor}/stat"))?,
            None => vec![0.0; 9],
        };
        let shard_nanoseconds = self.read_shard_statistics()?;
        Ok(NodeSample {
            sent_bytes,
            received_bytes,
            read_bytes: disk_fields[2] * SECTOR_BYTES,
            written_bytes: disk_fields[6] * SECTOR_BYTES,
            is_disk_busy: disk_fields[8] > 0.0,
            core_count: self.cores.0.len(),
            cpu_seconds: self.read_cpu_seconds()?,
            shard_running_seconds: shard_nanoseconds[0] / 1e9,
            shard_runnable_seconds: shard_nanoseconds[1] / 1e9,
            packet_idle_seconds: self.packet_cores.read_idle_seconds()?,
            steal_seconds: self.cores.read_steal_seconds()?,
            throttled_seconds: 0.0,
        })
    }

    fn read_cpu_seconds(&self) -> Result<f64> {
        let text = fs::read_to_string(format!("/proc/{}/stat", self.pid))?;
        let fields = text.rsplit_once(')').context("/proc/PID/stat has no command name")?.1.split_whitespace();
        let tick_count: f64 = fields.skip(11).take(2).map(str::parse::<f64>).sum::<Result<_, _>>()?;
        Ok(tick_count / rustix::param::clock_ticks_per_second() as f64)
    }

    /// Returns the `schedstat` of the first shard's thread. Without one, as after a kill, it is that of the main thread.
    fn read_shard_statistics(&self) -> Result<Vec<f64>> {
        let process_directory = PathBuf::from(format!("/proc/{}", self.pid));
        let mut threads = fs::read_dir(process_directory.join("task"))?.flatten().map(|entry| entry.path());
        let is_shard = |path: &PathBuf| fs::read(path.join("comm")).is_ok_and(|name| name == b"tervol-shard-0\n");
        let numbers = threads.find(is_shard).and_then(|path| read_numbers(path.join("schedstat")).ok());
        numbers.map_or_else(|| read_numbers(process_directory.join("schedstat")), Ok)
    }
}

/// Returns the bytes that a network device has sent and received, headers included. `directory` is its entry in sysfs.
pub fn read_interface_bytes(directory: &str) -> Result<[f64; 2]> {
    let read_counter = |counter| anyhow::Ok(read_numbers(format!("{directory}/statistics/{counter}"))?[0]);
    Ok([read_counter("tx_bytes")?, read_counter("rx_bytes")?])
}

fn read_numbers(path: impl AsRef<Path>) -> Result<Vec<f64>> {
    let text = fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.as_ref().display()))?;
    Ok(text.split_whitespace().map(str::parse).collect::<Result<_, _>>()?)
}
