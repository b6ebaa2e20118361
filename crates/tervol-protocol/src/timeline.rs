//! Distinguishes equal revisions of two histories.
//!
//! Controllers that are restored from a copy allocate the lost revisions again. But each leader starts a *timeline* with a
//! random ID, so two states that have allocated a revision in the same timeline agree on all changes through it.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::Revision;

/// Zero for the revisions that controllers of format 3 or older have allocated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct TimelineId(pub u64);

/// One change of the controller state. Ordered by `revision`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct TimelinePosition {
    #[n(0)]
    pub revision: Revision,
    #[n(1)]
    pub timeline_id: TimelineId,
}

/// The newest change of a cluster's controller state that a server has acted on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct ControllerPosition {
    #[n(0)]
    pub cluster_id: crate::ClusterId,
    #[n(1)]
    pub position: TimelinePosition,
    /// Set if this boot has acknowledged nothing since, and none of its members was unconfirmed.
    #[n(2)]
    pub stopped_boot_id: Option<crate::BootId>,
}
