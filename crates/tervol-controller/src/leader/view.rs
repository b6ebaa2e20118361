//! One volume's committed record, joined with the leader's observations of its servers.

use std::cell::Cell;

use tervol_protocol::{
    Member, NodeId, PeerState, REPLICA_COUNT, ReplicaLocation, ReplicaSpace, Timestamp, VolumeConfig, VolumeReport,
};

use super::servers::{ServerObservation, ServerTable};
use crate::state::compute_seal_quorum;
use crate::{ClusterState, Timeouts, VolumeRecord};
use tervol_api::{Health, ReplicaState, ServerMode};

/// The committed state, joined with the leader's observations of the servers.
#[derive(Clone, Copy)]
pub(super) struct ClusterView<'a> {
    pub now: Timestamp,
    pub timeouts: &'a Timeouts,
    pub state: &'a ClusterState,
    pub servers: &'a ServerTable,
}

impl<'a> ClusterView<'a> {
    pub fn build_view(self, record: &'a VolumeRecord) -> VolumeView<'a> {
        VolumeView::new(self.now, *self.timeouts, self.state, record, self.servers)
    }
}

pub(super) struct VolumeView<'a> {
    pub now: Timestamp,
    pub timeouts: Timeouts,
    pub state: &'a ClusterState,
    pub record: &'a VolumeRecord,
    pub config: &'a VolumeConfig,
    pub servers: &'a ServerTable,
    wake_at: Cell<Option<Timestamp>>,
}

impl<'a> VolumeView<'a> {
    pub fn new(
        now: Timestamp,
        timeouts: Timeouts,
        state: &'a ClusterState,
        record: &'a VolumeRecord,
        servers: &'a ServerTable,
    ) -> Self {
        Self { now, timeouts, state, record, config: &record.config, servers, wake_at: Cell::new(None) }
    }

    /// If `deadline` is in the future, the volume is reconciled again at that time.
    pub fn has_passed(&self, deadline: Timestamp) -> bool {
        if deadline > self.now {
            self.wake_at.set(Some(self.wake_at.get().map_or(deadline, |wake_at| wake_at.min(deadline))));
        }
        deadline <= self.now
    }

    pub fn get_wake_time(&self) -> Option<Timestamp> {
        self.wake_at.get()
    }

    pub fn get_server(&self, location: &ReplicaLocation) -> &'a ServerObservation {
        self.servers.get_observation(location.server_id)
    }

    pub fn is_slow(&self, location: &ReplicaLocation) -> bool {
        self.servers.performance.is_slow(location.server_id)
    }

    pub fn get_mode(&self, location: &ReplicaLocation) -> ServerMode {
        self.state.get_servers()[&location.server_id].mode
    }

    pub fn iter_voters(&self) -> impl Iterator<Item = &'a ReplicaLocation> + use<'a> {
        self.config.members.iter().filter(|member| member.has_vote).map(|member| &member.location)
    }

    /// Yields the members that may still report, including those that regain their votes with their absent disks. Only the
    /// operator can declare a server or its disk lost, by removing the server or by resuming the volume.
    pub fn iter_expected_voters(&self) -> impl Iterator<Item = &'a ReplicaLocation> {
        let is_resumed = self.record.resumed_epoch == Some(self.config.epoch) && self.config.primary.is_none();
        let is_expected = move |Member { location, has_vote }: &&Member| match is_resumed
            || self.get_mode(location) == ServerMode::Removed
        {
            true => *has_vote && self.get_server(location).lost_since.is_none(),
            false => *has_vote || self.record.is_voting_disk_absent(location.replica_id),
        };
        self.config.members.iter().filter(is_expected).map(|member| &member.location)
    }

    pub fn count_online_voters(&self) -> usize {
        self.iter_voters().filter(|voter| self.get_server(voter).is_online()).count()
    }

    /// Returns the expected voter that cannot report in the running election, if the others form a quorum without it.
    pub fn find_awaited_voter(&self) -> Option<&'a ReplicaLocation> {
        if self.config.primary.is_some() || self.count_online_voters() < compute_seal_quorum(self.config) {
            return None;
        }
        self.iter_expected_voters()
            .find(|voter| !self.get_server(voter).is_online() || !self.record.has_vote(voter.replica_id))
    }

    /// Names the server of [`Self::find_awaited_voter`], and how to end the wait.
    pub fn describe_election_wait(&self) -> Option<String> {
        let voter = self.find_awaited_voter()?;
        let server = self.state.get_server_name(voter.server_id);
        let remedy = if self.get_server(voter).is_online() { "restart it with its previous disk" } else { "start it" };
        Some(format!("the election waits for {server}; {remedy}, or run `tervol recovery resume`"))
    }

    /// Returns the current primary's latest report, if it has anything to report.
    pub fn find_report(&self) -> Option<&'a VolumeReport> {
        let report = self.get_server(self.config.find_primary_location()?).reports.get(&self.config.volume_id)?;
        (report.epoch == self.config.epoch).then_some(report)
    }

    /// See [`VolumeReport::requires_former_member`].
    pub fn requires_former_member(&self) -> bool {
        self.config.members.len() == 1 && self.find_report().is_some_and(|report| report.requires_former_member)
    }

    pub fn is_reported_unreachable(&self, location: &ReplicaLocation) -> bool {
        self.find_report().is_some_and(|report| report.unreachable_members.contains(&location.replica_id))
    }

    /// Returns whether the primary keeps a backlog for the member, which may also be unreachable, or the last primary did.
    pub fn is_replaying(&self, location: &ReplicaLocation) -> bool {
        self.find_report().is_some_and(|report| report.replaying_members.contains(&location.replica_id))
            || self.record.is_kept(location.replica_id) && !self.is_primary_online()
    }

    pub fn has_replaying_member(&self) -> bool {
        self.config.members.iter().any(|member| self.get_member_state(member) == ReplicaState::Replaying)
    }

    pub fn is_verified(&self, location: &ReplicaLocation) -> bool {
        !self.get_server(location).verification.unverified_volumes.contains(&self.config.volume_id)
    }

    /// Counts the members that are reported as `in_sync`.
    pub fn count_verified(&self) -> usize {
        self.config.members.iter().filter(|member| self.get_member_state(member) == ReplicaState::InSync).count()
    }

    pub fn has_unverified_member(&self) -> bool {
        self.config.members.iter().any(|member| self.get_member_state(member) == ReplicaState::Verifying)
    }

    pub fn get_member_state(&self, member: &Member) -> ReplicaState {
        match &member.location {
            _ if !self.is_reachable_voter(member) => ReplicaState::Offline,
            location if self.is_replaying(location) => ReplicaState::Replaying,
            location if !self.is_verified(location) => ReplicaState::Verifying,
            _ => ReplicaState::InSync,
        }
    }

    /// Returns whether the member has the whole log and counts in commits. It may be unverified.
    pub fn is_in_sync(&self, member: &Member) -> bool {
        self.is_reachable_voter(member) && !self.is_replaying(&member.location)
    }

    fn is_reachable_voter(&self, member: &Member) -> bool {
        member.has_vote
            && self.get_server(&member.location).is_online()
            && !self.is_reported_unreachable(&member.location)
    }

    /// Returns whether the server is online, and neither this controller nor the primary has an overdue reply from it.
    pub fn is_responsive(&self, location: &ReplicaLocation) -> bool {
        self.get_server(location).is_online()
            && !self.is_reported_unreachable(location)
            && self.servers.monitor.get_state(NodeId::Server(location.server_id)) == PeerState::Responsive
    }

    pub fn count_in_sync(&self) -> usize {
        self.config.members.iter().filter(|member| self.is_in_sync(member)).count()
    }

    /// As the primary, or else another member, last reported it.
    pub fn find_space(&self) -> Option<&'a ReplicaSpace> {
        let mut locations = self.config.find_primary_location().into_iter().chain(self.iter_voters());
        locations.find_map(|location| self.get_server(location).space.find_replica(self.config.volume_id))
    }

    /// Counts the voters that the primary reaches.
    pub fn count_survivors(&self) -> usize {
        self.iter_voters().filter(|voter| !self.is_reported_unreachable(voter)).count()
    }

    /// Returns whether writes fail, because full disks leave fewer than two members to save them.
    pub fn is_out_of_space(&self) -> bool {
        let is_full = |member: &&Member| {
            self.get_server(&member.location).space.is_replica_full(self.config.volume_id) && self.is_in_sync(member)
        };
        let full_count = self.config.members.iter().filter(is_full).count();
        full_count > 0 && self.count_in_sync() - full_count < 2
    }

    /// Returns whether the volume's move must wait for the rebuild of a degraded volume on one of its servers.
    pub fn is_move_behind_repairs(&self) -> bool {
        self.config.retiring_member.is_some()
            && !self.config.has_rebuild_priority
            && self.config.iter_locations().any(|location| self.get_server(location).repair_count > 0)
    }

    pub fn is_primary_online(&self) -> bool {
        self.config.find_primary_location().is_some_and(|location| self.get_server(location).is_online())
    }

    /// An election cannot rely on such a voter, so it would wait for a failed primary.
    fn has_unconfirmed_voter(&self) -> bool {
        self.iter_voters().any(|voter| self.get_server(voter).unconfirmed_volumes.contains(&self.config.volume_id))
    }

    /// Returns whether the controllers have lost `peer`, and `observer` would by now have reported it as silent too.
    /// Even an idle replica notices that within `unconfirmed_silence`, and its report has as long again to arrive.
    fn is_reached_by(&self, peer: &ReplicaLocation, observer: &ReplicaLocation) -> bool {
        let (peer, observer) = (self.get_server(peer), self.get_server(observer));
        let Some(lost_since) = peer.lost_since.filter(|_| observer.is_online()) else { return false };
        peer.written_volumes.contains(&self.config.volume_id)
            || self.has_passed(lost_since.max(observer.online_since) + self.timeouts.unconfirmed_silence * 2)
    }

    /// Returns whether the primary still reaches a backup that has lost its link to the controllers.
    pub fn has_backup_behind_primary(&self) -> bool {
        let Some(primary) = self.config.find_primary_location() else { return false };
        // A primary omits a normal report, and also one of an epoch that it does not know yet.
        !self.get_server(primary).unreported_elections.contains_key(&self.config.volume_id)
            && self.find_report().is_none_or(|report| report.is_serving)
            && self
                .iter_voters()
                .any(|voter| !self.is_reported_unreachable(voter) && self.is_reached_by(voter, primary))
    }

    /// Returns whether a backup still follows a primary that has lost its link to the controllers. Otherwise that backup's
    /// suspicion starts an election.
    pub fn has_primary_behind_backup(&self) -> bool {
        let Some(primary) = self.config.find_primary_location() else { return false };
        let is_following = |member: &Member| {
            self.is_in_sync(member)
                && !self.get_server(&member.location).unconfirmed_volumes.contains(&self.config.volume_id)
                && self.is_reached_by(primary, &member.location)
        };
        self.get_server(primary).is_unreachable
            && self.state.find_volume_lock(self.config.volume_id).is_none()
            && self.config.members.iter().any(is_following)
    }

    /// Returns whether the primary and a backup reach each other, as far as the controllers can tell.
    pub fn has_serving_pair(&self) -> bool {
        match self.is_primary_online() {
            true => self.count_in_sync() >= 2 || self.has_backup_behind_primary(),
            false => self.has_primary_behind_backup(),
        }
    }

    pub fn compute_health(&self) -> Health {
        if !self.has_serving_pair() || self.find_report().is_some_and(|report| !report.is_serving) {
            Health::Unavailable
        } else if self.count_in_sync() < REPLICA_COUNT
            || self.has_unconfirmed_voter()
            || self.is_out_of_space()
            || self.has_shared_host()
            || !self.config.held_regions.is_empty()
        {
            Health::Degraded
        } else if self.has_unverified_member() {
            Health::Verifying
        } else {
            Health::Healthy
        }
    }
}
