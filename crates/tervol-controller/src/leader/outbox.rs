//! Bounded queues of commands and messages. Overflow is loss, which retransmission and fingerprints repair.

use std::collections::VecDeque;

use tervol_protocol::{ControlCommand, Lane, Message, NetworkOutput, NodeId, VolumeId};

use crate::{ClusterState, Command};

const COMMAND_CAPACITY: usize = 1 << 16;
const MESSAGE_CAPACITY: usize = 1 << 18;

#[derive(Default)]
pub(super) struct Outbox {
    commands: Vec<Command>,
    messages: VecDeque<NetworkOutput>,
}

impl Outbox {
    pub fn propose(&mut self, command: Command) {
        if self.commands.len() < COMMAND_CAPACITY {
            self.commands.push(command);
        }
    }

    /// The reconciler then stops until the commands are taken, which leaves room for those of requests and admissions.
    pub fn has_full_batch(&self) -> bool {
        self.commands.len() >= COMMAND_CAPACITY / 4
    }

    pub fn send(&mut self, destination: NodeId, command: ControlCommand) {
        if self.messages.len() < MESSAGE_CAPACITY {
            let message = Message::ControlCommand(Box::new(command));
            self.messages.push_back(NetworkOutput::Send { destination, lane: Lane::Foreground, message });
        }
    }

    /// Sends the volume's config, or the fact that it was deleted or is not granted to `destination`.
    pub fn send_volume(&mut self, state: &ClusterState, destination: NodeId, volume_id: VolumeId) {
        match state.get_volumes().get(&volume_id) {
            Some(record) if matches!(destination, NodeId::Gateway(id) if !state.is_granted(id, &record.config.name)) => {
                let (cluster_id, revision) = (state.get_cluster_id(), state.get_revision());
                self.send(destination, ControlCommand::NotGranted { cluster_id, volume_id, revision });
            }
            Some(record) => self.send(destination, ControlCommand::Volume(record.config.clone())),
            // A greater ID was created under a later leader, which this one does not know of yet.
            None if volume_id.0 > state.get_revision().0 => {}
            None => self.send(
                destination,
                ControlCommand::VolumeDeleted {
                    cluster_id: state.get_cluster_id(),
                    volume_id,
                    revision: state.get_revision(),
                },
            ),
        }
    }

    pub fn take_commands(&mut self) -> Vec<Command> {
        std::mem::take(&mut self.commands)
    }

    pub fn poll_network_output(&mut self) -> Option<NetworkOutput> {
        self.messages.pop_front()
    }
}
