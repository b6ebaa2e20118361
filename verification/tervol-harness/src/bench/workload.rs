//! The command-line options that the benchmarks share.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::ByteSize;

use super::plot::write_plot;
use super::timeline::Timeline;
use crate::{LoadOptions, LoadReport};

#[derive(Debug, clap::Args)]
pub struct WorkloadArguments {
    /// Requests per second over all volumes, with Poisson arrivals
    #[arg(long, default_value_t = 5000.0)]
    pub rate: f64,
    /// Fraction of requests that are reads
    #[arg(long, default_value_t = 0.3)]
    pub read_fraction: f64,
    /// Zipf exponent over volumes; 0 is uniform
    #[arg(long, default_value_t = 1.0)]
    pub volume_skew: f64,
    /// Zipf exponent over blocks; 0 is uniform
    #[arg(long, default_value_t = 0.9)]
    pub block_skew: f64,
    /// Request sizes as SIZE[:WEIGHT], separated by commas
    #[arg(long, default_value = "4KiB:90,16KiB:8,64KiB:2", action = clap::ArgAction::Set, value_delimiter = ',', value_parser = parse_weighted_size)]
    pub request_sizes: Vec<(u32, f64)>,
    /// Initial time that the figures exclude
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    pub warmup: Duration,
    /// Seed of the request times and offsets. The data is new in every run
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Write an SVG plot of latency and rebuild progress over time
    #[arg(long)]
    pub plot: Option<PathBuf>,
    /// Write every request's times as CSV
    #[arg(long)]
    pub samples: Option<PathBuf>,
}

impl WorkloadArguments {
    pub fn to_load_options(&self) -> LoadOptions {
        LoadOptions {
            requests_per_second: Some(self.rate),
            read_fraction: self.read_fraction,
            volume_skew: self.volume_skew,
            block_skew: self.block_skew,
            request_sizes: self.request_sizes.clone(),
            seed: self.seed,
            ..LoadOptions::default()
        }
    }

    /// Writes the requested plot and samples. `markers` are labelled times for the plot.
    pub fn write_files(&self, report: &LoadReport, timeline: &Timeline, markers: &[(&str, Duration)]) -> Result<()> {
        if let Some(path) = &self.plot {
            write_plot(path, report, timeline, markers).with_context(|| format!("cannot write {}", path.display()))?;
        }
        self.samples.as_ref().map_or(Ok(()), |path| write_samples(path, report))
    }
}

/// Writes every request's times as CSV.
fn write_samples(path: &Path, report: &LoadReport) -> Result<()> {
    let mut file = BufWriter::new(File::create(path).with_context(|| format!("cannot create {}", path.display()))?);
    writeln!(file, "volume,operation,offset,length,intended_us,latency_us,outcome")?;
    for volume in &report.volumes {
        for sample in &volume.samples {
            let request = sample.request;
            write!(file, "{},{:?},{},{},", volume.name, request.operation, request.offset, request.length)?;
            let intended_us = sample.intended_time.as_micros();
            let latency_us = sample.get_latency().as_micros();
            writeln!(file, "{intended_us},{latency_us},{:?}", sample.outcome)?;
        }
    }
    Ok(file.flush()?)
}

fn parse_weighted_size(text: &str) -> Result<(u32, f64)> {
    let (size, weight) = text.split_once(':').unwrap_or((text, "1"));
    Ok((size.parse::<ByteSize>().map_err(anyhow::Error::msg)?.as_u64().try_into()?, weight.parse()?))
}
