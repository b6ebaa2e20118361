//! The metrics of one scrape, each with its type and help text.

use prometheus::TextEncoder;
use prometheus::proto::{Bucket, Counter, Gauge, Histogram, LabelPair, Metric, MetricFamily, MetricType};
use serde::Serialize;
use tervol_protocol::{GuestLatency, LATENCY_BOUNDS_MICROSECONDS, LatencyHistogram, SpaceUsage};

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
        self.add_family(&format!("{name}_seconds"), help, MetricType::HISTOGRAM, vec![build_histogram(&latencies)]);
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

fn attach_label(mut sample: Metric, name: &str, key: impl Serialize) -> Metric {
    let mut label = LabelPair::default();
    label.set_name(name.into());
    label.set_value(serde_plain::to_string(&key).expect("a key is a string or a unit variant"));
    sample.set_label(vec![label]);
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

fn build_histogram(latencies: &LatencyHistogram) -> Metric {
    let mut cumulative_count = 0_u64;
    let build_bucket = |(count, bound): (&u64, u64)| {
        cumulative_count = cumulative_count.saturating_add(*count);
        let mut bucket = Bucket::default();
        bucket.set_cumulative_count(cumulative_count);
        bucket.set_upper_bound(bound as f64 / 1e6);
        bucket
    };
    let mut histogram = Histogram::default();
    histogram.set_bucket(latencies.bucket_counts.iter().zip(LATENCY_BOUNDS_MICROSECONDS).map(build_bucket).collect());
    histogram.set_sample_count(latencies.count_samples());
    histogram.set_sample_sum(latencies.sum_microseconds as f64 / 1e6);
    let mut sample = Metric::default();
    sample.set_histogram(histogram);
    sample
}
