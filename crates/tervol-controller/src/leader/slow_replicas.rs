//! Hides a slow server from one volume's guest without moving data: it loses the primary role, and does not pace writes.

use std::time::Duration;

use tervol_protocol::{ClusterVersion, ControlCommand, ReplicaLocation, ServerId, Timestamp};

use super::failure_domains::count_domain_peers;
use super::handover::iter_candidates;
use super::repair::find_replacement_server;
use super::view::VolumeView;
use crate::ElectionCause;

const MIN_BACKOFF: Duration = Duration::from_secs(10);
const MAX_BACKOFF: Duration = Duration::from_secs(3600);
const BACKOFF_FACTOR: u32 = 4;
/// An election has helped if the next one is not needed until this long after its backoff.
const BACKOFF_RESET_DELAY: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(super) struct SlowReplicaPolicy {
    backoff: Duration,
    next_election_at: Timestamp,
    next_bypass_at: Timestamp,
}

/// Counts the members that can commit a write promptly.
fn count_prompt_members(view: &VolumeView) -> usize {
    let slow_servers = &view.servers.performance.slow_servers;
    view.iter_voters().filter(|voter| view.is_responsive(voter) && !slow_servers.is_suspected(voter.server_id)).count()
}

impl SlowReplicaPolicy {
    /// A handover would pause writes until the slow primary has sent its backlog, so this is a plain election.
    /// With one backup, writes still wait for the slow server, but the rebuild no longer passes through it.
    pub fn find_election_cause(&mut self, view: &VolumeView) -> Option<ElectionCause> {
        let primary = view.config.find_primary_location()?;
        let cause = view.servers.performance.slow_servers.find_cause(primary.server_id)?;
        if !view.has_passed(self.next_election_at) {
            return None;
        }
        let is_as_busy = |server_id| view.servers.performance.has_delays_as_long(server_id, primary.server_id);
        let is_faster = |backup: &ReplicaLocation| {
            view.is_responsive(backup) && !view.is_slow(backup) && !is_as_busy(backup.server_id)
        };
        if !iter_candidates(view).any(is_faster) {
            view.has_passed(view.now + view.timeouts.retry_interval);
            return None;
        }
        if view.now - self.next_election_at > BACKOFF_RESET_DELAY {
            self.backoff = Duration::ZERO;
        }
        self.backoff = (self.backoff * BACKOFF_FACTOR).clamp(MIN_BACKOFF, MAX_BACKOFF);
        self.next_election_at = view.now + self.backoff;
        Some(ElectionCause::Slow { cause })
    }

    /// Returns a command for the primary's server, if one is due.
    pub fn choose_bypass(&mut self, view: &VolumeView) -> Option<(ServerId, ControlCommand)> {
        let slow_servers = &view.servers.performance.slow_servers;
        let primary = view.config.find_primary_location()?;
        let active_learners = view.config.learners.iter().filter(|learner| learner.session_id.is_some());
        let follower = (view.iter_voters().chain(active_learners.map(|learner| &learner.location)))
            .find(|location| *location != primary && slow_servers.is_suspected_as_follower(location.server_id))?;
        if !view.has_passed(self.next_bypass_at) {
            return None;
        }
        self.next_bypass_at = view.now + tervol_protocol::BYPASS_DURATION / 4;
        view.has_passed(self.next_bypass_at);
        let (volume_id, must_stay) = (view.config.volume_id, !is_replaceable(view, follower));
        let command = ControlCommand::BypassFollower { volume_id, replica_id: follower.replica_id, must_stay };
        let can_replay = view.state.get_cluster_version() >= ClusterVersion::V8 && count_prompt_members(view) >= 2;
        (!must_stay || can_replay).then_some((primary.server_id, command))
    }
}

/// A bypassed follower may never catch up. Without a replacement, the third replica is worth more than the guest's throughput.
fn is_replaceable(view: &VolumeView, follower: &ReplicaLocation) -> bool {
    let retained_servers: Vec<_> =
        view.iter_voters().filter(|voter| *voter != follower).map(|voter| voter.server_id).collect();
    let is_prompt = |server_id| !view.servers.performance.slow_servers.is_suspected(server_id);
    let count_zone_peers = |server_id| count_domain_peers(view.state, &retained_servers, server_id).zone_peer_count;
    let is_suitable =
        |server_id| is_prompt(server_id) && count_zone_peers(server_id) <= count_zone_peers(follower.server_id);
    let mut learners = view.config.learners.iter().map(|learner| &learner.location);
    count_prompt_members(view) >= 2
        && (count_prompt_members(view) > 2
            || learners.any(|learner| view.get_server(learner).is_online() && is_prompt(learner.server_id))
            || find_replacement_server(view, &retained_servers, &[], None).is_ok_and(is_suitable))
}
