//! The control plane: epochs, membership, placement and rebuild admission.
//!
//! [`ControllerCore`] is deterministic and performs no I/O. It needs a replicated log of [`Command`]s, which
//! the module `runtime` provides with Raft.

// Some queries of the core have callers only in `runtime`. The default build still reports unused code.
#![cfg_attr(not(feature = "runtime"), allow(dead_code, unused_imports))]

mod controller;
mod leader;
#[cfg(feature = "runtime")]
pub mod runtime;
mod state;
mod timeouts;
#[cfg(feature = "runtime")]
pub mod web;

pub use controller::{AuthorityReport, ControllerCore, ControllerOptions};
pub use leader::{AccessKind, AdminReply, AdminRequest, GroupRequest, StatusReader};
pub use state::{
    Applied, AttachCommand, BalanceScope, CloneCommand, ClusterState, Command, ElectionCause, ElectionKind,
    GroupMembership, ImportCommand, ImportCompletion, ImportStep, MemberCommand, MoveCause, PurgeCause,
    RecoveryCommand, Retention, ServerLoad, ServerRecord, SlowDelay, SnapshotCommand, SnapshotCommandKind,
    SnapshotRecord, SnapshotRegistry, VolumeChange, VolumeRecord, VolumeUpdate,
};
pub(crate) use timeouts::Timeouts;
