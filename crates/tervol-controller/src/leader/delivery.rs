//! Whether a committed config has reached the primary that enforces it.

use tervol_protocol::Timestamp;

use super::StatusReader;

impl StatusReader<'_> {
    /// Returns whether the volume no longer exists, or its primary has had all its configs at a moment after `time`.
    pub(crate) fn is_config_delivered(&self, name: &str, time: Timestamp) -> bool {
        let is_synchronized = |server_id| self.leader.servers.get_observation(server_id).synchronized_at > time;
        let record = self.state.find_volume(name);
        record.is_none_or(|record| record.find_primary_server().is_some_and(is_synchronized))
    }
}
