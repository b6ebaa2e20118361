//! Metrics, alert rules, the dashboard, logs and the JSON contract of the command line.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use serde_json::Value;
use tervol_harness::cluster::STEP_TIMEOUT;
use tervol_harness::process::run_command;
use tervol_harness::{ClusterOptions, LocalCluster, Role, wait_until};

const GUEST_REQUEST_COUNT: u64 = 25;

fn resolve_path(relative_path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(relative_path)
}

fn read_file(relative_path: &str) -> Result<String> {
    Ok(fs::read_to_string(resolve_path(relative_path))?)
}

fn list_words<'a>(text: &'a str, prefix: &str) -> BTreeSet<&'a str> {
    let words = text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    words.filter(|word| word.starts_with(prefix) && word.len() > prefix.len()).collect()
}

#[test]
fn test_and_document_every_alert() -> Result<()> {
    run_command(Command::new("promtool").args(["check", "rules"]).arg(resolve_path("monitoring/alerts.yml")))?;
    run_command(Command::new("promtool").args(["test", "rules"]).arg(resolve_path("monitoring/alerts-test.yml")))?;
    let (rules, runbook) = (read_file("monitoring/alerts.yml")?, read_file("docs/runbook.md")?);
    let alerts = list_words(&rules, "Tervol");
    assert_eq!(alerts, runbook.lines().filter_map(|line| line.strip_prefix("## ")).collect());
    assert_eq!(alerts, list_words(&read_file("monitoring/alerts-test.yml")?, "Tervol"));
    Ok(())
}

#[test]
fn parse_every_dashboard_query() -> Result<()> {
    let dashboard: Value = serde_json::from_str(&read_file("monitoring/dashboard.json")?)?;
    let targets = dashboard["panels"].as_array().unwrap().iter().flat_map(|panel| panel["targets"].as_array().unwrap());
    let rules = targets.enumerate().map(|(index, target)| {
        let expression = target["expr"].as_str().unwrap().replace("$__rate_interval", "1m");
        serde_json::json!({"record": format!("query_{index}"), "expr": expression})
    });
    let file = tempfile::NamedTempFile::new()?;
    serde_json::to_writer(
        &file,
        &serde_json::json!({"groups": [{"name": "dashboard", "rules": Vec::from_iter(rules)}]}),
    )?;
    run_command(Command::new("promtool").args(["check", "rules"]).arg(file.path())).map(drop)
}

#[test]
fn export_every_named_metric_and_count_each_request() -> Result<()> {
    let cluster = LocalCluster::start(ClusterOptions { server_count: 3, ..ClusterOptions::default() })?;
    let mut client = cluster.create_volume("db", 1 << 20)?.connect()?;
    for index in 0..GUEST_REQUEST_COUNT {
        client.write_at(index * 4096, &[1; 4096])?;
    }
    client.read_at(0, 4096)?;
    assert_eq!(cluster.get_counter("gateway-1", "write_latency_seconds_count")?, GUEST_REQUEST_COUNT);
    assert_eq!(cluster.get_counter("gateway-1", "read_latency_seconds_count")?, 1);
    // A failover would resend requests, and at least two replicas log each write.
    assert!(cluster.sum_counter("write_latency_seconds_count")? >= GUEST_REQUEST_COUNT);
    assert!(cluster.sum_counter("wal_latency_seconds_count")? >= 2 * GUEST_REQUEST_COUNT);

    let sources = ["monitoring/alerts.yml", "monitoring/dashboard.json", "docs/runbook.md"].map(read_file);
    let sources = sources.into_iter().collect::<Result<String>>()?;
    let path = cluster.get_scratch_directory().join("metrics.txt");
    // Only a leader exports the cluster's gauges.
    let metrics = wait_until(STEP_TIMEOUT, || {
        let nodes = cluster.list_nodes()?;
        let metrics = nodes.iter().map(|node| cluster.fetch_metrics(&node.name)).collect::<Result<Vec<_>>>()?;
        // The tests of `tervol backup list` check its metric.
        let text = metrics.concat() + "tervol_backup_timestamp_seconds";
        let missing_names = &list_words(&sources, "tervol_") - &list_words(&text, "tervol_");
        ensure!(missing_names.is_empty(), "no node exports {missing_names:?}");
        Ok(metrics)
    })?;
    for text in metrics {
        assert!(!text.contains("\"db\"") && !text.contains("server-1"), "a label grows with the cluster: {text}");
        fs::write(&path, text)?;
        let output = Command::new("promtool").args(["check", "metrics"]).stdin(File::open(&path)?).output()?;
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }
    cluster.close();
    Ok(())
}

#[test]
fn export_no_lower_event_count_after_restart() -> Result<()> {
    let cluster = LocalCluster::start(ClusterOptions { server_count: 3, ..ClusterOptions::default() })?;
    cluster.create_volume("db", 1 << 20)?;
    let count_events = || -> Result<Option<f64>> {
        let text = cluster.fetch_metrics("controller-1")?;
        let lines = text.lines().filter(|line| line.starts_with("tervol_controller_events_total"));
        Ok(lines.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok()).reduce(|sum, count| sum + count))
    };
    let wait_for_events = |min_count: f64| {
        wait_until(STEP_TIMEOUT, || {
            let count = count_events()?.unwrap_or_default();
            ensure!(count >= min_count, "count={count} min_count={min_count}");
            Ok(count)
        })
    };
    let previous_count = wait_for_events(1.0)?;
    cluster.kill_all_nodes()?;
    // Without a quorum, this controller cannot apply its log.
    cluster.start_node("controller-1")?;
    let count = wait_until(STEP_TIMEOUT, count_events)?;
    ensure!(count.is_none_or(|count| count >= previous_count), "count={count:?} previous_count={previous_count}");
    cluster.start_all_nodes()?;
    wait_for_events(previous_count)?;
    cluster.close();
    Ok(())
}

#[test]
fn record_a_failover_and_its_proof_as_json() -> Result<()> {
    let environment = vec![("TERVOL_LOG_FORMAT".into(), "json".into())];
    let cluster = LocalCluster::start(ClusterOptions { environment, ..ClusterOptions::default() })?;
    let read_json = |arguments: &str| -> Result<Value> {
        Ok(serde_json::from_str(&cluster.run_tervol(&Vec::from_iter(arguments.split(' ').chain(["--json"])))?)?)
    };
    cluster.create_volume("db", 8 << 20)?.fill()?;
    cluster.run_tervol(&["rebuild", "limits", "--max-rate", "64KiB"])?;
    let (failed_node, spare) = (cluster.find_server("db", Role::Primary)?, cluster.list_spare_servers("db")?.remove(0));
    cluster.kill_node(&failed_node)?;
    // Scripts depend on these names, which the harness otherwise shares with the product.
    wait_until(STEP_TIMEOUT, || {
        let volume = read_json("volume show db")?;
        let numbers =
            "/size_bytes /epoch /rebuilds/0/base_lsn /rebuilds/0/transferred_bytes /rebuilds/0/retained_log_bytes";
        let strings = "/name /primary /replicas/0/server /rebuilds/0/server /rebuilds/0/session_id";
        ensure!(numbers.split(' ').all(|path| volume.pointer(path).is_some_and(Value::is_u64)), "{volume}");
        ensure!(strings.split(' ').all(|path| volume.pointer(path).is_some_and(Value::is_string)), "{volume}");
        let states = volume["replicas"].as_array().unwrap().iter().filter_map(|replica| replica["state"].as_str());
        ensure!(BTreeSet::from_iter(states) == ["in_sync", "offline", "rebuilding"].into(), "{volume}");
        ensure!(volume["health"] == "degraded", "{volume}");
        Ok(())
    })?;
    cluster.run_tervol(&["rebuild", "limits", "--max-rate", "unlimited"])?;
    cluster.wait_until_replaced("db", &failed_node, STEP_TIMEOUT)?;

    let events = read_json(&format!("events --server {failed_node} --kind election_started,eviction --since 1h"))?;
    let kinds = BTreeSet::from_iter(events.as_array().unwrap().iter().filter_map(|event| event["kind"].as_str()));
    assert_eq!(kinds, ["election_started", "eviction"].into());
    let proof = read_json(&format!("events --server {spare} --kind promotion --limit 1"))?[0]["proof"].take();
    assert!(proof["session_id"].is_string() && proof["base_lsn"].as_u64() < proof["target_lsn"].as_u64(), "{proof}");
    assert!(
        read_json("volume show db")?["replicas"].as_array().unwrap().iter().any(|replica| replica["proof"] == proof)
    );
    assert_eq!(read_json("volume uri db")?["uri"], cluster.run_tervol(&["volume", "uri", "db"])?.trim());

    wait_until(STEP_TIMEOUT, || {
        let mut entries = Vec::<Value>::new();
        for node in cluster.list_nodes()?.iter().filter(|node| node.name != failed_node) {
            let log = fs::read_to_string(cluster.get_cluster_directory().join(format!("logs/{}.log", node.name)))?;
            entries.extend(log.lines().map(serde_json::from_str).collect::<Result<Vec<_>, _>>()?);
        }
        entries.retain(|entry| entry["kind"] == "promotion" && entry["volume"] == "db" && entry["level"] == "INFO");
        let digest = proof["digest"].as_str().unwrap();
        ensure!(entries.iter().any(|entry| entry["message"].to_string().contains(digest)), "entries={entries:?}");
        Ok(())
    })?;
    cluster.close();
    Ok(())
}
