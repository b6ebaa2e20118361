//! Flow control for networks and disks, without I/O.
//!
//! A [`Scheduler`] decides what goes next. A [`RateController`] decides when bulk transfers may go at all.

mod delay_monitor;
mod link_budget;
mod pacer;
mod rate_controller;
mod rate_limit;
mod scheduler;
mod shared_controller;
mod throughput_window;

pub use delay_monitor::Saturation;
pub use link_budget::LinkBudget;
pub use pacer::Pacer;
pub use rate_controller::RateController;
pub use rate_limit::RateLimit;
pub use scheduler::{Class, Scheduler};
pub use shared_controller::SharedRateController;
pub use throughput_window::ThroughputWindow;
