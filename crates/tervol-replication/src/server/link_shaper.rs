//! Gives a server's base lanes the capacity of its link that other messages leave.
//!
//! Outgoing chunks wait here for the egress limit. Receipts wait for the ingress limit, because each lets its lane send
//! another chunk to this server. The lanes' windows bound both queues.

use std::time::Duration;

use tervol_flow::{Class, RateController, RateLimit, Saturation, Scheduler, SharedRateController};
use tervol_protocol::{
    Fenced, FollowerMessage, Lane, Message, NetworkOutput, NodeId, PrimaryMessage, ServerId, Timestamp, VolumeId,
};

use super::lane_counter::LaneCounter;
use super::operator_limit::OperatorLimit;
use super::queue_prober::QueueProber;

pub(crate) const MIN_CHUNK_BYTES: u64 = 4 << 10;

/// Framing, TLS and TCP headers of one message.
const MESSAGE_OVERHEAD_BYTES: u64 = 100;
const MIN_BYTES_PER_SECOND: f64 = 1e6;
/// Covers the resolution of the event loop's timer.
const BURST_DURATION: Duration = Duration::from_millis(1);
/// Above this many waiting messages in one direction, a peer ignores its window, and messages leave unpaced.
const MAX_QUEUE_LENGTH: usize = 4096;
/// Probes stop this long after the last chunk, so they cost nothing without a rebuild.
const PROBING_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Egress,
    Ingress,
}

/// A chunk, or the receipt for one.
pub(crate) struct BulkMessage {
    pub volume_id: VolumeId,
    pub destination: ServerId,
    pub message: Message,
    /// The size of the chunk.
    pub byte_count: u64,
    pub is_urgent: bool,
}

struct QueuedMessage {
    bulk: BulkMessage,
    enqueue_time: Timestamp,
}

struct DirectionQueue {
    controller: SharedRateController<1>,
    messages: Scheduler<VolumeId, QueuedMessage>,
    urgent_count: usize,
}

/// The limits on the base lanes of all shards of one server.
#[derive(Clone)]
pub struct LinkLimits {
    /// By `Direction`.
    controllers: [SharedRateController<1>; 2],
    lanes: LaneCounter,
    pub(crate) operator_limit: OperatorLimit,
}

impl Default for LinkLimits {
    fn default() -> Self {
        let controllers = std::array::from_fn(|_| {
            let limit = RateLimit::new(MIN_BYTES_PER_SECOND, BURST_DURATION);
            SharedRateController::new(RateController::new([limit], Saturation::STANDING_QUEUE))
        });
        Self { controllers, lanes: LaneCounter::default(), operator_limit: OperatorLimit::new() }
    }
}

pub(crate) struct LinkShaper {
    /// By `Direction`.
    queues: [DirectionQueue; 2],
    prober: QueueProber,
    probing_end_time: Timestamp,
    pub lanes: LaneCounter,
}

impl LinkShaper {
    pub fn new(limits: &LinkLimits, shard: usize) -> Self {
        let queues = limits.controllers.each_ref().map(|controller| DirectionQueue {
            controller: controller.create_handle(shard),
            messages: Scheduler::new(MIN_CHUNK_BYTES as u32),
            urgent_count: 0,
        });
        Self {
            queues,
            prober: QueueProber::default(),
            probing_end_time: Timestamp::default(),
            lanes: limits.lanes.clone(),
        }
    }

    /// Returns the reply if `message` is a probe.
    pub fn handle_message(&mut self, now: Timestamp, source: NodeId, message: &Message) -> Option<NetworkOutput> {
        self.record_message(Direction::Ingress, message);
        let NodeId::Server(peer) = source else { return None };
        match *message {
            Message::QueueProbe { volume_id, send_time } => {
                let message = Message::QueueProbeReply { volume_id, send_time, reply_time: now.0 };
                return Some(NetworkOutput::Send { destination: source, lane: Lane::Foreground, message });
            }
            Message::QueueProbeReply { send_time, reply_time, .. } => {
                let delays = self.prober.split_round_trip(now, peer, send_time, reply_time)?;
                self.queues.iter_mut().zip(delays).for_each(|(queue, delay)| queue.controller.record_delay(delay));
            }
            _ if now < self.probing_end_time => self.prober.record_receipt(now, peer, message.find_volume_id()?),
            _ => {}
        }
        None
    }

    /// Counts a message as it crosses the link. A chunk is counted when it or its receipt leaves the queue.
    pub fn record_message(&mut self, direction: Direction, message: &Message) {
        if !matches!(message, Message::Primary(Fenced { body: PrimaryMessage::BaseChunk { .. }, .. })) {
            let byte_count = postcard::experimental::serialized_size(message).unwrap_or_default() as u64;
            self.queues[direction as usize].controller.record_other_transfer(0, byte_count + MESSAGE_OVERHEAD_BYTES);
        }
    }

    pub fn has_spare_egress(&self, now: Timestamp) -> bool {
        self.queues[Direction::Egress as usize].controller.get_ready_time() <= now
    }

    pub fn push_message(&mut self, now: Timestamp, direction: Direction, bulk: BulkMessage) {
        self.probing_end_time = now + PROBING_TIMEOUT;
        let queue = &mut self.queues[direction as usize];
        queue.urgent_count += usize::from(bulk.is_urgent);
        let class = if bulk.is_urgent { Class::Guest } else { Class::Bulk };
        queue.messages.push(class, bulk.volume_id, bulk.byte_count, QueuedMessage { bulk, enqueue_time: now });
    }

    /// Passes the messages that may leave to `send`, and returns when the next one may.
    pub fn send_due_messages(
        &mut self,
        now: Timestamp,
        is_paced: bool,
        mut send: impl FnMut(NetworkOutput),
    ) -> Option<Timestamp> {
        if is_paced
            && now < self.probing_end_time
            && let Some((peer, volume_id)) = self.prober.poll_destination(now)
        {
            let message = Message::QueueProbe { volume_id, send_time: now.0 };
            send(NetworkOutput::Send { destination: NodeId::Server(peer), lane: Lane::Foreground, message });
        }
        self.queues.iter_mut().filter_map(|queue| queue.send_due_messages(now, is_paced, &mut send)).min()
    }
}

impl DirectionQueue {
    fn send_due_messages(
        &mut self,
        now: Timestamp,
        is_paced: bool,
        mut send: impl FnMut(NetworkOutput),
    ) -> Option<Timestamp> {
        self.controller.update_limits(now);
        loop {
            if is_paced
                && self.urgent_count == 0
                && (1..MAX_QUEUE_LENGTH).contains(&self.messages.len())
                && let Err(retry_time) = self.controller.request_start(now)
            {
                return Some(retry_time);
            }
            let queued = self.messages.pop()?;
            self.urgent_count -= usize::from(queued.bulk.is_urgent);
            let cost = queued.bulk.byte_count + MESSAGE_OVERHEAD_BYTES;
            let record_transfer =
                if queued.bulk.is_urgent { RateLimit::record_urgent_transfer } else { RateLimit::record_bulk_transfer };
            self.controller.modify_controller(now, |controller| record_transfer(&mut controller.limits[0], now, cost));
            send(queued.into_output(now));
        }
    }
}

impl QueuedMessage {
    /// Excludes the time in the queue from the lane's round trip.
    fn into_output(self, now: Timestamp) -> NetworkOutput {
        let BulkMessage { destination, mut message, .. } = self.bulk;
        let (lane, send_microseconds) = match &mut message {
            Message::Primary(Fenced { body: PrimaryMessage::BaseChunk { flow, .. }, .. }) => {
                (Lane::Base, &mut flow.send_microseconds)
            }
            Message::Follower(Fenced { body: FollowerMessage::BaseChunkReceived(receipt), .. }) => {
                (Lane::Foreground, &mut receipt.send_microseconds)
            }
            other => unreachable!("message={other:?} is neither a chunk nor a receipt"),
        };
        *send_microseconds = send_microseconds.saturating_add((now - self.enqueue_time).as_micros() as u64);
        NetworkOutput::Send { destination: NodeId::Server(destination), lane, message }
    }
}

#[cfg(test)]
mod tests {
    use tervol_protocol::{ReplicaId, Session};

    use super::*;

    fn create_chunk(volume_id: VolumeId, is_urgent: bool) -> BulkMessage {
        let body = PrimaryMessage::BaseChunk { sequence: 0, versions: Default::default(), flow: Default::default() };
        let message =
            Message::Primary(Fenced { volume_id, replica_id: ReplicaId(1), session: Session::default(), body });
        BulkMessage { volume_id, destination: ServerId(1), message, byte_count: 1 << 20, is_urgent }
    }

    #[test]
    fn send_urgent_chunks_while_others_wait() {
        let mut shaper = LinkShaper::new(&LinkLimits::default(), 0);
        let now = Timestamp(Duration::from_secs(1));
        let mut sent_volumes = Vec::new();
        for (volume_id, is_urgent) in [(1, false), (1, false), (2, true), (2, true)] {
            shaper.push_message(now, Direction::Egress, create_chunk(VolumeId(volume_id), is_urgent));
            shaper.send_due_messages(now, true, |output| {
                if let NetworkOutput::Send { message: Message::Primary(fenced), .. } = output {
                    sent_volumes.push(fenced.volume_id.0);
                }
            });
        }
        assert_eq!(sent_volumes, [1, 2, 2]);
        let deadline = shaper.send_due_messages(now, true, |_| panic!("the link is busy")).unwrap();
        assert_eq!(shaper.send_due_messages(deadline, true, drop), None);
    }

    #[test]
    fn keep_the_minimum_share_beside_urgent_chunks() {
        let mut shaper = LinkShaper::new(&LinkLimits::default(), 0);
        let mut now = Timestamp(Duration::from_secs(1));
        (0..3).for_each(|_| shaper.push_message(now, Direction::Egress, create_chunk(VolumeId(1), false)));
        let mut sent_count = 0;
        // An urgent lane saturates a link of 100 MiB/s for 3 s.
        for _ in 0..300 {
            shaper.push_message(now, Direction::Egress, create_chunk(VolumeId(2), true));
            shaper.queues[Direction::Egress as usize].controller.record_delay(Duration::from_millis(20));
            shaper.send_due_messages(now, true, |_| sent_count += 1);
            now = now + Duration::from_millis(10);
        }
        assert_eq!(sent_count, 303);
    }
}
