//! Benchmarks of failures, overload and the data path. `tervol-rig` measures rebuilds.

mod analysis;
pub mod backup;
pub mod control_group;
pub mod cpu_cost;
pub mod data_path;
pub mod external;
pub mod failover;
mod link_limit;
pub mod mass_start;
pub mod matrix;
pub mod mirror;
pub mod neighbor;
pub mod overload;
mod plot;
pub mod replay;
pub mod restart;
pub mod retention;
pub mod saturation;
pub mod scaling;
pub mod scheduling;
pub mod slow_server;
pub mod snapshots;
mod timeline;
mod workload;
