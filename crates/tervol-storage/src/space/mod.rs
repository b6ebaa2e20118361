//! Allocates and accounts for the disk space of a server, and decides when and how fast dead space is reclaimed.
//!
//! This module performs no I/O. The tasks in `reclamation` carry out its decisions.
//! See `journal/dead-space.md`.

mod account;
mod allocator;
mod budget;
mod census;
mod compaction;
mod counters;
mod excess;
mod footprint;
mod gaps;
mod pacing;

pub(crate) use account::SpaceAccount;
pub(crate) use allocator::{
    AllocationChanges, AllocationSummary, Allocator, FreeSlots, FreedUnits, Section, UnitKind, UsedUnits,
    estimate_bitmap_bytes,
};
pub(crate) use budget::{Pressure, SpaceBudget, SpaceLoad};
pub(crate) use census::{Census, CensusResult, Readers, select_sample};
pub(crate) use compaction::{CompactionPlan, CompactionPriority, CompactionQueue, MIN_EXTENT_BLOCK_COUNT};
pub(crate) use counters::SpaceCounters;
pub(crate) use footprint::{FileBytes, Footprint, MapCounts};
pub(crate) use gaps::Gaps;
pub(crate) use pacing::{DutyCycle, MAX_PUNCH_BYTES, PunchSizer, PunchState};
