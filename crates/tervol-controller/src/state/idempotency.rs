//! The idempotency tokens of completed requests, so that a retry cannot undo a later change.
//!
//! Creations, snapshot operations and volume updates keep their tokens in the volume's record instead.

use std::collections::{BTreeMap, VecDeque};

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::{ReplicaId, VolumeId};

use super::{ClusterState, Command, ElectionCause, TokenScope, Transaction};

const TOKEN_CAPACITY: usize = 8192;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(super) struct TokenHistory {
    /// Newest first.
    #[n(0)]
    pub(super) completed_tokens: VecDeque<u64>,
    /// The target and the token of each requested handover whose election is running. Another replica may win it.
    #[n(1)]
    pub(super) pending_handovers: BTreeMap<VolumeId, (ReplicaId, u64)>,
}

impl Command {
    pub(crate) fn with_token(self, token: Option<u64>) -> Self {
        match token {
            Some(token) => Self::ExecuteOnce { token, command: Box::new(self) },
            None => self,
        }
    }

    /// Returns the command without its actor and its token.
    pub(crate) fn strip_wrappers(&self) -> &Self {
        match self {
            Self::Attributed { command, .. } | Self::ExecuteOnce { command, .. } => command.strip_wrappers(),
            _ => self,
        }
    }
}

impl ClusterState {
    pub(crate) fn is_request_completed(&self, token: Option<u64>) -> bool {
        token.is_some_and(|token| {
            self.token_history.completed_tokens.contains(&token) || self.mirrors.round_tokens.contains(&token)
        })
    }
}

impl Transaction<'_> {
    pub(super) fn execute_once(&mut self, token: u64, command: &Command) -> Option<()> {
        if self.state.is_request_completed(Some(token)) {
            return None;
        }
        self.execute_with_actor(command)?;
        match *command.strip_wrappers() {
            Command::StartElection { volume_id, cause: ElectionCause::Handover { target }, .. } => {
                self.state.token_history.pending_handovers.insert(volume_id, (target, token));
                Some(())
            }
            Command::ChangeMirror { ref request, .. } if request.step.is_part_of_round() => {
                super::mirror::push_round_token(&mut self.state.mirrors.round_tokens, TOKEN_CAPACITY, token);
                Some(())
            }
            _ => self.record_token(token),
        }
    }

    pub(super) fn record_token(&mut self, token: u64) -> Option<()> {
        (!self.state.is_request_completed(Some(token))).then(|| {
            let mut tokens = std::mem::take(&mut self.state.token_history.completed_tokens);
            self.push_token(TokenScope::Cluster, &mut tokens, TOKEN_CAPACITY, token);
            self.state.token_history.completed_tokens = tokens;
        })
    }

    /// Removes the pending handovers whose elections this command has ended, and completes those whose target has won.
    pub(super) fn resolve_pending_handovers(&mut self) {
        for index in 0..self.applied.changes.len() {
            let volume_id = self.applied.changes[index].volume_id;
            let record = self.state.volumes.get(&volume_id);
            if record.is_none_or(|record| record.config.primary.is_some())
                && let Some((target, token)) = self.state.token_history.pending_handovers.remove(&volume_id)
                && record.is_some_and(|record| record.is_primary(target))
            {
                self.record_token(token);
            }
        }
    }
}
