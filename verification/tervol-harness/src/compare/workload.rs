//! The fio workloads, and the volumes that they run on.

use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use serde_json::Value;

use crate::process::run_command;

pub const LARGE_VOLUME_BYTES: u64 = 500 << 30;

/// The fio options that select one volume or file.
pub type FioTarget = Vec<String>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum VolumeSet {
    Single,
    Sixteen,
    TwoHundred,
    /// The only set that is not prefilled.
    Sparse,
}

impl VolumeSet {
    /// Returns the count of volumes and the size of each. A prefilled set has about `total_bytes`.
    pub fn get_shape(self, total_bytes: u64) -> (usize, u64) {
        let volume_count = match self {
            Self::Sparse => return (1, LARGE_VOLUME_BYTES),
            Self::Single => 1,
            Self::Sixteen => 16,
            Self::TwoHundred => 200,
        };
        (volume_count, (total_bytes / volume_count as u64).next_multiple_of(1 << 20))
    }
}

/// In execution order: reads come first, so that they find no recent write in memory, and trims come last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Workload {
    /// 4 KiB random reads at depth 1
    ReadLatency,
    /// 4 KiB random reads at depth 128
    RandomRead,
    /// 1 MiB sequential reads at depth 8
    SequentialRead,
    /// 4 KiB random writes at depth 1
    WriteLatency,
    /// 4 KiB uniform random writes at depth 128
    RandomWrite,
    /// 1 MiB sequential writes at depth 8
    SequentialWrite,
    /// 256 KiB sequential writes at depth 32, from an offset of 12 KiB
    UnalignedWrite,
    /// 512-byte random writes at depth 128
    SectorWrite,
    /// 4 KiB random requests at depth 128, of which 70% are reads
    Mixed,
    /// 16 KiB random trims at depth 128, each of allocated data
    Trim,
    /// 4 KiB uniform random writes to 16 volumes, at depth 8 each
    SixteenVolumes,
    /// 4 KiB Zipf (1.1) writes to 16 volumes, at depth 8 each
    ZipfWrite,
    /// The same, of which 70% are reads
    ZipfMixed,
    /// 4 KiB random writes to 200 volumes, at depth 1 each
    ManyVolumes,
    /// 4 KiB random writes at depth 128 to an empty 500 GiB volume
    FirstWrite,
    /// 4 KiB random requests at depth 128 to that volume, of which 70% are reads
    SparseMixed,
}

pub struct FioSummary {
    pub request_count: f64,
    /// The size of the 4 KiB blocks that were written, wholly or in part.
    pub written_block_bytes: f64,
    pub requests_per_second: f64,
    pub megabytes_per_second: f64,
    /// The median latency: that of the writes, if the workload has both reads and writes.
    pub p50_us: f64,
    pub p99_us: f64,
}

impl Workload {
    pub fn get_name(self) -> String {
        self.to_possible_value().expect("no variant is hidden").get_name().to_owned()
    }

    pub fn get_volume_set(self) -> VolumeSet {
        match self {
            Self::SixteenVolumes | Self::ZipfWrite | Self::ZipfMixed => VolumeSet::Sixteen,
            Self::ManyVolumes => VolumeSet::TwoHundred,
            Self::FirstWrite | Self::SparseMixed => VolumeSet::Sparse,
            _ => VolumeSet::Single,
        }
    }

    /// Returns whether the workload only overwrites, so that its deferred work limits it once the WAL has turned.
    pub fn is_sustained(self) -> bool {
        matches!(
            self,
            Self::RandomWrite
                | Self::SequentialWrite
                | Self::UnalignedWrite
                | Self::SectorWrite
                | Self::SixteenVolumes
                | Self::ZipfWrite
                | Self::ManyVolumes
        )
    }

    /// One fio job saturates a core before the system under test does, so depth 128 is split over four.
    fn get_options(self) -> &'static str {
        match self {
            Self::ReadLatency => "rw=randread bs=4k iodepth=1",
            Self::RandomRead => "rw=randread bs=4k iodepth=32 numjobs=4",
            Self::SequentialRead => "rw=read bs=1m iodepth=8",
            Self::WriteLatency | Self::ManyVolumes => "rw=randwrite bs=4k iodepth=1",
            Self::RandomWrite | Self::FirstWrite => "rw=randwrite bs=4k iodepth=32 numjobs=4",
            Self::SequentialWrite => "rw=write bs=1m iodepth=8",
            Self::UnalignedWrite => "rw=write bs=256k iodepth=32 offset=12k",
            Self::SectorWrite => "rw=randwrite bs=512 iodepth=32 numjobs=4",
            Self::Mixed | Self::SparseMixed => "rw=randrw rwmixread=70 bs=4k iodepth=32 numjobs=4",
            Self::Trim => "rw=randtrim bs=16k iodepth=128 random_generator=lfsr time_based=0",
            Self::SixteenVolumes => "rw=randwrite bs=4k iodepth=8",
            Self::ZipfMixed => "rw=randrw rwmixread=70 bs=4k iodepth=8 random_distribution=zipf:1.1",
            Self::ZipfWrite => "rw=randwrite bs=4k iodepth=8 random_distribution=zipf:1.1",
        }
    }

    /// Some workloads leave no deferred work that the run would have to outlast.
    pub fn get_runtime_divisor(self) -> u32 {
        if matches!(self, Self::ReadLatency | Self::RandomRead | Self::SequentialRead | Self::WriteLatency) {
            3
        } else {
            1
        }
    }

    pub fn run_fio(
        self,
        fio: Command,
        targets: &[FioTarget],
        size_bytes: u64,
        runtime: Duration,
    ) -> Result<FioSummary> {
        let runtime = runtime / self.get_runtime_divisor();
        let options = format!("time_based runtime={}ms {}", runtime.as_millis(), self.get_options());
        // fio adds the offset to the size.
        let size_bytes = size_bytes - if self == Self::UnalignedWrite { 256 << 10 } else { 0 };
        run_jobs(fio, &options, targets, size_bytes).with_context(|| format!("workload={self:?} failed"))
    }
}

pub fn fill_targets(fio: Command, targets: &[FioTarget], size_bytes: u64) -> Result<()> {
    let depth = 8_usize.div_ceil(targets.len());
    run_jobs(fio, &format!("rw=write bs=1m iodepth={depth}"), targets, size_bytes).map(drop)
}

pub fn run_jobs(mut fio: Command, options: &str, targets: &[FioTarget], size_bytes: u64) -> Result<FioSummary> {
    fio.args(["--randrepeat=0", "--random_generator=tausworthe64"]);
    let options = format!("output-format=json thread group_reporting norandommap lat_percentiles=1 {options}");
    fio.args(options.split(' ').map(|option| format!("--{option}"))).arg(format!("--size={size_bytes}"));

    for target in targets {
        fio.arg("--name=job").args(target);
    }
    parse_summary(&run_command(&mut fio)?)
}

fn parse_summary(output: &str) -> Result<FioSummary> {
    // The nbd engine prints a line per connection before the report.
    let report: Value = serde_json::from_str(&output[output.find('{').context("fio printed no report")?..])?;
    let job = &report["jobs"][0];
    ensure!(job["error"] == 0, "fio reported error={}", job["error"]);
    let directions = ["write", "trim", "read"].map(|direction| &job[direction]);
    let sum_field = |field| directions.iter().filter_map(|direction| direction[field].as_f64()).sum::<f64>();
    let get_write_field = |field| job["write"][field].as_f64().unwrap_or_default();
    let timed = directions.iter().find(|direction| direction["total_ios"] != 0).context("fio completed no request")?;
    let get_percentile = |key| timed["lat_ns"]["percentile"][key].as_f64().context("fio reported no percentiles");
    Ok(FioSummary {
        request_count: sum_field("total_ios"),
        written_block_bytes: get_write_field("io_bytes").max(4096.0 * get_write_field("total_ios")),
        requests_per_second: sum_field("iops"),
        megabytes_per_second: sum_field("bw_bytes") / 1e6,
        p50_us: get_percentile("50.000000")? / 1e3,
        p99_us: get_percentile("99.000000")? / 1e3,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn summary_adds_directions_and_times_the_writes() {
        let format_direction = |count: u64| {
            let percentiles = format!(r#"{{"50.000000": {count}000, "99.000000": {count}0000}}"#);
            format!(
                r#"{{"total_ios": {count}, "iops": {count}, "bw_bytes": 1e6, "lat_ns": {{"percentile": {percentiles}}}}}"#
            )
        };
        let read = format_direction(7);
        let write = format_direction(3);
        let output = format!("fio: connected\n{{\"jobs\": [{{\"error\": 0, \"read\": {read}, \"write\": {write}}}]}}");
        let summary = parse_summary(&output).unwrap();
        assert_eq!((summary.request_count, summary.megabytes_per_second), (10.0, 2.0));
        assert_eq!((summary.p50_us, summary.p99_us), (3.0, 30.0));
        assert!(parse_summary(&output.replace("\"error\": 0", "\"error\": 5")).is_err());
    }
}
