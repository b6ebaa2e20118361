//! The protocol types that the state and the commands contain.

mod activity;
mod block;
mod catalog;
mod causes;
mod config;
mod control;
mod identifier;
mod inventory;
mod performance;
mod record;
mod recovery;
mod replica_evidence;
mod shard;
mod snapshot_control;
mod telemetry;
mod timeline;
mod writer;

pub use activity::*;
pub use block::*;
pub use catalog::*;
pub use causes::*;
pub use config::*;
pub use control::*;
pub use identifier::*;
pub use inventory::*;
pub use performance::*;
pub use record::*;
pub use recovery::*;
pub use replica_evidence::*;
pub use shard::*;
pub use snapshot_control::*;
pub use telemetry::*;
pub use timeline::*;
pub use writer::*;
