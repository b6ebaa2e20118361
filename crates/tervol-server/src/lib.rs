//! The storage server: one disk, and the replicas on it.
//!
//! [`ServerCore`] joins the storage engine and the replication state machines without performing any I/O.

mod assignments;
mod clones;
mod core;
mod effects;
mod options;
mod registration;
mod replicas;
pub mod runtime;
mod scrub;
mod tasks;
mod telemetry;

pub use tervol_replication::{Counters, ReplicaSnapshot, ReplicationLimits};

pub use self::core::{ServerCore, ServerError};
pub use self::options::{ScrubOptions, ServerOptions};
pub use self::telemetry::Gauges;
