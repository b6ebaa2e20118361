//! The API types that the state and the commands contain.

mod controller_recovery;
mod error;
mod event;
mod import;
mod rebuild;
mod retention;
mod server;
mod space;

pub use self::controller_recovery::*;
pub use self::error::*;
pub use self::event::*;
pub use self::import::*;
pub use self::rebuild::*;
pub use self::retention::*;
pub use self::server::*;
pub use self::space::*;

/// The controllers choose IDs below this, because many JSON parsers round a greater integer.
pub(crate) const EXACT_INTEGER_LIMIT: u64 = 1 << 53;
