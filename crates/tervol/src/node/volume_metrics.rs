//! The Prometheus metrics of each volume of a gateway.

use tervol_gateway::runtime::VolumeUsage;
use tervol_metrics::MetricSet;

pub(super) fn add_volume_metrics(metrics: &mut MetricSet, volumes: &[(String, VolumeUsage)]) {
    let iter_volumes = || volumes.iter().map(|(name, usage)| (name.as_str(), usage));
    let mut add_counter = |name, get_value: fn(&VolumeUsage) -> u64, help| {
        let samples = iter_volumes().map(|(volume, usage)| ([volume], get_value(usage) as f64));
        metrics.add_counter_series(name, ["volume"], samples, help);
    };
    add_counter("read_requests", |usage| usage.reads.request_count, "Successful reads");
    add_counter("read_bytes", |usage| usage.reads.byte_count, "Bytes of the successful reads");
    add_counter("write_requests", |usage| usage.writes.request_count, "Successful writes with data");
    add_counter("written_bytes", |usage| usage.writes.byte_count, "Bytes of the successful writes with data");
    add_counter("discard_requests", |usage| usage.discards.request_count, "Successful trims and write-zeroes requests");
    add_counter("discarded_bytes", |usage| usage.discards.byte_count, "Bytes that were trimmed or zeroed");
    add_counter("failed_requests", |usage| usage.failed_request_count, "Valid requests that completed with an error");

    let throttled_times = iter_volumes().flat_map(|(volume, usage)| {
        [("limit", usage.limit_duration), ("backlog", usage.backlog_duration)]
            .map(|(cause, duration)| ([volume, cause], duration.as_secs_f64()))
    });
    let help = "Time for which a request waited in the gateway: for the limits, or for earlier requests and a primary";
    metrics.add_counter_series("throttled_seconds", ["volume", "cause"], throttled_times, help);

    let read_latencies = iter_volumes().map(|(volume, usage)| (volume, &usage.latency.read_latency));
    metrics.add_histogram_series("read_latency", "volume", read_latencies, "Latency of reads at the gateway");
    let write_latencies = iter_volumes().map(|(volume, usage)| (volume, &usage.latency.write_latency));
    metrics.add_histogram_series("write_latency", "volume", write_latencies, "Latency of writes at the gateway");
    let latency_parts = iter_volumes().flat_map(|(volume, VolumeUsage { latency_parts: parts, .. })| {
        [
            ("queueing", parts.queueing_microseconds),
            ("network", parts.network_microseconds),
            ("disk", parts.disk_microseconds),
        ]
        .map(|(part, microseconds)| ([volume, part], microseconds as f64 / 1e6))
    });
    let help = "Total latency of the reads and writes, by where the controllers estimate that it was spent";
    metrics.add_counter_series("latency_part_seconds", ["volume", "part"], latency_parts, help);

    let start_times = iter_volumes().map(|(volume, usage)| ([volume], usage.start_unix_milliseconds as f64 / 1e3));
    let help = "Unix time at which the counters of the volume on this gateway were zero";
    metrics.add_gauge_series("start_timestamp_seconds", ["volume"], start_times, help);
    // A key as the name of a label could be invalid, or replace `volume` or `instance`.
    let labels = iter_volumes().flat_map(|(volume, usage)| {
        usage.labels.iter().map(move |(key, value)| ([volume, key.as_str(), value.as_str()], 1.0))
    });
    metrics.add_gauge_series("label_info", ["volume", "key", "value"], labels, "1 for each label of the volume");
}
