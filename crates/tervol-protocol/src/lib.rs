//! Identifiers, log records, messages and the interface shared by all node types.
//!
//! Nothing in this crate reads a clock, a socket or a file.

mod activity;
mod block;
mod catalog;
mod config;
mod control;
mod guest;
mod identifier;
pub mod mutation;
mod node;
mod peer;
mod record;
mod recovery;
mod shared_buffer;
mod snapshot_control;
mod telemetry;
mod time;
mod validation;

pub use activity::*;
pub use block::*;
pub use catalog::*;
pub use config::*;
pub use control::*;
pub use guest::*;
pub use identifier::*;
pub use node::*;
pub use peer::*;
pub use record::*;
pub use recovery::*;
pub use shared_buffer::decode_shared;
pub use snapshot_control::*;
pub use telemetry::*;
pub use time::*;
