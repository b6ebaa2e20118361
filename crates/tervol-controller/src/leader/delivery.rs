//! Whether a committed config has reached the replicas that enforce it.

use tervol_protocol::{ServerId, Timestamp};

use super::StatusReader;

impl StatusReader<'_> {
    /// Returns whether the volume no longer exists, or no primary can serve it under a config from before `time`.
    pub(crate) fn is_config_delivered(&self, name: &str, time: Timestamp) -> bool {
        let stale_ids = self.list_stale_servers(name, time);
        match self.state.find_volume(name).and_then(|record| record.find_primary_server()) {
            Some(primary_id) => !stale_ids.contains(&primary_id),
            // The previous primary needs a second replica that does not know of the election.
            None => stale_ids.len() < 2,
        }
    }

    /// Returns the volume's servers that have not had all their configs at any moment after `time`.
    pub(crate) fn list_stale_servers(&self, name: &str, time: Timestamp) -> Vec<ServerId> {
        let locations = self.state.find_volume(name).into_iter().flat_map(|record| record.config.iter_locations());
        let server_ids = locations.map(|location| location.server_id);
        server_ids.filter(|server_id| self.leader.servers.get_observation(*server_id).synchronized_at <= time).collect()
    }
}
