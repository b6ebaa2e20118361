//! The storage engine of one shard of a server: a shared WAL, and per replica data files, a block table and an index log.
//!
//! The engine is single-threaded and deterministic. It performs I/O only through a [`DiskQueue`], which a
//! [`FileDisk`] or, in tests, a `MemoryDisk` executes. `docs/development/disk-format.md` describes the files.
//!
//! A module depends only on those in later rows:
//!
//! | Module | Owner types | Responsibility |
//! |---|---|---|
//! | `store` | [`Store`] | The public interface |
//! | `recovery` | `LoadedStore` | Formatting, and the start from checkpoints and the WAL |
//! | `engine` | `Engine` | Builds the components below, and runs their periodic tasks |
//! | `backlog` | `BacklogFile` | The applied records that absent members lack |
//! | `migration` | | Decodes and converts the formats of earlier releases |
//! | `maintenance` | `MapLimiter`, `MetadataScrubber`, `ChecksumConverter` | Memory limits and scrubs of the block maps; checksums of earlier formats |
//! | `clone` | `Cloner`, `Pruner` | Sharing, flattening and pruning |
//! | `lifecycle` | `Lifecycle` | Creation, quarantine and deletion of replicas |
//! | `reclamation` | `SpaceMeter`, `Reclaimer`, `Compactor` | Dead space |
//! | `merge` | `TableMerger`, `VersionMerger` | Deltas into table pages; versions from peers |
//! | `checkpoint` | `Checkpointer` | Moves state out of the WAL |
//! | `manifest` | `ManifestWriter` | The root of the stored state |
//! | `write` | `Appender`, `LogWriter` | The write path up to the durable WAL |
//! | `read` | `BlockReader`, `View` | The read path |
//! | `index` | `IndexWriter`, `GroupCache`, `IndexReader` | The stored form of the block maps |
//! | `io` | `Io`, `Throttle`, `HolePuncher` | Scheduling, pacing and error policy |
//! | `replica` | `ReplicaRegistry`, `DiskReplica` | The state of each replica in memory |
//! | `wal` | `Wal` | Entries, batches and positions |
//! | `map` | `BlockMap`, `MapBudget` | Where the versions of a replica are stored |
//! | `space` | `SpaceAccount`, `Allocator` | Allocation, and the budget of dead space |
//! | `table` | `VersionSet`, `PageCache` | The versions of one region |
//! | `memory` | `MemoryBudget` | The store's share of the server's memory |
//! | `runtime` | `Runtime` | Clock and tasks |
//! | `disk` | [`DiskQueue`] | Executes I/O |

mod backlog;
mod checkpoint;
mod clone;
mod context;
mod disk;
mod engine;
mod error;
mod file_name;
mod frame;
mod geometry;
mod index;
mod io;
mod lifecycle;
mod maintenance;
mod manifest;
mod map;
mod memory;
mod merge;
mod metadata;
mod migration;
mod options;
mod read;
mod reclamation;
mod recovery;
mod replica;
mod runtime;
mod space;
mod store;
mod table;
mod wal;
mod write;

pub use backlog::BacklogFrame;
pub use disk::*;
pub use error::*;
pub use file_name::FileName;
#[cfg(feature = "test-util")]
pub use frame::{ARE_STALE_FRAMES_ACCEPTED, compute_body_checksum};
pub use io::{DiskQuota, DiskQuotas, QuotaUnit};
pub use manifest::ScrubPosition;
pub use migration::FrameDecoders;
pub use options::StoreOptions;
pub use replica::WriteTicket;
pub use store::*;
#[cfg(feature = "test-util")]
pub use wal::WalEntry;
