//! The metrics of volumes and tenants, as a real Prometheus stores them. See `docs/usage.md`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use serde_json::Value;
use tervol_harness::cluster::STEP_TIMEOUT;
use tervol_harness::faults::{FaultCluster, FaultOptions};
use tervol_harness::volume::Operation;
use tervol_harness::{CheckedVolume, Load, LoadOptions, LoadReport, LocalCluster, Role, wait_until};

use crate::prometheus::{Prometheus, Series, get_unix_seconds};

const DASHBOARDS: [&str; 2] = [
    include_str!("../../../../monitoring/dashboard.json"),
    include_str!("../../../../monitoring/volumes-dashboard.json"),
];
const VOLUME: &str = "shop.db";

fn start_cluster(options: FaultOptions) -> Result<FaultCluster> {
    let environment = vec![("TERVOL_GATEWAY_VOLUME_METRICS".into(), "true".into())];
    FaultCluster::start(&FaultOptions { server_count: 3, environment, ..options })
}

/// Returns the queries of the panels whose titles start with `title_prefix`.
fn list_dashboard_queries(title_prefix: &str) -> Vec<String> {
    let dashboards = DASHBOARDS.map(|text| serde_json::from_str::<Value>(text).unwrap());
    let panels = dashboards.iter().flat_map(|dashboard| dashboard["panels"].as_array().unwrap());
    let panels = panels.filter(|panel| panel["title"].as_str().unwrap().starts_with(title_prefix));
    let queries = panels.flat_map(|panel| panel["targets"].as_array().unwrap()).map(|target| &target["expr"]);
    queries.map(|query| query.as_str().unwrap().replace("$__rate_interval", "6s").replace("$volume", ".+")).collect()
}

/// Returns the manual's query for `counter`, with steps of one second.
fn build_billing_query(counter: &str) -> String {
    let (_, text) = include_str!("../../../../docs/usage.md").split_once("```promql").unwrap();
    let query = text.split_once("```").unwrap().0;
    query.replace("written_bytes", counter).replace("1d:", "20m:").replace("1m", "1s")
}

fn reload_gateway(cluster: &LocalCluster, name: &str) -> Result<()> {
    let path = cluster.get_cluster_directory().join(format!("logs/{name}.log"));
    let count_reloads = || anyhow::Ok(std::fs::read_to_string(&path)?.matches("graceful restart completed").count());
    let previous_count = count_reloads()?;
    cluster.signal_node(name, Signal::USR2)?;
    wait_until(STEP_TIMEOUT, || {
        ensure!(count_reloads()? > previous_count, "name={name} has not reloaded");
        Ok(())
    })
}

/// Reloads `gateway` under a checked load that always has requests in flight.
fn run_load_with_reloads(cluster: &LocalCluster, volume: &CheckedVolume, gateway: &str) -> Result<LoadReport> {
    let options = LoadOptions {
        requests_per_second: None,
        max_in_flight: 32,
        read_fraction: 0.5,
        zeroing_fraction: 0.1,
        request_sizes: vec![(512, 1.0), (4096, 8.0), (128 << 10, 1.0)],
        ..LoadOptions::default()
    };
    let load = Load::start(std::slice::from_ref(volume), options)?;
    for _ in 0..3 {
        load.wait_for_progress(200, STEP_TIMEOUT)?;
        reload_gateway(cluster, gateway)?;
    }
    load.wait_for_progress(200, STEP_TIMEOUT)?;
    let report = load.stop();
    report.check_no_errors()?;
    Ok(report)
}

/// Waits until the result of `build_query` for each counter equals the total of `reports`.
fn wait_for_totals(prometheus: &Prometheus, reports: &[LoadReport], build_query: fn(&str) -> String) -> Result<()> {
    let counters: [(&[Operation], _); _] = [
        (&[Operation::Read], ["read_requests", "read_bytes"]),
        (&[Operation::Write], ["write_requests", "written_bytes"]),
        (&[Operation::Trim, Operation::WriteZeroes], ["discard_requests", "discarded_bytes"]),
    ];
    for (operations, names) in counters {
        let requests = reports.iter().flat_map(|report| &report.volumes[0].samples).map(|sample| sample.request);
        let lengths = requests.filter(|request| operations.contains(&request.operation)).map(|request| request.length);
        let totals = [lengths.clone().count() as u64, lengths.map(u64::from).sum()];
        println!("names={names:?} totals={totals:?}");
        for (name, total) in names.into_iter().zip(totals) {
            wait_until(STEP_TIMEOUT, || prometheus.check_value(&build_query(name), total))?;
        }
    }
    Ok(())
}

#[test]
fn count_a_checked_load_through_reloads_a_migration_and_a_crash() -> Result<()> {
    let cluster = start_cluster(FaultOptions { gateway_count: 2, ..FaultOptions::default() })?;
    let prometheus = Prometheus::start(&cluster)?;
    let source = cluster.create_volume(VOLUME, 16 << 20)?;
    let source_client = source.connect()?;
    let mut reports = vec![run_load_with_reloads(&cluster, &source, "gateway-1")?];

    cluster.run_tervol(&["volume", "handoff", VOLUME, "--to", "gateway-2"])?;
    let mut destination = source.clone();
    destination.uri = cluster.run_tervol(&["volume", "uri", VOLUME, "--gateway", "gateway-2"])?.trim().into();
    let destination_client = destination.connect()?;
    reports.push(run_load_with_reloads(&cluster, &destination, "gateway-2")?);
    drop((source_client, destination_client));
    wait_for_totals(&prometheus, &reports, |counter| format!("sum by (volume) (tervol_volume_{counter}_total)"))?;
    wait_for_totals(&prometheus, &reports, build_billing_query)?;

    cluster.restart_node("gateway-2")?;
    let _client = wait_until(STEP_TIMEOUT, || destination.connect())?;
    reports.push(run_load_with_reloads(&cluster, &destination, "gateway-2")?);
    wait_for_totals(&prometheus, &reports, build_billing_query)?;
    drop(prometheus);
    cluster.close()
}

/// Fails unless the series with `expected_label` is over `min_value`, and over two thirds of the sum of all.
fn check_main_series(series: &[Series], expected_label: &str, min_value: f64) -> Result<()> {
    let is_expected = |series: &&Series| series.labels.values().any(|label| label == expected_label);
    let value = series.iter().find(is_expected).with_context(|| format!("series={series:?}"))?.parse_value()?;
    let sum = series.iter().map(Series::parse_value).sum::<Result<f64>>()?;
    ensure!(value > min_value.max(sum * 2.0 / 3.0), "expected_label={expected_label} series={series:?}");
    Ok(())
}

/// Returns a Unix time in seconds that passes `check_time`, and whose samples are all stored.
fn wait_for_past_time(check_time: impl Fn(f64) -> Result<()>) -> Result<f64> {
    wait_until(STEP_TIMEOUT, || {
        let time = get_unix_seconds() - 2.0;
        check_time(time).map(|()| time)
    })
}

#[test]
fn attribute_past_slowdowns_with_the_queries_of_the_dashboard() -> Result<()> {
    let cluster = start_cluster(FaultOptions { has_faulty_disks: true, ..FaultOptions::default() })?;
    let prometheus = Prometheus::start(&cluster)?;
    cluster.run_tervol(&["tenant", "set", "shop"])?;
    let mut client = cluster.create_volume(VOLUME, 1 << 20)?.connect()?;
    let writer = std::thread::spawn(move || while client.write_at(0, &[1; 32 << 10]).is_ok() {});
    let query_panel = |title, time| prometheus.query_series(&list_dashboard_queries(title)[0], time);
    let check_part = |part, time| check_main_series(&query_panel("Mean latency of the selected", time)?, part, 0.095);
    let check_throttled_share = |time| check_main_series(&query_panel("Share of time throttled", time)?, "limit", 0.4);

    cluster.run_tervol(&["volume", "limits", VOLUME, "--max-iops", "5"])?;
    // A mean over requests can pass while the limit covers little of the rate interval, and a share of time cannot.
    let limit_time =
        wait_for_past_time(|time| check_part("queueing", time).and_then(|()| check_throttled_share(time)))?;
    cluster.run_tervol(&["volume", "limits", VOLUME, "--max-iops", "unlimited"])?;
    cluster.throttle_node("gateway-1", 200 << 10)?;
    let link_time = wait_for_past_time(|time| check_part("network", time))?;
    cluster.unthrottle_node("gateway-1")?;
    let primary = cluster.find_server(VOLUME, Role::Primary)?;
    let backups = Vec::from_iter(cluster.list_node_names("server")?.into_iter().filter(|server| *server != primary));
    backups.iter().for_each(|server| cluster.get_disk(server).slow_transfers(100 << 20, Duration::from_millis(100)));
    let check_slow_disks = |time| {
        let disks = query_panel("Slowest disks", time)?;
        let is_slow = |series: &&Series| series.parse_value().is_ok_and(|seconds| seconds > 0.05);
        let slow_servers = Vec::from_iter(disks.iter().filter(is_slow).map(|series| &series.labels["instance"]));
        ensure!(backups.iter().all(|server| slow_servers.contains(&server)), "disks={disks:?}");
        Ok(())
    };
    let disk_time = wait_for_past_time(|time| check_part("disk", time).and_then(|()| check_slow_disks(time)))?;
    backups.iter().for_each(|server| cluster.get_disk(server).clear_faults());

    for (part, time) in [("queueing", limit_time), ("network", link_time), ("disk", disk_time)] {
        check_part(part, time)?;
        println!("part={part} series={:?}", query_panel("Mean latency of the selected", time)?);
    }
    check_throttled_share(limit_time)?;
    check_slow_disks(disk_time)?;

    for query in list_dashboard_queries("") {
        // The load has no reads.
        let may_be_empty = query.contains("read_latency_seconds_bucket");
        wait_until(STEP_TIMEOUT, || {
            let series = prometheus.query_series(&query, get_unix_seconds())?;
            ensure!(may_be_empty || !series.is_empty(), "query={query:?} has no result");
            Ok(())
        })?;
    }
    drop(prometheus);
    cluster.close()?;
    writer.join().expect("the writer does not panic");
    Ok(())
}

#[test]
fn export_the_text_of_labels_and_the_space_of_tenants() -> Result<()> {
    let cluster = start_cluster(FaultOptions::default())?;
    let prometheus = Prometheus::start(&cluster)?;
    cluster.run_tervol(&["tenant", "set", "shop"])?;
    cluster.create_volume("shop.old", 2 << 20)?;
    cluster.run_tervol(&["volume", "delete", "shop.old"])?;
    cluster.create_volume("shopping", 4 << 20)?;
    let volume = cluster.create_volume(VOLUME, 8 << 20)?;
    let _client = volume.connect()?;
    volume.fill()?;
    let value = r#"a",volume="other"} 1 \n \ <é> {{ $x }}"#;
    cluster.run_tervol(&["volume", "label", VOLUME, &format!("example.com/volume={value}")])?;
    wait_until(STEP_TIMEOUT, || {
        let series = prometheus.query_series("tervol_volume_label_info", get_unix_seconds())?;
        let labels = series.iter().map(|series| ["volume", "key", "value"].map(|name| series.labels[name].as_str()));
        ensure!(labels.eq([[VOLUME, "example.com/volume", value]]), "series={series:?}");
        prometheus.check_value(r#"count({__name__=~"tervol_volume_.*"})"#, 45 + 1)?;
        prometheus.check_value(r#"tervol_controller_tenant_provisioned_bytes{tenant="shop"}"#, 10 << 20)?;
        prometheus.check_value(r#"tervol_controller_tenant_volumes{tenant="shop"}"#, 2)?;
        let used_bytes = cluster.get_volume_status(VOLUME)?.used_bytes.filter(|bytes| *bytes >= 8 << 20);
        prometheus.check_value("tervol_controller_tenant_used_bytes", used_bytes.context("the data is not reported")?)
    })?;
    let path = cluster.get_scratch_directory().join("metrics.txt");
    std::fs::write(&path, cluster.fetch_metrics("gateway-1")?)?;
    let mut command = std::process::Command::new("promtool");
    let output = command.args(["check", "metrics"]).stdin(std::fs::File::open(path)?).output()?;
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));

    cluster.run_tervol(&["volume", "label", VOLUME, "--remove", "example.com/volume"])?;
    cluster.run_tervol(&["tenant", "remove", "shop"])?;
    let query = r#"absent({__name__=~"tervol_volume_label_info|tervol_controller_tenant_.*"})"#;
    wait_until(STEP_TIMEOUT, || prometheus.check_value(query, 1))?;
    drop(prometheus);
    cluster.close()
}
