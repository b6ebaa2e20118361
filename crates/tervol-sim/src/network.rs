//! Links between nodes: latency, bandwidth, partitions and faults of single messages.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use tervol_protocol::{GuestReplyBody, GuestRequestBody, Lane, Message, Operation, OperationOutput, PrimaryMessage};

use crate::scheduler::sample_duration;
use crate::{MessageFaults, MessageKind, SimulationConfig};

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
    pub lane: Lane,
    pub message: Message,
}

impl Envelope {
    pub fn get_kind(&self) -> MessageKind {
        MessageKind::classify_message(&self.message)
    }

    fn estimate_size_bytes(&self) -> u64 {
        let payload_bytes = match &self.message {
            Message::GuestRequest(request) => match &request.body {
                GuestRequestBody::Operation { operation: Operation::Write { payload, .. }, .. } => payload.data.len(),
                _ => 0,
            },
            Message::GuestReply(reply) => match &reply.body {
                GuestReplyBody::Completed { result: Ok(OperationOutput::Blocks(payload)), .. } => payload.data.len(),
                _ => 0,
            },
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

#[derive(Default)]
struct Link {
    faults: Vec<LinkFault>,
    stalled: Vec<Envelope>,
    /// Per lane, when the last message leaves the sender and when it arrives.
    lane_times: [(Duration, Duration); 3],
    /// Messages sent up to this time were lost with their connection.
    reset_time: Option<Duration>,
}

pub(crate) struct Network {
    links: BTreeMap<(Address, Address), Link>,
    latency: Duration,
    bytes_per_second: u64,
    pub message_faults: MessageFaults,
}

impl MessageFaults {
    /// Returns one arrival time per copy of a message that would arrive at `time`.
    pub(crate) fn sample_arrivals(&self, random: &mut SmallRng, time: Duration) -> [Option<Duration>; 2] {
        let sample_delay = |random: &mut SmallRng| sample_duration(random, Duration::from_micros(100), self.max_delay);
        let is_dropped = random.random_bool(self.drop_probability);
        let delay = if random.random_bool(self.delay_probability) { sample_delay(random) } else { Duration::ZERO };
        let duplicate_delay = random.random_bool(self.duplicate_probability).then(|| sample_delay(random));
        [(!is_dropped).then_some(time + delay), duplicate_delay.map(|delay| time + delay)]
    }
}

impl Network {
    pub fn new(config: &SimulationConfig) -> Self {
        Self {
            links: BTreeMap::new(),
            latency: config.network_latency,
            bytes_per_second: config.link_bytes_per_second,
            message_faults: MessageFaults::default(),
        }
    }

    fn get_link(&mut self, source: Address, destination: Address) -> &mut Link {
        self.links.entry((source, destination)).or_default()
    }

    pub fn sample_latency(&self, random: &mut SmallRng) -> Duration {
        sample_duration(random, self.latency / 2, self.latency * 2)
    }

    /// Returns when `envelope` arrives if no fault affects it. Each lane delivers in order.
    pub fn compute_arrival(&mut self, random: &mut SmallRng, now: Duration, envelope: &Envelope) -> Duration {
        let latency = self.sample_latency(random);
        let transfer_time =
            Duration::from_nanos(envelope.estimate_size_bytes() * 1_000_000_000 / self.bytes_per_second);
        let link = self.get_link(envelope.source, envelope.destination);
        let (departure, arrival) = &mut link.lane_times[envelope.lane as usize];
        *departure = now.max(*departure) + transfer_time;
        *arrival = (*departure + latency).max(*arrival);
        *arrival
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
    }
}
