//! Bounds how far a copy runs ahead of what the learner would keep after a crash.

use std::collections::VecDeque;

/// Each checkpoint flushes the disk several times, which delays the guests' writes.
const MIN_CHECKPOINT_REGION_COUNT: u64 = 2;

/// The checkpoints that a primary has requested from its learner.
#[derive(Default)]
pub(crate) struct LearnerCheckpoints {
    /// The verified region of each unconfirmed request, ascending. There are about 100 requests per session.
    pending_regions: VecDeque<u64>,
    /// The number of verified regions at the last request.
    requested_region_count: u64,
}

impl LearnerCheckpoints {
    /// Returns whether a checkpoint is due, which it is after each 1% of `total_count`.
    pub fn record_verified_region(&mut self, end_region: u64, verified_count: u64, total_count: u64) -> bool {
        let interval_count = MIN_CHECKPOINT_REGION_COUNT.max(total_count.max(verified_count) / 100);
        if verified_count < self.requested_region_count + interval_count {
            return false;
        }
        self.requested_region_count = verified_count;
        self.pending_regions.push_back(end_region);
        true
    }

    pub fn record_saved_region(&mut self, end_region: u64) {
        self.pending_regions.retain(|region| *region > end_region);
    }

    /// The base lane's window starts here until the learner confirms this checkpoint.
    pub fn find_oldest_region(&self) -> Option<u64> {
        self.pending_regions.front().copied()
    }

    pub fn find_newest_region(&self) -> Option<u64> {
        self.pending_regions.back().copied()
    }
}
