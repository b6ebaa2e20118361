//! Request and response bodies of the HTTP JSON API.

mod access;
mod activity;
mod cluster;
mod controller_recovery;
mod description;
mod error;
mod event;
mod import;
mod rebuild;
mod recovery;
mod retention;
mod server;
mod snapshot;
mod space;
mod update;
mod verification;
mod volume;

pub use self::access::*;
pub use self::activity::*;
pub use self::cluster::*;
pub use self::controller_recovery::*;
pub use self::description::{describe_usage, format_seconds};
pub use self::error::*;
pub use self::event::*;
pub use self::import::*;
pub use self::rebuild::*;
pub use self::recovery::*;
pub use self::retention::*;
pub use self::server::*;
pub use self::snapshot::*;
pub use self::space::*;
pub use self::update::*;
pub use self::verification::*;
pub use self::volume::*;
