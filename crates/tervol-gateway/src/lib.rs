//! The gateway: attaches volumes, sends guest requests to their primaries and hides failovers from the guest.
//!
//! [`GatewayCore`] is sans-I/O and deterministic. The [`runtime`] module runs one for each shard, and connects them to
//! clients and the network.

mod attachment;
mod client_history;
mod client_ledger;
mod common_state;
mod control_requests;
mod counters;
mod failure_detector;
mod gateway;
mod guest;
mod outputs;
mod part;
mod range_order;
mod rate_limiter;
mod reader;
mod readers;
mod request_queue;
pub mod runtime;
mod timeouts;

pub use client_history::{ClientHistory, LostConnection, WriterStamp};
pub use client_ledger::{ClientEntry, ClientLedger};
pub use counters::{Counters, ThrottledTime};
pub use gateway::shards::select_shard;
pub use gateway::{GatewayCore, GatewayOptions};
pub use guest::*;
