//! Distinguishes equal revisions of two histories.
//!
//! Controllers that are restored from a copy allocate the lost revisions again. But each leader starts a *timeline* with a
//! random ID, so two states that have allocated a revision in the same timeline agree on all changes through it.

use serde::{Deserialize, Serialize};

/// Zero for the revisions that controllers of format 3 or older have allocated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TimelineId(pub u64);
