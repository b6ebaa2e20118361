//! Turns addresses and accepted sockets into authenticated connections.

mod dial;
mod handshake;
mod hello;
mod leader;
mod listener;
mod node_versions;
mod socket_options;
mod standby;

pub(super) use self::handshake::{Connector, Established, HandshakeError};
pub(super) use self::hello::Hello;
pub(super) use self::leader::maintain_connections;
pub(super) use self::listener::{accept_connections, bind_listener};
pub use self::node_versions::NodeVersions;
pub use self::standby::StandbyNodes;
