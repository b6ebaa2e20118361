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
use super::{ClusterState, Transaction};

pub(crate) fn convert_legacy_state(mut state: legacy::ClusterState) -> ClusterState {
    // Resolves the handoffs of a state of format 2. It has no effect on a later state.
    state.apply(&legacy::Command::EnableFences);
    // A later volume with the name of an unresolved one must not inherit its grants.
    let unresolved_names = std::mem::take(&mut state.reconstruction.granted_volume_ids).into_keys();
    let mut state: ClusterState = state.convert();
    let mut transaction = Transaction { state: &mut state, applied: Default::default() };
    unresolved_names.for_each(|name| drop(transaction.remove_volume_grants(&name)));
    state.volumes.values_mut().for_each(writers::fence_unknown_writers);
    state
}
