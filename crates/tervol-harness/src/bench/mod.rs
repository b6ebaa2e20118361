//! The main-job benchmark: guest latency and rebuild time after a server fails under load.

mod analysis;
mod disk_limit;
pub mod external;
mod link_limit;
pub mod main_job;
pub mod neighbor;
mod plot;
pub mod retention;
pub mod saturation;
pub mod scheduling;
pub mod snapshots;
mod timeline;
mod workload;
