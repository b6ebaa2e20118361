//! A private network namespace with per-address throttling and partitions. The host's network is never changed.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::io::{BufRead, BufReader};
use std::net::Ipv4Addr;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::process::run_command;

/// Keeps the namespace alive until stdin closes, which also happens if the harness is killed. It then kills the
/// processes in the namespace, all of which the harness started, and deletes the directory `$1`.
const KEEPER_SCRIPT: &str = r#"
ip link set lo up || exit 1
echo ready
read -r line
for pass in 1 2; do
    for process in /proc/[0-9]*; do
        pid=${process#/proc/}
        if [ "$pid" != $$ ] && [ "$process/ns/net" -ef /proc/$$/ns/net ]; then kill -9 "$pid" 2>/dev/null; fi
    done
    sleep 0.1
done
rm -rf -- "$1"
"#;

/// On loopback, a packet passes the sender's limit on `lo`, then the receiver's on this device.
const INGRESS_DEVICE: &str = "ifb-ingress";
/// A throttled link queues this much traffic before it drops packets.
const QUEUE_DURATION: Duration = Duration::from_millis(50);
/// Several 64 KiB loopback packets must fit in the queue at any rate.
const MIN_QUEUE_BYTES: u64 = 512 << 10;

pub struct Network {
    keeper: Child,
    throttled_ips: Mutex<BTreeSet<Ipv4Addr>>,
}

impl Network {
    /// Creates the namespace. Dropping the result kills its processes and deletes `temporary_directory`.
    pub fn create(temporary_directory: &Path) -> Result<Self> {
        let mut command = Command::new("unshare");
        if !is_root() {
            command.args(["--user", "--map-root-user"]);
        }
        command.args(["--net", "sh", "-c", KEEPER_SCRIPT, "tervol-harness-keeper"]).arg(temporary_directory);
        // In its own process group, the keeper survives Ctrl-C and cleans up.
        command.env("PATH", build_search_path()).process_group(0).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut keeper = command.spawn().context("cannot run unshare: install util-linux")?;
        let mut line = String::new();
        BufReader::new(keeper.stdout.take().expect("stdout is piped")).read_line(&mut line)?;
        let network = Self { keeper, throttled_ips: Mutex::default() };
        ensure!(line == "ready\n", "cannot create a network namespace: it needs iproute2, and root or user namespaces");
        Ok(network)
    }

    /// Moves the calling thread into the namespace. Needs root.
    pub fn enter_namespace(&self) -> Result<()> {
        let namespace = std::fs::File::open(format!("/proc/{}/ns/net", self.keeper.id()))?;
        rustix::thread::move_into_link_name_space(std::os::fd::AsFd::as_fd(&namespace), None)
            .context("cannot enter the cluster's network namespace: this needs root")
    }

    /// Returns a command that runs `program` inside the namespace.
    pub fn create_command(&self, program: impl AsRef<OsStr>) -> Command {
        // With PATH set on the `Command`, std would fork, which stalls every thread of a large harness process.
        let mut command = Command::new("env");
        command.arg(format!("PATH={}", build_search_path())).arg("nsenter");
        if !is_root() {
            command.args(["--user", "--preserve-credentials"]);
        }
        command.args(["--net", "--target", &self.keeper.id().to_string(), "--"]).arg(program);
        command
    }

    /// Limits what `ip` sends, and separately what it receives, to `bytes_per_second`. Replaces an earlier limit.
    pub fn throttle_link(&self, ip: Ipv4Addr, bytes_per_second: u64) -> Result<()> {
        let mut throttled_ips = self.throttled_ips.lock().unwrap();
        let mut script = String::new();
        if throttled_ips.is_empty() {
            script += &format!(
                "ip link add {INGRESS_DEVICE} type ifb
                 ip link set {INGRESS_DEVICE} up
                 tc qdisc add dev {INGRESS_DEVICE} root handle 1: htb
                 tc qdisc add dev lo root handle 1: htb direct_qlen 100000
                 tc qdisc add dev lo handle ffff: ingress\n"
            );
        }
        let is_new = throttled_ips.insert(ip);
        // Nodes differ in the last two octets; class 1:0 would be the root.
        let class = format!("1:{:x}", ip.to_bits() & 0xffff);
        let queue_bytes = ((bytes_per_second as f64 * QUEUE_DURATION.as_secs_f64()) as u64).max(MIN_QUEUE_BYTES);
        let queue_bytes = queue_bytes.min(1 << 30);
        let burst_bytes = (bytes_per_second / 1000).clamp(64 << 10, 16 << 20);
        for (device, direction) in [("lo", "src"), (INGRESS_DEVICE, "dst")] {
            script += &format!(
                "tc class replace dev {device} parent 1: classid {class} htb rate {bytes_per_second}bps \
                     burst {burst_bytes} cburst {burst_bytes} quantum 65536
                 tc qdisc replace dev {device} parent {class} bfifo limit {queue_bytes}\n"
            );
            if is_new {
                script += &format!(
                    "tc filter add dev {device} parent 1: protocol ip prio 1 u32 match ip {direction} {ip} flowid {class}\n"
                );
            }
        }
        if is_new {
            script += &format!(
                "tc filter add dev lo parent ffff: protocol ip prio 1 u32 match ip dst {ip} \
                     action mirred egress redirect dev {INGRESS_DEVICE}\n"
            );
        }
        self.run_script(&script)
    }

    /// Raises the limit of `ip` far above loopback speed. Deleting its queue instead would drop packets.
    pub fn unthrottle_link(&self, ip: Ipv4Addr) -> Result<()> {
        self.throttle_link(ip, 100_000_000_000)
    }

    /// Silently drops the packets of `min_bytes` or more from `sources` to `destinations`, until `heal_partitions`.
    pub fn drop_packets(&self, sources: &[Ipv4Addr], destinations: &[Ipv4Addr], min_bytes: u16) -> Result<()> {
        let format_set = |ips: &[Ipv4Addr]| ips.iter().map(Ipv4Addr::to_string).collect::<Vec<_>>().join(",");
        let sources = format_set(sources);
        let destinations = format_set(destinations);
        self.add_drop_rule(&format!(
            "ip saddr {{ {sources} }} ip daddr {{ {destinations} }} meta length ge {min_bytes}"
        ))
    }

    /// Drops `percent` of the packets from `ip` and of those to it, until `heal_partitions`.
    pub fn drop_random_packets(&self, ip: Ipv4Addr, percent: u32) -> Result<()> {
        ["saddr", "daddr"]
            .iter()
            .try_for_each(|field| self.add_drop_rule(&format!("ip {field} {ip} numgen random mod 100 < {percent}")))
    }

    /// The input hook hides the loss from the sender, as a real network does.
    fn add_drop_rule(&self, condition: &str) -> Result<()> {
        self.run_script(&format!(
            "nft 'add table ip faults; add chain ip faults input {{ type filter hook input priority 0; }}; \
                  add rule ip faults input {condition} drop'"
        ))
    }

    pub fn heal_partitions(&self) -> Result<()> {
        self.run_script("nft 'add table ip faults; delete table ip faults'")
    }

    fn run_script(&self, script: &str) -> Result<()> {
        run_command(self.create_command("sh").args(["-ec", script])).map(drop)
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        // `wait` closes the keeper's stdin first.
        if let Err(error) = self.keeper.wait() {
            eprintln!("cannot wait for the namespace keeper with pid={}: {error}", self.keeper.id());
        }
    }
}

fn is_root() -> bool {
    rustix::process::geteuid().is_root()
}

/// `tc` and `nft` are outside the default search path of users other than root.
pub(crate) fn build_search_path() -> String {
    format!("{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap_or_default())
}
