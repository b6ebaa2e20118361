//! The leader's recent samples of rebuild progress and guest latency.

use std::collections::VecDeque;
use std::time::Duration;

use bytesize::ByteSize;
use indexmap::IndexMap;
use maud::{Markup, html};
use tervol_protocol::{GuestLatency, Timestamp};

use super::plot::{Axis, Plot, SERIES_CAPACITY, Series};
use crate::StatusReader;

pub const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const SAMPLE_CAPACITY: usize = 600;
const MIN_WINDOW_SECONDS: f64 = 30.0;
const LATENCY_LABELS: [&str; 4] = ["write p99", "write p50", "read p99", "read p50"];

#[derive(Clone, Default)]
pub struct History {
    samples: VecDeque<Sample>,
    sampled_latency: GuestLatency,
}

#[derive(Clone)]
struct Sample {
    time: Timestamp,
    /// In the order of `LATENCY_LABELS`.
    latencies: [Option<Duration>; 4],
    rebuild_bytes_per_second: f64,
    rebuild_count: usize,
    /// The session ID, volume and completed fraction of the oldest sessions.
    rebuilds: Vec<(u64, String, f64)>,
}

impl History {
    pub fn record_sample(&mut self, time: Timestamp, reader: &StatusReader) {
        let total_latency = reader.get_guest_latency();
        // A leader counts from zero, so its totals are lower if leadership ended and began between two samples.
        if total_latency.count_samples() < self.sampled_latency.count_samples() {
            self.sampled_latency = total_latency;
        }
        let GuestLatency { read_latency, write_latency } = total_latency.take_samples_since(&mut self.sampled_latency);
        let quantiles = [(write_latency, 0.99), (write_latency, 0.5), (read_latency, 0.99), (read_latency, 0.5)];
        let mut rebuilds: Vec<_> = reader.iter_rebuild_progress().collect();
        rebuilds.sort_unstable_by_key(|rebuild| rebuild.session_id);
        if self.samples.len() == SAMPLE_CAPACITY {
            self.samples.pop_front();
        }
        self.samples.push_back(Sample {
            time,
            latencies: quantiles.map(|(histogram, quantile)| histogram.estimate_quantile(quantile)),
            rebuild_bytes_per_second: rebuilds.iter().map(|rebuild| rebuild.bytes_per_second).sum(),
            rebuild_count: rebuilds.len(),
            rebuilds: (rebuilds.iter().take(SERIES_CAPACITY))
                .map(|rebuild| (rebuild.session_id, rebuild.volume.to_owned(), rebuild.completed_fraction))
                .collect(),
        });
    }

    fn get_age_seconds(&self, sample: &Sample) -> f64 {
        self.samples.back().map_or(0.0, |latest| (latest.time - sample.time).as_secs_f64())
    }

    fn build_series(&self, label: &str, get_value: impl Fn(&Sample) -> Option<f64>) -> Series {
        let points = self.samples.iter().map(|sample| Some((self.get_age_seconds(sample), get_value(sample)?)));
        Series { label: label.into(), points: points.collect() }
    }

    pub(super) fn render_plots(&self) -> Markup {
        let oldest_age = self.samples.front().map_or(0.0, |sample| self.get_age_seconds(sample));
        let window_seconds = oldest_age.max(MIN_WINDOW_SECONDS);
        // The newest sample comes first, so an ended session never displaces a running one.
        let rebuilds = self.samples.iter().rev().flat_map(|sample| &sample.rebuilds);
        let mut volumes_by_session: IndexMap<_, _> =
            rebuilds.map(|(session_id, volume, _)| (*session_id, volume)).collect();
        volumes_by_session.truncate(SERIES_CAPACITY);
        volumes_by_session.sort_keys();
        let progress_title = match self.samples.back().map_or(0, |sample| sample.rebuild_count) {
            ..=SERIES_CAPACITY => "Rebuild progress".into(),
            rebuild_count => format!("Rebuild progress, {SERIES_CAPACITY} of {rebuild_count} running"),
        };
        let progress_series = volumes_by_session.into_iter().map(|(session_id, volume)| {
            self.build_series(volume, |sample| Some(sample.rebuilds.iter().find(|rebuild| rebuild.0 == session_id)?.2))
        });
        let latency_series = LATENCY_LABELS
            .iter()
            .enumerate()
            .map(|(index, label)| self.build_series(label, |sample| Some(sample.latencies[index]?.as_secs_f64())));
        let plots = [
            Plot {
                id: "rebuild-progress",
                title: &progress_title,
                axis: Axis::Fraction,
                format_value: |fraction| format!("{:.0}%", fraction * 100.0),
                series: progress_series.collect(),
            },
            Plot {
                id: "rebuild-rate",
                title: "Rebuild throughput",
                axis: Axis::Binary,
                format_value: |rate| format!("{}/s", ByteSize(rate as u64)).replace(".0 ", " "),
                series: vec![self.build_series("all rebuilds", |sample| Some(sample.rebuild_bytes_per_second))],
            },
            Plot {
                id: "latency",
                title: "Guest latency of all volumes, at the primaries",
                axis: Axis::Logarithmic,
                format_value: super::plot::format_latency,
                series: latency_series.collect(),
            },
        ];
        html! { @for plot in plots { (plot.render_section(window_seconds)) } }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plot_a_running_rebuild_after_newer_ones_have_ended() {
        let build_sample = |session_ids: &[u64]| Sample {
            time: Timestamp::default(),
            latencies: [None; 4],
            rebuild_bytes_per_second: 0.0,
            rebuild_count: session_ids.len(),
            rebuilds: session_ids.iter().map(|id| (*id, format!("volume-{id}"), 0.5)).collect(),
        };
        let samples = (2..10).map(|session_id| build_sample(&[1, session_id])).chain([build_sample(&[1])]).collect();
        let html = History { samples, ..History::default() }.render_plots().into_string();
        assert!(html.contains("volume-1 <b>50%"), "{html}");
        assert_eq!(html.matches("volume-").count(), SERIES_CAPACITY);
    }
}
