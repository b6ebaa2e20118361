//! Rate-limited queues on a cluster's loopback device, each shared by one or more servers.

use std::net::Ipv4Addr;

use anyhow::{Context, Result};
use tervol_matrix::{Case, QueueDiscipline, ResourceKind};

use super::cores::Cores;
use crate::LocalCluster;
use crate::process::run_command;

const QUEUE_SECONDS: f64 = 0.05;
/// Covers the lateness of the kernel's timer, which would otherwise lower the rate.
const BURST_SECONDS: f64 = 0.0005;
/// What each priority band is guaranteed, as on a switch that is configured against starvation.
const MIN_BAND_SHARE: f64 = 0.02;
const MATCH_CS1: &str = "match ip dsfield 0x20 0xfc";

pub struct Links<'a> {
    cluster: &'a LocalCluster,
    case: Case,
    link_count: usize,
}

/// A packet passes the sender's queue, then the receiver's. The sender's TCP sees only the first. Each link has its own
/// ingress device, because one core serves all packets of such a device.
fn get_device(kind: ResourceKind, link_index: usize) -> String {
    if kind == ResourceKind::Egress { "lo".into() } else { format!("ifb-link-{link_index}") }
}

/// Band 0 is the link, and bands 1 and 2 are its queues in the order of priority.
fn format_class(link_index: usize, band: usize) -> String {
    format!("1:{:x}{band}", link_index + 1)
}

impl<'a> Links<'a> {
    /// Classifies the packets of each group of addresses. They pass freely until `set_rate`.
    pub fn create(cluster: &'a LocalCluster, case: Case, groups: &[Vec<Ipv4Addr>]) -> Result<Self> {
        // Without segmentation offload the queues see real packets. Open sockets learn that with their next route.
        let mut script = String::from(
            "ip link set lo gso_max_segs 1
             ip route flush cache
             tc qdisc add dev lo root handle 1: htb direct_qlen 100000
             tc qdisc add dev lo handle ffff: ingress\n",
        );
        // Loopback delivers a packet on the core that dequeued it, which reorders a connection's packets. Receive packet
        // steering keeps each connection on one core. Only a new mount of sysfs shows the devices of this namespace.
        let core_mask = Cores::from_affinity()?.format_mask();
        script += &format!(
            "unshare --mount sh -ec 'mount -t sysfs sysfs /sys; echo {core_mask} > /sys/class/net/lo/queues/rx-0/rps_cpus'\n"
        );

        let bulk_band = if case.queue == QueueDiscipline::Priority { 2 } else { 1 };
        for (link_index, ips) in groups.iter().enumerate() {
            let ingress_device = get_device(ResourceKind::Ingress, link_index);
            script += &format!(
                "ip link add {ingress_device} up type ifb
                 tc qdisc add dev {ingress_device} root handle 1: htb direct_qlen 100000\n"
            );
            for ip in ips {
                for (device, direction) in [("lo", "src"), (&ingress_device, "dst")] {
                    let filter = format!(
                        "tc filter add dev {device} parent 1: protocol ip prio 1 u32 match ip {direction} {ip}"
                    );
                    script += &format!("{filter} {MATCH_CS1} flowid {}\n", format_class(link_index, bulk_band));
                    script += &format!("{filter} flowid {}\n", format_class(link_index, 1));
                }
                script += &format!(
                    "tc filter add dev lo parent ffff: protocol ip prio 1 u32 match ip dst {ip} \
                     action mirred egress redirect dev {ingress_device}\n"
                );
            }
        }
        let links = Self { cluster, case, link_count: groups.len() };
        links.run_script(&script)?;
        Ok(links)
    }

    /// Limits one direction of every link.
    pub fn set_rate(&self, kind: ResourceKind, bytes_per_second: f64) -> Result<()> {
        let burst_bytes = (bytes_per_second * BURST_SECONDS).max(f64::from(2 * self.case.mtu));
        let ceiling =
            format!("ceil {bytes_per_second:.0}bps burst {burst_bytes:.0} cburst {burst_bytes:.0} quantum 65536");
        let mut script = String::new();
        for link_index in 0..self.link_count {
            let device = get_device(kind, link_index);
            let link = format_class(link_index, 0);
            script += &format!(
                "tc class replace dev {device} parent 1: classid {link} htb rate {bytes_per_second:.0}bps {ceiling}\n"
            );
            for band in [1, 2] {
                let class = format_class(link_index, band);
                script += &format!(
                    "tc class replace dev {device} parent {link} classid {class} htb prio {band} rate {:.0}bps {ceiling}
                     tc qdisc replace dev {device} parent {class} bfifo limit {:.0}\n",
                    bytes_per_second * MIN_BAND_SHARE,
                    bytes_per_second * QUEUE_SECONDS,
                );
            }
        }
        self.run_script(&script).map(drop)
    }

    /// Returns the bytes that each link has carried in one direction, headers included.
    pub fn read_counters(&self, kind: ResourceKind) -> Result<Vec<f64>> {
        let counters = (0..self.link_count).map(|link_index| {
            let text = self.run_script(&format!(
                "tc -statistics class show dev {} classid {}",
                get_device(kind, link_index),
                format_class(link_index, 0)
            ))?;
            let count = text.split_whitespace().skip_while(|word| *word != "Sent").nth(1);
            count.and_then(|count| count.parse().ok()).with_context(|| format!("cannot parse the output of tc: {text}"))
        });
        counters.collect()
    }

    fn run_script(&self, script: &str) -> Result<String> {
        run_command(self.cluster.get_network().create_command("sh").args(["-ec", script]))
    }
}

impl Drop for Links<'_> {
    fn drop(&mut self) {
        let script = "tc qdisc del dev lo ingress; tc qdisc del dev lo root
                      ip link set lo gso_max_segs 65535; ip route flush cache";
        if let Err(error) = self.run_script(script) {
            eprintln!("cannot remove the link limits: {error:#}");
        }
    }
}
