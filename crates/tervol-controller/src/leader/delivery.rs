//! Whether a committed config has reached the replicas that enforce it.

use tervol_protocol::{NodeId, ServerId, Timestamp, VolumeId};

use super::StatusReader;

impl StatusReader<'_> {
    /// Returns whether no primary can confirm a snapshot of the volume, which was deleted before `time`. `server_ids` include
    /// those of its replicas.
    pub(crate) fn is_deletion_delivered(
        &self,
        volume_id: Option<VolumeId>,
        server_ids: &[ServerId],
        time: Timestamp,
    ) -> bool {
        let is_stale = |server_id: &ServerId| {
            self.state.get_servers().contains_key(server_id) && self.lacks_configs(*server_id, time)
        };
        let record = volume_id.and_then(|volume_id| self.state.get_volumes().get(&volume_id));
        match record.and_then(|record| record.find_primary_server()) {
            Some(primary_id) => !is_stale(&primary_id),
            // The previous primary needs a second replica that knows neither of the purge nor of an election.
            None => server_ids.iter().filter(|server_id| is_stale(server_id)).count() < 2,
        }
    }

    /// Returns whether the volume no longer exists, or no primary can serve it without the change that `stale_ids` lack.
    pub(crate) fn is_config_delivered(&self, name: &str, stale_ids: &[ServerId]) -> bool {
        match self.state.find_volume(name).and_then(|record| record.find_primary_server()) {
            Some(primary_id) => !stale_ids.contains(&primary_id),
            // The previous primary needs a second replica that does not know of the election.
            None => stale_ids.len() < 2,
        }
    }

    /// Returns whether every replica that gets the volume's writes has the change that `stale_ids` lack.
    pub(crate) fn is_config_on_all_followers(&self, name: &str, stale_ids: &[ServerId]) -> bool {
        let Some(config) = self.state.find_volume(name).map(|record| &record.config) else { return true };
        let voters = config.members.iter().filter(|member| member.has_vote).map(|member| &member.location);
        let learners = config.learners.iter().filter(|learner| learner.session_id.is_some());
        voters.chain(learners.map(|learner| &learner.location)).all(|location| !stale_ids.contains(&location.server_id))
    }

    /// Returns whether the change that `stale_ids` lack remains on a member after the loss of any one.
    pub(crate) fn is_config_redundant(&self, name: &str, stale_ids: &[ServerId]) -> bool {
        self.state.find_volume(name).is_none_or(|record| {
            let voters = record.config.members.iter().filter(|member| member.has_vote);
            voters.filter(|member| !stale_ids.contains(&member.location.server_id)).count() >= 2
        })
    }

    /// Returns the volume's servers that have not had all their configs at any moment after `time`, or lack a revocation.
    pub(crate) fn list_stale_servers(
        &self,
        name: &str,
        time: Timestamp,
        lacks_revocation: impl Fn(NodeId) -> bool,
    ) -> Vec<ServerId> {
        let locations = self.state.find_volume(name).into_iter().flat_map(|record| record.config.iter_locations());
        let server_ids = locations.map(|location| location.server_id);
        server_ids.filter(|id| self.lacks_configs(*id, time) || lacks_revocation(NodeId::Server(*id))).collect()
    }

    /// Returns whether the server has not had all its configs at any moment after `time`.
    pub(super) fn lacks_configs(&self, server_id: ServerId, time: Timestamp) -> bool {
        self.leader.servers.get_observation(server_id).synchronized_at <= time
    }
}
