//! Decides whether a state satisfies a promise.

use crate::property::Promise;
use crate::state::State;

pub fn is_promise_satisfied(promise: Promise, state: &State) -> bool {
    !state.history.has_violation(promise)
        && match promise {
            Promise::P1 => is_saved_log_redundant(state) && has_primary_committed_log(state),
            Promise::P3 => state.controller.config.voters.iter_replicas().all(|id| state.replicas[id].is_complete),
            Promise::P2 | Promise::P4 => true,
        }
}

/// A member whose disk was lost counts as a holder: losing it is the fault that the second copy exists for.
fn is_saved_log_redundant(state: &State) -> bool {
    let config = &state.controller.config;
    let saved_log = state.history.committed_log.get_prefix(state.history.saved_lsn);
    let has_lost_disk = |id| !config.voters.has_replica(id) || state.replicas[id].confirmation.is_some();
    let holders =
        config.members.filter_replicas(|id| has_lost_disk(id) || state.replicas[id].has_durable_prefix(&saved_log));
    holders.count_replicas() >= config.members.count_replicas().min(2)
}

fn has_primary_committed_log(state: &State) -> bool {
    let primary = state.get_epoch(state.controller.last_elected_epoch).primary.as_ref();
    primary.is_none_or(|primary| state.replicas[primary.replica_id].log.has_prefix(&state.history.committed_log))
}
