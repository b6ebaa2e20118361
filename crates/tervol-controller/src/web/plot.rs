//! Line plots over time, as inline SVG.

use maud::{Markup, html};

use tervol_api::format_seconds;

/// The style sheet has this many colors.
pub(super) const SERIES_CAPACITY: usize = 6;
const LEFT: f64 = 66.0;
const RIGHT: f64 = 430.0;
const TOP: f64 = 10.0;
const BOTTOM: f64 = 150.0;

pub(super) enum Axis {
    /// From 0 to 1.
    Fraction,
    /// From 0 to a power of two.
    Binary,
    /// Between two powers of ten.
    Logarithmic,
}

pub(super) struct Series {
    pub label: String,
    /// Age in seconds and value, oldest first. `None` interrupts the line.
    pub points: Vec<Option<(f64, f64)>>,
}

pub(super) struct Plot<'a> {
    pub id: &'static str,
    pub title: &'a str,
    pub axis: Axis,
    pub format_value: fn(f64) -> String,
    pub series: Vec<Series>,
}

pub(super) fn format_latency(seconds: f64) -> String {
    tervol_api::format_microseconds((seconds * 1e6).round() as u64)
}

impl Plot<'_> {
    fn iter_values(&self) -> impl Iterator<Item = f64> {
        self.series.iter().flat_map(|series| series.points.iter().flatten()).map(|(_, value)| *value)
    }

    /// Returns at least two values in ascending order, which enclose the data.
    fn compute_ticks(&self) -> Vec<f64> {
        let divide_range = |maximum: f64| (0..=4).map(|index| maximum * f64::from(index) / 4.0).collect();
        match self.axis {
            Axis::Fraction => divide_range(1.0),
            Axis::Binary => divide_range(self.iter_values().fold(4_194_304.0, f64::max).log2().ceil().exp2()),
            Axis::Logarithmic => {
                let lowest_exponent = self.iter_values().fold(1e-3, f64::min).max(1e-5).log10().floor() as i32;
                let highest_exponent = self.iter_values().fold(1e-2, f64::max).log10().ceil() as i32;
                (lowest_exponent..=highest_exponent).map(|exponent| 10_f64.powi(exponent)).collect()
            }
        }
    }

    pub fn render_section(&self, window_seconds: f64) -> Markup {
        let ticks = self.compute_ticks();
        let transform = |value: f64| if matches!(self.axis, Axis::Logarithmic) { value.log10() } else { value };
        let lowest = transform(ticks[0]);
        let highest = transform(ticks[ticks.len() - 1]);
        let compute_y =
            |value: f64| BOTTOM - (BOTTOM - TOP) * ((transform(value) - lowest) / (highest - lowest)).clamp(0.0, 1.0);
        let compute_x = |age: f64| RIGHT - (RIGHT - LEFT) * age / window_seconds;
        let format_path = |series: &Series| -> String {
            let format_segment = |segment: &[Option<(f64, f64)>]| {
                let points = segment
                    .iter()
                    .flatten()
                    .map(|(age, value)| format!("{:.1},{:.1}", compute_x(*age), compute_y(*value)));
                // The final `h0` makes a single point visible.
                format!("M{}h0", points.collect::<Vec<_>>().join(" "))
            };
            series.points.split(Option::is_none).filter(|segment| !segment.is_empty()).map(format_segment).collect()
        };
        let drawn_series =
            self.series.iter().enumerate().filter(|(_, series)| series.points.iter().any(Option::is_some));
        html! {
            section id=(self.id) {
                h2 { (self.title) }
                svg viewBox="0 0 440 172" role="img" aria-label=(self.title) {
                    @for tick in &ticks {
                        line x1=(LEFT) x2=(RIGHT) y1=(compute_y(*tick)) y2=(compute_y(*tick)) {}
                        text x=(LEFT - 6.0) y=(compute_y(*tick) + 4.0) text-anchor="end" { ((self.format_value)(*tick)) }
                    }
                    @for (age, anchor) in [(window_seconds, "start"), (window_seconds / 2.0, "middle")] {
                        text x=(compute_x(age)) y="167" text-anchor=(anchor) { (format_seconds(age as u64)) " ago" }
                    }
                    text x=(RIGHT) y="167" text-anchor="end" { "now" }
                    @for (index, series) in drawn_series.clone() { path class={ "series-" (index) } d=(format_path(series)) {} }
                }
                p.legend {
                    @if self.iter_values().next().is_none() { "None in this period" }
                    @for (index, series) in drawn_series {
                        span {
                            i class={ "series-" (index) } {} (series.label)
                            @if let Some(Some((_, value))) = series.points.last() { " " b { ((self.format_value)(*value)) } }
                        }
                    }
                }
            }
        }
    }
}
