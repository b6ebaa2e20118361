//! Ends a resize once its primary has the committed size. Until then the API shows it as pending, so that a primary without
//! controllers can tell new connections the size in its config.

use tervol_protocol::Timestamp;

use super::{Leader, StatusReader};
use crate::{ClusterState, Command};

impl Leader {
    pub(super) fn record_resize(&mut self, now: Timestamp, command: &Command) {
        if let Command::CommitResize { volume_id, .. } = command {
            self.resize_times.insert(*volume_id, now);
        }
    }

    /// A lost proposal is repeated after the primary's next heartbeat.
    pub(super) fn propose_resize_confirmations(&mut self, now: Timestamp, state: &ClusterState) {
        let previous_times = std::mem::take(&mut self.resize_times);
        for volume_id in state.iter_unconfirmed_resizes() {
            // Without an entry, the commit precedes this leader.
            let time = previous_times.get(&volume_id).copied().unwrap_or_default();
            let config = state.get_volumes().get(&volume_id).map(|record| &record.config);
            let locations = config.into_iter().flat_map(|config| config.iter_locations());
            let server_ids = Vec::from_iter(locations.map(|location| location.server_id));
            let is_due = time < now
                && StatusReader::new(now, state, self).is_deletion_delivered(Some(volume_id), &server_ids, time);
            if is_due {
                let size_bytes = config.map_or(0, |config| config.size_bytes);
                self.outbox.propose(Command::ConfirmResize { volume_id, size_bytes });
            }
            self.resize_times.insert(volume_id, if is_due { now } else { time });
        }
    }
}
