//! Links between nodes: latency, bandwidth, partitions and faults of single messages.

pub(crate) mod fabric;

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use tervol_protocol::{
    Fenced, FollowerMessage, GuestReplyBody, GuestRequestBody, Lane, Message, Operation, OperationOutput,
    PrimaryMessage,
};
use tervol_server::SegmentCounts;

use self::fabric::Fabric;
use crate::scheduler::{compute_transfer_time, sample_duration};
use crate::{Interference, MessageFaults, MessageKind, SimulationConfig};

/// Servers and gateways are numbered from zero. All controllers share one address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, derive_more::Display)]
pub enum Address {
    #[display("controller")]
    Controller,
    #[display("server-{_0}")]
    Server(usize),
    #[display("gateway-{_0}")]
    Gateway(usize),
}

#[derive(Clone, Debug)]
pub struct Envelope {
    pub source: Address,
    pub destination: Address,
    /// Of the source or the destination, in a message between a gateway and a server.
    pub gateway_shard: tervol_protocol::ShardIndex,
    pub lane: Lane,
    pub message: Message,
}

pub(crate) fn estimate_message_bytes(message: &Message) -> u64 {
    let payload_bytes = match message {
        Message::GuestRequest(request) => match &request.body {
            GuestRequestBody::Operation { operation: Operation::Write { payload, .. }, .. } => payload.data.len(),
            _ => 0,
        },
        Message::GuestReply(reply) => match &reply.body {
            GuestReplyBody::Completed { result: Ok(OperationOutput::Blocks(payload)), .. } => payload.data.len(),
            _ => 0,
        },
        Message::Echo { padding: payload, .. }
        | Message::Follower(Fenced { body: FollowerMessage::HedgedBlocks { payload, .. }, .. }) => payload.data.len(),
        Message::Primary(fenced) => match &fenced.body {
            PrimaryMessage::Append(append) => {
                append.records.iter().map(|record| record.get_size_bytes() as usize).sum()
            }
            PrimaryMessage::BaseChunk { versions, .. } => versions.payload.data.len(),
            _ => 0,
        },
        _ => 0,
    };
    64 + payload_bytes as u64
}

impl Envelope {
    pub fn get_kind(&self) -> MessageKind {
        MessageKind::classify_message(&self.message)
    }

    pub(crate) fn estimate_size_bytes(&self) -> u64 {
        estimate_message_bytes(&self.message)
    }
}

impl fmt::Display for Envelope {
    /// Omits payloads and digests.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut text = format!("{:?}", self.message);
        for (prefix, suffix) in [("Payload { data: b\"", "\", checksums: ["), ("Digest([", "])")] {
            let mut parts = text.split(prefix);
            let first_part = parts.next().unwrap_or_default().to_owned();
            text = parts.fold(first_part, |text, part| {
                text + prefix + ".." + part.find(suffix).map_or(part, |index| &part[index..])
            });
        }
        write!(formatter, "{} -> {} {text}", self.source, self.destination)
    }
}

/// The state of one direction of a partitioned link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkFault {
    /// Messages are lost.
    Drop,
    /// Messages arrive, in order, once the fault ends, as on a TCP connection that survives.
    Stall,
}

/// An impairment of all links of one node.
#[derive(Clone, Copy)]
pub(crate) struct Impairment {
    pub rate_divisor: u64,
    /// A lost message is retransmitted, and delays the later ones of its lane.
    pub loss_probability: f64,
}

impl Impairment {
    pub const NONE: Self = Self { rate_divisor: 1, loss_probability: 0.0 };
}

/// The slowest links of a run are not divided further than to this rate.
const MIN_BYTES_PER_SECOND: u64 = 100 << 10;
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Default)]
struct SimulatedLink {
    segments: SegmentCounts,
    faults: Vec<LinkFault>,
    stalled: Vec<Envelope>,
    /// Per lane, when the last message leaves the sender and when it arrives.
    lane_times: [(Duration, Duration); Lane::ALL.len()],
    /// Messages sent up to this time were lost with their connection.
    reset_time: Option<Duration>,
}

pub(crate) struct Network {
    links: BTreeMap<(Address, Address), SimulatedLink>,
    impairments: BTreeMap<Address, Impairment>,
    /// When each direction of a slowed node is idle again: egress, then ingress.
    idle_times: BTreeMap<Address, [Duration; 2]>,
    latency: Duration,
    bytes_per_second: u64,
    interference: Interference,
    seed: u64,
    pub fabric: Option<Fabric>,
    pub message_faults: MessageFaults,
}

impl Network {
    pub fn new(config: &SimulationConfig) -> Self {
        Self {
            links: BTreeMap::new(),
            impairments: BTreeMap::new(),
            idle_times: BTreeMap::new(),
            latency: config.network_latency,
            bytes_per_second: config.link_bytes_per_second,
            interference: config.interference,
            seed: config.seed,
            fabric: config.fabric.map(Fabric::new),
            message_faults: MessageFaults::default(),
        }
    }

    fn get_link(&mut self, source: Address, destination: Address) -> &mut SimulatedLink {
        self.links.entry((source, destination)).or_default()
    }

    pub fn sample_latency(&self, random: &mut SmallRng) -> Duration {
        sample_duration(random, self.latency / 2, self.latency * 2)
    }

    /// Returns when `envelope` arrives if no fault affects it. Each lane delivers in order.
    pub fn compute_arrival(&mut self, random: &mut SmallRng, now: Duration, envelope: &Envelope) -> Duration {
        let latency = self.sample_latency(random)
            + self.sample_impairment_delay(random, now, envelope)
            + self.interference.compute_delay(self.seed, now, envelope);
        let transfer_time = match self.fabric {
            Some(_) => Duration::ZERO,
            None => compute_transfer_time(envelope.estimate_size_bytes(), self.bytes_per_second),
        };
        let link = self.get_link(envelope.source, envelope.destination);
        let (departure, arrival) = &mut link.lane_times[envelope.lane as usize];
        *departure = now.max(*departure) + transfer_time;
        *arrival = (*departure + latency).max(*arrival);
        *arrival
    }

    pub fn set_impairment(&mut self, address: Address, impairment: Impairment) {
        self.impairments.insert(address, impairment);
        self.idle_times.remove(&address);
    }

    pub fn take_segment_counts(&mut self, source: Address, destination: Address) -> SegmentCounts {
        std::mem::take(&mut self.get_link(source, destination).segments)
    }

    /// All lanes of a slowed node share one queue per direction, which only the control lane overtakes.
    fn sample_impairment_delay(&mut self, random: &mut SmallRng, now: Duration, envelope: &Envelope) -> Duration {
        let mut delay = Duration::ZERO;
        let mut loss_count = 0;
        for (direction, address) in [envelope.source, envelope.destination].into_iter().enumerate() {
            let impairment = self.impairments.get(&address).copied().unwrap_or(Impairment::NONE);
            if impairment.rate_divisor > 1 && envelope.lane != Lane::Control {
                let rate = (self.bytes_per_second / impairment.rate_divisor).max(MIN_BYTES_PER_SECOND);
                let idle_time = &mut self.idle_times.entry(address).or_default()[direction];
                *idle_time = now.max(*idle_time) + compute_transfer_time(envelope.estimate_size_bytes(), rate);
                delay += *idle_time - now;
            }
            if impairment.loss_probability > 0.0 && random.random_bool(impairment.loss_probability) {
                delay += sample_duration(random, 2 * self.latency, RETRANSMISSION_TIMEOUT);
                loss_count += 1;
            }
        }
        if envelope.lane == Lane::Foreground {
            let segments = &mut self.get_link(envelope.source, envelope.destination).segments;
            segments.sent_count += 1;
            segments.retransmitted_count += loss_count;
        }
        delay
    }

    /// Returns `envelope` if its link delivers it now.
    pub fn filter_arrival(&mut self, send_time: Duration, envelope: Envelope) -> Option<Envelope> {
        let link = self.get_link(envelope.source, envelope.destination);
        if link.faults.contains(&LinkFault::Drop) || link.reset_time >= Some(send_time) {
            return None;
        }
        if link.faults.is_empty() {
            return Some(envelope);
        }
        link.stalled.push(envelope);
        None
    }

    pub fn is_link_cut(&mut self, source: Address, destination: Address) -> bool {
        !self.get_link(source, destination).faults.is_empty()
    }

    pub fn add_link_fault(&mut self, source: Address, destination: Address, fault: LinkFault) {
        self.get_link(source, destination).faults.push(fault);
    }

    /// Ends the link's oldest fault, and returns the messages that it no longer stalls.
    pub fn remove_link_fault(&mut self, source: Address, destination: Address) -> Vec<Envelope> {
        let link = self.get_link(source, destination);
        link.faults.drain(..link.faults.len().min(1));
        if link.faults.is_empty() { std::mem::take(&mut link.stalled) } else { Vec::new() }
    }

    /// Ends all faults, and returns the stalled messages.
    pub fn clear_faults(&mut self) -> Vec<Envelope> {
        self.message_faults = MessageFaults::default();
        self.links.values_mut().for_each(|link| link.faults.clear());
        self.links.values_mut().flat_map(|link| std::mem::take(&mut link.stalled)).collect()
    }

    pub fn discard_in_flight(&mut self, now: Duration, source: Address, destination: Address) {
        let link = self.get_link(source, destination);
        link.reset_time = Some(now);
        link.stalled.clear();
        if let Some(fabric) = &mut self.fabric {
            fabric.discard_unsent(source, destination, None);
        }
    }
}
