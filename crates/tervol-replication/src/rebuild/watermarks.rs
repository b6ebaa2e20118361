//! Watermarks as a step function of the region index.
//!
//! A learner's list can hold a second step function after the first one has reached `END_REGION`. These *unproved* watermarks
//! describe what it has copied ahead of the proof. Only the base lane skips that data: the next proof hashes all of it.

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
            find_watermark(&coverage.watermarks, region)
        };
        if region < recopy_regions.start {
            step.end_region = step.end_region.min(recopy_regions.start);
        }
        step
    })
}

/// Returns the proved and the unproved watermarks.
pub(crate) fn split_watermarks(watermarks: &[Watermark]) -> (&[Watermark], &[Watermark]) {
    let last_index = watermarks.iter().position(|watermark| watermark.end_region >= END_REGION);
    watermarks.split_at(last_index.map_or(watermarks.len(), |index| index + 1))
}

/// Returns the greater of the proved and the unproved watermark of each region.
pub(crate) fn compute_copy_watermarks(watermarks: &[Watermark]) -> Vec<Watermark> {
    let (proved, unproved) = split_watermarks(watermarks);
    build_watermarks(2 * MAX_WATERMARK_COUNT, |region| {
        let (first, second) = (find_watermark(proved, region), find_watermark(unproved, region));
        Watermark { end_region: first.end_region.min(second.end_region), lsn: first.lsn.max(second.lsn) }
    })
}

/// Sets the unproved watermark of `regions` to `lsn`. The proved watermarks of `coverage` must reach `END_REGION`.
pub(crate) fn record_unproved_regions(coverage: &mut Coverage, regions: Range<u64>, lsn: Lsn) {
    let (proved, unproved) = split_watermarks(&coverage.watermarks);
    assert_eq!(proved.last().map(|step| step.end_region), Some(END_REGION), "watermarks={proved:?} are not frozen");
    let unproved = build_watermarks(MAX_WATERMARK_COUNT, |region| {
        let step = find_watermark(unproved, region);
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
    coverage.watermarks = [proved, &unproved].concat();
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
