//! Request and response bodies of the HTTP JSON API.

mod access;
mod cluster;
mod description;
mod error;
mod event;
mod rebuild;
mod recovery;
mod server;
mod snapshot;
mod update;
mod verification;
mod volume;

pub use self::access::*;
pub use self::cluster::*;
pub use self::description::format_seconds;
pub use self::error::*;
pub use self::event::*;
pub use self::rebuild::*;
pub use self::recovery::*;
pub use self::server::*;
pub use self::snapshot::*;
pub use self::update::*;
pub use self::verification::*;
pub use self::volume::*;
