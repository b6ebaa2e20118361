//! Samples the resources of node processes, and finds those that keep growing.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

/// Each resource, and the increase that counts as noise in addition to `TOLERATED_FRACTION`.
const TOLERATED_INCREASES: [(&str, u64); 6] =
    [("memory_kib", 4096), ("descriptors", 8), ("threads", 4), ("mappings", 32), ("disk_kib", 16384), ("files", 8)];
const TOLERATED_FRACTION: f64 = 0.1;
const PART_COUNT: usize = 4;

#[derive(clap::Args)]
pub struct SampleOptions {
    /// The node's name
    #[arg(long)]
    name: String,
    #[arg(long)]
    pid: u32,
    #[arg(long)]
    data_directory: Option<PathBuf>,
    /// The used space of the server's replicas. It is subtracted, because it changes with their placement
    #[arg(long, default_value_t = 0)]
    used_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Sample {
    name: String,
    pid: u32,
    unix_seconds: u64,
    values: BTreeMap<String, u64>,
}

#[derive(Debug, Serialize)]
pub struct ProcessReport {
    name: String,
    minutes: u64,
    /// The median of each quarter of the samples, then the maximum of all.
    values: BTreeMap<&'static str, ([u64; PART_COUNT], u64)>,
    pub growing_resources: Vec<&'static str>,
}

pub fn take_sample(options: SampleOptions) -> Result<Sample> {
    let SampleOptions { name, pid, data_directory, used_bytes } = options;
    let process = PathBuf::from(format!("/proc/{pid}"));
    let status = fs::read_to_string(process.join("status")).with_context(|| format!("cannot inspect pid={pid}"))?;
    let parse_field = |field: &str| -> Result<u64> {
        let value = status.lines().find_map(|line| line.strip_prefix(field)?.split_whitespace().next());
        Ok(value.with_context(|| format!("the status of pid={pid} has no field={field}"))?.parse()?)
    };
    let mut values = vec![
        ("memory_kib", parse_field("VmRSS:")? + parse_field("VmSwap:")?),
        ("descriptors", fs::read_dir(process.join("fd"))?.count() as u64),
        ("threads", parse_field("Threads:")?),
        ("mappings", fs::read_to_string(process.join("maps"))?.lines().count() as u64),
    ];
    if let Some(directory) = data_directory {
        let sizes_kib = list_allocated_sizes_kib(&directory)?;
        let disk_kib = sizes_kib.iter().sum::<u64>().saturating_sub(used_bytes / 1024);
        values.extend([("disk_kib", disk_kib), ("files", sizes_kib.len() as u64)]);
    }
    let values = values.into_iter().map(|(resource, value)| (resource.to_owned(), value)).collect();
    Ok(Sample { name, pid, unix_seconds: SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs(), values })
}

/// Data directories are flat. A file that is removed meanwhile is skipped.
fn list_allocated_sizes_kib(directory: &Path) -> Result<Vec<u64>> {
    let entries = fs::read_dir(directory).with_context(|| format!("cannot list directory={}", directory.display()))?;
    Ok(entries.filter_map(|entry| Some(entry.ok()?.metadata().ok()?.blocks() / 2)).collect())
}

/// Reports each process that was sampled for at least `min_lifetime`. A restart would hide a leak, so one is required.
pub fn report_growth(mut samples: Vec<Sample>, min_lifetime: Duration) -> Result<Vec<ProcessReport>> {
    samples.sort_by(|left, right| (&left.name, left.unix_seconds).cmp(&(&right.name, right.unix_seconds)));
    let processes = samples.chunk_by(|left, right| (&left.name, left.pid) == (&right.name, right.pid));
    let reports: Vec<_> = processes
        .filter(|samples| samples.len() >= PART_COUNT && get_lifetime(samples) >= min_lifetime)
        .map(report_process)
        .collect();
    ensure!(!reports.is_empty(), "no process was sampled for min_lifetime={min_lifetime:?}");
    Ok(reports)
}

fn get_lifetime(samples: &[Sample]) -> Duration {
    Duration::from_secs(samples[samples.len() - 1].unix_seconds - samples[0].unix_seconds)
}

fn report_process(samples: &[Sample]) -> ProcessReport {
    let name = samples[0].name.clone();
    let minutes = get_lifetime(samples).as_secs() / 60;
    let mut report = ProcessReport { name, minutes, values: BTreeMap::new(), growing_resources: Vec::new() };
    for (resource, tolerated_increase) in TOLERATED_INCREASES {
        let values: Option<Vec<_>> = samples.iter().map(|sample| sample.values.get(resource).copied()).collect();
        let Some(mut values) = values else { continue };
        let value_count = values.len();
        let medians = std::array::from_fn(|index| {
            let part = &mut values[index * value_count / PART_COUNT..(index + 1) * value_count / PART_COUNT];
            *part.select_nth_unstable(part.len() / 2).1
        });
        // Caches fill during the first quarter.
        let [_, second, third, fourth] = medians;
        let limit = second + (second as f64 * TOLERATED_FRACTION) as u64 + tolerated_increase;
        if second < third && third < fourth && fourth > limit {
            report.growing_resources.push(resource);
        }
        report.values.insert(resource, (medians, values.into_iter().max().unwrap_or(0)));
    }
    report
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One sample per second for 100 s. `get_sample` returns the PID and the number of descriptors.
    fn list_growing_resources(get_sample: impl Fn(u64) -> (u32, u64)) -> Result<Vec<&'static str>> {
        let create_sample = |unix_seconds| {
            let (pid, descriptor_count) = get_sample(unix_seconds);
            Sample {
                name: "server".into(),
                pid,
                unix_seconds,
                values: [("descriptors".into(), descriptor_count)].into(),
            }
        };
        let reports = report_growth((0..100).rev().map(create_sample).collect(), Duration::from_secs(60))?;
        Ok(reports.into_iter().flat_map(|report| report.growing_resources).collect())
    }

    #[test]
    fn report_leak_but_not_warm_up_or_peaks() -> Result<()> {
        assert_eq!(list_growing_resources(|time| (1, 50 + time))?, ["descriptors"]);
        assert!(list_growing_resources(|time| (1, 10 * time.min(25)))?.is_empty());
        assert!(list_growing_resources(|time| (1, if time % 10 == 0 { 10 * time } else { 50 }))?.is_empty());
        Ok(())
    }

    #[test]
    fn require_long_lived_process() {
        let error = list_growing_resources(|time| (time as u32 / 50, 50)).unwrap_err();
        assert!(error.to_string().contains("min_lifetime=60s"), "{error}");
    }

    #[test]
    fn sample_own_process_and_directory() -> Result<()> {
        let directory = tempfile::tempdir()?;
        fs::File::create(directory.path().join("sparse"))?.set_len(1 << 30)?;
        let data_directory = Some(directory.path().into());
        let values =
            take_sample(SampleOptions { name: "test".into(), pid: std::process::id(), data_directory, used_bytes: 0 })?
                .values;
        assert!(TOLERATED_INCREASES.iter().all(|(resource, _)| values.contains_key(*resource)), "{values:?}");
        assert!(values["memory_kib"] > 0 && values["files"] == 1 && values["disk_kib"] < 1024, "{values:?}");
        Ok(())
    }
}
