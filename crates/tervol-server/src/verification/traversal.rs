//! What remains to be read of one replica. A region leaves `unread_regions` only through a step that finds no damage.

use std::ops::Range;

use rangemap::RangeSet;
use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{BLOCKS_PER_REGION, END_REGION, Timestamp};
use tervol_replication::{Replica, ServerState};
use tervol_storage::Store;

/// The store reads 8 MiB of a step at a time.
pub(super) const MAX_STEP_REGION_COUNT: u64 = 64;
/// The time of a small step is mostly latency, so 16 of them run in place of a full one.
const MIN_STEP_COST: u64 = 4;

pub(super) enum Step {
    Metadata,
    /// Makes the repairs durable, which bypass the WAL.
    Checkpoint,
    Regions {
        regions: Range<u64>,
        allocated_count: u64,
    },
}

impl Step {
    /// In regions.
    pub fn get_cost(&self) -> u64 {
        if let Self::Regions { allocated_count, .. } = self {
            MIN_STEP_COST.max(*allocated_count)
        } else {
            MIN_STEP_COST
        }
    }
}

pub(super) struct Traversal {
    /// The allocated regions at the start.
    pub region_count: u64,
    intact_count: u64,
    is_metadata_intact: bool,
    is_metadata_started: bool,
    is_checkpoint_started: bool,
    is_repair_durable: bool,
    unread_regions: RangeSet<u64>,
    /// The part of `unread_regions` that no step is reading, and that waits for no repair.
    due_regions: RangeSet<u64>,
    /// The part of `unread_regions` that waits for repairs.
    damaged_regions: RangeSet<u64>,
    /// A step reports only its first damage, so the steps after one are short.
    step_region_count: u64,
    /// `damaged_regions` are not read before this time. Until then, no other region is read while the repair queue is busy.
    retry_time: Timestamp,
}

impl Traversal {
    pub fn new(region_count: u64) -> Self {
        let all_regions = RangeSet::from_iter(std::iter::once(0..END_REGION));
        Self {
            region_count,
            intact_count: 0,
            is_metadata_intact: false,
            is_metadata_started: false,
            is_checkpoint_started: false,
            is_repair_durable: false,
            unread_regions: all_regions.clone(),
            due_regions: all_regions,
            damaged_regions: RangeSet::new(),
            step_region_count: MAX_STEP_REGION_COUNT,
            retry_time: Timestamp::default(),
        }
    }

    pub fn get_next_region(&self) -> u64 {
        self.due_regions.first().map_or(END_REGION, |regions| regions.start)
    }

    pub fn count_remaining_regions(&self) -> u64 {
        self.region_count.saturating_sub(self.intact_count)
    }

    fn is_intact(&self, replica: &Replica) -> bool {
        self.unread_regions.is_empty() && !replica.has_pending_repair()
    }

    pub fn is_complete(&self, replica: &Replica) -> bool {
        let has_no_damage = self.is_intact(replica) && (self.is_repair_durable || !replica.had_latent_damage());
        let ignores_damage =
            mutation::is_enabled(Mutation::VerifyDuringRepair) && self.unread_regions == self.damaged_regions;
        self.is_metadata_intact && (has_no_damage || ignores_damage)
    }

    /// Returns `None` if no step is due.
    pub fn start_step(&mut self, store: &Store, replica: &Replica, now: Timestamp) -> Option<Step> {
        if !std::mem::replace(&mut self.is_metadata_started, true) {
            return Some(Step::Metadata);
        }
        if self.is_intact(replica) && replica.had_latent_damage() {
            return (!std::mem::replace(&mut self.is_checkpoint_started, true)).then_some(Step::Checkpoint);
        }
        if now < self.retry_time && replica.is_repair_queue_busy() {
            return None;
        }
        // The store may answer the read of a block under repair from memory.
        if self.due_regions.is_empty() && now >= self.retry_time && !replica.has_pending_repair() {
            self.due_regions = std::mem::take(&mut self.damaged_regions);
        }
        let Range { start, end } = self.due_regions.first()?.clone();
        let (end, allocated_count) = store.find_allocated_prefix(replica.get_id(), start..end, self.step_region_count);
        self.due_regions.remove(start..end);
        Some(Step::Regions { regions: start..end, allocated_count })
    }

    /// Returns the number of allocated regions in `step`.
    pub fn record_success(&mut self, step: &Step) -> u64 {
        let Step::Regions { regions, allocated_count } = step else {
            self.is_metadata_intact |= matches!(step, Step::Metadata);
            self.is_repair_durable |= matches!(step, Step::Checkpoint);
            return 0;
        };
        self.unread_regions.remove(regions.clone());
        self.intact_count += allocated_count;
        self.step_region_count = MAX_STEP_REGION_COUNT.min(2 * self.step_region_count);
        *allocated_count
    }

    pub fn record_damage(&mut self, server: &ServerState, step: &Step, blocks: &Range<u64>) {
        let Step::Regions { regions, .. } = step else { return };
        let region = (blocks.start / BLOCKS_PER_REGION).clamp(regions.start, regions.end - 1);
        self.due_regions.insert(regions.clone());
        self.due_regions.remove(region..region + 1);
        self.damaged_regions.insert(region..region + 1);
        self.step_region_count = 1;
        self.retry_time = server.now + server.timeouts.heartbeat_interval;
    }
}
