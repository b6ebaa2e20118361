//! The two-lane rebuild: `source` runs on the primary and `learner` on the replica being rebuilt.

pub(crate) mod base_copy;
mod base_lane;
mod checkpoints;
pub(crate) mod delegation;
pub(crate) mod learner;
pub(crate) mod log_lane;
pub(crate) mod mismatch;
pub(crate) mod pacing;
pub(crate) mod proof;
pub(crate) mod read_progress;
mod receiver;
mod repair_wait;
mod session_proof;
pub(crate) mod source;
pub(crate) mod trust;
pub(crate) mod versions;
mod wait_times;
mod watchdog;
pub(crate) mod watermarks;
