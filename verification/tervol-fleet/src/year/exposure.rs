//! How long and how often volumes are in a condition. A volume is in it while any of its segments is.

use rustc_hash::{FxHashMap, FxHashSet};
use tervol_protocol::{Timestamp, VolumeId};

#[derive(Default)]
pub struct Exposure {
    segment_ids: FxHashSet<VolumeId>,
    /// The number of `segment_ids` by volume index, without zeros.
    segment_counts: FxHashMap<u32, u32>,
    update_time: Timestamp,
    totals: ExposureTotals,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ExposureTotals {
    pub segment_seconds: f64,
    pub volume_seconds: f64,
    /// How often a volume entered the condition.
    pub entry_count: u64,
    /// An incident lasts while any volume is in the condition.
    pub incident_count: u64,
    pub max_volume_count: usize,
    pub volume_count: usize,
}

impl Exposure {
    pub fn record_segment(&mut self, now: Timestamp, volume_index: u32, segment_id: VolumeId, is_exposed: bool) {
        if self.segment_ids.contains(&segment_id) == is_exposed {
            return;
        }
        self.update_totals(now);
        if is_exposed {
            self.totals.incident_count += u64::from(self.segment_ids.is_empty());
            self.segment_ids.insert(segment_id);
            let segment_count = self.segment_counts.entry(volume_index).or_default();
            self.totals.entry_count += u64::from(*segment_count == 0);
            *segment_count += 1;
            self.totals.max_volume_count = self.totals.max_volume_count.max(self.segment_counts.len());
        } else {
            self.segment_ids.remove(&segment_id);
            let segment_count = self.segment_counts.remove(&volume_index).expect("the segment was counted") - 1;
            self.segment_counts.extend((segment_count > 0).then_some((volume_index, segment_count)));
        }
    }

    pub fn update_totals(&mut self, now: Timestamp) -> ExposureTotals {
        let seconds = (now - self.update_time).as_secs_f64();
        self.update_time = now;
        self.totals.volume_count = self.segment_counts.len();
        self.totals.segment_seconds += seconds * self.segment_ids.len() as f64;
        self.totals.volume_seconds += seconds * self.segment_counts.len() as f64;
        self.totals
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn count_overlapping_segments_of_a_volume_once() {
        let mut exposure = Exposure::default();
        let get_time = |seconds| Timestamp(Duration::from_secs(seconds));
        let changes = [(0, 0, 1, true), (2, 0, 2, true), (3, 0, 1, false), (5, 0, 2, false), (8, 1, 3, true)];
        for (seconds, volume_index, segment_id, is_exposed) in changes {
            exposure.record_segment(get_time(seconds), volume_index, VolumeId(segment_id), is_exposed);
        }
        let expected = ExposureTotals {
            segment_seconds: 8.0,
            volume_seconds: 7.0,
            entry_count: 2,
            incident_count: 2,
            max_volume_count: 1,
            volume_count: 1,
        };
        assert_eq!(exposure.update_totals(get_time(10)), expected);
    }
}
