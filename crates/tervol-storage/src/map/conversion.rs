//! Tracks the regions in which a live version, own or inherited, may have only a CRC32C.

use roaring::RoaringBitmap;

use super::BlockMap;
use crate::geometry::Region;

#[derive(Default)]
pub(super) struct Conversion {
    /// Where the conversion continues after a restart, or `None` if it is complete. Checkpoints store it.
    pub resume_region: Option<Region>,
    /// `resume_region` has changed since the start of the last checkpoint.
    pub is_unlogged: bool,
    next_region: Region,
    /// The regions before `next_region` whose conversion has started but not succeeded.
    pending_regions: RoaringBitmap,
    next_retry_region: Region,
}

impl BlockMap {
    pub fn restart_conversion(&mut self, resume_region: Option<Region>) {
        let next_region = resume_region.unwrap_or(0);
        self.conversion = Conversion { resume_region, is_unlogged: true, next_region, ..Conversion::default() };
    }

    pub fn is_converting(&self) -> bool {
        self.conversion.resume_region.is_some()
    }

    /// Returns zero only once the converted versions are durable.
    pub fn count_unconverted_regions(&self) -> u64 {
        let Conversion { resume_region: Some(_), next_region, pending_regions, .. } = &self.conversion else {
            return 0;
        };
        (pending_regions.len() + self.allocated_regions.range_cardinality(next_region..)).max(1)
    }

    pub fn find_unconverted_region(&self) -> Option<Region> {
        let Conversion { resume_region: Some(_), next_region, pending_regions, .. } = &self.conversion else {
            return None;
        };
        pending_regions.min().or_else(|| self.allocated_regions.range(next_region..).next())
    }

    /// Returns the next region to convert. After the last one, it cycles through those that have failed.
    pub fn start_region_conversion(&mut self) -> Option<Region> {
        let first_region = self.find_unconverted_region()?;
        let conversion = &mut self.conversion;
        if let Some(region) = self.allocated_regions.range(conversion.next_region..).next() {
            conversion.next_region = region + 1;
            conversion.pending_regions.insert(region);
            return Some(region);
        }
        let region = conversion.pending_regions.range(conversion.next_retry_region..).next().unwrap_or(first_region);
        conversion.next_retry_region = region + 1;
        Some(region)
    }

    pub fn finish_region_conversion(&mut self, region: Region) {
        self.conversion.pending_regions.remove(region);
    }

    /// Returns the number of converted regions that [`Self::save_conversion_progress`] would spare a restart.
    pub fn count_unsaved_conversions(&self) -> u64 {
        let regions = self.conversion.resume_region.zip(self.find_unconverted_region());
        regions.map_or(0, |(start, end)| self.allocated_regions.range_cardinality(start.min(end)..end))
    }

    /// `region` is an earlier result of [`Self::find_unconverted_region`]. All conversions until then must be durable.
    pub fn save_conversion_progress(&mut self, region: Option<Region>) {
        // The conversion may have been restarted since.
        self.conversion.resume_region = region.into_iter().chain(self.find_unconverted_region()).min();
        self.conversion.is_unlogged = true;
    }
}
