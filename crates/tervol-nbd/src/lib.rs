//! An NBD server for any [`Backend`], and a small blocking client.
//!
//! The handshake, the request parser and the reply encoder are sans-I/O; `connection` drives them over a socket.

mod backend;
pub mod client;
mod connection;
mod constants;
mod context;
mod failing_socket;
#[cfg(any(test, fuzzing))]
pub mod fuzz_target;
#[cfg(test)]
mod fuzz_tests;
mod handshake;
mod hangup;
mod listener;
mod memory;
mod reply;
mod request;
mod server;
mod socket;
mod wire;

pub use backend::*;
pub use connection::peer_check::PeerSocket;
pub use connection::suspension::{ConnectionState, IdleConnection};
pub use connection::{
    ConnectionError, MAX_CONNECTION_REQUESTS, OpenExport, SecuredHandshake, await_starttls, serve_connection,
};
pub use failing_socket::FailingSocket;
pub use hangup::cancel_at_hangup;
pub use listener::{ListenError, Listener, format_export_uri, format_tls_uri};
pub use memory::{Direction, ExportMemory, MAX_PAYLOAD_BYTES, MemoryPool};
pub use server::Server;
pub use wire::ProtocolError;
