//! A bridge in the rig's namespace, and a namespace with a veth pair and traffic shapers for each node.

use std::fs::File;
use std::net::Ipv4Addr;
use std::os::fd::AsFd;
use std::process::Command;

use anyhow::Result;
use tervol_harness::process::run_command;
use tervol_matrix::QueueDiscipline;

use crate::cores::Cores;
use crate::meter::read_interface_bytes;

pub const MTU: u32 = 9000;
/// DSCP CS1, which marks the base lane.
pub const BULK_TYPE_OF_SERVICE: u32 = 0x20;
/// The address of the bridge, on which the controllers listen. The network has no route to any other.
pub const BRIDGE_IP: Ipv4Addr = Ipv4Addr::new(10, 201, 0, 254);
/// Has the servers, and neither the gateway nor the bridge.
pub const SERVER_SUBNET: &str = "10.201.0.0/25";
const QUEUE_SECONDS: f64 = 0.05;
/// Covers the lateness of the kernel's timer, which would otherwise lower the rate.
const BURST_SECONDS: f64 = 0.0002;
/// What the bulk queue is guaranteed, as on a switch that is configured against starvation.
const MIN_BULK_SHARE: f64 = 0.02;

pub fn run_script(script: &str) -> Result<String> {
    run_command(Command::new("sh").args(["-ec", script]))
}

pub fn create_bridge() -> Result<()> {
    // Only a new mount of sysfs shows the devices of this namespace.
    // Without a fixed hardware address, the bridge takes that of a port, and changes it when ports are added.
    let script = format!(
        "mkdir /run/sys
         mount -t sysfs sysfs /run/sys
         ip link set lo up
         ip link add switch address 02:00:00:00:00:fe mtu {MTU} up type bridge
         ip address add {BRIDGE_IP}/24 dev switch"
    );
    run_script(&script).map(drop)
}

/// The device `NAME-out` in the namespace `NAME` sends to the bridge, whose port `NAME-in` sends to the node.
pub struct Link {
    name: String,
    pub ip: Ipv4Addr,
    /// They do the work of a NIC, its interrupts and a switch port.
    pub cores: Cores,
}

impl Link {
    pub fn create(name: &str, host_number: u8, cores: &Cores) -> Result<Self> {
        let ip = Ipv4Addr::from_bits(BRIDGE_IP.to_bits() & !0xff | u32::from(host_number));
        let core_mask = cores.format_mask();
        // A veth delivers a packet on the core that sent it. Receive packet steering moves that work to
        // `cores`, and keeps each connection's packets in order.
        run_script(&format!(
            "ip netns add {name}
             ip link add {name}-in mtu {MTU} numtxqueues 1 numrxqueues 1 type veth \
                 peer name {name}-out mtu {MTU} numtxqueues 1 numrxqueues 1 netns {name}
             ip link set {name}-in gso_max_segs 1 master switch up
             tc qdisc add dev {name}-in clsact
             echo {core_mask} > /run/sys/class/net/{name}-in/queues/rx-0/rps_cpus
             ip netns exec {name} sh -ec '
                 ip link set lo up
                 ip link set {name}-out gso_max_segs 1 up
                 tc qdisc add dev {name}-out clsact
                 ip address add {ip}/24 dev {name}-out
                 echo {core_mask} > /sys/class/net/{name}-out/queues/rx-0/rps_cpus'"
        ))?;
        Ok(Self { name: name.to_owned(), ip, cores: cores.clone() })
    }

    /// Moves the calling thread into the node's namespace.
    pub fn enter_namespace(&self) -> Result<()> {
        let namespace = File::open(format!("/run/netns/{}", self.name))?;
        Ok(rustix::thread::move_into_link_name_space(namespace.as_fd(), None)?)
    }

    /// Limits each direction.
    ///
    /// A shaper's timer stays on the core that last gave it a packet. So packets reach the shapers only after receive packet
    /// steering, or else a sender's thread would take one interrupt for each packet of a busy link.
    pub fn limit_rate(&self, bytes_per_second: f64, queue: QueueDiscipline) -> Result<()> {
        self.list_receiving_devices().iter().try_for_each(|(namespace_option, device)| {
            let (tc_command, shaper) = (format!("tc {namespace_option}"), format!("{}-ifb", self.name));
            run_script(&format!("ip {namespace_option} link add {shaper} mtu {MTU} up type ifb"))?;
            add_shaper(&tc_command, &shaper, bytes_per_second, queue)?;
            redirect_packets(&tc_command, device, "ingress", &shaper)
        })
    }

    /// Ends the effect of `start_delay`.
    pub fn remove_delay(&self) -> Result<()> {
        run_script(&format!("ip netns exec {} iptables -F INPUT", self.name)).map(drop)
    }

    /// Also leaves a shared uplink.
    pub fn remove_limits(&self) -> Result<()> {
        self.list_receiving_devices().iter().try_for_each(|(namespace_option, device)| {
            let command = format!("tc {namespace_option} filter delete dev {device}");
            run_script(&format!("{command} ingress; {command} egress")).map(drop)
        })
    }

    /// Returns both ends of the veth pair, each after the option of `ip` and `tc` that selects its namespace.
    fn list_receiving_devices(&self) -> [(String, String); 2] {
        let name = &self.name;
        [(String::new(), format!("{name}-in")), (format!("-netns {name}"), format!("{name}-out"))]
    }

    /// Returns the bytes that the node has sent and received, headers included.
    pub fn read_byte_counts(&self) -> Result<[f64; 2]> {
        let [port_sent_bytes, port_received_bytes] =
            read_interface_bytes(&format!("/run/sys/class/net/{}-in", self.name))?;
        Ok([port_received_bytes, port_sent_bytes])
    }
}

/// Passes everything that `links` receive through one shaper.
pub fn add_shared_uplink<'a>(
    mut links: impl Iterator<Item = &'a Link>,
    bytes_per_second: f64,
    queue: QueueDiscipline,
) -> Result<()> {
    run_script(&format!("ip link add uplink mtu {MTU} up type ifb"))?;
    add_shaper("tc", "uplink", bytes_per_second, queue)?;
    links.try_for_each(|Link { name, .. }| redirect_packets("tc", &format!("{name}-in"), "egress", "uplink"))
}

fn redirect_packets(tc_command: &str, device: &str, direction: &str, target_device: &str) -> Result<()> {
    let action = format!("action mirred egress redirect dev {target_device}");
    run_script(&format!("{tc_command} filter add dev {device} {direction} protocol ip u32 match u32 0 0 {action}"))
        .map(drop)
}

fn add_shaper(tc_command: &str, device: &str, bytes_per_second: f64, queue: QueueDiscipline) -> Result<()> {
    let burst_bytes = (bytes_per_second * BURST_SECONDS).max(f64::from(2 * MTU));
    let ceiling = format!("ceil {bytes_per_second:.0}bps burst {burst_bytes:.0} cburst {burst_bytes:.0} quantum 65536");
    let mut script = format!(
        "{tc_command} qdisc add dev {device} root handle 1: htb default 11
         {tc_command} class add dev {device} parent 1: classid 1:1 htb rate {bytes_per_second:.0}bps {ceiling}\n"
    );
    // The first class owns the whole rate. If it borrowed from the parent, bulk traffic would halve the rate of its bursts.
    for (priority, share) in [(1, 1.0), (2, MIN_BULK_SHARE)] {
        script += &format!(
            "{tc_command} class add dev {device} parent 1:1 classid 1:1{priority} htb prio {priority} rate {:.0}bps {ceiling}
             {tc_command} qdisc add dev {device} parent 1:1{priority} bfifo limit {:.0}\n",
            bytes_per_second * share,
            bytes_per_second * QUEUE_SECONDS,
        );
    }
    if queue == QueueDiscipline::Priority {
        script += &format!(
            "{tc_command} filter add dev {device} parent 1: protocol ip u32 match ip dsfield {BULK_TYPE_OF_SERVICE:#x} 0xfc flowid 1:12"
        );
    }
    run_script(&script).map(drop)
}
