//! Tells a volume whether it shares a node with another busy one.

use std::time::Duration;

use crate::{Timestamp, VolumeId};

/// The last two distinct volumes with guest traffic, the latest first.
#[derive(Clone, Copy, Debug, Default)]
pub struct RecentVolumes([Option<(VolumeId, Timestamp)>; 2]);

impl RecentVolumes {
    pub fn record_traffic(&mut self, now: Timestamp, volume_id: VolumeId) {
        if let Some(previous) = self.0[0].replace((volume_id, now)).filter(|(previous_id, _)| *previous_id != volume_id)
        {
            self.0[1] = Some(previous);
        }
    }

    /// Returns whether a volume other than `volume_id` had traffic within `duration`.
    pub fn has_neighbor(&self, now: Timestamp, volume_id: VolumeId, duration: Duration) -> bool {
        self.0.iter().flatten().any(|&(other_id, time)| other_id != volume_id && now - time < duration)
    }
}
