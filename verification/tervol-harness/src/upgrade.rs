//! Follows the documented upgrade procedures under checked load, and measures the longest wait of a request in each step.

use std::fs;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use tervol_api::{ClusterStatus, UpgradeStatus};
use tokio::task::JoinSet;

use crate::cluster::{STEP_TIMEOUT, check_exit};
use crate::process::{map_in_parallel, run_command};
use crate::report::Sample;
use crate::{CheckedVolume, ClusterOptions, Load, LoadOptions, LocalCluster, wait_until};

const VOLUME_COUNT: usize = 4;
const VOLUME_BYTES: u64 = 16 << 20;
/// The first half of the nodes, then the others. Each half has a node of every role, except for the only gateway.
const NODE_GROUPS: [&[&str]; 2] =
    [&["controller-1", "controller-2", "server-1", "server-2", "gateway-1"], &["controller-3", "server-3", "server-4"]];

#[derive(clap::Args)]
pub struct UpgradeArguments {
    pub old_binary: PathBuf,
    pub new_binary: PathBuf,
    /// Make the old binary act as a release that supports only this cluster version
    #[arg(long)]
    pub old_version: Option<u32>,
    /// Restart all nodes together, for an old binary that has no rolling upgrade
    #[arg(long)]
    pub joint_restart: bool,
}

/// While it has a version, each node that starts or reloads acts as a release that supports only that one.
pub struct VersionOverride(tempfile::TempDir);

impl VersionOverride {
    pub fn create(version: Option<u32>) -> Result<Self> {
        let version_override = Self(tempfile::tempdir()?);
        version_override.set_version(version).map(|()| version_override)
    }

    pub fn build_environment(&self) -> Vec<(String, String)> {
        vec![("TERVOL_TEST_VERSION_FILE".into(), self.0.path().join("version").display().to_string())]
    }

    pub fn set_version(&self, version: Option<u32>) -> Result<()> {
        let path = self.0.path().join("version");
        _ = fs::remove_file(&path);
        Ok(version.map_or(Ok(()), |version| fs::write(path, version.to_string()))?)
    }
}

struct Upgrade<'a> {
    arguments: &'a UpgradeArguments,
    cluster: &'a LocalCluster,
    volumes: &'a [CheckedVolume],
    version_override: VersionOverride,
    load: Load,
    /// The name of each step, and its interval on the load's clock.
    steps: Vec<(String, Range<Duration>)>,
}

impl Upgrade<'_> {
    fn measure_step(&mut self, name: String, run_step: impl FnOnce(&Self) -> Result<()>) -> Result<()> {
        let start_time = self.load.get_start_time().elapsed();
        run_step(self).with_context(|| format!("step={name} failed"))?;
        self.load.wait_for_progress(50, STEP_TIMEOUT)?;
        self.steps.push((name, start_time..self.load.get_start_time().elapsed()));
        Ok(())
    }

    fn install_release(&self, is_new: bool) -> Result<()> {
        let UpgradeArguments { old_binary, new_binary, old_version, .. } = self.arguments;
        self.version_override.set_version(old_version.filter(|_| !is_new))?;
        self.cluster.install_binary(if is_new { new_binary } else { old_binary })
    }

    fn restart_nodes(&mut self, phase: &str, names: &[&str]) -> Result<()> {
        names
            .iter()
            .try_for_each(|name| self.measure_step(format!("{phase}_{name}"), |upgrade| upgrade.restart_node(name)))
    }

    fn restart_node(&self, name: &str) -> Result<()> {
        let cluster = self.cluster;
        let restart_process = || {
            let pid = cluster.signal_node(name, Signal::TERM)?;
            wait_until(STEP_TIMEOUT, || check_exit(pid))?;
            cluster.start_node(name)
        };
        match cluster.get_node(name)?.role.as_str() {
            "controller" => restart_process()?,
            "server" => {
                cluster.run_tervol(&["server", "maintenance", name])?;
                restart_process()?;
                cluster.run_tervol(&["server", "activate", name])?;
            }
            _ => reload_gateway(cluster, name)?,
        }
        wait_until(STEP_TIMEOUT, || {
            let status: ClusterStatus = serde_json::from_str(&cluster.run_tervol(&["status", "--json"])?)?;
            let are_controllers_ready =
                status.controllers.iter().all(|member| member.is_reachable && member.is_caught_up);
            ensure!(are_controllers_ready && status.degraded_volumes.is_empty(), "status={status:?}");
            Ok(())
        })
    }

    fn get_status(&self) -> Result<UpgradeStatus> {
        Ok(serde_json::from_str(&self.cluster.run_tervol(&["upgrade", "status", "--json"])?)?)
    }

    /// Sends the records and digests that guest requests do not.
    fn clone_and_verify_volumes(&self) -> Result<()> {
        self.volumes.iter().try_for_each(|CheckedVolume { name, .. }| {
            let clone_name = format!("{name}-clone");
            self.cluster.run_tervol(&["snapshot", "create", name, "mixed"])?;
            self.cluster.run_tervol(&["volume", "clone", name, "mixed", &clone_name])?;
            self.cluster.wait_until_healthy(&clone_name, STEP_TIMEOUT)?;
            self.cluster.run_tervol(&["volume", "verify", name]).map(drop)
        })
    }

    /// Makes `server` a primary first, so that its loss also needs an election.
    fn replace_server(&self, server: &str) -> Result<()> {
        let volumes = self.volumes.iter().map(|volume| self.cluster.wait_until_healthy(&volume.name, STEP_TIMEOUT));
        let volumes = volumes.collect::<Result<Vec<_>>>()?;
        let volume = volumes.iter().find(|volume| volume.list_in_sync_servers().iter().any(|name| *name == server));
        let volume = volume.with_context(|| format!("server={server} has no replica"))?;
        self.cluster.run_tervol(&["volume", "set-primary", &volume.name, server])?;
        self.cluster.kill_node(server)?;
        for volume in self.cluster.list_volume_statuses()? {
            self.cluster.wait_until_replaced(&volume.name, server, STEP_TIMEOUT)?;
        }
        self.install_release(NODE_GROUPS[0].contains(&server))?;
        self.cluster.start_node(server)
    }

    fn upgrade_node_by_node(&mut self) -> Result<()> {
        self.install_release(true)?;
        self.restart_nodes("upgrade_half", NODE_GROUPS[0])?;
        let UpgradeStatus { cluster_version, target_version, .. } = self.get_status()?;
        println!("old_cluster_version: {cluster_version}\nnew_cluster_version: {target_version}");
        ensure!(
            self.arguments.old_version.is_none_or(|version| version == cluster_version),
            "the version rose too early"
        );
        if target_version > cluster_version {
            self.cluster
                .check_refusal(&["upgrade", "finalize"], "is not supported by controller-3, server-3, server-4")?;
        }
        self.measure_step("snapshots".into(), Self::clone_and_verify_volumes)?;
        // The first replacement copies to the old release, and the second one to the new release.
        for server in ["server-1", "server-3"] {
            self.measure_step(format!("unplanned_kill_{server}"), |upgrade| upgrade.replace_server(server))?;
        }
        // One binary has one encoding.
        if self.arguments.old_binary != self.arguments.new_binary {
            self.measure_step("raft_snapshot".into(), |upgrade| {
                // On another thread, because the cluster's end kills each process whose main thread is in its namespace.
                map_in_parallel(&[upgrade.cluster], |cluster| force_raft_snapshots(cluster)).map(drop)
            })?;
        }
        self.install_release(false)?;
        self.restart_nodes("roll_back", NODE_GROUPS[0])?;
        self.install_release(true)?;
        self.restart_nodes("upgrade_all", &NODE_GROUPS.concat())?;
        self.measure_step("finalize".into(), |upgrade| upgrade.cluster.run_tervol(&["upgrade", "finalize"]).map(drop))?;
        let status = self.get_status()?;
        ensure!(status.cluster_version == target_version, "status={status:?}");
        Ok(())
    }

    fn upgrade_all_nodes_at_once(&mut self) -> Result<()> {
        self.install_release(true)?;
        self.measure_step("joint_restart".into(), |upgrade| {
            upgrade.cluster.stop_all_nodes()?;
            let converter = upgrade.arguments.new_binary.with_file_name("tervol-migrate");
            for node in upgrade.cluster.list_nodes()? {
                run_command(std::process::Command::new(&converter).arg("--directory").arg(node.data_directory))?;
            }
            upgrade.cluster.start_all_nodes()?;
            wait_until(STEP_TIMEOUT, || upgrade.cluster.run_tervol(&["recovery", "admit", "gateway-1"])).map(drop)
        })?;
        self.measure_step("finalize".into(), |upgrade| {
            wait_until(STEP_TIMEOUT, || upgrade.cluster.run_tervol(&["upgrade", "finalize"])).map(drop)
        })
    }
}

/// Commits changes until each controller has stored its whole state, which the old release must then read.
fn force_raft_snapshots(cluster: &LocalCluster) -> Result<()> {
    let controllers = Vec::from_iter(cluster.list_nodes()?.into_iter().filter(|node| node.role == "controller"));
    let client = cluster.create_api_client()?;
    let add_grant = |index: usize| {
        let client = client.clone();
        async move { client.add_grant(&format!("unused-{index}"), "unused*").await }
    };
    tokio::runtime::LocalRuntime::new()?.block_on(async {
        let mut indexes = 0..20_000;
        while !controllers.iter().all(|node| node.data_directory.join("controller.snapshot").exists()) {
            ensure!(!indexes.is_empty(), "change_count={} has caused no snapshot", indexes.end);
            let results = JoinSet::from_iter(indexes.by_ref().take(32).map(add_grant)).join_all().await;
            results.into_iter().try_for_each(|result| result.map(drop))?;
        }
        Ok(())
    })
}

fn reload_gateway(cluster: &LocalCluster, name: &str) -> Result<()> {
    let log_path = cluster.get_cluster_directory().join(format!("logs/{name}.log"));
    let log_length = fs::read_to_string(&log_path)?.len();
    cluster.signal_node(name, Signal::HUP)?;
    wait_until(STEP_TIMEOUT, || {
        let log = fs::read_to_string(&log_path)?.split_off(log_length);
        ensure!(log.contains("graceful restart completed"), "log={log:?}");
        Ok(())
    })
}

/// Fails on a wrong block, on differing replicas, and in a rolling upgrade on any failed request or closed connection.
pub fn run_upgrade(arguments: &UpgradeArguments) -> Result<()> {
    let version_override = VersionOverride::create(arguments.old_version)?;
    let options = ClusterOptions {
        environment: version_override.build_environment(),
        extra_arguments: ["--wal-size", "32MiB"].map(String::from).into(),
        ..ClusterOptions::default()
    };
    let cluster = LocalCluster::start_binary(&arguments.old_binary, options)?;
    let volumes = (0..VOLUME_COUNT).map(|index| cluster.create_volume(&format!("volume-{index}"), VOLUME_BYTES));
    let volumes = volumes.collect::<Result<Vec<_>>>()?;
    volumes.iter().try_for_each(CheckedVolume::fill)?;
    let load = Load::start(&volumes, LoadOptions { volume_skew: 1.0, ..LoadOptions::create_mixed() })?;
    let mut upgrade =
        Upgrade { arguments, cluster: &cluster, volumes: &volumes, version_override, load, steps: Vec::new() };
    upgrade.measure_step("baseline".into(), |upgrade| upgrade.load.wait_for_progress(200, STEP_TIMEOUT))?;
    if arguments.joint_restart { upgrade.upgrade_all_nodes_at_once() } else { upgrade.upgrade_node_by_node() }?;

    let report = upgrade.load.stop();
    for (name, interval) in upgrade.steps {
        let samples = report.iter_samples().filter(|sample| interval.contains(&sample.intended_time));
        let longest_wait = samples.map(Sample::get_latency).max().unwrap_or_default();
        println!("{}_longest_wait_ms: {}", name.replace('-', "_"), longest_wait.as_millis());
    }
    println!("request_count: {}\nfailed_request_count: {}", report.iter_samples().count(), report.count_errors());
    if arguments.joint_restart { report.check_no_wrong_blocks() } else { report.check_no_errors() }?;
    cluster.verify_volumes(&volumes)?;
    cluster.close();
    Ok(())
}
