//! Packet queues that connections share: the servers' NICs and one uplink.
//!
//! Like the transport, a connection serves its volumes by deficit round-robin and keeps a short window in the network.
//! The window is fixed and bounds the queues, so no packet is lost.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tervol_flow::Class;
use tervol_protocol::{Lane, VolumeId};

use crate::scheduler::compute_transfer_time;
use crate::{Address, Envelope, FabricConfig};

const HEADER_BYTES: u64 = tervol_matrix::PACKET_HEADER_BYTES as u64;
/// The transport's unit of scheduling, and of reporting a partial message.
const FRAGMENT_BYTES: u32 = 16 << 10;
/// The window holds this much time of the slowest queue, and at least two fragments.
const WINDOW_MILLISECONDS: u64 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum PortId {
    Egress { nic: usize },
    Uplink,
    Ingress { nic: usize },
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct ConnectionId {
    source: Address,
    destination: Address,
    lane: Lane,
}

/// What the destination learns from a packet.
pub(crate) enum Delivery {
    Message { send_time: Duration, envelope: Box<Envelope> },
    Fragment { source: Address, destination: Address },
}

struct Packet {
    connection_id: ConnectionId,
    size_bytes: u64,
    delivery: Option<Delivery>,
}

struct Connection {
    unsent_packets: tervol_flow::Scheduler<Option<VolumeId>, Packet>,
    in_flight_bytes: u64,
}

#[derive(Default)]
struct Port {
    /// In order of falling priority.
    bands: [VecDeque<Packet>; 2],
    current_packet: Option<Packet>,
    sent_bytes: u64,
}

pub(crate) enum FabricOutput {
    /// [`Fabric::finish_transmission`] is due after `duration`.
    Transmission { port_id: PortId, duration: Duration },
    /// A packet has left its last queue.
    Delivery(Delivery),
}

pub(crate) struct Fabric {
    config: FabricConfig,
    window_bytes: u64,
    connections: BTreeMap<ConnectionId, Connection>,
    ports: BTreeMap<PortId, Port>,
    outputs: VecDeque<FabricOutput>,
}

impl Fabric {
    pub fn new(config: FabricConfig) -> Self {
        let min_rate = config.nic_bytes_per_second.min(config.uplink_bytes_per_second.unwrap_or(u64::MAX));
        let window_bytes = (min_rate * WINDOW_MILLISECONDS / 1000).max(2 * u64::from(FRAGMENT_BYTES));
        Self { config, window_bytes, connections: BTreeMap::new(), ports: BTreeMap::new(), outputs: VecDeque::new() }
    }

    pub fn poll_output(&mut self) -> Option<FabricOutput> {
        self.outputs.pop_front()
    }

    pub fn get_sent_bytes(&self, port_id: PortId) -> u64 {
        self.ports.get(&port_id).map_or(0, |port| port.sent_bytes)
    }

    pub fn send_message(&mut self, now: Duration, envelope: Envelope) {
        let Envelope { source, destination, lane, .. } = envelope;
        let connection_id = ConnectionId { source, destination, lane };
        let create_connection =
            || Connection { unsent_packets: tervol_flow::Scheduler::new(FRAGMENT_BYTES), in_flight_bytes: 0 };
        let queue = &mut self.connections.entry(connection_id).or_insert_with(create_connection).unsent_packets;
        let volume_id = envelope.message.find_volume_id();
        let mut push_packet = |payload_bytes: u64, delivery| {
            let packet = Packet { connection_id, size_bytes: HEADER_BYTES + payload_bytes, delivery };
            queue.push(Class::Guest, volume_id, payload_bytes, packet);
        };
        let size_bytes = envelope.estimate_size_bytes();
        let max_payload_bytes = self.config.packet_bytes - HEADER_BYTES;
        let leading_packet_count = (size_bytes - 1) / max_payload_bytes;
        for number in 1..=leading_packet_count {
            let is_fragment_end = number.is_multiple_of(u64::from(FRAGMENT_BYTES).div_ceil(max_payload_bytes));
            push_packet(max_payload_bytes, is_fragment_end.then_some(Delivery::Fragment { source, destination }));
        }
        let delivery = Delivery::Message { send_time: now, envelope: Box::new(envelope) };
        push_packet(size_bytes - leading_packet_count * max_payload_bytes, Some(delivery));
        self.fill_window(connection_id);
    }

    /// Discards what `source` has not yet sent to `destination`: all of it, or the messages of one volume.
    pub fn discard_unsent(&mut self, source: Address, destination: Address, volume_id: Option<VolumeId>) {
        for lane in Lane::ALL {
            if let Some(connection) = self.connections.get_mut(&ConnectionId { source, destination, lane }) {
                connection.unsent_packets.retain(|key, _| volume_id.is_some() && *key != volume_id);
            }
        }
    }

    pub fn finish_transmission(&mut self, port_id: PortId) {
        let port = self.ports.get_mut(&port_id).expect("the port has started a transmission");
        let packet = port.current_packet.take().expect("the port is transmitting");
        port.sent_bytes += packet.size_bytes;
        self.start_transmission(port_id);
        let connection_id = packet.connection_id;
        self.forward_packet(packet, Some(port_id));
        self.fill_window(connection_id);
    }

    fn get_connection(&mut self, connection_id: ConnectionId) -> &mut Connection {
        self.connections.get_mut(&connection_id).expect("connections are never removed")
    }

    fn fill_window(&mut self, connection_id: ConnectionId) {
        while self.connections[&connection_id].in_flight_bytes < self.window_bytes {
            let connection = self.get_connection(connection_id);
            let Some(packet) = connection.unsent_packets.pop() else { return };
            connection.in_flight_bytes += packet.size_bytes;
            self.forward_packet(packet, None);
        }
    }

    /// The order of `PortId` is that of a route. Gateways and controllers have no limit of their own.
    fn find_next_port(&self, connection_id: ConnectionId, previous: Option<PortId>) -> Option<PortId> {
        let find_nic = |address| match address {
            Address::Server(server) => Some(server / self.config.servers_per_nic),
            Address::Controller | Address::Gateway(_) => None,
        };
        let egress = find_nic(connection_id.source).map(|nic| PortId::Egress { nic });
        let ingress = find_nic(connection_id.destination).map(|nic| PortId::Ingress { nic });
        let uplink = ingress.and(self.config.uplink_bytes_per_second).map(|_| PortId::Uplink);
        [egress, uplink, ingress].into_iter().flatten().find(|port_id| Some(*port_id) > previous)
    }

    fn forward_packet(&mut self, packet: Packet, previous: Option<PortId>) {
        let Some(port_id) = self.find_next_port(packet.connection_id, previous) else {
            self.get_connection(packet.connection_id).in_flight_bytes -= packet.size_bytes;
            return self.outputs.extend(packet.delivery.map(FabricOutput::Delivery));
        };
        let band = usize::from(self.config.is_prioritized && packet.connection_id.lane == Lane::Base);
        let port = self.ports.entry(port_id).or_default();
        port.bands[band].push_back(packet);
        if port.current_packet.is_none() {
            self.start_transmission(port_id);
        }
    }

    fn start_transmission(&mut self, port_id: PortId) {
        let uplink_rate = self.config.uplink_bytes_per_second.filter(|_| port_id == PortId::Uplink);
        let port = self.ports.entry(port_id).or_default();
        port.current_packet = port.bands.iter_mut().find_map(VecDeque::pop_front);
        if let Some(packet) = &port.current_packet {
            let duration =
                compute_transfer_time(packet.size_bytes, uplink_rate.unwrap_or(self.config.nic_bytes_per_second));
            self.outputs.push_back(FabricOutput::Transmission { port_id, duration });
        }
    }
}
