//! Bounded queues of commands and messages. Overflow is loss, which retransmission and fingerprints repair.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{
    ControlCommand, Lane, Message, NetworkOutput, NodeId, Revision, ServerId, SnapshotAction, VolumeConfig, VolumeId,
};

use crate::state::{WITNESSED_EPOCH_INTERVAL, compute_seal_quorum};
use crate::{ClusterState, Command, VolumeChange};

const COMMAND_CAPACITY: usize = 1 << 16;
const MESSAGE_CAPACITY: usize = 1 << 18;

#[derive(Default)]
pub(super) struct Outbox {
    commands: Vec<Command>,
    /// Each is proposed once the witnesses have stored its revision.
    unwitnessed_commands: BTreeMap<VolumeId, (Revision, Command)>,
    messages: VecDeque<NetworkOutput>,
}

impl Outbox {
    pub fn propose(&mut self, command: Command) {
        if self.commands.len() < COMMAND_CAPACITY {
            self.commands.push(command);
        }
    }

    /// A promotion waits until the witnesses have stored the config that it changes, so that the volume's lock in any copy
    /// of the state expects it. The lock also needs a bound on the epochs of the elections that too few replicas have stored.
    pub fn propose_after_witnesses(&mut self, state: &ClusterState, command: Command) {
        let find_config = |volume_id| state.get_volumes().get(volume_id).map(|record| &record.config);
        let config = match &command {
            Command::ProposeMembers { proposal, .. } => find_config(&proposal.volume_id)
                .filter(|config| proposal.members.iter().any(|id| config.find_member(*id).is_none())),
            Command::Elect { winner, reports } => find_config(&winner.volume_id).filter(|config| {
                reports.len() < compute_seal_quorum(config).max(2)
                    && config.epoch.0.is_multiple_of(WITNESSED_EPOCH_INTERVAL)
            }),
            _ => None,
        };
        match config.filter(|_| !mutation::is_enabled(Mutation::PromoteWithoutWitnesses)) {
            Some(config) => drop(self.unwitnessed_commands.insert(config.volume_id, (config.revision, command))),
            None => self.propose(command),
        }
    }

    pub fn propose_witnessed_commands(&mut self, mut is_witnessed: impl FnMut(Revision) -> bool) {
        let entries = self.unwitnessed_commands.extract_if(.., |_, (revision, _)| is_witnessed(*revision));
        Vec::from_iter(entries).into_iter().for_each(|(_, (_, command))| self.propose(command));
    }

    pub fn count_commands(&self) -> usize {
        self.commands.len()
    }

    /// Gives `actor` and the idempotency token `token` to the selected commands from `first_index` on.
    pub fn attribute_commands(
        &mut self,
        first_index: usize,
        actor: Option<&str>,
        token: Option<u64>,
        is_selected: impl Fn(&Command) -> bool,
    ) {
        for command in self.commands[first_index..].iter_mut().filter(|command| is_selected(command)) {
            *command = command.clone().with_actor(actor).with_token(token);
        }
    }

    /// The reconciler then stops until the commands are taken, which leaves room for those of requests and admissions.
    pub fn has_full_batch(&self) -> bool {
        self.commands.len() >= COMMAND_CAPACITY / 4
    }

    pub fn send(&mut self, destination: NodeId, command: ControlCommand) {
        let message = Message::ControlCommand(Box::new(command));
        self.extend([NetworkOutput::Send { destination, lane: Lane::Control, message }]);
    }

    /// Sends the volume's config, or the fact that it was deleted or is not granted to `destination`.
    pub fn send_volume(&mut self, state: &ClusterState, destination: NodeId, volume_id: VolumeId) {
        if matches!(destination, NodeId::Server(server_id) if !state.can_assign_replicas(server_id)) {
            return;
        }
        // An attachment outlasts the grants that a controller recovery has lost.
        let is_permitted = |config: &VolumeConfig, gateway_id| {
            state.is_granted(gateway_id, &config.name)
                || config.attachment.is_some_and(|holder| holder.gateway_id == gateway_id)
        };
        match state.get_volumes().get(&volume_id) {
            Some(record) if matches!(destination, NodeId::Gateway(id) if !is_permitted(&record.config, id)) => {
                let cluster_id = state.get_cluster_id();
                let revision = state.get_revision();
                self.send(destination, ControlCommand::NotGranted { cluster_id, volume_id, revision });
            }
            Some(record) => self.send(destination, ControlCommand::Volume(record.config.clone())),
            // A greater ID was created under a later leader, which this one does not know of yet.
            None if volume_id.get_revision() > state.get_revision() => {}
            None if state.is_volume_unresolved(volume_id) => {}
            None => self.send(
                destination,
                ControlCommand::VolumeDeleted {
                    cluster_id: state.get_cluster_id(),
                    volume_id,
                    revision: state.get_revision(),
                    timeline_id: state.get_position().timeline_id,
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

    pub fn publish_change(&mut self, state: &ClusterState, change: &VolumeChange) {
        let volume_id = change.volume_id;
        let config = state.get_volumes().get(&volume_id).map(|record| &record.config);
        let mut recipients: BTreeSet<_> =
            config.into_iter().chain(&change.previous_config).flat_map(iter_nodes).collect();
        recipients.extend(iter_affected_readers(change.previous_config.as_ref(), config));
        for recipient in recipients {
            self.send_volume(state, recipient, volume_id);
        }
    }

    pub fn send_assignments(&mut self, state: &ClusterState, server_id: ServerId) {
        if !state.can_assign_replicas(server_id) {
            return;
        }
        let server = &state.get_servers()[&server_id];
        let configs = server.load.volumes.iter().map(|id| state.get_volumes()[id].config.clone()).collect();
        let boot_id = server.registration.boot_id;
        let assignments = ControlCommand::Assignments {
            cluster_id: state.get_cluster_id(),
            boot_id,
            position: state.get_position(),
            configs,
            unclaimed_ids: state.iter_unclaimed_ids(server_id).collect(),
        };
        self.send(NodeId::Server(server_id), assignments);
    }
}

impl Extend<NetworkOutput> for Outbox {
    fn extend<Outputs: IntoIterator<Item = NetworkOutput>>(&mut self, outputs: Outputs) {
        self.messages.extend(outputs.into_iter().take(MESSAGE_CAPACITY - self.messages.len()));
    }
}

/// Returns the gateways that may lose a snapshot which they have open. A partitioned replica would keep serving it to them.
/// A change of the members affects all readers, because any member may become the primary that confirms their reads.
fn iter_affected_readers<'a>(
    previous_config: Option<&'a VolumeConfig>,
    config: Option<&'a VolumeConfig>,
) -> impl Iterator<Item = NodeId> {
    let is_unaffected = move |gateway_id| {
        config.is_some_and(|config| {
            let action = config.snapshot_operation.map(|operation| operation.action);
            config.readers.contains(gateway_id)
                && previous_config.is_none_or(|previous| previous.members == config.members)
                && !matches!(action, Some(SnapshotAction::Delete(_)))
        })
    };
    let reader_ids = config.into_iter().chain(previous_config).flat_map(|config| &config.readers);
    reader_ids.filter(move |gateway_id| !is_unaffected(*gateway_id)).copied().map(NodeId::Gateway)
}

fn iter_nodes(config: &VolumeConfig) -> impl Iterator<Item = NodeId> {
    let servers = config.iter_locations().map(|location| NodeId::Server(location.server_id));
    servers.chain(config.iter_attachments().map(|attachment| NodeId::Gateway(attachment.gateway_id)))
}
