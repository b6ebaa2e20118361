//! Replication and rebuild as sans-I/O state machines.
//!
//! A [`Replica`] is either a follower (backup or learner) or the primary of its volume. Its owner feeds it
//! messages and completions, then calls [`Replica::advance`]; all effects go through [`ReplicaIo`].

mod context;
mod counters;
mod follower;
mod inspection;
mod log;
mod primary;
mod quiescence;
mod read_back;
mod rebuild;
mod repair;
mod replica;
mod snapshot_reads;

pub use context::*;
pub use counters::Counters;
pub use inspection::InspectionRead;
pub use replica::{Replica, ReplicaSnapshot};
