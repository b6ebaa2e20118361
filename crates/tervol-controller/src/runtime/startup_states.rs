//! Retains the state with which a controller has started until the controller is unlocked.
//!
//! Restored controllers can elect a locked leader, and Raft then replaces the log of a current controller with the leader's.
//! A follower cannot tell that from the truncation of an uncommitted tail, but the servers can, so a recovery asks them.

use std::io;

use super::database::{Change, Database};
use super::format::{decode_states, encode_states};
use crate::ClusterState;

const STARTUP_STATES_KEY: &str = "startup_states";
/// Each state is of another history. A further one replaces the newest.
const MAX_STATE_COUNT: usize = 4;

/// Returns the encoding of the retained states from which `log_state` does not descend, followed by that of `log_state`.
pub(super) fn encode_distinct_states(database: &Database, log_state: ClusterState) -> io::Result<Vec<u8>> {
    let mut states = decode_states(&database.read_value(STARTUP_STATES_KEY)?.unwrap_or_default())?;
    states.retain(|state| !log_state.contains_position(state.get_position()));
    states.truncate(MAX_STATE_COUNT - 1);
    states.push(log_state);
    Ok(encode_states(&states))
}

/// Must complete before Raft starts.
pub(super) async fn retain_startup_state(database: &Database, log_state: ClusterState) -> io::Result<()> {
    database.write(vec![Change::PutValue(STARTUP_STATES_KEY, encode_distinct_states(database, log_state)?)]).await
}

/// The controller must be unlocked. The write queue is ordered, so the log that has unlocked it is durable first.
pub(super) async fn release_startup_states(database: &Database) -> io::Result<()> {
    database.write(vec![Change::PutValue(STARTUP_STATES_KEY, Vec::new())]).await
}
