//! Flow control for networks and disks, without I/O.
//!
//! A [`Scheduler`] decides what goes next. A [`LinkBudget`] decides when bulk transfers may go at all.

mod jitter;
mod link_budget;
mod pacer;
mod path_model;
mod path_window;
mod rate_search;
mod reference_latency;
mod scheduler;
mod thread_priority;
mod throughput_window;
mod urgent_priority;

pub use link_budget::LinkBudget;
pub use pacer::Pacer;
pub use path_model::SendMark;
pub use path_window::PathWindow;
pub use reference_latency::{Reference, ReferenceLatency};
pub use scheduler::{Class, Scheduler};
pub use thread_priority::lower_thread_priority;
pub use throughput_window::ThroughputWindow;
pub use urgent_priority::UrgentPriority;
