//! The background tasks that measure the files and keep their dead space within the budget of `space`.
//!
//! A dead version passes through up to four steps: a table merge finds it and frees its chunk or slot, a checkpoint makes
//! that unit available, and a write reuses it or a punch returns it to the file system. In a chunk that stays in use, it
//! leaves a gap, which is overwritten, punched, or removed by a compaction.

mod compaction;
mod punching;
mod sweep;
mod usage;

pub(crate) use self::compaction::Compactor;
pub(crate) use self::punching::Reclaimer;
pub(crate) use self::sweep::Sweeper;
pub(crate) use self::usage::SpaceMeter;
