//! The unreadable table pages that a replica keeps for its clones.

use std::collections::BTreeMap;
use std::time::Duration;

use tervol_protocol::Timestamp;

use crate::geometry::Region;

const RETRY_DELAY: Duration = Duration::from_secs(5);

/// Who reads versions of an unreadable page that no repair has supplied.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum PageDemand {
    None,
    /// Only clones whose volumes have two other members. They cannot be repaired while the store refuses writes.
    ReplacedClones,
    /// A clone that may have the last copy.
    Required,
}

struct KeptPage {
    demand: PageDemand,
    retry_time: Timestamp,
    blocks_writes: bool,
}

#[derive(Default)]
pub(crate) struct KeptPages(BTreeMap<Region, KeptPage>);

impl KeptPages {
    /// Returns the last demand for the page of `region`, unless its retry is due.
    pub fn find_recent_demand(&self, region: Region, now: Timestamp) -> Option<PageDemand> {
        self.0.get(&region).filter(|page| now < page.retry_time).map(|page| page.demand)
    }

    /// Returns whether the page of `region` is kept. `is_at_delta_limit` tells that its region has too many dead deltas.
    pub fn update_page(&mut self, region: Region, now: Timestamp, demand: PageDemand, is_at_delta_limit: bool) -> bool {
        let retry_time = self.0.remove(&region).map(|page| page.retry_time).filter(|retry_time| now < *retry_time);
        let is_kept = demand == PageDemand::Required || demand == PageDemand::ReplacedClones && !is_at_delta_limit;
        if is_kept {
            let retry_time = retry_time.unwrap_or(now + RETRY_DELAY);
            self.0.insert(region, KeptPage { demand, retry_time, blocks_writes: is_at_delta_limit });
        }
        is_kept
    }

    pub fn iter_due_regions(&self, now: Timestamp) -> impl Iterator<Item = Region> {
        self.0.iter().filter(move |(_, page)| now >= page.retry_time).map(|(region, _)| *region)
    }

    /// While there is one, the store reports a full disk.
    pub fn count_write_blocking_pages(&self) -> usize {
        self.0.values().filter(|page| page.blocks_writes).count()
    }
}
