//! The storage engine of one server: a shared WAL, and per replica data files, a block table and an index log.
//!
//! The engine is single-threaded and deterministic. It performs I/O only through a [`DiskQueue`], which a
//! [`FileDisk`] or a [`MemoryDisk`] executes. `docs/disk-format.md` describes the files.

mod allocator;
mod apply;
mod block_map;
mod checkpoint;
mod clone;

mod digest;
mod disk;
mod engine;
mod error;
mod export;
mod file_view;
mod frame;
mod geometry;
mod group;
mod group_cache;
mod index_log;
mod index_rewrite;
mod manifest;
mod map_budget;
mod options;
mod pacer;
mod page_cache;
mod puncher;
mod read;
mod reclaim;
mod recovery;
mod redirect;
mod region;
mod region_map;
mod replica;
mod scheduler;
mod sequential;
mod signal;
mod slot_pager;
mod store;
mod table;
mod table_merge;
mod version_merge;
mod view;
mod wal;
mod wal_reader;
mod writeback;

pub use disk::*;
pub use error::*;
pub use export::{ExportSummary, export_replica};
pub use options::StoreOptions;
pub use store::*;
pub use wal::{WalEntry, WalTicket, decode_wal_frame};
