//! The cases and targets of the flow-control matrix, which the harness runs on processes and the simulator on cores.

mod case;
mod false_failures;
mod resource;
mod time_limit;
mod verdict;
pub mod workload;

pub use case::{Bottleneck, Case, CaseSelection, LoadPattern, NAMED_CASES, QueueDiscipline, UnknownCase, VolumeLayout};
pub use false_failures::FalseFailures;
pub use resource::{ResourceKind, ResourceUsage};
pub use time_limit::{PACKET_HEADER_BYTES, RebuiltReplica, TimeLimit};
pub use verdict::{
    Estimate, LatencyGroup, Phases, RunResult, WriteLatencies, compute_estimate_error, compute_quantile, group_volumes,
};
