//! Gives a server's base lanes the capacity of its link that other messages leave.
//!
//! Outgoing chunks wait here for the egress limit. Receipts wait for the ingress limit, because each lets its lane send
//! another chunk to this server. The lanes' windows bound both queues.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tervol_flow::{Class, LinkBudget, Scheduler};
use tervol_protocol::{
    Fenced, FollowerMessage, Lane, Message, NetworkOutput, NodeId, PrimaryMessage, RebuildSettings, ServerId,
    Timestamp, VolumeId,
};

use super::lane_counter::LaneCounter;
use super::operator_limit::OperatorLimit;

pub(crate) const MIN_CHUNK_BYTES: u64 = 4 << 10;

/// Framing, TLS and TCP headers of one message.
const MESSAGE_OVERHEAD_BYTES: u64 = 100;
/// Above this many waiting messages in one direction, a peer ignores its window, and messages leave unpaced.
const MAX_QUEUE_LENGTH: usize = 4096;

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
    budget: LinkBudget,
    messages: Scheduler<VolumeId, QueuedMessage>,
    urgent_count: usize,
}

/// The limits on the base lanes of all shards of one server.
#[derive(Clone, Default)]
pub struct LinkLimits {
    /// By `Direction`.
    budgets: [LinkBudget; 2],
    /// Zero if it is unknown.
    nic_bytes_per_second: Arc<AtomicU64>,
    lanes: LaneCounter,
    pub(crate) operator_limit: OperatorLimit,
}

impl LinkLimits {
    pub fn set_nic_speed(&self, bytes_per_second: Option<u64>) {
        self.nic_bytes_per_second.store(bytes_per_second.unwrap_or(0), Ordering::Relaxed);
    }
}

pub(crate) struct LinkShaper {
    /// By `Direction`.
    queues: [DirectionQueue; 2],
    nic_bytes_per_second: Arc<AtomicU64>,
    /// Bytes per second. While it is `None`, no message is counted or delayed.
    capacity: Option<u64>,
    pub lanes: LaneCounter,
}

impl LinkShaper {
    pub fn new(limits: &LinkLimits) -> Self {
        let queues = limits.budgets.clone().map(|budget| DirectionQueue {
            budget,
            messages: Scheduler::new(MIN_CHUNK_BYTES as u32),
            urgent_count: 0,
        });
        let nic_bytes_per_second = limits.nic_bytes_per_second.clone();
        Self { queues, nic_bytes_per_second, capacity: None, lanes: limits.lanes.clone() }
    }

    pub fn update_capacity(&mut self, settings: &RebuildSettings, is_paced: bool) {
        let nic_share =
            self.nic_bytes_per_second.load(Ordering::Relaxed) / u64::from(settings.host_server_count.max(1));
        let capacity = settings.link_bytes_per_second.unwrap_or(nic_share);
        self.capacity = (is_paced && capacity > 0).then_some(capacity);
    }

    /// Counts a message as it crosses the link. A chunk is counted when it or its receipt leaves the queue.
    pub fn record_message(&self, now: Timestamp, direction: Direction, message: &Message) {
        if let Some(capacity) = self.capacity
            && !matches!(message, Message::Primary(Fenced { body: PrimaryMessage::BaseChunk { .. }, .. }))
        {
            let byte_count = postcard::experimental::serialized_size(message).unwrap_or_default() as u64;
            self.queues[direction as usize].budget.record_transfer(now, byte_count + MESSAGE_OVERHEAD_BYTES, capacity);
        }
    }

    pub fn has_spare_egress(&self, now: Timestamp) -> bool {
        self.queues[Direction::Egress as usize].budget.get_ready_time() <= now
    }

    pub fn push_message(&mut self, now: Timestamp, direction: Direction, bulk: BulkMessage) {
        let queue = &mut self.queues[direction as usize];
        queue.urgent_count += usize::from(bulk.is_urgent);
        let class = if bulk.is_urgent { Class::Guest } else { Class::Bulk };
        queue.messages.push(class, bulk.volume_id, bulk.byte_count, QueuedMessage { bulk, enqueue_time: now });
    }

    /// Passes the messages that may leave to `send`, and returns when the next one may.
    pub fn send_due_messages(&mut self, now: Timestamp, mut send: impl FnMut(NetworkOutput)) -> Option<Timestamp> {
        self.queues.iter_mut().filter_map(|queue| queue.send_due_messages(now, self.capacity, &mut send)).min()
    }
}

impl DirectionQueue {
    fn send_due_messages(
        &mut self,
        now: Timestamp,
        capacity: Option<u64>,
        mut send: impl FnMut(NetworkOutput),
    ) -> Option<Timestamp> {
        loop {
            if capacity.is_some()
                && self.urgent_count == 0
                && (1..MAX_QUEUE_LENGTH).contains(&self.messages.len())
                && let Err(retry_time) = self.budget.request_start(now)
            {
                return Some(retry_time);
            }
            let queued = self.messages.pop()?;
            self.urgent_count -= usize::from(queued.bulk.is_urgent);
            if let Some(capacity) = capacity {
                let record_transfer =
                    if queued.bulk.is_urgent { LinkBudget::record_transfer } else { LinkBudget::record_bulk_transfer };
                record_transfer(&self.budget, now, queued.bulk.byte_count + MESSAGE_OVERHEAD_BYTES, capacity);
            }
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
    use std::time::Duration;

    use tervol_protocol::{ReplicaId, Session};

    use super::*;

    fn create_shaper() -> LinkShaper {
        LinkShaper { capacity: Some(100 << 20), ..LinkShaper::new(&LinkLimits::default()) }
    }

    #[test]
    fn prefer_the_configured_capacity_to_a_share_of_the_nic() {
        let limits = LinkLimits::default();
        let mut shaper = LinkShaper::new(&limits);
        for (nic_speed, link_bytes_per_second, expected) in
            [(None, None, None), (Some(1200), None, Some(300)), (Some(1200), Some(500), Some(500))]
        {
            limits.set_nic_speed(nic_speed);
            shaper.update_capacity(
                &RebuildSettings { link_bytes_per_second, host_server_count: 4, ..Default::default() },
                true,
            );
            assert_eq!(shaper.capacity, expected);
        }
    }

    fn create_chunk(volume_id: VolumeId, is_urgent: bool) -> BulkMessage {
        let body = PrimaryMessage::BaseChunk { sequence: 0, versions: Default::default(), flow: Default::default() };
        let message =
            Message::Primary(Fenced { volume_id, replica_id: ReplicaId(1), session: Session::default(), body });
        BulkMessage { volume_id, destination: ServerId(1), message, byte_count: 1 << 20, is_urgent }
    }

    #[test]
    fn send_urgent_chunks_while_others_wait() {
        let mut shaper = create_shaper();
        let now = Timestamp(Duration::from_secs(1));
        let mut sent_volumes = Vec::new();
        for (volume_id, is_urgent) in [(1, false), (1, false), (2, true), (2, true)] {
            shaper.push_message(now, Direction::Egress, create_chunk(VolumeId(volume_id), is_urgent));
            shaper.send_due_messages(now, |output| {
                if let NetworkOutput::Send { message: Message::Primary(fenced), .. } = output {
                    sent_volumes.push(fenced.volume_id.0);
                }
            });
        }
        assert_eq!(sent_volumes, [1, 2, 2]);
        let deadline = shaper.send_due_messages(now, |_| panic!("the link is busy")).unwrap();
        assert_eq!(shaper.send_due_messages(deadline, drop), None);
    }

    #[test]
    fn keep_the_minimum_share_beside_urgent_chunks() {
        let mut shaper = create_shaper();
        let mut now = Timestamp(Duration::from_secs(1));
        (0..3).for_each(|_| shaper.push_message(now, Direction::Egress, create_chunk(VolumeId(1), false)));
        let mut sent_count = 0;
        // An urgent lane saturates a link of 100 MiB/s for 3 s.
        for _ in 0..300 {
            shaper.push_message(now, Direction::Egress, create_chunk(VolumeId(2), true));
            shaper.send_due_messages(now, |_| sent_count += 1);
            now = now + Duration::from_millis(10);
        }
        assert_eq!(sent_count, 303);
    }
}
