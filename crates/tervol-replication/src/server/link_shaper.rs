//! Gives a server's base lanes the capacity of its link that other messages leave.
//!
//! Outgoing chunks wait here for their path's window, the egress limit and the CPU quota. Receipts wait for the ingress limit and
//! the CPU quota, because each lets its lane send another chunk to this server. The lanes' windows bound both queues.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use tervol_flow::{Class, LinkBudget, PathWindow, Reference, ReferenceLatency, Scheduler, UrgentPriority};
use tervol_protocol::{
    BLOCK_BYTES, ChunkReceipt, Fenced, FollowerMessage, Lane, Message, NetworkOutput, NodeId, PrimaryMessage,
    RebuildSettings, ServerId, Timestamp,
};

use super::bulk_path::{BulkPath, Chunk, WINDOW_TIMEOUT};
use super::lane_counter::LaneCounter;
use super::operator_limit::OperatorLimit;
use super::path_counter::PathCounter;

/// Framing, TLS and TCP headers of one message.
const MESSAGE_OVERHEAD_BYTES: u64 = 100;
/// Above this many waiting receipts, a peer ignores its window, and they leave unpaced.
const MAX_RECEIPT_COUNT: usize = 4096;

/// Base lanes use these shares of the capacity that other messages leave. The chunks of several senders arrive at
/// irregular times, so the ingress needs more headroom.
const EGRESS_SHARE: f64 = 0.95;
const INGRESS_SHARE: f64 = 0.85;
/// A guest's request may wait for one chunk in each queue, so a chunk takes at most this long at the known capacity.
const MAX_CHUNK_DURATION: Duration = Duration::from_micros(350);

/// The least queue that a path tolerates if nothing else protects the guests. The NIC's speed does not, because the path may be slower.
const UNKNOWN_CAPACITY_QUEUE_DURATION: Duration = Duration::from_micros(500);
/// Guests overtake this queue, but still wait for the packets that are being processed.
const PRIORITY_QUEUE_DURATION: Duration = Duration::from_millis(1);
/// With a configured capacity the shapers set the rate. This bounds the queue if the setting is too high.
const KNOWN_CAPACITY_QUEUE_DURATION: Duration = Duration::from_millis(3);
/// Applies to a path that does not yield to guests, and to the disk during an urgent rebuild.
pub(super) const UNPACED_QUEUE_DURATION: Duration = Duration::from_millis(20);

pub(crate) struct QueuedReceipt {
    pub destination: ServerId,
    pub receipt: Fenced<ChunkReceipt>,
    pub chunk_bytes: u64,
    pub is_urgent: bool,
    pub arrival_time: Timestamp,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PathKey {
    pub destination: ServerId,
    pub is_urgent: bool,
}

/// The limits on the base lanes of all shards of one server.
#[derive(Clone, Default)]
pub struct LinkLimits {
    egress: LinkBudget,
    ingress: LinkBudget,
    egress_priority: UrgentPriority,
    ingress_priority: UrgentPriority,
    /// Zero if it is unknown.
    nic_bytes_per_second: Arc<AtomicU64>,
    lanes: LaneCounter,
    egress_path_count: Arc<AtomicUsize>,
    ingress_path_count: Arc<AtomicUsize>,
    pub(crate) operator_limit: OperatorLimit,
}

impl LinkLimits {
    pub fn set_nic_speed(&self, bytes_per_second: Option<u64>) {
        self.nic_bytes_per_second.store(bytes_per_second.unwrap_or(0), Ordering::Relaxed);
    }
}

pub(crate) struct LinkShaper {
    egress: LinkBudget,
    ingress: LinkBudget,
    egress_priority: UrgentPriority,
    ingress_priority: UrgentPriority,
    paths: BTreeMap<PathKey, BulkPath>,
    egress_paths: PathCounter,
    ingress_paths: PathCounter,
    turn_count: u64,
    receipts: Scheduler<ServerId, QueuedReceipt>,
    urgent_receipt_count: usize,
    /// When the last chunk of each active sender arrived.
    arrival_times: BTreeMap<ServerId, Timestamp>,
    nic_bytes_per_second: Arc<AtomicU64>,
    /// Bytes per second. While it is `None`, no message is counted or delayed.
    capacity: Option<u64>,
    pub lanes: LaneCounter,
    pub reference: ReferenceLatency,
    /// Until then, the process has no CPU time for chunks that are not urgent.
    pub cpu_ready_time: Timestamp,
}

impl LinkShaper {
    pub fn new(limits: &LinkLimits) -> Self {
        let LinkLimits { egress, ingress, nic_bytes_per_second, lanes, egress_path_count, ingress_path_count, .. } =
            limits.clone();
        Self {
            egress,
            ingress,
            egress_priority: limits.egress_priority.clone(),
            ingress_priority: limits.ingress_priority.clone(),
            paths: BTreeMap::new(),
            egress_paths: PathCounter::new(egress_path_count),
            ingress_paths: PathCounter::new(ingress_path_count),
            turn_count: 0,
            receipts: Scheduler::new(BLOCK_BYTES as u32),
            urgent_receipt_count: 0,
            arrival_times: BTreeMap::new(),
            nic_bytes_per_second,
            capacity: None,
            lanes,
            reference: ReferenceLatency::default(),
            cpu_ready_time: Timestamp::default(),
        }
    }

    pub fn apply_settings(&mut self, now: Timestamp, settings: &RebuildSettings, has_guests: bool, has_rebuild: bool) {
        let nic_share =
            self.nic_bytes_per_second.load(Ordering::Relaxed) / u64::from(settings.host_server_count.max(1));
        let is_yielding = settings.is_pacing_enabled && !settings.has_priority_queues;
        let capacity =
            Some(settings.link_bytes_per_second.unwrap_or(nic_share)).filter(|rate| is_yielding && *rate > 0);
        self.capacity = capacity.filter(|_| has_guests && has_rebuild);
        let max_chunk_bytes = capacity.map_or(u64::MAX, |rate| (rate as f64 * MAX_CHUNK_DURATION.as_secs_f64()) as u64);
        let path_count = self.egress_paths.set_own_count(self.paths.values().filter(|path| path.is_busy(now)).count());
        let own_reference = self.reference.find_reference().filter(|_| has_guests);
        let min_queue_duration = match settings.link_bytes_per_second {
            _ if settings.has_priority_queues => PRIORITY_QUEUE_DURATION,
            Some(_) => KNOWN_CAPACITY_QUEUE_DURATION,
            None => UNKNOWN_CAPACITY_QUEUE_DURATION,
        };
        for (key, path) in &mut self.paths {
            path.window.path_count = path_count.max(path.peer_path_count);
            path.window.max_chunk_bytes = max_chunk_bytes;
            let is_paced = settings.is_pacing_enabled && !key.is_urgent && (has_guests || !path.is_peer_without_guests);
            if !is_paced {
                path.window.set_tolerance(UNPACED_QUEUE_DURATION, None);
                continue;
            }
            let peer_reference = path.peer_reference.filter(|_| !path.is_peer_without_guests);
            let reference = own_reference.into_iter().chain(peer_reference).reduce(Reference::select_lower);
            path.window.set_tolerance(min_queue_duration, reference);
        }
    }

    /// Returns the bytes that a lane may have without a receipt, and those of its next chunk.
    pub fn get_lane_limits(&self, key: PathKey) -> (u64, u64) {
        let window = self.paths.get(&key).map_or_else(PathWindow::default, |path| path.window);
        (window.get_size_bytes(), window.compute_chunk_bytes())
    }

    pub fn record_sent_message(&mut self, now: Timestamp, message: &Message) {
        self.count_message(now, &self.egress, message);
    }

    pub fn record_received_message(&mut self, now: Timestamp, source: NodeId, message: &Message) {
        self.count_message(now, &self.ingress, message);
        if let Message::Follower(Fenced { volume_id, body: FollowerMessage::BaseChunkReceived(receipt), .. }) = *message
            && let NodeId::Server(destination) = source
        {
            let [first_key, last_key] = [false, true].map(|is_urgent| PathKey { destination, is_urgent });
            self.paths
                .range_mut(first_key..=last_key)
                .for_each(|(_, path)| path.record_receipt(now, volume_id, receipt));
        }
    }

    /// A chunk is counted when it or its receipt leaves the queue.
    fn count_message(&self, now: Timestamp, budget: &LinkBudget, message: &Message) {
        if let Some(capacity) = self.capacity
            && !matches!(message, Message::Primary(Fenced { body: PrimaryMessage::BaseChunk { .. }, .. }))
        {
            let byte_count = postcard::experimental::serialized_size(message).unwrap_or_default() as u64;
            budget.record_transfer(now, byte_count + MESSAGE_OVERHEAD_BYTES, capacity);
        }
    }

    fn count_chunk(&self, now: Timestamp, budget: &LinkBudget, share: f64, chunk_bytes: u64, is_urgent: bool) {
        let byte_count = chunk_bytes + MESSAGE_OVERHEAD_BYTES;
        match self.capacity {
            Some(capacity) if is_urgent => budget.record_transfer(now, byte_count, capacity),
            Some(capacity) => budget.record_bulk_transfer(now, byte_count, capacity, share),
            None => {}
        }
    }

    pub fn has_spare_egress(&self, now: Timestamp) -> bool {
        self.egress.get_ready_time().max(self.cpu_ready_time) <= now
    }

    pub fn push_chunk(&mut self, key: PathKey, chunk: Chunk) {
        self.paths.entry(key).or_default().push_chunk(chunk);
    }

    pub fn push_receipt(&mut self, queued: QueuedReceipt) {
        self.arrival_times.insert(queued.destination, queued.arrival_time);
        self.urgent_receipt_count += usize::from(queued.is_urgent);
        let class = if queued.is_urgent { Class::Guest } else { Class::Bulk };
        self.receipts.push(class, queued.destination, queued.chunk_bytes, queued);
    }

    /// Passes the messages that may leave to `send`, and returns when the next one may.
    pub fn send_due_messages(&mut self, now: Timestamp, mut send: impl FnMut(NetworkOutput)) -> Option<Timestamp> {
        self.paths.retain(|_, path| path.is_in_use(now));
        let retry_times = [self.send_chunks(now, &mut send).err(), self.send_receipts(now, &mut send).err()];
        retry_times.into_iter().chain(self.paths.values().map(|path| path.get_deadline(now))).flatten().min()
    }

    /// The paths take turns. Fails with the time at which the link and the CPU are free.
    fn send_chunks(&mut self, now: Timestamp, mut send: impl FnMut(NetworkOutput)) -> Result<(), Timestamp> {
        while let Some((&key, path)) = (self.paths.iter_mut())
            .filter(|(_, path)| path.can_send(now))
            .min_by_key(|(key, path)| (!key.is_urgent, path.last_turn))
        {
            if now < self.cpu_ready_time && !key.is_urgent {
                return Err(self.cpu_ready_time);
            }
            if !key.is_urgent {
                self.egress_priority.request_start(now)?;
            }
            if self.capacity.is_some() && !key.is_urgent {
                self.egress.request_start(now)?;
            }
            self.turn_count += 1;
            path.last_turn = self.turn_count;
            let Chunk { message, byte_count, .. } = path.pop_chunk(now);
            self.egress_priority.record_chunk(now, byte_count, key.is_urgent);
            self.count_chunk(now, &self.egress, EGRESS_SHARE, byte_count, key.is_urgent);
            send(NetworkOutput::Send { destination: NodeId::Server(key.destination), lane: Lane::Base, message });
        }
        Ok(())
    }

    /// Fails with the time at which the link and the CPU are free.
    fn send_receipts(&mut self, now: Timestamp, mut send: impl FnMut(NetworkOutput)) -> Result<(), Timestamp> {
        self.arrival_times.retain(|_, time| now - *time < WINDOW_TIMEOUT);
        let path_count = self.ingress_paths.set_own_count(self.arrival_times.len()) as u32;
        while !self.receipts.is_empty() {
            let is_paced = self.urgent_receipt_count == 0 && self.receipts.len() < MAX_RECEIPT_COUNT;
            if is_paced && now < self.cpu_ready_time {
                return Err(self.cpu_ready_time);
            }
            if is_paced {
                self.ingress_priority.request_start(now)?;
            }
            if is_paced && self.capacity.is_some() {
                self.ingress.request_start(now)?;
            }
            let queued = self.receipts.pop().expect("the queue is not empty");
            self.urgent_receipt_count -= usize::from(queued.is_urgent);
            self.ingress_priority.record_chunk(now, queued.chunk_bytes, queued.is_urgent);
            self.count_chunk(now, &self.ingress, INGRESS_SHARE, queued.chunk_bytes, queued.is_urgent);
            let Fenced { volume_id, replica_id, session, body } = queued.receipt;
            let reference = self.reference.find_reference();
            let delay_microseconds = (now - queued.arrival_time).as_micros() as u64;
            let body = FollowerMessage::BaseChunkReceived(ChunkReceipt {
                delay_microseconds,
                path_count,
                reference_microseconds: reference.map_or(0, |it| it.round_trip.as_micros() as u32),
                tolerated_microseconds: reference.map_or(0, |it| it.tolerated_delay.as_micros() as u32),
                ..body
            });
            let message = Message::Follower(Fenced { volume_id, replica_id, session, body });
            send(NetworkOutput::Send {
                destination: NodeId::Server(queued.destination),
                lane: Lane::Foreground,
                message,
            });
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tervol_protocol::{ReplicaId, Session, VolumeId};

    use super::*;

    const START_TIME: Timestamp = Timestamp(Duration::from_secs(1));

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
            let settings = RebuildSettings { link_bytes_per_second, host_server_count: 4, ..Default::default() };
            shaper.apply_settings(START_TIME, &settings, true, true);
            assert_eq!(shaper.capacity, expected);
        }
    }

    fn fence_body<Body>(volume_id: VolumeId, body: Body) -> Fenced<Body> {
        Fenced { volume_id, replica_id: ReplicaId(1), session: Session::default(), body }
    }

    fn push_chunk(shaper: &mut LinkShaper, volume_id: VolumeId, is_urgent: bool, is_window_ignored: bool) {
        let body = PrimaryMessage::BaseChunk { sequence: 0, versions: Default::default(), flow: Default::default() };
        let message = Message::Primary(fence_body(volume_id, body));
        let chunk = Chunk { volume_id, sequence: 0, message, byte_count: 1 << 20, is_window_ignored };
        shaper.push_chunk(PathKey { destination: ServerId(1), is_urgent }, chunk);
    }

    /// Returns the volumes of the sent chunks, and the deadline.
    fn send_chunks(shaper: &mut LinkShaper, now: Timestamp) -> (Vec<VolumeId>, Option<Timestamp>) {
        let mut volume_ids = Vec::new();
        let deadline = shaper.send_due_messages(now, |output| {
            if let NetworkOutput::Send { message: Message::Primary(fenced), .. } = output {
                volume_ids.push(fenced.volume_id);
            }
        });
        (volume_ids, deadline)
    }

    #[test]
    fn send_urgent_chunks_while_others_wait() {
        let mut shaper = create_shaper();
        let mut sent_volumes = Vec::new();
        for (volume_id, is_urgent) in [(1, false), (1, false), (2, true), (2, true)] {
            push_chunk(&mut shaper, VolumeId(volume_id), is_urgent, true);
            sent_volumes.extend(send_chunks(&mut shaper, START_TIME).0);
        }
        assert_eq!(sent_volumes, [1, 2, 2].map(VolumeId));
        let deadline = shaper.send_due_messages(START_TIME, |_| panic!("the link is busy")).unwrap();
        assert_eq!(send_chunks(&mut shaper, deadline), (vec![VolumeId(1)], None));
    }

    #[test]
    fn yield_to_urgent_chunks_without_a_known_capacity() {
        let mut shaper = LinkShaper::new(&LinkLimits::default());
        let mut sent_counts = [0; 2];
        for _ in 0..80 {
            [false, true]
                .into_iter()
                .for_each(|is_urgent| push_chunk(&mut shaper, VolumeId(is_urgent.into()), is_urgent, true));
            send_chunks(&mut shaper, START_TIME).0.iter().for_each(|volume_id| sent_counts[volume_id.0 as usize] += 1);
        }
        assert_eq!(sent_counts, [11, 80]);
    }

    #[test]
    fn hold_chunks_and_receipts_for_the_cpu_quota_unless_they_are_urgent() {
        let cpu_ready_time = START_TIME + Duration::from_millis(5);
        for is_urgent in [false, true] {
            let mut shaper = LinkShaper { cpu_ready_time, ..LinkShaper::new(&LinkLimits::default()) };
            push_chunk(&mut shaper, VolumeId(1), is_urgent, false);
            let body = ChunkReceipt {
                sequence: 0,
                delay_microseconds: 0,
                has_guest_traffic: true,
                path_count: 0,
                reference_microseconds: 0,
                tolerated_microseconds: 0,
            };
            let receipt = fence_body(VolumeId(2), body);
            shaper.push_receipt(QueuedReceipt {
                destination: ServerId(1),
                receipt,
                chunk_bytes: 1,
                is_urgent,
                arrival_time: START_TIME,
            });
            let results = [START_TIME, cpu_ready_time].map(|now| {
                let mut sent_count = 0;
                let deadline = shaper.send_due_messages(now, |_| sent_count += 1);
                (sent_count, deadline)
            });
            let expected = if is_urgent { [(2, None), (0, None)] } else { [(0, Some(cpu_ready_time)), (2, None)] };
            assert_eq!(results, expected, "is_urgent={is_urgent}");
        }
    }

    #[test]
    fn keep_the_minimum_share_beside_urgent_chunks() {
        let mut shaper = create_shaper();
        (0..3).for_each(|_| push_chunk(&mut shaper, VolumeId(1), false, false));
        let mut sent_count = 0;
        // An urgent lane saturates a link of 100 MiB/s for 3 s.
        for step in 0..300 {
            push_chunk(&mut shaper, VolumeId(2), true, true);
            sent_count += send_chunks(&mut shaper, START_TIME + step * Duration::from_millis(10)).0.len();
        }
        assert_eq!(sent_count, 303);
    }

    #[test]
    fn share_one_window_that_a_lost_chunk_does_not_close() {
        let mut shaper = LinkShaper::new(&LinkLimits::default());
        (1..=3).for_each(|volume_id| push_chunk(&mut shaper, VolumeId(volume_id), false, false));
        assert_eq!(send_chunks(&mut shaper, START_TIME).0, [VolumeId(1)]);
        for (server_id, volume_id, expected) in [(2, 1, None), (1, 2, None), (1, 1, Some(VolumeId(2))), (1, 1, None)] {
            let receipt = ChunkReceipt {
                sequence: 0,
                delay_microseconds: u64::MAX,
                has_guest_traffic: true,
                path_count: 0,
                reference_microseconds: 0,
                tolerated_microseconds: 0,
            };
            let message =
                Message::Follower(fence_body(VolumeId(volume_id), FollowerMessage::BaseChunkReceived(receipt)));
            shaper.record_received_message(START_TIME, NodeId::Server(ServerId(server_id)), &message);
            assert_eq!(send_chunks(&mut shaper, START_TIME).0, expected.as_slice());
        }
        let deadline = send_chunks(&mut shaper, START_TIME).1.unwrap();
        assert_eq!(send_chunks(&mut shaper, deadline), (vec![VolumeId(3)], None));
    }
}
