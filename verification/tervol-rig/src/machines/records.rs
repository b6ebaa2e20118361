//! The files that the machines leave for the report. Times are durations since the Unix epoch.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tervol_api::Event;
use tervol_harness::bench::matrix::client::Placements;
use tervol_harness::report::{Outcome, Sample, VolumeReport};
use tervol_harness::sector::SECTOR_SIZE;
use tervol_harness::volume::{Operation, Request};

use crate::meter::NodeSample;
use crate::phase::Rebuilds;

pub const INCIDENT_FILE_NAME: &str = "incident.json";

/// `NODE.usage` is a sequence of these.
pub type UsageRecord = (Duration, NodeSample);

/// What the last gateway saw of the cluster.
#[derive(Serialize, Deserialize)]
pub struct IncidentRecord {
    /// Those that were offline at the end.
    pub failed_servers: Vec<String>,
    /// After the fault, before any replacement.
    pub initial_placements: Placements,
    pub final_placements: Placements,
    pub is_finished: bool,
    /// The last poll that showed a rebuild or a move while all servers were online. The fill can cause them.
    #[serde(default)]
    pub last_rebuild_time: Duration,
    pub polls: Vec<(Duration, Rebuilds)>,
    pub events: Vec<Event>,
}

/// `GATEWAY.load`. It exists only if no request failed, and if every read and the read-back of every block were right.
#[derive(Serialize, Deserialize)]
pub struct LoadRecord {
    pub start_time: Duration,
    pub duration: Duration,
    pub volumes: Vec<VolumeRecord>,
    pub verified_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub struct VolumeRecord {
    pub name: String,
    /// In the order of their intended times.
    requests: Vec<RequestRecord>,
}

/// About six bytes as variable-length integers, because a run has millions.
#[derive(Serialize, Deserialize)]
struct RequestRecord {
    /// Since the intended time of the previous request.
    gap_microseconds: u64,
    latency_microseconds: u64,
    sector_count: u16,
    is_write: bool,
}

impl VolumeRecord {
    pub fn from_report(mut report: VolumeReport) -> Self {
        report.samples.sort_by_key(|sample| sample.intended_time);
        let mut previous_microseconds = 0;
        let requests = report.samples.iter().map(|sample| {
            let microseconds = sample.intended_time.as_micros() as u64;
            RequestRecord {
                gap_microseconds: microseconds - std::mem::replace(&mut previous_microseconds, microseconds),
                latency_microseconds: sample.get_latency().as_micros() as u64,
                sector_count: (sample.request.length as usize / SECTOR_SIZE) as u16,
                is_write: sample.request.operation == Operation::Write,
            }
        });
        Self { requests: requests.collect(), name: report.name }
    }

    /// Adds `start_delay` to all times. The requests' offsets were not kept.
    pub fn to_report(&self, start_delay: Duration) -> VolumeReport {
        let mut intended_time = start_delay;
        let samples = self.requests.iter().map(|record| {
            intended_time += Duration::from_micros(record.gap_microseconds);
            let operation = if record.is_write { Operation::Write } else { Operation::Read };
            let request = Request { operation, offset: 0, length: u32::from(record.sector_count) * SECTOR_SIZE as u32 };
            let completion_time = intended_time + Duration::from_micros(record.latency_microseconds);
            Sample::new(request, intended_time, completion_time, Outcome::Succeeded)
        });
        VolumeReport { name: self.name.clone(), samples: samples.collect(), ..VolumeReport::default() }
    }
}

pub fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().expect("the clock is past 1970")
}

pub fn get_usage_path(directory: &Path, node: &str) -> PathBuf {
    directory.join(format!("{node}.usage"))
}

pub fn get_load_path(directory: &Path, gateway: &str) -> PathBuf {
    directory.join(format!("{gateway}.load"))
}

/// Never replaces the result of an earlier run.
pub fn create_file(path: &Path) -> Result<File> {
    let directory_result = path.parent().map_or(Ok(()), fs::create_dir_all);
    directory_result.and_then(|()| File::create_new(path)).with_context(|| format!("cannot create {}", path.display()))
}

fn read_file<T>(path: &Path, parse_bytes: impl FnOnce(&[u8]) -> Result<T>) -> Result<T> {
    let result = fs::read(path).map_err(Into::into).and_then(|bytes| parse_bytes(&bytes));
    result.with_context(|| format!("cannot read {}", path.display()))
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    Ok(std::io::Write::write_all(&mut create_file(path)?, &serde_json::to_vec(value)?)?)
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    read_file(path, |bytes| Ok(serde_json::from_slice(bytes)?))
}

pub fn read_load(path: &Path) -> Result<LoadRecord> {
    read_file(path, |bytes| Ok(postcard::from_bytes(bytes)?))
}

/// Ignores a partial last record, since the file is copied while its node runs.
pub fn read_usage(path: &Path) -> Result<Vec<UsageRecord>> {
    read_file(path, |mut bytes| {
        let mut records = Vec::new();
        loop {
            match postcard::take_from_bytes(bytes) {
                Ok((record, remaining_bytes)) => {
                    records.push(record);
                    bytes = remaining_bytes;
                }
                Err(postcard::Error::DeserializeUnexpectedEnd) => return Ok(records),
                Err(error) => return Err(error.into()),
            }
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_times_sizes_and_operations() {
        let samples = [(Operation::Read, 4096, 700, 900), (Operation::Write, 65_536, 200, 5200)].map(|it| {
            let request = Request { operation: it.0, offset: 0, length: it.1 };
            Sample::new(request, Duration::from_micros(it.2), Duration::from_micros(it.3), Outcome::Succeeded)
        });
        let record = VolumeRecord::from_report(VolumeReport { samples: samples.into(), ..VolumeReport::default() });
        let samples = record.to_report(Duration::from_micros(10)).samples.into_iter().map(|it| {
            (it.request.operation, it.request.length, it.intended_time.as_micros(), it.completion_time.as_micros())
        });
        assert_eq!(Vec::from_iter(samples), [(Operation::Write, 65_536, 210, 5210), (Operation::Read, 4096, 710, 910)]);
    }

    #[test]
    fn read_the_complete_records_of_any_prefix() -> Result<()> {
        let record_bytes = postcard::to_stdvec(&(Duration::new(1 << 31, 999), NodeSample::default()))?;
        let file = tempfile::NamedTempFile::new()?;
        for length in 0..=2 * record_bytes.len() {
            fs::write(&file, &record_bytes.repeat(2)[..length])?;
            assert_eq!(read_usage(file.path())?.len(), length / record_bytes.len(), "length={length}");
        }
        Ok(())
    }
}
