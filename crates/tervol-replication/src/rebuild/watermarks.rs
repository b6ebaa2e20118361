//! Watermarks as a step function of the region index.

use std::ops::Range;

use tervol_protocol::{Coverage, END_REGION, Lsn, Watermark};

const MAX_WATERMARK_COUNT: usize = 32;

/// Returns the step that contains `region`.
pub(crate) fn find_watermark(watermarks: &[Watermark], region: u64) -> Watermark {
    let step = watermarks.iter().find(|watermark| watermark.end_region > region);
    step.copied().unwrap_or(Watermark { end_region: END_REGION, lsn: Lsn(0) })
}

/// Returns the watermarks that a new session starts from: those of `coverage`, and 0 for `recopy_regions`.
pub(crate) fn freeze_watermarks(coverage: &Coverage, applied_lsn: Lsn, recopy_regions: Range<u64>) -> Vec<Watermark> {
    let mut watermarks: Vec<Watermark> = Vec::new();
    let mut region = 0;
    while region < END_REGION {
        let mut step = if recopy_regions.contains(&region) {
            Watermark { end_region: recopy_regions.end, lsn: Lsn(0) }
        } else if region < coverage.verified_region {
            Watermark { end_region: coverage.verified_region, lsn: applied_lsn }
        } else {
            find_watermark(&coverage.watermarks, region)
        };
        if region < recopy_regions.start {
            step.end_region = step.end_region.min(recopy_regions.start);
        }
        region = step.end_region;
        let is_full = watermarks.len() == MAX_WATERMARK_COUNT;
        match watermarks.last_mut() {
            // A lower watermark only causes more copying, so steps can always be merged.
            Some(last) if is_full || last.lsn == step.lsn => *last = Watermark { lsn: last.lsn.min(step.lsn), ..step },
            _ => watermarks.push(step),
        }
    }
    watermarks
}
