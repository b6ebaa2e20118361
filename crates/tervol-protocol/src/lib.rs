//! Identifiers, log records, messages and the interface shared by all node types.
//!
//! Nothing in this crate reads a clock, a socket or a file.

mod activity;
mod block;
mod catalog;
mod causes;
mod config;
mod control;
pub mod encoding;
mod guest;
mod identifier;
mod inventory;
mod liveness;
pub mod mutation;
mod node;
mod peer;
mod performance;
mod record;
mod recovery;
mod replica_evidence;
mod shard;
mod shared_buffer;
mod snapshot_control;
mod space;
mod stored_format;
mod telemetry;
mod time;
mod timeline;
mod validation;
mod writer;

pub use activity::*;
pub use block::*;
pub use catalog::*;
pub use causes::*;
pub use config::*;
pub use control::*;
pub use guest::*;
pub use identifier::*;
pub use inventory::*;
pub use liveness::*;
pub use node::*;
pub use peer::*;
pub use performance::*;
pub use record::*;
pub use recovery::*;
pub use replica_evidence::*;
pub use shard::*;
pub use shared_buffer::decode_shared;
pub use snapshot_control::*;
pub use space::*;
pub use stored_format::*;
pub use telemetry::*;
pub use time::*;
pub use timeline::*;
pub use writer::*;
