//! The threads of one server process: its shards, their coordinator, and the queues between them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::prelude::*;
use rand::rngs::SmallRng;
use tervol_protocol::{Message, NetworkOutput, Node, NodeId, Timestamp};
use tervol_server::{
    Coordinator, Counters, ReplicaSnapshot, ServerError, ServerOptions, ShardContent, ShardCore, ShardInput,
    SharedResources,
};
use tervol_storage::{DiskCompletion, DiskQueue, DiskRequest};

/// A thread is sometimes not scheduled for this many times its usual delay.
const PREEMPTION_FACTOR: u32 = 50;
const PREEMPTION_PROBABILITY: f64 = 0.02;

/// One boot in this many defers background steps, which multiplies its events.
const DEFERRING_BOOT_STRIDE: u64 = 4;
const TURN_STEP_COUNT: usize = 2;

/// A channel between two threads. Each item has the time at which it can be received.
type Channel<Item> = VecDeque<(Timestamp, Item)>;

fn receive_item<Item>(channel: &mut Channel<Item>, now: Timestamp) -> Option<Item> {
    channel.pop_front_if(|(time, _)| *time <= now).map(|(_, item)| item)
}

struct Shard {
    core: ShardCore,
    disk: DiskQueue,
    content: Option<ShardContent>,
    is_started: bool,
    /// Zero after an input.
    deadline: Timestamp,
    inputs: Channel<ShardInput>,
    controller_messages: Channel<Message>,
}

impl Shard {
    fn wake_core(&mut self) -> &mut ShardCore {
        self.deadline = Timestamp::default();
        &mut self.core
    }

    fn get_deadline(&self) -> Timestamp {
        let input_time = self.inputs.front().map(|(time, _)| *time);
        let message_time = self.controller_messages.front().map(|(time, _)| *time);
        input_time.into_iter().chain(message_time).fold(self.deadline, Ord::min)
    }
}

struct ThreadDelays {
    random: SmallRng,
    max_delay: Duration,
}

impl ThreadDelays {
    fn sample_delay(&mut self) -> Duration {
        let factor = if self.random.random_bool(PREEMPTION_PROBABILITY) { PREEMPTION_FACTOR } else { 1 };
        self.max_delay.mul_f64(self.random.random()) * factor
    }
}

pub(crate) struct ServerProcess {
    options: ServerOptions,
    pub resources: SharedResources,
    shards: Vec<Shard>,
    /// `None` until every shard has opened its store.
    coordinator: Option<Result<Coordinator, ServerError>>,
    delays: ThreadDelays,
    /// The shard that sent the last echo to each peer. Its connection carries the reply.
    echo_shards: BTreeMap<NodeId, usize>,
    outputs: VecDeque<NetworkOutput>,
}

impl ServerProcess {
    pub fn new(options: ServerOptions, max_thread_delay: Duration) -> Self {
        let resources = SharedResources::default();
        let create_shard = |shard| {
            let disk = DiskQueue::new();
            Shard {
                core: ShardCore::new(options.clone(), shard, resources.clone(), disk.clone()),
                disk,
                content: None,
                is_started: false,
                deadline: Timestamp::default(),
                inputs: Channel::new(),
                controller_messages: Channel::new(),
            }
        };
        Self {
            shards: (0..options.shards.count).map(create_shard).collect(),
            coordinator: None,
            delays: ThreadDelays { random: SmallRng::seed_from_u64(options.boot_id.0), max_delay: max_thread_delay },
            echo_shards: BTreeMap::new(),
            outputs: VecDeque::new(),
            options,
            resources,
        }
    }

    pub fn iter_cores(&self) -> impl Iterator<Item = &ShardCore> {
        self.shards.iter().map(|shard| &shard.core)
    }

    pub fn iter_cores_mut(&mut self) -> impl Iterator<Item = &mut ShardCore> {
        self.shards.iter_mut().map(|shard| &mut shard.core)
    }

    pub fn get_fatal_error(&self) -> Option<&ServerError> {
        self.iter_cores().find_map(ShardCore::get_fatal_error).or_else(|| self.coordinator.as_ref()?.as_ref().err())
    }

    pub fn get_counters(&self) -> Counters {
        let mut counters = Counters::default();
        self.iter_cores().for_each(|core| counters.add_shard(&core.get_counters()));
        counters
    }

    pub fn get_retained_bytes(&self) -> u64 {
        self.iter_cores().map(ShardCore::get_retained_bytes).sum()
    }

    pub fn inspect_replicas(&self) -> Vec<ReplicaSnapshot> {
        self.iter_cores().flat_map(ShardCore::inspect_replicas).collect()
    }

    /// Also returns the shard.
    pub fn poll_disk_request(&self) -> Option<(usize, DiskRequest)> {
        self.shards.iter().enumerate().find_map(|(index, shard)| Some((index, shard.disk.poll_request()?)))
    }

    pub fn complete_disk_request(&mut self, shard: usize, completion: DiskCompletion) {
        self.shards[shard].disk.complete(completion);
        self.shards[shard].wake_core();
    }

    /// Calls `deliver` for the shard `target`, or else for all.
    fn deliver_input(&mut self, target: Option<usize>, mut deliver: impl FnMut(&mut ShardCore)) {
        let shards = target.map_or(0..self.shards.len(), |shard| shard..shard + 1);
        self.shards[shards].iter_mut().filter(|shard| shard.is_started).for_each(|shard| deliver(shard.wake_core()));
    }

    fn advance_shard(&mut self, now: Timestamp, index: usize) {
        let shard = &mut self.shards[index];
        while let Some(input) = receive_item(&mut shard.inputs, now) {
            shard.is_started = true;
            shard.wake_core().handle_input(now, input);
        }
        if now < shard.deadline {
            return;
        }
        shard.deadline = shard.core.advance(now);
        if let Some(store) =
            shard.core.get_store().filter(|_| self.options.boot_id.0.is_multiple_of(DEFERRING_BOOT_STRIDE))
        {
            // As in the real event loop, the next inputs may precede the remaining steps.
            store.defer_background_steps();
            for _ in 0..TURN_STEP_COUNT {
                if store.start_background_step() {
                    shard.deadline = now;
                }
            }
        }
        shard.content = shard.content.take().or(shard.core.take_content());
        while let Some(output) = shard.core.poll_network_output() {
            if let NetworkOutput::Send { destination, message: Message::Echo { .. }, .. } = output {
                self.echo_shards.insert(destination, index);
            }
            self.outputs.push_back(output);
        }
        while let Some(message) = shard.core.poll_controller_message() {
            shard.controller_messages.push_back((now + self.delays.sample_delay(), message));
        }
    }

    fn advance_coordinator(&mut self, now: Timestamp) -> Option<Timestamp> {
        if self.coordinator.is_none() {
            let contents: Vec<_> = self.shards.iter().map(|shard| shard.content.clone()).collect::<Option<_>>()?;
            self.coordinator = Some(Coordinator::new(&self.options, &contents));
        }
        let coordinator = self.coordinator.as_mut()?.as_mut().ok()?;
        for (index, shard) in self.shards.iter_mut().enumerate() {
            while let Some(message) = receive_item(&mut shard.controller_messages, now) {
                coordinator.handle_shard_message(index, message);
            }
        }
        let deadline = coordinator.advance(now);
        while let Some((index, input)) = coordinator.poll_shard_input() {
            self.shards[index].inputs.push_back((now + self.delays.sample_delay(), input));
        }
        self.outputs.extend(std::iter::from_fn(|| coordinator.poll_network_output()));
        Some(deadline)
    }
}

impl Node for ServerProcess {
    fn handle_message(&mut self, now: Timestamp, source: NodeId, message: Message) {
        let Some(Ok(coordinator)) = &mut self.coordinator else { return };
        let target = match &message {
            _ if source == NodeId::Controller => return coordinator.handle_message(now, source, message),
            Message::Pong => return self.deliver_input(None, |core| core.handle_message(now, source, Message::Pong)),
            Message::EchoReply { .. } => self.echo_shards.get(&source).copied().unwrap_or_default(),
            message => coordinator.get_key_owners()[message.find_shard_key().unwrap_or_default().get_index()],
        };
        if self.shards[target].is_started {
            self.shards[target].wake_core().handle_message(now, source, message);
        }
    }

    fn handle_partial_message(&mut self, now: Timestamp, source: NodeId) {
        self.deliver_input(None, |core| core.handle_partial_message(now, source));
    }

    fn handle_disconnect(&mut self, now: Timestamp, peer: NodeId) {
        match &mut self.coordinator {
            Some(Ok(coordinator)) if peer == NodeId::Controller => coordinator.handle_disconnect(now, peer),
            _ => self.deliver_input(None, |core| core.handle_disconnect(now, peer)),
        }
    }

    fn advance(&mut self, now: Timestamp) -> Timestamp {
        self.advance_coordinator(now);
        (0..self.shards.len()).for_each(|index| self.advance_shard(now, index));
        let deadlines = self.advance_coordinator(now).into_iter().chain(self.shards.iter().map(Shard::get_deadline));
        deadlines.min().expect("a server has a shard").max(now)
    }

    fn poll_network_output(&mut self) -> Option<NetworkOutput> {
        self.outputs.pop_front()
    }
}
