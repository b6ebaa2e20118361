//! The write-ahead log that all replicas share: a ring of batches, each made durable by one write.
//!
//! [`Wal`] builds the batches, and the module `write` submits them.

mod entry;
mod reader;
mod redirected_write;
mod ring;
mod round;

pub use self::entry::WalEntry;
pub(crate) use self::entry::{BatchSalt, EntryId, WalBatch, WalTicket};
pub(crate) use self::reader::WalReader;
pub(crate) use self::redirected_write::{Piece, RedirectedWrite, locate_piece};
pub(crate) use self::ring::{Wal, WalStatus};
