//! The metrics of one scrape, each with its type and help text.

use prometheus::TextEncoder;
use prometheus::proto::{Bucket, Counter, Gauge, Histogram, LabelPair, Metric, MetricFamily, MetricType};
use serde::Serialize;
use tervol_protocol::{GuestLatency, LATENCY_BOUNDS_MICROSECONDS, LatencyHistogram, SpaceUsage};

const COARSE_BOUNDS_MICROSECONDS: [u64; 13] =
    [200, 500, 1_000, 2_000, 5_000, 10_000, 20_000, 50_000, 100_000, 200_000, 500_000, 1_000_000, 5_000_000];

/// Adds each field of a struct to a [`MetricSet`] under the field's name, with the given method and arguments. The fields
/// in braces become local variables instead. A field that is in neither list fails to compile.
#[macro_export]
macro_rules! add_fields {
    (
        $metrics:ident, $type:ident { $($other:ident),* } = $value:expr;
        $($field:ident: $method:ident($($argument:expr),*),)*
    ) => {
        let $type { $($other,)* $($field,)* } = $value;
        $($metrics.$method(stringify!($field), $field, $($argument),*);)*
    };
}

/// The value of a counter or a gauge.
pub trait Sample {
    fn to_f64(self) -> f64;
}

impl Sample for f64 {
    fn to_f64(self) -> f64 {
        self
    }
}

impl Sample for u64 {
    fn to_f64(self) -> f64 {
        self as f64
    }
}

impl Sample for usize {
    fn to_f64(self) -> f64 {
        self as f64
    }
}

impl Sample for bool {
    fn to_f64(self) -> f64 {
        self.into()
    }
}

pub struct MetricSet {
    prefix: &'static str,
    families: Vec<MetricFamily>,
}

impl MetricSet {
    pub(crate) fn new(prefix: &'static str) -> Self {
        Self { prefix, families: Vec::new() }
    }

    pub(crate) fn encode_text(&self) -> String {
        TextEncoder::new().encode_to_string(&self.families).expect("every family has a name and a sample")
    }

    /// Appends `_total` to `name`.
    pub fn add_counter(&mut self, name: &str, value: impl Sample, help: &str) {
        self.add_family(&format!("{name}_total"), help, MetricType::COUNTER, vec![build_counter(value)]);
    }

    /// Appends `_total` to `name`. Each key is a string or a unit variant, and becomes the value of `label`.
    pub fn add_labeled_counter(
        &mut self,
        name: &str,
        values: impl IntoIterator<Item = (impl Serialize, u64)>,
        label: &str,
        help: &str,
    ) {
        let samples = values.into_iter().map(|(key, value)| attach_label(build_counter(value), label, key));
        self.add_family(&format!("{name}_total"), help, MetricType::COUNTER, samples.collect());
    }

    pub fn add_gauge(&mut self, name: &str, value: impl Sample, help: &str) {
        self.add_family(name, help, MetricType::GAUGE, vec![build_gauge(value)]);
    }

    /// The keys are like those of [`Self::add_labeled_counter`].
    pub fn add_labeled_gauge(
        &mut self,
        name: &str,
        values: impl IntoIterator<Item = (impl Serialize, impl Sample)>,
        label: &str,
        help: &str,
    ) {
        let samples = values.into_iter().map(|(key, value)| attach_label(build_gauge(value), label, key));
        self.add_family(name, help, MetricType::GAUGE, samples.collect());
    }

    /// Appends `_seconds` to `name`.
    pub fn add_histogram(&mut self, name: &str, latencies: LatencyHistogram, help: &str) {
        let sample = build_histogram(&latencies, &LATENCY_BOUNDS_MICROSECONDS);
        self.add_family(&format!("{name}_seconds"), help, MetricType::HISTOGRAM, vec![sample]);
    }

    /// `interval` describes the start and the end of the measurement.
    pub fn add_guest_latency(&mut self, latency: GuestLatency, interval: &str) {
        add_fields! {
            self, GuestLatency {} = latency;
            read_latency: add_histogram(&format!("Latency of guest reads, {interval}")),
            write_latency: add_histogram(&format!("Latency of guest writes, {interval}")),
        }
    }

    pub fn add_space_usage(&mut self, usage: SpaceUsage) {
        add_fields! {
            self, SpaceUsage {} = usage;
            live_bytes: add_gauge("Space of the blocks that volumes read"),
            snapshot_bytes: add_gauge("Space of the blocks that only snapshots read"),
            shared_bytes: add_gauge("Space of the blocks that clones read"),
            reclaimable_bytes: add_gauge("Space of the blocks that nothing reads"),
            metadata_bytes: add_gauge("Space of tables, indexes and the WAL"),
        }
    }

    /// Appends `_total` to `name`. Each sample has the values of `labels`, which may be any text.
    pub fn add_counter_series<'a, const N: usize>(
        &mut self,
        name: &str,
        labels: [&str; N],
        samples: impl IntoIterator<Item = ([&'a str; N], f64)>,
        help: &str,
    ) {
        let samples = samples.into_iter().map(|(values, value)| attach_labels(build_counter(value), labels, values));
        self.add_family(&format!("{name}_total"), help, MetricType::COUNTER, samples.collect());
    }

    /// The samples are like those of [`Self::add_counter_series`].
    pub fn add_gauge_series<'a, const N: usize>(
        &mut self,
        name: &str,
        labels: [&str; N],
        samples: impl IntoIterator<Item = ([&'a str; N], f64)>,
        help: &str,
    ) {
        let samples = samples.into_iter().map(|(values, value)| attach_labels(build_gauge(value), labels, values));
        self.add_family(name, help, MetricType::GAUGE, samples.collect());
    }

    /// Appends `_seconds` to `name`. Each bucket is a series, so these histograms have only `COARSE_BOUNDS_MICROSECONDS`.
    pub fn add_histogram_series<'a>(
        &mut self,
        name: &str,
        label: &str,
        samples: impl IntoIterator<Item = (&'a str, &'a LatencyHistogram)>,
        help: &str,
    ) {
        let build_sample = |(value, latencies)| {
            attach_labels(build_histogram(latencies, &COARSE_BOUNDS_MICROSECONDS), [label], [value])
        };
        let samples = samples.into_iter().map(build_sample).collect();
        self.add_family(&format!("{name}_seconds"), help, MetricType::HISTOGRAM, samples);
    }

    fn add_family(&mut self, name: &str, help: &str, metric_type: MetricType, samples: Vec<Metric>) {
        if samples.is_empty() {
            return;
        }
        let mut family = MetricFamily::default();
        family.set_name(format!("{}_{name}", self.prefix));
        family.set_help(help.into());
        family.set_field_type(metric_type);
        family.set_metric(samples);
        self.families.push(family);
    }
}

fn attach_label(sample: Metric, name: &str, key: impl Serialize) -> Metric {
    attach_labels(sample, [name], [&serde_plain::to_string(&key).expect("a key is a string or a unit variant")])
}

/// `TextEncoder` escapes the values.
fn attach_labels<const N: usize>(mut sample: Metric, names: [&str; N], values: [&str; N]) -> Metric {
    let build_label = |(name, value): (&str, &str)| {
        let mut label = LabelPair::default();
        label.set_name(name.into());
        label.set_value(value.into());
        label
    };
    sample.set_label(names.into_iter().zip(values).map(build_label).collect());
    sample
}

fn build_counter(value: impl Sample) -> Metric {
    let mut counter = Counter::default();
    counter.set_value(value.to_f64());
    let mut sample = Metric::default();
    sample.set_counter(counter);
    sample
}

fn build_gauge(value: impl Sample) -> Metric {
    let mut gauge = Gauge::default();
    gauge.set_value(value.to_f64());
    let mut sample = Metric::default();
    sample.set_gauge(gauge);
    sample
}

/// `bounds` is a subset of `LATENCY_BOUNDS_MICROSECONDS`.
fn build_histogram(latencies: &LatencyHistogram, bounds: &[u64]) -> Metric {
    let mut cumulative_count = 0_u64;
    let build_bucket = |(count, bound): (&u64, u64)| {
        cumulative_count = cumulative_count.saturating_add(*count);
        let mut bucket = Bucket::default();
        bucket.set_cumulative_count(cumulative_count);
        bucket.set_upper_bound(bound as f64 / 1e6);
        bounds.contains(&bound).then_some(bucket)
    };
    let mut histogram = Histogram::default();
    histogram
        .set_bucket(latencies.bucket_counts.iter().zip(LATENCY_BOUNDS_MICROSECONDS).filter_map(build_bucket).collect());
    histogram.set_sample_count(latencies.count_samples());
    histogram.set_sample_sum(latencies.sum_microseconds as f64 / 1e6);
    let mut sample = Metric::default();
    sample.set_histogram(histogram);
    sample
}
