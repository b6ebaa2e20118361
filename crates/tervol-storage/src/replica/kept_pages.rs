//! The unreadable table pages that a replica keeps for its clones.

use std::collections::BTreeMap;
use std::time::Duration;

use tervol_protocol::Timestamp;

use crate::geometry::Region;

const RETRY_DELAY: Duration = Duration::from_secs(5);

struct KeptPage {
    retry_time: Timestamp,
    blocks_writes: bool,
}

#[derive(Default)]
pub(crate) struct KeptPages(BTreeMap<Region, KeptPage>);

impl KeptPages {
    /// Returns whether the page of `region` is kept, and its retry is not due.
    pub fn is_recently_kept(&self, region: Region, now: Timestamp) -> bool {
        self.0.get(&region).is_some_and(|page| now < page.retry_time)
    }

    /// `blocks_writes` tells that `region` has too many dead deltas.
    pub fn keep_page(&mut self, region: Region, now: Timestamp, blocks_writes: bool) {
        let retry_time = self.0.get(&region).map(|page| page.retry_time).filter(|retry_time| now < *retry_time);
        self.0.insert(region, KeptPage { retry_time: retry_time.unwrap_or(now + RETRY_DELAY), blocks_writes });
    }

    pub fn release_page(&mut self, region: Region) {
        self.0.remove(&region);
    }

    pub fn iter_due_regions(&self, now: Timestamp) -> impl Iterator<Item = Region> {
        self.0.iter().filter(move |(_, page)| now >= page.retry_time).map(|(region, _)| *region)
    }

    pub fn has_write_blocking_page(&self) -> bool {
        self.0.values().any(|page| page.blocks_writes)
    }
}
