//! The gateway: attaches volumes, sends guest requests to their primaries and hides failovers from the guest.
//!
//! [`GatewayCore`] is sans-I/O and deterministic. The [`runtime`] module connects it to NBD clients and the network.

mod attachment;
mod control_requests;
mod counters;
mod failure_detector;
mod fair_share;
#[cfg(test)]
mod fair_share_tests;
mod gateway;
mod guest;
mod lock_token;
mod outputs;
mod part;
mod range_order;
mod rate_limiter;
mod reader;
mod readers;
mod request_queue;
pub mod runtime;
mod timeouts;

pub use counters::Counters;
pub use gateway::{GatewayCore, GatewayOptions};
pub use guest::*;
pub use lock_token::format_locked_name;
