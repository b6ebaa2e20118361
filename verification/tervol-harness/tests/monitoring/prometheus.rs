//! A real Prometheus in the network namespace of a cluster, which scrapes all its nodes.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::{Value, json};
use tervol_harness::LocalCluster;
use tervol_harness::process::{ChildGuard, run_command};

const ADDRESS: &str = "127.0.0.1:9090";

pub struct Prometheus<'a> {
    cluster: &'a LocalCluster,
    _process: ChildGuard,
}

#[derive(Debug, Deserialize)]
pub struct Series {
    #[serde(rename = "metric")]
    pub labels: BTreeMap<String, String>,
    /// The time and the value.
    value: (f64, String),
}

impl Series {
    pub fn parse_value(&self) -> Result<f64> {
        Ok(self.value.1.parse()?)
    }
}

pub fn get_unix_seconds() -> f64 {
    UNIX_EPOCH.elapsed().expect("the clock is after 1970").as_secs_f64()
}

impl<'a> Prometheus<'a> {
    pub fn start(cluster: &'a LocalCluster) -> Result<Self> {
        let nodes = cluster.list_nodes()?;
        let configs = nodes.iter().map(|node| {
            let target = node.metrics_url.trim_start_matches("http://").trim_end_matches("/metrics");
            json!({"targets": [target], "labels": {"instance": node.name}})
        });
        let config = json!({
            "global": {"scrape_interval": "1s"},
            "scrape_configs": [{"job_name": "tervol", "static_configs": Vec::from_iter(configs)}],
        });
        let directory = cluster.get_scratch_directory();
        fs::write(directory.join("prometheus.yml"), config.to_string())?;
        let mut command = cluster.get_network().create_command("prometheus");
        command
            .current_dir(directory)
            .args(["--config.file=prometheus.yml", "--storage.tsdb.path=prometheus", "--web.listen-address", ADDRESS])
            .stderr(File::create(directory.join("prometheus.log"))?);
        Ok(Self { cluster, _process: ChildGuard::spawn(&mut command)? })
    }

    pub fn query_series(&self, query: &str, unix_seconds: f64) -> Result<Vec<Series>> {
        let mut command = self.cluster.get_network().create_command("curl");
        command.args(["--silent", "--show-error", "--noproxy", "*", "--max-time", "10"]);
        for parameter in [format!("query={query}"), format!("time={unix_seconds}")] {
            command.arg("--data-urlencode").arg(parameter);
        }
        let text = run_command(command.arg(format!("http://{ADDRESS}/api/v1/query")))?;
        let mut response: Value = serde_json::from_str(&text).with_context(|| format!("response={text:?}"))?;
        ensure!(response["status"] == "success", "query={query:?} response={response}");
        Ok(serde_json::from_value(response["data"]["result"].take())?)
    }

    /// Fails unless the present result is one series with `expected_value`.
    pub fn check_value(&self, query: &str, expected_value: u64) -> Result<()> {
        let series = self.query_series(query, get_unix_seconds())?;
        ensure!(
            series.len() == 1 && series[0].parse_value()? == expected_value as f64,
            "query={query:?} expected_value={expected_value} series={series:?}"
        );
        Ok(())
    }
}
