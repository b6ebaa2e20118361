//! Request and response bodies of the controllers' HTTP JSON API, and its [`client`].

mod access;
mod activity;
pub mod client;
mod cluster;
mod controller_recovery;
mod error;
mod event;
mod import;
mod name;
mod page;
mod rebuild;
mod recovery;
#[cfg(feature = "axum")]
mod response;
mod retention;
mod server;
mod snapshot;
mod snapshot_group;
mod space;
mod tenant;
mod update;
mod upgrade;
mod verification;
mod volume;

pub use self::access::*;
pub use self::activity::*;
pub use self::cluster::*;
pub use self::controller_recovery::*;
pub use self::error::*;
pub use self::event::*;
pub use self::import::*;
pub use self::name::*;
pub use self::page::*;
pub use self::rebuild::*;
pub use self::recovery::*;
pub use self::retention::*;
pub use self::server::*;
pub use self::snapshot::*;
pub use self::snapshot_group::*;
pub use self::space::*;
pub use self::tenant::*;
pub use self::update::*;
pub use self::upgrade::*;
pub use self::verification::*;
pub use self::volume::*;
