//! An SVG plot of write latency and rebuild progress over time.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use plotters::coord::Shift;
use plotters::coord::ranged1d::{AsRangedCoord, ValueFormatter};
use plotters::prelude::*;

use super::timeline::Timeline;
use crate::LoadReport;
use crate::report::Latencies;
use crate::volume::Operation;

const BUCKET_COUNT: usize = 150;
const MIB: f64 = (1 << 20) as f64;
const COLORS: [RGBColor; 3] = [RGBColor(0, 114, 178), RGBColor(213, 94, 0), RGBColor(150, 150, 150)];

type Series = (&'static str, Vec<(f64, f64)>);

pub fn write_plot(path: &Path, report: &LoadReport, timeline: &Timeline, markers: &[(&str, Duration)]) -> Result<()> {
    let root = SVGBackend::new(path, (960, 720)).into_drawing_area();
    root.fill(&WHITE)?;
    let areas = root.split_evenly((3, 1));
    let axis = TimeAxis { end_seconds: report.duration.as_secs_f64(), markers };

    let latencies = bucket_latencies(report);
    axis.draw_panel(&areas[0], "write latency (ms)", (0.1..find_maximum(&latencies) * 2.0).log_scale(), latencies)?;

    let lane_bytes = timeline.accumulate_lane_bytes();
    let lanes = vec![
        ("base lanes", lane_bytes.iter().map(|(time, base, _)| (time.as_secs_f64(), *base as f64 / MIB)).collect()),
        ("log lanes", lane_bytes.iter().map(|(time, _, log)| (time.as_secs_f64(), *log as f64 / MIB)).collect()),
    ];
    axis.draw_panel(&areas[1], "rebuild traffic (MiB)", 0.0..find_maximum(&lanes) * 1.1, lanes)?;

    let retained = timeline.observations.iter().map(|observation| {
        let bytes: u64 = observation.iter_rebuilds().map(|rebuild| rebuild.state.retained_log_bytes).sum();
        (observation.time.as_secs_f64(), bytes as f64 / MIB)
    });
    let retained = vec![("all rebuilds", retained.collect())];
    axis.draw_panel(&areas[2], "retained log (MiB)", 0.0..find_maximum(&retained) * 1.1, retained)?;
    Ok(root.present()?)
}

fn bucket_latencies(report: &LoadReport) -> Vec<Series> {
    let bucket_seconds = report.duration.as_secs_f64() / BUCKET_COUNT as f64;
    let mut buckets = vec![Vec::new(); BUCKET_COUNT];
    for sample in report.volumes.iter().flat_map(|volume| volume.iter_samples(Operation::Write)) {
        let index = (sample.intended_time.as_secs_f64() / bucket_seconds) as usize;
        buckets[index.min(BUCKET_COUNT - 1)].push(sample.get_latency());
    }
    let buckets: Vec<_> = buckets.into_iter().map(Latencies::from_iter).collect();
    let series = [("p50", 0.5), ("p99", 0.99), ("maximum", 1.0)].map(|(label, quantile)| {
        let points = buckets.iter().enumerate().filter(|(_, latencies)| latencies.get_count() > 0);
        let points =
            points.map(|(index, latencies)| (index as f64 * bucket_seconds, latencies.get_quantile_ms(quantile)));
        (label, points.collect())
    });
    series.into()
}

fn find_maximum(series: &[Series]) -> f64 {
    series.iter().flat_map(|(_, points)| points).map(|point| point.1).fold(1.0, f64::max)
}

struct TimeAxis<'a> {
    end_seconds: f64,
    markers: &'a [(&'a str, Duration)],
}

impl TimeAxis<'_> {
    fn draw_panel<Y>(
        &self,
        area: &DrawingArea<SVGBackend, Shift>,
        label: &str,
        range: Y,
        series: Vec<Series>,
    ) -> Result<()>
    where
        Y: AsRangedCoord<Value = f64>,
        Y::CoordDescType: ValueFormatter<f64>,
    {
        let mut builder = ChartBuilder::on(area);
        builder.margin(10).x_label_area_size(35).y_label_area_size(65);
        let mut chart = builder.build_cartesian_2d(0.0..self.end_seconds, range)?;
        chart.configure_mesh().max_light_lines(0).y_labels(6).x_desc("time (s)").y_desc(label).draw()?;
        for ((label, points), color) in series.into_iter().zip(COLORS) {
            let line = chart.draw_series(LineSeries::new(points, color.stroke_width(2)))?;
            line.label(label).legend(move |(x, y)| PathElement::new([(x, y), (x + 16, y)], color.stroke_width(2)));
        }
        let y_range = chart.y_range();
        for (label, time) in self.markers {
            let seconds = time.as_secs_f64();
            chart.draw_series([PathElement::new([(seconds, y_range.start), (seconds, y_range.end)], BLACK)])?;
            let text = Text::new(label.to_string(), (4, 2), ("sans-serif", 14));
            chart.draw_series([EmptyElement::at((seconds, y_range.end)) + text])?;
        }
        let mut legend = chart.configure_series_labels();
        Ok(legend.position(SeriesLabelPosition::UpperLeft).background_style(WHITE.mix(0.8)).draw()?)
    }
}
