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
    build_watermarks(MAX_WATERMARK_COUNT, |region| {
        let mut step = if recopy_regions.contains(&region) {
            Watermark { end_region: recopy_regions.end, lsn: Lsn(0) }
        } else if region < coverage.verified_region {
            Watermark { end_region: coverage.verified_region, lsn: applied_lsn }
        } else {
            find_watermark(&coverage.verified_watermarks, region)
        };
        if region < recopy_regions.start {
            step.end_region = step.end_region.min(recopy_regions.start);
        }
        step
    })
}

/// Returns the greater of the `verified` and the `copied` watermark of each region.
pub(crate) fn compute_copy_watermarks(verified: &[Watermark], copied: &[Watermark]) -> Vec<Watermark> {
    build_watermarks(2 * MAX_WATERMARK_COUNT, |region| {
        let (first, second) = (find_watermark(verified, region), find_watermark(copied, region));
        Watermark { end_region: first.end_region.min(second.end_region), lsn: first.lsn.max(second.lsn) }
    })
}

/// Sets the copied watermark of `regions` to `lsn`.
pub(crate) fn record_copied_regions(coverage: &mut Coverage, regions: Range<u64>, lsn: Lsn) {
    coverage.copied_watermarks = build_watermarks(MAX_WATERMARK_COUNT, |region| {
        let step = find_watermark(&coverage.copied_watermarks, region);
        if region < coverage.verified_region {
            Watermark { end_region: coverage.verified_region, lsn: Lsn(0) }
        } else if region < regions.start {
            Watermark { end_region: step.end_region.min(regions.start), ..step }
        } else if region < regions.end {
            Watermark { end_region: regions.end, lsn }
        } else {
            step
        }
    });
}

/// `find_step` returns the step that starts at a region.
fn build_watermarks(max_count: usize, find_step: impl Fn(u64) -> Watermark) -> Vec<Watermark> {
    let mut watermarks: Vec<Watermark> = Vec::new();
    let mut region = 0;
    while region < END_REGION {
        let step = find_step(region);
        region = step.end_region;
        let is_full = watermarks.len() == max_count;
        match watermarks.last_mut() {
            // A lower watermark only causes more copying, so steps can always be merged.
            Some(last) if is_full || last.lsn == step.lsn => *last = Watermark { lsn: last.lsn.min(step.lsn), ..step },
            _ => watermarks.push(step),
        }
    }
    watermarks
}
