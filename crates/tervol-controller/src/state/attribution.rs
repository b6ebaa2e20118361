//! Names the API client in the events that its commands cause.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::{Sharing, VolumeConfig, VolumeId};

use super::{Command, Transaction, VolumeUpdate};
use tervol_api::EventKind;

/// A request whose event is logged by a later command, once the servers have executed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode)]
pub(super) enum DeferredRequest {
    #[n(0)]
    Snapshot,
    #[n(1)]
    Resize,
    #[n(2)]
    Flatten,
}

pub(super) type DeferredActors = BTreeMap<(VolumeId, DeferredRequest), String>;

impl DeferredRequest {
    fn list_started(command: &Command) -> Vec<(VolumeId, Self)> {
        match *command {
            Command::StartSnapshotOperation { volume_id, .. }
            | Command::UpdateVolume { volume_id, update: VolumeUpdate::Import(_), .. } => {
                vec![(volume_id, Self::Snapshot)]
            }
            Command::StartGroupOperation(ref members) => {
                members.iter().map(|member| (member.volume_id, Self::Snapshot)).collect()
            }
            Command::UpdateVolume { volume_id, update: VolumeUpdate::Resize { .. }, .. } => {
                vec![(volume_id, Self::Resize)]
            }
            Command::UpdateVolume { volume_id, update: VolumeUpdate::Flatten, .. } => vec![(volume_id, Self::Flatten)],
            _ => Vec::new(),
        }
    }

    fn find_reported(command: &Command) -> Option<(VolumeId, Self)> {
        match command {
            Command::FinishSnapshotOperation(report) => Some((report.volume_id, Self::Snapshot)),
            Command::FinishResize { volume_id, .. } | Command::CommitResize { volume_id, .. } => {
                Some((*volume_id, Self::Resize))
            }
            Command::RecordCloneReport { volume_id, .. } => Some((*volume_id, Self::Flatten)),
            _ => None,
        }
    }

    fn is_pending(self, config: &VolumeConfig) -> bool {
        match self {
            Self::Snapshot => config.snapshot_operation.is_some(),
            Self::Resize => config.pending_size_bytes.is_some(),
            Self::Flatten => config.sharing == Sharing::Flattened && config.origin.is_some(),
        }
    }
}

impl Command {
    pub(crate) fn with_actor(self, actor: Option<&str>) -> Self {
        match actor {
            Some(actor) => Self::Attributed { actor: actor.to_owned(), command: Box::new(self) },
            None => self,
        }
    }

    /// The inverse of `with_actor`.
    pub(crate) fn split_actor(&self) -> (Option<&String>, &Self) {
        match self {
            Self::Attributed { actor, command } => (Some(actor), command),
            _ => (None, self),
        }
    }
}

/// Returns each field as `name=value`.
pub(super) fn describe_limits(limits: impl Serialize) -> String {
    let fields = serde_json::to_value(limits).expect("limits are serializable");
    let describe_field = |(name, value): (&String, &serde_json::Value)| match value {
        serde_json::Value::Null => format!("{name}=unlimited"),
        serde_json::Value::String(text) => format!("{name}={text}"),
        _ => format!("{name}={value}"),
    };
    fields.as_object().into_iter().flatten().map(describe_field).collect::<Vec<_>>().join(" ")
}

impl Transaction<'_> {
    pub(super) fn execute_with_actor(&mut self, command: &Command) -> Option<()> {
        let (actor, command) = command.split_actor();
        let started_keys = DeferredRequest::list_started(command);
        let reported_key = DeferredRequest::find_reported(command);
        let actor = actor.or_else(|| self.state.deferred_actors.get(&reported_key?)).cloned();
        let first_sequence = self.state.event_log.get_next_sequence();
        let result = self.execute(command);
        let Some(actor) = actor else { return result };
        if result.is_some() {
            self.log_limits(command);
            self.state.deferred_actors.extend(started_keys.into_iter().map(|key| (key, actor.clone())));
        }
        let state = &mut *self.state;
        for event in state.event_log.iter_mut_from(first_sequence) {
            event.actor = Some(actor.clone());
            // One rebalance can start more moves than the log holds.
            event.is_administrative = !matches!(command, Command::StartMove { .. });
        }
        state.deferred_actors.retain(|(volume_id, request), _| {
            state.volumes.get(volume_id).is_some_and(|record| request.is_pending(&record.config))
        });
        result
    }

    fn log_limits(&mut self, command: &Command) {
        let detail = match command {
            Command::SetRebuildLimits { limits, .. } => format!("rebuild {}", describe_limits(limits)),
            Command::SetSpaceLimits { limits, .. } => format!("space {}", describe_limits(limits)),
            _ => return,
        };
        self.log_event(EventKind::LimitsChanged, None, None, detail);
    }
}
