//! The main-job benchmark: guest latency and rebuild time after a server fails under load.

mod analysis;
pub mod control_group;
pub mod cpu_cost;
mod disk_limit;
pub mod external;
pub mod failover;
mod link_limit;
pub mod main_job;
pub mod matrix;
pub mod neighbor;
pub mod overload;
mod plot;
pub mod retention;
pub mod saturation;
pub mod scaling;
pub mod scheduling;
pub mod slow_server;
pub mod snapshots;
mod timeline;
mod workload;
