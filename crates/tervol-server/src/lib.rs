//! The storage server: one disk, and the replicas on it.
//!
//! A server has one [`ShardCore`] per thread, which joins a store and the replication state machines of its replicas. The
//! [`Coordinator`] stands between them and the controller. Neither performs any I/O.

mod assignments;
mod clones;
mod conversion;
mod coordinator;
mod core;
mod effects;
mod error;
mod inventory;
mod metrics;
mod options;
mod performance;
mod quarantine;
mod registration;
mod replicas;
pub mod runtime;
mod scrub;
mod shared_resources;
mod tasks;
mod telemetry;
mod ticks;
mod verification;

#[cfg(feature = "test-util")]
pub use tervol_replication::ReplicaSnapshot;
pub use tervol_replication::{Counters, ReplicationLimits};

pub use self::coordinator::{Coordinator, ShardContent, ShardInput};
pub use self::core::ShardCore;
pub use self::error::ServerError;
pub use self::metrics::Gauges;
pub use self::options::{ScrubOptions, ServerOptions};
pub use self::shared_resources::SharedResources;
pub use tervol_transport::SegmentCounts;
