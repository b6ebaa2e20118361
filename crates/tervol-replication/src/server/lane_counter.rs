//! Counts the base lanes that a server sends.

use std::sync::Arc;

/// Each running lane holds a clone of its server's counter.
#[derive(Clone, Default)]
pub(crate) struct LaneCounter(Arc<()>);

impl LaneCounter {
    pub fn count_lanes(&self) -> u64 {
        Arc::strong_count(&self.0) as u64 - 1
    }
}
