//! Replays a log that may start with legacy entries.

use std::io;

use tervol_legacy_state as legacy;

use crate::ClusterState;
use crate::runtime::database::build_damage_error;
use crate::runtime::format::{Batch, decode_state, encode_state, is_current_state};
use crate::runtime::log_store::LogStore;
use crate::runtime::snapshot_file::{Snapshot, get_next_index};
use crate::state::convert_legacy_state;
use openraft::EntryPayload;

#[derive(Clone, Debug, PartialEq)]
pub(in crate::runtime) enum ReplayedState {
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

    /// A legacy state keeps its format, because further legacy entries may follow the snapshot.
    pub fn encode_snapshot(&self) -> Vec<u8> {
        match self {
            Self::Legacy(state) => state.encode_snapshot(),
            Self::Current(state) => encode_state(state),
        }
    }

    pub fn is_legacy(&self) -> bool {
        matches!(self, Self::Legacy(_))
    }

    pub fn apply_batch(self, batch: &Batch) -> io::Result<Self> {
        match (self, batch) {
            (Self::Legacy(mut state), Batch::Legacy(json)) => {
                serde_json::from_str::<Vec<legacy::Command>>(json)?.iter().for_each(|command| state.apply(command));
                Ok(Self::Legacy(state))
            }
            (Self::Current(_), Batch::Legacy(_)) => Err(Self::build_order_error()),
            (state, Batch::Commands(commands)) => {
                let mut state = state.into_current();
                commands.iter().for_each(|command| drop(state.apply(command)));
                Ok(Self::Current(Box::new(state)))
            }
        }
    }

    pub fn build_order_error() -> io::Error {
        io::Error::other("a legacy log entry follows an entry of the current format")
    }

    pub fn into_current(self) -> ClusterState {
        match self {
            Self::Legacy(state) if *state == legacy::ClusterState::default() => ClusterState::default(),
            Self::Legacy(state) => convert_legacy_state(*state),
            Self::Current(state) => *state,
        }
    }
}

pub(in crate::runtime) fn replay_log(snapshot: Option<&Snapshot>, log_store: &LogStore) -> io::Result<ClusterState> {
    let next_index = snapshot.map_or(0, get_next_index);
    let index = log_store.get_first_index();
    if index > next_index {
        return Err(build_damage_error(format!("the log starts at index={index}, and no snapshot precedes it")));
    }
    let state = snapshot.map(|snapshot| ReplayedState::decode_snapshot(&snapshot.snapshot));
    let mut state = state.transpose()?.unwrap_or_default();
    for entry in log_store.list_entries(next_index..) {
        if let EntryPayload::Normal(batch) = entry.payload {
            state = state.apply_batch(&batch)?;
        }
    }
    Ok(state.into_current())
}
