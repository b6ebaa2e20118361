//! The gateway: attaches volumes, sends guest requests to their primaries and hides failovers from the guest.
//!
//! [`GatewayCore`] is sans-I/O and deterministic. The [`runtime`] module runs one for each shard, and connects them to
//! clients and the network.

mod attachment;
mod common_state;
mod control_requests;
mod counters;
mod failure_detector;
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
mod writer_replay;

pub use counters::Counters;
pub use gateway::pinned_name::format_pinned_name;
pub use gateway::shards::select_shard;
pub use gateway::{GatewayCore, GatewayOptions};
pub use guest::*;
pub use lock_token::{READ_ONLY_SUFFIX, format_locked_name};
