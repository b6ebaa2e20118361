//! The per-replica file that makes its block map and its unapplied records durable.
//!
//! It starts with the frames of the groups and of the free slots, which are read on demand. A start reads only the log
//! after them: their locations, and the changes since they were written.

mod format;
mod free_slots;
mod group_cache;
mod reader;
mod rewrite;
mod salvage;
mod writer;

pub(crate) use self::format::{IndexFile, IndexItem};
pub(crate) use self::group_cache::GroupCache;
pub(crate) use self::reader::IndexReader;
pub(crate) use self::writer::{IndexUpdate, IndexWriter};
