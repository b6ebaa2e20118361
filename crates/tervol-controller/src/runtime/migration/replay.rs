//! Replays a log that may start with legacy entries.

use std::io;

use tervol_legacy_state as legacy;

use crate::ClusterState;
use crate::runtime::format::{Batch, decode_state, is_current_state};
use crate::runtime::stored_state::StoredHistory;
use crate::state::convert_legacy_state;

#[derive(Clone, Debug, PartialEq)]
pub(super) enum ReplayedState {
    /// No `Batch::Commands` is applied yet.
    Legacy(Box<legacy::ClusterState>),
    Current(Box<ClusterState>),
}

impl Default for ReplayedState {
    fn default() -> Self {
        Self::Legacy(Box::default())
    }
}

impl ReplayedState {
    pub fn decode_snapshot(bytes: &[u8]) -> io::Result<Self> {
        Ok(match is_current_state(bytes) {
            true => Self::Current(Box::new(decode_state(bytes)?)),
            false => Self::Legacy(Box::new(legacy::ClusterState::decode_snapshot(bytes)?)),
        })
    }

    pub fn apply_batch(self, batch: &Batch) -> io::Result<Self> {
        match (self, batch) {
            (Self::Legacy(mut state), Batch::Legacy(json)) => {
                serde_json::from_str::<Vec<legacy::Command>>(json)?.iter().for_each(|command| state.apply(command));
                Ok(Self::Legacy(state))
            }
            (Self::Current(_), Batch::Legacy(_)) => {
                Err(io::Error::other("a legacy log entry follows an entry of the current format"))
            }
            (state, batch) => {
                let mut state = state.into_current();
                batch.apply_to(&mut state)?;
                Ok(Self::Current(Box::new(state)))
            }
        }
    }

    pub fn into_current(self) -> ClusterState {
        match self {
            Self::Legacy(state) if *state == legacy::ClusterState::default() => ClusterState::default(),
            Self::Legacy(state) => convert_legacy_state(*state),
            Self::Current(state) => *state,
        }
    }
}

/// Returns the state after the last entry.
pub(super) fn replay_history(history: &StoredHistory) -> io::Result<ClusterState> {
    let state = history.snapshot.as_ref().map(|snapshot| ReplayedState::decode_snapshot(&snapshot.snapshot));
    let state = state.transpose()?.unwrap_or_default();
    Ok(history.list_batches()?.iter().try_fold(state, |state, batch| state.apply_batch(batch))?.into_current())
}
