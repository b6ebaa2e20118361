//! A cluster whose servers each have their own namespace, cores and disk, configured as on separate machines.

use std::fs::{self, File};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tervol_harness::bench::control_group::ControlGroup;
use tervol_harness::cluster::STEP_TIMEOUT;
use tervol_harness::process::{ChildGuard, map_in_parallel, run_command};
use tervol_harness::wait_until;
use tervol_matrix::VolumeLayout;

use crate::case::Case;
use crate::config::ConfigWriter;
use crate::cores::{CoreAssignment, Cores};
use crate::delay::start_delay;
use crate::disk::Disk;
use crate::meter::{Meter, NodeSample};
use crate::network::{BRIDGE_IP, Link, SERVER_SUBNET, create_bridge, run_script};

/// Holds configurations, credentials, logs and the gateway's socket.
const DIRECTORY: &str = "/run/rig";
/// A private copy, whose name the trace relies on.
const BINARY: &str = "/run/rig/tervol";
const CONTROLLER_NUMBERS: [u16; 3] = [1, 2, 3];
/// For the WAL, metadata and the store's reserve.
const DISK_OVERHEAD_BYTES: u64 = 1 << 30;
/// The default of the kernel and of Kubernetes.
const CPU_QUOTA_PERIOD: Duration = Duration::from_millis(100);

pub struct Node {
    pub name: String,
    pub cores: Cores,
    pub link: Link,
    /// `None` for the gateway.
    pub disk: Option<Disk>,
    process: ChildGuard,
    cpu_quota: Option<ControlGroup>,
}

impl Node {
    /// The process is not reaped, so its counters stay readable.
    pub fn kill_process(&self) -> Result<()> {
        Ok(rustix::process::kill_process(
            rustix::process::Pid::from_child(&self.process),
            rustix::process::Signal::KILL,
        )?)
    }

    pub fn read_sample(&self) -> Result<NodeSample> {
        let device = self.disk.as_ref().map(|disk| disk.device);
        let meter = Meter { pid: self.process.id(), cores: &self.cores, packet_cores: &self.link.cores, device };
        let sample = meter.read_sample(self.link.read_byte_counts()?)?;
        Ok(NodeSample { throttled_seconds: self.read_throttled_seconds()?, ..sample })
    }

    fn read_throttled_seconds(&self) -> Result<f64> {
        let Some(group) = &self.cpu_quota else { return Ok(0.0) };
        let text = group.read_file("cpu.stat")?;
        let period_count = text.lines().find_map(|line| line.strip_prefix("nr_throttled "));
        Ok(period_count.context("cpu.stat has no nr_throttled")?.parse::<f64>()? * CPU_QUOTA_PERIOD.as_secs_f64())
    }

    /// Limits reads, and separately writes, until the result is dropped.
    pub fn limit_disk(&self, bytes_per_second: f64) -> Result<ControlGroup> {
        let disk = self.disk.as_ref().with_context(|| format!("node={} has no disk", self.name))?;
        let group = ControlGroup::create_for_process(&format_group_name(disk), self.process.id(), "blkio")?;
        for limit_name in ["read_bps", "write_bps"] {
            group.limit_disk(&disk.mount_point, limit_name, bytes_per_second as u64)?;
        }
        Ok(group)
    }
}

pub struct Testbed {
    pub cores: CoreAssignment,
    pub servers: Vec<Node>,
    pub gateway: Node,
    _controllers: Vec<ChildGuard>,
}

impl Testbed {
    /// The process must have its own network, mount and PID namespaces.
    pub fn start(binary: &Path, case: &Case, replacement_delay: Duration) -> Result<Self> {
        let cores = CoreAssignment::new(Cores::from_affinity()?, case.server_count, case.server_core_count);
        let disk_bytes = compute_disk_bytes(case);
        check_available_memory((disk_bytes + (1 << 30)) * case.server_count as u64)?;
        run_script(&format!("mount -t tmpfs -o size=100%,huge=always,mode=755 tmpfs /run; mkdir {DIRECTORY}"))?;
        fs::copy(binary, BINARY).with_context(|| format!("cannot copy binary={}", binary.display()))?;
        create_bridge()?;
        let writer = ConfigWriter::create_authority(Path::new(BINARY), Path::new(DIRECTORY))?;
        let start_node = |role: &str, name: &str, cores: &Cores, link: Option<&Link>, settings: String| {
            writer.write_config(role, name, &settings)?;
            let log = File::create(format!("{DIRECTORY}/{name}.log"))?;
            cores.run_pinned(|| {
                link.map(Link::enter_namespace).transpose()?;
                let mut command = Command::new(BINARY);
                command.args([role, "--config", &format!("{DIRECTORY}/{name}.toml")]);
                ChildGuard::spawn(command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log))
            })
        };

        let format_address = |base_port: u16, number: u16| format!("{BRIDGE_IP}:{}", base_port + number);
        let node_addresses = CONTROLLER_NUMBERS.map(|number| format_address(7100, number));
        let api_addresses = CONTROLLER_NUMBERS.map(|number| format_address(7200, number));
        let members =
            CONTROLLER_NUMBERS.map(|number| format!("controller-{number} = {:?}", format_address(7200, number)));
        let controller_disk = Disk::create("controllers", 512 << 20)?;
        let controllers = map_in_parallel(&CONTROLLER_NUMBERS, |number| {
            let name = format!("controller-{number}");
            let settings = format!(
                "data_directory = {:?}\nlisten_address = {:?}\napi_listen_address = {:?}\n\
                 replacement_delay = \"{}ms\"\nmembers = {{ {} }}",
                controller_disk.mount_point.join(&name),
                format_address(7100, *number),
                format_address(7200, *number),
                replacement_delay.as_millis(),
                members.join(", "),
            );
            start_node("controller", &name, &cores.control, None, settings)
        })?;
        let link_cores = &cores.server_links;
        let servers = map_in_parallel(&Vec::from_iter((1..).zip(&cores.servers)), |&(number, cores)| {
            let name = format!("server-{number}");
            let link = Link::create(&name, number, &link_cores[usize::from(number) - 1])?;
            let disk = cores.run_pinned(|| Disk::create(&name, disk_bytes))?;
            let settings = format!(
                "data_directory = {:?}\nlisten_address = \"{}:7100\"\nhost = {name:?}\ncontrollers = {node_addresses:?}\n{}",
                disk.mount_point.join("data"),
                link.ip,
                case.server_settings,
            );
            case.delay.map(|delay| start_delay(&link, SERVER_SUBNET, delay)).transpose()?;
            // The server inherits the group, so it knows its quota from the start, as in a container.
            let cpu_quota = case.cpu_quota_core_count.map(|count| limit_current_thread(&disk, count)).transpose()?;
            let process = start_node("server", &name, cores, Some(&link), settings)?;
            Ok(Node { name, cores: cores.clone(), link, disk: Some(disk), process, cpu_quota })
        })?;
        let socket_path = format!("{DIRECTORY}/nbd.sock");
        let link = Link::create("gateway", 200, &cores.gateway)?;
        let settings = format!("socket_path = {socket_path:?}\ncontrollers = {node_addresses:?}");
        let process = start_node("gateway", "gateway", &cores.gateway, Some(&link), settings)?;
        let gateway =
            Node { name: "gateway".into(), cores: cores.gateway.clone(), link, disk: None, process, cpu_quota: None };
        let settings = format!("controllers = {api_addresses:?}\ngateways = {{ gateway = {socket_path:?} }}");
        writer.write_config("admin", "client", &settings)?;

        let testbed = Self { cores, servers, gateway, _controllers: controllers };
        wait_until(STEP_TIMEOUT, || {
            let status: serde_json::Value = serde_json::from_str(&testbed.run_client(&["status", "--json"])?)?;
            ensure!(status["online_server_count"] == case.server_count, "not every server is online: {status}");
            ensure!(Path::new(&socket_path).exists(), "socket_path={socket_path} does not exist");
            Ok(())
        })?;
        testbed.run_client(&["grant", "add", "gateway", "*"])?;
        Ok(testbed)
    }

    pub fn run_client(&self, arguments: &[&str]) -> Result<String> {
        run_command(Command::new(BINARY).args(["--config", &format!("{DIRECTORY}/client.toml")]).args(arguments))
    }

    /// The servers, then the gateway.
    pub fn iter_nodes(&self) -> impl Iterator<Item = &Node> {
        self.servers.iter().chain([&self.gateway])
    }
}

/// The loop device's number is unique on the machine.
fn format_group_name(disk: &Disk) -> String {
    format!("tervol-rig-{}", disk.device.1)
}

fn limit_current_thread(disk: &Disk, core_count: f64) -> Result<ControlGroup> {
    let group = ControlGroup::create_empty(&format_group_name(disk), "cpu")?;
    group.write_setting("cpu.cfs_period_us", CPU_QUOTA_PERIOD.as_micros())?;
    group.write_setting("cpu.cfs_quota_us", CPU_QUOTA_PERIOD.mul_f64(core_count).as_micros())?;
    group.add_current_thread()?;
    Ok(group)
}

/// Returns the nodes' last warnings and errors.
pub fn read_log_warnings() -> Result<String> {
    run_script(&format!("grep -v ' INFO ' {DIRECTORY}/*.log | tail -n 20"))
}

/// Leaves the survivors below the fill level at which replicas move away.
fn compute_disk_bytes(case: &Case) -> u64 {
    let replica_bytes = 3 * case.volume_bytes * case.full_volume_count as u64 / (case.server_count as u64 - 1);
    let percent = if case.layout == VolumeLayout::Full && !case.has_write_burst { 150 } else { 220 };
    replica_bytes * percent / 100 + DISK_OVERHEAD_BYTES
}

fn check_available_memory(required_bytes: u64) -> Result<()> {
    let text = fs::read_to_string("/proc/meminfo")?;
    let kibibytes = text.split_whitespace().skip_while(|word| *word != "MemAvailable:").nth(1);
    let available_bytes = kibibytes.context("/proc/meminfo has no MemAvailable")?.parse::<u64>()? << 10;
    ensure!(
        available_bytes >= required_bytes,
        "the case needs required_bytes={required_bytes} of memory, but available_bytes={available_bytes}: lower --volume-size"
    );
    Ok(())
}
