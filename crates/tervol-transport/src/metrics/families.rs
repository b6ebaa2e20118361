//! Turns the fields of a struct into metric families, so that a new counter needs no registration.

use std::time::SystemTime;

use prometheus::proto::{Bucket, Counter, Gauge, Histogram, LabelPair, Metric, MetricFamily, MetricType};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tervol_protocol::{LATENCY_BOUNDS_MICROSECONDS, LatencyHistogram};

/// A number or Boolean is one sample, a [`LatencyHistogram`] is a histogram, and a map of numbers has its keys in the
/// label `kind`. A counter whose name starts with `peak_` is a gauge.
pub(super) fn build_families(prefix: &str, fields: &impl Serialize, is_counter: bool) -> Vec<MetricFamily> {
    let Ok(Value::Object(fields)) = serde_json::to_value(fields) else { return Vec::new() };
    let convert_field = |(field, value): (&String, &Value)| {
        build_field(prefix, field, value, is_counter && !field.starts_with("peak_"))
    };
    fields.iter().filter_map(convert_field).collect()
}

pub(super) fn build_process_families(credentials_expiry: Option<SystemTime>) -> Vec<MetricFamily> {
    let version = build_sample(Some(("version", env!("CARGO_PKG_VERSION"))), 1.0, false);
    let build_info =
        build_family("tervol_build_info".into(), "the version of this node", MetricType::GAUGE, vec![version]);
    let expiry = credentials_expiry
        .and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok())
        .and_then(|time| build_field("tervol", "credentials_expiry_timestamp_seconds", &time.as_secs().into(), false));
    expiry.into_iter().chain([build_info]).collect()
}

/// Returns `None` if `value` has no sample.
fn build_field(prefix: &str, field: &str, value: &Value, is_counter: bool) -> Option<MetricFamily> {
    if let Ok(histogram) = LatencyHistogram::deserialize(value) {
        let samples = vec![build_histogram(&histogram)];
        return Some(build_family(format!("{prefix}_{field}_seconds"), field, MetricType::HISTOGRAM, samples));
    }
    let samples: Vec<_> = match value {
        Value::Bool(flag) => vec![build_sample(None, f64::from(*flag), is_counter)],
        Value::Object(counts) => (counts.iter())
            .filter_map(|(kind, count)| Some(build_sample(Some(("kind", kind)), count.as_f64()?, is_counter)))
            .collect(),
        _ => vec![build_sample(None, value.as_f64()?, is_counter)],
    };
    let (suffix, metric_type) = if is_counter { ("_total", MetricType::COUNTER) } else { ("", MetricType::GAUGE) };
    (!samples.is_empty()).then(|| build_family(format!("{prefix}_{field}{suffix}"), field, metric_type, samples))
}

fn build_family(name: String, description: &str, metric_type: MetricType, samples: Vec<Metric>) -> MetricFamily {
    let mut family = MetricFamily::default();
    family.set_name(name);
    family.set_help(description.replace('_', " "));
    family.set_field_type(metric_type);
    family.set_metric(samples);
    family
}

fn build_sample(label: Option<(&str, &str)>, value: f64, is_counter: bool) -> Metric {
    let build_label = |(name, value): (&str, &str)| {
        let mut label = LabelPair::default();
        label.set_name(name.into());
        label.set_value(value.into());
        label
    };
    let mut sample = Metric::from_label(label.map(build_label).into_iter().collect());
    if is_counter {
        let mut counter = Counter::default();
        counter.set_value(value);
        sample.set_counter(counter);
    } else {
        let mut gauge = Gauge::default();
        gauge.set_value(value);
        sample.set_gauge(gauge);
    }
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
