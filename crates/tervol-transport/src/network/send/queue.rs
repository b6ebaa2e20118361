//! The messages that wait for a connection.
//!
//! Each volume is a flow. A flow's messages leave in order, and flows alternate in fragments by deficit round-robin.

use std::collections::hash_map::Entry;
use std::sync::{Arc, Mutex, MutexGuard};

use rustc_hash::FxHashMap;
use tervol_flow::{Class, Scheduler};
use tervol_protocol::{ClusterVersion, Message, VolumeId};

use crate::network::frame::{FRAGMENT_BYTES, Frame, FrameDecoder, FramePart};

/// Far above the largest window of any sender, so only repetitions of messages that are still queued can reach it.
pub(crate) const MAX_FLOW_BYTES: usize = 4 * tervol_protocol::MAX_STREAM_BYTES as usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum FlowId {
    Volume(VolumeId),
    SnapshotReader(u64),
    Control,
}

impl FlowId {
    pub fn from_message(message: &Message) -> Self {
        match message {
            Message::ReaderReply(reply) => Self::SnapshotReader(reply.tag.reader_id),
            _ => message.find_volume_id().map_or(Self::Control, Self::Volume),
        }
    }
}

struct Flow {
    /// The key in the scheduler and on the wire. Beyond 256 flows some share a channel, and with it one FIFO.
    channel: u8,
    size_bytes: usize,
}

struct QueuedPart {
    flow_id: FlowId,
    part: FramePart,
}

impl QueuedPart {
    /// Payloads are shared with the sender's log or request queue, so most of this is no additional memory.
    fn get_size_bytes(&self) -> usize {
        self.part.get_encoded_bytes() + size_of::<Self>()
    }
}

/// The flows that have queued parts.
#[derive(Default)]
struct FlowTable {
    flows: FxHashMap<FlowId, Flow>,
    /// With the channels of `flows`, these are the first natural numbers modulo 256.
    free_channels: Vec<u8>,
}

impl FlowTable {
    fn open_flow(&mut self, flow_id: FlowId) -> &mut Flow {
        let next_channel = self.flows.len() as u8;
        let create_flow = || Flow { channel: self.free_channels.pop().unwrap_or(next_channel), size_bytes: 0 };
        self.flows.entry(flow_id).or_insert_with(create_flow)
    }

    fn release_part(&mut self, queued: &QueuedPart) {
        let Entry::Occupied(mut flow) = self.flows.entry(queued.flow_id) else { unreachable!("a part has a flow") };
        flow.get_mut().size_bytes -= queued.get_size_bytes();
        if flow.get().size_bytes == 0 {
            self.free_channels.push(flow.remove().channel);
        }
        if self.flows.is_empty() {
            self.free_channels.clear();
        }
    }
}

/// The node's thread adds messages, and the thread that runs the connection removes them.
#[derive(Clone, Default)]
pub(crate) struct SharedQueue(Arc<Mutex<SendQueue>>);

impl SharedQueue {
    pub fn lock_queue(&self) -> MutexGuard<'_, SendQueue> {
        self.0.lock().expect("no holder of the lock panics")
    }

    pub fn is_empty(&self) -> bool {
        self.lock_queue().get_size_bytes() == 0
    }
}

pub(crate) struct SendQueue {
    scheduler: Scheduler<u8, QueuedPart>,
    table: FlowTable,
}

impl Default for SendQueue {
    fn default() -> Self {
        Self { scheduler: Scheduler::new(FRAGMENT_BYTES as u32), table: FlowTable::default() }
    }
}

impl SendQueue {
    /// Returns the size on the wire, which is zero only for an empty queue.
    pub fn get_size_bytes(&self) -> usize {
        self.scheduler.get_queued_cost() as usize
    }

    /// Returns the new size of the flow.
    pub fn push_frame(&mut self, flow_id: FlowId, frame: Frame) -> usize {
        let Self { scheduler, table } = self;
        let flow = table.open_flow(flow_id);
        frame.split_into_parts(flow.channel, |part| {
            let queued = QueuedPart { flow_id, part };
            flow.size_bytes += queued.get_size_bytes();
            // A connection carries one class.
            scheduler.push(Class::Guest, flow.channel, queued.part.get_encoded_bytes() as u64, queued);
        });
        flow.size_bytes
    }

    /// Drops the flow's messages, except the remainder of a partially sent one, for which the receiver waits.
    pub fn discard_flow(&mut self, flow_id: FlowId) {
        let Self { scheduler, table } = self;
        if !table.flows.contains_key(&flow_id) {
            return;
        }
        let mut is_remainder = true;
        scheduler.retain(|_, queued| {
            if queued.flow_id != flow_id {
                return true;
            }
            is_remainder &= !queued.part.is_frame_start();
            if !is_remainder {
                table.release_part(queued);
            }
            is_remainder
        });
    }

    /// Empties a queue of which nothing has been sent, and whose frames have `version`. Each flow keeps its order.
    pub fn take_messages(&mut self, version: ClusterVersion) -> Vec<Message> {
        let (mut decoder, mut messages, mut bytes) = (FrameDecoder::new(version), Vec::new(), Vec::new());
        for part in self.pop_batch(usize::MAX) {
            bytes.clear();
            part.encode(&mut bytes);
            decoder.decode(&bytes, &mut messages).expect("this process has encoded the frames");
        }
        messages
    }

    /// The batch exceeds `limit_bytes` by less than one part.
    pub fn pop_batch(&mut self, limit_bytes: usize) -> Vec<FramePart> {
        let Self { scheduler, table } = self;
        let mut parts = Vec::new();
        let mut batch_bytes = 0;
        while batch_bytes < limit_bytes {
            let Some(queued) = scheduler.pop() else { break };
            table.release_part(&queued);
            batch_bytes += queued.part.get_encoded_bytes();
            queued.part.append_to(&mut parts);
        }
        parts
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::network::frame::tests::{build_frame, generate_write};

    struct Loopback {
        queue: SendQueue,
        decoder: FrameDecoder,
        received: Vec<Message>,
        transferred_bytes: usize,
    }

    impl Loopback {
        fn new() -> Self {
            let decoder = FrameDecoder::new(ClusterVersion::LATEST);
            Self { queue: SendQueue::default(), decoder, received: Vec::new(), transferred_bytes: 0 }
        }

        fn send_write(&mut self, random: &mut StdRng, volume_id: u64, size_bytes: usize) -> Message {
            let message = generate_write(random, volume_id, size_bytes);
            self.queue.push_frame(FlowId::from_message(&message), build_frame(&message));
            message
        }

        fn transfer_batch(&mut self, limit_bytes: usize) {
            let mut stream = Vec::new();
            self.queue.pop_batch(limit_bytes).iter().for_each(|part| part.encode(&mut stream));
            self.decoder.decode(&stream, &mut self.received).unwrap();
            self.transferred_bytes += stream.len();
        }

        fn transfer_all(&mut self) {
            while self.queue.get_size_bytes() > 0 {
                self.transfer_batch(usize::MAX);
            }
            assert_eq!(self.decoder.get_missing_bytes(), 0);
        }
    }

    #[test]
    fn preserve_the_order_of_each_volume() {
        for (seed, volume_count) in [1, 2, 3, 10, 255, 256, 257, 600].into_iter().enumerate() {
            let random = &mut StdRng::seed_from_u64(seed as u64);
            let mut link = Loopback::new();
            let mut expected = Vec::new();
            for index in 0..1500 {
                let size_bytes = random.random_range(1..100_000) >> random.random_range(0..3);
                expected.push(link.send_write(random, index % volume_count, size_bytes));
                if random.random_ratio(1, volume_count as u32) {
                    link.transfer_batch(random.random_range(1..300_000));
                }
            }
            link.transfer_all();
            expected.sort_by_key(Message::find_volume_id);
            link.received.sort_by_key(Message::find_volume_id);
            assert!(link.received == expected, "volume_count={volume_count}");
        }
    }

    #[test]
    fn take_unsent_messages_in_the_order_of_each_volume() {
        let random = &mut StdRng::seed_from_u64(1);
        let mut link = Loopback::new();
        let mut expected =
            Vec::from_iter((0..900).map(|index| link.send_write(random, index % 300, 1 << (index % 18))));
        let mut actual = link.queue.take_messages(ClusterVersion::LATEST);
        expected.sort_by_key(Message::find_volume_id);
        actual.sort_by_key(Message::find_volume_id);
        assert!(actual == expected && link.queue.get_size_bytes() == 0);
    }

    #[test]
    fn send_a_light_volume_within_one_round_of_fragments() {
        let random = &mut StdRng::seed_from_u64(1);
        let mut link = Loopback::new();
        (0..16).for_each(|index| drop(link.send_write(random, index % 4, 1 << 20)));
        link.transfer_batch(1);
        let expected = link.send_write(random, 9, 4096);
        while link.received.is_empty() {
            link.transfer_batch(1);
        }
        assert!(link.received == [expected]);
        assert!(link.transferred_bytes < 6 * FRAGMENT_BYTES, "transferred_bytes={}", link.transferred_bytes);
    }

    #[test]
    fn discard_only_the_unstarted_messages_of_one_flow() {
        let random = &mut StdRng::seed_from_u64(1);
        let mut link = Loopback::new();
        let started = link.send_write(random, 1, 1 << 20);
        link.transfer_batch(1);
        link.send_write(random, 1, 100);
        link.send_write(random, 1, 1 << 20);
        let other = link.send_write(random, 2, 100);
        link.queue.discard_flow(FlowId::Volume(VolumeId(1)));
        let later = link.send_write(random, 1, 100);
        link.transfer_all();
        assert!(link.received == [other, started, later]);
    }
}
