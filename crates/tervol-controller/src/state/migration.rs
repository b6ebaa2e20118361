//! Converts the frozen state of controller formats 2 and 5 to the current [`ClusterState`].
//!
//! Controllers with equal logs must get equal results, so a result depends on nothing but its state. Release 0.3.x may have applied
//! further entries to that of [`convert_legacy_state`], which therefore never changes.

mod api;
pub(super) mod convert;
mod disputes;
mod protocol;
mod records;
mod writers;

use tervol_legacy_state as legacy;
use tervol_protocol::{ClusterVersion, TimelineId};

use self::convert::Convert;
use super::{ClusterState, Command, Transaction};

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

/// Fences the clients of earlier releases, and makes `state` that of a finalized release 0.3.1.
pub(crate) fn finish_conversion(state: &mut ClusterState, timeline_id: TimelineId) {
    // A server may know later revisions of the last timeline than this controller, which must not allocate them again.
    state.apply(&Command::StartTimeline { timeline_id });
    state.apply(&Command::FinalizeUpgrade { version: ClusterVersion::CORRECTED_TRANSITIONS });
    state.fence_existing_names();
}
