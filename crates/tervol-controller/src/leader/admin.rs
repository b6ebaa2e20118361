//! Operator requests. Each one repeats its next step until the committed state shows the result.

mod goal;
mod request;

use std::time::Duration;

use tervol_protocol::{ControlCommand, NodeId, ServerId, Timestamp, VolumeId};

use self::goal::Goal;
pub use self::request::{AdminReply, AdminRequest};
use super::servers::Reservation;
use super::{Leader, PendingCommand};
use crate::api::ApiError;
use crate::{ClusterState, Command};

pub(super) struct Operation {
    goal: Goal,
    /// Of the volume or the server.
    name: String,
    deadline: Timestamp,
    next_attempt_at: Timestamp,
    pending: Option<PendingCommand>,
}

#[allow(clippy::large_enum_variant, reason = "a step is never stored")]
pub(super) enum Step {
    Finish(AdminReply),
    Propose(Command, Vec<Reservation>),
    Send(ServerId, ControlCommand),
    Wait,
}

impl Leader {
    pub(super) fn is_handover_requested(&self, volume: VolumeId, target: ServerId) -> bool {
        let is_match = |operation: &Operation| match operation.goal {
            Goal::Handover { volume_id, server_id, .. } => (volume_id, server_id) == (volume, target),
            _ => false,
        };
        self.trackers.get(&volume).is_some_and(|tracker| tracker.handover.target == Some(target))
            || self.operations.values().any(is_match)
    }

    /// Keeps an update from being proposed again once another one has replaced its token.
    pub(super) fn record_update(&mut self, state: &ClusterState, command: &Command) {
        if let Command::UpdateVolume { volume_id, token, .. } = command
            && let Some(Operation { goal: Goal::Update { is_applied, .. }, .. }) = self.operations.get_mut(token)
        {
            *is_applied |= state.get_volumes().get(volume_id).is_some_and(|record| record.update_token == *token);
        }
    }

    /// Lets the operation that proposed `command` take its next step.
    pub(super) fn release_operation(&mut self, command: &Command) {
        let is_from_operation = matches!(
            command,
            Command::CreateVolume { .. }
                | Command::DeleteVolume { .. }
                | Command::CloneVolume(_)
                | Command::StartSnapshotOperation { .. }
                | Command::SetServerMode { .. }
                | Command::UpdateVolume { .. }
                | Command::SetRebuildLimits { .. }
        );
        if is_from_operation {
            for operation in self.operations.values_mut() {
                if let Some(pending) = operation.pending.take_if(|pending| pending.command == *command) {
                    self.servers.release(&pending.reservations);
                }
            }
        }
    }

    /// Returns the time of the next retry.
    pub(super) fn advance_operations(&mut self, now: Timestamp, state: &ClusterState) -> Option<Timestamp> {
        let retry_interval = self.options.failure_timeout / 4;
        let mut operations = std::mem::take(&mut self.operations);
        operations.retain(|request_id, operation| {
            let result = self.advance_operation(now, state, operation, retry_interval).transpose();
            result.map(|result| self.admin_replies.push_back((*request_id, result))).is_none()
        });
        self.operations = operations;
        (!self.operations.is_empty()).then_some(now + retry_interval)
    }

    fn advance_operation(
        &mut self,
        now: Timestamp,
        state: &ClusterState,
        operation: &mut Operation,
        retry_interval: Duration,
    ) -> Result<Option<AdminReply>, ApiError> {
        if let Some(pending) = operation.pending.take_if(|pending| pending.deadline <= now) {
            self.servers.release(&pending.reservations);
        }
        if operation.pending.is_some() {
            return Ok(None);
        }
        match self.choose_step(now, state, &operation.goal, &operation.name)? {
            Step::Finish(reply) => return Ok(Some(reply)),
            _ if now >= operation.deadline => {
                return Err(ApiError::Timeout { condition: operation.goal.describe_condition(&operation.name) });
            }
            Step::Propose(command, reservations) => {
                operation.pending = Some(self.propose_pending(now, command, reservations))
            }
            Step::Send(server_id, command) if now >= operation.next_attempt_at => {
                operation.next_attempt_at = now + retry_interval;
                self.outbox.send(NodeId::Server(server_id), command);
            }
            Step::Send(..) | Step::Wait => {}
        }
        Ok(None)
    }
}
