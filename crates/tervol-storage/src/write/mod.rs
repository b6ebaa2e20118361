//! The write path up to the durable WAL, in this order:
//!
//! 1. `append` accepts a record. Only the data of a large write passes through `redirect`.
//! 2. `queue` orders the writes of all replicas, and turns each into a WAL entry. `pacing` delays some of them.
//! 3. `batches` writes the entries.

mod append;
mod batches;
mod pacing;
mod queue;
mod redirect;

pub(crate) use self::append::Appender;
pub(crate) use self::queue::LogWriter;
