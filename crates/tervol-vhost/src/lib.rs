//! A vhost-user-blk device for any [`tervol_nbd::Export`].
//!
//! One task serves a connection's messages and all its queues. The frontend is the process at the other end of the
//! socket, such as QEMU, and the driver is in its guest. Both may change shared memory at any time, so each descriptor,
//! header and payload is copied once, and only the copy is validated and used.

mod block_config;
mod channel;
mod connection;
mod descriptors;
mod device;
mod error;
mod fault_guard;
mod memory;
mod queue;
mod request;
mod ring;

pub use connection::{Connection, ConnectionState};
pub use error::ConnectionError;
