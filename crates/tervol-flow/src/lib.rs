//! Flow control for networks and disks, without I/O.
//!
//! A [`Scheduler`] decides what goes next. A [`LinkBudget`] decides when bulk transfers may go at all.

#[macro_export]
macro_rules! tune {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<f64> =
            std::sync::LazyLock::new(|| std::env::var($name).map_or($default, |value| value.parse().unwrap()));
        *VALUE
    }};
}

mod link_budget;
mod pacer;
mod path_model;
mod path_window;
mod scheduler;
mod thread_priority;
mod throughput_window;

pub use link_budget::LinkBudget;
pub use pacer::Pacer;
pub use path_model::SendMark;
pub use path_window::PathWindow;
pub use scheduler::{Class, Scheduler};
pub use thread_priority::lower_thread_priority;
pub use throughput_window::ThroughputWindow;
