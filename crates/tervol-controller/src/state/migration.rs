//! Converts the frozen state of controller formats 2 and 5 to the current [`ClusterState`].
//!
//! Every controller converts at the same log entry, so the result must depend on nothing but the legacy state.

mod api;
pub(super) mod convert;
mod disputes;
mod protocol;
mod records;
mod writers;

use tervol_legacy_state as legacy;

use self::convert::Convert;
use super::ClusterState;

pub(crate) fn convert_legacy_state(mut state: legacy::ClusterState) -> ClusterState {
    // Resolves the handoffs of a state of format 2. It has no effect on a later state.
    state.apply(&legacy::Command::EnableFences);
    let mut state: ClusterState = state.convert();
    state.volumes.values_mut().for_each(writers::fence_unknown_writers);
    state
}
