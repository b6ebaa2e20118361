//! Measures what a workload costs the processes of a system, and the disk that holds its data.

use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use anyhow::{Context, Result};

use super::system::get_sandbox_parent;

const SECTOR_BYTES: u64 = 512;

/// The totals of a block device, by all processes.
#[derive(Clone, Copy, Debug, PartialEq)]
struct DiskCounts {
    read_count: u64,
    /// Linux counts each requested flush as an empty write.
    write_count: u64,
    /// One serves all that were requested while the previous one ran.
    flush_count: u64,
    written_bytes: u64,
}

pub struct Usage {
    cpu_time: Duration,
    /// `None` if the directory is not on a block device.
    disk: Option<DiskCounts>,
}

impl Usage {
    pub fn read(pids: &[i32]) -> Result<Self> {
        let device = std::fs::metadata(get_sandbox_parent())?.dev();
        let path = format!("/sys/dev/block/{}:{}/stat", rustix::fs::major(device), rustix::fs::minor(device));
        let disk = std::fs::read_to_string(path).ok().and_then(|text| parse_disk_counts(&text));
        Ok(Self { cpu_time: read_cpu_time(pids)?, disk })
    }

    /// Returns the metrics for the time since `initial`, in which `request_count` requests wrote `written_bytes`.
    pub fn list_metrics(&self, initial: &Self, request_count: f64, written_bytes: f64) -> Vec<(&'static str, f64)> {
        let mut metrics = vec![("cpu_us", (self.cpu_time - initial.cpu_time).as_secs_f64() * 1e6 / request_count)];
        if let Some((disk, initial)) = self.disk.zip(initial.disk).filter(|_| written_bytes > 0.0) {
            let get_percent = |count: u64| 100.0 * count as f64 / request_count;
            metrics.extend([
                ("disk_reads_percent", get_percent(disk.read_count - initial.read_count)),
                ("disk_writes_percent", get_percent(disk.write_count - initial.write_count)),
                ("disk_flushes_percent", get_percent(disk.flush_count - initial.flush_count)),
                ("disk_bytes_percent", 100.0 * (disk.written_bytes - initial.written_bytes) as f64 / written_bytes),
            ]);
        }
        metrics
    }
}

/// See `Documentation/block/stat.rst` in Linux.
fn parse_disk_counts(text: &str) -> Option<DiskCounts> {
    let fields: Vec<u64> = text.split_whitespace().map(|field| field.parse().ok()).collect::<Option<_>>()?;
    let flush_count = *fields.get(15)?;
    Some(DiskCounts {
        read_count: fields[0],
        write_count: fields[4],
        flush_count,
        written_bytes: fields[6] * SECTOR_BYTES,
    })
}

/// Returns the user and system time of all threads of `pids`, io_uring's workers included.
pub fn read_cpu_time(pids: &[i32]) -> Result<Duration> {
    let mut tick_count = 0;
    for pid in pids {
        let status = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
        let (_, fields) = status.rsplit_once(')').with_context(|| format!("cannot parse the status of pid={pid}"))?;
        tick_count += fields.split_whitespace().skip(11).take(2).map(str::parse::<u64>).sum::<Result<u64, _>>()?;
    }
    Ok(Duration::from_secs_f64(tick_count as f64 / rustix::param::clock_ticks_per_second() as f64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn divide_the_disk_counts_by_the_requests() {
        let create_usage =
            |seconds, text| Usage { cpu_time: Duration::from_secs(seconds), disk: parse_disk_counts(text) };
        let initial = create_usage(1, " 10 0 0 0  20 0 800 0 0 0 0 0 0 0 0  5 0\n");
        let usage = create_usage(3, " 20 0 0 0 260 0 4000 0 0 0 0 0 0 0 0 15 0\n");
        let values: Vec<_> = usage.list_metrics(&initial, 100.0, 409_600.0).iter().map(|(_, value)| *value).collect();
        assert_eq!(values, [20_000.0, 10.0, 240.0, 10.0, 400.0]);
        // Linux before 5.5 counts no flushes.
        assert_eq!(parse_disk_counts("1 2 3 4 5 6 7 8 9 10 11"), None);
    }
}
