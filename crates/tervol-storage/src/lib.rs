//! The storage engine of one server: a shared WAL, and per replica thin data files, a block table and an index log.
//!
//! The engine is single-threaded and deterministic. It performs I/O only through a [`DiskQueue`], which a
//! [`FileDisk`] or a [`MemoryDisk`] executes. `docs/disk-format.md` describes the files.

mod disk;
mod error;
mod options;
mod store;

pub use disk::*;
pub use error::*;
pub use options::StoreOptions;
pub use store::*;
