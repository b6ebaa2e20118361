//! Operator requests. Each one repeats its next step until the committed state shows the result.

mod goal;
mod import;
mod mirror;
mod request;

use std::collections::BTreeMap;

use tervol_protocol::{ControlCommand, NodeId, ServerId, Timestamp, VolumeId};

use self::goal::Goal;
use super::context::LeaderContext;
use super::retention::BlockedCreation;
use super::servers::{Reservation, ServerTable};
use super::volumes::{PendingCommand, VolumeReconciler};
use crate::state::{TokenAge, TokenScope};
use crate::{ClusterState, Command, ElectionCause};
use tervol_api::ApiError;

pub(super) use self::goal::choose_creation_step;
pub use self::request::{AdminReply, AdminRequest};

struct Operation {
    goal: Goal,
    /// The name of the volume or the server.
    name: String,
    actor: Option<String>,
    /// That of `AdminRequest::ExecuteOnce`.
    token: Option<u64>,
    /// Set if a client has chosen `token`, or that of `goal`.
    token_age: Option<TokenAge>,
    deadline: Timestamp,
    next_attempt_at: Timestamp,
    pending: Option<PendingCommand>,
    /// Set if the last step was `Step::WaitForPurge`.
    blocked_creation: Option<BlockedCreation>,
}

#[allow(clippy::large_enum_variant, reason = "a step is never stored")]
pub(super) enum Step {
    Finish(AdminReply),
    FinishWithVolume(VolumeId),
    Propose(Command, Vec<Reservation>),
    Send(ServerId, ControlCommand),
    Wait,
    /// A creation needs the space of retained items. Its command lacks the servers.
    WaitForPurge(Command, BlockedCreation),
}

pub(super) enum Outcome {
    Reply(AdminReply),
    /// The reply is the status of this volume.
    Volume(VolumeId),
}

#[derive(Default)]
pub(super) struct OperationTable {
    /// Keyed by request ID.
    operations: BTreeMap<u64, Operation>,
}

impl OperationTable {
    pub fn count_operations(&self) -> usize {
        self.operations.len()
    }

    pub fn iter_blocked_creations(&self) -> impl Iterator<Item = &BlockedCreation> {
        self.operations.values().filter_map(|operation| operation.blocked_creation.as_ref())
    }

    fn insert_operation(&mut self, request_id: u64, operation: Operation) {
        self.operations.insert(request_id, operation);
    }

    pub fn is_handover_requested(&self, volume: VolumeId, target: ServerId) -> bool {
        let is_match = |operation: &Operation| match operation.goal {
            Goal::Handover { volume_id, server_id, .. } => (volume_id, server_id) == (volume, target),
            _ => false,
        };
        self.operations.values().any(is_match)
    }

    /// Keeps an update from being proposed again once another one has replaced its token.
    pub fn record_update(&mut self, state: &ClusterState, command: &Command) {
        if let Command::UpdateVolume { volume_id, token, .. } = command
            && let Some(Operation { goal: Goal::Update { is_applied, .. }, .. }) = self.operations.get_mut(token)
        {
            *is_applied |= state.get_volumes().get(volume_id).is_some_and(|record| record.update_token == *token);
        }
    }

    /// Lets the operation that proposed `command` take its next step.
    pub fn release_operation(&mut self, servers: &mut ServerTable, command: &Command) {
        let is_from_operation = matches!(
            command,
            Command::CreateVolume { .. }
                | Command::DeleteVolume { .. }
                | Command::RetainVolume { .. }
                | Command::RestoreVolume { .. }
                | Command::Purge { .. }
                | Command::SetRetention { .. }
                | Command::CloneVolume(_)
                | Command::CloneGroup(_)
                | Command::AbandonClone { .. }
                | Command::FinishImports(_)
                | Command::ChangeMirror { .. }
                | Command::StartGroupOperation(_)
                | Command::StartSnapshotOperation { .. }
                | Command::SetServerMode { .. }
                | Command::UpdateVolume { .. }
                | Command::SetRebuildLimits { .. }
                | Command::SetSpaceLimits { .. }
                | Command::RecordToken { .. }
        );
        if is_from_operation {
            for operation in self.operations.values_mut() {
                if let Some(pending) = operation.pending.take_if(|pending| pending.command == *command) {
                    servers.release(&pending.reservations);
                }
            }
        }
    }

    /// Takes the next step of each operation. Returns the request ID and the outcome of those that have ended.
    pub fn run_operations(
        &mut self,
        context: &mut LeaderContext,
        volumes: &VolumeReconciler,
    ) -> Vec<(u64, Result<Outcome, ApiError>)> {
        let mut outcomes = Vec::new();
        for (request_id, operation) in &mut self.operations {
            outcomes.extend(operation.take_step(context, volumes).transpose().map(|outcome| (*request_id, outcome)));
        }
        for (request_id, _) in &outcomes {
            self.operations.remove(request_id);
        }
        outcomes
    }
}

impl Operation {
    fn take_step(
        &mut self,
        context: &mut LeaderContext,
        volumes: &VolumeReconciler,
    ) -> Result<Option<Outcome>, ApiError> {
        if let Some(pending) = self.pending.take_if(|pending| pending.deadline <= context.now) {
            context.servers.release(&pending.reservations);
        }
        if self.pending.is_some() {
            return Ok(None);
        }
        if let Some((token, age)) = self.token.zip(self.token_age) {
            context.state.validate_token(TokenScope::Cluster, token, age)?;
        }
        // The reconciler has run earlier in this turn, and proposes the election once the primary is ready.
        if let Goal::Handover { volume_id: requested_id, server_id, .. } = self.goal
            && let Some(record) = context.state.get_volumes().get(&requested_id)
            && !context.state.is_request_completed(self.token)
        {
            context.outbox.attribute_commands(0, self.actor.as_deref(), self.token, |command| match *command {
                Command::StartElection { volume_id, cause: ElectionCause::Handover { target }, .. } => {
                    volume_id == requested_id && record.find_server(target) == Some(server_id)
                }
                _ => false,
            });
        }
        let step = self.goal.choose_step_once(context.observe_cluster(), &self.name, self.token)?;
        self.blocked_creation = None;
        match step {
            Step::Finish(reply) => return Ok(Some(Outcome::Reply(reply))),
            Step::FinishWithVolume(volume_id) => return Ok(Some(Outcome::Volume(volume_id))),
            _ if context.now >= self.deadline => {
                return Err(ApiError::Timeout { condition: self.goal.describe_condition(&self.name) });
            }
            // The check of `max_provisioned_percent` lacks the sizes in uncommitted commands.
            Step::Propose(_, reservations)
                if context.state.get_space_limits().max_provisioned_percent.is_some()
                    && reservations.iter().any(|&(server_id, resource)| {
                        context.servers.get_observation(server_id).get_reserved_count(resource) > 0
                    }) => {}
            Step::Propose(command, reservations) => {
                if let Some(age) = self.token_age.filter(|_| self.token.is_none()) {
                    context.state.validate_command_tokens(&command, age)?;
                }
                context.state.validate_quotas(&command)?;
                context.state.validate_writers(&command)?;
                let first_index = context.outbox.count_commands();
                self.pending = Some(volumes.propose_pending(context, command, reservations));
                context.outbox.attribute_commands(first_index, self.actor.as_deref(), self.token, |_| true);
            }
            Step::Send(server_id, command) if context.now >= self.next_attempt_at => {
                self.next_attempt_at = context.now + context.timeouts.admin_retry_interval;
                context.outbox.send(NodeId::Server(server_id), command);
            }
            Step::WaitForPurge(command, creation) => {
                context.state.validate_quotas(&command)?;
                self.blocked_creation = Some(creation);
            }
            Step::Send(..) | Step::Wait => {}
        }
        Ok(None)
    }
}
