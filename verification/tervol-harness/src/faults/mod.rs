//! Disk and message faults for unmodified `tervol` processes, and the observations that fault tests assert on.

mod cluster;
mod disk;
mod disk_state;
mod file_system;
mod observation;
mod proxy;
mod service_queue;
mod volatile_cache;

pub use cluster::{FaultCluster, FaultOptions};
pub use disk::{DiskFault, FaultyDisk};
pub use observation::{Event, EventKind, ResourceUsage};
pub use proxy::{Envelope, MessageProxy, Rule};
pub use volatile_cache::VolatileDisks;
