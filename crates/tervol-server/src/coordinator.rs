//! Presents the shards of a server to the controller as one server.
//!
//! Each shard is a [`crate::ShardCore`] with its own store. The coordinator passes each command to the shards that it
//! concerns, and merges what all shards report. No guest request or log record passes through it.

mod gather;
mod key_owners;
mod merge;

use std::collections::{BTreeSet, VecDeque};

use tervol_protocol::{
    ClusterId, ControlCommand, ControlRequest, Heartbeat, Inventory, Lane, MAX_SHARD_COUNT, Message, NetworkOutput,
    Node, NodeId, Registration, ShardKey, Timestamp, VolumeConfig,
};
use tervol_replication::Timeouts;

use self::gather::Gather;
use self::key_owners::KeyOwners;
use crate::{ServerError, ServerOptions};

/// What a shard has found on the disk.
#[derive(Clone, Debug, Default)]
pub struct ShardContent {
    /// `None` without a replica and a controller position.
    pub cluster_id: Option<ClusterId>,
    pub keys: BTreeSet<ShardKey>,
}

#[derive(Clone, Debug)]
pub enum ShardInput {
    /// Precedes every other input, also from the network.
    Start {
        /// That of the replicas in any shard.
        cluster_id: Option<ClusterId>,
        shard_count: usize,
        /// A key that the shard owns.
        first_key: Option<ShardKey>,
    },
    HeartbeatDue,
    FromController(Message),
    ControllerDisconnected,
}

pub struct Coordinator {
    timeouts: Timeouts,
    owners: KeyOwners,
    shard_count: usize,
    heartbeats: Gather<Heartbeat>,
    registrations: Gather<Registration>,
    inventories: Gather<Inventory>,
    /// The server answers a ping only if every shard does, so a shard whose thread hangs makes it silent.
    pongs: Gather<()>,
    /// As of the last heartbeat.
    has_assignments: bool,
    /// As of the last part of a heartbeat.
    is_disk_stalled: bool,
    /// An idle shard sends no performance report, so this one tests the link.
    busiest_shard: usize,
    /// When the shards were last asked for a heartbeat.
    heartbeat_time: Option<Timestamp>,
    shard_inputs: VecDeque<(usize, ShardInput)>,
    controller_messages: VecDeque<Message>,
}

impl Coordinator {
    /// `contents` has one element per shard.
    pub fn new(options: &ServerOptions, contents: &[ShardContent]) -> Result<Self, ServerError> {
        let owners = KeyOwners::new(contents, options.shards.count)?;
        let cluster_id = contents.iter().find_map(|content| content.cluster_id);
        let shard_count = contents.len();
        let build_start =
            |shard| ShardInput::Start { cluster_id, shard_count, first_key: owners.find_first_key(shard) };
        Ok(Self {
            timeouts: Timeouts::new(options.failure_timeout),
            shard_inputs: (0..shard_count).map(|shard| (shard, build_start(shard))).collect(),
            owners,
            shard_count,
            heartbeats: Gather::new(shard_count),
            registrations: Gather::new(shard_count),
            inventories: Gather::new(shard_count),
            pongs: Gather::new(shard_count),
            has_assignments: false,
            is_disk_stalled: false,
            busiest_shard: 0,
            heartbeat_time: None,
            controller_messages: VecDeque::new(),
        })
    }

    /// Returns the shard of each key.
    pub fn get_key_owners(&self) -> [usize; MAX_SHARD_COUNT] {
        self.owners.get_all()
    }

    pub fn poll_shard_input(&mut self) -> Option<(usize, ShardInput)> {
        self.shard_inputs.pop_front()
    }

    /// Takes a result of [`crate::ShardCore::poll_controller_message`].
    pub fn handle_shard_message(&mut self, shard: usize, message: Message) {
        let message = match message {
            Message::Pong => self.pongs.add_part(shard, (), |(), ()| ()).map(|()| Message::Pong),
            Message::ControlRequest(request) => {
                self.merge_request(shard, *request).map(|request| Message::ControlRequest(Box::new(request)))
            }
            message => Some(message),
        };
        self.controller_messages.extend(message);
    }

    /// Returns `None` while the part of another shard is missing.
    fn merge_request(&mut self, shard: usize, request: ControlRequest) -> Option<ControlRequest> {
        match request {
            ControlRequest::Heartbeat(part) => {
                // A shard reports the start and the end of a stall without a request, and the others must then report too.
                if self.is_disk_stalled != part.is_disk_stalled {
                    self.is_disk_stalled = part.is_disk_stalled;
                    let other_shards = (0..self.shard_count).filter(|other_shard| *other_shard != shard);
                    self.shard_inputs.extend(other_shards.map(|other_shard| (other_shard, ShardInput::HeartbeatDue)));
                }
                let heartbeat = self.heartbeats.add_part(shard, part, merge::merge_heartbeats)?;
                self.has_assignments = heartbeat.has_assignments;
                let performance = heartbeat.telemetry.as_ref().and_then(|telemetry| telemetry.performance.as_ref());
                if let Some(volume) = performance.and_then(|report| report.busiest_volumes.first()) {
                    self.busiest_shard = self.owners.get_owner(volume.volume_id);
                }
                Some(ControlRequest::Heartbeat(heartbeat))
            }
            ControlRequest::Register(part) => {
                self.registrations.add_part(shard, part, merge::merge_registrations).map(ControlRequest::Register)
            }
            ControlRequest::Inventory(part) => {
                self.inventories.add_part(shard, part, merge::merge_inventories).map(ControlRequest::Inventory)
            }
            request => Some(request),
        }
    }

    fn send_command(&mut self, shard: usize, command: ControlCommand) {
        self.shard_inputs.push_back((shard, ShardInput::FromController(Message::ControlCommand(Box::new(command)))));
    }

    fn broadcast_input(&mut self, input: &ShardInput) {
        self.shard_inputs.extend((0..self.shard_count).map(|shard| (shard, input.clone())));
    }

    fn route_command(&mut self, mut command: ControlCommand) {
        match &mut command {
            // A shard deletes the replicas that its list omits. `KeyOwners` gives it the key of each replica that it holds.
            ControlCommand::Assignments { configs, .. } => {
                let mut lists: Vec<Vec<VolumeConfig>> = vec![Vec::new(); self.shard_count];
                configs.drain(..).for_each(|config| lists[self.owners.get_owner(config.volume_id)].push(config));
                for (shard, list) in lists.into_iter().enumerate() {
                    let mut part = command.clone();
                    if let ControlCommand::Assignments { configs, .. } = &mut part {
                        *configs = list;
                    }
                    self.send_command(shard, part);
                }
            }
            &mut ControlCommand::Volume(VolumeConfig { volume_id, .. }) => {
                self.send_command(self.owners.get_owner(volume_id), command)
            }
            ControlCommand::StorePosition { .. } => self.send_command(0, command),
            ControlCommand::TestLink { .. } => self.send_command(self.busiest_shard, command),
            // A shard ignores a command for a volume that it lacks.
            _ => self.broadcast_input(&ShardInput::FromController(Message::ControlCommand(Box::new(command)))),
        }
    }
}

impl Node for Coordinator {
    fn handle_message(&mut self, _: Timestamp, source: NodeId, message: Message) {
        match (source, message) {
            (NodeId::Controller, Message::ControlCommand(command)) => self.route_command(*command),
            (NodeId::Controller, message @ (Message::Ping | Message::Pong)) => {
                self.broadcast_input(&ShardInput::FromController(message))
            }
            _ => {}
        }
    }

    fn handle_disconnect(&mut self, _: Timestamp, peer: NodeId) {
        if peer == NodeId::Controller {
            self.broadcast_input(&ShardInput::ControllerDisconnected);
            // The next leader sends no config before it has received a heartbeat.
            self.heartbeat_time = None;
        }
    }

    fn advance(&mut self, now: Timestamp) -> Timestamp {
        let Timeouts { controller_heartbeat_interval, registration_interval, .. } = self.timeouts;
        let interval = if self.has_assignments { controller_heartbeat_interval } else { registration_interval };
        if let Some(deadline) = self.heartbeat_time.map(|time| time + interval).filter(|deadline| now < *deadline) {
            return deadline;
        }
        self.heartbeat_time = Some(now);
        self.heartbeats.clear_parts();
        self.broadcast_input(&ShardInput::HeartbeatDue);
        now + interval
    }

    fn poll_network_output(&mut self) -> Option<NetworkOutput> {
        let message = self.controller_messages.pop_front()?;
        Some(NetworkOutput::Send { destination: NodeId::Controller, lane: Lane::Control, message })
    }
}
