//! Replication and rebuild as sans-I/O state machines.
//!
//! A [`Replica`] is either a follower (backup or learner) or the primary of its volume. Its owner feeds it
//! messages and completions, then calls [`Replica::run_due_work`]; all effects go through [`ReplicaIo`].

mod context;
mod counters;
mod follower;
mod hedged_reads;
mod inspection;
mod io;
mod link;
mod local_state;
mod log;
mod primary;
mod quiescence;
mod read_back;
mod rebuild;
mod repair;
mod replica;
mod server;
mod snapshot_reads;
mod snapshot_replies;
mod timeouts;
mod upstream;

pub use context::Context;
pub use counters::Counters;
pub use io::*;
pub use replica::Replica;
#[cfg(feature = "test-util")]
pub use replica::test_util::ReplicaSnapshot;
pub(crate) use server::MemoryUsage;
pub use server::link_shaper::LinkLimits;
pub use server::{ReplicationLimits, ReplicationLoad, ServerEnvironment, ServerState};
pub use timeouts::Timeouts;
