//! A temporary cluster of real processes in its own network namespace, and the faults that can be injected.

pub(crate) mod nbd_export;
mod replica_export;
mod resumption;

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use tervol_api::client::ApiClient;
use tervol_transport::Credentials;

use crate::network::Network;
use crate::process::{locate_binary, run_command, wait_until};
use crate::status::{Health, NodeStatus, Role, VolumeStatus, parse_volume_status};
use crate::volume::CheckedVolume;

/// Timeout of steps that take milliseconds on an idle machine.
pub const STEP_TIMEOUT: Duration = Duration::from_secs(60);
const PRINTED_LOG_LINE_COUNT: usize = 40;

#[derive(Clone, Debug)]
pub struct ClusterOptions {
    pub server_count: usize,
    pub replacement_delay: Duration,
    /// `Some(0)` evicts every silent backup, as below cluster version 8.
    pub max_backlog_bytes: Option<u64>,
    /// The MTU of the loopback device, whose default is 64 KiB.
    pub mtu: Option<u32>,
    /// Further arguments of the first `tervol cluster up`.
    pub extra_arguments: Vec<String>,
    /// Environment variables of every `tervol` process.
    pub environment: Vec<(String, String)>,
}

impl Default for ClusterOptions {
    fn default() -> Self {
        Self {
            server_count: 4,
            replacement_delay: Duration::from_secs(2),
            max_backlog_bytes: None,
            mtu: None,
            extra_arguments: Vec::new(),
            environment: Vec::new(),
        }
    }
}

/// Dropping it kills its processes and deletes its data, which is under `$TMPDIR` or else `/var/tmp`.
/// Unless `close` was called, it first prints the end of each node's log.
/// If `TERVOL_LOG_DIRECTORY` is set, the whole logs are copied there.
pub struct LocalCluster {
    options: ClusterOptions,
    root_directory: PathBuf,
    network: Arc<Network>,
    is_closed: bool,
}

impl LocalCluster {
    pub fn start(options: ClusterOptions) -> Result<Self> {
        Self::start_binary(&locate_binary()?, options)
    }

    pub fn start_binary(binary: &Path, options: ClusterOptions) -> Result<Self> {
        crate::panic_message::record_panics();
        // /tmp is often a tmpfs, where flushes cost nothing.
        let parent_directory = env::var_os("TMPDIR").unwrap_or("/var/tmp".into());
        let temporary_directory = tempfile::Builder::new().prefix("tervol-").tempdir_in(parent_directory)?;
        let network = Arc::new(Network::create(temporary_directory.path())?);
        let cluster = Self { options, root_directory: temporary_directory.keep(), network, is_closed: false };
        if let Some(mtu) = cluster.options.mtu {
            run_command(cluster.network.create_command("ip").args(["link", "set", "lo", "mtu", &mtu.to_string()]))?;
        }
        cluster.start_first_nodes(binary)
    }

    /// Starts another cluster with the same options, in the same namespace. It ends together with this one.
    pub fn start_second_cluster(&self) -> Result<Self> {
        let root_directory = self.root_directory.join("second");
        fs::create_dir(&root_directory)?;
        let cluster =
            Self { options: self.options.clone(), root_directory, network: self.network.clone(), is_closed: false };
        cluster.start_first_nodes(&self.root_directory.join("tervol"))
    }

    fn start_first_nodes(self, binary: &Path) -> Result<Self> {
        self.install_binary(binary)?;
        let mut command = self.create_cluster_command("up");
        command.args(["--servers", &self.options.server_count.to_string()]);
        command.args(["--replacement-delay", &format!("{}ms", self.options.replacement_delay.as_millis())]);
        command.args(self.options.max_backlog_bytes.map(|byte_count| format!("--max-backlog-size={byte_count}")));
        run_command(command.args(&self.options.extra_arguments))?;
        Ok(self)
    }

    /// Replaces the cluster's private copy, as a package does. Running nodes keep their program.
    pub fn install_binary(&self, binary: &Path) -> Result<()> {
        run_command(Command::new("cp").arg("--remove-destination").arg(binary).arg(self.root_directory.join("tervol")))
            .map(drop)
    }

    /// Removes the cluster without printing its logs. Call it after the last check has passed.
    pub fn close(mut self) {
        self.is_closed = true;
    }

    /// A directory for images and other files, deleted with the cluster.
    pub fn get_scratch_directory(&self) -> &Path {
        &self.root_directory
    }

    /// The `--directory` of `tervol cluster up`.
    pub fn get_cluster_directory(&self) -> PathBuf {
        self.root_directory.join("cluster")
    }

    /// Moves the calling thread into the cluster's network namespace.
    pub fn create_api_client(&self) -> Result<ApiClient> {
        let controllers = self.list_nodes()?.into_iter().filter(|node| node.role == "controller");
        let credentials = Credentials::load(&self.get_cluster_directory().join("credentials/admin.pem"))?;
        self.network.enter_namespace()?;
        Ok(ApiClient::new(&credentials, controllers.map(|node| format!("{}:7101", node.ip)).collect())?)
    }

    /// Returns the path of a client configuration without sockets, as another site has it.
    pub fn write_remote_config(&self) -> Result<PathBuf> {
        let directory = self.get_cluster_directory();
        let mut config: toml::Table = fs::read_to_string(directory.join("client.toml"))?.parse()?;
        config.remove("gateways");
        fs::write(directory.join("remote.toml"), config.to_string())?;
        Ok(directory.join("remote.toml"))
    }

    pub fn get_network(&self) -> &Network {
        &self.network
    }

    /// Returns a `tervol` command that runs in the cluster's namespace with its client configuration.
    pub fn create_tervol_command(&self) -> Command {
        let mut command = self.network.create_command(self.root_directory.join("tervol"));
        command.env("TERVOL_CONFIG", self.get_cluster_directory().join("client.toml"));
        command.envs(self.options.environment.iter().cloned());
        command
    }

    /// Runs `tervol` with `arguments` and returns its stdout.
    pub fn run_tervol(&self, arguments: &[&str]) -> Result<String> {
        run_command(self.create_tervol_command().args(arguments))
    }

    /// Fails unless `tervol` with `arguments` exits with an error whose message contains `expected`.
    pub fn check_refusal(&self, arguments: &[&str], expected: &str) -> Result<()> {
        let output = self.create_tervol_command().args(arguments).output()?;
        let is_refused = !output.status.success() && String::from_utf8_lossy(&output.stderr).contains(expected);
        ensure!(is_refused, "tervol {arguments:?} was expected to fail with {expected:?}: {output:?}");
        Ok(())
    }

    fn create_cluster_command(&self, subcommand: &str) -> Command {
        let mut command = self.create_tervol_command();
        command.args(["cluster", subcommand, "--directory"]).arg(self.get_cluster_directory());
        command
    }

    pub fn list_nodes(&self) -> Result<Vec<NodeStatus>> {
        #[derive(Deserialize)]
        struct ClusterFile {
            nodes: Vec<NodeStatus>,
        }
        let path = self.get_cluster_directory().join("cluster.json");
        let text = fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(serde_json::from_str::<ClusterFile>(&text).context("cannot parse cluster.json")?.nodes)
    }

    /// Returns the names of the nodes whose role is `controller`, `server` or `gateway`.
    pub fn list_node_names(&self, role: &str) -> Result<Vec<String>> {
        Ok(self.list_nodes()?.into_iter().filter(|node| node.role == role).map(|node| node.name).collect())
    }

    pub fn get_node(&self, name: &str) -> Result<NodeStatus> {
        self.list_nodes()?
            .into_iter()
            .find(|node| node.name == name)
            .with_context(|| format!("no node has name={name}"))
    }

    /// Returns the PID of a running node. A stale PID that another process has reused is never returned.
    pub fn find_running_pid(&self, name: &str) -> Result<Option<Pid>> {
        let binary = self.root_directory.join("tervol").canonicalize()?;
        let paths = [binary.with_file_name("tervol (deleted)"), binary];
        let is_node = |pid: &i32| fs::read_link(format!("/proc/{pid}/exe")).is_ok_and(|path| paths.contains(&path));
        Ok(self.get_node(name)?.pid.filter(is_node).and_then(Pid::from_raw))
    }

    /// Sends `signal` to a node, which must be running.
    pub fn signal_node(&self, name: &str, signal: Signal) -> Result<Pid> {
        let pid = self.find_running_pid(name)?.with_context(|| format!("node={name} is not running"))?;
        kill_process(pid, signal)?;
        Ok(pid)
    }

    /// Sends SIGKILL and waits until the process has released its files and sockets.
    pub fn kill_node(&self, name: &str) -> Result<()> {
        wait_for_exit(self.signal_node(name, Signal::KILL)?)
    }

    /// Sends SIGKILL to all running nodes at once.
    pub fn kill_all_nodes(&self) -> Result<()> {
        let mut pids = Vec::new();
        for node in self.list_nodes()? {
            pids.extend(self.find_running_pid(&node.name)?);
        }
        pids.iter().try_for_each(|pid| kill_process(*pid, Signal::KILL))?;
        pids.into_iter().try_for_each(wait_for_exit)
    }

    pub fn pause_node(&self, name: &str) -> Result<()> {
        self.signal_node(name, Signal::STOP).map(drop)
    }

    pub fn resume_node(&self, name: &str) -> Result<()> {
        self.signal_node(name, Signal::CONT).map(drop)
    }

    pub fn start_node(&self, name: &str) -> Result<()> {
        run_command(self.create_cluster_command("start-node").arg(name)).map(drop)
    }

    pub fn restart_node(&self, name: &str) -> Result<()> {
        self.kill_node(name)?;
        self.start_node(name)
    }

    /// Starts every node that is not running and waits until the cluster is ready.
    pub fn start_all_nodes(&self) -> Result<()> {
        run_command(&mut self.create_cluster_command("up")).map(drop)
    }

    pub fn stop_all_nodes(&self) -> Result<()> {
        run_command(&mut self.create_cluster_command("down")).map(drop)
    }

    /// Takes effect when the node next starts.
    pub fn set_config_value(&self, name: &str, key: &str, value: impl Into<toml::Value>) -> Result<()> {
        self.update_config(name, |config| config.insert(key.to_owned(), value.into()))
    }

    /// Takes effect when the node next starts.
    pub fn remove_config_value(&self, name: &str, key: &str) -> Result<()> {
        self.update_config(name, |config| config.remove(key))
    }

    fn update_config<T>(&self, name: &str, update: impl FnOnce(&mut toml::Table) -> T) -> Result<()> {
        let path = self.get_cluster_directory().join(format!("config/{name}.toml"));
        let mut config: toml::Table = fs::read_to_string(&path)?.parse()?;
        update(&mut config);
        Ok(fs::write(path, config.to_string())?)
    }

    /// Empties the data directory of a stopped node.
    pub fn wipe_node(&self, name: &str) -> Result<()> {
        let data_directory = self.get_stopped_data_directory(name)?;
        fs::remove_dir_all(&data_directory)?;
        Ok(fs::create_dir(&data_directory)?)
    }

    /// Copies the data directory of a stopped node, for `restore_node_data`.
    pub fn save_node_data(&self, name: &str) -> Result<()> {
        copy_directory(&self.get_stopped_data_directory(name)?, &self.root_directory.join(format!("saved-{name}")))
    }

    /// Rolls the data directory of a stopped node back to the last `save_node_data`.
    pub fn restore_node_data(&self, name: &str) -> Result<()> {
        copy_directory(&self.root_directory.join(format!("saved-{name}")), &self.get_stopped_data_directory(name)?)
    }

    fn get_stopped_data_directory(&self, name: &str) -> Result<PathBuf> {
        ensure!(self.find_running_pid(name)?.is_none(), "node={name} must be stopped first");
        Ok(self.get_node(name)?.data_directory)
    }

    /// Limits each direction of the node's link to `bytes_per_second`.
    pub fn throttle_node(&self, name: &str, bytes_per_second: u64) -> Result<()> {
        self.network.throttle_link(self.get_node(name)?.ip, bytes_per_second)
    }

    pub fn unthrottle_node(&self, name: &str) -> Result<()> {
        self.network.unthrottle_link(self.get_node(name)?.ip)
    }

    /// Drops the packets that the nodes `sources` send to the nodes `destinations`, until `heal_partitions`.
    pub fn partition_one_way(&self, sources: &[impl AsRef<str>], destinations: &[impl AsRef<str>]) -> Result<()> {
        self.network.drop_packets(&self.resolve_ips(sources)?, &self.resolve_ips(destinations)?, 0)
    }

    /// Like `partition_one_way` for packets of 1,500 bytes or more, as on a path with a wrong MTU.
    pub fn drop_large_packets(&self, sources: &[impl AsRef<str>], destinations: &[impl AsRef<str>]) -> Result<()> {
        self.network.drop_packets(&self.resolve_ips(sources)?, &self.resolve_ips(destinations)?, 1500)
    }

    pub fn partition_nodes(&self, left: &[impl AsRef<str>], right: &[impl AsRef<str>]) -> Result<()> {
        self.partition_one_way(left, right)?;
        self.partition_one_way(right, left)
    }

    /// Cuts a node off from all other nodes.
    pub fn isolate_node(&self, name: &str) -> Result<()> {
        let others: Vec<_> =
            self.list_nodes()?.into_iter().map(|node| node.name).filter(|other| other != name).collect();
        self.partition_nodes(&[name], &others)
    }

    pub fn heal_partitions(&self) -> Result<()> {
        self.network.heal_partitions()
    }

    fn resolve_ips(&self, names: &[impl AsRef<str>]) -> Result<Vec<Ipv4Addr>> {
        names.iter().map(|name| Ok(self.get_node(name.as_ref())?.ip)).collect()
    }

    /// Returns the node's metrics in the Prometheus text format.
    pub fn fetch_metrics(&self, name: &str) -> Result<String> {
        let arguments = ["--silent", "--show-error", "--fail", "--noproxy", "*", "--max-time", "10"];
        run_command(self.network.create_command("curl").args(arguments).arg(self.get_node(name)?.metrics_url))
    }

    /// Returns a metric of a running node. `counter` omits the `tervol_<role>_` prefix and a `_total` suffix.
    pub fn get_counter(&self, name: &str, counter: &str) -> Result<u64> {
        let metric = format!("tervol_{}_{counter}", self.get_node(name)?.role);
        let metrics = self.fetch_metrics(name)?;
        let mut samples = metrics.lines().filter_map(|line| line.split_once(' '));
        let sample = samples.find(|(key, _)| key.trim_end_matches("_total") == metric);
        Ok(sample.with_context(|| format!("node={name} has no metric={metric}"))?.1.parse()?)
    }

    /// Returns the sum of a counter over the running servers.
    pub fn sum_counter(&self, counter: &str) -> Result<u64> {
        let mut sum = 0;
        for name in self.list_node_names("server")? {
            if self.find_running_pid(&name)?.is_some() {
                sum += self.get_counter(&name, counter)?;
            }
        }
        Ok(sum)
    }

    pub fn create_volume(&self, name: &str, size_bytes: u64) -> Result<CheckedVolume> {
        self.run_tervol(&["volume", "create", name, "--size", &size_bytes.to_string()])?;
        Ok(CheckedVolume::new(name, self.run_tervol(&["volume", "uri", name])?.trim(), size_bytes))
    }

    pub fn get_volume_status(&self, name: &str) -> Result<VolumeStatus> {
        let text = self.run_tervol(&["volume", "show", name, "--json"])?;
        let status = serde_json::from_str(&text).and_then(parse_volume_status);
        status.with_context(|| format!("cannot parse the output of volume show: {text}"))
    }

    pub fn list_volume_statuses(&self) -> Result<Vec<VolumeStatus>> {
        let text = self.run_tervol(&["volume", "list", "--json"])?;
        let parse_statuses = |volumes: Vec<_>| volumes.into_iter().map(parse_volume_status).collect();
        let statuses = serde_json::from_str(&text).and_then(parse_statuses);
        statuses.with_context(|| format!("cannot parse the output of volume list: {text}"))
    }

    /// Returns the server of the volume's primary, or of one in-sync backup.
    pub fn find_server(&self, volume_name: &str, role: Role) -> Result<String> {
        let status = self.get_volume_status(volume_name)?;
        role.find_server(&status).with_context(|| format!("no replica has role={role:?} in {status:?}"))
    }

    /// Returns the servers that hold no replica of the volume.
    pub fn list_spare_servers(&self, volume_name: &str) -> Result<Vec<String>> {
        let replicas = self.get_volume_status(volume_name)?.replicas;
        let servers = self.list_node_names("server")?.into_iter();
        Ok(servers.filter(|server| replicas.iter().all(|replica| replica.server != *server)).collect())
    }

    /// Polls the volume until `condition` holds. The timeout error includes the last status.
    pub fn wait_for_status(
        &self,
        volume_name: &str,
        timeout: Duration,
        mut condition: impl FnMut(&VolumeStatus) -> bool,
    ) -> Result<VolumeStatus> {
        wait_until(timeout, || {
            let status = self.get_volume_status(volume_name)?;
            ensure!(condition(&status), "last status: {status:?}");
            Ok(status)
        })
    }

    /// Directly after a fault, the volume may still be reported as healthy: see `wait_until_replaced`.
    pub fn wait_until_healthy(&self, volume_name: &str, timeout: Duration) -> Result<VolumeStatus> {
        self.wait_for_status(volume_name, timeout, |status| status.health == Health::Healthy)
    }

    /// Waits until the volume has three in-sync replicas on servers other than `failed_server`.
    pub fn wait_until_replaced(
        &self,
        volume_name: &str,
        failed_server: &str,
        timeout: Duration,
    ) -> Result<VolumeStatus> {
        self.wait_for_status(volume_name, timeout, |status| status.is_healthy_without(failed_server))
    }

    fn report_logs(&self) -> Result<()> {
        let copy_directory = env::var_os("TERVOL_LOG_DIRECTORY")
            .map(|parent| Path::new(&parent).join(self.root_directory.file_name().expect("the directory has a name")));
        let paths = run_command(Command::new("find").arg(self.get_cluster_directory()).args(["-name", "*.log"]))?;
        let mut paths: Vec<_> = paths.lines().map(Path::new).collect();
        paths.sort();
        for path in paths {
            let name = path.strip_prefix(self.get_cluster_directory())?.to_string_lossy().replace('/', "-");
            if let Some(copy_directory) = &copy_directory {
                fs::create_dir_all(copy_directory)?;
                fs::copy(path, copy_directory.join(&name))?;
            }
            if !self.is_closed {
                let tail = run_command(Command::new("tail").arg(format!("-n{PRINTED_LOG_LINE_COUNT}")).arg(path))?;
                eprintln!("--- {name}\n{tail}");
            }
        }
        Ok(())
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        if let Err(error) = self.report_logs() {
            eprintln!("cannot read the node logs: {error:#}");
        }
        crate::panic_message::repeat_panic_message();
    }
}

fn wait_for_exit(pid: Pid) -> Result<()> {
    wait_until(STEP_TIMEOUT, || check_exit(pid))
}

pub(crate) fn check_exit(pid: Pid) -> Result<()> {
    // A zombie main thread can precede the exit of other threads, which still hold the files.
    let status = fs::read_to_string(format!("/proc/{}/status", pid.as_raw_nonzero())).unwrap_or_default();
    let has_exited = status.is_empty() || (status.contains("State:\tZ") && status.contains("Threads:\t1\n"));
    ensure!(has_exited, "pid={pid:?} is still running");
    Ok(())
}

fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    if destination.exists() {
        fs::remove_dir_all(destination)?;
    }
    run_command(Command::new("cp").arg("--archive").arg(source).arg(destination)).map(drop)
}
