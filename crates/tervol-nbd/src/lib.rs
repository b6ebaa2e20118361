//! An NBD server for any [`Backend`], and a small blocking client.
//!
//! The handshake, the request parser and the reply encoder are sans-I/O; `connection` drives them over a socket.

mod backend;
pub mod client;
mod connection;
mod constants;
mod context;
mod early_wakeup;
#[cfg(any(test, fuzzing))]
pub mod fuzz_target;
#[cfg(test)]
mod fuzz_tests;
mod handshake;
mod listener;
mod reply;
mod request;
mod server;
mod wire;

pub use backend::*;
pub use connection::suspension::{ConnectionState, IdleConnection};
pub use connection::{ConnectionError, SecuredHandshake, await_starttls, serve_connection, serve_secured_connection};
pub use listener::{ListenError, Listener, format_export_uri, format_tls_uri};
pub use server::Server;
pub use wire::{MAX_PAYLOAD_BYTES, ProtocolError};
